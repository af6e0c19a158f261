//! Compares a file with what earlier runs did under its IDs, before anything is sent.
//!
//! A derived ID leaves out the line's date and its chain, and tells identical lines apart only by
//! their order. So an edit can give a line the ID, and so the outcome, of another. The derivation
//! cannot change, because files that have been imported would then be paid again. Instead, this
//! module refuses a file if it cannot tell which of its lines have run.
//!
//! A date that was moved forward hides the runs that have left the ID window, so all history is
//! searched for every line. On a large ledger that takes too long, and the user must say that the
//! file is new. To check that cheaply, each named import first logs a *marker*: a refused transfer
//! whose ID is made from the name.

use std::collections::HashMap;
use std::time::{Duration, UNIX_EPOCH};

use mendlog_client::{AccountId, Client, Entry, Outcome, Search, Sender, Transfer, Uuid};
use tokio::time::{Instant, timeout_at};

use super::LINES_PER_REQUEST;
use super::derived_id::DerivedId;
use super::records::Fault;
use super::sheet::{Lines, report};
use crate::error::{Error, Result};
use crate::output;

/// How many lines of a file that is said to be new are looked for, beside the marker. They find a
/// file that has no marker, because it has no name or an earlier release imported it. Each costs a
/// search of every archived epoch.
const SAMPLED_LINES: usize = 8;

/// How long a file that is said to be new waits for that search.
const QUICK_SEARCH_TIME: Duration = Duration::from_secs(10);

/// How much history the first step of that search covers. Each later step covers twice as much.
const FIRST_STEP: Duration = Duration::from_secs(3600);

/// The marker of the import with this name. It voids a hold that cannot exist, so it is always
/// refused. Its ID must never change.
fn marker(name: &str) -> Transfer {
    let contents = blake3::hash(format!("marker,{name}").as_bytes());
    let id = |repeat| DerivedId { contents, repeat }.id();
    Transfer::new(AccountId(u64::MAX - 1), AccountId(u64::MAX), 1)
        .with_id(id(0))
        .with_reference("marker of mendlog import")
        .void()
        .with_id(id(1))
}

/// Up to [`SAMPLED_LINES`] evenly spaced items, with the first and the last.
fn sample<T>(items: &[T]) -> impl Iterator<Item = &T> {
    let count = items.len().min(SAMPLED_LINES);
    (0..count).map(move |nth| &items[nth * (items.len() - 1) / (count - 1).max(1)])
}

/// What a search found in the time that it had.
enum QuickSearch {
    /// The newest entries with any of the IDs.
    Found(Vec<Entry>),
    /// None of the IDs was used after this time, which is 0 if all history was searched.
    NoneAfter(u64),
}

/// Searches backwards from `until` for the caller's uses of `ids`, until `due`. The newest history
/// goes first, since a file that is imported again by mistake is usually a recent one.
async fn search_quickly(
    client: &Client,
    ids: &[Uuid],
    mut until: u64,
    due: Instant,
) -> QuickSearch {
    if ids.is_empty() {
        return QuickSearch::NoneAfter(0);
    }
    let time = |nanoseconds| Some(UNIX_EPOCH + Duration::from_nanos(nanoseconds));
    let mut step = FIRST_STEP.as_nanos() as u64;
    while until > 0 {
        let since = until.saturating_sub(step);
        let search = Search {
            sender: Some(Sender::Own),
            since: time(since),
            until: time(until),
        };
        let Ok(Ok(found)) = timeout_at(due, client.search_transfers(search, ids)).await else {
            break;
        };
        if !found.entries.is_empty() {
            return QuickSearch::Found(found.entries);
        }
        until = since;
        step = step.saturating_mul(2);
    }
    QuickSearch::NoneAfter(until)
}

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
struct Uses {
    by_id: HashMap<Uuid, Use>,
    /// When the ID window began at the last look-up, or 0 if it covered the whole log.
    window_start: u64,
}

