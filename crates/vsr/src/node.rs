//! The protocol's state machine for one replica. It holds the current role, routes messages to that
//! role, and changes role.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::backup::Backup;
use crate::candidate::{Candidate, ViewChangeResult};
use crate::commit::Reached;
use crate::common::Common;
use crate::election_timer::ElectionTimer;
use crate::primary::Primary;
use crate::read_index::ReadIndexRequests;
use crate::voter::Voter;
use crate::{
    BootId, BusyDisks, Effect, Fetched, Findings, HardState, LogState, Membership, Message, ReadId,
    Reason, Remnant, Report, Timing,
};

/// One replica's part in the protocol.
///
/// Call [`tick`](Self::tick) whenever time has passed, [`receive`](Self::receive) for each message,
/// and then [`poll`](Self::poll). After each, carry out what [`take_effects`](Self::take_effects)
/// returns.
pub struct Node {
    common: Common,
    role: Role,
    election_timer: ElectionTimer,
    reads: ReadIndexRequests,
    /// The caller's clock at the last tick.
    ticked_at: Instant,
    /// Whether this process never campaigns.
    retired: bool,
    /// The value that `QuorumRtt::is_remote` had when this replica last resigned as primary:
    /// whether a majority had long been slow to answer its heartbeats. See
    /// [`is_remote`](Self::is_remote).
    was_remote: bool,
    /// The hard state when the invariants were last checked.
    checked_state: HardState,
}

enum Role {
    /// The replica has just started or resigned, and follows no view.
    Idle,
    Voter(Voter),
    Candidate(Box<Candidate>),
    Backup(Box<Backup>),
    Primary(Box<Primary>),
}

/// A replica's current role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoleInfo {
    /// The replica follows no view. It may have promised one to a candidate.
    None,
    /// The replica is running a view change.
    Candidate,
    /// The replica follows a primary.
    Backup {
        /// The view in which the replica is a backup.
        view: View,
        /// The primary of `view`.
        primary: ReplicaId,
        /// The end of the primary's log, as last heard.
        target: Head,
    },
    /// The replica is the primary.
    Primary {
        /// The view in which the replica is the primary.
        view: View,
        /// The log that the view started from.
        start: Head,
        /// Whether this replica has caught up since its last restart, and a majority has acked the
        /// view's starting log. The primary may add entries only once this is true.
        established: bool,
    },
}

impl Node {
    /// Creates a node that starts from the `hard_state` in its superblock. The node is suspect, and
    /// does not count in quorums, until it has caught up (rule 1).
    pub fn new(
        me: ReplicaId,
        members: Membership,
        timing: Timing,
        boot: BootId,
        hard_state: HardState,
        now: Instant,
    ) -> Self {
        let seen = hard_state.view;
        let effects = Vec::new();
        let common = Common {
            me,
            boot,
            members,
            quorums: members.quorums(),
            timing,
            now,
            hard_state,
            caught_up: false,
            remnant: None,
            seen,
            successor: None,
            has_skipped_views: false,
            failed_view_changes: 0,
            stalled_views: 0,
            busy_disks: BusyDisks::default(),
            extra_timeout: Duration::ZERO,
            suspicion_timeout: None,
            effects,
        };
        let election_timer = ElectionTimer::expired(&common);
        Self {
            common,
            role: Role::Idle,
            election_timer,
            reads: ReadIndexRequests::default(),
            ticked_at: now,
            retired: !members.voters().contains(me),
            was_remote: false,
            checked_state: hard_state,
        }
    }

    /// Changes the standbys. The voters are fixed.
    pub fn set_members(&mut self, members: Membership) {
        assert_eq!(members.voters(), self.common.members.voters());
        self.common.members = members;
    }

    /// The hard state that the caller should flush to the superblock.
    pub fn hard_state(&self) -> HardState {
        self.common.hard_state
    }

