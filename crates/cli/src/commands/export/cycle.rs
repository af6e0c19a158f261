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
use std::sync::Arc;

use ahash::HashMap;
use futures::TryStreamExt;
use mendlog_client::{Cycle, Entry};
use serde_json::json;

use super::Args;
use super::entries::{self, Owner, Owners};
use super::source::{PART_ENTRIES, Source, restored};
use super::table::Field::{Signed, Unsigned, Word};
use super::table::{Columns, Encoded, FileFormat, Table};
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
    /// Whether it had been opened by the end of the cycle.
    existed: bool,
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

/// A change to one balance.
struct Change {
    position: u64,
    /// See [`Owner::index`].
    index: u32,
    amount: i64,
}

/// What a worker has made of one part of the log.
#[derive(Default)]
struct Part {
    changes: Vec<Change>,
    /// The indexes of the accounts that were opened in it.
    opened: Vec<u32>,
    /// Its sums and its rows, if it is being exported.
    exported: Option<(Sums, Encoded)>,
}

impl Part {
    fn new(
        owners: &Owners,
        cycle: u64,
        entries: Vec<Entry>,
        format: Option<FileFormat>,
    ) -> Result<Self> {
        let mut part = Self::default();
        let index_of = |id| owners.get(id).map(|it| it.index);
        // An account that was opened after the cycle may not have been listed.
        for entry in &entries {
            let position = entry.position;
            part.opened
                .extend(entries::opened(entry).and_then(|it| index_of(it.id)));
            if let Some(payment) = entry.payment() {
                let amount = payment.amount.cast_signed();
                for (id, amount) in [(payment.debit, -amount), (payment.credit, amount)] {
                    part.changes.extend(index_of(id).map(|index| Change {
                        position,
                        index,
                        amount,
                    }));
                }
            }
        }
        if let Some(format) = format {
            let mut rows = Vec::with_capacity(entries.len());
            for entry in entries {
                rows.push(owners.row(cycle, entry)?);
            }
            let mut sums = Sums::default();
            rows.iter().for_each(|it| sums.add(it));
            part.exported = Some((sums, Encoded::new(format, entries::COLUMNS, &rows)?));
        }
        Ok(part)
    }
}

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
                existed: true,
                closing: state.balance,
                change: 0,
            });
        });
        listing.await?;
        let end = balances.iter().map(|it| it.listed_at).max().unwrap_or(0);

        let goes_back = end.saturating_sub(cycle.last_position) < cycle.first_position;
        balances.iter_mut().for_each(|it| it.existed = goes_back);
        let owners = Arc::new(owners);

        let mut table = self.table("entries", entries::COLUMNS)?;
        let mut sums = Sums::default();
        let within = cycle.first_position..=cycle.last_position;
        let export = |part: Part| {
            for index in part.opened {
                balances[index as usize].existed = true;
            }
            for change in part.changes {
                let balance = &mut balances[change.index as usize];
                balance.change = balance.change.wrapping_add(change.amount);
            }
            let (more, encoded) = part.exported.expect("a format was given");
            sums.merge(more);
            table.append(encoded)
        };
        self.read(&owners, within, Some(self.format), export)
            .await?;
        table.finish()?;
        sums.check(cycle)?;

        if goes_back {
            self.undo_later_entries(&owners, &mut balances, end).await?;
        } else {
            self.add_earlier_entries(&owners, &mut balances).await?;
        }
        balances.retain(|it| it.existed);
        balances.sort_unstable_by_key(|it| it.account);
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

    /// Turns the listed balances into closing ones, and marks the accounts that were opened later.
    async fn undo_later_entries(
        &self,
        owners: &Arc<Owners>,
        balances: &mut [Balance],
        end: u64,
    ) -> Result {
        let later = self.cycle.last_position + 1..=end;
        let undo = |part: Part| {
            for index in part.opened {
                balances[index as usize].existed = false;
            }
            for change in part.changes {
                let balance = &mut balances[change.index as usize];
                if change.position <= balance.listed_at {
                    balance.closing = balance.closing.wrapping_sub(change.amount);
                }
            }
            Ok(())
        };
        self.read(owners, later, None, undo).await
    }

    /// Works out the closing balances from the start of the log.
    async fn add_earlier_entries(&self, owners: &Arc<Owners>, balances: &mut [Balance]) -> Result {
        balances.iter_mut().for_each(|it| it.closing = it.change);
        let earlier = 1..=self.cycle.first_position - 1;
        let add = |part: Part| {
            for index in part.opened {
                balances[index as usize].existed = true;
            }
            for change in part.changes {
                let balance = &mut balances[change.index as usize];
                balance.closing = balance.closing.wrapping_add(change.amount);
            }
            Ok(())
        };
        self.read(owners, earlier, None, add).await
    }

    /// Calls `visit` with each part of some positions, in order. With a `format`, they are exported.
    async fn read(
        &self,
        owners: &Arc<Owners>,
        positions: RangeInclusive<u64>,
        format: Option<FileFormat>,
        mut visit: impl FnMut(Part) -> Result,
    ) -> Result {
        let doing = format.map_or("finding the balances", |_| "exporting");
        let progress = output::progress(doing, positions.clone().count() as u64);
        let owners = owners.clone();
        let cycle = self.cycle.cycle;
        let work = move |entries| Part::new(&owners, cycle, entries, format);
        let mut parts = pin!(self.source.map_parts(self.incarnation, positions, work));
        while let Some(part) = parts.try_next().await? {
            visit(part)?;
            progress.inc(PART_ENTRIES as u64);
        }
        Ok(())
    }

    fn table<R>(&self, name: &str, columns: Columns<R>) -> Result<Table<R>> {
        let path = self.directory.join(self.format.file_name(name));
        Table::create(&path, self.format, columns)
    }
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
