//! Rule 17: a replica whose disk has this cluster's identity but whose committed log has forked
//! from the cluster's. An example is a disk from a staging cluster that began as a copy of the real
//! disks. Only the log's hashes can tell such a disk from the cluster's own.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use mendlog_archive::OutageCause;
use mendlog_base::{Hash, Position, ReplicaId};
use mendlog_ledger::{AccountId, Caller};
use mendlog_replica::{Call, Event, StopReason};
use mendlog_sim::{
    Cluster, Coverage, Image, Mark, Messages, Paid, Rng, Setup, Trace, micros, millis, seconds,
    simulate_fork, transfer,
};
use mendlog_state::Query;
use mendlog_store::{Block, FileName, NoteKind};

use crate::fixtures::*;
use crate::pruning::{archived, prune};

/// Creates a real and a staging cluster with the same identity, and makes their logs differ. Each
/// commits one payment that the other lacks, and `real` or `staging` further blocks. The staging
/// cluster also goes through `views` more view changes. Returns the real cluster, its last payment,
/// and the staging cluster's disks.
fn fork(
    start: fn() -> Cluster,
    real: usize,
    staging: usize,
    views: usize,
) -> (Cluster, Paid, Vec<Image>) {
    let mut cluster = start();
    let mut copy = start();
    for _ in 0..views {
        let primary = copy.primary();
        copy.reboot([primary]).assert_converges();
    }
    copy.commit(transfer(2, 1, 7));
    copy.commit_blocks(staging)
        .assert_converges()
        .run_for(millis(200))
        .crash(ALL);
    let x = cluster.commit_blocks(real).commit(transfer(1, 2, 100));
    cluster.assert_converges().run_for(millis(200));
    assert_eq!(cluster.verify(A).founding, copy.verify(A).founding);
    (
        cluster,
        x,
        ALL.map(|replica| copy.disk_image(replica)).to_vec(),
    )
}

/// Creates a fork in every combination of these conditions: with and without checkpoints; with a
/// staging log that is shorter than the real log, as long, or longer; and in the same view or a
/// later one.
fn every_fork() -> impl Iterator<Item = (Cluster, Paid, Vec<Image>)> {
    let lengths = [(30, 2), (5, 5), (2, 30)];
    let shapes = lengths
        .into_iter()
        .flat_map(|(real, staging)| [0, 2].map(|views| (real, staging, views)));
    shapes.flat_map(|(real, staging, views)| {
        [six, six_tiny].map(|start| fork(start, real, staging, views))
    })
}

/// Whether the replica's disk still has every block of the staging cluster's log.
fn has_log(cluster: &Cluster, replica: u8, staging: &[Image]) -> bool {
    let before = &staging[usize::from(replica)].medium;
    let after = cluster.disk_image(replica).medium;
    let mut files = before.list().into_iter();
    files.all(|file| {
        let mut written = before.written(file).into_iter();
        !matches!(file, FileName::LogFile(_))
            || written.all(|at| before.intended((file, at)) == after.intended((file, at)))
    })
}

/// Asserts that the staging cluster's log is still on the replica's disk, and that the replica
/// never began a state transfer.
#[track_caller]
pub fn assert_not_overwritten(cluster: &Cluster, replica: u8, staging: &[Image]) {
    assert!(
        has_log(cluster, replica, staging),
        "the copy's log was overwritten"
    );
    assert!(
        !cluster
            .replica_events(replica)
            .any(|event| matches!(event, Event::StateTransferStarted(_) | Event::Diverged(_)))
    );
}

#[track_caller]
pub fn assert_stops(cluster: &mut Cluster, replica: u8) {
    cluster.run_until("the forked replica stops", |cluster| {
        cluster.status(replica).stopped.is_some()
    });
    assert!(
        cluster
            .status(replica)
            .trouble
            .contains("have committed other entries")
    );
}

/// Deletes both copies of some notes from the disks of replicas that are down.
pub fn forget<'a>(
    cluster: &'a mut Cluster,
    whom: impl IntoIterator<Item = u8>,
    notes: &[NoteKind],
) -> &'a mut Cluster {
    for replica in whom {
        let medium = &mut cluster.world.drive(ReplicaId(replica)).medium;
        for &kind in notes {
            (0..2).for_each(|copy| medium.lose_file(FileName::Note(kind, copy)));
        }
    }
    cluster
}

