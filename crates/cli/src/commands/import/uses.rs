//! Finds the entries that earlier runs logged under a file's IDs, whoever sent them.
//!
//! Unless a line is named by its date, no date that the user gives limits a search, because a later date would then hide a
//! payment. A [marker](super::markers) limits it instead: no line is older than its name's marker,
//! and a name with no marker has no lines, except in the history from below level 4.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use mendlog_client::{
    AccountId, Client, Entry, Error, Found, Outcome, Period, Receipt, Sender, Transfer, Uuid,
};
use mendlog_ledger::TransferId;

use super::LINES_PER_REQUEST;
use super::derived_id::{DerivedId, may_be_derived};
use super::senders::Senders;

type Result<T = ()> = mendlog_client::Result<T>;

/// How long before its earliest known line a run that left no marker is taken to have begun.
const LONGEST_UNMARKED_RUN: Duration = Duration::from_secs(24 * 3600);

/// How long before its date a search for a transfer begins. The replica adds any longer lead that it has allowed.
const LONGEST_DATE_LEAD: Duration = Duration::from_secs(3600);

/// What became of an ID in an earlier run.
#[derive(Clone, Copy)]
pub struct Use {
    /// Whether the transfer was accepted.
    pub accepted: bool,
    /// Whether it was chained to the next.
    pub linked: bool,
    /// Whether it was funding.
    pub funding: bool,
    /// The transfer's date, or the entry's time if it had none.
    pub date: u64,
    /// The entry's time.
    pub time: u64,
}

/// Why the replicas are asked about a chain.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Asking {
    /// One of its IDs is known to be used.
    Used,
    /// It has a post or a void, which the hold's other bank may have sent. No look-up shows all of those.
    Closes,
    /// The same, but only the ID window is searched.
    ClosesUnderDerivedId,
}

/// The earlier uses of IDs.
pub struct Uses {
    client: Client,
    senders: Senders,
    entries: HashMap<Uuid, Vec<Entry>>,
    /// When each ID was first logged, also by the transfers that `entries` leaves out as other legs.
    first_seen: HashMap<Uuid, u64>,
    used_by_others: HashSet<Uuid>,
    name_markers: Vec<Entry>,
    /// When the ID window began at the last look-up, or 0 if it covered the whole log.
    window_start: u64,
    /// The time after which every marker is found without the archive.
    kept_since: u64,
    /// When the ledger reached level 4, if it has.
    level_4_since: Option<u64>,
    /// See [`Found::refuses_early_ids`].
    refuses_early_ids: bool,
}

impl Uses {
    /// Starts with no uses known.
    pub fn new(client: &Client, senders: Senders) -> Self {
        Self {
            client: client.clone(),
            senders,
            entries: HashMap::new(),
            first_seen: HashMap::new(),
            used_by_others: HashSet::new(),
            name_markers: Vec::new(),
            window_start: 0,
            kept_since: 0,
            level_4_since: None,
            refuses_early_ids: false,
        }
    }

    /// Whose IDs are searched.
    pub fn senders(&self) -> &Senders {
        &self.senders
    }

    /// Whose IDs are searched, to add to them.
    pub fn senders_mut(&mut self) -> &mut Senders {
        &mut self.senders
    }

    /// The entry that used `id`. Of several, the first that was accepted counts.
    fn entry(&self, id: Uuid) -> Option<&Entry> {
        let entries = self.entries.get(&id)?.iter();
        entries.min_by_key(|it| (!is_accepted(it), it.position))
    }

    /// The transfer that used `id`.
    pub fn transfer(&self, id: Uuid) -> Option<&Transfer> {
        self.entry(id)?.transfer()
    }

    /// What became of `id`.
    pub fn of(&self, id: Uuid) -> Option<Use> {
        let entry = self.entry(id)?;
        let transfer = entry.transfer()?;
        Some(Use {
            accepted: is_accepted(entry),
            linked: transfer.linked,
            funding: transfer.funding,
            date: transfer.created_at.unwrap_or(entry.time),
            time: entry.time,
        })
    }

    /// Whether a transfer with `id` was accepted.
    pub fn is_accepted(&self, id: Uuid) -> bool {
        self.of(id).is_some_and(|it| it.accepted)
    }

