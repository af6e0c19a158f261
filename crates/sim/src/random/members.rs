//! Random runs in which an operator adds, seats and removes standbys among all the other faults.
//! Some also use every other feature, since features that each work alone may not work together.

use std::time::Duration;

use mendlog_replica::WaitKind;

use super::archive::BucketFaults;
use super::member_changes::MemberChanges;
use super::nemesis::Nemesis;
use crate::clients::{Clients, LateTraffic};
use crate::{Cluster, Coverage, Rng, Setup, Trace, millis, seconds};

/// Runs a cluster whose members change.
///
/// # Panics
///
/// If a guarantee is violated, or a replica panics.
pub fn simulate_members(seed: u64, replicas: u8, trace: Trace) -> Coverage {
    let mut rng = Rng::new(seed.rotate_left(13) ^ u64::from(replicas));
    let mut setup = Setup {
        trace,
        spares: rng.of(&[2, 3, 6]),
        ..Setup::draw(seed, replicas, &mut rng)
    };
    let mut bucket_faults = BucketFaults::new(seed);
    bucket_faults.configure(&mut setup);
    let clients = Clients::draw(rng.fork());
    let (mut cluster, mut nemesis) = run_faults(setup, bucket_faults, clients, false, &mut rng);
    nemesis.finish(&mut cluster);
    cluster.world.coverage.clone()
}

/// Runs a cluster that uses every feature at once, and then restarts all of it from its checkpoints.
///
/// # Panics
///
/// If a guarantee is violated, or a replica panics.
pub fn simulate_every_feature(seed: u64, replicas: u8, trace: Trace) -> Coverage {
    use_every_feature(seed, replicas, trace, false)
}

/// Like [`simulate_every_feature`], on a ledger that is loaded with an older history during the first faults.
///
/// # Panics
///
/// If a guarantee is violated, or a replica panics.
pub fn simulate_loading(seed: u64, replicas: u8, trace: Trace) -> Coverage {
    use_every_feature(seed, replicas, trace, true)
}

fn use_every_feature(seed: u64, replicas: u8, trace: Trace, loads: bool) -> Coverage {
    let mut rng = Rng::new(seed.rotate_left(19) ^ u64::from(replicas));
    let mut setup = Setup {
        trace,
        spares: rng.of(&[1, 2, 3]),
        buckets: rng.of(&[0, 1, 2]),
        keep: rng.of(&[Duration::ZERO, seconds(2), Duration::MAX]),
        ..Setup::draw(seed, replicas, &mut rng)
    };
    setup.geometry.segment_blocks = rng.of(&[8, 16, 40]);
    setup.tuning.statement_index_bytes = rng.of(&[0, 1 << 20, 1 << 30]);
    setup.id_window = LateTraffic::draw_window(&setup);
    let mut clients = Clients::draw(rng.fork());
    clients.use_every_feature(rng.fork());
    let (mut cluster, mut nemesis) =
        run_faults(setup, BucketFaults::new(seed), clients, loads, &mut rng);
    cluster
        .world
        .trace(format_args!("== every replica restarts"));
    nemesis.stop_all(&mut cluster);
    nemesis.finish(&mut cluster);
    cluster.world.coverage.clone()
}

/// Starts a cluster, and changes its members through several phases of faults.
fn run_faults(
    setup: Setup,
    mut bucket_faults: BucketFaults,
    mut clients: Clients,
    loads: bool,
    rng: &mut Rng,
) -> (Cluster, Nemesis) {
    let mut cluster = Cluster::formatted(setup);
    bucket_faults.prepare(&mut cluster.world);
    for kind in [WaitKind::Log, WaitKind::Store, WaitKind::Time] {
        cluster.always_end_waits(kind);
    }
    cluster.start(cluster.all());
    if loads {
        // This must come before the other clients' first accounts.
        cluster.begin_loading();
        clients.load(rng.fork(), cluster.world.now());
    }
    cluster.clients = Some(clients);
    cluster.run_for(seconds(1));
    super::draw_subscribers(&mut cluster, rng.fork());
    let mut changes = MemberChanges {
        rng: rng.fork(),
        due: Duration::ZERO,
    };
    for _ in 0..rng.below(8) {
        changes.act(&mut cluster);
        cluster.run_for(millis(300));
    }

    let mut nemesis = Nemesis::draw(rng.fork(), cluster.all().len() as u8);
    nemesis.bucket_faults = Some(bucket_faults);
    nemesis.member_changes = Some(changes);
    if loads {
        nemesis.random_faults(&mut cluster, rng.about(seconds(3)));
        let everyone = cluster.world.setup.everyone();
        nemesis.prepare_core(&mut cluster, everyone);
        cluster.run_for(rng.about(seconds(1))).end_loading();
        cluster.clients.iter_mut().for_each(Clients::note_opening);
    }
    for _ in 0..rng.within(2..=4) {
        nemesis.random_faults(&mut cluster, rng.about(seconds(2)));
        nemesis.check_liveness(&mut cluster);
        if rng.one_in(2) {
            let everyone = cluster.world.setup.everyone();
            nemesis.prepare_core(&mut cluster, everyone);
            cluster.run_for(seconds(1));
        }
    }
    (cluster, nemesis)
}
