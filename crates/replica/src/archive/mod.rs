//! The archiver, which keeps a verified copy of the ledger in one or two object storage buckets.
//!
//! No payment waits for it. Every call to a bucket is a job on
//! [`Lane::Archive`](crate::Lane::Archive). Each bucket may have only a few such jobs, and they
//! read their data from the disk when they start. So a bucket that hangs holds a bounded amount of
//! memory, and delays nothing else.
//!
//! - An *epoch* is a fixed number of segments, and ends with a *base checkpoint*.
//! - An *epoch marker* is an object which says that a base checkpoint and all history before it are
//!   in the bucket. It is identified by its number of epochs.
//! - A *read-back statement* is an object which says that one replica has downloaded and verified
//!   all that an epoch marker covers.
//! - A *pass* goes through the blocks of some epochs, to upload them, read them back or scrub them.
//! - A *part* is an aligned range of blocks. No object spans two parts.
//!
//! | Module | Purpose |
//! |---|---|
//! | `connected` | Holds the buckets, and looks for blocks that none of them has |
//! | `target` | Tracks one bucket's health, and drives the modules below for it |
//! | `start_check` | Decides when a bucket is compared with the log: at a cold start, before its first upload, and after any sign of another log |
//! | `comparison` | Finds out whether a bucket holds entries that the log lacks |
//! | `probe` | Checks which ledger a bucket belongs to, and lists what is new in it |
//! | `succession` | Finds out whether a restore has replaced this cluster |
//! | `log_upload` | Uploads the committed log, a few times a second |
//! | `log_audit` | Compares a bucket's log with this replica's own, by hash |
//! | `epoch_markers` | Tracks a bucket's epoch markers, and which replicas have read them back |
//! | `passes` | Decides when this replica makes a pass |
//! | `pass`, `task` | Go through an epoch's blocks, and upload those that the bucket lacks |
//! | `consent` | Ties the operator's consent to a loss to the blocks that were missing then |
//! | `inventory` | Lists old epochs, to find history that a bucket has lost |
//! | `recorded` | Keeps the log's set of stores up to date, and proves the others whole before one is dropped |
//! | `anchors` | Reads the anchors, and writes their records |
//! | `prune` | Decides how much archived history this replica deletes from its disk |
//! | `removal` | Has the buckets checked again just before pruned files are removed |
//! | `recompute` | Replays an epoch whose index every bucket has lost, and uploads the index |
//! | `base_finder` | Finds a checkpoint to replay from, if every manifest on the disks is lost |
//! | `turns` | Shares the work among the replicas, by gossip |
//! | `idle` | Decides when the routine requests to a bucket may be rare |
//! | `backlog` | Tracks how long committed blocks have been waiting for upload |
//!
//! All replicas hold the same bytes, so any of them may upload anything, and doing it twice is only
//! wasteful. Progress is kept in the buckets themselves, and not in the superblock. See
//! `docs/design/archive.md`.

mod anchors;
mod backlog;
mod base_finder;
mod comparison;
mod connected;
mod consent;
mod context;
mod epoch_markers;
mod idle;
mod inventory;
mod log_audit;
mod log_upload;
mod news;
mod pacer;
mod pass;
mod passes;
mod probe;
mod prune;
mod recompute;
mod recorded;
mod removal;
mod start_check;
mod succession;
mod target;
mod task;
mod turns;

use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::Archive;
use mendlog_base::{Hash, Instant, Level, Timestamp};
use mendlog_cluster::gossip::Peers;
use mendlog_ledger::{Control, RecordStore, StoreSet, StoreState};
use mendlog_replica_api::config::ARCHIVE_REVIEW_PERIOD;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{ArchiveGossip, StoreIds, Verdict};
use mendlog_state::{ArchiveMarks, Checkpoint};
use mendlog_store::{Address, Damage, FileName, Store};

pub(crate) use anchors::{AnchorFacts, Hosts, Readiness, Serving};
use anchors::{Anchors, StoreFacts};
use base_finder::BaseFinder;
pub(crate) use comparison::Subject;
use connected::Connected;
use consent::ConsentWatch;
pub(crate) use context::ReplicaContext;
use context::{Sources, marks};
use pacer::Pacer;
pub(crate) use prune::{Conditions, Pruner, removable};
use recompute::{Attempt, REPLAYING, Recompute};
use recorded::Recorded;
use removal::Removal;
pub(crate) use start_check::Finding;
use start_check::{Checked, StartCheck};
use succession::Lineage;
use target::{Outcome, Target};