    /// Whether a transfer with the ID and the debit account of `line` was accepted. Another bank's leg of
    /// the same payment must not end the search for this one.
    pub fn has_paid_leg(&self, line: &Transfer) -> bool {
        self.accepted(line.id).any(|it| it.debit == line.debit)
    }

    /// The transfers that were accepted under `id`.
    pub fn accepted(&self, id: Uuid) -> impl Iterator<Item = &Transfer> {
        let entries = self.entries.get(&id).into_iter().flatten();
        entries
            .filter(|it| is_accepted(it))
            .filter_map(Entry::transfer)
    }

    /// The name's markers that [`find_marked`](Self::find_marked) has found.
    pub fn name_markers(&self) -> &[Entry] {
        &self.name_markers
    }

    /// The history whose markers may have been forgotten although they had no date.
    pub fn unkept(&self) -> Option<Period> {
        (self.kept_since > 0).then(|| Period {
            since: None,
            until: Some(time(self.kept_since)),
        })
    }

    /// Whether a sender other than the caller has used `id`.
    pub fn is_used_by_other(&self, id: Uuid) -> bool {
        self.used_by_others.contains(&id)
    }

    /// Whether the entry that counts for `id` is a bank's and the caller the operator, or the reverse.
    pub fn was_sent_by_other(&self, id: Uuid) -> bool {
        self.entry(id)
            .is_some_and(|it| it.sender_bank.is_some() != self.senders.is_bank())
    }

    /// Whether an entry with this time may have left the ID window.
    pub fn is_before_window(&self, time: u64) -> bool {
        time <= self.window_start
    }

    /// The end of the history in which a release before level 3, which logged no marker, may have
    /// imported a file. `None` if the ledger was founded at level 4.
    pub fn unmarked_until(&self) -> Option<u64> {
        Some(self.level_4_since.unwrap_or(u64::MAX)).filter(|&it| it > 0)
    }

