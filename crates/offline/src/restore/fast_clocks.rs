//! Finds the senders whose dates ran ahead, where the restored ledger would not know of it.
//!
//! Such a sender's old transfers look as if they had been made after the restore. The ledger notes leads only
//! from level 7, and forgets those in the entries that a plan gives up, so the plan logs what it can read.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use mendlog_base::{Hash, Head, Level};
use mendlog_ledger::{BankId, Caller, Control, GaveUp};
use mendlog_state::Manifest;
use mendlog_store::{Address, BLOCK_SIZE, LogBlock};

use super::plan::is_planned;
use super::sparse::STRIDE;
use super::walk::Walk;
use super::{RestoreError, Survey};

/// How much of the end of the kept log is read: about five minutes at 150,000 entries a second.
const KEPT_BLOCKS: u64 = (4 << 30) / BLOCK_SIZE as u64;
/// The most banks that a plan names. The shorter leads of any others count for every bank.
const MAX_BANKS: usize = 1000;

/// The longest lead of each sender, in seconds. The operator's is under `None`, and counts for every bank,
/// since only the ledger knows whose accounts it debited.
#[derive(Default)]
pub(super) struct FastClocks(BTreeMap<Option<BankId>, u32>);

impl FastClocks {
    /// Notes the leads in a block.
    pub fn add(&mut self, block: &LogBlock) {
        // A kept refusal has the time of an earlier restore's target.
        if is_planned(block) {
            return;
        }
        for (sender, time, transfer) in mendlog_state::sent_transfers(block) {
            if let Some(seconds) = transfer.date_lead(time) {
                let bank = match sender {
                    Caller::Bank(bank) => Some(bank),
                    Caller::Operator => None,
                };
                self.note(bank, seconds);
            }
        }
    }

    fn note(&mut self, bank: Option<BankId>, seconds: u32) {
        let longest = self.0.entry(bank).or_default();
        *longest = seconds.max(*longest);
    }

    /// Notes the leads that were saved with a survey.
    pub fn add_saved(&mut self, survey: &Survey) {
        for &(bank, seconds) in &survey.saved_leads {
            self.note(bank.map(BankId), seconds);
        }
    }

    /// The leads near the end of a disk's history, unless its checkpoint has them. A saved survey
    /// leaves those blocks behind, and no store may have them.
    pub fn in_history(survey: &Survey) -> io::Result<Self> {
        let mut clocks = Self::default();
        clocks.add_saved(survey);
        let Some(checkpoint) = survey.evidence.metadata.checkpoint() else {
            return Ok(clocks);
        };
        let current = survey.evidence.current;
        let store = current.store(&survey.disk, survey.cluster())?;
        if Manifest::read_listing(&store, checkpoint).is_ok_and(|it| it.level >= Level::V7) {
            return Ok(clocks);
        }
        let end = checkpoint.head.blocks;
        for first in (end.saturating_sub(KEPT_BLOCKS)..end).step_by(STRIDE as usize) {
            let found = store.survey(Address::Log(first), STRIDE.min(end - first) as usize);
            let intact = found.into_iter().flatten();
            let own = intact.filter(|it| it.ledger() == current.ledger);
            own.filter_map(LogBlock::parse)
                .for_each(|it| clocks.add(&it));
        }
        Ok(clocks)
    }

    /// Notes the leads near the end of the log that ends at `end`.
    pub fn add_kept(&mut self, walk: Walk, end: Head) -> Result<(), RestoreError> {
        let floor = end.blocks.saturating_sub(KEPT_BLOCKS);
        let walked = walk.back_from(end, floor, |_| Ok(false), |block| self.add(block));
        walked.map(drop)
    }

    /// The leads that the plan logs, as bank numbers and seconds. They are part of its token.
    pub fn leads(&self) -> Vec<(Option<u32>, u32)> {
        let mut leads = Vec::from_iter(self.0.iter().map(|(bank, &it)| (bank.map(|it| it.0), it)));
        leads.sort_by_key(|it| Reverse(it.1));
        leads.truncate(MAX_BANKS + 1);
        if let Some(longest_of_the_rest) = leads.get_mut(MAX_BANKS) {
            longest_of_the_rest.0 = None;
        }
        leads
    }

    /// The entries that tell the ledger of those leads.
    pub fn controls(&self, token: Hash) -> impl Iterator<Item = Control> {
        let record = move |(bank, seconds): (Option<u32>, u32)| {
            Control::GaveUp(GaveUp::of_date_lead(token, bank.map(BankId), seconds))
        };
        self.leads().into_iter().map(record)
    }
}
