//! Monotonic time and wall-clock time. The deterministic core never reads a clock: its caller
//! passes both in as plain numbers, so the simulator can supply virtual time.

use std::ops::{Add, Sub};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// Nanoseconds on one process's monotonic clock. It is used for timeouts, and for the age of clock
/// samples from peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub u64);

/// Wall-clock time, in nanoseconds since the Unix epoch.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Timestamp(pub u64);

macro_rules! nanosecond_arithmetic {
    ($time:ty) => {
        impl Add<Duration> for $time {
            type Output = Self;

            #[inline]
            fn add(self, span: Duration) -> Self {
                Self(
                    self.0
                        .saturating_add(span.as_nanos().try_into().unwrap_or(u64::MAX)),
                )
            }
        }

        /// Subtracts an earlier time. The result is zero if `earlier` is actually later.
        impl Sub for $time {
            type Output = Duration;

            #[inline]
            fn sub(self, earlier: Self) -> Duration {
                Duration::from_nanos(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

nanosecond_arithmetic!(Instant);
nanosecond_arithmetic!(Timestamp);
