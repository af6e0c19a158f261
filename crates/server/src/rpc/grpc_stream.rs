//! A fast path for `StreamTransfers` over plain gRPC, which does its own message framing instead of
//! using the RPC library.
//!
//! The library passes a stream's messages between tasks one at a time, so each message waits for
//! every other connection on the thread. On a busy thread, this waiting caps the busiest bank's
//! throughput and causes most of the tail latency (`journal/rpc.md`). This module instead handles
//! all the messages that have arrived in one step. Other protocols and encodings go through the
//! library, and use the same [`TransferStream`].

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use buffa::{DecodeOptions, Message};
use bytes::{BufMut, Bytes, BytesMut};
use connectrpc::ConnectError;
use futures::future::RemoteHandle;
use futures::{Stream, StreamExt};
use hyper::body::{Body, Frame};
use hyper::header::{CONTENT_TYPE, HeaderMap, HeaderValue};
use hyper::{Method, Version};
use mendlog_api as api;
use mendlog_replica::{Overload, Rejection};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};

use super::dispatch::Dispatcher;
use super::frames::PINNED_BUFFER_BYTES;
use super::offload_thread::OffloadThread;
use super::pipeline::TransferStream;
use super::{CallerContext, decode, encode, quick_decode};
use crate::config::{FREE_BYTES, MAX_DECODED_BYTES, MAX_MESSAGE, STREAM_OFFLOAD_BYTES};
use crate::quota::Reservation;

const PATH: &str = "/mendlog.v1.LedgerService/StreamTransfers";

/// The length of gRPC's message prefix: a compression flag byte and a four-byte length.
const PREFIX: usize = 5;

/// Responses are collected in a buffer of this size, which is sent as one frame when it is full or
/// no more are ready.
const ANSWER_BYTES: usize = 4096;

/// The ASCII characters that gRPC percent-encodes in an error message. All non-ASCII characters are
/// encoded too.
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

/// Whether `request` is an uncompressed `StreamTransfers` call in gRPC with protobuf, which this
/// fast path can serve.
pub fn can_serve<B>(request: &hyper::Request<B>) -> bool {
    let header = |name| request.headers().get(name).map(HeaderValue::as_bytes);
    request.uri().path() == PATH
        && (request.method(), request.version()) == (&Method::POST, Version::HTTP_2)
        && matches!(
            header("content-type"),
            Some(b"application/grpc" | b"application/grpc+proto")
        )
        && matches!(header("grpc-encoding"), None | Some(b"identity"))
}

/// Serves a `StreamTransfers` call with this request body.
pub(super) fn serve<B: Body<Data = Bytes> + Unpin>(
    dispatcher: Arc<Dispatcher>,
    offload_thread: OffloadThread,
    caller_context: CallerContext,
    body: B,
) -> hyper::Response<Answers<B>> {
    let pipeline = TransferStream::new(
        dispatcher,
        caller_context.clone(),
        Requests::new(body, caller_context, offload_thread),
    );
    let mut response = hyper::Response::new(Answers {
        pipeline,
        buffer: BytesMut::new(),
        end: End::NotYet,
    });
    response
        .headers_mut()
        .insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    response
}

/// Splits a request body into gRPC messages, and decodes them.
struct Requests<B> {
    body: B,
    caller_context: CallerContext,
    /// The unconsumed part of the last frame.
    frame: Bytes,
    /// The start of a message that spans several frames.
    gathered: Vec<u8>,
    charge: Option<Reservation>,
    /// The reservation for the connection's read buffer, which `frame` keeps allocated until it is
    /// consumed.
    frame_charge: Reservation,
    offload_thread: OffloadThread,
    /// The pending result for a large message that the offload thread is decoding. Later messages
    /// wait for this result, so that requests stay in order.
    decoding: Option<RemoteHandle<Result<decode::Transfers, ConnectError>>>,
}

impl<B> Requests<B> {
    fn new(body: B, caller_context: CallerContext, offload_thread: OffloadThread) -> Self {
        Self {
            body,
            frame_charge: caller_context.quota.unread(),
            caller_context,
            frame: Bytes::new(),
            gathered: Vec::new(),
            charge: None,
            offload_thread,
            decoding: None,
        }
    }

    /// Takes the next message, with its prefix. `None` if the current frame ends before the message
    /// does.
    fn take_message(&mut self) -> Result<Option<Bytes>, ConnectError> {
        if self.gathered.is_empty()
            && let Some(size) = self
                .size_of_message(&self.frame)?
                .filter(|&size| size <= self.frame.len())
        {
            return Ok(Some(self.frame.split_to(size)));
        }
        self.gather(PREFIX);
        let Some(size) = self.size_of_message(&self.gathered)? else {
            return Ok(None);
        };
        if size > FREE_BYTES && self.charge.is_none() {
            let overloaded = || encode::refusal(Rejection::Overloaded(Overload::Memory));
            self.charge = Some(
                self.caller_context
                    .quota
                    .charge(size)
                    .ok_or_else(overloaded)?,
            );
        }
        self.gather(size);
        if self.gathered.len() < size {
            return Ok(None);
        }
        Ok(Some(std::mem::take(&mut self.gathered).into()))
    }

