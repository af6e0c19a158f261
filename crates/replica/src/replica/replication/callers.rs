//! Keeps a cold start from dropping entries that a voter has committed, if that voter calls this
//! replica but cannot be called back, as after a change of its address.
//!
//! Such a *caller* has not echoed this replica's boot ID, so it may belong to a copy of the cluster,
//! and nothing else that it says is believed. It counts only if it has called lately, and only for a
//! seat that no other process answers for. Every right log includes every real commit point, so a real
//! caller stops no start on right disks. See `docs/design/start-up.md#when-a-cluster-may-serve`.

use mendlog_base::{Head, Instant, ReplicaId};
use mendlog_cluster::failure_detector::is_recent;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Body;

use crate::Message;

/// What the processes that cannot be called back have said, by the seats that they claim.
#[derive(Default)]
pub(in crate::replica) struct Callers([Seat; ReplicaId::LIMIT as usize]);

#[derive(Clone, Copy, Default)]
struct Seat {
    /// When a process that hears this one last sent from the seat.
    answered_at: Option<Instant>,
    /// When such a process first sent after a caller had given a commit point.
    reached_at: Option<Instant>,
    /// When any other process first did so since then, and when one last did.
    called: Option<(Instant, Instant)>,
    /// The furthest commit point that such a process has given lately, and when it last gave it.
    commit: Option<(Head, Instant)>,
}

impl Callers {
    /// Notes a message from a voter's process that has echoed this replica's boot ID.
    ///
    /// A caller that has just been reached stays one for the grace period, in which it can vote.
    /// Otherwise a candidate that already has four votes would choose a shorter log at once.
    pub fn on_verified(&mut self, cx: &Context, from: ReplicaId) {
        let seat = &mut self.0[from.index()];
        let is_answered = seat.answered_at.is_some_and(|at| is_recent(cx, at));
        let is_caller = seat.commit.is_some() && !is_answered;
        if is_caller && cx.now - *seat.reached_at.get_or_insert(cx.now) < cx.tuning.grace {
            return;
        }
        *seat = Seat {
            answered_at: Some(cx.now),
            ..Seat::default()
        };
    }

    /// Notes a message of this founding from a voter's process that has not.
    pub fn on_unverified(&mut self, cx: &Context, from: ReplicaId, message: &Message) {
        let seat = &mut self.0[from.index()];
        seat.called = Some((seat.called.map_or(cx.now, |it| it.0), cx.now));
        let commit = match &message.body {
            Body::DiskReport(disk_report) => Some(disk_report.report.commit),
            Body::Watermark(claim) => claim.head,
            _ => None,
        };
        let known = seat.commit.filter(|it| is_remembered(cx, it.1));
        if let Some(commit) = commit.filter(|it| known.is_none_or(|old| old.0.blocks <= it.blocks))
        {
            seat.commit = Some((commit, cx.now));
        }
    }

    /// Whether a caller has yet to give its commit point. One that hears no peer only announces itself
    /// until its joining timeout. The wait does not begin again if it restarts.
    pub fn awaits_commit(&self, cx: &Context) -> bool {
        let limit = cx.tuning.joining_timeout() + cx.tuning.peer_timeout();
        self.unanswered(cx).any(|(_, seat)| {
            let is_joining = |(first, last)| is_recent(cx, last) && cx.now - first < limit;
            seat.commit.is_none() && seat.called.is_some_and(is_joining)
        })
    }

    /// The furthest commit point of any caller, and its seat, if it is beyond `committed` blocks.
    pub fn commit_beyond(&self, cx: &Context, committed: u64) -> Option<(ReplicaId, Head)> {
        let commits = self.unanswered(cx).filter_map(|(peer, seat)| {
            let (commit, at) = seat.commit?;
            (commit.blocks > committed && is_remembered(cx, at)).then_some((peer, commit))
        });
        commits.max_by_key(|it| it.1.blocks)
    }

    fn unanswered(&self, cx: &Context) -> impl Iterator<Item = (ReplicaId, Seat)> {
        let seats = cx.peers().iter().map(|it| (it, self.0[it.index()]));
        seats.filter(|it| !it.1.answered_at.is_some_and(|at| is_recent(cx, at)))
    }
}

fn is_remembered(cx: &Context, heard_at: Instant) -> bool {
    cx.now - heard_at < cx.tuning.caller_memory()
}
