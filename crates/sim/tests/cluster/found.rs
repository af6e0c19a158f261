//! A story for each bug that the random runs found. `journal/simulator-bugs.md` tells how.

use mendlog_sim::{Cluster, Fault, Files, Harm, Setup, transfer};
use mendlog_store::{FileName, VolumeKind};

#[test]
fn entries_survive_with_no_header_left_on_their_block_or_the_blocks_before() {
    let mut cluster = Cluster::of(6);
    let pair = || [1, 2].map(|amount| mendlog_ledger::Operation::Transfer(transfer(1, 2, amount)));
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
    let mut cluster = Cluster::with(Setup::of(6).tiny());
    for _ in 0..12 {
        cluster.commit(transfer(1, 2, 1));
    }
    let is_chapter =
        |file: &FileName| matches!(file, FileName::Volume(name) if name.kind == VolumeKind::Chapter);
    let chapter = cluster.assert_converges().files(0).into_iter().find(is_chapter).unwrap();
    cluster.tamper(cluster.all(), |drive| drive.medium.lose_file(chapter));

    let scrubs = cluster.all().into_iter().map(|replica| cluster.call(replica, mendlog_replica::Call::Scrub));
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
