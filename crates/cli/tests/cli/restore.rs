//! Tests of the checks that `mendlog restore` makes before it changes anything.

use std::process::Command;

use mendlog_archive::{Addresses, Archive, Identity, Roster};
use serde_json::Value;

use crate::cluster::{BINARY, Cluster, Ran, eventually};
use crate::load::{open_accounts, pay_all};
use mendlog_client::{AccountId, Transfer};

const OPERATOR: &str =
    "--tls-ca certs/ca.pem --tls-cert certs/operator.pem --tls-key certs/operator.key";

async fn pay(cluster: &Cluster, count: usize) {
    let payment = || Transfer::new(AccountId(1), AccountId(2), 1);
    pay_all(
        &cluster.client(),
        std::iter::repeat_with(payment).take(count).collect(),
    )
    .await;
}

/// A running cluster of one, with accounts.
async fn running(flags: &[String]) -> Cluster {
    let mut cluster = Cluster::formatted_with(1, &["--geometry=tiny"]);
    cluster.add_flags(flags.to_vec());
    cluster.start([0]).settle().await;
    open_accounts(&cluster.client()).await;
    cluster
}

fn token(cluster: &Cluster, restore: &str) -> String {
    let plan = cluster.run(&format!("{restore} --json")).assert_ok();
    let plan: Value = serde_json::from_str(&plan).unwrap();
    plan["token"].as_str().unwrap().to_owned()
}

/// The incarnation that a confirmed plan has printed.
pub fn new_incarnation(output: &str) -> u64 {
    let (_, rest) = output.split_once("New incarnation").unwrap();
    rest.split_whitespace().next().unwrap().parse().unwrap()
}

/// The command, with the confirmation of its plan.
pub fn confirmed(cluster: &Cluster, restore: &str) -> String {
    format!("{restore} --confirm {}", token(cluster, restore))
}

/// Runs a confirmed plan, which must ask for `--gone`, and then again with all that it asks for.
#[track_caller]
pub fn declaring_gone(cluster: &Cluster, command: &str) -> Ran {
    let mut command = command.to_owned();
    let mut ran = cluster.run(&command).assert_fails(1, "nothing shows that");
    while let Some((_, rest)) = ran.stderr.split_once("nothing shows that replicas ") {
        let (replicas, rest) = rest.split_once(" of incarnation ").unwrap();
        let incarnation = rest.split(' ').next().unwrap();
        let numbers = replicas.split(|it: char| !it.is_ascii_digit());
        let numbers = numbers.filter(|it| !it.is_empty());
        let names = Vec::from_iter(numbers.map(|it| format!("{it}@{incarnation}")));
        let flag = format!(" --gone {} ", names.join(","));
        assert!(!command.contains(&flag), "{ran:?}");
        command += &flag;
        ran = cluster.run(&command);
    }
    ran
}

#[tokio::test]
async fn a_restore_does_not_stop_an_idle_cluster() {
    let archive = tempfile::tempdir().unwrap();
    let flag = format!("--archive=file://{}", archive.path().display());
    let mut cluster = running(std::slice::from_ref(&flag)).await;
    pay(&cluster, 1).await;
    let restore = format!("restore {flag} --to-position 12 --data new");
    eventually(async || match cluster.run(&restore) {
        ran if ran.stdout.contains("TOKEN") => Ok(()),
        ran => Err(format!("{ran:?}")),
    })
    .await;

    // Show that the replica answers, without racing it against the restore's wait.
    let mut asking = cluster.command();
    let plan = token(&cluster, &restore);
    asking.args(format!("{restore} --confirm {plan} --gone 0").split_whitespace());
    asking
        .stdout(std::process::Stdio::piped())
        .stderr(std::process::Stdio::piped());
    let asking = asking.spawn().unwrap();
    let has_key = async |part: &str| {
        let names = archive.path().join("incarnations").read_dir().unwrap();
        let mut names = names.map(|it| it.unwrap().file_name().into_string().unwrap());
        (names.any(|it| it.contains(part)).then_some(())).ok_or(format!("no {part}"))
    };
    eventually(async || has_key("-call-").await).await;
    crate::cluster::signal(&asking, rustix::process::Signal::STOP);
    eventually(async || has_key("-answered").await).await;
    crate::cluster::signal(&asking, rustix::process::Signal::CONT);
    let refusal = asking.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&refusal.stderr);
    assert!(said.contains("is still running"), "{said}");
    assert!(!cluster.root().join("new").exists());
    pay(&cluster, 1).await;

    let plan = token(cluster.stop([0]), &restore);
    declaring_gone(&cluster, &format!("{restore} --confirm {plan}")).assert_ok();
    cluster.start([0]);
    cluster.wait_for_exit(0).await;
    Ran::of(&mut cluster.start_command(0)).assert_fails(2, "restored elsewhere");
}

