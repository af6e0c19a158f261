//! What applying a batch produces: answers for its requests, and records for the open segment.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::memory::prefetch_beyond;
use mendlog_base::{Few, Position};
use mendlog_ledger::{
    AccountId, Applied, Link, Outcome, Prepared, Request, RequestId, Side, StatementLink,
};

use crate::Moved;
use crate::annotations::{AnnotationKey, Annotations, Closing};
use crate::bank_index::Recipients;
use crate::catalog::Catalog;
use crate::decode::{Decoded, Group};
use crate::index::Key;
use crate::outcome::OutcomeRecord;

/// The answer to a write request: where its entries are in the log, and their outcomes. It is not a
/// signed receipt, which is [`mendlog_receipt::Receipt`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteAnswer {
    /// The position of the request's first entry. The others follow it.
    pub first: Position,
    /// The outcome of each entry, in order.
    pub outcomes: Few<Outcome, 8>,
    /// What each of its accepted sweeps moved.
    pub moved: Moved,
}

impl WriteAnswer {
    /// The indexes of the outcomes that leave open whether the transfer was paid before.
    #[inline]
    pub fn repeats(&self) -> impl Iterator<Item = usize> {
        crate::first_use::repeats(&self.outcomes)
    }
}

/// The bit of an encoded receipt's first position which says that a [`Moved`] follows the outcomes. No
/// position is that high, and no sweep is below level 6, so an older peer never meets it.
const HAS_MOVED: u64 = 1 << 63;

impl BorshSerialize for WriteAnswer {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.moved.is_empty() {
            (self.first, &self.outcomes).serialize(writer)
        } else {
            (self.first.0 | HAS_MOVED, &self.outcomes, &self.moved).serialize(writer)
        }
    }
}

impl BorshDeserialize for WriteAnswer {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first = u64::deserialize_reader(reader)?;
        let mut receipt = Self {
            first: Position(first & !HAS_MOVED),
            outcomes: BorshDeserialize::deserialize_reader(reader)?,
            moved: Moved::default(),
        };
        if first & HAS_MOVED != 0 {
            receipt.moved = Moved::deserialize_reader(reader)?;
            if receipt.moved.is_empty() {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "no sweep is listed",
                ));
            }
        }
        Ok(receipt)
    }
}

/// The result of applying one request in a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestResult {
    /// The request's ID.
    pub request: RequestId,
    /// The request's index among those that were sealed in the batch.
    pub nth: u32,
    /// How many entries the request has.
    pub count: u32,
    /// `None` if the request's ID had already been used, so that its entries are placeholders with no
    /// effect. [`look_up_retry`](crate::StateMachine::look_up_retry) then finds the original answer.
    pub answer: Option<WriteAnswer>,
}

impl RequestResult {
    /// Finds the result of `request`, which was sealed as a batch's `nth`, among that batch's `results`.
    /// A request that could not be decoded has none, and the results after it are then out of place.
    #[inline]
    pub fn find<'a>(results: &'a [Self], nth: usize, request: &Request) -> Option<&'a Self> {
        let in_place = results.get(nth).filter(|it| it.nth as usize == nth);
        in_place
            .or_else(|| results.iter().find(|it| it.nth as usize == nth))
            .filter(|it| it.request == request.id() && it.count as usize == request.count())
    }
}

/// The output of running a batch.
pub(super) struct Results {
    pub request_results: Vec<RequestResult>,
    pub records: Vec<OutcomeRecord>,
    pub recipients: Vec<Recipients>,
    /// The keys to add to the ID index, other than transfer IDs. There are three kinds: the skip
    /// keys at which a page of a statement can start, the keys of entries that close
    /// older holds, and the IDs of requests that a retry could not find through their first
    /// transfer's ID.
    pub keys: Vec<(Key, Position)>,
    /// The entries that own their transfer IDs for good.
    pub kept: Vec<Position>,
    pub annotations: Annotations,
    /// What each accepted sweep moved, in order.
    pub sweeps: Vec<(Position, u64)>,
    /// See [`Catalog::annotates_holds_after`].
    annotates_holds_after: Position,
    /// The position of the batch's first entry.
    first: Position,
    skip_key_gap: u64,
}

impl Results {
    /// Starts with a placeholder for each entry of a batch that goes into the open segment.
    pub fn new(decoded: &Decoded, catalog: &Catalog) -> Self {
        Self {
            request_results: Vec::with_capacity(decoded.groups.len()),
            records: vec![OutcomeRecord::PLACEHOLDER; decoded.entries()],
            recipients: vec![Recipients::NONE; decoded.entries()],
            keys: Vec::new(),
            kept: Vec::with_capacity(decoded.entries()),
            annotations: Annotations {
                balances: Vec::new(),
                closings: Vec::with_capacity(decoded.entries()),
            },
            sweeps: Vec::new(),
            first: decoded.batch.stamp().first,
            annotates_holds_after: catalog.annotates_holds_after(),
            skip_key_gap: catalog.geometry.skip_key_gap.into(),
        }
    }

