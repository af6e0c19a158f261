//! The cluster, the senders and their books, and the calls that every step makes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    Account, AccountId, BankId, Caller, ClientId, Control, Currency, MAX_ITEMS, Operation, Outcome,
    Reason, Request, RequestId, Restores, Step, Transfer, TransferId, TransferKind,
};
use mendlog_replica::{Call, Rejection, Reply};
use mendlog_sim::{Clock, Cluster, Rng, Setup, account, named_operator, seconds, transfer};
use mendlog_state::{Entry, Found, Query, WriteAnswer};

use super::books::{self, Invoice, Record};
use super::steps::Progress;
use crate::fixtures::A;

pub const BANKS: [BankId; 3] = [BankId(1), BankId(2), BankId(3)];
/// The bank of the account from which the operator funds the others.
pub const CENTRAL_BANK: BankId = BankId(9);

pub fn account_of(bank: BankId) -> u64 {
    u64::from(bank.0) * 10
}

pub fn bank_of(account: AccountId) -> BankId {
    BankId(account.0 as u32 / 10)
}

/// A bank, or the operator.
pub struct Party {
    pub caller: Caller,
    /// The incarnation in which it last finished the recipe.
    pub known: u64,
    pub progress: Option<Progress>,
    /// Whether it sends its lost payments again as it would have before level 7, and never cancels or marks.
    pub has_old_recipe: bool,
    /// How fast its clock is.
    pub lead: Duration,
}

pub struct Scheme {
    pub cluster: Cluster,
    pub rng: Rng,
    pub parties: Vec<Party>,
    pub invoices: Vec<Invoice>,
    pub records: Vec<Record>,
    /// The present log, as far as it has been read.
    pub log: Vec<Entry>,
    pub restores: Arc<Restores>,
    /// The incarnations so far, oldest first.
    pub incarnations: Vec<u64>,
    /// No restore goes back beyond this position.
    pub set_up_at: Position,
    /// The number of the last settlement cycle that the operator has closed.
    pub closed_cycles: u64,
    /// Whether any plan so far has kept an unproven tail, or undone another.
    pub may_be_in_doubt: bool,
    /// Whether the operator marks every sender before it opens the ledger, against the manual.
    pub marks_everyone: bool,
    pub reached: BTreeSet<&'static str>,
    needs_two_people: bool,
    requests: u64,
}

