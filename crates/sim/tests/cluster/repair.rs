//! Repair from peers: which peer is asked, how many round trips and bytes it costs, and how damage
//! is counted.

use mendlog_base::ReplicaId;
use mendlog_ledger::Operation;
use mendlog_replica::{Call, Event, Lane};
use mendlog_sim::{
    ArmedFault, Cluster, Corruption, CrashKind, Fault, Files, Messages, Outage, Setup, millis,
    seconds, transfer,
};
use mendlog_store::{BLOCK_SIZE, FileName};

use crate::fixtures::*;

#[test]
fn a_block_cut_short_in_its_padding_is_repaired_even_beside_an_unreadable_one() {
    let mut cluster = Cluster::of(6);
    let [first, last] = [1, 2].map(|amount| cluster.commit(transfer(1, 2, amount)).position);
    let ((file, index), _) = cluster
        .assert_converges()
        .world
        .find_entry(ReplicaId(0), last)
        .unwrap();
    cluster
        .settle()
        .damage_with([0], first, Corruption::Unreadable);

    cluster
        .tamper([0], |drive| {
            drive.medium.truncate(file, index * 4096 + 2048)
        })
        .assert_repairs();
}

#[test]
fn a_peer_that_receives_no_requests_costs_one_timeout_and_not_one_in_every_few_repairs() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    let paid: Vec<_> = (0..80).map(|_| cluster.commit(transfer(1, 2, 1))).collect();
    cluster
        .assert_converges()
        .run_for(seconds(1))
        .crash([5])
        .cut([5], [1]);
    paid.iter()
        .step_by(2)
        .for_each(|paid| _ = cluster.damage([5], paid.position));

    let began = cluster.world.now();
    cluster
        .start([5])
        .run_until("it has repaired them", |cluster| {
            cluster.status(5).counters.repaired_blocks == 40
        });
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 4);
}

#[test]
fn the_ancestors_that_came_with_a_block_are_written_again_with_it_if_the_flush_failed() {
    let mut cluster = Cluster::of(6);
    let blocks = |range: std::ops::Range<u64>| range.map(|index| (FileName::LogFile(0), index));
    cluster
        .commit_blocks(30)
        .run_for(millis(200))
        .crash([5])
        .world
        .setup
        .tuning
        .cache_blocks = 8192;
    blocks(4..25).for_each(|location| _ = cluster.damage_block([5], location, Corruption::Zero));

    // Repair fetches 1 block, then 4, then 16. Make the flush of the 16 blocks fail, and then
    // damage the earlier ones among them on every peer. The retry must then use the copies that it
    // has already fetched.
    cluster.tamper([5], |drive| {
        drive.armed_faults.push(ArmedFault {
            fault: Fault::FailedFlush,
            after: 2,
            files: Files::Log,
        })
    });
    cluster
        .start([5])
        .run_until_event(5, "fails to write", |event| {
            matches!(event, Event::WriteFailed(_))
        });
    blocks(4..19).for_each(|location| _ = cluster.damage_block(0..5, location, Corruption::Zero));
    cluster.run_until_caught_up(5).crash([5]).assert_verifies(5);
}

#[test]
fn blocks_that_a_killed_process_wrote_into_a_hole_are_flushed_before_they_are_acknowledged() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    let paid = cluster.write_uncommitted(0, [1, 5], transfer(1, 2, 7));
    cluster
        .crash(0..6)
        .heal()
        .damage_with([5], paid.position, Corruption::Zero);
    cluster
        .nominate(1)
        .start(0..5)
        .assert_converges()
        .hold(Messages::of("pulled"))
        .start([5]);
    cluster.run_for(millis(100));

    cluster.crash_after([5], 1).world.machines[5].crash_kind = CrashKind::Kill;
    cluster
        .heal()
        .release(Messages::all())
        .run_until("it dies", |cluster| !cluster.world.machines[5].is_up());
    cluster.start([5]).assert_converges();
    assert!(
        cluster
            .world
            .drive(ReplicaId(5))
            .medium
            .is_whole(FileName::LogFile(0))
    );
}

