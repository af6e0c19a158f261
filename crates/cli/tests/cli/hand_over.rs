//! Tests of choosing the primary.

use mendlog_client::api::Role;

use crate::cluster::{Cluster, eventually};

#[tokio::test]
async fn the_lead_goes_where_the_operator_sends_it_and_then_to_a_preferred_replica() {
    let mut cluster = Cluster::formatted(3);
    let first = cluster.start(0..3).settle().await;
    let (second, third) = ((first + 2) % 3, (first + 1) % 3);
    cluster
        .run("hand-over --to 7")
        .assert_fails(1, "cannot hand over to replica 7");

    // A backup is fit only once it has timed its peers for a second.
    eventually(
        async || match cluster.run(&format!("hand-over --to {second}")) {
            ran if ran.code == Some(0) => Ok(()),
            ran => Err(ran.stderr),
        },
    )
    .await;
    assert_eq!(cluster.settle().await, second);

    cluster.stop([third]);
    cluster.add_flags(["--prefer-primary".to_owned()]);
    cluster.start([third]);
    eventually(async || match cluster.replica(third).status().await {
        Ok(status) if status.role == Role::Primary => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
}
