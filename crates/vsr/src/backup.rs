//! Following a view: installing its log, earning confirmation, and acknowledging.

use mendlog_base::{Head, ReplicaId, ReplicaSet, View};

use crate::ack_tracker::BackupCommit;
use crate::common::{Common, RetryTimer};
use crate::{BootId, Effect, LogState, Message, Progress};

pub(crate) struct Backup {
    pub view: View,
    start: Head,
    /// The end of the primary's log, as last heard.
    pub goal: Head,
    round: u64,
    path: PathToConfirmation,
    /// What we last told the primary, or `None` if it is owed an answer.
    said: Option<Progress>,
    count: Box<BackupCommit>,
}

enum PathToConfirmation {
    /// Rule 10: this very boot was counted in the view change, so the starting log holds all that
    /// it may have forgotten.
    Counted,
    /// Rule 11: enough confirmed peers must say that no later view exists, and the primary must say
    /// how far its log goes. Then that log holds all that we may have forgotten.
    Polling {
        agreeing: ReplicaSet,
        primary_head: Option<Head>,
        retry_timer: RetryTimer,
    },
}

impl Backup {
    pub fn follow(common: &mut Common, view: View, start: Head, counted: &[BootId]) -> Self {
        common.set_view(view);
        common.copy(view, start);
        let path = if counted.contains(&common.boot) {
            PathToConfirmation::Counted
        } else {
            PathToConfirmation::Polling {
                agreeing: ReplicaSet::NONE,
                primary_head: None,
                retry_timer: RetryTimer::default(),
            }
        };
        Self {
            view,
            start,
            goal: start,
            round: 0,
            path,
            said: None,
            count: Box::default(),
        }
    }

    pub fn on_heartbeat(&mut self, common: &mut Common, head: Head, commit: Head, round: u64) {
        self.goal = self.goal.max(head);
        self.round = self.round.max(round);
        self.said = None;
        common.effects.push(Effect::Commit(commit));
        if commit.blocks >= self.start.blocks {
            common.failed_view_changes = 0;
        }
    }

    pub fn on_ack(&mut self, common: &Common, from: ReplicaId, head: Head) {
        self.count
            .on_ack(common, common.quorums.owner(self.view), from, head);
    }

    pub fn on_recovery_response(&mut self, from: ReplicaId, view: View, leading: Option<Head>) {
        if let PathToConfirmation::Polling {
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

    pub fn poll(&mut self, common: &mut Common, log_state: &LogState) {
        common.install(self.view, self.start, log_state);
        if !common.confirmed
            && let Some(proof) = self.proof(common)
        {
            common.confirm(self.view, proof, log_state);
        }
        let progress = if common.confirmed {
            Progress::Confirmed {
                round: self.round,
                ack: log_state.held_in(self.view),
            }
        } else {
            Progress::Suspect {
                boot: common.boot,
                round: self.round,
            }
        };
        if self.said.replace(progress) != Some(progress) {
            let received = log_state
                .matched_in(self.view)
                .map_or(log_state.commit, |matched| matched.head)
                .blocks;
            common.send(
                common.quorums.owner(self.view),
                Message::PrepareOk {
                    view: self.view,
                    received,
                    progress,
                },
            );
        }
        if let Progress::Confirmed { ack, .. } = progress {
            self.count.poll(common, self.view, ack);
        }
    }

    /// Panics unless the last ack was one that rules 1, 9 and 13 allow. Call it right after
    /// [`poll`](Self::poll).
    pub fn check_invariants(&self, common: &Common, log_state: &LogState) {
        assert_eq!(
            self.view, common.hard_state.view,
            "a backup is in another view"
        );
        if let Some(Progress::Confirmed { ack: Some(ack), .. }) = self.said {
            let durable = log_state.durable;
            assert!(common.confirmed, "a suspect replica has acked");
            assert_eq!(
                durable.hard_state.log_view, self.view,
                "an ack came before the view was installed"
            );
            assert!(
                ack.blocks <= durable.head.blocks,
                "an ack is beyond the superblock's head"
            );
        }
    }

    /// The head through which we must hold the view's log to be confirmed, once that is known.
    fn proof(&mut self, common: &mut Common) -> Option<Head> {
        let PathToConfirmation::Polling {
            agreeing,
            primary_head,
            retry_timer,
        } = &mut self.path
        else {
            return Some(self.start);
        };
        let proof = primary_head.filter(|_| agreeing.len() >= common.quorums.witnesses());
        if proof.is_none() && retry_timer.fires(common) {
            common.broadcast(common.peers(), Message::Recovery { asker: common.boot });
        }
        proof
    }
}
