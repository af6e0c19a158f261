//! [`Replication`], the owner of the protocol, the log and the superblock.
//!
//! | Module | Decides |
//! |---|---|
//! | `protocol` | What `mendlog_vsr` is told about the disk, and what its effects do |
//! | `candidacy` | The facts from which a candidate chooses a log |
//! | `watermarks` | Which logs the replicas' machines know to be old |
//! | `callers` | Which logs the voters that cannot be called back know to be old |
//! | `follow` | How a backup gets the primary's log |
//! | `durability` | What is written next, and what must be on the disk first |

mod callers;
mod candidacy;
mod durability;
mod follow;
mod protocol;
mod watermarks;

use callers::Callers;
use candidacy::Candidacy;
use mendlog_base::{Head, ReplicaId, View};
use mendlog_cluster::fitness::Condition;
use mendlog_cluster::gossip::Peers;
use mendlog_datadir::Shortfall;
use mendlog_datadir::superblock::Remnants;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_replica_api::message::{Body, Gossip};
use mendlog_replication::log::{
    CommitRecorder, Log, LogPuller, Overflow, RelayPicker, Wanted, pass_on,
};
use mendlog_replication::repair::Repairer;
use mendlog_replication::superblock_writer::SuperblockWriter;
use mendlog_store::{LedgerId, NoteKind};
use mendlog_vsr::{self as vsr, Node, Reason, RoleInfo, Stalemate};

use super::cluster::Cluster;
use super::support::Support;
use crate::{Event, Message};
pub(super) use watermarks::Watermarks;

/// Owns the protocol, the log and the superblock.
pub(super) struct Replication {
    node: Node,
    superblock_writer: SuperblockWriter,
    commit_recorder: CommitRecorder,
    log: Log,
    relay_picker: RelayPicker,
    puller: LogPuller,
    candidacy: Candidacy,
    watermarks: Watermarks,
    callers: Callers,
    overflow: Overflow,
    /// What is left of the log, if this replica started as empty.
    remnants: Remnants,
    leadership: Option<Leadership>,
    /// Whether this process has been caught up with a checkpoint and the log after it. A full disk
    /// catches up without them, so that reads can go on.
    has_been_whole: bool,
    /// The commit point when the invariants were last checked.
    checked_commit: Head,
}

/// A view that this replica leads.
#[derive(Clone, Copy)]
pub(super) struct Leadership {
    pub view: View,
    /// Whether commits were overdue when the view began.
    pub was_overdue: bool,
}

impl Replication {
    /// Starts the protocol from what the superblock records.
    pub fn open(
        cx: &Context,
        superblock_writer: SuperblockWriter,
        log: Log,
        ledger: LedgerId,
        remnants: Remnants,
        watermarks: Watermarks,
    ) -> Self {
        let state = *superblock_writer.state();
        let mut replication = Self {
            node: Node::new(
                cx.me,
                cx.members,
                cx.tuning.protocol_timing(),
                cx.boot,
                state.critical.hard_state,
                cx.now,
            ),
            superblock_writer,
            commit_recorder: CommitRecorder::new(&log),
            log,
            relay_picker: RelayPicker::default(),
            puller: LogPuller::default(),
            candidacy: Candidacy::open(cx, ledger),
            watermarks,
            callers: Callers::default(),
            overflow: Overflow::default(),
            remnants,
            leadership: None,
            has_been_whole: false,
            checked_commit: state.commit,
        };
        replication.recall_remnant(cx);
        replication
    }

    /// The protocol's state: the view, and this replica's role in it.
    pub fn node(&self) -> &Node {
        &self.node
    }

    /// The same, for the frontend to ask for read indexes.
    pub fn node_mut(&mut self) -> &mut Node {
        &mut self.node
    }

    /// The local log.
    pub fn log(&self) -> &Log {
        &self.log
    }

    /// The same, for the applier, which takes its batches and reports its holes.
    pub fn log_mut(&mut self) -> &mut Log {
        &mut self.log
    }

    /// What the superblock records.
    pub fn superblock_writer(&self) -> &SuperblockWriter {
        &self.superblock_writer
    }

    /// What the replicas' machines remember apart from their disks.
    pub fn watermarks(&self) -> &Watermarks {
        &self.watermarks
    }

    /// The watermark that keeps a majority from forming a view, and whose it is.
    pub fn shortfall(&self, cx: &Context, cluster: &Cluster) -> Option<(ReplicaId, Shortfall)> {
        if cluster.active().is_some() {
            return None;
        }
        let gossip = || cluster.peers().gossip(cx);
        let heard = gossip().map(|it| it.0).chain([cx.me]).collect();
        let (_, own) = self.superblock_writer.durable().reported();
        let lengths = gossip().map(|(_, it)| it.rank.1.max(it.commit.blocks));
        let longest = lengths.fold(own.max(self.log.head()).blocks, u64::max);
        let shortfall = self.watermarks.shortfall(cx, longest);
        shortfall.filter(|_| cx.members.is_majority(heard))
    }

