//! Stops a plan from bringing back entries that a later incarnation gave up, once that has served the banks.
//!
//! The banks may then have been told that those payments failed, and have paid under new IDs. A transfer
//! that was sent again may have been refused, and a hold whose post was given up may have expired. No log
//! can honour both answers. The rule does not look at which entries conflict, since there are many ways.

use mendlog_archive::generation;
use mendlog_checker::{Loss, LossKind};
use mendlog_datadir::Founding;
use mendlog_state::has_only_controls;

use super::choice::Chosen;
use super::plan::is_planned;
use super::pool::Pool;
use super::walk::Walk;
use super::{Plan, RestoreError, Settings};

/// Fails if the operator has named a log, and `plan` keeps entries of it that another incarnation gave up,
/// which is no older and may have served. Unless a log is named, the newest incarnation's is kept.
pub(super) fn refuse(
    pool: &Pool,
    walk: Walk,
    settings: &Settings,
    plan: &Plan,
    chosen: &Chosen,
) -> Result<(), RestoreError> {
    let is_named = settings.from.is_some() || settings.branch.is_some();
    if !is_named || settings.is_rehearsal || settings.brings_back {
        return Ok(());
    }
    let own = settings.from.unwrap_or(chosen.incarnation);
    let is_rival = |&it: &u64| it != own && generation(it) >= generation(own).max(1);
    let kept = walk.block_within(chosen.tip, plan.kept.blocks)?;
    let kept = kept.map_or(plan.kept, |it| it.head());
    for loss in &chosen.list.losses {
        let Some(rival) = owner(pool, loss).filter(is_rival) else {
            continue;
        };
        let Some(last) = walk.source.last_block(loss.blocks.end, loss.id)? else {
            return Err(RestoreError::Revives(rival));
        };
        if walk.compare(last.head(), [kept])?.includes(kept) == Some(true) {
            continue;
        }
        let mut has_served = false;
        let is_base = |_| Ok(false);
        let walked = walk.back_from(last.head(), loss.blocks.start, is_base, |block| {
            let logged_in = Founding::generation_of(block.stamp().view);
            has_served |= (logged_in > generation(own) || logged_in == generation(rival))
                && !is_planned(block)
                && !has_only_controls(block);
        })?;
        let has_hole = walked.chain.start().blocks > loss.blocks.start;
        if has_served || has_hole {
            return Err(RestoreError::Revives(rival));
        }
    }
    Ok(())
}

/// The real incarnation whose store or disk has the blocks of `loss`, if it lists any.
fn owner(pool: &Pool, loss: &Loss) -> Option<u64> {
    if matches!(loss.kind, LossKind::Hole | LossKind::Gone) {
        return None;
    }
    let of_disk = || {
        let disk = pool.disks.iter().find(|it| it.name == loss.source)?;
        disk.survey.evidence.metadata.founding()
    };
    let founding = (loss.incarnation.map(|it| pool.founding(it))).or_else(of_disk)?;
    (!founding.is_rehearsal()).then_some(founding.incarnation)
}
