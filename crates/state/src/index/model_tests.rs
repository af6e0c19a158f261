//! Grows a whole index through flushes, compactions and restarts, and compares it with a map.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{AccountId, BankId, Caller, TransferId};
use mendlog_store::{Geometry, LedgerId, MemoryDisk, Store, TableKind, TableName};

use super::candidates::candidates;
use super::{
    AnyBankKey, Directories, Flush, Key, Memtable, Run, look_up, look_up_any_bank,
    look_up_any_bank_unloaded, look_up_unloaded, open, schedule,
};

const START_MS: u64 = 1_800_000_000_000;
const SEGMENT_MS: u64 = 40_000;

fn version_7(milliseconds: u64, rng: &mut Rng) -> TransferId {
    TransferId(u128::from(milliseconds) << 80 | 7 << 76 | 2 << 62 | rng.u128(..1 << 62))
}

fn bank(number: u32) -> Caller {
    Caller::Bank(BankId(number))
}

/// An index whose compactions are done as they fall due.
struct Index {
    disk: Arc<MemoryDisk>,
    store: Store,
    directories: Directories,
    runs: Vec<Run>,
    segments: u32,
}

impl Index {
    fn new(geometry: Geometry) -> Self {
        let disk = Arc::new(MemoryDisk::default());
        Self {
            store: Store::new(disk.clone(), LedgerId(7), geometry, 4096),
            disk,
            directories: Directories::new(geometry),
            runs: Vec::new(),
            segments: 0,
        }
    }

    /// When the open segment began, in milliseconds.
    fn now(&self) -> u64 {
        START_MS + u64::from(self.segments) * SEGMENT_MS
    }

    fn add(&mut self, level: Level, memtable: Memtable) {
        let geometry = self.store.geometry();
        let time = |milliseconds: u64| Timestamp(milliseconds * 1_000_000);
        let flush = Flush {
            segment: self.segments,
            level,
            times: time(self.now())..=time(self.now() + SEGMENT_MS),
            memtable: Arc::new(memtable),
        };
        self.runs.push(
            Run::write(&self.store, &self.directories, flush)
                .finish()
                .unwrap(),
        );
        self.segments += 1;
        for span in schedule::runs(self.segments, geometry) {
            let first = self
                .runs
                .iter()
                .position(|it| it.segments().start == span.start);
            if let Some(nth) = first.filter(|&nth| self.runs[nth].segments() != span) {
                let inputs = self
                    .runs
                    .drain(nth..nth + usize::from(geometry.merge_width))
                    .collect();
                self.runs.insert(
                    nth,
                    Run::compact(&self.store, &self.directories, inputs)
                        .finish()
                        .unwrap(),
                );
            }
        }
        self.runs
            .iter_mut()
            .for_each(|run| run.unload_if_old(self.segments, geometry));
    }

    fn add_keys(&mut self, keys: impl Iterator<Item = Key>) {
        let mut memtable = Memtable::new(0);
        for (key, nth) in keys.zip(1..) {
            assert!(memtable.claim(key, Position(u64::from(self.segments) * 10_000 + nth)));
        }
        self.add(Level::V4, memtable);
    }

    /// Opens `runs` again in new directories, taking the steps in a random order.
    fn reopen(&mut self, runs: &[Run], rng: &mut Rng) -> Vec<Run> {
        self.directories = Directories::new(self.store.geometry());
        let tables: Vec<_> = runs.iter().map(Run::table).collect();
        let mut parts = open(&self.store, &self.directories, &tables, self.segments);
        loop {
            let nth = rng.usize(..parts.len());
            if let Some(result) = parts[nth].step().unwrap() {
                parts.swap_remove(nth);
                assert_eq!(result.is_some(), parts.is_empty());
                if let Some(runs) = result {
                    return runs;
                }
            }
        }
    }

    fn candidates(&self, keys: &[Key]) -> usize {
        candidates(&Vec::from_iter(&self.runs), keys).len()
    }

    fn memory(&self) -> usize {
        self.directories.memory() + self.runs.iter().map(Run::memory).sum::<usize>()
    }
}

/// Everything that has been logged.
#[derive(Clone, Default)]
struct Model {
    /// Each key's position and segment, and whether it is kept.
    keys: BTreeMap<Key, (Position, u32, bool)>,
    banks_ids: BTreeMap<TransferId, Vec<Key>>,
    first_segment: u32,
}

impl Model {
    fn position_of(&self, key: &Key) -> Option<Position> {
        let &(position, segment, is_kept) = self.keys.get(key)?;
        (is_kept || segment >= self.first_segment).then_some(position)
    }

