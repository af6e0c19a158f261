//! Measures how long a stream's answers take, so that a payment is not sent if its deadline would
//! pass before its answer arrived.
//!
//! Such a payment fails with a "not sent" error, so its caller can safely retry. If the payment
//! were sent and then timed out, its outcome would be unknown.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::batcher::Batcher;
use crate::request::Request;

/// Once a payment has used half of its time, it is sent only if the remaining time is more than
/// this multiple of the last measured latency. The margin is needed because the next answer may be
/// slower.
const MARGIN: u32 = 2;

/// The latest measurement of a stream's latency.
#[derive(Default)]
pub(crate) struct AnswerTimer {
    latency: Duration,
    /// The request that is being timed, and when it was sent. Only one request is timed at
    /// once.
    timed: Option<(Arc<Request>, Instant)>,
}

impl AnswerTimer {
    /// Fails the payments that are too late to send, and returns the next request to send, if any.
    pub fn send_next(&mut self, batcher: &mut Batcher, now: Instant) -> Option<Arc<Request>> {
        batcher.fail_too_late(self.latency * MARGIN, now);
        let request = batcher.send_next()?;
        self.timed.get_or_insert_with(|| (request.clone(), now));
        Some(request)
    }

    /// The request that is being timed, and when it was sent.
    pub fn timed(&self) -> Option<&(Arc<Request>, Instant)> {
        self.timed.as_ref()
    }

    /// Ends the measurement and returns true, if `number` is the request that is being timed.
    pub fn on_answer(&mut self, number: u64, now: Instant) -> bool {
        let timed = self.timed.take_if(|(timed, _)| timed.number == number);
        if let Some((_, sent_at)) = &timed {
            self.latency = now - *sent_at;
        }
        timed.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tokio::sync::oneshot;

    use super::*;
    use crate::batcher::tests::answer;
    use crate::batcher::{Caller, Command, Payment};
    use crate::request::Numbering;
    use crate::{AccountId, Error, Options, Transfer};

    /// Simulates overload: answers take 100 ms, at most 10 requests are in flight, and payments
    /// arrive at twice the rate that this allows. Each payment has a deadline of one second.
    #[tokio::test(start_paused = true)]
    async fn behind_a_backlog_that_is_a_deadline_long_whatever_is_sent_is_answered() {
        let options = Options {
            merge: false,
            max_in_flight: 10,
            ..Options::default()
        };
        let mut batcher = Batcher::new(Arc::new(Numbering::new(None)), &options);
        let mut timer = AnswerTimer::default();
        let mut in_flight = VecDeque::new();
        let mut callers = Vec::new();
        for tick in 0..1300 {
            let now = Instant::now();
            batcher.expire(now, &Error::Unavailable("too late".into()));
            while let Some((_, number)) = in_flight.pop_front_if(|(due, _)| *due <= tick) {
                answer(&mut batcher, number);
                timer.on_answer(number, now);
            }
            if tick < 1000 {
                let (reply, answered) = oneshot::channel();
                let transfers = vec![Transfer::new(AccountId(1), AccountId(2), 3)];
                batcher.push(Command::Pay(Payment {
                    transfers,
                    caller: Caller::new(Duration::from_secs(1), reply),
                }));
                callers.push(answered);
            }
            let sent = std::iter::from_fn(|| timer.send_next(&mut batcher, now));
            in_flight.extend(sent.map(|request| (tick + 20, request.number)));
            tokio::time::advance(Duration::from_millis(5)).await;
        }

        let answered: Vec<_> = callers
            .iter_mut()
            .map(|answered| answered.try_recv().unwrap())
            .collect();
        assert_eq!(
            answered
                .iter()
                .filter(|answered| matches!(answered, Err(Error::Unknown(_))))
                .count(),
            0
        );
        assert!(answered.iter().filter(|answered| answered.is_ok()).count() >= 500);
    }
}
