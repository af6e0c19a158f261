//! What the raise to level 6 does to IDs that were used before it, and to look-ups.

use std::time::SystemTime;

use mendlog_client::{Change, Error, Outcome, Search, Sender, Uuid};
use serde_json::json;

use super::once::{at_level, balance, raise};
use super::{banks, outcome, pay};
use crate::cluster::Cluster;
use crate::id_window::forget;
use crate::roles::run_as;

#[tokio::test]
async fn a_payment_that_the_operator_sent_over_tls_is_passed_on_after_the_raise() {
    let mut cluster = at_level(5).await;
    let payment = pay(1, 2, 5).with_id(Uuid::new_v4());
    let first = cluster.client().pay(payment.clone()).await.unwrap();
    raise(&mut cluster, 6).await;
    forget(&cluster).await;

    let [payer, payee, _] = banks(&cluster);
    assert_eq!(payer.pay(payment.clone()).await.unwrap(), first);
    payee.pay(pay(2, 3, 1).with_id(payment.id)).await.unwrap();
    assert_eq!(balance(&cluster, 2).await, 4);
}

/// Bug K26.
#[tokio::test]
async fn a_bank_is_told_the_first_outcome_of_what_was_paid_before_the_cluster_had_tls() {
    let mut cluster = Cluster::of(1).await;
    for (account, bank) in [(11, 1), (12, 2)] {
        let create =
            format!("account create {account} --bank {bank} --currency GBP --overdraft-limit 99");
        cluster.run(&create).assert_ok();
    }
    let payment = pay(11, 12, 5).with_id(Uuid::new_v4());
    let first = cluster.client().pay(payment.clone()).await.unwrap();
    cluster.stop([0]);
    cluster.certify();
    cluster.start([0]).settle().await;

    let [payer, payee, _] = banks(&cluster);
    assert_eq!(payer.pay(payment.clone()).await.unwrap(), first);
    // A client that reads no repeats is told of a duplicate.
    let transfer = json!({"id": payment.id, "debitAccount": 11, "creditAccount": 12, "amount": 5});
    let request = json!({"clientId": Uuid::new_v4(), "requestNumber": 1, "transfers": [transfer]});
    let answer = cluster.curl("certs/bank-1", "LedgerService/CreateTransfers", &request);
    assert_eq!(answer.unwrap()["outcomes"], json!(["OUTCOME_DUPLICATE_ID"]));
    let onward = payee.pay(pay(12, 11, 1).with_id(payment.id)).await;
    assert!(matches!(onward, Err(Error::Precondition(_))), "{onward:?}");
    assert_eq!(balance(&cluster, 12).await, 5);
}

/// Bug S253.
#[tokio::test]
async fn a_banks_retry_is_told_its_first_outcome_after_the_cluster_has_given_up_tls() {
    let mut cluster = Cluster::secure(1).await;
    let [payer, ..] = banks(&cluster);
    let payment = pay(1, 2, 5);
    let first = payer.pay(payment.clone()).await.unwrap();
    cluster.stop(cluster.all());
    let founding = cluster.root().join("certs/replica-0.founding");
    let founding = format!("--founding-file={}", founding.display());
    cluster.flags = Box::new(move |_| vec!["--insecure".into(), founding.clone()]);
    cluster.options.tls = None;
    cluster.start(cluster.all());

    assert_eq!(cluster.client().pay(payment).await.unwrap(), first);
    cluster.client().pay(pay(1, 2, 1)).await.unwrap();
    assert_eq!(balance(&cluster, 2).await, 6);
}

