//! `mendlog holds`: lists a bank's open holds.

use mendlog_client::{Hold, MAX_LIST_ITEMS};

use super::account::parse_bank;
use super::spelling;
use crate::connect::Cluster;
use crate::error::Result;
use crate::output::{self, Format};

/// List the open holds on a bank's accounts, soonest deadline first
#[derive(clap::Args)]
#[command(after_help = "\
These are the holds that debit the bank, unless --incoming is given.
To see what became of any one hold, use `mendlog lookup`.

Examples:
  mendlog holds --bank 7
  mendlog holds --incoming --limit 10 --json")]
pub struct Args {
    /// The bank whose holds to list. The operator must give it, and a bank need not
    #[arg(long, value_parser = parse_bank)]
    bank: Option<u32>,
    /// List the holds in the bank's favour
    #[arg(long)]
    incoming: bool,
    /// Stop after this many holds
    #[arg(long)]
    limit: Option<u32>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog holds`.
pub async fn run(args: Args) -> Result {
    let client = args.cluster.client()?;
    spelling::check_read(&client, args.bank).await?;
    let mut remaining = args.limit.unwrap_or(u32::MAX);
    let mut after = None;
    while remaining > 0 {
        let limit = remaining.min(MAX_LIST_ITEMS);
        let mut page = client
            .holds_without_references(args.incoming, args.bank, after.as_ref(), limit)
            .await?;
        args.format.print(&page, table)?;
        if page.is_empty() && after.is_none() && !args.format.json {
            eprintln!("no open holds");
        }
        if page.len() < limit as usize {
            break;
        }
        remaining -= limit;
        after = page.pop();
    }
    Ok(())
}

fn table(holds: &[Hold]) -> String {
    let rows = holds.iter().map(|hold| {
        [
            hold.position.to_string(),
            output::time(hold.deadline),
            hold.debit.to_string(),
            hold.credit.to_string(),
            hold.amount.to_string(),
            format!("{}{}", hold.id, if hold.firm { " (firm)" } else { "" }),
        ]
    });
    output::table(
        [">POSITION", "DEADLINE", ">FROM", ">TO", ">AMOUNT", "ID"],
        rows,
    )
}