    /// The size, including the prefix, of the message that `bytes` starts with. `None` if the
    /// prefix is incomplete.
    fn size_of_message(&self, bytes: &[u8]) -> Result<Option<usize>, ConnectError> {
        let Some([compressed, length @ ..]) = bytes.first_chunk::<PREFIX>() else {
            return Ok(None);
        };
        match u32::from_be_bytes(*length) as usize {
            _ if *compressed != 0 => Err(ConnectError::invalid_argument(
                "compressed, but with no grpc-encoding",
            )),
            length @ ..=MAX_MESSAGE => Ok(Some(PREFIX + length)),
            length => {
                self.caller_context
                    .quota
                    .metrics()
                    .refused("message_too_large");
                Err(ConnectError::invalid_argument(format!(
                    "a message may have {MAX_MESSAGE} bytes, not {length}; send fewer transfers in each"
                )))
            }
        }
    }

    /// Moves bytes from the current frame to `gathered`, until `gathered` has `size` bytes or the
    /// frame is empty.
    fn gather(&mut self, size: usize) {
        let wanted = size.saturating_sub(self.gathered.len());
        self.gathered.reserve_exact(wanted);
        self.gathered
            .put(self.frame.split_to(wanted.min(self.frame.len())));
    }
}

fn decode_message(
    origin: decode::Origin,
    message: &[u8],
) -> Result<decode::Transfers, ConnectError> {
    if let Some(transfers) = quick_decode::transfers(origin, &message[PREFIX..]) {
        return Ok(transfers);
    }
    let view = DecodeOptions::new()
        .with_element_memory_limit(MAX_DECODED_BYTES)
        .decode_view(&message[PREFIX..])
        .map_err(|error| {
            ConnectError::invalid_argument(format!("not a CreateTransfersRequest: {error}"))
        })?;
    decode::transfers(origin, &view)
}

impl<B: Body<Data = Bytes> + Unpin> Stream for Requests<B> {
    type Item = Result<decode::Transfers, ConnectError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        loop {
            if let Some(decoding) = &mut self.decoding {
                let request = ready!(Pin::new(decoding).poll(context));
                (self.decoding, self.charge) = (None, None);
                return Poll::Ready(Some(request));
            }
            let message = self.take_message()?;
            let holds_buffer = self.caller_context.is_limited() && !self.frame.is_empty();
            self.frame_charge
                .set(if holds_buffer { PINNED_BUFFER_BYTES } else { 0 });
            if let Some(message) = message {
                let origin = self.caller_context.origin();
                if message.len() <= STREAM_OFFLOAD_BYTES {
                    self.charge = None;
                    return Poll::Ready(Some(decode_message(origin, &message)));
                }
                self.decoding = Some(
                    self.offload_thread
                        .run(async move { decode_message(origin, &message) }),
                );
                continue;
            }
            let error = match ready!(Pin::new(&mut self.body).poll_frame(context)) {
                Some(Ok(frame)) => {
                    self.frame = frame.into_data().unwrap_or_default();
                    continue;
                }
                None if self.gathered.is_empty() => return Poll::Ready(None),
                None => {
                    ConnectError::invalid_argument("the stream ended in the middle of a message")
                }
                Some(Err(_)) => ConnectError::unavailable("the stream of requests broke"),
            };
            return Poll::Ready(Some(Err(error)));
        }
    }
}

/// The response body of a stream: framed responses, and then the gRPC trailers.
pub struct Answers<B> {
    pipeline: TransferStream<Requests<B>>,
    buffer: BytesMut,
    end: End,
}

enum End {
    NotYet,
    Due(HeaderMap),
    Sent,
}

