//! Checkpoints that are interrupted, damaged, superseded or wrong.

use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Level, Position, ReplicaId};
use mendlog_ledger::{AccountId, Caller, Operation};
use mendlog_replica::{Call, Event, Lane};
use mendlog_sim::{Cluster, Corruption, Mark, Messages, Paid, Setup, millis, seconds, transfer};
use mendlog_state::{Manifest, Query};
use mendlog_store::superblock::{self, Change};
use mendlog_store::{Address, FileName, Store, TableKind, TableWriter};

use crate::fixtures::*;

/// Stalls F's next checkpoint, and flips a bit in the first block of each of F's files except the
/// superblock's. Then lets the checkpoint proceed. Returns F's commit position at the time of the
/// damage.
fn damage_under_a_checkpoint(cluster: &mut Cluster) -> Position {
    cluster
        .stall([F], Lane::Background)
        .commit_blocks(4)
        .settle()
        .tamper([F], |drive| {
            for file in drive
                .medium
                .list()
                .into_iter()
                .filter(|&file| !mendlog_sim::is_superblock(file))
            {
                drive.medium.edit((file, 0), |bytes| bytes[100] ^= 1);
            }
        });

    let damaged_at = cluster.status(F).commit;
    cluster.unstall([F], Lane::Background).commit_blocks(8);
    damaged_at
}

#[test]
fn case_9_a_checkpoint_that_met_damage_is_finished_by_the_time_that_all_is_repaired() {
    let (mut cluster, x) = six_with_history();
    let damaged_at = damage_under_a_checkpoint(&mut cluster);

    cluster.assert_repairs().assert_holds(x);
    assert!(cluster.status(F).checkpoint > damaged_at);
}

#[test]
fn case_9_damage_to_all_that_a_checkpoint_is_being_made_from_is_repaired() {
    let (mut cluster, x) = six_with_history();
    let damaged_at = damage_under_a_checkpoint(&mut cluster);

    // No scrub has run yet. So if blocks have been repaired, it was the writing of the checkpoint
    // that found the damage.
    let status = cluster.run_for(millis(500)).status(F);
    assert!(
        status.checkpoint > damaged_at && status.counters.repaired_blocks > 0,
        "{status:?}"
    );
    cluster.assert_repairs().assert_holds(x);
}

#[test]
fn case_10_the_power_may_fail_at_any_write_of_a_checkpoint() {
    // Use a single replica, so that no peer can repair what the power cut breaks.
    for writes in 0.. {
        let mut cluster = Cluster::with(Setup {
            seed: writes.into(),
            ..Setup::of(1).tiny()
        });
        cluster.commit_blocks(6).settle();
        let before = cluster.status(0).checkpoint;
        let x = cluster
            .stall([0], Lane::Background)
            .commit(transfer(1, 2, 100));
        cluster
            .crash_after([0], writes)
            .unstall([0], Lane::Background)
            .run_for(millis(200));
        if cluster.world.machine(ReplicaId(0)).is_up() {
            assert!(
                cluster.status(0).checkpoint > before && writes > 10,
                "only {writes} writes"
            );
            break;
        }

        cluster
            .assert_verifies(0)
            .start([0])
            .assert_holds(x)
            .assert_serves()
            .assert_repairs();
    }
}

#[test]
fn case_10_a_new_checkpoint_that_is_damaged_on_every_replica_is_made_again() {
    for kind in [
        TableKind::Manifest,
        TableKind::Snapshot,
        TableKind::Keys,
        TableKind::SegmentIndex,
    ] {
        let (mut cluster, x) = six_with_history();
        let file = newest(&cluster, A, kind);

        cluster
            .crash(ALL)
            .damage_block(ALL, (file, 0), Corruption::Zero)
            .start(ALL);
        cluster.assert_serves().assert_holds(x).assert_repairs();
        assert!(
            cluster.has_event(|event| matches!(event, Event::Recomputing(_))),
            "{file}"
        );
    }
}

#[test]
fn case_11_a_block_that_the_peers_have_compacted_away_or_replaced_is_done_without() {
    for kind in [TableKind::Manifest, TableKind::Snapshot, TableKind::Run] {
        // Use a large replication window, so that F is not so far behind that it would take a
        // peer's checkpoint anyway.
        let mut setup = Setup::of(6).tiny();
        setup.tuning.window_blocks = 4096;
        let mut cluster = Cluster::led_by(A, setup);
        let x = cluster.commit(transfer(1, 2, 100));
        let file = newest(
            cluster.commit_blocks(9).assert_converges().settle(),
            F,
            kind,
        );
        outrun(
            cluster
                .crash([F])
                .damage_block([F], (file, 0), Corruption::Zero),
            file,
        );

        cluster.start([F]).assert_repairs().assert_holds(x);
    }
}

