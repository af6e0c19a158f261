//! Random runs with a few hundred fixed seeds. `mendlog simulate` runs fresh seeds in far larger
//! numbers.

use std::ops::Range;

use mendlog_sim::{
    Coverage, Mark, Run, Setup, Trace, simulate, simulate_copy_in_flight, simulate_every_feature,
    simulate_old_disks, simulate_wrong_disks,
};
use rayon::prelude::*;

fn run(seeds: Range<u64>, replicas: u8) -> Vec<Run> {
    let run = |seed| {
        std::panic::catch_unwind(|| simulate(seed, replicas, Trace::Off)).unwrap_or_else(|_| {
            panic!(
                "replay it with: mendlog simulate --clusters 1 --seed {seed} --replicas {replicas} --trace"
            )
        })
    };
    seeds.into_par_iter().map(run).collect()
}

#[test]
fn clusters_of_six_keep_every_guarantee_through_every_kind_of_fault() {
    let runs = run(0..200, 6);
    let shipped = runs.iter().filter(|run| run.shipped_timeouts).count();
    assert!(
        shipped * 10 >= runs.len(),
        "only {shipped} ran with the shipped timeouts"
    );
    let cross_site = runs
        .iter()
        .filter(|run| run.committed_across_sites())
        .count();
    assert!(
        cross_site * 3 >= runs.len(),
        "only {cross_site} took the cross-site commit path"
    );

    let mut coverage = Coverage::default();
    // Only the seeds that draw every feature have machine IDs, and so copies on other machines.
    let full = run(Setup::FIRST_FULL_SEED..Setup::FIRST_FULL_SEED + 16, 6);
    for run in runs.iter().chain(&full) {
        coverage.add(&run.coverage);
    }
    let missed: Vec<_> = coverage.faults().filter(|&(_, count)| count == 0).collect();
    assert!(missed.is_empty(), "never injected: {missed:?}");
    for mark in [
        Mark::ReportSetAside,
        Mark::BlockSpliced,
        Mark::ColdStartWithOldDisk,
        Mark::StateMachineRecomputed,
        Mark::CommittedLogSkipped,
        Mark::AccountTableBlockRepaired,
        Mark::AdoptedLackingAccountTables,
        Mark::JobRunInline,
        Mark::InlineJobHandedOut,
        Mark::FeedReadTail,
        Mark::FeedFellBack,
        Mark::ExpiryTimed,
        Mark::TimeInDoubt,
        Mark::RefusedTransferRate,
        Mark::RefusedNewClient,
        Mark::ArchivedLogged,
        Mark::BucketRepaired,
        Mark::BucketRefilled,
        Mark::RepairedFromArchive,
        Mark::HistoryPruned,
        Mark::OldReadAnswered,
        Mark::StatementsIndexed,
        Mark::ReceiptVerified,
        Mark::ConsistencyVerified,
        Mark::RestoreProven,
        Mark::RestoredToPoint,
        Mark::RestoredFromCheckpoint,
        Mark::RestoreSalvagedEntries,
        Mark::RestoreInterrupted,
        Mark::RestoredAgain,
        Mark::HorizonMoved,
        Mark::ForgottenIdReused,
        Mark::NumberLapsed,
        Mark::ServedOnSlowDisks,
        Mark::SweepMovedLess,
        Mark::RepeatGotSweptAmount,
    ] {
        assert!(coverage.reached(mark) > 0, "never reached: {mark:?}");
    }
    let unseen: Vec<_> = coverage
        .outcomes()
        .filter(|&(_, count)| count == 0)
        .filter(|(outcome, _)| !crate::approvals::OUTCOMES.contains(outcome))
        .collect();
    assert!(unseen.is_empty(), "never came up: {unseen:?}");
}

#[test]
fn clusters_keep_every_guarantee_while_releases_are_changed_and_the_level_is_raised() {
    let mut coverage = Coverage::default();
    let more = run(10_000_000_000_000..10_000_000_000_030, 6);
    for run in run(1000..1060, 6).into_iter().chain(more) {
        coverage.add(&run.coverage);
    }
    // The only newer message is sent while checkpoints differ, so `checkpoints.rs` tests its absence.
    for mark in [
        Mark::ReleaseRolledBack,
        Mark::RefusedRaise,
        Mark::LevelRaised,
        Mark::OldReleaseTurnedAway,
    ] {
        assert!(coverage.reached(mark) > 0, "never reached: {mark:?}");
    }
}

