//! Client calls for scripted tests: building requests, sending them, and waiting for the responses.

use std::time::Duration;

use mendlog_base::{Position, ReplicaId, ReplicaSet};
use mendlog_ledger::{
    AccountId, Caller, ClientId, Control, MAX_ITEMS, Operation, Outcome, Request, RequestId,
    Transfer, TransferId,
};
use mendlog_replica::{Call, CallToken, Reply};
use mendlog_state::{Entry, Found, Query, WriteAnswer};

use super::Cluster;
use crate::check::{Brief, Guarantee, ensure};
use crate::{Response, millis};

/// A transfer and its position in the log, for checking later that it is still there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Paid {
    /// The transfer's position.
    pub position: Position,
    /// The transfer, with its ID.
    pub transfer: Transfer,
}

impl Paid {
    /// Pairs the first transfer of a request with its position.
    pub fn of(request: &Request, position: Position) -> Self {
        let Some(Operation::Transfer(transfer)) = request.operations().next() else {
            panic!("the request does not begin with a transfer")
        };
        Self { position, transfer }
    }
}

impl Cluster {
    /// Builds a request of one transfer without sending it, for a test that will send it more than
    /// once.
    pub fn request(&mut self, transfer: Transfer) -> Request {
        self.request_all([Operation::Transfer(transfer)])
    }

    /// Builds the operator's next request, giving a fresh ID to each transfer that has none.
    pub fn request_all(&mut self, operations: impl IntoIterator<Item = Operation>) -> Request {
        self.requests += 1;
        let id = RequestId {
            caller: Caller::Operator,
            client: ClientId(1),
            number: self.requests,
        };
        let name = |operation| match operation {
            Operation::Transfer(transfer) if transfer.id == TransferId::NIL => {
                Operation::Transfer(Transfer {
                    id: TransferId(self.world.rng.uuid_v4()),
                    ..transfer
                })
            }
            other => other,
        };
        Request::new(id, &operations.into_iter().map(name).collect::<Vec<_>>())
            .expect("a well-formed request")
    }

    /// Sends a transfer to one replica, and does not wait.
    pub fn submit(&mut self, replica: u8, transfer: Transfer) -> CallToken {
        let request = self.request(transfer);
        self.call(replica, Call::Write(request))
    }

    /// Makes a call, and does not wait.
    pub fn call(&mut self, replica: u8, call: Call) -> CallToken {
        self.world.call(ReplicaId(replica), call)
    }

    /// Whether a call's response has arrived.
    pub fn is_answered(&self, token: CallToken) -> bool {
        self.world.responses.contains_key(&token)
    }

    /// Waits for a call's response.
    #[track_caller]
    pub fn response(&mut self, token: CallToken) -> Response {
        let longest = Self::RECOVERY * 4;
        self.wait(longest, longest, |cluster| cluster.is_answered(token));
        self.world.responses.remove(&token).unwrap_or_else(|| {
            Guarantee::Live.broken(format_args!(
                "call {} was never answered\n{}",
                token.0,
                self.describe()
            ))
        })
    }

    /// Makes a call to one replica, once, and waits for the response.
    #[track_caller]
    pub fn ask(&mut self, replica: u8, call: Call) -> Response {
        let token = self.call(replica, call);
        self.response(token)
    }

    /// Sends a call to the replicas of `among` in turn, as a real client does, and returns the
    /// first successful reply. Fails the test if there is none within [`RECOVERY`](Self::RECOVERY).
    #[track_caller]
    pub fn call_until_answered(&mut self, among: ReplicaSet, call: &Call) -> Reply {
        const SILENCE: Duration = millis(300);
        if matches!(call, Call::Write(_)) {
            self.open_if_due(among);
        }
        let deadline = self.world.now() + Self::RECOVERY;
        let mut tokens = Vec::new();
        let first = self.world.rng.below(among.len().max(1));
        for replica in among.iter().cycle().skip(first) {
            tokens.push(self.world.call(replica, call.clone()));
            let succeeded =
                |cluster: &Self, token| matches!(cluster.world.responses.get(&token), Some(Ok(_)));
            // Randomize the wait between attempts. A fixed interval could stay in step with a
            // flapping link, so that every attempt found the link down.
            let silence = self.world.rng.about(SILENCE);
            self.wait(silence, silence, |cluster| {
                tokens.iter().any(|&token| succeeded(cluster, token))
            });
            if let Some(reply) = tokens
                .iter()
                .find_map(|token| self.world.responses.remove(token)?.ok())
            {
                return reply;
            }
            if self.world.now() >= deadline {
                break;
            }
        }
        Guarantee::Live.broken(format_args!(
            "none of {among:?} would answer: {}\n{}",
            Brief(call),
            self.describe()
        ))
    }

