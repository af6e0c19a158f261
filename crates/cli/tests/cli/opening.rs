//! Tests of what `mendlog open` and `mendlog archive verify` make of entries that a restore lacks.

use std::fs;
use std::process::Command;

use mendlog_client::{Control, Uuid};
use serde_json::json;

use crate::after_restore::restore_closed;
use crate::cluster::{Cluster, Ran, eventually};
use crate::payments::balance;

const PAY: &str = "pay --from 1 --to 2 --amount 1";

pub async fn uploaded(cluster: &Cluster) {
    eventually(async || {
        let status = cluster.replica(0).status().await.unwrap();
        let is_done = status.archive.stores[0].uploaded_position >= status.commit_position;
        is_done.then_some(()).ok_or(format!("{status:?}"))
    })
    .await;
}

fn copy(cluster: &Cluster, from: &str, to: &str) {
    let mut command = Command::new("cp");
    Ran::of(command.args(["-aT", from, to]).current_dir(cluster.root())).assert_ok();
}

fn flag(cluster: &Cluster, store: &str) -> String {
    format!("--archive=file://{}/{store}", cluster.root().display())
}

/// A closed ledger that was restored with one payment. The directory `later` has a copy of its store
/// from after two more.
async fn restored_from_a_lagging_store() -> Cluster {
    let mut cluster = Cluster::formatted_with(1, &["--geometry=tiny"]);
    cluster.add_flags([flag(&cluster, "archive")]);
    cluster.start([0]).settle().await;
    let accounts = "account create 1 2 --bank 1 --currency GBP --overdraft-limit 100";
    cluster.run(accounts).assert_ok();
    cluster.run(PAY).assert_ok();
    uploaded(&cluster).await;
    copy(cluster.stop([0]), "archive", "lagging");
    cluster.start([0]).run(PAY).assert_ok();
    cluster.run(PAY).assert_ok();
    uploaded(&cluster).await;
    cluster.kill([0]);
    for (from, to) in [("archive", "later"), ("lagging", "archive")] {
        fs::rename(cluster.root().join(from), cluster.root().join(to)).unwrap();
    }
    restore_closed(&mut cluster, "");
    cluster
}

/// Restarts the cluster with one more store, so that its first can be given up.
async fn add_a_store(cluster: &mut Cluster) {
    let second = flag(cluster, "second");
    cluster.stop([0]).add_flags([second]).start([0]);
    eventually(async || {
        let status = cluster.replica(0).status().await;
        let archive = status.map_err(|it| it.to_string())?.archive;
        let is_recorded = archive.recorded_stores.len() == 2;
        is_recorded.then_some(()).ok_or(format!("{archive:?}"))
    })
    .await;
    uploaded(cluster).await;
}

fn token(refusal: &Ran) -> &str {
    &refusal.stderr.split_once("--confirm ").unwrap().1[..32]
}

#[tokio::test]
async fn entries_that_turn_up_after_a_restore_keep_it_closed_until_they_are_given_up() {
    let cluster = restored_from_a_lagging_store().await;
    let verify = format!("archive verify {}", flag(&cluster, "archive"));
    assert_eq!(balance(&cluster, 2), 1);
    uploaded(&cluster).await;
    cluster.run(&verify).assert_ok();

    copy(&cluster, "later", "archive");
    let refusal = cluster
        .run("open")
        .assert_fails(1, "incarnation 0: positions");
    let report = cluster.run(&verify).assert_fails(1, "nobody gave up");
    assert!(report.stdout.contains("NOT IN THE LEDGER"), "{report:?}");
    let wrong = format!("open --confirm {}", "0".repeat(32));
    cluster.run(&wrong).assert_fails(1, "stays closed");
    let incarnation = cluster.replica(0).status().await.unwrap().incarnation;
    let by_api = cluster
        .client()
        .apply_controls(vec![Control::Open { incarnation }])
        .await;
    assert!(by_api.unwrap_err().to_string().contains("stays closed"));
    assert!(cluster.replica(0).status().await.unwrap().closed);

    let token = token(&refusal);
    cluster.run(&format!("open --confirm {token}")).assert_ok();
    cluster.run(PAY).assert_ok();
    assert_eq!(balance(&cluster, 2), 2);
    let log = cluster.run("log").assert_ok();
    assert!(
        log.contains(&format!("as given up, by the plan {token}")),
        "{log}"
    );
    uploaded(&cluster).await;
    assert!(
        cluster
            .run(&verify)
            .assert_ok()
            .contains("given up on purpose")
    );
}