impl Uses {
    async fn look_up(&mut self, client: &Client, transfers: &[Transfer]) -> Result {
        for transfers in transfers.chunks(LINES_PER_REQUEST) {
            let found = client.earlier_uses(transfers).await?;
            found.entries.iter().for_each(|entry| self.add(entry));
            self.window_start = found.window_start;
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
        let known = self.by_id.entry(transfer.id).or_insert(found);
        if found.accepted && !known.accepted {
            *known = found;
        }
    }

    fn of(&self, id: Uuid) -> Option<Use> {
        self.by_id.get(&id).copied()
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
    /// The import's name, if it has one.
    pub name: Option<&'a str>,
    /// Whether the user has said that no line ran before its date.
    pub is_new: bool,
}

impl Comparison<'_> {
    /// Fails if running the file could pay a line twice, or report another line's outcome for it.
    /// Otherwise logs the import's marker, if any line is still to run.
    pub async fn check_and_mark(&self, client: &Client) -> Result {
        let is_plain = |(transfer, derived): (&Transfer, &Option<DerivedId>)| {
            derived.is_none() && transfer.created_at.is_none()
        };
        let mut uses = Uses::default();
        if self.lines.items.iter().zip(self.derived).all(is_plain) {
            return self.mark(client, &uses).await;
        }
        let looked_up = uses.look_up(client, &self.lines.items).await;
        looked_up.map_err(|error| {
            error.help("if the file is older than the ID window, its lines are searched for in the archive, which needs a long --deadline")
        })?;
        let searched = self.look_before_dates(client, &mut uses).await;
        searched.map_err(|error| {
            error
                .during("nothing was imported, because the archive could not be searched for an earlier run of this file")
                .help("run the same command again with a longer --deadline")
                .help(match self.is_new {
                    true => "--new was not believed, because this --name or some of these lines were used before the ID window",
                    false => "if you are sure that no line has ever been sent under an earlier date, add --new",
                })
        })?;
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
        self.mark(client, &uses).await
    }

    /// Looks before the ID window for the lines that are dated inside it. They would otherwise be
    /// paid as new, or be reported as refused although an earlier run had paid them.
    async fn look_before_dates(&self, client: &Client, uses: &mut Uses) -> Result {
        let window_start = uses.window_start;
        let seems_unpaid = |line: &&Transfer| {
            line.created_at.is_some_and(|date| date > window_start)
                && uses.of(line.id).is_none_or(|it| !it.accepted)
        };
        let lines = self.lines.items.iter().filter(seems_unpaid);
        let ids: Vec<Uuid> = lines.map(|line| line.id).collect();
        if window_start == 0 || ids.is_empty() {
            return Ok(());
        }
        if self.is_new && !self.finds_earlier_run(client, &ids, uses).await {
            return Ok(());
        }
        // A replica resumes a search only if it gets the same query, so this one has no end time.
        let all_history = Search {
            sender: Some(Sender::Own),
            since: Some(UNIX_EPOCH),
            until: None,
        };
        for ids in ids.chunks(LINES_PER_REQUEST) {
            if !self.redated(uses).is_empty() {
                break;
            }
            let found = client.search_transfers(all_history, ids).await?;
            found.entries.iter().for_each(|entry| uses.add(entry));
        }
        Ok(())
    }

    /// Looks briefly before the ID window for the marker and for a few of `ids`. Warns if it finds
    /// neither, and could not search all history.
    async fn finds_earlier_run(&self, client: &Client, ids: &[Uuid], uses: &mut Uses) -> bool {
        let marker = Vec::from_iter(self.name.map(|name| marker(name).id));
        let sampled: Vec<Uuid> = sample(ids).copied().collect();
        let due = Instant::now() + QUICK_SEARCH_TIME;
        // The marker has a search of its own, which gets further back in the time.
        let searches = tokio::join!(
            search_quickly(client, &sampled, uses.window_start, due),
            search_quickly(client, &marker, uses.window_start, due),
        );
        let mut unsearched = 0;
        for search in <[QuickSearch; 2]>::from(searches) {
            match search {
                QuickSearch::Found(entries) => {
                    entries.iter().for_each(|entry| uses.add(entry));
                    return true;
                }
                QuickSearch::NoneAfter(time) => unsearched = unsearched.max(time),
            }
        }
        if unsearched > 0 {
            eprintln!(
                "warning: only --new says that this file was not imported before {}",
                output::time(unsearched)
            );
        }
        false
    }

    /// Logs the marker, unless there is no line to run or the ID window has it already.
    async fn mark(&self, client: &Client, uses: &Uses) -> Result {
        let has_work = self.lines.items.iter().any(|it| uses.of(it.id).is_none());
        let Some(marker) = self.name.filter(|_| has_work).map(marker) else {
            return Ok(());
        };
        let logged = client.transfers_from(Sender::Own, &[marker.id]).await?;
        if logged.is_empty() {
            let _refusal = client.submit(vec![marker]).await.map_err(|error| {
                Error::from(error).during("nothing was imported, for want of the import's marker")
            })?;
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
