//! Splicing: rebuilding a log block from several damaged copies, even when no copy has its header.

use std::time::Duration;

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::{Caller, Operation};
use mendlog_replica::{Call, Event};
use mendlog_sim::{Cluster, Corruption, Messages, Setup, millis, seconds, transfer};
use mendlog_state::Query;
use mendlog_store::{Address, BLOCK_SIZE, FileName};

use crate::fixtures::*;
use crate::pruning::{archived, cut_off_from_archive, prune};

#[test]
fn entries_survive_with_no_header_left_on_their_block_or_the_blocks_before() {
    let mut cluster = Cluster::of(6);
    let pair = || [1, 2].map(|amount| Operation::Transfer(transfer(1, 2, amount)));
    let firsts: Vec<_> = (0..30).map(|_| cluster.commit_all(pair()).first).collect();
    let all = cluster.assert_converges().all();
    cluster.crash(all.clone());
    for first in firsts {
        cluster
            .damage_with(all.clone(), first, Corruption::Zero)
            .put_back([0], first)
            .put_back([1], first + 1);
    }

    cluster
        .start(all)
        .assert_serves()
        .assert_repairs()
        .assert_guarantees_hold();
}

#[test]
fn blocks_with_no_header_left_are_spliced_from_the_prune_floor_without_the_archive() {
    let mut cluster = Cluster::with(archived(1, Duration::ZERO));
    let first = cluster.commit(transfer(1, 2, 100));
    prune(&mut cluster, [A], first.position);
    let last = cut_off_from_archive(&mut cluster, [A]).commit(transfer(1, 2, 5));
    cluster.run_for(seconds(1));
    let kept = cluster.status(A).pruned.0 + 1..=cluster.world.truth.commit_position().0;

    cluster.crash([A]);
    for position in kept.clone() {
        cluster.damage_with([A], Position(position), Corruption::Zero);
    }
    for position in kept {
        cluster.put_back([A], Position(position));
    }
    cluster
        .start([A])
        .lend_stores_to_the_start()
        .assert_serves();
    assert_eq!(cluster.position_of(last.transfer.id), Some(last.position));
    cut_off_from_archive(&mut cluster, []).assert_repairs();
}

#[test]
fn blocks_with_no_header_left_are_spliced_from_the_last_block_in_the_archive() {
    let mut cluster = Cluster::with(Setup {
        buckets: 1,
        ..Setup::of(1)
    });
    cluster.run_until("the store is recorded", |it| {
        !it.archive_status(A).recorded.is_empty()
    });
    let archived = cluster.commit(transfer(1, 2, 100));
    cut_off_from_archive(cluster.assert_archived(), [A]);
    let unarchived = [5, 6, 7].map(|amount| cluster.commit(transfer(1, 2, amount)));

    // Only the archive has the block before the unarchived ones, and only the disk has their
    // entries. No header is left that names the archived block's hash.
    cluster.crash([A]);
    cluster.damage_with([A], archived.position, Corruption::Zero);
    for payment in unarchived {
        cluster
            .damage_with([A], payment.position, Corruption::Zero)
            .put_back([A], payment.position);
    }
    cut_off_from_archive(&mut cluster, []).start([A]);

    cluster.assert_serves().assert_holds(archived);
    for payment in unarchived {
        cluster.assert_holds(payment);
    }
    cluster.assert_repairs();
}

/// Destroys the headers of a row of blocks on a lone replica, and returns whether it serves again.
fn serves_without_headers(blocks: usize) -> bool {
    let mut cluster = Cluster::of(1);
    let first = cluster.world.truth.commit_position().0 + 1;
    cluster.commit_blocks(blocks).run_for(seconds(1)).crash([A]);
    for position in (first..=cluster.world.truth.commit_position().0).map(Position) {
        cluster
            .damage_with([A], position, Corruption::Zero)
            .put_back([A], position);
    }
    cluster.start([A]).run_for(seconds(10));
    let token = cluster.submit(A, transfer(1, 2, 1));
    cluster.response(token).is_ok()
}

#[test]
fn a_row_of_over_4000_blocks_with_no_header_is_spliced() {
    assert!(
        serves_without_headers(4_010),
        "intact entries were called lost"
    );
}

#[test]
fn a_row_with_no_header_that_is_too_long_for_memory_is_spliced_from_several_disks() {
    let mut cluster = Cluster::of(3);
    let firsts: Vec<_> = (0..4_700)
        .map(|_| cluster.commit_all(pair()).first)
        .collect();
    cluster.assert_converges().run_for(millis(200)).crash(0..3);
    // No disk has all the entries of these blocks, which are in the pieces that are read last.
    for &first in &firsts[..700] {
        cluster.damage([0], first).damage([1, 2], first + 1);
    }
    let file_blocks = u64::from(cluster.world.setup.geometry.log_file_blocks);
    cluster.tamper(0..3, |drive| {
        for index in 0..=4_700 {
            let place = (FileName::LogFile(index / file_blocks), index % file_blocks);
            drive.medium.edit(place, |it| it[..64].fill(0));
        }
    });

    assert_eq!(cluster.start(0..3).balance(2), 4_700 * 3);
}

