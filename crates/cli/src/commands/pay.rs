//! `mendlog pay`: makes an immediate transfer.

use mendlog_client::{AccountId, Transfer};

use crate::error::Result;
use crate::payment::{Sending, Terms, parse_account, parse_amount};

/// Move money from one account to another
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog pay --from 1 --to 2 --amount 1250 --reference 'Invoice 88'
  mendlog pay --from 1 --to 2 --up-to all
  mendlog pay --from 1 --to 2 --amount 1250 --id 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --json")]
pub struct Args {
    /// The account to debit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    from: AccountId,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    to: AccountId,
    /// In minor units, such as pence
    #[arg(long, value_parser = parse_amount, allow_negative_numbers = true, required_unless_present = "up_to")]
    amount: Option<u64>,
    #[command(flatten)]
    terms: Terms,
    /// Keep it out of the banks' net figures and caps, as for an opening balance or a top-up. Only the
    /// operator may
    #[arg(long)]
    funding: bool,
    #[command(flatten)]
    sending: Sending,
}

/// Runs `mendlog pay`.
pub async fn run(args: Args) -> Result {
    let client = args.sending.cluster.client()?;
    let transfer = Transfer {
        funding: args.funding,
        ..Transfer::new(args.from, args.to, args.amount.unwrap_or(0))
    };
    args.sending.send(&client, args.terms.apply(transfer)).await
}
