//! Answers a retried request by finding the original in the log.
//!
//! Answers are not cached. The original is usually found through the ID index, by the ID of its
//! first transfer. A request that cannot be found in this way, for example because it has no
//! transfers, is indexed under its request ID instead. A retry with the same contents is therefore
//! always found. If a request ID has been used but the original is not found, the original must
//! have had different contents.
//!
//! A request that has left the ID window is found in the same way, in the archived index of its
//! epoch. The client tables say which epoch to search.

use std::ops::Range;

use mendlog_base::Position;
use mendlog_ledger::{Annex, Author, Request, Seen, Step};
use mendlog_store::{Damage, MAX_BATCH_BLOCKS};

use super::resolve::claim_of;
use crate::index::Key;
use crate::payload::{Label, visit_whole};
use crate::reader::LogReader;
use crate::{StateMachine, WriteAnswer};

/// The result of looking for an earlier request with the same ID.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RetryLookup {
    /// The request has run with the same contents, and this was its answer.
    Same(WriteAnswer),
    /// The request cannot run. Either its ID was used by a request with different contents, or the
    /// client skipped this request number and a higher-numbered request has since left the ID
    /// window.
    OtherContents,
    /// No request with this ID has been applied.
    NeverRan,
}

impl StateMachine {
    /// Looks for an earlier request with the same ID as `request`.
    pub fn look_up_retry(&self, request: &Request) -> Result<RetryLookup, Damage> {
        // Check the client table before reading the applied position. Any request that the table
        // reports as used is then at or below that position, so the search will cover it.
        let seen = self.shared.clients.read().check(request.id());
        if seen == Seen::New {
            return Ok(RetryLookup::NeverRan);
        }
        let (position, horizon) = self.with_ledger(|ledger| ledger.window().horizon.epochs);
        self.read(position, |reader| {
            if let Some(found) = find(reader, horizon..u32::MAX, request)? {
                return Ok(found);
            }
            let mut is_used = seen == Seen::Used;
            if horizon > 0 {
                let number = request.id().number;
                let history = reader.catalog.clients.history(reader.store, request.id())?;
                for epoch in history
                    .epochs_of(number)
                    .into_iter()
                    .filter(|&it| it < horizon)
                {
                    if let Some(found) = find(reader, epoch..epoch + 1, request)? {
                        return Ok(found);
                    }
                }
                is_used |= number <= history.request_floor(horizon);
            }
            Ok(if is_used {
                RetryLookup::OtherContents
            } else {
                RetryLookup::NeverRan
            })
        })
    }
}

