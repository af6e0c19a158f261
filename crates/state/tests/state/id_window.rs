//! The ID window: what is forgotten, what is still found in the archive, and what never runs twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::time::Duration;

use fastrand::Rng;
use mendlog_base::{Level, Position, Timestamp, View};
use mendlog_ledger::{
    Caller, ClientId, Control, Horizon, IdWindow, Operation, Outcome, Request, RequestId, Transfer,
    TransferId, TransferKind,
};
use mendlog_state::{
    Answer, Found, Query, RetryLookup, SearchProgress, SearchStep, StateMachine, seal_control,
};
use mendlog_store::{
    Batch, Block, BlockRef, BlockSource, Disk, FileName, Flaw, Geometry, MemoryDisk, Store,
    TableKind,
};

use crate::rig::{Rig, TINY};
use crate::traffic::{Traffic, account, payment, request, transfer};

/// A geometry whose epochs have four blocks.
pub const GEOMETRY: Geometry = Geometry {
    epoch_tiers: 1,
    ..TINY
};
const WINDOW: IdWindow = IdWindow {
    seconds: 2,
    entries: 10,
};
/// The ID of the client that sends requests only to make the log grow.
const FILLER: u128 = 1000;

/// A test harness that deletes the files that its state machine no longer needs, after copying the
/// index runs to a simulated archive.
pub struct Archived {
    pub rig: Rig,
    archive: Store,
    filler: u64,
}

struct ArchiveSource(Store);

impl BlockSource for ArchiveSource {
    fn fetch(&self, names: &[BlockRef]) -> Vec<Result<Block, Flaw>> {
        let read = |&name| self.0.read(name).map_err(|damage| damage.flaw);
        names.iter().map(read).collect()
    }
}

impl Archived {
    fn new(geometry: Geometry) -> Self {
        Self::at_level(geometry, Level::FIRST)
    }

    pub fn at_level(geometry: Geometry, level: Level) -> Self {
        let mut archived = Self::empty(geometry, level);
        archived
            .rig
            .commit(&[request(FILLER + 1, 1, (1..=12).map(account))]);
        archived
    }

    /// A ledger with no accounts.
    pub fn empty(geometry: Geometry, level: Level) -> Self {
        let rig = Rig::at_level(geometry, level);
        let archive = Store::new(
            Arc::new(MemoryDisk::default()),
            rig.store.ledger(),
            geometry,
            0,
        );
        let mut archived = Self {
            rig,
            archive,
            filler: 0,
        };
        archived.commit_control(Control::SetIdWindow(WINDOW));
        archived
    }

    fn seal_control(&mut self, control: Control) -> Batch {
        let rig = &mut self.rig;
        let batch = seal_control(
            rig.store.ledger(),
            rig.head(),
            View(1),
            rig.head().time,
            control,
        );
        rig.model.apply_control(rig.head().time, control);
        rig.append(batch.clone(), Vec::new());
        batch
    }

    pub fn commit_control(&mut self, control: Control) {
        let batch = self.seal_control(control);
        self.rig.replay(&batch).unwrap();
    }

    /// Logs an `Archived` entry that covers every epoch that has ended, whether or not that epoch's
    /// files have been written.
    pub fn log_archived(&mut self) {
        let geometry = self.rig.store.geometry();
        let epoch_blocks = u64::from(geometry.segment_blocks * geometry.epoch_segments());
        let epochs = (self.rig.head().blocks / epoch_blocks) as u32;
        self.commit_control(Control::Archived { epochs });
    }

    pub fn next_horizon(&self) -> Option<Horizon> {
        let head = self.rig.head();
        self.rig
            .state_machine
            .next_horizon(head.position + 1, head.time)
    }

    fn remove_unneeded_files(&self) {
        for file in self.rig.disk.list().unwrap() {
            let FileName::Table(name) = file else {
                continue;
            };
            let is_index = matches!(name.kind, TableKind::Run | TableKind::Keys);
            if is_index && !self.rig.state_machine.needs(name) {
                let address = |index| mendlog_store::Address::Table(name, index);
                let read = |index| self.rig.store.survey(address(index), 1).remove(0).ok();
                self.archive
                    .write(&(0..).map_while(read).collect::<Vec<_>>())
                    .unwrap();
            }
        }
        self.rig.remove_unneeded_files();
    }

    pub fn fill(&mut self) {
        self.filler += 1;
        let filling = payment(u128::MAX - u128::from(self.filler), 11, 12);
        self.rig.commit(&[request(FILLER, self.filler, [filling])]);
    }

