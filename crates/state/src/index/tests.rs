use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use mendlog_base::{Hash, Level, Position, Timestamp};
use mendlog_ledger::{AccountId, BankId, Caller, ClientId, RequestId, TransferId};
use mendlog_store::{
    Address, BLOCK_SIZE, Damage, Disk, Fault, FileName, Flaw, Geometry, LedgerId, MemoryDisk,
    Store, Table, TableWriter,
};

use super::key::mix;
use super::{
    AnyBankKey, Directories, Flush, Key, Memtable, Run, count_reads, key_table_name, look_up,
    look_up_any_bank, look_up_cached, look_up_unloaded,
};
use crate::{BoxedWork, work};

/// An in-memory disk that can be told to fail every few calls.
#[derive(Default)]
struct TestDisk {
    memory: MemoryDisk,
    calls: AtomicUsize,
    fail_every: usize,
}

impl TestDisk {
    fn call(&self) -> io::Result<()> {
        // Fail two calls in a row, because the store retries a read once.
        let call = self
            .calls
            .fetch_add(1, Relaxed)
            .checked_rem(self.fail_every);
        if call.is_some_and(|call| call < 2) {
            Err(io::ErrorKind::Other.into())
        } else {
            Ok(())
        }
    }
}

impl Disk for TestDisk {
    fn read(&self, file: FileName, first: u64, blocks: usize) -> io::Result<Bytes> {
        self.call()
            .and_then(|()| self.memory.read(file, first, blocks))
    }

    fn write(&self, file: FileName, first: u64, blocks: &[Bytes]) -> io::Result<()> {
        self.call()
            .and_then(|()| self.memory.write(file, first, blocks))
    }

    fn flush(&self, _: FileName) -> io::Result<()> {
        self.call()
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.memory.remove(file)
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        self.memory.list()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.memory.free_bytes()
    }
}

fn store_on(disk: TestDisk, cache_blocks: usize) -> (Store, Arc<TestDisk>) {
    let disk = Arc::new(disk);
    (
        Store::new(disk.clone(), LedgerId(7), Geometry::default(), cache_blocks),
        disk,
    )
}

fn store() -> Store {
    store_on(TestDisk::default(), 4096).0
}

fn write_at(level: Level, store: &Store, segment: u32, memtable: Arc<Memtable>) -> BoxedWork<Run> {
    let flush = Flush {
        segment,
        level,
        times: Timestamp(0)..=Timestamp(0),
        memtable,
    };
    Run::write(store, &Directories::new(store.geometry()), flush)
}

fn write(store: &Store, segment: u32, memtable: Arc<Memtable>) -> BoxedWork<Run> {
    write_at(Level::V4, store, segment, memtable)
}

fn compact(store: &Store, runs: Vec<Run>) -> BoxedWork<Run> {
    Run::compact(store, &Directories::new(store.geometry()), runs)
}

fn open(store: &Store, table: Table) -> BoxedWork<Run> {
    let parts = super::open(store, &Directories::new(store.geometry()), &[table], 0);
    work::map(work::each(parts), |mut results| {
        results.pop().unwrap().unwrap().remove(0)
    })
}

fn key(id: u64) -> Key {
    Key::transfer(Caller::Operator, TransferId(id.into()))
}

fn keys(ids: Range<u64>) -> Vec<Key> {
    ids.map(key).collect()
}

/// Builds a memtable in which each transfer ID `n` of `ids` is at position `n`.
fn memtable(ids: Range<u64>) -> Arc<Memtable> {
    let mut memtable = Memtable::new(0);
    ids.for_each(|id| assert!(memtable.claim(key(id), Position(id))));
    Arc::new(memtable)
}

fn run(store: &Store, segment: u32, ids: Range<u64>) -> Run {
    write(store, segment, memtable(ids)).finish().unwrap()
}

/// Writes a run for each segment of keys, and checks each run, and the result of merging them,
/// against a `BTreeMap`.
fn assert_agrees_with_a_map(segments: &[Vec<Key>], absent_keys: &[Key]) {
    for level in [Level::SAFEGUARDS, Level::V4, Level::V6] {
        assert_agrees_at(level, segments, absent_keys);
    }
}

