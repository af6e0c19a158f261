//! The client API: gRPC, and JSON for `curl`, on one port.
//!
//! Connections are assigned round-robin to a few client threads. Each thread does all the work for
//! its connections, from HTTP to validating transfers, and reaches the driver through its
//! [`Dispatcher`]. Large messages, which would delay the other connections, go to its
//! [`OffloadThread`].
//!
//! Two mechanisms keep one bank from harming the others here: connection limits ([`connections`])
//! and the memory quota ([`crate::quota`]). `docs/design/caller-limits.md` explains both.

mod coalesce;
mod connections;
mod controls;
mod convoy;
mod decode;
mod dispatch;
mod download;
mod encode;
mod feed;
mod followers;
mod frames;
mod grpc_stream;
mod health;
mod http2;
mod ledger;
mod metered;
mod offload_thread;
mod pipeline;
mod quota;
mod replica;
mod session;
mod stall;
mod turns;
mod upload;
mod wake_queue;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use connectrpc::{
    CompressionRegistry, ConnectError, ConnectRpcService, Limits, RequestContext, Router,
};
use connectrpc_reflection::Reflector;
use mendlog_ledger::{Caller, MAX_ITEMS};
use mendlog_replica::Config;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime;

use crate::Security;
use crate::net::handshakes::{HandshakePermit, HandshakeQueue};
use crate::observe::Monitor;
use crate::runtime::Handle;
use crate::status_cache::StatusCache;
use crate::threads::{self, ThreadPriority};
use coalesce::Coalescer;
use connections::BankLimits;
pub use connections::{Connections, Usage};
use dispatch::Dispatcher;
pub use dispatch::{BUFFERED_CALLS, Replies, Waiter};
use followers::Followers;
use offload_thread::OffloadThread;
use quota::MemoryQuota;
use session::Session;
use turns::Turns;

/// The largest request message. A request of 10,000 transfers has 1.6 MB, or about twice that as
/// JSON.
const MAX_MESSAGE: usize = 4 << 20;

/// The most memory that a message's repeated fields may use once decoded. This needs its own limit,
/// because two encoded bytes decode to a whole empty transfer.
const MAX_DECODED_BYTES: usize = 2 * MAX_ITEMS * size_of::<mendlog_api::TransferView>();

/// The most header bytes in a bank's call, counting 32 extra bytes per header. This is gRPC's usual
/// limit.
const MAX_HEADER_BYTES: usize = 8 << 10;

/// How long a client connection may be silent. An HTTP/2 connection is then pinged and has as long
/// again to answer. An HTTP/1 connection is closed.
const SILENCE: Duration = Duration::from_secs(20);

/// The size of the client port's handshake queue. It is enough for every bank to reconnect at once
/// after a replica fails.
const PENDING_HANDSHAKES: usize = 2048;

/// The longest that one poll of a task takes on a client thread. A longer poll is put down to
/// preemption, and only this much is charged to the bank's time slice.
const LONGEST_STEP: Duration = Duration::from_millis(2);

/// What all the client threads share.
pub struct Shared {
    config: Config,
    replica: Handle,
    security: Security,
    monitor: Arc<Monitor>,
    connections: Arc<Connections>,
}

impl Shared {
    /// Bundles what the client threads need.
    pub fn new(
        config: Config,
        replica: Handle,
        security: Security,
        monitor: Arc<Monitor>,
        connections: Arc<Connections>,
    ) -> Arc<Self> {
        Arc::new(Self {
            config,
            replica,
            security,
            monitor,
            connections,
        })
    }
}

/// The authenticated caller on a connection, with its memory quota and its limits.
#[derive(Clone)]
struct CallerContext {
    caller: Caller,
    quota: Arc<MemoryQuota>,
    limits: Arc<BankLimits>,
}

impl CallerContext {
    /// The caller of an RPC.
    fn of(context: &RequestContext) -> Result<&Self, ConnectError> {
        context
            .extensions()
            .get()
            .ok_or_else(|| ConnectError::unauthenticated("the caller is unknown"))
    }

    /// Whether the caller is a bank, and so subject to limits. The operator is trusted.
    fn is_bank(&self) -> bool {
        self.caller != Caller::Operator
    }

    /// A caller with its own memory pool and limits, for tests.
    #[cfg(test)]
    fn alone(caller: Caller) -> Self {
        Self {
            caller,
            quota: MemoryQuota::alone(),
            limits: Arc::new(BankLimits::new(Instant::now())),
        }
    }

    /// The caller of an RPC that only the operator may make, or a permission error that names the
    /// action `to`. The ledger authorizes all other calls.
    fn operator<'a>(context: &'a RequestContext, to: &str) -> Result<&'a Self, ConnectError> {
        Some(Self::of(context)?)
            .filter(|caller_context| caller_context.caller == Caller::Operator)
            .ok_or_else(|| ConnectError::permission_denied(format!("only the operator may {to}")))
    }
}

