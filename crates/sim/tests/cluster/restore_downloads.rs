//! A restore downloads each block once, and does without a checkpoint that it then finds damaged.

use std::collections::BTreeMap;

use mendlog_archive::DownloadCache;
use mendlog_base::ReplicaId;
use mendlog_offline::restore::{
    Caution, History, Plan, RestoreError, Scrutiny, Sequential, Settings,
};
use mendlog_sim::{BucketLie, Cluster, Paid, Setup, seconds, transfer};
use mendlog_store::{BLOCK_SIZE, FileName};

use crate::fixtures::*;
use crate::pruning::{EPOCH_BLOCKS, archived, pass_epochs};

/// Three replicas that have lost their disks, after this many epochs and a last payment.
fn destroyed(epochs: usize) -> (Cluster, Paid) {
    let setup = Setup {
        buckets: 1,
        ..archived(3, seconds(0))
    };
    let mut cluster = Cluster::led_by(A, setup);
    let paid = pass_epochs(&mut cluster, epochs).commit(transfer(1, 2, 9));
    cluster.assert_archived().destroy_all_disks();
    (cluster, paid)
}

fn by_listing() -> Settings {
    Settings {
        scrutiny: Scrutiny::ListBeyond(0),
        ..Settings::default()
    }
}

fn plan(cluster: &Cluster, settings: &Settings) -> Plan {
    Plan::new(&cluster.restore_sources([]), settings, &Sequential).unwrap()
}

/// Damages the table of this kind that ends where the newest base checkpoint does.
fn damage_newest(cluster: &Cluster, kind: &str) {
    let end = plan(cluster, &by_listing()).base.unwrap().manifest.name.end;
    let is_newest = |key: &String| {
        let table = key.rsplit('/').nth(1).unwrap();
        table.rsplit('-').next().unwrap().parse() == Ok(end)
    };
    let keys = cluster.bucket(0).keys(&format!("/tables/{kind}/"));
    let key = keys.into_iter().find(is_newest).unwrap();
    assert_eq!(cluster.bucket(0).corrupt(&key), 1);
}

#[test]
fn a_plan_and_its_copy_download_each_block_once_and_as_much_as_the_plan_says() {
    for history in [History::Recent, History::All] {
        let (mut cluster, _) = destroyed(4);
        let bucket = cluster.bucket(0);
        let mut sources = cluster.restore_sources([]);
        sources.buckets = vec![DownloadCache::new(1 << 30).around(bucket.link(ReplicaId(0)))];
        bucket.service().gets.clear();

        let mut plan = Plan::new(&sources, &by_listing(), &Sequential).unwrap();
        let gets = bucket.service().gets.clone();
        assert!(gets.keys().all(|it| !it.0.contains("/tables/run/")));
        let bytes = plan.bytes_to_copy(&sources, history, &Sequential).unwrap();
        cluster.confirm(&mut plan, &sources).unwrap();
        (cluster.carry_out_restore(&plan, &sources, [A], history)).unwrap();

        let sizes: BTreeMap<String, usize> = (bucket.objects)
            .with_objects(|all| all.iter().map(|it| (it.0.clone(), it.1.len())).collect());
        for ((key, _), &read) in &bucket.service().gets {
            let is_data = key.contains("/log/") || key.contains("/tables/");
            assert!(
                !is_data || read <= sizes[key] + 2 * BLOCK_SIZE,
                "{key}: {read}"
            );
        }
        let medium = &cluster.world.drive(ReplicaId(A)).medium;
        let files = medium
            .list()
            .into_iter()
            .filter(|it| matches!(it, FileName::LogFile(_) | FileName::Table(_)));
        let written: u64 = files
            .map(|it| (medium.written(it).len() * BLOCK_SIZE) as u64)
            .sum();
        assert!(written.abs_diff(bytes) < bytes / 5, "{written}, {bytes}");
    }
}

#[test]
fn a_garbled_download_is_not_kept() {
    let (cluster, _) = destroyed(1);
    let bucket = cluster.bucket(0);
    let cached = DownloadCache::new(1 << 30).around(bucket.link(ReplicaId(0)));
    let key = &bucket.keys("/log/")[0];
    let get = || cached.get(key, Some(0..BLOCK_SIZE as u64)).unwrap();
    bucket.service().lies = vec![(BucketLie::GarbledGet, 1.0)];
    let garbled = Vec::from_iter((0..20).map(|_| get()));

    bucket.heal();

    assert!(!garbled.contains(&get()));
}

#[test]
fn a_copy_that_finds_its_checkpoint_damaged_does_without_it() {
    for (epochs, kind) in [(4, "clients"), (4, "segment"), (1, "clients")] {
        let (mut cluster, paid) = destroyed(epochs);
        damage_newest(&cluster, kind);
        let checked = plan(&cluster, &Settings::default());

        let mut plan = plan(&cluster, &by_listing());
        let sources = cluster.restore_sources([]);
        cluster.confirm(&mut plan, &sources).unwrap();
        (cluster.carry_out_restore(&plan, &sources, [A, B, C], History::Recent)).unwrap();

        assert!(plan.base != checked.base && plan.kept == checked.kept);
        cluster.accept_restore(&plan, cluster.world.setup.everyone(), &[]);
        cluster.start([A, B, C]).open(&plan);
        pass_epochs(cluster.assert_holds(paid), 1).assert_converges();
        assert_eq!(damage_counts(&cluster, A), [0; 3]);
    }
}

#[test]
fn a_copy_with_no_way_round_a_damaged_checkpoint_fails_and_a_thorough_plan_finds_the_hole() {
    let (mut cluster, _) = destroyed(4);
    let base = plan(&cluster, &by_listing()).base.unwrap();
    damage_newest(&cluster, "clients");
    let part = (base.head.blocks - EPOCH_BLOCKS as u64 / 2) / 4;
    let lost = cluster
        .bucket(0)
        .remove(&format!("/log/0000000000/{part:03}/"));
    assert!(!lost.is_empty());
    let sources = cluster.restore_sources([]);
    let mut first = plan(&cluster, &by_listing());
    cluster.confirm(&mut first, &sources).unwrap();

    let failed = cluster.carry_out_restore(&first, &sources, [A], History::Recent);

    assert!(matches!(failed, Err(RestoreError::Missing(_))));
    cluster.destroy_all_disks();
    let second = cluster.restore(&Settings::default(), &[]);
    assert!(second.kept.blocks <= part * 4);
    let cautions = &second.report().cautions;
    assert!(cautions.iter().any(|it| matches!(it, Caution::Hole(_))));
    cluster.start([A, B, C]).open(&second);
    cluster.assert_serves();
}
