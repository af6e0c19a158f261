//! Keeps each member to one machine, so that a copy of its files never counts. See
//! `docs/design/start-up.md#machines`.
//!
//! Each process tells its contacts its machine ID, and the primary logs the ID of each member that
//! has none. The resulting table is [`Context::machines`]. An entry never changes, so a replica may
//! take entries from its superblock, its applied log or a peer, in any order.
//!
//! A member with no state directory has no ID, so the anchors record its addresses instead. A cluster
//! with neither state directories nor an archive sends no message about machines.

use std::collections::BTreeMap;

use mendlog_base::{
    Instant, Level, MachineId, Machines, MemberId, MemberSet, ReplicaId, ReplicaSet, Roster,
};
use mendlog_cluster::failure_detector::is_recent;
use mendlog_ledger::Control;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, MachineClaim};
use mendlog_state::StateMachine;
use mendlog_vsr::BootId;

use crate::archive::Hosts;
use crate::{ArchiveConfig, Event, Founding, Message, StopReason};

/// How many processes are remembered for each member. A copy's messages, or late ones from before a
/// restart, must not make this replica forget the real process.
const PROCESSES: usize = 4;

/// What the other processes have said about machines.
#[derive(Default)]
pub(crate) struct MachineClaims {
    /// Each member's processes, the most recently heard first.
    heard: BTreeMap<MemberId, Vec<Process>>,
    /// The table in the applied log, when it was last merged.
    logged: Option<Machines>,
    /// The founding in which this machine last served, if that was under another peer name.
    renamed_since: Option<Founding>,
    /// See [`Machine::sealed`](crate::Machine::sealed).
    sealed: Option<Founding>,
    /// Whether a plan has left the disk bound to no machine, although it must be before any runs on it.
    is_unbound: bool,
    /// See [`MachineClaim::addresses`].
    addresses: u64,
    has_archive: bool,
    told: Option<(BootId, Option<Founding>, MachineClaim)>,
    tell_at: Instant,
}

#[derive(Clone, Copy)]
struct Process {
    boot: BootId,
    founding: Option<Founding>,
    claim: MachineClaim,
    heard_at: Instant,
}

/// How the table judges the process that sent a message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sender {
    /// It runs on its member's machine.
    Listed,
    /// The table does not apply to it, because none is in force or it is of another founding.
    Unbound,
    /// The table is in force, and lacks its member.
    Unlisted,
    /// It runs on another machine than its member's, or has yet to say where it runs.
    Refused,
}

/// Whether only the members that a table lists may count. A smaller table comes from a plan that has
/// bound one directory to its machine, and says nothing of the others.
fn is_in_force(cx: &Context, table: &Machines) -> bool {
    table.len() >= cx.quorums.majority()
}

/// Why a table rules out this process, if it does.
fn objection(cx: &Context, table: &Machines) -> Option<StopReason> {
    let member = cx.member;
    match (table.get(member), cx.machine) {
        (Some(listed), Some(own)) if listed != own => Some(StopReason::OtherMachine {
            member,
            listed,
            own,
        }),
        (listed, None) if listed.is_some() || is_in_force(cx, table) => Some(StopReason::NoMachine),
        _ => None,
    }
}

impl MachineClaims {
    /// See [`Machine::renamed_since`](crate::Machine::renamed_since).
    pub fn new(
        renamed_since: Option<Founding>,
        sealed: Option<Founding>,
        archive: &ArchiveConfig,
    ) -> Self {
        let addresses = archive.addresses.as_ref();
        Self {
            renamed_since,
            sealed,
            addresses: addresses.map_or(0, |it| it.digest().short()),
            has_archive: !archive.buckets.is_empty(),
            ..Self::default()
        }
    }

    /// Takes note of the table that the superblock has for this incarnation, if it has one.
    pub fn with_stored(mut self, table: Option<&Machines>) -> Self {
        self.is_unbound = table.is_some_and(Machines::is_empty);
        self
    }

    /// The table for the superblock. Until there is one, a member that serves binds its own disk, in the
    /// write that first needs level 6. So no copy that is made after a raise or a founding is unbound.
    pub fn to_store(cx: &Context, has_served: bool) -> Option<Machines> {
        let mut table = cx.machines;
        if table.is_empty() && has_served && cx.levels.recorded().required >= Level::V6 {
            table.extend(cx.machine.map(|id| (cx.member, id)));
        }
        (!table.is_empty()).then_some(table)
    }

