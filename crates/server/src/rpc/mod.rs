//! The API: gRPC, and JSON for `curl`, on one port.
//!
//! Connections are dealt out among a few client threads. Each does all the work of its
//! connections, from HTTP to checking each transfer, and reaches the driver through its [`Dispatcher`].
//! Only what would keep the others waiting goes to its [`BackRoom`].

mod back_room;
mod connections;
mod controls;
mod crowd;
mod decode;
mod dispatch;
mod download;
mod encode;
mod express;
mod feed;
mod health;
mod ledger;
mod pipeline;
mod quota;
mod replica;
mod upload;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use connectrpc::{ConnectError, ConnectRpcBody, ConnectRpcService, Limits, RequestContext, Router};
use connectrpc_reflection::Reflector;
use http_body_util::Either;
use hyper::StatusCode;
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderMap};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use mendlog_ledger::Caller;
use mendlog_replica::{Config, Refusal};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime;
use tower_service::Service;

use crate::Security;
use crate::driver::Handle;
use crate::lobby::{Lobby, Seat};
use crate::monitor::Monitor;
use crate::security::Wire;
use crate::threads::{self, Urgency};
use back_room::BackRoom;
use connections::{BankLimits, OpenCall};
pub use connections::{Connections, Usage};
use dispatch::Dispatcher;
pub use dispatch::{Replies, Waiter};
use download::Download;
use quota::MemoryQuota;
use upload::Meter;

/// The largest request is 10,000 transfers: 1.6 MB, or about twice that as JSON.
const MAX_MESSAGE: usize = 4 << 20;

/// HTTP/2 windows in which the largest request crosses in one round trip.
const STREAM_WINDOW: u32 = 2 << 20;
const CONNECTION_WINDOW: u32 = 8 << 20;
const MAX_FRAME: u32 = 256 << 10;
const MAX_STREAMS: u32 = 1024;

/// A connection that is this silent is asked whether it is still there, and has as long again to answer.
const SILENCE: Duration = Duration::from_secs(20);

const LOBBY_SEATS: usize = 2048;

/// What all the client threads share.
pub struct House {
    config: Config,
    replica: Handle,
    security: Security,
    monitor: Arc<Monitor>,
    connections: Arc<Connections>,
}

impl House {
    pub fn new(
        config: Config,
        replica: Handle,
        security: Security,
        monitor: Arc<Monitor>,
        connections: Arc<Connections>,
    ) -> Arc<Self> {
        Arc::new(Self { config, replica, security, monitor, connections })
    }
}

/// Who is on a connection, and how much it may have under way.
#[derive(Clone)]
struct Visitor {
    caller: Caller,
    quota: Arc<MemoryQuota>,
    limits: Arc<BankLimits>,
}

impl Visitor {
    fn of(context: &RequestContext) -> Result<&Self, ConnectError> {
        context.extensions().get().ok_or_else(|| ConnectError::unauthenticated("the caller is unknown"))
    }

    /// For a call that no bank may make. What a bank may do with the others is for the ledger to say.
    fn operator<'a>(context: &'a RequestContext, to: &str) -> Result<&'a Self, ConnectError> {
        Some(Self::of(context)?)
            .filter(|visitor| visitor.caller == Caller::Operator)
            .ok_or_else(|| ConnectError::permission_denied(format!("only the operator may {to}")))
    }
}

struct ClientThread {
    house: Arc<House>,
    runtime: runtime::Handle,
    service: ConnectRpcService,
    dispatcher: Arc<Dispatcher>,
    back_room: BackRoom,
}

/// Starts the client threads, and accepts connections for them on the runtime that `listener` belongs to.
pub fn start(
    house: Arc<House>,
    count: usize,
    listener: TcpListener,
    acceptor: &runtime::Handle,
) -> io::Result<Replies> {
    let mut replies = Replies::default();
    let open = |number| {
        let runtime = threads::spawn_runtime(format!("clients-{number}"), Urgency::Commit)?;
        let dispatcher = Dispatcher::open(&house, &runtime, &mut replies);
        let (service, back_room) = (service(&house, dispatcher.clone()), BackRoom::open(number)?);
        Ok(Arc::new(ClientThread { house: house.clone(), runtime, service, dispatcher, back_room }))
    };
    let client_threads = (0..count).map(open).collect::<io::Result<Vec<_>>>()?;
    acceptor.spawn(house.connections.clone().keep_reclaiming());
    acceptor.spawn(async move {
        let mut lobby = Lobby::new(listener, LOBBY_SEATS);
        for thread in client_threads.iter().cycle() {
            let (socket, address, seat) = lobby.accept().await;
            if let Ok(socket) = socket.into_std() {
                thread.runtime.spawn(thread.clone().admit(socket, address, seat));
            }
        }
    });
    Ok(replies)
}

