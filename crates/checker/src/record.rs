//! Which losses an operator has accepted.
//!
//! Each recovery or restore lists all that its sources hold, including what earlier ones gave up.
//! So only the present incarnation's record counts. It is in the `GaveUp` entries between that
//! incarnation's first block and its `Open`, and in any later ones to which a store points.
//!
//! An incarnation that began below level 4 has no such entries, but its plan stored its list in the
//! archive. An earlier release stored none. It only marked the earlier incarnations as superseded
//! in each store that it read.

mod abandoned;
pub(crate) mod excuses;
mod forks;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use borsh::BorshDeserialize;
use mendlog_archive::{MetadataError, generation};
use mendlog_base::{Hash, Level, View};
use mendlog_ledger::{Control, Operation};
use mendlog_state::operations;
use mendlog_store::LogBlock;

use self::forks::Fork;
use crate::kept::Kept;
use crate::list::{self, Loss, Token};
use crate::read_disk::Found;
use crate::read_store::Prefix;
use crate::sources::{CheckError, KeptLog, Sources};

/// What the sources hold that a ledger in use lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Review {
    /// The losses that an operator has accepted, and the entries of plans that never took effect.
    pub recorded: Vec<Loss>,
    /// The losses that nobody has accepted.
    pub unrecorded: Vec<Loss>,
    /// The IDs of the losses that look like pieces of an accepted branch. That is no proof, so they
    /// stay unrecorded, but they halt no cluster.
    pub remains: Vec<Hash>,
    /// Where the logs in the stores fork from the ledger's, whether or not they were given up.
    pub forks: Vec<Fork>,
    /// Whether the ledger may have been opened below level 4, when nothing recorded what that gave up.
    /// It is false if there is no loss.
    pub may_lack_record: bool,
}

impl Review {
    /// Sorts losses by the record of the incarnation whose views begin at `first_view`.
    pub(crate) fn of(
        losses: Vec<Loss>,
        kept: &Kept,
        incarnation: u64,
        first_view: View,
    ) -> Result<Self, CheckError> {
        if losses.is_empty() {
            return Ok(Self::default());
        }
        let mut record = Record::read(kept, incarnation, first_view)?;
        let forks = forks::find(&losses, &[], kept)?;
        record.add_beginnings(&losses, kept)?;
        for loss in &losses {
            if !record.covers(loss) && abandoned::is_abandoned_plan(loss, kept)? {
                record.ids.insert(loss.id);
            }
        }
        let remains = record.remains(&losses, kept)?;
        let (recorded, unrecorded) = losses.into_iter().partition(|it| record.covers(it));
        Ok(Self {
            recorded,
            unrecorded,
            forks,
            remains,
            may_lack_record: !record.is_logged,
        })
    }

    /// The [`forks`](Self::forks) of a log that no cluster uses yet. `committed` are the losses that
    /// a feed may have shown.
    pub fn forks_among(
        committed: &[Loss],
        sources: &Sources,
        log: &KeptLog,
    ) -> Result<Vec<Fork>, CheckError> {
        forks::find(committed, &sources.disks, &Kept::follow(sources, log)?)
    }

    /// The token that accepts the unrecorded losses. It does not change as the log grows.
    pub fn token(&self, incarnation: u64) -> Token {
        let ids = BTreeSet::from_iter(self.unrecorded.iter().map(|it| it.id));
        Token::of(&(incarnation, ids))
    }

    /// The controls that record those losses. There are none below [`Level::V4`].
    pub fn controls(&self, incarnation: u64, level: Level) -> Vec<Control> {
        list::controls(&self.unrecorded, self.token(incarnation), level)
    }
}

/// The accepted losses.
#[derive(Default)]
struct Record {
    /// Those that the log names.
    ids: BTreeSet<Hash>,
    /// The losses in the stores, as the plan listed them.
    listed: Vec<Loss>,
    /// Whether the plan, or the closed ledger, has logged an entry that needs level 4.
    is_logged: bool,
    /// The prefixes that are given up whole, by store and incarnation.
    superseded: Vec<(String, u64)>,
}

impl Record {
    /// Reads the record of the incarnation whose views begin at `first_view`.
    fn read(kept: &Kept, incarnation: u64, first_view: View) -> Result<Self, CheckError> {
        let mut record = Self::default();
        if incarnation == 0 {
            return Ok(record);
        }
        record.add_late_entries(kept, incarnation, first_view)?;
        let first = first_block_that(kept, |it| it.stamp().view >= first_view)?;
        let mut has_token = false;
        let mut is_open = false;
        for index in first..kept.head.blocks {
            let Some(block) = kept.block(index)? else {
                break;
            };
            for operation in operations(&block) {
                match operation {
                    Operation::Control(Control::GaveUp(it)) => {
                        record.ids.insert(it.loss);
                        has_token |= index == first;
                        record.is_logged = true;
                    }
                    Operation::Control(Control::RecordStore(_)) => record.is_logged = true,
                    Operation::Control(it) => is_open |= it == Control::Open { incarnation },
                    // A plan logs the refusals that it keeps while the ledger is closed.
                    Operation::Transfer(_) if block.stamp().view == first_view => {}
                    Operation::Account(_) | Operation::Transfer(_) => is_open = true,
                }
            }
            if is_open && block.stamp().view > first_view {
                break;
            }
        }
        // The log has room for only so many of the plan's losses.
        if record.add_stored_list(kept, incarnation)? || has_token {
            return Ok(record);
        }
        // The mark of a rival or a later restore says nothing of what this incarnation's was given.
        let counts = |by| by == incarnation || generation(by) < generation(incarnation);
        for prefix in kept.prefixes() {
            match prefix.archive.superseded_by() {
                Ok(Some(by)) if counts(by) && !record.add_stored_list(kept, by)? => {
                    let store = prefix.store().to_owned();
                    record.superseded.push((store, prefix.incarnation));
                }
                Err(MetadataError::Unavailable(outage)) => prefix.allow_damage(outage)?,
                _ => {}
            }
        }
        Ok(record)
    }