use crate::apply::{BaseSearch, CheckpointSet};
use crate::{ArchiveConfig, ArchiveLoss, ArchiveStatus, BucketStatus, Cluster, Event};

/// One replica's part in keeping the archive.
pub(crate) struct Archiver {
    config: ArchiveConfig,
    cluster: Cluster,
    /// `None` if there is no archive, or until the replica knows which ledger it holds.
    connected: Option<Connected>,
    review_at: Instant,
    /// How many blocks were committed when the replica became trusted, if it still is.
    trusted_from: Option<u64>,
    /// See [`ReplicaContext::is_up_to_date`].
    is_up_to_date: bool,
    removal: Removal,
    recompute: Recompute,
    /// The index of a pruned log block that has no copy left anywhere. It is remembered until the
    /// block is found or the operator accepts the loss, whatever becomes of the buckets and peers.
    lost_block: Option<u64>,
    consent: ConsentWatch,
    lineage: Lineage,
    start_checks: Vec<StartCheck>,
    anchors: Anchors,
    base_finder: BaseFinder,
    recorded: Recorded,
    /// What this replica would log about the stores, if it is the primary, and the marks on which
    /// it decided that.
    store_change: Option<(RecordStore, ArchiveMarks)>,
    /// What the operator must put right about the stores.
    store_warning: Option<String>,
    /// Whether pruning would leave one copy of the history, and the operator has not allowed that.
    has_too_few_stores: bool,
}

/// The result of one of the archiver's jobs.
pub(crate) struct ArchiveJob(JobResult);

enum JobResult {
    /// The job used the bucket with this index in the configuration.
    Target(usize, Outcome),
    /// The job compared the bucket with this index with the log of a cold start.
    Checked(usize, Checked),
    Anchors(anchors::Outcome),
    Recompute(Attempt),
    Base(BaseSearch, Result<Option<Checkpoint>, base_finder::Failure>),
}

/// Something that an archive job found, and that the rest of the replica must act on.
pub(crate) enum Discovery {
    /// A block on this replica's own disk is damaged.
    Damage(Damage),
    /// A restore has replaced this cluster. The value is the new incarnation's number.
    Superseded(u64),
}

impl Archiver {
    /// Creates the archiver, which makes no calls to the buckets until it is polled.
    pub fn new(config: ArchiveConfig, cluster: Cluster) -> Self {
        assert!(config.buckets.len() <= ArchiveConfig::MAX_BUCKETS);
        Self {
            start_checks: Vec::from_iter(
                config.buckets.iter().map(|it| StartCheck::new(it.name())),
            ),
            anchors: Anchors::new(&config),
            config,
            cluster,
            connected: None,
            review_at: Instant(0),
            trusted_from: None,
            is_up_to_date: false,
            removal: Removal::default(),
            recompute: Recompute::default(),
            lost_block: None,
            consent: ConsentWatch::default(),
            lineage: Lineage::default(),
            base_finder: BaseFinder::default(),
            recorded: Recorded::default(),
            store_change: None,
            store_warning: None,
            has_too_few_stores: false,
        }
    }

    /// What this process has found out about each bucket.
    pub fn findings(&self) -> impl Iterator<Item = Finding> + Clone {
        self.start_checks.iter().map(StartCheck::finding)
    }

    /// The name of each bucket, with its answer about a log.
    pub fn verdicts(&self, subject: Subject) -> Vec<(String, Verdict)> {
        let verdict = |it: &StartCheck| (it.finding().name.to_string(), it.verdict(subject));
        self.start_checks.iter().map(verdict).collect()
    }

    /// The incarnation that an anchor has shown to have replaced this one.
    pub fn successor(&self) -> Option<u64> {
        self.anchors.successor()
    }

    /// What the anchors have answered. `stores` is what the log records, if it has been applied.
    pub fn anchor_facts(
        &self,
        cx: &Context,
        stores: Option<&StoreSet>,
        is_serving: bool,
    ) -> AnchorFacts {
        self.anchors.facts(cx, stores, is_serving)
    }

