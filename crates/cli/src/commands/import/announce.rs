//! Logs an import's [markers and claims](super::markers), before its first line.
//!
//! The ledger cannot see that the operator's transfer repeats a bank's, and neither of them can know
//! that the other has no request still on its way. So only one of them may ever send a file's lines
//! for that bank. Each logs a claim and then reads the other's, and the earlier claim wins.
//! Different files can share a line that gives its own ID, so each such line is claimed too.
//! A [cancellation](cancelled_lines) pays nothing, so it needs no claim and yields to none.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::SystemTime;

use mendlog_client::{Client, Entry, Outcome, Sender, Transfer, TransferKind, Uuid};

use super::earlier::Comparison;
use super::repeats::Repeats;
use super::sheet::report;
use super::uses::Uses;
use super::{LINES_PER_REQUEST, markers};
use crate::error::{Context, Error, Exit, Result};
use crate::output;

/// One bank's part of a file.
struct Part {
    bank: u32,
    /// The indexes of the lines that have not run.
    unsent: Vec<usize>,
    claim: Transfer,
}

/// Logs what later runs need to find this one, unless no line is left to run. Fails if another
/// sender has begun the file, or claimed one of its lines. The lines at the indexes in `closed` have run too.
pub async fn announce(
    client: &Client,
    file: &Comparison<'_>,
    uses: &Uses,
    closed: &HashSet<usize>,
) -> Result {
    let lines = &file.lines.items;
    if lines.iter().all(|it| uses.of(it.id).is_some()) {
        return Ok(());
    }
    let senders = uses.senders();
    let mut entries = Vec::from_iter(file.name.map(markers::of_name));
    let mut parts = Vec::new();
    let cancelled = cancelled_lines(client, file, uses).await?;
    for (bank, mut indexes) in senders.by_bank(lines) {
        indexes.retain(|it| !cancelled.contains(it));
        let mut unsent = indexes.clone();
        unsent.retain(|it| uses.of(lines[*it].id).is_none() && !closed.contains(it));
        if unsent.is_empty() {
            continue;
        }
        // The highest ID names the file, in whatever order its lines are.
        let highest = indexes.iter().max_by_key(|&&it| lines[it].id);
        let line = file.to_send(*highest.expect("a line is unsent"));
        let claim = markers::claim(&line);
        let part = Part {
            bank,
            unsent,
            claim,
        };
        if indexes
            .iter()
            .any(|&it| uses.is_used_by_other(lines[it].id))
        {
            return Err(begun_by_other(file, uses, &part));
        }

        let mut claim = part.claim.clone();
        if !senders.is_bank() {
            claim.debit = line.debit;
        }
        entries.push(claim);
        parts.push(part);
    }

    if let Some(name) = file.name {
        let trial = try_clock(client, file, senders.own()).await?;
        if file.derived.iter().any(Option::is_none) {
            entries.push(markers::of_run(name, trial.client_id));
        }
    }
    log_markers(client, &entries).await?;
    for part in &parts {
        let id = [part.claim.id];
        let others = client
            .transfers_in_use(Some(senders.other(part.bank)), &id)
            .await?
            .entries;
        let Some(theirs) = others.first() else {
            continue;
        };
        let own = client
            .transfers_in_use(Some(senders.own()), &id)
            .await?
            .entries;
        if own.first().is_none_or(|it| it.position > theirs.position) {
            return Err(begun_by_other(file, uses, part));
        }
    }
    for part in &parts {
        claim_lines(client, file, uses, part).await?;
    }
    Ok(())
}

