//! One deadline for an RPC that makes several of the replica's calls in turn, each with a deadline of its own.

use connectrpc::ConnectError;
use mendlog_replica::{Rejection, Tuning, Unavailability};

use super::encode;

/// Runs all of an RPC's `calls`. The limit is a little over one call's, so that a first call which
/// fails can give its own reason.
pub(super) async fn in_time<T>(
    tuning: &Tuning,
    calls: impl Future<Output = Result<T, ConnectError>>,
) -> Result<T, ConnectError> {
    let limit = tuning.call_timeout + tuning.call_timeout / 8;
    let late = Rejection::Unavailable(Unavailability::Deadline);
    let answer = tokio::time::timeout(limit, calls).await;
    answer.unwrap_or_else(|_| Err(encode::refusal(late)))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    /// Bug S410.
    #[tokio::test(start_paused = true)]
    async fn several_slow_calls_end_within_five_seconds() {
        let tuning = Tuning::default();
        let calls = async |count| {
            sleep(tuning.call_timeout * count).await;
            Ok(())
        };
        assert!(in_time(&tuning, calls(1)).await.is_ok());
        let began = Instant::now();
        assert!(in_time(&tuning, calls(3)).await.is_err());
        assert!(began.elapsed() < Duration::from_secs(5));
    }
}