    /// Call when a replica on a new or blank disk has joined a cluster. `empty` says that the
    /// replica may have acked entries on an earlier disk, and must be true unless the replica
    /// helped to create the cluster. The replica's wait for its turn to campaign starts now.
    pub fn join(&mut self, empty: bool) {
        self.common.hard_state.lost_state |= empty;
        self.election_timer = ElectionTimer::expired(&self.common);
    }

    /// Call before the first poll, if this replica is empty but has found a log on its disk. The
    /// replica had followed that log's view, so it must not promise that view or an earlier one.
    /// It may be called again, once that log's hash is known.
    pub fn recall(&mut self, remnant: Remnant) {
        let view = self.common.hard_state.view.max(remnant.log_view);
        self.common.set_view(view);
        self.common.remnant = Some(remnant);
    }

    /// How far this replica's report can be trusted.
    pub fn trust_level(&self) -> crate::TrustLevel {
        self.common.trust_level()
    }

    /// Whether this replica has caught up since it started, so that it is no longer suspect and its
    /// acks count.
    pub fn is_caught_up(&self) -> bool {
        self.common.caught_up
    }

    /// The current role.
    pub fn role_info(&self) -> RoleInfo {
        match &self.role {
            Role::Idle | Role::Voter(_) => RoleInfo::None,
            Role::Candidate(_) => RoleInfo::Candidate,
            Role::Backup(backup) => RoleInfo::Backup {
                view: backup.view,
                primary: self.common.members.primary_of(backup.view),
                target: backup.target,
            },
            Role::Primary(primary) => RoleInfo::Primary {
                view: primary.view,
                start: primary.start,
                established: primary.established && self.common.caught_up,
            },
        }
    }

    /// The view that this replica leads, or whose primary it has heard within the timeout.
    pub fn active_view(&self) -> Option<View> {
        match &self.role {
            Role::Backup(backup) if !self.election_timer.has_expired(&self.common) => {
                Some(backup.view)
            }
            Role::Primary(primary) => Some(primary.view),
            _ => None,
        }
    }

    /// On a backup, how many of the log's blocks should have arrived. It should pull those that it lacks.
    pub fn due_blocks(&self) -> u64 {
        match &self.role {
            Role::Backup(backup) => backup.target.blocks.min(backup.sent.unwrap_or(u64::MAX)),
            _ => 0,
        }
    }

    /// On a primary, the backups that had at least `blocks` blocks of its log when they last
    /// reported. In any other role, the set is empty.
    pub fn backups_with(&self, blocks: u64) -> ReplicaSet {
        match &self.role {
            Role::Primary(primary) => primary.backups_with(&self.common, blocks),
            _ => ReplicaSet::NONE,
        }
    }

    /// On a primary, the voters whose disks have acked at least `blocks` blocks in this view. In any
    /// other role, the set is empty.
    pub fn ackers_of(&self, blocks: u64) -> ReplicaSet {
        let Role::Primary(primary) = &self.role else {
            return ReplicaSet::NONE;
        };
        let has_acked = |&it: &ReplicaId| {
            primary
                .commits
                .ack_of(it)
                .is_some_and(|it| it.blocks >= blocks)
        };
        self.common
            .members
            .voters()
            .iter()
            .filter(has_acked)
            .collect()
    }

    /// On a primary, how many blocks a backup has received, and the last round of heartbeats that it
    /// has answered. In any other role, both are zero.
    pub fn progress_of(&self, backup: ReplicaId) -> [u64; 2] {
        match &self.role {
            Role::Primary(primary) => primary.progress_of(backup),
            _ => [0; 2],
        }
    }

    /// Notes that `view` has committed its starting log, if this replica has vouched for that log.
    /// Its own log is too short to record the commit point.
    pub fn commit_vouched_log(&mut self, view: View) {
        let vouched = self.common.hard_state.vouched.as_mut();
        if let Some(vouched) = vouched.filter(|it| it.view == view) {
            vouched.commit = vouched.head;
        }
    }

