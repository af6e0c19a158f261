//! Controls: log entries that change the ledger's settings, or how it treats a bank or an account.
//! The operator sends most kinds, and the primary logs a few by itself.
//!
//! A control is logged, numbered and retried like any other write, so it takes effect at the same
//! position on every replica. To add a kind, add a variant here, a code in `codec.rs`, its checks
//! in `validation.rs` and its effect in `Ledger::run_control`. A new kind also needs a new level
//! (`docs/design/upgrades.md`). A replica that does not know the code stops instead of skipping the
//! entry.

use mendlog_base::{Hash, Level, MemberId, Position, Roster, Timestamp};

use crate::{
    AccountId, BankId, Caller, Currency, Horizon, IdWindow, Limit, MemberAddress, MemberKey,
    RecordStore, SetLimit, StoreName, StoreSet, Subject,
};

/// An instruction to the ledger from the operator, or from the cluster itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    /// Changes one limit. From level 7, a bank may set its own [`Limit::Reconciled`].
    SetLimit(SetLimit),
    /// Marks a restore from the archive, which begins a new incarnation of the log. The ledger then
    /// refuses writes until [`Self::Open`]. Only `mendlog restore` logs this control.
    Restored(Restored),
    /// Records a loss that the operator has accepted. It changes no state, unless it is a
    /// [lead of dates](GaveUp::DATE_LEAD). It follows
    /// [`Self::Restored`] in the same request, or a replica logs it just before [`Self::Open`].
    GaveUp(GaveUp),
    /// Lets a restored ledger accept writes and expire holds again. It is refused unless
    /// `incarnation` is the log's current incarnation.
    Open {
        /// The incarnation that the operator means to open.
        incarnation: u64,
    },
    /// Begins [the loading phase](crate::Loading), or hands it to another client. It is refused unless
    /// the ledger is loading, or is new and has no account.
    BeginLoading {
        /// The client whose requests, numbered from 1, may have loaded transfers.
        client: crate::ClientId,
    },
    /// Ends the loading phase for good, and so opens the ledger. It is refused if there is none.
    EndLoading,
    /// Records that the first `epochs` epochs, and a base checkpoint (a full copy of the state to
    /// restore from) that covers them, have been uploaded to every bucket of the archive and read
    /// back. The primary logs this control; clients cannot submit it.
    Archived {
        /// How many epochs are archived, counted from the start of the log.
        epochs: u32,
    },
    /// Lets writes continue although the archive has lost some entries of the first `epochs`
    /// epochs.
    AcceptArchiveLoss {
        /// How many epochs may have lost entries, counted from the start of the log.
        epochs: u32,
    },
    /// Adds, changes or removes the record of one of the archive's stores. The primary logs this
    /// control; clients cannot submit it.
    RecordStore(RecordStore),
    /// Records that the operator has gone on from disks that lacked entries which a store held. The
    /// primary logs this control; clients cannot submit it.
    AcceptDisks {
        /// Other logs' blocks from before this time are given up. It is no later than this entry.
        before: Timestamp,
    },
    /// Asks the cluster to read its other stores back, and to drop this one if they are whole. It
    /// is refused if the log records no such store.
    DropStore {
        /// The store.
        name: StoreName,
        /// Whether to keep the store after all, instead.
        cancel: bool,
    },
    /// Puts the next roster of the cluster's members in force. It is refused if it is out of date.
    /// The primary logs this control; clients cannot submit it.
    Members(Roster),
    /// Says where a member listens for its peers.
    MemberAddress {
        /// The member, which need not have been added yet.
        member: MemberId,
        /// Its address, or an empty one to forget it.
        address: MemberAddress,
    },
    /// Records a successor's receipt key. This entry's receipt lets a bank add the key to its list.
    MemberKey(MemberKey),
    /// Says which machine each of some members is. It is refused if one already has another. The
    /// primary or a plan logs this control; clients cannot submit it.
    Machines(crate::NewMachines),
    /// Sets the size of the ID window, within which duplicate transfer IDs are detected. After the
    /// log's first entry, the window can only be widened. The primary logs this control; clients
    /// cannot submit it.
    SetIdWindow(IdWindow),
    /// Advances the start of the ID window, so that the transfer IDs of older entries can be
    /// reused. The primary logs this control; clients cannot submit it.
    MoveHorizon(Horizon),
    /// Denies a bank or a certificate access to every replica, or allows it again.
    SetAccess {
        /// The bank or the certificate.
        subject: Subject,
        /// Whether it may make calls.
        is_allowed: bool,
    },
    /// Brings the two-person rule into force, or lifts it.
    RequireApproval {
        /// Whether the rule is in force from now on.
        is_required: bool,
    },
    /// Closes the proposal at this position without running it.
    WithdrawProposal(Position),
    /// Freezes or unfreezes each side of an account.
    FreezeAccount {
        /// The account.
        account: AccountId,
        /// Whether payments and holds from the account are refused.
        debits: bool,
        /// Whether payments and holds to the account are refused.
        credits: bool,
    },
    /// Freezes or unfreezes the sides of an account that it names. A side that is `None` stays as it is, so
    /// two senders who each change one side cannot undo each other.
    SetFrozen {
        /// The account.
        account: AccountId,
        /// Whether payments and holds from the account are refused.
        debits: Option<bool>,
        /// Whether payments and holds to the account are refused.
        credits: Option<bool>,
    },
    /// Permanently closes an account that has a zero balance and no funds on hold.
    CloseAccount(AccountId),
    /// Changes an account's overdraft limit. The new limit may be lower than the account's current
    /// overdraft.
    SetOverdraftLimit {
        /// The account.
        account: AccountId,
        /// The new limit.
        limit: u64,
    },
    /// Suspends a bank, resumes it, or suspends it and expires all holds on its accounts.
    SetBankStatus {
        /// The bank.
        bank: BankId,
        /// The bank's new status.
        status: BankStatus,
    },
    /// Changes a bank's [`Receiving`](crate::Receiving). A bank may send it
    /// for itself. A choice that is `None` stays as it is.
    SetReceiving {
        /// The bank.
        bank: BankId,
        /// Whether it takes only firm holds and returns.
        firm_only: Option<bool>,
        /// Whether it takes only returns.
        signed_off: Option<bool>,
    },
    /// Sets or removes a bank's net debit cap in one currency.
    SetNetDebitCap {
        /// The bank.
        bank: BankId,
        /// The currency.
        currency: Currency,
        /// The new cap, in the currency's smallest unit. `None` removes the cap.
        cap: Option<u64>,
    },
    /// Ends the open settlement cycle at this entry, and begins the next.
    CloseCycle {
        /// The cycle that the operator means to close, or 0 for whichever is open.
        cycle: u64,
    },
    /// Records that banks have paid what they owed from a closed cycle, which frees that much of
    /// their caps. It is refused if it covers no [`Debt`](crate::Debt).
    SettleCycle(Settlement),
    /// Moves the ledger to a higher level, whose rules apply from the next batch on. It has no
    /// effect if the ledger is already at that level or above. This control must be the only item
    /// of its request, and the primary logs it only if every replica offers the level.
    RaiseLevel(Level),
    /// Replaces the range of numbers in which a bank may open accounts for itself. It is refused if
    /// the range overlaps another bank's.
    SetAccountRange {
        /// The bank.
        bank: BankId,
        /// The bank's new range. With `None`, the bank may open no accounts.
        range: Option<AccountRange>,
    },
    /// Lets transfers be dated further ahead of the log's time than usual, because the clocks leave
    /// it possible that the log's time is behind. The primary logs this control; clients cannot
    /// submit it.
    AllowDates {
        /// The latest date that is allowed.
        until: Timestamp,
    },
}

