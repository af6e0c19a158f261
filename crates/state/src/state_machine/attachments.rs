//! Chooses the attachments that an answer has.
//!
//! An entry is first read from its own block alone, with only the size of its attachment. A query
//! reads many entries that it then drops, and any bank can send another 4 KiB with each payment. So
//! attachments are read last, and only as many as keep the answer small.

use std::cell::RefCell;

use mendlog_base::Position;
use mendlog_store::Damage;

use crate::reader::Caching;
use crate::{Answer, Entry, Found, StateMachine};

/// The most bytes of attachments in the answer to a look-up or in a page of a statement. This keeps
/// an answer of 10,000 entries under gRPC's usual limit.
pub(crate) const ANSWER_ATTACHMENT_BYTES: usize = 1 << 20;

impl Found {
    /// The entries of a look-up or a statement that have attachments, whether left out or not.
    fn attached_entries(&mut self) -> Vec<&mut Entry> {
        match self {
            Self::Transfers(entries, _)
            | Self::TransfersOrKept(entries, ..)
            | Self::Returns(_, entries)
            | Self::Searched { entries, .. }
            | Self::Statement(_, entries, _) => attached(entries).collect(),
            Self::Holds(holds) => {
                attached(holds.iter_mut().flat_map(|it| &mut it.closed_by)).collect()
            }
            Self::Accounts(_)
            | Self::FirstOutcomes { .. }
            | Self::RepeatedIds(_)
            | Self::TooMany
            | Self::NoAccount
            | Self::OpenHolds(_)
            | Self::Position(_)
            | Self::Range { .. }
            | Self::NotFinal(_)
            | Self::Log { .. }
            | Self::Limits(_)
            | Self::Positions(..)
            | Self::Cycle(_)
            | Self::Returnable(_)
            | Self::Approvals(..)
            | Self::Restores(_)
            | Self::Receipt(_)
            | Self::Consistency(_)
            | Self::NoProof(_) => Vec::new(),
        }
    }
}

/// Those of `entries` that have attachments, whether left out or not.
pub(crate) fn attached<'a>(
    entries: impl IntoIterator<Item = &'a mut Entry>,
) -> impl Iterator<Item = &'a mut Entry> {
    let entries = entries.into_iter();
    entries.filter(|it| attachment_size(it) > 0)
}

/// Takes the size of an entry's attachment from `room`, and returns whether it fitted. Once one has
/// not, no other does.
pub(crate) fn take_room(room: &mut usize, entry: &Entry) -> bool {
    let left = room.checked_sub(attachment_size(entry));
    *room = left.unwrap_or(0);
    left.is_some()
}

impl StateMachine {
    /// Completes an answer: its first [`ANSWER_ATTACHMENT_BYTES`] of attachments are read, and any
    /// others are left out.
    pub(crate) fn answer(&self, position: Position, mut found: Found) -> Result<Answer, Damage> {
        let mut entries = found.attached_entries();
        let mut room = ANSWER_ATTACHMENT_BYTES;
        let fitting = entries
            .iter()
            .take_while(|it| take_room(&mut room, it))
            .count();
        let rest = entries.split_off(fitting);
        rest.into_iter().for_each(Entry::omit_attachment);
        self.attach(position, entries)?;
        Ok(Answer { position, found })
    }

    /// Reads the attachments that are left out of `entries`, of which none is after `position`.
    pub(crate) fn attach(
        &self,
        position: Position,
        entries: Vec<&mut Entry>,
    ) -> Result<(), Damage> {
        if entries.is_empty() {
            return Ok(());
        }
        let entries = RefCell::new(entries);
        self.read(position, |reader| {
            let mut entries = entries.borrow_mut();
            reader.attach(entries.iter_mut().map(|it| &mut **it), Caching::PageCache)
        })
    }
}

fn attachment_size(entry: &Entry) -> usize {
    entry.annex.omitted() + entry.attachment().len()
}