#[test]
fn a_silent_peer_costs_one_timeout_and_not_one_in_each_pass_for_each_block() {
    let mut cluster = six();
    let firsts: Vec<_> = (0..12).map(|_| cluster.commit_all(pair()).first).collect();
    cluster
        .assert_converges()
        .run_for(seconds(1))
        .crash([F])
        .stall([E], Lane::Read);
    for first in firsts {
        cluster.damage([F], first).damage([A, B, C, D], first + 1);
    }

    let began = cluster.world.now();
    cluster.start([F]).run_until_caught_up(F);
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 4);
}

#[test]
fn case_16_asking_for_a_block_sets_off_no_more_asking() {
    let (mut cluster, x) = six_with_history();
    cluster
        .damage([B, C, D, E, F], x.position)
        .tap(Messages::of("request-blocks"));

    assert_eq!(cluster.scrub(F).repaired, 1);
    cluster.run_for(seconds(1));
    assert_eq!(
        (
            cluster.held(&Messages::all().from([F])),
            cluster.held(&Messages::all())
        ),
        (5, 5)
    );
}

#[test]
fn a_repair_goes_first_to_peers_that_were_heard_recently() {
    let (mut cluster, x) = six_with_history();
    cluster
        .cut([B, C, D], [F])
        .run_for(millis(200))
        .damage([F], x.position);

    let read = cluster.look_up(F, x.transfer.id);
    assert!(cluster.run_for(millis(20)).is_answered(read));
}

#[test]
fn damage_is_counted_when_it_is_found_and_again_when_it_is_repaired() {
    let (mut cluster, x) = six_with_history();
    cluster
        .hold(Messages::of("blocks"))
        .damage([F], x.position)
        .damage([F], x.position + 6)
        .call(F, Call::Scrub);
    assert_eq!(damage_counts(cluster.run_for(millis(100)), F), [2, 2, 0]);

    cluster.heal().release(Messages::all()).settle();
    assert_eq!(damage_counts(&cluster, F), [0, 2, 2]);
}

#[test]
fn damage_beyond_the_commit_point_is_counted_too() {
    let mut cluster = six();
    let [_, y] = [7, 8].map(|amount| cluster.write_uncommitted(A, [B, F], transfer(1, 2, amount)));
    cluster.crash(ALL).heal().damage([F], y.position).start([F]);
    assert_eq!(damage_counts(cluster.settle(), F), [1, 1, 0]);

    cluster
        .nominate(B)
        .start(ALL)
        .assert_converges()
        .assert_verifies(F);
    assert_eq!(damage_counts(&cluster, F), [0, 1, 1]);
}

#[test]
fn a_block_that_a_read_and_the_neighbour_check_both_find_is_repaired_once() {
    let (mut cluster, x) = six_with_history();
    for times in 1..=30 {
        let read = cluster.damage([F], x.position).look_up(F, x.transfer.id);
        assert!(cluster.response(read).is_ok());
        assert_eq!(damage_counts(cluster.settle(), F), [0, times, times]);
    }
}

#[test]
fn a_long_run_of_damage_is_repaired_in_a_few_round_trips() {
    let mut cluster = six();
    // With its reference each transfer takes 42 bytes, so the batch has 105 blocks.
    let payment = mendlog_ledger::Transfer {
        reference: mendlog_ledger::Reference::new("thirteen long").unwrap(),
        ..transfer(1, 2, 1)
    };
    cluster.commit_all(vec![Operation::Transfer(payment); 10_000]);
    cluster.run_for(millis(100)).crash([F]);
    (10..95).for_each(|block| {
        _ = cluster.damage_block([F], (FileName::LogFile(0), block), Corruption::Zero)
    });

    // Each request for a run of damaged blocks asks for more than the last, so the repair should
    // take four requests: for 1 block, then 4, 16 and 64.
    cluster
        .tap(Messages::of("request-blocks"))
        .stall([F], Lane::Resolve)
        .start([F])
        .run_until_caught_up(F);
    assert_eq!(
        (
            cluster.held(&Messages::all()),
            cluster.status(F).counters.repair_bytes
        ),
        (4, 85 * BLOCK_SIZE as u64)
    );
    cluster.assert_verifies(F);
}

