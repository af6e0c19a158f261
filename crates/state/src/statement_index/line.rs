//! The bytes of one line of the statement index: a whole transfer, filed under one of its accounts.

use mendlog_base::{Position, Timestamp, varint};
use mendlog_ledger::{
    AccountId, Author, Caller, ClientId, Link, Operation, Outcome, PackedLink, RequestId,
};

use crate::Entry;
use crate::payload::Payload;

/// What lines are sorted by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LineKey {
    pub account: u64,
    /// The transfer's position and the account's side, as a [`PackedLink`].
    pub link: u64,
}

impl LineKey {
    /// The key of the account's line at `link`.
    pub fn new(account: AccountId, link: Link) -> Self {
        Self {
            account: account.0,
            link: PackedLink::of(Some(link)).0,
        }
    }
}

/// A line whose entry is still encoded.
#[derive(Clone, Copy)]
pub(super) struct Line<'a> {
    pub key: LineKey,
    /// The account's previous transfer, as a [`PackedLink`].
    pub previous: u64,
    /// The bytes that [`encode_entry`] made.
    pub entry: &'a [u8],
}

impl<'a> Line<'a> {
    /// Appends the line's bytes.
    pub fn encode(&self, out: &mut Vec<u8>) {
        varint::put(out, self.key.account);
        varint::put(out, self.key.link);
        varint::put(out, self.key.link.wrapping_sub(self.previous));
        varint::put(out, self.entry.len() as u64);
        out.extend_from_slice(self.entry);
    }

    /// Takes one line off the front of `bytes`.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let account = varint::take(bytes)?;
        let link = varint::take(bytes)?;
        let distance = varint::take(bytes)?;
        let length = varint::take(bytes)? as usize;
        Some(Self {
            key: LineKey { account, link },
            previous: link.wrapping_sub(distance),
            entry: bytes.split_off(..length)?,
        })
    }

    /// The account's previous transfer.
    pub fn previous(&self) -> Option<Link> {
        PackedLink(self.previous).unpack()
    }

    /// Decodes the entry.
    pub fn entry(&self) -> Option<Entry> {
        decode_entry(PackedLink(self.key.link).position(), self.entry)
    }
}

/// Appends the bytes of an accepted entry, and returns the entry. Appends nothing and returns `None`
/// if the bytes would not give all of the entry back. Such an entry is left to the log.
pub(super) fn encode_entry(payload: &Payload, out: &mut Vec<u8>) -> Option<Entry> {
    let start = out.len();
    out.extend_from_slice(&payload.time.0.to_le_bytes());
    let request = payload.label.map(|label| label.request);
    varint::put(out, request.map_or(0, |it| it.caller.number() + 1));
    if let Some(request) = request {
        out.extend_from_slice(&request.client.0.to_le_bytes());
        varint::put(out, request.number);
    }
    if is_operators(request) {
        out.push(payload.author.len() as u8);
        out.extend_from_slice(payload.author);
    }
    payload.put_long_form(out);

    let mut entry = Entry::new(payload, Some(Outcome::Accepted));
    let is_sweep = entry.swept_amount().is_some();
    let entry = Some(entry);
    if is_sweep || decode_entry(payload.position, &out[start..]) != entry {
        out.truncate(start);
        return None;
    }
    entry
}

fn is_operators(request: Option<RequestId>) -> bool {
    request.is_some_and(|it| it.caller == Caller::Operator)
}

fn decode_entry(position: Position, mut bytes: &[u8]) -> Option<Entry> {
    let time = Timestamp(u64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?));
    let request = match varint::take(&mut bytes)?.checked_sub(1) {
        None => None,
        Some(caller) => Some(RequestId {
            caller: Caller::from_number(caller)?,
            client: ClientId(u128::from_le_bytes(bytes.split_off(..16)?.try_into().ok()?)),
            number: varint::take(&mut bytes)?,
        }),
    };
    let mut author = None;
    if is_operators(request) {
        let length = usize::from(*bytes.split_off_first()?);
        author = Author::decode(bytes.split_off(..length)?).map(Box::new);
    }
    Some(Entry {
        position,
        time,
        request,
        result: Some((Operation::decode(bytes)?, Outcome::Accepted)),
        author,
        annex: Default::default(),
    })
}
