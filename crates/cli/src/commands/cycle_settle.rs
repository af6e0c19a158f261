//! `mendlog cycle settle` and `mendlog cycle unsettled`: what banks owe from closed cycles, and the
//! record that they have paid it.

use std::collections::BTreeSet;

use mendlog_client::{Change, Control, Debt, Outcome, Positions};
use serde::Serialize;

use super::account::parse_bank;
use super::controls::{Controlling, describe};
use super::spelling;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format};
use crate::proposing::{needs_approval, propose};

/// Record that banks have paid for a closed cycle, which frees their caps; only the operator may
#[derive(clap::Args)]
#[command(after_help = "\
No balance changes, and the record cannot be undone. The command can be run
again. `mendlog cycle unsettled` lists what is owed.

Examples:
  mendlog cycle settle 12
  mendlog cycle settle 12 --bank 7 --currency GBP
  mendlog cycle settle 12 --except 7")]
pub struct Settle {
    /// The number of the cycle
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    cycle: u64,
    /// Only these banks have paid [default: all]
    #[arg(long, value_parser = parse_bank, value_delimiter = ',')]
    bank: Vec<u32>,
    /// All banks but these have paid
    #[arg(long, value_name = "BANK", value_parser = parse_bank, value_delimiter = ',', conflicts_with = "bank")]
    except: Vec<u32>,
    /// Only this currency has been settled [default: all]
    #[arg(long)]
    currency: Option<String>,
    #[command(flatten)]
    controlling: Controlling,
}

/// List what banks owe from cycles that are closed and not yet settled
#[derive(clap::Args)]
#[command(after_help = "\
A bank sees its own debts. The operator sees every bank's. A close leaves debts
only while the limit `unsettled-cycles` is above 0.

Examples:
  mendlog cycle unsettled
  mendlog cycle unsettled --bank 7 --json")]
pub struct Unsettled {
    /// Only this bank's debts
    #[arg(long, value_parser = parse_bank)]
    bank: Option<u32>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Serialize)]
struct BankDebt {
    bank: u32,
    #[serde(flatten)]
    debt: Debt,
}

#[derive(Serialize)]
struct Applied {
    #[serde(flatten)]
    control: Control,
    position: u64,
}

/// Runs `mendlog cycle unsettled`.
pub async fn list(args: Unsettled) -> Result {
    let client = args.cluster.client()?;
    spelling::check_read(&client, args.bank).await?;
    let positions = client.positions(args.bank).await?;
    let debts = debts(&positions);
    if debts.is_empty() {
        eprintln!("nothing is unsettled");
    }
    args.format.print(&debts, table)
}

/// Runs `mendlog cycle settle`.
pub async fn settle(args: Settle) -> Result {
    let format = args.controlling.format;
    let client = args.controlling.cluster.client()?;
    let positions = client.positions(None).await?;
    let cycle = args.cycle;
    if cycle >= positions.cycle {
        return Err(Error::new(format!("cycle {cycle} has not been closed"))
            .help(format!("the open cycle is {}", positions.cycle))
            .exit(Exit::NotFound));
    }
    let mut owed = debts(&positions);
    owed.retain(|it| it.debt.cycle == cycle);
    owed.retain(|it| args.currency.iter().all(|code| *code == it.debt.currency));
    let debtors = BTreeSet::from_iter(owed.iter().map(|it| it.bank));
    // A mistyped exception would free the cap of the very bank that has not paid.
    if let Some(bank) = args.except.iter().find(|it| !debtors.contains(it)) {
        return Err(
            Error::new(format!("bank {bank} has no such debt from cycle {cycle}"))
                .help("nothing was settled; `mendlog cycle unsettled` lists the debts")
                .exit(Exit::NotFound),
        );
    }
    check_spelling(&positions, &args)?;

    let banks: Vec<Option<u32>> = match (&args.bank[..], &args.except[..]) {
        ([], []) => vec![None],
        ([], except) => (debtors.iter().copied())
            .filter(|it| !except.contains(it))
            .map(Some)
            .collect(),
        (named, _) => named.iter().copied().map(Some).collect(),
    };
    let control = |bank| Control::SettleCycle {
        cycle,
        bank,
        currency: args.currency.clone(),
    };
    let controls: Vec<Control> = banks.into_iter().map(control).collect();
    let mut applied = Vec::new();
    if !controls.is_empty() {
        if args.controlling.proposes() {
            return propose(&client, Change::Controls(controls), format).await;
        }
        let receipts = client.apply_controls(controls.clone()).await?;
        if receipts.outcomes.contains(&Outcome::NeedsApproval) {
            return Err(needs_approval());
        }
        // The only other refusal means that the control found no debt.
        for (control, receipt) in controls.into_iter().zip(receipts.iter()) {
            if receipt.outcome == Outcome::Accepted {
                let position = receipt.position;
                applied.push(Applied { control, position });
            }
        }
    }
    if applied.is_empty() {
        eprintln!("cycle {cycle} has no such debt, so there was nothing to record");
        return Ok(());
    }
    let line = |it: &Applied| {
        format!(
            "recorded {} at position {}",
            describe(&it.control),
            it.position
        )
    };
    format.print_written(&applied, |all| {
        Vec::from_iter(all.iter().map(line)).join("\n")
    })
}

/// Refuses a bank or a currency that has no account, which would otherwise pass for settled.
fn check_spelling(positions: &Positions, args: &Settle) -> Result {
    let all = || positions.banks.iter().flat_map(|bank| &bank.positions);
    let unknown_bank = (args.bank.iter()).find(|&&bank| all().all(|it| it.totals.bank != bank));
    let unknown_currency =
        (args.currency.iter()).find(|&code| all().all(|it| it.totals.currency != *code));
    let problem = match (unknown_bank, unknown_currency) {
        (Some(bank), _) => format!("bank {bank} has no account"),
        (_, Some(code)) => format!("no account is in {code}"),
        _ => return Ok(()),
    };
    Err(Error::new(problem)
        .help("nothing was settled; `mendlog cycle unsettled` lists the debts")
        .exit(Exit::NotFound))
}

/// The numbers of the cycles in which any of these banks has a debt, or `None` if there are none.
pub fn list_unsettled(positions: &Positions) -> Option<String> {
    let debts = positions.banks.iter().flat_map(|bank| &bank.debts);
    let cycles = BTreeSet::from_iter(debts.map(|debt| debt.cycle));
    let numbers = Vec::from_iter(cycles.iter().map(u64::to_string));
    (!numbers.is_empty()).then(|| numbers.join(", "))
}

/// The banks' debts, by cycle, bank and currency.
fn debts(positions: &Positions) -> Vec<BankDebt> {
    let mut debts = Vec::new();
    for state in &positions.banks {
        let bank = state.bank;
        debts.extend(
            state
                .debts
                .iter()
                .cloned()
                .map(|debt| BankDebt { bank, debt }),
        );
    }
    debts.sort_by_key(|it| it.debt.cycle);
    debts
}

fn table(debts: &[BankDebt]) -> String {
    let rows = debts.iter().map(|BankDebt { bank, debt }| {
        [
            debt.cycle.to_string(),
            bank.to_string(),
            debt.currency.clone(),
            debt.amount.to_string(),
        ]
    });
    output::table([">CYCLE", ">BANK", "CURRENCY", ">OWED"], rows)
}
