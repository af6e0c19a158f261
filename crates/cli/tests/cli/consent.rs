//! Under the two-person rule, one operator cannot change the cluster itself. Bug K211.

use serde_json::json;

use crate::cluster::Cluster;
use crate::roles::{run_as, with_holders};
use crate::transfer_ids::once::at_level;

const ALICE: &str = "operator-alice";
const BOB: &str = "operator-bob";

/// Has an operator propose to lift the rule, and returns the proposal's position.
fn consent(cluster: &Cluster, holder: &str) -> u64 {
    let said = run_as(cluster, holder, "approval lift --json").assert_ok();
    let said: serde_json::Value = serde_json::from_str(&said).unwrap();
    said["position"]
        .as_u64()
        .unwrap_or_else(|| panic!("{said}"))
}

#[tokio::test]
async fn a_change_of_members_needs_two_operators() {
    let mut cluster = with_holders(3).await;
    run_as(&cluster, ALICE, "approval require").assert_ok();
    cluster.make_room_for(4);
    let add = format!("member add 3 {}", cluster.peer_address(3));
    let assert_refused = |holder, line: &str| {
        run_as(&cluster, holder, line).assert_fails(3, "approval lift");
    };

    assert_refused(ALICE, &add);
    // Neither her own consent counts, nor a proposal of something else.
    consent(&cluster, ALICE);
    run_as(&cluster, BOB, "pay --from 1 --to 2 --amount 1 --propose").assert_ok();
    assert_refused(ALICE, &add);
    assert_refused("operator", &add);

    let proposal = consent(&cluster, BOB);
    run_as(&cluster, ALICE, &add).assert_ok();
    run_as(&cluster, ALICE, "pay --from 1 --to 2 --amount 1").assert_fails(3, "--propose");
    run_as(&cluster, BOB, &format!("approval withdraw {proposal}")).assert_ok();
    assert_refused(ALICE, "member remove 3");
    run_as(&cluster, BOB, "member remove 3").assert_ok();
}

#[tokio::test]
async fn giving_up_a_store_or_its_entries_needs_two_operators() {
    let cluster = at_level(7).await;
    run_as(&cluster, ALICE, "approval require").assert_ok();
    let mut number = 0;
    let mut send = |control: &serde_json::Value| {
        number += 1;
        let client = "7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90";
        let request = json!({"clientId": client, "requestNumber": number, "controls": [control]});
        cluster.curl(
            "certs/operator-alice",
            "LedgerService/ApplyControls",
            &request,
        )
    };
    let controls = [
        json!({"dropStore": {"name": "file:///none"}}),
        json!({"acceptArchiveLoss": {"epochs": 1}}),
        json!({"memberAddress": {"member": 1, "address": "a:7500"}}),
        json!({"memberKey": {"member": 1, "key": format!("{}=", "A".repeat(43))}}),
    ];
    for control in &controls {
        assert_eq!(send(control), Err("failed_precondition".into()));
    }
    send(&json!({"dropStore": {"name": "file:///none", "cancel": true}})).unwrap();
    consent(&cluster, BOB);
    for control in &controls {
        send(control).unwrap();
    }
}

#[tokio::test]
async fn opening_a_restored_ledger_needs_two_operators() {
    let mut cluster = with_holders(1).await;
    run_as(&cluster, ALICE, "approval require").assert_ok();
    let kept = crate::after_restore::undone::end_of_log(&cluster).await;
    run_as(&cluster, "bank-1", "pay --from 1 --to 2 --amount 1").assert_ok();
    crate::after_restore::undone::rewind(&mut cluster, kept);
    run_as(cluster.start([0]), ALICE, "account show 1").assert_ok();

    run_as(&cluster, ALICE, "open").assert_fails(3, "approval lift");
    consent(&cluster, BOB);
    run_as(&cluster, ALICE, "open").assert_ok();
}

#[tokio::test]
async fn ending_a_starts_wait_needs_two_operators() {
    let mut cluster = at_level(7).await;
    run_as(&cluster, ALICE, "approval require").assert_ok();
    let store = cluster.root().join("archive");
    cluster.stop([0]);
    std::fs::rename(&store, cluster.root().join("unmounted")).unwrap();
    cluster.start([0]);
    let drop = format!("anchor drop file://{}", store.display());

    crate::cluster::eventually(async || {
        let status = run_as(&cluster, ALICE, "status --json");
        status
            .stdout
            .contains("\"wait\"")
            .then_some(())
            .ok_or(status.stdout)
    })
    .await;
    for holder in [ALICE, ALICE, "operator"] {
        run_as(&cluster, holder, &drop).assert_fails(3, "two operators");
    }
    run_as(&cluster, BOB, "accept-log 1-1").assert_fails(3, "two operators");
    // Bug S803: a word about another store does not take back the first, but one about another log does.
    for decision in [
        "anchor drop file:///other",
        "accept-log 2-2",
        "accept-log 3-3",
    ] {
        run_as(&cluster, ALICE, decision).assert_fails(3, "two operators");
    }
    run_as(&cluster, BOB, "accept-log 2-2").assert_fails(3, "two operators");
    let ran = run_as(&cluster, BOB, &drop);
    assert!(!ran.stderr.contains("two operators"), "{ran:?}");
}
