//! Tests of `mendlog export` through faults. `clients/python/tests/test_export.py` reads its files with DuckDB.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Stdio};

use mendlog_client::{Account, AccountId};
use serde_json::Value;

use crate::after_restore::{archiving, restore};
use crate::cluster::Cluster;
use crate::load::Load;
use crate::metrics::scrape;
use crate::operating::sample;
use crate::payments::json_of;
use crate::roles::{run_as, with_holders};

const FOLLOW: &str = "export --follow --to stream --format csv --every 10ms --json";

fn follower(cluster: &Cluster) -> Child {
    let mut command = cluster.command();
    command
        .args(FOLLOW.split(' '))
        .stdout(Stdio::piped())
        .spawn()
        .unwrap()
}

/// Kills a follower once it has published `position`.
fn kill_after(mut follower: Child, position: u64) {
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let has_passed = lines.any(|it| {
        let file: Value = serde_json::from_str(&it.unwrap()).unwrap();
        file["last_position"].as_u64().unwrap() >= position
    });
    follower.kill().unwrap();
    follower.wait().unwrap();
    assert!(has_passed);
}

fn files(cluster: &Cluster) -> Vec<PathBuf> {
    let listed = cluster.root().join("stream/log").read_dir().unwrap();
    let mut paths = Vec::from_iter(listed.map(|it| it.unwrap().path()));
    paths.sort();
    paths
}

fn column(path: &PathBuf, name: &str) -> Vec<i128> {
    let mut reader = csv::Reader::from_path(path).unwrap();
    let index = reader
        .headers()
        .unwrap()
        .iter()
        .position(|it| it == name)
        .unwrap();
    reader
        .records()
        .map(|it| it.unwrap()[index].parse().unwrap())
        .collect()
}

#[track_caller]
fn assert_each_entry_once(cluster: &Cluster, at_least: u64) {
    let positions = Vec::from_iter(files(cluster).iter().flat_map(|it| column(it, "position")));
    assert!(positions.len() as u64 >= at_least);
    assert_eq!(positions, Vec::from_iter(1..=positions.len() as i128));
}

fn pay(cluster: &Cluster) -> u64 {
    json_of(cluster, "pay --from 1 --to 2 --amount 1")["position"]
        .as_u64()
        .unwrap()
}

#[tokio::test]
async fn a_follower_misses_nothing_while_each_replica_is_killed_under_load() {
    let mut cluster = Cluster::of(6).await;
    let load = Load::start(&cluster).await;
    let mut command = cluster.command();
    let mut first = command
        .args(FOLLOW.split(' '))
        .stdout(Stdio::null())
        .spawn()
        .unwrap();

    for replica in cluster.all() {
        cluster.kill([replica]);
        load.assert_goes_on().await;
        cluster
            .run(&format!("cycle close {}", replica + 1))
            .assert_ok();
        cluster.run("export --to books").assert_ok();
        cluster.start([replica]).settle().await;
    }

    assert_eq!(first.try_wait().unwrap(), None);
    first.kill().unwrap();
    first.wait().unwrap();
    load.assert_goes_on().await;
    let end = cluster.client().positions(None).await.unwrap().position;
    kill_after(follower(&cluster), end);
    assert_each_entry_once(&cluster, end);
    load.assert_nothing_lost(&mut cluster).await;
}

#[tokio::test]
async fn a_file_that_the_cursor_has_passed_is_published_by_the_next_run() {
    let cluster = archiving().await;
    kill_after(follower(&cluster), pay(&cluster));
    let stream = cluster.root().join("stream");
    let cursor: Value =
        serde_json::from_slice(&fs::read(stream.join("cursor.json")).unwrap()).unwrap();
    let name = cursor["last_file"].as_str().unwrap();
    let partial = stream.join(format!(".{name}.partial"));
    if !partial.exists() {
        fs::rename(stream.join("log").join(name), partial).unwrap();
    }

    let end = pay(&cluster);
    kill_after(follower(&cluster), end);

    assert_each_entry_once(&cluster, end);
    fs::remove_file(stream.join("cursor.json")).unwrap();
    cluster.run(FOLLOW).assert_fails(1, "cursor.json");
}