/// Runs a cluster of one with an archive in `archive`, and then again without it, so that nothing
/// in the archive can show that it is running.
async fn cut_off_from_its_archive(mut cluster: Cluster) -> Cluster {
    let flags = (cluster.flags)(0);
    let operator = if cluster.root().join("certs").exists() {
        OPERATOR
    } else {
        ""
    };
    let archive = cluster.root().join("archive");
    let flag = format!("--archive=file://{}", archive.display());
    cluster.add_flags([flag.clone()]).start([0]).settle().await;
    open_accounts(&cluster.client()).await;
    eventually(async || {
        let ran = cluster.run(&format!("restore {flag}"));
        let has_log = ran.stdout.contains("positions 1 to");
        has_log.then_some(()).ok_or(format!("{ran:?}"))
    })
    .await;
    let drop = format!("archive drop file://{} {operator}", archive.display());
    cluster.run(&drop).assert_ok();
    cluster.stop([0]).flags = Box::new(move |_| flags.clone());
    cluster.start([0]);
    cluster.settle().await;
    cluster
}

/// Plans and confirms a restore with no address of the cluster, unless `flags` gives one.
fn confirm_restore(cluster: &Cluster, flags: &str) -> Ran {
    let archive = cluster.root().join("archive");
    let restore = format!("restore --archive=file://{} --data new", archive.display());
    let plan = token(cluster, &restore);
    let mut command = cluster.command();
    command.env_remove("MENDLOG_ADDRESSES");
    Ran::of(command.args(format!("{restore} --confirm {plan} {flags}").split_whitespace()))
}

/// Starts the cluster's only replica again on an empty directory, as after the loss of its disk.
async fn restart_empty(cluster: &mut Cluster) {
    cluster.stop([0]);
    std::fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.start([0]);
    let replica = cluster.replica(0);
    eventually(async || replica.status().await.map_err(|it| it.to_string())).await;
}

#[tokio::test]
async fn a_restore_notices_a_running_cluster_that_cannot_write_to_the_store() {
    let cluster = cut_off_from_its_archive(Cluster::formatted(1)).await;

    let running = format!("is still running, at {}", cluster.address(0));
    confirm_restore(&cluster, "").assert_fails(1, &running);

    cluster.signal(0, rustix::process::Signal::STOP);
    confirm_restore(&cluster, "--deadline 2s").assert_fails(1, "unless what listens at");
    cluster.signal(0, rustix::process::Signal::CONT);
    assert!(!cluster.root().join("new").exists());
    pay(&cluster, 1).await;
}

#[tokio::test]
async fn a_restore_notices_a_replica_with_tls_unless_it_says_that_it_is_empty() {
    let mut cluster = cut_off_from_its_archive(Cluster::certified(1)).await;

    std::fs::create_dir(cluster.root().join("new-state")).unwrap();
    let machine = "--founding-file new-state/founding";

    confirm_restore(&cluster, machine).assert_fails(1, "unless what listens at");

    restart_empty(&mut cluster).await;
    let flags = format!("{machine} {OPERATOR}");
    confirm_restore(&cluster, &flags).assert_fails(1, "have stopped");
    confirm_restore(&cluster, &format!("{flags} --gone 0")).assert_ok();
}

