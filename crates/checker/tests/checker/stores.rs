//! What is listed of a store.

use std::sync::atomic::Ordering::Relaxed;

use mendlog_archive::{Bucket, PutMode};
use mendlog_checker::CheckError;
use mendlog_checker::LossKind::{Branch, Unreadable};

use crate::rig::{Log, check, losses, sources};

#[test]
fn overlapping_objects_and_holes_of_the_kept_log_are_no_loss() {
    let log = Log::of(65);
    let store = log.store();
    for start in 0..60 {
        log.upload(&store, start as u64 % 2, start..start + 5);
    }
    store.remove("/log/0000000000/002/");
    assert_eq!(
        losses(&sources(&[], &[&store, &log.cut(33).store()]), &log),
        []
    );
}

#[test]
fn a_cut_at_any_block_lists_exactly_the_rest() {
    let log = Log::of(65);
    let sources = sources(&[], &[&log.store()]);
    for length in 0..65 {
        assert_eq!(
            losses(&sources, &log.cut(length)),
            [(Branch, length as u64..65)]
        );
    }
}

#[test]
fn a_second_log_is_listed_wherever_it_is_and_under_any_incarnation() {
    let log = Log::of(65);
    for start in 0..=65 {
        for (end, incarnation) in [(start + 1, 0), (start + 19, 0), (start + 3, 1 << 47)] {
            let store = log.store();
            log.fork(start..end, 2)
                .upload(&store, incarnation, start.saturating_sub(2)..end);
            let expected = [(Branch, start as u64..end as u64)];
            assert_eq!(losses(&sources(&[], &[&store]), &log), expected);
        }
    }
}

#[test]
fn each_of_two_logs_beyond_the_cut_is_listed() {
    let log = Log::of(65);
    for end in 31..70 {
        let store = log.store();
        let other = log.fork(30..end, 2);
        other.upload(&store, 0, 30..end);
        let list = check(&sources(&[], &[&store]), &log.cut(25));
        let tips = Vec::from_iter(list.losses.iter().map(|it| it.id));
        assert_eq!(tips.len(), 2, "{list:?}");
        assert!(tips.contains(&log.head().hash) && tips.contains(&other.head().hash));
    }
}

#[test]
fn a_second_log_that_exactly_fills_a_hole_is_listed() {
    let log = Log::of(65);
    let store = log.store();
    store.remove("/log/0000000000/001/");
    log.fork(8..16, 2).upload(&store, 0, 8..16);
    assert_eq!(losses(&sources(&[], &[&store]), &log), [(Branch, 8..16)]);
}

#[test]
fn a_second_log_is_found_although_the_indexes_are_lost() {
    let log = Log::of(65);
    for lost in ["/segment/", "/tables/epoch/", "/tables/", "/epochs/"] {
        let store = log.store();
        log.fork(12..15, 2).upload(&store, 0, 12..15);
        store.remove(lost);
        assert_eq!(
            losses(&sources(&[], &[&store]), &log),
            [(Branch, 12..15)],
            "{lost}"
        );
    }
}

#[test]
fn a_key_or_a_marker_is_listed_although_its_log_cannot_be_read() {
    let log = Log::of(40);
    let store = log.store();
    let sources = sources(&[], &[&store]);
    store.garble("/log/0000000000/004/");
    assert_eq!(losses(&sources, &log.cut(32)), [(Unreadable, 32..40)]);
    assert_eq!(losses(&sources, &log.cut(30)), [(Branch, 30..40)]);
    store.remove("/log/0000000000/004/");
    assert_eq!(losses(&sources, &log.cut(32)), [(Unreadable, 32..40)]);
    store.garble("/epochs/0000000004");
    assert_eq!(losses(&sources, &log.cut(32)), [(Unreadable, 0..0)]);
}

#[test]
fn an_outage_is_an_error_and_not_damage() {
    let log = Log::of(65);
    let store = log.store();
    store.fails_gets.store(true, Relaxed);
    let result = mendlog_checker::check(&sources(&[], &[&store]), &log.kept());
    assert!(
        matches!(result, Err(CheckError::Store { .. })),
        "{result:?}"
    );
}

#[test]
fn an_object_that_gives_an_error_is_listed_if_others_can_be_read() {
    let log = Log::of(37);
    let store = log.store();
    store
        .put("mendlog-identity", "any".into(), PutMode::Create)
        .unwrap();
    store.unreadable.set("/log/0000000000/004/").unwrap();
    assert_eq!(
        losses(&sources(&[], &[&store]), &log.cut(32)),
        [(Unreadable, 32..37)]
    );
}

#[test]
fn markers_of_inherited_epochs_are_no_loss_of_their_own() {
    let log = Log::of(65);
    let store = log.store();
    log.mark(&store, 1 << 48);
    for length in 4..70 {
        let kept = log.fork(4..length, 2);
        let sources = sources(&[&kept.disk()], &[&store]);
        assert_eq!(losses(&sources, &kept), [(Branch, 4..65)]);
    }
}

#[test]
fn markers_without_a_log_are_the_same_losses_however_far_the_kept_log_grows() {
    let log = Log::of(65);
    let store = log.store();
    log.mark(&store, 1 << 48);
    store.remove("/log/");
    for length in 4..70 {
        let kept = log.fork(4..length, 2);
        let sources = sources(&[&kept.disk()], &[&store]);
        let list = check(&sources, &kept);
        let ids = Vec::from_iter(list.losses.iter().map(|it| it.id));
        assert_eq!(ids, [20, 40, 60].map(|it| log.cut(it).head().hash));
    }
}
