//! Answers `SearchLog`: turns its range of time into positions, and reads one page.

use connectrpc::ConnectError;
use mendlog_api as api;
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::AccountId;
use mendlog_state::{Answer, Found, LogSearch, Query, TransferFilter};

use super::{encode, enquiries, feed};

type Result<T> = std::result::Result<T, ConnectError>;

/// The most characters in a reference.
const MAX_REFERENCE: usize = 35;

/// The response to `request`. `read` runs a query for its caller.
pub async fn page<F: Future<Output = Result<Answer>>>(
    request: &api::SearchLogRequestView<'_>,
    read: impl Fn(Query) -> F,
) -> Result<api::SearchLogResponse> {
    let mut search = decode(request)?;
    let cursor = search.after;
    let times = search.filter.times.clone();
    let range_after = |after| {
        let times = times.clone();
        read(Query::FeedRange { times, after })
    };
    if request.since.is_some() || request.until.is_some() {
        let (after, last) = range(range_after(cursor).await?)?;
        search.after = after;
        search.last = search.last.min(last);
    }
    let mut page = api::SearchLogResponse::default();
    loop {
        let answer = read(Query::SearchLog(Box::new(search.clone()))).await?;
        feed::check_within_log(cursor, answer.position)?;
        let Found::Searched {
            entries,
            through,
            incarnation,
        } = answer.found
        else {
            return Err(encode::mismatch());
        };
        search.last = search.last.min(answer.position);
        search.limit = search.limit.saturating_sub(entries.len());
        page.entries.extend(encode::entries(entries));
        page.through_position = through.0;
        page.last_position = search.last.0;
        page.incarnation = incarnation;
        if request.since.is_none() || search.limit == 0 || through >= search.last {
            return Ok(page);
        }
        // A page with room left does not end among loaded transfers from before `since`, which a client
        // that leaves the times out of its next request would get. Each further turn passes a run of a load.
        (search.after, _) = range(range_after(through).await?)?;
        if search.after <= through {
            return Ok(page);
        }
        search.after = search.after.min(search.last);
    }
}

/// The two positions in the answer to a [`Query::FeedRange`].
fn range(answer: Answer) -> Result<(Position, Position)> {
    match answer.found {
        Found::Range { after, last } => Ok((after, last)),
        _ => Err(encode::mismatch()),
    }
}

/// The search that `request` asks for.
fn decode(request: &api::SearchLogRequestView) -> Result<LogSearch> {
    let amounts = request.min_amount..=request.max_amount.unwrap_or(u64::MAX);
    let is_too_long = |text: &str| text.chars().count() > MAX_REFERENCE;
    let flaw = if amounts.is_empty() {
        "min_amount must not be above max_amount"
    } else if request.since > request.until.or(request.since) {
        "since must not be after until"
    } else if is_too_long(request.reference) || is_too_long(request.reference_contains) {
        "reference and reference_contains must be at most 35 characters"
    } else {
        return Ok(LogSearch {
            filter: TransferFilter {
                account: (request.account != 0).then_some(AccountId(request.account)),
                reference: request.reference.to_owned(),
                reference_part: request.reference_contains.to_owned(),
                amounts,
                accepted_only: request.accepted_only,
                times: Timestamp(request.since.unwrap_or(0))
                    ..=Timestamp(request.until.unwrap_or(u64::MAX)),
            },
            after: Position(request.after_position),
            last: Position(request.last_position.unwrap_or(u64::MAX)),
            limit: enquiries::page_size(request.limit)?,
        });
    };
    Err(ConnectError::invalid_argument(flaw))
}
