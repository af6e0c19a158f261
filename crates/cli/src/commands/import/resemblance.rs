//! Finds the lines of a file that may be paid lines which have been altered.
//!
//! A spreadsheet rewrites what it takes for a number or a date: `000417` becomes `417`, and `1-2`
//! becomes `02-Jan`. The line then has a new derived ID, and would be paid again. No list of such
//! rewrites could be complete, so a new line is suspect whenever its import's name has paid a similar
//! line that the file no longer has.
//!
//! The accounts' statements show what has been paid. An entry there is this name's if its ID is one
//! that the name derives from the entry's own contents, or if a run of the name sent it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use mendlog_client::{
    AccountId, Client, Entry, Error, Period, Result, Transfer, TransferKind, Uuid,
};

use super::derived_id::{DerivedId, may_be_derived};
use super::records::Fault;
use super::sheet::Lines;
use super::uses::{Uses, since, time};
use super::{LINES_PER_REQUEST, markers};

const STATEMENTS_AT_ONCE: usize = 16;

/// How many digits of a number a spreadsheet keeps.
const SPREADSHEET_DIGITS: u32 = 15;

/// The parts of the ledger's history in which a name may have paid lines.
#[derive(Clone, Copy)]
pub struct History {
    /// When the name's first known run began.
    pub began: Option<u64>,
    /// Until when it may have had runs that left no marker. Only a statement shows such a run, if
    /// all its lines have since been altered.
    pub unmarked_until: Option<u64>,
}

impl History {
    /// Those parts, without overlap.
    pub fn periods(self) -> Vec<Period> {
        match (self.began, self.unmarked_until) {
            (Some(began), Some(until)) if began <= until => vec![since(0)],
            (began, until) => began
                .map(since)
                .into_iter()
                .chain(until.map(up_to))
                .collect(),
        }
    }

    /// One period that covers them all.
    fn whole(self) -> Period {
        match self.periods()[..] {
            [only] => only,
            _ => since(0),
        }
    }
}

fn up_to(nanoseconds: u64) -> Period {
    Period {
        until: Some(time(nanoseconds)),
        ..since(0)
    }
}

/// Both accounts of a transfer, with its amount or its reference. Transfers that have one of
/// these in common resemble each other.
#[derive(PartialEq, Eq, Hash)]
enum Likeness<'a> {
    Amount {
        debit: AccountId,
        credit: u64,
        amount: u64,
    },
    Reference {
        debit: AccountId,
        credit: u64,
        reference: &'a str,
    },
}

/// The likenesses of `transfer`, if it had these accounts and this amount. A post or a void has
/// none, because a hold closes only once.
fn likenesses(
    transfer: &Transfer,
    debit: u64,
    credit: u64,
    amount: u64,
) -> impl Iterator<Item = Likeness<'_>> {
    let debit = AccountId(debit);
    let reference = transfer.reference.as_str();
    let can_repeat = matches!(
        transfer.kind,
        TransferKind::Immediate | TransferKind::Hold { .. }
    );
    let by_amount = can_repeat.then_some(Likeness::Amount {
        debit,
        credit,
        amount,
    });
    let by_reference = (can_repeat && !reference.is_empty()).then_some(Likeness::Reference {
        debit,
        credit,
        reference,
    });
    by_amount.into_iter().chain(by_reference)
}

/// The place value of the last digit of `number` that a spreadsheet keeps.
fn last_kept_unit(number: u64) -> u64 {
    let digits = number.checked_ilog10().unwrap_or(0) + 1;
    10_u64.pow(digits.saturating_sub(SPREADSHEET_DIGITS))
}

/// The other numbers that a spreadsheet may have saved as `saved`.
fn originals(saved: u64) -> impl Iterator<Item = u64> {
    let unit = last_kept_unit(saved);
    let may_be_altered = saved.is_multiple_of(unit) || saved as f64 as u64 == saved;
    let reach = if may_be_altered { unit - 1 } else { 0 };
    let near = saved.saturating_sub(reach)..=saved.saturating_add(reach);
    near.filter(move |&it| it != saved && as_saved(it).contains(&saved))
}

/// A number, and what spreadsheets make of it if it is long: some cut it off, and some round it.
fn as_saved(number: u64) -> Vec<u64> {
    let unit = last_kept_unit(number);
    let rounded = number.saturating_add(unit / 2) / unit * unit;
    let mut forms = vec![number, number / unit * unit, rounded, number as f64 as u64];
    forms.dedup();
    forms
}

/// The numbers of the lines that have not run, by their likenesses.
struct NewLines<'a>(HashMap<Likeness<'a>, Vec<u64>>);

