//! Builds the vectors of `clients/conformance/receipts.json`, and compares them with that file.

mod keys;

use std::convert::Infallible;

use mendlog_ledger::Outcome;
use mendlog_receipt::{
    Checkpoint, Consistency, Frontier, KeyName, Opening, Origin, Receipt, SignedCheckpoint, Signer,
    Subtree, TreeHash, consistency_proof, inclusion_proof, leaf_hash,
};
use mendlog_state::{Entry, LeafEncoder};
use serde_json::{Value, json};

use super::{
    FIRST_POSITION, ORIGIN, OTHER_LEDGER, PAID, REFUSED, RESTORED, SECRET, VECTORS, entries,
};

/// Replica `replica`'s key in a cluster of six. Keys with different `seed`s differ.
fn signer(origin: Origin, replica: u8, seed: u8) -> Signer {
    let name = KeyName {
        origin,
        replica,
        replicas: 6,
    };
    Signer::new(name, &[seed; 32])
}

fn signers(origin: Origin, replicas: impl IntoIterator<Item = u8>) -> Vec<Signer> {
    let replicas = replicas.into_iter();
    replicas.map(|it| signer(origin, it, it)).collect()
}

fn key_list<'a>(signers: impl IntoIterator<Item = &'a Signer>) -> String {
    let keys = signers.into_iter().map(Signer::public_key);
    keys.map(|key| format!("{key}\n")).collect()
}

#[derive(Clone)]
struct Log(Vec<(Vec<u8>, Opening)>);

impl Log {
    pub(super) fn new(entries: &[Entry]) -> Self {
        let mut encoder = LeafEncoder::new(&SECRET, None);
        Self(entries.iter().map(|entry| encoder.leaf(entry)).collect())
    }

    fn root(&self, leaves: std::ops::Range<u64>) -> TreeHash {
        let mut frontier = Frontier::default();
        leaves.for_each(|index| frontier.push(leaf_hash(&self.0[index as usize].0)));
        frontier.root()
    }

    pub(super) fn read(&self, subtree: Subtree) -> Result<TreeHash, Infallible> {
        Ok(self.root(subtree.leaves()))
    }

    fn sign(&self, size: u64, signers: &[Signer]) -> SignedCheckpoint {
        let checkpoint = Checkpoint {
            origin: signers[0].public_key().name.origin,
            size,
            root: self.root(0..size),
        };
        let signatures = signers
            .iter()
            .map(|it| (it.public_key(), it.sign(&checkpoint)));
        SignedCheckpoint::new(checkpoint, signatures)
    }

    fn receipt(&self, index: u64, size: u64, signers: &[Signer]) -> Receipt {
        let Ok(proof) = inclusion_proof(index, size, |subtree| self.read(subtree));
        Receipt {
            leaf: self.0[index as usize].0.clone(),
            opening: None,
            index,
            proof,
            signed: self.sign(size, signers),
        }
    }

    fn consistency(&self, old_size: u64, size: u64, signers: &[Signer]) -> Consistency {
        let Ok(proof) = consistency_proof(old_size, size, |subtree| self.read(subtree));
        Consistency {
            old_size,
            proof,
            signed: self.sign(size, signers),
        }
    }
}

/// The vectors so far, and the log and the keys from which they are made.
struct Vectors {
    list: Vec<Value>,
    log: Log,
    /// The keys that a vector uses unless it has its own.
    keys: String,
    four: Vec<Signer>,
}

/// The size of the tree in most vectors. It is fixed, so that a new kind of entry changes no
/// existing vector.
const SIZE: u64 = 26;

const MALFORMED: &str = "is malformed";
const NOT_INCLUDED: &str = "is not in the log";
const THREE_SIGNERS: &str = "needs the signatures of 4 replicas, and has 3";
const INCONSISTENT: &str = "does not extend";

