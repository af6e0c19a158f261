//! The keys of the ID index. A key has 128 bits and a kind, so no ID that a bank can choose
//! collides with a key of another kind.
//!
//! The bits are scrambled by a fixed bijection. Scrambling loses no information, and spreads
//! sequential IDs evenly, which makes searches fast. An attacker can invert the bijection, so
//! correctness must not depend on an even spread.
//!
//! A bank's transfer ID and the bank's number do not fit in 128 bits together. So the ID is hashed,
//! and the bank's number is mixed into the last 32 bits only. When several banks use the same ID,
//! their keys are therefore adjacent, and have the same [`hash`](Key::hash). One filter probe and
//! one leaf read are then enough to look the ID up, either for one bank or for all banks.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use mendlog_base::{Hash, Position};
use mendlog_ledger::{AccountId, BankId, Caller, RequestId, TransferId, TransferName};

use super::stamp::Stamp;

/// The [`Key::kind`] of a transfer ID that a bank sent.
const BANK_TRANSFER: u8 = 3;
/// The bits of a bank transfer key's `low` word that depend on the bank.
const BANK_BITS: u64 = u32::MAX as u64;

/// A key of the ID index. A key stands for a transfer ID, a request ID, an account's nth transfer
/// (a *skip key*, from which a statement can start), or the entry that closed a hold.
#[derive(Clone, Copy, Debug)]
pub struct Key {
    pub(super) high: u64,
    pub(super) low: u64,
    /// The [kind](Self::kind) in the top two bits, and the [stamp](Self::stamp) below them.
    kind_and_stamp: u64,
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (self.high, self.low, self.kind()).cmp(&(other.high, other.low, other.kind()))
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.high == other.high && self.low == other.low && self.kind() == other.kind()
    }
}

impl Eq for Key {}

impl Key {
    /// Returns the key of a transfer ID, in its sender's namespace.
    #[inline]
    pub fn transfer(sender: Caller, id: TransferId) -> Self {
        match sender {
            Caller::Operator => Self::scrambled(0, (id.0 >> 64) as u64, id.0 as u64)
                .stamped(Stamp::of_id(sender, id)),
            Caller::Bank(bank) => Self::bank_transfer(bank, id),
        }
    }

    /// Returns the key of a bank's transfer ID. The hash must be one-way. Otherwise a bank could
    /// compute an ID whose key equals the key of another bank's transfer.
    fn bank_transfer(bank: BankId, id: TransferId) -> Self {
        let bits = u128::from_be_bytes(Hash::from(blake3::hash(&id.0.to_be_bytes())).0);
        Self::bank_transfer_with_hash(bank, id, bits)
    }

    /// Like [`Self::bank_transfer`], given the first 16 bytes of the ID's BLAKE3 hash, big-endian.
    #[inline]
    pub(crate) fn bank_transfer_with_hash(bank: BankId, id: TransferId, bits: u128) -> Self {
        let low = bits as u64 ^ u64::from(bank.0);
        Self::from_parts((bits >> 64) as u64, low, BANK_TRANSFER)
            .stamped(Stamp::of_id(Caller::Bank(bank), id))
    }

    /// Returns the key which says that the operator has sent `id` for `bank`, when that bank had used
    /// it or may have. It owns no ID. Like banks' own keys, those of one ID are adjacent.
    pub fn repeat(bank: BankId, id: TransferId) -> Self {
        Self::beside_banks(bank, id, b"repeat")
    }

    /// Returns the key of an ID with which the operator debited `account` before it was open, at level 5.
    pub fn early_debit(account: AccountId, id: TransferId) -> Self {
        Self::beside_banks(BankId(0), id, &account.0.to_be_bytes())
    }

    /// Returns the same from level 6. It is another key, because it must outlast a level 5 key that is not kept.
    pub fn on_account(account: AccountId, id: TransferId) -> Self {
        let mut suffix = [0; 9];
        suffix[..8].copy_from_slice(&account.0.to_be_bytes());
        Self::beside_banks(BankId(0), id, &suffix)
    }

    /// Returns both keys that an ID can have on an account.
    pub fn of_account(account: AccountId, id: TransferId) -> [Self; 2] {
        [
            Self::early_debit(account, id),
            Self::on_account(account, id),
        ]
    }

