//! Deleting archived history from the replicas' own disks, and all that must still work afterwards.
//!
//! The simulator checks each removal against the superblock and the buckets, so these tests do not
//! repeat that.

use std::time::Duration;

use mendlog_base::{Level, Position, ReplicaId, varint};
use mendlog_ledger::{BankId, Caller, ClientId, Operation, Request, RequestId};
use mendlog_replica::{Call, Event, Lane, PruneReason, Rejection};
use mendlog_sim::{
    BlockLocation, Cluster, Corruption, Messages, Paid, Setup, is_superblock, millis, replicas,
    scrub_despite_bucket_faults, seconds, transfer,
};
use mendlog_state::SegmentIndex;
use mendlog_store::{BLOCK_SIZE, FileName, NoteKind, TableKind, TableName};

use crate::checkpoints::replace_in_checkpoint;
use crate::fixtures::*;
use crate::rules::divergence::forget;

/// The number of log blocks in an epoch, with the sizes of `Setup::tiny`.
pub const EPOCH_BLOCKS: usize = 16;
const FIRST_LOG_FILE: FileName = FileName::LogFile(0);

/// The configuration of `count` replicas with two buckets and epochs of a few payments. They keep
/// archived history on their disks for `keep`.
pub fn archived(count: u8, keep: Duration) -> Setup {
    Setup {
        buckets: 2,
        keep,
        ..Setup::of(count).tiny()
    }
}

/// Commits enough payments for the given number of epochs to end, slowly enough for the archive to
/// keep up.
#[track_caller]
pub fn pass_epochs(cluster: &mut Cluster, epochs: usize) -> &mut Cluster {
    for _ in 0..epochs * 4 {
        cluster.commit_blocks(EPOCH_BLOCKS / 4).run_for(millis(500));
    }
    cluster
}

/// Makes payments until these replicas have pruned the entry at the given position.
#[track_caller]
pub fn prune(
    cluster: &mut Cluster,
    whom: impl IntoIterator<Item = u8> + Clone,
    position: Position,
) -> &mut Cluster {
    for _ in 0..20 {
        if whom
            .clone()
            .into_iter()
            .all(|replica| cluster.status(replica).pruned >= position)
        {
            return cluster.run_for(millis(500));
        }
        pass_epochs(cluster, 1);
    }
    panic!(
        "position {position} was never pruned\n{}",
        cluster.describe()
    );
}

/// Starts six replicas, and returns them with a payment that they have all pruned from their disks.
fn six_pruned() -> (Cluster, Paid) {
    let mut cluster = Cluster::led_by(A, archived(6, Duration::ZERO));
    let paid = cluster.commit(transfer(1, 2, 100));
    prune(&mut cluster, ALL, paid.position + 2 * EPOCH_BLOCKS as u64);
    (cluster, paid)
}

/// Makes every call from these replicas to the archive hang from now on, and lets the other
/// replicas' calls through. An empty list therefore ends the outage.
pub fn cut_off_from_archive(
    cluster: &mut Cluster,
    whom: impl IntoIterator<Item = u8>,
) -> &mut Cluster {
    let whom = replicas(whom);
    cluster
        .world
        .buckets
        .iter()
        .for_each(|bucket| bucket.service().hangs_for = whom);
    cluster
}

fn has_first_file(cluster: &Cluster, replica: u8) -> bool {
    cluster.files(replica).contains(&FIRST_LOG_FILE)
}

fn has_pruned_for(cluster: &Cluster, replica: u8, wanted: PruneReason) -> bool {
    let mut events = cluster.replica_events(replica);
    events.any(|event| matches!(event, Event::Pruned { reason, .. } if *reason == wanted))
}

#[track_caller]
fn assert_nothing_was_taken_for_damage(cluster: &Cluster) {
    assert!(!cluster.has_event(|event| matches!(event, Event::Damaged(_) | Event::Lost(_))));
}

#[test]
fn a_rebuilt_replica_prunes_again_without_downloading_the_history_that_it_never_had() {
    const EPOCHS: usize = 60;
    let mut cluster = Cluster::led_by(A, archived(3, Duration::ZERO));
    let end = pass_epochs(&mut cluster, EPOCHS).status(A).commit;
    let downloaded = |cluster: &Cluster| cluster.bucket(1).service().bytes_read[usize::from(C)];
    let before = downloaded(&cluster);

    cluster.crash([C]).wipe([C]).start([C]).assert_converges();
    prune(&mut cluster, [C], end);
    let blocks = (downloaded(&cluster) - before) as usize / BLOCK_SIZE;
    assert!(blocks < EPOCHS * EPOCH_BLOCKS / 2, "{blocks} blocks");
    let is_epoch_table =
        |file: &FileName| matches!(file, FileName::Table(name) if name.kind == TableKind::Epoch);
    assert!(cluster.files(C).into_iter().filter(is_epoch_table).count() < 5);
}

