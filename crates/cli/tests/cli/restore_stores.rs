//! Tests of restores whose stores are incomplete, or have been used by another restore.

use std::fs;
use std::path::{Path, PathBuf};

use futures::future::join_all;
use mendlog_client::{AccountId, Transfer};
use serde_json::Value;

use crate::archive::read_log;
use crate::cluster::{Cluster, eventually};
use crate::load::open_accounts;
use crate::opening::uploaded;
use crate::recover::copy_directory;
use crate::restore::{confirmed, declaring_gone};
use crate::s3::files_under;

const PAY: &str = "pay --from 1 --to 2 --amount 1";

fn url(store: &Path) -> String {
    format!("file://{}", store.display())
}

fn set_stores<'a>(cluster: &'a mut Cluster, urls: &str) -> &'a mut Cluster {
    let flag = format!("--archive={urls}");
    cluster.flags = Box::new(move |_| vec!["--insecure".into(), flag.clone()]);
    cluster
}

/// A running cluster of one, whose stores have its accounts.
async fn running(urls: &str) -> Cluster {
    let cluster = Cluster::archiving(1, urls).await;
    open_accounts(&cluster.client()).await;
    eventually(async || {
        let status = cluster.replica(0).status().await.unwrap();
        let stores = &status.archive.stores;
        let is_done = status.archive.recorded_stores.len() == stores.len()
            && (stores.iter()).all(|it| it.uploaded_position >= status.commit_position);
        is_done.then_some(()).ok_or(format!("{status:?}"))
    })
    .await;
    cluster
}

/// The directory in a store that has the first incarnation's blocks.
fn first_incarnation(store: &Path) -> PathBuf {
    let paths = store.read_dir().unwrap().map(|it| it.unwrap().path());
    paths.filter(|it| it.join("log").exists()).min().unwrap()
}

#[tokio::test]
async fn a_store_that_was_declared_gone_halts_a_site_if_a_rival_restore_has_paid_there() {
    let root = tempfile::tempdir().unwrap();
    let [a, b] = ["a", "b"].map(|it| url(&root.path().join(it)));
    let both = format!("{a},{b}");
    running(&both).await.destroy();
    let mut sites = Vec::new();
    for (own, other) in [(&a, &b), (&b, &a)] {
        let mut site = Cluster::unformatted(1, &["--geometry=tiny"]);
        let plan = site.confirm_restore(&format!("--archive {own} --gone {other} --data 0"));
        set_stores(&mut site, own).start_and_open().await;
        site.run(PAY).assert_ok();
        uploaded(&site).await;
        site.stop([0]);
        sites.push((plan["incarnation"].as_u64().unwrap(), own, site));
    }
    // The rival's number is the lower one, but that does not make it the earlier.
    sites.sort_by_key(|it| it.0);
    let (_, own, mut site) = sites.pop().unwrap();
    let recover = confirmed(&site, &format!("recover --archive {own} --data 0"));
    declaring_gone(&site, &recover).assert_ok();
    site.start([0]).open_and_mark().assert_ok();
    site.run(PAY).assert_ok();

    set_stores(site.stop([0]), &both).start([0]);

    assert_halts(&site).await;
}

async fn assert_halts(site: &Cluster) {
    eventually(async || {
        let paid = site.run(&format!("{PAY} --deadline 1s"));
        assert_ne!(paid.code, Some(0), "the rival's payment is passed over");
        match site.replica(0).status().await {
            Ok(status) if status.wait.kind == "old_disks" => Ok(()),
            other => Err(format!("{other:?}")),
        }
    })
    .await;
}

#[tokio::test]
async fn a_rival_restore_of_a_lower_generation_halts_a_site_that_never_knew_of_it() {
    let root = tempfile::tempdir().unwrap();
    let [a, b] = ["a", "b"].map(|it| url(&root.path().join(it)));
    let both = format!("{a},{b}");
    running(&both).await.destroy();
    let [mut site, mut rival] = [(); 2].map(|()| Cluster::unformatted(1, &["--geometry=tiny"]));
    site.confirm_restore(&format!("--archive {a} --gone {b} --data first-try"));
    for (cluster, own, other) in [(&mut site, &a, &b), (&mut rival, &b, &a)] {
        cluster.confirm_restore(&format!("--archive {own} --gone {other} --data 0"));
        set_stores(cluster, own).start_and_open().await;
        cluster.run(PAY).assert_ok();
        uploaded(cluster).await;
        cluster.stop([0]);
    }

    set_stores(&mut site, &both).start([0]);

    assert_halts(&site).await;
}

