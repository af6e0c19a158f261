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

/// The most attachments in the answer to a look-up or in a page of a statement. They take at most
/// 1 MiB, which keeps the longest answer under gRPC's usual limit.
pub(crate) const MAX_ANSWER_ATTACHMENTS: usize = 256;

impl Found {
    /// The entries of a look-up or a statement that have attachments, whether left out or not.
    fn attached_entries(&mut self) -> Vec<&mut Entry> {
        match self {
            Self::Transfers(entries, _)
            | Self::TransfersOrKept(entries, ..)
            | Self::Statement(_, entries, _) => attached(entries).collect(),
            Self::Holds(holds) => {
                attached(holds.iter_mut().flat_map(|it| &mut it.closed_by)).collect()
            }
            _ => Vec::new(),
        }
    }
}

/// Those of `entries` that have attachments, whether left out or not.
pub(crate) fn attached<'a>(
    entries: impl IntoIterator<Item = &'a mut Entry>,
) -> impl Iterator<Item = &'a mut Entry> {
    let entries = entries.into_iter();
    entries.filter(|it| it.annex.omitted() + it.attachment().len() > 0)
}

impl StateMachine {
    /// Completes an answer: its first [`MAX_ANSWER_ATTACHMENTS`] attachments are read, and any
    /// others are left out.
    pub(crate) fn answer(&self, position: Position, mut found: Found) -> Result<Answer, Damage> {
        let mut entries = found.attached_entries();
        let rest = entries.split_off(entries.len().min(MAX_ANSWER_ATTACHMENTS));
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
