//! What a bank with only `curl` learns of its repeats and its feed, from one call each.

use std::process::Command;
use std::time::SystemTime;

use mendlog_client::{Uuid, new_transfer_id};
use serde_json::{Value, json};

use crate::after_restore::{archiving, restore};
use crate::cluster::Cluster;
use crate::curl;
use crate::id_window::{forget, with_short_window_and_banks};

fn transfer(id: Uuid, debit: u64, credit: u64, amount: u64) -> Value {
    json!({"id": id, "debitAccount": debit, "creditAccount": credit, "amount": amount})
}

/// A request from a process that has just started.
fn request(transfers: &[Value]) -> Value {
    json!({"clientId": Uuid::new_v4(), "requestNumber": 1, "transfers": transfers})
}

fn send(cluster: &Cluster, holder: &str, transfers: &[Value]) -> Value {
    let call = "LedgerService/CreateTransfers";
    cluster.curl(holder, call, &request(transfers)).unwrap()
}

/// Makes a call as unframed JSON, without TLS.
pub fn plain(cluster: &Cluster, method: &str, request: &Value) -> Value {
    let address = cluster.address(0);
    let mut curl = Command::new("curl");
    curl.args(["--header", "content-type: application/json"])
        .args(["--data-binary", "@-"])
        .arg(format!("{address}/mendlog.v1.LedgerService/{method}"));
    let (_, body) = curl::fetch(&mut curl, request.to_string().as_bytes()).unwrap();
    serde_json::from_slice(&body).unwrap()
}

fn number(text: &Value) -> u64 {
    text.as_str().unwrap().parse().unwrap()
}

#[tokio::test]
async fn one_json_call_says_what_became_of_each_repeat_and_tells_other_banks_nothing() {
    let cluster = Cluster::secure(3).await;
    let [paid, refused, altered] = [(); 3].map(|()| new_transfer_id());
    let mut transfers = vec![
        transfer(paid, 1, 2, 5),
        transfer(refused, 1, 2, 1 << 41),
        transfer(altered, 1, 2, 7),
    ];
    let first = send(&cluster, "certs/bank-1", &transfers);
    assert_eq!(first["repeats"], Value::Null);
    let at = |index: u64| (number(&first["firstPosition"]) + index).to_string();

    transfers[2]["attachment"] = json!("AA==");
    transfers.push(transfer(new_transfer_id(), 1, 2, 9));
    let due = json!([
        {"kind": "REPEAT_KIND_SAME", "firstOutcome": "OUTCOME_ACCEPTED", "firstPosition": at(0)},
        {"index": 1, "kind": "REPEAT_KIND_SAME", "firstOutcome": "OUTCOME_INSUFFICIENT_FUNDS", "firstPosition": at(1)},
        {"index": 2, "kind": "REPEAT_KIND_CONFLICT", "firstOutcome": "OUTCOME_ACCEPTED", "firstPosition": at(2)},
    ]);
    let check = |holder| {
        let request = json!({"transfers": transfers});
        let answer = cluster.curl(holder, "LedgerService/CheckTransfers", &request);
        answer.unwrap()["repeats"].take()
    };
    assert_eq!(check("certs/bank-1"), due);
    assert_eq!(check("certs/bank-2"), Value::Null);

    let again = send(&cluster, "certs/bank-1", &transfers);
    assert_eq!(again["repeats"], due);
    assert_eq!(again["outcomes"][0], "OUTCOME_DUPLICATE_ID");
    assert_eq!(again["outcomes"][3], "OUTCOME_ACCEPTED");
    let streamed = request(&transfers[..3]);
    let streamed = cluster.curl("certs/bank-1", "LedgerService/StreamTransfers", &streamed);
    assert_eq!(streamed.unwrap()["repeats"], due);

    // The payee's repeat is of its own refusal, and not of the payer's.
    send(&cluster, "certs/bank-2", &transfers[1..2]);
    let payee = send(&cluster, "certs/bank-2", &transfers[1..2]);
    assert_eq!(payee["repeats"][0]["firstOutcome"], "OUTCOME_NOT_PERMITTED");
}

