//! What applying a batch produces: answers for its requests, and records for the open segment.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Few, Position};
use mendlog_ledger::{Link, Operation, Outcome, Posting, Side};

use super::decode::Group;
use crate::annotations::{AnnotationKey, Annotations, Closing};
use crate::bank_index::Recipients;
use crate::index::Key;
use crate::outcome::OutcomeRecord;

/// The answer to a write request: where its entries are in the log, and their outcomes. It is not a
/// signed receipt, which is [`mendlog_receipt::Receipt`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The position of the request's first entry. The others follow it.
    pub first: Position,
    /// The outcome of each entry, in order.
    pub outcomes: Few<Outcome, 8>,
}

/// The result of applying one request in a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RequestResult {
    /// The request ran for the first time.
    Ran(Receipt),
    /// The request's ID had already been used, so its entries are placeholders with no effect.
    /// [`look_up_retry`](crate::StateMachine::look_up_retry) finds the original answer.
    Repeated,
}

/// The output of running a batch.
pub(super) struct Results {
    pub request_results: Vec<RequestResult>,
    pub records: Vec<OutcomeRecord>,
    pub recipients: Vec<Recipients>,
    /// The keys to add to the ID index, other than transfer IDs. There are three kinds: the skip
    /// keys at which a page of a statement can start, the keys of entries that close holds from
    /// earlier segments, and the IDs of requests that a retry could not find through their first
    /// transfer's ID.
    pub keys: Vec<(Key, Position)>,
    /// The entries that own their transfer IDs for good.
    pub kept: Vec<Position>,
    pub annotations: Annotations,
    /// The last position before the open segment.
    pub segment_start: Position,
}

impl Results {
    /// Records the results (postings) of one request or expiry: the outcome records, the index
    /// keys, the annotations, and the request's receipt.
    pub fn add(
        &mut self,
        group: &Group,
        offset: usize,
        operations: &[Operation],
        postings: &[Posting],
        skip_key_gap: u64,
    ) {
        for (nth, (operation, posting)) in operations.iter().zip(postings).enumerate() {
            self.records[offset + nth] = OutcomeRecord::of(posting);
            let Operation::Transfer(transfer) = operation else {
                continue;
            };
            let position = group.first + nth as u64;
            self.kept.extend(posting.keeps_id.then_some(position));
            for (account, side, link) in [
                (transfer.debit, Side::Debit, posting.debit),
                (transfer.credit, Side::Credit, posting.credit),
            ] {
                if let Some(link) = link.filter(|link| link.ordinal.is_multiple_of(skip_key_gap)) {
                    self.keys
                        .push((Key::skip_key(account, link.ordinal), position));
                    let key = AnnotationKey::balance(Link { position, side });
                    self.annotations.balances.push((key, link.balance));
                }
            }
            match posting.closed_hold {
                Some(hold) if hold > self.segment_start => {
                    self.annotations.closings.push(Closing {
                        hold,
                        closed_by: position,
                    })
                }
                Some(hold) => self.keys.push((Key::closing(hold), position)),
                None => {}
            }
        }
        if group.request.is_some() {
            let outcomes = postings.iter().map(|posting| posting.outcome).collect();
            self.request_results.push(RequestResult::Ran(Receipt {
                first: group.first,
                outcomes,
            }));
        }
    }
}