/// Bug W149.
#[tokio::test]
async fn a_plain_look_up_does_not_let_a_late_repeat_hide_its_payment() {
    let cluster = at_level(6).await;
    let [payer, ..] = banks(&cluster);
    let payment = pay(1, 2, 5).named_by_date(Uuid::new_v4(), SystemTime::now());
    let position = payer.pay(payment.clone()).await.unwrap();
    forget(&cluster).await;
    outcome(&payer, payment.clone()).await;

    let ids = [payment.id];
    let plain = payer
        .search_transfers(Search::default(), &ids)
        .await
        .unwrap();
    assert_eq!(plain.entries[0].outcome, Some(Outcome::TooOld));
    assert_eq!(plain.not_in_window, ids);
    let found = payer.find_transfers(Some(Sender::Own), &ids).await.unwrap();
    assert_eq!(found.entries[0].position, position);
}

#[tokio::test]
async fn the_manuals_instant_payment_is_named_by_its_date_and_counts_toward_no_limit() {
    let cluster = at_level(6).await;
    run_as(&cluster, "operator", "limits set --bank 1 --undated-ids 0").assert_ok();
    let uetr = Uuid::new_v4();
    let date = humantime::format_rfc3339_millis(SystemTime::now());
    let hold = format!(
        "hold --firm --from 1 --to 2 --amount 2500 --timeout 1h --id {uetr} --original-date {date}"
    );

    run_as(&cluster, "bank-1", &hold).assert_ok();
    run_as(&cluster, "bank-2", &format!("post {uetr} --sender 1")).assert_ok();

    let said = run_as(&cluster, "bank-1", &hold).assert_ok();
    assert!(said.starts_with("already held"), "{said}");
    assert_eq!(balance(&cluster, 2).await, 2500);
}

/// Bug U16.
#[tokio::test]
async fn an_auditors_check_gets_the_operators_answer() {
    let cluster = crate::roles::with_holders(1).await;
    let id = Uuid::new_v4();
    cluster
        .client()
        .pay(pay(1, 2, 5).with_id(id))
        .await
        .unwrap();
    let next_leg = json!({"id": id, "debitAccount": 2, "creditAccount": 1, "amount": 5});
    for holder in ["certs/operator", "certs/auditor"] {
        let request = json!({"transfers": [next_leg]});
        let answer = cluster.curl(holder, "LedgerService/CheckTransfers", &request);
        assert_eq!(
            answer.unwrap()["repeats"][0]["kind"],
            "REPEAT_KIND_PROVISIONAL"
        );
    }
}

/// Bug S614.
#[tokio::test]
async fn an_approval_pays_no_id_that_was_named_by_its_date_and_then_forgotten() {
    let cluster = at_level(6).await;
    let [payer, ..] = banks(&cluster);
    let [alice, bob] =
        ["alice", "bob"].map(|it| cluster.client_as(&format!("certs/operator-{it}")));
    let id = Uuid::new_v4();
    let named_now = |id| pay(1, 2, 5).named_by_date(id, SystemTime::now());
    let [first, kept] = [named_now(id), pay(1, 2, 5).with_id(Uuid::new_v4())];
    let paid = payer
        .submit(vec![first.clone(), kept.clone()])
        .await
        .unwrap();
    forget(&cluster).await;

    let approve = async |transfer| {
        let _ = alice
            .propose(Change::Transfers(vec![transfer]))
            .await
            .unwrap();
        let proposal = bob.proposals().await.unwrap().proposals.pop().unwrap();
        bob.approve(&proposal).await
    };
    for again in [pay(1, 2, 5).with_id(id), named_now(id)] {
        let approved = approve(again).await;
        assert!(
            matches!(approved, Err(Error::Precondition(_))),
            "{approved:?}"
        );
    }
    // The ledger refuses these by itself, so they get their first outcomes.
    for (again, position) in [first, kept].into_iter().zip(paid.first_position..) {
        let receipt = approve(again).await.unwrap().iter().next().unwrap();
        assert_eq!(
            (receipt.outcome, receipt.position),
            (Outcome::Accepted, position)
        );
    }
    approve(named_now(Uuid::new_v4()))
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
    assert_eq!(balance(&cluster, 2).await, 15);
}
