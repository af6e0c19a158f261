//! Tests of the replay with which a restore to a position finds the refusals that it cuts off.

use std::fs;

use mendlog_client::{AccountId, Transfer};

use crate::after_restore::archiving;
use crate::cluster::Cluster;
use crate::opening::uploaded;
use crate::payments::json_of;

fn pay(debit: u64, amount: u64) -> Transfer {
    Transfer::new(AccountId(debit), AccountId(3), amount)
}

/// A cluster, and the command that would restore it to its present position.
async fn with_target() -> (Cluster, String) {
    let cluster = archiving().await;
    let kept = cluster.client().pay(pay(1, 1)).await.unwrap();
    let root = cluster.root().display();
    let restore = format!("restore --archive file://{root}/archive --to-position {kept}");
    (cluster, restore)
}

#[tokio::test]
async fn a_replay_on_a_scratch_disk_gives_the_same_plan_and_leaves_nothing_behind() {
    let (mut cluster, restore) = with_target().await;
    cluster.client().pay(pay(2, 5)).await.unwrap_err();
    uploaded(&cluster).await;
    let scratch = cluster.stop([0]).root().join("scratch");
    let on_disk = format!("{restore} --scratch {}", scratch.display());

    let refusal = cluster.run(&on_disk).assert_fails(1, "cannot replay");
    refusal.assert_fails(1, "--forget-refusals");
    fs::create_dir(&scratch).unwrap();
    let plan = json_of(&cluster, &on_disk);

    assert_eq!(plan["kept_refusals"], 1);
    assert_eq!(plan["token"], json_of(&cluster, &restore)["token"]);
    assert_eq!(fs::read_dir(&scratch).unwrap().count(), 0);
}

#[tokio::test]
async fn a_plan_that_has_no_room_for_every_refusal_says_where_it_stopped() {
    let (mut cluster, restore) = with_target().await;
    for _ in 0..140 {
        let refused = (0..200).map(|_| pay(2, 5).with_attachment(vec![7; 4000]));
        let receipts = cluster.client().submit(refused.collect()).await.unwrap();
        assert!(receipts.all_accepted().is_err());
    }
    uploaded(&cluster).await;

    let plan = json_of(cluster.stop([0]), &restore);

    let kept = plan["kept_refusals"].as_u64().unwrap();
    assert!((24_000..28_000).contains(&kept), "{kept}");
    let warning = "no room for the refusals after position";
    assert!(plan["warnings"].to_string().contains(warning), "{plan}");
}
