//! Controls, which are log entries that administer the ledger rather than move money, and the
//! per-bank limits that they set.

mod limits;
mod wire;

use std::fmt;

use mendlog_api as api;
use serde::Serialize;

pub use limits::{BankLimits, Limit, LimitValue};

use crate::AccountId;

/// An administrative instruction, which is logged like any other write. Most are sent by the
/// operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Control {
    /// Changes one limit.
    SetLimit {
        /// The bank whose limit changes. `None` changes the cluster-wide default, which applies to
        /// every bank that has no value of its own.
        bank: Option<u32>,
        /// The limit to change.
        limit: Limit,
        /// The new value. `None` removes the setting. A bank with no setting inherits the
        /// cluster-wide default, and an unset default uses the built-in value.
        value: Option<u64>,
    },
    /// Records that history has been archived. The cluster logs this control itself; clients cannot
    /// send it.
    Archived {
        /// How many epochs, counted from the start of the log, are archived.
        epochs: u32,
    },
    /// Lets writes resume although some entries have been lost from the archive.
    AcceptArchiveLoss {
        /// How many epochs, counted from the start of the log, may contain the accepted losses.
        epochs: u32,
    },
    /// Changes the set of the archive's stores. The cluster logs this control itself; clients
    /// cannot send it.
    RecordStore {
        /// How many changes the set had had.
        revision: u32,
        /// The record's place in the set.
        index: u32,
        /// The new record, or `None` if the record of a dropped store is removed.
        record: Option<StoreRecord>,
    },
    /// Records that the operator has gone on from disks that lacked entries which the archive held.
    /// Only earlier releases logged this control; clients cannot send it.
    AcceptDisks {
        /// Other logs' entries from before this time, in nanoseconds since 1970, are given up.
        before: u64,
    },
    /// Lists the cluster's members after a change. Only the cluster logs this.
    Members {
        /// How many changes there have been.
        serial: u32,
        /// Each member's number, with the number of the replica that it acts as.
        places: Vec<(u32, u32)>,
    },
    /// Says which machine each of some members is. The cluster logs this control itself; clients
    /// cannot send it.
    Machines {
        /// The incarnation for the rest of which it holds.
        incarnation: u64,
        /// Each member's number, with its machine ID.
        members: Vec<(u32, String)>,
    },
    /// Says where a member listens for its peers.
    MemberAddress {
        /// The member's number.
        member: u32,
        /// Its `HOST:PORT`, or nothing to forget it.
        address: String,
    },
    /// Records the receipt key of a member that has taken over a seat.
    MemberKey {
        /// The member's number.
        member: u32,
        /// The seat, after which the key is named.
        replica: u32,
        /// The incarnation in which the member has that seat.
        incarnation: u64,
        /// The 32 bytes of an Ed25519 public key.
        key: Vec<u8>,
    },
    /// Asks the cluster to read its other stores back, and to drop this one if they are whole.
    DropStore {
        /// The store's name, as in the status.
        name: String,
        /// Whether to keep the store after all, instead.
        cancel: bool,
    },
    /// Marks a restore from the archive, and follows the last restored entry. `mendlog restore`
    /// logs this control; clients cannot send it.
    Restored {
        /// The log's new incarnation: an identifier for the log's history from this entry on.
        incarnation: u64,
        /// The incarnation whose log was restored.
        parent_incarnation: u64,
        /// The hash, in hex, of the block in the parent incarnation's log that contains the last
        /// restored entry.
        parent_hash: String,
    },
    /// Records a loss that the operator has accepted, after a restore or a recovery. Clients cannot
    /// send this control.
    GaveUp {
        /// The token, in hex, with which the operator confirmed the whole list of losses.
        token: String,
        /// The hash, in hex, of the last block of a log that a store holds and this log lacks. It
        /// is all zeros if there is none.
        last_block_hash: String,
        /// The first position that was given up, in that other log, or 0 if it is not known.
        first_position: u64,
        /// The last such position, or 0 if it is not known.
        last_position: u64,
    },
    /// Like [`Self::Open`], but gives up the entries for which that was refused. It is logged as an
    /// `Open`.
    OpenGivingUp {
        /// The restored ledger's incarnation.
        incarnation: u64,
        /// The token from the refusal.
        token: String,
    },
    /// Lets a restored ledger accept writes and expire holds again.
    Open {
        /// The restored ledger's incarnation, from a replica's status. With any other value the
        /// outcome is `NotPermitted`.
        incarnation: u64,
    },
    /// Sets the minimum size of the ID window, which is the recent history in which the ledger
    /// detects reused transfer IDs. The cluster logs this control itself; clients cannot send it.
    SetIdWindow {
        /// The window covers at least this many seconds, by the cluster's clock.
        seconds: u32,
        /// The window also covers at least this many of the newest entries, however old they are.
        entries: u64,
    },
    /// Advances the start of the ID window (its horizon), so that older transfer IDs can be reused.
    /// The cluster logs this control itself; clients cannot send it.
    MoveHorizon {
        /// The last position that has left the ID window. The transfer IDs of entries at or before
        /// this position can be reused.
        position: u64,
        /// A transfer whose `created_at` is at or before this time is refused as too old. In
        /// nanoseconds since 1970.
        time: u64,
        /// How many epochs, counted from the start of the log, have left the ID window.
        epochs: u32,
    },
    /// Lets transfers be dated over an hour ahead of the log's time, while the replicas' clocks
    /// disagree. The cluster logs this control itself; clients cannot send it.
    AllowDates {
        /// The latest date that is allowed, in nanoseconds since 1970.
        until: u64,
    },
    /// Freezes or unfreezes an account's debits and credits. A freeze never prevents a hold from
    /// being voided or from expiring.
    FreezeAccount {
        /// The account.
        account: AccountId,
        /// Whether money is stopped from leaving the account.
        debits: bool,
        /// Whether money is stopped from entering the account.
        credits: bool,
    },
    /// Like [`Self::FreezeAccount`], but a side that is `None` stays as it is. It needs level 7.
    SetFrozen {
        /// The account.
        account: AccountId,
        /// Whether money is stopped from leaving the account.
        debits: Option<bool>,
        /// Whether money is stopped from entering the account.
        credits: Option<bool>,
    },
    /// Closes an account permanently. Its balance must be 0, and it must have no open holds.
    CloseAccount {
        /// The account.
        account: AccountId,
    },
    /// Changes an account's overdraft limit. The new limit may be lower than the account's current
    /// overdraft.
    SetOverdraftLimit {
        /// The account.
        account: AccountId,
        /// The new limit.
        overdraft_limit: u64,
    },
    /// Suspends a bank, resumes it, or suspends it and expires all holds that debit its accounts.
    SetBankStatus {
        /// The bank's number.
        bank: u32,
        /// The bank's new status.
        status: BankStatus,
    },
    /// Sets what a bank takes from other banks. It is the one control that a bank may send, for
    /// itself. A choice that is `None` stays as it is. It needs level 4.
    SetReceiving {
        /// The bank's number. A bank may leave it out.
        bank: Option<u32>,
        /// Whether it takes only firm holds and returns.
        firm_only: Option<bool>,
        /// Whether it takes only returns, so that payers are refused at once.
        signed_off: Option<bool>,
    },
    /// Sets or removes a bank's net debit cap in one currency.
    SetNetDebitCap {
        /// The bank's number.
        bank: u32,
        /// The currency code.
        currency: String,
        /// The most that the bank may owe other banks in one settlement cycle, net and including
        /// open holds, in minor units. `None` removes the cap.
        cap: Option<u64>,
    },
    /// Sets aside the account numbers with which a bank may open accounts itself, in place of its
    /// earlier range. The outcome is `NotPermitted` if they overlap another bank's. The request
    /// fails unless the ledger is at level 3 or above.
    SetAccountRange {
        /// The bank's number.
        bank: u32,
        /// The lowest number. If this and `last` are 0, the bank is left with no range.
        first: u64,
        /// The highest number.
        last: u64,
    },
    /// Begins the loading phase, or hands it to another client. [`Client::begin_loading`](crate::Client::begin_loading) sends it.
    BeginLoading {
        /// The client that may send loaded transfers.
        client_id: uuid::Uuid,
    },
    /// Ends the loading phase for good, and so opens the ledger.
    EndLoading,
    /// Ends the open settlement cycle at this entry, and begins the next.
    CloseCycle {
        /// The number of the cycle to close, or `None` for whichever is open. If the given cycle is
        /// not the open one, the outcome is `NotPermitted`.
        cycle: Option<u64>,
    },
    /// Records that banks have paid their net debits of a closed cycle, which frees that much of their
    /// caps. The outcome is `NotPermitted` if it covers no [`Debt`](crate::Debt). It needs level 6.
    SettleCycle {
        /// The cycle's number.
        cycle: u64,
        /// The bank that has paid, or `None` for every bank.
        bank: Option<u32>,
        /// The currency code, or `None` for every currency.
        currency: Option<String>,
    },
    /// Moves the ledger to a higher level. This cannot be undone, and afterwards releases that do
    /// not offer the level refuse to start. It must be the only control of its request, and the
    /// request fails unless every replica is reachable and offers the level.
    RaiseLevel {
        /// The new level. The ledger is not changed if it is already at this level or above.
        level: u32,
    },
    /// Denies a bank or a certificate access to every replica, or allows it again. Give either
    /// `bank` or `certificate_serial`. The request fails unless the ledger is at level 4 or above.
    SetAccess {
        /// A bank's number. It covers all the bank's certificates.
        bank: Option<u32>,
        /// The serial number of one certificate, in hex.
        certificate_serial: Option<String>,
        /// Any other holder, such as `operator-alice` or `bank-7-readonly`.
        holder: Option<String>,
        /// Whether it may make calls.
        allowed: bool,
    },
    /// Brings the two-person rule into force, or lifts it. See [`Client::propose`](crate::Client::propose).
    RequireApproval {
        /// Whether the rule is in force from now on.
        required: bool,
    },
    /// Closes a proposal without running it.
    WithdrawProposal {
        /// The position of the proposal's first entry.
        proposal: u64,
    },
    /// A control that is newer than this client. No control moves money, so a reader of the log
    /// can go on past it. It cannot be sent.
    Unknown,
}

