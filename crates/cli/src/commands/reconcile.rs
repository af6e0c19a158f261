//! `mendlog reconcile`: compares every account's balance with another system's.

use std::collections::hash_map::Entry;
use std::path::PathBuf;

use ahash::HashMap;
use mendlog_client::{AccountId, AccountState, MAX_LIST_ITEMS};
use serde::Serialize;

use super::import::records::Fault;
use super::import::table::{self, AMOUNT, Columns, Form, NUMBER, Row};
use super::load::with_help_for_postgresql;
use crate::connect::Cluster;
use crate::error::{Error, Result};
use crate::output::{self, Format};

const FORM: Form = Form {
    kinds: &[Columns {
        needed: &["account", "balance"],
        optional: &["held", "currency", "bank"],
    }],
    done: "compared",
};

/// List the differences between the ledger's balances and those in a CSV file
///
/// It exits with 1 if there is any. An account that the file does not list must be empty. Accounts are
/// read a page at a time, so run it while no money moves, as between `mendlog load` and `mendlog open`.
#[derive(clap::Args)]
#[command(after_help = "\
The first line names the columns, in any order: account, balance; and if you like held, currency, bank.
Amounts are in minor units. A balance does not count open holds, and held is their total.

Example:
  mendlog reconcile balances.csv")]
pub struct Args {
    /// The file, or - for standard input
    file: PathBuf,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// What the file says of one account.
struct Expected {
    line: u64,
    balance: i64,
    held: Option<u64>,
    currency: Option<String>,
    bank: Option<u32>,
}

#[derive(Serialize)]
struct Difference {
    account: AccountId,
    /// The account's line in the file, if it has one.
    line: Option<u64>,
    field: &'static str,
    /// `None` if the file lacks the account.
    file: Option<String>,
    /// `None` if the ledger lacks it.
    ledger: Option<String>,
}

/// Runs `mendlog reconcile`.
pub async fn run(args: Args) -> Result {
    let mut expected = read(&table::read_file(&args.file)?)?;
    let client = args.cluster.client()?;
    let bar = output::progress("comparing", expected.len() as u64);
    let mut differences = Vec::new();
    let mut accounts = 0;
    let mut after = None;
    loop {
        let page = client.list_accounts(None, after, MAX_LIST_ITEMS).await?;
        let Some(last) = page.last() else { break };
        after = Some(last.account.id);
        accounts += page.len();
        for state in &page {
            differences.extend(compare(state, expected.remove(&state.account.id)));
        }
        bar.inc(page.len() as u64);
    }
    bar.finish_and_clear();
    accounts += expected.len();
    differences.extend(expected.into_iter().map(|(account, it)| Difference {
        account,
        line: Some(it.line),
        field: "balance",
        file: Some(it.balance.to_string()),
        ledger: None,
    }));
    differences.sort_by_key(|it| it.account);
    args.format.print(&differences, |differences| {
        let or_absent = |value: &Option<String>| value.clone().unwrap_or("no account".into());
        let rows = differences.iter().map(|it| {
            [
                it.account.to_string(),
                it.line.map(|it| it.to_string()).unwrap_or_default(),
                it.field.to_owned(),
                or_absent(&it.file),
                or_absent(&it.ledger),
            ]
        });
        output::table([">ACCOUNT", ">LINE", "FIELD", ">FILE", ">LEDGER"], rows)
    })?;
    match differences.chunk_by(|a, b| a.account == b.account).count() {
        0 if args.format.json => Ok(()),
        0 => output::print(format!("All {accounts} accounts agree.")),
        differing => Err(
            Error::new(format!("{differing} of {accounts} accounts differ"))
                .help("`mendlog statement ACCOUNT` shows the transfers that make up a balance"),
        ),
    }
}

fn read(bytes: &[u8]) -> Result<HashMap<AccountId, Expected>> {
    let text = table::text_of(bytes)?;
    let (header, records) = FORM.open(&text).map_err(with_help_for_postgresql)?;
    let mut accounts = HashMap::<AccountId, Expected>::default();
    let mut faults = Vec::new();
    for record in records {
        let line = record.line;
        let parsed = record.fields.and_then(|it| parse(header.row(&it)?, line));
        match parsed.map(|(id, expected)| (accounts.entry(id), expected)) {
            Ok((Entry::Vacant(place), expected)) => _ = place.insert(expected),
            Ok((Entry::Occupied(first), _)) => {
                let fault = format!("its account is also on line {}", first.get().line);
                faults.push((line, fault));
            }
            Err(fault) => faults.push((line, fault)),
        }
    }
    match faults.is_empty() {
        true => Ok(accounts),
        false => Err(FORM.report(&faults)),
    }
}

fn parse(row: Row, line: u64) -> Result<(AccountId, Expected), Fault> {
    // A sum over no holds is null in SQL, so an empty field in this column means 0.
    let held = row.optional("held", AMOUNT)?;
    let expected = Expected {
        line,
        balance: row.needed("balance", AMOUNT)?,
        held: held.or(row.has("held").then_some(0)),
        currency: row.optional("currency", "text")?,
        bank: row.optional("bank", NUMBER)?,
    };
    Ok((row.needed("account", NUMBER)?, expected))
}

fn compare(state: &AccountState, expected: Option<Expected>) -> Vec<Difference> {
    let mut differences = Vec::new();
    let mut differs = |field, file: Option<&dyn ToString>, ledger: &dyn ToString| {
        differences.push(Difference {
            account: state.account.id,
            line: expected.as_ref().map(|it| it.line),
            field,
            file: file.map(ToString::to_string),
            ledger: Some(ledger.to_string()),
        });
    };
    let Some(expected) = &expected else {
        if state.balance != 0 {
            differs("balance", None, &state.balance);
        }
        if state.held != 0 {
            differs("held", None, &state.held);
        }
        return differences;
    };
    let account = &state.account;
    if expected.balance != state.balance {
        differs("balance", Some(&expected.balance), &state.balance);
    }
    if let Some(held) = expected.held.filter(|&it| it != state.held) {
        differs("held", Some(&held), &state.held);
    }
    if let Some(currency) = expected
        .currency
        .as_ref()
        .filter(|&it| *it != account.currency)
    {
        differs("currency", Some(currency), &account.currency);
    }
    if let Some(bank) = expected.bank.filter(|&it| it != account.bank) {
        differs("bank", Some(&bank), &account.bank);
    }
    differences
}
