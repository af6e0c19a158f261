//! Keeps each member's latest claim about the roster, and decides which to believe.
//!
//! A copy of the cluster may have changed its own roster. If one of its disks is then started here,
//! that roster could unseat the very replicas whose disks are right. A copy has to start cold, so its
//! disks have a name in their lineage that the real ones lack (rule 19).

use std::collections::BTreeMap;

use mendlog_base::{Addresses, Instant, MemberId, ReplicaSet, Roster};
use mendlog_vsr::{BootId, Lineage, StartName};

use super::{Facts, KnownRoster};
use crate::cluster::failure_detector::is_recent;
use crate::context::Context;
use crate::message::RosterClaim;
use crate::{Founding, Message};

/// What the other members have said.
#[derive(Default)]
pub(super) struct Claims(BTreeMap<MemberId, Peer>);

#[derive(Default)]
struct Peer {
    heard_at: Instant,
    /// The process that last sent a claim.
    boot: Option<BootId>,
    /// The last claim from a process that hears this one, with its founding and when it arrived.
    verified: Option<(RosterClaim, Founding, Instant)>,
}

/// What follows from the claims.
pub(super) struct Verdict<'a> {
    pub sure: Roster,
    /// The sure roster, or a later one that is provisional.
    pub effective: Roster,
    /// A member with a later roster that can be neither used nor ignored.
    pub doubted: Option<MemberId>,
    /// The latest addresses in any claim that is believed.
    pub addresses: Option<&'a Addresses>,
    /// The standbys that have named this replica as their feeder.
    pub fed: ReplicaSet,
}

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Keeps a claim. Returns whether its sender has yet to be answered.
    pub fn on_claim(
        &mut self,
        cx: &Context,
        from: MemberId,
        message: &Message,
        claim: &RosterClaim,
    ) -> bool {
        let Some(peer) = self.hear(cx, from) else {
            return false;
        };
        let is_new = peer.boot.replace(message.boot) != Some(message.boot);
        if claim.echo == Some(cx.boot) && claim.standing.roster.is_sane() {
            peer.verified = message.founding.map(|it| (claim.clone(), it, cx.now));
        }
        is_new
    }

    /// Notes a message from a member that has another roster, and so must be told this one.
    pub fn on_misplaced(&mut self, cx: &Context, from: MemberId) {
        self.hear(cx, from);
    }

    fn hear(&mut self, cx: &Context, from: MemberId) -> Option<&mut Peer> {
        if from.0 >= Roster::MEMBER_LIMIT || from == cx.member {
            return None;
        }
        let peer = self.0.entry(from).or_default();
        peer.heard_at = cx.now;
        Some(peer)
    }

    /// The boot ID to echo to a member.
    pub fn boot_of(&self, member: MemberId) -> Option<BootId> {
        self.0.get(&member)?.boot
    }

    pub fn heard_lately(&self, cx: &Context) -> impl Iterator<Item = MemberId> {
        let recent = self.0.iter().filter(|it| is_recent(cx, it.1.heard_at));
        recent.map(|it| *it.0)
    }

    /// The founding of some member that is caught up.
    pub fn running_founding(&self, cx: &Context) -> Option<Founding> {
        let mut verified = self.0.values().filter_map(|it| it.verified.as_ref());
        let running = verified.find(|it| it.0.standing.is_caught_up && is_recent(cx, it.2));
        running.map(|it| it.1)
    }

    /// The recent claims of one founding's members.
    pub fn of(
        &self,
        cx: &Context,
        founding: Option<Founding>,
    ) -> impl Iterator<Item = (MemberId, &RosterClaim)> + Clone + use<'_> {
        let (now, timeout) = (cx.now, cx.tuning.peer_timeout());
        self.0.iter().filter_map(move |(&member, peer)| {
            let (claim, theirs, at) = peer.verified.as_ref()?;
            (Some(*theirs) == founding && now - *at < timeout).then_some((member, claim))
        })
    }

    /// Decides which roster to use, given the one that was `known`.
    pub fn weigh(&self, cx: &Context, known: KnownRoster, own: &Facts) -> Verdict<'_> {
        let is_forked = |member| {
            cx.roster
                .place_of(member)
                .is_some_and(|it| own.forked.contains(it))
        };
        let claims = self.of(cx, known.founding).filter(|it| !is_forked(it.0));
        let running = claims.clone().filter(|it| it.1.standing.is_caught_up);
        let mut verdict = Verdict {
            sure: known.roster,
            effective: known.roster,
            doubted: None,
            addresses: None,
            fed: ReplicaSet::NONE,
        };
        for (_, claim) in running.clone() {
            verdict.believe(claim);
        }
        verdict.sure = verdict.effective;

        let all = self
            .of(cx, known.founding)
            .map(|(member, it)| (member, &it.standing.roster, it.lineage.as_ref()));
        let all = all.chain([(cx.member, &known.roster, own.lineage)]);
        let witnesses =
            all.filter_map(|(member, roster, lineage)| Some((member, roster, lineage?)));
        // A witness set of replicas that are caught up has been through every real cold start.
        let is_running = |member| {
            own.is_caught_up && member == cx.member || running.clone().any(|it| it.0 == member)
        };
        let sure = verdict.sure;
        let right = witnesses
            .clone()
            .filter(|it| is_running(it.0) && *it.1 == sure);
        let is_cold = !cx
            .members
            .is_witness_set(right.clone().filter_map(|it| sure.place_of(it.0)).collect());
        for (member, claim) in claims {
            let roster = &claim.standing.roster;
            if claim.standing.feeder == Some(cx.me) {
                let place = verdict.sure.place_of(member);
                verdict.fed = verdict.fed.iter().chain(place).collect();
            }
            if !is_later(roster, &verdict.sure)
                || !is_cold && right.clone().all(|it| lacks_start(it.2, roster))
                || reinstates(roster, &verdict.sure)
            {
                continue;
            }
            if is_cold && is_denied(cx, roster, witnesses.clone()) {
                verdict.doubted = Some(member);
            } else {
                verdict.believe(claim);
            }
        }
        if is_cold && verdict.effective == sure && is_denied(cx, &sure, witnesses) {
            verdict.doubted = Some(cx.member);
        }
        verdict.fed = verdict.fed.minus(cx.members.voters());
        verdict
    }
}

