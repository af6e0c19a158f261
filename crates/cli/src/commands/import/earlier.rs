//! Compares a file with what earlier runs did under its IDs, before anything is sent.
//!
//! A derived ID leaves out the line's date, its chain and whether it is funding, and tells identical
//! lines apart only by their order.
//! So an edit can give a line the ID, and so the outcome, of another. The derivation
//! cannot change, because files that have been imported would then be paid again. Instead, this
//! module refuses a file if it cannot tell which of its lines have run.

use std::time::{Duration, SystemTime};

use mendlog_client::{Client, Period, Transfer};

use super::derived_id::DerivedId;
use super::records::Fault;
use super::refused::Refused;
use super::repeats::{self, Repeats};
use super::resemblance::{self, History, Suspects, contents};
use super::sheet::{LONG_HOLD, Lines, is_long_hold, report};
use super::uses::{Use, Uses, since, start_of_unmarked};
use super::{LINES_PER_REQUEST, markers};
use crate::error::{Error, Exit, Result};
use crate::output;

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
    /// Whether the user has said that the file has not run before the ID window.
    pub is_new: bool,
    /// How long a call to the cluster may take.
    pub deadline: Duration,
    /// A time from before the comparison.
    pub started: SystemTime,
    /// The log's incarnation, which is 0 unless the ledger has been restored.
    pub incarnation: u64,
}

fn unchecked(cause: mendlog_client::Error) -> Error {
    let is_too_long = matches!(cause, mendlog_client::Error::SearchTooLong { .. });
    let error = Error::from(cause)
        .during("nothing was imported, because an earlier run of this file could not be ruled out");
    match is_too_long {
        true => error
            .help("so on such a ledger, if no line has ever been sent, give each such an id, and leave out --name")
.help("on any ledger, a file that has never been sent needs only a search for its name if it has no id column, and a new --name"),
        false => error,
    }
}