#[test]
fn a_peer_that_meets_damage_in_its_own_log_repairs_it() {
    let mut cluster = six();
    let x = cluster.crash([F]).commit(transfer(1, 2, 100));

    cluster
        .assert_converges()
        .damage([A], x.position)
        .start([F])
        .assert_converges()
        .assert_verifies(A);
}

#[test]
fn an_interrupted_repair_of_an_uncommitted_block_leaves_no_new_damage_after_it() {
    let mut cluster = Cluster::led_by(A, Setup::of(6));
    let position = cluster
        .write_uncommitted(A, [F], transfer(1, 2, 7))
        .position;
    cluster.crash([F]).heal().commit_blocks(4);
    let pulled = || Messages::of("pulled").to([F]);
    cluster
        .damage([F], position)
        .hold(pulled())
        .start([F])
        .run_until_held(pulled());

    // One response brings F both the damaged block and the blocks after it, but an outage keeps F
    // from writing its log.
    cluster
        .outage([F], Some(Outage::Open(Files::Log)))
        .release(pulled())
        .run_for(seconds(1))
        .crash([F])
        .outage([F], None);
    let damage = cluster.verify(F).damage;
    assert_eq!(damage.len(), 1, "{damage:?}");
    cluster.assert_converges().assert_repairs();
}

/// Starts F while its log cannot be read, so that its uncommitted blocks become a hole: a range of
/// its log that it must fetch again. F then pulls the current view's log, and crashes after it has
/// written its superblock but before any log write.
fn crash_while_filling_a_hole(cluster: &mut Cluster) -> &mut Cluster {
    let pulled = || Messages::of("pulled").to([F]);
    let outage = Outage::Reads {
        files: Files::Log,
        failures: u32::MAX,
        succeeds_one_in: u64::MAX,
    };
    cluster
        .outage([F], Some(outage))
        .hold(pulled())
        .start([F])
        .run_until_held(pulled())
        .outage([F], None)
        .stall([F], Lane::Log)
        .release(pulled())
        .run_for(seconds(1))
        .crash([F])
        .unstall([F], Lane::Log)
}

#[test]
fn a_crash_while_a_later_views_blocks_replace_a_hole_leaves_no_damage() {
    let mut cluster = six();
    for amount in 1..=4 {
        cluster.write_uncommitted(A, [F], transfer(1, 2, amount));
    }
    // Another view commits a different block, and a third view starts from that shorter log.
    cluster.crash([A, F]).heal().commit_blocks(1);
    let primary = cluster.primary();
    cluster.reboot([primary]).primary();

    crash_while_filling_a_hole(&mut cluster).assert_verifies(F);
    cluster.heal().start([A, F]).assert_converges();
}

#[test]
fn a_crash_while_an_earlier_views_blocks_replace_a_hole_leaves_no_damage() {
    let mut cluster = six();
    cluster.write_uncommitted(A, [], transfer(1, 2, 7));
    // Only F follows the next view, so a third view starts from A's log again.
    cluster.crash([A]).heal().nominate(B);
    for kind in ["heartbeat", "prepare", "pulled"] {
        cluster.lose(Messages::of(kind).to([C, D, E]));
    }
    cluster.run_until_leading(B);
    for amount in 1..=2 {
        cluster.write_uncommitted(B, [F], transfer(1, 2, amount));
    }
    // A primary appends nothing until a majority has its view, so F holds no rival of A's block.
    assert_eq!(cluster.status(F).durable, cluster.status(F).commit);
    cluster.crash(ALL).heal().start([A, C, D, E]).primary();

    crash_while_filling_a_hole(&mut cluster).assert_verifies(F);
}

#[test]
fn a_hole_that_may_have_been_acknowledged_stays_in_the_log_until_it_is_rewritten() {
    let mut cluster = six();
    let acknowledged = cluster.write_uncommitted(A, [F], transfer(1, 2, 7));
    cluster.crash([F]).heal().commit_blocks(1);
    cluster.damage([F], acknowledged.position);

    crash_while_filling_a_hole(&mut cluster);
    assert!(cluster.inspect(F, acknowledged.position).is_some());
}
