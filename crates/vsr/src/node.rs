//! One replica's part in the protocol: which role it has, and what makes it change to another.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::backup::Backup;
use crate::candidate::{Candidate, ViewChangeResult};
use crate::common::Common;
use crate::election_timer::ElectionTimer;
use crate::primary::Primary;
use crate::read_index::ReadIndexRequests;
use crate::voter::Voter;
use crate::{BootId, Effect, HardState, LogState, Message, Quorums, ReadId, Reason, Timing};

pub struct Node {
    common: Common,
    role: Role,
    election_timer: ElectionTimer,
    reads: ReadIndexRequests,
    /// The owner's clock when we last looked.
    ticked_at: Instant,
    retired: bool,
    /// Whether it was far from a majority when it last resigned as primary.
    was_remote: bool,
    /// The hard state when the invariants were last checked.
    checked_state: HardState,
}

enum Role {
    /// Just started, or just out of office.
    Idle,
    Voter(Voter),
    Candidate(Candidate),
    Backup(Backup),
    Primary(Box<Primary>),
}

/// The role, as the owner needs to know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoleInfo {
    None,
    Candidate,
    /// `goal` is the end of the primary's log, as last heard.
    Backup {
        view: View,
        primary: ReplicaId,
        goal: Head,
    },
    /// It is `established` once it is confirmed, and a majority has acked the starting log.
    Primary {
        view: View,
        start: Head,
        established: bool,
    },
}

impl Node {
    pub fn new(
        me: ReplicaId,
        quorums: Quorums,
        timing: Timing,
        boot: BootId,
        hard_state: HardState,
        now: Instant,
    ) -> Self {
        let (seen, effects) = (hard_state.view, Vec::new());
        let common = Common {
            me,
            boot,
            quorums,
            timing,
            now,
            hard_state,
            confirmed: false,
            seen,
            failed_view_changes: 0,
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
            retired: false,
            was_remote: false,
            checked_state: hard_state,
        }
    }

    /// What the superblock should say.
    pub fn hard_state(&self) -> HardState {
        self.common.hard_state
    }

    /// Call when a replica that belonged to no cluster has joined one. It is `empty` unless it
    /// helped to found it. Turns to stand for election are counted from now.
    pub fn join(&mut self, empty: bool) {
        self.common.hard_state.empty |= empty;
        self.election_timer = ElectionTimer::expired(&self.common);
    }

    /// How far this replica's word counts.
    pub fn trust_level(&self) -> crate::TrustLevel {
        self.common.trust_level()
    }

    pub fn is_confirmed(&self) -> bool {
        self.common.confirmed
    }

    pub fn role_info(&self) -> RoleInfo {
        match &self.role {
            Role::Idle | Role::Voter(_) => RoleInfo::None,
            Role::Candidate(_) => RoleInfo::Candidate,
            Role::Backup(Backup { view, goal, .. }) => RoleInfo::Backup {
                view: *view,
                primary: self.common.quorums.owner(*view),
                goal: *goal,
            },
            Role::Primary(primary) => RoleInfo::Primary {
                view: primary.view,
                start: primary.start,
                established: primary.established && self.common.confirmed,
            },
        }
    }

    /// The view whose primary, we or another, is believed to be at work.
    pub fn active_view(&self) -> Option<View> {
        match &self.role {
            Role::Backup(backup) if !self.election_timer.has_expired(&self.common) => {
                Some(backup.view)
            }
            Role::Primary(primary) => Some(primary.view),
            _ => None,
        }
    }

    /// For a primary, the backups that last had at least this many blocks.
    pub fn audience(&self, blocks: u64) -> ReplicaSet {
        match &self.role {
            Role::Primary(primary) => primary.audience(&self.common, blocks),
            _ => ReplicaSet::NONE,
        }
    }

    /// For a primary, whether its backups are counting acks, and so learn of a commit before it
    /// could tell them.
    pub fn backups_count(&self) -> bool {
        matches!(&self.role, Role::Primary(primary) if primary.quorum_rtt.is_far(&self.common))
    }

    /// For a primary, the time in which a majority last answered a heartbeat.
    pub fn round_trip(&self) -> Option<Duration> {
        let Role::Primary(primary) = &self.role else {
            return None;
        };
        primary.quorum_rtt.round_trip
    }

