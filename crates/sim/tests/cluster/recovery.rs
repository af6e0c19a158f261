//! `mendlog recover`: getting a cluster that cannot form a view running again from its disks.
//!
//! `Cluster::recover` already checks each report against what was really committed, so these tests
//! assert only what is specific to them.

use std::ops::Range;
use std::time::Duration;

use mendlog_archive::{Archive, OutageCause, Roster};
use mendlog_base::{Head, Position, ReplicaId};
use mendlog_ledger::Operation;
use mendlog_offline::restore;
use mendlog_offline::restore::{
    Applied, Assignment, Caution, Loss, LossKind, Plan, RestoreError, SuperblockStatus, Survey,
    SurveyError,
};
use mendlog_replica::{Call, Event, OpenError};
use mendlog_sim::{
    Cluster, Corruption, Coverage, CrashKind, Files, Mark, Messages, Outage, Paid, Setup, Trace,
    millis, replicas, seconds, simulate_disaster, transfer,
};
use mendlog_state::{Found, Query};
use mendlog_store::{BLOCK_SIZE, FileName, TableKind};
use rayon::prelude::*;

use crate::fixtures::*;
use crate::pruning::{archived, prune};

const PROVEN_BY_THREE: Option<usize> = Some(0);

/// What a plan gives up on one disk.
pub fn given_up(plan: &Plan, replica: u8) -> Vec<Loss> {
    let name = format!("replica {replica}");
    plan.report()
        .given_up()
        .filter(|it| it.source == name)
        .cloned()
        .collect()
}

/// The first and last position of each intact stretch that a plan gives up on one disk.
fn dropped(plan: &Plan, replica: u8) -> Vec<(Position, Position)> {
    let entries = given_up(plan, replica)
        .into_iter()
        .filter_map(|it| it.entries);
    entries.map(|it| (it.first, it.last)).collect()
}

/// The same, without the `Restored` request that an interrupted run of such a plan has written.
pub fn dropped_before_any_plan(plan: &Plan, replica: u8) -> Vec<(Position, Position)> {
    let mut stretches = dropped(plan, replica);
    stretches.retain(|&it| it != (plan.kept.position + 1, plan.head().position));
    stretches
}

fn holes(plan: &Plan) -> usize {
    plan.report()
        .given_up()
        .filter(|it| it.kind == LossKind::Hole)
        .count()
}

/// Whether a plan lists the block after its kept log as unreadable on one disk.
fn lists_next_block(plan: &Plan, replica: u8) -> bool {
    given_up(plan, replica)
        .iter()
        .any(|it| it.kind == LossKind::Unreadable && it.blocks.contains(&plan.kept.blocks))
}

/// Recovers the stopped cluster with every store declared gone.
pub fn recover_without_the_archive(cluster: &mut Cluster) -> Plan {
    let mut sources = cluster.recovery_sources(ALL).unwrap();
    sources.buckets.clear();
    cluster.recover_from(&sources, None)
}

#[track_caller]
fn assert_keeps_all(cluster: &Cluster) -> Plan {
    let plan = cluster.plan_recovery(ALL).unwrap();
    assert_eq!(plan.report().given_up().next(), None);
    plan
}

/// Asserts that a recovery keeps this payment, which only the archive has, or says to restore.
#[track_caller]
fn assert_takes_from_the_archive(cluster: &Cluster, last: Head) {
    let plan = cluster.plan_recovery(ALL).unwrap();
    assert_eq!(plan.kept, last);
    assert_eq!(plan.report().old_disks_tolerated(), None);
    assert!(plan.report().given_up().all(|it| it.incarnation.is_none()));
}

fn last_committed(cluster: &Cluster) -> Head {
    cluster.world.truth.committed().last().unwrap().head()
}

/// Asserts that the operator must name a log, and that naming the proposed one lists the other.
#[track_caller]
fn assert_two_logs(cluster: &Cluster) {
    let sources = cluster.recovery_sources(ALL).unwrap();
    let branches = match Cluster::plan_in_place(&sources, None) {
        Err(RestoreError::TwoLogs(branches)) => branches,
        other => panic!("the other branch was not seen: {other:?}"),
    };
    match Cluster::plan_in_place(&sources, Some(branches[0].hash)) {
        Err(RestoreError::OtherLog(_)) => {}
        plan => assert!(plan.unwrap().report().given_up().next().is_some()),
    }
}

/// Starts all replicas, asserts that they refuse writes and suggest `mendlog recover`, and stops
/// them again.
#[track_caller]
fn assert_stuck(cluster: &mut Cluster) {
    cluster.start(ALL).assert_refuses_writes();
    for replica in ALL {
        let trouble = cluster.status(replica).trouble;
        assert!(
            trouble.contains("mendlog recover"),
            "replica {replica} says {trouble:?}"
        );
    }
    cluster.stop(ALL);
}

/// The first 1,024 blocks of every file on a replica's disk.
fn contents(cluster: &Cluster, replica: u8) -> Vec<(FileName, Vec<u8>)> {
    let medium = cluster.disk_image(replica).medium;
    let read = |file| (file, medium.read(file, 0, 1024).unwrap().to_vec());
    medium.list().into_iter().map(read).collect()
}

#[test]
#[should_panic(expected = "the cluster is still down")]
fn known_bug_e73_three_replicas_mend_their_superblocks_although_a_fourth_restarts() {
    let mut cluster = six();
    cluster.commit(transfer(1, 2, 100));
    cluster.crash([A, B, C, D]).lose_superblocks([A, B, C]);

    cluster.start([A, B, C, D]).run_for(seconds(15));
    let trouble = cluster.status(E).trouble;
    assert!(trouble.is_empty(), "the cluster is still down: {trouble}");
}

#[test]
fn three_lost_superblocks_beside_a_restart_are_named_and_a_recovery_loses_nothing() {
    let mut cluster = six();
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.crash([A, B, C, D]).lose_superblocks([A, B, C]);
    cluster.start([A, B, C, D]).run_for(seconds(15));
    for replica in ALL {
        let trouble = cluster.status(replica).trouble;
        assert!(trouble.contains("{0, 1, 2} count as empty"), "{trouble}");
        assert!(trouble.contains("mendlog recover"), "{trouble}");
    }

    assert!(cluster.stop(ALL).recover(ALL).report().losses.is_empty());
    cluster.start(ALL).assert_serves().assert_holds(paid);
}

#[test]
fn three_replicas_lose_their_superblocks_and_the_other_three_prove_that_nothing_is_lost() {
    let mut cluster = six();
    let paid = cluster.commit_and_crash(A, transfer(1, 2, 100));
    cluster.crash(ALL).lose_superblocks([A, B, C]);
    assert_stuck(&mut cluster);

    let plan = cluster.recover(ALL);
    assert_eq!(
        (plan.report().old_disks_tolerated(), plan.report().witnesses),
        (PROVEN_BY_THREE, replicas([D, E, F]))
    );
    assert_eq!(plan.kept.position, paid.position);
    assert!(plan.report().losses.is_empty());
    cluster
        .start(ALL)
        .assert_serves()
        .assert_holds(paid)
        .assert_repairs();
}

#[test]
fn with_every_superblock_lost_the_log_and_its_checkpoint_are_found_and_nothing_is_called_proven() {
    let mut cluster = six_tiny();
    let paid = cluster.commit_blocks(20).commit(transfer(1, 2, 100));
    cluster
        .settle()
        .lose_superblocks(ALL)
        .start(ALL)
        .run_for(seconds(2));
    assert!(cluster.status(A).trouble.contains("still has its log"));
    assert_stuck(&mut cluster);

    let plan = cluster.recover(ALL);
    assert_eq!(
        (plan.report().old_disks_tolerated(), plan.kept.position),
        (None, paid.position)
    );
    assert!(
        plan.report().committed.position >= Position(20),
        "no checkpoint was found: {plan:?}"
    );
    cluster
        .start(ALL)
        .assert_serves()
        .assert_holds(paid)
        .assert_repairs();
    assert!(!cluster.has_event(|event| matches!(event, Event::Recomputing(_))));
}

#[test]
fn one_surviving_disk_is_enough_and_formatted_ones_are_no_witnesses() {
    let mut cluster = six_tiny();
    let paid = cluster.commit_blocks(20).commit(transfer(1, 2, 100));
    cluster.settle().crash(ALL).format([A, B, C, D]).wipe([E]);
    assert_stuck(&mut cluster);

    let plan = cluster.recover(ALL);
    assert_eq!(
        (
            plan.report().old_disks_tolerated(),
            plan.report().witnesses,
            plan.holders()
        ),
        (None, replicas([F]), replicas([F]))
    );
    assert_eq!(
        (
            plan.report().disks[0].superblock,
            plan.report().disks[4].superblock
        ),
        (SuperblockStatus::Unused, SuperblockStatus::Missing)
    );
    cluster
        .start(ALL)
        .assert_serves()
        .assert_holds(paid)
        .assert_repairs();
}

#[test]
fn disks_that_lack_the_kept_log_form_no_view_without_one_that_has_it() {
    let mut cluster = six_tiny();
    let paid = cluster
        .stop([E])
        .commit_blocks(20)
        .commit(transfer(1, 2, 100));
    cluster.settle().crash(ALL).wipe([A, B, C, D]).recover(ALL);

    cluster
        .start([A, B, C, D, E])
        .assert_refuses_writes()
        .assert_refuses_reads();
    cluster.start([F]).assert_serves().assert_holds(paid);
}

#[test]
fn a_damaged_tail_that_three_never_held_is_proven_unacknowledged_and_dropped() {
    let mut cluster = six();
    let paid = cluster.commit(transfer(1, 2, 100));
    let uncommitted = cluster
        .settle()
        .write_uncommitted(A, [B, C], transfer(1, 2, 7));
    cluster
        .crash(ALL)
        .heal()
        .damage_with([A, B, C], uncommitted.position, Corruption::Zero);
    assert_stuck(&mut cluster);

    let plan = cluster.recover(ALL);
    assert_eq!(
        (plan.report().old_disks_tolerated(), plan.kept.position),
        (PROVEN_BY_THREE, paid.position)
    );
    assert!(lists_next_block(&plan, B));
    cluster
        .start(ALL)
        .assert_serves()
        .assert_holds(paid)
        .assert_repairs();
    assert_eq!(cluster.position_of(uncommitted.transfer.id), None);
}

