//! The checkers. They are always on, in scripted tests as in random runs.
//!
//! [`History`] knows only what clients sent and got back, and holds that to a plain [`model`] of
//! the ledger. [`Truth`] looks where no client can, at the bytes on the disks, to know when service
//! is owed and to catch a fork in the moment that it happens. The [`Stopwatch`] knows the real
//! time. A broken promise is a panic that names it.

mod archive;
mod brief;
mod history;
mod model;
mod reads;
mod stopwatch;
mod truth;

use std::fmt::Arguments;

pub(crate) use archive::ArchiveChecker;
pub(crate) use brief::Brief;
pub use history::History;
pub(crate) use stopwatch::Stopwatch;
pub use truth::{Loss, Truth};

/// The contract's six promises, and three more things that it says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    Durable,
    Ordered,
    Once,
    Verified,
    Convergent,
    Wary,
    /// Outcomes and answers follow the rules of money.
    Ledger,
    /// Any four that are in touch, and hold every entry between them, keep serving.
    Live,
    /// Every call gets one reply, in time.
    Prompt,
}

impl Promise {
    #[track_caller]
    pub fn broken(self, how: Arguments) -> ! {
        panic!("broke the promise {self:?}: {how}")
    }
}

macro_rules! ensure {
    ($holds:expr, $promise:expr, $($how:tt)+) => {
        if !$holds {
            $promise.broken(format_args!($($how)+))
        }
    };
}
pub(crate) use ensure;
