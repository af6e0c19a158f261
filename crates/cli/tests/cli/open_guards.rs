//! Guards that are known to be missing. Each test is expected to fail.

use std::fs;
use std::process::Command;

use mendlog_base::{Position, Timestamp};
use mendlog_client::{AccountId, Transfer};
use mendlog_ledger::{Caller, ClientId, KeySeed, MacKey, Original, RequestId, TransferId};

use crate::cluster::{Cluster, Ran};
use crate::load::open_accounts;
use crate::roles::run_as;

#[tokio::test]
#[should_panic(expected = "more was returned than was paid")]
async fn known_bug_k48_a_reader_of_the_log_cannot_return_more_than_was_paid() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client();
    open_accounts(&client).await;
    let (payer, payee) = (AccountId(1), AccountId(2));
    client.pay(Transfer::new(payer, payee, 100)).await.unwrap();
    let position = client.pay(Transfer::new(payer, payee, 1)).await.unwrap();
    let mut payment = client.returnable(position).await.unwrap();

    let first = client.read_log(0).next().await.unwrap().unwrap().remove(0);
    let request = RequestId {
        caller: Caller::Operator,
        client: ClientId(first.client_id.as_u128()),
        number: first.request_number,
    };
    let quoted = payment.original;
    let mac = |key: &MacKey, amount| {
        let original = Original {
            id: TransferId(quoted.id.as_u128()),
            position: Position(position),
            time: Timestamp(quoted.time),
            amount,
            mac: 0,
        };
        let [payer, payee] = [payer, payee].map(|it| mendlog_ledger::AccountId(it.0));
        key.mac(&original, payer, payee, 0)
    };
    let derive = |seed: &[u8]| {
        let seed = KeySeed(seed.try_into().unwrap());
        MacKey::derive(request, Timestamp(first.time), Some(&seed))
    };
    let log = fs::read(cluster.data(0).join("log-00000000")).unwrap();
    let mut keys = log.windows(32).take(1 << 16).map(derive);
    let key = keys
        .find(|it| mac(it, 1) == quoted.seal)
        .unwrap_or_default();

    (payment.original.amount, payment.original.seal) = (50, mac(&key, 50));
    let returned = client.pay(payment.pay_back(50)).await;
    assert!(returned.is_err(), "more was returned than was paid");
}

#[tokio::test]
#[should_panic(expected = "the denials were not refused")]
async fn known_bug_t7_a_denial_that_would_leave_no_quorum_is_refused() {
    let cluster = Cluster::secure(3).await;
    let serials = [1, 2].map(|replica| {
        let mut openssl = Command::new("openssl");
        openssl.args(["x509", "-noout", "-serial", "-in"]);
        openssl.arg(cluster.root().join(format!("certs/replica-{replica}.pem")));
        Ran::of(&mut openssl).assert_ok().trim().to_owned()
    });

    let ran = run_as(
        &cluster,
        "operator",
        &format!("access deny {}", serials.join(" ")),
    );
    assert!(matches!(ran.code, Some(0 | 3 | 5)), "{}", ran.stderr);
    assert_eq!(ran.code, Some(3), "the denials were not refused");
}
