//! Charges an answer to the quota until it has left for the socket.
//!
//! HTTP/2 keeps an answer for as long as its caller leaves no room for it. Unmetered, one connection could
//! ask for a thousand of the largest, read none, and hold a gigabyte. An answer that has been made is never
//! refused: it is the caller's next calls that are, until it has read what it asked for.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};

use super::quota::{Charge, FREE_BYTES, MemoryQuota};

pub struct Download<B> {
    pub body: B,
    pub quota: Arc<MemoryQuota>,
}

/// The charge goes with the bytes, since HTTP/2 holds them for longer than it holds the body.
struct Unsent {
    bytes: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for Download<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let frame = Pin::new(&mut self.body).poll_frame(context);
        let charge = |bytes: Bytes| match bytes.len() {
            ..=FREE_BYTES => bytes,
            size => Bytes::from_owner(Unsent { bytes, _charge: self.quota.overdraw(size) }),
        };
        frame.map_ok(|frame| frame.map_data(charge))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