    /// Commits filler requests until the start of the ID window could move past everything logged
    /// so far, and returns that new start.
    pub fn age(&mut self) -> Horizon {
        let position = self.rig.head().position;
        loop {
            self.fill();
            self.rig.finish_maintenance();
            self.log_archived();
            if let Some(horizon) = self.next_horizon().filter(|it| it.position >= position) {
                return horizon;
            }
        }
    }

    /// Commits filler requests until everything logged so far has left the ID window, and its index
    /// runs have been removed from the disk.
    pub fn forget(&mut self) {
        let horizon = self.age();
        self.commit_control(Control::MoveHorizon(horizon));
        (0..8).for_each(|_| self.fill());
        self.rig.finish_maintenance();
        self.remove_unneeded_files();
    }

    pub fn reading_archive(&self) -> StateMachine {
        let source = Arc::new(ArchiveSource(self.archive.clone()));
        self.rig
            .state_machine
            .reading_through(self.rig.store.read_through(source, 0))
    }

    /// Runs `check` with queries and retry look-ups that can reach the archive.
    fn with_archive(&mut self, check: impl FnOnce(&Rig)) {
        let reading = self.reading_archive();
        let local = std::mem::replace(&mut self.rig.state_machine, reading);
        check(&self.rig);
        self.rig.state_machine = local;
    }

    /// Commits one request, and returns its outcomes. Returns `None` if the request did not run,
    /// because it was a retry or its number had lapsed.
    pub fn send(&mut self, request: &Request) -> Option<Vec<Outcome>> {
        self.rig.commit(std::slice::from_ref(request));
        let result = &self.rig.log[self.rig.log.len() - 1].1[0];
        result.answer.as_ref().map(|it| it.outcomes.to_vec())
    }

    pub fn outcome(&mut self, client: u128, number: u64, transfer: Transfer) -> Outcome {
        self.send(&request(client, number, [Operation::Transfer(transfer)]))
            .unwrap()[0]
    }

    pub fn restart(&mut self) {
        let newest = self.rig.checkpoints.values().last().copied();
        for batch in self.rig.reopen(newest, 5).unwrap() {
            self.rig.replay(&batch).unwrap();
        }
    }
}

fn hold(id: u128) -> Transfer {
    Transfer {
        kind: TransferKind::Hold {
            timeout_seconds: 3600,
        },
        ..transfer(id, 1, 2)
    }
}

#[test]
fn a_request_that_was_kept_only_in_a_forgotten_run_never_runs_again() {
    let mut archived = Archived::new(GEOMETRY);
    // The client table has room for three clients, with two ranges of request numbers each. Exceed
    // both limits.
    let visitors = (1..=6).map(|client| request(client, 1, [payment(client, 1, 2)]));
    let gaps =
        [3, 5, 7].map(|number| request(1, number, [payment(100 + u128::from(number), 1, 2)]));
    let requests: Vec<Request> = visitors.chain(gaps).collect();
    archived.rig.commit(&requests);
    archived.forget();
    archived.restart();

    for request in &requests {
        assert_eq!(archived.send(request), None, "{:?}", request.id());
    }
}

#[test]
fn a_retry_from_before_the_window_gets_its_first_answer_from_the_archive_or_none() {
    let mut archived = Archived::new(GEOMETRY);
    let first = request(1, 1, [payment(1, 1, 2), payment(2, 1, 99)]);
    archived.send(&first).unwrap();
    archived.forget();
    // Let a new request reuse the ID of the old request's first transfer, so that the ID index now
    // maps that ID to the new request.
    assert_eq!(archived.outcome(2, 1, transfer(1, 3, 4)), Outcome::Accepted);

    let found = archived.reading_archive().look_up_retry(&first).unwrap();
    assert!(matches!(found, RetryLookup::Same(_)), "{found:?}");
    archived.with_archive(|rig| rig.check_retry_lookup(&first).unwrap());
    archived.with_archive(|rig| {
        rig.check_retry_lookup(&request(1, 1, [payment(3, 1, 2)]))
            .unwrap()
    });
    assert!(archived.rig.state_machine.look_up_retry(&first).is_err());
}

#[test]
fn a_skipped_number_lapses_only_when_a_higher_one_has_left_the_window() {
    let mut archived = Archived::new(GEOMETRY);
    archived.outcome(1, 5, transfer(1, 1, 2));
    let horizon = archived.age();
    assert_eq!(archived.outcome(1, 2, transfer(2, 1, 2)), Outcome::Accepted);
    archived.commit_control(Control::MoveHorizon(horizon));

    let skipped = request(1, 3, [payment(3, 1, 2)]);
    assert_eq!(archived.send(&skipped), None);
    let found = archived.reading_archive().look_up_retry(&skipped);
    assert_eq!(found.unwrap(), RetryLookup::OtherContents);
    assert_eq!(archived.outcome(1, 6, transfer(3, 1, 2)), Outcome::Accepted);
}

