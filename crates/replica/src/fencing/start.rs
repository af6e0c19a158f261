//! Decides whether a view is *cleared* to serve. See `docs/design/cold-start.md`.
//!
//! A process *has served* once it has been caught up in a cleared view. A view is cleared if:
//!
//! - a witness set of its voters or members have served. The cluster has then been running
//!   throughout, and one of them holds every acknowledged entry. This is the test by which a view
//!   change tells a cold start (rule 3), except that catching up in a waiting cluster does not count;
//! - or else, at a cold start, its primary finds that every store has answered or been waived, and
//!   that none has contradicted the log. Those that are not waived must also know a
//!   majority by their present addresses, so that no other machines can stand for the same members.
//!
//! A store that is not [checked](super::checked), such as one that was waived or added later, is compared
//! while the cluster runs. If it turns out to contradict the log, the clearance is *revoked*:
//! every process forgets that it has served, so the next view is a cold start.
//!
//! Nothing that clears a view is kept on a disk, since an old disk would bring it back. Only the halt
//! after a contradiction is.

use mendlog_archive::BucketId;
use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};
use mendlog_ledger::StoreName;
use mendlog_vsr::BootId;

use super::checked::CheckedStores;
use super::revocations::Revocations;
use super::start_waits::{move_wait, old_disks_wait, store_wait};
use super::stores::{self, Awaited, Recorded};
use crate::archive::{CheckedStore, Finding, NewStores, Unsettled};
use crate::cluster::failure_detector::is_recent;
use crate::cluster::gossip::Peers;
use crate::config::START_CHECK_PATIENCE;
use crate::context::Context;
use crate::message::{Body, Clearance, ClearanceNames, ElectionId, Verdict, Whereabouts};
use crate::permits::Permit;
use crate::{Blocked, Decision, Event, Wait, WaitKind};

/// What the rest of the replica knows that bears on a view that is not cleared.
pub(crate) struct StartFacts {
    /// Whether a hash has shown that the view's log extends this replica's committed log.
    pub is_anchored: bool,
    /// Each store in this replica's settings, with its answer about the view's log.
    pub answers: Vec<(String, Verdict)>,
    /// What the view's log records of the stores, once it has been applied.
    pub recorded: Option<Recorded>,
    /// Whether this replica is moving, or a store says that another machine stands for its member.
    pub unsettled: Option<Unsettled>,
    /// Where it runs, and where its stores say that the voters live.
    pub whereabouts: Whereabouts,
    /// Whether anything but the stores keeps a cold start from serving.
    pub has_other_wait: bool,
}

/// This process's part in clearing views.
#[derive(Default)]
pub(super) struct Start {
    /// Whether the replicas have addresses to record in the stores.
    has_addresses: bool,
    election: Option<Election>,
    has_served: bool,
    revocations: Revocations,
    /// See [`Clearance::halted_at`]. The halt applies to any log that is no longer.
    halted_at: Option<u64>,
    /// The stores that the operator has waived for this cold start.
    waived: Vec<String>,
    checked: CheckedStores,
    /// The stores for which this process has revoked the clearance, until it has compared them again.
    suspects: Vec<String>,
    /// Whether a peer's account has come since the checked stores were last taken from them.
    has_new_accounts: bool,
    /// The peers that can decode [`Body::NamedClearance`].
    upgraded: ReplicaSet,
    awaited: Vec<Awaited>,
    new_stores: NewStores,
    wait: Option<Wait>,
    peers: [Option<Peer>; ReplicaId::LIMIT as usize],
    /// What this process last told its peers, and how often that has changed.
    told: Clearance,
    told_names: ClearanceNames,
    told_whereabouts: Whereabouts,
    changes: u64,
    repeat_at: Instant,
}

/// The last view that this replica began to install.
struct Election {
    id: ElectionId,
    start: Head,
    voters: Vec<BootId>,
    is_cleared: bool,
    /// Whether it was cleared and no longer is. Its log may have grown, so only a new view can serve.
    is_revoked: bool,
    /// Since when this replica has been in views that are not cleared.
    since: Instant,
}

/// The latest account of a peer's process.
struct Peer {
    boot: BootId,
    changes: u64,
    heard_at: Instant,
    said: Clearance,
    names: ClearanceNames,
    whereabouts: Whereabouts,
}

