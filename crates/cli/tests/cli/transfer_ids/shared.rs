//! What a bank and the operator are told, and can find, when both use one ID.

use std::time::SystemTime;

use mendlog_client::{Client, Error, HoldState, Outcome, Search, Sender, Uuid};
use serde_json::json;

use super::once::{at_level, balance, dated_now, raise};
use super::{banks, hold, outcome, pay};
use crate::cluster::Cluster;
use crate::id_window::{choose_id_with_date, forget};
use crate::roles::run_as;

/// The positions that a look-up of one's own ID finds, at any age.
async fn own_uses(client: &Client, id: Uuid) -> Vec<u64> {
    uses_by(client, Sender::Own, id).await
}

async fn uses_by(client: &Client, sender: Sender, id: Uuid) -> Vec<u64> {
    let found = client.find_transfers(Some(sender), &[id]).await;
    Vec::from_iter(found.unwrap().entries.iter().map(|it| it.position))
}

fn operate(cluster: &Cluster, line: &str) -> String {
    run_as(cluster, "operator", line).assert_ok()
}

#[tokio::test]
async fn the_operator_finds_a_banks_payment_long_after_it_has_repeated_it() {
    let mut cluster = at_level(5).await;
    choose_id_with_date(&cluster, Some(2)).await;
    let payments = [
        (0, pay(1, 2, 5)),
        (0, dated_now(&pay(1, 2, 5).with_id(Uuid::new_v4()))),
        (1, dated_now(&pay(2, 1, 5).with_id(Uuid::new_v4()))),
    ];
    let mut positions = Vec::new();
    for (bank, payment) in &payments {
        positions.push(banks(&cluster)[*bank].pay(payment.clone()).await.unwrap());
    }
    let paid_by = SystemTime::now();
    forget(&cluster).await;
    for (_, payment) in &payments {
        assert!(own_uses(&cluster.client(), payment.id).await.is_empty());
        outcome(&cluster.client(), payment.clone()).await;
    }
    forget(&cluster).await;
    cluster.kill([0]).start([0]).settle().await;
    let operator = cluster.client();
    for ((bank, payment), position) in payments.iter().zip(positions) {
        let own = operator
            .find_transfers(Some(Sender::Own), &[payment.id])
            .await;
        assert!(matches!(own, Err(Error::Precondition(_))), "{own:?}");
        let payer = Sender::Bank(*bank as u32 + 1);
        let uses = uses_by(&operator, payer, payment.id).await;
        assert_eq!(uses.first(), Some(&position));
        let before_the_repeat = Search {
            sender: Some(payer),
            until: Some(paid_by),
            ..Search::default()
        };
        let found = operator
            .search_transfers(before_the_repeat, &[payment.id])
            .await;
        assert_eq!(found.unwrap().entries[0].position, position);
    }
}

#[tokio::test]
async fn the_operators_repeat_gets_the_banks_present_use_of_an_id() {
    let cluster = at_level(5).await;
    let [payer, ..] = banks(&cluster);
    choose_id_with_date(&cluster, Some(1)).await;
    let payment = pay(1, 9, 5).with_id(Uuid::new_v4());
    for sender in [&payer, &cluster.client()] {
        assert_eq!(
            outcome(sender, dated_now(&payment)).await,
            Outcome::AccountNotFound
        );
    }
    operate(&cluster, "account create 9 --bank 2 --currency GBP");
    forget(&cluster).await;
    let again = dated_now(&payment);
    let position = payer.pay(again.clone()).await.unwrap();
    assert_eq!(cluster.client().pay(again).await.unwrap(), position);
}

