//! Checks that the operator is not sent to `recover`, `restore` or `accept-loss`, each of which can
//! give up payments, for a fault that something less would cure.

use super::Cluster;
use crate::millis;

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
