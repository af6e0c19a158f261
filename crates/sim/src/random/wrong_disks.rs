//! Random cold starts with as many wrong disks as the guarantees allow (rules 8 and 19).
//!
//! A wrong disk is old, or is from a copy of the cluster that started cold, usually at the same
//! addresses. The cluster may serve or wait. It must not lose a payment or take one of the copy's,
//! and it must serve once the operator has done what the status says.

use mendlog_base::ReplicaId;
use mendlog_replica::WaitKind;
use mendlog_store::LogBlock;

use crate::check::{Guarantee, ensure};
use crate::{
    Cluster, Coverage, Image, Mark, Messages, Paid, Rng, Setup, Trace, micros, millis, seconds,
    transfer,
};

/// Cuts a cluster's power, and starts it with up to three wrong disks among six.
///
/// # Panics
///
/// If a guarantee is violated, or a replica panics.
pub fn simulate_wrong_disks(seed: u64, replicas: u8, trace: Trace) -> Coverage {
    start_with_wrong_disks(seed, replicas, trace, |_, _| {})
}

/// The same, with a copy that is made while a batch is in flight. Either cluster, both or neither may
/// come to commit it.
///
/// # Panics
///
/// If a guarantee is violated, or a replica panics.
pub fn simulate_copy_in_flight(seed: u64, replicas: u8, trace: Trace) -> Coverage {
    start_with_wrong_disks(seed, replicas, trace, |cluster, rng| {
        let primary = cluster.primary();
        let mut unreached = cluster.all_but([primary]);
        unreached.retain(|_| rng.one_in(2));
        cluster.lose(Messages::of("prepare").to(unreached));
        cluster.submit(primary, transfer(3, 4, 1));
        let committed = cluster.world.truth.commit_position();
        cluster.run_until("a disk has the batch", |it| {
            it.all()
                .iter()
                .any(|&nth| it.status(nth).durable > committed)
        });
        cluster.heal();
    })
}

/// `before_copy` is the last thing that happens to the cluster before it is copied.
fn start_with_wrong_disks(
    seed: u64,
    replicas: u8,
    trace: Trace,
    before_copy: fn(&mut Cluster, &mut Rng),
) -> Coverage {
    let mut rng = Rng::new(seed.rotate_left(11) ^ u64::from(replicas));
    let setup = Setup::draw(seed, replicas, &mut rng);
    let mut copy = Cluster::with(setup.clone());
    let mut cluster = Cluster::with(Setup { trace, ..setup });
    let all = cluster.all();
    for it in [&mut cluster, &mut copy] {
        before_copy(it.run_for(seconds(1)), &mut Rng::new(seed));
    }

    if rng.one_in(4) {
        copy.readdress(all.clone(), 1);
    }
    copy.reboot(all.clone()).assert_converges();
    let staging = live_until_power_cut(&mut copy, 7, &mut rng);
    let real = live_until_power_cut(&mut cluster, 100, &mut rng);

    let fewest = cluster.world.setup.cold_start_quorum();
    let count = rng.of(&[fewest, all.len() - 1, all.len(), all.len()]);
    let started = rng.several(count.max(fewest), all.clone());
    let (right, wrong) = started.split_at(fewest - 1);
    let mut copies = Vec::new();
    for &replica in wrong {
        let index = usize::from(replica);
        match rng.below(5) {
            0 => {}
            1 | 2 => {
                let snapshot = rng.pick(real.snapshots.iter()).expect("there is one");
                cluster.roll_back(replica, &snapshot[index]);
            }
            _ => {
                copies.push(replica);
                mount_copy(&mut cluster, &mut copy, replica, &staging.last_disks[index]);
            }
        }
    }

    // The right disks start first, because only those that answer in time are witnesses.
    cluster.start(right.iter().copied()).run_for(seconds(1));
    for &replica in wrong {
        let pause = rng.span(micros(10), millis(900));
        cluster.start([replica]).run_for(pause);
    }
    cluster.run_for(seconds(8));
    follow_the_status(&mut cluster, &copies, &real.last_disks);

    let balance = cluster.balance(2);
    ensure!(
        balance == 100 * real.payments.len() as i64,
        Guarantee::Wary,
        "the balance is {balance} after {} payments of 100",
        real.payments.len()
    );
    for paid in real.payments {
        cluster.assert_holds(paid);
    }
    cluster.assert_guarantees_hold();
    cluster.world.coverage.clone()
}

