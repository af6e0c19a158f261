//! Tests that a hostile bank cannot use or learn another bank's transfer IDs, balances or request
//! numbers, on a real cluster.
//!
//! Bank N owns account N. Bank 1 pays bank 2, and bank 3 is hostile.

mod archive_down;
mod histories;
mod later_holds;
mod level_6;
pub mod once;
mod relayed;
mod shared;

use std::time::Duration;

use mendlog_client::{
    Account, AccountId, Client, Entry, Error, Outcome, ReceiptQuery, Sender, Transfer, Uuid,
};

use crate::cluster::{Cluster, Ran};
use crate::load::pay_all;
use crate::scheme::run_as;

fn banks(cluster: &Cluster) -> [Client; 3] {
    [1, 2, 3].map(|bank| cluster.client_as(&format!("certs/bank-{bank}")))
}

fn pay(debit: u64, credit: u64, amount: u64) -> Transfer {
    Transfer::new(AccountId(debit), AccountId(credit), amount)
}

fn hold(debit: u64, credit: u64, amount: u64) -> Transfer {
    Transfer::hold(
        AccountId(debit),
        AccountId(credit),
        amount,
        Duration::from_secs(600),
    )
}

async fn outcome(client: &Client, transfer: Transfer) -> Outcome {
    client.submit(vec![transfer]).await.unwrap().outcomes[0]
}

/// The sender and amount of each entry.
fn summary(entries: Vec<Entry>) -> Vec<(Option<u32>, u64)> {
    entries
        .iter()
        .map(|entry| (entry.sender_bank, entry.transfer().unwrap().amount))
        .collect()
}

#[tokio::test]
async fn a_bank_can_neither_spoil_nor_detect_nor_shadow_another_banks_id() {
    let cluster = Cluster::secure(1).await;
    let [payer, payee, hostile] = banks(&cluster);
    let [refused_first, paid_first, used_first] = [(); 3].map(|()| Uuid::new_v4());

    assert_eq!(
        outcome(&hostile, pay(1, 2, 1).with_id(refused_first)).await,
        Outcome::NotPermitted
    );
    assert_eq!(
        outcome(&hostile, pay(3, 2, 1).with_id(paid_first)).await,
        Outcome::Accepted
    );
    for id in [refused_first, paid_first, used_first] {
        assert_eq!(
            outcome(&payer, pay(1, 2, 70).with_id(id)).await,
            Outcome::Accepted
        );
        assert_eq!(
            summary(payer.transfers(&[id]).await.unwrap()),
            [(Some(1), 70)]
        );
    }
    assert_eq!(hostile.transfers(&[used_first]).await.unwrap(), []);
    assert_eq!(
        outcome(&hostile, pay(3, 1, 1).with_id(used_first)).await,
        Outcome::Accepted
    );

    assert_eq!(
        summary(payee.transfers(&[refused_first]).await.unwrap()),
        [(Some(1), 70)]
    );
    assert_eq!(
        summary(payee.transfers(&[paid_first]).await.unwrap()),
        [(Some(3), 1), (Some(1), 70)]
    );
    assert!(matches!(
        payee.transfer(paid_first).await,
        Err(Error::Invalid(_))
    ));
    assert_eq!(
        summary(
            payee
                .transfers_from(Sender::Bank(1), &[paid_first])
                .await
                .unwrap()
        ),
        [(Some(1), 70)]
    );
    assert_eq!(
        payee
            .transfers_from(Sender::Own, &[paid_first])
            .await
            .unwrap(),
        []
    );
    assert_eq!(
        hostile
            .transfers_from(Sender::Bank(1), &[paid_first, used_first])
            .await
            .unwrap(),
        []
    );
}

