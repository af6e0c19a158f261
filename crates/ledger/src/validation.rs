//! Validation: the checks on an operation that do not depend on the ledger's state.
//!
//! Both new requests and the log's decoder use these checks. So anything that was accepted can be
//! read back, and `rules.rs` never sees a payment of 0 or a transfer from an account to itself.

use mendlog_base::Roster;

use crate::{
    Account, BankId, Control, Currency, Holder, Limit, MAX_UNSETTLED_CYCLES, Operation, Reference,
    SetLimit, Settlement, Subject, Terms, Transfer, TransferId, TransferKind,
};

/// The largest amount, balance or overdraft limit.
pub const MAX_AMOUNT: u64 = i64::MAX as u64;

/// The most that a bank may move or hold in one transfer or chain, and the furthest that it may
/// overdraw an account.
///
/// The limit keeps balances private. Whether a payment overflows depends on the payee's balance, so
/// a bank that could send amounts near [`MAX_AMOUNT`] could discover any balance by trial. The
/// trials would cost nothing if sent in chains that fail. This limit is 1/128 of [`MAX_AMOUNT`],
/// which is still 720 trillion in a currency with two decimals.
pub const MAX_BANK_AMOUNT: u64 = 1 << 56;

/// The longest that a new hold may stay open: 30 days. See [`Transfer::is_long_hold`].
pub const MAX_TIMEOUT_SECONDS: u32 = 30 * 24 * 60 * 60;

/// A description of what is invalid, which begins with the API's name for the field.
pub(crate) type Flaw = &'static str;

impl Operation {
    /// Returns what is invalid about the operation, if anything.
    pub(crate) fn flaw(&self) -> Option<Flaw> {
        match self {
            Self::Account(account) => account.flaw(),
            Self::Transfer(transfer) => transfer.flaw(),
            Self::Control(Control::SetLimit(change)) => change.flaw(),
            Self::Control(Control::SettleCycle(settlement)) => settlement.flaw(),
            Self::Control(Control::GaveUp(_)) => None,
            Self::Control(Control::BeginLoading { client }) => {
                (client.0 == 0).then_some("begin_loading.client_id must be a UUID other than nil")
            }
            Self::Control(Control::EndLoading) => None,
            Self::Control(Control::Restored(restored)) => {
                (restored.incarnation == 0).then_some("restored.incarnation must not be 0")
            }
            Self::Control(
                Control::Open { .. } | Control::Archived { .. } | Control::AcceptArchiveLoss { .. },
            ) => None,
            Self::Control(
                Control::SetIdWindow(_) | Control::MoveHorizon(_) | Control::AllowDates { .. },
            ) => None,
            Self::Control(Control::RecordStore(_) | Control::DropStore { .. }) => None,
            Self::Control(Control::SetAccess { subject, .. }) => match subject {
                Subject::Bank(BankId(0)) => Some("set_access.bank must not be 0"),
                Subject::Holder(Holder::BankReader(BankId(0))) => {
                    Some("set_access.holder must not be of bank 0")
                }
                Subject::Holder(Holder::Bank(_)) => Some("set_access.holder must not be a bank"),
                _ => None,
            },
            Self::Control(Control::Members(roster)) => {
                (!roster.is_sane()).then_some("members must be consistent")
            }
            Self::Control(Control::MemberAddress { member, .. })
                if member.0 >= Roster::MEMBER_LIMIT =>
            {
                Some("member_address.member must be below 128")
            }
            Self::Control(Control::MemberAddress { address, .. }) => (!address.is_well_formed())
                .then_some("member_address.address must be HOST:PORT, or empty"),
            Self::Control(Control::MemberKey(_)) => None,
            Self::Control(Control::Machines(machines)) => {
                machines.is_empty().then_some("machines must list a member")
            }
            Self::Control(Control::RequireApproval { .. } | Control::WithdrawProposal(_)) => None,
            Self::Control(Control::AcceptDisks { .. }) => None,
            Self::Control(Control::RaiseLevel(level)) => {
                (level.0 == 0).then_some("raise_level.level must not be 0")
            }
            Self::Control(Control::SetAccountRange {
                bank: BankId(0), ..
            }) => Some("set_account_range.bank must not be 0"),
            Self::Control(Control::SetAccountRange { range, .. }) => range
                .is_some_and(|range| !range.is_well_formed())
                .then_some("set_account_range.first must be from 1 to last, unless both are 0"),
            Self::Control(Control::SetOverdraftLimit { limit, .. }) => (*limit > MAX_AMOUNT)
                .then_some("set_overdraft_limit.overdraft_limit must be at most 2^63 - 1"),
            Self::Control(Control::SetReceiving {
                firm_only: None,
                signed_off: None,
                ..
            }) => Some("set_receiving must have firm_only or signed_off"),
            Self::Control(Control::SetReceiving { bank, .. }) => {
                (bank.0 == 0).then_some("set_receiving.bank must be set by the operator")
            }
            Self::Control(Control::SetFrozen {
                debits, credits, ..
            }) => (debits.is_none() && credits.is_none())
                .then_some("set_frozen must have debits or credits"),
            Self::Control(Control::SetBankStatus { bank, .. }) => {
                (bank.0 == 0).then_some("set_bank_status.bank must not be 0")
            }
            Self::Control(Control::SetNetDebitCap {
                bank: BankId(0), ..
            }) => Some("set_net_debit_cap.bank must not be 0"),
            Self::Control(Control::SetNetDebitCap { currency, .. }) => (!currency.is_well_formed())
                .then_some("set_net_debit_cap.currency must be three capital letters, such as GBP"),
            Self::Control(
                Control::FreezeAccount { .. }
                | Control::CloseAccount(_)
                | Control::CloseCycle { .. },
            ) => None,
        }
    }
}

