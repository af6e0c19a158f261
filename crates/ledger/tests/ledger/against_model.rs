//! Random histories, with snapshot scans and loads in the middle of them, checked against the
//! model.
//!
//! Two ledgers with different seeds get every request. One is scanned in slices, and is sometimes
//! replaced by a ledger loaded from its own snapshot. The other writes each snapshot all at once,
//! which gives the expected bytes.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use mendlog_base::Level;
use mendlog_ledger::*;

use crate::model::Model;
use crate::world::*;

const ACCOUNTS: u64 = 9;

#[test]
fn the_ledger_agrees_with_the_model_and_its_scans_ignore_what_happens_meanwhile() {
    let mut outcomes = BTreeSet::new();
    let mut scans_finished = 0;
    for seed in 0..300 {
        let mut run = Run::new(seed);
        (0..150).for_each(|_| run.step());
        for _ in 0..60 {
            run.scheme_step();
            run.step();
        }
        run.raise_to_newest_level();
        for step in 0..60 {
            if step % 20 == 10 {
                run.limit_undated_ids();
            }
            run.step();
        }
        outcomes.append(&mut run.outcomes);
        scans_finished += run.scans_finished;
    }
    // The simulator's model has the rules of firm holds, approvals, old IDs and debts, and its tests must reach these.
    outcomes.extend([
        Outcome::DeadlinePassed,
        Outcome::PayeeSignedOff,
        Outcome::Proposed,
        Outcome::NeedsApproval,
        Outcome::ProposalNotOpen,
        Outcome::IdUnverifiable,
        Outcome::TooManyUnsettledCycles,
    ]);
    assert_eq!(
        outcomes,
        (0..=u8::MAX).filter_map(Outcome::from_number).collect(),
        "some rule was never reached"
    );
    assert!(
        scans_finished > 500,
        "only {scans_finished} scans were finished"
    );
}

