//! The last part of a liveness phase: replicas that serve must go on doing so with slow disks.

use mendlog_base::ReplicaSet;
use std::time::Duration;

use crate::{Cluster, Mark, Rng, numbers};

/// In one phase out of four, slows the flushes of some disks of `core`, and checks that it still
/// serves, sometimes across a view change. A commit then takes up to half of a call's time.
pub(super) fn check_liveness_on_slow_disks(cluster: &mut Cluster, core: ReplicaSet) {
    let world = &cluster.world;
    let mut rng = Rng::new(world.setup.seed.rotate_left(11) ^ world.now().as_nanos() as u64);
    if !rng.one_in(4) {
        return;
    }
    let tuning = world.setup.tuning.clone();
    let count = rng.of(&[1, 1, 2, core.len()]);
    let slow = rng.several(count, numbers(core));
    cluster.slow_flushes(
        slow.clone(),
        tuning.call_timeout / rng.of(&[12, 12, 24, 100]),
    );
    cluster.assert_served_by(numbers(core));
    if let Some(primary) = cluster.leader().filter(|_| rng.one_in(2)) {
        cluster.pause([primary]).run_for(tuning.timeout * 2);
        cluster.resume([primary]);
    }
    cluster.assert_served_by(numbers(core));
    cluster.slow_flushes(slow, Duration::ZERO);
    cluster.world.coverage.reach(Mark::ServedOnSlowDisks);
}
