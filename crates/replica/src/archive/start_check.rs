//! Decides when each bucket is [compared](super::comparison) with the log, and judges the results.
//!
//! Only a bucket can show that the disks are old copies, or that a restore has replaced the cluster.
//! So every bucket is compared at a cold start, again and again for as long as the cluster waits. A
//! process that is running compares a bucket before its first upload there, and again if the bucket loses
//! objects or an audit finds another log in it.
//! This module only asks. [`Fencing`](crate::fencing::Fencing) decides what the answers mean.

use mendlog_archive::{BucketId, Outage, OutageCause};
use mendlog_base::{Head, Instant, Level};
use mendlog_ledger::StoreName;
use mendlog_replica_api::config::{
    BUCKET_FAILURES_TO_REPORT, BUCKET_PROBE_PERIOD, LOG_AHEAD_SETTLE, LOG_RELIST_PERIOD,
    MAX_BUCKET_RETRY_WAIT,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};
use mendlog_replica_api::message::Verdict;

use super::comparison::{Doubt, Found, Request, Subject};
use super::log_audit::{OwnHashes, reach};
use super::succession::Lineage;
use super::target::Target;
use super::{ArchiveJob, Connected, JobResult, ReplicaContext, draw};
use crate::{Founding, Lane};

/// What this process itself has found out about one of its buckets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Finding {
    pub name: StoreName,
    /// `Agrees` if it may take uploads, `Contradicts` if it must halt a running cluster, and otherwise `Asking`.
    pub verdict: Verdict,
}

/// The comparisons of one bucket.
pub(super) struct StartCheck {
    name: StoreName,
    /// The ID that the bucket showed at the last poll.
    id: Option<BucketId>,
    /// The log that `verdict` is about.
    subject: Option<Subject>,
    verdict: Verdict,
    doubt: Option<Doubt>,
    /// The ID of the bucket in which this process has found no other log.
    admitted: Option<BucketId>,
    /// Where the bucket's log ended when it was first found to go beyond the commit point. Whatever
    /// follows that has been uploaded since.
    first_end: Option<u64>,
    /// How many blocks had been applied when this process first saw the ledger open.
    opened_by: Option<u64>,
    /// See [`Request::twin`]. It is `None` until the first comparison.
    twin: Option<u64>,
    /// How many comparisons in a row have failed, and why the last one did.
    failures: (u32, String),
    /// Whether another log in the bucket is only an alarm, as it is in a store in use below level 6.
    is_tolerated: bool,
    /// Whether it lacked some uploads at the last poll.
    has_hole: bool,
    is_running: bool,
    due_at: Instant,
    /// When to ask only whose the bucket is, if this replica still cannot compare the log then.
    locate_at: Instant,
    /// A result that has yet to be judged, and when it came.
    finished: Option<(Checked, Instant)>,
}

/// The result of one comparison.
pub(super) struct Checked {
    subject: Subject,
    /// The end of the committed log that the bucket was compared with, if it was.
    commit: Option<Head>,
    found: Result<Found, Outage>,
}

impl StartCheck {
    /// The state for a bucket that has not been compared.
    pub fn new(url: &str) -> Self {
        Self {
            name: StoreName::of(url),
            id: None,
            subject: None,
            verdict: Verdict::Asking,
            doubt: None,
            admitted: None,
            first_end: None,
            opened_by: None,
            twin: None,
            failures: (0, String::new()),
            is_tolerated: false,
            has_hole: false,
            is_running: false,
            due_at: Instant(0),
            locate_at: Instant(0),
            finished: None,
        }
    }

    /// Whether the bucket may take uploads, as far as its contents go.
    pub fn admits(&self, target: &Target) -> bool {
        target.id().is_some() && self.admitted == target.id()
    }

    /// Whether it has also been found to hold no other log.
    pub fn has_agreed(&self, target: &Target) -> bool {
        self.admits(target) && !self.has_other_log()
    }

    /// Whether the last comparison found entries that the log lacks.
    pub fn has_other_log(&self) -> bool {
        self.subject.is_some() && matches!(self.verdict, Verdict::Contradicts(_))
    }

    /// The bucket's latest answer about a log.
    pub fn verdict(&self, subject: Subject) -> Verdict {
        if self.subject == Some(subject) {
            self.verdict
        } else {
            Verdict::Asking
        }
    }

    /// What the latest comparison shows.
    pub fn finding(&self) -> Finding {
        let is_running = self.subject == Some(Subject::RunningLog);
        let verdict = match self.admitted {
            Some(id) => Verdict::Agrees(id),
            None if is_running && self.has_other_log() && !self.is_tolerated => self.verdict,
            None => Verdict::Asking,
        };
        Finding {
            name: self.name,
            verdict,
        }
    }