#[test]
fn pruned_history_is_neither_damage_nor_a_gap_and_its_files_do_not_pile_up() {
    let (mut cluster, paid) = six_pruned();
    let history_files = |cluster: &Cluster| {
        let is_history = |file: &FileName| match file {
            FileName::Table(name) => !matches!(
                name.kind,
                TableKind::Run | TableKind::Keys | TableKind::AccountTable
            ),
            _ => true,
        };
        cluster.files(B).into_iter().filter(is_history).count()
    };
    let before = history_files(&cluster);
    pass_epochs(&mut cluster, 8);
    assert!(
        history_files(&cluster) < before * 2,
        "{:?}",
        cluster.files(B)
    );

    cluster.reboot(ALL).assert_holds(paid).assert_repairs();
    assert!(
        ALL.into_iter()
            .all(|replica| !has_first_file(&cluster, replica))
    );
    assert_nothing_was_taken_for_damage(&cluster);

    let last = cluster.commit(transfer(1, 2, 1)).position;
    let verified = cluster.assert_converges().stop(ALL).verify(B);
    assert!(verified.pruned_blocks > 0 && verified.missing_blocks == 0);
    assert!(cluster.inspect(B, paid.position).is_none() && cluster.inspect(B, last).is_some());
}

#[test]
fn nothing_is_pruned_without_an_archive_however_short_of_room_a_replica_is() {
    let mut cluster = Cluster::with(Setup {
        buckets: 0,
        ..archived(3, Duration::ZERO)
    });
    pass_epochs(&mut cluster, 6)
        .leave_room([A, B, C], 0)
        .run_for(seconds(5));
    assert!(
        [A, B, C]
            .into_iter()
            .all(|replica| has_first_file(&cluster, replica))
    );
    assert!(!cluster.has_event(|event| matches!(event, Event::Pruned { .. })));
}

#[test]
fn history_stays_for_as_long_as_keep_says() {
    let mut cluster = Cluster::with(archived(3, seconds(60)));
    pass_epochs(&mut cluster, 8);
    assert!(cluster.status(A).archive.unwrap().archived_epochs > 0);
    assert_eq!(cluster.run_for(seconds(30)).status(A).pruned, Position(0));

    cluster.run_for(seconds(30));
    assert!(has_pruned_for(&cluster, A, PruneReason::Age) && !has_first_file(&cluster, A));
}

#[test]
fn a_replica_that_cannot_itself_read_the_archive_prunes_nothing() {
    let mut cluster = Cluster::led_by(A, archived(3, seconds(60)));
    pass_epochs(&mut cluster, 8);
    // C cannot reach one of the two buckets, which is enough to stop it from pruning.
    cluster.world.buckets[1].service().hangs_for = replicas([C]);
    cluster.run_for(seconds(90));
    assert!(!has_first_file(&cluster, B) && has_first_file(&cluster, C));
    assert_eq!(cluster.status(C).pruned, Position(0));

    cut_off_from_archive(&mut cluster, []).run_until("C prunes", |it| !has_first_file(it, C));
}

#[test]
fn nothing_is_pruned_until_the_log_calls_it_archived() {
    // Only the backups keep the archive in their settings. They upload and verify everything, but the
    // primary never logs an `Archived` entry.
    let mut cluster = Cluster::led_by(A, archived(6, Duration::ZERO));
    cluster.assert_archived().world.omits_archive = true;
    cluster
        .reboot([A])
        .run_until_caught_up(A)
        .world
        .omits_archive = false;
    let primary = cluster.primary();
    if primary != A {
        cluster
            .nominate(A)
            .reboot([primary])
            .run_until_leading(A)
            .heal();
    }

    pass_epochs(&mut cluster, 8);
    let status = cluster.status(B).archive.unwrap();
    assert!(status.archived_epochs == 0 && status.buckets.iter().all(|it| it.verified_epochs > 2));

    let reserve = cluster.world.setup.tuning.reserve_bytes;
    cluster.leave_room([C], reserve).run_for(seconds(3));
    assert!(!cluster.has_event(|event| matches!(event, Event::Pruned { .. })));
}

#[test]
fn no_file_is_removed_until_the_superblock_has_the_new_floor() {
    let mut cluster = Cluster::led_by(A, archived(3, seconds(60)));
    pass_epochs(&mut cluster, 8)
        .stall([C], Lane::Superblock)
        .run_for(seconds(70));
    assert!(cluster.status(C).pruned > Position(0) && has_first_file(&cluster, C));

    assert!(!has_first_file(
        cluster.unstall([C], Lane::Superblock).run_for(seconds(1)),
        C
    ));
}

#[test]
fn the_power_may_fail_at_any_point_of_pruning() {
    for calls in (0..).step_by(3) {
        let mut cluster = Cluster::with(Setup {
            seed: calls.into(),
            ..archived(1, seconds(30))
        });
        let paid = cluster.commit(transfer(1, 2, 100));
        pass_epochs(&mut cluster, 5)
            .run_until_event(A, "prunes", |it| matches!(it, Event::Pruned { .. }));
        cluster.crash_after([A], calls).run_for(millis(100));
        if cluster.world.machine(ReplicaId(A)).is_up() {
            return assert!(calls > 12 && !has_first_file(&cluster, A));
        }
        cluster
            .assert_verifies(A)
            .start([A])
            .assert_holds(paid)
            .assert_repairs();
        assert_nothing_was_taken_for_damage(&cluster);
    }
}

#[test]
fn a_replica_that_is_short_of_room_prunes_early_but_no_more_than_it_must() {
    let mut setup = archived(3, Duration::MAX);
    setup.tuning.outage_room = Duration::ZERO;
    let mut cluster = Cluster::led_by(A, setup);
    let reserve = cluster.world.setup.tuning.reserve_bytes;
    pass_epochs(&mut cluster, 12)
        .leave_room([C], reserve + 4096)
        .run_for(seconds(5));

    let status = cluster.status(C);
    assert!((1..=4).contains(&status.pruned_epochs) && status.archive.unwrap().archived_epochs > 6);
    assert!(has_pruned_for(&cluster, C, PruneReason::Room) && has_first_file(&cluster, B));
    pass_epochs(&mut cluster, 8).assert_converges();
    assert!(!cluster.has_event(|event| matches!(event, Event::DiskFull)));
}

