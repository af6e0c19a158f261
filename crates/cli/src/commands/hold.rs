//! `mendlog hold`: reserves money, which is the first step of a two-phase payment.

use std::time::Duration;

use mendlog_client::Transfer;

use crate::error::Result;
use crate::payment::{Movement, Sending};

/// Reserve money until it is posted, voided, or the hold expires
#[derive(clap::Args)]
#[command(after_help = "\
A firm hold's timeout runs from its date: --created-at, or the time in a version 7 --id.

Examples:
  mendlog hold --from 1 --to 2 --amount 2500 --timeout 10s --firm
  mendlog hold --from 1 --to 2 --amount 2500 --timeout 10m
  HOLD=$(mendlog hold --from 1 --to 2 --amount 2500 --json | jq -r .id); mendlog post $HOLD")]
pub struct Args {
    #[command(flatten)]
    movement: Movement,
    /// How long until it expires, up to 30days
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Let only the payee's bank close it: for the whole amount, or with a reason
    #[arg(long)]
    firm: bool,
    #[command(flatten)]
    sending: Sending,
}

/// Runs `mendlog hold`.
pub async fn run(args: Args) -> Result {
    let Movement { from, to, amount } = args.movement;
    let client = args.sending.cluster.client()?;
    let hold = match args.firm {
        true => Transfer::firm_hold(from, to, amount, args.timeout),
        false => Transfer::hold(from, to, amount, args.timeout),
    };
    args.sending.send(&client, hold).await
}
