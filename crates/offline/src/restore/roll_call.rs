//! Finds out whether the cluster that a restore would replace is still running.
//!
//! Such a cluster goes on acknowledging payments until its next probe of the archive, and the
//! restored ledger would lack them.

use mendlog_archive::{Addresses, Roster};

use super::search::listed_end;
use super::source::Sources;
use super::{Plan, RestoreError};

/// A request, written to the archive, that every running replica of the ledger show itself.
pub struct RollCall {
    archives: Vec<mendlog_archive::Archive>,
    number: u64,
    /// Where the archived log ended when the request was made.
    log_end: u64,
}

impl RollCall {
    /// Writes the request. `number` must be freshly random.
    pub fn begin(plan: &Plan, sources: &Sources, number: u64) -> Result<Self, RestoreError> {
        let archives = plan.archives(&sources.without_unused_stores()?, plan.parent);
        let log_end = listed_end(&archives)?;
        for archive in &archives {
            archive.call_roll(number)?;
        }
        Ok(Self {
            archives,
            number,
            log_end,
        })
    }

    /// Where the ledger's replicas have said that they listen. The caller should ask there too,
    /// since a replica that can no longer write to the archive cannot answer the request.
    pub fn addresses(&self) -> Result<Vec<Addresses>, RestoreError> {
        let mut found = Vec::new();
        for bucket in self.archives.iter().map(|it| it.bucket()) {
            found.extend(Roster::read(bucket)?.addresses(bucket)?);
        }
        Ok(found)
    }

    /// Whether a replica has shown itself. A running one does so within
    /// `ROLL_CALL_WAIT`, if it can write to the archive. A replica of an
    /// earlier release does not answer, and shows itself only by uploading entries.
    pub fn is_answered(&self) -> Result<bool, RestoreError> {
        for archive in &self.archives {
            if archive.is_call_answered(self.number)? {
                return Ok(true);
            }
        }
        Ok(listed_end(&self.archives)? > self.log_end)
    }
}