    /// Whether the anchors could vouch for a cold start at level 6.
    pub fn readiness(&self) -> Readiness {
        self.anchors.readiness()
    }

    /// Takes the operator's word that the anchor with this URL or name is lost.
    pub fn drop_anchor(&mut self, cx: &Context, url: &str, is_serving: bool) {
        self.anchors.drop_anchor(cx, url, is_serving);
    }

    /// Writes the record of a cold start to the anchors that count in `facts`.
    pub fn record_start(
        &mut self,
        cx: &mut Context,
        start: u64,
        facts: AnchorFacts,
        hosts: &Hosts,
        time: Timestamp,
    ) {
        self.anchors.record_start(cx, start, facts, hosts, time);
    }

    /// Whether [`Self::review_anchors`] has anything to do.
    pub fn are_anchors_due(&self, cx: &mut Context) -> bool {
        self.anchors.is_review_due(cx)
    }

    /// Keeps the anchors' record up to date. `serving` is given in a cleared view, with the log's stores.
    pub fn review_anchors(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        serving: Option<(Serving, Arc<StoreSet>)>,
    ) {
        let describe = |(nth, target): (usize, &Target)| {
            let record = self.recorded.record_of(nth);
            let check = &self.start_checks[nth];
            let is_sound = target.is_usable() && target.is_shared() && check.has_agreed(target);
            let agreed = target.id().filter(|_| is_sound);
            StoreFacts {
                agreed,
                is_everywhere: record.is_some()
                    || agreed.is_some_and(|id| self.recorded.do_peers_have(cx, peers, nth, id)),
                is_dropped: record.is_some_and(|it| it.state == StoreState::Dropped),
                is_failing: target.is_failing() || check.has_other_log(),
            }
        };
        let stores = Vec::from_iter(self.targets().iter().enumerate().map(describe));
        let (serving, log) = serving
            .filter(|_| stores.len() == self.config.buckets.len())
            .unzip();
        self.anchors
            .review(cx, serving, &log.unwrap_or_default(), &stores);
    }

    /// Which stores this replica has.
    pub fn store_ids(&self) -> StoreIds {
        let urls = self.config.buckets.iter().map(|it| it.name());
        StoreIds {
            configured: self.config.buckets.len() as u8,
            known: self.targets().iter().filter_map(Target::id).collect(),
            urls: urls.map(|it| Hash::of(it.as_bytes()).short()).collect(),
        }
    }

    /// Whether this replica serves, and has applied all that was committed when it began to.
    pub fn is_up_to_date(&self) -> bool {
        self.is_up_to_date
    }

    /// Whether there is an archive.
    pub fn is_configured(&self) -> bool {
        !self.config.buckets.is_empty()
    }

    /// The archive's settings.
    pub fn config(&self) -> &ArchiveConfig {
        &self.config
    }

    /// How long archived history stays on the local disk.
    pub fn keep(&self) -> Duration {
        self.config.keep
    }

    /// A block store that falls back to the buckets for blocks that are not on the disk. Returns
    /// `None` while no bucket is answering, so that reads of pruned history fail at once.
    pub fn reads(&self) -> Option<&Store> {
        let is_answering = self.targets().iter().any(|target| !target.is_unreadable());
        let connected = self.connected.as_ref().filter(|_| is_answering)?;
        Some(&connected.old_reads)
    }

    /// Each bucket, with a flag that is true unless reads of the bucket are known to be failing.
    pub fn buckets(&self) -> impl Iterator<Item = (&Archive, bool)> + Clone {
        self.targets()
            .iter()
            .map(|target| (target.archive(), !target.is_unreadable()))
    }

    /// How many epochs are uploaded and read back in every bucket, according to this replica's own
    /// listings. The count is zero while any bucket is failing, or the settings leave out a store
    /// that the log records. Only these epochs may be deleted from the local disk.
    pub fn verified_epochs(&self) -> u32 {
        self.targets()
            .iter()
            .map(Target::verified_epochs)
            .min()
            .filter(|_| !self.recorded.forbids_pruning())
            .unwrap_or(0)
    }

    /// The archived entries that have no intact copy left anywhere, if any. Writes are refused
    /// until the entries are found or the operator accepts the loss.
    pub fn loss(&self, checkpoints: &CheckpointSet) -> Option<ArchiveLoss> {
        let block = Address::Log(self.lost_block?);
        let epoch = checkpoints.epoch_of(block)?;
        Some(ArchiveLoss {
            epoch: epoch.number,
            first: epoch.start.position + 1,
            last: epoch.end.position,
            block,
        })
    }