#[tokio::test]
async fn a_store_that_does_not_answer_keeps_the_ledger_closed_until_it_does_or_is_given_up() {
    for returns in [true, false] {
        let mut cluster = restored_from_a_lagging_store().await;
        assert_eq!(balance(&cluster, 2), 1);
        uploaded(&cluster).await;
        if !returns {
            add_a_store(&mut cluster).await;
        }
        let [store, away] = ["archive", "away"].map(|it| cluster.root().join(it));
        fs::rename(&store, &away).unwrap();

        // The check outlasts this deadline, since it tries the store several times.
        let refusal = cluster
            .run("open --deadline 2s")
            .assert_fails(1, "was not read");
        if returns {
            assert!(refusal.stderr.contains("must record"), "{refusal:?}");
            fs::rename(&away, &store).unwrap();
            cluster.run("open").assert_ok();
        } else {
            cluster
                .run(&format!("open --confirm {}", token(&refusal)))
                .assert_ok();
        }
        cluster.run(PAY).assert_ok();
    }
}

#[tokio::test]
async fn a_check_names_an_object_that_gives_a_read_error() {
    let mut cluster = restored_from_a_lagging_store().await;
    let mut path = cluster.kill([0]).root().join("later");
    let first_in = |path: &std::path::Path| {
        let entries = path.read_dir().unwrap().map(|it| it.unwrap().path());
        entries
            .filter(|it| !it.file_name().unwrap().as_encoded_bytes().starts_with(b"."))
            .min()
            .unwrap()
    };
    path = first_in(&path).join("log");
    while path.is_dir() {
        path = first_in(&path);
    }
    // A link to itself cannot be opened, even by root.
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();

    let verify = format!("archive verify {}", flag(&cluster, "later"));
    let report = cluster.run(&verify).assert_fails(1, "cannot be read");
    assert!(report.stdout.contains("NOT READ"), "{report:?}");
    let name = path.file_name().unwrap().to_str().unwrap();
    assert!(report.stdout.contains(name), "{report:?}");
}

/// A closed ledger in whose store a fork of the restored log has turned up. Also returns the hash
/// with which the restored log ends, and a position that the two logs fill differently.
async fn restored_beside_a_fork() -> (Cluster, String, u64) {
    let restored = restored_without_a_fork().await;
    copy(&restored.0, "fork", "archive");
    restored
}

/// The same, while the fork is still in the directory `fork`.
async fn restored_without_a_fork() -> (Cluster, String, u64) {
    let mut cluster = Cluster::formatted_with(1, &["--geometry=tiny"]);
    cluster.add_flags([flag(&cluster, "archive")]);
    cluster.start([0]).settle().await;
    let accounts = "account create 1 2 --bank 1 --currency GBP --overdraft-limit 100";
    cluster.run(accounts).assert_ok();
    uploaded(&cluster).await;
    copy(cluster.stop([0]), "archive", "shared");
    copy(&cluster, "0", "snapshot");
    for payments in [5, 3] {
        cluster.start([0]);
        for _ in 0..payments {
            cluster.run(PAY).assert_ok();
        }
        uploaded(&cluster).await;
        cluster.stop([0]);
        let moves = [
            ("archive", "fork"),
            ("shared", "archive"),
            ("0", "forked"),
            ("snapshot", "0"),
        ];
        for (from, to) in moves.into_iter().filter(|_| payments == 5) {
            fs::rename(cluster.root().join(from), cluster.root().join(to)).unwrap();
        }
    }
    let plan = cluster.run(&format!("restore {} --json", flag(&cluster, "archive")));
    let plan: serde_json::Value = serde_json::from_str(&plan.assert_ok()).unwrap();
    restore_closed(&mut cluster, "");
    assert_eq!(balance(&cluster, 2), 3);
    uploaded(&cluster).await;
    let hash = plan["kept"]["hash"].as_str().unwrap().to_owned();
    (cluster, hash, plan["kept_position"].as_u64().unwrap())
}