#[tokio::test]
async fn a_restore_asks_the_configured_peers_of_a_release_that_records_no_addresses() {
    let mut cluster = cut_off_from_its_archive(Cluster::formatted(1)).await;
    let records = cluster.root().join("archive/incarnations").read_dir();
    for path in records.unwrap().map(|it| it.unwrap().path()) {
        if path.file_name().unwrap().to_string_lossy().contains("-at-") {
            std::fs::remove_file(path).unwrap();
        }
    }

    let peers = format!("--peers {}", cluster.peer_address(0));
    confirm_restore(&cluster, &peers).assert_fails(1, "unless what listens at");

    restart_empty(&mut cluster).await;
    let config = format!("listen = {:?}", cluster.address(0));
    std::fs::write(cluster.root().join("replica.toml"), config).unwrap();
    confirm_restore(&cluster, &format!("{peers} --config replica.toml --gone 0")).assert_ok();
}

#[tokio::test]
async fn a_restore_that_was_cut_short_is_not_finished_unasked_or_after_more_payments() {
    let mut cluster = running(&[]).await;
    cluster.stop([0]);
    let restore = "restore --salvage 0 --gone 0 --data new";
    let confirmed = confirmed(&cluster, restore);
    cluster.run(&confirmed).assert_ok();
    // Leave only the marker, without the flag that says that the restore has finished.
    for entry in cluster.root().join("new").read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.to_string_lossy().contains("recovery-") {
            let mut marker = std::fs::read(&path).unwrap();
            marker[..mendlog_store::BLOCK_SIZE].fill(0);
            std::fs::write(path, marker).unwrap();
        } else {
            std::fs::remove_file(path).unwrap();
        }
    }
    // Nor had it closed the old directory yet.
    for path in cluster
        .data(0)
        .read_dir()
        .unwrap()
        .map(|it| it.unwrap().path())
    {
        if path.to_string_lossy().contains("superseded-") {
            std::fs::remove_file(path).unwrap();
        }
    }
    assert!(!cluster.run(restore).assert_ok().contains("Restored"));

    cluster.start([0]).settle().await;
    pay(&cluster, 1).await;
    cluster.stop([0]);
    let again = cluster.run(&confirmed);
    again.assert_fails(1, "have changed since this plan");
}

#[tokio::test]
async fn without_an_archive_one_run_fills_all_the_directories() {
    let mut cluster = running(&[]).await;
    cluster.stop([0]);
    let restore = &confirmed(&cluster, "restore --salvage 0 --gone 0 --replicas 3");

    let some = cluster.run(&format!("{restore} --data new --replica 1"));

    some.assert_fails(1, "one run must fill");
    assert!(!cluster.root().join("new").exists());
    cluster.run(&format!("{restore} --data a b c")).assert_ok();
}

#[tokio::test]
async fn a_restore_of_many_files_to_six_directories_needs_few_descriptors() {
    let mut cluster = running(&[]).await;
    while !cluster.data(0).join("log-00000030").exists() {
        pay(&cluster, 5_000).await;
    }
    cluster.stop([0]);

    let mut limited = Command::new("sh");
    limited.current_dir(cluster.root());
    limited.args(["-c", "ulimit -n 256 && exec \"$@\"", "sh"]);
    limited.arg(BINARY);
    let restore = "restore --salvage 0 --gone 0 --replicas 6 --data a b c d e f";
    limited.args(confirmed(&cluster, restore).split(' '));
    Ran::of(&mut limited).assert_ok();
}

