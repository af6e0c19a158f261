//! Calls about what is recent or still open, which should not need the archive.

use std::fs;
use std::time::{Duration, SystemTime};

use mendlog_client::{Change, Uuid};

use super::once::at_level;
use super::{banks, hold, pay};
use crate::cluster::{Cluster, eventually};
use crate::id_window::{choose_id_with_date, forget};
use crate::load::pay_all;
use crate::roles::run_as;

/// Prunes what has been logged so far.
pub async fn prune(cluster: &mut Cluster) {
    cluster.add_flags(["--keep=0s", "--prune-with-one-store"].map(String::from));
    cluster.kill([0]).start([0]).settle().await;
    forget(cluster).await;
    let operator = cluster.client();
    eventually(async || {
        pay_all(&operator, (0..5000).map(|_| pay(3, 4, 1)).collect()).await;
        let is_pruned = !cluster.data(0).join("log-00000000").exists();
        is_pruned.then_some(()).ok_or("not pruned".to_owned())
    })
    .await;
    // The restart empties the caches.
    cluster.kill([0]).start([0]).settle().await;
}

async fn prune_and_lose_the_store(cluster: &mut Cluster) {
    prune(cluster).await;
    let operator = cluster.client();
    operator.pay(pay(3, 4, 1)).await.unwrap();
    let store = cluster.root().join("archive");
    fs::rename(&store, cluster.root().join("away")).unwrap();
    fs::write(store, "").unwrap();
    operator.pay(pay(3, 4, 1)).await.unwrap();
}

#[tokio::test]
async fn the_return_of_a_pruned_payment_waits_for_the_archive_and_no_payment_waits_with_it() {
    let mut cluster = at_level(5).await;
    let [payer, payee, _] = banks(&cluster);
    let position = payer.pay(pay(1, 2, 5)).await.unwrap();
    let payment = payee.returnable(position).await.unwrap();
    prune_and_lose_the_store(&mut cluster).await;

    // The first payment is made at the same instant as the return, so the two could share a request.
    let mut returned = std::pin::pin!(payee.pay(payment.pay_back(5)));
    let others = async {
        for _ in 0..200 {
            payee.pay(pay(2, 1, 1)).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        answer = &mut returned => panic!("the payment was not read: {answer:?}"),
        () = others => {}
    }
    let store = cluster.root().join("archive");
    fs::remove_file(&store).unwrap();
    fs::rename(cluster.root().join("away"), store).unwrap();
    returned.await.unwrap();
}

#[tokio::test]
#[should_panic(expected = "the approval needs the archive")]
async fn known_bug_v4_a_pruned_proposal_is_approved_while_the_archive_is_down() {
    let mut cluster = at_level(5).await;
    let alice = cluster.client_as("certs/operator-alice");
    let change = Change::Transfers(vec![pay(1, 2, 5)]);
    let position = alice.propose(change).await.unwrap().first_position;
    prune_and_lose_the_store(&mut cluster).await;

    let client = Uuid::new_v4().to_string();
    let request = serde_json::json!({"clientId": client, "requestNumber": 1, "position": position});
    let answer = cluster.curl("certs/operator-bob", "LedgerService/Approve", &request);
    assert_ne!(
        answer,
        Err("unavailable".into()),
        "the approval needs the archive"
    );
    answer.unwrap();
}

#[tokio::test]
#[should_panic(expected = "the look-up needs the archive")]
async fn known_bug_w1_a_payee_looks_up_new_random_ids_without_searching_the_archive() {
    let cluster = at_level(5).await;
    choose_id_with_date(&cluster, Some(1)).await;
    let dated = || pay(1, 2, 5).with_id_and_date(Uuid::new_v4(), SystemTime::now());
    banks(&cluster)[0].pay(dated()).await.unwrap();
    forget(&cluster).await;

    // A search for this many IDs would be refused as too long.
    let recent = Vec::from_iter((0..3000).map(|_| dated()));
    let ids = Vec::from_iter(recent.iter().map(|it| it.id.to_string())).join(" ");
    pay_all(&banks(&cluster)[0], recent).await;
    let ran = run_as(&cluster, "bank-2", &format!("lookup {ids} --deadline 60s"));
    assert!(
        !ran.stderr.contains("archive"),
        "the look-up needs the archive: {}",
        ran.stderr
    );
    ran.assert_ok();
}

#[tokio::test]
async fn a_pruned_hold_is_listed_while_the_archive_is_down() {
    let mut cluster = at_level(5).await;
    let held = hold(1, 2, 5).with_reference("invoice");
    banks(&cluster)[0].pay(held).await.unwrap();
    prune_and_lose_the_store(&mut cluster).await;

    let [payer, ..] = banks(&cluster);
    let bare = payer.holds_without_references(false, None, None, 10).await;
    assert_eq!(bare.unwrap().len(), 1);
    let payer = payer.with_deadline(Duration::from_secs(10));
    let newer = hold(1, 2, 7).with_reference("rent");
    payer.pay(newer).await.unwrap();
    let listed = payer.open_holds(None, None, 10).await.unwrap();
    let references = listed
        .iter()
        .map(|it| (&*it.reference, it.reference_unavailable));
    assert_eq!(Vec::from_iter(references), [("", true), ("rent", false)]);
}

/// Bug K63.
#[tokio::test]
async fn a_new_given_id_is_paid_on_an_upgraded_ledger_while_the_archive_is_down() {
    let (mut cluster, _) = crate::old_ids::migrated().await;
    prune_and_lose_the_store(&mut cluster).await;

    let line = "pay --from 1 --to 2 --amount 5";
    run_as(&cluster, "bank-1", line).assert_ok();
    let with_id = format!("{line} --id {} --deadline 15s", pay(1, 2, 5).id);
    let ran = run_as(&cluster, "bank-1", &with_id);
    assert!(
        !ran.stderr.contains("archive"),
        "the payment needs the archive: {}",
        ran.stderr
    );
    ran.assert_ok();

    let file = format!("id,from,to,amount\n{},1,2,5\n", pay(1, 2, 5).id);
    fs::write(cluster.root().join("new.csv"), file).unwrap();
    run_as(&cluster, "bank-1", "import new.csv --deadline 15s").assert_ok();
}

/// Bug W148.
#[tokio::test]
async fn the_operator_finds_a_recent_leg_while_the_archive_is_down() {
    let mut cluster = at_level(5).await;
    let first = pay(1, 2, 5).with_id(Uuid::new_v4());
    banks(&cluster)[0].pay(first.clone()).await.unwrap();
    cluster.client().pay(first.clone()).await.unwrap();
    prune_and_lose_the_store(&mut cluster).await;

    let second = pay(2, 3, 5).with_id(first.id);
    let position = banks(&cluster)[1].pay(second.clone()).await.unwrap();
    let operator = cluster.client().with_deadline(Duration::from_secs(10));
    let repeated = operator.pay(second).await;
    assert_eq!(repeated.expect("the look-up needs the archive"), position);
}
