//! Tests of what a start of the whole cluster waits for, and of what a start with TLS requires.

use std::fs;
use std::time::Duration;

use mendlog_client::AccountId;
use mendlog_client::api::Wait;

use crate::cluster::{Cluster, NAME, Ran, eventually};
use crate::load::open_accounts;
use crate::mistakes::contents;
use crate::payments::json_of;
use crate::restore::{confirmed, declaring_gone};

const PAY: &str = "pay --from 1 --to 2 --amount 7";

impl Cluster {
    /// Asserts that the cluster waits for `count` stores in turn, and declares each lost.
    pub async fn drop_anchors(&mut self, count: usize) -> &mut Self {
        let mut dropped = Vec::new();
        while dropped.len() < count {
            let wait = assert_waits(self, "store").await;
            if dropped.contains(&wait.subject) {
                continue;
            }
            dropped.push(wait.subject.clone());
            let mut is_taken = false;
            for replica in self.all() {
                let ended = self
                    .replica(replica)
                    .end_wait(&wait.kind, &wait.subject)
                    .await;
                is_taken |= ended.unwrap();
            }
            assert!(is_taken, "{wait:?}");
        }
        self
    }
}

/// A stopped cluster of three whose store, the directory `store`, has all of its log.
async fn stopped() -> Cluster {
    let mut cluster = Cluster::formatted(3);
    let store = cluster.root().join("store");
    cluster.add_flags([format!("--archive=file://{}", store.display())]);
    cluster.start(0..3).settle().await;
    open_accounts(&cluster.client()).await;
    pay_and_stop(&mut cluster).await;
    cluster
}

async fn pay_and_stop(cluster: &mut Cluster) {
    cluster.run(PAY).assert_ok();
    let primary = cluster.settle().await;
    eventually(async || {
        let status = cluster.replica(primary).status().await.unwrap();
        let is_archived = status.archive.uploaded_position >= status.commit_position;
        is_archived.then_some(()).ok_or(format!("{status:?}"))
    })
    .await;
    cluster.kill(0..3);
}

/// Returns the wait once replica 0 reports one of this kind, and checks that nothing is served.
pub async fn assert_waits(cluster: &Cluster, kind: &str) -> Wait {
    let wait = eventually(async || {
        let status = cluster
            .replica(0)
            .status()
            .await
            .map_err(|it| it.to_string())?;
        let wait = status.wait.as_option().filter(|it| it.kind == kind);
        wait.cloned().ok_or(format!("{status:?}"))
    })
    .await;
    let client = cluster.client();
    let read = tokio::time::timeout(Duration::from_secs(1), client.account(AccountId(1))).await;
    assert!(!matches!(read, Ok(Ok(_))), "{read:?}");
    assert!(
        cluster
            .replica(0)
            .status()
            .await
            .unwrap()
            .trouble
            .contains(&wait.command)
    );
    wait
}

fn run_named_command(cluster: &Cluster, wait: &Wait) {
    let command = wait.command.strip_prefix("mendlog ").unwrap();
    cluster.run(&command.replace('\'', "")).assert_ok();
}

#[tokio::test]
async fn a_cold_start_waits_for_a_sole_store_that_is_unmounted_until_it_is_back() {
    let mut cluster = stopped().await;
    let [store, away] = ["store", "away"].map(|it| cluster.root().join(it));
    fs::rename(&store, &away).unwrap();
    fs::create_dir(&store).unwrap();

    let wait = assert_waits(cluster.start(0..3), "store").await;

    cluster.run("status --wait 0s").assert_fails(5, "not safe");
    assert!(wait.doubt.contains("is empty"), "{wait:?}");
    cluster
        .run(&format!("anchor drop file://{}", store.display()))
        .assert_fails(1, "is empty");
    fs::remove_dir_all(&store).ok();
    fs::rename(&away, &store).unwrap();
    cluster.run(PAY).assert_ok();
}

/// A stopped cluster of three with the stores `store` and `more`, and perhaps the anchor `third`.
async fn stopped_with_two_stores(has_third: bool) -> Cluster {
    let mut cluster = Cluster::formatted(3);
    let root = cluster.root().to_owned();
    let flags = [
        ("archive", "store"),
        ("archive", "more"),
        ("anchor", "third"),
    ];
    let flags = &flags[..2 + usize::from(has_third)];
    cluster.add_flags(
        flags
            .iter()
            .map(|(flag, name)| format!("--{flag}=file://{}/{name}", root.display())),
    );
    cluster.start(0..3).settle().await;
    open_accounts(&cluster.client()).await;
    pay_and_stop(&mut cluster).await;
    cluster
}

