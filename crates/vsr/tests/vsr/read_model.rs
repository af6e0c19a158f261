//! An exhaustive model of a read from the replicas' records: one committed payment, and every order of
//! records, restarts from old disks, catching up, and answers to a read that began after it was shown.

use std::collections::BTreeSet;

use mendlog_vsr::Membership;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Replica {
    has_recorded_once: bool,
    /// Whether its answer would cover the payment.
    covers: bool,
    is_suspect: bool,
    /// Whether it has answered the read without covering the payment, and if so whether it counted as
    /// caught up.
    short_answer: Option<bool>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    SuspectsCount,
    CatchingUpSetsNoBound,
    AWitnessSetOfRecordsShows,
}

fn can_miss_the_payment(replicas: u8, flaw: Option<Flaw>) -> bool {
    let quorums = Membership::of(replicas).quorums();
    let records_to_show = match flaw {
        Some(Flaw::AWitnessSetOfRecordsShows) => quorums.witnesses(),
        _ => quorums.majority(),
    };
    let mut seen = BTreeSet::new();
    let mut unvisited = vec![vec![Replica::default(); replicas.into()]];
    while let Some(state) = unvisited.pop() {
        let count = |test: fn(&Replica) -> bool| state.iter().filter(|it| test(it)).count();
        if count(|it| it.short_answer == Some(true)) >= quorums.witnesses()
            && count(|it| it.short_answer.is_some()) >= quorums.majority()
        {
            return true;
        }
        let is_shown = count(|it| it.has_recorded_once) >= records_to_show;
        for (nth, &it) in state.iter().enumerate() {
            let counts = !it.is_suspect || flaw == Some(Flaw::SuspectsCount);
            let answer = (is_shown && !it.covers).then_some(counts);
            // A recorded payment is committed, so the log with which a replica catches up has it.
            let regains = it.has_recorded_once && flaw != Some(Flaw::CatchingUpSetsNoBound);
            for changed in [
                Replica {
                    has_recorded_once: true,
                    covers: true,
                    ..it
                },
                Replica {
                    is_suspect: true,
                    covers: false,
                    ..it
                },
                Replica {
                    is_suspect: false,
                    covers: it.covers || regains,
                    ..it
                },
                Replica {
                    short_answer: it.short_answer.max(answer),
                    ..it
                },
            ] {
                let mut next = state.clone();
                next[nth] = changed;
                next.sort_unstable();
                if seen.insert(next.clone()) {
                    unvisited.push(next);
                }
            }
        }
    }
    false
}

#[test]
fn a_read_from_the_records_misses_no_shown_payment_and_needs_each_of_its_conditions() {
    for replicas in [3, 5, 6] {
        assert!(!can_miss_the_payment(replicas, None));
    }
    for flaw in [
        Flaw::SuspectsCount,
        Flaw::CatchingUpSetsNoBound,
        Flaw::AWitnessSetOfRecordsShows,
    ] {
        assert!(can_miss_the_payment(6, Some(flaw)));
    }
}