#[test]
fn case_11_a_checkpoint_that_is_replaced_while_it_is_being_fetched_is_given_up_for_the_next() {
    let (mut cluster, x) = six_with_history();
    let wanted = newest(&cluster, A, TableKind::Snapshot);
    outrun(
        cluster
            .lose(Messages::of("blocks"))
            .begin_rebuild(F)
            .pause([F]),
        wanted,
    );

    cluster.heal().resume([F]).assert_repairs().assert_holds(x);
}

#[test]
fn a_replica_takes_a_checkpoint_that_it_has_the_log_for_when_the_newest_is_beyond_its_commit_point()
{
    let mut setup = Setup::of(6).tiny();
    setup.tuning.window_blocks = 4096;
    let mut cluster = Cluster::led_by(A, setup);
    let file = newest(
        cluster.commit_blocks(9).assert_converges().settle(),
        F,
        TableKind::Snapshot,
    );
    outrun(
        cluster
            .crash([F])
            .damage_block([F], (file, 0), Corruption::Zero),
        file,
    );
    cluster
        .lose(Messages::of("blocks").to([F]))
        .lose(Messages::of("gossip").to([F]));
    cluster.start([F]).run_for(millis(300));

    // From here on, B and F receive no more of the log. The other replicas move on to later
    // checkpoints, so B is the only peer whose checkpoint is within F's log.
    for kind in ["heartbeat", "prepare", "pulled"] {
        cluster.lose(Messages::of(kind).to([B, F]));
    }
    let reachable = cluster.commit_blocks(10).settle().status(B).checkpoint;
    assert!(cluster.status(A).checkpoint > cluster.status(F).commit);

    cluster
        .clear_rules_for("blocks")
        .clear_rules_for("gossip")
        .run_for(millis(600));
    assert!(
        cluster
            .replica_events(F)
            .any(|event| *event == Event::StateTransferStarted(reachable))
    );
    cluster.heal().assert_repairs();
}

#[test]
fn a_primary_whose_full_window_is_skipped_by_a_peers_checkpoint_seals_again() {
    let mut setup = Setup::of(6).tiny();
    setup.tuning.window_blocks = 4096;
    setup.tuning.usual_window_transfers = 2;
    let mut cluster = Cluster::led_by(A, setup);
    let file = newest(
        cluster.commit_blocks(9).assert_converges().settle(),
        A,
        TableKind::Snapshot,
    );
    let view = cluster.status(A).view;
    // Tell the backups that they are shutting down, so that none of them will take over. The
    // primary then keeps its role while it reloads its state.
    [B, C, D, E, F]
        .into_iter()
        .for_each(|backup| cluster.world.retire(ReplicaId(backup)));

    // This one request fills the primary's replication window. The backups apply it and take a
    // checkpoint, but the primary cannot, because its apply lane is stalled.
    let request = cluster.request_all(vec![Operation::Transfer(transfer(1, 2, 1)); 256]);
    cluster
        .stall([A], Lane::Apply)
        .call(A, Call::Write(request));
    cluster
        .run_for(millis(50))
        .damage_block(ALL, (file, 0), Corruption::Zero)
        .call(A, Call::Scrub);
    cluster.run_until_event(A, "takes a checkpoint", |event| {
        matches!(event, Event::StateTransferStarted(_))
    });

    let token = cluster
        .unstall([A], Lane::Apply)
        .submit(B, transfer(1, 2, 1));
    assert!(cluster.response(token).is_ok());
    assert_eq!(cluster.status(A).view, view);
}

/// Commits payments without F, until every other replica has deleted this file.
fn outrun(cluster: &mut Cluster, file: FileName) {
    // Peers keep a file for a while after offering it to F or being asked for it, so wait for that
    // period to pass too.
    cluster
        .commit_blocks(20)
        .run_for(millis(600))
        .commit_blocks(10)
        .settle();
    assert!(
        cluster
            .all_but([F])
            .into_iter()
            .all(|peer| !cluster.files(peer).contains(&file))
    );
}