#[tokio::test]
async fn a_directory_that_has_run_since_its_restore_does_not_bring_back_that_plan() {
    let archive = tempfile::tempdir().unwrap();
    let flag = format!("--archive=file://{}", archive.path().display());
    let mut cluster = running(std::slice::from_ref(&flag)).await;
    eventually(async || {
        let ran = cluster.run(&format!("restore {flag}"));
        let has_log = ran.stdout.contains("positions 1 to");
        has_log.then_some(()).ok_or(format!("{ran:?}"))
    })
    .await;
    cluster.stop([0]);
    std::fs::rename(cluster.data(0), cluster.root().join("old")).unwrap();
    let restore = format!("restore {flag} --data 0 --yes");
    cluster
        .run(&format!("{restore} --salvage old --gone 0"))
        .assert_ok();
    cluster.run(&restore).assert_ok();

    cluster.start([0]);
    eventually(async || match cluster.run("open") {
        ran if ran.code == Some(0) => Ok(()),
        ran => Err(format!("{ran:?}")),
    })
    .await;
    cluster.stop([0]);
    cluster.run(&restore).assert_fails(1, "overwrites nothing");
}

#[tokio::test]
async fn a_store_that_has_lost_every_copy_of_its_identity_can_be_given_another() {
    let archive = tempfile::tempdir().unwrap();
    let flag = format!("--archive=file://{}", archive.path().display());
    let mut cluster = running(std::slice::from_ref(&flag)).await;
    pay(&cluster, 20).await;
    let restore = format!("restore {flag} --to-position 20 --data new");
    eventually(async || match cluster.run(&restore) {
        ran if ran.stdout.contains("TOKEN") => Ok(()),
        ran => Err(format!("{ran:?}")),
    })
    .await;
    cluster.kill([0]);
    std::fs::write(archive.path().join("mendlog-identity"), "").unwrap();
    std::fs::remove_dir_all(archive.path().join("incarnations")).unwrap();
    (cluster.run(&restore)).assert_fails(1, "mendlog archive identify");

    let identify = format!("archive identify {flag} --cluster old --replicas 1 --geometry tiny");
    cluster.run(&identify).assert_ok();

    assert!(cluster.run(&restore).stdout.contains("TOKEN"));
}

