//! Gathers the facts from which the [`gate`] *clears* a view to serve, and exchanges them with the peers.
//! See `docs/design/start-up.md#when-a-cluster-may-serve`.
//!
//! A process *has served* once it has been caught up in a cleared view. If a witness set of a view's
//! members have served, the cluster has been running throughout, and one of them holds every acknowledged
//! entry. Any other view is a *cold start*, which only its primary can clear.
//!
//! If a store turns out to contradict the log of a running cluster, the clearance is *revoked*: every
//! process forgets that it has served, so the next view is a cold start, and halts.
//!
//! Nothing that clears a view is kept on a disk, since an old disk would bring it back. Only the halt is.

use mendlog_archive::Register;
use mendlog_base::{Hash, Head, Instant, Level, MemberId, ReplicaId, ReplicaSet, View};
use mendlog_cluster::failure_detector::is_recent;
use mendlog_replica_api::config::{COLD_START_HAND_OVER, SILENT_STORE_WAIT, START_CHECK_PATIENCE};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{
    AddressStatus, Body, Clearance, ClearanceNames, ElectionId, Verdict,
};
use mendlog_vsr::BootId;

use super::cold_start::{StartFacts, old_disks_wait, unrecorded_wait};
use super::gate::{self, Anchors, Doubt, Evidence, Machines, Origin, Ruling};
use super::revocations::Revocations;
use super::stores::{self, Answers, Awaited};
use crate::archive::Finding;
use crate::permits::Permit;
use crate::{Blocked, Event, Wait};

/// What a ruling asks of the rest of the replica.
pub(crate) enum Order {
    /// Write the start with this name to the anchors that count in this register.
    Record(u64, Register),
    /// Stop, because this incarnation has replaced the cluster.
    Exit(u64),
}

/// This process's part in clearing views.
#[derive(Default)]
pub(super) struct Start {
    election: Option<Election>,
    has_served: bool,
    revocations: Revocations,
    /// See [`Clearance::halted_at`]. The halt applies to any log that is no longer.
    halted_at: Option<u64>,
    /// What this process has found out about each store in its settings.
    findings: Vec<Finding>,
    /// The stores for which this process has revoked the clearance, until it has compared them again.
    suspects: Vec<String>,
    /// Whether the findings have changed, or a peer's account has come, since a cleared view was reviewed.
    has_news: bool,
    wait: Option<Wait>,
    peers: [Option<Peer>; ReplicaId::LIMIT as usize],
    /// What this process last told its peers, and how often that has changed.
    told: (Clearance, ClearanceNames),
    changes: u64,
    repeat_at: Instant,
}

/// The last view that this replica began to install.
struct Election {
    id: ElectionId,
    start: Head,
    voters: Vec<BootId>,
    /// Whether enough of them were seen to have their peer names. They are forgotten once their members have
    /// restarted a few times, which may happen while a start waits.
    keeps_names: bool,
    is_cleared: bool,
    /// Whether it can never serve, so that its primary must resign. A revoked view's log may have grown.
    is_over: bool,
    /// Since when this replica has been in views that are not cleared.
    since: Instant,
    /// When this replica first had the view's log and a majority, and so could compare the stores.
    formed_at: Option<Instant>,
}

/// The latest account of a peer's process.
struct Peer {
    boot: BootId,
    changes: u64,
    heard_at: Instant,
    said: Clearance,
    names: ClearanceNames,
}

/// The evidence of a replica that has no view. Each other case changes the fields that it knows.
const NO_EVIDENCE: Evidence = Evidence {
    successor: None,
    origin: Origin::NoView,
    is_contradicted: false,
    is_formed: false,
    keeps_names: false,
    has_suspect_store: false,
    has_silent_store: true,
    has_waited: false,
    has_unheard_store: true,
    expects_anchors: true,
    has_recorded_store: false,
    has_stores: true,
    anchors: Anchors::TooFew,
    machines: Machines::Others,
    is_level_5: true,
    has_level_5_move: true,
    may_lead: false,
    is_recorded: false,
};

