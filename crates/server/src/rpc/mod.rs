//! The client API: gRPC, and JSON for `curl`, on one port.
//!
//! Connections are spread over a few client threads ([`placement`]). Each does all the work for
//! its connections, from HTTP to validating transfers, and reaches the driver through its
//! [`Dispatcher`]. Large messages, which would delay the other connections, go to its
//! [`OffloadThread`].
//!
//! Two mechanisms keep one bank from harming the others here: connection limits ([`connections`])
//! and the memory quota ([`crate::quota`]). `docs/design/write-path.md` explains both.

mod answer_queue;
mod approvals;
mod call_limit;
mod catch_up;
mod coalesce;
mod connections;
mod controls;
mod decode;
mod denial_guard;
mod denial_logger;
mod dispatch;
mod encode;
mod enquiries;
mod feed;
mod first_answer;
mod forgotten_ids;
mod frames;
mod grpc_stream;
mod health;
mod http;
mod http2;
mod incarnation;
mod ledger;
mod link_pacer;
mod log_search;
mod members;
mod metered;
mod offload_thread;
mod open_gate;
mod outdated_import;
mod page_pacer;
mod pipeline;
mod placement;
mod quick_decode;
mod reads;
mod response_body;
mod shared_scan;
mod subscribers;

#[cfg(test)]
mod receipt_vectors;
mod receipts;
mod repeated_ids;
mod replica;
mod request_body;
mod rights;
mod session;
mod settlement;
mod stall;
mod time_slice;
mod turn_away;
mod waiters;
mod wake_queue;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use connectrpc::{
    CompressionRegistry, ConnectError, ConnectRpcService, Limits, RequestContext, Router,
};
use connectrpc_reflection::Reflector;
use futures::future::BoxFuture;
use http_body_util::Full;
use hyper::{Method, Response};
use mendlog_ledger::{Caller, CertificateSerial, Holder};
use mendlog_replica::Config;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime;

use crate::Security;
use crate::config::{
    CLIENT_HANDSHAKE_QUEUE, CLIENT_LONGEST_POLL, MAX_DECODED_BYTES, MAX_MESSAGE,
    OPERATOR_POOL_BYTES,
};
use crate::directory_watch::DirectoryWatch;
use crate::inbox::Handle;
use crate::metrics::{CallerMetrics, Metrics};
use crate::net::handshakes::{HandshakePermit, HandshakeQueue};
use crate::net::security::{ConnectionGrant, Transport};
use crate::quota::{MemoryPool, MemoryQuota};
use crate::status_cache::StatusCache;
use crate::threads::{self, ThreadPriority};
use coalesce::Coalescer;
use connections::{BankLimits, ConnectionSlot};
pub use connections::{Connections, Usage};
use dispatch::Dispatcher;
pub use dispatch::{BUFFERED_CALLS, Replies};
use offload_thread::OffloadThread;
pub use open_gate::{OpenGate, STAYS_CLOSED};
use page_pacer::PagePacer;
pub use placement::Placement;
pub use rights::Right;
use subscribers::Subscribers;
use turn_away::turn_away;

use session::Session;
use time_slice::TimeSlicer;

/// Renders a web page, such as the console, given a request's method and path. The caller's
/// right must have been checked.
pub type OperatorPages =
    Box<dyn Fn(Holder, Method, String) -> BoxFuture<'static, Response<Full<Bytes>>> + Send + Sync>;

/// What all the client threads share.
pub struct Shared {
    config: Config,
    replica: Handle,
    security: Security,
    metrics: Arc<Metrics>,
    connections: Arc<Connections>,
    version: &'static str,
    pages: OperatorPages,
    directory: DirectoryWatch,
    open_gate: OpenGate,
    peers: crate::AddressBook,
    founder: Arc<dyn crate::Founder>,
}

impl Shared {
    /// Creates the state that all the client threads share.
    #[allow(clippy::too_many_arguments, reason = "they are the fields")]
    pub fn new(
        config: Config,
        replica: Handle,
        security: Security,
        metrics: Arc<Metrics>,
        connections: Arc<Connections>,
        version: &'static str,
        pages: OperatorPages,
        directory: DirectoryWatch,
        open_gate: OpenGate,
        peers: crate::AddressBook,
        founder: Arc<dyn crate::Founder>,
    ) -> Arc<Self> {
        Arc::new(Self {
            config,
            replica,
            security,
            metrics,
            connections,
            version,
            pages,
            directory,
            open_gate,
            peers,
            founder,
        })
    }
}

