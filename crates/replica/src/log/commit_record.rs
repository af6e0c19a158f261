//! Holds a commit back until the disks could tell it from a copy of the cluster (rule 17).
//!
//! A copy that runs at the cluster's own addresses is found out only by commit points: the real
//! disks must say that they have committed something that the copy lacks. A superblock normally says
//! so a little after the client has been answered. If the power failed in between, and nothing else
//! had been committed since the copy was made, a later view on one of the copy's disks would
//! rightly outrank the payment.
//!
//! So the primary commits at once only while a majority's superblocks have a commit point that
//! covers a block which it sealed lately, and which no older copy can have. Otherwise it first asks
//! them to record the new commit point. That is one more round trip and one more flush for the first
//! batch of a view, and for the first after a pause. A busy cluster never waits.
//!
//! A point that is being recorded has its four acks, and so is truly committed. It is not applied
//! until the primary says so, since a retry, a read or a feed would show it too.

use std::collections::VecDeque;

use mendlog_base::{Head, Instant, ReplicaId, View};
use mendlog_vsr::{BootId, Node, RoleInfo};

use super::Log;
use crate::context::Context;
use crate::message::Body;
use crate::note::Note;
use crate::superblock::State;

/// This replica's part in recording commit points, as the primary or as a backup.
#[derive(Default)]
pub(crate) struct CommitRecorder {
    /// The view to which the next five fields belong.
    view: Option<View>,
    /// The last commit point that the primary has asked to be recorded.
    asked: Head,
    /// On the primary: the last such point that a majority has recorded.
    allowed: Head,
    /// When the primary next repeats that request, or a backup next reports.
    send_at: Instant,
    /// On the primary: when each recent batch was sealed, and the log's length with it.
    recent: VecDeque<(Instant, u64)>,
    /// On the primary: the log's length without the recent batches.
    old_blocks: u64,
    /// The furthest point that was asked for, and that this replica's log was seen to have.
    proven: Head,
    /// On a backup: how many blocks it last reported as recorded.
    reported: u64,
    /// What each peer's current process last reported. An earlier release reports nothing.
    peers: [Option<(BootId, u64)>; ReplicaId::LIMIT as usize],
}

impl CommitRecorder {
    /// Forgets a peer's report if the peer has restarted since.
    pub fn hear(&mut self, from: ReplicaId, boot: BootId, body: &Body) {
        let peer = &mut self.peers[from.index()];
        peer.take_if(|it| it.0 != boot);
        if let Body::CommitRecorded { blocks } = *body {
            *peer = Some((boot, peer.map_or(blocks, |it| it.1.max(blocks))));
        }
    }

    /// Handles the request of this replica's primary.
    pub fn on_request(&mut self, view: View, commit: Head) {
        if self.view == Some(view) {
            self.asked = self.asked.max(commit);
        }
    }

    /// Records that the primary has sealed a batch that ends at `head`.
    pub fn on_sealed(&mut self, cx: &Context, head: Head) {
        if self.view.is_some() {
            self.recent.push_back((cx.now, head.blocks));
        }
    }

    /// The commit point for the superblock.
    pub fn commit(&self, log: &Log) -> Head {
        let proven = Some(self.proven).filter(|&it| log.tail().has(it));
        let commit = log.commit().max(proven.unwrap_or(Head::GENESIS));
        commit.min(log.flushed())
    }

    /// Whether the primary is waiting for a superblock that goes from one state to the other.
    pub fn is_awaited(&self, durable: &State, wanted: &State) -> bool {
        let asked = self.asked.blocks;
        durable.hints.commit.blocks < asked && asked <= wanted.hints.commit.blocks
    }

    /// Sends whatever is due, and tells a primary how far it may commit. Returns whether that has
    /// changed.
    pub fn poll(&mut self, cx: &mut Context, node: &mut Node, log: &Log, durable: &State) -> bool {
        let Some(age) = cx.tuning.recent_commit.filter(|_| Note::are_kept(cx)) else {
            return false;
        };
        // A disk with no room for the view's log cannot record it, and must not hold up reads.
        let vouched = durable.critical.hard_state.vouched_log();
        let own = vouched.map_or(durable.hints.commit, |it| it.head).blocks;
        let mut has_changed = false;
        match node.role_info() {
            RoleInfo::Primary { view, start, .. } => {
                self.enter(view, start);
                while let Some((_, blocks)) = self.recent.pop_front_if(|it| cx.now - it.0 >= age) {
                    self.old_blocks = blocks;
                }
                let limit = self.limit(cx, node, own);
                has_changed = node.set_commit_limit(limit);
            }
            RoleInfo::Backup { view, primary, .. } => {
                self.enter(view, Head::GENESIS);
                let is_awaited = self.reported < self.asked.blocks && self.asked.blocks <= own;
                if is_awaited || cx.now >= self.send_at {
                    self.send_at = cx.now + cx.tuning.gossip_period();
                    self.reported = own;
                    cx.send(primary, Body::CommitRecorded { blocks: own });
                }
            }
            RoleInfo::None | RoleInfo::Candidate => return false,
        }
        let matched = log.matched().filter(|_| log.is_anchored());
        if matched.is_some_and(|it| it.head.blocks >= self.asked.blocks)
            && log.tail().has(self.asked)
        {
            self.proven = self.proven.max(self.asked);
        }
        has_changed
    }

    fn enter(&mut self, view: View, start: Head) {
        if self.view.replace(view) != Some(view) {
            self.asked = Head::GENESIS;
            self.allowed = Head::GENESIS;
            self.send_at = Instant(0);
            self.recent.clear();
            self.old_blocks = start.blocks;
        }
    }

    /// How far the primary may commit, or `None` if as far as its acks go.
    fn limit(&mut self, cx: &mut Context, node: &Node, own: u64) -> Option<Head> {
        let recorded = self.recorded_by_majority(cx, node, own);
        if recorded > self.old_blocks {
            return None;
        }
        if recorded >= self.asked.blocks {
            self.allowed = self.asked;
            if let Some(held) = node
                .held_commit()
                .filter(|it| it.blocks > self.asked.blocks)
            {
                self.asked = held;
                self.send_at = cx.now;
            }
        }
        if recorded >= self.asked.blocks {
            self.allowed = self.asked;
        } else if let Some(view) = self.view
            && cx.due(self.send_at)
        {
            self.send_at = cx.now + cx.tuning.heartbeat;
            let commit = self.asked;
            cx.broadcast(cx.peers(), Body::RecordCommit { view, commit });
        }
        Some(self.allowed)
    }

    /// How many blocks a majority of the view's replicas have recorded as committed. A peer that
    /// reports nothing is taken to have recorded all that it has acked.
    fn recorded_by_majority(&self, cx: &Context, node: &Node, own: u64) -> u64 {
        let mut recorded = [0; ReplicaId::LIMIT as usize];
        for peer in cx.peers().iter() {
            if let Some(ack) = node.ack_of(peer) {
                recorded[peer.index()] = self.peers[peer.index()].map_or(ack.blocks, |it| it.1);
            }
        }
        recorded[cx.me.index()] = own;
        recorded.sort_unstable();
        recorded[recorded.len() - cx.quorums.majority()]
    }
}
