//! Returns: transfers that pay back an earlier payment. A payment's returns together cannot exceed
//! its amount.
//!
//! Applying an entry must not read history, which a replica may have pruned. So a return quotes the
//! payment's details (its [`Original`]) with a message authentication code (MAC) that the
//! ledger gives to whoever may read that payment. Ordinary payments therefore cost nothing more to
//! store or to apply. Whoever can read the log can derive the MAC's key, so a replica also compares
//! a return with the logged payment before it forwards the request.
//!
//! The total returned is kept in memory, only for payments that have had a return, and only until
//! they are too old to be returned again. A limit for each bank bounds the number of such payments.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use mendlog_base::{Position, Timestamp};

use crate::chunked_map::{ChunkedKey, ChunkedMap};
use crate::{AccountId, BankId, Caller, Limits, Original, RequestId};

/// The totals of returned payments are grouped by the payment's time into copy-on-write chunks of
/// 2^`CHUNK_BITS` nanoseconds, which is about a minute.
const CHUNK_BITS: u32 = 36;

impl Original {
    fn key(&self) -> PaymentKey {
        (self.time, self.position)
    }
}

/// Random bytes from which the [`MacKey`] is derived. The primary logs its own seed with the
/// operator's first request, so that every replica derives the same key. No call returns the seed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct KeySeed(pub [u8; 32]);

/// Omits the bytes, so that printing a replica's settings does not reveal the secret.
impl fmt::Debug for KeySeed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("KeySeed(..)")
    }
}

/// The secret key for the message authentication codes (MACs) by which a return proves that the
/// payment it quotes is real. The key is replicated state that no bank can read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct MacKey(pub(crate) [u8; 32]);

impl MacKey {
    /// Derives the key from the operator's first request, and the seed that was logged with that
    /// request. The seed makes the key secret even if a bank can guess the request's client ID.
    pub fn derive(first: RequestId, time: Timestamp, seed: Option<&KeySeed>) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("mendlog seals of returnable payments");
        hasher.update(&first.client.0.to_le_bytes());
        hasher.update(&first.number.to_le_bytes());
        hasher.update(&time.0.to_le_bytes());
        if let Some(seed) = seed {
            hasher.update(&seed.0);
        }
        Self(hasher.finalize().into())
    }

    /// Derives the secret from which the salts of the receipt tree's leaves are derived.
    pub fn receipt_secret(&self) -> [u8; 32] {
        blake3::derive_key("mendlog secret of the receipt tree", &self.0)
    }

    /// Computes the MAC of a payment from `payer` to `payee`, ignoring any MAC already in
    /// `original`. `incarnation` is the log incarnation in which the payment was logged. Including
    /// it makes the MAC invalid if a restore later discards the payment.
    pub fn mac(
        &self,
        original: &Original,
        payer: AccountId,
        payee: AccountId,
        incarnation: u64,
    ) -> u64 {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&original.id.0.to_le_bytes());
        for word in [original.position.0, original.time.0, original.amount] {
            hasher.update(&word.to_le_bytes());
        }
        for word in [payer.0, payee.0, incarnation] {
            hasher.update(&word.to_le_bytes());
        }
        let hash = hasher.finalize();
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("eight of 32"))
    }
}

/// The time and position of a payment.
pub(crate) type PaymentKey = (Timestamp, Position);

impl ChunkedKey for PaymentKey {
    fn chunk(self) -> u64 {
        self.0.0 >> CHUNK_BITS
    }
}

/// How much of one payment has been returned.
#[derive(Clone, Copy)]
pub(crate) struct Returned {
    pub amount: u64,
    /// The sender of the payment's first return. The payment counts toward this sender's limit on
    /// returned payments.
    pub sender: Caller,
}

/// The change that an accepted return makes to the total returned of its payment.
#[derive(Clone, Copy)]
pub(crate) struct Refund {
    payment: PaymentKey,
    returned: Returned,
}

