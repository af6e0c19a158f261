//! Observability: the metrics page, health probes and the web console.
//!
//! All of it runs on the `monitor` thread, and reads what other modules record in
//! [`crate::metrics`]. The driver pays for one status report a second, and one per scrape.

mod console_sample;
mod console_state;
mod http;
mod scrape;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use mendlog_base::ReplicaId;
use mendlog_replica::Config;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::Security;
use crate::config::MAX_CONSOLE_SAMPLE;
use crate::inbox::Handle;
use crate::metrics::Metrics;
use crate::rpc::Connections;
use crate::status::readiness;
use console_sample::ConsoleSample;
use console_state::ConsoleState;
pub use http::serve;

const SECOND: Duration = Duration::from_secs(1);

/// The sources of everything that the `--http` port shows, and the console's state.
pub struct Monitor {
    metrics: Arc<Metrics>,
    config: Config,
    replica: Handle,
    security: Security,
    connections: Arc<Connections>,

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
    ) -> Arc<Self> {
        Arc::new(Self {
            metrics,
            console_state: Mutex::new(ConsoleState::new(config.cluster.replicas)),
            config,
            replica,
            security,
            connections,
        })
    }

    /// Takes a console sample on each whole second, and sends it to the peers. Peers do the same,
    /// so half a second later all samples have arrived and that second is plotted. Never returns.
    pub async fn sample_forever(self: Arc<Self>, send_to_peers: impl Fn(&[u8])) {
        let mut trouble = String::new();
        loop {
            let wall = SystemTime::now()
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default();
            sleep(SECOND - Duration::from_nanos(wall.subsec_nanos().into())).await;
            let latencies = self.metrics.calls.take_latencies();
            let status = self.replica.status().await;
            log_change(&mut trouble, &status.trouble);
            let steady = readiness(&status).is_ok() && status.catch_up.is_none();
            self.metrics
                .growth
                .lock()
                .observe(Instant::now(), steady.then_some(status.stored_bytes));
            let console_sample = ConsoleSample::new(
                &status,
                self.metrics.disk_seconds_left(&status, &self.config),
                latencies,
            );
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

    /// Stores a console sample from `peer`. An oversized or invalid one is ignored.
    pub fn on_peer_sample(&self, peer: ReplicaId, bytes: &[u8]) {
        if let Some(Ok(console_sample)) =
            (bytes.len() <= MAX_CONSOLE_SAMPLE).then(|| serde_json::from_slice(bytes))
        {
            self.console_state
                .lock()
                .post(Instant::now(), peer, console_sample);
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
