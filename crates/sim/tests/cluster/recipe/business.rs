//! What a sender does whether or not it has noticed a restore: it pays, replaces what has failed, lets
//! queued retries through, and posts or voids holds.

use std::num::NonZeroU64;

use mendlog_base::Position;
use mendlog_ledger::{Caller, Control, Reason, Transfer, TransferId, TransferKind};
use mendlog_replica::Rejection;
use mendlog_sim::{millis, seconds, transfer};
use mendlog_state::{Found, Query};

use super::books::{self, Invoice, Record, State};
use super::scheme::{BANKS, CENTRAL_BANK, Scheme, account_of, bank_of};

impl Scheme {
    pub fn do_business(&mut self, sender: Caller) {
        match self.rng.below(20) {
            0..=4 => self.pay_new_invoice(sender),
            5..=8 => self.replace_a_failure(sender),
            9..=11 => self.retry(sender),
            12..=14 => self.close_a_hold(sender),
            15 | 16 => self.read_feed(sender),
            17 if sender == Caller::Operator => self.close_cycle(),
            17 | 18 => self.take_a_copy(sender),
            _ => {
                let pause = self.rng.span(millis(100), seconds(8));
                self.cluster.run_for(pause);
            }
        }
    }

    /// One of a sender's records, of those that pass a test.
    pub fn pick(&mut self, keeper: Caller, test: impl Fn(&Record) -> bool) -> Option<usize> {
        let records = self.records.iter().enumerate();
        let found = records.filter(|it| it.1.keeper == keeper && test(it.1));
        // The last few are the ones that a restore may have lost.
        self.rng.pick(found.map(|it| it.0).rev().take(5))
    }

    fn pay_new_invoice(&mut self, sender: Caller) {
        let invoice = self.draw_invoice(sender);
        if let Some(nth) = self.attempt(invoice) {
            self.send_new(nth);
        }
    }

    pub fn draw_invoice(&mut self, sender: Caller) -> usize {
        let payer = match sender {
            Caller::Bank(bank) => bank,
            Caller::Operator => self.rng.of(&BANKS),
        };
        let payee = self.rng.pick(BANKS.into_iter().filter(|&it| it != payer));
        let amount = self.rng.within(10..=120);
        let mut first = transfer(account_of(payer), account_of(payee.unwrap()), amount);
        let mut legs = Vec::new();
        let mut returns = None;
        let timeout_seconds = self.rng.of(&[6, 30, 600]);
        match self.rng.below(9) {
            0 | 1 => first.kind = TransferKind::Hold { timeout_seconds },
            2 => first.kind = TransferKind::FirmHold { timeout_seconds },
            3 => {
                legs.push(transfer(first.debit.0, first.credit.0, 30));
                first.linked = true;
            }
            4 => (first.amount, first.terms.up_to) = (0, NonZeroU64::new(amount * 3)),
            5 if sender == Caller::Operator => {
                first = transfer(account_of(CENTRAL_BANK), first.debit.0, amount);
                first.kind = TransferKind::Funding;
            }
            5 | 6 => {
                let received = books::uses(&self.log).filter(|(_, it, is_accepted)| {
                    *is_accepted && it.kind == TransferKind::Immediate && it.credit == first.debit
                });
                if let Some((_, payment, _)) = received.last() {
                    first = transfer(
                        payment.credit.0,
                        payment.debit.0,
                        payment.amount.div_ceil(2),
                    );
                    returns = Some(payment.id);
                }
            }
            _ => {}
        }
        legs.insert(0, first);
        for (nth, leg) in legs.iter_mut().enumerate() {
            leg.reference = books::reference(self.invoices.len(), nth);
        }
        self.invoices.push(Invoice {
            sender,
            legs,
            returns,
        });
        self.invoices.len() - 1
    }

    /// Records a new attempt to pay an invoice, with new IDs of any kind, and returns the record's number.
    pub fn attempt(&mut self, invoice: usize) -> Option<usize> {
        let sender = self.invoices[invoice].sender;
        let mut chain = self.invoices[invoice].legs.clone();
        if let Some(payment) = self.invoices[invoice].returns {
            chain[0].kind = self.return_of(payment)?;
        }
        let naming = self.rng.below(4);
        for leg in &mut chain {
            leg.id = match naming {
                0 | 1 => self.dated_id(sender),
                _ => TransferId(self.rng.uuid_v4()),
            };
            leg.named_by_date = naming == 2;
            leg.created_at = Some(self.clock(sender));
        }
        self.records.push(Record {
            invoice,
            keeper: sender,
            chain,
            state: State::Unanswered,
            position: Position(0),
        });
        Some(self.records.len() - 1)
    }

    /// The kind of a return of `payment`, if the log has that payment.
    pub fn return_of(&mut self, payment: TransferId) -> Option<TransferKind> {
        let (State::Paid(_), position) = books::look_up(&self.log, payment)? else {
            return None;
        };
        let Found::Returnable(Some(found)) = self.cluster.read(Query::Returnable(position)) else {
            panic!("the payment at {position} cannot be returned")
        };
        Some(TransferKind::Return {
            original: found.original,
            reason: Reason::NONE,
        })
    }

