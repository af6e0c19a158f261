//! Encodes a page of a feed as the API's `ReadLogResponse`.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{ClientId, RequestId};

use crate::Entry;
use crate::plain_entry::{EntrySink, FlatTransfer, PlainEntry};
use crate::protobuf::{ENTRY_ROOM, IdForm, Message, PLAIN_ENTRY_ROOM, TransferForm};

/// A longer step between two dates would save no bytes.
const MAX_DATE_STEP: u64 = 1 << 47;

/// Writes one page, an entry at a time.
pub struct PageEncoder<'a> {
    /// The page so far, and then room to write in.
    buffer: &'a mut Vec<u8>,
    length: usize,
    heading: HeadingEncoder,
}

/// Writes the fields that come before an entry's outcome.
struct HeadingEncoder {
    ids: IdForm,
    /// In a compact page, the last entry's position and time, and the last client that was named.
    previous: Option<(Position, Timestamp)>,
    client: ClientId,
    /// In a compact page, the last date of a transfer. It is 0 if there has been none.
    date: u64,
}

impl HeadingEncoder {
    #[inline(always)]
    fn write(
        &mut self,
        message: &mut Message,
        position: Position,
        time: Timestamp,
        request: Option<&RequestId>,
    ) {
        let is_compact = self.ids == IdForm::Bytes;
        match self.previous {
            Some((last, last_time)) if last < position && last_time <= time => {
                message.number(13, position - last);
                message.number(14, time.0 - last_time.0);
            }
            _ => {
                message.number(1, position.0);
                message.number(2, time.0);
            }
        }
        self.previous = is_compact.then_some((position, time));
        // The client ID is nil if it was redacted because another bank sent the entry.
        if let Some(request) = request.filter(|it| it.client.0 != 0) {
            if !is_compact || request.client != self.client {
                message.id(self.ids, [3, 12], request.client.0);
            }
            self.client = request.client;
            message.number(4, request.number);
        }
    }

    /// Writes a transfer's date as a step, if that is shorter. `date` is 0 for none. Returns how the
    /// transfer itself must then be written.
    #[inline(always)]
    fn write_date(&mut self, message: &mut Message, date: u64, is_named: bool) -> TransferForm {
        let mut form = TransferForm {
            ids: self.ids,
            writes_date: true,
        };
        if self.ids == IdForm::Bytes && date != 0 {
            let last = std::mem::replace(&mut self.date, date);
            form.writes_date = last == 0 || date.abs_diff(last) >= MAX_DATE_STEP;
            if !form.writes_date && (date != last || !is_named) {
                message.signed(19, date.wrapping_sub(last) as i64);
            }
        }
        form
    }
}

impl<'a> PageEncoder<'a> {
    /// Begins a page in `buffer`, which is best used again for other pages. `is_compact` is `ReadLogRequest`'s `compact`.
    pub fn new(buffer: &'a mut Vec<u8>, is_compact: bool) -> Self {
        Self {
            buffer,
            length: 0,
            heading: HeadingEncoder {
                ids: if is_compact {
                    IdForm::Bytes
                } else {
                    IdForm::Text
                },
                previous: None,
                client: ClientId(0),
                date: 0,
            },
        }
    }

    /// Appends an entry, which must have been redacted for its reader.
    pub fn push(&mut self, entry: &Entry) {
        let mut message = Message::new(room(self.buffer, self.length, ENTRY_ROOM));
        message.nested(1, |m| {
            self.heading.write(
                m,
                entry.position,
                entry.shown_time(),
                entry.request.as_ref(),
            );
            let outcome = entry.result.as_ref().map(|result| result.1);
            let transfer = entry.result.as_ref().and_then(|it| it.0.as_transfer());
            let date = transfer.and_then(|it| it.created_at).map_or(0, |it| it.0);
            let is_named = transfer.is_some_and(|it| it.named_by_date);
            let form = self.heading.write_date(m, date, is_named);
            m.body(entry, outcome, entry.attachment(), form);
            m.number(11, entry.annex.omitted() as u64);
        });
        self.length += message.length();
    }

    /// Ends the page, and returns its bytes.
    pub fn finish(self, through: Position, incarnation: u64) -> &'a [u8] {
        let mut message = Message::new(room(self.buffer, self.length, 32));
        message.number(2, through.0);
        message.number(3, incarnation);
        let length = self.length + message.length();
        &self.buffer[..length]
    }
}

impl EntrySink for PageEncoder<'_> {
    #[inline(always)]
    fn plain(&mut self, entry: PlainEntry) {
        let mut message = Message::new(room(self.buffer, self.length, PLAIN_ENTRY_ROOM));
        let start = message.begin_nested(1);
        let request = entry.request.as_ref();
        (self.heading).write(&mut message, entry.position, entry.time, request);
        let is_named = entry.transfer.has(FlatTransfer::NAMED_BY_DATE);
        let form = (self.heading).write_date(&mut message, entry.transfer.created_at, is_named);
        message.plain_body(&entry, entry.outcome, form);
        message.end_nested(start);
        self.length += message.length();
    }

    fn other(&mut self, entry: Entry) {
        self.push(&entry);
    }
}

/// Returns at least `room` bytes of `buffer`, from `start`.
#[inline(always)]
fn room(buffer: &mut Vec<u8>, start: usize, room: usize) -> &mut [u8] {
    if buffer.len() < start + room {
        buffer.resize(start + start / 2 + room, 0);
    }
    &mut buffer[start..]
}
