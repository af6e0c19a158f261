//! `mendlog load`: fills a new ledger with an older system's accounts and history, which keeps its
//! times. `docs/design/transfer-ids.md#loading` has the design.

mod files;
mod resume;

use std::path::PathBuf;
use std::time::Instant;

use ahash::{HashMap, HashSet};
use futures::stream::{self, StreamExt};
use mendlog_client::api::LoadingStatus;
use mendlog_client::{
    AccountId, AccountState, Client, Control, Error as ClientError, MAX_ITEMS, Outcome, Receipt,
    Uuid,
};
use mendlog_ledger::Loading;
use rayon::prelude::*;
use serde::Serialize;

pub use self::files::with_help_for_postgresql;
use self::files::{Files, Line, Times};
use self::resume::Loaded;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::once::Item;
use crate::output::{self, Format};
use crate::refusals::{transfer_verdict, why_not_opened};

/// How many transfers go in one call. They fit in a request whatever their references.
const TRANSFERS_PER_CALL: usize = 5_000;
/// How many calls are made at once. The client keeps no more than this many transfers in flight.
const CALLS_AT_ONCE: usize = 8;

/// Fill a new ledger with another system's accounts and history; only the operator may
///
/// Transfers keep their times, and holds their deadlines. They count in no cycle or limit, and reach no
/// bank's feed. The ledger must never have had an account before its first load, and then takes no payment
/// until `mendlog open`.
#[derive(clap::Args)]
#[command(after_help = "\
The first line of each CSV file names its columns, in any order:
  accounts    id, bank, currency; and if you like overdraft_limit
  transfers   from, to, amount, created_at; and if you like id, reference,
              kind (pay, fund, hold, post or void), expires_at or timeout_seconds, hold_id

All files are checked first, and their transfers are loaded together, in the order of their times. The load
stops at a line that the ledger refuses. Correct it, or after any interruption, run the same command again:
no line is loaded twice. To add further transfers in a later run, give the --after that this one prints.

Examples:
  mendlog load accounts.csv transfers.csv holds.csv
  mendlog load accounts.csv opening-balances.csv --created-at 2026-01-01")]
pub struct Args {
    /// The files, or - for standard input
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    times: Times,
    /// Add these transfers to those that a complete run has loaded, and that the files do not have. That
    /// run printed the position to give
    #[arg(
        long,
        value_name = "POSITION",
        default_value_t = 0,
        hide_default_value = true
    )]
    after: u64,
    /// Only check the files' form
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Default, Serialize)]
struct Summary {
    accounts: usize,
    accounts_earlier: usize,
    transfers: usize,
    transfers_earlier: usize,
    /// What `--after` must be in a run that adds to this one.
    after: u64,
}

impl Summary {
    fn of(files: &Files) -> Self {
        Self {
            accounts: files.accounts.len(),
            transfers: files.transfers.len(),
            ..Self::default()
        }
    }

    fn counts(&self) -> String {
        format!(
            "{} accounts and {} transfers",
            self.accounts, self.transfers
        )
    }
}

/// Runs `mendlog load`.
pub async fn run(args: Args) -> Result {
    let began = Instant::now();
    if args.dry_run {
        let summary = Summary::of(&Files::read(&args.files, &args.times)?);
        let text = || format!("{}, all well formed", summary.counts());
        return args.format.print_one(&summary, text);
    }
    let client = args.cluster.client()?;
    let before = loading_status(&args, client.positions(None).await?.position).await;
    // This comes before the files are read, so that `mendlog open` refuses however this run fails.
    let (position, loader) = match client.begin_loading().await {
        Err(ClientError::Refused(receipt)) => {
            return Err(why_not_begun(&args, &client, receipt).await);
        }
        begun => begun?,
    };
    let files = Files::read(&args.files, &args.times)?;
    let mut summary = Summary::of(&files);
    let unlisted = unlisted_banks(&client, &files).await?;
    files.refuse(files.repeated_ids(&unlisted))?;
    // Files of accounts say nothing about the transfers, so those stay as finished or unfinished as they were.
    let is_accounts_only = !files.has_transfers_file && args.after == 0;
    let may_finish =
        !is_accounts_only || before.is_none_or(|it| !it.unfinished || it.transfers == 0);
    let loaded = async {
        if args.after >= position {
            let error = Error::new(format!("the log does not reach --after {}", args.after));
            return Err(error.exit(Exit::Usage));
        }
        let status = loading_status(&args, position).await;
        let mut earlier = Loaded {
            count: 0,
            through: args.after,
        };
        if !is_accounts_only && status.as_ref().is_none_or(|it| it.transfers > 0) {
            earlier = resume::loaded_earlier(&client, &files, args.after).await?;
        }
        check_is_later(&files, earlier, status.map_or(0, |it| it.latest_time))?;
        summary.transfers_earlier = earlier.count;
        summary.accounts_earlier = open_accounts(&client, &files).await?;
        summary.after = load_transfers(&loader, &files, earlier).await?;
        if may_finish {
            finish(&args, &client, summary.after.max(position)).await?;
        }
        Ok(())
    };
    loaded.await.map_err(|error: Error| match error.code() {
        Exit::Usage | Exit::Refused => error,
        _ => error.help("run the same command again to finish: no line is loaded twice"),
    })?;
    args.format.print_one_written(&summary, || {
        let earlier = match (summary.accounts_earlier, summary.transfers_earlier) {
            (0, 0) => String::new(),
            (accounts, transfers) => format!(" An earlier run had loaded {accounts} and {transfers} of them."),
        };
        let more = match summary.after {
            0 => String::new(),
            after => format!("\nTo load further transfers, give --after {after}."),
        };
        let next = match may_finish {
            true => "Check the balances with `mendlog reconcile`, and then run `mendlog open`.",
            false => "An earlier run did not finish, so repeat the last load of transfers before `mendlog open`.",
        };
        format!(
            "Loaded {} in {:.1} s.{earlier}{more}\n{next}",
            summary.counts(),
            began.elapsed().as_secs_f64()
        )
    })
}

