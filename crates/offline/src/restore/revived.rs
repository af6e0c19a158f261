//! Stops a plan from bringing back transfers that the banks have since sent to a later incarnation.
//!
//! A transfer that was accepted and then given up may have been refused when it was sent again, and its
//! sender may have paid under a new ID. No log can honour both answers. Outcomes would take a replay of
//! both logs, so any ID that is in both counts.

use std::collections::BTreeSet;

use mendlog_base::{Position, View};
use mendlog_checker::{Loss, LossKind};
use mendlog_datadir::Founding;
use mendlog_state::transfer_ids;
use mendlog_store::LogBlock;

use super::choice::Chosen;
use super::plan::{is_planned, restored_entry};
use super::walk::Walk;
use super::{Plan, RestoreError};

/// The most IDs of later incarnations that are held in memory. Beyond that, every transfer counts.
const MAX_IDS: usize = 8_000_000;

/// Fails if `plan` keeps a transfer that a later incarnation among its `losses` gave up and was sent again.
pub(super) fn refuse(
    walk: Walk,
    plan: &Plan,
    chosen: &Chosen,
    losses: &[Loss],
) -> Result<(), RestoreError> {
    let generation_at = |blocks, hash| {
        let last = walk.source.last_block(blocks, hash)?;
        Ok::<_, RestoreError>(last.map(|it| generation(&it)))
    };
    let own = generation_at(chosen.tip.blocks, chosen.tip.hash)?.unwrap_or(0);
    let mut later = Vec::new();
    for loss in losses {
        let is_rival = matches!(loss.kind, LossKind::Branch | LossKind::Uncompared)
            && loss.blocks.start < plan.kept.blocks;
        if is_rival && generation_at(loss.blocks.end, loss.id)? >= Some(own.max(1)) {
            later.push(loss);
        }
    }
    let Some(fork) = later.iter().map(|it| it.blocks.start).min() else {
        return Ok(());
    };
    let shared = walk.block_within(chosen.tip, fork)?;
    let shared = shared.map_or(View(0), |it| it.stamp().view);

    let mut sent = BTreeSet::new();
    let mut given_up_from = None;
    walk.through_losses(later, |block| {
        if restored_entry(block).is_some() {
            given_up_from = given_up_from.into_iter().chain([block.stamp().first]).min();
        }
        let is_later = generation(block) > Founding::generation_of(shared);
        if is_later && !is_planned(block) && sent.len() < MAX_IDS {
            sent.extend(transfer_ids(block).map(|it| it.1));
        }
    })?;
    if sent.is_empty() {
        return Ok(());
    }

    let revived = given_up_from.unwrap_or(Position(0))..=plan.kept.position;
    let mut first = None;
    let visit = |block: &LogBlock| {
        let is_resent = |id| sent.len() >= MAX_IDS || sent.contains(&id);
        let mut resent = transfer_ids(block).filter(|it| revived.contains(&it.0));
        first = resent.find(|it| is_resent(it.1)).or(first);
    };
    walk.back_from(chosen.chain.end(), fork, |_| Ok(false), visit)?;
    first.map_or(Ok(()), |it| Err(RestoreError::Revives(it.0)))
}

fn generation(block: &LogBlock) -> u64 {
    Founding::generation_of(block.stamp().view)
}