impl Comparison<'_> {
    /// Finds what has run. Fails if running the rest could pay a line twice, or report another
    /// line's outcome for it.
    pub async fn check(&self, client: &Client, uses: &mut Uses) -> Result<(Repeats, Refused)> {
        let lines = &self.lines.items;
        uses.find(lines, None).await.map_err(unchecked)?;
        let mut began = None;
        if !lines.iter().all(|it| uses.has_paid_leg(it)) {
            began = self.find_older_runs(uses).await.map_err(unchecked)?;
        }
        let mut history = History {
            began,
            unmarked_until: uses.unmarked_until(),
        };
        let suspects = self.suspects(client, uses, history);
        let suspects = self.in_time(suspects).await?;
        if let Some(paid_at) = suspects.overlooked {
            let start = start_of_unmarked(paid_at).min(began.unwrap_or(u64::MAX));
            uses.find(lines, Some(since(start)))
                .await
                .map_err(unchecked)?;
            began = Some(start);
            history.began = began;
        }
        let period = began.map(since);

        let numbered = self.lines.numbers.iter().zip(lines);
        let too_long = numbered.filter(|it| is_long_hold(it.1) && uses.of(it.1.id).is_none());
        let too_long = Vec::from_iter(too_long.map(|it| (*it.0, LONG_HOLD.to_owned())));
        if !too_long.is_empty() {
            return Err(report(&too_long).help("correct them, and run the same command again"));
        }
        let redated = self.redated(uses);
        if !redated.is_empty() {
            return Err(report(&redated)
                .help("to finish or repeat that run, keep --created-at and the created_at column as they were")
                .help("to pay a line that is new or was refused, put only that line in a new file, under a new --name or with a new id"));
        }
        let swapped = self.swapped_kinds(uses);
        if !swapped.is_empty() {
            return Err(report(&swapped)
                .help("pay and fund lines that otherwise say the same are told apart only by their order")
                .help("keep those that have run in their first order, and put new ones below them"));
        }
        let thinned = self.thinned_repeats(uses, period).await?;
        if !thinned.is_empty() {
            return Err(report(&thinned)
                .help("none of the lines that say the same is still to run, so take them all out of the file, with their chains")
                .help("put a line that you have corrected in a new file, under a new --name"));
        }
        let first_run = began.into_iter().chain(uses.earliest(lines)).min();
        if self.is_new && first_run.is_some_and(|it| uses.is_before_window(it)) {
            return Err(Error::new("nothing was imported, because this --name or some of these IDs were used before the ID window")
                .help("give a new file a new --name or new IDs; to finish or repeat the old one, leave out --new")
                .exit(Exit::Usage));
        }
        let displaced = resemblance::displaced_lines(uses, self.lines);
        if !displaced.is_empty() {
            return Err(report(&displaced)
                .help("that line's id is now on another line; give each line that has run the id that it had"));
        }
        if let Some(name) = self.name {
            let altered = suspects.altered_lines(uses, self.lines, name, history);
            let altered = self.in_time(altered).await?;
            if !altered.is_empty() {
                return Err(report(&altered)
                    .help("a spreadsheet may have rewritten the paid line, or its id may have changed; if so, put it back as it was, or take it out")
                    .help("if it really is another payment, put only that line in a new file, under a new --name"));
            }
        }
        let has_run = period.is_some() || lines.iter().any(|it| uses.of(it.id).is_some());
        // A restore keeps the records of refusals without their name's marker.
        let may_have_run = has_run || self.incarnation != 0;
        let refused = Refused::read(uses, lines, self.name.filter(|_| may_have_run), period)
            .await
            .map_err(unchecked)?;
        let revived = refused.revived(uses, self.lines, self.name);
        if !revived.is_empty() {
            return Err(report(&revived)
                .help("a spreadsheet may have rewritten the refused line, which may since have been paid from another file; put it back as it was, or take it out")
                .help("if it is still to be paid, put only that line in a new file, under a new --name"));
        }
        let shared = self.shared_chains(uses);
        if !shared.is_empty() {
            return Err(report(&shared)
                .help("take that chain out of the file, since it cannot run again under this name")
                .help("if it was refused and is still to be paid, put only that chain in a new file, under a new --name"));
        }
        // An altered line also mixes its chain. This check comes last, because its advice would then
        // pay the chain again.
        let mixed = self.mixed_chains(uses);
        if !mixed.is_empty() {
            return Err(report(&mixed)
                .help("identical lines are told apart only by their order, so put the file back as it was")
                .help("to pay a chain that is new or was refused, put only that chain in a new file, under a new --name"));
        }
        let repeats = Repeats::read(uses, lines, self.derived, period).await;
        let repeats = repeats.map_err(unchecked)?;
        let unsure = repeats.thinned(self.lines);
        if !unsure.is_empty() {
            return Err(report(&unsure)
                .help("put back all the lines that say the same, if all were meant: those that have run will not run again")
                .help("or take them all out, and put those that are still to be paid in a new file, under a new --name"));
        }
        // The ledger is asked only if the answer can matter, since a replica of 0.5.0 lacks that call.
        if self.incarnation != 0 && !repeats.grown_since(u64::MAX, uses, self.lines).is_empty() {
            let restored_at = client.fenced_until().await.map_err(unchecked)?;
            let unsure = repeats.grown_since(restored_at, uses, self.lines);
            if !unsure.is_empty() {
                return Err(report(&unsure)
                    .help("take out all the lines that say the same, and put those that are still to be paid in a new file, under a new --name"));
            }
        }
        Ok((repeats, refused))
    }

    /// The line at `index`, as it is sent. A derived ID is dated, so that the ledger need not keep
    /// it for good. The date is from before the comparison, so a run that is paused until the
    /// comparison is out of date gets `TOO_OLD`.
    pub fn to_send(&self, index: usize) -> Transfer {
        let line = &self.lines.items[index];
        match (self.derived[index], line.created_at) {
            (Some(_), None) => line.clone().with_id_and_date(line.id, self.started),
            _ => line.clone(),
        }
    }

    /// Searches the history before the ID window. Returns when the name first ran, if it has.
    async fn find_older_runs(&self, uses: &mut Uses) -> mendlog_client::Result<Option<u64>> {
        let (derived, given) = self.split(0..self.lines.items.len());
        let own = uses.senders().own();
        uses.find_given(own, &given).await?;
        let mut beginnings = Vec::new();
        if let Some(name) = self.name {
            let marker = markers::of_name(name);
            beginnings.extend(uses.find_marked(own, marker.id, &derived).await?);
        }
        for (bank, indexes) in uses.senders().by_bank(&self.lines.items) {
            let other = uses.senders().other(bank);
            let (derived, given) = self.split(indexes);
            uses.find_given(other, &given).await?;
            if let Some(name) = self.name {
                let marker = markers::of_name(name);
                beginnings.extend(uses.find_marked(other, marker.id, &derived).await?);
            }
        }
        Ok(beginnings.into_iter().min())
    }

    /// Of the lines at `indexes`, those with derived IDs and those that give their own.
    fn split(&self, indexes: impl IntoIterator<Item = usize>) -> (Vec<&Transfer>, Vec<&Transfer>) {
        let mut derived = Vec::new();
        let mut given = Vec::new();
        for index in indexes {
            match self.derived[index] {
                Some(_) => derived.push(&self.lines.items[index]),
                None => given.push(&self.lines.items[index]),
            }
        }
        (derived, given)
    }

    /// Reads the statements for `history`, unless nothing in them could matter.
    async fn suspects(
        &self,
        client: &Client,
        uses: &mut Uses,
        history: History,
    ) -> mendlog_client::Result<Suspects> {
        if self.name.is_none() || history.periods().is_empty() {
            return Ok(Suspects::default());
        }
        Suspects::read(client, uses, self.lines, history).await
    }

    /// Runs one step of the search for altered lines. A busy account's statement can be of any
    /// length, so the whole step has a limit.
    async fn in_time<T>(&self, step: impl Future<Output = mendlog_client::Result<T>>) -> Result<T> {
        let requests = self.lines.items.len().div_ceil(LINES_PER_REQUEST);
        let limit = self.deadline.saturating_mul(requests as u32);
        match tokio::time::timeout(limit, step).await {
            Ok(found) => found.map_err(unchecked),
            Err(_) => Err(Error::new("nothing was imported, because the accounts' statements could not be read in time, to rule out an earlier run of this file")
                .help("run the same command again with a longer --deadline")
                .exit(Exit::NoAnswer)),
        }
    }

    /// The lines that ran under another date. They may be meant as new payments, as when next
    /// month's file is given this month's name, and would be reported as paid.
    fn redated(&self, uses: &Uses) -> Vec<(u64, Fault)> {
        let fault = |(index, transfer): (usize, &Transfer)| {
            // An ID that was named by its date is free after the window, so the ledger must refuse the line for good.
            // A payment still stops a line that is not so named, since every run searches all history for that line.
            // It also stops one that repeats it, which would be reported as paid.
            let is_repeated = |it: &Transfer| contents(it) == contents(transfer);
            let has_date = |it: &Transfer| it.created_at == transfer.created_at;
            let stops_line = match transfer.named_by_date {
                true => {
                    uses.accepted(transfer.id).any(is_repeated)
                        && !uses.accepted(transfer.id).any(has_date)
                }
                false => uses.is_accepted(transfer.id),
            };
            if uses.transfer(transfer.id)?.named_by_date && !stops_line {
                return None;
            }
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

    /// The `pay` lines whose derived IDs ran as funding, and the reverse.
    fn swapped_kinds(&self, uses: &Uses) -> Vec<(u64, Fault)> {
        let fault = |(index, line): (usize, &Transfer)| {
            let was_funding = uses.of(self.derived[index].and(Some(line.id))?)?.funding;
            (was_funding != line.funding).then(|| {
                let kind = if was_funding { "fund" } else { "pay" };
                let fault = format!("it would take the ID of a {kind} line that has run");
                (self.lines.numbers[index], fault)
            })
        };
        let lines = self.lines.items.iter().enumerate();
        lines.filter_map(fault).collect()
    }

    /// The chains that another sender has run, and that debit more than one bank. A line is looked up
    /// only under the senders who may debit its account, and a bank is shown only its own, so some of
    /// such a chain's lines seem not to have run.
    fn shared_chains(&self, uses: &Uses) -> Vec<(u64, Fault)> {
        let bank_of = |line: &Transfer| uses.senders().bank_of(line.debit);
        let fault = |chain: &[Transfer]| {
            let ran = chain.iter().find(|it| uses.was_sent_by_other(it.id))?;
            let bank = bank_of(ran)?;
            let mut unseen = chain
                .iter()
                .filter(|it| uses.of(it.id).is_none())
                .peekable();
            unseen.peek()?;
            unseen.all(|it| bank_of(it) != Some(bank)).then(|| {
                let sender = uses.senders().name_of_other(bank);
                let fate = if uses.is_accepted(ran.id) { "paid" } else { "refused" };
                format!("{sender} has already sent this chain's lines that debit bank {bank}, and they were {fate}")
            })
        };
        let mut faults = Vec::new();
        let mut start = 0;
        for chain in self.lines.items.split_inclusive(|it| !it.linked) {
            let is_derived = self.derived[start..][..chain.len()]
                .iter()
                .any(Option::is_some);
            let found = fault(chain).filter(|_| is_derived);
            faults.extend(found.map(|it| (self.lines.numbers[start], it)));
            start += chain.len();
        }
        faults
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
    async fn thinned_repeats(
        &self,
        uses: &mut Uses,
        period: Option<Period>,
    ) -> Result<Vec<(u64, Fault)>> {
        let groups = repeats::groups(self.derived);
        let lasts = groups
            .iter()
            .map(|&(index, last)| (&self.lines.items[index], last));
        uses.find_repeats(lasts.collect(), period)
            .await
            .map_err(unchecked)?;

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
