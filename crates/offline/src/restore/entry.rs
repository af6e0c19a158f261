//! What goes into the `Restored` entry with which every plan ends the kept log.
//!
//! The entry makes the ledger refuse cursors and returns from the entries that were given up. It is
//! on the disks before they start, so it comes first whichever replica leads.

use std::collections::BTreeMap;

use mendlog_archive::{Identity, MetadataError};
use mendlog_base::{Head, Position};
use mendlog_checker::{KeptLog, Loss, Review};
use mendlog_datadir::Founding;
use mendlog_ledger::{
    Control, CursorLimits, GaveUp, IncarnationFlags, Operation, RecordStore, Request, RequestId,
    Restored, Restores, StoreName, StoreRecord, StoreSet, StoreState,
};
use mendlog_state::operations;
use mendlog_store::{Batch, FileName};

use super::choice::Chosen;
use super::plan::{is_planned, restored_entry};
use super::pool::Pool;
use super::walk::{Prefixes, Walk};
use super::{RestoreError, Sequential};

/// Whether the ledger is known to be open at the end of `kept`. A closed ledger logs only controls,
/// after the refusals that its plan has kept.
pub(super) fn is_open(pool: &Pool, kept: Head) -> Result<bool, RestoreError> {
    Ok(while_closed(pool, kept)?.is_none())
}

/// The `GaveUp` entries of every plan since the ledger was last open, as far as they can be read.
/// Returns `None` if it is known to be open at the end of `kept`.
pub(super) fn while_closed(pool: &Pool, kept: Head) -> Result<Option<Vec<GaveUp>>, RestoreError> {
    let mut unopened: Option<Vec<GaveUp>> = None;
    let mut passed = Vec::new();
    let mut opened = Vec::new();
    let mut next = pool.source.last_block(kept.blocks, kept.hash)?;
    while let Some(block) = next {
        if Founding::generation_of(block.stamp().view) == 0 {
            return Ok(unopened);
        }
        for operation in Vec::from_iter(operations(&block)).into_iter().rev() {
            match operation {
                Operation::Control(Control::Open { incarnation }) => opened.push(incarnation),
                Operation::Control(Control::GaveUp(it)) => passed.push(it),
                Operation::Control(Control::Restored(it)) if opened.contains(&it.incarnation) => {
                    return Ok(unopened);
                }
                Operation::Control(Control::Restored(_)) => {
                    unopened.get_or_insert_default().append(&mut passed);
                }
                Operation::Control(_) => {}
                Operation::Transfer(_) if is_planned(&block) => {}
                Operation::Account(_) | Operation::Transfer(_) => return Ok(unopened),
            }
        }
        next = pool
            .source
            .last_block(block.index(), block.block().parent())?;
    }
    let was_never_closed = kept.blocks == 0 || pool.next_generation()? == 1;
    Ok(unopened.or((!was_never_closed).then(Vec::new)))
}

/// The last position that comes before every fork, and that is vouched for by every earlier
/// `Restored` entry that `kept` cuts off.
///
/// Such an entry may have doubted some of the entries before it, and the new one must say the same.
/// It can be in the log or in a stored plan, and its incarnation's number has the count as well.
pub(super) fn vouched_for_earlier(
    pool: &Pool,
    chosen: &Chosen,
    kept: Head,
) -> Result<Position, RestoreError> {
    let planned = pool.plans.iter().flat_map(|it| it.new_blocks());
    let planned = planned.filter_map(|it| Some((it.stamp().first, restored_entry(it)?)));
    let cut_off = logged(chosen)
        .chain(planned)
        .filter(|it| it.0 > kept.position);
    let by_entries = cut_off.map(|(position, restored)| {
        let flags = IncarnationFlags::read(restored.incarnation, position);
        let unproven = u64::from(flags.unproven.max(restored.cursors.unproven));
        Position(position.0.saturating_sub(1 + unproven))
    });
    let mut vouched_for = by_entries.fold(before_forks(pool, chosen, kept)?, Position::min);

    let mut others = pool.foundings.clone();
    for disk in &pool.disks {
        for file in disk.survey.disk.list()? {
            if let FileName::Recovery(incarnation) = file {
                others.push(pool.founding(incarnation));
            }
        }
    }
    let last = pool.source.last_block(kept.blocks, kept.hash)?;
    let generation = last.map_or(0, |it| Founding::generation_of(it.stamp().view));
    vouched_for = vouched_for.min(before_unlogged_doubt(pool, kept, generation));
    others.retain(|it| {
        it.generation() > generation && pool.plans.iter().all(|plan| plan.founding != *it)
    });
    for other in others {
        let limit = IncarnationFlags::vouched_for(other.incarnation, kept.position.0 + 1..u64::MAX);
        vouched_for = limit.map_or(vouched_for, |it| it.min(vouched_for));
    }
    Ok(vouched_for)
}