impl Currency {
    fn is_well_formed(self) -> bool {
        self.0.iter().all(u8::is_ascii_uppercase)
    }
}

impl Account {
    /// Returns what is invalid about the account, if anything.
    pub(crate) fn flaw(&self) -> Option<Flaw> {
        Some(if self.id.0 == 0 {
            "id must not be 0"
        } else if self.bank.0 == 0 {
            "bank must not be 0"
        } else if !self.currency.is_well_formed() {
            "currency must be three capital letters, such as GBP"
        } else if self.overdraft_limit > MAX_AMOUNT {
            "overdraft_limit must be at most 2^63 - 1"
        } else {
            return None;
        })
    }
}

impl SetLimit {
    /// Returns what is invalid about the change, if anything.
    pub(crate) fn flaw(&self) -> Option<Flaw> {
        Some(match self.bank {
            Some(BankId(0)) => "set_limit.bank must not be 0",
            _ if matches!(self.limit, Limit::IdWithDate | Limit::UnverifiableIds)
                && self.value > Some(1) =>
            {
                "set_limit.value must be 0 or 1 for this choice"
            }
            Some(_) if self.limit == Limit::UnsettledCycles => {
                "set_limit.bank must not be set for the limit on unsettled cycles, which all banks share"
            }
            _ if self.limit == Limit::UnsettledCycles
                && self.value > Some(MAX_UNSETTLED_CYCLES) =>
            {
                "set_limit.value must be at most 100 for the limit on unsettled cycles"
            }
            Some(_) if self.limit == Limit::ReturnDays => {
                "set_limit.bank must not be set for the period for returns, which all banks share"
            }
            Some(_) if self.limit == Limit::TotalUndatedIds => {
                "set_limit.bank must not be set for the limit on all senders' undated IDs together"
            }
            Some(_) if self.limit == Limit::TotalOpenHolds => {
                "set_limit.bank must not be set for the limit on all banks' holds together"
            }
            _ => return None,
        })
    }
}

impl Settlement {
    fn flaw(&self) -> Option<Flaw> {
        Some(if self.cycle == 0 {
            "settle_cycle.cycle must not be 0"
        } else if self.bank == Some(BankId(0)) {
            "settle_cycle.bank must not be 0"
        } else if self.currency.is_some_and(|it| !it.is_well_formed()) {
            "settle_cycle.currency must be three capital letters, such as GBP"
        } else {
            return None;
        })
    }
}

impl Transfer {
    /// Whether this is a hold that only a load could place. It is not malformed, since it may repeat a
    /// loaded hold, and must then get that hold's outcome. Only the ledger's state can tell.
    #[inline]
    pub fn is_long_hold(&self) -> bool {
        self.kind.timeout_seconds() > Some(MAX_TIMEOUT_SECONDS) && !self.loaded
    }