impl Start {
    /// The state of a new process. `halted_at` is the halt that its superblock records.
    pub fn new(halted_at: Option<u64>, has_addresses: bool) -> Self {
        Self {
            has_addresses,
            halted_at,
            ..Self::default()
        }
    }

    /// Whether this replica's latest view is cleared to serve.
    pub fn is_cleared(&self) -> bool {
        self.election.as_ref().is_some_and(|it| it.is_cleared)
    }

    /// Whether this process has ever been caught up in a cleared view.
    pub fn has_served(&self) -> bool {
        self.has_served
    }

    /// Like [`Self::is_cleared`], with the reason.
    pub fn clearance(&self) -> Permit {
        if self.is_cleared() {
            return Ok(());
        }
        Err(self
            .wait
            .clone()
            .map_or(Blocked::Starting, Blocked::Waiting))
    }

    /// The log that the latest view started from, unless that view is cleared.
    pub fn uncleared_start(&self) -> Option<Head> {
        self.election
            .as_ref()
            .filter(|it| !it.is_cleared)
            .map(|it| it.start)
    }

    /// The halt for the superblock to record.
    pub fn halted_at(&self) -> Option<u64> {
        self.halted_at
    }

    /// The stores that have been checked since the last cold start.
    pub fn checked(&self) -> &[CheckedStore] {
        self.checked.all()
    }

    /// Notes whether a peer runs this release.
    pub fn set_upgraded(&mut self, peer: ReplicaId, is_upgraded: bool) {
        self.upgraded = if is_upgraded {
            self.upgraded.with(peer)
        } else {
            self.upgraded.without(peer)
        };
    }

    /// The stores that the operator has waived for this cold start.
    pub fn waived(&self) -> &[String] {
        &self.waived
    }

    /// The stores that have agreed with the log for another member of a view that is not cleared.
    pub fn agreed_elsewhere(&self) -> Vec<BucketId> {
        let Some(election) = self.election.as_ref().filter(|it| !it.is_cleared) else {
            return Vec::new();
        };
        let members = self.peers.iter().flatten().filter(|it| it.is_in(election));
        let answers = members.flat_map(|it| &it.said.stores);
        let agreed = answers.filter(|it| matches!(it.1, Verdict::Agrees(_)));
        agreed.filter_map(|it| it.1.id()).collect()
    }

    /// Whether a witness set of the peers, in a view that is not cleared, are at their latest homes.
    pub fn are_peers_at_home(&self, cx: &Context) -> bool {
        let Some(election) = self.election.as_ref().filter(|it| !it.is_cleared) else {
            return false;
        };
        cx.members.is_witness_set(self.select(cx, |it| {
            it.is_in(election)
                && stores::is_at_home(&it.said.stores, &self.waived)
                && self
                    .displacing(election, &it.whereabouts, &self.told_whereabouts)
                    .is_none()
        }))
    }

    /// A store in which a peer has found that another machine stands for this member.
    pub fn displaced_by(&self) -> Option<StoreName> {
        self.displacing(
            self.election.as_ref()?,
            &self.told_whereabouts,
            &self.told_whereabouts,
        )
    }

    /// A store that shows another machine in the place of `whose`, to a peer in the view or in this
    /// replica's `own` reading. That replica may not reach the store itself.
    fn displacing(
        &self,
        election: &Election,
        whose: &Whereabouts,
        own: &Whereabouts,
    ) -> Option<StoreName> {
        let peers = self.peers.iter().flatten().filter(|it| it.is_in(election));
        stores::displacing(whose, peers.map(|it| &it.whereabouts).chain([own])).map(StoreName::of)
    }

    /// What this cold start does about stores that are empty.
    pub fn new_stores(&self) -> NewStores {
        self.new_stores
    }

    /// Whether the latest view has lost its clearance, so that its primary must resign.
    pub fn is_revoked(&self) -> bool {
        self.election.as_ref().is_some_and(|it| it.is_revoked)
    }

