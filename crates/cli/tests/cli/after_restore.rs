//! Tests of what the commands tell a bank around a restore, and of the recipe that banks follow.

mod recipe;
pub mod undone;

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use mendlog_client::{AccountId, Client, Entry, Error, Outcome, Transfer, Uuid};
use rustix::process::Signal;

use crate::bench;
use crate::cluster::{Cluster, eventually, signal};
use crate::payments::{balance, json_of};
use crate::restore::declaring_gone;

/// One replica with an archive. Accounts 1 and 3 may be overdrawn, and account 2 may not.
pub async fn archiving() -> Cluster {
    let cluster = without_accounts().await;
    for flags in ["1 3 --overdraft-limit 1000000", "2"] {
        let line = format!("account create {flags} --bank 1 --currency GBP");
        cluster.run(&line).assert_ok();
    }
    cluster
}

async fn without_accounts() -> Cluster {
    let mut cluster = Cluster::formatted(1);
    fs::create_dir(cluster.root().join("archive")).unwrap();
    cluster.add_flags([archive_flag(&cluster)]);
    cluster.start([0]).settle().await;
    cluster
}

fn archive_flag(cluster: &Cluster) -> String {
    format!("--archive=file://{}/archive", cluster.root().display())
}

/// Waits until the archive has the whole log, loses the disk, restores to `target`, and opens. The
/// operator then marks itself and every bank.
pub async fn restore(cluster: &mut Cluster, target: &str) {
    wait_until_archived(cluster).await;
    cluster.kill([0]);
    restore_closed(cluster, target);
    cluster.run("open").assert_ok();
    let incarnation = cluster.client().incarnation().await.unwrap();
    let word = format!("limits set --reconciled {incarnation} --marked-since 0");
    cluster.run(&word).assert_ok();
}

async fn wait_until_archived(cluster: &Cluster) {
    eventually(async || {
        let status = cluster.replica(0).status().await.unwrap();
        match status.archive.stores[0].uploaded_position >= status.commit_position {
            true => Ok(()),
            false => Err(format!("{status:?}")),
        }
    })
    .await;
}

/// A client for transfers that are sent again on purpose after the last restore.
pub async fn resending(client: &Client) -> Client {
    client.in_incarnation(client.incarnation().await.unwrap())
}

/// Replaces a stopped replica's disk with a restore to `target`, and starts the replica.
pub fn restore_closed(cluster: &mut Cluster, target: &str) {
    fs::remove_dir_all(cluster.data(0)).unwrap();
    let line = format!("restore {} {target}", archive_flag(cluster));
    let plan = json_of(cluster, &line);
    let token = plan["token"].as_str().unwrap();
    declaring_gone(cluster, &format!("{line} --confirm {token} --data 0")).assert_ok();
    cluster.start([0]);
}

fn pay(debit: u64, credit: u64, amount: u64) -> Transfer {
    Transfer::new(AccountId(debit), AccountId(credit), amount)
}

#[tokio::test]
async fn the_time_that_the_log_prints_for_an_entry_names_that_entry() {
    let mut cluster = archiving().await;
    let client = cluster.client();
    let good = pay(1, 2, 200);
    let position = client.pay(good.clone()).await.unwrap();
    client.pay(pay(1, 2, 999)).await.unwrap();
    let log = cluster.run("log").assert_ok();
    let line = log.lines().find(|it| it.contains(&good.id.to_string()));
    let time = line.unwrap().split_whitespace().nth(1).unwrap();

    let found = json_of(&cluster, &format!("position-at {time}"))["position"].take();
    assert!(
        found.as_u64() >= Some(position),
        "{found} is before {position}"
    );
    let page = json_of(&cluster, &format!("statement 2 --until {time} --limit 1"));
    assert_eq!(page["balances"][0], 200);
    restore(&mut cluster, &format!("--to-time {time}")).await;
    assert_eq!(balance(&cluster, 2), 200);
}

