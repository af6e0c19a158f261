//! Keeps a [note](mendlog_datadir::note) up to date while the replica runs.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Instant;
use mendlog_datadir::note::{self, Found, Notes, Owner};
use mendlog_store::NoteKind;

use crate::Lane;
use crate::context::Context;
use crate::job::Finished;
use crate::stored_notes::Stored;

/// Keeps one note on the disk up to date.
pub struct Note {
    kind: NoteKind,
    sequence: u64,
    is_dirty: bool,
    is_writing: bool,
    /// Whether the last write failed, with no change since.
    has_failed: bool,
    not_before: Instant,
}

impl Note {
    /// A note that is not on the disk.
    pub fn absent(kind: NoteKind) -> Self {
        Self::resume(kind, Found::default())
    }

    /// A note whose files were found in this condition.
    pub fn resume(kind: NoteKind, found: Found) -> Self {
        Self {
            kind,
            sequence: found.sequence,
            is_dirty: found.needs_writing,
            is_writing: false,
            has_failed: false,
            not_before: Instant(0),
        }
    }

    /// Reads the newest intact copy. If the other differs, the note is due to be written again.
    pub fn read<T: BorshDeserialize>(
        notes: &Notes,
        owner: Owner,
        kind: NoteKind,
    ) -> (Self, Option<T>) {
        let (found, contents) = note::read(notes, owner, kind);
        (Self::resume(kind, found), contents)
    }

    /// The sequence number of the last write that was started, or else of the note that was read.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Gives every later write a higher number than `sequence`.
    pub fn skip_to(&mut self, sequence: u64) {
        self.sequence = self.sequence.max(sequence);
    }

    /// Whether this process keeps notes. A lone replica needs none.
    pub fn are_kept(cx: &Context) -> bool {
        !cx.peers().is_empty()
    }

    /// Records that the contents have changed.
    pub fn change(&mut self) {
        self.is_dirty = true;
        self.has_failed = false;
    }

    /// Whether the contents have changed since the last write began, or that write has failed.
    pub fn is_dirty(&self) -> bool {
        self.is_dirty
    }

    /// Whether the disk has the latest contents.
    pub fn is_flushed(&self) -> bool {
        !self.is_dirty && !self.is_writing
    }

    /// Whether a change is on its way to the disk. It is not once an attempt has failed.
    pub fn is_pending(&self) -> bool {
        (self.is_dirty || self.is_writing) && !self.has_failed
    }

    /// Starts a write of `contents`, if one is due.
    pub fn poll(&mut self, cx: &mut Context, lane: Lane, contents: &impl BorshSerialize) {
        // A plan may be given only this disk, and must learn that its own machine knew it to be old.
        let may_write = cx.may_write || self.kind == NoteKind::Shortfall;
        if !may_write
            || !self.is_dirty
            || self.is_writing
            || self.has_failed && !cx.due(self.not_before)
        {
            return;
        }
        self.is_dirty = false;
        self.is_writing = true;
        self.sequence = self.sequence.saturating_add(1);
        let contents = borsh::to_vec(contents).expect("a note can be encoded");
        let Self { kind, sequence, .. } = *self;
        let owner = (cx.member, cx.store.ledger());
        let new = Stored {
            owner,
            sequence,
            contents,
        };
        let notes = cx.stored_notes.clone();
        cx.run(lane, "write note", move |store| {
            Finished::NoteWritten(kind, notes.write(store.disk(), kind, new))
        });
    }

    /// Handles the result of a write. A failed one is retried after a pause.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.is_writing = false;
        self.has_failed = result.is_err();
        if let Err(error) = result {
            cx.write_failed(&error);
            self.is_dirty = true;
            self.not_before = cx.now + cx.tuning.note_period();
        }
    }
}
