//! Reads the transfers in a log block with their senders, for tools that have no state machine.

use mendlog_base::Timestamp;
use mendlog_ledger::{Caller, Operation, Transfer};
use mendlog_store::LogBlock;

use crate::payload::payloads;

/// The transfers that clients sent, each with its sender and the time at which it was logged.
pub fn sent_transfers(block: &LogBlock) -> impl Iterator<Item = (Caller, Timestamp, Transfer)> {
    payloads(block).filter_map(|payload| match payload.decode()? {
        Operation::Transfer(it) => Some((payload.label?.request.caller, payload.time, it)),
        _ => None,
    })
}
