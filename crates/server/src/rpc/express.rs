//! `StreamTransfers` over plain gRPC, framed here rather than by the RPC library.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use buffa::{Message, MessageView};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use connectrpc::ConnectError;
use futures::{Stream, StreamExt};
use hyper::body::{Body, Frame, Incoming};
use mendlog_api as api;
use mendlog_ledger::{Caller, Request};

use super::desk::Desk;
use super::pipeline::Pipeline;
use super::{MAX_MESSAGE, Visitor, decode};

const PREFIX: usize = 5;

pub fn takes(request: &hyper::Request<Incoming>) -> bool {
    let header = |name| request.headers().get(name).map(|value| value.as_bytes());
    request.uri().path() == "/mendlog.v1.LedgerService/StreamTransfers"
        && matches!(header("content-type"), Some(b"application/grpc" | b"application/grpc+proto"))
        && header("grpc-encoding").is_none()
}

pub(super) fn serve(desk: Arc<Desk>, visitor: Visitor, body: Incoming) -> hyper::Response<Answers> {
    let requests = Requests { body, caller: visitor.caller, buffer: BytesMut::new() };
    let answers =
        Answers { pipeline: Pipeline::new(desk, visitor, requests), buffer: BytesMut::new(), end: None };
    hyper::Response::builder()
        .header("content-type", "application/grpc")
        .body(answers)
        .expect("a valid header")
}

struct Requests {
    body: Incoming,
    caller: Caller,
    buffer: BytesMut,
}

impl Stream for Requests {
    type Item = Result<Request, ConnectError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        loop {
            if let Some(&[_, a, b, c, d]) = self.buffer.first_chunk() {
                let length = u32::from_be_bytes([a, b, c, d]) as usize;
                if length > MAX_MESSAGE {
                    return Poll::Ready(Some(Err(ConnectError::resource_exhausted(
                        "the message is too large",
                    ))));
                }
                if let Some(message) = self.buffer.get(PREFIX..PREFIX + length) {
                    let request = api::CreateTransfersRequestView::decode_view(message)
                        .map_err(|error| ConnectError::invalid_argument(error.to_string()))
                        .and_then(|view| decode::transfers(self.caller, &view));
                    self.buffer.advance(PREFIX + length);
                    return Poll::Ready(Some(request));
                }
            }
            match ready!(Pin::new(&mut self.body).poll_frame(context)) {
                Some(Ok(frame)) => self.buffer.extend_from_slice(&frame.into_data().unwrap_or_default()),
                Some(Err(_)) | None => return Poll::Ready(None),
            }
        }
    }
}

pub struct Answers {
    pipeline: Pipeline<Requests>,
    buffer: BytesMut,
    end: Option<u32>,
}

impl Body for Answers {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        while self.end.is_none()
            && let Poll::Ready(next) = self.pipeline.poll_next_unpin(context)
        {
            match next {
                Some(Ok(response)) => {
                    self.buffer.reserve(4096);
                    self.buffer.put_u8(0);
                    self.buffer.put_u32(response.encoded_len() as u32);
                    response.encode(&mut self.buffer);
                }
                Some(Err(error)) => self.end = Some(error.code.grpc_code()),
                None => self.end = Some(0),
            }
        }
        if !self.buffer.is_empty() {
            return Poll::Ready(Some(Ok(Frame::data(self.buffer.split().freeze()))));
        }
        let Some(code) = self.end else { return Poll::Pending };
        let mut trailers = hyper::HeaderMap::new();
        trailers.insert("grpc-status", code.into());
        Poll::Ready(Some(Ok(Frame::trailers(trailers))))
    }
}
