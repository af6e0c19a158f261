//! Tests of the watermark that a machine keeps beside its founding file.

use std::fs;

use crate::cluster::{Cluster, eventually};
use crate::load::open_accounts;
use crate::recover::copy_directory;

async fn with_founding_files(replicas: usize) -> Cluster {
    let mut cluster = Cluster::formatted(replicas);
    let file = cluster.root().join("founding");
    cluster.add_flags([format!("--founding-file={}", file.display())]);
    cluster.start(0..replicas).settle().await;
    open_accounts(&cluster.client()).await;
    cluster
}

#[tokio::test]
async fn machines_that_boot_on_their_old_volumes_wait_until_they_have_the_new_ones() {
    let mut cluster = with_founding_files(3).await;
    let root = cluster.root().to_owned();
    let copy = |from: &str, to: &str| {
        for replica in 0..3 {
            let path = |name| root.join(format!("{name}{replica}"));
            copy_directory(&path(from), &path(to));
        }
    };
    cluster.assert_converges().await;
    cluster.stop(0..3);
    copy("", "old");
    let payment = "pay --from 1 --to 2 --amount 9 --reference KEPT";
    cluster.start(0..3).run(payment).assert_ok();
    cluster.settle().await;
    cluster.assert_converges().await;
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

    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if status.trouble.contains("no disk in touch has") => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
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
}

#[tokio::test]
#[should_panic(expected = "the plan names no watermark")]
async fn known_bug_w44_a_plan_hears_of_watermarks_before_any_start_on_the_old_disks() {
    let mut cluster = with_founding_files(1).await;
    let old = cluster.stop([0]).root().join("old");
    copy_directory(&cluster.data(0), &old);
    let payment = "pay --from 1 --to 2 --amount 9";
    cluster.start([0]).run(payment).assert_ok();
    copy_directory(&old, &cluster.stop([0]).data(0));

    let plan = cluster.run("recover --data 0").assert_ok();

    assert!(
        plan.contains("machine saw position"),
        "the plan names no watermark"
    );
}
