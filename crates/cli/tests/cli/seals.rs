//! Tests of `mendlog seal`, and of the runbooks that use it. Each cluster's root stands for its machines.

use std::fs;
use std::path::Path;

use crate::cluster::{Cluster, eventually};
use crate::load::open_accounts;
use crate::payments::balance;
use crate::recover::copy_directory;
use crate::restore::{confirmed, new_incarnation};

const PAY: &str = "pay --from 1 --to 2 --amount 1";

/// Gives each member a state directory, and a file `N.toml` with the settings that the tools need.
fn on_machines(mut cluster: Cluster, stores: &Path) -> Cluster {
    let root = cluster.root().to_owned();
    let url = |name| format!("file://{}/{name}", stores.display());
    let archive = format!("{},{}", url("a"), url("b"));
    let anchor = url("third");
    for member in cluster.all() {
        let state = root.join(format!("state-{member}"));
        fs::create_dir(&state).unwrap();
        let settings = format!(
            "data = {:?}\nreplica = {member}\nfounding-file = {:?}\narchive = {archive:?}\nanchor = {anchor:?}\n",
            cluster.data(member),
            state.join("founding"),
        );
        fs::write(root.join(format!("{member}.toml")), settings).unwrap();
    }
    cluster.flags = Box::new(move |member| {
        let config = format!("--config={}/{member}.toml", root.display());
        vec!["--insecure".into(), config]
    });
    cluster
}

/// A running cluster that has paid once, and whose three anchors are in use.
async fn running(replicas: usize, stores: &Path) -> Cluster {
    let mut cluster = on_machines(Cluster::formatted(replicas), stores);
    cluster.start(cluster.all()).settle().await;
    open_accounts(&cluster.client()).await;
    cluster.run(PAY).assert_ok();
    for member in cluster.all() {
        eventually(async || {
            let status = cluster.replica(member).status().await.unwrap();
            let stores = &status.archive.stores;
            let is_ready = status.members.iter().all(|it| !it.machine.is_empty())
                && status.archive.recorded_stores.len() == 2
                && (stores.iter()).all(|it| it.uploaded_position >= status.commit_position);
            is_ready.then_some(()).ok_or(format!("{status:?}"))
        })
        .await;
    }
    cluster.assert_converges().await;
    cluster
}

/// Reads what `mendlog seal` would do with these flags, and confirms it.
pub fn seal_with(cluster: &Cluster, flags: &str) {
    let shown = cluster.run(&format!("seal {flags}")).assert_ok();
    let (_, confirm) = shown.split_once("again with ").unwrap();
    cluster.run(&format!("seal {flags} {confirm}")).assert_ok();
}

fn seal(cluster: &Cluster, member: usize) {
    seal_with(cluster, &format!("--config {member}.toml"));
}

#[tokio::test]
async fn a_cold_move_with_seals_needs_no_word_and_the_old_machines_never_start_again() {
    let stores = tempfile::tempdir().unwrap();
    let mut old = running(3, stores.path()).await;
    let snapshot = old.stop(0..3).root().join("snapshot");
    copy_directory(&old.data(0), &snapshot);
    let mut new = on_machines(Cluster::unformatted(3, &[]), stores.path());
    for member in 0..3 {
        seal(&old, member);
        copy_directory(&old.data(member), &new.data(member));
        let save = format!("recover --config {member}.toml --save {member}.survey");
        new.run(&save).assert_ok();
    }

    let surveys = "--survey 0.survey 1.survey 2.survey";
    let recover = confirmed(&new, &format!("recover --config 0.toml {surveys}"));
    for member in 0..3 {
        let own = recover.replace("0.toml", &format!("{member}.toml"));
        let said = new.run(&own).assert_ok();
        assert!(!said.contains("MAY BE LOST"), "{said}");
    }

    new.start(0..3).run(PAY).assert_ok();
    assert_eq!(balance(&new, 2), 2);
    copy_directory(&snapshot, &old.data(0));
    for member in 0..3 {
        let refusal = old.start_and_exit(member).await;
        refusal.assert_fails(2, "has been sealed");
    }
}

