//! Signed receipts and consistency proofs. `assert_guarantees_hold` also checks every signature and
//! every proof against a tree that it builds from the whole log.

use std::time::Duration;

use mendlog_base::Position;
use mendlog_ledger::{
    Account, AccountId, BankId, Caller, ClientId, Control, Operation, Outcome, Request, RequestId,
    Transfer, TransferId,
};
use mendlog_offline::restore::{Settings, Target};
use mendlog_receipt::{Checkpoint, Keys, Origin, Receipt};
use mendlog_replica::{Call, Event, Lane, Rejection, Reply, Unavailability};
use mendlog_sim::{Cluster, Messages, Setup, account, millis, public_keys, seconds, transfer};
use mendlog_state::{Found, NoProof, Query, ReceiptOf};
use mendlog_store::TableKind;

use crate::checkpoints::forge_checkpoint;
use crate::fixtures::*;
use crate::pruning::{archived, cut_off_from_archive, prune};

fn receipt_query(position: Position) -> Query {
    Query::Receipt {
        of: ReceiptOf::Position(position),
        with_request: true,
    }
}

fn consistency_query(old_size: u64) -> Query {
    Query::Consistency {
        old_size,
        through: None,
    }
}

/// Sends a query to one replica, with no retry, and returns what it found.
#[track_caller]
fn ask(cluster: &mut Cluster, replica: u8, caller: Caller, query: Query) -> Found {
    match cluster.ask(replica, Call::Read(caller, query)) {
        Ok(Reply::Read(answer)) => answer.found,
        other => panic!("replica {replica} answered with {other:?}"),
    }
}

fn keys(cluster: &Cluster, origin: Origin) -> Keys {
    public_keys(origin, cluster.all().len() as u8)
}

/// Gets the operator's receipt for a position from one replica, and verifies it.
#[track_caller]
fn receipt(cluster: &mut Cluster, replica: u8, position: Position) -> Receipt {
    let found = ask(cluster, replica, Caller::Operator, receipt_query(position));
    let Found::Receipt(found) = found else {
        panic!("position {position} has no receipt: {found:?}")
    };
    let (entry, receipt) = *found;
    assert_eq!(entry.position, position);
    let keys = keys(cluster, receipt.signed.checkpoint.origin);
    keys.verify_receipt(&receipt.to_string()).unwrap();
    receipt
}

/// Whether the cluster proves that its log extends `trusted`.
#[track_caller]
fn extends(cluster: &mut Cluster, trusted: Checkpoint) -> bool {
    match cluster.read(consistency_query(trusted.size)) {
        Found::Consistency(proof) => keys(cluster, proof.signed.checkpoint.origin)
            .verify_consistency(Some(&trusted), &proof.to_string())
            .is_ok(),
        Found::NoProof(NoProof::BeyondTree(_)) => false,
        other => panic!("asked for a consistency proof, and got {other:?}"),
    }
}

/// Commits one request for each of `sizes`, with that many transfers. Returns the position of the
/// last committed entry.
fn pay_in_requests(cluster: &mut Cluster, sizes: impl IntoIterator<Item = u64>) -> Position {
    for size in sizes {
        cluster.commit_all((0..size).map(|_| Operation::Transfer(transfer(1, 2, 1))));
    }
    cluster.world.truth.commit_position()
}

#[test]
fn every_entry_and_every_old_size_has_a_proof_wherever_the_segments_end() {
    let mut cluster = Cluster::led_by(A, Setup::of(3).tiny());
    let last = pay_in_requests(
        &mut cluster,
        [1, 61, 1, 1, 2, 3, 190, 1, 1, 7, 64, 1, 200, 5],
    );
    assert!(tables(cluster.run_for(seconds(1)), TableKind::SegmentIndex).len() > 3);

    let ask_both = |position| {
        [
            receipt_query(Position(position)),
            consistency_query(position),
        ]
    };
    for query in (1..=last.0).flat_map(ask_both) {
        let found = ask(&mut cluster, B, Caller::Operator, query);
        assert!(matches!(found, Found::Receipt(_) | Found::Consistency(_)));
    }
    cluster.assert_guarantees_hold();
}

#[test]
fn the_last_payment_before_a_lull_gets_a_receipt_with_two_replicas_down() {
    let mut cluster = six();
    cluster.crash([E, F]);
    for _ in 0..5 {
        let paid = cluster.commit(transfer(1, 2, 1));
        let began = cluster.world.now();
        receipt(&mut cluster, B, paid.position);
        assert!(cluster.world.now() - began < millis(500));
    }
    cluster.assert_guarantees_hold();
}