#[tokio::test]
async fn a_store_is_not_given_an_identity_with_a_geometry_that_would_hide_its_log() {
    let archive = tempfile::tempdir().unwrap();
    let flag = format!("--archive=file://{}", archive.path().display());
    let mut cluster = running(std::slice::from_ref(&flag)).await;
    // The first part, of 256 blocks, is in the same place with every geometry.
    let has_second_part = || {
        let mut entries = archive.path().read_dir().unwrap();
        entries.any(|it| it.unwrap().path().join("log/0000000000/001").exists())
    };
    let mut paid = 0;
    while !has_second_part() {
        assert!(paid < 2_000_000, "the log is not being archived");
        pay(&cluster, 2_000).await;
        paid += 2_000;
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    let restore = format!("restore {flag} --to-position {paid} --data new");
    eventually(async || match cluster.run(&restore) {
        ran if ran.stdout.contains("TOKEN") => Ok(()),
        ran => Err(format!("{ran:?}")),
    })
    .await;
    cluster.kill([0]);
    let identity = archive.path().join("mendlog-identity");
    std::fs::remove_file(&identity).unwrap();
    std::fs::remove_dir_all(archive.path().join("incarnations")).unwrap();
    std::fs::create_dir(archive.path().join("01-02")).unwrap();
    std::fs::write(archive.path().join("01-02/stray"), "").unwrap();
    let identify = format!("archive identify {flag} --cluster old --replicas 1 --geometry");

    for wrong in ["standard", "small"] {
        (cluster.run(&format!("{identify} {wrong}"))).assert_fails(1, "another geometry");
        assert!(!identity.exists());
    }

    cluster.run(&format!("{identify} tiny")).assert_ok();
    assert!(cluster.run(&restore).stdout.contains("TOKEN"));
}

#[tokio::test]
async fn a_restore_does_not_take_a_cluster_that_it_cannot_reach_for_stopped() {
    let mut cluster = cut_off_from_its_archive(Cluster::formatted(1)).await;
    let records = cluster.root().join("archive/incarnations").read_dir();
    for path in records.unwrap().map(|it| it.unwrap().path()) {
        if path.file_name().unwrap().to_string_lossy().contains("-at-") {
            std::fs::remove_file(path).unwrap();
        }
    }

    confirm_restore(&cluster, "").assert_fails(1, "add --gone 0");

    assert!(!cluster.root().join("new").exists());
    pay(&cluster, 1).await;
    confirm_restore(cluster.kill([0]), "--gone 0").assert_ok();
}

/// A stopped cluster of one that has paid, and the flag of its store.
async fn stopped_with_archive(archive: &std::path::Path) -> (Cluster, String) {
    let flag = format!("--archive=file://{}", archive.display());
    let mut cluster = running(std::slice::from_ref(&flag)).await;
    for _ in 0..12 {
        pay(&cluster, 1).await;
    }
    crate::opening::uploaded(&cluster).await;
    cluster.stop([0]);
    (cluster, flag)
}

#[tokio::test]
async fn a_plan_says_how_much_it_will_copy() {
    let archive = tempfile::tempdir().unwrap();
    let (cluster, flag) = stopped_with_archive(archive.path()).await;
    let restore = format!("restore {flag} --gone 0 --data new");

    let text = cluster.run(&restore).assert_ok();
    let plan = cluster.run(&format!("{restore} --json")).assert_ok();
    let ran = cluster.run(&confirmed(&cluster, &restore));

    assert!(text.contains("That takes 1s at 1 Gbit/s"), "{text}");
    assert!(ran.stderr.contains("copying the log: "), "{ran:?}");
    ran.assert_ok();
    let plan: Value = serde_json::from_str(&plan).unwrap();
    let log = std::fs::read(cluster.root().join("new/log-00000000")).unwrap();
    let blocks = log
        .chunks(4096)
        .filter(|it| it.iter().any(|&byte| byte != 0));
    assert_eq!(plan["bytes_to_copy"], blocks.count() * 4096);
}

#[tokio::test]
async fn an_undo_into_the_mistaken_restores_directory_is_refused() {
    let archive = tempfile::tempdir().unwrap();
    let (cluster, flag) = stopped_with_archive(archive.path()).await;
    let restore = format!("restore {flag} --salvage 0 --gone 0 --data new");
    let mistaken = format!("{restore} --to-position 12");
    let plan = token(&cluster, &mistaken);
    let restored = cluster.run(&format!("{mistaken} --confirm {plan}"));
    let number = new_incarnation(&restored.assert_ok());

    for other in [
        format!("{restore} --from-incarnation 0"),
        format!("{mistaken} --from-incarnation {number}"),
    ] {
        cluster.run(&other).assert_fails(1, "begun already");
    }
    cluster
        .run(&format!("{mistaken} --from-incarnation 0"))
        .assert_ok();
}

#[tokio::test]
async fn a_disk_does_not_show_that_a_replica_which_cannot_be_reached_has_stopped() {
    let archive = tempfile::tempdir().unwrap();
    let (cluster, flag) = stopped_with_archive(archive.path()).await;
    let url: mendlog_server::ArchiveUrl = flag.split_once('=').unwrap().1.parse().unwrap();
    let record = move || {
        let bucket = url.open(mendlog_server::IfAbsent::Fail).unwrap();
        let identity = Identity::read(&*bucket).unwrap();
        // An address with no port is neither accepted nor refused.
        let cut_off = Addresses {
            replica: 0,
            peer: "unreachable".into(),
            client: None,
        };
        let roster = Roster::read(&*bucket).unwrap();
        let store = Archive::new(bucket, identity.ledger, 0, identity.geometry);
        roster.record_addresses(&store, &cut_off).unwrap();
    };
    tokio::task::spawn_blocking(record).await.unwrap();

    let confirm = |command: &str, more: &str| {
        let command = format!("{command} {flag}");
        let plan = token(&cluster, &command);
        cluster.run(&format!("{command} --confirm {plan} {more}"))
    };
    let restore = "restore --salvage 0 --data new";
    confirm(restore, "").assert_fails(1, "--gone 0");
    confirm("recover --data 0", "").assert_fails(1, "--gone 0");
    confirm(restore, "--gone 0").assert_ok();
}

#[tokio::test]
async fn a_plan_from_a_copy_of_a_store_lists_the_real_one() {
    let archive = tempfile::tempdir().unwrap();
    let (cluster, _) = stopped_with_archive(archive.path()).await;
    let copy = cluster.root().join("copy");
    Ran::of(Command::new("cp").arg("-aT").arg(archive.path()).arg(&copy)).assert_ok();

    let plan = cluster.run(&format!("restore --archive=file://{}", copy.display()));

    let real = archive.path().to_str().unwrap();
    assert!(
        plan.stderr.contains(real) || plan.assert_ok().contains(real),
        "the real store is not listed"
    );
}

#[tokio::test]
async fn an_earlier_clusters_addresses_do_not_show_that_a_later_one_has_stopped() {
    let archive = tempfile::tempdir().unwrap();
    let (cluster, flag) = stopped_with_archive(archive.path()).await;
    let confirm = |flags: &str| {
        let command = format!("restore {flag} {flags}");
        let plan = token(&cluster, &command);
        cluster.run(&format!("{command} --confirm {plan}"))
    };
    // This cluster records no address, just like one that runs and cannot write to the store.
    confirm("--data mistaken --gone 0").assert_ok();

    let undo = confirm("--salvage 0 --from-incarnation 0 --data new --gone 0");

    assert_ne!(
        undo.code,
        Some(0),
        "the restored cluster was taken for stopped"
    );
    let gone = undo.stderr.rsplit("add ").next().unwrap().trim().to_owned();
    undo.assert_fails(1, "--gone 0@");
    let undo = "--salvage 0 --from-incarnation 0 --data new";
    confirm(&format!("{undo} --gone 0")).assert_fails(1, "--gone 0@");
    confirm(&format!("{undo} --gone 0 {gone}")).assert_ok();
}

#[tokio::test]
async fn without_an_archive_a_snapshot_does_not_show_that_its_replica_has_stopped() {
    let mut cluster = running(&[]).await;
    let snapshot = cluster.stop([0]).root().join("snapshot");
    Ran::of(
        Command::new("cp")
            .arg("-aT")
            .arg(cluster.data(0))
            .arg(snapshot),
    )
    .assert_ok();
    cluster.start([0]).settle().await;

    let restore = cluster.run(&confirmed(
        &cluster,
        "restore --salvage snapshot --data new --addresses 127.0.0.1:0",
    ));

    restore.assert_fails(1, "--gone 0");
    assert!(!cluster.root().join("new").exists());
}

#[tokio::test]
async fn a_plan_says_that_its_store_may_be_a_copy_at_the_same_url() {
    let archive = tempfile::tempdir().unwrap();
    let (cluster, flag) = stopped_with_archive(archive.path()).await;

    let plan = cluster.run(&format!("restore {flag}")).assert_ok();

    assert!(plan.contains("whether these stores are backups"), "{plan}");
}

#[tokio::test]
async fn addresses_that_a_cluster_has_left_do_not_show_that_it_has_stopped() {
    let mut before = cut_off_from_its_archive(Cluster::formatted(1)).await;

    let mut moved = Cluster::formatted(1);
    std::fs::remove_dir_all(moved.data(0)).unwrap();
    std::fs::rename(before.stop([0]).data(0), moved.data(0)).unwrap();
    moved.start([0]);

    moved.settle().await;

    let restore = confirm_restore(&before, "");

    pay(&moved, 1).await;
    restore.assert_fails(1, "add --gone 0");
}

fn copy(from: &std::path::Path, to: &std::path::Path) {
    Ran::of(Command::new("cp").arg("-aT").arg(from).arg(to)).assert_ok();
}

#[tokio::test]
async fn a_restore_from_a_mirror_at_the_stores_url_keeps_the_old_cluster_from_starting() {
    let archive = tempfile::tempdir().unwrap();
    let (mut cluster, flag) = stopped_with_archive(archive.path()).await;
    let real = cluster.root().join("real-store");
    copy(archive.path(), &real);
    let without_disks = confirmed(&cluster, &format!("restore {flag} --data new"));
    cluster.run(&without_disks).assert_fails(1, "add --gone 0");

    let restore = format!("restore {flag} --salvage 0 --gone 0 --data new");
    cluster.run(&confirmed(&cluster, &restore)).assert_ok();

    std::fs::remove_dir_all(archive.path()).unwrap();
    copy(&real, archive.path());
    cluster.start([0]).wait_for_exit(0).await;
    Ran::of(&mut cluster.start_command(0)).assert_fails(2, "restored elsewhere");
}

#[tokio::test]
async fn not_even_the_directory_in_which_a_replica_ran_shows_that_it_has_stopped() {
    let archive = tempfile::tempdir().unwrap();
    let (cluster, flag) = stopped_with_archive(archive.path()).await;
    copy(&cluster.data(0), &cluster.root().join("copy"));
    let confirm = |command: &str| cluster.run(&confirmed(&cluster, &format!("{command} {flag}")));

    confirm("restore --salvage copy --data new").assert_fails(1, "add --gone 0");
    confirm("recover --data copy").assert_fails(1, "add --gone 0");
    confirm("restore --salvage 0 --data new").assert_fails(1, "add --gone 0");
    confirm("recover --data 0").assert_fails(1, "add --gone 0");

    confirm("recover --data 0 --gone 0").assert_ok();
}

#[tokio::test]
async fn without_an_archive_a_closed_directory_still_gives_the_plan_that_closed_it() {
    let mut cluster = running(&[]).await;
    let restore = "restore --salvage 0 --gone 0 --replicas 3";
    let fill = confirmed(cluster.stop([0]), restore);
    let first = new_incarnation(&cluster.run(&format!("{fill} --data a b c")).assert_ok());

    let next = cluster.run(restore).assert_ok();

    assert!(
        next.contains(&format!("replica 2 of incarnation {first}")),
        "{next}"
    );
}

#[tokio::test]
async fn a_recovery_is_not_repeated_on_a_copy_while_the_recovered_cluster_runs() {
    let mut cluster = running(&[]).await;
    copy(&cluster.stop([0]).data(0), &cluster.root().join("copy"));
    cluster.run("recover --data 0 --save survey").assert_ok();
    let recover = confirmed(&cluster, "recover --survey survey --gone 0");
    cluster.run(&format!("{recover} --data 0")).assert_ok();
    cluster.start([0]).open_and_mark().assert_ok();
    pay(&cluster, 1).await;

    let again = cluster.run(&format!("{recover} --data copy"));

    again.assert_fails(1, "already runs with this plan");
}

#[tokio::test]
async fn without_an_archive_a_restore_is_not_repeated_into_other_directories() {
    let mut cluster = running(&[]).await;
    std::fs::rename(cluster.stop([0]).data(0), cluster.root().join("old")).unwrap();
    let restore = confirmed(&cluster, "restore --salvage old --gone 0");
    for _ in 0..2 {
        cluster.run(&format!("{restore} --data 0")).assert_ok();
    }
    cluster.start([0]).open_and_mark().assert_ok();
    pay(&cluster, 1).await;

    let again = format!("{restore} --data second");
    (cluster.run(&again)).assert_fails(1, "already runs with this plan");
    (cluster.stop([0]).run(&again)).assert_fails(1, "carried out in other directories");
}

#[tokio::test]
async fn copies_that_were_started_but_never_served_do_not_show_that_their_cluster_has_stopped() {
    let mut cluster = Cluster::of(3).await;
    open_accounts(&cluster.client()).await;
    cluster.stop(0..3);
    let mut copies = Cluster::unformatted(3, &[]);
    for replica in 0..3 {
        copy(&cluster.data(replica), &copies.data(replica));
        let tried = copies.start([replica]).replica(replica);
        eventually(async || tried.status().await.map_err(|it| it.to_string())).await;
        copies.kill([replica]);
    }

    let restore = confirmed(&copies, "restore --salvage 0 1 2 --data a b c");

    copies.run(&restore).assert_fails(1, "add --gone 0,1,2");
}

#[tokio::test]
async fn a_copy_in_a_directory_that_once_served_does_not_show_that_its_cluster_has_stopped() {
    let (mut cluster, mut trial) = (running(&[]).await, running(&[]).await);
    let (from, to) = (cluster.stop([0]).data(0), trial.stop([0]).data(0));
    for file in to.read_dir().unwrap() {
        std::fs::remove_file(file.unwrap().path()).unwrap();
    }
    for file in from.read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }

    let restore = confirmed(&trial, "restore --salvage 0 --data new");

    trial.run(&restore).assert_fails(1, "add --gone 0");
}

