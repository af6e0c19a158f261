//! How far ahead of the cluster's clock each bank's transfers have lately been dated, from level 7.
//!
//! A transfer that was dated further ahead than an outage was long looks as if it had been made after the
//! restore. A fast clock shows in the kept log, so [the fence](crate::fence) doubts that bank's dates for
//! that much longer, and no other bank's.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::Timestamp;

use crate::BankId;

/// A date that is no further ahead than this is taken to be right. No restore is so quick.
pub(crate) const TOLERATED_LEAD: Duration = Duration::from_secs(1);
/// Beyond any mistake of time zone. A random ID that happens to look dated is almost always further ahead.
const LONGEST_LEAD: Duration = Duration::from_secs(26 * 3600);
/// For how long a lead counts after it was last seen.
const MEMORY: Duration = Duration::from_secs(7 * 24 * 3600);
/// How often a steady lead is noted again.
const REFRESH: Duration = Duration::from_secs(3600);

/// One bank's lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DateLead {
    /// The lead in seconds, rounded up to a power of two.
    pub seconds: u32,
    pub seen_at: Timestamp,
}

/// The lead of each bank whose accounts were debited by a transfer that was dated ahead.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct DateLeads(pub BTreeMap<BankId, DateLead>);

impl DateLeads {
    /// What to record for `bank`, if a transfer dated `date` that is logged at `time` tells anything new.
    pub fn news(&self, bank: BankId, date: Timestamp, time: Timestamp) -> Option<DateLead> {
        if date <= time + TOLERATED_LEAD || date > time + LONGEST_LEAD {
            return None;
        }
        let seconds = (date.0 - time.0).div_ceil(1_000_000_000) as u32;
        let seconds = seconds.next_power_of_two();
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

    /// The latest date that `bank`'s transfers may have had by `time`.
    pub fn latest_date(&self, bank: BankId, time: Timestamp) -> Timestamp {
        let lead = self.0.get(&bank).filter(|it| time <= it.seen_at + MEMORY);
        time + Duration::from_secs(lead.map_or(0, |it| it.seconds.into()))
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
