//! Shares the room in the ID window between banks, so that they cannot fill the replicas' memory.
//!
//! An entry takes memory for as long as it is in the window, even if it was refused. A fixed limit
//! for each bank would not do: one honest bank may send four fifths of all payments. So a bank is
//! refused once it has [`SHARE_PER_FREE_ENTRY`] times as many entries in the window as there is
//! room left. One bank can then take at most 8/9 of what the others leave, and all banks together
//! never fill the window. This is the *dynamic threshold* by which network switches share their
//! buffers.
//!
//! By itself, that would let a flood get a larger, honest bank refused. So when the window becomes
//! tight, most of the room that is left is *reserved* for the banks, in proportion to their
//! entries. A bank keeps its reservation while the window moves, until it is no longer tight.

use std::sync::Arc;

use mendlog_ledger::BankId;
use mendlog_replica_api::message::Division;
use mendlog_state::{StateMachine, WindowUse};

use crate::Tuning;

/// How many entries a bank may have in the window, for each entry that the window has room for.
const SHARE_PER_FREE_ENTRY: u64 = 8;

/// The percentage of the free room that is reserved when the window becomes tight. The rest is for
/// small and new banks, which may need many times what they have.
const RESERVED_PERCENT: u64 = 75;

/// The room that is kept for each bank while the ID window is nearly full.
#[derive(Default)]
pub(super) struct WindowReservations {
    /// It has no banks unless the window is tight.
    pub division: Division,
    /// How many of their reserved entries the banks have yet to send, in all.
    unused: u64,
    /// The measurement of the window from which `unused` was computed.
    pub as_of: Arc<WindowUse>,
}

/// The ID window's contents, and its capacity.
pub(crate) struct WindowRoom<'a> {
    used: Arc<WindowUse>,
    capacity: u64,
    reserved: &'a WindowReservations,
}

impl<'a> WindowRoom<'a> {
    /// The room in a window that has `used` of its `capacity`.
    pub(super) fn new(
        used: Arc<WindowUse>,
        capacity: u64,
        reserved: &'a WindowReservations,
    ) -> Self {
        Self {
            used,
            capacity,
            reserved,
        }
    }

    /// The most entries that this replica has memory for.
    pub fn own_capacity(state_machine: &StateMachine, tuning: &Tuning) -> u64 {
        let stats = state_machine.stats();
        let records = stats.accounts + stats.open_holds;
        tuning.window_capacity(
            stats.window.policy,
            records,
            state_machine.index_footprint(),
        )
    }

    /// The reservations of a peer's division, if it should replace a later one of this replica's.
    /// Otherwise each restart would give a flooding bank more, and leave the busiest bank less. The
    /// peer's window must have as many `entries`, since one that is far behind may have that of an
    /// earlier flood.
    pub(super) fn adopted(&self, entries: u64, division: Division) -> Option<WindowReservations> {
        let should_replace = self.is_tight()
            && entries == self.used.entries
            && division.free > self.reserved.division.free
            && self.fits(&division);
        should_replace.then(|| self.reservations(division))
    }

    /// The reservations, brought up to date.
    pub(super) fn next_reservations(&self) -> WindowReservations {
        let kept = &self.reserved.division;
        self.reservations(if !self.is_tight() {
            Division::default()
        } else if self.fits(kept) {
            kept.clone()
        } else {
            self.divide()
        })
    }

    fn reservations(&self, division: Division) -> WindowReservations {
        WindowReservations {
            unused: self.unused(&division),
            division,
            as_of: self.used.clone(),
        }
    }

    fn unused(&self, division: &Division) -> u64 {
        let unused = |(&bank, &end): (_, &u64)| end.saturating_sub(self.entries_of(bank));
        let by_bank = division.by_bank.iter().map(unused);
        by_bank.fold(0, u64::saturating_add)
    }

    /// Whether a division reserves something, and the window has room for it. That can cease to be
    /// so if the capacity falls.
    fn fits(&self, division: &Division) -> bool {
        !division.by_bank.is_empty() && self.unused(division) < self.free()
    }

    /// Divides the free room. No bank gets more than it could take if it were the only one to send,
    /// so a restart gives nothing to a bank that has used its share.
    fn divide(&self) -> Division {
        let free = self.free();
        let divided = u128::from(free) * u128::from(RESERVED_PERCENT) / 100;
        let reserve = |(&bank, &entries): (&BankId, &u64)| {
            let part = divided * u128::from(entries) / u128::from(self.used.entries.max(1));
            let alone = (entries + free) / (SHARE_PER_FREE_ENTRY + 1) * SHARE_PER_FREE_ENTRY;
            (bank, alone.min(entries + part as u64))
        };
        let by_bank = self.used.by_bank.iter().map(reserve).collect();
        Division { free, by_bank }
    }

    /// How many of the window's entries `bank` has sent.
    pub fn entries_of(&self, bank: BankId) -> u64 {
        self.used.by_bank.get(&bank).copied().unwrap_or(0)
    }

    fn free(&self) -> u64 {
        self.capacity.saturating_sub(self.used.entries)
    }

    /// Whether any bank has used half its share, or the window is nine tenths full.
    fn is_tight(&self) -> bool {
        let largest = self.used.by_bank.values().copied().max().unwrap_or(0);
        largest >= self.free().saturating_mul(SHARE_PER_FREE_ENTRY) / 2
            || self.used.entries >= self.capacity / 10 * 9
    }

    /// Whether `bank` may add entries.
    pub fn admits(&self, bank: BankId) -> bool {
        let unreserved = self.free().saturating_sub(self.reserved.unused);
        let share = unreserved.saturating_mul(SHARE_PER_FREE_ENTRY);
        let by_bank = &self.reserved.division.by_bank;
        let reserved = by_bank.get(&bank).copied().unwrap_or(0);
        self.free() > 0 && self.entries_of(bank) < share.max(reserved)
    }

