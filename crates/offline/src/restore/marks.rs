//! Finds which banks need not reconcile with a plan that loses nothing.
//!
//! A plan that leaves the ledger closed makes every bank's old transfers wait for that bank's mark. If it loses
//! nothing, the operator may give those marks, except to a bank that had yet to reconcile with an earlier plan.

use mendlog_base::Level;
use mendlog_datadir::Founding;

use super::{Plan, RestoreError, Sources};

impl Plan {
    /// If this plan loses nothing but leaves the ledger closed, the last earlier incarnation with which the banks
    /// had to reconcile, or 0 if there is none. Where that is in doubt, it is a later one.
    pub fn marks_stand_since(&self, sources: &Sources) -> Result<Option<u64>, RestoreError> {
        let report = self.report();
        if self.is_rehearsal || !report.leaves_closed || report.may_lose_entries() {
            return Ok(None);
        }
        let mut on_disks = Vec::new();
        let surveyed = sources.surveys.iter().map(|it| &it.disk);
        for disk in surveyed.chain(&sources.disks) {
            on_disks.extend(Self::on_disk(&**disk)?);
        }
        let mut incarnation = self.kept_incarnation();
        while incarnation != 0 {
            let founding = Founding {
                incarnation,
                ..self.founding
            };
            let stored = Self::read(sources, founding, self.cluster.geometry)?;
            let mut copies = on_disks.iter().chain(&stored);
            match copies.find(|it| it.founding == founding) {
                // No bank had to reconcile below level 6.
                Some(plan) if plan.level < Level::V6 => incarnation = 0,
                Some(plan) if plan.report.as_ref().is_some_and(|it| !it.leaves_closed) => {
                    incarnation = plan.kept_incarnation();
                }
                _ => break,
            }
        }
        Ok(Some(incarnation))
    }
}
