//! Decides what a restored cluster will hold. A plan is made once and then carried out on any
//! number of machines, so that the machines agree even if the archive changes meanwhile.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head, Level, Position};
use mendlog_datadir::{Cluster, Founding};
use mendlog_ledger::{Control, CursorLimits, IncarnationFlags, Operation, Request, Restored};
use mendlog_state::{Checkpoint, Manifest};
use mendlog_store::{Batch, Geometry, LogBlock};

use super::chain::{Chain, Run, Target};
use super::extent::{Extent, Needed};
use super::salvage::{self, SalvageReport, Surveyed};
use super::search::{Cut, Findings, Found, Search, disks_differ, has_block, other_logs};
use super::source::{Contents, Epochs, Rival, Source, Sources, expect_no_later_log};
use super::{History, Host, RestoreError, Stage, history, map_in_waves, search, unproven};

/// The most blocks of archived history that a restore's plan reads unasked: 4 GiB, or under a
/// minute. Years of history would hold up a restore for days, so a plan with more warns instead.
const PLAN_HISTORY_BLOCKS: u64 = 1 << 20;

/// What the operator asks of a restore.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// How much of the log to keep.
    pub target: Target,
    /// The incarnation to restore, or `None` for the newest.
    pub from: Option<u64>,
    /// The new cluster's name, or `None` to keep the old cluster's name.
    pub name: Option<String>,
    /// How many replicas the new cluster has, or `None` for as many as the old cluster.
    pub replicas: Option<u8>,
    /// Whether to make only a copy for a drill. If so, nothing is written to the archive, and the
    /// real cluster keeps running.
    pub is_rehearsal: bool,
    /// The most blocks of archived history that the plan reads unasked, or `None` for the default.
    /// If there are more, it warns until [`Plan::read_history`] is called.
    pub history_limit: Option<u64>,
    /// Whether to search for a second log only in the last epoch or `quick_reach` blocks. If there
    /// is more history, the plan warns.
    pub is_search_quick: bool,
    /// How many blocks a quick search covers, or `None` for the default.
    pub quick_reach: Option<u64>,
    /// Whether to number the incarnation as earlier releases did, without regard to which store it
    /// is restored from. That is only for comparing a restore with theirs, byte for byte.
    pub has_old_numbering: bool,
}

/// What a restored cluster will hold.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    /// The ledger's level at the end of the restored log. A restore to a point before a raise gives
    /// the earlier level.
    pub level: Level,
    /// The new cluster.
    pub cluster: Cluster,
    /// The new cluster's identity: the same ledger ID, with a new incarnation. The incarnation
    /// number also identifies this plan.
    pub founding: Founding,
    /// The incarnation that is being restored from.
    pub parent: u64,
    /// How much of the log the operator asked to keep.
    pub target: Target,
    /// Whether this is only a rehearsal.
    pub is_rehearsal: bool,
    /// Whether the plan was made with an archive. If not, it depends on the surviving disks alone.
    pub has_archive: bool,
    /// The checkpoint that the replicas will load. `None` if they replay the log from its start.
    pub base: Option<Checkpoint>,
    /// The head of the log at the last entry that is kept, which is just before the `Restored`
    /// entry.
    pub kept: Head,
    /// The end of the part of the kept log that is already in the archive, under the incarnation
    /// that is being restored from. The rest is uploaded under the new incarnation.
    pub fork: Head,
    /// How many log blocks exist in the archive or on the disks, but come after a missing block.
    /// They cannot be restored.
    pub stranded_blocks: u64,
    /// Whether the surviving disks prove that no acknowledged entry is missing from the log. It is
    /// `None` if no disks were given, or if the archive's log already goes past the target.
    pub salvage: Option<SalvageReport>,
    /// The whole batches after the base checkpoint that are kept from the parent incarnation's log.
    chain: Chain,
    /// The batches that the restore creates after `chain`. If the target is inside a batch, the
    /// first holds that batch's requests up to the target. The last holds the `Restored` entry.
    new_batches: Vec<Batch>,
    /// `None` if the plan was read back from a disk or a bucket.
    #[borsh(skip)]
    pub(super) findings: Option<Findings>,
}