    /// Takes this process's findings about its stores. In a cleared view, a contradiction from an
    /// unchecked store revokes the clearance.
    pub fn review_stores(
        &mut self,
        cx: &Context,
        peers: &Peers,
        findings: impl Iterator<Item = Finding> + Clone,
    ) {
        self.checked.observe(findings);
        let Some(election) = self.election.as_ref().filter(|it| it.is_cleared) else {
            return;
        };
        let has_news = std::mem::take(&mut self.has_new_accounts) || self.checked.has_changed;
        if !has_news && self.checked.unchecked().next().is_none() {
            return;
        }
        let cleared = self.select(cx, |it| {
            it.is_in(election)
                && it.said.is_cleared
                && it.said.revocations == self.revocations.count()
        });
        self.revocations
            .set_cold_start(self.inherited_start(cx, election));
        self.checked.add_own();
        for from in cleared.iter() {
            let gossip = peers.gossip(cx).filter(|it| it.0 == from);
            let buckets = gossip.flat_map(|it| it.1.archive.buckets).flatten();
            if let Some(peer) = &self.peers[from.index()] {
                self.checked
                    .adopt(&peer.said, |id| buckets.clone().any(|it| it.id == id));
            }
        }
        // A process that has just started may not have heard yet that the store is checked.
        if cx.is_voter() && cx.members.is_majority(cleared.with(cx.me)) {
            self.suspects = self
                .checked
                .contradicting()
                .map(|it| it.to_string())
                .collect();
            if !self.suspects.is_empty() {
                self.revocations.add(election.id);
                self.revoke();
            }
        }
    }

    /// The cold start from which a cleared view descends. Its primary has the last word, and names the
    /// view itself if only the previous release has served.
    fn inherited_start(&self, cx: &Context, election: &Election) -> Option<ElectionId> {
        let primary = cx.members.primary_of(election.id.view);
        let is_current = |it: &&Peer| it.said.revocations == self.revocations.count();
        let is_cleared = |it: &&Peer| is_current(it) && it.is_in(election) && it.said.is_cleared;
        let has_voted = |it: &&Peer| is_current(it) && election.voters.contains(&it.boot);
        let name = |it: &Peer| it.names.cold_start;
        let peers = self.peers.iter().flatten();
        (self.peers[primary.index()]
            .iter()
            .filter(is_cleared)
            .find_map(name))
        .or(self.revocations.names().cold_start)
        .or(peers
            .filter(|it| is_cleared(it) || has_voted(it))
            .find_map(name))
        .or((primary == cx.me).then_some(election.id))
    }

    fn revoke(&mut self) {
        self.has_served = false;
        self.checked.forget(|_| true);
        if let Some(election) = self.election.as_mut().filter(|it| it.is_cleared) {
            election.is_cleared = false;
            election.is_revoked = true;
        }
    }

    /// Whether the peers may have to be told something in a cleared view.
    pub fn has_news(&self, cx: &Context) -> bool {
        !self.told.has_served
            || self.told.revocations != self.revocations.count()
            || self.told_names != self.revocations.names()
            || self.checked.has_changed
            || !self.told.owed.is_empty() && cx.now >= self.repeat_at
    }

    /// Records that this replica has begun to install a view.
    pub fn on_view(&mut self, cx: &Context, view: View, start: Head, voters: Vec<BootId>) {
        let id = ElectionId {
            view,
            voters: voters.iter().fold(0, |all, boot| all ^ boot.0),
        };
        let last = self.election.as_ref();
        if last.is_some_and(|it| it.id == id) {
            return;
        }
        let since = last
            .filter(|it| !it.is_cleared)
            .map_or(cx.now, |it| it.since);
        self.election = Some(Election {
            id,
            start,
            voters,
            is_cleared: false,
            is_revoked: false,
            since,
        });
        self.wait = None;
    }