fn read() -> Call {
    Call::Read(Caller::Operator, Query::Accounts(vec![AccountId(1)]))
}

#[test]
fn rule_17_a_forked_disk_that_has_lost_its_superblock_brings_in_nothing() {
    for (mut cluster, x, staging) in every_fork() {
        cluster.mount_foreign([E], &staging).lose_superblocks([E]);
        cluster.start([E]).run_for(seconds(2)).reboot(ALL);
        cluster.assert_holds(x).assert_guarantees_hold();
    }
}

/// The intact log blocks on a disk, including those that have been set aside.
fn log_blocks(disk: &Image) -> BTreeSet<Hash> {
    let medium = &disk.medium;
    let mut files = medium.list();
    files.retain(|it| matches!(it, FileName::LogFile(_) | FileName::SetAside { .. }));
    let places = files
        .into_iter()
        .flat_map(|file| medium.written(file).into_iter().map(move |at| (file, at)));
    places
        .filter_map(|(file, at)| Block::verify(medium.read(file, at, 1).ok()?).ok())
        .map(|block| block.hash())
        .collect()
}

#[track_caller]
fn assert_keeps_every_block(cluster: &Cluster, replica: u8, before: &[Image]) {
    let before = log_blocks(&before[usize::from(replica)]);
    let after = log_blocks(&cluster.disk_image(replica));
    assert!(before.len() > 1);
    let lost: Vec<_> = before.difference(&after).collect();
    assert!(lost.is_empty(), "{lost:?} were not set aside");
}

#[test]
fn rule_17_a_disk_that_has_lost_its_superblock_sets_aside_each_block_that_it_replaces() {
    for (nth, (mut cluster, _, staging)) in every_fork().enumerate() {
        cluster.mount_foreign([E], &staging).lose_superblocks([E]);
        cluster.start([E]).run_for(millis(1 << nth)).reboot([E]);
        assert_keeps_every_block(cluster.assert_converges(), E, &staging);

        // The real log may reach the rest of the copy's only much later.
        cluster.run_for(seconds(1)).reboot([E]).commit_blocks(40);
        assert_keeps_every_block(cluster.assert_converges(), E, &staging);
    }
}

#[test]
fn rule_17_an_unknown_log_is_set_aside_and_not_deleted_if_the_cluster_has_pruned_that_far() {
    let (mut cluster, staging) = fork_below_the_floor();
    cluster.mount_foreign([E], &staging).lose_superblocks([E]);
    cluster.start([E]).assert_converges().run_for(seconds(30));
    assert!(!cluster.files(E).contains(&FileName::LogFile(0)));
    assert_keeps_every_block(&cluster, E, &staging);
}

#[test]
fn a_replica_that_has_lost_only_its_own_superblock_sets_nothing_aside() {
    let mut cluster = with_checkpoints();
    cluster.crash([E]).lose_superblocks([E]).start([E]);
    let files = cluster.commit_blocks(8).assert_converges().files(E);
    assert!(
        !files
            .iter()
            .any(|it| matches!(it, FileName::SetAside { .. }))
    );
}

#[test]
fn rule_17_a_replica_whose_committed_log_has_forked_stops() {
    for (mut cluster, x, staging) in every_fork() {
        // E stops once three peers differ, so a peer that is slower to reach never hears from it.
        cluster.delay([E], [B, C, D, F], millis(2));
        cluster.mount_foreign([E], &staging).start([E]);
        assert!(cluster.ask(E, read()).is_err());
        assert_stops(&mut cluster, E);
        assert_not_overwritten(&cluster, E, &staging);
        assert!(
            cluster
                .run_for(millis(200))
                .status(A)
                .diverged_peers
                .contains(ReplicaId(E))
        );

        cluster
            .heal()
            .reboot([E, A])
            .assert_served_by([A, B, C, D, F])
            .stop([E])
            .assert_holds(x);
        cluster
            .wipe([E])
            .start([E])
            .assert_converges()
            .assert_holds(x);
        assert!(cluster.status(B).diverged_peers.is_empty());
    }
}

#[test]
fn rule_17_two_forked_disks_in_a_cold_start_neither_lead_nor_hold_it_up() {
    for (mut cluster, x, staging) in every_fork() {
        cluster
            .crash(ALL)
            .mount_foreign([B, C], &staging)
            .start(ALL)
            .assert_served_by([A, D, E, F]);
        for replica in [B, C] {
            assert_stops(&mut cluster, replica);
            assert_not_overwritten(&cluster, replica, &staging);
        }
        cluster.stop([B, C]).assert_holds(x);
    }
}