/// The indexes of the lines that the file cancels after a restore. Their chains begin with a void of a
/// hold that neither the ledger nor the file has, so they fail, and only use up their IDs.
async fn cancelled_lines(
    client: &Client,
    file: &Comparison<'_>,
    uses: &Uses,
) -> Result<HashSet<usize>> {
    let mut cancelled = HashSet::new();
    if file.incarnation == 0 {
        return Ok(cancelled);
    }
    let (lines, senders) = (&file.lines.items, uses.senders());
    let in_file: HashSet<Uuid> = lines.iter().map(|it| it.id).collect();
    let mut by_bank = BTreeMap::<u32, Vec<_>>::new();
    let mut start = 0;
    for chain in lines.split_inclusive(|it| !it.linked) {
        if let TransferKind::Void { hold_id } = chain[0].kind
            && chain[0].linked
            && !in_file.contains(&hold_id)
            && let Some(bank) = senders.bank_of(chain[0].debit)
        {
            let indexes = start..start + chain.len();
            by_bank.entry(bank).or_default().push((hold_id, indexes));
        }
        start += chain.len();
    }
    for (bank, chains) in by_bank {
        for chains in chains.chunks(LINES_PER_REQUEST) {
            let holds = Vec::from_iter(chains.iter().map(|it| it.0));
            let mut known = HashSet::new();
            for sender in [senders.own(), senders.other(bank)] {
                let found = client.transfers_in_use(Some(sender), &holds).await?.entries;
                known.extend(found.iter().filter_map(|it| Some(it.transfer()?.id)));
            }
            let failing = chains.iter().filter(|it| !known.contains(&it.0));
            cancelled.extend(failing.flat_map(|it| it.1.clone()));
        }
    }
    Ok(cancelled)
}

/// Logs the sizes of the file's groups of identical lines. Call it once the run has its turn.
pub async fn count_repeats(client: &Client, file: &Comparison<'_>, repeats: &Repeats) -> Result {
    let mut records = repeats.new_records();
    for record in &mut records {
        *record = record.clone().with_id_and_date(record.id, file.started);
    }
    log_markers(client, &records).await
}

async fn log_markers(client: &Client, entries: &[Transfer]) -> Result {
    for entries in entries.chunks(LINES_PER_REQUEST) {
        let logged = log_once(client, entries).await;
        logged.context("nothing was imported, for want of the import's marker")?;
    }
    Ok(())
}

/// Fails if the ledger refuses the date that this run would give its lines, since a refusal would
/// use up their IDs. Returns the entry that tried it.
async fn try_clock(client: &Client, file: &Comparison<'_>, own: Sender) -> Result<Entry> {
    if let Some(trial) = try_date(client, file.started, own).await? {
        return Ok(trial);
    }
    if try_date(client, SystemTime::now(), own).await?.is_some() {
        let error = "nothing was imported, because this run was held up until its date had left the ID window";
        return Err(Error::new(error)
            .help("run the same command again")
            .exit(Exit::NoAnswer));
    }
    Err(Error::new(format!(
        "nothing was imported, because this machine's clock says {}, which is too far from the cluster's",
        humantime::format_rfc3339_seconds(file.started)
    ))
    .help("correct the clock, and run the same command again")
    .exit(Exit::Usage))
}

/// Logs a marker with this date. Returns its entry, unless the date is outside the ID window.
async fn try_date(client: &Client, date: SystemTime, own: Sender) -> Result<Option<Entry>> {
    let mut trial = [markers::trial_of_date(date)];
    client.vouch_for(&mut trial).await?;
    let refusals = client.submit(trial.to_vec()).await;
    let refusals = refusals.context("nothing was imported, for want of the import's marker")?;
    let is_refused = refusals.outcomes.contains(&Outcome::TooOld);
    let mut logged = remembered(client, own, &trial).await?;
    Ok(logged.remove(&trial[0].id).filter(|_| !is_refused))
}

