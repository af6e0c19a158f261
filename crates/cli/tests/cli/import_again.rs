//! A file that is imported again pays nothing twice, although another sender runs it, a spreadsheet
//! has saved it, or another release paid it.

use std::fs;
use std::io::{Read, Write};
use std::process::{Child, Stdio};
use std::time::SystemTime;

use mendlog_client::{AccountId, Sender, Transfer, Uuid};

use crate::cluster::{Cluster, Ran, eventually};
use crate::id_window::{
    choose_id_with_date, forget, with_short_window_and_banks, with_short_window_banks_and,
};
use crate::load::pay_all;
use crate::scheme::run_as;

const HEADER: &str = "from,to,amount,reference\n";

fn import(cluster: &Cluster, holder: &str, flags: &str, text: &str) -> Ran {
    let file = format!("{holder}.csv");
    fs::write(cluster.root().join(&file), text).unwrap();
    run_as(cluster, holder, format!("import {file} {flags}").trim())
}

pub async fn balance(cluster: &Cluster, account: u64) -> i64 {
    let state = cluster.client().account(AccountId(account)).await;
    state.unwrap().unwrap().balance
}

#[tokio::test]
async fn a_file_that_a_bank_and_the_operator_both_run_is_paid_once() {
    let cluster = with_short_window_and_banks().await;
    let mut files = Vec::new();
    for order in [["bank-1", "operator"], ["operator", "bank-1"]] {
        let with_id = format!(
            "id,from,to,amount,reference\n{},1,2,1,007x by {}\n",
            Uuid::new_v4(),
            order[0]
        );
        files.push((order, String::new(), with_id));
        let name = format!("--name by-{}", order[0]);
        files.push((order, name, format!("{HEADER}1,2,1000,007x\n")));
    }
    for ([first, _], flags, text) in &files {
        import(&cluster, first, flags, text).assert_ok();
    }
    for is_after_window in [false, true] {
        if is_after_window {
            forget(&cluster).await;
        }
        for ([_, second], flags, text) in &files {
            let said = import(&cluster, second, flags, text).assert_ok();
            assert!(
                said.contains("1 accepted earlier"),
                "{second} {flags}: {said}"
            );
            let saved = import(&cluster, second, flags, &text.replace("007x", "7x"));
            match flags.is_empty() {
                true => saved.assert_fails(6, "line 2: conflict"),
                false => saved.assert_fails(2, "line 2: it resembles"),
            };
        }
        assert_eq!(balance(&cluster, 2).await, 2002);
    }
}

#[tokio::test]
async fn a_bank_and_the_operator_who_start_together_pay_a_file_once() {
    start_a_file_together(Cluster::secure(1).await).await;
}

async fn start_a_file_together(cluster: Cluster) {
    let text = format!("{HEADER}{}", "1,2,1,Fee\n".repeat(500));
    for round in 1..=10 {
        let mut runs = ["bank-1", "operator"].map(|holder| {
            let line = format!(
                "import - --name {round} --tls-ca certs/ca.pem --tls-cert certs/{holder}.pem --tls-key certs/{holder}.key"
            );
            let mut command = cluster.command();
            command.args(line.split(' ')).stdin(Stdio::piped());
            command.stdout(Stdio::null()).stderr(Stdio::null());
            command.spawn().unwrap()
        });
        for run in &mut runs {
            let mut input = run.stdin.take().unwrap();
            input.write_all(text.as_bytes()).unwrap();
        }
        let codes = runs.map(|mut run| run.wait().unwrap().code());
        assert!(codes.contains(&Some(0)), "{codes:?}");
        assert_eq!(balance(&cluster, 2).await, round * 500);
    }
}