    /// The index of a log block of the entries that [`Self::loss`] describes.
    pub fn lost_block(&self) -> Option<u64> {
        self.lost_block
    }

    /// Takes up the loss that the superblock records, if any. It counts until the block is found.
    pub fn resume_loss(&mut self, lost_block: Option<u64>) {
        self.lost_block = lost_block.filter(|_| self.is_configured());
    }

    /// What to tell the operator about an archived index that has no intact copy, unless entries
    /// are lost too, or else about the stores.
    pub fn warning(&self) -> Option<String> {
        let is_shared = self.targets().iter().all(Target::is_shared);
        let warning = self.recompute.warning();
        warning
            .filter(|_| is_shared && self.lost_block.is_none())
            .or_else(|| self.store_warning.clone())
    }

    /// Whether the state machine must be closed, because a replay needs its memory.
    pub fn needs_state_memory(&self) -> bool {
        self.recompute.has_own_memory()
    }

    /// Whether some bucket can be read, and holds archived epochs.
    pub fn has_history(&self) -> bool {
        self.targets().iter().any(Target::has_history)
    }

    /// Starts a search for a base checkpoint, unless it is under way or has ended. Returns the last
    /// search that has ended, with what it found.
    pub fn find_base(
        &mut self,
        cx: &mut Context,
        search: BaseSearch,
    ) -> Option<(BaseSearch, Option<Checkpoint>)> {
        if !self.is_configured() {
            return Some((search, None));
        }
        // A bucket that has just come back may still count as unreadable.
        let is_any_readable = self.buckets().any(|it| it.1);
        let asked = self.buckets().filter(|it| it.1 || !is_any_readable);
        let archives = asked.map(|it| it.0.clone()).collect();
        let store = &self.connected.as_ref()?.sources.store;
        self.base_finder.poll(cx, search, archives, store)
    }

    /// How many epochs' files may be removed from the disk now. See [`removal`].
    pub fn removable_epochs(&self) -> u32 {
        if self.has_too_few_stores {
            return 0;
        }
        self.verified_epochs().min(self.removal.epochs())
    }

    /// The base checkpoints that this replica is uploading or reading back, each by its segment count.
    /// They stay on the disk, or a slow store might never be given a whole one.
    pub fn bases_in_use(&self, cx: &Context) -> impl Iterator<Item = u32> {
        let per_epoch = cx.store.geometry().epoch_segments();
        let passes = self.targets().iter().map(|it| &it.passes);
        passes
            .flat_map(|it| it.bases_in_use())
            .map(move |it| it * per_epoch)
    }

    /// Handles a listing of the disk, after which the removable files are removed.
    pub fn on_listed(&mut self, cx: &Context, files: &[FileName], checkpoints: &CheckpointSet) {
        self.removal
            .on_listed(files, checkpoints, cx.store.geometry());
        self.review_at = cx.now;
    }

    /// The `Archived` entry that a primary should log, if more epochs have been verified in the
    /// buckets than the log records. A change to the set of stores comes first.
    ///
    /// The primary also accepts a peer's report of verified epochs. Otherwise a primary that cannot
    /// reach a bucket would stop all pruning, and the disks would fill. Trusting the report is
    /// safe, because each replica checks the buckets itself before it deletes anything.
    pub fn control(
        &self,
        cx: &Context,
        peers: &Peers,
        checkpoints: &CheckpointSet,
    ) -> Option<Control> {
        let stores = checkpoints.state_machine()?.stores();
        if let Some((change, seen_marks)) = self.store_change
            && stores.revision() == change.revision
            && seen_marks == marks(checkpoints)
        {
            return Some(Control::RecordStore(change));
        }
        if recorded::keeps_no_store(&stores) {
            return None;
        }
        let buckets = self.connected.as_ref()?.targets.len();
        let peers = peers.gossip(cx).map(|(_, gossip)| &gossip.archive);
        let told = peers
            .filter(|it| usize::from(it.configured) >= buckets)
            .map(|it| it.verified_epochs);
        let ended = checkpoints.manifest()?.epochs.len() as u32;
        let epochs = told.fold(self.verified_epochs(), u32::max).min(ended);
        (epochs > checkpoints.state_machine()?.stats().archive.archived_epochs)
            .then_some(Control::Archived { epochs })
    }