    /// When the first of `lines` to run was logged.
    pub fn earliest<'a>(&self, lines: impl IntoIterator<Item = &'a Transfer>) -> Option<u64> {
        let entries = lines.into_iter().filter_map(|it| self.entries.get(&it.id));
        entries.flatten().map(|it| it.time).min()
    }

    /// The replicas' answer for each of `lines`, unless its chain is still to be sent.
    pub async fn receipts(&self, lines: &[Transfer]) -> Result<Vec<Option<Receipt>>> {
        // Each kind of chain is asked about in a call of its own, so that it gets no longer a search than it needs.
        let mut calls = BTreeMap::<Asking, (u64, Vec<usize>)>::new();
        let mut start = 0;
        for chain in lines.split_inclusive(|it| !it.linked) {
            if let Some((asking, since)) = self.why_ask(chain) {
                let call = calls.entry(asking).or_insert((since, Vec::new()));
                call.0 = call.0.min(since);
                call.1.extend(start..start + chain.len());
            }
            start += chain.len();
        }
        let mut receipts = vec![None; lines.len()];
        for (since, indexes) in calls.into_values() {
            let asked = Vec::from_iter(indexes.iter().map(|&it| lines[it].clone()));
            let found = self.client.earlier_receipts_since(&asked, time(since));
            for (index, receipt) in indexes.into_iter().zip(found.await?) {
                receipts[index] = receipt;
            }
        }
        Ok(receipts)
    }

    /// Why the replicas must be asked about a chain, if they must, and from when to search the archive.
    fn why_ask(&self, chain: &[Transfer]) -> Option<(Asking, u64)> {
        let seen = chain.iter().filter_map(|it| self.first_seen.get(&it.id));
        let first = seen.min().copied();
        let closes = chain.iter().any(|it| it.kind.hold_id().is_some());
        match (closes, chain.iter().any(may_be_derived), first) {
            // The other bank may have sent it before any use that has been seen.
            (true, false, _) => Some((Asking::Closes, 0)),
            (_, _, Some(first)) => Some((Asking::Used, first)),
            // Nothing bounds the search for a derived ID, since the other bank's markers cannot be read.
            (true, true, None) => Some((Asking::ClosesUnderDerivedId, self.window_start + 1)),
            (false, _, None) => None,
        }
    }

    /// Finds the uses of the IDs of `lines` that the ledger remembers, and those that the archive
    /// has in `period`, by every sender who could have sent them.
    pub async fn find(&mut self, lines: &[Transfer], period: Option<Period>) -> Result {
        self.find_from(self.senders.own(), &Vec::from_iter(lines), period)
            .await?;
        for (bank, indexes) in self.senders.by_bank(lines) {
            let lines: Vec<_> = indexes.iter().map(|&it| &lines[it]).collect();
            self.find_from(self.senders.other(bank), &lines, period)
                .await?;
        }
        Ok(())
    }

    /// Like [`find`](Self::find), for one sender. A line that is known to be refused is still
    /// searched for, since the refusal may be a late retry of a payment.
    pub async fn find_from(
        &mut self,
        sender: Sender,
        lines: &[&Transfer],
        period: Option<Period>,
    ) -> Result {
        let unpaid = lines.iter().filter(|it| !self.has_paid_leg(it));
        for lines in Vec::from_iter(unpaid).chunks(LINES_PER_REQUEST) {
            let ids: Vec<Uuid> = lines.iter().map(|it| it.id).collect();
            let debits: HashSet<_> = lines.iter().map(|it| (it.id, it.debit)).collect();
            for entry in self.search(sender, &ids, period).await?.entries {
                let Some(&Transfer { id, debit, .. }) = entry.transfer() else {
                    continue;
                };
                let first = self.first_seen.entry(id).or_insert(entry.time);
                *first = entry.time.min(*first);
                if sender != self.senders.own() {
                    // A payment that is passed on keeps its UETR, but debits another account.
                    if !debits.contains(&(id, debit)) {
                        continue;
                    }
                    // The operator's own entries are found under their banks' IDs too.
                    if entry.sender_bank.is_some() != self.senders.is_bank() {
                        self.used_by_others.insert(id);
                    }
                }
                let known = self
                    .entries
                    .entry(id)
                    .or_insert_with(|| Vec::with_capacity(1));
                if known.iter().all(|it| it.position != entry.position) {
                    known.push(entry);
                }
            }
        }
        Ok(())
    }

    /// Whether `id` is of version 7, is dated in the ID window, and has no use that the ledger has forgotten and would not refuse.
    fn is_new(&self, id: Uuid) -> bool {
        let date = TransferId(id.as_u128()).date();
        // An ID that is dated further ahead counts as a random one.
        let latest = SystemTime::now() + LONGEST_DATE_LEAD;
        self.refuses_early_ids
            && !self.entries.contains_key(&id)
            && date.is_some_and(|it| !self.is_before_window(it.0) && time(it.0) <= latest)
    }

    /// Searches the archive for lines that give their own IDs. One that is named by its date can have run
    /// only since then, and so needs no search while that date is in the ID window.
    pub async fn find_given(&mut self, sender: Sender, lines: &[&Transfer]) -> Result {
        let (mut named, mut others): (Vec<_>, Vec<_>) =
            lines.iter().partition(|it| it.named_by_date);
        others.retain(|it: &&Transfer| !self.is_new(it.id));
        self.find_from(sender, &others, Some(Period::default()))
            .await?;
        named.retain(|it: &&Transfer| it.created_at.is_some_and(|it| self.is_before_window(it)));
        let Some(earliest) = named.iter().filter_map(|it| it.created_at).min() else {
            return Ok(());
        };
        let start = earliest.saturating_sub(LONGEST_DATE_LEAD.as_nanos() as u64);
        self.find_from(sender, &named, Some(since(start))).await
    }

    /// Searches the archive for `lines`, which `sender` logs only after `marker`. Returns when that
    /// sender's first run began, if it had one.
    pub async fn find_marked(
        &mut self,
        sender: Sender,
        marker: Uuid,
        lines: &[&Transfer],
    ) -> Result<Option<u64>> {
        let mut markers = self.search(sender, &[marker], None).await?;
        if let Some(unkept) = self.unkept() {
            markers = self.search(sender, &[marker], Some(unkept)).await?;
            self.find_unmarked(sender, lines, unkept).await?;
        }

        let marked = markers.entries.iter().map(|it| it.time).min();
        self.name_markers.extend(markers.entries);
        let began = match self.earliest(lines.iter().copied()) {
            Some(first) if marked.is_none_or(|marked| first < marked) => {
                Some(start_of_unmarked(first))
            }
            _ => marked,
        };
        if let Some(began) = began.filter(|&it| self.is_before_window(it)) {
            self.find_from(sender, lines, Some(since(began))).await?;
        }
        Ok(began)
    }

    /// Searches the `unkept` period for a run by a release before level 3, which logged no marker.
    ///
    /// This makes the widest search that fits in the deadline. Lines run in order, so any run of the
    /// file has logged the first.
    async fn find_unmarked(
        &mut self,
        sender: Sender,
        lines: &[&Transfer],
        unkept: Period,
    ) -> Result {
        match self.find_from(sender, lines, Some(unkept)).await {
            Err(Error::SearchTooLong { .. }) => {
                self.find_from(sender, &lines[..1], Some(unkept)).await
            }
            searched => searched,
        }
    }

    /// Finds the uses of the IDs that follow each of `lasts` among its identical lines. Lines run in
    /// order, so it looks further only where the last ID that it tried has been used.
    pub async fn find_repeats(
        &mut self,
        mut lasts: Vec<(&Transfer, DerivedId)>,
        period: Option<Period>,
    ) -> Result {
        let mut step = 1;
        while !lasts.is_empty() {
            lasts.retain(|(_, last)| last.repeat == 0 || self.of(last.id()).is_some());
            let mut further = Vec::new();
            for (line, last) in &mut lasts {
                for _ in 0..step {
                    last.repeat += 1;
                    further.push(line.clone().with_id(last.id()));
                }
            }
            self.find(&further, period).await?;
            step *= 2;
        }
        Ok(())
    }

    /// Finds markers by their IDs, from every sender who can debit the account beside each.
    pub async fn find_markers(
        &mut self,
        wanted: BTreeSet<(AccountId, Uuid)>,
        period: Option<Period>,
    ) -> Result<HashMap<Uuid, Transfer>> {
        // `None` stands for the caller, and a bank for whoever else can debit its accounts.
        let mut by_bank = BTreeMap::<Option<u32>, BTreeSet<Uuid>>::new();
        for (account, id) in wanted {
            for bank in [None, self.senders.bank_of(account)] {
                by_bank.entry(bank).or_default().insert(id);
            }
        }
        let mut markers = HashMap::new();
        for (bank, ids) in by_bank {
            let sender = bank.map_or(self.senders.own(), |it| self.senders.other(it));
            for ids in Vec::from_iter(ids).chunks(LINES_PER_REQUEST) {
                let found = self.search(sender, ids, period).await?.entries;
                let found = found.iter().filter_map(Entry::transfer);
                markers.extend(found.map(|it| (it.id, it.clone())));
            }
        }
        Ok(markers)
    }

    async fn search(
        &mut self,
        sender: Sender,
        ids: &[Uuid],
        period: Option<Period>,
    ) -> Result<Found> {
        let sender = Some(sender);
        let found = match period {
            Some(period) => {
                self.client
                    .find_transfers_during(sender, period, ids)
                    .await?
            }
            None => self.client.transfers_in_use(sender, ids).await?,
        };
        self.window_start = found.window_start;
        self.kept_since = found.kept_since;
        self.level_4_since = found.level_4_since;
        self.refuses_early_ids = found.refuses_early_ids;
        Ok(found)
    }
}

/// The period from a time in nanoseconds until now.
pub fn since(nanoseconds: u64) -> Period {
    Period {
        since: Some(time(nanoseconds)),
        until: None,
    }
}

/// When a run that left no marker is taken to have begun, if it logged a line at `time`.
pub fn start_of_unmarked(time: u64) -> u64 {
    time.saturating_sub(LONGEST_UNMARKED_RUN.as_nanos() as u64)
}

/// A time in nanoseconds since 1970.
pub fn time(nanoseconds: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_nanos(nanoseconds)
}

fn is_accepted(entry: &Entry) -> bool {
    entry.outcome == Some(Outcome::Accepted)
}
