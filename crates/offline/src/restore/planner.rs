//! Makes a [`Plan`]: chooses a log, cuts it, lists what that gives up, and adds the `Restored` entry.

use mendlog_base::{Hash, Head, Level, ReplicaId, ReplicaSet};
use mendlog_checker::{Census, KeptLog, Loss, LossList, Token, Unknown};
use mendlog_ledger::{Control, CursorLimits, GaveUp, IncarnationFlags, Operation, Restored};
use mendlog_state::{Checkpoint, Entry};
use mendlog_store::{Batch, LogBlock};
use mendlog_vsr::Quorums;

use super::chain::Chain;
use super::choice::{Chooser, Chosen, Controls};
use super::contents::Contents;
use super::fast_clocks::FastClocks;
use super::plan::Opening;
use super::pool::{Pool, PooledDisk};
use super::source::{Source, Sources};
use super::walk::Walk;
use super::{
    Caution, Host, Plan, Report, RestoreError, SalvageReport, Settings, SurveyedDisk, Target,
    abandoned, cautions, entry, in_place, migration, refusals, register, revived, undone,
};

impl Plan {
    /// Chooses the log to keep, and lists what that gives up. It writes nothing.
    pub fn new(
        sources: &Sources,
        settings: &Settings,
        host: &dyn Host,
    ) -> Result<Self, RestoreError> {
        let pool = &Pool {
            compares_old_history: settings.compares_old_history,
            ..Pool::open(sources)?
        };
        let has_archive = !pool.sources.buckets.is_empty();
        let archived = pool.archived_checkpoints()?;
        let in_stores: Vec<Checkpoint> = archived.iter().map(|it| it.1).collect();
        let mut owners = pool.checkpoints_on_disks()?;
        let on_disks: Vec<Checkpoint> = owners.iter().map(|it| it.1).collect();
        owners.extend(archived.iter().map(|it| (Some(it.0), it.1)));
        let walk = Walk {
            source: &pool.source,
            host,
            checkpoints: &[&in_stores[..], &on_disks].concat(),
        };
        let bases = if has_archive && !settings.is_in_place {
            &in_stores
        } else {
            &on_disks
        };
        let chooser = Chooser {
            pool,
            settings,
            walk,
            bases,
            owners: &owners,
            claims: abandoned::standing_claims(pool, walk)?,
        };
        let chosen = chooser.choose()?;

        let target = settings.target;
        let end = chosen.chain.end();
        if matches!(target, Target::Position(position) if position > end.position) {
            return Err(RestoreError::BeyondEnd(end.position));
        }
        let mut chain = chosen.chain.clone();
        let partial = chain.cut(&pool.source, target)?;
        let kept = partial.as_ref().map_or(chain.end(), Batch::head);
        let kept_level = level_at(pool, chosen.base, &chosen.controls, kept)?;
        RestoreError::expect_level(kept_level)?;

        // The chosen log's incarnation may never have reached the archive.
        let owners = archived
            .iter()
            .filter(|it| Some(it.1) == chosen.base)
            .map(|it| it.0);
        let parent = owners
            .min_by_key(|&it| it != chosen.incarnation)
            .unwrap_or(chosen.incarnation);
        let inherited = chosen
            .claims
            .iter()
            .filter(|it| it.is_archived && it.incarnation == parent);
        let fork = inherited.map(|it| it.head).fold(chain.start(), Head::max);
        let stranded_blocks = if target.keeps(end) {
            chosen.wanted.blocks - end.blocks
        } else {
            0
        };
        let needed = Quorums::of(pool.cluster.replicas).witnesses();
        let mut plan = Self {
            level: kept_level,
            cluster: settings.cluster(&pool.cluster),
            founding: pool.founding(chosen.incarnation),
            parent,
            target,
            is_rehearsal: settings.is_rehearsal,
            has_archive,
            base: chosen.base,
            kept,
            fork: fork.min(chain.end()),
            stranded_blocks,
            salvage: (!pool.disks.is_empty()).then_some(SalvageReport {
                witnesses: chosen.witnesses.len() as u8,
                witnesses_needed: needed as u8,
                is_complete: chosen.witnesses.len() >= needed,
                stranded_blocks,
            }),
            chain,
            new_batches: partial.into_iter().collect(),
            report: None,
            opening: None,
            follows: register::last_start(&pool.register),
            given_up_earlier: chosen.recorded.clone(),
        };
        let (mut report, mut clocks) = plan.list_losses(pool, sources, settings, &chosen, walk)?;
        revived::refuse(pool, walk, settings, &plan, &chosen, &report.census)?;
        let is_proven = settings.is_in_place && is_like_a_cold_start(pool, &chosen, &report)?;
        plan.level = migration::choose_level(&mut report, kept_level, is_proven);
        // A ledger that was raised since its checkpoint may not have heard from a fast clock yet.
        let base_level = level_at(pool, chosen.base, &chosen.controls, Head::GENESIS)?;
        if !report.leaves_closed {
            clocks = FastClocks::default();
        } else if base_level < Level::V7 && !settings.is_rehearsal {
            clocks.add_kept(walk, plan.chain.end())?;
            (pool.disks.iter()).for_each(|it| clocks.add_saved(&it.survey));
        }
        let (refused, shortfall) = match settings.forgets_refusals {
            true => (Vec::new(), None),
            false => refusals::cut_off(walk, &plan, &chosen)?,
        };
        report.cautions.extend(shortfall);
        plan.add_entry(pool, settings, walk, &chosen, report, (refused, clocks))?;
        pool.source.expect_all_opened()?;
        Ok(plan)
    }