impl<'a> NewLines<'a> {
    fn new(lines: &'a Lines<Transfer>, uses: &Uses) -> Self {
        let mut numbers = HashMap::<_, Vec<u64>>::new();
        for (line, &number) in lines.items.iter().zip(&lines.numbers) {
            if uses.of(line.id).is_none() {
                for likeness in likenesses(line, line.debit.0, line.credit.0, line.amount) {
                    numbers.entry(likeness).or_default().push(number);
                }
            }
        }
        Self(numbers)
    }

    /// The groups of lines that resemble `paid`.
    fn like(&self, paid: &'a Transfer) -> Vec<(&Likeness<'a>, &Vec<u64>)> {
        let mut groups = Vec::new();
        for debit in as_saved(paid.debit.0) {
            for credit in as_saved(paid.credit.0) {
                for amount in as_saved(paid.amount) {
                    let all = likenesses(paid, debit, credit, amount);
                    groups.extend(all.filter_map(|it| self.0.get_key_value(&it)));
                }
            }
        }
        groups
    }

    /// A fault for each line that resembles one of `payments`.
    fn resembling(&self, payments: Vec<&'a Transfer>) -> Vec<(u64, Fault)> {
        let mut faults = BTreeMap::new();
        let mut reported = HashSet::new();
        for paid in payments {
            for (likeness, numbers) in self.like(paid) {
                if !reported.insert(likeness) {
                    continue;
                }
                let fault = format!(
                    "it resembles a paid line that the file no longer has: {} from {} to {}, with the reference {:?}",
                    paid.amount, paid.debit, paid.credit, paid.reference
                );
                faults.extend(numbers.iter().map(|&number| (number, fault.clone())));
            }
        }
        faults.into_iter().collect()
    }
}

/// The payments in the statements that may be a file's unsent lines.
#[derive(Default)]
pub struct Suspects {
    /// Those that resemble such a line, and that the file lacks.
    similar: Vec<Entry>,
    /// The time of the earliest one that has such a line's own ID. A search by ID can overlook a
    /// run that left no marker.
    pub overlooked: Option<u64>,
}

impl Suspects {
    /// Reads the statements for `history` of the accounts that the unsent `lines` debit.
    pub async fn read(
        client: &Client,
        uses: &mut Uses,
        lines: &Lines<Transfer>,
        history: History,
    ) -> Result<Self> {
        let new_lines = NewLines::new(lines, uses);
        let in_file: HashSet<Uuid> = lines.items.iter().map(|it| it.id).collect();
        let unsent = lines.items.iter().filter(|it| uses.of(it.id).is_none());
        let unsent_ids: HashSet<_> = unsent.clone().map(|it| (it.id, it.debit)).collect();
        let is_suspect = |paid: &Transfer| match in_file.contains(&paid.id) {
            true => may_be_derived(paid) && unsent_ids.contains(&(paid.id, paid.debit)),
            false => !new_lines.like(paid).is_empty(),
        };
        let mut accounts: BTreeSet<AccountId> = unsent.map(|it| it.debit).collect();
        let saved = accounts.clone().into_iter();
        let mut unsaved = saved
            .flat_map(|it| originals(it.0))
            .map(AccountId)
            .peekable();
        while unsaved.peek().is_some() {
            let ids: Vec<AccountId> = unsaved.by_ref().take(LINES_PER_REQUEST).collect();
            for state in client.accounts(&ids).await? {
                accounts.insert(state.account.id);
                uses.senders_mut().add(state.account.id, state.account.bank);
            }
        }
        let mut suspects = Self::default();
        for period in history.periods() {
            let entries: Vec<Entry> = stream::iter(&accounts)
                .map(|&account| entries_of(client, account, period, &is_suspect))
                .buffered(STATEMENTS_AT_ONCE)
                .try_concat()
                .await?;
            for entry in entries {
                let time = entry.time;
                if entry.transfer().is_some_and(|it| in_file.contains(&it.id)) {
                    suspects.overlooked = Some(suspects.overlooked.unwrap_or(time).min(time));
                } else {
                    suspects.similar.push(entry);
                }
            }
        }
        Ok(suspects)
    }

    /// The lines that have not run, and resemble one that `name` paid and the file lacks.
    pub async fn altered_lines(
        &self,
        uses: &mut Uses,
        lines: &Lines<Transfer>,
        name: &str,
        history: History,
    ) -> Result<Vec<(u64, Fault)>> {
        if self.similar.is_empty() {
            return Ok(Vec::new());
        }
        let mut of_name = self.derived_from(name, uses, history).await?;
        of_name.extend(self.sent_under(name, uses, history).await?);
        Ok(NewLines::new(lines, uses).resembling(of_name))
    }

