//! How much memory the answer to a query can take, and how much it took.
//!
//! The server reserves the first from the caller's memory quota before a read starts. Both matches list
//! every variant, so that a new kind of read must say what it costs.

use mendlog_ledger::{
    AccountState, BankState, Caller, MAX_ATTACHMENT, MAX_PROPOSALS, PlacedHold, Proposal,
};

use crate::entry::{MAX_ANNEX_OVERHEAD, MAX_REFERENCE_BYTES};
use crate::feed_pages::{annex_bytes, most_page_annex_bytes};
use crate::state_machine::attachments::ANSWER_ATTACHMENT_BYTES;
use crate::{BankLimits, Entry, Found, HoldStatus, Query};

/// The most memory that a proof takes, with its signatures and a leaf that has no annex.
const PROOF_BYTES: usize = 4096;
/// The room for one bank's limits, or for its positions and debts in a few currencies.
const BANK_BYTES: usize = 512;
/// How many banks an answer that lists them all is taken to have.
const LISTED_BANKS: usize = 1000;

/// The most memory that a read takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadSize {
    /// The bytes of the query and of its answer, if no entry has an attachment or a long reference.
    pub bare: usize,
    /// The bytes that those can add.
    pub annexes: usize,
}

impl ReadSize {
    fn bare(bytes: usize) -> Self {
        Self {
            bare: bytes,
            annexes: 0,
        }
    }

    /// A look-up or a statement of `count` items, each of which takes `size` bytes and has an entry.
    fn of_entries(count: usize, size: usize) -> Self {
        let attachments = (count * MAX_ATTACHMENT).min(ANSWER_ATTACHMENT_BYTES);
        Self {
            bare: count * size,
            annexes: count * MAX_ANNEX_OVERHEAD + attachments,
        }
    }
}

impl Query {
    /// The most memory that this read takes when `caller` makes it.
    ///
    /// A query cannot tell how many senders have used one ID, nor how many banks and currencies the
    /// ledger has. So compare this with [`Found::bytes`] before keeping an answer.
    pub fn size(&self, caller: Caller) -> ReadSize {
        const ENTRY: usize = size_of::<Entry>();
        match self {
            Self::Accounts(ids) => ReadSize::bare(ids.len() * size_of::<AccountState>()),
            Self::AccountList { limit, .. } => ReadSize::bare(limit * size_of::<AccountState>()),
            Self::Transfers(ids)
            | Self::TransfersFrom(_, ids)
            | Self::TransfersOrKept { ids, .. }
            | Self::TransfersDuring { ids, .. } => ReadSize::of_entries(ids.len(), ENTRY),
            Self::RepeatedIds(ids) => ReadSize::bare(2 * size_of_val(&ids[..])),
            Self::FirstOutcomes(question) => {
                ReadSize::bare(question.request.size() + self.items() * ENTRY)
            }
            Self::Statement { limit, .. } | Self::StatementDuring { limit, .. } => {
                ReadSize::of_entries(*limit, ENTRY + size_of::<i64>())
            }
            // Each hold has a reference of its own, besides its closing entry's.
            Self::Holds(positions) => ReadSize::of_entries(
                positions.len(),
                size_of::<HoldStatus>() + MAX_REFERENCE_BYTES,
            ),
            Self::OpenHolds { limit, .. } | Self::IncomingHolds { limit, .. } => {
                ReadSize::bare(limit * size_of::<PlacedHold>())
            }
            Self::Log { limit, .. } => ReadSize {
                bare: limit * ENTRY,
                annexes: most_page_annex_bytes(caller, *limit),
            },
            Self::SearchLog(search) => ReadSize::of_entries(search.limit, ENTRY),
            Self::Returns { limit, .. } => ReadSize::of_entries(*limit, ENTRY),
            Self::Limits(None) | Self::Positions(None) | Self::Cycle { bank: None, .. }
                if caller == Caller::Operator =>
            {
                ReadSize::bare(LISTED_BANKS * BANK_BYTES)
            }
            Self::Limits(_) | Self::Positions(_) | Self::Cycle { .. } => ReadSize::bare(BANK_BYTES),
            Self::Approvals => ReadSize::bare(MAX_PROPOSALS * size_of::<Proposal>()),
            // The leaf has the annex too.
            Self::Receipt { .. } => ReadSize::of_entries(2, PROOF_BYTES / 2),
            Self::Consistency { .. } => ReadSize::bare(PROOF_BYTES),
            Self::PositionAt(_) | Self::FeedRange { .. } | Self::Returnable(_) | Self::Restores => {
                ReadSize::bare(0)
            }
        }
    }
}

impl Found {
    /// About how many bytes of memory it takes, outside itself.
    pub fn bytes(&self) -> usize {
        let of_entries = |entries: &[Entry]| size_of_val(entries) + annex_bytes(entries);
        match self {
            Self::Accounts(states) => size_of_val(&states[..]),
            Self::Transfers(entries, _)
            | Self::TransfersOrKept(entries, ..)
            | Self::Log { entries, .. }
            | Self::Searched { entries, .. }
            | Self::Returns(_, entries) => of_entries(entries),
            Self::RepeatedIds(ids) => size_of_val(&ids[..]),
            Self::FirstOutcomes { repeats, .. } => size_of_val(&repeats[..]),
            Self::Statement(_, entries, balances) => {
                of_entries(entries) + size_of_val(&balances[..])
            }
            Self::Holds(holds) => {
                let outside =
                    |it: &HoldStatus| it.reference.len() + annex_bytes(it.closed_by.as_slice());
                size_of_val(&holds[..]) + holds.iter().map(outside).sum::<usize>()
            }
            Self::OpenHolds(holds) => size_of_val(&holds[..]),
            Self::Limits(banks) => banks.len() * size_of::<BankLimits>(),
            Self::Positions(_, banks) => {
                let outside =
                    |it: &BankState| size_of_val(&it.positions[..]) + size_of_val(&it.debts[..]);
                size_of_val(&banks[..]) + banks.iter().map(outside).sum::<usize>()
            }
            Self::Cycle(cycle) => cycle.as_ref().map_or(0, |it| size_of_val(&it.totals[..])),
            Self::Approvals(..) => MAX_PROPOSALS * size_of::<Proposal>(),
            Self::Receipt(found) => PROOF_BYTES + 2 * found.0.annex.bytes(),
            Self::Consistency(_) => PROOF_BYTES,
            Self::TooMany
            | Self::NoAccount
            | Self::Position(_)
            | Self::Range { .. }
            | Self::NotFinal(_)
            | Self::Returnable(_)
            | Self::Restores(_)
            | Self::NoProof(_) => 0,
        }
    }
}
