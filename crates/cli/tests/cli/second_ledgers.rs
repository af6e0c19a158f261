//! Histories that leave two ledgers, or lose a payment, and that no replica or plan can tell from
//! ordinary ones. Each bug's page in the journal has both histories.

use std::fs;

use crate::cluster::{Cluster, eventually};
use crate::load::open_accounts;
use crate::recover::copy_directory;

const PAY: &str = "pay --from 1 --to 2 --amount 1 --reference PAID";

async fn stopped(mut cluster: Cluster) -> Cluster {
    let all = cluster.all();
    cluster.start(all.clone()).settle().await;
    open_accounts(&cluster.client()).await;
    cluster.assert_converges().await;
    cluster.stop(all);
    cluster
}

/// Recovers a copy of a lone replica's disk on another machine, and declares the original gone.
pub fn recovered_copy(original: &Cluster) -> Cluster {
    let copy = Cluster::unformatted(1, &[]);
    copy_directory(&original.data(0), &copy.data(0));
    let recover = "recover --data 0 --gone 0";
    let plan = copy.run(recover).assert_ok();
    let (_, rest) = plan.split_once("TOKEN: ").unwrap();
    let token = rest.split_whitespace().next().unwrap();
    copy.run(&format!("{recover} --confirm {token}"))
        .assert_ok();
    copy
}

fn pays(cluster: &Cluster) -> bool {
    cluster.open_and_mark();
    cluster.run(PAY).code == Some(0)
}

#[tokio::test]
async fn no_command_lets_a_replaced_cluster_start_without_its_only_store() {
    let mut old = Cluster::formatted(1);
    let [store, moved] = ["store", "moved"].map(|it| old.root().join(it));
    old.add_flags([format!("--archive=file://{}", store.display())]);
    old.start([0]);
    eventually(async || match old.replica(0).status().await {
        Ok(status) if !status.archive.recorded_stores.is_empty() => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
    old.stop([0]);
    let mut old = stopped(old).await;
    let mut new = recovered_copy(&old);
    let flag = format!("--archive=file://{}", store.display());
    assert!(pays(new.add_flags([flag]).start([0])));
    new.stop([0]);
    fs::rename(&store, &moved).unwrap();
    fs::create_dir(&store).unwrap();

    let drop = format!("anchor drop file://{}", store.display());
    old.start([0]);
    eventually(async || match old.run(&drop) {
        ran if ran.stderr.contains("is empty") => Ok(()),
        ran => Err(format!("{ran:?}")),
    })
    .await;

    assert!(!pays(&old), "both ledgers pay");
}

/// Stopped replicas, of which three acknowledged a payment. Replicas 0 and 1 now have older disks.
async fn five_with_two_old_disks(cluster: Cluster) -> Cluster {
    let mut cluster = stopped(cluster).await;
    cluster.start(0..5).settle().await;
    cluster.assert_converges().await;
    let old = |cluster: &Cluster, it| cluster.data(it).with_extension("old");
    for replica in 0..2 {
        copy_directory(
            &cluster.stop([replica]).data(replica),
            &old(&cluster, replica),
        );
        cluster.start([replica]).settle().await;
    }
    cluster.kill(3..5).run(PAY).assert_ok();
    cluster.stop(0..3);
    (0..2).for_each(|it| copy_directory(&old(&cluster, it), &cluster.data(it)));
    cluster
}

/// The limit K110. These four disks are what a power cut before the payment would have left.
#[tokio::test]
async fn too_many_old_disks_lose_a_payment_only_if_nothing_else_remembers_it() {
    for has_founding_files in [false, true] {
        let mut cluster = Cluster::formatted(5);
        let file = format!("--founding-file={}/founding", cluster.root().display());
        cluster.add_flags(has_founding_files.then_some(file));
        let mut cluster = five_with_two_old_disks(cluster).await;

        let read = cluster.start([0, 1, 3, 4]).run("statement 1");

        assert_eq!(read.code == Some(0), !has_founding_files, "{read:?}");
        assert!(!read.stdout.contains("PAID"));
    }
}
