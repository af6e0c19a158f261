//! `mendlog pay`: makes an immediate transfer.

use mendlog_client::Transfer;

use crate::error::Result;
use crate::payment::{Movement, Sending};

/// Move money from one account to another
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog pay --from 1 --to 2 --amount 1250 --reference 'Invoice 88'
  mendlog pay --from 1 --to 2 --amount 1250 --id 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --json")]
pub struct Args {
    #[command(flatten)]
    movement: Movement,
    /// Keep it out of the banks' net figures and caps, as for an opening balance or a top-up. Only the
    /// operator may
    #[arg(long)]
    funding: bool,
    #[command(flatten)]
    sending: Sending,
}

/// Runs `mendlog pay`.
pub async fn run(args: Args) -> Result {
    let Movement { from, to, amount } = args.movement;
    let client = args.sending.cluster.client()?;
    let transfer = Transfer {
        funding: args.funding,
        ..Transfer::new(from, to, amount)
    };
    args.sending.send(&client, transfer).await
}