#[test]
fn a_log_that_is_never_idle_is_signed_once_a_second() {
    let mut cluster = six();
    let mut signed = Vec::new();
    let mut checkpoint = None;
    let end = cluster.world.now() + seconds(5);
    while cluster.world.now() < end {
        cluster.commit(transfer(1, 2, 1));
        signed.push(cluster.run_for(millis(20)).status(C).receipts.signed);
        if signed.len() == 30 {
            checkpoint = Some(cluster.call(C, Call::Read(Caller::Operator, consistency_query(0))));
        }
    }
    signed.dedup();
    assert!((5..=7).contains(&signed.len()), "{signed:?}");
    assert!(cluster.is_answered(checkpoint.unwrap()));
    assert!(cluster.response(checkpoint.unwrap()).is_ok());
    cluster.assert_guarantees_hold();
}

#[test]
fn three_signatures_of_six_make_no_receipt_and_payments_do_not_wait_for_more() {
    let mut cluster = six();
    // A replica signs a tree root once it knows that four replicas have computed the same root. A,
    // B and C reach four, and sign. D receives no roots and does not sign, so a receipt is one
    // signature short.
    let roots = Messages::of("tree-root");
    cluster.crash([E, F]).lose(roots.clone().to([D]));
    let paid = cluster.commit(transfer(1, 2, 1));

    let call = Call::Read(Caller::Operator, receipt_query(paid.position));
    let too_late = Rejection::Unavailable(Unavailability::Deadline);
    assert_eq!(cluster.ask(A, call), Err(too_late));
    assert!(cluster.status(A).receipts.unsigned_for > seconds(3));

    // The log is idle, so D can hear the roots only if they are sent again.
    cluster.allow(roots);
    receipt(&mut cluster, A, paid.position);
    assert_eq!(cluster.status(A).receipts.unsigned_for, Duration::ZERO);
    cluster.assert_serves().assert_guarantees_hold();
}

#[test]
fn payments_are_answered_while_no_replica_can_hash_or_sign() {
    let mut cluster = six();
    cluster.run_for(seconds(1)).stall(ALL, Lane::Background);
    let paid = cluster.commit(transfer(1, 2, 1));
    assert!(cluster.run_for(seconds(1)).status(A).receipts.signed < paid.position);

    cluster.unstall(ALL, Lane::Background);
    receipt(&mut cluster, A, paid.position);
}

#[test]
fn no_answer_tells_a_payee_that_an_account_was_frozen_and_emptied() {
    let mut cluster = before_the_raise(Setup::of(6).tiny());
    let raise = |level| [Operation::Control(Control::RaiseLevel(level))];
    cluster.commit_all(raise(mendlog_base::Level::V6));
    let [payer, payee] = [11, 12].map(|bank| Caller::Bank(BankId(bank)));
    cluster.commit_all([11, 12].map(|id| {
        Operation::Account(Account {
            bank: BankId(id as u32),
            ..account(id)
        })
    }));
    let terms = mendlog_ledger::Terms {
        up_to: 9000.try_into().ok(),
        despite_freeze: true,
    };
    let recover = |cluster: &mut Cluster| {
        cluster.commit(transfer(1, 11, 4321));
        let recovery = Transfer {
            terms,
            ..transfer(11, 12, 0)
        };
        let id = cluster.commit(recovery).transfer.id;
        (cluster.world.truth.commit_position(), id)
    };
    let (early, early_id) = recover(&mut cluster);
    cluster.commit_all(raise(mendlog_base::Level::V7));
    let (late, late_id) = recover(&mut cluster);

    // For each entry, whether it has terms. A receipt has them if its leaf ends with fields 19 and 20.
    let has_terms = |found| match found {
        Found::Log { entries, .. }
        | Found::Transfers(entries, ..)
        | Found::Statement(_, entries, _) => {
            let transfers = entries.iter().map(|it| it.result.unwrap().0);
            Vec::from_iter(
                transfers.map(|it| it.as_transfer().unwrap().terms != Default::default()),
            )
        }
        Found::Receipt(found) => {
            let fields = [0x98, 1, 0xa8, 0x46, 0xa0, 1, 1];
            vec![found.1.leaf.windows(fields.len()).any(|it| it == fields)]
        }
        Found::NoProof(NoProof::NoEntry) => Vec::new(),
        other => panic!("{other:?}"),
    };
    let feed = Query::Log {
        after: Position(early.0 - 1),
        limit: 100,
    };
    let statement = Query::Statement {
        account: AccountId(12),
        before: None,
        limit: 9,
    };
    let look_up = Query::TransfersFrom(Caller::Operator, vec![early_id, late_id]);
    // The second round reads from a checkpoint.
    for _ in 0..2 {
        for (caller, query, expected) in [
            (payee, feed.clone(), vec![false; 2]),
            (payee, statement.clone(), vec![false; 2]),
            (payee, look_up.clone(), vec![false; 2]),
            (payee, receipt_query(early), vec![]),
            (payee, receipt_query(late), vec![false]),
            (payer, look_up.clone(), vec![true; 2]),
            (payer, receipt_query(early), vec![true]),
            (Caller::Operator, statement.clone(), vec![true; 2]),
        ] {
            let found = ask(&mut cluster, B, caller, query.clone());
            assert_eq!(has_terms(found), expected, "{caller:?}, {query:?}");
        }
        receipt(&mut cluster, B, early);
        receipt(&mut cluster, B, late);
        while cluster.status(B).checkpoint <= late {
            cluster.commit_all([Operation::Transfer(transfer(1, 2, 1)); 500]);
        }
        cluster.stop([B]).start([B]).assert_converges();
    }
    cluster.assert_guarantees_hold();
}

