//! Clients' read queries, and their answers. [`StateMachine::query`](crate::StateMachine::query)
//! runs them.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    AccountId, AccountState, Approvals, BankId, BankState, Caller, Cycle, CycleStart, Horizon,
    Limit, Original, PlacedHold, Restores, TransferId,
};
use mendlog_receipt::{Consistency, Receipt};

use crate::{Entry, FirstOutcomes, Repeat};

/// The most entries that a receipt or a consistency proof reads. They are read to recompute the
/// lowest nodes of the receipt tree, which are not stored.
const PROOF_ITEMS: usize = 64;

/// About how many reads it takes to find a time in the log, or a place in an account's statement.
const SEEK_ITEMS: usize = 64;

/// A page of a search of the log takes about as long as a page of a feed that has this many entries.
const SEARCH_ITEMS: usize = 10_000;

/// A read request. Its sizes must already have been checked against the API's limits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query {
    /// The current state of these accounts.
    Accounts(Vec<AccountId>),
    /// Looks up transfers by ID. For each ID, returns the caller's own entry. If the caller has not
    /// used the ID, returns other senders' entries that the caller may see.
    Transfers(Vec<TransferId>),
    /// Looks up transfers by ID, among those of one given sender.
    TransfersFrom(Caller, Vec<TransferId>),
    /// Like `Transfers` or `TransfersFrom`, but also finds the IDs that are kept for good from before
    /// the ID window, and says where any others may be.
    TransfersOrKept {
        /// The sender whose IDs are looked up, if only one's are.
        sender: Option<Caller>,
        /// The transfer IDs to look up. The answer is in the same order.
        ids: Vec<TransferId>,
    },
    /// Looks up transfers by ID among the entries that were logged in a time range, even if they
    /// have left the ID window.
    TransfersDuring {
        /// The sender whose IDs are looked up. With `None`, the result has the caller's own
        /// entries, and other senders' entries that the caller may see.
        sender: Option<Caller>,
        /// The transfer IDs to look up. The answer is in the same order.
        ids: Vec<TransferId>,
        /// The inclusive range of log times to search, by the cluster's clock.
        times: RangeInclusive<Timestamp>,
    },
    /// Those of these IDs that the operator has repeated for a bank. Its own IDs do not say what became of them.
    RepeatedIds(Vec<TransferId>),
    /// Whether some transfers were paid before, at any age.
    FirstOutcomes(Box<FirstOutcomes>),
    /// One page of an account's accepted transfers, newest first.
    Statement {
        /// The account whose statement is wanted.
        account: AccountId,
        /// Only transfers below this position are returned.
        before: Option<Position>,
        /// The most transfers to return.
        limit: usize,
    },
    /// Like `Statement`, but only the transfers that were logged within a time range.
    StatementDuring {
        /// The account whose statement is wanted.
        account: AccountId,
        /// Only transfers below this position are returned.
        before: Option<Position>,
        /// The most transfers to return.
        limit: usize,
        /// The inclusive range of log times to return transfers from, by the cluster's clock.
        times: RangeInclusive<Timestamp>,
    },
    /// Whether each of the holds that were placed at these log positions is still open, and if not,
    /// the entry that closed it.
    Holds(Vec<Position>),
    /// One page of the open holds that debit a bank's accounts. A bank that asks about another bank
    /// gets none.
    OpenHolds {
        /// The bank whose accounts the holds debit.
        bank: BankId,
        /// The page starts after the hold with this deadline and log position.
        after: (Timestamp, Position),
        /// The most holds to return.
        limit: usize,
    },
    /// Like `OpenHolds`, for the holds in a bank's favour.
    IncomingHolds {
        /// The bank whose accounts the holds credit.
        bank: BankId,
        /// The page starts after the hold with this deadline and log position.
        after: (Timestamp, Position),
        /// The most holds to return.
        limit: usize,
    },
    /// One page of accounts, in the order of opening.
    AccountList {
        /// The bank whose accounts are listed. With `None`, a bank gets its own accounts, and the
        /// operator gets all accounts. A bank that names another bank gets an empty list.
        bank: Option<BankId>,
        /// The last account of the previous page, or `None` for the first page.
        after: Option<AccountId>,
        /// The most accounts to return.
        limit: usize,
    },
    /// The last position that was logged at or before a time.
    PositionAt(Timestamp),
    /// The positions between which a feed or a search must look for the entries of a range of time.
    /// Unlike [`Self::PositionAt`], it does not need the history that ends at `after`.
    FeedRange {
        /// The times that the entries are [shown](Entry::shown_time) with.
        times: RangeInclusive<Timestamp>,
        /// The feed's cursor.
        after: Position,
    },
    /// One page of the caller's feed, with at most `limit` entries. It may have fewer, even before
    /// the log's end.
    Log {
        /// The page starts after this position.
        after: Position,
        /// The most entries to return.
        limit: usize,
    },
    /// One page of the transfers in the caller's feed that pass a filter.
    SearchLog(Box<crate::LogSearch>),
    /// One bank's limits and usage. With `None`, a bank gets its own limits. The operator gets the
    /// defaults, and the limits of every bank that has a setting of its own or an open hold.
    Limits(Option<BankId>),
    /// One bank's status and settlement positions. With `None` a bank gets its own, and the
    /// operator gets every bank's.
    Positions(Option<BankId>),
    /// A settlement cycle that has been closed.
    Cycle {
        /// The cycle's number, or `None` for the most recently closed cycle.
        number: Option<u64>,
        /// The bank whose totals are wanted. With `None` a bank gets its own, and the operator gets
        /// every bank's.
        bank: Option<BankId>,
    },
    /// The details that a bank needs in order to return the payment at this log position. That may
    /// be the position of a hold that has been posted.
    Returnable(Position),
    /// Like `Returnable`, with one page of the payment's accepted returns, oldest first.
    Returns {
        /// The position of the payment, or of its hold.
        payment: Position,
        /// The sum of the returns on earlier pages.
        after: u64,
        /// The most returns to list.
        limit: usize,
    },
    /// The history of restores from the archive. It is used to check that a feed's cursor is still
    /// valid.
    Restores,
    /// The state of the two-person rule. A bank is told nothing.
    Approvals,
    /// An entry, with the proof that it is in a tree that a majority of the replicas has signed.
    Receipt {
        /// The entry for which a receipt is wanted.
        of: ReceiptOf,
        /// Whether the receipt should also reveal the entry's request. This is ignored unless the
        /// caller sent the entry or is the operator.
        with_request: bool,
    },
    /// A signed tree, with the proof that it extends an earlier tree.
    Consistency {
        /// The number of leaves in the earlier tree, or 0 to get no proof.
        old_size: u64,
        /// The position that the signed tree must cover. With `None` it is the applied position.
        /// The replica sets this when it waits for signatures, since the applied position of a busy
        /// ledger would always stay ahead of them.
        through: Option<Position>,
    },
}

