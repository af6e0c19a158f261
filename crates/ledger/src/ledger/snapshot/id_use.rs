//! The encoding of [`IdUse`] in a snapshot: a header, and then a record for each sender.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Position, Timestamp, varint};

use crate::banks::take_count;
use crate::codec::{put_optional, take_array, take_optional, take_u32};
use crate::id_use::{IdUse, SenderIds, covering};
use crate::{AccountId, Caller, TransferId};

/// The header's flag for [`IdUse::is_bounded`].
const IS_BOUNDED: u8 = 1;
/// The header's flag which says that [`IdUse::carried`] follows, from level 5.
const HAS_CARRIED: u8 = 2;
/// The header's flag which says that each sender's record has [`SenderIds::imported`], from level 5.
const HAS_IMPORTED: u8 = 4;
/// The header's flag which says that [`IdUse::carried_holds`] come before the senders, from level 5.
const HAS_HOLDS: u8 = 8;
/// The header's flag which says that [`IdUse::debited_early`] comes after those holds, from level 5.
const HAS_ACCOUNTS: u8 = 16;
/// The header's flag which says that it ends with [`IdUse::marks`], and each sender's record with
/// [`SenderIds::forgettable_since`] and [`SenderIds::spent`], from level 6.
const HAS_MARKS: u8 = 32;

/// Appends all the records.
pub(super) fn put_id_use(out: &mut Vec<u8>, id_use: &IdUse) {
    put_optional(out, id_use.raised_at.map(|time| time.0));
    out.push(
        u8::from(id_use.is_bounded) * IS_BOUNDED
            + u8::from(id_use.carried.is_some()) * HAS_CARRIED
            + u8::from(id_use.imported > 0) * HAS_IMPORTED
            + u8::from(!id_use.carried_holds.is_empty()) * HAS_HOLDS
            + u8::from(!id_use.debited_early.is_empty()) * HAS_ACCOUNTS
            + u8::from(id_use.marks.is_some()) * HAS_MARKS,
    );
    if let Some(carried) = &id_use.carried {
        varint::put(out, carried.start().0);
        varint::put(out, carried.end().0);
    }
    varint::put(out, id_use.senders.len() as u64);
    if !id_use.carried_holds.is_empty() {
        varint::put(out, id_use.carried_holds.len() as u64);
    }
    if !id_use.debited_early.is_empty() {
        varint::put(out, id_use.debited_early.len() as u64);
    }
    if let Some(marks) = &id_use.marks {
        marks.serialize(out).expect("a Vec takes any write");
    }
    for (&(sender, id), position) in &id_use.carried_holds {
        varint::put(out, sender.number());
        out.extend_from_slice(&id.0.to_be_bytes());
        varint::put(out, position.0);
    }
    for account in &id_use.debited_early {
        varint::put(out, account.0);
    }
    for (sender, ids) in id_use.senders.sorted() {
        varint::put(out, sender);
        varint::put(out, ids.undated);
        if id_use.imported > 0 {
            varint::put(out, ids.imported);
        }
        put_optional(out, ids.dated_random.as_ref().map(|it| it.start().0));
        if let Some(times) = &ids.dated_random {
            varint::put(out, times.end().0);
        }
        if id_use.marks.is_some() {
            put_optional(out, ids.forgettable_since.map(|time| time.0));
            put_optional(out, ids.spent.latest_date.map(|time| time.0));
            put_optional(out, ids.spent.far_dates.map(|(first, _)| first.0));
            if let Some((_, last)) = ids.spent.far_dates {
                varint::put(out, last.0);
            }
            out.push(ids.spent.has_undated.into());
        }
    }
}

/// Reads what [`put_id_use`] wrote, a record at a time.
#[derive(Default)]
pub(super) struct IdUseReader {
    /// How many senders are still to be read. `None` until the header has been read.
    senders_left: Option<u32>,
    last_sender: Option<Caller>,
    has_imported: bool,
    holds_left: u32,
    accounts_left: u32,
}