/// The intact entry before the damaged one is not known to be committed, so nothing but the length
/// of these disks' logs shows that they hold more than the kept log.
#[test]
fn a_disk_whose_uncommitted_tail_ends_in_damage_is_not_a_witness() {
    let mut cluster = six();
    cluster.write_uncommitted(A, [B, C], transfer(1, 2, 100));
    let damaged = cluster.write_uncommitted(A, [B, C], transfer(1, 2, 200));
    cluster.crash(ALL).damage([A, B, C], damaged.position);

    let plan = cluster.heal().recover(ALL);
    assert_eq!(
        (plan.report().old_disks_tolerated(), plan.report().witnesses),
        (PROVEN_BY_THREE, replicas([D, E, F]))
    );
}

#[test]
fn a_damaged_tail_that_four_held_is_said_to_be_at_risk_and_its_bytes_are_saved() {
    recover_a_damaged_tail_that_four_held(Cluster::ack_and_crash);
}

fn recover_a_damaged_tail_that_four_held(pay: PayAndCrash) {
    let mut cluster = six();
    cluster.stop([E, F]);
    let doomed = pay(&mut cluster, A, transfer(1, 2, 100));
    let (location, _) = cluster
        .world
        .find_entry(ReplicaId(B), doomed.position)
        .unwrap();
    cluster.crash(ALL).damage([A, B, C, D], doomed.position);
    let damaged = cluster
        .disk_image(B)
        .medium
        .read(location.0, location.1, 1)
        .unwrap();

    // Wipe the primary. Its superblock may say that the entry was committed, and the recovery would
    // then keep the entry, as a lost one, instead of dropping it.
    let plan = cluster.wipe([A]).recover(ALL);
    assert_eq!(
        (plan.report().old_disks_tolerated(), plan.report().witnesses),
        (None, replicas([E, F]))
    );
    assert!(lists_next_block(&plan, B));
    cluster.start(ALL).assert_serves().assert_repairs();
    let backup = FileName::Recovery(plan.founding.incarnation);
    let medium = cluster.disk_image(B).medium;
    assert!(
        medium
            .written(backup)
            .into_iter()
            .any(|at| medium.read(backup, at, 1).unwrap() == damaged)
    );
}

#[test]
fn a_tail_that_is_damaged_everywhere_in_different_entries_is_spliced_and_kept() {
    let mut cluster = six();
    let transfers = [1, 2].map(|amount| Operation::Transfer(transfer(1, 2, amount)));
    let first = cluster
        .lose(Messages::of("heartbeat"))
        .hide_commits_from([B, C])
        .commit_all(transfers)
        .first;
    cluster
        .crash(ALL)
        .heal()
        .wipe([A, D, E, F])
        .damage([B], first)
        .damage([C], first + 1);

    let plan = cluster.recover(ALL);
    assert!(
        plan.report().committed.position < first && plan.kept.position == first + 1,
        "{plan:?}"
    );
    cluster
        .start(ALL)
        .assert_serves()
        .assert_repairs()
        .assert_guarantees_hold();
}

#[test]
fn consecutive_blocks_of_the_tail_with_no_header_left_are_spliced_and_kept() {
    for intact_blocks in [0, 1] {
        let mut cluster = six();
        let transfers = (1..=600).map(|amount| Operation::Transfer(transfer(1, 2, amount)));
        cluster
            .run_for(seconds(1))
            .lose(Messages::of("heartbeat"))
            .hide_commits_from([B, C]);
        let start = cluster.world.truth.committed().len() as u64;
        let last = cluster.commit_all(transfers).first + 599;
        let headerless = start + intact_blocks..cluster.world.truth.committed().len() as u64;
        assert!(headerless.clone().count() > 1);
        cluster.crash(ALL).heal().wipe([A, D, E, F]);
        cluster.tamper([B, C], |drive| {
            for index in headerless.clone() {
                let location = (FileName::LogFile(0), index);
                drive.medium.edit(location, |bytes| bytes[..64].fill(0));
            }
        });

        let plan = cluster.recover(ALL);
        assert!(
            plan.report().committed.blocks == start && plan.kept.position == last,
            "{plan:?}"
        );
        cluster
            .start(ALL)
            .assert_serves()
            .assert_repairs()
            .assert_guarantees_hold();
    }
}

#[test]
fn a_committed_entry_with_no_intact_copy_is_reported_and_never_truncated() {
    let mut cluster = six();
    let early = cluster.commit(transfer(1, 2, 100));
    let late = cluster.commit(transfer(1, 2, 200));
    cluster
        .run_for(seconds(1))
        .crash(ALL)
        .wipe([A, B, C, D])
        .damage([E, F], early.position);

    let plan = cluster.recover(ALL);
    assert_eq!((plan.kept.position, holes(&plan)), (late.position, 1));
    cluster
        .start(ALL)
        .assert_refuses_writes()
        .put_back([E], early.position);
    cluster
        .assert_serves()
        .assert_holds(early)
        .assert_holds(late);
}

#[test]
fn a_later_view_outranks_a_longer_log() {
    let mut cluster = six();
    let uncommitted =
        [1, 2, 3].map(|amount| cluster.write_uncommitted(A, [B], transfer(1, 2, amount)));
    let paid = cluster.crash([A, B]).heal().commit(transfer(1, 2, 100));
    let primary = cluster.primary();
    let others = cluster.all_but([A, B, primary]);
    cluster.crash(ALL).wipe(others).lose_superblocks([primary]);

    let plan = cluster.recover(ALL);
    assert_eq!(plan.kept.position, paid.position);
    assert_eq!(
        dropped(&plan, A),
        [(uncommitted[0].position, uncommitted[2].position)]
    );
    cluster
        .start(ALL)
        .assert_serves()
        .assert_holds(paid)
        .assert_repairs();
}

#[test]
fn an_abandoned_block_from_before_the_furthest_commit_point_is_reported_and_copied() {
    for later_blocks in [2, 40] {
        let mut cluster = six_tiny();
        cluster.settle().stop([F]);
        let abandoned = cluster.write_uncommitted(A, [], transfer(2, 1, 7));
        cluster.crash([A]).heal().commit_blocks(later_blocks);

        let plan = cluster.run_for(seconds(1)).crash(ALL).recover(ALL);
        let position = abandoned.position;
        assert_eq!(dropped(&plan, A), [(position, position)]);
        assert_eq!(plan.report().given_up().count(), 1);
    }
}

#[test]
fn an_old_disk_among_three_witnesses_defeats_the_proof_as_the_report_says_it_would() {
    let mut cluster = six();
    let image = cluster.settle().stop([E, F]).disk_image(D);
    cluster.commit(transfer(1, 2, 100));
    cluster.crash(ALL).wipe([A, B, C]).roll_back(D, &image);
    assert_eq!(
        cluster
            .plan_recovery(ALL)
            .unwrap()
            .report()
            .old_disks_tolerated(),
        PROVEN_BY_THREE
    );
    assert_eq!(
        cluster
            .plan_recovery([A, B, E, F])
            .unwrap()
            .report()
            .old_disks_tolerated(),
        None
    );
}

#[test]
fn a_replica_that_was_left_out_with_a_longer_log_stops_and_is_not_overwritten() {
    for has_superblock in [true, false] {
        let mut cluster = six();
        let kept = cluster.commit(transfer(1, 2, 100));
        let lost = cluster
            .settle()
            .stop([C, D])
            .commit_blocks(5)
            .commit(transfer(1, 2, 200));
        cluster.run_for(seconds(1)).crash(ALL).wipe([A, B]);
        if !has_superblock {
            cluster.lose_superblocks([E, F]);
        }
        let plan = cluster.recover([A, B, C, D]);
        assert_eq!(
            (
                plan.report().old_disks_tolerated(),
                replicas(ALL).minus(plan.members())
            ),
            (None, replicas([E, F]))
        );
        let before = contents(&cluster, E);

        let paid = cluster.start([A, B, C, D]).commit(transfer(1, 2, 300));
        cluster
            .start([E, F])
            .run_for(seconds(5))
            .reboot([A, B, C, D])
            .run_for(seconds(5));
        assert!(cluster.status(E).stopped.is_some() && cluster.status(F).stopped.is_some());
        cluster.stop([E, F]).assert_holds(kept).assert_holds(paid);
        assert_eq!(cluster.position_of(lost.transfer.id), None);
        assert!(
            contents(&cluster, E) == before,
            "the disk that was left out has been written to"
        );

        match has_superblock {
            true => assert_two_logs(cluster.stop(ALL)),
            false => assert_eq!(
                dropped(&cluster.stop(ALL).plan_recovery(ALL).unwrap(), E)[0].1,
                lost.position
            ),
        }
        cluster.wipe([E, F]).start(ALL).assert_repairs();
    }
}

#[test]
fn a_replica_that_loses_its_superblock_after_a_recovery_still_rebuilds_by_itself() {
    let mut cluster = six();
    cluster.crash(ALL).wipe([D, E, F]).recover([A, B, C, D]);
    // D has no superblock now, so the backup file that the recovery left is its only evidence that
    // it took part in the recovery.
    cluster
        .start(ALL)
        .assert_converges()
        .lose_superblocks([D])
        .start([D])
        .assert_converges();
    // F joined after the recovery, so it has no backup file. Its only evidence that it belongs to
    // the recovered cluster is its log blocks from later views.
    cluster
        .assert_serves()
        .settle()
        .lose_superblocks([F])
        .start([F])
        .assert_repairs();
}

