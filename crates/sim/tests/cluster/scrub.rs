//! The scrubber, which reads the whole disk in the background or on request to find damage.

use mendlog_base::ReplicaId;
use mendlog_sim::{Cluster, Corruption, Setup, millis, seconds, transfer};

use crate::fixtures::*;

fn six_scrubbing_every(period: u64) -> Cluster {
    let mut setup = Setup::of(6).tiny();
    setup.tuning.scrub_period = seconds(period);
    Cluster::led_by(A, setup)
}

#[test]
fn a_scrub_during_a_catch_up_reads_what_has_been_fetched() {
    let mut setup = Setup::of(6).tiny();
    setup.geometry.segment_blocks = 40;
    let mut cluster = Cluster::led_by(A, setup);
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .commit_blocks(45)
        .run_for(seconds(1))
        .begin_rebuild(F);
    cluster.run_until("F has fetched it", |it| {
        it.world.find_entry(ReplicaId(F), x.position).is_some()
    });
    assert!(cluster.status(F).catch_up.is_some());

    assert_eq!(
        cluster
            .damage_with([F], x.position, Corruption::FlipBit)
            .scrub(F)
            .repaired,
        1
    );
}

#[test]
fn the_background_scrub_finds_within_its_period_what_nobody_reads() {
    let mut cluster = six_scrubbing_every(4);
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .commit_blocks(20)
        .run_for(seconds(4))
        .damage([F], x.position);
    let before = cluster.status(F).counters.scrubbed_blocks;

    let after = cluster.run_for(seconds(4)).assert_verifies(F).status(F);
    let scrubbed = after.counters.scrubbed_blocks - before;
    let stored = after.stored_bytes / 4096;
    assert!(
        (stored..stored * 2).contains(&scrubbed),
        "{scrubbed} blocks scrubbed, of {stored}"
    );
}

#[test]
fn the_background_scrub_resumes_where_it_was_after_a_restart() {
    let mut cluster = six_scrubbing_every(8);
    cluster.commit_blocks(40).run_until("F is half way", |it| {
        (0.5..0.8).contains(&it.status(F).scrub_progress)
    });
    let reached = cluster.run_for(millis(100)).status(F).scrub_progress;

    let resumed = cluster
        .reboot([F])
        .run_for(seconds(1))
        .status(F)
        .scrub_progress;
    assert!(
        resumed > reached,
        "it had reached {reached}, and is at {resumed}"
    );
}

#[test]
fn the_background_scrub_reaches_the_end_of_the_log_and_its_progress_only_grows_until_then() {
    let mut setup = Setup::of(6);
    // The first pass begins after a sixteenth of this, by when the log must have been written.
    setup.tuning.scrub_period = seconds(8);
    setup.tuning.stride_blocks = 2;
    let mut cluster = Cluster::led_by(A, setup);
    let x = cluster.commit_blocks(20).commit(transfer(1, 2, 100));
    cluster.assert_converges().damage([F], x.position);

    let mut progress = vec![0.0];
    while cluster
        .run_for(millis(50))
        .status(F)
        .counters
        .repaired_blocks
        == 0
    {
        assert!(cluster.world.now() < seconds(8), "it was not found in time");
        progress.push(cluster.status(F).scrub_progress);
    }
    assert!(
        progress.is_sorted() && (0.8..=1.0).contains(progress.last().unwrap()),
        "{progress:?}"
    );
}

#[test]
fn a_read_that_meets_damage_has_the_blocks_around_it_checked() {
    let mut setup = Setup::of(6);
    setup.tuning.stride_blocks = 6;
    let mut cluster = Cluster::led_by(A, setup);
    let [before, x, after] =
        [1, 2, 3].map(|amount| cluster.commit_blocks(2).commit(transfer(1, 2, amount)));
    cluster
        .assert_converges()
        .damage([F], before.position)
        .damage([F], x.position)
        .damage([F], after.position);

    let read = cluster.look_up(F, x.transfer.id);
    assert!(cluster.response(read).is_ok());
    cluster.run_for(millis(100)).assert_verifies(F);
}

#[test]
fn the_background_scrub_counts_as_done_the_tables_that_were_dropped_before_it_came_to_them() {
    let mut setup = Setup::of(6).tiny();
    setup.tuning.scrub_period = seconds(8);
    let mut cluster = Cluster::led_by(A, setup);
    cluster
        .commit_blocks(24)
        .run_until("F is past its 12 segments", |it| {
            it.status(F).scrub_progress > 12.0 / 13.0
        });

    // The log now has 24 segments. Compaction has removed the other tables that the scrub had
    // listed, so the scrub has only the log's last block left to read.
    cluster.commit_blocks(24).run_for(millis(20));
    let most = (0..2000)
        .map(|_| cluster.run_for(millis(1)).status(F).scrub_progress)
        .take_while(|&it| it > 0.0)
        .fold(0.0, f64::max);
    assert!((12.9..13.0).contains(&(most * 25.0)), "{most}");
}

#[test]
fn both_kinds_of_scrub_mend_notes_even_if_neither_copy_is_intact() {
    use mendlog_store::{FileName, NoteKind};
    let copies = [0, 1].map(|copy| FileName::Note(NoteKind::Lineage, copy));
    for is_requested in [false, true] {
        let mut cluster = six_scrubbing_every(4);
        cluster
            .run_for(seconds(3))
            .reboot([E])
            .assert_converges()
            .run_for(seconds(3));
        cluster.damage_block([E, F], (copies[0], 0), Corruption::FlipBit);
        cluster.damage_block([E, F], (copies[1], 0), Corruption::Unreadable);

        for replica in [E, F] {
            if is_requested {
                assert_eq!(cluster.scrub(replica).repaired, 2);
            } else {
                cluster.run_for(seconds(4));
            }
            let medium = cluster.disk_image(replica).medium;
            assert!(copies.iter().all(|&it| medium.is_whole(it)));
        }
    }
}

#[test]
fn verify_finds_a_note_with_no_intact_copy_and_does_not_take_a_torn_one_for_damage() {
    use mendlog_store::{FileName, NoteKind};
    let copies = [0, 1].map(|copy| FileName::Note(NoteKind::Lineage, copy));
    let mut cluster = six();
    cluster.run_for(seconds(3)).stop([F]);
    cluster.damage_block([F], (copies[0], 0), Corruption::Zero);
    let found = cluster.verify(F);
    assert!(found.damage.is_empty() && found.torn_notes == [copies[0]]);

    cluster.damage_block([F], (copies[1], 0), Corruption::Zero);
    let found = cluster.verify(F).damage;
    assert_eq!(Vec::from_iter(found.iter().map(|it| it.file)), copies);
}

#[test]
fn a_scrub_mends_every_note_that_went_bad_while_its_replica_was_stopped() {
    use mendlog_store::{FileName, NoteKind};
    for corruption in [Corruption::Zero, Corruption::Unreadable] {
        let mut cluster = six();
        cluster.commit_blocks(3).run_for(seconds(3)).stop([F]);
        let medium = cluster.disk_image(F).medium;
        let files = NoteKind::ALL.map(|kind| [0, 1].map(|copy| FileName::Note(kind, copy)));
        for &file in files.iter().flatten().filter(|&&it| medium.length(it) > 0) {
            cluster.damage_block([F], (file, 0), corruption);
        }
        assert!(cluster.verify(F).damage.len() > 2);
        cluster.start([F]).run_for(seconds(15)).scrub(F);
        let found = cluster.stop([F]).verify(F);
        assert!(found.damage.is_empty(), "{:?}", found.damage);
        assert_eq!(found.torn_notes, []);
    }
}
