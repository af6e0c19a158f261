//! Shares the room in the ID window between banks, so that they cannot fill the replicas' memory.
//!
//! An entry takes memory for as long as it is in the window, even if it was refused. A fixed limit
//! for each bank would not do: one honest bank may send four fifths of all payments. So a bank is
//! refused once it has [`SHARE_PER_FREE_ENTRY`] times as many entries in the window as there is
//! room left. One bank can then take at most 8/9 of what the others leave, the largest sender is
//! refused first, and all banks together never fill the window. This is the *dynamic threshold* by
//! which network switches share their buffers.

use std::sync::Arc;

use mendlog_base::Level;
use mendlog_ledger::BankId;
use mendlog_state::{StateMachine, WindowUse};

use crate::Tuning;
use crate::context::Context;

/// How many entries a bank may have in the window, for each entry that the window has room for.
const SHARE_PER_FREE_ENTRY: u64 = 8;

/// The ID window's contents, and its capacity.
pub(crate) struct WindowRoom {
    used: Arc<WindowUse>,
    capacity: u64,
}

impl WindowRoom {
    /// Returns `None` below level 3, where banks' entries are not counted. Every replica holds the
    /// whole window, so the lowest of their capacities applies.
    pub fn of(state_machine: &StateMachine, cx: &Context) -> Option<Self> {
        let own = Self::own_capacity(state_machine, &cx.tuning);
        (state_machine.stats().level >= Level::SAFEGUARDS).then(|| Self {
            used: state_machine.window_use(),
            capacity: cx
                .window_capacities
                .into_iter()
                .flatten()
                .fold(own, u64::min),
        })
    }

    /// The most entries that this replica has memory for.
    pub fn own_capacity(state_machine: &StateMachine, tuning: &Tuning) -> u64 {
        let stats = state_machine.stats();
        tuning.window_capacity(stats.window.policy, stats.accounts + stats.open_holds)
    }

    /// The number of entries at which a bank is refused.
    fn share(&self) -> u64 {
        let free = self.capacity.saturating_sub(self.used.entries);
        free.saturating_mul(SHARE_PER_FREE_ENTRY)
    }

    /// Whether `bank` may add entries.
    pub fn admits(&self, bank: BankId) -> bool {
        self.used.by_bank.get(&bank).copied().unwrap_or(0) < self.share()
    }

    /// What to tell the operator, from the time that any bank has used half its share or the window
    /// is nine tenths full.
    pub fn warning(&self) -> Option<String> {
        let largest = self.used.by_bank.values().copied().max().unwrap_or(0);
        let effect = if largest >= self.share() {
            "writes of the banks that have sent the most are refused"
        } else if largest >= self.share() / 2 || self.used.entries >= self.capacity / 10 * 9 {
            "writes of the banks that have sent the most will soon be refused"
        } else {
            return None;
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
    use mendlog_ledger::WindowState;

    use super::*;

    /// The default capacity on a machine with this much memory, and 40 million accounts.
    fn capacity(gib: u64) -> u64 {
        let tuning = Tuning {
            memory_bytes: gib << 30,
            ..Tuning::default()
        };
        tuning.window_capacity(WindowState::default().policy, 40_000_000)
    }

    #[test]
    fn no_bank_is_refused_at_a_load_that_the_memory_was_sized_for() {
        // From `docs/sizing.md`: a whole day at the peak, and a full disk with no archive.
        for (gib, billions) in [(40, 14), (48, 16), (64, 24)] {
            let entries = billions * 1_000_000_000;
            let room = WindowRoom {
                used: Arc::new(WindowUse {
                    entries,
                    by_bank: [(BankId(1), entries / 5 * 4)].into(),
                }),
                capacity: capacity(gib),
            };
            assert!(room.admits(BankId(1)), "{gib} GiB");
            assert_eq!(room.warning(), None, "{gib} GiB");
        }
    }

    /// The window at the planned load, with four fifths of it from bank 1, and with `flood` more
    /// entries from bank 2.
    fn planned_load_with(flood: u64) -> WindowRoom {
        let small_banks = (3..=900).map(|bank| (BankId(bank), 1_300_000));
        let large_banks = [(BankId(1), 4_720_000_000), (BankId(2), flood)];
        WindowRoom {
            used: Arc::new(WindowUse {
                entries: 5_900_000_000 + flood,
                by_bank: small_banks.chain(large_banks).collect(),
            }),
            capacity: capacity(24),
        }
    }

    #[test]
    fn the_planned_load_is_far_from_the_bound_and_a_flood_stops_within_the_spare_memory() {
        assert_eq!(planned_load_with(1_500_000_000).warning(), None);
        assert!(planned_load_with(3_000_000_000).warning().is_some());
        assert!(planned_load_with(3_500_000_000).admits(BankId(1)));

        // At 1.76 bytes each, this many entries take 6.1 of the 8 GiB that are spare.
        let flooded = planned_load_with(3_700_000_000);
        assert!(!flooded.admits(BankId(2)) && flooded.admits(BankId(3)));
    }
}