#[tokio::test]
async fn each_banks_lines_are_finished_only_by_the_sender_who_began_them() {
    let cluster = Cluster::secure(1).await;
    let may = |holder, lines| import(&cluster, holder, "--name may", &format!("{HEADER}{lines}"));
    let two_banks = "1,2,1,Rent\n3,2,10,Rent\n";
    may("bank-1", two_banks).assert_fails(7, "line 3: refused");
    may("operator", two_banks).assert_ok();
    may("bank-3", two_banks).assert_fails(7, "line 2: refused");
    assert_eq!(balance(&cluster, 2).await, 11);

    let longer = "1,2,1,Rent\n1,2,100,Gas\n";
    may("operator", longer).assert_fails(2, "line 3: it had not run, but bank 1 has begun");
    may("bank-1", longer).assert_ok();
    // An unrelated file may have the same name.
    may("operator", "1,2,1000,Levy\n").assert_ok();
    assert_eq!(balance(&cluster, 2).await, 1111);
}

#[tokio::test]
async fn a_paid_line_that_a_spreadsheet_has_rewritten_stops_the_import() {
    let cluster = Cluster::secure(1).await;
    let open = "account create 4001234567890123 4001234567890120 --bank 2 --currency GBP";
    run_as(&cluster, "operator", open).assert_ok();
    let rewrites = [
        ("1,2,1000,004170", "1,2,1000,4170"),
        ("1,2,1000,1-2", "1,2,1000,02-Jan"),
        ("1,2,1000,123456789012", "1,2,1000,1.23457E+11"),
        ("1,2,1000,Zoë", "1,2,1000,ZoÃ«"),
        ("1,2,1000,Rent", "1,2,1001,Rent"),
        ("1,4001234567890123,1000,", "1,4001234567890120,1000,"),
    ];
    for (name, (paid, saved)) in rewrites.iter().enumerate() {
        let run = |lines: String| {
            import(
                &cluster,
                "bank-1",
                &format!("--name {name}"),
                &format!("{HEADER}{lines}"),
            )
        };
        run(format!("{paid}\n1,99,1,Gas\n")).assert_fails(7, "line 3: refused");
        run(format!("{saved}\n1,3,1,Gas\n")).assert_fails(2, "line 2: it resembles a paid line");
        run("1,3,1,Gas\n".to_owned()).assert_ok();
    }
    assert_eq!(balance(&cluster, 1).await, -6006);

    // What other names have paid since is no obstacle.
    let added = format!("{HEADER}1,2,1000,004170\n1,2,1000,Bonus\n");
    import(&cluster, "bank-1", "--name 0", &added).assert_ok();
    assert_eq!(balance(&cluster, 1).await, -7006);

    let chain = "from,to,amount,reference,linked\n1,2,1,0417,true\n1,3,1,Fee,\n";
    import(&cluster, "bank-1", "--name chain", chain).assert_ok();
    let saved = chain.replace("0417", "\"417\"");
    import(&cluster, "bank-1", "--name chain", &saved).assert_fails(2, "line 2: it resembles");
}

#[tokio::test]
async fn a_long_search_is_refused_at_once_and_a_new_name_needs_none() {
    let cluster = with_short_window_banks_and(["--max-level=5".into()]).await;
    choose_id_with_date(&cluster, Some(1)).await;
    let text = format!("{HEADER}{}", "1,2,1,Fee\n".repeat(500));
    let run = |flags: &str| import(&cluster, "bank-1", flags, &text);
    run("--name may").assert_ok();
    forget(&cluster).await;

    let refused = run("--name may --deadline 10s").assert_fails(6, "with --deadline ");
    let advice = refused.stderr.split("with --deadline ").nth(1).unwrap();
    let flags = format!("--name may --deadline {}", advice.lines().next().unwrap());
    assert!(run(&flags).assert_ok().contains("500 accepted earlier"));
    run("--name june --deadline 10s").assert_ok();

    // A name that could not be kept must not run.
    run_as(&cluster, "operator", "limits set --bank 1 --undated-ids 2").assert_ok();
    run("--name july").assert_fails(1, "limit of undated IDs");
    assert_eq!(balance(&cluster, 2).await, 1000);
}

