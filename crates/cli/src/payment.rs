//! What `pay`, `hold`, `post` and `void` share: their flags, and sending one transfer and telling the result.

use mendlog_client::{AccountId, Client, Outcome, Transfer, TransferKind, Uuid};
use serde::Serialize;

use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::once::{self, Verdict};
use crate::output::Format;

/// Who pays whom how much.
#[derive(clap::Args)]
pub struct Movement {
    /// The account to debit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    pub from: AccountId,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    pub to: AccountId,
    /// In minor units, such as pence
    #[arg(long, value_parser = parse_amount, allow_negative_numbers = true)]
    pub amount: u64,
}

pub fn parse_amount(text: &str) -> Result<u64, &'static str> {
    text.parse().map_err(|_| "an amount is a positive whole number of minor units, such as 1250 for 12.50")
}

pub fn parse_account(text: &str) -> Result<AccountId, &'static str> {
    text.parse().map_err(|_| "an account is named by a whole number, from 1")
}

pub fn parse_id(text: &str) -> Result<Uuid, &'static str> {
    text.parse().map_err(|_| "a transfer's ID is a UUID, such as 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90")
}

#[derive(clap::Args)]
pub struct Sending {
    /// This transfer's ID; with one, the command can be run again and never pays twice [default: random]
    #[arg(long, value_name = "UUID", value_parser = parse_id)]
    id: Option<Uuid>,
    /// A text for statements, of at most 35 bytes
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    pub cluster: Cluster,
}

#[derive(Serialize)]
struct Sent<'a> {
    #[serde(flatten)]
    transfer: &'a Transfer,
    #[serde(flatten)]
    verdict: Verdict,
}

impl Sending {
    pub async fn send(self, client: &Client, mut transfer: Transfer) -> Result {
        transfer.id = self.id.unwrap_or(transfer.id);
        transfer.reference = self.reference.unwrap_or(transfer.reference);
        transfer.check()?;

        let find_out = format!(
            "to find out, run the same command with --id {}: it finishes the transfer or reports it, and \
             cannot pay twice",
            transfer.id
        );
        let verdict = tokio::select! {
            written = once::write(client, std::slice::from_ref(&transfer)) => match written {
                Ok(verdicts) => verdicts[0],
                Err(error @ mendlog_client::Error::Unknown(_)) => return Err(Error::from(error).help(find_out)),
                Err(error) => return Err(error.into()),
            },
            _ = tokio::signal::ctrl_c() => {
                let error = Error::new("interrupted, so the outcome is unknown");
                return Err(error.help(find_out).exit(Exit::NoAnswer));
            }
        };

        let accepted = verdict.outcome == Outcome::Accepted;
        if accepted || self.format.json {
            self.format.print_one(&Sent { transfer: &transfer, verdict }, || sentence(&transfer, verdict))?;
        }
        if accepted { Ok(()) } else { Err(refusal(&transfer, verdict)) }
    }
}

/// The hold with this ID, whose accounts its post or void must repeat.
pub async fn find_hold(client: &Client, id: Uuid) -> Result<Transfer> {
    match client.transfer(id).await?.and_then(|entry| entry.transfer().cloned()) {
        Some(hold) if matches!(hold.kind, TransferKind::Hold { .. }) => Ok(hold),
        Some(_) => Err(Error::new(format!("transfer {id} is not a hold"))
            .help(format!("see what it is with `mendlog lookup {id}`"))
            .exit(Exit::NotFound)),
        None => Err(Error::new(format!("there is no hold {id}"))
            .help("give the ID that `mendlog hold` printed; `mendlog statement ACCOUNT` lists them too")
            .exit(Exit::NotFound)),
    }
}

fn sentence(transfer: &Transfer, verdict: Verdict) -> String {
    let Transfer { id, debit, credit, amount, .. } = transfer;
    let verb = match transfer.kind {
        TransferKind::Immediate => "paid",
        TransferKind::Hold { .. } => "held",
        TransferKind::Post { .. } => "posted",
        TransferKind::Void { .. } | TransferKind::Expire { .. } => "released",
    };
    let already = if verdict.earlier { "already " } else { "" };
    let position = verdict.position.unwrap_or_default();
    format!("{already}{verb} {amount} from {debit} to {credit} at position {position}, as {id}")
}

fn refusal(transfer: &Transfer, verdict: Verdict) -> Error {
    let Transfer { id, debit, credit, .. } = transfer;
    let position = verdict.position.unwrap_or_default();
    let error =
        Error::new(format!("refused at position {position}: {}", verdict.outcome)).exit(Exit::Refused);
    let error = error.help(match (verdict.outcome, transfer.kind.hold_id()) {
        (Outcome::DuplicateId, _) => format!("`mendlog lookup {id}` shows the other transfer that has it"),
        (Outcome::HoldNotOpen, _) => {
            format!("it was refused, posted, voided or has expired: see `mendlog statement {debit}`")
        }
        (Outcome::HoldMismatch, Some(hold)) => format!("`mendlog lookup {hold}` shows how much is held"),
        (Outcome::TooManyHolds, _) => {
            "see `mendlog limits show`; close some holds, or ask the operator for more".to_owned()
        }
        (Outcome::NotPermitted, _) => "--tls-cert must be the certificate of the account's bank".to_owned(),
        _ => format!("see `mendlog account show {debit} {credit}`"),
    });
    match verdict.earlier {
        true => error.help("this ID was refused earlier, and that is final; to try again, use a new one"),
        false => error,
    }
}
