//! Controls, which are log entries that administer the ledger rather than move money, and the
//! per-bank limits that they set.

use std::fmt;

use mendlog_api as api;
use serde::Serialize;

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
    /// The cluster logs this control after `mendlog accept-disks`; clients cannot send it.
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
    /// Ends the open settlement cycle at this entry, and begins the next.
    CloseCycle {
        /// The number of the cycle to close, or `None` for whichever is open. If the given cycle is
        /// not the open one, the outcome is `NotPermitted`.
        cycle: Option<u64>,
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

/// A kind of limit on a bank. The operator has no limits. `Display` gives a short description.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// The most holds that a bank may have open.
    OpenHolds,
    /// How many holds a bank may have open even when [`Limit::TotalOpenHolds`] has been reached.
    ReservedHolds,
    /// The most holds that all banks together may have open, not counting each bank's
    /// [`Limit::ReservedHolds`]. It is set for the whole cluster, and not per bank.
    TotalOpenHolds,
    /// How many transfers, of any kind, a bank may send in a second.
    TransfersPerSecond,
    /// How many new client IDs a bank may use in an hour. Each [`Client::new`](crate::Client::new)
    /// creates one.
    NewClientsPerHour,
    /// How many accounts a bank may open for itself.
    OwnAccounts,
    /// How many different payments a bank may pay back with returns, in part or in full. Only
    /// payments within [`Limit::ReturnDays`] count toward the limit.
    ReturnedPayments,
    /// How many undated transfer IDs a bank may use, on a ledger with an archive. They are kept for
    /// good. The default applies to the operator too.
    UndatedIds,
    /// For how many days a payment can be returned. It is set for the whole cluster, and not per
    /// bank. A payment that has been too old stays so.
    ReturnDays,
    /// How many bytes of attachments and notes a bank may send in a second.
    AttachmentBytesPerSecond,
}

/// The limits of one bank, or the default limits for all banks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct BankLimits {
    /// The bank's number. `None` for the defaults.
    pub bank: Option<u32>,
    /// The value of each kind of limit.
    pub limits: Vec<LimitValue>,
    /// How many holds the bank has open. For the defaults, this is the total of all banks.
    pub open_holds: u64,
    /// How many undated IDs the bank has used. For the defaults, how many the operator has used.
    pub undated_ids: u64,
}

/// The value of a limit, and whether the operator set it explicitly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct LimitValue {
    /// The kind of limit.
    pub limit: Limit,
    /// The value that is in force.
    pub value: u64,
    /// Whether the operator set this value explicitly. If not, a bank inherits the cluster-wide
    /// default, and an unset default uses the built-in value.
    pub is_set: bool,
}

