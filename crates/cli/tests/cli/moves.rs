//! Tests of clusters with an archive and no founding files, which the anchors know by their addresses.

use std::fs;
use std::sync::Arc;

use mendlog_archive::{Bucket, Identity, Reading};
use mendlog_server::{ArchiveUrl, IfAbsent};
use tempfile::TempDir;

use crate::cluster::{Cluster, eventually};
use crate::load::open_accounts;
use crate::recover::copy_directory;

const PAY: &str = "pay --from 1 --to 2 --amount 1";
const COPY: &str = "at other addresses, so this may be a copy";
/// Why the second of two sites does not serve. It may see the first one's uploads before its record.
const SECOND: [&str; 2] = [COPY, "entries that the disks lack"];

fn url(store: &TempDir) -> String {
    format!("file://{}", store.path().display())
}

fn use_store<'a>(cluster: &'a mut Cluster, store: &TempDir) -> &'a mut Cluster {
    let flag = format!("--archive={}", url(store));
    cluster.flags = Box::new(move |_| vec!["--insecure".into(), flag.clone()]);
    cluster
}

/// The digests of the members' addresses in the store's last record.
fn recorded_addresses(store: &TempDir) -> Option<Vec<u64>> {
    std::thread::scope(|it| it.spawn(|| read_addresses(store)).join().unwrap())
}

fn read_addresses(store: &TempDir) -> Option<Vec<u64>> {
    let url: ArchiveUrl = url(store).parse().unwrap();
    let bucket: Arc<dyn Bucket> = url.open(IfAbsent::Create).unwrap();
    let ledger = Identity::read(&*bucket).ok()?.ledger;
    let reading = Reading::read(bucket, ledger).ok()?;
    Some(reading.record()?.addresses.iter().map(|it| it.1).collect())
}

async fn await_addresses(store: &TempDir, is_wanted: impl Fn(&[u64]) -> bool) -> Vec<u64> {
    eventually(async || match recorded_addresses(store) {
        Some(found) if is_wanted(&found) => Ok(found),
        other => Err(format!("{other:?}")),
    })
    .await
}

/// A running cluster, and the store that has recorded its addresses.
async fn recorded(replicas: usize) -> (Cluster, TempDir) {
    let store = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::formatted(replicas);
    use_store(&mut cluster, &store).start(0..replicas);
    open_accounts(&cluster.client()).await;
    // Until the log records the store, an empty directory in its place passes for a new store.
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if !status.archive.recorded_stores.is_empty() => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
    await_addresses(&store, |it| it.len() == replicas).await;
    cluster.assert_converges().await;
    (cluster, store)
}

/// New machines with copies of a stopped cluster's disks.
fn copy_of(cluster: &Cluster, store: &TempDir) -> Cluster {
    let mut copy = Cluster::unformatted(cluster.all().len(), &[]);
    for replica in copy.all() {
        copy_directory(&cluster.data(replica), &copy.data(replica));
    }
    use_store(&mut copy, store);
    copy
}

/// Waits until the cluster serves or gives one of `reasons` not to, and returns whether it serves.
async fn serves(cluster: &Cluster, reasons: &[&str]) -> bool {
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if reasons.iter().any(|it| status.trouble.contains(it)) => Ok(false),
        _ if cluster.run("account show 1 --deadline 1s").code == Some(0) => Ok(true),
        other => Err(format!("{other:?}")),
    })
    .await
}

async fn assert_refuses(cluster: &Cluster) {
    assert!(!serves(cluster, &[COPY]).await, "a copy serves");
    assert_ne!(cluster.run(&format!("{PAY} --deadline 1s")).code, Some(0));
}

/// Recovers a stopped cluster's directories where they are.
fn recover(cluster: &Cluster, store: &TempDir) {
    let all = Vec::from_iter(cluster.all().map(|it| it.to_string()));
    let (data, gone) = (all.join(" "), all.join(","));
    let recover = format!(
        "recover --data {data} --gone {gone} --archive {}",
        url(store)
    );
    let confirmed = crate::restore::confirmed(cluster, &recover);
    cluster.run(&confirmed).assert_ok();
}

/// Makes `moved` run at its address in `elsewhere`, and the others where they are.
fn readdress(cluster: &mut Cluster, elsewhere: &mut Cluster, moved: std::ops::Range<usize>) {
    let address = |it| match moved.contains(&it) {
        true => elsewhere.peer_address(it),
        false => cluster.peer_address(it),
    };
    cluster.peers = Some(Vec::from_iter(cluster.all().map(address)).join(","));
    elsewhere.peers.clone_from(&cluster.peers);
}

