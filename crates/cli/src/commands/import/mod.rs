//! `mendlog import`: writes the transfers or accounts of a CSV file, each exactly once however
//! often the command is run.
//!
//! It keeps no progress file, which could be lost or stale. Each line has an ID that is the same on
//! every run, and the ledger knows which IDs it has seen. `docs/design/transfer-ids.md#imports` has the design.

mod amount_comma;
mod announce;
mod copies;
pub(super) mod derived_id;
mod earlier;
mod held_back;
mod hold_references;
mod markers;
pub(super) mod records;
mod refused;
mod repeats;
mod resemblance;
mod senders;
pub(super) mod sheet;
mod summary;
pub(super) mod table;
mod turns;
mod uses;

use std::cell::RefCell;
use std::collections::HashSet;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use mendlog_client::{Client, Outcome, Transfer};
use tokio::sync::Mutex;

use self::earlier::Comparison;
use self::held_back::HeldBack;
use self::senders::Senders;
use self::sheet::{Lines, Sheet};
use self::summary::Summary;
use self::turns::{TakeOver, Turns};
use self::uses::Uses;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::once::{Item, WriteResult};
use crate::output::{self, Format};
use crate::times::parse_time;

/// The most lines per request. As an exception, a chain with more lines than this is sent whole, in
/// a request of its own.
const LINES_PER_REQUEST: usize = 2_000;

/// Make the transfers, or open the accounts, of a CSV file
#[derive(clap::Args)]
#[command(after_help = "\
The first line names the columns, in any order:
  transfers   from, to, amount; and if you like id, reference, linked (true chains a line to the next),
              kind (pay, hold, post or void), timeout_seconds, hold_id, created_at, named_by_date
  accounts    id, bank, currency; and if you like overdraft_limit

The whole file is checked first, and if any line is malformed nothing runs. Then lines run in order, and one
that is refused does not stop the rest. If an import is interrupted, run it again: no line runs twice.
Fields are separated by commas, semicolons or tabs, in UTF-8 or UTF-16.
The last line must have a line ending, which shows that it was not cut short.

Examples:
  mendlog import accounts.csv
  mendlog import payroll.csv --name payroll-2027-01")]
