//! Writes the replica's [`Event`]s to the log, with a rate limit for each kind. A healthy replica
//! logs almost nothing.

use std::mem::{Discriminant, discriminant};
use std::time::{Duration, Instant};

use mendlog_replica::Event;

use crate::event_names;
use crate::log_rate_limiter::{LogPermit, LogRateLimiter};

/// The log of the replica's events.
pub struct EventLog(LogRateLimiter<Discriminant<Event>>);

impl Default for EventLog {
    fn default() -> Self {
        Self(LogRateLimiter::new(20, Duration::from_secs(1)))
    }
}

impl EventLog {
    /// Logs an event, unless too many of its kind have been logged recently.
    pub fn log(&mut self, replica_event: &Event) {
        let Some(LogPermit { skipped }) = self.0.admit(discriminant(replica_event), Instant::now())
        else {
            return;
        };
        let event = event_names::name_of(replica_event);
        match replica_event {
            Event::Checkpointed(_) | Event::EpochSealed { .. } | Event::EpochReadBack { .. } => {
                tracing::debug!(event, skipped, "{replica_event}")
            }
            Event::Lost(_)
            | Event::ArchivedEntriesLost(_)
            | Event::Diverged(_)
            | Event::DivergedPeer { .. }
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