/// The ledger and incarnation that a plan starts from.
struct Parent {
    founding: Founding,
    cluster: Cluster,
    /// The generation (count of recoveries and restores) that the new incarnation gets.
    next_generation: u64,
    disks: Option<Surveyed>,
    /// See [`Contents::rivals`].
    rivals: Vec<Rival>,
    /// See [`Contents::predecessors`].
    predecessors: Vec<Founding>,
    /// The archive's other incarnations, apart from rehearsals, newest first.
    others: Vec<Founding>,
}

impl Plan {
    /// Plans a restore, and checks that everything essential can be read. It writes nothing.
    pub fn new(
        sources: &Sources,
        settings: &Settings,
        host: &dyn Host,
    ) -> Result<Self, RestoreError> {
        let parent = Parent::find(sources, settings.from)?;
        let has_archive = !sources.buckets.is_empty();
        let sources = &sources.without_unused_stores()?;
        if has_archive && sources.buckets.is_empty() {
            return Err(RestoreError::EmptyArchive);
        }
        let Founding {
            ledger,
            incarnation,
        } = parent.founding;
        let geometry = parent.cluster.geometry;
        let lost_origin = parent.later_log_without_origin(sources, settings.from)?;
        let mut source = Source::new(sources, ledger, geometry, &[incarnation])?;
        let target = settings.target;

        let epochs = match has_archive {
            true => source.epochs()?,
            false => Epochs::default(),
        };
        let mut checkpoints: Vec<Checkpoint> = match &parent.disks {
            Some(disks) if !has_archive => salvage::checkpoints(&source, &disks.report)?,
            _ => epochs.readable.iter().map(|epoch| epoch.base).collect(),
        };
        // The newest checkpoint may be a copy's. Begin before the fork, so that it is seen.
        let forks = [source.forked_from()?, search::stores_differ_at(&source)?];
        let mut forked_from = forks.into_iter().flatten().min();
        let newest = epochs.readable.last().map(|it| it.base);
        let quick_reach = Some(settings.quick_reach.unwrap_or(PLAN_HISTORY_BLOCKS));
        let is_long = history::unsearched(&source, newest, quick_reach) > 0;
        let reach = quick_reach.filter(|_| settings.is_search_quick);
        if is_long && reach.is_none() {
            host.begin_long_search();
        }
        let mut known_lost = 0;
        if forked_from.is_none() {
            let compared = history::other_log_before(&source, &source, host, newest, reach)?;
            (forked_from, known_lost) = (compared.differs_at, compared.lost);
        }
        source.has_two_logs = forked_from.is_some();
        checkpoints.retain(|it| forked_from.is_none_or(|from| it.head.blocks <= from));
        // Both logs reach that far, but they may have forked earlier.
        while let Some(last) = checkpoints.last().filter(|_| forked_from.is_some())
            && source.has_other_block(last.head)?
        {
            checkpoints.pop();
        }
        let (earlier, later) =
            checkpoints.split_at(checkpoints.partition_point(|it| target.keeps(it.head)));
        // Require the base checkpoint to be complete in the archive alone, since the other machines
        // that carry out the plan cannot read the surviving disks.
        let shared = match has_archive {
            true => Source::new(
                &Sources {
                    disks: Vec::new(),
                    ..sources.clone()
                },
                ledger,
                geometry,
                &[incarnation],
            )?,
            false => source.clone(),
        };
        let base = newest_usable(&shared, host, earlier)?;

        let start = base.map_or(Head::GENESIS, |base| base.head);
        let limit = later.first().map_or(u64::MAX, |next| next.head.blocks);
        // A restored incarnation gave up whatever its predecessors have beyond its fork.
        let is_restored = Self::read(sources, parent.founding, geometry)?.is_some();
        let predecessors = parent.predecessors.iter().filter(|_| !is_restored);
        let open = |it: &Founding| {
            let source = Source::new(sources, ledger, geometry, &[it.incarnation]);
            source.map(|source| (it.incarnation, source))
        };
        let search = Search {
            source: &source,
            host,
            target,
            limit,
            disks: parent.disks.as_ref(),
            earlier: predecessors.map(open).collect::<Result<_, _>>()?,
        };
        let Found {
            chain,
            archived,
            committed,
            listed_end,
            mut salvage,
            ends_in,
        } = search.run(start)?;
        let end = chain.end();
        let stranded_blocks = if target.keeps(end) {
            let on_disks = salvage.map_or(0, |it| it.stranded_blocks);
            let known_end = listed_end.max(epochs.marked_end());
            known_end.saturating_sub(end.blocks).max(on_disks)
        } else {
            0
        };
        if matches!(target, Target::Position(position) if position > end.position) {
            return Err(RestoreError::BeyondEnd(end.position));
        }
        let last_block_of = |kept: Head| parent_block(&source, &chain, kept);
        let mut cut = chain.clone();
        let partial = cut.cut(&source, target)?;
        let kept = partial.as_ref().map_or(cut.end(), Batch::head);
        let parent_hash = last_block_of(kept)?;

        let level = level_at_end(&source, base, &cut)?;
        let reaches_target = !target.keeps(end) || target == Target::Position(end.position);
        let at_target = reaches_target.then(|| Cut {
            target,
            end: cut.end(),
        });
        let compared = parent.disks.as_ref().zip(at_target).filter(|_| has_archive);
        let disks_differ = match compared {
            Some((disks, at_target)) => disks_differ(&source, disks, &chain, at_target)?,
            None => false,
        };
        let tail_differs = match compared.filter(|_| !disks_differ) {
            Some((disks, at_target)) => search::tail_differs(&source, disks, &chain, at_target)?,
            None => Some(false),
        };
        let added = |other| Self::blocks_added_by(sources, other, geometry);
        let differs_at =
            |it: &_| Ok(history::other_log_before(&source, it, host, base, reach)?.differs_at);
        let has_unsearched_history = is_long && reach.is_some();
        // The base may be further back than a quick search from the newest checkpoint went.
        if has_unsearched_history && base != newest && forked_from.is_none() {
            forked_from = differs_at(&source)?;
        }
        let rivals = &parent.rivals;
        let others = other_logs(
            sources, &source, &chain, at_target, rivals, added, differs_at,
        )?;
        let is_end_proven = salvage.is_some_and(|it| it.is_complete);
        // Only this flag is stored with the plan, so it must not be set if there is any doubt.
        if let Some(salvage) = &mut salvage {
            salvage.is_complete &= others.is_empty() && stranded_blocks == 0;
            salvage.is_complete &= lost_origin.is_none();
        }
        let history_limit = settings.history_limit.unwrap_or(PLAN_HISTORY_BLOCKS);
        let findings = Findings {
            has_other_tail: tail_differs == Some(true),
            has_uncompared_disks: tail_differs.is_none(),
            lost_origin,
            has_unsearched_history,
            known_lost,
            reaches_target,
            is_end_proven,
            has_two_logs: forked_from.is_some() || !sources.branches.is_empty() || disks_differ,
            committed,
            lost_history: match base {
                Some(base) if has_archive && base.head.blocks > history_limit => None,
                Some(base) => Some(history::count_lost(&source, host, base)?),
                None => Some(0),
            },
            has_unreadable_marker: !epochs.unreadable_markers.is_empty(),
            other_logs: others.iter().map(|it| it.incarnation).collect(),
        };
        source.expect_all_opened()?;
        let cluster = Cluster {
            name: settings.name.clone().unwrap_or(parent.cluster.name),
            replicas: settings.replicas.unwrap_or(parent.cluster.replicas),
            geometry,
        };
        let identity = (&cluster, parent.founding, parent.next_generation, kept);
        let mut identity = borsh::to_vec(&identity)?;
        let mut cursors = CursorLimits::NONE;
        let mut flags = IncarnationFlags::default();
        let mut vouched_for = match is_end_proven {
            true => kept.position,
            false => kept.position.min(committed.position),
        };
        if parent.founding.generation() > 0 {
            let ancestry = [&[parent.founding], &parent.others[..]].concat();
            let on_disks = parent.disks.as_ref().map_or(0, |it| it.report.kept.blocks);
            let cut_off = cut.end().blocks..search::listed_end(source.archives())?.max(on_disks);
            let planned_entry = |it| {
                let plan = Self::read(sources, it, geometry)?;
                Ok(plan.and_then(|plan| plan.new_blocks().last().cloned()))
            };
            let earlier = unproven::vouched_for(&source, &ancestry, kept, cut_off, planned_entry)?;
            vouched_for = earlier.map_or(vouched_for, |it| it.min(vouched_for));
        }
        let unproven = kept.position.0 - vouched_for.0;
        flags.unproven = unproven.try_into().unwrap_or(u32::MAX);
        if level >= Level::SAFEGUARDS {
            // The entry has room for the exact count.
            cursors.unproven = flags.unproven;
            let shared = abandoned(sources, &source, &parent.others, &cut, incarnation, kept)?;
            let slots = cursors.abandoned.iter_mut().zip(shared);
            slots.for_each(|(slot, shared)| *slot = shared);
        }
        // One incarnation must never have two different `Restored` entries.
        if cursors != CursorLimits::NONE {
            identity.extend(borsh::to_vec(&(cursors.unproven, cursors.abandoned))?);
        }
        // A recovery may have given up the entries that were found under an earlier incarnation,
        // and logged others there. So the entry must not vouch for the recovered cluster's cursors.
        let ends_in = ends_in.filter(|_| kept.position > archived.position);
        identity.extend(ends_in.iter().flat_map(|it| it.to_le_bytes()));
        let is_copy = settings.is_rehearsal || parent.founding.is_rehearsal();
        // Two sites that each restore the same log from a store of their own make two clusters.
        // Only different numbers let those notice each other.
        if !is_copy && !settings.has_old_numbering {
            identity.extend(source.home_store()?.bytes());
        }
        let identity = Hash::of(&identity).short();
        flags.is_unpublished = !has_archive && !is_copy;
        let founding = Founding::recovered(ledger, parent.next_generation, identity, is_copy)
            .with_flags(flags, kept);
        let restored = Restored {
            incarnation: founding.incarnation,
            parent: ends_in.unwrap_or(incarnation),
            parent_hash,
            cursors,
        };
        Ok(Self {
            cluster,
            level,
            founding,
            parent: incarnation,
            target,
            is_rehearsal: settings.is_rehearsal,
            has_archive,
            base,
            kept,
            fork: archived.min(cut.end()),
            stranded_blocks,
            salvage,
            chain: cut,
            new_batches: partial
                .into_iter()
                .chain([seal_restored(founding, kept, restored)])
                .collect(),
            findings: Some(findings),
        })
    }

