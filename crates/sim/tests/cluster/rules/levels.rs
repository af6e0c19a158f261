//! Rule 18: a level is raised only if every replica offers it, and no release is given data of a
//! level that it does not offer.

use mendlog_base::{Level, ReplicaId};
use mendlog_ledger::{Control, Operation, Outcome};
use mendlog_offline::restore::{Settings, Target};
use mendlog_replica::{Call, Event, Lane, Rejection, Reply, StopReason};
use mendlog_sim::{
    Cluster, Fault, Files, Messages, Setup, account, is_superblock, millis, replicas, seconds,
    transfer,
};
use mendlog_store::FileName;

const OLD: Level = Level::OLDEST_SERVED;
const NEW: Level = Level::NEWEST;
const OUTDATED: StopReason = StopReason::LevelNotOffered {
    level: NEW,
    offered: OLD,
};

/// Starts a new cluster in which the replicas in `old` run the old release, and the others run the
/// new release.
fn founded_with_old(old: impl IntoIterator<Item = u8>, setup: Setup) -> Cluster {
    let mut cluster = Cluster::formatted(setup);
    cluster.install(old, OLD).start(0..6);
    cluster.commit_all((1..=4).map(|id| Operation::Account(account(id))));
    cluster.assert_converges();
    cluster
}

/// Restarts replicas with a release, one at a time, and makes a payment after each.
fn roll(cluster: &mut Cluster, whom: impl IntoIterator<Item = u8>, offered: Level) {
    for replica in whom {
        cluster
            .stop([replica])
            .install([replica], offered)
            .start([replica]);
        cluster
            .run_until_caught_up(replica)
            .commit(transfer(1, 2, 1));
    }
    cluster.assert_converges();
}

/// Starts a cluster at the old compatibility level, and upgrades every replica to the new release
/// without raising the level.
fn ready_to_raise(setup: Setup) -> Cluster {
    let mut cluster = founded_with_old(0..6, setup);
    roll(&mut cluster, 0..6, NEW);
    cluster
}

fn raise_call(cluster: &mut Cluster) -> Call {
    Call::Write(cluster.request_all([Operation::Control(Control::RaiseLevel(NEW))]))
}

/// Asks the primary, once, to raise the level.
fn raise(cluster: &mut Cluster) -> Result<(), Rejection> {
    let call = raise_call(cluster);
    let primary = cluster.primary();
    let Reply::Written(receipt) = cluster.ask(primary, call)? else {
        unreachable!()
    };
    assert_eq!(*receipt.outcomes, [Outcome::Accepted]);
    cluster.settle();
    Ok(())
}

fn levels(cluster: &mut Cluster) -> Vec<Level> {
    cluster.assert_converges();
    (0..6)
        .map(|replica| cluster.status(replica).level)
        .collect()
}

/// Every byte on a replica's disk.
fn contents(cluster: &Cluster, replica: u8) -> Vec<(FileName, Vec<u8>)> {
    let medium = cluster.disk_image(replica).medium;
    let read = |file| (file, medium.read(file, 0, 1 << 16).unwrap().to_vec());
    medium.list().into_iter().map(read).collect()
}

/// Asserts that the old release refuses to start on a stopped replica's disk.
#[track_caller]
fn assert_old_is_refused(cluster: &mut Cluster, replica: u8) {
    let before = contents(cluster, replica);
    cluster.install([replica], OLD).start([replica]);
    assert!(!cluster.world.machine(ReplicaId(replica)).is_up());
    assert!(contents(cluster, replica) == before, "the disk was changed");
    cluster.install([replica], NEW);
}

#[track_caller]
fn run_until_outdated(cluster: &mut Cluster, replica: u8) {
    cluster.run_until("the old release stops", |it| {
        it.status(replica).stopped == Some(OUTDATED)
    });
}

#[test]
fn rule_18_replicas_roll_forward_and_back_until_the_level_is_raised() {
    let mut cluster = founded_with_old(0..6, Setup::of(6).tiny());
    for offered in [NEW, OLD, NEW] {
        roll(&mut cluster, 0..6, offered);
        assert_eq!(levels(&mut cluster), [OLD; 6]);
    }
    raise(&mut cluster).unwrap();
    assert_eq!(levels(&mut cluster), [NEW; 6]);
    for replica in 0..6 {
        assert_old_is_refused(cluster.commit_blocks(5).crash([replica]), replica);
        cluster.start([replica]).run_until_caught_up(replica);
    }
    assert_eq!(levels(&mut cluster), [NEW; 6]);
    cluster.assert_guarantees_hold();
}

