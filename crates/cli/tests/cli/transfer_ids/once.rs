//! One ID is one payment: whoever sends it, however late, and across a raise of the level.

use std::fs;
use std::time::SystemTime;

use mendlog_client::{Account, AccountId, Change, Outcome, Uuid};

use super::{banks, hold, outcome, pay};
use crate::cluster::{Cluster, Ran};
use crate::id_window::forget;
use crate::roles::run_as;

/// One replica with TLS, an archive and an ID window of two seconds, which offers up to `level`.
async fn at_level(level: u8) -> Cluster {
    let mut cluster = Cluster::unformatted(1, &["--geometry=tiny"]);
    cluster.certify();
    let mut format = cluster.member("format", 0);
    Ran::of(format.args(["--replicas=1", "--id-window=2s,1000"])).assert_ok();
    let archive = cluster.root().join("archive");
    fs::create_dir(&archive).unwrap();
    cluster.add_flags([
        format!("--archive=file://{}", archive.display()),
        format!("--max-level={level}"),
    ]);
    let cluster = cluster.start_with_banks().await;
    cluster.certs("--dir certs --issue operator-alice,operator-bob");
    let filler = Account::new(AccountId(4), 3, "GBP");
    cluster
        .client()
        .create_accounts(vec![filler])
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
    cluster
}

async fn balance(cluster: &Cluster, account: u64) -> i64 {
    let account = cluster.client().account(AccountId(account)).await;
    account.unwrap().unwrap().balance
}

#[tokio::test]
async fn a_forgotten_id_is_neither_paid_again_by_a_proposal_nor_hidden_by_another_sender() {
    let cluster = at_level(4).await;
    let [payer, _, hostile] = banks(&cluster);
    let dated = |amount| pay(1, 2, amount).with_id_and_date(Uuid::new_v4(), SystemTime::now());
    let (operators, payers) = (dated(5000), dated(70_000));
    cluster.client().pay(operators.clone()).await.unwrap();
    payer.pay(payers.clone()).await.unwrap();
    forget(&cluster).await;

    let propose = |amount| {
        let line = format!(
            "pay --from 1 --to 2 --amount {amount} --id {} --propose",
            operators.id
        );
        run_as(&cluster, "operator-alice", &line)
    };
    let said = propose(5000).assert_ok();
    assert!(said.starts_with("already paid"), "{said}");
    propose(5001).assert_fails(6, "already used");
    let again = Change::Transfers(vec![pay(1, 2, 5000).with_id(operators.id)]);
    let alice = cluster.client_as("certs/operator-alice");
    let position = alice.propose(again).await.unwrap().first_position;
    run_as(
        &cluster,
        "operator-bob",
        &format!("approval grant {position}"),
    )
    .assert_fails(6, "already used");
    assert_eq!(balance(&cluster, 2).await, 75_000);

    hostile.pay(pay(3, 2, 1).with_id(payers.id)).await.unwrap();
    for holder in ["bank-1", "bank-2", "operator"] {
        let shown = run_as(&cluster, holder, &format!("lookup {} --json", payers.id)).assert_ok();
        assert!(shown.contains(r#""amount":70000"#), "{holder}: {shown}");
    }
}

#[tokio::test]
async fn a_post_or_void_of_one_senders_hold_never_closes_anothers() {
    let cluster = at_level(4).await;
    let [payer, ..] = banks(&cluster);
    let (refused, voided) = (hold(1, 2, 100), hold(1, 2, 100));
    payer
        .submit(vec![refused.clone().linked(), pay(1, 99, 1)])
        .await
        .unwrap()
        .all_accepted()
        .unwrap_err();
    payer
        .submit(vec![voided.clone(), voided.void()])
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
    for banks in [refused, voided] {
        assert_eq!(
            outcome(&cluster.client(), banks.clone()).await,
            Outcome::Accepted
        );
        for verb in ["post", "void"] {
            run_as(
                &cluster,
                "bank-2",
                &format!("{verb} {} --sender 1", banks.id),
            )
            .assert_fails(4, "nothing was sent");
        }
        run_as(
            &cluster,
            "bank-2",
            &format!("post {} --sender operator", banks.id),
        )
        .assert_ok();
    }
}
