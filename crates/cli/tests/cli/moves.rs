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

/// A running cluster, and the store that has recorded its addresses.
async fn recorded(replicas: usize) -> (Cluster, TempDir) {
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
    await_homes(&store, 0..replicas, 1).await;
    before.assert_converges().await;
    (before, store)
}

/// Waits until the store has the record with this number for each of the members.
pub async fn await_homes(store: &TempDir, members: std::ops::Range<usize>, number: u64) {
    for member in members {
        let end = format!("-home-{member}-{number}");
        eventually(async || {
            let objects = store.path().join("incarnations").read_dir();
            let mut objects = objects.map_err(|it| it.to_string())?;
            let is_there = objects.any(|it| it.unwrap().path().to_string_lossy().ends_with(&end));
            is_there.then_some(()).ok_or(end.clone())
        })
        .await;
    }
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

const PAY: &str = "pay --from 1 --to 2 --amount 1";

async fn await_trouble(cluster: &Cluster, replicas: std::ops::Range<usize>, why: &str) {
    for replica in replicas {
        eventually(async || match cluster.replica(replica).status().await {
            Ok(status) if status.trouble.contains(why) => Ok(()),
            other => Err(format!("{other:?}")),
        })
        .await;
    }
}

async fn assert_refuses(cluster: &Cluster, why: &str) {
    await_trouble(cluster, cluster.all(), why).await;
    assert_ne!(cluster.run(&format!("{PAY} --deadline 1s")).code, Some(0));
}

/// Confirms a move, once every replica that is running asks for that.
pub async fn accept_move(cluster: &Cluster, replicas: std::ops::Range<usize>) -> &Cluster {
    await_trouble(cluster, replicas, "`mendlog accept-move`").await;
    cluster.run("accept-move").assert_ok();
    cluster
}

/// A stopped cluster whose disks last ran at other addresses, and the store that has recorded those.
async fn moved(replicas: usize) -> (Cluster, TempDir) {
    let (mut before, store) = recorded(replicas).await;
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
    accept_move(&cluster, 0..1).await;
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
    accept_move(&cluster, 0..1).await;
    assert_waits(&cluster).await;

    use_store(cluster.stop([1]), &store).start([1]);
    accept_move(&cluster, 1..2).await;

    cluster.run("account show 1").assert_ok();
    assert!((0..2).all(|it| is_recorded(&store, &cluster.address(it))));
}

#[tokio::test]
async fn machines_that_a_cluster_has_left_do_not_serve_until_it_moves_back() {
    let (mut old, store) = recorded(3).await;
    let mut new = copy_of(old.stop(0..3), &store);
    accept_move(new.start(0..3), 0..3)
        .await
        .run("account show 1")
        .assert_ok();
    await_homes(&store, 0..3, 2).await;
    new.stop(0..3);

    assert_refuses(old.start(0..3), "has been left behind").await;

    old.stop(0..3);
    (0..3).for_each(|it| copy_directory(&new.data(it), &old.data(it)));
    accept_move(old.start(0..3), 0..3)
        .await
        .run("account show 1")
        .assert_ok();
    await_homes(&store, 0..3, 3).await;
    assert_refuses(new.start(0..3), "has been left behind").await;
    old.run(PAY).assert_ok();
}

#[tokio::test]
async fn a_copy_with_the_real_store_neither_serves_nor_displaces_a_running_cluster() {
    let (mut real, store) = recorded(1).await;
    let mut copy = copy_of(real.stop([0]), &store);
    real.start([0]).settle().await;

    assert_refuses(copy.start([0]), "is being served at other addresses").await;
    copy.run("accept-move")
        .assert_fails(1, "no replica is waiting");

    real.stop([0]).start([0]).run(PAY).assert_ok();
}

#[tokio::test]
async fn a_copy_with_the_real_store_neither_serves_nor_displaces_a_stopped_cluster() {
    let (mut real, store) = recorded(3).await;
    let mut copy = copy_of(real.stop(0..3), &store);

    assert_refuses(copy.start(0..3), "`mendlog accept-move`").await;

    real.start(0..3).run("account show 1").assert_ok();
    // The enquiry that nobody answered is too old to go by.
    copy.run("accept-move").assert_ok();
    assert_refuses(&copy, "is being served at other addresses").await;
    real.run(PAY).assert_ok();
}

#[tokio::test]
async fn a_replica_that_was_cut_off_while_its_cluster_moved_stops() {
    let (mut old, store) = recorded(1).await;
    let mut new = copy_of(old.stop([0]), &store);
    let route = old.root().join("route");
    let flag = format!("--archive=file://{}", route.display());
    old.flags = Box::new(move |_| vec!["--insecure".into(), flag.clone()]);
    old.start([0]);
    eventually(async || {
        old.run(&format!("waive-store file://{}", route.display()));
        old.run(&format!("waive-store {}", url(&store)));
        let read = old.run("account show 1 --deadline 1s");
        (read.code == Some(0)).then_some(()).ok_or(read.stderr)
    })
    .await;
    accept_move(new.start([0]), 0..1)
        .await
        .run("account show 1")
        .assert_ok();

    fs::remove_dir_all(&route).ok();
    std::os::unix::fs::symlink(store.path(), &route).unwrap();

    old.wait_for_exit(0).await;
    assert!(old.log(0).contains("has moved to another machine"));
}

#[tokio::test]
async fn of_two_sites_that_start_from_one_plan_only_one_serves() {
    let (mut cluster, store) = recorded(1).await;
    let recover = format!("recover --data 0 --gone 0 --archive {}", url(&store));
    let plan = cluster.stop([0]).run(&recover).assert_ok();
    let token = plan
        .split_once("TOKEN: ")
        .unwrap()
        .1
        .split_whitespace()
        .next()
        .unwrap();
    cluster
        .run(&format!("{recover} --confirm {token}"))
        .assert_ok();
    let mut sites = [(); 2].map(|()| copy_of(&cluster, &store));

    sites.iter_mut().for_each(|it| _ = it.start([0]));

    let winner = eventually(async || {
        let serves = |it: &Cluster| it.run("account show 1 --deadline 1s").code == Some(0);
        sites.iter().position(serves).ok_or("neither serves".into())
    })
    .await;
    assert_refuses(&sites[1 - winner], "has been left behind").await;
}

/// Restarts the last of three replicas on the machine with this name, which reaches the store by a link.
fn restart_on(cluster: &mut Cluster, store: &TempDir, machine: &str) {
    let root = cluster.root().display().to_string();
    cluster.flags = Box::new(|_| vec!["--insecure".into()]);
    let flags = [
        format!("--founding-file={root}/{machine}"),
        format!("--archive=file://{root}/link"),
    ];
    use_store(cluster.add_flags(flags).start([2]), store);
}

#[tokio::test]
async fn a_member_that_goes_back_to_its_earlier_machine_while_the_store_is_away_stays() {
    let (mut cluster, store) = recorded(3).await;
    let [left, link] = ["left", "link"].map(|it| cluster.root().join(it));
    std::os::unix::fs::symlink(store.path(), &link).unwrap();
    restart_on(cluster.stop([2]), &store, "old");
    await_homes(&store, 2..3, 2).await;
    copy_directory(&cluster.stop([2]).data(2), &left);
    fs::remove_dir_all(cluster.data(2)).unwrap();
    fs::create_dir(cluster.data(2)).unwrap();
    restart_on(&mut cluster, &store, "new");
    await_homes(&store, 2..3, 3).await;

    copy_directory(&left, &cluster.stop([2]).data(2));
    fs::remove_file(&link).unwrap();
    restart_on(&mut cluster, &store, "old");
    cluster.assert_converges().await;
    fs::remove_dir_all(&link).ok();
    std::os::unix::fs::symlink(store.path(), &link).unwrap();

    await_homes(&store, 2..3, 4).await;
}

#[tokio::test]
async fn a_power_cut_with_a_site_down_and_one_new_address_needs_no_operator() {
    let (mut cluster, store) = recorded(6).await;
    let mut elsewhere = copy_of(cluster.kill(0..6), &store);
    readdress(&mut cluster, &mut elsewhere);

    elsewhere.start([3]);

    cluster.start(0..3).run(PAY).assert_ok();
}

/// Gives a running cluster a second store, and kills it. Returns the flag for that store.
async fn add_store(cluster: &mut Cluster, store: &TempDir) -> String {
    let flag = format!("--archive={}", url(store));
    cluster.kill(0..6).add_flags([flag.clone()]).start(0..6);
    await_homes(store, 0..6, 1).await;
    cluster.kill(0..6);
    flag
}

/// Makes replica 3 run at its address in `elsewhere`.
fn readdress(cluster: &mut Cluster, elsewhere: &mut Cluster) {
    let mut peers = Vec::from_iter(cluster.all().map(|it| cluster.peer_address(it)));
    peers[3] = elsewhere.peer_address(3);
    cluster.peers = Some(peers.join(","));
    elsewhere.peers.clone_from(&cluster.peers);
}

#[tokio::test]
async fn a_new_machine_counts_in_a_cold_start_although_one_store_missed_its_arrival() {
    let (mut cluster, store) = recorded(6).await;
    let second = tempfile::tempdir().unwrap();
    let flag = add_store(&mut cluster, &second).await;
    let mut elsewhere = Cluster::unformatted(6, &[]);
    readdress(&mut cluster, &mut elsewhere);
    fs::create_dir(elsewhere.data(3)).unwrap();
    cluster.start([0, 1, 2, 4, 5]);
    use_store(&mut elsewhere, &store).start([3]);
    await_homes(&store, 3..4, 2).await;

    cluster.kill(0..6);
    elsewhere.kill([3]).add_flags([flag]).start([3]);

    cluster.start(0..3).run(PAY).assert_ok();
}

#[tokio::test]
async fn a_replica_that_has_moved_counts_although_only_its_peers_reach_one_store() {
    let (mut cluster, store) = recorded(6).await;
    // This URL leads to a store only for a process whose working directory holds it.
    let flag = "--archive=file:///proc/self/cwd/store";
    let second = tempfile::tempdir().unwrap();
    cluster.kill(0..6).working_directory = Some(second.path().to_owned());
    cluster.add_flags([flag.into()]).start(0..6);
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if status.archive.recorded_stores.len() == 2 => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
    cluster.assert_converges().await;
    let mut elsewhere = copy_of(cluster.kill(0..6), &store);
    readdress(&mut cluster, &mut elsewhere);

    elsewhere.working_directory = Some(elsewhere.root().to_owned());
    elsewhere.add_flags([flag.into()]).start([3]);

    cluster.start(0..3).run(PAY).assert_ok();
}

#[tokio::test]
#[should_panic(expected = "it takes itself for a left machine")]
async fn known_bug_w64_a_machine_that_joined_under_an_earlier_release_counts_in_a_cold_start() {
    let (mut cluster, _store) = moved(1).await;
    // That release writes neither a home nor this note.
    for copy in ["homes-0", "homes-1"] {
        fs::remove_file(cluster.data(0).join(copy)).unwrap();
    }

    cluster.start([0]);

    assert!(
        serves(&cluster, &["has been left behind"]).await,
        "it takes itself for a left machine"
    );
}

/// Waits until a lone replica serves, or says that another has gone on without it.
async fn serves(cluster: &Cluster, troubles: &[&str]) -> bool {
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if troubles.iter().any(|it| status.trouble.contains(it)) => Ok(false),
        _ if cluster.run("account show 1 --deadline 1s").code == Some(0) => Ok(true),
        other => Err(format!("{other:?}")),
    })
    .await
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
        assert_refuses(site.start([0]), "has not confirmed where").await;
    }

    accept_writes(&store);

    let lost = ["has been left behind", "entries that the disks lack"];
    assert_ne!(
        serves(&sites[0], &lost).await,
        serves(&sites[1], &lost).await
    );
}

