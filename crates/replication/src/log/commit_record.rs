//! Carries out the second step of [the commit rule](mendlog_vsr::Node::acked): it has commit points
//! recorded in the superblocks, and tells the primary's protocol which have been (rule 17).
//!
//! A point that is being recorded has its four acks, and so is truly committed. It is not applied
//! until four have recorded it, since a retry, a read or a feed would show it too. But a replica that
//! restarts applies what its own superblock has recorded, and a new view applies what any one has.
//! A replica shows nobody such a state until a read index covers it.

use mendlog_base::{Head, Instant, ReplicaId, View};
use mendlog_datadir::superblock::State;
use mendlog_replica_api::Message;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Body;
use mendlog_vsr::{BootId, Node, ReadId, RoleInfo};

use super::Log;

/// This replica's part in recording commit points, as the primary or as a backup.
#[derive(Default)]
pub struct CommitRecorder {
    /// The view to which the next two fields belong.
    view: Option<View>,
    /// The furthest point that a majority has acked, by the primary's word or this replica's count.
    asked: Head,
    /// When the primary next repeats its request.
    send_at: Instant,
    /// The furthest point that was asked for, and that this replica's log was seen to have.
    proven: Head,
    /// A flushed point that has a majority as soon as a superblock acks it.
    with_ack: Head,
    /// On a backup: how many blocks it last reported as recorded in this view.
    reported: Option<u64>,
    peers: [Option<Peer>; ReplicaId::LIMIT as usize],
    /// The commit point that this process started with, or took from a peer's checkpoint, in blocks.
    found: u64,
    /// Up to this many blocks, the log may be committed although no majority has recorded that.
    doubted: u64,
    /// How many blocks a majority is known to have recorded.
    confirmed: u64,
    /// The read whose index is to show that a majority has recorded the doubted blocks.
    read: Option<ReadId>,
}

/// What a peer's current process has said.
#[derive(Clone, Copy)]
struct Peer {
    boot: BootId,
    /// How many blocks it has reported as recorded.
    recorded: u64,
}

impl CommitRecorder {
    pub fn new(log: &Log) -> Self {
        Self {
            found: log.commit().blocks,
            doubted: log.commit().blocks,
            ..Self::default()
        }
    }

    /// Notes a peer's report, and forgets it if the peer has restarted since.
    pub fn hear(&mut self, from: ReplicaId, message: &Message) {
        let peer = &mut self.peers[from.index()];
        peer.take_if(|it| it.boot != message.boot);
        if let Body::CommitRecorded { blocks } = message.body {
            let recorded = peer.map_or(blocks, |it| it.recorded.max(blocks));
            *peer = Some(Peer {
                boot: message.boot,
                recorded,
            });
        }
    }

    /// Handles the request of this replica's primary.
    pub fn on_request(&mut self, view: View, commit: Head) {
        if self.view == Some(view) {
            self.asked = self.asked.max(commit);
        }
    }

    /// Notes that a view begins with the log that ends at `start`.
    pub fn on_view(&mut self, log: &Log, start: Head) {
        if log.commit().blocks > self.doubted {
            self.confirmed = log.commit().blocks;
        }
        self.doubted = self.found.max(start.blocks);
    }

    /// Notes that the log has skipped to a peer's checkpoint. One that is beyond the primary's commit
    /// point may be from a peer that has restarted and applied its own record.
    pub fn on_skip(&mut self, log: &Log) {
        let commit = log.commit().blocks;
        if commit > log.heard_commit().blocks {
            self.found = self.found.max(commit);
            self.doubted = self.doubted.max(commit);
        }
    }

    /// Whether a majority has recorded all that this replica has committed, so that it may be shown.
    pub fn is_confirmed(&self, cx: &Context, log: &Log) -> bool {
        let commit = log.commit().blocks;
        commit <= self.confirmed || commit > self.doubted || !is_on(cx)
    }

    /// The furthest flushed point that a majority has acked.
    pub fn commit(&self, log: &Log) -> Head {
        let proven = Some(self.proven).filter(|&it| log.tail().has(it));
        let commit = log.commit().max(proven.unwrap_or(Head::GENESIS));
        commit.min(log.flushed())
    }

    /// The commit point for a superblock whose head is the end of the flushed log.
    pub fn commit_for_superblock(&self, log: &Log) -> Head {
        let with_ack = Some(self.with_ack).filter(|&it| log.tail().has(it));
        self.commit(log).max(with_ack.unwrap_or(Head::GENESIS))
    }