#[test]
fn no_feed_look_up_or_receipt_shows_another_banks_lack_of_funds_or_its_refused_account() {
    let mut cluster = before_the_raise(Setup::of(6).tiny());
    let [payer, payee] = [11, 12].map(|bank| Caller::Bank(BankId(bank)));
    let opening = |id, bank| {
        Operation::Account(Account {
            bank: BankId(bank),
            overdraft_limit: 0,
            ..account(id)
        })
    };
    cluster.commit_all([opening(11, 11), opening(12, 12)]);
    let send = |cluster: &mut Cluster, number, operation| {
        let id = RequestId {
            caller: payer,
            client: ClientId(77),
            number,
        };
        cluster
            .write(&Request::new(id, &[operation]).unwrap())
            .first
    };
    let payment = |id| {
        Operation::Transfer(Transfer {
            id: TransferId(id),
            ..transfer(11, 12, 5)
        })
    };
    let early = send(&mut cluster, 1, payment(1));
    cluster.commit_all([Operation::Control(Control::RaiseLevel(
        mendlog_base::Level::NEWEST,
    ))]);
    let late = send(&mut cluster, 2, payment(2));
    let taken = send(&mut cluster, 3, opening(12, 11));

    let hidden = Outcome::CounterpartyUnavailable;
    let outcomes = |found| match found {
        Found::Log { entries, .. } | Found::Transfers(entries, ..) => {
            entries.iter().map(|it| it.result.unwrap().1).collect()
        }
        // A leaf's entry has its position, its time, and then the outcome's tag and value.
        Found::Receipt(found) => {
            let mut varints = found.1.leaf[33..].split_inclusive(|byte| *byte < 0x80);
            vec![Outcome::from_number(varints.nth(5).unwrap()[0]).unwrap()]
        }
        Found::NoProof(NoProof::NoEntry) => Vec::new(),
        other => panic!("{other:?}"),
    };
    let feed = Query::Log {
        after: Position(early.0 - 1),
        limit: 100,
    };
    let look_up = Query::TransfersFrom(payer, vec![TransferId(1), TransferId(2)]);
    // The second round reads from a checkpoint.
    for _ in 0..2 {
        for (caller, query, expected) in [
            (payee, feed.clone(), vec![hidden; 2]),
            (payee, look_up.clone(), vec![hidden; 2]),
            (payee, receipt_query(early), vec![hidden]),
            (payee, receipt_query(late), vec![hidden]),
            (payee, receipt_query(taken), vec![]),
            (payer, receipt_query(early), vec![hidden]),
            (payer, receipt_query(taken), vec![Outcome::DuplicateId]),
        ] {
            assert_eq!(
                outcomes(ask(&mut cluster, B, caller, query.clone())),
                expected,
                "{query:?}"
            );
        }
        receipt(&mut cluster, B, late);
        while cluster.status(B).checkpoint <= taken {
            cluster.commit_all([Operation::Transfer(transfer(1, 2, 1)); 500]);
        }
        cluster.stop([B]).start([B]).assert_converges();
    }
    cluster.assert_guarantees_hold();
}

