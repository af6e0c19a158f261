//! Tests that no denial of the replicas' own certificates leaves the cluster unable to undo it.

use std::fs;
use std::process::Command;

use futures::future::join_all;
use mendlog_client::Uuid;

use crate::cluster::{Cluster, Ran, eventually};
use crate::members::{operate, pay};

/// The serial number of the certificate in a replica's file, as `serial=HEX`.
pub fn serial_of(cluster: &Cluster, replica: usize) -> String {
    let mut openssl = Command::new("openssl");
    openssl.args(["x509", "-noout", "-serial", "-in"]);
    openssl.arg(cluster.root().join(format!("certs/replica-{replica}.pem")));
    Ran::of(&mut openssl).assert_ok().trim().to_owned()
}

fn through(cluster: &Cluster, replica: usize, line: &str) -> Ran {
    operate(
        cluster,
        &format!("{line} --addresses {}", cluster.address(replica)),
    )
}

/// A refusal that follows a slow attempt is rightly reported as an unknown outcome, so this asks again after one.
async fn assert_denial_is_refused(cluster: &Cluster, serials: &str) {
    let deny = async || match through(cluster, 0, &format!("access deny {serials}")) {
        ran if ran.code == Some(5) && ran.stderr.contains("nothing was denied") => Err(ran.stderr),
        ran => Ok(ran),
    };
    eventually(deny).await.assert_fails(3, "nothing was denied");
}

#[tokio::test]
async fn a_denial_that_would_leave_no_quorum_is_refused_until_the_certificates_are_renewed() {
    let mut cluster = Cluster::secure(3).await;
    let [a, b, c] = [0, 1, 2].map(|replica| serial_of(&cluster, replica));
    let deny = |serials: &str| through(&cluster, 0, &format!("access deny {serials}"));
    assert_denial_is_refused(&cluster, &format!("{b} {c}")).await;
    deny(&c).assert_ok();
    deny(&c).assert_ok();
    assert_denial_is_refused(&cluster, &b).await;
    assert_denial_is_refused(&cluster, &a).await;
    pay(&cluster).await;

    // The links keep the old certificates.
    cluster.certs("--dir certs --issue replica-0,replica-1,replica-2");
    for replica in cluster.all() {
        eventually(async || {
            let log = cluster.log(replica);
            log.contains("CertificatesChanged").then_some(()).ok_or(log)
        })
        .await;
    }
    deny(&format!("{a} {b}")).assert_ok();
    cluster.settle().await;
    pay(&cluster).await;
}

#[tokio::test]
async fn the_retry_of_a_denial_gets_its_first_answer_although_a_new_one_would_be_refused() {
    assert_denial_is_answered_again(Cluster::secure(3).await, Uuid::new_v4(), 1).await;
}

#[tokio::test]
async fn the_retry_of_a_denial_gets_its_first_answer_although_that_is_not_in_memory() {
    // The client table remembers fewer gaps than this in a client's numbers.
    const GAPS: u64 = 1100;
    let cluster = Cluster::secure(3).await;
    let client = Uuid::new_v4();
    let [ca, cert, key] = cluster.files_of("certs/operator");
    let url = format!(
        "https://{}/mendlog.v1.LedgerService/CreateAccounts",
        cluster.address(0)
    );
    let mut curl = Command::new("curl");
    for nth in 1..=GAPS {
        let account = serde_json::json!({"id": 1000 + nth, "bank": 1, "currency": "GBP"});
        let request = serde_json::json!({"clientId": client, "requestNumber": 2 * nth, "accounts": [account]});
        curl.arg(if nth == 1 { "--fail-early" } else { "--next" });
        curl.arg("--cacert").arg(&ca);
        curl.arg("--cert").arg(&cert).arg("--key").arg(&key);
        curl.args(["--silent", "--fail", "--retry", "20"]);
        curl.args(["--header", "content-type: application/json"]);
        curl.args(["--data", &request.to_string(), &url]);
    }
    Ran::of(&mut curl).assert_ok();

    assert_denial_is_answered_again(cluster, client, 2 * GAPS + 2).await;
}

