//! Tests that an operator's command claims only what it has seen.

use std::fs;

use crate::cluster::{Cluster, eventually};
use crate::load::open_accounts;
use crate::members::{add, founded, operate, save_keys};
use crate::recover::copy_directory;
use crate::roles::run_as;

#[tokio::test]
async fn a_replacement_does_not_take_another_logs_proof_for_its_own() {
    const PROOF: &str = "member-6.tlog-proof";
    let replaced = async || {
        let mut cluster = founded(7).await;
        open_accounts(&cluster.client()).await;
        save_keys(&cluster, [0, 1, 2, 3, 4, 5]).await;
        add(&mut cluster, 6..7);
        operate(&cluster, "member replace 4=6").assert_ok();
        cluster
    };
    let other = fs::read(replaced().await.root().join(PROOF)).unwrap();
    let cluster = replaced().await;
    fs::write(cluster.root().join(PROOF), &other).unwrap();

    operate(&cluster, "member replace 4=6").assert_ok();

    let add_keys = format!("receipt add-keys {PROOF} --keys keys");
    cluster.run(&add_keys).assert_ok();
    let mut files = cluster.root().read_dir().unwrap();
    assert!(files.any(|it| fs::read(it.unwrap().path()).is_ok_and(|it| it == other)));
}

#[tokio::test]
async fn a_certificate_is_issued_by_the_ca_whose_key_signs_it() {
    let cluster = Cluster::secure(1).await;
    let make = "certs --dir other --cluster other --replicas 1 --hosts localhost";
    cluster.run(make).assert_ok();
    let ca = cluster.root().join("certs/ca.pem");
    let own = fs::read_to_string(&ca).unwrap();
    let other = fs::read_to_string(cluster.root().join("other/ca.pem")).unwrap();
    fs::write(&ca, other + &own).unwrap();

    cluster.certs("--dir certs --issue bank-1");

    run_as(&cluster, "bank-1", "account show 1").assert_ok();
    fs::write(cluster.root().join("other/ca.pem"), own).unwrap();
    let issue = "certs --dir other --cluster other --issue bank-1";
    cluster.run(issue).assert_fails(1, "is for ca.key");
}

#[tokio::test]
async fn an_upgrade_is_not_ready_while_a_standby_is_old_or_a_voter_is_down() {
    let mut cluster = Cluster::formatted(4);
    cluster.make_room_for(5);
    cluster.add_flags(["--max-level=5".to_owned()]);
    cluster.start(0..4).settle().await;
    let add = format!("member add 4 {}", cluster.peer_address(4));
    cluster.run(&add).assert_ok();
    cluster.start([4]).flags = Box::new(|_| vec!["--insecure".into()]);
    cluster.stop(0..4).start(0..4);
    let shows = async |cluster: &Cluster, line: &str, text: &str| {
        eventually(async || match cluster.run(line).stdout {
            shown if shown.contains(text) => Ok(shown),
            shown => Err(shown),
        })
        .await
    };
    shows(&cluster, "member list", "whole").await;

    let raise = cluster.run("level raise 6");
    assert!(
        raise.stderr.contains("do not offer that level"),
        "{raise:?}"
    );

    cluster.stop([4]).start([4]);
    shows(&cluster, "status", "every replica offers 7").await;
    shows(&cluster, "status", " standby ").await;
    let status = cluster.stop([3]).run("status").stdout;
    assert!(!status.contains("every replica offers"), "{status}");
    assert!(status.contains("risk below level 6"), "{status}");
}

#[tokio::test]
async fn a_scrub_fails_on_a_disk_that_is_known_to_be_old() {
    let mut cluster = Cluster::formatted(1);
    let [file, old] = ["founding", "old"].map(|it| cluster.root().join(it));
    cluster.add_flags([format!("--founding-file={}", file.display())]);
    cluster.start([0]).settle().await;
    open_accounts(&cluster.client()).await;
    copy_directory(&cluster.stop([0]).data(0), &old);
    let payment = "pay --from 1 --to 2 --amount 9";
    cluster.start([0]).run(payment).assert_ok();
    copy_directory(&old, &cluster.stop([0]).data(0));
    cluster.start([0]);
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if status.trouble.contains("no disk in touch has") => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;

    cluster.run("scrub").assert_fails(1, "may lack part");
}

#[tokio::test]
async fn a_restore_says_that_replaced_founders_need_new_certificates() {
    let mut cluster = founded(7).await;
    add(&mut cluster, 6..7);
    operate(&cluster, "member replace 4=6").assert_ok();

    let restore = "restore --salvage 0 1 2 3 5 6";
    let plan = cluster.kill(0..7).run(restore).assert_ok();

    assert!(plan.contains("members {4} had been replaced"), "{plan}");
}