#[test]
fn a_batch_that_was_resolved_before_the_horizon_moved_is_judged_by_the_new_one() {
    let mut archived = Archived::new(GEOMETRY);
    archived.outcome(1, 5, transfer(1, 1, 2));
    let mut horizon = archived.age();
    // Add a block if necessary, so that no segment ends between resolving the next batch and
    // applying it.
    if archived.rig.head().blocks % 2 == 1 {
        archived.fill();
        horizon = archived.next_horizon().unwrap();
    }
    let moving = archived.seal_control(Control::MoveHorizon(horizon));
    let requests = [
        request(1, 3, [payment(2, 1, 2)]),
        request(1, 6, [payment(1, 1, 2)]),
    ];
    let batch = archived.rig.seal(&requests);
    let early = archived.rig.state_machine.resolve(batch).unwrap();

    archived.rig.replay(&moving).unwrap();
    let results = archived.rig.writer.apply(&early).unwrap();
    let [None, Some(reuse)] = Vec::from_iter(results.iter().map(|it| it.answer.as_ref()))[..]
    else {
        panic!("{results:?}");
    };
    assert_eq!(reuse.outcomes[..], [Outcome::Accepted]);
}

#[test]
fn a_batch_that_was_resolved_before_its_client_left_memory_does_not_make_it_a_stranger() {
    let mut archived = Archived::new(GEOMETRY);
    // Send requests from two more clients, which fills the in-memory client table.
    archived.fill();
    archived.outcome(1, 1, transfer(1, 1, 2));
    archived.rig.finish_maintenance();

    // Client 9 does not fit in the client table. It is dropped from memory at the end of the
    // segment, between its two requests.
    let first = request(9, 1, [payment(2, 1, 2)]);
    let mut before = vec![archived.rig.seal(std::slice::from_ref(&first))];
    for number in 2..5 {
        let filling = request(1, number, [payment(u128::from(number) + 10, 1, 2)]);
        before.push(archived.rig.seal(&[filling]));
    }
    let second = archived.rig.seal(&[request(9, 2, [payment(3, 1, 2)])]);
    let early = archived.rig.state_machine.resolve(second).unwrap();
    for batch in before {
        let resolved = archived.rig.state_machine.resolve(batch).unwrap();
        archived.rig.writer.apply(&resolved).unwrap();
    }
    archived.rig.writer.apply(&early).unwrap();

    assert_eq!(archived.send(&first), None);
}

#[test]
fn an_owner_before_the_horizon_does_not_hide_the_one_after_it() {
    let mut archived = Archived::new(GEOMETRY);
    archived.outcome(1, 1, transfer(7, 1, 2));
    let horizon = archived.age();
    // No maintenance runs after this entry, so the index run of the epoch that leaves the ID window
    // is still in memory.
    archived.commit_control(Control::MoveHorizon(horizon));

    assert_eq!(archived.outcome(1, 2, transfer(7, 1, 2)), Outcome::Accepted);
    let second = archived.rig.head().position;
    assert_eq!(
        archived.outcome(1, 3, transfer(7, 1, 2)),
        Outcome::DuplicateId
    );
    let positions = |query| {
        let answer = archived
            .rig
            .state_machine
            .query(Caller::Operator, &query)
            .unwrap();
        let Found::Transfers(entries, _) = answer.found else {
            panic!("{answer:?}")
        };
        entries
            .iter()
            .map(|entry| entry.position)
            .collect::<Vec<_>>()
    };
    let ids = vec![TransferId(7)];
    assert_eq!(positions(Query::Transfers(ids.clone())), [second]);
    let times = Timestamp(0)..=Timestamp(u64::MAX);
    let all = positions(Query::TransfersDuring {
        sender: None,
        ids,
        times,
    });
    assert_eq!(all, [Position(14), second]);
}