impl Vectors {
    /// Adds a vector. If `expect` is a string, a verifier must refuse the vector with an error that
    /// contains the string. Otherwise `expect` has some of the fields of the verified answer.
    fn add(&mut self, name: &str, mut vector: Value, expect: impl Into<Value>) -> &mut Value {
        vector["name"] = name.into();
        match expect.into() {
            reason @ Value::String(_) => vector["refused"] = reason,
            answer => vector["expect"] = answer,
        }
        self.list.push(vector);
        self.list.last_mut().unwrap()
    }

    fn receipt(&mut self, name: &str, text: impl ToString, expect: impl Into<Value>) -> &mut Value {
        self.add(name, json!({"receipt": text.to_string()}), expect)
    }

    fn paid(&self, signers: &[Signer]) -> Receipt {
        self.log.receipt(PAID, SIZE, signers)
    }

    fn add_entries(&mut self) {
        let payment = json!({"id": "7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90", "debit": 101, "credit": 201, "amount": 45_000, "reference": "Café 88"});
        let checkpoint =
            json!({"origin": ORIGIN.to_string(), "size": SIZE, "signers": [0, 1, 2, 3]});
        let expect = json!({"entry": {"position": FIRST_POSITION, "sender_bank": 1, "request_number": 0, "outcome": "accepted", "transfer": payment}, "checkpoint": checkpoint});
        self.receipt("a payment", self.paid(&self.four), expect)["every_byte"] = true.into();

        let mut receipt = self.log.receipt(REFUSED, SIZE, &self.four);
        let expect = json!({"entry": {"outcome": "counterparty_unavailable", "request_number": 0}});
        self.receipt("a refusal, as its payee sees it", &receipt, expect);
        let opening = self.log.0[REFUSED as usize].1;
        receipt.opening = Some(opening);
        let expect = json!({"entry": {"outcome": "account_frozen", "request_number": 41, "client_id": "c11e4700-0000-0000-0000-000000000005"}});
        self.receipt("a refusal, with its request", &receipt, expect)["every_byte"] = true.into();
        let outcome = Outcome::Accepted as u8;
        receipt.opening = Some(Opening { outcome, ..opening });
        self.receipt("a refusal, opened as accepted", &receipt, NOT_INCLUDED);

        for index in REFUSED + 1..self.log.0.len() as u64 {
            // Each leaf is the last of its tree, so the proofs have many shapes.
            let receipt = self.log.receipt(index, index + 1, &self.four);
            let expect = json!({"entry": {"position": FIRST_POSITION + index}});
            self.receipt(&format!("entry {index}"), receipt, expect);
        }
        let alone = self.log.receipt(PAID, 1, &self.four);
        self.receipt("the only leaf", alone, json!({"checkpoint": {"size": 1}}));

        let mut with_leaf = |name, leaf: &[&[u8]], reason| {
            let log = Log(vec![(leaf.concat(), opening)]);
            self.receipt(name, log.receipt(0, 1, &self.four), reason)["signed"] = true.into();
        };
        with_leaf("a later version of leaf", &[&[2; 40]], MALFORMED);
        with_leaf("a leaf with no commitment", &[&[1; 20]], MALFORMED);
        // These entries have a position, an outcome, and then a field with an unused number.
        let start = [&[1; 33][..], &[0x08, 1, 0x28, 1]].concat();
        with_leaf(
            "a later kind of operation",
            &[&start, &[0xf2, 7, 0]],
            "does not know",
        );
        with_leaf(
            "a later kind of control",
            &[&start, &[0x4a, 3, 0xf2, 7, 0]],
            "does not know",
        );
    }

