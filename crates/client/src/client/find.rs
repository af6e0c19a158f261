//! Finds transfers by ID at any age, and reads no more of the archive than it must.
//!
//! The replicas' own index has the ID window, and the undated IDs from before it. Any other ID may
//! have been forgotten. A version 7 ID says where to look for it. For a random one, the ledger says
//! in which stretch of history the sender has forgotten any, which is often none. Below level 4
//! nothing checked the date in an ID, so that history may have any ID.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use mendlog_api as api;
use uuid::Uuid;

use crate::entry::ANSWER_ATTACHMENTS;
use crate::link::Failure;
use crate::transfer::{date_in, date_now, id_from_wire, id_to_wire, nanos_since_1970};
use crate::{Client, Entry, Error, Found, Outcome, Period, Result, Sender};

/// How far a transfer's date may be ahead of the ledger's clock, in nanoseconds.
pub(crate) const MAX_DATE_LEAD_NANOS: u64 = 3600 * 1_000_000_000;

/// How far ahead a date may be after an [`AllowDates`](crate::Control::AllowDates) entry.
const ALLOWED_LEAD_NANOS: u64 = 24 * MAX_DATE_LEAD_NANOS;

/// The time allowed for looking for one ID in one epoch of the archive. A replica makes 32 such
/// look-ups together, in up to eight round trips, so this allows 100 ms for a round trip.
pub(super) const TIME_PER_EPOCH: Duration = Duration::from_millis(25);

/// How many calls for the attachments that an answer left out are made at once.
const PARALLEL_CALLS: usize = 4;

/// What one call to `GetTransfers` searches.
#[derive(Clone, Copy)]
pub(crate) enum Scope {
    /// The ID window, and the undated IDs from before it.
    InUse,
    /// What was logged from one time to another, or the ID window if neither is given.
    During(Option<u64>, Option<u64>),
}

impl Scope {
    /// Only the ID window.
    pub const WINDOW: Self = Self::During(None, None);
}

/// An ID to find, and its transfer's date if the caller vouches for that.
pub(crate) type Wanted = (Uuid, Option<u64>);

/// The answer to one call to `GetTransfers`.
pub(crate) struct LookUp {
    pub found: Found,
    /// Whether the caller's transfers may need [`id_checked`](crate::Transfer::id_checked).
    pub may_need_checks: bool,
    /// See [`Client::has_unchecked_early_ids`].
    pub has_unchecked_early_ids: bool,
    /// When random IDs were logged that have been forgotten, and how many epochs that covers.
    pub forgotten: Option<(RangeInclusive<u64>, u32)>,
}

/// Where the archive may have a use of an ID that the replicas have forgotten.
#[derive(PartialEq)]
enum Place {
    Nowhere,
    /// At this time or later, and probably soon after.
    From(u64),
    /// Among the sender's forgotten random IDs.
    AmongRandomIds,
    /// Anywhere in the history from below level 4, although the ID's date is in the window.
    BelowLevel4,
}

impl LookUp {
    fn place_of(&self, (id, created_at): Wanted) -> Place {
        let window_start = self.found.window_start;
        // This machine's clock may be slow.
        let latest = date_now().max(window_start) + MAX_DATE_LEAD_NANOS;
        let own_date = date_in(id).filter(|&date| date <= latest);
        let Some(date) = own_date.into_iter().chain(created_at).min() else {
            return match self.forgotten {
                Some(_) => Place::AmongRandomIds,
                None => Place::Nowhere,
            };
        };
        if window_start > 0 && date <= window_start {
            Place::From(date.saturating_sub(MAX_DATE_LEAD_NANOS))
        } else if created_at.is_none() && self.found.kept_since > 0 {
            Place::BelowLevel4
        } else {
            Place::Nowhere
        }
    }
}

impl Client {
    /// Like [`search_transfers`](Self::search_transfers) in the ID window, but also finds undated
    /// IDs of any age. [`Found::not_in_window`] lists only the IDs that may have been used and
    /// forgotten, for which [`find_transfers`](Self::find_transfers) would search the archive.
    pub async fn transfers_in_use(&self, sender: Option<Sender>, ids: &[Uuid]) -> Result<Found> {
        let mut in_use = self.look_up(sender, Scope::InUse, ids).await?;
        let mut doubtful = std::mem::take(&mut in_use.found.not_in_window);
        doubtful.retain(|&id| in_use.place_of((id, None)) != Place::Nowhere);
        in_use.found.not_in_window = doubtful;
        Ok(in_use.found)
    }

