//! A story for each bug that the random runs found. `journal/simulator-bugs.md` tells how.

use mendlog_ledger::Operation;
use mendlog_replica::{Call, Lane, Note, Refusal};
use mendlog_sim::{Cluster, Fault, Files, Harm, Messages, Setup, millis, seconds, transfer};
use mendlog_store::{FileName, VolumeKind};

/// Six replicas that have made a dozen checkpoints.
fn with_history() -> Cluster {
    let mut cluster = Cluster::with(Setup::of(6).tiny());
    for _ in 0..24 {
        cluster.commit(transfer(1, 2, 1));
    }
    cluster.run_for(seconds(1)).assert_converges();
    cluster
}

fn volumes(cluster: &Cluster, kind: VolumeKind) -> Vec<FileName> {
    cluster
        .files(0)
        .into_iter()
        .filter(|file| matches!(file, FileName::Volume(name) if name.kind == kind))
        .collect()
}

#[test]
fn entries_survive_with_no_header_left_on_their_block_or_the_blocks_before() {
    let mut cluster = Cluster::of(6);
    let pair = || [1, 2].map(|amount| Operation::Transfer(transfer(1, 2, amount)));
    let firsts: Vec<_> = (0..30).map(|_| cluster.commit_all(pair()).first).collect();
    let all = cluster.assert_converges().all();
    cluster.crash(all.clone());
    for first in firsts {
        cluster.damage_with(all.clone(), first, Harm::Zero).put_back([0], first).put_back([1], first + 1);
    }

    cluster.start(all).assert_serves().assert_mends().assert_promises_kept();
}

#[test]
fn a_scrub_waits_for_a_lost_tree_to_be_recomputed_and_then_checks_its_leaves() {
    let mut cluster = with_history();
    let chapter = volumes(&cluster, VolumeKind::Chapter)[0];
    cluster.tamper(cluster.all(), |drive| drive.medium.lose_file(chapter));

    let scrubs = cluster.all().into_iter().map(|replica| cluster.call(replica, Call::Scrub));
    for ticket in scrubs.collect::<Vec<_>>() {
        cluster.response(ticket).unwrap();
    }
    cluster.all().into_iter().for_each(|replica| _ = cluster.assert_verifies(replica));
}

#[test]
fn a_failed_flush_while_a_record_is_rebuilt_does_not_stop_the_start() {
    let mut cluster = Cluster::of(6);
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().stop([0]).tamper([0], |drive| drive.medium.lose_file(FileName::Record));

    cluster.lie([0], Fault::FailedFlush, Files::Log).start([0]).assert_converges().assert_holds(paid);
    assert_eq!(cluster.world.tally.injected(Fault::FailedFlush), 1);
}

#[test]
fn a_new_primary_rewrites_the_uncommitted_blocks_that_it_had_to_splice() {
    let mut cluster = Cluster::of(6);
    let primary = cluster.primary();
    let others = cluster.all_but([primary]);
    let (holders, request) =
        (others[..3].to_vec(), cluster.request_all([Operation::Transfer(transfer(1, 2, 1)); 2]));
    let first = cluster.status(primary).durable + 1;
    cluster
        .stop(others[3..].to_vec())
        .lose(Messages::of("follow"))
        .call(primary, Call::Write(request.clone()));
    cluster.settle().crash([primary]).crash(holders.clone()).heal();

    // They check their logs before the damage, and hold nothing in memory.
    cluster.start(holders.clone()).settle();
    cluster.damage([holders[0]], first).damage(holders[1..].to_vec(), first + 1);
    cluster.lose(Messages::of("canvass").from([others[3]])).start([others[3]]);
    assert_eq!(cluster.write(&request).first, first);
}

