//! The recipe itself: cancel each failure, mark yourself, and send the rest again.

use mendlog_base::Position;
use mendlog_ledger::{Caller, Operation, Outcome, Terms, Transfer, TransferId, TransferKind};
use mendlog_replica::Rejection;
use mendlog_sim::mark;

use super::books::{self, Record, State};
use super::scheme::{CENTRAL_BANK, Scheme, bank_of};

/// How far a sender has got.
#[derive(Clone)]
pub struct Progress {
    incarnation: u64,
    /// The records that it has yet to handle.
    left: Vec<usize>,
    is_marked: bool,
}

impl Scheme {
    /// Takes a sender's next step, and returns false if it has none to take.
    pub fn follow_recipe(&mut self, sender: Caller) -> bool {
        let incarnation = self.incarnation();
        let party = self.party(sender);
        let (known, has_old_recipe) = (party.known, party.has_old_recipe);
        let mut progress = match party.progress.take() {
            None if known == incarnation => return false,
            Some(progress) if progress.incarnation == incarnation => progress,
            earlier => {
                self.reached
                    .extend(earlier.map(|_| "a recipe was interrupted"));
                self.begin(sender, known)
            }
        };
        if has_old_recipe {
            self.follow_old_recipe(sender, &progress.left);
        } else if !progress.is_marked {
            let has_failed = |&it: &usize| self.records[it].state == State::Failed;
            match progress.left.iter().position(has_failed) {
                Some(nth) => self.handle_failure(progress.left.remove(nth), &mut progress.left),
                None => progress.is_marked = self.mark(sender),
            }
        } else if progress.left.is_empty() {
            self.party(sender).known = incarnation;
            return true;
        } else {
            let nth = progress.left.remove(0);
            progress.left.extend((!self.send_again(nth)).then_some(nth));
        }
        self.party(sender).progress = Some(progress);
        true
    }

    /// Lists the records that have no answer, or whose answers may not stand.
    fn begin(&mut self, sender: Caller, known: u64) -> Progress {
        let kept = self
            .restores
            .last_kept(known, self.end())
            .unwrap_or_default();
        let is_in_doubt = |it: &Record| it.state == State::Unanswered || it.position > kept;
        let records = self.records.iter().enumerate();
        let left = records.filter(|it| it.1.keeper == sender && is_in_doubt(it.1));
        Progress {
            incarnation: self.incarnation(),
            left: left.map(|it| it.0).collect(),
            is_marked: false,
        }
    }

    /// Step 1, for one record.
    fn handle_failure(&mut self, nth: usize, left: &mut Vec<usize>) {
        self.cancel(nth);
        let Record {
            invoice,
            keeper,
            state,
            ..
        } = self.records[nth];
        if state == State::Failed || self.invoices[invoice].sender != keeper {
            return;
        }
        self.reached.insert("a failure stood as paid");
        let id = self.records[nth].chain[0].id;
        for (other, replacement) in self.records.iter_mut().enumerate() {
            if (replacement.invoice, replacement.keeper) == (invoice, keeper)
                && replacement.chain[0].id != id
                && replacement.state != State::Failed
            {
                (replacement.state, replacement.position) = (State::Failed, Position(u64::MAX));
                left.retain(|&it| it != other);
                left.push(other);
            }
        }
    }

    /// Uses up a record's IDs, closes its hold if that is open, and records the result.
    fn cancel(&mut self, nth: usize) {
        let Record { keeper, chain, .. } = self.records[nth].clone();
        let named = Some(self.incarnation());
        let no_hold = Transfer {
            id: TransferId(self.rng.uuid_v4()),
            amount: 1,
            ..chain[0]
        };
        let mut void = self.void_of(keeper, &no_hold);
        void.linked = true;
        let answer = self.send(keeper, &[&[void], &chain[..]].concat(), named);
        let outcomes = answer.expect("a cancellation never waits").outcomes;
        if outcomes[1] == Outcome::ChainFailed {
            self.reached.extend(match chain[0].kind {
                TransferKind::Return { .. } => Some("a return was cancelled"),
                TransferKind::FirmHold { .. } => Some("a firm hold was cancelled"),
                _ => chain[0].linked.then_some("a chain was cancelled"),
            });
        }
        if books::look_up(&self.log, chain[0].id).unwrap().0 == State::Held {
            self.reached.insert("a failed hold was open");
            let voider = match chain[0].kind.is_firm() {
                true => self
                    .rng
                    .of(&[Caller::Operator, Caller::Bank(bank_of(chain[0].credit))]),
                false => keeper,
            };
            let void = self.void_of(voider, &chain[0]);
            self.send(voider, &[void], named)
                .expect("a void never waits");
        }
        self.note_answer(nth);
    }

    /// Step 2. The operator also marks the bank of its own accounts.
    fn mark(&mut self, sender: Caller) -> bool {
        let mut marked = vec![sender];
        marked.extend((sender == Caller::Operator).then_some(Caller::Bank(CENTRAL_BANK)));
        let marks = marked.iter().map(|&it| mark(it, self.incarnation()));
        let answer = self.write(sender, &Vec::from_iter(marks.map(Operation::Control)), None);
        assert!(
            answer
                .unwrap()
                .outcomes
                .iter()
                .all(|&it| it == Outcome::Accepted)
        );
        true
    }

    /// Step 3, for one record. Returns false if it must be tried again later.
    fn send_again(&mut self, nth: usize) -> bool {
        let Record {
            keeper,
            mut chain,
            state,
            invoice,
            ..
        } = self.records[nth].clone();
        if let (State::Paid(moved), true) = (state, chain[0].is_sweep()) {
            (chain[0].amount, chain[0].terms) = (moved, Terms::NONE);
            self.reached.insert("a sweep was sent as a payment");
        }
        if let Some(payment) = self.invoices[invoice].returns {
            match self.return_of(payment) {
                Some(kind) => chain[0].kind = kind,
                // The sender stops waiting for a payment that does not come back.
                None if self.rng.one_in(5) => {
                    self.cancel(nth);
                    return true;
                }
                None => return false,
            }
        }
        match self.send(keeper, &chain, Some(self.incarnation())) {
            Ok(answer) => {
                if matches!(state, State::Paid(_)) && answer.outcomes[0] == Outcome::Accepted {
                    self.reached.insert("a lost payment was paid again");
                }
                self.note_answer(nth);
                true
            }
            // The operator stops waiting for a bank that never follows the recipe.
            Err(Rejection::Unreconciled(_, bank @ Caller::Bank(_)))
                if bank != keeper && self.party(bank).has_old_recipe =>
            {
                self.cancel(nth);
                true
            }
            Err(Rejection::Unreconciled(_, awaited)) if awaited != keeper => false,
            Err(other) => panic!("{chain:?} got {other:?} after its sender's mark"),
        }
    }

    /// Sends something again that has not failed, naming the incarnation.
    fn follow_old_recipe(&mut self, sender: Caller, records: &[usize]) {
        let unfailed = records
            .iter()
            .filter(|&&it| self.records[it].state != State::Failed);
        let Some(&nth) = self.rng.pick(unfailed) else {
            return;
        };
        let chain = self.records[nth].chain.clone();
        match self.send(sender, &chain, Some(self.incarnation())) {
            Ok(_) => self.note_answer(nth),
            Err(refusal) => {
                assert_eq!(refusal, Rejection::Unreconciled(self.incarnation(), sender));
                self.reached.insert("a bank on the old recipe waited");
            }
        }
    }
}