impl<B> Answers<B> {
    fn append(&mut self, response: &api::WriteResponse) {
        // Start again at the buffer's beginning if its last frame has been sent, since that part is in
        // the processor's cache.
        let has_room = self.buffer.is_empty() && self.buffer.try_reclaim(ANSWER_BYTES);
        if !has_room && self.buffer.capacity() == 0 {
            self.buffer.reserve(ANSWER_BYTES);
        }
        self.buffer.put_u8(0);
        self.buffer.put_u32(response.encoded_len());
        response.encode(&mut self.buffer);
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for Answers<B> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        while matches!(self.end, End::NotYet)
            && self.buffer.len() < ANSWER_BYTES
            && let Poll::Ready(next) = self.pipeline.poll_next_unpin(context)
        {
            match next.transpose() {
                Ok(Some(response)) => self.append(&response),
                ended => self.end = End::Due(trailers(ended.err())),
            }
        }
        if !self.buffer.is_empty() {
            return Poll::Ready(Some(Ok(Frame::data(self.buffer.split().freeze()))));
        }
        if matches!(self.end, End::NotYet) {
            return Poll::Pending;
        }
        match std::mem::replace(&mut self.end, End::Sent) {
            End::Due(trailers) => Poll::Ready(Some(Ok(Frame::trailers(trailers)))),
            _ => Poll::Ready(None),
        }
    }
}

fn trailers(error: Option<ConnectError>) -> HeaderMap {
    let mut trailers = HeaderMap::new();
    trailers.insert(
        "grpc-status",
        error
            .as_ref()
            .map_or(0, |error| error.code.grpc_code())
            .into(),
    );
    if let Some(message) = error.and_then(|error| error.message)
        && let Ok(message) = utf8_percent_encode(&message, ESCAPED)
            .to_string()
            .try_into()
    {
        trailers.insert("grpc-message", message);
    }
    trailers
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use connectrpc::ErrorCode;
    use futures::executor::block_on_stream;
    use http_body_util::StreamBody;

    use super::*;
    use crate::quota::MemoryQuota;

    static OFFLOAD_THREAD: LazyLock<OffloadThread> =
        LazyLock::new(|| OffloadThread::open(0).unwrap());

    fn message(request_number: u64, transfers: u128) -> Vec<u8> {
        let transfer = |id| {
            let id = api::id::format(id);
            api::Transfer {
                id,
                debit_account: 1,
                credit_account: 2,
                amount: 3,
                ..Default::default()
            }
        };
        let client_id = api::id::format(7);
        let transfers = (1..=transfers).map(transfer).collect();
        let body = api::CreateTransfersRequest {
            client_id,
            request_number,
            transfers,
            ..Default::default()
        };
        [
            &[0][..],
            &body.encoded_len().to_be_bytes(),
            &body.encode_to_vec(),
        ]
        .concat()
    }

    /// Decodes `bytes` in frames of `frame` bytes. Returns each request's number and its count of
    /// transfers.
    fn read(
        bytes: &[u8],
        frame: usize,
        quota: &Arc<MemoryQuota>,
    ) -> Result<Vec<(u64, usize)>, ErrorCode> {
        let frames = bytes
            .chunks(frame)
            .map(|chunk| Ok::<_, Infallible>(Frame::data(chunk.to_vec().into())));
        let caller_context = CallerContext {
            quota: quota.clone(),
            ..CallerContext::alone(mendlog_ledger::Caller::Operator)
        };
        block_on_stream(Requests::new(
            StreamBody::new(futures::stream::iter(frames)),
            caller_context,
            OFFLOAD_THREAD.clone(),
        ))
        .map(|request| {
            request
                .map(|it| (it.request.id().number, it.request.count()))
                .map_err(|e| e.code)
        })
        .collect()
    }

    #[test]
    fn messages_are_found_wherever_the_frames_are_cut() {
        let bytes = [
            message(1, 1),
            message(2, 1),
            message(3, 2000),
            message(4, 2),
        ]
        .concat();
        for frame in (1..300).chain([bytes.len()]) {
            assert_eq!(
                read(&bytes, frame, &MemoryQuota::alone()).unwrap(),
                [(1, 1), (2, 1), (3, 2000), (4, 2)]
            );
        }
    }

    #[test]
    fn bad_framing_is_an_error_and_not_an_end() {
        let good = message(1, 1);
        let quota = MemoryQuota::alone();
        for cut in 1..good.len() {
            assert_eq!(
                read(&good[..cut], 7, &quota),
                Err(ErrorCode::InvalidArgument)
            );
        }
        assert_eq!(
            read(&[&[1], &good[1..]].concat(), 7, &quota),
            Err(ErrorCode::InvalidArgument)
        );
        assert_eq!(
            read(&[0, 0, 0, 0, 1, 0xff], 7, &quota),
            Err(ErrorCode::InvalidArgument)
        );
        assert_eq!(
            read(&[0, 0xff, 0xff, 0xff, 0xff], 7, &quota),
            Err(ErrorCode::InvalidArgument)
        );
    }

    #[test]
    fn a_large_message_is_not_gathered_unless_the_quota_has_room() {
        let quota = MemoryQuota::alone();
        let _all: Vec<_> = std::iter::from_fn(|| quota.charge(FREE_BYTES)).collect();

        assert_eq!(
            read(&message(1, 500), 1000, &quota),
            Err(ErrorCode::ResourceExhausted)
        );
    }
}
