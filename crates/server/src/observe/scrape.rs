//! Renders the `/metrics` page.
//!
//! The counters in [`crate::metrics`] are updated as things happen. Everything else is read from
//! the replica's status at the time of the scrape. The help texts here also appear in
//! `docs/reference.md`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use mendlog_replica::{
    Blocked, BucketCounters, BucketHealth, BucketStatus, DurationHistogram, ReasonCounts, Role,
    Status, WireVersion,
};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::Monitor;
use super::console_sample::role_name;
use crate::metrics::{CallerMetrics, QueueName};
use crate::rpc::Usage;
use crate::status::{lag, readiness};

/// The content type of the metrics page.
pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Labels<const N: usize> = [(&'static str, String); N];

/// Whether a metrics page has a separate series for each bank.
#[derive(Clone, Copy)]
pub enum BankLabels {
    /// Each bank has its own series.
    Each,
    /// All banks are summed under the label `all`. This is for readers who have not presented a
    /// certificate.
    Summed,
}

impl BankLabels {
    /// The `bank` label to show for the caller whose own label is `caller`.
    fn of(self, caller: &str) -> String {
        match (self, caller) {
            (Self::Each, _) | (_, "operator" | "none") => caller.to_owned(),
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

    fn counter_by_reason(&mut self, name: &str, help: &str, counts: &ReasonCounts) {
        let family = Family::<[(&str, &str); 1], Counter>::default();
        for (reason, count) in counts.iter() {
            family
                .get_or_create(&[("reason", reason.label())])
                .inc_by(count);
        }
        self.0.register(name, help, family);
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
    replication(&mut page, monitor, status);
    disk(&mut page, monitor, status);
    archive(&mut page, status);
    receipts(&mut page, status);
    flow_control(&mut page, status);
    queues(&mut page, monitor, status);
    clocks(&mut page, status);
    memory(&mut page, monitor, status);
    connections(&mut page, monitor);
    callers(&mut page, monitor, banks);
    holds_by_bank(&mut page, status, banks);
    headroom(&mut page, status, banks);
    undated_ids(&mut page, status, banks);
    monitor.metrics.calls.register(&mut page.0);
    monitor.metrics.feeds.register(&mut page.0);

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &page.0)
        .expect("writing to a string cannot fail");
    text
}

fn replication(page: &mut Page, monitor: &Monitor, status: &Status) {
    let roles = [
        Role::Primary,
        Role::Backup,
        Role::ChangingView,
        Role::Recovering,
    ];
    let in_touch = crate::status::in_touch(status, &monitor.config).iter();
    let in_touch = in_touch.filter(|&it| status.roster.is_seat(it)).count();
    page.labelled(
        "version",
        "1 for the version that is running",
        [(monitor.version, true)],
    );
    let offered = monitor.config.offered;
    let blocked = status.blocked.as_ref().map(Blocked::label);
    page.gauges(
        "blocked",
        "1 for the reason, if any, why this replica may not serve payments or reads",
        Blocked::labels().map(|it| ([("reason", it.to_owned())], f64::from(blocked == Some(it)))),
    );
    page.level(
        "waiting",
        "1 while this replica serves nothing, or no holds, because something is in doubt; its status names the command that ends the wait",
        status.wait.is_some(),
    );
    page.level(
        "level",
        "The ledger's level, as far as this replica knows",
        status.level.0,
    );
    page.level(
        "offered_level",
        "The highest level that this replica can run at",
        offered.0,
    );
    page.level(
        "oldest_wire_version",
        "The oldest wire version that this replica speaks",
        WireVersion::OLDEST.0,
    );
    page.level(
        "newest_wire_version",
        "The newest wire version that this replica speaks",
        WireVersion::NEWEST.0,
    );
    page.labelled(
        "role",
        "1 for this replica's role",
        roles.map(|role| (role_name(role), role == status.role)),
    );
    page.level("ready", "1 if /readyz succeeds", readiness(status).is_ok());
    page.level(
        "replicas",
        "Replicas in the cluster",
        monitor.config.cluster.replicas,
    );
    page.level(
        "replicas_in_touch",
        "Voters heard from lately, this one included",
        in_touch as u64,
    );
    let roster = status.roster;
    let successors = roster
        .members()
        .filter(|it| !roster.is_seat(it.0) && !roster.is_retired(it.1));
    page.level(
        "seated",
        "1 if this member votes, and 0 if it is a standby",
        roster.is_seat(status.place),
    );
    page.level(
        "members_serial",
        "Changes of members that this one knows of",
        roster.serial,
    );
    page.level(
        "vacant_seats",
        "Seats that are between two members",
        roster.successors().count() as u64,
    );
    page.level(
        "standbys",
        "Standbys that have never had a seat",
        successors.clone().count() as u64,
    );
    page.level(
        "whole_standbys",
        "Standbys that could take a seat now",
        successors
            .filter(|it| status.whole_standbys.contains(it.1))
            .count() as u64,
    );
    page.level("view", "The view that this replica is in", status.view.0);
    page.level(
        "durable_position",
        "The end of the log that is durable here",
        status.durable.0,
    );
    page.level(
        "commit_position",
        "The last position known here to be committed",
        status.commit.0,
    );
    page.level(
        "applied_position",
        "The last position applied here",
        status.applied.0,
    );
    page.level(
        "checkpoint_position",
        "The position of the newest checkpoint",
        status.checkpoint.0,
    );
    page.level(
        "pruned_position",
        "Entries up to here are only in the archive",
        status.pruned.0,
    );
    page.level(
        "pruned_epochs",
        "Epochs that have been deleted from this disk",
        status.pruned_epochs,
    );
    page.level(
        "id_window_horizon_position",
        "Entries up to here have left the ID window",
        status.id_window.horizon.position.0,
    );
    page.level(
        "id_window_min_seconds",
        "The least time for which a transfer ID stays in use",
        status.id_window.policy.seconds,
    );
    page.level(
        "id_window_min_entries",
        "The least number of entries for which a transfer ID stays in use",
        status.id_window.policy.entries,
    );
    page.counter(
        "old_reads",
        "Reads and retries answered from the archive",
        status.counters.old_reads,
    );
    page.level(
        "lag_entries",
        "Committed entries that are not applied here",
        lag(status),
    );
    page.counter(
        "view_changes",
        "Views that this replica has joined",
        status.counters.views,
    );
    let resignations = &status.counters.resignations;
    let abandoned = &status.counters.abandoned_candidacies;
    page.counter_by_reason(
        "resignations",
        "Views that this replica has stopped leading",
        resignations,
    );
    page.counter_by_reason(
        "abandoned_candidacies",
        "View changes in which this replica was the candidate and did not become primary",
        abandoned,
    );
    let early =
        "Writes that this backup answered from its own state, sooner than a distant primary could";
    page.counter("early_answers", early, status.counters.early_answers);
    page.counter(
        "batches",
        "Batches sealed as the primary",
        status.counters.batches,
    );
    page.counter(
        "pushed_blocks",
        "Copies of new log blocks sent or relayed to backups",
        status.counters.pushed_blocks,
    );
    page.counter(
        "checkpoints",
        "Checkpoints made",
        status.counters.checkpoints,
    );
}

fn disk(page: &mut Page, monitor: &Monitor, status: &Status) {
    let counters = status.counters;
    let caught_up = status.catch_up.map_or(1.0, |it| it.progress);
    page.level(
        "damaged_blocks",
        "Blocks that failed verification and are not yet repaired",
        status.damaged_blocks,
    );
    page.level(
        "missing_blocks",
        "Blocks that this replica has yet to fetch in order to catch up",
        status.missing_blocks,
    );
    page.counter(
        "found_damaged_blocks",
        "Blocks found damaged",
        counters.found_damaged_blocks,
    );
    page.counter(
        "repaired_blocks",
        "Damaged blocks repaired",
        counters.repaired_blocks,
    );
    page.counter(
        "repair_bytes",
        "Bytes fetched to repair damage",
        counters.repair_bytes,
    );
    page.counter(
        "catch_up_bytes",
        "Bytes fetched to fill gaps",
        counters.catch_up_bytes,
    );
    page.gauge(
        "catch_up_progress_ratio",
        "How much of a gap has been filled; 1 if there is none",
        caught_up,
    );
    page.counter(
        "scrubbed_blocks",
        "Blocks read back and checked",
        counters.scrubbed_blocks,
    );
    page.gauge(
        "scrub_progress_ratio",
        "How far the scrubber is through its current cycle",
        status.scrub_progress,
    );
    let foreign = status.foreign_peers.len() as u64;
    let diverged = status.diverged_peers.len() as u64;
    page.level(
        "foreign_peers",
        "Peers that are ignored because their disks belong to another ledger or incarnation",
        foreign,
    );
    page.level(
        "diverged_peers",
        "Peers that are ignored for having committed other entries",
        diverged,
    );
    let appends = CoreHistogram(counters.log_appends);
    let flushes = CoreHistogram(counters.superblock_flushes);
    page.0.register(
        "log_append_seconds",
        "Time to write and flush new blocks of the log",
        appends,
    );
    page.0.register(
        "superblock_flush_seconds",
        "Time to write and flush the superblock",
        flushes,
    );
    page.level("accounts", "Accounts in the ledger", status.accounts);
    page.level(
        "open_holds",
        "Holds that are neither posted, voided nor expired",
        status.open_holds,
    );
    page.level(
        "stored_bytes",
        "Bytes kept on the disk",
        status.stored_bytes,
    );
    page.level(
        "statement_index_bytes",
        "Bytes that the statement index takes on the disk",
        status.statement_index_bytes,
    );
    page.level(
        "statement_index_entries",
        "Entries that the statement index covers",
        status.statement_index_entries,
    );
    page.level("free_bytes", "Bytes free on the disk", status.free_bytes);
    page.level(
        "reserve_bytes",
        "The free space below which the disk counts as full",
        monitor.config.tuning.reserve_bytes,
    );
    if let Some(left) = monitor.metrics.disk_seconds_left(status, &monitor.config) {
        page.gauge(
            "disk_left_seconds",
            "Time until the disk is full, at about the last hour's rate of growth",
            left,
        );
    }
}

/// Adds the archive's metrics, which are absent if there is no archive. A store is labelled with
/// its index in `--archive`, since anyone may read the metrics and a URL can name internal hosts.
fn archive(page: &mut Page, status: &Status) {
    page.level(
        "closed",
        "1 from a restore until the operator opens the ledger",
        status.closed,
    );
    let Some(archive) = &status.archive else {
        return;
    };
    let epochs = "Epochs that have been read back from every store, and may be deleted here";
    page.level("archived_epochs", epochs, archive.archived_epochs);

    let label = |nth: usize| [("store", nth.to_string())];
    let stores = archive.buckets.iter().enumerate();
    let mut gauge = |name: &str, help: &str, value: fn(&BucketStatus) -> f64| {
        page.gauges(
            name,
            help,
            stores
                .clone()
                .map(|(nth, store)| (label(nth), value(store))),
        );
    };
    gauge(
        "archive_lag_seconds",
        "How long the oldest committed entry that a store lacks has waited",
        |it| it.lag.as_secs_f64(),
    );
    gauge(
        "archive_uploaded_position",
        "A store has the log up to here",
        |it| it.uploaded.0 as f64,
    );
    gauge(
        "archive_sealed_epochs",
        "Epochs that a store's newest base checkpoint covers",
        |it| it.uploaded_epochs.into(),
    );
    gauge(
        "archive_verified_epochs",
        "Epochs that have been read back from a store",
        |it| it.verified_epochs.into(),
    );

    let failing = stores.clone().map(|(nth, store)| {
        let labels = [
            ("store", nth.to_string()),
            ("reason", store.health.label().into()),
        ];
        (
            labels,
            f64::from(matches!(store.health, BucketHealth::Failing(_))),
        )
    });
    page.gauges("archive_failing", "1 while calls to a store fail", failing);

    let mut counter = |name: &str, help: &str, value: fn(&BucketCounters) -> u64| {
        let family = Family::<Labels<1>, Counter>::default();
        for (nth, store) in stores.clone() {
            family
                .get_or_create(&label(nth))
                .inc_by(value(&store.counters));
        }
        page.0.register(name, help, family);
    };
    counter("archive_uploaded_blocks", "Blocks put in a store", |it| {
        it.uploaded_blocks
    });
    counter(
        "archive_checked_blocks",
        "Blocks read back from a store, or scrubbed there",
        |it| it.checked_blocks,
    );
    counter(
        "archive_repaired_blocks",
        "Blocks found missing or damaged in a store, and put there again",
        |it| it.repaired_blocks,
    );
    counter(
        "archive_failures",
        "Jobs that a store's outage ended",
        |it| it.failures,
    );
}

fn receipts(page: &mut Page, status: &Status) {
    let receipts = &status.receipts;
    page.level(
        "receipts_signed_position",
        "The last entry that this replica knows a majority of the replicas to have signed",
        receipts.signed.0,
    );
    page.gauge(
        "receipts_unsigned_seconds",
        "How long that position has stood still while there were applied entries beyond it",
        receipts.unsigned_for.as_secs_f64(),
    );
    page.level(
        "receipts_key_failing",
        "1 if the file of the key that signs receipts cannot be read or written",
        receipts.key_error.is_some(),
    );
    page.gauges(
        "receipts_key_info",
        "Always 1. The label has the public key with which this replica signs receipts",
        receipts.key.map(|key| ([("key", key.to_string())], 1.0)),
    );
    page.counter(
        "receipts_root_mismatches",
        "Roots of the receipt tree, reported by peers, that differed from this replica's",
        status.counters.receipt_root_mismatches,
    );
}

/// Adds the current limit of each flow controller.
fn flow_control(page: &mut Page, status: &Status) {
    let flow = &status.flow;
    page.level(
        "admission_limit_transfers",
        "The most that may be in flight to the primary",
        flow.admission_limit,
    );
    page.level(
        "window_limit_transfers",
        "The size of the replication window; 0 on a backup",
        flow.window_limit,
    );
    page.level(
        "window_used_transfers",
        "Sealed and not yet applied; 0 on a backup",
        flow.window_used,
    );
    page.gauge(
        "background_share_ratio",
        "How much of their full speed scans have",
        flow.background_share,
    );
}

fn queues(page: &mut Page, monitor: &Monitor, status: &Status) {
    let flow = &status.flow;
    let mut local = vec![
        ("admission", flow.admission),
        ("sequencer", flow.sequencer),
        ("point_reads", flow.point_reads),
        ("scans", flow.scans),
        ("old_reads", flow.old_reads),
    ];
    let mut outboxes = Vec::new();
    let dropped = Family::<Labels<2>, Counter>::default();
    for (name, meter) in monitor.metrics.queues.all() {
        match name {
            QueueName::Local(name) => local.push((name, meter.status())),
            QueueName::Outbox(peer, link) => {
                let labels = [("peer", peer.0.to_string()), ("link", link.into())];
                dropped.get_or_create(&labels).inc_by(meter.dropped());
                outboxes.push((labels, meter.status()));
            }
        }
    }

    let depths = local
        .iter()
        .map(|&(name, queue)| ([("queue", name.into())], queue.items as f64));
    page.gauges(
        "queue_depth",
        "Transfers, items to read, jobs or feeds that are waiting",
        depths,
    );
    let delays = local
        .iter()
        .map(|&(name, queue)| ([("queue", name.into())], queue.delay.as_secs_f64()));
    page.gauges(
        "queue_delay_seconds",
        "The longest wait that ended in the last second or two",
        delays,
    );

    let depths = outboxes
        .iter()
        .map(|(labels, queue)| (labels.clone(), queue.items as f64));
    page.gauges(
        "peer_outbox_bytes",
        "Bytes that are waiting to be sent to a peer",
        depths,
    );
    let delays = outboxes
        .iter()
        .map(|(labels, queue)| (labels.clone(), queue.delay.as_secs_f64()));
    page.gauges(
        "peer_outbox_delay_seconds",
        "The longest wait that ended in the last second or two",
        delays,
    );
    page.0.register(
        "peer_outbox_dropped_bytes",
        "Bytes dropped because a peer was down or slow",
        dropped,
    );
}

fn clocks(page: &mut Page, status: &Status) {
    let peers = status
        .peer_clocks
        .iter()
        .map(|peer| ([("peer", peer.replica.0.to_string())], peer));
    let round_trips = peers
        .clone()
        .map(|(labels, peer)| (labels, peer.round_trip.as_secs_f64()));
    page.gauges(
        "peer_round_trip_seconds",
        "The last round trip to a peer, queues included",
        round_trips,
    );
    let offsets = peers.map(|(labels, peer)| (labels, peer.offset));
    page.gauges(
        "peer_clock_offset_seconds",
        "How far a peer's clock is ahead of this replica's",
        offsets,
    );

    let bounds = status
        .clock
        .into_iter()
        .flat_map(|it| [("earliest", Some(it.earliest)), ("latest", it.latest)]);
    let known = bounds.filter_map(|(bound, seconds)| Some(([("bound", bound.into())], seconds?)));
    page.gauges(
        "clock_bound_seconds",
        "How far a bound on the cluster's time is ahead of this replica's clock",
        known,
    );
    let in_doubt = status.clock.is_some_and(|bounds| bounds.latest.is_none());
    page.level(
        "clock_in_doubt",
        "1 if the clocks in reach disagree, so that holds cannot be timed",
        in_doubt,
    );
}

/// The resident set size of this process.
fn resident_bytes() -> Option<u64> {
    let statm = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = statm.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

fn memory(page: &mut Page, monitor: &Monitor, status: &Status) {
    if let Some(resident) = resident_bytes() {
        page.level(
            "resident_bytes",
            "The memory that this process has resident",
            resident,
        );
    }
    let users = [
        ("accounts", status.memory.accounts),
        ("holds", status.memory.holds),
        ("id_index", status.memory.id_index),
        ("block_caches", status.memory.block_caches),
        ("feed_tail", monitor.metrics.feeds.tail_bytes.get() as u64),
        (
            "callers",
            monitor
                .connections
                .usage()
                .iter()
                .map(|caller| caller.memory as u64)
                .sum(),
        ),
    ];
    let users = users.map(|(user, bytes)| ([("user", user.into())], bytes as f64));
    page.gauges("memory_bytes", "The memory of the largest users", users);
}

fn connections(page: &mut Page, monitor: &Monitor) {
    let refused = monitor.metrics.refused_connections.load(Relaxed);
    page.level(
        "client_connections",
        "Open connections of clients",
        monitor.connections.count() as u64,
    );
    page.level(
        "banks_pool_bytes",
        "The size of the memory pool that all banks' quotas share",
        monitor.connections.banks_pool_bytes() as u64,
    );
    page.counter(
        "refused_connections",
        "Connections, to either port, that failed their handshake",
        refused,
    );
    if let Some(cert_stats) = monitor.security.cert_stats() {
        let expires = cert_stats
            .expires
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs();
        page.level(
            "certificate_expiry_timestamp_seconds",
            "The earliest expiry in this replica's certificate chain, including its CA's",
            expires,
        );
        page.level(
            "tls_files_usable",
            "0 if a changed TLS file is being ignored",
            cert_stats.files_usable,
        );
        page.level(
            "deny_list_entries",
            "Holders and certificates on the deny list",
            cert_stats.deny_list as u64,
        );
    }
}

/// Adds each caller's traffic and refusals. The metrics page may be served without authentication,
/// so only counts belong here, never accounts or amounts.
fn callers(page: &mut Page, monitor: &Monitor, banks: BankLabels) {
    let usage = monitor.connections.usage();
    let mut gauge = |name: &str, help: &str, value: fn(&Usage) -> usize| {
        let family = Family::<Labels<1>, Gauge>::default();
        for caller in &usage {
            family
                .get_or_create(&[("bank", banks.of(&caller.label))])
                .inc_by(value(caller) as i64);
        }
        page.0.register(name, help, family);
    };
    gauge("bank_connections", "A bank's open connections", |it| {
        it.connections
    });
    gauge(
        "bank_open_calls",
        "A bank's calls and streams that have not ended",
        |it| it.open_calls,
    );
    gauge(
        "bank_memory_bytes",
        "Bytes charged to a bank's memory quota",
        |it| it.memory,
    );

    let callers = monitor.metrics.callers.all();
    let mut counter =
        |name: &str, help: &str, unit: f64, value: fn(&CallerMetrics) -> &AtomicU64| {
            let family = Family::<Labels<1>, Counter<f64>>::default();
            for caller in &callers {
                let value = value(caller).load(Relaxed) as f64 * unit;
                family
                    .get_or_create(&[("bank", banks.of(&caller.label))])
                    .inc_by(value);
            }
            page.0.register(name, help, family);
        };
    counter(
        "bank_handshakes",
        "Connections on which a bank has authenticated",
        1.0,
        |it| &it.handshakes,
    );
    counter(
        "bank_answers",
        "Requests, reads and pages of the log answered",
        1.0,
        |it| &it.answers,
    );
    counter(
        "bank_accepted_entries",
        "Entries acknowledged as accepted",
        1.0,
        |it| &it.accepted_entries,
    );
    counter(
        "bank_refused_entries",
        "Entries logged with another outcome",
        1.0,
        |it| &it.refused_entries,
    );
    counter("bank_received_bytes", "Bytes read from a bank", 1.0, |it| {
        &it.received_bytes
    });
    counter("bank_sent_bytes", "Bytes written to a bank", 1.0, |it| {
        &it.sent_bytes
    });
    counter(
        "bank_busy_seconds",
        "Time spent on a bank's connections",
        1e-9,
        |it| &it.busy_nanoseconds,
    );

    let refusals = Family::<Labels<2>, Counter>::default();
    for caller in callers.iter().chain([&monitor.metrics.callers.anonymous]) {
        for (reason, count) in caller.refusals() {
            refusals
                .get_or_create(&[("bank", banks.of(&caller.label)), ("reason", reason.into())])
                .inc_by(count);
        }
    }
    page.0.register(
        "refusals",
        "Calls and connections turned away, by caller and by rule",
        refusals,
    );
}

/// Adds each sender's undated transfer IDs, and how near the fullest is to its limit.
fn undated_ids(page: &mut Page, status: &Status, banks: BankLabels) {
    let family = Family::<Labels<1>, Gauge>::default();
    family
        .get_or_create(&[("bank", "operator".to_owned())])
        .set(0);
    let mut fullest = 0f64;
    for ids in status.undated_ids.iter() {
        let sender = match ids.sender {
            mendlog_ledger::Caller::Bank(bank) => bank.0.to_string(),
            mendlog_ledger::Caller::Operator => "operator".to_owned(),
        };
        let labels = [("bank", banks.of(&sender))];
        family.get_or_create(&labels).inc_by(ids.count as i64);
        fullest = fullest.max(ids.count as f64 / ids.limit.max(1) as f64);
    }
    page.0.register(
        "bank_undated_ids",
        "Undated transfer IDs that a sender has used, which are kept for good; counted only with an archive",
        family,
    );
    page.gauge(
        "undated_ids_used_ratio",
        "The largest share of its limit of undated transfer IDs that any sender has used",
        fullest,
    );
}

/// Adds each bank's open holds. Unlike the other per-bank metrics, this comes from the ledger, and
/// is the same on every replica.
fn holds_by_bank(page: &mut Page, status: &Status, banks: BankLabels) {
    let family = Family::<Labels<1>, Gauge>::default();
    for &(bank, count) in status.holds_by_bank.iter() {
        let labels = [("bank", banks.of(&bank.0.to_string()))];
        family.get_or_create(&labels).inc_by(count as i64);
    }
    page.0.register(
        "bank_open_holds",
        "Open holds that a bank has sent; absent if it has none",
        family,
    );
}

/// A sum over the banks would mean nothing, and would show amounts to anyone, so there is none.
fn headroom(page: &mut Page, status: &Status, banks: BankLabels) {
    let positions = status.capped_positions.iter();
    let shown = positions
        .filter(|_| matches!(banks, BankLabels::Each))
        .map(|it| {
            let labels = [
                ("bank", it.totals.bank.0.to_string()),
                (
                    "currency",
                    String::from_utf8_lossy(&it.totals.currency.0).into_owned(),
                ),
            ];
            (labels, it)
        });
    page.gauges(
        "bank_headroom",
        "Minor units that a bank may still pay to other banks under its net debit cap; absent if it has no cap",
        shown.clone().filter_map(|(labels, it)| Some((labels, it.headroom()? as f64))),
    );
    page.gauges(
        "bank_net_debit_cap",
        "A bank's net debit cap, in minor units",
        shown.filter_map(|(labels, it)| Some((labels, it.cap? as f64))),
    );
}
