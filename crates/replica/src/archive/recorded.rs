//! Compares this replica's buckets with the stores that the log records, and decides what the primary
//! logs about them.
//!
//! A store that has lost history is recorded as incomplete, so that no restart forgets it. A store
//! is dropped only when the primary has downloaded every epoch from the stores that stay. It logs
//! its progress after each epoch, since that *proof* can take days, and the next primary goes on.

use std::sync::Arc;

use mendlog_archive::{BucketId, Register};
use mendlog_ledger::{RecordStore, StoreName, StoreRecord, StoreSet, StoreState};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{ArchiveGossip, StoreIds};

use super::passes::Ending;
use super::start_check::is_closed;
use super::target::Target;
use super::{Peers, ReplicaContext};
use crate::LackedStore;

/// The log's records, each paired with the bucket that it describes.
#[derive(Default)]
pub(super) struct Recorded {
    set: Arc<StoreSet>,
    /// For each bucket, the index of its record.
    indexes: Vec<Option<usize>>,
    /// How many of the buckets that have no record have not shown their IDs yet.
    unidentified: usize,
    /// The epoch at which a drop's proof waits for a store that is out of reach.
    unproven_epoch: Option<u32>,
}

impl Recorded {
    /// Pairs buckets with records by both ID and name, and then by ID. Replicas may have different
    /// URLs for one store, and a copy has its original's ID.
    ///
    /// A name alone pairs a bucket that has not shown its ID, or an emptied store that is in use.
    /// That one counts as incomplete, and takes the record over only once it has been filled again.
    /// Any other new ID is a new store, which inherits nothing.
    pub fn new(set: Arc<StoreSet>, targets: &[Target]) -> Self {
        let mut indexes = vec![None; targets.len()];
        for (by_id, by_name) in [(true, true), (true, false), (false, true)] {
            for (nth, target) in targets.iter().enumerate() {
                let found = (0..set.records().len()).find(|&index| {
                    let record = &set.records()[index];
                    !indexes.contains(&Some(index))
                        && (!by_id || target.id() == Some(BucketId(record.id)))
                        && (by_id || target.id().is_none() || record.state == StoreState::InUse)
                        && (!by_name || name_of(target) == record.name)
                });
                indexes[nth] = indexes[nth].or(found);
            }
        }
        let unpaired = targets.iter().zip(&indexes).filter(|it| it.1.is_none());
        Self {
            unidentified: unpaired.filter(|it| it.0.id().is_none()).count(),
            set,
            indexes,
            unproven_epoch: None,
        }
    }

    /// Every record.
    pub fn records(&self) -> &[StoreRecord] {
        self.set.records()
    }

    /// The record of this replica's `nth` bucket.
    pub fn record_of(&self, nth: usize) -> Option<StoreRecord> {
        self.indexes[nth].map(|index| self.records()[index])
    }

    /// A store in use that is not in this replica's settings. One that is being dropped does not
    /// count: it may be dead, and the disks would fill before the proof ended.
    pub fn absent(&self) -> Option<StoreName> {
        let mut absent = self.unpaired().filter(|it| it.state == StoreState::InUse);
        absent.nth(self.unidentified).map(|it| it.name)
    }

    /// Whether history must stay on the disk, because a store in use is absent, or none will be left.
    pub fn forbids_pruning(&self) -> bool {
        self.absent().is_some() || keeps_no_store(&self.set)
    }

    /// What to tell the operator, if a drop's proof needs a store that is out of reach.
    pub fn warning(&self) -> Option<String> {
        let epoch = self.unproven_epoch?;
        Some(format!(
            "a store cannot be dropped, since no store in reach has all of epoch {epoch}; put back every \
             store that the ledger records, or give up whatever only they hold of the first {epochs} epochs \
             with `mendlog archive accept-loss --epochs {epochs}`",
            epochs = epoch + 1
        ))
    }

    fn in_use(&self) -> usize {
        let records = self.records().iter();
        records.filter(|it| it.state == StoreState::InUse).count()
    }

    /// The records that describe none of this replica's buckets.
    fn unpaired(&self) -> impl Iterator<Item = &StoreRecord> {
        let records = self.records().iter().enumerate();
        records
            .filter(|it| !self.indexes.contains(&Some(it.0)))
            .map(|it| it.1)
    }

    /// The change that the primary should log next, if any. It also drives the proof for a drop.
    pub fn next_change(
        &mut self,
        cx: &Context,
        replica: ReplicaContext,
        targets: &mut [Target],
    ) -> Option<RecordStore> {
        let progress = self.prove(cx, replica, targets);
        let (index, record) = (0..targets.len())
            .find_map(|nth| self.describe(cx, replica, nth, &targets[nth]))
            .or(progress)
            .map(|(index, record)| (index, Some(record)))
            .or_else(|| Some((self.unused(cx, replica, targets)?, None)))?;
        Some(RecordStore {
            revision: self.set.revision(),
            index: index.try_into().ok()?,
            record,
        })
    }