/// Bug L1 needed a standby, a proposal and a restart.
#[test]
fn clusters_that_use_every_feature_at_once_start_again() {
    let mut coverage = Coverage::default();
    for seed in (Setup::FIRST_FULL_SEED..).take(6) {
        coverage.add(&simulate_every_feature(seed, 3, Trace::Off));
    }
    for (outcome, count) in coverage.outcomes() {
        let is_wanted = crate::approvals::OUTCOMES.contains(&outcome);
        assert!(count > 0 || !is_wanted, "never came up: {outcome:?}");
    }
}

#[test]
fn a_recovery_lists_the_start_of_a_batch_that_it_cannot_keep() {
    mendlog_sim::simulate_disaster(10_510_000_800_092, 1, Trace::Off);
}

/// Bug A176.
#[test]
fn the_nemesis_keeps_count_of_a_disk_that_is_rolled_back_before_its_misdirected_writes() {
    simulate(723_000_000_006_317, 6, Trace::Off);
}

/// Bug A177.
#[test]
fn the_nemesis_keeps_count_of_a_disk_whose_bad_slot_may_hide_a_superblock() {
    simulate(724_000_000_002_879, 6, Trace::Off);
}

/// Bug W224.
#[test]
fn a_new_voter_may_reuse_the_number_of_a_superblock_that_it_failed_to_write() {
    simulate(1_000_000_004_013_528, 5, Trace::Off);
}

/// Bug W262.
#[test]
fn a_new_voter_may_give_up_a_superblock_that_failed_to_reach_the_spare_file() {
    simulate(1_000_000_004_020_292, 6, Trace::Off);
}

/// Bug W263.
#[test]
fn the_operator_names_the_furthest_log_when_a_hole_has_cut_it_in_every_store() {
    simulate(1_000_000_004_014_301, 3, Trace::Off);
}

#[test]
fn a_plan_from_old_copies_is_refused_beside_the_right_disk_of_a_lone_replica() {
    mendlog_sim::simulate_disaster(1_000_000_007_012_989, 1, Trace::Off);
}

#[test]
fn a_copy_is_made_only_after_the_batches_in_flight_have_committed() {
    simulate_wrong_disks(808_000_004_000_058, 5, Trace::Off);
    simulate_wrong_disks(808_000_031_001_050, 6, Trace::Off);
}

#[test]
fn a_copy_that_was_made_with_a_batch_in_flight_loses_nothing_and_brings_in_nothing() {
    let mut coverage = Coverage::default();
    for seed in 0..60 {
        let replicas = [6, 6, 6, 5, 3][seed as usize % 5];
        coverage.add(&simulate_copy_in_flight(seed, replicas, Trace::OnFailure));
    }
    assert!(coverage.reached(Mark::CopyCommittedBatchInFlight) > 0);
}

#[test]
fn several_old_disks_under_load_lose_nothing_and_need_no_operator_beside_running_replicas() {
    let run = |seed: u64| simulate_old_disks(seed, [6, 6, 5][seed as usize % 3], Trace::OnFailure);
    let runs: Vec<_> = (0..12).into_par_iter().map(run).collect();
    for mark in [Mark::ColdStartWithOldDisks, Mark::ServedBesideOldDisks] {
        assert!(
            runs.iter().any(|it| it.reached(mark) > 0),
            "never reached: {mark:?}"
        );
    }
}

#[test]
fn smaller_clusters_keep_every_guarantee() {
    for replicas in [1, 3, 5] {
        run(0..40, replicas);
    }
}

#[test]
fn a_seed_replays_exactly_whether_or_not_it_is_traced() {
    for seed in 0..5 {
        let run = simulate(seed, 6, Trace::Off);
        assert_eq!(run, simulate(seed, 6, Trace::OnFailure));
        assert_ne!(run.digest, simulate(seed + 1, 6, Trace::Off).digest);
    }
}
