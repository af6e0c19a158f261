//! Keeps each member's latest claim about the roster, and decides which to believe.
//!
//! A copy of the cluster may have changed its own roster. If one of its disks is then started here,
//! that roster could unseat the very replicas whose disks are right. A copy has to start cold, so its
//! disks have a name in their lineage that the real ones lack (rule 19).

use std::collections::BTreeMap;

use mendlog_base::{Addresses, Instant, MemberId, ReplicaSet, Roster};
use mendlog_cluster::failure_detector::is_recent;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{RosterClaim, Trust};
use mendlog_vsr::{BootId, Lineage, StartName};

use super::{Facts, KnownRoster};
use crate::{Founding, Message};

/// What the other members have said.
#[derive(Default)]
pub(super) struct Claims(BTreeMap<MemberId, Peer>);

#[derive(Default)]
struct Peer {
    heard_at: Instant,
    /// The process that last sent a claim.
    boot: Option<BootId>,
    /// The process that sent `verified`.
    verified_boot: Option<BootId>,
    /// The addresses from a process that does not hear this one yet.
    introduction: Option<Introduction>,
    /// The last claim from a process that hears this one, with its founding and when it arrived.
    verified: Option<(RosterClaim, Founding, Instant)>,
}

/// What a member says before there is a link back to it.
struct Introduction {
    roster: Roster,
    addresses: Addresses,
    /// The last cold start that its disk has been through.
    last_start: Option<StartName>,
    /// Whether it is known to run on its member's machine, so that it is no copy.
    is_listed: bool,
    heard_at: Instant,
}

