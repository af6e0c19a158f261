//! Named operators who use the two-person rule during a random run: they impose and lift it, propose,
//! approve and withdraw, and deny each other access.

use mendlog_base::Position;
use mendlog_ledger::{
    AccountId, Author, Caller, CertificateSerial, ClientId, Control, Holder, Name, Operation,
    Request, RequestId, Step, Subject, Transfer, TransferId,
};
use mendlog_replica::{Call, Reply};
use mendlog_state::Query;

use super::limits::LimitChanges;
use crate::Rng;

/// Each operator's name, and the byte that fills its certificate's serial number.
const PEOPLE: [(&str, u8); 4] = [
    ("alice", 1),
    ("alice", 2),
    ("bob-whose-name-is-long-1", 3),
    ("carol", 4),
];

/// Draws the operators' calls, which are made one at a time.
pub(super) struct Operators {
    rng: Rng,
    last: RequestId,
    /// The author and operations of the last call, if it was a proposal.
    proposing: Option<(Name, Vec<Operation>)>,
    proposals: Vec<Proposal>,
    /// How often [`Self::closing_call`] has been called.
    closing_calls: u8,
}

#[derive(Clone)]
struct Proposal {
    position: Position,
    proposer: Name,
    operations: Vec<Operation>,
}

impl Proposal {
    fn approval(&self) -> Step {
        Step::Approves {
            proposal: self.position,
            proposer: self.proposer,
        }
    }
}

impl Operators {
    pub(super) fn new(mut rng: Rng) -> Self {
        Self {
            last: RequestId {
                caller: Caller::Operator,
                client: ClientId(rng.uuid()),
                number: 0,
            },
            rng,
            proposing: None,
            proposals: Vec::new(),
            closing_calls: 0,
        }
    }

    /// Remembers where a proposal was logged.
    pub(super) fn observe(&mut self, reply: &Reply) {
        if let Reply::Written(receipt) = reply
            && let Some((proposer, operations)) = self.proposing.take()
        {
            self.proposals.push(Proposal {
                position: receipt.first,
                proposer,
                operations,
            });
        }
    }

    /// Draws the next call.
    pub(super) fn next_call(&mut self) -> Call {
        self.proposing = None;
        let recent = self.rng.pick(self.proposals.iter().rev().take(3)).cloned();
        match (self.rng.below(16), recent) {
            (0..=4, Some(recent)) => self.write(recent.approval(), recent.operations),
            (5, Some(recent)) => self.alone(Control::WithdrawProposal(recent.position)),
            (6, _) => self.alone(Control::RequireApproval { is_required: true }),
            (7, _) => {
                let denial = self.set_access(false);
                self.alone(denial)
            }
            (8 | 9, _) => Call::Read(Caller::Operator, Query::Approvals),
            (nth, _) => {
                let count = self.rng.of(&[1, 1, 2, 20]);
                let draw = self.rng.of(&[Self::control, Self::payment]);
                let operations = (0..count).map(|_| draw(self)).collect();
                let step = if nth == 10 {
                    Step::Alone
                } else {
                    Step::Proposes
                };
                self.write(step, operations)
            }
        }
    }

    /// The next of the calls that end a run. Two people lift the rate limits, since the rule may keep
    /// one from doing so, and some requests would then never succeed.
    pub(super) fn closing_call(&mut self) -> Option<Call> {
        self.closing_calls += 1;
        match self.closing_calls {
            1 => {
                let lift = LimitChanges::new(self.rng.fork()).lift_rates();
                Some(self.write_as(PEOPLE[2], Step::Proposes, lift.operations().collect()))
            }
            2 => {
                let lift = self.proposals.pop()?;
                Some(self.write_as(PEOPLE[3], lift.approval(), lift.operations))
            }
            _ => None,
        }
    }

    /// Draws a control that the rule covers.
    fn control(&mut self) -> Operation {
        Operation::Control(match self.rng.below(4) {
            0 | 1 => Control::RequireApproval { is_required: false },
            2 => self.set_access(true),
            _ => Control::SetOverdraftLimit {
                account: AccountId(self.rng.within(1..=6)),
                limit: 100_000,
            },
        })
    }

    fn payment(&mut self) -> Operation {
        Operation::Transfer(Transfer {
            id: TransferId(self.rng.uuid()),
            ..crate::transfer(1, 2, 1)
        })
    }

    /// Only Alice is ever denied, so that two people are left who can lift the rule.
    fn set_access(&mut self, is_allowed: bool) -> Control {
        let alice = author(self.rng.of(&PEOPLE[..2]), Step::Alone);
        let subject = self.rng.of(&[
            Subject::Holder(Holder::Operator(alice.name)),
            Subject::Certificate(alice.certificate),
        ]);
        Control::SetAccess {
            subject,
            is_allowed,
        }
    }

    fn alone(&mut self, control: Control) -> Call {
        self.write(Step::Alone, vec![Operation::Control(control)])
    }

    fn write(&mut self, step: Step, operations: Vec<Operation>) -> Call {
        let person = self.rng.of(&PEOPLE);
        self.write_as(person, step, operations)
    }

    fn write_as(&mut self, person: (&str, u8), step: Step, operations: Vec<Operation>) -> Call {
        self.last.number += 1;
        let author = author(person, step);
        let request = Request::new(self.last, &operations).expect("it is well-formed");
        if step == Step::Proposes {
            self.proposing = author.name.map(|name| (name, operations));
        }
        Call::Write(request.with_author(author).expect("it is well-formed"))
    }
}

fn author((name, serial): (&str, u8), step: Step) -> Author {
    Author {
        certificate: CertificateSerial([serial; 20]),
        name: Name::new(name.as_bytes()),
        step,
    }
}
