//! Limits on how much of the cluster each bank may use.
//!
//! The operator changes limits with [`SetLimit`] entries, so the limits are part of the replicated
//! state, of snapshots and of the state hash. The ledger enforces most limits as it applies entries
//! (`rules.rs`, `scheme.rs`). The rate limits are only stored here: the primary enforces them
//! before a request is logged. Only the limits on IDs and [`Limit::ReturnDays`] apply to the operator.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::Level;

use crate::BankId;

/// The highest value of [`Limit::UnsettledCycles`]. Every checkpoint
/// lists all debts, and this many cycles of 9,000 banks take about 5 MB in each currency.
pub const MAX_UNSETTLED_CYCLES: u64 = 100;

/// From level 7, the part of [`Limit::TotalUndatedIds`] that one bank cannot use unless the operator gives
/// it a limit: one in this many. The busiest bank is expected to send four fifths of all transfers.
const UNDATED_IDS_FOR_OTHERS: u64 = 5;

/// From level 7, how many holds [`Limit::TotalOpenHolds`] must still have room for, for each that a bank has
/// open, unless the operator gives it a limit. So the banks with the most holds are refused first, and
/// always leave room for the rest. With the built-in values, this refuses nobody below 16 million holds.
const FREE_HOLDS_PER_OPEN_HOLD: u64 = 2;

/// A change to one limit, either for one bank or for the cluster-wide default.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SetLimit {
    /// The bank whose limit changes. `None` changes the default, which applies to every bank that
    /// has no value of its own.
    pub bank: Option<BankId>,
    /// Which limit.
    pub limit: Limit,
    /// The new value. `None` removes the setting. A bank with no setting inherits the cluster-wide
    /// default, and an unset default uses the built-in value.
    pub value: Option<u64>,
}

/// A kind of limit. Numbered as in the API and the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum Limit {
    /// The most holds that a bank may have open. From level 7, until it is set, a bank also has only
    /// [a share](Limits::has_room_for_hold) of the total.
    OpenHolds = 1,
    /// How many holds a bank may have open even when [`Self::TotalOpenHolds`] has been reached.
    ReservedHolds = 2,
    /// The most holds that all banks together may have open, although each bank may still use its
    /// [`Self::ReservedHolds`]. This limit is cluster-wide, and cannot be set for one bank.
    TotalOpenHolds = 3,
    /// How many transfers, of any kind, a bank may send in a second.
    TransfersPerSecond = 4,
    /// How many new client IDs a bank may start to use in an hour.
    NewClientsPerHour = 5,
    /// How many accounts a bank may open for itself.
    OwnAccounts = 6,
    /// The most payments that a bank may have returned, in part or in full. Only payments that are
    /// still recent enough to be returned count.
    ReturnedPayments = 7,
    /// How many undated transfer IDs a bank may own, which are kept for good. The default applies
    /// to the operator too. Until it is set, a sender may use the whole total at level 6. From level 7 a bank
    /// may use four fifths of it.
    UndatedIds = 8,
    /// For how many days a payment can be returned. This limit is cluster-wide, and cannot be set
    /// for one bank.
    ReturnDays = 9,
    /// How many bytes of attachments and notes a bank may send in a second.
    AttachmentBytesPerSecond = 10,
    /// Only at level 5: 1 if all of a bank's dated transfers count as
    /// [named by their dates](crate::Transfer::named_by_date). No bank inherits the default.
    IdWithDate = 11,
    /// From level 6, how many undated IDs all senders together may own, although each may still use
    /// its [`Self::ReservedUndatedIds`]. This limit is cluster-wide, and cannot be set for one bank.
    TotalUndatedIds = 130,
    /// How many undated IDs a sender may own even when [`Self::TotalUndatedIds`] has been reached.
    ReservedUndatedIds = 131,
    /// From level 6, 1 if a sender's undated IDs are taken as new although a lower level may have
    /// forgotten a use of them.
    UnverifiableIds = 132,
    /// From level 6, the incarnation with which a sender has reconciled its records: its *mark*,
    /// which [the fence](crate::Passage) waits for. The default is the operator's own, and no bank inherits it.
    Reconciled = 140,
    /// From level 6, how many closed cycles may be unsettled. While it is above 0, a close leaves a
    /// [`Debt`](crate::Debt) for each net debit. This limit is cluster-wide, and cannot be set for one bank.
    UnsettledCycles = 190,
}

impl Limit {
    /// Every kind, in order of number.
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