#[test]
fn a_recovery_that_is_interrupted_at_any_write_comes_out_the_same_when_run_again() {
    let mut cluster = six_tiny();
    let paid = cluster.commit_blocks(6).commit(transfer(1, 2, 100));
    let uncommitted = [1, 2].map(|amount| {
        cluster
            .settle()
            .write_uncommitted(A, [], transfer(1, 2, amount))
    });
    cluster
        .crash(ALL)
        .heal()
        .damage([A], uncommitted[0].position)
        .lose_superblocks([B])
        .wipe([C])
        .format([D]);
    let disks = ALL.map(|it| cluster.disk_image(it));
    let plan = cluster.plan_recovery(ALL).unwrap();
    assert_eq!(
        dropped(&plan, A),
        [(uncommitted[1].position, uncommitted[1].position)]
    );

    let mut last = plan.clone();
    for victim in ALL {
        for calls in 0.. {
            for it in ALL {
                cluster.roll_back(it, &disks[usize::from(it)]);
            }
            for done in 0..victim {
                cluster.apply_recovery(&plan, done).unwrap();
            }
            let finished = cluster
                .crash_after([victim], calls)
                .apply_recovery(&plan, victim)
                .is_ok();
            let again = cluster.crash(ALL).plan_recovery(ALL).unwrap();
            let facts = |plan: &Plan| {
                (
                    plan.kept,
                    plan.salvage,
                    ALL.map(|it| dropped_before_any_plan(plan, it)),
                )
            };
            assert_eq!(
                facts(&again),
                facts(&plan),
                "replica {victim}, after {calls} calls"
            );
            // A disk that the first plan has not reached may be a copy of one that it has.
            let marker = FileName::Recovery(plan.founding.incarnation);
            let has_marker = |&it: &u8| cluster.disk_image(it).medium.list().contains(&marker);
            let is_witness = |it: &u8| has_marker(it) || !has_marker(&A);
            assert_eq!(
                again.report().witnesses,
                replicas([E, F].into_iter().filter(is_witness))
            );
            for it in ALL {
                cluster.apply_recovery(&again, it).unwrap();
            }
            if finished {
                last = again;
                break;
            }
        }
    }
    cluster.crash(ALL).accept_recovery(&last);
    cluster
        .start(ALL)
        .assert_serves()
        .assert_holds(paid)
        .assert_repairs();
}

#[test]
fn a_blank_disk_whose_first_superblock_was_cut_short_counts_once_the_plan_is_applied_again() {
    // A kill leaves the unflushed writes in place. A power cut here destroys them, in a way that
    // depends on the seed.
    for (seed, crash_kind) in (0..4).zip([
        CrashKind::Kill,
        CrashKind::PowerCut,
        CrashKind::PowerCut,
        CrashKind::PowerCut,
    ]) {
        for calls in 0.. {
            let mut cluster = Cluster::with(Setup {
                seed,
                ..Setup::of(6)
            });
            let plan = cluster
                .crash(ALL)
                .wipe([B, C, D])
                .plan_recovery([A, B, C, D])
                .unwrap();
            cluster.tamper([D], |drive| drive.medium.destroys_writes = true);
            let finished = cluster
                .crash_after([D], calls)
                .apply_recovery(&plan, D)
                .is_ok();
            cluster.world.end(ReplicaId(D), crash_kind);
            cluster.recover([A, B, C, D]);
            cluster.start([A, B, C, D]).assert_serves();
            if finished {
                break;
            }
        }
    }
}

#[test]
fn disks_of_a_second_founding_that_took_no_entry_count_as_blank() {
    let mut second = Cluster::formatted(Setup {
        seed: 1,
        ..Setup::of(6)
    });
    second.start(ALL).assert_converges().crash(ALL);
    let mut cluster = six();
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster
        .settle()
        .crash(ALL)
        .mount_foreign([A, B, C, D, E], &ALL.map(|it| second.disk_image(it)));

    let plan = cluster.recover(ALL);
    assert_eq!(
        (plan.report().witnesses, plan.report().losses.len()),
        (replicas([F]), 5)
    );
    cluster.start(ALL).assert_serves().assert_holds(paid);
}

#[test]
fn a_plan_that_has_led_to_no_view_can_be_replaced_when_a_better_disk_turns_up() {
    let mut cluster = six();
    let paid = cluster.settle().stop([C, D]).commit(transfer(1, 2, 100));
    let hasty = cluster
        .crash(ALL)
        .wipe([A, B, E])
        .plan_recovery([A, B, C, D])
        .unwrap();
    assert!(hasty.kept.position < paid.position);
    for it in [A, B, C, D] {
        cluster.apply_recovery(&hasty, it).unwrap();
    }

    let plan = cluster.recover(ALL);
    // F shows where the first cluster's log ended, but says nothing of the hasty plan's.
    assert!(plan.salvage.unwrap().is_complete);
    assert_eq!(plan.report().witnesses, replicas([C, D]));
    assert_eq!(
        plan.report().census.clusters[1].incarnation,
        hasty.founding.incarnation
    );
    cluster.start(ALL).assert_serves().assert_holds(paid);
}

#[test]
fn a_plan_does_not_inherit_the_views_of_an_abandoned_one_of_a_later_generation() {
    let mut cluster = six();
    let first = cluster.crash(ALL).plan_recovery(ALL).unwrap();
    cluster.apply_recovery(&first, A).unwrap();
    let second = cluster.lose_superblocks([A]).plan_recovery(ALL).unwrap();
    assert_eq!(second.founding.generation(), 2);
    cluster.apply_recovery(&second, B).unwrap();
    assert_eq!(cluster.wipe([A]).recover(ALL).founding.generation(), 3);
    let paid = cluster.start(ALL).commit(transfer(1, 2, 100));

    cluster.assert_converges().crash(ALL).lose_superblocks([C]);
    let plan = cluster.recover(ALL);
    assert_eq!(plan.kept.position, paid.position);
}

#[test]
fn a_plan_is_refused_by_a_disk_that_has_changed_since_its_survey() {
    let mut cluster = six();
    let plan = cluster.crash(ALL).wipe([F]).plan_recovery(ALL).unwrap();
    cluster
        .start(ALL)
        .assert_serves()
        .assert_converges()
        .crash(ALL)
        .wipe([F]);
    for replica in [A, F] {
        let before = contents(&cluster, replica);
        assert!(matches!(
            cluster.apply_recovery(&plan, replica),
            Err(RestoreError::Changed(_))
        ));
        assert!(contents(&cluster, replica) == before);
    }
    assert_ne!(
        cluster.plan_recovery(ALL).unwrap().report().token,
        plan.report().token
    );
}

#[test]
fn a_plan_that_is_applied_again_after_the_cluster_has_gone_on_changes_nothing() {
    let mut cluster = six();
    let plan = cluster.crash(ALL).wipe([D, E, F]).recover(ALL);
    let paid = cluster.start(ALL).commit(transfer(1, 2, 100));
    cluster.assert_converges().crash(ALL).wipe([F]);

    let before = contents(&cluster, A);
    assert_eq!(cluster.apply_recovery(&plan, A).unwrap(), Applied::Already);
    assert!(contents(&cluster, A) == before);
    // F has been wiped since the plan was made, so the plan must refuse it. Otherwise F would claim
    // that the log ends where the recovery left it, like a disk that had been rolled back.
    assert!(matches!(
        cluster.apply_recovery(&plan, F),
        Err(RestoreError::Changed(_))
    ));
    cluster.start(ALL).assert_holds(paid);
}

#[test]
fn a_plan_for_fewer_than_a_majority_can_be_read_and_not_applied() {
    let mut cluster = six();
    let plan = cluster.crash(ALL).plan_recovery([A, B, C]).unwrap();
    assert_eq!(
        (plan.report().old_disks_tolerated(), plan.disks_needed()),
        (PROVEN_BY_THREE, 1)
    );
    assert!(matches!(
        cluster.apply_recovery(&plan, A),
        Err(RestoreError::TooFewDisks(1))
    ));
    assert!(matches!(
        cluster.apply_recovery(&plan, D),
        Err(RestoreError::NotInPlan(_))
    ));
}

#[test]
fn disks_that_are_given_twice_or_do_not_belong_together_are_refused() {
    let mut cluster = six();
    cluster.crash(ALL);
    assert!(matches!(
        cluster.plan_recovery([A, B, C, A]),
        Err(RestoreError::Duplicate(ReplicaId(A)))
    ));

    let mut other = Cluster::with(Setup::of(5));
    let mut mixed = cluster.recovery_sources([A]).unwrap();
    mixed.surveys.push(other.crash([B]).survey(B).unwrap());
    assert!(matches!(
        Cluster::plan_in_place(&mixed, None),
        Err(RestoreError::OtherCluster(..))
    ));

    let wrong = Assignment {
        cluster: cluster.world.setup.cluster(),
        replica: ReplicaId(B),
        label: 0,
    };
    let survey = Survey::take(cluster.world.machines[0].disk.clone(), Some(&wrong));
    assert!(matches!(
        survey,
        Err(SurveyError::Open(OpenError::Mismatch { .. }))
    ));

    let mut bytes = cluster.survey(A).unwrap().encode(0).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    assert!(matches!(
        Survey::decode(&bytes),
        Err(SurveyError::Malformed)
    ));

    let earlier_founding = cluster.earlier_founding(10);
    cluster.mount_foreign([F], &earlier_founding);
    assert!(matches!(
        cluster.plan_recovery(ALL),
        Err(RestoreError::MixedLedgers)
    ));
    assert!(matches!(
        cluster.lose_superblocks([F]).plan_recovery(ALL),
        Err(RestoreError::MixedLedgers)
    ));
    assert!(matches!(
        cluster.wipe(ALL).plan_recovery(ALL),
        Err(RestoreError::NoLedger)
    ));
}

#[test]
fn files_that_cannot_be_read_are_an_error_and_not_an_empty_disk() {
    let reads = |files| Outage::Reads {
        files,
        failures: u32::MAX,
        succeeds_one_in: u64::MAX,
    };
    let superblock = Files::Superblock;
    let log = Files::Log;
    for outage in [
        reads(superblock),
        reads(log),
        Outage::Open(superblock),
        Outage::Open(log),
        Outage::List,
    ] {
        let mut cluster = six();
        cluster.crash(ALL).outage([A], Some(outage));
        let assignment = Assignment {
            cluster: cluster.world.setup.cluster(),
            replica: ReplicaId(A),
            label: 0,
        };
        let survey = Survey::take(cluster.world.machines[0].disk.clone(), Some(&assignment));
        assert!(
            matches!(survey, Err(SurveyError::Open(OpenError::Io(_)))),
            "{outage:?}: {:?}",
            survey.err()
        );
    }
}

fn disasters(seeds: Range<u64>, replicas: u8) -> Coverage {
    let mut coverage = Coverage::default();
    let run = |seed| {
        std::panic::catch_unwind(|| simulate_disaster(seed, replicas, Trace::Off)).unwrap_or_else(
            |_| {
                let flags = format!("--clusters 1 --seed {seed} --replicas {replicas} --trace");
                panic!("replay it with: mendlog simulate --disasters {flags}")
            },
        )
    };
    for run in seeds.into_par_iter().map(run).collect::<Vec<_>>() {
        coverage.add(&run.coverage);
    }
    coverage
}

