//! Tests that a member is one machine, on real processes. Each cluster's root stands for its machines.

use std::fs;
use std::ops::Range;

use mendlog_client::api::GetStatusResponse as Status;

use crate::cluster::{Cluster, Ran, eventually};
use crate::load::open_accounts;
use crate::members::{founded, operate, pay};
use crate::recover::copy_directory;

/// Gives each member a state directory of its own, under the cluster's root.
fn with_state_directories(mut cluster: Cluster) -> Cluster {
    let states = cluster.root().join("states");
    cluster.flags = Box::new(move |member| {
        let state = states.join(member.to_string());
        fs::create_dir_all(&state).unwrap();
        let file = format!("--founding-file={}/founding", state.display());
        vec!["--insecure".into(), file]
    });
    cluster
}

async fn await_status(cluster: &Cluster, member: usize, is_wanted: impl Fn(&Status) -> bool) {
    eventually(async || match cluster.replica(member).status().await {
        Ok(status) if is_wanted(&status) => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
}

/// A cluster that has taken a payment since it logged its machines.
async fn running(mut cluster: Cluster, members: Range<usize>) -> Cluster {
    cluster.start(members.clone()).settle().await;
    for member in members {
        let is_bound = |it: &Status| it.members.iter().all(|it| !it.machine.is_empty());
        await_status(&cluster, member, is_bound).await;
    }
    open_accounts(&cluster.client()).await;
    pay(&cluster).await;
    cluster.assert_converges().await;
    cluster
}

async fn bound(replicas: usize) -> Cluster {
    let cluster = with_state_directories(Cluster::formatted(replicas));
    running(cluster, 0..replicas).await
}

/// Other machines, with copies of these members' data and state directories.
fn copy_of(original: &Cluster, members: Range<usize>) -> Cluster {
    let copy = with_state_directories(Cluster::unformatted(original.all().len(), &[]));
    fs::create_dir(copy.root().join("states")).unwrap();
    for member in members {
        copy_directory(&original.data(member), &copy.data(member));
        let state = format!("states/{member}");
        copy_directory(&original.root().join(&state), &copy.root().join(&state));
    }
    copy
}

async fn assert_stops(cluster: &Cluster, member: usize) {
    let saying = format!("member {member} is machine");
    let ran = cluster
        .start_and_exit(member)
        .await
        .assert_fails(2, &saying);
    assert!(ran.stderr.contains("mendlog member replace"), "{ran:#?}");
}

#[tokio::test]
async fn with_no_archive_a_clusters_copy_stops_and_the_cluster_pays() {
    let mut original = bound(1).await;
    let copy = copy_of(original.stop([0]), 0..1);

    assert_stops(&copy, 0).await;

    pay(original.start([0])).await;
}

/// What closes K11 and K13 for machines that have state directories, even new ones.
#[tokio::test]
async fn new_machines_stop_on_the_disks_of_a_cluster_that_has_run_elsewhere() {
    let mut other = bound(3).await;
    other.stop(0..3);
    let new = with_state_directories(Cluster::unformatted(3, &[]));

    for member in 0..3 {
        copy_directory(&other.data(member), &new.data(member));
        assert_stops(&new, member).await;
    }
}

#[tokio::test]
async fn copies_of_two_members_form_no_second_majority() {
    let mut near = bound(6).await;
    let mut far = copy_of(near.stop(0..6), 2..6);
    // Members 4 and 5 keep their own machines, and can reach only the copies of 2 and 3.
    for state in ["states/4", "states/5"] {
        fs::remove_dir_all(far.root().join(state)).unwrap();
        fs::rename(near.root().join(state), far.root().join(state)).unwrap();
    }
    pay(near.start(0..4)).await;

    far.start(4..6);
    for member in 2..4 {
        assert_stops(&far, member).await;
    }

    let paid = far.run("pay --from 1 --to 2 --amount 1 --deadline 3s");
    assert_eq!(paid.code, Some(5), "{paid:#?}");
}

#[tokio::test]
async fn a_copy_that_is_given_the_real_store_displaces_nobody() {
    let mut real = with_state_directories(Cluster::formatted(1));
    let store = format!("--archive=file://{}/store", real.root().display());
    real.add_flags([store.clone()]);
    let mut real = running(real, 0..1).await;
    let mut copy = copy_of(real.stop([0]), 0..1);

    assert_stops(copy.add_flags([store]), 0).await;

    pay(real.start([0])).await;
}

#[tokio::test]
async fn disks_that_are_recovered_together_with_no_archive_keep_their_machines() {
    let mut cluster = bound(3).await;
    fs::remove_dir_all(cluster.stop(0..3).data(2)).unwrap();
    fs::create_dir(cluster.data(2)).unwrap();
    let recover = "recover --data 0 1 2 --replica 0,1,2 --gone 0,1,2";
    let confirmed = crate::restore::confirmed(&cluster, recover);
    cluster.run(&confirmed).assert_ok();

    let copy = copy_of(&cluster, 0..3);

    for member in 0..3 {
        assert_stops(&copy, member).await;
    }
    cluster.start(0..3).run("open").assert_ok();
    cluster.settle().await;
}

#[tokio::test]
async fn a_copy_does_not_run_without_its_founding_file_either() {
    let mut original = bound(1).await;
    let copy = Cluster::unformatted(1, &[]);
    copy_directory(&original.stop([0]).data(0), &copy.data(0));

    let ran = copy.start_and_exit(0).await;

    ran.assert_fails(2, "has no founding file");
}

#[tokio::test]
async fn a_new_data_disk_rejoins_and_a_new_machine_is_told_to_stop() {
    let mut cluster = bound(3).await;
    fs::remove_dir_all(cluster.stop([2]).data(2)).unwrap();
    cluster.start([2]).assert_converges().await;

    fs::remove_dir_all(cluster.stop([2]).data(2)).unwrap();
    fs::remove_dir_all(cluster.root().join("states/2")).unwrap();

    assert_stops(&cluster, 2).await;
    pay(&cluster).await;
}

#[tokio::test]
async fn a_member_does_not_start_on_a_second_data_directory_while_it_runs() {
    let cluster = bound(1).await;
    let mut second = Cluster::unformatted(1, &[]);
    let file = cluster.root().join("states/0/founding");
    second.add_flags([format!("--founding-file={}", file.display())]);

    let ran = second.start_and_exit(0).await;

    ran.assert_fails(1, "member 0 is already running on this machine");
}

/// Restarts members with the same peer addresses under other names: with a leading zero in each port.
fn rename(cluster: &mut Cluster, members: Range<usize>) -> &mut Cluster {
    let addresses = cluster.all().map(|it| cluster.peer_address(it));
    let names: Vec<_> = addresses.map(|it| it.replace(':', ":0")).collect();
    cluster.stop(members.clone()).peers = Some(names.join(","));
    cluster.start(members)
}

async fn await_name(cluster: &Cluster, member: usize, ending: &str) {
    let file = format!("states/{member}/founding.name-{member}");
    eventually(
        async || match fs::read_to_string(cluster.root().join(&file)) {
            Ok(text) if text.trim().ends_with(ending) => Ok(()),
            other => Err(format!("{other:?}")),
        },
    )
    .await;
}

#[tokio::test]
async fn peer_names_change_in_a_rolling_restart_and_not_in_a_cold_start() {
    let mut cluster = bound(3).await;
    for member in 0..3 {
        await_name(&cluster, member, &cluster.peer_address(member)).await;
    }

    rename(&mut cluster, 0..3);
    await_status(&cluster, 0, |it| it.trouble.contains("other peer names")).await;
    cluster.stop(0..3).peers = None;
    cluster.start(0..3).settle().await;

    for member in 0..3 {
        rename(&mut cluster, member..member + 1).settle().await;
        let name = cluster.peer_address(member).replace(':', ":0");
        await_name(&cluster, member, &name).await;
    }
    pay(cluster.kill(0..3).start(0..3)).await;
}

/// Runs one command that replaces a dead member, and starts its successor once it has been added.
async fn replace(
    cluster: &mut Cluster,
    successor: usize,
    run: impl FnOnce() -> Ran + Send + 'static,
) {
    let command = tokio::task::spawn_blocking(run);
    let is_added = |it: &Status| it.next_member as usize > successor;
    await_status(cluster, 0, is_added).await;
    cluster.start([successor]);
    command.await.unwrap().assert_ok();
}

#[tokio::test]
async fn one_command_replaces_a_dead_machine_of_three() {
    let mut cluster = bound(3).await;
    cluster.make_room_for(4);
    cluster.kill([2]);
    let pair = format!("2=3@{}", cluster.peer_address(3));
    let mut command = cluster.command();
    command.args(["member", "replace", &pair, "--force"]);

    replace(&mut cluster, 3, move || Ran::of(&mut command)).await;

    cluster
        .run(&format!("member replace {pair} --force"))
        .assert_ok();
    let status = cluster.replica(0).status().await.unwrap();
    let members: Vec<_> = status.members.iter().map(|it| it.member).collect();
    assert_eq!(members, [0, 1, 3]);
    pay(cluster.kill([0])).await;
    pay(cluster.kill([1, 3]).start([0, 1, 3])).await;
}

/// Bug S123.
#[tokio::test]
async fn a_successor_takes_the_address_of_a_dead_member_and_of_no_other() {
    let mut cluster = bound(3).await;
    cluster.make_room_for(4);
    cluster.rebuilt_in_place = Some((2, 3));
    let pair = format!("2=3@{}", cluster.peer_address(2));
    let line = format!("member replace {pair} --force");
    cluster.run(&line).assert_fails(3, "member 2 is already at");
    cluster.kill([2]);
    for member in 0..2 {
        await_status(&cluster, member, |it| !it.members[2].in_touch).await;
    }
    let mut command = cluster.command();
    command.args(line.split(' '));

    replace(&mut cluster, 3, move || Ran::of(&mut command)).await;

    pay(cluster.kill([0])).await;
    pay(cluster.kill([1, 3]).start([0, 1, 3])).await;
}

#[tokio::test]
async fn one_command_replaces_a_lost_site_whose_new_machines_were_started_first() {
    let mut cluster = founded(9).await;
    open_accounts(&cluster.client()).await;
    cluster.kill([4, 5]).start([6, 7]);
    let [six, seven, eight] = [6, 7, 8].map(|it| cluster.peer_address(it));
    operate(&cluster, &format!("member replace 4=6@{six} 5=8@{eight}"))
        .assert_fails(3, "the next member's number is 6");

    operate(&cluster, &format!("member replace 5=7@{seven} 4=6@{six}")).assert_ok();

    pay(cluster.kill([0, 1])).await;
    let returned = cluster.start_and_exit(4).await;
    returned.assert_fails(2, "has been removed");
}
