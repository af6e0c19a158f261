//! The incarnations from which one log descends, and how much of each it kept.
//!
//! No hash leads back across a hole. The sources also hold logs that restores have cut off or undone,
//! and their blocks look just as committed, so the search before a hole must pass over those.

use std::collections::BTreeMap;

use mendlog_archive::MetadataError;
use mendlog_datadir::Founding;

use super::pool::Pool;
use super::{Plan, RestoreError};

/// For an incarnation and each of its ancestors, how many blocks of that one's log it may have.
pub(super) struct Lineage(BTreeMap<u64, u64>);

impl Lineage {
    /// Follows the plans and origins back from `wanted`.
    pub fn of(pool: &Pool, wanted: Founding) -> Result<Self, RestoreError> {
        let plans = pool.all_plans()?;
        let mut limits = BTreeMap::new();
        let mut open = BTreeMap::from([(wanted.incarnation, u64::MAX)]);
        while let Some((child, limit)) = open.pop_last() {
            limits.insert(child, limit);
            let parents = parents(pool, &plans, pool.founding(child))?;
            for (parent, shared) in parents.into_iter().filter(|it| it.0 < child) {
                let known = open.entry(parent).or_default();
                *known = limit.min(shared).max(*known);
            }
        }
        Ok(Self(limits))
    }

    /// How many blocks may be taken from a source of this incarnation. A disk that has lost its
    /// superblock has no `owner`, and may be of any.
    pub fn limit(&self, owner: Option<u64>) -> u64 {
        owner.map_or(u64::MAX, |it| self.0.get(&it).copied().unwrap_or(0))
    }
}

/// The incarnations whose blocks `child` took over, each with how many.
fn parents(pool: &Pool, plans: &[Plan], child: Founding) -> Result<Vec<(u64, u64)>, RestoreError> {
    if let Some(plan) = plans.iter().find(|it| it.founding == child) {
        let kept = (plan.report.as_ref()).map_or(plan.parent, |_| plan.kept_incarnation());
        let archived = (plan.parent, plan.fork.blocks);
        return Ok(vec![(kept, plan.chain.end().blocks), archived]);
    }
    for (_, archive) in pool.archives().filter(|it| it.0 == child) {
        if let Some(fork) = MetadataError::allow_lost(archive.origin())?.and_then(|it| it.parent) {
            return Ok(vec![(fork.incarnation, fork.head.blocks)]);
        }
    }
    // Nothing says where it came from, so it may be from any earlier one.
    let earlier = (pool.foundings.iter()).filter(|it| it.generation() < child.generation());
    Ok(earlier.map(|it| (it.incarnation, u64::MAX)).collect())
}
