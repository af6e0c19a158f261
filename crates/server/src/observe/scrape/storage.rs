//! The metrics of the disk and the archive.

use mendlog_replica::{BucketCounters, BucketHealth, BucketStatus, Status};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;

use super::{CoreHistogram, Labels, Page};
use crate::disk::usage::device_bytes;
use crate::observe::Monitor;

pub(super) fn disk(page: &mut Page, monitor: &Monitor, status: &Status) {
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
    page.level(
        "rival_checkpoints",
        "Peers that have other checkpoints than this replica for the same log",
        status.rival_checkpoints.len() as u64,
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

/// Adds the traffic to and from the disk.
pub(super) fn disk_use(page: &mut Page, monitor: &Monitor, status: &Status) {
    let usage = &monitor.metrics.disk;
    page.counters(
        "disk_written_bytes",
        "Bytes written to the data directory",
        "data",
        usage.written.iter(),
    );
    page.counters(
        "disk_read_bytes",
        "Bytes read from the data directory, other than through the page cache",
        "data",
        usage.read.iter(),
    );
    page.counters(
        "device_bytes",
        "Bytes that the kernel has moved for this process, look-ups and the file system's own included",
        "direction",
        device_bytes().into_iter().flatten(),
    );
    page.0.register(
        "disk_busy_seconds",
        "Time for which a write, a flush or a direct read was under way",
        ConstCounter::new(usage.busy_time().as_secs_f64()),
    );
    page.level(
        "disk_strained",
        "1 while appends to the log are slow, so that compactions, scrubs and uploads yield",
        status.flow.is_disk_strained,
    );
}

/// Adds the archive's metrics, which are absent if there is no archive. A store is labelled with
/// its index in `--archive`, since anyone may read the metrics and a URL can name internal hosts.
pub(super) fn archive(page: &mut Page, status: &Status) {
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