impl Start {
    /// The state of a new process. `halted_at` is the halt that its superblock records.
    pub fn new(halted_at: Option<u64>) -> Self {
        Self {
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
        let election = self.election.as_ref();
        election.filter(|it| !it.is_cleared).map(|it| it.start)
    }

    /// The processes that voted for the latest view.
    pub fn voters(&self) -> &[BootId] {
        self.election.as_ref().map_or(&[], |it| &it.voters)
    }

    /// The halt for the superblock to record.
    pub fn halted_at(&self) -> Option<u64> {
        self.halted_at
    }

    /// Whether the latest view can never serve, so that its primary must resign.
    pub fn is_over(&self) -> bool {
        self.election.as_ref().is_some_and(|it| it.is_over)
    }

    /// What each other voter last said of its stores, if it has said anything in a cleared view.
    pub fn peers_stores(&self, cx: &Context) -> Vec<Option<&Answers>> {
        let peers = cx.peers().iter().map(|it| self.peers[it.index()].as_ref());
        peers
            .map(|it| {
                it.filter(|it| it.said.is_cleared)
                    .map(|it| &it.said.stores[..])
            })
            .collect()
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
            keeps_names: false,
            is_cleared: false,
            is_over: false,
            since,
            formed_at: None,
        });
        self.wait = None;
    }

    /// Records a peer's account. A peer that is not cleared is told at once if this replica is.
    pub fn on_clearance(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        boot: BootId,
        changes: u64,
        (mut said, names, address_status): (Clearance, ClearanceNames, AddressStatus),
    ) {
        said.election = said.election.or(address_status.hidden_election());
        let is_voter = cx.peers().contains(from);
        let cleared = self.election.as_ref().filter(|it| it.is_cleared);
        if is_voter
            && self
                .revocations
                .hear(said.revocations, names, cleared.map(|it| it.id))
        {
            self.revoke();
        }
        self.has_news = true;
        if self.told.0.is_cleared && !said.is_cleared || said.revocations < self.told.0.revocations
        {
            self.tell(cx, ReplicaSet::NONE.with(from));
        }
        let peer = &mut self.peers[from.index()];
        if is_voter && (peer.as_ref()).is_none_or(|it| it.boot != boot || it.changes <= changes) {
            *peer = Some(Peer {
                boot,
                changes,
                heard_at: cx.now,
                said,
                names,
            });
        }
    }

    /// Has the gate rule on the latest view, and acts on that. `facts` must be given while there is an
    /// [uncleared start](Self::uncleared_start).
    pub fn poll(
        &mut self,
        cx: &mut Context,
        is_caught_up: bool,
        successor: Option<u64>,
        facts: Option<StartFacts>,
        findings: impl Iterator<Item = Finding> + Clone,
    ) -> Option<Order> {
        if !findings.clone().eq(self.findings.iter().copied()) {
            self.findings = findings.collect();
            self.has_news = true;
        }
        let has_served = self.has_served || !is_caught_up;
        if facts.is_none() && successor.is_none() && !self.has_news && has_served {
            return None;
        }
        self.has_news = false;
        let order = match (self.election.take_if(|it| !it.is_over), &facts) {
            (Some(mut election), Some(facts)) => {
                let order = self.review_start(cx, &mut election, successor, facts);
                self.election = Some(election);
                order
            }
            (Some(election), None) => self.review_running(cx, election, successor),
            (None, _) => exit(gate::decide(&Evidence {
                successor,
                ..NO_EVIDENCE
            })),
        };
        self.announce(cx, is_caught_up, facts);
        order
    }

    /// Revokes the clearance of a view that is serving, if a store contradicts its log.
    fn review_running(
        &mut self,
        cx: &Context,
        election: Election,
        successor: Option<u64>,
    ) -> Option<Order> {
        self.revocations
            .set_cold_start(self.inherited_start(cx, &election));
        let contradicting = (self.findings.iter()).filter(|it| contradicts(it.verdict));
        let contradicting = Vec::from_iter(contradicting.map(|it| it.name.to_string()));
        // A replica that is cut off from the others may only be behind them.
        let cleared = self.select(cx, |it| {
            it.is_in(&election) && it.said.is_cleared && self.is_current(it)
        });
        let is_in_touch = cx.is_voter() && cx.members.is_majority(cleared.with(cx.me));
        let ruling = gate::decide(&Evidence {
            successor,
            origin: Origin::Running,
            is_contradicted: is_in_touch && !contradicting.is_empty(),
            ..NO_EVIDENCE
        });
        let id = election.id;
        self.election = Some(election);
        if ruling == Ruling::Halt {
            self.suspects = contradicting;
            self.revocations.add(id);
            self.revoke();
        }
        exit(ruling)
    }

    /// Clears a view if it can be, or else works out what it waits for.
    fn review_start(
        &mut self,
        cx: &mut Context,
        election: &mut Election,
        successor: Option<u64>,
        facts: &StartFacts,
    ) -> Option<Order> {
        self.adopt_findings(election, facts);
        let members = self.select(cx, |it| it.is_in(election) && is_recent(cx, it.heard_at));
        let of_members = members
            .iter()
            .filter_map(|it| self.peers[it.index()].as_ref());
        let of_members = of_members.map(|it| &it.said.stores[..]);
        let answers = Vec::from_iter([&facts.answers[..]].into_iter().chain(of_members));
        let register = facts.register(&answers);
        let mut silent = self.suspects(cx, facts);
        let has_suspect_store = !silent.is_empty();
        let recorded = facts.recorded.as_ref();
        silent.extend(recorded.map_or(Vec::new(), |it| {
            stores::awaited(&answers, it, &facts.anchors.lost)
        }));
        let has_unheard_store = facts.has_unheard_store(&register, &answers, &silent);

        // A minority may have been started without the archive, or may not know of a halt.
        let is_formed = recorded.is_some() && cx.members.is_majority(members.with(cx.me));
        election.formed_at = election.formed_at.or(is_formed.then_some(cx.now));
        election.keeps_names |= facts.keeps_names;
        let has_been_formed =
            |cx: &mut Context, time| election.formed_at.is_some_and(|at| cx.due(at + time));
        let is_running = self.is_running(cx, election, facts);
        let is_primary = cx.members.primary_of(election.id.view) == cx.me;
        let name = start_name(cx, election.id);
        let is_recorded = facts.anchors.recorded_start == Some(name);
        // A peer may be the first to compare a store. If the primary did not wait for its own answer, its
        // record would need the third anchor in that store's place, and that one may hang on puts.
        let awaits_own_answer = !is_recorded
            && facts.answers.iter().any(|it| it.1 == Verdict::Asking)
            && !has_been_formed(cx, SILENT_STORE_WAIT);
        let ruling = gate::decide(&Evidence {
            successor,
            origin: if is_running {
                Origin::Running
            } else {
                Origin::ColdStart
            },
            is_contradicted: !is_running && Some(election.start.blocks) <= self.halted_at,
            is_formed,
            keeps_names: election.keeps_names,
            has_suspect_store,
            has_silent_store: !silent.is_empty(),
            has_waited: has_been_formed(cx, SILENT_STORE_WAIT),
            has_unheard_store,
            expects_anchors: recorded.is_none_or(|it| !it.stores.is_empty()),
            has_recorded_store: facts.has_recorded_store(&register),
            has_stores: facts.anchors.has_stores(),
            anchors: facts.standing_of(&register),
            machines: facts.machines_of(cx, members.with(cx.me)),
            is_level_5: cx.levels.in_force() < Level::V6,
            has_level_5_move: facts.anchors.has_level_5_move(),
            may_lead: is_primary && !facts.has_other_wait && !awaits_own_answer,
            is_recorded,
        });

        // A silent store is no matter for the operator while it may yet answer, or be excused.
        let will_pass = facts.standing_of(&register) == Anchors::Majority
            && cx.levels.in_force() >= Level::V6
            && !has_been_formed(cx, SILENT_STORE_WAIT);
        let is_late = !will_pass && cx.due(election.since + START_CHECK_PATIENCE);
        let wait = match ruling {
            Ruling::Halt => {
                let finders = self.finders(cx, election, facts);
                Some(old_disks_wait(election.start, &answers, finders))
            }
            Ruling::Wait(doubt) if is_late => facts.wait(doubt, &register, &silent),
            Ruling::Record if is_late => unrecorded_wait(facts),
            _ => None,
        };
        election.is_over = is_primary
            && another_view_may_serve(ruling, facts, &answers)
            && has_been_formed(cx, COLD_START_HAND_OVER);
        self.wait = wait;
        match ruling {
            Ruling::Record => return Some(Order::Record(name, register)),
            Ruling::Serve => self.clear(cx, election, is_running),
            _ => {}
        }
        exit(ruling)
    }

    fn clear(&mut self, cx: &mut Context, election: &mut Election, is_running: bool) {
        election.is_cleared = true;
        self.halted_at = None;
        self.suspects.clear();
        if is_running {
            self.revocations
                .set_cold_start(self.inherited_start(cx, election));
        } else {
            self.revocations.set_cold_start(Some(election.id));
            cx.event(Event::ColdStartCleared(election.start.position));
        }
        self.has_news = true;
    }

    /// The stores that have ended the last clearance. Only the replica that revoked it may have them.
    fn suspects(&self, cx: &Context, facts: &StartFacts) -> Vec<Awaited> {
        let finders = self.peers.iter().flatten().filter(|it| {
            !it.said.is_cleared && it.said.revocations > 0 && is_recent(cx, it.heard_at)
        });
        let names = finders.flat_map(|it| &it.said.owed).chain(&self.suspects);
        let awaited = |name: &String| Awaited {
            name: name.clone(),
            verdict: Some(Verdict::Asking),
        };
        (names
            .filter(|it| !facts.anchors.lost.contains(it))
            .map(awaited))
        .collect()
    }

    /// The cold start from which a cleared view descends. Its primary has the last word.
    fn inherited_start(&self, cx: &Context, election: &Election) -> Option<ElectionId> {
        let primary = cx.members.primary_of(election.id.view);
        let is_cleared =
            |it: &&Peer| self.is_current(it) && it.is_in(election) && it.said.is_cleared;
        let has_voted = |it: &&Peer| self.is_current(it) && election.voters.contains(&it.boot);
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
        if let Some(election) = self.election.as_mut().filter(|it| it.is_cleared) {
            election.is_cleared = false;
            election.is_over = true;
        }
    }

    /// Tells the peers of any change, and repeats it while the view is not cleared.
    fn announce(&mut self, cx: &mut Context, is_caught_up: bool, facts: Option<StartFacts>) {
        let is_cleared = self.is_cleared();
        self.has_served |= is_cleared && is_caught_up;
        let is_member = is_cleared || facts.as_ref().is_some_and(|it| it.extends_own_log);
        let election = self.election.as_ref().filter(|_| is_member);
        let finding = |it: &Finding| (it.name.to_string(), it.verdict);
        let account = Clearance {
            election: election.map(|it| it.id),
            is_cleared,
            has_served: self.has_served,
            revocations: self.revocations.count(),
            halted_at: self.halted_at,
            stores: match is_cleared {
                true => self.findings.iter().map(finding).collect(),
                false => facts.map(|it| it.answers).unwrap_or_default(),
            },
            owed: self.suspects.clone(),
            ..Clearance::default()
        };
        let told = (account, self.revocations.names());
        if told != self.told {
            self.told = told;
            self.changes += 1;
        } else if self.uncleared_start().is_none() || !cx.due(self.repeat_at) {
            return;
        }
        self.repeat_at = cx.now + cx.tuning.gossip_period();
        self.tell(cx, cx.audience());
    }

    /// Tells a candidate that this process has served, ahead of its vote. A candidate that has just
    /// restarted would otherwise never learn that, if this process ended before the view began.
    pub fn on_vote(&self, cx: &mut Context, candidate: ReplicaSet) {
        if self.told.0.has_served {
            self.tell(cx, candidate);
        }
    }

    fn tell(&self, cx: &mut Context, to: ReplicaSet) {
        let (mut account, names) = self.told.clone();
        // A primary of the release of level 5 would count this replica as one that has not moved.
        let must_hide = !account.is_cleared && cx.levels.in_force() < Level::V6;
        let address_status = AddressStatus::hiding(account.election.take_if(|_| must_hide));
        let changes = self.changes;
        let account = Box::new((account, names, address_status));
        cx.broadcast(to, Body::NamedClearance { changes, account });
    }

    /// Whether the view belongs to a cluster that is already running: a peer says that the view is
    /// cleared, or a witness set of its voters and members have served.
    fn is_running(&self, cx: &Context, election: &Election, facts: &StartFacts) -> bool {
        let takes_part = |peer: &Peer| peer.is_in(election) || election.voters.contains(&peer.boot);
        let others = self.select(cx, |it| {
            self.is_current(it) && it.said.has_served && takes_part(it)
        });
        let counts =
            self.has_served && (facts.extends_own_log || election.voters.contains(&cx.boot));
        let served = if counts { others.with(cx.me) } else { others };
        let mut peers = self.peers.iter().flatten();
        cx.members.is_witness_set(served)
            || peers.any(|it| self.is_current(it) && it.is_in(election) && it.said.is_cleared)
    }

    /// Whether a peer knows of the same revocations as this process.
    fn is_current(&self, peer: &Peer) -> bool {
        peer.said.revocations == self.revocations.count()
    }

    /// The peers whose latest accounts pass `test`.
    fn select(&self, cx: &Context, test: impl Fn(&Peer) -> bool) -> ReplicaSet {
        let passes = |peer: &ReplicaId| self.peers[peer.index()].as_ref().is_some_and(&test);
        cx.peers().iter().filter(passes).collect()
    }

    /// The members whose own stores contradict the view's log.
    fn finders(&self, cx: &Context, election: &Election, facts: &StartFacts) -> Vec<MemberId> {
        let has_found = |answers: &Answers| answers.iter().any(|it| contradicts(it.1));
        let mut places = self.select(cx, |it| it.is_in(election) && has_found(&it.said.stores));
        if has_found(&facts.answers) {
            places.insert(cx.me);
        }
        places
            .iter()
            .filter_map(|it| cx.roster.holder(it))
            .collect()
    }

    /// Takes up the contradictions that any member of the view has found.
    fn adopt_findings(&mut self, election: &Election, facts: &StartFacts) {
        if facts.answers.iter().any(|it| contradicts(it.1)) {
            self.halted_at = self.halted_at.max(Some(election.start.blocks));
        }
        let compared = (facts.answers.iter()).filter(|it| it.1.id().is_some() || contradicts(it.1));
        self.suspects
            .retain(|name| compared.clone().all(|it| it.0 != *name));
        for peer in self.peers.iter().flatten().filter(|it| it.is_in(election)) {
            self.halted_at = self.halted_at.max(peer.said.halted_at);
        }
    }
}

