//! Keeps the reports behind a wait for a log in a note, so that no restart ends the wait (rule 8).
//!
//! A noted report can only add to the logs that a view must keep. So a note that an old disk brings
//! back may cause a wait, but no loss.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::note::Note;
use mendlog_store::{LedgerId, NoteKind};
use mendlog_vsr::{Stalemate, Witness};

use crate::Lane;

/// The wait that this disk remembers.
pub(super) struct WaitNote {
    note: Note,
    contents: Contents,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Contents {
    /// A recovery or a restore ends the waits of the incarnation before it.
    incarnation: u64,
    wait: Option<Stalemate>,
}

impl WaitNote {
    /// Reads the note.
    pub fn open(cx: &Context, ledger: LedgerId) -> Self {
        let (note, found) =
            Note::read::<Contents>(&cx.found_notes, (cx.member, ledger), NoteKind::Wait);
        let is_current =
            |found: &Contents| (cx.founding).is_none_or(|it| it.incarnation == found.incarnation);
        let contents = found.filter(is_current).unwrap_or_default();
        Self { note, contents }
    }

    /// The wait that was last noted, unless a view has ended it.
    pub fn wait(&self) -> Option<&Stalemate> {
        self.contents.wait.as_ref()
    }

    /// Brings the note up to date. Another attempt with the same logs causes no write.
    pub fn poll(&mut self, cx: &mut Context, wait: Option<&Stalemate>) {
        if !logs(self.wait()).eq(logs(wait)) {
            self.contents = Contents {
                incarnation: cx.founding.map_or(0, |it| it.incarnation),
                wait: wait.cloned(),
            };
            self.note.change();
        }
        self.note.poll(cx, Lane::Read, &self.contents);
    }

    /// Handles the result of writing the note.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.note.on_written(cx, result);
    }
}

/// Which log each witness of a wait has reported.
fn logs(wait: Option<&Stalemate>) -> impl Iterator<Item = impl PartialEq + use<>> {
    let log = |it: &Witness| (it.replica, it.report.log_view, it.report.head);
    wait.into_iter().flat_map(|it| &it.witnesses).map(log)
}
