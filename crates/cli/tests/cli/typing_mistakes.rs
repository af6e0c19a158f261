//! Commands must not confirm, or show, something other than what the person meant.

use std::time::SystemTime;

use serde_json::Value;

use crate::cluster::Cluster;
use crate::scheme::run_as;
use crate::transfer_ids::once::at_level;

#[tokio::test]
async fn a_control_for_a_bank_or_currency_with_no_account_needs_in_advance() {
    let cluster = Cluster::secure(1).await;
    let run = |line: &str| run_as(&cluster, "operator", line);
    let before = run("bank show").assert_ok();
    let denied = run("access list").assert_ok();
    run("bank cap 1 --currency GPB --amount 5").assert_fails(4, "no account in GPB, only in GBP");
    run("bank cap 1 --currency GPB --none").assert_fails(4, "no account in GPB");
    run("bank cap 1 71 --currency GBP --amount 5").assert_fails(4, "bank 71 has no account");
    for action in ["suspend", "release", "resume", "sign-off", "firm-only"] {
        run(&format!("bank {action} 71")).assert_fails(4, "bank 71 has no account");
    }
    for line in [
        "limits set --bank 71 --open-holds 5",
        "access deny bank-1 bank-71",
        "access deny bank-71-readonly",
    ] {
        run(line).assert_fails(4, "bank 71 has no account");
    }
    assert_eq!(run("access list").assert_ok(), denied);
    assert_eq!(run("bank show").assert_ok(), before);

    run("limits set --bank 73 --open-holds 5 --in-advance").assert_ok();
    run("limits set --bank 73 --open-holds default").assert_ok();
    run("access deny bank-73 --in-advance").assert_ok();

    run("bank suspend 72 --in-advance").assert_ok();
    run("bank resume 72").assert_ok();
    run("bank cap 71 --currency GBP --amount 5 --in-advance").assert_ok();
    run("account create 71 --bank 71 --currency GBP --overdraft-limit 100").assert_ok();
    run("pay --from 71 --to 2 --amount 6").assert_fails(3, "net debit cap");
}

#[tokio::test]
async fn a_statement_of_a_past_range_shows_the_balance_then() {
    let cluster = Cluster::secure(1).await;
    let run = |line: &str| run_as(&cluster, "operator", line).assert_ok();
    let json = |line: &str| serde_json::from_str::<Value>(&run(&format!("{line} --json"))).unwrap();
    let first = json("pay --from 1 --to 2 --amount 70")["position"].take();
    let between = humantime::format_rfc3339_nanos(SystemTime::now());
    run("pay --from 1 --to 2 --amount 707");

    for (range, balance) in [
        ("--until 2020-01-01".to_owned(), 0),
        (format!("--before {first}"), 0),
        (format!("--until {between} --limit 1"), 70),
        (format!("--since {between} --until {between}"), 70),
    ] {
        let text = run(&format!("statement 2 {range}"));
        let line = text.lines().nth(1).unwrap();
        assert!(line.starts_with("balance "), "{text}");
        assert!(line.ends_with(&format!(": {balance}")), "{text}");
        assert!(!text.contains("AVAILABLE"), "{text}");
        let shown = json(&format!("statement 2 {range}"));
        assert_eq!(shown["closing_balance"], balance);
    }
    assert!(run("statement 2 --before 999").contains(": 777 so far"));
    let ahead = run_as(&cluster, "operator", "statement 2 --until 2200-01-01");
    ahead.assert_fails(2, "that time has not come yet");
}

#[tokio::test]
async fn a_read_for_a_bank_with_no_account_does_not_pass_for_an_empty_one() {
    let cluster = Cluster::secure(1).await;
    let run = |line: &str| run_as(&cluster, "operator", line);
    run("cycle close 1").assert_ok();
    for read in [
        "cycle unsettled",
        "cycle show",
        "cycle export",
        "holds",
        "account list",
        "log",
    ] {
        run(&format!("{read} --bank 1")).assert_ok();
        run(&format!("{read} --bank 77")).assert_fails(4, "bank 77 has no account");
    }
}

#[tokio::test]
async fn freezing_or_unfreezing_one_side_leaves_the_other_as_it_is() {
    for level in [6, 7] {
        change_each_side(&at_level(level).await);
    }
}

fn change_each_side(cluster: &Cluster) {
    let run = |line: &str| run_as(cluster, "operator", line).assert_ok();
    for (change, frozen) in [
        ("freeze --debits", [true, false]),
        ("freeze --credits", [true, true]),
        ("unfreeze --debits", [false, true]),
        ("freeze --debits", [true, true]),
        ("unfreeze --credits", [true, false]),
        ("unfreeze", [false, false]),
        ("freeze", [true, true]),
    ] {
        run(&format!("account {change} 1"));
        let shown: Value = serde_json::from_str(&run("account show 1 --json")).unwrap();
        let sides = ["debits_frozen", "credits_frozen"].map(|it| shown[it].as_bool().unwrap());
        assert_eq!(sides, frozen, "{change}");
    }
}

#[tokio::test]
async fn freezes_of_both_sides_at_once_both_stay() {
    let cluster = Cluster::secure(1).await;
    let run = |line: &str| run_as(&cluster, "operator", line).assert_ok();
    // The commands overlap in most rounds, so some round is all but sure to show it.
    for _ in 0..200 {
        run("account unfreeze 1");
        let freezes = ["--debits", "--credits"].map(|side| {
            let line = format!(
                "account freeze 1 {side} --tls-ca certs/ca.pem --tls-cert certs/operator.pem \
                 --tls-key certs/operator.key"
            );
            let mut freeze = cluster.command();
            freeze.args(line.split_whitespace()).spawn().unwrap()
        });
        for mut freeze in freezes {
            assert!(freeze.wait().unwrap().success());
        }
        let shown: Value = serde_json::from_str(&run("account show 1 --json")).unwrap();
        let sides = ["debits_frozen", "credits_frozen"].map(|it| shown[it].as_bool().unwrap());
        assert_eq!(sides, [true, true], "one freeze lifted the other");
    }
}
