//! `mendlog account`: opens accounts, shows their balances, and freezes, closes and changes them.

use std::collections::BTreeMap;

use mendlog_client::{
    Account, AccountId, AccountState, Change, Control, Error as ClientError, MAX_ITEMS,
    MAX_LIST_ITEMS, Outcome,
};
use serde::Serialize;

use super::controls::Controlling;
use super::spelling;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::once::{Item, WriteResult};
use crate::output::{self, Format};
use crate::payment::{parse_account, parse_amount};
use crate::proposing::{Proposing, needs_approval, propose};
use crate::refusals::why_not_opened;

/// Open, show, freeze or close accounts
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Create(Create),
    Show(Show),
    List(List),
    /// Stop money from leaving or entering accounts; only the operator may
    #[command(after_help = "\
With neither --debits nor --credits, both are frozen. With one, the other stays as
it is. Holds on a frozen side cannot be posted, but can be voided, and expire.

Examples:
  mendlog account freeze 12
  mendlog account freeze 12 13 --debits")]
    Freeze(Sides),
    /// Let money leave or enter accounts again; only the operator may
    #[command(
        after_help = "With neither --debits nor --credits, both are unfrozen. With one, the other stays as it is."
    )]
    Unfreeze(Sides),
    /// Close empty accounts for good; only the operator may
    Close(Accounts),
    SetLimit(SetLimit),
}

#[derive(clap::Args)]
struct Accounts {
    /// The accounts' numbers
    #[arg(required = true, value_name = "ACCOUNT", value_parser = parse_account)]
    ids: Vec<AccountId>,
    #[command(flatten)]
    controlling: Controlling,
}

/// The sides of some accounts that are to be frozen or unfrozen.
#[derive(clap::Args)]
struct Sides {
    /// Only money that leaves
    #[arg(long)]
    debits: bool,
    /// Only money that enters
    #[arg(long)]
    credits: bool,
    #[command(flatten)]
    accounts: Accounts,
}

/// Change accounts' overdraft limits; only the operator may
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  mendlog account set-limit 12 --overdraft-limit 50000")]
struct SetLimit {
    /// How far below zero each account's balance may go, in minor units
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount, allow_negative_numbers = true)]
    overdraft_limit: u64,
    #[command(flatten)]
    accounts: Accounts,
}

/// Open accounts
#[derive(clap::Args)]
#[command(after_help = "\
Every account starts at 0, so money enters through one that may be overdrawn.
A bank may open its own, with no overdraft, in a currency that it already uses,
and with numbers that the operator has given it with `mendlog bank range`.
To open many, see `mendlog import`.

Examples:
  mendlog account create 1 --bank 1 --currency GBP --overdraft-limit 1000000
  mendlog account create 2 3 4 --bank 2 --currency GBP")]
struct Create {
    /// The new accounts' numbers
    #[arg(required = true, value_name = "ACCOUNT", value_parser = parse_account)]
    ids: Vec<AccountId>,
    /// The number of the member bank that owns the accounts
    #[arg(long, value_parser = parse_bank)]
    bank: u32,
    /// Three capital letters, such as GBP
    #[arg(long)]
    currency: String,
    /// How far below zero each account's balance may go, in minor units
    #[arg(long, value_name = "AMOUNT", default_value_t = 0, value_parser = parse_amount)]
    #[arg(allow_negative_numbers = true)]
    overdraft_limit: u64,
    #[command(flatten)]
    proposing: Proposing,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Show accounts as they all stood at one moment
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog account show 1 2
  mendlog account show 1 --json | jq .balance")]
struct Show {
    /// The accounts' numbers
    #[arg(required = true, value_name = "ACCOUNT", value_parser = parse_account)]
    ids: Vec<AccountId>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// List a bank's accounts, in the order in which they were opened
#[derive(clap::Args)]
#[command(after_help = "\
Accounts are read a thousand at a time, and each thousand is shown as it stood at one moment.

Examples:
  mendlog account list --bank 7
  mendlog account list --after 4711 --limit 100 --json")]
struct List {
    /// The bank whose accounts to list. A bank need not give it. Without it, the operator gets
    /// every account
    #[arg(long, value_parser = parse_bank)]
    bank: Option<u32>,
    /// Start with the account that was opened after this one
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    after: Option<AccountId>,
    /// Stop after this many accounts
    #[arg(long)]
    limit: Option<u32>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Serialize)]
struct Opened {
    #[serde(flatten)]
    account: Account,
    #[serde(flatten)]
    result: WriteResult,
}

/// Parses a bank's number from the command line.
pub(super) fn parse_bank(text: &str) -> Result<u32, &'static str> {
    text.parse()
        .map_err(|_| "a bank is named by a whole number, from 1")
}

/// Runs `mendlog account`.
pub async fn run(args: Args) -> Result {
    match args.action {
        Action::Create(args) => create(args).await,
        Action::Show(args) => show(args).await,
        Action::List(args) => list(args).await,
        Action::Freeze(sides) => sides.set_frozen(true).await,
        Action::Unfreeze(sides) => sides.set_frozen(false).await,
        Action::Close(accounts) => {
            accounts
                .apply(|account| Control::CloseAccount { account })
                .await
        }
        Action::SetLimit(SetLimit {
            overdraft_limit,
            accounts,
        }) => {
            accounts
                .apply(|account| Control::SetOverdraftLimit {
                    account,
                    overdraft_limit,
                })
                .await
        }
    }
}

