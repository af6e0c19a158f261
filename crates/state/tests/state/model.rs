//! A reference model of the state machine: a list of entries that is searched linearly. It uses the
//! real ledger for the business rules.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{
    AccountId, Caller, ClientId, Control, Horizon, Ledger, Operation, Outcome, PlacedHold, Request,
    RequestId, Transfer, TransferId, TransferKind,
};
use mendlog_state::{Entry, Found, HoldStatus, Query, RequestResult, RetryLookup, WriteAnswer};

pub struct Model {
    pub ledger: Ledger,
    pub log: Vec<Entry>,
    /// For each sender and transfer ID, the position of the entry that most recently claimed the
    /// ID.
    ids: BTreeMap<(Caller, TransferId), Position>,
    /// The entries that own their IDs for good.
    kept: BTreeSet<Position>,
    opened_at: BTreeMap<AccountId, Position>,
    requests: BTreeMap<RequestId, (Request, WriteAnswer)>,
}

impl Model {
    pub fn new(level: Level) -> Self {
        let mut ledger = Ledger::new(0);
        ledger.set_level(level);
        Self {
            ledger,
            kept: BTreeSet::new(),
            log: Vec::new(),
            ids: BTreeMap::new(),
            opened_at: BTreeMap::new(),
            requests: BTreeMap::new(),
        }
    }

    pub fn apply(
        &mut self,
        time: Timestamp,
        requests: &[Request],
        expiries: &[Transfer],
    ) -> Vec<RequestResult> {
        let request_results = requests
            .iter()
            .zip(0..)
            .map(|(request, nth)| RequestResult {
                request: request.id(),
                nth,
                count: request.count() as u32,
                answer: self.submit(time, request),
            })
            .collect();
        for &expiry in expiries {
            self.run(time, None, &[Operation::Transfer(expiry)]);
        }
        request_results
    }

    /// Applies a control that the cluster wrote itself.
    pub fn apply_control(&mut self, time: Timestamp, control: Control) {
        self.run(time, None, &[Operation::Control(control)]);
    }

    pub fn horizon(&self) -> Horizon {
        self.ledger.window().horizon
    }

    /// Whether the request may no longer run, because its client used this request number or a
    /// higher one in an entry that has since left the ID window.
    pub fn has_lapsed(&self, id: RequestId) -> bool {
        let mut higher = self.requests.range(
            id..=RequestId {
                number: u64::MAX,
                ..id
            },
        );
        higher.any(|(_, (_, receipt))| receipt.first <= self.horizon().position)
    }

    fn submit(&mut self, time: Timestamp, request: &Request) -> Option<WriteAnswer> {
        if self.requests.contains_key(&request.id()) || self.has_lapsed(request.id()) {
            (0..request.count()).for_each(|_| self.push(time, Some(request.id()), None));
            return None;
        }
        let receipt = self.run(
            time,
            Some(request.id()),
            &request.operations().collect::<Vec<_>>(),
        );
        self.requests
            .insert(request.id(), (request.clone(), receipt.clone()));
        Some(receipt)
    }

    fn run(
        &mut self,
        time: Timestamp,
        request: Option<RequestId>,
        operations: &[Operation],
    ) -> WriteAnswer {
        let caller = request.map_or(Caller::Operator, |id| id.caller);
        let first = Position(self.log.len() as u64 + 1);
        let horizon = self.horizon().position;
        let mut prepared = mendlog_ledger::PreparedBatch::default();
        operations.iter().for_each(|it| prepared.push(it));
        let unused = self.ledger.unused_ids(caller, prepared.operations(), time);
        let is_taken = |(operation, nth): (&Operation, u64)| {
            let Some(transfer) = operation.as_transfer() else {
                return false;
            };
            let owner = self.ids.entry((caller, transfer.id)).or_default();
            let is_taken = *owner > horizon
                || self.kept.contains(owner)
                || self.ledger.open_hold(caller, transfer.id).is_some();
            let stays_unused = unused.refusal(nth as usize).is_some();
            if !is_taken && !stays_unused {
                *owner = first + nth;
            }
            is_taken
        };
        let taken: Vec<bool> = operations.iter().zip(0..).map(is_taken).collect();
        let mut postings = Vec::new();
        self.ledger
            .apply(caller, time, first, operations, &taken, &mut postings);
        for (&operation, posting) in operations.iter().zip(&postings) {
            self.push(time, request, Some((operation, posting.outcome)));
            self.kept
                .extend(posting.keeps_id.then_some(Position(self.log.len() as u64)));
            if let (Operation::Account(account), Outcome::Accepted) = (operation, posting.outcome) {
                self.opened_at
                    .insert(account.id, Position(self.log.len() as u64));
            }
        }
        WriteAnswer {
            moved: Default::default(),
            first,
            outcomes: postings.iter().map(|posting| posting.outcome).collect(),
        }
    }

    fn push(
        &mut self,
        time: Timestamp,
        request: Option<RequestId>,
        result: Option<(Operation, Outcome)>,
    ) {
        self.log.push(Entry {
            annex: Default::default(),
            position: Position(self.log.len() as u64 + 1),
            time,
            request,
            result,
            author: None,
        });
    }