#[tokio::test]
async fn only_a_stopped_members_own_machine_is_sealed_and_only_when_that_is_confirmed() {
    let stores = tempfile::tempdir().unwrap();
    let mut cluster = running(1, stores.path()).await;
    let other = on_machines(Cluster::unformatted(1, &[]), stores.path());
    copy_directory(&cluster.data(0), &cluster.root().join("left"));

    let left = "--data left --replica 0 --founding-file state-0/founding";
    for command in [
        format!("seal {left}"),
        format!("recover {left} --save survey"),
    ] {
        cluster.run(&command).assert_fails(1, "already running");
    }
    copy_directory(&cluster.stop([0]).data(0), &other.data(0));
    (other.run("seal --config 0.toml")).assert_fails(1, "is a copy");
    (cluster.run("seal --data 0 --replica 0")).assert_fails(2, "founding file");
    cluster.run("seal --config 0.toml").assert_ok();
    (cluster.run("seal --config 0.toml --confirm 12ab")).assert_fails(1, "nothing was changed");

    cluster.start([0]).run(PAY).assert_ok();
}

#[tokio::test]
async fn a_plan_asks_for_seals_and_offers_no_ready_word_for_machines_that_can_be_sealed() {
    let stores = tempfile::tempdir().unwrap();
    let mut cluster = running(1, stores.path()).await;
    let recover = confirmed(cluster.stop([0]), "recover --config 0.toml");

    let refusal = cluster.run(&recover).assert_fails(1, "mendlog seal");

    assert!(!refusal.stderr.contains("--gone 0"), "{refusal:?}");
    assert!(refusal.stdout.contains("MAY BE LOST"), "{refusal:?}");
    cluster.start([0]).run(PAY).assert_ok();
}

#[tokio::test]
async fn a_copy_of_a_directory_that_a_plan_has_just_written_runs_on_no_other_machine() {
    let stores = tempfile::tempdir().unwrap();
    let mut cluster = running(1, stores.path()).await;
    seal(cluster.stop([0]), 0);
    let recover = confirmed(&cluster, "recover --config 0.toml");
    cluster.run(&recover).assert_ok();
    let other = on_machines(Cluster::unformatted(1, &[]), stores.path());
    copy_directory(&cluster.data(0), &other.data(0));

    (other.start_and_exit(0).await).assert_fails(2, "member 0 is machine");

    cluster.start([0]).run(PAY).assert_ok();
}

#[tokio::test]
async fn a_plan_knows_of_a_recovery_from_a_copy_of_its_sources_by_the_third_anchor() {
    let stores = tempfile::tempdir().unwrap();
    let url = |name| format!("file://{}/{name}", stores.path().display());
    let mut old = running(1, stores.path()).await;
    seal(old.stop([0]), 0);
    let [mut first, second] = [(); 2].map(|()| {
        let site = on_machines(Cluster::unformatted(1, &[]), stores.path());
        copy_directory(&old.data(0), &site.data(0));
        site
    });
    copy_directory(&stores.path().join("a"), &stores.path().join("mirror"));
    let recover = confirmed(&first, "recover --config 0.toml");
    let number = new_incarnation(&first.run(&recover).assert_ok());
    first.start([0]).run(PAY).assert_ok();

    // The second site reaches neither store, and has only a mirror from before that recovery.
    let flags = format!(
        "--archive {} --gone {},{}",
        url("mirror"),
        url("a"),
        url("b")
    );
    let blind = confirmed(&second, &format!("recover --data 0 {flags}"));
    second.run(&blind).assert_fails(5, "anchors have answered");
    let recover = confirmed(&second, &format!("recover --config 0.toml {flags}"));
    (second.run(&recover)).assert_fails(1, &format!("of incarnation {number} have stopped"));

    first.run(PAY).assert_ok();
}

/// Bug S124.
#[tokio::test]
async fn directories_that_were_restored_with_no_archive_run_only_where_a_recovery_binds_them() {
    let mut old = Cluster::of(1).await;
    open_accounts(&old.client()).await;
    let salvage = old.stop([0]).data(0).display().to_string();
    let [mut new, mut copy] = [(); 2].map(|()| Cluster::unformatted(1, &[]));
    let restore = format!("restore --salvage {salvage} --data 0 --gone 0");
    let said = new.run(&confirmed(&new, &restore)).assert_ok();
    assert!(said.contains("run `mendlog recover` on each"), "{said}");
    copy_directory(&new.data(0), &copy.data(0));
    for cluster in [&mut new, &mut copy] {
        let flag = format!("--founding-file={}/founding", cluster.root().display());
        let ran = cluster.add_flags([flag]).start_and_exit(0).await;
        ran.assert_fails(2, "nothing would stop a copy of it");
    }

    let recover = "recover --data 0 --founding-file founding --gone 0";
    new.run(&confirmed(&new, recover)).assert_ok();

    new.start([0]).run("account show 1").assert_ok();
    copy.start_and_exit(0).await.assert_fails(2, "a copy of it");
}

