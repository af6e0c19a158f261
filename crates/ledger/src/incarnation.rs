//! What an incarnation number says about the recovery or restore that made it.
//!
//! Below level 3 the layouts of a [`Restored`](crate::Restored) entry and of a snapshot are frozen,
//! and every release must reach the same state. But the tool that makes an incarnation is free to
//! choose the low bits of its number, which the entry and the snapshot both hold. So those bits carry
//! what an older release has no field for. They change no state, and below level 3 no outcome.
//!
//! | Bits | Are |
//! |---|---|
//! | 0 to 9 | [`unproven`](IncarnationFlags::unproven): 5 leading binary digits, and how many zeros follow |
//! | 10 | [`is_unpublished`](IncarnationFlags::is_unpublished) |
//! | 11 to 28 | A checksum of all the other bits and of the entry's position |
//!
//! Older releases fill these bits from a hash, so a number whose checksum is wrong has no flags.
//!
//! If some entries are unproven, the checksum is inverted. That shows that the incarnation also
//! [voids their seals](IncarnationFlags::voided_seals), which the first builds of level 3 did not.

use std::ops::Range;

use mendlog_base::{Hash, Position};

const DIGITS: u32 = 5;
const COUNT: u64 = (1 << 10) - 1;
const UNPUBLISHED: u64 = 1 << 10;
const FIRST_CHECKSUM_BIT: u64 = 1 << 11;
const CHECKSUM: u64 = (1 << 29) - FIRST_CHECKSUM_BIT;

/// The facts that an incarnation number can carry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IncarnationFlags {
    /// How many of the entries just before the `Restored` entry may never have been committed. A
    /// count above 31 is rounded up, by at most a sixteenth.
    pub unproven: u32,
    /// Whether the incarnation was made without the archive, and so has replaced no other cluster.
    pub is_unpublished: bool,
}

impl IncarnationFlags {
    /// Puts these flags in `incarnation`, whose `Restored` entry is at `position`. If they are the
    /// default, the number keeps its low bits.
    pub fn write(self, incarnation: u64, position: Position) -> u64 {
        if self == Self::default() {
            let seems_flagged = has_flags(incarnation, position);
            return incarnation ^ if seems_flagged { FIRST_CHECKSUM_BIT } else { 0 };
        }
        let flagged = incarnation & !(COUNT | UNPUBLISHED | CHECKSUM)
            | pack(self.unproven.into())
            | if self.is_unpublished { UNPUBLISHED } else { 0 };
        let inversion = if self.unproven > 0 { CHECKSUM } else { 0 };
        flagged | (checksum(flagged, position) ^ inversion)
    }

    /// The flags of `incarnation`, if its `Restored` entry is at `position`.
    pub fn read(incarnation: u64, position: Position) -> Self {
        if !has_flags(incarnation, position) {
            return Self::default();
        }
        Self {
            unproven: count(incarnation).try_into().unwrap_or(u32::MAX),
            is_unpublished: incarnation & UNPUBLISHED != 0,
        }
    }

    /// How many of the entries just before the `Restored` entry at `position` get new seals. A lost
    /// payment may have been at one of those positions, and its seal must not let it be returned.
    pub fn voided_seals(incarnation: u64, position: Position) -> u64 {
        let is_inverted = !incarnation & CHECKSUM == checksum(incarnation, position);
        if is_inverted { count(incarnation) } else { 0 }
    }

    /// Changes the number of an incarnation that has no `Restored` entry, so that
    /// [`vouched_for`](Self::vouched_for) finds no doubt in it.
    pub fn clear(incarnation: u64) -> u64 {
        incarnation & !UNPUBLISHED
    }