#[test]
fn rule_18_a_cluster_is_founded_at_the_highest_level_that_all_its_replicas_offer() {
    for (old, level) in [(None, NEW), (Some(0), OLD), (Some(4), OLD)] {
        let mut cluster = founded_with_old(old, Setup::of(6));
        assert_eq!(levels(&mut cluster), [level; 6]);
        assert_eq!(cluster.read_log().len(), 4, "the level takes no position");
    }
}

#[test]
fn rule_18_a_replica_that_is_rolled_back_during_the_founding_stops() {
    let mut cluster = Cluster::formatted(Setup::of(6));
    cluster
        .stall([0], Lane::Superblock)
        .start(0..6)
        .run_for(seconds(1));
    cluster
        .stop([3])
        .install([3], OLD)
        .start([3])
        .unstall([0], Lane::Superblock);
    run_until_outdated(&mut cluster, 3);
    cluster.stop([3]).install([3], NEW).start([3]);
    cluster.commit_all([Operation::Account(account(1))]);
    assert_eq!(levels(&mut cluster), [NEW; 6]);
}

#[test]
fn rule_18_a_raise_is_refused_while_a_replica_is_old_or_out_of_reach() {
    let mut cluster = founded_with_old([2], Setup::of(6));
    assert_eq!(
        raise(&mut cluster),
        Err(Rejection::LevelNotOffered(replicas([2])))
    );

    roll(&mut cluster, [2], NEW);
    let backup = (cluster.primary() + 1) % 6;
    cluster.stop([backup]).run_for(seconds(1));
    assert_eq!(
        raise(&mut cluster),
        Err(Rejection::LevelNotOffered(replicas([backup])))
    );

    // While a replica is down for good, the level cannot be raised. Replace it with a replica on a
    // blank disk, after which the raise succeeds.
    cluster
        .wipe([backup])
        .start([backup])
        .run_until_caught_up(backup);
    assert_eq!(levels(&mut cluster), [OLD; 6]);
    raise(&mut cluster).unwrap();
    assert_eq!(levels(&mut cluster), [NEW; 6]);
}

#[test]
fn rule_18_a_raise_that_is_in_the_log_is_not_refused_when_a_replica_goes_away() {
    for is_primary_lost in [false, true] {
        let mut cluster = ready_to_raise(Setup::of(6));
        let primary = cluster.primary();
        let lost = (primary + u8::from(!is_primary_lost)) % 6;
        let call = raise_call(&mut cluster);
        // The raise reaches every log, and no replica applies it yet.
        cluster.stall(0..6, Lane::Apply);
        cluster.call(primary, call.clone());
        cluster
            .run_for(millis(100))
            .stop([lost])
            .run_for(seconds(1));

        let retry = cluster.call((primary + 2) % 6, call);
        cluster.run_for(millis(300));
        let others = cluster.all_but([lost]);
        cluster.unstall(others, Lane::Apply);
        let answer = cluster.response(retry);
        assert!(matches!(answer, Ok(Reply::Written(_))), "{answer:?}");
        cluster.unstall([lost], Lane::Apply).start([lost]);
        assert_eq!(levels(&mut cluster), [NEW; 6]);
    }
}

#[test]
fn rule_18_an_earlier_primarys_refusal_of_a_raise_is_not_passed_on() {
    let mut cluster = ready_to_raise(Setup::of(6));
    let old = cluster.primary();
    let [absent, frontend, new] = [1, 2, 3].map(|nth| (old + nth) % 6);
    let call = raise_call(&mut cluster);
    let answers = Messages::of("answer").from([old]);
    cluster.stop([absent]).run_for(seconds(1));
    let token = cluster.hold(answers.clone()).call(frontend, call);
    let refusal = cluster.run_until_held(answers.clone()).take_held(answers);

    // The frontend sends the raise to the next primary too, which gets it once everyone is back.
    let forwards = Messages::of("forward").to([new]);
    cluster.hold(forwards.clone()).nominate(new);
    cluster.reboot([old]).start([absent]).run_until_leading(new);
    cluster
        .run_until_held(forwards.clone())
        .run_for(millis(500));
    cluster.deliver(refusal).run_for(millis(10));
    let answer = cluster.release(forwards).heal().response(token);

    assert!(matches!(answer, Ok(Reply::Written(_))), "{answer:?}");
    assert_eq!(levels(&mut cluster), [NEW; 6]);
}

