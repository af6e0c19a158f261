//! Stops a file with no name that repeats a recent one under other IDs.
//!
//! A program that makes its file again may make its IDs again, and every line would then be paid twice. So a run
//! logs a [record](markers::of_contents) of what some of its lines say, which names the ID that each has. A later
//! run samples its own lines in the same way, and stops if half of them are recorded under other IDs. Sampling
//! bounds the entries that a large file adds, and asking for half lets files share a few lines by chance.
//!
//! Each run logs its records and then reads again, so of two that overlap at least the later one stops.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use mendlog_client::api::reason::Reason;
use mendlog_client::{Cause, Client, Entry, Error, Outcome, Transfer, TransferKind, Uuid};

use super::derived_id::DerivedId;
use super::earlier::Comparison;
use super::markers;
use super::resemblance::contents;
use super::senders::Senders;
use super::sheet::report;
use super::uses::Uses;
use crate::error::{Context, Result};

/// How many lines are sampled from the top of the file, which an addition leaves as it is, and how many by their
/// hashes, which a change of order leaves as they are.
const SAMPLED: usize = 16;

/// How many records one sender can have of the same contents within the ID window.
const SLOTS: u64 = 8;

/// Some of a file's payments, which all say different things.
struct Sample<'a> {
    client: &'a Client,
    file: &'a Comparison<'a>,
    senders: &'a Senders,
    /// The indexes of those that have not run.
    unsent: Vec<usize>,
    /// How many there are in all.
    size: usize,
    /// Whether the file says nothing else.
    is_whole: bool,
}

/// Fails if the file seems to be a copy of another. Otherwise records it, so that a copy of it will fail.
pub async fn check(client: &Client, file: &Comparison<'_>, uses: &Uses) -> Result {
    if file.name.is_some() {
        return Ok(());
    }
    let sample = Sample::of(client, file, uses);
    let mut records = sample.new_records().await?;
    if records.is_empty() {
        return Ok(());
    }
    client.vouch_for(&mut records).await?;
    match client.submit(records).await {
        Ok(_) => sample.new_records().await.map(drop),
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

impl<'a> Sample<'a> {
    fn of(client: &'a Client, file: &'a Comparison<'a>, uses: &'a Uses) -> Self {
        let lines = &file.lines.items;
        let mut top = BTreeMap::new();
        let mut lowest = BTreeMap::new();
        for index in payments(file) {
            let hash = *hash(&lines[index]).as_bytes();
            if top.len() < SAMPLED || top.contains_key(&hash) {
                top.entry(hash).or_insert(index);
            }
            lowest.entry(hash).or_insert(index);
            if lowest.len() > SAMPLED + 1 {
                lowest.pop_last();
            }
        }
        let is_whole = lowest.len() <= SAMPLED;
        let lowest = lowest.into_values().take(SAMPLED);
        let sampled = BTreeSet::from_iter(top.into_values().chain(lowest));
        let is_unsent = |&index: &usize| uses.of(lines[index].id).is_none();
        Self {
            client,
            file,
            senders: uses.senders(),
            size: sampled.len(),
            unsent: sampled.into_iter().filter(is_unsent).collect(),
            is_whole,
        }
    }

    /// The records that this run has yet to log. Fails if the earlier ones show the file to be a copy.
    async fn new_records(&self) -> Result<Vec<Transfer>> {
        let lines = &self.file.lines.items;
        let slots = |index: usize| {
            let line = &lines[index];
            let hash = hash(line);
            (0..SLOTS).map(move |slot| markers::of_contents(hash, slot, line.id))
        };
        let wanted = self.unsent.iter().flat_map(|&index| {
            let ids = slots(index).map(|it| it.id);
            ids.map(move |id| (index, id))
        });
        let logged = self.find(wanted.collect()).await?;
        let is_own = |it: &Entry| it.sender_bank.is_some() == self.senders.is_bank();
        let named_by = |record: &Entry| record.transfer()?.kind.hold_id();

        let mut new = Vec::new();
        let mut rivals = Vec::new();
        for &index in &self.unsent {
            let line = &lines[index];
            let records = slots(index).filter_map(|it| logged.get(&it.id)).flatten();
            let mut records = Vec::from_iter(records);
            records.sort_unstable_by_key(|it| it.position);
            let named = records.iter().filter_map(|it| named_by(it));
            let earlier = named.clone().take_while(|&it| it != line.id);
            rivals.extend(earlier.map(|id| (index, id)));
            if named.clone().all(|it| it != line.id) {
                let is_free =
                    |it: &Transfer| !logged.get(&it.id).is_some_and(|it| it.iter().any(is_own));
                new.extend(slots(index).find(is_free).map(|it| self.to_log(it, line)));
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

    /// Fails if `rivals`, which are other IDs that sampled lines have had, show the file to be a copy.
    async fn judge(&self, mut rivals: Vec<(usize, Uuid)>) -> Result {
        let lines = &self.file.lines;
        if !rivals.is_empty() {
            let in_file = HashSet::<Uuid>::from_iter(lines.items.iter().map(|it| it.id));
            rivals.retain(|it| !in_file.contains(&it.1));
        }
        let repeated = BTreeSet::from_iter(rivals.iter().map(|it| it.0));
        if repeated.is_empty() || 2 * repeated.len() < self.size {
            return Ok(());
        }
        let logged = self.find(rivals.clone()).await?;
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
                Some(None) if self.is_whole => continue,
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
    async fn find(&self, wanted: Vec<(usize, Uuid)>) -> Result<HashMap<Uuid, Vec<Entry>>> {
        // `None` stands for the caller, and a bank for whoever else can debit its accounts.
        let mut by_bank = BTreeMap::<Option<u32>, BTreeSet<Uuid>>::new();
        for (index, id) in wanted {
            let debit = self.file.lines.items[index].debit;
            for bank in [None, self.senders.bank_of(debit)] {
                by_bank.entry(bank).or_default().insert(id);
            }
        }
        let mut found = HashMap::<Uuid, Vec<Entry>>::new();
        for (bank, ids) in by_bank {
            let sender = bank.map_or(self.senders.own(), |it| self.senders.other(it));
            let ids = Vec::from_iter(ids);
            let entries = self.client.transfers_in_use(Some(sender), &ids).await;
            let entries = entries.context(
                "nothing was imported, because a copy of this file could not be ruled out",
            )?;
            for entry in entries.entries {
                if let Some(id) = entry.transfer().map(|it| it.id) {
                    found.entry(id).or_default().push(entry);
                }
            }
        }
        Ok(found)
    }
}