    /// Records one entry's outcome, recipients, index keys and annotations.
    #[inline(always)]
    pub fn add(&mut self, applied: Applied) {
        let position = applied.position;
        let posting = applied.posting;
        let offset = (position - self.first) as usize;
        self.records[offset] = OutcomeRecord::of(&posting);
        self.recipients[offset] = Recipients::of(&applied);
        let Prepared::Transfer(transfer) = applied.operation else {
            return;
        };
        if posting.keeps_id {
            prefetch_beyond(&self.kept);
            self.kept.push(position);
        }
        if let Some((debit, credit)) = posting.debit.zip(posting.credit) {
            self.add_link(transfer.debit, position, Side::Debit, debit);
            self.add_link(transfer.credit, position, Side::Credit, credit);
            if transfer.is_sweep() {
                self.add_sweep(position, posting.moved);
            }
        }
        prefetch_beyond(&self.annotations.closings);
        match posting.closed_hold {
            Some(hold) if hold > self.annotates_holds_after => {
                self.annotations.closings.push(Closing {
                    hold,
                    closed_by: position,
                })
            }
            Some(hold) => self.keys.push((Key::closing(hold), position)),
            None => {}
        }
    }

    #[cold]
    fn add_sweep(&mut self, position: Position, moved: u64) {
        self.sweeps.push((position, moved));
        let key = AnnotationKey::moved(position);
        self.annotations.balances.push((key, moved.cast_signed()));
    }

    /// Adds a skip key and a balance, if a page of the account's statement can start at this link.
    #[inline(always)]
    fn add_link(
        &mut self,
        account: AccountId,
        position: Position,
        side: Side,
        link: StatementLink,
    ) {
        // The first test saves a division for nearly every link.
        let may_divide = link.ordinal.trailing_zeros() >= self.skip_key_gap.trailing_zeros();
        if may_divide && link.ordinal.is_multiple_of(self.skip_key_gap) {
            self.keys
                .push((Key::skip_key(account, link.ordinal), position));
            let key = AnnotationKey::balance(Link { position, side });
            self.annotations.balances.push((key, link.balance));
        }
    }

    /// Adds the answer to a request whose entries have all been added.
    pub fn answer(&mut self, group: &Group) {
        let records =
            &self.records[(group.first - self.first) as usize..][..group.operations.len()];
        let outcome = |record: &OutcomeRecord| record.outcome().expect("the entry has run");
        let moved = match &self.sweeps[self.sweeps.partition_point(|it| it.0 < group.first)..] {
            [] => Moved::default(),
            own => (own.iter().map(|it| ((it.0 - group.first) as usize, it.1))).collect(),
        };
        let answer = WriteAnswer {
            first: group.first,
            outcomes: records.iter().map(outcome).collect(),
            moved,
        };
        self.conclude(group, Some(answer));
    }

    /// Adds the result of a request, which has no `answer` if its ID had been used.
    pub fn conclude(&mut self, group: &Group, answer: Option<WriteAnswer>) {
        self.request_results.push(RequestResult {
            request: group.request.expect("only a request has a result"),
            nth: group.nth,
            count: group.operations.len() as u32,
            answer,
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use mendlog_base::{Head, Timestamp, View};
    use mendlog_ledger::{Account, BankId, Caller, ClientId, Currency, Operation};
    use mendlog_store::{BatchWriter, Geometry, LedgerId, MemoryDisk, Store};

    use super::*;
    use crate::{StateMachine, seal};

    fn opening(number: u64, accounts: &[u64]) -> Request {
        let open = |&id: &u64| {
            Operation::Account(Account {
                id: AccountId(id),
                bank: BankId(1),
                currency: Currency(*b"GBP"),
                overdraft_limit: 0,
            })
        };
        let id = RequestId {
            caller: Caller::Operator,
            client: ClientId(1),
            number,
        };
        Request::new(id, &Vec::from_iter(accounts.iter().map(open))).unwrap()
    }

    /// Bug U1. The third request has the same ID and length as the second, which cannot be decoded.
    #[test]
    fn a_request_that_cannot_be_decoded_has_no_result_and_the_others_keep_their_own() {
        let (ledger, view, time) = (LedgerId(7), View(1), Timestamp(1));
        let requests = [(1, 1), (2, 2), (2, 3), (3, 4)].map(|(it, id)| opening(it, &[id]));
        let whole = seal(ledger, Head::GENESIS, view, time, &requests, &[]);
        let mut writer = BatchWriter::new(ledger, Head::GENESIS, view, time, requests.len());
        for (nth, entry) in whole.blocks()[0].entries().enumerate() {
            writer.push(&[&entry.payload[..entry.payload.len() - usize::from(nth == 1)]]);
        }
        let store = Store::new(
            Arc::new(MemoryDisk::default()),
            ledger,
            Geometry::default(),
            0,
        );
        let handles = StateMachine::open(&store, None, 1).finish().unwrap();
        let resolved = handles.reader.resolve(writer.finish()).unwrap();

        let results = handles.writer.apply(&resolved).unwrap();

        let first = |nth, request| {
            let result = RequestResult::find(&results, nth, request)?;
            Some(result.answer.as_ref().unwrap().first.0)
        };
        let found = Vec::from_iter(requests.iter().enumerate().map(|(nth, it)| first(nth, it)));
        assert_eq!(found, [Some(1), None, Some(3), Some(4)]);
        let longer = opening(1, &[1, 5]);
        assert_eq!(first(0, &requests[3]), None);
        assert_eq!(first(0, &longer), None);
    }
}