    /// The record that the `nth` bucket should have, with its index, if the log has another or none.
    fn describe(
        &self,
        cx: &Context,
        replica: ReplicaContext,
        nth: usize,
        target: &Target,
    ) -> Option<(usize, StoreRecord)> {
        let id = target
            .id()
            .filter(|_| target.is_shared() && target.is_admitted)?;
        let route = name_of(target);
        let namesake = self.records().iter().position(|it| it.name == route);
        let namesake = namesake.filter(|&it| Some(it) != self.indexes[nth]);
        // The operator drops a store by its name, so no two records may have the same.
        let name = namesake.map_or(route, |_| StoreName::of(&format!("{route}#{:016x}", id.0)));
        let whole = StoreRecord {
            id: id.0,
            name,
            state: StoreState::InUse,
            is_incomplete: false,
        };
        let may_add = self.do_peers_have(cx, replica.peers, nth, id) && target.is_usable();
        let Some(index) = self.indexes[nth] else {
            let added = match namesake.filter(|&it| self.is_replaced(it)) {
                Some(index) => (
                    index,
                    StoreRecord {
                        name: route,
                        ..whole
                    },
                ),
                None => (self.records().len(), whole),
            };
            return may_add.then_some(added);
        };
        let old = self.records()[index];
        if old.state == StoreState::Dropped {
            // A copy of a dropped store has its ID, but was never used at this URL before the drop.
            let is_copy = old.name != name && !target.was_relied_on();
            // The previous release could leave every store dropped, although they hold the history.
            let is_needed = self.set.required().count() == 0 && replica.marks().archived_epochs > 0;
            return (may_add && (is_copy || is_needed)).then_some((index, whole));
        }
        // The check that opens the ledger must miss a store for which a bare mount point stands in.
        let awaits_opening = old.id != id.0 && is_closed(replica);
        let new = if target.is_found_incomplete(cx) {
            StoreRecord {
                is_incomplete: true,
                ..old
            }
        } else if target.is_whole(replica) && !awaits_opening {
            StoreRecord {
                state: old.state,
                ..whole
            }
        } else {
            old
        };
        (new != old).then_some((index, new))
    }

    /// Whether every peer in reach may have the `nth` bucket. A store is not added before the end of its
    /// rolling restart, since the replicas that still lack it would warn, and hold that restart up.
    pub fn do_peers_have(&self, cx: &Context, peers: &Peers, nth: usize, id: BucketId) -> bool {
        let is_counted = self.record_of(nth).is_some_and(|it| it.id == id.0);
        let others = self.with_id(id) - usize::from(is_counted);
        peers
            .gossip(cx)
            .all(|it| most_with_id(&it.1.archive, id) > others)
    }

    /// Whether the record at `index` is of a dropped store that this replica no longer has.
    fn is_replaced(&self, index: usize) -> bool {
        self.records()[index].state == StoreState::Dropped && !self.indexes.contains(&Some(index))
    }

    /// Has the stores that stay read back, if this is the primary and a store is being dropped.
    /// Returns that store's next record, with its index, once there is progress to log.
    fn prove(
        &mut self,
        cx: &Context,
        replica: ReplicaContext,
        targets: &mut [Target],
    ) -> Option<(usize, StoreRecord)> {
        let mut records = self.records().iter().enumerate();
        let dropping = records
            .find_map(|(index, it)| Some((index, it.state.proven_epochs()?)))
            .filter(|_| replica.primary == Some(cx.me));
        let answers = |(nth, target): &(usize, &Target)| {
            let record = self
                .record_of(*nth)
                .filter(|it| it.state != StoreState::Dropped);
            record.is_some_and(|it| target.id() == Some(BucketId(it.id)))
        };
        let do_all_answer =
            targets.iter().enumerate().filter(answers).count() == self.set.required().count();
        let state_machine = replica.checkpoints.state_machine();
        let accepted_epochs = state_machine.map_or(0, |it| it.loss_accepted_in_drop());
        let mut proven = 0;
        let mut finished = 0;
        for (nth, target) in targets.iter_mut().enumerate() {
            let stays = self
                .record_of(nth)
                .is_some_and(|it| it.state == StoreState::InUse);
            let is_ready = stays && target.is_whole(replica) && !target.is_incomplete(cx);
            let epoch = dropping.map(|it| it.1).filter(|_| is_ready);
            let is_finished = epoch.is_some_and(|it| it >= target.epochs_to_prove(replica));
            let next = epoch.filter(|_| !is_finished);
            let is_proven = match target.prove(cx, replica, self.set.revision(), next) {
                None => false,
                Some(Ending::Whole) => true,
                Some(Ending::GaveUp) if do_all_answer || epoch < Some(accepted_epochs) => true,
                // No bucket has those blocks, but a store that is left out or unmounted may.
                Some(Ending::GaveUp) => {
                    self.unproven_epoch = epoch;
                    false
                }
            };
            proven += usize::from(is_proven || is_finished);
            finished += usize::from(is_finished);
        }
        let (index, epoch) = dropping?;
        let staying = self.in_use();
        // Any member may have deleted an archived epoch's log, or the index of its IDs.
        let state = if staying == 0 && replica.marks().archived_epochs > 0 {
            StoreState::InUse
        } else if finished == staying {
            StoreState::Dropped
        } else {
            let proven_epochs = (proven == staying).then_some(epoch + 1)?;
            StoreState::Dropping { proven_epochs }
        };
        let old = self.records()[index];
        Some((index, StoreRecord { state, ..old }))
    }

