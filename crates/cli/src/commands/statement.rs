//! `mendlog statement`: prints a page of one account's history.

use mendlog_client::{AccountId, Entry, Statement, TransferKind};

use crate::connect::Cluster;
use crate::error::Result;
use crate::output::{self, Format};
use crate::payment::{PeriodFilter, parse_account};

/// Show an account and its accepted transfers, newest first
#[derive(clap::Args)]
#[command(after_help = "\
Amounts in brackets were held or released, and did not change the balance.

Examples:
  mendlog statement 2
  mendlog statement 2 --since 2027-01-30 --until 2027-01-31
  mendlog statement 2 --limit 100 --before 48211")]
pub struct Args {
    #[arg(value_parser = parse_account)]
    account: AccountId,
    /// The most transfers to show
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    limit: u32,
    /// Show only transfers below this position
    #[arg(long, value_name = "POSITION")]
    before: Option<u64>,
    #[command(flatten)]
    period: PeriodFilter,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog statement`.
pub async fn run(args: Args) -> Result {
    let page = args
        .cluster
        .client()?
        .statement_during(args.account, args.period.period(), args.before, args.limit)
        .await?;
    args.format.print_one(&page, || text(&page))?;
    if let Some(oldest) = page
        .entries
        .get(args.limit as usize - 1)
        .filter(|_| !args.format.json)
    {
        eprintln!("for older transfers, add --before {}", oldest.position);
    }
    Ok(())
}

fn text(page: &Statement) -> String {
    let rows = page
        .entries
        .iter()
        .zip(&page.balances)
        .filter_map(|(entry, &balance)| row(page.account.account.id, entry, balance));
    let transfers = match page.entries.is_empty() {
        true => "no transfers".to_owned(),
        false => output::table(
            [
                ">POSITION",
                "TIME",
                "KIND",
                ">WITH",
                ">AMOUNT",
                ">BALANCE",
                "ID",
                "REFERENCE",
            ],
            rows,
        ),
    };
    format!(
        "{}\n\n{transfers}",
        output::accounts(std::slice::from_ref(&page.account))
    )
}

fn row(account: AccountId, entry: &Entry, balance: i64) -> Option<[String; 8]> {
    let transfer = entry.transfer()?;
    let (sign, other) = if transfer.debit == account {
        ('-', transfer.credit)
    } else {
        ('+', transfer.debit)
    };
    let amount = match transfer.kind {
        TransferKind::Immediate | TransferKind::Post { .. } | TransferKind::Return { .. } => {
            format!("{sign}{}", transfer.amount)
        }
        _ => format!("({sign}{})", transfer.amount),
    };
    Some([
        entry.position.to_string(),
        output::time(entry.time),
        output::kind_of(transfer).to_owned(),
        other.to_string(),
        amount,
        balance.to_string(),
        if transfer.id.is_nil() {
            String::new()
        } else {
            transfer.id.to_string()
        },
        output::reference(transfer),
    ])
}