    pub fn look_up_retry(&self, request: &Request) -> RetryLookup {
        match self.requests.get(&request.id()) {
            Some((original, receipt)) if original == request => RetryLookup::Same(receipt.clone()),
            Some(_) => RetryLookup::OtherContents,
            None if self.has_lapsed(request.id()) => RetryLookup::OtherContents,
            None => RetryLookup::NeverRan,
        }
    }

    /// Answers a query from the model. A page of the log covers `limit` positions, or fewer if the
    /// log ends sooner.
    pub fn query(&self, caller: Caller, query: &Query) -> Found {
        let may_see = |id| {
            caller == Caller::Operator || self.ledger.bank_of(id).map(Caller::Bank) == Some(caller)
        };
        let account = |id| {
            self.ledger
                .account(id)
                .filter(|_| may_see(id))
                .map(|account_head| account_head.state)
        };
        let visible = |entry: &&Entry| {
            let was_theirs = |id| may_see(id) && self.opened_at[&id] <= entry.position;
            caller == Caller::Operator || accounts_of(entry).into_iter().any(was_theirs)
        };
        let redacted = |entry: &Entry| match entry.request {
            Some(id) if caller != Caller::Operator && caller != id.caller => Entry {
                request: Some(RequestId {
                    client: ClientId(0),
                    number: 0,
                    ..id
                }),
                result: entry.result.map(|it| (it.0, it.1.for_counterparty())),
                ..entry.clone()
            },
            _ => entry.clone(),
        };
        let all_owners = |id| {
            self.log.iter().filter(move |entry| {
                transfer_of(entry).is_some_and(|it| it.id == id)
                    && !has_outcome(entry, Outcome::DuplicateId)
                    && !has_outcome(entry, Outcome::TooManyUndatedIds)
            })
        };
        let owners = |id| {
            let sender = match *query {
                Query::TransfersFrom(sender, _) => sender,
                _ => caller,
            };
            all_owners(id).filter(move |entry| {
                entry.position > self.horizon().position
                    || self.ledger.open_hold(sender, id) == Some(entry.position)
            })
        };
        match *query {
            Query::TransfersDuring {
                sender,
                ref ids,
                ref times,
            } => {
                let is_shown = |entry: &&Entry| {
                    let is_wanted = sender.is_some() || has_outcome(entry, Outcome::Accepted);
                    let is_own = caller == Caller::Operator || entry.sender() == Some(caller);
                    times.contains(&entry.time)
                        && sender.is_none_or(|sender| entry.sender() == Some(sender))
                        && (is_own || is_wanted && visible(entry))
                };
                let mut found = Vec::new();
                for (nth, &id) in ids.iter().enumerate() {
                    let shown: Vec<Entry> = all_owners(id).filter(is_shown).map(redacted).collect();
                    if shown.len() == 1 || !ids[..nth].contains(&id) {
                        found.extend(shown);
                    }
                }
                Found::Transfers(found, self.horizon())
            }
            Query::TransfersOrKept { .. }
            | Query::RepeatedIds(_)
            | Query::FirstOutcomes(_)
            | Query::Positions(_)
            | Query::Cycle { .. }
            | Query::Returns { .. }
            | Query::Returnable(_) => {
                unreachable!("the simulator's model checks {query:?}")
            }
            Query::Receipt { .. } | Query::Consistency { .. } => {
                unreachable!("the simulator checks proofs, which need signatures")
            }
            Query::Approvals => Found::Approvals(Default::default(), 0),
            Query::Restores => Found::Restores(Default::default()),
            Query::Accounts(ref ids) => {
                Found::Accounts(ids.iter().copied().filter_map(account).collect())
            }
            Query::Transfers(ref ids) => {
                let mut found = Vec::new();
                for (nth, &id) in ids.iter().enumerate() {
                    let others: Vec<&Entry> = owners(id)
                        .filter(|entry| {
                            caller == Caller::Operator || has_outcome(entry, Outcome::Accepted)
                        })
                        .filter(visible)
                        .collect();
                    if let Some(own) = owners(id).find(|entry| entry.sender() == Some(caller)) {
                        found.push(own);
                    } else if others.len() == 1 || !ids[..nth].contains(&id) {
                        found.extend(others);
                    }
                }
                Found::Transfers(found.into_iter().map(redacted).collect(), self.horizon())
            }
            Query::TransfersFrom(sender, ref ids) => {
                let found = ids
                    .iter()
                    .filter_map(|&id| owners(id).find(|entry| entry.sender() == Some(sender)));
                Found::Transfers(
                    found
                        .filter(|entry| sender == caller || visible(entry))
                        .map(redacted)
                        .collect(),
                    self.horizon(),
                )
            }
            Query::Statement {
                account: id,
                before,
                limit,
            } => {
                let times = Timestamp(0)..=Timestamp(u64::MAX);
                self.query(
                    caller,
                    &Query::StatementDuring {
                        account: id,
                        before,
                        limit,
                        times,
                    },
                )
            }
            Query::StatementDuring {
                account: id,
                before,
                limit,
                ref times,
            } => {
                let lines = self.log.iter().filter(|entry| {
                    matches!(
                        entry.result,
Some((Operation::Transfer(it), Outcome::Accepted)) if it.kind != TransferKind::Note
                    ) && accounts_of(entry).contains(&id)
                });
                let mut balance = 0;
                let mut lines: Vec<_> = lines
                    .map(|entry| {
                        balance += change_in_balance(entry, id);
                        (entry, balance)
                    })
                    .collect();
                lines.retain(|(entry, _)| {
                    times.contains(&entry.time)
                        && before.is_none_or(|before| entry.position < before)
                });
                let page = lines.into_iter().rev().take(limit);
                let (lines, balances) = page
                    .map(|(entry, balance)| (redacted(entry), balance))
                    .unzip();
                account(id).map_or(Found::NoAccount, |state| {
                    Found::Statement(state, lines, balances)
                })
            }
            Query::Holds(ref positions) => {
                let status = |position: &Position| {
                    let entry = self
                        .log
                        .get((position.0 as usize).checked_sub(1)?)
                        .filter(visible)?;
                    let hold = placed_hold(entry)?;
                    let closed_by = self.log[position.0 as usize..].iter().find(|later| {
                        has_outcome(later, Outcome::Accepted)
                            && accounts_of(later) == accounts_of(entry)
                            && transfer_of(later)
                                .is_some_and(|it| it.kind.closes() == Some(hold.id))
                    });
                    Some(HoldStatus {
                        hold,
                        reference: entry.reference().to_owned(),
                        closed_by: closed_by.map(redacted),
                    })
                };
                Found::Holds(positions.iter().filter_map(status).collect())
            }
            Query::FeedRange { ref times, after } => {
                let earlier = self.log.iter().filter(|entry| entry.time < *times.start());
                let through = self.log.iter().filter(|entry| entry.time <= *times.end());
                Found::Range {
                    after: after.max(Position(earlier.count() as u64)),
                    last: Position(through.count() as u64),
                }
            }
            Query::PositionAt(time) => {
                let earlier = self.log.iter().filter(|entry| entry.time <= time);
                Found::Position(Position(earlier.count() as u64))
            }
            Query::OpenHolds { .. }
            | Query::IncomingHolds { .. }
            | Query::AccountList { .. }
            | Query::SearchLog(_) => {
                unreachable!("the simulator has the model of lists")
            }
            Query::Limits(_) => unreachable!("the simulator has the model of limits"),
            Query::Log { after, limit } => {
                let in_feed = |entry: &&Entry| {
                    let was_theirs = |id| may_see(id) && self.opened_at[&id] <= entry.position;
                    let is_private = transfer_of(entry).is_none()
                        && !has_outcome(entry, Outcome::Accepted)
                        && entry.sender() != Some(caller);
                    caller == Caller::Operator
                        || accounts_of(entry).into_iter().any(was_theirs) && !is_private
                };
                let page = self.log.iter().skip(after.0 as usize).take(limit);
                Found::Log {
                    through: after + page.len() as u64,
                    entries: page.filter(in_feed).map(redacted).collect(),
                }
            }
        }
    }
}