    /// For a primary, whether it has long been more than a timeout away from a majority. If it was
    /// last time too, and the lead has come back to it, then nobody is nearer.
    pub fn is_remote(&self) -> bool {
        !self.was_remote
            && matches!(&self.role, Role::Primary(primary) if primary.quorum_rtt.is_remote(&self.common))
    }

    /// Call when a read arrives, and answer it once [`read_point`](Self::read_point) has been
    /// applied.
    pub fn begin_read(&mut self) -> ReadId {
        self.reads.begin()
    }

    pub fn read_point(&self, read: ReadId) -> Option<Head> {
        self.reads.granted(read)
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.common.effects)
    }

    /// Call before anything else, whenever time has passed.
    pub fn tick(&mut self, now: Instant) {
        self.common.now =
            self.common.now + (now - self.ticked_at).min(self.common.timing.max_tick());
        self.ticked_at = self.ticked_at.max(now);
    }

    pub fn receive(&mut self, from: ReplicaId, message: Message, log_state: &LogState) {
        // Rule 4.
        if message
            .addressee()
            .is_some_and(|boot| boot != self.common.boot)
        {
            return;
        }
        if let Some(message) = self.receive_in_view_change(from, message, log_state) {
            self.receive_in_view(from, message, log_state);
        }
    }

    /// The pre-vote and the two rounds. Gives back a message that it has no use for.
    fn receive_in_view_change(
        &mut self,
        from: ReplicaId,
        message: Message,
        log_state: &LogState,
    ) -> Option<Message> {
        let (quorums, common) = (self.common.quorums, &mut self.common);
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
            (Message::StartViewChange { asker, view }, _) if quorums.owner(view) == from => {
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
                self.election_timer.hear_leader(common);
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

    /// Heartbeats, acks, polls and reads.
    fn receive_in_view(&mut self, from: ReplicaId, message: Message, log_state: &LogState) {
        let (quorums, common) = (self.common.quorums, &mut self.common);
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
            ) if quorums.owner(view) == from => {
                self.follow(view, start, &counted);
                if let Role::Backup(backup) = &mut self.role
                    && backup.view == view
                {
                    self.election_timer.hear_heartbeat(&self.common, isolated);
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
            (Message::Ack { view, head }, Role::Backup(backup)) if view == backup.view => {
                backup.on_ack(common, from, head);
            }
            (Message::Resign { view }, _) if view == common.hard_state.view => {
                self.election_timer.lose_leader(common)
            }
            // Rule 1: a suspect answers no polls.
            (Message::Recovery { asker }, role) if common.confirmed => {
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
                self.hear_commit(view, commit);
            }
            _ => {}
        }
    }

    /// Blocks have come from a view's primary. Gives whether they are for the view being followed.
    pub fn hear_prepare(&mut self, view: View, head: Head, commit: Head) -> bool {
        let Role::Backup(backup) = &mut self.role else {
            return false;
        };
        if backup.view != view {
            return false;
        }
        backup.goal = backup.goal.max(head);
        self.election_timer.hear_primary(&self.common);
        self.hear_commit(view, commit);
        true
    }

    /// For a candidate, what each peer that it counts holds for committed. Logs are chosen by
    /// length, so the owner must check that the fetched one has these hashes (rule 17).
    pub fn voters_commits(&self) -> Vec<(ReplicaId, Head)> {
        let Role::Candidate(candidate) = &self.role else {
            return Vec::new();
        };
        candidate
            .commits()
            .filter(|&(voter, _)| voter != self.common.me)
            .collect()
    }

    /// The answer to an [`Effect::Fetch`].
    pub fn fetched(&mut self, head: Head, intact: bool) {
        if let Role::Candidate(candidate) = &mut self.role {
            candidate.on_fetched(&mut self.common, head, intact);
        }
    }

    /// A hint that a peer is gone.
    pub fn disconnected(&mut self, peer: ReplicaId) {
        if self.common.quorums.owner(self.common.hard_state.view) == peer {
            self.election_timer.lose_leader(&self.common);
        }
    }

    /// Gives up leading or standing, and tells the others so.
    pub fn resign(&mut self, reason: Reason) {
        let view = self.common.hard_state.view;
        match &self.role {
            Role::Primary(primary) => {
                self.was_remote = primary.quorum_rtt.is_remote(&self.common);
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

    /// For a candidate: ends the attempt, and leaves the next to others.
    pub fn give_up(&mut self, reason: Reason) {
        if let Role::Candidate(_) = self.role {
            self.resign(reason);
            self.election_timer.defer_campaign(&self.common);
        }
    }

    /// How long one step of a view change may take. It grows with each that comes to nothing.
    pub fn patience(&self) -> Duration {
        self.common.patience()
    }

    /// How much longer than the timeout a peer may be silent.
    pub fn extra_timeout(&self) -> Duration {
        self.common.extra_timeout
    }

    pub fn set_extra_timeout(&mut self, extra_timeout: Duration) {
        self.common.extra_timeout = extra_timeout;
    }

    /// Sets a silence, shorter than the timeout, after which a backup takes part in a pre-vote, and
    /// a primary that hears no majority asks its backups to. A backup still follows its primary
    /// until the timeout, or until it promises.
    pub fn set_suspicion_timeout(&mut self, timeout: Option<Duration>) {
        self.common.suspicion_timeout = timeout;
    }

    /// Resigns, and never stands again.
    pub fn retire(&mut self) {
        self.retired = true;
        self.resign(Reason::Shutdown);
    }

    /// Does what can be done now, and says by when to call again.
    pub fn poll(&mut self, log_state: &LogState) -> Instant {
        let leads = matches!(self.role, Role::Candidate(_) | Role::Primary(_));
        if !leads
            && !self.retired
            && self
                .election_timer
                .should_campaign(&mut self.common, log_state)
        {
            self.role = Role::Candidate(Candidate::campaign(&mut self.common));
        }
        if let Some(view) = self.active_view()
            && let Some(read) = self.reads.question(&self.common, view)
        {
            self.common.send(
                self.common.quorums.owner(view),
                Message::ReadIndex {
                    asker: self.common.boot,
                    read,
                },
            );
        }
        self.poll_role(log_state);
        self.check_invariants(log_state);
        self.ticked_at
            + (self.deadline(log_state) - self.common.now).min(self.common.timing.heartbeat)
    }

    /// Panics if the protocol's own state is inconsistent, in release builds too. No message can
    /// cause that, so it would be a bug, and the caller must then send none of the pending effects.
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
        if common.confirmed {
            assert!(
                !state.empty && !durable.empty,
                "an empty replica is confirmed"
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
            // A backup of this very view refuses too. Its primary takes that for an echo of the
            // view change, but an owner that has been rolled back, and is standing for the view
            // again, must hear it.
            _ => {
                let Some(voter) = Voter::promise(&mut self.common, view, asker) else {
                    return self.refuse(view);
                };
                self.take_role(Role::Voter(voter));
            }
        }
        self.election_timer.hear_leader(&self.common);
    }

    /// Rule 9: follow any started view that is not below our own, but start following it only once.
    fn follow(&mut self, view: View, start: Head, counted: &[BootId]) {
        if view < self.common.hard_state.view {
            self.refuse(view);
        } else if !matches!(&self.role, Role::Backup(backup) if backup.view == view) {
            let backup = Backup::follow(&mut self.common, view, start, counted);
            self.take_role(Role::Backup(backup));
        }
    }

    fn take_role(&mut self, role: Role) {
        let reason = Reason::LaterView;
        self.common
            .effects
            .extend(match std::mem::replace(&mut self.role, role) {
                Role::Primary(primary) => Some(Effect::Resigned {
                    view: primary.view,
                    reason,
                }),
                Role::Candidate(candidate) => Some(Effect::Withdrew {
                    view: candidate.view,
                    reason,
                }),
                Role::Idle | Role::Voter(_) | Role::Backup(_) => None,
            });
    }

    fn refuse(&mut self, view: View) {
        self.common.send(
            self.common.quorums.owner(view),
            Message::Refuse {
                view,
                seen: self.common.hard_state.view,
            },
        );
    }

    /// A refusal ends an attempt (rule 6). It ends a started view only if the refuser has seen a
    /// later one, for then it could never follow this one.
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

    fn hear_commit(&mut self, view: View, commit: Head) {
        if matches!(&self.role, Role::Backup(backup) if backup.view == view) {
            self.common.effects.push(Effect::Commit(commit));
        }
    }
}
