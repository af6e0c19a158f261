//! What a check reads, as the history grows.

use std::sync::atomic::Ordering::Relaxed;

use mendlog_checker::LossKind::Branch;
use mendlog_checker::Sources;
use mendlog_store::Geometry;

use crate::rig::{GEOMETRY, Log, losses, sources};

/// A part has 2 blocks, so history is old after 32,768 blocks. An epoch has 4,000.
const FINE: Geometry = Geometry {
    log_file_blocks: 2,
    segment_blocks: 2000,
    ..GEOMETRY
};

#[test]
fn old_history_is_listed_but_not_downloaded_and_a_second_log_in_it_is_found() {
    let longest = Log::with_geometry(FINE, 80_005);
    let [short, long] = [40_005, 80_005].map(|length| {
        let log = longest.cut(length);
        let store = log.store();
        for start in (0..length).step_by(200) {
            log.upload(&store, 0, start..start + 1);
        }
        log.fork(1001..1002, 2).upload(&store, 0, 1001..1002);
        log.fork(1998..2003, 2).upload(&store, 0, 1998..2003);
        let sources = Sources {
            geometry: FINE,
            ..sources(&[], &[&store])
        };
        let counters = [&store.lists, &store.gets, &store.bytes];
        counters.iter().for_each(|it| it.store(0, Relaxed));
        assert_eq!(
            losses(&sources, &log),
            [(Branch, 1001..1002), (Branch, 1998..2003)]
        );
        counters.map(|it| it.load(Relaxed))
    });
    // The longer history has 20,200 more keys in 20 groups, 200 more overlaps and 10 more epochs.
    let [lists, gets, bytes] = [0, 1, 2].map(|nth| long[nth] - short[nth]);
    println!("{short:?} and {long:?}");
    assert!(lists <= 2 * 20, "{lists} more listings");
    assert!(gets <= 200 + 10, "{gets} more reads");
    assert!(bytes <= (200 + 1) * 4096, "{bytes} more bytes");
}

#[test]
fn a_thorough_check_finds_a_second_log_whose_objects_replace_lost_ones_in_old_history() {
    let log = Log::with_geometry(FINE, 40_005);
    let store = log.store();
    store.remove(&log.cut(1004).head().hash.to_string());
    log.fork(1002..1004, 2).upload(&store, 0, 1002..1004);
    let sources = Sources {
        geometry: FINE,
        compares_old_history: true,
        ..sources(&[], &[&store])
    };
    assert_eq!(losses(&sources, &log), [(Branch, 1002..1004)]);
}

#[test]
fn a_disks_history_is_not_read_whether_it_is_kept_or_given_up() {
    let geometry = Geometry {
        segment_blocks: 200,
        ..GEOMETRY
    };
    let log = Log::with_geometry(geometry, 8005);
    for (kept, expected) in [(8005, vec![]), (450, vec![(Branch, 450..8005)])] {
        let disk = log.disk();
        let sources = Sources {
            geometry,
            ..sources(&[&disk], &[])
        };
        assert_eq!(losses(&sources, &log.cut(kept)), expected);
        assert!(disk.blocks_read() < 400, "{} blocks", disk.blocks_read());
    }
}
