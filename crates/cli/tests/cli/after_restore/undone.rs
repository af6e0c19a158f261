//! Tests that nobody opens a ledger without being asked about the restrictions that plans undid.

use std::fs;

use super::{archiving, restore_closed};
use crate::cluster::Cluster;
use crate::opening::uploaded;
use crate::payments::balance;
use crate::restore::declaring_gone;
use crate::roles::{run_as, with_holders};

pub async fn end_of_log(cluster: &Cluster) -> u64 {
    cluster.replica(0).status().await.unwrap().commit_position
}

/// Shows a plan and carries it out. Returns what was shown.
fn carry_out(cluster: &Cluster, line: &str) -> String {
    let plan = cluster.run(line).assert_ok();
    let token = &plan.split_once("TOKEN: ").unwrap().1[..32];
    declaring_gone(cluster, &format!("{line} --confirm {token}")).assert_ok();
    plan
}

/// Restores a lone replica from its own disk.
pub fn rewind(cluster: &mut Cluster, position: u64) -> String {
    let old = cluster.stop([0]).root().join("old");
    fs::rename(cluster.data(0), &old).unwrap();
    let line = format!("restore --salvage old --data 0 --to-position {position}");
    let plan = carry_out(cluster, &line);
    fs::remove_dir_all(old).unwrap();
    plan
}

/// A closed ledger with no archive, whose plan undid a denial. Also returns where it was cut.
async fn without_its_denial(flags: &[&str]) -> (Cluster, u64) {
    let mut cluster = Cluster::formatted(1);
    cluster.add_flags(flags.iter().map(|it| it.to_string()));
    cluster.start([0]).settle().await;
    crate::load::open_accounts(&cluster.client()).await;
    let kept = end_of_log(&cluster).await;
    cluster.run("access deny bank-1").assert_ok();
    rewind(&mut cluster, kept);
    balance(cluster.start([0]), 1);
    (cluster, kept)
}

fn assert_opening_asks(cluster: &Cluster, saying: &str) {
    let refusal = cluster.run("open").assert_fails(1, saying);
    let token = &refusal.stderr.split_once("--confirm ").unwrap().1[..32];
    cluster.run(&format!("open --confirm {token}")).assert_ok();
}

#[tokio::test]
async fn a_second_restore_to_one_position_asks_until_somebody_has_answered() {
    let mut cluster = archiving().await;
    let target = format!("--to-position {}", end_of_log(&cluster).await);
    cluster.run("access deny bank-1").assert_ok();
    let restore = async |cluster: &mut Cluster| {
        balance(cluster, 1);
        uploaded(cluster).await;
        restore_closed(cluster.stop([0]), &target);
    };

    restore(&mut cluster).await;
    restore(&mut cluster).await;

    assert_opening_asks(&cluster, "denials");
    restore(&mut cluster).await;
    cluster.run("open").assert_ok();
}

#[tokio::test]
async fn the_question_outlives_plans_that_cannot_read_the_denial() {
    let (mut cluster, kept) = without_its_denial(&[]).await;

    let plan = rewind(&mut cluster, kept);
    assert!(plan.contains("never opened"), "{plan}");
    balance(cluster.start([0]), 1);
    carry_out(cluster.stop([0]), "recover --data 0");

    assert_opening_asks(cluster.start([0]), "denials");
    let plan = carry_out(cluster.stop([0]), "recover --data 0");
    assert!(!plan.contains("undoes"), "{plan}");
}

#[tokio::test]
async fn a_plan_names_limits_and_caps_but_not_what_was_only_proposed() {
    let mut cluster = with_holders(1).await;
    let kept = end_of_log(&cluster).await;
    for line in [
        "account set-limit 3 --overdraft-limit 7",
        "bank cap 2 --currency GBP --amount 100",
        "limits set --bank 1 --open-holds 9",
        "approval require",
        "cycle close 1 --propose",
    ] {
        run_as(&cluster, "operator-alice", line).assert_ok();
    }

    let plan = rewind(&mut cluster, kept);

    for named in ["limit of account 3", "cap of bank 2", "limit of bank 1"] {
        assert!(plan.contains(named), "{plan}");
    }
    assert!(!plan.contains("settlement cycle"), "{plan}");
}
