//! This replica's state for one bucket: the bucket's health, the log upload to it, and the passes
//! over it.
//!
//! A periodic *probe* reads the bucket's identity object and lists its epoch markers. Nothing is
//! written until a probe has shown that the bucket belongs to this ledger. If a bucket has been
//! emptied, the next probe writes an identity object with a new bucket ID. Each replica that sees
//! the new ID forgets what it knew of the old contents, and so fills the bucket again.
//!
//! A bucket that only this replica sees, such as a bare mount point, is reported as `unshared`.
//! One that is the other bucket under a second URL is reported as `duplicate`.

mod probing;
mod recheck;
mod results;
mod wholeness;

use std::time::Duration;

use mendlog_archive::{Addresses, Archive, BucketId, Identity, Outage, OutageCause};
use mendlog_base::{Instant, ReplicaSet, Timestamp};
use mendlog_replica_api::config::{
    BUCKET_FAILURES_TO_REPORT, BUCKET_PROBE_PERIOD, BUCKET_RETRY_STEP, IDLE_PROBE_PATIENCE,
    MAX_BUCKET_RETRY_WAIT,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};
use mendlog_replica_api::message::{BucketGossip, LogEnd};
use mendlog_store::{Address, Store};
use recheck::Rechecks;
use wholeness::Wholeness;

use super::backlog::Backlog;
use super::consent::{self, Excuses};
use super::epoch_markers::EpochMarkers;
use super::idle::{Attention, Idleness};
use super::inventory::Surveyed;
use super::log_audit::{Audited, LogAudit, log_end};
use super::log_upload::{LogUpload, Stored};
use super::passes::{BucketState, Passes, Step};
use super::probe::{ProbeFailure, Probed};
use super::task::{Failure, Goal, Progress, Tools, Work};
use super::turns::{BucketIds, BucketPeers};
use super::{ArchiveJob, JobResult, Pacer, ReplicaContext, Sources, pruned_epochs};
use crate::{BucketCounters, BucketHealth, BucketStatus, Lane};

/// This replica's state for one bucket of the archive.
pub(super) struct Target {
    /// The bucket's index in the configuration.
    nth: usize,
    archive: Archive,
    /// The identity object to write if the bucket has none.
    identity: Identity,
    /// Where this replica listens, which probes record in the bucket.
    pub addresses: Option<Addresses>,
    /// Whether the last probe found that this replica has moved, and could not record that.
    has_old_addresses: bool,
    /// The bucket's ID, or `None` unless it is known to belong to this ledger.
    id: Option<BucketId>,
    /// Whether this process has compared it with the log.
    pub is_compared: bool,
    /// Whether the log or the anchors name it too, so that it may take uploads and be recorded.
    pub is_admitted: bool,
    probe: Probing,
    /// This replica's lineage, once it is known. See [`succession`](super::succession).
    pub lineage: Option<u64>,
    /// See [`Lineage::unlogged_ancestor`](super::succession::Lineage::unlogged_ancestor).
    pub unlogged_ancestor: Option<u64>,
    /// See [`Lineage::passed_over`](super::succession::Lineage::passed_over).
    pub passed_over: Vec<u64>,
    /// The incarnation that the last successful probe took for this replica's lineage.
    probed_lineage: Option<u64>,
    /// Whether a probe has found that nothing may be written until the lineage is known.
    is_undecided: bool,
    /// Whether a probe has been able to record that a restored cluster has started.
    has_announced_start: bool,
    probes: Streak,
    /// Whether the last probe failed only after it had read the bucket's identity.
    was_last_probe_readable: bool,
    /// Whether reads of the bucket are failing. A bucket that refuses writes can still be read.
    is_unreadable: bool,
    /// Since when more peers have used another bucket in this one's place than have used this one.
    outnumbered_since: Option<Instant>,
    /// Whether a majority of the replicas uses this very bucket.
    is_shared: bool,
    /// The last ID for which that was so.
    shared_id: Option<BucketId>,
    /// When the oldest entry that this replica knows of was logged, once it has looked.
    log_began: Option<Timestamp>,
    twin: Twin,
    /// The consecutive failures of log uploads and of the steps of passes.
    writes: Streak,
    health: BucketHealth,
    is_fit: bool,
    idleness: Idleness,
    log: LogUpload,
    audit: LogAudit,
    /// When the audit in flight began.
    auditing_since: Option<Instant>,
    /// Whether the replica was trusted at the last poll. See [`ReplicaContext::is_trusted`].
    is_trusted: bool,
    /// How many log uploads are in flight, including any that began before the bucket's ID changed.
    log_jobs: usize,
    /// Set if this replica has pruned history beyond the bucket's newest epoch marker, so that the
    /// bucket may lack it. The value is the end of the log that the marker covers, and the time
    /// when this was noticed.
    hole: Option<(LogEnd, Instant)>,
    epoch_markers: EpochMarkers,
    pub passes: Passes,
    wholeness: Wholeness,
    rechecks: Rechecks,
    pacer: Pacer,
    /// How many epoch markers and read-back statements this replica has written.
    marker_writes: u32,
    /// The total number of epoch markers and read-back statements that the peers report having
    /// written. A change in the total triggers a probe.
    peers_marker_writes: u64,
    counters: BucketCounters,
}

