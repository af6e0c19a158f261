//! How long a fault stops writes, with the timeouts that the server ships with, and what is reported about it.

use mendlog_replica::{Lane, Reason, ReasonCounts};
use mendlog_sim::{Messages, millis, seconds, transfer};

use crate::cast::*;

/// The labels of the reasons that have been counted.
fn labels(counts: ReasonCounts) -> Vec<&'static str> {
    counts.iter().filter(|&(_, count)| count > 0).map(|(reason, _)| reason.label()).collect()
}

#[test]
fn resignations_and_abandoned_candidacies_are_counted_by_reason() {
    assert!(Reason::ALL.iter().enumerate().all(|(index, &reason)| reason as usize == index));

    let mut cluster = six();
    cluster.nominate(B).lose(Messages::of("promise")).cut([B, C, D, E, F], [A]).run_for(millis(500));
    assert_eq!(labels(cluster.status(A).counters.resignations), ["quorum_lost"]);
    assert_eq!(labels(cluster.status(B).counters.abandoned_candidacies), ["too_few_promises"]);

    cluster.heal().nominate(C).run_until_leading(C).settle();
    cluster.stall([A, B, D], Lane::Record).submit(C, transfer(1, 2, 1));
    assert_eq!(labels(cluster.run_for(seconds(1)).status(C).counters.resignations), ["no_progress"]);
}
