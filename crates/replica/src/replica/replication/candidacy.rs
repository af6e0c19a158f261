//! Gathers the facts from which a candidate chooses its view's log (rule 8). The choice itself is
//! [`mendlog_vsr::choose`].
//!
//! This module fetches each log that the protocol asks for, and compares it by hash with every
//! reported head and commit point. It also keeps what the operator needs if no log can be chosen:
//! the latest stalemate, whichever replica was its candidate, and the log that the operator accepts.

mod wait_note;

use std::collections::VecDeque;
use std::io;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};
use mendlog_cluster::failure_detector::is_recent;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::DiskReport;
use mendlog_replication::log::{Fetch, FetchResult};
use mendlog_replication::repair::Repairer;
use mendlog_store::LedgerId;
use mendlog_vsr::{
    BootId, Cause, Examined, Fetched, Node, Part, Reason, Report, Stalemate, TrustLevel, Witness,
};
use wait_note::WaitNote;

use crate::fencing::{Check, Divergence, Inclusion, OwnLog};

/// How many doubts are kept until one of them is confirmed. Each candidate may have its own.
const MAX_UNCONFIRMED: usize = ReplicaId::LIMIT as usize;

/// This replica's part in choosing a view's log.
pub(super) struct Candidacy {
    /// The log that this replica has last been asked to fetch, while it is a candidate.
    pub fetch: Option<Fetch>,
    /// Each peer's last disk report, and when it arrived.
    disk_reports: [Option<(Box<DiskReport>, Instant)>; ReplicaId::LIMIT as usize],
    /// The process whose gossip has last come from each peer, even a forked one.
    gossiping: [Option<Process>; ReplicaId::LIMIT as usize],
    /// The latest stalemate that this replica or a peer has come to.
    latest: Option<Stalemate>,
    /// The ones before it, while none is confirmed.
    unconfirmed: VecDeque<Stalemate>,
    /// The last view that this process has seen start. It has ended every earlier stalemate.
    started: View,
    /// The log that the operator has accepted. A restart forgets it, and the wait then goes on.
    accepted: Option<Head>,
    note: WaitNote,
}

#[derive(Clone, Copy)]
struct Process {
    boot: BootId,
    first_heard_at: Instant,
    last_heard_at: Instant,
    /// Whether it has found its own disk to be a copy's, so that no wait need protect its log.
    has_withdrawn: bool,
}

impl Candidacy {
    /// Takes up the wait that the disk remembers, if any.
    pub fn open(cx: &Context, ledger: LedgerId) -> Self {
        let note = WaitNote::open(cx, ledger);
        Self {
            fetch: None,
            disk_reports: Default::default(),
            gossiping: Default::default(),
            latest: note.wait().cloned(),
            unconfirmed: VecDeque::new(),
            started: View(0),
            accepted: None,
            note,
        }
    }

    /// Writes the beginning or the end of a wait to the disk.
    pub fn poll_note(&mut self, cx: &mut Context) {
        let wait = self.latest.as_ref().filter(|it| it.is_confirmed);
        self.note.poll(cx, wait);
    }

