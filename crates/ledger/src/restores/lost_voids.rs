//! The holds whose voids have been sent again after a restore that lost both, from level 7.
//!
//! The bank and the operator can each void the other's hold, and then pay in another way. The hold's sender
//! may never have read of that, and so sends it again. The void finds no hold, so the ledger remembers it, and
//! refuses the hold when it comes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mendlog_base::Position;

use crate::{BankId, TransferId};

/// The most holds that are remembered for one bank after one restore. Any others must be cancelled.
const MAX_HOLDS: usize = 20_000;

/// The holds' IDs, by the debited bank and the position of the restore. A clone shares each set.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LostVoids(pub BTreeMap<(BankId, Position), Arc<BTreeSet<TransferId>>>);

impl LostVoids {
    /// Remembers a hold on an account of `bank`, if there is room.
    pub fn add(&mut self, bank: BankId, restored_at: Position, hold: TransferId) {
        let holds = self.0.entry((bank, restored_at)).or_default();
        if holds.len() < MAX_HOLDS {
            Arc::make_mut(holds).insert(hold);
        }
    }

    /// Whether a hold with this ID on an account of `bank` has been voided.
    #[inline]
    pub fn contains(&self, bank: BankId, hold: TransferId) -> bool {
        let of_bank = (bank, Position(0))..=(bank, Position(u64::MAX));
        !self.0.is_empty() && self.0.range(of_bank).any(|it| it.1.contains(&hold))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bank_that_fills_its_room_takes_none_from_another_bank_or_restore() {
        let mut voids = LostVoids::default();
        let extra = TransferId(MAX_HOLDS as u128);
        (0..=extra.0).for_each(|id| voids.add(BankId(1), Position(5), TransferId(id)));
        assert!(!voids.contains(BankId(1), extra));

        voids.add(BankId(2), Position(5), extra);
        voids.add(BankId(1), Position(9), extra);
        assert!(voids.contains(BankId(2), extra) && voids.contains(BankId(1), extra));
        assert!(voids.contains(BankId(1), TransferId(0)));
        assert!(!voids.contains(BankId(2), TransferId(0)));
    }
}
