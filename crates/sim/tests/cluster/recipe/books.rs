//! The senders' records of invoices, and the check of the log against them.

use std::collections::BTreeMap;

use mendlog_base::Position;
use mendlog_ledger::{Caller, Outcome, Reference, Transfer, TransferId, TransferKind};
use mendlog_state::Entry;

/// Something that must be paid once, by one transfer or by a chain.
pub struct Invoice {
    pub sender: Caller,
    /// The transfers, without IDs. Each has a reference of its own.
    pub legs: Vec<Transfer>,
    /// The payment that it pays back, if it is a return.
    pub returns: Option<TransferId>,
}

/// What a sender knows of one attempt to pay an invoice.
#[derive(Clone, Debug)]
pub struct Record {
    pub invoice: usize,
    /// Who keeps the record. If that is not the invoice's sender, it is a copy, and is never replaced.
    pub keeper: Caller,
    pub chain: Vec<Transfer>,
    pub state: State,
    /// Where the log gave that state.
    pub position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Unanswered,
    Held,
    /// With the amount that the first transfer moved.
    Paid(u64),
    Failed,
}

pub fn reference(invoice: usize, leg: usize) -> Reference {
    Reference::new(&format!("{invoice}/{leg}")).unwrap()
}

/// Each transfer in `log` that has used its ID, with its position and whether it was accepted.
pub fn uses(log: &[Entry]) -> impl Iterator<Item = (Position, Transfer, bool)> {
    log.iter().filter_map(|entry| {
        let (operation, outcome) = entry.result?;
        let is_accepted = outcome == Outcome::Accepted;
        let transfer = *operation.as_transfer()?;
        (is_accepted || outcome.is_final_refusal()).then_some((
            entry.position,
            transfer,
            is_accepted,
        ))
    })
}

/// What a look-up of a transfer, and of its hold if it is one, would show.
pub fn look_up(log: &[Entry], id: TransferId) -> Option<(State, Position)> {
    let (position, transfer, is_accepted) = uses(log).find(|it| it.1.id == id)?;
    if !is_accepted {
        return Some((State::Failed, position));
    }
    if transfer.kind.moves_money() {
        return Some((State::Paid(transfer.amount), position));
    }
    let end = uses(log).find(|it| it.2 && it.1.kind.closes() == Some(id));
    Some(match end {
        None => (State::Held, position),
        Some((at, post, _)) if post.kind.moves_money() => (State::Paid(post.amount), at),
        Some((at, ..)) => (State::Failed, at),
    })
}

/// Asserts that no leg of an invoice has been paid twice. A post has its hold's reference.
pub fn assert_paid_once(log: &[Entry]) {
    let mut paid = BTreeMap::new();
    for (position, transfer, _) in uses(log).filter(|it| it.2 && it.1.kind.moves_money()) {
        let leg = transfer.reference.as_str().to_owned();
        if let Some(first) = paid.insert(leg.clone(), position) {
            let is_post = matches!(transfer.kind, TransferKind::Post { .. });
            panic!("invoice {leg} is paid twice, at {first} and {position} (a post: {is_post})");
        }
    }
}

/// Asserts that the log agrees with a record whose keeper has finished the recipe.
pub fn assert_stands(log: &[Entry], record: &Record) {
    let logged = look_up(log, record.chain[0].id).map(|it| it.0);
    let agrees = match record.state {
        State::Unanswered => true,
        State::Held => logged.is_some(),
        known => logged == Some(known),
    };
    assert!(agrees, "the log has {logged:?} for {record:?}");
}
