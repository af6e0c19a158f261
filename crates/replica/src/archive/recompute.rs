//! Recomputes an archived index that no bucket and no disk has any more.
//!
//! One backup at a time replays the index's epoch from the archive on a [`Scratch`] disk, and
//! uploads the tables that the buckets lack. Its own state machine and files are not touched. The
//! other replicas only look for the block every few seconds, until it is back.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_archive::{Bucket, Miss, Reader};
use mendlog_base::{Instant, ReplicaId};
use mendlog_state::Epoch;
use mendlog_store::{BlockRef, Disk, FileName, Geometry};

use super::{ArchiveJob, JobResult, ReplicaContext, draw};
use crate::config::{BUCKET_PROBE_PERIOD, FIRST_RECOMPUTE_RETRY_WAIT, MAX_RECOMPUTE_RETRY_WAIT};
use crate::context::Context;
use crate::job::{Finished, Payload};
use crate::restore::{ArchiveCheck, Replay, RestoreError, Sequential};
use crate::{ArchiveConfig, Founding, Lane, Scratch};

/// What a replica gossips as [`reading`](crate::message::BucketGossip::reading) while it replays.
/// No read-back covers zero epochs.
pub(super) const REPLAYING: Option<u32> = Some(0);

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
}

/// The result of a job.
pub(super) struct Attempt {
    epoch: u32,
    /// Whether some bucket now has the block, or why the replay failed.
    is_back: Result<bool, String>,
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

    /// Whether this replica is replaying an epoch.
    pub fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    /// What to tell the operator, if some index is lost.
    pub fn warning(&self) -> Option<String> {
        let (epoch, block) = self.lost.first_key_value()?;
        let progress = match &self.failure {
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
        let mut in_order = self.lost.range(self.next_epoch..).chain(&self.lost);
        let Some(((&epoch, &block), founding)) = in_order.next().zip(cx.founding) else {
            return;
        };
        if self.is_running || cx.now < self.look_at {
            return;
        }
        let may_replay = is_turn && can_upload && replica.is_trusted && cx.now >= self.replay_at;
        let scratch = config.scratch.clone().filter(|_| may_replay);
        let scratch = scratch.filter(|_| (epoch as usize) < replica.epochs().len());
        let request = scratch.map(|scratch| ReplayRequest {
            scratch,
            buckets: config.buckets.clone(),
            founding,
            geometry: cx.store.geometry(),
            epochs: replica.epochs().to_vec(),
            reserve_bytes: cx.tuning.reserve_bytes,
            seed: draw(cx, 0) ^ cx.hash_seed.0,
        });
        self.is_running = true;
        self.is_replaying = request.is_some();
        let reader = reader.clone();
        cx.run(Lane::Archive, "recompute archived index", move |_| {
            let look = || reader.read(&[block]).remove(0);
            let is_back = match (look(), request) {
                (Err(Miss::Missing), Some(request)) => match request.run(epoch) {
                    Ok(()) if look().is_ok() => Ok(true),
                    Ok(()) => Err("it is still missing".into()),
                    Err(error) => Err(error.to_string()),
                },
                (found, _) => Ok(found.is_ok()),
            };
            let attempt = Attempt { epoch, is_back };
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
        !is_attended && cx.now >= since + wait && (is_backup(cx.me) || cx.peers().is_empty())
    }

    /// Handles the result of a job.
    pub fn on_finished(&mut self, cx: &Context, attempt: Attempt) {
        self.is_running = false;
        self.is_replaying = false;
        self.look_at = cx.now + BUCKET_PROBE_PERIOD;
        self.next_epoch = attempt.epoch + 1;
        match attempt.is_back {
            Ok(false) => {}
            Ok(true) => {
                self.lost.remove(&attempt.epoch);
                self.failures = 0;
                self.failure = None;
            }
            Err(failure) => {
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
}

impl ReplayRequest {
    fn run(self, epoch: u32) -> Result<(), RestoreError> {
        let check = ArchiveCheck::of(&self.buckets, self.founding, self.geometry, self.epochs)?;
        let repaired = self.scratch.open().map_err(Into::into).and_then(|disk| {
            let keep_free = (disk.free_bytes()? / 2).max(self.reserve_bytes.saturating_mul(2));
            let disk = Arc::new(SharedDisk { disk, keep_free });
            Replay::repair_epoch(&check, epoch as usize, disk, self.seed, &Sequential)
        });
        self.scratch.clear();
        repaired.map(drop)
    }
}

/// A scratch disk that shares its device with the replica, and so must not fill it.
struct SharedDisk {
    disk: Arc<dyn Disk>,
    keep_free: u64,
}

impl Disk for SharedDisk {
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        self.disk.read(file, first_block, blocks)
    }

    fn prefetch(&self, file: FileName, block: u64) {
        self.disk.prefetch(file, block);
    }

    fn read_buffered(&self, file: FileName, block: u64) -> Option<Bytes> {
        self.disk.read_buffered(file, block)
    }

    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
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
