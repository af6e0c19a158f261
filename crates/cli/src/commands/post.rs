//! `mendlog post`: settles a hold, by moving all or part of its money.

use mendlog_client::Uuid;

use crate::error::Result;
use crate::payment::{SenderFilter, Sending, parse_amount, parse_id};

/// Settle a hold: move all or part of its money, and release the rest
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog post 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90
  mendlog post 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --amount 2000")]
pub struct Args {
    /// The hold's ID
    #[arg(value_parser = parse_id)]
    hold: Uuid,
    /// How much to move, in minor units [default: all that is held]
    #[arg(long, value_parser = parse_amount, allow_negative_numbers = true)]
    amount: Option<u64>,
    #[command(flatten)]
    sender: SenderFilter,
    #[command(flatten)]
    sending: Sending,
}

/// Runs `mendlog post`.
pub async fn run(args: Args) -> Result {
    let client = args.sending.cluster.client()?;
    let hold = args
        .sending
        .hold_to_close(&client, args.hold, &args.sender)
        .await?;
    let post = hold.post(args.amount.unwrap_or(hold.amount));
    args.sending.send(&client, post).await
}