fn assert_agrees_at(level: Level, segments: &[Vec<Key>], absent_keys: &[Key]) {
    let store = store();
    let mut map = BTreeMap::new();
    let mut runs = Vec::new();
    let mut position = Position(1 << 40);
    for (keys, segment) in segments.iter().zip(0..) {
        let mut memtable = Memtable::new(segment.into());
        for &key in keys {
            position = position + 3;
            memtable.claim(key, position);
            map.entry(key).or_insert(position);
        }
        runs.push(
            write_at(level, &store, segment, Arc::new(memtable))
                .finish()
                .unwrap(),
        );
    }
    let merged = compact(&store, runs.clone()).finish().unwrap();
    let reopened = open(&store, merged.table()).finish().unwrap();
    assert_eq!(reopened.memory(), merged.memory());
    // Hints are counted once for each segment, and keys may share one.
    assert!(level == Level::V6 || merged.keys() == map.len());

    let asked = [&segments.concat(), absent_keys].concat();
    let expected: Vec<_> = asked.iter().map(|key| map.get(key).copied()).collect();
    for runs in [runs, vec![merged], vec![reopened]] {
        assert!(
            look_up(&store, &runs, &asked).unwrap() == expected,
            "{runs:?} disagree"
        );
    }
}

/// The test uses enough keys that the keys for some IDs span two leaves, and the keys for one ID
/// span two shards of the merged run's filter.
#[test]
fn an_id_is_found_for_one_bank_and_for_all_that_have_used_it() {
    assert_shared_ids_are_found(Level::V4);
    assert_shared_ids_are_found(Level::V6);
}

fn assert_shared_ids_are_found(level: Level) {
    const BANKS: u32 = 900;
    const IDS: u64 = 40;
    let bank_key = |bank, id: u64| Key::transfer(Caller::Bank(BankId(bank)), TransferId(id.into()));
    let position = |bank, id| Position(id * 1000 + u64::from(bank));
    let store = store();
    let memtables = [1..=BANKS / 2, BANKS / 2 + 1..=BANKS].map(|banks| {
        let mut memtable = Memtable::new(0);
        for bank in banks {
            (1..=IDS)
                .for_each(|id| assert!(memtable.claim(bank_key(bank, id), position(bank, id))));
        }
        Arc::new(memtable)
    });
    let runs = memtables
        .iter()
        .zip(0..)
        .map(|(keys, segment)| write_at(level, &store, segment, keys.clone()));
    let runs: Vec<Run> = runs.map(|mut work| work.finish().unwrap()).collect();
    let merged = [compact(&store, runs.clone()).finish().unwrap()];

    for id in 1..=IDS + 1 {
        let wanted = AnyBankKey::new(TransferId(id.into()));
        let expected: Vec<_> = (1..=BANKS)
            .filter(|_| id <= IDS)
            .map(|bank| position(bank, id))
            .collect();
        let mut in_memory = Vec::new();
        memtables
            .iter()
            .for_each(|memtable| memtable.get_any_bank(wanted, &mut in_memory));
        let on_disk =
            [&runs[..], &merged].map(|runs| look_up_any_bank(&store, runs, &[wanted]).unwrap());
        for mut found in on_disk.into_iter().chain([in_memory]) {
            found.sort_unstable();
            assert_eq!(found, expected);
        }
        let keys = [bank_key(7, id), bank_key(BANKS + 1, id), key(id)];
        assert_eq!(
            look_up(&store, &merged, &keys).unwrap(),
            [expected.get(6).copied(), None, None]
        );
    }
}