/// The authenticated caller on a connection, with its memory quota and its limits.
#[derive(Clone)]
struct CallerContext {
    holder: Holder,
    /// The caller whose view of the ledger the holder has.
    caller: Caller,
    quota: Arc<MemoryQuota>,
    limits: Arc<BankLimits>,
    /// The certificate that the connection was made with. `None` without TLS.
    certificate: Option<CertificateSerial>,
    /// This replica's end of the connection.
    accepted_at: Option<SocketAddr>,
    /// Whether the present call has the headers of an [outdated command](outdated_import).
    may_be_outdated: bool,
}

impl CallerContext {
    /// This caller, as it makes a call with these headers.
    fn calling_with(&self, headers: &hyper::HeaderMap) -> Self {
        Self {
            may_be_outdated: outdated_import::has_its_headers(headers),
            ..self.clone()
        }
    }

    fn origin(&self) -> decode::Origin {
        decode::Origin {
            caller: self.caller,
            may_be_outdated: self.may_be_outdated,
        }
    }

    /// The caller of an RPC.
    fn of(context: &RequestContext) -> Result<&Self, ConnectError> {
        context
            .extensions()
            .get()
            .ok_or_else(|| ConnectError::unauthenticated("the caller is unknown"))
    }

    /// Whether the caller is subject to a bank's limits. Only operators are trusted.
    fn is_limited(&self) -> bool {
        !self.holder.is_operator()
    }

    /// The caller of one of the server's own tasks. It has a memory pool of its own, so that callers
    /// who fill the shared pools cannot stop the task.
    fn internal(metrics: &Metrics) -> Self {
        Self {
            holder: Holder::OPERATOR,
            caller: Caller::Operator,
            quota: MemoryPool::new(OPERATOR_POOL_BYTES).quota(metrics.callers.of(Holder::OPERATOR)),
            limits: Arc::default(),
            certificate: None,
            accepted_at: None,
            may_be_outdated: false,
        }
    }

    /// A caller with its own memory pool and limits, for tests.
    #[cfg(test)]
    fn alone(caller: Caller) -> Self {
        Self {
            holder: caller.into(),
            caller,
            quota: MemoryQuota::alone(),
            limits: Arc::default(),
            certificate: None,
            accepted_at: None,
            may_be_outdated: false,
        }
    }
}

/// One thread that serves client connections.
struct ClientThread {
    shared: Arc<Shared>,
    runtime: runtime::Handle,
    service: ConnectRpcService,
    dispatcher: Arc<Dispatcher>,
    offload_thread: OffloadThread,
    /// How many connections the thread serves.
    connections: AtomicUsize,
    /// Each bank's time slicer for this thread, and its handle to the offload thread.
    banks: Mutex<HashMap<Holder, (Arc<TimeSlicer>, OffloadThread)>>,
}

/// Starts the client threads. Their connections are accepted and authenticated on the
/// `acceptor` runtime, with which `listener` must be registered. Returns the driver's handle for
/// replying to calls.
pub fn start(
    shared: Arc<Shared>,
    placement: Placement,
    listener: TcpListener,
    acceptor: &runtime::Handle,
) -> io::Result<Replies> {
    let mut replies = Replies::default();
    let feeds_runtime = threads::spawn_runtime("feeds".into(), ThreadPriority::Live)?;
    let feeds_dispatcher = Dispatcher::open(&shared, &feeds_runtime, Arc::default(), &mut replies);
    feeds_runtime.spawn(denial_logger::run(shared.clone(), feeds_dispatcher.clone()));
    let subscribers = Subscribers::start(shared.metrics.clone(), feeds_dispatcher, &feeds_runtime);
    let open = |number| {
        let coalescer = Arc::<Coalescer>::default();
        let runtime = threads::spawn_runtime_with(
            format!("clients-{number}"),
            ThreadPriority::Commit,
            |builder| {
                let on_park = coalescer.clone();
                let on_unpark = coalescer.clone();
                builder.on_thread_park(move || on_park.end_turn());
                let replica = shared.replica.clone();
                builder.on_thread_unpark(move || on_unpark.begin_turn(replica.patience()));
            },
        )?;
        let dispatcher = Dispatcher::open(&shared, &runtime, coalescer, &mut replies);
        let status = StatusCache::start(shared.replica.clone(), &runtime);
        let service = service(
            &shared,
            dispatcher.clone(),
            status,
            subscribers.clone(),
            PagePacer::start(&runtime),
        );
        let offload_thread = OffloadThread::open(number)?;
        Ok(Arc::new(ClientThread {
            shared: shared.clone(),
            runtime,
            service,
            dispatcher,
            offload_thread,
            connections: 0.into(),
            banks: Mutex::default(),
        }))
    };
    let door = Arc::new(Door {
        threads: (0..placement.threads)
            .map(open)
            .collect::<io::Result<_>>()?,
        shared: shared.clone(),
        placement,
    });
    acceptor.spawn(async move {
        let mut queue = HandshakeQueue::new(
            listener,
            CLIENT_HANDSHAKE_QUEUE,
            shared.metrics.callers.anonymous.clone(),
        );
        loop {
            let (socket, address, permit) = queue.accept().await;
            tokio::spawn(door.clone().authenticate(socket, address, permit));
        }
    });
    Ok(replies)
}

