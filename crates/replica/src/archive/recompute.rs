//! Recomputes an archived index that no bucket and no disk has any more.
//!
//! One backup at a time replays the index's epoch from the archive on a [`Scratch`] disk, and
//! uploads the tables that the buckets lack. Its own files are not touched. The other replicas only
//! look for the block every few seconds, until it is back.
//!
//! The replay is a second state machine. A backup that has no memory for two closes its own for the
//! duration. It still votes and acknowledges, but answers no reads and makes a poor primary. So it
//! does that only while the other replicas can spare it, and cancels the replay if they no longer can.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use mendlog_archive::{Bucket, BucketError, Miss, Outage, OutageCause, PutMode, Reader, Task};
use mendlog_base::{Instant, ReplicaId};
use mendlog_replica_api::config::{
    BUCKET_PROBE_PERIOD, FIRST_RECOMPUTE_RETRY_WAIT, MAX_RECOMPUTE_RETRY_WAIT,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};
use mendlog_state::Epoch;
use mendlog_store::{Address, BlockRef, Disk, FileName, Geometry};

use super::{ArchiveJob, JobResult, ReplicaContext, draw};
use crate::{ArchiveConfig, EpochReplay, Founding, Lane, ReplayFailure, ReplayRoom, Scratch};

/// What a replica gossips as [`reading`](mendlog_replica_api::message::BucketGossip::reading) while it replays.
/// No read-back covers zero epochs.
pub(super) const REPLAYING: Option<u32> = Some(0);

const NOT_SPARED: &str =
    "it has no memory for a second state machine, and the cluster cannot spare its own now";

/// The archived indexes that are lost, and this replica's attempts to recompute them.
#[derive(Default)]
pub(super) struct Recompute {
    /// One lost block of each epoch that has any.
    lost: BTreeMap<u32, BlockRef>,
    /// The epoch to try first, so that one which cannot be replayed does not hold up the others.
    next_epoch: u32,
    is_running: bool,
    is_replaying: bool,
    look_at: Instant,
    /// Since when some index has been lost, and no peer has been replaying.
    unattended_since: Option<Instant>,
    replay_at: Instant,
    failures: u32,
    /// Why the last replay failed.
    failure: Option<String>,
    /// Whether the last job found that a replay needs the memory of the replica's state machine.
    needs_own_memory: bool,
    /// Present while a replay has that memory.
    loan: Option<Loan>,
}

/// A replay for which the replica's own state machine is closed.
struct Loan {
    /// When the cluster could last spare this replica.
    spared_at: Instant,
    cancel: Cancel,
}

/// Makes every call of a replay to its buckets and its disk fail, so that it soon ends.
#[derive(Clone, Default)]
struct Cancel(Arc<AtomicBool>);

impl Cancel {
    fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    fn check(&self) -> Result<(), Outage> {
        match self.0.load(Ordering::Relaxed) {
            true => Err(Outage::new(OutageCause::Unreachable, NOT_SPARED)),
            false => Ok(()),
        }
    }
}

/// The result of a job.
pub(super) struct Attempt {
    epoch: u32,
    outcome: Outcome,
    /// A log block that the replay did not find in any bucket.
    pub missing: Option<Address>,
}

enum Outcome {
    /// Some bucket now has the block.
    Back,
    /// The block was not found, and there was no replay.
    Absent,
    /// There is memory for a replay only if the replica closes its state machine.
    NeedsOwnMemory,
    Failed(String),
}

impl Recompute {
    /// Records that a block of one of an epoch's tables is lost.
    pub fn add(&mut self, epoch: u32, block: BlockRef) {
        self.lost.insert(epoch, block);
    }

    /// Gives up the first `epochs` epochs, whose losses the operator has accepted. Their entries may
    /// be lost too, so the attempts and the warning would never end.
    pub fn forget(&mut self, epochs: u32) {
        if self.lost.keys().next().is_some_and(|&it| it < epochs) {
            self.lost = self.lost.split_off(&epochs);
            self.replay_at = Instant(0);
            self.failures = 0;
            self.failure = None;
        }
    }

    /// Whether `address` is in a table of an epoch that is already waiting to be recomputed.
    pub fn covers(&self, epoch: u32, address: Address) -> bool {
        matches!(address, Address::Table(..)) && self.lost.contains_key(&epoch)
    }

    /// Whether this replica is replaying an epoch.
    pub fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    /// Whether a replay is using the memory of the replica's state machine, which must stay closed.
    pub fn has_own_memory(&self) -> bool {
        self.loan.is_some()
    }

    /// What to tell the operator, if some index is lost.
    pub fn warning(&self) -> Option<String> {
        let (epoch, block) = self.lost.first_key_value()?;
        let progress = match &self.failure {
            _ if self.has_own_memory() => {
                "this replica is recomputing it, and answers no reads meanwhile".into()
            }
            Some(failure) => format!("this replica could not recompute it ({failure})"),
            None => "a backup will recompute it if it has the room".into(),
        };
        Some(format!(
            "no store has an intact copy of {}, so reads that need it fail; no entry is lost; \
             {progress}; or else run `mendlog archive repair --epoch {epoch}`",
            block.address
        ))
    }

