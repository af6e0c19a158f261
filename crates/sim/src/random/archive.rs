//! The archive in random runs: which seeds have an archive, and how its buckets misbehave.
//!
//! The phases of a run that require the cluster to serve (liveness phases) do not end a bucket's
//! outages or wrong answers, because payments must not depend on the archive. Bucket faults are
//! ended only at random, or when a replica, a restore or a check cannot go on without the archive.

use std::time::Duration;

use mendlog_archive::{BucketId, Identity, OutageCause};
use mendlog_base::ReplicaSet;
use mendlog_replica::{Call, Event, Reply};
use mendlog_store::{Address, FileName, LedgerId, TableKind};

use mendlog_ledger::StoreName;
use mendlog_replica::Founding;

use crate::check::{Guarantee, ensure};
use crate::{
    BucketLie, Cluster, Fault, Rng, Setup, SimulatedBucket, World, micros, millis, seconds,
};

/// How long a call to a hung bucket takes to time out. It is shorter than the real timeout, to keep
/// runs short.
const HANG: Duration = seconds(4);
/// At the end of a run, more payments are committed until the current epoch is full, so that there
/// is a fresh epoch to archive. That is done only if an epoch has at most this many blocks.
const SHORT_EPOCH_BLOCKS: u32 = 64;

const LIES: [(BucketLie, Fault); 7] = [
    (BucketLie::LostPut, Fault::LostPut),
    (BucketLie::GarbledPut, Fault::GarbledPut),
    (BucketLie::UnacknowledgedPut, Fault::UnacknowledgedPut),
    (BucketLie::GarbledGet, Fault::GarbledGet),
    (BucketLie::FalseNotFound, Fault::FalseNotFound),
    (BucketLie::StaleList, Fault::StaleList),
    (BucketLie::LatePut, Fault::UnacknowledgedPut),
];

/// Injects faults into the buckets. It has its own random number generator, so that bucket faults
/// do not change which other faults a seed produces.
pub(super) struct BucketFaults {
    rng: Rng,
    /// The incarnation, and the stores that its log was last seen to record. They are remembered so that
    /// objects can also be destroyed while every replica is down or is starting.
    recorded: (Option<Founding>, Vec<StoreName>),
}