#[test]
fn a_new_primary_rewrites_the_uncommitted_blocks_that_it_had_to_splice() {
    let mut cluster = Cluster::of(6);
    let primary = cluster.primary();
    let others = cluster.all_but([primary]);
    let holders = others[..3].to_vec();
    let request = cluster.request_all([Operation::Transfer(transfer(1, 2, 1)); 2]);
    let first = cluster.status(primary).durable + 1;
    cluster
        .stop(others[3..].to_vec())
        .lose(Messages::of("prepare-ok"))
        .call(primary, Call::Write(request.clone()));
    cluster
        .settle()
        .crash([primary])
        .crash(holders.clone())
        .heal();

    // Restart the replicas that hold the block before damaging it. Their checks at startup then
    // find nothing wrong, and the restart removes the block from their caches.
    cluster.start(holders.clone()).settle();
    cluster
        .damage([holders[0]], first)
        .damage(holders[1..].to_vec(), first + 1);
    cluster
        .lose(Messages::of("pre-vote").from([others[3]]))
        .start([others[3]]);
    assert_eq!(cluster.write(&request).first, first);
    let primary = cluster.primary();
    assert_eq!(cluster.status(primary).counters.found_damaged_blocks, 1);
}

#[test]
fn a_lone_replica_splices_more_consecutive_blocks_than_a_peer_would_send() {
    let mut cluster = Cluster::of(1);
    cluster.commit_blocks(600).crash([0]).tamper([0], |drive| {
        (0..=600).for_each(|index| {
            drive
                .medium
                .edit((FileName::LogFile(0), index), |bytes| bytes[..64].fill(0))
        });
    });

    assert_eq!(cluster.start([0]).balance(4), 600);
}

#[test]
fn a_replica_that_has_just_started_waits_a_moment_for_an_intact_copy_before_it_splices() {
    let mut cluster = Cluster::of(6);
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .run_for(millis(200))
        .crash(0..6)
        .damage(0..5, paid.position);

    cluster
        .start(0..5)
        .run_for(millis(50))
        .start([5])
        .assert_repairs()
        .assert_holds(paid);
    assert_eq!(cluster.status(4).counters.repair_bytes, 4096);
}

#[test]
fn more_headerless_blocks_than_a_peer_sends_at_once_are_spliced() {
    let mut cluster = Cluster::of(3);
    let firsts: Vec<_> = (0..530).map(|_| cluster.commit_all(pair()).first).collect();
    cluster.assert_converges().run_for(millis(200)).crash(0..3);
    for first in firsts {
        cluster.damage([0], first).damage([1, 2], first + 1);
    }
    cluster.tamper(0..3, |drive| {
        (0..=530).for_each(|index| {
            drive
                .medium
                .edit((FileName::LogFile(0), index), |it| it[..64].fill(0))
        });
    });

    assert_eq!(cluster.start(0..3).balance(2), 530 * 3);
}

#[test]
fn a_lost_entry_does_not_take_with_it_the_later_blocks_that_have_no_header() {
    let mut cluster = six_tiny();
    let firsts = [(); 5].map(|()| cluster.commit_all(pair()).first);
    cluster.run_for(seconds(1));
    for first in &firsts[1..4] {
        let (location, _) = cluster.world.find_entry(ReplicaId(A), *first).unwrap();
        cluster.tamper(ALL, |drive| {
            drive.medium.edit(location, |bytes| bytes[..64].fill(0))
        });
    }

    cluster.damage(ALL, firsts[1] + 1).scrub(F);
    assert_eq!(cluster.run_for(seconds(1)).status(F).damaged_blocks, 1);
}

#[test]
fn many_headerless_blocks_are_sent_in_time_by_peers_with_slow_disks() {
    let mut cluster = Cluster::led_by(
        A,
        Setup {
            disk_latency: millis(4),
            ..Setup::of(6)
        },
    );
    let last = cluster.commit_blocks(180).commit_all(pair()).first;
    cluster
        .run_for(seconds(1))
        .damage([F], last)
        .damage(A..=E, last + 1)
        .tamper(ALL, |drive| {
            (0..=181).for_each(|index| {
                drive
                    .medium
                    .edit((FileName::LogFile(0), index), |it| it[..64].fill(0))
            });
        });

    let began = cluster.world.now();
    cluster.call(
        F,
        Call::Read(
            Caller::Operator,
            Query::Log {
                after: Position(last.0 - 1),
                limit: 1,
            },
        ),
    );
    cluster.run_until_event(F, "splices it", |event| {
        *event == Event::Spliced(Address::Log(181))
    });
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 8);
}

#[test]
fn splicing_fetches_no_more_damaged_copies_than_it_needs() {
    let mut cluster = six();
    let first = cluster
        .commit_all(vec![Operation::Transfer(transfer(1, 2, 1)); 2])
        .first;
    cluster
        .assert_converges()
        .damage([F], first)
        .damage([A, B, C, D, E], first + 1);

    let report = cluster.scrub(F);
    let counters = cluster.status(F).counters;
    assert_eq!(
        (
            report.repaired,
            counters.repair_bytes,
            counters.scrubbed_blocks
        ),
        (1, BLOCK_SIZE as u64, report.checked)
    );
}