    /// Finds the entries that have used from 1 to 10,000 IDs, however long ago and with whichever
    /// date, oldest first. The search for an ID ends at a payment, so for an ID that was named by its date and
    /// then used again, see [`accepted_uses`](Self::accepted_uses). No money has moved under an ID for which this finds nothing. `sender` is
    /// as in a [`Search`](crate::Search). If it names nobody, only your own payment ends the search
    /// early, so name the sender if you can.
    ///
    /// If the sender has used random IDs with dates, the archive must be searched over all that
    /// time. So must the history from below level 4, for any ID that is not found elsewhere.
    /// This fails at once with [`Error::SearchTooLong`] if that would outlast the deadline.
    pub async fn find_transfers(&self, sender: Option<Sender>, ids: &[Uuid]) -> Result<Found> {
        self.find_transfers_during(sender, Period::default(), ids)
            .await
    }

    /// Like [`find_transfers`](Self::find_transfers), but searches the archive only for what was
    /// logged in a period. IDs that are still in use are found whenever they were logged.
    pub async fn find_transfers_during(
        &self,
        sender: Option<Sender>,
        period: Period,
        ids: &[Uuid],
    ) -> Result<Found> {
        let wanted: Vec<Wanted> = ids.iter().map(|&id| (id, None)).collect();
        Ok(self.find(sender, period, &wanted).await?.whole())
    }

    /// Finds every transfer of `sender` that was accepted under `id`, oldest first. Unlike
    /// [`find_transfers`](Self::find_transfers), this goes on to the archive after finding one, if
    /// the ID is random and an earlier use may have been forgotten.
    pub async fn accepted_uses(&self, sender: Sender, id: Uuid) -> Result<Vec<Entry>> {
        let sender = Some(self.exact_sender(sender).await?);
        let mut uses = self.find(sender, Period::default(), &[(id, None)]).await?;
        let in_use = &uses.in_use;
        if !accepted_ids(&in_use.found.entries).is_empty()
            && in_use.place_of((id, None)) == Place::AmongRandomIds
        {
            uses.archived = self
                .search_random(sender, in_use, &(0..=u64::MAX), &[id])
                .await?;
        }
        let mut entries = uses.whole().entries;
        entries.retain(|it| it.outcome == Some(Outcome::Accepted));
        Ok(entries)
    }

    /// Turns the operator's [`Sender::Own`] into [`Sender::Operator`]. A look-up with the first fails for
    /// an ID that the operator has only repeated for a bank. The second finds just what it sent itself.
    pub async fn exact_sender(&self, sender: Sender) -> Result<Sender> {
        let is_operator = sender == Sender::Own && !self.is_bank().await?;
        Ok(if is_operator {
            Sender::Operator
        } else {
            sender
        })
    }

