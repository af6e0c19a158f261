//! Renders the `/metrics` page.
//!
//! The counters in [`crate::metrics`] are updated as things happen. Everything else is read from
//! the replica's status at the time of the scrape. The help texts here also appear in
//! `docs/reference.md`.

mod banks;
mod load;
mod protocol;
mod storage;

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use mendlog_replica::{DurationHistogram, ReasonCounts, Status};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::Monitor;

/// The content type of the metrics page.
pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Labels<const N: usize> = [(&'static str, String); N];

/// Whether a metrics page has a separate series for each bank.
#[derive(Clone, Copy)]
pub enum BankLabels {
    /// Each bank has its own series.
    Each,
    /// Like `Each`, but with no amount of money, for a port that asks for no certificate.
    EachWithoutAmounts,
    /// All banks are summed under the label `all`. This is for readers who have not presented a
    /// certificate.
    Summed,
}

impl BankLabels {
    /// The `bank` label to show for the caller whose own label is `caller`.
    fn of(self, caller: &str) -> String {
        match (self, caller) {
            (Self::Each | Self::EachWithoutAmounts, _) | (_, "operator" | "none") => {
                caller.to_owned()
            }
            (Self::Summed, _) => "all".to_owned(),
        }
    }
}

/// Adapts a histogram from the deterministic core to the Prometheus library.
#[derive(Debug)]
struct CoreHistogram(DurationHistogram);

impl EncodeMetric for CoreHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let in_seconds = |(bound, count): (Option<Duration>, u64)| {
            (bound.map_or(f64::INFINITY, |it| it.as_secs_f64()), count)
        };
        let buckets: Vec<_> = self.0.buckets().map(in_seconds).collect();
        encoder.encode_histogram::<NoLabelSet>(
            self.0.sum().as_secs_f64(),
            self.0.count(),
            &buckets,
            None,
        )
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// The registry for one scrape, with shorthands for adding metrics to it.
struct Page(Registry);

impl Page {
    fn gauges<const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = (Labels<N>, f64)>,
    ) {
        let family = Family::<Labels<N>, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in values {
            family.get_or_create(&labels).set(value);
        }
        self.0.register(name, help, family);
    }

    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    /// Adds a gauge with an integer or boolean value.
    fn level(&mut self, name: &str, help: &str, value: impl Into<u64>) {
        self.0.register(name, help, ConstGauge::new(value.into()));
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    /// Adds a counter with one series for each value of `label`.
    fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        counts: impl IntoIterator<Item = (&'static str, u64)>,
    ) {
        let family = Family::<[(&str, &str); 1], Counter>::default();
        for (value, count) in counts {
            family.get_or_create(&[(label, value)]).inc_by(count);
        }
        self.0.register(name, help, family);
    }

    fn counter_by_reason(&mut self, name: &str, help: &str, counts: &ReasonCounts) {
        let counts = counts.iter().map(|(reason, count)| (reason.label(), count));
        self.counters(name, help, "reason", counts);
    }

    /// Adds a state set: a gauge with one series per value of the label `name`, which is 1 for the
    /// current value.
    fn labelled<'a>(
        &mut self,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = (&'a str, bool)>,
    ) {
        let family = Family::<[(String, String); 1], Gauge>::default();
        for (value, holds) in values {
            family
                .get_or_create(&[(name.into(), value.into())])
                .set(holds.into());
        }
        self.0.register(name, help, family);
    }
}

/// Renders all metrics in the OpenMetrics text format.
pub fn scrape(monitor: &Monitor, status: &Status, banks: BankLabels) -> String {
    // Escape the cluster's name, because the library does not escape label values.
    let cluster = monitor
        .config
        .cluster
        .name
        .replace('\\', "\\\\")
        .replace('"', "\\\"");
    let labels = [
        ("cluster".into(), cluster.into()),
        ("replica".into(), monitor.config.me.0.to_string().into()),
    ];
    let mut page = Page(Registry::with_prefix_and_labels(
        "mendlog",
        labels.into_iter(),
    ));
    protocol::replication(&mut page, monitor, status);
    storage::disk(&mut page, monitor, status);
    storage::disk_use(&mut page, monitor, status);
    storage::archive(&mut page, status);
    protocol::receipts(&mut page, status);
    load::flow_control(&mut page, status);
    load::queues(&mut page, monitor, status);
    protocol::clocks(&mut page, status);
    load::memory(&mut page, monitor, status);
    banks::connections(&mut page, monitor);
    banks::callers(&mut page, monitor, banks);
    banks::holds_by_bank(&mut page, status, banks);
    banks::headroom(&mut page, status, banks);
    banks::undated_ids(&mut page, status, banks);
    monitor.metrics.calls.register(&mut page.0);
    monitor.metrics.stages.register(&mut page.0);
    monitor.metrics.feeds.register(&mut page.0);

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &page.0)
        .expect("writing to a string cannot fail");
    text
}
