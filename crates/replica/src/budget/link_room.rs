//! Finds how much a catch-up can fetch before it queues on the links of the replicas that commit.
//!
//! The latency of commits shows a full link too late, and a replica that has just started does not know
//! what is usual. But it knows the shortest round trip to each peer, and a queue adds to that.

use std::time::Duration;

use mendlog_replica_api::config::MIN_CATCH_UP_RATE;

use crate::aimd::{Aimd, AimdConfig};

/// In bytes a second. The limit grows slowly, because whatever exceeds a link's room piles up until the
/// reports show it.
const ROOM: AimdConfig = AimdConfig {
    floor: MIN_CATCH_UP_RATE,
    ceiling: f64::MAX,
    step: 0.5e6,
    growth: 0.02,
    decrease: 0.85,
    tolerance: 0.0,
    headroom: Duration::from_millis(8),
};

/// Until the first sign of a queue, the limit begins at this rate and doubles in half a second.
const FIRST_RATE: f64 = 16e6;
const FIRST_GROWTH: f64 = 0.15;

/// Added to each report, because a baseline of zero could never rise. A queue that stays although the
/// limit is at its floor has another cause, and must come to count as usual.
const OFFSET: Duration = Duration::from_millis(30);

/// What is left of the last period's use after the next, which may have fallen between two tables.
const USE_MEMORY: f64 = 0.9;

/// The limit for one catch-up.
pub(super) struct LinkRoom {
    aimd: Aimd,
    used: f64,
}

impl Default for LinkRoom {
    fn default() -> Self {
        let config = AimdConfig {
            growth: FIRST_GROWTH,
            ..ROOM
        };
        Self {
            aimd: Aimd::starting_at(config, FIRST_RATE, OFFSET),
            used: 0.0,
        }
    }
}

impl LinkRoom {
    /// Takes the longest `queue` on those links, and the bytes a second that were `used`. Returns the limit.
    pub fn observe(&mut self, queue: Duration, used: f64) -> f64 {
        self.used = used.max(self.used * USE_MEMORY);
        if queue > ROOM.headroom {
            self.aimd.configure(ROOM);
        }
        self.aimd.adjust(queue + OFFSET, self.used);
        // A limit far above what is being used has not been shown to be harmless.
        self.aimd.cap(if self.aimd.is_congested() {
            self.used
        } else {
            FIRST_RATE.max(2.0 * self.used)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rates of half a minute, and the queues in seconds, of work that would take 200 MB a second from
    /// a link of 140 that has this much `room`. Other causes add `noise` to each report.
    fn run(room: f64, noise: Duration) -> (Vec<f64>, Vec<f64>) {
        let (mut link, mut rate, mut queue) = (LinkRoom::default(), 0.0, 0.0);
        let periods = (0..300).map(|_| {
            queue = (queue + (rate - room) / 140e6 / 10.0).clamp(0.0, 0.04);
            rate = (link.observe(Duration::from_secs_f64(queue) + noise, rate)).min(200e6);
            (rate, queue)
        });
        periods.unzip()
    }

    fn late_mean(values: &[f64]) -> f64 {
        values[200..].iter().sum::<f64>() / 100.0
    }

    #[test]
    fn a_catch_up_takes_most_of_a_links_room_and_keeps_its_queue_short() {
        let (rates, queues) = run(60e6, Duration::ZERO);
        assert!(late_mean(&rates) > 40e6, "{rates:?}");
        assert!(late_mean(&queues) < 0.008, "{queues:?}");
    }

    #[test]
    fn a_delay_that_has_another_cause_slows_it_only_for_a_while() {
        let (rates, _) = run(1e9, Duration::from_millis(25));
        assert_eq!(late_mean(&rates), 200e6);
    }
}