    /// Sends a request through the running replicas until it is acknowledged.
    #[track_caller]
    pub fn write(&mut self, request: &Request) -> WriteAnswer {
        match self.call_until_answered(self.running(), &Call::Write(request.clone())) {
            Reply::Written(receipt) => receipt,
            _ => unreachable!("the history checks each reply's kind"),
        }
    }

    /// Sends a transfer in a request of its own, and asserts that it is accepted.
    #[track_caller]
    pub fn commit(&mut self, transfer: Transfer) -> Paid {
        let request = self.request(transfer);
        let receipt = self.write(&request);
        assert_eq!(*receipt.outcomes, [Outcome::Accepted]);
        Paid::of(&request, receipt.first)
    }

    /// Puts these operations in one request, and sends it until it is acknowledged. Unlike
    /// [`commit`](Self::commit), it does not assert that the ledger accepts them.
    #[track_caller]
    pub fn commit_all(&mut self, operations: impl IntoIterator<Item = Operation>) -> WriteAnswer {
        let request = self.request_all(operations);
        self.write(&request)
    }

    /// Begins the loading phase, and returns the ID of the loader's first request.
    #[track_caller]
    pub fn begin_loading(&mut self) -> RequestId {
        let client = ClientId(self.world.rng.uuid());
        let receipt = self.commit_all([Operation::Control(Control::BeginLoading { client })]);
        assert_eq!(*receipt.outcomes, [Outcome::Accepted]);
        RequestId {
            caller: Caller::Operator,
            client,
            number: 1,
        }
    }

    /// Ends the loading phase, as `mendlog open` does.
    #[track_caller]
    pub fn end_loading(&mut self) -> &mut Self {
        let receipt = self.commit_all([Operation::Control(Control::EndLoading)]);
        assert_eq!(*receipt.outcomes, [Outcome::Accepted]);
        self
    }

    /// Sends a query to the running replicas until one answers.
    #[track_caller]
    pub fn read(&mut self, query: Query) -> Found {
        match self.call_until_answered(self.running(), &Call::Read(Caller::Operator, query)) {
            Reply::Read(answer) => answer.found,
            _ => unreachable!("the history checks each reply's kind"),
        }
    }

    /// Reads an account's balance.
    #[track_caller]
    pub fn balance(&mut self, account: u64) -> i64 {
        match self.read(Query::Accounts(vec![AccountId(account)])) {
            Found::Accounts(states) if states.len() == 1 => states[0].balance,
            other => panic!("account {account} is not open: {other:?}"),
        }
    }

    /// Reads the whole log from the running replicas. The result reaches every position that any
    /// client has been told of by the time this returns.
    #[track_caller]
    pub fn read_log(&mut self) -> Vec<Entry> {
        let mut log: Vec<Entry> = Vec::new();
        loop {
            let seen_before = self.world.history.seen();
            let page = self.read(Query::Log {
                after: Position(log.len() as u64),
                limit: MAX_ITEMS,
            });
            let Found::Log { entries, .. } = page else {
                panic!("asked for the log, and got {page:?}")
            };
            if entries.is_empty() {
                let end = Position(log.len() as u64);
                ensure!(
                    end >= seen_before,
                    Guarantee::Durable,
                    "the log ends before {seen_before}"
                );
                // A read may miss a write that was acknowledged while the read was in progress. In
                // that case read again, because the next page must have the write.
                if end >= self.world.history.seen() {
                    return log;
                }
            }
            log.extend(entries);
        }
    }
}