#[test]
fn disks_that_filled_while_the_archive_was_down_make_room_when_it_returns() {
    let mut cluster = Cluster::led_by(A, archived(3, Duration::MAX));
    let reserve = cluster.world.setup.tuning.reserve_bytes;
    let paid = cluster.commit(transfer(1, 2, 100));
    pass_epochs(cut_off_from_archive(&mut cluster, [A, B, C]), 6);
    cluster
        .leave_room([A, B, C], reserve - 4096)
        .run_for(seconds(2));
    let request = cluster.request(transfer(1, 2, 1));
    assert_eq!(
        cluster.ask(A, Call::Write(request)),
        Err(Rejection::DisksFull)
    );

    cut_off_from_archive(&mut cluster, [])
        .run_for(seconds(30))
        .assert_serves()
        .assert_holds(paid);
}

/// Starts three replicas with a reserve so small that pruning frees more than all of it. They end
/// several epochs while the archive is down.
fn small_reserve_and_no_archive() -> (Cluster, u64) {
    let mut setup = archived(3, Duration::MAX);
    let reserve = 256 << 10;
    setup.tuning.reserve_bytes = reserve;
    let mut cluster = Cluster::led_by(A, setup);
    pass_epochs(cut_off_from_archive(&mut cluster, [A, B, C]), 8);
    (cluster, reserve)
}

#[test]
fn disks_that_went_below_half_the_reserve_make_room_when_the_archive_returns() {
    let (mut cluster, reserve) = small_reserve_and_no_archive();
    cluster.forbid_last_resorts();
    cluster
        .leave_room([A, B, C], reserve / 4)
        .run_for(seconds(2));

    cut_off_from_archive(&mut cluster, []).run_for(seconds(30));
    assert!(cluster.status(A).pruned > Position(0), "nothing was pruned");
    cluster.assert_serves().assert_converges();
}

#[test]
fn a_full_backup_that_the_others_left_behind_makes_room_when_the_archive_returns() {
    let (mut cluster, reserve) = small_reserve_and_no_archive();
    cluster.forbid_last_resorts();
    cluster.leave_room([C], reserve / 4).run_for(seconds(2));
    cluster.commit_blocks(2);

    cut_off_from_archive(&mut cluster, []).run_for(seconds(30));
    assert!(cluster.status(C).pruned > Position(0), "nothing was pruned");
    cluster.assert_converges();
}

#[test]
fn an_empty_replica_catches_up_from_its_peers_floor_without_the_archive() {
    let (mut cluster, paid) = six_pruned();
    cut_off_from_archive(&mut cluster, ALL)
        .wipe([F])
        .start([F])
        .assert_converges();
    assert!(has_pruned_for(&cluster, F, PruneReason::Peers));

    cluster.crash([A, B]).assert_serves();
    cut_off_from_archive(&mut cluster, [])
        .start([A, B])
        .assert_holds(paid)
        .assert_repairs();
    assert_nothing_was_taken_for_damage(&cluster);
}

#[test]
fn history_that_only_the_primary_still_has_is_not_requested_from_each_backup_first() {
    let mut cluster = Cluster::led_by(A, archived(6, Duration::ZERO));
    cut_off_from_archive(&mut cluster, [A]).crash([F]).wipe([F]);
    let paid = pass_epochs(&mut cluster, 12).commit(transfer(1, 2, 100));
    prune(&mut cluster, B..=E, paid.position);

    let requests = Messages::of("request-blocks").from([F]);
    cluster.tap(requests.clone()).start([F]).assert_converges();
    assert!(has_first_file(&cluster, F));
    let to_primary = cluster.held(&requests.clone().to([A]));
    let to_backups = cluster.held(&requests.to(B..=E));
    assert!(to_backups < to_primary, "{to_backups} against {to_primary}");
}

#[test]
fn a_replica_that_lacks_history_which_its_peers_have_pruned_leaves_the_view_change_to_them() {
    let mut setup = archived(6, Duration::ZERO);
    // Make the replication window longer than the whole log. A replica that lags by more than the
    // window may not be a candidate, and that rule must not be what stops B in this test.
    setup.tuning.window_blocks = 4096;
    let mut cluster = Cluster::led_by(A, setup);
    let paid = cluster.commit(transfer(1, 2, 100));
    prune(&mut cluster, ALL, paid.position);

    // As a candidate, B would have to fetch the start of the log from the archive.
    cluster.crash([A, B]).wipe([B]).nominate(B).start([B]);
    assert_eq!(cluster.run_for(seconds(3)).leader(), None);
    assert_eq!(cluster.status(B).counters.blocks_from_archive, 0);
    cluster.heal().assert_serves().assert_converges();
}

#[test]
fn a_replica_that_was_away_while_its_peers_pruned_past_it_removes_nothing_on_their_word() {
    let mut cluster = Cluster::led_by(A, archived(6, Duration::ZERO));
    let paid = cluster.commit(transfer(1, 2, 100));
    let left_at = cluster.commit_blocks(8).assert_converges().status(F).commit;
    prune(
        cluster.crash([F]),
        [A, B, C, D, E],
        left_at + 2 * EPOCH_BLOCKS as u64,
    );

    cut_off_from_archive(&mut cluster, ALL)
        .run_for(seconds(15))
        .start([F])
        .assert_converges();
    assert!(cluster.status(F).pruned > left_at && has_first_file(&cluster, F));
    assert_nothing_was_taken_for_damage(&cluster);

    cut_off_from_archive(&mut cluster, [])
        .run_until("F removes its old files", |it| !has_first_file(it, F));
    cluster.assert_holds(paid).assert_repairs();
}

