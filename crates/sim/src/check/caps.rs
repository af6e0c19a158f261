//! Checks net debit caps as the guarantee words them: from level 3, a bank's net debit in a cycle,
//! with those of its unsettled cycles, never exceeds a cap that was not lowered.
//!
//! It adds up the log's accepted entries, and knows nothing of the rule that refuses payments and
//! holds. So it still works if the ledger and the model have the same mistake in that rule.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::Level;
use mendlog_ledger::{BankId, Control, Currency, Limit, Operation, Outcome, TransferKind};
use mendlog_state::Entry;

use super::model::{HoldName, hold_name, moves_money};
use super::{Guarantee, ensure};

/// One bank's dealings in one currency.
#[derive(Default)]
struct Debtor {
    cap: Option<u64>,
    /// What the bank has sent in the open cycle, less what it has received.
    net_debit: i128,
    /// Its net debit in each closed cycle that it has yet to settle.
    unsettled: BTreeMap<u64, i128>,
    /// The open holds that were placed at level 3, and since the cap was last lowered. Lowering a
    /// cap or raising the level undoes nothing, so the post of any other hold may exceed the cap.
    covered: BTreeSet<HoldName>,
}

/// Panics if an entry of `log`, a ledger that was founded at `level`, takes a bank past its cap.
pub(super) fn check(mut level: Level, log: &[Entry]) {
    let mut owners = BTreeMap::new();
    let mut debtors = BTreeMap::<(BankId, Currency), Debtor>::new();
    let mut open_cycle = 1;
    let mut awaits_settlement = false;
    for entry in log {
        let Some((operation, Outcome::Accepted)) = entry.result else {
            continue;
        };
        match operation {
            Operation::Account(account) => {
                owners.insert(account.id, (account.bank, account.currency));
            }
            Operation::Control(Control::RaiseLevel(raised)) => level = level.max(raised),
            Operation::Control(Control::CloseCycle { .. }) => {
                for debtor in debtors.values_mut() {
                    let owed = std::mem::take(&mut debtor.net_debit);
                    if awaits_settlement {
                        debtor.unsettled.insert(open_cycle, owed.max(0));
                    }
                }
                open_cycle += 1;
            }
            Operation::Control(Control::SetLimit(it)) if it.limit == Limit::UnsettledCycles => {
                awaits_settlement = it.value > Some(0);
            }
            Operation::Control(Control::SettleCycle(paid)) => {
                for (&(bank, currency), debtor) in &mut debtors {
                    if (paid.bank.unwrap_or(bank), paid.currency.unwrap_or(currency))
                        == (bank, currency)
                    {
                        debtor.unsettled.remove(&paid.cycle);
                    }
                }
            }
            Operation::Control(Control::SetNetDebitCap {
                bank,
                currency,
                cap,
            }) => {
                let debtor = debtors.entry((bank, currency)).or_default();
                if cap.is_some_and(|new| debtor.cap.is_none_or(|old| new < old)) {
                    debtor.covered.clear();
                }
                debtor.cap = cap;
            }
            Operation::Control(_) => {}
            Operation::Transfer(transfer)
                if owners[&transfer.debit] == owners[&transfer.credit]
                    || transfer.kind == TransferKind::Funding
                    || transfer.loaded => {}
            Operation::Transfer(transfer) => {
                let moved = i128::from(if moves_money(transfer) {
                    transfer.amount
                } else {
                    0
                });
                debtors
                    .entry(owners[&transfer.credit])
                    .or_default()
                    .net_debit -= moved;
                let payer = debtors.entry(owners[&transfer.debit]).or_default();
                payer.net_debit += moved;
                let name = hold_name(transfer);
                if transfer.kind.timeout_seconds().is_some() && level >= Level::SAFEGUARDS {
                    payer.covered.insert(name);
                }
                let is_covered = transfer.kind.closes().is_none() || payer.covered.remove(&name);
                let owed = payer.net_debit + payer.unsettled.values().sum::<i128>();
                let fits = payer.cap.is_none_or(|cap| owed <= cap.into());
                ensure!(
                    fits || moved == 0 || !is_covered,
                    Guarantee::Ledger,
                    "{entry:?} takes its bank's net debit to {owed}, past its cap of {:?}",
                    payer.cap
                );
            }
        }
    }
}
