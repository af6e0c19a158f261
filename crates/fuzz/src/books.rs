//! Books that are given a senseless log or a senseless checkpoint, with every hash in order.

use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Head, Timestamp, View};
use mendlog_books::{Books, Checkpoint, Manifest, seal};
use mendlog_ledger::{BankId, Caller};
use mendlog_sim::Setup;
use mendlog_store::{BODY_SIZE, Batch, Block, Fault, MemoryDisk, Store, Volume, VolumeWriter};

use crate::Input;
use crate::sample::{self, LEDGER};

/// Enough for several chapters, a merge and a checkpoint.
const BATCHES: u64 = 10;

/// Spoils entries and stamps. No damage may come of it: any log that can be committed can be applied,
/// unless it has an entry of an unknown kind, at which a replica stops.
pub fn log(input: &mut Input) {
    let mut rig = Rig::blank();
    for _ in 0..BATCHES {
        let mut batch = rig.seal();
        let block = batch.blocks()[0].block();
        let mut body = block.body().to_vec();
        input.edits().apply(&mut body);
        let spoiled = Batch::split([Block::seal(LEDGER, block.address(), block.parent(), &body)]).pop();
        if let Some(spoiled) = spoiled.filter(|spoiled| spoiled.follows(rig.head) && rig.knows(spoiled)) {
            input.reach("entries");
            batch = spoiled;
        }
        rig.commit(batch).expect("the disk is sound");
    }
    rig.ask().expect("the disk is sound");
    let manifest = rig.manifest.expect("a checkpoint was due");
    Books::open(&rig.store, Some(manifest), 1).finish().expect("what was written can be read");
}

/// Spoils one volume of a checkpoint, and carries on from there for as long as the books will.
pub fn volumes(input: &mut Input) {
    let mut rig = Rig::blank();
    (0..BATCHES).try_for_each(|_| rig.commit(rig.seal())).expect("the disk is sound");
    let mut manifest = rig.manifest.take().expect("a checkpoint was due");
    let Checkpoint { manifest: listing, .. } = &mut manifest.checkpoint;
    let (chapter, run) = (input.below(manifest.chapters.len()), input.below(manifest.runs.len()));
    let kind = input.below(5);
    let volume = match kind {
        0 => listing,
        1 => &mut manifest.snapshot,
        2 => &mut manifest.runs[run],
        3 => &mut manifest.chapters[chapter].volume,
        _ => &mut manifest.rosters[0],
    };
    *volume = rewrite(input, &rig.store, *volume);
    let name = format!("{:?}", volume.name.kind);

    let manifest =
        if kind == 0 { Manifest::read(&rig.store, manifest.checkpoint).ok() } else { Some(manifest) };
    let Some(manifest) = manifest else { return };
    rig.head = manifest.checkpoint.head;
    let Ok(books) = Books::open(&rig.store, Some(manifest), 1).finish() else { return };
    input.reach(name);
    rig.books = books;
    _ = rig.ask();
    _ = (0..BATCHES).try_for_each(|_| rig.commit(rig.seal()));
    _ = rig.ask();
}

fn rewrite(input: &mut Input, store: &Store, volume: Volume) -> Volume {
    let leaves = volume.read_leaves(store, 0..u64::MAX).expect("the disk is sound");
    let mut bodies: Vec<Vec<u8>> = leaves.iter().map(|leaf| leaf.body().to_vec()).collect();
    for _ in 0..=input.below(2) {
        let leaf = input.below(bodies.len());
        input.edits().apply(&mut bodies[leaf]);
    }
    let mut writer = VolumeWriter::new(store, volume.name);
    bodies.iter().for_each(|body| writer.push(&body[..body.len().min(BODY_SIZE)]));
    let mut volume = writer.finish().expect("the disk has room");
    if input.one_in(16) {
        volume.leaves = input.edge() as u32;
    }
    volume
}

struct Rig {
    store: Store,
    books: Books,
    head: Head,
    requests: u64,
    manifest: Option<Manifest>,
}

impl Rig {
    fn blank() -> Self {
        let store = Store::new(Arc::new(MemoryDisk::default()), LEDGER, Setup::of(1).tiny().geometry, 64);
        let books = Books::open(&store, None, 1).finish().expect("there is nothing to read");
        Self { store, books, head: Head::GENESIS, requests: 0, manifest: None }
    }

    fn seal(&self) -> Batch {
        let now: Timestamp = self.head.time + Duration::from_millis(400);
        let expiries = self.books.expiries(now);
        seal(LEDGER, self.head, View(1), now, &[sample::request(self.requests)], &expiries)
    }

    fn knows(&self, batch: &Batch) -> bool {
        self.books.resolve(batch.clone()).expect("the disk is sound").unknown_entry().is_none()
    }

    fn commit(&mut self, batch: Batch) -> Result<(), Fault> {
        self.store.write(&batch.blocks().iter().map(|block| block.block().clone()).collect::<Vec<_>>())?;
        self.head = batch.head();
        self.requests += 1;
        self.books.apply(&self.books.resolve(batch)?)?;
        while let Some(mut chore) = self.books.next_chore() {
            self.manifest = chore.work.finish()?.or(self.manifest.take());
        }
        Ok(())
    }

    /// Asks everything, and gives the first failure.
    fn ask(&self) -> Result<(), Fault> {
        let mut results = Vec::new();
        for caller in [Caller::Operator, Caller::Bank(BankId(1))] {
            results.extend(sample::queries().map(|query| self.books.query(caller, &query).map(drop)));
        }
        results.extend((0..self.requests).map(|nth| self.books.recall(&sample::request(nth)).map(drop)));
        self.books.state_hash().finish()?;
        Ok(results.into_iter().collect::<Result<(), _>>()?)
    }
}
