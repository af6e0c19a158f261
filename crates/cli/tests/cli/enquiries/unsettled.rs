//! Tests of cycles that count against the caps until the operator records their settlement.

use crate::roles::{run_as, with_holders};

#[tokio::test]
async fn a_closed_cycle_uses_the_cap_until_two_operators_record_its_settlement() {
    let mut cluster = with_holders(3).await;
    for line in [
        "account create 91 --bank 1 --currency GBP --overdraft-limit 9000",
        "account create 92 --bank 2 --currency GBP --overdraft-limit 9000",
        "account create 93 --bank 3 --currency GBP",
        "bank cap 1 2 --currency GBP --amount 100",
        "limits set --default --unsettled-cycles 1",
        "pay --from 91 --to 93 --amount 70",
        "pay --from 92 --to 93 --amount 20",
        "cycle close 1",
    ] {
        run_as(&cluster, "operator", line).assert_ok();
    }
    cluster.kill(0..3).start(0..3).settle().await;
    let run = |holder, line: &str| run_as(&cluster, holder, line);
    let owed = |holder| {
        let lines = run(holder, "cycle unsettled").assert_ok();
        let rows = lines.lines().skip(1);
        Vec::from_iter(rows.map(|row| Vec::from_iter(row.split_whitespace()).join(" ")))
    };
    assert_eq!(owed("auditor"), ["1 1 GBP 70", "1 2 GBP 20"]);
    assert_eq!(owed("bank-2"), ["1 2 GBP 20"]);
    let pay = "pay --from 91 --to 93 --amount 31";
    run("bank-1", pay).assert_fails(3, "cap");
    run("operator", "cycle close 2").assert_fails(3, "mendlog cycle settle");

    // Bug S413. The leaf of that refusal hides its reason, so its receipt always proves it.
    let limits = cluster.curl(
        "certs/operator",
        "LedgerService/GetLimits",
        &serde_json::json!({}),
    );
    let position = limits.unwrap()["position"].as_str().unwrap().to_owned();
    let keys = run("operator", "receipt keys").assert_ok();
    std::fs::write(cluster.root().join("keys"), keys).unwrap();
    let line = format!("receipt get --position {position} --output close");
    run("operator", &line).assert_ok();
    let proved = cluster
        .run("receipt verify-entry close --keys keys --json")
        .assert_ok();
    assert!(proved.contains("too_many_unsettled_cycles"), "{proved}");

    run("operator", "limits set --default --unsettled-cycles 101").assert_fails(2, "at most 100");
    run("bank-1", "cycle settle 1").assert_fails(1, "operator");
    for (mistake, saying) in [
        ("2", "has not been closed"),
        ("1 --except 11", "no such debt"),
        ("1 --bank 11", "has no account"),
        ("1 --currency GPB", "no account is in"),
    ] {
        run("operator", &format!("cycle settle {mistake}")).assert_fails(4, saying);
    }
    run("operator", "cycle settle 1 --except 1").assert_ok();
    assert_eq!(owed("auditor"), ["1 1 GBP 70"]);

    run("operator-alice", "approval require").assert_ok();
    run("operator-alice", "cycle settle 1").assert_fails(3, "--propose");
    let proposal = run("operator-alice", "cycle settle 1 --propose --json").assert_ok();
    let proposal: serde_json::Value = serde_json::from_str(&proposal).unwrap();
    run(
        "operator-bob",
        &format!("approval grant {}", proposal["position"]),
    )
    .assert_ok();
    assert!(owed("auditor").is_empty());
    run("bank-1", pay).assert_ok();
    cluster.assert_converges().await;
}

#[tokio::test]
async fn a_bank_is_told_that_what_it_has_received_covers_no_hold() {
    let cluster = with_holders(1).await;
    let run = |line| run_as(&cluster, "operator", line);
    for line in [
        "account create 91 --bank 1 --currency GBP --overdraft-limit 9000",
        "account create 92 --bank 2 --currency GBP --overdraft-limit 9000",
        "bank cap 1 --currency GBP --amount 50",
        "pay --from 92 --to 91 --amount 500",
    ] {
        run(line).assert_ok();
    }
    let hold = "hold --from 91 --to 92 --amount 51 --timeout 1h";
    run(hold).assert_fails(3, "whatever the bank has received");
    let shown = run("bank show").assert_ok();
    assert!(
        shown.contains("bank 1 can hold only 50 more in GBP"),
        "{shown}"
    );
    run("cycle close 1").assert_ok();
    let shown = run("bank show").assert_ok();
    assert!(
        shown.starts_with("cycle 2, which has no entry yet"),
        "{shown}"
    );
}
