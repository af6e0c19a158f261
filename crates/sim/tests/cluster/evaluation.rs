//! A quick subset of the PAR paper's experiments. `make evaluation` runs them all.

use mendlog_sim::evaluation::{Experiment, Layout, Verdict, repair_cost};
use mendlog_store::BLOCK_SIZE;
use rayon::prelude::*;

/// Runs these cases, and returns how many recovered and how many refused writes.
fn count_verdicts(experiment: Experiment, cases: impl Iterator<Item = u64>) -> (usize, usize) {
    let run = |&case: &u64| {
        let verdict = std::panic::catch_unwind(|| experiment.run(case));
        verdict.unwrap_or_else(|_| panic!("case {case} of {experiment:?} went wrong"))
            == Verdict::Recovered
    };
    let cases = Vec::from_iter(cases).into_par_iter();
    let (recovered, refused): (Vec<_>, Vec<_>) = cases.partition(run);
    (recovered.len(), refused.len())
}

fn patterns(replicas: u8, entries: u8, layout: Layout) -> Experiment {
    Experiment::Patterns {
        replicas,
        entries,
        layout,
    }
}

#[test]
fn every_pattern_of_damage_to_four_entries_on_three_replicas() {
    assert_eq!(
        count_verdicts(patterns(3, 4, Layout::BlockEach), 0..4096),
        (2401, 1695)
    );
}

#[test]
fn every_pattern_of_damage_to_two_entries_on_six_replicas() {
    assert_eq!(
        count_verdicts(patterns(6, 2, Layout::OneBlock), 0..4096),
        (3969, 127)
    );
}

#[test]
fn some_patterns_of_damage_to_entries_that_share_a_block() {
    let (recovered, refused) =
        count_verdicts(patterns(3, 4, Layout::OneBlock), (0..4096).step_by(131));
    assert!(recovered > 0 && refused > 0);
}

#[test]
fn a_sample_of_each_random_experiment_recovers() {
    for experiment in Experiment::SAMPLED {
        let verdicts = (0..20).map(|case| (case, experiment.run(case)));
        let others = Vec::from_iter(verdicts.filter(|it| it.1 != Verdict::Recovered));
        let mut asking = Vec::new();
        if matches!(experiment, Experiment::CrashedAndLagging) {
            asking.extend((0..20).filter(|&case| experiment.loses_tail(case)));
            assert!((3..=8).contains(&asking.len()), "{asking:?}");
        }
        let expected = Vec::from_iter(asking.iter().map(|&case| (case, Verdict::Asked)));
        assert_eq!(others, expected, "{experiment:?}");
    }
}

#[test]
fn a_replica_that_cannot_read_its_superblock_does_not_keep_the_others_from_recovering() {
    let cases = [46, 98, 210, 258, 502, 535, 922];
    assert_eq!(
        count_verdicts(Experiment::FileFaults, cases.into_iter()),
        (7, 0)
    );
}

#[test]
fn repairing_one_entry_among_thirty_thousand_takes_one_block_and_one_round_trip() {
    let cost = repair_cost();
    assert!(
        cost.messages == 2 && cost.bytes < BLOCK_SIZE + 200,
        "{cost:?}"
    );
}

/// Bug W277. The case has lost an uncommitted block, so the payment is held until the cluster asks.
#[test]
fn a_lagging_replica_holds_a_payment_through_a_cold_start() {
    assert_eq!(Experiment::CrashedAndLagging.run(111), Verdict::Asked);
}
