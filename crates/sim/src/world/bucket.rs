//! The archive's simulated buckets: objects in memory, behind a service that can be slow, fail, or
//! return wrong results.
//!
//! All replicas share a [`SimulatedBucket`], and each reaches it over a [`BucketLink`] of its own,
//! which can be cut separately. Calls take effect at once. Their simulated durations are added up,
//! and the total delays the result of the job that made the calls.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mendlog_archive::{Bucket, BucketError, MemoryBucket, Outage, OutageCause, PutMode, Task};
use mendlog_base::{ReplicaId, ReplicaSet};
use parking_lot::{Mutex, MutexGuard};

use crate::{Rng, millis, seconds};

/// The prefix of the keys of an anchor's objects.
pub const ANCHOR_KEYS: &str = "mendlog-anchor/";

/// A way in which one call to a bucket can mislead its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BucketLie {
    /// A put is acknowledged, and nothing is stored.
    LostPut,
    /// A put stores other bytes than it was given.
    GarbledPut,
    /// A put succeeds, and its caller gets an error.
    UnacknowledgedPut,
    /// A get returns other bytes than are stored.
    GarbledGet,
    /// A get reports "not found", whether or not the object exists.
    FalseNotFound,
    /// A listing leaves out some keys.
    StaleList,
    /// A put of an anchor's object times out, and is stored during some later call.
    LatePut,
}

/// A bucket that all replicas share.
pub struct SimulatedBucket {
    /// The objects that the bucket really holds. A test may read or change them directly.
    pub objects: Arc<MemoryBucket>,
    pub(crate) name: String,
    service: Mutex<Service>,
}

/// How a bucket behaves at present.
pub struct Service {
    /// The time that each call takes.
    pub latency: Duration,
    /// The extra time that a call takes for each mebibyte transferred.
    pub time_per_mebibyte: Duration,
    /// The replicas whose calls hang until they time out.
    pub hangs_for: ReplicaSet,
    /// Whether every put hangs until it times out, although reads are answered.
    pub puts_hang: bool,
    /// How long a hanging call takes to time out.
    pub timeout: Duration,
    /// If set, calls fail for this reason without waiting for the timeout. [`OutageCause::Full`]
    /// fails only puts.
    pub outage: Option<OutageCause>,
    /// If set, the bucket has no room for an object of more bytes than this.
    pub room: Option<usize>,
    /// If set, each put of a key that contains this text fails.
    pub refused_keys: Option<String>,
    /// The kinds of wrong result that the bucket returns, each with its probability for a call of
    /// the matching type.
    pub lies: Vec<(BucketLie, f64)>,
    /// The keys of the objects whose every get fails, until the object is written again.
    pub unreadable: BTreeSet<String>,
    /// Every put that reached the bucket: the replica that made it, the key, and the size in bytes.
    pub puts: Vec<(ReplicaId, String, usize)>,
    /// How many calls of any kind it has had.
    pub calls: u64,
    /// How many bytes each replica has read.
    pub bytes_read: [u64; ReplicaId::LIMIT as usize],
    /// How many bytes of each object each replica has read.
    pub gets: BTreeMap<(String, ReplicaId), usize>,
    /// The wrong results that the bucket has returned so far.
    pub told: Vec<BucketLie>,
    /// Whether a fault may have destroyed an object since it was stored. While this flag is set,
    /// the checkers do not require the bucket to hold the epochs that the log declares archived.
    /// Nothing clears the flag automatically, but a test may clear it.
    pub is_harmed: bool,
    /// If the bucket belongs to another ledger, a copy of its objects. The checkers require that
    /// they never change.
    pub foreign_objects: Option<BTreeMap<String, Bytes>>,
    /// Whether the operator has put an empty bucket in the place of another ledger's.
    pub has_replaced_foreign: bool,
    /// If set, the bucket's faults end as soon as a replica needs pruned history to recover state
    /// that it has lost. No design could make progress without the archive in that case, so it
    /// would be wrong to fail the run. The flag is cleared when the faults end for this reason.
    pub heals_when_needed: bool,
    /// The replicas that reach another store under this bucket's name, each with that store.
    diverted: BTreeMap<ReplicaId, Arc<MemoryBucket>>,
    /// The keys of the objects that were garbled as they were put.
    pub(crate) garbled: BTreeSet<String>,
    /// The puts that have timed out, and have yet to arrive.
    late: Vec<(String, Bytes)>,
    pub(super) time_spent: Duration,
    rng: Rng,
}