pub struct Args {
    /// The file, or - for standard input
    file: PathBuf,
    /// For transfers without an id: a name for this import, from which their IDs are made. The same
    /// line under the same name is never paid twice, so next month's file needs a new name
    #[arg(long)]
    name: Option<String>,
    /// For transfers without a created_at: when they were first made, in UTC. Give the same time on
    /// every run
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    created_at: Option<SystemTime>,
    /// Stop if the name or any line was used before the ID window, instead of finishing that run
    #[arg(long)]
    new: bool,
    /// Go on although another version of this file has not finished. First make sure that its run
    /// has stopped for good, and then give what the refusal names: a position, or POSITION@INCARNATION after a restore
    #[arg(long, value_name = "POSITION", requires = "name")]
    take_over: Option<TakeOver>,
    /// Only check the file's form
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    resending: crate::payment::Resending,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog import`.
pub async fn run(args: Args) -> Result {
    let name = args.name.as_deref();
    let bytes = table::read_file(&args.file)?;
    match Sheet::read(&bytes, name)? {
        Sheet::Accounts(lines) if args.dry_run => report_form(&args, lines.items.len()),
        Sheet::Transfers(lines, _) if args.dry_run => report_form(&args, lines.items.len()),
        Sheet::Accounts(lines) => {
            let (_, client) = connect(&args).await?;
            let write =
                async |range: Range<usize>| Ok(Item::write(&client, &lines.items[range]).await?);
            import(&args, &lines, write, async { Ok(()) }).await
        }
        Sheet::Transfers(mut lines, derived) => {
            let has_own_date: Vec<bool> = lines
                .items
                .iter()
                .map(|it| it.created_at.is_some())
                .collect();
            if let Some(date) = args.created_at {
                for transfer in lines
                    .items
                    .iter_mut()
                    .filter(|transfer| transfer.created_at.is_none())
                {
                    *transfer = transfer.clone().with_id_and_date(transfer.id, date);
                }
            }
            // A date in whole seconds takes less space in the log.
            let started = UNIX_EPOCH + Duration::from_secs(UNIX_EPOCH.elapsed()?.as_secs());
            let (incarnation, client) = connect(&args).await?;
            let file = Comparison {
                lines: &lines,
                derived: &derived,
                has_own_date: &has_own_date,
                name,
                is_new: args.new,
                deadline: args.cluster.deadline,
                started,
                incarnation,
            };
            let senders = match args.cluster.has_tls() {
                true => Senders::read(&client, &lines.items).await?,
                false => Senders::default(),
            };
            let mut turns = Turns::read(&client, &file, &senders).await?;
            if let Some(word) = args.take_over.filter(|it| it.incarnation == incarnation) {
                turns.take_over(word.position).await?;
            }
            let mut uses = Uses::new(&client, senders);
            let (repeats, refused) = file.check(&client, &mut uses).await?;
            let closed = closed_by_others(&client, &file, &uses).await?;
            announce::announce(&client, &file, &uses, &closed).await?;
            turns.take(&uses).await?;
            copies::check(&client, &file, &uses).await?;
            announce::count_repeats(&client, &file, &repeats).await?;
            let refused = RefCell::new(refused);
            // Without the incarnation, a fenced line means that the file was not meant as a resend.
            let is_resend = args.resending.incarnation.is_some();
            let held_back = Mutex::new(HeldBack::default());
            let submit = async |lines: Vec<Transfer>| match is_resend {
                true => held_back.lock().await.submit(&client, &lines).await,
                false => Ok(Vec::from_iter(
                    client.submit(lines).await?.iter().map(WriteResult::from),
                )),
            };
            let write = async |range| {
                write_transfers(&client, &file, &uses, &refused, &submit, range).await
            };
            let finish = async {
                held_back.lock().await.expect_none()?;
                turns.end().await
            };
            import(&args, &lines, write, finish).await
        }
    }
}

/// Connects, unless the two-person rule would refuse every line and so use up its ID.
///
/// The client stops at a restore, which can undo earlier lines, and the markers that guard later ones.
async fn connect(args: &Args) -> Result<(u64, Client)> {
    let (incarnation, client) = args
        .resending
        .client(&args.cluster.client()?)
        .until_restored()
        .await?;
    let is_operator = args.cluster.has_tls() && !client.is_bank().await?;
    if is_operator && client.proposals().await?.approval_required {
        return Err(
            Error::new("an operator cannot import while the two-person rule is in force")
                .help("import with the bank's certificate, or first run `mendlog approval lift`")
                .help("nothing was sent, and this is no refusal: an earlier run may have paid these lines")
                .exit(Exit::Usage),
        );
    }
    Ok((incarnation, client))
}

fn report_form(args: &Args, lines: usize) -> Result {
    args.format.print_one(&Summary::new(lines), || {
        format!("{lines} lines, all well formed")
    })
}

/// The results of the lines of one request.
type Written = Result<Vec<WriteResult>>;

/// The lines in `range`, as they are sent.
async fn to_send(
    client: &Client,
    file: &Comparison<'_>,
    uses: &Uses,
    range: Range<usize>,
) -> Vec<Transfer> {
    let mut lines = Vec::from_iter(range.map(|index| file.to_send(index)));
    hold_references::fill(client, uses, &mut lines).await;
    lines
}

/// The indexes of the posts and voids that have been accepted although `uses` has no sign of it, because the payee's
/// bank sent them. They will never be sent again, so they need no claim, and yield to none.
async fn closed_by_others(
    client: &Client,
    file: &Comparison<'_>,
    uses: &Uses,
) -> Result<HashSet<usize>> {
    let is_claimed = |line: &Transfer| {
        line.kind.hold_id().is_some()
            && uses.of(line.id).is_none()
            && uses.senders().bank_of(line.debit).is_some()
    };
    let mut closed = HashSet::new();
    let mut done = 0;
    while done < file.lines.items.len() {
        let items = next_request(&file.lines.items[done..]);
        let range = done..done + items.len();
        done = range.end;
        if items.iter().any(is_claimed) {
            let lines = to_send(client, file, uses, range.clone()).await;
            let receipts = range.zip(uses.receipts(&lines).await?);
            let accepted =
                receipts.filter(|it| it.1.is_some_and(|it| it.outcome == Outcome::Accepted));
            closed.extend(
                accepted
                    .map(|it| it.0)
                    .filter(|&it| uses.of(file.lines.items[it].id).is_none()),
            );
        }
    }
    Ok(closed)
}

/// Sends the chains in `range` that have not run, and returns a result for every line in it.
async fn write_transfers(
    client: &Client,
    file: &Comparison<'_>,
    uses: &Uses,
    refused: &RefCell<refused::Refused>,
    submit: &impl AsyncFn(Vec<Transfer>) -> Written,
    range: Range<usize>,
) -> Written {
    let lines = to_send(client, file, uses, range.clone()).await;
    let earlier = uses.receipts(&lines).await?;
    let unsent = lines
        .into_iter()
        .zip(&earlier)
        .filter(|(_, receipt)| receipt.is_none());
    let mut unsent: Vec<_> = unsent.map(|(line, _)| line).collect();
    client.vouch_for(&mut unsent).await?;
    let mut sent = Vec::new();
    if !unsent.is_empty() {
        sent = submit(unsent).await?;
    }
    let mut sent = sent.into_iter();
    let results: Vec<WriteResult> = (earlier.into_iter())
        .map(|it| it.map(WriteResult::from).or_else(|| sent.next()))
        .map(|it| it.expect("each line was found or sent"))
        .collect();
    let is_final_refusal = |it: Outcome| it != Outcome::Accepted && it.is_final();
    let refusals = range
        .zip(&results)
        .filter(|it| is_final_refusal(it.1.outcome));
    let record_of = |(index, _): (usize, _)| {
        let name = file.derived[index].and(file.name)?;
        let record = refused
            .borrow_mut()
            .new_record(name, &file.lines.items[index])?;
        Some(record.clone().with_id_and_date(record.id, file.started))
    };
    let records = Vec::from_iter(refusals.filter_map(record_of));
    for records in records.chunks(LINES_PER_REQUEST) {
        let logged = announce::log_once(client, records).await;
        logged.map_err(|it| {
            it.during("lines have run, but their refusals could not be recorded")
                .exit(Exit::NoAnswer)
        })?;
    }
    Ok(results)
}

/// Runs the lines through `write`, which takes a range of their indexes, and reports the results.
/// `finish` runs once every line has one.
async fn import<T: Item>(
    args: &Args,
    lines: &Lines<T>,
    write: impl AsyncFn(Range<usize>) -> Written,
    finish: impl Future<Output = Result>,
) -> Result {
    let mut summary = Summary::new(lines.items.len());
    let run = async {
        send(write, lines, &mut summary, args.format).await?;
        finish.await
    };
    let ended = tokio::select! {
        ended = run => ended,
        _ = tokio::signal::ctrl_c() => Err(Error::new("interrupted").exit(Exit::NoAnswer)),
    };
    args.format
        .print_one_written(&summary, || summary.to_string())?;
    summary.conclude::<T>(ended)
}

/// Sends the lines one request at a time, because a line may spend what an earlier one paid in.
async fn send<T: Item>(
    write: impl AsyncFn(Range<usize>) -> Written,
    lines: &Lines<T>,
    summary: &mut Summary,
    format: Format,
) -> Result {
    let bar = output::progress("importing", lines.items.len() as u64);
    let mut done = 0;
    while done < lines.items.len() {
        let items = next_request(&lines.items[done..]);
        let results = write(done..done + items.len()).await?;
        for ((item, &line), result) in items.iter().zip(&lines.numbers[done..]).zip(results) {
            if let Some(remark) = summary.add(item, line, result)
                && !format.json
            {
                bar.suspend(|| eprintln!("line {line}: {remark}"));
            }
        }
        done += items.len();
        bar.set_position(done as u64);
    }
    Ok(())
}

/// The lines for the next request: as many whole chains as fit in [`LINES_PER_REQUEST`], or one
/// chain if it alone is longer.
fn next_request<T: Item>(rest: &[T]) -> &[T] {
    let ends_chain = |item: &T| !item.is_linked();
    let last = rest[..rest.len().min(LINES_PER_REQUEST)]
        .iter()
        .rposition(ends_chain);
    &rest[..=last
        .or_else(|| rest.iter().position(ends_chain))
        .expect("the sheet's last line is not linked")]
}

#[cfg(test)]
mod tests {
    use mendlog_client::AccountId;

    use super::*;

    #[test]
    fn a_request_never_ends_inside_a_chain() {
        let single = Transfer::new(AccountId(1), AccountId(2), 1);
        let mut lines = vec![single.clone(); 3 * LINES_PER_REQUEST];
        assert_eq!(next_request(&lines).len(), LINES_PER_REQUEST);

        lines[LINES_PER_REQUEST - 2..2 * LINES_PER_REQUEST].fill(single.linked());
        assert_eq!(next_request(&lines).len(), LINES_PER_REQUEST - 2);
        assert_eq!(
            next_request(&lines[LINES_PER_REQUEST - 2..]).len(),
            LINES_PER_REQUEST + 3
        );
    }
}
