//! Starts a replica: binds its ports, opens its disk, and wires the driver to the API, the peer
//! links and the monitor.
//!
//! The steps that can fail for a wrong configuration come first, so that a refused start changes
//! nothing on the disk.

use std::io;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use mendlog_archive::Addresses;
use mendlog_replica::{Config, OpenError, Replica, Status, StopReason};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::runtime;

use crate::ReceiptKeyFile;
use crate::config::{
    DESCRIPTOR_TABLE_SIZE, HANDOVER_TIMEOUT, LISTING_RETRY_PERIOD, MIN_OPEN_FILES, SHUTDOWN_LINGER,
    STOP_CHECK_PERIOD,
};
use crate::directory_watch::DirectoryWatch;
use crate::disk::{AtPath, Writer, spawn_space_keeper};
use crate::inbox::Handle;
use crate::metrics::Metrics;
use crate::net::peers::{AddressBook, Links, Runtimes};
use crate::net::security::TlsError;
use crate::observe::{Monitor, Pages};
use crate::runtime::{Clock, Driver};
use crate::threads::{ThreadPriority, spawn_prefaulters, spawn_purger, spawn_runtime};
use crate::{
    DirectoryError, FileDisk, Founder, IoInUse, IoMode, Security, net::handshakes, observe, rpc,
};

