//! `mendlog statement`: prints a page of one account's history.

use mendlog_client::{AccountId, Client, Entry, Period, Statement, TransferKind};
use serde::Serialize;

use crate::connect::Cluster;
use crate::error::Result;
use crate::output::{self, Format};
use crate::payment::{PeriodFilter, parse_account};

/// Show an account and its accepted transfers, newest first
#[derive(clap::Args)]
#[command(after_help = "\
Amounts in brackets were held or released, and did not change the balance.
With --until or --before, it shows the balance then instead of the present one.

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

#[derive(Serialize)]
struct Shown<'a> {
    #[serde(flatten)]
    page: &'a Statement,
    /// The balance at the end of the range that was asked for.
    closing_balance: i64,
}

/// Runs `mendlog statement`.
pub async fn run(args: Args) -> Result {
    let client = args.cluster.client()?;
    let page = client
        .statement_during(args.account, args.period.period(), args.before, args.limit)
        .await?;
    let shown = Shown {
        page: &page,
        closing_balance: closing_balance(&client, &args, &page).await?,
    };
    let heading = heading(&args, &shown);
    args.format
        .print_one(&shown, || format!("{heading}\n\n{}", transfers(&page)))?;
    if let Some(oldest) = page
        .entries
        .get(args.limit as usize - 1)
        .filter(|_| !args.format.json)
    {
        eprintln!("for older transfers, add --before {}", oldest.position);
    }
    Ok(())
}

/// The balance after the last transfer up to the end of the range, which may precede its start.
async fn closing_balance(client: &Client, args: &Args, page: &Statement) -> Result<i64> {
    let Period { since, until } = args.period.period();
    if until.is_none() && args.before.is_none() {
        return Ok(page.account.balance);
    }
    if page.balances.is_empty() && since.is_some() {
        let period = Period { since: None, until };
        let earlier = client
            .statement_during(args.account, period, args.before, 1)
            .await?;
        return Ok(earlier.balances.first().copied().unwrap_or(0));
    }
    // Every account starts at 0.
    Ok(page.balances.first().copied().unwrap_or(0))
}

/// The account's present state, or only its closing balance if the range has an end. The present
/// balance above an old page would be taken for the balance then.
fn heading(args: &Args, shown: &Shown) -> String {
    let until = args.period.period().until;
    let ends = [
        until.map(|time| format!("at {}", humantime::format_rfc3339_nanos(time))),
        args.before.map(|it| format!("before position {it}")),
    ];
    let ends: Vec<String> = ends.into_iter().flatten().collect();
    if ends.is_empty() {
        return output::accounts(std::slice::from_ref(&shown.page.account));
    }
    let is_ahead = until.is_none() && args.before.is_none_or(|it| it > shown.page.position + 1);
    let account = &shown.page.account.account;
    format!(
        "account {} of bank {}, in {}\nbalance {}: {}{}",
        account.id,
        account.bank,
        account.currency,
        ends.join(" and "),
        shown.closing_balance,
        if is_ahead { " so far" } else { "" }
    )
}

fn transfers(page: &Statement) -> String {
    let rows = page
        .entries
        .iter()
        .zip(&page.balances)
        .filter_map(|(entry, &balance)| row(page.account.account.id, entry, balance));
    match page.entries.is_empty() {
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
    }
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