    /// Starts a scrub of the archive now, instead of when it is due.
    pub fn request_scrub(&mut self) {
        let targets = self
            .connected
            .iter_mut()
            .flat_map(|connected| &mut connected.targets);
        targets.for_each(Target::request_scrub);
    }

    /// Schedules a check of a pruned block that a read could not find in the archive, without
    /// waiting for the scrub to reach it.
    pub fn suspect(&mut self, checkpoints: &CheckpointSet, address: Address) {
        if let Some((connected, epoch)) = self.connected.as_mut().zip(checkpoints.epoch_of(address))
        {
            connected.suspect = Some((epoch.number, address));
        }
    }

    /// Starts the probes, uploads and passes that are due. The buckets are reviewed once per
    /// [`ARCHIVE_REVIEW_PERIOD`], and after each finished job.
    pub fn poll(&mut self, cx: &mut Context, mut replica: ReplicaContext) {
        self.is_up_to_date = replica.is_trusted;
        let Some(founding) = cx.founding.filter(|_| self.is_configured()) else {
            if cx.founding.is_some() && cx.now >= self.review_at {
                self.review_at = cx.now + ARCHIVE_REVIEW_PERIOD;
                self.recorded = Recorded::new(replica.stores(), &[]);
                self.review_stores(cx, replica);
            }
            return;
        };
        // A rehearsal reads the history, and writes to no bucket.
        replica.is_trusted &= !founding.is_rehearsal();
        if self.trusted_from.is_some() != replica.is_trusted {
            let committed = replica.log.heard_commit().max(replica.log.commit());
            self.trusted_from = replica.is_trusted.then_some(committed.blocks);
            self.review_at = cx.now;
        }
        let progress = replica.applied.zip(self.trusted_from);
        replica.is_up_to_date = progress.is_some_and(|(applied, from)| applied.blocks >= from);
        self.is_up_to_date = replica.is_up_to_date;
        if let Some(epochs) = self.consent.poll(replica) {
            let shown = self.loss(replica.checkpoints).map(|it| it.epoch);
            for target in self.connected.iter_mut().flat_map(|it| &mut it.targets) {
                target.passes.accept_losses(cx, epochs, shown);
            }
        }
        let attention = |nth| self.targets().get(nth).map(Target::attention);
        let attention = std::array::from_fn(|nth| attention(nth).unwrap_or_default());
        let is_starting = replica.uncleared_start.is_some();
        self.anchors.poll(cx, is_starting, attention);
        let was_known = self.lineage.get().is_some();
        self.lineage.observe(founding, replica);
        if let Some(connected) = &self.connected {
            for (nth, check) in self.start_checks.iter_mut().enumerate() {
                check.poll(cx, replica, nth, connected, &self.lineage);
            }
        }
        if self.lineage.get().is_some() == was_known && !cx.due(self.review_at) {
            return;
        }
        self.review_at = cx.now + ARCHIVE_REVIEW_PERIOD;
        cx.due(self.review_at);
        let connected = match &mut self.connected {
            Some(connected) => connected,
            none => none.insert(Connected::new(cx, &self.config, &self.cluster, founding)),
        };
        for target in &mut connected.targets {
            target.lineage = self.lineage.get();
            target.unlogged_ancestor = self.lineage.unlogged_ancestor;
            target.passed_over.clone_from(&self.lineage.passed_over);
        }
        self.recorded = Recorded::new(replica.stores(), &connected.targets);
        for (nth, target) in connected.targets.iter_mut().enumerate() {
            // A plan asks only for the stores that the log or the anchors name.
            let is_named = self.recorded.record_of(nth).is_some() || self.anchors.names(nth);
            target.is_compared = self.start_checks[nth].admits(target);
            target.is_admitted = target.is_compared && is_named;
            target.set_record(replica, self.recorded.record_of(nth));
        }
        let lost_block = connected.review(cx, replica, &self.recompute);
        for target in &mut connected.targets {
            for (epoch, block) in target.passes.take_lost_tables() {
                self.recompute.add(epoch, block);
            }
        }
        self.recompute.forget(replica.marks().loss_accepted_epochs);
        let mut targets = connected.targets.iter();
        let can_upload = targets.all(|it| it.is_shared() && !it.is_failing());
        let reader = &connected.sources.reader;
        self.recompute
            .poll(cx, replica, &self.config, reader, can_upload);
        self.review_loss(cx, replica, lost_block);
        self.review_removal(cx, replica);
        self.review_stores(cx, replica);
    }

