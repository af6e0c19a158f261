//! Takes the simulated clients past a restore's fence, unless they [stop there](World::stops_at_fence).
//!
//! These clients keep no record of failures. So each names the incarnation when it is told to, and the
//! operator marks whichever sender a write waits for. The write is then made again, as the same call.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::ReplicaId;
use mendlog_ledger::{
    Author, Caller, CertificateSerial, ClientId, Control, Limit, Name, Operation, Outcome, Request,
    RequestId, SetLimit, Step,
};
use mendlog_replica::{Call, CallToken, Rejection, Reply};

use super::{Input, World, WorldEvent};
use crate::{Clock, Mark, Response};

const CLIENT: ClientId = ClientId(0x6d61_726b);

/// The marks that the operator is making.
#[derive(Default)]
pub(super) struct Marks {
    /// By the call that makes each.
    open: BTreeMap<CallToken, Marking>,
    requests: u64,
}

struct Marking {
    replica: ReplicaId,
    incarnation: u64,
    sender: Caller,
    /// The writes at that replica which wait for the mark.
    waiting: Vec<CallToken>,
}

impl World {
    /// If `response` is a fence's refusal, and clients do not stop at those, keeps the call open.
    pub(super) fn resend_past_fence(
        &mut self,
        me: ReplicaId,
        token: CallToken,
        response: &Response,
    ) -> bool {
        match *response {
            _ if self.stops_at_fence => false,
            Err(Rejection::Fenced(incarnation)) => self.name_incarnation(me, token, incarnation),
            Err(Rejection::Unreconciled(incarnation, sender)) => {
                self.wait_for_mark(me, token, incarnation, sender);
                true
            }
            _ => false,
        }
    }

    fn name_incarnation(&mut self, me: ReplicaId, token: CallToken, incarnation: u64) -> bool {
        let Some(call) = self.history.name_incarnation(token, incarnation) else {
            return false;
        };
        if let Call::WriteInIncarnation(request, _) = &call {
            let sent = self.real_time.sent_with_right_clocks(request.id());
            let sent = sent.map(|it| Clock::TRUE.wall(it));
            self.history.note_fenced(request, incarnation, sent);
        }
        self.coverage.reach(Mark::RefusedFenced);
        self.call_again(me, token, call);
        true
    }

    fn call_again(&mut self, me: ReplicaId, token: CallToken, call: Call) {
        let limit = self.now + self.time_limit();
        let process = self.machine(me).process.as_mut().expect("it has answered");
        process.calls.insert(token, Some(limit));
        let input = WorldEvent::Input(Input::Call(token, call));
        self.schedule(Duration::ZERO, me, input);
    }

    fn wait_for_mark(&mut self, me: ReplicaId, token: CallToken, incarnation: u64, sender: Caller) {
        let process = self.machine(me).process.as_mut().expect("it has answered");
        process.calls.insert(token, None);
        let mut open = self.marks.open.values_mut();
        if let Some(marking) = open.find(|it| (it.replica, it.sender) == (me, sender)) {
            return marking.waiting.push(token);
        }
        let marking = Marking {
            replica: me,
            incarnation,
            sender,
            waiting: vec![token],
        };
        self.send_mark(marking, Step::Alone);
    }

    fn send_mark(&mut self, marking: Marking, step: Step) {
        self.marks.requests += 1;
        let id = RequestId {
            caller: Caller::Operator,
            client: CLIENT,
            number: self.marks.requests,
        };
        let mark = Operation::Control(mark(marking.sender, marking.incarnation));
        let mut request = Request::new(id, &[mark]).expect("it is well-formed");
        if step != Step::Alone {
            request = (request.with_author(named_operator(step))).expect("it needs approval");
        }
        let token = self.call(marking.replica, Call::Write(request));
        self.marks.open.insert(token, marking);
    }

    /// If the call `token` was making a mark, takes the next step and returns true.
    pub(super) fn go_on_marking(&mut self, token: CallToken, response: &Response) -> bool {
        let Some(marking) = self.marks.open.remove(&token) else {
            return false;
        };
        let me = marking.replica;
        let answer = match response {
            Ok(Reply::Written(answer)) => Some((answer.outcomes[0], answer.first)),
            _ => None,
        };
        match answer {
            // The end of a process answers all its calls.
            _ if !self.machine(me).is_up() => {}
            Some((Outcome::NeedsApproval, _)) => self.send_mark(marking, Step::Proposes),
            Some((Outcome::Proposed, proposal)) => {
                let proposer = named_operator(Step::Proposes).name.expect("it has one");
                self.send_mark(marking, Step::Approves { proposal, proposer });
            }
            Some((Outcome::Accepted, _)) => {
                for token in marking.waiting {
                    self.call_again(me, token, self.history.call(token).clone());
                }
            }
            _ => {
                let refusal = Rejection::Unreconciled(marking.incarnation, marking.sender);
                for token in marking.waiting {
                    let process = self.machine(me).process.as_mut().expect("it is up");
                    process.calls.remove(&token);
                    self.reply(token, Err(refusal));
                }
            }
        }
        true
    }
}

/// The control that marks `sender` as reconciled with `incarnation`.
pub fn mark(sender: Caller, incarnation: u64) -> Control {
    Control::SetLimit(SetLimit {
        bank: match sender {
            Caller::Bank(bank) => Some(bank),
            Caller::Operator => None,
        },
        limit: Limit::Reconciled,
        value: Some(incarnation),
    })
}

/// The operator who takes this step under the two-person rule. No run denies either of them.
pub fn named_operator(step: Step) -> Author {
    let name = match step {
        Step::Approves { .. } => b"erin",
        Step::Alone | Step::Proposes => b"dave",
    };
    Author {
        certificate: CertificateSerial([name[0]; 20]),
        name: Name::new(name),
        step,
    }
}