#[tokio::test]
async fn a_refusal_that_a_restore_cuts_off_stays_final_unless_the_operator_says_otherwise() {
    for (flag, paid) in [("", 0), ("--forget-refusals", 5)] {
        let mut cluster = archiving().await;
        let kept = cluster.client().pay(pay(1, 2, 1)).await.unwrap();
        let refused = pay(2, 3, 5).with_attachment(b"<Document/>".to_vec());
        cluster.client().pay(refused.clone()).await.unwrap_err();
        // The second restore cuts off what the first has kept.
        for _ in 0..2 {
            restore(&mut cluster, &format!("--to-position {kept} {flag}")).await;
        }
        cluster.client().pay(pay(1, 2, 10)).await.unwrap();
        let queued = cluster.client().pay(refused.clone()).await;
        match queued {
            Err(Error::Refused(first)) if paid == 0 => assert!(first.earlier),
            Err(Error::Precondition(_)) if paid > 0 => {}
            other => panic!("{other:?}"),
        }
        let client = resending(&cluster.client()).await;
        let again = client.submit(vec![refused]).await.unwrap();
        assert_eq!(balance(&cluster, 3), paid);
        assert_eq!(
            again.outcomes == [mendlog_client::Outcome::InsufficientFunds],
            paid == 0
        );
    }
}

/// Bug S430.
#[tokio::test]
async fn undoing_a_restore_brings_back_no_payment_once_the_banks_were_served_unless_the_operator_says_so()
 {
    let mut cluster = archiving().await;
    let kept = cluster.client().pay(pay(1, 2, 1)).await.unwrap();
    cluster.client().pay(pay(1, 2, 10)).await.unwrap();
    let invoice = pay(2, 3, 5);
    cluster.client().pay(invoice.clone()).await.unwrap();
    // The mistaken incarnation's log will be shorter than this one.
    for _ in 0..20 {
        cluster.client().pay(pay(1, 2, 1)).await.unwrap();
    }
    restore(&mut cluster, &format!("--to-position {kept}")).await;
    let undo = format!("restore {} --from-incarnation 0", archive_flag(&cluster));
    wait_until_archived(&cluster).await;
    cluster.run(&undo).assert_fails(1, "may have been opened");

    let client = resending(&cluster.client()).await;
    let mistaken = client.incarnation().await.unwrap();
    client.pay(invoice).await.unwrap_err();
    let only_mistaken = pay(1, 3, 2);
    client.pay(only_mistaken.clone()).await.unwrap();
    wait_until_archived(&cluster).await;
    let reason = format!("bring back entries that incarnation {mistaken} gave up");
    cluster.run(&undo).assert_fails(1, &reason);
    json_of(&cluster, &format!("{undo} --to-position {kept}"));
    restore(&mut cluster, "--from-incarnation 0 --bring-back").await;
    assert_eq!(balance(&cluster, 3), 5);

    // Bug S521. The mistaken log ends before this incarnation's first entry.
    let client = resending(&cluster.client()).await;
    client.pay(only_mistaken).await.unwrap();
    wait_until_archived(&cluster).await;
    let redo = undo.replace("incarnation 0", &format!("incarnation {mistaken}"));
    cluster.run(&redo).assert_fails(1, "bring back entries");
}

/// Bug S520.
#[tokio::test]
async fn undoing_a_restore_brings_back_no_post_of_a_hold_that_has_since_expired() {
    let mut cluster = archiving().await;
    let client = cluster.client();
    let hold = Transfer::hold(AccountId(1), AccountId(2), 5, Duration::from_secs(3));
    let held = client.pay(hold.clone()).await.unwrap();
    // On a very busy machine the post is too late, which is as much an entry to give up.
    let _ = client.pay(hold.post(5)).await;
    restore(&mut cluster, &format!("--to-position {held}")).await;
    eventually(async || match json_of(&cluster, "account show 1") {
        account if account["held"] == 0 => Ok(()),
        account => Err(account.to_string()),
    })
    .await;
    wait_until_archived(&cluster).await;
    let undo = format!("restore {} --from-incarnation 0", archive_flag(&cluster));
    cluster.run(&undo).assert_fails(1, "bring back entries");
}