#[test]
fn a_banks_new_id_costs_no_read() {
    let bank_key = |id: u64| Key::transfer(Caller::Bank(BankId(1)), TransferId(id.into()));
    let (store, disk) = store_on(TestDisk::default(), 0);
    let mut memtable = Memtable::new(0);
    (1..=20_000).for_each(|id| assert!(memtable.claim(bank_key(id), Position(id))));
    let runs = [write(&store, 0, Arc::new(memtable)).finish().unwrap()];

    let before = disk.calls.load(Relaxed);
    let found = look_up(
        &store,
        &runs,
        &(20_001..=40_000).map(bank_key).collect::<Vec<_>>(),
    )
    .unwrap();
    assert!(found.iter().all(Option::is_none));
    assert!(
        disk.calls.load(Relaxed) - before < 20,
        "the filter passes about one key in 65,536"
    );
}

#[test]
fn keys_of_different_kinds_or_callers_differ() {
    let skip_key = Key::skip_key(AccountId(1), 2);
    let transfer = Key::transfer(Caller::Operator, TransferId(1 << 64 | 2));
    assert_eq!((skip_key.high, skip_key.low), (transfer.high, transfer.low));
    assert_agrees_with_a_map(&[vec![skip_key]], &[transfer]);
    assert_agrees_with_a_map(&[vec![transfer], vec![skip_key]], &[]);

    let request = |bank, number| {
        Key::request(RequestId {
            caller: Caller::Bank(BankId(bank)),
            client: ClientId(9),
            number,
        })
    };
    assert_ne!(request(1, 1), request(2, 1));
    assert_ne!(request(1, 1), request(1, 2));
}

#[test]
fn a_memtable_keeps_the_first_claim_through_every_split() {
    let mut memtable = Memtable::new(5);
    let mut map = BTreeMap::new();
    for nth in 0..150_000 {
        let key = key(mix(nth) % 100_000);
        assert_eq!(memtable.get(key), map.get(&key).copied());
        assert_eq!(memtable.claim(key, Position(nth)), !map.contains_key(&key));
        map.entry(key).or_insert(Position(nth));
    }
    assert_eq!(memtable.len(), map.len());
    assert!(
        map.iter()
            .all(|(&key, &position)| memtable.get(key) == Some(position))
    );
}

#[test]
fn runs_of_any_small_size_find_their_keys_and_no_others() {
    for size in (0..8).chain(222..227).chain([448, 449, 1000]) {
        assert_agrees_with_a_map(&[keys(0..size)], &keys(size..size + 50));
        assert_agrees_with_a_map(
            &[vec![], keys(0..size), vec![], keys(size / 2..size + 1)],
            &keys(5000..5050),
        );
    }
}

#[test]
fn large_runs_that_overlap_keep_the_earliest_position() {
    let segments = [keys(0..65_536), keys(60_000..60_010), keys(50_000..120_000)];
    assert_agrees_with_a_map(&segments, &keys(200_000..220_000));
}

#[test]
fn keys_made_to_crowd_together_are_found_exactly() {
    let crowd = |high, lows: Range<u64>| {
        lows.map(move |low| Key::from_parts(high, low / 3 * 2, (low % 3) as u8))
    };
    let segments = [
        crowd(1 << 63, 0..70_000).chain(keys(0..500)).collect(),
        crowd(0, 0..1000).chain(crowd(u64::MAX, 0..1000)).collect(),
    ];
    let between = |key: &Key| Key::from_parts(key.high, key.low ^ 1, key.kind());
    assert_agrees_with_a_map(
        &segments,
        &segments.concat().iter().map(between).collect::<Vec<_>>(),
    );
}

#[test]
fn a_crowd_of_hostile_keys_costs_other_searches_nothing() {
    let (store, disk) = store_on(TestDisk::default(), 0);
    let mut memtable = Memtable::new(0);
    for id in 0..40_000 {
        memtable.claim(key(id), Position(id));
        memtable.claim(
            Key::from_parts(key(id).high / 4, key(id).low, 0),
            Position(id),
        );
    }
    let run = write(&store, 0, Arc::new(memtable)).finish().unwrap();

    let found = look_up(&store, &[run], &keys(40_000..540_000)).unwrap();
    assert!(found.iter().all(Option::is_none));
    // One absent key in 65,536 should pass the filter, and with no cache each of those costs three
    // block reads.
    assert!(
        disk.memory.blocks_read() < 3 * 25,
        "{} blocks were read",
        disk.memory.blocks_read()
    );
}