/// A cluster that has pruned the history in which F stopped.
fn pruned_past_f() -> (Cluster, Paid) {
    let mut cluster = Cluster::led_by(A, archived(6, Duration::ZERO));
    let paid = cluster.commit(transfer(1, 2, 100));
    let left_at = cluster.commit_blocks(8).assert_converges().status(F).commit;
    let position = left_at + 2 * EPOCH_BLOCKS as u64;
    prune(cluster.crash([F]), [A, B, C, D, E], position);
    (cluster, paid)
}

#[test]
fn four_serve_without_the_archive_although_one_was_away_while_the_others_pruned() {
    let (mut cluster, _) = pruned_past_f();

    cut_off_from_archive(&mut cluster, ALL)
        .crash([A, B])
        .start([F])
        .assert_served_by([C, D, E, F]);
}

#[test]
fn four_serve_although_one_was_away_and_only_one_remembers_it_whatever_the_outage() {
    for outage in [None, Some(mendlog_archive::OutageCause::Refused)] {
        let (mut cluster, _) = pruned_past_f();
        cut_off_from_archive(&mut cluster, ALL)
            .bucket(0)
            .service()
            .outage = outage;

        forget(cluster.crash([C, D]), [C, D], &[NoteKind::Hashes]);
        cluster.start([C, D]).run_for(seconds(10)).crash([A, B]);
        cluster.start([F]).assert_served_by([C, D, E, F]);
    }
}

#[test]
fn a_replica_that_nobody_remembers_says_that_it_needs_the_archive_and_then_rejoins() {
    let (mut cluster, paid) = pruned_past_f();

    cut_off_from_archive(&mut cluster, ALL).crash(ALL);
    forget(&mut cluster, ALL, &[NoteKind::Hashes])
        .start(ALL)
        .assert_stay_suspect([F], seconds(15));
    assert!(cluster.status(F).trouble.contains("bring the archive back"));
    cut_off_from_archive(&mut cluster, [F]).assert_converges();
    cut_off_from_archive(&mut cluster, []).assert_holds(paid);
}

/// Requires four replicas to serve with the archive down, although one of them was away while the
/// rest pruned. If `loses_notes`, they have since lost the hashes that they kept for it.
fn assert_four_serve_after_pruning(loses_notes: bool) {
    let mut cluster = Cluster::led_by(A, archived(6, Duration::ZERO));
    let paid = cluster.commit(transfer(1, 2, 100));
    let left_at = cluster.commit_blocks(8).assert_converges().status(F).commit;
    let position = left_at + 2 * EPOCH_BLOCKS as u64;
    prune(cluster.crash([F]), A..=E, position).stop(A..=E);
    if loses_notes {
        cluster.tamper(A..=E, |drive| {
            for copy in 0..2 {
                drive.medium.lose_file(mendlog_store::FileName::Note(
                    mendlog_store::NoteKind::Hashes,
                    copy,
                ));
            }
        });
    }
    cluster.start(A..=E);
    cluster.assert_converges();

    cut_off_from_archive(&mut cluster, ALL).crash([A, B]);
    cluster.start([F]).run_for(seconds(30));
    let has_served = cluster.leader().is_some_and(|primary| {
        let token = cluster.submit(primary, transfer(1, 2, 5));
        cluster.response(token).is_ok()
    });
    let trouble = cluster.status(F).trouble;
    assert!(
        has_served || trouble.contains("bring the archive back"),
        "{trouble}"
    );

    cut_off_from_archive(&mut cluster, [])
        .assert_served_by([C, D, E, F])
        .assert_holds(paid);
    assert!(has_served, "payments waited for the archive");
}

#[test]
fn four_serve_without_the_archive_although_one_was_away_during_the_pruning() {
    assert_four_serve_after_pruning(false);
}

#[test]
#[should_panic(expected = "payments waited for the archive")]
fn known_bug_e117_four_serve_without_the_archive_if_the_kept_hashes_are_lost() {
    assert_four_serve_after_pruning(true);
}

#[test]
fn a_replica_that_was_away_rejoins_restarted_peers_without_the_archive() {
    let (mut cluster, _) = pruned_past_f();

    cut_off_from_archive(&mut cluster, ALL).reboot([A, B, C, D, E]);
    let has_rejoined = cluster.start([F]).run_for(seconds(30)).is_caught_up(F);
    assert!(has_rejoined, "the replica that was away has not rejoined");
}

#[test]
fn four_start_cold_without_the_archive_although_two_left_long_before_the_others_pruned() {
    let mut setup = archived(6, Duration::ZERO);
    setup.tuning.fork_point_blocks = 4;
    let mut cluster = Cluster::led_by(A, setup);
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster
        .commit_blocks(3)
        .assert_converges()
        .run_for(millis(200));

    // F is last heard by processes that have ended before anything is pruned, and E by none.
    cut_off_from_archive(&mut cluster, ALL).crash([F]);
    pass_epochs(&mut cluster, 1).assert_converges().crash(ALL);
    for _ in 0..2 {
        pass_epochs(cluster.start([A, B, C, D]).lend_stores_to_the_start(), 1).crash(ALL);
    }
    cut_off_from_archive(&mut cluster, []).start([A, B, C, D]);
    prune(
        &mut cluster,
        [A, B, C, D],
        Position(6 * EPOCH_BLOCKS as u64),
    );

    cut_off_from_archive(&mut cluster, ALL).crash(ALL);
    cluster
        .start([C, D, E, F])
        .lend_stores_to_the_start()
        .assert_served_by([C, D, E, F]);
    cut_off_from_archive(&mut cluster, []).assert_holds(paid);
}

