//! Attachments, notes and long references, through the command and JSON. The clients' shared cases
//! cover the libraries.

use std::process::Command;

use mendlog_client::{AccountId, Transfer, new_transfer_id};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::curl;
use crate::roles::run_as;

#[tokio::test]
async fn the_command_sends_a_file_that_only_the_two_banks_get_back() {
    let cluster = Cluster::secure(1).await;
    let message = "<Document>\u{0}é</Document>\r\n".repeat(200)[..4082].to_owned();
    for (name, text) in [
        ("message", &message[..]),
        ("long", &"x".repeat(4097)),
        ("empty", ""),
    ] {
        std::fs::write(cluster.root().join(name), text).unwrap();
    }
    let reference = "£".repeat(35);
    for verb in ["pay --amount 5", "note"] {
        let id = new_transfer_id();
        let line = format!("{verb} --from 1 --to 2 --id {id} --reference {reference}");
        let send = |rest| run_as(&cluster, "bank-1", &format!("{line}{rest}"));
        send(" --attachment long").assert_fails(2, "more than 4096 bytes");
        send(" --attachment empty").assert_fails(2, "is empty");
        send(" --attachment absent").assert_fails(2, "cannot be read");
        send("£").assert_fails(2, "35 characters");
        send(" --attachment message").assert_ok();
        assert!(
            send(" --attachment message")
                .assert_ok()
                .starts_with("already")
        );
        send("").assert_fails(6, "a different transfer");

        let fetch = |holder| run_as(&cluster, holder, &format!("lookup {id} --attachment"));
        assert_eq!(fetch("bank-2").assert_ok(), message);
        fetch("bank-3").assert_fails(4, &id.to_string());
        let card = run_as(&cluster, "bank-2", &format!("lookup {id}")).assert_ok();
        assert!(
            card.contains("4082 bytes") && card.contains(&reference),
            "{card}"
        );
    }
    let statement = run_as(&cluster, "bank-2", "statement 2").assert_ok();
    assert_eq!(statement.matches(&reference).count(), 1, "{statement}");
}

#[tokio::test]
async fn json_carries_the_longest_attachment_and_an_answer_says_which_it_leaves_out() {
    let cluster = Cluster::of(1).await;
    for id in 1..=2 {
        cluster
            .run(&format!(
                "account create {id} --bank {id} --currency GBP --overdraft-limit 1000"
            ))
            .assert_ok();
    }
    let call = |method: &str, request: Value| {
        let url = format!(
            "http://{}/mendlog.v1.LedgerService/{method}",
            cluster.address(0)
        );
        curl::call(Command::new("curl"), &url, &request)
    };
    let id = new_transfer_id();
    let send = |attachment: &str, amount: u64| {
        let note = json!({"id": id, "kind": "TRANSFER_KIND_NOTE", "debitAccount": 1, "creditAccount": 2,
            "amount": amount, "attachment": attachment});
        call(
            "CreateTransfers",
            json!({"clientId": id, "requestNumber": 1, "transfers": [note]}),
        )
    };
    let [longest, other, too_long] = ["/w==", "AA==", "//8="].map(|end| "////".repeat(1365) + end);

    for (attachment, amount) in [(&too_long[..], 0), ("<xml/>", 0), (&longest, 1)] {
        assert_eq!(send(attachment, amount).unwrap_err(), "invalid_argument");
    }
    let answer = send(&longest, 0).unwrap();
    assert_eq!(answer["outcomes"], json!(["OUTCOME_ACCEPTED"]));
    assert_eq!(send(&longest, 0).unwrap(), answer);
    assert_eq!(send(&other, 0).unwrap_err(), "already_exists");

    let found = call("GetTransfers", json!({"ids": vec![id; 257]})).unwrap();
    assert_eq!(found["entries"][255]["note"]["attachment"], longest);
    assert_eq!(found["entries"][256]["note"]["attachment"], Value::Null);
    assert_eq!(found["entries"][256]["omittedAttachment"], 4096);

    let payment = |_| Transfer::new(AccountId(1), AccountId(2), 1).with_attachment([7; 4096]);
    let client = cluster.client();
    client
        .submit((0..257).map(payment).collect())
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
    let page = client
        .statement(AccountId(2), None, 1000)
        .await
        .unwrap()
        .entries;
    assert_eq!(page[255].transfer().unwrap().attachment, [7; 4096]);
    assert_eq!(
        (page.len(), page[256].omitted_attachment),
        (257, Some(4096))
    );
}

#[tokio::test]
async fn the_list_of_a_payments_returns_has_their_attachments() {
    let cluster = Cluster::secure(1).await;
    std::fs::write(cluster.root().join("message"), "x".repeat(61)).unwrap();
    let id = new_transfer_id();
    let pay = format!("pay --from 1 --to 2 --amount 5 --id {id}");
    run_as(&cluster, "bank-1", &pay).assert_ok();
    let give_back = format!("return {id} --amount 2 --reason AC04 --attachment message");
    run_as(&cluster, "bank-2", &give_back).assert_ok();

    let shown = run_as(&cluster, "bank-1", &format!("lookup {id} --returns")).assert_ok();
    assert!(shown.contains("61 bytes"), "{shown}");
}