#[test]
fn rule_17_a_forked_replica_that_hears_only_its_primary_never_counts() {
    for (real, staging) in [(30, 2), (5, 5), (2, 30)] {
        let (mut cluster, x, staging) = fork(six, real, staging, 0);
        // Drop E's gossip, so that no peer compares hashes with E and learns to ignore it. E must
        // then notice the fork itself, and stay out of the view.
        cluster
            .lose(Messages::of("gossip").from([E]))
            .lose(Messages::of("gossip").to([E]));
        cluster
            .mount_foreign([E], &staging)
            .start([E])
            .assert_stay_suspect([E], seconds(1));

        cluster
            .stop([D, F])
            .assert_refuses_writes()
            .assert_refused(mendlog_sim::replicas([E]), &read());
        assert_not_overwritten(&cluster, E, &staging);
        cluster.stop([E]).start([D, F]).assert_holds(x);
    }
}

#[test]
fn rule_17_a_forked_replica_does_not_skip_over_its_own_log_to_a_checkpoint() {
    let (mut cluster, _, staging) = fork(six_tiny, 60, 2, 0);
    cluster.lose(Messages::of("gossip").from([E]));
    cluster
        .mount_foreign([E], &staging)
        .start([E])
        .assert_stay_suspect([E], seconds(3));
    assert_not_overwritten(&cluster, E, &staging);
}

#[test]
fn rule_17_nobody_skips_to_the_checkpoint_of_a_replica_that_has_run_ahead_of_the_primary() {
    let mut cluster = six_tiny();
    let mut copy = six_tiny();
    copy.commit_blocks(60)
        .assert_converges()
        .run_for(millis(200))
        .crash(ALL);
    let staging = ALL.map(|replica| copy.disk_image(replica));

    // The real log is a prefix of the staging log, so no hash differs until the real log grows.
    cluster
        .mount_foreign([E], &staging)
        .start([E])
        .assert_stay_suspect([E], seconds(2));
    assert!(!cluster.has_event(|event| matches!(event, Event::StateTransferStarted(_))));
    let x = cluster.commit(transfer(1, 2, 100));
    assert_stops(&mut cluster, E);
    cluster.stop([E]).assert_holds(x);
}

#[test]
fn rule_17_a_backup_that_is_behind_takes_neither_batches_nor_a_checkpoint_from_a_forked_replica() {
    for start in [six, six_tiny] {
        let mut cluster = start();
        let mut copy = start();
        copy.commit(transfer(2, 1, 7));
        copy.commit_blocks(30)
            .assert_converges()
            .run_for(millis(200))
            .crash(ALL);
        let x = cluster
            .stop([F])
            .commit_blocks(40)
            .commit(transfer(1, 2, 100));

        // F stopped before the logs forked, so both logs extend F's. Let E, which has the staging
        // log, reach only F, and keep the other replicas from serving the real log to F.
        let real = [A, B, C, D];
        cluster
            .cut([E], real)
            .cut(real, [E])
            .mount_foreign([E], &ALL.map(|replica| copy.disk_image(replica)));
        cluster
            .lose(Messages::of("pulled").from(real))
            .lose(Messages::of("gossip").from(real).to([F]));
        cluster
            .start([E, F])
            .run_for(seconds(3))
            .stop([E])
            .heal()
            .assert_converges()
            .assert_holds(x);
    }
}

#[test]
fn rule_17_acks_of_another_log_of_the_same_length_commit_nothing() {
    let mut cluster = six();
    let mut copy = six();
    copy.tap(Messages::of("prepare-ok").from([C, D]))
        .commit(transfer(2, 1, 7));
    let acks = copy.settle().take_held(Messages::all());

    let y = cluster.pause([C, D, E, F]).submit(A, transfer(1, 2, 100));
    let requests_to_record = Messages::of("record-commit");
    cluster
        .settle()
        .tap(requests_to_record.clone())
        .deliver(acks)
        .assert_unanswered(y, millis(50));
    // The answer also waits for the commit to be recorded, which hides a wrong count of acks.
    assert_eq!(cluster.held(&requests_to_record), 0, "the acks counted");
}