impl BucketFaults {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            rng: Rng::new(seed.rotate_left(29)),
            recorded: (None, Vec::new()),
        }
    }

    /// Gives a third of the seeds an archive. In half of the runs with an archive, replicas also
    /// keep local history only briefly, so that they prune it during the run.
    pub(super) fn configure(&mut self, setup: &mut Setup) {
        if self.rng.one_in(3) {
            setup.buckets = self.rng.of(&[1, 2, 2]);
            setup.keep = self
                .rng
                .of(&[Duration::ZERO, seconds(2), Duration::MAX, Duration::MAX]);
        }
    }

    /// Draws a third anchor and each bucket's speed, and occasionally fills the first bucket with another ledger's
    /// objects.
    pub(super) fn prepare(&mut self, world: &mut World) {
        if world.buckets.len() == 2 && self.rng.one_in(2) {
            world.add_anchor();
        }
        for bucket in world.buckets.iter().chain(&world.anchor) {
            let mut service = bucket.service();
            service.latency = self.rng.span(micros(100), millis(8));
            service.timeout = HANG;
            service.heals_when_needed = true;
        }
        if let Some(bucket) = world.buckets.first().filter(|_| self.rng.one_in(10)) {
            let other = Identity {
                ledger: LedgerId(self.rng.any()),
                bucket: BucketId(self.rng.any()),
                cluster: world.setup.cluster().name,
                replicas: world.setup.replicas,
                geometry: world.setup.geometry,
            };
            other.claim(&*bucket.objects).expect("the bucket is empty");
            bucket.service().foreign_objects = Some(bucket.objects.with_objects(|all| all.clone()));
            world.inject(Fault::ForeignBucket, format_args!("bucket 0"));
        }
    }

    /// With probability 1/2, injects a fault into a random bucket or heals that bucket.
    pub(super) fn inject(&mut self, world: &mut World) {
        if world.buckets.is_empty() || self.rng.one_in(2) {
            return;
        }
        let recorded = world.recorded_stores();
        if !recorded.is_empty() || self.recorded.0 != world.recovered {
            self.recorded = (world.recovered, recorded);
        }
        let all = Vec::from_iter(world.buckets.iter().chain(&world.anchor).cloned());
        let nth = self.rng.below(all.len());
        let bucket = all[nth].clone();
        if !bucket.service().heals_when_needed {
            // `heals_when_needed` is cleared once a replica has needed this bucket to recover
            // pruned history. From then on the bucket must stay healthy, so inject no more faults
            // into it.
            return;
        }
        let fault = match self.rng.below(12) {
            0 => {
                let count = self.rng.scale(1..=world.machines.len() as u64) as usize;
                let victims = self.rng.several(count, world.setup.everyone().iter());
                bucket.service().hangs_for = victims.into_iter().collect::<ReplicaSet>();
                Fault::HungBucket
            }
            1 => {
                let causes = [
                    OutageCause::Unreachable,
                    OutageCause::Refused,
                    OutageCause::Full,
                ];
                bucket.service().outage = Some(self.rng.of(&causes));
                Fault::BucketOutage
            }
            2..=4 => {
                let (lie, fault) = self.rng.of(&LIES);
                let mut service = bucket.service();
                service.lies.retain(|&(other, _)| other != lie);
                service.lies.push((lie, self.rng.of(&[0.01, 0.1, 0.3])));
                fault
            }
            // Never destroy objects in the last bucket. Pruned history exists only in the buckets,
            // and Durable needs one copy of each entry, so one bucket must keep all its objects.
            // Only a plan could do without most of the anchors.
            5 | 6
                if nth + 1 != world.buckets.len()
                    && bucket.service().foreign_objects.is_none()
                    && world.can_spare_anchor(&bucket, &self.recorded.1) =>
            {
                self.destroy(&bucket)
            }
            _ => {
                bucket.heal();
                return world.trace(format_args!("bucket {nth} behaves"));
            }
        };
        world.inject(fault, format_args!("bucket {nth}"));
    }

    fn destroy(&mut self, bucket: &SimulatedBucket) -> Fault {
        let count = self.rng.scale(1..=20) as usize;
        let keys = self.rng.several(count, bucket.keys(""));
        match self.rng.below(4) {
            0 => {
                bucket.remove("");
                Fault::EmptiedBucket
            }
            1 => {
                keys.iter().for_each(|key| _ = bucket.remove(key));
                Fault::LostObject
            }
            2 => {
                keys.iter().for_each(|key| _ = bucket.make_unreadable(key));
                Fault::UnreadableObject
            }
            _ => {
                keys.iter().for_each(|key| _ = bucket.corrupt(key));
                Fault::CorruptObject
            }
        }
    }
}

/// Ends the buckets' outages and wrong answers, and empties any bucket that holds another ledger.
pub(super) fn heal_buckets(world: &mut World) {
    for bucket in world.buckets.iter().chain(&world.anchor) {
        bucket.heal();
        if bucket.service().foreign_objects.take().is_some() {
            bucket.objects.with_objects(|objects| objects.clear());
            bucket.service().has_replaced_foreign = true;
        }
    }
}

/// Heals the buckets if history has been pruned and a replica has had to wait for a block that no
/// peer has. The archive may then hold the only copy of the block. Payments continue without the
/// block, but no disk can be fully repaired until the archive is reachable.
pub(super) fn heal_buckets_if_needed(cluster: &mut Cluster) {
    let is_on_no_replica = |event: &Event| matches!(event, Event::AwaitingArchive(_));
    if cluster.world.truth.pruned().0 > 0 && cluster.has_event(is_on_no_replica) {
        heal_buckets(&mut cluster.world);
    }
}

