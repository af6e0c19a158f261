//! Tests that a plan takes nothing from a log that was given up, and leaves nothing behind, when one of
//! its sources lacks some of the log.

use mendlog_archive::{Bucket, PutMode};
use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::{Control, Operation};
use mendlog_offline::restore::{ArchiveCheck, History, Plan, Sequential, Settings, Target};
use mendlog_sim::{Cluster, Paid, Setup, seconds, transfer};
use mendlog_store::{Address, BLOCK_SIZE, LogBlock, TableKind};

use crate::fixtures::*;
use crate::pruning::{EPOCH_BLOCKS, archived, pass_epochs, prune};

fn with_bucket() -> Cluster {
    let setup = Setup {
        buckets: 1,
        ..archived(6, seconds(100_000))
    };
    Cluster::led_by(A, setup)
}

fn to(position: Position) -> Settings {
    Settings {
        target: Target::Position(position),
        ..Settings::default()
    }
}

fn restore_and_open(cluster: &mut Cluster, settings: &Settings) -> Plan {
    cluster.assert_archived().destroy_all_disks();
    let plan = cluster.restore(settings, &[]);
    cluster.start(ALL).open(&plan);
    plan
}

fn plan(cluster: &Cluster, settings: &Settings) -> Plan {
    Plan::new(&cluster.restore_sources([]), settings, &Sequential).unwrap()
}

/// Makes one payment, which is archived in an object of its own.
fn pay_into_own_object(cluster: &mut Cluster) -> Paid {
    let paid = cluster.assert_archived().commit(transfer(1, 2, 1));
    cluster.assert_archived();
    paid
}

/// Removes every object of one incarnation that holds any of these log blocks.
fn lose_blocks(cluster: &Cluster, incarnation: u64, indexes: std::ops::Range<u64>) {
    let mut keys = (cluster.bucket(0)).keys(&format!("-{incarnation:016x}/log/"));
    keys.retain(|key| {
        let mut numbers = key.rsplit('/').next().unwrap().split('-');
        let mut next = || numbers.next().unwrap().parse::<u64>().unwrap();
        next() < indexes.end && next() > indexes.start
    });
    assert!(!keys.is_empty());
    for key in keys {
        cluster.bucket(0).remove(&key);
    }
}

fn block_of(cluster: &Cluster, paid: Paid) -> LogBlock {
    let mut log = cluster.world.truth.committed().iter();
    log.find(|it| it.last() >= paid.position).unwrap().clone()
}

#[test]
fn a_hole_beyond_the_target_does_not_lead_into_a_restore_that_was_undone() {
    // With an epoch after the hole, a checkpoint's index leads across it. Without one, no hash does.
    for epochs in [2, 0] {
        let mut cluster = with_bucket();
        let first = cluster.commit(transfer(1, 2, 1));
        for amount in 2..8 {
            cluster.commit(transfer(1, 2, amount));
        }
        let wanted = pay_into_own_object(&mut cluster);
        let beyond = pay_into_own_object(&mut cluster);
        let [wanted, beyond] = [wanted, beyond].map(|it| block_of(&cluster, it));
        pass_epochs(&mut cluster, epochs).commit(transfer(1, 2, 9));

        restore_and_open(&mut cluster, &to(first.position));
        for amount in 100..110 {
            cluster.commit(transfer(1, 2, amount));
        }
        let undo = Settings {
            from: Some(0),
            brings_back: true,
            ..Settings::default()
        };
        cluster.assert_archived().destroy_all_disks();
        let (undo, sources) = (plan(&cluster, &undo), cluster.restore_sources([]));
        let published = cluster.carry_out_restore(&undo, &sources, [], History::Recent);
        published.unwrap();
        lose_blocks(&cluster, 0, beyond.index()..beyond.index() + 1);

        assert_eq!(plan(&cluster, &to(wanted.last())).kept, wanted.head());
    }
}

