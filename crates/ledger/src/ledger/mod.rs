//! The [`Ledger`]: applies committed operations in log order, and returns a [`Posting`] for each.

mod early_ids;
mod firm;
mod lists;
mod loading;
mod lookahead;
mod request;
mod review;
mod rules;
mod scheme;
mod snapshot;
mod spent_names;
mod transfer_ids;
mod unused_ids;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mendlog_base::memory::Burst;
use mendlog_base::{Level, Position, Timestamp};

pub use self::lists::PlacedHold;
pub use self::lookahead::Lookahead;
pub use self::review::JointRequest;
use self::rules::ChainRoom;
pub use self::rules::EntryContext;
use self::snapshot::Scans;
pub use self::snapshot::{ScanId, SnapshotLoader, account_table_page, parts};
pub use self::transfer_ids::{IdOwner, UndatedIds};
pub use self::unused_ids::UnusedIds;
use crate::accounts::Accounts;
use crate::banks::Banks;
use crate::expiry::{ExpiryCursor, QueueId};
use crate::holds::{Hold, Holds};
use crate::id_use::IdUse;
use crate::returns::Returns;
use crate::window_shares::WindowShares;
use crate::{
    AccountHead, AccountId, AccountIndex, Approvals, BankId, Caller, Denials, Limits, Members,
    Operation, Outcome, Posting, Prepared, PreparedBatch, PreparedTransfer, Reference, Restores,
    Transfer, TransferId, TransferKind, WindowState,
};

/// How many overdue holds are read together, so that their cache misses overlap.
const PREFETCH_HOLDS: usize = 64;