#[tokio::test]
async fn the_operator_can_repeat_each_leg_of_a_payment_that_was_passed_on() {
    let cluster = at_level(5).await;
    let id = Uuid::new_v4();
    let legs = [pay(1, 2, 5), pay(2, 3, 5), pay(3, 9, 5)].map(|it| it.with_id(id));
    let outcomes = [
        Outcome::Accepted,
        Outcome::Accepted,
        Outcome::AccountNotFound,
    ];
    for (bank, leg) in banks(&cluster).iter().zip(&legs) {
        outcome(bank, leg.clone()).await;
    }
    let operator = cluster.client();
    for (leg, first) in legs.into_iter().zip(outcomes) {
        assert_eq!(outcome(&operator, leg).await, first);
        assert_eq!(
            operator
                .transfers_in_use(None, &[id])
                .await
                .unwrap()
                .entries
                .len(),
            3
        );
    }
    assert_eq!(balance(&cluster, 3).await, 5);
}

/// Bugs W147, U8 and U9.
#[tokio::test]
async fn the_operator_must_name_the_bank_of_an_id_that_it_has_repeated() {
    let mut cluster = at_level(5).await;
    let id = Uuid::new_v4();
    let legs = [pay(1, 2, 5), pay(2, 9, 5)].map(|it| it.with_id(id));
    let single = pay(1, 2, 5);
    for (bank, transfer) in [(0, &legs[0]), (1, &legs[1]), (0, &single)] {
        outcome(&banks(&cluster)[bank], transfer.clone()).await;
        outcome(&cluster.client(), transfer.clone()).await;
    }
    let entries = |cluster: &Cluster, holder: &str, request| {
        let answer = cluster.curl(
            &format!("certs/{holder}"),
            "LedgerService/GetTransfers",
            &request,
        )?;
        Ok::<_, String>(answer["entries"].as_array().map_or(0, Vec::len))
    };
    let own = pay(3, 1, 1);
    outcome(&cluster.client(), own.clone()).await;

    for level in [5, 6] {
        if level > 5 {
            raise(&mut cluster, level).await;
        }
        let own_only = json!({"ids": [id], "ownOnly": true, "includeKept": true});
        assert_eq!(entries(&cluster, "bank-1", own_only.clone()), Ok(1));
        for request in [
            own_only,
            json!({"ids": [id], "ownOnly": true, "since": 1}),
            json!({"ids": [own.id, single.id], "ownOnly": true}),
        ] {
            let refusal = entries(&cluster, "operator", request);
            assert_eq!(refusal, Err("failed_precondition".into()));
        }
        for (request, count) in [
            (json!({"ids": [id]}), 2),
            (json!({"ids": [id], "senderBank": 0}), 0),
            (json!({"ids": [id], "senderBank": 2}), 1),
            (json!({"ids": [own.id], "ownOnly": true}), 1),
        ] {
            assert_eq!(entries(&cluster, "operator", request), Ok(count));
        }
    }
}

#[tokio::test]
async fn the_operators_late_repeat_of_a_second_leg_is_no_conflict() {
    let cluster = at_level(5).await;
    let [payer, payee, _] = banks(&cluster);
    let first = pay(1, 2, 5);
    let second = pay(2, 3, 5).with_id(first.id);
    let paid = payer.pay(first.clone()).await.unwrap();
    let position = payee.pay(second.clone()).await.unwrap();
    forget(&cluster).await;
    assert_eq!(cluster.client().pay(first).await.unwrap(), paid);
    assert_eq!(cluster.client().pay(second).await.unwrap(), position);
}

#[tokio::test]
async fn a_look_up_tells_a_bank_of_its_own_standing_and_not_of_the_payees() {
    let cluster = at_level(5).await;
    let payments = [pay(1, 4, 5), pay(1, 4, 5), pay(1, 2, 5), pay(1, 4, 5)];
    let send = async |cluster: &Cluster, nth: usize| {
        outcome(&cluster.client(), payments[nth].clone()).await
    };
    operate(&cluster, "account close 4");
    assert_eq!(send(&cluster, 0).await, Outcome::AccountClosed);
    assert_eq!(send(&cluster, 1).await, Outcome::AccountClosed);
    operate(&cluster, "bank suspend 2");
    assert_eq!(send(&cluster, 2).await, Outcome::BankSuspended);
    operate(&cluster, "account freeze 1");
    assert_eq!(send(&cluster, 3).await, Outcome::AccountClosed);

    let told = banks(&cluster)[0]
        .submit(payments.to_vec())
        .await
        .unwrap()
        .outcomes;
    assert_eq!(told[..3], [Outcome::CounterpartyUnavailable; 3]);
    assert_eq!(told[3], Outcome::AccountFrozen);
}

