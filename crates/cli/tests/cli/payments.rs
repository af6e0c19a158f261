//! Tests of the everyday commands: their output, their exit codes, and that rerunning one never
//! pays twice.

mod firm_holds;

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use mendlog_client::{AccountId, Transfer, Uuid};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Ran, mendlog};

/// A cluster in which account 1 has an overdraft limit of a billion, and accounts 2 and 3 have
/// none.
pub async fn with_accounts(replicas: usize) -> Cluster {
    let cluster = Cluster::of(replicas).await;
    cluster
        .run("account create 1 --bank 1 --currency GBP --overdraft-limit 1000000000")
        .assert_ok();
    cluster
        .run("account create 2 3 --bank 2 --currency GBP")
        .assert_ok();
    cluster
}

#[track_caller]
pub fn json_of(cluster: &Cluster, line: &str) -> Value {
    serde_json::from_str(&cluster.run(&format!("{line} --json")).assert_ok()).unwrap()
}

pub fn balance(cluster: &Cluster, account: u64) -> i64 {
    json_of(cluster, &format!("account show {account}"))["balance"]
        .as_i64()
        .unwrap()
}

#[tokio::test]
async fn holds_are_posted_and_voided_and_a_statement_pages_through_them() {
    let cluster = with_accounts(1).await;
    let hold =
        |amount| json_of(&cluster, &format!("hold --from 1 --to 2 --amount {amount}"))["id"].take();
    let [kept, dropped] = [hold(70), hold(30)].map(|id| id.as_str().unwrap().to_owned());
    assert_eq!(json_of(&cluster, "account show 1")["held"], 100);

    cluster
        .run(&format!("post {kept} --amount 71"))
        .assert_fails(3, "do not fit the hold");
    cluster.run(&format!("post {kept}")).assert_ok();
    cluster.run(&format!("void {dropped}")).assert_ok();
    cluster
        .run(&format!("post {dropped}"))
        .assert_fails(3, "the hold is not open")
        .assert_fails(3, &format!("`mendlog lookup {dropped}`"));

    let newest = json_of(&cluster, "statement 1 --limit 3");
    assert_eq!(
        (&newest["account"]["balance"], &newest["account"]["held"]),
        (&json!(-70), &json!(0))
    );
    let kinds = newest["entries"]
        .as_array()
        .unwrap()
        .iter()
        .map(|entry| &entry["transfer"]["kind"]);
    assert_eq!(kinds.collect::<Vec<_>>(), ["void", "post", "hold"]);
    let older = cluster
        .run(&format!(
            "statement 1 --before {}",
            newest["entries"][2]["position"]
        ))
        .assert_ok();
    assert!(
        older.contains(&kept) && older.contains("(-70)") && !older.contains(&dropped),
        "{older}"
    );
}

#[tokio::test]
async fn each_kind_of_failure_has_its_own_exit_code() {
    let cluster = with_accounts(1).await;
    let id = Uuid::new_v4();

    cluster
        .run("pay --from 1 --to 1 --amount 5")
        .assert_fails(2, "must differ");
    cluster
        .run("pay --from 1 --to 2 --amount 12.50")
        .assert_fails(2, "minor units");
    cluster
        .run("account show 1 --addresses nowhere")
        .assert_fails(2, "host:port");
    cluster
        .run("pay --from 2 --to 3 --amount 5")
        .assert_fails(3, "insufficient funds");
    cluster
        .run("account create 2 --bank 9 --currency EUR")
        .assert_fails(3, "not every account");
    cluster
        .run("account show 1 8 9")
        .assert_fails(4, "there is no account 8, 9");
    cluster.run("statement 9").assert_fails(4, "9");
    cluster
        .run(&format!("lookup {id}"))
        .assert_fails(4, "there is no transfer");
    cluster
        .run(&format!(
            "lookup {id} --since 2027-01-02 --until 2027-01-02"
        ))
        .assert_fails(4, "there is no transfer");
    cluster
        .run(&format!("void {id}"))
        .assert_fails(4, "there is no hold");
    cluster
        .run("account show 1 --addresses 127.0.0.1:1 --deadline 200ms")
        .assert_fails(5, "127.0.0.1:1");
    assert!(json_of(&cluster, "scrub")["checked_blocks"].as_u64() > Some(0));
}