    /// Returns what is invalid about the transfer, if anything.
    #[inline(always)]
    pub(crate) fn flaw(&self) -> Option<Flaw> {
        if self.terms != Terms::NONE
            && let Some(flaw) = self.flaw_in_terms()
        {
            return Some(flaw);
        }
        Some(match self.kind {
            _ if self.loaded => return self.flaw_when_loaded(),
            TransferKind::Expire { .. } if !self.has_no_client_fields() => {
                "kind is an expiry, which has no ID, link or text"
            }
            TransferKind::FirmHold { .. } if self.created_at.is_none() => {
                "created_at must be set on a firm hold, whose deadline runs from it"
            }
            _ if self.named_by_date && self.id_checked => {
                "id_checked must not be set with named_by_date"
            }
            _ if self.named_by_date && self.created_at.is_none() => {
                "created_at must be set with named_by_date, to the original date of the message"
            }
            TransferKind::Hold { timeout_seconds: 0 }
            | TransferKind::FirmHold { timeout_seconds: 0 } => {
                "timeout_seconds of a hold must be from 1 to 2592000, which is 30 days"
            }
            TransferKind::Return { original, .. } if original.id == TransferId::NIL => {
                "original.id must be a UUID other than nil"
            }
            TransferKind::Return { original, .. }
                if !(1..=MAX_AMOUNT).contains(&original.amount) =>
            {
                "original.amount must be from 1 to 2^63 - 1"
            }
            TransferKind::Expire { .. } => return self.flaw_in_attributes(),
            _ if self.id == TransferId::NIL => "id must be a UUID other than nil",
            _ => return self.flaw_in_attributes(),
        })
    }

    #[cold]
    fn flaw_when_loaded(&self) -> Option<Flaw> {
        Some(match self.kind {
            TransferKind::Return { .. } | TransferKind::Note | TransferKind::Expire { .. } => {
                "loaded must not be set on a return, a note or an expiry"
            }
            _ if self.created_at.is_none() => "created_at must be set with loaded",
            _ if self.linked || self.named_by_date || self.id_checked => {
                "loaded must not be set with linked, named_by_date or id_checked"
            }
            _ if self.terms != Terms::NONE => "loaded must not be set with up_to or despite_freeze",
            kind if kind.timeout_seconds() == Some(0) => "timeout_seconds of a hold must not be 0",
            _ if self.id == TransferId::NIL => "id must be a UUID other than nil",
            _ => return self.flaw_in_attributes(),
        })
    }

    #[inline(always)]
    fn flaw_in_attributes(&self) -> Option<Flaw> {
        let is_note = matches!(self.kind, TransferKind::Note);
        Some(if self.debit.0 == 0 {
            "debit_account must not be 0"
        } else if self.credit.0 == 0 {
            "credit_account must not be 0"
        } else if self.debit == self.credit {
            "credit_account must differ from debit_account"
        } else if is_note && self.amount != 0 {
            "amount must be 0 on a note"
        } else if !is_note && !(1..=MAX_AMOUNT).contains(&self.asked_amount()) {
            "amount must be from 1 to 2^63 - 1"
        } else if self.kind.closes() == Some(TransferId::NIL) {
            "hold_id must be a UUID other than nil"
        } else if self.created_at.is_some_and(|date| date.0 == 0) {
            "created_at must be after 1970, or left out"
        } else {
            return None;
        })
    }

    /// Returns what is invalid about the terms of a transfer that has some, if anything.
    #[cold]
    fn flaw_in_terms(&self) -> Option<Flaw> {
        let pays_at_once = matches!(
            self.kind,
            TransferKind::Immediate | TransferKind::Funding | TransferKind::Return { .. }
        );
        Some(match self.terms.up_to {
            Some(_) if !pays_at_once => {
                "up_to must be set only on an immediate transfer or a return"
            }
            None if !pays_at_once => {
                "despite_freeze must be set only on an immediate transfer or a return"
            }
            Some(_) if self.amount != 0 => "amount must be left out with up_to",
            Some(most) if most.get() > MAX_AMOUNT => "up_to must be from 1 to 2^63 - 1",
            _ => return None,
        })
    }

    fn has_no_client_fields(&self) -> bool {
        self.id == TransferId::NIL
            && !self.linked
            && !self.id_checked
            && self.reference == Reference::EMPTY
            && self.created_at.is_none()
    }
}
