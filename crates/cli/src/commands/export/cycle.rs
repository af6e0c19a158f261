//! Exports one closed cycle.

use std::path::Path;

use mendlog_client::Cycle;
use serde_json::json;

use super::Args;
use super::balances::{Balance, Books};
use super::entries;
use super::partial::Partial;
use super::source::{PART_ENTRIES, Source, restored};
use super::table::Field::{Signed, Unsigned, Word};
use super::table::{Columns, FileFormat, Table};
use super::totals::{self, Sums};
use crate::error::Result;
use crate::output;

/// The columns of the table of balances. A row is the cycle's number, and one account.
const BALANCES: Columns<(u64, Balance)> = &[
    ("cycle", Unsigned(|it| it.0)),
    ("account", Unsigned(|it| it.1.account)),
    ("bank", Signed(|it| it.1.owner.bank.into())),
    ("currency", Word(|it| it.1.owner.currency.as_str().into())),
    ("opening_balance", Signed(|it| it.1.opening())),
    ("balance", Signed(|it| it.1.closing)),
];

/// Writes a cycle's directory.
pub async fn run(args: &Args, source: &Source) -> Result {
    let cycle = source.client().cycle(args.cycle, None).await?;
    let target = args.to.join(format!("cycle-{}", cycle.cycle));
    let partial = Partial::begin(&args.to, &target)?;
    let incarnation = source.incarnation(cycle.closed_at).await?;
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
    partial.finish("cycle.json", &summary)?;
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
        let mut books = Books::list(self.source, self.incarnation).await?;
        let mut table = self.table("entries", entries::COLUMNS)?;
        let mut sums = Sums::default();
        let within = cycle.first_position..=cycle.last_position;
        let export = |more, encoded| {
            sums.merge(more);
            table.append(encoded)
        };
        books
            .export(within.clone(), (cycle.cycle, self.format), export)
            .await?;
        table.finish()?;
        sums.check(cycle)?;

        let balances = books.close(within).await?;
        let mut table = self.table("balances", BALANCES)?;
        for part in balances.chunks(PART_ENTRIES) {
            table.write(&Vec::from_iter(part.iter().map(|&it| (cycle.cycle, it))))?;
        }
        table.finish()?;

        let mut table = self.table("totals", totals::COLUMNS)?;
        table.write(&Vec::from_iter(
            cycle.totals.iter().map(|it| (cycle.cycle, it.clone())),
        ))?;
        table.finish()?;
        Ok(balances.len())
    }

    fn table<R>(&self, name: &str, columns: Columns<R>) -> Result<Table<R>> {
        let path = self.directory.join(self.format.file_name(name));
        Table::create(&path, self.format, columns)
    }
}