    /// Makes the report, apart from its token, and finds the fast clocks in the entries that are given up.
    fn list_losses(
        &self,
        pool: &Pool,
        given: &Sources,
        settings: &Settings,
        chosen: &Chosen,
        walk: Walk,
    ) -> Result<(Report, FastClocks), RestoreError> {
        let sources = pool.for_checker();
        let blocks = chosen.rebuilt.iter().chain(self.new_blocks());
        let mut log = KeptLog {
            head: self.kept,
            blocks: blocks.map(|it| it.block().clone()).collect(),
            ..KeptLog::default()
        };
        let mut losses = match self.kept == chosen.tip {
            true => chosen.list.losses.clone(),
            false => mendlog_checker::check(&sources, &log)?.losses,
        };
        log.blocks.extend(pool.source.spliced_rows());
        let facts = pool.facts(given, chosen.incarnation, chosen.tip)?;
        let census = Census::take(&sources, &log, &losses, &facts)?;
        losses.extend(census.unread());
        for disk in &pool.disks {
            name_later_disks(disk, &mut losses);
        }
        // A disk says nothing of another cluster. To name an incarnation is to say that there is one.
        let is_witness = |replica: &ReplicaId| {
            settings.from.is_none() && census.clusters.iter().all(|it| it.read.contains(*replica))
        };
        let witnesses = pool.able_witnesses(chosen.witnesses.iter().filter(is_witness).collect());

        let claimed = chosen.claims.iter().map(|it| it.head);
        // A store that holds two logs claims only the longer, but both were committed.
        let is_archived_branch = settings.branch.is_some() && pool.has_in_a_store(chosen.tip)?;
        let mut report = Report {
            token: Token(Hash::ZERO),
            losses,
            cautions: cautions::find(pool, settings, chosen, self.kept, self.is_proven(), walk)?,
            disks: pool
                .disks
                .iter()
                .map(|it| describe(it, witnesses))
                .collect(),
            census,
            committed: match chosen.tip == chosen.wanted && !is_archived_branch {
                true => claimed.fold(Head::GENESIS, Head::max),
                false => chosen.tip,
            },
            witnesses,
            leaves_closed: true,
            steps: match settings.is_in_place {
                true => in_place::steps(pool, chosen)?,
                false => Vec::new(),
            },
            rebuilt: chosen
                .rebuilt
                .iter()
                .map(|it| it.block().bytes().to_vec())
                .collect(),
        };
        let mut clocks = FastClocks::default();
        if !self.is_rehearsal {
            let note_clocks = |block: &LogBlock| clocks.add(block);
            let undone = undone::find(pool, self, chosen, &report.losses, walk.host, note_clocks)?;
            report.cautions.extend(undone);
            if report.may_lose_entries() && cautions::ends_in_a_load(pool, self)? {
                report.cautions.push(Caution::InterruptedLoad);
            }
        }
        report.leaves_closed = !(settings.is_in_place
            && is_like_a_cold_start(pool, chosen, &report)?
            && entry::is_open(pool, self.kept)?);
        Ok((report, clocks))
    }