#[tokio::test]
async fn without_the_archive_an_old_name_stops_and_a_new_name_is_paid() {
    let mut cluster = with_short_window_banks_and(["--max-level=5".into()]).await;
    choose_id_with_date(&cluster, Some(1)).await;
    cluster.stop([0]);
    cluster.add_flags(["--keep=0s".into(), "--prune-with-one-store".into()]);
    cluster.start([0]).settle().await;
    let run = |cluster: &Cluster, flags: &str| {
        let date = humantime::format_rfc3339(SystemTime::now());
        let flags = format!("{flags} --created-at {date}");
        import(cluster, "bank-1", &flags, "from,to,amount\n1,2,1000\n")
    };
    run(&cluster, "--name may").assert_ok();
    let first_log = cluster.data(0).join("log-00000000");
    assert!(first_log.exists());
    forget(&cluster).await;
    // Until the first run is pruned, the search finds it without the archive. Pruning waits for two
    // more checkpoints, which need entries.
    let client = cluster.client();
    eventually(async || {
        if !first_log.exists() {
            return Ok(());
        }
        let filling = (0..10_000).map(|_| Transfer::new(AccountId(3), AccountId(4), 1));
        pay_all(&client, filling.collect()).await;
        Err("the first run is still on the disk".to_owned())
    })
    .await;
    cluster.stop([0]).start([0]).settle().await;
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if status.trouble.is_empty() && status.archive.stores[0].health == "healthy" => {
            Ok(())
        }
        other => Err(format!("{other:?}")),
    })
    .await;
    let archive = cluster.root().join("archive");
    fs::rename(&archive, cluster.root().join("unmounted")).unwrap();
    fs::write(&archive, "not a directory").unwrap();

    for flags in ["--name may --deadline 2s", "--name may --deadline 2s --new"] {
        run(&cluster, flags).assert_fails(5, "could not be ruled out");
    }
    assert_eq!(balance(&cluster, 2).await, 1000);
    run(&cluster, "--name june").assert_ok();
    assert_eq!(balance(&cluster, 2).await, 2000);
}

/// Starts an import, and returns once it has begun. It cannot reach its `last` line until its
/// messages are read, because the refusals above that line fill the pipe.
fn stalled_import(cluster: &Cluster, holder: &str, name: &str, last: &str) -> Child {
    let text = format!("{HEADER}{}{last}", "1,99,1,Gas\n".repeat(6000));
    stalled(cluster, holder, &format!("--name {name}"), &text)
}

/// Starts an import whose messages nobody reads, and returns after the first of them.
fn stalled(cluster: &Cluster, holder: &str, flags: &str, text: &str) -> Child {
    fs::write(cluster.root().join("stalled.csv"), text).unwrap();
    let line = format!(
        "import stalled.csv {flags} --tls-ca certs/ca.pem --tls-cert certs/{holder}.pem --tls-key certs/{holder}.key"
    );
    let mut command = cluster.command();
    command.args(line.split_whitespace());
    command.stdout(Stdio::null()).stderr(Stdio::piped());
    let mut run = command.spawn().unwrap();
    run.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    run
}

#[tokio::test]
async fn a_second_version_of_a_file_does_not_run_beside_the_first() {
    let cluster = Cluster::secure(1).await;
    let orders = [
        ["bank-1", "bank-1"],
        ["bank-1", "operator"],
        ["operator", "bank-1"],
    ];
    for (round, [first, second]) in (1..).zip(orders) {
        let running = stalled_import(&cluster, first, &round.to_string(), "1,2,1000,004170\n");
        let saved = format!("{HEADER}1,2,1000,4170\n");
        let run_saved = || import(&cluster, second, &format!("--name {round}"), &saved);
        let beside = run_saved();
        assert_eq!(running.wait_with_output().unwrap().status.code(), Some(7));
        assert_eq!(balance(&cluster, 2).await, round * 1000);
        beside.assert_fails(2, "another version of this file has begun");
        run_saved().assert_fails(2, "line 2: it resembles");
    }
}