    /// Works out what to log about the stores, and what to tell the operator.
    fn review_stores(&mut self, cx: &mut Context, replica: ReplicaContext) {
        let level = replica
            .checkpoints
            .state_machine()
            .map(|it| it.stats().level);
        let may_log =
            replica.is_trusted && replica.primary == Some(cx.me) && level >= Some(Level::V4);
        let targets = self.connected.as_mut().map(|it| &mut it.targets[..]);
        self.store_change = self
            .recorded
            .next_change(cx, replica, targets.unwrap_or_default())
            .filter(|_| may_log)
            .map(|change| (change, replica.marks()));

        let absent = self.recorded.absent().map(|name| {
            format!(
                "the ledger relies on the store {name}, which --archive leaves out, so no history is deleted; \
                 put it back, or run `mendlog archive drop '{name}'`"
            )
        });
        self.has_too_few_stores =
            self.config.buckets.len() == 1 && !cx.tuning.prunes_with_one_store;
        let too_few = (self.has_too_few_stores && replica.would_prune).then_some(
            "old history stays on the disk, since one store would be its only copy; \
             add a second store, or start with --prune-with-one-store",
        );
        self.store_warning = absent
            .or_else(|| self.recorded.warning())
            .or_else(|| self.start_checks.iter().find_map(StartCheck::warning))
            .or_else(|| self.targets().iter().find_map(|it| it.warning(cx)))
            .or_else(|| self.anchors.warning(cx))
            .or_else(|| self.targets().iter().find_map(Target::move_warning))
            .or(too_few.map(String::from));
    }

    /// Records the log block that the passes have `found` to be lost, if any, and forgets a loss
    /// that the operator has accepted.
    fn review_loss(&mut self, cx: &mut Context, replica: ReplicaContext, found: Option<u64>) {
        let is_new = self.lost_block.is_none();
        self.lost_block = found.or(self.lost_block);
        let mut loss = self.loss(replica.checkpoints);
        let is_accepted = |loss: &mut ArchiveLoss| {
            let mut passes = self.targets().iter().map(|it| &it.passes);
            passes.any(|it| it.excuses(replica, loss.epoch).covers(loss.block.index()))
        };
        if loss.take_if(is_accepted).is_some() {
            self.lost_block = None;
        }
        if let Some(loss) = loss.filter(|_| is_new) {
            cx.event(Event::ArchivedEntriesLost(loss));
        }
        if let Some(connected) = &mut self.connected {
            connected.lost = loss.map(|loss| (loss.epoch, loss.block));
            let of_entries = |it: &(u32, Address)| matches!(it.1, Address::Log(_));
            let missing = connected.missing().filter(of_entries).map(|it| it.0);
            let lacking = (loss.map(|it| it.epoch))
                .or(replica.epoch_of_local_loss)
                .or(missing);
            for target in &mut connected.targets {
                target.passes.search_for_losses(replica, lacking);
            }
        }
    }

    /// Has each bucket recheck the epoch that is to be removed next.
    fn review_removal(&mut self, cx: &mut Context, replica: ReplicaContext) {
        let next = self.removal.next(pruned_epochs(cx), replica.would_prune);
        let epoch = next.and_then(|number| replica.epochs().get(number as usize));
        let is_verified = next.is_some_and(|number| number < self.verified_epochs());
        let mut is_rechecked = is_verified;
        for target in self.connected.iter_mut().flat_map(|it| &mut it.targets) {
            is_rechecked &= target.recheck(cx, epoch, is_verified);
        }
        self.removal.is_next_rechecked = is_rechecked;
    }

