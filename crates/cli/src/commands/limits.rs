//! `mendlog limits`: shows and changes the limits on each bank's use of the cluster.

use mendlog_client::{BankLimits, Change, Client, Control, Limit, Outcome};
use serde::Serialize;

use super::account::parse_bank;
use super::controls::describe;
use super::spelling::Spelling;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format};
use crate::proposing::{Proposing, needs_approval, propose};

/// Show or change the limits on banks
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Show(Show),
    Set(Box<Set>),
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

/// Change a bank's limits, or the defaults; only the operator may, apart from a bank's own --reconciled
#[derive(clap::Args)]
#[command(after_help = "\
Each value is a number, or `default` to undo an earlier change. 0 allows none.
Limits that are not named stay as they are. Lowering a limit closes no hold.

Examples:
  mendlog limits set --bank 7 --open-holds 5000000 --reserved-holds 1000000
  mendlog limits set --default --transfers-per-second 50000
  mendlog limits set --bank 7 --open-holds default
  mendlog limits set --reconciled 281474976710656")]
struct Set {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    values: Values,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    proposing: Proposing,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Args)]
#[group(multiple = false)]
struct Target {
    /// The bank whose limits change, or several with commas between them
    #[arg(long, value_parser = parse_bank, value_delimiter = ',')]
    bank: Vec<u32>,
    /// Change the defaults, which apply wherever a bank has no value of its own
    #[arg(long)]
    default: bool,
    /// With --reconciled alone, mark the operator and each bank whose mark is this incarnation or a later
    /// one. With 0, mark them all. If a restore has lost anything, this can pay an invoice twice
    #[arg(long, value_name = "INCARNATION", requires = "reconciled")]
    marked_since: Option<u64>,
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
    /// How many transfers, of any kind, a bank may send in a second
    #[arg(long, value_name = "N", value_parser = parse_value)]
    transfers_per_second: Option<Value>,
    /// How many new client IDs a bank may use in an hour. Each run of a mendlog command that writes
    /// uses one
    #[arg(long, value_name = "N", value_parser = parse_value)]
    new_clients_per_hour: Option<Value>,
    /// How many accounts a bank may open for itself
    #[arg(long, value_name = "N", value_parser = parse_value)]
    own_accounts: Option<Value>,
    /// How many payments within --return-days a bank may have returned
    #[arg(long, value_name = "N", value_parser = parse_value)]
    returned_payments: Option<Value>,
    /// How many undated transfer IDs a bank may use, which are kept for good. The default applies
    /// to the operator too
    #[arg(long, value_name = "N", value_parser = parse_value)]
    undated_ids: Option<Value>,
    /// How many undated transfer IDs all senders together may use; only with --default
    #[arg(long, value_name = "N", value_parser = parse_value, conflicts_with = "bank")]
    total_undated_ids: Option<Value>,
    /// How many undated transfer IDs a sender may use even when the total has been reached
    #[arg(long, value_name = "N", value_parser = parse_value)]
    reserved_undated_ids: Option<Value>,
    /// 1 to take a sender's undated IDs as new although a level below 6 has forgotten some. A repeat of
    /// one of those is then paid again, unless it has its first date
    #[arg(long, value_name = "0|1", value_parser = parse_value)]
    unverifiable_ids: Option<Value>,
    /// After a restore, the incarnation in which the sender has cancelled its failed transfers, so that its
    /// transfers stop waiting. Without --bank, it marks the caller alone
    #[arg(long, value_name = "INCARNATION", value_parser = parse_value)]
    reconciled: Option<Value>,
    /// For how many days a payment can be returned; only with --default
    #[arg(long, value_name = "N", value_parser = parse_value, conflicts_with = "bank")]
    return_days: Option<Value>,
    /// How many closed cycles may be unsettled, at most 100; only with --default. Above 0, a closed
    /// cycle counts against the caps until `mendlog cycle settle`
    #[arg(long, value_name = "N", value_parser = parse_value, conflicts_with = "bank")]
    unsettled_cycles: Option<Value>,
    /// How many bytes of attachments and notes a bank may send in a second
    #[arg(long, value_name = "N", value_parser = parse_value)]
    attachment_bytes_per_second: Option<Value>,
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
        Action::Set(args) => set(*args).await,
    }
}

async fn set(
    Set {
        target,
        values,
        spelling,
        proposing,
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
        (Limit::OwnAccounts, values.own_accounts),
        (Limit::ReturnedPayments, values.returned_payments),
        (Limit::UndatedIds, values.undated_ids),
        (Limit::TotalUndatedIds, values.total_undated_ids),
        (Limit::ReservedUndatedIds, values.reserved_undated_ids),
        (Limit::UnverifiableIds, values.unverifiable_ids),
        (Limit::Reconciled, values.reconciled),
        (Limit::ReturnDays, values.return_days),
        (Limit::UnsettledCycles, values.unsettled_cycles),
        (
            Limit::AttachmentBytesPerSecond,
            values.attachment_bytes_per_second,
        ),
    ];
    let changes = named.into_iter().filter_map(|it| Some((it.0, it.1?.0)));
    let changes = Vec::from_iter(changes);
    let is_only_a_mark = changes.iter().all(|it| it.0 == Limit::Reconciled);
    if target.bank.is_empty() && !target.default && !is_only_a_mark {
        let problem = "only --reconciled can be set without --bank or --default";
        return Err(Error::new(problem).exit(Exit::Usage));
    }
    // A mistyped bank's limits can still be undone.
    if changes.iter().any(|it| it.1.is_some()) {
        spelling.check(&cluster, &target.bank, None).await?;
    }
    let client = cluster.client()?;
    if let Some(Value(Some(mark @ 1..))) = values.reconciled {
        check_mark(&client, mark).await?;
    }
    let mut controls = Vec::new();
    for bank in target.senders(&client).await? {
        let control = |&(limit, value)| Control::SetLimit { bank, limit, value };
        controls.extend(changes.iter().map(control));
    }
    if proposing.propose {
        return propose(&client, Change::Controls(controls), format).await;
    }
    let receipts = client.apply_controls(controls.clone()).await?;
    if receipts.outcomes.contains(&Outcome::NeedsApproval) {
        return Err(needs_approval());
    }
    let first = receipts.all_accepted()?;

    let applied = controls
        .into_iter()
        .zip(first..)
        .map(|(control, position)| Applied { control, position });
    let line = |it: &Applied| format!("set {} at position {}", describe(&it.control), it.position);
    format.print_written(&applied.collect::<Vec<_>>(), |all| {
        all.iter().map(line).collect::<Vec<_>>().join("\n")
    })
}

