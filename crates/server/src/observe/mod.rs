//! Observability: the metrics page, health probes and the web console.
//!
//! All of it runs on the `monitor` thread, and reads what other modules record in
//! [`crate::metrics`]. The only cost to the thread that runs the replica is one status report a
//! second, and one per scrape.

mod console_banks;
mod console_sample;
mod console_state;
mod http;
mod pages;
mod scrape;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use mendlog_base::ReplicaId;
use mendlog_replica::{Config, Status, WireVersion};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::Security;
use crate::config::{CONSOLE_DETAIL_PERIOD, MAX_CONSOLE_SAMPLE};
use crate::inbox::Handle;
use crate::metrics::{ConsoleEvent, Metrics};
use crate::rpc::Connections;
use crate::status::readiness;
use console_banks::BankSampler;
use console_sample::ConsoleSample;
use console_state::ConsoleState;
pub use http::serve;
pub use pages::Pages;

const SECOND: Duration = Duration::from_secs(1);

/// The sources of everything that the [`Pages`] show, and the console's state.
pub struct Monitor {
    metrics: Arc<Metrics>,
    config: Config,
    replica: Handle,
    security: Security,
    connections: Arc<Connections>,
    version: &'static str,
    /// Where this replica listens for clients.
    address: SocketAddr,
    started: Instant,
    console_state: Mutex<ConsoleState>,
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

impl Monitor {
    /// A monitor with an empty console. It samples nothing until [`Self::sample_forever`] runs.
    pub fn new(
        config: Config,
        metrics: Arc<Metrics>,
        replica: Handle,
        security: Security,
        connections: Arc<Connections>,
        version: &'static str,
        address: SocketAddr,
    ) -> Arc<Self> {
        Arc::new(Self {
            metrics,
            console_state: Mutex::new(ConsoleState::new(config.cluster.replicas)),
            config,
            replica,
            security,
            connections,
            version,
            address,
            started: Instant::now(),
        })
    }

    /// Takes a console sample on each whole second of the wall clock, and sends it to the peers.
    /// The peers do the same, so their samples should all have arrived half a second later, when
    /// this function plots that second's point. Never returns.
    pub async fn sample_forever(self: Arc<Self>, send_to_peers: impl Fn(&[u8])) {
        let mut trouble = String::new();
        let mut bank_sampler = BankSampler::new(self.started);
        let mut details_due = self.started;
        let mut sent_events = Vec::new();
        loop {
            let wall = SystemTime::now()
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default();
            sleep(SECOND - Duration::from_nanos(wall.subsec_nanos().into())).await;
            let latencies = self.metrics.calls.take_latencies();
            let status = self.replica.status().await;
            self.console_state.lock().roster = status.roster;
            log_change(&mut trouble, &status.trouble);
            let steady = readiness(&status).is_ok() && status.catch_up.is_none();
            self.metrics
                .growth
                .lock()
                .observe(Instant::now(), steady.then_some(status.stored_bytes));
            let mut console_sample = self.sample(&status, latencies);
            let now = Instant::now();
            if now >= details_due {
                // Schedule the next detailed sample half a second early, so that timer jitter
                // cannot delay it by a whole sample.
                details_due = now + CONSOLE_DETAIL_PERIOD - SECOND / 2;
                console_sample.banks =
                    Some(bank_sampler.sample(now, &self.metrics, &self.connections));
                // Send every event again, for a peer that has restarted or missed a sample.
                sent_events.clear();
            }
            console_sample.events = self.unsent_events(&mut sent_events);
            send_to_peers(&serde_json::to_vec(&console_sample).expect("a sample is plain data"));
            self.console_state
                .lock()
                .post(Instant::now(), self.config.me, console_sample);

            sleep(SECOND / 2).await;
            self.console_state
                .lock()
                .plot(Instant::now(), wall.as_secs() + 1);
        }
    }

    /// Sends the peers a last sample before the process exits, so that their consoles can say why a
    /// primary stepped down.
    pub fn send_last_sample(&self, status: &Status, send_to_peers: impl Fn(&[u8])) {
        let mut console_sample = self.sample(status, Vec::new());
        console_sample.events = self.unsent_events(&mut Vec::new());
        send_to_peers(&serde_json::to_vec(&console_sample).expect("a sample is plain data"));
    }

    /// Builds a console sample from `status`, leaving the events and the table of banks empty.
    fn sample(&self, status: &Status, latencies: Vec<(u64, u64)>) -> ConsoleSample {
        let disk_seconds_left = self.metrics.disk_seconds_left(status, &self.config);
        let system = rustix::system::uname();
        let offered = self.config.offered;
        ConsoleSample {
            reserve_bytes: self.config.tuning.reserve_bytes,
            host: system.nodename().to_string_lossy().into_owned(),
            address: self.address.to_string(),
            version: self.version.to_owned(),
            wire_versions: (WireVersion::OLDEST.0, WireVersion::NEWEST.0),
            offered_level: offered.0,
            uptime_seconds: self.started.elapsed().as_secs(),
            ..ConsoleSample::new(status, disk_seconds_left, latencies)
        }
    }

    /// Returns this replica's events that are not in the sorted list `sent`, and updates `sent` to
    /// include them.
    fn unsent_events(&self, sent: &mut Vec<ConsoleEvent>) -> Vec<ConsoleEvent> {
        let events: Vec<_> = self.metrics.events.lock().history.iter().cloned().collect();
        let unsent = events.iter().filter(|it| sent.binary_search(it).is_err());
        let unsent = unsent.cloned().collect();
        *sent = events;
        unsent
    }

    /// Stores a console sample from `peer`. An oversized or invalid sample is ignored.
    pub fn on_peer_sample(&self, peer: ReplicaId, bytes: &[u8]) {
        if let Some(Ok(console_sample)) =
            (bytes.len() <= MAX_CONSOLE_SAMPLE).then(|| serde_json::from_slice(bytes))
        {
            self.console_state
                .lock()
                .post(Instant::now(), peer, console_sample);
        }
    }

    fn has_tls(&self) -> bool {
        self.security.cert_stats().is_some()
    }

    fn banks(&self) -> String {
        let banks = self.console_state.lock().banks(Instant::now());
        serde_json::to_string(&banks).expect("a table is plain data")
    }

    fn console(&self) -> String {
        self.console_state.lock().to_json(
            Instant::now(),
            &self.config,
            self.version,
            self.has_tls(),
        )
    }
}
