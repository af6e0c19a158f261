//! [`Members`], the owner of what this process takes the roster to be (rule 20). See
//! `docs/design/protocol.md#members`.
//!
//! | A roster is | If it is from | And is then |
//! |---|---|---|
//! | *sure* | The applied log, or a peer that serves and is no copy | Kept, and stored once our view has committed it |
//! | *provisional* | Any other peer, unless it may be a copy's | Used while that peer is heard |
//!
//! A cluster whose roster has never changed sends no message about it.

mod change;
mod claims;
mod machines;

use std::sync::Arc;

use claims::Claims;
use mendlog_base::{
    Addresses, Instant, Machines, MemberId, MemberSet, Position, ReplicaId, ReplicaSet, Roster,
    View,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, RosterClaim, RosterStatus, Stamp, Trust};
use mendlog_vsr::Lineage;

use crate::{Founding, Message, StopReason};
pub(crate) use machines::{MachineClaims, Sender};

/// The place of a member that is in no roster which it knows. It only asks for one.
const UNLISTED: ReplicaId = ReplicaId(ReplicaId::LIMIT - 1);

/// Owns the roster, and the members' claims about it.
pub(crate) struct Members {
    sure: Roster,
    /// The founding that `sure` belongs to, once one is known.
    founding: Option<Founding>,
    /// The last roster in the applied log, which may be earlier than `sure`.
    logged: Option<Roster>,
    to_store: Option<Roster>,
    is_unproven: bool,
    addresses: Arc<Addresses>,
    claims: Claims,
    machines: MachineClaims,
    /// A member whose later roster may be a copy's, and may be real.
    doubted: Option<MemberId>,
    /// The standbys that have asked this replica for its batches.
    fed: ReplicaSet,
    told: Option<RosterStatus>,
    tell_at: Instant,
    /// The change that this replica is to log, as the primary of this view.
    proposal: Option<(View, Roster)>,
    ack_check: Option<change::AckCheck>,
}

/// What the other owners know that bears on the roster.
pub(crate) struct Facts<'a> {
    /// The roster in the flushed superblock.
    pub stored: Option<Roster>,
    /// The roster in the machine's watermark.
    pub remembered: Option<Roster>,
    /// The last entry that is known to be committed.
    pub held: Position,
    /// Whether a hash has shown that the view's log extends this disk's.
    pub is_prefix_verified: bool,
    pub trust: Trust,
    pub is_whole: bool,
    pub feeder: Option<ReplicaId>,
    /// This disk's cold starts, unless it is empty.
    pub lineage: Option<&'a Lineage>,
    /// The peers whose logs have forked from this one.
    pub forked: ReplicaSet,
}

/// The roster that a process starts with, and the founding that it belongs to.
#[derive(Clone, Copy)]
pub(crate) struct KnownRoster {
    pub roster: Roster,
    pub founding: Option<Founding>,
}

impl KnownRoster {
    /// What a superblock says. A roster of an earlier incarnation means nothing.
    pub fn on_disk(seats: u8, founding: Option<Founding>, stored: Option<Roster>) -> Self {
        let incarnation = founding.map_or(0, |it| it.incarnation);
        let stored = stored.filter(|it| it.incarnation == incarnation);
        let roster = stored.unwrap_or(Roster::founders(seats, incarnation));
        Self { roster, founding }
    }

    /// The replica that a member acts as.
    pub fn place_of(&self, member: MemberId) -> ReplicaId {
        self.roster.place_of(member).unwrap_or(UNLISTED)
    }
}

impl Members {
    /// Starts from the `known` roster. The superblock has `stored`.
    pub fn new(
        known: KnownRoster,
        stored: Roster,
        addresses: Arc<Addresses>,
        machines: MachineClaims,
    ) -> Self {
        Self {
            sure: known.roster,
            founding: known.founding,
            logged: None,
            to_store: Some(stored).filter(|it| it.serial > 0),
            is_unproven: false,
            addresses,
            claims: Claims::default(),
            machines,
            doubted: None,
            fed: ReplicaSet::NONE,
            told: None,
            tell_at: Instant(0),
            proposal: None,
            ack_check: None,
        }
    }

    /// The latest roster that is known to be the cluster's.
    pub fn sure(&self) -> KnownRoster {
        KnownRoster {
            roster: self.sure,
            founding: self.founding,
        }
    }

