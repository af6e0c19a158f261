//! What is listed of a disk.

use mendlog_checker::LossKind::{Branch, Hole, Uncompared, Unreadable};
use mendlog_store::{Disk, FileName, TableKind};

use crate::rig::{Log, check, edit_block, losses, sources};

#[test]
fn disks_that_hold_any_prefix_of_the_kept_log_lose_nothing() {
    let log = Log::of(65);
    let whole = log.disk();
    for length in 0..=65 {
        assert_eq!(
            losses(&sources(&[&log.cut(length).disk(), &whole], &[]), &log),
            []
        );
    }
}

#[test]
fn another_log_on_a_disk_is_listed_from_wherever_it_parts() {
    let log = Log::of(65);
    let whole = log.disk();
    for start in 0..=65 {
        for end in [start + 1, start + 20, start + 47] {
            let other = log.fork(start..end, 2).disk();
            let list = check(&sources(&[&other, &whole], &[]), &log);
            let [loss] = &list.losses[..] else {
                panic!("{start}..{end}: {list:?}");
            };
            let entries = loss.entries.unwrap();
            assert_eq!((loss.kind, &*loss.source), (Branch, "replica 0"));
            assert_eq!(
                entries.first.0..=entries.last.0,
                start as u64 + 1..=end as u64
            );
        }
    }
}

#[test]
fn a_damaged_block_is_listed_unless_a_later_one_shows_that_it_is_kept() {
    let log = Log::of(50);
    let lagging = log.cut(47).disk();
    for index in [43, 45, 46] {
        edit_block(&lagging, index, |it| it.fill(0xAB));
    }
    assert_eq!(
        losses(&sources(&[&lagging, &log.disk()], &[]), &log),
        [(Unreadable, 45..47)]
    );
}

#[test]
fn a_head_whose_blocks_are_blank_is_listed() {
    let log = Log::of(50);
    let mut sources = sources(&[&log.cut(45).disk()], &[]);
    sources.disks[0].heads = vec![log.cut(44).head(), log.head()];
    assert_eq!(losses(&sources, &log.cut(45)), [(Unreadable, 45..50)]);
}

#[test]
fn blocks_that_were_set_aside_or_misdirected_are_listed() {
    let log = Log::of(50);
    let disk = log.cut(45).disk();
    disk.write(FileName::Recovery(1), 3, &[log.blocks[45].bytes().clone()])
        .unwrap();
    edit_block(&disk, 42, |it| it.copy_from_slice(log.blocks[46].bytes()));
    let sources = sources(&[&disk, &log.cut(45).disk()], &[]);
    assert_eq!(losses(&sources, &log.cut(45)), [(Branch, 45..47)]);
}

#[test]
fn a_kept_block_is_a_hole_only_if_it_cannot_be_spliced() {
    let log = Log::of(50);
    let disk = log.disk();
    edit_block(&disk, 47, |it| it[..32].fill(0xAB));
    edit_block(&disk, 44, |it| it.fill(0xAB));
    assert_eq!(losses(&sources(&[&disk], &[]), &log), [(Hole, 44..45)]);
}

#[test]
fn a_disk_that_cannot_be_compared_does_not_count_as_agreeing() {
    let log = Log::of(65);
    let pruned = log.disk();
    for file in pruned.list().unwrap() {
        let is_index = matches!(file, FileName::Table(it) if it.kind == TableKind::SegmentIndex);
        if is_index || matches!(file, FileName::LogFile(..5)) {
            pruned.remove(file).unwrap();
        }
    }
    let sources = sources(&[&pruned, &log.cut(25).disk()], &[]);
    assert_eq!(losses(&sources, &log), [(Uncompared, 20..25)]);
}