/// One replica's connection to a bucket.
pub struct BucketLink {
    bucket: Arc<SimulatedBucket>,
    replica: ReplicaId,
}

impl SimulatedBucket {
    /// Creates an empty bucket that is fast and has no faults.
    pub fn new(number: u8, seed: u64) -> Self {
        let service = Service {
            latency: millis(10),
            time_per_mebibyte: millis(10),
            hangs_for: ReplicaSet::NONE,
            puts_hang: false,
            timeout: seconds(10),
            outage: None,
            room: None,
            refused_keys: None,
            lies: Vec::new(),
            unreadable: BTreeSet::new(),
            puts: Vec::new(),
            calls: 0,
            bytes_read: Default::default(),
            gets: BTreeMap::new(),
            told: Vec::new(),
            is_harmed: false,
            foreign_objects: None,
            has_replaced_foreign: false,
            heals_when_needed: false,
            diverted: BTreeMap::new(),
            garbled: BTreeSet::new(),
            late: Vec::new(),
            time_spent: Duration::ZERO,
            rng: Rng::new(seed ^ u64::from(number + 1) << 56),
        };
        Self {
            objects: Arc::default(),
            name: format!("sim://{number}"),
            service: Mutex::new(service),
        }
    }

    /// Locks the bucket's current behavior, to inspect it or to inject faults.
    pub fn service(&self) -> MutexGuard<'_, Service> {
        self.service.lock()
    }

    /// Creates the connection through which `replica` uses this bucket.
    pub fn link(self: &Arc<Self>, replica: ReplicaId) -> Arc<dyn Bucket> {
        Arc::new(BucketLink {
            bucket: self.clone(),
            replica,
        })
    }

    /// A connection to the real objects, under this bucket's name, that no fault or delay touches.
    pub fn faultless_link(&self) -> Arc<dyn Bucket> {
        let twin = Self {
            objects: self.objects.clone(),
            name: self.name.clone(),
            ..Self::new(0, 0)
        };
        Arc::new(twin).link(ReplicaId(0))
    }

    /// Makes these replicas reach a new, empty store in place of this one, as they would through a
    /// bare mount point or a mistyped URL. That store has no faults.
    pub fn divert(&self, whom: impl IntoIterator<Item = u8>) {
        self.divert_to(whom, Arc::default());
    }

    /// Like [`divert`](Self::divert), but to a store that may have objects.
    pub fn divert_to(&self, whom: impl IntoIterator<Item = u8>, other: Arc<MemoryBucket>) {
        let whom = whom.into_iter().map(|it| (ReplicaId(it), other.clone()));
        self.service().diverted.extend(whom);
    }

    /// Lets every replica reach this store again.
    pub fn end_diversions(&self) {
        self.service().diverted.clear();
    }

    /// Whether `replica` reaches another store in place of this one, and some key there contains
    /// `pattern`.
    pub(crate) fn is_diverted_to_key(&self, replica: ReplicaId, pattern: &str) -> bool {
        let other = self.service().diverted.get(&replica).cloned();
        other.is_some_and(|it| it.with_objects(|all| all.keys().any(|key| key.contains(pattern))))
    }

    /// Removes the objects whose keys contain `pattern`, and returns them. The empty pattern
    /// removes every object.
    pub fn remove(&self, pattern: &str) -> Vec<(String, Bytes)> {
        self.service().is_harmed = true;
        self.service().late.clear();
        self.objects.with_objects(|objects| {
            objects
                .extract_if(.., |key, _| key.contains(pattern))
                .collect()
        })
    }

    /// Flips a bit in each object whose key contains `pattern`, and returns how many there were.
    pub fn corrupt(&self, pattern: &str) -> usize {
        let victims = self.remove(pattern);
        let count = victims.len();
        for (key, bytes) in victims {
            let mut bytes = bytes.to_vec();
            let at = self.service().rng.below(bytes.len().max(1));
            bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 1);
            self.objects
                .with_objects(|objects| objects.insert(key, bytes.into()));
        }
        count
    }

    /// Makes every get fail for each object whose key contains `pattern`, as a bad sector does, until
    /// the object is written again. Returns how many there were.
    pub fn make_unreadable(&self, pattern: &str) -> usize {
        let keys = self.keys(pattern);
        let mut service = self.service();
        service.is_harmed = true;
        service.unreadable.extend(keys.iter().cloned());
        keys.len()
    }

    /// The keys that contain `pattern`, in order.
    pub fn keys(&self, pattern: &str) -> Vec<String> {
        self.objects.with_objects(|objects| {
            objects
                .keys()
                .filter(|key| key.contains(pattern))
                .cloned()
                .collect()
        })
    }

    /// Reports that a replica cannot make progress without the archive. The bucket heals if
    /// [`Service::heals_when_needed`] is set.
    pub(super) fn on_needed(&self) {
        let heals = std::mem::take(&mut self.service().heals_when_needed);
        if heals {
            self.heal();
        }
    }

    /// Ends all hangs, outages and wrong results. Objects that have been lost or corrupted stay so.
    pub fn heal(&self) {
        let mut service = self.service();
        service.hangs_for = ReplicaSet::NONE;
        service.puts_hang = false;
        service.refused_keys = None;
        service.outage = None;
        service.lies.clear();
        // A bucket in which no object at all can be read is having an outage.
        if self
            .keys("")
            .iter()
            .all(|key| service.unreadable.contains(key))
        {
            service.unreadable.clear();
        }
    }
}

