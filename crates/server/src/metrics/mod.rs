//! The counters and histograms that the rest of the server updates as things happen.
//!
//! This module only records. [`crate::observe`] reads it, and serves the metrics page.

mod callers;
mod calls;
mod events;
mod feeds;
mod growth;
mod queues;
mod stages;

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use mendlog_replica::{Config, Status};
use parking_lot::Mutex;

use crate::disk::usage::DiskUsage;
use crate::log_rate_limiter::{LogPermit, LogRateLimiter};
use crate::status::archive_trouble;
pub use callers::CallerMetrics;
use callers::Callers;
use calls::Calls;
pub use calls::{CallKind, latency_histogram};
use events::EventRecorder;
pub use events::{ConsoleEvent, EventHistory};
pub use feeds::{FeedMetrics, PageSource};
use growth::Growth;
pub use queues::{QueueMeter, QueueName, Queues};
pub use stages::StageTimer;
use stages::Stages;

/// Everything that one replica's server measures. All its threads share one.
pub struct Metrics {
    /// The latency and outcome of calls.
    pub calls: Calls,
    /// Each caller's traffic and refusals.
    pub callers: Callers,
    /// The progress of `ReadLog` calls.
    pub feeds: FeedMetrics,
    /// The depth and delay of the server's queues.
    pub queues: Queues,
    /// How long batches take to pass each stage.
    pub stages: Stages,
    /// Connections to either port that failed their handshake.
    pub refused_connections: AtomicU64,
    /// The use of the disk.
    pub disk: Arc<DiskUsage>,
    /// The growth of the data on the disk.
    pub growth: Mutex<Growth>,
    /// The replica's recent events, for the console.
    pub events: Mutex<EventRecorder>,
    log_limiter: Mutex<LogRateLimiter<String>>,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            calls: Calls::default(),
            callers: Callers::default(),
            feeds: FeedMetrics::default(),
            queues: Queues::default(),
            stages: Stages::default(),
            refused_connections: AtomicU64::new(0),
            disk: Arc::default(),
            growth: Mutex::default(),
            events: Mutex::default(),
            log_limiter: Mutex::new(LogRateLimiter::new(2, Duration::from_secs(30))),
        }
    }
}

impl Metrics {
    /// Counts a connection to the peer port that was refused.
    pub fn peer_refused(&self) {
        self.callers.anonymous.refused("peer_handshake");
        self.refused_connections.fetch_add(1, Relaxed);
    }

    /// Counts and logs a refused handshake on the client port. A connection that merely closed
    /// during the handshake, as a load balancer's probe does, is ignored.
    pub fn client_handshake_failed(&self, address: SocketAddr, error: &std::io::Error) {
        if error.kind() == ErrorKind::InvalidData {
            self.callers.anonymous.refused("client_handshake");
            self.refused_connections.fetch_add(1, Relaxed);
            // Limit the lines for each kind of error, so that one retrying client neither fills the
            // log nor hides other errors.
            if let Some(LogPermit { skipped }) = self
                .log_limiter
                .lock()
                .admit(without_digits(error), Instant::now())
            {
                tracing::warn!(event = "ClientRefused", %address, skipped, "refused a client: {error}");
            }
        }
    }

    /// The estimated seconds until the disk is full. History cannot be deleted while a store of the
    /// archive is failing, so the forecast then assumes no further deletions.
    pub fn disk_seconds_left(&self, status: &Status, config: &Config) -> Option<f64> {
        let room = status
            .free_bytes
            .saturating_sub(config.tuning.reserve_bytes);
        let growth = self.growth.lock();
        match archive_trouble(status) {
            Some(_) => growth.seconds_to_fill_without_deleting(room),
            None => growth.seconds_to_fill(room),
        }
    }
}

/// An error's message without its digits, so that errors which differ only in a timestamp share one
/// log rate limit.
fn without_digits(error: &std::io::Error) -> String {
    error.to_string().replace(|c: char| c.is_ascii_digit(), "")
}
