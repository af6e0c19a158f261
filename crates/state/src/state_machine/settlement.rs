//! Answers the queries for banks' settlement positions and closed settlement cycles. A bank is shown
//! only its own positions and totals.

use mendlog_base::Position;
use mendlog_ledger::{BankId, Caller};
use mendlog_store::Damage;

use crate::{Found, StateMachine};

impl StateMachine {
    /// Answers [`Query::Approvals`](crate::Query::Approvals).
    pub(crate) fn approvals(&self, caller: Caller) -> Result<(Position, Found), Damage> {
        let (position, (mut approvals, incarnation)) = self.with_ledger(|ledger| match caller {
            Caller::Operator => (ledger.approvals().clone(), ledger.restores().incarnation()),
            Caller::Bank(_) => Default::default(),
        });
        if approvals.proposals().next().is_some()
            && let Some(last) = self
                .read(position, |reader| {
                    super::lookup::entries_at(reader, &[position])
                })?
                .pop()
        {
            approvals.drop_lapsed(last.time);
        }
        Ok((position, Found::Approvals(approvals, incarnation)))
    }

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
}

pub(super) fn may_see(caller: Caller, bank: BankId) -> bool {
    caller == Caller::Operator || caller == Caller::Bank(bank)
}