    /// Looks the IDs up in the replicas' index, and then in the archive unless they were accepted.
    /// A refusal is not enough: it may be the late retry of a transfer that was paid.
    pub(crate) async fn find(
        &self,
        sender: Option<Sender>,
        period: Period,
        wanted: &[Wanted],
    ) -> Result<Uses> {
        let ids: Vec<Uuid> = wanted.iter().map(|&(id, _)| id).collect();
        let in_use = self.look_up(sender, Scope::InUse, &ids).await?;
        let mut accepted = self
            .paid_ids(sender, Scope::InUse, &in_use.found.entries)
            .await?;
        let paid_by_anyone = accepted_ids(&in_use.found.entries);
        let mut random = Vec::new();
        let mut dated = Vec::new();
        let mut unchecked = Vec::new();
        for &(id, date) in wanted.iter().filter(|(id, _)| !accepted.contains(id)) {
            match in_use.place_of((id, date)) {
                Place::Nowhere => {}
                Place::From(earliest) => {
                    dated.push((earliest, id));
                    unchecked.extend(date.is_none().then_some(id));
                }
                // Only an entry from below level 4 that was dated into the present window could be
                // hidden, and every look-up of a new incoming payment would search for one.
                Place::BelowLevel4 if paid_by_anyone.contains(&id) => {}
                Place::BelowLevel4 => unchecked.push(id),
                Place::AmongRandomIds => random.push(id),
            }
        }
        let until = period.until.map_or(u64::MAX, nanos_since_1970);
        let times = period.since.map_or(0, nanos_since_1970)..=until.min(in_use.found.window_start);
        let searches = async {
            let mut archived = self.search_random(sender, &in_use, &times, &random).await?;
            archived.extend(
                self.search_dated(sender, &times, dated, &mut accepted)
                    .await?,
            );
            let decided = match sender {
                Some(_) => decided_ids(in_use.found.entries.iter().chain(&archived)),
                None => accepted.clone(),
            };
            let unfound = wanted
                .iter()
                .filter(|it| it.1.is_none() && !decided.contains(&it.0));
            let old = unfound
                .filter_map(|&(id, _)| Some((date_in(id)?, id)))
                .filter(|&(date, _)| date <= in_use.found.window_start)
                .collect();
            archived.extend(
                self.search_before_dates(sender, &times, old, &mut accepted)
                    .await?,
            );
            if in_use.found.kept_since > 0 {
                unchecked.retain(|id| !accepted.contains(id));
                let times = *times.start()..=in_use.found.kept_since.min(*times.end());
                archived.extend(
                    self.search_random(sender, &in_use, &times, &unchecked)
                        .await?,
                );
            }
            archived.sort_by_key(|entry| entry.position);
            archived.dedup_by_key(|entry| entry.position);
            Ok(archived)
        };
        match searches.await {
            Ok(archived) => Ok(Uses { in_use, archived }),
            Err(Error::Unavailable(cause)) => Err(crate::error::search_failed(cause)),
            Err(error) => Err(error),
        }
    }

    /// The IDs among `found`, the result of a search of `scope`, whose search may stop: those that
    /// `sender` has paid under, or the caller if no sender is named. Anyone can use any ID, so another
    /// sender's payment says nothing about the one that is wanted.
    async fn paid_ids(
        &self,
        sender: Option<Sender>,
        scope: Scope,
        found: &[Entry],
    ) -> Result<HashSet<Uuid>> {
        let paid = accepted_ids(found);
        if sender.is_some() || paid.is_empty() {
            return Ok(paid);
        }
        let mut ids = Vec::from_iter(paid);
        ids.sort_unstable();
        let own = match self.get_transfers(Some(Sender::Own), scope, &ids).await {
            // The operator has only repeated one of them.
            Err(Error::Precondition(_)) => {
                let operator = Some(Sender::Operator);
                self.get_transfers(operator, scope, &ids).await?
            }
            own => own?,
        };
        Ok(accepted_ids(&own.found.entries))
    }

    async fn search_random(
        &self,
        sender: Option<Sender>,
        in_use: &LookUp,
        times: &RangeInclusive<u64>,
        ids: &[Uuid],
    ) -> Result<Vec<Entry>> {
        let Some((forgotten, epochs)) = &in_use.forgotten else {
            return Ok(Vec::new());
        };
        let since = *forgotten.start().max(times.start());
        let until = *forgotten.end().min(times.end());
        if ids.is_empty() || since > until {
            return Ok(Vec::new());
        }
        let share = (until - since + 1) as f64 / (forgotten.end() - forgotten.start() + 1) as f64;
        let needs = TIME_PER_EPOCH.mul_f64((f64::from(*epochs) * share).ceil() * ids.len() as f64);
        if needs > self.deadline {
            return Err(Error::SearchTooLong { needs });
        }
        let scope = Scope::During(Some(since), Some(until));
        Ok(self.look_up(sender, scope, ids).await?.found.entries)
    }

