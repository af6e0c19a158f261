//! The directories, archives and receipts that the binaries of 0.5.0 and 0.6.0 wrote, in
//! `testing/golden/`, open whole.

use std::fs;
use std::process::Command;

use mendlog_base::Level;
use serde_json::Value;

use crate::cluster::{Cluster, Ran, eventually};
use crate::mistakes::contents;

/// Each golden cluster's name, and the level that it reached.
const LEDGERS: [(&str, u8); 9] = [
    ("level-1", 1),
    ("level-2", 2),
    ("level-3", 3),
    ("level-4", 4),
    ("level-5", 5),
    ("raised-to-5", 5),
    ("0.6.0/level-6", 6),
    ("0.6.0/raised-to-6", 6),
    ("0.6.0/restored", 6),
];

const RECOVER: &str = "recover --data 0 1 2 --replica 0,1,2";
const ARCHIVE: &str = "--archive=file:///proc/self/cwd/store";

/// A stopped cluster, in whose root the golden files with this name have been unpacked. They are
/// 0.5.0's, unless the name begins with another release.
pub fn unpack(name: &str, replicas: usize) -> Cluster {
    let mut cluster = Cluster::unformatted(replicas, &["--geometry=tiny"]);
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/golden");
    let release = if name.contains('/') { "" } else { "0.5.0/" };
    let mut tar = Command::new("tar");
    tar.args([
        "--no-same-owner",
        "-xf",
        &format!("{folder}/{release}{name}.tar.xz"),
    ]);
    Ran::of(tar.current_dir(cluster.root())).assert_ok();
    cluster.working_directory = Some(cluster.root().into());
    cluster
}

/// Runs `recover` or `restore` to see its plan, and again to confirm it. Returns the plan.
pub fn carry_out(cluster: &Cluster, line: &str) -> Value {
    let shown = cluster.run(&format!("{line} --json")).assert_ok();
    let plan: Value = serde_json::from_str(shown.lines().next().unwrap()).unwrap();
    let token = plan["token"].as_str().unwrap();
    cluster
        .run(&format!("{line} --confirm {token}"))
        .assert_ok();
    plan
}

/// Starts a cluster whose ledger was written long ago, and confirms the time. `operate` runs a command.
pub async fn start_late(cluster: &mut Cluster, operate: fn(&Cluster, &str) -> Ran) {
    cluster.start(cluster.all());
    eventually(async || match operate(cluster, "accept-time") {
        ran if ran.code == Some(0) => Ok(()),
        ran => Err(format!("{ran:?}")),
    })
    .await;
}

fn lines(text: &str) -> Vec<Value> {
    let parse = |line| serde_json::from_str(line).unwrap();
    text.lines().map(parse).collect()
}

/// Whether `now` has all that `then` has. Later releases may print more fields.
fn has_all_of(now: &Value, then: &Value) -> bool {
    match then.as_object() {
        Some(fields) => fields.iter().all(|(name, it)| has_all_of(&now[name], it)),
        None => now == then,
    }
}

/// Carries out a plan, and compares the ledger with what the release said of it.
async fn assert_migrates(mut cluster: Cluster, level: u8, line: &str) {
    let plan = carry_out(&cluster, &format!("{line} {ARCHIVE} --gone 0,1,2"));
    assert_eq!(plan["leaves_closed"], true);
    let warning = format!("from level {level} to level {}", Level::NEWEST);
    assert!(plan["warnings"].to_string().contains(&warning), "{plan}");
    start_late(cluster.add_flags([ARCHIVE.into()]), Cluster::run).await;
    assert_is_as_released(&cluster, Level::NEWEST.0, false);
    cluster.run("open").assert_ok();
    assert_goes_on(cluster, level).await;
}

/// Asserts that the ledger is at this level, and has the entries and balances that the release showed.
/// The holds of a ledger that `is_open` are expiring.
fn assert_is_as_released(cluster: &Cluster, level: u8, is_open: bool) {
    for (file, line) in [("log", "log"), ("accounts", "account show 1 2 3")] {
        let said = fs::read_to_string(cluster.root().join(format!("said/{file}.json")));
        let mut then = lines(&said.unwrap());
        for account in then.iter_mut().filter(|_| is_open) {
            account.as_object_mut().unwrap().remove("held");
        }
        let now = lines(&cluster.run(&format!("{line} --json")).assert_ok());
        for (now, then) in now[..then.len()].iter().zip(&then) {
            assert!(has_all_of(now, then), "{then} has become {now}");
        }
    }
    let status = cluster.run("status").stdout;
    assert!(status.contains(&format!("level: {level}")), "{status}");
}

