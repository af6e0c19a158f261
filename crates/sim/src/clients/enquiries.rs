//! Generates queries whose arguments must come from earlier answers: the position of a hold, the
//! time of an entry, or the end of a page.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{AccountId, BankId, Caller, Request, TransferId, TransferKind};
use mendlog_replica::Reply;
use mendlog_state::{Found, LogSearch, Query, ReceiptOf, TransferFilter, WriteAnswer};

use crate::Rng;

/// A generator of queries, with the positions and times that it has learned from earlier answers.
pub(super) struct Enquiries {
    rng: Rng,
    /// How many banks there are.
    banks: u64,
    /// The log positions of earlier holds, whether or not they were accepted.
    holds: Vec<Position>,
    /// The timestamps of entries that earlier reads returned, one chosen at random from each
    /// answer.
    times: Vec<Timestamp>,
    /// The reference of an entry that has been read.
    reference: String,
    /// The deadlines and positions of holds that earlier `OpenHolds` queries returned. A later
    /// query may use one as the point after which its page starts.
    listed: Vec<(Timestamp, Position)>,
    /// The sender and ID of the first transfer in each acknowledged request.
    transfers: Vec<(Caller, TransferId)>,
}

impl Enquiries {
    pub(super) fn new(rng: Rng, banks: u64) -> Self {
        Self {
            rng,
            banks,
            holds: Vec::new(),
            times: Vec::new(),
            reference: String::new(),
            listed: Vec::new(),
            transfers: Vec::new(),
        }
    }

    /// Remembers a request's first transfer and the log positions of its holds, for later queries.
    pub(super) fn note_write(&mut self, request: &Request, receipt: &WriteAnswer) {
        let first = request
            .operations()
            .find_map(|it| Some(it.as_transfer()?.id));
        self.transfers
            .extend(first.map(|id| (request.id().caller, id)));
        for (operation, nth) in request.operations().zip(0..) {
            let kind = operation.as_transfer().map(|transfer| transfer.kind);
            if matches!(kind, Some(TransferKind::Hold { .. })) {
                self.holds.push(receipt.first + nth);
            }
        }
    }

    /// Remembers the timestamp of one random entry in a read's reply, or the deadline and position
    /// of one random hold in a list of open holds. Later queries use them as arguments.
    pub(super) fn note_reply(&mut self, reply: &Reply) {
        let Reply::Read(answer) = reply else {
            return;
        };
        match &answer.found {
            Found::Log { entries, .. }
            | Found::Statement(_, entries, _)
            | Found::Transfers(entries, _) => {
                self.times
                    .extend(self.rng.pick(entries.iter()).map(|entry| entry.time));
                if let Some(entry) = entries.iter().rfind(|it| !it.reference().is_empty()) {
                    self.reference = entry.reference().to_owned();
                }
            }
            Found::OpenHolds(holds) => {
                let hold = self.rng.pick(holds.iter());
                self.listed
                    .extend(hold.map(|it| (it.deadline, it.position)));
            }
            _ => {}
        }
    }

    /// About half the time, returns a random query, and otherwise `None`. The query may use
    /// `account` and `somewhere`, which are a random account and a random log position.
    pub(super) fn read(&mut self, account: AccountId, somewhere: Position) -> Option<Query> {
        let limit = self.rng.scale(1..=20) as usize;
        let bank = BankId(self.rng.within(1..=self.banks) as u32);
        Some(match self.rng.below(20) {
            0 | 1 => {
                let holds = (0..limit).filter_map(|_| self.rng.pick(self.holds.iter().copied()));
                Query::Holds(holds.chain([somewhere]).collect())
            }
            2 => {
                let after = self.rng.pick(self.listed.iter().copied());
                let after = after.filter(|_| self.rng.one_in(2)).unwrap_or_default();
                Query::OpenHolds { bank, after, limit }
            }
            3 => Query::AccountList {
                bank: self.rng.one_in(2).then_some(bank),
                after: self.rng.one_in(2).then_some(account),
                limit,
            },
            4 => Query::PositionAt(self.time()),
            5 => {
                let bounds = [self.time(), self.time()];
                Query::StatementDuring {
                    account,
                    before: self.rng.one_in(3).then_some(somewhere + 1),
                    limit,
                    times: bounds[0].min(bounds[1])..=bounds[0].max(bounds[1]),
                }
            }
            6 | 7 => {
                let transfer = self.rng.pick(self.transfers.iter().copied());
                let of = match transfer.filter(|_| self.rng.one_in(3)) {
                    Some((sender, id)) => ReceiptOf::Transfer(sender, id),
                    None => ReceiptOf::Position(somewhere),
                };
                let with_request = self.rng.one_in(2);
                Query::Receipt { of, with_request }
            }
            8 => Query::Consistency {
                old_size: somewhere.0,
                through: None,
            },
            9 | 10 => self.search(account, somewhere, limit),
            _ => return None,
        })
    }

    /// Draws a search of the log, with about one of the filter's tests.
    fn search(&mut self, account: AccountId, somewhere: Position, limit: usize) -> Query {
        let least = self.rng.of(&[0, 0, 0, 2, 40]);
        let part: String = self.reference.chars().skip(1).take(4).collect();
        let mut sometimes = |text: String| {
            if self.rng.one_in(4) {
                text
            } else {
                String::new()
            }
        };
        let filter = TransferFilter {
            reference: sometimes(self.reference.clone()),
            reference_part: sometimes(part.to_ascii_uppercase()),
            account: self.rng.one_in(3).then_some(account),
            amounts: least..=self.rng.of(&[u64::MAX, u64::MAX, least + 700]),
            accepted_only: self.rng.one_in(3),
            times: self
                .times
                .first()
                .copied()
                .filter(|_| limit == 3)
                .unwrap_or_default()..=Timestamp(u64::MAX),
        };
        Query::SearchLog(Box::new(LogSearch {
            filter,
            after: self.rng.of(&[Position(0), somewhere]),
            last: self.rng.of(&[Position(u64::MAX), somewhere + 200]),
            limit,
        }))
    }

    /// Draws a time to query: the time of a known entry, a nanosecond before or after that time, or
    /// an extreme value.
    fn time(&mut self) -> Timestamp {
        match self.rng.pick(self.times.iter().copied()) {
            Some(time) if !self.rng.one_in(8) => {
                Timestamp((time.0 + self.rng.within(0..=2)).saturating_sub(1))
            }
            _ => Timestamp(self.rng.of(&[0, 1, u64::MAX - 1, u64::MAX])),
        }
    }
}
