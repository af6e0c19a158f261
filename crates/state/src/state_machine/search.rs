//! Runs a [`Query::TransfersDuring`] in short steps, when it has to read the archive.
//!
//! Such a *search* makes a few round trips for each ID in each epoch before the ID window, which
//! can take far longer than one call may wait. Those epochs never change, so what a step has found
//! stays true, and a later call with the same query can go on from there. The ID window does
//! change, so its index is searched last and in one piece, and the answer has that step's position.
//! The entries to which that index points may have been pruned. They never change either, so they
//! are read in the order of the log, and a later step skips those that an earlier one has read.
//!
//! Statements and look-ups of holds or of IDs in the window can be resumed too. Each is one step,
//! which starts from the beginning every time, and its progress is a [memo](crate::memo) of what it
//! has read.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use mendlog_base::{Hash, Position, Timestamp};
use mendlog_ledger::{Caller, MAX_ITEMS, TransferId};
use mendlog_store::Damage;

use super::attachments::{ANSWER_ATTACHMENT_BYTES, attached, take_room};
use super::lookup::{epochs_during, in_order_asked, prefetch_candidates, searched_times};
use crate::memo::Memo;
use crate::{Answer, Entry, Found, Query, StateMachine};

/// The most entries that a search may find. An ID can be used again in every window, and by every
/// bank, so without a limit one answer could fill a replica's memory.
pub const MAX_SEARCH_ENTRIES: usize = 4 * MAX_ITEMS;

/// How many times one step looks for an ID in an epoch.
const STEP_PROBES: usize = 32;

/// How many entries of the ID window are read together.
const WINDOW_READ_ENTRIES: usize = 256;

/// The next thing for a search to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Probe {
    epoch: u32,
    /// An index into the query's IDs.
    id: usize,
}

/// How far a search has come, and what it has found. It is cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct SearchProgress {
    next: Probe,
    /// Every match in the ID window up to this position has been found. That stays true when the
    /// window moves, since it only loses old entries and gains later ones.
    window_read: Position,
    found: Arc<BTreeMap<Position, Entry>>,
    /// The bytes of attachments in `found`, and the memory that all its annexes take.
    attachment_bytes: usize,
    annex_bytes: usize,
    memo: Option<Arc<Memo>>,
    /// The memo's size when the last step was recorded. Running steps may have added to it since.
    memo_bytes: usize,
}

/// The work that one step did, which counts even if the step then failed.
#[derive(Debug)]
pub struct SearchStep {
    from: Probe,
    to: Probe,
    /// The search's `window_read` before and after the step.
    window_read: Range<Position>,
    found: Vec<Entry>,
    memo: Option<Arc<Memo>>,
}

impl SearchStep {
    /// Whether the step's progress is a memo, because its query is not a search of a range of time.
    pub fn is_memo(&self) -> bool {
        self.memo.is_some()
    }
}

impl SearchProgress {
    /// Records a step. Two calls may run the same search at once, so steps may overlap. A step
    /// that began beyond this progress is ignored, since it would leave part of the history out.
    pub fn advance(&mut self, step: SearchStep) {
        // Steps that began before any was recorded have separate memos. Keep the largest.
        if let Some(memo) = step.memo
            && memo.bytes() > self.memo_bytes
        {
            self.memo_bytes = memo.bytes();
            self.memo = Some(memo);
        }
        let has_probed = (step.from..step.to).contains(&self.next);
        let has_read = step.window_read.contains(&self.window_read);
        if has_probed {
            self.next = step.to;
        }
        if has_read {
            self.window_read = step.window_read.end;
        }
        if has_probed || has_read {
            for entry in step.found {
                if !self.found.contains_key(&entry.position) {
                    self.attachment_bytes += entry.attachment().len();
                    self.annex_bytes += entry.annex.bytes();
                    Arc::make_mut(&mut self.found).insert(entry.position, entry);
                }
            }
        }
    }

