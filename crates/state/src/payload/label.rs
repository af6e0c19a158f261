//! Labels, which say what request an entry belongs to.

use mendlog_base::varint;
use mendlog_ledger::{Caller, ClientId, RequestId};

/// The tags of an entry that begins with a short label, which a compact transfer follows. They are
/// this one with any of the two flags below.
const SHORT_LABEL: u8 = 12;
/// The request has one item, so the index and the count are left out.
const ONLY_ITEM: u8 = 1;
/// The caller and the client ID are replaced by the offset of an earlier mention in the block.
const KNOWN_CLIENT: u8 = 2;

/// Whether a short label follows this tag.
#[inline]
pub(super) const fn is_short(tag: u8) -> bool {
    tag & !(ONLY_ITEM | KNOWN_CLIENT) == SHORT_LABEL
}

/// Whether the short label with this tag begins with its caller and client ID.
pub(super) const fn spells_out_client(tag: u8) -> bool {
    tag & KNOWN_CLIENT == 0
}

/// Identifies an entry as item `index` of a request that has `count` items.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    pub request: RequestId,
    pub index: u16,
    pub count: u16,
}

impl Label {
    /// Appends the long form.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        self.put_client(out);
        for number in [self.request.number, self.index.into(), self.count.into()] {
            varint::put(out, number);
        }
    }

    /// Appends a tag and the short form. `hint` is an offset in `earlier`, the block's body so far,
    /// at which the client may be named, or 0.
    pub(super) fn encode_short(&self, hint: u16, earlier: &[u8], out: &mut Vec<u8>) {
        let tag = SHORT_LABEL | if self.count == 1 { ONLY_ITEM } else { 0 };
        let client = (self.request.caller, self.request.client);
        if hint != 0 && client_at(earlier, hint) == Some(client) {
            out.push(tag | KNOWN_CLIENT);
            out.extend_from_slice(&hint.to_le_bytes());
        } else {
            out.push(tag);
            self.put_client(out);
        }
        varint::put(out, self.request.number);
        if self.count > 1 {
            varint::put(out, self.index.into());
            varint::put(out, self.count.into());
        }
    }

    fn put_client(&self, out: &mut Vec<u8>) {
        varint::put(out, self.request.caller.number());
        out.extend_from_slice(&self.request.client.0.to_be_bytes());
    }

    /// Decodes the long form from the front of `bytes`.
    pub(super) fn take(bytes: &mut &[u8]) -> Option<Self> {
        // It is the short form with nothing left out.
        Self::take_short(SHORT_LABEL, bytes, &[])
    }

    /// Decodes the short form that follows `tag` from the front of `bytes`. `earlier` is the block's
    /// body before the entry.
    pub(super) fn take_short(tag: u8, bytes: &mut &[u8], earlier: &[u8]) -> Option<Self> {
        let (caller, client) = if spells_out_client(tag) {
            take_client(bytes)?
        } else {
            let offset = u16::from_le_bytes(bytes.split_off(..2)?.try_into().ok()?);
            client_at(earlier, offset)?
        };
        let request = RequestId {
            caller,
            client,
            number: varint::take(bytes)?,
        };
        let mut index = 0;
        let mut count = 1;
        if tag & ONLY_ITEM == 0 {
            index = varint::take(bytes)?.try_into().ok()?;
            count = varint::take(bytes)?.try_into().ok()?;
        }
        (index < count).then_some(Self {
            request,
            index,
            count,
        })
    }

    /// Returns the label of the request's next item, if it has one.
    pub fn next(self) -> Option<Self> {
        (self.index + 1 < self.count).then_some(Self {
            index: self.index + 1,
            ..self
        })
    }
}

fn client_at(earlier: &[u8], offset: u16) -> Option<(Caller, ClientId)> {
    take_client(&mut earlier.get(offset.into()..)?)
}

fn take_client(bytes: &mut &[u8]) -> Option<(Caller, ClientId)> {
    let caller = Caller::from_number(varint::take(bytes)?)?;
    let client = u128::from_be_bytes(bytes.split_off(..16)?.try_into().ok()?);
    Some((caller, ClientId(client)))
}