    /// The index of a dropped store that no replica's settings name any more, or whose URL
    /// now leads to another recorded store.
    fn unused(&self, cx: &Context, replica: ReplicaContext, targets: &[Target]) -> Option<usize> {
        (0..self.records().len()).find(|&index| {
            let record = &self.records()[index];
            let id = BucketId(record.id);
            let peers = replica.peers.gossip(cx);
            let without = peers.filter(|it| most_with_id(&it.1.archive, id) < self.with_id(id));
            let mut paired = targets
                .iter()
                .zip(&self.indexes)
                .filter(|it| it.1.is_some());
            let has_successor = paired.any(|it| name_of(it.0) == record.name);
            self.is_replaced(index)
                && self.unidentified == 0
                && (has_successor || without.count() == cx.peers().len())
        })
    }

    /// How many records have this ID.
    fn with_id(&self, id: BucketId) -> usize {
        self.records().iter().filter(|it| it.id == id.0).count()
    }
}

/// Why `targets` may lack a store that the log or the anchors record, or that a peer was last heard to have.
pub(super) fn lacked(
    cx: &Context,
    peers: &Peers,
    set: Arc<StoreSet>,
    targets: &[Target],
    own: &StoreIds,
    anchors: &Register,
) -> Option<LackedStore> {
    if let Some(name) = Recorded::new(set, targets).absent() {
        return Some(LackedStore::Certain(format!(
            "it relies on the store {name}, which this replica's --archive leaves out; put it back, \
             or run `mendlog archive drop '{name}'`"
        )));
    }
    let is_own = |url: &String| targets.iter().any(|it| it.archive().bucket().name() == url);
    let mut stores = anchors.anchors().into_iter().filter(|it| it.is_store);
    if let Some(url) = stores
        .find(|it| !it.urls.iter().any(is_own))
        .and_then(|it| it.urls.into_iter().next())
    {
        return Some(LackedStore::Certain(format!(
            "its anchors name the store {url}, which this replica's --archive leaves out; put it back, \
             or if it is destroyed, run `mendlog anchor drop '{url}'`"
        )));
    }
    let mut departed = Vec::new();
    for (place, gossip) in peers.last_gossip(cx) {
        let member = cx.roster.holder(place).unwrap_or(place);
        let cure = "start every replica with the same --archive";
        let has_more = gossip.archive.configured > own.configured;
        if !own.may_lack_one_of(&gossip.archive.store_ids()) {
            continue;
        }
        if peers.gossip(cx).all(|it| it.0 != place) {
            departed.push(member);
        } else if has_more {
            return Some(LackedStore::Certain(format!(
                "member {member} has more stores than this replica; {cure}"
            )));
        } else {
            return Some(LackedStore::Possible(format!(
                "member {member} has a store that this replica has not reached; check `mendlog status`, and {cure}"
            )));
        }
    }
    let heard = peers.last_gossip(cx).map(|it| it.0).chain([cx.me]);
    if !cx.members.is_majority(heard.collect()) {
        let why = "too few replicas have said which stores they have; try again";
        return Some(LackedStore::Possible(why.into()));
    }
    departed.sort();
    departed.dedup();
    (!departed.is_empty()).then_some(LackedStore::OfSilentMembers(departed))
}

/// Whether every store that the log records has been dropped, or is being dropped.
pub(super) fn keeps_no_store(set: &StoreSet) -> bool {
    let mut states = set.records().iter().map(|it| it.state);
    !set.records().is_empty() && states.all(|it| it != StoreState::InUse)
}

/// How many of a peer's buckets may have this ID, counting those whose IDs it does not know.
fn most_with_id(peer: &ArchiveGossip, id: BucketId) -> usize {
    let others = peer.buckets.iter().flatten().filter(|it| it.id != id);
    usize::from(peer.configured).saturating_sub(others.count())
}

fn name_of(target: &Target) -> StoreName {
    StoreName::of(target.archive().bucket().name())
}