/// Names the entry that a [`Query::Receipt`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiptOf {
    /// The entry at this position.
    Position(Position),
    /// The entry in the ID window that has this sender and this transfer ID.
    Transfer(Caller, TransferId),
}

/// Why there is no receipt or consistency proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoProof {
    /// The ledger has not been raised to the level of receipts.
    LevelTooLow,
    /// The ledger is new, and the tree will begin with the operator's first request.
    NoTree,
    /// There is no such entry, or the caller may not see it.
    NoEntry,
    /// The entry was logged before the tree's first entry, which is at this position.
    BeforeTree(Position),
    /// The earlier tree is larger than the log's tree, which has this many leaves.
    BeyondTree(u64),
    /// A majority has not yet signed a tree that covers this position. The replica holds the call
    /// until one has, so no client gets this reason.
    Unsigned(Position),
}

/// Why the entries up to a time are not settled, and will not be within the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotFinal {
    /// The time is this far ahead of the cluster's clock.
    Ahead(Duration),
    /// Transfers with that time can still be loaded.
    Loading,
}

impl Query {
    /// A range of time that reaches this far has no end.
    pub const NO_END: Timestamp = crate::reader::NO_END;

    /// The time up to which the answer claims to be complete, if it makes such a claim. The query may run
    /// only once no further entry can have that time or an earlier one.
    pub fn complete_through(&self) -> Option<Timestamp> {
        let end = match self {
            Self::PositionAt(time) => *time,
            Self::StatementDuring { times, .. } | Self::FeedRange { times, .. } => *times.end(),
            _ => return None,
        };
        (end < Self::NO_END).then_some(end)
    }