    /// Returns the limit with this number, or `None` if this version has no such limit.
    pub fn from_number(number: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|&limit| limit as u8 == number)
    }

    /// A bit for the limit. Two limits that shared one would only be slower to look up.
    #[inline(always)]
    fn bit(self) -> u32 {
        1 << (self as u8 % 16 + self as u8 / 128 * 16)
    }

    /// Whether the limit has no effect at `level`, and can no longer be set.
    pub fn is_retired_at(self, level: Level) -> bool {
        self == Self::IdWithDate && level >= Level::V6
    }

    /// The limit's value until the operator sets another.
    ///
    /// Every limit except the rate limits affects the outcomes of log entries. Changing such a
    /// limit's built-in value would make an existing log replay differently, so it needs a new
    /// level.
    #[inline]
    pub const fn built_in(self) -> u64 {
        match self {
            // With this limit, a bank that opens 48,000 holds a second can keep each open for 40 s.
            // This many holds take about 250 MB of memory.
            Self::OpenHolds => 2_000_000,
            // If 900 banks each have this many holds open, the holds take about 1.1 GB of memory.
            Self::ReservedHolds => 10_000,
            // Ten times `OpenHolds`. This many holds take about 2.5 GB of memory.
            Self::TotalOpenHolds => 20_000_000,
            // The busiest bank is expected to send 120,000 transfers a second. This limit leaves
            // room for a bulk upload on top of that.
            Self::TransfersPerSecond => 1_000_000,
            // Each run of the command-line tool is a new client. This limit allows one run every 36
            // ms, sustained.
            Self::NewClientsPerHour => 100_000,
            // If 900 banks all reach this limit, their accounts take about 750 MB of memory.
            Self::OwnAccounts => 10_000,
            // If 900 banks all reach this limit, the totals of their returned payments take about 3
            // GB of memory.
            Self::ReturnedPayments => 50_000,
            // If 900 banks all reach this limit, their IDs take about 2.3 GB of memory, and 21 GB
            // of the disk.
            Self::UndatedIds | Self::ReservedUndatedIds => 1_000_000,
            // This many IDs take 5 GB of memory and 46 GB of the disk, and twice that memory
            // during a merge. A machine of 32 GiB has that to spare beside a full ID window.
            Self::TotalUndatedIds => 2_000_000_000,
            Self::ReturnDays => 30,
            Self::Reconciled | Self::UnsettledCycles => 0,
            // Enough for 10,000 messages of a kilobyte a second.
            Self::AttachmentBytesPerSecond => 10_000_000,
            Self::IdWithDate | Self::UnverifiableIds => 0,
        }
    }
}

/// The limits that the operator has set.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Limits {
    settings: BTreeMap<(Option<BankId>, Limit), u64>,
    /// The [bit](Limit::bit) of each limit that has a setting. Every hold asks for several that seldom do.
    kinds: u32,
}

impl Limits {
    /// Returns the limit that applies to `bank`, or the cluster-wide default if `bank` is `None`.
    #[inline(always)]
    pub fn get(&self, bank: Option<BankId>, limit: Limit) -> u64 {
        match self.kinds & limit.bit() {
            0 => limit.built_in(),
            _ => self.search(bank, limit),
        }
    }

    fn search(&self, bank: Option<BankId>, limit: Limit) -> u64 {
        self.setting(bank, limit)
            .or_else(|| {
                self.setting(None, limit)
                    .filter(|_| !matches!(limit, Limit::IdWithDate | Limit::Reconciled))
            })
            .unwrap_or(limit.built_in())
    }

    /// Like [`Self::get`], for a limit whose built-in value may depend on the ledger's level.
    #[inline]
    pub fn at_level(&self, level: Level, bank: Option<BankId>, limit: Limit) -> u64 {
        if limit != Limit::UndatedIds || level < Level::V6 {
            return self.get(bank, limit);
        }
        let most_possible = || {
            let reserve = self.get(bank, Limit::ReservedUndatedIds);
            let total = self.get(None, Limit::TotalUndatedIds);
            let is_shared = bank.is_some() && level >= Level::V7;
            let for_others = u64::from(is_shared) * (total / UNDATED_IDS_FOR_OTHERS);
            (total - for_others).max(reserve)
        };
        self.setting(bank, limit)
            .or_else(|| self.setting(None, limit))
            .unwrap_or_else(most_possible)
    }

    /// Whether `bank` may open another hold, when it has `open` and all banks together have `total`. The
    /// limit on all banks' holds bounds their memory. Each bank may open a reserved number even when
    /// that is reached.
    #[inline(always)]
    pub fn has_room_for_hold(&self, level: Level, bank: BankId, open: u64, total: u64) -> bool {
        let limit = |limit| self.get(Some(bank), limit);
        let is_within_share = || {
            let free = limit(Limit::TotalOpenHolds).saturating_sub(total);
            let is_set = |bank| self.setting(bank, Limit::OpenHolds).is_some();
            let is_exempt = || level < Level::V7 || is_set(Some(bank)) || is_set(None);
            free > open * FREE_HOLDS_PER_OPEN_HOLD || free > 0 && is_exempt()
        };
        open < limit(Limit::OpenHolds) && (open < limit(Limit::ReservedHolds) || is_within_share())
    }

    /// Returns the value that the operator set for `bank`, or for the default if `bank` is `None`.
    /// Unlike [`Self::get`], this does not fall back to another value.
    #[inline]
    pub fn setting(&self, bank: Option<BankId>, limit: Limit) -> Option<u64> {
        if self.kinds & limit.bit() == 0 {
            return None;
        }
        self.settings.get(&(bank, limit)).copied()
    }

    /// How long after a payment it can be returned.
    pub(crate) fn return_period(&self) -> Duration {
        let days = self.get(None, Limit::ReturnDays);
        Duration::from_secs(days.saturating_mul(24 * 3600))
    }

    /// Iterates over the settings, each as the [`SetLimit`] that would recreate it. The defaults
    /// come first, and then each bank's settings in order of bank.
    pub fn settings(&self) -> impl ExactSizeIterator<Item = SetLimit> {
        self.settings
            .iter()
            .map(|(&(bank, limit), &value)| SetLimit {
                bank,
                limit,
                value: Some(value),
            })
    }

    /// Removes the settings of the limits that `level` has retired.
    pub(crate) fn retire(&mut self, level: Level) {
        self.settings
            .retain(|&(_, limit), _| !limit.is_retired_at(level));
        self.list_kinds();
    }

    /// Applies one change.
    pub fn set(&mut self, SetLimit { bank, limit, value }: SetLimit) {
        if let Some(value) = value {
            self.settings.insert((bank, limit), value);
            self.kinds |= limit.bit();
        } else if self.settings.remove(&(bank, limit)).is_some() {
            self.list_kinds();
        }
    }

    fn list_kinds(&mut self) {
        self.kinds = (self.settings.keys()).fold(0, |kinds, key| kinds | key.1.bit());
    }
}
