//! Denials on real replicas: the command, the file that adds to the log, and starts without that file.

use std::fs;
use std::time::Duration;

use mendlog_client::{AccountId, Client, Transfer};
use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, eventually};

const OPERATOR: &str =
    "--tls-ca certs/ca.pem --tls-cert certs/operator.pem --tls-key certs/operator.key";

/// Runs a command as the operator, and returns what it printed.
pub fn operate(cluster: &Cluster, line: &str) -> String {
    cluster.run(&format!("{line} {OPERATOR}")).assert_ok()
}

/// Waits until the log has a denial of `whom`.
pub async fn wait_for_denial(cluster: &Cluster, whom: &str) {
    eventually(async || {
        let log = operate(cluster, "log");
        log.contains(&format!("{whom} denied"))
            .then_some(())
            .ok_or(log)
    })
    .await;
}

/// Whether the holder of an account can pay from it, and read it, through one replica.
async fn gets_through(cluster: &Cluster, replica: usize, holder: &str, account: u64) -> [bool; 2] {
    let client = Client::new([cluster.address(replica)], cluster.options_of(holder)).unwrap();
    let client = client.with_deadline(Duration::from_secs(20));
    let payment = Transfer::new(AccountId(account), AccountId(account % 3 + 1), 1);
    let (paid, read) = tokio::join!(client.pay(payment), client.account(AccountId(account)));
    [paid.is_ok(), read.is_ok()]
}

#[tokio::test]
async fn a_bank_and_a_certificate_stay_out_of_a_replica_that_was_down_when_they_were_denied() {
    let mut cluster = Cluster::secure(3).await;
    let issued = cluster.certs("--dir certs --issue bank-2");
    let mut words = issued.split_whitespace();
    let serial = words.find(|word| word.starts_with("serial=")).unwrap();
    cluster.copy("certs/bank-2", "stolen");
    cluster.certs("--dir certs --issue bank-2");
    cluster.kill([2]);
    operate(&cluster, &format!("access deny bank-1 {serial}"));

    cluster.start([2]);
    let answers = tokio::join!(
        gets_through(&cluster, 2, "certs/bank-1", 1),
        gets_through(&cluster, 2, "stolen", 2),
        gets_through(&cluster, 2, "certs/bank-2", 2),
    );
    assert_eq!(answers, ([false; 2], [false; 2], [true; 2]));
    let balance = async |id| {
        cluster
            .client()
            .account(AccountId(id))
            .await
            .unwrap()
            .unwrap()
            .balance
    };
    assert_eq!([balance(1).await, balance(2).await], [0, -1]);
    cluster.assert_converges().await;
    assert!(operate(&cluster, "access list").contains("bank-1  at replicas 0, 1, 2"));

    operate(&cluster, "access allow bank-1");
    cluster.assert_converges().await;
    assert_eq!(
        gets_through(&cluster, 2, "certs/bank-1", 1).await,
        [true; 2]
    );
    for command in ["access list", "access deny bank-2"] {
        let as_bank = OPERATOR.replace("operator", "bank-1");
        cluster
            .run(&format!("{command} {as_bank}"))
            .assert_fails(1, "only the operator");
    }
}

#[tokio::test]
async fn a_line_of_the_file_is_logged_in_any_encoding_and_outlasts_the_file() {
    let mut cluster = Cluster::secure(3).await;
    cluster.kill([2]);
    let text = "\u{feff}# Shut out\rbank-1\r".encode_utf16();
    let bytes: Vec<u8> = text.flat_map(u16::to_le_bytes).collect();
    fs::write(cluster.root().join("deny-list"), bytes).unwrap();
    wait_for_denial(&cluster, "bank-1").await;

    // Replica 2's disk is from before the denial, and its file no longer says who was meant.
    cluster.set_deny_list("bnak-1\nbank-2\n");
    cluster.start([2]);
    for (bank, is_served) in [(1, false), (2, false), (3, true)] {
        let answers = gets_through(&cluster, 2, &format!("certs/bank-{bank}"), bank).await;
        assert_eq!(answers, [is_served; 2], "bank {bank}");
    }
    let warnings = cluster.replica(2).status().await.unwrap().warnings;
    assert!(
        warnings.concat().contains("deny-list: line 1"),
        "{warnings:?}"
    );
    cluster.assert_no_last_resort();
}

