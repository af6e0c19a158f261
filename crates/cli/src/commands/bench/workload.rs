//! Makes up transfers: random IDs, a few busy accounts and many quiet ones, and holds that are
//! later closed.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use mendlog_client::{AccountId, Transfer};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

use super::Args;
use super::expected_balances::ExpectedBalances;

/// Far longer than any outage that a run survives, so that no hold expires under it.
const HOLD_TIMEOUT: Duration = Duration::from_secs(3600);
const VOID_SHARE: f64 = 0.1;
/// A prime above any number of accounts. Multiplying by it scatters the busy ones among the rest.
const SCATTER: u128 = (1 << 32) + 15;

pub struct Workload<'a> {
    expected: &'a ExpectedBalances,
    random: SmallRng,
    ranks: Zipf<f64>,
    first_account: u64,
    accounts: u64,
    holds: f64,
    payee_posts: bool,
}

impl<'a> Workload<'a> {
    pub fn new(args: &Args, expected: &'a ExpectedBalances) -> Self {
        Self {
            expected,
            random: rand::make_rng(),
            ranks: Zipf::new(args.accounts.into(), args.account_skew)
                .expect("the flags were checked"),
            first_account: expected.first_account,
            accounts: args.accounts.into(),
            holds: args.holds,
            payee_posts: args.payee_posts,
        }
    }

    /// A request of `size` transfers, which closes the client's accepted holds before it starts new
    /// payments. With a `bank`, they are paid from its accounts.
    pub fn request(
        &mut self,
        size: usize,
        bank: Option<u32>,
        open_holds: &mut VecDeque<Transfer>,
        due: Instant,
    ) -> Vec<Transfer> {
        let next = |_| match open_holds.pop_front() {
            Some(hold) if self.random.random_bool(VOID_SHARE) => hold.void(),
            Some(hold) => hold.post(self.random.random_range(1..=hold.amount)),
            None => self.payment(bank, due),
        };
        (0..size).map(next).collect()
    }

    fn payment(&mut self, bank: Option<u32>, due: Instant) -> Transfer {
        let (mut debit, mut credit) = (self.account(), self.account());
        if let Some(bank) = bank {
            debit = self.expected.nearby_index_of(bank, debit);
        }
        if credit == debit {
            credit = (credit + 1) % self.accounts;
        }
        let [debit, credit] = [debit, credit].map(|index| AccountId(self.first_account + index));
        let amount = self.random.random_range(1..=100_000);
        match self.random.random_bool(self.holds) {
            true if self.payee_posts => self
                .expected
                .with_due_time(Transfer::hold(debit, credit, amount, HOLD_TIMEOUT), due),
            true => Transfer::hold(debit, credit, amount, HOLD_TIMEOUT),
            false => Transfer::new(debit, credit, amount),
        }
    }

    fn account(&mut self) -> u64 {
        let rank = self.random.sample(self.ranks) as u128 - 1;
        (rank * SCATTER % u128::from(self.accounts)) as u64
    }
}