impl Target {
    /// The banks whose limits change, with `None` for the defaults or the operator.
    async fn senders(&self, client: &Client) -> Result<Vec<Option<u32>>> {
        if self.default {
            return Ok(vec![None]);
        }
        if !self.bank.is_empty() {
            return Ok(self.bank.iter().copied().map(Some).collect());
        }
        // The caller's own limits come first.
        let limits = client.limits(None).await?;
        let senders = match self.marked_since {
            None => Vec::from_iter(limits.first().map(|it| it.bank)),
            Some(0) => {
                let banks = client.positions(None).await?.banks.into_iter();
                banks.map(|it| Some(it.bank)).chain([None]).collect()
            }
            // A later incarnation has a higher number.
            Some(since) => {
                let marked = (limits.iter()).filter(|it| it.get(Limit::Reconciled) >= Some(since));
                marked.map(|it| it.bank).collect()
            }
        };
        match senders.is_empty() {
            true => Err(Error::new("nothing was changed: nobody has such a mark")),
            false => Ok(senders),
        }
    }
}

/// Refuses a mark that is mistyped or from before another restore, which would let nothing through.
async fn check_mark(client: &Client, mark: u64) -> Result {
    let present = client.incarnation().await?;
    if mark == present {
        return Ok(());
    }
    Err(
        Error::new(format!("nothing was changed: the ledger is not in incarnation {mark}"))
            .help("if it has been restored or recovered again, start again from the first step of \"After a restore\" in docs/clients.md"),
    )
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
            // For the defaults, the count of open holds is the total of all banks. It is printed
            // under the table, so leave it out of this row.
            bank.bank
                .map_or(String::new(), |_| bank.open_holds.to_string()),
            cell(Limit::OpenHolds),
            cell(Limit::ReservedHolds),
            cell(Limit::TransfersPerSecond),
            cell(Limit::NewClientsPerHour),
            cell(Limit::OwnAccounts),
            cell(Limit::ReturnedPayments),
            bank.undated_ids.to_string(),
            cell(Limit::UndatedIds),
            cell(Limit::AttachmentBytesPerSecond),
        ]
    });
    let headings = [
        ">BANK",
        ">OPEN HOLDS",
        ">HOLD LIMIT",
        ">RESERVED",
        ">TRANSFERS/S",
        ">NEW CLIENTS/H",
        ">OWN ACCOUNTS",
        ">RETURNS",
        ">UNDATED IDS",
        ">UNDATED LIMIT",
        ">ATTACHED B/S",
    ];
    let mut text = output::table(headings, rows);
    if banks.iter().flat_map(|bank| &bank.limits).any(|it| {
        it.is_set
            && !matches!(
                it.limit,
                Limit::TotalOpenHolds
                    | Limit::ReturnDays
                    | Limit::TotalUndatedIds
                    | Limit::Reconciled
                    | Limit::UnsettledCycles
            )
    }) {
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
    for bank in banks
        .iter()
        .filter(|it| it.get(Limit::IdWithDate).is_some_and(|value| value != 0))
    {
        let name = bank
            .bank
            .map_or("the operator".to_owned(), |it| format!("bank {it}"));
        text += &format!(
            "\nfor {name}, a random ID and its date together name a payment, until the raise to level 6"
        );
    }
    if let Some(first) = banks.first()
        && let Some(total) = first.get(Limit::TotalUndatedIds)
        && let Some(reserve) = first.get(Limit::ReservedUndatedIds)
    {
        text += &format!(
            "\nfrom level 6, all senders together may use {total} undated IDs, and each has a reserve of {reserve}"
        );
    }
    for bank in banks
        .iter()
        .filter(|it| it.get(Limit::UnverifiableIds) == Some(1))
    {
        let name = bank
            .bank
            .map_or("the default".to_owned(), |it| format!("bank {it}"));
        text +=
            &format!("\nfor {name}, undated IDs are taken as new although they cannot be verified");
    }
    for bank in banks {
        if let Some(incarnation) = bank.get(Limit::Reconciled).filter(|&it| it != 0) {
            let name = (bank.bank).map_or("the operator".to_owned(), |it| format!("bank {it}"));
            text += &format!("\n{name} has reconciled with incarnation {incarnation}");
        }
    }
    if let Some(most @ 1..) = banks.first().and_then(|it| it.get(Limit::UnsettledCycles)) {
        text += &format!(
            "\nclosed cycles count against the caps until they are settled, and {most} may be unsettled"
        );
    }
    if let Some(days) = banks.first().and_then(|it| it.get(Limit::ReturnDays)) {
        text += &format!("\ndays for which a payment can be returned: {days}");
    }
    text
}
