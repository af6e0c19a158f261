//! Judges answers by the promises alone. It knows the log and what each sender was told, and nothing of keys,
//! the ID window or the archive.

use std::collections::BTreeMap;

use mendlog_base::{Level, Position};
use mendlog_ledger::{AccountId, BankId, Caller, Outcome, Transfer, TransferKind};
use mendlog_state::{FirstUse, Query, Stage};

/// A transfer's entry.
#[derive(Clone, Copy)]
pub struct Logged {
    pub position: Position,
    pub sender: Caller,
    pub transfer: Transfer,
    pub outcome: Outcome,
}

pub struct Oracle {
    log: Vec<Logged>,
    /// When the accounts were opened that were not open from the start.
    opened: BTreeMap<u64, Position>,
    freed: Vec<Transfer>,
    story: String,
}

pub fn bank_of(account: AccountId) -> Caller {
    Caller::Bank(BankId(account.0 as u32 % 3 + 1))
}

fn is_post(transfer: &Transfer) -> bool {
    matches!(transfer.kind, TransferKind::Post { .. })
}

fn unlinked(transfer: &Transfer) -> Transfer {
    Transfer {
        linked: false,
        ..*transfer
    }
}

/// Whether two transfers differ at most in their dates and links.
fn is_same(a: &Transfer, b: &Transfer) -> bool {
    let contents = |it: &Transfer| (it.id, it.kind, it.debit, it.credit, it.amount);
    contents(a) == contents(b)
}

/// Whether `asked` has the ID of `paid`, and its date too if that is part of the name.
fn has_name_of(paid: &Transfer, asked: &Transfer) -> bool {
    let is_named_by_id = !paid.named_by_date || paid.id.date().is_some();
    paid.id == asked.id && (is_named_by_id || paid.created_at == asked.created_at)
}

fn describe(it: &Transfer) -> String {
    let kind = if is_post(it) { "post" } else { "transfer" };
    format!(
        "{kind} {:x} of {} from {} to {}, date {:?}, named {}, linked {}",
        it.id.0,
        it.amount,
        it.debit.0,
        it.credit.0,
        it.created_at.map(|date| date.0),
        it.named_by_date,
        it.linked,
    )
}

fn is_definite(told: FirstUse) -> bool {
    matches!(
        told,
        FirstUse::Same(..) | FirstUse::Conflict(_) | FirstUse::NeverRan(_)
    )
}

impl Oracle {
    pub fn new(story: String) -> Self {
        Self {
            log: Vec::new(),
            opened: BTreeMap::new(),
            freed: Vec::new(),
            story,
        }
    }

    /// Adds a line to what a failure prints.
    pub fn note(&mut self, line: String) {
        self.story += &format!("\n{line}");
    }

    fn ensure(&self, is_true: bool, breach: &str) {
        assert!(is_true, "{breach}: {}", self.story);
    }

    pub fn is_open(&self, account: AccountId) -> bool {
        account.0 < 100 || self.opened.contains_key(&account.0)
    }

    /// The transfers whose senders may pay in another way.
    pub fn freed(&self) -> Vec<Transfer> {
        self.freed.clone()
    }

    fn payments(&self) -> impl Iterator<Item = &Logged> {
        self.log.iter().filter(|it| it.outcome == Outcome::Accepted)
    }

    fn was_paid(&self, asked: &Transfer) -> bool {
        let mut paid = self.payments().map(|it| &it.transfer);
        paid.any(|it| is_same(it, asked) && has_name_of(it, asked))
    }

    /// Whether the transfer has run under the date that names it, and was refused.
    fn was_refused_by_name(&self, asked: &Transfer) -> bool {
        self.log.iter().any(|it| {
            it.transfer == *asked
                && asked.named_by_date
                && !is_post(asked)
                && self.opened.get(&asked.debit.0) < Some(&it.position)
                && it.outcome.is_final_refusal()
                && it.outcome != Outcome::TooOld
        })
    }

    /// Whether any transfer of the same bank has been paid under the name of `asked`.
    fn is_name_paid(&self, asked: &Transfer) -> bool {
        let mut paid = self.payments().map(|it| &it.transfer);
        self.is_open(asked.debit)
            && !is_post(asked)
            && paid.any(|it| {
                !is_post(it) && bank_of(it.debit) == bank_of(asked.debit) && has_name_of(it, asked)
            })
    }

    /// A refused post frees nobody, since its hold may yet be posted.
    fn free(&mut self, transfer: &Transfer, level: Level) {
        if level >= Level::V6 && !is_post(transfer) && !self.freed.contains(&unlinked(transfer)) {
            self.freed.push(unlinked(transfer));
        }
    }

    fn believe(&mut self, asked: &Transfer, told: FirstUse, level: Level) {
        let at = |position| self.log.iter().find(|it| it.position == position);
        match told {
            FirstUse::Same(position, Outcome::Accepted) => {
                let first = at(position).filter(|it| it.outcome == Outcome::Accepted);
                let first = first.map(|it| it.transfer).filter(|it| is_same(it, asked));
                self.ensure(first.is_some(), "paid, but not in the log");
                let is_its_own = first.is_some_and(|it| has_name_of(&it, asked));
                self.ensure(
                    is_its_own || !self.was_paid(asked) && !self.was_refused_by_name(asked),
                    "another date's payment",
                );
            }
            FirstUse::Same(..) | FirstUse::NeverRan(_) => {
                self.ensure(!self.was_paid(asked), "a payment is denied");
                self.ensure(!self.is_name_paid(asked), "a paid name is denied");
                self.free(asked, level);
            }
            FirstUse::Conflict(other) => {
                // The same transfer may have been accepted in another chain, and then the answer must say so.
                let names_payment = other.is_some_and(|it| it.1 == Outcome::Accepted);
                self.ensure(
                    !self.was_paid(asked) || names_payment,
                    "a conflict hides a payment",
                );
                self.free(asked, level);
            }
            FirstUse::Provisional => self.ensure(!self.was_paid(asked), "paid, and provisional"),
            _ => {}
        }
    }

