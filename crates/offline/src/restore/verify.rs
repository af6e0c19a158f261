//! Reads back and verifies everything in an archive, using only read access.
//!
//! The newest base checkpoint has the hashes of every epoch before it. So each epoch can be checked
//! on its own, and an interrupted check can resume at any epoch. The log after that checkpoint is
//! followed forward by its hashes, as in a restore.

use std::collections::BTreeSet;
use std::sync::Arc;

use mendlog_archive::{Bucket, OutageCause};
use mendlog_base::Head;
use mendlog_checker::{KeptLog, Review};
use mendlog_datadir::Founding;
use mendlog_state::{Checkpoint, Epoch, Manifest, SegmentIndex};
use mendlog_store::{Address, Geometry, Table};

use super::chain::Chain;
use super::contents::Contents;
use super::extent::Extent;
use super::history::count_unlinked;
use super::source::{Epochs, Source, Sources};
use super::walk::Walk;
use super::{Host, Plan, RestoreError, Sequential, Stage, map_with_progress};

/// One incarnation's history in some buckets, ready to be checked.
pub struct ArchiveCheck {
    pub(super) source: Source,
    founding: Founding,
    epochs: Epochs,
    buckets: Vec<Arc<dyn Bucket>>,
}

/// The result of checking one epoch in the archive, or the newest base checkpoint and the log after
/// it.
#[derive(Clone, Debug, Default)]
pub struct Checked {
    /// How many blocks were read and had the right hashes.
    pub intact_blocks: u64,
    /// The ranges of blocks that are absent or damaged.
    pub missing: Vec<MissingBlocks>,
    /// The segment counts of the newest epoch markers, if those cannot be read.
    pub unreadable_markers: Vec<u32>,
    /// The error of each object that the store could not read, which names its key.
    pub read_errors: BTreeSet<String>,
}

/// Consecutive blocks of which the buckets have no intact copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingBlocks {
    /// The address of the first missing block.
    pub first: Address,
    /// How many consecutive blocks are missing.
    pub count: u64,
}

impl Checked {
    /// Whether nothing wrong was found.
    pub fn is_intact(&self) -> bool {
        !self.is_damaged() && self.read_errors.is_empty()
    }

    /// Whether anything was found absent or wrong. An object that the store will not give, as when it
    /// denies access, may well be intact.
    pub fn is_damaged(&self) -> bool {
        !self.missing.is_empty() || !self.unreadable_markers.is_empty()
    }

    fn add_missing(&mut self, missing: MissingBlocks) {
        match self.missing.last_mut() {
            Some(last) if last.first.at(last.first.index() + last.count) == missing.first => {
                last.count += missing.count
            }
            _ => self.missing.push(missing),
        }
    }

    /// Unwraps `result`. If its error is a missing block or an unreadable object, records that and
    /// returns `None` instead of failing.
    fn note<T>(&mut self, result: Result<T, RestoreError>) -> Result<Option<T>, RestoreError> {
        match result {
            Err(RestoreError::Missing(first)) => {
                self.add_missing(MissingBlocks { first, count: 1 })
            }
            Err(RestoreError::Unavailable(outage)) if outage.cause == OutageCause::Unreadable => {
                self.read_errors.insert(outage.detail);
            }
            other => return other.map(Some),
        }
        Ok(None)
    }
}

impl ArchiveCheck {
    /// Finds an incarnation, by default the newest, and its epochs. A block counts as intact if any
    /// of the `buckets` has it, so to check one bucket on its own, pass only that bucket.
    pub fn open(
        buckets: &[Arc<dyn Bucket>],
        incarnation: Option<u64>,
    ) -> Result<Self, RestoreError> {
        let contents = Contents::read(buckets)?;
        let founding = contents.choose(incarnation)?;
        let sources = Sources {
            buckets: buckets.to_vec(),
            ..Sources::default()
        };
        let geometry = contents.identity.geometry;
        let source = Source::new(&sources, founding.ledger, geometry, &[founding.incarnation])?
            .reporting_unreadable_tables();
        // The parent's prefix may also have the checkpoints of a branch that the restore gave up.
        let inherited = inherited_head(&source)?;
        let walk = Walk {
            source: &source,
            host: &Sequential,
            checkpoints: &[],
        };
        let is_given_up = |it: Checkpoint| {
            Ok(it.head.blocks <= inherited.blocks
                && walk.compare(inherited, [it.head])?.includes(it.head) == Some(false))
        };
        Ok(Self {
            epochs: source.epochs_without(is_given_up)?,
            source,
            founding,
            buckets: sources.buckets,
        })
    }

