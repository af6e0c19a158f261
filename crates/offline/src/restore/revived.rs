//! Stops a plan from bringing back entries that a later incarnation gave up, once that has served the banks.
//!
//! The banks may then have been told that those payments failed, and have paid under new IDs. A transfer
//! that was sent again may have been refused, and a hold whose post was given up may have expired. No log
//! can honour both answers. The rule does not look at which entries conflict, since there are many ways.

use mendlog_checker::LossKind;
use mendlog_datadir::Founding;
use mendlog_state::has_only_controls;
use mendlog_store::LogBlock;

use super::choice::Chosen;
use super::plan::is_planned;
use super::walk::Walk;
use super::{Plan, RestoreError};

/// Fails if `plan` keeps entries from after the point where an incarnation parted from the chosen log,
/// and that incarnation is no older, and has logged anything but controls.
pub(super) fn refuse(walk: Walk, plan: &Plan, chosen: &Chosen) -> Result<(), RestoreError> {
    let generation = |block: &LogBlock| Founding::generation_of(block.stamp().view);
    let mut own = 0;
    for end in [chosen.tip, chosen.wanted] {
        let last = walk.source.last_block(end.blocks, end.hash)?;
        own = own.max(last.as_ref().map_or(0, generation));
    }
    // What follows a hole in the chosen log is on the list too, and is no rival.
    let oldest_rival = (own + u64::from(chosen.tip != chosen.wanted)).max(1);
    let kept = walk.block_within(chosen.tip, plan.kept.blocks)?;
    let kept = kept.map_or(plan.kept, |it| it.head());
    let others = (chosen.list.losses.iter())
        .filter(|it| matches!(it.kind, LossKind::Branch | LossKind::Uncompared));
    let mut rivals = Vec::new();
    for loss in others.clone() {
        if let Some(last) = walk.source.last_block(loss.blocks.end, loss.id)?
            && generation(&last) >= oldest_rival
            && walk.compare(last.head(), [kept])?.includes(kept) != Some(true)
        {
            rivals.push(loss);
        }
    }
    if rivals.is_empty() {
        return Ok(());
    }
    // A store lists each incarnation's blocks apart, so a rival's log may begin in its parent's.
    let fork = others.map(|it| it.blocks.start).fold(kept.blocks, u64::min);
    let shared = walk.block_within(chosen.tip, fork)?;
    let shared_generation = shared.as_ref().map_or(0, generation);
    let mut has_served = false;
    walk.through_losses(rivals, |block| {
        has_served |= generation(block) > shared_generation
            && !is_planned(block)
            && !has_only_controls(block);
    })?;
    match has_served {
        true => Err(RestoreError::Revives(
            shared.map(|it| it.last()).unwrap_or_default(),
        )),
        false => Ok(()),
    }
}
