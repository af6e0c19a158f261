//! Guards that are known to be missing. Each test is expected to fail.

use std::fs;

use mendlog_client::{AccountId, Client};

use crate::cluster::{Cluster, NAME, eventually, host};
use crate::denied_replicas::serial_of;
use crate::members::operate;

#[tokio::test]
#[should_panic(expected = "a client believed a denied certificate")]
async fn known_bug_k45_a_client_refuses_a_replicas_certificate_that_has_been_denied() {
    let mut cluster = Cluster::secure(1).await;
    let mut impostor = Cluster::certified(1);
    let serial = serial_of(&cluster, 0);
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
    cluster.stop([0]).certs("--dir certs --issue replica-0");
    cluster.start([0]).settle().await;
    operate(&cluster, &format!("access deny {serial}")).assert_ok();
    let addresses = [cluster.address(0), impostor.address(0)];
    let bank = Client::new(addresses, cluster.options_of("certs/bank-1")).unwrap();
    assert!(bank.account(AccountId(1)).await.unwrap().is_some());

    cluster.kill([0]);
    impostor.start([0]).settle().await;
    let answer = bank.account(AccountId(1)).await;
    assert!(
        answer.is_err(),
        "a client believed a denied certificate: {answer:?}"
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
