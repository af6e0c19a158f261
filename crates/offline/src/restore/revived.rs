//! Stops a plan from bringing back entries that a later incarnation gave up, once that may have been opened.
//!
//! The banks may then have been told that those payments failed, and have paid under new IDs. A transfer
//! that was sent again may have been refused, and a hold whose post was given up may have expired. No log
//! can honour both answers. The rule does not look at which entries conflict, since there are many ways.

use mendlog_archive::generation;
use mendlog_base::{Head, Level};
use mendlog_checker::{Census, Loss, LossKind};
use mendlog_datadir::Founding;
use mendlog_ledger::Control;
use mendlog_state::{controls, has_only_controls};
use mendlog_vsr::Quorums;

use super::choice::Chosen;
use super::plan::is_planned;
use super::pool::Pool;
use super::walk::Walk;
use super::{Plan, RestoreError, Settings, register};

/// Fails if the operator has named a log, and `plan` keeps entries of it that another incarnation gave up,
/// which is no older and may have been opened. Unless a log is named, the newest incarnation's is kept.
pub(super) fn refuse(
    pool: &Pool,
    walk: Walk,
    settings: &Settings,
    plan: &Plan,
    chosen: &Chosen,
    census: &Census,
) -> Result<(), RestoreError> {
    let is_named = settings.from.is_some() || settings.branch.is_some();
    if !is_named || settings.is_rehearsal || settings.brings_back {
        return Ok(());
    }
    let own = settings.from.unwrap_or(chosen.incarnation);
    let is_rival = |&it: &u64| it != own && generation(it) >= generation(own).max(1);
    let kept = walk.block_within(chosen.tip, plan.kept.blocks)?;
    let kept = kept.map_or(plan.kept, |it| it.head());
    for rival in pool.all_plans()? {
        let incarnation = rival.founding.incarnation;
        if is_rival(&incarnation)
            && rival.kept != plan.kept
            && may_have_opened_without(pool, walk, census, &rival, kept)?
        {
            return Err(RestoreError::Revives(incarnation));
        }
    }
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
            let opens = controls(block).any(|it| matches!(it, Control::Open { .. }));
            has_served |= (logged_in > generation(own) || logged_in == generation(rival))
                && !is_planned(block)
                && (opens || !has_only_controls(block));
        })?;
        let has_hole = walked.chain.start().blocks > loss.blocks.start;
        if has_served || has_hole {
            return Err(RestoreError::Revives(rival));
        }
    }
    Ok(())
}

/// Whether `rival` may have opened a ledger that lacks some of the log which ends at `kept`, although no
/// source has its `Open` entry. A store may lack any cluster's last seconds.
fn may_have_opened_without(
    pool: &Pool,
    walk: Walk,
    census: &Census,
    rival: &Plan,
    kept: Head,
) -> Result<bool, RestoreError> {
    if walk.compare(rival.chain.end(), [kept])?.includes(kept) == Some(true) {
        return Ok(false);
    }
    let incarnation = rival.founding.incarnation;
    let last_start = register::last_start(&pool.register);
    let mut has_started = last_start.is_some_and(|it| it.0 == incarnation && it.1.is_some());
    for archive in rival.archives(&pool.sources, incarnation) {
        if archive.may_have_opened()? {
            return Ok(true);
        }
        has_started |= archive.has_started()?;
    }
    // One of these disks would have the entry.
    let has_witnesses = census.clusters.iter().any(|it| {
        it.incarnation == incarnation && it.read.len() >= Quorums::of(it.replicas).witnesses()
    });
    // A replica leaves its note before an `Open`, but an earlier release's left none, and nor does a plan
    // that opens the ledger itself. A store that has gone since may have had the only note.
    let would_have_noted = rival.report.as_ref().is_some_and(|theirs| {
        let was_gone = |store| theirs.census.unread_stores.contains(store);
        rival.level >= Level::V7
            && theirs.leaves_closed
            && census.unread_stores.iter().all(was_gone)
    });
    Ok(!has_witnesses && (rival.can_start_unseen() || has_started && !would_have_noted))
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
