//! Answers `GetIncarnation`: how much of an earlier incarnation's log still stands for the caller.

use std::time::{SystemTime, UNIX_EPOCH};

use connectrpc::ConnectError;
use mendlog_api as api;
use mendlog_base::Timestamp;
use mendlog_ledger::Limit;
use mendlog_state::{Answer, Found, Query};

use super::encode;

/// The answer for a caller that asks about the incarnation `asked`. `read` makes a read as that caller.
pub(super) async fn answer<R: Future<Output = Result<Answer, ConnectError>>>(
    asked: u64,
    read: impl Fn(Query) -> R,
) -> Result<api::GetIncarnationResponse, ConnectError> {
    let answer = read(Query::Restores).await?;
    let Found::Restores(restores) = answer.found else {
        return Err(encode::mismatch());
    };
    let mut last_kept = restores.last_kept(asked, answer.position);
    let now = Timestamp(0) + (SystemTime::now().duration_since(UNIX_EPOCH)).unwrap_or_default();
    // The mark matters only after a recent restore.
    if restores.last_kept_unreconciled(None, now).is_some() {
        let Found::Limits(limits) = read(Query::Limits(None)).await?.found else {
            return Err(encode::mismatch());
        };
        // A bank gets only its own limits, and the operator's come first.
        let mut own = limits.iter().take(1).flat_map(|it| it.limits);
        let mark = own.find(|it| it.limit == Limit::Reconciled && it.is_set);
        if let Some(limit) = restores.last_kept_unreconciled(mark.map(|it| it.value), now) {
            last_kept = last_kept.map(|it| it.min(limit));
        }
    }
    Ok(api::GetIncarnationResponse {
        position: answer.position.0,
        incarnation: restores.incarnation(),
        last_kept_position: last_kept.map(|it| it.0),
        fenced_until: restores.fenced_until().unwrap_or_default().0,
        ..Default::default()
    })
}
