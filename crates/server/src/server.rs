//! Puts the pieces together, in an order that lets a refused start change nothing.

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

/// How long a replica that is told to stop waits for another to take over.
const HANDOVER: Duration = Duration::from_secs(1);

/// Time for the last replies and messages to reach their sockets.
const LAST_WORDS: Duration = Duration::from_millis(20);

/// How often to look whether the replica has stopped itself. It does nothing in the meantime, so
/// there is no hurry.
const STOP_CHECK: Duration = Duration::from_millis(500);

pub struct Options {
    pub config: Config,
    pub data: PathBuf,
    /// A `host:port` for each replica of the cluster, this one included.
    pub peers: Vec<String>,
    pub peer_listen: String,
    pub listen: String,
    /// Where to serve metrics, probes and the console.
    pub http: Option<String>,
    pub security: Security,
    /// How the log and the superblock are written.
    pub io: IoMode,
    /// How many threads serve clients, if not as many as suit this machine.
    pub client_threads: Option<NonZero<u8>>,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen for {whom} on {address}: {source}")]
    Listen {
        whom: &'static str,
        address: String,
        source: io::Error,
    },
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    System(#[from] io::Error),
}

/// A running replica. Its threads run until the process ends: a replica must survive being killed
/// at any moment, so there is nothing to put away.
pub struct Server {
    handle: Handle,
    address: SocketAddr,
    boot_id: u64,
    io: IoInUse,
}

impl Server {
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

        let (disk, clock) = (Arc::new(FileDisk::open(&data)?), Clock::start());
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

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// The random number that tells this start of the replica from every other.
    pub fn boot_id(&self) -> u64 {
        self.boot_id
    }

    /// How it writes the log and the superblock.
    pub fn io(&self) -> &IoInUse {
        &self.io
    }

    /// Where clients connect.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Ends if the replica stops itself, having found that its disk is not its cluster's. The
    /// process should then exit.
    pub async fn stopped(&self) -> StopReason {
        loop {
            tokio::time::sleep(STOP_CHECK).await;
            if let Some(reason) = self.handle.status().await.stopped {
                return reason;
            }
        }
    }

    /// Hands over to another replica, if that can be done soon. The process should then exit.
    pub async fn retire(self) {
        tokio::time::timeout(HANDOVER, self.handle.retire())
            .await
            .ok();
        tokio::time::sleep(LAST_WORDS).await;
    }
}

/// A socket belongs to the runtime on which it was made.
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

/// The usual limit of 1,024 is less than a connection for each bank. Gives the limit now in force.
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
