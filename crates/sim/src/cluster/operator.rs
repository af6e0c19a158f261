//! The operator who ends a cluster's waits, by making the decision that a replica's status names.

use std::collections::BTreeSet;

use mendlog_base::{Hash, ReplicaId, ReplicaSet};
use mendlog_offline::restore::Token;
use mendlog_replica::{Blocked, Call, Reply, Role, Wait, WaitKind};

use super::Cluster;
use crate::check::{Guarantee, ensure};
use crate::{Machine, millis, numbers, seconds};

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
        if kind == WaitKind::OldDisks {
            let Token(hash) = wait.decision.subject.parse().expect("it names a hash");
            return self.recover_to_branch(hash);
        }
        if kind == WaitKind::Store {
            assert!(self.try_drop_anchor(&wait.decision.subject), "{wait}");
            return self.settle();
        }
        let reply = self.ask(replica, Call::EndWait(wait.decision.clone()));
        assert_eq!(reply, Ok(Reply::WaitEnded { was_waiting: true }));
        for other in self.running().iter().filter(|it| it.0 != replica) {
            self.world.call(other, Call::EndWait(wait.decision.clone()));
        }
        self.settle()
    }

    /// Stops the replicas, recovers every disk to the log that ends with the block `hash`, starts the
    /// same replicas, and opens the ledger.
    #[track_caller]
    fn recover_to_branch(&mut self, hash: Hash) -> &mut Self {
        let running = numbers(self.running());
        self.stop(running.clone());
        let sources = self.recovery_sources(self.all()).expect("a survey failed");
        let plan = self.recover_from(&sources, Some(hash));
        self.start(running).open(&plan)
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

    /// From now on, the operator ends every wait of this kind that has a cause, within half a second.
    pub fn always_end_waits(&mut self, kind: WaitKind) -> &mut Self {
        self.operator.kinds.push(kind);
        self.note_causes();
        self
    }

    #[track_caller]
    pub(super) fn run_until_waiting(&mut self, kind: WaitKind) -> (u8, Wait) {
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
        self.note_causes();
        for replica in self.running().iter() {
            let wait = self.status(replica.0).wait;
            if let Some(wait) = wait.filter(|it| self.operator.kinds.contains(&it.decision.kind)) {
                match wait.decision.kind {
                    WaitKind::Log => self.check_doubt(&wait),
                    WaitKind::Time => ensure!(
                        !self.world.real_time.is_running(&self.world.setup),
                        Guarantee::Live,
                        "a quorum of clocks has always been right, and yet {wait}"
                    ),
                    WaitKind::Store if !self.may_start_cold() => continue,
                    WaitKind::Store if !self.attend_to_anchors(&wait) => continue,
                    _ => {}
                }
                self.world.call(replica, Call::EndWait(wait.decision));
            }
        }
    }

    /// Notes which disks could cause a doubt, and which processes have served.
    fn note_causes(&mut self) {
        let now = self.world.now();
        self.note_wrong_disks();
        let is_any = |test: fn(&Machine) -> bool| self.world.machines.iter().any(test);
        // An empty disk leaves a bare majority only at an odd size. It may also have replaced a wrong one.
        let doubts_empty = self.world.setup.replicas % 2 == 1 || self.has_unsound_disk();
        if !self.operator.heard_wrong.is_empty() || doubts_empty && is_any(|it| it.condition.empty)
        {
            self.operator.unsound_at = Some(now);
        }

        if self.leader().is_none() && self.world.has_damaged_tail() {
            self.operator.damaged_tail_at = Some(now);
            // Like an empty disk, such a log leaves a bare majority only at an odd size.
            if self.world.setup.replicas % 2 == 1 && self.world.has_lost_tail() {
                self.operator.lost_tail_at = Some(now);
            }
        }

        // Backups of the previous release clear a view by themselves, even while its primary waits.
        let leader = self.leader().map(|it| self.status(it));
        let Some(view) = leader
            .filter(|it| !matches!(it.blocked, Some(Blocked::Starting | Blocked::Waiting(_))))
            .map(|it| it.view)
        else {
            return;
        };
        for replica in self.running().iter() {
            let status = self.status(replica.0);
            let is_member =
                matches!(status.role, Role::Primary | Role::Backup) && status.view == view;
            if is_member && status.wait.is_none() {
                self.operator.served.insert(self.process_of(replica));
            }
        }
    }

    /// Notes the wrong disks on which a replica has run. Until then, the others cannot know of one.
    fn note_wrong_disks(&mut self) {
        let world = &self.world;
        let operator = &mut self.operator;
        let boots = Vec::from_iter(world.machines.iter().map(Machine::boots));
        let wrong = world.those(|it| it.condition.old || it.foreign || it.has_old_lineage);
        let may_have_run = |it: &ReplicaId| {
            operator.heard_wrong.contains(*it)
                || operator.were_up.contains(*it)
                || operator.boots.get(it.index()) != Some(&boots[it.index()])
        };
        operator.heard_wrong = wrong.iter().filter(may_have_run).collect();
        operator.were_up = world.those(Machine::is_up);
        operator.boots = boots;
    }

    fn process_of(&self, replica: ReplicaId) -> (ReplicaId, u64) {
        (replica, self.world.machines[replica.index()].boots())
    }

    /// Whether enough processes have yet to serve for a view to start cold. The cluster must end any
    /// other wait for a store by itself.
    fn may_start_cold(&self) -> bool {
        let setup = &self.world.setup;
        let processes = self.running().iter().map(|it| self.process_of(it));
        let new = processes.filter(|it| !self.operator.served.contains(it));
        new.count() >= 2 * setup.quorum() - usize::from(setup.replicas)
    }

    fn has_unsound_disk(&self) -> bool {
        self.is_recent(self.operator.unsound_at)
    }

    /// A status can lag behind the view that has ended its wait.
    fn is_recent(&self, cause: Option<std::time::Duration>) -> bool {
        cause.is_some_and(|at| self.world.now() - at < seconds(5))
    }

    /// Checks that a doubt about the log has a cause, so that the operator hides no needless wait.
    fn check_doubt(&self, wait: &Wait) {
        ensure!(
            self.world.setup.replicas % 2 == 1 || !wait.doubt.contains("the rest are too few"),
            Guarantee::Live,
            "a majority of an even number is never bare, and yet {wait}"
        );
        ensure!(
            self.has_unsound_disk()
                || wait.doubt.contains("have lost their last blocks")
                    && self.is_recent(self.operator.damaged_tail_at)
                || wait.doubt.contains("end in a block that is intact nowhere")
                    && self.is_recent(self.operator.lost_tail_at),
            Guarantee::Live,
            "no disk gives cause for a doubt, and yet {wait}"
        );
    }
}