    /// Searches for version 7 IDs that were logged up to a day before the dates that they have in them.
    async fn search_before_dates(
        &self,
        sender: Option<Sender>,
        times: &RangeInclusive<u64>,
        dated: Vec<(u64, Uuid)>,
        paid: &mut HashSet<Uuid>,
    ) -> Result<Vec<Entry>> {
        let Some(&(latest, _)) = dated.iter().max() else {
            return Ok(Vec::new());
        };
        let days = dated
            .iter()
            .map(|&(date, id)| (date.saturating_sub(ALLOWED_LEAD_NANOS), id))
            .collect();
        let times = *times.start()..=latest.min(*times.end());
        self.search_dated(sender, &times, days, paid).await
    }

    /// Searches forward from each ID's earliest time in growing steps, until it is found
    /// [paid](Self::paid_ids). Such IDs are added to `paid`.
    async fn search_dated(
        &self,
        sender: Option<Sender>,
        times: &RangeInclusive<u64>,
        mut missing: Vec<(u64, Uuid)>,
        paid: &mut HashSet<Uuid>,
    ) -> Result<Vec<Entry>> {
        const FIRST_STEP: u64 = 4 * MAX_DATE_LEAD_NANOS;
        let mut entries = Vec::new();
        let mut since = *times.start();
        let mut step = FIRST_STEP;
        while let Some(&(earliest, _)) = missing.iter().min() {
            if earliest > since {
                since = earliest;
                step = FIRST_STEP;
            }
            let until = since.saturating_add(step).min(*times.end());
            if since > until {
                break;
            }
            let due = missing.iter().filter(|&&(earliest, _)| earliest <= until);
            let ids: Vec<Uuid> = due.map(|&(_, id)| id).collect();
            let scope = Scope::During(Some(since), Some(until));
            let found = self.look_up(sender, scope, &ids).await?.found.entries;
            paid.extend(self.paid_ids(sender, scope, &found).await?);
            missing.retain(|(_, id)| !paid.contains(id));
            entries.extend(found);
            since = until + 1;
            step = step.saturating_mul(8);
        }
        Ok(entries)
    }

    /// Calls `GetTransfers`, and then asks again for any attachments that its answer left out.
    pub(crate) async fn look_up(
        &self,
        sender: Option<Sender>,
        scope: Scope,
        ids: &[Uuid],
    ) -> Result<LookUp> {
        let mut first = self.get_transfers(sender, scope, ids).await?;
        let entries = &mut first.found.entries;
        let mut at_once = ANSWER_ATTACHMENTS;
        loop {
            let partial = entries.iter().filter(|it| it.omitted_attachment.is_some());
            let ids = BTreeSet::from_iter(partial.filter_map(|it| Some(it.transfer()?.id)));
            if ids.is_empty() {
                return Ok(first);
            } else if at_once == 0 {
                let why = "some attachments could not be read; name the sender, and try again";
                return Err(Error::Unavailable(why.into()));
            }
            let mut whole = HashMap::new();
            for ids in Vec::from_iter(ids).chunks(PARALLEL_CALLS * at_once) {
                let calls = ids
                    .chunks(at_once)
                    .map(|ids| self.get_transfers(sender, scope, ids));
                let again = futures::future::try_join_all(calls).await?;
                let again = again
                    .into_iter()
                    .flat_map(|it| it.found.entries)
                    .filter(|it| it.omitted_attachment.is_none());
                whole.extend(again.map(|it| (it.position, it)));
            }
            for entry in entries.iter_mut() {
                if let Some(found) = whole.get(&entry.position) {
                    entry.clone_from(found);
                }
            }
            // Any that still lack theirs have IDs that several senders have used.
            at_once /= 16;
        }
    }

    /// Makes one call to `GetTransfers`.
    async fn get_transfers(
        &self,
        sender: Option<Sender>,
        scope: Scope,
        ids: &[Uuid],
    ) -> Result<LookUp> {
        let (since, until) = match scope {
            Scope::InUse => (None, None),
            Scope::During(since, until) => (since, until),
        };
        let read = self.read(ids.len(), move |services| async move {
            let request = api::GetTransfersRequest {
                ids: ids.iter().copied().map(id_to_wire).collect(),
                own_only: sender == Some(Sender::Own),
                sender_bank: sender.and_then(Sender::to_wire),
                since,
                until,
                include_kept: matches!(scope, Scope::InUse),
                ..Default::default()
            };
            let answer = services.ledger.get_transfers(request).await?;
            LookUp::from_wire(answer.view()).ok_or_else(Failure::bad_answer)
        });
        let mut answer = read.await?;
        // A replica of 0.6.0 adds the banks' transfers that the operator has repeated.
        if sender == Some(Sender::Operator) {
            answer.found.entries.retain(|it| it.sender_bank.is_none());
        }
        Ok(answer)
    }
}

