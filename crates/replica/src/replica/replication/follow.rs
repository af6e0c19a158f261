//! How a backup gets the primary's log, and what a replica does if its disk has no room for it.

use mendlog_base::Head;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Gossip;
use mendlog_replication::log::Shortage;
use mendlog_replication::repair::{Cause, Repairer};
use mendlog_vsr::RoleInfo;

use super::Replication;
use crate::apply::{ReloadAction, ReloadActions};
use crate::replica::support::Support;

impl Replication {
    /// On a backup: brings the log up to the primary's, by accepting and pulling batches, by
    /// skipping some, or by starting a state transfer. Returns the checkpoint to start over from, in
    /// that case.
    pub fn poll_log(&mut self, cx: &mut Context, support: &mut Support) -> Option<ReloadAction> {
        let RoleInfo::Backup { view, target, .. } = self.node.role_info() else {
            return None;
        };
        self.log.on_primary_head(cx, target);
        if self.has_stopped_copying(cx, support, target) || !support.fencing.has_noted_unknown_log()
        {
            return None;
        }
        let starved = self.puller.is_starved(cx);
        // A state transfer overwrites the local log, so take a checkpoint only from a peer whose
        // log is known to extend the local committed log (rule 17). A peer that cannot check this
        // is not used, even if there is no other way to catch up. The status then says so.
        let is_ours = |peer, gossip: &Gossip| {
            let includes_ours = self.log.commit() == Head::GENESIS
                || support.fencing.includes_ours(cx, peer, gossip.boot);
            includes_ours && gossip.is_proven_unforked
        };
        match ReloadActions::for_lag(
            cx,
            support.cluster.peers(),
            view,
            &self.log,
            starved,
            support.upkeep.budget().blocks_worth_replaying(),
            is_ours,
        ) {
            Some(reload_action) if self.log.is_idle() => {
                self.log.skip_to_checkpoint(cx, reload_action.head());
                self.commit_recorder.on_skip(&self.log);
                return Some(reload_action);
            }
            Some(_) => {}
            None if let Some(Shortage { commit, level }) = self.shortage(cx, support)
                && !support.cluster.health().must_not_grow(cx) =>
            {
                if self.log.is_idle() && support.fencing.has_noted_origin() {
                    support.apply.on_skip(cx, self.log.commit(), commit, level);
                    self.log.skip_to_commit(cx, commit);
                    self.puller.on_skip();
                    cx.wake = cx.now;
                }
            }
            None => {
                let (peers, mut due) = (support.cluster.peers(), self.node.due_blocks());
                if !cx.is_voter() {
                    // Later batches are still on their way from this standby's feeder.
                    let commits = peers.gossip(cx).map(|it| it.1.commit.blocks);
                    due = target.blocks.min(commits.max().unwrap_or(0));
                }
                // The first commit point of an idle view looks like a new commit.
                let is_busy = target.blocks > self.log.heard_commit().blocks;
                let is_left_out = is_busy && self.is_left_out(cx, support);
                let pace = support.upkeep.pull_pace(cx, is_left_out);
                self.puller.poll(cx, &mut self.log, peers, view, due, pace);
            }
        }
        None
    }

    /// Whether the view commits without this backup, which lacks so much that it should take its time.
    /// One that is fetching a checkpoint serves nobody sooner for hurrying.
    pub fn is_left_out(&self, cx: &Context, support: &Support) -> bool {
        let margin = match support.apply.checkpoints().gap {
            Some(gap) if gap.lacks_checkpoint_tables => 0,
            _ => cx.tuning.window_blocks,
        };
        self.log.is_left_out(cx, margin)
    }

    /// The shortage that this backup could end by acking before it has the whole committed log. A
    /// replica that has yet to hold that log since it started never does that, since its disk may be
    /// old. Nor does one whose log or roster may differ from the primary's.
    fn shortage(&self, cx: &Context, support: &Support) -> Option<Shortage> {
        let RoleInfo::Backup { view, target, .. } = self.node.role_info() else {
            return None;
        };
        let peers = support.cluster.peers();
        if !self.log.is_far_behind(cx)
            || !cx.is_voter()
            || !self.has_been_whole
            || !peers.has_our_roster(cx, cx.members.primary_of(view))
        {
            return None;
        }
        let commit = self.log.announced_commit()?;
        let is_committing = self.log.is_view_committing(cx, target);
        Shortage::find(cx, peers, view, commit, is_committing)
    }

    /// On a backup: whether the disk is too full to copy the primary's log, which ends at `target`.
    pub fn has_stopped_copying(&self, cx: &Context, support: &Support, target: Head) -> bool {
        // Stop copying the log if the disk is nearly full, unless only a few blocks are needed to
        // join the view. Joining the view lets reads continue.
        let joining = (1..=cx.tuning.window_blocks).contains(&self.log.short_of_start());
        // While full disks halt writes, the log grows only by the entry that lets history be pruned.
        // Take that too, or it could not commit, and the disks would stay full.
        let finishing = support.permits.is_cluster_full()
            && support.cluster.health().has_room_for_controls(cx)
            && target.blocks <= self.log.head().blocks + cx.tuning.window_blocks;
        support.cluster.health().must_not_grow(cx) && !joining && !finishing
    }

    /// If the disk has no room for the current view's starting log, stores its uncommitted end in
    /// the overflow area, so that this replica can vouch for the view and reads can continue.
    pub fn poll_overflow(&mut self, cx: &mut Context, support: &mut Support) {
        let (RoleInfo::Backup { view, .. } | RoleInfo::Primary { view, .. }) =
            self.node.role_info()
        else {
            return self.abandon_overflow(support.upkeep.repairer_mut());
        };
        let is_too_far = self.log.short_of_start() > cx.tuning.window_blocks;
        let lacks_room =
            self.log.is_out_of_room() || is_too_far && support.cluster.health().must_not_grow(cx);
        let hard_state = self.node.hard_state();
        if !lacks_room
            || hard_state.lost_state
            || hard_state.log_view == view
            || !self.is_prefix_of(cx, support, view)
        {
            return self.abandon_overflow(support.upkeep.repairer_mut());
        }
        // The disk is about to hold entries, so it must first say where it got them (rule 17).
        support.fencing.note_environment(cx);
        self.poll_lineages(cx, &mut support.fencing);
        if support.fencing.has_noted_origin() {
            let commit = self.log.heard_commit();
            let required = self.superblock_writer.state().critical.levels.required;
            self.overflow
                .poll(cx, support.upkeep.repairer_mut(), commit, required);
        }
    }

    /// Ends any fetch for the overflow area.
    pub(super) fn abandon_overflow(&mut self, repairer: &mut Repairer) {
        if self.overflow.fetch.take().is_some() && self.candidacy.fetch.is_none() {
            repairer.retain(|_, cause| cause != Cause::Candidacy);
        }
    }
}
