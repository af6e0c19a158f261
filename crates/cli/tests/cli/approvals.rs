//! The two-person rule, through the command and JSON.

use std::fs;

use mendlog_client::{AccountId, Change, MAX_ITEMS, Transfer, Uuid};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::import_again::balance;
use crate::roles::{run_as, with_holders};

const ALICE: &str = "operator-alice";
const BOB: &str = "operator-bob";

async fn under_the_rule(replicas: usize) -> Cluster {
    let cluster = with_holders(replicas).await;
    run_as(&cluster, "operator", "approval require").assert_fails(1, "operator-alice");
    run_as(&cluster, ALICE, "approval require").assert_ok();
    cluster
}

/// Runs a command that proposes, as Alice, and returns the proposal's position.
fn propose(cluster: &Cluster, line: &str) -> u64 {
    let printed = run_as(cluster, ALICE, &format!("{line} --json")).assert_ok();
    serde_json::from_str::<Value>(&printed).unwrap()["position"]
        .as_u64()
        .unwrap()
}

#[tokio::test]
async fn each_covered_command_needs_two_names_and_the_log_gives_both() {
    let mut cluster = under_the_rule(3).await;
    cluster.copy("certs/operator-alice", "certs/spare");
    cluster.certs("--dir certs --issue operator-alice");
    cluster.kill(0..3).start(0..3).settle().await;
    for line in [
        "pay --from 1 --to 2 --amount 5",
        "hold --from 1 --to 3 --amount 5 --timeout 1h",
        "account create 9 --bank 1 --currency EUR",
        "account set-limit 3 --overdraft-limit 7",
        "bank cap 2 --currency GBP --amount 100",
        "bank range 1 --first 100 --last 200",
        "bank release 3",
        "limits set --bank 1 --open-holds 9",
        "cycle close 1",
        "access allow auditor",
    ] {
        run_as(&cluster, "operator", line).assert_fails(3, "--propose");
        run_as(&cluster, "operator", &format!("{line} --propose")).assert_fails(1, "by name");
        let position = propose(&cluster, &format!("{line} --propose"));
        let grant = format!("approval grant {position}");
        run_as(&cluster, "spare", &grant).assert_fails(1, "another name");
        run_as(&cluster, "operator", &grant).assert_fails(1, "by name");
        run_as(&cluster, BOB, &grant).assert_ok();
        run_as(&cluster, BOB, &grant).assert_fails(4, "may already have been approved");

        let log = run_as(&cluster, "auditor", "log").assert_ok();
        let ending = format!("as alice proposed at position {position}");
        assert!(
            log.lines()
                .any(|it| it.contains("by bob, serial=") && it.ends_with(&ending)),
            "{log}"
        );
    }
    assert_eq!(balance(&cluster, 2).await, 5);

    fs::write(cluster.root().join("a.csv"), "from,to,amount\n1,2,10\n").unwrap();
    let import = "import a.csv --name a";
    let position = propose(&cluster, "approval lift");
    run_as(&cluster, ALICE, import).assert_fails(2, "two-person rule");
    run_as(&cluster, "bank-1", "pay --from 1 --to 2 --amount 100").assert_ok();
    run_as(&cluster, ALICE, "account freeze 3").assert_ok();
    run_as(&cluster, ALICE, "account unfreeze 3 --propose").assert_fails(2, "no second person");
    run_as(&cluster, BOB, &format!("approval grant {position}")).assert_ok();
    run_as(&cluster, ALICE, import).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 115);
    cluster.assert_converges().await;
}