    /// Like [`open`](Self::open), for a replica, which knows its own incarnation and epochs.
    pub(crate) fn of(
        buckets: &[Arc<dyn Bucket>],
        founding: Founding,
        geometry: Geometry,
        epochs: Vec<Epoch>,
    ) -> Result<Self, RestoreError> {
        let sources = Sources {
            buckets: buckets.to_vec(),
            ..Sources::default()
        };
        Ok(Self {
            source: Source::new(&sources, founding.ledger, geometry, &[founding.incarnation])?
                .reporting_unreadable_tables(),
            founding,
            epochs: Epochs {
                readable: epochs,
                ..Epochs::default()
            },
            buckets: sources.buckets,
        })
    }

    /// The ledger and incarnation that are being checked.
    pub fn founding(&self) -> Founding {
        self.founding
    }

    /// The epochs up to the newest base checkpoint.
    pub fn epochs(&self) -> &[Epoch] {
        &self.epochs.readable
    }

    /// Reads and verifies an epoch's log, its segment indexes (which hold the outcomes) and its
    /// index run.
    pub fn check_epoch(&self, epoch: &Epoch, host: &dyn Host) -> Result<Checked, RestoreError> {
        let source = &self.source;
        let mut checked = Checked::default();
        let segments = epoch
            .segments(source.store())
            .map_err(|it| source.explain(it));
        let segments = checked.note(segments)?;
        let mut unindexed = Vec::from_iter(segments.is_none().then_some((epoch.start, epoch.end)));
        let segments = segments.unwrap_or_default();
        let tables = segments
            .iter()
            .flat_map(SegmentIndex::tables)
            .chain(epoch.run);
        self.read(&Extent::of_tables(source, tables), host, &mut checked)?;
        let is_indexed = |segment: &SegmentIndex| {
            let index = Address::Table(segment.table.name, 0);
            checked.missing.iter().all(|it| it.first.at(0) != index)
        };
        let (indexed, others): (Vec<_>, Vec<_>) = segments.into_iter().partition(is_indexed);
        self.read(&Extent::of_log(source, &indexed), host, &mut checked)?;
        unindexed.extend(others.iter().map(|it| (it.start, it.end)));
        for (start, end) in unindexed {
            if let Some(count @ 1..) = checked.note(count_unlinked(source, start.blocks, end))? {
                let first = Address::Log(start.blocks);
                checked.add_missing(MissingBlocks { first, count });
            }
        }
        Ok(checked)
    }

    /// Verifies the newest base checkpoint and the log after it, which a restore to the end of the
    /// log would use. Also returns where that log ends.
    pub fn check_newest(&self, host: &dyn Host) -> Result<(Checked, Head), RestoreError> {
        let source = &self.source;
        let mut checked = Checked {
            unreadable_markers: self.epochs.unreadable_markers.clone(),
            ..Checked::default()
        };
        for &(_, first) in self.epochs.lost.iter().rev() {
            checked.add_missing(MissingBlocks { first, count: 1 });
        }
        if let Some(epoch) = self.epochs().last() {
            let manifest =
                Manifest::read_listing(source.store(), epoch.base).map_err(|it| source.explain(it));
            let manifest = checked.note(manifest)?;
            let extents = Extent::of_tables(source, manifest.iter().flat_map(Manifest::tables));
            self.read(&extents, host, &mut checked)?;
            // A missing block has been listed already, and must not be listed twice.
            if let Some(manifest) = manifest.filter(|_| checked.is_intact()) {
                checked.note(
                    manifest
                        .parse_state(source.store())
                        .map_err(|it| source.explain(it)),
                )?;
            }
        }
        let (chain, listed_end) = self.follow_tail(host)?;
        if source.forked_from()?.is_some() && !self.are_forks_settled(chain.start(), host)? {
            return Err(RestoreError::TwoLogs(Vec::new()));
        }
        RestoreError::expect_level(chain.raised_level().unwrap_or_default())?;
        let end = chain.end();
        checked.intact_blocks += end.blocks - chain.start().blocks;
        let listed_end = listed_end
            .max(self.epochs.marked_end())
            .max(self.planned_end()?);
        // If the store will not give the next object, nothing shows that any block is missing.
        if listed_end > end.blocks && checked.note(self.read_objects_at(end.blocks))?.is_some() {
            let first = Address::Log(end.blocks);
            checked.add_missing(MissingBlocks {
                first,
                count: listed_end - end.blocks,
            });
        }
        Ok((checked, end))
    }

    /// The plan that began the incarnation, if these buckets have it.
    fn plan(&self) -> Result<Option<Plan>, RestoreError> {
        let sources = Sources {
            buckets: self.buckets.clone(),
            ..Sources::default()
        };
        Plan::read(&sources, self.founding, self.source.store().geometry())
    }

    /// How many blocks the restore that began the incarnation put in these buckets, or relied on there.
    fn planned_end(&self) -> Result<u64, RestoreError> {
        match self.plan()? {
            // A restore uploads its blocks before its plan. After a recovery the replicas upload them.
            Some(plan) if !plan.is_in_place() && plan.report.is_some() => Ok(plan.head().blocks),
            _ => Ok(0),
        }
    }

