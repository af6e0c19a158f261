//! The backup's role: installing a view's log, acking it, and catching up after a restart so that
//! its acks count in quorums again.

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};

use crate::commit::{CommitTracker, Reached};
use crate::common::{Common, RetryTimer};
use crate::{BootId, Effect, LogState, Message, Progress};

/// The state of a backup in one view.
pub(crate) struct Backup {
    pub view: View,
    /// The log that the view started from.
    start: Head,
    /// The end of the primary's log, as last heard.
    pub target: Head,
    /// How many blocks should have arrived, by the primary's last [`Message::Sent`] or batch. It is
    /// `None` until the first `Sent`.
    pub sent: Option<u64>,
    /// The highest heartbeat round number received.
    round: u64,
    path: CatchUpPath,
    /// What the last `PrepareOk` said. It is reset to `None` when a heartbeat arrives, so that the
    /// next poll answers even if nothing has changed.
    last_sent: Option<Progress>,
    commits: CommitTracker,
    /// The highest head that is known to lack only this replica's ack, or to have had a majority.
    pub lacks_own_ack: Head,
    /// This backup tells the others how far it has got for as long as the primary does, until this time.
    shares_until: Instant,
    /// What it last told them.
    shared: Option<Reached>,
    /// Whether the primary has ever shared its progress, as it does if sites are distant.
    pub are_sites_distant: bool,
}

/// The way in which a backup catches up after a restart, so that its acks count again. Until it has
/// caught up it is *suspect*, because its disk may have been rolled back.
enum CatchUpPath {
    /// This process was one of the voters in the view change. The log that the view started from
    /// therefore has every entry that this replica may have forgotten, and storing that log is
    /// enough (rule 10).
    Counted,
    /// This process did not take part in the view change, so it sends `Recovery` to its peers (rule
    /// 11). Enough caught-up peers must answer that they know of no later view, and the primary
    /// must say where its log ends. The primary's log up to that point has every entry that this
    /// replica may have forgotten.
    Recovering {
        agreeing: ReplicaSet,
        primary_head: Option<Head>,
        retry_timer: RetryTimer,
    },
}

impl Backup {
    /// Starts following a view. `counted` are the processes that took part in its view change.
    pub fn follow(common: &mut Common, view: View, start: Head, counted: &[BootId]) -> Self {
        common.set_view(view);
        common.request_install(view, start, counted, None);
        let path = if counted.contains(&common.boot) {
            CatchUpPath::Counted
        } else {
            CatchUpPath::Recovering {
                agreeing: ReplicaSet::NONE,
                primary_head: None,
                retry_timer: RetryTimer::default(),
            }
        };
        Self {
            view,
            start,
            target: start,
            sent: None,
            round: 0,
            path,
            last_sent: None,
            commits: CommitTracker::new(
                common.members,
                start,
                Some(common.members.primary_of(view)),
            ),
            lacks_own_ack: Head::GENESIS,
            shares_until: common.now,
            shared: None,
            are_sites_distant: false,
        }
    }

    /// Records a heartbeat, which the next poll answers.
    pub fn on_heartbeat(&mut self, common: &mut Common, head: Head, commit: Head, round: u64) {
        self.target = self.target.max(head);
        self.round = self.round.max(round);
        self.last_sent = None;
        common.effects.push(Effect::Commit(commit));
        if commit.blocks >= self.start.blocks {
            common.failed_view_changes = 0;
        }
        if commit.blocks > self.start.blocks {
            common.stalled_views = 0;
        }
    }

    /// Notes how far the primary or another backup has got in this view.
    pub fn on_reached(&mut self, common: &Common, from: ReplicaId, reached: Reached) {
        self.commits.on_reached(from, reached);
        if from == common.members.primary_of(self.view) {
            self.are_sites_distant = true;
            self.shares_until = common.now + common.timing.timeout;
        }
    }

    /// The highest head that this backup can tell a majority to have acked in this view.
    pub fn acked(&self, common: &Common) -> Option<Head> {
        let own = self.commits.ack_of(common.me);
        let completed = own.map(|own| own.min(self.lacks_own_ack));
        let completed = completed.filter(|it| it.blocks >= self.start.blocks);
        completed
            .into_iter()
            .chain(self.commits.acked())
            .reduce(Head::max)
    }

