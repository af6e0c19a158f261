//! Applies the archived log again, to check that it gives the archived outcomes.
//!
//! The state machine is deterministic, so the replay writes the same tables as the replicas did.
//! Comparing root hashes is therefore enough. A segment index's root hash covers all of that
//! segment's outcomes, and a base checkpoint's root hash covers every balance, hold and client.

use std::sync::Arc;

use mendlog_base::{Hash, Head, Position};
use mendlog_datadir::{EpochReplay, ReplayFailure};
use mendlog_state::{Checkpoint, Epoch, SegmentIndex};
use mendlog_store::{Address, Disk, Table, TableKind};

use super::chain::{Chain, Run};
use super::extent::{Extent, newest_usable, parts};
use super::replayer::{Replayer, explain};
use super::{ArchiveCheck, Host, PARTS_AT_ONCE, RestoreError, Sequential, Stage, map_all};

/// Does the work of [`Scratch::recompute`](mendlog_datadir::Scratch::recompute), on this thread.
pub fn recompute_epoch(replay: EpochReplay<'_>) -> Result<(), ReplayFailure> {
    let repair = || {
        let epochs = replay.epochs.to_vec();
        let check = ArchiveCheck::of(replay.buckets, replay.founding, replay.geometry, epochs)?;
        let disk = (replay.open_disk)()?;
        Replay::repair_epoch(
            &check,
            replay.epoch as usize,
            disk,
            replay.seed,
            &Sequential,
        )
    };
    repair().map(drop).map_err(|error| ReplayFailure {
        missing: match error {
            RestoreError::Missing(address) => Some(address),
            _ => None,
        },
        message: error.to_string(),
    })
}

/// A replay that has reached the end of some epoch.
pub struct Replay<'a> {
    check: &'a ArchiveCheck,
    replayer: Replayer<'a>,
}

/// Where a replay ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replayed {
    /// The last entry that was applied.
    pub position: Position,
    /// The state hash at that position, which a replica at the same position would also report.
    pub state_hash: Hash,
}

impl<'a> Replay<'a> {
    /// Loads the state at the start of epoch `first`. `scratch` must be empty, and needs room for a
    /// checkpoint or two. `seed` seeds the in-memory hash tables, and has no effect on any result.
    pub fn start(
        check: &'a ArchiveCheck,
        first: usize,
        scratch: Arc<dyn Disk>,
        seed: u64,
        host: &dyn Host,
    ) -> Result<Self, RestoreError> {
        let before = check.epochs()[..first].last();
        let base = before.map(|it| it.base);
        let floor = before.map(Epoch::floor_after);
        let replayer = Replayer::open(&check.source, base, floor, scratch, seed, host)?;
        Ok(Self { check, replayer })
    }

    /// Replays `epoch`, which must be the next one, and compares its outcomes and its base
    /// checkpoint with the archive's.
    pub fn replay_epoch(&mut self, epoch: &Epoch, host: &dyn Host) -> Result<(), RestoreError> {
        assert_eq!(
            epoch.start, self.replayer.applied,
            "epochs are replayed in order"
        );
        let source = &self.check.source;
        for segment in epoch
            .segments(source.store())
            .map_err(|it| source.explain(it))?
        {
            for wave in Extent::of_log(source, &[segment]).chunks(PARTS_AT_ONCE) {
                self.replayer
                    .apply(map_all(host, wave, |extent| extent.read(source))?.concat())?;
                self.show_progress(epoch.start, epoch.end, host);
            }
            self.compare(segment)?;
            self.remove_unneeded()?;
        }
        if self.replayer.checkpoint != Some(epoch.base) {
            return Err(RestoreError::Diverged(epoch.end.position));
        }
        self.replayer.store.set_floor(epoch.floor_after());
        Ok(())
    }

