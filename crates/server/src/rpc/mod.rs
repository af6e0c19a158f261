//! The API: gRPC, and JSON for `curl`, on one port.
//!
//! Connections are dealt out among a few client threads. Each does all the work of its connections,
//! from HTTP to checking each transfer, and reaches the driver through its [`Dispatcher`]. Only
//! what would keep the others waiting goes to its [`OffloadThread`].
//!
//! Two mechanisms keep one bank from harming the others here: connection limits ([`connections`])
//! and the memory quota ([`quota`]). `docs/design/caller-limits.md` explains both.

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

/// The largest request is 10,000 transfers: 1.6 MB, or about twice that as JSON.
const MAX_MESSAGE: usize = 4 << 20;

/// For a message's lists once they are decoded. Two bytes on the wire make a whole empty transfer.
const MAX_DECODED_BYTES: usize = 2 * MAX_ITEMS * size_of::<mendlog_api::TransferView>();

/// For a bank's call, counting 32 bytes more for each header. It is gRPC's usual limit.
const MAX_HEADER_BYTES: usize = 8 << 10;

/// A connection that is this silent is asked whether it is still there, and has as long again to
/// answer.
const SILENCE: Duration = Duration::from_secs(20);

/// Enough for every bank to come at once from a replica that has died.
const PENDING_HANDSHAKES: usize = 2048;

/// No task runs for longer than this at a time on a client thread, unless the thread is preempted.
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

/// Who is on a connection, and how much it may have under way.
#[derive(Clone)]
struct CallerContext {
    caller: Caller,
    quota: Arc<MemoryQuota>,
    limits: Arc<BankLimits>,
}

impl CallerContext {
    fn of(context: &RequestContext) -> Result<&Self, ConnectError> {
        context
            .extensions()
            .get()
            .ok_or_else(|| ConnectError::unauthenticated("the caller is unknown"))
    }

    /// Banks have limits. The operator is trusted.
    fn is_bank(&self) -> bool {
        self.caller != Caller::Operator
    }

    /// A caller who shares nothing with any other.
    #[cfg(test)]
    fn alone(caller: Caller) -> Self {
        Self {
            caller,
            quota: MemoryQuota::alone(),
            limits: Arc::new(BankLimits::new(Instant::now())),
        }
    }

    /// For a call that no bank may make. What a bank may do with the others is for the ledger to
    /// say.
    fn operator<'a>(context: &'a RequestContext, to: &str) -> Result<&'a Self, ConnectError> {
        Some(Self::of(context)?)
            .filter(|caller_context| caller_context.caller == Caller::Operator)
            .ok_or_else(|| ConnectError::permission_denied(format!("only the operator may {to}")))
    }
}

struct ClientThread {
    shared: Arc<Shared>,
    runtime: runtime::Handle,
    service: ConnectRpcService,
    dispatcher: Arc<Dispatcher>,
    offload_thread: OffloadThread,
    /// Each bank's turns on this thread, and its handle to the offload thread.
    banks: Mutex<HashMap<Caller, (Arc<Turns>, OffloadThread)>>,
}

/// Starts the client threads, and accepts and authenticates their connections on the runtime that
/// `listener` belongs to.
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
        let (service, offload_thread) = (
            service(&shared, dispatcher.clone(), status, followers.clone()),
            OffloadThread::open(number)?,
        );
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
    // The library's default is every compression that any crate in the build has turned on. A
    // message would then take a thousand times the memory that it is charged for.
    ConnectRpcService::new(router)
        .with_limits(limits)
        .with_compression(CompressionRegistry::new())
}

impl ClientThread {
    /// Runs on the handshake thread, and hands the connection to this one only if it is admitted.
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