#[test]
fn a_hold_owns_its_id_for_as_long_as_it_is_open() {
    let mut archived = Archived::new(GEOMETRY);
    assert_eq!(archived.outcome(1, 1, hold(7)), Outcome::Accepted);
    archived.forget();

    let elsewhere = Transfer {
        kind: hold(7).kind,
        ..transfer(7, 3, 4)
    };
    assert_eq!(archived.outcome(1, 2, elsewhere), Outcome::DuplicateId);
    assert_eq!(
        archived.outcome(1, 3, transfer(7, 1, 2)),
        Outcome::DuplicateId
    );
    archived.with_archive(|rig| {
        let query = Query::Transfers(vec![TransferId(7)]);
        rig.check_query(Caller::Operator, &query).unwrap();
    });
    archived.forget();
    archived.restart();

    // All of this happens in one batch. The hold's ID becomes free for reuse in the request that
    // follows the one that closes the hold.
    let void = Transfer {
        kind: TransferKind::Void {
            reason: mendlog_ledger::Reason::NONE,
            hold: TransferId(7),
        },
        ..transfer(8, 1, 2)
    };
    let again = || payment(7, 1, 2);
    let requests = [
        request(1, 4, [Operation::Transfer(void), again()]),
        request(1, 5, [again(), again()]),
    ];
    archived.rig.commit(&requests);
    let log = &archived.rig.model.log;
    let outcomes: Vec<_> = log[log.len() - 4..]
        .iter()
        .map(|it| it.result.unwrap().1)
        .collect();
    use Outcome::{Accepted, DuplicateId};
    assert_eq!(outcomes, [Accepted, DuplicateId, Accepted, DuplicateId]);
}

#[test]
fn a_transfer_from_a_sender_whose_clock_is_fast_is_not_paid_twice() {
    let mut archived = Archived::new(GEOMETRY);
    let dated = Transfer {
        created_at: Some(archived.rig.head().time + Duration::from_secs(20)),
        ..transfer(7, 1, 2)
    };
    assert_eq!(archived.outcome(1, 1, dated), Outcome::Accepted);
    archived.forget();
    assert_eq!(archived.outcome(1, 2, dated), Outcome::TooOld);
}

#[test]
fn the_horizon_moves_only_to_the_end_of_an_archived_epoch() {
    let mut archived = Archived::new(GEOMETRY);
    (0..60).for_each(|_| archived.fill());
    archived.rig.finish_maintenance();
    assert_eq!(archived.next_horizon(), None);

    archived.commit_control(Control::Archived { epochs: 3 });
    let sound = archived.next_horizon().unwrap();
    assert_eq!(
        sound.epochs, 2,
        "the third epoch's run is in no archived checkpoint"
    );
    let third = archived.rig.log[11].0.head();
    for unsound in [
        Horizon {
            epochs: 3,
            position: third.position,
            time: third.time,
        },
        Horizon {
            position: sound.position + 1,
            ..sound
        },
        Horizon {
            time: Timestamp(1),
            ..sound
        },
        Horizon {
            epochs: u32::MAX,
            ..sound
        },
    ] {
        archived.commit_control(Control::MoveHorizon(unsound));
        assert_eq!(
            archived.rig.state_machine.stats().window.horizon,
            Horizon::default()
        );
    }
}

/// Draws a random request, and usually replaces its request ID with either a new client's or one
/// with a rising number. A random request number would nearly always be refused, for being below
/// one that has left the ID window. Some of the transfers are also given a `created_at` date.
fn draw_request(traffic: &mut Traffic, now: Timestamp) -> Request {
    let drawn = traffic.request();
    let rng = &mut traffic.rng;
    let count = traffic.sent.len() as u64;
    let id = match rng.u8(..8) {
        0 => drawn.id(),
        1 | 2 => RequestId {
            client: ClientId(rng.u128(4..40)),
            number: rng.u64(1..6),
            ..drawn.id()
        },
        _ => RequestId {
            number: (count + 9).saturating_sub(rng.u64(..9)),
            ..drawn.id()
        },
    };
    let with_date = |operation| match operation {
        Operation::Transfer(transfer) if rng.u8(..4) == 0 => {
            let created_at = Some(Timestamp(rng.u64(now.0 / 2 + 1..now.0 + 500_000_000)));
            Operation::Transfer(Transfer {
                created_at,
                ..transfer
            })
        }
        other => other,
    };
    Request::new(id, &drawn.operations().map(with_date).collect::<Vec<_>>()).unwrap()
}

