//! Charges a request body to the memory quota as it arrives.
//!
//! The RPC library buffers and decodes a whole request before our handlers see it. Without a
//! charge, one connection could start a thousand large requests, finish none, and hold gigabytes.
//! So [`ChargedRequestBody`] tracks message boundaries as the bytes pass, charges for their decoded
//! size, and fails a body that exceeds the quota or a size limit.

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

use super::{CallerContext, encode};
use crate::config::{
    FREE_BYTES, MAX_JSON_OBJECTS, MAX_JSON_STRING, MAX_JSON_VALUES, MAX_MESSAGE, OFFLOAD_BYTES,
};
use crate::quota::Reservation;

/// A bank's JSON request is charged at this multiple of its size, because it is also held in
/// decoded form.
const JSON_COST: usize = 2;
/// A bank's protobuf request is charged at this multiple of its size. It is higher than
/// [`JSON_COST`], because protobuf is denser and its unknown fields are kept.
const PROTOBUF_COST: usize = 4;

/// The bytes of bookkeeping that are charged for each chunk of a request body, in addition to the
/// chunk's own length.
const CHUNK_OVERHEAD: usize = 64;

/// How many messages of a stream the RPC library holds in memory: it reads two messages ahead, and
/// keeps a buffer large enough for a third.
const MESSAGES_HELD: usize = 3;

/// The length of the message prefix in gRPC and in Connect's streams: a flags byte and a four-byte
/// length.
const PREFIX: usize = 5;

/// The memory charged for one request body. It is released when the last clone is dropped.
#[derive(Clone)]
pub struct BodyAccount(Arc<Mutex<BodyState>>);

struct BodyState {
    charge: Reservation,
    cost: usize,
    scanner: MessageScanner,
    /// The bytes that have arrived, plus [`CHUNK_OVERHEAD`] for each chunk.
    arrived: usize,
    largest_chunk: usize,
    is_stream: bool,
    large: bool,
    failure: Option<ConnectError>,
    /// See [`BodyAccount::keep_answer`].
    answer: Option<Reservation>,
}

/// Tracks the message boundaries in a body, and counts the values in JSON messages.
#[derive(Default)]
struct MessageScanner {
    is_json: bool,
    prefix: Vec<u8>,
    /// The bytes left of the current message. A body without prefixes is treated as one endless
    /// message.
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
    /// The length so far of the string that is being read, or 0.
    string_bytes: usize,
    has_long_string: bool,
    escaped: bool,
}

/// A request body that is charged to a [`BodyAccount`] as the RPC library reads it.
pub struct ChargedRequestBody<B> {
    body: B,
    account: BodyAccount,
    is_limited: bool,
}

impl BodyAccount {
    /// An empty account for a call with this `content-type`.
    pub(super) fn new(caller_context: &CallerContext, content_type: &[u8]) -> Self {
        let is_json = content_type.windows(4).any(|word| word == b"json");
        let media_type = content_type.trim_ascii_start();
        let has_prefixes = media_type.starts_with(b"application/grpc")
            || media_type.starts_with(b"application/connect+");
        Self(Arc::new(Mutex::new(BodyState {
            charge: caller_context.quota.overdraw(0),
            cost: match (caller_context.is_limited(), is_json) {
                (false, _) => 1,
                (true, true) => JSON_COST,
                (true, false) => PROTOBUF_COST,
            },
            scanner: MessageScanner {
                is_json,
                remaining: if has_prefixes { 0 } else { usize::MAX },
                ..MessageScanner::default()
            },
            arrived: 0,
            largest_chunk: 0,
            is_stream: false,
            large: false,
            failure: None,
            answer: None,
        })))
    }

    /// Wraps `body`, so that reading it charges this account.
    pub(super) fn watch<B>(
        &self,
        body: B,
        caller_context: &CallerContext,
    ) -> ChargedRequestBody<B> {
        ChargedRequestBody {
            body,
            account: self.clone(),
            is_limited: caller_context.is_limited(),
        }
    }

    /// The error that made reading the body stop, such as an exceeded quota. `None` if there was no
    /// such error.
    pub fn failure(&self) -> Option<ConnectError> {
        self.0.lock().failure.clone()
    }

    /// Whether the request or its response is large enough that the call should move to the offload
    /// thread.
    pub fn is_large(&self) -> bool {
        self.0.lock().large
    }

    /// Records that the call's response will be large, so that the call moves to the offload thread
    /// even if its request is small.
    pub fn expect_large_response(&self) {
        self.0.lock().large = true;
    }

    /// Keeps the memory of the call's answer charged until its response is handed to HTTP, which charges
    /// it again. A response that the offload thread has encoded may wait long for its client thread.
    pub fn keep_answer(&self, charge: Reservation) {
        self.0.lock().answer = Some(charge);
    }

    /// Marks a streaming call. Its messages are freed one by one, so only the last few are charged.
    pub fn expect_stream(&self) {
        self.0.lock().is_stream = true;
    }

    /// Marks the call as large if enough of its body has arrived. Returns true only the first time.
    fn mark_if_large(&self) -> bool {
        let mut state = self.0.lock();
        let has_become_large = !state.large && state.arrived > OFFLOAD_BYTES;
        state.large |= has_become_large;
        has_become_large
    }