    /// Works out the token, and from that the new incarnation and its `Restored` entry.
    fn add_entry(
        &mut self,
        pool: &Pool,
        settings: &Settings,
        walk: Walk,
        chosen: &Chosen,
        mut report: Report,
        (refused, clocks): (Vec<Entry>, FastClocks),
    ) -> Result<(), RestoreError> {
        let kept = self.kept;
        let mut vouched_for = entry::vouched_for_earlier(pool, chosen, kept)?;
        if !self.is_proven() {
            vouched_for = vouched_for.min(report.committed.position);
        }
        // A consumer may have read the branch that the operator has passed over.
        let rivals = report.losses.iter().filter(|it| {
            settings.branch.is_some()
                && it.id != Hash::ZERO
                && !it.blocks.is_empty()
                && it.incarnation.is_none_or(|it| it == chosen.incarnation)
        });
        for loss in rivals {
            vouched_for = vouched_for.min(walk.position_within(chosen.tip, loss.blocks.start)?);
        }
        let flags = IncarnationFlags {
            unproven: (kept.position - vouched_for).try_into().unwrap_or(u32::MAX),
            is_unpublished: !self.has_archive && !self.is_rehearsal,
        };
        let mut cursors = CursorLimits::NONE;
        let kept_level = migration::kept_level(&report, self.level);
        if kept_level >= Level::SAFEGUARDS {
            cursors.unproven = flags.unproven;
            let shared = entry::abandoned(pool, walk, self.parent, self.chain.end(), kept)?;
            let slots = cursors.abandoned.iter_mut().zip(shared);
            slots.for_each(|(slot, shared)| *slot = shared);
        }
        let parent_hash = parent_block(&pool.source, &chosen.chain, kept)?;
        let needs_stores = !self.is_rehearsal && !settings.is_self_contained;
        let records = match needs_stores {
            true => entry::store_records(pool, chosen, kept, &settings.named_stores)?,
            false => Vec::new(),
        };

        // One incarnation must never have two different entries, so the token covers all of this.
        let generation = pool.next_generation()?;
        let new = (&self.cluster, generation, self.is_rehearsal, self.level);
        let old = (
            chosen.incarnation,
            parent_hash,
            flags.unproven,
            cursors.abandoned,
        );
        let list = LossList {
            ledger: pool.ledger,
            kept,
            losses: report.losses.clone(),
        };
        let refused_at = Vec::from_iter(refused.iter().map(|it| it.position));
        // See `draw_incarnation`.
        let surveys = pool.disks.iter().filter(|_| !self.has_archive);
        let salts = Vec::from_iter(surveys.filter_map(|it| it.survey.salt));
        let covered = (new, old, &report, &records, refused_at, salts, self.follows);
        let mut covered = borsh::to_vec(&covered)?;
        for lead in clocks.leads() {
            borsh::to_writer(&mut covered, &lead)?;
        }
        report.token = list.token(&covered);

        let mut controls = Vec::new();
        let undone = report.cautions.iter().filter_map(|it| match it {
            Caution::Undone(position, _) => Some([*position; 2]),
            Caution::UndoneEarlier(first, last) | Caution::UndoneMore(first, last) => {
                Some([*first, *last])
            }
            _ => None,
        });
        let undone = undone.flatten();
        if let Some((first, last)) = undone.clone().min().zip(undone.max()) {
            controls.push(Control::GaveUp(GaveUp {
                token: report.token.0,
                loss: GaveUp::RESTRICTIONS,
                first,
                last,
            }));
        }
        controls.extend(list.controls(report.token, self.level));
        controls.extend(clocks.controls(report.token.0));
        self.opening = Some(Opening {
            flags,
            kept_level,
            restored: Restored {
                incarnation: 0,
                parent: chosen.incarnation,
                parent_hash,
                cursors,
            },
            gave_up: controls,
            opens: !report.leaves_closed,
            records,
            refused,
        });
        self.seal_opening(generation, report.token, 0);
        self.report = Some(report);
        Ok(())
    }