/// Denies a replica under this request ID, undoes that, and retries when a new denial would be refused.
async fn assert_denial_is_answered_again(mut cluster: Cluster, client: Uuid, number: u64) {
    let serial = serial_of(&cluster, 2);
    let control = serde_json::json!({"setAccess": {"certificateSerial": serial.trim_start_matches("serial=")}});
    let request =
        serde_json::json!({"clientId": client, "requestNumber": number, "controls": [control]});
    let send = async |cluster: &Cluster| {
        eventually(async || {
            cluster
                .curl("certs/operator", "LedgerService/ApplyControls", &request)
                .and_then(|it| match it.get("code") {
                    None => Ok(it),
                    Some(_) => Err(it.to_string()),
                })
        })
        .await
    };
    let first = send(&cluster).await;
    through(&cluster, 0, &format!("access allow {serial}")).assert_ok();
    cluster.settle().await;
    cluster.kill([1]);

    assert_denial_is_refused(&cluster, &serial).await;
    assert_eq!(send(&cluster).await, first);
    pay(&cluster).await;
}

#[tokio::test]
async fn denials_that_are_sent_together_to_different_replicas_leave_a_quorum() {
    let cluster = Cluster::secure(6).await;
    let lines = [3, 4, 5].map(|it| format!("access deny {}", serial_of(&cluster, it)));
    let [ca, cert, key] = cluster.files_of("certs/operator");
    let runs = lines.iter().enumerate().map(|(replica, line)| {
        let mut command = cluster.command();
        command
            .args(line.split(' '))
            .args(["--addresses", &cluster.address(replica)]);
        command
            .arg("--tls-ca")
            .arg(&ca)
            .arg("--tls-cert")
            .arg(&cert)
            .arg("--tls-key")
            .arg(&key);
        tokio::task::spawn_blocking(move || Ran::of(&mut command))
    });
    let mut runs = Vec::from_iter(join_all(runs).await.into_iter().map(Result::unwrap));
    runs.sort_by_key(|it| it.code);
    let [first, second, third] = runs.try_into().unwrap();
    first.assert_ok();
    second.assert_ok();
    // An attempt that timed out may still run, so the refusal of the next leaves the outcome unknown.
    let timed_out = third.stderr.contains("the outcome is unknown: members");
    third.assert_fails(if timed_out { 5 } else { 3 }, "nothing was denied");
    let log = through(&cluster, 0, "log").assert_ok();
    assert_eq!(log.matches(" denied").count(), 2, "{log}");
    pay(&cluster).await;
}

#[tokio::test]
async fn one_replicas_deny_list_does_not_log_the_certificates_of_half_the_cluster() {
    let mut cluster = Cluster::certified(6);
    let flags = std::mem::replace(&mut cluster.flags, Box::new(|_| Vec::new()));
    cluster.flags = Box::new(move |replica| {
        let own = |flag: String| flag.replace("/deny-list", &format!("/deny-list-{replica}"));
        flags(replica).into_iter().map(own).collect()
    });
    let list_of = |cluster: &Cluster, replica| cluster.root().join(format!("deny-list-{replica}"));
    for replica in cluster.all() {
        fs::write(list_of(&cluster, replica), "").unwrap();
    }
    let mut cluster = cluster.start_with_banks().await;
    let primary = cluster.settle().await;
    let lines = [2, 3, 4]
        .map(|it| serial_of(&cluster, (primary + it) % 6))
        .join("\n");
    fs::write(list_of(&cluster, (primary + 1) % 6), lines + "\nbank-1\n").unwrap();

    let log = eventually(async || {
        let log = through(&cluster, primary, "log").assert_ok();
        log.contains("bank-1 denied")
            .then(|| log.clone())
            .ok_or(log)
    });
    let log = log.await;
    assert_eq!(log.matches(" denied").count(), 1, "{log}");
    pay(&cluster).await;
}

#[tokio::test]
async fn a_list_that_denied_the_replicas_can_be_corrected_across_a_restart() {
    let mut cluster = Cluster::secure(3).await;
    let serials = [0, 1, 2].map(|replica| serial_of(&cluster, replica));
    cluster.set_deny_list(&serials.join("\n"));
    for replica in cluster.all() {
        let name = format!("certs/replica-{replica}.founding.denials-{replica}");
        eventually(async || {
            let text = fs::read_to_string(cluster.root().join(&name)).unwrap_or_default();
            (text.lines().count() == serials.len())
                .then_some(())
                .ok_or(text)
        })
        .await;
    }
    cluster.kill([0, 1, 2]).set_deny_list("");
    cluster.start([0, 1, 2]).settle().await;
    pay(&cluster).await;
}

