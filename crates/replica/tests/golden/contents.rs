//! What a running ledger says about its first entries, in a form that no migration may change.

use mendlog_base::{Hash, Position};
use mendlog_state::{Found, Query, ReceiptOf};

use crate::host::Host;
use crate::read_log;

/// A hash of each entry through `end`, with its outcome, and of its receipt's leaf if `has_receipts`.
pub fn entries(host: &mut Host, end: Position, has_receipts: bool) -> String {
    let first_receipt = host.replica.status().receipts.first;
    let mut bytes = Vec::new();
    for entry in &read_log(host)[..end.0 as usize] {
        let request = entry.request.map(|it| (it.caller, it.client.0, it.number));
        let texts = (entry.reference().to_string(), entry.attachment());
        bytes.extend(borsh::to_vec(&(entry.position, entry.time, request, texts)).unwrap());
        if let Some((operation, outcome)) = entry.result {
            operation.encode(&mut bytes);
            bytes.push(outcome as u8);
        }
        if has_receipts && entry.position >= first_receipt.unwrap() {
            let query = Query::Receipt {
                of: ReceiptOf::Position(entry.position),
                with_request: true,
            };
            match host.read(query) {
                Found::Receipt(found) => bytes.extend(&found.1.leaf),
                other => panic!("{} has no receipt: {other:?}", entry.position),
            }
        }
    }
    Hash::of(&bytes).to_string()
}

/// Each account's number, balance and held amount.
pub fn balances(host: &mut Host) -> String {
    let query = Query::AccountList {
        bank: None,
        after: None,
        limit: 1000,
    };
    let Found::Accounts(accounts, ..) = host.read(query) else {
        panic!("that is not the list of accounts");
    };
    let shown = accounts
        .iter()
        .map(|it| format!("{}={}/{}", it.account.id.0, it.balance, it.held));
    Vec::from_iter(shown).join(" ")
}
