//! The anchors' register, against buckets that are late, stale, damaged, emptied and copied.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_archive::{
    Bucket, BucketError, MemoryBucket, Outage, OutageCause, PLAN_BITS, PutMode, Reading, Record,
    Register, RegisterError,
};
use mendlog_base::Hash;
use parking_lot::Mutex;

use crate::LEDGER;

const NEXT_GENERATION: u64 = 1 << PLAN_BITS;

#[derive(Default)]
struct Faults {
    /// After this many more puts, each times out, and is kept in `late`.
    puts_left: Option<usize>,
    late: Vec<(String, Bytes)>,
    lists_nothing: bool,
    /// Whether a put is stored, and answered with a conflict, as after a retry in a proxy.
    denies_puts: bool,
    garbles_next_put: bool,
    ignores_conditions: bool,
}

struct Faulty {
    url: String,
    objects: Arc<MemoryBucket>,
    faults: Mutex<Faults>,
}

impl Bucket for Faulty {
    fn name(&self) -> &str {
        &self.url
    }

    fn put(&self, key: &str, mut bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        assert_eq!(mode, PutMode::Create);
        let mut faults = self.faults.lock();
        if faults.puts_left == Some(0) {
            faults.late.push((key.to_owned(), bytes));
            return Err(Outage::new(OutageCause::Unreachable, "timed out").into());
        }
        faults.puts_left = faults.puts_left.map(|it| it - 1);
        if std::mem::take(&mut faults.garbles_next_put) {
            bytes.truncate(20);
        }
        if faults.ignores_conditions {
            return self.objects.put(key, bytes, PutMode::Overwrite);
        }
        self.objects.put(key, bytes, mode)?;
        match faults.denies_puts {
            true => Err(BucketError::AlreadyExists),
            false => Ok(()),
        }
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.objects.get(key, range)
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        match self.faults.lock().lists_nothing {
            true => Ok(Vec::new()),
            false => self.objects.list(prefix, after, limit),
        }
    }
}

/// Buckets whose URLs are single letters, so that a string names several.
#[derive(Default)]
struct World {
    buckets: BTreeMap<char, Arc<Faulty>>,
    draws: u64,
}

impl World {
    fn founded(urls: &str) -> Self {
        let mut world = Self::default();
        world.change(urls, urls).unwrap();
        world
    }

    fn draw(&mut self) -> u64 {
        self.draws += 1;
        Hash::of(&self.draws.to_le_bytes()).short()
    }

    fn mount(&mut self, url: char, objects: Arc<MemoryBucket>) -> Arc<Faulty> {
        let bucket = Faulty {
            url: url.into(),
            objects,
            faults: Mutex::default(),
        };
        self.buckets.entry(url).or_insert(Arc::new(bucket)).clone()
    }

    fn bucket(&mut self, url: char) -> Arc<Faulty> {
        self.mount(url, Arc::default())
    }

    fn copy(&mut self, from: char, to: char) {
        let objects = self.bucket(from).objects.with_objects(|it| it.clone());
        self.bucket(to).objects.with_objects(|it| *it = objects);
    }

    fn read(&mut self, urls: &str) -> Register {
        let read = |url| Reading::read(self.bucket(url), LEDGER).unwrap();
        Register::new(LEDGER, urls.chars().map(read).collect())
    }

    /// Writes a start of `incarnation` after what `register` has read, and returns its name.
    fn start(&mut self, register: Register, incarnation: u64) -> Result<u64, RegisterError> {
        let start = self.draw();
        let record = Record {
            incarnation,
            start: Some(start),
            anchors: register.anchors(),
            ..Record::default()
        };
        if record.anchors.is_empty() {
            return Err(RegisterError::NoMajority(Vec::new()));
        }
        register.write(record, start).map(|()| start)
    }

    fn start_on(&mut self, urls: &str, incarnation: u64) -> Result<u64, RegisterError> {
        let register = self.read(urls);
        self.start(register, incarnation)
    }

    /// Reads the buckets `urls`, and makes `wanted` the set.
    fn change(&mut self, urls: &str, wanted: &str) -> Result<(), RegisterError> {
        let register = self.read(urls);
        self.change_after(register, wanted)
    }

    fn change_after(&mut self, mut register: Register, wanted: &str) -> Result<(), RegisterError> {
        let mut record = register.latest().cloned().unwrap_or_default();
        record.anchors.clear();
        for url in wanted.chars().map(String::from) {
            let is_read = register.readings().iter().any(|it| it.url() == url);
            let silent = register.anchors().into_iter().find(|it| it.is_at(&url));
            let anchor = match register.anchor_at(&url).or(silent.filter(|_| !is_read)) {
                Some(anchor) => anchor,
                None => register.enrol(&url, true, self.draw())?,
            };
            record.anchors.push(anchor);
        }
        register.write(record, self.draw())
    }

    fn limit_puts(&mut self, url: char, puts: usize) {
        self.bucket(url).faults.lock().puts_left = Some(puts);
    }