    /// Records a peer's account. A peer that is not cleared is told at once if this replica is. So is
    /// one that has an unchecked store, if this replica has none.
    pub fn on_clearance(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        boot: BootId,
        changes: u64,
        (said, names, whereabouts): (Clearance, ClearanceNames, Whereabouts),
    ) {
        let is_voter = cx.peers().contains(from);
        let view = self
            .election
            .as_ref()
            .filter(|it| it.is_cleared)
            .map(|it| it.id);
        if is_voter && self.revocations.hear(said.revocations, names, view) {
            self.revoke();
        }
        self.has_new_accounts = true;
        let knows_less = !said.is_cleared || !said.owed.is_empty() && self.told.owed.is_empty();
        if self.told.is_cleared && knows_less || said.revocations < self.told.revocations {
            self.tell(cx, ReplicaSet::NONE.with(from));
        }
        let peer = &mut self.peers[from.index()];
        if is_voter
            && peer
                .as_ref()
                .is_none_or(|it| it.boot != boot || it.changes <= changes)
        {
            *peer = Some(Peer {
                boot,
                changes,
                heard_at: cx.now,
                said,
                names,
                whereabouts,
            });
        }
    }

    /// Takes the operator's decision. Returns false if this replica is not waiting for it.
    pub fn end_wait(&mut self, decision: &Decision) -> bool {
        if self.uncleared_start().is_none() {
            return false;
        }
        let Decision { kind, subject } = decision;
        if *kind == WaitKind::Store && self.awaited.iter().any(|it| it.name == *subject) {
            self.waived.push(subject.clone());
            return true;
        }
        false
    }

    /// Clears the view if it can be, or else works out what it waits for.
    pub fn review(&mut self, cx: &mut Context, facts: &StartFacts) {
        let Some(mut election) = self.election.take_if(|it| !it.is_revoked) else {
            return;
        };
        self.wait = None;
        self.adopt_findings(&election, facts);
        if self.is_running(cx, &election, facts) {
            election.is_cleared = true;
            // A view that was elected and cleared without this process may have been a cold start.
            let cleared = self.select(cx, |it| it.is_in(&election) && it.said.is_cleared);
            let has_missed = !election.voters.contains(&cx.boot) && !cleared.is_empty();
            self.checked
                .forget(|name| has_missed || self.waived.iter().any(|it| it == name));
        } else if self.review_cold_start(cx, &election, facts) {
            election.is_cleared = true;
            self.checked.forget(|_| true);
            self.revocations.set_cold_start(Some(election.id));
            cx.event(Event::ColdStartCleared(election.start.position));
        }
        if election.is_cleared {
            self.halted_at = None;
            self.awaited.clear();
            self.new_stores = NewStores::Ignored;
            self.waived.clear();
            self.suspects.clear();
        }
        self.election = Some(election);
    }

    /// Tells the peers of any change, and repeats it while the view is not cleared or a store is
    /// unchecked. `facts` are needed only in the first case.
    pub fn announce(&mut self, cx: &mut Context, is_caught_up: bool, facts: Option<StartFacts>) {
        let is_cleared = self.is_cleared();
        self.has_served |= is_cleared && is_caught_up;
        let facts = facts.filter(|_| !is_cleared);
        let whereabouts = facts
            .as_ref()
            .map(|it| it.whereabouts.clone())
            .unwrap_or_default();
        let is_member = is_cleared
            || facts
                .as_ref()
                .is_some_and(|it| it.is_anchored && it.unsettled.is_none());
        let election = self.election.as_ref().filter(|_| is_member);
        self.checked.has_changed = false;
        let (stores, owed) = match is_cleared {
            true => (
                self.checked.account(),
                self.checked.unchecked().map(|it| it.to_string()).collect(),
            ),
            false => (
                facts.map(|it| it.answers).unwrap_or_default(),
                self.suspects.clone(),
            ),
        };
        let is_repeated = self.uncleared_start().is_some() || !owed.is_empty();
        let account = Clearance {
            election: election.map(|it| it.id),
            is_cleared,
            has_served: self.has_served,
            revocations: self.revocations.count(),
            halted_at: self.halted_at,
            are_disks_accepted: false,
            stores,
            waived: self.waived.clone(),
            owed,
        };
        if account != self.told
            || self.revocations.names() != self.told_names
            || whereabouts != self.told_whereabouts
        {
            self.told_whereabouts = whereabouts;
            self.told_names = self.revocations.names();
            self.told = account;
            self.changes += 1;
        } else if !is_repeated || !cx.due(self.repeat_at) {
            return;
        }
        self.repeat_at = cx.now + cx.tuning.gossip_period();
        self.tell(cx, cx.audience());
    }