/// How a bucket is related to an earlier one in the configuration that has the same ID.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Twin {
    /// There is no such bucket.
    None,
    /// The two are to be compared at this time.
    Due(Instant),
    Comparing,
    /// One began as a copy of the other.
    Copy,
    /// They are one bucket.
    Same,
}

#[derive(Default)]
struct Probing {
    due_at: Instant,
    started_at: Option<Instant>,
    /// Whether a peer has announced a new epoch marker or read-back statement since the last probe
    /// began.
    has_news: bool,
    /// Whether the probe in flight was started because a peer announced a new epoch marker or
    /// read-back statement.
    is_for_news: bool,
    /// The incarnation that the probe in flight takes for this replica's lineage.
    lineage: Option<u64>,
}

/// A run of consecutive failed calls to the bucket, and when to retry.
#[derive(Default)]
struct Streak {
    count: u32,
    last: Option<Outage>,
    retry_at: Instant,
}

impl Streak {
    /// Records another failure, and schedules the retry with a delay that grows with the count.
    fn fail(&mut self, now: Instant, outage: Option<Outage>) {
        self.count = self.count.saturating_add(1);
        self.last = outage;
        self.retry_at = now
            + BUCKET_RETRY_STEP
                .saturating_mul(self.count)
                .min(MAX_BUCKET_RETRY_WAIT);
    }

    /// The outage to report, if any. An outage is reported once several calls in a row have failed,
    /// or at once if the bucket belongs to another ledger.
    fn outage(&self) -> Option<&Outage> {
        let outage = self.last.as_ref()?;
        (self.count >= BUCKET_FAILURES_TO_REPORT || outage.cause == OutageCause::Foreign)
            .then_some(outage)
    }
}

/// The result of a job that used the bucket: a probe, an audit, a log upload or a step of a
/// pass.
pub(super) enum Outcome {
    Probed(Result<Probed, ProbeFailure>),
    Audited {
        id: BucketId,
        was_relist: bool,
        result: Result<Audited, Outage>,
    },
    /// The first half of an upload. Its read-back follows.
    Stored {
        id: BucketId,
        first: u64,
        result: Result<Stored, Failure>,
    },
    Uploaded {
        id: BucketId,
        first: u64,
        result: Result<LogEnd, Failure>,
    },
    /// The time of the log's first block, or 0 if it cannot be read.
    Dated(Timestamp),
    /// Whether the bucket is the same as its [`Twin`].
    Compared(Result<bool, Outage>),
    /// A survey of the epoch with this number has ended.
    Surveyed(u32, Result<Surveyed, Outage>),
    Stepped(Box<(Step, Progress, Result<(), Failure>)>),
}

