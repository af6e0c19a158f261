//! Charges a call's body to the memory quota as it arrives.
//!
//! The RPC library gathers and decodes a whole request before any of our code sees it. Unmetered,
//! one connection could begin a thousand of the largest, finish none, and hold gigabytes. So
//! [`Upload`] follows the outline of the messages as they pass, charges for what the library will
//! make of them, and cuts short a body that is too dear.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use connectrpc::ConnectError;
use hyper::body::{Body, Frame, SizeHint};
use mendlog_ledger::MAX_ITEMS;
use mendlog_replica::{Overload, Rejection};
use parking_lot::Mutex;

use super::offload_thread::BULKY_BYTES;
use super::quota::{FREE_BYTES, Reservation};
use super::{CallerContext, MAX_MESSAGE, encode};

/// A bank's message is charged at a multiple of its size, since it is held in decoded form too.
/// Protobuf is the denser of the two encodings, and its unknown fields are kept.
const JSON_COST: usize = 2;
const PROTOBUF_COST: usize = 4;

/// What it takes to keep a chunk of a body, besides its bytes.
const CHUNK_OVERHEAD: usize = 64;

/// The library reads two messages of a stream ahead, and keeps a buffer that is large enough for a
/// third.
const MESSAGES_HELD: usize = 3;

/// Three bytes of JSON, `{},`, decode to a transfer of some 200. No valid request comes near these
/// counts.
const MAX_JSON_OBJECTS: usize = 2 * MAX_ITEMS;
const MAX_JSON_VALUES: usize = 20 * MAX_ITEMS;

/// Before each message of gRPC and of Connect's streams: a byte of flags, and the length in four.
const PREFIX: usize = 5;

/// What one body has been charged. It is given back when the last clone goes.
#[derive(Clone)]
pub struct BodyAccount(Arc<Mutex<Reading>>);

struct Reading {
    charge: Reservation,
    cost: usize,
    outline: Outline,
    /// With [`CHUNK_OVERHEAD`] for each chunk.
    arrived: usize,
    largest_chunk: usize,
    is_stream: bool,
    bulky: bool,
    failure: Option<ConnectError>,
}

/// Where the messages of a body begin and end, and how many values are in those that are JSON.
#[derive(Default)]
struct Outline {
    is_json: bool,
    prefix: Vec<u8>,
    /// What is left of the present message. A body without prefixes is one message that never ends.
    remaining: usize,
    message: Message,
    largest_message: usize,
}

#[derive(Default)]
struct Message {
    bytes: usize,
    objects: usize,
    values: usize,
    in_string: bool,
    escaped: bool,
}

/// A request's body on its way to the RPC library.
pub struct Upload<B> {
    body: B,
    meter: BodyAccount,
    is_bank: bool,
}

impl BodyAccount {
    /// For a call with this `content-type`.
    pub(super) fn new(caller_context: &CallerContext, content_type: &[u8]) -> Self {
        let is_json = content_type.windows(4).any(|word| word == b"json");
        let media_type = content_type.trim_ascii_start();
        let has_prefixes = media_type.starts_with(b"application/grpc")
            || media_type.starts_with(b"application/connect+");
        Self(Arc::new(Mutex::new(Reading {
            charge: caller_context.quota.overdraw(0),
            cost: match (caller_context.is_bank(), is_json) {
                (false, _) => 1,
                (true, true) => JSON_COST,
                (true, false) => PROTOBUF_COST,
            },
            outline: Outline {
                is_json,
                remaining: if has_prefixes { 0 } else { usize::MAX },
                ..Outline::default()
            },
            arrived: 0,
            largest_chunk: 0,
            is_stream: false,
            bulky: false,
            failure: None,
        })))
    }

    pub(super) fn watch<B>(&self, body: B, caller_context: &CallerContext) -> Upload<B> {
        Upload {
            body,
            meter: self.clone(),
            is_bank: caller_context.is_bank(),
        }
    }

    /// Why the body was cut short, if it was.
    pub fn failure(&self) -> Option<ConnectError> {
        self.0.lock().failure.clone()
    }

    pub fn is_bulky(&self) -> bool {
        self.0.lock().bulky
    }

    /// For a small call that will have a large answer.
    pub fn expect_bulk(&self) {
        self.0.lock().bulky = true;
    }

    /// For a call whose messages are let go one by one, so that only the last few are held.
    pub fn expect_stream(&self) {
        self.0.lock().is_stream = true;
    }

    /// True once, when so much has arrived that the call is bulky.
    fn turns_bulky(&self) -> bool {
        let mut reading = self.0.lock();
        reading.arrived > BULKY_BYTES && !std::mem::replace(&mut reading.bulky, true)
    }

    fn count(&self, chunk: &[u8]) -> io::Result<()> {
        let mut reading = self.0.lock();
        reading.count(chunk).map_err(|failure| {
            reading.failure = Some(failure);
            io::ErrorKind::OutOfMemory.into()
        })
    }
}

impl Reading {
    fn count(&mut self, chunk: &[u8]) -> Result<(), ConnectError> {
        self.outline.follow(chunk)?;
        if self.outline.largest_message > MAX_MESSAGE {
            self.charge.metrics().refused("message_too_large");
            let why = format!("a message may have {MAX_MESSAGE} bytes; send fewer items in each");
            return Err(ConnectError::resource_exhausted(why));
        }
        self.arrived += chunk.len() + CHUNK_OVERHEAD;
        self.largest_chunk = self.largest_chunk.max(chunk.len());
        let held = if self.is_stream {
            self.arrived
                .min(MESSAGES_HELD * self.outline.largest_message + self.largest_chunk)
        } else {
            self.arrived * self.cost
        };
        if held > FREE_BYTES.max(self.charge.bytes())
            && !self.charge.grow(held - self.charge.bytes())
        {
            return Err(encode::refusal(Rejection::Overloaded(Overload::Memory)));
        }
        Ok(())
    }
}