/// The waits that the operator ends unasked, and when the operator next looks for them.
#[derive(Default)]
pub(super) struct Operator {
    /// The incarnation that a recovery has left closed, because it may have lost entries.
    pub to_open: Option<u64>,
    /// How many plans the operator has confirmed.
    pub confirmations: u64,
    /// The incarnation and last block of each loss that the plans carried out so far have listed.
    pub given_up: Vec<(Option<u64>, mendlog_base::Hash)>,
    /// Whether plans are carried out with no fence.
    pub skips_fence: bool,
    kinds: Vec<WaitKind>,
    due: std::time::Duration,
    /// The replicas whose disks are old or another cluster's, and that may have run on them.
    heard_wrong: ReplicaSet,
    /// The replicas that were up when the operator last looked, and each one's boot number then.
    were_up: ReplicaSet,
    boots: Vec<u64>,
    /// When some disk was last seen that could cause a doubt about the log.
    unsound_at: Option<std::time::Duration>,
    /// When some disk was last seen to have lost the end of its log, while there was no primary.
    damaged_tail_at: Option<std::time::Duration>,
    /// The same, for a block that no disk had intact, in a cluster of odd size.
    lost_tail_at: Option<std::time::Duration>,
    /// The replica and the boot number of each process that was seen serving.
    served: BTreeSet<(ReplicaId, u64)>,
}

impl Operator {
    /// Remembers what a plan that has been carried out has given up.
    pub fn note_given_up(&mut self, plan: &mendlog_offline::restore::Plan) {
        let losses = plan.report().given_up();
        (self.given_up).extend(losses.map(|it| (it.incarnation, it.id)));
    }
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
