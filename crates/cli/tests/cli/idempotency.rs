//! Tests of payments that a new process resends with their stored IDs, after the first process was
//! killed.

use std::process::{Command, Stdio};
use std::time::Duration;

use futures::future::join_all;
use mendlog_client::{AccountId, Client, Error, Options, Outcome, Receipt, Transfer, Uuid};

use crate::cluster::{Cluster, TEST_TIMEOUT, eventually};
use crate::payments::{balance, with_accounts};

/// An environment variable with the replicas' addresses. It is set when this test binary is rerun
/// as the client that will be killed.
const VICTIM_CLIENT: &str = "DOOMED_CLIENT_OF";
/// The most jobs that the client which will be killed can send. After these it waits.
const JOBS_BEFORE_KILL: u128 = 100;
const JOBS: u128 = 150;
/// What one job moves from account 1 to account 2.
const PAID_PER_JOB: i64 = 100 + 20 + 1 + 2;

fn stored(id: u128, amount: u64) -> Transfer {
    Transfer::new(AccountId(1), AccountId(2), amount).with_id(Uuid::from_u128(id))
}

/// The transfers of one job: a payment, a posted hold, a voided hold, a refused payment and a
/// chain. Their IDs are derived from `number`, so any process can recreate them.
fn job(number: u128) -> Vec<Transfer> {
    let id = |nth: u128| number * 10 + nth;
    let hold = |nth, amount| {
        Transfer::hold(AccountId(1), AccountId(2), amount, Duration::from_secs(600))
            .with_id(Uuid::from_u128(id(nth)))
    };
    vec![
        stored(id(1), 100),
        hold(2, 30),
        hold(3, 7),
        hold(2, 30).post(20).with_id(Uuid::from_u128(id(4))),
        hold(3, 7).void().with_id(Uuid::from_u128(id(5))),
        stored(id(6), 1 << 40),
        stored(id(7), 1).linked(),
        stored(id(8), 2),
    ]
}

#[tokio::test]
async fn after_a_client_is_killed_each_stored_payment_runs_once_and_gets_its_first_outcome() {
    if let Ok(addresses) = std::env::var(VICTIM_CLIENT) {
        let client = Client::new(
            addresses.split(','),
            Options {
                deadline: TEST_TIMEOUT,
                ..Options::default()
            },
        )
        .unwrap();
        for number in 0..JOBS_BEFORE_KILL {
            drop(client.submit(job(number)).await);
        }
        return tokio::time::sleep(TEST_TIMEOUT).await;
    }

    let cluster = with_accounts(3).await;
    let client = cluster.client();
    let mut doomed = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env(VICTIM_CLIENT, cluster.addresses().join(","))
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let begun = async || client.account(AccountId(2)).await.unwrap().unwrap().balance > 0;
    eventually(async || {
        begun()
            .await
            .then_some(())
            .ok_or("nothing is paid yet".to_owned())
    })
    .await;
    doomed.kill().unwrap();
    doomed.wait().unwrap();

    let answers = join_all((0..JOBS).map(|number| client.submit(job(number)))).await;
    for (number, answer) in (0..).zip(answers) {
        let receipts: Vec<Receipt> = answer.unwrap().iter().collect();
        let ids: Vec<Uuid> = job(number).iter().map(|transfer| transfer.id).collect();
        let owners = client.transfers(&ids).await.unwrap();
        let first = owners
            .iter()
            .map(|entry| (entry.position, entry.outcome.unwrap()));
        assert!(
            first.eq(receipts
                .iter()
                .map(|receipt| (receipt.position, receipt.outcome))),
            "{receipts:?}"
        );
        if number == 0 || number >= JOBS_BEFORE_KILL {
            assert!(
                receipts
                    .iter()
                    .all(|receipt| receipt.earlier == (number == 0)),
                "{receipts:?}"
            );
        }
    }
    let payee = client.account(AccountId(2)).await.unwrap().unwrap();
    assert_eq!(payee.balance, JOBS as i64 * PAID_PER_JOB);
}

