//! Reads thousands of accounts at one consistent position, without blocking `apply` for the whole
//! time.
//!
//! The accounts are read a few hundred at a time, and batches may be applied between these reads.
//! Meanwhile a change tracker collects the accounts that those batches name. A final read, under
//! one lock, fetches just the changed accounts again.

use std::sync::{Arc, Weak};

use mendlog_base::Position;
use mendlog_ledger::{AccountId, AccountState, Ledger, MAX_ITEMS, Prepared, PreparedBatch};
use parking_lot::Mutex;

use crate::StateMachine;

/// How many accounts or entries a query reads before it releases the lock for `apply`.
pub(crate) const ITEMS_PER_TURN: usize = 256;
/// The most changed accounts that a tracker collects. With more changes than this, rereading all
/// the requested accounts is just as fast as rereading the changed ones.
const TOO_MANY: usize = 2 * MAX_ITEMS;

type ChangedAccounts = Mutex<Vec<AccountId>>;

/// One change tracker for each large read of accounts that is in progress. A tracker collects the
/// accounts that batches change during the read.
#[derive(Default)]
pub(crate) struct ChangeTrackers(Mutex<Vec<Weak<ChangedAccounts>>>);

impl ChangeTrackers {
    fn add(&self) -> Arc<ChangedAccounts> {
        let tracker = Arc::default();
        let mut change_trackers = self.0.lock();
        change_trackers.retain(|tracker| tracker.strong_count() > 0);
        change_trackers.push(Arc::downgrade(&tracker));
        tracker
    }

    /// Adds the accounts that `batch` names to every tracker. Call this before releasing the
    /// ledger's write lock, so that no reader sees a change that its tracker lacks.
    pub fn note_changes(&self, batch: &PreparedBatch) {
        for tracker in self.0.lock().iter().filter_map(Weak::upgrade) {
            let mut named = tracker.lock();
            for operation in batch.operations() {
                // A reader takes a shorter list to be complete, so stop at no other point.
                if named.len() >= TOO_MANY {
                    break;
                }
                match operation {
                    Prepared::Account(account) => named.push(account.id),
                    Prepared::Transfer(transfer) => named.extend([transfer.debit, transfer.credit]),
                    Prepared::Proposed => {}
                    Prepared::Control(_) => {
                        named.extend(batch.control(operation).and_then(|it| it.account()))
                    }
                }
            }
        }
    }
}

impl StateMachine {
    /// Returns the state of each requested account that exists, in the order requested, and the
    /// position at which they were read.
    pub(crate) fn accounts(&self, asked: &[AccountId]) -> (Position, Vec<AccountState>) {
        let state = |ledger: &Ledger, id| ledger.account(id).map(|account_head| account_head.state);
        if asked.len() <= ITEMS_PER_TURN {
            return self
                .with_ledger(|ledger| asked.iter().filter_map(|&id| state(ledger, id)).collect());
        }
        let mut ids = asked.to_vec();
        ids.sort_unstable();
        ids.dedup();
        let tracker = self.shared.change_trackers.add();
        let mut states = Vec::with_capacity(ids.len());
        for ids in ids.chunks(ITEMS_PER_TURN) {
            self.with_ledger(|ledger| states.extend(ids.iter().map(|&id| state(ledger, id))));
        }
        let (position, ()) = self.with_ledger(|ledger| {
            let named = tracker.lock();
            for id in if named.len() < TOO_MANY { &named } else { &ids } {
                if let Ok(place) = ids.binary_search(id) {
                    states[place] = state(ledger, *id);
                }
            }
        });
        (
            position,
            asked
                .iter()
                .filter_map(|id| states[ids.binary_search(id).ok()?])
                .collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use mendlog_ledger::{Control, Operation};

    use super::*;

    #[test]
    fn a_tracker_that_is_not_full_has_every_changed_account() {
        let trackers = ChangeTrackers::default();
        let tracker = trackers.add();
        let note_changes = |operations: &[Operation]| {
            let mut batch = PreparedBatch::default();
            operations.iter().for_each(|it| batch.push(it));
            trackers.note_changes(&batch);
        };
        let change = |id| Operation::Control(Control::CloseAccount(AccountId(id)));
        let names_none = Operation::Control(Control::CloseCycle { cycle: 0 });
        note_changes(&vec![change(1); TOO_MANY - 2]);
        note_changes(&[names_none, names_none, change(2)]);
        assert_eq!(tracker.lock().len(), TOO_MANY - 1);
        assert_eq!(tracker.lock().last(), Some(&AccountId(2)));

        note_changes(&[change(3); 10]);
        assert_eq!(tracker.lock().len(), TOO_MANY);
    }
}