    /// Keeps a process's claim, learns from its table, and answers it if it is new.
    pub fn on_claim(
        &mut self,
        cx: &mut Context,
        from: MemberId,
        message: &Message,
        claim: MachineClaim,
    ) {
        if from.0 >= Roster::MEMBER_LIMIT || from == cx.member {
            return;
        }
        let process = Process {
            boot: message.boot,
            founding: message.founding,
            claim,
            heard_at: cx.now,
        };
        let processes = self.heard.entry(from).or_default();
        let earlier = processes.iter().position(|it| it.boot == process.boot);
        let earlier = earlier.map(|it| processes.remove(it));
        processes.insert(0, process);
        processes.truncate(PROCESSES);

        let is_ours = cx.founding.is_some() && message.founding == cx.founding;
        if is_ours && Self::is_same_cluster(cx, from, &claim) {
            let (roster, entries) = (cx.roster, claim.machines.iter());
            cx.machines
                .extend(entries.filter(|it| !roster.is_removed(it.0)));
        }
        if earlier.is_none_or(|it| it.founding != message.founding) {
            let listed = cx.machines.get(from);
            if let Some(listed) = listed.filter(|&it| is_ours && claim.id != Some(it)) {
                cx.event(Event::OtherMachine {
                    member: from,
                    listed,
                });
            }
            self.tell(cx, from);
        }
    }

    /// Whether a claim's table is this cluster's. Any other cluster of this founding
    /// was copied before it had a table, and so does not list this machine.
    fn is_same_cluster(cx: &Context, from: MemberId, claim: &MachineClaim) -> bool {
        let table = &claim.machines;
        let lists = |member, id: Option<MachineId>| id.is_some() && table.get(member) == id;
        table.incarnation() == cx.machines.incarnation()
            && is_in_force(cx, table)
            && lists(cx.member, cx.machine)
            && lists(from, claim.id)
            && table.conflict(&cx.machines).is_none()
    }

    /// Judges the process that sent a message.
    pub fn judge(&self, cx: &Context, from: MemberId, message: &Message) -> Sender {
        if !is_in_force(cx, &cx.machines) || message.founding != cx.founding {
            return Sender::Unbound;
        }
        let said = self.process(from, message.boot).and_then(|it| it.claim.id);
        match cx.machines.get(from) {
            None => Sender::Unlisted,
            listed if listed == said => Sender::Listed,
            Some(_) => Sender::Refused,
        }
    }

    /// Whether a member's messages can count, if they come from the right machine.
    pub fn may_count(cx: &Context, member: MemberId) -> bool {
        !is_in_force(cx, &cx.machines) || cx.machines.get(member).is_some()
    }

    fn process(&self, member: MemberId, boot: BootId) -> Option<&Process> {
        self.heard.get(&member)?.iter().find(|it| it.boot == boot)
    }

    /// For each member that has one, the process of this founding that has lately shown that it hears this one.
    fn answering(&self, cx: &Context) -> impl Iterator<Item = (MemberId, &Process)> {
        self.heard.iter().filter_map(move |(&member, processes)| {
            let answers = |it: &&Process| {
                it.claim.echo == Some(cx.boot)
                    && is_recent(cx, it.heard_at)
                    && cx.founding.is_some()
                    && it.founding == cx.founding
            };
            Some((member, processes.iter().find(answers)?))
        })
    }

    /// The table, together with the machines of this member and of those in touch that it lacks.
    fn present(&self, cx: &Context) -> Machines {
        let answering = self.answering(cx).map(|(member, it)| (member, it.claim.id));
        let all = answering.chain([(cx.member, cx.machine)]);
        let members = all.filter(|it| cx.roster.place_of(it.0).is_some());
        let mut present = cx.machines;
        present.extend(members.filter_map(|(member, id)| Some((member, id?))));
        present
    }

    /// Where this member and the others run, as far as it is known. `in_touch` are the other voters that are heard.
    pub fn hosts(&self, cx: &Context, in_touch: ReplicaSet) -> Hosts {
        // A process of the previous release makes no claim, so none is awaited from it.
        let is_overdue = |member| {
            self.heard.contains_key(&member) && self.answering(cx).all(|it| it.0 != member)
        };
        let is_known = |&place: &ReplicaId| !cx.roster.holder(place).is_some_and(is_overdue);
        let known: ReplicaSet = in_touch.iter().filter(is_known).collect();
        let answering = self.answering(cx).map(|it| (it.0, it.1.claim.addresses));
        let addresses = answering.chain([(cx.member, self.addresses)]);
        let is_member = |it: &(MemberId, u64)| cx.roster.place_of(it.0).is_some();
        let machines = self.present(cx);
        Hosts {
            machines: machines.iter().map(|it| (it.0, it.1.get())).collect(),
            addresses: addresses.filter(is_member).collect(),
            has_majority: cx.members.is_majority(known.with(cx.me)),
        }
    }