/// What follows from the claims.
pub(super) struct Verdict<'a> {
    pub sure: Roster,
    /// The sure roster, or a later one that is provisional.
    pub effective: Roster,
    /// A member with a later roster that can be neither used nor ignored.
    pub doubted: Option<MemberId>,
    /// Later addresses, from a member whose disk cannot be a copy's.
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
        is_listed: bool,
    ) -> bool {
        let Some(peer) = self.hear(cx, from) else {
            return false;
        };
        let is_new = peer.boot.replace(message.boot) != Some(message.boot);
        if claim.echo == Some(cx.boot) && claim.status.roster.is_sane() {
            peer.verified = message.founding.map(|it| (claim.clone(), it, cx.now));
            peer.verified_boot = Some(message.boot);
        }
        if message.founding == cx.founding && claim.echo != Some(cx.boot) {
            peer.introduction = Some(Introduction {
                roster: claim.status.roster,
                addresses: claim.addresses.clone(),
                last_start: claim.lineage.as_ref().and_then(|it| it.names().last()),
                is_listed,
                heard_at: cx.now,
            });
        }
        is_new
    }

    /// Whether a message is from a process of this founding that has echoed this one's boot ID.
    pub fn is_verified(&self, cx: &Context, from: MemberId, message: &Message) -> bool {
        let boot = self.0.get(&from).and_then(|it| it.verified_boot);
        boot == Some(message.boot) && cx.founding.is_some() && message.founding == cx.founding
    }

    /// The latest addresses from a member that is too new for this one to reach. A copy of the cluster can
    /// send here too, so they are taken only if the sender is on a listed machine, or this disk has been
    /// through its last cold start.
    fn introduced(&self, cx: &Context, known: &Roster, own: &Facts) -> Option<&Addresses> {
        let lineage = own.lineage.filter(|_| own.trust != Trust::Serving)?;
        let members = self.0.iter().filter(|it| *it.0 >= known.next_member());
        let all = members.filter_map(|it| it.1.introduction.as_ref());
        all.filter(|it| is_recent(cx, it.heard_at))
            .filter(|it| it.is_listed || lineage.names().any(|name| Some(name) == it.last_start))
            .map(|it| &it.addresses)
            .max_by_key(|it| it.revision)
    }

    /// The members that claim seats which the `known` roster does not give them, and have not been reached.
    fn unreached_successors(&self, cx: &Context, known: &Roster) -> Vec<(MemberId, Roster)> {
        let new = self
            .0
            .iter()
            .filter(|&(&member, peer)| !seats(known, member) && peer.verified_boot != peer.boot);
        new.filter_map(|(&member, peer)| {
            let Introduction {
                roster, heard_at, ..
            } = peer.introduction.as_ref()?;
            (is_recent(cx, *heard_at) && roster.is_sane() && seats(roster, member))
                .then_some((member, *roster))
        })
        .collect()
    }

    /// A member that keeps sending to this one, and is too new for this one to reach.
    pub fn stranger(&self, cx: &Context, known: &Roster) -> Option<MemberId> {
        let is_stranger = |member, peer: &Peer| {
            member >= known.next_member()
                && peer.verified.is_none()
                && peer.boot.is_some()
                && is_recent(cx, peer.heard_at)
        };
        self.0
            .iter()
            .find(|it| is_stranger(*it.0, it.1))
            .map(|it| *it.0)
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

    /// The founding of some member that is caught up, whether or not a view serves, or else of a majority.
    pub fn running_founding(&self, cx: &Context) -> Option<Founding> {
        let verified = self.0.values().filter_map(|it| it.verified.as_ref());
        let mut recent = verified.filter(|it| is_recent(cx, it.2));
        let has_majority = |founding| {
            let claims = self.of(cx, Some(founding));
            let places = claims.filter_map(|(member, it)| it.status.roster.place_of(member));
            cx.members.is_majority(places.collect())
        };
        let running = recent
            .clone()
            .find(|it| it.0.status.trust >= Trust::CaughtUp);
        running
            .or_else(|| recent.find(|it| has_majority(it.1)))
            .map(|it| it.1)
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

    /// Decides which roster to use, given the one that was `known`, and the `revision` of the addresses.
    pub fn weigh(
        &self,
        cx: &Context,
        known: KnownRoster,
        revision: u64,
        own: &Facts,
    ) -> Verdict<'_> {
        // A forked member that disputes its place is no witness in a view change, and this disk may be
        // the wrong one. So its claim stands until a majority of its own roster have made it stop.
        let is_forked = |member, claim: &RosterClaim| {
            let place = cx.roster.place_of(member);
            place == claim.status.roster.place_of(member)
                && place.is_some_and(|it| own.forked.contains(it))
        };
        // A removed member's certificate still opens a link, so that it can be told. It brings no news.
        let is_heeded =
            |member, claim| !is_forked(member, claim) && !known.roster.is_removed(member);
        let claims = self
            .of(cx, known.founding)
            .filter(|it| is_heeded(it.0, it.1));
        let mut verdict = Verdict {
            sure: known.roster,
            effective: known.roster,
            doubted: None,
            addresses: self
                .introduced(cx, &known.roster, own)
                .filter(|it| it.revision > revision),
            fed: ReplicaSet::NONE,
        };
        // This runs in every poll, and there is usually nothing to weigh.
        let agrees = |claim: &RosterClaim| {
            claim.status.roster == known.roster
                && claim.addresses.revision <= revision
                && claim.status.feeder.is_none()
        };
        if self.of(cx, known.founding).all(|it| agrees(it.1))
            && self.0.keys().all(|&it| seats(&known.roster, it))
        {
            return verdict;
        }

        let all = self.of(cx, known.founding).map(|(member, it)| Witness {
            member,
            roster: &it.status.roster,
            lineage: it.lineage.as_ref(),
            trust: it.status.trust,
        });
        let me = Witness {
            member: cx.member,
            roster: &known.roster,
            lineage: own.lineage,
            trust: own.trust,
        };
        let witnesses = all.chain([me]).filter(|it| it.lineage.is_some());
        // A witness set of replicas that are caught up has been through every real cold start.
        let right = witnesses
            .clone()
            .filter(|it| it.trust >= Trust::CaughtUp && *it.roster == known.roster);
        let places = right
            .clone()
            .filter_map(|it| known.roster.place_of(it.member));
        let is_warm = cx.members.is_witness_set(places.collect());
        let serving = witnesses.clone().filter(|it| it.trust == Trust::Serving);
        let in_view = right.clone().filter(|it| it.trust == Trust::Serving);
        let is_in_view = cx.members.is_witness_set(
            in_view
                .filter_map(|it| known.roster.place_of(it.member))
                .collect(),
        );
        let has_listened = cx.now - cx.started >= cx.tuning.grace;
        let is_seated = |member| seats(&known.roster, member);
        let remembered = own
            .remembered
            .filter(|it| own.lineage.is_none() && seats(it, cx.member));
        let mut hearsay = Vec::new();

        for (member, claim) in claims {
            let roster = &claim.status.roster;
            if claim.status.feeder == Some(cx.me) {
                let place = known
                    .roster
                    .place_of(member)
                    .filter(|&it| !known.roster.is_seat(it));
                verdict.fed = verdict.fed.iter().chain(place).collect();
            }
            let is_news = is_later(roster, &known.roster);
            if !is_news && claim.addresses.revision <= revision {
                continue;
            }
            if is_news
                && (reinstates(roster, &known.roster)
                    || is_warm && right.clone().all(|it| it.lacks(start_of(roster))))
            {
                continue;
            }
            // While a view serves, news of a real change comes from its voters. This also stops a copy
            // whose cold start has no name, because an earlier release made it.
            let is_voter = is_seated(member);
            if is_in_view && !(is_voter && claim.status.trust == Trust::Serving) {
                continue;
            }
            if is_news && !is_warm {
                let deniers = deniers(roster, witnesses.clone());
                // No real change can have been missed by every seat.
                if deniers == cx.members.voters() {
                    continue;
                }
                if cx.members.is_witness_set(deniers) && !has_same_voters(roster, &known.roster) {
                    verdict.doubted = Some(member);
                    continue;
                }
            }
            // Standbys that a copy has seated would otherwise retire the first real voter to start.
            if is_news && is_seated(cx.member) && !is_voter && me.lacks(start_of(roster)) {
                hearsay.push((member, roster));
                continue;
            }
            // An empty disk denies nothing, but its machine knows whom it last served with.
            if is_news && remembered.is_some_and(|it| is_later(roster, &it) && !seats(&it, member))
            {
                hearsay.push((member, roster));
                continue;
            }
            // Several disks of a copy can serve among themselves, so serving alone proves nothing.
            let last_start = claim.lineage.as_ref().and_then(|it| it.names().last());
            let is_strange_to = |it: Witness| it.lacks(last_start);
            let is_familiar =
                claim.lineage.is_some() && own.lineage.is_some() && !is_strange_to(me);
            // No view may be able to serve until this member has taken its seat.
            let is_needed = is_news
                && !is_seated(cx.member)
                && seats(roster, cx.member)
                && is_upheld(cx, roster, witnesses.clone());
            let is_reliable = (claim.status.trust == Trust::Serving || is_needed)
                && (is_familiar || has_listened && !serving.clone().any(is_strange_to));
            if is_reliable && is_later(roster, &verdict.sure) {
                verdict.sure = *roster;
            }
            if is_later(roster, &verdict.effective) {
                verdict.effective = *roster;
            }
            if (is_reliable || is_familiar)
                && verdict.addresses.map_or(revision, |it| it.revision) < claim.addresses.revision
            {
                verdict.addresses = Some(&claim.addresses);
            }
        }
        // Such a member may be a copy's, or may hold what old disks here have lost.
        for (member, roster) in self.unreached_successors(cx, &known.roster) {
            if own.trust == Trust::Suspect
                && !is_warm
                && is_later(&roster, &verdict.effective)
                && !reinstates(&roster, &known.roster)
                && deniers(&roster, witnesses.clone()) != cx.members.voters()
            {
                verdict.doubted = Some(member);
            }
        }
        if let Some((member, _)) = hearsay
            .iter()
            .find(|it| !is_warm && is_later(it.1, &verdict.effective))
        {
            verdict.doubted = Some(*member);
        }
        // A copy can be running too. But deniers that have all been retired may be snapshots.
        let is_denied_from_within = witnesses.clone().any(|it| {
            is_seated(it.member) && *it.roster != known.roster && it.lacks(start_of(&known.roster))
        });
        let mut rosters = witnesses.clone().map(|it| it.roster);
        let is_left_to_the_start = !is_warm && rosters.all(|it| has_same_voters(it, &known.roster));
        let deniers = deniers(&known.roster, witnesses);
        let is_outvoted = is_denied_from_within && cx.members.is_majority(deniers)
            || !is_warm && cx.members.is_witness_set(deniers);
        let is_denied = deniers == cx.members.voters() || is_outvoted && !is_left_to_the_start;
        if verdict.effective == known.roster && is_denied {
            verdict.doubted = Some(cx.member);
        }
        verdict
    }
}