    /// Whether the sure roster follows a cold start that this disk lacks, and no hash has linked the
    /// two logs. It may then be a copy's, and must not outlast this process.
    pub fn is_unproven(&self) -> bool {
        self.is_unproven
    }

    /// The latest addresses that the log is known to have given.
    pub fn addresses(&self) -> &Arc<Addresses> {
        &self.addresses
    }

    /// What the processes have said about their machines.
    pub fn machines(&self) -> &MachineClaims {
        &self.machines
    }

    /// Takes the `logged` machines, and tells the other members this one's if that is due. Returns why
    /// this process must stop instead, if it must.
    pub fn poll_machines(
        &mut self,
        cx: &mut Context,
        logged: Option<&Machines>,
        has_served: bool,
    ) -> Option<StopReason> {
        self.machines.update(cx, logged, &self.sure, has_served);
        let reason = self.machines.reason_to_stop(cx);
        if reason.is_none() && self.machines.take_announcement(cx) {
            for member in self.contacts(cx).iter() {
                self.machines.tell(cx, member);
            }
        }
        reason
    }

    /// Notes a message about machines. Returns whether the message is of another kind, and from a process
    /// whose machine lets it be heard.
    pub fn admit(&mut self, cx: &mut Context, from: MemberId, message: &Message) -> bool {
        if let Body::Machine(claim) = &message.body {
            self.machines.on_claim(cx, from, message, **claim);
            return false;
        }
        match self.machines.judge(cx, from, message) {
            Sender::Listed | Sender::Unbound => true,
            Sender::Refused => false,
            // A new standby must learn its place, and a removed member that it has none.
            Sender::Unlisted => match cx.roster.place_of(from) {
                None => true,
                Some(place) => !cx.roster.is_seat(place) && matches!(message.body, Body::Roster(_)),
            },
        }
    }

    /// The roster for the superblock to record.
    pub fn to_store(&self) -> Option<Roster> {
        self.to_store
    }

    /// Whether a superblock with the `stored` roster is recent enough for the replica to count.
    ///
    /// It may lack one change that the view has yet to `commit`. A leaver may have been the only one
    /// to record that change, and the others could then never commit it.
    pub fn is_stored(cx: &Context, stored: Option<&Roster>, commit: Position) -> bool {
        let roster = &cx.roster;
        roster.serial == 0
            || stored == Some(roster)
            || stored.map_or(0, |it| it.serial) == roster.serial - 1 && commit < roster.since
    }

    /// The standbys to which this replica passes each new batch.
    pub fn fed(&self) -> ReplicaSet {
        self.fed
    }

    /// The standbys that are in touch, hold the whole ledger and keep up with it.
    pub fn whole_standbys(&self, cx: &Context) -> MemberSet {
        let claims = self
            .claims
            .of(cx, cx.founding)
            .map(|(member, it)| (member, it.status));
        let all = claims.chain(self.told.map(|it| (cx.member, it)));
        let whole = all.filter(|it| it.1.is_whole).map(|it| it.0);
        whole
            .filter(|&it| MachineClaims::may_count(cx, it))
            .collect()
    }

    /// The member whose claim keeps this one out of view changes, if any.
    pub fn doubted(&self) -> Option<MemberId> {
        self.doubted
    }

    /// Whether the roster is known to have changed, or any member has spoken of it.
    pub fn is_active(&self, cx: &Context) -> bool {
        self.sure.serial > 0 || !self.claims.is_empty() || cx.member != cx.me || !cx.is_voter()
    }

    /// The members that this one may send to. They include any that it has heard lately, which may
    /// not know that they have been removed.
    pub fn contacts(&self, cx: &Context) -> MemberSet {
        if !self.is_active(cx) {
            return cx.peers().iter().collect();
        }
        let listed = self
            .sure
            .members()
            .chain(cx.roster.members())
            .map(|it| it.1);
        let all = listed.chain(self.claims.heard_lately(cx));
        all.filter(|&it| it != cx.member).collect()
    }

    /// Notes a message, and returns the replica that it counts as coming from, if any.
    pub fn hear(&mut self, cx: &Context, from: MemberId, message: &Message) -> Option<ReplicaId> {
        let place = message.place_of(from);
        if let Body::Roster(claim) = &message.body {
            let is_listed = self.machines.judge(cx, from, message) == Sender::Listed;
            if self.claims.on_claim(cx, from, message, claim, is_listed) {
                self.told = None;
            }
        } else if cx.roster.holder(place) == Some(from) {
            return Some(place).filter(|&it| cx.audience().contains(it));
        } else if self.is_active(cx) {
            self.claims.on_misplaced(cx, from);
        }
        None
    }

