//! Tests of what another thread can see while a batch is being applied.

use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Head, Level, Timestamp, View};
use mendlog_ledger::{
    AccountId, BankId, Caller, ClientId, MAX_DATE_LEAD, Operation, Reference, Request, RequestId,
    Terms, Transfer, TransferId, TransferKind,
};
use mendlog_store::{Batch, Geometry, LedgerId, MemoryDisk, Store};

use crate::{Checkpoint, Handles, Resolved, StateMachine, seal};

const START: Timestamp = Timestamp(1_800_000_000_000_000_000);

/// A state machine whose segments each have one batch.
struct Replay {
    store: Store,
    handles: Handles,
    head: Head,
    checkpoint: Option<Checkpoint>,
}

impl Replay {
    fn new() -> Self {
        let geometry = Geometry {
            segment_blocks: 1,
            merge_width: 2,
            epoch_tiers: 3,
            ..Geometry::default()
        };
        let ledger = LedgerId(7).founded_at(Level::V6);
        let store = Store::new(Arc::new(MemoryDisk::default()), ledger, geometry, 0);
        Self {
            handles: StateMachine::open(&store, None, 1).finish().unwrap(),
            store,
            head: Head::GENESIS,
            checkpoint: None,
        }
    }

    /// Logs a payment that is named by its date, a second after the last.
    fn log(&mut self, id: u128, date: Timestamp) -> Batch {
        let transfer = Transfer {
            id: TransferId(id),
            kind: TransferKind::Immediate,
            debit: AccountId(1),
            credit: AccountId(2),
            amount: 1,
            linked: false,
            reference: Reference::EMPTY,
            created_at: Some(date),
            named_by_date: true,
            id_checked: false,
            terms: Terms::NONE,
            loaded: false,
        };
        let id = RequestId {
            caller: Caller::Bank(BankId(1)),
            client: ClientId(1),
            number: self.head.blocks + 1,
        };
        let requests = [Request::new(id, &[Operation::Transfer(transfer)]).unwrap()];
        let time = START + Duration::from_secs(self.head.blocks);
        let batch = seal(
            self.store.ledger(),
            self.head,
            View(1),
            time,
            &requests,
            &[],
        );
        let blocks = batch.blocks().iter().map(|it| it.block().clone());
        self.store.write(&Vec::from_iter(blocks)).unwrap();
        self.head = batch.head();
        batch
    }

    fn resolve(&self, batch: Batch) -> Resolved {
        self.handles.reader.resolve(batch).unwrap()
    }

    fn maintain(&mut self) {
        while let Some(mut task) = self.handles.maintainer.next_task() {
            let manifest = task.work.finish().unwrap();
            self.checkpoint = manifest.map(|it| it.checkpoint).or(self.checkpoint);
        }
    }

    fn commit(&mut self, id: u128, date: Timestamp) {
        let batch = self.log(id, date);
        self.handles.writer.apply(&self.resolve(batch)).unwrap();
        self.maintain();
    }

    /// Commits other payments until the log has this many batches.
    fn fill_to(&mut self, batches: u32) {
        while self.head.blocks < batches.into() {
            self.commit(1000 + u128::from(self.head.blocks), START);
        }
    }
}

/// Bug U3. At the end of an epoch the clients are flushed, and only then is the next segment opened. A batch that is
/// resolved between the two has been searched in the old epoch, although no flush follows its search.
#[test]
fn a_batch_that_is_resolved_as_an_epoch_ends_writes_the_same_tables() {
    let checkpoint = |is_resolved_early: bool| {
        let mut replay = Replay::new();
        let epoch = replay.store.geometry().epoch_segments();
        let ahead = START + MAX_DATE_LEAD + Duration::from_secs(2);
        replay.commit(1, START);
        replay.commit(1, ahead);
        replay.fill_to(epoch - 1);
        let last = replay.log(2, START);
        let repeat = replay.log(1, ahead);

        let mut early = replay.resolve(repeat.clone());
        replay.handles.writer.apply(&replay.resolve(last)).unwrap();
        let late = replay.resolve(repeat);
        early.search_result.clients_flushed_through = late.search_result.clients_flushed_through;
        let resolved = if is_resolved_early { early } else { late };
        replay.handles.writer.apply(&resolved).unwrap();

        replay.fill_to(2 * epoch);
        replay.checkpoint.unwrap()
    };
    assert_eq!(checkpoint(true), checkpoint(false));
}
