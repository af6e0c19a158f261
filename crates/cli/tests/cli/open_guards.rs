//! Guards that are known to be missing. Each test is expected to fail.

use std::fs;
use std::process::Command;

use mendlog_base::Level;
use mendlog_client::{AccountId, Client, ReceiptQuery, Transfer};
use mendlog_receipt::{Checkpoint, Keys, PublicKey, Receipt, SignedCheckpoint, Signer, leaf_hash};
use serde_json::json;

use crate::cluster::{Cluster, NAME, Ran, TEST_TIMEOUT, eventually, host};
use crate::load::open_accounts;
use crate::members::{self, operate};
use crate::metrics::scrape;
use crate::roles::run_as;

#[tokio::test]
#[should_panic(expected = "the denials were not refused")]
async fn known_bug_t7_a_denial_that_would_leave_no_quorum_is_refused() {
    let cluster = Cluster::secure(3).await;
    let serials = [1, 2].map(|replica| serial_of(&cluster, replica));

    let ran = run_as(
        &cluster,
        "operator",
        &format!("access deny {}", serials.join(" ")),
    );
    assert!(matches!(ran.code, Some(0 | 3 | 5)), "{}", ran.stderr);
    assert_eq!(ran.code, Some(3), "the denials were not refused");
}

#[tokio::test]
#[should_panic(expected = "retired keys signed a new tree")]
async fn known_bug_k43_retired_members_keys_cannot_sign_for_later_entries() {
    let mut cluster = members::founded(10).await;
    open_accounts(&cluster.client()).await;
    members::save_keys(&cluster, [0, 1, 2, 3, 4, 5]).await;
    let list = cluster.root().join("keys");
    let first_keys = fs::read_to_string(&list).unwrap();
    let retired = [0, 1, 2, 3].map(|member| {
        let path = format!("certs/replica-{member}.receipt-key");
        let pem = fs::read_to_string(cluster.root().join(path)).unwrap();
        let file = rcgen::KeyPair::from_pem(&pem).unwrap().serialize_der();
        first_keys
            .lines()
            .find_map(|key| signer_in(&file, key))
            .unwrap()
    });

    members::add(&mut cluster, 6..10);
    operate(
        &cluster,
        "member replace 0=6 1=7 2=8 3=9 --force --proofs proofs",
    )
    .assert_ok();
    operate(&cluster, "member remove 0 1 2 3").assert_ok();
    let proofs = [6, 7, 8, 9]
        .map(|it| format!("proofs/member-{it}.tlog-proof"))
        .join(" ");
    cluster
        .run(&format!("receipt add-keys {proofs} --keys keys -o keys"))
        .assert_ok();
    let keys: Keys = fs::read_to_string(list).unwrap().parse().unwrap();
    let query = ReceiptQuery::position(members::pay(&cluster).await);
    let genuine = cluster.client().signed_receipt(&query).await.unwrap();
    keys.verify_receipt(&genuine).unwrap();

    let made_up = Checkpoint {
        root: leaf_hash(b"never logged"),
        ..genuine.parse::<Receipt>().unwrap().signed.checkpoint
    };
    let signatures = retired
        .each_ref()
        .map(|it| (it.public_key(), it.sign(&made_up)));
    let verified = keys.verify_checkpoint(SignedCheckpoint::new(made_up, signatures));
    assert!(verified.is_err(), "retired keys signed a new tree");
}

/// The signer for a published key, if its seed is near the start of `file`.
fn signer_in(file: &[u8], key: &str) -> Option<Signer> {
    let key: PublicKey = key.parse().unwrap();
    let seeds = file.windows(32).take(128);
    seeds
        .map(|seed| Signer::new(key.name, seed.try_into().unwrap()))
        .find(|it| *it.public_key() == key)
}

#[tokio::test]
#[should_panic(expected = "the copy has the key in use")]
async fn known_bug_k44_a_copy_from_before_level_4_has_no_key_that_is_in_use_after_the_raise() {
    let key_of = async |cluster: &Cluster| {
        eventually(async || {
            let key = cluster.replica(0).status().await.unwrap().receipt_key;
            (!key.is_empty())
                .then_some(key)
                .ok_or("it has no key".into())
        })
        .await
    };
    let mut cluster = Cluster::formatted(1);
    cluster
        .add_flags(["--max-level=3".into()])
        .start([0])
        .settle()
        .await;
    open_accounts(&cluster.client()).await;
    let old_key = key_of(&cluster).await;
    cluster.stop([0]);
    // Cut each copy of the key back to what the level 3 release wrote.
    let in_data = cluster.data(0).join("receipt-key");
    let mut copy = fs::read(&in_data).unwrap();
    copy.chunks_mut(4096).for_each(|page| page[64..].fill(0));
    fs::write(&in_data, &copy).unwrap();
    assert!(signer_in(&copy, &old_key).is_some());

    cluster.certify();
    cluster.start([0]).settle().await;
    operate(&cluster, &format!("level raise {}", Level::NEWEST)).assert_ok();
    eventually(async || {
        (!in_data.exists())
            .then_some(())
            .ok_or("the key has not moved".into())
    })
    .await;
    let signer = signer_in(&copy, &key_of(&cluster).await);
    assert!(signer.is_none(), "the copy has the key in use");
}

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

fn serial_of(cluster: &Cluster, replica: usize) -> String {
    let mut openssl = Command::new("openssl");
    openssl.args(["x509", "-noout", "-serial", "-in"]);
    openssl.arg(cluster.root().join(format!("certs/replica-{replica}.pem")));
    Ran::of(&mut openssl).assert_ok().trim().to_owned()
}

#[tokio::test]
#[should_panic(expected = "a denied bank read the status")]
async fn known_bug_k46_a_replica_that_missed_a_denial_shows_that_bank_no_status() {
    let mut cluster = Cluster::secure(3).await;
    cluster.kill([0]).settle().await;
    operate(&cluster, "access deny bank-1").assert_ok();
    cluster.kill([1, 2]).start([0]);

    let status = |holder| cluster.curl(holder, "ReplicaService/GetStatus", &json!({}));
    eventually(async || status("certs/operator")).await;
    assert!(
        status("certs/bank-1").is_err(),
        "a denied bank read the status"
    );
}

#[tokio::test]
#[should_panic(expected = "a cap was shown without a certificate")]
async fn known_bug_k51_a_cluster_with_tls_shows_no_cap_to_a_caller_without_a_certificate() {
    let cluster = Cluster::secure(1).await;
    operate(&cluster, "bank cap 1 --currency GBP --amount 7654321").assert_ok();
    let bank = cluster.client_as("certs/bank-1");
    bank.pay(Transfer::new(AccountId(1), AccountId(2), 1))
        .await
        .unwrap();

    // The gauges follow the ledger after a moment.
    let shown = tokio::time::timeout(
        TEST_TIMEOUT / 2,
        eventually(async || {
            let page = scrape(&cluster, 0);
            page.contains("mendlog_bank_net_debit_cap{")
                .then_some(())
                .ok_or(page)
        }),
    );
    assert!(
        shown.await.is_err(),
        "a cap was shown without a certificate"
    );
}

#[tokio::test]
#[should_panic(expected = "the status does not name the host")]
async fn known_bug_k62_the_status_says_that_a_renewal_has_dropped_a_host() {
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
}
