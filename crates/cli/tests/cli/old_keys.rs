//! Tests that receipt keys which nobody guards any more cannot sign a false receipt.

use std::fs;

use mendlog_client::ReceiptQuery;
use mendlog_receipt::{Checkpoint, Keys, PublicKey, Receipt, SignedCheckpoint, Signer, leaf_hash};

use crate::cluster::{Cluster, eventually};
use crate::load::open_accounts;
use crate::members::{self, operate};

#[tokio::test]
async fn retired_members_keys_cannot_sign_for_later_entries() {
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
    let forged = SignedCheckpoint::new(made_up, signatures);
    fs::write(cluster.root().join("forged"), format!("old 0\n\n{forged}")).unwrap();
    let verified = keys.verify_checkpoint(forged);
    assert_eq!(verified.err(), Some(mendlog_receipt::Error::RetiredSigners));
    cluster
        .run("receipt verify-checkpoint forged --keys keys")
        .assert_fails(1, "only retired keys");

    // The cluster still tells a true receipt of theirs from a false one.
    let confirm = |mut receipt: Receipt| {
        let checkpoint = receipt.signed.checkpoint;
        let signatures = retired
            .iter()
            .map(|it| (it.public_key(), it.sign(&checkpoint)));
        receipt.signed = SignedCheckpoint::new(checkpoint, signatures);
        fs::write(cluster.root().join("old"), receipt.to_string()).unwrap();
        operate(
            &cluster,
            "receipt checkpoint --keys keys --trusted old --output new",
        )
    };
    let mut receipt: Receipt = genuine.parse().unwrap();
    confirm(receipt.clone()).assert_ok();
    receipt.leaf[1] ^= 1;
    assert_eq!(confirm(receipt).code, Some(1));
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
async fn a_copy_from_before_level_4_has_no_key_that_is_in_use_after_a_start() {
    let key_of = async |cluster: &Cluster| {
        eventually(async || {
            let key = cluster.replica(0).status().await.unwrap().receipt_key;
            (!key.is_empty())
                .then_some(key)
                .ok_or("it has no key".into())
        })
        .await
    };
    let mut cluster = Cluster::of(1).await;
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
    eventually(async || {
        (!in_data.exists())
            .then_some(())
            .ok_or("the key has not moved".into())
    })
    .await;
    let new_key = eventually(async || {
        let key = key_of(&cluster).await;
        let is_new = signer_in(&copy, &key).is_none();
        is_new
            .then_some(key)
            .ok_or("the copy has the key in use".into())
    })
    .await;
    cluster.kill([0]).start([0]).settle().await;
    assert_eq!(key_of(&cluster).await, new_key);
}