#[test]
fn recovery_reports_are_true_whatever_the_disaster() {
    let coverage = disasters(0..100, 6);
    for mark in [
        Mark::RecoveryProven,
        Mark::RecoveryUnprovenButWhole,
        Mark::RecoveryDroppedBlocks,
        Mark::RecoveryInterrupted,
        Mark::RecoveryLeftOutReplica,
        Mark::RecoveredAgain,
    ] {
        assert!(coverage.reached(mark) > 0, "never reached: {mark:?}");
    }
    // Regression seed: a power cut destroys the plan's superblock on a disk that had none.
    disasters(502_656..502_657, 6);
    // Regression seed: a second recovery, from a disk with no superblock whose checkpoint covers
    // all the blocks of later views.
    disasters(9_002_030..9_002_031, 6);
    for replicas in [1, 3, 5] {
        disasters(0..10, replicas);
    }
}

/// Few ordinary disasters lose an entry.
#[test]
fn recovery_reports_are_true_in_disasters_that_lose_entries() {
    let runs =
        (0..30).map(|seed| mendlog_sim::simulate_disaster_with_loss(seed, 6, Trace::OnFailure));
    let losses: u64 = runs
        .map(|it| it.coverage.reached(Mark::RecoveryLostEntries))
        .sum();
    assert!(losses >= 5, "only {losses} recoveries lost an entry");
}

#[test]
fn a_disaster_may_leave_only_the_archive_to_show_an_earlier_incarnations_last_block() {
    disasters(21_001_829..21_001_830, 3);
}

#[test]
fn a_disaster_may_leave_no_disk_that_can_show_the_archives_last_block() {
    disasters(21_000_569..21_000_570, 3);
}

fn six_archived() -> Cluster {
    Cluster::led_by(A, archived(6, Duration::ZERO))
}

#[test]
fn a_recovery_keeps_what_only_the_archive_has() {
    let mut cluster = six_archived();
    cluster.assert_converges().stop([E, F]);
    let paid = cluster.commit(transfer(1, 2, 100));
    assert_keeps_all(cluster.run_for(seconds(3)).crash(ALL));

    assert_keeps_all(cluster.wipe([A, B, C, D]));
    cluster.recover(ALL);
    cluster
        .start(ALL)
        .assert_serves()
        .assert_holds(paid)
        .assert_archived();
}

#[test]
fn a_recovery_keeps_the_archived_payments_of_an_earlier_one_that_its_disks_missed() {
    // The second recovery's disks were never started, or were left out and are enough for a proof.
    for (members, started) in [(&ALL[..], &[A, B, C, D]), (&[A, B, C, D], &[A, B, C, D])] {
        let mut cluster = six_archived();
        cluster.assert_archived().run_for(seconds(1)).crash(ALL);
        let old = cluster.disk_image(D);
        cluster.wipe([B, C, D]).recover(members.to_vec());
        cluster.start(*started).commit(transfer(1, 2, 100));
        cluster.run_for(seconds(3)).crash(ALL);

        cluster.wipe([A, B, C]).roll_back(D, &old);
        assert_takes_from_the_archive(&cluster, last_committed(&cluster));
    }
}

/// Returns a cluster with only E's disk. It missed a recovery, and has more blocks than the recovered
/// cluster, which archived two payments with its clocks off by `skew` seconds.
fn miss_a_recovery(skew: i64) -> Cluster {
    let mut cluster = six_archived();
    cluster.assert_archived().run_for(seconds(1));
    for _ in 0..3 {
        cluster.write_uncommitted(A, [E], transfer(2, 1, 7));
    }
    cluster.crash(ALL).heal().wipe([A]).recover([A, B, C, D]);
    cluster.jump_clock(ALL, skew).start([A, B, C, D]);
    cluster.commit_blocks(2).run_for(seconds(3)).crash(ALL);
    cluster.wipe([A, B, C, D, F]);
    cluster
}

#[test]
fn a_recovery_that_was_missed_is_seen_although_its_clocks_were_slow() {
    let cluster = miss_a_recovery(-3600);
    assert_takes_from_the_archive(&cluster, last_committed(&cluster));
}

#[test]
fn a_recovery_that_was_missed_is_seen_although_the_store_has_lost_its_origin() {
    let cluster = miss_a_recovery(0);
    for bucket in [0, 1].map(|nth| cluster.bucket(nth)) {
        let origin = bucket.keys("incarnations/").pop().unwrap();
        assert!(!origin.contains("-0000000000000000"));
        bucket.remove(&origin[.."incarnations/".len() + 33]);
    }
    assert_takes_from_the_archive(&cluster, last_committed(&cluster));
}

#[test]
fn a_recovery_that_was_missed_is_seen_although_its_last_block_is_damaged() {
    let cluster = miss_a_recovery(0);
    for bucket in [0, 1].map(|nth| cluster.bucket(nth)) {
        let last = bucket.keys("/log/").pop().unwrap();
        let (_, bytes) = bucket.remove(&last).pop().unwrap();
        let mut bytes = bytes.to_vec();
        let last_block = (bytes.len() - 1) / BLOCK_SIZE * BLOCK_SIZE;
        bytes[last_block..].fill(0xff);
        let objects = &bucket.objects;
        objects.with_objects(|objects| objects.insert(last, bytes.into()));
    }
    let plan = cluster.plan_recovery(ALL).unwrap();
    let lost = last_committed(&cluster);
    assert_eq!(plan.kept.blocks + 1, lost.blocks);
    assert!(plan.report().given_up().any(|it| it.id == lost.hash));
}

#[test]
fn a_recovery_that_was_missed_is_seen_if_it_archived_only_a_payment_from_before() {
    let mut cluster = six_archived();
    cluster.assert_archived().run_for(seconds(1));
    (0..2).for_each(|nth| cluster.bucket(nth).service().outage = Some(OutageCause::Full));
    // A goes on as primary for a moment, so its entry has the later time.
    cluster.write_uncommitted(A, [], transfer(2, 1, 7));
    cluster.pause([A]).heal().partition([A]);
    cluster.commit(transfer(1, 2, 100));
    cluster.crash([B, C, D, E, F]).submit(A, transfer(2, 1, 8));
    cluster.resume([A]).run_for(seconds(1)).crash([A]).heal();
    (0..2).for_each(|nth| cluster.bucket(nth).heal());
    cluster.wipe([C, D, E, F]).recover([B, C, D, E, F]);
    cluster.start([B, C, D, E, F]).run_for(seconds(5));

    cluster.crash(ALL).wipe([B, C, D, E, F]);
    assert_takes_from_the_archive(&cluster, last_committed(&cluster));
}

#[test]
fn recoveries_in_a_row_are_not_refused_for_the_archives_of_the_earlier_ones() {
    let mut cluster = six_archived();
    for round in 0..6 {
        if round % 3 != 2 {
            let paid = cluster.commit(transfer(1, 2, 1));
            prune(&mut cluster, ALL, paid.position);
        }
        cluster.run_for(seconds(3)).crash(ALL);
        match round % 2 {
            0 => cluster.wipe([A, B, C, D]),
            _ => cluster.lose_superblocks(ALL),
        };
        assert_keeps_all(&cluster);
        cluster.recover(ALL);
        cluster.start(ALL).assert_converges();
    }
}

#[test]
fn a_recovery_is_refused_if_the_archive_ends_in_history_that_the_disks_have_pruned() {
    let mut cluster = six_archived();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_archived().crash(ALL);
    let mut copy = six_archived();
    copy.commit(transfer(2, 1, 7));
    prune(&mut copy, ALL, Position(64)).run_for(seconds(1));
    copy.crash(ALL);
    cluster.mount_foreign(ALL, &ALL.map(|replica| copy.disk_image(replica)));

    assert_two_logs(&cluster);
}

#[test]
fn a_store_that_ends_in_pruned_history_is_compared_by_way_of_the_other() {
    let mut cluster = six_archived();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_archived();
    let early = cluster.bucket(1).objects.with_objects(|it| it.clone());
    prune(&mut cluster, ALL, Position(64)).crash(ALL);
    cluster.bucket(1).remove("");
    cluster.bucket(1).objects.with_objects(|it| *it = early);

    assert_keeps_all(&cluster);
}

#[test]
fn an_earlier_recovery_that_took_no_payment_does_not_stand_in_the_way_of_another() {
    let mut cluster = six_archived();
    cluster.assert_archived().run_for(seconds(1)).crash(ALL);
    cluster.wipe([A, B, C, D]).recover(ALL);
    cluster.start([A, B, C, E]).run_for(seconds(3)).crash(ALL);

    assert_keeps_all(cluster.wipe([A, B, C, D, E]));
}

#[test]
fn a_recovery_is_refused_if_the_archive_has_a_shorter_log_on_another_branch() {
    for own_blocks in [1, 4, 40] {
        let mut cluster = six_archived();
        cluster.commit(transfer(1, 2, 100));
        cluster.assert_archived().crash(ALL);
        let mut copy = six_archived();
        copy.bucket(0).service().outage = Some(OutageCause::Full);
        copy.commit(transfer(2, 1, 7));
        copy.commit_blocks(own_blocks - 1).run_for(seconds(1));
        copy.crash(ALL);
        cluster.mount_foreign(ALL, &ALL.map(|replica| copy.disk_image(replica)));

        assert_two_logs(&cluster);
    }
}

#[test]
fn a_recovery_is_refused_if_the_longest_log_has_pruned_the_others_commit_points() {
    let mut copy = six_archived();
    copy.commit(transfer(2, 1, 7));
    prune(&mut copy, ALL, Position(32)).crash(ALL);
    let mut cluster = six_archived();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().run_for(seconds(3)).crash(ALL);
    cluster.mount_foreign([F], &ALL.map(|replica| copy.disk_image(replica)));

    assert_two_logs(&cluster);
}