#[test]
fn rule_18_a_late_copy_of_a_refused_raise_is_refused_too() {
    let mut cluster = ready_to_raise(Setup::of(6));
    let primary = cluster.primary();
    let backup = (primary + 1) % 6;
    let call = raise_call(&mut cluster);
    cluster.stop([backup]).run_for(seconds(1));
    let refusal = Err(Rejection::LevelNotOffered(replicas([backup])));
    assert_eq!(cluster.ask(primary, call.clone()), refusal);

    cluster.start([backup]).run_for(seconds(1));
    assert_eq!(cluster.ask(primary, call), refusal);
    raise(&mut cluster).unwrap();
}

#[test]
fn rule_18_replicas_that_are_rolled_back_after_their_offer_stop_and_never_ack_the_raise() {
    let mut cluster = ready_to_raise(Setup::of(6));
    let primary = cluster.primary();
    let rolled_back = cluster.all_but([primary])[..3].to_vec();
    for kind in ["prepare", "pulled"] {
        cluster.lose(Messages::of(kind).to(rolled_back.clone()));
    }
    let call = raise_call(&mut cluster);
    let token = cluster.call(primary, call);
    cluster.settle().stop(rolled_back.clone()).heal();
    cluster
        .install(rolled_back.clone(), OLD)
        .start(rolled_back.clone());
    run_until_outdated(&mut cluster, rolled_back[0]);
    assert!(cluster.response(token).is_err());
    assert_eq!(cluster.status(primary).level, OLD);

    // The primary has the raise in its log, so it cannot be downgraded to the old release, although
    // the raise is uncommitted.
    assert_old_is_refused(cluster.crash([primary]), primary);
    cluster
        .stop(0..6)
        .install(0..6, NEW)
        .start(0..6)
        .assert_serves();
    raise(&mut cluster).unwrap();
    assert_eq!(levels(&mut cluster), [NEW; 6]);
}

#[test]
fn rule_18_a_raise_that_is_truncated_stops_nobody_and_its_primary_can_go_back() {
    let mut cluster = ready_to_raise(Setup::of(6));
    let primary = cluster.primary();
    let call = raise_call(&mut cluster);
    cluster.partition([primary]).call(primary, call);
    assert_eq!(cluster.settle().status(primary).required_level, NEW);

    let others = cluster.all_but([primary]);
    cluster
        .stop(others.clone())
        .install(others.clone(), OLD)
        .start(others.clone());
    cluster.assert_served_by(others).heal();
    assert_eq!(levels(&mut cluster), [OLD; 6]);
    cluster.run_for(seconds(1));
    roll(&mut cluster, [primary], OLD);
    assert!(!cluster.has_event(|event| matches!(event, Event::Stopped(_))));
}

#[test]
fn rule_18_a_disk_with_an_uncommitted_raise_requires_its_level_through_restarts() {
    let mut cluster = ready_to_raise(Setup::of(6));
    let primary = cluster.primary();
    let call = raise_call(&mut cluster);
    cluster.partition([primary]).call(primary, call);
    cluster.settle();
    for _ in 0..2 {
        cluster.crash([primary]).start([primary]);
        let status = cluster.run_for(seconds(5)).status(primary);
        assert_eq!((status.level, status.required_level), (OLD, NEW));
    }
    assert_old_is_refused(cluster.crash([primary]), primary);
}

#[test]
fn rule_18_a_raise_reaches_the_log_only_after_the_superblock_requires_its_level() {
    let mut cluster = ready_to_raise(Setup::of(6));
    let backup = (cluster.primary() + 1) % 6;
    // Stall the backup's superblock lane until its periodic check of the superblock is stuck there.
    // During that check the backup may write its log but not its superblock, which gives it the
    // chance to write the raise too early.
    cluster
        .run_for(seconds(1))
        .stall([backup], Lane::Superblock);
    let before = contents(cluster.run_for(seconds(6)), backup);
    raise(&mut cluster).unwrap();
    assert!(
        contents(&cluster, backup) == before,
        "the raise was written first"
    );
}

#[test]
fn rule_18_an_unflushed_raise_in_a_disk_image_is_checked_against_that_images_superblock() {
    let mut cluster = ready_to_raise(Setup::of(6));
    let primary = cluster.primary();
    let backup = (primary + 1) % 6;
    let before = cluster.run_for(seconds(1)).disk_image(backup);
    let end = cluster.status(backup).durable;
    // A failed flush keeps, drops or tears the raise at random, so take an image after each of
    // several.
    for _ in 0..8 {
        cluster.arm_fault([backup], Fault::FailedFlush, Files::Log);
    }
    let call = raise_call(&mut cluster);
    cluster.call(primary, call);
    let mut images = Vec::new();
    for failures in 1..=8 {
        cluster.run_until("the backup fails to flush the raise", |it| {
            it.world.coverage.injected(Fault::FailedFlush) >= failures
        });
        images.push(cluster.disk_image(backup));
    }

    let mut has_found_raise = false;
    let batches = ["prepare", "pulled"].map(|kind| Messages::of(kind).to([backup]));
    cluster.settle();
    for kind in batches {
        cluster.lose(kind);
    }
    for image in &images {
        // The last superblock that the machine flushes requires only the old level.
        cluster.roll_back(backup, &before).start([backup]).settle();
        assert_eq!(cluster.status(backup).required_level, OLD);

        // This start flushes the raise before it writes any superblock.
        cluster.roll_back(backup, image).start([backup]).settle();
        let status = cluster.status(backup);
        if status.durable > end {
            assert_eq!(status.required_level, NEW);
            has_found_raise = true;
        }
    }
    assert!(has_found_raise, "no image has the raise");
}

