//! How far ahead of the cluster's clock each bank's transfers have lately been dated, from level 7.
//!
//! A transfer that was dated further ahead than an outage was long looks as if it had been made after the
//! restore. A fast clock shows in the kept log, so [the fence](crate::fence) doubts that bank's dates for
//! that much longer, and no other bank's. A plan logs the leads that only it can know of: those from below
//! level 7, and those in the entries that it gives up.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Hash, Position, Timestamp};

use crate::{BankId, GaveUp, Transfer};

/// A date that is no further ahead than this is taken to be right. No restore is so quick.
pub(crate) const TOLERATED_LEAD: Duration = Duration::from_secs(1);
/// Beyond any mistake of time zone. A random ID that happens to look dated is almost always further ahead.
pub(crate) const LONGEST_LEAD: Duration = Duration::from_secs(26 * 3600);
/// For how long a lead counts after it was last seen.
const MEMORY: Duration = Duration::from_secs(7 * 24 * 3600);
/// How often a steady lead is noted again.
const REFRESH: Duration = Duration::from_secs(3600);

/// The key of a lead that counts for every bank. No bank has this number.
const EVERY_BANK: BankId = BankId(0);

/// How far `date` is ahead of `time`, in seconds that are rounded up to a power of two, if that counts as a lead.
fn lead_of(date: Timestamp, time: Timestamp) -> Option<u32> {
    let seconds = || (date.0 - time.0).div_ceil(1_000_000_000) as u32;
    let counts = date > time + TOLERATED_LEAD && date <= time + LONGEST_LEAD;
    counts.then(|| seconds().next_power_of_two())
}

impl Transfer {
    /// The date that is part of this transfer's name, if it has one.
    pub(crate) fn name_date(&self) -> Option<Timestamp> {
        let named_date = self.created_at.filter(|_| self.named_by_date);
        self.id.date().or(named_date)
    }

    /// The lead in seconds that this transfer shows if it is logged at `time`. A post or a void shows none, since
    /// the payee may have dated it.
    pub fn date_lead(&self, time: Timestamp) -> Option<u32> {
        lead_of(self.name_date()?, time).filter(|_| self.kind.closes().is_none())
    }
}

impl GaveUp {
    /// The `loss` of an entry with which a plan gives up trusting a bank's dates. Its positions stand for the
    /// bank, or 0 for every bank, and the lead in seconds.
    pub const DATE_LEAD: Hash = Hash([0xfe; Hash::SIZE]);

    /// The entry that records a lead of `bank`, or of every bank.
    pub fn of_date_lead(token: Hash, bank: Option<BankId>, seconds: u32) -> Self {
        Self {
            token,
            loss: Self::DATE_LEAD,
            first: Position(bank.unwrap_or(EVERY_BANK).0.into()),
            last: Position(seconds.into()),
        }
    }
}

/// One bank's lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DateLead {
    /// The lead in seconds, rounded up to a power of two.
    pub seconds: u32,
    /// This is 0 from a plan's entry until the opening, since the plan may have seen it long after its target.
    pub seen_at: Timestamp,
}

/// The lead of each bank whose accounts were debited by a transfer that was dated ahead.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct DateLeads(pub BTreeMap<BankId, DateLead>);

impl DateLeads {
    /// What to record for `bank`, if a transfer dated `date` that is logged at `time` tells anything new.
    pub fn news(&self, bank: BankId, date: Timestamp, time: Timestamp) -> Option<DateLead> {
        let seconds = lead_of(date, time)?;
        let is_news = self.0.get(&bank).is_none_or(|known| {
            seconds > known.seconds
                || seconds == known.seconds && time > known.seen_at + REFRESH
                || time > known.seen_at + MEMORY
        });
        is_news.then_some(DateLead {
            seconds,
            seen_at: time,
        })
    }

    /// Applies a plan's entry with the loss [`GaveUp::DATE_LEAD`].
    pub fn add_planned(&mut self, entry: GaveUp, time: Timestamp) {
        let bank = BankId(entry.first.0 as u32);
        let is_current = |it: &&DateLead| it.seen_at.0 == 0 || time <= it.seen_at + MEMORY;
        let known = self.0.get(&bank).filter(is_current);
        let lead = DateLead {
            seconds: known.map_or(0, |it| it.seconds).max(entry.last.0 as u32),
            seen_at: Timestamp(0),
        };
        self.0.insert(bank, lead);
    }

    /// Counts the leads that plans have logged as seen at the opening.
    pub fn open(&mut self, time: Timestamp) {
        let planned = self.0.values_mut().filter(|it| it.seen_at.0 == 0);
        planned.for_each(|it| it.seen_at = time);
    }

    /// The latest date that `bank`'s transfers may have had by `time`.
    pub fn latest_date(&self, bank: BankId, time: Timestamp) -> Timestamp {
        let leads = [bank, EVERY_BANK]
            .into_iter()
            .flat_map(|it| self.0.get(&it));
        let leads = leads.filter(|it| time <= it.seen_at + MEMORY);
        let longest = leads.map(|it| it.seconds).max().unwrap_or(0);
        time + Duration::from_secs(longest.into())
    }

    /// A date that is no earlier than any bank's [`Self::latest_date`].
    pub fn latest_of_any(&self, time: Timestamp) -> Timestamp {
        match self.0.is_empty() {
            true => time,
            false => time + 2 * LONGEST_LEAD,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BANK: BankId = BankId(1);
    const DAY: u64 = 24 * 3600;

    fn at(seconds: u64) -> Timestamp {
        Timestamp(seconds * 1_000_000_000)
    }

    #[test]
    fn a_banks_longest_lead_counts_for_a_week_after_it_was_last_seen() {
        let mut leads = DateLeads::default();
        let mut lead_after = |lead, time| {
            let news = leads.news(BANK, at(time + lead), at(time));
            leads.0.extend(news.map(|it| (BANK, it)));
            assert_eq!(leads.latest_date(BankId(2), at(time)), at(time));
            assert!(leads.latest_date(BANK, at(time)) <= leads.latest_of_any(at(time)));
            (leads.latest_date(BANK, at(time)).0 - at(time).0) / at(1).0
        };
        assert_eq!(lead_after(1, 0), 0);
        assert_eq!(lead_after(365 * DAY, 0), 0);
        assert_eq!(lead_after(600, 0), 1024);
        assert_eq!(lead_after(600, 5 * DAY), 1024);
        assert_eq!(lead_after(3, 11 * DAY), 1024);
        assert_eq!(lead_after(3, 13 * DAY), 4);
        assert_eq!(lead_after(0, 21 * DAY), 0);
        assert_eq!(lead_after(26 * 3600, 21 * DAY), 1 << 17);
    }
}