/// In this test, batches are resolved long before they are applied, maintenance lags at random, and
/// the replica restarts. Applying is given no access to the archive. A second run with different
/// timing must produce the same checkpoints.
#[test]
fn outcomes_and_checkpoints_do_not_depend_on_timing_while_the_horizon_moves() {
    for seed in 0..36 {
        let geometry = Geometry {
            clients: [3, 500][seed as usize % 2],
            ..GEOMETRY
        };
        let level = if seed < 12 { Level::FIRST } else { Level::V4 };
        let mut archived = Archived::at_level(geometry, level);
        if seed >= 24 {
            archived.send(&crate::kept_ids::limit_undated_ids(1, 20));
        }
        let mut traffic = Traffic::new(seed);
        let mut rng = Rng::with_seed(!seed);
        for _ in 0..60 {
            let mut batches = Vec::new();
            if rng.u8(..3) == 0 {
                archived.log_archived();
                let control = archived.next_horizon().map(Control::MoveHorizon);
                batches.extend(control.map(|control| archived.seal_control(control)));
            }
            for _ in 0..rng.usize(1..4) {
                let mut requests = vec![draw_request(&mut traffic, archived.rig.head().time)];
                traffic.sent.push(requests[0].clone());
                requests.extend(rng.choice(&traffic.sent).cloned());
                batches.push(archived.rig.seal(&requests));
            }
            let resolve = |batch| archived.rig.state_machine.resolve(batch).unwrap();
            let all = Vec::from_iter(batches.into_iter().map(resolve));
            for resolved in &all {
                archived
                    .rig
                    .claim_some_early(&all, resolved.batch().start());
                archived.rig.apply(resolved).unwrap();
                for _ in 0..rng.usize(..[3, 30][seed as usize / 2 % 2]) {
                    archived.rig.step_task(&mut rng).unwrap();
                }
            }
            archived.remove_unneeded_files();
            if rng.u8(..25) == 0 {
                archived.restart();
            }
            archived.with_archive(|rig| {
                rig.spot_check(&mut traffic);
                let ids = (0..6).map(|_| TransferId(rng.u128(1..200))).collect();
                let since = Timestamp(rng.u64(..=rig.head().time.0));
                let times = since..=since + Duration::from_secs(rng.u64(..20));
                let sender = rng.bool().then(|| traffic.caller());
                let query = Query::TransfersDuring { sender, ids, times };
                rig.check_query(traffic.caller(), &query).unwrap();
            });
        }
        assert!(archived.rig.model.horizon().epochs > 10, "seed {seed}");

        archived.rig.finish_maintenance();
        let hash = archived.rig.state_hash();
        for batch in archived.rig.reopen(None, seed + 1).unwrap() {
            archived.rig.replay(&batch).unwrap();
            archived.rig.finish_maintenance();
        }
        assert_eq!(archived.rig.state_hash(), hash, "seed {seed}");
    }
}

#[test]
fn the_index_stops_growing_in_memory_and_on_disk_once_the_window_is_full() {
    let mut archived = Archived::new(GEOMETRY);
    let mut sizes = Vec::new();
    for _ in 0..20 {
        archived.forget();
        let is_run =
            |file: &FileName| matches!(file, FileName::Table(name) if name.kind == TableKind::Run);
        let files = archived.rig.disk.list().unwrap();
        let runs = files.into_iter().filter(is_run).count();
        sizes.push((archived.rig.state_machine.index_bytes(), runs));
    }
    assert!(
        sizes[15..].iter().max() <= sizes[5..10].iter().max(),
        "{sizes:?}"
    );
}

#[test]
fn a_statement_from_before_the_window_starts_near_its_page_and_not_at_the_window() {
    let mut archived = Archived::new(GEOMETRY);
    // Account 2 is paid steadily, account 3 only at first, and account 5 now and then.
    for number in 1..=1200 {
        let mut payees = vec![2];
        payees.extend([3, 3, 3].into_iter().filter(|_| number < 20));
        payees.extend([5].into_iter().filter(|_| number % 9 == 0));
        let payments = payees
            .into_iter()
            .zip(0..)
            .map(|(payee, nth)| payment(u128::from(number) * 100 + nth, 1, payee));
        archived.rig.commit(&[request(1, number, payments)]);
        archived.rig.finish_maintenance();
    }
    let end = archived.rig.head().position;
    archived.forget();

    archived.with_archive(|rig| {
        let reads_for = |id, before| {
            let account = mendlog_ledger::AccountId(id);
            let query = Query::Statement {
                account,
                before: Some(Position(before)),
                limit: 5,
            };
            rig.reads_during(|| rig.check_query(Caller::Operator, &query).unwrap())
        };
        for before in (0..end.0).step_by(37) {
            let [_, steady, _, _] = [1, 2, 3, 5].map(|id| reads_for(id, before));
            // A statement follows each entry's link to the account's previous entry, and skip keys
            // in the index let it start near the wanted page. Without them, walking back from the
            // newest entry would take up to 3,000 reads.
            assert!(steady < 400, "{steady} reads for the page before {before}");
        }
    });
}

#[test]
fn a_statement_from_before_the_window_may_end_at_a_note() {
    let mut archived = Archived::at_level(GEOMETRY, Level::V4);
    for number in 1..=120 {
        let id = u128::from(number) * 100;
        let Operation::Transfer(mut note) = payment(id + 1, 1, 2) else {
            unreachable!("a payment is a transfer");
        };
        (note.kind, note.amount) = (TransferKind::Note, 0);
        let operations = [payment(id, 1, 2), Operation::Transfer(note)];
        archived.rig.commit(&[request(1, number, operations)]);
        archived.rig.finish_maintenance();
    }
    archived.forget();

    archived.with_archive(|rig| {
        for before in 20..40 {
            let query = Query::Statement {
                account: mendlog_ledger::AccountId(2),
                before: Some(Position(before)),
                limit: 5,
            };
            rig.check_query(Caller::Operator, &query).unwrap();
        }
    });
}