#[tokio::test]
async fn a_feed_is_read_in_pages_of_plain_json_and_resumed_after_a_restore() {
    let mut cluster = archiving().await;
    let pay = |cluster: &Cluster, amount| {
        let transfers = [transfer(new_transfer_id(), 1, 2, amount)];
        number(&plain(cluster, "StreamTransfers", &request(&transfers))["firstPosition"])
    };
    let kept = pay(&cluster, 1);
    let lost = pay(&cluster, 2);

    for method in ["GetLogPage", "ReadLog"] {
        let page = json!({"afterPosition": kept - 1, "limit": 1, "bank": 1});
        let page = plain(&cluster, method, &page);
        assert_eq!(page["entries"][0]["transfer"]["amount"], "1");
        assert!((kept..lost).contains(&number(&page["throughPosition"])));
    }
    let end = cluster.replica(0).status().await.unwrap().commit_position;
    for (bank, follow) in [(0, false), (0, true), (1, false), (1, true)] {
        let page = json!({"afterPosition": end, "bank": bank, "follow": follow});
        let page = plain(&cluster, "GetLogPage", &page);
        assert!(number(&page["throughPosition"]) >= end, "{page}");
    }

    restore(&mut cluster, &format!("--to-position {kept}")).await;
    let stale = plain(&cluster, "GetLogPage", &json!({"afterPosition": lost}));
    assert_eq!(stale["code"], "failed_precondition");
    let present = plain(&cluster, "GetIncarnation", &json!({"incarnation": 0}));
    assert_eq!(number(&present["lastKeptPosition"]), kept);
    let resumed = plain(&cluster, "GetLogPage", &json!({"afterPosition": kept}));
    assert_eq!(resumed["incarnation"], present["incarnation"]);
    let unknown = plain(&cluster, "GetIncarnation", &json!({"incarnation": 5}));
    assert_eq!(unknown["lastKeptPosition"], Value::Null);
}

/// A transfer that is named by a random ID and the present time.
fn named(debit: u64, credit: u64) -> Value {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos();
    let mut named = transfer(Uuid::new_v4(), debit, credit, 5);
    named["createdAt"] = json!(now.to_string());
    named["namedByDate"] = json!(true);
    named
}

/// Asserts that `call` tells `holder` of the payment that got the answer `first`.
#[track_caller]
fn assert_told(cluster: &Cluster, holder: &str, call: &str, transfer: &Value, first: &Value) {
    let body = match call {
        "CheckTransfers" => json!({"transfers": [transfer]}),
        _ => request(std::slice::from_ref(transfer)),
    };
    let (holder, call) = (format!("certs/{holder}"), format!("LedgerService/{call}"));
    let answer = cluster.curl(&holder, &call, &body).unwrap();
    let at = &first["firstPosition"];
    let due = json!([{"kind": "REPEAT_KIND_SAME", "firstOutcome": "OUTCOME_ACCEPTED", "firstPosition": at}]);
    assert_eq!(answer["repeats"], due, "{call}");
}

#[tokio::test]
async fn the_operators_check_finds_a_banks_payment_that_is_named_by_its_date() {
    let cluster = with_short_window_and_banks().await;
    let paid = [named(1, 2)];
    let first = send(&cluster, "certs/bank-1", &paid);
    assert_told(&cluster, "operator", "CheckTransfers", &paid[0], &first);
    forget(&cluster).await;
    assert_told(&cluster, "operator", "CheckTransfers", &paid[0], &first);
}

#[tokio::test]
async fn the_other_leg_of_a_payment_does_not_hide_the_operators_own() {
    let cluster = with_short_window_and_banks().await;
    let legs = [named(1, 2), transfer(new_transfer_id(), 1, 2, 5)];
    let firsts = legs.clone().map(|leg| {
        let mut onward = [leg.clone()];
        onward[0]["debitAccount"] = json!(2);
        onward[0]["creditAccount"] = json!(3);
        let first = send(&cluster, "certs/operator", &[leg]);
        for holder in ["certs/bank-2", "certs/operator"] {
            send(&cluster, holder, &onward);
        }
        first
    });
    forget(&cluster).await;
    for (leg, first) in legs.iter().zip(&firsts) {
        for _ in 0..2 {
            assert_told(&cluster, "operator", "CreateTransfers", leg, first);
        }
    }
}

#[tokio::test]
async fn a_retry_whose_date_was_rounded_is_told_of_its_payment_at_any_age() {
    let cluster = with_short_window_and_banks().await;
    let paid = [named(1, 2)];
    let first = send(&cluster, "certs/bank-1", &paid);
    let mut retry = paid[0].clone();
    retry["createdAt"] = json!((number(&retry["createdAt"]) - 1).to_string());
    assert_told(&cluster, "bank-1", "CreateTransfers", &retry, &first);
    forget(&cluster).await;
    for call in ["CheckTransfers", "CreateTransfers", "CreateTransfers"] {
        assert_told(&cluster, "bank-1", call, &retry, &first);
    }
}
