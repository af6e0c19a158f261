//! What an operator can see of a replica: metrics, probes and the console.
//!
//! It all runs on one thread of its own. A call pays for a few additions in [`calls`], and the
//! driver for one status a second and one for each scrape.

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

/// A restarted replica follows the primary at once, but its reads wait until it has replayed its
/// log. This is more entries than are ever in flight, and a fraction of a second's replay.
const MAX_LAG: u64 = 250_000;

/// Real vitals are a few thousand bytes at most.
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

/// Whether clients should be sent to a replica, and if not, why not.
pub fn readiness(status: &Status) -> Result<(), String> {
    match status.role {
        _ if !status.trouble.is_empty() => Err(status.trouble.clone()),
        Role::Backup if lag(status) > MAX_LAG => Err(format!("{} entries behind", lag(status))),
        Role::Primary | Role::Backup => Ok(()),
        Role::ChangingView => Err("changing view".into()),
        Role::Recovering => Err("recovering".into()),
    }
}

/// Whoever has only the log to go by should learn from it too why writes are refused.
fn log_change(logged: &mut String, trouble: &str) {
    match trouble {
        _ if trouble == logged => return,
        "" => tracing::info!(event = "TroubleOver", "the trouble is over"),
        _ => tracing::warn!(event = "Trouble", "{trouble}"),
    }
    trouble.clone_into(logged);
}

/// An error's words without its numbers, such as the time at which a certificate was found expired.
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

    /// Takes this replica's vitals on each whole second and tells its peers. Theirs are taken at
    /// about the same moment, so half a second later all have come, and the second can be plotted.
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

    /// Takes a peer's vitals.
    pub fn hear(&self, peer: ReplicaId, bytes: &[u8]) {
        if let Some(Ok(console_sample)) =
            (bytes.len() <= MAX_CONSOLE_SAMPLE).then(|| serde_json::from_slice(bytes))
        {
            self.console_state
                .lock()
                .post(Instant::now(), peer, console_sample);
        }
    }

    pub fn peer_refused(&self) {
        self.callers.anonymous.refused("peer_handshake");
        self.refused_connections.fetch_add(1, Relaxed);
    }

    /// A handshake that merely broke off, as a load balancer's probe does, is not a refusal.
    pub fn client_handshake_failed(&self, address: SocketAddr, error: &std::io::Error) {
        if error.kind() == ErrorKind::InvalidData {
            self.callers.anonymous.refused("client_handshake");
            self.refused_connections.fetch_add(1, Relaxed);
            // One client that keeps knocking should not hide the others, nor many of them fill the
            // log.
            if let Some(skipped) = self.complaints.lock().admit(gist(error), Instant::now()) {
                tracing::warn!(event = "ClientRefused", %address, skipped, "refused a client: {error}");
            }
        }
    }

    fn disk_seconds_left(&self, status: &Status) -> Option<f64> {
        self.growth.lock().seconds_to_fill(
            status
                .free_bytes
                .saturating_sub(self.config.tuning.reserve_bytes),
        )
    }

    fn console(&self) -> String {
        self.console_state.lock().to_json(
            Instant::now(),
            &self.config,
            self.security.cert_stats().is_some(),
        )
    }
}
