//! Finds a time in a log that begins with [loaded transfers](mendlog_ledger::Loading), whose kept times are earlier
//! than their blocks'.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{LoadedStretch, Outcome};
use mendlog_store::Damage;

use super::LogReader;

impl LogReader<'_> {
    /// Returns the position that divides the transfers [shown](crate::Entry::shown_time) at or before
    /// `time` from the later ones, or 0. Unless `time` is among the kept times, that is the last position
    /// which was logged by then.
    pub fn position_at(&self, time: Timestamp) -> Result<Position, Damage> {
        let loading = (self.loading)();
        let stretches = loading.stretches();
        let passed = stretches.partition_point(|it| it.latest <= time);
        let mut found = passed.checked_sub(1).map(|it| stretches[it].last);
        if let Some(stretch) = stretches.get(passed) {
            found = self.last_kept_by(stretch, time)?.or(found);
        }
        let found = match (found, stretches.get(passed)) {
            (Some(found), Some(_)) => found,
            (None, Some(first)) => self.last_logged_by(time)?.min(Position(first.first.0 - 1)),
            (found, None) => self.last_logged_by(time)?.max(found.unwrap_or_default()),
        };
        Ok(found.min(self.position))
    }

    /// The last position of a stretch whose kept time is at or before `time`.
    fn last_kept_by(
        &self,
        stretch: &LoadedStretch,
        time: Timestamp,
    ) -> Result<Option<Position>, Damage> {
        let mut candidates = stretch.first.0..stretch.last.min(self.position).0 + 1;
        let mut found = None;
        while !candidates.is_empty() {
            let middle = Position(candidates.start.midpoint(candidates.end - 1));
            let entries = self.entries(&[(middle, Some(Outcome::Accepted))])?;
            if entries.iter().all(|it| it.shown_time() <= time) {
                found = Some(middle);
                candidates.start = middle.0 + 1;
            } else {
                candidates.end = middle.0;
            }
        }
        Ok(found)
    }
}
