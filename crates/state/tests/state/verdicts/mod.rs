//! Believes each answer about a transfer, and then tries to disprove it.
//!
//! A round has two IDs and one hold. Banks and the operator write, check, retry and look them up, alone and in
//! chains, while the ID window moves and the level is raised. Then every transfer whose sender was told that it
//! may pay in another way is sent again, by everyone who can, and none may be accepted.

mod oracle;
mod stories;

use std::time::Duration;

use fastrand::Rng;
use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{
    Caller, Control, Limit, Operation, Request, SetLimit, Transfer, TransferId, TransferKind,
};
use mendlog_state::{FirstOutcomes, FirstUse, Found, Query, Stage};

use self::oracle::{Logged, Oracle, bank_of};
use crate::id_window::{Archived, GEOMETRY};
use crate::old_ids::{over_tls, run};
use crate::traffic::{account, transfer};

const ROUNDS: u64 = 8;
const STEPS: usize = 24;

/// A write that has run, and the last that its sender was told.
struct Write {
    request: Request,
    stage: Stage,
    told: Vec<Option<FirstUse>>,
}

struct Round<'a> {
    archived: &'a mut Archived,
    rng: &'a mut Rng,
    oracle: Oracle,
    ids: [u128; 2],
    hold: Transfer,
    /// An account that is not open when the round begins.
    late_account: u64,
    drawn: Vec<Transfer>,
    writes: Vec<Write>,
}