    /// Makes a stored plan again from the sources as they are now, unless it has been published.
    /// Until then nothing has stopped the old cluster, which may have taken more payments. Returns
    /// the new plan, which is the same one or else an error.
    ///
    /// Of what the operator asks now, `given`, it takes the incarnation and the kind of search.
    pub fn renew(
        &self,
        sources: &Sources,
        given: &Settings,
        host: &dyn Host,
    ) -> Result<Option<Self>, RestoreError> {
        if self.is_rehearsal || self.is_published(sources)? {
            return Ok(None);
        }
        let settings = Settings {
            // A plan that this run made has read the history already, if it was going to.
            history_limit: self.findings.as_ref().map(|_| 0),
            is_search_quick: given.is_search_quick,
            quick_reach: given.quick_reach,
            target: self.target,
            from: given.from,
            name: Some(self.cluster.name.clone()),
            replicas: Some(self.cluster.replicas),
            is_rehearsal: false,
            has_old_numbering: false,
        };
        let mut now = Self::new(sources, &settings, host)?;
        if now.founding != self.founding {
            return Err(RestoreError::StalePlan(now.kept.position));
        }
        if let Some((theirs, ours)) = now.findings.as_mut().zip(self.findings.as_ref())
            && now.base == self.base
        {
            theirs.lost_history = theirs.lost_history.or(ours.lost_history);
        }
        Ok(Some(now))
    }

