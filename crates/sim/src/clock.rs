//! A simulated machine's clocks, described by how they differ from the world's real time.

use std::time::Duration;

use mendlog_base::Timestamp;

/// The wall-clock time at which every run begins: the start of 2027.
const EPOCH: Duration = Duration::from_secs(1_798_761_600);

/// How a machine's two clocks differ from real time.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The speed of the monotonic clock: how many nanoseconds it counts in 1,024 real nanoseconds.
    pub rate: u64,
    /// How many nanoseconds the wall clock is ahead of real time. Negative if the clock is behind.
    pub skew: i64,
}

impl Clock {
    /// A clock with no drift and no skew.
    pub const TRUE: Self = Self {
        rate: 1024,
        skew: 0,
    };

    /// What the wall clock reads at the real time `now`.
    pub fn wall(&self, now: Duration) -> Timestamp {
        Timestamp(
            (Timestamp(0) + EPOCH + now)
                .0
                .saturating_add_signed(self.skew),
        )
    }
}