    fn is_proven(&self) -> bool {
        self.salvage.is_some_and(|it| it.is_complete)
    }

    /// A source of the kept log's blocks, whether or not the plan has been published.
    pub(super) fn source(&self, sources: &Sources) -> Result<Source, RestoreError> {
        let mut incarnations = vec![self.founding.incarnation, self.parent];
        if !sources.buckets.is_empty() {
            for other in Contents::read(&sources.buckets)?.foundings() {
                if !incarnations.contains(&other.incarnation) {
                    incarnations.push(other.incarnation);
                }
            }
        }
        let source = Source::new(
            sources,
            self.founding.ledger,
            self.cluster.geometry,
            &incarnations,
        )?;
        source.add(self.kept_log().blocks);
        Ok(source)
    }
}

/// Whether the replicas could have started from these sources by themselves, with the same log. Otherwise
/// lost money could be spent again before its bank has sent the payment again. Unlike `--yes`, a cold
/// start needs no archive, and passes over what an earlier plan of this log has listed and given up.
fn is_like_a_cold_start(
    pool: &Pool,
    chosen: &Chosen,
    report: &Report,
) -> Result<bool, RestoreError> {
    let mut report = report.clone();
    if !chosen.recorded.is_empty() {
        let plans = pool.all_plans()?;
        let earlier = plans.iter().filter_map(|it| it.report.as_ref());
        let listed = Vec::from_iter(earlier.flat_map(Report::given_up));
        // A record can also excuse a loss that no plan named, which nobody may have seen.
        let is_listed = |loss: &Loss| {
            let name = |it: &Loss| (it.incarnation, it.id);
            loss.id != Hash::ZERO && listed.iter().any(|it| name(it) == name(loss))
        };
        (report.losses).retain(|it| !(chosen.recorded.contains(it) && is_listed(it)));
    }
    let unknowns = &mut report.census.unknowns;
    unknowns.retain(|it| !matches!(it, Unknown::NoStore | Unknown::OtherStores));
    Ok(!report.may_lose_entries())
}

/// Says whose a later incarnation's watermark is.
fn name_later_disks(disk: &PooledDisk, losses: &mut [Loss]) {
    let name = &disk.name;
    let seen = disk.later_watermark().map(|it| it.head.hash);
    for loss in losses
        .iter_mut()
        .filter(|it| it.source == *name && Some(it.id) == seen)
    {
        loss.source = format!("a later cluster's disk on the machine of {name}");
    }
}

fn describe(disk: &PooledDisk, witnesses: ReplicaSet) -> SurveyedDisk {
    let evidence = &disk.survey.evidence;
    SurveyedDisk {
        name: disk.name.clone(),
        superblock: evidence.metadata.superblock_status(),
        log_view: evidence.metadata.log_view(),
        committed: evidence.metadata.commit(),
        last: evidence.last(),
        is_witness: evidence.is_used() && disk.replica.is_some_and(|it| witnesses.contains(it)),
    }
}

/// A log's level at `kept`.
fn level_at(
    pool: &Pool,
    base: Option<Checkpoint>,
    controls: &Controls,
    kept: Head,
) -> Result<Level, RestoreError> {
    let manifest = base.map(|it| pool.source.manifest(it)).transpose()?;
    let level = (manifest.flatten()).map_or(pool.ledger.founding_level(), |it| it.level);
    let within = controls.iter().filter(|it| it.0 <= kept.position);
    let raises = within.filter_map(|it| Operation::Control(it.1).raises_level());
    Ok(raises.fold(level, Level::max))
}

/// The hash of the parent incarnation's block in which the kept log ends. It differs from
/// `kept.hash` if the restore cut a batch short and sealed it again.
fn parent_block(source: &Source, chain: &Chain, kept: Head) -> Result<Hash, RestoreError> {
    if kept.blocks == chain.start().blocks {
        return Ok(kept.hash);
    }
    let run = chain.runs(kept.blocks - 1)[0];
    Ok(run.read(source)?[0].hash())
}