#[tokio::test]
async fn a_restore_onto_an_incomplete_copy_of_a_store_adds_what_only_the_original_has() {
    for flags in ["--prune-with-one-store", "--history all"] {
        let root = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|it| root.path().join(it));
        let mut cluster = running(&url(&original)).await;
        cluster.until_pruned(&url(&original)).await;
        cluster.run(PAY).assert_ok();
        uploaded(&cluster).await;
        let history = read_log(&cluster.client(), 0).await.unwrap();
        cluster.destroy();
        copy_directory(&original, &copy);
        // The disk has pruned some of these objects' blocks, and still holds others.
        let objects = files_under(&first_incarnation(&copy).join("log"));
        for (nth, (path, bytes)) in objects.into_iter().enumerate() {
            match nth % 3 {
                0 => fs::remove_file(path).unwrap(),
                1 => fs::write(path, &bytes[..bytes.len() / 2]).unwrap(),
                _ => {}
            }
        }

        let copy = url(&copy);
        let restore = format!("restore --archive {copy} --salvage old-0 --gone 0 --data 0 {flags}");
        cluster.run(&confirmed(&cluster, &restore)).assert_ok();

        fs::remove_dir_all(original).unwrap();
        let verify = format!("archive verify --archive {copy}");
        cluster.run(&verify).assert_ok();
        set_stores(&mut cluster, &copy).start_and_open().await;
        let restored = read_log(&cluster.client(), 0).await.unwrap();
        assert!(restored.starts_with(&history));
    }
}

#[tokio::test]
async fn a_restore_onto_a_backup_that_is_epochs_behind_needs_the_original_no_more() {
    let root = tempfile::tempdir().unwrap();
    let [original, backup] = ["original", "backup"].map(|it| root.path().join(it));
    let mut cluster = running(&url(&original)).await;
    cluster.stop([0]);
    copy_directory(&original, &backup);
    cluster.start([0]).settle().await;
    cluster.until_pruned(&url(&original)).await;
    let history = read_log(&cluster.client(), 0).await.unwrap();
    cluster.destroy();

    let backup = url(&backup);
    let restore = format!("restore --archive {backup} --gone 0 --prune-with-one-store");
    let first = confirmed(&cluster, &format!("{restore} --salvage old-0 --data first"));
    cluster.run(&first).assert_ok();

    fs::remove_dir_all(original).unwrap();
    // Another machine has only the backup.
    let second = first.replace("--salvage old-0 --data first", "--data 0");
    cluster.run(&second).assert_ok();
    let verify = format!("archive verify --archive {backup}");
    cluster.run(&verify).assert_ok();
    set_stores(&mut cluster, &backup).start_and_open().await;
    let restored = read_log(&cluster.client(), 0).await.unwrap();
    assert!(restored.starts_with(&history));
    // If the salvaged disk had an unproven tail, even new payments wait for the marks.
    cluster.mark_every_sender().await;
    let (epochs, _) = cluster.pay_until(|_| true).await;
    cluster.pay_until(|now| now > epochs + 1).await;
    cluster.stop([0]).run(&verify).assert_ok();
}

#[tokio::test]
async fn a_restore_copies_all_history_from_a_single_store_that_has_lost_an_old_index() {
    let root = tempfile::tempdir().unwrap();
    let [store, whole] = ["store", "whole"].map(|it| root.path().join(it));
    let mut cluster = running(&url(&store)).await;
    cluster.until_pruned(&url(&store)).await;
    uploaded(&cluster).await;
    let history = read_log(&cluster.client(), 0).await.unwrap();
    cluster.destroy();
    copy_directory(&store, &whole);

    for kind in ["epoch", "segment", "keys", "run"] {
        let end = if ["segment", "keys"].contains(&kind) {
            1
        } else {
            8
        };
        let oldest = format!("tables/{kind}/0000000/{kind}-00000000-{end:08}");
        println!("without {oldest}");
        fs::remove_dir_all(first_incarnation(&store).join(oldest)).unwrap();

        cluster.confirm_restore(&format!("--archive {} --data 0", url(&store)));

        assert!(cluster.data(0).join("log-00000000").exists());
        set_stores(&mut cluster, &url(&store))
            .start_and_open()
            .await;
        let restored = read_log(&cluster.client(), 0).await.unwrap();
        assert!(restored.starts_with(&history));
        cluster.run(PAY).assert_ok();
        cluster.run("scrub").assert_ok();
        cluster.settle().await;
        cluster.stop([0]).run("verify --data 0").assert_ok();
        fs::remove_dir_all(cluster.data(0)).unwrap();
        copy_directory(&whole, &store);
    }
}