    fn count(&self, chunk: &[u8]) -> io::Result<()> {
        self.check(|state| state.count(chunk))
    }

    /// Checks the last message, now that the body has ended.
    fn end(&self) -> io::Result<()> {
        self.check(|state| state.scanner.message.check_whole())
    }

    fn check(
        &self,
        check: impl FnOnce(&mut BodyState) -> Result<(), ConnectError>,
    ) -> io::Result<()> {
        let mut state = self.0.lock();
        check(&mut state).map_err(|failure| {
            state.failure = Some(failure);
            io::ErrorKind::OutOfMemory.into()
        })
    }
}

impl BodyState {
    fn count(&mut self, chunk: &[u8]) -> Result<(), ConnectError> {
        self.scanner.follow(chunk)?;
        if self.scanner.largest_message > MAX_MESSAGE {
            self.charge.metrics().refused("message_too_large");
            let why = format!("a message may have {MAX_MESSAGE} bytes; send fewer items in each");
            return Err(ConnectError::invalid_argument(why));
        }
        self.arrived += chunk.len() + CHUNK_OVERHEAD;
        self.largest_chunk = self.largest_chunk.max(chunk.len());
        let held = if self.is_stream {
            self.arrived
                .min(MESSAGES_HELD * self.scanner.largest_message + self.largest_chunk)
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

impl MessageScanner {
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
                    // Count the announced length, because the library allocates room for the whole
                    // message at once.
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
            if self.remaining == 0 {
                self.message.check_whole()?;
            }
        }
        Ok(())
    }
}

impl Message {
    /// Checks a message that has arrived in full, before the library parses it. A long string is
    /// refused only now, because a message that is too large must be told so instead.
    fn check_whole(&self) -> Result<(), ConnectError> {
        if self.has_long_string && self.bytes <= MAX_MESSAGE {
            return Err(ConnectError::invalid_argument(format!(
                "a string in a request must have under {MAX_JSON_STRING} bytes"
            )));
        }
        Ok(())
    }

    fn count_values(&mut self, json: &[u8]) -> Result<(), ConnectError> {
        for &byte in json {
            self.string_bytes = if self.in_string {
                self.string_bytes + 1
            } else {
                0
            };
            self.has_long_string |= self.string_bytes > MAX_JSON_STRING;
            if self.has_long_string {
                // The message will be refused, so spend no more time on it.
                break;
            }
            match byte {
                _ if self.escaped => self.escaped = false,
                b'"' => self.in_string = !self.in_string,
                b'\\' => self.escaped = self.in_string,
                // Count arrays too, because the JSON decoder accepts a struct written as an array.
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

impl<B> Body for ChargedRequestBody<B>
where
    B: Body<Data = Bytes, Error: std::error::Error + Send + Sync + 'static> + Unpin,
{
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        if self.account.mark_if_large() {
            // Yield once, so that the call can move to the offload thread. A call can move only
            // while it is pending, and it would never be pending if its whole body had already
            // arrived.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if frame.is_none() {
            self.account.end()?;
        }
        Poll::Ready(frame.map(|frame| {
            let chunk = frame
                .map_err(io::Error::other)?
                .into_data()
                .unwrap_or_default();
            self.account.count(&chunk)?;
            if self.body.is_end_stream() {
                self.account.end()?;
            }
            // Copy a bank's chunk. Otherwise a one-byte chunk could keep a whole read buffer
            // allocated.
            Ok(Frame::data(if self.is_limited {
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
    fn bodies_that_are_held_use_up_the_quota_until_they_are_dropped() {
        let caller_context = CallerContext::alone(Caller::Operator);
        let large = Bytes::from(vec![0; MAX_MESSAGE - CHUNK_OVERHEAD]);
        let upload = |body: Bytes| {
            let account = BodyAccount::new(&caller_context, b"application/proto");
            let arrived =
                block_on(account.watch(Full::new(body), &caller_context).collect()).is_ok();
            assert_eq!(account.failure().is_some(), !arrived);
            arrived.then_some(account)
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
        let account = BodyAccount::new(&caller_context, b"application/connect+proto");
        account.expect_stream();
        let message = prefixed(&vec![0; 1 << 20]);
        for chunk in (0..100).flat_map(|_| message.chunks(1000)) {
            account.count(chunk).unwrap();
        }

        assert_eq!(caller_context.quota.used(), (3 << 20) + 1000);
    }

    #[test]
    fn json_is_cut_short_for_its_number_of_values_and_not_for_what_is_in_its_strings() {
        let outcome = |content_type: &str, body: &[u8]| {
            let account = BodyAccount::new(
                &CallerContext::alone(Caller::Bank(BankId(1))),
                content_type.as_bytes(),
            );
            body.chunks(999)
                .try_for_each(|chunk| account.count(chunk))
                .ok();
            account.failure().map(|failure| failure.code)
        };
        let bomb = "{},".repeat(100_000).into_bytes();
        let invalid = Some(ErrorCode::InvalidArgument);
        let honest = r#"{"reference": "\"{,{,{,{,{,{,{,{,{,{,{,{,{,{,{,\\"},"#
            .repeat(MAX_ITEMS)
            .into_bytes();
        // Build a message whose length prefix contains the byte for a quotation mark. The scanner
        // must not mistake that byte for the start of a JSON string.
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
