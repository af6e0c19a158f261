//! Tests of the watermark that a machine keeps beside its founding file.

use std::fs;
use std::path::Path;

use mendlog_client::{AccountId, Transfer};

use crate::cluster::{Cluster, eventually};
use crate::load::{open_accounts, pay_all};
use crate::recover::copy_directory;
use crate::restore::{confirmed, declaring_gone};

async fn with_founding_files(replicas: usize) -> Cluster {
    let mut cluster = Cluster::formatted(replicas);
    let file = cluster.root().join("founding");
    cluster.add_flags([format!("--founding-file={}", file.display())]);
    cluster.start(0..replicas).settle().await;
    open_accounts(&cluster.client()).await;
    cluster
}

/// Waits until replica 0's machine remembers all that the replica has committed.
async fn await_watermark(cluster: &Cluster) {
    let committed = cluster.replica(0).status().await.unwrap().commit_position;
    eventually(async || {
        let bytes = fs::read(cluster.root().join("founding.watermark-0")).unwrap_or_default();
        match mendlog_replica::Watermark::newest_in(&bytes) {
            Some((_, it)) if it.head.position.0 >= committed => Ok(()),
            other => Err(format!("{other:?}")),
        }
    })
    .await;
}

async fn await_objection(cluster: &Cluster) {
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if status.trouble.contains("no disk in touch has") => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
}

fn copy_volumes(root: &Path, from: &str, to: &str) {
    for replica in 0..3 {
        let path = |name| root.join(format!("{name}{replica}"));
        copy_directory(&path(from), &path(to));
    }
}

#[tokio::test]
async fn machines_that_boot_on_their_old_volumes_wait_until_they_have_the_new_ones() {
    let mut cluster = with_founding_files(3).await;
    let root = cluster.root().to_owned();
    let copy = |from, to| copy_volumes(&root, from, to);
    cluster.assert_converges().await;
    cluster.stop(0..3);
    copy("", "old");
    let payment = "pay --from 1 --to 2 --amount 9 --reference KEPT";
    cluster.start(0..3).run(payment).assert_ok();
    cluster.settle().await;
    cluster.assert_converges().await;
    await_watermark(&cluster).await;
    cluster.stop(0..3);
    copy("", "new");
    copy("old", "");
    cluster.start([0]);
    let note = root.join("0/shortfall-1");
    eventually(async || note.exists().then_some(()).ok_or("no note".into())).await;
    cluster
        .stop([0])
        .run("recover --data 0 --save survey-0")
        .assert_ok();
    let plan = cluster
        .run("recover --data 1 2 --survey survey-0")
        .assert_ok();
    assert!(plan.contains("machine saw position"), "{plan}");

    cluster.start(0..3);

    await_objection(&cluster).await;
    cluster.stop(0..3);
    let plan = cluster.run("recover --data 0 1 2").assert_ok();
    assert!(plan.contains("machine saw position"), "{plan}");
    copy("new", "");
    let statement = cluster.start(0..3).run("statement 1").assert_ok();
    assert!(statement.contains("KEPT"), "{statement}");
}

#[tokio::test]
async fn a_watermark_that_cannot_be_written_is_a_warning_and_stops_no_payment() {
    let mut cluster = with_founding_files(1).await;
    let path = cluster.stop([0]).root().join("founding.watermark-0");
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("absent/file", &path).unwrap();

    let payment = "pay --from 1 --to 2 --amount 9";
    cluster.start([0]).run(payment).assert_ok();

    let assert_warns = async |expected| {
        eventually(async || {
            let warnings = cluster.replica(0).status().await.unwrap().warnings.concat();
            let warns = warnings.contains("would not notice an old disk");
            (warns == expected).then_some(()).ok_or(warnings)
        })
        .await
    };
    assert_warns(true).await;
    fs::remove_file(&path).unwrap();
    assert_warns(false).await;

    // Opening a pipe that nobody reads hangs.
    fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, 0o600.into()).unwrap();
    cluster.run(payment).assert_ok();
    assert_warns(true).await;
}

#[tokio::test]
async fn a_plan_hears_of_watermarks_before_any_start_on_the_old_disks() {
    let mut cluster = with_founding_files(3).await;
    let root = cluster.root().to_owned();
    for replica in 0..3 {
        let note = cluster.data(replica).join("watermark-path");
        eventually(async || note.exists().then_some(()).ok_or("no note".into())).await;
    }
    cluster.assert_converges().await;
    cluster.stop(0..3);
    copy_volumes(&root, "", "old");
    let payment = "pay --from 1 --to 2 --amount 9";
    cluster.start(0..3).run(payment).assert_ok();
    cluster.settle().await;
    cluster.assert_converges().await;
    let plan = cluster.stop(0..3).run("recover --data 0 1 2").assert_ok();
    assert!(!plan.contains("machine saw position"), "{plan}");

    copy_volumes(&root, "old", "");
    fs::write(root.join("2/watermark-path"), [0; 40]).unwrap();

    let assert_names_it = |command| {
        let plan = cluster.run(command).assert_ok();
        assert!(plan.contains("machine saw position"), "{plan}");
    };
    assert_names_it("recover --data 0 1 2");
    assert_names_it("restore --salvage 0 1 2");
    cluster.run("recover --data 0 --save survey-0").assert_ok();
    for replica in 0..3 {
        fs::remove_file(root.join(format!("founding.watermark-{replica}"))).unwrap();
    }
    assert_names_it("recover --data 1 2 --survey survey-0");
}

