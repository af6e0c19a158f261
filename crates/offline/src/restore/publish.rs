//! Publishes a plan in the archive, and reads it back from there.
//!
//! A restore writes the new incarnation's *origin* last. By then each store has everything that
//! another machine needs, and the old cluster has been told to stop. After a recovery in place, the
//! replicas upload the log and write the origin themselves.

use mendlog_archive::{Archive, BucketId, Fork, Identity, MetadataError, Origin};
use mendlog_base::Hash;
use mendlog_datadir::Founding;
use mendlog_state::Manifest;
use mendlog_store::{Block, Geometry};

use super::chain::Run;
use super::contents::Contents;
use super::history::Held;
use super::source::Sources;
use super::{Host, Plan, RestoreError, Stage, history, map_with_progress, register};

impl Plan {
    /// Finds the stored plan that `confirmation` [names](Self::is_named_by), if there is one.
    pub fn published(sources: &Sources, confirmation: &str) -> Result<Option<Self>, RestoreError> {
        let sources = &sources.without_unused_stores()?;
        if sources.buckets.is_empty() {
            return Ok(None);
        }
        let contents = Contents::read(&sources.buckets)?;
        for founding in contents.foundings() {
            let plan = Self::read(sources, founding, contents.identity.geometry)?;
            let plan = plan.filter(|it| it.report.is_some() && it.is_named_by(confirmation));
            if plan.is_some() {
                return Ok(plan);
            }
        }
        Ok(None)
    }

    /// Reads an incarnation's plan from the archive. One from an earlier release has no report.
    pub(super) fn read(
        sources: &Sources,
        founding: Founding,
        geometry: Geometry,
    ) -> Result<Option<Self>, RestoreError> {
        for bucket in &sources.buckets {
            let archive = Archive::new(
                bucket.clone(),
                founding.ledger,
                founding.incarnation,
                geometry,
            );
            match archive.plan::<Self>() {
                Ok(mut plan) if plan.founding == founding => {
                    plan.report = MetadataError::allow_lost(archive.report())?;
                    RestoreError::expect_level(plan.level)?;
                    return Ok(Some(plan));
                }
                Ok(_) | Err(MetadataError::Absent | MetadataError::Damaged) => {}
                Err(other) => return Err(other.into()),
            }
        }
        Ok(None)
    }

    /// Whether some bucket has the new incarnation's origin, which is written last.
    pub fn is_published(&self, sources: &Sources) -> Result<bool, RestoreError> {
        for archive in self.archives(sources, self.founding.incarnation) {
            match archive.origin() {
                Ok(_) | Err(MetadataError::Damaged) => return Ok(true),
                Err(MetadataError::Absent) => {}
                Err(other) => return Err(other.into()),
            }
        }
        self.has_run(sources)
    }

    /// Whether an earlier run of this recovery in place has told the old cluster to stop.
    pub fn is_stored(&self, sources: &Sources) -> Result<bool, RestoreError> {
        let mut is_told = false;
        for parent in self.archives(sources, self.parent) {
            is_told |= MetadataError::allow_lost(parent.superseded_by())?.flatten()
                == Some(self.founding.incarnation);
        }
        Ok(is_told && self.is_in_place())
    }