/// Restarts one or two replicas on forked disks, with sizes, timeouts and restarts drawn from the
/// seed.
fn fork_at_random(seed: u64) {
    let mut rng = Rng::new(seed);
    let setup = Setup::draw(seed, 6, &mut rng);
    let mut cluster = Cluster::with(setup.clone());
    let mut copy = Cluster::with(setup);
    for _ in 0..rng.below(3) {
        let primary = copy.primary();
        copy.reboot([primary]).assert_converges();
    }
    copy.commit(transfer(2, 1, 7));
    copy.commit_blocks(rng.below(40))
        .assert_converges()
        .run_for(seconds(1))
        .crash(ALL);
    let staging = ALL.map(|replica| copy.disk_image(replica));
    let x = cluster
        .commit_blocks(rng.below(40))
        .commit(transfer(1, 2, 100));
    cluster.assert_converges().run_for(seconds(1));

    let forked_count = 1 + rng.below(2);
    let restarted_count = rng.below(7);
    let forked = rng.several(forked_count, ALL);
    let restarted = rng.several(restarted_count, ALL);
    cluster
        .crash(restarted)
        .mount_foreign(forked.clone(), &staging);
    for replica in rng.several(ALL.len(), ALL) {
        cluster
            .start([replica])
            .run_for(rng.span(micros(10), millis(300)));
    }
    cluster.assert_served_by(cluster.all_but(forked.clone()));
    for &replica in &forked {
        assert_stops(&mut cluster, replica);
        assert_not_overwritten(&cluster, replica, &staging);
    }
    cluster.stop(forked).assert_holds(x);
}

#[test]
fn rule_17_forked_disks_stop_whatever_the_sizes_and_the_order_of_starts() {
    (0..10).for_each(fork_at_random);
}

#[test]
fn rule_17_a_candidate_that_stopped_before_the_fork_does_not_start_from_the_forked_log() {
    let mut cluster = six();
    let mut copy = six();
    copy.reboot([A])
        .assert_converges()
        .commit(transfer(2, 1, 7));
    copy.commit_blocks(9)
        .assert_converges()
        .run_for(millis(200))
        .crash(ALL);
    let x = cluster.stop([F]).commit(transfer(1, 2, 100));
    cluster.assert_converges().run_for(millis(200)).crash(ALL);

    // E has the staging cluster's log, which outranks the real one by both view and length. Only F
    // can hear E.
    cluster.mount_foreign([E], &ALL.map(|replica| copy.disk_image(replica)));
    cluster
        .cut([E], [A, B, C, D])
        .cut([A, B, C, D], [E])
        .nominate(F);
    cluster
        .start([E])
        .run_for(seconds(3))
        .start(ALL)
        .run_for(seconds(3));
    assert_stops(cluster.heal(), E);
    cluster.stop([E]).assert_converges().assert_holds(x);
}

#[test]
fn rule_17_a_forked_candidate_reads_its_history_before_it_counts_a_promise() {
    let (mut cluster, x, staging) = fork(six_tiny, 2, 30, 2);
    cluster
        .crash(ALL)
        .mount_foreign([E], &staging)
        .lose(Messages::of("gossip"))
        .nominate(E);
    cluster.start(ALL).run_for(seconds(3));
    assert_stops(cluster.heal(), E);
    cluster.stop([E]).assert_converges().assert_holds(x);
}

/// Restarts the primary `count` times, which raises the view and commits nothing.
pub fn change_views(cluster: &mut Cluster, count: usize) -> &mut Cluster {
    for _ in 0..count {
        let primary = cluster.primary();
        cluster.reboot([primary]).assert_converges();
    }
    cluster
}

/// Stops a copy of the cluster once its commit point is on its disks, and returns the disks.
fn disks_of(copy: &mut Cluster) -> [Image; 6] {
    copy.assert_converges().run_for(millis(200)).crash(ALL);
    ALL.map(|replica| copy.disk_image(replica))
}

fn six_archived() -> Cluster {
    Cluster::led_by(A, archived(6, Duration::ZERO))
}

/// A real cluster with one payment of its own, and the disks of a copy with a later view, which has
/// pruned the history in which the real log ends.
fn pruned_fork() -> (Cluster, Paid, [Image; 6]) {
    let mut copy = six_archived();
    change_views(&mut copy, 2).commit(transfer(2, 1, 7));
    let staging = disks_of(prune(&mut copy, ALL, Position(32)));
    let mut cluster = six_archived();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().run_for(millis(200));
    (cluster, x, staging)
}

