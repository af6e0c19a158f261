//! `mendlog cycle`: closes settlement cycles, and shows their totals.

use mendlog_client::{Change, Control, Cycle, Outcome};

use super::account::parse_bank;
use super::spelling;
use super::{cycle_export, cycle_settle};
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format};
use crate::proposing::{Proposing, needs_approval, propose};

/// Close a settlement cycle, record its settlement, or read one that has been closed
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Close(Close),
    Settle(cycle_settle::Settle),
    Unsettled(cycle_settle::Unsettled),
    Show(Show),
    Export(cycle_export::Args),
}

/// Close the open cycle, and show its totals; only the operator may
#[derive(clap::Args)]
#[command(after_help = "\
Payments do not pause. The command can be run again, and never closes a second
cycle. `mendlog bank show` gives the open cycle's number.

Examples:
  mendlog cycle close 12")]
struct Close {
    /// The number of the cycle to close
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    cycle: u64,
    #[command(flatten)]
    proposing: Proposing,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Show a closed cycle's bounds, and what banks sent and received in it
#[derive(clap::Args)]
#[command(after_help = "\
A bank sees its own totals. The operator sees every bank's. For the open cycle,
see `mendlog bank show`.

Examples:
  mendlog cycle show
  mendlog cycle show 12 --bank 7 --json")]
struct Show {
    /// The cycle's number [default: the last one that was closed]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    cycle: Option<u64>,
    /// Only this bank's totals
    #[arg(long, value_parser = parse_bank)]
    bank: Option<u32>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog cycle`.
pub async fn run(args: Args) -> Result {
    match args.action {
        Action::Close(args) => close(args).await,
        Action::Settle(args) => cycle_settle::settle(args).await,
        Action::Unsettled(args) => cycle_settle::list(args).await,
        Action::Export(args) => cycle_export::run(args).await,
        Action::Show(args) => {
            let client = args.cluster.client()?;
            spelling::check_read(&client, args.bank).await?;
            let cycle = client.cycle(args.cycle, args.bank).await?;
            args.format.print_one(&cycle, || table(&cycle))
        }
    }
}

async fn close(args: Close) -> Result {
    let client = args.cluster.client()?;
    let open = client.positions(None).await?.cycle;
    let number = args.cycle;
    if number > open {
        return Err(Error::new(format!("cycle {number} has not begun"))
            .help(format!("the open cycle is {open}"))
            .exit(Exit::NotFound));
    }
    if number == open {
        let control = Control::CloseCycle {
            cycle: Some(number),
        };
        if args.proposing.propose {
            return propose(&client, Change::Controls(vec![control]), args.format).await;
        }
        let receipts = client
            .apply_controls(vec![control])
            .await
            .map_err(|error| {
                let is_unknown = matches!(error, mendlog_client::Error::Unknown(_));
                let error = Error::from(error);
                match is_unknown {
                    true => error.help(format!(
                        "run `mendlog cycle close {number}`, which cannot close two"
                    )),
                    false => error,
                }
            })?;
        if receipts.outcomes == [Outcome::NeedsApproval] {
            return Err(needs_approval());
        }
        if receipts.outcomes == [Outcome::TooManyUnsettledCycles] {
            return Err(Error::new(format!("cycle {number} stays open, because too many closed cycles are unsettled"))
                .help("`mendlog cycle unsettled` lists them. Record those that have been paid with `mendlog cycle settle`, or allow more with `mendlog limits set --default --unsettled-cycles N`")
                .exit(Exit::Refused));
        }
        // The control names the cycle to close, and is refused if that cycle is no longer the open
        // one.
        if receipts.outcomes != [Outcome::Accepted] {
            eprintln!("cycle {number} was already closed");
        }
    } else {
        eprintln!("cycle {number} was already closed");
    }
    let cycle = client.cycle(Some(number), None).await.map_err(|error| {
        Error::from(error)
            .help(format!(
                "cycle {number} is closed; `mendlog cycle show {number}` has its totals"
            ))
            .exit(Exit::NoAnswer)
    })?;
    args.format.print_one_written(&cycle, || table(&cycle))
}

fn table(cycle: &Cycle) -> String {
    let bounds = format!(
        "cycle {}, from position {} to {}, closed at {}",
        cycle.cycle,
        cycle.first_position,
        cycle.last_position,
        output::time(cycle.closed_at)
    );
    if cycle.totals.is_empty() {
        return format!("{bounds}\nnothing was sent or received");
    }
    let rows = cycle.totals.iter().map(|totals| {
        [
            totals.bank.to_string(),
            totals.currency.clone(),
            totals.sent_count.to_string(),
            totals.sent.to_string(),
            totals.received_count.to_string(),
            totals.received.to_string(),
            totals.net.to_string(),
        ]
    });
    let headings = [
        ">BANK",
        "CURRENCY",
        ">PAYMENTS OUT",
        ">SENT",
        ">PAYMENTS IN",
        ">RECEIVED",
        ">NET",
    ];
    format!("{bounds}\n{}", output::table(headings, rows))
}