    /// The suspects that a run of `name` sent, whatever their IDs.
    async fn sent_under(
        &self,
        name: &str,
        uses: &mut Uses,
        history: History,
    ) -> Result<Vec<&Transfer>> {
        let is_recent = |entry: &&Entry| history.began.is_some_and(|it| it <= entry.time);
        let recent = self.similar.iter().filter(is_recent);
        let marker_of = |entry: &Entry| markers::of_run(name, entry.client_id).id;
        let wanted = recent
            .clone()
            .filter_map(|it| Some((it.transfer()?.debit, marker_of(it))));
        let period = uses.unkept().and(history.began.map(since));
        let runs = uses.find_markers(wanted.collect(), period).await?;

        // A bank is not shown the operator's client IDs. But from level 4, an import claims each line that gives
        // its own ID, so a payment of the operator's that has no claim is in no file.
        let is_hidden = |entry: &Entry| entry.client_id.is_nil();
        let claim_of = |it: &Transfer| (it.debit, markers::claim_on_line(it).id);
        let hidden = recent.clone().filter(|it| is_hidden(it));
        let wanted = hidden
            .filter_map(Entry::transfer)
            .filter(|it| !may_be_derived(it));
        let claims = uses.find_markers(wanted.map(claim_of).collect(), history.began.map(since));
        let claims = claims.await?;
        let may_be_imported = |entry: &Entry| {
            let is_unclaimable = history.unmarked_until.is_some_and(|it| entry.time <= it);
            entry.transfer().is_some_and(|it| {
                !may_be_derived(it) && (is_unclaimable || claims.contains_key(&claim_of(it).1))
            })
        };
        // Earlier releases marked only a name's first run.
        let is_from_client_of = |entry: &Entry, marker: &Entry| {
            marker.sender_bank == entry.sender_bank
                && marker.client_id == entry.client_id
                && marker.position < entry.position
                && (!is_hidden(entry) || may_be_imported(entry))
        };
        let is_of_name = |entry: &&Entry| {
            runs.contains_key(&marker_of(entry))
                || uses
                    .name_markers()
                    .iter()
                    .any(|it| is_from_client_of(entry, it))
        };
        Ok(recent
            .filter(is_of_name)
            .filter_map(Entry::transfer)
            .collect())
    }

    /// The suspects whose IDs were derived from `name`.
    async fn derived_from(
        &self,
        name: &str,
        uses: &mut Uses,
        history: History,
    ) -> Result<Vec<&Transfer>> {
        let similar = self.similar.iter().filter_map(Entry::transfer);
        let mut by_contents = HashMap::new();
        for paid in similar.clone().filter(|it| may_be_derived(it)) {
            let contents = DerivedId::first(name, paid).contents;
            by_contents.insert(
                contents,
                (
                    paid,
                    DerivedId {
                        contents,
                        repeat: 0,
                    },
                ),
            );
        }
        uses.find_repeats(
            by_contents.values().copied().collect(),
            Some(history.whole()),
        )
        .await?;
        let mut of_name = HashSet::new();
        for &contents in by_contents.keys() {
            let ids = (1..).map(|repeat| DerivedId { contents, repeat }.id());
            of_name.extend(ids.take_while(|&id| uses.of(id).is_some()));
        }
        Ok(similar.filter(|it| of_name.contains(&it.id)).collect())
    }
}

/// What a line says of its payment, apart from its ID and date.
pub fn contents(it: &Transfer) -> (AccountId, AccountId, u64, &str) {
    (it.debit, it.credit, it.amount, &it.reference)
}

/// The lines that have not run, and resemble a payment whose ID the file now gives to another line.
pub fn displaced_lines(uses: &Uses, lines: &Lines<Transfer>) -> Vec<(u64, Fault)> {
    let mut displaced = Vec::new();
    for line in &lines.items {
        displaced.extend(
            uses.accepted(line.id)
                .filter(|it| contents(it) != contents(line)),
        );
    }
    if displaced.is_empty() {
        return Vec::new();
    }
    NewLines::new(lines, uses).resembling(displaced)
}

/// The entries in an account's statement for `period` whose transfers are `wanted`.
async fn entries_of(
    client: &Client,
    account: AccountId,
    period: Period,
    wanted: &impl Fn(&Transfer) -> bool,
) -> Result<Vec<Entry>> {
    let limit = LINES_PER_REQUEST as u32;
    let mut found = Vec::new();
    let mut before = None;
    loop {
        let entries = match client
            .statement_during(account, period, before, limit)
            .await
        {
            // The caller cannot debit an account that it cannot read.
            Err(Error::NotFound(_)) => return Ok(found),
            page => page?.entries,
        };
        let is_wanted = |entry: &&Entry| entry.transfer().is_some_and(wanted);
        found.extend(entries.iter().filter(is_wanted).cloned());
        if entries.len() < LINES_PER_REQUEST {
            return Ok(found);
        }
        before = entries.last().map(|it| it.position);
    }
}