    /// What to tell the operator, if the bucket cannot be compared.
    pub fn warning(&self) -> Option<String> {
        if self.doubt == Some(Doubt::EarlierLog) {
            return Some(format!(
                "the store {} has entries of an earlier incarnation that this ledger never gave up, so that cluster \
                 may be running; stop it, and see \"Two logs in one store\" in docs/archive.md",
                self.name
            ));
        }
        let (count, why) = &self.failures;
        (self.subject.is_some() && *count >= BUCKET_FAILURES_TO_REPORT).then(|| {
            format!(
                "the store {} cannot be compared with the log: {why}",
                self.name
            )
        })
    }

    /// Starts a comparison of the bucket at index `nth`, if one is needed and due.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        nth: usize,
        connected: &Connected,
        lineage: &Lineage,
    ) {
        let target = &connected.targets[nth];
        self.follow(cx, replica, target);
        if let Some((checked, _)) = self
            .finished
            .take_if(|it| is_settled(cx, replica, &it.0, it.1))
        {
            self.judge(cx, replica, target, checked);
        }
        let Some((subject, founding)) = self.subject.zip(cx.founding) else {
            return;
        };
        if self.opened_by.is_none()
            && !is_closed(replica)
            && (replica.is_up_to_date || replica.can_judge_start)
        {
            self.opened_by = replica.applied.map(|it| it.blocks);
            self.due_at = cx.now;
        }
        // The check at a start also repairs some history, which may take long. A replay has needed every later hash.
        let has_replayed = replica.applied == Some(replica.log.commit());
        let has_log = match subject {
            Subject::Start(start) => {
                replica.log.commit().blocks >= start.blocks && replica.can_judge_start
            }
            Subject::RunningLog => replica.is_up_to_date && replica.primary.is_some(),
        } && replica.log.is_prefix_verified()
            && (replica.checkpoints.knows_tail() || has_replayed)
            && lineage.get().is_some();
        let is_due = match subject {
            _ if self.is_running || self.finished.is_some() => false,
            _ if has_log => cx.due(self.due_at),
            Subject::Start(_) => self.verdict.id().is_none() && cx.due(self.locate_at),
            Subject::RunningLog => false,
        };
        if !is_due {
            return;
        }
        let request = Request {
            subject,
            has_log,
            ..self.request(cx, replica, founding, nth, connected, lineage)
        };
        self.twin = Some(request.twin);
        self.is_running = true;
        let archive = target.archive().clone();
        cx.run(Lane::Archive, "check start", move |store| {
            let checked = Checked {
                subject,
                commit: has_log.then_some(request.commit),
                found: request.run(store, &archive),
            };
            Finished::Archive(Payload::new(ArchiveJob(JobResult::Checked(nth, checked))))
        });
    }

    /// Begins afresh if there is another log to compare, or another store at the URL.
    fn follow(&mut self, cx: &Context, replica: ReplicaContext, target: &Target) {
        let had_hole = std::mem::replace(&mut self.has_hole, target.has_lost_uploads());
        // A bucket that has lost objects may have been swapped with a backup, which has the same ID.
        if self.id.is_some() && target.id().is_none() || self.has_hole && !had_hole {
            self.admitted = None;
        }
        let is_in_doubt = self.doubt.is_some()
            || self.failures.0 > 0
            || target.is_forked()
            || self.has_other_log();
        let needs_comparing = match target.id() {
            Some(id) => self.admitted != Some(id) || is_in_doubt,
            // A probe gives no ID for a bucket to which it cannot add this incarnation.
            None => target.is_failing() && !target.is_unreadable(),
        };
        let running = (needs_comparing && replica.is_trusted).then_some(Subject::RunningLog);
        let wanted = replica.uncleared_start.map(Subject::Start).or(running);
        let is_replaced = std::mem::replace(&mut self.id, target.id()) != self.id;
        if self.subject != wanted || is_replaced && running.is_some() {
            self.subject = wanted;
            self.verdict = Verdict::Asking;
            self.first_end = None;
            self.failures.0 = 0;
            self.due_at = cx.now;
            self.locate_at = cx.now + MAX_BUCKET_RETRY_WAIT;
        }
    }

    /// The request for a comparison with the running log.
    fn request(
        &self,
        cx: &Context,
        replica: ReplicaContext,
        founding: Founding,
        nth: usize,
        connected: &Connected,
        lineage: &Lineage,
    ) -> Request {
        let commit = replica.log.commit();
        let on_disk = replica.log.flushed().min(commit);
        let archived = replica
            .epochs()
            .iter()
            .take(replica.marks().archived_epochs as usize);
        let from = archived.fold(cx.store.floor().blocks, |from, it| from.max(it.end.blocks));
        let stores = replica.stores();
        let targets = connected.targets.iter().enumerate();
        let readable = targets.filter(|it| it.0 == nth || !it.1.is_unreadable());
        Request {
            subject: Subject::RunningLog,
            founding,
            lineage: lineage.clone(),
            has_log: true,
            commit,
            from,
            own: OwnHashes::from(replica, from),
            epochs: replica.epochs().to_vec(),
            loss_accepted_epochs: replica.marks().loss_accepted_epochs,
            history: connected.sources.store.clone(),
            buckets: readable.map(|it| it.1.archive().shared_bucket()).collect(),
            accepted_at: stores.disks_accepted_at(),
            is_closed: is_closed(replica),
            opened_on_disk: self
                .opened_by
                .filter(|&it| it <= on_disk.blocks)
                .map(|_| on_disk),
            twin: self.twin.unwrap_or_else(|| draw(cx, nth)),
            is_repeated: self.twin.is_some(),
            doubt: None.into(),
        }
    }

    /// Handles the result of a comparison. Returns the incarnation that has replaced the cluster, if any.
    pub fn on_checked(&mut self, cx: &Context, checked: Checked) -> Option<u64> {
        self.is_running = false;
        if let Ok(Found::Superseded(by)) = checked.found {
            return Some(by);
        }
        self.finished = Some((checked, cx.now));
        None
    }

    fn judge(&mut self, cx: &Context, replica: ReplicaContext, target: &Target, checked: Checked) {
        if self.subject != Some(checked.subject) {
            return;
        }
        let heard = replica
            .peers
            .gossip(cx)
            .filter(|it| it.1.is_proven_unforked);
        let knows_reach = cx
            .members
            .is_majority(heard.map(|it| it.0).chain([cx.me]).collect());
        let has_majority = replica.peers.detector.has_majority(cx);
        let reach = reach(cx, replica.log, replica.peers);
        let compared = checked.commit.map_or(0, |it| it.blocks);
        let mut failure = None;
        self.doubt = None;
        self.verdict = match checked.found {
            Ok(Found::Agrees {
                id,
                beyond: Some(end),
                ..
            }) if end > reach && knows_reach => Verdict::Contradicts(Some(id)),
            Ok(Found::Agrees { id, beyond, doubt }) => {
                self.first_end = self.first_end.or(beyond);
                self.doubt = doubt;
                failure = (doubt == Some(Doubt::UnknownHash))
                    .then(|| "an archived index cannot be read".to_owned());
                let is_compared =
                    beyond.is_none_or(|end| end <= reach && self.first_end <= Some(compared));
                if is_compared {
                    Verdict::Agrees(id)
                } else {
                    Verdict::Asking
                }
            }
            Ok(Found::Beyond(_)) if reach > compared || !has_majority => Verdict::Asking,
            Ok(Found::Beyond(id)) => Verdict::Contradicts(id),
            Ok(Found::Unreadable(id)) => {
                // One stray object must not stop the uploads for good.
                self.admitted = id;
                failure =
                    Some("it lists entries that the disks lack, and they cannot be read".into());
                Verdict::Failing
            }
            Ok(Found::Verdict(verdict)) => verdict,
            Ok(Found::Superseded(_)) => Verdict::Failing,
            Err(outage) if outage.cause == OutageCause::Foreign => Verdict::Foreign,
            Err(outage) => {
                // The bucket's health already reports the other causes.
                failure = (outage.cause == OutageCause::Unreliable).then_some(outage.detail);
                Verdict::Failing
            }
        };
        self.failures = failure
            .map(|why| (self.failures.0.saturating_add(1), why))
            .unwrap_or_default();
        let is_running = checked.subject == Subject::RunningLog;
        self.is_tolerated = is_running && target.is_recorded() && cx.levels.in_force() < Level::V6;
        match self.verdict {
            Verdict::Agrees(id) => self.admitted = Some(id),
            Verdict::Contradicts(id) => self.admitted = id.filter(|_| self.is_tolerated),
            _ => {}
        }
        let is_in_use = is_running && self.admits(target);
        let is_lasting = self.failures.0 >= BUCKET_FAILURES_TO_REPORT
            || self.has_other_log()
            || self.doubt == Some(Doubt::EarlierLog);
        let pause = match self.verdict {
            // Each comparison lists a whole epoch, and this doubt may last for long.
            _ if is_in_use && is_lasting => LOG_RELIST_PERIOD,
            Verdict::Agrees(_) | Verdict::Contradicts(_) => BUCKET_PROBE_PERIOD,
            _ => MAX_BUCKET_RETRY_WAIT,
        };
        self.locate_at = cx.now + pause;
        if checked.commit.is_some() {
            self.due_at = cx.now + pause;
        }
    }
}

/// Whether the ledger has yet to be opened after a plan.
pub(super) fn is_closed(replica: ReplicaContext) -> bool {
    (replica.checkpoints.state_machine()).is_some_and(|it| it.stats().closed)
}

/// Whether a result that came at `since` can be judged. A backup or a deposed primary may merely lag
/// behind the bucket, so it waits for newer gossip.
fn is_settled(
    cx: &mut Context,
    replica: ReplicaContext,
    checked: &Checked,
    since: Instant,
) -> bool {
    let Ok(Found::Agrees {
        beyond: Some(end), ..
    }) = checked.found
    else {
        return true;
    };
    end <= reach(cx, replica.log, replica.peers) || cx.due(since + LOG_AHEAD_SETTLE)
}