#[tokio::test]
async fn a_file_in_an_unmarked_encoding_is_named_in_the_status_and_lets_no_denied_bank_in() {
    let cluster = Cluster::secure(1).await;
    let status = async || cluster.replica(0).status().await.unwrap();
    let wait_for_list = async |list: &[&str]| {
        eventually(async || {
            let status = status().await;
            let is_applied = status.denied == list && status.warnings.is_empty();
            is_applied.then_some(()).ok_or(format!("{status:?}"))
        })
        .await;
    };
    cluster.set_deny_list("bank-1\n");
    wait_for_list(&["bank-1"]).await;

    let banks = ["bank-1", "bank-2", "bank-3", "bank-4", "bank-5"];
    let text = |nth: usize| format!("# Soci\u{e9}t\u{e9}\r\n{}\r\n", banks[nth]);
    let utf16 = |nth, order: fn(u16) -> [u8; 2]| text(nth).encode_utf16().flat_map(order).collect();
    let latin: Vec<u8> = text(2).chars().map(|it| it as u8).collect();
    for (nth, bytes, cause) in [
        (
            1,
            utf16(1, u16::to_le_bytes),
            "UTF-16 with no byte order mark",
        ),
        (2, latin, "line 1 is not valid UTF-8"),
        (
            3,
            utf16(3, u16::to_be_bytes),
            "UTF-16 with no byte order mark",
        ),
    ] {
        // A replica that read the file half written would take it for an empty list.
        let draft = cluster.root().join("draft");
        fs::write(&draft, bytes).unwrap();
        fs::rename(draft, cluster.root().join("deny-list")).unwrap();
        eventually(async || {
            let warnings = status().await.warnings.concat();
            let is_named = ["deny-list", cause, "not in force"]
                .iter()
                .all(|it| warnings.contains(it));
            is_named.then_some(()).ok_or(warnings)
        })
        .await;
        assert_eq!(status().await.denied, banks[..=nth]);
    }
    let answers = gets_through(&cluster, 0, "certs/bank-1", 1).await;
    assert_eq!(answers, [false; 2]);

    cluster.set_deny_list(&(text(4) + &banks[..4].join("\r\n")));
    wait_for_list(&banks).await;
}

#[tokio::test]
async fn without_a_usable_file_a_replica_does_not_start_alone() {
    let mut cluster = Cluster::secure(1).await;
    cluster.kill([0]).set_deny_list("bnak-1\n");
    cluster.start_and_exit(0).await.assert_fails(1, "line 1");

    let stale_copy = cluster.data(0).join("last-deny-list");
    fs::write(&stale_copy, "").unwrap();
    cluster.set_deny_list("bank-1\n");
    cluster.start([0]).settle().await;
    assert_eq!(
        gets_through(&cluster, 0, "certs/bank-1", 1).await,
        [false; 2]
    );
    assert_eq!(
        gets_through(&cluster, 0, "certs/bank-2", 2).await,
        [true; 2]
    );
    eventually(async || {
        (!stale_copy.exists())
            .then_some(())
            .ok_or("it is kept".into())
    })
    .await;
    cluster.assert_no_last_resort();
}

#[tokio::test]
async fn an_ascii_line_that_is_appended_to_a_utf_16_file_is_in_force() {
    let cluster = Cluster::secure(1).await;
    let saved = "\u{feff}bank-1\r\n"
        .encode_utf16()
        .flat_map(u16::to_le_bytes);
    let draft = cluster.root().join("draft");
    fs::write(&draft, Vec::from_iter(saved.chain(*b"bank-2\n"))).unwrap();
    fs::rename(draft, cluster.root().join("deny-list")).unwrap();
    let denied = eventually(async || {
        let denied = cluster.replica(0).status().await.unwrap().denied;
        (!denied.is_empty())
            .then_some(denied)
            .ok_or("the file is unread".to_owned())
    })
    .await;
    assert_eq!(
        denied,
        ["bank-1", "bank-2"],
        "the appended line denies nobody"
    );
}

#[tokio::test]
async fn a_replica_that_missed_a_denial_shows_that_bank_no_figures() {
    let mut cluster = Cluster::secure(3).await;
    cluster.kill([0]).settle().await;
    operate(&cluster, "access deny bank-1");
    cluster.kill([1, 2]).start([0]);

    eventually(async || status_as(&cluster, "operator")).await;
    let has_figures = |status: &serde_json::Value| {
        let figures = [
            "durablePosition",
            "commitPosition",
            "storedBytes",
            "freeBytes",
            "peers",
            "version",
        ];
        figures.iter().any(|it| status.get(it).is_some())
    };
    let bare = status_as(&cluster, "bank-1").unwrap();
    assert!(!has_figures(&bare), "{bare}");
    cluster.start([1, 2]);
    eventually(async || {
        assert!(!status_as(&cluster, "bank-1").is_ok_and(|it| has_figures(&it)));
        let status = status_as(&cluster, "bank-2")?;
        has_figures(&status).then_some(()).ok_or(status.to_string())
    })
    .await;
}