/// Restores again with these flags, and opens the ledger.
fn restore_and_open(cluster: &mut Cluster, flags: &str) {
    restore_closed(cluster.stop([0]), flags);
    cluster.run("open").assert_ok();
}

fn resume_feed(cluster: &Cluster, after: u64) -> Ran {
    cluster.run(&format!("log --incarnation 0 --after {after} --limit 1"))
}

#[tokio::test]
async fn a_fork_that_turns_up_after_a_restore_needs_a_plan_that_refuses_its_cursors() {
    let (mut cluster, hash, position) = restored_beside_a_fork().await;

    let refusal = cluster.run("open").assert_fails(1, "--from-incarnation 0");
    assert!(!refusal.stderr.contains("--confirm"), "{refusal:?}");

    let flags = format!("--from-incarnation 0 --branch {hash}");
    restore_and_open(&mut cluster, &flags);
    assert_eq!(balance(&cluster, 2), 3);
    resume_feed(&cluster, 1).assert_ok();
    assert_ne!(resume_feed(&cluster, position).code, Some(0));
}

/// Gives up the fork by naming the restored cluster's log, and not its parent's.
async fn fork_of_an_earlier_incarnation_given_up() -> (Cluster, u64) {
    let (mut cluster, _, position) = restored_beside_a_fork().await;
    let newest = cluster.replica(0).status().await.unwrap().incarnation;
    let restore = format!("restore {}", flag(cluster.stop([0]), "archive"));
    let choices = cluster.run(&restore).assert_fails(1, "--branch").stderr;
    let line = choices.lines().find(|it| it.contains(&newest.to_string()));
    let hash = &line.unwrap().split_once("--branch ").unwrap().1[..32];
    restore_and_open(&mut cluster, &format!("--branch {hash}"));
    (cluster, position)
}

#[tokio::test]
async fn a_cursor_from_a_fork_of_an_earlier_incarnation_is_refused() {
    let (cluster, position) = fork_of_an_earlier_incarnation_given_up().await;

    let resumed = resume_feed(&cluster, position);

    assert_ne!(resumed.code, Some(0), "the cursor was accepted");
    resume_feed(&cluster, 1).assert_ok();
}

/// Restores the running cluster's own log, and returns that cluster's incarnation and last position.
async fn restore_newest(cluster: &mut Cluster) -> (u64, u64) {
    uploaded(cluster).await;
    let status = cluster.replica(0).status().await.unwrap();
    let flags = format!("--from-incarnation {}", status.incarnation);
    restore_closed(cluster.stop([0]), &flags);
    (status.incarnation, status.commit_position)
}

#[tokio::test]
async fn a_fork_from_two_restores_ago_keeps_the_ledger_closed_and_sends_feeds_back_once() {
    let (mut cluster, _, position) = restored_without_a_fork().await;
    cluster.run("open").assert_ok();
    let (first, _) = restore_newest(&mut cluster).await;
    assert_eq!(balance(&cluster, 2), 3);
    uploaded(&cluster).await;
    copy(&cluster, "fork", "archive");

    let advice = format!("--from-incarnation {first}");
    let refusal = cluster.run("open").assert_fails(1, &advice);
    assert!(!refusal.stderr.contains("--confirm"), "{refusal:?}");
    restore_and_open(&mut cluster, &advice);
    assert_ne!(resume_feed(&cluster, position).code, Some(0));

    let (third, end) = restore_newest(&mut cluster).await;
    cluster.run("open").assert_ok();
    assert_ne!(resume_feed(&cluster, position).code, Some(0));
    let resume = format!("log --incarnation {third} --after {end} --limit 1");
    cluster.run(&resume).assert_ok();
}