    /// A voter that cannot be called back, and its commit point, if that is beyond those of a majority
    /// which has no view.
    pub fn unreached_commit(&self, cx: &Context, cluster: &Cluster) -> Option<(ReplicaId, Head)> {
        let gossip = || cluster.peers().gossip(cx);
        let heard = gossip().map(|it| it.0).chain([cx.me]).collect();
        let commits = gossip().map(|(_, it)| it.commit.blocks);
        let committed = commits.fold(self.log.commit().blocks, u64::max);
        let caller = self.callers.commit_beyond(cx, committed);
        caller.filter(|_| cluster.active().is_none() && cx.members.is_majority(heard))
    }

    /// The progress of fetching missed batches.
    pub fn puller(&self) -> &LogPuller {
        &self.puller
    }

    /// The view that this replica leads, if any.
    pub fn leadership(&self) -> Option<Leadership> {
        self.leadership
    }

    /// The log and the superblock, for the scrubber to check.
    pub fn for_scrub(&mut self) -> (&Log, &mut SuperblockWriter) {
        (&self.log, &mut self.superblock_writer)
    }

    /// Whether a majority is known to have recorded all that this replica has applied (rule 17).
    pub fn is_commit_confirmed(&self, cx: &Context) -> bool {
        self.commit_recorder.is_confirmed(cx, &self.log)
    }

    /// The doubt that keeps a view from forming, once an ordinary view change would have ended.
    pub fn stalemate(&self, cx: &Context, cluster: &Cluster) -> Option<&Stalemate> {
        let is_overdue = cx.now - cluster.active_since() >= cx.tuning.normal_view_change();
        self.candidacy
            .stalemate(cx)
            .filter(|_| cluster.active().is_none() && is_overdue)
    }

    /// Takes the operator's decision to end a stalemate.
    pub fn accept_log(&mut self) {
        self.candidacy.accept();
    }

    /// Gives the protocol the time.
    pub fn tick(&mut self, cx: &Context) {
        self.node.tick(cx.now);
    }

    /// Gives the protocol the failure detector's latest suspicion timeout.
    pub fn adjust_suspicion_timeout(&mut self, cx: &Context, peers: &Peers) {
        self.node
            .set_suspicion_timeout(peers.detector.suspicion_timeout(cx));
    }

    /// Passes the failure detector's extra timeout to the protocol, and emits an event when it
    /// starts or stops applying.
    pub fn adjust_extra_timeout(&mut self, cx: &mut Context, peers: &Peers) {
        let extra_timeout = peers.detector.extra_timeout(cx);
        match (self.node.extra_timeout().is_zero(), extra_timeout.is_zero()) {
            (true, false) => cx.event(Event::Unsteady),
            (false, true) => cx.event(Event::Steady),
            _ => {}
        }
        self.node.set_extra_timeout(extra_timeout);
    }

    /// Starts to take part in the protocol. An `empty` replica must catch up before it counts.
    pub fn join(&mut self, cx: &Context, empty: bool) {
        self.node.join(empty);
        self.recall_remnant(cx);
    }

    /// Resigns as primary, and never campaigns again.
    pub fn retire(&mut self, cx: &mut Context, support: &mut Support) {
        self.node.retire();
        self.run_protocol_effects(cx, support);
    }

    /// On the primary, hands over to a replica that is fitter to lead, if there is one.
    pub fn resign_if_unfit(&mut self, cx: &Context, support: &Support) {
        if matches!(self.node.role_info(), RoleInfo::Primary { .. })
            && let Some(reason) = support.cluster.reason_to_resign(
                cx,
                self.condition(cx, support),
                support.fencing.is_cleared(),
            )
        {
            self.node.resign(reason);
        }
        let cluster = &support.cluster;
        if let Some((successor, reason)) = cluster.due_successor(cx) {
            self.node.hand_over(successor, reason);
        }
    }

    /// On the primary, hands over to `wanted` or by default to the best placed backup. Returns the
    /// successor, unless none is fit.
    pub fn hand_over(
        &mut self,
        cx: &mut Context,
        support: &mut Support,
        wanted: Option<ReplicaId>,
    ) -> Option<ReplicaId> {
        self.leadership?;
        let among = cx
            .peers()
            .iter()
            .filter(|&it| wanted.is_none_or(|wanted| it == wanted));
        let cluster = &support.cluster;
        let successor = cluster
            .placement()
            .best_among(cx, cluster.peers(), among.collect())?;
        self.node.hand_over(successor, Reason::HandOver);
        self.run_protocol_effects(cx, support);
        Some(successor)
    }