impl Control {
    /// An entry that allows no date, and so only moves the log's time. Every level that is served has it.
    pub const TIME_MARK: Self = Self::AllowDates {
        until: Timestamp(0),
    };

    /// The lowest level at which this control may be logged.
    pub fn level(&self) -> Level {
        match self {
            Self::SetAccountRange { .. } | Self::AllowDates { .. } => Level::SAFEGUARDS,
            Self::Members(_) | Self::MemberAddress { .. } | Self::MemberKey(_) => Level::V4,
            Self::GaveUp(_) => Level::V4,
            Self::SetFrozen { .. } => Level::V7,
            Self::Machines(_) | Self::SettleCycle(_) => Level::V6,
            Self::BeginLoading { .. } | Self::EndLoading => Level::V6,
            Self::Restored(it) if it.cursors != CursorLimits::NONE => Level::SAFEGUARDS,
            Self::RecordStore(_) | Self::DropStore { .. } => Level::V4,
            Self::SetLimit(it) if it.limit >= Limit::TotalUndatedIds => Level::V6,
            Self::SetLimit(it) if it.limit >= Limit::IdWithDate => Level::V5,
            Self::SetLimit(it) if it.limit >= Limit::UndatedIds => Level::V4,
            Self::SetAccess { .. } | Self::SetReceiving { .. } => Level::V4,
            Self::RequireApproval { .. } | Self::WithdrawProposal(_) => Level::V4,
            Self::AcceptDisks { .. } => Level::V4,
            Self::SetLimit(_)
            | Self::Restored(_)
            | Self::Open { .. }
            | Self::Archived { .. }
            | Self::AcceptArchiveLoss { .. }
            | Self::SetIdWindow(_)
            | Self::MoveHorizon(_)
            | Self::FreezeAccount { .. }
            | Self::CloseAccount(_)
            | Self::SetOverdraftLimit { .. }
            | Self::SetBankStatus { .. }
            | Self::SetNetDebitCap { .. }
            | Self::CloseCycle { .. }
            | Self::RaiseLevel(_) => Level::FIRST,
        }
    }

