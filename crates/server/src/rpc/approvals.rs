//! The calls of the two-person rule. The ledger enforces the rule: see `Ledger::review`. Only changes to the
//! cluster itself are stopped here, before they are logged.

use connectrpc::ConnectError;
use mendlog_api as api;
use mendlog_api::reason::Reason;
use mendlog_base::Position;
use mendlog_ledger::{Author, Caller, Holder, Outcome, Request, Step};
use mendlog_replica::{Call, Reply};
use mendlog_state::{Answer, Entry, Found, Query};

use super::{CallerContext, decode, encode};

/// How many of a proposal's entries are read at a time.
const PAGE_ENTRIES: usize = 500;

type Result<T> = std::result::Result<T, ConnectError>;

/// The caller as the author of a step, if it is an operator with a name.
pub fn named_author(caller_context: &CallerContext, step: Step) -> Result<Author> {
    match (caller_context.holder, caller_context.certificate) {
        (Holder::Operator(name @ Some(_)), Some(certificate)) => Ok(Author {
            certificate,
            name,
            step,
        }),
        _ => Err(ConnectError::permission_denied(
            "the two-person rule tells people apart by name, so this needs TLS and a certificate such as operator-alice",
        )),
    }
}

/// Fails unless the caller may change the cluster's members or stores, or open the ledger. Without TLS nobody has a
/// name, and anyone can be the operator.
pub async fn check_consent(
    caller_context: &CallerContext,
    dispatcher: &super::dispatch::Dispatcher,
) -> Result<()> {
    let (Holder::Operator(name), Some(_)) = (caller_context.holder, caller_context.certificate)
    else {
        return Ok(());
    };
    let call = Call::Read(Caller::Operator, Query::Approvals);
    let reply = dispatcher.call(caller_context, call).await;
    let Reply::Read(Answer {
        found: Found::Approvals(approvals, ..),
        ..
    }) = reply.map_err(encode::refusal)?
    else {
        return Err(encode::mismatch());
    };
    if approvals.has_consent(name) {
        return Ok(());
    }
    Err(needs_second_operator(
        "another must first run `mendlog approval lift`; leave that proposal open, run this again with a named certificate, and then withdraw it",
    ))
}

/// The refusal of a change to the cluster that only one operator has asked for.
pub fn needs_second_operator(how: &str) -> ConnectError {
    let why = format!(
        "nothing has changed, since the two-person rule needs two operators for this: {how}"
    );
    Reason::SecondOperator.mark(ConnectError::failed_precondition(why))
}

/// The request that a `Propose` call logs.
pub fn proposal(
    caller_context: &CallerContext,
    message: &api::ProposeRequestView,
) -> Result<Request> {
    let author = named_author(caller_context, Step::Proposes)?;
    let request = decode::proposal(message)?.with_author(author);
    request.map_err(|invalid| ConnectError::invalid_argument(invalid.0))
}

/// The request that an `Approve` call logs. It depends only on the proposal's entries, and not on
/// whether the proposal is still open, so a retry gives the same request.
pub async fn approval<Read: Future<Output = Result<Answer>>>(
    caller_context: &CallerContext,
    message: &api::ApproveRequestView<'_>,
    read: impl Fn(Query) -> Read,
) -> Result<Request> {
    let mut author = named_author(caller_context, Step::Alone)?;
    let id = decode::request_id(Caller::Operator, message.client_id, message.request_number)?;
    let proposal = Position(message.position);
    let entries = read_proposal(proposal, &read).await?;
    let first = entries
        .first()
        .filter(|it| [0, it.time.0].contains(&message.time));
    let Some(proposer) = first.and_then(|it| it.author.as_ref()?.name) else {
        return Err(ConnectError::not_found(format!(
            "no such proposal begins at position {proposal}"
        )));
    };
    // The ledger would refuse this too, but its refusal would use up the transfers' IDs.
    if author.name == Some(proposer) {
        return Err(ConnectError::permission_denied(format!(
            "{proposer} made this proposal, so an operator with another name must approve it"
        )));
    }
    author.step = Step::Approves { proposal, proposer };
    let operations: Vec<_> = entries.iter().filter_map(|it| Some(it.result?.0)).collect();
    Request::with_annexes(id, &operations, entries.iter().map(|it| it.annex.get()))
        .and_then(|request| request.with_author(author))
        .map_err(|invalid| ConnectError::invalid_argument(invalid.0))
}

/// Reads the entries of the proposal that begins at `first`. There are none if no proposal does.
async fn read_proposal<Read: Future<Output = Result<Answer>>>(
    first: Position,
    read: impl Fn(Query) -> Read,
) -> Result<Vec<Entry>> {
    let mut entries = Vec::<Entry>::new();
    // Start one entry early, to tell whether `first` is in the middle of a proposal.
    let mut before = None;
    let mut after = Position(first.0.saturating_sub(2));
    loop {
        let limit = PAGE_ENTRIES;
        let Found::Log {
            entries: page,
            through,
        } = read(Query::Log { after, limit }).await?.found
        else {
            return Err(encode::mismatch());
        };
        if page.is_empty() {
            break;
        }
        for entry in page {
            let is_proposed = matches!(entry.result, Some((_, Outcome::Proposed)));
            let proposal = entry.request.filter(|_| is_proposed);
            match entries.first() {
                _ if entry.position < first => before = proposal,
                None if entry.position == first && is_proposed && proposal != before => {
                    entries.push(entry)
                }
                Some(earlier) if proposal == earlier.request => entries.push(entry),
                _ => return Ok(entries),
            }
        }
        after = through;
    }
    Ok(entries)
}

/// Encodes the answer to `ListProposals`.
pub fn list(answer: Answer) -> Result<api::ListProposalsResponse> {
    let Found::Approvals(approvals, incarnation) = answer.found else {
        return Err(encode::mismatch());
    };
    let proposals = approvals.proposals().map(|it| api::Proposal {
        position: it.position.0,
        count: it.count,
        proposed_by: it.proposer.to_string(),
        time: it.time.0,
        lapses_at: it.lapses_at().0,
        incarnation,
        ..Default::default()
    });
    Ok(api::ListProposalsResponse {
        position: answer.position.0,
        approval_required: approvals.is_required(),
        proposals: proposals.collect(),
        ..Default::default()
    })
}
