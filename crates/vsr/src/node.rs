//! One replica's part in the protocol: which role it has, and what makes it change to another.

use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::backup::Backup;
use crate::candidate::{Candidate, Verdict};
use crate::primary::Primary;
use crate::reads::Reads;
use crate::seat::Seat;
use crate::voter::Voter;
use crate::watch::Watch;
use crate::{BootId, Effect, Local, Message, Oath, Quorums, ReadId, Reason, Timing};

pub struct Node {
    seat: Seat,
    role: Role,
    watch: Watch,
    reads: Reads,
    /// The owner's clock when we last looked.
    ticked_at: Instant,
    retired: bool,
    /// Whether it was far from a majority when it last resigned as primary.
    was_remote: bool,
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
pub enum Office {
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
        oath: Oath,
        now: Instant,
    ) -> Self {
        let (seen, effects) = (oath.view, Vec::new());
        let seat = Seat {
            me,
            boot,
            quorums,
            timing,
            now,
            oath,
            confirmed: false,
            seen,
            setbacks: 0,
            slack: Duration::ZERO,
            suspicion_timeout: None,
            effects,
        };
        let watch = Watch::lapsed(&seat);
        Self {
            seat,
            role: Role::Idle,
            watch,
            reads: Reads::default(),
            ticked_at: now,
            retired: false,
            was_remote: false,
        }
    }

    /// What the record should say.
    pub fn oath(&self) -> Oath {
        self.seat.oath
    }

    /// Call when a replica that belonged to no cluster has joined one. It is `empty` unless it helped to found
    /// it. Turns to stand for election are counted from now.
    pub fn join(&mut self, empty: bool) {
        self.seat.oath.empty |= empty;
        self.watch = Watch::lapsed(&self.seat);
    }

    /// How far this replica's word counts.
    pub fn standing(&self) -> crate::Standing {
        self.seat.standing()
    }

    pub fn is_confirmed(&self) -> bool {
        self.seat.confirmed
    }

    pub fn office(&self) -> Office {
        match &self.role {
            Role::Idle | Role::Voter(_) => Office::None,
            Role::Candidate(_) => Office::Candidate,
            Role::Backup(Backup { view, goal, .. }) => {
                Office::Backup { view: *view, primary: self.seat.quorums.owner(*view), goal: *goal }
            }
            Role::Primary(primary) => Office::Primary {
                view: primary.view,
                start: primary.start,
                established: primary.established && self.seat.confirmed,
            },
        }
    }

    /// The view whose primary, we or another, is believed to be at work.
    pub fn working_view(&self) -> Option<View> {
        match &self.role {
            Role::Backup(backup) if !self.watch.has_lapsed(&self.seat) => Some(backup.view),
            Role::Primary(primary) => Some(primary.view),
            _ => None,
        }
    }

    /// For a primary, the backups that last had at least this many blocks.
    pub fn audience(&self, blocks: u64) -> ReplicaSet {
        match &self.role {
            Role::Primary(primary) => primary.audience(&self.seat, blocks),
            _ => ReplicaSet::NONE,
        }
    }

    /// For a primary, whether its backups are counting acks, and so learn of a commit before it could tell them.
    pub fn backups_count(&self) -> bool {
        matches!(&self.role, Role::Primary(primary) if primary.distance.is_far(&self.seat))
    }

    /// For a primary, the time in which a majority last answered a heartbeat.
    pub fn round_trip(&self) -> Option<Duration> {
        let Role::Primary(primary) = &self.role else { return None };
        primary.distance.round_trip
    }

    /// For a primary, whether it has long been more than a timeout away from a majority. If it was last time
    /// too, and the lead has come back to it, then nobody is nearer.
    pub fn is_remote(&self) -> bool {
        !self.was_remote
            && matches!(&self.role, Role::Primary(primary) if primary.distance.is_remote(&self.seat))
    }