#[test]
fn a_long_run_takes_few_bytes_a_key_and_one_leaf_to_find_one() {
    let disk = Arc::new(TestDisk::default());
    let store = Store::new(disk.clone(), LedgerId(7), Geometry::TINY, 4096);
    let runs = (0..8)
        .map(|nth| run(&store, nth as u32, nth * 6000..(nth + 1) * 6000))
        .collect();
    let merged = compact(&store, runs).finish().unwrap();
    assert!(merged.lasting_memory() * 10 < merged.keys() * 23);
    assert!(merged.table().blocks() as usize * BLOCK_SIZE < merged.keys() * 23);

    merged.table().names(&store, 0..u64::MAX).unwrap();
    let before = disk.memory.blocks_read();
    assert_eq!(
        look_up(&store, &[merged], &[key(77)]).unwrap(),
        [Some(Position(77))]
    );
    assert_eq!(disk.memory.blocks_read() - before, 1);
}

/// Key tables of these ranges of IDs.
fn key_tables(store: &Store, segments: &[Range<u64>]) -> Vec<Run> {
    let write = |(ids, segment): (&Range<u64>, u32)| {
        let mut writing = write_at(Level::V6, store, segment, memtable(ids.clone()));
        writing.finish().unwrap()
    };
    segments.iter().zip(0..).map(write).collect()
}

#[test]
fn a_key_is_written_once_and_its_first_merge_reads_nothing() {
    const KEYS: u64 = 20_000;
    let disk = Arc::new(TestDisk::default());
    let store = Store::new(disk.clone(), LedgerId(7), Geometry::SMALL, 4096);
    let runs = key_tables(&store, &[0, 1, 2, 3].map(|it| it * KEYS..(it + 1) * KEYS));
    let bytes = |table: Table| table.blocks() * BLOCK_SIZE as u64;
    assert!(runs.iter().all(|it| bytes(it.table()) * 10 < KEYS * 185));

    let merged = compact(&store, runs.clone()).finish().unwrap();
    assert_eq!(disk.memory.blocks_read(), 0);
    assert!(bytes(merged.table()) * 10 < 4 * KEYS * 72);
    assert!(merged.lasting_memory() * 10 < merged.keys() * 23);

    for run in runs.iter().chain([&merged]) {
        run.table().names(&store, 0..u64::MAX).unwrap();
    }
    let before = disk.memory.blocks_read();
    let merged = [merged];
    assert_eq!(count_reads(&store, &merged, &[key(77)]), 2);
    assert_eq!(look_up_cached(&store, &merged, &[key(77)]), None);
    let expected = vec![Some(Position(77))];
    assert_eq!(look_up(&store, &merged, &[key(77)]).unwrap(), expected);
    assert_eq!(disk.memory.blocks_read() - before, 2);
    assert_eq!(look_up_cached(&store, &merged, &[key(77)]), Some(expected));
}

#[test]
fn an_id_that_other_banks_used_in_many_segments_costs_few_reads() {
    let (store, disk) = store_on(TestDisk::default(), 0);
    let bank_key = |bank| Key::transfer(Caller::Bank(BankId(bank)), TransferId(1));
    let write = |segment: u32| {
        let mut memtable = Memtable::new(0);
        memtable.claim(bank_key(segment + 1), Position(segment.into()));
        let mut writing = write_at(Level::V6, &store, segment, Arc::new(memtable));
        writing.finish().unwrap()
    };
    let merged = compact(&store, (0..256).map(write).collect()).finish();

    let found = look_up(&store, &[merged.unwrap()], &[bank_key(300)]);

    assert_eq!(found.unwrap(), [None]);
    // One table of hints and two key tables, each with its root.
    assert_eq!(disk.memory.blocks_read(), 6);
}