    fn add_encodings(&mut self) {
        let receipt = self.paid(&self.four);
        let text = receipt.to_string();
        // Adds 1 to the last character before the padding of a line, which sets an unused bit.
        let set_unused_bit = |line: usize| {
            let old = text.lines().nth(line).unwrap();
            let at = old.find('=').expect("the line has padding") - 1;
            let changed = char::from(old.as_bytes()[at] + 1);
            text.replace(old, &format!("{}{changed}{}", &old[..at], &old[at + 1..]))
        };
        let size_line = format!("\n{SIZE}\n");
        let last_line = format!("{}\n", text.lines().last().unwrap());
        let cases = [
            ("nothing", String::new()),
            ("a later version of receipt", text.replace("@v1", "@v2")),
            ("carriage returns", text.replace('\n', "\r\n")),
            ("no final newline", text.trim_end().into()),
            ("a blank line at the end", format!("{text}\n")),
            ("two blank lines", text.replacen("\n\n", "\n\n\n", 1)),
            (
                "an index with a leading zero",
                text.replace("index 0", "index 00"),
            ),
            ("an index with a sign", text.replace("index 0", "index +0")),
            (
                "an index of 2^64",
                text.replace("index 0", "index 18446744073709551616"),
            ),
            (
                "a size with a leading zero",
                text.replace(&size_line, &format!("\n0{SIZE}\n")),
            ),
            (
                "a size of 2^63",
                text.replace(&size_line, "\n9223372036854775808\n"),
            ),
            ("an unused bit in a hash", set_unused_bit(3)),
            (
                "an unused bit in a signature",
                set_unused_bit(text.lines().count() - 1),
            ),
            ("base64 with no padding", text.replace("=\n", "\n")),
            (
                "an extension line",
                text.replace("\n\n\u{2014}", "\nextension\n\n\u{2014}"),
            ),
            (
                "no signatures",
                text.split('\u{2014}').next().unwrap().into(),
            ),
            (
                "a control character in an unknown name",
                format!("{text}\u{2014} a\u{7} AAAAAAE=\n"),
            ),
            (
                "over a hundred signatures",
                text.clone() + &"\u{2014} w AAAAAAE=\n".repeat(97),
            ),
            (
                "a signature line with a hyphen",
                text.replace(&last_line, &last_line.replace('\u{2014}', "-")),
            ),
        ];
        for (name, text) in cases {
            self.receipt(name, text, MALFORMED);
        }
        let mut changed = |name, change: fn(&mut Receipt)| {
            let mut receipt = receipt.clone();
            change(&mut receipt);
            self.receipt(name, receipt, NOT_INCLUDED);
        };
        changed("an index beyond the tree", |it| it.index += 32);
        changed("a hash too many", |it| it.proof.push([0; 32]));
        changed("a hash too few", |it| _ = it.proof.pop());
    }

