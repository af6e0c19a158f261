//! Records how many identical lines a run means to send, in case it does not finish.
//!
//! Identical lines are told apart only by their order. If the paid ones are taken out of a file whose
//! run was killed, the unsent ones inherit their IDs, and would be reported as paid. Likewise, a restore
//! keeps only the refused lines, and if those are taken out the others would be reported as refused.

use std::collections::HashMap;

use mendlog_client::{Period, Result, Transfer};

use super::derived_id::DerivedId;
use super::markers;
use super::records::Fault;
use super::sheet::Lines;
use super::uses::Uses;

/// A file's groups of identical lines, apart from lines that are single and new.
pub struct Repeats(Vec<Group>);

struct Group {
    /// The index of the group's last line.
    index: usize,
    /// That line's ID, whose `repeat` is the group's size.
    last: DerivedId,
    /// How many such lines have run, or 0 if none of the file's own has.
    ran: u64,
    /// The most that an earlier run has recorded.
    planned: u64,
    /// How many records there are. Each has a higher count than the one before.
    records: u64,
}

/// The index and the ID of the last line in each group of identical lines, in the file's order.
pub fn groups(derived: &[Option<DerivedId>]) -> Vec<(usize, DerivedId)> {
    let mut last_of = HashMap::new();
    for (index, derived) in derived.iter().enumerate() {
        last_of.extend(derived.map(|derived| (derived.contents, (index, derived))));
    }
    let mut groups: Vec<(usize, DerivedId)> = last_of.into_values().collect();
    groups.sort_unstable_by_key(|&(index, _)| index);
    groups
}

impl Repeats {
    /// Reads what earlier runs recorded. `uses` must already have every line of each group that ran.
    pub async fn read(
        uses: &mut Uses,
        lines: &[Transfer],
        derived: &[Option<DerivedId>],
        period: Option<Period>,
    ) -> Result<Self> {
        let group = |(index, last): (usize, DerivedId)| {
            let has_run = |&repeat: &u64| uses.of(DerivedId { repeat, ..last }.id()).is_some();
            let mut ran = (1..=last.repeat).filter(has_run).count();
            if has_run(&last.repeat) {
                ran += (last.repeat + 1..).take_while(has_run).count();
            }
            Group {
                index,
                last,
                ran: ran as u64,
                planned: 0,
                records: 0,
            }
        };
        let all = groups(derived).into_iter().map(group);
        let mut all: Vec<Group> = all.filter(|it| it.ran > 0 || it.last.repeat > 1).collect();

        // A name that has never run has no records.
        let may_have_records = |group: &&mut Group| group.ran > 0 || period.is_some();
        let mut unread: Vec<&mut Group> = all.iter_mut().filter(may_have_records).collect();
        while !unread.is_empty() {
            let wanted = unread
                .iter()
                .map(|it| (lines[it.index].debit, it.next_record().id));
            let found = uses.find_markers(wanted.collect(), period).await?;
            unread.retain_mut(|group| {
                let Some(record) = found.get(&group.next_record().id) else {
                    return false;
                };
                group.planned = group.planned.max(record.amount);
                group.records += 1;
                true
            });
        }
        Ok(Self(all))
    }

    /// The groups that have shrunk since a run sent only some of their lines.
    pub fn thinned(&self, lines: &Lines<Transfer>) -> Vec<(u64, Fault)> {
        let is_thinned = |it: &&Group| it.ran > 0 && it.planned > it.ran.max(it.last.repeat);
        let fault = |it: &Group| {
            let fault = format!(
                "a run that was interrupted, or cut off by a restore, had {} lines that say the same, of which {} ran and {} did not, and it could be either",
                it.planned,
                it.ran,
                it.planned - it.ran
            );
            (lines.numbers[it.index], fault)
        };
        self.0.iter().filter(is_thinned).map(fault).collect()
    }

    /// The groups that have grown since a restore, and have a line that was refused before it. The restore may
    /// have given up a run that added to them, and that no source had. Its recipe takes the refused line out,
    /// and a line that is still to be paid then has that one's ID.
    pub fn grown_since(
        &self,
        restored_at: u64,
        uses: &Uses,
        lines: &Lines<Transfer>,
    ) -> Vec<(u64, Fault)> {
        let has_old_refusal = |group: &&Group| {
            let ids = (1..=group.ran).map(|repeat| {
                DerivedId {
                    repeat,
                    ..group.last
                }
                .id()
            });
            let mut ran = ids.filter_map(|it| uses.of(it));
            ran.any(|it| !it.accepted && it.time < restored_at)
        };
        let fault = "it says the same as a line that was refused before the restore, and nothing shows whether the file still has that one";
        let groups = self
            .0
            .iter()
            .filter(|it| it.has_grown())
            .filter(has_old_refusal);
        groups
            .map(|it| (lines.numbers[it.index], fault.into()))
            .collect()
    }

    /// The records to log before the first line.
    pub fn new_records(&self) -> Vec<Transfer> {
        let groups = self.0.iter().filter(|it| it.has_grown());
        groups.map(Group::next_record).collect()
    }
}

impl Group {
    fn has_grown(&self) -> bool {
        self.last.repeat > self.ran.max(self.planned)
    }

    fn next_record(&self) -> Transfer {
        markers::count_of_repeats(self.last, self.records)
    }
}