impl Peer {
    /// Whether the peer has said that it is in this view.
    fn is_in(&self, election: &Election) -> bool {
        self.said.election == Some(election.id)
    }
}

/// Whether a view change might end a wait. `answers` has each member's answers about the stores.
fn another_view_may_serve(ruling: Ruling, facts: &StartFacts, answers: &[&Answers]) -> bool {
    match ruling {
        // Only the primary writes to the anchors, and a peer may reach more of them.
        Ruling::Wait(Doubt::Silence | Doubt::Unanchored) => {
            (answers.iter()).any(|it| stores::reaches_more(it, &facts.answers))
        }
        // Only voters' names count, since only their logs were weighed.
        Ruling::Wait(Doubt::Renamed) => facts.others_keep_names,
        _ => false,
    }
}

fn contradicts(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Contradicts(_))
}

fn exit(ruling: Ruling) -> Option<Order> {
    match ruling {
        Ruling::Exit(successor) => Some(Order::Exit(successor)),
        _ => None,
    }
}

/// The random number that names this process's cold start of a view in the anchors.
fn start_name(cx: &Context, election: ElectionId) -> u64 {
    let parts = [cx.boot.0, election.view.0, election.voters];
    Hash::of(parts.map(u64::to_le_bytes).as_flattened()).short()
}