#[tokio::test]
async fn the_largest_proposal_runs_whole_and_a_retry_of_its_approval_gets_the_same_answer() {
    let cluster = under_the_rule(1).await;
    let alice = cluster.client_as("certs/operator-alice");
    let pay = || Transfer::new(AccountId(1), AccountId(2), 1);
    let mut transfers: Vec<_> = (0..MAX_ITEMS).map(|_| pay()).collect();
    transfers[7] = pay()
        .with_reference("ü".repeat(35))
        .with_attachment(vec![7; 4096]);
    let mut positions = Vec::new();
    for transfers in [vec![pay()], transfers.clone(), vec![pay()]] {
        positions.push(
            alice
                .propose(Change::Transfers(transfers))
                .await
                .unwrap()
                .first_position,
        );
    }
    let position = positions[1];
    let feed = run_as(&cluster, "bank-2", "log").assert_ok();
    assert!(!feed.contains("pay"), "{feed}");

    let client = Uuid::from_u128(7).to_string();
    let approve = |position: u64, time: u64| {
        let request = json!({"clientId": client, "requestNumber": 1, "position": position.to_string(), "time": time});
        cluster.curl("certs/operator-bob", "LedgerService/Approve", &request)
    };
    for (position, time) in [
        (0, 0),
        (1, 0),
        (position + 1, 0),
        (u64::MAX, 0),
        (position, 1),
    ] {
        assert_eq!(
            approve(position, time),
            Err("not_found".into()),
            "{position}"
        );
    }
    let answer = approve(position, 0).unwrap();
    assert_eq!(approve(position, 0).unwrap(), answer);
    assert_eq!(balance(&cluster, 2).await, MAX_ITEMS as i64);

    let payee = cluster.client_as("certs/bank-2-readonly");
    let entry = payee.transfer(transfers[7].id).await.unwrap().unwrap();
    assert_eq!(entry.payment(), Some(&transfers[7]));
    assert_eq!(entry.operator_name.as_deref(), Some("bob"));

    let keys = crate::cluster::eventually(async || {
        let ran = run_as(&cluster, "auditor", "receipt keys --cluster-of-one");
        if ran.code == Some(0) {
            Ok(ran.stdout)
        } else {
            Err(ran.stderr)
        }
    });
    let keys: mendlog_client::ReceiptKeys = keys.await.parse().unwrap();
    let query = mendlog_client::ReceiptQuery::position(entry.position);
    let proved = keys.verify_receipt(&payee.signed_receipt(&query).await.unwrap());
    assert_eq!(proved.unwrap().entry, entry);
}

#[tokio::test]
async fn an_approver_is_shown_a_holds_timeout_and_whether_it_is_firm() {
    let cluster = under_the_rule(1).await;
    for (flags, terms) in [
        ("--timeout 1h", "  hold for 3600 s"),
        ("--timeout 10s --firm", "firm hold for 10 s"),
    ] {
        let position = propose(
            &cluster,
            &format!("hold --from 1 --to 2 --amount 5 {flags} --propose"),
        );
        let shown = run_as(&cluster, BOB, &format!("approval show {position}")).assert_ok();
        assert!(
            shown.contains(terms) && !shown.contains("refused"),
            "{shown}"
        );
    }
}

#[tokio::test]
async fn the_receipt_of_a_control_that_lacked_approval_proves_that_reason() {
    let cluster = under_the_rule(1).await;
    let refused = run_as(&cluster, ALICE, "bank cap 1 --currency GBP --none --json");
    let position = &serde_json::from_str::<Value>(&refused.stdout).unwrap()["position"];
    let audit = |line: &str| run_as(&cluster, "auditor", line).assert_ok();
    audit(&format!(
        "receipt get --position {position} --output receipt"
    ));
    fs::write(
        cluster.root().join("keys"),
        audit("receipt keys --cluster-of-one"),
    )
    .unwrap();
    let proved = cluster
        .run("receipt verify-entry receipt --keys keys --json")
        .assert_ok();
    assert_eq!(
        serde_json::from_str::<Value>(&proved).unwrap()["entry"]["outcome"],
        "needs_approval"
    );
}

#[tokio::test]
async fn a_grant_from_before_a_restore_runs_no_later_proposal() {
    let mut cluster = under_the_rule(3).await;
    cluster.assert_converges().await;
    crate::denied_replicas::restore_in_place(&mut cluster, "");
    run_as(cluster.start(0..3), BOB, "approval lift").assert_ok();
    run_as(&cluster, ALICE, "open").assert_ok();
    let incarnation = cluster.client().incarnation().await.unwrap();
    let mark = format!("limits set --reconciled {incarnation} --marked-since 0 --propose");
    let marks = propose(&cluster, &mark);
    let grant = format!("approval grant {marks} --incarnation {incarnation}");
    run_as(&cluster, BOB, &grant).assert_ok();
    let position = propose(&cluster, "pay --from 1 --to 2 --amount 900 --propose");

    for flags in ["", "--incarnation 7"] {
        for action in ["grant", "withdraw"] {
            let line = format!("approval {action} {position} {flags}");
            run_as(&cluster, BOB, &line).assert_fails(2, "may be another proposal");
        }
    }
    assert_eq!(balance(&cluster, 2).await, 0);

    let shown = run_as(&cluster, BOB, &format!("approval show {position}")).assert_ok();
    let (_, grant) = shown.split_once("to approve it: mendlog ").unwrap();
    run_as(&cluster, BOB, grant).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 900);
}