#[tokio::test]
async fn the_commands_send_nothing_that_may_be_older_than_a_restore_unless_told_its_incarnation() {
    let mut cluster = archiving().await;
    let queued = [pay(1, 2, 5).id, Uuid::new_v4()];
    let kept = cluster.client().pay(pay(1, 2, 1)).await.unwrap();
    restore(&mut cluster, &format!("--to-position {kept}")).await;
    let incarnation = cluster.client().incarnation().await.unwrap();
    let mark = |value| cluster.run(&format!("limits set --default --reconciled {value}"));
    fs::write(cluster.root().join("pay.csv"), "from,to,amount\n1,2,5\n").unwrap();
    let pays = queued.map(|id| format!("pay --from 1 --to 2 --amount 5 --id {id}"));

    for line in [&pays[0], &pays[1], "import pay.csv --name may"] {
        let before = balance(&cluster, 2);
        mark(0).assert_ok();
        let refused = cluster.run(line);
        assert!(refused.stderr.contains("--incarnation"), "{refused:?}");
        let meant = format!("{line} --incarnation {incarnation}");
        let early = cluster.run(&meant);
        assert!(early.stderr.contains("until the operator has"), "{early:?}");
        assert_eq!(balance(&cluster, 2), before);
        mark(incarnation).assert_ok();
        cluster.run(&meant).assert_ok();
        assert_eq!(balance(&cluster, 2), before + 5);
    }
}

/// Pays until the log is this long, and returns the last position.
async fn pay_until(cluster: &Cluster, length: u64) -> u64 {
    let client = resending(&cluster.client()).await;
    loop {
        let position = client.pay(pay(1, 2, 1)).await.unwrap();
        if position >= length {
            return position;
        }
    }
}

/// Bug S522.
#[tokio::test]
async fn a_sender_keeps_no_answer_from_an_incarnation_on_another_branch() {
    let mut cluster = archiving().await;
    let fork = pay_until(&cluster, 0).await;
    pay_until(&cluster, fork + 2).await;
    restore(&mut cluster, &format!("--to-position {fork}")).await;
    let known = cluster.client().incarnation().await.unwrap();
    pay_until(&cluster, fork + 30).await;

    restore(&mut cluster, "--from-incarnation 0 --bring-back").await;
    let missed = cluster.client().incarnation().await.unwrap();
    pay_until(&cluster, 0).await;
    restore(
        &mut cluster,
        &format!("--from-incarnation {known} --bring-back"),
    )
    .await;
    for incarnation in [known, missed] {
        let kept = cluster.client().last_kept_position(incarnation).await;
        assert_eq!(kept.unwrap(), Some(fork));
    }
}

/// Bug S522.
#[tokio::test]
async fn a_sender_keeps_no_answer_from_any_of_three_restores_that_were_undone() {
    for order in [[0, 1, 2], [2, 0, 1]] {
        let mut cluster = archiving().await;
        let first = pay_until(&cluster, 0).await;
        pay_until(&cluster, first + 3).await;
        for fork in order.map(|it| first + it) {
            let target = format!("--from-incarnation 0 --bring-back --to-position {fork}");
            restore(&mut cluster, &target).await;
        }
        restore(&mut cluster, "--from-incarnation 0 --bring-back").await;
        let kept = cluster.client().last_kept_position(0).await;
        assert_eq!(kept.unwrap(), Some(first), "{order:?}");
    }
}

#[tokio::test]
async fn a_restore_keeps_no_marker_of_an_import_that_it_undoes() {
    let mut cluster = archiving().await;
    let kept = cluster.client().pay(pay(1, 2, 1)).await.unwrap();
    fs::write(cluster.root().join("pay.csv"), "from,to,amount\n1,2,5\n").unwrap();
    cluster.run("import pay.csv --name may").assert_ok();
    restore(&mut cluster, &format!("--to-position {kept}")).await;
    let log = cluster.run("log --json").assert_ok();
    assert!(!log.contains("of mendlog import"), "{log}");
}