impl<'a> Verdict<'a> {
    fn believe(&mut self, claim: &'a RosterClaim) {
        if is_later(&claim.standing.roster, &self.effective) {
            self.effective = claim.standing.roster;
        }
        if self
            .addresses
            .is_none_or(|it| it.revision < claim.addresses.revision)
        {
            self.addresses = Some(&claim.addresses);
        }
    }
}

/// Whether `roster` is of the same cluster as `other`, and has had more changes.
pub(super) fn is_later(roster: &Roster, other: &Roster) -> bool {
    roster.serial > other.serial
        && (roster.incarnation, roster.seats()) == (other.incarnation, other.seats())
}

/// Whether `later` seats a member that `earlier` has retired, so that it cannot descend from it.
fn reinstates(later: &Roster, earlier: &Roster) -> bool {
    let mut seated = later.members().filter(|it| later.is_seat(it.0));
    seated.any(|(_, member)| earlier.is_retired(member) || earlier.is_removed(member))
}

fn lacks_start(lineage: &Lineage, roster: &Roster) -> bool {
    roster.start.is_some_and(|(view, boot)| {
        lineage.lacks(StartName {
            view,
            candidate: BootId(boot),
        })
    })
}

/// Whether `roster` may be a copy's: a witness set of some other roster lack its cold start. Each
/// witness is given with the roster and the lineage of its disk.
fn is_denied<'a>(
    cx: &Context,
    roster: &Roster,
    witnesses: impl Iterator<Item = (MemberId, &'a Roster, &'a Lineage)> + Clone,
) -> bool {
    let deniers =
        witnesses.filter(|&(_, theirs, lineage)| theirs != roster && lacks_start(lineage, roster));
    deniers.clone().any(|(_, rival, _)| {
        let no_later = deniers.clone().filter(|it| it.1.serial <= rival.serial);
        cx.members
            .is_witness_set(no_later.filter_map(|it| rival.place_of(it.0)).collect())
    })
}