#[test]
fn a_log_that_was_cut_off_does_not_hide_the_payments_before_a_hole() {
    let mut cluster = Cluster::led_by(
        A,
        Setup {
            buckets: 1,
            ..Setup::of(6)
        },
    );
    let part = mendlog_archive::part_blocks(cluster.world.setup.geometry);
    let fill_to = |cluster: &mut Cluster, blocks: u64| {
        while (cluster.world.truth.committed().len() as u64) < blocks {
            cluster.commit(transfer(1, 2, 1));
        }
        cluster.assert_archived();
    };
    let first = cluster.commit(transfer(1, 2, 1));
    fill_to(&mut cluster, part + 5);
    let restored = restore_and_open(&mut cluster, &to(first.position));
    cluster.run_for(seconds(20));
    for blocks in [part, part + 2, part + 4] {
        fill_to(&mut cluster, blocks);
    }
    let intact = cluster.world.truth.committed()[part as usize - 1].head();
    cluster.destroy_all_disks();
    lose_blocks(&cluster, restored.founding.incarnation, part..part + 2);

    assert_eq!(plan(&cluster, &Settings::default()).kept, intact);
}

#[test]
fn pruned_disks_beside_a_store_with_no_history_are_restored_from_their_own_checkpoint() {
    let mut cluster = Cluster::led_by(A, archived(6, seconds(0)));
    let first = cluster.commit(transfer(1, 2, 1));
    prune(&mut cluster, ALL, first.position);
    let last = cluster.commit(transfer(1, 2, 1));
    let balance = cluster.balance(2);
    let disks = cluster.assert_converges().destroy_all_disks();
    for nth in 0..2 {
        for pattern in ["/log/", "/tables/", "/epochs/"] {
            cluster.bucket(nth).remove(pattern);
        }
    }

    let plan = cluster.restore(&Settings::default(), &disks);

    assert!(plan.kept.position >= last.position);
    assert_eq!(cluster.start(ALL).balance(2), balance);
}

#[test]
fn a_recovery_copies_the_history_that_only_a_salvaged_disk_has() {
    let (mut cluster, paid) = six_with_history();
    let block = block_of(&cluster, paid);
    cluster.assert_converges().stop(ALL);
    let salvaged = cluster.disk_image(F);
    cluster.wipe([B, C, D, E, F]).damage([A], paid.position);
    let mut sources = cluster.recovery_sources([A, B, C, D]).unwrap();
    sources.disks = cluster.restore_sources([&salvaged]).disks;

    let plan = cluster.recover_from(&sources, None);

    assert!(plan.base.unwrap().head.blocks > block.index());
    let log = cluster.start(ALL).read_log();
    assert!(log.iter().any(|it| it.position == paid.position));
}

#[test]
fn a_store_that_was_filled_again_after_the_target_counts_as_read() {
    let mut cluster = Cluster::led_by(A, archived(6, seconds(100_000)));
    cluster.run_for(seconds(20));
    let wanted = cluster.commit(transfer(1, 2, 1));
    cluster.assert_archived().bucket(0).remove("");
    cluster.run_for(seconds(120)).commit(transfer(1, 2, 2));
    cluster.assert_archived().destroy_all_disks();

    let plan = plan(&cluster, &to(wanted.position));

    assert_eq!(plan.report().census.unread_stores, [""; 0]);
}

#[test]
fn a_store_that_has_lost_all_of_a_restored_log_is_damaged() {
    let mut cluster = with_bucket();
    let plan = restore_and_open(&mut cluster, &Settings::default());
    cluster.assert_archived().stop(ALL);
    assert_eq!(cluster.verify_archive(0), []);

    let own_log = format!("-{:016x}/log/", plan.founding.incarnation);
    cluster.bucket(0).remove(&own_log);

    let first = cluster.verify_archive(0).pop().map(|it| it.first);
    assert_eq!(first, Some(Address::Log(plan.kept.blocks)));
}