#[test]
fn a_replica_that_is_recomputing_goes_further_back_rather_than_adopt_what_is_lost() {
    let mut cluster = with_history();
    let all = cluster.all();
    let lost = [
        *volumes(&cluster, VolumeKind::Snapshot).last().unwrap(),
        volumes(&cluster, VolumeKind::Manifest)[0],
    ];
    let lost = [&lost[..], &volumes(&cluster, VolumeKind::Run)].concat();
    cluster
        .crash(all.clone())
        .tamper(all.clone(), |drive| lost.iter().for_each(|&file| drive.medium.lose_file(file)));

    cluster.start(all).assert_serves().assert_mends().assert_promises_kept();
}

#[test]
fn a_checkpoint_is_kept_for_a_peer_that_is_slow_to_fetch_it() {
    let mut cluster = with_history();
    let adoptions =
        |cluster: &Cluster| cluster.notes(5).filter(|note| matches!(note, Note::Adopting(_))).count();
    cluster.wipe([5]).lose(Messages::of("pull")).stall([5], Lane::Background).start([5]);
    cluster.run_until("it adopts", |cluster| adoptions(cluster) > 0).heal();
    let (adopted, manifest) = (adoptions(&cluster), *volumes(&cluster, VolumeKind::Manifest).last().unwrap());
    for _ in 0..24 {
        cluster.run_for(millis(50)).commit(transfer(1, 2, 1));
    }
    assert!(cluster.files(0).contains(&manifest));

    cluster.unstall([5], Lane::Background).assert_converges();
    assert_eq!(adoptions(&cluster), adopted);
}

#[test]
fn a_peer_fetches_a_lost_entry_for_a_replica_that_cannot_reach_its_last_copy() {
    let mut cluster = Cluster::of(6);
    let (paid, primary) = (cluster.commit(transfer(1, 2, 100)), cluster.primary());
    let [holder, loser, ..] = cluster.assert_converges().all_but([primary])[..] else { unreachable!() };
    cluster.cut([holder], [loser]).cut([loser], [holder]).run_for(seconds(1));
    cluster.damage(cluster.all_but([holder]), paid.position).scrub(loser);
    assert!(cluster.notes(loser).any(|note| matches!(note, Note::Lost(_))));

    cluster.settle().assert_served_by([primary]).assert_converges();
}

#[test]
fn a_primary_that_hears_too_few_disks_with_room_gives_way_to_one_that_hears_enough() {
    let mut cluster = Cluster::of(6);
    let primary = cluster.primary();
    let others = cluster.all_but([primary]);
    cluster.leave_room([others[0]], 0).cut(others[3..].to_vec(), [primary]).run_for(seconds(1));

    cluster.assert_served_by(others[1..].to_vec());
}

#[test]
fn when_every_disk_fills_writes_are_told_why_and_a_fail_over_is_no_slower() {
    let mut cluster = Cluster::of(6);
    let (primary, nearly_full) = (cluster.primary(), cluster.world.setup.tuning.reserve_bytes - 1);
    cluster.leave_room(cluster.all(), nearly_full).run_for(seconds(2));
    let (primary, began) = (cluster.leader().unwrap_or(primary), cluster.world.now());
    cluster.stop([primary]).primary();
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 2);

    let door = cluster.all_but([primary])[0];
    let ticket =
        cluster.lose(Messages::of("forward")).lose(Messages::of("answer")).submit(door, transfer(1, 2, 1));
    assert_eq!(cluster.response(ticket), Err(Refusal::DisksFull));
}

#[test]
fn a_door_that_is_full_of_halted_writes_tells_of_the_loss_and_not_of_overload() {
    let mut setup = Setup::of(6);
    setup.tuning.queue_bytes = 1;
    let mut cluster = Cluster::with(setup);
    let (paid, primary) = (cluster.commit(transfer(1, 2, 100)), cluster.primary());
    let door = cluster.assert_converges().all_but([primary])[0];
    cluster.lose(Messages::of("forward")).submit(door, transfer(1, 2, 1));
    cluster.damage(cluster.all(), paid.position).scrub(door);

    let ticket = cluster.submit(door, transfer(1, 2, 1));
    assert_eq!(cluster.response(ticket), Err(Refusal::DataLoss));
}
