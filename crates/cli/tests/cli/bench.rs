//! Tests of `mendlog bench`: its figures are consistent, it measures a stall correctly, and its
//! checks can fail.

use std::process::{Child, Stdio};
use std::time::Duration;

use mendlog_client::{AccountId, Transfer};
use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::{Cluster, eventually};
use crate::payments::json_of;

/// Starts a four-second run on accounts 1 to 50, and waits until its transfers have begun.
async fn under_way(cluster: &Cluster) -> Child {
    let line = "bench --rate 500 --duration 4s --clients 6 --accounts 50 --first-account 1 --holds 0.3 --json";
    started(cluster, line).await
}

/// Starts a run that uses account 1, and waits until its transfers have begun.
pub async fn started(cluster: &Cluster, line: &str) -> Child {
    let bench = cluster
        .command()
        .args(line.split(' '))
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn();
    let client = cluster.client();
    eventually(
        async || match client.statement(AccountId(1), None, 1).await {
            Ok(page) if !page.entries.is_empty() => Ok(()),
            page => Err(format!("{page:?}")),
        },
    )
    .await;
    bench.unwrap()
}

/// Waits for a run to end. Returns its exit code and its report.
pub fn finish(bench: Child) -> (Option<i32>, Value) {
    let output = bench.wait_with_output().unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    (
        output.status.code(),
        serde_json::from_slice(&output.stdout).unwrap(),
    )
}

#[tokio::test]
async fn a_closed_loop_counts_just_what_is_in_the_log_and_can_use_its_accounts_again() {
    let cluster = Cluster::of(1).await;
    let line = "bench --duration 300ms --batch 20 --clients 3 --accounts 100 --first-account 1";

    let answered: u64 = [1, 2]
        .map(|_| json_of(&cluster, line)["answered"].as_u64().unwrap())
        .iter()
        .sum();

    assert!(answered > 0);
    assert_eq!(
        cluster.run("log").assert_ok().matches("  pay ").count() as u64,
        answered
    );
}

#[tokio::test]
async fn uetrs_in_requests_of_mixed_sizes_are_sent_at_the_rate_and_named_by_their_dates() {
    let cluster = Cluster::of(1).await;
    let line = "bench --rate 2000 --duration 2s --batch 1:3,9:1 --uetrs --clients 2 --accounts 10";

    let report = json_of(&cluster, line);

    let answered = report["answered"].as_u64().unwrap();
    assert!((3000..5000).contains(&answered), "{report}");
    assert_eq!((&report["batch"], &report["wrong"]), (&3.into(), &0.into()));
    let log = crate::archive::read_log(&cluster.client(), 0)
        .await
        .unwrap();
    let transfers = log.iter().filter_map(|entry| entry.transfer());
    let uetrs = transfers.filter(|it| it.named_by_date && it.id.get_version_num() == 4);
    assert_eq!(uetrs.count() as u64, answered);
}

#[tokio::test]
async fn a_stream_with_more_under_way_than_a_replica_takes_at_once_has_each_answered_and_logged_once()
 {
    let cluster = Cluster::of(1).await;
    let line =
        "bench --duration 200ms --clients 1 --in-flight 6000 --accounts 100 --first-account 1";

    let answered = json_of(&cluster, line)["answered"].as_u64().unwrap();

    assert!(answered >= 6000);
    assert_eq!(
        cluster.run("log").assert_ok().matches("  pay ").count() as u64,
        answered
    );
}

#[tokio::test]
async fn a_stall_is_charged_to_all_that_fell_due_in_it_and_a_fail_over_loses_nothing() {
    let mut cluster = Cluster::of(3).await;
    let primary = cluster.settle().await;
    let bench = under_way(&cluster).await;

    cluster
        .all()
        .for_each(|replica| cluster.signal(replica, Signal::STOP));
    tokio::time::sleep(Duration::from_millis(1200)).await;
    cluster.kill([primary]);
    cluster
        .all()
        .filter(|&replica| replica != primary)
        .for_each(|replica| cluster.signal(replica, Signal::CONT));

    let (code, report) = finish(bench);
    assert!(
        code == Some(0) && report["checked"] == true && report["failed"] == 0,
        "{report}"
    );
    assert!(
        report["longest_pause_ms"].as_f64() > Some(1000.0),
        "{report}"
    );
    // A benchmark that waited for each answer before sending again (a closed loop) would have had
    // only six slow requests, one for each client. This run keeps sending at its fixed rate, so
    // hundreds are slow and the stall shows at p90.
    assert!(report["wait_ms"]["p90"].as_f64() > Some(400.0), "{report}");
}

#[tokio::test]
async fn one_transfer_that_it_was_not_told_of_fails_the_run() {
    let cluster = Cluster::of(1).await;
    let bench = under_way(&cluster).await;

    cluster
        .client()
        .pay(Transfer::new(AccountId(1), AccountId(2), 1))
        .await
        .unwrap();

    let (code, report) = finish(bench);
    assert!(code == Some(1) && report["wrong"] == 2, "{report}");
}

#[tokio::test]
async fn an_entry_in_a_feed_that_was_never_acknowledged_fails_the_run() {
    let cluster = Cluster::of(1).await;
    let line = "bench --rate 200 --duration 2s --clients 2 --accounts 50 --first-account 1 --followers 5 --json";
    let bench = started(&cluster, line).await;

    // Send a transfer that the benchmark does not know of. It is refused, so it changes no balance,
    // and only the check of the feeds of banks 1 and 2 can detect it.
    cluster
        .client()
        .pay(Transfer::new(AccountId(1), AccountId(2), i64::MAX as u64))
        .await
        .unwrap_err();

    let (code, report) = finish(bench);
    assert!(code == Some(1) && report["wrong"] == 2, "{report}");
}
