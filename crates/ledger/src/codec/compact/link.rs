//! Packs entries' payloads for a link between sites, by leaving out what the link has carried before.
//!
//! A post repeats its hold's ID, accounts and amount, and a few accounts make most payments. The log
//! spells those out, so that each block can be read alone. A connection delivers everything in order,
//! so its two ends can keep the same [`History`], and refer to that instead.
//!
//! Unpacking gives back the very bytes that were packed, whatever they were. The receiver checks them
//! against their batch's hash, so a fault here can close a connection but never change an entry.

use std::hint::select_unpredictable;

use mendlog_base::memory::{Line, prefetch};
use mendlog_base::varint;

use super::*;
use crate::codec::{HOLD, POST};

/// How many holds a connection remembers. That is over two seconds' worth at a million entries a second.
const HOLDS: usize = 1 << 19;
/// How many accounts it remembers. Two bytes name one.
const ACCOUNTS: usize = 1 << 16;

/// How many transfers are split, and their places in the tables prefetched, before any is packed.
const LOOKAHEAD: usize = 16;

/// The first byte of a packed payload is a *code*. Those below this one stand for an earlier shape.
const NEW_SHAPE: u8 = 253;
/// A length and that many bytes come before a compact transfer, which has its own code.
const PREFIX: u8 = 254;
/// A length and the whole payload follow.
const VERBATIM: u8 = 255;

/// The flags that say how a transfer is packed. Its *shape* is these and its head.
const ACCOUNT_BY_SLOT: [u8; 2] = [1, 2];
const ACCOUNT_OF_HOLD: [u8; 2] = [4, 8];
const KNOWN_HOLD: u8 = 16;
/// The known hold is the one after the last that was referred to, so no number names it.
const NEXT_HOLD: u8 = 32;
const AMOUNT_OF_HOLD: u8 = 64;
/// The transfer has a reason or a reference, and a byte gives their length.
const HAS_REST: u8 = 128;

/// Up to eight bytes, as a little-endian number.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Field {
    word: u64,
    size: usize,
}

impl Field {
    #[inline(always)]
    fn take(fields: &mut Fields, size: usize) -> Self {
        let word = fields.peek() & u64::MAX.unbounded_shr(64 - 8 * size as u32);
        fields.skip(size);
        Self { word, size }
    }

    /// Takes a varint, if `is_present`. One of over eight bytes is cut short, which does no harm.
    #[inline(always)]
    fn take_number(fields: &mut Fields, is_present: bool) -> Self {
        match is_present {
            true => Self::take(fields, number_size(fields.peek())),
            false => Self::default(),
        }
    }
}

#[inline(always)]
fn number_size(word: u64) -> usize {
    (!word & 0x8080_8080_8080_8080 | 1 << 63).trailing_zeros() as usize / 8 + 1
}

/// The size of the `nth` account of a transfer with this head, given its first bytes.
#[inline(always)]
fn account_size(head: u8, nth: usize, word: u64) -> usize {
    let short_size = (usize::from(word as u8 & ACCOUNT_SIZE) + 1).max(2);
    let is_short = head & [SHORT_DEBIT, SHORT_CREDIT][nth] != 0;
    select_unpredictable(is_short, short_size, 8)
}

/// Takes the `nth` account, its slot or nothing, as `flags` says.
#[inline(always)]
fn take_account(head: u8, flags: u8, nth: usize, fields: &mut Fields) -> Field {
    let whole = account_size(head, nth, fields.peek());
    let size = select_unpredictable(flags & ACCOUNT_BY_SLOT[nth] != 0, 2, whole);
    Field::take(
        fields,
        size * usize::from(flags & ACCOUNT_OF_HOLD[nth] == 0),
    )
}

/// An ID's last eight bytes, and the two or eight before them.
type Id = [Field; 2];

/// A compact transfer's fields as they are written, between its head and its reason or reference.
#[derive(Clone, Copy)]
struct Parts {
    more: Field,
    time: Field,
    id: Id,
    accounts: [Field; 2],
    amount: Field,
    date: Field,
    /// The timeout, or the time of the hold's ID.
    detail: Field,
    hold: Id,
    /// The size of the first part of the hold's ID, even if that is left out.
    hold_size: usize,
}

