//! Banks' settlement positions, settlement cycles and returned payments: their types, and the
//! [`Client`] calls that read them.

use mendlog_api as api;
use serde::Serialize;

use crate::link::Failure;
use crate::{AccountId, BankStatus, Client, Original, Result, Transfer, TransferKind};

/// What one bank has paid to other banks, and been paid by them, in one currency and one cycle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Totals {
    /// The bank's number.
    pub bank: u32,
    /// The currency code.
    pub currency: String,
    /// The sum of the bank's payments to other banks, in minor units.
    pub sent: u128,
    /// The sum of other banks' payments to this bank, in minor units.
    pub received: u128,
    /// `received - sent`. In each currency, the `net` values of all banks sum to 0.
    pub net: i128,
    /// How many payments make up `sent`.
    pub sent_count: u64,
    /// How many payments make up `received`.
    pub received_count: u64,
}

/// A bank's settlement position in one currency, in the open settlement cycle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct BankPosition {
    /// The bank's totals so far in the open cycle.
    #[serde(flatten)]
    pub totals: Totals,
    /// The sum of the open holds from this bank's accounts to other banks' accounts, in minor
    /// units.
    pub held: u128,
    /// The sum of the bank's [`Debt`]s in this currency, in minor units.
    pub unsettled: u128,
    /// The bank's net debit cap, if the operator has set one. A payment or hold is refused if it
    /// would raise `held + unsettled - totals.net` above the cap. From level 3, a hold is also
    /// refused if it would raise `held + unsettled` alone above the cap.
    pub net_debit_cap: Option<u64>,
}

/// A bank's net debit in a cycle that is closed, and whose settlement has not been recorded. See
/// [`Limit::UnsettledCycles`](crate::Limit::UnsettledCycles).
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Debt {
    /// The cycle's number.
    pub cycle: u64,
    /// The currency code.
    pub currency: String,
    /// What the bank sent in the cycle, less what it received, in minor units.
    pub amount: u128,
}

/// A bank's status, and its settlement position in each currency.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct BankState {
    /// The bank's number.
    pub bank: u32,
    /// Whether the bank may pay and be paid.
    pub status: BankStatus,
    /// Whether it takes only firm holds and returns from other banks.
    pub firm_only: bool,
    /// Whether it takes only returns from other banks.
    pub signed_off: bool,
    /// How many accounts the bank has opened for itself.
    pub own_accounts: u64,
    /// The lowest number with which the bank may open an account, or 0 if it has no range.
    pub first_account: u64,
    /// The highest such number, or 0.
    pub last_account: u64,
    /// The bank's position in each currency in which it has an account or a net debit cap.
    pub positions: Vec<BankPosition>,
    /// What the bank owes from closed cycles, by cycle and then currency.
    pub debts: Vec<Debt>,
}

/// The answer to [`Client::positions`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Positions {
    /// The log position as of which the banks' positions were read.
    pub position: u64,
    /// The number of the open cycle.
    pub cycle: u64,
    /// The first log position in the open cycle.
    pub first_position: u64,
    /// The state of each requested bank, in order of bank number.
    pub banks: Vec<BankState>,
}

/// A settlement cycle that has been closed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Cycle {
    /// The cycle's number. The first cycle is 1.
    pub cycle: u64,
    /// The log position of the cycle's first entry.
    pub first_position: u64,
    /// The log position of the cycle's last entry, which is the control that closed it.
    pub last_position: u64,
    /// When the previous cycle was closed, in nanoseconds since 1970. It is 0 for the first cycle.
    pub opened_at: u64,
    /// When this cycle was closed, in nanoseconds since 1970.
    pub closed_at: u64,
    /// The totals of each bank and currency, sorted by bank and then currency. Totals with nothing
    /// sent or received are left out.
    pub totals: Vec<Totals>,
}

/// A payment, with the details that are needed to pay it back with a return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Returnable {
    /// The details of the original payment, which a return must quote.
    pub original: Original,
    /// The account that a return debits, which is the one that the payment credited.
    pub debit: AccountId,
    /// The account that a return credits.
    pub credit: AccountId,
    /// The amount that has not been returned yet, or 0 once the payment is too old to return.
    pub remaining: u64,
}

impl Client {
    /// Reads a bank's status and its settlement positions in the open cycle. A bank may ask only
    /// about itself, by passing its own number or `None`. For the operator, `None` means every
    /// bank.
    pub async fn positions(&self, bank: Option<u32>) -> Result<Positions> {
        self.read(1, |services| async move {
            let request = api::GetPositionsRequest {
                bank,
                ..Default::default()
            };
            let answer = services.ledger.get_positions(request).await?;
            Positions::from_wire(answer.view()).ok_or_else(Failure::bad_answer)
        })
        .await
    }