    /// How many of these processes keep the peer name under which their machines last served. A cold
    /// start needs a witness set of them, since a snapshot of a state volume keeps the machine ID.
    pub fn unrenamed(&self, cx: &Context, voters: &[BootId]) -> usize {
        let keeps_name = |&&boot: &&BootId| {
            if boot == cx.boot {
                return !self.is_renamed(cx);
            }
            match self.heard.values().flatten().find(|it| it.boot == boot) {
                Some(process) => !process.claim.is_renamed,
                None => !self.is_in_use(cx),
            }
        };
        voters.iter().filter(keeps_name).count()
    }

    /// [How many keep their names](Self::unrenamed), of this process and those in touch that have seats.
    pub fn unrenamed_in_touch(&self, cx: &Context) -> usize {
        let has_seat =
            |member| (cx.roster.place_of(member)).is_some_and(|it| cx.roster.is_seat(it));
        let others = self.answering(cx).filter(|it| has_seat(it.0));
        let boots = Vec::from_iter(others.map(|it| it.1.boot).chain([cx.boot]));
        self.unrenamed(cx, &boots)
    }

    fn is_renamed(&self, cx: &Context) -> bool {
        self.renamed_since.is_some() && self.renamed_since == cx.founding
    }

    fn is_in_use(&self, cx: &Context) -> bool {
        cx.machine.is_some() || self.has_archive || !self.heard.is_empty()
    }

    /// The founding that this machine has yet to serve under its new peer name, if any.
    pub fn renamed_since(&self) -> Option<Founding> {
        self.renamed_since
    }

    /// Brings the table up to date with the `logged` one and the `sure` roster. `has_served` says
    /// whether this process has served, and so under its present name.
    pub fn update(
        &mut self,
        cx: &mut Context,
        logged: Option<&Machines>,
        sure: &Roster,
        has_served: bool,
    ) {
        self.renamed_since.take_if(|_| has_served);
        let incarnation = cx.founding.map_or(0, |it| it.incarnation);
        if cx.machines.incarnation() != incarnation {
            cx.machines = Machines::none(incarnation);
        }
        let logged = logged.filter(|it| it.incarnation() == incarnation);
        if let Some(&logged) = logged.filter(|&it| self.logged.as_ref() != Some(it)) {
            self.logged = Some(logged);
            // The log overrules what a plan or a peer has said.
            let earlier = std::mem::replace(&mut cx.machines, logged);
            cx.machines.extend(earlier.iter());
        }
        if let Some(seated) = self.first_table(cx) {
            cx.machines.extend(seated.iter());
        }
        if sure.serial > 0 && sure.incarnation == incarnation {
            cx.machines.retain(|member| !sure.is_removed(member));
        }
    }

    /// The machines of all the seats, if no table is in force yet and this process has heard each.
    ///
    /// A founding and a raise need every voter. One that went down just afterwards would be missing
    /// from the primary's first entry, and could not help the cluster to start again.
    fn first_table(&self, cx: &Context) -> Option<Machines> {
        let founding = cx.founding.filter(|_| cx.levels.in_force() >= Level::V6)?;
        let own = cx.machine.filter(|_| !is_in_force(cx, &cx.machines))?;
        let is_ours = |it: &&Process| it.founding.is_none_or(|it| it == founding);
        let mut ours = self.heard.values().flatten().filter(is_ours);
        if ours.any(|it| is_in_force(cx, &it.claim.machines)) {
            return None;
        }
        let mut table = Machines::none(founding.incarnation);
        table.insert(cx.member, own);
        for seat in cx.peers().iter() {
            let member = cx.roster.holder(seat)?;
            let mut processes = self.heard.get(&member)?.iter().filter(is_ours);
            let answering = processes.find(|it| it.claim.echo == Some(cx.boot))?;
            table.insert(member, answering.claim.id?);
        }
        cx.is_voter().then_some(table)
    }

    /// Why this process must stop, if it is not on its member's machine or that has been sealed.
    pub fn reason_to_stop(&self, cx: &Context) -> Option<StopReason> {
        if let Some((sealed, own)) = self.sealed.zip(cx.founding)
            && sealed.ledger == own.ledger
            && sealed.generation() >= own.generation()
        {
            return Some(StopReason::Sealed(own));
        }
        if self.is_unbound && cx.machine.is_some() {
            return Some(StopReason::Unbound);
        }
        if !self.is_in_use(cx) && cx.machines.is_empty() {
            return None;
        }
        // Fewer peers may be a copy of the cluster that was made before it had a table.
        let is_listed = is_in_force(cx, &cx.machines) && cx.machines.get(cx.member).is_some();
        let needed = match is_listed {
            true => cx.quorums.majority(),
            false => cx.quorums.witnesses(),
        };
        objection(cx, &cx.machines).or_else(|| Some(self.objections(cx).nth(needed - 1)?.1))
    }