#[test]
fn an_epochs_kept_ids_are_copied_from_its_key_tables_in_short_steps() {
    const KEYS: u64 = 2000;
    let (store, disk) = store_on(TestDisk::default(), 4096);
    let is_kept = |id: u64| id.is_multiple_of(3) && id / KEYS % 100 != 7;
    let write = |segment: u32| {
        let mut memtable = Memtable::new(0);
        for id in u64::from(segment) * KEYS..u64::from(segment + 1) * KEYS {
            memtable.claim(key(id), Position(id));
            if is_kept(id) {
                memtable.keep(Position(id));
            }
        }
        let mut writing = write_at(Level::V6, &store, segment, Arc::new(memtable));
        writing.finish().unwrap()
    };
    let epoch = compact(&store, (0..512).map(write).collect()).finish();
    let part = (epoch.unwrap()).kept_part(&Default::default(), Position(0), Position(0));
    let name = crate::kept_ids::table_name(&(0..512));
    let directories = Directories::new(store.geometry());
    let mut copying = Run::merge(&store, &directories, name, Vec::from_iter(part.clone()));

    let copy = loop {
        let before = disk.memory.blocks_read();
        let copy = copying.step().unwrap();
        assert!(disk.memory.blocks_read() - before < 1500);
        if let Some(copy) = copy {
            break copy;
        }
    };

    assert_eq!(
        copy.keys(),
        (0..512 * KEYS).filter(|&it| is_kept(it)).count()
    );
    let ids = (0..512 * KEYS).step_by(101);
    let expected = Vec::from_iter(ids.clone().map(|it| is_kept(it).then_some(Position(it))));
    for run in [part.unwrap(), copy] {
        assert!(
            look_up(&store, &[run], &Vec::from_iter(ids.clone().map(key))).unwrap() == expected
        );
    }
}

#[test]
fn a_merge_has_the_same_bytes_after_a_restart() {
    let store = store();
    let runs = key_tables(&store, &[0..70_000, 0..0, 60_000..60_500]);
    let reopen = |run: &Run| open(&store, run.table()).finish().unwrap();
    let reopened = runs.iter().map(reopen).collect();
    let merged = [runs, reopened].map(|it| compact(&store, it).finish().unwrap().table());
    assert_eq!(merged[0], merged[1]);
}

#[test]
fn damage_to_a_key_table_is_named_and_never_makes_an_id_look_new() {
    let (store, disk) = store_on(TestDisk::default(), 0);
    let runs = key_tables(&store, &[0..300, 300..3000]);
    let merged = [compact(&store, runs.clone()).finish().unwrap()];
    for (victim, unread) in [(runs[1].table(), 1), (merged[0].table(), 5)] {
        let mut noticed = 0;
        for index in 0..victim.blocks() {
            let flip = |bytes: &mut Vec<u8>| bytes[index as usize * BLOCK_SIZE + 99] ^= 1;
            disk.memory.edit(FileName::Table(victim.name), flip);
            match look_up(&store, &merged, &keys(0..3000)) {
                Ok(found) => assert!(found.into_iter().eq((0..3000).map(|it| Some(Position(it))))),
                Err(damage) => {
                    assert_eq!(damage.block.address, Address::Table(victim.name, index));
                    noticed += 1;
                }
            }
            disk.memory.edit(FileName::Table(victim.name), flip);
        }
        assert_eq!(noticed, victim.blocks() - unread);
    }
}

#[test]
fn the_bytes_depend_on_neither_the_seed_nor_the_order_of_claims() {
    let mut backwards = Memtable::new(0xfeed);
    (0..60_000)
        .rev()
        .for_each(|id| assert!(backwards.claim(key(id), Position(id))));
    let table = write(&store(), 3, Arc::new(backwards))
        .finish()
        .unwrap()
        .table();
    assert_eq!(table, run(&store(), 3, 0..60_000).table());
}