#[tokio::test]
async fn an_abandoned_restore_to_a_position_inside_a_batch_leaves_the_old_cluster_alone() {
    let root = tempfile::tempdir().unwrap();
    let [store, before] = ["store", "before"].map(|it| root.path().join(it));
    let url = url(&store);
    let mut cluster = running(&url).await;
    // Each request has one payment, and the entries of a batch have one time.
    let inside_batch = eventually(async || {
        let payment = || Transfer::new(AccountId(1), AccountId(2), 1);
        join_all((0..32).map(async |_| cluster.client().pay(payment()).await.unwrap())).await;
        let mut log = read_log(&cluster.client(), 0).await.unwrap();
        log.retain(|it| it.transfer().is_some());
        let pair = log.windows(2).find(|it| it[0].time == it[1].time);
        pair.map(|it| it[0].position)
            .ok_or("no batch has two requests".into())
    })
    .await;
    uploaded(&cluster).await;
    cluster.stop([0]);
    copy_directory(&store, &before);
    cluster.confirm_restore(&format!(
        "--archive {url} --to-position {inside_batch} --data new"
    ));
    // Leave only what the restore uploads first.
    for (path, _) in files_under(&store) {
        let key = path.strip_prefix(&store).unwrap();
        if !before.join(key).exists() && !key.to_string_lossy().contains("/log/") {
            fs::remove_file(path).unwrap();
        }
    }

    let paid = cluster.start([0]).run(PAY);

    paid.assert_ok();
    uploaded(&cluster).await;
    let end = cluster.replica(0).status().await.unwrap().commit_position;
    cluster.stop([0]);
    cluster
        .run(&format!("archive verify --archive {url}"))
        .assert_ok();
    let plan = cluster
        .run(&format!("restore --json --archive {url}"))
        .assert_ok();
    assert_eq!(
        serde_json::from_str::<Value>(&plan).unwrap()["kept_position"],
        end
    );
}

#[tokio::test]
async fn payments_that_are_merged_into_a_store_in_use_halt_the_cluster() {
    let root = tempfile::tempdir().unwrap();
    let [store, backup, snapshot] = ["store", "backup", "snapshot"].map(|it| root.path().join(it));
    let mut cluster = running(&url(&store)).await;
    copy_directory(&cluster.stop([0]).data(0), &snapshot);
    copy_directory(&store, &backup);
    cluster.start([0]).run(PAY).assert_ok();
    uploaded(&cluster).await;
    copy_directory(&snapshot, &cluster.stop([0]).data(0));
    let real = files_under(&first_incarnation(&store).join("log"));
    copy_directory(&backup, &store);
    cluster.start([0]).run(PAY).assert_ok();
    uploaded(&cluster).await;

    for (path, bytes) in real.into_iter().filter(|it| !it.0.exists()) {
        fs::write(path, bytes).unwrap();
    }

    eventually(async || {
        let status = cluster.replica(0).status().await.unwrap();
        let is_noticed = status.wait.kind == "old_disks";
        is_noticed.then_some(()).ok_or(format!("{status:?}"))
    })
    .await;
    assert_ne!(
        cluster.run(PAY).code,
        Some(0),
        "the cluster pays without the merged payment"
    );
}

#[tokio::test]
async fn a_store_that_was_filled_again_counts_as_read_wherever_the_target_is() {
    let root = tempfile::tempdir().unwrap();
    let store = root.path().join("store");
    let mut cluster = running(&url(&store)).await;
    let client = cluster.client();
    let pay = async || {
        client
            .pay(Transfer::new(AccountId(1), AccountId(2), 1))
            .await
            .unwrap()
    };
    let record = async || {
        cluster
            .replica(0)
            .status()
            .await
            .unwrap()
            .archive
            .recorded_stores[0]
            .clone()
    };
    let mut targets = vec![pay().await];
    for old in ["first", "second"] {
        let before = record().await;
        fs::rename(&store, root.path().join(old)).unwrap();
        fs::create_dir_all(&store).unwrap();
        eventually(async || match record().await {
            now if now.id != before.id => Ok(()),
            now => Err(format!("{now:?}")),
        })
        .await;
        targets.push(pay().await);
    }
    pay().await;
    uploaded(&cluster).await;
    cluster.stop([0]);

    for target in targets {
        let restore = format!("restore --archive {} --to-position {target}", url(&store));
        let plan = cluster.run(&restore).assert_ok();
        assert!(!plan.contains("/store: whatever it holds"), "{plan}");
    }
}