    /// Reads the history before the base checkpoint by hash, if the plan was made without doing so
    /// because there is too much of it.
    pub fn read_history(&mut self, sources: &Sources, host: &dyn Host) -> Result<(), RestoreError> {
        let unread = (self.findings.as_mut()).filter(|it| it.lost_history.is_none());
        if let Some((findings, base)) = unread.zip(self.base) {
            let sources = sources.without_unused_stores()?;
            let ledger = self.founding.ledger;
            let source = Source::new(&sources, ledger, self.cluster.geometry, &[self.parent])?;
            findings.lost_history = Some(history::count_lost(&source, host, base)?);
        }
        Ok(())
    }

    /// The log blocks that the restore which made an incarnation created, if a restore made it.
    pub(super) fn blocks_added_by(
        sources: &Sources,
        founding: Founding,
        geometry: Geometry,
    ) -> Result<Option<Range<u64>>, RestoreError> {
        let plan = Self::read(sources, founding, geometry)?;
        Ok(plan.map(|it| it.chain.end().blocks..it.head().blocks))
    }

    /// The end of the restored log, whose last entry is the `Restored` one.
    pub fn head(&self) -> Head {
        self.new_batches.last().map_or(self.kept, Batch::head)
    }

    /// The log blocks that the restore itself creates.
    pub(super) fn new_blocks(&self) -> impl Iterator<Item = &LogBlock> {
        self.new_batches.iter().flat_map(Batch::blocks)
    }

