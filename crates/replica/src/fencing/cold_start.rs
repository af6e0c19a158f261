//! Turns what the stores, the anchors and the view's members have answered in a cold start into
//! [`Evidence`](super::gate::Evidence), and words the waits that follow from it.

use mendlog_archive::Register;
use mendlog_base::{Head, MemberId, ReplicaId, ReplicaSet};
use mendlog_ledger::StoreName;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Verdict;

use super::gate::{Anchors, Doubt, Machines};
use super::stores::{Answers, Awaited, Recorded};
use crate::archive::{AnchorFacts, Hosts};
use crate::{Decision, Wait, WaitKind};

/// What the rest of the replica knows that bears on a view that is not cleared.
pub(crate) struct StartFacts {
    /// Whether a hash has shown that the view's log extends this replica's committed log.
    pub extends_own_log: bool,
    /// Each store in this replica's settings, with its answer about the view's log.
    pub answers: Vec<(String, Verdict)>,
    /// What the view's log records of the stores, once it has been applied.
    pub recorded: Option<Recorded>,
    /// What the anchors have answered.
    pub anchors: AnchorFacts,
    /// Where the members run.
    pub hosts: Hosts,
    /// Whether a witness set of the voters have the peer names under which they last served.
    pub keeps_names: bool,
    /// The same of the replicas that are in touch, whether or not they voted.
    pub others_keep_names: bool,
    /// Whether anything else keeps a cold start from serving.
    pub has_other_wait: bool,
}

impl StartFacts {
    /// The register, in which a store counts only if it holds nothing that the log lacks. `all` has
    /// each member's answers.
    pub(super) fn register(&self, all: &[&Answers]) -> Register {
        let mut register = self.anchors.register.clone();
        for (url, (name, verdict)) in self.anchors.stores.iter().zip(&self.answers) {
            let counts = match verdict {
                Verdict::Agrees(_) => true,
                Verdict::Empty => self.recorded.as_ref().is_some_and(|it| !it.has(name, None)),
                Verdict::Uncompared => (all.iter().copied().flatten())
                    .any(|it| it.0 == *name && matches!(it.1, Verdict::Agrees(_))),
                _ => false,
            };
            if !counts {
                register.exclude(url);
            }
        }
        register
    }

    /// What `register` amounts to.
    pub(super) fn standing_of(&self, register: &Register) -> Anchors {
        match register.has_majority() {
            true if !register.anchors().is_empty() => Anchors::Majority,
            true if self.anchors.unread.is_empty() => Anchors::Unused,
            _ => Anchors::TooFew,
        }
    }

    /// Whether a store that the log records counts in `register`.
    pub(super) fn has_recorded_store(&self, register: &Register) -> bool {
        let mut stores = self.anchors.stores.iter().zip(&self.answers);
        stores.any(|(url, (name, verdict))| {
            let is_recorded = |it: &Recorded| it.has(name, verdict.id());
            register.anchor_at(url).is_some() && self.recorded.as_ref().is_some_and(is_recorded)
        })
    }

    /// Whether a store in the anchors' set has been compared with the log by no member. The set decides,
    /// because the log and the settings of a machine that was rolled back may be older than the store.
    pub(super) fn has_unheard_store(
        &self,
        register: &Register,
        all: &[&Answers],
        silent: &[Awaited],
    ) -> bool {
        let is_heard = |url: &String| {
            let name = StoreName::of(url);
            let name = name.as_str();
            let mut answers = all.iter().copied().flatten();
            // A recorded store is known by its ID too, so it may have answered at another URL.
            let is_recorded = self.recorded.as_ref().is_some_and(|it| it.has(name, None));
            register.anchor_at(url).is_some()
                || answers.any(|it| it.0 == name && it.1.id().is_some())
                || is_recorded && silent.iter().all(|it| it.name != name)
        };
        let anchors = register.anchors();
        (anchors.iter()).any(|it| it.is_store && !it.urls.iter().any(is_heard))
    }

    /// Compares the machines of the view's `members`, or else their addresses, with those that the anchors list.
    pub(super) fn machines_of(&self, cx: &Context, members: ReplicaSet) -> Machines {
        let record = self.anchors.own_record();
        let listed = record.map_or(&[][..], |it| &it.machines);
        let find = |table: &[(MemberId, u64)], place: ReplicaId| {
            let member = cx.roster.holder(place)?;
            table.iter().find(|it| it.0 == member).map(|it| it.1)
        };
        let is_majority = |test: &dyn Fn(Option<u64>, Option<u64>) -> bool| {
            let passes =
                |&place: &ReplicaId| test(find(listed, place), find(&self.hosts.machines, place));
            cx.members
                .is_majority(members.iter().filter(passes).collect())
        };
        // This start's record will move every member that has been heard. If those are a majority, the
        // processes that they leave behind are too few to pass this test for another start.
        let recorded = record.map_or(&[][..], |it| &it.addresses);
        let addresses = |place| find(&self.hosts.addresses, place);
        let heard = members.iter().filter(|&it| addresses(it).is_some());
        let has_stayed = |&place: &ReplicaId| {
            find(recorded, place).is_none_or(|it| Some(it) == addresses(place))
        };
        let stayed = heard.clone().filter(has_stayed).collect();
        if !cx.members.is_majority(heard.collect()) || !cx.members.is_witness_set(stayed) {
            Machines::Others
        } else if listed.is_empty() || is_majority(&|listed, own| listed.is_some() && listed == own)
        {
            Machines::Listed
        } else if is_majority(&|listed, own| listed.is_none() || listed == own) {
            Machines::Unlisted
        } else {
            Machines::Others
        }
    }