#[tokio::test]
async fn a_store_passes_its_check_once_its_other_log_is_given_up() {
    let (cluster, _) = fork_of_an_earlier_incarnation_given_up().await;
    uploaded(&cluster).await;

    let check = cluster.run(&format!("archive verify {}", flag(&cluster, "archive")));

    assert_eq!(check.code, Some(0), "{}", check.stderr);
}

#[tokio::test]
async fn open_lists_a_store_that_is_unmounted_as_not_read() {
    let cluster = restored_from_a_lagging_store().await;
    assert_eq!(balance(&cluster, 2), 1);
    uploaded(&cluster).await;
    let [store, away] = ["archive", "away"].map(|it| cluster.root().join(it));
    let bare = cluster.root().join("bare");
    fs::create_dir(&bare).unwrap();
    // This makes it read-only, even for root, so the replica cannot claim it as a new store.
    fs::write(bare.join(".incoming"), "").unwrap();
    fs::rename(&store, &away).unwrap();
    fs::rename(&bare, &store).unwrap();

    cluster.run("open").assert_fails(1, "was not read");
}

#[tokio::test]
async fn open_lists_an_unmounted_store_as_not_read_although_its_mount_point_has_been_filled() {
    let cluster = restored_from_a_lagging_store().await;
    assert_eq!(balance(&cluster, 2), 1);
    uploaded(&cluster).await;
    let [store, away] = ["archive", "away"].map(|it| cluster.root().join(it));
    fs::rename(&store, &away).unwrap();
    fs::create_dir_all(&store).unwrap();
    let identity = store.join("mendlog-identity");
    eventually(async || identity.exists().then_some(()).ok_or("unclaimed".into())).await;
    uploaded(&cluster).await;

    cluster.run("open").assert_fails(1, "was not read");
}

#[tokio::test]
async fn a_plan_names_the_restrictions_that_it_undoes_and_opening_asks_about_them() {
    let mut cluster = Cluster::formatted_with(1, &["--geometry=tiny"]);
    cluster.start([0]).settle().await;
    let accounts = "account create 1 2 --bank 1 --currency GBP --overdraft-limit 100";
    cluster.run(accounts).assert_ok();
    cluster.run("account freeze 2").assert_ok();
    let kept = cluster.replica(0).status().await.unwrap().commit_position;
    cluster.run("account freeze 1").assert_ok();
    cluster.run("access deny bank-1").assert_ok();
    cluster.run("bank sign-off 1").assert_ok();
    fs::rename(cluster.stop([0]).data(0), cluster.root().join("old")).unwrap();
    let restore = format!("restore --salvage old --gone 0 --data 0 --to-position {kept}");

    let plan = cluster.run(&restore).assert_ok();

    assert!(plan.contains("undoes the freeze of account 1"), "{plan}");
    assert!(plan.contains("undoes the denial of bank-1"), "{plan}");
    assert!(plan.contains("on what bank 1 takes"), "{plan}");
    assert!(!plan.contains("account 2"), "{plan}");
    let confirm = format!("--confirm {}", &plan.split_once("TOKEN: ").unwrap().1[..32]);
    cluster.run(&format!("{restore} {confirm}")).assert_ok();
    let refusal = cluster.start([0]).run("open").assert_fails(1, "freezes");
    assert!(cluster.replica(0).status().await.unwrap().closed);
    let confirm = format!("open --confirm {}", token(&refusal));
    cluster.run(&confirm).assert_ok();
    assert!(!cluster.replica(0).status().await.unwrap().closed);
}