impl Service {
    /// Whether some call may fail, give a wrong result, or find an object damaged or missing.
    pub(crate) fn is_faulty(&self) -> bool {
        self.outage.is_some()
            || !self.hangs_for.is_empty()
            || self.puts_hang
            || self.refused_keys.is_some()
            || !self.lies.is_empty()
            || self.is_harmed
            || self.foreign_objects.is_some()
            || !self.diverted.is_empty()
    }

    fn lies(&mut self, kind: BucketLie) -> bool {
        let chance = self
            .lies
            .iter()
            .find(|lie| lie.0 == kind)
            .map_or(0.0, |lie| lie.1);
        let strikes = self.rng.chance(chance);
        self.told.extend(strikes.then_some(kind));
        strikes
    }

    fn transfer(&mut self, bytes: usize) {
        self.time_spent += self
            .time_per_mebibyte
            .mul_f64(bytes as f64 / f64::from(1 << 20));
    }

    fn garble(&mut self, bytes: &[u8]) -> Bytes {
        let mut bytes = bytes.to_vec();
        let at = self.rng.below(bytes.len().max(1));
        match self.rng.below(3) {
            _ if bytes.is_empty() => {}
            0 => bytes[at] ^= 1 << self.rng.below(8),
            1 => bytes.truncate(at),
            _ => self.rng.fill(&mut bytes[at..]),
        }
        bytes.into()
    }
}

impl BucketLink {
    fn diversion(&self) -> Option<Arc<MemoryBucket>> {
        self.bucket.service().diverted.get(&self.replica).cloned()
    }

