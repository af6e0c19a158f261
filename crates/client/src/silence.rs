//! Timeouts that blame a replica only for its own silence.
//!
//! A call passes between several tasks, and a new connection between dozens. On a runtime that is far
//! behind, each of those steps waits a whole turn, so a plain timeout expires whichever replica is
//! asked. The client would then move for ever, send nothing, and add a handshake to its work each time.

use std::time::Duration;

use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

/// How many turns the runtime's other tasks get after a timeout, before it counts. That is enough to
/// connect and make a call. A runtime that has time to spare takes well under a millisecond for them.
const TURNS: usize = 32;

/// The longest that those turns may add.
const MAX_EXTENSION: Duration = Duration::from_secs(2);

/// Completes after `limit`, once this runtime has had its chance to deliver an answer.
pub(crate) async fn lasts_until(limit: Instant) {
    sleep_until(limit).await;
    for _ in 0..TURNS {
        if limit.elapsed() >= MAX_EXTENSION {
            break;
        }
        yield_now().await;
    }
}

/// Waits for a replica's `answer`. `None` if its silence [lasts until](lasts_until) `limit`.
pub(crate) async fn answer_by<T>(limit: Instant, answer: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        answer = answer => Some(answer),
        () = lasts_until(limit) => None,
    }
}