#[test]
fn a_recovery_is_refused_on_the_machine_of_any_holder_that_has_pruned_the_others_commit_points() {
    let mut copy = Cluster::led_by(A, archived(6, Duration::ZERO));
    copy.commit(transfer(2, 1, 7));
    prune(&mut copy, ALL, Position(32)).run_for(seconds(10));
    // E gets one more entry, but stops before its disk says that the entry is committed.
    copy.hide_commits_from([E]).crash([B]);
    let last = copy.commit(transfer(2, 1, 7)).position;
    copy.run_until("E has the entry", |it| it.status(E).durable == last);
    copy.crash([E]).run_for(seconds(1)).crash(ALL);
    let mut cluster = six_archived();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().run_for(seconds(3)).crash(ALL);
    cluster.mount_foreign([E, F], &ALL.map(|replica| copy.disk_image(replica)));

    assert!(matches!(
        Cluster::plan_in_place(&saved(&cluster, ALL), None),
        Err(RestoreError::TwoLogs(_))
    ));
}

#[test]
fn a_recovery_finds_a_commit_point_from_pruned_history_in_the_archive() {
    let mut cluster = six_archived();
    cluster
        .commit_blocks(3)
        .assert_converges()
        .run_for(millis(200))
        .stop([F]);
    prune(&mut cluster, [A, B, C, D, E], Position(32)).crash(ALL);

    assert_keeps_all(&cluster);
}

#[test]
fn a_recovery_does_not_keep_a_copys_payment_that_a_later_view_lacks() {
    let mut copy = six();
    copy.commit(transfer(2, 1, 7));
    copy.assert_converges().run_for(millis(200)).crash(ALL);
    let mut cluster = six();
    cluster
        .reboot([A])
        .assert_converges()
        .run_for(millis(200))
        .crash(ALL);

    cluster.mount_foreign([F], &ALL.map(|replica| copy.disk_image(replica)));
    assert!(matches!(
        cluster.plan_recovery(ALL),
        Err(RestoreError::TwoLogs(_))
    ));
}

#[test]
fn a_last_block_that_no_superblock_names_is_spliced_and_kept() {
    let mut cluster = six();
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().crash(ALL).lose_superblocks(ALL);
    for replica in ALL {
        let (location, _) = cluster
            .world
            .find_entry(ReplicaId(replica), paid.position)
            .unwrap();
        cluster.tamper([replica], |drive| {
            drive
                .medium
                .edit(location, |bytes| bytes[4095 - usize::from(replica)] ^= 1)
        });
    }

    assert_eq!(cluster.recover(ALL).kept.position, paid.position);
    cluster.start(ALL).assert_serves().assert_holds(paid);
}

#[test]
fn a_deposed_primarys_stale_block_does_not_hide_that_the_committed_one_is_missing() {
    let mut cluster = six();
    cluster.assert_converges().run_for(millis(200));
    cluster.write_uncommitted(A, [], transfer(2, 1, 7));
    let lost = cluster.crash([A]).heal().commit(transfer(1, 2, 100));
    cluster.commit_blocks(3).run_for(millis(200)).crash(ALL);
    let missing = |cluster: &Cluster| {
        let plan = cluster.plan_recovery([A, B, C, D]).unwrap();
        holes(&plan)
    };
    assert_eq!(missing(&cluster), 0);

    cluster.damage([B, C, D], lost.position);
    assert_eq!(missing(&cluster), 1);
}

#[test]
fn a_disk_of_one_recovery_that_has_lost_its_superblock_does_not_join_another() {
    let mut first = six();
    first.crash(ALL).wipe([A, B, C, D]).recover(ALL);
    first.start(ALL).commit(transfer(2, 1, 7));
    first.assert_converges().lose_superblocks([F]);
    let mut second = six();
    second.crash(ALL).recover([A, B, C, D]);

    second.mount_foreign([F], &ALL.map(|replica| first.disk_image(replica)));
    let before = contents(&second, F);
    second
        .wipe([E])
        .start(ALL)
        .commit_blocks(4)
        .run_for(seconds(5));
    assert!(second.status(F).stopped.is_some());
    assert!(contents(&second, F) == before);
}

#[test]
fn a_recovery_that_gives_up_entries_refuses_cursors_from_beyond_the_kept_log() {
    let mut cluster = six();
    let kept = cluster.commit(transfer(1, 2, 1));
    cluster.assert_converges().run_for(millis(200)).stop([E, F]);
    let lost = cluster.commit(transfer(1, 2, 5000));
    let plan = cluster.crash(ALL).wipe([A, B, C, D]).recover(ALL);

    let Found::Restores(restores) = cluster.start(ALL).read(Query::Restores) else {
        panic!("that is not the list of restores");
    };
    assert!(restores.check_cursor(0, kept.position).is_ok());
    assert!(restores.check_cursor(0, lost.position).is_err());
    // A return's seal covers the incarnation at the payment's position.
    assert_eq!(
        restores.incarnation_at(lost.position),
        plan.founding.incarnation
    );
    cluster
        .assert_serves()
        .reboot(ALL)
        .assert_serves()
        .assert_holds(kept);
    assert_eq!(cluster.status(A).restored_at, Some(lost.position));
}

/// A stopped cluster of which only B and C have their disks. Each has damaged another entry of the
/// last block, whose last position is returned, and neither knows it to be committed.
fn with_a_tail_that_takes_two_disks() -> (Cluster, Position) {
    let mut cluster = six();
    let transfers = [1, 2].map(|amount| Operation::Transfer(transfer(1, 2, amount)));
    cluster
        .run_for(seconds(1))
        .lose(Messages::of("heartbeat"))
        .hide_commits_from([B, C]);
    let first = cluster.commit_all(transfers).first;
    cluster.crash(ALL).heal().wipe([A, D, E, F]);
    cluster.damage([B], first).damage([C], first + 1);
    (cluster, first + 1)
}

#[test]
fn a_block_that_an_abandoned_plans_entry_replaced_is_put_back_for_a_better_plan() {
    for calls in 0.. {
        let (mut cluster, last) = with_a_tail_that_takes_two_disks();
        let hasty = cluster.plan_recovery([A, B, D, E]).unwrap();
        assert!(hasty.kept.position < last);
        let is_finished = cluster
            .crash_after([B], calls)
            .apply_recovery(&hasty, B)
            .is_ok();
        let again = cluster.crash(ALL).plan_recovery([A, B, D, E]).unwrap();
        assert_eq!(again.kept, hasty.kept);
        assert!(
            lists_next_block(&hasty, B) && lists_next_block(&again, B),
            "after {calls} calls"
        );

        assert_eq!(cluster.recover(ALL).kept.position, last);
        cluster.start(ALL).assert_serves().assert_repairs();
        if is_finished {
            break;
        }
    }
}

#[test]
fn a_recovery_that_is_cut_short_never_serves_without_its_entry_and_can_be_finished_later() {
    for calls in 0.. {
        let mut cluster = six();
        cluster.settle().crash(ALL).wipe([A, B, C, D, E]);
        let plan = cluster.plan_recovery(ALL).unwrap();
        for it in [A, B, C, D, E] {
            cluster.apply_recovery(&plan, it).unwrap();
        }
        let is_finished = cluster
            .crash_after([F], calls)
            .apply_recovery(&plan, F)
            .is_ok();
        // If the plan's own file is torn, the operator makes a new plan.
        if Plan::on_disk(&*cluster.crash(ALL).survey(F).unwrap().disk())
            .unwrap()
            .is_empty()
        {
            continue;
        }
        cluster.accept_recovery(&plan);
        if cluster.survey(F).unwrap().founding() == Some(plan.founding) {
            cluster.may_be_empty([F]).start(ALL);
            cluster.run_for(seconds(2)).stop(ALL);
        }

        cluster.apply_recovery(&plan, F).unwrap();
        cluster.start(ALL).assert_serves().assert_converges();
        let entry = plan.kept.position + 1;
        assert_eq!(cluster.status(A).restored_at, Some(entry), "{calls} calls");
        if is_finished {
            break;
        }
    }
}

#[test]
fn an_abandoned_plans_entry_outranks_no_log_even_if_its_disk_has_lost_its_superblock() {
    let mut cluster = six();
    cluster.settle().stop([B, C]);
    let paid = cluster.commit_and_crash(A, transfer(1, 2, 100));
    cluster.crash(ALL).wipe([A, D]);
    let hasty = cluster.plan_recovery([A, B, C, D]).unwrap();
    assert!(hasty.kept.position < paid.position);
    cluster.apply_recovery(&hasty, B).unwrap();

    let plan = cluster.lose_superblocks([B]).recover(ALL);
    assert_eq!(plan.kept.position, paid.position);
    cluster.start(ALL).assert_serves().assert_holds(paid);
}

#[test]
fn a_recovery_without_a_proof_leaves_a_restored_ledger_closed() {
    for (is_opened, loses_superblocks) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut cluster = six_archived();
        cluster.assert_archived().destroy_all_disks();
        let plan = cluster.restore(&restore::Settings::default(), &[]);
        cluster.start(ALL);
        if is_opened {
            cluster.open(&plan);
        }

        for _ in 0..2 {
            cluster.run_for(seconds(2)).crash(ALL);
            match loses_superblocks {
                true => cluster.lose_superblocks(ALL),
                false => cluster.wipe([A, B, C, D]),
            };
            assert!(cluster.recover(ALL).report().leaves_closed);
            let restores = cluster.start(ALL).read(Query::Restores);
            assert!(matches!(restores, Found::Restores(it) if it.is_closed()));
            assert!(cluster.run_for(seconds(1)).status(A).closed);
        }
    }
}

#[test]
fn a_ledger_that_has_logged_only_controls_since_a_proven_recovery_stays_as_open_as_it_was() {
    for is_opened in [false, true] {
        let mut cluster = six_archived();
        cluster.assert_archived().destroy_all_disks();
        let plan = cluster.restore(&restore::Settings::default(), &[]);
        cluster.start(ALL);
        if is_opened {
            cluster.open(&plan);
        }
        cluster.run_for(seconds(2)).crash(ALL);
        cluster.recover(ALL);
        // This is refused, since it names another incarnation, but it is logged.
        let control = mendlog_ledger::Control::Open { incarnation: 1 };
        cluster.start(ALL).commit_all([Operation::Control(control)]);

        cluster.run_for(seconds(1)).crash(ALL);
        assert_eq!(cluster.recover(ALL).report().leaves_closed, !is_opened);
    }
}

