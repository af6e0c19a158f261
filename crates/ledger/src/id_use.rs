//! What kinds of transfer ID each sender has used, from level 4.
//!
//! The ID index holds the IDs themselves. The ledger only counts the undated ones, which are kept
//! for good, so that it can bound them. It also notes when each sender used *random* IDs with a
//! date. Those are forgotten, and nothing in such an ID says where the archive has it.

use std::ops::RangeInclusive;

use mendlog_base::Timestamp;

use crate::Caller;
use crate::bank_map::BankMap;

/// One sender's use of transfer IDs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SenderIds {
    /// How many undated IDs the sender owns.
    pub undated: u64,
    /// The times of its first and last entries whose only date was `created_at`.
    pub dated_random: Option<RangeInclusive<Timestamp>>,
}

/// Every sender's use of transfer IDs. It stays at its default below level 4.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct IdUse {
    /// When the ledger was raised to level 4, or `None` if it has not been or was founded there.
    /// Any ID that was logged until then is forgotten when it leaves the ID window.
    pub raised_at: Option<Timestamp>,
    /// Whether [`Limit::UndatedIds`](crate::Limit) applies. It does not until some history has been
    /// archived, since a ledger with no archive keeps all its IDs anyway.
    pub is_bounded: bool,
    /// The keys are from [`Caller::number`].
    pub senders: BankMap<SenderIds>,
}

impl IdUse {
    /// Records a request that was logged at `time`.
    #[inline]
    pub fn add(&mut self, sender: Caller, time: Timestamp, undated: u64, has_dated_random: bool) {
        if undated == 0 && !has_dated_random {
            return;
        }
        let ids = self.senders.get_or_default(sender.number());
        ids.undated += undated;
        if has_dated_random {
            let first = ids.dated_random.as_ref().map_or(time, |it| *it.start());
            ids.dated_random = Some(first..=time);
        }
    }

    /// How many undated IDs a sender owns.
    #[inline]
    pub fn undated(&self, sender: Caller) -> u64 {
        self.senders
            .get(sender.number())
            .map_or(0, |ids| ids.undated)
    }

    /// A range of time with every entry of `sender`, or of all senders, whose random ID is not kept.
    pub fn forgettable(&self, sender: Option<Caller>) -> Option<RangeInclusive<Timestamp>> {
        let senders: Vec<_> = match sender {
            Some(sender) => self.senders.get(sender.number()).into_iter().collect(),
            None => self.senders.sorted().map(|(_, ids)| ids).collect(),
        };
        senders
            .iter()
            .filter_map(|ids| ids.dated_random.clone())
            .chain(self.raised_at.map(|time| Timestamp(0)..=time))
            .reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end()))
    }
}
