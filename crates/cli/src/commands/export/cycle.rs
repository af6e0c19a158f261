//! Exports one closed cycle.
//!
//! The cluster has only present balances, and lists them a page at a time, each at a later position.
//! A closing balance is therefore a listed one, less what the log has moved between the cycle's end and
//! that page's position. If the log before the cycle is shorter than the log after it, that is added up
//! instead.

use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::pin::pin;

use ahash::HashMap;
use futures::TryStreamExt;
use mendlog_client::Cycle;
use serde_json::json;

use super::Args;
use super::entries::{self, Owner, Owners, Row};
use super::source::{PART_ENTRIES, Source, restored};
use super::table::Field::{Signed, Unsigned, Word};
use super::table::{Columns, FileFormat, Table};
use super::totals::{self, Sums};
use crate::error::{Context, Error, Result};
use crate::output;

/// One row of the table of balances.
///
/// The sums wrap around. A balance always fits in 64 bits, but the difference of two need not.
struct Balance {
    cycle: u64,
    account: u64,
    owner: Owner,
    /// The position at which the account was listed.
    listed_at: u64,
    closing: i64,
    /// What the cycle has added to the balance.
    change: i64,
}

const BALANCES: Columns<Balance> = &[
    ("cycle", Unsigned(|it| it.cycle)),
    ("account", Unsigned(|it| it.account)),
    ("bank", Signed(|it| it.owner.bank.into())),
    ("currency", Word(|it| it.owner.currency.as_str().into())),
    (
        "opening_balance",
        Signed(|it| it.closing.wrapping_sub(it.change)),
    ),
    ("balance", Signed(|it| it.closing)),
];

/// Writes a cycle's directory.
pub async fn run(args: &Args, source: &Source) -> Result {
    let cycle = source.client().cycle(args.cycle, None).await?;
    let target = args.to.join(format!("cycle-{}", cycle.cycle));
    if target.exists() {
        return Err(Error::new(format!(
            "{} exists, and an export overwrites nothing",
            target.display()
        ))
        .help("move it aside, or give another --to"));
    }
    let incarnation = source.incarnation(cycle.closed_at).await?;
    let failure = format!("cannot write {}", target.display());
    let partial = tempfile::Builder::new()
        .prefix(".partial-")
        .permissions(fs::Permissions::from_mode(0o777))
        .tempdir_in(&args.to);
    let partial = partial.context(&failure)?;
    let export = Export {
        source,
        cycle: &cycle,
        incarnation,
        directory: partial.path(),
        format: args.format,
    };
    let accounts = export.write_tables().await?;
    // The accounts and the totals do not say which incarnation they are of.
    if source.client().cycle(Some(cycle.cycle), None).await? != cycle
        || source.incarnation(cycle.closed_at).await? != incarnation
    {
        return Err(restored());
    }

    let entries = cycle.last_position + 1 - cycle.first_position;
    let summary = json!({
        "cycle": cycle.cycle,
        "incarnation": incarnation,
        "first_position": cycle.first_position,
        "last_position": cycle.last_position,
        "closed_at": output::time(cycle.closed_at),
        "entries": entries,
        "accounts": accounts,
    });
    output::replace_file(
        &partial.path().join("cycle.json"),
        &format!("{summary}\n"),
        0o666,
    )?;
    fs::rename(partial.path(), &target).context(&failure)?;
    File::open(&args.to)?.sync_all().context(&failure)?;
    args.output.print_one(&summary, || {
        format!(
            "Wrote {entries} entries and {accounts} balances, as of position {}, to {}.\n\
             The entries add up to the cycle's totals, and every currency sums to zero.",
            cycle.last_position,
            target.display()
        )
    })
}

struct Export<'a> {
    source: &'a Source,
    cycle: &'a Cycle,
    incarnation: u64,
    directory: &'a Path,
    format: FileFormat,
}

