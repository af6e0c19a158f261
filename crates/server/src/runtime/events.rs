//! Writes the replica's [`Event`]s to the log, with a rate limit for each kind. A healthy replica
//! logs almost nothing.

use std::mem::{Discriminant, discriminant};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mendlog_replica::Event;

use crate::event_names;
use crate::log_rate_limiter::{LogPermit, LogRateLimiter};
use crate::metrics::Metrics;

/// The log of the replica's events.
pub struct EventLog {
    limiter: LogRateLimiter<Discriminant<Event>>,
    metrics: Arc<Metrics>,
}

impl EventLog {
    /// A log that also keeps recent events in `metrics`, for the console.
    pub fn new(metrics: Arc<Metrics>) -> Self {
        Self {
            limiter: LogRateLimiter::new(20, Duration::from_secs(1)),
            metrics,
        }
    }

    /// Logs an event, unless too many of its kind have been logged recently.
    pub fn log(&mut self, replica_event: &Event) {
        let Some(LogPermit { skipped }) = self
            .limiter
            .admit(discriminant(replica_event), Instant::now())
        else {
            return;
        };
        self.metrics.events.lock().record(replica_event);
        let event = event_names::name_of(replica_event);
        match replica_event {
            Event::Checkpointed(_)
            | Event::DiskStrained(_)
            | Event::ReceiptKeyLoaded(_)
            | Event::EpochUploaded { .. }
            | Event::EpochReadBack { .. } => {
                tracing::debug!(event, skipped, "{replica_event}")
            }
            Event::Lost(_)
            | Event::ArchivedEntriesLost(_)
            | Event::Diverged(_)
            | Event::DivergedPeer { .. }
            | Event::ReceiptRootDiffers { .. }
            | Event::ResultMismatch(_)
            | Event::Stopped(_) => {
                tracing::error!(event, skipped, "{replica_event}")
            }
            _ if replica_event.is_warning() => tracing::warn!(
                event,
                reason = replica_event.reason(),
                skipped,
                "{replica_event}"
            ),
            _ => tracing::info!(event, skipped, "{replica_event}"),
        }
    }
}