#[tokio::test]
async fn a_file_that_is_edited_after_a_crash_runs_once_the_first_is_finished_or_taken_over() {
    let cluster = Cluster::secure(1).await;
    let edited = |flags: &str| import(&cluster, "bank-1", flags, &format!("{HEADER}1,2,1,Fee\n"));
    for name in ["may", "june"] {
        let mut crashed = stalled_import(&cluster, "bank-1", name, "1,2,1000,Rent\n");
        crashed.kill().unwrap();
        crashed.wait().unwrap();
        edited(&format!("--name {name}")).assert_fails(2, "--take-over");
    }
    let refused = edited("--name may --take-over 1").assert_fails(2, "give --take-over");
    let advice = refused.stderr.split("and give ").nth(1).unwrap().trim();
    edited(&format!("--name may {advice}")).assert_ok();
    run_as(&cluster, "bank-1", "import stalled.csv --name june").assert_fails(7, "were refused");
    edited("--name june").assert_ok();
    assert_eq!(balance(&cluster, 2).await, 1002);
}

#[tokio::test]
async fn a_debit_account_that_a_spreadsheet_has_cut_off_stops_the_import() {
    let cluster = Cluster::secure(1).await;
    for (first, paid, saved) in [
        ("bank-1", "4001234567890123", "4001234567890120"),
        ("operator", "400123456789012789", "400123456789013000"),
        ("bank-1", "9007199254740993", "9007199254740992"),
        ("bank-1", "14001234567890123456", "14001234567890100000"),
    ] {
        let accounts =
            format!("id,bank,currency,overdraft_limit\n{paid},1,GBP,9\n{saved},1,GBP,9\n");
        import(&cluster, "operator", "", &accounts).assert_ok();
        let run = |holder, debit| {
            let text = format!("{HEADER}{debit},2,1,Rent\n");
            import(&cluster, holder, &format!("--name {paid}"), &text)
        };
        run(first, paid).assert_ok();
        run("bank-1", saved).assert_fails(2, "line 2: it resembles");
    }
    assert_eq!(balance(&cluster, 2).await, 4);
}

#[tokio::test]
async fn two_senders_who_start_different_files_together_pay_a_shared_id_once() {
    let cluster = Cluster::secure(1).await;
    let header = "id,from,to,amount\n";
    let line = |id, rest| format!("{},{rest}\n", Uuid::from_u128(id));
    let shared = line(10_000, "1,2,1000");
    let refused: String = (1..=6000).map(|id| line(id, "1,99,1")).collect();
    let running = stalled(
        &cluster,
        "operator",
        "",
        &format!("{header}{refused}{shared}"),
    );
    let other = format!("{header}{shared}{}", line(10_001, "1,3,1"));
    let beside = import(&cluster, "bank-1", "", &other);
    running.wait_with_output().unwrap();
    assert!(balance(&cluster, 2).await < 2000, "the line was paid twice");
    beside.assert_fails(
        2,
        "line 2: it had not run, but the operator has begun a file",
    );
    import(&cluster, "bank-1", "", &other.replace(&shared, "")).assert_ok();
    assert_eq!(balance(&cluster, 1).await, -1001);
}

#[tokio::test]
async fn a_crashed_import_keeps_its_lines_and_finishes_them_under_their_first_date() {
    let cluster = Cluster::secure(1).await;
    let header = "id,from,to,amount\n";
    let line = |id, rest| format!("{},{rest}\n", Uuid::from_u128(id));
    let shared = line(10_000, "1,2,1000");
    let refused: String = (20_000..26_000).map(|id| line(id, "1,99,1")).collect();
    let dated = format!(
        "--created-at {}",
        humantime::format_rfc3339(SystemTime::now())
    );
    let mut crashed = stalled(
        &cluster,
        "bank-1",
        &dated,
        &format!("{header}{refused}{shared}"),
    );
    crashed.kill().unwrap();
    crashed.wait().unwrap();

    let run = |holder, flags| import(&cluster, holder, flags, &format!("{header}{shared}"));
    run("operator", "").assert_fails(2, "bank 1 has begun a file that has it too");
    let rest = format!("{header}{shared}{}", line(10_001, "1,2,1"));
    import(&cluster, "bank-1", "", &rest).assert_fails(2, "line 2: an earlier run claimed it");
    assert_eq!(balance(&cluster, 2).await, 0);
    import(&cluster, "bank-1", &dated, &rest).assert_ok();
    assert!(
        run("operator", "")
            .assert_ok()
            .contains("1 accepted earlier")
    );
    assert_eq!(balance(&cluster, 2).await, 1001);
}

