//! Ties the operator's consent to a loss to the log blocks that were missing when it was given.
//!
//! The entry only counts epochs. So a replica that meets a loss searches the archive for others, and
//! the consent covers what it has found by the time that the entry is logged. It then goes through those
//! epochs once, and names the covered blocks in *loss notes* in the buckets. Any other missing block stops
//! writes. So a later loss, a lost note, or a restart on the way, makes the cluster ask again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mendlog_base::Hash;
use mendlog_replica_api::config::LOSS_CONSENT_LIFE;
use mendlog_state::LossConsent;
use mendlog_store::{Address, BlockRef, Damage, Flaw};

use super::ReplicaContext;
use super::task::{Failure, Tools};

/// A set of log blocks, by their indexes. It holds ranges, since a whole archive may be lost.
#[derive(Clone, Default)]
pub(super) struct LogBlocks {
    /// The end of each range, by its start. No two overlap.
    ends: BTreeMap<u64, u64>,
}

impl LogBlocks {
    pub fn contains(&self, index: u64) -> bool {
        let before = self.ends.range(..=index).next_back();
        before.is_some_and(|(_, &end)| index < end)
    }

    pub fn insert(&mut self, index: u64) {
        self.insert_range(index, index + 1);
    }

    pub fn extend(&mut self, other: &Self) {
        for (&start, &end) in &other.ends {
            self.insert_range(start, end);
        }
    }

    fn insert_range(&mut self, mut start: u64, mut end: u64) {
        while let Some((&other_start, &other_end)) = self.ends.range(..=end).next_back()
            && other_end >= start
        {
            self.ends.remove(&other_start);
            start = start.min(other_start);
            end = end.max(other_end);
        }
        self.ends.insert(start, end);
    }
}

/// How far consent reaches in the epoch of one step.
pub(super) enum Excuses {
    /// The log has no consent for this epoch, so a note counts for nothing.
    Nothing,
    /// The blocks that a note names.
    Noted,
    /// Those, and these, which were missing when a consent was given. The step names them in a note.
    Consented(Arc<LogBlocks>),
}

impl Excuses {
    /// Whether the log block at `index` needs no note to be excused.
    pub fn covers(&self, index: u64) -> bool {
        matches!(self, Self::Consented(blocks) if blocks.contains(index))
    }
}

/// Tells a consent that is being given from one that is replayed.
#[derive(Default)]
pub(super) struct ConsentWatch {
    seen: Option<LossConsent>,
    was_up_to_date: bool,
}

impl ConsentWatch {
    /// Returns the number of epochs in a consent that has just been given, if there is one.
    pub fn poll(&mut self, replica: ReplicaContext) -> Option<u32> {
        let is_live = std::mem::replace(&mut self.was_up_to_date, replica.is_up_to_date);
        let consent = replica.checkpoints.state_machine()?.loss_consent()?;
        if self.seen.is_some_and(|it| it.position >= consent.position) {
            return None;
        }
        self.seen = Some(consent);
        (is_live && replica.wall < consent.time + LOSS_CONSENT_LIFE).then_some(consent.epochs)
    }
}

/// The index and hash of each log block that a step with this `failure` lacks. `missing` has the blocks
/// that the step could not read, if it got that far.
pub(super) fn lost_blocks(failure: &Failure, missing: &[BlockRef]) -> BTreeSet<(u64, Hash)> {
    let Failure::MissingEntries(damage, index) = failure else {
        return BTreeSet::new();
    };
    match damage.block.address {
        Address::Log(_) => {
            let blocks = missing.iter().chain([&damage.block]);
            blocks.map(|it| (it.address.index(), it.hash)).collect()
        }
        // The table that had the block's hash is lost too.
        Address::Table(..) => BTreeSet::from([(*index, Hash::ZERO)]),
    }
}

/// Decides whether the entries that a step lacks have been given up. `missing` is as for [`lost_blocks`].
pub(super) fn judge(
    tools: &Tools,
    excuses: &Excuses,
    failure: Failure,
    missing: &[BlockRef],
) -> Failure {
    let Failure::MissingEntries(damage, index) = failure else {
        return failure;
    };
    if matches!(excuses, Excuses::Nothing) {
        return failure;
    }
    let lost = lost_blocks(&failure, missing);
    let mut unexcused = lost.clone();
    let excuse = |blocks: &mut BTreeSet<(u64, Hash)>, noted: Vec<(u64, Hash)>| {
        blocks.retain(|&(index, hash)| {
            !(noted.iter()).any(|it| it.0 == index && (it.1 == hash || hash == Hash::ZERO))
        })
    };
    let part = index / tools.archive.part_blocks();
    match tools.archive.noted_losses(part) {
        Ok(noted) => excuse(&mut unexcused, noted),
        Err(outage) => return outage.into(),
    }
    if unexcused.is_empty() {
        return Failure::GivenUp(damage, index);
    }
    unexcused.retain(|it| !excuses.covers(it.0));
    let own = tools.archive.bucket().name();
    for other in (tools.reader.archives().iter()).filter(|it| it.bucket().name() != own) {
        if unexcused.is_empty() {
            break;
        }
        let Ok(noted) = other.noted_losses(part) else {
            let flaw = Flaw::Unreachable;
            return Damage { flaw, ..damage }.into();
        };
        excuse(&mut unexcused, noted);
    }
    // The block that stops writes must be one that the consent does not cover.
    if let Some(&(first, _)) = unexcused.first() {
        return Failure::MissingEntries(damage, first);
    }
    match tools.archive.put_loss_note(part, &Vec::from_iter(lost)) {
        Ok(()) => Failure::GivenUp(damage, index),
        Err(outage) => outage.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_of_blocks_has_just_what_was_put_in_it_and_merges_neighbours() {
        let [mut all, mut more] = [(); 2].map(|()| LogBlocks::default());
        [7, 3, 5, 3].into_iter().for_each(|it| all.insert(it));
        [4, 5, 6, 10].into_iter().for_each(|it| more.insert(it));

        all.extend(&more);

        let held = Vec::from_iter((0..12).filter(|&it| all.contains(it)));
        assert_eq!(held, [3, 4, 5, 6, 7, 10]);
        assert_eq!(all.ends.len(), 2);
    }
}