    pub fn on_opening(&mut self, account: u64, position: Position) {
        self.note(format!("{position}: account {account} is opened"));
        self.opened.entry(account).or_insert(position);
    }

    pub fn on_write(&mut self, entry: Logged, told: Option<FirstUse>, level: Level) {
        let transfer = &entry.transfer;
        self.note(format!(
            "{}: {:?} sends {}: {:?}, {told:?}",
            entry.position,
            entry.sender,
            describe(transfer),
            entry.outcome
        ));
        self.ensure(
            told != Some(FirstUse::Unknown),
            "no answer, although all history can be read",
        );
        match told {
            Some(told) => self.believe(transfer, told, level),
            None if entry.outcome == Outcome::Accepted => {
                self.ensure(!self.was_paid(transfer), "paid twice");
                let was_freed = self.freed.contains(&unlinked(transfer));
                self.ensure(!was_freed, "paid after a final answer");
            }
            None if entry.outcome.is_final_refusal() => self.free(transfer, level),
            None => {}
        }
        self.log.push(entry);
    }

    pub fn on_check(&mut self, by: Caller, chain: &[(Transfer, Option<FirstUse>)], level: Level) {
        for (asked, told) in chain {
            self.note(format!("{by:?} checks {}: {told:?}", describe(asked)));
        }
        for (asked, told) in chain {
            self.ensure(
                *told != Some(FirstUse::Unknown),
                "no answer, although all history can be read",
            );
            let is_hold = |it: &Logged| matches!(it.transfer.kind, TransferKind::Hold { .. });
            let is_hold_open =
                self.payments().any(is_hold) && !self.payments().any(|it| is_post(&it.transfer));
            let is_refusal =
                matches!(told, Some(FirstUse::Same(_, it)) if *it != Outcome::Accepted);
            self.ensure(
                !(is_post(asked) && is_hold_open && is_refusal),
                "a post is refused while its hold is open",
            );
            match *told {
                Some(told) => self.believe(asked, told, level),
                None => self.ensure(!self.was_paid(asked), "paid, and safe to send"),
            }
        }
    }

    pub fn on_retry(&mut self, stage: &Stage, old: &[Option<FirstUse>], new: &[Option<FirstUse>]) {
        if old != new {
            self.note(format!("a retry of {stage:?}: {new:?}"));
        }
        let Stage::Logged(first, _) = *stage else {
            panic!("only a write is retried");
        };
        for ((old, new), nth) in old.iter().zip(new).zip(0..) {
            let frees = |it: &Option<FirstUse>| it.is_some_and(FirstUse::frees_sender);
            let may_differ = frees(old) && frees(new) && self.was_used_early(first + nth);
            let is_right = old == new || !old.is_some_and(is_definite) || may_differ;
            self.ensure(is_right, "a retry gets another answer");
        }
    }

    /// Whether the ID at `position` has been used on an account that was opened only later. That use then
    /// becomes its bank's, so an answer may name another refusal.
    fn was_used_early(&self, position: Position) -> bool {
        let asked = self.log.iter().find(|it| it.position == position).unwrap();
        self.log.iter().any(|it| {
            it.transfer.id == asked.transfer.id
                && it.position <= position
                && self.opened.get(&it.transfer.debit.0) > Some(&it.position)
        })
    }

    pub fn on_look_up(&mut self, caller: Caller, query: &Query, shown: &[Position]) {
        self.note(format!("{caller:?} asks {query:x?}: {shown:?}"));
        let (Query::TransfersOrKept { sender, ids } | Query::TransfersDuring { sender, ids, .. }) =
            query
        else {
            panic!("it is no look-up");
        };
        let is_of = |owner: Caller, it: &Logged| {
            let is_shared = it.sender == Caller::Operator && !is_post(&it.transfer);
            it.sender == owner || is_shared && bank_of(it.transfer.debit) == owner
        };
        let (found, missed): (Vec<&Logged>, Vec<&Logged>) = (self.log.iter())
            .filter(|it| it.transfer.id == ids[0])
            .partition(|it| shown.contains(&it.position));
        let is_search = matches!(query, Query::TransfersDuring { .. });
        let is_right = match *sender {
            Some(owner) => found.iter().all(|it| is_of(owner, it)),
            None => {
                let is_own = |it: &&Logged| is_of(caller, it);
                is_search
                    || caller != Caller::Operator
                    || found.iter().all(is_own)
                    || !found.iter().any(is_own)
            }
        };
        self.ensure(is_right, "another sender's entry is shown");
        let owner = sender.unwrap_or(caller);
        let is_due = |it: &&Logged| it.outcome == Outcome::Accepted && is_of(owner, it);
        self.ensure(
            !is_search
                || ![Caller::Operator, owner].contains(&caller)
                || !missed.iter().any(is_due),
            "a payment is not found",
        );
    }
}