    /// What to tell the operator, while the window is tight.
    pub fn warning(&self) -> Option<String> {
        let is_refused = |&bank: &BankId| !self.admits(bank);
        let effect = if !self.is_tight() {
            return None;
        } else if self.free() == 0 || self.used.by_bank.keys().any(is_refused) {
            "writes of the banks that have grown the most are refused"
        } else {
            "writes of the banks that have grown the most will soon be refused"
        };
        Some(format!(
            "the ID window has {} entries of at most {}, so {effect}; lower the rate of any bank \
             that floods it, check that the archive keeps up, or add memory (and raise \
             --max-window-entries, if it is set)",
            self.used.entries, self.capacity
        ))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::sync::LazyLock;

    use mendlog_ledger::WindowState;
    use mendlog_state::index::IndexFootprint;

    use super::*;

    static NOTHING_RESERVED: LazyLock<WindowReservations> = LazyLock::new(Default::default);

    /// The default capacity on a machine with this much memory, and 40 million accounts.
    fn capacity(gib: u64, index: IndexFootprint) -> u64 {
        let tuning = Tuning {
            memory_bytes: gib << 30,
            ..Tuning::default()
        };
        tuning.window_capacity(WindowState::default().policy, 40_000_000, index)
    }

    #[test]
    fn no_bank_is_refused_at_a_load_that_the_memory_was_sized_for() {
        // From `docs/performance.md`: a whole day at the peak, and a full disk with no archive.
        let below_level_4 = [(40, 14, 1.76), (48, 16, 1.76), (64, 24, 1.76)];
        let random_ids = [(48, 14, 2.3), (56, 16, 2.3), (80, 24, 2.3)];
        let version_7_ids = [(32, 14, 0.05), (32, 16, 0.05), (32, 50, 0.05)];
        for (gib, billions, bytes_each) in [below_level_4, random_ids, version_7_ids].concat() {
            let entries = billions * 1_000_000_000;
            let room = WindowRoom {
                used: Arc::new(WindowUse {
                    entries,
                    by_bank: [(BankId(1), entries / 5 * 4)].into(),
                }),
                capacity: capacity(
                    gib,
                    IndexFootprint {
                        entries,
                        bytes: (entries as f64 * bytes_each) as u64,
                    },
                ),
                reserved: &NOTHING_RESERVED,
            };
            assert!(room.admits(BankId(1)), "{gib} GiB");
            assert_eq!(room.warning(), None, "{gib} GiB");
        }
    }

    /// The window at the planned load, with four fifths of it from bank 1, and with `flood` more
    /// entries from bank 2.
    fn planned_load_with(flood: u64) -> WindowRoom<'static> {
        let small_banks = (3..=900).map(|bank| (BankId(bank), 1_300_000));
        let large_banks = [(BankId(1), 4_720_000_000), (BankId(2), flood)];
        WindowRoom {
            used: Arc::new(WindowUse {
                entries: 5_900_000_000 + flood,
                by_bank: small_banks.chain(large_banks).collect(),
            }),
            capacity: capacity(24, IndexFootprint::default()),
            reserved: &NOTHING_RESERVED,
        }
    }

    #[test]
    fn the_planned_load_is_far_from_the_bound_and_a_flood_stops_within_the_spare_memory() {
        assert_eq!(planned_load_with(1_500_000_000).warning(), None);
        assert!(planned_load_with(3_000_000_000).warning().is_some());
        assert!(planned_load_with(3_500_000_000).admits(BankId(1)));

        // With random IDs, this many entries take 8 of the 13 GiB that are spare.
        let flooded = planned_load_with(3_700_000_000);
        assert!(!flooded.admits(BankId(2)) && flooded.admits(BankId(3)));
    }

    #[test]
    fn a_flood_that_lasts_a_week_gets_no_other_bank_refused() {
        const MINUTES_PER_DAY: usize = 24 * 60;
        const MINUTES_PER_EPOCH: usize = 80;
        let banks = [1, 2, 3].map(BankId);
        // Bank 1 sends four fifths of the planned load. Bank 2 floods from the third day on.
        for flood_per_second in [20_000, 60_000, 1_000_000] {
            let mut window = VecDeque::<[u64; 3]>::new();
            let mut counts = [0; 3];
            let mut reserved = WindowReservations::default();
            for minute in 0..9 * MINUTES_PER_DAY {
                while minute % MINUTES_PER_EPOCH == 0 && window.len() > MINUTES_PER_DAY {
                    let oldest = window.pop_front().unwrap();
                    (0..3).for_each(|bank| counts[bank] -= oldest[bank]);
                }
                let used = Arc::new(WindowUse {
                    entries: counts.iter().sum(),
                    by_bank: banks.into_iter().zip(counts).collect(),
                });
                let room = |reserved| WindowRoom {
                    used: used.clone(),
                    capacity: capacity(24, IndexFootprint::default()),
                    reserved,
                };
                let next = room(&reserved).next_reservations();
                let [busiest, flooder, small] = banks.map(|bank| room(&next).admits(bank));
                assert!(busiest && small, "refused in minute {minute}: {counts:?}");
                assert!(used.entries < capacity(24, IndexFootprint::default()));
                let floods = flooder && minute > 2 * MINUTES_PER_DAY;
                let sent = [52_000, u64::from(floods) * flood_per_second, 13_000].map(|it| it * 60);
                (0..3).for_each(|bank| counts[bank] += sent[bank]);
                window.push_back(sent);
                reserved = next;
            }
        }
    }
}
