//! Gathers the facts that [`Members`](crate::members::Members) needs, and tells the other owners of
//! each change in the roster.

use std::sync::Arc;

use mendlog_base::{Addresses, Level, MemberSet, Position, ReplicaId, Roster};
use mendlog_replica_api::message::Trust;
use mendlog_vsr::{RoleInfo, TrustLevel};

use super::Replica;
use crate::members::{Facts, Sender};
use crate::{Event, Founding, MemberChange, MemberRefusal, Message, Role, StopReason};

impl Replica {
    /// The replica that this member acts as.
    pub fn place(&self) -> ReplicaId {
        self.cx.me
    }

    /// The latest roster that this process knows to be the cluster's.
    pub fn roster(&self) -> Roster {
        self.support.members.sure().roster
    }

    /// The latest addresses that the log is known to have given members.
    pub fn addresses(&self) -> &Arc<Addresses> {
        self.support.members.addresses()
    }

    /// The founding that this process has served, if it has. The host then records that founding, and
    /// this member's peer name, in the state directory.
    pub fn served(&self) -> Option<Founding> {
        let has_served = self.support.fencing.has_served();
        self.cx.founding.filter(|_| has_served)
    }

    /// The machine that this replica's flushed superblock has for a member, in this incarnation.
    pub fn stored_machine(
        &self,
        member: mendlog_base::MemberId,
    ) -> Option<mendlog_base::MachineId> {
        let stored = self.replication.superblock_writer().critical()?.machines?;
        let is_current = stored.incarnation() == self.cx.machines.incarnation();
        stored.get(member).filter(|_| is_current)
    }

    /// The members to which the host should keep links.
    pub fn contacts(&self) -> MemberSet {
        self.support.members.contacts(&self.cx)
    }

    /// The members for which a batch is worth packing: those at other sites, and in a cluster that has
    /// any, also the neighbours while this replica's own link is narrow.
    pub fn members_to_pack_for(&self) -> MemberSet {
        let neighbours = self.support.cluster.peers().sites.neighbours(&self.cx);
        let mut seats = self.cx.peers().minus(neighbours);
        if !seats.is_empty() && self.support.cluster.clocks().is_link_narrow(&self.cx) {
            seats = self.cx.peers();
        }
        (seats.iter().filter_map(|it| self.cx.roster.holder(it))).collect()
    }

    /// Brings the table of machines up to date, and stops if it has another machine for this member.
    pub(super) fn poll_machines(&mut self) {
        let state_machine = self.support.apply.state_machine();
        let logged = state_machine.and_then(|it| it.members().machines.as_ref());
        let has_served = self.support.fencing.has_served();
        let members = &mut self.support.members;
        if let Some(reason) = members.poll_machines(&mut self.cx, logged, has_served) {
            self.refuse_open_calls();
            self.stop(reason);
        }
    }

    /// Whether a message from this place is known to come from its holder's machine.
    pub(super) fn is_listed(&self, place: ReplicaId, message: &Message) -> bool {
        let machines = self.support.members.machines();
        let holder = self.cx.roster.holder(place);
        holder.is_some_and(|it| machines.judge(&self.cx, it, message) == Sender::Listed)
    }

    /// Brings the roster up to date. If it gives this member another place or none, the process
    /// leaves its present stage.
    pub(super) fn poll_roster(&mut self) {
        let earlier = (self.cx.roster, self.roster());
        if let Some(state_machine) = self.support.apply.state_machine() {
            self.support
                .members
                .on_applied(state_machine.roster(), &state_machine.addresses());
        }
        if !self.support.members.is_active(&self.cx)
            && self.support.members.sure().founding == self.cx.founding
        {
            return;
        }
        let (node, log) = (self.replication.node(), self.replication.log());
        let held = log.commit().max(log.heard_commit());
        let facts = Facts {
            stored: self
                .replication
                .superblock_writer()
                .critical()
                .and_then(|it| it.roster),
            remembered: (self.replication.watermarks().file().get()).map(|it| it.roster),
            held: held.position,
            is_prefix_verified: log.is_prefix_verified(),
            trust: match node.is_caught_up() {
                true if node.active_view().is_some() && self.support.fencing.is_cleared() => {
                    Trust::Serving
                }
                true => Trust::CaughtUp,
                false => Trust::Suspect,
            },
            is_whole: !self.cx.is_voter() && self.is_whole(),
            feeder: self.feeder(),
            lineage: self
                .support
                .fencing
                .lineage(&self.cx)
                .filter(|_| node.trust_level() != TrustLevel::Empty),
            forked: self.support.fencing.divergence().forked(&self.cx),
        };
        self.support.members.poll(&mut self.cx, &facts);
        if self.cx.roster != earlier.0 {
            self.follow_roster(&earlier.0);
        }
        let sure = self.support.members.sure();
        if sure.roster.serial > earlier.1.serial {
            self.cx.event(Event::RosterChanged(sure.roster));
        }
        if sure.roster.is_removed(self.cx.member) {
            self.refuse_open_calls();
            self.stop(StopReason::Removed);
        } else if sure.place_of(self.cx.member) != self.cx.me {
            self.begin_move();
        }
    }

