//! A disk that has fallen behind or is full, and source peers that are busy or silent.

use mendlog_replica::{Event, Lane};
use mendlog_sim::{Cluster, Messages, Setup, millis, seconds, transfer};

use super::six_with_history;
use crate::cast::*;

/// Starts six replicas that take no checkpoints, with a window of this many blocks.
fn six_with_window(blocks: u64) -> Cluster {
    let mut setup = Setup::of(6);
    setup.tuning.window_blocks = blocks;
    setup.geometry.segment_blocks = 1 << 20;
    Cluster::led_by(A, setup)
}

#[test]
fn a_backup_whose_disk_hangs_takes_in_only_so_much() {
    let mut cluster = six_with_window(5);
    let status = cluster
        .stall([F], Lane::Log)
        .pass_blocks(30)
        .run_for(millis(100))
        .status(F);
    assert_eq!(
        status.commit - status.durable,
        11,
        "two windows, and the batch that passed them"
    );

    cluster.unstall([F], Lane::Log).assert_mends();
}

#[test]
fn a_replica_takes_no_checkpoint_while_writes_that_could_land_in_its_history_are_under_way() {
    let mut cluster = six_tiny();
    cluster
        .stall([B], Lane::Log)
        .strand(A, [B], transfer(1, 2, 7));
    cluster
        .crash([A])
        .regroup([B])
        .pause([B])
        .pass_blocks(20)
        .heal()
        .lose(Messages::of("pulled"));

    assert!(
        !cluster
            .resume([B])
            .run_for(seconds(1))
            .noted(|event| matches!(event, Event::Adopting(_)))
    );
    cluster
        .unstall([B], Lane::Log)
        .heal()
        .assert_converges()
        .assert_verifies(B);
}

#[test]
fn a_full_disk_takes_the_little_that_it_needs_to_join_a_view_and_no_more() {
    let mut cluster = six();
    let x = cluster
        .leave_room([F], 1 << 20)
        .run_for(millis(500))
        .commit(transfer(1, 2, 100));
    assert!(cluster.run_for(millis(100)).status(F).durable < x.position);

    cluster
        .nominate(B)
        .stop([A])
        .run_until_leading(B)
        .settle()
        .pass_blocks(2)
        .run_for(millis(100));
    assert_eq!(cluster.status(F).durable, x.position);
}

#[test]
fn sources_serve_repairs_and_short_pulls_ahead_of_their_background_work_and_long_pulls_behind_it() {
    for (behind, is_served) in [(3, true), (20, false)] {
        let mut cluster = six();
        let x = cluster.commit(transfer(1, 2, 100));
        cluster
            .assert_converges()
            .stall([A, B, C, D, E], Lane::Background)
            .damage([F], x.position);
        let read = cluster.look_up(F, x.transfer.id);
        assert!(cluster.response(read).is_ok());

        cluster
            .partition([F])
            .pause([F])
            .pass_blocks(behind)
            .heal()
            .resume([F])
            .run_for(millis(200));
        assert_eq!(
            cluster.status(F).applied == cluster.status(A).applied,
            is_served
        );
    }
}

#[test]
fn a_repair_goes_first_to_peers_that_have_not_missed_a_beat() {
    let (mut cluster, x) = six_with_history();
    cluster
        .cut([B, C, D], [F])
        .run_for(millis(200))
        .damage([F], x.position);

    let read = cluster.look_up(F, x.transfer.id);
    assert!(cluster.run_for(millis(20)).is_answered(read));
}

#[test]
fn a_backup_that_is_far_behind_tries_each_source_in_turn_and_the_primary_too() {
    let mut cluster = six_with_window(40);
    cluster
        .partition([F])
        .allow(Messages::of("gossip"))
        .pass_blocks(20)
        .run_for(millis(100));

    cluster
        .heal()
        .lose(Messages::of("pull").to([B, C, D, E]))
        .assert_converges();
}