fn draw_id(rng: &mut Rng, now: Timestamp) -> u128 {
    let version_7 = u128::from(now.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62;
    u128::from(rng.u32(1..)) | if rng.u8(..4) == 0 { version_7 } else { 0 }
}

impl<'a> Round<'a> {
    fn new(archived: &'a mut Archived, rng: &'a mut Rng, number: u64, title: String) -> Self {
        let now = archived.rig.head().time;
        let hold = Transfer {
            kind: TransferKind::Hold {
                timeout_seconds: 86_400,
            },
            ..transfer(draw_id(rng, now), 1, 3)
        };
        Self {
            oracle: Oracle::new(title),
            ids: [draw_id(rng, now), draw_id(rng, now)],
            hold,
            late_account: 100 + number,
            drawn: Vec::new(),
            writes: Vec::new(),
            archived,
            rng,
        }
    }

    fn level(&self) -> Level {
        self.archived.rig.state_machine.stats().level
    }

    fn request(&self, sender: Caller, chain: &[Transfer]) -> Request {
        let operations = chain.iter().enumerate().map(|(nth, &it)| {
            let linked = nth + 1 < chain.len();
            Operation::Transfer(Transfer { linked, ..it })
        });
        over_tls(self.archived, sender, &Vec::from_iter(operations))
    }

    fn query(&self, caller: Caller, query: &Query) -> Found {
        let answer = self.archived.reading_archive().query(caller, query);
        answer.unwrap().found
    }

    fn ask(&self, request: &Request, stage: &Stage) -> Vec<Option<FirstUse>> {
        let question = Query::FirstOutcomes(Box::new(FirstOutcomes {
            request: request.clone(),
            stage: stage.clone(),
            may_wait: true,
        }));
        let Found::FirstOutcomes { repeats, .. } = self.query(request.id().caller, &question)
        else {
            panic!("a query returns its own kind of answer");
        };
        let told = |nth| repeats.iter().find(|it| it.0 == nth).map(|it| it.1);
        (0..request.count()).map(told).collect()
    }

    fn operate(&mut self, operation: Operation) {
        let request = over_tls(self.archived, Caller::Operator, &[operation]);
        run(self.archived, Duration::from_millis(300), request);
    }

    fn limit_undated_ids(&mut self, value: Option<u64>) {
        self.oracle.note(format!("undated IDs: {value:?}"));
        self.operate(Operation::Control(Control::SetLimit(SetLimit {
            bank: None,
            limit: Limit::UndatedIds,
            value,
        })));
    }

    /// Moves the horizon past all but the last `spared` entries.
    fn move_window(&mut self, spared: u64) {
        let goal = Position(self.archived.rig.head().position.0.saturating_sub(spared));
        loop {
            self.operate(account(1));
            self.archived.rig.finish_maintenance();
            self.archived.log_archived();
            if let Some(next) = self.archived.next_horizon()
                && next.position >= goal
            {
                self.oracle.note(format!("{next:?}"));
                return self.archived.commit_control(Control::MoveHorizon(next));
            }
        }
    }

    fn draw_transfer(&mut self, id: u128) -> Transfer {
        let now = self.archived.rig.head().time;
        let has_names = self.level() >= Level::V6;
        let rng = &mut *self.rng;
        // Accounts 1 and 4 are of one bank, and account 99 is never open.
        let debit = rng.choice([1, 1, 4, 2, self.late_account]).unwrap();
        let new = match rng.u8(..6) {
            0 => Transfer {
                id: TransferId(id),
                kind: TransferKind::Post { hold: self.hold.id },
                amount: rng.u64(1..=2),
                ..self.hold
            },
            _ => transfer(id, debit, rng.choice([3, 3, 99]).unwrap()),
        };
        let earlier = Vec::from_iter(self.drawn.iter().filter(|it| it.id.0 == id));
        let earlier = rng.choice(earlier).filter(|_| rng.u8(..3) > 0);
        let mut next = earlier.copied().unwrap_or(new);
        if earlier.is_none() || rng.u8(..3) == 0 {
            let dates = Vec::from_iter(self.drawn.iter().map(|it| it.created_at));
            next.created_at = match rng.u8(..12) {
                0..=2 => None,
                3 => Some(now + Duration::from_secs(7200)),
                4..=6 => rng.choice(dates).flatten(),
                _ => Some(now),
            };
            next.named_by_date = rng.u8(..5) > 0 && next.created_at.is_some() && has_names;
        }
        self.drawn.push(next);
        next
    }

    fn senders_of(&self, transfer: &Transfer) -> Vec<Caller> {
        let mut senders = vec![Caller::Operator];
        if self.oracle.is_open(transfer.debit) {
            senders.push(bank_of(transfer.debit));
        }
        senders.extend(transfer.kind.closes().map(|_| bank_of(transfer.credit)));
        senders
    }

    fn draw_chain(&mut self) -> (Caller, Vec<Transfer>) {
        let mut ids = self.ids;
        if self.rng.u8(..3) == 0 {
            ids.reverse();
        }
        let length = if self.rng.u8(..4) == 0 { 2 } else { 1 };
        let chain = Vec::from_iter(ids[..length].iter().map(|&it| self.draw_transfer(it)));
        let mut senders = self.senders_of(&chain[0]);
        senders.retain(|it| self.senders_of(&chain[length - 1]).contains(it));
        (self.rng.choice(senders).unwrap(), chain)
    }

    fn write(&mut self, sender: Caller, chain: &[Transfer]) {
        let request = self.request(sender, chain);
        let first = self.archived.rig.head().position + 1;
        let outcomes = run(self.archived, Duration::from_millis(1), request.clone());
        let stage = Stage::Logged(first, outcomes.clone());
        let told = self.ask(&request, &stage);
        for (nth, operation) in request.operations().enumerate() {
            let logged = Logged {
                position: first + nth as u64,
                sender,
                transfer: *operation.as_transfer().unwrap(),
                outcome: outcomes[nth],
            };
            self.oracle.on_write(logged, told[nth], self.level());
        }
        self.writes.push(Write {
            request,
            stage,
            told,
        });
    }

    fn check(&mut self, sender: Caller, chain: &[Transfer]) -> Vec<Option<FirstUse>> {
        let request = self.request(sender, chain);
        let stage = Stage::Unsent {
            trusts_dates: false,
            since: Timestamp(0),
        };
        let told = self.ask(&request, &stage);
        let asked = request.operations().map(|it| *it.as_transfer().unwrap());
        let answers = Vec::from_iter(asked.zip(told.iter().copied()));
        self.oracle.on_check(sender, &answers, self.level());
        told
    }

    fn retry(&mut self, nth: usize) {
        let write = &self.writes[nth];
        let told = self.ask(&write.request, &write.stage);
        self.oracle.on_retry(&write.stage, &write.told, &told);
        self.writes[nth].told = told;
    }

    fn look_up(&mut self) {
        let (caller, chain) = self.draw_chain();
        let senders = [None, Some(Caller::Operator), Some(bank_of(chain[0].debit))];
        let sender = self.rng.choice(senders).unwrap();
        let ids = vec![chain[0].id];
        let query = match self.rng.bool() {
            true => Query::TransfersOrKept { sender, ids },
            false => {
                let times = Timestamp(0)..=Timestamp(u64::MAX);
                Query::TransfersDuring { sender, ids, times }
            }
        };
        let (Found::Transfers(entries, _) | Found::TransfersOrKept(entries, ..)) =
            self.query(caller, &query)
        else {
            panic!("a query returns its own kind of answer");
        };
        let shown = Vec::from_iter(entries.iter().map(|it| it.position));
        self.oracle.on_look_up(caller, &query, &shown);
    }

    fn step(&mut self) {
        match self.rng.u8(..100) {
            0..=2 => {
                self.operate(account(self.late_account));
                let position = self.archived.rig.head().position;
                self.oracle.on_opening(self.late_account, position);
            }
            3 => self.archived.restart(),
            4..=6 => {
                let value = self.rng.bool().then_some(0);
                self.limit_undated_ids(value);
            }
            7..=20 => {
                let spared = self.rng.choice([0, 0, 8, 16]).unwrap();
                self.move_window(spared);
            }
            21..=28 => self.look_up(),
            29..=36 => {
                if let Some(nth) = self.rng.choice(0..self.writes.len()) {
                    self.retry(nth);
                }
            }
            37..=60 => {
                let (sender, chain) = self.draw_chain();
                self.check(sender, &chain);
            }
            _ => {
                let (sender, chain) = self.draw_chain();
                self.write(sender, &chain);
            }
        }
    }

    /// Sends each transfer whose sender was freed. The oracle fails if one is accepted.
    fn resend_freed(&mut self) {
        let mut freed = self.oracle.freed();
        self.rng.shuffle(&mut freed);
        for freed in freed {
            let mut senders = self.senders_of(&freed);
            self.rng.shuffle(&mut senders);
            for sender in senders {
                let mut chain = vec![freed];
                if self.rng.u8(..3) == 0 {
                    let id = draw_id(self.rng, self.archived.rig.head().time);
                    chain.push(transfer(id, freed.debit.0, 3));
                }
                self.write(sender, &chain);
            }
        }
    }

    fn play(&mut self, raise: Option<Level>) {
        let placer = self.rng.choice(self.senders_of(&self.hold)).unwrap();
        self.write(placer, &[self.hold]);
        let raise_at = self.rng.usize(..STEPS);
        for step in 0..STEPS {
            if let Some(level) = raise.filter(|&it| step == raise_at && it > self.level()) {
                self.oracle.note(format!("{level:?}"));
                self.operate(Operation::Control(Control::RaiseLevel(level)));
            }
            self.step();
        }
        self.limit_undated_ids(None);
        let written = self.writes.len();
        // Logging a duplicate makes it final, which would hide an answer that was given too soon.
        if self.rng.u8(..3) == 0 {
            self.resend_freed();
        }
        self.move_window(0);
        self.resend_freed();
        (0..written).for_each(|nth| self.retry(nth));
    }
}

fn run_seed(seed: u64, founding_level: Level) {
    let rng = &mut Rng::with_seed(seed << 8 | u64::from(founding_level.0));
    let archived = &mut Archived::at_level(GEOMETRY, founding_level);
    for round in 0..ROUNDS {
        let raise = match round {
            1 => Some(Level::V6),
            5 => Some(Level::NEWEST),
            _ => None,
        };
        Round::new(archived, rng, round, format!("seed {seed}, round {round}")).play(raise);
    }
}

/// Runs a few seeds, or the range in `VERDICTS`, such as `100..200`.
fn run_seeds(founding_level: Level) {
    let range = std::env::var("VERDICTS").unwrap_or("0..8".to_owned());
    let (first, end) = range.split_once("..").unwrap();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        run_seed(seed, founding_level);
    }
}

#[test]
fn no_answer_can_be_disproved() {
    run_seeds(Level::V6);
}

#[test]
fn no_answer_can_be_disproved_after_an_upgrade() {
    run_seeds(Level::V5);
}
