//! The fuzz target for the text of receipts, consistency proofs and lists of keys, which a verifier
//! may be given by anyone.

use std::convert::Infallible;
use std::fmt::Display;
use std::str::FromStr;

use mendlog_receipt::{
    Checkpoint, Consistency, Frontier, KeyName, Keys, Opening, Origin, PublicKey, Receipt,
    SignedCheckpoint, Signer, Subtree, consistency_proof, inclusion_proof, leaf_hash, root_hash,
    start_leaf,
};

use crate::Input;

const ORIGIN: Origin = Origin {
    ledger: 7,
    incarnation: 0,
};

/// The `receipts` target: edits a receipt, a consistency proof and a key, and verifies the results.
/// The cluster has one replica, so a checkpoint has no spare signature that an edit could
/// harmlessly change. No edited text may therefore verify.
pub fn run(input: &mut Input) {
    let name = KeyName {
        origin: ORIGIN,
        replica: 0,
        replicas: 1,
    };
    let signer = Signer::new(name, &[1; 32]);
    let keys = Keys::new(vec![*signer.public_key()]).expect("one key cannot conflict");
    let sign = |checkpoint| {
        SignedCheckpoint::new(
            checkpoint,
            [(signer.public_key(), signer.sign(&checkpoint))],
        )
    };
    let size = 1 + input.below(20) as u64;
    let index = input.below(size as usize) as u64;
    let trusted = checkpoint(index + 1);

    let Ok(proof) = inclusion_proof(index, size, read);
    let mut receipt = Receipt {
        leaf: leaf(index),
        opening: input.one_in(2).then(|| opening(index)),
        index,
        proof,
        signed: sign(checkpoint(size)),
    };
    let Ok(proof) = consistency_proof(trusted.size, size, read);
    let mut consistency = Consistency {
        old_size: trusted.size,
        proof,
        signed: receipt.signed.clone(),
    };
    assert!(keys.verify_receipt(&receipt.to_string()).is_ok());

    if let Some(edited) = edit::<Receipt>(input, &receipt) {
        assert!(keys.verify_receipt(&edited).is_err());
        input.reach("receipt");
    }
    if let Some(edited) = edit::<Consistency>(input, &consistency) {
        assert!(keys.verify_consistency(Some(&trusted), &edited).is_err());
        input.reach("consistency");
    }
    let edited_key = edit::<PublicKey>(input, signer.public_key());
    assert_eq!(edited_key, None, "a key's ID detects a change to the key");

    // Sizes and indexes near the limits of their type must not overflow, even if they are signed.
    receipt.signed = sign(Checkpoint {
        size: input.edge(),
        ..trusted
    });
    receipt.index = input.edge();
    _ = keys.verify_receipt(&receipt.to_string());
    consistency.signed = receipt.signed;
    consistency.old_size = input.edge();
    let trusted = Checkpoint {
        size: consistency.old_size,
        ..trusted
    };
    _ = keys.verify_consistency(Some(&trusted), &consistency.to_string());
}

/// Edits the text of `value`. Returns the new text if it differs and still parses.
fn edit<T: Display + FromStr>(input: &mut Input, value: &T) -> Option<String> {
    let original = value.to_string();
    let mut bytes = original.clone().into_bytes();
    input.edits().apply(&mut bytes);
    let edited = String::from_utf8_lossy(&bytes);
    let again = edited.parse::<T>().ok()?.to_string();
    assert_eq!(again, edited, "each value has one encoding");
    Some(again).filter(|text| *text != original)
}

fn opening(index: u64) -> Opening {
    Opening {
        salt: [index as u8; 16],
        client_id: 1,
        request_number: index,
        outcome: 1,
    }
}

fn leaf(index: u64) -> Vec<u8> {
    let mut leaf = Vec::new();
    start_leaf(&mut leaf, opening(index));
    leaf
}

fn read(subtree: Subtree) -> Result<[u8; 32], Infallible> {
    let mut frontier = Frontier::default();
    for index in subtree.leaves() {
        frontier.push(leaf_hash(&leaf(index)));
    }
    Ok(frontier.root())
}

fn checkpoint(size: u64) -> Checkpoint {
    let Ok(root) = root_hash(size, read);
    Checkpoint {
        origin: ORIGIN,
        size,
        root,
    }
}
