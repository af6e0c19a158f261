//! Keeps the lower bound on the time in a [note](mendlog_replica_api::note), so that it outlasts the process.
//!
//! Four replicas that have all restarted, two of them with slow clocks, cannot tell from their
//! clocks how much time has passed, and would expire holds late. A lower bound stays true for ever,
//! so the noted one is still good. If the machine has not rebooted, its [`Uptime`] also shows how
//! much to add. A note that is old, missing or damaged only leaves the bound lower. The result is
//! only this replica's [memory](Clocks::memory), which its peers' clocks must confirm.
//!
//! The note also shows when the cluster last ran, so that a leap or a step of the clocks is still one
//! after a restart.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Instant, Timestamp};
use mendlog_replica_api::config::{TIME_NOTE_PERIOD, TIME_NOTE_PERIOD_WITH_HOLDS};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::note::Note;
use mendlog_replica_api::{Lane, Now, Uptime};
use mendlog_store::NoteKind;

use super::clock::{Clocks, Recalled, advance};

/// The contents of the `time` note.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Contents {
    earliest: Timestamp,
    /// The machine's clock, and what it read when the time was at least `earliest`.
    uptime: Option<(u64, u64)>,
}

/// Reads the `time` note at the start, and keeps it up to date.
pub struct TimeNote {
    note: Note,
    contents: Contents,
    uptime: Option<Uptime>,
    /// When this process last changed the note.
    noted_at: Option<Instant>,
}

impl TimeNote {
    /// Reads the note. Also returns the bound that it gives.
    pub fn open(cx: &Context, uptime: Option<Uptime>) -> (Self, Recalled) {
        let (note, contents) = if cx.founding.is_some() {
            let owner = (cx.member, cx.store.ledger());
            Note::read::<Contents>(&cx.found_notes, owner, NoteKind::Time)
        } else {
            (Note::absent(NoteKind::Time), None)
        };
        let recalled = contents.as_ref();
        // Readings of different clocks say nothing about the time between them.
        let passed = match (recalled.and_then(|it| it.uptime), uptime) {
            (Some((clock, then)), Some(own)) if clock == own.clock => {
                own.at(cx.now).checked_sub(then)
            }
            _ => None,
        };
        let memory = recalled.map(|noted| Now {
            instant: cx.now,
            wall: advance(cx, noted.earliest, passed.unwrap_or(0), u64::saturating_sub),
        });
        let at_most = recalled
            .zip(passed)
            .map(|(noted, passed)| advance(cx, noted.earliest, passed, u64::saturating_add));
        let time_note = Self {
            note,
            contents: contents.unwrap_or_default(),
            uptime,
            noted_at: None,
        };
        let noted = time_note.contents.earliest;
        (
            time_note,
            Recalled {
                noted,
                memory,
                at_most,
                is_alone: cx.peers().is_empty(),
            },
        )
    }

    /// Notes the present bound, if that is due. Call it in every gossip period, but only once the
    /// cluster is cleared to serve. A leap is never noted, or a restart would end its wait.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        clocks: &Clocks,
        logged: Timestamp,
        has_open_holds: bool,
    ) {
        let bound = clocks.accepted_memory(cx, logged);
        let on_disk = self.contents.earliest.max(logged);
        let follows_gap = bound.is_some_and(|it| it - on_disk > TIME_NOTE_PERIOD);
        let period = match has_open_holds {
            true => TIME_NOTE_PERIOD_WITH_HOLDS,
            false => TIME_NOTE_PERIOD,
        };
        let is_due = self.noted_at.is_none_or(|at| cx.now - at >= period);
        if let Some(earliest) = bound.filter(|_| is_due || follows_gap) {
            self.contents = Contents {
                earliest,
                uptime: self.uptime.map(|it| (it.clock, it.at(cx.now))),
            };
            self.noted_at = Some(cx.now);
            self.note.change();
        }
        self.note.poll(cx, Lane::Background, &self.contents);
    }

    /// Handles the result of writing the note.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.note.on_written(cx, result);
    }
}
