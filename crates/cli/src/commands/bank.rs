//! `mendlog bank`: shows banks' positions, and suspends, resumes and caps banks.

use mendlog_client::{BankPosition, BankState, BankStatus, Control, Positions};

use super::account::parse_bank;
use super::controls::Controlling;
use crate::connect::Cluster;
use crate::error::Result;
use crate::output::{self, Format};
use crate::payment::parse_amount;

/// Show banks' positions; suspend, resume or cap a bank
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Show(Show),
    /// Stop a bank from paying or being paid; only the operator may
    Suspend(Status),
    /// Suspend a bank, and expire every hold on its accounts; only the operator may
    Release(Status),
    /// Let a suspended bank pay and be paid again; only the operator may
    Resume(Status),
    Cap(Cap),
}

/// Show what banks have sent, received and hold in the open cycle
#[derive(clap::Args)]
#[command(after_help = "\
A bank sees its own position. The operator sees every bank's. Payments between
one bank's own accounts are left out.

Examples:
  mendlog bank show
  mendlog bank show 7 --json")]
struct Show {
    /// Only this bank
    #[arg(value_parser = parse_bank)]
    bank: Option<u32>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Args)]
struct Status {
    /// The bank's number
    #[arg(value_parser = parse_bank)]
    bank: u32,
    #[command(flatten)]
    controlling: Controlling,
}

/// Set or remove banks' net debit caps; only the operator may
#[derive(clap::Args)]
#[command(after_help = "\
A payment or hold to another bank is refused if it would take what the bank has
sent and holds in the open cycle, less what it has received, above the cap.

Examples:
  mendlog bank cap 7 --currency GBP --amount 50000000
  mendlog bank cap 7 8 --currency GBP --none")]
struct Cap {
    /// The banks' numbers
    #[arg(required = true, value_name = "BANK", value_parser = parse_bank)]
    banks: Vec<u32>,
    /// Three capital letters, such as GBP
    #[arg(long)]
    currency: String,
    /// The cap, in minor units
    #[arg(long, value_parser = parse_amount, required_unless_present = "none")]
    amount: Option<u64>,
    /// Remove the cap
    #[arg(long, conflicts_with = "amount")]
    none: bool,
    #[command(flatten)]
    controlling: Controlling,
}

/// Runs `mendlog bank`.
pub async fn run(args: Args) -> Result {
    match args.action {
        Action::Show(args) => {
            let positions = args.cluster.client()?.positions(args.bank).await?;
            args.format.print_one(&positions, || table(&positions))
        }
        Action::Suspend(args) => args.set(BankStatus::Suspended).await,
        Action::Release(args) => args.set(BankStatus::Releasing).await,
        Action::Resume(args) => args.set(BankStatus::Active).await,
        Action::Cap(args) => {
            let controls = args.banks.iter().map(|&bank| Control::SetNetDebitCap {
                bank,
                currency: args.currency.clone(),
                cap: args.amount,
            });
            args.controlling.send(controls).await
        }
    }
}

impl Status {
    async fn set(self, status: BankStatus) -> Result {
        let bank = self.bank;
        self.controlling
            .send([Control::SetBankStatus { bank, status }])
            .await
    }
}

fn table(positions: &Positions) -> String {
    let headings = [
        ">BANK",
        "CURRENCY",
        ">SENT",
        ">RECEIVED",
        ">NET",
        ">HELD",
        ">CAP",
        ">HEADROOM",
    ];
    let rows = positions
        .banks
        .iter()
        .flat_map(|bank| &bank.positions)
        .map(row);
    let mut text = format!(
        "cycle {}, from position {} to {} so far\n{}",
        positions.cycle,
        positions.first_position,
        positions.position,
        output::table(headings, rows)
    );
    for BankState { bank, status, .. } in &positions.banks {
        if *status != BankStatus::Active {
            text += &format!("\nbank {bank} is {status}");
        }
    }
    text
}

fn row(position: &BankPosition) -> [String; 8] {
    let totals = &position.totals;
    let none = || "-".to_owned();
    [
        totals.bank.to_string(),
        totals.currency.clone(),
        totals.sent.to_string(),
        totals.received.to_string(),
        totals.net.to_string(),
        position.held.to_string(),
        position
            .net_debit_cap
            .map_or_else(none, |cap| cap.to_string()),
        position
            .headroom()
            .map_or_else(none, |room| room.to_string()),
    ]
}