#[tokio::test]
async fn a_plan_whose_refusals_exceed_one_answer_of_a_store_is_carried_out() {
    let mut cluster = archiving().await;
    let client = cluster.client();
    let kept = client.pay(pay(1, 2, 1)).await.unwrap();
    let refused = Vec::from_iter((0..2500).map(|_| pay(2, 3, 5).with_attachment(vec![7; 4000])));
    for transfers in refused.chunks(250) {
        let _refusals = client.submit(transfers.to_vec()).await.unwrap();
    }
    restore(&mut cluster, &format!("--to-position {kept}")).await;
    client.pay(pay(1, 2, 10)).await.unwrap();
    let client = resending(&client).await;
    let again = client.submit(refused[2499..].to_vec()).await.unwrap();
    assert_eq!(again.outcomes, [Outcome::InsufficientFunds]);
}

#[tokio::test]
async fn an_import_with_refused_lines_is_finished_after_a_restore() {
    let mut cluster = archiving().await;
    let kept = cluster.client().pay(pay(1, 2, 1)).await.unwrap();
    let import = |cluster: &Cluster, first: &str| {
        let rest = "1,2,500,\n2,3,500,\n1,2,7,true\n1,99,5,\n";
        let text = format!("from,to,amount,linked\n{first}{rest}");
        fs::write(cluster.root().join("pay.csv"), text).unwrap();
        cluster.run("import pay.csv --name may")
    };
    import(&cluster, "2,3,500,\n").assert_fails(7, "3 of 5 lines were refused");
    restore(&mut cluster, &format!("--to-position {kept}")).await;

    // The line that was paid would take the ID of the identical one that was refused.
    import(&cluster, "").assert_fails(2, "put back all the lines that say the same");
    import(&cluster, "2,3,500,\n").assert_fails(7, "3 of 5 lines were refused");
    assert_eq!([2, 3].map(|it| balance(&cluster, it)), [1, 500]);
}

#[tokio::test]
async fn a_refused_line_is_not_paid_under_a_rewritten_reference_after_a_restore() {
    let mut cluster = archiving().await;
    let kept = cluster.client().pay(pay(1, 2, 1)).await.unwrap();
    let import = |cluster: &Cluster, line: &str| {
        let text = format!("from,to,amount,reference\n{line}\n");
        fs::write(cluster.root().join("pay.csv"), text).unwrap();
        cluster.run("import pay.csv --name may")
    };
    import(&cluster, "2,3,5,0004178").assert_fails(3, "1 of 1 lines were refused");
    restore(&mut cluster, &format!("--to-position {kept}")).await;
    import(&cluster, "2,3,5,4178").assert_fails(2, "only its reference differs");
    import(&cluster, "1,2,10,Top-up").assert_ok();
    import(&cluster, "2,3,5,4178").assert_fails(2, "only its reference differs");
}

#[tokio::test]
async fn a_restore_to_a_refused_line_keeps_its_record_and_an_old_take_over_ends_no_turn() {
    let mut cluster = archiving().await;
    let import = |cluster: &Cluster, reference: &str| {
        let text = format!("from,to,amount,reference\n2,3,5,{reference}\n");
        fs::write(cluster.root().join("pay.csv"), text).unwrap();
        cluster.run("import pay.csv --name may")
    };
    import(&cluster, "0004178").assert_fails(3, "1 of 1 lines were refused");
    let client = cluster.client();
    let entries = client.read_log(0).next().await.unwrap().unwrap();
    let is_refused = |it: &&Entry| it.outcome == Some(Outcome::InsufficientFunds);
    let line = entries.iter().find(is_refused).unwrap().position;
    restore(&mut cluster, &format!("--to-position {line}")).await;
    client.pay(pay(1, 2, 10)).await.unwrap();

    import(&cluster, "4178").assert_fails(2, "only its reference differs");

    // The restore has cut off the end of the first run's turn.
    let text = "from,to,amount\n2,3,6\n";
    fs::write(cluster.root().join("pay.csv"), text).unwrap();
    let other = |flag: &str| cluster.run(&format!("import pay.csv --name may {flag}"));
    let refused = other("--take-over 999").assert_fails(2, "and give --take-over");
    other(refused.stderr.split("and give ").nth(1).unwrap().trim()).assert_ok();
    assert_eq!(balance(&cluster, 2), 4);
}

