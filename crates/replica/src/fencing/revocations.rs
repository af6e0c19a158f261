//! Counts the revocations of a cluster's clearance, and decides which of them apply to this process.
//!
//! Every process takes up the highest count that it hears. The count is lost in a cold start, so a
//! replica that missed one can bring back a higher count. That revocation names an earlier cold start,
//! and ends nothing.

use mendlog_replica_api::message::{ClearanceNames, ElectionId};

/// What this process knows of revocations.
#[derive(Default)]
pub(super) struct Revocations {
    count: u32,
    names: ClearanceNames,
}

impl Revocations {
    /// The value of [`Clearance::revocations`](mendlog_replica_api::message::Clearance::revocations).
    pub fn count(&self) -> u32 {
        self.count
    }

    /// The names to send with it.
    pub fn names(&self) -> ClearanceNames {
        self.names
    }

    /// Records the cold start from which this process's clearance descends.
    pub fn set_cold_start(&mut self, name: Option<ElectionId>) {
        self.names.cold_start = name;
    }

    /// Counts a revocation that this process makes in the cleared `view`.
    pub fn add(&mut self, view: ElectionId) {
        self.count = self.count.saturating_add(1);
        self.names.revoked_start = self.names.cold_start.take();
        self.names.revoked_view = Some(view);
    }

    /// Takes up a voter's count. Returns whether this process has lost its clearance. `view` is its
    /// latest view, if that is cleared.
    pub fn hear(&mut self, count: u32, names: ClearanceNames, view: Option<ElectionId>) -> bool {
        let own = self.names;
        let has_missed_ours = names.cold_start.is_some() && names.cold_start == own.revoked_start;
        if has_missed_ours && own.cold_start.is_none() && count >= self.count {
            // That peer has this count from a late revocation.
            self.count = count.saturating_add(1);
        }
        if count <= self.count {
            return false;
        }
        self.count = count;
        let is_of_another_start = names
            .revoked_start
            .zip(own.cold_start)
            .is_some_and(|it| it.0 != it.1);
        // A process that has left a view cannot rejoin it, so the whole view must end.
        let is_late = is_of_another_start && (view.is_none() || view != names.revoked_view);
        self.names = match is_late {
            true => ClearanceNames {
                cold_start: own.cold_start,
                ..names
            },
            false => ClearanceNames {
                cold_start: None,
                revoked_view: view.or(names.revoked_view),
                ..names
            },
        };
        !is_late
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::View;

    use super::*;

    fn view(number: u64) -> ElectionId {
        ElectionId {
            view: View(number),
            voters: 0,
        }
    }

    fn cleared_by(cold_start: u64) -> Revocations {
        let mut process = Revocations::default();
        process.set_cold_start(Some(view(cold_start)));
        process
    }

    #[test]
    fn a_late_revocation_ends_nothing_and_hides_no_other_with_its_count() {
        let [mut late, mut finder, mut primary] = [1, 5, 5].map(cleared_by);
        late.add(view(2));
        finder.add(view(6));
        assert!(!primary.hear(late.count, late.names, Some(view(7))));

        finder.hear(primary.count, primary.names, None);

        assert!(primary.hear(finder.count, finder.names, Some(view(7))));
    }
}