    /// How many blocks this backup has counted a majority of records for.
    pub fn counted_blocks(&self) -> u64 {
        self.commits.committed().map_or(0, |head| head.blocks)
    }

    /// Commits what a majority is known to have recorded, and passes this backup's own progress on.
    fn count(&mut self, common: &mut Common, log_state: &LogState) {
        let own = common.reached(self.view, log_state);
        self.commits.on_reached(common.me, own);
        if common.now < self.shares_until && self.shared.replace(own) != Some(own) {
            common.tell_backups(self.view, own);
        }
        let earlier = self.commits.committed();
        if self.commits.advance() {
            let lacking = self.commits.lacks_only_ack_of(common.me);
            self.lacks_own_ack = self.lacks_own_ack.max(lacking.unwrap_or_default());
            let commit = self.commits.committed().filter(|&it| Some(it) != earlier);
            common.effects.extend(commit.map(Effect::Commit));
        }
    }

    /// Records a caught-up peer's answer to `Recovery`. `leading` is the end of the peer's log, if
    /// the peer is a primary. An answer from a peer in a later view is ignored.
    pub fn on_recovery_response(&mut self, from: ReplicaId, view: View, leading: Option<Head>) {
        if let CatchUpPath::Recovering {
            agreeing,
            primary_head,
            ..
        } = &mut self.path
            && view <= self.view
        {
            agreeing.insert(from);
            *primary_head = primary_head.or(leading.filter(|_| view == self.view));
        }
    }

    /// Installs the view once the log that the view started from is on the disk, and marks this
    /// replica as caught up once enough of the view's log is. Reports any progress to the primary.
    pub fn poll(&mut self, common: &mut Common, log_state: &LogState) {
        common.install(self.view, self.start, log_state);
        if !common.caught_up
            && let Some(proof) = self.proof(common)
        {
            common.mark_caught_up(self.view, proof, log_state);
        }
        if !common.is_voter() {
            return;
        }
        let progress = if common.may_ack(log_state) {
            Progress::CaughtUp {
                round: self.round,
                ack: log_state.held_in(self.view),
            }
        } else {
            Progress::Suspect {
                boot: common.boot,
                round: self.round,
            }
        };
        if self.last_sent.replace(progress) != Some(progress) {
            let received = log_state
                .matched_in(self.view)
                .map_or(log_state.commit, |matched| matched.head)
                .blocks;
            common.send(
                common.members.primary_of(self.view),
                Message::PrepareOk {
                    view: self.view,
                    received,
                    progress,
                },
            );
        }
        self.count(common, log_state);
    }

    /// Panics if this backup has acked while suspect (rule 1), before installing the view (rule 9),
    /// or beyond what is flushed (rule 13). Call it right after [`poll`](Self::poll).
    pub fn check_invariants(&self, common: &Common, log_state: &LogState) {
        assert_eq!(
            self.view, common.hard_state.view,
            "a backup is in another view"
        );
        if let Some(Progress::CaughtUp { ack: Some(ack), .. }) = self.last_sent {
            let (log_view, head) = log_state.durable.reported();
            assert!(common.caught_up, "a suspect replica has acked");
            assert_eq!(
                log_view, self.view,
                "an ack came before the view was installed"
            );
            assert!(
                ack.blocks <= head.blocks,
                "an ack is beyond the superblock's head"
            );
        }
    }

    /// Returns the head up to which this replica must hold the view's log to be caught up after a
    /// restart. While that head is unknown, this returns `None` and keeps sending `Recovery`.
    fn proof(&mut self, common: &mut Common) -> Option<Head> {
        let CatchUpPath::Recovering {
            agreeing,
            primary_head,
            retry_timer,
        } = &mut self.path
        else {
            return Some(self.start);
        };
        let proof = primary_head.filter(|_| common.members.is_witness_set(*agreeing));
        if proof.is_none() && retry_timer.fires(common) {
            common.broadcast(common.peers(), Message::Recovery { asker: common.boot });
        }
        proof
    }
}