/// One thread that serves client connections.
struct ClientThread {
    shared: Arc<Shared>,
    runtime: runtime::Handle,
    service: ConnectRpcService,
    dispatcher: Arc<Dispatcher>,
    offload_thread: OffloadThread,
    /// Each bank's time slicer for this thread, and its handle to the offload thread.
    banks: Mutex<HashMap<Caller, (Arc<Turns>, OffloadThread)>>,
}

/// Starts `count` client threads. Their connections are accepted and authenticated on `acceptor`,
/// to which `listener` must belong. Returns the driver's handle for replying to calls.
pub fn start(
    shared: Arc<Shared>,
    count: usize,
    listener: TcpListener,
    acceptor: &runtime::Handle,
) -> io::Result<Replies> {
    let mut replies = Replies::default();
    let feeds_runtime = threads::spawn_runtime("feeds".into(), ThreadPriority::Live)?;
    let feeds_dispatcher = Dispatcher::open(&shared, &feeds_runtime, Arc::default(), &mut replies);
    let followers = Followers::start(shared.monitor.clone(), feeds_dispatcher, &feeds_runtime);
    let open = |number| {
        let coalescer = Arc::<Coalescer>::default();
        let runtime = threads::spawn_runtime_with(
            format!("clients-{number}"),
            ThreadPriority::Commit,
            |builder| {
                let (on_park, on_unpark) = (coalescer.clone(), coalescer.clone());
                builder.on_thread_park(move || on_park.end_turn());
                builder.on_thread_unpark(move || on_unpark.begin_turn());
            },
        )?;
        let dispatcher = Dispatcher::open(&shared, &runtime, coalescer, &mut replies);
        let status = StatusCache::start(shared.replica.clone(), &runtime);
        let service = service(&shared, dispatcher.clone(), status, followers.clone());
        let offload_thread = OffloadThread::open(number)?;
        Ok(Arc::new(ClientThread {
            shared: shared.clone(),
            runtime,
            service,
            dispatcher,
            offload_thread,
            banks: Mutex::default(),
        }))
    };
    let client_threads = (0..count).map(open).collect::<io::Result<Vec<_>>>()?;
    acceptor.spawn(async move {
        let mut queue = HandshakeQueue::new(
            listener,
            PENDING_HANDSHAKES,
            shared.monitor.callers.anonymous.clone(),
        );
        for thread in client_threads.iter().cycle() {
            let (socket, address, permit) = queue.accept().await;
            tokio::spawn(thread.clone().authenticate(socket, address, permit));
        }
    });
    Ok(replies)
}

fn service(
    shared: &Arc<Shared>,
    dispatcher: Arc<Dispatcher>,
    status: StatusCache,
    followers: Arc<Followers>,
) -> ConnectRpcService {
    let router = Router::new()
        .add_service(Arc::new(ledger::Ledger {
            dispatcher: dispatcher.clone(),
            followers,
        }))
        .add_service(Arc::new(replica::Replica {
            shared: shared.clone(),
            dispatcher,
            status: status.clone(),
        }));
    let reflector = Reflector::from_descriptor_set_bytes(mendlog_api::FILE_DESCRIPTOR_SET)
        .expect("the descriptors were made by the build");
    let router = connectrpc_reflection::install(health::install(router, status), reflector);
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

impl ClientThread {
    /// Authenticates a connection on the handshake thread. If it is admitted, spawns its session on
    /// this client thread.
    async fn authenticate(
        self: Arc<Self>,
        socket: TcpStream,
        address: SocketAddr,
        permit: HandshakePermit,
    ) {
        let Shared {
            security,
            monitor,
            connections,
            ..
        } = &*self.shared;
        let (wire, caller, pass) = match permit
            .run(socket, |socket| security.accept_client(socket))
            .await
        {
            Some(Ok(accepted)) => accepted,
            Some(Err(error)) => return monitor.client_handshake_failed(address, &error),
            None => return,
        };
        let metrics = monitor.callers.of(caller);
        let Some(mut slot) = connections.register(caller, metrics.clone(), Instant::now()) else {
            return;
        };
        let (turns, offload_thread) = if slot.caller_context.is_bank() {
            let new = || {
                (
                    Turns::new(LONGEST_STEP, metrics.clone()),
                    self.offload_thread.for_bank(metrics),
                )
            };
            let (turns, offload_thread) =
                self.banks.lock().entry(caller).or_insert_with(new).clone();
            (Some(turns), offload_thread)
        } else {
            (None, self.offload_thread.clone())
        };
        let session = Arc::new(Session {
            thread: self.clone(),
            caller_context: slot.caller_context.clone(),
            turns,
            offload_thread,
        });
        self.runtime.spawn(async move {
            tokio::select! {
                biased;
                () = pass.withdrawn() => session.caller_context.quota.metrics().refused("certificate_withdrawn"),
                () = slot.evicted() => {}
                () = session.serve(wire) => {}
            }
        });
    }
}