#[test]
fn a_forked_copy_from_below_the_floor_is_found_out_through_the_archive() {
    let start = || Cluster::led_by(A, archived(6, Duration::ZERO));
    let (mut cluster, mut copy) = (start(), start());
    copy.commit(transfer(2, 1, 7));
    copy.assert_converges().run_for(millis(200)).crash(ALL);
    let forked = ALL.map(|replica| copy.disk_image(replica));
    prune(&mut cluster, ALL, Position(2 * EPOCH_BLOCKS as u64));
    // Leave only the archive with the hash.
    forget(cluster.crash(ALL), ALL, &[NoteKind::Hashes]);
    cluster.start(ALL).assert_converges();

    cluster.mount_foreign([E], &forked).start([E]);
    cluster.run_until("the forked replica stops", |it| {
        it.status(E).stopped.is_some()
    });
}

#[test]
fn a_superblock_that_is_put_back_from_before_the_pruning_loses_nothing() {
    // Use a single replica, which has no peer to learn the end of the log from, and so must work it
    // out from its own disk.
    for epochs_since in [0, 6] {
        let mut cluster = Cluster::with(archived(1, seconds(40)));
        let first = cluster.commit(transfer(1, 2, 100));
        let old = pass_epochs(&mut cluster, 5).disk_image(A);
        let last = pass_epochs(&mut cluster, epochs_since).commit(transfer(1, 2, 5));
        let pruned = cluster.run_for(seconds(60)).status(A).pruned;
        assert!(pruned > first.position);

        cluster.crash([A]).tamper([A], |drive| {
            drive.medium.roll_back(&old.medium, is_superblock)
        });
        cut_off_from_archive(&mut cluster, [A])
            .start([A])
            .lend_stores_to_the_start()
            .assert_serves();
        assert_eq!(cluster.position_of(last.transfer.id), Some(last.position));
        // The replica may now report less as pruned, because the power cut may have brought back
        // the most recently deleted files.
        assert!((first.position..=pruned).contains(&cluster.status(A).pruned));
        cut_off_from_archive(&mut cluster, [])
            .assert_holds(first)
            .assert_repairs();
    }
}

/// Deletes the table and the segment indexes of the second epoch from a stopped replica's disk.
fn lose_tables_of_second_epoch(cluster: &mut Cluster, replica: u8) -> &mut Cluster {
    let segments = cluster.world.setup.geometry.epoch_segments();
    let is_of_epoch = |file: &FileName| {
        matches!(file, FileName::Table(name) if name.first / segments == 1
            && matches!(name.kind, TableKind::Epoch | TableKind::SegmentIndex))
    };
    for file in cluster.files(replica).into_iter().filter(is_of_epoch) {
        cluster.tamper([replica], |drive| drive.medium.lose_file(file));
    }
    cluster
}

#[test]
fn a_replica_that_takes_missing_files_for_pruned_history_says_so() {
    let mut cluster = Cluster::with(archived(3, seconds(60)));
    let paid = cluster.commit(transfer(1, 2, 100));
    pass_epochs(&mut cluster, 5).crash([C]).run_for(seconds(60));

    lose_tables_of_second_epoch(&mut cluster, C)
        .start([C])
        .assert_converges();
    assert!(cluster.status(C).pruned > paid.position);
    assert!(has_pruned_for(&cluster, C, PruneReason::Absent));
    cluster.assert_repairs().assert_holds(paid);
}

#[test]
fn missing_files_that_keep_still_covers_are_repaired_and_not_taken_for_pruned_history() {
    let mut cluster = Cluster::with(archived(3, Duration::MAX));
    let paid = cluster.commit(transfer(1, 2, 100));
    pass_epochs(&mut cluster, 5).crash([C]);

    lose_tables_of_second_epoch(&mut cluster, C)
        .start([C])
        .assert_repairs();
    assert!(cluster.status(C).pruned == Position(0) && has_first_file(&cluster, C));
    cut_off_from_archive(&mut cluster, [A, B, C]).assert_holds(paid);
}

#[test]
fn a_superblock_that_is_put_back_from_before_pruning_for_room_loses_nothing() {
    for count in [1, 3] {
        let mut cluster = Cluster::led_by(A, archived(count, Duration::MAX));
        let reserve = cluster.world.setup.tuning.reserve_bytes;
        let paid = cluster.commit(transfer(1, 2, 100));
        let old = pass_epochs(&mut cluster, 12).disk_image(A);
        cluster.leave_room([A], reserve + 4096).run_for(seconds(5));
        assert!(!has_first_file(&cluster, A));

        cluster.stop([A]).tamper([A], |drive| {
            drive.medium.roll_back(&old.medium, is_superblock)
        });
        cluster.start([A]).assert_serves().assert_repairs();
        pass_epochs(&mut cluster, 2).assert_holds(paid);
        assert!(!cluster.has_event(|event| matches!(event, Event::Lost(_) | Event::DiskFull)));
    }
}

