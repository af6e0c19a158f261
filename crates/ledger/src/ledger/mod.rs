//! The [`Ledger`]: applies committed operations in log order, and returns a [`Posting`] for each.

mod lists;
mod rules;
mod scheme;
mod snapshot;
mod transfer_ids;

use std::collections::BTreeMap;
use std::sync::Arc;

use mendlog_base::memory::Burst;
use mendlog_base::{Level, Position, Timestamp};

pub use self::lists::PlacedHold;
use self::rules::EntryContext;
use self::snapshot::Scans;
pub use self::snapshot::{ScanId, SnapshotLoader};
pub use self::transfer_ids::UndatedIds;
use crate::accounts::Accounts;
use crate::banks::Banks;
use crate::expiry::QueueId;
use crate::holds::{Hold, Holds};
use crate::id_use::IdUse;
use crate::returns::Returns;
use crate::window_shares::WindowShares;
use crate::{
    AccountHead, AccountId, BankId, Caller, Control, Denials, Limits, Operation, Outcome, Posting,
    Reference, Restores, Transfer, TransferId, TransferKind, WindowState,
};

/// How many operations are prefetched at a time: enough to overlap their cache misses, and few
/// enough to stay in cache.
const PREFETCH_COUNT: usize = 32;

/// The in-memory state that transfers act on: the accounts, the open holds, the amount returned of
/// each payment, and the banks' settlement positions and limits.
pub struct Ledger {
    pub(crate) accounts: Accounts,
    pub(crate) holds: Holds,
    pub(crate) banks: Banks,
    pub(crate) returns: Returns,
    /// The limits that the operator has set. They are copied on write, so that a snapshot scan or
    /// the primary's admission control can keep an unchanging copy.
    pub(crate) limits: Arc<Limits>,
    /// The history of restores. It is copied on write, so that a snapshot scan can keep a version.
    pub(crate) restores: Arc<Restores>,
    /// The denied banks and certificates. They are copied on write, so that the replica can share them.
    pub(crate) denials: Arc<Denials>,
    pub(crate) window: WindowState,
    pub(crate) window_shares: WindowShares,
    pub(crate) id_use: IdUse,
    pub(crate) scans: Scans,
    /// The position of the last entry that may have changed the ledger. After loading a snapshot,
    /// this is the position of the newest transfer on any account.
    pub(crate) applied: Position,
    /// The level whose rules apply. Snapshots do not include it: the state machine stores it in its
    /// manifest, and calls [`Self::set_level`].
    pub(crate) level: Level,
}

impl Ledger {
    /// Creates an empty ledger. `seed` keys the hash tables, and must be kept secret from clients.
    /// No result depends on it.
    pub fn new(seed: u64) -> Self {
        Self {
            accounts: Accounts::new(seed),
            holds: Holds::new(seed),
            banks: Banks::new(seed),
            returns: Returns::default(),
            limits: Arc::default(),
            restores: Arc::default(),
            denials: Arc::default(),
            window: WindowState::default(),
            window_shares: WindowShares::default(),
            id_use: IdUse::default(),
            scans: Scans::default(),
            applied: Position(0),
            level: Level::FIRST,
        }
    }

    /// Makes later entries follow the rules of `level`. A new or loaded ledger is at the first
    /// level.
    pub fn set_level(&mut self, level: Level) {
        self.level = level;
    }

    /// Returns the position of the last entry that may have changed the ledger.
    pub fn applied(&self) -> Position {
        self.applied
    }

    /// Applies one request or one group of expiries, whose entries start at position `first`, and
    /// appends a posting for each operation to `out`.
    ///
    /// The operations must be well-formed. Operations that come from a [`Request`](crate::Request)
    /// or from [`Operation::decode`] always are.
    ///
    /// `taken` has one flag for each operation. For a transfer, true means that an earlier entry
    /// from the same caller, in this request or another, already uses the transfer's ID. For
    /// [`Control::MoveHorizon`], true means that the older history is still needed, so the control
    /// is refused. For a control of the stores, it means that the [`StoreSet`](crate::StoreSet) has
    /// refused it. Other operations ignore the flag.
    pub fn apply(
        &mut self,
        caller: Caller,
        time: Timestamp,
        first: Position,
        operations: &[Operation],
        taken: &[bool],
        out: &mut Vec<Posting>,
    ) {
        assert!(
            first > self.applied,
            "position {first} was applied after position {}",
            self.applied
        );
        assert_eq!(operations.len(), taken.len());
        let start = out.len();
        self.returns.forget_old(time);
        // Skip prefetching for a single operation: there is nothing to overlap it with, and the
        // caller may already have prefetched it along with other requests.
        let mut prefetched = usize::from(operations.len() == 1);
        let mut done = 0;
        for chain in operations.chunk_by(are_linked) {
            let context = EntryContext {
                caller,
                time,
                position: first + done as u64,
            };
            let end = done + chain.len();
            while prefetched < end {
                self.prefetch(operations[prefetched..].iter().take(PREFETCH_COUNT));
                prefetched += PREFETCH_COUNT;
            }
            match chain {
                [Operation::Account(account)] => {
                    out.push(outcome_of(self.open_account(caller, *account)).into())
                }
                [Operation::Transfer(transfer)] => {
                    out.push(self.run_unlinked(context, transfer, taken[done]))
                }
                [
                    Operation::Control(
                        Control::MoveHorizon(_)
                        | Control::RecordStore(_)
                        | Control::DropStore { .. },
                    ),
                ] if taken[done] => out.push(Outcome::NotPermitted.into()),
                [Operation::Control(control)] => {
                    out.push(self.run_control(context, *control).into())
                }
                _ => self.run_chain(context, chain, &taken[done..end], out),
            }
            done = end;
        }
        self.note_ids(caller, time, operations, &mut out[start..]);
        self.applied = Position(first.0 - 1) + done as u64;
    }