impl Outcome {
    /// Whether this job has shown that the bucket has the block at `address`, or that it is given up.
    pub fn accounts_for(&self, address: Address, part_blocks: u64) -> bool {
        let Self::Stepped(stepped) = self else {
            return false;
        };
        match stepped.2 {
            Err(Failure::GivenUp(_, index)) if Address::Log(index) == address => true,
            // Without its table, the step has not looked at the other blocks.
            Err(Failure::GivenUp(it, _)) if matches!(it.block.address, Address::Table(..)) => false,
            Ok(()) | Err(Failure::GivenUp(..)) => stepped.0.task.checks(address, part_blocks),
            Err(_) => false,
        }
    }
}

impl Target {
    /// Creates the state for the bucket at index `nth` in the configuration. Its health is unknown
    /// until the first probe.
    pub fn new(cx: &Context, nth: usize, archive: Archive, identity: Identity) -> Self {
        Self {
            nth,
            archive,
            identity,
            addresses: None,
            has_old_addresses: false,
            id: None,
            is_compared: false,
            is_admitted: false,
            probe: Probing::default(),
            lineage: None,
            unlogged_ancestor: None,
            passed_over: Vec::new(),
            probed_lineage: None,
            is_undecided: false,
            has_announced_start: false,
            probes: Streak::default(),
            was_last_probe_readable: false,
            is_unreadable: false,
            outnumbered_since: None,
            is_shared: false,
            shared_id: None,
            log_began: None,
            twin: Twin::None,
            writes: Streak::default(),
            health: BucketHealth::Unknown,
            is_fit: false,
            idleness: Idleness::default(),
            log: LogUpload::default(),
            audit: LogAudit::default(),
            auditing_since: None,
            is_trusted: false,
            log_jobs: 0,
            hole: None,
            epoch_markers: EpochMarkers::default(),
            passes: Passes::new(cx),
            wholeness: Wholeness::default(),
            rechecks: Rechecks::default(),
            pacer: Pacer::default(),
            marker_writes: 0,
            peers_marker_writes: 0,
            counters: BucketCounters::default(),
        }
    }

    /// The handle for reading and writing this bucket.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// The bucket's ID, or `None` unless it is known to belong to this ledger.
    pub fn id(&self) -> Option<BucketId> {
        self.id
    }

    /// Whether reads of this bucket are failing.
    pub fn is_unreadable(&self) -> bool {
        self.is_unreadable
    }

    /// Whether a majority of the replicas uses this very bucket. Otherwise it proves nothing that
    /// the bucket lacks a block, since the cluster's archive may be another.
    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    /// Whether this bucket can be read, and lists any epoch marker.
    pub fn has_history(&self) -> bool {
        let markers = &self.epoch_markers;
        !self.is_unreadable && (markers.uploaded() > 0 || markers.has_later(u32::MAX))
    }

    /// How closely this replica follows the bucket.
    pub fn attention(&self) -> Attention {
        self.idleness.attention()
    }

    /// Whether calls to this bucket are failing.
    pub fn is_failing(&self) -> bool {
        matches!(self.health, BucketHealth::Failing(_))
    }

    /// Whether a probe has asked this bucket if a restore has replaced this replica's lineage.
    pub fn knows_standing(&self) -> bool {
        self.lineage.is_some() && self.probed_lineage == self.lineage
    }

    /// Whether an audit has found a log in the bucket that is not this cluster's.
    pub fn is_forked(&self) -> bool {
        self.audit.outage().is_some()
    }

    /// Whether the log records the store that is now at this URL.
    pub fn is_recorded(&self) -> bool {
        self.id.is_some() && self.id == self.wholeness.recorded_id()
    }

    /// How far this bucket's log is known to go.
    pub fn log_end(&self) -> LogEnd {
        self.log.end()
    }

    /// How many epochs are verified in this bucket. It is 0 unless the bucket is healthy and its
    /// last listing still showed the newest verified epoch marker.
    pub fn verified_epochs(&self) -> u32 {
        if self.is_usable() {
            self.epoch_markers.verified()
        } else {
            0
        }
    }

