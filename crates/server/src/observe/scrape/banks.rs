//! The metrics of connections, and of each caller and bank.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use mendlog_replica::Status;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;

use super::{BankLabels, Labels, Page};
use crate::metrics::CallerMetrics;
use crate::observe::Monitor;
use crate::rpc::Usage;

pub(super) fn connections(page: &mut Page, monitor: &Monitor) {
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
            "certificate_fits_clients",
            "0 if some clients would refuse the certificate in use",
            cert_stats.fits_clients,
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
pub(super) fn callers(page: &mut Page, monitor: &Monitor, banks: BankLabels) {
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
pub(super) fn undated_ids(page: &mut Page, status: &Status, banks: BankLabels) {
    let family = Family::<Labels<1>, Gauge>::default();
    family
        .get_or_create(&[("bank", "operator".to_owned())])
        .set(0);
    const CENTURY: f64 = 100.0 * 365.0 * 24.0 * 3600.0;
    let mut fullest = (status.id_budget).map_or(0.0, |it| it.used as f64 / it.limit.max(1) as f64);
    for ids in status.undated_ids.iter() {
        let sender = match ids.sender {
            mendlog_ledger::Caller::Bank(bank) => bank.0.to_string(),
            mendlog_ledger::Caller::Operator => "operator".to_owned(),
        };
        let labels = [("bank", banks.of(&sender))];
        family.get_or_create(&labels).inc_by(ids.owned as i64);
        fullest = fullest.max(ids.count as f64 / ids.limit.max(1) as f64);
    }
    page.0.register(
        "bank_undated_ids",
        "Undated transfer IDs that a sender has used, which are kept for good",
        family,
    );
    page.gauge(
        "undated_ids_used_ratio",
        "The largest share of the budget for undated transfer IDs, or of a sender's own limit, that has been used",
        fullest,
    );
    page.gauge(
        "undated_ids_seconds_left",
        "How long the budget for undated transfer IDs will last at the recent rate, up to a century",
        status.id_budget_lasts.map_or(CENTURY, |it| it.as_secs_f64().min(CENTURY)),
    );
}

/// Adds each bank's open holds. Unlike the other per-bank metrics, this comes from the ledger, and
/// is the same on every replica.
pub(super) fn holds_by_bank(page: &mut Page, status: &Status, banks: BankLabels) {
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
pub(super) fn headroom(page: &mut Page, status: &Status, banks: BankLabels) {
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