    /// Handles the result of one of the archiver's jobs.
    pub fn on_finished(
        &mut self,
        cx: &mut Context,
        job: ArchiveJob,
        checkpoints: &CheckpointSet,
    ) -> Option<Discovery> {
        self.review_at = cx.now;
        let (target, outcome) = match job.0 {
            JobResult::Target(target, outcome) => (target, outcome),
            JobResult::Checked(nth, checked) => {
                self.anchors.review_soon(cx);
                return self.start_checks[nth]
                    .on_checked(cx, checked)
                    .map(Discovery::Superseded);
            }
            JobResult::Anchors(outcome) => {
                self.anchors.on_finished(cx, outcome);
                return None;
            }
            JobResult::Base(search, result) => {
                let damage = self.base_finder.on_finished(cx, search, result);
                return damage.map(Discovery::Damage);
            }
            JobResult::Recompute(attempt) => {
                if let Some(address) = attempt.missing {
                    self.suspect(checkpoints, address);
                }
                self.recompute.on_finished(cx, attempt);
                return None;
            }
        };
        let part_blocks = mendlog_archive::part_blocks(cx.store.geometry());
        self.lost_block
            .take_if(|&mut index| outcome.accounts_for(Address::Log(index), part_blocks));
        self.connected.as_mut()?.targets[target].on_finished(cx, outcome)
    }

    /// The archive's part of this replica's gossip.
    pub fn gossip(&self, cx: &Context) -> ArchiveGossip {
        let missing = self.connected.as_ref().and_then(Connected::missing);
        // Just after a start, the epoch of a remembered loss is not known. Peers ignore this one.
        let remembered = self.lost_block.map(|index| (u32::MAX, Address::Log(index)));
        let mut gossip = ArchiveGossip {
            configured: self.config.buckets.len() as u8,
            verified_epochs: self.verified_epochs(),
            missing: missing.or(remembered),
            ..ArchiveGossip::default()
        };
        for (slot, target) in gossip.buckets.iter_mut().zip(self.targets()) {
            *slot = target.gossip(cx);
            if let Some(bucket) = slot.as_mut().filter(|_| self.recompute.is_replaying()) {
                bucket.reading = REPLAYING;
            }
        }
        gossip
    }

    /// The archive's status, or `None` if there is no archive. `is_halted` says whether the
    /// cluster refuses writes because of the archive.
    pub fn status(
        &self,
        cx: &Context,
        checkpoints: &CheckpointSet,
        is_halted: bool,
    ) -> Option<ArchiveStatus> {
        let buckets: Vec<BucketStatus> = match &self.connected {
            Some(it) => it
                .targets
                .iter()
                .map(|target| target.status(cx, &it.backlog))
                .collect(),
            None => {
                let names = self
                    .config
                    .buckets
                    .iter()
                    .map(|bucket| bucket.name().to_owned());
                names
                    .map(|name| BucketStatus {
                        name,
                        ..BucketStatus::default()
                    })
                    .collect()
            }
        };
        Some(ArchiveStatus {
            lag: buckets.iter().map(|bucket| bucket.lag).max()?,
            uploaded: buckets.iter().map(|bucket| bucket.uploaded).min()?,
            ended_epochs: checkpoints.epochs().len() as u32,
            archived_epochs: marks(checkpoints).archived_epochs,
            loss: self.loss(checkpoints).filter(|_| is_halted),
            recorded: self.recorded.records().to_vec(),
            anchors: self.anchors.register(cx).anchors(),
            warning: self.warning(),
            buckets,
        })
    }

    /// Why this replica may lack one of the cluster's stores.
    pub fn lacked_store(
        &self,
        cx: &Context,
        peers: &Peers,
        checkpoints: &CheckpointSet,
    ) -> Option<crate::LackedStore> {
        recorded::lacked(
            cx,
            peers,
            checkpoints.state_machine()?.stores(),
            self.targets(),
            &self.store_ids(),
            &self.anchors.register(cx),
        )
    }

    fn targets(&self) -> &[Target] {
        self.connected
            .as_ref()
            .map_or(&[], |connected| &connected.targets)
    }
}

/// How many epochs this replica has deleted from its disk.
fn pruned_epochs(cx: &Context) -> u32 {
    cx.store.floor().epochs(cx.store.geometry())
}

/// A pseudo-random number, derived from this process's boot ID, the current time and `salt`.
fn draw(cx: &Context, salt: usize) -> u64 {
    Hash::of(
        [cx.boot.0, cx.now.0, salt as u64]
            .map(u64::to_le_bytes)
            .as_flattened(),
    )
    .short()
}