    /// Call when a read arrives, and answer it once [`read_point`](Self::read_point) has been applied.
    pub fn begin_read(&mut self) -> ReadId {
        self.reads.begin()
    }

    pub fn read_point(&self, read: ReadId) -> Option<Head> {
        self.reads.granted(read)
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.seat.effects)
    }

    /// Call before anything else, whenever time has passed.
    pub fn tick(&mut self, now: Instant) {
        self.seat.now = self.seat.now + (now - self.ticked_at).min(self.seat.timing.heartbeat * 2);
        self.ticked_at = self.ticked_at.max(now);
    }

    pub fn receive(&mut self, from: ReplicaId, message: Message, local: &Local) {
        // Rule 4.
        if message.addressee().is_some_and(|boot| boot != self.seat.boot) {
            return;
        }
        if let Some(message) = self.receive_in_view_change(from, message, local) {
            self.receive_in_view(from, message, local);
        }
    }

    /// The pre-vote and the two rounds. Gives back a message that it has no use for.
    fn receive_in_view_change(
        &mut self,
        from: ReplicaId,
        message: Message,
        local: &Local,
    ) -> Option<Message> {
        let (quorums, seat) = (self.seat.quorums, &mut self.seat);
        match (message, &mut self.role) {
            (Message::Canvass { asker, sent }, Role::Idle | Role::Voter(_) | Role::Backup(_))
                if self.watch.would_support(seat) =>
            {
                seat.send(from, Message::Support { asker, sent, view: seat.oath.view, commit: local.commit });
            }
            (Message::Support { sent, view, commit, .. }, Role::Idle | Role::Voter(_) | Role::Backup(_)) => {
                self.watch.on_support(seat, from, Instant(sent), view, commit);
            }
            (Message::Propose { asker, view }, _) if quorums.owner(view) == from => {
                self.on_propose(view, asker)
            }
            (Message::Promise { view, report, .. }, Role::Candidate(candidate)) if view == candidate.view => {
                candidate.on_promise(seat, from, report);
            }
            (Message::Recheck { asker, view }, Role::Voter(voter)) if voter.is_for(view, asker) => {
                self.watch.hear_leader(seat);
                voter.recheck(seat, local);
            }
            (Message::Recheck { view, .. }, _) => self.refuse(view),
            (Message::Rechecked { view, report, .. }, Role::Candidate(candidate))
                if view == candidate.view =>
            {
                let unchanged = candidate.on_rechecked(from, report);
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
    fn receive_in_view(&mut self, from: ReplicaId, message: Message, local: &Local) {
        let (quorums, seat) = (self.seat.quorums, &mut self.seat);
        match (message, &mut self.role) {
            (Message::Lead { view, start, counted, head, commit, round, isolated }, _)
                if quorums.owner(view) == from =>
            {
                self.follow(view, start, &counted);
                if let Role::Backup(backup) = &mut self.role
                    && backup.view == view
                {
                    self.watch.hear_heartbeat(&self.seat, isolated);
                    backup.on_lead(&mut self.seat, head, commit, round);
                }
            }
            (Message::Follow { view, received, progress }, Role::Primary(primary))
                if view == primary.view =>
            {
                primary.on_follow(seat, from, received, progress);
            }
            (Message::Ack { view, head }, Role::Backup(backup)) if view == backup.view => {
                backup.on_ack(seat, from, head);
            }
            (Message::Resign { view }, _) if view == seat.oath.view => self.watch.lose_leader(seat),
            // Rule 1: a suspect answers no polls.
            (Message::Poll { asker }, role) if seat.confirmed => {
                let leading =
                    if let Role::Primary(primary) = role { Some(primary.head(local)) } else { None };
                seat.send(from, Message::Polled { asker, view: seat.oath.view, leading });
            }
            (Message::Polled { view, leading, .. }, Role::Backup(backup)) => {
                backup.on_polled(from, view, leading)
            }
            (Message::AskRead { asker, read }, Role::Primary(primary)) => primary.on_read(from, asker, read),
            (Message::GrantRead { read, view, commit, .. }, _) => {
                self.reads.on_grant(read, commit);
                self.hear_commit(view, commit);
            }
            _ => {}
        }
    }

    /// Blocks have come from a view's primary. Gives whether they are for the view being followed.
    pub fn hear_prepare(&mut self, view: View, head: Head, commit: Head) -> bool {
        let Role::Backup(backup) = &mut self.role else { return false };
        if backup.view != view {
            return false;
        }
        backup.goal = backup.goal.max(head);
        self.watch.hear_primary(&self.seat);
        self.hear_commit(view, commit);
        true
    }

    /// For a candidate, what each peer that it counts holds for committed. Logs are chosen by length, so the
    /// owner must check that the fetched one has these hashes (rule 17).
    pub fn voters_commits(&self) -> Vec<(ReplicaId, Head)> {
        let Role::Candidate(candidate) = &self.role else { return Vec::new() };
        candidate.commits().filter(|&(voter, _)| voter != self.seat.me).collect()
    }

    /// The answer to an [`Effect::Fetch`].
    pub fn fetched(&mut self, head: Head, intact: bool) {
        if let Role::Candidate(candidate) = &mut self.role {
            candidate.on_fetched(&mut self.seat, head, intact);
        }
    }

    /// A hint that a peer is gone.
    pub fn disconnected(&mut self, peer: ReplicaId) {
        if self.seat.quorums.owner(self.seat.oath.view) == peer {
            self.watch.lose_leader(&self.seat);
        }
    }

    /// Gives up leading or standing, and tells the others so.
    pub fn resign(&mut self, reason: Reason) {
        let view = self.seat.oath.view;
        match &self.role {
            Role::Primary(primary) => {
                self.was_remote = primary.distance.is_remote(&self.seat);
                self.seat.effects.push(Effect::Resigned { view, reason });
            }
            Role::Candidate(_) => self.seat.effects.push(Effect::Withdrew { view, reason }),
            _ => return,
        }
        self.seat.setbacks = self.seat.setbacks.saturating_add(1);
        self.seat.broadcast(self.seat.peers(), Message::Resign { view });
        self.role = Role::Idle;
        self.watch = Watch::lapsed(&self.seat);
    }

    /// For a candidate: ends the attempt, and leaves the next to others.
    pub fn give_up(&mut self, reason: Reason) {
        if let Role::Candidate(_) = self.role {
            self.resign(reason);
            self.watch.stand_back(&self.seat);
        }
    }

    /// How long one step of a view change may take. It grows with each that comes to nothing.
    pub fn patience(&self) -> Duration {
        self.seat.patience()
    }

    /// How much longer than the timeout a peer may be silent.
    pub fn slack(&self) -> Duration {
        self.seat.slack
    }

    pub fn set_slack(&mut self, slack: Duration) {
        self.seat.slack = slack;
    }

    /// Sets a silence, shorter than the timeout, after which a backup takes part in a pre-vote, and a primary that
    /// hears no majority asks its backups to. A backup still follows its primary until the timeout, or until it promises.
    pub fn set_suspicion_timeout(&mut self, timeout: Option<Duration>) {
        self.seat.suspicion_timeout = timeout;
    }

    /// Resigns, and never stands again.
    pub fn retire(&mut self) {
        self.retired = true;
        self.resign(Reason::Shutdown);
    }

    /// Does what can be done now, and says by when to call again.
    pub fn poll(&mut self, local: &Local) -> Instant {
        let leads = matches!(self.role, Role::Candidate(_) | Role::Primary(_));
        if !leads && !self.retired && self.watch.should_stand(&mut self.seat, local) {
            self.role = Role::Candidate(Candidate::stand(&mut self.seat));
        }
        if let Some(view) = self.working_view()
            && let Some(read) = self.reads.question(&self.seat, view)
        {
            self.seat.send(self.seat.quorums.owner(view), Message::AskRead { asker: self.seat.boot, read });
        }
        self.poll_role(local);
        self.ticked_at + (self.deadline(local) - self.seat.now).min(self.seat.timing.heartbeat)
    }

    fn poll_role(&mut self, local: &Local) {
        let seat = &mut self.seat;
        match &mut self.role {
            Role::Idle => {}
            Role::Voter(voter) => voter.poll(seat, local),
            Role::Backup(backup) => backup.poll(seat, local),
            Role::Candidate(candidate) => match candidate.poll(seat, local) {
                Verdict::Undecided => {}
                Verdict::Failed(reason) => self.give_up(reason),
                Verdict::Elected(election) => {
                    self.role = Role::Primary(Box::new(Primary::take_office(seat, candidate.view, election)));
                    self.poll_role(local);
                }
            },
            Role::Primary(primary) => {
                if let Err(reason) = primary.poll(seat, local) {
                    self.resign(reason);
                }
            }
        }
    }

    fn deadline(&self, local: &Local) -> Instant {
        let own = match &self.role {
            Role::Candidate(candidate) => candidate.deadline(),
            Role::Primary(primary) => primary.deadline(&self.seat),
            _ if self.retired => Instant(u64::MAX),
            _ => self.watch.deadline(&self.seat, local),
        };
        self.working_view().and(self.reads.deadline(&self.seat)).map_or(own, |reads| reads.min(own))
    }

    fn on_propose(&mut self, view: View, asker: BootId) {
        match &mut self.role {
            Role::Voter(voter) if voter.is_for(view, asker) => voter.asked_again(),
            // A backup of this very view refuses too. Its primary takes that for an echo of the view change,
            // but an owner that has been rolled back, and is standing for the view again, must hear it.
            _ => {
                let Some(voter) = Voter::promise(&mut self.seat, view, asker) else {
                    return self.refuse(view);
                };
                self.take_role(Role::Voter(voter));
            }
        }
        self.watch.hear_leader(&self.seat);
    }

    /// Rule 9: follow any started view that is not below our own, but start following it only once.
    fn follow(&mut self, view: View, start: Head, counted: &[BootId]) {
        if view < self.seat.oath.view {
            self.refuse(view);
        } else if !matches!(&self.role, Role::Backup(backup) if backup.view == view) {
            let backup = Backup::follow(&mut self.seat, view, start, counted);
            self.take_role(Role::Backup(backup));
        }
    }

    fn take_role(&mut self, role: Role) {
        let reason = Reason::LaterView;
        self.seat.effects.extend(match std::mem::replace(&mut self.role, role) {
            Role::Primary(primary) => Some(Effect::Resigned { view: primary.view, reason }),
            Role::Candidate(candidate) => Some(Effect::Withdrew { view: candidate.view, reason }),
            Role::Idle | Role::Voter(_) | Role::Backup(_) => None,
        });
    }

    fn refuse(&mut self, view: View) {
        self.seat.send(self.seat.quorums.owner(view), Message::Refuse { view, seen: self.seat.oath.view });
    }

    /// A refusal ends an attempt (rule 6). It ends a started view only if the refuser has seen a later
    /// one, for then it could never follow this one.
    fn on_refuse(&mut self, view: View, seen: View) {
        self.seat.seen = self.seat.seen.max(seen);
        if view == self.seat.oath.view && (seen > view || matches!(self.role, Role::Candidate(_))) {
            self.resign(if seen > view { Reason::LaterView } else { Reason::Refused });
        }
    }

    fn hear_commit(&mut self, view: View, commit: Head) {
        if matches!(&self.role, Role::Backup(backup) if backup.view == view) {
            self.seat.effects.push(Effect::Commit(commit));
        }
    }
}
