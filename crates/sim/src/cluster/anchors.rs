//! Operations on the anchors, and what the operator does when a cold start waits for one.

use std::sync::Arc;

use mendlog_archive::{BucketId, Identity, Reading, Register};
use mendlog_base::Level;
use mendlog_ledger::StoreName;
use mendlog_replica::{Call, Decision, Event, Reply, Wait, WaitKind};

use super::Cluster;
use crate::{ANCHOR_KEYS, SimulatedBucket, World, millis};

impl World {
    /// Adds a third anchor, which is `sim://9`. Each replica begins to use it after its next start.
    pub fn add_anchor(&mut self) -> Arc<SimulatedBucket> {
        let anchor = Arc::new(SimulatedBucket::new(9, self.setup.seed));
        self.anchor.insert(anchor).clone()
    }

    /// The register as the buckets really hold it. It is `None` until one of them has the ledger's identity.
    pub fn register(&self) -> Option<Register> {
        let identity = |it: &Arc<SimulatedBucket>| Identity::read(&*it.objects).ok();
        let own = (self.buckets.iter()).filter(|it| it.service().foreign_objects.is_none());
        let ledger = own.rev().find_map(identity)?.ledger;
        let all = self.buckets.iter().chain(&self.anchor);
        let readings = all.filter_map(|it| Reading::read(it.faultless_link(), ledger).ok());
        Some(Register::new(ledger, readings.collect()))
    }

    /// The URL of each anchor that has the newest record's set, in order.
    pub fn anchors(&self) -> Vec<String> {
        let Some(register) = self.register().filter(|it| !it.is_changing()) else {
            return Vec::new();
        };
        let urls = register.readings().iter().map(|it| it.url().to_owned());
        urls.filter(|it| register.anchor_at(it).is_some()).collect()
    }

    /// The stores that the running replicas know the log to record.
    pub(crate) fn recorded_stores(&self) -> Vec<StoreName> {
        let statuses = self.machines.iter().filter_map(|it| it.status()?.archive);
        let records = statuses.flat_map(|it| it.recorded);
        records.map(|it| it.name).collect()
    }

    /// Whether the store at `url` is new and still empty, and the log records no store. The replicas
    /// cannot tell it from the bare mount point of a store that is newer than their disks.
    fn is_new_first_store(&self, url: &str) -> bool {
        let mut named = self.buckets.iter().filter(|it| it.name == url);
        named.any(|it| it.keys("").is_empty() && it.service().has_replaced_foreign)
            && self.recorded_stores().is_empty()
    }

    /// Whether every other bucket is a sound anchor, and each other store is `recorded` in the log, so that a
    /// cold start needs no plan without this one.
    pub(crate) fn can_spare_anchor(
        &self,
        bucket: &SimulatedBucket,
        recorded: &[StoreName],
    ) -> bool {
        let anchors = self.anchors();
        let is_recorded = |url: &str| recorded.contains(&StoreName::of(url));
        let mut stores = self.buckets.iter();
        let mut all = self.buckets.iter().chain(&self.anchor);
        (stores.all(|it| it.name == bucket.name || is_recorded(&it.name)))
            && all.all(|it| {
                it.name == bucket.name || anchors.contains(&it.name) && !it.service().is_harmed
            })
    }
}

impl Cluster {
    /// Sends `mendlog anchor drop` to every replica. Returns whether any has taken it.
    pub fn try_drop_anchor(&mut self, url: &str) -> bool {
        let decision = Decision {
            kind: WaitKind::Store,
            subject: url.to_owned(),
        };
        let running = self.running();
        let ask =
            |replica: mendlog_base::ReplicaId| self.ask(replica.0, Call::EndWait(decision.clone()));
        let replies = Vec::from_iter(running.iter().map(ask));
        replies.contains(&Ok(Reply::WaitEnded { was_waiting: true }))
    }

    /// Asserts that the cluster waits for an anchor, and refuses writes and reads. Then declares it lost.
    #[track_caller]
    pub fn drop_awaited_anchor(&mut self) -> &mut Self {
        self.assert_waits(WaitKind::Store).end_wait(WaitKind::Store)
    }

