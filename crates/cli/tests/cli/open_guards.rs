//! Tests of what a replica's certificate is worth to its clients.

use std::fs;

use mendlog_client::{AccountId, Client};

use crate::cluster::{Cluster, NAME, eventually, host};
use crate::members::operate;

/// Gives `impostor` the certificates of the only replica of `cluster`, and of its operator.
fn lend_certificates(cluster: &Cluster, impostor: &mut Cluster) {
    for holder in ["certs/replica-0", "certs/operator"] {
        for (from, to) in cluster
            .files_of(holder)
            .iter()
            .zip(impostor.files_of(holder))
        {
            fs::copy(from, to).unwrap();
        }
    }
    impostor.options = cluster.options.clone();
}

#[tokio::test]
async fn a_stolen_certificate_is_of_no_use_once_it_has_expired_and_renewals_need_no_restart() {
    let cluster = Cluster::secure(1).await;
    let mut impostor = Cluster::certified(1);
    cluster.certs("--dir certs --issue replica-0 --valid-for 20s");
    let expiry = tokio::time::Instant::now() + std::time::Duration::from_secs(22);
    lend_certificates(&cluster, &mut impostor);
    impostor.start([0]).settle().await;
    let bank =
        |at: &Cluster| Client::new([at.address(0)], cluster.options_of("certs/bank-1")).unwrap();
    assert_eq!(bank(&impostor).account(AccountId(1)).await.unwrap(), None);
    cluster.certs("--dir certs --issue replica-0 --valid-for 1day");

    tokio::time::sleep_until(expiry).await;
    assert!(bank(&impostor).account(AccountId(1)).await.is_err());
    assert!(
        bank(&cluster)
            .account(AccountId(1))
            .await
            .unwrap()
            .is_some()
    );
}

#[tokio::test]
async fn the_status_says_that_a_renewal_has_dropped_a_host() {
    let cluster = Cluster::certified(1);
    let issue = format!("certs --cluster {NAME} --dir certs --issue replica-0");
    cluster
        .run(&format!("{issue} --hosts {},old.test", host()))
        .assert_ok();
    let cluster = cluster.start_with_banks().await;
    cluster.certs("--dir certs --issue replica-0");
    eventually(async || {
        let log = cluster.log(0);
        log.contains("clients that dial old.test")
            .then_some(())
            .ok_or(log)
    })
    .await;

    let status = operate(&cluster, "status").stdout;
    assert!(status.contains("primary"), "{status}");
    assert!(
        status.contains("old.test"),
        "the status does not name the host"
    );
    assert_ne!(
        operate(&cluster, "status --wait --deadline 2s").code,
        Some(0)
    );
}

#[tokio::test]
#[should_panic(expected = "the client believes a denied certificate")]
async fn known_bug_k45_a_client_that_has_reached_the_cluster_distrusts_a_denied_replica() {
    let mut cluster = Cluster::secure(1).await;
    let mut impostor = Cluster::certified(1);
    lend_certificates(&cluster, &mut impostor);
    let stolen = crate::denied_replicas::serial_of(&cluster, 0);
    cluster.certs("--dir certs --issue replica-0");
    cluster.stop([0]).start([0]).settle().await;
    operate(&cluster, &format!("access deny {stolen}")).assert_ok();
    let addresses = [cluster.address(0), impostor.address(0)];
    let bank = Client::new(addresses, cluster.options_of("certs/bank-1")).unwrap();
    assert!(bank.account(AccountId(1)).await.unwrap().is_some());

    cluster.kill([0]);
    impostor.start([0]).settle().await;

    assert!(
        bank.account(AccountId(1)).await.is_err(),
        "the client believes a denied certificate"
    );
}
