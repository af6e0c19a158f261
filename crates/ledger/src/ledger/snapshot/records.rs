//! The encoding of each kind of record in a snapshot, with its encoder and decoder side by side.

use std::time::Duration;

use mendlog_base::hash_table::Slot;
use mendlog_base::{Position, Timestamp, lanes, varint};

use super::stored_hold::{Placement, StoredHold};
use crate::accounts::Balances;
use crate::codec::{take_array, take_transfer_id, take_u32};
use crate::expiry::{ExpiryKey, QueueId};
use crate::holds::Hold;
use crate::{
    Account, AllowedDates, BankId, Horizon, IdWindow, Limits, LongLeads, MAX_ALLOWED_LEAD,
    MAX_DATE_LEAD, PackedLink, WindowState,
};

/// A snapshot is written in slices, each with a budget in bytes. Every account is charged this many
/// bytes, however short its encoding is, because visiting the account is most of the work.
pub(super) const ACCOUNT_WEIGHT: u64 = 26;
/// The typical size of a hold's record, in bytes.
pub(super) const USUAL_HOLD_SIZE: u64 = 34;
/// The longest encoding of an account's attributes, in bytes: its ID, currency, bank and overdraft
/// limit.
pub(super) const MAX_ATTRIBUTES_SIZE: usize = 8 + 3 + 5 + 9;

/// Flags in the low bits of an account's first varint. Each says that a field is not zero, and so
/// is present.
const HAS_BALANCE: u64 = 1;
const HAS_HELD: u64 = 2;

/// The header of a snapshot: how many accounts and holds follow.
#[derive(Clone, Copy)]
pub(super) struct Counts {
    pub accounts: u32,
    /// How many accounts, starting from the first, have their attributes in account tables instead
    /// of in the snapshot.
    pub tabled_accounts: u32,
    pub holds: u32,
}

impl Counts {
    /// Appends the counts to `out`.
    pub fn put(self, out: &mut Vec<u8>) {
        [self.accounts, self.tabled_accounts, self.holds]
            .into_iter()
            .for_each(|count| varint::put(out, count.into()));
    }

    /// Decodes the counts from the front of `bytes`.
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            accounts: take_u32(bytes)?,
            tabled_accounts: take_u32(bytes)?,
            holds: take_u32(bytes)?,
        })
    }
}

/// Encodes an account's balances. Fields that are zero are omitted, so an unused account takes one
/// byte. The link to the newest transfer is a delta from the `previous` link written, so it does
/// not get longer as the log grows.
#[inline]
pub(super) fn put_balances(out: &mut Vec<u8>, balances: &Balances, previous: &mut PackedLink) {
    let start = out.len();
    out.extend_from_slice(&[0; BALANCES_ROOM]);
    let room = out.last_chunk_mut().expect("it was just added");
    let length = write_balances(room, balances, previous);
    out.truncate(start + length);
}

/// The most bytes that [`write_balances`] touches.
pub(super) const BALANCES_ROOM: usize = 4 * varint::MAX_SIZE;

/// Like [`put_balances`], but writes at the start of `out`, and returns the length. Which amounts
/// are left out varies at random, so that takes no branch.
#[inline(always)]
pub(super) fn write_balances(
    out: &mut [u8; BALANCES_ROOM],
    balances: &Balances,
    previous: &mut PackedLink,
) -> usize {
    let &Balances {
        balance,
        held,
        count,
        newest,
    } = balances;
    let flags = (u64::from(held != 0) * HAS_HELD) | (u64::from(balance != 0) * HAS_BALANCE);
    let mut length = 0;
    for (number, is_written) in [
        (count << 2 | flags, true),
        (varint::zigzag(balance), balance != 0),
        (held, held != 0),
    ] {
        let room = out[length..].first_chunk_mut().expect("there is room");
        length += varint::write(room, number) * usize::from(is_written);
    }
    length + write_link(&mut out[length..], (count != 0).then_some(newest), previous)
}

/// Writes the last of an account's numbers, if it has had a transfer, and returns the length.
#[inline(always)]
fn write_link(out: &mut [u8], newest: Option<PackedLink>, previous: &mut PackedLink) -> usize {
    newest.map_or(0, |newest| {
        let step = newest.0.wrapping_sub(std::mem::replace(previous, newest).0);
        let room = out.first_chunk_mut().expect("there is room");
        varint::write(room, varint::zigzag(step.cast_signed()))
    })
}