#[tokio::test]
async fn the_operators_refusal_for_an_account_that_was_not_open_is_the_banks_too() {
    let mut cluster = at_level(5).await;
    choose_id_with_date(&cluster, None).await;
    let [recent, old] = [pay(9, 2, 5), pay(9, 2, 5).with_id(Uuid::new_v4())];
    for payment in [&recent, &old] {
        outcome(&cluster.client(), dated_now(payment)).await;
    }
    operate(&cluster, "account create 9 --bank 1 --currency GBP");
    cluster.client().pay(pay(1, 9, 100)).await.unwrap();
    let [payer, payee, _] = banks(&cluster);
    assert!(own_uses(&payer, recent.id).await.is_empty());
    assert_eq!(
        outcome(&payer, recent.clone()).await,
        Outcome::AccountNotFound
    );
    payer.pay(pay(9, 2, 1)).await.unwrap();
    payee.pay(pay(2, 3, 1).with_id(recent.id)).await.unwrap();

    forget(&cluster).await;
    cluster.kill([0]).start([0]).settle().await;
    for sender in [cluster.client_as("certs/bank-1"), cluster.client()] {
        assert_eq!(
            outcome(&sender, dated_now(&old)).await,
            Outcome::AccountNotFound
        );
    }
    assert_eq!(balance(&cluster, 9).await, 99);
}

#[tokio::test]
async fn the_receipt_of_a_shared_id_is_found_under_its_bank_and_its_first_sender() {
    let cluster = at_level(5).await;
    let senders = [cluster.client(), cluster.client_as("certs/bank-1")];
    for (first, named) in [(0, "1"), (0, "operator"), (1, "1")] {
        let payment = pay(1, 2, 5);
        senders[first].pay(payment.clone()).await.unwrap();
        senders[1 - first].pay(payment.clone()).await.unwrap();
        std::fs::write(
            cluster.root().join("keys"),
            operate(&cluster, "receipt keys --cluster-of-one"),
        )
        .unwrap();
        operate(
            &cluster,
            &format!("receipt get {} --sender {named} --keys keys", payment.id),
        );
    }
}

#[tokio::test]
async fn the_operators_undated_repeat_is_not_paid_when_the_bank_forgets_the_id() {
    let mut cluster = at_level(5).await;
    choose_id_with_date(&cluster, Some(1)).await;
    let payment = pay(1, 2, 5).with_id(Uuid::new_v4());
    let first = banks(&cluster)[0].pay(dated_now(&payment)).await.unwrap();
    assert_eq!(cluster.client().pay(payment.clone()).await.unwrap(), first);
    forget(&cluster).await;
    cluster.kill([0]).start([0]).settle().await;
    assert_eq!(cluster.client().pay(payment).await.unwrap(), first);
}

#[tokio::test]
async fn the_operator_closes_its_own_hold_and_not_the_leg_that_it_repeated() {
    let cluster = at_level(5).await;
    let operator = cluster.client();
    for (verb, sender) in [("post", "own"), ("void", "operator")] {
        let id = Uuid::new_v4();
        let own = operator.pay(hold(1, 2, 5).with_id(id)).await.unwrap();
        let leg = hold(2, 3, 4).with_id(id);
        forget(&cluster).await;
        let other = banks(&cluster)[1].pay(leg.clone()).await.unwrap();
        assert_eq!(operator.pay(leg).await.unwrap(), other);
        let line = format!("{verb} {id} --sender {sender}");
        operate(&cluster, &line);
        run_as(&cluster, "operator", &line);
        let state = async |it| operator.hold(it).await.unwrap().unwrap().state;
        assert_ne!(state(own).await, HoldState::Open);
        assert_eq!(state(other).await, HoldState::Open);
    }
}