/// Starts replicas that reach only these of the two stores.
fn start_reaching(
    cluster: &mut Cluster,
    replicas: impl IntoIterator<Item = usize>,
    stores: &[TempDir; 2],
    reached: &[usize],
) {
    let mounts = tempfile::tempdir_in(cluster.root()).unwrap().keep();
    for (nth, store) in stores.iter().enumerate() {
        let mount = mounts.join(nth.to_string());
        match reached.contains(&nth) {
            true => std::os::unix::fs::symlink(store.path(), mount).unwrap(),
            false => fs::write(mount, "").unwrap(),
        }
    }
    cluster.working_directory = Some(mounts);
    let flag = "--archive=file:///proc/self/cwd/0,file:///proc/self/cwd/1";
    cluster.flags = Box::new(move |_| vec!["--insecure".into(), flag.into()]);
    cluster.start(replicas);
}

/// A stopped cluster of three with two stores, and a copy of it.
async fn two_sites() -> (Cluster, Cluster, [TempDir; 2]) {
    let stores = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut old = Cluster::formatted(3);
    start_reaching(&mut old, 0..3, &stores, &[0, 1]);
    open_accounts(&old.client()).await;
    eventually(async || match old.replica(0).status().await {
        Ok(status) if status.archive.recorded_stores.len() == 2 => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
    for store in &stores {
        await_homes(store, 0..3, 1).await;
    }
    old.assert_converges().await;
    let new = copy_of(old.stop(0..3), &stores[0]);
    (old, new, stores)
}

#[tokio::test]
async fn a_left_machine_does_not_count_although_only_its_peer_reaches_the_store_that_says_so() {
    let (mut old, mut new, stores) = two_sites().await;
    start_reaching(&mut new, 0..3, &stores, &[0, 1]);
    accept_move(&new, 0..3)
        .await
        .run("account show 1")
        .assert_ok();
    await_homes(&stores[0], 0..3, 2).await;
    new.stop(0..3);
    // As after a rolling move of two members that reached only the first store.
    for (store, members) in stores.iter().zip([2..3, 0..3]) {
        for object in store.path().join("incarnations").read_dir().unwrap() {
            let path = object.unwrap().path();
            if members
                .clone()
                .any(|it| path.to_string_lossy().ends_with(&format!("-home-{it}-2")))
            {
                fs::remove_file(path).unwrap();
            }
        }
    }

    start_reaching(&mut old, 0..2, &stores, &[1]);
    start_reaching(&mut old, [2], &stores, &[0, 1]);

    await_trouble(&old, 0..2, "has been left behind").await;
    assert_ne!(old.run(&format!("{PAY} --deadline 1s")).code, Some(0));
}

#[tokio::test]
async fn a_cold_move_waits_until_a_majority_can_record_it_in_every_store() {
    let (_old, mut new, stores) = two_sites().await;
    start_reaching(&mut new, 0..2, &stores, &[0]);
    start_reaching(&mut new, [2], &stores, &[0, 1]);

    accept_move(&new, 2..3).await;
    await_homes(&stores[1], 2..3, 2).await;

    await_trouble(&new, 0..2, "has not confirmed where").await;
    start_reaching(new.stop([1]), [1], &stores, &[0, 1]);
    accept_move(&new, 1..2).await.run(PAY).assert_ok();
}

#[tokio::test]
async fn directories_that_a_cluster_has_left_are_no_witnesses_of_a_plan() {
    let (mut old, store) = recorded(3).await;
    let plan = |cluster: &Cluster| {
        let recover = format!("recover --json --data 0 1 2 --archive {}", url(&store));
        serde_json::from_str::<serde_json::Value>(&cluster.run(&recover).assert_ok()).unwrap()
    };
    assert_eq!(plan(old.stop(0..3))["leaves_closed"], false);
    let mut new = copy_of(&old, &store);
    accept_move(new.start(0..3), 0..3).await;
    await_homes(&store, 0..3, 2).await;
    new.stop(0..3);

    let left = plan(&old);

    assert!(
        left["leaves_closed"] == true && left["may_lose_entries"] == true,
        "{left}"
    );
    assert_eq!(left["witnesses"], serde_json::json!([]));
    assert!(left["warnings"].to_string().contains(&new.peer_address(0)));
    assert_eq!(plan(&new)["leaves_closed"], false);
}

#[tokio::test]
async fn a_dropped_store_that_missed_two_replacements_does_not_discredit_the_current_disk() {
    let (mut cluster, store) = recorded(3).await;
    let dropped = tempfile::tempdir().unwrap();
    cluster
        .stop(0..3)
        .add_flags([format!("--archive={}", url(&dropped))])
        .start(0..2);
    let root = cluster.root().display().to_string();
    let machine = |name: u64| [format!("--founding-file={root}/machine-{name}")];
    cluster.add_flags(machine(2)).start([2]);
    await_homes(&store, 2..3, 2).await;
    await_homes(&dropped, 0..3, 1).await;
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if status.archive.recorded_stores.len() == 2 => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
    cluster.assert_converges().await;
    cluster
        .run(&format!("archive drop {}", url(&dropped)))
        .assert_ok();
    for number in [3, 4] {
        fs::remove_dir_all(cluster.stop([2]).data(2)).unwrap();
        fs::create_dir(cluster.data(2)).unwrap();
        use_store(&mut cluster, &store)
            .add_flags(machine(number))
            .start([2]);
        await_homes(&store, 2..3, number).await;
        cluster.assert_converges().await;
    }
    cluster.stop(0..3);
    let plan = |urls: String| {
        let ran = cluster.run(&format!("recover --json --data 0 1 2 --archive {urls}"));
        serde_json::from_str::<serde_json::Value>(&ran.assert_ok()).unwrap()
    };

    let with_both = plan(format!("{},{}", url(&store), url(&dropped)));

    assert_eq!(
        with_both["witnesses"],
        serde_json::json!([0, 1, 2]),
        "{with_both}"
    );
    assert_eq!(with_both["leaves_closed"], false, "{with_both}");
    // Two replicas still upload to the dropped store, so no restore may pass over it.
    let restore = format!(
        "restore --archive {} --data a b c --gone 0,1,2",
        url(&store)
    );
    let without = cluster.run(&crate::restore::confirmed(&cluster, &restore));
    without.assert_fails(1, &url(&dropped));
}
