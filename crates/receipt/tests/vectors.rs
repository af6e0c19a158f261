//! Checks the verifier against the shared test vectors, which `clients/conformance/README.md`
//! describes.

use mendlog_receipt::{Error, Keys, SignedCheckpoint};
use serde_json::Value;

const VECTORS: &str = include_str!("../../../clients/conformance/receipts.json");

/// Each vector, with the default keys filled in.
fn vectors() -> Vec<Value> {
    let file: Value = serde_json::from_str(VECTORS).unwrap();
    let mut vectors = file["vectors"].as_array().unwrap().clone();
    for vector in vectors.iter_mut().filter(|it| it["keys"].is_null()) {
        vector["keys"] = file["keys"].clone();
    }
    vectors
}

fn text(vector: &Value) -> &str {
    let text = vector.get("receipt").unwrap_or(&vector["proof"]);
    text.as_str().unwrap()
}

/// Verifies `text` in place of the vector's receipt or proof.
fn verify(vector: &Value, text: &str) -> Result<(), Error> {
    let keys: Keys = vector["keys"].as_str().unwrap().parse()?;
    if vector["receipt"].is_string() {
        return keys.verify_receipt(text).map(drop);
    }
    let trusted = vector["trusted"].as_str();
    let trusted = trusted.map(|text| text.parse::<SignedCheckpoint>().unwrap().checkpoint);
    keys.verify_consistency(trusted.as_ref(), text).map(drop)
}

#[test]
fn each_vector_is_verified_or_refused_for_its_reason() {
    // Skip the vectors marked `signed`, which have valid signatures over a bad leaf. Some of them
    // are refused only when the entry is decoded, which the client does and this crate does not.
    // Adding a member's key needs that too.
    for vector in vectors()
        .iter()
        .filter(|it| it["signed"] != true && it["member_keys"].is_null())
    {
        let result = verify(vector, text(vector)).map_err(|error| error.to_string());
        let is_expected = match vector["refused"].as_str() {
            Some(reason) => result.as_ref().is_err_and(|error| error.contains(reason)),
            None => result.is_ok(),
        };
        assert!(is_expected, "{}: {result:?}", vector["name"]);
    }
}

#[test]
fn a_receipt_or_proof_with_any_bit_flipped_or_any_byte_removed_is_refused() {
    let mut vectors = vectors();
    vectors.retain(|vector| vector["every_byte"] == true);
    assert_eq!(vectors.len(), 3);
    for vector in &vectors {
        let bytes = text(vector).as_bytes();
        for (at, byte) in bytes.iter().enumerate() {
            let flipped = (0..8).map(|bit| vec![byte ^ 1 << bit]);
            for replacement in flipped.chain([vec![]]) {
                let changed = [&bytes[..at], &replacement, &bytes[at + 1..]].concat();
                let changed = String::from_utf8_lossy(&changed);
                assert!(verify(vector, &changed).is_err(), "{changed}");
            }
        }
    }
}
