//! Generates the benchmark's transfers: their IDs, a Zipf distribution over accounts, and holds
//! that are later posted or voided.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use mendlog_client::{AccountId, Transfer};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

use super::Args;
use super::expected_balances::ExpectedBalances;

/// The timeout of the benchmark's holds. It is far longer than any outage that a run survives, so
/// none expires.
const HOLD_TIMEOUT: Duration = Duration::from_secs(3600);
/// The fraction of holds that are voided instead of posted.
const VOID_SHARE: f64 = 0.1;
/// A prime larger than any number of accounts. An account's popularity rank is multiplied by this,
/// modulo the number of accounts, so that the busy accounts are scattered among the rest.
const SCATTER: u128 = (1 << 32) + 15;

/// One thread's generator of transfers.
pub struct Workload<'a> {
    expected: &'a ExpectedBalances,
    random: SmallRng,
    ranks: Zipf<f64>,
    first_account: u64,
    accounts: u64,
    holds: f64,
    payee_posts: bool,
    random_ids: bool,
    uetrs: bool,
    attachment: Vec<u8>,
}

impl<'a> Workload<'a> {
    /// A generator for the accounts of `expected`, with the distribution that `args` sets.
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
            random_ids: args.random_ids,
            uetrs: args.uetrs,
            attachment: rand::random_iter()
                .take(args.attachment_bytes.into())
                .collect(),
        }
    }

    /// Generates a request of `size` transfers. The request starts with posts and voids of the
    /// client's `open_holds`, and new payments fill any room that is left. If `bank` is given, the
    /// new payments debit that bank's accounts.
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
        let mut transfers: Vec<Transfer> = (0..size).map(next).collect();
        if !self.attachment.is_empty() {
            for transfer in &mut transfers {
                transfer.attachment = self.attachment.clone();
            }
        }
        if self.random_ids || self.uetrs {
            for transfer in &mut transfers {
                transfer.id = uuid::Builder::from_random_bytes(self.random.random()).into_uuid();
                transfer.created_at = transfer.created_at.filter(|_| self.uetrs);
                transfer.named_by_date = self.uetrs;
            }
        }
        transfers
    }

    fn payment(&mut self, bank: Option<u32>, due: Instant) -> Transfer {
        let mut debit = self.account();
        let mut credit = self.account();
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