    /// Tells a candidate that this process has served, ahead of its vote. A candidate that has just
    /// restarted would otherwise never learn that, if this process ended before the view began.
    pub fn on_vote(&self, cx: &mut Context, candidate: ReplicaSet) {
        if self.told.has_served {
            self.tell(cx, candidate);
        }
    }

    /// Sends the latest account, to each replica in a form that it can decode.
    fn tell(&self, cx: &mut Context, to: ReplicaSet) {
        let changes = self.changes;
        let not_upgraded = to.minus(self.upgraded);
        let mut account = Box::new(self.told.clone());
        for answer in &mut account.stores {
            answer.1 = answer.1.in_wire_12();
        }
        cx.broadcast(not_upgraded, Body::Clearance { changes, account });
        let account = Box::new((
            self.told.clone(),
            self.told_names,
            self.told_whereabouts.clone(),
        ));
        cx.broadcast(
            to.minus(not_upgraded),
            Body::NamedClearance { changes, account },
        );
    }

    fn is_halted(&self, start: Head) -> bool {
        self.halted_at.is_some_and(|at| start.blocks <= at)
    }

    /// Whether the view belongs to a cluster that is already running: a peer says that the view is
    /// cleared, or a witness set of its voters and members have served.
    fn is_running(&self, cx: &Context, election: &Election, facts: &StartFacts) -> bool {
        let peers = self.peers.iter().flatten();
        let mut peers = peers.filter(|it| it.said.revocations == self.revocations.count());
        let takes_part = |peer: &Peer| peer.is_in(election) || election.voters.contains(&peer.boot);
        let others = self.select(cx, |it| {
            it.said.revocations == self.revocations.count() && it.said.has_served && takes_part(it)
        });
        let counts = self.has_served && (facts.is_anchored || election.voters.contains(&cx.boot));
        let served = if counts { others.with(cx.me) } else { others };
        cx.members.is_witness_set(served)
            || peers.any(|it| it.is_in(election) && it.said.is_cleared)
    }

    /// The peers whose latest accounts pass `test`.
    fn select(&self, cx: &Context, test: impl Fn(&Peer) -> bool) -> ReplicaSet {
        let passes = |peer: &ReplicaId| self.peers[peer.index()].as_ref().is_some_and(&test);
        cx.peers().iter().filter(passes).collect()
    }

    /// Works out what a cold start waits for. Returns whether this replica may clear it.
    fn review_cold_start(
        &mut self,
        cx: &mut Context,
        election: &Election,
        facts: &StartFacts,
    ) -> bool {
        let start = election.start;
        let peers = self.peers.iter().flatten();
        let stands = |whose: &Whereabouts| {
            self.displacing(election, whose, &facts.whereabouts)
                .is_none()
        };
        let displaced = self.select(cx, |it| !stands(&it.whereabouts));
        let is_settled = facts.unsettled.is_none() && stands(&facts.whereabouts);
        let is_member = |it: &Peer| it.is_in(election) && is_recent(cx, it.heard_at);
        let members = peers.filter(|it| is_member(it));
        let own = [&facts.answers[..]];
        let answers: Vec<_> = own
            .into_iter()
            .chain(members.map(|it| &it.said.stores[..]))
            .collect();
        // A minority may have been started without the archive, or may not know of a halt.
        let me = is_settled.then_some(cx.me);
        let has_majority = cx.members.is_majority(
            self.select(cx, is_member)
                .minus(displaced)
                .iter()
                .chain(me)
                .collect(),
        );
        let unknown = Recorded {
            stores: Vec::new(),
            is_complete: false,
        };
        let recorded = facts.recorded.as_ref().unwrap_or(&unknown);
        self.awaited = stores::awaited(&answers, recorded, &self.waived);
        // Only the replica that revoked the last clearance may have the store that contradicted it.
        let finders = self.peers.iter().flatten().filter(|it| {
            !it.said.is_cleared && it.said.revocations > 0 && is_recent(cx, it.heard_at)
        });
        let suspects = finders.flat_map(|it| &it.said.owed).chain(&self.suspects);
        for name in suspects.filter(|it| !self.waived.contains(it)) {
            self.awaited.push(Awaited {
                name: name.clone(),
                verdict: Some(Verdict::Asking),
            });
        }
        if self.has_addresses && has_majority && self.awaited.is_empty() {
            let is_located =
                |it: &[(String, Verdict)]| stores::unaware(it, &answers, &self.waived).is_none();
            let mut located = self
                .select(cx, |it| is_member(it) && is_located(&it.said.stores))
                .minus(displaced);
            if me.is_some() && is_located(&facts.answers) {
                located.insert(cx.me);
            }
            if !cx.members.is_majority(located) {
                let unaware = answers
                    .iter()
                    .find_map(|it| stores::unaware(it, &answers, &self.waived));
                self.awaited.extend(unaware);
            }
        }
        self.new_stores = self.judge_new_stores(cx, facts, has_majority && !self.is_halted(start));
        if self.new_stores != NewStores::Ignored {
            self.awaited
                .splice(..0, stores::unclaimed(&answers, &self.waived));
        }

        if self.is_halted(start) {
            self.wait = Some(old_disks_wait(
                start,
                &answers,
                self.finders(cx, election, facts),
            ));
            return false;
        }
        if let Some(Unsettled::Unconfirmed(store)) = facts.unsettled {
            self.wait = Some(move_wait(store));
            return false;
        }
        if let Some(store) = self.awaited.first() {
            let is_late = cx.due(election.since + START_CHECK_PATIENCE);
            self.wait = (is_late && facts.recorded.is_some() && (has_majority || me.is_some()))
                .then(|| store_wait(store));
            return false;
        }
        if facts.has_other_wait || facts.recorded.is_none() || !has_majority {
            return false;
        }
        cx.members.primary_of(election.id.view) == cx.me
    }