impl Control {
    pub(crate) fn to_wire(&self) -> api::Control {
        let kind = match self.clone() {
            Self::SetLimit { bank, limit, value } => api::SetLimit {
                bank,
                limit: limit.to_wire().into(),
                value,
                ..Default::default()
            }
            .into(),
            Self::Restored {
                incarnation,
                parent_incarnation,
                parent_hash,
            } => api::Restored {
                incarnation,
                parent_incarnation,
                parent_hash,
                ..Default::default()
            }
            .into(),
            Self::GaveUp {
                token,
                last_block_hash,
                first_position,
                last_position,
            } => api::GaveUp {
                token,
                last_block_hash,
                first_position,
                last_position,
                ..Default::default()
            }
            .into(),
            Self::OpenGivingUp { incarnation, token } => api::Open {
                incarnation,
                confirm: token,
                ..Default::default()
            }
            .into(),
            Self::Archived { epochs } => api::Archived {
                epochs,
                ..Default::default()
            }
            .into(),
            Self::AcceptArchiveLoss { epochs } => api::AcceptArchiveLoss {
                epochs,
                ..Default::default()
            }
            .into(),
            Self::Open { incarnation } => api::Open {
                incarnation,
                ..Default::default()
            }
            .into(),
            Self::RecordStore {
                revision,
                index,
                ref record,
            } => api::RecordStore {
                revision,
                index,
                record: record.as_ref().map(StoreRecord::to_wire).into(),
                ..Default::default()
            }
            .into(),
            Self::AcceptDisks { before } => api::AcceptDisks {
                before,
                ..Default::default()
            }
            .into(),
            Self::Members { serial, places } => {
                let place = |(member, replica)| api::Place {
                    member,
                    replica,
                    ..Default::default()
                };
                api::Members {
                    serial,
                    places: places.into_iter().map(place).collect(),
                    ..Default::default()
                }
                .into()
            }
            Self::MemberAddress { member, address } => api::MemberAddress {
                member,
                address,
                ..Default::default()
            }
            .into(),
            Self::MemberKey {
                member,
                replica,
                incarnation,
                key,
            } => api::MemberKey {
                member,
                replica,
                incarnation,
                key,
                ..Default::default()
            }
            .into(),
            Self::DropStore { ref name, cancel } => api::DropStore {
                name: name.clone(),
                cancel,
                ..Default::default()
            }
            .into(),
            Self::SetIdWindow { seconds, entries } => api::SetIdWindow {
                seconds,
                entries,
                ..Default::default()
            }
            .into(),
            Self::AllowDates { until } => api::AllowDates {
                until,
                ..Default::default()
            }
            .into(),
            Self::MoveHorizon {
                position,
                time,
                epochs,
            } => api::MoveHorizon {
                position,
                time,
                epochs,
                ..Default::default()
            }
            .into(),
            Self::FreezeAccount {
                account,
                debits,
                credits,
            } => api::FreezeAccount {
                account: account.0,
                debits,
                credits,
                ..Default::default()
            }
            .into(),
            Self::CloseAccount { account } => api::CloseAccount {
                account: account.0,
                ..Default::default()
            }
            .into(),
            Self::SetOverdraftLimit {
                account,
                overdraft_limit,
            } => api::SetOverdraftLimit {
                account: account.0,
                overdraft_limit,
                ..Default::default()
            }
            .into(),
            Self::SetReceiving {
                bank,
                firm_only,
                signed_off,
            } => api::SetReceiving {
                bank: bank.unwrap_or(0),
                firm_only,
                signed_off,
                ..Default::default()
            }
            .into(),
            Self::SetBankStatus { bank, status } => api::SetBankStatus {
                bank,
                status: status.to_wire().into(),
                ..Default::default()
            }
            .into(),
            Self::SetNetDebitCap {
                bank,
                currency,
                cap,
            } => api::SetNetDebitCap {
                bank,
                currency,
                cap,
                ..Default::default()
            }
            .into(),
            Self::SetAccountRange { bank, first, last } => api::SetAccountRange {
                bank,
                first,
                last,
                ..Default::default()
            }
            .into(),
            Self::RaiseLevel { level } => api::RaiseLevel {
                level,
                ..Default::default()
            }
            .into(),
            Self::CloseCycle { cycle } => api::CloseCycle {
                cycle: cycle.unwrap_or(0),
                ..Default::default()
            }
            .into(),
            Self::SetAccess {
                bank,
                certificate_serial,
                holder,
                allowed,
            } => api::SetAccess {
                bank: bank.unwrap_or(0),
                certificate_serial: certificate_serial.unwrap_or_default(),
                holder: holder.unwrap_or_default(),
                allowed,
                ..Default::default()
            }
            .into(),
            Self::RequireApproval { required } => api::RequireApproval {
                required,
                ..Default::default()
            }
            .into(),
            Self::WithdrawProposal { proposal } => api::WithdrawProposal {
                position: proposal,
                ..Default::default()
            }
            .into(),
            Self::Unknown => None,
        };
        api::Control {
            kind,
            ..Default::default()
        }
    }