struct Run {
    seed: u64,
    rng: Rng,
    model: Model,
    busy: World,
    calm: World,
    /// The open scans, each with the bytes written so far and the bytes expected.
    scans: Vec<(ScanId, Vec<u8>, Vec<u8>)>,
    sent: Vec<Transfer>,
    outcomes: BTreeSet<Outcome>,
    scans_finished: usize,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut run = Self {
            seed,
            rng: Rng::with_seed(seed),
            model: Model::default(),
            busy: World::new(seed),
            calm: World::new(!seed),
            scans: Vec::new(),
            sent: vec![hold(1, 2, 1, 1)],
            outcomes: BTreeSet::new(),
            scans_finished: 0,
        };
        (0..12).for_each(|_| run.open_account());
        run
    }

    fn step(&mut self) {
        let tabled_accounts = self.rng.u32(..=self.busy.ledger.account_count() as u32);
        match self.rng.u8(..100) {
            0..3 if self.model.level == Level::FIRST => self.open_account(),
            3..45 => self.request(),
            90..94 => self.request_from_a_party(),
            45..50 => self.expire(),
            50..57 if self.scans.len() < 3 => {
                self.scans.push((
                    self.busy.ledger.begin_scan(tabled_accounts),
                    Vec::new(),
                    self.calm.snapshot_after(tabled_accounts),
                ));
            }
            57 => {
                let account_table = self.busy.account_table(tabled_accounts);
                let snapshot = self.busy.snapshot_after(tabled_accounts);
                self.busy.ledger = restore_after(
                    &account_table,
                    &snapshot,
                    self.rng.usize(1..300),
                    self.rng.u64(..),
                )
                .unwrap();
                self.busy.ledger.set_level(self.model.level);
                self.scans.clear();
            }
            58..60 => self.set_limit(),
            60..66 => self.request_of_holds(),
            _ => self.scan(),
        }
        for id in (1..=ACCOUNTS).map(AccountId) {
            assert_eq!(
                self.busy.ledger.account(id),
                self.model.account_head(id),
                "seed {}",
                self.seed
            );
            if let Some(position) = self.model.position(id) {
                let state = self.busy.ledger.bank_state(position.totals.bank);
                assert!(
                    state.positions.contains(&position),
                    "seed {}: {state:?}, not {position:?}",
                    self.seed
                );
            }
        }
    }

    /// The model lacks level 3's rules for caps and for banks' own accounts, so the caps are lifted
    /// first, and no account is opened afterwards.
    fn raise_to_newest_level(&mut self) {
        for bank in (1..=ACCOUNTS as u32).map(BankId) {
            let currency = Currency(*b"GBP");
            self.control(Control::SetNetDebitCap {
                bank,
                currency,
                cap: None,
            });
        }
        self.control(Control::RaiseLevel(Level::NEWEST));
        self.model.level = Level::NEWEST;
        self.busy.ledger.set_level(Level::NEWEST);
        self.calm.ledger.set_level(Level::NEWEST);
    }

    fn limit_undated_ids(&mut self) {
        let change = SetLimit {
            bank: self.rng.bool().then(|| BankId(self.rng.u32(2..5))),
            limit: Limit::UndatedIds,
            value: Some(self.rng.u64(..80)),
        };
        self.model.set_limit(Caller::Operator, change);
        self.control(Control::SetLimit(change));
        if self.rng.bool() {
            self.control(Control::Archived { epochs: 1 });
        }
    }

    /// Applies a control, returns a payment, or has a bank open an account.
    fn scheme_step(&mut self) {
        let id = self.rng.u64(1..=ACCOUNTS);
        let account = AccountId(id);
        let bank = BankId(id as u32);
        let control = match self.rng.u8(..16) {
            0 => Control::FreezeAccount {
                account,
                debits: self.rng.bool(),
                credits: self.rng.bool(),
            },
            1 => Control::CloseAccount(account),
            2 => Control::SetOverdraftLimit {
                account,
                limit: [0, 50, MAX_AMOUNT][self.rng.usize(..3)],
            },
            3..6 => Control::SetBankStatus {
                bank: BankId(self.rng.u32(2..5)),
                status: BankStatus::from_number(self.rng.u8(..4).max(1)).unwrap(),
            },
            6 | 7 => Control::SetNetDebitCap {
                bank,
                currency: Currency(*b"GBP"),
                cap: self.rng.choice([0, 40, 200]).filter(|_| self.rng.bool()),
            },
            8 => Control::CloseCycle { cycle: 0 },
            9 => {
                let limit = [Limit::OwnAccounts, Limit::ReturnedPayments][self.rng.usize(..2)];
                let change = SetLimit {
                    bank: None,
                    limit,
                    value: Some(self.rng.u64(..3)),
                };
                self.model.set_limit(Caller::Operator, change);
                Control::SetLimit(change)
            }
            10 | 11 => return self.open_own_account(bank),
            _ => return self.return_payment(),
        };
        self.control(control);
    }

    fn control(&mut self, control: Control) {
        let expected = self.model.control(self.busy.next, control);
        self.apply(
            Caller::Operator,
            &[Operation::Control(control)],
            &[expected.into()],
        );
    }

    /// Has a bank open an account for itself. Sometimes the account is one that the random
    /// transfers name, so that some of those transfers are between two accounts of one bank.
    fn open_own_account(&mut self, bank: BankId) {
        let account = Account {
            bank,
            ..account(self.rng.u64(1..2 * ACCOUNTS), self.rng.u64(..5) / 4)
        };
        let expected = self.model.open(Caller::Bank(bank), account);
        self.apply(
            Caller::Bank(bank),
            &[Operation::Account(account)],
            &[expected.into()],
        );
    }

    fn return_payment(&mut self) {
        let Some((position, time, payment)) = self.rng.choice(self.model.payments()) else {
            return;
        };
        if self.rng.u8(..20) == 0 {
            self.busy.wait(20 * 86_400);
            self.calm.wait(20 * 86_400);
        }
        let mut original = self.busy.ledger.original(&payment, position, time);
        if self.rng.u8(..10) == 0 {
            original.position = position + 1;
        }
        let mut returns = [(); 2].map(|()| {
            return_of(
                payment,
                original,
                payment.amount.div_ceil(self.rng.u64(1..4)),
            )
        });
        returns[0].linked = self.rng.bool();
        let payee = Caller::Bank(self.busy.ledger.bank_of(payment.credit).unwrap());
        let caller = if self.rng.bool() {
            payee
        } else {
            self.caller()
        };
        self.send(caller, &returns);
    }

    fn open_account(&mut self) {
        let id = self.rng.u64(1..=ACCOUNTS);
        let limit = [0, 100, 1000, MAX_AMOUNT][self.rng.usize(..4)];
        let currency = Currency(if id == 1 { *b"EUR" } else { *b"GBP" });
        let caller = self.caller();
        let account = Account {
            currency,
            ..account(id, limit)
        };
        let expected = self.model.open(caller, account);
        self.apply(caller, &[Operation::Account(account)], &[expected.into()]);
    }

    fn request(&mut self) {
        let mut transfers = Vec::from_iter((0..self.rng.usize(1..7)).map(|_| self.transfer()));
        transfers.last_mut().unwrap().linked = false;
        let caller = self.caller();
        self.send(caller, &transfers);
    }

    /// Sends a request in which a bank either reuses the ID of an open hold or closes the hold.
    /// Some of the amounts are near the most that a bank may move.
    fn request_from_a_party(&mut self) {
        let Some((_, held)) = self.rng.choice(self.model.holds()) else {
            return;
        };
        let bank = if self.rng.bool() {
            held.debit.0
        } else {
            held.credit.0
        };
        let other = (bank + self.rng.u64(..ACCOUNTS - 1)) % ACCOUNTS + 1;
        let large = MAX_BANK_AMOUNT / self.rng.u64(1..3) + self.rng.u64(..2);
        let choices = [
            held,
            Transfer {
                id: held.id,
                ..hold(bank, other, 1, 5)
            },
            post(held, held.amount.min(large)),
            void(held),
            Transfer {
                kind: void(held).kind,
                ..pay(other, bank, held.amount)
            },
            pay(bank, other, large),
        ];
        let [first, second] = [(); 2].map(|()| choices[self.rng.usize(..choices.len())]);
        let transfers = [
            Transfer {
                linked: self.rng.bool(),
                ..first
            },
            Transfer {
                linked: false,
                ..second
            },
        ];
        self.send(Caller::Bank(BankId(bank as u32)), &transfers);
    }

    fn set_limit(&mut self) {
        let limit = [
            Limit::OpenHolds,
            Limit::ReservedHolds,
            Limit::TotalOpenHolds,
        ][self.rng.usize(..3)];
        let bank =
            (limit != Limit::TotalOpenHolds && self.rng.bool()).then(|| BankId(self.rng.u32(2..5)));
        let change = SetLimit {
            bank,
            limit,
            value: (self.rng.u8(..5) > 0).then(|| self.rng.u64(..5)),
        };
        let caller = self.caller();
        let expected = self.model.set_limit(caller, change);
        self.apply(
            caller,
            &[Operation::Control(Control::SetLimit(change))],
            &[expected.into()],
        );
    }

    /// Sends holds from a bank on its own account, which the other random requests seldom do.
    fn request_of_holds(&mut self) {
        let bank = self.rng.u32(2..5);
        let mut holds = Vec::from_iter(
            (0..self.rng.usize(1..4)).map(|_| hold(bank.into(), 5, 1, self.rng.u32(1..9))),
        );
        holds[0].linked = holds.len() > 1 && self.rng.bool();
        self.send(Caller::Bank(BankId(bank)), &holds);
    }

    fn transfer(&mut self) -> Transfer {
        let debit = self.rng.u64(1..=ACCOUNTS);
        let credit = (debit + self.rng.u64(..ACCOUNTS - 1)) % ACCOUNTS + 1;
        let amount = if self.rng.u8(..8) == 0 {
            MAX_AMOUNT - self.rng.u64(..3)
        } else {
            self.rng.u64(1..50)
        };
        let recent = self.sent[self.sent.len() - 1 - self.rng.usize(..self.sent.len().min(4))];
        let held = self
            .rng
            .choice(self.model.holds())
            .filter(|_| self.rng.bool())
            .map_or(recent, |(_, it)| it);
        let transfer = match self.rng.u8(..20) {
            0..5 => pay(debit, credit, amount),
            5..13 => hold(debit, credit, amount, self.rng.u32(1..30)),
            13..16 => post(
                held,
                held.amount
                    .saturating_add_signed(self.rng.i64(-2..2))
                    .clamp(1, MAX_AMOUNT),
            ),
            16..18 => void(held),
            18 => Transfer {
                kind: void(held).kind,
                ..pay(debit, credit, held.amount)
            },
            _ => recent,
        };
        // Date some transfers as far in the future as is allowed, or a nanosecond further. Dates in
        // the past are not tested here, because no entry leaves the ID window in this test.
        let latest = self.busy.time + MAX_DATE_LEAD;
        let is_dated = self.sent.len().is_multiple_of(16);
        let created_at = is_dated.then_some(latest + Duration::from_nanos(amount % 2));
        let transfer = Transfer {
            created_at,
            ..transfer
        };
        self.sent.push(transfer);
        Transfer {
            linked: self.rng.u8(..3) == 0,
            ..transfer
        }
    }

    fn expire(&mut self) {
        let seconds = self.rng.u64(..5);
        let limit = self.rng.usize(1..4);
        self.busy.wait(seconds);
        self.calm.wait(seconds);
        let now = self.busy.time;
        assert_eq!(
            self.busy.ledger.next_deadline(),
            self.model
                .holds()
                .iter()
                .map(|(deadline, hold)| self.model.due_at(*deadline, hold))
                .min()
        );
        let expected = Vec::from_iter(self.model.due(now, limit).into_iter().map(expire));
        let due = self.busy.ledger.due(now, limit);
        assert_eq!(due, expected, "seed {}", self.seed);
        self.send(Caller::Operator, &due);
    }

    fn scan(&mut self) {
        let Some(which) = self.rng.choice(0..self.scans.len()) else {
            return;
        };
        let (id, bytes, expected) = &mut self.scans[which];
        if self.busy.ledger.scan(*id, bytes, self.rng.usize(..60)) {
            assert_eq!(bytes, expected, "seed {}", self.seed);
            self.busy.ledger.end_scan(self.scans.remove(which).0);
            self.scans_finished += 1;
        }
    }

    fn caller(&mut self) -> Caller {
        if self.rng.u8(..5) == 0 {
            Caller::Bank(BankId(self.rng.u32(1..=ACCOUNTS as u32)))
        } else {
            Caller::Operator
        }
    }

    fn send(&mut self, caller: Caller, transfers: &[Transfer]) {
        let expected = self
            .model
            .request(caller, self.busy.time, self.busy.next, transfers);
        self.apply(
            caller,
            &Vec::from_iter(transfers.iter().copied().map(Operation::Transfer)),
            &expected,
        );
    }

    fn apply(&mut self, caller: Caller, operations: &[Operation], expected: &[Posting]) {
        for world in [&mut self.busy, &mut self.calm] {
            world.caller = caller;
            assert_eq!(
                world.apply(operations),
                expected,
                "seed {}: {operations:#?}",
                self.seed
            );
        }
        self.outcomes
            .extend(expected.iter().map(|posting| posting.outcome));
    }
}