#[test]
fn rule_17_a_forked_disk_that_has_pruned_stops_beside_running_replicas() {
    let (mut cluster, x, staging) = pruned_fork();

    set_outage(&mut cluster, Some(OutageCause::Refused));
    assert_stops(cluster.mount_foreign([E], &staging).start([E]), E);
    assert_not_overwritten(&cluster, E, &staging);
    cluster.stop([E]).assert_serves().assert_holds(x);
}

#[test]
fn rule_17_a_candidate_does_not_count_voters_whose_commit_points_it_has_pruned() {
    let (mut cluster, x, staging) = pruned_fork();

    set_outage(&mut cluster, Some(OutageCause::Refused)).crash(ALL);
    forget(cluster.mount_foreign([E], &staging), [E], &NoteKind::ALL)
        .start(ALL)
        .run_for(seconds(10));
    let is_leading = |event: &Event| matches!(event, Event::Leading { .. });
    assert!(!cluster.replica_events(E).any(is_leading));
    assert!(
        cluster
            .status(A)
            .trouble
            .contains("replicas {4} cannot check")
    );

    set_outage(&mut cluster, None).run_until("E stops", |it| it.status(E).stopped.is_some());
    cluster.assert_served_by([A, B, C, D, F]);
    assert_eq!(cluster.status(E).stopped, Some(StopReason::PrunedElsewhere));
    assert_not_overwritten(&cluster, E, &staging);
    cluster.stop([E]).assert_holds(x);
}

#[test]
fn rule_17_a_pruned_copy_never_leads_and_accepting_the_real_log_ends_the_wait() {
    let (mut cluster, x, staging) = pruned_fork();

    set_outage(&mut cluster, Some(OutageCause::Refused)).crash(ALL);
    forget(cluster.mount_foreign([E], &staging), [E], &NoteKind::ALL)
        .start(ALL)
        .run_for(seconds(10));
    // A doubt becomes a wait once it is repeated. If the copy stopped before that, the others would serve.
    let is_doubt = |event: &&Event| event.to_string().contains("logs differ, or are in doubt");
    cluster.run_until("a candidate repeats its doubt", |it| {
        let doubts = |replica| it.replica_events(replica).filter(is_doubt).count();
        ALL.into_iter().any(|replica| doubts(replica) >= 2)
    });
    cluster.lose(Messages::of("withdrawn"));
    set_outage(&mut cluster, None).run_until("E stops", |it| it.status(E).stopped.is_some());
    cluster.run_for(seconds(3)).accept_log();

    cluster.assert_served_by([A, B, C, D, F]);
    let is_leading = |event: &Event| matches!(event, Event::Leading { .. });
    assert!(!cluster.replica_events(E).any(is_leading));
    assert_eq!(cluster.status(E).stopped, Some(StopReason::PrunedElsewhere));
    assert_not_overwritten(&cluster, E, &staging);
    cluster.stop([E]).assert_holds(x);
}

#[test]
fn rule_17_two_pruned_disks_of_a_copy_do_not_count_a_real_third_that_they_cannot_check() {
    let start = || Cluster::led_by(A, archived(3, Duration::ZERO));
    let mut copy = start();
    change_views(&mut copy, 2).commit(transfer(2, 1, 7));
    prune(&mut copy, [A, B, C], Position(32)).crash([A, B, C]);
    let staging = [A, B, C].map(|replica| copy.disk_image(replica));
    let mut cluster = start();
    cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().run_for(millis(200));

    set_outage(&mut cluster, Some(OutageCause::Refused)).crash([A, B, C]);
    cluster.mount_foreign([A, C], &staging);
    forget(&mut cluster, [A, C], &NoteKind::ALL).start([A, B, C]);

    assert_eq!(cluster.run_for(seconds(20)).leader(), None);
    let trouble = cluster.status(B).trouble;
    assert!(trouble.contains("replicas {0, 2} cannot check"));
}

#[test]
fn rule_17_five_replicas_start_beside_a_pruned_copy_while_the_archive_is_down() {
    let (mut cluster, _, staging) = pruned_fork();

    set_outage(&mut cluster, Some(OutageCause::Refused)).crash(ALL);
    cluster.mount_foreign([E], &staging).start(ALL);
    let leader = cluster.run_for(seconds(30)).leader();
    assert!(leader.is_some(), "the five real replicas have no primary");
}