#[test]
fn log_blocks_whose_index_is_lost_are_verified_by_their_own_hashes() {
    for tables in ["/tables/segment", "/tables/epoch"] {
        let mut cluster = with_bucket();
        pass_epochs(&mut cluster, 2).assert_archived().stop(ALL);
        assert!(!cluster.bucket(0).remove(tables).is_empty());
        let blames_the_log = |cluster: &Cluster| {
            let check = ArchiveCheck::open(&cluster.restore_sources([]).buckets, None).unwrap();
            let checked = check.check_epoch(&check.epochs()[0], &Sequential).unwrap();
            assert!(!checked.is_intact());
            (checked.missing.iter()).any(|it| matches!(it.first, Address::Log(_)))
        };
        assert!(!blames_the_log(&cluster));

        lose_blocks(&cluster, 0, 0..1);
        assert!(blames_the_log(&cluster));
    }
}

#[test]
fn verify_passes_over_the_checkpoint_of_a_branch_that_was_given_up() {
    // With one seed, the two clusters log the same blocks until their payments differ.
    let [real, copy] = [1, 2].map(|amount| {
        let mut cluster = with_bucket();
        cluster.assert_archived().commit(transfer(1, 2, amount));
        pass_epochs(&mut cluster, 1).assert_archived().stop(ALL);
        cluster
    });
    let end = real.world.truth.committed().last().unwrap().head();
    real.bucket(0).remove("/epochs/");
    for (key, bytes) in copy.bucket(0).remove("") {
        _ = real.bucket(0).objects.put(&key, bytes, PutMode::Create);
    }
    let named = Settings {
        branch: Some(end.hash),
        ..Settings::default()
    };
    let (plan, sources) = (plan(&real, &named), real.restore_sources([]));
    plan.publish(&sources, &Sequential).unwrap();

    let check = ArchiveCheck::open(&sources.buckets, None).unwrap();

    let (checked, head) = check.check_newest(&Sequential).unwrap();
    assert!(checked.is_intact() && head == plan.head());
    assert_eq!(check.review(&Sequential).unwrap().unrecorded, []);
}

#[test]
fn a_store_that_refuses_a_large_object_is_not_given_the_small_one_after_it() {
    let mut cluster = with_bucket();
    let bucket = cluster.assert_archived().bucket(0);
    bucket.service().room = Some(20 * BLOCK_SIZE);
    bucket.service().latency = seconds(2);

    cluster.commit_blocks(40);

    for _ in 0..30 {
        cluster.run_for(seconds(1)).commit(transfer(1, 2, 1));
        assert_eq!(cluster.verify_archive(0), []);
    }
}

#[test]
fn a_store_that_refuses_one_object_is_not_given_the_next_of_the_same_size() {
    // A peer would step in, and fill the hole.
    let mut cluster = Cluster::led_by(
        A,
        Setup {
            buckets: 1,
            ..Setup::of(1)
        },
    );
    cluster.assert_archived().run_for(seconds(5));
    cluster.bucket(0).service().latency = mendlog_sim::millis(600);

    // It has room for every other object.
    for step in 0..60 {
        cluster.bucket(0).service().room = (step % 2 == 1).then_some(BLOCK_SIZE / 2);
        cluster.commit(transfer(1, 2, 1));
        cluster.run_for(mendlog_sim::millis(450));
        assert_eq!(cluster.verify_archive(0), []);
    }
}

#[test]
fn a_plan_lists_a_standby_that_only_a_checkpoints_roster_names() {
    let setup = Setup {
        spares: 1,
        ..archived(6, seconds(100_000))
    };
    let mut cluster = Cluster::led_by(A, setup);
    pass_epochs(cluster.add_standbys([6]), 2).assert_archived();
    for nth in 0..2 {
        cluster.bucket(nth).remove("-at-");
    }

    let plan = plan(&cluster, &Settings::default());

    assert_eq!(plan.report().census.unread_members, [(0, ReplicaId(6))]);
}

