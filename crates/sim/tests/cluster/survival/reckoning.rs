//! What a replica says of its damage and its gaps, and what they cost to make good.

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::Operation;
use mendlog_replica::{Call, Event, Lane, Rejection};
use mendlog_sim::{Cluster, Harm, Messages, Setup, is_superblock, millis, seconds, transfer};
use mendlog_store::{BLOCK_SIZE, FileName, superblock};

use super::six_with_history;
use crate::cast::*;

const BLOCK: u64 = BLOCK_SIZE as u64;

/// A replica's counts of blocks: damaged now, ever found damaged, and repaired.
fn damage(cluster: &Cluster, replica: u8) -> [u64; 3] {
    let status = cluster.status(replica);
    [
        status.damaged_blocks,
        status.counters.found_damaged_blocks,
        status.counters.repaired_blocks,
    ]
}

#[test]
fn damage_is_counted_when_it_is_found_and_again_when_it_is_mended() {
    let (mut cluster, x) = six_with_history();
    cluster
        .hold(Messages::of("blocks"))
        .damage([F], x.position)
        .damage([F], x.position + 6)
        .call(F, Call::Scrub);
    assert_eq!(damage(cluster.run_for(millis(100)), F), [2, 2, 0]);

    cluster.heal().release(Messages::all()).settle();
    assert_eq!(damage(&cluster, F), [0, 2, 2]);
}

#[test]
fn damage_beyond_the_commit_point_is_counted_too() {
    let mut cluster = six();
    let [_, y] = [7, 8].map(|amount| cluster.strand(A, [B, F], transfer(1, 2, amount)));
    cluster.crash(ALL).heal().damage([F], y.position).start([F]);
    assert_eq!(damage(cluster.settle(), F), [1, 1, 0]);

    cluster
        .nominate(B)
        .start(ALL)
        .assert_converges()
        .assert_verifies(F);
    assert_eq!(damage(&cluster, F), [0, 1, 1]);
}

#[test]
fn a_block_that_a_read_and_the_look_around_it_both_find_is_mended_once() {
    let (mut cluster, x) = six_with_history();
    for times in 1..=30 {
        let read = cluster.damage([F], x.position).look_up(F, x.transfer.id);
        assert!(cluster.response(read).is_ok());
        assert_eq!(damage(cluster.settle(), F), [0, times, times]);
    }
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

    let (report, counters) = (cluster.scrub(F), cluster.status(F).counters);
    assert_eq!(
        (
            report.repaired,
            counters.repair_bytes,
            counters.scrubbed_blocks
        ),
        (1, BLOCK, report.checked)
    );
}

#[test]
fn a_long_run_of_damage_is_mended_in_a_few_round_trips() {
    let mut cluster = six();
    cluster.commit_all(vec![Operation::Transfer(transfer(1, 2, 1)); 10_000]);
    cluster.run_for(millis(100)).crash([F]);
    (10..95)
        .for_each(|block| _ = cluster.damage_block([F], (FileName::LogFile(0), block), Harm::Zero));

    // Repair should take four requests: for 1 block, then 4, 16 and 64.
    cluster
        .tap(Messages::of("request-blocks"))
        .stall([F], Lane::Resolve)
        .start([F])
        .run_until_confirmed(F);
    assert_eq!(
        (
            cluster.held(&Messages::all()),
            cluster.status(F).counters.repair_bytes
        ),
        (4, 85 * BLOCK)
    );
    cluster.assert_verifies(F);
}

#[test]
fn a_rebuild_asks_for_many_blocks_at_a_time_and_shows_its_progress() {
    let mut setup = Setup::of(6);
    setup.geometry.segment_blocks = 200;
    setup.tuning.window_blocks = 200;
    let mut cluster = Cluster::led_by(A, setup);
    (0..5)
        .for_each(|_| _ = cluster.commit_all(vec![Operation::Transfer(transfer(1, 2, 1)); 10_000]));
    cluster
        .run_for(millis(200))
        .tap(Messages::of("request-blocks"))
        .begin_rebuild(F)
        .run_until_confirmed(F);

    let mut last = cluster.status(F);
    while let (status, true) = (
        cluster.run_for(millis(1)).status(F),
        cluster.status(F).catch_up.is_some(),
    ) {
        assert!(status.missing_blocks <= last.missing_blocks);
        last = status;
    }
    let (asks, blocks) = (
        cluster.held(&Messages::all()) as u64,
        cluster.status(F).counters.catch_up_bytes / BLOCK,
    );
    assert!(
        last.catch_up.is_some_and(|it| it.progress > 0.5) && blocks > asks * 20,
        "{blocks} in {asks}"
    );
    assert_eq!(damage(&cluster, F), [0, 0, 0], "a gap is not damage");
}

