//! `mendlog position-at`: finds how far the log had got at a time.

use std::time::SystemTime;

use serde_json::json;

use crate::connect::Cluster;
use crate::error::Result;
use crate::output::Format;
use crate::times::parse_time;

/// Print the position of the last entry that was logged at or before a time
#[derive(clap::Args)]
#[command(after_help = "\
It prints 0 if nothing had been logged by then. For an account's balance at a time, use
`mendlog statement ACCOUNT --until TIME --limit 1`.

Examples:
  mendlog position-at 2027-01-30T16:00:00Z")]
pub struct Args {
    /// The time, in UTC. A date alone means the start of that day
    #[arg(value_parser = parse_time)]
    time: SystemTime,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog position-at`.
pub async fn run(args: Args) -> Result {
    let position = args.cluster.client()?.position_at(args.time).await?;
    args.format
        .print_one(&json!({"position": position}), || position.to_string())
}
