//! What a bank with only `curl` learns of its repeats and its feed, from one call each.

use std::process::Command;

use mendlog_client::{Uuid, new_transfer_id};
use serde_json::{Value, json};

use crate::after_restore::{archiving, restore};
use crate::cluster::Cluster;
use crate::curl;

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