#[test]
fn a_replica_whose_checkpoint_differs_from_the_rest_rebuilds() {
    let (mut cluster, x) = six_with_history();
    let right = cluster.ask(F, Call::StateHash);
    forge_checkpoint(cluster.run_for(millis(100)).crash([F]), F);
    let forged = cluster.partition([F]).start([F]).ask(F, Call::StateHash);
    assert!(forged.is_ok() && forged != right);

    cluster
        .heal()
        .run_until_event(F, "diverges", |event| matches!(event, Event::Diverged(_)));
    cluster.assert_repairs().assert_holds(x);
    assert_eq!(cluster.ask(F, Call::StateHash), right);
}

/// Ends two epochs, and stops the replicas.
fn with_two_epochs(mut cluster: Cluster) -> (Cluster, Paid) {
    let x = cluster.commit(transfer(1, 2, 100));
    let geometry = cluster.world.setup.cluster().geometry;
    cluster.commit_blocks((2 * geometry.epoch_segments() * geometry.segment_blocks) as _);
    cluster.assert_converges().settle().run_for(millis(500));
    cluster.stop(ALL);
    (cluster, x)
}

/// Changes the hash of the first epoch's base checkpoint in a stopped replica's manifest, as another key table
/// in that epoch would have. Every later manifest repeats it.
fn forge_history(cluster: &mut Cluster, replica: u8, variant: u8) {
    let FileName::Table(name) = newest(cluster, replica, TableKind::Manifest) else {
        unreachable!()
    };
    let store = store_of(cluster, replica);
    let manifest = Manifest::read_listing(&store, Manifest::find(&store, name).unwrap()).unwrap();
    let base = manifest.epochs[0].base.manifest.root.0;
    let kinds = [TableKind::Manifest];
    replace_in_tables(cluster, replica, &kinds, &base, &[variant; 16]);
}

fn rivals(cluster: &Cluster) -> [usize; 6] {
    ALL.map(|it| cluster.status(it).rival_checkpoints.len())
}

/// Bug U3.
#[test]
fn replicas_whose_indexes_differ_with_no_majority_report_it_and_agree_while_serving() {
    for variants in [[1, 1, 1, 2, 2, 2], [1, 2, 3, 4, 5, 6], [1, 1, 2, 2, 3, 3]] {
        let (mut cluster, x) = with_two_epochs(six_tiny());
        for (replica, variant) in ALL.into_iter().zip(variants) {
            forge_history(&mut cluster, replica, variant);
        }

        cluster.start(ALL).run_for(millis(400));
        assert!(rivals(&cluster).iter().all(|&it| it >= 3), "{variants:?}");
        let notices = cluster.status(A).notices.join("\n");
        assert!(notices.contains("have other checkpoints"), "{notices}");

        for _ in 0..100 {
            cluster.commit(transfer(1, 2, 1));
            cluster.run_for(millis(200));
        }
        assert_eq!(rivals(&cluster), [0; 6], "{variants:?}");
        cluster.assert_repairs().assert_holds(x);
    }
}

#[test]
fn replicas_whose_indexes_differ_serve_beside_the_previous_release_and_agree_once_upgraded() {
    let (mut cluster, x) = with_two_epochs(before_the_raise(Setup::of(6).tiny()));
    for (replica, variant) in ALL.into_iter().zip([1, 1, 1, 2, 2, 2]) {
        forge_history(&mut cluster, replica, variant);
    }
    let pay_for_a_while = |cluster: &mut Cluster| {
        for _ in 0..100 {
            cluster.commit(transfer(1, 2, 1));
            cluster.run_for(millis(200));
        }
    };

    pay_for_a_while(cluster.install([D, E, F], Level::V6).start(ALL));
    assert!(cluster.world.coverage.reached(Mark::NewerMessageWithheld) > 0);
    assert_eq!(rivals(&cluster), [3; 6]);

    for replica in [D, E, F] {
        cluster.stop([replica]).install([replica], Level::NEWEST);
        cluster.start([replica]).run_until_caught_up(replica);
    }
    pay_for_a_while(&mut cluster);
    assert_eq!(rivals(&cluster), [0; 6]);
    cluster.assert_repairs().assert_holds(x);
}

#[test]
fn replicas_whose_ledgers_differ_with_no_majority_report_it_and_do_not_guess() {
    let (mut cluster, _) = six_with_history();
    cluster.run_for(millis(100)).stop(ALL);
    for replica in [D, E, F] {
        forge_checkpoint(&mut cluster, replica);
    }

    cluster.start(ALL).run_for(seconds(20));

    assert_eq!(rivals(&cluster), [3; 6]);
    let has_diverged = |event: &Event| matches!(event, Event::Diverged(_));
    assert!(
        ALL.iter()
            .all(|&it| !cluster.replica_events(it).any(has_diverged))
    );
}

