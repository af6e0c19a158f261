//! Charges a response body to the memory quota until it has been written to the socket, and counts
//! error responses.
//!
//! The HTTP library buffers a response for as long as the caller does not read it. Without a
//! charge, one connection could request a thousand large responses, read none, and hold a gigabyte.
//! A response that already exists is always charged, even beyond the quota. The caller's later
//! calls are then refused until it has read its responses.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use hyper::body::{Body, Frame, SizeHint};
use hyper::{HeaderMap, Response, StatusCode};

use super::connections::OpenCall;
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
    _call: OpenCall,
}

/// A chunk of a response, with its memory reservation. The reservation is stored with the chunk,
/// and not in the body, because the HTTP library keeps chunks after it has dropped the body.
#[derive(Default)]
pub struct Unsent {
    bytes: Bytes,
    _charge: Option<Reservation>,
}

impl<B> ChargedResponseBody<B> {
    /// Wraps the body of `response`, and counts the response if it is a client error.
    pub fn of(response: Response<B>, quota: Arc<MemoryQuota>, call: OpenCall) -> Response<Self> {
        let refusal = http_error(response.status()).or_else(|| grpc_error(response.headers()));
        if let Some(reason) = refusal {
            quota.metrics().refused(reason);
        }
        response.map(|body| Self {
            body,
            quota,
            is_counted: refusal.is_some(),
            _call: call,
        })
    }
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
        let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(context)?) else {
            return Poll::Ready(None);
        };
        if !self.is_counted
            && let Some(reason) = frame.trailers_ref().and_then(grpc_error)
        {
            self.quota.metrics().refused(reason);
        }
        let charge = |bytes: Bytes| Unsent {
            _charge: Some(self.quota.overdraw(bytes.len() + FRAME_OVERHEAD)),
            bytes,
        };
        Poll::Ready(Some(Ok(frame.map_data(charge))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