#[test]
fn the_bytes_are_those_that_clusters_already_hold() {
    let store = store();
    let runs = (0..17)
        .map(|nth| {
            write_at(
                Level::SAFEGUARDS,
                &store,
                nth as u32,
                memtable(nth * 2000..(nth + 1) * 2000),
            )
            .finish()
            .unwrap()
        })
        .collect::<Vec<_>>();
    let tables = [
        runs[0].table(),
        compact(&store, runs).finish().unwrap().table(),
    ];
    let leaves = tables
        .map(|table| table.read_leaves(&store, 0..u64::MAX).unwrap())
        .concat();
    let bodies: Vec<u8> = leaves
        .iter()
        .flat_map(|leaf| leaf.body())
        .copied()
        .collect();
    assert_eq!(
        Hash::of(&bodies).to_string(),
        "30a6bddc8d4fba14d529f12c9d4fade0",
        "this needs a new FORMAT_VERSION"
    );
}

#[test]
fn the_bytes_of_level_4_are_those_that_clusters_already_hold() {
    let store = Store::new(
        Arc::new(TestDisk::default()),
        LedgerId(7),
        Geometry::TINY,
        0,
    );
    let write = |segment: u32| {
        let mut memtable = Memtable::new(0);
        for nth in (0..[30, 6000][segment as usize % 2]).map(|it| it + u64::from(segment) * 6000) {
            assert!(memtable.claim(any_key(nth), Position(nth)));
            assert!(memtable.claim(Key::closing(Position(nth * 7 % 48_000 + 1)), Position(nth)));
            if nth % 10 == 0 {
                memtable.keep(Position(nth));
            }
        }
        write(&store, segment, Arc::new(memtable)).finish().unwrap()
    };
    let runs: Vec<Run> = (0..8).map(write).collect();
    let tables = [
        runs[0].table(),
        compact(&store, runs).finish().unwrap().table(),
    ];
    assert_eq!(
        tables.map(|it| it.root.to_string()),
        [
            "4b230e2c01edac4bdabd6288dfe2b5c4",
            "c460aa014d5c8404bc0e3b205c9add20"
        ],
        "this needs a new level"
    );
}

#[test]
fn work_that_keeps_failing_ends_with_the_same_bytes() {
    let (flaky, _) = store_on(
        TestDisk {
            fail_every: 7,
            ..TestDisk::default()
        },
        4096,
    );
    let mut failures = 0;
    let mut persist = |mut work: BoxedWork<Run>| loop {
        match work.step() {
            Ok(Some(run)) => return run,
            Ok(None) => {}
            Err(_) => failures += 1,
        }
    };
    let inputs = [(0, 0..70_000), (1, 70_000..140_000)];
    let runs = inputs
        .clone()
        .map(|(segment, ids)| persist(write(&flaky, segment, memtable(ids))));
    let merged = persist(compact(&flaky, runs.into()));
    assert_eq!(
        persist(open(&flaky, merged.table())).memory(),
        merged.memory()
    );
    assert!(failures >= 3);

    let honest = store();
    let runs = inputs.map(|(segment, ids)| run(&honest, segment, ids));
    assert_eq!(
        merged.table(),
        compact(&honest, runs.into()).finish().unwrap().table()
    );
}

#[test]
fn damage_to_any_block_is_named_and_work_goes_on_once_it_is_repaired() {
    let (store, disk) = store_on(TestDisk::default(), 0);
    let runs = vec![run(&store, 0, 0..300), run(&store, 1, 300..3000)];
    let victim = runs[1].table();
    let merged = compact(&store, runs.clone()).finish().unwrap().table();

    for index in 0..victim.blocks() {
        let flip = || {
            disk.memory.edit(FileName::Table(victim.name), |bytes| {
                bytes[index as usize * BLOCK_SIZE + 99] ^= 1
            })
        };
        let mut noticed = 0;
        let mut notice = |damage: Damage| {
            assert_eq!(damage.block.address, Address::Table(victim.name, index));
            noticed += 1;
        };
        for (mut work, expected) in [
            (compact(&store, runs.clone()), merged),
            (open(&store, victim), victim),
        ] {
            flip();
            let first = work.finish().map(Some);
            flip();
            let run = first.unwrap_or_else(|fault| {
                let Fault::Damage(damage) = fault else {
                    panic!("{fault}")
                };
                notice(damage);
                None
            });
            assert_eq!(
                run.unwrap_or_else(|| work.finish().unwrap()).table(),
                expected
            );
        }
        flip();
        if let Err(damage) = look_up(&store, &runs, &keys(0..3000)) {
            notice(damage);
        }
        flip();
        assert!(noticed > 0, "nothing reads block {index}");
    }
}

