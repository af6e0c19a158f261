//! How many requests a client thread's streams may have with the replica at once.
//!
//! An overloaded cluster that takes all it is offered answers everyone late, and then they all give up, move
//! and send again. So it takes about as many as it answers in half a timeout. Beyond that, each stream still
//! gets an equal share, so none falls silent and a small bank is not kept behind a large one's backlog.
//!
//! But answers may be that slow with no overload, and one bank's backlog cannot spread to the other threads,
//! however idle they are. So unless several streams have backlogs, the busiest counts for half. It can then
//! grow until answers take a whole timeout, which is where a door begins to shed (`journal/backlog.md`).

use std::time::{Duration, Instant};

/// Enough for the peak, even while nothing has lately been answered.
const FEWEST: usize = 2048;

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
    /// The most that one stream has had with the replica, likewise.
    busiest: [usize; 2],
}

impl Crowd {
    pub fn new(period: Duration) -> Self {
        Self {
            requests: 0,
            streams: 0,
            behind: 0,
            period,
            began: Instant::now(),
            answered: [0; 2],
            busiest: [0; 2],
        }
    }

    /// Whether a stream that has so many requests with the replica may add one. One that has none always may.
    pub fn admit(&mut self, has: usize) -> bool {
        let limit = FEWEST.max(self.answered[0]).max(self.answered[1]);
        self.busiest[0] = self.busiest[0].max(has);
        let room = limit + if self.behind > 1 { 0 } else { self.busiest[0].max(self.busiest[1]) / 2 };
        let admitted = has == 0 || self.requests < room || has < limit / 2 / self.streams;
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
            self.busiest = [0, self.busiest[0]];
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
        assert_eq!([(); 3].map(|()| rush(&mut crowd)), [2 * FEWEST - 1, FEWEST / 4, FEWEST / 6]);
        assert!((0..2 * FEWEST).all(|_| rush(&mut crowd) >= 1));
    }

    /// What so many streams with backlogs have between them, in units of `FEWEST`, in rounds that end at these times.
    fn rounds<const N: usize>(streams: usize, periods: [f32; N]) -> [usize; N] {
        let (mut crowd, began) = (Crowd::new(PERIOD), Instant::now());
        (0..streams).for_each(|_| crowd.on_backlog(true));
        periods.map(|periods| {
            let (now, mut have) = (began + PERIOD.mul_f32(periods), vec![0; streams]);
            crowd.on_answered(now, 0);
            while have.iter_mut().filter_map(|has| crowd.admit(*has).then(|| *has += 1)).count() > 0 {}
            let taken = have.iter().sum();
            crowd.on_answered(now, taken);
            (0..streams).for_each(|_| crowd.leave());
            (taken + FEWEST / 2) / FEWEST
        })
    }

    #[test]
    fn the_room_follows_what_is_answered() {
        assert_eq!(rounds(2, [0.0, 0.0, 0.0, 0.0, 100.0]), [1, 1, 2, 4, 1]);
    }

    #[test]
    fn slow_answers_hold_several_backlogs_down_but_not_a_lone_one() {
        let slow = [0.0, 1.5, 3.0, 4.5, 6.0];
        assert_eq!(rounds(2, slow), [1; 5]);
        assert_eq!(rounds(1, slow), [2, 3, 4, 5, 6]);
    }

    #[test]
    fn the_room_that_the_busiest_stream_makes_is_open_to_all() {
        let mut crowd = Crowd::new(PERIOD);
        rush(&mut crowd);
        crowd.on_answered(Instant::now(), FEWEST / 2);
        assert_eq!(rush(&mut crowd), FEWEST / 2);
    }
}
