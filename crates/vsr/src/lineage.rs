//! The names of the cold starts that a log has been through (rule 19).
//!
//! A copy of a cluster's disks has to start cold, and its disks note that start's name before they
//! store any of its entries. The real cluster's disks never learn the name. That tells a copy's log
//! from the real one even if it only extends the real log, so that no hash differs.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{ReplicaId, ReplicaSet, View};

use crate::BootId;
use crate::config::MAX_COLD_STARTS;

/// The name of a cold start: a view change in which too few replicas were caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StartName {
    /// The view that it started.
    pub view: View,
    /// The candidate's boot ID. A copy of the cluster may use the same view, but draws another ID.
    pub candidate: BootId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Start {
    name: StartName,
    /// The replicas that are known to have flushed the name.
    roll: ReplicaSet,
    /// Whether the replica has since installed a view that does not have the name.
    is_dropped: bool,
}

/// The cold starts that one replica, or one view, knows of.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The list is complete from this view on. An earlier name may be missing although it is real.
    complete_from: View,
    /// In order of their views.
    starts: Vec<Start>,
}

impl Lineage {
    /// The lineage of a replica that has installed `log_view` and has no note of how it got there.
    pub fn unknown_through(log_view: View) -> Self {
        Self {
            complete_from: View(log_view.0.saturating_add(1)),
            starts: Vec::new(),
        }
    }

    /// Admits that cold starts up to `view` may have gone unnoted.
    pub fn doubt_through(&mut self, view: View) {
        self.complete_from = self.complete_from.max(View(view.0.saturating_add(1)));
    }

    /// The cold starts that the log may have been through.
    pub fn names(&self) -> impl Iterator<Item = StartName> + Clone {
        let kept = self.starts.iter().filter(|start| !start.is_dropped);
        kept.map(|start| start.name)
    }

    /// Adds the names of a view. A replica flushes the result before it stores that view's blocks.
    pub fn follow(&mut self, view: &Self) {
        self.complete_from = self.complete_from.max(view.complete_from);
        for start in view.starts.iter().filter(|start| !start.is_dropped) {
            self.add(start.name, start.roll);
        }
    }

    /// Drops the names that a view lacks, once the replica's log is that view's.
    pub fn install(&mut self, view: &Self) {
        self.complete_from = view.complete_from;
        for start in &mut self.starts {
            start.is_dropped |= view.lacks(start.name);
        }
        self.follow(view);
    }

    /// Puts `replica` on the roll of each name that is in the lineage which it has `flushed`.
    pub fn enrol(&mut self, replica: ReplicaId, flushed: &Self) {
        for start in &mut self.starts {
            if flushed.find(start.name).is_some() {
                start.roll.insert(replica);
            }
        }
    }

    /// Adds the name of the cold start that begins a view.
    pub fn begin(&mut self, name: StartName) {
        self.add(name, ReplicaSet::NONE);
    }

    /// Whether the log is sure not to have been through a cold start.
    pub fn lacks(&self, name: StartName) -> bool {
        name.view >= self.complete_from && self.find(name).is_none_or(|start| start.is_dropped)
    }

    /// Whether `replica`, whose lineage is `theirs`, has never seen a name although it is on that
    /// name's roll. The two disks then cannot both be current disks of one cluster.
    pub(crate) fn is_disowned_by(&self, replica: ReplicaId, theirs: &Self) -> bool {
        self.starts.iter().any(|start| {
            !start.is_dropped
                && start.roll.contains(replica)
                && theirs.lacks(start.name)
                && theirs.find(start.name).is_none()
        })
    }

    /// The first view from which no name is missing.
    pub(crate) fn complete_from(&self) -> View {
        self.complete_from
    }

    /// The lineage that a view inherits from this one, with only the names that pass `keeps`.
    pub(crate) fn inherit(&self, keeps: impl Fn(StartName) -> bool) -> Self {
        let mut heir = self.clone();
        heir.starts
            .retain(|start| !start.is_dropped && keeps(start.name));
        heir
    }

    fn find(&self, name: StartName) -> Option<&Start> {
        self.starts.iter().find(|start| start.name == name)
    }

    fn add(&mut self, name: StartName, roll: ReplicaSet) {
        if let Some(start) = self.starts.iter_mut().find(|start| start.name == name) {
            start.roll = start.roll.iter().chain(roll.iter()).collect();
            start.is_dropped = false;
            return;
        }
        let place = self.starts.partition_point(|it| it.name.view <= name.view);
        let start = Start {
            name,
            roll,
            is_dropped: false,
        };
        self.starts.insert(place, start);
        if self.starts.len() > MAX_COLD_STARTS {
            let oldest = self.starts.remove(0);
            self.doubt_through(oldest.name.view);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(view: u64) -> StartName {
        StartName {
            view: View(view),
            candidate: BootId(view),
        }
    }

    fn through(views: impl IntoIterator<Item = u64>) -> Lineage {
        let mut lineage = Lineage::unknown_through(View(0));
        views.into_iter().for_each(|it| lineage.begin(name(it)));
        lineage
    }

    #[test]
    fn a_replica_with_no_note_lacks_only_the_starts_after_its_log_view() {
        let lineage = Lineage::unknown_through(View(7));
        assert!(!lineage.lacks(name(7)));
        assert!(lineage.lacks(name(8)));
    }

    #[test]
    fn a_name_is_kept_until_a_view_without_it_is_installed_and_is_never_disowned() {
        let mut holder = through([1, 2]);
        let mut replica = holder.clone();
        holder.enrol(ReplicaId(3), &replica);

        replica.follow(&through([1, 3]));
        assert!(replica.names().eq([1, 2, 3].map(name)));
        replica.install(&through([1, 3]));
        assert!(replica.lacks(name(2)));
        assert!(!holder.is_disowned_by(ReplicaId(3), &replica));
        assert!(holder.is_disowned_by(ReplicaId(3), &through([1])));
    }

    #[test]
    fn a_full_list_fits_in_a_block_and_does_not_deny_the_names_that_it_has_forgotten() {
        let lineage = through(1..=1000);
        assert_eq!(lineage.names().count(), MAX_COLD_STARTS);
        assert!(borsh::to_vec(&lineage).unwrap().len() < 4000);
        assert!((1..=1000).all(|view| !lineage.lacks(name(view))));
    }
}
