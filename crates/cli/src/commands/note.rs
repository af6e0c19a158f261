//! `mendlog note`: sends a message that moves no money.

use mendlog_client::{AccountId, Transfer};

use crate::error::Result;
use crate::payment::{Sending, parse_account};

/// Send a message to another account's bank, and move no money
#[derive(clap::Args)]
#[command(after_help = "\
The note is in both banks' feeds, and has a receipt. It is on no statement.

Example:
  mendlog note --from 1 --to 2 --reference 'Recall of invoice 88' --attachment camt056.xml")]
pub struct Args {
    /// An account of yours that the note is about
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    from: AccountId,
    /// An account in the same currency, whose bank gets the note
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    to: AccountId,
    #[command(flatten)]
    sending: Sending,
}

/// Runs `mendlog note`.
pub async fn run(args: Args) -> Result {
    let client = args.sending.cluster.client()?;
    let note = Transfer::note(args.from, args.to, []);
    args.sending.send(&client, note).await
}