    /// Whether the primary is waiting for a superblock that goes from one state to the other.
    pub fn is_awaited(&self, durable: &State, wanted: &State) -> bool {
        durable.commit.blocks < self.asked.blocks.min(wanted.commit.blocks)
    }

    /// Tells every peer what the superblock has recorded. Call it with each gossip.
    pub fn announce(cx: &mut Context, durable: &State) {
        if is_on(cx) {
            let blocks = recorded(durable);
            cx.broadcast(cx.peers(), Body::CommitRecorded { blocks });
        }
    }

    /// Sends whatever is due, and tells a primary what has been recorded. Returns whether the
    /// protocol must be polled again.
    pub fn poll(&mut self, cx: &mut Context, node: &mut Node, log: &Log, durable: &State) -> bool {
        if !is_on(cx) {
            return false;
        }
        // What a superblock has recorded with its own ack must stay in every later one.
        self.proven = self.proven.max(durable.commit);
        let matched = log.matched().filter(|_| log.is_prefix_verified());
        let with_ack = node.lacks_own_ack().zip(matched);
        self.with_ack = with_ack.map_or(Head::GENESIS, |(head, it)| head.min(it.flushed));
        let has_changed;
        match node.role_info() {
            RoleInfo::Primary { view, .. } => {
                self.enter(view);
                has_changed = self.pass_on_records(cx, node);
                self.ask(cx, node, view);
                let confirmed = node.recorded().map_or(0, |head| head.blocks);
                self.confirmed = self.confirmed.max(confirmed);
            }
            RoleInfo::Backup { view, primary, .. } => {
                self.enter(view);
                self.asked = self.asked.max(node.acked().unwrap_or_default());
                let blocks = recorded(durable);
                let wanted = blocks.min(self.asked.blocks);
                if self.reported.is_none_or(|it| it < wanted) {
                    self.reported = Some(blocks);
                    cx.send(primary, Body::CommitRecorded { blocks });
                }
                has_changed = self.confirm(cx, node, log);
            }
            RoleInfo::None | RoleInfo::Candidate => return false,
        }
        // No point before the view's start is ever asked for.
        if let Some(view) = self.view.filter(|_| self.asked.blocks > 0) {
            node.commit_vouched_log(view);
        }
        // The log's commit point takes over from a vouched one before the replica installs a view.
        for point in [node.hard_state().vouched_commit(), self.asked] {
            if matched.is_some_and(|it| it.head.blocks >= point.blocks) && log.tail().has(point) {
                self.proven = self.proven.max(point);
            }
        }
        has_changed
    }

    fn enter(&mut self, view: View) {
        if self.view.replace(view) != Some(view) {
            self.asked = Head::GENESIS;
            self.reported = None;
        }
    }

    /// On a backup, asks for read indexes until one covers its commit point. Returns whether it has
    /// begun a read.
    fn confirm(&mut self, cx: &Context, node: &mut Node, log: &Log) -> bool {
        if let Some(index) = self.read.and_then(|it| node.read_index(it)) {
            self.confirmed = self.confirmed.max(index.blocks);
            self.read = None;
        }
        let is_due = self.read.is_none() && !self.is_confirmed(cx, log);
        if is_due {
            self.read = Some(node.begin_read());
        }
        is_due
    }

    /// On the primary, asks for what a majority has acked to be recorded, until a majority has.
    fn ask(&mut self, cx: &mut Context, node: &Node, view: View) {
        let Some(commit) = node.acked() else { return };
        if commit != self.asked {
            self.asked = commit;
            self.send_at = cx.now;
        }
        if node.recorded() != Some(commit) && cx.due(self.send_at) {
            self.send_at = cx.now + cx.tuning.heartbeat;
            cx.broadcast(cx.peers(), Body::RecordCommit { view, commit });
        }
    }

    /// Tells the primary's protocol what each backup has recorded. Returns whether any of it is news.
    fn pass_on_records(&self, cx: &Context, node: &mut Node) -> bool {
        let mut has_changed = false;
        for peer in cx.peers().iter() {
            let blocks = self.peers[peer.index()].map_or(0, |it| it.recorded);
            has_changed |= node.set_recorded(peer, blocks);
        }
        has_changed
    }
}

/// How many blocks a superblock says are committed, in the log or in one that it vouches for.
fn recorded(durable: &State) -> u64 {
    let vouched = durable.critical.hard_state.vouched_commit();
    durable.commit.max(vouched).blocks
}

/// Whether commits wait to be recorded. A lone replica has no peers to be mixed with a copy's.
fn is_on(cx: &Context) -> bool {
    !cx.peers().is_empty()
}