#[tokio::test]
async fn a_receipt_that_is_asked_for_by_id_is_of_the_named_senders_transfer() {
    let cluster = Cluster::secure(1).await;
    let [payer, payee, _] = banks(&cluster);
    let id = Uuid::new_v4();
    let sent = [
        (Sender::Operator, cluster.client(), pay(3, 2, 10)),
        (Sender::Bank(1), payer, pay(1, 2, 20)),
        (Sender::Own, payee.clone(), pay(2, 1, 5)),
    ];
    let mut positions = Vec::new();
    for (sender, client, transfer) in sent {
        positions.push((sender, client.pay(transfer.with_id(id)).await.unwrap()));
    }

    let leaf = async |query| {
        let text = payee.signed_receipt(&query).await.unwrap();
        text.parse::<mendlog_receipt::Receipt>().unwrap().leaf
    };
    for (sender, position) in positions {
        assert_eq!(
            leaf(ReceiptQuery::transfer(sender, id)).await,
            leaf(ReceiptQuery::position(position)).await,
            "{sender:?}"
        );
    }
}

#[tokio::test]
async fn the_commands_close_another_senders_hold_and_never_guess_between_two() {
    let cluster = Cluster::secure(1).await;
    let [payer, _, hostile] = banks(&cluster);
    let run_as = |holder: &str, line: String| {
        let files = format!(
            "--tls-ca certs/ca.pem --tls-cert certs/{holder}.pem --tls-key certs/{holder}.key"
        );
        Ran::of(
            cluster
                .command()
                .args(line.split(' '))
                .args(files.split(' ')),
        )
    };
    let [plain, contested] = [hold(1, 2, 70), hold(1, 2, 80)];
    hostile
        .pay(hold(3, 2, 1).with_id(contested.id))
        .await
        .unwrap();
    pay_all(&payer, vec![plain.clone(), contested.clone()]).await;

    assert!(
        run_as("bank-2", format!("post {}", plain.id))
            .assert_ok()
            .contains("posted 70")
    );
    for holder in ["bank-2", "operator"] {
        run_as(holder, format!("post {}", contested.id)).assert_fails(2, "--sender");
        let shown = run_as(holder, format!("lookup {}", contested.id)).assert_ok();
        assert!(
            shown.contains("bank 1") && shown.contains("bank 3"),
            "{shown}"
        );
    }
    assert!(
        run_as("bank-2", format!("post {} --sender 1", contested.id))
            .assert_ok()
            .contains("posted 80")
    );
    assert!(
        run_as("operator", format!("void {} --sender 3", contested.id))
            .assert_ok()
            .contains("released 1")
    );
}

#[tokio::test]
async fn a_hold_reference_finds_only_a_hold_between_the_accounts_that_it_names() {
    let cluster = Cluster::secure(1).await;
    let [payer, payee, hostile] = banks(&cluster);
    let held = hold(1, 2, 70);
    payer.pay(held.clone()).await.unwrap();

    for (debit, credit) in [(1, 3), (3, 1), (3, 2)] {
        let guess = hold(debit, credit, 70).with_id(held.id).void();
        assert_eq!(outcome(&hostile, guess).await, Outcome::HoldNotOpen);
    }
    let decoy = hold(3, 2, 1).with_id(held.id);
    hostile.pay(decoy.clone()).await.unwrap();
    payee.pay(held.post(70)).await.unwrap();
    payee.pay(decoy.void()).await.unwrap();
}

#[tokio::test]
async fn overflow_tells_a_bank_nothing_about_the_payees_balance() {
    const MAX: u64 = i64::MAX as u64;
    let cluster = Cluster::secure(1).await;
    let [_, _, hostile] = banks(&cluster);
    let account = |id, bank| Account::new(AccountId(id), bank, "GBP").with_overdraft_limit(MAX);
    let operator = cluster.client_as("certs/operator");
    let accounts = vec![account(10, 1), account(20, 2), account(30, 3)];
    operator
        .create_accounts(accounts)
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
    operator.pay(pay(10, 20, 1000)).await.unwrap();

    // The hostile bank probes a balance with a chain whose second transfer always fails, so that
    // the probe moves no money.
    let probe = async |client: &Client, amount| {
        client
            .submit(vec![pay(30, 20, amount).linked(), pay(30, 99, 1)])
            .await
            .unwrap()
            .outcomes
    };
    assert_eq!(
        probe(&hostile, MAX - 1000).await,
        probe(&hostile, MAX - 999).await
    );
    assert_eq!(probe(&operator, MAX - 1000).await[0], Outcome::ChainFailed);
    assert_eq!(probe(&operator, MAX - 999).await[0], Outcome::Overflow);
}