#[test]
fn rule_18_an_old_release_does_not_apply_a_raise_that_its_superblock_has_forgotten() {
    let mut cluster = ready_to_raise(Setup::of(6));
    let primary = cluster.primary();
    let backup = (primary + 1) % 6;
    let before = cluster.run_for(seconds(1)).disk_image(backup).medium;
    // No replica applies the raise, so no peer's message can tell the old release to stop.
    let call = raise_call(&mut cluster);
    cluster.stall(0..6, Lane::Apply).call(primary, call);

    cluster.settle().crash([backup]).tamper([backup], |drive| {
        drive.medium.roll_back(&before, is_superblock)
    });
    cluster.unstall([backup], Lane::Apply);
    run_until_outdated(cluster.install([backup], OLD).start([backup]), backup);
    assert_eq!(cluster.status(backup).level, OLD);
}

#[test]
fn rule_18_an_old_release_on_an_empty_or_old_disk_stops_without_writing() {
    let mut cluster = ready_to_raise(Setup::of(6).tiny());
    let backup = (cluster.primary() + 1) % 6;
    let image = cluster.disk_image(backup);
    raise(&mut cluster).unwrap();
    cluster.commit_blocks(40);
    for is_empty in [false, true] {
        match is_empty {
            true => cluster.stop([backup]).wipe([backup]),
            false => cluster.stop([backup]).roll_back(backup, &image),
        };
        let before = contents(&cluster, backup);
        run_until_outdated(cluster.install([backup], OLD).start([backup]), backup);
        assert!(contents(&cluster, backup) == before, "the disk was changed");
        roll(&mut cluster, [backup], NEW);
    }
    assert_eq!(levels(&mut cluster), [NEW; 6]);
}

#[test]
fn rule_18_a_running_old_release_takes_no_checkpoint_from_newer_peers() {
    let mut cluster = ready_to_raise(Setup::of(6).tiny());
    let primary = cluster.primary();
    let backup = (primary + 1) % 6;
    raise(cluster.cut(cluster.all_but([backup]), [backup])).unwrap();
    cluster
        .stop([backup])
        .install([backup], OLD)
        .start([backup]);
    cluster.commit_blocks(60).run_for(seconds(10));

    // The backup hears only two peers at the newer level, which are too few to make it stop. It
    // must still accept no log blocks from them.
    let durable = cluster.status(backup).durable;
    let unheard = cluster.all_but([primary, backup])[1..].to_vec();
    cluster.heal().cut(unheard, [backup]).run_for(seconds(10));
    let status = cluster.status(backup);
    assert_eq!((status.durable, status.stopped), (durable, None));
    assert!(
        status.trouble.contains("does not offer"),
        "{}",
        status.trouble
    );
    run_until_outdated(cluster.heal(), backup);
}

#[test]
fn rule_18_a_disk_that_takes_a_peers_checkpoint_requires_its_level_at_once() {
    let mut cluster = ready_to_raise(Setup::of(6).tiny());
    let backup = (cluster.primary() + 1) % 6;
    raise(&mut cluster).unwrap();
    cluster.commit_blocks(60).stop([backup]).wipe([backup]);
    cluster
        .lose(Messages::of("blocks").to([backup]))
        .start([backup]);
    cluster.run_until("it has skipped to a checkpoint", |it| {
        it.status(backup).durable.0 > 0
    });
    assert_old_is_refused(cluster.crash([backup]), backup);
}