/// An operation that has just been applied.
pub struct Applied<'a> {
    /// The position of its entry.
    pub position: Position,
    /// The operation.
    pub operation: &'a Prepared,
    /// What it did.
    pub posting: Posting,
    /// The banks that now own the accounts which a transfer or an opening names, if those exist.
    pub owners: [Option<BankId>; 2],
}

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
    pub(crate) members: Arc<Members>,
    pub(crate) loading: Arc<crate::Loading>,
    pub(crate) approvals: Approvals,
    pub(crate) window: WindowState,
    pub(crate) window_shares: WindowShares,
    pub(crate) id_use: IdUse,
    /// See [`Self::doubt_ids`]. Snapshots do not include it.
    doubted_ids: BTreeSet<TransferId>,
    /// See [`Self::take_unkept_id`]. Snapshots do not include it.
    has_unkept_id: bool,
    pub(crate) scans: Scans,
    chain_room: ChainRoom,
    /// What has changed since [`Self::swap_changes`] was last called.
    pub(crate) changes: Option<parts::Changes>,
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
            members: Arc::default(),
            loading: Arc::default(),
            approvals: Approvals::default(),
            window: WindowState::default(),
            window_shares: WindowShares::default(),
            id_use: IdUse::default(),
            has_unkept_id: false,
            doubted_ids: BTreeSet::new(),
            scans: Scans::default(),
            chain_room: ChainRoom::default(),
            changes: None,
            applied: Position(0),
            level: Level::FIRST,
        }
    }

    /// Makes later entries follow the rules of `level`. A new or loaded ledger is at the first
    /// level.
    pub fn set_level(&mut self, level: Level) {
        self.level = level;
    }

    /// The level whose rules apply.
    pub fn level(&self) -> Level {
        self.level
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
    /// [`Control::MoveHorizon`](crate::Control::MoveHorizon), true means that the older history is still needed, so the control
    /// is refused. For a control of the stores, it means that the [`StoreSet`](crate::StoreSet) has
    /// refused it, and for one that [needs approval](crate::Control::needs_approval), that it has none. Other
    /// operations ignore the flag.
    pub fn apply(
        &mut self,
        caller: Caller,
        time: Timestamp,
        first: Position,
        operations: &[Operation],
        taken: &[bool],
        out: &mut Vec<Posting>,
    ) {
        assert_eq!(operations.len(), taken.len());
        let mut prepared = PreparedBatch::with_capacity(operations.len());
        operations.iter().for_each(|it| prepared.push(it));
        self.accounts.index.find_slots(&mut prepared, 0);
        let batch = &mut Lookahead::new(&prepared);
        let first = EntryContext {
            caller,
            time,
            position: first,
        };
        self.apply_from(batch, 0, first, taken, |it| out.push(it.posting));
    }

    /// Returns a handle with which other threads can find accounts' slots.
    pub fn account_index(&self) -> AccountIndex {
        self.accounts.index.clone()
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
    #[inline]
    pub fn holds_opened_by(&self, bank: BankId) -> usize {
        self.holds.counts().opened_by(bank)
    }

    /// Iterates, in order of bank, over the banks that have open holds and their counts from
    /// [`Self::holds_opened_by`].
    pub fn hold_counts_by_bank(&self) -> impl Iterator<Item = (BankId, usize)> {
        self.holds.counts().by_bank()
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

    /// The limits that are in force.
    pub fn limits(&self) -> &Arc<Limits> {
        &self.limits
    }

    /// The banks and certificates that are denied access.
    pub fn denials(&self) -> &Arc<Denials> {
        &self.denials
    }

    /// What the log says about the cluster's members.
    pub fn members(&self) -> &Arc<Members> {
        &self.members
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
    pub fn due(&mut self, now: Timestamp, limit: usize) -> Vec<Transfer> {
        let due = self.due_in(now, limit, |_| true, &mut ExpiryCursor::default());
        due.into_iter().map(|(_, expiry)| expiry).collect()
    }

    /// Like [`Self::due`], for the `wanted` queues only, and for the holds that `cursor` has not
    /// passed. Each expiry comes with its queue.
    pub fn due_in(
        &mut self,
        now: Timestamp,
        limit: usize,
        wanted: impl Fn(QueueId) -> bool,
        cursor: &mut ExpiryCursor,
    ) -> Vec<(QueueId, Transfer)> {
        if let Some(end) = self.holds.end_of_recent_due(now) {
            self.queue_holds_before(end);
        }
        let holds: Vec<&Hold> = self.holds.due(now, limit, wanted, cursor).collect();
        let mut expiries = Vec::with_capacity(holds.len());
        for holds in holds.chunks(PREFETCH_HOLDS) {
            Burst::of(|burst| holds.iter().for_each(|&hold| burst.add(hold)));
            Burst::of(|burst| {
                let slots = holds.iter().flat_map(|hold| [hold.debit, hold.credit]);
                slots.for_each(|slot| burst.add(&self.accounts.records[slot]));
            });
            expiries.extend(
                holds
                    .iter()
                    .map(|it| (it.expiry_key.queue, self.expiry_of(it))),
            );
        }
        expiries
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
            named_by_date: false,
            id_checked: false,
            terms: crate::Terms::NONE,
            loaded: false,
        }
    }

    /// Returns the earliest time at which [`Self::due`] will return an expiry.
    pub fn next_deadline(&mut self) -> Option<Timestamp> {
        self.holds.next_deadline()
    }

    /// Puts every open hold in its expiry queue, so that the queues list them all. No chain may be half applied.
    pub(crate) fn queue_all_holds(&mut self) {
        self.queue_holds_before(Position(u64::MAX));
    }

    #[inline(never)]
    fn queue_holds_before(&mut self, limit: Position) {
        let changes = &mut self.changes;
        let record = |hold: &Hold| changes.iter_mut().for_each(|it| it.add_opened(hold));
        self.holds.queue_before(limit, record);
    }
}

fn outcome_of(result: Result<(), Outcome>) -> Outcome {
    result.err().unwrap_or(Outcome::Accepted)
}

fn are_linked(operation: &Prepared, next: &Prepared) -> bool {
    matches!(
        (operation, next),
        (
            Prepared::Transfer(PreparedTransfer { linked: true, .. }),
            Prepared::Transfer(_)
        )
    )
}