#[tokio::test]
async fn a_restore_keeps_the_count_of_lines_like_an_earlier_refused_one() {
    let mut cluster = archiving().await;
    let import = |cluster: &Cluster, lines: usize| {
        let text = format!("from,to,amount\n{}", "2,3,5\n".repeat(lines));
        fs::write(cluster.root().join("pay.csv"), text).unwrap();
        cluster.run("import pay.csv --name may")
    };
    import(&cluster, 1).assert_fails(3, "1 of 1 lines were refused");
    let kept = cluster.client().pay(pay(1, 2, 100)).await.unwrap();
    import(&cluster, 3).assert_fails(7, "1 of 3 lines were refused");
    restore(&mut cluster, &format!("--to-position {kept}")).await;

    let code = import(&cluster, 2).code;

    assert_eq!(code, Some(2), "a line that was paid is reported as refused");
    import(&cluster, 3).assert_fails(7, "1 of 3 lines were refused");
    assert_eq!(balance(&cluster, 3), 10);
}

/// Bug S106.
#[tokio::test]
async fn a_line_does_not_inherit_a_refusal_when_no_source_has_the_last_run() {
    let mut cluster = archiving().await;
    let import = |cluster: &Cluster, name: &str, lines: usize| {
        let text = format!("from,to,amount\n{}", "2,3,5\n".repeat(lines));
        fs::write(cluster.root().join("pay.csv"), text).unwrap();
        cluster.run(&format!("import pay.csv --name {name}"))
    };
    import(&cluster, "may", 1).assert_fails(3, "1 of 1 lines were refused");
    let kept = cluster.client().pay(pay(1, 2, 100)).await.unwrap();
    // A second run paid two more such lines after the last upload, which leaves the same archive as this.
    restore(&mut cluster, &format!("--to-position {kept}")).await;
    let incarnation = cluster.client().incarnation().await.unwrap();
    let status = cluster.status().await;
    assert!(status.contains(&format!("incarnation: {incarnation}")));

    import(&cluster, "may", 2).assert_fails(2, "refused before the restore");
    import(&cluster, "may", 1).assert_fails(3, "1 of 1 lines were refused");
    import(&cluster, "may-again", 2).assert_ok();
    assert_eq!(balance(&cluster, 3), 10);
}

#[tokio::test]
async fn an_import_sends_nothing_to_a_ledger_that_has_been_restored_since_it_began() {
    const LINES: i64 = 40_000;
    let mut cluster = archiving().await;
    let kept = cluster.client().pay(pay(1, 3, 1)).await.unwrap();
    let lines = String::from_iter((0..LINES).map(|it| format!("1;2;1;{it}\n")));
    let text = format!("from;to;amount;reference\n{lines}");
    fs::write(cluster.root().join("pay.csv"), text).unwrap();
    let line = "import pay.csv --name may --deadline 5m";
    let mut command = cluster.command();
    command.args(line.split(' '));
    let mut import = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let client = cluster.client();
    while client.accounts(&[AccountId(2)]).await.unwrap()[0].balance == 0 {
        assert_eq!(import.try_wait().unwrap(), None);
    }
    signal(&import, Signal::STOP);
    restore(&mut cluster, &format!("--to-position {kept}")).await;
    signal(&import, Signal::CONT);

    let ended = import.wait_with_output().unwrap();
    let errors = String::from_utf8(ended.stderr).unwrap();
    assert_eq!(ended.status.code(), Some(5), "{errors}");
    assert!(errors.contains("has been restored"), "{errors}");
    assert_eq!(balance(&cluster, 2), 0);
    cluster.run(line).assert_ok();
    assert_eq!(balance(&cluster, 2), LINES);
}