    /// Handles the result of that write.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.note.on_written(cx, result);
    }

    /// Notes that a peer's process is running.
    pub fn on_gossip(&mut self, cx: &Context, from: ReplicaId, boot: BootId) {
        let known = self.gossiping[from.index()].filter(|it| it.boot == boot);
        self.gossiping[from.index()] = Some(Process {
            boot,
            first_heard_at: known.map_or(cx.now, |it| it.first_heard_at),
            last_heard_at: cx.now,
            has_withdrawn: known.is_some_and(|it| it.has_withdrawn),
        });
    }

    /// Notes that a peer's process is stopping because its disk is a copy's.
    pub fn on_withdrawn(&mut self, from: ReplicaId, boot: BootId) {
        if let Some(process) = &mut self.gossiping[from.index()] {
            process.has_withdrawn |= process.boot == boot;
        }
    }

    /// Keeps what a peer says of its log. Call it for forked peers too.
    pub fn on_disk_report(&mut self, cx: &Context, from: ReplicaId, disk_report: &DiskReport) {
        if let Some(stalemate) = &disk_report.stalemate {
            let everyone = cx.members.voters().len();
            if stalemate
                .witnesses
                .iter()
                .all(|it| it.replica.index() < everyone)
            {
                self.on_stalemate(stalemate.clone());
            }
        }
        self.disk_reports[from.index()] = Some((Box::new(disk_report.clone()), cx.now));
    }

    /// Keeps a candidate's reason for starting no view, unless a later view change has replaced it.
    ///
    /// A lost message can cause a doubt that the next attempt does not have. So a doubt becomes a wait
    /// only when a second attempt has the same one.
    pub fn on_stalemate(&mut self, mut stalemate: Stalemate) {
        let known = self.latest.as_ref().map_or(View(0), |it| it.view);
        if stalemate.view <= self.started || stalemate.view < known {
            return;
        }
        if let Some(earlier) = self.latest.take() {
            stalemate.is_confirmed |= earlier.is_confirmed;
            if !stalemate.is_confirmed && earlier.view < stalemate.view {
                self.unconfirmed.truncate(MAX_UNCONFIRMED - 1);
                self.unconfirmed.push_front(earlier);
            }
        }
        stalemate.is_confirmed |= self
            .unconfirmed
            .iter()
            .any(|it| it.doubt == stalemate.doubt);
        self.latest = Some(stalemate);
    }

    /// Notes that a view has started.
    pub fn on_view(&mut self, view: View) {
        self.started = view;
        self.latest = None;
        self.unconfirmed.clear();
    }

    /// Forgets the operator's decision, which has had its effect once this replica has caught up.
    /// A view that fails before then may leave the same doubt behind.
    pub fn on_settled(&mut self) {
        self.accepted = None;
    }

    /// The latest stalemate, unless one of the processes that took part in it has since gone, or
    /// has installed a view.
    pub fn stalemate(&self, cx: &Context) -> Option<&Stalemate> {
        let is_as_reported = |witness: &Witness| {
            let boot = witness.report.boot;
            let heard = self.gossiping[witness.replica.index()];
            let disk_report = self.disk_reports[witness.replica.index()].as_ref();
            if let Some(now) = disk_report.map(|it| it.0.report)
                && now.boot == boot
                && now.log_view > witness.report.log_view
            {
                return false;
            }
            witness.part == Part::Departed
                || boot == cx.boot
                || heard.is_some_and(|it| it.boot == boot && is_recent(cx, it.last_heard_at))
        };
        (self.latest.as_ref()).filter(|it| it.witnesses.iter().all(is_as_reported))
    }

    /// The stalemate to tell the peers of. A wait is shared even if its processes have gone, because
    /// one that has taken their place may be the next candidate.
    pub fn stalemate_to_share(&self, cx: &Context) -> Option<&Stalemate> {
        let wait = self.latest.as_ref().filter(|it| it.is_confirmed);
        wait.or_else(|| self.stalemate(cx))
    }

    /// Lets the view start from the stalemate's acceptable log, at the operator's word.
    pub fn accept(&mut self) {
        self.accepted = self.latest.as_ref().and_then(|it| it.doubt.acceptable);
    }

    /// On a candidate, brings the protocol's findings up to date, and advances the fetch.
    /// `checking_log_since` is when the job began that is reading the local log's hashes, if one is.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        node: &mut Node,
        divergence: &mut Divergence,
        repairer: &mut Repairer,
        own: OwnLog,
        checking_log_since: Option<Instant>,
    ) {
        let voters = node.reports();
        let Some(findings) = node.findings() else {
            return;
        };
        findings.absentees = self.absentees(cx, divergence, &voters);
        let absentees = findings.absentees.iter();
        let absentees: Vec<_> = absentees.map(|it| (it.replica, it.report)).collect();
        findings.forks = self.forks(divergence, &absentees, &voters);
        findings.accepted = self.accepted;
        findings.vacant = cx.roster.successors().map(|(seat, _)| seat).collect();
        let watermark = findings.watermark;
        let unreached_commit = findings.unreached_commit;
        let Some(fetch) = &mut self.fetch else { return };

        // Any voter may know of a wait for the log of a replica that is absent now.
        let owes_disk_report = |&(voter, report): &(ReplicaId, Report)| {
            let heard = self.disk_reports[voter.index()].as_ref();
            voter != cx.me
                && findings.lineages.contains_key(&report.boot.0)
                && !heard.is_some_and(|it| it.0.report.boot == report.boot && is_recent(cx, it.1))
        };
        let is_anyone_absent = voters.len() < cx.members.voters().len();
        if fetch.is_cold() && is_anyone_absent && voters.iter().any(owes_disk_report) {
            return;
        }

        // The fetch stops at this replica's commit point. Earlier points are compared with its log.
        let reports = voters.iter().chain(&absentees);
        let mut earlier = Comparisons::default();
        earlier.add_commits(cx, divergence, own, &voters, node.is_caught_up());
        if fetch.is_cold() {
            earlier.add_heads(cx, divergence, own, reports.clone());
        }
        if let Some(head) = watermark.filter(|_| fetch.is_cold()) {
            earlier.add(head, divergence.compare_watermark(cx, head, own));
        }
        if voters.iter().any(|it| divergence.has_diverged(it.0)) {
            return node.give_up(Reason::ForkedLog);
        }
        let result = if earlier.is_pending {
            let jobs = [divergence.looking_up_since(), checking_log_since];
            fetch.wait_for_comparison(jobs.into_iter().flatten().min());
            None
        } else {
            fetch.poll(cx, repairer)
        };
        if let Some(findings) = node.findings() {
            findings.unchecked = earlier.unchecked;
            findings.has_silent_peer |= fetch.has_silent_peer;
        }
        let Some(result) = result else { return };
        divergence.retry_heads();

        let points = reports.flat_map(|(_, report)| [report.head, report.commit]);
        let points = points.chain(watermark).chain(unreached_commit);
        let compared = points.filter_map(|point| Some((point, fetch.includes(point)?)));
        let mut examined = Examined {
            head: fetch.head(),
            last_view: fetch.last_view(),
            includes: compared.collect(),
        };
        node.fetched(match result {
            FetchResult::Whole => {
                examined.includes.extend(earlier.includes);
                Fetched::Whole(examined)
            }
            FetchResult::Apart => Fetched::Apart(examined),
            FetchResult::Unobtainable => Fetched::Unobtainable(examined.head),
        });
    }

    /// Pairs each forked peer's head with the voters' commit points that lie beyond the fork. A
    /// difference that was seen before the peer's process started may be from another disk.
    fn forks(
        &self,
        divergence: &Divergence,
        absentees: &[(ReplicaId, Report)],
        voters: &[(ReplicaId, Report)],
    ) -> Vec<(Head, Head)> {
        let mut forks = Vec::new();
        for &(peer, report) in absentees {
            if let Some(process) = self.gossiping[peer.index()].filter(|it| it.boot == report.boot)
                && let Some(index) = divergence.fork_seen_after(peer, process.first_heard_at)
            {
                let commits = voters.iter().map(|(_, it)| it.commit);
                let lacked = commits.filter(|commit| commit.blocks > index);
                forks.extend(lacked.map(|commit| (report.head, commit)));
            }
        }
        forks
    }

    /// The peers that are heard although they have not promised.
    fn absentees(
        &self,
        cx: &Context,
        divergence: &Divergence,
        voters: &[(ReplicaId, Report)],
    ) -> Vec<Witness> {
        let forked = |peer: ReplicaId| {
            let (disk_report, at) = self.disk_reports[peer.index()].as_ref()?;
            let has_forked = divergence.has_diverged(peer) || disk_report.diverged.contains(cx.me);
            (has_forked && is_recent(cx, *at)).then(|| Witness {
                replica: peer,
                report: disk_report.report,
                lineage: disk_report.lineage.clone(),
                part: Part::Forked,
                is_doubted: false,
            })
        };
        // A lost tail casts no doubt on any other disk, and a later view has settled any doubt.
        let wait = self.latest.as_ref().filter(|it| {
            it.is_confirmed
                && it.doubt.cause != Cause::LostTail
                && voters.iter().all(|(_, report)| report.log_view < it.view)
        });
        let departed = |peer: ReplicaId| {
            let witness = wait?.witnesses.iter().find(|it| it.replica == peer)?;
            let has_withdrawn = self.gossiping[peer.index()]
                .is_some_and(|it| it.has_withdrawn && it.boot == witness.report.boot);
            (!has_withdrawn).then(|| Witness {
                part: Part::Departed,
                ..witness.clone()
            })
        };
        let promised: ReplicaSet = voters.iter().map(|it| it.0).collect();
        let others = cx.peers().minus(promised).iter();
        others
            .filter_map(|peer| forked(peer).or_else(|| departed(peer)))
            .collect()
    }
}