    /// Reads a log block from each object that has it, only to learn why it could not be followed.
    fn read_objects_at(&self, index: u64) -> Result<(), RestoreError> {
        for archive in self.source.archives() {
            let listed = archive.list_log(index)?;
            for it in listed.iter().filter(|it| it.object.blocks.contains(&index)) {
                archive.blocks_within(&it.object, index..index + 1)?;
            }
        }
        Ok(())
    }

    /// Lists all that the buckets hold, under any incarnation, and that this one's log lacks.
    pub fn review(&self, host: &dyn Host) -> Result<Review, RestoreError> {
        let founding = self.founding;
        let sources = mendlog_checker::Sources {
            ledger: founding.ledger,
            geometry: self.source.store().geometry(),
            disks: Vec::new(),
            stores: self.buckets.clone(),
            gone: Vec::new(),
            compares_old_history: false,
        };
        // After a recovery, the kept log is only under the parent's prefix until the replicas have uploaded it.
        let followed = self.follow_tail(host)?.0.end();
        let recovery = self.plan()?.filter(Plan::is_in_place);
        let kept = recovery.map_or(Head::GENESIS, |it| it.kept);
        let log = KeptLog {
            head: match followed.blocks < kept.blocks {
                true => kept,
                false => followed,
            },
            ..KeptLog::default()
        };
        let review =
            mendlog_checker::review(&sources, &log, founding.incarnation, founding.first_view());
        Ok(review?)
    }

    /// Whether every block of `table` is intact in some bucket.
    pub(super) fn is_intact(&self, table: Table, host: &dyn Host) -> Result<bool, RestoreError> {
        let mut checked = Checked::default();
        let extents = Extent::of_tables(&self.source, [table]);
        self.read(&extents, host, &mut checked)?;
        Ok(checked.is_intact())
    }

    /// Follows the log after the newest base checkpoint. Returns the same pair as
    /// [`Chain::follow`].
    pub(super) fn follow_tail(&self, host: &dyn Host) -> Result<(Chain, u64), RestoreError> {
        let start = self
            .epochs()
            .last()
            .map_or(Head::GENESIS, |epoch| epoch.end);
        Chain::follow_through(
            &self.source,
            host,
            start,
            inherited_head(&self.source)?,
            u64::MAX,
        )
    }

    /// Whether every recorded fork is an earlier incarnation's, and `start` is on the side that was kept.
    fn are_forks_settled(&self, start: Head, host: &dyn Host) -> Result<bool, RestoreError> {
        for archive in self.source.archives() {
            if archive.has_record_of_fork()? {
                return Ok(false);
            }
        }
        Ok(Chain::between(&self.source, host, start, inherited_head(&self.source)?)?.is_some())
    }

    fn read(
        &self,
        extents: &[Extent],
        host: &dyn Host,
        checked: &mut Checked,
    ) -> Result<(), RestoreError> {
        let results = map_with_progress(host, Stage::Verifying, extents, Extent::blocks, |it| {
            self.read_extent(it)
        })?;
        for result in results {
            checked.intact_blocks += result.intact_blocks;
            checked.read_errors.extend(result.read_errors);
            result
                .missing
                .into_iter()
                .for_each(|missing| checked.add_missing(missing));
        }
        Ok(())
    }

    fn read_extent(&self, extent: &Extent) -> Result<Checked, RestoreError> {
        let mut checked = Checked::default();
        let names = match extent.names(&self.source) {
            // Count the whole extent as missing if the index block with its hashes is missing.
            // Without their hashes the blocks cannot be verified, so they are useless even if they
            // exist.
            Err(RestoreError::Missing(_)) => {
                checked.add_missing(MissingBlocks {
                    first: extent.start(),
                    count: extent.blocks(),
                });
                return Ok(checked);
            }
            names => names?,
        };
        for result in self.source.store().check(&names) {
            let block = checked.note(result.map_err(|it| self.source.explain(it)))?;
            checked.intact_blocks += u64::from(block.is_some());
        }
        // A fork that has been recorded is reported last, after any damage.
        let other_log = checked
            .note(self.source.other_log_within(&names).map_err(Into::into))?
            .flatten();
        if other_log.is_some() && self.source.forked_from()?.is_none() {
            return Err(RestoreError::TwoLogs(Vec::new()));
        }
        Ok(checked)
    }
}

/// The end of the log that the incarnation of `source` took over from its parent.
fn inherited_head(source: &Source) -> Result<Head, RestoreError> {
    let mut head = Head::GENESIS;
    for archive in source.archives() {
        let fork =
            mendlog_archive::MetadataError::allow_lost(archive.origin())?.and_then(|it| it.parent);
        head = fork.map_or(head, |it| head.max(it.head));
    }
    Ok(head)
}