    fn begin(&self, is_put: bool) -> Result<MutexGuard<'_, Service>, Outage> {
        let mut service = self.bucket.service();
        service.calls += 1;
        let latency = service.latency;
        let timeout = service.timeout;
        if service.hangs_for.contains(self.replica) || is_put && service.puts_hang {
            service.time_spent += timeout;
            return Err(Outage::new(OutageCause::Unreachable, "the call timed out"));
        }
        service.time_spent += latency;
        if !service.late.is_empty() && service.rng.one_in(30) {
            let (key, bytes) = service.late.remove(0);
            _ = self.bucket.objects.put(&key, bytes, PutMode::Create);
        }
        match service
            .outage
            .filter(|&cause| is_put || cause != OutageCause::Full)
        {
            Some(cause) => Err(Outage::new(cause, "simulated")),
            None => Ok(service),
        }
    }
}

impl Bucket for BucketLink {
    fn name(&self) -> &str {
        &self.bucket.name
    }

    /// Simulates concurrency: the tasks run one after another, but the simulated time that is
    /// charged is only that of the slowest.
    fn run_concurrently(&self, tasks: Vec<Task<'_>>) {
        let before = std::mem::take(&mut self.bucket.service().time_spent);
        let mut slowest = Duration::ZERO;
        for task in tasks {
            task();
            slowest = slowest.max(std::mem::take(&mut self.bucket.service().time_spent));
        }
        self.bucket.service().time_spent = before + slowest;
    }

    fn put(&self, key: &str, mut bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        if let Some(other) = self.diversion() {
            return other.put(key, bytes, mode);
        }
        let mut service = self.begin(true)?;
        if service.room.is_some_and(|it| bytes.len() > it) {
            return Err(Outage::new(OutageCause::Full, "no space is left").into());
        }
        if (service.refused_keys.as_ref()).is_some_and(|it| key.contains(it)) {
            return Err(Outage::new(OutageCause::Throttled, "simulated").into());
        }
        service.transfer(bytes.len());
        service
            .puts
            .push((self.replica, key.to_owned(), bytes.len()));
        if service.lies(BucketLie::LostPut) {
            return Ok(());
        }
        if key.starts_with(ANCHOR_KEYS) && service.lies(BucketLie::LatePut) {
            service.late.push((key.to_owned(), bytes));
            return Err(Outage::new(OutageCause::Unreachable, "the call timed out").into());
        }
        // Garble only puts that create an object. Garbling an overwrite would destroy a good
        // object, which is a separate kind of fault.
        let is_garbled = mode == PutMode::Create && service.lies(BucketLie::GarbledPut);
        if is_garbled {
            bytes = service.garble(&bytes);
        }
        self.bucket.objects.put(key, bytes, mode)?;
        service.garbled.extend(is_garbled.then(|| key.to_owned()));
        service.unreadable.remove(key);
        if service.lies(BucketLie::UnacknowledgedPut) {
            return Err(Outage::new(OutageCause::Unreachable, "the connection was reset").into());
        }
        Ok(())
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        if let Some(other) = self.diversion() {
            return other.get(key, range);
        }
        let mut service = self.begin(false)?;
        if service.lies(BucketLie::FalseNotFound) {
            return Err(BucketError::NotFound);
        }
        let bytes = self.bucket.objects.get(key, range)?;
        if service.unreadable.contains(key) {
            let outage = Outage::new(OutageCause::Unreachable, "an internal error");
            return Err(BucketError::Unreadable(outage));
        }
        service.transfer(bytes.len());
        service.bytes_read[self.replica.index()] += bytes.len() as u64;
        *service.gets.entry((key.into(), self.replica)).or_default() += bytes.len();
        Ok(if service.lies(BucketLie::GarbledGet) {
            service.garble(&bytes)
        } else {
            bytes
        })
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        if let Some(other) = self.diversion() {
            return other.list(prefix, after, limit);
        }
        let mut service = self.begin(false)?;
        let mut keys = self.bucket.objects.list(prefix, after, limit)?;
        if service.lies(BucketLie::StaleList) {
            keys.retain(|_| service.rng.one_in(2));
        }
        Ok(keys)
    }
}