    fn draw_segment(&mut self, index: &Index, level: Level, rng: &mut Rng) -> Memtable {
        let mut memtable = Memtable::new(rng.u64(..));
        let mut last_id = TransferId(rng.u128(..));
        let crowd = rng.u64(..);
        for _ in 0..[0, 1, 5, 100, 400][rng.usize(..5)] {
            let position = Position(self.keys.len() as u64 + 1);
            let sender = [
                Caller::Operator,
                bank(1),
                bank(2),
                bank(16_383),
                bank(u32::MAX),
            ][rng.usize(..5)];
            last_id = match rng.u8(..7) {
                0 => last_id,
                1 | 2 => TransferId(rng.u128(..)),
                3 => version_7([0, rng.u64(..1 << 48)][rng.usize(..2)], rng),
                _ => version_7(index.now() - 80_000 + rng.u64(..150_000), rng),
            };
            let key = match rng.u8(..10) {
                0 => Key::skip_key(AccountId(rng.u64(1..)), 64),
                1 => Key::closing(Position(position.0.saturating_sub(rng.u64(..100)).max(1))),
                2 => Key::from_parts(crowd ^ rng.u64(..) >> rng.u32(8..64), rng.u64(..), 1),
                _ => Key::transfer(sender, last_id),
            };
            if self.keys.contains_key(&key) {
                continue;
            }
            assert!(memtable.claim(key, position));
            let is_kept = level >= Level::V4 && key.is_transfer() && rng.u8(..5) == 0;
            if is_kept {
                memtable.keep(position);
            }
            self.keys.insert(key, (position, index.segments, is_kept));
            if key.kind() == 3 {
                self.banks_ids.entry(last_id).or_default().push(key);
            }
        }
        memtable
    }

    fn assert_agrees(&self, store: &Store, runs: &[Run], rng: &mut Rng) {
        let keys: Vec<Key> = self.keys.keys().copied().collect();
        for keys in keys.chunks([3, 100, 10_000][rng.usize(..3)]) {
            let expected: Vec<_> = keys.iter().map(|it| self.position_of(it)).collect();
            assert!(look_up(store, runs, keys).unwrap() == expected, "{runs:?}");
        }
        for (&id, keys) in self.banks_ids.iter().filter(|_| rng.u8(..20) == 0) {
            let mut found = look_up_any_bank(store, runs, &[AnyBankKey::new(id)]).unwrap();
            found.sort_unstable();
            assert_eq!(
                found,
                Vec::from_iter(keys.iter().filter_map(|it| self.position_of(it)))
            );
        }
    }

    /// Searches an epoch's run as if it were in the archive.
    fn assert_agrees_unloaded(&self, store: &Store, run: &Run, rng: &mut Rng) {
        let position_of = |key: &Key| {
            let (position, segment, _) = self.keys[key];
            run.segments().contains(&segment).then_some(position)
        };
        let keys = Vec::from_iter(self.keys.keys().copied().filter(|_| rng.u8(..4) == 0));
        let found = look_up_unloaded(store, run.table(), &keys).unwrap();
        assert!(found.into_iter().eq(keys.iter().map(position_of)));
        for (&id, keys) in self.banks_ids.iter().filter(|_| rng.u8(..20) == 0) {
            let wanted = [AnyBankKey::new(id)];
            let mut found = look_up_any_bank_unloaded(store, run.table(), &wanted).unwrap();
            found.sort_unstable();
            assert!(found.into_iter().eq(keys.iter().filter_map(position_of)));
        }
    }
}

#[test]
fn an_index_agrees_with_a_map_through_a_raise_restarts_and_forgotten_epochs() {
    for seed in 0..24 {
        let rng = &mut Rng::with_seed(seed);
        let geometry = Geometry {
            segment_blocks: [1, 2, 40, 7, 5, 40][seed as usize / 2 % 6],
            merge_width: 2 + seed as u8 % 2,
            epoch_tiers: 2,
            ..Geometry::STANDARD
        };
        let mut index = Index::new(geometry);
        let mut model = Model::default();
        let mut kept: Vec<Run> = Vec::new();
        let mut horizon = 0;
        let raised_at = rng.u32(..14).saturating_sub(4);
        let packed_from = [raised_at + rng.u32(..12), u32::MAX][seed as usize / 12]
            .checked_next_multiple_of(geometry.epoch_segments());
        // A reader may go on searching its runs long after they have been replaced or forgotten.
        let mut slow_reader = (Model::default(), Vec::new());
        for segment in 0..50 {
            let level = if segment < raised_at {
                Level::SAFEGUARDS
            } else if packed_from.is_some_and(|it| it <= segment) {
                Level::V6
            } else {
                Level::V4
            };
            let memtable = model.draw_segment(&index, level, rng);
            index.add(level, memtable);
            if horizon < schedule::compacted_epochs(index.segments, geometry) && rng.u8(..8) == 0 {
                horizon += 1;
                let epoch = index.runs.remove(0);
                model.assert_agrees_unloaded(&index.store, &epoch, rng);
                model.first_segment = epoch.segments().end;
                let mut inputs = kept.split_off(rng.usize(..=kept.len()));
                inputs.extend(epoch.kept_part(&Default::default(), Position(0), Position(0)));
                if let Some(first) = inputs.first() {
                    let name = TableName {
                        kind: TableKind::KeptIds,
                        first: first.segments().start,
                        end: model.first_segment,
                    };
                    kept.push(
                        Run::merge(&index.store, &index.directories, name, inputs)
                            .finish()
                            .unwrap(),
                    );
                }
            }
            let mut live = [&kept[..], &index.runs].concat();
            if rng.u8(..12) == 0 {
                live = index.reopen(&live, rng);
                let (kept_runs, runs) = live.split_at(live.len() - index.runs.len());
                kept = kept_runs.to_vec();
                index.runs = runs.to_vec();
            }
            model.assert_agrees(&index.store, &live, rng);
            if rng.u8(..6) == 0 {
                slow_reader
                    .0
                    .assert_agrees(&index.store, &slow_reader.1, rng);
                slow_reader = (model.clone(), live);
            }
        }
    }
}