#[tokio::test]
async fn entries_that_turn_up_once_the_ledger_is_open_can_be_recorded_as_given_up() {
    let cluster = restored_from_a_lagging_store().await;
    let verify = format!("archive verify {}", flag(&cluster, "archive"));
    cluster.run("open").assert_ok();
    cluster.run(PAY).assert_ok();
    uploaded(&cluster).await;
    copy(&cluster, "later", "archive");
    let report = cluster.run(&verify).assert_fails(1, "nobody gave up");
    let wrong = format!("open --confirm {}", "0".repeat(32));
    cluster.run(&wrong).assert_fails(1, "token was refused");

    let confirm = format!("open --confirm {}", token(&report));
    cluster.run(&confirm).assert_ok();

    uploaded(&cluster).await;
    let report = cluster.run(&verify).assert_ok();
    assert!(report.contains("given up on purpose"), "{report}");
}

/// A cluster of this many replicas that has been restored, and not started yet.
async fn restored(replicas: usize) -> Cluster {
    let mut cluster = Cluster::formatted(replicas);
    cluster.add_flags([flag(&cluster, "archive")]);
    cluster
        .start(0..replicas)
        .run("account create 1 2 --bank 1 --currency GBP --overdraft-limit 100")
        .assert_ok();
    // Replica 0 may not have heard of that commit yet.
    cluster.assert_converges().await;
    uploaded(&cluster).await;
    cluster.stop(0..replicas);
    (0..replicas).for_each(|it| fs::remove_dir_all(cluster.data(it)).unwrap());
    let all = Vec::from_iter(cluster.all().map(|it| it.to_string()));
    let restore = format!(
        "restore {} --data {} --gone {}",
        flag(&cluster, "archive"),
        all.join(" "),
        all.join(",")
    );
    cluster
        .run(&crate::restore::confirmed(&cluster, &restore))
        .assert_ok();
    cluster
}

/// Runs a command until it succeeds.
async fn succeeds(cluster: &Cluster, line: &str) {
    eventually(async || match cluster.run(line) {
        ran if ran.code == Some(0) => Ok(()),
        ran => Err(format!("{ran:?}")),
    })
    .await
}

/// Runs `open` at one replica until it is refused for this reason. It must never succeed.
async fn stays_closed_at(cluster: &Cluster, replica: usize, why: &str) -> Ran {
    eventually(async || {
        let ran = cluster.run(&format!("open --addresses {}", cluster.address(replica)));
        assert_ne!(ran.code, Some(0), "{ran:?}");
        match ran.stderr.contains(why) {
            true => Ok(ran),
            false => Err(format!("{ran:?}")),
        }
    })
    .await
}

/// A closed cluster in which member 0 has heard that member 2 has a further store.
async fn with_a_store_that_only_member_2_has(replicas: usize) -> Cluster {
    let mut cluster = restored(replicas).await;
    let other = flag(&cluster, "other");
    let flags = std::mem::replace(&mut cluster.flags, Box::new(|_| Vec::new()));
    cluster.flags = Box::new(move |replica| {
        let further = (replica == 2).then(|| other.clone());
        flags(replica).into_iter().chain(further).collect()
    });
    cluster.start(0..replicas);
    // The first view needs all three restored disks.
    for replica in cluster.all() {
        let read = format!("account show 1 --addresses {}", cluster.address(replica));
        succeeds(&cluster, &read).await;
    }
    // Member 0 has then had its gossip.
    eventually(async || match cluster.replica(0).status().await {
        Ok(status)
            if status
                .peers
                .iter()
                .any(|it| it.replica == 2 && it.applied_position > 0) =>
        {
            Ok(())
        }
        other => Err(format!("{other:?}")),
    })
    .await;
    cluster
}

#[tokio::test]
async fn a_member_that_returns_with_the_same_stores_as_the_others_needs_no_token() {
    let mut cluster = with_a_store_that_only_member_2_has(3).await;
    stays_closed_at(cluster.kill([2]), 0, "another store that member 2 had").await;

    let other = flag(&cluster, "other");
    let flags = std::mem::replace(&mut cluster.flags, Box::new(|_| Vec::new()));
    cluster.flags = Box::new(move |it| flags(it).into_iter().filter(|it| *it != other).collect());
    cluster.start([2]);

    succeeds(&cluster, "open").await;
    cluster.run(PAY).assert_ok();
}

