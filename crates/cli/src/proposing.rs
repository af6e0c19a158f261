//! The flag `--propose`, which every command has whose change may need a second person.

use mendlog_client::{Change, Client, Outcome};
use serde::Serialize;

use crate::error::{Error, Exit, Result};
use crate::output::Format;

/// What to do about [`Outcome::NeedsApproval`].
pub const HOW_TO_PROPOSE: &str = "run this with --propose, and ask another operator to approve it";

/// The flag that turns a change into a proposal.
#[derive(clap::Args, Clone, Copy)]
pub struct Proposing {
    /// Only propose this; refused for a change that needs no second person: see `mendlog approval`
    #[arg(long)]
    pub propose: bool,
}

#[derive(Serialize)]
struct Proposed {
    position: u64,
    outcome: Outcome,
}

/// Proposes a change, and prints how to approve it.
pub async fn propose(client: &Client, change: Change, format: Format) -> Result {
    let position = match client.propose(change).await {
        Ok(receipts) => receipts.first_position,
        Err(error @ mendlog_client::Error::Unknown(_)) => {
            return Err(
                Error::from(error).help("`mendlog approval list` shows whether it was proposed")
            );
        }
        Err(error) => return Err(error.into()),
    };
    let outcome = Outcome::Proposed;
    format.print_one_written(&Proposed { position, outcome }, || {
        format!("proposed at position {position}; nothing changes until another operator runs `mendlog approval grant {position}`")
    })
}

/// The error for a change that got [`Outcome::NeedsApproval`].
pub fn needs_approval() -> Error {
    Error::new(format!("refused: {}", Outcome::NeedsApproval))
        .help(HOW_TO_PROPOSE)
        .exit(Exit::Refused)
}
