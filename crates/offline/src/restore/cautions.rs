//! What a person must know of a plan that no block shows, and so is not on the checker's list.

use mendlog_base::{Head, Position, ReplicaSet};
use mendlog_ledger::{Control, Operation};
use mendlog_state::operations;

use super::choice::Chosen;
use super::pool::Pool;
use super::walk::Walk;
use super::{Caution, Host, Plan, RestoreError, Settings, Survey, Target, history, seating};

/// The most history that a restore's plan reads: 4 GiB, or under a minute. No balance depends on
/// history, and `mendlog archive verify` reads any amount.
const PLAN_HISTORY_BLOCKS: u64 = 1 << 20;

/// How many blocks of controls a plan passes over to find a loaded transfer.
const BLOCKS_AFTER_A_LOAD: usize = 64;

/// The cautions for a plan that keeps `chosen` up to `kept`.
pub(super) fn find(
    pool: &Pool,
    settings: &Settings,
    chosen: &Chosen,
    kept: Head,
    is_proven: bool,
    walk: Walk,
) -> Result<Vec<Caution>, RestoreError> {
    let mut cautions = Vec::new();
    let mut add = |applies: bool, caution| {
        if applies && !cautions.contains(&caution) {
            cautions.push(caution);
        }
    };
    let end = chosen.chain.end();
    let wants_more = settings.target.keeps(end);
    add(
        chosen.tip != chosen.wanted || wants_more && end != chosen.wanted,
        Caution::Hole(chosen.wanted.position),
    );
    let is_time = matches!(settings.target, Target::Time(_));
    add(
        wants_more && is_time && !is_proven,
        Caution::TimeNotReached(kept.position),
    );
    let lost = lost_history(pool, settings, chosen, walk.host)?;
    add(lost > 0, Caution::LostHistory(lost));

    for (founding, archive) in pool.archives() {
        let caution = Caution::RecordedFork(founding.incarnation);
        let mut later = pool
            .plans
            .iter()
            .filter(|it| it.founding.generation() > founding.generation());
        let is_settled = later.any(|it| {
            it.report
                .as_ref()
                .is_none_or(|it| it.cautions.contains(&caution))
        });
        add(!is_settled && archive.has_record_of_fork()?, caution);
    }
    for plan in pool
        .plans
        .iter()
        .filter(|_| !settings.is_in_place && !settings.is_rehearsal)
    {
        let is_same = plan.head() == kept && plan.cluster == settings.cluster(&pool.cluster);
        add(
            is_same && !plan.is_in_place(),
            Caution::UnusedRestore(plan.founding.incarnation),
        );
    }
    let saved =
        pool.replicas(|it| it.is_saved() && it.evidence.is_used() && !it.evidence.is_sealed);
    // Beside enough sealed witnesses, the other replicas can have committed nothing since.
    let is_outweighed = pool.has_bound_disk() && !chosen.witnesses.is_empty();
    add(
        !saved.is_empty() && !is_outweighed,
        Caution::SavedSurveys(saved),
    );
    let has_end = |it: &Survey| it.evidence.last().blocks >= kept.blocks;
    let has_note = |it: &Survey| it.evidence.environments[it.evidence.place().index()].is_some();
    let holders = pool.replicas(has_end);
    let is_archived = chosen
        .claims
        .iter()
        .any(|it| it.is_archived && it.head.blocks >= kept.blocks);
    let is_vouched_for = is_archived
        || holders.is_empty()
        || holders == pool.replicas(|it| it.evidence.is_used())
        || !pool.replicas(|it| has_end(it) && has_note(it)).is_empty();
    add(!is_vouched_for, Caution::UnknownEnvironment(holders));
    if let Some(position) = lacked_watermark(pool, chosen, walk)? {
        add(true, Caution::Watermark(position));
    }
    if !settings.is_in_place && !settings.is_rehearsal {
        let replaced = replaced_founders(pool, chosen, kept)?;
        add(!replaced.is_empty(), Caution::ReplacedFounders(replaced));
    }
    Ok(cautions)
}