#[test]
fn a_bank_gets_receipts_only_for_what_it_may_see_and_a_payee_cannot_open_the_request() {
    let mut cluster = six();
    let [payer, payee, stranger] = [11, 12, 13].map(|bank| Caller::Bank(BankId(bank)));
    cluster.commit_all([11, 12, 13].map(|bank| {
        Operation::Account(Account {
            bank: BankId(bank),
            ..account(bank.into())
        })
    }));
    let freeze = Control::FreezeAccount {
        account: AccountId(11),
        debits: true,
        credits: false,
    };
    let frozen_at = cluster.commit_all([Operation::Control(freeze)]).first;
    let id = RequestId {
        caller: payer,
        client: ClientId(77),
        number: 5,
    };
    let payment = Transfer {
        id: TransferId(9),
        ..transfer(11, 12, 1)
    };
    let request = Request::new(id, &[Operation::Transfer(payment)]).unwrap();
    let position = cluster.write(&request).first;

    let by_id = Query::Receipt {
        of: ReceiptOf::Transfer(payer, payment.id),
        with_request: true,
    };
    for query in [receipt_query(position), by_id] {
        let mut receipt_for = |caller| match ask(&mut cluster, B, caller, query.clone()) {
            Found::Receipt(found) => Some((found.0.result.unwrap().1, found.1.opening)),
            _ => None,
        };
        let (outcome, opening) = receipt_for(payer).unwrap();
        assert_eq!(outcome, Outcome::AccountFrozen);
        assert_eq!(opening.map(|it| it.client_id), Some(77));
        let hidden = (Outcome::CounterpartyUnavailable, None);
        assert_eq!(receipt_for(payee), Some(hidden));
        assert_eq!(receipt_for(stranger), None);
    }
    let of_control = ask(&mut cluster, B, payer, receipt_query(frozen_at));
    assert_eq!(of_control, Found::NoProof(NoProof::NoEntry));
    cluster.assert_guarantees_hold();
}

#[test]
fn restarted_and_rebuilt_replicas_continue_the_same_tree() {
    let mut cluster = six_tiny();
    let early = pay_in_requests(&mut cluster, [70; 6]);
    let trusted = receipt(&mut cluster, A, early).signed.checkpoint;

    cluster.settle().crash(ALL).wipe([F]).start(ALL);
    let late = pay_in_requests(&mut cluster, [70; 6]);
    // With B and C down, a majority of signatures must include that of F, the rebuilt replica.
    cluster.assert_converges().crash([B, C]).assert_serves();
    let newest = cluster.world.truth.commit_position();
    for position in [Position(1), early, late, newest] {
        receipt(&mut cluster, F, position);
    }
    assert!(extends(&mut cluster, trusted));
    cluster.assert_guarantees_hold();
}

#[test]
fn stored_nodes_that_are_lost_are_repaired_from_a_peer_or_recomputed() {
    for damaged in [&[A][..], &ALL] {
        let mut cluster = six_tiny();
        pay_in_requests(&mut cluster, [70; 8]);
        cluster.run_for(seconds(1)).assert_converges().stop(ALL);
        let table = tables(&cluster, TableKind::SegmentIndex)[1];
        cluster.tamper(damaged.iter().copied(), |drive| {
            drive.medium.lose_file(table)
        });
        cluster.start(ALL).assert_serves();
        let last = cluster.world.truth.commit_position();
        for position in (1..last.0).step_by(50).map(Position) {
            let call = Call::Read(Caller::Operator, receipt_query(position));
            cluster.call_until_answered(mendlog_sim::replicas([A]), &call);
        }
        cluster.assert_repairs().assert_guarantees_hold();
    }
}

#[test]
fn a_pruned_entry_has_a_receipt_and_a_new_one_needs_no_archive() {
    let mut cluster = Cluster::led_by(A, archived(3, Duration::ZERO));
    let old = pay_in_requests(&mut cluster, [70, 70]);
    let trusted = receipt(&mut cluster, B, old).signed.checkpoint;
    prune(&mut cluster, [A, B, C], old + 40);

    receipt(&mut cluster, B, Position(3));
    assert!(cluster.status(B).counters.old_reads > 0);
    assert!(extends(&mut cluster, trusted));
    cluster.assert_guarantees_hold();

    cut_off_from_archive(&mut cluster, [A, B, C]).reboot([B]);
    let new = cluster.commit(transfer(1, 2, 1)).position;
    receipt(cluster.run_until_caught_up(B), B, new);
}

