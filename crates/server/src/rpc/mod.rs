//! The API: gRPC, and JSON for `curl`, on one port.
//!
//! Connections are dealt out among a few *doors*. A door is a thread that does all the work of its
//! connections, from HTTP to checking each transfer, and reaches the driver through its [`desk`].

mod budget;
mod decode;
mod desk;
mod encode;
mod express;
mod feed;
mod guests;
mod health;
mod ledger;
mod pipeline;
mod replica;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use connectrpc::{ConnectError, ConnectRpcService, Limits, RequestContext, Router};
use connectrpc_reflection::Reflector;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use mendlog_ledger::Caller;
use mendlog_replica::Config;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime;
use tower_service::Service;

use crate::driver::Handle;
use crate::lobby::{Lobby, Seat};
use crate::monitor::Monitor;
use crate::security::Wire;
use crate::{Security, threads};
use budget::Budget;
use desk::Desk;
pub use desk::{Replies, Waiter};
pub use guests::Guests;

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

/// What all the doors share.
pub struct House {
    config: Config,
    replica: Handle,
    security: Security,
    monitor: Arc<Monitor>,
    guests: Arc<Guests>,
}

impl House {
    pub fn new(
        config: Config,
        replica: Handle,
        security: Security,
        monitor: Arc<Monitor>,
        guests: Arc<Guests>,
    ) -> Arc<Self> {
        Arc::new(Self { config, replica, security, monitor, guests })
    }
}

/// Who is on a connection, and how much it may have under way.
#[derive(Clone)]
struct Visitor {
    caller: Caller,
    budget: Arc<Budget>,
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

struct Door {
    house: Arc<House>,
    runtime: runtime::Handle,
    service: ConnectRpcService,
    desk: Arc<Desk>,
}

/// Opens the doors, and accepts connections for them on the runtime that `listener` belongs to.
pub fn start(house: Arc<House>, listener: TcpListener, acceptor: &runtime::Handle) -> io::Result<Replies> {
    let (mut doors, mut replies) = (Vec::new(), Replies::default());
    for number in 0..threads::doors() {
        let runtime = threads::spawn_runtime(format!("door-{number}"))?;
        let desk = Desk::open(&house, &runtime, &mut replies);
        doors.push(Arc::new(Door {
            house: house.clone(),
            runtime,
            service: service(&house, desk.clone()),
            desk,
        }));
    }
    acceptor.spawn(async move {
        let mut lobby = Lobby::new(listener, LOBBY_SEATS);
        for door in doors.iter().cycle() {
            let (socket, address, seat) = lobby.accept().await;
            if let Ok(socket) = socket.into_std() {
                door.runtime.spawn(door.clone().admit(socket, address, seat));
            }
        }
    });
    Ok(replies)
}

fn service(house: &Arc<House>, desk: Arc<Desk>) -> ConnectRpcService {
    let router = Router::new()
        .add_service(Arc::new(ledger::Ledger { desk: desk.clone() }))
        .add_service(Arc::new(replica::Replica { house: house.clone(), desk }));
    let reflector = Reflector::from_descriptor_set_bytes(mendlog_api::FILE_DESCRIPTOR_SET)
        .expect("the descriptors were made by the build");
    let router = connectrpc_reflection::install(health::install(router, house.replica.clone()), reflector);
    let limits = Limits::default().with_max_message_size(MAX_MESSAGE).with_max_request_body_size(MAX_MESSAGE);
    ConnectRpcService::new(router).with_limits(limits)
}

impl Door {
    async fn admit(self: Arc<Self>, socket: std::net::TcpStream, address: SocketAddr, seat: Seat) {
        let greet = async { self.house.security.accept_client(TcpStream::from_std(socket)?).await };
        let (wire, caller, pass) = match seat.greet(greet).await {
            Some(Ok(greeted)) => greeted,
            Some(Err(error)) => return self.house.monitor.client_handshake_failed(address, &error),
            None => return,
        };
        let mut place = self.house.guests.seat(caller);
        let visitor = Visitor { caller, budget: place.budget.clone() };
        tokio::select! {
            biased;
            () = pass.withdrawn() => {}
            () = place.needed() => {}
            () = self.serve(wire, visitor) => {}
        }
    }

    async fn serve(&self, wire: impl Wire, visitor: Visitor) {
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
        let (service, desk) = (self.service.clone(), self.desk.clone());
        let express = std::env::var_os("MENDLOG_EXPRESS").is_some();
        let route = service_fn(move |mut request: hyper::Request<Incoming>| {
            use futures::future::{Either, TryFutureExt, ok};
            use http_body_util::Either::{Left, Right};
            if express && express::takes(&request) {
                return Either::Left(ok(
                    express::serve(desk.clone(), visitor.clone(), request.into_body()).map(Left)
                ));
            }
            request.extensions_mut().insert(visitor.clone());
            Either::Right(service.clone().call(request).map_ok(|response| response.map(Right)))
        });
        if let Err(error) = http.serve_connection(TokioIo::new(wire), route).await {
            tracing::debug!(%error, "a client's connection broke");
        }
    }
}