/// Gives a replica the copy's disk. One that has recorded no commit that the cluster contradicts may
/// rejoin as an old one does, but its word commits nothing.
fn mount_copy(cluster: &mut Cluster, copy: &mut Cluster, replica: u8, disk: &Image) {
    let recorded = copy.start([replica]).status(replica).commit;
    let mut heads = copy.world.truth.committed().iter().map(LogBlock::head);
    let commit = heads.find(|it| it.position == recorded);
    let world = &mut cluster.world;
    let mut own = world.truth.committed().iter().map(LogBlock::head);
    if let Some(commit) = commit.filter(|&commit| own.all(|it| it != commit)) {
        if !world.truth.continues_committed(commit) {
            return world.mount_foreign(ReplicaId(replica), disk);
        }
        // The disk has the batch, although it may have flushed it only in the copy.
        for block in world.truth.uncommitted_through(commit) {
            let bytes = block.block().bytes().clone();
            world.truth.observe_durable(ReplicaId(replica), bytes);
        }
        world.truth.copys_commit = Some(commit);
        world.coverage.reach(Mark::CopyCommittedBatchInFlight);
    }
    world.roll_back(ReplicaId(replica), disk);
}

/// Acts as an operator who knows which disks are a copy's, but not which are old.
fn follow_the_status(cluster: &mut Cluster, copies: &[u8], own_disks: &[Image]) {
    let all = cluster.all();
    let mut strays = copies.to_vec();
    strays.retain(|&it| !cluster.is_caught_up(it));
    cluster.crash(strays.clone()).run_for(seconds(1));
    for replica in strays {
        cluster.roll_back(replica, &own_disks[usize::from(replica)]);
    }
    cluster.start(all).run_for(seconds(3));
    if cluster.find_wait(WaitKind::Log).is_some() {
        cluster.world.coverage.reach(Mark::LogAccepted);
    }
    cluster.always_end_waits(WaitKind::Log);
    cluster.commit_blocks(1).assert_converges();
}

/// What a cluster leaves behind.
struct Life {
    payments: Vec<Paid>,
    /// The disks of all replicas, at several moments.
    snapshots: Vec<Vec<Image>>,
    last_disks: Vec<Image>,
}

/// Has a cluster change views, start cold and take payments of `amount`, while some replicas fall
/// behind or are left with entries that were never committed.
fn live_until_power_cut(cluster: &mut Cluster, amount: u64, rng: &mut Rng) -> Life {
    let all = cluster.all();
    let images = |it: &Cluster| -> Vec<_> { all.iter().map(|&n| it.disk_image(n)).collect() };
    let minority = all.len() - cluster.world.setup.quorum();
    let mut snapshots = vec![images(cluster)];
    let mut payments = Vec::new();
    for _ in 0..rng.below(4) {
        cluster.start(all.clone()).assert_converges();
        let primary = cluster.primary();
        let mut behind = rng.several(minority, all.clone());
        behind.truncate(rng.below(minority + 2));
        match rng.below(4) {
            0 => _ = cluster.reboot(all.clone()).assert_converges(),
            1 => _ = cluster.reboot([primary]).assert_converges(),
            2 => {
                behind.retain(|&it| it != primary);
                behind.truncate(minority - 1);
                behind.push(primary);
                cluster.partition(behind.clone());
                cluster.submit(primary, transfer(3, 4, amount));
                cluster.settle().crash(behind.clone()).heal();
            }
            _ => {}
        }
        snapshots.push(images(cluster));
        cluster.crash(behind);
        for _ in 0..rng.below(4) {
            payments.push(cluster.commit(transfer(1, 2, amount)));
        }
    }
    let last_disks = images(cluster.crash(all.clone()));
    Life {
        payments,
        snapshots,
        last_disks,
    }
}
