//! Starts a replica: binds its ports, opens its disk, and wires the driver to the API, the peer
//! links and the monitor.
//!
//! The steps that can fail for a wrong configuration come first, so that a refused start changes
//! nothing on the disk.

use std::io;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use mendlog_replica::{Config, OpenError, Replica, StopReason};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::runtime;

use crate::disk::Writer;
use crate::net::peers::{Links, Runtimes};
use crate::observe::Monitor;
use crate::runtime::{Clock, Driver, Handle, Input};
use crate::threads::{
    ThreadPriority, spawn_runtime, spawn_space_keeper, spawn_warmers, usual_client_threads,
};
use crate::{DirectoryError, FileDisk, IoInUse, IoMode, Security, net::handshakes, observe, rpc};

/// How long a replica that is shutting down waits for another to become the primary.
const HANDOVER: Duration = Duration::from_secs(1);

/// How long a replica that is shutting down waits for its last replies and messages to reach their
/// sockets.
const LAST_WORDS: Duration = Duration::from_millis(20);

/// How often the process checks whether the replica has stopped itself. A stopped replica is inert,
/// so this need not be quick.
const STOP_CHECK: Duration = Duration::from_millis(500);

/// Everything that is needed to start a replica.
pub struct Options {
    /// The configuration of the deterministic core.
    pub config: Config,
    /// The data directory.
    pub data: PathBuf,
    /// The peer address of each replica, as `host:port` in order of replica number, including this
    /// one.
    pub peers: Vec<String>,
    /// The address on which to listen for peers.
    pub peer_listen: String,
    /// The address on which to listen for clients.
    pub listen: String,
    /// The address on which to serve metrics, probes and the console, if any.
    pub http: Option<String>,
    /// How connections are authenticated.
    pub security: Security,
    /// How the log and the superblock are written.
    pub io: IoMode,
    /// The number of threads that serve clients. `None` chooses one to suit the machine.
    pub client_threads: Option<NonZero<u8>>,
}

/// Why a replica could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A port could not be bound.
    #[error("cannot listen for {whom} on {address}: {source}")]
    Listen {
        /// Whom the port is for: peers, clients or operators.
        whom: &'static str,
        /// The address as it was given.
        address: String,
        /// The operating system's error.
        source: io::Error,
    },
    /// The data directory is in use, or is not mendlog's.
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    /// The data in the directory does not belong to this replica, or cannot be used.
    #[error(transparent)]
    Open(#[from] OpenError),
    /// The operating system refused something else, such as a thread.
    #[error(transparent)]
    System(#[from] io::Error),
}

/// A running replica. Its threads run until the process ends. There is no orderly shutdown to
/// perform, because a replica must survive being killed at any moment.
pub struct Server {
    handle: Handle,
    address: SocketAddr,
    boot_id: u64,
    io: IoInUse,
}

impl Server {
    /// Starts a replica on threads of its own.
    pub async fn start(options: Options) -> Result<Self, StartError> {
        let Options {
            config,
            data,
            peers,
            peer_listen,
            listen,
            http,
            security,
            io,
            client_threads,
        } = options;
        assert_eq!(peers.len(), usize::from(config.cluster.replicas));
        let open_files = raise_open_file_limit();
        let runtimes = Runtimes {
            live: spawn_runtime("live".into(), ThreadPriority::Commit)?,
            bulk: spawn_runtime("bulk".into(), ThreadPriority::Background)?,
            handshakes: spawn_runtime("handshakes".into(), ThreadPriority::Background)?,
        };
        let peer_listener = bind(&runtimes.handshakes, "peers", peer_listen).await?;
        let client_listener = bind(&runtimes.handshakes, "clients", listen).await?;
        handshakes::limit_segment_size(&client_listener);
        let address = client_listener.local_addr()?;
        let watcher = spawn_runtime("monitor".into(), ThreadPriority::Background)?;
        let http_listener = match http {
            Some(http) => Some(bind(&watcher, "operators", http).await?),
            None => None,
        };

        let disk = Arc::new(FileDisk::open(&data)?);
        let clock = Clock::start();
        let seed = getrandom::u64().map_err(io::Error::from)?;
        let replica = Replica::open(config.clone(), disk.clone(), seed, clock.now())?;
        let boot_id = replica.boot_id();

        let handle = Handle::default();
        let inbox = handle.clone();
        let (writer, io) = Writer::start(disk.clone(), io, &runtimes.live, move |done| {
            inbox.send(Input::Done(done))
        })?;
        let connections = rpc::Connections::within(open_files);
        let monitor = Monitor::new(
            config.clone(),
            handle.clone(),
            security.clone(),
            connections.clone(),
        );
        let shared = rpc::Shared::new(
            config.clone(),
            handle.clone(),
            security.clone(),
            monitor.clone(),
            connections.clone(),
        );
        let client_threads =
            client_threads.map_or_else(usual_client_threads, |threads| threads.get().into());
        let replies = rpc::start(
            shared,
            client_threads,
            client_listener,
            &runtimes.handshakes,
        )?;
        runtimes.bulk.spawn(connections.clone().keep_reclaiming());
        let live = runtimes.live.clone();
        let links = Links::start(
            &config,
            &peers,
            security,
            peer_listener,
            runtimes,
            handle.clone(),
            monitor.clone(),
        );
        watcher.spawn(monitor.clone().keep_watch(links.broadcast_status()));
        if let Some(listener) = http_listener {
            watcher.spawn(observe::serve(monitor, listener));
        }
        spawn_warmers()?;
        spawn_space_keeper(disk, config.tuning.reserve_bytes)?;
        crate::heap::spawn_trimmer(handle.clone(), connections)?;
        Driver::new(replica, clock, handle.clone(), links, replies, writer).spawn(&live)?;
        Ok(Self {
            handle,
            address,
            boot_id,
            io,
        })
    }

    /// A handle for reading the replica's status.
    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// The random number that distinguishes this start of the replica from all others.
    pub fn boot_id(&self) -> u64 {
        self.boot_id
    }

    /// How the replica writes its log and superblock.
    pub fn io(&self) -> &IoInUse {
        &self.io
    }

    /// The address on which the replica listens for clients.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Completes if the replica stops itself, for example because its disk belongs to another
    /// cluster. The process should then exit.
    pub async fn stopped(&self) -> StopReason {
        loop {
            tokio::time::sleep(STOP_CHECK).await;
            if let Some(reason) = self.handle.status().await.stopped {
                return reason;
            }
        }
    }

    /// Hands over to another primary, if that can be done quickly. The process should then exit.
    pub async fn retire(self) {
        tokio::time::timeout(HANDOVER, self.handle.retire())
            .await
            .ok();
        tokio::time::sleep(LAST_WORDS).await;
    }
}

/// Binds a listener on `runtime`, because Tokio registers a socket with the runtime that creates
/// it.
async fn bind(
    runtime: &runtime::Handle,
    whom: &'static str,
    address: String,
) -> Result<TcpListener, StartError> {
    let listen = async move {
        handshakes::listen(&address)
            .await
            .map_err(|source| StartError::Listen {
                whom,
                address,
                source,
            })
    };
    runtime.spawn(listen).await.map_err(io::Error::from)?
}

/// Raises the limit on open files to the maximum, and returns the new limit. The usual 1,024 is
/// less than one connection per bank.
fn raise_open_file_limit() -> u64 {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .ok();
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