#[tokio::test]
async fn the_operator_returns_its_own_payment_and_not_the_leg_that_it_repeated() {
    let cluster = at_level(5).await;
    let operator = cluster.client();
    // There is no account 9.
    for payee in [2, 9] {
        let id = Uuid::new_v4();
        let own = operator.pay(pay(1, payee, 5).with_id(id)).await.ok();
        let leg = pay(2, 3, 4).with_id(id);
        let other = banks(&cluster)[1].pay(leg.clone()).await.unwrap();
        assert_eq!(operator.pay(leg).await.unwrap(), other);
        for sender in [Sender::Own, Sender::Operator] {
            let found = operator.returnable_by_id(sender, id).await;
            assert_eq!(found.ok().map(|it| it.original.position), own);
        }
        for flags in ["operator".to_owned(), format!("own --position {other}")] {
            run_as(
                &cluster,
                "operator",
                &format!("return {id} --sender {flags}"),
            );
        }
        assert!(operator.returns(other).await.unwrap().is_empty());
        if let Some(own) = own {
            assert_eq!(operator.returns(own).await.unwrap().len(), 1);
        }
    }
}

#[tokio::test]
async fn a_bank_finds_an_old_refusal_for_an_account_that_was_not_open() {
    let cluster = at_level(5).await;
    let payments = [pay(9, 2, 5).with_id(Uuid::new_v4()), pay(9, 2, 5)];
    let refused = cluster.client().submit(payments.to_vec()).await.unwrap();
    operate(&cluster, "account create 9 --bank 1 --currency GBP");
    forget(&cluster).await;
    let [payer, ..] = banks(&cluster);
    let told = payer.submit(payments.to_vec()).await.unwrap().outcomes;
    assert_eq!(told, [Outcome::AccountNotFound, Outcome::TooOld]);
    forget(&cluster).await;
    let mut are_found = Vec::new();
    for (payment, position) in payments.iter().zip(refused.first_position..) {
        are_found.push(own_uses(&payer, payment.id).await.contains(&position));
    }
    assert_eq!(are_found, [true, true]);
}

#[tokio::test]
async fn a_paid_leg_does_not_let_a_command_pay_a_forgotten_leg_again() {
    let cluster = at_level(5).await;
    choose_id_with_date(&cluster, None).await;
    let ids = [(); 4].map(|()| Uuid::new_v4());
    let (operators, banks_own) = ids.split_at(2);
    let leg = |debit, id| dated_now(&pay(debit, debit + 1, 5).with_id(id));
    for &id in operators {
        cluster.client().pay(leg(1, id)).await.unwrap();
    }
    for &id in banks_own {
        banks(&cluster)[0].pay(leg(1, id)).await.unwrap();
    }
    forget(&cluster).await;
    for id in ids {
        banks(&cluster)[1].pay(leg(2, id)).await.unwrap();
    }
    for sender in [None, Some(2)] {
        choose_id_with_date(&cluster, sender).await;
    }
    for id in ids {
        cluster.client().pay(leg(2, id)).await.unwrap();
    }
    forget(&cluster).await;

    for ids in [operators, banks_own] {
        for altered in [
            "pay --amount 6",
            "pay --amount 5 --reference x",
            "hold --amount 5",
        ] {
            let line = format!("{altered} --from 1 --to 2 --id {}", ids[0]);
            let ran = crate::members::operate(&cluster, &line);
            assert_eq!(ran.code, Some(6), "{line}: {ran:?}");
        }
        let line = format!("pay --from 1 --to 2 --amount 5 --id {}", ids[0]);
        operate(&cluster, &line);
        let file = format!("id,from,to,amount\n{},1,2,5\n", ids[1]);
        std::fs::write(cluster.root().join("leg.csv"), file).unwrap();
        operate(&cluster, "import leg.csv");
    }
    assert_eq!(balance(&cluster, 1).await, -20);
}