/// Recovers from a deposed primary's disk alone, and asserts that a cursor is refused at the
/// position where that disk has another entry than the one that was committed.
fn assert_refuses_cursor_at_abandoned_entry(mut cluster: Cluster) {
    cluster.assert_converges().run_for(millis(200));
    cluster.write_uncommitted(A, [], transfer(2, 1, 7));
    let lost = cluster.crash([A]).heal().commit(transfer(1, 2, 100));
    let plan = cluster.crash(ALL).wipe([B, C, D, E, F]).recover(ALL);
    assert_eq!(plan.kept.position, lost.position);

    let Found::Restores(restores) = cluster.start(ALL).read(Query::Restores) else {
        panic!("that is not the list of restores");
    };
    assert!(
        restores
            .check_cursor(0, plan.report().committed.position)
            .is_ok()
    );
    let checked = restores.check_cursor(0, lost.position);
    assert!(checked.is_err(), "a cursor at a replaced entry is accepted");
}

#[test]
fn a_recovery_that_keeps_an_abandoned_entry_refuses_cursors_from_its_position() {
    assert_refuses_cursor_at_abandoned_entry(six());
}

#[test]
fn a_second_recovery_keeps_the_doubt_of_a_first_whose_entry_its_disks_never_got() {
    let mut cluster = six();
    cluster.assert_converges().run_for(millis(200));
    let doubted = cluster
        .write_uncommitted(A, [B], transfer(2, 1, 7))
        .position;
    cluster
        .crash([B])
        .write_uncommitted(A, [], transfer(2, 1, 8));
    cluster.crash([A]).heal().commit(transfer(1, 2, 100));
    let first = cluster.crash(ALL).wipe([C, D, E, F]).recover(ALL);
    assert_eq!(first.kept.position, doubted + 1);

    cluster.tamper([B], |drive| {
        drive
            .medium
            .lose_file(FileName::Recovery(first.founding.incarnation));
        drive
            .medium
            .edit((FileName::LogFile(0), first.kept.blocks), |it| it.fill(0));
    });
    let second = cluster.wipe([A, C, D, E, F]).recover(ALL);
    assert_eq!(second.report().committed, first.kept);
    let Found::Restores(restores) = cluster.start(ALL).read(Query::Restores) else {
        panic!("that is not the list of restores");
    };
    assert!(
        restores
            .check_cursor(0, first.report().committed.position)
            .is_ok()
    );
    let checked = restores.check_cursor(0, doubted);
    assert!(checked.is_err(), "a cursor at a replaced entry is accepted");
}

#[test]
fn a_salvage_does_not_keep_a_longest_log_that_has_pruned_the_others_commit_points() {
    let mut copy = six_archived();
    copy.commit(transfer(2, 1, 7));
    prune(&mut copy, ALL, Position(32)).crash(ALL);
    let mut cluster = six_archived();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().run_for(seconds(1)).crash(ALL);

    let disks = [
        cluster.disk_image(A),
        cluster.disk_image(B),
        copy.disk_image(F),
    ];
    let mut sources = cluster.restore_sources(&disks);
    sources.buckets.clear();
    let planned = restore::Plan::new(&sources, &Default::default(), &restore::Sequential);
    assert!(matches!(planned, Err(RestoreError::TwoLogs(_))));
    let named = restore::Settings {
        branch: Some(last_committed(&cluster).hash),
        ..Default::default()
    };
    let plan = restore::Plan::new(&sources, &named, &restore::Sequential).unwrap();
    assert!(plan.kept == last_committed(&cluster) && !given_up(&plan, F).is_empty());
}

/// Returns a cluster whose stores have a payment, and whose disks are from a copy that has committed
/// 40 others instead.
fn mount_a_copy_that_went_further() -> Cluster {
    let mut cluster = six_archived();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_archived().crash(ALL);
    let mut copy = six_archived();
    copy.bucket(0).service().outage = Some(OutageCause::Full);
    copy.commit(transfer(2, 1, 7));
    copy.commit_blocks(39).run_for(seconds(1)).crash(ALL);
    cluster.mount_foreign(ALL, &ALL.map(|replica| copy.disk_image(replica)));
    cluster
}

/// Deletes the files that have the hashes of the disks' history.
fn lose_hashes(cluster: &mut Cluster) {
    cluster.tamper(ALL, |drive| {
        for file in drive.medium.list() {
            if matches!(file, FileName::Table(it) if it.kind == TableKind::Manifest) {
                drive.medium.lose_file(file);
            }
        }
    });
}

#[test]
fn a_recovery_does_not_take_a_damaged_hash_for_agreement_with_the_archive() {
    let mut cluster = mount_a_copy_that_went_further();
    lose_hashes(&mut cluster);

    assert_two_logs(&cluster);
}

/// The stores, and surveys of these disks as they would be read from files.
fn saved(cluster: &Cluster, whom: impl IntoIterator<Item = u8>) -> restore::Sources {
    let mut sources = cluster.recovery_sources(whom).unwrap();
    for survey in &mut sources.surveys {
        *survey = Survey::decode(&survey.encode(0).unwrap()).unwrap();
    }
    sources
}

#[test]
fn surveys_alone_show_that_the_archive_has_another_log() {
    let planned = Cluster::plan_in_place(&saved(&mount_a_copy_that_went_further(), ALL), None);
    assert!(matches!(planned, Err(RestoreError::TwoLogs(_))));
}

#[test]
fn saved_surveys_show_neither_where_the_log_ended_nor_that_a_replica_has_stopped() {
    let mut cluster = six();
    let stale = saved(cluster.crash(ALL), [E, F]).surveys;
    cluster
        .start(ALL)
        .assert_converges()
        .stop([A, B])
        .commit(transfer(1, 2, 100));
    let mut sources = cluster
        .crash(ALL)
        .wipe([C, D])
        .recovery_sources([A, B, C, D])
        .unwrap();
    sources.surveys.extend(stale);

    let plan = Cluster::plan_in_place(&sources, None).unwrap();
    assert_eq!(plan.report().old_disks_tolerated(), None);
    assert!(
        plan.report()
            .cautions
            .contains(&Caution::SavedSurveys(replicas([E, F])))
    );
    assert!(matches!(
        plan.expect_stopped(|_| false),
        Err(RestoreError::NotStopped(..))
    ));
}

#[test]
fn a_recovery_is_not_refused_for_damaged_hashes_if_a_header_shows_the_archives_last_block() {
    let mut cluster = six_archived();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_archived();
    (0..2).for_each(|nth| cluster.bucket(nth).service().outage = Some(OutageCause::Full));
    cluster.commit_blocks(39).run_for(seconds(1)).crash(ALL);
    lose_hashes(&mut cluster);

    assert_keeps_all(&cluster);
}

#[test]
fn disks_that_missed_two_recoveries_get_the_payments_of_both() {
    let mut cluster = six_archived();
    cluster.assert_archived().run_for(seconds(1)).crash(ALL);
    let old = ALL.map(|replica| cluster.disk_image(replica));

    for wiped in [A, B] {
        cluster.wipe([wiped]);
        cluster.recover(ALL);
        cluster.start(ALL).commit(transfer(1, 2, 100));
        cluster.run_for(seconds(3)).crash(ALL);
    }
    cluster.mount_foreign(ALL, &old);

    assert_takes_from_the_archive(&cluster, last_committed(&cluster));
}

#[test]
fn a_recovery_is_not_refused_for_what_a_restore_to_a_point_gave_up() {
    for recoveries in 0..3 {
        let mut cluster = six_archived();
        let kept = cluster.commit(transfer(1, 2, 100)).position;
        cluster.commit_blocks(10).assert_archived();
        for _ in 0..recoveries {
            cluster.crash(ALL).recover(ALL);
            cluster.start(ALL).commit_blocks(3).assert_archived();
        }
        cluster.destroy_all_disks();
        let settings = restore::Settings {
            target: restore::Target::Position(kept),
            ..restore::Settings::default()
        };
        let plan = cluster.restore(&settings, &[]);
        cluster
            .start(ALL)
            .open(&plan)
            .run_for(seconds(3))
            .crash(ALL);

        assert_eq!(
            cluster.plan_recovery(ALL).unwrap().kept,
            last_committed(&cluster)
        );
    }
}

#[test]
fn the_same_holds_if_every_commit_is_recorded() {
    mendlog_sim::with_commit_records(&[
        three_replicas_lose_their_superblocks_and_the_other_three_prove_that_nothing_is_lost,
        an_abandoned_plans_entry_outranks_no_log_even_if_its_disk_has_lost_its_superblock,
    ]);
}

#[test]
fn the_same_holds_if_a_commit_is_recorded_only_on_disks_that_are_then_lost() {
    mendlog_sim::with_commit_records(&[
        a_tail_that_is_damaged_everywhere_in_different_entries_is_spliced_and_kept,
        consecutive_blocks_of_the_tail_with_no_header_left_are_spliced_and_kept,
        a_block_that_an_abandoned_plans_entry_replaced_is_put_back_for_a_better_plan,
        a_recovery_is_refused_on_the_machine_of_any_holder_that_has_pruned_the_others_commit_points,
    ]);
}

#[test]
fn a_recovery_is_refused_if_its_disks_are_from_a_copy_that_was_itself_recovered() {
    for (own_blocks, loses_superblocks) in [(2, false), (40, false), (2, true)] {
        let mut cluster = six_archived();
        cluster.commit(transfer(1, 2, 100));
        cluster.assert_archived().crash(ALL);
        let mut copy = six_archived();
        (0..2).for_each(|nth| copy.bucket(nth).service().outage = Some(OutageCause::Full));
        copy.run_for(seconds(60)).crash(ALL).wipe([B, C, D, E, F]);
        let plan = copy.recover(ALL);
        copy.start(ALL)
            .lend_stores_to_the_start()
            .open(&plan)
            .commit_blocks(own_blocks)
            .assert_converges();
        copy.crash(ALL);
        cluster.mount_foreign(ALL, &ALL.map(|replica| copy.disk_image(replica)));
        if loses_superblocks {
            cluster.lose_superblocks(ALL);
        }

        assert_two_logs(&cluster);
    }
}