fn service(house: &Arc<House>, dispatcher: Arc<Dispatcher>) -> ConnectRpcService {
    let router = Router::new()
        .add_service(Arc::new(ledger::Ledger { dispatcher: dispatcher.clone() }))
        .add_service(Arc::new(replica::Replica { house: house.clone(), dispatcher }));
    let reflector = Reflector::from_descriptor_set_bytes(mendlog_api::FILE_DESCRIPTOR_SET)
        .expect("the descriptors were made by the build");
    let router = connectrpc_reflection::install(health::install(router, house.replica.clone()), reflector);
    let limits = Limits::default().with_max_message_size(MAX_MESSAGE).with_max_request_body_size(MAX_MESSAGE);
    ConnectRpcService::new(router).with_limits(limits)
}

impl ClientThread {
    async fn admit(self: Arc<Self>, socket: std::net::TcpStream, address: SocketAddr, seat: Seat) {
        let greet = async { self.house.security.accept_client(TcpStream::from_std(socket)?).await };
        let (wire, caller, pass) = match seat.greet(greet).await {
            Some(Ok(greeted)) => greeted,
            Some(Err(error)) => return self.house.monitor.client_handshake_failed(address, &error),
            None => return,
        };
        let metrics = self.house.monitor.callers.of(caller);
        let Some(mut slot) = self.house.connections.register(caller, metrics, Instant::now()) else { return };
        let visitor = slot.visitor.clone();
        tokio::select! {
            biased;
            () = pass.withdrawn() => {}
            () = slot.evicted() => {}
            () = self.serve(wire, visitor) => {}
        }
    }

    async fn serve(self: &Arc<Self>, wire: impl Wire, visitor: Visitor) {
        let mut http = auto::Builder::new(TokioExecutor::new());
        http.http1().timer(TokioTimer::new()).header_read_timeout(SILENCE);
        http.http2()
            .timer(TokioTimer::new())
            .initial_stream_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .max_frame_size(MAX_FRAME)
            .max_concurrent_streams(MAX_STREAMS)
            .keep_alive_interval(SILENCE)
            .keep_alive_timeout(SILENCE);
        let route = service_fn(|request| self.clone().route(visitor.clone(), request));
        if let Err(error) = http.serve_connection(TokioIo::new(wire), route).await {
            tracing::debug!(%error, "a client's connection broke");
        }
    }

    async fn route(
        self: Arc<Self>,
        visitor: Visitor,
        request: hyper::Request<Incoming>,
    ) -> Result<hyper::Response<Either<express::Answers, Download<ConnectRpcBody>>>, Infallible> {
        let _call = OpenCall::begin(&visitor);
        if visitor.caller != Caller::Operator && visitor.quota.is_overdrawn() {
            visitor.quota.metrics().refused("memory_overdraft");
            let (refusal, quota) = (encode::refusal(Refusal::Overloaded), visitor.quota);
            let response = refusal.into_http_response(request.headers());
            return Ok(response.map(|body| Either::Right(Download { body, quota })));
        }
        if express::takes(&request) {
            let (dispatcher, back_room) = (self.dispatcher.clone(), self.back_room.clone());
            return Ok(express::serve(dispatcher, back_room, visitor, request.into_body()).map(Either::Left));
        }
        let is_for_console = request.uri().path() == "/";
        let (meter, content_type) = (Meter::default(), request.headers().get(CONTENT_TYPE).cloned());
        let mut request = request.map(|body| meter.watch(body, visitor.quota.clone()));
        request.extensions_mut().insert(visitor.clone());
        request.extensions_mut().insert(meter.clone());
        let call = self.service.clone().call(request);
        let mut response = self.back_room.run_if(|| meter.is_bulky(), call).await?;
        // The library calls any body that fails an internal error, which a client would not send again.
        if meter.is_overdrawn() {
            let protocol = HeaderMap::from_iter(content_type.map(|value| (CONTENT_TYPE, value)));
            response = encode::refusal(Refusal::Overloaded).into_http_response(&protocol);
        }
        // The library gives no body for this one, and `curl` then shows nothing at all.
        if response.status() == StatusCode::UNSUPPORTED_MEDIA_TYPE {
            let why =
                "content-type must be application/grpc or, for a call that is no stream, application/json";
            *response.body_mut() = explanation(ConnectError::invalid_argument(why));
        } else if is_for_console {
            let why = "this port serves the API; the console is on the port of --http";
            *response.body_mut() = explanation(ConnectError::unimplemented(why));
        }
        Ok(response.map(|body| Either::Right(Download { body, quota: visitor.quota })))
    }
}

/// An error as JSON, for a person who has called in the wrong way.
fn explanation(error: ConnectError) -> ConnectRpcBody {
    error.into_http_response(&HeaderMap::new()).into_body()
}