    /// The kept log of the parent incarnation, with one [`Run`] for each archive part. It starts at
    /// block `from` or at the base checkpoint, whichever is later.
    pub(super) fn runs(&self, from: u64) -> Vec<Run> {
        self.chain.runs(from.max(self.chain.start().blocks))
    }

    /// A source of the restored log's blocks. It looks under both the new incarnation and its
    /// parent, so it works whether or not the plan has been published.
    pub(super) fn source(&self, sources: &Sources) -> Result<Source, RestoreError> {
        let incarnations = [self.founding.incarnation, self.parent];
        Source::new(
            sources,
            self.founding.ledger,
            self.cluster.geometry,
            &incarnations,
        )
    }
}

impl Parent {
    /// Finds the incarnation to restore from: `wanted`, or else the newest in the archive or on the
    /// disks.
    fn find(sources: &Sources, wanted: Option<u64>) -> Result<Self, RestoreError> {
        if sources.buckets.is_empty() {
            return Ok(Self::of_disks(salvage::survey(&sources.disks, None)?));
        }
        let contents = Contents::read(&sources.buckets)?;
        let mut parent = Self::choose(sources, &contents, wanted)?;
        parent.rivals = contents.rivals(&sources.buckets, parent.founding);
        parent.predecessors = contents.predecessors(parent.founding);
        let all = contents.foundings().map(|it| it.0);
        parent.others = all
            .filter(|it| *it != parent.founding && !it.is_rehearsal())
            .collect();
        parent.others.reverse();
        Ok(parent)
    }