    /// Returns the key of a name that a duplicate has spent among the IDs of `sender`.
    pub fn name(sender: Caller, id: TransferId, name: TransferName) -> Self {
        let mut suffix = [0; 17];
        suffix[..8].copy_from_slice(&sender.number().to_be_bytes());
        if let TransferName::Date(date) = name {
            suffix[8] = 1;
            suffix[9..].copy_from_slice(&date.0.to_be_bytes());
        }
        Self::beside_banks(BankId(0), id, &suffix)
    }

    /// Returns an unstamped key of the same kind as a bank's transfer ID, from a longer input.
    fn beside_banks(bank: BankId, id: TransferId, suffix: &[u8]) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&id.0.to_be_bytes()).update(suffix);
        let bits = u128::from_be_bytes(Hash::from(hasher.finalize()).0);
        Self::bank_transfer_with_hash(bank, id, bits).stamped(Stamp::NONE)
    }

    /// Returns a key as a run stores it. It has no stamp, so it can be compared, but a look-up with
    /// it would miss a timely pair.
    #[inline]
    pub(super) fn from_parts(high: u64, low: u64, kind: u8) -> Self {
        Self {
            high,
            low,
            kind_and_stamp: u64::from(kind) << 62,
        }
    }

    #[inline]
    pub(super) fn stamped(self, stamp: Stamp) -> Self {
        Self {
            kind_and_stamp: u64::from(self.kind()) << 62 | stamp.0,
            ..self
        }
    }

    /// The kind of key: 0 for the operator's transfer ID, 1 for a request ID or a return, 2 for a
    /// skip key or the closing of a hold, and 3 for a bank's transfer ID.
    #[inline]
    pub(super) fn kind(self) -> u8 {
        (self.kind_and_stamp >> 62) as u8
    }

    /// What the key said about its age before it was scrambled. Comparisons ignore it.
    #[inline]
    pub(super) fn stamp(self) -> Stamp {
        Stamp(self.kind_and_stamp & u64::MAX >> 2)
    }

    /// Returns the key of a request ID. The ID is longer than a key, so it is hashed with BLAKE3.
    pub fn request(id: RequestId) -> Self {
        let mut hasher = blake3::Hasher::new();
        borsh::to_writer(&mut hasher, &id).expect("a hasher takes any write");
        let bits = u128::from_be_bytes(Hash::from(hasher.finalize()).0);
        Self::scrambled(1, (bits >> 64) as u64, bits as u64)
    }

    /// Returns the key of the return that paid back more of the payment at position `payment`, after
    /// `earlier` had been returned. It is of the same kind as a request's, with a shorter input.
    pub fn payment_return(payment: Position, earlier: u64) -> Self {
        let input = u128::from(payment.0) << 64 | u128::from(earlier);
        let bits = u128::from_be_bytes(Hash::from(blake3::hash(&input.to_be_bytes())).0);
        Self::scrambled(1, (bits >> 64) as u64, bits as u64)
    }

    /// Returns the key under which an account's `ordinal`th transfer is indexed, so that a
    /// statement can start there.
    pub fn skip_key(account: AccountId, ordinal: u64) -> Self {
        Self::scrambled(2, account.0, ordinal)
    }

    /// Returns the key that maps the hold at position `hold` to the entry that closed it. The key
    /// is indexed only if the closing entry has no annotation for it. It cannot collide
    /// with a skip key, because no account has the number 0.
    pub fn closing(hold: Position) -> Self {
        Self::scrambled(2, 0, hold.0).stamped(Stamp::of_closing(hold))
    }

    /// Whether the key stands for a transfer ID.
    #[inline]
    pub(super) fn is_transfer(self) -> bool {
        matches!(self.kind(), 0 | BANK_TRANSFER)
    }

    /// Whether the key is a skip key or a closing, for which no payment searches.
    #[inline]
    pub(super) fn is_for_queries(self) -> bool {
        self.kind() == 2
    }

    /// Scrambles the bits with three Feistel rounds, which are invertible whatever the round
    /// function is.
    fn scrambled(kind: u8, high: u64, low: u64) -> Self {
        let high = high ^ mix(low);
        let low = low ^ mix(high);
        Self::from_parts(high ^ mix(low), low, kind)
    }

    /// Returns this key with all the bits that depend on the bank set to one. For a bank's transfer
    /// key, the result is the same for all banks that use the same transfer ID, and is an upper
    /// bound on their keys. Other kinds of key are unchanged.
    #[inline]
    pub(super) fn without_bank(self) -> Self {
        let low = if self.kind() == BANK_TRANSFER {
            self.low | BANK_BITS
        } else {
            self.low
        };
        Self { low, ..self }
    }

    /// Hashes the key. Without the seed, an attacker cannot choose keys that collide.
    #[inline]
    pub(super) fn hash(self, seed: u64) -> u64 {
        let low = self.without_bank().low.wrapping_add(u64::from(self.kind()));
        fold(self.high ^ seed, low ^ seed.rotate_left(32) ^ ROOT_THREE)
    }
}

