//! Resolving and applying without blocking, as the replica's own thread does for small batches.

use mendlog_store::Geometry;

use crate::rig::{Rig, TINY};
use crate::traffic::Traffic;

#[test]
fn attempts_never_read_the_disk_and_either_agree_with_the_model_or_change_nothing() {
    let mut traffic = Traffic::new(1);
    let mut rig = Rig::new(Geometry { chapter_blocks: 8, ..TINY });
    let (mut resolved_inline, mut applied_inline) = (0, 0);
    const BATCHES: usize = 600;
    for _ in 0..BATCHES {
        let batch = rig.seal(&traffic.requests());
        let mut resolved = None;
        assert_eq!(rig.reads_during(|| resolved = rig.books.try_resolve(batch.clone())), 0);
        resolved_inline += usize::from(resolved.is_some());
        let resolved = resolved.unwrap_or_else(|| rig.books.resolve(batch).unwrap());
        // Chapters that are written in between can leave the findings out of date.
        if traffic.rng.bool() {
            rig.finish_chores();
        }

        let mut verdicts = None;
        assert_eq!(rig.reads_during(|| verdicts = rig.books.try_apply(&resolved)), 0);
        applied_inline += usize::from(verdicts.is_some());
        match verdicts {
            Some(verdicts) => assert_eq!(verdicts, rig.log.last().unwrap().1),
            None => rig.apply(&resolved).unwrap(),
        }
        rig.spot_check(&mut traffic);
    }
    assert!((10..BATCHES - 10).contains(&resolved_inline), "{resolved_inline}");
    assert!((10..BATCHES - 10).contains(&applied_inline), "{applied_inline}");
}