    /// Makes a plan's cluster claim its homes before it serves, even if all its stores are new. An identity
    /// is written only when it settles no other doubt, since the store may be a bare mount point.
    fn judge_new_stores(&self, cx: &Context, facts: &StartFacts, could_serve: bool) -> NewStores {
        let follows_plan = cx.founding.is_some_and(|it| it.incarnation != 0);
        let records_none = facts
            .recorded
            .as_ref()
            .is_some_and(|it| it.is_complete && it.stores.is_empty());
        if !(self.has_addresses && follows_plan && records_none) {
            return NewStores::Ignored;
        }
        let awaits_only_claims = self
            .awaited
            .iter()
            .all(|it| it.verdict == Some(Verdict::Unrecorded));
        match could_serve && awaits_only_claims {
            true => NewStores::Writable,
            false => NewStores::Needed,
        }
    }

    /// The members whose own stores contradict the view's log.
    fn finders(&self, cx: &Context, election: &Election, facts: &StartFacts) -> Vec<ReplicaId> {
        let has_found = |answers: &[(String, Verdict)]| {
            answers
                .iter()
                .any(|it| matches!(it.1, Verdict::Contradicts(_)))
        };
        let peers = self.select(cx, |it| it.is_in(election) && has_found(&it.said.stores));
        let places: ReplicaSet = peers
            .iter()
            .chain(has_found(&facts.answers).then_some(cx.me))
            .collect();
        places
            .iter()
            .filter_map(|it| cx.roster.holder(it))
            .collect()
    }

    /// Takes up the contradictions that any replica has found, and the decisions that the operator
    /// has given to other members of the view.
    fn adopt_findings(&mut self, election: &Election, facts: &StartFacts) {
        let contradicts = |answer: &(String, Verdict)| matches!(answer.1, Verdict::Contradicts(_));
        if facts.answers.iter().any(contradicts) {
            self.halted_at = self.halted_at.max(Some(election.start.blocks));
        }
        let is_compared = |it: &(String, Verdict)| it.1.id().is_some() || contradicts(it);
        self.suspects.retain(|name| {
            !facts
                .answers
                .iter()
                .any(|it| it.0 == *name && is_compared(it))
        });
        for peer in self.peers.iter().flatten().filter(|it| it.is_in(election)) {
            self.halted_at = self.halted_at.max(peer.said.halted_at);
            self.waived.extend(peer.said.waived.iter().cloned());
        }
        self.waived.sort();
        self.waived.dedup();
    }
}

impl Peer {
    /// Whether the peer has said that it is in this view.
    fn is_in(&self, election: &Election) -> bool {
        self.said.election == Some(election.id)
    }
}