    fn choose(
        sources: &Sources,
        contents: &Contents,
        wanted: Option<u64>,
    ) -> Result<Self, RestoreError> {
        // The disks may be of an incarnation that was made without the archive, and never reached it.
        let is_listed = |&it: &u64| contents.foundings().any(|(own, _)| own.incarnation == it);
        let unlisted = wanted.filter(|it| !is_listed(it) && !sources.disks.is_empty());
        let founding = contents.choose(wanted.filter(|_| unlisted.is_none()))?;
        let identity = &contents.identity;
        let first_cluster = Cluster {
            name: identity.cluster.clone(),
            replicas: identity.replicas,
            geometry: identity.geometry,
        };
        // Take the cluster's name and size from the latest earlier restore plan, if there is one.
        // The bucket's identity object describes the original cluster, and any restore may have
        // changed both.
        let mut cluster = first_cluster;
        let earlier = contents
            .foundings()
            .map(|it| it.0)
            .filter(|it| it.incarnation <= founding.incarnation);
        for earlier in earlier.filter(|it| it.is_rehearsal() == founding.is_rehearsal()) {
            if let Some(plan) = Plan::read(sources, earlier, identity.geometry)? {
                cluster = plan.cluster;
            }
        }
        let generations = contents.foundings().map(|(it, _)| it.generation());
        let next_generation = generations.max().unwrap_or(0) + 1;
        let archived = Self {
            founding,
            cluster,
            next_generation,
            disks: None,
            rivals: Vec::new(),
            predecessors: Vec::new(),
            others: Vec::new(),
        };
        if sources.disks.is_empty() {
            return Ok(archived);
        }

        let surveyed = salvage::survey(&sources.disks, Some(archived.cluster.clone()))?;
        let previous = surveyed.report.previous;
        let disks = Self::of_disks(surveyed);
        if disks.founding.ledger != founding.ledger {
            return Err(RestoreError::MixedLedgers);
        }
        let next_generation = next_generation.max(disks.next_generation);
        // Without a superblock, the disks may show a later generation, from a recovery that was
        // abandoned or never reached the archive. Their blocks count if they continue its log.
        let is_same = match previous {
            Some(previous) => previous == founding,
            None => founding.generation() < disks.next_generation,
        };
        if let Some(unlisted) = unlisted {
            let named = Self {
                next_generation,
                ..disks
            };
            let is_theirs = named.founding.incarnation == unlisted;
            is_theirs
                .then_some(named)
                .ok_or(RestoreError::UnknownIncarnation(unlisted))
        } else if is_same {
            Ok(Self {
                founding,
                next_generation,
                ..disks
            })
        } else if wanted.is_none() && disks.founding.generation() > founding.generation() {
            // The disks are newer than the archive: the cluster was recovered, and had not uploaded
            // anything under its new incarnation.
            Ok(Self {
                next_generation,
                ..disks
            })
        } else {
            Err(RestoreError::StaleDisks(
                founding.incarnation,
                previous.map(|it| it.incarnation),
            ))
        }
    }

    /// Fails if the archive has the log of a later incarnation that has lost its origin. If the
    /// operator has named the incarnation to restore, it returns that later one instead.
    fn later_log_without_origin(
        &self,
        sources: &Sources,
        wanted: Option<u64>,
    ) -> Result<Option<u64>, RestoreError> {
        let listed = self.others.iter().filter(|_| wanted.is_some());
        let newest = listed.fold(self.founding, |newest, &it| {
            std::cmp::max_by_key(it, newest, |it| it.generation())
        });
        match expect_no_later_log(&sources.buckets, newest, self.cluster.geometry) {
            Err(RestoreError::MissingOrigin(later)) if wanted.is_some() => Ok(Some(later)),
            result => result.map(|()| None),
        }
    }

    fn of_disks(surveyed: Surveyed) -> Self {
        let report = &surveyed.report;
        Self {
            founding: report.previous.unwrap_or(Founding {
                incarnation: 0,
                ..report.founding
            }),
            cluster: report.cluster.clone(),
            next_generation: report.founding.generation(),
            disks: Some(surveyed),
            rivals: Vec::new(),
            predecessors: Vec::new(),
            others: Vec::new(),
        }
    }
}

