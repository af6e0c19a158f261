//! Replicas on a machine that has run out of something: descriptors, threads, inodes or
//! the size that a file may have.

use std::fs;
use std::process::{Command, Stdio};

use mendlog_client::{AccountId, Transfer};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::json;

use crate::cluster::{Cluster, NAME, Ran, eventually, tied_to_the_test};
use crate::curl;
use crate::load::{open_accounts, pay_all};

fn payments(count: usize) -> Vec<Transfer> {
    let payment = |_| Transfer::new(AccountId(1), AccountId(2), 1);
    (0..count).map(payment).collect()
}

#[tokio::test]
async fn a_replica_serves_with_more_files_than_it_may_have_open() {
    const LIMIT: usize = 256;
    let mut cluster = Cluster::formatted_with(1, &["--geometry=tiny"]);
    cluster.open_files = Some(LIMIT as u64);
    cluster.start([0]).settle().await;
    let client = cluster.client();
    open_accounts(&client).await;
    let descriptors = format!("/proc/{}/fd", cluster.pid(0));

    while fs::read_dir(cluster.data(0)).unwrap().count() < LIMIT / 2 {
        pay_all(&client, payments(10_000)).await;
    }
    cluster.replica(0).scrub().await.unwrap();
    // Clients and handshakes may take most of the descriptors, so files must leave them.
    let open = fs::read_dir(&descriptors).unwrap().count();
    assert!(open < LIMIT / 2, "{open} descriptors are open");

    cluster.stop([0]).open_files = Some(100);
    Ran::of(&mut cluster.start_command(0)).assert_fails(1, "limit on open files");
    cluster.assert_no_last_resort();
}

/// A replica must not depend on starting a thread later, when the process may be at its limit.
#[tokio::test]
async fn every_kind_of_job_has_a_thread_from_the_start() {
    let cluster = Cluster::of(1).await;
    let lanes = "log superblock apply resolve read background archive oldread";
    eventually(async || {
        let tasks = fs::read_dir(format!("/proc/{}/task", cluster.pid(0))).unwrap();
        let name = |task: fs::DirEntry| fs::read_to_string(task.path().join("comm")).ok();
        let names: Vec<String> = tasks.flatten().filter_map(name).collect();
        let has_thread = |lane: &str| names.iter().any(|it| it.starts_with(&format!("{lane}-")));
        let has_all = lanes.split(' ').all(has_thread);
        has_all.then_some(()).ok_or(format!("{names:?}"))
    })
    .await;
    cluster.assert_no_last_resort();
}

/// A replica makes a blocking call when it first catches up, however long after its start that is.
#[tokio::test]
async fn a_replica_that_waits_for_its_peers_keeps_its_thread_for_blocking_calls() {
    let mut cluster = Cluster::formatted(3);
    let archive = format!("--archive=file://{}/archive", cluster.root().display());
    cluster.add_flags([archive]).start([0]);
    let has_thread = || {
        let tasks = fs::read_dir(format!("/proc/{}/task", cluster.pid(0))).unwrap();
        let name = |task: fs::DirEntry| fs::read_to_string(task.path().join("comm")).ok();
        let mut names = tasks.flatten().filter_map(name);
        names.any(|it| it.trim() == "wait-main")
    };
    eventually(async || has_thread().then_some(()).ok_or("it has none".into())).await;

    // By default, Tokio ends such a thread after ten idle seconds.
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    assert!(has_thread());
}

#[tokio::test]
async fn a_limit_on_the_size_of_files_fails_writes_and_does_not_kill_a_replica() {
    let mut cluster = Cluster::of(1).await;
    let client = cluster.client();
    open_accounts(&client).await;
    let pid = Pid::from_raw(cluster.pid(0) as i32);
    let inherited = rustix::process::getrlimit(Resource::Fsize);
    let limit = Rlimit {
        current: Some(1),
        ..inherited
    };
    prlimit(pid, Resource::Fsize, limit).unwrap();

    let payment = payments(1).remove(0);
    let paying = tokio::spawn(async move { client.pay(payment).await });
    eventually(async || {
        let status = cluster.replica(0).status().await;
        let trouble = status.expect("the replica has died").trouble;
        mendlog_sim::assert_no_last_resort(&trouble);
        let is_reported = trouble.contains("writes to its disk fail");
        is_reported.then_some(()).ok_or(trouble)
    })
    .await;

    prlimit(pid, Resource::Fsize, inherited).unwrap();
    paying.await.unwrap().unwrap();
    cluster.settle().await;
}

#[tokio::test]
async fn a_disk_without_inodes_is_full_and_reads_go_on() {
    let cluster = Cluster::unformatted(1, &["--geometry=tiny"]);
    let data = cluster.data(0);
    fs::create_dir(&data).unwrap();
    let mount = format!(
        "mount -t tmpfs -o size=400M,nr_inodes=64 disk {}",
        data.display()
    );
    let in_namespace = |script: &str| tied_to_the_test(&["unshare", "-Urm", "sh", "-ec", script]);
    if !in_namespace(&mount)
        .output()
        .is_ok_and(|it| it.status.success())
    {
        return eprintln!("skipped: this machine allows no mounts in a user namespace");
    }
    let mendlog = env!("CARGO_BIN_EXE_mendlog");
    let member = format!(
        "--data {} --cluster {NAME} --replica 0 --geometry tiny",
        data.display()
    );
    let (peers, listen) = (cluster.peer_address(0), cluster.address(0));
    let mut start = in_namespace(&format!(
        "{mount}; {mendlog} format {member} --replicas 1
         exec {mendlog} start {member} --peers {peers} --listen {listen} --insecure --reserve 32MiB"
    ));
    let mut replica = start
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let client = cluster.client();
    open_accounts(&client).await;

    // Use up the inodes, through the replica's own view of the mounts.
    let inside = format!("/proc/{}/root{}", replica.id(), data.display());
    let filler = |number: usize| format!("{inside}/filler-{number}");
    let fillers = (0..)
        .take_while(|&it| fs::write(filler(it), "").is_ok())
        .count();
    eventually(async || {
        let trouble = cluster.replica(0).status().await.unwrap().trouble;
        mendlog_sim::assert_no_last_resort(&trouble);
        trouble.contains("full").then_some(()).ok_or(trouble)
    })
    .await;
    let url = format!("http://{listen}/mendlog.v1.LedgerService/CreateTransfers");
    let id = mendlog_client::Uuid::new_v4();
    let transfer = json!({"id": id, "debitAccount": 1, "creditAccount": 2, "amount": 1});
    let request = json!({"clientId": id, "requestNumber": 1, "transfers": [transfer]});
    let refusal = curl::call(Command::new("curl"), &url, &request).unwrap_err();
    assert_eq!(refusal, "resource_exhausted");
    client.account(AccountId(1)).await.unwrap();

    (0..fillers).for_each(|it| fs::remove_file(filler(it)).unwrap());
    pay_all(&client, payments(1)).await;
    replica.kill().unwrap();
    replica.wait().unwrap();
}
