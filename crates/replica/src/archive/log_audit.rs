//! Compares one bucket's log with this replica's own, by hash.
//!
//! Every few seconds an *audit* lists the log objects that have not been compared yet, and once a
//! minute all those since the last epoch marker. Only an object whose key has the hash of this
//! replica's own block counts towards the end of the bucket's log. A peer's word about that end is
//! good enough for taking turns, but the next audit checks it.
//!
//! | An audit finds | Then |
//! |---|---|
//! | A hole before the supposed end | The hole is uploaded, and the status shows the lag meanwhile |
//! | Blocks that differ from the committed log, or go beyond the cluster's | The bucket is reported as `forked`, and is [compared](super::comparison) again |

use std::ops::Range;

use mendlog_archive::{Archive, BucketId, ListedLog, Object, Outage, OutageCause};
use mendlog_base::{Hash, Instant};
use mendlog_cluster::gossip::Peers;
use mendlog_replica_api::config::{
    BUCKET_PROBE_PERIOD, FOREIGN_OBJECTS_TO_READ, LOG_AHEAD_SETTLE, LOG_RELIST_PERIOD,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::LogEnd;
use mendlog_replication::log::Log;
use mendlog_state::SegmentIndex;
use mendlog_store::{Address, LogBlock, Store};

use super::ReplicaContext;

/// What the audits of one bucket have shown. It is dropped when the bucket's ID changes.
#[derive(Default)]
pub(super) struct LogAudit {
    /// The bucket is known to have this replica's own log up to this block.
    checked: u64,
    due_at: Instant,
    relist_at: Instant,
    has_run: bool,
    /// The start of the first hole before the log's supposed end, and when it was noticed.
    hole: Option<(LogEnd, Instant)>,
    /// Whether the bucket holds blocks that differ from this replica's committed log.
    has_two_logs: bool,
    /// The end of an object that goes beyond every log that this replica knows of, and when it was
    /// first seen.
    beyond: Option<(u64, Instant)>,
    /// Whether `beyond` has stood for long enough that this replica is not merely lagging.
    is_ahead: bool,
}

/// What an audit's job needs.
pub(super) struct AuditRequest {
    id: BucketId,
    own: OwnHashes,
    /// The blocks that the bucket is supposed to have, and that are to be checked.
    supposed: Range<u64>,
    /// The end of the newest epoch that has a marker in the bucket.
    marked: u64,
    reach: u64,
    is_relist: bool,
    is_trusted: bool,
    /// Whether to record in the bucket that it holds two logs, if it does.
    may_record: bool,
}

/// What an audit found.
pub(super) struct Audited {
    /// How far the bucket has this replica's own log without a hole.
    pub end: LogEnd,
    /// The committed blocks that the bucket was supposed to have, and does not list.
    pub holes: Vec<Range<u64>>,
    /// Whether the bucket holds two logs, or `None` if this audit could not tell.
    has_two_logs: Option<bool>,
    beyond: Option<u64>,
}

/// Where to find the hashes of this replica's committed blocks.
pub(super) struct OwnHashes {
    segments: Vec<SegmentIndex>,
    tail_start: u64,
    tail: Vec<Option<Hash>>,
}

impl LogAudit {
    /// Whether the bucket's log has been compared with this replica's, so that uploads may begin.
    pub fn has_run(&self) -> bool {
        self.has_run
    }

    /// The start of the first hole in the bucket's log, and when it was noticed.
    pub fn hole(&self) -> Option<(LogEnd, Instant)> {
        self.hole
    }

    /// What to report about the bucket, if it holds a log that is not this cluster's.
    pub fn outage(&self) -> Option<Outage> {
        let detail = if self.has_two_logs {
            "it holds two different logs, so a copy of the cluster has written to it"
        } else if self.is_ahead {
            "it holds entries that this cluster does not have"
        } else {
            return None;
        };
        Some(Outage::new(OutageCause::Forked, detail))
    }

    /// Judges the blocks that were beyond this replica's log when they were found. The log may have
    /// reached them since.
    pub fn review(&mut self, cx: &Context, replica: ReplicaContext) {
        let reach = reach(cx, replica.log, replica.peers);
        // A primary has every committed block. A backup may lag, so it waits for newer gossip.
        let is_settled = |since: Instant| {
            replica.is_trusted
                && cx.members.is_majority(
                    replica
                        .peers
                        .gossip(cx)
                        .map(|it| it.0)
                        .chain([cx.me])
                        .collect(),
                )
                && replica
                    .primary
                    .is_some_and(|it| it == cx.me || cx.now - since >= LOG_AHEAD_SETTLE)
        };
        self.beyond.take_if(|&mut (end, _)| end <= reach);
        self.is_ahead = self
            .beyond
            .is_some_and(|(_, since)| self.is_ahead || is_settled(since));
    }

    /// When the next audit is due. An idle ledger has no new objects, so it only lists the old ones again.
    pub fn due_at(&self, is_idle: bool) -> Instant {
        if is_idle { self.relist_at } else { self.due_at }
    }

    /// The next audit, if it can be made. `marked` is the end of the newest epoch that has a marker in
    /// the bucket, and `supposed_end` is how far the bucket's log is thought to go.
    pub fn next(
        &mut self,
        cx: &Context,
        replica: ReplicaContext,
        id: BucketId,
        marked: u64,
        supposed_end: u64,
    ) -> Option<AuditRequest> {
        if !replica.checkpoints.knows_tail() {
            return None;
        }
        let is_relist = cx.now >= self.relist_at;
        let mut from = marked.max(cx.store.floor().blocks);
        if !is_relist {
            from = from.max(self.checked);
        }
        Some(AuditRequest {
            id,
            own: OwnHashes::from(replica, from.saturating_sub(1)),
            supposed: from..supposed_end,
            marked,
            reach: reach(cx, replica.log, replica.peers),
            is_relist,
            is_trusted: replica.is_trusted,
            may_record: replica.is_trusted && self.has_two_logs,
        })
    }

    /// Records what an audit found. `was_relist` is the request's [`AuditRequest::is_relist`].
    pub fn on_audited(&mut self, cx: &Context, was_relist: bool, audited: &Audited) {
        self.has_run = true;
        self.checked = audited.end.blocks;
        self.due_at = cx.now + BUCKET_PROBE_PERIOD;
        if was_relist {
            self.relist_at = cx.now + LOG_RELIST_PERIOD;
        }
        let since = self.hole.map_or(cx.now, |(_, since)| since);
        self.hole = (!audited.holes.is_empty()).then_some((audited.end, since));
        if audited.has_two_logs == Some(true) && !self.has_two_logs {
            // Look again at once, and leave the record in the bucket this time.
            self.due_at = cx.now;
            self.relist_at = cx.now;
        }
        self.has_two_logs = audited.has_two_logs.unwrap_or(self.has_two_logs);
        self.beyond = audited
            .beyond
            .map(|end| self.beyond.unwrap_or((end, cx.now)));
    }
}

/// The length of the longest log that this replica knows any of the cluster's replicas to have.
pub(super) fn reach(cx: &Context, log: &Log, peers: &Peers) -> u64 {
    let peers = peers.gossip(cx).map(|(_, gossip)| gossip);
    let own = log.head().max(log.heard_commit()).blocks;
    peers
        .filter(|gossip| gossip.is_proven_unforked)
        .map(|gossip| gossip.rank.1)
        .fold(own, u64::max)
}

impl OwnHashes {
    /// The committed log from block `first` on.
    pub fn from(replica: ReplicaContext, first: u64) -> Self {
        let history = replica.checkpoints.history();
        let tail = replica.log.tail();
        let end = replica.log.commit().blocks;
        let tail_start = first.max(tail.base()).min(end);
        let hash = |index| tail.name(index).map(|name| name.hash);
        Self {
            segments: history[history.partition_point(|it| it.end.blocks <= first)..].to_vec(),
            tail_start,
            tail: (tail_start..end).map(hash).collect(),
        }
    }

    /// How many blocks are committed.
    fn end(&self) -> u64 {
        self.tail_start + self.tail.len() as u64
    }

    /// A block's hash, or `None` if the block is not committed or its hash cannot be read.
    pub fn get(&self, store: &Store, index: u64) -> Option<Hash> {
        if let Some(nth) = index.checked_sub(self.tail_start) {
            return *self.tail.get(nth as usize)?;
        }
        let nth = self.segments.partition_point(|it| it.end.blocks <= index);
        let names = self.segments.get(nth)?.log_blocks(store, index..index + 1);
        names.ok()?.pop().map(|name| name.hash)
    }
}

impl AuditRequest {
    /// Whether this audit goes back to the last epoch marker.
    pub fn is_relist(&self) -> bool {
        self.is_relist
    }

    /// Audits the bucket. This blocks until the bucket answers or its calls time out.
    pub fn run(self, store: &Store, archive: &Archive) -> Result<Audited, Outage> {
        let mut end = self.supposed.start;
        let mut covered = Vec::new();
        let mut different = Vec::new();
        let mut beyond = Vec::new();
        let mut crossing = Vec::new();
        for ListedLog {
            object,
            shared_blocks,
        } in archive.list_log(self.supposed.start)?
        {
            let blocks = object.blocks.start..object.blocks.end.min(shared_blocks.unwrap_or(!0));
            let is_own = if blocks == object.blocks {
                let own = self.own.get(store, blocks.end - 1);
                own.map(|hash| hash == object.root)
            } else {
                // The key's hash is from the ancestor's log after the fork. The origin vouches for
                // the blocks before the fork.
                Some(true)
            };
            if shared_blocks.is_none() && blocks.contains(&self.own.end()) {
                crossing.push(object.clone());
            }
            match is_own {
                Some(true) => {
                    if blocks.start <= end {
                        end = end.max(blocks.end);
                    }
                    covered.push(blocks);
                }
                // Do not take an object that cannot be compared yet for a hole.
                None if blocks.end <= self.supposed.end => covered.push(blocks),
                _ if shared_blocks.is_some() => {}
                Some(false) => different.push(object),
                None if blocks.end > self.reach => beyond.push(object),
                None => {}
            }
        }
        let is_different = self.is_trusted
            && (first_genuine(archive, &different)?.is_some()
                || self.has_other_parent(store, archive, &crossing)?);
        let has_two_logs = self.has_two_logs(archive, is_different)?;
        let beyond = first_genuine(archive, &beyond)?;
        archive.expect_bucket(self.id)?;
        let committed = self.supposed.start..self.supposed.end.min(self.own.end());
        Ok(Audited {
            end: log_end(store, end),
            holes: holes(committed, &covered),
            has_two_logs,
            beyond: beyond.map(|object| object.blocks.end),
        })
    }

    /// Whether the block just after the committed log follows another log, in any of `objects`.
    /// Their keys cannot show that, since they name later blocks. Objects that end within the
    /// cluster's log are left for a later audit.
    fn has_other_parent(
        &self,
        store: &Store,
        archive: &Archive,
        objects: &[Object],
    ) -> Result<bool, Outage> {
        let end = self.own.end();
        let beyond = objects.iter().filter(|it| it.blocks.end > self.reach);
        for object in beyond.take(FOREIGN_OBJECTS_TO_READ) {
            let own = end.checked_sub(1).and_then(|it| self.own.get(store, it));
            let theirs = archive.parent_in(object, end)?;
            if own.zip(theirs).is_some_and(|(own, theirs)| own != theirs) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the bucket holds two logs, given whether this audit found a block that differs from
    /// this replica's. A restore may not see the other log by itself, so this leaves it a record.
    fn has_two_logs(&self, archive: &Archive, is_different: bool) -> Result<Option<bool>, Outage> {
        if is_different {
            if self.may_record && archive.forked_from()?.is_none() {
                archive.put_forked(self.marked)?;
            }
            return Ok(Some(true));
        }
        if !self.is_relist {
            return Ok(None);
        }
        Ok(Some(archive.forked_from()?.is_some()))
    }
}

/// One of `objects` that is what its key says. Only the last few and the first few are read.
fn first_genuine<'a>(
    archive: &Archive,
    objects: &'a [Object],
) -> Result<Option<&'a Object>, Outage> {
    let (first, last) = objects.split_at(objects.len().saturating_sub(FOREIGN_OBJECTS_TO_READ));
    for object in (last.iter().rev()).chain(first.iter().take(FOREIGN_OBJECTS_TO_READ)) {
        if archive.is_genuine(object)? {
            return Ok(Some(object));
        }
    }
    Ok(None)
}

/// The parts of `within` that are in none of the ranges in `covered`, which are sorted by start.
fn holes(within: Range<u64>, covered: &[Range<u64>]) -> Vec<Range<u64>> {
    let mut holes = Vec::new();
    let mut next = within.start;
    for blocks in covered {
        holes.push(next..blocks.start.min(within.end));
        next = next.max(blocks.end);
    }
    holes.push(next..within.end);
    holes.retain(|hole| !hole.is_empty());
    holes
}

/// Describes the end of a log of `blocks` blocks. The local blocks are read without verifying their
/// hashes, since they supply only the position and time that the status reports.
pub(super) fn log_end(store: &Store, blocks: u64) -> LogEnd {
    let own = |index| {
        let found = store.survey(Address::Log(index), 1).remove(0);
        found.ok().and_then(LogBlock::parse)
    };
    let last = blocks.checked_sub(1).and_then(own).map(|it| it.head());
    let last = last.unwrap_or_default();
    LogEnd {
        blocks,
        position: last.position,
        time: own(blocks).map_or(last.time, |block| block.stamp().time),
    }
}