    /// Prefetches the records that these operations will need. `apply` prefetches only within one
    /// request. So when requests are small, call this on the operations of a few dozen requests
    /// before applying them.
    pub fn prefetch<'a>(&self, operations: impl IntoIterator<Item = &'a Operation>) {
        let mut operations = operations.into_iter().peekable();
        while let Some(&filler) = operations.peek() {
            let mut window = [filler; PREFETCH_COUNT];
            let mut count = 0;
            Burst::of(|burst| {
                for operation in operations.by_ref().take(PREFETCH_COUNT) {
                    self.prefetch_indexes(operation, burst);
                    window[count] = operation;
                    count += 1;
                }
            });
            let transfers = window[..count]
                .iter()
                .filter_map(|operation| operation.as_transfer());
            Burst::of(|burst| {
                transfers
                    .clone()
                    .for_each(|transfer| self.prefetch_records(transfer, burst))
            });
            self.prefetch_holds(
                transfers.filter(|transfer| transfer.kind != TransferKind::Immediate),
            );
        }
    }

    #[inline]
    fn prefetch_indexes(&self, operation: &Operation, burst: &mut Burst) {
        match operation {
            Operation::Account(account) => self.accounts.prefetch_index(account.id, burst),
            Operation::Transfer(transfer) => {
                self.accounts.prefetch_index(transfer.debit, burst);
                self.accounts.prefetch_index(transfer.credit, burst);
            }
            Operation::Control(_) => {}
        }
    }

    #[inline]
    fn prefetch_records(&self, transfer: &Transfer, burst: &mut Burst) {
        self.accounts.prefetch_record(transfer.debit, burst);
        self.accounts.prefetch_record(transfer.credit, burst);
    }

    /// Prefetches the holds that these transfers name. Finding a hold requires the debit account's
    /// bank, so prefetch the accounts first.
    #[inline]
    fn prefetch_holds<'a>(&self, transfers: impl Iterator<Item = &'a Transfer>) {
        let mut transfers = transfers.peekable();
        if transfers.peek().is_none() {
            return;
        }
        let mut names = [(Caller::Operator, TransferId::NIL); 2 * PREFETCH_COUNT];
        let mut count = 0;
        for transfer in transfers {
            let Some(bank) = self.bank_of(transfer.debit) else {
                continue;
            };
            let id = transfer.kind.closes().unwrap_or(transfer.id);
            for sender in [Caller::Bank(bank), Caller::Operator] {
                names[count] = (sender, id);
                count += usize::from(self.holds.may_have_any_from(sender));
            }
        }
        let names = &names[..count];
        Burst::of(|burst| {
            names
                .iter()
                .for_each(|&(sender, id)| self.holds.prefetch_index(sender, id, burst))
        });
        Burst::of(|burst| {
            names
                .iter()
                .for_each(|&(sender, id)| self.holds.prefetch_record(sender, id, burst))
        });
    }

    /// Returns an account's current state, if it exists.
    pub fn account(&self, id: AccountId) -> Option<AccountHead> {
        self.accounts
            .find(id)
            .map(|slot| self.accounts.records[slot].account_head())
    }

    /// Returns the bank that owns an account, if it exists.
    pub fn bank_of(&self, id: AccountId) -> Option<BankId> {
        self.accounts
            .find(id)
            .map(|slot| self.accounts.records[slot].account.bank)
    }

    /// Returns the number of accounts.
    pub fn account_count(&self) -> usize {
        self.accounts.records.len() as usize
    }

    /// How many holds are open.
    pub fn hold_count(&self) -> usize {
        self.holds.len()
    }

    /// How many open holds this bank has opened. Holds that the operator opened on the bank's
    /// accounts are not counted.
    pub fn holds_opened_by(&self, bank: BankId) -> usize {
        self.holds.queues().opened_by(bank)
    }

    /// Iterates, in order of bank, over the banks that have open holds and their counts from
    /// [`Self::holds_opened_by`].
    pub fn hold_counts_by_bank(&self) -> impl Iterator<Item = (BankId, usize)> {
        self.holds.queues().counts_by_bank()
    }

    /// The bytes of memory used by the accounts' records and their indexes.
    pub fn account_bytes(&self) -> usize {
        self.accounts.bytes()
    }

    /// The bytes of memory used by the holds' records and their index, not counting the expiry
    /// queues.
    pub fn hold_bytes(&self) -> usize {
        self.holds.bytes()
    }

    /// Returns the ID window's state, which includes its minimum size and its current start.
    pub fn window(&self) -> WindowState {
        self.window
    }

    /// From level 3, counts a request's entries toward its bank's share of the ID window. `epoch`
    /// is the epoch in which the request was logged.
    #[inline]
    pub fn count_entries(&mut self, caller: Caller, epoch: u32, entries: usize) {
        if let Caller::Bank(bank) = caller
            && self.level >= Level::SAFEGUARDS
        {
            self.window_shares.add(bank, epoch, entries as u64);
        }
    }

    /// How many of the ID window's entries each bank has sent since the ledger reached level 3.
    pub fn window_shares(&self) -> BTreeMap<BankId, u64> {
        self.window_shares.totals()
    }

    /// The log position of the open hold that `sender` placed under this ID. An open hold's ID
    /// cannot be reused, even after the hold's entry has left the ID window.
    pub fn open_hold(&self, sender: Caller, id: TransferId) -> Option<Position> {
        self.holds
            .get(sender, id)
            .map(|hold| hold.expiry_key.position)
    }

    /// Prefetches the index buckets that [`Self::open_hold`] will read for these IDs. Pass a few
    /// dozen IDs at a time.
    pub fn prefetch_open_holds(&self, ids: impl Iterator<Item = (Caller, TransferId)>) {
        let ids = ids.filter(|&(sender, _)| self.holds.may_have_any_from(sender));
        Burst::of(|burst| {
            ids.for_each(|(sender, id)| self.holds.prefetch_index(sender, id, burst))
        });
    }

    /// The limits that are in force.
    pub fn limits(&self) -> &Arc<Limits> {
        &self.limits
    }

    /// The banks and certificates that are denied access.
    pub fn denials(&self) -> &Arc<Denials> {
        &self.denials
    }

    /// The restores that the log has been through.
    pub fn restores(&self) -> &Arc<Restores> {
        &self.restores
    }

    /// Returns expiry transfers for up to `limit` holds that are due at `now`, in order of
    /// deadline. Log the expiries with a time of `now` or later.
    ///
    /// If more than `limit` holds are due, each bank gets an equal share of `limit`, so that one
    /// bank's backlog does not delay other banks' expiries.
    pub fn due(&self, now: Timestamp, limit: usize) -> Vec<Transfer> {
        let holds = self.holds.due(now, limit, |_| true);
        holds.map(|hold| self.expiry_of(hold)).collect()
    }

    /// Like [`Self::due`], for the `wanted` queues only. Each expiry comes with its queue.
    pub fn due_in(
        &self,
        now: Timestamp,
        limit: usize,
        wanted: impl Fn(QueueId) -> bool,
    ) -> Vec<(QueueId, Transfer)> {
        let holds = self.holds.due(now, limit, wanted);
        holds
            .map(|hold| (hold.expiry_key.queue, self.expiry_of(hold)))
            .collect()
    }

    fn expiry_of(&self, hold: &Hold) -> Transfer {
        Transfer {
            id: TransferId::NIL,
            kind: TransferKind::Expire { hold: hold.id },
            debit: self.accounts.records[hold.debit].account.id,
            credit: self.accounts.records[hold.credit].account.id,
            amount: hold.amount,
            linked: false,
            reference: Reference::EMPTY,
            created_at: None,
        }
    }

    /// Returns the earliest time at which [`Self::due`] will return an expiry.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.holds.queues().next_deadline()
    }
}

fn outcome_of(result: Result<(), Outcome>) -> Outcome {
    result.err().unwrap_or(Outcome::Accepted)
}

fn are_linked(operation: &Operation, next: &Operation) -> bool {
    matches!(
        (operation, next),
        (
            Operation::Transfer(Transfer { linked: true, .. }),
            Operation::Transfer(_)
        )
    )
}
