//! The timings in a replica's status, compared with the simulated world's known delays and clock
//! errors.

use std::time::Duration;

use mendlog_replica::Lane;
use mendlog_sim::{millis, seconds, transfer};

use crate::fixtures::*;

#[test]
fn round_trips_and_clock_offsets_are_told_apart() {
    let mut cluster = six();
    cluster
        .delay([A], [F], millis(10))
        .delay([F], [A], millis(10))
        .jump_clock([F], 30)
        .run_for(seconds(3));

    let peers = cluster.status(A).peer_clocks;
    let near = peers[0];
    let far = peers[4];
    assert!(
        near.round_trip < millis(3) && near.offset.abs() < 0.5,
        "{near:?}"
    );
    assert!(
        (millis(20)..millis(23)).contains(&far.round_trip),
        "{far:?}"
    );
    assert!((far.offset - 30.0).abs() < 0.5, "{far:?}");
    let bounds = cluster.status(F).clock.unwrap();
    assert!(
        (bounds.earliest + 30.0).abs() < 0.5 && (bounds.latest.unwrap() + 30.0).abs() < 0.5,
        "{bounds:?}"
    );
}

#[test]
fn two_clocks_against_two_leave_no_upper_bound() {
    let mut cluster = six();
    cluster
        .stop(ALL)
        .jump_clock([C, D], 10)
        .run_for(seconds(20))
        .start([A, B, C, D])
        .run_for(seconds(3));

    assert_eq!(cluster.status(A).clock.unwrap().latest, None);
}

#[test]
fn a_stalled_write_is_charged_to_its_own_file() {
    const STALL: Duration = Duration::from_millis(300);
    for lane in [Lane::Log, Lane::Superblock] {
        let mut cluster = six();
        let before = cluster.status(F).counters;
        cluster.stall([F], lane).commit(transfer(1, 2, 1));
        cluster
            .run_for(STALL + millis(50))
            .unstall([F], lane)
            .run_for(millis(50));

        let after = cluster.status(F).counters;
        let log = after.log_appends.sum() - before.log_appends.sum();
        let superblock = after.superblock_flushes.sum() - before.superblock_flushes.sum();
        assert_eq!(
            (log > STALL, superblock > STALL),
            (lane == Lane::Log, lane == Lane::Superblock)
        );
    }
}