#[tokio::test]
async fn the_retry_of_an_open_with_a_token_gets_its_first_answer_and_logs_nothing() {
    let mut cluster = restored_from_a_lagging_store().await;
    assert_eq!(balance(&cluster, 2), 1);
    add_a_store(&mut cluster).await;
    let [store, away] = ["archive", "away"].map(|it| cluster.root().join(it));
    fs::rename(&store, &away).unwrap();
    let refusal = cluster.run("open").assert_fails(1, "was not read");
    let incarnation = cluster.replica(0).status().await.unwrap().incarnation;
    let open = json!({"incarnation": incarnation.to_string(), "confirm": token(&refusal)});
    let request =
        json!({"clientId": Uuid::new_v4(), "requestNumber": 1, "controls": [{"open": open}]});
    let url = format!(
        "http://{}/mendlog.v1.LedgerService/ApplyControls",
        cluster.address(0)
    );
    let send = async || match crate::curl::call(Command::new("curl"), &url, &request)? {
        error if error.get("code").is_some() => Err(error.to_string()),
        answer => Ok(answer),
    };
    let first = eventually(&send).await;
    let records = || {
        cluster
            .run("log")
            .assert_ok()
            .matches(token(&refusal))
            .count()
    };
    assert_eq!(records(), 1);

    assert_eq!(eventually(&send).await, first);

    assert_eq!(records(), 1);
}

#[tokio::test]
async fn the_store_of_a_member_that_has_gone_can_be_given_up_without_a_restart() {
    let mut cluster = with_a_store_that_only_member_2_has(3).await;
    let open = format!("open --addresses {}", cluster.address(0));
    let refused_for = async |cluster: &Cluster, why: &str| {
        eventually(async || match cluster.run(&open) {
            ran if ran.stderr.contains(why) => Ok(ran),
            ran => Err(format!("{ran:?}")),
        })
        .await
    };
    refused_for(&cluster, "member 2 has more stores").await;

    let refusal = refused_for(cluster.kill([2]), "another store that member 2 had").await;

    cluster
        .run(&format!("{open} --confirm {}", token(&refusal)))
        .assert_ok();
    cluster.run(PAY).assert_ok();
}

/// Gives member 2 and the rest these stores, from their next starts.
fn give_stores(cluster: &mut Cluster, of_member_2: &[&str], of_rest: &[&str]) {
    let flags =
        [of_rest, of_member_2].map(|it| Vec::from_iter(it.iter().map(|name| flag(cluster, name))));
    let others = std::mem::replace(&mut cluster.flags, Box::new(|_| Vec::new()));
    cluster.flags = Box::new(move |replica| {
        let others = others(replica).into_iter();
        let others = others.filter(|it| !it.starts_with("--archive="));
        others
            .chain(flags[usize::from(replica == 2)].clone())
            .collect()
    });
}

#[tokio::test]
async fn a_member_that_has_another_url_for_the_same_store_needs_no_token() {
    let mut cluster = restored(3).await;
    std::os::unix::fs::symlink("archive", cluster.root().join("alias")).unwrap();
    give_stores(&mut cluster, &["alias"], &["archive"]);

    let open = format!("open --addresses {}", cluster.start(0..3).address(0));

    eventually(async || match cluster.run(&open) {
        ran if ran.code == Some(0) => Ok(()),
        ran => {
            assert!(!ran.stderr.contains("another store that member"), "{ran:?}");
            Err(format!("{ran:?}"))
        }
    })
    .await;
}

/// Bug W310.
#[tokio::test]
async fn a_store_that_only_one_member_has_is_given_nothing_that_an_opening_could_miss() {
    let cluster = with_a_store_that_only_member_2_has(3).await;

    stays_closed_at(&cluster, 0, "member 2 has more stores").await;
    uploaded(&cluster).await;

    let objects = crate::s3::files_under(&cluster.root().join("other"));
    let mut paths = objects.iter().map(|it| it.0.to_string_lossy());
    assert!(!paths.any(|it| it.contains("/log/")), "{objects:?}");
}
