//! A simulated operator who keeps changing the banks' limits during a random run, often to values
//! low enough for the banks to reach.

use mendlog_ledger::{
    BankId, Caller, ClientId, Control, Limit, Operation, Request, RequestId, SetLimit,
};
use mendlog_state::Query;

use super::workload::BANKS;
use crate::Rng;

/// The limits that this module changes. The operator in `scheme.rs` changes the other two,
/// `OwnAccounts` and `ReturnedPayments`.
const CHANGED: [Limit; 5] = [
    Limit::OpenHolds,
    Limit::ReservedHolds,
    Limit::TotalOpenHolds,
    Limit::TransfersPerSecond,
    Limit::NewClientsPerHour,
];

/// Builds the operator's requests to change limits, using a client ID that no other simulated
/// client uses.
pub(super) struct LimitChanges {
    rng: Rng,
    last: RequestId,
}

impl LimitChanges {
    pub(super) fn new(mut rng: Rng) -> Self {
        let last = RequestId {
            caller: Caller::Operator,
            client: ClientId(rng.uuid()),
            number: 0,
        };
        Self { rng, last }
    }

    /// Builds a request with a few random changes.
    pub(super) fn next_change(&mut self) -> Request {
        let changes: Vec<SetLimit> = (0..self.rng.within(1..=4)).map(|_| self.change()).collect();
        self.request(changes)
    }

    /// Builds a request that resets every bank's two rate limits (transfers and new client IDs) to
    /// their built-in values.
    pub(super) fn lift_rates(&mut self) -> Request {
        let banks = (1..=BANKS)
            .map(|bank| Some(BankId(bank as u32)))
            .chain([None]);
        let rates = [Limit::TransfersPerSecond, Limit::NewClientsPerHour];
        self.request(
            banks
                .flat_map(|bank| {
                    rates.map(|limit| SetLimit {
                        bank,
                        limit,
                        value: None,
                    })
                })
                .collect(),
        )
    }

    /// Draws a read of the limits, and its caller.
    pub(super) fn read(&mut self) -> (Caller, Query) {
        (
            self.bank().map_or(Caller::Operator, Caller::Bank),
            Query::Limits(self.bank()),
        )
    }

    fn change(&mut self) -> SetLimit {
        let limit = self.rng.of(&CHANGED);
        let value = match limit {
            Limit::TransfersPerSecond => self.rng.of(&[0, 3, 20, 200, u64::MAX]),
            Limit::NewClientsPerHour => self.rng.of(&[0, 1, 3600, u64::MAX]),
            _ => self.rng.scale(0..=12),
        };
        let bank = self.bank().filter(|_| limit != Limit::TotalOpenHolds);
        SetLimit {
            bank,
            limit,
            value: (!self.rng.one_in(4)).then_some(value),
        }
    }

    fn bank(&mut self) -> Option<BankId> {
        self.rng
            .one_in(2)
            .then(|| BankId(self.rng.within(1..=BANKS) as u32))
    }

    fn request(&mut self, changes: Vec<SetLimit>) -> Request {
        self.last.number += 1;
        let controls: Vec<_> = changes
            .into_iter()
            .map(Control::SetLimit)
            .map(Operation::Control)
            .collect();
        Request::new(self.last, &controls).expect("it is well-formed")
    }
}
