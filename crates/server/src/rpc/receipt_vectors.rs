//! Tests that freeze the format of receipts. They build a log with every kind of entry, and compare
//! its receipts with `clients/conformance/receipts.json`, the vectors that every verifier must pass.
//!
//! After adding a vector, run these tests with `UPDATE_VECTORS=1`. An existing vector that changes
//! means that replicas of different versions would sign different trees.

use std::convert::Infallible;

use buffa::Message;
use mendlog_base::{Hash, Level, Position, ReplicaId, Roster, Timestamp};
use mendlog_ledger::{
    Account, AccountId, AccountRange, BankId, BankStatus, Caller, CertificateSerial, ClientId,
    Control, Currency, Horizon, IdWindow, Limit, MemberAddress, MemberKey, Operation, Original,
    Outcome, Reason, Reference, RequestId, Restored, SetLimit, Transfer, TransferId, TransferKind,
};
use mendlog_receipt::{
    Checkpoint, Consistency, Frontier, KeyName, Opening, Origin, Receipt, SignedCheckpoint, Signer,
    Subtree, TreeHash, consistency_proof, inclusion_proof, leaf_hash,
};
use mendlog_state::{Entry, LeafEncoder};
use serde_json::{Value, json};

use super::encode;

const VECTORS: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../clients/conformance/receipts.json"
);
const SECRET: [u8; 32] = [7; 32];
const FIRST_POSITION: u64 = 1001;
const ORIGIN: Origin = Origin {
    ledger: 0x025d_1c0e_7a9b_3f24,
    incarnation: 0,
};
const RESTORED: Origin = Origin {
    incarnation: 0x1_0000_0000_00ab,
    ..ORIGIN
};
const OTHER_LEDGER: Origin = Origin {
    ledger: 99,
    ..ORIGIN
};

/// The indexes in [`entries`] of an accepted payment, and of one from a frozen account.
const PAID: u64 = 0;
const REFUSED: u64 = 1;

/// Entries of every kind.
fn entries() -> Vec<Entry> {
    let account = AccountId(101);
    let bank = BankId(1);
    let currency = Currency(*b"GBP");
    let hold = TransferId(0xa << 124 | 1);
    let reason = Reason::new("AC04").unwrap();
    let payment = Transfer {
        id: TransferId(0x7f1c9d1e_5b0a_4c57_9a63_2f8e4d6b1a90),
        kind: TransferKind::Immediate,
        debit: account,
        credit: AccountId(201),
        amount: 45_000,
        linked: false,
        reference: Reference::new("Café 88").unwrap(),
        created_at: Some(Timestamp(1_798_000_000_000_000_000)),
        named_by_date: false,
        id_checked: false,
        terms: mendlog_ledger::Terms::NONE,
        loaded: false,
    };
    let of_kind = |kind| Transfer {
        kind,
        reference: Reference::EMPTY,
        created_at: None,
        ..payment
    };
    let original = Original {
        id: hold,
        position: Position(1 << 44),
        time: Timestamp(1_798_000_000_123_456_789),
        amount: i64::MAX as u64,
        mac: u64::MAX - 1,
    };
    let transfers = [
        payment,
        payment,
        of_kind(TransferKind::Hold {
            timeout_seconds: 3600,
        }),
        of_kind(TransferKind::Post { hold }),
        of_kind(TransferKind::Void { hold, reason }),
        Transfer {
            id: TransferId::NIL,
            ..of_kind(TransferKind::Expire { hold })
        },
        // This is the longest kind of entry. Its protobuf length takes two bytes.
        Transfer {
            kind: TransferKind::Return { original, reason },
            debit: AccountId(u64::MAX),
            credit: AccountId(u64::MAX - 1),
            amount: i64::MAX as u64,
            linked: true,
            reference: Reference::new(&"x".repeat(Reference::MAX_LENGTH)).unwrap(),
            ..payment
        },
    ];
    let opened = Account {
        id: account,
        bank,
        currency,
        overdraft_limit: 1_000_000,
    };
    let set_limit = |bank, value| {
        let limit = Limit::OpenHolds;
        Control::SetLimit(SetLimit { bank, limit, value })
    };
    let set_cap = |cap| Control::SetNetDebitCap {
        bank,
        currency,
        cap,
    };
    let controls = [
        set_limit(Some(bank), Some(0)),
        set_limit(None, None),
        Control::Restored(Restored {
            incarnation: 5,
            parent: 4,
            parent_hash: Hash([3; 16]),
            cursors: mendlog_ledger::CursorLimits::NONE,
        }),
        Control::Open { incarnation: 5 },
        Control::Archived { epochs: 6 },
        Control::AcceptArchiveLoss { epochs: 7 },
        Control::SetIdWindow(IdWindow {
            seconds: 8,
            entries: 9,
        }),
        Control::MoveHorizon(Horizon {
            epochs: 10,
            position: Position(11),
            time: Timestamp(12),
        }),
        Control::FreezeAccount {
            account,
            debits: true,
            credits: false,
        },
        Control::CloseAccount(account),
        Control::SetOverdraftLimit { account, limit: 13 },
        Control::SetBankStatus {
            bank,
            status: BankStatus::Releasing,
        },
        set_cap(Some(0)),
        set_cap(None),
        Control::CloseCycle { cycle: 0 },
        Control::CloseCycle { cycle: 14 },
        Control::RaiseLevel(Level(2)),
        Control::SetAccountRange {
            bank,
            range: AccountRange::from_ends(15, u64::MAX),
        },
        Control::AllowDates {
            until: Timestamp(16),
        },
    ];
    // The controls come last, so that a new kind can be appended without moving any other entry.
    let operations = (transfers
        .map(|it| Some(Operation::Transfer(it)))
        .into_iter())
    .chain([Some(Operation::Account(opened)), None])
    .chain(controls.map(|it| Some(Operation::Control(it))));
    operations.zip(0..).map(entry).collect()
}