    /// Adds the `GaveUp` entries that were logged once the ledger was open. A store only says where to
    /// look, so it cannot excuse a loss by itself.
    fn add_late_entries(
        &mut self,
        kept: &Kept,
        incarnation: u64,
        first_view: View,
    ) -> Result<(), CheckError> {
        let mut positions = BTreeSet::new();
        for prefix in kept
            .prefixes()
            .iter()
            .filter(|it| it.incarnation == incarnation)
        {
            match prefix.archive.late_records() {
                Ok(found) => positions.extend(found),
                Err(outage) => prefix.allow_damage(outage)?,
            }
        }
        for position in positions {
            let first = first_block_that(kept, |it| it.last() >= position)?;
            // One request's entries would fit in a block, but may begin near the end of one.
            for index in first..kept.head.blocks.min(first + 2) {
                let block = kept
                    .block(index)?
                    .filter(|it| it.stamp().view >= first_view);
                for operation in block.iter().flat_map(operations) {
                    if let Operation::Control(Control::GaveUp(it)) = operation {
                        self.ids.insert(it.loss);
                    }
                }
            }
        }
        Ok(())
    }

    /// Adds the list that an incarnation's plan stored. Returns whether it stored one. If every copy
    /// is damaged, nothing counts as accepted.
    fn add_stored_list(&mut self, kept: &Kept, incarnation: u64) -> Result<bool, CheckError> {
        let mut is_stored = false;
        let stores = kept.prefixes().chunk_by(|a, b| a.store() == b.store());
        for prefix in stores.map(|it| &it[0]) {
            match prefix.archive_of(incarnation).report::<StoredList>() {
                Ok(StoredList(losses)) => {
                    let in_stores = losses.iter().filter(|it| it.incarnation.is_some());
                    self.listed.extend(in_stores.clone().cloned());
                    self.ids.extend(in_stores.map(|it| it.id));
                }
                Err(MetadataError::Absent) => continue,
                Err(MetadataError::Unavailable(outage)) => prefix.allow_damage(outage)?,
                Err(_) => {}
            }
            is_stored = true;
        }
        Ok(is_stored)
    }

    /// Adds each branch that is only the beginning of an accepted one, as in an older copy of a store.
    /// Its last block is then in some prefix of which every loss has been accepted by its hash.
    fn add_beginnings(&mut self, losses: &[Loss], kept: &Kept) -> Result<(), CheckError> {
        for prefix in kept.prefixes() {
            let here = || losses.iter().filter(|it| is_in(it, prefix));
            if !here().all(|it| self.ids.contains(&it.id)) {
                continue;
            }
            for loss in losses.iter().filter(|it| it.kind == list::LossKind::Branch) {
                let last = loss.blocks.end.saturating_sub(1);
                let is_last =
                    |it: &Found| matches!(it, Found::Intact(block) if block.head().hash == loss.id);
                if !self.ids.contains(&loss.id)
                    && here().any(|it| it.blocks.contains(&last))
                    && prefix.read_log(last..last + 1)?.iter().any(is_last)
                {
                    self.ids.insert(loss.id);
                }
            }
        }
        Ok(())
    }

    /// Each piece of a listed branch after which its store has since lost a block. No hash links
    /// it to the branch's end, but the plan listed all that this store then had in those places.
    fn remains(&self, losses: &[Loss], kept: &Kept) -> Result<Vec<Hash>, CheckError> {
        let mut remains = Vec::new();
        for prefix in kept.prefixes() {
            for loss in losses.iter().filter(|it| is_in(it, prefix)) {
                let Range { start, end } = loss.blocks;
                let mut listed = self
                    .listed
                    .iter()
                    .filter(|it| is_in(it, prefix) && it.kind == list::LossKind::Branch);
                let is_intact = |it: &Found| matches!(it, Found::Intact(_));
                if listed.any(|it| it.blocks.contains(&start) && it.blocks.contains(&end))
                    && !prefix.read_log(end..end + 1)?.iter().any(is_intact)
                {
                    remains.push(loss.id);
                }
            }
        }
        Ok(remains)
    }

    /// Whether a loss has been accepted.
    fn covers(&self, loss: &Loss) -> bool {
        let mut superseded = self.superseded.iter();
        self.ids.contains(&loss.id)
            || superseded.any(|it| it.0 == loss.source && Some(it.1) == loss.incarnation)
    }
}

fn is_in(loss: &Loss, prefix: &Prefix) -> bool {
    loss.source == prefix.store() && loss.incarnation == Some(prefix.incarnation)
}

/// The losses in a plan's stored report, which begins with its token and them.
struct StoredList(Vec<Loss>);

impl BorshDeserialize for StoredList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (_, losses) = <(Token, Vec<Loss>)>::deserialize_reader(reader)?;
        io::copy(reader, &mut io::sink())?;
        Ok(Self(losses))
    }
}

/// Bisects the log for the first block that `is_reached`. A block that cannot be read counts as
/// earlier, since old history is the likeliest to be lost.
fn first_block_that(
    kept: &Kept,
    is_reached: impl Fn(&LogBlock) -> bool,
) -> Result<u64, CheckError> {
    let mut open = 0..kept.head.blocks;
    while !open.is_empty() {
        let middle = open.start.midpoint(open.end);
        if kept.block(middle)?.is_some_and(|it| is_reached(&it)) {
            open.end = middle;
        } else {
            open.start = middle + 1;
        }
    }
    Ok(open.start)
}
