//! Keeps the division of a tight ID window in a [note](mendlog_replica_api::note), so that it outlasts a restart
//! of the whole cluster. Each new division would leave the busiest bank less room.
//!
//! A division from an earlier flood would be worse than a new one. So the note says at which
//! position the division was still in use, and it counts only while the log is near that position.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Position;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Division;
use mendlog_replica_api::note::Note;
use mendlog_state::StateMachine;
use mendlog_store::NoteKind;

use super::IdSpace;
use crate::Lane;

/// The contents of the `division` note.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Contents {
    position: u64,
    division: Division,
}

impl Contents {
    /// For how many more entries the note counts.
    fn reach(&self) -> u64 {
        self.division.free / 4
    }
}

/// Reads the `division` note at the start, and keeps it up to date.
pub(crate) struct DivisionNote {
    note: Note,
    contents: Contents,
    /// What the note held at the start, until the log has left it behind.
    recalled: Option<Contents>,
}

impl DivisionNote {
    /// Reads the note.
    pub fn open(cx: &Context) -> Self {
        let (note, recalled) = if cx.founding.is_some() {
            let owner = (cx.member, cx.store.ledger());
            Note::read::<Contents>(&cx.found_notes, owner, NoteKind::Division)
        } else {
            (Note::absent(NoteKind::Division), None)
        };
        Self {
            note,
            contents: recalled.clone().unwrap_or_default(),
            recalled,
        }
    }

    /// Takes the noted division if it is still good, and notes the one in use. Call it only once
    /// this replica knows the cluster's `commit` point.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        state_machine: &StateMachine,
        id_space: &mut IdSpace,
        applied: Position,
        commit: Position,
    ) {
        self.recalled
            .take_if(|it| commit.0.abs_diff(it.position) > it.reach());
        if let Some(recalled) = &self.recalled {
            // The window is still being replayed, and any division of it is provisional.
            if applied.0 < recalled.position.min(commit.0) {
                return;
            }
            let entries = state_machine.window_use().entries;
            id_space.adopt(state_machine, cx, entries, recalled.division.clone());
        }
        let division = id_space.division();
        let has_aged = applied.0.abs_diff(self.contents.position) > self.contents.reach() / 8;
        if !division.by_bank.is_empty() && (*division != self.contents.division || has_aged) {
            self.contents = Contents {
                position: applied.0,
                division: division.clone(),
            };
            self.note.change();
        }
        self.note.poll(cx, Lane::Background, &self.contents);
    }

    /// Handles the result of writing the note.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.note.on_written(cx, result);
    }
}
