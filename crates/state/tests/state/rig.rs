//! A test harness that drives the state machine as a replica would, and checks each answer against
//! the model.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use mendlog_base::{Hash, Head, Level, Position, View};
use mendlog_ledger::{Caller, Request};
use mendlog_state::{
    Checkpoint, Found, Handles, Maintainer, MaintenanceTask, Manifest, Query, RequestResult,
    Resolved, Sealing, StateMachine, Writer, seal_with,
};
use mendlog_store::{Batch, Damage, Disk, Fault, FileName, Geometry, LedgerId, MemoryDisk, Store};

use crate::model::Model;
use crate::traffic::Traffic;

pub const TINY: Geometry = Geometry {
    log_file_blocks: 16,
    segment_blocks: 2,
    merge_width: 2,
    epoch_tiers: 3,
    skip_key_gap: 2,
    clients: 3,
    client_ranges: 2,
    account_table_accounts: 3,
};

pub struct Rig {
    pub disk: Arc<MemoryDisk>,
    /// The store has no cache, so that every read reaches the disk.
    pub store: Store,
    pub state_machine: StateMachine,
    pub writer: Writer,
    pub maintainer: Maintainer,
    pub model: Model,
    /// Every batch that was sealed, with the results that the model expects.
    pub log: Vec<(Batch, Vec<RequestResult>)>,
    pub checkpoints: BTreeMap<u32, Checkpoint>,
    pub maintenance: Vec<MaintenanceTask>,
}

impl Rig {
    pub fn new(geometry: Geometry) -> Self {
        Self::at_level(geometry, Level::FIRST)
    }

    pub fn at_level(geometry: Geometry, level: Level) -> Self {
        let disk = Arc::new(MemoryDisk::default());
        let store = Store::new(disk.clone(), LedgerId(7).founded_at(level), geometry, 0);
        let handles = StateMachine::open(&store, None, 1).finish().unwrap();
        let (log, checkpoints, maintenance) = Default::default();
        Self {
            disk,
            store,
            state_machine: handles.reader,
            writer: handles.writer,
            maintainer: handles.maintainer,
            model: Model::new(level),
            log,
            checkpoints,
            maintenance,
        }
    }

    /// Returns a rig that has committed `batches` batches of traffic, and finished its maintenance
    /// tasks.
    pub fn after(traffic: &mut Traffic, batches: usize) -> Self {
        let mut rig = Self::new(TINY);
        for _ in 0..batches {
            rig.commit(&traffic.requests());
            rig.finish_maintenance();
        }
        rig
    }

    pub fn head(&self) -> Head {
        self.log
            .last()
            .map_or(Head::GENESIS, |(batch, _)| batch.head())
    }

    /// Seals a batch of these requests and any expiries that are due, 200 ms after the previous
    /// batch. The batch is written to the log and applied to the model, but not to the state
    /// machine.
    pub fn seal(&mut self, requests: &[Request]) -> Batch {
        let now = self.head().time + Duration::from_millis(200);
        let expiries = self.state_machine.expiries(now);
        let sealing = Sealing {
            level: self.state_machine.stats().level,
            key_seed: None,
        };
        let batch = seal_with(
            self.store.ledger(),
            self.head(),
            View(1),
            now,
            requests,
            &expiries,
            sealing,
        );
        let request_results = self.model.apply(now, requests, &expiries);
        self.append(batch.clone(), request_results);
        batch
    }

    pub fn append(&mut self, batch: Batch, request_results: Vec<RequestResult>) {
        self.store
            .write(
                &batch
                    .blocks()
                    .iter()
                    .map(|it| it.block().clone())
                    .collect::<Vec<_>>(),
            )
            .unwrap();
        self.log.push((batch, request_results));
    }

    pub fn apply(&mut self, resolved: &Resolved) -> Result<(), Damage> {
        let (_, expected) = self
            .log
            .iter()
            .rfind(|(batch, _)| batch.head() == resolved.batch().head())
            .unwrap();
        assert_eq!(self.writer.apply(resolved)?, *expected);
        self.state_machine.advance(self.writer.published());
        Ok(())
    }

    /// Claims early for some of `batches`, whether or not they have been applied.
    pub fn claim_some_early(&self, batches: &[Resolved], seed: u64) {
        let mut rng = Rng::with_seed(seed);
        let some = batches.iter().filter(|_| rng.u8(..8) > 0);
        some.for_each(|it| self.writer.claim_early(it));
    }

