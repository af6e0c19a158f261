//! Decides which chunk of the [`Backlog`] is loaded next, and how many are loaded at once.
//!
//! Feeds take turns, however many followers each has. While the loader [hurries](LoadPace), it loads
//! several chunks side by side, and also those that followers will need next.
//!
//! Each place in the log at which followers are needs the whole log decoded once more, and a replica
//! cannot outrun a busy log at many places. So followers yield to a group that is behind them. It
//! then reaches them, and they go on together.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::Position;
use mendlog_ledger::Caller;

use super::chunk::CHUNK_ENTRIES;
use super::{Backlog, LoadPace, TailChunk};

/// The most chunks that are loaded at once. The replica runs fewer if commits slow down.
const MAX_LOADS: usize = 4;

/// How many chunks beyond a follower's own are worth loading early.
const CHUNKS_AHEAD: u64 = 3;

/// Followers that are further apart than this are taken to need the log loaded separately.
const GROUP_GAP: u64 = 16 * CHUNK_ENTRIES;

/// How many feeds make a group to which others yield. One bank cannot hold another back.
const MIN_GROUP_FEEDS: usize = 8;

/// Nobody yields to a group that is further behind than this, which takes several seconds to load.
const MAX_LEAD: u64 = 1000 * CHUNK_ENTRIES;

/// Those who yield may still have one in this many loads.
const LEADERS_TURN: u64 = 8;

/// The followers that wait for a chunk, each with a `Waiter` that is dropped when its wait is over.
pub struct LoadQueue<Waiter> {
    waiting: Vec<(Caller, Position, Waiter)>,
    /// Each feed that uses the backlog.
    feeds: BTreeMap<Caller, Reader>,
    /// Where the chunks begin that are being loaded.
    loading: Vec<Position>,
    turns: u64,
    pace: LoadPace,
}

#[derive(Default)]
struct Reader {
    after: Position,
    /// When a load was last begun that it waited for.
    last_turn: u64,
    /// How many loads had been begun when it last took a page.
    seen_at: u64,
    /// Where the last chunk begins that was loaded early for it. One that fails, or is dropped from
    /// the backlog before it is used, is not loaded early again.
    loaded_early: Position,
}

impl<Waiter> Default for LoadQueue<Waiter> {
    fn default() -> Self {
        Self {
            waiting: Vec::new(),
            feeds: BTreeMap::new(),
            loading: Vec::new(),
            turns: 0,
            pace: LoadPace::default(),
        }
    }
}

fn window(after: Position) -> u64 {
    after.0 / CHUNK_ENTRIES
}

impl<Waiter> LoadQueue<Waiter> {
    /// Notes that a follower of `feed` needs the entries that follow `after`. It has a waiter if the
    /// backlog lacks them.
    pub fn want(&mut self, feed: Caller, after: Position, waiter: Option<Waiter>) {
        let reader = self.feeds.entry(feed).or_default();
        if after < reader.after {
            reader.loaded_early = Position(0);
        }
        reader.after = after;
        reader.seen_at = self.turns;
        self.waiting.extend(waiter.map(|it| (feed, after, it)));
    }

    /// Ends the waits that `backlog` has satisfied, and those that `is_over`.
    pub fn settle(&mut self, backlog: &Backlog, is_over: impl Fn(&Waiter) -> bool) {
        (self.waiting).retain(|(_, after, it)| backlog.missing(*after).is_some() && !is_over(it));
    }

    /// Begins a load, if one is due, and returns the position that its chunk follows. Nothing is loaded
    /// early from `tail_start` on.
    pub fn next(&mut self, backlog: &Backlog, tail_start: Position) -> Option<Position> {
        let hurries = self.pace.hurries();
        if self.loading.len() >= if hurries { MAX_LOADS } else { 1 } {
            return None;
        }
        let places = self.places();
        let has_group_behind = |after: Position| {
            let before = |distance| places.partition_point(|it| it.0 + distance < after.0);
            before(GROUP_GAP) - before(MAX_LEAD) >= MIN_GROUP_FEEDS
        };
        let serves_leaders = self.turns.is_multiple_of(LEADERS_TURN);
        let awaited = self.waiting.iter().map(|it| (it.0, it.1, 0));
        let early = (1..=CHUNKS_AHEAD * u64::from(hurries)).flat_map(|ahead| {
            let readers = self.feeds.iter();
            readers.map(move |(&feed, it)| (feed, it.after, ahead))
        });
        let wanted = awaited.chain(early).filter_map(|(feed, after, ahead)| {
            let needed = match ahead {
                0 => after,
                _ => Some(Position((window(after) + ahead) * CHUNK_ENTRIES))
                    .filter(|&it| it < tail_start && it > self.feeds[&feed].loaded_early)?,
            };
            let is_loading = self.loading.iter().any(|&it| window(it) == window(needed));
            let start = backlog.missing(needed).filter(|_| !is_loading)?;
            let yields = has_group_behind(after) && !(serves_leaders && ahead == 0);
            Some(((yields, ahead, self.feeds[&feed].last_turn), start))
        });
        let (_, start) = wanted.min()?;
        self.turns += 1;
        for (feed, after, _) in &self.waiting {
            if window(*after) == window(start) {
                let reader = self.feeds.entry(*feed).or_default();
                reader.last_turn = self.turns;
            }
        }
        for reader in self.feeds.values_mut() {
            if (1..=CHUNKS_AHEAD).contains(&window(start).wrapping_sub(window(reader.after))) {
                reader.loaded_early = reader.loaded_early.max(start);
            }
        }
        self.loading.push(start);
        Some(start)
    }

