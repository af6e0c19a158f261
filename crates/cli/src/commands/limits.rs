//! `mendlog limits`: shows and changes the limits on each bank's use of the cluster.

use mendlog_client::{BankLimits, Control, Limit};
use serde::Serialize;

use super::account::parse_bank;
use crate::connect::Cluster;
use crate::error::Result;
use crate::output::{self, Format};

/// Show or change the limits on banks
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Show(Show),
    Set(Set),
}

/// Show limits, and how many holds are open
#[derive(clap::Args)]
#[command(after_help = "\
A bank sees its own. The operator sees the defaults, and every bank that has a
limit of its own or an open hold. The operator has no limits.

Examples:
  mendlog limits show
  mendlog limits show --bank 7 --json")]
struct Show {
    /// Only this bank
    #[arg(long, value_parser = parse_bank)]
    bank: Option<u32>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Change a bank's limits, or the defaults; only the operator may
#[derive(clap::Args)]
#[command(after_help = "\
Each value is a number, or `default` to undo an earlier change. 0 allows none.
Limits that are not named stay as they are. Lowering a limit closes no hold.

Examples:
  mendlog limits set --bank 7 --open-holds 5000000 --reserved-holds 1000000
  mendlog limits set --default --transfers-per-second 50000
  mendlog limits set --bank 7 --open-holds default")]
struct Set {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    values: Values,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Target {
    /// The bank whose limits change
    #[arg(long, value_parser = parse_bank)]
    bank: Option<u32>,
    /// Change the defaults, which apply wherever a bank has no value of its own
    #[arg(long)]
    default: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Values {
    /// The most holds that a bank may have open
    #[arg(long, value_name = "N", value_parser = parse_value)]
    open_holds: Option<Value>,
    /// How many holds a bank may have open even when the total has been reached
    #[arg(long, value_name = "N", value_parser = parse_value)]
    reserved_holds: Option<Value>,
    /// The most holds that all banks together may have open; only with --default
    #[arg(long, value_name = "N", value_parser = parse_value, conflicts_with = "bank")]
    total_open_holds: Option<Value>,
    /// Transfers of every kind that a bank may send in a second
    #[arg(long, value_name = "N", value_parser = parse_value)]
    transfers_per_second: Option<Value>,
    /// Client IDs that a bank may first use in an hour; each command is one
    #[arg(long, value_name = "N", value_parser = parse_value)]
    new_clients_per_hour: Option<Value>,
}

/// A limit's new value, or `None` to reset it to the default.
#[derive(Clone, Copy)]
struct Value(Option<u64>);

#[derive(Serialize)]
struct Applied {
    #[serde(flatten)]
    control: Control,
    position: u64,
}

fn parse_value(text: &str) -> Result<Value, &'static str> {
    match text {
        "default" => Ok(Value(None)),
        number => number
            .parse()
            .map(Some)
            .map(Value)
            .map_err(|_| "a limit is a whole number, or `default`"),
    }
}

/// Runs `mendlog limits`.
pub async fn run(args: Args) -> Result {
    match args.action {
        Action::Show(args) => args
            .format
            .print(&args.cluster.client()?.limits(args.bank).await?, table),
        Action::Set(args) => set(args).await,
    }
}

async fn set(
    Set {
        target,
        values,
        format,
        cluster,
    }: Set,
) -> Result {
    let named = [
        (Limit::OpenHolds, values.open_holds),
        (Limit::ReservedHolds, values.reserved_holds),
        (Limit::TotalOpenHolds, values.total_open_holds),
        (Limit::TransfersPerSecond, values.transfers_per_second),
        (Limit::NewClientsPerHour, values.new_clients_per_hour),
    ];
    let control = |(limit, value): (Limit, Option<Value>)| {
        value.map(|Value(value)| Control::SetLimit {
            bank: target.bank,
            limit,
            value,
        })
    };
    let controls: Vec<Control> = named.into_iter().filter_map(control).collect();
    let first = cluster
        .client()?
        .apply_controls(controls.clone())
        .await?
        .all_accepted()?;

    let applied = controls
        .into_iter()
        .zip(first..)
        .map(|(control, position)| Applied { control, position });
    let line = |it: &Applied| format!("set {} at position {}", describe(&it.control), it.position);
    format.print(&applied.collect::<Vec<_>>(), |all| {
        all.iter().map(line).collect::<Vec<_>>().join("\n")
    })
}

/// Describes a control in a few words, to follow the word "set".
pub fn describe(control: &Control) -> String {
    match *control {
        Control::SetLimit { bank, limit, value } => describe_limit(bank, limit, value),
        Control::Restored {
            incarnation,
            parent_incarnation,
            ..
        } => {
            format!(
                "the ledger closed: restored from incarnation {parent_incarnation} as {incarnation}"
            )
        }
        Control::Archived { epochs } => format!("the first {epochs} epochs as archived"),
        Control::AcceptArchiveLoss { epochs } => {
            format!("losses in the first {epochs} archived epochs as accepted")
        }
        Control::SetIdWindow { seconds, entries } => {
            format!("the ID window to at least {seconds} s and {entries} entries")
        }
        Control::MoveHorizon { position, time, .. } => {
            format!(
                "the ID window to begin after position {position} and {}",
                output::time(time)
            )
        }
        Control::Open { incarnation } => format!("the ledger open, in incarnation {incarnation}"),
        Control::FreezeAccount {
            account,
            debits,
            credits,
        } => match (debits, credits) {
            (true, true) => format!("account {account} frozen"),
            (true, false) => format!("account {account} frozen for debits only"),
            (false, true) => format!("account {account} frozen for credits only"),
            (false, false) => format!("account {account} unfrozen"),
        },
        Control::CloseAccount { account } => format!("account {account} closed"),
        Control::SetOverdraftLimit {
            account,
            overdraft_limit,
        } => {
            format!("account {account}'s overdraft limit to {overdraft_limit}")
        }
        Control::SetBankStatus { bank, status } => format!("bank {bank} {status}"),
        Control::SetNetDebitCap {
            bank,
            ref currency,
            cap,
        } => {
            let cap = cap.map_or("none".to_owned(), |cap| cap.to_string());
            format!("bank {bank}'s net debit cap in {currency} to {cap}")
        }
        Control::CloseCycle { cycle: Some(cycle) } => format!("cycle {cycle} closed"),
        Control::CloseCycle { cycle: None } => "the open cycle closed".to_owned(),
    }
}

fn describe_limit(bank: Option<u32>, limit: Limit, value: Option<u64>) -> String {
    match (bank, value) {
        (Some(bank), Some(value)) => format!("bank {bank}'s limit of {limit} to {value}"),
        (Some(bank), None) => format!("bank {bank}'s limit of {limit} to the default"),
        (None, Some(value)) => format!("the default limit of {limit} to {value}"),
        (None, None) => format!("the default limit of {limit} to its built-in value"),
    }
}

fn table(banks: &[BankLimits]) -> String {
    let rows = banks.iter().map(|bank| {
        let cell = |limit| match bank.limits.iter().find(|it| it.limit == limit) {
            Some(it) => format!("{}{}", it.value, if it.is_set { '*' } else { ' ' }),
            None => String::new(),
        };
        [
            bank.bank
                .map_or("default".to_owned(), |bank| bank.to_string()),
            // In the defaults' row this count is the total of all banks, so it is printed under the
            // table instead.
            bank.bank
                .map_or(String::new(), |_| bank.open_holds.to_string()),
            cell(Limit::OpenHolds),
            cell(Limit::ReservedHolds),
            cell(Limit::TransfersPerSecond),
            cell(Limit::NewClientsPerHour),
        ]
    });
    let headings = [
        ">BANK",
        ">OPEN HOLDS",
        ">HOLD LIMIT",
        ">RESERVED",
        ">TRANSFERS/S",
        ">NEW CLIENTS/H",
    ];
    let mut text = output::table(headings, rows);
    if banks
        .iter()
        .flat_map(|bank| &bank.limits)
        .any(|it| it.is_set && it.limit != Limit::TotalOpenHolds)
    {
        text += "\n* set by the operator";
    }
    if let Some(defaults) = banks.iter().find(|it| it.bank.is_none())
        && let Some(total) = defaults.get(Limit::TotalOpenHolds)
    {
        text += &format!(
            "\nall banks together have {} holds open, of at most {total}",
            defaults.open_holds
        );
    }
    text
}