/// The last position of `kept` that no unlogged recovery doubts. `generation` is that of its last block.
///
/// The first builds of level 3 left a recovery's `Restored` entry to the primary, and kept its doubt in
/// the incarnation's number. If no primary has logged it, the new entry must take over that doubt.
fn before_unlogged_doubt(pool: &Pool, kept: Head, generation: u64) -> Position {
    let unproven = pool.disks.iter().filter_map(|disk| {
        let metadata = &disk.survey.evidence.metadata;
        let founding = metadata
            .founding()
            .filter(|it| it.generation() > generation)?;
        let view = metadata.state.critical.hard_state.view;
        Founding::follows_loss(view).then(|| u64::from(founding.unproven()))
    });
    Position(kept.position.0.saturating_sub(unproven.max().unwrap_or(0)))
}

/// The last position of `kept` before any fork whose cursors the chosen log's restores accept.
fn before_forks(pool: &Pool, chosen: &Chosen, kept: Head) -> Result<Position, RestoreError> {
    // A store holds only what was committed, but a disk also holds what no feed has shown.
    let is_committed = |loss: &Loss| {
        let disks = pool.disks.iter().filter(|it| it.name == loss.source);
        let metadata = disks.map(|it| &it.survey.evidence.metadata);
        let mut commits = metadata.flat_map(|it| [it.commit(), it.vouched_commit]);
        loss.incarnation.is_some()
            || commits.any(|it| {
                it.blocks > loss.blocks.start && chosen.prefixes.includes(it) == Some(false)
            })
    };
    let mut losses = chosen.list.losses.clone();
    losses.retain(|it| it.blocks.start < kept.blocks && is_committed(it));
    if losses.is_empty() {
        return Ok(kept.position);
    }
    let log = KeptLog {
        head: chosen.tip,
        blocks: chosen.rebuilt.iter().map(|it| it.block().clone()).collect(),
        ..KeptLog::default()
    };
    let forks = Review::forks_among(&losses, &pool.for_checker(), &log)?;
    if forks.is_empty() {
        return Ok(kept.position);
    }
    let restores = restores_in(pool, chosen)?;
    let accepted = forks.iter().filter(|it| it.is_accepted_by(&restores));
    Ok(accepted.fold(kept.position, |least, it| least.min(it.shared_through())))
}

/// The restores in the chosen log, apart from those before its checkpoint that stored no plan.
fn restores_in(pool: &Pool, chosen: &Chosen) -> Result<Restores, RestoreError> {
    let walk = Walk {
        source: &pool.source,
        host: &Sequential,
        checkpoints: chosen.base.as_slice(),
    };
    let ours = walk.compare(chosen.chain.end(), pool.plans.iter().map(|it| it.head()))?;
    let plans = pool.plans.iter();
    let included = plans.filter(|it| ours.includes(it.head()) == Some(true));
    let planned = included.flat_map(|it| it.new_blocks());
    let planned = planned.filter_map(|it| Some((it.stamp().first, restored_entry(it)?)));
    let mut restores = Restores::default();
    for (position, restored) in BTreeMap::from_iter(logged(chosen).chain(planned)) {
        restores.restore(position, restored);
    }
    Ok(restores)
}

/// The `Restored` entries after the chosen log's checkpoint.
fn logged(chosen: &Chosen) -> impl Iterator<Item = (Position, Restored)> {
    let controls = chosen.controls.iter();
    controls.filter_map(|&(position, control)| match control {
        Control::Restored(restored) => Some((position, restored)),
        _ => None,
    })
}

/// For each earlier plan that the log which ends at `end` does not descend from, its incarnation and
/// the last position that the two logs share. `kept` also covers a batch that was cut short.
///
/// The newest comes first. If there are more than the entry has slots for, the last slot gets the least
/// position of the rest, so that a sender who missed them all keeps no answer from any of them.
pub(super) fn abandoned(
    pool: &Pool,
    walk: Walk,
    parent: u64,
    end: Head,
    kept: Head,
) -> Result<Vec<(u64, Position)>, RestoreError> {
    let heads = pool.plans.iter().flat_map(|it| [it.head(), it.chain.end()]);
    let ours = walk.compare(end, heads)?;
    let mut found = Vec::new();
    for plan in pool
        .plans
        .iter()
        .filter(|it| ours.includes(it.head()) != Some(true))
    {
        let theirs = plan.chain.end();
        let shared = if theirs.blocks > end.blocks {
            (walk.compare(theirs, [end])?.includes(end) == Some(true)).then_some(end.position)
        } else if ours.includes(theirs) != Some(true) {
            None
        } else if plan.parent == parent && plan.salvage.is_none() {
            // A batch that was cut short has the same entries as the whole one in the parent's log.
            Some(plan.kept.position.min(kept.position))
        } else {
            Some(theirs.position)
        };
        let shared = shared.map_or_else(|| last_shared_fork(pool, walk, &ours, theirs), Ok)?;
        found.push((plan.founding.incarnation, shared));
    }
    let slots = CursorLimits::NONE.abandoned.len();
    if found.len() > slots {
        // The entry names its parent anyway, and the ledger ignores a slot that names it again.
        found.retain(|it| it.0 != parent);
        for (_, shared) in found.split_off(slots) {
            found[slots - 1].1 = found[slots - 1].1.min(shared);
        }
    }
    Ok(found)
}