    /// Whether `caller` may send this control.
    pub fn is_permitted_to(&self, caller: Caller) -> bool {
        caller == Caller::Operator
            || matches!(*self, Self::SetReceiving { bank, .. } if caller == Caller::Bank(bank))
            || self.is_banks_own_mark(caller)
    }

    /// Whether `caller` is a bank, and this sets its own [`Limit::Reconciled`].
    pub fn is_banks_own_mark(&self, caller: Caller) -> bool {
        matches!(*self, Self::SetLimit(it)
            if it.limit == Limit::Reconciled && it.bank.map(Caller::Bank) == Some(caller))
    }

    /// The account that this control changes, if any.
    pub fn account(&self) -> Option<AccountId> {
        match *self {
            Self::FreezeAccount { account, .. }
            | Self::SetFrozen { account, .. }
            | Self::CloseAccount(account)
            | Self::SetOverdraftLimit { account, .. } => Some(account),
            Self::SetLimit(_)
            | Self::Restored(_)
            | Self::GaveUp(_)
            | Self::Open { .. }
            | Self::BeginLoading { .. }
            | Self::EndLoading
            | Self::Archived { .. }
            | Self::AcceptArchiveLoss { .. }
            | Self::RecordStore(_)
            | Self::AcceptDisks { .. }
            | Self::DropStore { .. }
            | Self::Members(_)
            | Self::MemberAddress { .. }
            | Self::MemberKey(_)
            | Self::Machines(_)
            | Self::SetIdWindow(_)
            | Self::MoveHorizon(_)
            | Self::SetAccess { .. }
            | Self::RequireApproval { .. }
            | Self::WithdrawProposal(_)
            | Self::SetBankStatus { .. }
            | Self::SetReceiving { .. }
            | Self::SetNetDebitCap { .. }
            | Self::CloseCycle { .. }
            | Self::SettleCycle(_)
            | Self::RaiseLevel(_)
            | Self::SetAccountRange { .. }
            | Self::AllowDates { .. } => None,
        }
    }

    /// Whether the primary logs this control on its own initiative. A client's request may not
    /// contain such a control.
    pub fn is_cluster_written(&self) -> bool {
        matches!(
            self,
            Self::Archived { .. }
                | Self::RecordStore(_)
                | Self::Members(_)
                | Self::AcceptDisks { .. }
                | Self::Machines(_)
                | Self::SetIdWindow(_)
                | Self::MoveHorizon(_)
                | Self::AllowDates { .. }
        )
    }
}

