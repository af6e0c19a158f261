//! The rules by which the payee's bank decides: firm holds, and what a bank takes from other banks.
//! `rules.rs` calls them.

use std::time::Duration;

use mendlog_base::Timestamp;

use super::rules::refuse_if;
use crate::holds::Hold;
use crate::prepared::Kind;
use crate::{BankId, Caller, Ledger, Outcome, PreparedTransfer, Receiving};

impl Ledger {
    /// Changes those of a bank's choices that are given.
    pub(super) fn set_receiving(
        &mut self,
        bank: BankId,
        firm_only: Option<bool>,
        signed_off: Option<bool>,
    ) {
        let mut standing = self.banks.standing(bank);
        standing.receiving = Receiving {
            firm_only: firm_only.unwrap_or(standing.receiving.firm_only),
            signed_off: signed_off.unwrap_or(standing.receiving.signed_off),
        };
        self.banks.set_standing(bank, standing);
    }
}

impl Receiving {
    /// Refuses a transfer from another bank that this bank does not take.
    ///
    /// Only a firm hold gets an outcome of its own. A client that is older than firm holds cannot
    /// read that outcome, and one bank's choice must not break another bank's program.
    #[inline(always)]
    pub(super) fn check(self, kind: Kind) -> Result<(), Outcome> {
        if self == Self::default() {
            return Ok(());
        }
        match kind {
            Kind::Immediate | Kind::Hold => Err(Outcome::CounterpartyUnavailable),
            Kind::FirmHold => refuse_if(self.signed_off, Outcome::PayeeSignedOff),
            Kind::Funding | Kind::Return | Kind::Post | Kind::Void | Kind::Expire | Kind::Note => {
                Ok(())
            }
        }
    }
}

impl PreparedTransfer {
    /// The deadline of the hold that this transfer places if it is logged at `time`.
    #[inline(always)]
    pub(super) fn deadline(&self, time: Timestamp) -> Timestamp {
        let date = self.created_at().filter(|_| self.kind == Kind::FirmHold);
        date.unwrap_or(time) + Duration::from_secs(self.detail.into())
    }
}

impl Hold {
    /// Refuses a post or a void of this firm hold, unless it is the payee's whole answer.
    #[inline]
    pub(super) fn check_answer(
        &self,
        caller: Caller,
        answer: &PreparedTransfer,
    ) -> Result<(), Outcome> {
        let may_answer = [Caller::Operator, Caller::Bank(self.payee)].contains(&caller);
        refuse_if(!may_answer, Outcome::NotPermitted)?;
        let lacks_reason = answer.kind == Kind::Void && answer.detail == 0;
        refuse_if(
            answer.amount != self.amount || lacks_reason,
            Outcome::HoldMismatch,
        )
    }
}