    /// On a primary, notes how many blocks a backup's superblock says are committed, as far as that
    /// replica's current process has said. Returns whether the node must be polled again.
    pub fn set_recorded(&mut self, replica: ReplicaId, blocks: u64) -> bool {
        match &mut self.role {
            Role::Primary(primary) => primary.commits.set_recorded(replica, blocks),
            _ => false,
        }
    }

    /// The highest head that a majority is known to have acked in this view. The caller must record
    /// it as committed. On a primary, it must also ask the backups to, until the head is
    /// [`recorded`](Self::recorded).
    pub fn acked(&self) -> Option<Head> {
        match &self.role {
            Role::Primary(primary) => primary.commits.acked(),
            Role::Backup(backup) => backup.acked(&self.common),
            _ => None,
        }
    }

    /// The highest head that lacks no ack but this replica's. The next superblock may record as much
    /// of it as that superblock acks.
    pub fn lacks_own_ack(&self) -> Option<Head> {
        let Common { hard_state, me, .. } = self.common;
        let may_ack = self.common.caught_up && hard_state.log_view == hard_state.view;
        match &self.role {
            Role::Primary(primary) if may_ack => primary.commits.lacks_only_ack_of(me),
            Role::Backup(backup) if may_ack => Some(backup.lacks_own_ack),
            _ => None,
        }
    }

    /// On a primary, the highest head that a majority has recorded as committed in this view.
    pub fn recorded(&self) -> Option<Head> {
        match &self.role {
            Role::Primary(primary) => primary.commits.committed(),
            _ => None,
        }
    }

    /// On a primary, whether a majority is slow to answer, as it is from another site.
    pub fn are_backups_far(&self) -> bool {
        matches!(&self.role, Role::Primary(primary) if primary.quorum_rtt.is_far(&self.common))
    }

    /// On a primary, how long a majority took to answer the last timed heartbeat.
    pub fn round_trip(&self) -> Option<Duration> {
        let Role::Primary(primary) = &self.role else {
            return None;
        };
        primary.quorum_rtt.round_trip
    }

    /// On a primary, whether a majority has for a long time been taking longer than the timeout to
    /// answer heartbeats, which is a reason to resign. This returns false if the replica has
    /// already resigned for that reason and been elected again, since the re-election shows that no
    /// other replica has better links. Nor are the links to blame while views keep waiting for a
    /// backup that is catching up or has a slow disk, since it confirms no heartbeats after a restart.
    pub fn is_remote(&self) -> bool {
        let Role::Primary(primary) = &self.role else {
            return false;
        };
        let awaits_backup = self.common.stalled_views > 0 && primary.awaits_catch_up(&self.common);
        let awaits_disk = self.common.busy_disks.are_needed && !primary.established;
        !self.was_remote
            && !awaits_backup
            && !awaits_disk
            && primary.quorum_rtt.is_remote(&self.common)
    }

    /// Call when a client's read arrives. Answer it once its [`query_bound`](Self::query_bound) has
    /// been applied.
    pub fn begin_query(&mut self) -> ReadId {
        self.reads.begin()
    }

    /// How many blocks cover all that anybody was shown before `read` began, once that is known.
    pub fn query_bound(&self, read: ReadId) -> Option<u64> {
        self.reads.bound(read)
    }

    /// Asks for the primary's [`read_index`](Self::read_index), which a majority has recorded.
    pub fn begin_read(&mut self) -> ReadId {
        self.reads.begin_at_primary()
    }

    /// How much of the log must be applied before `read` is answered, or `None` until the primary
    /// has granted a read index.
    pub fn read_index(&self, read: ReadId) -> Option<Head> {
        self.reads.granted(read)
    }

