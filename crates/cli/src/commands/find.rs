//! `mendlog find`: searches a range of time for transfers, by account, reference and amount.
//!
//! The replicas do the searching. The command cuts the range into slices, and has several searched at once.

use std::pin::pin;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use clap::builder::NonEmptyStringValueParser;
use futures::{StreamExt, TryStreamExt, stream};
use mendlog_client::{AccountId, Client, Entry, LogSearch, MAX_LIST_ITEMS, Period};

use super::log;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format};
use crate::payment::{parse_account, parse_amount};
use crate::spare_backups::spare_backups;
use crate::times::parse_time;

/// The entries in a slice. A replica searches up to this many in one call.
const SLICE_ENTRIES: u64 = 1 << 18;
/// How many slices are searched at once. Each call first waits for a round trip between the sites.
const SLICES_AT_ONCE: usize = 6;

/// Find transfers by reference, account and amount, in a range of time
#[derive(clap::Args)]
#[command(after_help = "\
A transfer must pass every test that is given. A bank finds only its own. There is
no index, so the time that this takes depends on the range. Exits with 4 if nothing
is found.

Examples:
  mendlog find --since 2027-01-30 --reference 'Invoice 88'
  mendlog find --since 2h --account 12 --min-amount 100000 --accepted
  mendlog find --since 2027-01-30 --until 2027-01-31 --amount 1250 --json")]
pub struct Args {
    /// Only what was logged from this time on, in UTC, or from this long ago, as in 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time_or_age)]
    since: SystemTime,
    /// Only what was logged up to this time, in the same form. A date alone means the start of that day
    #[arg(long, value_name = "TIME", value_parser = parse_time_or_age)]
    until: Option<SystemTime>,
    /// From or to this account
    #[arg(long, value_parser = parse_account)]
    account: Option<AccountId>,
    /// With exactly this reference
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    reference: Option<String>,
    /// With this in its reference, whatever the case of the letters A to Z
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    reference_contains: Option<String>,
    /// Of exactly this many minor units
    #[arg(long, value_parser = parse_amount, conflicts_with_all = ["min_amount", "max_amount"])]
    amount: Option<u64>,
    /// Of at least this many
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    min_amount: Option<u64>,
    /// Of at most this many
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    max_amount: Option<u64>,
    /// Leave out transfers that were refused, or only proposed
    #[arg(long)]
    accepted: bool,
    /// Start after this position, as when a search has stopped at its limit
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    after: u64,
    /// Stop after this many transfers
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

fn parse_time_or_age(text: &str) -> Result<SystemTime, &'static str> {
    let ago = |age: Duration| SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH);
    parse_time(text).or_else(|flaw| humantime::parse_duration(text).map(ago).or(Err(flaw)))
}

/// Runs `mendlog find`.
pub async fn run(args: Args) -> Result {
    if args.account == Some(AccountId(0)) {
        return Err(Error::new("an account's number cannot be 0").exit(Exit::Usage));
    }
    let search = LogSearch {
        account: args.account,
        reference: args.reference.unwrap_or_default(),
        reference_contains: args.reference_contains.unwrap_or_default(),
        min_amount: args.amount.or(args.min_amount).unwrap_or(0),
        max_amount: args.amount.or(args.max_amount),
        accepted_only: args.accepted,
        period: Period {
            since: Some(args.since),
            until: args.until,
        },
        after_position: args.after,
        last_position: None,
        limit: args.limit.min(MAX_LIST_ITEMS),
    };
    let clients = spare_backups(&args.cluster).await?;
    // The first page says which positions the range of time covers.
    let first = clients[0].search_log(&search).await?;
    let limit = args.limit as usize;
    let (last, incarnation) = (first.last_position, first.incarnation);
    let starts = (first.through_position..last).step_by(SLICE_ENTRIES as usize);
    let progress = output::progress("searching", last.saturating_sub(first.through_position));
    let slices = starts.zip(clients.iter().cycle()).map(|(after, client)| {
        let slice = LogSearch {
            after_position: after,
            last_position: Some(last.min(after + SLICE_ENTRIES)),
            ..search.clone()
        };
        search_slice(client, slice, incarnation, limit)
    });
    let later = stream::iter(slices).buffered(SLICES_AT_ONCE);
    let mut found = pin!(stream::iter([Ok(first.entries)]).chain(later));

    let mut printed = 0;
    while let Some(mut entries) = found.try_next().await? {
        entries.truncate(limit - printed);
        printed += entries.len();
        if let Some(newest) = entries.last() {
            let lines = |all: &[Entry]| Vec::from_iter(all.iter().map(log::line)).join("\n");
            progress.suspend(|| args.format.print(&entries, lines))?;
            if printed == limit {
                progress.finish_and_clear();
                eprintln!(
                    "stopped at the limit of {limit}; go on with --after {}",
                    newest.position
                );
                return Ok(());
            }
        }
        progress.inc(SLICE_ENTRIES);
    }
    if printed > 0 {
        return Ok(());
    }
    let mut error = Error::new("no transfer matches in that range of time");
    if args.cluster.has_tls() && clients[0].is_bank().await.unwrap_or(false) {
        error = error.help("a bank's search leaves out what was loaded from an older system; `mendlog statement` and `mendlog lookup` show that");
    }
    Err(error.exit(Exit::NotFound))
}

/// The matches in one slice, or at least the first `limit` of them.
async fn search_slice(
    client: &Client,
    slice: LogSearch,
    incarnation: u64,
    limit: usize,
) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    let mut next = Some(slice);
    while let Some(search) = next.filter(|_| entries.len() < limit) {
        let page = client.search_log(&search).await?;
        if page.incarnation != incarnation {
            return Err(
                Error::new("the ledger was restored during the search").help("run it again")
            );
        }
        next = search.after(&page);
        entries.extend(page.entries);
    }
    Ok(entries)
}