/// Asserts that an open ledger, which the release left at `level`, takes a payment and is whole afterwards.
async fn assert_goes_on(mut cluster: Cluster, level: u8) {
    cluster.run("pay --from 1 --to 2 --amount 1").assert_ok();
    if level >= 2 {
        assert_receipt_is_kept(&cluster);
    }
    cluster.assert_converges().await;
    eventually(async || {
        let status = cluster.replica(0).status().await.unwrap();
        let is_uploaded = status.archive.uploaded_position >= status.commit_position;
        is_uploaded.then_some(()).ok_or(format!("{status:?}"))
    })
    .await;
    cluster.stop(cluster.all());
    cluster.run("verify --data 0").assert_ok();
    let verify = format!("archive verify --replay {ARCHIVE}");
    cluster.run(&verify).assert_ok();
}

/// The release's receipt still verifies, and the migrated ledger proves the same entry.
fn assert_receipt_is_kept(cluster: &Cluster) {
    let verify = |files: &str| {
        let shown = cluster.run(&format!("receipt verify {files} --json"));
        lines(&shown.assert_ok()).remove(0)
    };
    let then = verify("said/receipt.txt --keys said/keys.txt");
    let keys = cluster.run("receipt keys").assert_ok();
    fs::write(cluster.root().join("keys.txt"), keys).unwrap();
    let position = &then["entry"]["position"];
    let get = format!("receipt get --position {position} --keys keys.txt --output receipt.txt");
    cluster.run(&get).assert_ok();
    assert_eq!(
        verify("receipt.txt --keys keys.txt")["entry"],
        then["entry"]
    );
}

#[tokio::test]
async fn recover_migrates_the_directories_of_every_level() {
    for (name, level) in LEDGERS {
        let cluster = unpack(name, 3);
        if level >= 6 {
            // A recovery that is proven to lose nothing would keep the level.
            for replica in [1, 2] {
                fs::remove_dir_all(cluster.data(replica)).unwrap();
                fs::create_dir(cluster.data(replica)).unwrap();
            }
        }
        let plan = cluster.run(&format!("{RECOVER} {ARCHIVE}")).assert_ok();
        let is_marked = plan.contains("an earlier plan has already given this up");
        assert_eq!(is_marked, name == "0.6.0/restored", "{plan}");
        assert_migrates(cluster, level, RECOVER).await;
    }
}

#[tokio::test]
async fn restore_migrates_the_archive_of_every_level() {
    for (name, level) in LEDGERS {
        let cluster = unpack(name, 3);
        for replica in cluster.all() {
            fs::remove_dir_all(cluster.data(replica)).unwrap();
        }
        assert_migrates(cluster, level, "restore --data 0 1 2").await;
    }
}

#[tokio::test]
async fn a_recovery_that_loses_nothing_leaves_level_6_open_until_it_is_raised() {
    for (name, _) in LEDGERS.into_iter().filter(|it| it.1 == 6) {
        let mut cluster = unpack(name, 3);
        let plan = carry_out(&cluster, &format!("{RECOVER} {ARCHIVE} --gone 0,1,2"));
        assert_eq!(plan["leaves_closed"], false);
        start_late(cluster.add_flags([ARCHIVE.into()]), Cluster::run).await;
        assert_is_as_released(&cluster, 6, true);

        cluster.run("status --wait 2m").assert_ok();
        cluster.run("level raise 7 --deadline 2m").assert_ok();

        cluster.assert_converges().await;
        assert_is_as_released(&cluster, 7, true);
        assert_goes_on(cluster, 6).await;
    }
}

#[tokio::test]
async fn a_start_below_level_5_writes_nothing_and_says_what_to_run() {
    for (name, level) in LEDGERS.into_iter().filter(|it| it.1 < 5) {
        let mut cluster = unpack(name, 3);
        cluster.add_flags([ARCHIVE.into()]);
        let before = contents(&cluster.data(0));

        let ran = cluster.start_and_exit(0).await;

        ran.assert_fails(2, &format!("its ledger is at level {level}"))
            .assert_fails(2, "`mendlog level raise 5`")
            .assert_fails(2, "`mendlog recover`");
        assert!(before == contents(&cluster.data(0)));
        cluster.run("verify --data 0").assert_ok();
    }
}

#[tokio::test]
async fn no_replica_offers_less_than_level_5() {
    let mut cluster = Cluster::formatted(1);
    cluster.add_flags(["--max-level=4".into()]);
    let ran = cluster.start_and_exit(0).await;
    ran.assert_fails(2, "serves the levels from 5");
}
