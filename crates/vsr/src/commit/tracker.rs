//! Remembers the acks and records that one replica has heard of, and applies the commit rule to them.

use std::collections::VecDeque;

use mendlog_base::{Head, ReplicaId};

use super::{Reached, commit_point, lacks_only_ack_of, limit_of_backup};
use crate::Membership;
use crate::config::MAX_UNRECORDED_HEADS;

/// The acks and records that one replica has heard of in one view.
pub(crate) struct CommitTracker {
    members: Membership,
    start: Head,
    /// The primary, if it is a backup that counts.
    follows: Option<ReplicaId>,
    replicas: Vec<Reached>,
    /// Whether `replicas` has changed since the rule was last applied.
    has_news: bool,
    /// The highest head that a majority has acked.
    acked: Option<Head>,
    /// The heads that any replica has acked and that are not committed, shortest first. Records give
    /// only lengths, so these are the heads that a commit can end at.
    unrecorded: VecDeque<Head>,
    /// The highest head that a majority has recorded.
    committed: Option<Head>,
}

impl CommitTracker {
    /// Begins a view whose log starts as `start`. A backup gives the primary that it `follows`.
    pub fn new(members: Membership, start: Head, follows: Option<ReplicaId>) -> Self {
        Self {
            members,
            start,
            follows,
            replicas: vec![Reached::default(); members.voters().len()],
            has_news: false,
            acked: None,
            unrecorded: VecDeque::new(),
            committed: None,
        }
    }

    /// The highest head that a replica has acked since it last started.
    pub fn ack_of(&self, replica: ReplicaId) -> Option<Head> {
        self.replicas.get(replica.index())?.ack
    }

    /// Notes an ack. An older one that arrives late changes nothing.
    pub fn on_ack(&mut self, from: ReplicaId, ack: Head) {
        let known = &mut self.replicas[from.index()].ack;
        if known.is_some_and(|it| it.blocks >= ack.blocks) {
            return;
        }
        *known = Some(ack);
        self.has_news = true;
        let place = (self.unrecorded).binary_search_by_key(&ack.blocks, |it| it.blocks);
        if let Err(place) = place
            && ack.blocks >= self.start.blocks
            && self.committed.is_none_or(|it| it.blocks < ack.blocks)
        {
            self.unrecorded.insert(place, ack);
        }
        // A backup that cannot hear the primary commits nothing, however much the others ack.
        if self.follows.is_some() && self.unrecorded.len() > MAX_UNRECORDED_HEADS {
            self.unrecorded.pop_front();
        }
    }

    /// Drops a replica's ack, because the replica has restarted and its disk may have been rolled
    /// back since the ack.
    pub fn forget_ack(&mut self, replica: ReplicaId) {
        self.replicas[replica.index()].ack = None;
    }

    /// Notes how many blocks a replica's current process has recorded. Returns whether that is news.
    pub fn set_recorded(&mut self, replica: ReplicaId, blocks: u64) -> bool {
        let earlier = std::mem::replace(&mut self.replicas[replica.index()].recorded, blocks);
        self.has_news |= earlier != blocks;
        earlier != blocks
    }

    /// Notes an ack and a record together. A replica that gives no ack may have restarted.
    pub fn on_reached(&mut self, from: ReplicaId, reached: Reached) {
        let Some(ack) = reached.ack else {
            self.replicas[from.index()] = Reached::default();
            return;
        };
        self.on_ack(from, ack);
        let earlier = self.replicas[from.index()].recorded;
        self.set_recorded(from, earlier.max(reached.recorded));
    }

    /// Brings [`acked`](Self::acked) and [`committed`](Self::committed) up to date. Returns whether
    /// any replica has got further since the last call.
    pub fn advance(&mut self) -> bool {
        let has_news = std::mem::take(&mut self.has_news);
        if has_news && let Some(point) = commit_point(self.members, self.start, &self.replicas) {
            let acked = self.acked.map_or(point.acked, |it| it.max(point.acked));
            self.acked = Some(acked);
            let primary = self.follows.map(|it| self.replicas[it.index()]);
            let limit = primary.map_or(u64::MAX, limit_of_backup);
            let blocks = point.recorded.min(acked.blocks).min(limit);
            while let Some(head) = self.unrecorded.pop_front_if(|it| it.blocks <= blocks) {
                self.committed = Some(head);
            }
        }
        has_news
    }

    /// The highest head that a majority has acked in this view, and so may be recorded.
    pub fn acked(&self) -> Option<Head> {
        self.acked
    }

    /// The highest head that `replica` may record in the superblock that acks it.
    pub fn lacks_only_ack_of(&self, replica: ReplicaId) -> Option<Head> {
        lacks_only_ack_of(self.members, replica, &self.replicas)
    }

    /// The highest head that a majority has recorded in this view.
    pub fn committed(&self) -> Option<Head> {
        self.committed
    }
}
