//! Answers the queries for banks' settlement positions, closed settlement cycles and returnable
//! payments. A bank is shown only its own positions and totals, and only payments that it sent or
//! received.

use mendlog_base::Position;
use mendlog_ledger::{BankId, Caller, Operation, Outcome};
use mendlog_store::Damage;

use crate::reader::LogReader;
use crate::{Entry, Found, Returnable, StateMachine};

impl StateMachine {
    /// Answers [`Query::Positions`](crate::Query::Positions).
    pub(crate) fn positions(&self, caller: Caller, asked: Option<BankId>) -> (Position, Found) {
        self.with_ledger(|ledger| {
            let mut banks = match (caller, asked) {
                (_, Some(bank)) | (Caller::Bank(bank), None) => vec![ledger.bank_state(bank)],
                (Caller::Operator, None) => ledger.bank_states(),
            };
            banks.retain(|state| may_see(caller, state.bank));
            Found::Positions(ledger.open_cycle(), banks)
        })
    }

    /// Answers [`Query::Cycle`](crate::Query::Cycle).
    pub(crate) fn cycle(
        &self,
        caller: Caller,
        number: Option<u64>,
        asked: Option<BankId>,
    ) -> Result<(Position, Found), Damage> {
        let (position, open) = self.with_ledger(|ledger| ledger.open_cycle().number);
        let number = number.unwrap_or(open - 1);
        if !(1..open).contains(&number) {
            return Ok((position, Found::Cycle(None)));
        }
        let mut cycle = self.read(position, |reader| reader.cycle(number))?;
        if let Some(cycle) = &mut cycle {
            let is_asked = |bank| asked.is_none_or(|asked| asked == bank);
            cycle
                .totals
                .retain(|it| is_asked(it.bank) && may_see(caller, it.bank));
        }
        Ok((position, Found::Cycle(cycle)))
    }

    /// Answers [`Query::Returnable`](crate::Query::Returnable).
    pub(crate) fn returnable(
        &self,
        caller: Caller,
        at: Position,
    ) -> Result<(Position, Found), Damage> {
        let position = self.position();
        if !(Position(1)..=position).contains(&at) {
            return Ok((position, Found::Returnable(None)));
        }
        let entry = self.read(position, |reader| entry_at(reader, at))?;
        let Some(Entry {
            time,
            result: Some((Operation::Transfer(payment), Outcome::Accepted)),
            ..
        }) = entry
        else {
            return Ok((position, Found::Returnable(None)));
        };
        let (position, found) = self.with_ledger(|ledger| {
            let owns = |account| {
                ledger
                    .bank_of(account)
                    .is_some_and(|bank| may_see(caller, bank))
            };
            let is_party = owns(payment.debit) || owns(payment.credit);
            let original = ledger.original(&payment, at, time);
            (is_party && payment.kind.is_returnable()).then_some(Returnable {
                original,
                debit: payment.credit,
                credit: payment.debit,
                remaining: payment.amount.saturating_sub(ledger.returned(&original)),
            })
        });
        let Some(mut returnable) = found else {
            return Ok((position, Found::Returnable(None)));
        };
        // If the payment is too old to return, report that nothing remains. The ledger no longer
        // keeps the total returned for such a payment, so without this check the whole amount would
        // seem to remain.
        let last = self.read(position, |reader| entry_at(reader, position))?;
        if last.is_none_or(|last| returnable.original.is_too_old(last.time)) {
            returnable.remaining = 0;
        }
        Ok((position, Found::Returnable(Some(returnable))))
    }
}

fn may_see(caller: Caller, bank: BankId) -> bool {
    caller == Caller::Operator || caller == Caller::Bank(bank)
}

fn entry_at(reader: &LogReader, position: Position) -> Result<Option<Entry>, Damage> {
    let outcome = reader.record(position)?.outcome();
    Ok(reader.entries(&[(position, outcome)])?.pop())
}