    /// Returns the effects since the last call, in the order in which to carry them out.
    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.common.effects)
    }

    /// Advances the protocol's clock, by at most two heartbeat periods in one call. Call it before
    /// any other method whenever time has passed.
    pub fn tick(&mut self, now: Instant) {
        self.common.now =
            self.common.now + (now - self.ticked_at).min(self.common.timing.max_tick());
        self.ticked_at = self.ticked_at.max(now);
    }

    /// Handles a message from a peer, or one that this replica sent to itself.
    pub fn receive(&mut self, from: ReplicaId, message: Message, log_state: &LogState) {
        // Drop a reply that was meant for an earlier process of this replica (rule 4).
        if message
            .addressee()
            .is_some_and(|boot| boot != self.common.boot)
        {
            return;
        }
        // A standby may only ask (rule 20).
        if !self.common.members.voters().contains(from) && !message.is_question() {
            return;
        }
        if let Some(message) = self.receive_in_view_change(from, message, log_state) {
            self.receive_in_view(from, message, log_state);
        }
    }

    /// Handles the messages of the pre-vote and the view change. Returns any other message.
    fn receive_in_view_change(
        &mut self,
        from: ReplicaId,
        message: Message,
        log_state: &LogState,
    ) -> Option<Message> {
        let members = self.common.members;
        let common = &mut self.common;
        match (message, &mut self.role) {
            (Message::PreVote { asker, sent }, Role::Idle | Role::Voter(_) | Role::Backup(_))
                if self.election_timer.would_grant_pre_vote(common) =>
            {
                common.send(
                    from,
                    Message::PreVoteOk {
                        asker,
                        sent,
                        view: common.hard_state.view,
                        commit: log_state.commit,
                    },
                );
            }
            (
                Message::PreVoteOk {
                    sent, view, commit, ..
                },
                Role::Idle | Role::Voter(_) | Role::Backup(_),
            ) => {
                self.election_timer
                    .on_pre_vote_ok(common, from, Instant(sent), view, commit);
            }
            (Message::StartViewChange { asker, view }, _) if members.primary_of(view) == from => {
                self.on_start_view_change(view, asker)
            }
            (Message::DoViewChange { view, report, .. }, Role::Candidate(candidate))
                if view == candidate.view =>
            {
                candidate.on_do_view_change(common, from, report);
            }
            (Message::ConfirmViewChange { asker, view }, Role::Voter(voter))
                if voter.is_for(view, asker) =>
            {
                self.election_timer.on_candidate_message(common);
                voter.confirm_view_change(common, log_state);
            }
            (Message::ConfirmViewChange { view, .. }, _) => self.refuse(view),
            (Message::ConfirmViewChangeOk { view, report, .. }, Role::Candidate(candidate))
                if view == candidate.view =>
            {
                let unchanged = candidate.on_confirm_view_change_ok(from, report);
                if !unchanged {
                    self.resign(Reason::ReportChanged);
                }
            }
            (Message::Refuse { view, seen }, _) => self.on_refuse(view, seen),
            (other, _) => return Some(other),
        }
        None
    }

    /// Handles the messages of normal operation and of recovery.
    fn receive_in_view(&mut self, from: ReplicaId, message: Message, log_state: &LogState) {
        let members = self.common.members;
        let common = &mut self.common;
        match (message, &mut self.role) {
            (
                Message::Heartbeat {
                    view,
                    start,
                    counted,
                    head,
                    commit,
                    round,
                    isolated,
                },
                _,
            ) if members.primary_of(view) == from => {
                self.follow(view, start, &counted);
                if let Role::Backup(backup) = &mut self.role
                    && backup.view == view
                {
                    self.election_timer.on_heartbeat(&self.common, isolated);
                    backup.on_heartbeat(&mut self.common, head, commit, round);
                }
            }
            (
                Message::PrepareOk {
                    view,
                    received,
                    progress,
                },
                Role::Primary(primary),
            ) if view == primary.view => {
                primary.on_prepare_ok(common, from, received, progress);
            }
            (Message::Sent { view, blocks }, Role::Backup(backup)) if view == backup.view => {
                backup.sent = backup.sent.max(Some(blocks));
            }
            (Message::Successor { view, replica }, _) if view == common.hard_state.view => {
                common.successor = Some((view, replica));
            }
            (
                Message::Reached {
                    view,
                    ack,
                    recorded,
                },
                Role::Backup(backup),
            ) if view == backup.view => {
                backup.on_reached(common, from, Reached { ack, recorded });
            }
            (Message::RecordWithAck { view, head }, Role::Backup(backup))
                if view == backup.view && from == common.members.primary_of(view) =>
            {
                backup.lacks_own_ack = backup.lacks_own_ack.max(head);
            }
            (Message::Resign { view }, _) if view == common.hard_state.view => {
                self.election_timer.expire(common)
            }
            // Only a caught-up replica answers, since a suspect one may have forgotten a later view
            // (rule 1).
            (Message::Recovery { asker }, role) if common.caught_up => {
                let leading = if let Role::Primary(primary) = role {
                    Some(primary.head(log_state))
                } else {
                    None
                };
                common.send(
                    from,
                    Message::RecoveryResponse {
                        asker,
                        view: common.hard_state.view,
                        leading,
                    },
                );
            }
            (Message::RecoveryResponse { view, leading, .. }, Role::Backup(backup)) => {
                backup.on_recovery_response(from, view, leading)
            }
            (Message::ReadRecords { asker, read }, Role::Backup(_) | Role::Primary(_)) => {
                let answer = self.reads.quorum.answer(common, log_state, asker, read);
                common.send(from, answer);
            }
            (answer @ Message::ReadRecordsOk { .. }, _) => {
                self.reads.quorum.on_answer(common, from, &answer)
            }
            (Message::CheckRecord { asker, view, round }, Role::Backup(backup))
                if view == backup.view =>
            {
                let blocks = log_state.durable.recorded;
                common.send(
                    from,
                    Message::CheckRecordOk {
                        asker,
                        view,
                        round,
                        blocks,
                    },
                );
            }
            (
                Message::CheckRecordOk {
                    view,
                    round,
                    blocks,
                    ..
                },
                Role::Primary(primary),
            ) if view == primary.view => primary.on_record_checked(from, round, blocks),
            (Message::ReadIndex { asker, read }, Role::Primary(primary)) => {
                primary.on_read(from, asker, read)
            }
            (
                Message::ReadIndexOk {
                    read, view, commit, ..
                },
                _,
            ) => {
                self.reads.on_grant(read, commit);
                self.on_commit(view, commit);
            }
            _ => {}
        }
    }

    /// Call when a view's primary has sent a batch that ends at `head`. Returns whether this
    /// replica follows that view, and so should take the batch.
    pub fn on_prepare(&mut self, view: View, head: Head, commit: Head) -> bool {
        let Role::Backup(backup) = &mut self.role else {
            return false;
        };
        if backup.view != view {
            return false;
        }
        backup.target = backup.target.max(head);
        backup.sent = backup.sent.map(|sent| sent.max(head.blocks));
        self.election_timer.on_primary_message(&self.common);
        self.on_commit(view, commit);
        true
    }

    /// What this replica would report in a view change if no write were pending.
    pub fn report(&self, log_state: &LogState) -> Report {
        self.common.durable_report(log_state)
    }

    /// On a candidate, the report of each replica that has promised, including its own.
    pub fn reports(&self) -> Vec<(ReplicaId, Report)> {
        match &self.role {
            Role::Candidate(candidate) => candidate.reports(),
            _ => Vec::new(),
        }
    }

    /// On a candidate, the facts that it needs beside the reports. Bring them up to date before each
    /// call of [`poll`](Self::poll) or [`fetched`](Self::fetched).
    pub fn findings(&mut self) -> Option<&mut Findings> {
        match &mut self.role {
            Role::Candidate(candidate) => Some(&mut candidate.findings),
            _ => None,
        }
    }

    /// Reports the result of an [`Effect::Fetch`].
    pub fn fetched(&mut self, fetched: Fetched) {
        if let Role::Candidate(candidate) = &mut self.role {
            candidate.on_fetched(&mut self.common, fetched);
        }
    }

    /// Call when a peer's connection has closed. If that peer is the primary or candidate of the
    /// current view, the election timer expires at once.
    pub fn disconnected(&mut self, peer: ReplicaId) {
        if self.common.members.primary_of(self.common.hard_state.view) == peer {
            self.election_timer.expire(&self.common);
        }
    }

    /// Stops being the primary or a candidate, and tells the others so that they need not wait for
    /// a timeout.
    pub fn resign(&mut self, reason: Reason) {
        let view = self.common.hard_state.view;
        match &self.role {
            Role::Primary(primary) => {
                self.was_remote = primary.quorum_rtt.is_remote(&self.common);
                if reason == Reason::NoProgress {
                    self.common.stalled_views = self.common.stalled_views.saturating_add(1);
                }
                self.common.effects.push(Effect::Resigned { view, reason });
            }
            Role::Candidate(_) => self.common.effects.push(Effect::Withdrew { view, reason }),
            _ => return,
        }
        self.common.failed_view_changes = self.common.failed_view_changes.saturating_add(1);
        self.common
            .broadcast(self.common.peers(), Message::Resign { view });
        self.role = Role::Idle;
        self.election_timer = ElectionTimer::expired(&self.common);
    }

    /// On a primary, resigns, and has the others let `replica` campaign first.
    pub fn hand_over(&mut self, replica: ReplicaId, reason: Reason) {
        if let Role::Primary(primary) = &self.role {
            let view = primary.view;
            self.common.successor = Some((view, replica));
            self.common
                .broadcast(self.common.peers(), Message::Successor { view, replica });
            self.resign(reason);
        }
    }

    /// On a candidate, abandons the view change, and lets other replicas try first next time.
    pub fn give_up(&mut self, reason: Reason) {
        if let Role::Candidate(_) = self.role {
            self.resign(reason);
            self.election_timer.defer_campaign(&self.common);
        }
    }

    /// How long one step of a view change may take, including the [extra
    /// timeout](Self::extra_timeout). The rest of it doubles after every second failed view change,
    /// up to 16 times [`Timing::timeout`].
    pub fn step_timeout(&self) -> Duration {
        self.common.step_timeout()
    }

    /// The extra time that is currently added to the election timeout and the timeouts of a view
    /// change, because the whole cluster keeps stalling.
    pub fn extra_timeout(&self) -> Duration {
        self.common.extra_timeout
    }

    /// Sets the [extra timeout](Self::extra_timeout). The caller's failure detector chooses the
    /// amount.
    pub fn set_extra_timeout(&mut self, extra_timeout: Duration) {
        self.common.extra_timeout = extra_timeout;
    }

    /// Sets the suspicion timeout, a wait for a silent primary that is shorter than the configured
    /// timeout.
    ///
    /// Once the primary has been silent this long, a backup takes part in a pre-vote. The backup
    /// still follows the primary until the full timeout, or until it promises a later view.
    /// Likewise, a primary that has heard no majority for this long tells its backups that they may
    /// replace it.
    pub fn set_suspicion_timeout(&mut self, timeout: Option<Duration>) {
        self.common.suspicion_timeout = timeout;
    }

    /// Whether this replica is trying to lead again after a failed attempt, and has yet to see batches
    /// commit promptly.
    pub fn is_backed_off(&self) -> bool {
        match self.role {
            Role::Candidate(_) => self.common.failed_view_changes > 0,
            Role::Primary(_) => self.common.stalled_views > 0,
            Role::Idle | Role::Voter(_) | Role::Backup(_) => false,
        }
    }

    /// On a primary that [is backed off](Self::is_backed_off), how long a majority took to promise its view,
    /// if that was over the timeout.
    pub fn late_promises(&self) -> Option<Duration> {
        match &self.role {
            Role::Primary(primary) if self.is_backed_off() => primary.late_promises,
            _ => None,
        }
    }

    /// Says which disks are busy with slow writes. Call it before each [`poll`](Self::poll).
    pub fn set_busy_disks(&mut self, disks: BusyDisks) {
        self.common.busy_disks = disks;
    }

    /// Resigns, and never campaigns again. It is for a clean shutdown.
    pub fn retire(&mut self) {
        self.retired = true;
        self.resign(Reason::Shutdown);
    }

    /// Runs the election timer and the current role, and sends any request for a read index that is
    /// due. Returns the time on the caller's clock by which to call it again.
    pub fn poll(&mut self, log_state: &LogState) -> Instant {
        let leads = matches!(self.role, Role::Candidate(_) | Role::Primary(_));
        if !leads
            && !self.retired
            && self
                .election_timer
                .should_campaign(&mut self.common, log_state)
        {
            self.role = Role::Candidate(Box::new(Candidate::campaign(&mut self.common)));
        }
        if let Some(view) = self.active_view() {
            let is_distant = self.are_backups_far()
                || matches!(&self.role, Role::Backup(it) if it.are_sites_distant);
            // A lone voter shows a commit before it has recorded it, so its record bounds no read.
            let asks_for_records = is_distant && self.common.members.voters().len() > 1;
            self.reads
                .send(&mut self.common, log_state, view, asks_for_records);
        }
        self.poll_role(log_state);
        let committed = match &self.role {
            Role::Backup(backup) => log_state.commit.blocks.max(backup.counted_blocks()),
            Role::Primary(primary) => primary.commit.blocks,
            _ => log_state.commit.blocks,
        };
        self.reads.quorum.poll(&self.common, log_state, committed);
        self.check_invariants(log_state);
        self.ticked_at
            + (self.deadline(log_state) - self.common.now).min(self.common.timing.heartbeat)
    }

    /// Panics if the protocol's own state is inconsistent, in release builds too. No message can
    /// make the state inconsistent, so a failure is a bug, and the caller must then carry out none
    /// of the pending effects.
    fn check_invariants(&mut self, log_state: &LogState) {
        let common = &self.common;
        let state = common.hard_state;
        let durable = log_state.durable.hard_state;
        let earlier = std::mem::replace(&mut self.checked_state, state);
        assert!(state.view >= earlier.view, "the view went back");
        assert!(state.log_view >= earlier.log_view, "the log view went back");
        assert!(
            state.log_view <= state.view,
            "the log view is beyond the view"
        );
        assert!(
            durable.view <= state.view,
            "a flushed promise was forgotten"
        );
        assert!(
            durable.log_view <= state.log_view,
            "an installed view was forgotten"
        );
        if common.caught_up {
            assert!(
                !state.lost_state && !durable.lost_state,
                "an empty replica is caught up"
            );
        }
        match &self.role {
            Role::Idle => {}
            Role::Voter(voter) => assert_eq!(voter.view, state.view, "a voter is in another view"),
            Role::Candidate(candidate) => {
                assert_eq!(candidate.view, state.view, "a candidate is in another view")
            }
            Role::Backup(backup) => backup.check_invariants(common, log_state),
            Role::Primary(primary) => primary.check_invariants(common),
        }
    }

    fn poll_role(&mut self, log_state: &LogState) {
        let common = &mut self.common;
        match &mut self.role {
            Role::Idle => {}
            Role::Voter(voter) => voter.poll(common, log_state),
            Role::Backup(backup) => backup.poll(common, log_state),
            Role::Candidate(candidate) => match candidate.poll(common, log_state) {
                ViewChangeResult::Undecided => {}
                ViewChangeResult::Failed(reason) => self.give_up(reason),
                ViewChangeResult::Elected(election) => {
                    self.role = Role::Primary(Box::new(Primary::become_primary(
                        common,
                        candidate.view,
                        election,
                    )));
                    self.poll_role(log_state);
                }
            },
            Role::Primary(primary) => {
                if let Err(reason) = primary.poll(common, log_state) {
                    self.resign(reason);
                }
            }
        }
    }

    fn deadline(&self, log_state: &LogState) -> Instant {
        let own = match &self.role {
            Role::Candidate(candidate) => candidate.deadline(),
            Role::Primary(primary) => primary.deadline(&self.common),
            _ if self.retired => Instant(u64::MAX),
            _ => self.election_timer.deadline(&self.common, log_state),
        };
        self.active_view()
            .and(self.reads.deadline(&self.common))
            .map_or(own, |reads| reads.min(own))
    }

    fn on_start_view_change(&mut self, view: View, asker: BootId) {
        match &mut self.role {
            Role::Voter(voter) if voter.is_for(view, asker) => voter.asked_again(),
            // Promise the view if it is above this replica's own, and otherwise refuse it, even if
            // this replica is a backup in that view.
            //
            // The refusal matters if the view's primary has had its disk rolled back and is
            // campaigning for the same view again. If the request is only a delayed message, the
            // working primary ignores the refusal.
            _ => {
                let Some(voter) = Voter::promise(&mut self.common, view, asker) else {
                    return self.refuse(view);
                };
                self.take_role(Role::Voter(voter));
            }
        }
        self.election_timer.on_candidate_message(&self.common);
    }

    /// Becomes a backup in the view of a heartbeat (rule 9), or refuses the view if it is below
    /// this replica's own. Nothing changes if this replica is already a backup in that view.
    fn follow(&mut self, view: View, start: Head, counted: &[BootId]) {
        if view < self.common.hard_state.view {
            self.refuse(view);
        } else if !matches!(&self.role, Role::Backup(backup) if backup.view == view) {
            let backup = Backup::follow(&mut self.common, view, start, counted);
            self.take_role(Role::Backup(Box::new(backup)));
        }
    }

    /// Changes role because of a later view. If this replica was a primary or a candidate, an
    /// effect reports that it has stopped.
    fn take_role(&mut self, role: Role) {
        let reason = Reason::LaterView;
        let effect = match std::mem::replace(&mut self.role, role) {
            Role::Primary(primary) => Effect::Resigned {
                view: primary.view,
                reason,
            },
            Role::Candidate(candidate) => Effect::Withdrew {
                view: candidate.view,
                reason,
            },
            Role::Idle | Role::Voter(_) | Role::Backup(_) => return,
        };
        self.common.effects.push(effect);
    }

    /// Tells the candidate or primary of `view` that this replica will not support that view.
    fn refuse(&mut self, view: View) {
        self.common.send(
            self.common.members.primary_of(view),
            Message::Refuse {
                view,
                seen: self.common.hard_state.view,
            },
        );
    }

    /// Handles a refusal of this replica's view. Any refusal ends a campaign (rule 6). A refusal
    /// deposes a primary only if the sender has seen a later view, since the sender could then
    /// never follow this primary.
    fn on_refuse(&mut self, view: View, seen: View) {
        self.common.seen = self.common.seen.max(seen);
        if view == self.common.hard_state.view
            && (seen > view || matches!(self.role, Role::Candidate(_)))
        {
            self.resign(if seen > view {
                Reason::LaterView
            } else {
                Reason::Refused
            });
        }
    }

    fn on_commit(&mut self, view: View, commit: Head) {
        if matches!(&self.role, Role::Backup(backup) if backup.view == view) {
            self.common.effects.push(Effect::Commit(commit));
        }
    }
}
