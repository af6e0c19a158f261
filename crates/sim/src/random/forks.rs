//! Random runs in which a replica is started on a disk from a copy of the cluster (rule 17).
//!
//! The copy is a second cluster with the same seed, so it has the same identity and the same first
//! entries. Each of the two then goes its own way: it may change views, commit entries and prune.
//! The real cluster's checkers fail the run if one of the copy's entries is committed, or if the
//! forked replica ever counts.

use std::time::Duration;

use mendlog_archive::OutageCause;
use mendlog_replica::{Event, WaitKind};
use mendlog_store::LogBlock;

use super::archive::heal_buckets;
use crate::check::{Guarantee, ensure};
use crate::{Cluster, Coverage, Mark, Rng, Setup, Trace, micros, millis, seconds, transfer};

/// Starts one replica of a cluster on the disk of a forked copy, with or without a restart of the
/// others and an outage of the archive.
///
/// # Panics
///
/// If a guarantee is violated, or a replica panics.
pub fn simulate_fork(seed: u64, replicas: u8, trace: Trace) -> Coverage {
    let mut rng = Rng::new(seed.rotate_left(7) ^ u64::from(replicas));
    let mut setup = Setup::draw(seed, replicas, &mut rng);
    if rng.one_in(2) {
        setup = Setup {
            seed,
            buckets: 2,
            keep: Duration::ZERO,
            ..Setup::of(replicas).tiny()
        };
    }
    let mut copy = Cluster::with(setup.clone());
    let traced = Setup {
        trace,
        ..setup.clone()
    };
    let mut cluster = Cluster::with(traced.clone());
    // Some seeds first run another story, on clusters of its own and without drawing from `rng`.
    if seed % 7 == 3 {
        let (mut copy, mut cluster) = (Cluster::with(setup), Cluster::with(traced));
        cut_power_after_first_payment(&mut copy, &mut cluster, &mut rng.clone());
    }
    let has_own_addresses = !rng.one_in(3);
    if has_own_addresses {
        copy.readdress(0..replicas, 1);
    }
    // The others were cloned with their memory.
    let has_started_cold = has_own_addresses || seed % 3 != 1;
    if has_started_cold {
        copy.reboot(0..replicas).assert_converges();
    }
    go_own_way(&mut copy, 7, &mut rng);
    go_own_way(&mut cluster, 100, &mut rng);
    let victim = rng.of(&cluster.all());
    let others = cluster.all_but([victim]);
    if copy.status(victim).pruned_epochs > 0 {
        cluster.world.coverage.reach(Mark::PrunedForkMounted);
    }
    let has_later_view = copy.status(victim).view >= cluster.status(victim).view;
    let disk = copy.crash(copy.all()).disk_image(victim);
    let is_forked = !extends(&cluster, &copy);

    // After a restart, a copy that extends the cluster's log looks like the one holder of entries
    // that old disks have lost. If it was cloned with its memory, it wins (the limits in
    // docs/design/start-up.md).
    let may_win = is_forked && has_later_view && extends(&copy, &cluster);
    // And after a restart "a new view needs all three" of a cluster of three (docs/guarantees.md).
    let needs_every_disk = is_forked && replicas == 3;
    let is_restarted = !needs_every_disk && (has_started_cold || !may_win) && rng.one_in(2);
    if is_restarted {
        let count = rng.of(&[1, 2, others.len(), others.len()]);
        cluster.crash(rng.several(count, others.clone()));
    }
    if is_forked {
        cluster
            .world
            .mount_foreign(mendlog_base::ReplicaId(victim), &disk);
    } else {
        cluster.roll_back(victim, &disk);
    }
    if rng.one_in(3) {
        cluster.always_end_waits(WaitKind::Store);
        for bucket in &cluster.world.buckets {
            bucket.service().outage = Some(OutageCause::Refused);
        }
    }
    for replica in rng.several(replicas.into(), cluster.all()) {
        cluster
            .start([replica])
            .run_for(rng.span(micros(10), millis(300)));
    }
    cluster.run_for(rng.span(millis(100), seconds(5)));
    // Otherwise no view forms until the operator has stopped that replica and accepted the real log.
    if is_restarted && may_win {
        if cluster
            .stop([victim])
            .run_for(seconds(5))
            .leader()
            .is_none()
        {
            cluster.accept_log();
        }
        cluster.assert_served_by(others.clone());
        cluster.assert_converges().start([victim]);
    }
    cluster.assert_served_by(others);
    heal_buckets(&mut cluster.world);
    if is_forked {
        cluster.run_until("the forked replica stops", |cluster| {
            cluster.status(victim).stopped.is_some()
        });
        let mut events = cluster.replica_events(victim);
        ensure!(
            !events.any(|event| matches!(event, Event::StateTransferStarted(_))),
            Guarantee::Wary,
            "the log of replica {victim}, which has forked, was overwritten"
        );
        drop(events);
        cluster.world.coverage.reach(Mark::ForkRefused);
        // Let the forked process's last messages arrive before its disk is replaced.
        cluster.crash([victim]).run_for(seconds(1));
        cluster.wipe([victim]).start([victim]);
    }
    cluster.assert_converges().assert_guarantees_hold();
    cluster.world.coverage.clone()
}

/// Cuts the power as soon as a cluster's first payment since it was copied is acknowledged, and
/// starts it with one disk of the copy, which ran at the same addresses. Some replicas start late.
fn cut_power_after_first_payment(copy: &mut Cluster, cluster: &mut Cluster, rng: &mut Rng) {
    go_own_way(copy, 7, rng);
    let all = cluster.all();
    let victim = rng.of(&all);
    let disk = copy.crash(all.clone()).disk_image(victim);
    if rng.one_in(2) {
        cluster.reboot(all.clone());
    } else {
        cluster.run_for(rng.of(&[Duration::ZERO, millis(200), seconds(1)]));
    }
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.crash(all.clone());
    if extends(cluster, copy) {
        cluster.roll_back(victim, &disk);
    } else {
        let victim = mendlog_base::ReplicaId(victim);
        cluster.world.mount_foreign(victim, &disk);
    }
    for replica in rng.several(all.len(), all.clone()) {
        let pause = rng.of(&[millis(10), seconds(3)]);
        cluster.start([replica]).run_for(pause);
    }
    // The copy's disk may hold up the view change, until it is emptied.
    cluster.crash([victim]).run_for(seconds(1));
    cluster.always_end_waits(WaitKind::Log);
    cluster.wipe([victim]).start([victim]).assert_converges();
    cluster.assert_holds(paid).assert_guarantees_hold();
}

/// Changes a cluster's view a few times. It then commits nothing, or a payment of `amount` and some
/// more blocks, which may be enough for it to prune.
fn go_own_way(cluster: &mut Cluster, amount: u64, rng: &mut Rng) {
    for _ in 0..rng.below(4) {
        let primary = cluster.primary();
        cluster.reboot([primary]).assert_converges();
    }
    if !rng.one_in(3) {
        cluster.commit(transfer(1, 2, amount));
        for _ in 0..rng.of(&[0, 1, 3, 16]) {
            cluster.commit_blocks(4).run_for(millis(500));
        }
    }
    cluster.assert_converges().run_for(seconds(1));
}

/// Whether one cluster has committed everything that another has.
fn extends(longer: &Cluster, shorter: &Cluster) -> bool {
    let log = shorter.world.truth.committed();
    let same_index = longer.world.truth.committed().get(log.len() - 1);
    same_index.map(LogBlock::head) == log.last().map(LogBlock::head)
}