    /// Ends the timeouts. The puts that timed out arrive now, if `do_arrive`.
    fn heal(&mut self, do_arrive: bool) {
        for bucket in self.buckets.values() {
            let mut faults = bucket.faults.lock();
            faults.puts_left = None;
            for (key, bytes) in faults.late.drain(..).filter(|_| do_arrive) {
                _ = bucket.objects.put(&key, bytes, PutMode::Create);
            }
        }
    }
}

fn no_majority<T>(urls: &[&str]) -> Result<T, RegisterError> {
    let urls = urls.iter().map(|it| it.to_string());
    Err(RegisterError::NoMajority(urls.collect()))
}

#[test]
fn a_fence_on_any_majority_stops_a_start_on_any_other() {
    for fenced in ["ab", "ac", "bc"] {
        for read in ["ab", "ac", "bc"] {
            let mut world = World::founded("abc");
            let stale = world.read(read);
            world.start_on(fenced, NEXT_GENERATION).unwrap();

            assert_eq!(world.start(stale, 0), Err(RegisterError::Outrun));
            let fence = RegisterError::Fenced(NEXT_GENERATION);
            assert_eq!(world.start_on(read, 0), Err(fence));
            world.start_on(read, NEXT_GENERATION).unwrap();
        }
    }
}

#[test]
fn one_of_three_and_one_of_two_are_no_majority() {
    assert_eq!(
        World::founded("abc").start_on("b", 0),
        no_majority(&["a", "c"])
    );
    assert_eq!(World::founded("ab").start_on("b", 0), no_majority(&["a"]));
}

#[test]
fn a_stale_listing_hides_no_fence() {
    let mut world = World::founded("a");
    world.start_on("a", NEXT_GENERATION).unwrap();
    world.bucket('a').faults.lock().lists_nothing = true;
    assert_eq!(
        world.start_on("a", 0),
        Err(RegisterError::Fenced(NEXT_GENERATION))
    );
}

#[test]
fn a_write_into_a_gap_before_a_fence_does_not_count() {
    let mut world = World::founded("a");
    let stale = world.read("a");
    world.start_on("a", NEXT_GENERATION).unwrap();
    world.bucket('a').objects.with_objects(|objects| {
        let last = objects.pop_last();
        *objects = BTreeMap::from_iter(last);
    });
    assert_eq!(world.start(stale, 0), Err(RegisterError::Outrun));
}

#[test]
fn a_put_that_is_denied_or_garbled_still_counts_once_it_can_be_read() {
    let mut world = World::founded("ab");
    world.bucket('a').faults.lock().denies_puts = true;
    world.bucket('b').faults.lock().garbles_next_put = true;
    let start = world.start_on("ab", 0).unwrap();
    assert_eq!(world.read("b").latest().unwrap().start, Some(start));
}

#[test]
fn a_damaged_last_object_is_no_answer_and_no_empty_bucket() {
    let mut world = World::founded("abc");
    world.start_on("ab", NEXT_GENERATION).unwrap();
    let damage = |it: &mut BTreeMap<_, Bytes>| it.last_entry().unwrap().get_mut().truncate(30);
    world.bucket('a').objects.with_objects(damage);

    assert_eq!(world.start_on("ac", 0), no_majority(&["a", "b"]));
    assert_eq!(world.change("a", "a"), no_majority(&["a"]));

    world.change("abc", "abc").unwrap();
    world.start_on("ac", NEXT_GENERATION).unwrap();
}

#[test]
fn an_emptied_anchor_returns_only_with_a_new_id() {
    let mut world = World::founded("abc");
    let old = world.read("a").anchor_at("a").unwrap();
    world.start_on("ab", NEXT_GENERATION).unwrap();
    world.bucket('a').objects.with_objects(|it| it.clear());
    assert_eq!(world.start_on("ac", 0), no_majority(&["a", "b"]));
    assert_eq!(world.change("ac", "abc"), no_majority(&["a", "b"]));

    world.change("abc", "abc").unwrap();
    assert_ne!(world.read("abc").anchor_at("a").unwrap().id, old.id);
}

#[test]
fn an_anchor_that_has_lost_all_but_its_id_is_no_answer() {
    let mut world = World::founded("abc");
    world.start_on("ab", NEXT_GENERATION).unwrap();
    world.bucket('a').objects.with_objects(|objects| {
        let first = objects.pop_first();
        *objects = BTreeMap::from_iter(first);
    });
    assert_eq!(world.start_on("ac", 0), no_majority(&["a", "b"]));
}

#[test]
fn a_mirror_is_no_anchor_until_it_has_an_id_of_its_own() {
    let mut world = World::founded("a");
    world.copy('a', 'm');
    assert_eq!(world.start_on("m", 0), no_majority(&["a"]));

    world.change("am", "am").unwrap();
    assert_eq!(world.start_on("m", 0), no_majority(&["a"]));
    world.start_on("am", 0).unwrap();
}

