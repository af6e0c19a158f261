//! How many requests a client thread's streams may have with the replica at once.
//!
//! An overloaded cluster that takes all it is offered answers everyone late, and then they all give up, move
//! and send again. So it takes about as many as it answers in half a timeout. Beyond that, each stream still
//! gets an equal share, so none falls silent and a small bank is not kept behind a large one's backlog.
//!
//! But answers may be that slow with no overload, and one bank's backlog cannot spread to the other threads,
//! however idle they are. Overload leaves many streams behind, so where only one is, there is more room
//! (`journal/backlog.md`).

use std::time::{Duration, Instant};

/// Enough for the peak, even while nothing has lately been answered.
const FEWEST: usize = 2048;
/// While just one stream has a backlog. It carries the busiest bank at several times its peak, if answers take 70 ms.
const FEWEST_FOR_ONE: usize = 3 * FEWEST;

pub struct Crowd {
    requests: usize,
    /// Those that have any request with the replica.
    streams: usize,
    /// Those that have a backlog.
    behind: usize,
    period: Duration,
    began: Instant,
    /// In this period, and in the one before.
    answered: [usize; 2],
}

impl Crowd {
    pub fn new(period: Duration) -> Self {
        Self { requests: 0, streams: 0, behind: 0, period, began: Instant::now(), answered: [0; 2] }
    }

    /// Whether a stream that has so many requests with the replica may add one. One that has none always may.
    pub fn admit(&mut self, has: usize) -> bool {
        let fewest = if self.behind == 1 { FEWEST_FOR_ONE } else { FEWEST };
        let limit = fewest.max(self.answered[0]).max(self.answered[1]);
        let admitted = has == 0 || self.requests < limit || has < limit / 2 / self.streams;
        self.requests += usize::from(admitted);
        self.streams += usize::from(has == 0);
        admitted
    }

    /// A stream's last request has been answered, or the stream has gone.
    pub fn leave(&mut self) {
        self.streams -= 1;
    }

    /// A stream has come to have a backlog, or no longer has one.
    pub fn on_backlog(&mut self, has_one: bool) {
        self.behind = if has_one { self.behind + 1 } else { self.behind - 1 };
    }

    pub fn on_answered(&mut self, now: Instant, requests: usize) {
        let elapsed = now.saturating_duration_since(self.began);
        if elapsed >= self.period {
            self.answered = [0, (self.answered[0] as f64 * self.period.div_duration_f64(elapsed)) as usize];
            self.began = now;
        }
        self.requests -= requests;
        self.answered[0] += requests;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_secs(60);

    /// How many a new stream gets in.
    fn rush(crowd: &mut Crowd) -> usize {
        (0..).take_while(|&has| crowd.admit(has)).count()
    }

    #[test]
    fn one_stream_may_take_all_the_room_and_later_ones_still_get_a_share() {
        let mut crowd = Crowd::new(PERIOD);
        assert_eq!([(); 3].map(|()| rush(&mut crowd)), [FEWEST, FEWEST / 4, FEWEST / 6]);
        assert!((0..2 * FEWEST).all(|_| rush(&mut crowd) >= 1));
    }

    #[test]
    fn the_room_follows_what_is_answered() {
        let (mut crowd, began) = (Crowd::new(PERIOD), Instant::now());
        let mut round = |periods: u32| {
            crowd.on_answered(began + PERIOD * periods, 0);
            let taken = rush(&mut crowd);
            crowd.on_answered(began + PERIOD * periods, taken);
            crowd.leave();
            taken / FEWEST
        };
        assert_eq!([0, 0, 0, 0, 100].map(&mut round), [1, 1, 2, 4, 1]);
    }

    #[test]
    fn a_lone_backlog_is_given_more_room_than_several() {
        let room = |backlogs| {
            let mut crowd = Crowd::new(PERIOD);
            (0..3).for_each(|_| crowd.on_backlog(true));
            (backlogs..3).for_each(|_| crowd.on_backlog(false));
            rush(&mut crowd)
        };
        assert_eq!([0, 1, 2, 3].map(room), [FEWEST, FEWEST_FOR_ONE, FEWEST, FEWEST]);
    }
}