#[test]
fn a_backup_that_is_far_behind_pulls_from_other_backups_and_one_that_is_near_from_the_primary() {
    for (behind, primary_gives) in [(3, true), (20, false)] {
        let mut setup = Setup::of(6).tiny();
        setup.tuning.window_blocks = 40;
        let mut cluster = Cluster::led_by(A, setup);
        cluster
            .cut(ALL, [F])
            .allow(Messages::of("gossip"))
            .pass_blocks(behind)
            .run_for(millis(100));
        cluster.heal().tap(Messages::of("pull")).assert_converges();

        let pulls = (
            cluster.held(&Messages::all()),
            cluster.held(&Messages::all().to([A])),
        );
        assert_eq!(pulls, (1, usize::from(primary_gives)));
        assert_eq!(
            cluster.status(F).counters.catch_up_bytes,
            behind as u64 * BLOCK
        );
        assert!(!cluster.noted(|event| matches!(event, Event::Adopting(_))));
    }
}

#[test]
fn a_backup_whose_pulls_the_primary_does_not_answer_turns_to_the_others() {
    let mut cluster = six();
    cluster
        .lose(Messages::of("prepare").to([F]))
        .hold(Messages::of("pull"))
        .pass_blocks(3);
    assert_eq!(cluster.run_for(millis(30)).status(F).missing_blocks, 3);

    cluster
        .lift("pull")
        .hold(Messages::of("pull").to([A]))
        .run_for(millis(400));
    assert_eq!(cluster.status(F).applied, cluster.status(A).applied);
    assert!(cluster.held(&Messages::all()) <= 3, "it does not pester");
}

#[test]
fn a_backup_that_nobody_can_give_the_next_block_takes_a_checkpoint_beyond_it() {
    let mut setup = Setup::of(6).tiny();
    setup.tuning.window_blocks = 4096;
    let mut cluster = Cluster::led_by(A, setup);
    cluster
        .crash([F])
        .pass_blocks(6)
        .lose(Messages::of("pulled"));

    cluster
        .start([F])
        .run_until_noted(F, "takes a checkpoint", |event| {
            matches!(event, Event::Adopting(_))
        });
    cluster.heal().assert_mends();
}