impl Parts {
    /// Takes the fields that `flags` does not say are left out.
    #[inline(always)]
    fn take(head: u8, flags: u8, fields: &mut Fields) -> Self {
        let id_size = |is_timed| if is_timed { ID_TAIL - 8 } else { 8 };
        let more = Field::take(fields, usize::from(head & MORE_FLAGS != 0));
        let time = Field::take_number(fields, head & TIMED_ID != 0);
        let id = [
            Field::take(fields, id_size(time.size > 0)),
            Field::take(fields, 8),
        ];
        let accounts = [
            take_account(head, flags, 0, fields),
            take_account(head, flags, 1, fields),
        ];
        let amount = Field::take_number(fields, flags & AMOUNT_OF_HOLD == 0);
        let date = Field::take_number(fields, head & DATED != 0);
        let closes = head & KIND >= POST;
        let is_hold_timed = closes & (time.word & 1 == 1);
        let detail = Field::take_number(fields, (head & KIND == HOLD) | is_hold_timed);
        let hold_size = id_size(is_hold_timed);
        let hold = match closes && flags & KNOWN_HOLD == 0 {
            true => [Field::take(fields, hold_size), Field::take(fields, 8)],
            false => Id::default(),
        };
        Self {
            more,
            time,
            id,
            accounts,
            amount,
            date,
            detail,
            hold,
            hold_size,
        }
    }

    #[inline(always)]
    fn put(&self, out: &mut Output) {
        let Self {
            id, accounts, hold, ..
        } = self;
        let all = [
            self.more,
            self.time,
            id[0],
            id[1],
            accounts[0],
            accounts[1],
            self.amount,
            self.date,
            self.detail,
            hold[0],
            hold[1],
        ];
        for field in all {
            out.put(field.word.to_le_bytes(), field.size);
        }
    }
}

/// A hold's ID, accounts and amount, as words. Each word's size follows from its bytes and a post's head.
type Hold = [u64; 5];

/// What both ends of a connection remember of the payloads that it has carried.
struct History {
    /// Accounts' words, by their hash.
    accounts: Vec<u64>,
    /// A ring of the latest holds.
    holds: Vec<Hold>,
    /// Where in that ring the next hold goes.
    end: usize,
    /// The place after that of the last hold that was referred to.
    next: usize,
    /// The shapes, by their codes.
    shapes: Vec<[u8; 2]>,
}

impl Default for History {
    fn default() -> Self {
        Self {
            accounts: vec![0; ACCOUNTS],
            holds: Vec::with_capacity(HOLDS),
            end: 0,
            next: 0,
            shapes: Vec::new(),
        }
    }
}

impl History {
    /// Remembers a transfer's accounts, and the transfer itself if it is a hold.
    #[inline(always)]
    fn learn(&mut self, head: u8, parts: &Parts) {
        // A post's accounts were learned from its hold.
        if head & KIND < POST {
            for account in parts.accounts {
                self.accounts[slot_of(account)] = account.word;
            }
        }
        if head & KIND == HOLD {
            let ([start, end], [debit, credit]) = (parts.id, parts.accounts);
            // The ID is aligned at its end, so that its last ten bytes are the same whether it is timed or not.
            let start = start.word << (64 - 8 * start.size);
            let hold = [start, end.word, debit.word, credit.word, parts.amount.word];
            match self.holds.get_mut(self.end) {
                Some(oldest) => *oldest = hold,
                None => self.holds.push(hold),
            }
            self.end = (self.end + 1) % HOLDS;
            self.prefetch_after(self.end);
        }
    }

    /// Returns the hold at `place`, and expects the one after it to be referred to next.
    #[inline(always)]
    fn refer_to(&mut self, place: usize) -> Option<Hold> {
        self.next = (place + 1) % HOLDS;
        self.prefetch_after(place);
        self.holds.get(place).copied()
    }

    #[inline(always)]
    fn prefetch_after(&self, place: usize) {
        Line::of(self.holds.as_ptr().wrapping_add(place + 6)).fetch();
    }

    /// Gives a shape the next code, and returns that. When the codes run out, they all start again.
    fn add_shape(&mut self, shape: [u8; 2]) -> u8 {
        if self.shapes.len() == usize::from(NEW_SHAPE) {
            self.shapes.clear();
        }
        self.shapes.push(shape);
        (self.shapes.len() - 1) as u8
    }
}

/// The ID of a remembered hold, with `size` bytes before its last eight.
#[inline(always)]
fn id_of(hold: &Hold, size: usize) -> Id {
    let start = Field {
        word: hold[0] >> (64 - 8 * size),
        size,
    };
    [
        start,
        Field {
            word: hold[1],
            size: 8,
        },
    ]
}

/// An account's slot. Those that are no longer than a slot share one, so as to push out no others.
#[inline(always)]
fn slot_of(account: Field) -> usize {
    hash(account.word, ACCOUNTS) * usize::from(account.size > 2)
}

#[inline(always)]
fn hash(word: u64, slots: usize) -> usize {
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - slots.ilog2())) as usize
}