#[tokio::test]
async fn an_imported_post_gets_the_reference_of_another_senders_old_hold() {
    let cluster = at_level(5).await;
    let [payer, payee, _] = banks(&cluster);
    let plain = hold(1, 2, 5).with_reference("Invoice 88");
    let passed_on = hold(1, 2, 6)
        .with_reference("Invoice 89")
        .with_id(Uuid::new_v4());
    for held in [&plain, &passed_on] {
        payer.pay(held.clone()).await.unwrap();
    }
    payee.pay(pay(2, 3, 6).with_id(passed_on.id)).await.unwrap();
    forget(&cluster).await;

    for held in [plain, passed_on] {
        let (id, amount) = (held.id, held.amount);
        let file = format!("from,to,amount,kind,hold_id\n1,2,{amount},post,{id}\n");
        std::fs::write(cluster.root().join("post.csv"), file).unwrap();
        run_as(&cluster, "bank-2", &format!("import post.csv --name {id}")).assert_ok();

        let statement = payee.statement(held.credit, None, 1).await.unwrap();
        let post = statement.entries[0].transfer().unwrap();
        assert_eq!(post.kind.hold_id(), Some(id));
        assert_eq!(post.reference, held.reference);
    }
}

#[tokio::test]
async fn a_late_repeat_is_no_conflict_after_another_transfer_was_too_old() {
    let cluster = at_level(5).await;
    let [payer, ..] = banks(&cluster);
    let payment = pay(1, 2, 5);
    let paid_at = payer.pay(payment.clone()).await.unwrap();
    forget(&cluster).await;
    outcome(&payer, pay(1, 2, 6).with_id(payment.id)).await;

    assert_eq!(payer.pay(payment).await.unwrap(), paid_at);
}

/// Bug S411.
#[tokio::test]
async fn the_operators_receipt_of_its_own_old_id_is_not_that_of_a_banks_other_payment() {
    let cluster = at_level(5).await;
    choose_id_with_date(&cluster, None).await;
    let own = dated_now(&pay(1, 2, 5).with_id(Uuid::new_v4()));
    cluster.client().pay(own.clone()).await.unwrap();
    forget(&cluster).await;

    let other = dated_now(&pay(2, 3, 5).with_id(own.id));
    let only_repeated = dated_now(&pay(2, 3, 5).with_id(Uuid::new_v4()));
    for payment in [&other, &only_repeated] {
        banks(&cluster)[1].pay(payment.clone()).await.unwrap();
        outcome(&cluster.client(), payment.clone()).await;
    }
    let keys = operate(&cluster, "receipt keys --cluster-of-one");
    std::fs::write(cluster.root().join("keys"), keys).unwrap();
    let receipt = |id| {
        run_as(
            &cluster,
            "operator",
            &format!("receipt get {id} --keys keys"),
        )
    };
    for id in [own.id, only_repeated.id] {
        receipt(id).assert_fails(4, "--sender");
        operate(
            &cluster,
            &format!("receipt get {id} --sender 2 --keys keys"),
        );
    }
}

/// Bug S412.
#[tokio::test]
async fn the_operator_gets_no_receipt_of_a_banks_later_transfer() {
    let cluster = at_level(5).await;
    let id = Uuid::new_v4();
    let paid = pay(2, 3, 7).with_id(id);
    banks(&cluster)[1].pay(paid.clone()).await.unwrap();
    for duplicate in [paid, pay(1, 2, 8).with_id(id)] {
        outcome(&cluster.client(), duplicate).await;
    }
    forget(&cluster).await;
    outcome(&banks(&cluster)[0], pay(1, 999, 11).with_id(id)).await;

    let keys = operate(&cluster, "receipt keys --cluster-of-one");
    std::fs::write(cluster.root().join("keys"), keys).unwrap();
    let line = format!("receipt get {id} --keys keys");
    run_as(&cluster, "operator", &line).assert_fails(4, "--sender");
}
