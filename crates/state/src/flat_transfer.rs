//! A transfer in the form from which it is encoded for the API, in less than half of a
//! [`Transfer`]'s memory.

use mendlog_ledger::{AccountId, Reason, Transfer, TransferId, TransferKind};

/// The API's `TransferKind`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ApiKind {
    Immediate = 0,
    Hold = 1,
    Post = 2,
    Void = 3,
    Expire = 4,
    Return = 5,
    Note = 6,
}

/// The fields of the API's `Transfer`, apart from its reference, its original and its attachment.
/// A field that is unset is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FlatTransfer {
    // The IDs are bytes because a `u128` would pad the struct to a multiple of 16.
    id: [u8; 16],
    hold: [u8; 16],
    pub debit: AccountId,
    pub credit: AccountId,
    pub amount: u64,
    pub created_at: u64,
    pub timeout_seconds: u32,
    reason: Reason,
    pub kind: ApiKind,
    flags: u8,
}

impl FlatTransfer {
    pub const LINKED: u8 = 1;
    pub const NAMED_BY_DATE: u8 = 2;
    pub const ID_CHECKED: u8 = 4;
    pub const FIRM: u8 = 8;
    pub const FUNDING: u8 = 16;

    #[inline(always)]
    pub fn id(&self) -> TransferId {
        TransferId(u128::from_be_bytes(self.id))
    }

    /// The hold that the transfer closes, or nil.
    #[inline(always)]
    pub fn hold(&self) -> TransferId {
        TransferId(u128::from_be_bytes(self.hold))
    }

    #[inline(always)]
    pub fn reason(&self) -> &str {
        if self.reason == Reason::NONE {
            ""
        } else {
            self.reason.as_str()
        }
    }

    #[inline(always)]
    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }
}

impl From<&Transfer> for FlatTransfer {
    #[inline(always)]
    fn from(transfer: &Transfer) -> Self {
        let kind = &transfer.kind;
        let flag = |is_set: bool, flag: u8| u8::from(is_set) * flag;
        Self {
            id: transfer.id.0.to_be_bytes(),
            hold: kind.closes().map_or(0, |hold| hold.0).to_be_bytes(),
            debit: transfer.debit,
            credit: transfer.credit,
            amount: transfer.amount,
            created_at: transfer.created_at.map_or(0, |date| date.0),
            timeout_seconds: kind.timeout_seconds().unwrap_or(0),
            reason: kind.reason(),
            kind: match kind {
                TransferKind::Immediate | TransferKind::Funding => ApiKind::Immediate,
                TransferKind::Hold { .. } | TransferKind::FirmHold { .. } => ApiKind::Hold,
                TransferKind::Post { .. } => ApiKind::Post,
                TransferKind::Void { .. } => ApiKind::Void,
                TransferKind::Expire { .. } => ApiKind::Expire,
                TransferKind::Return { .. } => ApiKind::Return,
                TransferKind::Note => ApiKind::Note,
            },
            flags: flag(transfer.linked, Self::LINKED)
                | flag(transfer.named_by_date, Self::NAMED_BY_DATE)
                | flag(transfer.id_checked, Self::ID_CHECKED)
                | flag(kind.is_firm(), Self::FIRM)
                | flag(matches!(kind, TransferKind::Funding), Self::FUNDING),
        }
    }
}