    /// Whether the anchors or the stores show that the restored cluster has formed a view, or has logged any
    /// block after the `Restored` entry.
    pub fn has_run(&self, sources: &Sources) -> Result<bool, RestoreError> {
        if self.has_archive && !self.is_rehearsal {
            let register = register::read(sources, self.founding.ledger)?;
            if register::has_started(&register, self.founding.incarnation) {
                return Ok(true);
            }
        }
        let end = self.head().blocks;
        for archive in self.archives(sources, self.founding.incarnation) {
            if archive.has_started()? || archive.last_listed(end..end + 1)? > end {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Writes the plan to every store, with the start that its token covers.
    pub(super) fn store(&self, sources: &Sources) -> Result<(), RestoreError> {
        let sources = &sources.without_unused_stores()?;
        self.check_rivals(sources)?;
        let follows = self.planned_after(sources)?;
        for archive in self.archives(sources, self.founding.incarnation) {
            self.identity(&archive).claim(archive.bucket())?;
            archive.put_last_start(follows)?;
            archive.put_report(self.report())?;
            archive.put_plan(self)?;
        }
        Ok(())
    }

    /// Makes the new incarnation the ledger's newest in every bucket, and tells the earlier
    /// incarnations to stop. For a rehearsal, or without an archive, it does nothing.
    pub fn publish(&self, sources: &Sources, host: &dyn Host) -> Result<(), RestoreError> {
        if self.is_rehearsal || !self.has_archive {
            return Ok(());
        }
        let sources = &sources.without_unused_stores()?;
        let earlier = self.check_rivals(sources)?;
        let mut unpublished = Vec::new();
        for archive in self.archives(sources, self.founding.incarnation) {
            self.identity(&archive).claim(archive.bucket())?;
            if MetadataError::allow_lost(archive.origin())?.is_none() {
                unpublished.push(archive);
            }
        }
        if !unpublished.is_empty() && !self.is_in_place() {
            self.upload(sources, host, &unpublished)?;
        }
        for archive in &unpublished {
            archive.put_report(self.report())?;
            archive.put_plan(self)?;
        }
        for incarnation in earlier {
            for archive in self.archives(sources, incarnation) {
                archive.supersede(self.founding.incarnation)?;
            }
        }
        let fork = Fork {
            incarnation: self.parent,
            head: self.fork,
        };
        for archive in unpublished.iter().filter(|_| !self.is_in_place()) {
            archive.put_origin(Origin {
                parent: Some(fork),
                identity: Identity::read(archive.bucket())?,
            })?;
        }
        // Check again whether another restore has been published. If two are published at the same
        // time, at least one of them sees the other here.
        self.check_rivals(sources).map(drop)
    }

    /// Whether the salvaged disks may hold history that a published plan leaves to the archive.
    pub fn leaves_history_behind(&self, sources: &Sources) -> bool {
        self.has_archive && !self.is_rehearsal && self.base.is_some() && !sources.disks.is_empty()
    }

    /// Reads back from the archive all the history that the salvaged disks hold, and uploads what
    /// has no intact copy there. Only then may those disks be erased. It can take long, so it comes
    /// after [`install`](Self::install), while the new cluster is already running.
    pub fn secure_history(&self, sources: &Sources, host: &dyn Host) -> Result<(), RestoreError> {
        let Some(base) = self.base.filter(|_| self.leaves_history_behind(sources)) else {
            return Ok(());
        };
        let own = self.archives(sources, self.founding.incarnation);
        let source = self.source(sources)?;
        let manifest = Manifest::read_listing(source.store(), base);
        let manifest = manifest.map_err(|it| source.explain(it))?;
        // After a recovery in place, the replicas write the origin and upload the later epochs.
        let (end, mut parents) = match self.is_in_place() {
            true => (
                history::archived_blocks(&manifest),
                source.archives().to_vec(),
            ),
            false => (u64::MAX, own.clone()),
        };
        let sources = &sources.without_unused_stores()?;
        let lasting = self.lasting_sources(sources).buckets;
        parents.retain(|parent| lasting.iter().any(|it| it.name() == parent.bucket().name()));
        let leaves_a_store = lasting.len() < sources.buckets.len();
        let held = Held::of(&source, &manifest, ..=end, leaves_a_store)?;
        history::upload_lacking(&source, host, held, &parents, &own, Archive::intact)
    }

    /// Fails if the archive has another incarnation that is at least as new as this one. Otherwise
    /// returns the earlier incarnations, which must be told to stop. A rehearsal is no rival.
    fn check_rivals(&self, sources: &Sources) -> Result<Vec<u64>, RestoreError> {
        let contents = Contents::read(&sources.buckets)?;
        if contents.identity.ledger != self.founding.ledger {
            return Err(RestoreError::MixedLedgers);
        }
        let mut earlier = vec![self.parent];
        for other in contents.foundings() {
            if other == self.founding || other.is_rehearsal() {
                continue;
            }
            if other.generation() >= self.founding.generation() {
                return Err(RestoreError::Overtaken(other.incarnation));
            }
            earlier.extend(Some(other.incarnation).filter(|&it| it != self.parent));
        }
        Ok(earlier)
    }

    /// Uploads the blocks that the parent incarnation's archive lacks (from `self.fork` on, and any
    /// older history that it has lost).
    fn upload(
        &self,
        sources: &Sources,
        host: &dyn Host,
        archives: &[Archive],
    ) -> Result<(), RestoreError> {
        let source = self.source(sources)?;
        let put = |blocks: &[Block]| -> Result<(), RestoreError> {
            Ok(archives
                .iter()
                .try_for_each(|archive| archive.put_and_verify(blocks))?)
        };
        let parents = self.archives(&self.lasting_sources(sources), self.parent);
        let leaves_a_store = parents.len() < sources.buckets.len();
        let has_other_sources = leaves_a_store || !sources.disks.is_empty();
        if let Some(base) = self.base.filter(|_| has_other_sources) {
            let manifest = Manifest::read_listing(source.store(), base);
            let manifest = manifest.map_err(|it| source.explain(it))?;
            let held = Held::of(&source, &manifest, .., leaves_a_store)?;
            // Compare only keys here, since the disks may hold days of history.
            history::upload_lacking(&source, host, held, &parents, archives, Archive::listed)?;
        }
        // Such a source may have filled a hole before the fork, and the other machines cannot read it.
        let mut inherited = self.runs(0);
        inherited.retain(|it| it.first < self.fork.blocks && has_other_sources);
        map_with_progress(host, Stage::Publishing, &inherited, Run::blocks, |run| {
            let blocks = run.read(&source)?;
            let shared = &blocks[..(run.end.blocks.min(self.fork.blocks) - run.first) as usize];
            let names: Vec<_> = shared.iter().map(Block::name).collect();
            for parent in &parents {
                if !parent.intact(&names)?.contains(&false) {
                    return Ok(());
                }
            }
            put(shared)
        })?;
        let salvaged = self.runs(self.fork.blocks);
        map_with_progress(host, Stage::Publishing, &salvaged, Run::blocks, |run| {
            put(&run.read(&source)?)
        })?;

        let new_blocks: Vec<Block> = self.new_blocks().map(|it| it.block().clone()).collect();
        let part_of = |block: &Block| block.address().index() / source.part_blocks();
        new_blocks
            .chunk_by(|a, b| part_of(a) == part_of(b))
            .try_for_each(put)
    }

    pub(super) fn archives(&self, sources: &Sources, incarnation: u64) -> Vec<Archive> {
        let ledger = self.founding.ledger;
        let geometry = self.cluster.geometry;
        let buckets = sources.buckets.iter().cloned();
        buckets
            .map(|bucket| Archive::new(bucket, ledger, incarnation, geometry))
            .collect()
    }

    /// The identity object to write to a bucket that has none, such as one that replaces a lost
    /// bucket.
    fn identity(&self, archive: &Archive) -> Identity {
        let unique = format!("{} {}", self.founding, archive.bucket().name());
        Identity {
            ledger: self.founding.ledger,
            bucket: BucketId(Hash::of(unique.as_bytes()).short()),
            cluster: self.cluster.name.clone(),
            replicas: self.cluster.replicas,
            geometry: self.cluster.geometry,
        }
    }
}
