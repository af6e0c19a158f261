//! How often a stream is written to.
//!
//! Each write is a packet, and at both ends and between them a packet costs more than the payment in it. A
//! network that is offered too many drops some, and TCP may take 200 ms to notice. So where answers are slow,
//! writes are kept apart, and what falls due between them leaves together. That adds a little to a wait that
//! is long anyway, and it leans the right way: the slower things get, the fewer packets (`journal/packets.md`).
//!
//! A payment never waits here if nothing is in flight, nor where answers are quick.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::batcher::Batcher;
use crate::request::Request;

/// An answer within this time is quick. The gap between writes is a quarter of what one takes beyond it.
const QUICK: Duration = Duration::from_millis(12);
const LONGEST_GAP: Duration = Duration::from_millis(20);
/// So many transfers fill their packets, and need no more company.
const PLENTY: usize = 256;
/// A payment is worth sending if it has time for so many answers like the last, since the next may be slower.
const MARGIN: u32 = 2;

#[derive(Default)]
pub(crate) struct Cadence {
    written_at: Option<Instant>,
    gap: Duration,
    answers_take: Duration,
    /// One request at a time is timed: its number, and when it left.
    timed: Option<(u64, Instant)>,
}

impl Cadence {
    /// Until when what is ready to leave must wait, if it must.
    pub fn holds(&self, batcher: &Batcher, now: Instant) -> Option<Instant> {
        let until = self.written_at? + self.gap;
        let follows_another = batcher.can_take_off() && batcher.oldest_flying().is_some();
        (now < until && follows_another && batcher.has_fewer_than(PLENTY)).then_some(until)
    }

    /// The next request of a write that is made `now`.
    pub fn take_off(&mut self, batcher: &mut Batcher, now: Instant) -> Option<Arc<Request>> {
        batcher.turn_back(self.answers_take * MARGIN, now);
        let request = batcher.take_off()?;
        self.written_at = Some(now);
        self.timed.get_or_insert((request.number, now));
        Some(request)
    }

    pub fn on_answer(&mut self, number: u64, now: Instant) {
        if let Some((_, left_at)) = self.timed.take_if(|(timed, _)| *timed == number) {
            self.answers_take = now - left_at;
            self.gap = (self.answers_take.saturating_sub(QUICK) / 4).min(LONGEST_GAP);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tokio::sync::oneshot;

    use super::*;
    use crate::batcher::tests::{answer, payment, unmerged};
    use crate::batcher::{Caller, Order, Payment};
    use crate::request::Numbering;
    use crate::{AccountId, Error, Options, Transfer};

    /// The writes in the second second, when a payment falls due every so many milliseconds and answers take so many.
    fn writes(every: u64, answers_take: u64) -> usize {
        let (mut batcher, mut cadence, start) = (unmerged(), Cadence::default(), Instant::now());
        let (mut flying, mut writes) = (VecDeque::new(), 0);
        for tick in 0..2000 {
            let now = start + Duration::from_millis(tick);
            while let Some((_, number)) = flying.pop_front_if(|(due, _)| *due <= tick) {
                answer(&mut batcher, number);
                cadence.on_answer(number, now);
            }
            if tick % every == 0 {
                batcher.push(payment(1));
            }
            if cadence.holds(&batcher, now).is_none() && batcher.can_take_off() {
                let sent = std::iter::from_fn(|| cadence.take_off(&mut batcher, now));
                flying.extend(sent.map(|request| (tick + answers_take, request.number)));
                writes += usize::from(tick >= 1000);
            }
        }
        writes
    }

    #[test]
    fn the_slower_the_answers_the_fewer_the_writes() {
        assert_eq!(
            [12, 20, 32, 52, 400].map(|answers_take| writes(1, answers_take)),
            [1000, 500, 200, 100, 50]
        );
        assert_eq!(writes(10, 32), 100);
    }

    /// Twice as many payments fall due as a window of 10 can carry, when answers take 100 ms. Each has a second.
    #[tokio::test(start_paused = true)]
    async fn behind_a_backlog_that_is_a_deadline_long_whatever_is_sent_is_answered() {
        let options = Options { merge: false, max_in_flight: 10, ..Options::default() };
        let mut batcher = Batcher::new(Arc::new(Numbering::new()), &options);
        let (mut cadence, mut flying, mut callers) = (Cadence::default(), VecDeque::new(), Vec::new());
        for tick in 0..1300 {
            let now = Instant::now();
            batcher.expire(now, &Error::Unavailable("too late".to_owned()));
            while let Some((_, number)) = flying.pop_front_if(|(due, _)| *due <= tick) {
                answer(&mut batcher, number);
                cadence.on_answer(number, now);
            }
            if tick < 1000 {
                let (reply, told) = oneshot::channel();
                let transfers = vec![Transfer::new(AccountId(1), AccountId(2), 3)];
                batcher.push(Order::Pay(Payment {
                    transfers,
                    caller: Caller::new(Duration::from_secs(1), reply),
                }));
                callers.push(told);
            }
            let sent = std::iter::from_fn(|| cadence.take_off(&mut batcher, now));
            flying.extend(sent.map(|request| (tick + 20, request.number)));
            tokio::time::advance(Duration::from_millis(5)).await;
        }

        let told: Vec<_> = callers.iter_mut().map(|told| told.try_recv().unwrap()).collect();
        assert_eq!(told.iter().filter(|told| matches!(told, Err(Error::Unknown(_)))).count(), 0);
        assert!(told.iter().filter(|told| told.is_ok()).count() >= 500);
    }

    #[test]
    fn only_a_few_new_payments_behind_others_are_held() {
        let (mut batcher, now) = (unmerged(), Instant::now());
        let cadence = Cadence { written_at: Some(now), gap: LONGEST_GAP, ..Cadence::default() };
        let is_held = |batcher: &Batcher| cadence.holds(batcher, now).is_some();

        (0..3).for_each(|_| batcher.push(payment(1)));
        assert!(!is_held(&batcher), "nothing is in flight");
        (0..2).for_each(|_| drop(batcher.take_off()));
        assert!(is_held(&batcher));

        batcher.ground(false);
        batcher.take_off();
        assert!(!is_held(&batcher), "one has waited already");
        batcher.take_off();
        assert!(is_held(&batcher));

        batcher.push(payment(PLENTY));
        assert!(!is_held(&batcher));
    }
}
