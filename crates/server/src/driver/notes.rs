//! Turns the replica's notes into log lines: none in good health, and not too many in bad.

use std::mem::{Discriminant, discriminant};
use std::time::{Duration, Instant};

use mendlog_replica::Note;

use crate::muffler::Muffler;

pub struct Notes(Muffler<Discriminant<Note>>);

impl Default for Notes {
    fn default() -> Self {
        Self(Muffler::new(20, Duration::from_secs(1)))
    }
}

impl Notes {
    pub fn log(&mut self, note: &Note) {
        let Some(skipped) = self.0.admit(discriminant(note), Instant::now()) else { return };
        let event = &name(note);
        match note {
            Note::Checkpointed(_) => tracing::debug!(event, skipped, "{note}"),
            Note::Lost(_) | Note::Diverged(_) | Note::DivergedPeer { .. } | Note::Stopped(_) => {
                tracing::error!(event, skipped, "{note}")
            }
            _ if note.is_warning() => tracing::warn!(event, reason = note.reason(), skipped, "{note}"),
            _ => tracing::info!(event, skipped, "{note}"),
        }
    }
}

/// The variant's name, for programs that read the log.
fn name(note: &Note) -> String {
    format!("{note:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}