#[test]
fn a_restore_to_before_a_raise_raises_the_ledger_again() {
    for keeps_raise in [false, true] {
        let mut cluster = ready_to_raise(Setup {
            buckets: 1,
            ..Setup::of(6).tiny()
        });
        let paid = cluster.commit_blocks(20).commit(transfer(1, 2, 5));
        raise(&mut cluster).unwrap();
        cluster
            .commit_blocks(40)
            .assert_archived()
            .destroy_all_disks();
        let target = Target::Position(paid.position + u64::from(keeps_raise));
        let plan = cluster.restore(
            &Settings {
                target,
                ..Settings::default()
            },
            &[],
        );
        assert_old_is_refused(&mut cluster, 0);
        cluster.start(0..6).open(&plan).assert_holds(paid);
        assert_eq!(levels(&mut cluster), [NEW; 6]);
        let mut log = cluster.read_log();
        log.retain(|it| it.result.is_some_and(|it| it.0.raises_level().is_some()));
        assert_eq!(log.len(), 1);
    }
}

#[test]
fn a_recovery_raises_the_ledger_and_leaves_it_closed() {
    let mut cluster = founded_with_old(0..6, Setup::of(6));
    let paid = cluster.commit(transfer(1, 2, 5));

    let plan = cluster.crash(0..6).recover(0..6);

    assert!(plan.report().leaves_closed);
    (0..6).for_each(|replica| assert_old_is_refused(&mut cluster, replica));
    cluster.start(0..6).open(&plan).assert_holds(paid);
    assert_eq!(levels(&mut cluster), [NEW; 6]);
    cluster.assert_guarantees_hold();
}

/// Starts a cluster of the release that offers level 6, and makes a payment.
fn paid_at_level_6() -> (Cluster, mendlog_sim::Paid) {
    let mut cluster = Cluster::formatted(Setup::of(6));
    cluster.install(0..6, Level::V6).start(0..6);
    cluster.commit_all((1..=4).map(|id| Operation::Account(account(id))));
    let paid = cluster.commit(transfer(1, 2, 5));
    roll(&mut cluster, 0..6, NEW);
    (cluster, paid)
}

#[test]
fn a_proven_recovery_at_level_6_raises_nothing_stops_nobody_and_can_be_rolled_back() {
    let (mut cluster, paid) = paid_at_level_6();

    let plan = cluster.crash(0..6).recover(0..6);

    assert!(!plan.report().leaves_closed);
    assert_eq!(plan.report().cautions, []);
    cluster.install(0..3, Level::V6).start(0..6);
    cluster.assert_holds(paid).commit(transfer(1, 2, 6));
    assert_eq!(levels(&mut cluster), [Level::V6; 6]);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_recovery_at_level_6_that_may_lose_entries_raises_the_ledger() {
    let (mut cluster, _) = paid_at_level_6();

    let plan = cluster.crash(0..6).wipe(0..4).recover(0..6);

    assert!(plan.report().leaves_closed);
    cluster.start(0..6).open(&plan).assert_converges();
    assert_eq!(levels(&mut cluster), [NEW; 6]);
}

#[test]
fn the_raise_in_a_plan_does_not_give_the_ledger_a_key_that_anyone_could_compute() {
    let mut cluster = Cluster::formatted(Setup {
        buckets: 1,
        ..Setup::of(6)
    });
    cluster.install([5], OLD).start(0..6).run_for(seconds(5));
    assert!(cluster.status(0).commit.0 > 0, "no store is recorded");
    cluster.assert_archived().destroy_all_disks();

    let plan = cluster.restore(&Settings::default(), &[]);

    cluster.start(0..6).run_for(seconds(5));
    assert_eq!(cluster.status(0).receipts.first, None);
    cluster.open(&plan).assert_serves();
    assert!(cluster.status(0).receipts.first.is_some());
}

#[test]
fn a_control_of_a_higher_level_is_refused_only_if_no_copy_of_it_has_run() {
    let mut cluster = crate::fixtures::before_the_raise(Setup::of(6));
    let primary = cluster.primary();
    let behind = (primary + 1) % 6;
    let named = crate::id_window::named_now(&cluster, transfer(1, 2, 1));
    let request = cluster.request(named);
    let call = Call::Write(request.clone());
    let end = cluster.status(primary).commit;
    let refusal = Err(Rejection::LevelTooLow(Level::V6));
    assert_eq!(cluster.ask(behind, call.clone()), refusal);
    assert_eq!(cluster.settle().status(primary).commit, end);

    // One replica hears neither of the raise nor of the control, and is then sent a retry.
    cluster.pause([behind]).partition([behind]);
    raise(&mut cluster).unwrap();
    let first_answer = cluster.ask(primary, call.clone());
    assert!(first_answer.is_ok());
    let retry = cluster.resume([behind]).call(behind, call);
    cluster.run_for(millis(20)).heal();
    let answer = cluster.response(retry);
    assert!(
        answer == first_answer || matches!(answer, Err(Rejection::Unavailable(_))),
        "{answer:?}"
    );
    cluster.assert_guarantees_hold();
}