#[test]
fn a_cluster_that_has_pruned_is_recovered_from_the_loss_of_every_superblock() {
    let (mut cluster, paid) = six_pruned();
    let report = cluster.crash(ALL).lose_superblocks(ALL).recover(ALL);
    assert!(report.report().losses.is_empty() && report.report().cautions.is_empty());

    cut_off_from_archive(&mut cluster, ALL)
        .start(ALL)
        .lend_stores_to_the_start()
        .assert_serves()
        .assert_converges();
    cut_off_from_archive(&mut cluster, [])
        .assert_holds(paid)
        .assert_repairs();
    // The recovered cluster goes on archiving, although it cannot upload the history that was
    // pruned.
    let now = cluster.status(A).commit;
    prune(&mut cluster, ALL, now).assert_holds(paid);
}

#[test]
fn a_table_that_is_lost_everywhere_is_made_again_from_a_base_checkpoint() {
    let (mut cluster, paid) = six_pruned();
    // Choose a segment index that is older than both checkpoints, and whose epoch has not ended, so
    // that it is in no bucket either.
    let newest_index = |cluster: &Cluster| {
        let names = cluster.files(A).into_iter().filter_map(|file| match file {
            FileName::Table(name) if name.kind == TableKind::SegmentIndex => Some(name),
            _ => None,
        });
        names.max().unwrap()
    };
    while newest_index(&cluster).first % 8 != 5 {
        cluster.commit_blocks(1).run_for(millis(200));
    }
    let newest = newest_index(&cluster);
    let lost = FileName::Table(TableName {
        first: newest.first - 4,
        end: newest.end - 4,
        ..newest
    });
    cluster
        .crash(ALL)
        .damage_block(ALL, (lost, 0), Corruption::Zero)
        .start(ALL);

    cluster.assert_repairs().assert_holds(paid);
    assert!(
        cluster
            .has_event(|event| matches!(event, Event::Recomputing(from) if *from > paid.position))
    );
    assert!(!cluster.has_event(|event| matches!(event, Event::Recomputing(Position(0)))));
}

#[test]
fn an_index_run_of_a_pruned_epoch_that_is_lost_in_the_archive_too_is_made_again_from_the_archived_log()
 {
    let (mut cluster, paid) = six_pruned();
    let run = FileName::Table(TableName {
        kind: TableKind::Run,
        first: 8,
        end: 16,
    });
    for bucket in &cluster.world.buckets {
        assert!(!bucket.remove(&format!("{run}/")).is_empty());
    }
    cluster
        .crash(ALL)
        .damage_block(ALL, (run, 0), Corruption::Zero)
        .start(ALL);

    cluster.assert_repairs().assert_serves().assert_holds(paid);
    assert!(cluster.has_event(|event| matches!(event, Event::Recomputing(_))));
    let now = cluster.status(A).commit;
    prune(&mut cluster, ALL, now);
    assert!(
        ALL.into_iter()
            .all(|replica| !has_first_file(&cluster, replica))
    );
}

#[test]
fn a_replay_of_pruned_history_does_not_search_for_each_part_of_the_archive_separately() {
    let mut setup = archived(6, Duration::ZERO);
    setup.geometry.log_file_blocks = 1;
    let mut cluster = Cluster::led_by(A, setup);
    let paid = pass_epochs(&mut cluster, 14).commit(transfer(1, 2, 100));
    prune(&mut cluster, ALL, paid.position);
    let run = FileName::Table(TableName {
        kind: TableKind::Run,
        first: 8,
        end: 16,
    });
    for bucket in &cluster.world.buckets {
        assert!(!bucket.remove(&format!("{run}/")).is_empty());
    }
    cluster
        .damage_block(ALL, (run, 0), Corruption::Zero)
        .call(B, Call::Scrub);
    cluster.run_until_event(B, "recomputes", |event| {
        matches!(event, Event::Recomputing(_))
    });

    // More than 200 blocks must come back from the archive, each from a part of its own. Every
    // search for a block asks each peer once.
    let requests = Messages::of("request-blocks").from([B]).to([A]);
    cluster
        .tap(requests.clone())
        .run_until("it has replayed the log", |it| {
            it.status(B).applied >= paid.position
        });
    let searches = cluster.held(&requests);
    assert!(searches < 40, "{searches} searches");
    cluster.assert_repairs().assert_serves().assert_holds(paid);
}

#[test]
fn a_table_that_only_an_unreachable_archive_has_is_waited_for_while_payments_go_on() {
    let (mut cluster, paid) = six_pruned();
    let run = FileName::Table(TableName {
        kind: TableKind::Run,
        first: 8,
        end: 16,
    });
    cut_off_from_archive(&mut cluster, ALL).damage_block(ALL, (run, 0), Corruption::Zero);
    let scrubs = ALL.map(|replica| cluster.call(replica, Call::Scrub));
    cluster.run_for(seconds(20)).assert_serves();
    assert!(cluster.status(A).damaged_blocks > 0 && cluster.status(A).pruned > paid.position);

    cut_off_from_archive(&mut cluster, []);
    assert!(
        scrubs
            .into_iter()
            .all(|token| cluster.response(token).is_ok())
    );
    cluster.assert_repairs().assert_holds(paid);
    assert!(!cluster.has_event(|event| matches!(event, Event::Recomputing(_))));
}