#[test]
fn a_recovery_copies_a_salvaged_disks_history_although_every_manifest_is_lost() {
    let (mut cluster, paid) = six_with_history();
    let manifests = tables(cluster.assert_converges().stop(ALL), TableKind::Manifest);
    cluster.damage([A], paid.position).tamper([A, F], |drive| {
        manifests.iter().for_each(|&it| drive.medium.lose_file(it));
    });
    let salvaged = cluster.disk_image(F);
    let mut sources = (cluster.wipe([B, C, D, E, F]).recovery_sources([A, B, C, D])).unwrap();
    sources.disks = cluster.restore_sources([&salvaged]).disks;

    cluster.recover_from(&sources, None);

    let block = block_of(&cluster, paid);
    let (file, index) = cluster.world.setup.geometry.place(block.block().address());
    let on_disk = cluster.survey(A).unwrap().disk().read(file, index, 1);
    assert!(on_disk.unwrap() == block.block().bytes());
}

fn accept_loss(cluster: &mut Cluster, epochs: u32) -> &mut Cluster {
    cluster.commit_all([Operation::Control(Control::AcceptArchiveLoss { epochs })]);
    cluster.run_for(seconds(20))
}

#[test]
fn a_checkpoint_is_restored_although_its_own_epoch_has_lost_an_index_and_some_log() {
    for tables in ["/tables/segment", "/tables/epoch"] {
        for history in [History::Recent, History::All] {
            let mut cluster = Cluster::led_by(A, archived(6, seconds(0)));
            let first = cluster.commit(transfer(1, 2, 1));
            prune(&mut cluster, ALL, first.position).run_for(seconds(20));
            let last = cluster.commit(transfer(1, 2, 1));
            let balance = cluster.balance(2);
            let epochs = cluster.status(A).pruned_epochs;
            cluster.assert_archived().destroy_all_disks();
            let base = plan(&cluster, &Settings::default()).base.unwrap();
            // With the other store gone too, the log has a hole just before the checkpoint.
            lose_blocks(&cluster, 0, 0..base.head.blocks - 16);
            assert!(!cluster.bucket(0).remove(tables).is_empty());
            for pattern in ["/log/", tables] {
                cluster.bucket(1).remove(pattern);
            }

            let plan = plan(&cluster, &Settings::default());

            assert!(plan.kept.position >= last.position, "{:?}", plan.kept);
            let sources = cluster.restore_sources([]);
            (cluster.carry_out_restore(&plan, &sources, ALL, history)).unwrap();
            cluster.accept_restore(&plan, cluster.world.setup.everyone(), &[]);
            assert_eq!(cluster.start(ALL).balance(2), balance);
            cluster.open(&plan);
            accept_loss(cluster.run_for(seconds(30)), epochs).assert_serves();
            pass_epochs(&mut cluster, 2).reboot(ALL).assert_serves();
        }
    }
}

#[test]
fn refusals_are_kept_although_the_checkpoints_own_epoch_has_lost_its_index() {
    let mut cluster = Cluster::led_by(A, archived(6, seconds(0)));
    let first = cluster.commit(transfer(1, 2, 1));
    prune(&mut cluster, ALL, first.position).run_for(seconds(20));
    let kept = cluster.commit(transfer(1, 2, 1));
    let refused = cluster.request(transfer(1, 9, 5));
    cluster.write(&refused);
    cluster.assert_archived().destroy_all_disks();
    let base = plan(&cluster, &to(kept.position)).base.unwrap();
    lose_blocks(&cluster, 0, 0..base.head.blocks - 16);
    assert!(!cluster.bucket(0).remove("/tables/epoch").is_empty());
    for pattern in ["/log/", "/tables/epoch"] {
        cluster.bucket(1).remove(pattern);
    }

    assert_eq!(plan(&cluster, &to(kept.position)).kept_refusals(), 1);
}