#[tokio::test]
async fn a_plan_hears_of_the_watermark_of_a_later_incarnation() {
    let mut cluster = with_founding_files(1).await;
    let note = cluster.data(0).join("watermark-path");
    eventually(async || note.exists().then_some(()).ok_or("no note".into())).await;
    let old = cluster.stop([0]).root().join("old");
    copy_directory(&cluster.data(0), &old);
    let plan = cluster.run("recover --data 0 --gone 0").assert_ok();
    let token = &plan.split_once("TOKEN: ").unwrap().1[..32];
    cluster
        .run(&format!("recover --data 0 --gone 0 --confirm {token}"))
        .assert_ok();
    cluster.start([0]).open_and_mark().assert_ok();
    cluster.run("pay --from 1 --to 2 --amount 9").assert_ok();

    copy_directory(&old, &cluster.stop([0]).data(0));

    let plan = cluster.run("recover --data 0").assert_ok();
    assert!(plan.contains("machine saw position"), "{plan}");
}

#[tokio::test]
async fn a_plan_hears_of_the_watermark_of_a_later_incarnation_with_a_shorter_log() {
    let mut cluster = with_founding_files(1).await;
    let note = cluster.data(0).join("watermark-path");
    eventually(async || note.exists().then_some(()).ok_or("no note".into())).await;
    let early = cluster.replica(0).status().await.unwrap().commit_position;
    let payment = "pay --from 1 --to 2 --amount 9";
    for _ in 0..20 {
        cluster.run(payment).assert_ok();
    }
    let old = cluster.stop([0]).root().join("old");
    fs::rename(cluster.data(0), &old).unwrap();
    let restore = format!("restore --salvage old --gone 0 --data 0 --to-position {early}");
    cluster.run(&confirmed(&cluster, &restore)).assert_ok();
    cluster.start([0]).open_and_mark().assert_ok();
    cluster.run(payment).assert_ok();
    await_watermark(&cluster).await;

    let plan = cluster.stop([0]).run("restore --salvage old").assert_ok();

    assert!(plan.contains("machine saw position"), "{plan}");
    assert!(plan.contains("the machine of replica 0"), "{plan}");
}

#[tokio::test]
async fn a_restore_to_before_a_checkpoint_does_not_take_a_current_disk_for_old() {
    let mut cluster = Cluster::formatted_with(1, &["--geometry=tiny"]);
    let file = cluster.root().join("founding");
    cluster.add_flags([format!("--founding-file={}", file.display())]);
    cluster.start([0]).settle().await;
    open_accounts(&cluster.client()).await;
    let note = cluster.data(0).join("watermark-path");
    eventually(async || note.exists().then_some(()).ok_or("no note".into())).await;
    let early = cluster.replica(0).status().await.unwrap().commit_position;
    eventually(async || {
        let payments = (0..1000).map(|_| Transfer::new(AccountId(1), AccountId(2), 1));
        pay_all(&cluster.client(), payments.collect()).await;
        let status = cluster.replica(0).status().await.unwrap();
        (status.checkpoint_position > early)
            .then_some(())
            .ok_or("no checkpoint".into())
    })
    .await;
    cluster.run("pay --from 1 --to 2 --amount 9").assert_ok();
    await_watermark(&cluster).await;

    let restore = format!("restore --salvage 0 --to-position {early}");
    let plan = cluster.stop([0]).run(&restore).assert_ok();

    assert!(!plan.contains("machine saw position"), "{plan}");
}

#[tokio::test]
async fn a_plan_ends_the_wait_for_a_copys_watermark_and_keeps_every_payment() {
    let mut cluster = with_founding_files(3).await;
    let root = cluster.root().to_owned();
    let watermark = |replica| root.join(format!("founding.watermark-{replica}"));
    let pay = |reference| format!("pay --from 1 --to 2 --amount 9 --reference {reference}");
    cluster.run(&pay("REAL")).assert_ok();
    cluster.assert_converges().await;
    cluster.stop(0..3);
    let real = [1, 2].map(|it| (watermark(it), fs::read(watermark(it)).unwrap()));
    copy_volumes(&root, "", "real");
    cluster.start(0..3).run(&pay("COPY")).assert_ok();
    cluster.assert_converges().await;
    await_watermark(&cluster).await;
    cluster.stop(0..3);
    copy_volumes(&root, "real", "");
    for (path, bytes) in real {
        fs::write(path, bytes).unwrap();
    }
    await_objection(cluster.start(0..3)).await;
    cluster.stop([0]);
    fs::remove_file(watermark(0)).unwrap();
    await_objection(cluster.start([0])).await;

    let plan = cluster.stop(0..3).run("recover --data 0 1 2").assert_ok();
    let token = &plan.split_once("TOKEN: ").unwrap().1[..32];
    declaring_gone(&cluster, &format!("recover --data 0 1 2 --confirm {token}"));

    cluster.start(0..3).open_and_mark().assert_ok();
    cluster.run(&pay("NEXT")).assert_ok();
    let statement = cluster.run("statement 1").assert_ok();
    assert!(
        statement.contains("REAL") && !statement.contains("COPY"),
        "{statement}"
    );
}
