//! Looks a request up for the checks that come before the log.
//!
//! A check that depends on the cluster's present state may refuse the retry of a request that has
//! run. So its refusal stands only once [`look_up`] has found nothing.

use mendlog_ledger::Request;
use mendlog_replica::{Call, Rejection, Reply};

use super::CallerContext;
use super::dispatch::Dispatcher;

/// What to tell the sender of `request`, unless a linearizable read shows that it has not run.
pub(super) async fn look_up(
    dispatcher: &Dispatcher,
    caller_context: &CallerContext,
    request: &Request,
) -> Option<Result<Reply, Rejection>> {
    let call = Call::FirstAnswer(request.clone());
    match dispatcher.call(caller_context, call).await {
        Ok(Reply::NeverRan) => None,
        reply => Some(reply),
    }
}
