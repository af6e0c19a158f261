//! Tests that whoever has read the log, and so has the key of the seals, still cannot forge a return.

use std::fs;
use std::time::Duration;

use mendlog_base::{Position, Timestamp};
use mendlog_client::{AccountId, Error, Returnable, Transfer, Uuid};
use mendlog_ledger::{Caller, ClientId, KeySeed, MacKey, Original, RequestId, TransferId};

use crate::cluster::Cluster;
use crate::load::open_accounts;

fn seal(key: &MacKey, payment: &Returnable) -> u64 {
    let quoted = payment.original;
    let original = Original {
        id: TransferId(quoted.id.as_u128()),
        position: Position(quoted.position),
        time: Timestamp(quoted.time),
        amount: quoted.amount,
        mac: 0,
    };
    let [payer, payee] = [payment.credit, payment.debit].map(|it| mendlog_ledger::AccountId(it.0));
    key.mac(&original, payer, payee, 0)
}

/// Finds the seed in the first log file, by trying each place against a `genuine` seal.
async fn key_from_the_log(cluster: &Cluster, genuine: &Returnable) -> MacKey {
    let page = cluster.client().read_log(0).next().await;
    let first = page.unwrap().unwrap().remove(0);
    let request = RequestId {
        caller: Caller::Operator,
        client: ClientId(first.client_id.as_u128()),
        number: first.request_number,
    };
    let derive = |seed: &[u8]| {
        let seed = KeySeed(seed.try_into().unwrap());
        MacKey::derive(request, Timestamp(first.time), Some(&seed))
    };
    let log = fs::read(cluster.data(0).join("log-00000000")).unwrap();
    let mut keys = log.windows(32).take(1 << 16).map(derive);
    keys.find(|key| seal(key, genuine) == genuine.original.seal)
        .unwrap()
}

#[tokio::test]
async fn a_reader_of_the_log_can_return_only_what_was_paid() {
    let cluster = Cluster::of(3).await;
    let client = cluster.client_of(0);
    open_accounts(&client).await;
    let (payer, payee) = (AccountId(1), AccountId(2));
    client.pay(Transfer::new(payer, payee, 100)).await.unwrap();
    let hold = Transfer::hold(payer, payee, 3, Duration::from_secs(600));
    let refused = Transfer::new(payer, payee, 1 << 55);
    let paid = Transfer::new(payer, payee, 3);
    let (hold_id, refused_id) = (hold.id, refused.id);
    // The entries of one request have one time.
    let receipts = client.submit(vec![hold, refused, paid]).await.unwrap();
    let first = receipts.first_position;
    let genuine = client.returnable(first + 2).await.unwrap();
    let key = key_from_the_log(&cluster, &genuine).await;

    type Forge<'a> = &'a dyn Fn(&mut Returnable);
    let forgeries: [(&str, Forge); 9] = [
        ("amount", &|it| it.original.amount = 50),
        ("time", &|it| it.original.time += 1),
        ("ID", &|it| it.original.id = Uuid::new_v4()),
        ("accounts", &|it| {
            std::mem::swap(&mut it.debit, &mut it.credit)
        }),
        ("position 0", &|it| it.original.position = 0),
        ("a later position", &|it| it.original.position = 1 << 30),
        ("an account's entry", &|it| it.original.position = 1),
        ("an open hold", &|it| {
            (it.original.position, it.original.id) = (first, hold_id)
        }),
        ("a refusal", &|it| {
            (it.original.position, it.original.id) = (first + 1, refused_id);
            it.original.amount = 1 << 55;
        }),
    ];
    for replica in cluster.all() {
        let client = cluster.client_of(replica);
        for (what, forge) in forgeries {
            let mut forged = client.returnable(first + 2).await.unwrap();
            forge(&mut forged);
            forged.original.seal = seal(&key, &forged);
            let answer = client.pay(forged.pay_back(1)).await;
            assert!(
                matches!(answer, Err(Error::Invalid(_))),
                "{what}: {answer:?}"
            );
        }
        client.pay(genuine.pay_back(1)).await.unwrap();
    }
    assert_eq!(client.account(payee).await.unwrap().unwrap().balance, 100);
}

/// An earlier release accepted such returns, so its sender must not be told that nothing has run under the ID.
#[tokio::test]
async fn a_forged_return_whose_id_has_moved_money_is_told_so() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client();
    open_accounts(&client).await;
    let paid = client
        .pay(Transfer::new(AccountId(1), AccountId(2), 9))
        .await;
    let mut payment = client.returnable(paid.unwrap()).await.unwrap();
    let key = key_from_the_log(&cluster, &payment).await;
    let first = payment.pay_back(1);
    client.pay(first.clone()).await.unwrap();

    payment.original.amount = 50;
    payment.original.seal = seal(&key, &payment);
    let answer = client.pay(payment.pay_back(1).with_id(first.id)).await;
    assert!(matches!(answer, Err(Error::IdConflict(_))), "{answer:?}");
}