/// Changes an account's currency in the checkpoint from GBP to USD, as a memory error might have,
/// and recomputes every hash to match.
pub fn forge_checkpoint(cluster: &mut Cluster, replica: u8) {
    replace_in_checkpoint(cluster, replica, b"GBP", b"USD");
}

/// Replaces some bytes of a stopped replica's snapshot, and recomputes every hash to match.
pub fn replace_in_checkpoint(cluster: &mut Cluster, replica: u8, old: &[u8], new: &[u8]) {
    let kinds = [TableKind::Snapshot, TableKind::Manifest];
    replace_in_tables(cluster, replica, &kinds, old, new);
}

fn store_of(cluster: &mut Cluster, replica: u8) -> Store {
    let ledger = cluster.verify(replica).founding.unwrap().ledger;
    let geometry = cluster.world.setup.cluster().geometry;
    let disk = Arc::clone(&cluster.world.machine(ReplicaId(replica)).disk);
    Store::new(disk as _, ledger, geometry, 0)
}

/// Replaces some bytes in the newest table of the first kind, and each table's hash in the next.
fn replace_in_tables(
    cluster: &mut Cluster,
    replica: u8,
    kinds: &[TableKind],
    old: &[u8],
    new: &[u8],
) {
    let files = Vec::from_iter(kinds.iter().map(|&kind| newest(cluster, replica, kind)));
    let store = store_of(cluster, replica);
    let machine = cluster.world.machine(ReplicaId(replica));
    machine.forged = true;

    let mut old = old.to_vec();
    let mut new = new.to_vec();
    for file in files {
        let FileName::Table(name) = file else {
            unreachable!()
        };
        let count = machine.disk.drive().medium.written(file).len();
        let blocks: Vec<_> = store
            .survey(Address::Table(name, 0), count)
            .into_iter()
            .flatten()
            .collect();
        let mut writer = TableWriter::new(&store, name);
        // Rewrite only the table's leaf blocks, since the writer computes the root. A table this
        // small is either a single leaf, or a few leaves followed by a root.
        blocks[..(count - 1).max(1)]
            .iter()
            .for_each(|leaf| writer.push(&replace(leaf.body(), &old, &new)));
        old = blocks[count - 1].hash().0.to_vec();
        new = writer.finish().unwrap().root.0.to_vec();
    }
    let newest = superblock::read(store.disk()).newest.unwrap();
    superblock::write(
        store.disk(),
        newest.sequence + 1,
        &replace(&newest.contents, &old, &new),
        Change::Critical,
    )
    .unwrap();
}

fn replace(bytes: &[u8], old: &[u8], new: &[u8]) -> Vec<u8> {
    match bytes.windows(old.len()).position(|window| window == old) {
        Some(at) => [&bytes[..at], new, &bytes[at + old.len()..]].concat(),
        None => bytes.to_vec(),
    }
}

/// A backup of a deposed primary must not start a state transfer to a checkpoint from a later view.
/// It would then ack that checkpoint's head, and the deposed primary would mistake this for an ack
/// of its own log.
#[test]
fn a_backup_does_not_skip_to_a_checkpoint_from_a_later_view() {
    let mut cluster = six_tiny();
    let x = cluster
        .partition([A, B])
        .pause([A, B])
        .commit(transfer(1, 2, 100));
    let view = cluster.status(B).view;
    let checkpoint = cluster.commit_blocks(60).status(C).checkpoint;
    assert!(checkpoint > x.position + 30);

    // B still follows the deposed primary A. From the later view it hears only gossip, which offers
    // the checkpoint, and hashes which show that the checkpoint's log extends B's own.
    cluster
        .allow(Messages::of("gossip").from([B]))
        .allow(Messages::of("commit-hash").to([B]));
    cluster
        .tap(Messages::of("gossip").to([B]))
        .resume([B])
        .run_for(millis(300));
    assert!(cluster.held(&Messages::of("gossip")) > 0);
    assert_eq!(cluster.status(B).view, view);
    assert!(cluster.status(B).durable < x.position);

    cluster
        .heal()
        .resume([A])
        .assert_converges()
        .assert_holds(x);
}

