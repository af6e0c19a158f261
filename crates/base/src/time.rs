//! Two kinds of time. Both are plain numbers that the caller supplies, so a simulator can make them
//! up.

use std::ops::{Add, Sub};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// Nanoseconds on one process's monotonic clock. It times waits, and how old a peer's time is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub u64);

/// Nanoseconds since 1970.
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

            fn add(self, span: Duration) -> Self {
                Self(
                    self.0
                        .saturating_add(span.as_nanos().try_into().unwrap_or(u64::MAX)),
                )
            }
        }

        /// Zero if `earlier` is in fact later.
        impl Sub for $time {
            type Output = Duration;

            fn sub(self, earlier: Self) -> Duration {
                Duration::from_nanos(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

nanosecond_arithmetic!(Instant);
nanosecond_arithmetic!(Timestamp);
