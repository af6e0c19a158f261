//! What a running ledger says about its first entries, in a form that no migration may change.

use mendlog_base::{Hash, Position};
use mendlog_receipt::{Frontier, is_consistent, leaf_hash};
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

/// Checks the receipt of each entry through `end`, and the proof of consistency from each size of the tree. The
/// roots are those that the release signed, since they follow from the leaves that [`entries`] covers.
pub fn assert_proofs_hold(host: &mut Host, end: Position) {
    let first = host.replica.status().receipts.first.unwrap();
    let mut tree = Frontier::default();
    for index in 0..=end - first {
        let receipt = host.read(Query::Receipt {
            of: ReceiptOf::Position(first + index),
            with_request: true,
        });
        let consistency = host.read(Query::Consistency {
            old_size: index + 1,
            through: None,
        });
        let (Found::Receipt(found), Found::Consistency(link)) = (receipt, consistency) else {
            panic!("leaf {index} has no proofs");
        };
        assert!(found.1.is_included() && found.1.index == index);
        tree.push(leaf_hash(&found.1.leaf));
        let new = link.signed.checkpoint;
        assert!(is_consistent(
            tree.size(),
            &tree.root(),
            &link.proof,
            new.size,
            &new.root
        ));
    }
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