/// Searches a range of epochs for the original of `request`. The range must be a single epoch or
/// the ID window, so that no transfer ID can have been reused within the range.
fn find(
    reader: &LogReader,
    epochs: Range<u32>,
    request: &Request,
) -> Result<Option<RetryLookup>, Damage> {
    let first_id = request
        .operations()
        .next()
        .and_then(|first| claim_of(request.id().caller, &first));
    // Try the request's own key first. If the request has one, its first transfer's ID may belong
    // to a much older entry, which only the archive has.
    for key in [Key::request(request.id())].into_iter().chain(first_id) {
        if let Some(first) = reader.look_up_in(epochs.clone(), &[key])?[0]
            && let Some(found) = compare(reader, first, request)?
        {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

/// Compares `request` with the log entries that start at `first`. Returns `None` if those entries
/// belong to a request with another ID.
fn compare(
    reader: &LogReader,
    first: Position,
    request: &Request,
) -> Result<Option<RetryLookup>, Damage> {
    let mut stretch = reader.stretch(first, request.count() as u64)?;
    let mut expected = Some(Label {
        request: request.id(),
        index: 0,
        count: request.count() as u16,
    });
    let mut items = request.annexed_items();
    let mut named = false;
    let mut same = true;
    let mut long_form = Vec::new();
    let blocks = reader.stretch_blocks(&mut stretch, MAX_BATCH_BLOCKS)?;
    visit_whole(&blocks, |payload, attachment| {
        if !stretch.contains(&payload.position) {
            return;
        }
        let annex = Annex {
            long_reference: payload.long_reference,
            attachment: &attachment,
        };
        named |=
            payload.position == first && payload.label.is_some_and(|it| it.request == request.id());
        long_form.clear();
        payload.put_long_form(&mut long_form);
        same &= payload.label == expected && Some((&long_form[..], annex)) == items.next();
        same &= Author::decode(payload.author).map_or(Step::Alone, |it| it.step) == request.step();
        expected = expected.and_then(Label::next);
    });
    if !same || expected.is_some() {
        return Ok(named.then_some(RetryLookup::OtherContents));
    }
    let records = reader.records(stretch)?;
    let Some(outcomes) = records.iter().map(|record| record.outcome()).collect() else {
        return Ok(None);
    };
    let mut moved = Vec::new();
    if request.level() >= mendlog_base::Level::V6 {
        for (nth, (operation, record)) in request.operations().zip(&records).enumerate() {
            if record.is_accepted() && operation.as_transfer().is_some_and(|it| it.is_sweep()) {
                moved.push((nth, reader.moved(first + nth as u64)?));
            }
        }
    }
    Ok(Some(RetryLookup::Same(WriteAnswer {
        first,
        outcomes,
        moved: moved.into_iter().collect(),
    })))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use mendlog_base::{Head, Timestamp, View};
    use mendlog_ledger::{
        Account, AccountId, BankId, Caller, ClientId, Currency, Operation, RequestId,
    };
    use mendlog_store::{Geometry, LedgerId, MemoryDisk, Store};

    use super::*;
    use crate::seal;

    /// A regression test for a race. `apply` first marks a request as used, and then advances the
    /// position. A look-up that saw the mark but searched only up to the old position would not
    /// find the request, and would wrongly report `OtherContents`.
    #[test]
    #[allow(
        clippy::disallowed_methods,
        reason = "the test is of a race between two threads"
    )]
    fn a_retry_that_is_looked_up_while_its_original_is_being_applied_is_found() {
        let store = Store::new(
            Arc::new(MemoryDisk::default()),
            LedgerId(7),
            Geometry::default(),
            0,
        );
        let handles = StateMachine::open(&store, None, 1).finish().unwrap();
        let state_machine = handles.reader;
        let account = Account {
            id: AccountId(1),
            bank: BankId(1),
            currency: Currency(*b"GBP"),
            overdraft_limit: 0,
        };
        let id = RequestId {
            caller: Caller::Operator,
            client: ClientId(1),
            number: 1,
        };
        let request = Request::new(id, &[Operation::Account(account)]).unwrap();
        let batch = seal(
            store.ledger(),
            Head::GENESIS,
            View(1),
            Timestamp(1),
            std::slice::from_ref(&request),
            &[],
        );
        store
            .write(
                &batch
                    .blocks()
                    .iter()
                    .map(|block| block.block().clone())
                    .collect::<Vec<_>>(),
            )
            .unwrap();
        handles
            .writer
            .apply(&state_machine.resolve(batch).unwrap())
            .unwrap();
        let applied = state_machine.position();

        // Recreate the state in the middle of `apply`: the position has not advanced yet, and the
        // look-up must wait for the client table's lock.
        let clients = state_machine.shared.clients.write();
        state_machine.shared.state.write().position = Position(0);
        let found = std::thread::scope(|scope| {
            let look_up = scope.spawn(|| state_machine.look_up_retry(&request));
            std::thread::sleep(Duration::from_millis(200));
            state_machine.shared.state.write().position = applied;
            drop(clients);
            look_up.join().unwrap()
        });

        assert!(matches!(found, Ok(RetryLookup::Same(_))), "{found:?}");
    }
}