#[test]
fn holds_and_running_balances_are_still_known_after_they_have_left_the_window() {
    let mut archived = Archived::new(GEOMETRY);
    let traffic = &mut Traffic::new(3);
    for _ in 0..120 {
        archived.rig.commit(&traffic.requests());
        archived.rig.finish_maintenance();
    }
    archived.forget();

    let everything = Query::Holds((1..=archived.rig.head().position.0).map(Position).collect());
    let without_archive = archived
        .rig
        .state_machine
        .query(Caller::Operator, &everything);
    assert!(
        without_archive.is_err(),
        "some closings are only in the archive"
    );
    archived.with_archive(|rig| {
        rig.check_query(Caller::Operator, &everything).unwrap();
        crate::enquiries::check_enquiries(rig, traffic);
    });
}

#[test]
fn ids_that_were_looked_up_before_the_horizon_moved_are_judged_by_the_new_one() {
    let mut archived = Archived::new(GEOMETRY);
    archived.outcome(1, 1, transfer(1, 1, 2));
    let horizon = archived.age();
    let repeat = request(2, 1, [payment(1, 1, 2)]);
    let known = archived.rig.state_machine.find_duplicates(&repeat).unwrap();
    assert_eq!(archived.send(&repeat), Some(vec![Outcome::DuplicateId]));

    // The backups have no such list, so the primary must free the ID when they do.
    archived.commit_control(Control::MoveHorizon(horizon));
    assert_eq!(archived.outcome(2, 2, transfer(1, 1, 2)), Outcome::Accepted);

    // A list that was made while the ID was free does not hide its new owner.
    archived.forget();
    let stale = archived.rig.state_machine.find_duplicates(&repeat).unwrap();
    assert_eq!(archived.outcome(2, 3, transfer(1, 1, 2)), Outcome::Accepted);
    archived.age();
    let outcome = archived.outcome(2, 4, transfer(1, 1, 2));
    assert_eq!(outcome, Outcome::DuplicateId);
    drop((known, stale));
}

/// A source of every block, which stops answering after some number of log blocks.
struct FailingSource {
    stores: [Store; 2],
    log_blocks_left: AtomicIsize,
}

impl BlockSource for FailingSource {
    fn fetch(&self, names: &[BlockRef]) -> Vec<Result<Block, Flaw>> {
        let read = |&name: &BlockRef| {
            let is_log = matches!(name.address, mendlog_store::Address::Log(_));
            if is_log && self.log_blocks_left.fetch_sub(1, Relaxed) <= 0 {
                return Err(Flaw::Unreachable);
            }
            let [local, archive] = &self.stores;
            let block = local.read(name).or_else(|_| archive.read(name));
            block.map_err(|damage| damage.flaw)
        };
        names.iter().map(read).collect()
    }
}

impl Archived {
    /// Does one step of the operator's search, with no disk, no cache, and a source that gives only
    /// so many `log_blocks`.
    fn search_step(
        &self,
        query: &Query,
        progress: &SearchProgress,
        log_blocks: isize,
    ) -> (SearchStep, Option<Answer>) {
        let source = Arc::new(FailingSource {
            stores: [self.rig.store.clone(), self.archive.clone()],
            log_blocks_left: log_blocks.into(),
        });
        let disk = Arc::new(MemoryDisk::default());
        let empty = Store::new(disk, self.rig.store.ledger(), self.rig.store.geometry(), 0);
        let store = empty.read_through(source, 0);
        let reading = self.rig.state_machine.reading_through(store);
        let (step, answer) = reading.continue_search(Caller::Operator, query, progress);
        (step, answer.ok().flatten())
    }

    /// Pays with this transfer ID, in a batch of its own.
    fn pay_with(&mut self, id: u128) {
        self.filler += 1;
        self.rig
            .commit(&[request(FILLER, self.filler, [payment(id, 1, 2)])]);
        self.rig.finish_maintenance();
    }
}

fn search_for(ids: u128) -> Query {
    Query::TransfersDuring {
        sender: None,
        ids: (1..=ids).map(TransferId).collect(),
        times: Timestamp(0)..=Timestamp(u64::MAX),
    }
}