#[test]
fn snapshots_of_a_plans_disks_give_another_plan_once_its_cluster_has_archived_a_payment() {
    let mut cluster = six_archived();
    cluster.assert_archived().run_for(seconds(1)).crash(ALL);
    cluster.format([A, B, C]);
    let snapshots = ALL.map(|replica| cluster.disk_image(replica));
    let first = cluster.recover(ALL);
    cluster.start(ALL).commit(transfer(1, 2, 100));
    cluster.assert_archived().crash(ALL);

    let plan = assert_keeps_all(cluster.mount_foreign(ALL, &snapshots));
    assert!(plan.founding != first.founding && plan.kept == last_committed(&cluster));
}

#[test]
fn an_unchecked_disk_does_not_show_that_the_kept_log_continues_the_archive() {
    let mut copy = six_archived();
    copy.commit(transfer(2, 1, 7));
    prune(&mut copy, ALL, Position(32)).crash(ALL);
    let mut cluster = six_archived();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_archived().run_for(seconds(1)).crash(ALL);
    cluster.mount_foreign([F], &ALL.map(|replica| copy.disk_image(replica)));

    let sources = cluster.recovery_sources(ALL).unwrap();
    let plan = Cluster::plan_in_place(&sources, Some(last_committed(&copy).hash)).unwrap();
    assert_eq!(plan.report().old_disks_tolerated(), None);
    assert!(plan.report().given_up().any(|it| it.incarnation == Some(0)));
}

#[test]
fn an_abandoned_block_does_not_outrank_a_payment_that_full_disks_know_to_be_committed() {
    let mut cluster = six();
    let request = cluster.run_for(seconds(1)).request(transfer(1, 2, 100));
    let write = Call::Write(request.clone());
    cluster.partition([A, B]).call(A, write.clone());
    let old = cluster.disk_image(D);
    cluster.settle().crash([A, B]).heal().nominate(C);
    cluster.run_until_leading(C).heal().settle();
    cluster.write_uncommitted(C, [], transfer(2, 1, 7));
    // Beside an old disk, a cold start keeps the payment, and D and E can only vouch for it.
    cluster.crash(ALL).roll_back(D, &old);
    cluster.heal().leave_room([D, E], 0).nominate(A);
    cluster.start([A, B, D, E]).run_for(seconds(3));
    assert!(cluster.ask(A, write).is_ok());
    let paid = Paid::of(&request, cluster.world.truth.commit_position());

    cluster.crash(ALL).heal().leave_room([D, E], 1 << 40);
    cluster.wipe([A, B]).recover(ALL);
    cluster.start(ALL).assert_holds(paid);
}

#[test]
fn a_second_recovery_is_not_stopped_by_a_first_that_an_earlier_build_took_for_a_restore() {
    for wiped in [&[][..], &[A, B, C, D]] {
        let mut cluster = six_archived();
        cluster.assert_archived().crash(ALL).wipe([A, B, C, D]);
        let first = cluster.recover(ALL).founding;
        let paid = cluster.start(ALL).commit(transfer(1, 2, 100));
        cluster.assert_archived().assert_converges().crash(ALL);
        let geometry = cluster.world.setup.geometry;
        for bucket in [0, 1].map(|nth| cluster.bucket(nth).objects.clone()) {
            let roster = Roster::read(&*bucket).unwrap();
            let archive = Archive::new(bucket, first.ledger, first.incarnation, geometry);
            roster.record_start(&archive).unwrap();
        }

        cluster.wipe(wiped.to_vec()).recover(ALL);
        cluster.start(ALL).run_for(seconds(5));
        assert_eq!(ALL.map(|it| cluster.status(it).stopped), [None; 6]);
        cluster.assert_holds(paid).assert_archived();
    }
}

#[test]
fn snapshots_of_a_plans_disks_count_as_empty_once_its_cluster_has_run() {
    let mut cluster = six_archived();
    cluster.assert_archived().run_for(seconds(1)).crash(ALL);
    cluster.format([A, B, C]);
    let snapshots = ALL.map(|replica| cluster.disk_image(replica));
    let plan = cluster.recover(ALL);
    cluster.start(ALL).assert_converges().crash([F]);
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_archived().crash(ALL);

    // The operator still has the surveys. Only F has kept its disk, which lacks the payment.
    for replica in [A, B, C, D, E] {
        cluster.roll_back(replica, &snapshots[usize::from(replica)]);
        assert_eq!(
            cluster.apply_recovery(&plan, replica).unwrap(),
            Applied::Late
        );
    }
    assert_eq!(cluster.apply_recovery(&plan, F).unwrap(), Applied::Already);
    cluster
        .may_be_empty([A, B, C, D, E])
        .start(ALL)
        .assert_refuses_writes();
}

#[test]
fn a_recovery_is_refused_if_its_disks_are_from_a_recovered_copy_that_wrote_to_the_real_store() {
    for (own_blocks, loses_superblocks) in [(2, false), (40, false), (2, true)] {
        let mut cluster = six_archived();
        cluster.assert_archived().run_for(seconds(1)).crash([F]);
        cluster.commit(transfer(1, 2, 100));
        cluster.assert_archived().crash(ALL);
        // The copy is made from F's disk, with no look at the archive, and then uses the same stores.
        let plan = recover_without_the_archive(cluster.wipe([A, B, C, D, E]));
        // This release would halt the copy. An earlier one did not compare it with the stores.
        for bucket in cluster.restore_sources([]).buckets {
            let new = plan.founding;
            let archive = Archive::new(
                bucket,
                new.ledger,
                new.incarnation,
                cluster.world.setup.geometry,
            );
            archive
                .put_compared(archive.log_ends(&[0]).unwrap())
                .unwrap();
        }
        cluster.start(ALL).open(&plan).commit_blocks(own_blocks);
        cluster.assert_archived().assert_converges().crash(ALL);
        if loses_superblocks {
            cluster.lose_superblocks(ALL);
        }

        assert_two_logs(&cluster);
        // The copy's own archive shows it too, to a machine that has only the surveys.
        let planned = Cluster::plan_in_place(&saved(&cluster, ALL), None);
        assert!(matches!(planned, Err(RestoreError::TwoLogs(_))));
    }
}

#[test]
fn no_recovery_is_stopped_by_any_before_it_that_an_earlier_build_took_for_a_restore() {
    let mut cluster = six_archived();
    let geometry = cluster.world.setup.geometry;
    for _ in 0..4 {
        cluster.assert_archived().assert_converges().crash(ALL);
        let new = cluster.wipe([A, B, C, D]).recover(ALL).founding;
        cluster.start(ALL).run_for(seconds(5));
        assert_eq!(ALL.map(|it| cluster.status(it).stopped), [None; 6]);
        cluster.commit(transfer(1, 2, 1));
        for bucket in [0, 1].map(|nth| cluster.bucket(nth).objects.clone()) {
            let roster = Roster::read(&*bucket).unwrap();
            let archive = Archive::new(bucket, new.ledger, new.incarnation, geometry);
            roster.record_start(&archive).unwrap();
        }
    }
}

/// Returns a cluster that has archived a payment, and has the disks of a copy. The copy took a
/// payment of its own, was given the real stores, and wrote `own_blocks` more.
fn with_a_copy_that_wrote_to_the_real_stores(is_recovered: bool, own_blocks: usize) -> Cluster {
    let mut cluster = six_archived();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_archived().crash(ALL);
    let mut copy = six_archived();
    copy.commit(transfer(2, 1, 7));
    copy.assert_converges().crash(ALL);
    if is_recovered {
        copy.recover(ALL);
    }
    // At level 6 it would halt beside the real stores, so its uploads are merged into them afterwards.
    copy.start(ALL)
        .commit_blocks(own_blocks as _)
        .run_for(seconds(10));
    let ledger = copy.status(A).founding.unwrap().ledger;
    for nth in 0..2 {
        let real = cluster.bucket(nth).objects.clone();
        for (key, bytes) in copy.bucket(nth).objects.with_objects(|it| it.clone()) {
            real.with_objects(|it| _ = it.entry(key).or_insert(bytes));
        }
        if !is_recovered {
            let archive = mendlog_archive::Archive::new(real, ledger, 0, copy.world.setup.geometry);
            archive.put_forked(0).unwrap();
        }
    }
    copy.crash(ALL);
    cluster.mount_foreign(ALL, &ALL.map(|replica| copy.disk_image(replica)));
    cluster
}

/// The previous release writes no such record.
fn lose_the_record_of_the_fork(cluster: &Cluster) {
    (0..2).for_each(|nth| assert_eq!(cluster.bucket(nth).remove("-forked").len(), 1));
}

#[test]
fn a_recovery_is_refused_if_a_store_has_a_record_of_two_logs() {
    let cluster = with_a_copy_that_wrote_to_the_real_stores(false, 100);
    assert_two_logs(&cluster);
    (0..2).for_each(|nth| assert_eq!(cluster.bucket(nth).corrupt("-forked"), 1));
    assert_two_logs(&cluster);
}

#[test]
fn a_recovery_warns_if_the_record_is_all_that_is_left_of_a_second_log() {
    let cluster = with_a_copy_that_wrote_to_the_real_stores(false, 100);
    (0..2).for_each(|nth| _ = cluster.bucket(nth).remove("/log/"));
    for _ in 0..2 {
        let plan = cluster.plan_recovery(ALL).unwrap();
        assert!(plan.report().cautions.contains(&Caution::RecordedFork(0)));
        assert!(plan.report().may_lose_entries());
        (0..2).for_each(|nth| assert_eq!(cluster.bucket(nth).corrupt("-forked"), 1));
    }
}

#[test]
fn a_recovery_is_refused_if_a_store_has_two_logs_near_its_end_and_no_record_of_them() {
    for own_blocks in [1, 30] {
        let cluster = with_a_copy_that_wrote_to_the_real_stores(false, own_blocks);
        lose_the_record_of_the_fork(&cluster);
        assert_two_logs(&cluster);
    }
}

#[test]
fn a_recovery_is_refused_if_a_store_has_two_logs_far_back_and_no_record_of_them() {
    let cluster = with_a_copy_that_wrote_to_the_real_stores(false, 100);
    lose_the_record_of_the_fork(&cluster);
    assert_two_logs(&cluster);
}