/// An open cluster that was restored from its pruned disks, onto backups of its stores that were
/// epochs behind. The loss of the history between has been accepted.
fn restored_onto_old_backups() -> Cluster {
    let mut cluster = Cluster::led_by(A, archived(6, seconds(0)));
    let put_back = |cluster: &Cluster, backups: &[Vec<(String, _)>; 2]| {
        for (nth, backup) in backups.iter().enumerate() {
            cluster.bucket(nth).remove("");
            for (key, bytes) in backup {
                _ = (cluster.bucket(nth).objects).put(key, Clone::clone(bytes), PutMode::Create);
            }
        }
    };
    let first = cluster.commit(transfer(1, 2, 1));
    prune(&mut cluster, ALL, first.position).commit_blocks(5);
    cluster.assert_archived();
    let backups = [0, 1].map(|nth| Vec::from_iter(cluster.bucket(nth).remove("")));
    put_back(&cluster, &backups);
    let later = pass_epochs(&mut cluster, 2).commit(transfer(1, 2, 1));
    prune(&mut cluster, ALL, later.position);
    // The disks must have checkpoints beyond an epoch's, and the next epoch must not end soon.
    let blocks = |cluster: &Cluster| cluster.world.truth.committed().len();
    while blocks(&cluster) % EPOCH_BLOCKS != 4 {
        cluster.commit(transfer(1, 2, 1));
        cluster.run_for(seconds(5));
    }
    let epochs = cluster.run_for(seconds(20)).status(A).pruned_epochs;
    let end = cluster
        .assert_converges()
        .world
        .truth
        .committed()
        .last()
        .unwrap()
        .head();
    let disks = cluster.destroy_all_disks();
    put_back(&cluster, &backups);
    let settings = Settings {
        branch: Some(end.hash),
        ..Settings::default()
    };
    let plan = cluster.restore(&settings, &disks);
    cluster.start(ALL).open(&plan);
    accept_loss(cluster.run_for(seconds(20)), epochs);
    cluster
}

#[test]
fn old_backups_can_restore_a_ledger_that_was_restored_onto_them() {
    let mut cluster = restored_onto_old_backups();
    let paid = cluster.commit(transfer(1, 2, 1));

    cluster.run_for(seconds(60)).destroy_all_disks();

    let kept = plan(&cluster, &Settings::default()).kept;
    assert!(
        kept.position >= paid.position,
        "the stores cannot restore the payment"
    );
}

#[test]
fn entries_that_a_plan_gave_up_leave_no_warning() {
    let mut cluster = restored_onto_old_backups();

    pass_epochs(&mut cluster, 2)
        .reboot(ALL)
        .run_for(seconds(60));

    assert_eq!(cluster.status(A).warnings, [""; 0]);
}

/// Restores from one store whose first epoch has lost an index and a log block, and pays.
fn restore_without_an_early_index(history: History) {
    let mut cluster = with_bucket();
    pass_epochs(&mut cluster, 4)
        .assert_archived()
        .destroy_all_disks();
    lose_blocks(&cluster, 0, 0..1);
    let indexes = cluster.bucket(0).keys("/tables/segment");
    cluster.bucket(0).remove(&indexes[0]);
    let plan = plan(&cluster, &Settings::default());
    let sources = cluster.restore_sources([]);

    (cluster.carry_out_restore(&plan, &sources, ALL, history)).unwrap();

    cluster.accept_restore(&plan, cluster.world.setup.everyone(), &[]);
    cluster.start(ALL).open(&plan);
    accept_loss(cluster.run_for(seconds(30)), 1).assert_serves();
}

#[test]
fn recent_history_is_restored_although_an_early_epoch_has_lost_an_index_and_some_log() {
    restore_without_an_early_index(History::Recent);
}

#[test]
fn all_history_is_restored_although_an_early_epoch_has_lost_an_index_and_some_log() {
    restore_without_an_early_index(History::All);
}