/// Decodes what [`put_balances`] wrote.
#[inline(always)]
pub(super) fn take_balances(bytes: &mut &[u8], previous: &mut PackedLink) -> Option<Balances> {
    let mut balances = take_amounts(bytes)?;
    if balances.count != 0 {
        balances.newest = take_link(bytes, previous)?;
    }
    Some(balances)
}

/// Decodes the numbers before the link.
#[inline(always)]
fn take_amounts(bytes: &mut &[u8]) -> Option<Balances> {
    let first = varint::take_branchless(bytes)?;
    let mut balances = Balances {
        count: first >> 2,
        ..Balances::default()
    };
    if first & HAS_BALANCE != 0 {
        balances.balance = varint::take_signed(bytes).filter(|&balance| balance != 0)?;
    }
    if first & HAS_HELD != 0 {
        balances.held = varint::take_branchless(bytes).filter(|&held| held != 0)?;
    }
    Some(balances)
}

#[inline(always)]
fn take_link(bytes: &mut &[u8], previous: &mut PackedLink) -> Option<PackedLink> {
    previous.0 = previous.0.checked_add_signed(varint::take_signed(bytes)?)?;
    Some(*previous)
}

/// An account's balances that are still encoded, apart from the link. Only that depends on the account
/// before, so a merge copies the rest.
#[derive(Clone, Copy)]
pub(super) struct EncodedBalances {
    /// How far from the end of the bytes the other numbers begin.
    from_end: u32,
    size: u8,
    has_link: bool,
    newest: PackedLink,
}

impl EncodedBalances {
    /// Accepts and passes over just what [`take_balances`] would. `bytes` must be under 4 GiB.
    #[inline(always)]
    pub fn take(bytes: &mut &[u8], previous: &mut PackedLink) -> Option<Self> {
        let from_end = bytes.len();
        let has_link = match bytes
            .first_chunk()
            .and_then(|&it| size_of_usual_amounts(it))
        {
            Some(size) => bytes.split_off(..size).map(|_| true)?,
            None => take_amounts(bytes)?.count != 0,
        };
        let size = (from_end - bytes.len()) as u8;
        if has_link {
            take_link(bytes, previous)?;
        }
        Some(Self {
            from_end: from_end as u32,
            size,
            has_link,
            newest: *previous,
        })
    }

    /// Does what [`write_balances`] would. `source` ends where the bytes that this was taken from did.
    #[inline(always)]
    pub fn write(
        &self,
        source: &[u8],
        out: &mut [u8; BALANCES_ROOM],
        previous: &mut PackedLink,
    ) -> usize {
        let amounts = &source[source.len() - self.from_end as usize..];
        let size = usize::from(self.size);
        // A copy of fixed length is quicker.
        match amounts.first_chunk::<{ 3 * varint::MAX_SIZE }>() {
            Some(longest) => out[..longest.len()].copy_from_slice(longest),
            None => out[..size].copy_from_slice(&amounts[..size]),
        }
        size + write_link(
            &mut out[size..],
            self.has_link.then_some(self.newest),
            previous,
        )
    }
}

/// How many of `bytes` [`take_amounts`] would take, if they are plainly sound and the count is not 0.
#[inline(always)]
fn size_of_usual_amounts(bytes: [u8; 16]) -> Option<usize> {
    let [goes_on, zeros] = lanes::top_bits_and_zeros(bytes);
    let mut ends = !goes_on;
    for flag in [HAS_BALANCE, HAS_HELD] {
        ends &= ends - u32::from(u64::from(bytes[0]) & flag != 0);
    }
    let size = ends.trailing_zeros() as usize + 1;
    let own = ends ^ (ends - 1);
    // A number with no byte of 0 is in its shortest form, and is not 0. One of up to eight bytes fits in a word.
    let too_long = [1, 2, 4]
        .iter()
        .fold(goes_on, |run, shift| run & run >> shift);
    let is_sound = (size <= bytes.len()) & ((zeros | too_long) & own == 0);
    (is_sound & (bytes[0] >> 2 != 0)).then_some(size)
}

/// A checksum of the in-memory account attributes that a snapshot leaves out because they are in
/// account tables. It makes memory corruption detectable: without the checksum, a replica with a
/// corrupted overdraft limit would still produce the same state hash as the other replicas.
#[derive(Clone, Copy, Default)]
pub(super) struct Digest(u64);