/// A pruned cluster, and a block of an archived segment index that every disk still has.
fn six_pruned_with_an_archived_index() -> (Cluster, Paid, BlockLocation) {
    let (mut cluster, paid) = six_pruned();
    // Stop pruning, so that the segment indexes of an archived epoch stay on the disks.
    cluster.world.setup.keep = Duration::MAX;
    cluster.crash(ALL).start(ALL).assert_serves();
    pass_epochs(&mut cluster, 4).assert_archived();
    let is_index = |file: &FileName| matches!(file, FileName::Table(name) if name.kind == TableKind::SegmentIndex);
    let indexes = cluster.files(A).into_iter().filter(is_index);
    let block = (indexes.min().unwrap(), 0);
    (cluster, paid, block)
}

#[test]
#[should_panic(expected = "never finished its scrub")]
fn a_random_run_fails_if_a_scrub_waits_for_the_archive_while_a_peer_has_the_block() {
    let (mut cluster, _, block) = six_pruned_with_an_archived_index();
    cut_off_from_archive(&mut cluster, ALL);
    // The partition stands for a bug that keeps A from fetching F's copy.
    cluster
        .partition([F])
        .damage_block([A, B, C, D, E], block, Corruption::Zero);
    scrub_despite_bucket_faults(&mut cluster, A);
}

#[test]
fn a_random_run_heals_the_buckets_for_a_scrub_only_if_the_scrub_needs_them() {
    let (mut cluster, paid, block) = six_pruned_with_an_archived_index();
    let is_cut_off = |cluster: &Cluster| !cluster.bucket(0).service().hangs_for.is_empty();
    cut_off_from_archive(&mut cluster, ALL);

    cluster.damage_block([A, B, C, D, E], block, Corruption::Zero);
    scrub_despite_bucket_faults(&mut cluster, A);
    assert!(is_cut_off(&cluster), "a peer had the block");

    cluster
        .crash(ALL)
        .damage_block(ALL, block, Corruption::Zero)
        .start(ALL)
        .lend_stores_to_the_start()
        .assert_serves();
    scrub_despite_bucket_faults(&mut cluster, A);
    assert!(!is_cut_off(&cluster), "only the archive had the block");
    cluster.assert_repairs().assert_holds(paid);
    assert!(!cluster.has_event(|event| matches!(event, Event::Recomputing(_))));
}

/// A cluster in which a scrub of C has skipped a damaged block, and C's archive lane is stalled.
fn with_a_skipped_block() -> Cluster {
    let mut cluster = Cluster::led_by(A, archived(3, Duration::ZERO));
    cut_off_from_archive(&mut cluster, [C]);
    let first = cluster.commit(transfer(1, 2, 100));
    let later = cluster.commit_blocks(4).commit(transfer(1, 2, 200));
    prune(&mut cluster, [A, B], later.position).assert_converges();
    // Until C knows that, each repair waits for the buckets, and the scrub outlasts C's delay before
    // recomputing.
    cluster.run_until("C knows that the buckets do not answer", |it| {
        it.archive_status(C).buckets[0].health.label() == "unreachable"
    });

    // Only the archive can repair these. The second entry's hash is in a missing segment index.
    cluster
        .damage([C], first.position)
        .damage([C], later.position);
    for segment in 1..cluster.world.setup.geometry.epoch_segments() {
        let index = FileName::Table(SegmentIndex::table_name(segment));
        cluster.tamper([C], |drive| drive.medium.lose_file(index));
    }
    let report = cluster.stall([C], Lane::Archive).scrub(C);
    assert!(report.damaged > report.repaired);
    cluster
}

#[test]
fn blocks_that_a_scrub_skipped_are_checked_after_a_restart() {
    let mut cluster = with_a_skipped_block();
    cluster.run_for(millis(400)).stop([C]);

    // Neither the background pass nor pruning will come to them during this test.
    cluster.world.setup.keep = seconds(86_400);
    cluster.world.setup.tuning.scrub_period = seconds(86_400);
    cut_off_from_archive(&mut cluster, []).unstall([C], Lane::Archive);
    cluster.start([C]).assert_converges().run_for(seconds(3));
    cluster.assert_verifies(C);
}

#[test]
fn blocks_that_a_scrub_skipped_are_checked_once_the_archive_supplies_their_hashes() {
    let mut cluster = with_a_skipped_block();

    // The archive answers before C would recompute the indexes, which would rewrite them whole.
    cut_off_from_archive(&mut cluster, []).unstall([C], Lane::Archive);
    cluster.run_until("C reports no damage", |it| it.status(C).damaged_blocks == 0);
    assert_eq!(cluster.status(C).pruned, Position(0));
    assert!(!cluster.has_event(|event| matches!(event, Event::Recomputing(_))));
    cluster.assert_verifies(C);
}

#[test]
fn writes_are_refused_cleanly_before_positions_run_out() {
    let mut setup = Setup::of(3);
    setup.tuning.last_position = Position(10);
    let mut cluster = Cluster::led_by(A, setup);
    let request = cluster.request(transfer(1, 2, 100));
    let receipt = cluster.write(&request);
    cluster.commit_blocks(5).assert_refuses_writes();

    let refused = cluster.request(transfer(1, 2, 1));
    assert_eq!(
        cluster.ask(B, Call::Write(refused)),
        Err(Rejection::LogFull)
    );
    assert!(cluster.status(A).trouble.contains("all its positions"));
    assert_eq!(
        (cluster.write(&request), cluster.balance(2)),
        (receipt, 100)
    );
}

