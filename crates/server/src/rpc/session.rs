//! The state of one authenticated connection. It admits each call, and routes it to the code that
//! answers it.

use std::error::Error;
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use connectrpc::{ConnectError, ConnectRpcBody};

use http_body_util::{BodyExt, Either, Limited};
use hyper::body::Body;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderMap, HeaderValue};

use hyper::{Request, Response, StatusCode, Uri};

use tower_service::Service;

use super::connections::OpenCall;
use super::response_body::ChargedResponseBody;
use crate::config::{CLIENT_IDLE_TIMEOUT, MAX_MESSAGE};

use super::offload_thread::OffloadThread;
use super::request_body::BodyAccount;
use super::time_slice::TimeSlicer;
use super::{CallerContext, ClientThread, grpc_stream, rights};

/// What the tasks of one connection share.
pub(super) struct Session {
    /// The client thread that serves the connection.
    pub thread: Arc<ClientThread>,
    /// The caller, and its limits.
    pub caller_context: CallerContext,
    /// The bank's time slicer for this thread. `None` for the operator.
    pub time_slicer: Option<Arc<TimeSlicer>>,
    /// Where the connection's large messages are decoded and encoded.
    pub offload_thread: OffloadThread,
}

/// The guard that counts a call as open, and either `Ok` if the call was admitted or the error with
/// which to refuse it.
pub(super) type Admission = (OpenCall, Result<(), ConnectError>);

impl Session {
    /// Runs one of the connection's tasks. A bank's tasks are time-sliced, and the bank is
    /// disconnected if a task overdraws its memory quota.
    pub async fn run<Task: Future>(&self, task: Pin<&mut Task>) -> Task::Output {
        let Some(time_slicer) = &self.time_slicer else {
            return task.await;
        };
        let check_quota = || {
            if self.caller_context.quota.is_overdrawn() {
                self.thread
                    .shared
                    .connections
                    .disconnect(self.caller_context.holder, "memory_overdraft");
            }
        };
        time_slicer.run(task, check_quota).await
    }

    /// Counts a call against its caller's limits, and returns whether it is admitted or refused.
    /// This is done as soon as the call's headers have arrived.
    pub fn admit<B>(&self, request: &mut Request<B>) -> Admission {
        if self.caller_context.is_limited() {
            // Copy the URI. The original is a slice of one of the connection's read buffers, and
            // would keep the whole buffer allocated.
            let copy = request
                .uri()
                .path_and_query()
                .and_then(|path| Uri::try_from(path.as_str()).ok());
            *request.uri_mut() = copy.unwrap_or_default();
        }
        OpenCall::begin(&self.caller_context, request)
    }

    /// Answers a call: with its refusal, with a web page, through the `StreamTransfers` fast path,
    /// or through the RPC library.
    pub async fn route<B>(
        &self,
        (call, admitted): Admission,
        request: Request<B>,
    ) -> Response<ChargedResponseBody<Either<grpc_stream::Answers<B>, ConnectRpcBody>>>
    where
        B: Body<Data = Bytes, Error: Error + Send + Sync + 'static> + Send + Unpin + 'static,
    {
        let forbidden = rights::check(self.caller_context.holder, &request).err();
        let response = match (admitted, forbidden) {
            (Err(refusal), _) => refusal
                .into_http_response(request.headers())
                .map(Either::Right),
            (_, Some(refusal)) => {
                let response = refusal.into_http_response(request.headers());
                Box::pin(discard_body(request)).await;
                response.map(Either::Right)
            }
            _ if rights::is_for_page(&request) => {
                let path = request.uri().path().to_owned();
                let page = (self.thread.shared.pages)(
                    self.caller_context.holder,
                    request.method().clone(),
                    path,
                )
                .await;
                page.map(|body| Either::Right(ConnectRpcBody::Full(body)))
            }
            _ if grpc_stream::can_serve(&request) => {
                let dispatcher = self.thread.dispatcher.clone();
                let offload_thread = self.offload_thread.clone();
                grpc_stream::serve(
                    dispatcher,
                    offload_thread,
                    self.caller_context.calling_with(request.headers()),
                    request.into_body(),
                )
                .map(Either::Left)
            }
            _ => self.call_library(request).await.map(Either::Right),
        };
        ChargedResponseBody::of(response, self.caller_context.quota.clone(), call)
    }

    async fn call_library<B>(&self, request: Request<B>) -> Response<ConnectRpcBody>
    where
        B: Body<Data = Bytes, Error: Error + Send + Sync + 'static> + Send + Unpin + 'static,
    {
        let content_type = request.headers().get(CONTENT_TYPE).cloned();
        let account = BodyAccount::new(
            &self.caller_context,
            content_type.as_ref().map_or(b"", HeaderValue::as_bytes),
        );
        let mut request = request.map(|body| account.watch(body, &self.caller_context));
        if let Some(unary) = unary_form(&request) {
            *request.uri_mut() = Uri::from_static(unary);
        }
        let caller_context = self.caller_context.calling_with(request.headers());
        request.extensions_mut().insert(caller_context);
        request.extensions_mut().insert(account.clone());
        request.extensions_mut().insert(self.offload_thread.clone());
        let call = self.thread.service.clone().call(request);
        let Ok(mut response) = self
            .offload_thread
            .run_if(|| account.is_large(), call)
            .await;
        // If reading the body failed, report the real reason. The library would report an internal
        // error, which clients do not retry.
        if let Some(failure) = account.failure() {
            let protocol = HeaderMap::from_iter(content_type.map(|value| (CONTENT_TYPE, value)));
            response = failure.into_http_response(&protocol);
        }
        // Add an explanation to this status. The library sends it with no body, so `curl` would
        // show nothing.
        if response.status() == StatusCode::UNSUPPORTED_MEDIA_TYPE {
            let why = "content-type must be application/grpc or, for a call that is no stream, application/json";
            *response.body_mut() = explanation(ConnectError::invalid_argument(why));
        }
        response
    }
}

/// The unary call with the same messages, if `request` calls a stream as plain JSON, which has no framing.
fn unary_form<B>(request: &Request<B>) -> Option<&'static str> {
    let unary = match request.uri().path() {
        "/mendlog.v1.LedgerService/ReadLog" => "/mendlog.v1.LedgerService/GetLogPage",
        "/mendlog.v1.LedgerService/StreamTransfers" => "/mendlog.v1.LedgerService/CreateTransfers",
        _ => return None,
    };
    let content_type = request.headers().get(CONTENT_TYPE)?.as_bytes();
    content_type
        .starts_with(b"application/json")
        .then_some(unary)
}

/// Reads a refused request to its end, unless it is a stream. An answer that comes sooner resets the
/// HTTP/2 stream, and `curl` then reports a protocol error in place of that answer.
async fn discard_body<B: Body<Error: Error + Send + Sync + 'static> + Unpin>(request: Request<B>) {
    if request.headers().contains_key(CONTENT_LENGTH) {
        let mut body = Limited::new(request.into_body(), MAX_MESSAGE);
        let read = async { while body.frame().await.is_some_and(|it| it.is_ok()) {} };
        tokio::time::timeout(CLIENT_IDLE_TIMEOUT, read).await.ok();
    }
}

/// An error as a JSON body, for a person who has made the wrong kind of request.
fn explanation(error: ConnectError) -> ConnectRpcBody {
    error.into_http_response(&HeaderMap::new()).into_body()
}
