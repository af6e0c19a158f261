//! Finds a time in a log that begins with [loaded transfers](mendlog_ledger::Loading), whose kept times are earlier
//! than their blocks'.

use std::ops::RangeInclusive;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{LoadedStretch, Outcome};
use mendlog_store::Damage;

use super::LogReader;

/// A range of time that reaches this far has no end. It is the most that every language's integers hold.
pub(crate) const NO_END: Timestamp = Timestamp(i64::MAX as u64);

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

    /// Returns two positions, such that the entries after `after` which are shown within `times` are
    /// all after the first and at or before the second.
    ///
    /// A load's accounts, controls and refusals have the times at which they were logged, and lie among
    /// transfers with much older ones. So the caller must still test each entry's time.
    pub fn range_of(
        &self,
        times: &RangeInclusive<Timestamp>,
        after: Position,
    ) -> Result<(Position, Position), Damage> {
        let loading = (self.loading)();
        let stretches = loading.stretches();
        let has_loaded_left = stretches.last().is_some_and(|it| it.last > after);
        // The position of a time among the loaded transfers, and among the other entries.
        let find = |time| -> Result<_, Damage> {
            let logged = self.last_logged_by(time)?;
            match has_loaded_left {
                true => Ok((self.position_at(time)?, logged)),
                false => Ok((logged, logged)),
            }
        };
        // A feed that is resumed past the epoch of its start must not wait for the archive to say
        // where in that epoch the start is.
        let epochs = &self.catalog.epochs;
        let passed = epochs.partition_point(|epoch| epoch.end.position <= after);
        let passed_time = epochs[..passed].last().map(|it| it.end.time);
        let (kept_start, logged_start) = match times.start().0.checked_sub(1).map(Timestamp) {
            Some(earlier) if has_loaded_left || passed_time <= Some(earlier) => find(earlier)?,
            _ => (after, after),
        };
        let (kept_end, logged_end) = match *times.end() {
            end if end < NO_END => find(end)?,
            _ => (Position(u64::MAX), Position(u64::MAX)),
        };
        if logged_start >= logged_end {
            return Ok((kept_start.max(after), kept_end));
        }
        let mut start = kept_start.min(logged_start).max(after);
        let next = stretches.get(stretches.partition_point(|it| it.last <= start));
        if let Some(stretch) = next.filter(|it| it.first.0 - 1 <= start.0) {
            start = start.max(kept_start.min(stretch.last));
        }
        Ok((start, kept_end.max(logged_end)))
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
