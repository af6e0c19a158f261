//! Charges a response to the memory quota until it has been written to the socket, and counts error
//! responses.
//!
//! The HTTP library buffers a response for as long as the caller does not read it. Without a
//! charge, one connection could request a thousand large responses, read none, and hold a gigabyte.
//! A response that already exists is always charged, even beyond the quota. The caller's later
//! calls are then refused until it has read its responses.
//!
//! Headers and trailers are buffered too, and no flow control applies to them. gRPC sends an error's
//! text there, and the text may quote the request. So it is cut short, and charged as well.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderValue};
use hyper::{HeaderMap, Response, StatusCode};

use super::connections::OpenCall;
use crate::config::MAX_ERROR_TEXT;
use crate::quota::{MemoryQuota, Reservation};

/// The memory that HTTP/2 needs to queue a response frame, and to keep its stream after the call
/// has ended.
const FRAME_OVERHEAD: usize = 1 << 10;

/// A response body that charges each of its frames. The call counts as open until this is dropped.
pub(super) struct ChargedResponseBody<B> {
    body: B,
    quota: Arc<MemoryQuota>,
    /// Whether the response's headers have already been counted as a refusal. A gRPC error has its
    /// status in both the headers and the trailers, and must be counted once.
    is_counted: bool,
    /// Whether a frame of data has been charged. Its [`FRAME_OVERHEAD`] covers the usual headers
    /// and trailers.
    has_data: bool,
    call: OpenCall,
}

/// A chunk of a response, with its memory reservation. The reservation is stored with the chunk,
/// and not in the body, because the HTTP library keeps chunks after it has dropped the body.
#[derive(Default)]
pub struct Unsent {
    bytes: Bytes,
    _charge: Option<Reservation>,
}

impl<B: Body> ChargedResponseBody<B> {
    /// Wraps the body of `response`, and counts the response if it is a client error.
    pub fn of(
        mut response: Response<B>,
        quota: Arc<MemoryQuota>,
        mut call: OpenCall,
    ) -> Response<Self> {
        let refusal = http_error(response.status()).or_else(|| grpc_error(response.headers()));
        if let Some(reason) = refusal {
            quota.metrics().refused(reason);
            call.count_as_refused();
        }
        let is_alone = response.body().is_end_stream();
        bound_and_charge(response.headers_mut(), is_alone, &quota);
        response.map(|body| Self {
            has_data: false,
            body,
            quota,
            is_counted: refusal.is_some(),
            call,
        })
    }
}

/// Cuts the error's text in a response's headers or trailers short. Charges them to `quota` if they
/// have such a text, or if they end a response that has no data (`is_alone`).
fn bound_and_charge(headers: &mut HeaderMap, is_alone: bool, quota: &Arc<MemoryQuota>) {
    // The library repeats the code and the whole text here. mendlog's errors have no other details.
    headers.remove("grpc-status-details-bin");
    if let Some(text) = headers.get_mut("grpc-message") {
        *text = charged(shorten(text.as_bytes()), quota);
    } else if is_alone {
        let carriers = ["grpc-status", CONTENT_TYPE.as_str()];
        let value = match carriers
            .into_iter()
            .find(|&name| headers.contains_key(name))
        {
            Some(name) => headers.entry(name),
            None => headers.entry(CONTENT_LENGTH),
        }
        .or_insert(0.into());
        *value = charged(value.as_bytes().to_vec(), quota);
    }
}

/// Returns a header's value that holds a reservation, for itself and its frame, until the HTTP
/// library drops it. The library does not say when it has written a header.
fn charged(value: Vec<u8>, quota: &Arc<MemoryQuota>) -> HeaderValue {
    let bytes = Bytes::from_owner(Unsent::new(value.into(), quota));
    let mut value = HeaderValue::from_maybe_shared(bytes).expect("it was a header's value before");
    // Otherwise HPACK's table would keep the value, and its reservation, after it has been sent.
    value.set_sensitive(true);
    value
}

/// Copies percent-encoded text, and cuts it between two characters if it is too long.
fn shorten(text: &[u8]) -> Vec<u8> {
    const ELLIPSIS: &[u8] = b"...";
    if text.len() <= MAX_ERROR_TEXT {
        return text.to_vec();
    }
    let is_boundary = |&end: &usize| {
        let is_in_escape = text[end.saturating_sub(2)..end].contains(&b'%');
        let continues_character = matches!(text[end..], [b'%', b'8' | b'9' | b'A' | b'B', ..]);
        !is_in_escape && !continues_character
    };
    let end = (0..=MAX_ERROR_TEXT - ELLIPSIS.len()).rfind(is_boundary);
    [&text[..end.unwrap_or(0)], ELLIPSIS].concat()
}

/// Returns the refusal reason to count if the gRPC status in `headers` says that the call itself
/// was invalid. Other errors are counted by the code that raises them.
fn grpc_error(headers: &HeaderMap) -> Option<&'static str> {
    match headers.get("grpc-status")?.as_bytes() {
        b"3" => Some("invalid_argument"),
        b"5" => Some("not_found"),
        b"7" => Some("permission_denied"),
        b"12" => Some("unimplemented"),
        _ => None,
    }
}