    /// On the primary, ends a view that has lost its clearance.
    pub fn resign_if_revoked(&mut self, cx: &mut Context, support: &mut Support) {
        if support.fencing.is_revoked() && self.leadership.is_some() {
            self.node.resign(Reason::ForkedLog);
            self.run_protocol_effects(cx, support);
            cx.wake = cx.now;
        }
    }

    /// The facts from which fitness to lead is judged.
    pub fn condition(&self, cx: &Context, support: &Support) -> Condition {
        support.cluster.condition(
            cx,
            &self.node,
            &self.log,
            support.apply.applier(),
            &support.permits,
        )
    }

    /// Tells the protocol that a peer's connection has closed.
    pub fn disconnect(&mut self, peer: ReplicaId) {
        self.node.disconnected(peer);
    }

    /// Notes whether a voter's message is from a process that hears this one, and if not, what it
    /// has committed.
    pub fn hear_caller(
        &mut self,
        cx: &Context,
        from: ReplicaId,
        message: &Message,
        is_verified: bool,
    ) {
        match is_verified {
            true => self.callers.on_verified(cx, from),
            false => self.callers.on_unverified(cx, from, message),
        }
    }

    /// Keeps the watermark of a voter that cannot be called back, but is on its own machine.
    pub fn hear_listed_caller(&mut self, from: ReplicaId, message: &Message) {
        self.watermarks.hear_listed_caller(from, message);
    }

    /// Keeps what a message says about its sender's disk. Even a forked peer is a witness (rule 8).
    pub fn hear_witness(&mut self, cx: &Context, from: ReplicaId, message: &Message) {
        match &message.body {
            Body::Gossip(_) => self.candidacy.on_gossip(cx, from, message.boot),
            Body::Withdrawn => self.candidacy.on_withdrawn(from, message.boot),
            Body::DiskReport(disk_report) => self.candidacy.on_disk_report(cx, from, disk_report),
            _ => {}
        }
    }

    /// Notes what an accepted message says about its sender's record of the commit point.
    pub fn hear(&mut self, from: ReplicaId, message: &Message) {
        self.commit_recorder.hear(from, message);
        self.watermarks.hear(from, message);
    }

    /// Handles a message of the protocol, or one that carries batches.
    pub fn on_message(
        &mut self,
        cx: &mut Context,
        support: &mut Support,
        from: ReplicaId,
        body: Body,
    ) {
        let followed = if let RoleInfo::Backup { view, .. } = self.node.role_info() {
            Some(view)
        } else {
            None
        };
        match body {
            // Drop an ack whose hash conflicts with the local log (rule 17). The protocol compares
            // acks only by length, so it would otherwise count an ack for a different log.
            Body::Protocol(message)
                if message.ack().is_some_and(|ack| self.log.contradicts(ack)) => {}
            Body::Protocol(message) => {
                self.place_remnant(cx, &message);
                self.node
                    .receive(from, message, &self.log_state(cx, support));
                self.run_protocol_effects(cx, support);
            }
            Body::WithLineage(pair) => {
                let (message, lineage) = *pair;
                if let vsr::Message::Heartbeat { view, .. } = message {
                    support.fencing.on_lineage(view, lineage);
                } else if let vsr::Message::DoViewChange { view, report, .. } = message
                    && view == self.node.hard_state().view
                    && let Some(findings) = self.node.findings()
                {
                    findings.lineages.insert(report.boot.0, lineage);
                }
                self.on_message(cx, support, from, Body::Protocol(message));
            }
            Body::RecordCommit { view, commit } if from == cx.members.primary_of(view) => {
                self.commit_recorder.on_request(view, commit)
            }
            Body::Prepare {
                view,
                commit,
                batch,
                onward,
            } if from == cx.members.primary_of(view) => {
                if self.node.on_prepare(view, batch.head(), commit) {
                    let onward = onward.minus(cx.standbys()).union(support.members.fed());
                    pass_on(cx, view, &batch, onward);
                    self.puller.offer(cx, batch);
                    self.run_protocol_effects(cx, support);
                }
            }
            Body::Expect {
                view,
                commit,
                relay,
                start,
                head,
            } if from == cx.members.primary_of(view) => {
                if cx.peers().contains(relay) && self.node.on_prepare(view, head, commit) {
                    self.puller.expected.add(cx, start, relay);
                    self.run_protocol_effects(cx, support);
                }
            }
            Body::Passed { view, batch } if followed == Some(view) => {
                pass_on(cx, view, &batch, support.members.fed());
                self.puller.expected.on_passed(cx, batch.start(), from);
                self.puller.offer(cx, batch);
            }
            Body::Pull { view, from: start }
            | Body::PullPart {
                view, from: start, ..
            } => {
                let until = match body {
                    Body::PullPart { until, .. } => Some(until),
                    _ => None,
                };
                let wanted = Wanted { from: start, until };
                if self.leadership.is_some() && cx.peers().contains(from) {
                    support.cluster.on_pull(from);
                }
                support
                    .upkeep
                    .on_pull(from, view, wanted, &self.node, &self.log, &support.apply);
            }
            Body::Pulled {
                view,
                from: start,
                batches,
            } => {
                self.puller
                    .timer
                    .on_answer(cx.now, from, view, start, &batches);
                if followed == Some(view) {
                    self.puller
                        .on_pulled(cx, from, start, batches, &mut self.log);
                }
            }
            // Drop any message that failed its guard above. It is from a replica that does not lead
            // the view, or is for another view.
            Body::RecordCommit { .. }
            | Body::Prepare { .. }
            | Body::Expect { .. }
            | Body::Passed { .. } => {}
            _ => unreachable!("a message went to the wrong owner"),
        }
    }

