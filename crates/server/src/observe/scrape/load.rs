//! The metrics of flow control, queues and memory.

use mendlog_replica::Status;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;

use super::{Labels, Page};
use crate::metrics::QueueName;
use crate::observe::Monitor;

/// Adds the current limit of each flow controller.
pub(super) fn flow_control(page: &mut Page, status: &Status) {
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

pub(super) fn queues(page: &mut Page, monitor: &Monitor, status: &Status) {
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

pub(super) fn memory(page: &mut Page, monitor: &Monitor, status: &Status) {
    if let Some(resident) = crate::threads::resident_bytes() {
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