#[tokio::test]
async fn a_different_payment_or_chain_under_a_used_id_is_a_conflict_and_not_a_refusal() {
    let cluster = with_accounts(1).await;
    let client = cluster.client();
    let position = client.pay(stored(1, 100)).await.unwrap();
    let chain = client
        .submit(vec![stored(2, 1).linked(), stored(3, 2)])
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
    let refusal = client
        .submit(vec![stored(4, 1 << 40)])
        .await
        .unwrap()
        .iter()
        .next()
        .unwrap();

    let client = cluster.client();
    assert_eq!(client.pay(stored(1, 100)).await.unwrap(), position);
    let again = client
        .submit(vec![stored(2, 1).linked(), stored(3, 2)])
        .await
        .unwrap();
    assert_eq!(again.all_accepted().unwrap(), chain);
    let again = client.pay(stored(4, 1 << 40)).await;
    assert!(
        matches!(again, Err(Error::Refused(receipt)) if receipt == Receipt { earlier: true, ..refusal })
    );

    for other in [
        stored(1, 101),
        stored(1, 100).with_reference("changed"),
        stored(4, 1),
    ] {
        assert!(matches!(client.pay(other).await, Err(Error::IdConflict(_))));
    }
    let changed = client
        .submit(vec![stored(2, 1).linked(), stored(5, 2)])
        .await
        .unwrap();
    assert_eq!(
        changed.outcomes,
        [Outcome::DuplicateId, Outcome::ChainFailed]
    );
    let beside_a_refusal = client
        .submit(vec![stored(6, 1 << 40), stored(1, 101)])
        .await
        .unwrap();
    assert!(matches!(
        beside_a_refusal.all_accepted(),
        Err(Error::IdConflict(_))
    ));
    assert_eq!(balance(&cluster, 2), 103);
}

#[tokio::test]
async fn resolving_a_payment_that_was_sent_again_gives_its_first_outcome() {
    let mut cluster = with_accounts(3).await;
    let client = cluster.client_of(0);
    let position = client.pay(stored(1, 100)).await.unwrap();

    cluster.kill(1..3);
    let unanswered = client
        .with_deadline(Duration::from_secs(1))
        .pay(stored(1, 100))
        .await;
    cluster.start(1..3);

    let Err(Error::Unknown(write)) = unanswered else {
        panic!("{unanswered:?}")
    };
    for resolver in [client, cluster.client()] {
        assert_eq!(
            resolver
                .resolve(&write)
                .await
                .unwrap()
                .all_accepted()
                .unwrap(),
            position
        );
    }
}

#[tokio::test]
async fn an_import_tells_a_changed_line_from_a_refused_one() {
    let cluster = with_accounts(1).await;
    let import = |amount: u64| {
        let file = format!("id,from,to,amount\n{},1,2,{amount}\n", Uuid::from_u128(1));
        std::fs::write(cluster.root().join("pay.csv"), file).unwrap();
        cluster.run("import pay.csv")
    };
    import(60).assert_ok();
    import(61)
        .assert_fails(6, "line 2: conflict")
        .assert_fails(6, "may have moved money");
    assert_eq!(balance(&cluster, 2), 60);
}

#[tokio::test]
async fn a_bank_gets_its_own_first_outcome_whoever_else_used_the_id() {
    let cluster = Cluster::secure(1).await;
    let [payer, stranger] = [1, 3].map(|bank| cluster.client_as(&format!("certs/bank-{bank}")));
    let position = payer.pay(stored(1, 100)).await.unwrap();

    // The refused entry involves none of the sender's accounts, but the sender must still be able
    // to look it up.
    for earlier in [false, true] {
        let refused = stranger.pay(stored(1, 100)).await;
        let first = stranger
            .transfer(Uuid::from_u128(1))
            .await
            .unwrap()
            .unwrap();
        let refusal = Receipt {
            moved: None,
            why_not_open: None,
            hold_may_be_open: false,
            position: first.position,
            outcome: Outcome::NotPermitted,
            earlier,
        };
        assert!(matches!(refused, Err(Error::Refused(it)) if it == refusal));
    }
    assert_eq!(payer.pay(stored(1, 100)).await.unwrap(), position);

    // The payee resubmits a payment with the same ID and contents as one that it received. IDs are
    // per sender, so this must be treated as a new transfer, and not as a repeat.
    let payee = cluster.client_as("certs/bank-2");
    assert_eq!(
        payee.resubmit(&[stored(1, 100)]).await.unwrap()[0].outcome,
        Outcome::NotPermitted
    );
}
