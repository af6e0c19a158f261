//! Answering a retry, however late, from the log itself.
//!
//! No answers are kept. Nearly every request is the owner of its first transfer's ID, so the index of IDs
//! already leads to it; only the others are indexed under their own names. A retry with the same contents
//! is therefore always found, and a used name that is not found must have had other contents.

use mendlog_base::Position;
use mendlog_ledger::{Request, Seen};
use mendlog_store::Damage;

use crate::index::Key;
use crate::payload::Label;
use crate::reader::LogReader;
use crate::resolve::claim_of;
use crate::{Books, Receipt};

/// What became of the request that first had some name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recall {
    Same(Receipt),
    OtherContents,
    NeverRan,
}

impl Books {
    pub fn recall(&self, request: &Request) -> Result<Recall, Damage> {
        // In this order, so that a request that is seen to have run is within the reader's reach.
        let seen = self.0.clients.read().check(request.id());
        if seen == Seen::New {
            return Ok(Recall::NeverRan);
        }
        let found = self.read(self.position(), |reader| find(reader, request))?;
        Ok(found.unwrap_or(if seen == Seen::Used { Recall::OtherContents } else { Recall::NeverRan }))
    }
}

fn find(reader: &LogReader, request: &Request) -> Result<Option<Recall>, Damage> {
    let first_id = request.operations().next().and_then(|first| claim_of(request.id().caller, &first));
    for key in first_id.into_iter().chain([Key::request(request.id())]) {
        if let Some(first) = reader.look_up(&[key])?[0]
            && let Some(recall) = compare(reader, first, request)?
        {
            return Ok(Some(recall));
        }
    }
    Ok(None)
}

/// `None` if the entry at `first` belongs to a request of another name.
fn compare(reader: &LogReader, first: Position, request: &Request) -> Result<Option<Recall>, Damage> {
    let stretch = reader.stretch(first, request.count() as u64);
    let mut expected = Some(Label { request: request.id(), index: 0, count: request.count() as u16 });
    let (mut items, mut named, mut same) = (request.items(), false, true);
    reader.visit_stretch(stretch.clone(), |payload| {
        named |= payload.position == first && payload.label.is_some_and(|it| it.request == request.id());
        same &= payload.label == expected && Some(payload.operation) == items.next();
        expected = expected.and_then(Label::next);
    })?;
    if !same || expected.is_some() {
        return Ok(named.then_some(Recall::OtherContents));
    }
    let outcomes: Option<_> = reader.records(stretch)?.iter().map(|record| record.outcome()).collect();
    Ok(outcomes.map(|outcomes| Recall::Same(Receipt { first, outcomes })))
}