#[test]
fn one_bucket_under_two_urls_is_one_anchor() {
    let mut world = World::founded("abc");
    let objects = world.bucket('a').objects.clone();
    world.mount('x', objects);
    for read in ["abx", "bcx"] {
        let refusal = world.change(read, "abcx").unwrap_err().to_string();
        assert!(refusal.contains("it is the anchor a"), "{refusal}");
    }
    let mut register = world.read("ax");
    register.allow_url("x");
    assert!(!register.has_majority());
    world.start_on("ab", 0).unwrap();
}

#[test]
fn a_bucket_that_ignores_conditions_is_not_enrolled() {
    let mut world = World::default();
    world.bucket('a').faults.lock().ignores_conditions = true;
    let refusal = world.change("a", "a").unwrap_err().to_string();
    assert!(refusal.contains("ignores conditional writes"), "{refusal}");
}

#[test]
fn one_of_two_founders_succeeds() {
    let mut world = World::default();
    let second = world.read("ab");
    world.change("ab", "ab").unwrap();
    assert_eq!(world.change_after(second, "ab"), Err(RegisterError::Outrun));
}

#[test]
fn an_anchor_that_was_declared_lost_needs_the_other_when_it_returns() {
    let mut world = World::founded("ab");
    let mut register = world.read("b");
    register.declare_lost("a");
    let start = world.start(register, 0).unwrap();

    assert_eq!(world.start_on("a", 0), no_majority(&["b"]));
    assert_eq!(world.read("ab").latest().unwrap().start, Some(start));
    world.start_on("b", 0).unwrap();
}

#[test]
fn a_start_finishes_a_change_that_was_cut_at_any_write() {
    for (old, new) in [
        ("", "abc"),
        ("a", "ab"),
        ("ab", "a"),
        ("a", "b"),
        ("abc", "abd"),
    ] {
        for cut in 0..7usize.pow(3) {
            let mut world = World::default();
            if !old.is_empty() {
                world.change(old, old).unwrap();
            }
            for (nth, url) in "abcd".chars().enumerate() {
                world.limit_puts(url, cut / 7usize.pow(nth as u32 % 3) % 7);
            }
            let has_changed = world.change("abcd", new).is_ok();
            world.heal(cut % 2 == 0);

            let register = world.read("abcd");
            assert!(register.has_majority(), "{old} to {new}, {cut}");
            if register.latest().is_some() {
                world.start(register, 0).unwrap();
            }
            let register = world.read("abcd");
            let set = String::from_iter(register.anchors().iter().map(|it| &*it.urls[0]));
            assert!(!register.is_changing() && (set == new || set == old && !has_changed));
        }
    }
}

/// Writers read any buckets, go on later, are cut short, and their puts arrive late. Each record that
/// succeeds must have been written after reading the last one that did.
#[test]
fn no_writer_succeeds_without_reading_the_last_that_did() {
    let mut successes = 0;
    for seed in 0..3000 {
        let mut world = World::founded("abc");
        world.draws = seed << 32;
        let mut history = Vec::new();
        let mut waiting = Vec::new();
        for _ in 0..30 {
            let pick = |world: &mut World, odds| {
                String::from_iter(
                    "abcde"
                        .chars()
                        .filter(|_| !world.draw().is_multiple_of(odds)),
                )
            };
            let urls = pick(&mut world, 4);
            waiting.push(world.read(&urls));
            if world.draw().is_multiple_of(4) {
                continue;
            }
            let nth = world.draw() as usize % waiting.len().min(2);
            let mut register = waiting.remove(waiting.len() - 1 - nth);
            let Some(mut record) = register.latest().cloned() else {
                continue;
            };
            let do_arrive = world.draw().is_multiple_of(2);
            world.heal(do_arrive);
            for url in "abcde"
                .chars()
                .filter(|it| !pick(&mut world, 3).contains(*it))
                .collect::<Vec<_>>()
            {
                let puts = world.draw() as usize % 5;
                world.limit_puts(url, puts);
            }
            if world.draw().is_multiple_of(3) {
                for url in register.readings().iter().map(Reading::url) {
                    let bucket = world.bucket(url.parse().unwrap());
                    let mut fresh = Reading::read(bucket, LEDGER).unwrap();
                    if let Some(missed) = register.missed_by(url) {
                        _ = fresh.catch_up(missed, world.draw());
                    }
                }
            }
            if world.draw().is_multiple_of(2) {
                record.anchors.clear();
                for url in pick(&mut world, 2).chars().map(String::from) {
                    let known = register.anchor_at(&url);
                    let nonce = world.draw();
                    record
                        .anchors
                        .extend(known.or_else(|| register.enrol(&url, true, nonce).ok()));
                }
            }
            // This list stands for any value: it names every record that this one descends from.
            record.unsettled.push(world.draw());
            if !record.anchors.is_empty() && register.write(record.clone(), world.draw()).is_ok() {
                assert!(record.unsettled.starts_with(&history), "seed {seed}");
                history = record.unsettled;
                successes += 1;
            }
        }
    }
    assert!(successes > 6000, "only {successes} writes succeeded");
}