    /// Recomputes the table, the segment indexes and the index run of the epoch numbered `number`,
    /// and uploads the blocks of them that any bucket lacks. Returns how many blocks were uploaded.
    /// `scratch` must be empty, and also needs room for those tables.
    pub fn repair_epoch(
        check: &'a ArchiveCheck,
        number: usize,
        scratch: Arc<dyn Disk>,
        seed: u64,
        host: &dyn Host,
    ) -> Result<u64, RestoreError> {
        let epochs = check.epochs();
        // The run is written some epochs later, so the replay goes that far only if it is lost.
        let mut lost_run = epochs[number].run;
        if let Some(run) = lost_run
            && check.is_intact(run, host)?
            && is_in_every_store(check, run)?
        {
            lost_run = None;
        }
        let first = usable_start(check, number, host)?;
        let mut replay = Self::start(check, first, scratch, seed, host)?;
        let mut uploaded = 0;
        for epoch in &epochs[first..] {
            if epoch.number as usize > number && lost_run.is_none() {
                break;
            }
            replay.replay_without_tables(epoch, host)?;
            let segments = epoch.segments(&replay.replayer.store);
            let segments = segments.map_err(|it| check.source.explain(it))?;
            for table in segments
                .iter()
                .flat_map(SegmentIndex::tables)
                .chain([epoch.table])
            {
                uploaded += replay.upload_lacking(table)?;
            }
            if let Some(run) =
                lost_run.take_if(|run| replay.replayer.state.reader.tables().1.contains(run))
            {
                uploaded += replay.upload_lacking(run)?;
            }
            replay.replayer.store.set_floor(epoch.floor_after());
            replay.remove_unneeded()?;
        }
        Ok(uploaded)
    }

    /// Replays `epoch`, following its log by the blocks' own hashes, and keeps the tables that this
    /// writes. The base checkpoint's hash covers them all, so it shows that they are right.
    fn replay_without_tables(
        &mut self,
        epoch: &Epoch,
        host: &dyn Host,
    ) -> Result<(), RestoreError> {
        let source = &self.check.source;
        let (chain, _) =
            Chain::follow_through(source, host, epoch.start, epoch.end, epoch.end.blocks)?;
        if chain.end().blocks < epoch.end.blocks {
            return Err(RestoreError::Missing(Address::Log(chain.end().blocks)));
        }
        for wave in chain.runs(0).chunks(PARTS_AT_ONCE) {
            let mut blocks = map_all(host, wave, |run: &Run| run.read(source))?.concat();
            blocks.retain(|block| block.address().index() < epoch.end.blocks);
            self.replayer.apply(blocks)?;
            self.replayer.remove_tables(|name| {
                !matches!(name.kind, TableKind::SegmentIndex | TableKind::Epoch)
                    && !self.replayer.state.reader.needs(name)
            })?;
            self.show_progress(epoch.start, epoch.end, host);
        }
        if self.replayer.checkpoint != Some(epoch.base) {
            return Err(RestoreError::Diverged(epoch.end.position));
        }
        Ok(())
    }

    /// Uploads each part of a table that is not intact in some bucket. Returns how many blocks.
    fn upload_lacking(&self, table: Table) -> Result<u64, RestoreError> {
        let source = &self.check.source;
        let mut uploaded = 0;
        for part in parts(0..table.blocks(), source.part_blocks()) {
            let names = table
                .names(&self.replayer.store, part)
                .map_err(|it| source.explain(it))?;
            for archive in source.archives() {
                if archive.intact(&names)?.contains(&false) {
                    let blocks = self
                        .replayer
                        .store
                        .read_all(&names)
                        .map_err(|it| source.explain(it))?;
                    archive.put_and_verify(&blocks)?;
                    uploaded += blocks.len() as u64;
                }
            }
        }
        Ok(uploaded)
    }

    /// Replays the log after the last epoch. The archive has no outcomes for that part of the log
    /// yet, so nothing is compared here. The operator can compare the returned hash with a
    /// replica's state hash.
    pub fn finish(self, host: &dyn Host) -> Result<Replayed, RestoreError> {
        let (chain, _) = self.check.follow_tail(host)?;
        self.finish_with(&chain, host)
    }