impl LookUp {
    fn from_wire(wire: &api::GetTransfersResponseView) -> Option<Self> {
        let window_start = wire.window_start;
        let kept_since = wire.forgotten.kept_since;
        let old = &wire.forgotten;
        let forgotten = (old.epochs > 0).then_some((old.since..=old.until, old.epochs));
        let not_in_window = wire.not_in_window.iter().map(|id| id_from_wire(id));
        Some(Self {
            found: Found {
                entries: Entry::all_from_wire(&wire.entries)?,
                not_in_window: not_in_window.collect::<Option<_>>()?,
                window_start,
                kept_since: kept_since.map_or(window_start, |time| time.min(window_start)),
                level_4_since: kept_since,
                // The first is false below level 6, where the second may be unknown to the replica.
                refuses_early_ids: old.may_need_id_checked && !old.has_unchecked_early_ids,
            },
            may_need_checks: wire.forgotten.may_need_id_checked,
            has_unchecked_early_ids: wire.forgotten.has_unchecked_early_ids,
            forgotten,
        })
    }
}

/// The uses of some IDs that the ledger still knows of, and those that only the archive has.
pub(crate) struct Uses {
    pub in_use: LookUp,
    pub archived: Vec<Entry>,
}

impl Uses {
    /// Both kinds together, oldest first.
    pub fn whole(self) -> Found {
        let mut found = self.in_use.found;
        found.entries.extend(self.archived);
        found.entries.sort_by_key(|entry| entry.position);
        found.entries.dedup_by_key(|entry| entry.position);
        found.not_in_window.clear();
        found
    }
}

/// The IDs of the entries that were not refused as too old, which says nothing of earlier uses.
fn decided_ids<'a>(entries: impl Iterator<Item = &'a Entry>) -> HashSet<Uuid> {
    entries
        .filter(|entry| entry.outcome != Some(Outcome::TooOld))
        .filter_map(Entry::transfer)
        .map(|transfer| transfer.id)
        .collect()
}

fn accepted_ids(entries: &[Entry]) -> HashSet<Uuid> {
    let accepted = entries
        .iter()
        .filter(|entry| entry.outcome == Some(Outcome::Accepted));
    accepted
        .filter_map(Entry::transfer)
        .map(|transfer| transfer.id)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = MAX_DATE_LEAD_NANOS;

    /// Where a ledger is searched for a version 7 ID with this date.
    fn place(kept_since: u64, window_start: u64, date: u64) -> Place {
        let look_up = LookUp {
            found: Found {
                entries: Vec::new(),
                not_in_window: Vec::new(),
                window_start,
                kept_since,
                level_4_since: Some(kept_since),
                refuses_early_ids: false,
            },
            may_need_checks: false,
            has_unchecked_early_ids: false,
            forgotten: Some((0..=window_start, 1)),
        };
        let id = Uuid::from_u64_pair((date / 1_000_000) << 16 | 0x7000, 1 << 63);
        look_up.place_of((id, None))
    }

    #[test]
    fn a_new_id_needs_no_search_on_a_ledger_that_was_founded_at_level_4() {
        let now = date_now();
        assert!(place(0, now - 24 * HOUR, now) == Place::Nowhere);
    }

    #[test]
    fn a_slow_clock_does_not_make_an_old_id_look_random() {
        let date = date_now() + 48 * HOUR;
        let place = place(date + HOUR, date + HOUR, date);
        assert!(matches!(place, Place::From(since) if since <= date));
    }

    #[test]
    fn an_id_that_was_dated_days_ahead_at_level_3_is_searched_for_on_that_day() {
        let now = date_now();
        for kept_since in [now - 24 * HOUR, now - 2400 * HOUR] {
            let place = place(kept_since, now - 24 * HOUR, now - 2 * HOUR);
            assert!(place == Place::BelowLevel4, "it would be paid again");
        }
    }
}