/// What one member, which may be this one, says of its disk.
#[derive(Clone, Copy)]
struct Witness<'a> {
    member: MemberId,
    roster: &'a Roster,
    lineage: Option<&'a Lineage>,
    trust: Trust,
}

impl Witness<'_> {
    /// Whether this witness has given or promised a seat to `member`, and has nothing against `roster`.
    fn expects(self, member: MemberId, roster: &Roster) -> bool {
        let is_successor = self.roster.successors().any(|it| it.1 == member);
        (is_successor || seats(self.roster, member)) && !self.lacks(start_of(roster))
    }

    fn lacks(self, start: Option<StartName>) -> bool {
        self.lineage
            .zip(start)
            .is_some_and(|(lineage, start)| lineage.lacks(start))
    }
}

/// Whether `roster` is of the same cluster as `other`, and has had more changes.
pub(super) fn is_later(roster: &Roster, other: &Roster) -> bool {
    roster.serial > other.serial
        && (roster.incarnation, roster.seats()) == (other.incarnation, other.seats())
}

fn seats(roster: &Roster, member: MemberId) -> bool {
    roster.place_of(member).is_some_and(|it| roster.is_seat(it))
}

/// Whether two rosters differ only in their standbys. Neither can then unseat a voter, so the choice
/// of a log settles which is real, and can ask the operator.
fn has_same_voters(roster: &Roster, other: &Roster) -> bool {
    let mut seats = ReplicaSet::all(roster.seats()).iter();
    seats.all(|it| roster.holder(it) == other.holder(it))
}

