//! `mendlog export`: writes the log, and the balances at the end of a cycle, as flat tables.
//!
//! It is an ordinary client that only reads. `cycle`, `moment` and `follow` are its modes. `source` reads
//! the cluster, `balances`, `entries` and `totals` make rows, and `table` writes them.

mod balances;
mod cycle;
mod entries;
mod follow;
mod moment;
mod partial;
mod source;
mod table;
mod totals;

use std::path::PathBuf;
use std::time::Duration;

use crate::connect::Cluster;
use crate::error::{Context, Result};
use crate::output::{self, Format};
pub use balances::Balance;
use source::Source;
use table::FileFormat;

/// Write a closed cycle's entries, closing balances and totals, or all balances at a time, as Parquet or CSV
///
/// The files are all as of the entry that closed the cycle, however busy the ledger is. They appear
/// together, in DIR/cycle-N, and only if the entries add up to the cycle's totals and every currency's
/// balances sum to zero. It needs an auditor's or an operator's certificate. docs/export.md has the columns.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog export --to books                  # the last cycle that was closed
  mendlog export --to books --cycle 12 --format csv
  mendlog export --to books --at 2027-01-31T17:00:00Z
  mendlog export --to stream --follow        # run it again, and it goes on where it stopped")]
pub struct Args {
    /// The directory to write in. If it does not exist, it is made for you alone
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// The cycle to export [default: the last one that was closed]. With --follow, the cycle at which a
    /// new directory begins [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    cycle: Option<u64>,
    /// Instead of a cycle, write every balance as of this time, in UTC, or `now`, to DIR/balances-POSITION
    #[arg(long, value_name = "TIME", value_parser = moment::parse_moment, conflicts_with_all = ["cycle", "follow"])]
    at: Option<moment::Moment>,
    /// The kind of file
    #[arg(long, value_name = "FORMAT", default_value = "parquet")]
    format: FileFormat,
    /// Write every entry once, to a series of files in DIR/log, and wait for more. DIR keeps the cursor
    #[arg(long)]
    follow: bool,
    /// With --follow, the longest that an entry waits for its file
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = humantime::parse_duration)]
    every: Duration,
    #[command(flatten)]
    output: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog export`.
pub fn run(args: Args) -> Result {
    block_on(async {
        let source = Source::connect(&args.cluster).await?;
        let made = output::create_directory(&args.to, 0o700);
        made.context(format!("cannot make {}", args.to.display()))?;
        match args.at {
            Some(moment) => moment::run(&args, &source, moment).await,
            None if args.follow => follow::run(&args, &source).await,
            None => cycle::run(&args, &source).await,
        }
    })
}

/// Every account that had been opened by `position`, in order, with its balance then. It must run in [`block_on`].
pub async fn balances_at(cluster: &Cluster, position: u64) -> Result<Vec<Balance>> {
    let source = Source::connect(cluster).await?;
    let incarnation = source.client().incarnation().await?;
    moment::balances(&source, incarnation, position).await
}

/// Runs a command that reads much of the ledger.
pub fn block_on(command: impl Future<Output = Result>) -> Result {
    // Give way to any replica on this machine. The threads inherit this.
    rustix::process::nice(10).ok();
    // The workers read the log and encode it, while this thread writes the files.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(source::WORKERS)
        .enable_all()
        .build()?;
    let result = runtime.block_on(command);
    // Do not wait for a look-up of a name that hangs.
    runtime.shutdown_background();
    result
}
