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
    let command = "receipt keys --cluster-of-one";
    let keys = eventually(async || match cluster.run(command) {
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
    cluster.run(unknown).assert_fails(4, "give --sender");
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
    let verify = |flags: &str| {
        cluster.run(&format!(
            "receipt verify-checkpoint second --keys keys{flags}"
        ))
    };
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

#[tokio::test]
async fn a_trusted_receipt_whose_entry_was_changed_is_refused() {
    let cluster = with_a_payment(1).await;
    let genuine = cluster.run(&format!("receipt get {ID}")).assert_ok();
    let check = |text: &str| {
        fs::write(cluster.root().join("receipt"), text).unwrap();
        cluster.run("receipt checkpoint --keys keys --trusted receipt")
    };
    check(&genuine).assert_ok();

    let mut forged: mendlog_receipt::Receipt = genuine.parse().unwrap();
    let reference = forged.leaf.windows(4).position(|bytes| bytes == b"Rent");
    forged.leaf[reference.unwrap()] = b'L';
    check(&forged.to_string()).assert_fails(1, "not in the log");
}

#[tokio::test]
async fn only_a_receipt_of_moved_money_verifies_as_a_payment() {
    let cluster = with_a_payment(1).await;
    let hold = || {
        let placed = cluster.run("hold --from 1 --to 2 --amount 10 --json");
        let placed: Value = serde_json::from_str(&placed.assert_ok()).unwrap();
        placed["id"].as_str().unwrap().to_owned()
    };
    cluster.run(&format!("void {}", hold())).assert_ok();
    cluster.run(&format!("post {}", hold())).assert_ok();
    let refused = cluster.run("pay --from 1 --to 2 --amount 5000");
    refused.assert_fails(3, "insufficient funds");
    cluster.run("cycle close 1").assert_ok();

    let mut moved = Vec::new();
    for line in cluster.run("log --json").assert_ok().lines() {
        let entry: Value = serde_json::from_str(line).unwrap();
        if entry["request_number"] == 0 {
            continue;
        }
        let get = format!("receipt get --position {} -o receipt", entry["position"]);
        cluster.run(&get).assert_ok();
        cluster
            .run("receipt verify-entry receipt --keys keys")
            .assert_ok();
        let ran = cluster.run("receipt verify receipt --keys keys");
        if ran.code == Some(0) {
            moved.push(entry["transfer"]["amount"].clone());
        } else {
            assert_eq!(ran.assert_fails(3, "moved no money").stdout, "");
        }
    }
    assert_eq!(moved, [70, 10]);

    cluster
        .run("receipt checkpoint --keys keys -o checkpoint")
        .assert_ok();
    let ran = cluster.run("receipt verify checkpoint --keys keys");
    ran.assert_fails(2, "not a receipt");
}

#[tokio::test]
async fn verifying_a_hold_or_a_void_says_that_no_money_moved() {
    const HOLD: &str = "0b6e3a52-8d1c-4f0e-b1d7-5c2a9e7f4d13";
    const VOID: &str = "c2a4e8f0-31d7-4b9e-8c15-6e0f7a9d3b24";
    let cluster = with_a_payment(1).await;
    let hold = format!("hold --from 1 --to 2 --amount 20 --id {HOLD}");
    cluster.run(&hold).assert_ok();
    cluster.run(&format!("void {HOLD} --id {VOID}")).assert_ok();

    for (id, moved) in [(ID, "70"), (HOLD, "nothing"), (VOID, "nothing")] {
        let get = format!("receipt get {id} --output receipt");
        cluster.run(&get).assert_ok();
        let shown = cluster
            .run("receipt verify-entry receipt --keys keys")
            .assert_ok();
        let line = shown.lines().find_map(|line| line.strip_prefix("moved"));
        assert_eq!(line.map(str::trim), Some(moved), "{shown}");
    }
}
