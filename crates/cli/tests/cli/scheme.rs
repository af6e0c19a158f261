//! Tests of controls, positions, settlement cycles and returns, through the command line and over
//! TLS.

use mendlog_base::{Position, Timestamp};
use mendlog_client::{AccountId, Operation, Outcome, Transfer, Uuid};
use mendlog_ledger as ledger;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Ran, eventually};

pub fn run_as(cluster: &Cluster, holder: &str, line: &str) -> Ran {
    cluster.run(&format!(
        "{line} --tls-ca certs/ca.pem --tls-cert certs/{holder}.pem --tls-key certs/{holder}.key"
    ))
}

fn json_as(cluster: &Cluster, holder: &str, line: &str) -> Value {
    serde_json::from_str(&run_as(cluster, holder, &format!("{line} --json")).assert_ok()).unwrap()
}

#[tokio::test]
async fn caps_returns_and_cycles_outlast_a_restart_and_each_bank_sees_only_its_own() {
    let mut cluster = Cluster::secure(3).await;
    run_as(&cluster, "operator", "cycle close").assert_fails(2, "<CYCLE>");
    run_as(&cluster, "operator", "cycle close 1").assert_ok();
    run_as(
        &cluster,
        "operator",
        "bank cap 1 --currency GBP --amount 100",
    )
    .assert_ok();
    let paid = json_as(&cluster, "bank-1", "pay --from 1 --to 2 --amount 70");
    let id = paid["id"].as_str().unwrap();
    run_as(
        &cluster,
        "bank-1",
        "hold --from 1 --to 2 --amount 30 --timeout 1h",
    )
    .assert_ok();
    let once = format!(
        "return {id} --amount 20 --reason AC04 --id {}",
        Uuid::new_v4()
    );
    run_as(&cluster, "bank-2", &once).assert_ok();

    cluster.kill(cluster.all()).start(0..3).settle().await;
    assert!(
        run_as(&cluster, "bank-2", &once)
            .assert_ok()
            .starts_with("already returned 20")
    );
    run_as(&cluster, "bank-2", &format!("return {id} --amount 51"))
        .assert_fails(3, "more than the payment");
    run_as(
        &cluster,
        "bank-3",
        &format!("return --position {}", paid["position"]),
    )
    .assert_fails(4, "no payment");
    run_as(&cluster, "bank-1", "pay --from 1 --to 2 --amount 21").assert_fails(3, "net debit cap");
    let position = &json_as(&cluster, "bank-1", "bank show")["banks"][0]["positions"][0];
    assert_eq!([&position["net"], &position["held"]], [-50, 30]);

    let closed = json_as(&cluster, "operator", "cycle close 2");
    assert_eq!(json_as(&cluster, "operator", "cycle close 2"), closed);
    assert_eq!(
        [&closed["totals"][0]["net"], &closed["totals"][1]["net"]],
        [-50, 50]
    );
    assert_eq!(
        json_as(&cluster, "bank-2", "cycle show")["totals"],
        json!([closed["totals"][1]])
    );
    run_as(&cluster, "bank-2", "cycle show 3").assert_fails(4, "has not been closed");
    run_as(&cluster, "bank-2", "cycle close 3").assert_fails(1, "only the operator");

    // The payee sees that a payment was refused, but not that its sender is at its cap.
    let mut feed = cluster.client_as("certs/bank-2").read_log(0);
    let mut entries = Vec::new();
    while let Some(page) = feed.next().await.unwrap() {
        entries.extend(page);
    }
    assert_eq!(
        entries.last().unwrap().outcome,
        Some(Outcome::CounterpartyUnavailable)
    );
    assert!(
        entries
            .iter()
            .filter_map(|it| it.transfer())
            .any(|it| it.reason == "AC04")
    );
    cluster.assert_converges().await;
}