    /// The state after the batch that ends at `position`, or at the end of the archive if that is
    /// sooner. The replay begins at the newest usable base checkpoint before it, as a restore would.
    pub fn state_at(
        check: &'a ArchiveCheck,
        position: Position,
        scratch: Arc<dyn Disk>,
        seed: u64,
        host: &dyn Host,
    ) -> Result<Replayed, RestoreError> {
        let epochs = check.epochs();
        let ended = epochs.partition_point(|it| it.end.position <= position);
        let first = usable_start(check, ended, host)?;
        let mut replay = Self::start(check, first, scratch, seed, host)?;
        for epoch in &epochs[first..ended] {
            replay.replay_epoch(epoch, host)?;
        }
        replay.replayer.stop_at = Some(position);
        let (chain, _) = match epochs.get(ended) {
            Some(it) => {
                Chain::follow_through(&check.source, host, it.start, it.end, it.end.blocks)?
            }
            None => check.follow_tail(host)?,
        };
        replay.finish_with(&chain, host)
    }

    /// Replays `chain`, and hashes the state.
    fn finish_with(mut self, chain: &Chain, host: &dyn Host) -> Result<Replayed, RestoreError> {
        let source = &self.check.source;
        assert_eq!(
            chain.start(),
            self.replayer.applied,
            "every epoch is replayed first"
        );
        for wave in chain.runs(0).chunks(PARTS_AT_ONCE) {
            if self.replayer.has_stopped() {
                break;
            }
            self.replayer
                .apply(map_all(host, wave, |run: &Run| run.read(source))?.concat())?;
            self.remove_unneeded()?;
            self.show_progress(chain.start(), chain.end(), host);
        }
        let (position, state_hash) = self
            .replayer
            .state
            .reader
            .state_hash()
            .finish()
            .map_err(|it| explain(source, it))?;
        Ok(Replayed {
            position,
            state_hash,
        })
    }

    /// Tells the host how much of the log from `start` to `end` has been applied.
    fn show_progress(&self, start: Head, end: Head, host: &dyn Host) {
        let done = self.replayer.applied.blocks - start.blocks;
        host.progress(Stage::Replaying, done, end.blocks - start.blocks);
    }

    /// Fails unless the segment index that the replay has just written equals the `archived` one.
    fn compare(&self, archived: SegmentIndex) -> Result<(), RestoreError> {
        let (segments, _) = self.replayer.state.reader.tables();
        if segments.last() == Some(&archived) {
            Ok(())
        } else {
            Err(RestoreError::Diverged(archived.end.position))
        }
    }

    /// Deletes the tables that the replay no longer needs, so that the scratch disk's usage does
    /// not grow with the log. Segment indexes are always deleted, since applying the log never
    /// reads them.
    fn remove_unneeded(&self) -> Result<(), RestoreError> {
        self.replayer.remove_tables(|name| {
            name.kind == TableKind::SegmentIndex || !self.replayer.state.reader.needs(name)
        })
    }
}

/// The last epoch, up to the one numbered `latest`, at which a replay can start. Not every base
/// checkpoint is in the archive, and those that are may be damaged.
fn usable_start(
    check: &ArchiveCheck,
    latest: usize,
    host: &dyn Host,
) -> Result<usize, RestoreError> {
    let bases: Vec<Checkpoint> = check.epochs()[..latest].iter().map(|it| it.base).collect();
    let base = newest_usable(&check.source, host, &bases)?;
    let nth = bases.iter().position(|&it| Some(it) == base);
    Ok(nth.map_or(0, |nth| nth + 1))
}

/// Whether each store by itself has every block of `table`, which they have between them.
fn is_in_every_store(check: &ArchiveCheck, table: Table) -> Result<bool, RestoreError> {
    let source = &check.source;
    for part in parts(0..table.blocks(), source.part_blocks()) {
        let names = table
            .names(source.store(), part)
            .map_err(|it| source.explain(it))?;
        for archive in source.archives() {
            if archive.intact(&names)?.contains(&false) {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