impl Export<'_> {
    /// Writes and checks the three tables. Returns the number of accounts.
    async fn write_tables(&self) -> Result<usize> {
        let cycle = self.cycle;
        let mut owners = Owners::default();
        let mut balances = Vec::new();
        let listing = self.source.each_account(|listed_at, state| {
            balances.push(Balance {
                cycle: cycle.cycle,
                account: state.account.id.0,
                owner: owners.add(&state.account),
                listed_at,
                closing: state.balance,
                change: 0,
            });
        });
        let end = listing.await?;

        let mut table = self.table("entries", entries::COLUMNS)?;
        let mut sums = Sums::default();
        let mut opened_within = 0;
        let within = cycle.first_position..=cycle.last_position;
        let export = |rows: &[Row]| {
            for row in rows {
                sums.add(row);
                opened_within += usize::from(row.opened().is_some());
                for (index, amount) in sides(row) {
                    let balance = &mut balances[index];
                    balance.change = balance.change.wrapping_add(amount);
                }
            }
            table.write(rows)
        };
        self.read("exporting", &owners, within, export).await?;
        table.finish()?;
        sums.check(cycle)?;

        if end.saturating_sub(cycle.last_position) < cycle.first_position {
            self.undo_later_entries(&owners, &mut balances, end).await?;
        } else {
            let opened_before = self.add_earlier_entries(&owners, &mut balances).await?;
            balances.truncate(opened_before + opened_within);
        }
        expect_zero_sums(&balances)?;
        let mut table = self.table("balances", BALANCES)?;
        balances
            .chunks(PART_ENTRIES)
            .try_for_each(|it| table.write(it))?;
        table.finish()?;

        let mut table = self.table("totals", totals::COLUMNS)?;
        table.write(&Vec::from_iter(
            cycle.totals.iter().map(|it| (cycle.cycle, it.clone())),
        ))?;
        table.finish()?;
        Ok(balances.len())
    }

    /// Turns the listed balances into closing ones, and drops the accounts that were opened later.
    async fn undo_later_entries(
        &self,
        owners: &Owners,
        balances: &mut Vec<Balance>,
        end: u64,
    ) -> Result {
        let mut count = balances.len();
        let later = self.cycle.last_position + 1..=end;
        let undo = |rows: &[Row]| {
            for row in rows {
                let opened = row.opened().and_then(|it| owners.get(it.id));
                count = opened.map_or(count, |it| count.min(it.index as usize));
                for (index, amount) in sides(row) {
                    let balance = &mut balances[index];
                    if row.entry.position <= balance.listed_at {
                        balance.closing = balance.closing.wrapping_sub(amount);
                    }
                }
            }
            Ok(())
        };
        self.read("finding the balances", owners, later, undo)
            .await?;
        balances.truncate(count);
        Ok(())
    }

    /// Works out the closing balances from the start of the log. Returns how many accounts were opened
    /// before the cycle.
    async fn add_earlier_entries(
        &self,
        owners: &Owners,
        balances: &mut [Balance],
    ) -> Result<usize> {
        balances.iter_mut().for_each(|it| it.closing = it.change);
        let mut opened = 0;
        let earlier = 1..=self.cycle.first_position - 1;
        let add = |rows: &[Row]| {
            for row in rows {
                opened += usize::from(row.opened().is_some());
                for (index, amount) in sides(row) {
                    let balance = &mut balances[index];
                    balance.closing = balance.closing.wrapping_add(amount);
                }
            }
            Ok(())
        };
        self.read("finding the balances", owners, earlier, add)
            .await?;
        Ok(opened)
    }

    /// Calls `visit` with the rows of some positions, in order.
    async fn read(
        &self,
        doing: &'static str,
        owners: &Owners,
        positions: RangeInclusive<u64>,
        mut visit: impl FnMut(&[Row]) -> Result,
    ) -> Result {
        let progress = output::progress(doing, positions.clone().count() as u64);
        let mut parts = pin!(self.source.entries(self.incarnation, positions));
        let mut rows = Vec::new();
        while let Some(entries) = parts.try_next().await? {
            rows.clear();
            for entry in entries {
                rows.push(owners.row(self.cycle.cycle, entry)?);
            }
            visit(&rows)?;
            progress.inc(rows.len() as u64);
        }
        Ok(())
    }

    fn table<R>(&self, name: &str, columns: Columns<R>) -> Result<Table<R>> {
        let path = self.directory.join(self.format.file_name(name));
        Table::create(&path, self.format, columns)
    }
}

/// The index of each account whose balance an entry changes, and the change.
fn sides(row: &Row) -> impl Iterator<Item = (usize, i64)> {
    row.movement().into_iter().flat_map(|it| {
        let amount = it.amount.cast_signed();
        [
            (it.debit.index as usize, -amount),
            (it.credit.index as usize, amount),
        ]
    })
}

fn expect_zero_sums(balances: &[Balance]) -> Result {
    let mut sums = HashMap::<_, i128>::default();
    for balance in balances {
        *sums.entry(balance.owner.currency).or_default() += i128::from(balance.closing);
    }
    match sums.iter().find(|it| *it.1 != 0) {
        Some((currency, sum)) => Err(Error::new(format!(
            "the closing balances in {} sum to {sum}, and not to zero",
            currency.as_str()
        ))
        .help("run `mendlog scrub`, and report this as a bug")),
        None => Ok(()),
    }
}