/// Like [`grpc_error`], for the HTTP status codes of the Connect protocol.
fn http_error(status: StatusCode) -> Option<&'static str> {
    match status.as_u16() {
        400 => Some("invalid_argument"),
        404 => Some("not_found"),
        403 => Some("permission_denied"),
        405 | 415 | 501 => Some("unimplemented"),
        _ => None,
    }
}

impl Unsent {
    fn new(bytes: Bytes, quota: &Arc<MemoryQuota>) -> Self {
        Self {
            _charge: Some(quota.overdraw(bytes.len() + FRAME_OVERHEAD)),
            bytes,
        }
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Buf for Unsent {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for ChargedResponseBody<B> {
    type Data = Unsent;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Unsent>, B::Error>>> {
        let Some(mut frame) = ready!(Pin::new(&mut self.body).poll_frame(context)?) else {
            return Poll::Ready(None);
        };
        if !self.is_counted
            && let Some(reason) = frame.trailers_ref().and_then(grpc_error)
        {
            self.quota.metrics().refused(reason);
            self.call.count_as_refused();
        }
        match frame.trailers_mut() {
            Some(trailers) => bound_and_charge(trailers, !self.has_data, &self.quota),
            None => self.has_data = true,
        }
        let charge = |bytes| Unsent::new(bytes, &self.quota);
        Poll::Ready(Some(Ok(frame.map_data(charge))))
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
    use std::time::{Duration, Instant};

    use connectrpc::ConnectError;
    use futures::executor::block_on;
    use http_body_util::{BodyExt, Empty};
    use hyper::Request;
    use mendlog_ledger::{BankId, Caller};
    use percent_encoding::percent_decode;

    use super::super::CallerContext;
    use super::*;
    use crate::config::{BANK_CONTROL_FRAME_RATE, REFUSED_CALL_FRAMES};

    /// Returns the headers and trailers that the HTTP library would queue for `response`.
    fn queued<B>(response: Response<B>, bank: &CallerContext) -> Vec<HeaderMap>
    where
        B: Body<Data = Bytes, Error: std::fmt::Debug> + Unpin,
    {
        let (call, _) = OpenCall::begin(bank, &Request::new(()));
        let (head, body) = ChargedResponseBody::of(response, bank.quota.clone(), call).into_parts();
        let trailers = block_on(body.collect()).unwrap().trailers().cloned();
        [head.headers].into_iter().chain(trailers).collect()
    }

    #[test]
    fn an_errors_headers_are_short_and_are_charged_until_they_are_dropped() {
        let bank = CallerContext::alone(Caller::Bank(BankId(1)));
        let grpc = HeaderMap::from_iter([(CONTENT_TYPE, "application/grpc".parse().unwrap())]);
        for start in 0..12 {
            let text = "a".repeat(start) + &"%\u{1f4b7}".repeat(10_000);
            let error = ConnectError::invalid_argument(&text).into_http_response(&grpc);
            let queued = queued(error, &bank);

            let values = queued.iter().flat_map(HeaderMap::values);
            let bytes: usize = values.map(HeaderValue::len).sum();
            assert!(bytes < 3 * MAX_ERROR_TEXT, "{bytes} bytes");
            assert!(bank.quota.used() > bytes);
            for headers in &queued {
                let sent = percent_decode(headers["grpc-message"].as_bytes());
                let sent = sent.decode_utf8().unwrap();
                assert!(sent.len() > 100 && text.starts_with(sent.strip_suffix("...").unwrap()));
            }
            drop(queued);
            assert_eq!(bank.quota.used(), 0);
        }
    }

    #[test]
    fn a_bank_whose_calls_keep_failing_is_read_more_slowly() {
        let grpc = HeaderMap::from_iter([(CONTENT_TYPE, "application/grpc".parse().unwrap())]);
        // The allowance does not refill before this time, however slowly the test runs.
        let later = Instant::now() + Duration::from_secs(3600);
        for protocol in [grpc, HeaderMap::new()] {
            let bank = CallerContext::alone(Caller::Bank(BankId(1)));
            let is_paused = || bank.limits.spend_control_frames(0, later).is_some();
            let calls = BANK_CONTROL_FRAME_RATE.burst / u64::from(REFUSED_CALL_FRAMES);
            for _ in 0..=calls {
                assert!(!is_paused());
                queued(Response::new(Empty::new()), &bank);
                let error = ConnectError::unimplemented("no such method");
                queued(error.into_http_response(&protocol), &bank);
            }
            assert!(is_paused());
        }
    }

    #[test]
    fn an_answer_with_no_body_is_charged() {
        let bank = CallerContext::alone(Caller::Bank(BankId(1)));
        let _queued = queued(Response::new(Empty::new()), &bank);
        assert!(bank.quota.used() >= FRAME_OVERHEAD);
    }
}