    /// Asserts that the cluster waits for its stores, and refuses writes and reads. Then lets them answer
    /// just until the cold start has been cleared.
    #[track_caller]
    pub fn lend_stores_to_the_start(&mut self) -> &mut Self {
        self.assert_waits(WaitKind::Store);
        let buckets = self.world.buckets.clone();
        let faults = Vec::from_iter(buckets.iter().map(|it| {
            let mut service = it.service();
            (
                service.outage.take(),
                std::mem::take(&mut service.hangs_for),
            )
        }));
        let starts = |cluster: &Self| {
            let events = cluster
                .all()
                .into_iter()
                .flat_map(|it| cluster.replica_events(it));
            events
                .filter(|it| matches!(it, Event::ColdStartCleared(_)))
                .count()
        };
        let before = starts(self);
        let has_started = self.wait(Self::RECOVERY, millis(1), |it| starts(it) > before);
        assert!(
            has_started,
            "the cold start was not cleared\n{}",
            self.describe()
        );
        for (bucket, (outage, hangs_for)) in buckets.iter().zip(faults) {
            bucket.service().outage = outage;
            bucket.service().hangs_for = hangs_for;
        }
        self.settle()
    }

    /// Does what a cold start's wait calls for, if faults explain it. Returns whether that is to drop the
    /// anchor that it names. Unless it is new, only the first of two stores is dropped, since the last is never harmed.
    pub(super) fn attend_to_anchors(&mut self, wait: &Wait) -> bool {
        let world = &self.world;
        if wait.doubt.contains("has lost its identity") {
            self.identify_stores();
        }
        if wait.doubt.contains("is empty") && world.is_new_first_store(&wait.decision.subject) {
            return true;
        }
        let all = world.buckets.iter().chain(&world.anchor);
        let is_faulty =
            |it: &&Arc<SimulatedBucket>| it.has_garbled_record() || it.service().is_faulty();
        let faulty = Vec::from_iter(all.filter(is_faulty));
        let mut levels = self.running().iter().map(|it| self.status(it.0).level);
        // A start can do without the third anchor, but not without a store.
        let lacks_store = world.buckets.iter().any(|it| is_faulty(&it));
        let has_spare =
            world.anchors().len() == 3 && levels.all(|it| it >= Level::V6) && !lacks_store;
        if faulty.len() <= usize::from(has_spare) {
            return false;
        }
        if let Some(named) = faulty.iter().find(|it| it.name == wait.decision.subject) {
            let service = named.service();
            let is_first = world.buckets.len() == 2 && named.name == world.buckets[0].name;
            let is_lost = service.is_harmed || service.foreign_objects.is_some();
            if is_lost || is_first && world.setup.seed.is_multiple_of(2) {
                return true;
            }
        }
        for bucket in faulty {
            bucket.heal();
            bucket.remove_garbled_records();
        }
        false
    }

    /// Gives each store that has lost its identity a new one. As with `mendlog archive identify`, the
    /// store's own objects say which ledger it holds. One that has none gets the cluster's, which a
    /// replica on another ledger's disk cannot tell.
    fn identify_stores(&self) {
        let own = self.running().minus(self.world.those(|it| it.foreign));
        let founding = own.iter().find_map(|it| self.status(it.0).founding);
        let cluster = self.world.setup.cluster();
        for bucket in &self.world.buckets {
            let is_unreadable = bucket.service().unreadable.remove("mendlog-identity");
            let held = Identity::ledger_of_objects(&*bucket.objects).ok().flatten();
            let Some(ledger) = held.or(founding.filter(|_| is_unreadable).map(|it| it.ledger))
            else {
                continue;
            };
            let identity = Identity {
                ledger,
                bucket: BucketId(self.world.now().as_nanos() as u64),
                cluster: cluster.name.clone(),
                replicas: cluster.replicas,
                geometry: cluster.geometry,
            };
            _ = identity.claim(&*bucket.objects);
        }
    }
}

impl SimulatedBucket {
    /// Whether the anchor's last object was garbled as it was put. It stays so once the bucket behaves.
    pub(crate) fn has_garbled_record(&self) -> bool {
        let last = self.keys(ANCHOR_KEYS).pop();
        last.is_some_and(|it| self.service().garbled.contains(&it))
    }

    /// Removes the last objects of the anchor if they were garbled as they were put, and so are no fence.
    fn remove_garbled_records(&self) {
        let garbled = std::mem::take(&mut self.service().garbled);
        while let Some(last) = self
            .keys(ANCHOR_KEYS)
            .pop()
            .filter(|it| garbled.contains(it))
        {
            self.objects.with_objects(|all| all.remove(&last));
        }
    }
}