#[test]
fn a_search_finishes_although_no_call_can_read_all_its_pruned_entries_in_the_window() {
    let mut archived = Archived::new(GEOMETRY);
    (1..=700).for_each(|id| archived.pay_with(id));
    let query = search_for(701);

    let mut progress = SearchProgress::default();
    let (step, answer) = archived.search_step(&query, &progress, 300);
    assert_eq!(answer, None);
    progress.advance(step);
    archived.pay_with(701);
    let answer = (0..5).find_map(|_| {
        let (step, answer) = archived.search_step(&query, &progress, 300);
        progress.advance(step);
        answer
    });

    let whole = archived.reading_archive().query(Caller::Operator, &query);
    assert_eq!(answer.expect("the search never finishes"), whole.unwrap());
}

/// Steps fail at random, overlap, and are recorded late or never. Meanwhile IDs are used again, the
/// window moves, and the progress is sometimes forgotten.
#[test]
fn a_resumed_search_gives_the_answer_that_a_whole_one_would_give_now() {
    for seed in 0..6 {
        let mut rng = Rng::with_seed(seed);
        let mut archived = Archived::new(GEOMETRY);
        let query = search_for(5);
        let mut progress = SearchProgress::default();
        let mut unrecorded = Vec::new();
        let mut answers = 0;
        for _ in 0..300 {
            match rng.u8(..100) {
                0..3 => archived.forget(),
                3..6 => progress = SearchProgress::default(),
                6..20 => archived.pay_with(rng.u128(1..=5)),
                20..60 if !unrecorded.is_empty() => {
                    let nth = unrecorded.len() - 1 - rng.usize(..unrecorded.len().min(3));
                    progress.advance(unrecorded.remove(nth));
                }
                _ => {
                    let (step, answer) = archived.search_step(&query, &progress, rng.isize(0..6));
                    unrecorded.push(step);
                    if let Some(answer) = answer {
                        let whole = archived.reading_archive().query(Caller::Operator, &query);
                        assert_eq!(answer, whole.unwrap(), "seed {seed}");
                        answers += usize::from(archived.rig.model.horizon().epochs > 0);
                    }
                }
            }
        }
        assert!(answers > 3, "seed {seed} shows too little");
    }
}

/// A source of every block, which stops answering after some number of them.
struct RationedSource {
    stores: [Store; 2],
    blocks_left: AtomicIsize,
}

impl BlockSource for RationedSource {
    fn fetch(&self, names: &[BlockRef]) -> Vec<Result<Block, Flaw>> {
        let read = |&name: &BlockRef| {
            if self.blocks_left.fetch_sub(1, Relaxed) <= 0 {
                return Err(Flaw::Unreachable);
            }
            let [local, archive] = &self.stores;
            let block = local.read(name).or_else(|_| archive.read(name));
            block.map_err(|damage| damage.flaw)
        };
        names.iter().map(read).collect()
    }
}

impl Archived {
    /// Runs a query for one call, with no disk, an empty cache, and time for only so many `blocks`.
    fn resume(
        &self,
        caller: Caller,
        query: &Query,
        progress: &mut SearchProgress,
        blocks: isize,
    ) -> Option<Answer> {
        let source = Arc::new(RationedSource {
            stores: [self.rig.store.clone(), self.archive.clone()],
            blocks_left: blocks.into(),
        });
        let disk = Arc::new(MemoryDisk::default());
        let empty = Store::new(disk, self.rig.store.ledger(), self.rig.store.geometry(), 0);
        let store = empty.read_through(source, 600);
        let reading = self.rig.state_machine.reading_through(store);
        let (step, answer) = reading.continue_search(caller, query, progress);
        progress.advance(step);
        answer.ok().flatten()
    }
}

#[test]
fn a_statement_finishes_although_no_call_can_read_it_and_the_cache_keeps_nothing() {
    let mut archived = Archived::new(GEOMETRY);
    (1..=700).for_each(|id| archived.pay_with(id));
    let end = archived.rig.head().position;
    archived.forget();

    for before in [None, Some(end), Some(end + 1)] {
        let query = Query::Statement {
            account: mendlog_ledger::AccountId(2),
            before,
            limit: 10_000,
        };
        let mut progress = SearchProgress::default();
        let mut call = || archived.resume(Caller::Operator, &query, &mut progress, 300);
        assert_eq!(call(), None, "the statement is too short to show anything");
        let answer = (0..30).find_map(|_| call());

        let whole = archived.reading_archive().query(Caller::Operator, &query);
        assert_eq!(answer.expect("the statement never ends"), whole.unwrap());
    }
}

