//! Checks requests against the API's rules before they are sent.
//!
//! The server checks the same rules. Checking here too gives an error without a round trip, and
//! keeps an invalid payment out of a request that it would share with other callers.

use mendlog_api::{MAX_ATTACHMENT, MAX_ITEMS};

use crate::error::require;
use crate::{Account, Control, Error, Limit, MAX_REQUEST_SIZE, Result, Transfer, TransferKind};

const MAX_REFERENCE_CHARACTERS: usize = 35;
const MAX_REASON_BYTES: usize = 4;

impl Account {
    /// Validates the account's fields. The client also does this before sending the account.
    pub fn check(&self) -> Result<()> {
        require(self.id.0 != 0, "an account's ID cannot be 0")?;
        require(self.bank != 0, "the bank cannot be 0")?;
        check_currency(&self.currency)?;
        check_overdraft_limit(self.overdraft_limit)
    }
}

fn check_currency(currency: &str) -> Result<()> {
    require(
        currency.len() == 3 && currency.bytes().all(|c| c.is_ascii_uppercase()),
        "the currency must be three capital letters, such as GBP",
    )
}

fn check_overdraft_limit(limit: u64) -> Result<()> {
    require(
        i64::try_from(limit).is_ok(),
        "the overdraft limit must be below 2^63",
    )
}

impl Control {
    /// Validates the control's fields. The client also does this before sending the control.
    pub fn check(&self) -> Result<()> {
        require(
            !matches!(
                self,
                Self::SetIdWindow { .. } | Self::MoveHorizon { .. } | Self::AllowDates { .. }
            ),
            "only the cluster can change the ID window",
        )?;
        require(
            !matches!(self, Self::Restored { .. } | Self::GaveUp { .. }),
            "only `mendlog restore` can log a restore",
        )?;
        require(
            !matches!(self, Self::Archived { .. }),
            "only the cluster can log that history is archived",
        )?;
        require(
            !matches!(self, Self::RecordStore { .. }),
            "only the cluster can record a store",
        )?;
        require(
            !matches!(self, Self::AcceptDisks { .. }),
            "only the cluster can log that its disks are accepted",
        )?;
        match self {
            Self::Members { .. } | Self::Machines { .. } => {
                require(false, "only the cluster can log its members")
            }
            Self::Unknown => require(false, "a control of an unknown kind cannot be sent"),
            Self::SetLimit { bank: Some(0), .. }
            | Self::SetReceiving { bank: Some(0), .. }
            | Self::SettleCycle { bank: Some(0), .. }
            | Self::SetBankStatus { bank: 0, .. }
            | Self::SetAccountRange { bank: 0, .. }
            | Self::SetNetDebitCap { bank: 0, .. } => require(false, "a bank's number cannot be 0"),
            Self::SetFrozen {
                debits, credits, ..
            } => require(
                debits.is_some() || credits.is_some(),
                "give debits or credits",
            ),
            Self::SetReceiving {
                firm_only,
                signed_off,
                ..
            } => require(
                firm_only.is_some() || signed_off.is_some(),
                "give firm_only or signed_off",
            ),
            Self::SetLimit {
                bank,
                limit: Limit::ReturnDays,
                ..
            } => require(
                bank.is_none(),
                "the period for returns cannot be set for one bank",
            ),
            Self::SetLimit { bank, limit, .. } => require(
                bank.is_none() || *limit != Limit::TotalOpenHolds,
                "the limit on all banks' holds together cannot be set for one bank",
            ),
            &Self::SetAccountRange { first, last, .. } => require(
                first <= last && (first != 0 || last == 0),
                "a range of account numbers must begin at 1 or above, and not after its end",
            ),
            Self::SettleCycle { cycle: 0, .. } => require(false, "a cycle's number cannot be 0"),
            Self::SetNetDebitCap { currency, .. }
            | Self::SettleCycle {
                currency: Some(currency),
                ..
            } => check_currency(currency),
            Self::SetOverdraftLimit {
                overdraft_limit, ..
            } => check_overdraft_limit(*overdraft_limit),
            _ => Ok(()),
        }
    }
}

