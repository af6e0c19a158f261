//! Generates the table of metrics in `docs/reference.md`, by scraping a running replica.

mod section;

use std::collections::BTreeSet;
use std::time::Duration;

use mendlog_client::{AccountId, Client, Control, Transfer};

use crate::cluster::{Cluster, eventually};
use crate::curl;

/// One metric, as a scrape describes it.
#[derive(Default)]
struct Metric {
    name: String,
    help: String,
    kind: String,
    labels: BTreeSet<String>,
}

/// Parses a page in the OpenMetrics text format, in which each metric begins with its help text.
fn parse(page: &str) -> Vec<Metric> {
    let mut metrics: Vec<Metric> = Vec::new();
    for line in page.lines() {
        if let Some(rest) = line.strip_prefix("# HELP mendlog_") {
            let (name, help) = rest.split_once(' ').unwrap();
            metrics.push(Metric {
                name: name.into(),
                help: help.trim_end_matches('.').into(),
                ..Metric::default()
            });
            continue;
        }
        let metric = metrics.last_mut().unwrap();
        if line.starts_with("# TYPE") {
            metric.kind = line.rsplit(' ').next().unwrap().into();
        } else if let Some((_, labels)) = line.split_once('{') {
            let pairs = labels.split(',').filter_map(|pair| pair.split_once('='));
            let own = pairs.filter(|(name, _)| !["cluster", "replica", "le"].contains(name));
            metric
                .labels
                .extend(own.map(|(name, _)| format!("`{name}`")));
        }
    }
    metrics
}

fn table(metrics: Vec<Metric>) -> String {
    let mut text = String::from("| Metric | Type | Labels | Meaning |\n|---|---|---|---|\n");
    for metric in metrics {
        let suffix = if metric.kind == "counter" {
            "_total"
        } else {
            ""
        };
        let name = format!("`mendlog_{}{suffix}`", metric.name);
        let labels = Vec::from_iter(metric.labels).join(", ");
        text += &section::row(&[&name, &metric.kind, &labels, &metric.help]);
    }
    text
}

/// The metrics that appear only after something has happened. The test makes each of them happen.
const APPEAR_LATER: [&str; 8] = [
    "acknowledged_entries",
    "bank_open_holds",
    "call_duration_seconds",
    "clock_bound_seconds",
    "disk_left_seconds",
    "failed_calls",
    "peer_round_trip_seconds",
    "refusals",
];

#[tokio::test]
async fn the_reference_lists_every_metric() {
    // Some metrics exist only with TLS, and some only with an archive.
    let archive = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::certified(3);
    cluster.add_flags([format!("--archive=file://{}", archive.path().display())]);
    let cluster = cluster.start_with_banks().await;

    let options = cluster.options_of("certs/bank-1");
    let bank = Client::new([cluster.address(0)], options).unwrap();
    let metrics = eventually(async || {
        let hold = Transfer::hold(AccountId(1), AccountId(2), 1, Duration::from_secs(3600));
        let receipts = bank.submit(vec![hold]).await.map_err(|it| it.to_string())?;
        receipts.all_accepted().map_err(|it| it.to_string())?;
        let forbidden = vec![Control::CloseCycle { cycle: None }];
        bank.apply_controls(forbidden).await.unwrap_err();

        let (_, page) = curl::get(&format!("http://{}/metrics", cluster.http_address(0)))?;
        let metrics = parse(&page);
        for name in APPEAR_LATER {
            if !page.contains(&format!("\nmendlog_{name}")) {
                return Err(format!("{name} has no samples"));
            }
        }
        Ok(metrics)
    })
    .await;
    section::assert_current("metrics", &table(metrics));
}