/// Claims each unsent line of `part` that gives its own ID. Fails unless every claim is the first,
/// and will be remembered for as long as its line can be paid.
async fn claim_lines(client: &Client, file: &Comparison<'_>, uses: &Uses, part: &Part) -> Result {
    let senders = uses.senders();
    let other = senders.name_of_other(part.bank);
    let claim_on = |&index: &usize| {
        let line = &file.lines.items[index];
        let mut claim = markers::claim_on_line(line);
        if !senders.is_bank() {
            claim.debit = line.debit;
        }
        claim
    };
    let mut given = part.unsent.clone();
    given.retain(|&it| file.derived[it].is_none());
    let mut lost = Vec::new();
    let mut redated = Vec::new();
    for indexes in given.chunks(LINES_PER_REQUEST) {
        let claims: Vec<Transfer> = indexes.iter().map(claim_on).collect();
        let logged = log_once(client, &claims).await;
        logged.context("nothing was imported, for want of the claims on its lines")?;
        let others = remembered(client, senders.other(part.bank), &claims).await?;
        let own = remembered(client, senders.own(), &claims).await?;
        for (&index, claim) in indexes.iter().zip(&claims) {
            let number = file.lines.numbers[index];
            let own = own.get(&claim.id).ok_or_else(|| {
                Error::new("nothing was imported, because the ledger did not keep a line's claim")
                    .help("run the same command again")
            })?;
            if others
                .get(&claim.id)
                .is_some_and(|it| it.position < own.position)
            {
                let fault = format!("it had not run, but {other} has begun a file that has it too");
                lost.push((number, fault));
            } else if let Some(date) = earlier_date(own, claim) {
                let fault = format!(
                    "an earlier run claimed it with the date {}",
                    output::time(date)
                );
                redated.push((number, fault));
            }
        }
    }
    if !lost.is_empty() {
        return Err(report(&lost)
            .help("take those lines out of this file, and run it again")
            .help(format!(
                "have {other} finish the other file, which sends them"
            )));
    }
    if !redated.is_empty() {
        return Err(report(&redated)
            .help("keep --created-at and the created_at column as they were")
            .help("or make sure that that run has stopped for good, run this again, and give new IDs to the lines that it then lists"));
    }
    Ok(())
}

/// The date of the `logged` claim, if the ledger could forget it sooner than the `wanted` one.
fn earlier_date(logged: &Entry, wanted: &Transfer) -> Option<u64> {
    let date = logged.transfer()?.created_at?;
    wanted.created_at.is_none_or(|it| it > date).then_some(date)
}

/// The entries of `sender` that have the IDs of `entries`, and that the ledger remembers.
async fn remembered(
    client: &Client,
    sender: Sender,
    entries: &[Transfer],
) -> Result<HashMap<Uuid, Entry>> {
    let ids: Vec<Uuid> = entries.iter().map(|it| it.id).collect();
    let found = client.transfers_in_use(Some(sender), &ids).await?.entries;
    let with_id = |entry: Entry| Some((entry.transfer()?.id, entry));
    Ok(found.into_iter().filter_map(with_id).collect())
}

/// Logs those of `entries` that the ledger does not remember.
pub async fn log_once(client: &Client, entries: &[Transfer]) -> Result {
    let own = client.exact_sender(Sender::Own).await?;
    let logged = remembered(client, own, entries).await?;
    let mut missing = entries.to_vec();
    missing.retain(|it| !logged.contains_key(&it.id));
    if missing.is_empty() {
        return Ok(());
    }
    log(client, missing).await
}

/// Logs markers, and fails unless the ledger has kept their IDs.
pub async fn log(client: &Client, mut entries: Vec<Transfer>) -> Result {
    // A marker moves no money, so it does no harm if a forgotten one is logged again.
    client.vouch_for(&mut entries).await?;
    let refusals = client.submit(entries).await?;
    // These refusals leave their IDs unused, so a later run would not find the marker.
    if refusals.outcomes.contains(&Outcome::IdUnverifiable) {
        return Err(Error::new(Outcome::IdUnverifiable)
            .help("see \"IDs from before level 6\" in docs/bank-controls.md"));
    }
    if refusals.outcomes.contains(&Outcome::TooManyUndatedIds) {
        return Err(Error::new("you have reached your limit of undated IDs")
            .help("the operator can raise it with `mendlog limits set`, and `mendlog status` says which limit it is")
            .help("a new file needs no undated ID if each line has a version 7 UUID as its id, and it has no --name"));
    }
    Ok(())
}

fn begun_by_other(file: &Comparison, uses: &Uses, part: &Part) -> Error {
    let other = uses.senders().name_of_other(part.bank);
    let fault = format!("it had not run, but {other} has begun this file and may yet send it");
    let numbers = part.unsent.iter().map(|&it| file.lines.numbers[it]);
    report(&Vec::from_iter(numbers.map(|it| (it, fault.clone()))))
        .help(format!("have {other} run the file again, which finishes it"))
        .help(format!("or make sure that {other} has stopped for good, run this again, and put only the lines that it then lists in a new file, under a new --name or with new IDs"))
}
