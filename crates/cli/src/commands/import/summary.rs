//! Counts what became of an import's lines, and gives the run its exit code and advice.
//!
//! It reports the ledger's outcomes and decides none. A line is called refused only if its outcome is final,
//! because its sender may then pay it from another file.

use std::fmt;

use mendlog_client::Outcome;
use serde::Serialize;

use crate::error::{Error, Exit, Result};
use crate::once::{Item, WriteResult};
use crate::refusals::VOID_THE_HOLD_FIRST;

/// The results of the lines so far.
#[derive(Default, Serialize)]
pub struct Summary {
    lines: usize,
    accepted: usize,
    accepted_earlier: usize,
    refused: Vec<Unaccepted>,
    /// The lines that this file can still pay.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    undecided: Vec<Unaccepted>,
    #[serde(skip)]
    has_unaccepted_post: bool,
}

#[derive(Serialize)]
struct Unaccepted {
    line: u64,
    id: String,
    #[serde(flatten)]
    result: WriteResult,
}

impl Summary {
    /// Starts on a file with this many lines.
    pub fn new(lines: usize) -> Self {
        Self {
            lines,
            ..Self::default()
        }
    }

    /// Counts the result of the `item` on a `line`. Returns what to say of it, unless it was accepted.
    pub fn add<T: Item>(&mut self, item: &T, line: u64, result: WriteResult) -> Option<String> {
        let outcome = result.outcome;
        if outcome == Outcome::Accepted {
            match result.earlier {
                true => self.accepted_earlier += 1,
                false => self.accepted += 1,
            }
            return None;
        }
        self.has_unaccepted_post |= item.is_post();
        let id = item.id().to_string();
        let remark = match outcome {
            _ if result == WriteResult::HELD_BACK => "undecided: held back".to_owned(),
            Outcome::DuplicateId if T::MOVES_MONEY => format!("conflict: {outcome}: {id}"),
            Outcome::InDoubt => format!("undecided: {outcome}: {id}"),
            _ if !outcome.is_final() => format!("undecided: {outcome}"),
            _ => format!("refused: {}", item.verdict(outcome)),
        };
        let list = match outcome.is_final() {
            true => &mut self.refused,
            false => &mut self.undecided,
        };
        list.push(Unaccepted { line, id, result });
        Some(remark)
    }

    /// Fails unless every line was accepted. `ended` says whether the run reached the end of the file.
    pub fn conclude<T: Item>(&self, ended: Result) -> Result {
        let Some(mut error) = self.worst::<T>(ended) else {
            return Ok(());
        };
        if self.count(Outcome::NotSent) > 0 {
            error = error.help("the lines that were not sent have not been refused, and this file can still pay them: take them out before you pay them in another way");
        }
        if self.has_unaccepted_post {
            error = error.help(format!(
                "a post was not accepted, and {VOID_THE_HOLD_FIRST}"
            ));
        }
        Err(error)
    }

    fn count(&self, outcome: Outcome) -> usize {
        let unaccepted = self.refused.iter().chain(&self.undecided);
        unaccepted.filter(|it| it.result.outcome == outcome).count()
    }

    /// The error for the lines that leave the most in doubt.
    fn worst<T: Item>(&self, ended: Result) -> Option<Error> {
        let lines = self.lines;
        let has_accepted = self.accepted + self.accepted_earlier > 0;
        let about = |outcome, text: &str| {
            let count = self.count(outcome);
            (count > 0).then(|| Error::new(format!("{count} of {lines} lines {text}")))
        };
        if let Some(error) = about(
            Outcome::IdUnverifiable,
            "have IDs that may have been used under older rules, and did not run now",
        ) {
            return Some(error
                .help("do not pay them under new IDs; see \"IDs from before level 6\" in docs/bank-controls.md")
                .exit(Exit::IdConflict));
        }
        if let Some(error) = about(
            Outcome::TooManyUndatedIds,
            "met the limit of undated IDs, and have not used their IDs",
        ) {
            return Some(error
                .help("do not pay them under new IDs: this file can still pay them")
                .help("ask the operator for a higher limit, and run the same command again to finish: no line runs twice")
                .exit(Exit::NoAnswer));
        }
        if let Err(error) = ended {
            // The error's own exit code may say that nothing ran, which is true only of the last request.
            let has_run = has_accepted || self.refused.iter().any(|it| !it.result.earlier);
            let error = match has_run {
                true => error.exit(Exit::NoAnswer),
                false => error,
            };
            return Some(error.help("run the same command again to finish: no line runs twice"));
        }
        if let Some(error) = about(
            Outcome::InDoubt,
            "have IDs that were used before the ID window, and were not sent",
        ) {
            return Some(error
                .help("do not pay them under new IDs, since the ledger could still pay them")
                .help("ask again with their first dates: put those under created_at, and run the file again; `mendlog lookup ID` shows each")
                .help("but give a new ID to a post or void that is meant for a later hold")
                .exit(Exit::NoAnswer));
        }
        let conflicts = about(
            Outcome::DuplicateId,
            "have IDs that belong to different transfers",
        );
        if let Some(error) = conflicts.filter(|_| T::MOVES_MONEY) {
            return Some(error
                .help("those lines did not run, but a transfer that owns such an ID may have moved money")
                .help("before you give a line a new ID, see `mendlog lookup ID`")
                .exit(Exit::IdConflict));
        }
        if let Some(error) = about(
            Outcome::NotSent,
            "were not sent, because their chains have lines that have run before",
        ) {
            return Some(error.exit(Exit::IdConflict));
        }
        if let Some(error) = about(Outcome::TooOld, "are dated outside the ID window") {
            return Some(error
                .help("do not change --created-at or the dates in this file: its other lines have run under those dates")
                .help("those lines did not run now; `mendlog lookup ID --since TIME` shows whether they ran before their dates")
                .help("to pay them, put only those lines in a new file, with today's date, and a new --name or new IDs")
                .exit(Exit::IdConflict));
        }
        let refused = self.refused.len();
        (refused > 0).then(|| {
            Error::new(format!("{refused} of {lines} lines were refused"))
                .help("a refusal is final for its ID: to try those lines again, put only them in a new file, with a new --name or new IDs")
                .exit(match T::MOVES_MONEY && has_accepted {
                    true => Exit::PartlyRefused,
                    false => Exit::Refused,
                })
        })
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "of {} lines: {} accepted, {} accepted earlier, {} refused",
            self.lines,
            self.accepted,
            self.accepted_earlier,
            self.refused.len()
        )?;
        match self.undecided.len() {
            0 => Ok(()),
            undecided => write!(f, ", {undecided} undecided"),
        }
    }
}