/// Whether the last account or transfer that `plan` keeps is a loaded transfer, with no end of the load after it.
pub(super) fn ends_in_a_load(pool: &Pool, plan: &Plan) -> Result<bool, RestoreError> {
    let rewritten = plan.new_blocks().map(|it| it.block().clone());
    pool.source.add(rewritten);
    let mut next = pool.source.last_block(plan.kept.blocks, plan.kept.hash)?;
    // An idle ledger may have logged nothing but controls for a long time. `Open` asks in any case.
    for _ in 0..BLOCKS_AFTER_A_LOAD {
        let Some(block) = next else {
            break;
        };
        for operation in Vec::from_iter(operations(&block)).into_iter().rev() {
            match operation {
                Operation::Transfer(transfer) => return Ok(transfer.loaded),
                Operation::Account(_) | Operation::Control(Control::EndLoading) => {
                    return Ok(false);
                }
                Operation::Control(_) => {}
            }
        }
        next = (pool.source).last_block(block.index(), block.block().parent())?;
    }
    Ok(false)
}

/// The furthest watermark that neither its own disk nor the chosen log has, whatever the target.
fn lacked_watermark(
    pool: &Pool,
    chosen: &Chosen,
    walk: Walk,
) -> Result<Option<Position>, RestoreError> {
    let heads = pool.disks.iter().filter_map(|it| Some(it.watermark?.head));
    let in_chosen = walk.compare(chosen.tip, heads)?;
    let mut lacked = None;
    for disk in &pool.disks {
        let Some(watermark) = disk.watermark else {
            continue;
        };
        let head = watermark.head;
        let is_held = match in_chosen.includes(head) {
            Some(true) => true,
            _ if disk.later_watermark().is_some() => false,
            None => true,
            Some(false) => {
                let own = disk.survey.evidence.last();
                walk.compare(own, [head])?.includes(head) != Some(false)
            }
        };
        if watermark.is_forked || !is_held {
            lacked = lacked.max(Some(head.position));
        }
    }
    Ok(lacked)
}

/// The founders that have no seat in the last roster of the kept log.
fn replaced_founders(pool: &Pool, chosen: &Chosen, kept: Head) -> Result<ReplicaSet, RestoreError> {
    let mut roster = chosen.controls.iter().find_map(|it| match it.1 {
        Control::Members(roster) if it.0 <= kept.position => Some(roster),
        _ => None,
    });
    if let Some(base) = chosen.base.filter(|_| roster.is_none())
        && let Some(manifest) = pool.source.manifest(base)?
    {
        let read = manifest.roster(pool.source.store());
        roster = read.map_err(|it| pool.source.explain(it))?;
    }
    let Some(roster) = roster else {
        return Ok(ReplicaSet::NONE);
    };
    let founders = ReplicaSet::all(roster.seats()).iter();
    Ok(founders
        .filter(|&it| seating::seat_in(&roster, it).is_none())
        .collect())
}

/// How many blocks before the checkpoint are found to be lost. In place, only missing files are sought.
fn lost_history(
    pool: &Pool,
    settings: &Settings,
    chosen: &Chosen,
    host: &dyn Host,
) -> Result<u64, RestoreError> {
    match chosen.base {
        Some(base) if settings.is_in_place => {
            let pruned = pool
                .disks
                .iter()
                .map(|it| it.survey.evidence.metadata.floor.blocks);
            let archived = chosen.claims.iter().filter(|it| it.is_archived);
            let first = pruned.chain(archived.map(|it| it.head.blocks)).max();
            history::count_without_files(&pool.source, first.unwrap_or(0)..base.head.blocks)
        }
        Some(base) if base.head.blocks <= PLAN_HISTORY_BLOCKS => {
            history::count_lost(&pool.source, host, base)
        }
        _ => Ok(0),
    }
}
