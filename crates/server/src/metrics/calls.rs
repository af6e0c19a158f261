//! Metrics of the calls that this replica answers: their latency from decoding to reply, their
//! failures, and the entries that they acknowledge.

use std::time::Duration;

use hdrhistogram::Histogram as LatencyHistogram;
use mendlog_ledger::Outcome;
use mendlog_replica::{Rejection, Reply};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

/// The bucket bounds of the call latency histogram, in seconds.
const BUCKETS: [f64; 14] = [
    0.0005, 0.001, 0.002, 0.003, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.3, 0.5, 1.0, 5.0,
];

type Label = [(&'static str, &'static str); 1];

/// The `kind` label of a call's latency.
#[derive(Clone, Copy, Debug)]
pub enum CallKind {
    /// A request that adds entries to the log.
    Write,
    /// A query other than a read of the log, such as one for accounts, transfers or receipts.
    Read,
    /// A read of a page of the log, or a wait for new entries.
    Feed,
    /// A scrub, or a request for the state hash.
    Admin,
}

/// The metrics of all calls.
pub struct Calls {
    durations: Family<Label, Histogram>,
    failures: Family<Label, Counter>,
    entries: Family<Label, Counter>,
    /// The members of `durations`, indexed by [`CallKind`], so that a call needs no label look-up.
    by_kind: [Histogram; 4],
    accepted: Counter,
    refused: Counter,
    /// The latency of each entry acknowledged since the last console sample, in microseconds.
    latencies: Mutex<LatencyHistogram<u64>>,
}

/// An empty latency histogram, for microseconds up to a minute with a precision of one sixteenth.
pub fn latency_histogram() -> LatencyHistogram<u64> {
    LatencyHistogram::new_with_max(60_000_000, 1).expect("the bounds are in order")
}

impl Default for Calls {
    fn default() -> Self {
        let durations =
            Family::<Label, _>::new_with_constructor((|| Histogram::new(BUCKETS)) as fn() -> _);
        let (failures, entries) = (
            Family::<Label, Counter>::default(),
            Family::<Label, Counter>::default(),
        );
        let by_kind = ["write", "read", "feed", "admin"]
            .map(|kind| durations.get_or_create_owned(&[("kind", kind)]));
        let [accepted, refused] =
            ["accepted", "refused"].map(|it| entries.get_or_create_owned(&[("outcome", it)]));
        // Create each series at 0, because Prometheus's `rate` ignores a series' first value.
        for refusal in Rejection::ALL {
            failures.get_or_create_owned(&label(refusal));
        }
        Self {
            durations,
            failures,
            entries,
            by_kind,
            accepted,
            refused,
            latencies: Mutex::new(latency_histogram()),
        }
    }
}

impl Calls {
    /// Records the reply to a call. It runs on the thread that serves the call.
    pub fn answered(&self, kind: CallKind, latency: Duration, reply: &Result<Reply, Rejection>) {
        self.by_kind[kind as usize].observe(latency.as_secs_f64());
        match reply {
            Ok(Reply::Written(receipt) | Reply::Repeated(receipt, ..)) => {
                let entries = receipt.outcomes.len() as u64;
                let refused = receipt
                    .outcomes
                    .iter()
                    .filter(|&&it| it != Outcome::Accepted)
                    .count() as u64;
                self.accepted.inc_by(entries - refused);
                self.refused.inc_by(refused);
                self.latencies
                    .lock()
                    .saturating_record_n(latency.as_micros() as u64, entries);
            }
            Ok(_) => {}
            Err(refusal) => drop(self.failures.get_or_create(&label(*refusal)).inc()),
        }
    }

    /// Takes the latencies recorded since the last call, as pairs of microseconds and a count of
    /// entries.
    pub fn take_latencies(&self) -> Vec<(u64, u64)> {
        let fresh = latency_histogram();
        let latencies = std::mem::replace(&mut *self.latencies.lock(), fresh);
        latencies
            .iter_recorded()
            .map(|wait| (wait.value_iterated_to(), wait.count_at_value()))
            .collect()
    }

    /// Adds these metrics to `registry`.
    pub fn register(&self, registry: &mut Registry) {
        registry.register(
            "call_duration_seconds",
            "From a call's decoding to its reply",
            self.durations.clone(),
        );
        registry.register(
            "failed_calls",
            "Calls that ended in an error after decoding",
            self.failures.clone(),
        );
        registry.register(
            "acknowledged_entries",
            "Entries in the answers to writes",
            self.entries.clone(),
        );
    }
}

fn label(refusal: Rejection) -> Label {
    [("reason", refusal.reason())]
}
