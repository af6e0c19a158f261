//! Compares a file with what earlier runs did under its IDs, before anything is sent.
//!
//! A derived ID leaves out the line's date and its chain, and tells identical lines apart only by
//! their order. So an edit can give a line the ID, and so the outcome, of another. The derivation
//! cannot change, because files that have been imported would then be paid again. Instead, this
//! module refuses a file if it cannot tell which of its lines have run.

use std::collections::HashMap;

use mendlog_client::{Client, Entry, Outcome, Transfer, Uuid};

use super::LINES_PER_REQUEST;
use super::sheet::{DerivedId, Fault, Lines, report};
use crate::error::Result;
use crate::output;

/// What became of an ID in an earlier run.
#[derive(Clone, Copy)]
struct Use {
    accepted: bool,
    linked: bool,
    /// The transfer's date, or the entry's time if it had none.
    date: u64,
}

/// The earlier uses of IDs.
#[derive(Default)]
struct Uses(HashMap<Uuid, Use>);

impl Uses {
    async fn look_up(&mut self, client: &Client, transfers: &[Transfer]) -> Result {
        for transfers in transfers.chunks(LINES_PER_REQUEST) {
            for entry in client.earlier_uses(transfers).await?.entries {
                self.add(&entry);
            }
        }
        Ok(())
    }

    /// Records an entry. Of several with one ID, the first that was accepted counts.
    fn add(&mut self, entry: &Entry) {
        let Some(transfer) = entry.transfer() else {
            return;
        };
        let found = Use {
            accepted: entry.outcome == Some(Outcome::Accepted),
            linked: transfer.linked,
            date: transfer.created_at.unwrap_or(entry.time),
        };
        let known = self.0.entry(transfer.id).or_insert(found);
        if found.accepted && !known.accepted {
            *known = found;
        }
    }

    fn of(&self, id: Uuid) -> Option<Use> {
        self.0.get(&id).copied()
    }
}

/// A file of transfers, with what the checks need to know about each line.
pub struct Comparison<'a> {
    /// The lines, with the date of `--created-at` filled in.
    pub lines: &'a Lines<Transfer>,
    /// How each line's ID was derived, unless the line gives it.
    pub derived: &'a [Option<DerivedId>],
    /// Whether each line gives its own date.
    pub has_own_date: &'a [bool],
}

impl Comparison<'_> {
    /// Fails if running the file could pay a line twice, or report another line's outcome for it.
    pub async fn check(&self, client: &Client) -> Result {
        let is_plain = |(transfer, derived): (&Transfer, &Option<DerivedId>)| {
            derived.is_none() && transfer.created_at.is_none()
        };
        if self.lines.items.iter().zip(self.derived).all(is_plain) {
            return Ok(());
        }
        let mut uses = Uses::default();
        uses.look_up(client, &self.lines.items).await?;
        let redated = self.redated(&uses);
        if !redated.is_empty() {
            return Err(report(&redated)
                .help("a later date can hide earlier runs and pay lines twice, so keep --created-at and the created_at column as they were")
                .help("to pay a line that is new or was refused, put only that line in a new file, under a new --name or with a new id"));
        }
        let mixed = self.mixed_chains(&uses);
        if !mixed.is_empty() {
            return Err(report(&mixed)
                .help("identical lines are told apart only by their order, so put the file back as it was")
                .help("to pay a chain that is new or was refused, put only that chain in a new file, under a new --name"));
        }
        let thinned = self.thinned_repeats(client, &mut uses).await?;
        if !thinned.is_empty() {
            return Err(report(&thinned)
                .help("none of the lines that say the same is still to run, so take them all out of the file, with their chains")
                .help("a line that you have corrected is a new line, and can stay"));
        }
        Ok(())
    }

    /// The lines that ran under another date. A later date would keep the search for the other
    /// lines from going back far enough. A line with a derived ID and a date of its own may also be
    /// a new payment that differs from an earlier one only in that date.
    fn redated(&self, uses: &Uses) -> Vec<(u64, Fault)> {
        let fault = |(index, transfer): (usize, &Transfer)| {
            let first = uses.of(transfer.id)?.date;
            let date = transfer.created_at?;
            let must_match = self.derived[index].is_some() && self.has_own_date[index];
            (date > first || (must_match && date != first)).then(|| {
                let fault = format!("it has run with the date {}", output::time(first));
                (self.lines.numbers[index], fault)
            })
        };
        self.lines
            .items
            .iter()
            .enumerate()
            .filter_map(fault)
            .collect()
    }

    /// The chains whose lines did not all fare alike, or were linked differently when they ran. Such
    /// a chain has taken the derived ID of a line from another chain. Sending it would use up the IDs
    /// of its new lines for nothing, or run them outside their chain under the other line's new ID.
    fn mixed_chains(&self, uses: &Uses) -> Vec<(u64, Fault)> {
        let fate = |transfer: &Transfer| uses.of(transfer.id).map(|it| it.accepted);
        let mut faults = Vec::new();
        let mut start = 0;
        for chain in self.lines.items.split_inclusive(|it| !it.linked) {
            let derived = &self.derived[start..][..chain.len()];
            let is_mixed = derived.iter().any(Option::is_some)
                && chain.iter().any(|it| fate(it) != fate(&chain[0]));
            let is_relinked = chain.iter().zip(derived).any(|(line, derived)| {
                derived.is_some() && uses.of(line.id).is_some_and(|it| it.linked != line.linked)
            });
            if is_mixed || is_relinked {
                let fault = "its chain has a line that has run as part of another chain";
                faults.push((self.lines.numbers[start], fault.to_owned()));
            }
            start += chain.len();
        }
        faults
    }

    /// The lines that had more identical lines in an earlier run, of which some were accepted and
    /// some refused. Nothing says which ones are left.
    async fn thinned_repeats(&self, client: &Client, uses: &mut Uses) -> Result<Vec<(u64, Fault)>> {
        let mut last_of = HashMap::new();
        for (index, derived) in self.derived.iter().enumerate() {
            last_of.extend(derived.map(|derived| (derived.contents, (index, derived))));
        }
        let mut groups: Vec<(usize, DerivedId)> = last_of.into_values().collect();
        groups.sort_unstable_by_key(|&(index, _)| index);

        // Lines run in order, so look further only where the last ID that was tried has been used.
        let mut growing = groups.clone();
        let mut step = 1;
        while !growing.is_empty() {
            growing.retain(|(_, last)| uses.of(last.id()).is_some());
            let mut further = Vec::new();
            for (index, last) in &mut growing {
                for _ in 0..step {
                    last.repeat += 1;
                    further.push(Transfer {
                        id: last.id(),
                        ..self.lines.items[*index].clone()
                    });
                }
            }
            uses.look_up(client, &further).await?;
            step *= 2;
        }

        let fault = |(index, last): (usize, DerivedId)| {
            let ran = (1..).map_while(|repeat| uses.of(DerivedId { repeat, ..last }.id()));
            let (accepted, refused): (Vec<Use>, Vec<Use>) = ran.partition(|it| it.accepted);
            let (accepted, refused) = (accepted.len() as u64, refused.len() as u64);
            (accepted > 0 && refused > 0 && accepted + refused > last.repeat).then(|| {
                let fault = format!(
                    "of the lines that said the same, {accepted} were accepted and {refused} refused, and it could be either"
                );
                (self.lines.numbers[index], fault)
            })
        };
        Ok(groups.into_iter().filter_map(fault).collect())
    }
}
