//! Tests of `mendlog receipt`: saving receipts and checkpoints from a real cluster, and verifying
//! them after the cluster has stopped.

use std::fs;

use serde_json::Value;

use crate::cluster::{Cluster, eventually};

const ID: &str = "7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90";

/// Starts a cluster, makes one payment, and saves the replicas' public keys in a file named `keys`.
async fn with_a_payment(replicas: usize) -> Cluster {
    let cluster = Cluster::of(replicas).await;
    let accounts = "account create 1 2 --bank 1 --currency GBP --overdraft-limit 100";
    cluster.run(accounts).assert_ok();
    let pay = format!("pay --from 1 --to 2 --amount 70 --reference Rent --id {ID}");
    cluster.run(&pay).assert_ok();
    let keys = eventually(async || match cluster.run("receipt keys") {
        ran if ran.code == Some(0) => Ok(ran.stdout),
        ran => Err(ran.stderr),
    });
    fs::write(cluster.root().join("keys"), keys.await).unwrap();
    cluster
}

#[tokio::test]
async fn a_receipt_verifies_with_no_cluster_unless_it_is_changed_or_has_three_signatures() {
    let mut cluster = with_a_payment(6).await;
    let get = format!("receipt get {ID} --keys keys --output receipt");
    cluster.run(&get).assert_ok();
    let unknown = "receipt get 00000000-0000-4000-8000-000000000001";
    cluster.run(unknown).assert_fails(4, "no such entry");
    cluster.kill(cluster.all());
    cluster.run("receipt keys").assert_fails(5, "incomplete");

    let receipt = fs::read_to_string(cluster.root().join("receipt")).unwrap();
    let verify = |text: &str| {
        fs::write(cluster.root().join("copy"), text).unwrap();
        cluster.run("receipt verify copy --keys keys --json")
    };
    let verified: Value = serde_json::from_str(&verify(&receipt).assert_ok()).unwrap();
    let entry = &verified["entry"];
    assert_eq!(entry["outcome"], "accepted");
    assert_eq!(entry["transfer"]["id"], ID);
    assert_eq!(entry["transfer"]["amount"], 70);
    assert_eq!(entry["request_number"], 0);

    let with_signatures = |count: usize| {
        let parts: Vec<_> = receipt.split('\u{2014}').take(1 + count).collect();
        parts.join("\u{2014}")
    };
    verify(&with_signatures(4)).assert_ok();
    verify(&with_signatures(3)).assert_fails(1, "signatures of 4 replicas, and has 3");
    verify(&receipt.replace('\n', "\r\n")).assert_fails(1, "line endings");

    let mut forged: mendlog_receipt::Receipt = receipt.parse().unwrap();
    let reference = forged.leaf.windows(4).position(|bytes| bytes == b"Rent");
    forged.leaf[reference.unwrap()] = b'L';
    let refused = verify(&forged.to_string()).assert_fails(1, "not in the log");
    assert_eq!(refused.stdout, "", "nothing unverified is shown");
}

#[tokio::test]
async fn a_trusted_checkpoint_is_replaced_only_by_one_that_extends_it() {
    let cluster = with_a_payment(1).await;
    let read = |name| fs::read_to_string(cluster.root().join(name)).unwrap();
    let first = "receipt checkpoint --keys keys --output first";
    cluster.run(first).assert_ok();
    cluster.run("pay --from 2 --to 1 --amount 5").assert_ok();
    let second = "receipt checkpoint --keys keys --trusted first --output second";
    cluster.run(second).assert_ok();
    let verify = |flags: &str| cluster.run(&format!("receipt verify second --keys keys{flags}"));
    verify(" --trusted first").assert_ok();
    verify("").assert_fails(2, "--trusted");
    verify(" --trusted second").assert_fails(1, "does not extend");

    let mut forked: mendlog_receipt::Consistency = read("first").parse().unwrap();
    forked.signed.checkpoint.root[0] ^= 1;
    fs::write(cluster.root().join("forked"), forked.to_string()).unwrap();
    let from_fork = "receipt checkpoint --keys keys --trusted forked --output forked";
    cluster.run(from_fork).assert_fails(1, "does not extend");
    assert_eq!(read("forked"), forked.to_string());
}