    /// An estimate of the memory that the progress takes. A tree's nodes may be half empty.
    pub fn bytes(&self) -> usize {
        2 * self.found.len() * size_of::<Entry>() + self.annex_bytes + self.memo_bytes
    }
}

impl Query {
    /// Whether this is a search of a range of time, which runs in short steps.
    pub fn is_search(&self) -> bool {
        matches!(self, Self::TransfersDuring { .. })
    }

    /// If this query can be resumed by a later call, returns a hash that identifies it.
    pub fn search_key(&self) -> Option<Hash> {
        // A memo is true for any query, so its key need not tell all queries apart. But the first
        // word keeps it from being a search's key, since no sender has that number.
        let memo_key = |words: &[u64]| {
            let words = [u64::MAX - 1].iter().chain(words);
            let bytes: Vec<u8> = words.flat_map(|word| word.to_le_bytes()).collect();
            Some(Hash::of(&bytes))
        };
        let (sender, ids, times) = match self {
            Self::TransfersDuring { sender, ids, times } => (sender, ids, times),
            Self::Holds(holds) => return memo_key(&Vec::from_iter(holds.iter().map(|it| it.0))),
            Self::Transfers(ids)
            | Self::TransfersFrom(_, ids)
            | Self::TransfersOrKept { ids, .. } => {
                let halves = ids.iter().flat_map(|id| [id.0 as u64, (id.0 >> 64) as u64]);
                return memo_key(&Vec::from_iter(halves));
            }
            // The key leaves out the request's ID, so a new request goes on with the same search.
            Self::FirstOutcomes(question) => {
                let items = Vec::from_iter(question.request.items().flatten().copied());
                return memo_key(&[Hash::of(&items).short()]);
            }
            Self::Statement {
                account,
                before,
                limit,
            } => {
                return memo_key(&[account.0, before.unwrap_or_default().0, *limit as u64]);
            }
            Self::StatementDuring {
                account,
                before,
                limit,
                times,
            } => {
                let before = before.unwrap_or_default().0;
                return memo_key(&[
                    account.0,
                    before,
                    *limit as u64,
                    times.start().0,
                    times.end().0,
                ]);
            }
            Self::Accounts(_)
            | Self::RepeatedIds(_)
            | Self::OpenHolds { .. }
            | Self::IncomingHolds { .. }
            | Self::AccountList { .. }
            | Self::PositionAt(_)
            | Self::FeedRange { .. }
            | Self::Log { .. }
            | Self::SearchLog(_)
            | Self::Limits(_)
            | Self::Positions(_)
            | Self::Cycle { .. }
            | Self::Returnable(_)
            | Self::Returns { .. }
            | Self::Restores
            | Self::Approvals
            | Self::Receipt { .. }
            | Self::Consistency { .. } => return None,
        };
        let sender = sender.map_or(u64::MAX, Caller::number);
        let words = [sender, times.start().0, times.end().0];
        let mut bytes = words.map(u64::to_le_bytes).concat();
        for id in ids {
            bytes.extend_from_slice(&id.0.to_le_bytes());
        }
        Some(Hash::of(&bytes))
    }
}

/// The fields of a [`Query::TransfersDuring`], and who asked.
struct Search<'a> {
    caller: Caller,
    sender: Option<Caller>,
    ids: &'a [TransferId],
    times: &'a RangeInclusive<Timestamp>,
}

impl StateMachine {
    /// Does the next step of a query that has a [`search_key`](Query::search_key). `progress` must
    /// be for the same caller and key. Returns the work done, and the answer if this was the last
    /// step.
    pub fn continue_search(
        &self,
        caller: Caller,
        query: &Query,
        progress: &SearchProgress,
    ) -> (SearchStep, Result<Option<Answer>, Damage>) {
        let mut step = SearchStep {
            from: progress.next,
            to: progress.next,
            window_read: progress.window_read..progress.window_read,
            found: Vec::new(),
            memo: None,
        };
        let Query::TransfersDuring { sender, ids, times } = query else {
            step.memo = Some(progress.memo.clone().unwrap_or_default());
            let remembering = Self {
                memo: step.memo.clone(),
                ..self.clone()
            };
            return (step, remembering.query(caller, query).map(Some));
        };
        let search = Search {
            caller,
            sender: *sender,
            ids,
            times,
        };
        let answer = self.step(&search, progress, &mut step);
        (step, answer)
    }