/// Everything that is needed to start a replica.
pub struct Options {
    /// The configuration of the deterministic core.
    pub config: Config,
    /// The data directory.
    pub data: PathBuf,
    /// The file of the key that signs receipts. It must also be the `receipt_key` of `config`.
    pub receipt_key: Arc<ReceiptKeyFile>,
    /// Where the members listen for their peers. It must have this one.
    pub peers: AddressBook,
    /// The address on which to listen for peers.
    pub peer_listen: String,
    /// The address on which to listen for clients.
    pub listen: String,
    /// The address on which to serve metrics, probes and the console, if any.
    pub http: Option<String>,
    /// Whether the metrics on the `http` port have a series for each bank, although that port asks
    /// for no certificate.
    pub bank_metrics: bool,
    /// The version and build of the program, for the status, the metrics and the console.
    pub version: &'static str,
    /// How connections are authenticated.
    pub security: Security,
    /// How the log and the superblock are written.
    pub io: IoMode,
    /// The number of threads that serve clients. `None` chooses a number to suit the machine.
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
    /// The deny list is unusable, and the log cannot stand in for it.
    #[error(transparent)]
    DenyList(#[from] TlsError),
    /// The process may have too few files open.
    #[error("the limit on open files is {0}, and a replica needs at least {MIN_OPEN_FILES}")]
    TooFewFiles(u64),
    /// Some other operating system call failed, such as starting a thread.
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
    watch: DirectoryWatch,
    send_last_sample: Box<dyn Fn(&Status) + Send + Sync>,
}

impl Server {
    /// Starts a replica on threads of its own.
    pub async fn start(options: Options, founder: Arc<dyn Founder>) -> Result<Self, StartError> {
        let Options {
            mut config,
            data,
            receipt_key,
            peers,
            peer_listen,
            listen,
            http,
            bank_metrics,
            version,
            security,
            io,
            client_threads,
        } = options;
        let open_files = raise_open_file_limit();
        if open_files < MIN_OPEN_FILES {
            return Err(StartError::TooFewFiles(open_files));
        }
        grow_descriptor_table(open_files);
        let runtimes = Runtimes::start()?;
        let peer_listener = bind(&runtimes.handshakes, "peers", peer_listen).await?;
        let client_listener = bind(&runtimes.handshakes, "clients", listen).await?;
        handshakes::limit_segment_size(&client_listener);
        let address = client_listener.local_addr()?;
        config.archive.addresses = Some(own_addresses(&config, &peers, address));
        let monitor_runtime = spawn_runtime("monitor".into(), ThreadPriority::Background)?;
        let http_listener = match http {
            Some(http) => Some(bind(&monitor_runtime, "operators", http).await?),
            None => None,
        };

        let disk = Arc::new(open_disk(&data).await?);
        receipt_key.attach(disk.directory()?);
        let clock = Clock::start();
        config.uptime = clock.uptime();
        let seed = getrandom::u64().map_err(io::Error::from)?;
        let replica = Replica::open(config.clone(), disk.clone(), seed, clock.now())?;
        let boot_id = replica.boot_id();
        // A replica with no peers cannot tell whether its disk is from before a denial.
        if config.cluster.replicas == 1 {
            security.require_deny_list().await?;
        }
        // Only now is the directory known to be this replica's, and in use by no other process.
        if let Some(scratch) = &config.archive.scratch {
            scratch.clear();
        }

        let handle = Handle::default();
        let watch = DirectoryWatch::start(disk.clone(), data, receipt_key, handle.clone())?;
        let inbox = handle.clone();
        let (writer, io) = Writer::start(disk.clone(), io, move |done| inbox.send_urgent(done))?;
        let connections = rpc::Connections::within(open_files, config.tuning.memory_bytes);
        let mut metrics = Metrics::default();
        metrics.disk = disk.usage();
        let metrics = Arc::new(metrics);
        metrics.events.lock().start(&config, version);
        let monitor = Monitor::new(
            config.clone(),
            metrics.clone(),
            handle.clone(),
            security.clone(),
            connections.clone(),
            version,
            address,
        );
        let pages = Pages::new(monitor.clone(), &monitor_runtime, bank_metrics);
        let shared = rpc::Shared::new(
            config.clone(),
            handle.clone(),
            security.clone(),
            metrics.clone(),
            connections.clone(),
            version,
            pages.for_operator(),
            watch.clone(),
            rpc::OpenGate::new(disk.clone()),
            peers.clone(),
            founder,
        );
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let placement = rpc::Placement::new(client_threads, cores, open_files);
        let replies = rpc::start(shared, placement, client_listener, &runtimes.handshakes)?;
        runtimes.bulk.spawn(connections.clone().keep_reclaiming());
        let live = runtimes.live.clone();
        let on_sample = {
            let monitor = monitor.clone();
            Box::new(move |peer, sample: &[u8]| monitor.on_peer_sample(peer, sample))
        };
        let links = Links::start(
            &config,
            peers,
            security.clone(),
            peer_listener,
            runtimes,
            handle.clone(),
            metrics.clone(),
            on_sample,
        );
        monitor_runtime.spawn(monitor.clone().sample_forever(links.broadcast_status()));
        let send_to_peers = links.broadcast_last_status();
        let send_last_sample =
            move |status: &Status| monitor.send_last_sample(status, &send_to_peers);
        if let Some(listener) = http_listener {
            monitor_runtime.spawn(observe::serve(pages, listener));
        }
        spawn_prefaulters()?;
        spawn_purger()?;
        spawn_space_keeper(disk, config.tuning.reserve_bytes)?;
        Driver::new(
            replica,
            clock,
            handle.clone(),
            links,
            replies,
            writer,
            &metrics,
        )?
        .spawn(&live, security)?;
        Ok(Self {
            handle,
            address,
            boot_id,
            io,
            watch,
            send_last_sample: Box::new(send_last_sample),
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
            tokio::time::sleep(STOP_CHECK_PERIOD).await;
            if let Some(reason) = self.handle.status().await.stopped {
                return reason;
            }
        }
    }

    /// Completes if another replica's directory appears at the path of the data directory, as when a
    /// disk is mounted there. The process should then exit, so that it is started on that disk.
    pub async fn directory_replaced(&self) {
        while self.watch.at_path() != AtPath::OtherReplica {
            tokio::time::sleep(STOP_CHECK_PERIOD).await;
        }
    }

    /// If this replica is the primary, hands the role to another replica, waiting only briefly. The
    /// process should then exit.
    pub async fn retire(self) {
        tokio::time::timeout(HANDOVER_TIMEOUT, self.handle.retire())
            .await
            .ok();
        let send_last_sample = async {
            (self.send_last_sample)(&self.handle.status().await);
            // Ask for the status again, only to wait for one more round trip to the driver. The
            // live peer links share the driver's thread, so by the time the driver answers, they
            // have had a chance to send the last console sample.
            self.handle.status().await;
        };
        tokio::time::timeout(HANDOVER_TIMEOUT, send_last_sample)
            .await
            .ok();
        tokio::time::sleep(SHUTDOWN_LINGER).await;
    }
}

/// Opens the data directory, and waits for as long as its device fails to list it.
async fn open_disk(path: &Path) -> Result<FileDisk, DirectoryError> {
    let may_pass = |error: &io::Error| {
        matches!(
            Errno::from_io_error(error),
            Some(Errno::IO | Errno::TIMEDOUT | Errno::STALE)
        )
    };
    let mut has_logged = false;
    loop {
        let error = match FileDisk::open(path) {
            Err(DirectoryError::Io(error)) if may_pass(&error) => error,
            opened => return opened,
        };
        if !std::mem::replace(&mut has_logged, true) {
            tracing::warn!(
                event = "DataDirectoryUnreadable",
                "cannot list {}: {error}; the replica retries, and changes nothing",
                path.display()
            );
        }
        tokio::time::sleep(LISTING_RETRY_PERIOD).await;
    }
}

/// Where another machine can reach this replica, which listens for clients on `listen`.
fn own_addresses(config: &Config, peers: &AddressBook, listen: SocketAddr) -> Addresses {
    let peer = peers.get(config.me).expect("the settings have it");
    let client = match peer.rsplit_once(':') {
        Some((host, _)) if listen.ip().is_unspecified() => format!("{host}:{}", listen.port()),
        _ => listen.to_string(),
    };
    Addresses {
        replica: config.me.0,
        peer,
        client: Some(client),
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

/// Makes the kernel's table of descriptors as large as the replica can need, by opening the highest
/// for a moment. Linux doubles a full table, and every thread that needs a descriptor meanwhile
/// waits for tens of milliseconds. A flood of sockets would cause several such waits in a row.
fn grow_descriptor_table(open_files: u64) {
    let highest = open_files.min(DESCRIPTOR_TABLE_SIZE) - 1;
    // If this fails, the table only grows later.
    rustix::io::fcntl_dupfd_cloexec(io::stderr(), highest as i32).ok();
}

/// Tries to raise the soft limit on open files to the hard limit, and returns the limit that is
/// then in force. The usual limit of 1,024 is too low for every bank to connect.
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
