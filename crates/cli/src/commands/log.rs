//! `mendlog log`: prints committed log entries in order, and can follow the log.

use mendlog_client::{Account, Entry, Feed, Operation, Outcome, Transfer};

use super::spelling;
use crate::connect::Cluster;
use crate::error::{Error, Result};
use crate::output::{self, Format};
use crate::payment::PeriodFilter;
use crate::refusals::{transfer_verdict, why_not_opened};

/// Print the log, or follow it as it grows
#[derive(clap::Args)]
#[command(after_help = "\
Each entry is printed once and in order, even if replicas fail meanwhile.

Examples:
  mendlog log --limit 20
  mendlog log --since 2027-01-30T09:00:00Z --until 2027-01-30T10:00:00Z
  mendlog log --after 48211 --follow --json
  mendlog log --bank 7 --follow --progress")]
pub struct Args {
    /// Start after this position
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    after: u64,
    /// The incarnation that --after was read from. It is 0 until the ledger is restored; --progress
    /// prints it
    #[arg(long, value_name = "N", default_value_t = 0)]
    incarnation: u64,
    /// Stop after this many entries
    #[arg(long)]
    limit: Option<u64>,
    /// Wait for new entries at the end, and for the cluster if it is down
    #[arg(long, short, conflicts_with = "until")]
    follow: bool,
    /// Print only this bank's feed, as the bank sees it. A bank need not give it
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    bank: Option<u32>,
    /// Also say how far the log has been read, when that is past the last entry. Resume from there
    /// with --after
    #[arg(long)]
    progress: bool,
    #[command(flatten)]
    period: PeriodFilter,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// The JSON object that `--progress` prints, which says how far the log has been read.
#[derive(serde::Serialize)]
struct Progress {
    through_position: u64,
    #[serde(skip_serializing_if = "is_original")]
    incarnation: u64,
}

fn is_original(incarnation: &u64) -> bool {
    *incarnation == 0
}

/// The flags that would resume `feed` from its current position.
fn resume_flags(feed: &Feed) -> String {
    match feed.incarnation() {
        0 => format!("--after {}", feed.position()),
        incarnation => format!("--after {} --incarnation {incarnation}", feed.position()),
    }
}

/// Runs `mendlog log`.
pub async fn run(args: Args) -> Result {
    let client = args.cluster.client()?;
    // A follower may wait for a new bank's first account.
    spelling::check_read(&client, args.bank.filter(|_| !args.follow)).await?;
    let mut feed = client
        .read_log(args.after)
        .during(args.period.period())
        .in_incarnation(args.incarnation);
    if args.follow {
        feed = feed.follow();
    }
    if let Some(limit) = args.limit {
        feed = feed.limit(limit);
    }
    if let Some(bank) = args.bank {
        feed = feed.of_bank(bank);
    }
    let mut printed = args.after;
    let mut printed_incarnation = args.incarnation;
    loop {
        match feed.next_or_progress().await {
            Ok(None) => return Ok(()),
            Ok(Some(entries)) => {
                if let Some(last) = entries.last() {
                    args.format.print(&entries, |all| {
                        all.iter().map(line).collect::<Vec<_>>().join("\n")
                    })?;
                    printed = last.position;
                }
                let incarnation = feed.incarnation();
                if args.progress
                    && (feed.position() > printed || incarnation != printed_incarnation)
                {
                    printed = feed.position();
                    printed_incarnation = incarnation;
                    let text = || match incarnation {
                        0 => format!("{printed:>8}  (read through here)"),
                        _ => format!(
                            "{printed:>8}  (read through here, in incarnation {incarnation})"
                        ),
                    };
                    args.format.print_one(
                        &Progress {
                            through_position: printed,
                            incarnation,
                        },
                        text,
                    )?;
                }
            }
            Err(error @ mendlog_client::Error::Unavailable(_)) if args.follow => {
                eprintln!(
                    "warning: {error}; still trying, after position {}",
                    feed.position()
                );
            }
            // The feed's position has been given up, and the error says from where to go on.
            Err(error @ mendlog_client::Error::StaleCursor(_)) => return Err(error.into()),
            Err(error) if feed.position() == args.after => return Err(error.into()),
            Err(error) => {
                return Err(Error::from(error).help(format!("go on with {}", resume_flags(&feed))));
            }
        }
    }
}

/// Formats an entry as one line. A table is not used, because a stream's column widths are not
/// known in advance.
pub fn line(entry: &Entry) -> String {
    let mut what = operation(entry.operation.as_ref());
    // A serial number alone would double the length of most lines. `--json` and `lookup` have it.
    let is_notable =
        entry.operator_name.is_some() || matches!(entry.operation, Some(Operation::Control(_)));
    if let Some(author) = output::author(entry).filter(|_| is_notable) {
        what += &format!("  by {author}");
    }
    let refusal = match entry.outcome {
        None | Some(Outcome::Accepted) => String::new(),
        Some(Outcome::Proposed) => "  PROPOSED".to_owned(),
        Some(outcome) => format!("  REFUSED: {}", verdict(entry.operation.as_ref(), outcome)),
    };
    format!(
        "{:>8}  {}  {what}{refusal}",
        entry.position,
        output::time(entry.time)
    )
}

/// Says what became of an operation. Some outcomes have several causes, which the operation tells apart.
pub fn verdict(operation: Option<&Operation>, outcome: Outcome) -> String {
    match (operation, outcome) {
        (Some(Operation::Control(_)), Outcome::NotPermitted) => {
            "it does not fit the ledger's state, or has been done already".to_owned()
        }
        (Some(Operation::Account(_)), _) => why_not_opened(outcome),
        (Some(Operation::Transfer(transfer)), _) => transfer_verdict(transfer, outcome),
        _ => outcome.to_string(),
    }
}

/// Describes what an entry asked for.
pub fn operation(operation: Option<&Operation>) -> String {
    match operation {
        None => "(a placeholder for a retry)".to_owned(),
        Some(Operation::Account(Account {
            id,
            bank,
            currency,
            overdraft_limit,
        })) => {
            format!(
                "open    account {id} of bank {bank} in {currency}, overdraft limit {overdraft_limit}"
            )
        }
        Some(Operation::Transfer(transfer)) => describe(transfer),
        Some(Operation::Control(control)) => {
            format!("set     {}", super::controls::describe(control))
        }
    }
}

fn describe(transfer: &Transfer) -> String {
    let Transfer {
        id,
        kind,
        debit,
        credit,
        amount,
        reference,
        ..
    } = transfer;
    // A sweep that has not moved anything, such as a proposed one, has only its terms.
    let amount = match output::terms(transfer) {
        Some(terms) if *amount == 0 => terms,
        Some(terms) => format!("{amount} ({terms})"),
        None => amount.to_string(),
    };
    let mut text = format!(
        "{:8}{amount} from {debit} to {credit}",
        output::kind_of(transfer)
    );
    if !id.is_nil() {
        text += &format!("  {id}");
    }
    if let Some(hold) = kind.hold_id() {
        text += &format!("  closes {hold}");
    }
    if let mendlog_client::TransferKind::Return { original } = kind {
        text += &format!(
            "  returns {} at position {}",
            original.id, original.position
        );
    }
    if !transfer.reason.is_empty() {
        text += &format!("  reason {}", transfer.reason);
    }
    if !reference.is_empty() {
        text += &format!("  {reference:?}");
    }
    if transfer.loaded {
        text += "  loaded";
    }
    if !transfer.attachment.is_empty() {
        text += &format!("  with {} bytes attached", transfer.attachment.len());
    }
    text
}