#[tokio::test]
async fn the_operator_freezes_closes_and_suspends_and_a_bank_opens_accounts_up_to_its_quota() {
    let cluster = Cluster::secure(1).await;
    let operator = |line| run_as(&cluster, "operator", line);
    let bank = |line| run_as(&cluster, "bank-1", line);
    operator("limits set --bank 1 --own-accounts 1").assert_ok();
    bank("account create 11 --bank 1 --currency GBP").assert_fails(3, "in its range");
    operator("bank range 1 --first 10 --last 19").assert_ok();
    operator("bank range 2 --first 19 --last 29").assert_fails(3, "overlaps");
    assert!(
        bank("bank show")
            .assert_ok()
            .contains("bank 1 may open accounts 10 to 19")
    );
    bank("account create 11 --bank 1 --currency GBP --overdraft-limit 1")
        .assert_fails(3, "no overdraft");
    bank("account create 11 --bank 1 --currency GBP").assert_ok();
    bank("account create 12 --bank 1 --currency GBP").assert_fails(3, "quota");

    operator("account set-limit 11 --overdraft-limit 5").assert_ok();
    operator("account freeze 11 --debits").assert_ok();
    assert!(
        bank("account show 11")
            .assert_ok()
            .contains("frozen for debits")
    );
    bank("pay --from 11 --to 2 --amount 5").assert_fails(3, "frozen");
    operator("account unfreeze 11").assert_ok();
    bank("hold --from 11 --to 2 --amount 5 --timeout 1h").assert_ok();
    operator("account close 11").assert_fails(3, "open hold");

    operator("bank release 1").assert_ok();
    bank("pay --from 1 --to 2 --amount 1").assert_fails(3, "suspended");
    let payment = Transfer::new(AccountId(2), AccountId(1), 1);
    let answer = cluster
        .client_as("certs/bank-2")
        .submit(vec![payment])
        .await
        .unwrap();
    assert_eq!(answer.outcomes, [Outcome::CounterpartyUnavailable]);
    eventually(async || {
        let ran = operator("bank resume 1");
        (ran.code == Some(0))
            .then_some(())
            .ok_or(format!("{ran:?}"))
    })
    .await;
    operator("account close 11").assert_ok();
    bank("pay --from 1 --to 11 --amount 1").assert_fails(3, "closed");
}

#[tokio::test]
async fn a_control_records_its_certificate_and_a_retry_with_another_gets_the_first_answer() {
    let cluster = Cluster::secure(1).await;
    let request =
        json!({"clientId": Uuid::new_v4(), "requestNumber": 1, "controls": [{"closeCycle": {}}]});
    let send = || {
        cluster
            .curl("certs/operator", "LedgerService/ApplyControls", &request)
            .unwrap()
    };
    let serial = || {
        let pem = std::fs::read(cluster.root().join("certs/operator.pem")).unwrap();
        let (_, pem) = x509_parser::pem::parse_x509_pem(&pem).unwrap();
        format!("{:X}", pem.parse_x509().unwrap().serial)
    };
    let first = send();
    let old_serial = serial();
    for file in ["certs/operator.pem", "certs/operator.key"] {
        std::fs::remove_file(cluster.root().join(file)).unwrap();
    }
    cluster.certs("--dir certs --issue operator");
    assert_eq!(send(), first);
    run_as(&cluster, "operator", "account freeze 1").assert_ok();

    let mut feed = cluster.client_as("certs/operator").read_log(1); // After the entry that lists the machines.
    let mut serials = Vec::new();
    while let Some(page) = feed.next().await.unwrap() {
        let controls = page
            .into_iter()
            .filter(|it| matches!(it.operation, Some(Operation::Control(_))));
        serials.extend(controls.map(|entry| entry.certificate_serial));
    }
    assert_ne!(old_serial, serial());
    assert_eq!(serials, [old_serial, serial()]);
}

/// A forged return would count toward the total of the payment that it names, and so keep the real
/// payee from returning that payment.
#[tokio::test]
async fn a_bank_that_knows_the_operators_first_request_cannot_forge_a_return() {
    let cluster = Cluster::secure(3).await;
    let (forger, payee) = ("certs/bank-1", "certs/bank-3");
    let (forger, payee) = (cluster.client_as(forger), cluster.client_as(payee));
    let operator = cluster.client();
    let payment = Transfer::new(AccountId(2), AccountId(3), 500);
    let position = operator.pay(payment).await.unwrap();
    let genuine = payee.returnable(position).await.unwrap();

    let entries = operator.read_log(0).next().await.unwrap().unwrap();
    let claimed = ledger::Original {
        id: ledger::TransferId(genuine.original.id.as_u128()),
        position: Position(position),
        time: Timestamp(genuine.original.time),
        amount: 500,
        mac: 0,
    };
    // The primary's own requests may come before the operator's first.
    for entry in entries.iter().take_while(|it| it.position <= position) {
        let request = ledger::RequestId {
            caller: ledger::Caller::Operator,
            client: ledger::ClientId(entry.client_id.as_u128()),
            number: entry.request_number,
        };
        let guessed_key = ledger::MacKey::derive(request, Timestamp(entry.time), None);
        let mut forged = genuine;
        forged.debit = AccountId(1);
        forged.original.seal =
            guessed_key.mac(&claimed, ledger::AccountId(2), ledger::AccountId(1), 0);

        let receipts = forger.submit(vec![forged.pay_back(500)]).await.unwrap();
        assert_eq!(
            receipts.iter().next().unwrap().outcome,
            Outcome::OriginalNotFound
        );
    }
    payee.pay(genuine.pay_back(500)).await.unwrap();
    for replica in cluster.all() {
        let returned = cluster.client_of(replica).returnable(position).await;
        assert_eq!(returned.unwrap().remaining, 0);
    }
}
