//! The operator who ends a cluster's waits, by making the decision that a replica's status names.

use mendlog_replica::{Call, Reply, Wait, WaitKind};

use super::Cluster;
use crate::check::{Guarantee, ensure};
use crate::{DiskCondition, millis, seconds};

impl Cluster {
    /// A running replica that has a wait of this kind, and that wait.
    pub fn find_wait(&self, kind: WaitKind) -> Option<(u8, Wait)> {
        self.running().iter().find_map(|replica| {
            let wait = self.status(replica.0).wait?;
            (wait.decision.kind == kind).then_some((replica.0, wait))
        })
    }

    /// Asserts that the cluster comes to a wait of this kind, and then refuses writes and reads.
    #[track_caller]
    pub fn assert_waits(&mut self, kind: WaitKind) -> &mut Self {
        self.run_until_waiting(kind);
        self.assert_refuses_reads().assert_refuses_writes()
    }

    /// Runs until the cluster has a wait of this kind, and makes the decision that ends it.
    #[track_caller]
    pub fn end_wait(&mut self, kind: WaitKind) -> &mut Self {
        let (replica, wait) = self.run_until_waiting(kind);
        let reply = self.ask(replica, Call::EndWait(wait.decision.clone()));
        assert_eq!(reply, Ok(Reply::WaitEnded { was_waiting: true }));
        for other in self.running().iter().filter(|it| it.0 != replica) {
            self.world.call(other, Call::EndWait(wait.decision.clone()));
        }
        self.settle()
    }

    /// Asserts that no view forms until the operator accepts the latest log, and accepts it.
    #[track_caller]
    pub fn accept_log(&mut self) -> &mut Self {
        self.assert_waits(WaitKind::Log).end_wait(WaitKind::Log)
    }

    /// Does that if the cluster has three replicas, since only they wait for one empty disk.
    #[track_caller]
    pub fn accept_log_of_three(&mut self) -> &mut Self {
        if self.all().len() == 3 {
            self.accept_log();
        }
        self
    }

    /// Asserts that the cluster waits for a store and answers no read. Then waives each such store.
    #[track_caller]
    pub fn waive_stores(&mut self) -> &mut Self {
        self.run_until_waiting(WaitKind::Store);
        self.assert_refuses_reads().end_wait(WaitKind::Store);
        if self.find_wait(WaitKind::Store).is_some() {
            self.end_wait(WaitKind::Store);
        }
        self
    }

    /// From now on, the operator ends every wait of this kind within half a second.
    pub fn always_end_waits(&mut self, kind: WaitKind) -> &mut Self {
        self.operator.kinds.push(kind);
        self
    }

    #[track_caller]
    fn run_until_waiting(&mut self, kind: WaitKind) -> (u8, Wait) {
        let what = format!("the cluster has a wait of the kind {kind:?}");
        self.run_until(&what, |cluster| cluster.find_wait(kind).is_some());
        self.find_wait(kind).expect("there is one")
    }

    /// Makes the decisions that [`Self::always_end_waits`] has asked for.
    pub(super) fn attend(&mut self) {
        let now = self.world.now();
        if self.operator.kinds.is_empty() || now < self.operator.due {
            return;
        }
        self.operator.due = now + millis(500);
        let unsound = self
            .world
            .those(|it| it.condition != DiskCondition::default());
        if !unsound.is_empty() {
            self.operator.unsound_at = Some(now);
        }
        for replica in self.running().iter() {
            let wait = self.status(replica.0).wait;
            if let Some(wait) = wait.filter(|it| self.operator.kinds.contains(&it.decision.kind)) {
                if wait.decision.kind == WaitKind::Log {
                    self.check_doubt(&wait);
                }
                self.world.call(replica, Call::EndWait(wait.decision));
            }
        }
    }

    /// Checks that a doubt about the log has a cause, so that the operator hides no needless wait.
    fn check_doubt(&self, wait: &Wait) {
        // A status can lag behind the view that has ended its wait.
        let is_recent = |at| self.world.now() - at < seconds(5);
        ensure!(
            self.operator.unsound_at.is_some_and(is_recent)
                || wait.doubt.contains("have lost their last blocks"),
            Guarantee::Live,
            "no disk is old or empty, and yet {wait}"
        );
    }
}

/// The waits that the operator ends unasked, and when the operator next looks for them.
#[derive(Default)]
pub(super) struct Operator {
    kinds: Vec<WaitKind>,
    due: std::time::Duration,
    /// When some disk was last seen to be old or empty.
    unsound_at: Option<std::time::Duration>,
}

impl Operator {
    pub(super) fn next_due(&self) -> std::time::Duration {
        if self.kinds.is_empty() {
            std::time::Duration::MAX
        } else {
            self.due
        }
    }
}
