//! Checks that the operator is not sent to `recover`, `restore` or `accept-loss`, each of which can
//! give up payments, for a fault that something less would cure.

use mendlog_base::ReplicaSet;

use super::Cluster;
use crate::{millis, numbers};

/// Asserts that something which a replica has told the operator names none of those commands.
#[track_caller]
pub fn assert_no_last_resort(said: &str) {
    for command in ["mendlog recover", "mendlog restore", "accept-loss"] {
        assert!(
            !said.contains(command),
            "the advice is `{command}`, although less would do: {said}"
        );
    }
}

impl Cluster {
    /// Asserts, five times a second for the rest of the test, that no replica's status names a last
    /// resort. Reading a status changes nothing.
    pub fn forbid_last_resorts(&mut self) -> &mut Self {
        self.advice_due = Some(self.world.now());
        self
    }

    /// Asserts that one of these replicas comes to serve, or that all of them come to say what is wrong.
    pub(crate) fn assert_serves_or_says_why(&mut self, among: ReplicaSet) {
        let before = self.world.truth.commit_position();
        let is_settled = |cluster: &Cluster| {
            let mut statuses = among
                .iter()
                .filter_map(|it| cluster.world.machines[it.index()].status());
            cluster.world.truth.commit_position() > before
                || statuses.all(|it| !it.trouble.is_empty())
        };
        if !self.wait(Self::RECOVERY, millis(100), is_settled) {
            self.assert_served_by(numbers(among));
        }
    }

    pub(super) fn check_advice(&mut self) {
        let now = self.world.now();
        let Some(due) = self.advice_due.as_mut().filter(|due| **due <= now) else {
            return;
        };
        *due = now + millis(200);
        for status in self.world.machines.iter().filter_map(|it| it.status()) {
            let others = status.warnings.iter().chain(&status.notices);
            others
                .chain([&status.trouble])
                .for_each(|said| assert_no_last_resort(said));
        }
    }
}