#[tokio::test]
async fn a_replica_that_may_have_missed_a_denial_shows_its_figures_only_to_an_operator() {
    let mut cluster = Cluster::secure(3).await;
    cluster.certs("--dir certs --issue auditor,auditor-eve,monitor");
    let sees_status = |cluster: &Cluster, holder| {
        status_as(cluster, holder).is_ok_and(|it| it.get("peers").or(it.get("version")).is_some())
    };
    let sees_page = |cluster: &Cluster, holder: &str, page: &str| {
        let [ca, cert, key] = cluster.files_of(&format!("certs/{holder}"));
        let mut curl = std::process::Command::new("curl");
        curl.arg("--cacert")
            .arg(ca)
            .arg("--cert")
            .arg(cert)
            .arg("--key")
            .arg(key);
        curl.args(["--fail", &format!("https://{}/{page}", cluster.address(0))]);
        curl.output().unwrap().status.success()
    };
    let sees_hash = |cluster: &Cluster, holder: &str| {
        let call = "ReplicaService/GetStateHash";
        cluster
            .curl(&format!("certs/{holder}"), call, &json!({}))
            .is_ok()
    };
    let sight = |cluster: &Cluster, holder| {
        let pages =
            ["metrics", "console.json", "banks.json"].map(|it| sees_page(cluster, holder, it));
        (sees_status(cluster, holder), pages)
    };
    cluster.kill([0]).settle().await;
    operate(&cluster, "access deny auditor-eve");
    cluster.kill([1, 2]).start([0]);
    eventually(async || status_as(&cluster, "operator")).await;
    assert_eq!(sight(&cluster, "auditor-eve"), (false, [false; 3]));
    assert!(!sees_hash(&cluster, "auditor-eve"));

    // The same holds for a replica that loses touch while it runs.
    cluster.start([1, 2]).settle().await;
    let until = async |cluster: &Cluster, holder, expected| {
        let seen = || sight(cluster, holder);
        eventually(async || {
            (seen() == expected)
                .then_some(())
                .ok_or(format!("{holder}: {:?}", seen()))
        })
        .await
    };
    until(&cluster, "auditor", (true, [true; 3])).await;
    assert!(sees_hash(&cluster, "auditor"));
    cluster.kill([1, 2]);
    until(&cluster, "auditor", (false, [false; 3])).await;
    assert_eq!(sight(&cluster, "bank-1"), (false, [false; 3]));
    assert_eq!(sight(&cluster, "monitor"), (false, [true, false, false]));
    assert_eq!(sight(&cluster, "operator"), (true, [true; 3]));
}

fn status_as(cluster: &Cluster, holder: &str) -> Result<serde_json::Value, String> {
    cluster.curl(
        &format!("certs/{holder}"),
        "ReplicaService/GetStatus",
        &json!({}),
    )
}

#[tokio::test]
async fn a_replica_that_starts_on_an_empty_disk_keeps_its_denials_until_it_has_caught_up() {
    let mut cluster = Cluster::secure(3).await;
    cluster.certs("--dir certs --issue operator-eve");
    operate(&cluster, "access deny operator-eve");
    wait_until_remembered(&cluster, "operator-eve").await;
    cluster.kill([0]).settle().await;
    operate(&cluster, "access allow operator-eve");
    fs::remove_dir_all(cluster.data(0)).unwrap();

    [1, 2]
        .into_iter()
        .for_each(|it| cluster.signal(it, Signal::STOP));
    cluster.start([0]);
    eventually(async || status_as(&cluster, "operator")).await;
    assert!(status_as(&cluster, "operator-eve").is_err());
    [1, 2]
        .into_iter()
        .for_each(|it| cluster.signal(it, Signal::CONT));
    eventually(async || status_as(&cluster, "operator-eve")).await;
}

#[tokio::test]
async fn a_line_that_is_never_logged_outlasts_a_restart_with_an_unusable_file() {
    let mut cluster = Cluster::secure(3).await;
    cluster.set_deny_list("operator\n");
    wait_until_remembered(&cluster, "operator").await;
    cluster.kill([0]).set_deny_list("opertaor\n");

    cluster.start([0]);
    eventually(async || status_as(&cluster, "bank-1")).await;
    assert!(status_as(&cluster, "operator").is_err());
    cluster.set_deny_list("");
    eventually(async || status_as(&cluster, "operator")).await;
}

async fn wait_until_remembered(cluster: &Cluster, entry: &str) {
    let path = cluster.root().join("certs/replica-0.founding.denials-0");
    eventually(async || {
        let text = fs::read_to_string(&path).map_err(|it| it.to_string())?;
        text.contains(entry).then_some(()).ok_or(text)
    })
    .await;
}