    /// Sends a new attempt, which an ordinary restore must not stop if it is rightly dated.
    fn send_new(&mut self, nth: usize) {
        let Record { keeper, chain, .. } = self.records[nth].clone();
        let is_dated = chain[0].named_by_date || chain[0].id.date().is_some();
        let mut dating = [Caller::Operator, Caller::Bank(bank_of(chain[0].debit))].into_iter();
        let is_right = |it| {
            self.parties
                .iter()
                .all(|p| p.caller != it || p.lead.is_zero())
        };
        let must_pass = is_dated && !self.may_be_in_doubt && dating.all(is_right);
        let answer = self.send(keeper, &chain, None);
        assert!(
            answer.is_ok() || !must_pass,
            "{chain:?} got {answer:?} with {:?}",
            self.restores
        );
        let party = self.party(keeper);
        if must_pass && party.progress.is_none() && party.known != self.incarnation() {
            self.reached.insert("a new payment passed before the marks");
        }
        if answer.is_ok() && !self.rng.one_in(5) {
            self.note_answer(nth);
        }
    }

    /// Records what became of a record's transfer, which has used its ID.
    pub fn note_answer(&mut self, nth: usize) {
        let record = &mut self.records[nth];
        (record.state, record.position) = books::look_up(&self.log, record.chain[0].id).unwrap();
    }

    fn replace_a_failure(&mut self, sender: Caller) {
        let is_own =
            |it: &&Record| it.keeper == sender && self.invoices[it.invoice].sender == sender;
        let own = Vec::from_iter(self.records.iter().filter(is_own));
        let is_due = |&invoice: &usize| {
            let mut attempts = own.iter().filter(|it| it.invoice == invoice);
            attempts.all(|it| it.state == State::Failed)
        };
        let due = own.iter().map(|it| it.invoice).filter(is_due);
        if let Some(invoice) = self.rng.pick(due.rev().take(3))
            && let Some(nth) = self.attempt(invoice)
        {
            self.send_new(nth);
        }
    }

    /// Sends a transfer again that has no answer, or that has failed while this retry was queued.
    fn retry(&mut self, sender: Caller) {
        let is_queued = |it: &Record| matches!(it.state, State::Unanswered | State::Failed);
        let Some(nth) = self.pick(sender, is_queued) else {
            return;
        };
        let Record { chain, state, .. } = self.records[nth].clone();
        let answer = self.send(sender, &chain, None);
        let date = chain[0].id.date();
        let is_unlogged = books::look_up(&self.log, chain[0].id).is_none();
        if state == State::Failed && is_unlogged && date > self.restores.fenced_until() {
            self.reached
                .insert("a transfer was dated beyond the opening");
        }
        if answer.is_ok() && state == State::Unanswered {
            self.note_answer(nth);
        }
    }

    /// Takes an unanswered copy of a transfer that the other possible sender has made.
    fn take_a_copy(&mut self, keeper: Caller) {
        let may_send = |it: &&Record| {
            let bank = Caller::Bank(bank_of(it.chain[0].debit));
            it.keeper != keeper && [Caller::Operator, bank].contains(&keeper)
        };
        let recent = self.records.iter().rev().filter(may_send).take(3);
        if let Some(original) = self.rng.pick(recent).cloned() {
            self.records.push(Record {
                keeper,
                state: State::Unanswered,
                ..original
            });
        }
    }

    /// Posts or voids an open hold, as soon as the ledger lets it.
    fn close_a_hold(&mut self, sender: Caller) {
        let is_open = |it: &Transfer| books::look_up(&self.log, it.id).unwrap().0 == State::Held;
        let is_party =
            |account| [Caller::Operator, Caller::Bank(bank_of(account))].contains(&sender);
        let accepted = books::uses(&self.log).filter(|it| it.2).map(|it| it.1);
        let holds = accepted.filter(|it| it.kind.timeout_seconds().is_some() && is_open(it));
        let Some(hold) = self.rng.pick(holds.filter(|it| is_party(it.credit))) else {
            return;
        };
        let mut closing = self.void_of(sender, &hold);
        if self.rng.one_in(2) {
            closing.kind = TransferKind::Post { hold: hold.id };
            closing.reference = hold.reference;
        }
        let answer = self.send(sender, &[closing], Some(self.incarnation()));
        if let Err(Rejection::Unreconciled(..)) = answer {
            assert!(closing.kind.moves_money(), "a void waited");
            self.reached.insert("a post waited");
        }
        let payer = self.records.iter().find(|it| it.chain[0].id == hold.id);
        self.read_feed(payer.unwrap().keeper);
    }

    /// Learns what has become of a sender's holds.
    fn read_feed(&mut self, sender: Caller) {
        self.read_on();
        for record in &mut self.records {
            if record.keeper == sender
                && record.state == State::Held
                && let Some((state, position)) = books::look_up(&self.log, record.chain[0].id)
                && state != State::Held
            {
                (record.state, record.position) = (state, position);
            }
        }
    }

    fn close_cycle(&mut self) {
        self.closed_cycles += 1;
        self.control(Control::CloseCycle {
            cycle: self.closed_cycles,
        });
    }
}
