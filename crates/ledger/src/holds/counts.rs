//! How many holds each sender has open on each bank's accounts, for the limits on open holds.

use crate::bank_map::BankMap;
use crate::expiry::QueueId;
use crate::{BankId, Caller};

/// The number of open holds that belong to each expiry queue, whether or not they have joined it.
#[derive(Default)]
pub(crate) struct OpenCounts {
    by_queue: BankMap<usize>,
    all: usize,
    opened_by_banks: usize,
}

impl OpenCounts {
    /// Counts a hold that has opened.
    #[inline(always)]
    pub(super) fn add(&mut self, queue: QueueId) {
        *self.by_queue.get_or_default(queue.number()) += 1;
        self.all += 1;
        self.opened_by_banks += usize::from(!queue.is_operators());
    }

    /// Counts a hold that has closed.
    #[inline(always)]
    pub(super) fn remove(&mut self, queue: QueueId) {
        *self.by_queue.get_or_default(queue.number()) -= 1;
        self.all -= 1;
        self.opened_by_banks -= usize::from(!queue.is_operators());
    }

    /// The number of open holds.
    #[inline(always)]
    pub fn all(&self) -> usize {
        self.all
    }

    /// How many open holds were opened by a bank, and not by the operator.
    #[inline(always)]
    pub fn opened_by_banks(&self) -> usize {
        self.opened_by_banks
    }

    /// How many open holds `bank` has opened.
    #[inline(always)]
    pub fn opened_by(&self, bank: BankId) -> usize {
        self.of(Caller::Bank(bank), bank)
    }

    /// Whether any open hold debits an account of `bank`, whoever opened it.
    pub fn has_any_on(&self, bank: BankId) -> bool {
        self.opened_by(bank) + self.of(Caller::Operator, bank) > 0
    }

    /// The banks that have opened holds which are still open, in order, and how many each has.
    pub fn by_bank(&self) -> impl Iterator<Item = (BankId, usize)> {
        let counts = self.by_queue.sorted().filter(|&(_, &count)| count > 0);
        // The operator's queues have numbers above any bank's.
        counts.filter_map(|(number, &count)| Some((BankId(number.try_into().ok()?), count)))
    }

    /// Prefetches the count of the holds that `bank` has opened.
    #[inline]
    pub fn prefetch(&self, bank: BankId) {
        let queue = QueueId::of(Caller::Bank(bank), bank);
        self.by_queue.prefetch(queue.number());
    }

    #[inline(always)]
    fn of(&self, sender: Caller, bank: BankId) -> usize {
        let count = self.by_queue.get(QueueId::of(sender, bank).number());
        count.copied().unwrap_or(0)
    }
}
