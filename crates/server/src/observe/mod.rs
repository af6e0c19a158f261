//! Observability: the metrics page, health probes and the web console.
//!
//! All of it runs on the `monitor` thread, and reads what other modules record in
//! [`crate::metrics`]. The driver pays for one status report a second, and one per scrape.

mod callers;
mod calls;
mod console_sample;
mod console_state;
mod feeds;
mod http;
mod metrics;
mod queues;

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use mendlog_base::ReplicaId;
use mendlog_replica::{Config, Role, Status};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::Security;
use crate::log_rate_limiter::LogRateLimiter;
use crate::rpc::Connections;
use crate::runtime::Handle;
pub use callers::CallerMetrics;
use callers::Callers;
pub use calls::CallKind;
use calls::Calls;
use console_sample::{ConsoleSample, Growth, lag};
use console_state::ConsoleState;
use feeds::FeedMetrics;
pub use feeds::PageSource;
pub use http::serve;
pub use queues::{QueueMeter, QueueName, Queues};

const SECOND: Duration = Duration::from_secs(1);

/// A backup that has more unapplied entries than this is not ready. A restarted replica follows the
/// primary at once, but its reads wait until it has replayed its log. This exceeds the entries that
/// are ever in flight, and takes a fraction of a second to replay.
const MAX_LAG: u64 = 250_000;

/// The largest console sample that is accepted from a peer. Real ones have a few thousand bytes.
const MAX_CONSOLE_SAMPLE: usize = 64 << 10;

pub struct Monitor {
    pub calls: Calls,
    pub callers: Callers,
    pub feeds: FeedMetrics,
    pub queues: Queues,
    config: Config,
    replica: Handle,
    security: Security,
    connections: Arc<Connections>,
    refused_connections: AtomicU64,
    complaints: Mutex<LogRateLimiter<String>>,
    growth: Mutex<Growth>,
    console_state: Mutex<ConsoleState>,
}

/// Whether clients should be sent to this replica. The error says why not.
pub fn readiness(status: &Status) -> Result<(), String> {
    match status.role {
        _ if !status.trouble.is_empty() => Err(status.trouble.clone()),
        Role::Backup if lag(status) > MAX_LAG => Err(format!("{} entries behind", lag(status))),
        Role::Primary | Role::Backup => Ok(()),
        Role::ChangingView => Err("changing view".into()),
        Role::Recovering => Err("recovering".into()),
    }
}

/// Logs each change in the status's `trouble` text, so that the log too says why writes are
/// refused. `logged` is the text that was logged last.
fn log_change(logged: &mut String, trouble: &str) {
    match trouble {
        _ if trouble == logged => return,
        "" => tracing::info!(event = "TroubleOver", "the trouble is over"),
        _ => tracing::warn!(event = "Trouble", "{trouble}"),
    }
    trouble.clone_into(logged);
}

/// An error's message without its digits, so that errors which differ only in a timestamp share one
/// log rate limit.
fn gist(error: &std::io::Error) -> String {
    error.to_string().replace(|c: char| c.is_ascii_digit(), "")
}

impl Monitor {
    pub fn new(
        config: Config,
        replica: Handle,
        security: Security,
        connections: Arc<Connections>,
    ) -> Arc<Self> {
        Arc::new(Self {
            calls: Calls::default(),
            callers: Callers::default(),
            feeds: FeedMetrics::default(),
            queues: Queues::default(),
            console_state: Mutex::new(ConsoleState::new(config.cluster.replicas)),
            config,
            replica,
            security,
            connections,
            refused_connections: AtomicU64::new(0),
            complaints: Mutex::new(LogRateLimiter::new(2, 30 * SECOND)),
            growth: Mutex::default(),
        })
    }

    /// Takes a console sample on each whole second, and sends it to the peers. Peers do the same,
    /// so half a second later all samples have arrived and that second is plotted. Never returns.
    pub async fn keep_watch(self: Arc<Self>, tell_peers: impl Fn(&[u8])) {
        let mut trouble = String::new();
        loop {
            let wall = SystemTime::now()
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default();
            sleep(SECOND - Duration::from_nanos(wall.subsec_nanos().into())).await;
            let (waits, status) = (self.calls.take_waits(), self.replica.status().await);
            log_change(&mut trouble, &status.trouble);
            let steady = readiness(&status).is_ok() && status.catch_up.is_none();
            self.growth
                .lock()
                .observe(Instant::now(), steady.then_some(status.stored_bytes));
            let console_sample =
                ConsoleSample::new(&status, self.disk_seconds_left(&status), waits);
            tell_peers(&serde_json::to_vec(&console_sample).expect("vitals are plain data"));
            self.console_state
                .lock()
                .post(Instant::now(), self.config.me, console_sample);

            sleep(SECOND / 2).await;
            self.console_state
                .lock()
                .plot(Instant::now(), wall.as_secs() + 1);
        }
    }

    /// Stores a console sample from `peer`. An oversized or invalid one is ignored.
    pub fn hear(&self, peer: ReplicaId, bytes: &[u8]) {
        if let Some(Ok(console_sample)) =
            (bytes.len() <= MAX_CONSOLE_SAMPLE).then(|| serde_json::from_slice(bytes))
        {
            self.console_state
                .lock()
                .post(Instant::now(), peer, console_sample);
        }
    }

    /// Counts a connection to the peer port that was refused.
    pub fn peer_refused(&self) {
        self.callers.anonymous.refused("peer_handshake");
        self.refused_connections.fetch_add(1, Relaxed);
    }

    /// Counts and logs a refused handshake on the client port. One that merely broke off, like a
    /// load balancer's probe, is ignored.
    pub fn client_handshake_failed(&self, address: SocketAddr, error: &std::io::Error) {
        if error.kind() == ErrorKind::InvalidData {
            self.callers.anonymous.refused("client_handshake");
            self.refused_connections.fetch_add(1, Relaxed);
            // Limit the lines for each kind of error, so that one retrying client neither fills the
            // log nor hides other errors.
            if let Some(skipped) = self.complaints.lock().admit(gist(error), Instant::now()) {
                tracing::warn!(event = "ClientRefused", %address, skipped, "refused a client: {error}");
            }
        }
    }

    /// How long the disk will last. History cannot be deleted while a store of the archive is
    /// failing, so the forecast then leaves out what was deleted before.
    pub fn disk_seconds_left(&self, status: &Status) -> Option<f64> {
        let room = status
            .free_bytes
            .saturating_sub(self.config.tuning.reserve_bytes);
        let growth = self.growth.lock();
        match console_sample::archive_trouble(status) {
            Some(_) => growth.seconds_to_fill_without_deleting(room),
            None => growth.seconds_to_fill(room),
        }
    }

    fn console(&self) -> String {
        self.console_state.lock().to_json(
            Instant::now(),
            &self.config,
            self.security.cert_stats().is_some(),
        )
    }
}