impl Digest {
    /// Adds an account's attributes to the checksum.
    #[inline]
    pub fn add(&mut self, account: &Account) {
        let ([a, b, c], bank) = (account.currency.0, u64::from(account.bank.0));
        for word in [
            account.id.0,
            (bank << 32) | u64::from(u32::from_le_bytes([a, b, c, 0])),
            account.overdraft_limit,
        ] {
            self.0 = (self.0 ^ word)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .rotate_left(32);
        }
    }

    /// Appends the checksum to `out`.
    pub fn put(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0.to_le_bytes());
    }

    /// Skips the checksum when loading. The checksum exists only to make the state hashes of
    /// diverged replicas differ. The loader need not verify it, because the account tables on disk
    /// are authoritative.
    pub fn skip(bytes: &mut &[u8]) -> Option<()> {
        take_array::<8>(bytes).map(drop)
    }
}

/// Encodes a hold. Its accounts are given by slot. Its deadline is a delta from the `previous`
/// hold's deadline if the two holds are in the same queue.
pub(super) fn put_hold(out: &mut Vec<u8>, hold: &Hold, previous: ExpiryKey) {
    out.extend_from_slice(&hold.id.0.to_be_bytes());
    varint::put(out, hold.debit.into());
    varint::put(out, hold.credit.into());
    varint::put(out, hold.amount);
    Placement::of(hold).put(out);
    varint::put(
        out,
        hold.expiry_key.deadline.0 - deadline_before(hold.expiry_key.queue, previous).0,
    );
    varint::put(out, hold.expiry_key.position.0);
}

/// Decodes what [`put_hold`] wrote. `bank_of` returns the owner of the account in a slot.
pub(super) fn take_hold(
    bytes: &mut &[u8],
    previous: ExpiryKey,
    bank_of: impl Fn(Slot) -> BankId,
) -> Option<StoredHold> {
    let id = take_transfer_id(bytes)?;
    let debit = take_u32(bytes)?;
    let credit = take_u32(bytes)?;
    let amount = varint::take(bytes)?;
    let placement = Placement::take(bytes)?;
    let queue = QueueId::of(placement.sender(), bank_of(debit));
    let deadline = Timestamp(
        deadline_before(queue, previous)
            .0
            .checked_add(varint::take(bytes)?)?,
    );
    let position = Position(varint::take(bytes)?);
    Some(StoredHold {
        position,
        deadline,
        placement,
        id,
        debit,
        credit,
        amount,
    })
}

fn deadline_before(queue: QueueId, previous: ExpiryKey) -> Timestamp {
    if previous.queue == queue {
        previous.deadline
    } else {
        Timestamp(0)
    }
}

/// Added to the lead of dates, to say that [`AllowedDates`] follow it. There are none before level 3.
const HAS_ALLOWED_DATES: u64 = 1 << 48;
/// Likewise for [`LongLeads`], which come last. There are none before level 7.
const HAS_LONG_LEADS: u64 = 1 << 49;

/// Appends the ID window's state: its minimum size, its current start, and the most by which any
/// transfer's `created_at` has been ahead of the time of its log entry.
pub(super) fn put_window(out: &mut Vec<u8>, window: WindowState) {
    window.policy.encode(out);
    window.horizon.encode(out);
    let has_allowed = window.allowed != AllowedDates::default();
    let has_long_leads = window.long_leads != LongLeads::default();
    let flags =
        (u64::from(has_allowed) * HAS_ALLOWED_DATES) | (u64::from(has_long_leads) * HAS_LONG_LEADS);
    varint::put(out, window.date_lead.as_nanos() as u64 | flags);
    if has_allowed {
        varint::put(out, window.allowed.until.0);
        varint::put(out, window.allowed.lead.as_nanos() as u64);
    }
    if has_long_leads {
        for date in window.long_leads.0 {
            varint::put(out, date.0);
        }
    }
}