    /// The members in touch whose tables rule out this process, and why.
    fn objections(&self, cx: &Context) -> impl Iterator<Item = (MemberId, StopReason)> {
        self.answering(cx)
            .filter_map(move |(member, it)| Some((member, objection(cx, &it.claim.machines)?)))
    }

    /// Returns whether to send this process's claim to all its contacts now, and takes that as done.
    pub fn take_announcement(&mut self, cx: &mut Context) -> bool {
        if !self.is_in_use(cx) {
            return false;
        }
        let news = (cx.boot, cx.founding, self.claim(cx, None));
        if self.told.replace(news) == Some(news) && !cx.due(self.tell_at) {
            return false;
        }
        self.tell_at = cx.now + cx.tuning.gossip_period();
        cx.wake_by(Some(self.tell_at));
        true
    }

    /// Sends this process's claim to one member.
    pub fn tell(&self, cx: &mut Context, member: MemberId) {
        let latest = self.heard.get(&member).and_then(|it| it.first());
        let claim = self.claim(cx, latest.map(|it| it.boot));
        cx.send_to_member(member, Body::Machine(Box::new(claim)));
    }

    fn claim(&self, cx: &Context, echo: Option<BootId>) -> MachineClaim {
        MachineClaim {
            echo,
            id: cx.machine,
            is_renamed: self.is_renamed(cx),
            addresses: self.addresses,
            machines: cx.machines,
        }
    }

    /// The entry that the primary should log, if the table in its `state_machine`
    /// lacks a machine that is present. `in_touch` are the other voters that are heard.
    pub fn control(
        &self,
        cx: &Context,
        state_machine: &StateMachine,
        in_touch: ReplicaSet,
    ) -> Option<Control> {
        cx.machine?;
        let logged = state_machine.members().machines.as_ref();
        let incarnation = cx.machines.incarnation();
        let logged = logged.filter(|it| it.incarnation() == incarnation);
        let is_logged = |member| logged.is_some_and(|it| it.get(member).is_some());
        if cx.roster.members().all(|it| is_logged(it.1)) || state_machine.stats().level < Level::V6
        {
            return None;
        }
        let present = self.present(cx);
        let places = cx.roster.members();
        let known =
            places.filter_map(|(place, member)| Some((place, member, present.get(member)?)));
        // The first table shuts out whoever it lacks. So it must let the cluster start cold, and a
        // cluster in which some voter has no state directory gets none.
        if !is_in_force(cx, &cx.machines) {
            let seats = known.clone().map(|it| it.0);
            let seats: ReplicaSet = seats.filter(|&it| cx.roster.is_seat(it)).collect();
            if seats.len() < cx.quorums.cold_start() || !in_touch.minus(seats).is_empty() {
                return None;
            }
        }
        let own = known.clone().filter(|it| it.1 == cx.member);
        let lacking = own.chain(known).filter(|it| !is_logged(it.1));
        let mut news = Machines::none(incarnation);
        news.extend(lacking.map(|it| (it.1, it.2)));
        (!news.is_empty()).then_some(Control::Machines(news))
    }

    /// The status text, if machines are why this member has too few peers.
    pub fn trouble(&self, cx: &Context) -> Option<String> {
        if let Some((member, reason)) = self.objections(cx).next() {
            return Some(format!(
                "member {member} ignores this replica, and says that {reason}; {}",
                reason.advice()
            ));
        }
        let lacks_us = |it: &Machines| is_in_force(cx, it) && it.get(cx.member).is_none();
        let mut answering = self.answering(cx);
        if answering.any(|it| lacks_us(&it.1.claim.machines)) {
            return Some(format!(
                "member {} does not count until a primary has logged its machine; start the members that \
                 have served before",
                cx.member
            ));
        }
        let strangers: MemberSet = self
            .heard
            .iter()
            .filter(|&(&member, processes)| {
                let listed = cx.machines.get(member);
                let mut recent = processes.iter().filter(|it| is_recent(cx, it.heard_at));
                listed.is_some()
                    && recent.any(|it| it.founding == cx.founding && it.claim.id != listed)
            })
            .map(|it| *it.0)
            .collect();
        (!strangers.is_empty()).then(|| {
            format!(
                "writes are refused: too few replicas are in touch; members {strangers:?} call from other machines \
                 than their own, and are ignored; start them on their own state volumes, or see \
                 docs/disaster-recovery.md"
            )
        })
    }
}