/// Where [`Packer::places`] has a hold with this ID, and the bits above its place that it has there.
/// Those spare most look-ups of an unknown hold a miss of the processor's cache.
#[inline(always)]
fn hint_for(id: Id) -> (usize, u32) {
    let bits = hash(id[1].word, 1 << 32);
    (bits >> (32 - HOLDS.ilog2()), (bits as u32) << HOLDS.ilog2())
}

/// The sending end of one connection.
pub struct Packer {
    history: History,
    /// Holds' places in the ring, by [`hint_for`] their IDs. Like `codes`, it gives only hints.
    places: Vec<u32>,
    /// Shapes' codes, by the shape as a number.
    codes: Vec<u8>,
    out: Output,
}

impl Default for Packer {
    fn default() -> Self {
        Self {
            history: History::default(),
            places: vec![0; HOLDS],
            codes: vec![0; 1 << 16],
            out: Output::default(),
        }
    }
}

impl Packer {
    /// Appends the packed forms of payloads. Each comes with how many of its last bytes are a compact
    /// transfer, or 0.
    #[inline(always)]
    pub fn pack<'a>(
        &mut self,
        mut payloads: impl Iterator<Item = (&'a [u8], usize)>,
        out: &mut Vec<u8>,
    ) {
        let mut ahead = Vec::with_capacity(LOOKAHEAD);
        loop {
            for (payload, compact_size) in payloads.by_ref().take(LOOKAHEAD) {
                let (prefix, transfer) = payload.split_at(payload.len() - compact_size);
                let transfer = split(transfer);
                if let Some((head, parts, _)) = &transfer {
                    let id = select_unpredictable(head & KIND >= POST, parts.hold, parts.id);
                    prefetch(&self.places[hint_for(id).0]);
                    for account in parts.accounts {
                        let slot = slot_of(account) * usize::from(head & KIND < POST);
                        prefetch(&self.history.accounts[slot]);
                    }
                }
                ahead.push((payload, prefix, transfer));
            }
            if ahead.is_empty() {
                return;
            }
            for (payload, prefix, transfer) in &ahead {
                match transfer {
                    Some((head, parts, rest)) => {
                        self.pack_transfer(prefix, *head, parts, rest, out)
                    }
                    None => put_bytes(VERBATIM, payload, out),
                }
            }
            ahead.clear();
        }
    }

    #[inline(always)]
    fn pack_transfer(
        &mut self,
        prefix: &[u8],
        head: u8,
        whole: &Parts,
        rest: &[u8],
        out: &mut Vec<u8>,
    ) {
        if !prefix.is_empty() {
            put_bytes(PREFIX, prefix, out);
        }
        let mut parts = *whole;
        let expected = self.history.next;
        let mut flags = u8::from(!rest.is_empty()) * HAS_REST;
        let mut distance = None;
        if let Some(place) = self.find_hold(head, &parts) {
            flags |= self.leave_out_hold(place, &mut parts);
            distance = (place != expected).then_some(self.history.end.wrapping_sub(place) % HOLDS);
            flags |= u8::from(distance.is_none()) * NEXT_HOLD;
        }
        for (account, flag) in parts.accounts.iter_mut().zip(ACCOUNT_BY_SLOT) {
            let slot = slot_of(*account);
            let is_known = (account.size > 2) & (self.history.accounts[slot] == account.word);
            let by_slot = Field {
                word: slot as u64,
                size: 2,
            };
            *account = select_unpredictable(is_known, by_slot, *account);
            flags |= u8::from(is_known) * flag;
        }
        if head & KIND == HOLD {
            let (hint, tag) = hint_for(parts.id);
            self.places[hint] = tag | self.history.end as u32;
        }
        self.history.learn(head, whole);

        self.out.length = 0;
        self.put_shape([head, flags]);
        if let Some(distance) = distance {
            self.out.put_number(distance as u64);
        }
        parts.put(&mut self.out);
        self.out
            .put([rest.len() as u8], usize::from(!rest.is_empty()));
        out.extend_from_slice(self.out.written());
        if !rest.is_empty() {
            out.extend_from_slice(rest);
        }
    }

    /// The place of the hold that a transfer closes, if it is remembered.
    #[inline(always)]
    fn find_hold(&self, head: u8, parts: &Parts) -> Option<usize> {
        if head & KIND < POST {
            return None;
        }
        let (hint, tag) = hint_for(parts.hold);
        // A bank usually closes its holds in order, so a hold whose hint is gone may be the next.
        let place = Some((self.places[hint] ^ tag) as usize).filter(|&it| it < HOLDS);
        let place = place.unwrap_or(self.history.next);
        let hold = self.history.holds.get(place)?;
        (id_of(hold, parts.hold_size) == parts.hold).then_some(place)
    }

