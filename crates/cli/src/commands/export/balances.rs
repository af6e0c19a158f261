//! Works out every account's balance as of a past position.
//!
//! The cluster has only present balances, and lists them a page at a time, each at a later position.
//! A past balance is therefore a listed one, less what the log has moved between the past position and
//! that page's. If the log before is shorter than the log after, that is added up instead.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use ahash::HashMap;
use futures::TryStreamExt;
use mendlog_client::Entry;

use super::entries::{self, Owner, Owners};
use super::source::{PART_ENTRIES, Source};
use super::table::{Encoded, FileFormat};
use super::totals::Sums;
use crate::error::{Error, Result};
use crate::output;

/// One account's balance, at the end of some span of the log.
///
/// The sums wrap around. A balance always fits in 64 bits, but the difference of two need not.
#[derive(Clone, Copy)]
pub struct Balance {
    pub account: u64,
    pub owner: Owner,
    /// The position at which the account was listed.
    listed_at: u64,
    /// Whether it had been opened by the end of the span.
    existed: bool,
    pub closing: i64,
    /// What the span has added to the balance.
    change: i64,
}

impl Balance {
    /// The balance at the start of the span.
    pub fn opening(&self) -> i64 {
        self.closing.wrapping_sub(self.change)
    }
}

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
        entries: Vec<Entry>,
        export: Option<(u64, FileFormat)>,
    ) -> Result<Self> {
        let mut part = Self::default();
        let index_of = |id| owners.get(id).map(|it| it.index);
        // An account that was opened after the span may not have been listed.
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
        if let Some((cycle, format)) = export {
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

/// Every account, while its past balance is being worked out.
pub struct Books<'a> {
    source: &'a Source,
    incarnation: u64,
    owners: Arc<Owners>,
    balances: Vec<Balance>,
}

impl<'a> Books<'a> {
    /// Lists the accounts, with their present balances.
    pub async fn list(source: &'a Source, incarnation: u64) -> Result<Self> {
        let mut owners = Owners::default();
        let mut balances = Vec::new();
        let listing = source.each_account(|listed_at, state| {
            balances.push(Balance {
                account: state.account.id.0,
                owner: owners.add(&state.account),
                listed_at,
                existed: false,
                closing: state.balance,
                change: 0,
            });
        });
        listing.await?;
        Ok(Self {
            source,
            incarnation,
            owners: Arc::new(owners),
            balances,
        })
    }

    /// Reads the entries of `span`, and gives `write` their sums and their rows for this cycle and format, a
    /// part at a time.
    pub async fn export(
        &mut self,
        span: RangeInclusive<u64>,
        rows: (u64, FileFormat),
        mut write: impl FnMut(Sums, Encoded) -> Result,
    ) -> Result {
        let visit = |balances: &mut [Balance], part: Part| {
            for index in part.opened {
                balances[index as usize].existed = true;
            }
            for change in part.changes {
                let balance = &mut balances[change.index as usize];
                balance.change = balance.change.wrapping_add(change.amount);
            }
            let (sums, encoded) = part.exported.expect("a format was given");
            write(sums, encoded)
        };
        self.read(span, Some(rows), visit).await
    }

    /// The accounts that had been opened by the end of `span`, in order, with their balances then. The span must
    /// be empty, or have been [exported](Self::export). Fails unless every currency sums to zero.
    pub async fn close(mut self, span: RangeInclusive<u64>) -> Result<Vec<Balance>> {
        let (first, last) = span.into_inner();
        let end = self
            .balances
            .iter()
            .map(|it| it.listed_at)
            .max()
            .unwrap_or(0);
        if end.saturating_sub(last) < first {
            self.undo_entries(last + 1..=end).await?;
        } else {
            self.add_entries(1..=first - 1).await?;
        }
        let mut balances = self.balances;
        balances.retain(|it| it.existed);
        balances.sort_unstable_by_key(|it| it.account);
        expect_zero_sums(&balances)?;
        Ok(balances)
    }

    /// Turns the listed balances into closing ones, and marks the accounts that were opened `later`.
    async fn undo_entries(&mut self, later: RangeInclusive<u64>) -> Result {
        self.balances.iter_mut().for_each(|it| it.existed = true);
        let undo = |balances: &mut [Balance], part: Part| {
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
        self.read(later, None, undo).await
    }

    /// Works out the closing balances from the start of the log.
    async fn add_entries(&mut self, earlier: RangeInclusive<u64>) -> Result {
        self.balances
            .iter_mut()
            .for_each(|it| it.closing = it.change);
        let add = |balances: &mut [Balance], part: Part| {
            for index in part.opened {
                balances[index as usize].existed = true;
            }
            for change in part.changes {
                let balance = &mut balances[change.index as usize];
                balance.closing = balance.closing.wrapping_add(change.amount);
            }
            Ok(())
        };
        self.read(earlier, None, add).await
    }

    /// Calls `visit` with each part of some positions, in order. With `export`, they are made into rows.
    async fn read(
        &mut self,
        positions: RangeInclusive<u64>,
        export: Option<(u64, FileFormat)>,
        mut visit: impl FnMut(&mut [Balance], Part) -> Result,
    ) -> Result {
        let doing = export.map_or("finding the balances", |_| "exporting");
        let progress = output::progress(doing, positions.clone().count() as u64);
        let owners = self.owners.clone();
        let work = move |entries| Part::new(&owners, entries, export);
        let mut parts = pin!(self.source.map_parts(self.incarnation, positions, work));
        while let Some(part) = parts.try_next().await? {
            visit(&mut self.balances, part)?;
            progress.inc(PART_ENTRIES as u64);
        }
        Ok(())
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