/// Calls fail at random. Meanwhile holds are closed, segments end and the window moves.
#[test]
fn resumed_statements_and_look_ups_of_holds_give_the_answers_that_whole_ones_would_give_now() {
    for seed in 0..4 {
        let mut rng = Rng::with_seed(seed);
        let mut archived = Archived::new(GEOMETRY);
        let traffic = &mut Traffic::new(seed);
        // One memo serves every query, so that each meets what the others have remembered.
        let mut progress = SearchProgress::default();
        let mut old_answers = 0;
        for round in 1..=150 {
            archived.rig.commit(&traffic.requests());
            archived.rig.finish_maintenance();
            if round % 40 == 0 {
                archived.forget();
            }
            let end = archived.rig.head().position.0;
            let statement = Query::Statement {
                account: mendlog_ledger::AccountId(rng.u64(1..=12)),
                before: rng.bool().then(|| Position(rng.u64(1..=end))),
                limit: rng.usize(1..100),
            };
            for query in [statement, Query::Holds((1..=end).map(Position).collect())] {
                let blocks = rng.isize(0..100);
                let answer = archived.resume(Caller::Operator, &query, &mut progress, blocks);
                if let Some(answer) = answer {
                    let whole = archived.reading_archive().query(Caller::Operator, &query);
                    assert_eq!(answer, whole.unwrap(), "seed {seed}");
                    old_answers += usize::from(round > 80 && matches!(query, Query::Holds(_)));
                }
            }
        }
        assert!(old_answers > 3, "seed {seed}: the holds are never found");
    }
}

#[test]
fn a_resumed_look_up_of_a_hold_that_was_open_for_hundreds_of_epochs_finishes() {
    let mut archived = Archived::new(GEOMETRY);
    let of_kind = |id, kind| Transfer {
        kind,
        ..transfer(id, 1, 2)
    };
    let hold = TransferKind::Hold {
        timeout_seconds: 86_400,
    };
    assert_eq!(
        archived.outcome(1, 1, of_kind(5000, hold)),
        Outcome::Accepted
    );
    let query = Query::Holds(vec![archived.rig.head().position]);
    (1..=700).for_each(|id| archived.pay_with(id));
    let void = TransferKind::Void {
        hold: TransferId(5000),
        reason: mendlog_ledger::Reason::NONE,
    };
    assert_eq!(
        archived.outcome(1, 2, of_kind(5001, void)),
        Outcome::Accepted
    );
    archived.forget();

    let mut progress = SearchProgress::default();
    let mut call = || archived.resume(Caller::Operator, &query, &mut progress, 50);
    assert_eq!(call(), None, "the look-up is too short to show anything");
    let answer = (0..30).find_map(|_| call());

    let found = answer.expect("the look-up never ends").found;
    assert!(matches!(found, Found::Holds(it) if it[0].closed_by.is_some()));
}

/// One memo serves every caller here, which is more than a replica ever asks of it.
#[test]
fn a_memo_shows_no_bank_more_or_less_than_a_whole_query_would() {
    let mut rng = Rng::with_seed(1);
    let mut archived = Archived::new(GEOMETRY);
    let traffic = &mut Traffic::new(1);
    let mut progress = SearchProgress::default();
    let mut ids = Vec::new();
    let mut shown = 0;
    let callers = [1, 2, 3].map(|bank| Caller::Bank(mendlog_ledger::BankId(bank)));
    for round in 1..=100 {
        let requests = traffic.requests();
        let operations = requests.iter().flat_map(|it| it.operations());
        ids.extend(operations.filter_map(|it| Some(it.as_transfer()?.id)));
        archived.rig.commit(&requests);
        archived.rig.finish_maintenance();
        if round % 40 == 0 {
            archived.forget();
        }
        let end = archived.rig.head().position.0;
        let queries = [
            Query::Statement {
                account: mendlog_ledger::AccountId(rng.u64(1..=12)),
                before: rng.bool().then(|| Position(rng.u64(1..=end))),
                limit: rng.usize(1..100),
            },
            Query::Holds((1..=end).map(Position).collect()),
            Query::Transfers(ids.clone()),
            Query::TransfersFrom(callers[rng.usize(..3)], ids.clone()),
            Query::TransfersFrom(Caller::Operator, ids.clone()),
        ];
        for query in &queries {
            for caller in [Caller::Operator].into_iter().chain(callers) {
                let blocks = rng.isize(0..300);
                if let Some(answer) = archived.resume(caller, query, &mut progress, blocks) {
                    let whole = archived.reading_archive().query(caller, query);
                    assert_eq!(answer, whole.unwrap(), "{caller:?} in round {round}");
                    let has_entries =
                        matches!(answer.found, Found::Transfers(it, _) if it.len() > 1);
                    shown += usize::from(has_entries && caller != Caller::Operator);
                }
            }
        }
    }
    assert!(shown > 100, "banks were shown entries only {shown} times");
}
