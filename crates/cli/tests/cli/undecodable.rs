//! 0.6.0 could log a request that no release can decode. Such a log replays as it did.
//! `testing/golden/0.6.0/capture-undecodable.sh` says what the ledger holds.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::cluster::{Cluster, Ran};
use crate::migration::{carry_out, start_late};

const ARCHIVE: &str = "--archive=file:///proc/self/cwd/store";

fn lines(text: &str) -> Vec<Value> {
    let parse = |line| serde_json::from_str(line).unwrap();
    text.lines().map(parse).collect()
}

/// Bug U1.
#[tokio::test]
async fn requests_that_0_6_0_logged_undecodably_stay_placeholders() {
    let mut cluster = Cluster::unformatted(1, &["--geometry=tiny"]);
    let golden = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/golden/0.6.0");
    let mut tar = Command::new("tar");
    tar.args([
        "--no-same-owner",
        "-xf",
        &format!("{golden}/undecodable.tar.xz"),
    ]);
    Ran::of(tar.current_dir(cluster.root())).assert_ok();
    cluster.working_directory = Some(cluster.root().into());
    let said = |file: &str| lines(&fs::read_to_string(cluster.root().join(file)).unwrap());
    let (log, accounts) = (said("said/log.json"), said("said/accounts.json"));
    let is_placeholder = |entry: &Value| entry["outcome"].is_null();
    let shares_batch = |[first, next]: &[Value; 2]| {
        first["time"] == next["time"] && is_placeholder(first) && !is_placeholder(next)
    };
    assert!(log.array_windows().any(shares_batch));

    let verify = format!("archive verify --replay {ARCHIVE}");
    cluster.run(&verify).assert_ok();
    let recover = format!("recover --data 0 --replica 0 --gone 0 {ARCHIVE}");
    carry_out(&cluster, &recover);
    start_late(cluster.add_flags([ARCHIVE.into()]), Cluster::run).await;

    let replayed = lines(&cluster.run("log --json").assert_ok());
    for (now, then) in replayed[..log.len()].iter().zip(&log) {
        for field in ["position", "client_id", "outcome"] {
            assert_eq!(now[field], then[field], "{then}");
        }
    }
    let balances =
        |accounts: &[Value]| json!(Vec::from_iter(accounts.iter().map(|it| &it["balance"])));
    let now = lines(&cluster.run("account show 1 2 3 --json").assert_ok());
    assert_eq!(balances(&now), balances(&accounts));
    assert_ne!(now[1]["balance"].as_i64().unwrap(), 0);

    let unrun = cluster.run("lookup 00000000-0000-4000-8000-000000000010");
    assert_eq!(unrun.code, Some(4), "{unrun:?}");
}