fn entry((operation, index): (Option<Operation>, u64)) -> Entry {
    let caller = match operation {
        Some(Operation::Transfer(transfer)) if transfer.id == TransferId::NIL => None,
        Some(Operation::Control(control)) if control.is_cluster_written() => None,
        Some(Operation::Control(_)) => Some(Caller::Operator),
        _ => Some(Caller::Bank(BankId(1))),
    };
    let outcome = match index {
        REFUSED => Outcome::AccountFrozen,
        _ => Outcome::Accepted,
    };
    Entry {
        annex: Default::default(),
        position: Position(FIRST_POSITION + index),
        time: Timestamp(1_798_000_001_000_000_000 + index / 3),
        request: caller.map(|caller| RequestId {
            caller,
            client: ClientId(0xc11e_4700 << 96 | 5),
            number: 40 + index,
        }),
        result: operation.map(|operation| (operation, outcome)),
        author: (caller == Some(Caller::Operator)).then(|| {
            Box::new(mendlog_ledger::Author::unnamed(CertificateSerial(
                [0x0b; 20],
            )))
        }),
    }
}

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
    fn new(entries: &[Entry]) -> Self {
        let mut encoder = LeafEncoder::new(&SECRET, None);
        Self(entries.iter().map(|entry| encoder.leaf(entry)).collect())
    }

    fn root(&self, leaves: std::ops::Range<u64>) -> TreeHash {
        let mut frontier = Frontier::default();
        leaves.for_each(|index| frontier.push(leaf_hash(&self.0[index as usize].0)));
        frontier.root()
    }

    fn read(&self, subtree: Subtree) -> Result<TreeHash, Infallible> {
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

    fn add_signatures(&mut self) {
        let by = |replicas: &[u8]| json!({"checkpoint": {"signers": replicas}});
        let three = || signers(ORIGIN, 0..3);
        let plus = |mut signers: Vec<Signer>, other| {
            signers.push(other);
            signers
        };
        let replaced = || signer(ORIGIN, 2, 102);
        let six = self.paid(&signers(ORIGIN, (0..6).rev()));
        self.receipt("six signatures", &six, by(&[0, 1, 2, 3, 4, 5]));
        self.receipt("three signatures", self.paid(&three()), THREE_SIGNERS);
        let repeated = self.paid(&signers(ORIGIN, [0, 1, 2, 2]));
        self.receipt("a repeated signature", repeated, THREE_SIGNERS);
        let unknown = self.paid(&plus(three(), signer(ORIGIN, 3, 103)));
        self.receipt(
            "three signatures, and an unknown key's",
            unknown,
            THREE_SIGNERS,
        );
        let extra = self.paid(&plus(signers(ORIGIN, 0..4), signer(ORIGIN, 4, 104)));
        let witnessed = format!("{extra}\u{2014} witness.example/w AAAAAAE=\n");
        self.receipt(
            "four signatures, and two unknown keys'",
            witnessed,
            by(&[0, 1, 2, 3]),
        );

        let paid = self.paid(&self.four);
        let other_tree = self.log.sign(1, &signers(ORIGIN, [5])).to_string();
        let wrong = format!("{paid}{}\n", other_tree.lines().last().unwrap());
        self.receipt("four signatures, and a wrong one", wrong, "5-of-6 is wrong");
        let other_tree = self.log.sign(1, &signers(ORIGIN, [3])).to_string();
        let second = format!("{paid}{}\n", other_tree.lines().last().unwrap());
        self.receipt(
            "four signatures, and a wrong second one by one of their keys",
            second,
            "3-of-6 is wrong",
        );
        // The last signature's base64 ends in one "=". Replacing that with an "A" appends a zero
        // byte to the signature.
        let longer = format!("{}A\n", paid.to_string().trim_end_matches(['=', '\n']));
        self.receipt(
            "a signature with a zero byte appended",
            longer,
            "3-of-6 is wrong",
        );

        let keys = self.keys.clone();
        let both_keys = keys.clone() + &key_list([&replaced()]);
        let restored = signers(RESTORED, 0..4);
        let seven = KeyName {
            origin: ORIGIN,
            replica: 6,
            replicas: 7,
        };
        let twice = self.paid(&plus(three(), replaced()));
        let new_key = self.paid(&plus(signers(ORIGIN, [0, 1, 3]), replaced()));
        let unsigned = self.paid(&three());
        let after_restore = self.paid(&restored);
        let untidy = format!("# The keys.\n\n{}", keys.replace('\n', " \r\n"));
        let cases = [
            (
                "three signatures, and a list of three keys",
                &unsigned,
                key_list(&three()),
                THREE_SIGNERS.into(),
            ),
            (
                "three signatures, and a list that repeats",
                &unsigned,
                keys.repeat(2),
                THREE_SIGNERS.into(),
            ),
            (
                "a list of four keys",
                &six,
                key_list(&self.four),
                by(&[0, 1, 2, 3]),
            ),
            (
                "a list with comments and spaces",
                &paid,
                untidy,
                by(&[0, 1, 2, 3]),
            ),
            (
                "a replaced replica's old key",
                &paid,
                both_keys.clone(),
                by(&[0, 1, 2, 3]),
            ),
            (
                "a replaced replica's new key",
                &new_key,
                both_keys.clone(),
                by(&[0, 1, 2, 3]),
            ),
            (
                "both keys of a replaced replica",
                &twice,
                both_keys,
                THREE_SIGNERS.into(),
            ),
            (
                "a restored log, with the old list",
                &after_restore,
                keys.clone(),
                "none of the keys".into(),
            ),
            (
                "a restored log, with the new list",
                &after_restore,
                keys.clone() + &key_list(&restored),
                by(&[0, 1, 2, 3]),
            ),
            (
                "a receipt from before a restore, with the new keys added to the old",
                &paid,
                keys.clone() + &key_list(&restored),
                "may have given this entry up".into(),
            ),
            (
                "a list with a control character",
                &paid,
                format!("\0{keys}"),
                MALFORMED.into(),
            ),
            (
                "an empty list",
                &paid,
                "# None.\n".into(),
                "is empty".into(),
            ),
            (
                "a key with the wrong ID",
                &paid,
                keys.replace("-of-6", "-of-7"),
                MALFORMED.into(),
            ),
            (
                "one key for two replicas",
                &paid,
                keys.clone() + &key_list([&signer(ORIGIN, 4, 0)]),
                "same key".into(),
            ),
            (
                "keys of two ledgers",
                &paid,
                keys.clone() + &key_list(&signers(OTHER_LEDGER, [0])),
                "more than one ledger".into(),
            ),
            (
                "keys of two cluster sizes",
                &paid,
                keys.clone() + &key_list([&Signer::new(seven, &[6; 32])]),
                "disagree".into(),
            ),
        ];
        for (name, receipt, keys, expect) in cases {
            self.receipt(name, receipt, expect)["keys"] = keys.into();
        }
        let mixed = self.paid(&plus(three(), signer(RESTORED, 3, 3)));
        self.receipt(
            "three signatures, and one for another origin",
            mixed,
            THREE_SIGNERS,
        )["keys"] = (keys + &key_list(&restored)).into();
    }

    fn add_cluster_of_one(&mut self) {
        let name = KeyName {
            origin: RESTORED,
            replica: 0,
            replicas: 1,
        };
        let lone = [Signer::new(name, &[7; 32])];
        let mixed = self.keys.clone() + &key_list(&lone);
        let (by_one, by_four) = (self.paid(&lone), self.paid(&self.four));
        let by = |signers: &[u8]| json!({"checkpoint": {"signers": signers}});
        self.receipt("a cluster of one", &by_one, by(&[0]))["keys"] = key_list(&lone).into();
        self.receipt(
            "a cluster of one, with a larger cluster's keys",
            &by_one,
            "a cluster of one",
        )["keys"] = mixed.clone().into();
        self.receipt(
            "a larger cluster, with the key of a cluster of one",
            &by_four,
            "may have given this entry up",
        )["keys"] = mixed.into();
    }

    fn add_member_keys(&mut self) {
        let successors = [signer(ORIGIN, 4, 14), signer(ORIGIN, 5, 15)];
        let proof = |nth: usize, incarnation, outcome, signers: &[Signer]| {
            let public = successors[nth].public_key();
            let key = MemberKey {
                member: ReplicaId(6 + nth as u8),
                replica: ReplicaId(public.name.replica),
                incarnation,
                key: public.bytes,
            };
            let operation = Operation::Control(Control::MemberKey(key));
            let logged = Entry {
                result: Some((operation, outcome)),
                ..entry((Some(operation), 0))
            };
            Log::new(&[logged]).receipt(0, 1, signers).to_string()
        };
        let with = |founders, seats: &[u8]| {
            let mut all = signers(ORIGIN, 0..founders);
            all.extend(seats.iter().map(|&it| signer(ORIGIN, it, 10 + it)));
            all
        };
        let first = proof(0, 0, Outcome::Accepted, &self.four);
        let second = proof(1, 0, Outcome::Accepted, &with(3, &[4]));
        let no_key = json!("gives no member a key");
        let cases = [
            (
                "two successors' keys",
                vec![first.clone(), second.clone(), first.clone()],
                json!({"checkpoint": {"signers": [0, 1, 4, 5]}}),
            ),
            (
                "one of two successors' keys",
                vec![first],
                json!(THREE_SIGNERS),
            ),
            (
                "a successor's key that rests on an unknown one",
                vec![second],
                json!(THREE_SIGNERS),
            ),
            (
                "a successor's key that was refused",
                vec![proof(0, 0, Outcome::NotPermitted, &self.four)],
                no_key.clone(),
            ),
            (
                "a successor's key of another incarnation",
                vec![proof(0, 9, Outcome::Accepted, &self.four)],
                no_key.clone(),
            ),
            (
                "a payment in place of a successor's key",
                vec![self.paid(&self.four).to_string()],
                no_key,
            ),
        ];
        let paid = self.paid(&with(2, &[4, 5]));
        for (name, proofs, expect) in cases {
            self.receipt(name, &paid, expect)["member_keys"] = proofs.into();
        }
    }

    /// Seat 5 went to the key with seed 16, and then to that with seed 17. The receipt's other signers
    /// have retired, so it verifies only if the key that signs for seat 5 is current.
    fn add_order_of_proofs(&mut self) {
        let fifth = |seed| signer(ORIGIN, 5, seed);
        let successors = || Vec::from_iter((0..4).map(|seat| signer(ORIGIN, seat, 10 + seat)));
        let proof = |seed, position, signers: &[Signer]| {
            let operation = Operation::Control(Control::MemberKey(MemberKey {
                member: ReplicaId(seed - 10),
                replica: ReplicaId(5),
                incarnation: 0,
                key: fifth(seed).public_key().bytes,
            }));
            let logged = Entry {
                position: Position(position),
                ..entry((Some(operation), 0))
            };
            Log::new(&[logged]).receipt(0, 1, signers).to_string()
        };
        let earlier = &proof(16, 100, &successors());
        let later = &proof(17, 200, &successors());
        let forged = &proof(16, 900, &self.four);
        let founders = self.keys.clone() + &key_list(&successors());
        let undated = founders.clone() + &key_list(&[fifth(17)]);
        let dated = format!(
            "{undated}{}\r\n",
            fifth(17).public_key().position_comment(250)
        );
        let relisted = dated.clone() + &key_list(&[fifth(18)]);
        let cases = [
            ("proofs in order", &founders, vec![earlier, later], 17),
            (
                "proofs in reverse order",
                &founders,
                vec![later, earlier],
                17,
            ),
            ("an old proof and a dated list", &dated, vec![earlier], 17),
            (
                "old proofs and an undated list",
                &undated,
                vec![earlier, later],
                17,
            ),
            (
                "an old proof and a key listed afterwards",
                &relisted,
                vec![earlier, later],
                18,
            ),
            (
                "a far position that only retired keys prove",
                &founders,
                vec![earlier, later, forged],
                17,
            ),
        ];
        for (name, keys, proofs, current) in cases {
            let accepted = json!({"checkpoint": {"signers": [0, 1, 2, 5]}});
            for (seed, expect) in [(current, accepted), (16, json!("only retired keys"))] {
                let mut signers = signers(ORIGIN, 0..3);
                signers.push(fifth(seed));
                let paid = self.paid(&signers);
                let vector = self.receipt(&format!("{name}, signed by key {seed}"), &paid, expect);
                vector["keys"] = keys.as_str().into();
                vector["member_keys"] = json!(proofs);
            }
        }
    }

    fn add_retired_keys(&mut self) {
        let successor = |seat| signer(ORIGIN, seat, 10 + seat);
        let renewed = self.keys.clone() + &key_list(&[0, 1, 2, 3].map(successor));
        let by_retired = self.paid(&self.four);
        let mut mixed = signers(ORIGIN, 0..3);
        mixed.push(successor(3));
        let by_mixed = self.paid(&mixed);
        let mut with_stranger = signers(ORIGIN, 0..4);
        with_stranger.push(successor(4));
        let by_stranger = self.paid(&with_stranger);
        let retired = json!("only retired keys");
        let accepted = json!({"checkpoint": {"signers": [0, 1, 2, 3]}});
        let taken_back = renewed.clone() + &self.keys;
        let cases = [
            ("four retired keys", &by_retired, &renewed, &retired),
            (
                "four retired keys, and an unknown one",
                &by_stranger,
                &renewed,
                &retired,
            ),
            (
                "three retired keys, and a current one",
                &by_mixed,
                &renewed,
                &accepted,
            ),
            (
                "four keys that were retired, and listed again",
                &by_retired,
                &taken_back,
                &accepted,
            ),
        ];
        for (name, receipt, keys, expect) in cases {
            self.receipt(name, receipt, expect.clone())["keys"] = keys.as_str().into();
        }

        let cases = [
            ("a new key that only retired keys prove", 4, &retired),
            ("a listed key that only retired keys prove", 0, &accepted),
        ];
        for (name, seat, expect) in cases {
            let operation = Operation::Control(Control::MemberKey(MemberKey {
                member: ReplicaId(6 + seat),
                replica: ReplicaId(seat),
                incarnation: 0,
                key: successor(seat).public_key().bytes,
            }));
            let logged = Entry {
                result: Some((operation, Outcome::Accepted)),
                ..entry((Some(operation), 0))
            };
            let proof = Log::new(&[logged]).receipt(0, 1, &self.four).to_string();
            let vector = self.receipt(name, &by_mixed, expect.clone());
            vector["keys"] = renewed.as_str().into();
            vector["member_keys"] = json!([proof]);
        }

        let proof = Consistency {
            old_size: 0,
            proof: Vec::new(),
            signed: by_retired.signed,
        };
        self.list.push(json!({
            "name": "a checkpoint that four retired keys have signed",
            "proof": proof.to_string(),
            "keys": renewed,
            "refused": retired,
        }));
    }

    fn add_current_key_of_another_log(&mut self) {
        let retired = signers(RESTORED, 0..4);
        let successors = [0, 1, 2, 3].map(|seat| signer(RESTORED, seat, 10 + seat));
        let keys = self.keys.clone() + &key_list(retired.iter().chain(&successors));
        let other_log = self.log.sign(1, &self.four).to_string();
        let line = other_log.lines().last().unwrap();
        let receipt = format!("{}{line}\n", self.paid(&retired));
        let name = "four retired keys, and a line of another log's current key";
        self.receipt(name, receipt, "only retired keys")["keys"] = keys.into();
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
fn a_leaf_has_the_entry_that_the_api_shows_to_a_payee() {
    let mut encoder = LeafEncoder::new(&SECRET, Some(Position(1)));
    let gave_up = Control::GaveUp(mendlog_ledger::GaveUp {
        token: Hash([1; 16]),
        loss: Hash([2; 16]),
        first: Position(3),
        last: Position(4),
    });
    let (old, member) = (ReplicaId(0), ReplicaId(6));
    let mut machines = mendlog_base::Machines::none(3);
    machines.extend((0..9).map(|it| (ReplicaId(it), mendlog_base::MachineId::of(&[it]))));
    let members = [
        Control::Members(
            Roster::founders(6, 0)
                .with_standby()
                .unwrap()
                .vacated(&[(old, member)])
                .unwrap(),
        ),
        Control::Members(Roster::founders(6, 0)),
        Control::Machines(machines),
        Control::MemberAddress {
            member,
            address: MemberAddress::new("g:7500").unwrap(),
        },
        Control::MemberKey(MemberKey {
            member,
            replica: ReplicaId(2),
            incarnation: 3,
            key: [4; 32],
        }),
        Control::SettleCycle(mendlog_ledger::Settlement {
            cycle: 5,
            bank: None,
            currency: None,
        }),
        Control::SettleCycle(mendlog_ledger::Settlement {
            cycle: 5,
            bank: Some(BankId(6)),
            currency: Some(Currency(*b"GBP")),
        }),
    ]
    .map(|it| entry((Some(Operation::Control(it)), 101)));
    let gave_up = entry((Some(Operation::Control(gave_up)), 100));
    for mut entry in entries().into_iter().chain(members).chain([gave_up]) {
        let (leaf, _) = encoder.leaf(&entry);
        assert_eq!(encoder.hash(&entry), leaf_hash(&leaf));
        entry.redact_for(Caller::Bank(BankId(2)));
        let decoded = mendlog_api::Entry::decode_from_slice(&leaf[33..]).unwrap();
        assert_eq!(decoded, encode::entry(entry));
    }
}

#[test]
fn a_page_of_either_form_has_the_entries_that_other_calls_show() {
    use mendlog_api::entry::Operation::{Note, Transfer};

    let mut entries = entries();
    entries.extend(entries.clone());
    let date = 1 << 60;
    let dates = [0, date, date, 0, date, date + 9, date - 9, u64::MAX, 1, 1];
    let namings = [true, false].map(|is_named| dates.map(|it| (it, is_named && it != 0)));
    let mut dates = namings.into_iter().flatten().cycle();
    entries[1].annex = mendlog_ledger::Annex::new(&"€".repeat(35), &[0xab; 4096]).into();
    for (index, entry) in entries.iter_mut().enumerate() {
        entry.position = Position(entry.position.0 + (index * index) as u64);
        entry.time = Timestamp(1 << 60 | (index as u64 / 3));
        if let Some(request) = &mut entry.request {
            request.client = ClientId(1 + index as u128 / 4);
        }
        if let Some((Operation::Transfer(transfer), _)) = &mut entry.result {
            let (date, is_named) = dates.next().unwrap();
            transfer.created_at = (date != 0).then_some(Timestamp(date));
            transfer.named_by_date = is_named;
        }
        if index % 3 == 2 {
            entry.redact_for(Caller::Bank(BankId(2)));
        }
    }
    let expected = mendlog_api::ReadLogResponse {
        entries: encode::entries(entries.clone()),
        through_position: 9000,
        incarnation: 7,
        ..Default::default()
    };
    let encoded = |is_compact| {
        let mut buffer = Vec::new();
        let mut encoder = mendlog_state::feed::PageEncoder::new(&mut buffer, is_compact);
        entries.iter().for_each(|entry| encoder.push(entry));
        encoder.finish(Position(9000), 7).to_vec()
    };
    let decode = |bytes: &[u8]| mendlog_api::ReadLogResponse::decode_from_slice(bytes).unwrap();
    assert_eq!(decode(&encoded(false)), expected);

    let bytes = encoded(true);
    let view: mendlog_api::ReadLogResponseView =
        buffa::DecodeOptions::new().decode_view(&bytes).unwrap();
    let mut reader = mendlog_api::compact::PageReader::default();
    let mut page = decode(&bytes);
    let spell = |bytes: &mut Vec<u8>| {
        let id = mendlog_api::id::from_bytes(&std::mem::take(bytes));
        id.map(mendlog_api::id::format).unwrap_or_default()
    };
    let mut steps = std::collections::BTreeSet::new();
    for (entry, view) in page.entries.iter_mut().zip(view.entries.iter()) {
        let heading = reader.read(view).unwrap();
        entry.position = heading.position;
        entry.time = heading.time;
        entry.client_id = (heading.client_id.map(mendlog_api::id::format)).unwrap_or_default();
        entry.binary_client_id.clear();
        entry.position_step = 0;
        entry.time_step = 0;
        if let Some(Transfer(transfer) | Note(transfer)) = &mut entry.operation {
            let date = heading.created_at.unwrap_or(0);
            if transfer.created_at != date {
                steps.insert(entry.date_step.take());
            }
            transfer.created_at = date;
            transfer.id = spell(&mut transfer.binary_id);
            transfer.hold_id = spell(&mut transfer.binary_hold_id);
        }
    }
    assert_eq!(page, expected);
    assert_eq!(Vec::from_iter(steps), [None, Some(-18), Some(0), Some(9)]);
}

#[test]
fn a_leaf_has_an_attachment_only_if_its_transfer_was_accepted() {
    let mut encoder = LeafEncoder::new(&SECRET, Some(Position(1)));
    let reference = "€".repeat(35);
    let annex = mendlog_ledger::Annex::new(&reference, &[0xab; 4096]);
    for index in [PAID, REFUSED] {
        for kind in [TransferKind::Immediate, TransferKind::Note] {
            let mut entry = entries().swap_remove(index as usize);
            entry.annex = annex.into();
            if let Some((Operation::Transfer(transfer), _)) = &mut entry.result {
                transfer.kind = kind;
            }
            let (leaf, _) = encoder.leaf(&entry);
            assert_eq!(
                leaf.windows(4096).any(|it| it == annex.attachment),
                index == PAID
            );
            entry.redact_for(Caller::Bank(BankId(2)));
            let decoded = mendlog_api::Entry::decode_from_slice(&leaf[33..]).unwrap();
            assert_eq!(decoded, encode::entry(entry));
        }
    }
}

#[test]
fn a_leaf_says_that_a_hold_is_firm_and_what_a_bank_has_chosen() {
    let mut encoder = LeafEncoder::new(&SECRET, Some(Position(1)));
    let (payment, _) = entries()[PAID as usize].result.unwrap();
    let hold = Transfer {
        kind: TransferKind::FirmHold { timeout_seconds: 7 },
        named_by_date: true,
        ..*payment.as_transfer().unwrap()
    };
    let checked = Transfer {
        named_by_date: false,
        id_checked: true,
        ..hold
    };
    let loaded = Transfer {
        named_by_date: false,
        loaded: true,
        ..hold
    };
    let client = ClientId(5);
    let choice = Control::SetReceiving {
        bank: BankId(3),
        firm_only: Some(false),
        signed_off: Some(true),
    };
    for operation in [
        Operation::Transfer(hold),
        Operation::Transfer(checked),
        Operation::Transfer(loaded),
        Operation::Control(Control::BeginLoading { client }),
        Operation::Control(Control::EndLoading),
        Operation::Control(choice),
    ] {
        let mut entry = entry((Some(operation), PAID));
        let (leaf, _) = encoder.leaf(&entry);
        entry.redact_for(Caller::Bank(BankId(2)));
        let decoded = mendlog_api::Entry::decode_from_slice(&leaf[33..]).unwrap();
        assert_eq!(decoded, encode::entry(entry));
    }
}

#[test]
fn a_salt_depends_on_the_secret_the_position_and_the_time_alone() {
    let at = |position, time| Entry {
        position: Position(position),
        time: Timestamp(time),
        ..entry((None, 0))
    };
    let salt = |secret, entry: &Entry| LeafEncoder::new(secret, None).leaf(entry).1.salt;
    let mut reused = LeafEncoder::new(&SECRET, None);
    let mut seen = std::collections::BTreeSet::new();
    for entry in
        (1..200).flat_map(|position| [at(position, 1), at(position, 2), at(position + 200, 2)])
    {
        assert_eq!(reused.leaf(&entry).1.salt, salt(&SECRET, &entry));
        assert!(seen.insert(salt(&SECRET, &entry)));
        assert!(seen.insert(salt(&[8; 32], &entry)));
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

#[test]
fn a_sweeps_leaf_has_what_it_moved_as_its_amount_unless_it_is_only_proposed() {
    for (outcome, moved, amount) in [
        (Outcome::Accepted, 700, 700),
        (Outcome::InsufficientFunds, 0, 0),
        (Outcome::Proposed, 0, 90_000),
    ] {
        let mut entry = entries().swap_remove(PAID as usize);
        let mut sweep = *entry.result.unwrap().0.as_transfer().unwrap();
        sweep.amount = moved;
        sweep.terms.up_to = 90_000.try_into().ok();
        sweep.terms.despite_freeze = true;
        entry.result = Some((Operation::Transfer(sweep), outcome));

        let (leaf, _) = LeafEncoder::new(&SECRET, Some(Position(1))).leaf(&entry);

        entry.redact_for(Caller::Bank(BankId(2)));
        let decoded = mendlog_api::Entry::decode_from_slice(&leaf[33..]).unwrap();
        assert_eq!(decoded, encode::entry(entry));
        let Some(mendlog_api::entry::Operation::Transfer(shown)) = decoded.operation else {
            panic!("it is a transfer");
        };
        assert_eq!(
            (shown.amount, shown.up_to, shown.despite_freeze),
            (amount, 90_000, true)
        );
    }
}