    fn step(
        &self,
        search: &Search,
        progress: &SearchProgress,
        step: &mut SearchStep,
    ) -> Result<Option<Answer>, Damage> {
        let (position, window) = self.with_ledger(|ledger| ledger.window());
        let horizon = window.horizon;
        let searched = searched_times(window, search.times);
        let candidates = |epochs: &Range<u32>, ids: &[TransferId]| {
            self.candidates_during(
                position,
                (search.caller, search.sender),
                epochs.clone(),
                ids,
            )
        };
        // Attachments are read with their entries, so that this work too is kept between steps.
        let mut room = ANSWER_ATTACHMENT_BYTES.saturating_sub(progress.attachment_bytes);
        let mut matches = |candidates: Vec<Position>| {
            let mut found = self.found_during(
                position,
                (search.caller, search.sender),
                search.times,
                candidates,
            )?;
            let entries =
                Vec::from_iter(attached(&mut found).take_while(|it| take_room(&mut room, it)));
            self.attach(position, entries)?;
            Ok::<_, Damage>(found)
        };
        let mut ranges = self.read(position, |reader| {
            Ok(epochs_during(reader, horizon.epochs, &searched))
        })?;
        let window = ranges.pop_if(|epochs| epochs.start == horizon.epochs);
        ranges.retain(|epochs| epochs.start >= progress.next.epoch);

        let too_many = || {
            let found = Found::TooMany;
            Ok(Some(Answer { position, found }))
        };
        let upcoming = ranges.iter().flat_map(|epochs| {
            let epoch = epochs.start;
            let first = if epoch == progress.next.epoch {
                progress.next.id
            } else {
                0
            };
            search.ids[first..].iter().map(move |&id| (epoch, id))
        });
        self.read(position, |reader| {
            prefetch_candidates(reader, search.sender, upcoming.clone().take(STEP_PROBES));
            Ok(())
        })?;
        let mut probes = 0;
        for epochs in &ranges {
            step.to = step.to.max(Probe {
                epoch: epochs.start,
                id: 0,
            });
            while let Some(&id) = search.ids.get(step.to.id) {
                if progress.found.len() > MAX_SEARCH_ENTRIES {
                    return too_many();
                }
                if probes == STEP_PROBES {
                    return Ok(None);
                }
                step.found.extend(matches(candidates(epochs, &[id])?)?);
                step.to.id += 1;
                probes += 1;
            }
        }

        let mut unread = match window {
            Some(window) => candidates(&window, search.ids)?,
            None => Vec::new(),
        };
        unread.extend(self.loaded_candidates(position, search.sender, search.ids, search.times)?);
        unread.retain(|&it| it > progress.window_read);
        unread.sort_unstable();
        unread.dedup();
        for chunk in unread.chunks(WINDOW_READ_ENTRIES) {
            if progress.found.len().max(step.found.len()) > MAX_SEARCH_ENTRIES {
                return too_many();
            }
            step.found.extend(matches(chunk.to_vec())?);
            step.window_read.end = chunk[chunk.len() - 1];
        }

        let mut entries = Vec::from_iter(progress.found.values().chain(&step.found).cloned());
        entries.sort_unstable_by_key(|entry| entry.position);
        entries.dedup_by_key(|entry| entry.position);
        let found = Found::Transfers(in_order_asked(entries, search.ids), horizon);
        self.answer(position, found).map(Some)
    }
}