/// Loses the copy's objects that `is_lost` picks by how far past the real log's end they begin.
fn with_an_old_fork_and_without(is_lost: impl Fn(u64) -> bool) -> Cluster {
    let mut real = six_archived();
    real.commit(transfer(1, 2, 100));
    let real = real.assert_archived();
    let end = real.world.archived_blocks(0) as u64;
    let cluster = with_a_copy_that_wrote_to_the_real_stores(false, 150);
    lose_the_record_of_the_fork(&cluster);
    for nth in 0..2 {
        let real_keys = real.bucket(nth).keys("/log/");
        for key in cluster.bucket(nth).keys("/log/") {
            let first = key.rsplit('/').next().unwrap().split('-').next().unwrap();
            let past_end = first.parse::<u64>().unwrap().saturating_sub(end);
            if !real_keys.contains(&key) && is_lost(past_end) {
                cluster.bucket(nth).remove(&key);
            }
        }
    }
    cluster
}

/// Loses every table in the stores, and the first segment's index on the disks.
fn lose_the_first_index(cluster: &mut Cluster) {
    use mendlog_store::{FileName, TableKind};
    (0..2).for_each(|nth| _ = cluster.bucket(nth).remove("/tables/"));
    cluster.tamper(ALL, |it| {
        for file in it.medium.list() {
            if let FileName::Table(name) = file
                && (name.kind, name.first) == (TableKind::SegmentIndex, 0)
            {
                it.medium.lose_file(file);
            }
        }
    });
}

/// No two blocks in the store contradict each other then.
#[test]
fn a_recovery_is_refused_if_a_hole_parts_the_real_log_from_a_copys() {
    assert_two_logs(&with_an_old_fork_and_without(|past_end| past_end < 20));
}

#[test]
fn a_recovery_is_refused_for_an_old_fork_if_its_hashes_are_lost() {
    for hole in [0, 20] {
        let mut cluster = with_an_old_fork_and_without(|past_end| past_end < hole);
        lose_the_first_index(&mut cluster);
        assert_two_logs(&cluster);
    }
}

#[test]
fn a_long_pruned_history_from_several_primaries_and_recoveries_is_one_log() {
    let mut cluster = six_archived();
    for _ in 0..3 {
        cluster.commit_blocks(30).crash(ALL).start(ALL);
        let paid = cluster.commit(transfer(1, 2, 1));
        prune(&mut cluster, ALL.to_vec(), paid.position).crash(ALL);
        assert_keeps_all(&cluster);
        cluster.recover(ALL);
        cluster.start(ALL);
    }
    lose_the_first_index(cluster.commit_blocks(1).assert_archived().crash(ALL));
    assert_keeps_all(&cluster);
}

#[test]
fn a_recovered_copy_does_not_inherit_the_real_log_that_it_has_pruned_its_own_in_place_of() {
    assert_two_logs(&with_a_copy_that_wrote_to_the_real_stores(true, 100));
}

/// Archives a payment and a checkpoint after it, and loses every log object from the payment on.
fn archive_a_payment_only_in_a_checkpoint(cluster: &mut Cluster, running: &[u8]) {
    let early = [0, 1].map(|nth| cluster.bucket(nth).keys("/log/"));
    let paid = cluster.commit(transfer(1, 2, 100));
    prune(cluster, running.to_vec(), paid.position).crash(ALL);
    for (nth, early) in early.iter().enumerate() {
        let keys = cluster.bucket(nth).keys("/log/");
        for key in keys.iter().filter(|key| !early.contains(key)) {
            cluster.bucket(nth).remove(key);
        }
    }
}

#[test]
fn a_recovery_is_refused_if_only_an_archived_checkpoint_has_more_than_the_disks() {
    let mut cluster = six_archived();
    cluster.assert_archived().run_for(seconds(1)).crash([F]);
    archive_a_payment_only_in_a_checkpoint(&mut cluster, &[A, B, C, D, E]);
    assert_keeps_all(&cluster);

    let planned = cluster.wipe([A, B, C, D, E]).plan_recovery(ALL);
    assert!(
        matches!(planned, Err(RestoreError::OutOfReach)),
        "{planned:?}"
    );
}

#[test]
fn a_recovery_is_refused_if_only_an_archived_checkpoint_is_on_another_branch() {
    let mut cluster = six_archived();
    archive_a_payment_only_in_a_checkpoint(cluster.assert_archived(), &ALL);
    let mut copy = six_archived();
    copy.bucket(0).service().outage = Some(OutageCause::Full);
    copy.commit(transfer(2, 1, 7));
    copy.commit_blocks(150).assert_converges().crash(ALL);
    cluster.mount_foreign(ALL, &ALL.map(|replica| copy.disk_image(replica)));

    assert_two_logs(&cluster);
}

/// Random disasters excuse a refusal here, since their checker does not read indexes.
#[test]
fn an_index_shows_the_archives_last_block_if_no_disk_has_that_block_or_the_next() {
    let mut cluster = six_archived();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_archived();
    (0..2).for_each(|nth| cluster.bucket(nth).service().outage = Some(OutageCause::Full));
    let end = cluster.world.archived_blocks(0);
    cluster.commit_blocks(40).assert_converges().crash(ALL);
    (0..2).for_each(|nth| cluster.bucket(nth).heal());
    for index in [end - 1, end] {
        let geometry = cluster.world.setup.geometry;
        let location = geometry.place(mendlog_store::Address::Log(index as u64));
        cluster.tamper(ALL, |it| it.medium.edit(location, |bytes| bytes.fill(0)));
    }

    assert_keeps_all(&cluster);
}

#[test]
fn a_disk_is_recovered_although_its_newest_manifest_is_beyond_its_recorded_commit() {
    for delay in 0..20 {
        let mut cluster = Cluster::with(Setup::of(1).tiny());
        let paid = cluster
            .commit_blocks(4 + delay % 2)
            .commit(transfer(1, 2, 100));
        cluster
            .run_for(mendlog_sim::micros(delay as u64 * 200))
            .stop([A]);

        let report = cluster.recover([A]);

        assert_eq!(report.kept.position, paid.position);
        cluster.start([A]).assert_serves().assert_holds(paid);
    }
}

#[test]
fn one_log_needs_no_branch_although_its_last_commit_is_damaged() {
    let mut cluster = Cluster::led_by(A, Setup::of(5));
    cluster.commit_blocks(3).run_for(seconds(1)).stop([D, E]);
    let last = cluster.commit(transfer(1, 2, 100));
    cluster.run_for(seconds(1)).stop([A, B, C]);
    let (place, _) = cluster
        .world
        .find_entry(ReplicaId(A), last.position)
        .unwrap();
    cluster.damage_block([A, B, C], place, mendlog_sim::Corruption::Zero);
    cluster.tamper([B, C], |it| it.medium.lose_file(FileName::Superblock));

    let sources = cluster.recovery_sources(cluster.all()).unwrap();

    let plan = Cluster::plan_in_place(&sources, None).unwrap();

    assert_eq!(plan.kept.position, last.position);
    assert!(
        plan.report()
            .given_up()
            .any(|it| it.kind == restore::LossKind::Hole)
    );
}

#[test]
fn a_store_is_required_although_the_disks_are_from_just_after_a_recovery() {
    let setup = Setup {
        buckets: 1,
        ..Setup::of(6).tiny()
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster
        .run_for(seconds(8))
        .assert_archived()
        .crash(ALL)
        .recover(ALL);
    cluster.bucket(0).service().outage = Some(OutageCause::Unreachable);
    cluster
        .start(ALL)
        .lend_stores_to_the_start()
        .commit_blocks(6)
        .run_for(seconds(1));
    let old = [cluster.disk_image(B)];
    cluster.bucket(0).heal();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_archived().destroy_all_disks();
    let mut sources = cluster.restore_sources(&old);
    sources.buckets.clear();

    let plan = Plan::new(
        &sources,
        &restore::Settings::default(),
        &restore::Sequential,
    )
    .unwrap();

    let mut losses = plan.report().losses.iter();
    assert!(
        losses.any(|it| it.source == "sim://0"),
        "the store is not listed"
    );
}

#[test]
fn a_recovery_that_may_have_lost_a_payment_takes_none_until_it_is_opened() {
    let mut cluster = six();
    cluster.crash([E, F]).commit(transfer(1, 2, 1));

    let plan = cluster.crash(ALL).wipe([A, B, C, D]).recover(ALL);

    cluster.start(ALL).balance(2);
    cluster.assert_refuses_writes().open(&plan).assert_serves();
}

#[test]
fn a_plans_disks_do_not_start_without_the_stores_that_it_read() {
    for is_in_place in [true, false] {
        let mut cluster = six_archived();
        cluster.run_for(seconds(10)).assert_archived().stop(ALL);
        if is_in_place {
            cluster.recover(ALL);
        } else {
            cluster.destroy_all_disks();
            cluster.restore(&restore::Settings::default(), &[]);
        }

        cluster.world.buckets.clear();

        cluster
            .start(ALL)
            .run_for(seconds(5))
            .assert_refuses_reads();
    }
}

#[test]
fn the_start_of_a_batch_that_only_a_store_holds_is_given_up_and_listed() {
    let mut cluster = Cluster::with(Setup {
        buckets: 1,
        ..Setup::of(1).tiny()
    });
    let old = cluster.assert_archived().disk_image(A);
    let kept = cluster.status(A).commit;
    let before = cluster.bucket(0).keys("");
    cluster.commit_all([mendlog_ledger::Operation::Transfer(transfer(1, 2, 1)); 1000]);
    let keys = cluster.assert_archived().bucket(0).keys("/log/");
    let first = keys.into_iter().find(|it| !before.contains(it)).unwrap();
    cluster.crash([A]).roll_back(A, &old);
    let objects = &cluster.bucket(0).objects;
    objects.with_objects(|it| it.retain(|key, _| before.contains(key) || *key == first));

    let plan = cluster.recover([A]);

    let report = plan.report();
    assert_eq!(plan.kept.position, kept);
    assert!(report.committed.position > kept);
    assert_eq!(
        report.losses[0].blocks,
        plan.kept.blocks..report.committed.blocks
    );
}

#[test]
fn a_disk_that_was_left_out_is_not_written_to_before_a_peer_is_heard() {
    let mut cluster = six();
    cluster.assert_serves().crash(ALL).recover([A, B, C, D, E]);
    let before = contents(&cluster, F);

    cluster.partition([F]).start(ALL).run_for(seconds(10));
    assert!(cluster.status(F).applied > Position(0));
    cluster
        .heal()
        .run_until("F stops", |it| it.status(F).stopped.is_some());

    assert!(
        contents(&cluster, F) == before,
        "the disk that was left out has been written to"
    );
}