    /// Starts a job that looks for a lost block, and that replays its epoch if it is this replica's
    /// turn. `can_upload` says whether all the buckets are working.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        config: &ArchiveConfig,
        reader: &Arc<Reader>,
        can_upload: bool,
    ) {
        let is_turn = self.update_turn(cx, replica);
        if let Some(loan) = &mut self.loan {
            // An ordinary view change must not waste a long replay.
            if replica.can_be_spared && !self.lost.is_empty() {
                loan.spared_at = cx.now;
            } else if cx.now - loan.spared_at >= cx.tuning.call_timeout {
                loan.cancel.set();
            }
        }
        let needs_own_memory = std::mem::take(&mut self.needs_own_memory);
        self.is_replaying &= self.is_running;
        if needs_own_memory && !replica.can_be_spared {
            self.replay_at = cx.now + FIRST_RECOMPUTE_RETRY_WAIT;
            self.failure = Some(NOT_SPARED.into());
        }
        let mut in_order = self.lost.range(self.next_epoch..).chain(&self.lost);
        let Some(((&epoch, &block), founding)) = in_order.next().zip(cx.founding) else {
            return;
        };
        if self.is_running || cx.now < self.look_at {
            return;
        }
        let may_replay = is_turn && can_upload && replica.is_trusted && cx.now >= self.replay_at;
        // The size of the state machine is the estimate of the replay's.
        let state_machine = replica.checkpoints.state_machine();
        let state_bytes = state_machine.map(|it| {
            let stats = it.stats();
            stats.account_bytes + stats.hold_bytes + it.index_bytes()
        });
        let scratch = config.scratch.clone().filter(|_| may_replay);
        let scratch = scratch.filter(|_| (epoch as usize) < replica.epochs().len());
        let request = scratch
            .zip(state_bytes)
            .map(|(scratch, state_bytes)| ReplayRequest {
                scratch,
                buckets: config.buckets.clone(),
                founding,
                geometry: cx.store.geometry(),
                epochs: replica.epochs().to_vec(),
                reserve_bytes: cx.tuning.reserve_bytes,
                seed: draw(cx, 0) ^ cx.hash_seed.0,
                state_bytes,
                has_own_memory: needs_own_memory,
                cancel: Cancel::default(),
            });
        let borrower = request.as_ref().filter(|it| it.has_own_memory);
        self.loan = borrower.map(|it| Loan {
            spared_at: cx.now,
            cancel: it.cancel.clone(),
        });
        let name = match self.loan {
            Some(_) => "replay in place of the state machine",
            None => "recompute archived index",
        };
        self.is_running = true;
        self.is_replaying = request.is_some();
        let reader = reader.clone();
        cx.run(Lane::Archive, name, move |_| {
            let look = || reader.read(&[block]).remove(0);
            let mut missing = None;
            let outcome = match (look(), request) {
                (Err(Miss::Missing), Some(request)) => match request.run(epoch) {
                    Ok(Outcome::Back) if look().is_err() => {
                        Outcome::Failed("it is still missing".into())
                    }
                    Ok(outcome) => outcome,
                    Err(_) if request.cancel.check().is_err() => Outcome::Failed(NOT_SPARED.into()),
                    Err(failure) => {
                        missing = failure.missing.filter(|it| matches!(it, Address::Log(_)));
                        Outcome::Failed(failure.message)
                    }
                },
                (Ok(_), _) => Outcome::Back,
                // Count this as a failure, or a bucket that often fails would keep closing the
                // state machine.
                (Err(_), Some(request)) if request.has_own_memory => {
                    Outcome::Failed("a store did not answer".into())
                }
                (Err(_), _) => Outcome::Absent,
            };
            let attempt = Attempt {
                epoch,
                outcome,
                missing,
            };
            Finished::Archive(Payload::new(ArchiveJob(JobResult::Recompute(attempt))))
        });
    }

    /// Returns whether the backups before this one have had time to begin a replay, and none has.
    /// A primary replays only if it is alone, since that would slow down payments.
    fn update_turn(&mut self, cx: &Context, replica: ReplicaContext) -> bool {
        let mut peers = replica.peers.gossip(cx);
        let is_backup = |it: ReplicaId| replica.primary.is_some_and(|primary| primary != it);
        let earlier = peers.clone().filter(|it| it.0 < cx.me && is_backup(it.0));
        let wait = cx.tuning.pass_takeover() * earlier.count() as u32;
        let is_attended = peers.any(|(_, gossip)| {
            let mut buckets = gossip.archive.buckets.iter().flatten();
            buckets.any(|bucket| bucket.reading == REPLAYING)
        });
        let since = self.unattended_since.unwrap_or(cx.now);
        self.unattended_since = (!is_attended && !self.lost.is_empty()).then_some(since);
        // Backups whose replays have failed together must not try again together.
        let is_due = cx.now >= since.max(self.replay_at) + wait;
        !is_attended && is_due && (is_backup(cx.me) || cx.peers().is_empty())
    }

    /// Handles the result of a job.
    pub fn on_finished(&mut self, cx: &Context, attempt: Attempt) {
        self.is_running = false;
        self.is_replaying = false;
        self.loan = None;
        self.look_at = cx.now + BUCKET_PROBE_PERIOD;
        self.next_epoch = attempt.epoch + 1;
        match attempt.outcome {
            Outcome::Absent => {}
            Outcome::NeedsOwnMemory => {
                self.needs_own_memory = true;
                self.is_replaying = true;
                self.look_at = cx.now;
                self.next_epoch = attempt.epoch;
            }
            Outcome::Back => {
                self.lost.remove(&attempt.epoch);
                self.failures = 0;
                self.failure = None;
            }
            Outcome::Failed(failure) => {
                let wait = FIRST_RECOMPUTE_RETRY_WAIT * (1 << self.failures.min(16));
                self.replay_at = cx.now + wait.min(MAX_RECOMPUTE_RETRY_WAIT);
                self.failures += 1;
                self.failure = Some(failure);
            }
        }
    }
}