#[tokio::test]
async fn a_return_by_position_is_refused_if_it_names_another_sender() {
    let cluster = with_accounts(1).await;
    let paid = json_of(&cluster, "pay --from 1 --to 2 --amount 5");
    let by_position = format!("return --position {}", paid["position"]);
    let with_id = format!("{by_position} {}", paid["id"].as_str().unwrap());
    for line in [&by_position, &with_id] {
        let ran = cluster.run(&format!("{line} --sender 3"));
        ran.assert_fails(4, "not made by that --sender");
    }
    assert_eq!(balance(&cluster, 2), 5);
    let line = format!("{by_position} --sender operator");
    cluster.run(&line).assert_ok();
    assert_eq!(balance(&cluster, 2), 0);
}

#[tokio::test]
async fn a_payment_run_again_under_its_id_is_reported_and_not_repeated() {
    let cluster = with_accounts(1).await;
    let pay = format!("pay --from 1 --to 2 --id {} --amount", Uuid::new_v4());

    let first = json_of(&cluster, &format!("{pay} 5"));
    let again = json_of(&cluster, &format!("{pay} 5"));

    assert_eq!(
        (&again["position"], &again["earlier"]),
        (&first["position"], &json!(true))
    );
    cluster
        .run(&format!("{pay} 6"))
        .assert_fails(6, "the ID is already used");
    assert_eq!(balance(&cluster, 2), 5);
}

#[tokio::test]
async fn without_a_quorum_a_payment_fails_in_time_and_can_be_finished_later() {
    let cluster = with_accounts(3).await;
    let pay = format!("pay --from 1 --to 2 --amount 5 --id {}", Uuid::new_v4());

    (1..3).for_each(|replica| cluster.signal(replica, Signal::STOP));
    cluster
        .run(&format!("{pay} --deadline 1s"))
        .assert_fails(5, "help:");
    (1..3).for_each(|replica| cluster.signal(replica, Signal::CONT));

    cluster.run(&pay).assert_ok();
    assert_eq!(balance(&cluster, 2), 5);
}

#[tokio::test]
async fn another_banks_reference_cannot_drive_the_terminal() {
    let cluster = with_accounts(1).await;
    let transfer = Transfer::new(AccountId(1), AccountId(2), 5).with_reference("\x1b[2J\nforged");
    cluster.client().pay(transfer.clone()).await.unwrap();

    for line in ["statement 2", "log", &format!("lookup {}", transfer.id)] {
        let said = cluster.run(line).assert_ok();
        assert!(
            said.contains("\\nforged") && !said.contains('\x1b'),
            "{said}"
        );
    }
}

#[tokio::test]
async fn a_followed_log_has_no_gap_or_repeat_while_each_replica_in_turn_is_frozen_and_killed() {
    let mut cluster = with_accounts(3).await;
    let mut follower = cluster
        .command()
        .args(["log", "--follow", "--json"])
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut seen = 0;
    let mut pay_and_see_it = |cluster: &Cluster| {
        let paid = json_of(cluster, "pay --from 1 --to 2 --amount 1");
        loop {
            let entry: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
            seen += 1;
            assert_eq!(entry["position"], seen);
            if entry["position"] == paid["position"] {
                return assert_eq!(entry["transfer"]["id"], paid["id"]);
            }
        }
    };

    pay_and_see_it(&cluster);
    for replica in cluster.all() {
        cluster.signal(replica, Signal::STOP);
        pay_and_see_it(&cluster);
        cluster.signal(replica, Signal::CONT);
        cluster.settle().await;
    }
    for replica in cluster.all() {
        pay_and_see_it(cluster.kill([replica]));
        cluster.start([replica]).settle().await;
    }
    follower.kill().unwrap();
    follower.wait().unwrap();
}

#[test]
fn completions_know_the_commands_and_their_flags() {
    let script = Ran::of(mendlog().args(["completions", "bash"])).assert_ok();
    assert!(script.contains("statement") && script.contains("--overdraft-limit"));
}

#[tokio::test]
async fn a_write_whose_result_cannot_be_printed_does_not_say_that_nothing_ran() {
    let cluster = with_accounts(1).await;
    std::fs::write(cluster.root().join("pay.csv"), "from,to,amount\n1,2,5\n").unwrap();
    for (line, result) in [
        ("pay --from 1 --to 2 --amount 700", "paid 700 from 1 to 2"),
        ("import pay.csv --name may", "1 accepted"),
        (
            "account create 9 --bank 1 --currency GBP",
            "opened account 9",
        ),
        ("account freeze 9", "set account 9 frozen"),
        ("cycle close 1", "cycle 1, from position 1"),
    ] {
        let full = std::fs::File::create("/dev/full").unwrap();
        Ran::of(cluster.command().args(line.split(' ')).stdout(full)).assert_fails(5, result);
    }
    assert_eq!(balance(&cluster, 2), 705);
}