fn service(
    shared: &Arc<Shared>,
    dispatcher: Arc<Dispatcher>,
    status: StatusCache,
    subscribers: Arc<Subscribers>,
    pacer: PagePacer,
) -> ConnectRpcService {
    let router = Router::new()
        .add_service(Arc::new(ledger::Ledger {
            shared: shared.clone(),
            dispatcher: dispatcher.clone(),
            subscribers,
            pacer,
        }))
        .add_service(Arc::new(replica::Replica {
            shared: shared.clone(),
            dispatcher,
            status: status.clone(),
        }));
    let reflector = Reflector::from_descriptor_set_bytes(mendlog_api::FILE_DESCRIPTOR_SET)
        .expect("the descriptors were made by the build");
    let router = connectrpc_reflection::install(health::install(router, status), reflector);
    rights::assert_all_listed(router.methods());
    let limits = Limits::default()
        .with_max_message_size(MAX_MESSAGE)
        .with_max_request_body_size(MAX_MESSAGE)
        .with_element_memory_limit(MAX_DECODED_BYTES);
    // Turn compression off. The library enables every algorithm that any crate in the build has
    // compiled in, and a compressed message could use a thousand times the memory that it is
    // charged for.
    ConnectRpcService::new(router)
        .with_limits(limits)
        .with_compression(CompressionRegistry::new())
}

/// Admits connections, and hands each to a client thread.
struct Door {
    shared: Arc<Shared>,
    placement: Placement,
    threads: Vec<Arc<ClientThread>>,
}

impl Door {
    /// Authenticates a connection on the handshake thread. If it is admitted, spawns its session on
    /// a client thread.
    async fn authenticate(
        self: Arc<Self>,
        socket: TcpStream,
        address: SocketAddr,
        permit: HandshakePermit,
    ) {
        let Shared {
            security,
            metrics,
            connections,
            ..
        } = &*self.shared;
        let accepted_at = socket.local_addr().ok();
        let (transport, caller, grant) = match permit
            .run(socket, |socket| security.accept_client(socket))
            .await
        {
            Some(Ok(accepted)) => accepted,
            Some(Err(error)) => return metrics.client_handshake_failed(address, &error),
            None => return,
        };
        let metrics = metrics.callers.of(caller);
        let mut slot = match connections.register(caller, metrics.clone(), Instant::now()) {
            Ok(slot) => slot,
            Err(why) => return turn_away(transport, why).await,
        };
        slot.caller_context.accepted_at = accepted_at;
        let loads = self.threads.iter().map(|it| it.connections.load(Relaxed));
        self.threads[self.placement.choose(loads)].serve(transport, grant, slot, metrics);
    }
}

impl ClientThread {
    /// Spawns the session of an admitted connection on this thread.
    fn serve(
        self: &Arc<Self>,
        transport: Box<dyn Transport>,
        grant: ConnectionGrant,
        mut slot: ConnectionSlot,
        metrics: Arc<CallerMetrics>,
    ) {
        let caller = slot.caller_context.holder;
        let (time_slicer, offload_thread) = if slot.caller_context.is_limited() {
            let new = || {
                (
                    TimeSlicer::new(CLIENT_LONGEST_POLL, metrics.clone()),
                    self.offload_thread.for_bank(metrics),
                )
            };
            let (time_slicer, offload_thread) =
                self.banks.lock().entry(caller).or_insert_with(new).clone();
            (Some(time_slicer), offload_thread)
        } else {
            (None, self.offload_thread.clone())
        };
        let session = Arc::new(Session {
            thread: self.clone(),
            caller_context: CallerContext {
                certificate: grant.certificate,
                ..slot.caller_context.clone()
            },
            time_slicer,
            offload_thread,
        });
        self.connections.fetch_add(1, Relaxed);
        self.runtime.spawn(async move {
            tokio::select! {
                biased;
                () = grant.withdrawn() => session.caller_context.quota.metrics().refused("certificate_withdrawn"),
                () = slot.evicted() => {}
                () = http::serve(&session, transport) => {}
            }
session.thread.connections.fetch_sub(1, Relaxed);
        });
    }
}