    /// Decodes a control. `None` if this client does not know its kind.
    pub(crate) fn from_wire(wire: &api::ControlView) -> Option<Self> {
        Some(match wire.kind.as_ref()? {
            api::control::KindView::SetLimit(change) => {
                let limit = Limit::from_wire(change.limit.as_known()?)?;
                Self::SetLimit {
                    bank: change.bank,
                    limit,
                    value: change.value,
                }
            }
            api::control::KindView::Restored(restored) => Self::Restored {
                incarnation: restored.incarnation,
                parent_incarnation: restored.parent_incarnation,
                parent_hash: restored.parent_hash.to_owned(),
            },
            api::control::KindView::GaveUp(record) => Self::GaveUp {
                token: record.token.to_owned(),
                last_block_hash: record.last_block_hash.to_owned(),
                first_position: record.first_position,
                last_position: record.last_position,
            },
            api::control::KindView::Archived(archived) => Self::Archived {
                epochs: archived.epochs,
            },
            api::control::KindView::AcceptArchiveLoss(loss) => Self::AcceptArchiveLoss {
                epochs: loss.epochs,
            },
            api::control::KindView::RecordStore(change) => Self::RecordStore {
                revision: change.revision,
                index: change.index,
                record: change.record.as_option().map(StoreRecord::from_wire),
            },
            api::control::KindView::AcceptDisks(it) => Self::AcceptDisks { before: it.before },
            api::control::KindView::Members(it) => Self::Members {
                serial: it.serial,
                places: it.places.iter().map(|it| (it.member, it.replica)).collect(),
            },
            api::control::KindView::MemberAddress(it) => Self::MemberAddress {
                member: it.member,
                address: it.address.to_owned(),
            },
            api::control::KindView::MemberKey(it) => Self::MemberKey {
                member: it.member,
                replica: it.replica,
                incarnation: it.incarnation,
                key: it.key.to_vec(),
            },
            api::control::KindView::DropStore(it) => Self::DropStore {
                name: it.name.to_owned(),
                cancel: it.cancel,
            },
            api::control::KindView::Open(open) => Self::Open {
                incarnation: open.incarnation,
            },
            api::control::KindView::SetIdWindow(window) => Self::SetIdWindow {
                seconds: window.seconds,
                entries: window.entries,
            },
            api::control::KindView::AllowDates(it) => Self::AllowDates { until: it.until },
            api::control::KindView::MoveHorizon(to) => Self::MoveHorizon {
                position: to.position,
                time: to.time,
                epochs: to.epochs,
            },
            api::control::KindView::FreezeAccount(freeze) => Self::FreezeAccount {
                account: AccountId(freeze.account),
                debits: freeze.debits,
                credits: freeze.credits,
            },
            api::control::KindView::CloseAccount(close) => Self::CloseAccount {
                account: AccountId(close.account),
            },
            api::control::KindView::SetOverdraftLimit(change) => Self::SetOverdraftLimit {
                account: AccountId(change.account),
                overdraft_limit: change.overdraft_limit,
            },
            api::control::KindView::SetBankStatus(change) => Self::SetBankStatus {
                bank: change.bank,
                status: BankStatus::from_wire(change.status.as_known()?)?,
            },
            api::control::KindView::SetReceiving(change) => Self::SetReceiving {
                bank: Some(change.bank),
                firm_only: change.firm_only,
                signed_off: change.signed_off,
            },
            api::control::KindView::SetNetDebitCap(change) => Self::SetNetDebitCap {
                bank: change.bank,
                currency: change.currency.to_owned(),
                cap: change.cap,
            },
            api::control::KindView::SetAccountRange(change) => Self::SetAccountRange {
                bank: change.bank,
                first: change.first,
                last: change.last,
            },
            api::control::KindView::SetAccess(it) => Self::SetAccess {
                bank: Some(it.bank).filter(|&bank| bank != 0),
                certificate_serial: Some(it.certificate_serial.to_owned())
                    .filter(|it| !it.is_empty()),
                holder: Some(it.holder.to_owned()).filter(|it| !it.is_empty()),
                allowed: it.allowed,
            },
            api::control::KindView::RequireApproval(it) => Self::RequireApproval {
                required: it.required,
            },
            api::control::KindView::WithdrawProposal(it) => Self::WithdrawProposal {
                proposal: it.position,
            },
            api::control::KindView::RaiseLevel(raise) => Self::RaiseLevel { level: raise.level },
            api::control::KindView::CloseCycle(close) => Self::CloseCycle {
                cycle: Some(close.cycle).filter(|&cycle| cycle != 0),
            },
        })
    }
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

impl Limit {
    /// Every kind of limit.
    pub const ALL: [Self; 10] = [
        Self::OpenHolds,
        Self::ReservedHolds,
        Self::TotalOpenHolds,
        Self::TransfersPerSecond,
        Self::NewClientsPerHour,
        Self::OwnAccounts,
        Self::ReturnedPayments,
        Self::UndatedIds,
        Self::ReturnDays,
        Self::AttachmentBytesPerSecond,
    ];

    fn to_wire(self) -> api::Limit {
        match self {
            Self::OpenHolds => api::Limit::OpenHolds,
            Self::ReservedHolds => api::Limit::ReservedHolds,
            Self::TotalOpenHolds => api::Limit::TotalOpenHolds,
            Self::TransfersPerSecond => api::Limit::TransfersPerSecond,
            Self::NewClientsPerHour => api::Limit::NewClientsPerHour,
            Self::OwnAccounts => api::Limit::OwnAccounts,
            Self::ReturnedPayments => api::Limit::ReturnedPayments,
            Self::UndatedIds => api::Limit::UndatedIds,
            Self::ReturnDays => api::Limit::ReturnDays,
            Self::AttachmentBytesPerSecond => api::Limit::AttachmentBytesPerSecond,
        }
    }

    fn from_wire(wire: api::Limit) -> Option<Self> {
        Self::ALL.into_iter().find(|limit| limit.to_wire() == wire)
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::OpenHolds => "open holds",
            Self::ReservedHolds => "reserved holds",
            Self::TotalOpenHolds => "open holds of all banks",
            Self::TransfersPerSecond => "transfers a second",
            Self::NewClientsPerHour => "new clients an hour",
            Self::OwnAccounts => "own accounts",
            Self::ReturnedPayments => "returned payments",
            Self::UndatedIds => "undated IDs",
            Self::ReturnDays => "days for returns",
            Self::AttachmentBytesPerSecond => "attachment bytes a second",
        })
    }
}

impl BankLimits {
    /// The value of `limit` that is in force. `None` if the cluster does not have this kind of
    /// limit.
    pub fn get(&self, limit: Limit) -> Option<u64> {
        self.limits
            .iter()
            .find(|it| it.limit == limit)
            .map(|it| it.value)
    }

    /// Decodes a bank's limits, skipping any kind that this client does not know.
    pub(crate) fn from_wire(wire: &api::BankLimitsView) -> Self {
        let limits = wire.limits.iter().filter_map(|it| {
            Some(LimitValue {
                limit: Limit::from_wire(it.limit.as_known()?)?,
                value: it.value,
                is_set: it.is_set,
            })
        });
        Self {
            bank: wire.bank,
            limits: limits.collect(),
            open_holds: wire.open_holds,
            undated_ids: wire.undated_ids,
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