pub fn transfer_of(entry: &Entry) -> Option<Transfer> {
    match entry.result? {
        (Operation::Transfer(transfer), _) => Some(transfer),
        (Operation::Account(_) | Operation::Control(_), _) => None,
    }
}

fn change_in_balance(entry: &Entry, account: AccountId) -> i64 {
    let transfer = transfer_of(entry).unwrap();
    match transfer.kind {
        TransferKind::Hold { .. } | TransferKind::Void { .. } | TransferKind::Expire { .. } => 0,
        _ if transfer.debit == account => -transfer.amount.cast_signed(),
        _ => transfer.amount.cast_signed(),
    }
}

pub fn placed_hold(entry: &Entry) -> Option<PlacedHold> {
    let transfer = transfer_of(entry).filter(|_| has_outcome(entry, Outcome::Accepted))?;
    let TransferKind::Hold { timeout_seconds } = transfer.kind else {
        return None;
    };
    Some(PlacedHold {
        is_firm: false,
        position: entry.position,
        sender: entry.sender()?,
        id: transfer.id,
        debit: transfer.debit,
        credit: transfer.credit,
        amount: transfer.amount,
        deadline: entry.time + Duration::from_secs(timeout_seconds.into()),
    })
}

fn has_outcome(entry: &Entry, wanted: Outcome) -> bool {
    entry.result.is_some_and(|(_, outcome)| outcome == wanted)
}

fn accounts_of(entry: &Entry) -> Vec<AccountId> {
    match entry.result {
        Some((Operation::Account(account), _)) => vec![account.id],
        Some((Operation::Transfer(transfer), _)) => vec![transfer.debit, transfer.credit],
        Some((Operation::Control(_), _)) | None => Vec::new(),
    }
}
