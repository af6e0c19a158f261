//! `mendlog cycle export`: writes one bank's payments in a settlement cycle as CSV.
//!
//! The rows come from the bank's feed between the cycle's bounds. They are summed as they are
//! written, and the command fails unless the sums are the totals that the ledger has for the cycle.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use mendlog_client::{
    Account, AccountId, Client, Entry, MAX_ITEMS, Period, Totals, Transfer, TransferKind,
};
use serde::Serialize;

use super::account::parse_bank;
use super::spelling;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::{output, spreadsheet};

const HEADER: &str = "cycle,position,time,id,kind,direction,account,counterparty,currency,amount,\
                      reference,hold_id,original_id,reason";

/// Write a bank's payments in a closed cycle as CSV
#[derive(clap::Args)]
#[command(after_help = "\
There is a row for each payment, post and return between the bank and another bank.
The command fails unless the rows add up to the totals of `mendlog cycle show`.

Examples:
  mendlog cycle export > last-cycle.csv
  mendlog cycle export 12 --bank 7 > bank-7-cycle-12.csv")]
pub struct Args {
    /// The cycle's number [default: the last one that was closed]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    cycle: Option<u64>,
    /// The bank whose payments to write. The operator must give it, and a bank need not
    #[arg(long, value_parser = parse_bank)]
    bank: Option<u32>,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Direction {
    Sent,
    Received,
}

/// One line of the file. Its fields are in the order of [`HEADER`].
#[derive(Serialize)]
struct Row<'a> {
    cycle: u64,
    position: u64,
    time: String,
    id: String,
    kind: &'static str,
    direction: Direction,
    account: u64,
    counterparty: u64,
    currency: &'a str,
    amount: u64,
    reference: String,
    hold_id: Option<String>,
    original_id: Option<String>,
    reason: &'a str,
}

/// The count and the sum of payments, by currency and direction.
type Sums = BTreeMap<(String, Direction), (u64, u128)>;

/// Runs `mendlog cycle export`.
pub async fn run(args: Args) -> Result {
    let client = args.cluster.client()?;
    spelling::check_read(&client, args.bank).await?;
    let cycle = client.cycle(args.cycle, args.bank).await?;
    let bank = match args.bank {
        Some(bank) => bank,
        None => only_bank(&client).await?,
    };
    // Start the feed from the cycle's opening time, not from its first position. To start from a
    // position in a restored ledger, the feed would also need to know that position's incarnation.
    let period = Period {
        since: Some(UNIX_EPOCH + Duration::from_nanos(cycle.opened_at)),
        until: None,
    };
    let mut feed = client
        .read_log(0)
        .during(period)
        .of_bank(bank)
        .through(cycle.last_position);

    output::print(HEADER)?;
    let mut sums = Sums::new();
    while let Some(entries) = feed.next().await? {
        let payments: Vec<_> = entries
            .iter()
            .filter(|entry| entry.position >= cycle.first_position)
            .filter_map(|entry| Some((entry, entry.payment()?)))
            .filter(|(_, payment)| !payment.funding && !payment.loaded)
            .collect();
        let own = own_accounts(&client, bank, &payments).await?;
        let mut lines = csv::WriterBuilder::new()
            .has_headers(false)
            .from_writer(Vec::new());
        for (entry, transfer) in payments {
            let Some(row) = Row::new(cycle.cycle, entry, transfer, &own) else {
                continue;
            };
            let (count, sum) = sums
                .entry((row.currency.to_owned(), row.direction))
                .or_default();
            *count += 1;
            *sum += u128::from(row.amount);
            lines.serialize(row)?;
        }
        let lines = String::from_utf8(lines.into_inner()?)?;
        if let Some(lines) = lines.strip_suffix('\n') {
            output::print(lines)?;
        }
    }
    reconcile(&sums, &cycle.totals)?;
    let rows: u64 = sums.values().map(|&(count, _)| count).sum();
    eprintln!(
        "the {rows} rows agree with bank {bank}'s totals for cycle {}",
        cycle.cycle
    );
    Ok(())
}

/// The calling bank's number. It is found from `GetPositions`, which shows a bank only its own
/// position. Fails unless the answer lists exactly one bank, so the operator normally has to give
/// `--bank`.
async fn only_bank(client: &Client) -> Result<u32> {
    match client.positions(None).await?.banks.as_slice() {
        [only] => Ok(only.bank),
        _ => Err(Error::new("a cycle is exported for one bank at a time")
            .help("name it with --bank")
            .exit(Exit::Usage)),
    }
}