#[test]
fn after_a_restore_only_checkpoints_from_before_the_fork_are_extended() {
    let mut cluster = Cluster::led_by(A, archived(6, seconds(3600)));
    let kept = pay_in_requests(cluster.run_for(seconds(3)), [70; 4]);
    let before_fork = receipt(&mut cluster, A, kept).signed.checkpoint;
    let dropped = pay_in_requests(&mut cluster, [70]);
    let after_fork = receipt(&mut cluster, A, dropped).signed.checkpoint;
    cluster.assert_archived().destroy_all_disks();

    let settings = Settings {
        target: Target::Position(kept),
        ..Settings::default()
    };
    let plan = cluster.restore(&settings, &[]);
    cluster.start(ALL).open(&plan).run_for(seconds(3));
    assert!(!extends(&mut cluster, after_fork));

    // Extend the restored log with new entries until its tree is exactly as large as a tree that
    // was signed before the restore. The two trees then have the same size but different entries.
    // The first payment brings the marks with it.
    pay_in_requests(&mut cluster, [1]);
    let missing = dropped - cluster.world.truth.commit_position();
    pay_in_requests(&mut cluster, [missing]);
    let primary = cluster.primary();
    let rival = receipt(&mut cluster, primary, dropped).signed.checkpoint;
    assert_eq!(rival.size, after_fork.size);
    assert_ne!(rival.origin, after_fork.origin);
    assert!(!extends(&mut cluster, after_fork));
    assert!(extends(&mut cluster, before_fork));
    receipt(&mut cluster, primary, Position(3));
    cluster.assert_guarantees_hold();
}

#[test]
fn an_offline_recovery_keeps_the_tree_and_changes_the_origin() {
    let mut cluster = six_tiny();
    let last = pay_in_requests(&mut cluster, [70; 4]);
    let before = receipt(&mut cluster, A, last).signed.checkpoint;
    cluster.crash(ALL).wipe([D, E, F]).recover(ALL);
    cluster.start(ALL).assert_serves().run_until_caught_up(A);

    let after = receipt(&mut cluster, A, last).signed.checkpoint;
    assert_ne!(after.origin, before.origin);
    assert!(extends(&mut cluster, before));
    cluster.assert_guarantees_hold();
}

#[test]
fn a_replica_whose_memory_has_gone_wrong_signs_nothing_and_is_reported() {
    let (mut cluster, _) = six_with_history();
    // Change an account's currency in F's checkpoint only, so that F computes a different outcome
    // for the next payment than its peers do.
    forge_checkpoint(cluster.run_for(millis(100)).crash([F]), F);
    cluster.lose(Messages::of("gossip").to([F])).start([F]);
    let request = cluster.request(transfer(1, 2, 1));
    let Ok(Reply::Written(paid)) = cluster.ask(A, Call::Write(request)) else {
        panic!("the payment was not acknowledged")
    };

    let differs =
        |event: &Event| matches!(event, Event::ReceiptRootDiffers { peer, .. } if peer.0 == F);
    cluster.run_until_event(A, "notices", differs);
    let signed = receipt(&mut cluster, A, paid.first).signed;
    let verified = keys(&cluster, signed.checkpoint.origin).verify_checkpoint(signed);
    assert!(!verified.unwrap().signers.contains(&F));
}

#[test]
fn signatures_that_arrive_after_the_majoritys_are_added_to_receipts() {
    let mut cluster = six();
    let late = Messages::of("tree-root").from([E, F]);
    let paid = cluster.hold(late.clone()).commit(transfer(1, 2, 1));
    let signers = |cluster: &mut Cluster| {
        let signed = receipt(cluster, A, paid.position).signed;
        let verified = keys(cluster, signed.checkpoint.origin).verify_checkpoint(signed);
        verified.unwrap().signers.len()
    };
    assert_eq!(signers(&mut cluster), 4);
    assert_eq!(signers(cluster.release(late).run_for(millis(10))), 6);
}

/// A receipt should have more signatures than the four that it needs. A bank may lack one signer's
/// key, since a replica makes a new key when its disk is replaced.
#[test]
fn a_call_that_is_waiting_gets_the_signatures_of_distant_replicas_too() {
    let mut cluster = six();
    cluster.delay([A, B, C, D], [E, F], millis(10));
    let paid = cluster.commit(transfer(1, 2, 1));
    let signed = receipt(&mut cluster, A, paid.position).signed;
    let verified = keys(&cluster, signed.checkpoint.origin).verify_checkpoint(signed);
    assert_eq!(verified.unwrap().signers.len(), 6);
}