#[tokio::test]
async fn with_two_anchors_a_start_goes_on_without_one_only_at_the_operators_word() {
    let mut cluster = stopped_with_two_stores(false).await;
    fs::remove_dir_all(cluster.root().join("more")).unwrap();

    let wait = assert_waits(cluster.start(0..3), "store").await;

    assert!(wait.command.starts_with("mendlog anchor drop"), "{wait:?}");
    cluster
        .run("anchor drop file:///other")
        .assert_fails(1, &wait.command);
    run_named_command(&cluster, &wait);
    cluster.run(PAY).assert_ok();
}

#[tokio::test]
async fn with_a_third_anchor_a_start_needs_the_operator_only_if_a_store_is_destroyed() {
    for name in ["store", "more", "third"] {
        let mut cluster = stopped_with_two_stores(true).await;
        let path = cluster.root().join(name);
        fs::remove_dir_all(&path).unwrap();
        fs::write(path, "").unwrap();

        cluster.start(0..3);

        if name != "third" {
            run_named_command(&cluster, &assert_waits(&cluster, "store").await);
        }
        cluster.run(PAY).assert_ok();
    }
}

#[tokio::test]
async fn a_third_anchor_needs_two_other_stores() {
    let cluster = Cluster::formatted(1);
    let url = |name: &str| format!("file://{}/{name}", cluster.root().display());
    for (stores, why) in [
        (url("a"), "needs two stores"),
        ([url("a"), url("c")].join(","), "an anchor already"),
    ] {
        let flags = ["--archive", &stores, "--anchor", &url("c")];
        Ran::of(cluster.start_command(0).args(flags)).assert_fails(2, why);
    }
}

#[tokio::test]
async fn old_disks_stay_halted_through_a_rolling_restart_until_a_plan_gives_up_the_entries() {
    let mut cluster = stopped().await;
    let root = cluster.root().to_owned();
    let snapshot = |replica: usize| root.join(format!("snapshot-{replica}"));
    for replica in 0..3 {
        let mut copy = std::process::Command::new("cp");
        copy.arg("-a")
            .args([cluster.data(replica), snapshot(replica)]);
        assert!(copy.status().unwrap().success());
    }
    pay_and_stop(cluster.start(0..3)).await;
    for replica in 0..3 {
        fs::remove_dir_all(cluster.data(replica)).unwrap();
        fs::rename(snapshot(replica), cluster.data(replica)).unwrap();
    }
    let wait = assert_waits(cluster.start(0..3), "old_disks").await;
    cluster
        .run("scrub --deadline 2s")
        .assert_fails(1, "may lack part");
    for replica in 0..3 {
        assert_waits(cluster.stop([replica]).start([replica]), "old_disks").await;
    }

    let recover = format!(
        "recover --branch {} --data 0 1 2 --archive=file://{}/store",
        wait.subject,
        root.display()
    );
    let recover = confirmed(cluster.stop(0..3), &recover);
    let plan = declaring_gone(&cluster, &recover).assert_ok();
    assert!(plan.contains("GIVEN UP"), "{plan}");

    cluster.start(0..3).open_and_mark().assert_ok();
    cluster.run(PAY).assert_ok();
    cluster.kill(0..3).start(0..3).run(PAY).assert_ok();
}

#[tokio::test]
async fn a_start_with_tls_needs_an_archive_or_a_flag_and_a_founding_file_off_the_disk() {
    let cluster = Cluster::certified(1);
    let start = || cluster.start_command(0);
    let with_file = |path| Ran::of(start().arg("--founding-file").arg(path));

    Ran::of(start().env_remove("MENDLOG_ALLOW_NO_ARCHIVE")).assert_fails(2, "--allow-no-archive");
    with_file(cluster.data(0).join("founding")).assert_fails(2, "inside --data");
    with_file(cluster.root().join("absent/founding")).assert_fails(2, "cannot be created");
    with_file(cluster.root().join("certs/ca.pem")).assert_fails(2, "does not name a founding");
}

/// A cluster with TLS whose replicas have all written their founding files, and are stopped.
async fn founded_with_tls(replicas: usize) -> Cluster {
    let mut cluster = Cluster::secure(replicas).await;
    let founding = cluster.replica(0).status().await.unwrap().founding;
    for replica in cluster.all() {
        let file = cluster
            .root()
            .join(format!("certs/replica-{replica}.founding"));
        let text =
            eventually(async || fs::read_to_string(&file).map_err(|it| it.to_string())).await;
        assert_eq!(text.trim(), founding);
    }
    cluster.kill(cluster.all());
    cluster
}

