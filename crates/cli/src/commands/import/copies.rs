//! Stops a file with no name that repeats a recent one under other IDs.
//!
//! A program that makes its file again may make its IDs again, and every line would then be paid twice. So a run
//! logs a [record](markers::of_contents) of what some of its lines say, which names the ID that each has. A later
//! run looks for a record of every one of its own lines, so additions and a change of order hide nothing. It stops
//! if several lines of one file are recorded under other IDs. Sampling bounds the entries that a large file adds,
//! and asking for several lets files share a line or two by chance.
//!
//! Each run logs its records and then reads again, so of two that overlap at least the later one stops.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use mendlog_client::api::reason::Reason;
use mendlog_client::{Cause, Client, Entry, Error, Outcome, Transfer, TransferKind, Uuid};

use super::derived_id::DerivedId;
use super::earlier::Comparison;
use super::resemblance::contents;
use super::senders::Senders;
use super::sheet::report;
use super::uses::Uses;
use super::{LINES_PER_REQUEST, markers};
use crate::error::{Context, Result};

/// How many lines a file records. They are spread evenly, so any long part of it has some.
const SAMPLED: usize = 32;

/// How many of one file's recorded lines mark a copy, unless fewer are half of either file.
const TELLING: usize = 4;

/// The records of the same contents take numbered slots, and those that leave the ID window leave gaps. So a
/// search reads up to this many slots at a time, and ends only when they are all free.
const MOST_SLOTS: usize = 64;

/// How many slots one round of that search reads in all, unless there are more lines.
const SLOTS_PER_ROUND: usize = 4096;

/// A file's payments that all say different things.
struct Payments<'a> {
    client: &'a Client,
    file: &'a Comparison<'a>,
    senders: &'a Senders,
    /// The indexes of those that have not run.
    unsent: Vec<usize>,
    /// The indexes of those that the file records.
    sampled: BTreeSet<usize>,
    /// How many there are in all.
    count: usize,
}

/// A record that gives one of this file's lines another ID.
struct Rival {
    index: usize,
    id: Uuid,
    /// When the run that logged it began, and how many payments it had. These tell files apart.
    file: (Option<u64>, usize),
}

/// Fails if the file seems to be a copy of another. Otherwise records it, so that a copy of it will fail.
pub async fn check(client: &Client, file: &Comparison<'_>, uses: &Uses) -> Result {
    if file.name.is_some() {
        return Ok(());
    }
    let payments = Payments::of(client, file, uses);
    let mut records = payments.new_records().await?;
    if records.is_empty() {
        return Ok(());
    }
    client.vouch_for(&mut records).await?;
    match client.submit(records).await {
        Ok(_) => payments.new_records().await.map(drop),
        // Below level 6, every record would use up an undated ID.
        Err(Error::Precondition(why)) if why.cause() == Cause::Replica(Some(Reason::Level)) => {
            Ok(())
        }
        Err(error) => Err(error).context("nothing was imported, for want of the import's marker"),
    }
}

/// The indexes of the lines that can move or hold money. A cancellation after a restore, whose chain begins with
/// a void, cannot.
fn payments(file: &Comparison) -> Vec<usize> {
    let lines = &file.lines.items;
    let mut indexes = Vec::new();
    let mut start = 0;
    for chain in lines.split_inclusive(|it| !it.linked) {
        if file.incarnation == 0 || !matches!(chain[0].kind, TransferKind::Void { .. }) {
            indexes.extend(start..start + chain.len());
        }
        start += chain.len();
    }
    indexes.retain(|&it| lines[it].kind.hold_id().is_none());
    indexes
}

fn hash(line: &Transfer) -> blake3::Hash {
    DerivedId::first("", line).contents
}

impl<'a> Payments<'a> {
    fn of(client: &'a Client, file: &'a Comparison<'a>, uses: &'a Uses) -> Self {
        let lines = &file.lines.items;
        let mut seen = HashSet::new();
        let mut all = payments(file);
        all.retain(|&it| seen.insert(hash(&lines[it])));
        let count = all.len();
        let places = (0..SAMPLED).map(|nth| nth * count.saturating_sub(1) / (SAMPLED - 1));
        let sampled = places.filter_map(|it| all.get(it).copied()).collect();
        all.retain(|&it| uses.of(lines[it].id).is_none());
        Self {
            client,
            file,
            senders: uses.senders(),
            unsent: all,
            sampled,
            count,
        }
    }

    /// The record of a line in one slot.
    fn record(&self, index: usize, slot: usize) -> Transfer {
        let line = &self.file.lines.items[index];
        markers::of_contents(hash(line), slot, line.id, self.count)
    }

    /// The logged records of what each unsent line says, oldest first.
    async fn logged_records(&self) -> Result<BTreeMap<usize, Vec<Entry>>> {
        let mut records = BTreeMap::<usize, Vec<Entry>>::new();
        let mut unfinished = self.unsent.clone();
        let mut slots = 0..0;
        while !unfinished.is_empty() {
            let width = (SLOTS_PER_ROUND / unfinished.len()).clamp(1, MOST_SLOTS);
            slots = slots.end..slots.end + width;
            let ids_of = |&index| (slots.clone()).map(move |it| (index, self.record(index, it).id));
            let wanted = Vec::from_iter(unfinished.iter().flat_map(ids_of));
            let mut logged = self.find(&wanted).await?;
            unfinished.clear();
            for (index, id) in wanted {
                if let Some(entries) = logged.remove(&id) {
                    records.entry(index).or_default().extend(entries);
                    unfinished.push(index);
                }
            }
            unfinished.dedup();
        }
        for entries in records.values_mut() {
            entries.sort_unstable_by_key(|it| it.position);
        }
        Ok(records)
    }