#[tokio::test]
async fn a_client_that_is_bound_to_an_incarnation_outlasts_a_restart_but_not_a_restore() {
    let mut cluster = archiving().await;
    let (first, bound) = cluster.client().until_restored().await.unwrap();
    let kept = bound.pay(pay(1, 2, 1)).await.unwrap();
    cluster.kill([0]).start([0]);
    bound.pay(pay(1, 2, 10)).await.unwrap();

    restore(&mut cluster, &format!("--to-position {kept}")).await;

    let refusal = bound.pay(pay(1, 2, 100)).await.unwrap_err().to_string();
    assert!(refusal.contains("has been restored"), "{refusal}");
    assert_eq!(balance(&cluster, 2), 1);
    assert_ne!(cluster.client().incarnation().await.unwrap(), first);
}

#[tokio::test]
async fn a_position_alone_names_no_payment_to_return_after_a_restore() {
    let mut cluster = archiving().await;
    let client = cluster.client();
    let kept = client.pay(pay(1, 2, 10)).await.unwrap();
    let kept_return = format!(
        "return --position {kept} --amount 1 --id {}",
        Uuid::new_v4()
    );
    let kept = json_of(&cluster, &kept_return)["position"].take();
    let lost = pay(3, 2, 25);
    client.pay(lost.clone()).await.unwrap();
    restore(&mut cluster, &format!("--to-position {kept}")).await;

    let other = pay(1, 2, 7000);
    let reused = client.pay(other.clone()).await.unwrap();
    let by_position = format!("--position {reused} --id {}", Uuid::new_v4());
    cluster
        .run(&format!("return {by_position}"))
        .assert_fails(2, "give the payment's ID too");
    cluster
        .run(&format!("return {} {by_position}", lost.id))
        .assert_fails(4, &format!("is {}", other.id));
    assert!(cluster.run(&kept_return).assert_ok().starts_with("already"));
    assert_eq!(balance(&cluster, 2), 7009);
    cluster
        .run(&format!("return {} {by_position}", other.id))
        .assert_ok();
}

#[tokio::test]
async fn a_follower_is_not_told_to_go_on_from_a_position_that_was_given_up() {
    let mut cluster = archiving().await;
    let client = cluster.client();
    let kept = client.pay(pay(1, 2, 1)).await.unwrap();
    let lost = pay(1, 2, 2);
    client.pay(lost.clone()).await.unwrap();
    let errors = cluster.root().join("errors");
    let mut command = cluster.command();
    command.args(["log", "--follow"]).stdout(Stdio::piped());
    let mut follower = command
        .stderr(File::create(&errors).unwrap())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains(&lost.id.to_string())));

    restore(&mut cluster, &format!("--to-position {kept}")).await;
    let exit = eventually(async || follower.try_wait().unwrap().ok_or("it runs".into())).await;
    let said = fs::read_to_string(errors).unwrap();
    assert_eq!(exit.code(), Some(1));
    assert!(said.contains(&format!("after position {kept}")), "{said}");
    assert!(!said.contains("go on with"), "{said}");
    follower.wait().unwrap();
}

#[tokio::test]
async fn the_benchmark_does_not_call_the_effects_of_a_restore_a_bug() {
    let mut cluster = without_accounts().await;
    let line = "bench --rate 200 --duration 8s --accounts 4 --first-account 1 --json";
    let running = bench::started(&cluster, line).await;
    // Wait for many transfers, so that the benchmark has been told of some that are then given up.
    let client = cluster.client();
    let kept = eventually(async || {
        let page = client.statement(AccountId(1), None, 100).await.unwrap();
        let oldest = page.entries.get(99).ok_or("too few transfers")?;
        Ok(oldest.position)
    })
    .await;
    signal(&running, Signal::STOP);
    restore(&mut cluster, &format!("--to-position {kept}")).await;
    signal(&running, Signal::CONT);

    let (code, report) = bench::finish(running);
    assert!(code == Some(5) && report["checked"] == false, "{report}");
    cluster.assert_no_last_resort();
}