/// Every block of the tables that payments need, on one replica's disk.
fn blocks_that_payments_need(cluster: &Cluster, replica: u8) -> Vec<BlockLocation> {
    let is_needed = |file: &FileName| {
        matches!(file, FileName::Table(name)
            if !matches!(name.kind, TableKind::SegmentIndex | TableKind::Epoch))
    };
    let drive = cluster.world.drive(ReplicaId(replica));
    let blocks_of = |file| {
        let locations = (0..).map(move |index| (file, index));
        locations.take_while(|&location| drive.medium.intended(location).is_some())
    };
    let files = drive.medium.list().into_iter().filter(is_needed);
    files.flat_map(blocks_of).collect()
}

// Random runs heal the buckets as soon as a replica says that it needs them. In the next three
// tests the buckets never recover, so a replica that waits for them needlessly fails the test.

#[test]
fn tables_that_one_peer_still_has_are_repaired_without_the_archive() {
    let (mut cluster, _) = six_pruned();
    cut_off_from_archive(&mut cluster, ALL).crash(ALL);
    for replica in [A, B, C, D, E] {
        for location in blocks_that_payments_need(&cluster, replica) {
            cluster.damage_block([replica], location, Corruption::Zero);
        }
    }

    cluster
        .start(ALL)
        .lend_stores_to_the_start()
        .assert_serves()
        .assert_repairs();
    assert!(!cluster.has_event(|event| matches!(event, Event::AwaitingArchive(_))));
}

#[test]
fn a_wait_for_the_archive_ends_when_a_peer_returns_with_the_table() {
    let (mut cluster, _) = six_pruned();
    cut_off_from_archive(&mut cluster, ALL).crash(ALL);
    for replica in [A, B, C, D, E] {
        for location in blocks_that_payments_need(&cluster, replica) {
            cluster.damage_block([replica], location, Corruption::Zero);
        }
    }
    cluster.start([A, B, C, D, E]).run_for(seconds(20));
    assert!(cluster.has_event(|event| matches!(event, Event::AwaitingArchive(_))));

    cluster
        .start([F])
        .lend_stores_to_the_start()
        .assert_serves()
        .assert_repairs();
}

#[test]
fn a_newest_snapshot_that_is_lost_everywhere_is_recomputed_without_the_archive() {
    let (mut cluster, _) = six_pruned();
    cut_off_from_archive(&mut cluster, ALL).crash(ALL);
    let is_snapshot =
        |file: &FileName| matches!(file, FileName::Table(name) if name.kind == TableKind::Snapshot);
    let snapshots = cluster.files(A).into_iter().filter(is_snapshot);
    let newest = snapshots.max().unwrap();

    cluster.damage_block(ALL, (newest, 0), Corruption::Zero);
    cluster
        .start(ALL)
        .lend_stores_to_the_start()
        .assert_serves()
        .assert_repairs();
    assert!(cluster.has_event(|event| matches!(event, Event::Recomputing(_))));
}

#[test]
fn a_backup_that_restarts_with_no_room_at_all_makes_room_when_the_archive_returns() {
    let mut setup = archived(6, Duration::MAX);
    setup.tuning.reserve_bytes = 256 << 10;
    let mut cluster = Cluster::led_by(A, setup);
    pass_epochs(cut_off_from_archive(&mut cluster, ALL), 8);
    cluster.stop([F]).leave_room([F], 0).commit_blocks(20);
    cluster.start([F]).run_for(seconds(2));

    cut_off_from_archive(&mut cluster, []).run_for(seconds(30));
    assert!(cluster.status(F).pruned > Position(0), "nothing was pruned");
    cluster.assert_converges();
}

/// A lone replica whose state has been made to say that a bank wrote in epoch `forged`. That loads.
/// But the bank then writes again, and the reader refuses a snapshot whose epochs are out of order.
fn after_forging_a_banks_epoch(level: Level, forged: u8) -> Cluster {
    const BANK: BankId = BankId(0xab_cdef);
    let request = |number| {
        let id = RequestId {
            caller: Caller::Bank(BANK),
            client: ClientId(2),
            number,
        };
        Request::new(id, &[Operation::Account(mendlog_sim::account(9))]).unwrap()
    };
    let mut cluster = Cluster::formatted(archived(1, Duration::ZERO));
    cluster.install([A], level).start([A]);
    cluster.commit_all((1..=4).map(|id| Operation::Account(mendlog_sim::account(id))));
    let written = cluster.write(&request(1)).first;
    while cluster.status(A).checkpoint < written {
        cluster.commit_blocks(1).run_for(millis(100));
    }
    let mut bank = Vec::new();
    varint::put(&mut bank, BANK.0.into());
    let share = |epoch| [&bank[..], &[epoch, 1]].concat();
    replace_in_checkpoint(cluster.crash([A]), A, &share(0), &share(forged));
    cluster.start([A]).write(&request(2));
    pass_epochs(&mut cluster, 12);
    assert_eq!(cluster.status(A).level, level);
    cluster
}

#[test]
fn no_history_is_pruned_behind_a_checkpoint_that_cannot_be_parsed() {
    for level in [Level::NEWEST, Level::OLDEST_SERVED] {
        let sound = after_forging_a_banks_epoch(level, 0).status(A);
        assert!(sound.pruned > Position(0), "level {level}");

        let status = after_forging_a_banks_epoch(level, 100).status(A);
        assert_eq!(status.pruned, Position(0), "level {level}");
        let warnings = status.warnings.concat();
        assert!(
            warnings.contains("cannot be parsed"),
            "level {level}: {warnings}"
        );
    }
}