/// Has a replica scrub its disk while the buckets may be faulty, with the same time limit as
/// [`Cluster::scrub`].
///
/// A scrub does not end while a damaged block waits for the archive. So if the scrub is slow and
/// the replica [needs the archive](needs_archive), the buckets are healed. Any other scrub must end
/// with the buckets' faults in place.
#[track_caller]
pub fn scrub_despite_bucket_faults(cluster: &mut Cluster, replica: u8) {
    let token = cluster.call(replica, Call::Scrub);
    let deadline = cluster.world.now() + Cluster::RECOVERY * 4;
    let patience = Cluster::RECOVERY / 3;
    while !cluster.wait(patience, patience, |cluster| cluster.is_answered(token)) {
        ensure!(
            cluster.world.now() < deadline,
            Guarantee::Live,
            "replica {replica} never finished its scrub\n{}",
            cluster.describe()
        );
        if needs_archive(cluster, replica) {
            heal_buckets_if_needed(cluster);
        }
    }
    let response = cluster.response(token);
    ensure!(
        matches!(response, Ok(Reply::Scrubbed(_))),
        Guarantee::Convergent,
        "replica {replica} would not scrub: {response:?}"
    );
}

/// Whether this replica's status says that it is waiting for the archive now. A wait for a segment
/// index does not count if a peer that has pruned no further has the block intact.
fn needs_archive(cluster: &Cluster, replica: u8) -> bool {
    let status = cluster.status(replica);
    if status.damaged_blocks == 0 || !status.trouble.contains("the archive is not answering") {
        return false;
    }
    let awaited = cluster
        .replica_events(replica)
        .filter_map(|event| match event {
            Event::AwaitingArchive(address) => Some(*address),
            _ => None,
        });
    let (file, index) = match awaited.last() {
        Some(address @ Address::Table(name, _)) if name.kind == TableKind::SegmentIndex => {
            (FileName::Table(name), address.index())
        }
        other => return other.is_some(),
    };
    !cluster.running().iter().any(|peer| {
        if peer.0 == replica || cluster.status(peer.0).pruned > status.pruned {
            return false;
        }
        let medium = &cluster.world.drive(peer).medium;
        let copy = medium.read(file, index, 1);
        copy.is_ok_and(|copy| medium.intended((file, index)) == Some(&copy))
    })
}

/// Heals the buckets, and waits for any calls that were hanging.
pub(super) fn await_healthy_buckets(cluster: &mut Cluster) {
    if !cluster.world.buckets.is_empty() {
        heal_buckets(&mut cluster.world);
        cluster.run_for(HANG + seconds(1));
    }
}

/// Asserts that every bucket eventually holds the whole log again, whatever faults it suffered. A
/// healthy cluster and a scrub must be enough to repair the buckets.
pub(super) fn assert_archive_recovers(cluster: &mut Cluster) {
    if cluster.world.buckets.is_empty() {
        return;
    }
    let geometry = cluster.world.setup.geometry;
    if geometry.epoch_segments() * geometry.segment_blocks <= SHORT_EPOCH_BLOCKS {
        // End one more epoch, to get a new end-of-epoch checkpoint to upload. The files of the
        // previous one may have been damaged on every replica.
        let ended = cluster.ended_epochs();
        while cluster.ended_epochs() == ended {
            cluster.assert_serves();
        }
        cluster.assert_archived();
        return;
    }
    let is_whole = |cluster: &Cluster| {
        let world = &cluster.world;
        (0..world.buckets.len())
            .all(|nth| world.archived_blocks(nth) == world.truth.committed().len())
    };
    let deadline = cluster.world.now() + Cluster::RECOVERY * 4;
    while !is_whole(cluster) {
        ensure!(
            cluster.world.now() < deadline,
            Guarantee::Durable,
            "the archive never got the whole log\n{}",
            cluster.describe()
        );
        cluster.run_for(seconds(1));
    }
}
