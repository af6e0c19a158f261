//! The holders that have less than total power: what each may call, and how each is denied.

use std::process::Command;

use mendlog_client::{AccountId, Error, Transfer};
use serde_json::json;

use crate::cluster::{Cluster, Ran, eventually};
use crate::curl;
use crate::denials::{operate, wait_for_denial};

/// A cluster like [`Cluster::secure`], with a certificate for each kind of holder.
pub async fn with_holders(replicas: usize) -> Cluster {
    let cluster = Cluster::secure(replicas).await;
    cluster.certs("--dir certs --issue operator-alice,operator-bob,auditor,monitor-1,bank-1-readonly,bank-2-readonly");
    cluster
}

/// Runs a command with a holder's certificate.
pub fn run_as(cluster: &Cluster, holder: &str, line: &str) -> Ran {
    cluster.run(&format!(
        "{line} --tls-ca certs/ca.pem --tls-cert certs/{holder}.pem --tls-key certs/{holder}.key"
    ))
}

fn curl_as(cluster: &Cluster, holder: &str) -> Command {
    let [ca, cert, key] = cluster.files_of(&format!("certs/{holder}"));
    let mut curl = Command::new("curl");
    curl.arg("--cacert")
        .arg(ca)
        .arg("--cert")
        .arg(cert)
        .arg("--key")
        .arg(key);
    curl
}

#[tokio::test]
async fn each_holder_may_make_exactly_its_own_calls() {
    let cluster = with_holders(1).await;
    let reads = "GetAccounts GetTransfers GetHolds ListOpenHolds ListAccounts GetLogPosition GetStatement \
        GetLimits GetPositions GetCycle GetReturnable ReadLog GetReceipt GetConsistency";
    let everyone = [
        "operator-alice",
        "auditor",
        "monitor-1",
        "bank-1",
        "bank-1-readonly",
    ];
    let [operator, auditor, monitor, bank, reader] = everyone;
    for (service, calls, allowed) in [
        (
            "Ledger",
            "CreateAccounts CreateTransfers StreamTransfers",
            &[operator, bank][..],
        ),
        ("Ledger", reads, &[operator, auditor, bank, reader]),
        (
            "Replica",
            "Scrub EndWait HandOver AllowFounding",
            &[operator],
        ),
        ("Ledger", "Propose Approve", &[operator]),
        ("Ledger", "ListProposals", &[operator, auditor]),
        ("Replica", "GetStateHash", &[operator, auditor]),
        ("Replica", "GetStatus", &everyone),
    ] {
        for call in calls.split(' ') {
            for holder in everyone {
                let path = format!("{service}Service/{call}");
                let answer = cluster.curl(&format!("certs/{holder}"), &path, &json!({}));
                let is_let_in = match answer.as_ref().map_err(String::as_str) {
                    Ok(_) | Err("invalid_argument" | "not_found") => true,
                    Err("permission_denied") => false,
                    Err(other) => panic!("{holder}, {call}: {other}"),
                };
                assert_eq!(is_let_in, allowed.contains(&holder), "{holder}, {call}");
            }
        }
    }
    for holder in everyone {
        let is_frozen = run_as(&cluster, holder, "account freeze 1").code == Some(0);
        assert_eq!(is_frozen, holder == operator, "{holder}");
        let expected = if [operator, auditor, monitor].contains(&holder) {
            200
        } else {
            403
        };
        for page in ["", "metrics", "banks.json"] {
            let url = format!("https://{}/{page}", cluster.address(0));
            let (status, _) = curl::fetch(curl_as(&cluster, holder).arg(url), &[]).unwrap();
            assert_eq!(status, expected, "{holder}, {page}");
        }
    }
    run_as(&cluster, monitor, "status").assert_ok();
}

#[tokio::test]
async fn readers_see_what_their_bank_or_the_operator_sees_and_cannot_pay() {
    // After an attempt that timed out, a denial rightly leaves the outcome unknown.
    let cluster = with_holders(1).await.without_resends();
    for (holder, sees_others) in [("auditor", true), ("bank-1-readonly", false)] {
        let client = cluster.client_as(&format!("certs/{holder}"));
        let paid = client
            .pay(Transfer::new(AccountId(1), AccountId(2), 5))
            .await;
        assert!(
            matches!(&paid, Err(Error::Denied(why)) if why.contains(holder)),
            "{paid:?}"
        );
        assert_eq!(
            client.account(AccountId(1)).await.unwrap().unwrap().balance,
            0
        );
        assert_eq!(
            client.account(AccountId(2)).await.unwrap().is_some(),
            sees_others
        );
    }
}

#[tokio::test]
async fn a_denial_names_any_kind_of_holder_and_a_banks_covers_its_reader() {
    let mut cluster = with_holders(1).await;
    cluster.set_deny_list("auditor\n");
    wait_for_denial(&cluster, "auditor").await;
    cluster.set_deny_list("");
    operate(
        &cluster,
        "access deny operator-alice monitor-1 bank-1-readonly bank-2",
    );
    cluster.kill([0]).start([0]).settle().await;
    run_as(&cluster, "operator-bob", "access deny operator").assert_ok();

    let everyone = "operator operator-alice operator-bob auditor monitor-1 bank-1 bank-1-readonly bank-2 bank-2-readonly";
    eventually(async || {
        let ask = |holder: &&str| {
            cluster
                .curl(
                    &format!("certs/{holder}"),
                    "ReplicaService/GetStatus",
                    &json!({}),
                )
                .is_ok()
        };
        let served: Vec<_> = everyone.split(' ').filter(ask).collect();
        (served == ["operator-bob", "bank-1"])
            .then_some(())
            .ok_or(served.join(" "))
    })
    .await;
}

#[tokio::test]
async fn curl_is_given_the_refusal_of_a_request_that_it_is_still_sending() {
    let cluster = with_holders(1).await;
    let request = json!({"clientId": "0".repeat(3 << 20)});
    for _ in 0..5 {
        let answer = cluster.curl("certs/auditor", "LedgerService/CreateAccounts", &request);
        assert_eq!(answer, Err("permission_denied".into()));
    }
}