#[tokio::test]
async fn with_tls_foreign_disks_neither_serve_nor_recruit() {
    let (trial, mut cluster) = tokio::join!(founded_with_tls(4), founded_with_tls(4));
    for replica in 0..4 {
        fs::remove_dir_all(cluster.data(replica)).unwrap();
    }
    for replica in 0..3 {
        fs::rename(trial.data(replica), cluster.data(replica)).unwrap();
        let before = contents(&cluster.data(replica));
        cluster
            .start_and_exit(replica)
            .await
            .assert_fails(1, "founding file");
        assert!(before == contents(&cluster.data(replica)));
        let founding = format!("certs/replica-{replica}.founding");
        for file in [format!("{founding}.machine-{replica}"), founding] {
            fs::rename(trial.root().join(&file), cluster.root().join(&file)).unwrap();
        }
    }

    // Three machines have the other ledger's files as well, and run it.
    cluster.start(0..3).settle().await;

    cluster
        .start_and_exit(3)
        .await
        .assert_fails(1, "another cluster with the same name");
}

#[tokio::test]
async fn with_tls_formatting_every_disk_founds_no_second_ledger() {
    let mut cluster = founded_with_tls(1).await;
    fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster
        .run(&format!(
            "format --data 0 --cluster {NAME} --replica 0 --replicas 1"
        ))
        .assert_ok();

    cluster.start([0]);

    eventually(async || {
        let status = cluster
            .replica(0)
            .status()
            .await
            .map_err(|it| it.to_string())?;
        assert_eq!(status.founding, "");
        status
            .trouble
            .contains("founding file")
            .then_some(())
            .ok_or(status.trouble)
    })
    .await;
}

/// Starts each replica with its own list of stores.
fn start_with_stores(cluster: &mut Cluster, stores: [&'static str; 3]) {
    let root = cluster.root().to_owned();
    cluster.flags = Box::new(move |replica| {
        let names = stores[replica].split_whitespace();
        let flags = names.map(|it| format!("--archive=file://{}", root.join(it).display()));
        flags.chain(["--insecure".into()]).collect()
    });
    cluster.start(0..3);
}

/// Waits until replica 0 shows a closed ledger whose log records at least `stores` stores.
async fn until_closed(cluster: &Cluster, stores: usize) {
    eventually(async || {
        // A primary that lacks the stores first gives way to one that has them.
        let read = cluster.client_of(0).account(AccountId(1)).await;
        read.map_err(|it| it.to_string())?;
        let status = cluster.replica(0).status().await.unwrap();
        let is_ready = status.closed && status.archive.recorded_stores.len() >= stores;
        is_ready.then_some(()).ok_or(format!("{status:?}"))
    })
    .await;
}

#[tokio::test]
async fn a_replica_that_lacks_one_of_the_clusters_stores_does_not_open_the_ledger() {
    let mut cluster = stopped().await;
    (0..3).for_each(|it| fs::remove_dir_all(cluster.data(it)).unwrap());
    let restore = format!(
        "restore --archive=file://{}/store",
        cluster.root().display()
    );
    let plan = json_of(&cluster, &restore);
    let token = plan["token"].as_str().unwrap();
    declaring_gone(
        &cluster,
        &format!("{restore} --confirm {token} --data 0 1 2"),
    )
    .assert_ok();
    let open = format!("open --addresses {}", cluster.address(0));

    for (stores, reason) in [
        (["", "store", "store"], "relies on the store"),
        (["store", "store more", "store more"], "same --archive"),
    ] {
        start_with_stores(&mut cluster, stores);
        until_closed(&cluster, 0).await;
        cluster.run(&open).assert_fails(1, reason);
        cluster.kill(0..3);
    }

    // Only the log knows of the second store.
    start_with_stores(&mut cluster, ["store more"; 3]);
    until_closed(&cluster, 2).await;
    start_with_stores(cluster.kill(0..3), ["store"; 3]);
    until_closed(cluster.drop_anchors(1).await, 2).await;
    cluster.run(&open).assert_fails(1, "relies on the store");

    start_with_stores(cluster.kill(0..3), ["store more"; 3]);
    until_closed(&cluster, 2).await;
    cluster.run(&open).assert_ok();
    cluster.run(PAY).assert_ok();
}