#[tokio::test]
async fn a_follower_goes_on_after_a_restore_only_if_that_kept_its_entries() {
    let mut cluster = archiving().await;
    kill_after(follower(&cluster), pay(&cluster));
    restore(&mut cluster, "").await;
    let kept = pay(&cluster);
    let end = pay(&cluster);
    kill_after(follower(&cluster), end);
    assert_each_entry_once(&cluster, end);

    restore(&mut cluster, &format!("--to-position {kept}")).await;

    cluster
        .run(FOLLOW)
        .assert_fails(1, &format!("after position {kept}"));
}

#[tokio::test]
async fn a_follower_refuses_another_ledger_and_another_format() {
    let (cluster, other) = (archiving().await, archiving().await);
    kill_after(follower(&cluster), pay(&cluster));

    (cluster.run("export --follow --to stream")).assert_fails(2, "another --format");
    fs::rename(cluster.root().join("stream"), other.root().join("stream")).unwrap();
    other.run(FOLLOW).assert_fails(1, "another ledger");
}

#[tokio::test]
async fn an_export_needs_a_closed_cycle_a_view_of_every_bank_and_a_new_directory() {
    let cluster = with_holders(1).await;
    let export = |holder| run_as(&cluster, holder, "export --to books");
    assert_eq!(export("auditor").code, Some(4));
    run_as(&cluster, "operator", "cycle close 1").assert_ok();

    export("bank-1").assert_fails(1, "an auditor's or an operator's");
    export("monitor-1").assert_fails(1, "denied");
    assert!(!cluster.root().join("books/cycle-1").exists());

    export("auditor").assert_ok();
    export("auditor").assert_fails(1, "overwrites nothing");
}

#[tokio::test]
async fn balances_and_sums_at_the_ends_of_their_ranges_are_exact() {
    let cluster = Cluster::of(1).await;
    let most = i64::MAX;
    let run = |line: String| cluster.run(&line).assert_ok();
    for id in [1, 2] {
        run(format!(
            "account create {id} --bank {id} --currency GBP --overdraft-limit {most}"
        ));
    }
    for (cycle, payers) in [(1, &[1][..]), (2, &[2, 2, 1, 1, 2, 2]), (3, &[1, 1])] {
        for from in payers {
            run(format!(
                "pay --from {from} --to {} --amount {most}",
                3 - from
            ));
        }
        run(format!("cycle close {cycle}"));
    }

    run("export --to books --cycle 2 --format csv".into());

    let most = i128::from(most);
    let file = |name| cluster.root().join("books/cycle-2").join(name);
    assert_eq!(
        column(&file("balances.csv"), "opening_balance"),
        [-most, most]
    );
    assert_eq!(column(&file("balances.csv"), "balance"), [most, -most]);
    assert_eq!(column(&file("totals.csv"), "sent"), [2 * most, 4 * most]);
}

/// Exports a cycle that opens `count` accounts, spread over `banks`. Returns how many reads that took.
async fn reads_to_export(count: u64, banks: u64) -> f64 {
    let cluster = Cluster::of(1).await;
    let accounts =
        (1..=count).map(|id| Account::new(AccountId(id), (1 + id % banks) as u32, "GBP"));
    let created = cluster.client().create_accounts(accounts.collect()).await;
    created.unwrap().all_accepted().unwrap();
    cluster.run("cycle close 1").assert_ok();
    cluster.run("export --to books --format csv").assert_ok();

    let mut listed = column(
        &cluster.root().join("books/cycle-1/balances.csv"),
        "account",
    );
    listed.sort();
    assert_eq!(listed, Vec::from_iter(1..=i128::from(count)));
    sample(&scrape(&cluster, 0), "call_duration_seconds_count", "read")
}

#[tokio::test]
async fn many_small_banks_are_listed_in_a_few_calls() {
    let reads = reads_to_export(3_000, 900).await;
    assert!((4.0..100.0).contains(&reads), "{reads} reads");
}

#[tokio::test]
async fn each_account_of_a_few_large_banks_is_listed_once() {
    reads_to_export(5_000, 3).await;
}