/// Finds which of the accounts in `payments` belong to `bank`. An account's bank and currency never
/// change, so it does not matter that they are read after the cycle has closed.
async fn own_accounts(
    client: &Client,
    bank: u32,
    payments: &[(&Entry, &Transfer)],
) -> Result<BTreeMap<AccountId, Account>> {
    let named: BTreeSet<AccountId> = payments
        .iter()
        .flat_map(|(_, it)| [it.debit, it.credit])
        .collect();
    let mut own = BTreeMap::new();
    for ids in Vec::from_iter(named).chunks(MAX_ITEMS) {
        let accounts = client
            .accounts(ids)
            .await?
            .into_iter()
            .map(|state| state.account);
        own.extend(accounts.filter(|it| it.bank == bank).map(|it| (it.id, it)));
    }
    Ok(own)
}

impl<'a> Row<'a> {
    /// The CSV row for a payment. `None` for a payment between two of the bank's own accounts,
    /// which is not part of interbank settlement.
    fn new(
        cycle: u64,
        entry: &Entry,
        transfer: &'a Transfer,
        own: &'a BTreeMap<AccountId, Account>,
    ) -> Option<Self> {
        let (direction, account, counterparty) =
            match (own.get(&transfer.debit), own.get(&transfer.credit)) {
                (Some(account), None) => (Direction::Sent, account, transfer.credit),
                (None, Some(account)) => (Direction::Received, account, transfer.debit),
                _ => return None,
            };
        Some(Self {
            cycle,
            position: entry.position,
            time: output::time(entry.time),
            id: transfer.id.to_string(),
            kind: output::kind(transfer.kind),
            direction,
            account: account.id.0,
            counterparty: counterparty.0,
            currency: &account.currency,
            amount: transfer.amount,
            reference: spreadsheet::always_text(&transfer.reference),
            hold_id: transfer.kind.hold_id().map(|id| id.to_string()),
            original_id: match transfer.kind {
                TransferKind::Return { original } => Some(original.id.to_string()),
                _ => None,
            },
            reason: &transfer.reason,
        })
    }
}

fn reconcile(sums: &Sums, totals: &[Totals]) -> Result {
    let mut expected = Sums::new();
    for totals in totals {
        let currency = &totals.currency;
        expected.insert(
            (currency.clone(), Direction::Sent),
            (totals.sent_count, totals.sent),
        );
        expected.insert(
            (currency.clone(), Direction::Received),
            (totals.received_count, totals.received),
        );
    }
    expected.retain(|_, &mut (count, _)| count > 0);
    if *sums == expected {
        return Ok(());
    }
    Err(Error::new(format!(
        "the rows do not add up to the cycle's totals: their counts and sums are {sums:?}, and the ledger's are {expected:?}"
    ))
    .help("do not use the file; run the export again, and tell the operator if it still differs"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_banks_reference_cannot_start_a_formula_or_reorder_a_line() {
        let exported = |reference: &str| {
            let transfer = Transfer::new(AccountId(1), AccountId(2), 1).with_reference(reference);
            spreadsheet::always_text(&transfer.reference)
        };
        assert_eq!(exported("a;=1+1"), r"'a\u{3b}=1+1");
        assert_eq!(exported("=a;b; \"@c"), r#"'=a;b\u{3b} "@c"#);
        assert_eq!(exported("a\u{202e}b\u{2028}"), r"'a\u{202e}b\u{2028}");
        assert_eq!(exported("Zoë; 2027-01"), "'Zoë; 2027-01");
        for retyped in ["000417", "1E5", "1/2", "Jan 5", "TRUE"] {
            assert_eq!(exported(retyped), format!("'{retyped}"));
        }
    }

    #[test]
    fn an_export_that_is_a_penny_or_a_payment_out_does_not_reconcile() {
        let totals = [Totals {
            bank: 1,
            currency: "GBP".to_owned(),
            sent: 500,
            received: 0,
            net: -500,
            sent_count: 2,
            received_count: 0,
        }];
        let sent = |count, sum| Sums::from([(("GBP".to_owned(), Direction::Sent), (count, sum))]);
        assert!(reconcile(&sent(2, 500), &totals).is_ok());
        for wrong in [sent(2, 499), sent(1, 500), Sums::new()] {
            assert!(reconcile(&wrong, &totals).is_err());
        }
    }
}