impl Refund {
    /// Describes a return of `amount` by `sender`.
    pub fn new(original: &Original, sender: Caller, amount: u64) -> Self {
        Self {
            payment: original.key(),
            returned: Returned { amount, sender },
        }
    }
}

/// An accepted return. A payment's returns are found in turn by `payment` and `earlier`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AcceptedReturn {
    /// The return's position.
    pub position: Position,
    /// The position of the payment that it pays back.
    pub payment: Position,
    /// The sum of that payment's earlier returns.
    pub earlier: u64,
}

/// The amount returned so far of each payment. Only payments that have had a return, and are recent
/// enough to be returned again, are included.
#[derive(Default)]
pub(crate) struct Returns {
    /// The key that authenticates the payments that returns quote. `None` until the operator's
    /// first request.
    pub key: Option<MacKey>,
    pub totals: ChunkedMap<PaymentKey, Returned>,
    counts: BTreeMap<Caller, u64>,
    /// Payments from before this time were too old under an earlier period for returns. Their
    /// totals are forgotten, so a longer period must not let them be returned again.
    pub closed_before: Timestamp,
    /// The returns that the state machine has not yet collected for its index.
    pub accepted: Vec<AcceptedReturn>,
}

impl Returns {
    /// The time from which a payment that was made at `paid_at` is too old to return.
    pub fn deadline(&self, paid_at: Timestamp, limits: &Limits) -> Timestamp {
        let period = limits.return_period();
        if paid_at < self.closed_before || period.is_zero() {
            return paid_at;
        }
        paid_at + period + Duration::from_nanos(1)
    }

    /// Makes final which payments are too old at `now`. Call this before the period changes.
    pub fn close_old(&mut self, now: Timestamp, limits: &Limits) {
        let period = limits.return_period().as_nanos().try_into();
        let oldest = Timestamp(now.0.saturating_sub(period.unwrap_or(u64::MAX)));
        self.closed_before = self.closed_before.max(oldest);
    }

    /// How much of a payment has been returned.
    pub fn returned(&self, original: &Original) -> u64 {
        self.totals.get(original.key()).map_or(0, |it| it.amount)
    }

    /// How many payments count toward a bank's limit on returned payments. Those are the payments
    /// whose first return the bank sent, and that are still recent enough to be returned.
    pub fn count(&self, bank: BankId) -> u64 {
        self.counts.get(&Caller::Bank(bank)).copied().unwrap_or(0)
    }

    /// Adds an accepted return to its payment's total.
    pub fn add(&mut self, refund: Refund, position: Position) {
        let earlier = self.totals.get(refund.payment);
        self.accepted.push(AcceptedReturn {
            position,
            payment: refund.payment.1,
            earlier: earlier.map_or(0, |it| it.amount),
        });
        match earlier {
            Some(mut total) => {
                total.amount += refund.returned.amount;
                self.totals.insert(refund.payment, total);
            }
            None => self.insert(refund.payment, refund.returned),
        }
    }

    /// Reverses [`Self::add`].
    pub fn undo(&mut self, refund: Refund) {
        self.accepted.pop();
        let mut total = self.totals.get(refund.payment).expect("it was added");
        total.amount -= refund.returned.amount;
        if total.amount == 0 {
            self.remove(refund.payment);
        } else {
            self.totals.insert(refund.payment, total);
        }
    }

    /// Records the amount returned of a payment that is not in `totals` yet.
    pub fn insert(&mut self, payment: PaymentKey, returned: Returned) {
        self.totals.insert(payment, returned);
        *self.counts.entry(returned.sender).or_default() += 1;
    }

    /// Forgets the payments that are too old, at `now`, to be returned.
    #[inline]
    pub fn forget_old(&mut self, now: Timestamp, limits: &Limits) {
        while let Some(payment) = self.totals.first_key()
            && (payment.0 < self.closed_before || now - payment.0 > limits.return_period())
        {
            self.remove(payment);
        }
    }

    fn remove(&mut self, payment: PaymentKey) {
        let returned = self.totals.remove(payment).expect("it has a total");
        *self.counts.entry(returned.sender).or_default() -= 1;
    }
}
