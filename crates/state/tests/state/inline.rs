//! Tests of resolving and applying without blocking, as the replica's event loop does for small
//! batches.

use mendlog_state::Resolved;
use mendlog_store::Geometry;

use crate::rig::{Rig, TINY};
use crate::traffic::Traffic;

/// Applies a batch with `try_apply` if possible, and otherwise with `apply`. Returns whether
/// `try_apply` succeeded.
fn apply_either_way(rig: &mut Rig, resolved: &Resolved) -> bool {
    let mut request_results = None;
    assert_eq!(
        rig.reads_during(|| request_results = rig.writer.try_apply(resolved)),
        0
    );
    let (_, expected) = rig
        .log
        .iter()
        .rfind(|(batch, _)| batch.head() == resolved.batch().head())
        .unwrap();
    match &request_results {
        Some(request_results) => assert_eq!(request_results, expected),
        None => rig.apply(resolved).unwrap(),
    }
    request_results.is_some()
}

#[test]
fn attempts_never_read_the_disk_and_either_agree_with_the_model_or_change_nothing() {
    let mut traffic = Traffic::new(1);
    let mut rig = Rig::new(Geometry {
        segment_blocks: 8,
        ..TINY
    });
    let mut resolved_inline = 0;
    let mut applied_inline = 0;
    const BATCHES: usize = 600;
    for _ in 0..BATCHES {
        let batch = rig.seal(&traffic.requests());
        let mut resolved = None;
        assert_eq!(
            rig.reads_during(|| resolved = rig.state_machine.try_resolve(batch.clone())),
            0
        );
        resolved_inline += usize::from(resolved.is_some());
        let resolved = resolved.unwrap_or_else(|| rig.state_machine.resolve(batch).unwrap());
        if traffic.rng.bool() {
            rig.finish_maintenance();
        }
        applied_inline += usize::from(apply_either_way(&mut rig, &resolved));
        rig.spot_check(&mut traffic);
    }
    assert!(
        (10..BATCHES - 10).contains(&resolved_inline),
        "{resolved_inline}"
    );
    assert!(
        (10..BATCHES - 10).contains(&applied_inline),
        "{applied_inline}"
    );
}

#[test]
fn a_batch_that_was_resolved_before_a_segment_was_written_is_not_searched_again_inline() {
    let mut traffic = Traffic::new(2);
    let mut rig = Rig::new(Geometry {
        segment_blocks: 8,
        ..TINY
    });
    (0..100).for_each(|_| rig.commit(&traffic.requests()));
    let batches = rig.reopen(None, 2).unwrap();

    let all: Vec<_> = batches
        .into_iter()
        .map(|batch| rig.state_machine.resolve(batch).unwrap())
        .collect();
    for resolved in &all {
        apply_either_way(&mut rig, resolved);
        rig.finish_maintenance();
    }
}
