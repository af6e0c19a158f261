//! Finds out which certificates the members present now, for a request that denies certificates.
//! The replica decides from those whether the denial leaves a quorum.

use connectrpc::ConnectError;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use mendlog_api::reason::Reason;
use mendlog_base::MemberId;
use mendlog_ledger::{CertificateSerial, Request};
use mendlog_replica::{Call, NoQuorum, Presented, Rejection, Reply};
use mendlog_state::Query;

use super::dispatch::Dispatcher;
use super::{CallerContext, Shared, first_answer};
use crate::config::PEER_TIMEOUT;

/// What to tell the caller of a denial that the replica has refused.
pub(super) fn refusal(no_quorum: NoQuorum) -> ConnectError {
    let NoQuorum { left, needed, .. } = no_quorum;
    if no_quorum.in_use.is_empty() {
        return ConnectError::unavailable(format!(
            "only {left} replicas showed their certificates, so the denial may leave no quorum; send the same request again"
        ));
    }
    let members = std::collections::BTreeSet::from_iter(no_quorum.in_use.keys().map(|it| it.0));
    Reason::NoQuorumLeft.mark(ConnectError::failed_precondition(format!(
        "members {members:?} are using those certificates, so only {left} replicas would be known to serve, and undoing a denial \
         takes {needed}; nothing was denied; give those members new certificates first"
    )))
}

/// Makes a write, unless it denies the certificates of too many voters.
pub(super) async fn write(
    shared: &Shared,
    dispatcher: &Dispatcher,
    caller_context: &CallerContext,
    request: Request,
) -> Result<Result<Reply, Rejection>, NoQuorum> {
    if request.denied_certificates().next().is_none() || shared.security.cert_stats().is_none() {
        return Ok(dispatcher.call(caller_context, Call::Write(request)).await);
    }
    loop {
        // After a linearizable read, this replica has every earlier denial and roster.
        let read = Call::Read(caller_context.caller, Query::Restores);
        if let Err(rejection) = dispatcher.call(caller_context, read).await {
            return Ok(Err(rejection));
        }
        match offer(shared, dispatcher, caller_context, &request).await {
            Ok(Reply::DenialsChanged) => {}
            Ok(Reply::NoQuorum(refusal)) => {
                let answer = first_answer::look_up(dispatcher, caller_context, &request).await;
                return answer.ok_or(refusal);
            }
            reply => return Ok(reply),
        }
    }
}

/// Dials every member, and offers the request again as each answers, so that a member which is down
/// delays only a refusal.
async fn offer(
    shared: &Shared,
    dispatcher: &Dispatcher,
    caller_context: &CallerContext,
    request: &Request,
) -> Result<Reply, Rejection> {
    let roster = shared.replica.status().await.roster;
    let ask = async |(_, member)| (member, present_serial(shared, member).await);
    let mut answers = FuturesUnordered::from_iter(roster.members().map(ask));
    let mut presented = Presented::new();
    loop {
        let call = Call::Deny(request.clone(), presented.clone());
        let reply = dispatcher.call(caller_context, call).await;
        if !matches!(reply, Ok(Reply::NoQuorum(_))) {
            return reply;
        }
        let Some((member, serial)) = answers.next().await else {
            return reply;
        };
        presented.extend(serial.map(|it| (member, it)));
    }
}

async fn present_serial(shared: &Shared, member: MemberId) -> Option<CertificateSerial> {
    if member == shared.config.me {
        return shared.security.own_serial();
    }
    let address = shared.peers.get(member)?;
    let asked = shared.security.present_serial(&address, member);
    tokio::time::timeout(PEER_TIMEOUT, asked).await.ok()?
}
