//! Whether any plan in a log has given up the branches in a store that the latest plan did not read.

use mendlog_archive::{Archive, Bucket, Identity, MetadataError, generation};
use mendlog_base::{Head, View};
use mendlog_ledger::{Control, Operation, Restored, StoreName};
use mendlog_state::operations;
use mendlog_store::LogBlock;
use std::sync::Arc;

use super::{Record, StoredList, first_block_that};
use crate::census::names_incarnation;
use crate::kept::Kept;
use crate::list::{Loss, LossKind};
use crate::names::Names;
use crate::sources::{CheckError, KeptLog, Sources};

/// Whether, for each of a store's `branches`, some plan in the log has listed its hash or has declared the
/// store gone and knew of that branch's incarnation. `first_view` gives the first view of the
/// incarnation to which a view belongs.
pub fn were_given_up(
    sources: &Sources,
    log: &KeptLog,
    store: &Arc<dyn Bucket>,
    mut branches: Vec<Loss>,
    first_view: impl Fn(View) -> View,
) -> Result<bool, CheckError> {
    if branches.is_empty() {
        return Ok(true);
    }
    let kept = Kept::follow(sources, log)?;
    let mut last = block_before(&kept, kept.head.blocks)?;
    // The generation of the latest plan that declared the store gone, among those passed so far.
    let mut gone_in = None;
    while let Some(view) = last.map(|it| first_view(it.stamp().view)) {
        let first = first_block_that(&kept, |it| it.stamp().view >= view)?;
        last = block_before(&kept, first)?.filter(|it| it.stamp().view < view);
        let Some(restored) = kept.block(first)?.as_ref().and_then(restored_in) else {
            continue;
        };
        let plan = restored.incarnation;
        let record = Record::read(&kept, plan, view)?;
        branches.retain(|it| !record.ids.contains(&it.id));
        if branches.is_empty() {
            return Ok(true);
        }
        let list = stored_list(&kept, plan)?;
        if gone_in.is_none()
            && branches
                .iter()
                .any(|it| precedes(it, Some(generation(plan))))
        {
            let before = KeptLog {
                head: last.as_ref().map_or(Head::GENESIS, LogBlock::head),
                ..log.clone()
            };
            if was_declared_gone(sources, &list, &before, plan, store)? {
                gone_in = Some(generation(plan));
            }
        }
        // The store may have come back since, and taken the entries of a later incarnation, or of a
        // rival. Each site counts its own generations, so even a lower one may be a rival's.
        let is_known = |named: u64| {
            [0, plan, restored.parent].contains(&named)
                || list.iter().any(|it| names_incarnation(it, named))
        };
        branches.retain(|it| !(precedes(it, gone_in) && it.incarnation.is_some_and(is_known)));
        if branches.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn precedes(loss: &Loss, later_generation: Option<u64>) -> bool {
    loss.incarnation.map(generation) < later_generation
}

fn block_before(kept: &Kept, index: u64) -> Result<Option<LogBlock>, CheckError> {
    index.checked_sub(1).map_or(Ok(None), |it| kept.block(it))
}

/// The entry with which an incarnation begins in this block.
pub(super) fn restored_in(block: &LogBlock) -> Option<Restored> {
    operations(block).find_map(|it| match it {
        Operation::Control(Control::Restored(it)) => Some(it),
        Operation::Control(_) | Operation::Account(_) | Operation::Transfer(_) => None,
    })
}

/// Whether a plan declared the store gone: by its present URL, or by one under which the log `before`
/// that plan recorded its ID.
fn was_declared_gone(
    sources: &Sources,
    list: &[Loss],
    before: &KeptLog,
    plan: u64,
    store: &Arc<dyn Bucket>,
) -> Result<bool, CheckError> {
    let gone = list.iter().filter(|it| it.kind == LossKind::Gone);
    let gone = Vec::from_iter(gone.map(|it| StoreName::of(&it.source)));
    if gone.contains(&StoreName::of(store.name())) {
        return Ok(true);
    }
    // The plan may have read a copy of the store that was gone, which has its ID. It left its list there.
    let archive = Archive::new(store.clone(), sources.ledger, plan, sources.geometry);
    match archive.report::<StoredList>() {
        Err(MetadataError::Absent) if !gone.is_empty() => {}
        Err(MetadataError::Unavailable(outage)) => {
            return Err(CheckError::of_store(&**store)(outage));
        }
        Ok(_) | Err(_) => return Ok(false),
    }
    let identity = Identity::read_any_copy(&**store).map_err(CheckError::of_store(&**store))?;
    let mut names = Names::default();
    names.read_kept(sources, before)?;
    Ok(identity.is_some_and(|own| {
        gone.iter()
            .any(|&name| names.stores.contains(&(name, Some(own.bucket.0))))
    }))
}

/// The losses that an incarnation's plan lists, by any copy of its report.
fn stored_list(kept: &Kept, incarnation: u64) -> Result<Vec<Loss>, CheckError> {
    let stores = kept.prefixes().chunk_by(|a, b| a.store() == b.store());
    for prefix in stores.map(|it| &it[0]) {
        match prefix.archive_of(incarnation).report::<StoredList>() {
            Ok(StoredList(losses)) => return Ok(losses),
            Err(MetadataError::Unavailable(outage)) => prefix.allow_damage(outage)?,
            Err(_) => {}
        }
    }
    Ok(Vec::new())
}
