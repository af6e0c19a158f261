//! The first half of a search: deciding from the summaries which runs may have each key.

use std::sync::Arc;

use mendlog_base::memory::Burst;
use mendlog_store::{Damage, Store};

use super::directory::Directory;
use super::timely::bloom;
use super::{Key, Run};

/// How many leaves one look-up reads in parallel, and so holds in memory at once.
pub(super) const LEAVES_PER_STEP: usize = 64;

/// A key that a run may have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    /// The index of the run.
    pub run: usize,
    /// The index of the key.
    pub key: usize,
    /// Whether only the run's ranges say so, because its Bloom filter is on disk.
    is_unfiltered: bool,
}

impl Candidate {
    fn new(run: usize, key: usize) -> Self {
        Self {
            run,
            key,
            is_unfiltered: false,
        }
    }
}

/// Returns every run that may have each key, in the order of the runs. This reads nothing.
pub(super) fn candidates(runs: &[&Run], keys: &[Key]) -> Vec<Candidate> {
    let mut found = Vec::new();
    in_directories(runs, keys, &mut found);
    in_ranges(runs, keys, &mut found);
    in_ribbon_filters(runs, keys, &mut found);
    found.sort_unstable();
    // Of two alike, this keeps the one that the Bloom filter cannot rule out.
    found.dedup_by_key(|it| (it.run, it.key));
    found
}

fn in_directories(runs: &[&Run], keys: &[Key], found: &mut Vec<Candidate>) {
    let mut probed: Vec<(*const Directory, u64)> = Vec::new();
    for run in runs.iter().filter(|it| it.summary.header.part_words > 0) {
        let directory = &run.summary.membership.directory;
        let mask = run.fingerprint_mask();
        if probed.contains(&(Arc::as_ptr(directory), mask)) {
            continue;
        }
        probed.push((Arc::as_ptr(directory), mask));
        directory.probe_all(keys, mask, |key, member| {
            let run = runs
                .iter()
                .rposition(|it| it.summary.membership.id() == member);
            found.extend(run.map(|run| Candidate::new(run, key)));
        });
    }
}

fn in_ranges(runs: &[&Run], keys: &[Key], found: &mut Vec<Candidate>) {
    let dates = runs
        .iter()
        .filter_map(|it| it.summary.ranges.dates.as_ref());
    let earliest = dates
        .clone()
        .map(|it| *it.start())
        .min()
        .unwrap_or(u64::MAX);
    let latest = dates.map(|it| *it.end()).max().unwrap_or(0);
    let mut by_date = Vec::new();
    let mut closings = Vec::new();
    for (nth, key) in keys.iter().enumerate() {
        match key.stamp().date() {
            Some(date) if (earliest..=latest).contains(&date) => by_date.push((date, nth)),
            None if key.stamp().is_of_closing() => closings.push(nth),
            _ => {}
        }
    }
    if by_date.is_empty() && closings.is_empty() {
        return;
    }
    by_date.sort_unstable_by_key(|&(date, _)| date);

    let mut within = Vec::new();
    for (nth, run) in runs.iter().enumerate() {
        let ranges = &run.summary.ranges;
        let dated = ranges.dates.as_ref().map_or(&[][..], |dates| {
            let later = &by_date[by_date.partition_point(|(date, _)| date < dates.start())..];
            &later[..later.partition_point(|(date, _)| date <= dates.end())]
        });
        within.extend(dated.iter().map(|&(_, key)| key));
        within.extend(&closings);
        within.retain(|&key| ranges.contains(keys[key].stamp()));
        if let Some(filter) = &run.bloom {
            let stored = |key: usize| run.filter_key(keys[key]);
            let line = |key: usize| &filter[bloom::line_of(stored(key), filter.len())..];
            Burst::of(|burst| within.iter().for_each(|&key| burst.add(&line(key)[0])));
            within.retain(|&key| bloom::passes(line(key), stored(key)));
        }
        found.extend(within.drain(..).map(|key| Candidate {
            run: nth,
            key,
            is_unfiltered: run.bloom.is_none(),
        }));
    }
}

fn in_ribbon_filters(runs: &[&Run], keys: &[Key], found: &mut Vec<Candidate>) {
    let for_queries = keys
        .iter()
        .enumerate()
        .filter(|(_, key)| key.is_for_queries());
    let (indexes, for_queries): (Vec<usize>, Vec<Key>) = for_queries.unzip();
    for (nth, run) in runs.iter().enumerate() {
        let filter = &run.summary.filter;
        if !run.shape().is_level_4 {
            filter.probe_all(keys, |key| found.push(Candidate::new(nth, key)));
        } else if !for_queries.is_empty() {
            let stored = Vec::from_iter(for_queries.iter().map(|&key| run.filter_key(key)));
            filter.probe_all(&stored, |key| found.push(Candidate::new(nth, indexes[key])));
        }
    }
}

/// Rules candidates out by the Bloom filters that are on disk, if there are many such.
///
/// A block of the filter costs as much to read as the key's leaf. But the filter is a fraction of
/// the size of the leaves, so a backlog of old IDs soon has all of it in the page cache.
pub(super) fn apply_filters_on_disk(
    store: &Store,
    runs: &[&Run],
    keys: &[Key],
    candidates: &mut Vec<Candidate>,
) -> Result<(), Damage> {
    const MANY: usize = 16;
    if candidates.iter().filter(|it| it.is_unfiltered).count() < MANY {
        return Ok(());
    }
    let stored = |it: &Candidate| runs[it.run].filter_key(keys[it.key]);
    let line_of = |it: &Candidate| {
        let header = &runs[it.run].summary.header;
        let words = bloom::word_count(header.timely_keys);
        let start = header.key_table_words + bloom::line_of(stored(it), words);
        start..start + bloom::LINE_WORDS
    };
    let leaf_of = |it: &Candidate| {
        (
            it.run,
            runs[it.run].summary.header.leaf_of(line_of(it).start),
        )
    };
    let mut unfiltered: Vec<_> = candidates.extract_if(.., |it| it.is_unfiltered).collect();
    unfiltered.sort_by_cached_key(leaf_of);
    let by_leaf: Vec<_> = unfiltered
        .chunk_by(|a, b| leaf_of(a) == leaf_of(b))
        .collect();
    for groups in by_leaf.chunks(LEAVES_PER_STEP) {
        let leaves = groups.iter().map(|group| leaf_of(&group[0]));
        let names = leaves.map(|(run, leaf)| runs[run].table.block_name(store, leaf));
        let names: Vec<_> = names.collect::<Result<_, _>>()?;
        for (&group, leaf) in groups.iter().zip(store.read_scattered_and_cache(&names)?) {
            for it in group {
                let header = &runs[it.run].summary.header;
                let line: Vec<u64> = header.words_in(&leaf, line_of(it))?.collect();
                candidates.extend(bloom::passes(&line, stored(it)).then_some(*it));
            }
        }
    }
    candidates.sort_unstable();
    Ok(())
}