    /// Empties the fields that a remembered hold gives, and returns the flags that say so.
    #[inline(always)]
    fn leave_out_hold(&mut self, place: usize, parts: &mut Parts) -> u8 {
        let [_, _, debit, credit, amount] = self.history.refer_to(place).expect("it was found");
        parts.hold = Id::default();
        let [first, second] = &mut parts.accounts;
        let mut flags = KNOWN_HOLD;
        for (field, word, flag) in [
            (first, debit, ACCOUNT_OF_HOLD[0]),
            (second, credit, ACCOUNT_OF_HOLD[1]),
            (&mut parts.amount, amount, AMOUNT_OF_HOLD),
        ] {
            let is_same = field.word == word;
            field.size *= usize::from(!is_same);
            flags |= u8::from(is_same) * flag;
        }
        flags
    }

    #[inline(always)]
    fn put_shape(&mut self, shape: [u8; 2]) {
        let code = &mut self.codes[usize::from(u16::from_le_bytes(shape))];
        if self.history.shapes.get(usize::from(*code)) == Some(&shape) {
            self.out.put([*code], 1);
        } else {
            *code = self.history.add_shape(shape);
            self.out.put([NEW_SHAPE, shape[0], shape[1]], 3);
        }
    }
}

/// A compact transfer's head, its fields, and its reason and reference.
#[inline(always)]
fn split(transfer: &[u8]) -> Option<(u8, Parts, &[u8])> {
    let fields = &mut Fields::new(transfer)?;
    let [head] = fields.array()?;
    let parts = Parts::take(head, 0, fields);
    let rest = fields.rest().filter(|it| it.len() <= u8::MAX.into())?;
    Some((head, parts, rest))
}

fn put_bytes(code: u8, bytes: &[u8], out: &mut Vec<u8>) {
    out.push(code);
    varint::put(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

fn take_bytes<'a>(fields: &mut Fields<'a>) -> Option<&'a [u8]> {
    let length = usize::try_from(fields.number()?).ok()?;
    let bytes = fields.rest()?.get(..length)?;
    fields.skip(length);
    Some(bytes)
}

/// The receiving end of one connection. After it has refused any bytes, it is of no more use.
#[derive(Default)]
pub struct Unpacker {
    history: History,
    out: Output,
}

impl Unpacker {
    /// Takes one packed payload from the front of `bytes`, of which at least eight must be left, and
    /// returns it in three pieces.
    #[inline(always)]
    pub fn unpack<'a, 'b: 'a>(&'a mut self, bytes: &mut &'b [u8]) -> Option<[&'a [u8]; 3]> {
        let fields = &mut Fields::new(bytes)?;
        let [mut code] = fields.array()?;
        let mut prefix: &[u8] = &[];
        if code >= PREFIX {
            prefix = take_bytes(fields)?;
            if code == VERBATIM {
                *bytes = fields.rest()?;
                return Some([prefix, &[], &[]]);
            }
            [code] = fields.array()?;
        }
        let history = &mut self.history;
        if code == NEW_SHAPE {
            code = history.add_shape(fields.array()?);
        }
        let [head, flags] = *history.shapes.get(usize::from(code))?;
        let mut place = history.next;
        if flags & (KNOWN_HOLD | NEXT_HOLD) == KNOWN_HOLD {
            place = history.end.wrapping_sub(fields.number()? as usize) % HOLDS;
        }
        let mut parts = Parts::take(head, flags, fields);
        for (nth, account) in parts.accounts.iter_mut().enumerate() {
            let is_known = flags & ACCOUNT_BY_SLOT[nth] != 0;
            let word = history.accounts[usize::from(account.word as u16 * u16::from(is_known))];
            let known = Field {
                word,
                size: account_size(head, nth, word),
            };
            *account = select_unpredictable(is_known, known, *account);
        }
        if flags & KNOWN_HOLD != 0 {
            let hold = history.refer_to(place)?;
            parts.hold = id_of(&hold, parts.hold_size);
            for (nth, account) in parts.accounts.iter_mut().enumerate() {
                let word = hold[2 + nth];
                let known = Field {
                    word,
                    size: account_size(head, nth, word),
                };
                *account = select_unpredictable(flags & ACCOUNT_OF_HOLD[nth] != 0, known, *account);
            }
            let known = Field {
                word: hold[4],
                size: number_size(hold[4]),
            };
            parts.amount = select_unpredictable(flags & AMOUNT_OF_HOLD != 0, known, parts.amount);
        }
        history.learn(head, &parts);
        let length = Field::take(fields, usize::from(flags & HAS_REST != 0)).word;
        let (rest, after) = fields.rest()?.split_at_checked(length as usize)?;
        *bytes = after;

        self.out.length = 0;
        self.out.put([head], 1);
        parts.put(&mut self.out);
        Some([prefix, self.out.written(), rest])
    }
}
