//! `mendlog bank`: shows banks' positions, suspends, resumes and caps banks, gives them their
//! account numbers, and sets what they take from other banks.

use clap::value_parser;
use mendlog_client::{BankPosition, BankState, BankStatus, Control, Positions};

use super::account::parse_bank;
use super::controls::Controlling;
use super::cycle_settle::list_unsettled;
use super::spelling::Spelling;
use crate::connect::Cluster;
use crate::error::Result;
use crate::output::{self, Format};
use crate::payment::parse_amount;

/// Show banks' positions; sign off, suspend, resume or cap a bank, or give it account numbers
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
    Range(Range),
    /// Have other banks' payments and holds refused at once; returns are still taken
    SignOff(Own),
    /// Take other banks' payments again
    SignOn(Own),
    /// Take only firm holds and returns from other banks
    FirmOnly {
        /// Take every kind of transfer again
        #[arg(long)]
        off: bool,
        #[command(flatten)]
        own: Own,
    },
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
    spelling: Spelling,
    #[command(flatten)]
    controlling: Controlling,
}

#[derive(clap::Args)]
struct Own {
    /// The bank's number. The operator must give it, and a bank need not
    #[arg(value_parser = parse_bank)]
    bank: Option<u32>,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    controlling: Controlling,
}

/// Set or remove banks' net debit caps; only the operator may
#[derive(clap::Args)]
#[command(after_help = "\
A payment or hold to another bank is refused if it would take what the bank has
sent and holds in the open cycle, less what it has received, above the cap.
Its open holds alone must also fit in the cap, as they outlast the cycle.
What it owes from cycles that are closed and not settled counts in both.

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
    spelling: Spelling,
    #[command(flatten)]
    controlling: Controlling,
}

/// Set aside the account numbers that a bank may open; only the operator may
#[derive(clap::Args)]
#[command(after_help = "\
A bank has one range, which must not overlap another bank's. With no range, it
cannot open accounts itself. The ledger must be at level 3 or above.

Examples:
  mendlog bank range 7 --first 70000 --last 79999
  mendlog bank range 7 --none")]
struct Range {
    /// The bank's number
    #[arg(value_parser = parse_bank)]
    bank: u32,
    /// The lowest account number
    #[arg(long, required_unless_present = "none", value_parser = value_parser!(u64).range(1..))]
    first: Option<u64>,
    /// The highest account number
    #[arg(long, required_unless_present = "none")]
    last: Option<u64>,
    /// Remove the range
    #[arg(long, conflicts_with_all = ["first", "last"])]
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
        Action::SignOff(own) => own.set(None, Some(true)).await,
        Action::SignOn(own) => own.set(None, Some(false)).await,
        Action::FirmOnly { off, own } => own.set(Some(!off), None).await,
        Action::Range(args) => {
            let control = Control::SetAccountRange {
                bank: args.bank,
                first: args.first.unwrap_or(0),
                last: args.last.unwrap_or(0),
            };
            args.controlling.send([control]).await
        }
        Action::Cap(args) => {
            let cluster = &args.controlling.cluster;
            let currency = Some(args.currency.as_str());
            args.spelling.check(cluster, &args.banks, currency).await?;
            let controls = args.banks.iter().map(|&bank| Control::SetNetDebitCap {
                bank,
                currency: args.currency.clone(),
                cap: args.amount,
            });
            args.controlling.send(controls).await
        }
    }
}

impl Own {
    async fn set(self, firm_only: Option<bool>, signed_off: Option<bool>) -> Result {
        let cluster = &self.controlling.cluster;
        self.spelling
            .check(cluster, self.bank.as_slice(), None)
            .await?;
        let control = Control::SetReceiving {
            bank: self.bank,
            firm_only,
            signed_off,
        };
        self.controlling.send([control]).await
    }
}

impl Status {
    async fn set(self, status: BankStatus) -> Result {
        let bank = self.bank;
        let cluster = &self.controlling.cluster;
        self.spelling.check(cluster, &[bank], None).await?;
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
        ">UNSETTLED",
        ">CAP",
        ">HEADROOM",
    ];
    let rows = positions
        .banks
        .iter()
        .flat_map(|bank| &bank.positions)
        .map(row);
    let span = match (positions.first_position, positions.position) {
        (first, last) if last < first => "which has no entry yet".to_owned(),
        (first, last) => format!("from position {first} to {last} so far"),
    };
    let table = output::table(headings, rows);
    let mut text = format!("cycle {}, {span}\n{table}", positions.cycle);
    if let Some(cycles) = list_unsettled(positions) {
        text += &format!("\nunsettled cycles: {cycles}");
    }
    for state in &positions.banks {
        let BankState { bank, status, .. } = state;
        for position in &state.positions {
            if let Some(room) = position.room_for_holds()
                && Some(room) < position.headroom()
            {
                let currency = &position.totals.currency;
                text += &format!(
                    "\nbank {bank} can hold only {room} more in {currency}, since what it has received covers no hold"
                );
            }
        }
        if state.first_account != 0 {
            let range = format!("{} to {}", state.first_account, state.last_account);
            text += &format!("\nbank {bank} may open accounts {range}");
        }
        if state.firm_only {
            text += &format!("\nbank {bank} takes only firm holds and returns");
        }
        if state.signed_off {
            text += &format!("\nbank {bank} has signed off");
        }
        if *status != BankStatus::Active {
            text += &format!("\nbank {bank} is {status}");
        }
    }
    text
}

fn row(position: &BankPosition) -> [String; 9] {
    let totals = &position.totals;
    let none = || "-".to_owned();
    [
        totals.bank.to_string(),
        totals.currency.clone(),
        totals.sent.to_string(),
        totals.received.to_string(),
        totals.net.to_string(),
        position.held.to_string(),
        position.unsettled.to_string(),
        position
            .net_debit_cap
            .map_or_else(none, |cap| cap.to_string()),
        position
            .headroom()
            .map_or_else(none, |room| room.to_string()),
    ]
}
