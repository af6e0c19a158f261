//! Ties the operator's consent to a loss to the log blocks that were missing when it was given.
//!
//! The entry only counts epochs. Each replica that sees it being logged goes through those epochs
//! once, and names the missing blocks in *loss notes* in the buckets. After that, a missing block stops
//! writes unless a note names it. So a lost note, or a restart on the way, makes the cluster ask again.

use std::collections::BTreeSet;

use mendlog_base::Hash;
use mendlog_replica_api::config::LOSS_CONSENT_LIFE;
use mendlog_state::LossConsent;
use mendlog_store::{Address, BlockRef, Damage, Flaw};

use super::ReplicaContext;
use super::task::{Failure, Tools};

/// How far consent reaches in the epoch of one step.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Excuses {
    /// The log has no consent for this epoch, so a note counts for nothing.
    Nothing,
    /// The blocks that a note names.
    Noted,
    /// Whatever is missing, which the step then names in a note.
    All,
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

/// Decides whether the entries that a step lacks have been given up. `missing` has the blocks that
/// the step could not read, if it got that far.
pub(super) fn judge(
    tools: &Tools,
    excuses: Excuses,
    failure: Failure,
    missing: &[BlockRef],
) -> Failure {
    let Failure::MissingEntries(damage, index) = failure else {
        return failure;
    };
    if excuses == Excuses::Nothing {
        return failure;
    }
    let lost = match damage.block.address {
        Address::Log(_) => {
            let blocks = missing.iter().chain([&damage.block]);
            BTreeSet::from_iter(blocks.map(|it| (it.address.index(), it.hash)))
        }
        // The table that had the block's hash is lost too.
        Address::Table(..) => BTreeSet::from([(index, Hash::ZERO)]),
    };
    let are_all_in = |noted: &[(u64, Hash)]| {
        lost.iter().all(|&(index, hash)| {
            (noted.iter()).any(|it| it.0 == index && (it.1 == hash || hash == Hash::ZERO))
        })
    };
    let part = index / tools.archive.part_blocks();
    let mut noted = match tools.archive.noted_losses(part) {
        Ok(noted) if are_all_in(&noted) => return Failure::GivenUp(damage, index),
        Ok(noted) => noted,
        Err(outage) => return outage.into(),
    };
    if excuses == Excuses::Noted {
        let own = tools.archive.bucket().name();
        for other in (tools.reader.archives().iter()).filter(|it| it.bucket().name() != own) {
            let Ok(more) = other.noted_losses(part) else {
                let flaw = Flaw::Unreachable;
                return Damage { flaw, ..damage }.into();
            };
            noted.extend(more);
        }
        if !are_all_in(&noted) {
            return failure;
        }
    }
    match tools.archive.put_loss_note(part, &Vec::from_iter(lost)) {
        Ok(()) => Failure::GivenUp(damage, index),
        Err(outage) => outage.into(),
    }
}