/// A geometry whose segments have room for 600 keys, with four to an epoch.
const SHORT_EPOCHS: Geometry = Geometry {
    segment_blocks: 12,
    merge_width: 2,
    epoch_tiers: 2,
    ..Geometry::STANDARD
};

#[test]
fn forty_epochs_of_random_ids_take_under_two_and_a_half_bytes_each_and_give_them_back() {
    let rng = &mut Rng::with_seed(1);
    let mut random = || Key::transfer(Caller::Operator, TransferId(rng.u128(..)));
    let mut index = Index::new(SHORT_EPOCHS);
    for _ in 0..160 {
        index.add_keys((0..600).map(|_| random()));
    }
    assert!(index.memory() * 10 < 160 * 600 * 25, "{}", index.memory());
    let wrong = index.candidates(&Vec::from_iter((0..100_000).map(|_| random())));
    assert!(wrong < 120, "{wrong} of 100,000 new IDs would cost a read");

    index.runs.drain(..35);
    for _ in 0..4 {
        index.add_keys((0..600).map(|_| random()));
    }
    assert!(index.memory() < 24 * 600 * 4, "{}", index.memory());
}

#[test]
fn timely_ids_take_almost_no_memory_and_odd_dates_widen_no_range() {
    let rng = &mut Rng::with_seed(1);
    let mut index = Index::new(SHORT_EPOCHS);
    for _ in 0..160 {
        let now = index.now();
        let dates = (0..598)
            .map(|nth| now + nth * 60)
            .chain([START_MS / 2, 2 * START_MS]);
        index.add_keys(dates.map(|date| Key::transfer(bank(1), version_7(date, rng))));
    }
    assert!(index.memory() * 5 < 160 * 600, "{}", index.memory());

    let mut dated = |sender, first: u64| {
        Vec::from_iter((0..2000).map(|nth| Key::transfer(sender, version_7(first + nth, rng))))
    };
    assert_eq!(index.candidates(&dated(bank(1), index.now())), 0);
    assert_eq!(index.candidates(&dated(bank(2), START_MS)), 0);

    // A backlog of old IDs falls within one run, whose filter on disk rules nearly all of them out.
    let backlog = &dated(bank(1), START_MS)[..200];
    assert_eq!(index.candidates(backlog), 200);
    let before = index.disk.blocks_read();
    assert_eq!(
        look_up(&index.store, &index.runs, backlog).unwrap(),
        [None; 200]
    );
    let reads = index.disk.blocks_read() - before;
    assert!(
        reads < 8,
        "{reads} reads, where the run has 12 leaves of pairs"
    );
}

#[test]
fn runs_that_are_dropped_out_of_order_leave_the_others_whole_and_waste_little() {
    let key = |nth: u32| Key::transfer(Caller::Operator, TransferId(nth.into()));
    let keys = |segments: Range<u32>| (segments.start * 600..segments.end * 600).map(key);
    let rng = &mut Rng::with_seed(1);
    let mut index = Index::new(SHORT_EPOCHS);
    for segment in 0..400 {
        if segment > 160 && segment % 4 == 0 {
            index.runs.remove(rng.usize(20..38));
        }
        index.add_keys(keys(segment..segment + 1));
    }
    let live: Vec<Key> = index
        .runs
        .iter()
        .flat_map(|run| keys(run.segments()))
        .collect();
    assert!(
        look_up(&index.store, &index.runs, &live)
            .unwrap()
            .iter()
            .all(Option::is_some)
    );
    assert!(index.memory() * 10 < live.len() * 27, "{}", index.memory());
}
