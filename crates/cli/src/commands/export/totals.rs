//! Adds up a cycle's entries, and compares them with the totals that the ledger has for it.

use ahash::HashMap;
use mendlog_client::{Cycle, Totals};
use serde::{Deserialize, Serialize};

use super::entries::{Currency, Row};
use super::table::Columns;
use super::table::Field::{Signed, Sum, Unsigned, Word};
use crate::error::{Error, Result};

/// What each bank has sent and received in each currency.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "SavedSums", into = "SavedSums")]
pub struct Sums(HashMap<(u32, Currency), Flows>);

type SavedSums = Vec<(u32, String, Flows)>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Flows {
    sent: u128,
    sent_count: u64,
    received: u128,
    received_count: u64,
}

impl Sums {
    /// Counts an entry.
    pub fn add(&mut self, row: &Row) {
        let Some(moved) = row.movement().filter(|it| it.is_netted) else {
            return;
        };
        let currency = moved.debit.currency;
        let payer = self.0.entry((moved.debit.bank, currency)).or_default();
        payer.sent += u128::from(moved.amount);
        payer.sent_count += 1;
        let payee = self.0.entry((moved.credit.bank, currency)).or_default();
        payee.received += u128::from(moved.amount);
        payee.received_count += 1;
    }

    /// Counts the entries that `other` has counted.
    pub fn merge(&mut self, other: Self) {
        for (key, more) in other.0 {
            let flows = self.0.entry(key).or_default();
            flows.sent += more.sent;
            flows.sent_count += more.sent_count;
            flows.received += more.received;
            flows.received_count += more.received_count;
        }
    }

    /// Fails unless these are exactly the cycle's totals.
    pub fn check(mut self, cycle: &Cycle) -> Result {
        let differs = |(bank, currency): (u32, Currency), ours: Flows, theirs: Flows| {
            Err(Error::new(format!(
                "the entries of cycle {} do not add up to its totals: for bank {bank} in {} they give {ours:?}, and the ledger has {theirs:?}",
                cycle.cycle,
                currency.as_str()
            ))
            .help("run `mendlog scrub`, and report this as a bug"))
        };
        for totals in &cycle.totals {
            let key = (totals.bank, Currency::new(&totals.currency));
            let ours = self.0.remove(&key).unwrap_or_default();
            let theirs = Flows {
                sent: totals.sent,
                sent_count: totals.sent_count,
                received: totals.received,
                received_count: totals.received_count,
            };
            if ours != theirs {
                return differs(key, ours, theirs);
            }
        }
        let unlisted = self.0.into_iter().next();
        unlisted.map_or(Ok(()), |(key, ours)| differs(key, ours, Flows::default()))
    }
}

impl From<SavedSums> for Sums {
    fn from(saved: SavedSums) -> Self {
        let rows = saved.into_iter();
        Self(
            rows.map(|(bank, code, flows)| ((bank, Currency::new(&code)), flows))
                .collect(),
        )
    }
}

impl From<Sums> for SavedSums {
    fn from(sums: Sums) -> Self {
        let rows = sums.0.into_iter();
        rows.map(|((bank, currency), flows)| (bank, currency.as_str().into(), flows))
            .collect()
    }
}

/// The columns of the table of totals. A row is a cycle's number, and one bank's totals in it.
pub const COLUMNS: Columns<(u64, Totals)> = &[
    ("cycle", Unsigned(|it| it.0)),
    ("bank", Signed(|it| it.1.bank.into())),
    ("currency", Word(|it| it.1.currency.as_str().into())),
    ("sent", Sum(|it| it.1.sent.cast_signed())),
    ("received", Sum(|it| it.1.received.cast_signed())),
    ("net", Sum(|it| it.1.net)),
    ("sent_count", Unsigned(|it| it.1.sent_count)),
    ("received_count", Unsigned(|it| it.1.received_count)),
];

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_that_are_a_penny_a_payment_or_a_bank_out_fail_the_check() {
        let cycle = Cycle {
            cycle: 1,
            first_position: 1,
            last_position: 9,
            opened_at: 0,
            closed_at: 1,
            totals: vec![Totals {
                bank: 1,
                currency: "GBP".into(),
                sent: 500,
                received: 0,
                net: -500,
                sent_count: 2,
                received_count: 0,
            }],
        };
        let check = |rows: &[(u32, u128, u64)]| {
            let row = |&(bank, sent, sent_count)| {
                (
                    bank,
                    "GBP".into(),
                    Flows {
                        sent,
                        sent_count,
                        ..Flows::default()
                    },
                )
            };
            Sums::from(Vec::from_iter(rows.iter().map(row))).check(&cycle)
        };
        assert!(check(&[(1, 500, 2)]).is_ok());
        for wrong in [
            &[(1, 499, 2)][..],
            &[(1, 500, 1)],
            &[(1, 500, 2), (2, 1, 1)],
            &[],
        ] {
            assert!(check(wrong).is_err());
        }
    }
}