/// How the reported points compare with this replica's committed log.
#[derive(Default)]
struct Comparisons {
    includes: Vec<(Head, bool)>,
    /// The voters whose commit points cannot be compared.
    unchecked: ReplicaSet,
    /// Whether a local hash is still being read.
    is_pending: bool,
}

impl Comparisons {
    /// Compares the voters' commit points. One that differs marks its voter as diverged.
    fn add_commits(
        &mut self,
        cx: &mut Context,
        divergence: &mut Divergence,
        own: OwnLog,
        voters: &[(ReplicaId, Report)],
        is_caught_up: bool,
    ) {
        let me = cx.me;
        for &(voter, report) in voters.iter().filter(|it| it.0 != me) {
            match divergence.compare_promise(cx, voter, report.commit, own) {
                Check::Pending => self.is_pending = true,
                // Two caught-up replicas have each compared their logs with a view's.
                Check::Impossible if is_caught_up && report.trust_level == TrustLevel::CaughtUp => {
                }
                Check::Impossible => self.unchecked.insert(voter),
                Check::Done if report.commit.blocks <= own.log.commit().blocks => {
                    self.includes.push((report.commit, true))
                }
                Check::Done => {}
            }
        }
    }

    fn add_heads<'a>(
        &mut self,
        cx: &mut Context,
        divergence: &mut Divergence,
        own: OwnLog,
        reports: impl Iterator<Item = &'a (ReplicaId, Report)>,
    ) {
        for &(replica, Report { head, .. }) in reports {
            if self.includes.iter().any(|it| it.0 == head) {
                continue;
            }
            self.add(head, divergence.compare_head(cx, replica, head, own));
        }
    }

    fn add(&mut self, head: Head, inclusion: Inclusion) {
        match inclusion {
            Inclusion::Pending => self.is_pending = true,
            Inclusion::Known(is_included) => self.includes.push((head, is_included)),
            Inclusion::Unknown => {}
        }
    }
}