impl IdUseReader {
    /// Whether the last record has been read.
    pub fn is_done(&self) -> bool {
        self.senders_left == Some(0) && self.holds_left == 0 && self.accounts_left == 0
    }

    /// Reads the next record.
    pub fn read(&mut self, id_use: &mut IdUse, bytes: &mut &[u8]) -> Option<()> {
        let Some(left) = &mut self.senders_left else {
            id_use.raised_at = take_optional(bytes)?.map(Timestamp);
            let [flags] = take_array(bytes).filter(|&[flags]| flags < 2 * HAS_MARKS)?;
            self.has_imported = flags & HAS_IMPORTED != 0;
            id_use.is_bounded = flags & IS_BOUNDED != 0;
            if flags & HAS_CARRIED != 0 {
                id_use.carried =
                    Some(Position(varint::take(bytes)?)..=Position(varint::take(bytes)?));
            }
            self.senders_left = Some(take_u32(bytes)?);
            if flags & HAS_HOLDS != 0 {
                self.holds_left = take_u32(bytes).filter(|&it| it > 0)?;
            }
            if flags & HAS_ACCOUNTS != 0 {
                self.accounts_left = take_u32(bytes).filter(|&it| it > 0)?;
            }
            if flags & HAS_MARKS != 0 {
                id_use.marks = Some(BorshDeserialize::deserialize(bytes).ok()?);
            }
            return self.check_flags(id_use);
        };
        if self.holds_left > 0 {
            let sender = Caller::from_number(varint::take(bytes)?)?;
            let key = (sender, TransferId(u128::from_be_bytes(take_array(bytes)?)));
            let is_in_order = id_use.carried_holds.keys().next_back() < Some(&key);
            id_use
                .carried_holds
                .insert(key, Position(varint::take(bytes)?));
            self.holds_left -= 1;
            return self.check_flags(id_use).filter(|()| is_in_order);
        }
        if self.accounts_left > 0 {
            let account = AccountId(varint::take(bytes)?);
            let is_in_order = id_use.debited_early.last() < Some(&account);
            id_use.debited_early.insert(account);
            self.accounts_left -= 1;
            return self.check_flags(id_use).filter(|()| is_in_order);
        }
        *left -= 1;
        let sender = Caller::from_number(varint::take(bytes)?)?;
        let mut ids = SenderIds {
            undated: take_count(bytes)?,
            ..SenderIds::default()
        };
        if self.has_imported {
            ids.imported = take_count(bytes)?;
            id_use.imported = id_use.imported.checked_add(ids.imported)?;
        }
        if let Some(first) = take_optional(bytes)? {
            ids.dated_random = Some(Timestamp(first)..=Timestamp(varint::take(bytes)?));
        }
        if id_use.marks.is_some() {
            ids.forgettable_since = take_optional(bytes)?.map(Timestamp);
            ids.spent.latest_date = take_optional(bytes)?.map(Timestamp);
            if let Some(first) = take_optional(bytes)? {
                ids.spent.far_dates = Some((Timestamp(first), Timestamp(varint::take(bytes)?)));
            }
            ids.spent.has_undated = BorshDeserialize::deserialize(bytes).ok()?;
        }
        id_use.total = id_use
            .total
            .checked_add(ids.undated.checked_add(ids.imported)?)?;
        id_use.dated_random = covering(id_use.dated_random.take(), ids.dated_random.clone());
        let is_in_order = self.last_sender.replace(sender) < Some(sender);
        *id_use.senders.get_or_default(sender.number()) = ids;
        self.check_flags(id_use).filter(|()| is_in_order)
    }

    /// Fails if the records have ended without the lines that the header announced, since a state has
    /// only one encoding.
    fn check_flags(&self, id_use: &IdUse) -> Option<()> {
        (!self.is_done() || self.has_imported == (id_use.imported > 0)).then_some(())
    }
}
