//! Ordinary transfers in the form from which leaves and feeds are encoded, which takes a third of
//! an [`Entry`]'s memory.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    AccountId, Caller, Operation, Outcome, PreparedKind as Kind, PreparedTransfer, Reason,
    Reference, RequestId, Transfer, TransferId, TransferKind,
};

use crate::Entry;
use crate::applied_batch::EntryView;

/// The entry of a transfer that is no note or return, is not loaded, and has no author, annex or terms.
#[derive(Clone, Copy)]
pub(crate) struct PlainEntry<'a> {
    pub position: Position,
    pub time: Timestamp,
    pub request: Option<RequestId>,
    pub outcome: Outcome,
    pub transfer: &'a FlatTransfer,
    pub reference: &'a [u8],
}

/// Takes entries, each in the quickest form that can hold it.
pub(crate) trait EntrySink {
    fn plain(&mut self, entry: PlainEntry);

    /// Takes any entry, which may also be a plain one.
    fn other(&mut self, entry: Entry);

    /// Takes an entry that has been decoded from the log.
    #[inline]
    fn whole(&mut self, entry: Entry) {
        match &entry.result {
            Some((Operation::Transfer(transfer), outcome))
                if is_plain(&transfer.kind)
                    && transfer.terms == mendlog_ledger::Terms::NONE
                    && !transfer.loaded
                    && entry.author.is_none()
                    && entry.annex.bytes() == 0 =>
            {
                self.plain(PlainEntry {
                    position: entry.position,
                    time: entry.time,
                    request: entry.request,
                    outcome: *outcome,
                    transfer: &transfer.into(),
                    reference: transfer.reference.as_str().as_bytes(),
                });
            }
            _ => self.other(entry),
        }
    }

    /// Takes an entry of an applied batch.
    #[inline(always)]
    fn applied(&mut self, entry: EntryView) {
        match entry {
            EntryView::Transfer(view) => {
                self.plain(PlainEntry {
                    position: view.position,
                    time: view.time,
                    request: view.request.copied(),
                    outcome: view.outcome,
                    transfer: &FlatTransfer::of_plain(view.transfer),
                    reference: view.reference,
                });
            }
            EntryView::Other(entry, _) => self.other(entry),
        }
    }
}

impl EntrySink for Vec<Entry> {
    fn plain(&mut self, entry: PlainEntry) {
        self.push(entry.to_entry());
    }

    fn other(&mut self, entry: Entry) {
        self.push(entry);
    }
}

#[cfg(test)]
impl EntryView<'_> {
    /// Returns the entry as queries do.
    pub fn into_entry(self) -> Entry {
        let mut entries = Vec::new();
        entries.applied(self);
        entries.remove(0)
    }
}

#[inline(always)]
fn is_plain(kind: &TransferKind) -> bool {
    !matches!(kind, TransferKind::Note | TransferKind::Return { .. })
}

impl PlainEntry<'_> {
    /// Who sent the entry, or `None` if the cluster wrote it.
    #[inline(always)]
    pub fn sender(&self) -> Option<Caller> {
        self.request.map(|request| request.caller)
    }

    /// Returns the entry as queries do.
    pub fn to_entry(self) -> Entry {
        let flat = self.transfer;
        let hold = flat.hold();
        let reason = flat.reason;
        let timeout_seconds = flat.timeout_seconds;
        let reference = str::from_utf8(self.reference).ok().and_then(Reference::new);
        let transfer = Transfer {
            id: flat.id(),
            kind: match flat.kind {
                ApiKind::Immediate if flat.has(FlatTransfer::FUNDING) => TransferKind::Funding,
                ApiKind::Immediate => TransferKind::Immediate,
                ApiKind::Hold if flat.has(FlatTransfer::FIRM) => {
                    TransferKind::FirmHold { timeout_seconds }
                }
                ApiKind::Hold => TransferKind::Hold { timeout_seconds },
                ApiKind::Post => TransferKind::Post { hold },
                ApiKind::Void => TransferKind::Void { hold, reason },
                ApiKind::Expire => TransferKind::Expire { hold },
                ApiKind::Return | ApiKind::Note => unreachable!("such an entry is not plain"),
            },
            debit: flat.debit,
            credit: flat.credit,
            amount: flat.amount,
            linked: flat.has(FlatTransfer::LINKED),
            reference: reference.expect("it came from a reference"),
            created_at: (flat.created_at != 0).then_some(Timestamp(flat.created_at)),
            named_by_date: flat.has(FlatTransfer::NAMED_BY_DATE),
            id_checked: flat.has(FlatTransfer::ID_CHECKED),
            terms: mendlog_ledger::Terms::NONE,
            loaded: false,
        };
        Entry {
            position: self.position,
            time: self.time,
            request: self.request,
            result: Some((Operation::Transfer(transfer), self.outcome)),
            author: None,
            annex: Default::default(),
        }
    }
}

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

    /// Flattens a transfer that is no note or return.
    #[inline(always)]
    fn of_plain(transfer: &PreparedTransfer) -> Self {
        let kind = transfer.kind();
        let flag = |is_set: bool, flag: u8| u8::from(is_set) * flag;
        Self {
            id: transfer.id.0.to_be_bytes(),
            hold: transfer.closed_hold().0.to_be_bytes(),
            debit: transfer.debit,
            credit: transfer.credit,
            amount: transfer.amount,
            created_at: transfer.created_at().map_or(0, |date| date.0),
            timeout_seconds: transfer.timeout_seconds(),
            reason: transfer.void_reason(),
            kind: match kind {
                Kind::Immediate | Kind::Funding => ApiKind::Immediate,
                Kind::Hold | Kind::FirmHold => ApiKind::Hold,
                Kind::Post => ApiKind::Post,
                Kind::Void => ApiKind::Void,
                Kind::Expire => ApiKind::Expire,
                Kind::Return => ApiKind::Return,
                Kind::Note => ApiKind::Note,
            },
            flags: flag(transfer.linked, Self::LINKED)
                | flag(transfer.named_by_date(), Self::NAMED_BY_DATE)
                | flag(transfer.id_checked(), Self::ID_CHECKED)
                | flag(kind == Kind::FirmHold, Self::FIRM)
                | flag(kind == Kind::Funding, Self::FUNDING),
        }
    }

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