/// A search key that matches one transfer ID in the namespace of any bank.
#[derive(Clone, Copy, Debug)]
pub struct AnyBankKey {
    /// The highest key that can match. The matching keys are adjacent and have the same hash. So if
    /// a run has any of them, the filter shard that covers `last` has at least one, and probing
    /// only that shard is enough.
    pub(super) last: Key,
}

impl AnyBankKey {
    /// Creates the search key for `id`.
    pub fn new(id: TransferId) -> Self {
        Self {
            last: Key::bank_transfer(BankId(0), id)
                .without_bank()
                .stamped(Stamp::of_any_sender(id)),
        }
    }

    /// Creates the search key for every [`Key::repeat`] of `id`.
    pub fn repeats(id: TransferId) -> Self {
        Self {
            last: Key::repeat(BankId(0), id).without_bank(),
        }
    }

    /// The range of the matching keys, which may also have keys of other kinds. Only 96 bits of the
    /// ID's hash count, so the caller must check the ID in the entry that a key leads to.
    pub(super) fn keys(self) -> RangeInclusive<Key> {
        let low = self.last.low & !BANK_BITS;
        Key { low, ..self.last }..=self.last
    }
}

// Constants for hashing: the fractional parts of the golden ratio and of the square roots of 3
// and 5. They are odd, have well-mixed bits, and were not picked for any hidden property.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
const ROOT_THREE: u64 = 0xbb67_ae85_84ca_a73b;
const ROOT_FIVE: u64 = 0x3c6e_f372_fe94_f82b;

/// Makes every bit of the result depend on every bit of the word.
#[inline]
pub(super) fn mix(word: u64) -> u64 {
    fold(word ^ ROOT_FIVE, GOLDEN)
}

#[inline]
fn fold(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    (product >> 64) as u64 ^ product as u64
}

/// Maps a uniformly distributed `word` to `0..range`, preserving order.
#[inline]
pub(super) fn scale(word: u64, range: u64) -> u64 {
    ((u128::from(word) * u128::from(range)) >> 64) as u64
}

/// A key and the log position that it maps to, packed in three words. Pairs sort by key, and then
/// by position. The last word has the key's kind, the position, [`Pair::is_timely`] and
/// [`Pair::is_kept`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Pair {
    high: u64,
    low: u64,
    kind_and_position: u64,
}

impl Pair {
    /// The highest position that fits in a pair, which allows for 18,000 years of entries at two
    /// million a second.
    pub(super) const LAST_POSITION: u64 = u64::MAX >> 4;

    /// Packs a key and a position.
    #[inline]
    pub(super) fn new(key: Key, position: Position) -> Self {
        let kind_and_position =
            u64::from(key.kind()) << 62 | position.0.min(Self::LAST_POSITION) << 2;
        Self {
            high: key.high,
            low: key.low,
            kind_and_position,
        }
    }

    /// Returns the key.
    #[inline]
    pub(super) fn key(&self) -> Key {
        Key::from_parts(self.high, self.low, (self.kind_and_position >> 62) as u8)
    }

    /// Returns the position.
    #[inline]
    pub(super) fn position(&self) -> Position {
        Position(self.kind_and_position >> 2 & Self::LAST_POSITION)
    }

    /// Whether the key is a transfer ID that must be kept after its entry has left the ID window.
    #[inline]
    pub(super) fn is_kept(&self) -> bool {
        self.kind_and_position & 1 == 1
    }

    /// Returns this pair, marked as [kept](Self::is_kept) if `is_kept` is true.
    #[inline]
    pub(super) fn kept_if(mut self, is_kept: bool) -> Self {
        self.kind_and_position |= u64::from(is_kept);
        self
    }

    /// Whether the key is [timely](super::timely).
    #[inline]
    pub(super) fn is_timely(&self) -> bool {
        self.kind_and_position & 2 == 2
    }

    /// Returns this pair, marked as [timely](Self::is_timely) if `is_timely` is true.
    #[inline]
    pub(super) fn timely_if(mut self, is_timely: bool) -> Self {
        self.kind_and_position |= u64::from(is_timely) << 1;
        self
    }
}