    /// Estimates the query's cost in items, for queueing. For most queries it is the most items
    /// that the answer can have, although an ID that several senders have used may return an item
    /// for each sender. A query about limits or settlement counts as one item, a proof as
    /// `PROOF_ITEMS`, and one that must first find its place as at least `SEEK_ITEMS`.
    pub fn items(&self) -> usize {
        match self {
            Self::Accounts(ids) => ids.len(),
            Self::Transfers(ids)
            | Self::TransfersFrom(_, ids)
            | Self::RepeatedIds(ids)
            | Self::TransfersOrKept { ids, .. }
            | Self::TransfersDuring { ids, .. } => ids.len(),
            Self::FirstOutcomes(question) => match &question.stage {
                crate::Stage::Logged(_, outcomes) => crate::first_use::repeats(outcomes).count(),
                crate::Stage::Unsent { .. } => question.request.count(),
            },
            Self::Holds(positions) => positions.len(),
            Self::Statement {
                before: Some(_),
                limit,
                ..
            }
            | Self::StatementDuring { limit, .. } => SEEK_ITEMS.max(*limit),
            Self::Statement { limit, .. }
            | Self::OpenHolds { limit, .. }
            | Self::IncomingHolds { limit, .. }
            | Self::Returns { limit, .. }
            | Self::AccountList { limit, .. }
            | Self::Log { limit, .. } => *limit,
            Self::SearchLog(_) => SEARCH_ITEMS,
            Self::PositionAt(_) | Self::FeedRange { .. } => SEEK_ITEMS,
            Self::Receipt { .. } | Self::Consistency { .. } => PROOF_ITEMS,
            Self::Limits(_) | Self::Restores | Self::Approvals => 1,
            Self::Positions(_) | Self::Cycle { .. } | Self::Returnable(_) => 1,
        }
    }
}

/// The history that may hold forgotten transfer IDs which have no date in them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ForgottenIds {
    /// When those IDs were logged, or `None` if there are none.
    pub times: Option<RangeInclusive<Timestamp>>,
    /// How many epochs before the ID window a search of that time reads.
    pub epochs: u32,
    /// The time after which undated IDs have been kept for good, or `None` below level 4.
    pub kept_since: Option<Timestamp>,
    /// See [`Ledger::may_need_checked_ids`](mendlog_ledger::Ledger::may_need_checked_ids).
    pub may_need_checks: bool,
    /// See [`Ledger::has_unchecked_early_ids`](mendlog_ledger::Ledger::has_unchecked_early_ids).
    pub has_unchecked_early_ids: bool,
}

/// The result of a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The log position at which the ledger was read. It is never in the middle of a request.
    pub position: Position,
    /// The query's result, as of `position`.
    pub found: Found,
}

