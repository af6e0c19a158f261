//! `mendlog return`: pays back an earlier payment.

use std::time::{Duration, UNIX_EPOCH};

use mendlog_client::{
    Client, Entry, Original, Outcome, Returnable, Search, Sender, Transfer, TransferKind, Uuid,
};

use crate::error::{Error, Exit, Result};
use crate::payment::{
    SenderFilter, Sending, Terms, choose_among, id_conflict, parse_amount, parse_id,
};

/// Pay back some or all of a payment
#[derive(clap::Args)]
#[command(after_help = "\
A payment can be returned for 30 days, unless the operator has set another period.
Its returns cannot together exceed it. For one that has left the ID window, add its
--sender, or its --position, which statements show.

Examples:
  mendlog return 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --reason AC04
  mendlog return 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --position 1207 --amount 500
  mendlog return 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --up-to all --despite-freeze --reason FRAD")]
pub struct Args {
    /// The payment's ID. For one in two steps, that of its hold or its post
    #[arg(value_parser = parse_id, required_unless_present = "position")]
    payment: Option<Uuid>,
    /// Its position in the log. The ID may then be left out, unless the ledger has been restored
    #[arg(long)]
    position: Option<u64>,
    /// How much to pay back, in minor units [default: the whole payment]
    #[arg(long, value_parser = parse_amount, allow_negative_numbers = true)]
    amount: Option<u64>,
    #[command(flatten)]
    terms: Terms,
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
    let payment = match returnable(&client, &args).await {
        Ok(payment) => payment.pay_back(payment.original.amount),
        Err(error) => returned_earlier(&client, &args, error).await?,
    };
    // Without `--amount`, return the payment's full amount and not what remains of it. The
    // remainder changes once the return has run, so running the command again would send a
    // different transfer under the same ID.
    let transfer = Transfer {
        amount: args.amount.unwrap_or(payment.amount),
        ..payment.with_reason(args.reason.unwrap_or_default())
    };
    args.sending.send(&client, args.terms.apply(transfer)).await
}

/// The return of the whole of the payment that an earlier run returned under `--id`. `error` is the
/// failure to find that payment now.
async fn returned_earlier(client: &Client, args: &Args, error: Error) -> Result<Transfer> {
    let is_same = |earlier: &Transfer| {
        matches!(earlier.kind, TransferKind::Return { original }
            if args.payment.is_none_or(|id| id == original.id)
                && args.position.is_none_or(|it| it == original.position))
    };
    let (_, earlier) = args.sending.sent_earlier(client, error, is_same).await?;
    let TransferKind::Return { original } = earlier.kind else {
        unreachable!("only a return is the same");
    };
    let is_senders = is_from_sender(client, args, original).await;
    if !is_senders.map_err(|error| error.exit(Exit::NoAnswer))? {
        return Err(id_conflict(earlier.id));
    }
    Ok(Transfer {
        kind: earlier.kind,
        ..Transfer::new(earlier.debit, earlier.credit, original.amount)
    })
}