/// What the log says about one of the archive's stores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StoreRecord {
    /// The random ID in the store's identity object.
    pub id: u64,
    /// The store's URL without credentials, cut short if it is long.
    pub name: String,
    /// Whether the store is being dropped.
    pub state: StoreState,
    /// While it is being dropped, how many epochs have been read back from the stores in use.
    pub proven_epochs: u32,
    /// Whether it has been found to lack history, and has not been found whole since.
    pub incomplete: bool,
}

/// How far a store is from being dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreState {
    /// The ledger relies on the store.
    InUse = 1,
    /// The operator has asked to drop the store, and the stores in use are being read back.
    Dropping = 2,
    /// The store may be taken out of the replicas' settings.
    Dropped = 3,
}

impl StoreRecord {
    fn to_wire(&self) -> api::StoreRecord {
        api::StoreRecord {
            id: self.id,
            name: self.name.clone(),
            state: (self.state as i32).into(),
            proven_epochs: self.proven_epochs,
            incomplete: self.incomplete,
            ..Default::default()
        }
    }

    pub(crate) fn from_wire(wire: &api::StoreRecordView) -> Self {
        Self {
            id: wire.id,
            name: wire.name.to_owned(),
            state: match wire.state.as_known() {
                Some(api::StoreState::Dropping) => StoreState::Dropping,
                Some(api::StoreState::Dropped) => StoreState::Dropped,
                _ => StoreState::InUse,
            },
            proven_epochs: wire.proven_epochs,
            incomplete: wire.incomplete,
        }
    }
}

/// Whether a bank may pay and be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BankStatus {
    /// The bank may pay and be paid.
    Active,
    /// The bank can neither pay nor be paid. Holds can still be voided, and can expire.
    Suspended,
    /// The bank is suspended, and the cluster expires every hold that debits one of its accounts.
    Releasing,
}

impl BankStatus {
    pub(crate) fn to_wire(self) -> api::BankStatus {
        match self {
            Self::Active => api::BankStatus::Active,
            Self::Suspended => api::BankStatus::Suspended,
            Self::Releasing => api::BankStatus::Releasing,
        }
    }

    pub(crate) fn from_wire(wire: api::BankStatus) -> Option<Self> {
        [Self::Active, Self::Suspended, Self::Releasing]
            .into_iter()
            .find(|status| status.to_wire() == wire)
    }
}

impl fmt::Display for BankStatus {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Active => "active",
            Self::Suspended => "suspended",
            Self::Releasing => "suspended, with its holds released",
        })
    }
}