/// For each of `others` that an earlier restore began, the last position that its log shares with
/// the log that is now kept, if the archive shows it. That log is `chain`, of incarnation `parent`,
/// and then any batch that was cut short to end at `kept`.
fn abandoned(
    sources: &Sources,
    source: &Source,
    others: &[Founding],
    chain: &Chain,
    parent: u64,
    kept: Head,
) -> Result<Vec<(u64, Position)>, RestoreError> {
    let geometry = source.store().geometry();
    let mut found = Vec::new();
    for &other in others {
        let Some(plan) = Plan::read(sources, other, geometry)? else {
            continue;
        };
        // The ledger remembers an ancestor by itself.
        if has_block(source, chain, plan.head())? {
            continue;
        }
        let (theirs, ours) = (plan.chain.end(), chain.end());
        let is_prefix = match theirs.blocks <= ours.blocks {
            true => has_block(source, chain, theirs)?,
            false => has_block(&plan.source(sources)?, &Chain::at(theirs), ours)?,
        };
        // A batch that was cut short has the same entries as the whole one in the parent's log.
        let is_from_archive = plan.parent == parent && plan.salvage.is_none();
        if is_prefix && is_from_archive && theirs.blocks <= ours.blocks {
            found.push((other.incarnation, plan.kept.position.min(kept.position)));
        } else if is_prefix {
            found.push((other.incarnation, theirs.position.min(ours.position)));
        }
    }
    Ok(found)
}

/// The ledger's level at the end of `chain`, which follows `base`. Fails if this build does not
/// implement that level.
fn level_at_end(
    source: &Source,
    base: Option<Checkpoint>,
    chain: &Chain,
) -> Result<Level, RestoreError> {
    let at_base = match base {
        Some(base) => {
            Manifest::read_listing(source.store(), base)
                .map_err(|it| source.explain(it))?
                .level
        }
        None => source.store().ledger().founding_level(),
    };
    RestoreError::expect_level(at_base.max(chain.raised_level().unwrap_or(at_base)))
}

/// The newest of these checkpoints whose tables can all be read. Falling back to an older
/// checkpoint, or to none, loses nothing: tables are derived from the log, so the only cost is a
/// longer replay.
pub(super) fn newest_usable(
    source: &Source,
    host: &dyn Host,
    checkpoints: &[Checkpoint],
) -> Result<Option<Checkpoint>, RestoreError> {
    for &checkpoint in checkpoints.iter().rev() {
        match check_tables(source, host, checkpoint) {
            Err(RestoreError::Missing(_)) => {}
            result => return result.map(|()| Some(checkpoint)),
        }
    }
    Ok(None)
}

fn check_tables(
    source: &Source,
    host: &dyn Host,
    checkpoint: Checkpoint,
) -> Result<(), RestoreError> {
    let manifest =
        Manifest::read_listing(source.store(), checkpoint).map_err(|it| source.explain(it))?;
    let history = if source.archives().is_empty() {
        History::All
    } else {
        History::Recent
    };
    let needed = Needed::of(source, &manifest, history.first_epoch(&manifest))?;
    let extents = Extent::of_tables(source, needed.tables);
    map_in_waves(
        host,
        Stage::CheckingCheckpoint,
        &extents,
        Extent::blocks,
        |extent| extent.read(source).map(drop),
    )?;
    Ok(())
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

/// Builds the batch with the `Restored` entry. The entry gets the timestamp of the entry before it,
/// and not the present time. That way the same plan always gives the same bytes, and the entry does
/// not make any hold overdue.
fn seal_restored(founding: Founding, kept: Head, restored: Restored) -> Batch {
    let id = founding.restore_request();
    let request = Request::new(id, &[Operation::Control(Control::Restored(restored))]);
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