#[tokio::test]
async fn only_the_sender_and_the_operator_see_a_client_id_and_request_number() {
    let cluster = Cluster::secure(1).await;
    let [payer, payee, _] = banks(&cluster);
    let operator = cluster.client_as("certs/operator");
    let payment = pay(1, 2, 70);
    let position = payer.pay(payment.clone()).await.unwrap();

    for (reader, account, sees_name) in
        [(&payer, 1, true), (&operator, 2, true), (&payee, 2, false)]
    {
        let mut entries = reader.transfers(&[payment.id]).await.unwrap();
        entries.extend(
            reader
                .statement(AccountId(account), None, 1)
                .await
                .unwrap()
                .entries,
        );
        entries.push(
            reader
                .read_log(position - 1)
                .next()
                .await
                .unwrap()
                .unwrap()
                .remove(0),
        );
        assert_eq!(entries.len(), 3);
        for entry in entries {
            assert_eq!((entry.position, entry.sender_bank), (position, Some(1)));
            assert_eq!(
                (!entry.client_id.is_nil(), entry.request_number != 0),
                (sees_name, sees_name)
            );
        }
    }
}

#[tokio::test]
async fn an_intermediary_is_asked_whether_it_means_the_incoming_or_the_outgoing_transfer() {
    let cluster = Cluster::secure(1).await;
    let [payer, intermediary, _] = banks(&cluster);
    let [held, paid] = [(); 2].map(|()| Uuid::new_v4());
    let incoming = vec![hold(1, 2, 500).with_id(held), pay(1, 2, 50).with_id(paid)];
    let outgoing = vec![hold(2, 3, 490).with_id(held), pay(2, 3, 49).with_id(paid)];
    pay_all(&payer, incoming).await;
    pay_all(&intermediary, outgoing).await;

    let run = |line: &str| run_as(&cluster, "bank-2", line);
    for line in [
        format!("post {held}"),
        format!("void {held}"),
        format!("return {paid}"),
    ] {
        run(&line)
            .assert_fails(2, "--sender 1 for")
            .assert_fails(2, "--sender 2 for");
    }
    let said = run(&format!("post {held} --sender 1")).assert_ok();
    assert!(said.contains("posted 500 from 1 to 2"), "{said}");
    run(&format!("post {held}")).assert_fails(2, "--sender");
    let said = run(&format!("post {held} --sender own")).assert_ok();
    assert!(said.contains("posted 490 from 2 to 3"), "{said}");
}

#[tokio::test]
async fn a_payee_that_uses_the_payers_id_as_its_own_can_run_the_command_again() {
    let cluster = Cluster::secure(1).await;
    let [payer, _, _] = banks(&cluster);
    let sent = [hold(1, 2, 500), hold(1, 2, 500), pay(1, 2, 500)];
    pay_all(&payer, sent.to_vec()).await;
    for (verb, transfer) in ["post", "void", "return"].into_iter().zip(sent) {
        let line = format!("{verb} {0} --id {0}", transfer.id);
        run_as(&cluster, "bank-2", &line).assert_ok();
        let said = run_as(&cluster, "bank-2", &line).assert_ok();
        assert!(said.starts_with("already"), "{said}");
        run_as(&cluster, "bank-2", &format!("{line} --sender 3")).assert_fails(6, "already used");
    }
}