#[test]
fn rule_17_a_pruned_copy_is_found_out_by_the_first_block_of_its_view() {
    let (mut cluster, x, staging) = pruned_fork();
    cluster.commit_blocks(3).assert_converges();

    // The copy has no hash at the real commit point, as when that is far from its own.
    set_outage(&mut cluster, Some(OutageCause::Refused)).crash(ALL);
    let with_copy = cluster.mount_foreign([E], &staging);
    forget(with_copy, [E], &[NoteKind::Hashes]).start([A, B, C, D, E]);
    cluster.lend_stores_to_the_start();
    assert_stops(cluster.assert_served_by([A, B, C, D]), E);
    assert_not_overwritten(&cluster, E, &staging);
    cluster.stop([E]).assert_holds(x);
}

#[test]
fn rule_17_a_pruned_copy_does_not_win_by_the_hashes_that_it_has_kept() {
    let mut copy = six_archived();
    let staging = disks_of(prune(change_views(&mut copy, 2), ALL, Position(32)));
    for (copies, outage) in [(&[E][..], Some(OutageCause::Refused)), (&[E, F], None)] {
        let mut cluster = six_archived();

        set_outage(cluster.run_for(millis(200)), outage).crash(ALL);
        cluster.mount_foreign(copies.iter().copied(), &staging);
        cluster.start([A, B, E, F]).run_for(seconds(10));
        assert_eq!(cluster.leader(), None);
    }
}

/// A real cluster, and the disks of a copy that forked in history that the real one has pruned.
fn fork_below_the_floor() -> (Cluster, [Image; 6]) {
    let mut copy = six_archived();
    copy.commit(transfer(2, 1, 7));
    let staging = disks_of(&mut copy);
    let mut cluster = six_archived();
    prune(&mut cluster, ALL, Position(32));
    (cluster, staging)
}

#[test]
fn rule_17_a_forked_disk_from_below_the_floor_stops_if_its_peers_remember_their_hash() {
    let (mut cluster, staging) = fork_below_the_floor();

    set_outage(&mut cluster, Some(OutageCause::Refused));
    assert_stops(cluster.mount_foreign([E], &staging).start([E]), E);
    assert_not_overwritten(&cluster, E, &staging);
}

#[test]
fn rule_17_a_forked_disk_from_below_the_floor_waits_while_the_archive_is_down() {
    let (mut cluster, staging) = fork_below_the_floor();
    forget(cluster.crash(ALL), ALL, &[NoteKind::Hashes]);
    cluster.start(ALL).assert_converges();

    set_outage(&mut cluster, Some(OutageCause::Refused));
    cluster
        .mount_foreign([E], &staging)
        .start([E])
        .assert_stay_suspect([E], seconds(30));
    assert_stops(set_outage(&mut cluster, None), E);
    assert_not_overwritten(&cluster, E, &staging);
}

#[test]
fn rule_17_a_disk_that_has_committed_more_than_an_idle_cluster_stops() {
    for candidate in [B, E] {
        let mut copy = six();
        change_views(&mut copy, 3).commit(transfer(2, 1, 7));
        let staging = disks_of(&mut copy);
        let mut cluster = six();

        cluster.mount_foreign([E], &staging).nominate(candidate);
        assert_stops(cluster.start([E]), E);
        assert_not_overwritten(&cluster, E, &staging);
        assert_eq!(cluster.heal().stop([E]).balance(1), 0);
    }
}

#[test]
fn rule_17_a_suspects_uncommitted_entries_do_not_outrank_three_caught_up_replicas() {
    let mut copy = six();
    let primary = change_views(&mut copy, 3).primary();
    copy.write_uncommitted(primary, [], transfer(2, 1, 7));
    let staging = copy.crash(ALL).disk_image(primary);
    let mut cluster = six();

    cluster.roll_back(primary, &staging).nominate(primary);
    cluster.start([primary]).run_until_leading(primary);
    assert_eq!(cluster.heal().assert_converges().balance(1), 0);
}

