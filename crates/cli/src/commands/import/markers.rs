//! The entries by which an import tells later and concurrent runs about itself.
//!
//! Each is a void of a hold that cannot exist, so it is always refused and moves nothing. Any bank
//! can look up the operator's marker of a name. The operator's claims and turns name an account of
//! the bank that they are for, which could not see them otherwise. The IDs must never change.

use std::time::SystemTime;

use mendlog_client::{AccountId, Transfer, Uuid, new_transfer_id};

use super::derived_id::DerivedId;

const NO_DEBIT: AccountId = AccountId(u64::MAX - 1);
const NO_CREDIT: AccountId = AccountId(u64::MAX);

/// The bits in which a claim's ID differs from its line's. They leave out a UUID's version, variant
/// and date.
const CLAIM_BITS: u128 = 0x1c3a_97e5_52d1_6b4f;

/// Says that its sender has used this name for an import. It has no date, so from level 4 the
/// ledger keeps its ID for good.
pub fn of_name(name: &str) -> Transfer {
    marker(&format!("marker,{name}"))
}

/// Says that the client with this ID is running the import called `name`. Nothing else connects a
/// line that gives its own ID with the name.
pub fn of_run(name: &str, client_id: Uuid) -> Transfer {
    marker(&format!("run {client_id},{name}"))
}

/// Says, by its amount, that a file has `last.repeat` lines like `line`. See
/// [`repeats`](super::repeats).
pub fn count_of_repeats(last: DerivedId, earlier_records: u64) -> Transfer {
    Transfer {
        amount: last.repeat,
        ..marker(&format!("repeats {earlier_records},{}", last.contents))
    }
}

/// Says, by its hold, that the line with the ID `line` was refused. See [`refused`](super::refused).
pub fn of_refusal(likeness: blake3::Hash, earlier_records: usize, line: Uuid) -> Transfer {
    let id = marker(&format!("refusal {earlier_records},{likeness}")).id;
    Transfer {
        // A restore keeps a marker only if the amount is over 1. A turn's hold can be a
        // line's ID too.
        amount: 2,
        ..refused_void(line, "marker of mendlog import").with_id(id)
    }
}

/// Tries a date on the ledger, under a new ID that nothing else needs.
pub fn trial_of_date(date: SystemTime) -> Transfer {
    marker("trial of a date").with_id_and_date(new_transfer_id(), date)
}

fn marker(subject: &str) -> Transfer {
    let contents = blake3::hash(subject.as_bytes());
    let id = |repeat| DerivedId { contents, repeat }.id();
    refused_void(id(0), "marker of mendlog import").with_id(id(1))
}

/// Says that its sender is about to run a file that has `line`. It has the line's date, so the
/// ledger remembers both for equally long.
pub fn claim(line: &Transfer) -> Transfer {
    let id = Uuid::from_u128(line.id.as_u128() ^ CLAIM_BITS);
    Transfer {
        id,
        created_at: line.created_at,
        named_by_date: line.named_by_date,
        ..refused_void(id, "claim of mendlog import")
    }
}

/// Says that its sender is about to send `line` itself. A payment that is passed on keeps its ID,
/// so the claim's ID depends on the debited account too.
pub fn claim_on_line(line: &Transfer) -> Transfer {
    let hash = blake3::hash(format!("claim on a line,{}", line.debit).as_bytes());
    let bits = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes"));
    // The shift spares the UUID's variant.
    let id = Uuid::from_u128(line.id.as_u128() ^ u128::from(bits >> 2));
    claim(&Transfer { id, ..line.clone() })
}

/// Says, by its hold, that a file with no name gives the ID `line` to a line with these `contents`. Its amount is
/// how many different `payments` the file has. See [`copies`](super::copies).
pub fn of_contents(contents: blake3::Hash, slot: usize, line: Uuid, payments: usize) -> Transfer {
    let id = marker(&format!("contents {slot},{contents}")).id;
    Transfer {
        amount: payments as u64,
        ..refused_void(line, "claim of mendlog import").with_id(id)
    }
}

/// Says that its sender is about to run this `version` of a file. See [`turns`](super::turns).
pub fn turn(subject: &str, slot: u64, version: Uuid) -> Transfer {
    let id = marker(&format!("turn {slot},{subject}")).id;
    refused_void(version, "marker of mendlog import").with_id(id)
}

/// Says that the turn which was logged at `position` will send no more lines.
pub fn end_of_turn(subject: &str, position: u64) -> Transfer {
    marker(&format!("end of turn {position},{subject}"))
}

fn refused_void(hold: Uuid, reference: &str) -> Transfer {
    Transfer::new(NO_DEBIT, NO_CREDIT, 1)
        .with_id(hold)
        .with_reference(reference)
        .void()
}
