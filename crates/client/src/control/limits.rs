//! The limits that an operator sets on each bank.

use std::fmt;

use mendlog_api as api;
use serde::Serialize;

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
    /// How many undated transfer IDs a bank may use. They are kept for
    /// good. The default applies to the operator too.
    UndatedIds,
    /// For how many days a payment can be returned. It is set for the whole cluster, and not per
    /// bank. A payment that has been too old stays so.
    ReturnDays,
    /// How many bytes of attachments and notes a bank may send in a second.
    AttachmentBytesPerSecond,
    /// Only at level 5: 1 if all of a bank's dated transfers count as
    /// [named by their dates](crate::Transfer::named_by_date).
    IdWithDate,
    /// From level 6: how many undated IDs all senders together may use, not counting each one's
    /// [`Limit::ReservedUndatedIds`]. It is set for the whole cluster, and not per bank.
    TotalUndatedIds,
    /// How many undated IDs a sender may use even when [`Limit::TotalUndatedIds`] has been reached.
    ReservedUndatedIds,
    /// From level 6: 1 if a sender's undated IDs are taken as new, although a lower level may have
    /// paid and forgotten them.
    UnverifiableIds,
    /// The incarnation in which a sender has cancelled its failed transfers after a restore, so that its
    /// others stop waiting. With no bank, it is the caller's own. From level 7, a bank may set its own.
    Reconciled,
    /// From level 6: how many closed cycles may be unsettled, at most 100. While it is above 0, a closed
    /// cycle's net debits count against the caps until [`Control::SettleCycle`](crate::Control::SettleCycle).
    /// It is set for the whole cluster, and not per bank.
    UnsettledCycles,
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

impl Limit {
    /// Every kind of limit.
    pub const ALL: [Self; 16] = [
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
        Self::IdWithDate,
        Self::TotalUndatedIds,
        Self::ReservedUndatedIds,
        Self::UnverifiableIds,
        Self::Reconciled,
        Self::UnsettledCycles,
    ];

    pub(super) fn to_wire(self) -> api::Limit {
        match self {
            Self::OpenHolds => api::Limit::OpenHolds,
            Self::ReservedHolds => api::Limit::ReservedHolds,
            Self::TotalOpenHolds => api::Limit::TotalOpenHolds,
            Self::TransfersPerSecond => api::Limit::TransfersPerSecond,
            Self::NewClientsPerHour => api::Limit::NewClientsPerHour,
            Self::OwnAccounts => api::Limit::OwnAccounts,
            Self::ReturnedPayments => api::Limit::ReturnedPayments,
            Self::UndatedIds => api::Limit::UndatedIds,
            Self::IdWithDate => api::Limit::IdWithDate,
            Self::TotalUndatedIds => api::Limit::TotalUndatedIds,
            Self::ReservedUndatedIds => api::Limit::ReservedUndatedIds,
            Self::UnverifiableIds => api::Limit::UnverifiableIds,
            Self::Reconciled => api::Limit::Reconciled,
            Self::UnsettledCycles => api::Limit::UnsettledCycles,
            Self::ReturnDays => api::Limit::ReturnDays,
            Self::AttachmentBytesPerSecond => api::Limit::AttachmentBytesPerSecond,
        }
    }

    pub(super) fn from_wire(wire: api::Limit) -> Option<Self> {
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
            Self::IdWithDate => "ID with date",
            Self::TotalUndatedIds => "undated IDs of all senders",
            Self::ReservedUndatedIds => "reserved undated IDs",
            Self::UnverifiableIds => "unverifiable IDs",
            Self::Reconciled => "reconciled incarnation",
            Self::UnsettledCycles => "unsettled cycles",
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