    /// Whether a message is from a process that hears this one, whatever place either has.
    pub fn is_verified(&self, cx: &Context, from: MemberId, message: &Message) -> bool {
        self.claims.is_verified(cx, from, message)
    }

    /// A member that this one does not know of and cannot reach, although it is heard.
    pub fn stranger(&self, cx: &Context) -> Option<MemberId> {
        self.claims.stranger(cx, &self.sure)
    }

    /// Whether a message that could count toward a quorum may. It may not if its sender has a later
    /// or a rival roster, which could have retired others in that quorum.
    pub fn may_count(&self, cx: &Context, message: &Message) -> bool {
        message
            .stamp
            .is_none_or(|it| it.serial < cx.roster.serial || it == Stamp::new(&cx.roster, it.place))
            && self.doubted.is_none()
            && cx.roster.holder(cx.me) == Some(cx.member)
    }

    /// Takes what the applied log says.
    pub fn on_applied(&mut self, roster: Option<Roster>, addresses: &Arc<Addresses>) {
        self.logged = roster;
        if let Some(roster) = roster.filter(|it| claims::is_later(it, &self.sure)) {
            self.sure = roster;
        }
        if addresses.revision > self.addresses.revision {
            self.addresses = addresses.clone();
        }
    }

    /// Weighs the peers' claims, sets the roster that is in effect, and sends this member's claim if
    /// it is due.
    pub fn poll(&mut self, cx: &mut Context, facts: &Facts) {
        let known = cx.founding.or(self.founding);
        let founding = known.or_else(|| self.claims.running_founding(cx));
        if founding != self.founding {
            self.founding = founding;
            self.sure = KnownRoster::on_disk(self.sure.seats(), founding, None).roster;
        }
        let verdict = self
            .claims
            .weigh(cx, self.sure(), self.addresses.revision, facts);
        self.sure = verdict.sure;
        self.doubted = verdict.doubted;
        self.fed = verdict.fed;
        cx.roster = verdict.effective;
        if let Some(addresses) = verdict.addresses {
            self.addresses = Arc::new(addresses.clone());
        }
        let start = facts.lineage.zip(claims::start_of(&self.sure));
        self.is_unproven =
            !facts.is_prefix_verified && start.is_some_and(|(own, it)| own.lacks(it));
        let proven = (!self.is_unproven).then_some(self.sure);
        // A roster that moves this member is stored only after the move, with the mark of rule 2.
        for roster in self.logged.into_iter().chain(proven) {
            let stored = KnownRoster::on_disk(self.sure.seats(), cx.founding, self.to_store);
            if claims::is_later(&roster, &stored.roster)
                && facts.held >= roster.since
                && roster.holder(cx.me) == Some(cx.member)
            {
                self.to_store = Some(roster);
            }
        }
        self.tell(cx, facts);
    }

    fn tell(&mut self, cx: &mut Context, facts: &Facts) {
        let on_disk = |stored| KnownRoster::on_disk(self.sure.seats(), cx.founding, stored).roster;
        // Only this disk's own roster can be judged by this disk's lineage.
        let roster = if facts.trust >= Trust::CaughtUp {
            self.sure
        } else {
            on_disk(self.to_store)
        };
        cx.stamp = Stamp::new(&roster, cx.me);
        let status = RosterStatus {
            roster,
            stored: on_disk(facts.stored).serial,
            trust: facts.trust,
            is_whole: facts.is_whole,
            feeder: facts.feeder,
        };
        if self.told.replace(status) == Some(status) && !cx.due(self.tell_at) {
            return;
        }
        self.tell_at = cx.now + cx.tuning.gossip_period();
        cx.wake_by(Some(self.tell_at));
        for member in self.contacts(cx).iter() {
            let claim = RosterClaim {
                echo: self.claims.boot_of(member),
                status,
                addresses: (*self.addresses).clone(),
                lineage: facts.lineage.cloned(),
            };
            cx.send_to_member(member, Body::Roster(Box::new(claim)));
        }
    }
}