    pub fn replay(&mut self, batch: &Batch) -> Result<(), Damage> {
        self.apply(&self.state_machine.resolve(batch.clone())?)
    }

    pub fn commit(&mut self, requests: &[Request]) {
        let batch = self.seal(requests);
        self.replay(&batch).unwrap();
    }

    /// Runs one step of a randomly chosen maintenance task. Returns false if there is none.
    pub fn step_task(&mut self, rng: &mut Rng) -> Result<bool, Fault> {
        self.maintenance
            .extend(std::iter::from_fn(|| self.maintainer.next_task()));
        let Some(nth) = rng.choice(0..self.maintenance.len()) else {
            return Ok(false);
        };
        if let Some(result) = self.maintenance[nth].work.step()? {
            self.maintenance.remove(nth);
            result.into_iter().for_each(|manifest| self.keep(manifest));
        }
        Ok(true)
    }

    pub fn finish_maintenance(&mut self) {
        while self.step_task(&mut Rng::with_seed(0)).unwrap() {}
    }

    /// Records a checkpoint that has been written. Asserts that it is identical to any earlier
    /// checkpoint at the same position.
    fn keep(&mut self, Manifest { checkpoint, .. }: Manifest) {
        assert_eq!(
            *self
                .checkpoints
                .entry(checkpoint.manifest.name.end)
                .or_insert(checkpoint),
            checkpoint
        );
    }

    pub fn remove_unneeded_files(&self) {
        for file in self.disk.list().unwrap() {
            if matches!(file, FileName::Table(name) if !self.state_machine.needs(name)) {
                self.disk.remove(file).unwrap();
            }
        }
    }

    /// Opens a new state machine from `checkpoint`, or from an empty ledger if that is `None`.
    /// Returns the batches after the checkpoint, which the caller must replay.
    pub fn reopen(
        &mut self,
        checkpoint: Option<Checkpoint>,
        seed: u64,
    ) -> Result<Vec<Batch>, Fault> {
        let manifest = checkpoint
            .map(|checkpoint| Manifest::read(&self.store, checkpoint))
            .transpose()?;
        self.adopt(StateMachine::open(&self.store, manifest, seed).finish()?);
        self.maintenance.clear();
        let batches = self.log.iter().map(|(batch, _)| batch.clone());
        Ok(batches
            .filter(|batch| checkpoint.is_none_or(|it| batch.start() >= it.head.blocks))
            .collect())
    }

    /// Replaces the state machine.
    pub fn adopt(&mut self, handles: Handles) {
        self.state_machine = handles.reader;
        self.writer = handles.writer;
        self.maintainer = handles.maintainer;
    }

    pub fn state_hash(&self) -> (Position, Hash) {
        self.state_machine.state_hash().finish().unwrap()
    }

    pub fn check_query(&self, caller: Caller, query: &Query) -> Result<(), Damage> {
        let answer = self.state_machine.query(caller, query)?;
        assert_eq!(answer.position, self.head().position);
        let query = match (query, &answer.found) {
            (
                &Query::Log { after, limit },
                &Found::Log {
                    through,
                    ref entries,
                },
            ) => {
                assert!(entries.len() <= limit && (through > after || after >= answer.position));
                &Query::Log {
                    after,
                    limit: (through - after) as usize,
                }
            }
            _ => query,
        };
        assert_eq!(
            answer.found,
            self.model.query(caller, query),
            "{caller:?} asked {query:?}"
        );
        Ok(())
    }

    pub fn check_retry_lookup(&self, request: &Request) -> Result<(), Damage> {
        assert_eq!(
            self.state_machine.look_up_retry(request)?,
            self.model.look_up_retry(request),
            "{:?}",
            request.id()
        );
        Ok(())
    }

    /// Compares the state machine with the model on one random query, one retry, and one new
    /// request whose ID may already have been used.
    pub fn spot_check(&self, traffic: &mut Traffic) {
        self.check_query(traffic.caller(), &traffic.query(self.model.log.len()))
            .unwrap();
        self.check_retry_lookup(traffic.rng.choice(&traffic.sent).unwrap())
            .unwrap();
        self.check_retry_lookup(&traffic.request()).unwrap();
    }

    /// Returns how many blocks were read during `act`.
    pub fn reads_during(&self, act: impl FnOnce()) -> usize {
        let before = self.disk.blocks_read();
        act();
        self.disk.blocks_read() - before
    }
}