#[tokio::test]
async fn a_restored_founder_says_that_its_certificate_is_denied_and_joins_with_a_new_one() {
    let mut cluster = Cluster::secure(3).await;
    let serial = serial_of(&cluster, 2);
    through(&cluster, 0, &format!("access deny {serial}")).assert_ok();
    restore_in_place(&mut cluster, "");

    cluster.start([0, 2]);

    // OpenSSL pads the number to whole bytes, and the status does not.
    let serial = serial.replace("=0", "=");
    eventually(async || match cluster.replica(2).status().await {
        Ok(status) if status.trouble.contains(&format!("{serial}, is denied")) => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
    cluster.certs("--dir certs --issue replica-2");
    through(cluster.start([1]), 2, "access list").assert_ok();
}

/// Stops a cluster, and restores it from its own disks onto the same machines.
pub fn restore_in_place(cluster: &mut Cluster, flags: &str) {
    cluster.stop(cluster.all());
    for replica in cluster.all() {
        let old = cluster.root().join(format!("old-{replica}"));
        fs::rename(cluster.data(replica), old).unwrap();
    }
    let list =
        |prefix, comma| Vec::from_iter(cluster.all().map(|it| format!("{prefix}{it}"))).join(comma);
    let (old, new, gone) = (list("old-", " "), list("", " "), list("", ","));
    let restore = format!("restore --salvage {old} --data {new} --gone {gone} {flags}");
    operate(cluster, &crate::restore::confirmed(cluster, &restore)).assert_ok();
}

/// Denies some replicas' certificates, and returns the stopped cluster once a restore has undone that.
async fn restored_to_before_denials(replicas: usize, denied: &[usize]) -> Cluster {
    let mut cluster = Cluster::secure(replicas).await;
    cluster.assert_converges().await;
    let kept = cluster.replica(0).status().await.unwrap().commit_position;
    let serials = Vec::from_iter(denied.iter().map(|&it| serial_of(&cluster, it))).join(" ");
    through(&cluster, 0, &format!("access deny {serials}")).assert_ok();
    for replica in 0..2 {
        let name = format!("certs/replica-{replica}.founding.denials-{replica}");
        let list = cluster.root().join(name);
        eventually(async || list.exists().then_some(()).ok_or("no list".into())).await;
    }

    restore_in_place(&mut cluster, &format!("--to-position {kept}"));
    cluster
}

#[tokio::test]
async fn machines_forget_a_denial_that_a_restore_has_undone() {
    let mut cluster = restored_to_before_denials(3, &[2]).await;

    through(cluster.start(0..3), 2, "access list").assert_ok();
}

#[tokio::test]
#[should_panic(expected = "it has not rebuilt")]
async fn known_bug_w241_an_empty_machine_forgets_a_denial_that_a_restore_has_undone() {
    let mut cluster = restored_to_before_denials(6, &[4, 5]).await;
    for replica in 0..2 {
        fs::remove_dir_all(cluster.data(replica)).unwrap();
    }
    through(cluster.start(2..6), 4, "access list").assert_ok();

    let read = through(cluster.start(0..2), 0, "approval list --deadline 15s");

    assert_eq!(read.code, Some(0), "it has not rebuilt: {read:?}");
}

/// Reads through a replica that was down when the primary's denial was ended.
async fn read_after_a_missed_end_of_denial() -> Ran {
    let mut cluster = Cluster::secure(5).await;
    let primary = cluster.settle().await;
    let (denied, absent) = ((primary + 1) % 5, (primary + 2) % 5);
    let serial = serial_of(&cluster, denied);
    through(&cluster, absent, &format!("access deny {serial}")).assert_ok();
    let name = format!("certs/replica-{absent}.founding.denials-{absent}");
    let list = cluster.root().join(name);
    eventually(async || list.exists().then_some(()).ok_or("no list".into())).await;
    cluster.stop([absent]);
    through(&cluster, primary, &format!("access allow {serial}")).assert_ok();
    eventually(
        async || match operate(&cluster, &format!("hand-over --to {denied}")) {
            ran if ran.code == Some(0) => Ok(()),
            ran => Err(ran.stderr),
        },
    )
    .await;

    cluster.start([absent]);
    through(&cluster, absent, "approval list --deadline 10s")
}

/// Bug V26.
#[tokio::test]
async fn a_replica_that_missed_the_end_of_the_primarys_denial_rejoins() {
    // On a busy machine the lead sometimes moves by luck.
    for _ in 0..5 {
        let read = read_after_a_missed_end_of_denial().await;
        assert_eq!(read.code, Some(0), "it has not rejoined: {read:?}");
    }
}