/// Bug S124.
#[tokio::test]
async fn all_history_of_a_ledger_from_below_level_6_starts_only_on_the_machine_that_restored_it() {
    let mut cluster = crate::migration::unpack("level-5", 1);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    let restore = "restore --archive file:///proc/self/cwd/store --history all --replicas 1 --data 0 --gone 0,1,2";
    cluster.run(&confirmed(&cluster, restore)).assert_ok();

    let flag = format!("--founding-file={}/founding", cluster.root().display());
    let ran = cluster.add_flags([flag]).start_and_exit(0).await;

    ran.assert_fails(2, "nothing would stop a copy of it");
}

#[tokio::test]
async fn a_restore_that_needs_no_store_fills_only_a_directory_that_it_can_bind_to_a_machine() {
    let stores = tempfile::tempdir().unwrap();
    let mut old = running(1, stores.path()).await;
    old.stop([0]);
    let new = on_machines(Cluster::unformatted(1, &[]), stores.path());
    let restore = confirmed(&new, "restore --config 0.toml --history all --gone 0");

    let elsewhere = new.run(&format!("{restore} --data elsewhere"));

    elsewhere.assert_fails(1, "own machine");
    new.run(&restore).assert_ok();
}

/// A sealed cluster of one, whose directory has been moved to `old`.
async fn sealed_and_moved_aside(stores: &Path) -> Cluster {
    let mut cluster = running(1, stores).await;
    seal(cluster.stop([0]), 0);
    fs::rename(cluster.data(0), cluster.root().join("old")).unwrap();
    cluster
}

#[tokio::test]
async fn a_restore_that_loses_nothing_prints_the_command_that_marks_the_banks() {
    let stores = tempfile::tempdir().unwrap();
    let mut cluster = sealed_and_moved_aside(stores.path()).await;
    let restore = confirmed(&cluster, "restore --salvage old --config 0.toml");

    let said = cluster.run(&restore).stderr;

    cluster.start_and_open().await;
    let incarnation = cluster.client().incarnation().await.unwrap();
    let command = format!("limits set --reconciled {incarnation} --marked-since 0");
    assert!(said.contains(&format!("mendlog {command}\n")), "{said}");
}

/// Bug S431.
#[tokio::test]
async fn a_restores_check_of_the_history_can_be_resumed_once_its_cluster_has_paid() {
    let stores = tempfile::tempdir().unwrap();
    let mut cluster = sealed_and_moved_aside(stores.path()).await;
    let restore = confirmed(&cluster, "restore --salvage old --config 0.toml");
    cluster.run(&restore).assert_ok();
    cluster.start_and_open().await;
    cluster.run(PAY).assert_ok();
    cluster.stop([0]).start([0]);

    let archive = format!(
        "--archive file://{0}/a,file://{0}/b",
        stores.path().display()
    );
    cluster
        .run(&restore.replace("--config 0.toml", &archive))
        .assert_ok();

    assert_eq!(balance(&cluster, 2), 2);
}

/// Bug S432.
#[tokio::test]
async fn a_plan_that_was_killed_before_it_was_stored_whole_leaves_no_cluster_behind() {
    let stores = tempfile::tempdir().unwrap();
    let cluster = sealed_and_moved_aside(stores.path()).await;
    let restore = confirmed(&cluster, "restore --salvage old --config 0.toml");
    let incarnations = stores.path().join("a/incarnations");
    let name = fs::read_dir(&incarnations)
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .file_name();
    let ledger = &name.to_str().unwrap()[..16];
    for kind in ["follows", "report"] {
        fs::write(
            incarnations.join(format!("{ledger}-0001000000000007-{kind}")),
            "",
        )
        .unwrap();
    }

    let said = cluster.run(&restore).assert_ok();

    assert!(!said.contains("MAY BE LOST"), "{said}");
}