impl Scheme {
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::new(seed);
        let setup = Setup {
            buckets: 1,
            seed,
            ..Setup::of(3)
        };
        let callers = [Caller::Operator]
            .into_iter()
            .chain(BANKS.map(Caller::Bank));
        let party = |caller| Party {
            caller,
            known: 0,
            progress: None,
            has_old_recipe: caller != Caller::Operator && rng.one_in(6),
            lead: seconds(rng.of(&[0, 0, 0, 8])),
        };
        let mut scheme = Self {
            cluster: Cluster::led_by(A, setup),
            parties: callers.map(party).collect(),
            rng,
            invoices: Vec::new(),
            records: Vec::new(),
            log: Vec::new(),
            restores: Arc::default(),
            incarnations: vec![0],
            set_up_at: Position(0),
            closed_cycles: 0,
            may_be_in_doubt: false,
            marks_everyone: false,
            reached: BTreeSet::new(),
            needs_two_people: false,
            requests: 0,
        };
        scheme.cluster.world.stops_at_fence = true;
        scheme.set_up();
        scheme
    }

    /// Opens the accounts, with small overdrafts and caps so that many payments are refused.
    fn set_up(&mut self) {
        let opening = |bank, overdraft_limit| {
            Operation::Account(Account {
                bank,
                overdraft_limit,
                ..account(account_of(bank))
            })
        };
        let accounts = BANKS.map(|it| opening(it, 150)).into_iter();
        (self.cluster).commit_all(accounts.chain([opening(CENTRAL_BANK, 1 << 40)]));
        for bank in BANKS {
            self.control(Control::SetNetDebitCap {
                bank,
                currency: Currency(*b"GBP"),
                cap: Some(200),
            });
        }
        // Each sender has been paying for a while, by its own clock.
        for bank in BANKS.into_iter().chain([CENTRAL_BANK]) {
            for sender in [Caller::Operator, Caller::Bank(bank)] {
                if self.parties.iter().any(|it| it.caller == sender) {
                    let earlier = Transfer {
                        id: self.dated_id(sender),
                        ..transfer(account_of(bank), 1, 1 << 41)
                    };
                    self.send(sender, &[earlier], None).unwrap();
                }
            }
        }
        if self.rng.one_in(3) {
            let is_required = true;
            self.needs_two_people = true;
            (self.cluster)
                .commit_all([Operation::Control(Control::RequireApproval { is_required })]);
        }
        self.cluster.assert_archived();
        self.read_on();
        self.set_up_at = self.end();
    }

    pub fn party(&mut self, caller: Caller) -> &mut Party {
        (self.parties.iter_mut().find(|it| it.caller == caller)).unwrap()
    }

    pub fn incarnation(&self) -> u64 {
        self.restores.incarnation()
    }

    pub fn end(&self) -> Position {
        Position(self.log.len() as u64)
    }

    /// The time by a sender's clock.
    pub fn clock(&mut self, sender: Caller) -> Timestamp {
        Clock::TRUE.wall(self.cluster.world.now()) + self.party(sender).lead
    }

    /// A new version 7 ID.
    pub fn dated_id(&mut self, sender: Caller) -> TransferId {
        let milliseconds = u128::from(self.clock(sender).0 / 1_000_000);
        TransferId(milliseconds << 80 | 7 << 76 | 2 << 62 | self.rng.uuid_v4() >> 66)
    }

    /// A new void of `hold`.
    pub fn void_of(&mut self, sender: Caller, hold: &Transfer) -> Transfer {
        Transfer {
            id: self.dated_id(sender),
            kind: TransferKind::Void {
                hold: hold.id,
                reason: Reason::new("AC04").unwrap(),
            },
            ..transfer(hold.debit.0, hold.credit.0, hold.amount)
        }
    }

    /// Reads the rest of the log, and checks it.
    pub fn read_on(&mut self) {
        let page = self.cluster.read(Query::Log {
            after: self.end(),
            limit: MAX_ITEMS,
        });
        let Found::Log { entries, .. } = page else {
            panic!("{page:?}")
        };
        if !entries.is_empty() {
            self.log.extend(entries);
            books::assert_paid_once(&self.log);
            self.read_on();
        }
    }

    /// Sends a chain, naming an incarnation if one is given. An error means that nothing ran.
    pub fn send(
        &mut self,
        sender: Caller,
        chain: &[Transfer],
        named: Option<u64>,
    ) -> Result<WriteAnswer, Rejection> {
        let operations = Vec::from_iter(chain.iter().copied().map(Operation::Transfer));
        self.write(sender, &operations, named)
    }

    /// Applies a control of the operator's.
    pub fn control(&mut self, control: Control) {
        let operations = [Operation::Control(control)];
        let answer = match control.needs_approval() {
            true => self.write(Caller::Operator, &operations, None).unwrap(),
            false => self.cluster.commit_all(operations),
        };
        assert_eq!(*answer.outcomes, [Outcome::Accepted], "{control:?}");
    }

    pub fn write(
        &mut self,
        sender: Caller,
        operations: &[Operation],
        named: Option<u64>,
    ) -> Result<WriteAnswer, Rejection> {
        let request = self.request(sender, operations);
        if sender != Caller::Operator || !self.needs_two_people {
            return self.call(match named {
                Some(incarnation) => Call::WriteInIncarnation(request, incarnation),
                None => Call::Write(request),
            });
        }
        let proposer = named_operator(Step::Proposes);
        let proposal = self.call(Call::Write(request.with_author(proposer).unwrap()))?;
        let approver = named_operator(Step::Approves {
            proposal: proposal.first,
            proposer: proposer.name.unwrap(),
        });
        let approval = self.request(sender, operations).with_author(approver);
        let answer = self.call(Call::Write(approval.unwrap()));
        if matches!(answer, Err(Rejection::Unreconciled(..))) {
            self.reached.insert("an approval waited");
        }
        answer
    }

    pub fn request(&mut self, caller: Caller, operations: &[Operation]) -> Request {
        self.requests += 1;
        let id = RequestId {
            caller,
            client: ClientId(77),
            number: self.requests,
        };
        let request = Request::new(id, operations).unwrap();
        // Only an operator with a certificate shares the banks' IDs.
        match caller {
            Caller::Operator => request.with_author(named_operator(Step::Alone)).unwrap(),
            Caller::Bank(_) => request,
        }
    }

    fn call(&mut self, call: Call) -> Result<WriteAnswer, Rejection> {
        for _ in 0..100 {
            let replica = self.rng.of(&self.cluster.all());
            let answer = match self.cluster.ask(replica, call.clone()) {
                Ok(Reply::Written(answer)) => Ok(answer),
                Err(it @ (Rejection::Fenced(_) | Rejection::Unreconciled(..))) => Err(it),
                Err(Rejection::Unavailable(_)) => {
                    self.cluster.run_for(mendlog_sim::millis(200));
                    continue;
                }
                other => panic!("{call:?} got {other:?}"),
            };
            self.cluster.world.trace(format_args!("== {answer:?}"));
            self.read_on();
            return answer;
        }
        panic!("{call:?} was never answered")
    }

    /// Takes one step of some sender's, in the recipe or in its usual business.
    pub fn step(&mut self) {
        let sender = self.parties[self.rng.below(self.parties.len())].caller;
        if self.rng.one_in(2) || !self.follow_recipe(sender) {
            self.do_business(sender);
        }
    }

    /// Lets every sender that follows the recipe finish it, and checks its records against the log.
    pub fn finish(&mut self) {
        (0..30).for_each(|_| self.step());
        let callers = self.parties.iter().filter(|it| !it.has_old_recipe);
        let callers = Vec::from_iter(callers.map(|it| it.caller));
        for round in 0.. {
            assert!(round < 1000, "the recipe never ends");
            let busy = callers.iter().filter(|&&it| self.follow_recipe(it));
            if busy.count() == 0 {
                break;
            }
        }
        (0..20).for_each(|_| self.step());
        self.read_on();
        for record in self
            .records
            .iter()
            .filter(|it| callers.contains(&it.keeper))
        {
            books::assert_stands(&self.log, record);
        }
        self.cluster.assert_guarantees_hold();
    }
}
