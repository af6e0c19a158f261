//! Which of the keys from before the ID window are still in use.
//!
//! Most such keys were marked when they were logged. Those that were in the window at the raise to
//! level 5 are *carried* instead. A stored key does not say whether its ID has a date in it, so every
//! carried key is stored on unless it is timely, and a look-up ignores it once that date refuses it.

use std::ops::RangeInclusive;

use mendlog_base::{Position, Timestamp};

use super::key::{Key, Pair};

/// Selects the keys that are still in use, among some that have left the ID window.
#[derive(Clone, Default)]
pub struct KeptKeys {
    /// The positions whose IDs are carried.
    pub carried: Option<RangeInclusive<Position>>,
    /// The horizon's time. An ID with this date in it, or an earlier one, is refused as too old.
    pub too_old: Timestamp,
}

impl KeptKeys {
    /// Whether a pair belongs in a run of kept IDs.
    #[inline]
    pub(super) fn stores(&self, pair: &Pair) -> bool {
        let is_carried = |it: &RangeInclusive<Position>| it.contains(&pair.position());
        pair.is_kept()
            || self.carried.as_ref().is_some_and(is_carried)
                && pair.key().is_transfer()
                && !pair.is_timely()
    }

    /// Whether a look-up of `wanted` finds `pair`, which matches it.
    #[inline]
    pub(super) fn shows(&self, pair: &Pair, wanted: Key) -> bool {
        let is_too_old = |milliseconds| milliseconds <= self.too_old.0 / 1_000_000;
        pair.is_kept() || self.stores(pair) && !wanted.stamp().date().is_some_and(is_too_old)
    }
}
