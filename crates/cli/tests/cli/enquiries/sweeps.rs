//! Tests of transfers that move up to an amount, and of recovering money from a frozen account.

use std::process::Command;

use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::roles::{run_as, with_holders};

/// The amount that is asked for. Nothing may show it as moved.
const ASKED: &str = "987654";

#[tokio::test]
async fn everything_that_shows_a_sweep_has_what_it_moved_even_after_a_restart() {
    let mut cluster = with_holders(3).await;
    for line in [
        "account create 90 --bank 1 --currency GBP --overdraft-limit 9000",
        "account create 91 --bank 1 --currency GBP --overdraft-limit 9000000",
        "account create 92 --bank 2 --currency GBP",
        "pay --from 90 --to 91 --amount 4321",
    ] {
        run_as(&cluster, "operator", line).assert_ok();
    }
    let id = mendlog_client::new_transfer_id();
    let sweep = format!("pay --from 91 --to 92 --up-to {ASKED} --id {id}");
    let said = run_as(&cluster, "bank-1", &sweep).assert_ok();
    assert!(
        said.starts_with("paid 4321 (up to 987654) from 91"),
        "{said}"
    );
    run_as(&cluster, "bank-1", "pay --from 91 --to 92 --up-to all").assert_fails(3, "no overdraft");
    run_as(&cluster, "bank-1", "pay --from 90 --to 91 --amount 5").assert_ok();
    run_as(&cluster, "operator", "cycle close 1").assert_ok();

    cluster.kill(0..3).start(0..3).settle().await;
    let run = |holder, line: &str| run_as(&cluster, holder, line).assert_ok();
    let again: Value = serde_json::from_str(&run("bank-1", &format!("{sweep} --json"))).unwrap();
    assert_eq!(
        [&again["earlier"], &again["amount"], &again["moved"]],
        [&json!(true), &json!(4321), &json!(4321)]
    );
    std::fs::write(
        cluster.root().join("keys.txt"),
        run("operator", "receipt keys"),
    )
    .unwrap();
    run(
        "bank-1",
        &format!("receipt get {id} --keys keys.txt --output sweep.receipt"),
    );
    let proven = cluster
        .run("receipt verify sweep.receipt --keys keys.txt")
        .assert_ok();
    run("auditor", "export --to books --format csv");
    let exported = std::fs::read_to_string(cluster.root().join("books/cycle-1/entries.csv"));
    assert!(
        exported
            .unwrap()
            .replace('"', "")
            .contains(",4321,4321,true,")
    );
    let lines = [
        &format!("lookup {id}"),
        "log",
        "statement 92",
        "cycle show",
        "cycle export",
    ];
    for shown in lines
        .map(|line| run("bank-2", line))
        .into_iter()
        .chain([proven])
    {
        let rest = shown
            .replace(&format!("up to {ASKED}"), "")
            .replace(&id.to_string(), "");
        let mut numbers = rest.split(|it: char| !it.is_ascii_digit());
        assert!(
            numbers.clone().any(|it| it == "4321") && numbers.all(|it| it != ASKED),
            "{shown}"
        );
    }

    run_as(&cluster, "bank-2", &format!("return {id} --amount 4322")).assert_fails(3, "return");
    assert!(run("bank-2", &format!("return {id}")).starts_with("returned 4321"));
    cluster.assert_converges().await;
}

#[tokio::test]
async fn two_operators_return_what_is_left_of_a_payment_from_a_frozen_account() {
    let cluster = with_holders(1).await;
    let run = |holder, line: &str| run_as(&cluster, holder, line);
    let id = mendlog_client::new_transfer_id();
    for (holder, line) in [
        (
            "operator",
            "account create 91 --bank 1 --currency GBP --overdraft-limit 9000",
        ),
        ("operator", "account create 92 93 --bank 2 --currency GBP"),
        ("operator-alice", "approval require"),
        (
            "bank-1",
            &format!("pay --from 91 --to 92 --amount 500 --id {id}"),
        ),
        ("bank-2", "pay --from 92 --to 93 --amount 120"),
        ("operator-alice", "account freeze 92"),
    ] {
        run(holder, line).assert_ok();
    }
    let recover = format!("return {id} --up-to all --despite-freeze --reason FRAD");
    run("bank-2", &recover).assert_fails(3, "only the operator");
    let feed = run("bank-2", "log").assert_ok();
    assert!(
        feed.contains("only the operator may pass a freeze"),
        "{feed}"
    );
    run("operator-alice", &recover).assert_fails(3, "--propose");

    let proposal = run("operator-alice", &format!("{recover} --propose --json")).assert_ok();
    let position = serde_json::from_str::<Value>(&proposal).unwrap()["position"].clone();
    let shown = run("operator-bob", &format!("approval show {position}")).assert_ok();
    assert!(
        shown.contains("up to all, despite a freeze from 92 to 91"),
        "{shown}"
    );
    assert!(shown.contains("decided when it runs"), "{shown}");
    let own = run("operator-alice", &format!("approval grant {position}"));
    assert!(
        !own.assert_fails(1, "another name")
            .stderr
            .contains("--tls-ca")
    );
    let granted = run("operator-bob", &format!("approval grant {position}")).assert_ok();
    assert!(granted.contains("380"), "{granted}");

    let victim = cluster.client_as("certs/bank-1");
    let account = victim.account(mendlog_client::AccountId(91)).await.unwrap();
    assert_eq!(account.unwrap().balance, -120);
    run("bank-2", "pay --from 92 --to 93 --amount 1").assert_fails(3, "frozen");
}

#[tokio::test]
async fn a_sweep_is_sent_as_json_and_a_retry_of_its_request_gets_the_same_amount() {
    let cluster = Cluster::of(1).await;
    for line in [
        "account create 1 2 --bank 1 --currency GBP --overdraft-limit 900",
        "pay --from 2 --to 1 --amount 70",
    ] {
        cluster.run(line).assert_ok();
    }
    let url = format!(
        "http://{}/mendlog.v1.LedgerService/CreateTransfers",
        cluster.address(0)
    );
    let id = mendlog_client::new_transfer_id();
    let send = |number: u64, transfer: &Value| {
        let request = json!({"clientId": id, "requestNumber": number, "transfers": [transfer]});
        crate::curl::call(Command::new("curl"), &url, &request)
    };
    let mut sweep = json!({"id": id, "debitAccount": 1, "creditAccount": 2, "upTo": 500});

    let first = send(1, &sweep).unwrap();
    assert_eq!(first["moved"], json!(["70"]));
    cluster.run("pay --from 2 --to 1 --amount 9").assert_ok();
    assert_eq!(send(1, &sweep).unwrap(), first);
    assert_eq!(send(2, &sweep).unwrap()["repeats"][0]["firstMoved"], "70");

    sweep["amount"] = json!(500);
    assert_eq!(send(3, &sweep), Err("invalid_argument".into()));
}