    /// Whether the bucket is healthy, and counts as a copy of the history.
    pub fn is_usable(&self) -> bool {
        let is_current =
            self.health == BucketHealth::Healthy && self.epoch_markers.omissions() == 0;
        // Until it is known to be a second bucket, it is no second copy of the history.
        is_current && matches!(self.twin, Twin::None | Twin::Copy)
    }

    /// What to tell peers about this bucket, or `None` unless its probes show that it belongs to
    /// this ledger.
    pub fn gossip(&self, cx: &Context) -> Option<BucketGossip> {
        Some(BucketGossip {
            id: self.id.filter(|_| !self.is_unreadable)?,
            // The disk may be from a copy of the cluster, whose prune floor says nothing about this
            // bucket.
            log_end: if self.is_trusted {
                self.log.end()
            } else {
                LogEnd::default()
            },
            is_fit: self.is_fit,
            uploading_up_to: self.passes.working_on(cx.now, Goal::Upload),
            reading: self.passes.working_on(cx.now, Goal::ReadBack),
            marker_writes: self.marker_writes,
        })
    }

    /// This bucket's health and upload progress, for the replica's status.
    pub fn status(&self, cx: &Context, backlog: &Backlog) -> BucketStatus {
        // A store counts as having only what this replica has seen in it, or heard from a peer.
        let id = self.confirmed_id();
        let hole = id.and(self.hole.or(self.audit.hole()));
        let seen = id.map(|_| self.log.end()).unwrap_or_default();
        let mut end = hole.map_or(seen, |(end, _)| end);
        end.time = end.time.max(self.log_began.unwrap_or_default());
        let waited = hole
            .map(|(_, since)| since)
            .or(backlog.waiting_since(end.blocks))
            .map(|at| cx.now - at);
        BucketStatus {
            name: self.name(),
            id,
            is_compared: self.is_compared,
            health: self.reported_health(cx),
            lag: waited.map_or(Duration::ZERO, |waited| {
                waited + backlog.waited_before_start(end)
            }),
            uploaded: end.position,
            uploaded_epochs: self.epoch_markers.uploaded(),
            verified_epochs: self.epoch_markers.verified(),
            counters: self.counters,
        }
    }

    /// What to tell the operator if the bucket knows only addresses that this replica has left.
    pub fn move_warning(&self) -> Option<String> {
        self.has_old_addresses.then(|| {
            format!(
                "the store {} has not recorded where this replica now listens, so a restore could take it \
                 for stopped; let it write to the store",
                self.name()
            )
        })
    }

    fn name(&self) -> String {
        self.archive.bucket().name().to_owned()
    }