/// Whether the sender that `--sender` names, if any, made the payment.
async fn is_from_sender(client: &Client, args: &Args, payment: Original) -> Result<bool> {
    let Some(sender) = args.sender.search().sender else {
        return Ok(true);
    };
    let moment = payment.time..=payment.time;
    let sent = args.sender.during(client, payment.id, moment).await?;
    if sent.iter().any(|it| it.position == payment.position) {
        return Ok(true);
    }
    // The ID may be that of a hold, which was logged before its post.
    let Some(hold) = hold_of(client, payment).await? else {
        return Ok(false);
    };
    match client.returnable_by_id(sender, hold).await {
        Ok(found) => Ok(found.original.position == payment.position),
        Err(mendlog_client::Error::NotFound(_)) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Finds the payment that the flags name. A restore uses positions again, so afterwards a position
/// alone may name another payment than it did when the command was written.
async fn returnable(client: &Client, args: &Args) -> Result<Returnable> {
    let position = match (args.position, args.payment) {
        (None, Some(id)) => find_payment(client, id, args).await?,
        (position, _) => position.unwrap_or_default(),
    };
    let payment = client.returnable(position).await?;
    let found = payment.original.id;
    match args.payment {
        Some(id) if id != found && hold_of(client, payment.original).await? != Some(id) => {
            Err(Error::new(format!(
                "the payment at position {position} is {found}, and not {id}"
            ))
            .help("a restore uses positions again; find the payment with `mendlog lookup`")
            .exit(Exit::NotFound))
        }
        None if was_restored(client, position).await? => Err(Error::new(
            "the ledger has been restored, so a position alone may name another payment",
        )
        .help("give the payment's ID too, from your own record of it")
        .exit(Exit::Usage)),
        _ if args.position.is_some() && !is_from_sender(client, args, payment.original).await? => {
            Err(Error::new(format!(
                "the payment at position {position} was not made by that --sender"
            ))
            .help(format!("see `mendlog lookup {found}`"))
            .exit(Exit::NotFound))
        }
        _ => Ok(payment),
    }
}

/// Whether the ledger has ever been restored. The caller must be able to see the entry at
/// `position`.
async fn was_restored(client: &Client, position: u64) -> Result<bool> {
    let mut feed = client.read_log(position - 1).limit(1);
    match feed.next().await {
        Err(mendlog_client::Error::StaleCursor(_)) => Ok(true),
        Err(error) => Err(error.into()),
        Ok(_) => Ok(feed.incarnation() != 0),
    }
}

/// Returns the position of the accepted payment or posted hold with this ID.
async fn find_payment(client: &Client, id: Uuid, args: &Args) -> Result<u64> {
    let mut found = args.sender.candidates(client, id).await?.found;
    let sender = args.sender.exact(client).await?;
    if sender.is_some()
        && found
            .entries
            .iter()
            .all(|it| it.outcome != Some(Outcome::Accepted))
    {
        found = client.find_transfers(sender, &[id]).await?;
    }
    let is_payment = |entry: &&Entry| {
        let kind = entry.transfer().map(|transfer| transfer.kind);
        entry.outcome == Some(Outcome::Accepted)
            && matches!(
                kind,
                Some(TransferKind::Immediate | TransferKind::Post { .. })
            )
    };
    let mut payments: Vec<_> = found.entries.iter().filter(is_payment).collect();
    for entry in found.entries.iter().filter(|it| !is_payment(it)) {
        let closing = client
            .hold(entry.position)
            .await?
            .and_then(|it| it.closed_by);
        // A post may have its hold's ID, and is then the same payment.
        if closing.is_some_and(|post| {
            is_payment(&&post) && payments.iter().all(|it| it.position != post.position)
        }) {
            payments.push(entry);
        }
    }
    match payments[..] {
        [payment] => {
            let cluster = &args.sending.cluster;
            args.sender
                .check_sole(client, payment, found.window_start, cluster)
                .await?;
            check_used_once(client, id, payment).await?;
            Ok(payment.position)
        }
        [] => Err(Error::new(format!(
            "there is no accepted payment {id} in the ID window"
        ))
        .help("a hold must have been posted; for an older payment, give --sender or --position")
        .exit(Exit::NotFound)),
        _ => Err(Error::new(format!(
            "several senders have made a payment with the ID {id}"
        ))
        .help(choose_among(client, &payments).await?)
        .exit(Exit::Usage)),
    }
}

/// Fails if the sender of `payment` may also have paid under its ID before the ID window.
async fn check_used_once(client: &Client, id: Uuid, payment: &Entry) -> Result {
    let sender = payment.sender_bank.map_or(Sender::Operator, Sender::Bank);
    let uses = client.accepted_uses(sender, id).await.map_err(|error| {
        Error::from(error)
            .during(format!(
                "cannot tell whether an older payment has the ID {id} too"
            ))
            .help(format!(
                "for the newest one, add --position {}",
                payment.position
            ))
    })?;
    if uses.len() <= 1 {
        return Ok(());
    }
    let positions = Vec::from_iter(uses.iter().map(|it| it.position.to_string()));
    Err(
        Error::new(format!("that sender has used the ID {id} more than once"))
            .help(format!("add --position {}", positions.join(" or ")))
            .exit(Exit::Usage),
    )
}

/// The ID of the hold that a payment posted, if it is a post.
async fn hold_of(client: &Client, payment: Original) -> Result<Option<Uuid>> {
    let time = Some(UNIX_EPOCH + Duration::from_nanos(payment.time));
    let moment = Search {
        sender: None,
        since: time,
        until: time,
    };
    let entries = client
        .search_transfers(moment, &[payment.id])
        .await?
        .entries;
    Ok(
        match entries.iter().find(|it| it.position == payment.position) {
            Some(entry) => entry.transfer().and_then(|it| it.kind.hold_id()),
            // The payment has been named by its hold, so this is not the post's own ID.
            None => Some(payment.id),
        },
    )
}