impl StoreSet {
    /// Applies a control from the operator or the cluster. Returns false if the control concerns
    /// the stores and is refused.
    ///
    /// A restore empties the set, because the restored cluster may be given other stores.
    pub fn apply(&mut self, control: &Control) -> bool {
        match *control {
            Control::RecordStore(change) => return self.record(change),
            Control::DropStore { name, cancel } => return self.drop_store(name, cancel),
            Control::AcceptDisks { before } => self.disks_accepted_at = before,
            Control::Restored(_) => self.clear(),
            _ => {}
        }
        true
    }
}

/// Which [debts](crate::Debt) the operator records as settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settlement {
    /// The cycle's number. Never 0.
    pub cycle: u64,
    /// The bank that has paid, or `None` for every bank.
    pub bank: Option<BankId>,
    /// The currency, or `None` for every currency.
    pub currency: Option<Currency>,
}

/// The account numbers that the operator has set aside for one bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountRange {
    /// The lowest number. Never 0.
    pub first: AccountId,
    /// The highest number. Never below `first`.
    pub last: AccountId,
}

impl AccountRange {
    /// Converts the form that the API and the log use, in which two zeros mean no range.
    pub fn from_ends(first: u64, last: u64) -> Option<Self> {
        ((first, last) != (0, 0)).then_some(Self {
            first: AccountId(first),
            last: AccountId(last),
        })
    }

    /// The reverse of [`Self::from_ends`].
    pub fn ends(range: Option<Self>) -> [u64; 2] {
        range.map_or([0, 0], |range| [range.first.0, range.last.0])
    }

    pub(crate) fn is_well_formed(self) -> bool {
        self.first.0 != 0 && self.first <= self.last
    }

    pub(crate) fn contains(self, id: AccountId) -> bool {
        (self.first..=self.last).contains(&id)
    }

    pub(crate) fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}

/// The log entry that `mendlog restore` appends directly after the last entry that it restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restored {
    /// The identifier of the log's new incarnation, which begins at this entry. Never 0.
    pub incarnation: u64,
    /// The incarnation whose log was restored.
    pub parent: u64,
    /// The hash of the block, in the parent incarnation's log, that contains the last restored
    /// entry.
    pub parent_hash: Hash,
    /// What the position of this entry does not say about which feed cursors remain valid.
    pub cursors: CursorLimits,
}

/// One item of a list of losses that the operator has confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GaveUp {
    /// The hash of the whole list.
    pub token: Hash,
    /// The hash of the last block of a log that a store holds and this log lacks. It is zero if the
    /// list has no such item.
    pub loss: Hash,
    /// The first position that was given up, in that other log, or 0 if it is not known.
    pub first: Position,
    /// The last such position, or 0 if it is not known.
    pub last: Position,
}

impl GaveUp {
    /// The `loss` of the entry that directly follows `Restored` if the plan gives up denials, freezes or
    /// the like. Its positions are those of the first and the last of them.
    pub const RESTRICTIONS: Hash = Hash([0xff; Hash::SIZE]);
}

/// How far other incarnations' logs are known to be the same as a restored log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CursorLimits {
    /// How many of the last entries that were kept may never have been committed. The parent
    /// incarnation may have shown other entries at those positions.
    pub unproven: u32,
    /// Incarnations that earlier restores began and that this log does not descend from, each with
    /// the last position that it shares with this log. Unused slots have incarnation 0.
    pub abandoned: [(u64, Position); 2],
    /// Whether `mendlog recover` began the incarnation. Unlike a restore, it replaced no cluster.
    pub is_recovery: bool,
}

impl CursorLimits {
    /// Every entry that was kept was committed, and nothing is known of other incarnations.
    pub const NONE: Self = Self {
        unproven: 0,
        abandoned: [(0, Position(0)); 2],
        is_recovery: false,
    };
}

/// Whether a bank may pay and be paid. Numbered as in the API and the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(u8)]
pub enum BankStatus {
    /// The bank may pay and be paid.
    #[default]
    Active = 1,
    /// The bank can neither pay nor be paid, nor open accounts.
    Suspended = 2,
    /// The bank is suspended, and every hold that debits one of its accounts is due to expire.
    Releasing = 3,
}

impl BankStatus {
    /// Returns the status with this number, or `None` if this version has no such status.
    pub fn from_number(number: u8) -> Option<Self> {
        [Self::Active, Self::Suspended, Self::Releasing]
            .into_iter()
            .find(|&status| status as u8 == number)
    }
}
