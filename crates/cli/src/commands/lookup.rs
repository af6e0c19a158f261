//! `mendlog lookup`: what became of a transfer.

use mendlog_client::{Entry, Outcome, TransferKind, Uuid};

use crate::connect::Cluster;
use crate::error::{Error, Result};
use crate::output::{self, Format};
use crate::payment::{SenderFilter, parse_id};

/// Show transfers by their IDs, whether they were accepted or refused
#[derive(clap::Args)]
#[command(after_help = "\
Each bank has its own IDs. This shows your own transfer if you have one, and otherwise every other sender's
that you may see.

Examples:
  mendlog lookup 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --sender 17
  mendlog lookup 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90
  mendlog lookup 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --json | jq -r .outcome")]
pub struct Args {
    #[arg(required = true, value_name = "UUID", value_parser = parse_id)]
    ids: Vec<Uuid>,
    #[command(flatten)]
    sender: SenderFilter,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

pub async fn run(args: Args) -> Result {
    let entries = args
        .sender
        .look_up(&args.cluster.client()?, &args.ids)
        .await?;
    args.format.print(&entries, |all| {
        all.iter().filter_map(card).collect::<Vec<_>>().join("\n\n")
    })?;
    let found = |id: Uuid| {
        entries
            .iter()
            .filter_map(Entry::transfer)
            .any(|transfer| transfer.id == id)
    };
    Error::if_any_missing("transfer", args.ids.iter().filter(|&&id| !found(id)))
}

fn card(entry: &Entry) -> Option<String> {
    let transfer = entry.transfer()?;
    let name = output::kind(transfer.kind);
    let kind = match transfer.kind {
        TransferKind::Hold { timeout_seconds } => format!("{name} for {timeout_seconds} s"),
        other => other
            .hold_id()
            .map_or(name.to_owned(), |hold| format!("{name} of hold {hold}")),
    };
    let outcome = match entry.outcome? {
        Outcome::Accepted => "accepted".to_owned(),
        refusal => format!("refused: {refusal}"),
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
        ("amount", transfer.amount.to_string()),
        ("reference", output::reference(transfer)),
        (
            "sent by",
            entry
                .sender_bank
                .map(|bank| format!("bank {bank}"))
                .unwrap_or_default(),
        ),
        ("outcome", outcome),
        ("position", entry.position.to_string()),
        ("time", output::time(entry.time)),
    ];
    let lines = lines
        .iter()
        .filter(|line| !line.1.is_empty())
        .map(|(name, value)| format!("{name:11}{value}"));
    Some(lines.collect::<Vec<_>>().join("\n"))
}