    /// The records that this run has yet to log. Fails if the earlier ones show the file to be a copy.
    async fn new_records(&self) -> Result<Vec<Transfer>> {
        let logged = self.logged_records().await?;
        let is_own = |it: &&Entry| it.sender_bank.is_some() == self.senders.is_bank();

        let mut new = Vec::new();
        let mut rivals = Vec::new();
        for &index in &self.unsent {
            let line = &self.file.lines.items[index];
            let records = logged.get(&index).map_or(&[][..], Vec::as_slice);
            let named = records.iter().filter_map(|entry| {
                let record = entry.transfer()?;
                Some(Rival {
                    index,
                    id: record.kind.hold_id()?,
                    file: (record.created_at, record.amount as usize),
                })
            });
            rivals.extend(named.clone().take_while(|it| it.id != line.id));
            if self.sampled.contains(&index) && named.clone().all(|it| it.id != line.id) {
                let own = records.iter().filter(is_own);
                let taken =
                    HashSet::<Uuid>::from_iter(own.filter_map(|it| Some(it.transfer()?.id)));
                let mut slots = (0..).map(|slot| self.record(index, slot));
                let free = slots.find(|it| !taken.contains(&it.id));
                new.extend(free.map(|it| self.to_log(it, line)));
            }
        }
        self.judge(rivals).await?;
        Ok(new)
    }

    fn to_log(&self, record: Transfer, line: &Transfer) -> Transfer {
        let id = record.id;
        let mut record = record.named_by_date(id, self.file.started);
        if !self.senders.is_bank() && self.senders.bank_of(line.debit).is_some() {
            record.debit = line.debit;
        }
        record
    }

    /// Fails if `rivals` show the file to be a copy.
    async fn judge(&self, mut rivals: Vec<Rival>) -> Result {
        if rivals.is_empty() {
            return Ok(());
        }
        let lines = &self.file.lines;
        let in_file = HashSet::<Uuid>::from_iter(lines.items.iter().map(|it| it.id));
        rivals.retain(|it| !in_file.contains(&it.id));
        let repeated = BTreeSet::from_iter(rivals.iter().map(|it| it.index)).len();
        let mut by_file = BTreeMap::<_, BTreeSet<usize>>::new();
        for rival in &rivals {
            by_file.entry(rival.file).or_default().insert(rival.index);
        }
        let mut files = by_file.iter().map(|(file, shared)| (file.1, shared.len()));
        let is_telling = |(count, shared)| shared >= TELLING || 2 * shared >= count;
        if 2 * repeated < self.count && !files.clone().any(is_telling) {
            return Ok(());
        }
        // A file of another's refused lines is no copy. But one that has most of its lines may have paid ones too.
        let may_hide_payments = repeated < self.unsent.len()
            && files.any(|(count, shared)| count > SAMPLED && 2 * shared >= SAMPLED);

        let rivals = Vec::from_iter(rivals.iter().map(|it| (it.index, it.id)));
        let logged = self.find(&rivals).await?;
        let mut faults = BTreeMap::new();
        for (index, id) in rivals {
            let is_payment = |it: &&Entry| {
                it.outcome == Some(Outcome::Accepted)
                    && it.transfer().map(contents) == Some(contents(&lines.items[index]))
            };
            let fate = match logged.get(&id).map(|it| it.iter().find(is_payment)) {
                Some(Some(paid)) => format!("was accepted at position {}", paid.position),
                None => "may yet be sent".to_owned(),
                // To pay a refused line, it is given a new ID.
                Some(None) if !may_hide_payments => continue,
                Some(None) => {
                    "was refused, although others of that file may not have been".to_owned()
                }
            };
            let fault = format!("another file had this line under the id {id}, which {fate}");
            faults.insert(lines.numbers[index], fault);
        }
        if faults.is_empty() {
            return Ok(());
        }
        Err(report(&Vec::from_iter(faults))
            .help("if this is that file again, give every line the id that it had; those that have run will not run again")
            .help("if these really are new payments, give the file a new --name"))
    }

    /// The entries that the ledger remembers under some IDs, from whoever could have sent the line beside each.
    async fn find(&self, wanted: &[(usize, Uuid)]) -> Result<HashMap<Uuid, Vec<Entry>>> {
        // `None` stands for the caller, and a bank for whoever else can debit its accounts.
        let mut by_bank = BTreeMap::<Option<u32>, BTreeSet<Uuid>>::new();
        for &(index, id) in wanted {
            let debit = self.file.lines.items[index].debit;
            for bank in [None, self.senders.bank_of(debit)] {
                by_bank.entry(bank).or_default().insert(id);
            }
        }
        let mut found = HashMap::<Uuid, Vec<Entry>>::new();
        for (bank, ids) in by_bank {
            let sender = bank.map_or(self.senders.own(), |it| self.senders.other(it));
            for ids in Vec::from_iter(ids).chunks(LINES_PER_REQUEST) {
                let entries = self.client.transfers_in_use(Some(sender), ids).await;
                let entries = entries.context(
                    "nothing was imported, because a copy of this file could not be ruled out",
                )?;
                for entry in entries.entries {
                    if let Some(id) = entry.transfer().map(|it| it.id) {
                        found.entry(id).or_default().push(entry);
                    }
                }
            }
        }
        Ok(found)
    }
}