    /// Reads a closed settlement cycle, or the most recently closed cycle if `cycle` is `None`.
    /// `bank` is as for [`Self::positions`]. Fails with [`Error::NotFound`](crate::Error::NotFound)
    /// if the cycle has not been closed.
    pub async fn cycle(&self, cycle: Option<u64>, bank: Option<u32>) -> Result<Cycle> {
        self.read(1, |services| async move {
            let request = api::GetCycleRequest {
                cycle: cycle.unwrap_or(0),
                bank,
                ..Default::default()
            };
            let answer = services.ledger.get_cycle(request).await?;
            Cycle::from_wire(answer.view()).ok_or_else(Failure::bad_answer)
        })
        .await
    }

    /// Reads what is needed to pay back the payment at a log position. It fails with
    /// [`Error::NotFound`](crate::Error::NotFound) unless the entry there is an accepted immediate
    /// transfer, a post or a posted hold that names one of the caller's accounts.
    ///
    /// ```no_run
    /// # async fn example(client: mendlog_client::Client) -> mendlog_client::Result<()> {
    /// let payment = client.returnable(17).await?;
    /// let back = payment.pay_back(payment.remaining).with_reason("AC04");
    /// client.pay(back).await?;
    /// # Ok(()) }
    /// ```
    pub async fn returnable(&self, payment_position: u64) -> Result<Returnable> {
        self.read(1, |services| async move {
            let request = api::GetReturnableRequest {
                payment_position,
                ..Default::default()
            };
            let answer = services.ledger.get_returnable(request).await?;
            let wire = answer.view();
            Ok(Returnable {
                original: Original::from_wire(&wire.original).ok_or_else(Failure::bad_answer)?,
                debit: AccountId(wire.debit_account),
                credit: AccountId(wire.credit_account),
                remaining: wire.remaining,
            })
        })
        .await
    }
}

impl Returnable {
    /// The transfer that returns `amount` of this payment.
    pub fn pay_back(&self, amount: u64) -> Transfer {
        Transfer {
            kind: TransferKind::Return {
                original: self.original,
            },
            ..Transfer::new(self.debit, self.credit, amount)
        }
    }
}

impl BankPosition {
    /// How much more the bank may pay to other banks. `None` if it has no cap. A hold may
    /// have [less room](Self::room_for_holds).
    pub fn headroom(&self) -> Option<i128> {
        let cap = i128::from(self.net_debit_cap?);
        Some((cap + self.totals.net - (self.held + self.unsettled).cast_signed()).max(0))
    }

    /// How much more the bank may hold for other banks. A hold may be posted in a later cycle, so what
    /// the bank has received in this one does not cover it.
    pub fn room_for_holds(&self) -> Option<i128> {
        let next_cycle =
            i128::from(self.net_debit_cap?) - (self.held + self.unsettled).cast_signed();
        Some(self.headroom()?.min(next_cycle.max(0)))
    }

    fn from_wire(wire: &api::BankPositionView) -> Option<Self> {
        Some(Self {
            totals: Totals::from_wire(&wire.totals)?,
            held: wire.held.parse().ok()?,
            unsettled: match wire.unsettled {
                "" => 0,
                sum => sum.parse().ok()?,
            },
            net_debit_cap: wire.net_debit_cap,
        })
    }
}

impl Totals {
    fn from_wire(wire: &api::TotalsView) -> Option<Self> {
        Some(Self {
            bank: wire.bank,
            currency: wire.currency.to_owned(),
            sent: wire.sent.parse().ok()?,
            received: wire.received.parse().ok()?,
            net: wire.net.parse().ok()?,
            sent_count: wire.sent_count,
            received_count: wire.received_count,
        })
    }
}

impl BankState {
    fn from_wire(wire: &api::BankStateView) -> Option<Self> {
        let positions = wire.positions.iter().map(BankPosition::from_wire);
        let debts = wire.debts.iter().map(|debt| {
            Some(Debt {
                cycle: debt.cycle,
                currency: debt.currency.to_owned(),
                amount: debt.amount.parse().ok()?,
            })
        });
        Some(Self {
            bank: wire.bank,
            status: BankStatus::from_wire(wire.status.as_known()?)?,
            own_accounts: wire.own_accounts,
            firm_only: wire.firm_only,
            signed_off: wire.signed_off,
            first_account: wire.first_account,
            last_account: wire.last_account,
            positions: positions.collect::<Option<_>>()?,
            debts: debts.collect::<Option<_>>()?,
        })
    }
}

impl Positions {
    fn from_wire(wire: &api::GetPositionsResponseView) -> Option<Self> {
        let banks = wire.banks.iter().map(BankState::from_wire);
        Some(Self {
            position: wire.position,
            cycle: wire.cycle,
            first_position: wire.first_position,
            banks: banks.collect::<Option<_>>()?,
        })
    }
}

impl Cycle {
    fn from_wire(wire: &api::GetCycleResponseView) -> Option<Self> {
        let totals = wire.totals.iter().map(Totals::from_wire);
        Some(Self {
            cycle: wire.cycle,
            first_position: wire.first_position,
            last_position: wire.last_position,
            opened_at: wire.opened_at,
            closed_at: wire.closed_at,
            totals: totals.collect::<Option<_>>()?,
        })
    }
}
