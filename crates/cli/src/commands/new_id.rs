//! `mendlog new-id`: prints an ID for a new transfer.

use std::io::Write;

use crate::error::Result;

/// Print an ID for a new transfer
#[derive(clap::Args)]
#[command(after_help = "\
The ID is a version 7 UUID, which has the current time in it. Store it before you pay, and use it within the
ID window, which is at least a day by default. A command that is run again with it never pays twice.

Examples:
  mendlog new-id
  ID=$(mendlog new-id); mendlog pay --from 1 --to 2 --amount 1250 --id $ID")]
pub struct Args {}

/// Runs `mendlog new-id`.
pub fn run(_: Args) -> Result {
    Ok(writeln!(
        std::io::stdout(),
        "{}",
        mendlog_client::new_transfer_id()
    )?)
}
