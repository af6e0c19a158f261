//! Serves `StreamTransfers`: many requests are in flight on one stream, and each is answered as
//! soon as its reply arrives.
//!
//! Each request goes straight to the replica, whose admission control treats it like a unary call.
//! A stream with too much in flight is not read, so HTTP/2 flow control slows its sender.
//!
//! An error ends the stream. Before the stream ends, its other requests get a grace period in which
//! to be answered, because the client must resend every unanswered request. The grace period is
//! longer under overload, when resends would do most harm.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use connectrpc::{ConnectError, ErrorCode};
use futures::{Stream, StreamExt};
use mendlog_api as api;

use tokio::time::Sleep;

use super::answer_queue::AnswerQueue;
use super::decode::{Transfers, WriteName};
use super::dispatch::{Answered, Dispatcher, ReplyTo};
use super::{CallerContext, encode};
use crate::config::{
    STREAM_GRACE, STREAM_MAX_IN_FLIGHT, STREAM_OVERLOAD_GRACE, STREAM_YIELD_BYTES,
};

/// The state of one `StreamTransfers` call. It is a stream of responses.
pub struct TransferStream<Requests> {
    dispatcher: Arc<Dispatcher>,
    caller_context: CallerContext,
    /// The incoming requests. `None` once no more will be read.
    requests: Option<Requests>,
    /// The bytes of memory quota that are reserved for the stream's unanswered requests.
    in_flight: usize,
    answers: Arc<AnswerQueue<(WriteName, Answered)>>,
    /// The first error, and the timer for the other requests' grace period.
    failure: Option<(ConnectError, Pin<Box<Sleep>>)>,
}

impl<Requests: Stream<Item = Result<Transfers, ConnectError>> + Unpin> TransferStream<Requests> {
    /// Starts serving `requests`.
    pub(super) fn new(
        dispatcher: Arc<Dispatcher>,
        caller_context: CallerContext,
        requests: Requests,
    ) -> Self {
        Self {
            dispatcher,
            caller_context,
            requests: Some(requests),
            in_flight: 0,
            answers: Arc::default(),
            failure: None,
        }
    }

    fn take_requests(&mut self, context: &mut Context) {
        let turn_ends = self.in_flight + STREAM_YIELD_BYTES;
        while self.in_flight < STREAM_MAX_IN_FLIGHT
            && (self.in_flight == 0 || self.caller_context.quota.has_room())
            && let Some(requests) = &mut self.requests
            && let Poll::Ready(next) = requests.poll_next_unpin(context)
        {
            match next.map(|request| self.submit(request?)) {
                Some(Ok(())) => {}
                Some(Err(error)) => self.fail(error),
                None => self.requests = None,
            }
            if self.in_flight >= turn_ends {
                return context.waker().wake_by_ref();
            }
        }
    }

    fn submit(&mut self, request: Transfers) -> Result<(), ConnectError> {
        let (id, call) = request.into_call();
        let call = self
            .dispatcher
            .accept(&self.caller_context, call)
            .map_err(encode::refusal)?;
        self.in_flight += call.charge.bytes();
        self.dispatcher
            .submit(call, ReplyTo::Stream(id, Arc::downgrade(&self.answers)));
        Ok(())
    }

    fn fail(&mut self, error: ConnectError) {
        self.requests = None;
        let grace = if error.code == ErrorCode::ResourceExhausted {
            STREAM_OVERLOAD_GRACE
        } else {
            STREAM_GRACE
        };
        self.failure
            .get_or_insert_with(|| (error, Box::pin(tokio::time::sleep(grace))));
    }
}

impl<Requests: Stream<Item = Result<Transfers, ConnectError>> + Unpin> Stream
    for TransferStream<Requests>
{
    type Item = Result<api::WriteResponse, ConnectError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        while let Poll::Ready((id, answered)) = self.answers.poll_pop(context) {
            self.in_flight -= answered.charge.bytes();
            match encode::written(id, answered.reply) {
                Ok(response) => return Poll::Ready(Some(Ok(response))),
                Err(error) => self.fail(with_request_number(id, error)),
            }
        }
        self.take_requests(context);
        if self.requests.is_some() || self.in_flight > 0 {
            let Some((_, grace)) = &mut self.failure else {
                return Poll::Pending;
            };
            ready!(grace.as_mut().poll(context));
        }
        Poll::Ready(self.failure.take().map(|(error, _)| Err(error)))
    }
}

/// Adds the request's number to an error's message, so that the client knows which of the stream's
/// requests failed.
fn with_request_number(name: WriteName, mut error: ConnectError) -> ConnectError {
    error.message = error
        .message
        .map(|message| format!("request {}: {message}", name.id.number));
    error
}
