//! Remembers, across restarts, which blocks of this disk may belong to an
//! [unknown log](mendlog_store::UnknownLog). The store sets those aside before it replaces them.

use std::io;

use mendlog_datadir::superblock::{State, UsedBlocks};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::note::Note;
use mendlog_store::{LedgerId, NoteKind, UnknownLog};

use crate::Lane;

/// The extent of the unknown log on this disk, and the note that records it.
pub(super) struct UnknownLogNote {
    log: UnknownLog,
    note: Note,
    /// Whether the note covers all of the unknown log, or could not be written.
    is_noted: bool,
}

impl UnknownLogNote {
    /// Reads the note. If the replica has lost its state, whatever lies beyond its head is unknown too.
    pub fn open(cx: &Context, ledger: LedgerId, found: &State, used: UsedBlocks) -> Self {
        let (mut note, noted) =
            Note::read(&cx.found_notes, (cx.member, ledger), NoteKind::UnknownLog);
        let (mut id, mut start, mut end): (u64, u64, u64) = noted.unwrap_or_default();
        if found.critical.hard_state.lost_state && used.debris_end > found.head.blocks {
            if start >= end {
                start = found.head.blocks;
                id = cx.boot.0;
            } else if cx.founding.is_none() {
                // The superblock has been lost again, so this is another log, with files of its own.
                id = cx.boot.0;
            }
            start = start.min(found.head.blocks);
            end = end.max(used.debris_end);
            note.change();
        }
        let blocks = start..end;
        let log = UnknownLog { id, blocks };
        cx.store.set_unknown_log(log.clone());
        let is_noted = !note.is_pending();
        Self {
            log,
            note,
            is_noted,
        }
    }

    /// Whether a restart would still know of the unknown log, so that the head may move.
    pub fn is_noted(&self) -> bool {
        self.is_noted
    }

    /// Writes the note if that is due. `verified` is how many blocks this replica has found to be the
    /// cluster's, or has replaced, if it has no gap.
    pub fn poll(&mut self, cx: &mut Context, verified: Option<u64>) {
        let blocks = &mut self.log.blocks;
        let file_blocks = u64::from(cx.store.geometry().log_file_blocks);
        if let Some(verified) = verified.filter(|_| !blocks.is_empty())
            && verified >= blocks.end.min(blocks.start + file_blocks)
        {
            blocks.start = verified;
            cx.store.set_unknown_log(self.log.clone());
            self.note.change();
        }
        let contents = (self.log.id, self.log.blocks.start, self.log.blocks.end);
        self.note.poll(cx, Lane::Read, &contents);
    }

    /// Handles the result of writing the note.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.note.on_written(cx, result);
        self.is_noted = true;
    }
}