    fn add_consistency(&mut self) {
        let log = self.log.clone();
        let four = signers(ORIGIN, 0..4);
        let restored = signers(RESTORED, 0..4);
        let mut forked_entries = entries();
        forked_entries[4].result = None;
        let fork = Log::new(&forked_entries);
        let keys = self.keys.clone() + &key_list(&restored);
        let mut add = |name: &str,
                       trusted: Option<SignedCheckpoint>,
                       proof: Consistency,
                       refusal: Option<&str>| {
            let size = proof.signed.checkpoint.size;
            let mut vector = json!({"proof": proof.to_string()});
            if let Some(trusted) = trusted {
                vector["trusted"] = trusted.to_string().into();
            }
            if proof.signed.checkpoint.origin == RESTORED {
                vector["keys"] = keys.clone().into();
            }
            if name == "from size 7 to 26" {
                vector["every_byte"] = true.into();
            }
            self.add(
                name,
                vector,
                refusal.map_or(json!({"size": size}), Value::from),
            );
        };
        let at = |size| Some(log.sign(size, &four[..1]));
        for (old, new) in [
            (1, 1),
            (1, 2),
            (2, 3),
            (3, 4),
            (4, 8),
            (6, 7),
            (7, SIZE),
            (12, 13),
            (16, 17),
            (24, SIZE),
        ] {
            add(
                &format!("from size {old} to {new}"),
                at(old),
                log.consistency(old, new, &four),
                None,
            );
        }
        let no = Some(INCONSISTENT);
        add(
            "a first checkpoint",
            None,
            log.consistency(0, SIZE, &four),
            None,
        );
        add(
            "a proof from size 0, with a trusted checkpoint",
            at(7),
            log.consistency(0, SIZE, &four),
            no,
        );
        add(
            "a proof from size 7, with no trusted checkpoint",
            None,
            log.consistency(7, SIZE, &four),
            no,
        );
        add(
            "a proof from another size",
            at(6),
            log.consistency(7, SIZE, &four),
            no,
        );
        add(
            "a checkpoint with three signatures",
            at(7),
            log.consistency(7, SIZE, &four[..3]),
            Some(THREE_SIGNERS),
        );
        add(
            "a fork after the trusted checkpoint",
            at(4),
            fork.consistency(4, SIZE, &four),
            None,
        );
        for (old, new) in [(5, SIZE), (7, SIZE), (8, SIZE), (16, 17), (7, 7)] {
            add(
                &format!("a fork, from size {old} to {new}"),
                at(old),
                fork.consistency(old, new, &four),
                no,
            );
        }
        let with_proof = |old_size, proof: &[TreeHash], signed| Consistency {
            old_size,
            proof: proof.to_vec(),
            signed,
        };
        let honest = log.consistency(7, SIZE, &four).proof;
        add(
            "a fork, with the true log's proof",
            at(7),
            with_proof(7, &honest, fork.sign(SIZE, &four)),
            no,
        );
        add(
            "a fork, with no proof",
            at(7),
            with_proof(7, &[], fork.sign(SIZE, &four)),
            no,
        );
        add(
            "a proof with a hash too many",
            at(7),
            with_proof(
                7,
                &[&honest[..], &honest[..1]].concat(),
                log.sign(SIZE, &four),
            ),
            no,
        );
        add(
            "a proof between equal sizes",
            at(7),
            with_proof(7, &honest[..1], log.sign(7, &four)),
            no,
        );
        add(
            "a shorter log",
            at(7),
            with_proof(7, &[], log.sign(6, &four)),
            no,
        );
        add(
            "an empty tree",
            None,
            with_proof(0, &[], log.sign(0, &four)),
            Some(MALFORMED),
        );
        add(
            "a restore that kept the trusted entries",
            at(7),
            log.consistency(7, SIZE, &restored),
            None,
        );
        add(
            "a restore that lost a trusted entry",
            at(7),
            fork.consistency(7, SIZE, &restored),
            no,
        );
        let foreign = log.sign(7, &signers(OTHER_LEDGER, [0]));
        add(
            "a trusted checkpoint of another ledger",
            Some(foreign),
            log.consistency(7, SIZE, &four),
            no,
        );
    }
}

#[test]
fn the_vectors_of_receipts_have_not_changed() {
    let mut vectors = Vectors {
        list: Vec::new(),
        log: Log::new(&entries()),
        keys: key_list(&signers(ORIGIN, 0..6)),
        four: signers(ORIGIN, 0..4),
    };
    vectors.add_entries();
    vectors.add_signatures();
    vectors.add_encodings();
    vectors.add_consistency();
    vectors.add_cluster_of_one();
    vectors.add_member_keys();
    vectors.add_retired_keys();
    vectors.add_current_key_of_another_log();
    vectors.add_order_of_proofs();
    let made = json!({"keys": vectors.keys, "vectors": vectors.list});
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(VECTORS, format!("{made:#}\n")).unwrap();
    }
    let stored: Value = serde_json::from_slice(&std::fs::read(VECTORS).unwrap()).unwrap();
    for (made, stored) in vectors
        .list
        .iter()
        .zip(stored["vectors"].as_array().unwrap())
    {
        assert_eq!(made, stored);
    }
    assert!(made == stored, "the list of vectors has changed");
}
