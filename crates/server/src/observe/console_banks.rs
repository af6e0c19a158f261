//! The console's table of banks: each bank's traffic and refusals, summed over the replicas.
//!
//! Only the operator may see this table.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::config::CONSOLE_REFUSAL_REASONS;
use crate::metrics::Metrics;
use crate::rpc::Connections;

/// The traffic statistics of each caller, by the value of its `bank` label.
pub type BankTable = BTreeMap<String, BankRow>;

/// One caller's traffic statistics. Rates are per second, and counts are since the replica started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct BankRow {
    connections: u64,
    /// The rate of entries, whether accepted or not.
    entry_rate: f32,
    /// The rate of refused calls and connections.
    refusal_rate: f32,
    accepted: u64,
    /// Entries that were logged but not accepted by the ledger.
    refused_entries: u64,
    /// Calls and connections that were refused.
    refusals: u64,
    /// The most frequent reasons for `refusals`, with their counts.
    reasons: BTreeMap<String, u64>,
}

impl BankRow {
    /// Adds another replica's statistics for the same caller. The numbers come from the network and
    /// may be absurd, so the sums saturate instead of overflowing.
    fn add(&mut self, other: &Self) {
        self.connections = self.connections.saturating_add(other.connections);
        self.entry_rate += other.entry_rate;
        self.refusal_rate += other.refusal_rate;
        self.accepted = self.accepted.saturating_add(other.accepted);
        self.refused_entries = self.refused_entries.saturating_add(other.refused_entries);
        self.refusals = self.refusals.saturating_add(other.refusals);
        for (reason, &count) in &other.reasons {
            let sum = self.reasons.entry(reason.clone()).or_default();
            *sum = sum.saturating_add(count);
        }
    }
}

/// Sums the tables of several replicas.
pub fn sum<'a>(tables: impl Iterator<Item = &'a BankTable>) -> BankTable {
    let mut sum = BankTable::new();
    for (bank, row) in tables.flatten() {
        sum.entry(bank.clone()).or_default().add(row);
    }
    sum
}

/// Computes this replica's [`BankTable`]. It remembers the previous table, to work out the rates.
pub struct BankSampler {
    previous: BankTable,
    previous_at: Instant,
}

impl BankSampler {
    /// A sampler whose first rates are measured from `now`.
    pub fn new(now: Instant) -> Self {
        Self {
            previous: BankTable::new(),
            previous_at: now,
        }
    }

    /// Computes the table at `now`. Its rates are averages since the previous call.
    pub fn sample(
        &mut self,
        now: Instant,
        metrics: &Metrics,
        connections: &Connections,
    ) -> BankTable {
        let mut open = HashMap::<String, u64>::new();
        for usage in connections.usage() {
            *open.entry(usage.label).or_default() += usage.connections as u64;
        }
        let seconds = (now - self.previous_at).as_secs_f32();
        let entries = |row: &BankRow| row.accepted + row.refused_entries;
        let mut table = BankTable::new();
        for caller in metrics
            .callers
            .all()
            .iter()
            .chain([&metrics.callers.anonymous])
        {
            let mut refusals = caller.refusals();
            refusals.sort_by_key(|&(_, count)| Reverse(count));
            let frequent = refusals.iter().take(CONSOLE_REFUSAL_REASONS);
            let mut row = BankRow {
                connections: open.get(&caller.label).copied().unwrap_or_default(),
                accepted: caller.accepted_entries.load(Relaxed),
                refused_entries: caller.refused_entries.load(Relaxed),
                refusals: refusals.iter().map(|(_, count)| count).sum(),
                reasons: frequent
                    .map(|&(reason, count)| (reason.into(), count))
                    .collect(),
                ..BankRow::default()
            };
            let before = self.previous.remove(&caller.label).unwrap_or_default();
            row.entry_rate = (entries(&row) - entries(&before)) as f32 / seconds;
            row.refusal_rate = (row.refusals - before.refusals) as f32 / seconds;
            if row != BankRow::default() {
                table.insert(caller.label.clone(), row);
            }
        }
        self.previous = table.clone();
        self.previous_at = now;
        table
    }
}
