//! Tests of clusters that start at other addresses than their store has recorded.

use std::fs;

use tempfile::TempDir;

use crate::cluster::{Cluster, eventually};
use crate::load::open_accounts;
use crate::recover::copy_directory;

fn url(store: &TempDir) -> String {
    format!("file://{}", store.path().display())
}

fn use_store<'a>(cluster: &'a mut Cluster, store: &TempDir) -> &'a mut Cluster {
    let flag = format!("--archive={}", url(store));
    cluster.flags = Box::new(move |_| vec!["--insecure".into(), flag.clone()]);
    cluster
}

fn is_recorded(store: &TempDir, address: &str) -> bool {
    let objects = store.path().join("incarnations").read_dir();
    objects
        .into_iter()
        .flatten()
        .any(|it| String::from_utf8_lossy(&fs::read(it.unwrap().path()).unwrap()).contains(address))
}

/// Puts a file in the place of the directory through which every write goes.
fn refuse_writes(store: &TempDir) {
    fs::remove_dir_all(store.path().join(".incoming")).unwrap();
    fs::write(store.path().join(".incoming"), "").unwrap();
}

fn accept_writes(store: &TempDir) {
    fs::remove_file(store.path().join(".incoming")).unwrap();
}

/// A stopped cluster whose disks last ran at other addresses, and the store that has recorded those.
async fn moved(replicas: usize) -> (Cluster, TempDir) {
    let store = tempfile::tempdir().unwrap();
    let mut before = Cluster::formatted(replicas);
    use_store(&mut before, &store).start(0..replicas);
    open_accounts(&before.client()).await;
    eventually(async || {
        // Until the log records the store, an empty directory in its place passes for a new store.
        let status = before.replica(0).status().await;
        if status.map_or(true, |it| it.archive.recorded_stores.is_empty()) {
            return Err("the log records no store".into());
        }
        let mut addresses = before.addresses().into_iter();
        addresses
            .find(|it| !is_recorded(&store, it))
            .map_or(Ok(()), Err)
    })
    .await;
    before.assert_converges().await;
    before.stop(0..replicas);
    let mut after = Cluster::unformatted(replicas, &[]);
    for replica in after.all() {
        fs::rename(before.data(replica), after.data(replica)).unwrap();
    }
    use_store(&mut after, &store);
    (after, store)
}

async fn assert_waits(cluster: &Cluster) {
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if status.trouble.contains("has not confirmed where") => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
}

async fn assert_warns(cluster: &Cluster, expected: bool) {
    eventually(async || {
        let warnings = cluster.replica(0).status().await.unwrap().warnings.concat();
        let warns = warnings.contains("has not recorded where");
        (warns == expected).then_some(()).ok_or(warnings)
    })
    .await;
}

#[tokio::test]
async fn a_cluster_that_has_moved_waits_until_its_store_has_recorded_that() {
    let (mut cluster, store) = moved(1).await;
    refuse_writes(&store);
    assert_waits(cluster.start([0])).await;

    accept_writes(&store);
    cluster.settle().await;
    assert!(is_recorded(&store, &cluster.address(0)));

    // A start at the same addresses needs no write.
    cluster.stop([0]);
    refuse_writes(&store);
    cluster.start([0]).run("account show 1").assert_ok();
}

#[tokio::test]
async fn a_replica_that_serves_at_an_unrecorded_address_warns_until_it_is_recorded() {
    let (mut cluster, store) = moved(1).await;
    refuse_writes(&store);
    assert_waits(cluster.start([0])).await;

    let waiver = format!("waive-store {}", url(&store));
    cluster.run(&waiver).assert_ok();
    cluster.run("account show 1").assert_ok();
    assert_warns(&cluster, true).await;

    accept_writes(&store);
    assert_warns(&cluster, false).await;
    assert!(is_recorded(&store, &cluster.address(0)));
}

#[tokio::test]
async fn one_replica_that_reaches_the_store_does_not_clear_a_majority_that_has_moved() {
    let (mut cluster, store) = moved(3).await;
    let unmounted = tempfile::tempdir().unwrap();
    use_store(cluster.start([0]), &unmounted).start([1, 2]);
    assert_waits(&cluster).await;

    use_store(cluster.stop([1]), &store).start([1]);

    cluster.run("account show 1").assert_ok();
    assert!((0..2).all(|it| is_recorded(&store, &cluster.address(it))));
}

/// Copies a stopped replica to other addresses, and serves there. The original must then not serve.
fn assert_a_copy_excludes(original: &mut Cluster, store: &TempDir) {
    let mut copy = Cluster::unformatted(1, &[]);
    copy_directory(&original.data(0), &copy.data(0));
    use_store(&mut copy, store).start([0]);
    copy.run("account show 1").assert_ok();
    let read = original.start([0]).run("account show 1");
    assert_ne!(read.code, Some(0), "both serve");
}

#[tokio::test]
#[should_panic(expected = "both serve")]
async fn known_bug_k3_machines_that_a_cluster_has_left_do_not_serve() {
    let (mut cluster, store) = moved(1).await;
    cluster.start([0]).settle().await;

    assert_a_copy_excludes(cluster.stop([0]), &store);
}

#[tokio::test]
#[should_panic(expected = "both serve")]
async fn known_bug_k16_only_one_of_two_sites_serves_from_one_plan() {
    let (mut cluster, store) = moved(1).await;
    let recover = format!("recover --data 0 --gone 0 --archive {}", url(&store));
    let plan = cluster.run(&recover).assert_ok();
    let (_, rest) = plan.split_once("TOKEN: ").unwrap();
    let token = rest.split_whitespace().next().unwrap();
    cluster
        .run(&format!("{recover} --confirm {token}"))
        .assert_ok();

    assert_a_copy_excludes(&mut cluster, &store);
}