#[tokio::test]
async fn a_copy_with_the_real_store_neither_serves_nor_displaces_a_running_cluster() {
    let (mut real, store) = recorded(1).await;
    let mut copy = copy_of(real.stop([0]), &store);
    real.start([0]).settle().await;

    assert_refuses(copy.start([0])).await;

    real.stop([0]).start([0]).run(PAY).assert_ok();
}

#[tokio::test]
async fn a_copy_with_the_real_store_neither_serves_nor_displaces_a_stopped_cluster() {
    let (mut real, store) = recorded(3).await;
    let mut copy = copy_of(real.stop(0..3), &store);

    assert_refuses(copy.start(0..3)).await;

    real.start(0..3).run("account show 1").assert_ok();
    assert_refuses(&copy).await;
    real.run(PAY).assert_ok();
}

#[tokio::test]
async fn a_copy_does_not_serve_because_it_is_given_a_founding_file_and_the_cluster_does() {
    let (mut real, store) = recorded(1).await;
    let mut copy = copy_of(real.stop([0]), &store);
    for cluster in [&mut real, &mut copy] {
        let file = cluster.root().join("founding");
        cluster.add_flags([format!("--founding-file={}", file.display())]);
    }

    assert_refuses(copy.start([0])).await;

    real.start([0]).run(PAY).assert_ok();
}

#[tokio::test]
async fn a_plan_moves_a_stopped_cluster_and_the_machines_that_it_has_left_do_not_serve() {
    let (mut old, store) = recorded(3).await;
    let mut new = copy_of(old.stop(0..3), &store);

    recover(&new, &store);

    new.start(0..3).run(PAY).assert_ok();
    old.start_and_exit(0)
        .await
        .assert_fails(1, "restored elsewhere");
}

#[tokio::test]
async fn no_plan_moves_a_copy_of_a_running_cluster() {
    let (mut real, store) = recorded(1).await;
    let copy = copy_of(real.stop([0]), &store);
    real.start([0]).settle().await;

    let recover = format!("recover --data 0 --gone 0 --archive {}", url(&store));
    let confirmed = crate::restore::confirmed(&copy, &recover);

    copy.run(&confirmed).assert_fails(1, "still running");
    real.run(PAY).assert_ok();
}

#[tokio::test]
async fn after_a_rolling_move_the_cluster_starts_at_its_new_addresses_and_not_at_its_old() {
    let (mut old, store) = recorded(3).await;
    let before = recorded_addresses(&store).unwrap();
    let mut new = copy_of(old.stop(0..3), &store);
    old.start(0..3).settle().await;
    for moved in 0..3 {
        readdress(&mut old, &mut new, 0..moved + 1);
        copy_directory(&old.stop([moved]).data(moved), &new.data(moved));
        new.start([moved]);
        for other in (0..3).filter(|&it| it != moved) {
            let host = if other < moved { &mut new } else { &mut old };
            host.stop([other]).start([other]);
        }
        await_addresses(&store, |it| it[moved] != before[moved]).await;
    }
    new.stop(0..3);
    old.peers = None;

    assert_refuses(old.start(0..3)).await;

    new.start(0..3).run(PAY).assert_ok();
}

#[tokio::test]
async fn of_two_sites_that_start_from_one_plan_only_one_serves() {
    let (mut cluster, store) = recorded(1).await;
    recover(cluster.stop([0]), &store);
    let mut sites = [(); 2].map(|()| copy_of(&cluster, &store));

    sites.iter_mut().for_each(|it| _ = it.start([0]));

    assert_ne!(
        serves(&sites[0], &SECOND).await,
        serves(&sites[1], &SECOND).await
    );
}

#[tokio::test]
async fn a_power_cut_with_a_site_down_and_one_new_address_needs_no_operator() {
    let (mut cluster, store) = recorded(6).await;
    let mut elsewhere = copy_of(cluster.kill(0..6), &store);
    readdress(&mut cluster, &mut elsewhere, 3..4);

    elsewhere.start([3]);

    cluster.start(0..3).run(PAY).assert_ok();
}

#[tokio::test]
async fn an_empty_store_lets_only_one_site_start_from_a_plan() {
    let mut cluster = Cluster::of(1).await;
    open_accounts(&cluster.client()).await;
    let recovered = crate::second_ledgers::recovered_copy(cluster.stop([0]));
    let store = tempfile::tempdir().unwrap();
    // This holds open the moment before either site's first write.
    fs::write(store.path().join(".incoming"), "").unwrap();
    let mut sites = [(); 2].map(|()| copy_of(&recovered, &store));
    for site in &mut sites {
        assert!(!serves(site.start([0]), &["the whole cluster has started"]).await);
    }

    fs::remove_file(store.path().join(".incoming")).unwrap();

    assert_ne!(
        serves(&sites[0], &SECOND).await,
        serves(&sites[1], &SECOND).await
    );
}
