//! Tokens, and how a deliberate loss is told from any other.

use std::sync::Arc;

use mendlog_archive::Archive;
use mendlog_base::{Level, View};
use mendlog_checker::LossKind::{Branch, Gone};
use mendlog_checker::{KeptLog, Review, Sources, Token};
use mendlog_ledger::{Control, CursorLimits, Restored};

use crate::rig::{GEOMETRY, LEDGER, Log, check, losses, outline, sources};

const INCARNATION: u64 = 1 << 48;
const FIRST_VIEW: View = View(1000);

/// Appends the entries that a restore from `sources` would.
fn restore(sources: &Sources, kept: Log, level: Level) -> Log {
    let list = check(sources, &kept);
    let mut controls = vec![Control::Restored(Restored {
        incarnation: INCARNATION,
        parent: 0,
        parent_hash: kept.head().hash,
        cursors: CursorLimits::NONE,
    })];
    controls.extend(list.controls(list.token(&[]), level));
    kept.with_controls(FIRST_VIEW, &controls)
}

fn review(sources: &Sources, log: &Log) -> Review {
    let kept = KeptLog {
        disks: vec![log.disk()],
        ..log.kept()
    };
    mendlog_checker::review(sources, &kept, INCARNATION, FIRST_VIEW).unwrap()
}

#[test]
fn the_token_changes_with_the_list_but_not_with_the_order_of_the_sources() {
    let log = Log::of(30);
    let kept = log.cut(25);
    let a = log.store_named("a");
    let b = log.cut(28).store_named("b");
    let token = |sources: &Sources| check(sources, &kept).token(&[]);
    let mut both = sources(&[], &[&a, &b]);
    let first = token(&both);
    assert_eq!(first, token(&sources(&[], &[&b, &a])));
    assert_eq!(first.to_string().parse::<Token>(), Ok(first));

    log.upload(&b, 0, 28..29);
    let second = token(&both);
    assert_ne!(second, first);
    both.gone.push("replica 3".into());
    assert_ne!(token(&both), second);
    assert_eq!(losses(&both, &kept).last(), Some(&(Gone, 0..0)));
}

#[test]
fn a_store_that_the_restore_was_not_given_has_unrecorded_losses_at_every_level() {
    for level in [Level::SAFEGUARDS, Level::V4] {
        let old = Log::of(50);
        let given = old.cut(35).store_named("a");
        let other = old.store_named("b");
        let new = restore(&sources(&[], &[&given]), old.cut(30), level).fork(31..70, 1001);
        Archive::new(given.clone(), LEDGER, 0, GEOMETRY)
            .supersede(INCARNATION)
            .unwrap();
        new.upload(&given, INCARNATION, 30..70);

        let review = review(&sources(&[], &[&given, &other]), &new.cut(66));
        assert_eq!(outline(&review.recorded), [(Branch, 30..35)]);
        assert_eq!(outline(&review.unrecorded), [(Branch, 30..50)]);
    }
}

#[test]
fn the_beginning_of_a_branch_that_was_given_up_is_recorded_but_a_fork_from_it_is_not() {
    let old = Log::of(50);
    let given = old.store_named("a");
    let new = restore(&sources(&[], &[&given]), old.cut(30), Level::V4);
    let backup = old.cut(40).store_named("b");
    let fork = old.fork(35..40, 2).store_named("c");

    assert_eq!(
        review(&sources(&[], &[&given, &backup]), &new).unrecorded,
        []
    );
    let review = review(&sources(&[], &[&given, &fork]), &new);
    assert_eq!(outline(&review.unrecorded), [(Branch, 30..40)]);
}

#[test]
fn what_is_left_of_a_listed_branch_is_known_but_a_fork_beside_the_whole_one_is_not() {
    let old = Log::of(50);
    let whole = old.store_named("a");
    let list = check(&sources(&[], &[&whole]), &old.cut(30));
    let new = restore(&sources(&[], &[&whole]), old.cut(30), Level::V4);
    let report = (list.token(&[]), list.losses);
    let unrecorded = |store: &Arc<crate::rig::TestBucket>| {
        let archive = Archive::new(store.clone(), LEDGER, INCARNATION, GEOMETRY);
        archive.put_report(&report).unwrap();
        let mut review = review(&sources(&[], &[store]), &new);
        review
            .unrecorded
            .retain(|it| !review.remains.contains(&it.id));
        outline(&review.unrecorded)
    };

    let damaged = old.cut(40).store_named("a");
    assert_eq!(unrecorded(&damaged), []);
    old.upload(&damaged, 0, 44..50);
    assert_eq!(unrecorded(&damaged), []);
    old.fork(35..40, 2).upload(&whole, 0, 35..40);
    assert_eq!(unrecorded(&whole), [(Branch, 30..40)]);
}

#[test]
fn a_late_upload_is_unrecorded_until_the_operator_accepts_it() {
    let old = Log::of(50);
    let store = old.cut(35).store();
    let sources = sources(&[], &[&store]);
    let new = restore(&sources, old.cut(30), Level::V4);
    Archive::new(store.clone(), LEDGER, 0, GEOMETRY)
        .supersede(INCARNATION)
        .unwrap();
    assert_eq!(review(&sources, &new).unrecorded, []);

    old.upload(&store, 0, 35..36);
    let late = review(&sources, &new);
    assert_eq!(outline(&late.unrecorded), [(Branch, 30..36)]);

    let new = new.with_controls(View(1001), &late.controls(INCARNATION, Level::V4));
    let accepted = review(&sources, &new);
    assert_eq!(
        (accepted.recorded, accepted.unrecorded),
        (late.unrecorded, vec![])
    );
}

#[test]
fn losses_that_do_not_fit_in_the_restores_block_stay_unrecorded() {
    let old = Log::of(30);
    let store = old.store();
    for view in 2..102 {
        old.fork(30..31, view).upload(&store, 0, 30..31);
    }
    let sources = sources(&[], &[&store]);
    let review = review(&sources, &restore(&sources, old, Level::V4));
    assert_eq!((review.recorded.len(), review.unrecorded.len()), (64, 36));
}

#[test]
fn a_late_upload_is_unrecorded_below_level_4_too() {
    let old = Log::of(50);
    let store = old.cut(35).store();
    let sources = sources(&[], &[&store]);
    let list = check(&sources, &old.cut(30));
    let new = restore(&sources, old.cut(30), Level::SAFEGUARDS);
    let archive = |incarnation| Archive::new(store.clone(), LEDGER, incarnation, GEOMETRY);
    let report = (list.token(&[]), list.losses, "the rest".to_owned());
    archive(INCARNATION).put_report(&report).unwrap();
    archive(0).supersede(INCARNATION).unwrap();
    assert_eq!(review(&sources, &new).unrecorded, []);

    old.upload(&store, 0, 35..36);

    let late = review(&sources, &new);
    assert_eq!(outline(&late.unrecorded), [(Branch, 30..36)]);
}