/// The loading phase, as a replica that has applied `position` has it.
async fn loading_status(args: &Args, position: u64) -> Option<LoadingStatus> {
    let replicas = args.cluster.replicas().ok()?;
    let asked = replicas.iter().map(|it| it.status());
    let mut answers = stream::FuturesUnordered::from_iter(asked);
    while let Some(answer) = answers.next().await {
        if let Some(status) = answer.ok().filter(|it| it.applied_position >= position) {
            return status.loading.into_option();
        }
    }
    None
}

async fn why_not_begun(args: &Args, client: &Client, receipt: Receipt) -> Error {
    let status = loading_status(args, receipt.position).await;
    let error = if receipt.outcome == Outcome::NeedsApproval
        && could_load(client, status.as_ref()).await
    {
        Error::new("an operator cannot load while the two-person rule is in force")
            .help("run `mendlog approval lift`, and require the rule again after the load")
    } else if status.is_some_and(|it| it.interrupted) {
        Error::new("the ledger has been restored or recovered, so nothing more can be loaded")
            .help("begin again with a new cluster, or run `mendlog open --unfinished-load` if `mendlog reconcile` finds no difference")
    } else {
        Error::new("this ledger is open, so nothing was loaded")
            .help("only a ledger that has never had an account, or a restore, can begin to load; set up a new cluster")
            .help("`mendlog import` makes new payments on an open ledger")
    };
    error.exit(Exit::Refused)
}

/// Whether the ledger is loading or has no account, so that only the two-person rule may be in the way.
async fn could_load(client: &Client, status: Option<&LoadingStatus>) -> bool {
    match status {
        Some(status) => !status.interrupted,
        None => !(client.list_accounts(None, None, 1).await).is_ok_and(|it| !it.is_empty()),
    }
}

/// Fails if the first line that is still to be loaded is from before `latest`, the last time that has been.
fn check_is_later(files: &Files, loaded: Loaded, latest: u64) -> Result {
    let next = files.transfers.get(loaded.count);
    let fault = |line: &Line| {
        let latest = output::time(latest);
        let why = format!(
            "it is from before {latest}, which the ledger has been loaded through; date it then, and give a hold its expires_at"
        );
        (line.place, why)
    };
    files.refuse(Vec::from_iter(
        next.filter(|it| it.time < latest).map(fault),
    ))
}

/// The banks of the accounts that transfers name, and that the files do not list. Names every line with an
/// account that the ledger lacks too, since the ledger would stop at the first.
async fn unlisted_banks(client: &Client, files: &Files) -> Result<HashMap<AccountId, u32>> {
    let listed = HashSet::from_iter(files.accounts.iter().map(|it| it.0.id));
    let named = files.transfers.par_iter();
    let named = named.flat_map_iter(|it| [it.debit, it.credit]);
    let mut unlisted: Vec<_> = named.filter(|it| !listed.contains(it)).collect();
    unlisted.par_sort_unstable();
    unlisted.dedup();
    let mut missing = HashSet::from_iter(unlisted.iter().copied());
    let mut banks = HashMap::default();
    let calls = unlisted.chunks(MAX_ITEMS).map(|ids| client.accounts(ids));
    let mut answers = stream::iter(calls).buffered(CALLS_AT_ONCE);
    while let Some(states) = answers.next().await {
        for state in states? {
            missing.remove(&state.account.id);
            banks.insert(state.account.id, state.account.bank);
        }
    }
    let fault = |line: &Line| {
        let mut accounts = [line.debit, line.credit].into_iter();
        let account = accounts.find(|it| missing.contains(it))?;
        Some((line.place, format!("there is no account {account}")))
    };
    files.refuse(files.transfers.iter().filter_map(fault).collect())?;
    Ok(banks)
}

