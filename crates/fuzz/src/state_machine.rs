//! Fuzz targets that give the state machine a corrupted log or checkpoint whose hashes are all
//! valid.

use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Head, Level, Timestamp, View};
use mendlog_ledger::{BankId, Caller};
use mendlog_sim::Setup;
use mendlog_state::{Checkpoint, Handles, Manifest, Sealing, StateMachine, seal_with};
use mendlog_store::{BODY_SIZE, Batch, Block, Fault, MemoryDisk, Store, Table, TableWriter};

use crate::Input;
use crate::sample::{self, LEDGER};

/// How many batches each run commits: enough for several segments, a compaction and a checkpoint.
const BATCHES: u64 = 10;

/// The `log` target: corrupts the entries of batches, and the view, time and position in their
/// block headers. The state machine must apply any such log without an error. The exception is an
/// entry of an unknown kind, at which a replica stops.
pub fn log(input: &mut Input) {
    let mut harness = Harness::blank();
    for _ in 0..BATCHES {
        let mut batch = harness.seal();
        let block = batch.blocks()[0].block();
        let mut body = block.body().to_vec();
        input.edits().apply(&mut body);
        let corrupted =
            Batch::split([Block::seal(LEDGER, block.address(), block.parent(), &body)]).pop();
        if let Some(corrupted) = corrupted
            .filter(|corrupted| corrupted.follows(harness.head) && harness.knows(corrupted))
        {
            input.reach("entries");
            batch = corrupted;
        }
        harness.commit(batch).expect("the disk is sound");
    }
    harness.ask().expect("the disk is sound");
    let manifest = harness.manifest.expect("a checkpoint was due");
    StateMachine::open(&harness.store, Some(manifest), 1)
        .finish()
        .expect("what was written can be read");
}

/// The `tables` target: corrupts one table of a checkpoint, and keeps using the state machine for
/// as long as it returns no error.
pub fn tables(input: &mut Input) {
    let mut harness = Harness::blank();
    (0..BATCHES)
        .try_for_each(|_| harness.commit(harness.seal()))
        .expect("the disk is sound");
    let mut manifest = harness.manifest.take().expect("a checkpoint was due");
    let Checkpoint {
        manifest: listing, ..
    } = &mut manifest.checkpoint;
    let segment = input.below(manifest.segments.len());
    let run = input.below(manifest.runs.len());
    let kind = input.below(5);
    let table = match kind {
        0 => listing,
        1 => &mut manifest.snapshot,
        2 => &mut manifest.runs[run],
        3 => &mut manifest.segments[segment].table,
        _ => &mut manifest.account_tables[0],
    };
    *table = rewrite(input, &harness.store, *table);
    let name = format!("{:?}", table.name.kind);

    let manifest = if kind == 0 {
        Manifest::read(&harness.store, manifest.checkpoint).ok()
    } else {
        Some(manifest)
    };
    let Some(manifest) = manifest else { return };
    harness.head = manifest.checkpoint.head;
    let Ok(state_machine) = StateMachine::open(&harness.store, Some(manifest), 1).finish() else {
        return;
    };
    input.reach(name);
    harness.state_machine = state_machine;
    _ = harness.ask();
    _ = (0..BATCHES).try_for_each(|_| harness.commit(harness.seal()));
    _ = harness.ask();
}

/// Rewrites a table with some of its leaves edited, and recomputes its hashes so that it passes
/// verification.
fn rewrite(input: &mut Input, store: &Store, table: Table) -> Table {
    let leaves = table
        .read_leaves(store, 0..u64::MAX)
        .expect("the disk is sound");
    let mut bodies: Vec<Vec<u8>> = leaves.iter().map(|leaf| leaf.body().to_vec()).collect();
    for _ in 0..=input.below(2) {
        let leaf = input.below(bodies.len());
        input.edits().apply(&mut bodies[leaf]);
    }
    let mut writer = TableWriter::new(store, table.name);
    bodies
        .iter()
        .for_each(|body| writer.push(&body[..body.len().min(BODY_SIZE)]));
    let mut table = writer.finish().expect("the disk has room");
    if input.one_in(16) {
        table.leaves = input.edge() as u32;
    }
    table
}

/// A state machine on an in-memory disk, with the log that has been applied to it.
pub struct Harness {
    store: Store,
    state_machine: Handles,
    head: Head,
    requests: u64,
    manifest: Option<Manifest>,
}

impl Harness {
    /// An empty ledger.
    pub fn blank() -> Self {
        let store = Store::new(
            Arc::new(MemoryDisk::default()),
            LEDGER,
            Setup::of(1).tiny().geometry,
            64,
        );
        let state_machine = StateMachine::open(&store, None, 1)
            .finish()
            .expect("there is nothing to read");
        Self {
            store,
            state_machine,
            head: Head::GENESIS,
            requests: 0,
            manifest: None,
        }
    }

    fn seal(&self) -> Batch {
        let now: Timestamp = self.head.time + Duration::from_millis(400);
        let expiries = self.state_machine.reader.expiries(now);
        // The reader takes both forms at any level, so the batches take turns.
        let sealing = Sealing {
            level: [Level::FIRST, Level::NEWEST][self.requests as usize / 2 % 2],
            key_seed: None,
        };
        seal_with(
            LEDGER,
            self.head,
            View(1),
            now,
            &[sample::request(self.requests)],
            &expiries,
            sealing,
        )
    }

    /// Whether every entry of a batch is of a known kind.
    pub fn knows(&self, batch: &Batch) -> bool {
        self.state_machine
            .reader
            .resolve(batch.clone())
            .expect("the disk is sound")
            .unknown_entry()
            .is_none()
    }

    /// Writes and applies the next batch, and does the maintenance that is then due.
    pub fn commit(&mut self, batch: Batch) -> Result<(), Fault> {
        self.store.write(
            &batch
                .blocks()
                .iter()
                .map(|block| block.block().clone())
                .collect::<Vec<_>>(),
        )?;
        self.head = batch.head();
        self.requests += 1;
        self.state_machine
            .writer
            .apply(&self.state_machine.reader.resolve(batch)?)?;
        while let Some(mut task) = self.state_machine.maintainer.next_task() {
            self.manifest = task.work.finish()?.or(self.manifest.take());
        }
        Ok(())
    }

    /// Runs every sample query, looks up each sample request as a retry, and computes the state
    /// hash. Returns an error if any of these failed.
    pub fn ask(&self) -> Result<(), Fault> {
        let mut results = Vec::new();
        for caller in [Caller::Operator, Caller::Bank(BankId(1))] {
            results.extend(
                sample::queries()
                    .map(|query| self.state_machine.reader.query(caller, &query).map(drop)),
            );
        }
        results.extend((0..self.requests).map(|nth| {
            self.state_machine
                .reader
                .look_up_retry(&sample::request(nth))
                .map(drop)
        }));
        self.state_machine.reader.state_hash().finish()?;
        Ok(results.into_iter().collect::<Result<(), _>>()?)
    }
}
