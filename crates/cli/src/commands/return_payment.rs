//! `mendlog return`: pays back an earlier payment.

use mendlog_client::{Client, Entry, Outcome, TransferKind, Uuid};

use crate::error::{Error, Exit, Result};
use crate::payment::{SenderFilter, Sending, parse_amount, parse_id};

/// Pay back some or all of a payment
#[derive(clap::Args)]
#[command(after_help = "\
A payment can be returned for 30 days, and its returns cannot together exceed it.
Name one that has left the ID window by its position, which statements show.

Examples:
  mendlog return 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --reason AC04
  mendlog return --position 1207 --amount 500")]
pub struct Args {
    /// The ID of the payment or post
    #[arg(value_parser = parse_id, required_unless_present = "position")]
    payment: Option<Uuid>,
    /// Its position in the log, instead of its ID
    #[arg(long, conflicts_with = "payment")]
    position: Option<u64>,
    /// How much to pay back, in minor units [default: the whole payment]
    #[arg(long, value_parser = parse_amount, allow_negative_numbers = true)]
    amount: Option<u64>,
    /// Why: up to four capital letters or digits, such as AC04
    #[arg(long, value_name = "CODE")]
    reason: Option<String>,
    #[command(flatten)]
    sender: SenderFilter,
    #[command(flatten)]
    sending: Sending,
}

/// Runs `mendlog return`.
pub async fn run(args: Args) -> Result {
    let client = args.sending.cluster.client()?;
    let position = match args.payment {
        Some(id) => find_payment(&client, id, &args.sender).await?,
        None => args.position.unwrap_or_default(),
    };
    let payment = client.returnable(position).await?;
    // Without `--amount`, return the payment's full amount and not what remains of it. The
    // remainder changes once the return has run, so running the command again would send a
    // different transfer under the same ID.
    let transfer = payment.pay_back(args.amount.unwrap_or(payment.original.amount));
    let transfer = transfer.with_reason(args.reason.unwrap_or_default());
    args.sending.send(&client, transfer).await
}

/// Returns the position of the accepted payment with this ID.
async fn find_payment(client: &Client, id: Uuid, sender: &SenderFilter) -> Result<u64> {
    let found = client.search_transfers(sender.search(), &[id]).await?;
    let is_payment = |entry: &&Entry| {
        let kind = entry.transfer().map(|transfer| transfer.kind);
        entry.outcome == Some(Outcome::Accepted)
            && matches!(
                kind,
                Some(TransferKind::Immediate | TransferKind::Post { .. })
            )
    };
    match found.entries.iter().filter(is_payment).collect::<Vec<_>>()[..] {
        [payment] => Ok(payment.position),
        [] => Err(Error::new(format!(
            "there is no accepted payment {id} in the ID window"
        ))
        .help("for a hold, give the ID of its post; for an older payment, give --position")
        .exit(Exit::NotFound)),
        _ => Err(Error::new(format!(
            "several senders have made a payment with the ID {id}"
        ))
        .help(format!(
            "`mendlog lookup {id}` shows them; choose one with --sender"
        ))
        .exit(Exit::Usage)),
    }
}