    /// Ends the load from `start`, which took `worked`. If it brought no `chunk`, so do the waits for
    /// it. Returns how long to rest before the next load.
    pub fn finish(
        &mut self,
        start: Position,
        chunk: Option<&TailChunk>,
        worked: Duration,
    ) -> Duration {
        self.loading.retain(|&it| it != start);
        let Some(chunk) = chunk else {
            self.waiting.retain(|it| window(it.1) != window(start));
            return worked;
        };
        // By then a feed that still used the backlog would have taken another page.
        let memory = Backlog::USUAL_ENTRIES / CHUNK_ENTRIES;
        let waits = |feed: &Caller| self.waiting.iter().any(|it| it.0 == *feed);
        (self.feeds).retain(|feed, it| self.turns - it.seen_at < memory || waits(feed));
        self.pace.rest_after(chunk, worked, self.groups())
    }

    /// How many groups of followers there are, each at its own place in the log.
    fn groups(&self) -> u64 {
        let places = self.places();
        let gaps = places.windows(2).filter(|it| it[1] - it[0] > GROUP_GAP);
        (1 + gaps.count()).min(MAX_LOADS) as u64
    }

    /// Where the feeds are, in order.
    fn places(&self) -> Vec<Position> {
        let mut places = Vec::from_iter(self.feeds.values().map(|it| it.after));
        places.sort_unstable();
        places
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use mendlog_ledger::BankId;

    use super::*;

    const LOAD_TIME: Duration = Duration::from_millis(10);

    /// Runs followers that each take a chunk as soon as it is there, and returns the chunk that each
    /// has reached. Each is a bank and its first chunk. The log gains `growth` entries a second, and
    /// the replica runs so many `jobs` at once.
    fn run(followers: &[(u32, u64)], growth: u64, jobs: usize, millis: u64) -> Vec<u64> {
        let mut queue = LoadQueue::default();
        let mut backlog = Backlog::default();
        let mut loads = VecDeque::<(Duration, Position)>::new();
        let mut reached = Vec::from_iter(followers.iter().map(|it| it.1));
        let mut rest_until = Duration::ZERO;
        for now in (0..millis).map(Duration::from_millis) {
            let log_end = Position((1 << 40) + growth * now.as_millis() as u64 / 1000);
            while let Some((_, start)) = loads.pop_front_if(|it| it.0 <= now) {
                let chunk = TailChunk::blank(start, CHUNK_ENTRIES, log_end);
                rest_until = now + queue.finish(start, Some(&chunk), LOAD_TIME);
                backlog.insert(chunk);
            }
            queue.settle(&backlog, |()| false);
            for (&(bank, _), chunk) in followers.iter().zip(&mut reached) {
                *chunk += u64::from(backlog.missing(Position(*chunk * CHUNK_ENTRIES)).is_none());
                let after = Position(*chunk * CHUNK_ENTRIES);
                let feed = Caller::Bank(BankId(bank));
                if !queue.waiting.contains(&(feed, after, ())) {
                    queue.want(feed, after, backlog.missing(after).map(drop));
                }
            }
            while now >= rest_until
                && let Some(start) = queue.next(&backlog, log_end)
            {
                let begins = loads.iter().nth_back(jobs - 1).map_or(now, |it| it.0);
                loads.push_back((begins + LOAD_TIME, start));
            }
        }
        reached
    }

    #[test]
    fn several_large_banks_each_gain_on_a_log_of_a_million_entries_a_second() {
        for count in [1, 2, 4] {
            let banks = Vec::from_iter((0..count).map(|it| (it, u64::from(it) * 1000)));
            for (reached, bank) in run(&banks, 1_000_000, 4, 1000).into_iter().zip(banks) {
                assert!((reached - bank.1) * CHUNK_ENTRIES > 2_800_000, "{reached}");
            }
        }
    }

    #[test]
    fn five_groups_join_and_catch_up_with_one_core_that_could_not_keep_two_level() {
        let banks = Vec::from_iter((0..40).map(|it| (it, u64::from(it % 5) * 100)));
        let reached = run(&banks, 2_000_000, 1, 6000);
        assert!(reached.iter().all(|&it| it > 550), "{reached:?}");
    }

    #[test]
    fn nobody_yields_to_a_group_that_is_far_behind() {
        let banks = Vec::from_iter((0..9).map(|it| (it, u64::from(it / 8) * 5000)));
        let reached = run(&banks, 1_000_000, 1, 1000);
        assert!(reached[8] > 5045, "{reached:?}");
    }

    #[test]
    fn a_bank_with_many_followers_gets_no_more_loads_than_a_bank_with_one() {
        let mut followers = Vec::from_iter((0..30).map(|it| (1, it * 20)));
        followers.push((3, 900));
        let reached = run(&followers, 0, 4, 1000);
        assert!(reached[30] >= 922, "{reached:?}");
    }
}