#[test]
fn malformed_bytes_with_good_hashes_are_damage_and_never_a_panic() {
    for level in [Level::SAFEGUARDS, Level::V4, Level::V6] {
        assert_malformed_bytes_are_damage(level, false);
    }
    assert_malformed_bytes_are_damage(Level::V6, true);
}

fn assert_malformed_bytes_are_damage(level: Level, is_merged: bool) {
    let store = || {
        Store::new(
            Arc::new(TestDisk::default()),
            LedgerId(7),
            Geometry::TINY,
            4096,
        )
    };
    let honest = store();
    let mut memtable = Memtable::new(0);
    (0..500).for_each(|nth| assert!(memtable.claim(any_key(nth), Position(nth))));
    let memtable = Arc::new(memtable);
    let write = |store: &Store| {
        write_at(level, store, 0, memtable.clone())
            .finish()
            .unwrap()
    };
    let table = match is_merged {
        true => compact(&honest, vec![write(&honest)]).finish().unwrap(),
        false => write(&honest),
    }
    .table();
    let leaves = table.read_leaves(&honest, 0..u64::MAX).unwrap();
    let mut refused = 0;
    for seed in 0..2000 {
        let mut bodies: Vec<Vec<u8>> = leaves.iter().map(|leaf| leaf.body().to_vec()).collect();
        let rng = |salt: u64, sides: usize| mix(mix(seed) ^ salt) as usize % sides;
        let leaf = rng(0, bodies.len());
        let byte = rng(1, 256) as u8;
        let at = rng(
            2,
            if rng(3, 2) == 0 {
                96
            } else {
                bodies[leaf].len()
            },
        );
        match rng(4, 8) {
            0 => bodies[leaf].truncate(at),
            1 => bodies[leaf][at..].fill(byte),
            2 => bodies.swap(leaf, 0),
            3 => drop(bodies.remove(leaf)),
            _ => bodies[leaf][at] = byte,
        }
        let store = store();
        if is_merged {
            write(&store);
        }
        let mut writer = TableWriter::new(&store, table.name);
        bodies.iter().for_each(|body| writer.push(body));
        if let Err(fault) = use_in_every_way(&store, writer.finish().unwrap(), level) {
            assert!(
                matches!(
                    fault,
                    Fault::Damage(Damage {
                        flaw: Flaw::Garbled,
                        ..
                    })
                ) || is_merged && is_of_key_table(&fault),
                "{fault}"
            );
            refused += 1;
        }
    }
    assert!(refused > 500);
}

/// A malformed row in a run of hints can give its key table a wrong root.
fn is_of_key_table(fault: &Fault) -> bool {
    let is_it = |address| matches!(address, Address::Table(name, _) if name == key_table_name(0));
    matches!(fault, Fault::Damage(damage) if is_it(damage.block.address))
}

/// Keys of each sort in turn: random, timely at time 0, and for queries.
fn any_key(nth: u64) -> Key {
    match nth % 3 {
        0 => key(nth),
        1 => Key::transfer(
            Caller::Operator,
            TransferId(u128::from(nth) << 80 | 7 << 76 | 2 << 62),
        ),
        _ => Key::skip_key(AccountId(1), nth),
    }
}

fn use_in_every_way(store: &Store, table: Table, level: Level) -> Result<(), Fault> {
    let keys = Vec::from_iter((0..100).map(any_key));
    let unloaded = look_up_unloaded(store, table, &keys);
    let other = write_at(level.max(Level::V4), store, 1, memtable(500..510)).finish()?;
    let runs = vec![open(store, table).finish()?, other];
    let found = look_up(store, &runs, &keys);
    compact(store, runs).finish()?;
    Ok(found.and(unloaded).map(drop)?)
}