    /// The wait to report for a doubt, if the operator can do anything about it.
    pub(super) fn wait(
        &self,
        doubt: Doubt,
        register: &Register,
        silent: &[Awaited],
    ) -> Option<Wait> {
        const COPY: &str = "so this may be a copy; start the cluster where it last ran, and give a copy no real store; \
            to move it, see \"Moving a stopped cluster\" in docs/operations.md";
        let (kind, doubt) = match doubt {
            Doubt::Forming => return None,
            Doubt::Silence => return Some(self.silence(register, silent)),
            Doubt::Renamed => (
                WaitKind::Move,
                format!("most replicas have other peer names than when they last served, {COPY}"),
            ),
            Doubt::OtherMachines => (
                WaitKind::Move,
                format!("the anchors say that this ledger last ran on other machines or at other addresses, {COPY}"),
            ),
            Doubt::Unanchored => (
                WaitKind::Store,
                "the whole cluster has started, and its stores have no current record of it in mendlog-anchor/; \
                 if it is still at level 5, start every replica on the previous release, and upgrade them one at \
                 a time; otherwise put those objects back; failing that, run `mendlog recover`"
                    .into(),
            ),
        };
        Some(wait(kind, "", doubt))
    }

    /// The wait for the first store or anchor that is needed. A store that has failed comes first.
    fn silence(&self, register: &Register, silent: &[Awaited]) -> Wait {
        const NO_STORE: &str = "no store that the log records";
        let missing = [register.missing(), self.anchors.unread.clone()].concat();
        let anchors = missing.iter().map(|it| StoreName::of(it).to_string());
        let is_needed = |it: &&Awaited| missing.is_empty() || anchors.clone().any(|x| x == it.name);
        let store = silent.iter().find(is_needed);
        let (name, problem) = match (store, missing.first(), silent.first()) {
            (None, Some(url), _) => (url.as_str(), self.anchors.problem(url)),
            (Some(store), ..) | (.., Some(store)) => (store.name.as_str(), store.problem().into()),
            _ => (NO_STORE, "is among the anchors; check --archive".into()),
        };
        let may_drop = name != NO_STORE && self.anchors.may_drop(name);
        let doubt = format!(
            "the whole cluster has started, and only its anchors can show that its disks are not old or replaced, \
             but {name} {problem}"
        );
        match may_drop {
            true => wait(WaitKind::Store, name, doubt),
            false => wait(
                WaitKind::Store,
                "",
                doubt
                    + "; if it is destroyed, see \"A start that waits\" in docs/troubleshooting.md",
            ),
        }
    }
}

/// The wait of a start whose record the anchors will not take.
pub(super) fn unrecorded_wait(facts: &StartFacts) -> Option<Wait> {
    let (why, url) = facts.anchors.write_failure.as_ref()?;
    let doubt = format!(
        "the whole cluster has started, and must record that in its anchors, but {why}; let it write there"
    );
    let url = url.as_deref().filter(|it| facts.anchors.may_drop(it));
    Some(wait(WaitKind::Store, url.unwrap_or_default(), doubt))
}

/// The halt for a store that contradicts the log. `finders` are the members that have such a store.
pub(super) fn old_disks_wait(start: Head, answers: &[&Answers], finders: Vec<MemberId>) -> Wait {
    let mut all = answers.iter().copied().flatten();
    let witness = all.find(|it| matches!(it.1, Verdict::Contradicts(_)));
    let mut store = witness.map_or("the archive", |it| &it.0).to_owned();
    if (1..answers.len()).contains(&finders.len()) {
        let finders = Vec::from_iter(finders.iter().map(|it| it.0));
        store += &format!(", as only members {finders:?} see it,");
    }
    let position = start.position;
    let doubt = format!(
        "{store} was found to hold entries that the disks lack, and the disks end at position {position}; if they \
         are old copies, stop every replica, and start on the current disks, or keep those entries with `mendlog recover` or \
         `mendlog restore`; only if a copy of the cluster wrote them, or a cluster that a restore replaced uploaded them \
         late, stop that cluster and every replica"
    );
    wait(WaitKind::OldDisks, &start.hash.to_string(), doubt)
}

fn wait(kind: WaitKind, subject: &str, doubt: String) -> Wait {
    let subject = subject.to_owned();
    let decision = Decision { kind, subject };
    Wait { doubt, decision }
}
