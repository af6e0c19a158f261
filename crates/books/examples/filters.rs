//! Compares filters for the ID index: 24 runs of 16 million keys, asked about absent keys in batches.
#![allow(dead_code, clippy::disallowed_methods)]

#[path = "../src/index/filter.rs"]
mod filter;
#[path = "../src/index/key.rs"]
mod key;
#[path = "../src/index/ribbon.rs"]
mod ribbon;

use std::time::{Duration, Instant};

use key::{Key, scale, stir};
use mendlog_base::memory::{prefer_huge_pages, prefetch};
use mendlog_ledger::TransferId;
use xorf::Filter as _;

const RUNS: usize = 24;
const KEYS: usize = 16_000_000;
const BATCHES: u128 = 500;

trait Design {
    fn bytes(&self) -> usize;
    fn passed(&self, keys: &[Key]) -> usize;
}

impl Design for filter::Filter {
    fn bytes(&self) -> usize {
        size_of_val(&self.tiles[..]) + size_of_val(&self.shards[..])
    }

    fn passed(&self, keys: &[Key]) -> usize {
        let mut passed = 0;
        self.sift(keys, |_| passed += 1);
        passed
    }
}

fn ribbon(keys: &[Key], planes: usize) -> Box<dyn Design> {
    let mut builder = filter::FilterBuilder::new(keys.len(), planes);
    keys.iter().for_each(|&key| builder.push(key));
    Box::new(builder.finish())
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u64; 8]);

/// One cache line for each key, and one bit in each of its words.
struct Bloom(Vec<Line>);

impl Bloom {
    fn of(keys: &[Key], bits: f64) -> Box<dyn Design> {
        let count = (keys.len() as f64 * bits / 512.0) as usize;
        let mut lines: Vec<Line> = Vec::with_capacity(count);
        prefer_huge_pages(lines.spare_capacity_mut());
        lines.resize(count, Line::default());
        for key in keys {
            let (line, hash) = (&mut lines[scale(key.high, count as u64) as usize], stir(key.low));
            (0..8).for_each(|word| line.0[word] |= 1 << (hash >> (6 * word) & 63));
        }
        Box::new(Self(lines))
    }

    fn line(&self, key: &Key) -> &Line {
        &self.0[scale(key.high, self.0.len() as u64) as usize]
    }
}

impl Design for Bloom {
    fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    fn passed(&self, keys: &[Key]) -> usize {
        let mut passed = 0;
        for (nth, key) in keys.iter().enumerate() {
            keys.get(nth + 32).inspect(|key| prefetch(self.line(key)));
            let (line, hash) = (self.line(key), stir(key.low));
            passed += (0..8).fold(1, |all, word| all & line.0[word] >> (hash >> (6 * word) & 63)) as usize;
        }
        passed
    }
}

macro_rules! fuse {
    ($type:ty, $keys:expr) => {{
        impl Design for $type {
            fn bytes(&self) -> usize {
                size_of_val(&self.fingerprints[..])
            }

            fn passed(&self, keys: &[Key]) -> usize {
                keys.iter().filter(|key| self.contains(&key.low)).count()
            }
        }
        Box::new(<$type>::try_from($keys.iter().map(|key| key.low).collect::<Vec<_>>()).unwrap())
    }};
}

fn contest(name: &str, keys: &[Key], build: impl Fn(&[Key]) -> Box<dyn Design>) {
    let start = Instant::now();
    let filters: Vec<_> = (0..RUNS).map(|_| build(keys)).collect();
    let building = start.elapsed();
    assert_eq!(filters[0].passed(keys), keys.len());

    let (mut probing, mut passed, mut probes) = (Duration::ZERO, 0, 0);
    for batch in 1..=BATCHES {
        let absent: Vec<Key> = (0..8000).map(|nth| Key::transfer(TransferId(batch << 64 | nth))).collect();
        let start = Instant::now();
        passed += filters.iter().map(|filter| filter.passed(&absent)).sum::<usize>();
        probing += start.elapsed();
        probes += absent.len() * RUNS;
    }
    println!(
        "{name:16} {:5.2} bits a key, {:5.0} false in a million, {:5.1} ns a probe, {:5.1} ns a key to build",
        filters[0].bytes() as f64 * 8.0 / KEYS as f64,
        passed as f64 * 1e6 / probes as f64,
        probing.as_nanos() as f64 / probes as f64,
        building.as_nanos() as f64 / (RUNS * KEYS) as f64,
    );
}

#[allow(non_local_definitions)]
fn main() {
    let mut keys: Vec<Key> = (0..KEYS as u128).map(|nth| Key::transfer(TransferId(nth))).collect();
    keys.sort_unstable();
    contest("ribbon, 3 planes", &keys, |keys| ribbon(keys, 3));
    contest("ribbon, 4 planes", &keys, |keys| ribbon(keys, 4));
    contest("blocked Bloom", &keys, |keys| Bloom::of(keys, 13.4));
    contest("blocked Bloom", &keys, |keys| Bloom::of(keys, 18.3));
    contest("binary fuse, 8", &keys, |keys| fuse!(xorf::BinaryFuse8, keys));
    contest("binary fuse, 16", &keys, |keys| fuse!(xorf::BinaryFuse16, keys));
}