    /// The last position that an unpublished incarnation's entry vouched for, if that entry is lost,
    /// may have been at one of `positions`, and doubted some position before those.
    ///
    /// The checksum shows the entry's position. It also fits one wrong position in 131,072, so this
    /// takes the first that fits, and may doubt too much but never too little.
    pub fn vouched_for(incarnation: u64, positions: Range<u64>) -> Option<Position> {
        let count = count(incarnation);
        if incarnation & (UNPUBLISHED | COUNT) != UNPUBLISHED | pack(count) {
            return None;
        }
        // No more entries were doubted than the log had, apart from the rounding.
        let start = positions.start.max(count - count / 16);
        let end = positions.end.min(positions.start.saturating_add(count));
        let fits = |&it: &u64| Self::read(incarnation, Position(it)).is_unpublished;
        let position = (start..end).find(fits)?;
        Some(Position(position.saturating_sub(1 + count)))
    }
}

/// The low bits that hold `count`, rounded up.
fn pack(count: u64) -> u64 {
    let fits = |&shift: &u64| count.div_ceil(1 << shift) < 1 << DIGITS;
    let shift = (0..).find(fits).expect("some shift leaves few digits");
    shift << DIGITS | count.div_ceil(1 << shift)
}

/// The count in a number's low bits, whether or not the number has flags.
fn count(incarnation: u64) -> u64 {
    let packed = incarnation & COUNT;
    (packed % (1 << DIGITS)) << (packed >> DIGITS)
}

fn has_flags(incarnation: u64, position: Position) -> bool {
    let difference = (incarnation & CHECKSUM) ^ checksum(incarnation, position);
    difference == 0 || difference == CHECKSUM
}

fn checksum(incarnation: u64, position: Position) -> u64 {
    let covered = [incarnation & !CHECKSUM, position.0].map(u64::to_le_bytes);
    Hash::of(covered.as_flattened()).short() & CHECKSUM
}

#[cfg(test)]
mod tests {
    use super::*;

    const AT: Position = Position(101);

    #[test]
    fn a_count_is_never_rounded_down_and_the_high_bits_stay() {
        for unproven in [0, 1, 31, 32, 33, 4095, 1_000_001, u32::MAX] {
            let flags = IncarnationFlags {
                unproven,
                is_unpublished: true,
            };
            let number = flags.write(u64::MAX, AT);
            let read = IncarnationFlags::read(number, AT);
            assert!((unproven..=unproven.saturating_add(unproven / 16)).contains(&read.unproven));
            assert!(read.is_unpublished && number >> 29 == u64::MAX >> 29);
        }
    }

    #[test]
    fn a_lost_entrys_doubt_is_found_however_far_off_the_entry_was() {
        // In the first two, the rounded count is more than the log's length.
        for (unproven, at) in [(33, 34), (5001, 5003), (7, 1000), (300_000, 9_000_000)] {
            let flags = IncarnationFlags {
                unproven,
                is_unpublished: true,
            };
            let number = flags.write(1 << 48, Position(at));
            let first_doubted = at - u64::from(unproven);
            let after = first_doubted + 1..u64::MAX;
            let vouched = IncarnationFlags::vouched_for(number, after.clone());
            assert!(vouched.is_some_and(|it| it.0 < first_doubted), "{at}");
            let cleared = IncarnationFlags::clear(number);
            assert_eq!(IncarnationFlags::vouched_for(cleared, after), None);
        }
    }

    #[test]
    fn the_flags_of_the_first_builds_of_level_3_are_read_and_void_no_seal() {
        let flagged = 1 << 48 | UNPUBLISHED | 7;
        let old = flagged | checksum(flagged, AT);
        let flags = IncarnationFlags::read(old, AT);
        assert_eq!((flags.unproven, flags.is_unpublished), (7, true));
        assert_eq!(IncarnationFlags::voided_seals(old, AT), 0);
        assert_eq!(IncarnationFlags::voided_seals(flags.write(old, AT), AT), 7);
    }

    #[test]
    fn a_number_without_flags_never_seems_to_have_any() {
        let flags = IncarnationFlags {
            unproven: 7,
            is_unpublished: false,
        };
        let unlucky = flags.write(1 << 48, AT);
        assert_eq!(IncarnationFlags::read(unlucky, AT), flags);

        let none = IncarnationFlags::default();
        assert_eq!(IncarnationFlags::read(none.write(unlucky, AT), AT), none);
        assert_eq!(none.write(1 << 48 | 7, AT), 1 << 48 | 7);
    }
}