#[test]
fn a_source_that_meets_damage_in_its_own_log_mends_it() {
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
fn the_superblock_is_left_alone_while_it_is_sound_and_renewed_when_its_writes_were_lost() {
    let mut cluster = six();
    let disk = cluster.world.machine(ReplicaId(F)).disk.clone();
    let sequence = || superblock::read(&*disk).newest.map(|copy| copy.sequence);
    let before = cluster.snapshot(F);
    cluster.pass_blocks(3).run_for(millis(200));
    let at_rest = sequence();
    cluster.run_for(seconds(6));
    assert_eq!(sequence(), at_rest);

    cluster
        .tamper([F], |drive| {
            drive.medium.roll_back(&before.medium, is_superblock)
        })
        .run_for(seconds(5));
    assert!(sequence() > at_rest && disk.drive().medium.superblock_is_whole());
}

#[test]
fn a_damaged_superblock_counts_as_damage_until_it_has_been_written_anew() {
    let mut cluster = six();
    cluster
        .crash([F])
        .damage_block([F], (FileName::SpareSuperblock, 0), Harm::Zero)
        .stall([F], Lane::Superblock);

    assert_eq!(damage(cluster.start([F]).settle(), F), [1, 1, 0]);
    assert_eq!(
        damage(cluster.unstall([F], Lane::Superblock).settle(), F),
        [0, 1, 1]
    );
}

#[test]
fn a_lost_entry_is_named_by_its_position_and_its_bytes_can_still_be_found() {
    let mut cluster = Cluster::of(3);
    let first = cluster
        .commit_all(vec![Operation::Transfer(transfer(1, 2, 1)); 5])
        .first;
    for lost in [first, first + 2, first + 4] {
        let place = cluster
            .assert_converges()
            .run_for(millis(100))
            .inspect(0, lost);
        let request = cluster.damage([0, 1, 2], lost).request(transfer(1, 2, 7));
        cluster.scrub(0);

        assert_eq!(
            cluster.settle().ask(0, Call::Write(request)),
            Err(Rejection::DataLoss)
        );
        assert!(
            cluster
                .status(0)
                .trouble
                .contains(&format!("position {lost} ")),
            "{}",
            cluster.describe()
        );
        assert!(place.is_some() && cluster.inspect(0, lost) == place);
        cluster.put_back([1], lost).assert_mends();
    }
    assert_eq!(cluster.inspect(0, Position(100)), None);
}

#[test]
fn an_entry_is_not_called_lost_while_too_few_peers_have_said_so_or_one_is_slow_to() {
    let (mut cluster, x) = six_with_history();
    let is_lost = |event: &Event| matches!(event, Event::Lost(_));
    cluster
        .damage([B, C, D, E, F], x.position)
        .partition([D, E, F])
        .run_for(seconds(1))
        .call(F, Call::Scrub);
    assert!(!cluster.run_for(seconds(5)).noted(is_lost));

    cluster
        .heal()
        .lose(Messages::of("blocks").from([A]))
        .run_for(seconds(3));
    assert!(!cluster.noted(is_lost));
    // But a peer that never answers must not keep the loss from being reported indefinitely.
    cluster
        .run_until_noted(F, "calls it lost", is_lost)
        .heal()
        .assert_mends();
}

#[test]
fn an_entry_is_called_lost_at_once_if_all_say_so_and_after_a_second_round_if_only_a_majority_is_there()
 {
    for (away, at_once) in [(vec![], true), (vec![B, C], false)] {
        let (mut cluster, x) = six_with_history();
        let is_lost = |event: &Event| matches!(event, Event::Lost(_));
        cluster
            .damage(ALL, x.position)
            .stop(away)
            .run_for(millis(100))
            .look_up(F, x.transfer.id);

        assert_eq!(cluster.run_for(millis(50)).noted(is_lost), at_once);
        assert!(cluster.run_for(millis(150)).noted(is_lost));
    }
}

#[test]
fn a_rebuild_is_not_over_while_a_block_of_its_history_is_lost() {
    let (mut cluster, x) = six_with_history();
    cluster
        .damage([A, B, C, D, E], x.position)
        .begin_rebuild(F)
        .run_for(seconds(3));
    assert!(cluster.status(F).missing_blocks > 0 && cluster.status(F).catch_up.is_some());

    cluster
        .put_back([C], x.position)
        .assert_converges()
        .assert_verifies(F);
}

#[test]
fn a_block_that_goes_bad_just_after_it_was_fetched_is_counted_as_damage_once_the_gap_has_closed() {
    let mut setup = Setup::of(6).tiny();
    setup.geometry.segment_blocks = 200;
    let mut cluster = Cluster::led_by(A, setup);
    let x = cluster.pass_blocks(70).commit(transfer(1, 2, 100));
    cluster
        .pass_blocks(130)
        .run_for(seconds(1))
        .begin_rebuild(F)
        .run_until_confirmed(F);
    cluster.run_until("F is past it", |it| {
        it.world.find_entry(ReplicaId(F), x.position + 20).is_some()
    });

    cluster.damage(ALL, x.position).look_up(F, x.transfer.id);
    cluster.run_until_noted(F, "has caught up", |event| {
        matches!(event, Event::CaughtUp(_))
    });
    assert_eq!(damage(&cluster, F), [0, 0, 0]);
    cluster.call(F, Call::Scrub);
    cluster.run_until_noted(F, "calls it damage", |event| {
        matches!(event, Event::Damaged(_))
    });
    assert_eq!(damage(&cluster, F), [1, 1, 0]);
}