/// The data that a [`Query`] returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// The requested accounts that exist and that the caller may see.
    Accounts(Vec<AccountState>),
    /// The entries that were found, and the start of the ID window at the answer's position. An ID
    /// that was not found may still have been used before the start of the window.
    Transfers(Vec<Entry>, Horizon),
    /// The answer to [`Query::TransfersOrKept`].
    TransfersOrKept(Vec<Entry>, Horizon, ForgottenIds),
    /// The answer to [`Query::RepeatedIds`]. It is empty for a bank.
    RepeatedIds(Vec<TransferId>),
    /// The answer to [`Query::FirstOutcomes`].
    FirstOutcomes {
        /// In the order of the request.
        repeats: Vec<Repeat>,
        /// What the sweeps among them moved when they were accepted.
        moved: crate::Moved,
        /// If the query could not wait, the size of the longest search of the archive that it left
        /// out and that no date limits, as IDs times epochs.
        unsearched: u64,
    },
    /// A search of the archive has found more than [`MAX_SEARCH_ENTRIES`](crate::MAX_SEARCH_ENTRIES)
    /// entries, and was given up.
    TooMany,
    /// The account's state, one page of its transfers, and the account's balance after each of
    /// those transfers.
    Statement(AccountState, Vec<Entry>, Vec<i64>),
    /// The query names an account that does not exist, or that the caller may not see.
    NoAccount,
    /// The requested holds that the caller may see.
    Holds(Vec<HoldStatus>),
    /// The answer to [`Query::OpenHolds`] or [`Query::IncomingHolds`].
    OpenHolds(Vec<PlacedHold>),
    /// The answer to [`Query::PositionAt`]. It is 0 if nothing had been logged by the requested
    /// time.
    Position(Position),
    /// The answer to [`Query::FeedRange`]. In a ledger with loaded transfers, the range may also have
    /// entries of other times.
    Range {
        /// The range starts after this position, which is not before the query's.
        after: Position,
        /// Its last position, or the highest possible if it has no end.
        last: Position,
    },
    /// The query was not run, because its [time](Query::complete_through) is not final.
    NotFinal(NotFinal),
    /// One page of a feed. A bank sees only entries that name its accounts, so there may be fewer
    /// entries than positions.
    Log {
        /// The entries, in log order.
        entries: Vec<Entry>,
        /// How far the log was read. The next page starts after this position.
        through: Position,
    },
    /// The answer to [`Query::SearchLog`].
    Searched {
        /// The entries that were found, in log order.
        entries: Vec<Entry>,
        /// How far the log was searched.
        through: Position,
        /// The log's incarnation.
        incarnation: u64,
    },
    /// The answer to [`Query::Limits`]. It is empty if a bank asked about another bank.
    Limits(Vec<BankLimits>),
    /// The open settlement cycle, and the banks' positions in it. The list is empty if a bank asked
    /// about another bank.
    Positions(CycleStart, Vec<BankState>),
    /// The requested settlement cycle, with only the totals that the caller may see. `None` if the
    /// cycle has not been closed.
    Cycle(Option<Cycle>),
    /// The answer to [`Query::Returnable`]. `None` unless the entry is a payment that the caller
    /// may see.
    Returnable(Option<Returnable>),
    /// The answer to [`Query::Returns`].
    Returns(Option<Returnable>, Vec<Entry>),
    /// The answer to [`Query::Approvals`], and the incarnation of the log.
    Approvals(Approvals, u64),
    /// The answer to [`Query::Restores`].
    Restores(Arc<Restores>),
    /// The answer to [`Query::Receipt`]: the entry as the caller may see it, and its receipt.
    Receipt(Box<(Entry, Receipt)>),
    /// The answer to [`Query::Consistency`].
    Consistency(Box<Consistency>),
    /// The reason why a [`Query::Receipt`] or a [`Query::Consistency`] has no proof to return.
    NoProof(NoProof),
}

/// A hold, and what has become of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldStatus {
    /// The hold as it was placed.
    pub hold: PlacedHold,
    /// The reference of the entry that placed it.
    pub reference: String,
    /// The post, void or expiry that closed it. `None` while it is open.
    pub closed_by: Option<Entry>,
}

/// A payment, with all that is needed to return it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Returnable {
    /// The payment's details and their authentication code, which a return must quote.
    pub original: Original,
    /// The account that a return debits.
    pub debit: AccountId,
    /// The account that a return credits.
    pub credit: AccountId,
    /// The amount that has not been returned, or 0 if the payment is too old.
    pub remaining: u64,
}

/// The limits of one bank, or the default limits for all banks, as of one log position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BankLimits {
    /// The bank that the limits apply to, or `None` for the defaults.
    pub bank: Option<BankId>,
    /// The value of each limit, in the order of [`Limit::ALL`].
    pub limits: [LimitValue; Limit::ALL.len()],
    /// How many holds the bank has open. If `bank` is `None`, this is the total for all banks.
    pub open_holds: u64,
    /// How many undated transfer IDs the bank owns. For the defaults, how many the operator owns.
    pub undated_ids: u64,
}

/// The value of a limit, and whether the operator set it explicitly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LimitValue {
    /// The kind of limit that `value` is for.
    pub limit: Limit,
    /// The value that is in force.
    pub value: u64,
    /// Whether the operator set this value explicitly. If not, a bank inherits the cluster-wide
    /// default, and an unset default uses the built-in value.
    pub is_set: bool,
}