impl Outline {
    fn follow(&mut self, mut bytes: &[u8]) -> Result<(), ConnectError> {
        while !bytes.is_empty() {
            let wanted = if self.remaining == 0 {
                PREFIX - self.prefix.len()
            } else {
                self.remaining
            };
            let (part, rest) = bytes.split_at(wanted.min(bytes.len()));
            bytes = rest;
            if self.remaining == 0 {
                self.prefix.extend_from_slice(part);
                if let &[_, a, b, c, d] = &self.prefix[..] {
                    self.prefix.clear();
                    self.remaining = u32::from_be_bytes([a, b, c, d]) as usize;
                    self.message = Message::default();
                    // The library reserves room for the whole message at once.
                    self.largest_message = self.largest_message.max(self.remaining);
                }
                continue;
            }
            self.remaining -= part.len();
            self.message.bytes += part.len();
            self.largest_message = self.largest_message.max(self.message.bytes);
            if self.is_json {
                self.message.count_values(part)?;
            }
        }
        Ok(())
    }
}

impl Message {
    fn count_values(&mut self, json: &[u8]) -> Result<(), ConnectError> {
        for &byte in json {
            match byte {
                _ if self.escaped => self.escaped = false,
                b'"' => self.in_string = !self.in_string,
                b'\\' => self.escaped = self.in_string,
                // A struct can be written as an array, too.
                b'{' | b'[' if !self.in_string => self.objects += 1,
                b',' if !self.in_string => self.values += 1,
                _ => {}
            }
        }
        if self.objects > MAX_JSON_OBJECTS || self.values > MAX_JSON_VALUES {
            return Err(ConnectError::invalid_argument(format!(
                "a request may have at most {MAX_ITEMS} items"
            )));
        }
        Ok(())
    }
}

impl<B> Body for Upload<B>
where
    B: Body<Data = Bytes, Error: std::error::Error + Send + Sync + 'static> + Unpin,
{
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        if self.meter.turns_bulky() {
            // A call can change threads only while it is paused, and all of its body may be here
            // already.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(frame.map(|frame| {
            let chunk = frame
                .map_err(io::Error::other)?
                .into_data()
                .unwrap_or_default();
            self.meter.count(&chunk)?;
            // A chunk of one byte could otherwise keep a whole buffer of the connection alive.
            Ok(Frame::data(if self.is_bank {
                Bytes::copy_from_slice(&chunk)
            } else {
                chunk
            }))
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use connectrpc::ErrorCode;
    use futures::executor::block_on;
    use http_body_util::{BodyExt, Full};
    use mendlog_ledger::{BankId, Caller};

    use super::*;

    fn prefixed(message: &[u8]) -> Vec<u8> {
        [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat()
    }

    #[test]
    fn bodies_that_are_held_use_up_the_quota_until_they_are_let_go() {
        let caller_context = CallerContext::alone(Caller::Operator);
        let large = Bytes::from(vec![0; MAX_MESSAGE - CHUNK_OVERHEAD]);
        let upload = |body: Bytes| {
            let meter = BodyAccount::new(&caller_context, b"application/proto");
            let arrived = block_on(meter.watch(Full::new(body), &caller_context).collect()).is_ok();
            assert_eq!(meter.failure().is_some(), !arrived);
            arrived.then_some(meter)
        };

        let mut held: Vec<_> = (0..100).map_while(|_| upload(large.clone())).collect();
        assert_eq!(held.len(), 12);
        assert!(upload(large.slice(..2 * FREE_BYTES)).is_some());

        held.pop();
        assert!(upload(large).is_some());
    }

    #[test]
    fn a_stream_is_charged_for_its_largest_messages_and_not_for_its_length() {
        let caller_context = CallerContext::alone(Caller::Bank(BankId(1)));
        let meter = BodyAccount::new(&caller_context, b"application/connect+proto");
        meter.expect_stream();
        let message = prefixed(&vec![0; 1 << 20]);
        for chunk in (0..100).flat_map(|_| message.chunks(1000)) {
            meter.count(chunk).unwrap();
        }

        assert_eq!(caller_context.quota.used(), (3 << 20) + 1000);
    }

    #[test]
    fn json_is_cut_short_for_its_number_of_values_and_not_for_what_is_in_its_strings() {
        let outcome = |content_type: &str, body: &[u8]| {
            let meter = BodyAccount::new(
                &CallerContext::alone(Caller::Bank(BankId(1))),
                content_type.as_bytes(),
            );
            body.chunks(999)
                .try_for_each(|chunk| meter.count(chunk))
                .ok();
            meter.failure().map(|failure| failure.code)
        };
        let (bomb, invalid) = (
            "{},".repeat(100_000).into_bytes(),
            Some(ErrorCode::InvalidArgument),
        );
        let honest = r#"{"reference": "\"{,{,{,{,{,{,{,{,{,{,{,{,{,{,{,\\"},"#
            .repeat(MAX_ITEMS)
            .into_bytes();
        // Its length is a quotation mark.
        let decoy = prefixed(&[b' '; b'"' as usize]);

        assert_eq!(outcome("application/json", &bomb), invalid);
        assert_eq!(outcome("application/json", &honest), None);
        assert_eq!(
            outcome("application/grpc+json", &[decoy, prefixed(&bomb)].concat()),
            invalid
        );
        assert_eq!(
            outcome("application/grpc+json", &prefixed(&honest).repeat(3)),
            None
        );
    }
}