/// The last position at which a plan began that is both in `ours` and in the log that ends at `theirs`, or 0.
fn last_shared_fork(
    pool: &Pool,
    walk: Walk,
    ours: &Prefixes,
    theirs: Head,
) -> Result<Position, RestoreError> {
    let forks = pool.plans.iter().map(|it| it.chain.end());
    let forks = forks.filter(|&it| ours.includes(it) == Some(true));
    let theirs = walk.compare(theirs, forks.clone())?;
    let shared = forks.filter(|&it| theirs.includes(it) == Some(true));
    Ok(shared.map(|it| it.position).max().unwrap_or_default())
}

/// Builds the batch with a plan's request of this `number`. It gets the time of the entry before it, so that the
/// same plan always gives the same bytes, and no hold becomes overdue.
pub(super) fn seal(founding: Founding, kept: Head, number: u64, controls: Vec<Control>) -> Batch {
    let operations: Vec<_> = controls.into_iter().map(Operation::Control).collect();
    let id = RequestId {
        number,
        ..founding.restore_request()
    };
    let request = Request::new(id, &operations);
    let request = request.expect("a new incarnation is not 0");
    mendlog_state::seal(
        founding.ledger,
        kept,
        founding.first_view(),
        kept.time,
        &[request],
        &[],
    )
}

/// The changes that put the stores which the plan has read back on the record that `Restored` clears.
/// Without them, the new cluster could start with none of those stores, and so never learn that it has
/// been replaced or that its disks are old. If one of the `named` stores is in use and not
/// known to be incomplete, only those are recorded. Publishing gives them whatever history they lack.
pub(super) fn store_records(
    pool: &Pool,
    chosen: &Chosen,
    kept: Head,
    named: &[String],
) -> Result<Vec<RecordStore>, RestoreError> {
    let manifest = chosen.base.map(|it| pool.source.manifest(it)).transpose()?;
    let mut old =
        (manifest.flatten()).map_or_else(StoreSet::default, |it| StoreSet::clone(&it.stores));
    let oldest_first = chosen.controls.iter().rev();
    for (_, control) in oldest_first.filter(|it| it.0 <= kept.position) {
        old.apply(control);
    }
    let cleared_at = (old.revision()).wrapping_add(u32::from(!old.records().is_empty()));

    let mut records = BTreeMap::new();
    let is_named = |name: StoreName| named.iter().any(|it| StoreName::of(it) == name);
    let mut are_named_enough = false;
    for bucket in &pool.sources.buckets {
        // A store that has lost its identity gets a new ID, which the primary records.
        let Some(identity) = MetadataError::allow_lost(Identity::read(&**bucket))? else {
            continue;
        };
        let (id, name) = (identity.bucket.0, StoreName::of(bucket.name()));
        let before = old.records().iter().filter(|it| it.id == id);
        let before = before.max_by_key(|it| it.name == name);
        if before.is_none_or(|it| it.state != StoreState::Dropped) {
            let record = StoreRecord {
                id,
                name,
                state: StoreState::InUse,
                is_incomplete: before.is_some_and(|it| it.is_incomplete),
            };
            records.insert(name, record);
            are_named_enough |= is_named(name) && !record.is_incomplete;
        }
    }
    records.retain(|&name, _| is_named(name) || !are_named_enough);
    let change = |(record, index): (StoreRecord, u8)| RecordStore {
        revision: cleared_at.wrapping_add(index.into()),
        index,
        record: Some(record),
    };
    Ok(records.into_values().zip(0..=u8::MAX).map(change).collect())
}

/// Builds the batch of one of [`store_records`], which no request may hold.
pub(super) fn seal_record(founding: Founding, parent: Head, record: RecordStore) -> Batch {
    let view = founding.first_view();
    let control = Control::RecordStore(record);
    mendlog_state::seal_control(founding.ledger, parent, view, parent.time, control)
}
