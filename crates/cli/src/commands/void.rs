//! `mendlog void`: cancels a hold.

use mendlog_client::Uuid;

use crate::error::Result;
use crate::payment::{SenderFilter, Sending, parse_id};

/// Release a hold, and move nothing
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  mendlog void 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --reference 'Payee declined'")]
pub struct Args {
    /// The hold's ID
    #[arg(value_parser = parse_id)]
    hold: Uuid,
    /// Why: up to four capital letters or digits, such as AC04
    #[arg(long, value_name = "CODE")]
    reason: Option<String>,
    #[command(flatten)]
    sender: SenderFilter,
    #[command(flatten)]
    sending: Sending,
}

/// Runs `mendlog void`.
pub async fn run(args: Args) -> Result {
    let client = args.sending.cluster.client()?;
    let hold = args
        .sending
        .hold_to_close(&client, args.hold, &args.sender)
        .await?;
    let void = hold.void().with_reason(args.reason.unwrap_or_default());
    args.sending.send(&client, void).await
}
