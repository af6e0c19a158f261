//! `mendlog lookup`: shows transfers and their outcomes, by ID.

use std::collections::{BTreeMap, HashSet};
use std::time::SystemTime;

use mendlog_client::{
    Client, Entry, Hold, HoldState, MAX_LIST_ITEMS, Outcome, Search, Sender, TransferKind, Uuid,
};

use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format};
use crate::payment::{SenderFilter, parse_id};
use crate::refusals::transfer_verdict;
use crate::times::parse_time;

/// Show transfers by their IDs, whether they were accepted or refused
#[derive(clap::Args)]
#[command(after_help = "\
Each bank has its own IDs. This shows your own transfer if you have one, and otherwise every other sender's
that you may see. It searches the archive too, and exits with 4 only if there is no such transfer at any age.
If it cannot tell, it exits with 6, or with 5 if the archive does not answer.
For a hold, it also shows whether that is open, posted, voided or expired, and by which entry.

Examples:
  mendlog lookup 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --since 2027-01-30 --until 2027-01-31
  mendlog lookup 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --sender 17
  mendlog lookup 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90
  mendlog lookup 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --json | jq -r .outcome")]
pub struct Args {
    /// The transfers' IDs
    #[arg(required = true, value_name = "UUID", value_parser = parse_id)]
    ids: Vec<Uuid>,
    #[command(flatten)]
    sender: SenderFilter,
    /// Search what was logged from this time on, in UTC, even if it has left the ID window
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<SystemTime>,
    /// Search what was logged up to this time, in UTC. A date alone means the start of that day
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<SystemTime>,
    /// Print only the transfer's attachment, byte for byte unless the output is a terminal
    #[arg(long, conflicts_with = "json")]
    attachment: bool,
    /// Also show each payment's returns
    #[arg(long)]
    returns: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog lookup`.
pub async fn run(args: Args) -> Result {
    let search = Search {
        since: args.since,
        until: args.until,
        ..args.sender.search()
    };
    let client = args.cluster.client()?;
    let mut entries = Vec::new();
    let searched = match (args.since, args.until) {
        (None, None) => find(&client, search.sender, &args.ids, &mut entries).await,
        _ => find_during(&client, search, &args.ids, &mut entries).await,
    };
    if args.attachment {
        searched?;
        Error::if_any_missing("transfer", missing(&args.ids, &entries).iter())?;
        return crate::attachment::print(&entries);
    }
    if args.returns {
        entries = with_returns(&client, entries).await?;
    }
    args.format
        .print(&with_holds(&client, &entries).await?, |all| {
            let cards = all.iter().filter_map(|it| card(it.entry, it.hold.as_ref()));
            cards.collect::<Vec<_>>().join("\n\n")
        })?;
    searched?;
    Error::if_any_missing("transfer", missing(&args.ids, &entries).iter())
}

/// Puts each payment's returns after it.
async fn with_returns(client: &Client, entries: Vec<Entry>) -> Result<Vec<Entry>> {
    let mut shown = HashSet::new();
    let mut all = Vec::new();
    for entry in entries {
        let returns = match client.returns(entry.position).await {
            Err(mendlog_client::Error::NotFound(_)) => Vec::new(),
            returns => returns?,
        };
        all.push(entry);
        all.extend(returns.into_iter().filter(|it| shown.insert(it.position)));
    }
    Ok(all)
}

/// Looks IDs up at any age. After an error, `entries` has what was found without the archive.
async fn find(
    client: &Client,
    sender: Option<Sender>,
    ids: &[Uuid],
    entries: &mut Vec<Entry>,
) -> Result {
    *entries = client.transfers_in_use(sender, ids).await?.entries;
    // Anyone can use any ID, so another sender's entry must not end the search.
    let meant = match sender {
        Some(_) => entries.clone(),
        None => {
            let own = client.exact_sender(Sender::Own).await?;
            client.transfers_in_use(Some(own), ids).await?.entries
        }
    };
    // A transfer that was too old may be the repeat of one that was paid.
    let decided = meant
        .iter()
        .filter(|it| it.outcome != Some(Outcome::TooOld));
    let doubtful = missing(ids, decided);
    let mut older = Vec::new();
    if !doubtful.is_empty() {
        let found = client
            .find_transfers(sender, &doubtful)
            .await
            .map_err(|error| {
                Error::from(error)
                    .during(format!("cannot tell what became of {}", list(&doubtful)))
                    .help("if you know who sent it, give --sender; if you know when, give --since and --until")
            })?;
        older = found.entries;
    }
    // So may any other refusal, if the ledger had forgotten the ID.
    let accepted = meant
        .iter()
        .filter(|it| it.outcome == Some(Outcome::Accepted));
    let mut refused = missing(ids, accepted);
    refused.retain(|id| !doubtful.contains(id));
    if !refused.is_empty() {
        match client.find_transfers(sender, &refused).await {
            Ok(found) => older.extend(found.entries),
            Err(error) => eprintln!(
                "note: an earlier transfer may have been paid as {}: {error}",
                list(&refused)
            ),
        }
    }
    let known: HashSet<u64> = entries.iter().map(|entry| entry.position).collect();
    entries.extend(older.into_iter().filter(|it| !known.contains(&it.position)));
    let paid: HashSet<_> = entries
        .iter()
        .filter(|entry| entry.outcome == Some(Outcome::Accepted))
        .map(|entry| (entry.sender_bank, id_of(entry)))
        .collect();
    entries.retain(|it| {
        it.outcome != Some(Outcome::TooOld) || !paid.contains(&(it.sender_bank, id_of(it)))
    });
    entries.sort_by_cached_key(|it| {
        (
            ids.iter().position(|&id| Some(id) == id_of(it)),
            it.position,
        )
    });
    Ok(())
}

/// Looks IDs up in a range of time. It fails if an ID that is not found there may have been used at
/// another time, since a script would take "no such transfer" as a reason to pay again.
async fn find_during(
    client: &Client,
    search: Search,
    ids: &[Uuid],
    entries: &mut Vec<Entry>,
) -> Result {
    *entries = client.search_transfers(search, ids).await?.entries;
    let absent = missing(ids, &*entries);
    if absent.is_empty() {
        return Ok(());
    }
    let elsewhere = client.transfers_in_use(search.sender, &absent).await?;
    if elsewhere.entries.is_empty() && elsewhere.not_in_window.is_empty() {
        return Ok(());
    }
    let time = |time: Option<SystemTime>, otherwise: &str| {
        time.map_or(otherwise.to_owned(), |it| {
            humantime::format_rfc3339(it).to_string()
        })
    };
    let since = time(search.since, "the start of the log");
    let until = time(search.until, "its end");
    Err(Error::new(format!("from {since} to {until}: there is no transfer {}", list(&absent)))
        .help("that does not show that it never ran: to search all history, leave out --since and --until")
        .exit(Exit::IdConflict))
}

/// The IDs that none of `entries` has.
fn missing<'a>(ids: &[Uuid], entries: impl IntoIterator<Item = &'a Entry>) -> Vec<Uuid> {
    let found: HashSet<Uuid> = entries.into_iter().filter_map(id_of).collect();
    ids.iter()
        .copied()
        .filter(|id| !found.contains(id))
        .collect()
}

fn id_of(entry: &Entry) -> Option<Uuid> {
    entry.transfer().map(|transfer| transfer.id)
}

fn list(ids: &[Uuid]) -> String {
    ids.iter()
        .map(Uuid::to_string)
        .collect::<Vec<_>>()
        .join(", ")
}

/// An entry that the look-up found. If it is an accepted hold, the hold's current state is shown
/// too.
#[derive(serde::Serialize)]
struct Shown<'a> {
    #[serde(flatten)]
    entry: &'a Entry,
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<Hold>,
}

async fn with_holds<'a>(client: &Client, entries: &'a [Entry]) -> Result<Vec<Shown<'a>>> {
    let is_accepted_hold = |entry: &&Entry| {
        let kind = entry.transfer().map(|transfer| transfer.kind);
        entry.outcome == Some(Outcome::Accepted) && matches!(kind, Some(TransferKind::Hold { .. }))
    };
    let positions: Vec<u64> = entries
        .iter()
        .filter(is_accepted_hold)
        .map(|it| it.position)
        .collect();
    let mut holds = BTreeMap::new();
    for positions in positions.chunks(MAX_LIST_ITEMS as usize) {
        let found = client.holds(positions).await?;
        holds.extend(found.into_iter().map(|hold| (hold.position, hold)));
    }
    let shown = entries.iter().map(|entry| Shown {
        entry,
        hold: holds.get(&entry.position).cloned(),
    });
    Ok(shown.collect())
}

fn describe_state(hold: &Hold) -> String {
    let Some((entry, closing)) = hold
        .closed_by
        .as_ref()
        .and_then(|it| Some((it, it.transfer()?)))
    else {
        return format!("open until {}", output::time(hold.deadline));
    };
    let how = match hold.state {
        HoldState::Posted => format!("posted for {} by {}", closing.amount, closing.id),
        HoldState::Voided => format!("voided by {}", closing.id),
        HoldState::Expired | HoldState::Open => "expired".to_owned(),
    };
    format!(
        "{how} at position {}, {}",
        entry.position,
        output::time(entry.time)
    )
}

/// Formats a transfer with one line for each field. Returns `None` if the entry is not a transfer.
pub fn card(entry: &Entry, hold: Option<&Hold>) -> Option<String> {
    let transfer = entry.transfer()?;
    let name = output::kind_of(transfer);
    let mut kind = match transfer.kind {
        TransferKind::Hold { timeout_seconds } if transfer.firm => {
            format!("firm {name} for {timeout_seconds} s")
        }
        TransferKind::Hold { timeout_seconds } => format!("{name} for {timeout_seconds} s"),
        TransferKind::Return { original } => format!("{name} of payment {}", original.id),
        other => other
            .hold_id()
            .map_or(name.to_owned(), |hold| format!("{name} of hold {hold}")),
    };
    if !transfer.reason.is_empty() {
        kind += &format!(", reason {}", transfer.reason);
    }
    let outcome = match entry.outcome? {
        Outcome::Accepted => "accepted".to_owned(),
        Outcome::Proposed => "proposed".to_owned(),
        refusal => format!("refused: {}", transfer_verdict(transfer, refusal)),
    };
    let amount = match entry.outcome? {
        Outcome::Proposed if transfer.up_to.is_some() => "decided when it runs".to_owned(),
        _ => transfer.amount.to_string(),
    };
    let lines = [
        ("id", transfer.id.to_string()),
        (
            "kind",
            if transfer.linked {
                format!("{kind}, linked to the next")
            } else {
                kind
            },
        ),
        ("from", transfer.debit.to_string()),
        ("to", transfer.credit.to_string()),
        ("amount", amount),
        ("terms", output::terms(transfer).unwrap_or_default()),
        ("reference", output::reference(transfer)),
        (
            "attachment",
            match transfer.attachment.len() {
                0 => String::new(),
                size => format!("{size} bytes"),
            },
        ),
        (
            "created",
            transfer.created_at.map(output::time).unwrap_or_default(),
        ),
        (
            "sent by",
            entry
                .sender_bank
                .map(|bank| format!("bank {bank}"))
                .unwrap_or_default(),
        ),
        ("by", output::author(entry).unwrap_or_default()),
        ("outcome", outcome),
        ("state", hold.map(describe_state).unwrap_or_default()),
        ("position", entry.position.to_string()),
        ("time", output::time(entry.time)),
        (
            "loaded",
            entry.loaded_at.map(output::time).unwrap_or_default(),
        ),
    ];
    Some(output::card(lines))
}