#[tokio::test]
async fn without_an_archive_a_restore_is_resumed_only_in_its_own_directories() {
    let mut cluster = running(&[]).await;
    std::fs::rename(cluster.stop([0]).data(0), cluster.root().join("old")).unwrap();
    let restore = confirmed(&cluster, "restore --salvage old --gone 0");
    let first = format!("{restore} --data first");
    cluster.run(&first).assert_ok();
    // Leave only the plan, with no flag, as an interrupted run does.
    for file in cluster
        .root()
        .join("first")
        .read_dir()
        .unwrap()
        .map(Result::unwrap)
    {
        if file.file_name().to_string_lossy().starts_with("recovery-") {
            let mut bytes = std::fs::read(file.path()).unwrap();
            bytes[..4096].fill(0);
            std::fs::write(file.path(), bytes).unwrap();
        } else {
            std::fs::remove_file(file.path()).unwrap();
        }
    }

    let elsewhere = cluster.run(&format!("{restore} --data 0"));

    elsewhere.assert_fails(1, "carried out in other directories");
    cluster.run(&first).assert_ok();
}

#[tokio::test]
async fn a_recovery_from_before_a_store_was_added_halts_for_that_stores_payments() {
    let mut cluster = running(&[]).await;
    let early = cluster.root().join("early");
    copy(&cluster.stop([0]).data(0), &early);
    let archive = format!("--archive=file://{}/store", cluster.root().display());
    cluster.add_flags([archive.clone()]);
    pay(cluster.start([0]), 1).await;
    crate::opening::uploaded(&cluster).await;
    crate::recover::copy_directory(&early, &cluster.stop([0]).data(0));
    cluster
        .run(&confirmed(&cluster, "recover --data 0 --gone 0"))
        .assert_ok();

    let replica = cluster.start([0]).replica(0);
    let command = eventually(async || {
        let trouble = replica.status().await.map_err(|it| it.to_string())?.trouble;
        let command = trouble
            .split('`')
            .find(|it| it.starts_with("mendlog recover --branch"));
        command.map(|it| it.replace("mendlog", "")).ok_or(trouble)
    })
    .await;
    let recover = confirmed(cluster.stop([0]), &format!("{command} --data 0 {archive}"));
    let plan = declaring_gone(&cluster, &recover).assert_ok();
    assert!(plan.contains("GIVEN UP"), "{plan}");
    cluster.start([0]).open_and_mark().assert_ok();
    pay(&cluster, 1).await;
    pay(cluster.kill([0]).start([0]), 1).await;
}

#[tokio::test]
async fn a_cluster_that_is_restored_onto_a_copy_of_its_store_does_not_wait_for_the_original() {
    let stores = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|it| stores.path().join(it));
    let [old_flag, new_flag] = [&old, &new].map(|it| format!("--archive=file://{}", it.display()));
    let mut cluster = running(&[old_flag]).await;
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if status.archive.recorded_stores.len() == 1 => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
    std::fs::rename(cluster.stop([0]).data(0), cluster.root().join("salvaged")).unwrap();
    crate::recover::copy_directory(&old, &new);

    let restore = format!("restore {new_flag} --salvage salvaged --data 0 --gone 0");
    cluster.run(&confirmed(&cluster, &restore)).assert_ok();

    cluster.flags = Box::new(move |_| vec!["--insecure".into(), new_flag.clone()]);
    cluster.start([0]).run("account show 1").assert_ok();
}
