//! Records which lines were refused, since no statement shows them.
//!
//! A refused line may since have been paid from another file. If a spreadsheet then rewrites its
//! reference, it has a new derived ID, and would be paid again. No new reference cures a refusal,
//! so a new line is suspect if only its reference differs from a refused one that the file lacks.

use std::collections::{HashMap, HashSet};

use mendlog_client::{Period, Result, Transfer, Uuid};

use super::derived_id::DerivedId;
use super::markers;
use super::records::Fault;
use super::sheet::Lines;
use super::uses::Uses;

/// The IDs of the refused lines that have records, by all that they say but their references.
#[derive(Default)]
pub struct Refused(HashMap<blake3::Hash, HashSet<Uuid>>);

impl Refused {
    /// Reads the records, from `period`, that bear on the lines of `file` which have not been paid.
    pub async fn read(
        uses: &mut Uses,
        lines: &[Transfer],
        name: Option<&str>,
        period: Option<Period>,
    ) -> Result<Self> {
        let mut records = Self::default();
        let Some(name) = name else {
            return Ok(records);
        };
        let unpaid = lines.iter().filter(|it| !uses.is_accepted(it.id));
        let mut unread: HashMap<_, _> = unpaid.map(|it| (likeness(name, it), it.debit)).collect();
        // Each round asks for twice as many records of each likeness as the last.
        let mut slots = 0..1;
        while !unread.is_empty() {
            let ids = |likeness| {
                let id = move |slot| markers::of_refusal(likeness, slot, Uuid::max()).id;
                slots.clone().map(id)
            };
            let wanted = unread
                .iter()
                .flat_map(|(&it, &debit)| ids(it).map(move |id| (debit, id)));
            let found = uses.find_markers(wanted.collect(), period).await?;
            unread.retain(|&likeness, _| {
                let lines = records.0.entry(likeness).or_default();
                lines.extend(ids(likeness).map_while(|it| found.get(&it)?.kind.hold_id()));
                lines.len() == slots.end
            });
            slots = slots.end..2 * slots.end + 1;
        }
        Ok(records)
    }

    /// The lines that have not run, and may be refused ones under rewritten references.
    pub fn revived(
        &self,
        uses: &Uses,
        lines: &Lines<Transfer>,
        name: Option<&str>,
    ) -> Vec<(u64, Fault)> {
        let in_file: HashSet<Uuid> = lines.items.iter().map(|it| it.id).collect();
        let missing = self.0.iter();
        let missing = missing.filter(|(_, ids)| ids.iter().any(|it| !in_file.contains(it)));
        let missing: HashSet<&blake3::Hash> = missing.map(|it| it.0).collect();
        let Some(name) = name.filter(|_| !missing.is_empty()) else {
            return Vec::new();
        };
        let fault = "only its reference differs from a refused line that the file no longer has";
        let lines = lines.items.iter().zip(&lines.numbers);
        lines
            .filter(|(it, _)| uses.of(it.id).is_none() && missing.contains(&likeness(name, it)))
            .map(|(_, &number)| (number, fault.into()))
            .collect()
    }

    /// The record to log before saying that `line`, whose ID is derived, was refused.
    pub fn new_record(&mut self, name: &str, line: &Transfer) -> Option<Transfer> {
        let likeness = likeness(name, line);
        let ids = self.0.entry(likeness).or_default();
        let earlier = ids.len();
        let is_new = ids.insert(line.id);
        is_new.then(|| markers::of_refusal(likeness, earlier, line.id))
    }
}

fn likeness(name: &str, line: &Transfer) -> blake3::Hash {
    DerivedId::first(name, &line.clone().with_reference("")).contents
}