/// What a replay's job needs.
struct ReplayRequest {
    scratch: Arc<dyn Scratch>,
    buckets: Vec<Arc<dyn Bucket>>,
    founding: Founding,
    geometry: Geometry,
    epochs: Vec<Epoch>,
    reserve_bytes: u64,
    seed: u64,
    /// About how much memory the replay's state machine will take.
    state_bytes: u64,
    /// Whether the replica closes its own state machine for this replay.
    has_own_memory: bool,
    cancel: Cancel,
}

impl ReplayRequest {
    fn run(&self, epoch: u32) -> Result<Outcome, ReplayFailure> {
        if !self.has_own_memory && self.scratch.room()? == ReplayRoom::Instead {
            return Ok(Outcome::NeedsOwnMemory);
        }
        let cancellable = |bucket: &Arc<dyn Bucket>| -> Arc<dyn Bucket> {
            Arc::new(CancellableBucket {
                bucket: bucket.clone(),
                cancel: self.cancel.clone(),
            })
        };
        let buckets: Vec<_> = self.buckets.iter().map(cancellable).collect();
        let open_disk = || -> io::Result<Arc<dyn Disk>> {
            let disk = self.scratch.open(self.state_bytes)?;
            let keep_free = (disk.free_bytes()? / 2).max(self.reserve_bytes.saturating_mul(2));
            Ok(Arc::new(SharedDisk {
                disk,
                keep_free,
                cancel: self.cancel.clone(),
            }))
        };
        let repaired = self.scratch.recompute(EpochReplay {
            buckets: &buckets,
            founding: self.founding,
            geometry: self.geometry,
            epochs: &self.epochs,
            epoch,
            seed: self.seed,
            open_disk: &open_disk,
        });
        self.scratch.clear();
        repaired.map(|_| Outcome::Back)
    }
}

struct CancellableBucket {
    bucket: Arc<dyn Bucket>,
    cancel: Cancel,
}

impl Bucket for CancellableBucket {
    fn name(&self) -> &str {
        self.bucket.name()
    }

    fn run_concurrently(&self, tasks: Vec<Task<'_>>) {
        self.bucket.run_concurrently(tasks);
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        self.cancel.check()?;
        self.bucket.put(key, bytes, mode)
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.cancel.check()?;
        self.bucket.get(key, range)
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        self.cancel.check()?;
        self.bucket.list(prefix, after, limit)
    }
}

/// A scratch disk that shares its device with the replica, and so must not fill it.
struct SharedDisk {
    disk: Arc<dyn Disk>,
    keep_free: u64,
    cancel: Cancel,
}

impl Disk for SharedDisk {
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        self.cancel.check().map_err(io::Error::other)?;
        self.disk.read(file, first_block, blocks)
    }

    fn prefetch(&self, file: FileName, block: u64) {
        self.disk.prefetch(file, block);
    }

    fn read_buffered(&self, file: FileName, block: u64) -> Option<Bytes> {
        self.disk.read_buffered(file, block)
    }

    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        self.cancel.check().map_err(io::Error::other)?;
        if self.disk.free_bytes()? < self.keep_free {
            return Err(io::Error::other("the disk has too little room to spare"));
        }
        self.disk.write(file, first_block, blocks)
    }

    fn flush(&self, file: FileName) -> io::Result<()> {
        self.disk.flush(file)
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.disk.remove(file)
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        self.disk.list()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}
