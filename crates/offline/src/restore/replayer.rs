//! A state machine on a scratch disk, to which an offline tool applies a log that it has read.

use std::sync::Arc;

use mendlog_base::{Head, Position};
use mendlog_ledger::{Caller, MAX_ITEMS};
use mendlog_state::{Checkpoint, Entry, Found, Handles, Manifest, Query, StateMachine};
use mendlog_store::{Batch, Block, Disk, Fault, FileName, PruneFloor, Store, TableName};

use super::extent::Extent;
use super::source::Source;
use super::{Host, RestoreError, Stage, map_with_progress};

/// The state machine, and how far it has got.
pub(super) struct Replayer<'a> {
    source: &'a Source,
    /// A block store on the scratch disk, which reads any block that it lacks from the archive.
    pub store: Store,
    pub state: Handles,
    pub applied: Head,
    /// Blocks of a batch whose end has yet to be read.
    unapplied: Vec<Block>,
    /// The newest checkpoint that the replay has made.
    pub checkpoint: Option<Checkpoint>,
    /// If set, no batch is applied once this position has been.
    pub stop_at: Option<Position>,
}

impl<'a> Replayer<'a> {
    /// Loads the state at `base`, or at the start of the log, onto an empty `scratch` disk that keeps
    /// nothing below `floor`. `seed` seeds the in-memory hash tables, and has no effect on any result.
    pub fn open(
        source: &'a Source,
        base: Option<Checkpoint>,
        floor: Option<PruneFloor>,
        scratch: Arc<dyn Disk>,
        seed: u64,
        host: &dyn Host,
    ) -> Result<Self, RestoreError> {
        let store = source.as_fallback_for(scratch);
        if let Some(floor) = floor {
            store.set_floor(floor);
        }
        let manifest = base.map(|it| Manifest::read(&store, it)).transpose();
        let manifest = manifest.map_err(|it| source.explain(it))?;
        if let Some(manifest) = &manifest {
            map_with_progress(
                host,
                Stage::CopyingCheckpoint,
                &Extent::of_tables(source, manifest.tables()),
                Extent::blocks,
                |extent| Ok(store.write(&extent.read(source)?)?),
            )?;
        }
        let state = StateMachine::open(&store, manifest, seed)
            .finish()
            .map_err(|it| explain(source, it))?;
        Ok(Self {
            source,
            store,
            state,
            applied: base.map_or(Head::GENESIS, |it| it.head),
            unapplied: Vec::new(),
            checkpoint: None,
            stop_at: None,
        })
    }

    /// Applies the whole batches that these blocks complete, and does all the maintenance that is
    /// due.
    pub fn apply(&mut self, blocks: Vec<Block>) -> Result<(), RestoreError> {
        let source = self.source;
        self.unapplied.extend(blocks);
        let start = self.applied.blocks;
        for batch in Batch::split(self.unapplied.iter().cloned()) {
            if self.has_stopped() {
                break;
            }
            if !batch.follows(self.applied) {
                return Err(RestoreError::Diverged(batch.stamp().first));
            }
            let resolved = self
                .state
                .reader
                .resolve(batch)
                .map_err(|it| source.explain(it))?;
            if let Some(position) = resolved.unknown_entry() {
                return Err(RestoreError::UnknownEntry(position));
            }
            self.state
                .writer
                .apply(&resolved)
                .map_err(|it| source.explain(it))?;
            self.applied = resolved.batch().head();
            while let Some(mut task) = self.state.maintainer.next_task() {
                let manifest = task.work.finish().map_err(|it| explain(source, it))?;
                self.checkpoint = manifest.map(|it| it.checkpoint).or(self.checkpoint);
            }
        }
        self.unapplied
            .drain(..(self.applied.blocks - start) as usize);
        Ok(())
    }

    /// Whether [`Self::stop_at`] has been reached.
    pub fn has_stopped(&self) -> bool {
        self.stop_at.is_some_and(|it| self.applied.position >= it)
    }

    /// The next page of applied entries, with their outcomes.
    pub fn entries_after(&self, after: Position) -> Result<Vec<Entry>, RestoreError> {
        let query = Query::Log {
            after,
            limit: MAX_ITEMS,
        };
        let answer = self.state.reader.query(Caller::Operator, &query);
        let Found::Log { entries, .. } = answer.map_err(|it| self.source.explain(it))?.found else {
            unreachable!("a query for a page of the log is answered with one");
        };
        Ok(entries)
    }

    /// Deletes tables from the scratch disk.
    pub fn remove_tables(
        &self,
        is_unneeded: impl Fn(TableName) -> bool,
    ) -> Result<(), RestoreError> {
        for file in self.store.disk().list()? {
            if let FileName::Table(name) = file
                && is_unneeded(name)
            {
                self.store.disk().remove(file)?;
            }
        }
        Ok(())
    }
}

/// The error for a fault of the state machine's.
pub(super) fn explain(source: &Source, fault: Fault) -> RestoreError {
    match fault {
        Fault::Damage(damage) => source.explain(damage),
        Fault::Write(error) => error.into(),
    }
}