/// Opens the accounts that are not open yet, and returns how many were.
async fn open_accounts(client: &Client, files: &Files) -> Result<usize> {
    let mut progress = Progress::new("accounts", 0, files.accounts.len());
    let calls = files.accounts.chunks(MAX_ITEMS).map(async |lines| {
        let accounts = Vec::from_iter(lines.iter().map(|it| it.0.clone()));
        (lines, Item::write(client, &accounts).await)
    });
    let mut answers = stream::iter(calls).buffered(CALLS_AT_ONCE);
    let mut earlier = 0;
    while let Some((lines, results)) = answers.next().await {
        for ((account, place), result) in lines.iter().zip(results?) {
            if result.outcome != Outcome::Accepted {
                let why = match client.account(account.id).await {
                    Ok(Some(AccountState { account: open, .. })) => format!(
                        "account {} is open already, for bank {} in {} with an overdraft limit of {}",
                        open.id, open.bank, open.currency, open.overdraft_limit
                    ),
                    _ => why_not_opened(result.outcome),
                };
                return Err(refused(format!("line {}: {why}", files.name(*place))));
            }
            earlier += usize::from(result.earlier);
        }
        progress.add(lines.len());
    }
    Ok(earlier)
}

/// Loads the rest of the transfers, and returns the position of the last.
async fn load_transfers(loader: &Client, files: &Files, earlier: Loaded) -> Result<u64> {
    let done = earlier.count;
    let mut through = earlier.through;
    let mut progress = Progress::new("transfers", done, files.transfers.len());
    let calls = files.transfers[done..].chunks(TRANSFERS_PER_CALL);
    let calls = calls.map(async |lines| {
        let transfers = lines.iter().map(Line::transfer).collect();
        (lines, loader.submit(transfers).await)
    });
    let mut answers = stream::iter(calls).buffered(CALLS_AT_ONCE);
    while let Some((lines, receipts)) = answers.next().await {
        for (line, receipt) in lines.iter().zip(receipts?.iter()) {
            if receipt.outcome != Outcome::Accepted || receipt.earlier {
                let name = files.name(line.place);
                return Err(refused(format!(
                    "line {name}: {}",
                    why_refused(line, receipt)
                )));
            }
            through = receipt.position;
        }
        progress.add(lines.len());
    }
    Ok(through)
}

/// Records that the load is finished, so that `mendlog open` may follow. It loaded no transfer after `through`.
async fn finish(args: &Args, client: &Client, through: u64) -> Result {
    let client_id = Uuid::from_u128(Loading::FINISHED.0);
    let receipts = client.apply_controls(vec![Control::BeginLoading { client_id }]);
    let position = receipts.await?.all_accepted()?;
    if (loading_status(args, position).await).is_some_and(|it| it.transfers == 0) {
        return Ok(());
    }
    // That entry has stopped any rival run, which may have been part of the way through other files.
    let checked = resume::check_none_after(client, through).await;
    if checked.is_err() {
        client.begin_loading().await?;
    }
    checked
}

/// The error for an attempt to open a ledger whose load has not finished.
pub fn unfinished(status: &LoadingStatus) -> Error {
    let error = Error::new(format!(
        "the ledger was not opened, because its load has not finished: it has {} transfers, and no more could be loaded afterwards",
        status.transfers
    ));
    let error = match status.interrupted {
        true => error
            .help("a restore or a recovery has ended the load, so begin again with a new cluster"),
        false => error
            .help("run `mendlog load` again, with the last files of transfers, until it succeeds"),
    };
    error
        .help("if `mendlog reconcile` finds no difference and nothing is missing, give --unfinished-load")
        .exit(Exit::Refused)
}

fn why_refused(line: &Line, receipt: Receipt) -> String {
    match receipt.earlier {
        true => format!("the transfer at position {} has its ID", receipt.position),
        false if receipt.outcome == Outcome::HoldIdInUse => {
            "another hold with its ID is still open; date this one after the end of that".to_owned()
        }
        false => transfer_verdict(&line.transfer(), receipt.outcome),
    }
}

fn refused(why: String) -> Error {
    Error::new(format!("the load stopped at {why}"))
        .help("correct that line or take it out, and run the same command again: no line is loaded twice")
        .exit(Exit::Refused)
}

/// Shows a bar on a terminal. Elsewhere, as in a job's log, it prints a line at each tenth of a long load.
struct Progress {
    bar: indicatif::ProgressBar,
    what: &'static str,
    done: usize,
    total: usize,
}

impl Progress {
    /// A load of fewer lines than this prints none.
    const LONG: usize = 100_000;

    fn new(what: &'static str, done: usize, total: usize) -> Self {
        Self {
            bar: output::progress(what, total as u64).with_position(done as u64),
            what,
            done,
            total,
        }
    }

    fn add(&mut self, lines: usize) {
        let tenths_before = 10 * self.done / self.total;
        self.done += lines;
        self.bar.set_position(self.done as u64);
        let is_due = self.total >= Self::LONG && 10 * self.done / self.total > tenths_before;
        if is_due && self.bar.is_hidden() {
            eprintln!("loaded {} of {} {}", self.done, self.total, self.what);
        }
    }
}