impl Transfer {
    /// Validates the transfer's fields. The client also does this before sending the transfer.
    pub fn check(&self) -> Result<()> {
        require(!self.id.is_nil(), "a transfer's ID cannot be nil")?;
        require(
            self.debit.0 != 0 && self.credit.0 != 0,
            "an account's ID cannot be 0",
        )?;
        require(
            self.debit != self.credit,
            "the debit and credit accounts must differ",
        )?;
        require(
            (1..=i64::MAX as u64).contains(&self.up_to.unwrap_or(self.amount))
                || self.kind == TransferKind::Note,
            "the amount must be from 1 to 2^63 - 1",
        )?;
        require(
            self.up_to.is_none() || self.amount == 0,
            "a transfer that moves up to an amount has no other amount",
        )?;
        require(
            self.up_to.is_none() && !self.despite_freeze
                || matches!(
                    self.kind,
                    TransferKind::Immediate | TransferKind::Return { .. }
                ),
            "only an immediate transfer or a return can move up to an amount, or pass a freeze",
        )?;
        require(
            self.reference.chars().count() <= MAX_REFERENCE_CHARACTERS,
            "the reference must be at most 35 characters",
        )?;
        require(
            self.attachment.len() <= MAX_ATTACHMENT,
            "the attachment must be at most 4096 bytes",
        )?;
        require(
            self.created_at != Some(0),
            "a transfer's date must be after 1970",
        )?;
        require(
            !self.firm || matches!(self.kind, TransferKind::Hold { .. }),
            "only a hold can be firm",
        )?;
        require(
            !self.firm || self.created_at.is_some(),
            "a firm hold needs a date, from which its deadline runs",
        )?;
        require(
            !self.named_by_date || self.created_at.is_some(),
            "a transfer that is named by its date needs that date",
        )?;
        require(
            !self.funding || self.kind == TransferKind::Immediate,
            "only an immediate transfer can be funding",
        )?;
        let is_code = |c: u8| c.is_ascii_uppercase() || c.is_ascii_digit();
        require(
            self.reason.len() <= MAX_REASON_BYTES && self.reason.bytes().all(is_code),
            "a reason is up to four capital letters or digits, such as AC04",
        )?;
        require(
            self.reason.is_empty()
                || matches!(
                    self.kind,
                    TransferKind::Void { .. } | TransferKind::Return { .. }
                ),
            "only a void or a return can have a reason",
        )?;
        match self.kind {
            TransferKind::Return { original } => {
                require(
                    !original.id.is_nil(),
                    "the original payment's ID cannot be nil",
                )?;
                require(
                    (1..=i64::MAX as u64).contains(&original.amount),
                    "the original payment's amount must be from 1 to 2^63 - 1",
                )
            }
            TransferKind::Immediate => Ok(()),
            // Only the ledger knows whether a longer hold repeats a loaded one.
            TransferKind::Hold { timeout_seconds } => require(
                timeout_seconds > 0,
                "a hold's timeout must be from one second to 30 days",
            ),
            TransferKind::Post { hold_id } | TransferKind::Void { hold_id } => {
                require(!hold_id.is_nil(), "a hold's ID cannot be nil")
            }
            TransferKind::Note => require(self.amount == 0, "a note's amount must be 0"),
            TransferKind::Expire { .. } => require(false, "only the cluster can expire a hold"),
        }
    }
}

/// Checks the number of items in a call.
pub(crate) fn check_count(items: usize) -> Result<()> {
    require(
        (1..=MAX_ITEMS).contains(&items),
        "a call must be about 1 to 10,000 items",
    )
}

/// Validates the transfers of one call.
pub(crate) fn check_transfers(transfers: &[Transfer]) -> Result<()> {
    check_all(transfers, Transfer::check)?;
    require(
        transfers.iter().map(Transfer::size).sum::<usize>() <= MAX_REQUEST_SIZE,
        "one call's transfers may have 1,600,000 bytes, at 125 each plus references and attachments",
    )?;
    require(
        transfers.last().is_some_and(|last| !last.linked),
        "the last transfer cannot be linked",
    )
}

/// Validates items before they are sent, so that one caller's mistake cannot fail a request that is
/// shared with other callers.
pub(crate) fn check_all<T>(items: &[T], check: impl Fn(&T) -> Result<()>) -> Result<()> {
    check_count(items.len())?;
    items
        .iter()
        .enumerate()
        .try_for_each(|(index, item)| match check(item) {
            Err(error) if items.len() > 1 => Err(Error::Invalid(format!("item {index}: {error}"))),
            checked => checked,
        })
}