    /// Updates the bucket's health, and starts any probe, log uploads and steps of passes that are
    /// due.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        backlog: &Backlog,
        sources: &Sources,
        ids: BucketIds,
    ) {
        self.is_trusted = replica.is_trusted;
        self.audit.review(cx, replica);
        self.update_health(cx);
        if self.epoch_markers.are_for_other_bases(replica.epochs()) {
            self.forget_epochs();
        }
        self.epoch_markers.match_with(cx, replica.epochs());
        self.review_wholeness(cx, replica);
        let may_write = replica.is_trusted && self.is_admitted && self.probes.outage().is_none();
        self.is_fit = may_write
            && cx.is_voter()
            && !replica.is_shedding
            && replica.checkpoints.gap.is_none()
            && self.health == BucketHealth::Healthy
            && self.writes.count == 0
            && self.audit.has_run()
            && !self.log.is_overdue(cx)
            && replica.has_newest_blocks(cx, self.is_fit)
            && !self.is_idle_probe_overdue(cx);
        let bucket_peers = BucketPeers::of(cx, replica, ids, self.nth, self.is_fit);
        self.rechecks.rank = (ids[0] != ids[1])
            .then(|| bucket_peers.rank(pruned_epochs(cx).into(), ReplicaSet::NONE));
        let is_outnumbered = self.id.is_some() && bucket_peers.is_outnumbered();
        self.outnumbered_since = is_outnumbered.then(|| self.outnumbered_since.unwrap_or(cx.now));
        self.is_shared = self.id.is_some() && bucket_peers.peers.len() + 1 >= cx.quorums.majority();
        if self.is_shared {
            self.shared_id = self.id;
        }
        self.find_log_beginning(cx, replica);
        if self.id.is_some() {
            self.hear_peers(cx, replica, &bucket_peers);
        }
        let is_sound = self.is_fit
            && self.probes.count == 0
            && self.is_whole(replica)
            && !self.is_incomplete(cx)
            && self.log.end().blocks >= replica.log.commit().blocks;
        (self.idleness).review(cx.now, replica, &bucket_peers, is_sound);
        self.poll_probe(cx, replica, &bucket_peers);
        let Some(id) = self.id.filter(|_| cx.now >= self.writes.retry_at) else {
            return;
        };
        self.poll_audit(cx, replica, id);
        if !self.is_admitted {
            self.log.hold_back(cx);
        }
        if may_write && self.audit.has_run() {
            self.poll_log(cx, replica, backlog, id, &bucket_peers);
            self.poll_passes(cx, replica, sources, id, &bucket_peers);
        } else if self.health == BucketHealth::Healthy {
            // A replica with a full disk may have to prune before it can rejoin, and pruning needs
            // the recheck. That needs no trust, since it covers only an epoch whose marker in the
            // bucket has the hash of this replica's own checkpoint.
            self.passes.retire(cx, replica, &self.epoch_markers);
            self.start_steps(cx, replica, sources, id, Some(Goal::Recheck));
        }
    }

    /// Whether a probe is so slow that the peers must not rest, and rely on it.
    fn is_idle_probe_overdue(&self, cx: &Context) -> bool {
        self.idleness.is_log_idle(cx.now)
            && (self.probe.started_at).is_some_and(|at| cx.now - at > IDLE_PROBE_PATIENCE)
    }

    /// Finds out how old the log is, which is the lag of a store that is not known to hold any of it.
    fn find_log_beginning(&mut self, cx: &mut Context, replica: ReplicaContext) {
        // Just after a start, every bucket is unconfirmed.
        let is_unconfirmed =
            self.id != self.confirmed_id() && cx.now - cx.started > BUCKET_PROBE_PERIOD;
        let is_needed = (self.is_failing() || self.hole.is_some() || is_unconfirmed)
            && replica.is_up_to_date
            && replica.log.commit().blocks > 0;
        if is_needed && self.log_began.is_none() {
            // The first block may have been pruned.
            self.log_began = Some(
                replica
                    .epochs()
                    .first()
                    .map_or(Timestamp(0), |it| it.end.time),
            );
            self.spawn(cx, "date log", |store, _| {
                Outcome::Dated(log_end(store, 0).time)
            });
        }
    }

    /// Starts an audit of the bucket's log, if one is due.
    fn poll_audit(&mut self, cx: &mut Context, replica: ReplicaContext, id: BucketId) {
        let is_due = cx.now >= self.audit.due_at(self.attention() != Attention::Full);
        if !is_due || self.auditing_since.is_some() || self.is_unreadable {
            return;
        }
        let marked = replica.epochs().iter();
        let marked = marked
            .take(self.epoch_markers.uploaded() as usize)
            .next_back();
        let marked = marked.map_or(0, |epoch| epoch.end.blocks);
        if let Some(request) = self
            .audit
            .next(cx, replica, id, marked, self.log.end().blocks)
        {
            self.auditing_since = Some(cx.now);
            self.spawn(cx, "audit log", move |store, archive| Outcome::Audited {
                id,
                was_relist: request.is_relist(),
                result: request.run(store, archive),
            });
        }
    }

    /// Starts the log uploads that are due.
    fn poll_log(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        backlog: &Backlog,
        id: BucketId,
        bucket_peers: &BucketPeers,
    ) {
        // While uploads are failing, run only one at a time. One is enough to detect that the
        // bucket has recovered.
        while (self.writes.count == 0 || self.log_jobs == 0)
            && let Some(upload) = self.log.next(
                cx,
                replica,
                bucket_peers,
                backlog,
                &mut self.pacer,
                self.log_jobs,
            )
        {
            self.log_jobs += 1;
            let first = upload.blocks().start;
            let level = cx.levels.in_force();
            self.spawn(cx, "upload log", move |store, archive| Outcome::Stored {
                id,
                first,
                result: upload.run(store, archive, id, level),
            });
        }
    }

    /// Plans the passes over this bucket, and starts their next steps.
    fn poll_passes(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        sources: &Sources,
        id: BucketId,
        bucket_peers: &BucketPeers,
    ) {
        let is_stale = self.probe.has_news || self.probe.is_for_news;
        let bucket_state = BucketState {
            epoch_markers: &self.epoch_markers,
            bucket_peers,
            log_blocks: self.log.end().blocks,
            is_stale,
        };
        self.passes.plan(cx, replica, bucket_state);
        self.poll_inventory(cx, replica, sources, id);
        self.start_steps(cx, replica, sources, id, None);
    }

    /// Starts the steps that are due, of every pass or of the pass for `only`.
    fn start_steps(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        sources: &Sources,
        id: BucketId,
        only: Option<Goal>,
    ) {
        while let Some(step) = self.passes.next_step(cx, only, &mut self.pacer, replica) {
            let mut tools = self.tools(sources, id);
            let excuses = (step.task.epoch).map_or(Excuses::Nothing, |it| {
                self.passes.excuses(replica, it.number)
            });
            if let (Goal::ReadBack, Work::Log(_, blocks)) = (step.goal, &step.task.work) {
                // In a cluster of one, no other reader downloads them.
                tools.has_read_back =
                    EpochMarkers::readers_needed(cx) > 1 && self.log.has_read_back(blocks);
            }
            let name = match step.goal {
                Goal::Upload => "upload epoch",
                Goal::ReadBack => "read epoch back",
                Goal::Scrub => "scrub archive",
                Goal::Recheck => "recheck epoch",
                Goal::Mend => "mend epoch",
                Goal::Prove => "prove epoch",
                Goal::NameLosses => "name losses",
                Goal::FindLosses => "find losses",
            };
            let yields = step.goal == Goal::Upload && replica.is_disk_strained;
            self.spawn_yielding(cx, name, yields, move |_, _| {
                let mut progress = Progress::default();
                let result = step.task.run(step.goal, &tools, &mut progress);
                let result =
                    result.map_err(|it| consent::judge(&tools, &excuses, it, &progress.missing));
                Outcome::Stepped(Box::new((step, progress, result)))
            });
        }
    }

    fn tools(&self, sources: &Sources, id: BucketId) -> Tools {
        Tools {
            store: sources.store.clone(),
            reader: sources.reader.clone(),
            archive: self.archive.clone(),
            id,
            has_read_back: false,
        }
    }

    /// Runs `work` as a job on the archive lane, and tags its result with this bucket's index.
    fn spawn(
        &self,
        cx: &mut Context,
        name: &'static str,
        work: impl FnOnce(&Store, &Archive) -> Outcome + Send + 'static,
    ) {
        self.spawn_yielding(cx, name, false, work);
    }

    /// Like [`Self::spawn`]. If the job `yields`, its reads of the local disk let other work go first.
    fn spawn_yielding(
        &self,
        cx: &mut Context,
        name: &'static str,
        yields: bool,
        work: impl FnOnce(&Store, &Archive) -> Outcome + Send + 'static,
    ) {
        let target = self.nth;
        let archive = self.archive.clone();
        cx.run_yielding(Lane::Archive, name, yields, move |store| {
            let result = JobResult::Target(target, work(store, &archive));
            Finished::Archive(Payload::new(ArchiveJob(result)))
        });
    }
}