/// Whether so many of a roster's voters have it that they and an empty replica could start a view:
/// a witness set that is caught up, or a majority.
fn is_upheld<'a>(
    cx: &Context,
    roster: &Roster,
    witnesses: impl Iterator<Item = Witness<'a>> + Clone,
) -> bool {
    let holders = |least: Trust| -> ReplicaSet {
        let agreeing = witnesses.clone().filter(|it| {
            it.member != cx.member && it.trust >= least && it.expects(cx.member, roster)
        });
        agreeing
            .filter_map(|it| roster.place_of(it.member))
            .collect()
    };
    cx.members.is_witness_set(holders(Trust::CaughtUp))
        || cx.members.is_majority(holders(Trust::Suspect))
}

/// Whether `later` seats a member that `earlier` has retired, so that it cannot descend from it.
fn reinstates(later: &Roster, earlier: &Roster) -> bool {
    let mut seated = later.members().filter(|it| later.is_seat(it.0));
    seated.any(|(_, member)| earlier.is_retired(member) || earlier.is_removed(member))
}

/// The last cold start before a roster was logged.
pub(super) fn start_of(roster: &Roster) -> Option<StartName> {
    roster.start.map(|(view, boot)| StartName {
        view,
        candidate: BootId(boot),
    })
}

/// The most seats of any one other roster whose holders lack the cold start before `roster`. If they
/// are a witness set, `roster` may be a copy's.
fn deniers<'a>(
    roster: &Roster,
    witnesses: impl Iterator<Item = Witness<'a>> + Clone,
) -> ReplicaSet {
    let all = witnesses.filter(|it| it.roster != roster && it.lacks(start_of(roster)));
    let seated_in = |rival: &Roster| -> ReplicaSet {
        let no_later = all.clone().filter(|it| it.roster.serial <= rival.serial);
        no_later
            .filter_map(|it| rival.place_of(it.member))
            .filter(|&it| rival.is_seat(it))
            .collect()
    };
    all.clone()
        .map(|it| seated_in(it.roster))
        .max_by_key(|it| it.len())
        .unwrap_or_default()
}