pub(super) fn take_window(bytes: &mut &[u8]) -> Option<WindowState> {
    let policy = IdWindow::take(bytes)?;
    let horizon = Horizon::take(bytes)?;
    let flagged = varint::take(bytes)?;
    let date_lead = Duration::from_nanos(flagged & !(HAS_ALLOWED_DATES | HAS_LONG_LEADS));
    let mut allowed = AllowedDates::default();
    if flagged & HAS_ALLOWED_DATES != 0 {
        allowed.until = Timestamp(varint::take(bytes).filter(|&until| until != 0)?);
        allowed.lead = Duration::from_nanos(varint::take(bytes)?);
    }
    let mut long_leads = LongLeads::default();
    if flagged & HAS_LONG_LEADS != 0 {
        for date in &mut long_leads.0 {
            *date = Timestamp(varint::take(bytes)?);
        }
        if long_leads == LongLeads::default() {
            return None;
        }
    }
    (date_lead <= MAX_DATE_LEAD && allowed.lead <= MAX_ALLOWED_LEAD).then_some(WindowState {
        policy,
        horizon,
        date_lead,
        long_leads,
        allowed,
    })
}

/// Encodes the number of settings, and then each setting in the same form as in the log.
pub(super) fn put_limits(out: &mut Vec<u8>, limits: &Limits) {
    varint::put(out, limits.settings().len() as u64);
    limits.settings().for_each(|setting| setting.encode(out));
}

#[cfg(test)]
mod tests {
    use mendlog_base::{Position, Timestamp};

    use super::*;
    use crate::{Account, AccountId, BankId, Caller, Currency, Ledger, Operation};

    #[test]
    fn a_snapshot_differs_if_attributes_that_it_leaves_out_go_wrong_in_memory() {
        let snapshot = |spoil: fn(&mut Account)| {
            let account = |id| Account {
                id: AccountId(id),
                bank: BankId(1),
                currency: Currency(*b"GBP"),
                overdraft_limit: 0,
            };
            let mut ledger = Ledger::new(1);
            let mut bytes = Vec::new();
            let opening = [1, 2].map(account).map(Operation::Account);
            ledger.apply(
                Caller::Operator,
                Timestamp(0),
                Position(1),
                &opening,
                &[false; 2],
                &mut Vec::new(),
            );
            spoil(&mut ledger.accounts.records[0].account);
            let scan = ledger.begin_scan(2);
            assert!(ledger.scan(scan, &mut bytes, usize::MAX));
            bytes
        };
        let spoils: [fn(&mut Account); 4] = [
            |it| it.id.0 ^= 4,
            |it| it.bank.0 ^= 1 << 31,
            |it| it.currency.0[2] ^= 1,
            |it| it.overdraft_limit ^= 1 << 62,
        ];
        assert!(
            spoils
                .into_iter()
                .all(|spoil| snapshot(spoil) != snapshot(|_| {}))
        );
    }

    #[test]
    fn encoded_balances_are_accepted_and_written_again_as_decoded_ones_are() {
        let rng = &mut fastrand::Rng::with_seed(1);
        let mut counts = [0; 2];
        for _ in 0..200_000 {
            let mut number = || rng.u64(..).unbounded_shr(rng.u32(..80));
            let balances = Balances {
                balance: number().cast_signed(),
                held: number(),
                count: number() >> 2,
                newest: PackedLink(number() >> 1),
            };
            let mut bytes = Vec::new();
            put_balances(&mut bytes, &balances, &mut PackedLink(9));
            bytes.extend((0..rng.usize(..40)).map(|_| rng.u8(..)));
            for _ in 0..rng.u8(..3) {
                let place = rng.usize(..bytes.len());
                bytes[place] = [0, 1, 0x80, 0xff, rng.u8(..)][rng.usize(..5)];
            }

            let mut expected = (&bytes[..], PackedLink(9));
            let mut found = expected;
            let decoded = take_balances(&mut expected.0, &mut expected.1);
            let encoded = EncodedBalances::take(&mut found.0, &mut found.1);
            assert_eq!(encoded.is_some(), decoded.is_some(), "{bytes:?}");
            counts[usize::from(decoded.is_some())] += 1;
            if let Some((encoded, decoded)) = encoded.zip(decoded) {
                assert_eq!(found, expected);
                let mut expected = (Vec::new(), PackedLink(5));
                put_balances(&mut expected.0, &decoded, &mut expected.1);
                let mut room = [0; BALANCES_ROOM];
                let mut previous = PackedLink(5);
                let length = encoded.write(&bytes, &mut room, &mut previous);
                assert_eq!((room[..length].to_vec(), previous), expected);
            }
        }
        assert!(counts.iter().all(|&it| it > 10_000), "{counts:?}");
    }
}