impl Sides {
    async fn set_frozen(self, is_frozen: bool) -> Result {
        let controlling = &self.accounts.controlling;
        if self.debits == self.credits || controlling.proposes() {
            return self.set_both(is_frozen, BTreeMap::new()).await;
        }
        let client = controlling.cluster.client()?;
        let controls =
            Vec::from_iter(self.accounts.ids.iter().map(|&account| Control::SetFrozen {
                account,
                debits: self.debits.then_some(is_frozen),
                credits: self.credits.then_some(is_frozen),
            }));
        match client.apply_controls(controls.clone()).await {
            // Below level 7 a control sets both sides, so the other is read from the ledger.
            Err(ClientError::Precondition(_) | ClientError::Invalid(_)) => {
                let mut states = BTreeMap::new();
                for ids in self.accounts.ids.chunks(MAX_ITEMS) {
                    let found = client.accounts(ids).await?;
                    states.extend(found.into_iter().map(|it| (it.account.id, it)));
                }
                self.set_both(is_frozen, states).await
            }
            receipts => self.accounts.controlling.report(controls, &receipts?),
        }
    }

    /// Sets both sides of each account. One that is not named is set as `states` has it, if that has the account.
    async fn set_both(self, is_frozen: bool, states: BTreeMap<AccountId, AccountState>) -> Result {
        let control = |account| {
            let state = states.get(&account);
            let kept = |is_named: bool| state.filter(|_| !is_named);
            Control::FreezeAccount {
                account,
                debits: kept(self.debits).map_or(is_frozen, |it| it.debits_frozen),
                credits: kept(self.credits).map_or(is_frozen, |it| it.credits_frozen),
            }
        };
        self.accounts.apply(control).await
    }
}

impl Accounts {
    async fn apply(self, control: impl Fn(AccountId) -> Control) -> Result {
        self.controlling
            .send(self.ids.into_iter().map(control))
            .await
    }
}

async fn create(args: Create) -> Result {
    let account = |&id| {
        Account::new(id, args.bank, &args.currency).with_overdraft_limit(args.overdraft_limit)
    };
    let accounts: Vec<_> = args.ids.iter().map(account).collect();
    accounts.iter().try_for_each(Account::check)?;
    if args.proposing.propose {
        return propose(
            &args.cluster.client()?,
            Change::Accounts(accounts),
            args.format,
        )
        .await;
    }
    let results = Account::write(&args.cluster.client()?, &accounts).await?;

    let results = accounts
        .into_iter()
        .zip(results)
        .map(|(account, result)| Opened { account, result });
    let results: Vec<_> = results.collect();
    args.format.print_written(&results, |all| {
        all.iter()
            .map(Opened::sentence)
            .collect::<Vec<_>>()
            .join("\n")
    })?;
    match results
        .iter()
        .find(|result| result.result.outcome != Outcome::Accepted)
    {
        None => Ok(()),
        Some(refused) if refused.result.outcome == Outcome::NeedsApproval => Err(needs_approval()),
        Some(refused) if refused.result.outcome != Outcome::DuplicateId => Err(Error::new(
            "not every account was opened",
        )
        .help("a bank may open only its own, with no overdraft, in a currency that it already uses")
        .help("the number must be in its range, which `mendlog bank show` gives")
        .help("`mendlog limits show` has its quota; the operator may open any account")
        .exit(Exit::Refused)),
        Some(refused) => Err(Error::new("not every account was opened")
            .help(format!(
                "see `mendlog account show {}`; an account's number is never used again",
                refused.account.id
            ))
            .exit(Exit::Refused)),
    }
}

impl Opened {
    fn sentence(&self) -> String {
        let id = self.account.id;
        match (self.result.outcome, self.result.position) {
            (Outcome::Accepted, Some(position)) => {
                format!("opened account {id} at position {position}")
            }
            (Outcome::Accepted, None) => format!("account {id} is already open"),
            (refusal, _) => format!("refused account {id}: {}", why_not_opened(refusal)),
        }
    }
}

async fn show(args: Show) -> Result {
    let states = args.cluster.client()?.accounts(&args.ids).await?;
    args.format.print(&states, output::accounts)?;
    let missing = args
        .ids
        .iter()
        .filter(|&&id| states.iter().all(|state| state.account.id != id));
    Error::if_any_missing("account", missing)
}

async fn list(args: List) -> Result {
    let client = args.cluster.client()?;
    spelling::check_read(&client, args.bank).await?;
    let mut remaining = args.limit.unwrap_or(u32::MAX);
    let mut after = args.after;
    while remaining > 0 {
        let limit = remaining.min(MAX_LIST_ITEMS);
        let page = client.list_accounts(args.bank, after, limit).await?;
        args.format.print(&page, output::accounts)?;
        if page.len() < limit as usize {
            break;
        }
        remaining -= limit;
        after = page.last().map(|state| state.account.id);
    }
    Ok(())
}