#[test]
fn a_backup_does_not_skip_to_a_checkpoint_from_a_later_view_even_if_that_continues_its_log() {
    let mut cluster = six_tiny();
    let x = cluster
        .partition([A, B])
        .pause([A, B])
        .commit(transfer(1, 2, 100));
    let view = cluster.commit_blocks(60).status(B).view;

    // B still follows the deposed primary A. Its peers offer their checkpoint, and show by hash
    // that their logs include B's commit point.
    cluster
        .allow(Messages::of("gossip"))
        .tap(Messages::of("commit-hash").to([B]));
    cluster.resume([B]).run_for(millis(300));
    assert!(cluster.held(&Messages::of("commit-hash")) > 0);
    assert_eq!(cluster.status(B).view, view);
    assert!(cluster.status(B).durable < x.position);

    cluster
        .heal()
        .resume([A])
        .assert_converges()
        .assert_holds(x);
}

#[test]
fn a_checkpoint_that_is_reported_late_does_not_replace_a_newer_one() {
    let mut cluster = six_tiny();
    let manifests = |cluster: &Cluster| {
        let is_manifest =
            |file: &FileName| matches!(file, FileName::Table(it) if it.kind == TableKind::Manifest);
        cluster.files(F).into_iter().rfind(is_manifest)
    };
    let before = manifests(cluster.run_for(seconds(1)));
    cluster
        .stall([F], Lane::Background)
        .commit_blocks(1)
        .run_for(seconds(1));

    // In the simulator a job does its work at once, but its result is delivered only when the
    // disk's stall ends. Keep the disk stalled until the checkpoint's last job has written the
    // manifest, so that the replica has not heard of it yet.
    cluster.unstall([F], Lane::Background);
    while manifests(&cluster) == before {
        cluster.world.machine(ReplicaId(F)).stalled_until = cluster.world.now() + millis(100);
        assert!(cluster.run_for(millis(1)).world.now() < seconds(10));
    }
    cluster.world.machine(ReplicaId(F)).stalled_until = Duration::ZERO;
    cluster.commit_blocks(8).run_for(millis(200));

    let made = |event: &Event| {
        if let Event::Checkpointed(position) = *event {
            Some(position)
        } else {
            None
        }
    };
    let made: Vec<_> = cluster.replica_events(F).filter_map(made).collect();
    assert!(!made.is_empty() && made.is_sorted(), "{made:?}");
}

/// Bug E119.
#[test]
fn reads_go_on_when_all_six_disks_fill_under_load() {
    let mut setup = Setup::of(6).tiny();
    setup.tuning.window_blocks = 4096;
    let mut cluster = Cluster::led_by(A, setup);
    // The log gets ahead of the checkpoints, as it does under load.
    cluster
        .commit_blocks(20)
        .settle()
        .stall(ALL, Lane::Background);
    for _ in 0..40 {
        cluster.submit(A, transfer(1, 2, 1));
        cluster.run_for(millis(10));
    }
    cluster
        .leave_room(ALL, 0)
        .unstall(ALL, Lane::Background)
        .run_for(seconds(5));

    let read = Call::Read(Caller::Operator, Query::Accounts(vec![AccountId(2)]));
    let is_answered = ALL.iter().any(|&it| cluster.ask(it, read.clone()).is_ok());
    let is_stalled = ALL
        .map(|it| cluster.status(it))
        .iter()
        .all(|it| it.applied < it.commit);
    assert!(
        is_answered || is_stalled,
        "reads have stopped for another cause"
    );
    cluster.leave_room(ALL, 1 << 40).assert_serves();
    assert!(is_answered, "no replica answers a read");
}

#[test]
fn a_distant_backup_pulls_more_than_one_answer_of_the_log_in_each_round_trip() {
    let mut cluster = six();
    // No segment ends in the blocks that it misses, so there is no checkpoint to skip to.
    cluster.commit_blocks(4100).assert_converges().stop([F]);
    cluster.commit_blocks(3900);
    cluster.delay([F], [A, B, C, D, E], mendlog_sim::millis(15));
    cluster.start([F]);

    let mut pulling_ms = 0;
    for _ in 0..2000 {
        let status = cluster.run_for(mendlog_sim::millis(1)).status(F);
        pulling_ms += u32::from((1..3900 * 4096).contains(&status.counters.catch_up_bytes));
    }

    // One at a time, the seven answers after the first would take 210 ms.
    assert!((1..180).contains(&pulling_ms), "{pulling_ms} ms");
    cluster.assert_converges().assert_guarantees_hold();
}
