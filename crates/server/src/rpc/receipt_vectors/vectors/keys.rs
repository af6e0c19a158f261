//! The vectors about which signatures and keys a verifier must count.

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::{Control, MemberKey, Operation, Outcome};
use mendlog_receipt::{Consistency, KeyName, Signer};
use mendlog_state::Entry;
use serde_json::json;

use super::{Log, MALFORMED, THREE_SIGNERS, Vectors, key_list, signer, signers};
use crate::rpc::receipt_vectors::{ORIGIN, OTHER_LEDGER, RESTORED, entry};

impl Vectors {
    pub(super) fn add_signatures(&mut self) {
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

    pub(super) fn add_cluster_of_one(&mut self) {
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

    pub(super) fn add_member_keys(&mut self) {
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
    pub(super) fn add_order_of_proofs(&mut self) {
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

    pub(super) fn add_retired_keys(&mut self) {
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

    pub(super) fn add_current_key_of_another_log(&mut self) {
        let retired = signers(RESTORED, 0..4);
        let successors = [0, 1, 2, 3].map(|seat| signer(RESTORED, seat, 10 + seat));
        let keys = self.keys.clone() + &key_list(retired.iter().chain(&successors));
        let other_log = self.log.sign(1, &self.four).to_string();
        let line = other_log.lines().last().unwrap();
        let receipt = format!("{}{line}\n", self.paid(&retired));
        let name = "four retired keys, and a line of another log's current key";
        self.receipt(name, receipt, "only retired keys")["keys"] = keys.into();
    }
}