/// The marker that the level 3 release logs for "May-2027".
fn old_marker() -> Transfer {
    Transfer::new(AccountId(u64::MAX - 1), AccountId(u64::MAX), 1)
        .with_id("0a388c08-6f24-8c8e-ae31-6c9a4a41c961".parse().unwrap())
        .with_reference("marker of mendlog import")
        .void()
        .with_id("347b08c9-4a51-8672-8b31-326369a5bfcc".parse().unwrap())
}

/// The line `1,2,5,000417` of "May-2027", as every release logs it.
fn old_line() -> Transfer {
    let id = "fe64c3b4-8c45-8058-84d6-339c1badaf42".parse().unwrap();
    Transfer::new(AccountId(1), AccountId(2), 5)
        .with_reference("000417")
        .with_id_and_date(id, SystemTime::now())
}

const RESAVED: &str = "from;to;amount;reference\n1;2;5;417\n";

#[tokio::test]
async fn a_bank_notices_an_altered_file_that_the_operator_ran_with_the_level_3_command() {
    let cluster = with_short_window_and_banks().await;
    let _refusal = cluster.client().submit(vec![old_marker()]).await.unwrap();
    pay_all(&cluster.client(), vec![old_line()]).await;
    for is_after_window in [false, true] {
        if is_after_window {
            forget(&cluster).await;
        }
        let ran = import(&cluster, "bank-1", "--name May-2027", RESAVED);
        assert_eq!(balance(&cluster, 2).await, 5, "the line was paid twice");
        ran.assert_fails(2, "line 2: it resembles");
    }
}

#[tokio::test]
async fn the_operators_own_refused_line_is_not_taken_for_its_banks() {
    let cluster = with_short_window_and_banks().await;
    let refused = format!("{HEADER}1,99,5,Gas\n");
    import(&cluster, "operator", "--name may", &refused).assert_fails(3, "1 of 1 lines");
    let longer = format!("{refused}1,2,20,Rent\n");
    import(&cluster, "operator", "--name may", &longer).assert_fails(7, "1 of 2 lines");
    assert_eq!(balance(&cluster, 2).await, 20);
}

#[tokio::test]
async fn a_bank_is_shown_the_operators_markers_and_nothing_like_them() {
    let cluster = Cluster::secure(1).await;
    let other = old_marker().with_id(Uuid::new_v4()).with_reference("Rent");
    let ids = [old_marker().id, other.id];
    for holder in ["certs/operator", "certs/bank-3"] {
        let entries = vec![old_marker(), other.clone()];
        let _refusals = cluster.client_as(holder).submit(entries).await.unwrap();
    }
    let bank = cluster.client_as("certs/bank-1");
    for (sender, shown) in [
        (Some(Sender::Operator), 1),
        (Some(Sender::Bank(3)), 0),
        (None, 0),
    ] {
        let found = bank.transfers_in_use(sender, &ids).await.unwrap().entries;
        let found: Vec<Uuid> = found.iter().map(|it| it.transfer().unwrap().id).collect();
        assert_eq!(found, ids[..shown]);
    }
}

#[tokio::test]
async fn a_sender_that_has_claimed_a_file_and_sent_no_line_keeps_the_other_from_running_it() {
    let cluster = Cluster::secure(1).await;
    let id = Uuid::new_v4();
    // The operator's run stops just after logging this, as `markers::claim` makes it.
    let claim_id = Uuid::from_u128(id.as_u128() ^ 0x1c3a_97e5_52d1_6b4f);
    let hold = Transfer::new(AccountId(1), AccountId(u64::MAX), 1).with_id(claim_id);
    let claim = hold.with_reference("claim of mendlog import").void();
    let _refused = cluster.client().pay(claim.with_id(claim_id)).await;

    let text = format!("id,from,to,amount\n{id},1,2,5\n");
    import(&cluster, "bank-1", "", &text).assert_fails(2, "has begun this file");
    import(&cluster, "operator", "", &text).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 5);
}