    /// Has the owners treat each place that has lost its holder as a replica that has gone down.
    fn follow_roster(&mut self, earlier: &Roster) {
        self.cx.members = self.cx.members.with_standbys(self.cx.roster.standbys());
        self.replication.node_mut().set_members(self.cx.members);
        for (place, member) in earlier.members() {
            if place != self.cx.me && self.cx.roster.holder(place) != Some(member) {
                self.support.cluster.disconnect(place);
                self.replication.disconnect(place);
            }
        }
    }

    /// Whether this replica holds the whole ledger on its disk, and keeps up with it.
    fn is_whole(&self) -> bool {
        let applied = self.support.apply.applied().map_or(0, |it| it.blocks);
        self.role() == Role::Backup
            && self.support.fencing.is_cleared()
            && self.support.apply.checkpoints().gap.is_none()
            && self.damaged_blocks() == 0
            && !self.support.cluster.alarms().full
            && self.support.cluster.acks().failure(&self.cx).is_none()
            && self.is_near(applied.min(self.replication.log().flushed().blocks))
    }

    fn is_near(&self, blocks: u64) -> bool {
        self.replication.log().heard_commit().blocks <= blocks + self.cx.tuning.max_lag_blocks()
    }

    /// On a standby that could use new batches, the backup to get them from. One in its own site is
    /// best, and standbys spread themselves over the backups.
    fn feeder(&self) -> Option<ReplicaId> {
        if self.cx.is_voter() || !self.is_near(self.replication.log().head().blocks) {
            return None;
        }
        let peers = self.support.cluster.peers();
        let neighbours = peers.sites.neighbours(&self.cx);
        let first = ReplicaId(self.cx.me.0 % self.cx.roster.seats());
        let backups = peers
            .gossip(&self.cx)
            .filter(|it| it.1.role == Role::Backup);
        let rank = |&peer: &ReplicaId| {
            (
                !neighbours.contains(peer),
                self.cx.members.turn(first, peer),
            )
        };
        backups.map(|it| it.0).min_by_key(rank)
    }

    /// On the primary, takes the operator's request to change the members.
    pub(super) fn change_members(
        &mut self,
        change: &MemberChange,
    ) -> Result<Roster, MemberRefusal> {
        let applied = self
            .support
            .apply
            .applied()
            .map_or(Position(0), |it| it.position);
        let view = match self.replication.node().role_info() {
            RoleInfo::Primary {
                view,
                start,
                established: true,
            } if applied >= start.position && self.support.permits.controls.is_ok() => view,
            _ => return Err(MemberRefusal::NotLeading),
        };
        // During the upgrade, a change would leave no trace that the earlier release needs after a rollback.
        if self.level() < self.cx.offered.min(Level::V6) {
            return Err(MemberRefusal::LevelTooLow);
        }
        let gossip = self.support.cluster.peers().gossip(&self.cx);
        let backups = gossip.filter(|(_, it)| it.role == Role::Backup && !it.alarms.full);
        let mut serving = backups.map(|it| it.0).chain([self.cx.me]).collect();
        let members = &mut self.support.members;
        if let MemberChange::Replace { .. } = change {
            let commit = self.replication.log().commit();
            let ackers_of = |blocks| self.replication.node().ackers_of(blocks);
            serving = members.acknowledging(&self.cx, view, commit, serving, ackers_of)?;
        }
        members.propose(&self.cx, view, serving, change)
    }

    /// The status text, if the roster is why this member does not serve.
    pub(super) fn roster_trouble(&self) -> Option<String> {
        if let Some(member) = self.support.members.doubted() {
            return Some(format!(
                "writes are refused: member {member} says that the cluster's members have changed, but its disk has \
                 been through a start that others do not know; if that disk is from a copy of the cluster, stop \
                 member {member}; if the change was real, stop the members that it retired, start their successors, \
                 and give --peers the members that now have seats"
            ));
        }
        let cluster = &self.support.cluster;
        let is_alone = !cluster.peers().detector.has_majority(&self.cx)
            && cluster.active().is_none()
            && self.cx.now - cluster.active_since() > self.cx.tuning.joining_timeout();
        if is_alone && let Some(why) = self.support.members.machines().trouble(&self.cx) {
            return Some(why);
        }
        if is_alone && let Some(member) = self.support.members.stranger(&self.cx) {
            return Some(format!(
                "writes are refused: too few replicas are in touch; member {member} calls this one, which knows \
                 nothing of it and cannot call back; unless it belongs to a copy of the cluster, give --peers the \
                 members that now have seats, and restart this replica"
            ));
        }
        let member = self.cx.member;
        self.roster().place_of(member).is_none().then(|| {
            format!(
                "no running replica has said that member {member} belongs to its cluster; run `mendlog member add`, \
                 and check this member's connections to the others"
            )
        })
    }
}
