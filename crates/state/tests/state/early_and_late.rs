//! What a batch does must not depend on when it was resolved, or replicas would write different tables for one log.
//!
//! Each test makes a log by resolving every batch in its turn. It then replays that log with batches resolved ahead,
//! across the ends of segments and epochs. The rig fails if any result or checkpoint differs.

use std::collections::VecDeque;
use std::time::Duration;

use fastrand::Rng;
use mendlog_base::{Level, Timestamp, View};
use mendlog_ledger::{
    BankId, Caller, ClientId, Control, Limit, MAX_DATE_LEAD, Operation, Request, RequestId,
    SetLimit, Transfer, TransferKind,
};
use mendlog_state::seal;
use mendlog_store::Geometry;

use crate::id_window::{Archived, GEOMETRY};
use crate::old_ids::over_tls;
use crate::rig::Rig;
use crate::traffic::{account, transfer};

/// The time between batches.
const STEP: Duration = Duration::from_millis(100);

/// Makes a log of a few IDs, which every sender repeats with dates of every sort.
struct History {
    archived: Archived,
    rng: Rng,
    sent: Vec<Transfer>,
    requests: u64,
    accounts: u64,
}

impl History {
    fn commit(&mut self, requests: &[Request]) {
        let rig = &mut self.archived.rig;
        let time = rig.head().time + STEP;
        let batch = seal(rig.store.ledger(), rig.head(), View(1), time, requests, &[]);
        let resolved = rig.state_machine.resolve(batch.clone()).unwrap();
        let results = rig.writer.apply(&resolved).unwrap();
        rig.state_machine.advance(rig.writer.published());
        rig.append(batch, results);
        rig.finish_maintenance();
    }

    fn operate(&mut self, operation: Operation) {
        self.commit(&[over_tls(&self.archived, Caller::Operator, &[operation])]);
    }

    fn date(&mut self) -> Option<Timestamp> {
        let now = self.archived.rig.head().time;
        let soon = MAX_DATE_LEAD + STEP * self.rng.u32(..6);
        let leads = [Duration::ZERO, STEP * 9, soon, soon, MAX_DATE_LEAD * 2];
        let date = now + self.rng.choice(leads).unwrap();
        Some(date.max(Timestamp(1))).filter(|_| self.rng.u8(..8) > 0)
    }

    fn next_transfer(&mut self) -> Transfer {
        let recent = &self.sent[self.sent.len().saturating_sub(24)..];
        let mut next = match self.rng.choice(recent).filter(|_| self.rng.u8(..5) > 0) {
            Some(&earlier) if self.rng.bool() => return earlier,
            Some(&earlier) => earlier,
            None => {
                let debit = self.rng.choice([1, 1, 2, self.accounts + 1]).unwrap();
                let mut new = transfer(1000 + self.sent.len() as u128, debit, 3);
                if self.rng.u8(..6) == 0 {
                    new.kind = TransferKind::Hold { timeout_seconds: 9 };
                }
                new
            }
        };
        let level = self.archived.rig.state_machine.stats().level;
        next.created_at = self.date();
        next.named_by_date =
            next.created_at.is_some() && level >= Level::V6 && self.rng.u8(..6) > 0;
        self.sent.push(next);
        next
    }

    fn next_request(&mut self) -> Request {
        let transfer = self.next_transfer();
        let bank = Caller::Bank(BankId(transfer.debit.0 as u32 % 3 + 1));
        self.requests += u64::from(self.rng.u8(..20) > 0);
        let id = RequestId {
            caller: self.rng.choice([bank, bank, Caller::Operator]).unwrap(),
            client: ClientId(self.rng.u128(1..6)),
            number: self.requests + 1,
        };
        let operations = [Operation::Transfer(transfer)];
        let request = Request::new(id, &operations).unwrap();
        match over_tls(&self.archived, id.caller, &operations).author() {
            Some(&author) if self.rng.u8(..40) > 0 => request.with_author(author).unwrap(),
            _ => request,
        }
    }

    fn step(&mut self, may_forget: bool) {
        match self.rng.u8(..100) {
            0 | 1 => {
                self.accounts += 1;
                self.operate(account(self.accounts));
            }
            2 => {
                let value = self.rng.choice([Some(0), None, None]).unwrap();
                self.operate(Operation::Control(Control::SetLimit(SetLimit {
                    bank: None,
                    limit: Limit::UndatedIds,
                    value,
                })));
            }
            3..=7 if may_forget => {
                self.archived.log_archived();
                if let Some(horizon) = self.archived.next_horizon() {
                    self.archived.commit_control(Control::MoveHorizon(horizon));
                }
            }
            _ => {
                let count = self.rng.usize(1..6);
                let requests = Vec::from_iter((0..count).map(|_| self.next_request()));
                self.commit(&requests);
            }
        }
    }
}

/// Replays the whole log. Batches are resolved up to `lead` ahead, and maintenance lags at random.
fn replay_ahead(rig: &mut Rig, rng: &mut Rng, lead: usize) {
    let mut unresolved = rig.reopen(None, rng.u64(..)).unwrap().into_iter();
    let mut resolved = VecDeque::new();
    loop {
        let more = (1 + rng.usize(..=lead)).saturating_sub(resolved.len());
        let batches = unresolved.by_ref().take(more);
        resolved.extend(batches.map(|it| rig.state_machine.resolve(it).unwrap()));
        rig.claim_some_early(resolved.make_contiguous(), rng.u64(..));
        let Some(next) = resolved.pop_front() else {
            return rig.finish_maintenance();
        };
        rig.apply(&next).unwrap();
        if rng.u8(..3) == 0 {
            rig.finish_maintenance();
        }
    }
}

/// Runs a few seeds, or the range in `EARLY_AND_LATE`, such as `100..200`.
fn run_seeds(founding_level: Level) {
    let range = std::env::var("EARLY_AND_LATE").unwrap_or("0..6".to_owned());
    let (first, end) = range.split_once("..").unwrap();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let geometry = Geometry {
            epoch_tiers: [3, 3, 1][seed as usize % 3],
            // Each flush of the clients makes the batches in flight search again, which would hide a difference.
            clients: [64, 64, 64, 3][seed as usize % 4],
            ..GEOMETRY
        };
        let mut history = History {
            archived: Archived::at_level(geometry, founding_level),
            rng: Rng::with_seed(seed),
            sent: Vec::new(),
            requests: 0,
            accounts: 12,
        };
        for step in 0..300 {
            if step == 60 {
                history.operate(Operation::Control(Control::RaiseLevel(Level::V6)));
            }
            if step == 200 {
                history.operate(Operation::Control(Control::RaiseLevel(Level::NEWEST)));
            }
            // Once the horizon has moved, nearly every name is looked up anyway.
            history.step(step >= 250 * (seed % 2));
        }
        for lead in [2, 8] {
            replay_ahead(&mut history.archived.rig, &mut history.rng, lead);
        }
    }
}

/// Bug U3.
#[test]
fn a_log_gives_the_same_tables_however_early_its_batches_are_resolved() {
    run_seeds(Level::V6);
}

#[test]
fn so_does_a_log_that_began_at_level_5() {
    run_seeds(Level::V5);
}