#[test]
fn rule_17_a_copys_later_view_with_a_shorter_log_does_not_hold_up_a_cold_start() {
    let staging = disks_of(change_views(&mut six(), 3));
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.assert_converges().run_for(millis(200)).crash(ALL);

    cluster.roll_back(E, &staging[usize::from(E)]).start(ALL);
    cluster.assert_converges().assert_holds(x);
}

#[test]
fn rule_17_a_copys_payment_in_an_earlier_view_does_not_hold_up_a_cold_start() {
    let mut copy = six();
    copy.commit(transfer(2, 1, 7));
    let staging = disks_of(&mut copy);
    let mut cluster = six();
    change_views(&mut cluster, 2).crash(ALL);

    cluster.mount_foreign([E], &staging).start(ALL);
    assert_stops(&mut cluster, E);
    assert_not_overwritten(&cluster, E, &staging);
    assert_eq!(cluster.stop([E]).balance(1), 0);
}

#[test]
fn rule_17_a_copy_that_stops_by_itself_ends_the_wait_that_it_has_caused() {
    for started in [&ALL[..], &[A, B, C, D, E]] {
        let mut copy = six();
        // The second start gives the copy other boot IDs than the real cluster draws.
        copy.reboot(ALL).reboot(ALL).commit(transfer(2, 1, 7));
        let staging = disks_of(&mut copy);
        let mut cluster = six();
        cluster.reboot(ALL).assert_converges();
        change_views(&mut cluster, 8).run_for(seconds(2)).crash(ALL);

        // Without gossip, E cannot find out what it is before the wait is confirmed.
        cluster.lose(Messages::of("gossip").to([E]));
        cluster
            .mount_foreign([E], &staging)
            .start(started.iter().copied());
        assert_eq!(cluster.run_for(seconds(20)).leader(), None);

        assert_stops(cluster.heal(), E);
        assert_not_overwritten(&cluster, E, &staging);
        assert_eq!(cluster.stop([E]).balance(1), 0);
    }
}

#[test]
fn rule_17_a_forked_disk_is_refused_whatever_either_side_has_done() {
    let mut coverage = Coverage::default();
    for seed in 0..30 {
        let replicas = [6, 6, 6, 5, 3][seed as usize % 5];
        coverage.add(&simulate_fork(seed, replicas, Trace::OnFailure));
    }
    assert!(coverage.reached(Mark::ForkRefused) > 0);
    assert!(coverage.reached(Mark::PrunedForkMounted) > 0);
}

#[test]
fn rule_17_a_pruned_copy_that_a_candidate_has_doubted_is_left_out_only_at_its_own_word_or_the_operators()
 {
    let (mut cluster, x, staging) = pruned_fork();
    set_outage(&mut cluster, Some(OutageCause::Refused)).crash(ALL);
    forget(cluster.mount_foreign([E], &staging), [E], &NoteKind::ALL);
    cluster
        .nominate(B)
        .lose(Messages::of("pre-vote-ok").from([E]));
    assert_eq!(cluster.start(ALL).run_for(seconds(20)).leader(), None);

    cluster.heal().lose(Messages::of("withdrawn"));
    set_outage(&mut cluster, None).run_until("E stops", |it| it.status(E).stopped.is_some());
    cluster.accept_log().assert_served_by([A, B, C, D, F]);
    assert_not_overwritten(&cluster, E, &staging);
    cluster.stop([E]).assert_holds(x);
}

/// Bug S393.
#[test]
fn rule_17_five_replicas_start_although_a_pruned_copys_first_word_of_its_withdrawal_is_lost() {
    let (mut cluster, x, staging) = pruned_fork();
    set_outage(&mut cluster, Some(OutageCause::Refused)).crash(ALL);
    forget(cluster.mount_foreign([E], &staging), [E], &NoteKind::ALL);
    cluster
        .nominate(B)
        .lose(Messages::of("pre-vote-ok").from([E]));
    assert_eq!(cluster.start(ALL).run_for(seconds(20)).leader(), None);

    let withdrawn = Messages::of("withdrawn");
    set_outage(cluster.heal().hold(withdrawn.clone()), None);
    cluster.run_until("E withdraws", |it| it.held(&withdrawn) > 0);
    // What has been held is never released.
    cluster.run_for(millis(50)).allow(withdrawn);

    cluster.run_until("E stops", |it| it.status(E).stopped.is_some());
    cluster.assert_served_by([A, B, C, D, F]);
    cluster.stop([E]).assert_holds(x);
}