    /// Handles the result of one of this owner's jobs or writes.
    pub fn on_finished(&mut self, cx: &mut Context, finished: Finished, repairer: &mut Repairer) {
        match finished {
            Finished::SuperblockWritten(writer, result) => {
                self.superblock_writer.on_written(cx, writer, result)
            }
            Finished::SuperblockChecked(writer, reading) => {
                self.superblock_writer.on_checked(cx, writer, &reading)
            }
            Finished::SideRecordWritten(result) => {
                self.superblock_writer.on_side_record(cx, result)
            }
            Finished::Appended(result) => self.log.on_appended(cx, result),
            Finished::TailChecked(walked) => self.log.on_checked(cx, &walked),
            Finished::Fetched(from, walked, overflowed) => {
                if let Some(fetch) = self
                    .candidacy
                    .fetch
                    .as_mut()
                    .or(self.overflow.fetch.as_mut())
                {
                    fetch.on_walked(cx, from, walked, overflowed, repairer);
                }
            }
            Finished::Overflowed(view, result) => self.overflow.on_written(cx, view, result),
            Finished::NoteWritten(NoteKind::Shortfall, result) => {
                self.watermarks.on_written(cx, result)
            }
            Finished::NoteWritten(NoteKind::Wait, result) => self.candidacy.on_written(cx, result),
            _ => unreachable!("a result went to the wrong owner"),
        }
    }

    /// Tells the protocol what is left of this ledger's log, once the ledger is known.
    fn recall_remnant(&mut self, cx: &Context) {
        if let Some(remnant) = self.remnants.of(cx.store.ledger()) {
            self.node.recall(remnant);
        }
    }

    /// Learns from a voter's report what this empty replica's garbled blocks follow, and so their
    /// hashes. This replica's own report changes, so it takes the next view change to use them.
    fn place_remnant(&mut self, cx: &Context, message: &vsr::Message) {
        if let vsr::Message::DoViewChange { report, .. } = message
            && report.trust_level.is_sound()
            && self.node.trust_level() == vsr::TrustLevel::Empty
            && (self.remnants).follow(cx.store.ledger(), report.log_view, report.head)
        {
            self.recall_remnant(cx);
        }
    }

    /// Whether a hash has shown that the log of `view`, which this replica is in, extends its own
    /// committed log (rule 17).
    pub fn is_prefix_of(&self, cx: &Context, support: &Support, view: View) -> bool {
        let primary = cx.members.primary_of(view);
        let agrees = |(peer, gossip): (ReplicaId, &Gossip)| {
            peer == primary && support.fencing.includes_ours(cx, peer, gossip.boot)
        };
        self.log.is_prefix_verified() || support.cluster.peers().gossip(cx).any(agrees)
    }

    /// Panics if the protocol, the log and the superblock disagree with each other.
    pub fn check_invariants(&mut self) {
        self.log.check_invariants();
        let commit = self.log.commit();
        let earlier = std::mem::replace(&mut self.checked_commit, commit);
        assert!(
            commit.blocks >= earlier.blocks,
            "the commit point went back"
        );

        self.check_superblock();
        let role = self.node.role_info();
        let led_view = match role {
            RoleInfo::Primary { view, .. } => Some(view),
            _ => None,
        };
        assert_eq!(
            self.leadership.map(|it| it.view),
            led_view,
            "an effect of the protocol was missed"
        );
        assert!(
            self.candidacy.fetch.is_none() || role == RoleInfo::Candidate,
            "only a candidate fetches a log"
        );
    }
}
