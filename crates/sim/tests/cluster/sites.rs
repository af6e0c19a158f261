//! The cross-site commit path: three sites, far enough apart that backups count acks and
//! records, and answer writes from their own state.

use mendlog_base::ReplicaId;
use mendlog_ledger::{AccountId, Caller, Operation, Request, Transfer, TransferId};
use mendlog_replica::{Call, Lane, Rejection, Reply};
use mendlog_sim::{Cluster, Messages, Setup, millis, seconds, transfer};
use mendlog_state::{Found, Query};

use crate::fixtures::*;

/// Starts six replicas in three sites (A and B, C and D, E and F), with a round trip of 10 ms
/// between any two sites.
fn three_sites() -> Cluster {
    let mut cluster = six();
    for site in [[A, B], [C, D], [E, F]] {
        let others = cluster.all_but(site);
        cluster.delay(site, others, millis(5));
    }
    cluster.run_for(seconds(2));
    cluster
}

fn early_answers(cluster: &Cluster) -> u64 {
    ALL.iter()
        .map(|&replica| cluster.status(replica).counters.early_answers)
        .sum()
}

#[test]
fn a_recorded_payment_through_any_site_takes_at_most_one_and_a_half_round_trips() {
    let mut cluster = three_sites();
    for frontend in ALL {
        let token = cluster.submit(frontend, transfer(1, 2, 1));
        let limit = if frontend <= B { 17 } else { 22 };
        assert!(
            cluster.run_for(millis(limit)).is_answered(token),
            "through {frontend}"
        );
        cluster.run_for(millis(20));
    }
    cluster.assert_converges().assert_guarantees_hold();
}

#[test]
fn recording_a_payment_takes_no_round_trip_of_its_own_even_while_others_are_being_recorded() {
    let mut cluster = three_sites();
    for (frontend, limit) in [(A, 22), (C, 32)] {
        let mut tokens = Vec::new();
        for elapsed in 0..100 {
            tokens.push(cluster.submit(frontend, transfer(1, 2, 1)));
            assert!(elapsed < limit || cluster.is_answered(tokens[elapsed - limit]));
            cluster.run_for(millis(1));
        }
    }
    assert!(early_answers(&cluster) > 0);
    cluster.assert_converges().assert_guarantees_hold();
}

#[test]
fn a_small_batch_skips_the_relays_between_sites_and_larger_ones_do_not() {
    let mut cluster = three_sites();
    let mut is_relayed = |transfers| {
        let relayed = |cluster: &Cluster| {
            let pushed = |backup| cluster.status(backup).counters.pushed_blocks;
            (B..=F).map(pushed).sum::<u64>()
        };
        let before = relayed(&cluster);
        cluster.commit_all(vec![Operation::Transfer(transfer(1, 2, 1)); transfers]);
        relayed(cluster.settle()) > before
    };
    assert!(!is_relayed(300));
    assert!(is_relayed(3_000));
    assert!(is_relayed(10_000));
}

#[test]
fn replicas_that_are_close_leave_the_counting_to_the_primary() {
    let mut cluster = six();
    cluster
        .run_for(seconds(2))
        .tap(Messages::of("ack"))
        .tap(Messages::of("batch-slots"));
    let token = cluster.submit(C, transfer(1, 2, 1));
    cluster.response(token).unwrap();
    assert_eq!(cluster.held(&Messages::all()), 0);
}

#[test]
fn a_frontend_answers_a_recorded_payment_from_its_own_state() {
    let mut cluster = three_sites();
    cluster.stall([B, E, F], Lane::Superblock);
    let token = cluster.submit(C, transfer(1, 2, 1));
    cluster.assert_unanswered(token, millis(100));
    // B is beside the primary, so the primary's answer could overtake B's ack.
    cluster
        .lose(Messages::of("answer"))
        .unstall([B], Lane::Superblock);
    cluster.response(token).unwrap();
    assert_eq!(early_answers(&cluster), 1);
}

#[test]
fn a_frontend_answers_nothing_until_four_have_acked_and_four_have_recorded() {
    let mut cluster = three_sites();
    // B will ack, but will not hear that the others have.
    cluster.hold(Messages::of("record-commit").to([B]));
    cluster.hold(Messages::of("ack").from([C, D]).to([B]));
    cluster.stall([B, E, F], Lane::Superblock);
    let token = cluster.submit(C, transfer(1, 2, 1));
    cluster.assert_unanswered(token, millis(100));

    cluster.unstall([B], Lane::Superblock);
    cluster.assert_unanswered(token, millis(60));
    cluster.release(Messages::of("record-commit"));
    cluster.response(token).unwrap();
}

#[test]
fn a_backup_commits_nothing_that_the_primary_has_not_acked_to_it() {
    let mut cluster = three_sites();
    cluster
        .stall([A], Lane::Superblock)
        .hold(Messages::of("prepare-ok"));
    let token = cluster.submit(C, transfer(1, 2, 1));
    cluster.assert_unanswered(token, millis(60));
}

#[test]
fn a_backup_commits_no_further_than_the_primary_has_acked_to_it() {
    let mut cluster = three_sites();
    cluster.commit(transfer(1, 2, 1));
    cluster
        .run_for(millis(20))
        .stall([A], Lane::Superblock)
        .hold(Messages::of("prepare-ok"));
    let token = cluster.submit(C, transfer(1, 2, 1));
    cluster.assert_unanswered(token, millis(60));
}

#[test]
fn rule_12_a_read_waits_for_what_a_backup_may_have_answered_before_the_primary_knew() {
    read_what_the_primary_has_missed(three_sites(), "prepare-ok", &[F]);
    read_what_the_primary_has_missed(three_sites(), "commit-recorded", &[E, F]);
}

/// Of five replicas, the primary and two backups that have not acked are a majority.
#[test]
fn rule_12_a_primary_that_has_a_majority_of_acks_does_not_rule_out_a_commit() {
    let mut cluster = Cluster::led_by(A, Setup::of(5));
    for site in [vec![A, B], vec![C, D], vec![E]] {
        let others = cluster.all_but(site.clone());
        cluster.delay(site, others, millis(5));
    }
    cluster.run_for(seconds(2));
    read_what_the_primary_has_missed(cluster, "commit-recorded", &[B, E]);
}

/// The `stalled` answer heartbeats but never ack. C's and D's acks, or their records, do not reach the primary.
fn read_what_the_primary_has_missed(mut cluster: Cluster, kind: &'static str, stalled: &[u8]) {
    cluster
        .stall(stalled.iter().copied(), Lane::Superblock)
        .hold(Messages::of(kind).from([C, D]));
    let payment = Transfer {
        id: TransferId(7),
        ..transfer(1, 2, 1)
    };
    let write = cluster.submit(C, payment);
    assert!(cluster.run_for(millis(30)).is_answered(write));

    let read = cluster.call(
        A,
        Call::Read(Caller::Operator, Query::Transfers(vec![payment.id])),
    );
    cluster
        .assert_unanswered(read, millis(40))
        .clear_rules_for(kind);

    let Ok(Reply::Read(answer)) = cluster.response(read) else {
        panic!("the read was refused")
    };
    assert!(matches!(answer.found, Found::Transfers(entries, _) if entries.len() == 1));
}

/// B, C, D and E record a payment, and the primary hears that only from C. It also hears from F, and
/// from a clone of E, which both lack the payment. The clone runs in a twin of the cluster.
#[test]
fn rule_12_a_read_waits_for_what_a_backup_has_committed_with_a_clone() {
    let payment = Transfer {
        id: TransferId(7),
        ..transfer(1, 2, 1)
    };
    let kinds = [
        "prepare-ok",
        "commit-recorded",
        "read-records-ok",
        "check-record-ok",
    ];
    let from_clone = || Messages::of("prepare-ok").from([E]);
    let mut twin = three_sites();
    twin.stall([E, F], Lane::Superblock).tap(from_clone());
    let mut cluster = three_sites();
    for kind in kinds {
        cluster.lose(Messages::of(kind).from([B, D, E]).to([A]));
        twin.lose(Messages::of(kind).from([B, D]).to([A]));
    }
    twin.submit(C, payment);
    let write = cluster.stall([F], Lane::Superblock).submit(C, payment);
    assert!(cluster.run_for(millis(30)).is_answered(write));

    twin.run_for(millis(30)).look_up(A, payment.id);
    let read = cluster.look_up(A, payment.id);

    for _ in 0..40 {
        let packets = twin.run_for(millis(1)).take_held(from_clone());
        cluster.deliver(packets).assert_unanswered(read, millis(1));
    }
}

#[test]
fn reads_go_on_when_full_disks_block_a_batch_whose_ack_the_primary_has_shared() {
    let mut cluster = three_sites();
    let view = cluster.status(A).view;
    let write = cluster
        .leave_room([D, E, F], 0)
        .submit(A, transfer(1, 2, 1));
    assert_eq!(cluster.response(write), Err(Rejection::DisksFull));

    // Send a read every 2 ms, which is less than a round trip between sites, so that some read is
    // always waiting for its answer.
    let read = Call::Read(Caller::Operator, Query::Accounts(vec![AccountId(1)]));
    let reads: Vec<_> = (0..1000)
        .map(|_| cluster.run_for(millis(2)).call(C, read.clone()))
        .collect();
    assert!(reads.into_iter().all(|read| cluster.response(read).is_ok()));
    assert_eq!(cluster.status(A).view, view);
}

#[test]
fn an_uncommitted_batch_that_a_silent_replica_may_have_acked_is_settled_by_a_new_view() {
    // The records show at once that nobody has seen the batch. The primary's index cannot.
    let mut cluster = three_sites();
    assert_eq!(
        read_beside_a_batch_that_full_disks_block(&mut cluster, &[E, F]),
        0
    );
    assert_eq!(cluster.run_for(seconds(3)).balance(2), 1);
    cluster.assert_guarantees_hold();

    let mut cluster = three_sites();
    cluster.lose(Messages::of("read-records"));
    assert_eq!(
        read_beside_a_batch_that_full_disks_block(&mut cluster, &[E, F]),
        1
    );
}

/// The primary and two backups have not recorded the batch, so nobody can have shown it.
#[test]
fn an_unrecorded_batch_that_a_silent_replica_may_have_acked_holds_up_no_read() {
    let mut cluster = three_sites();
    let view = cluster.status(A).view;
    assert_eq!(
        read_beside_a_batch_that_full_disks_block(&mut cluster, &[F]),
        0
    );
    assert_eq!(cluster.status(A).view, view);

    // A new view still settles it, although the disks are full and F is silent.
    cluster.reboot([A]).run_for(seconds(2));
    assert_eq!(cluster.balance(2), 1);
    cluster.assert_guarantees_hold();
}

/// Returns the payee's balance, as it is read once some replicas have stopped.
fn read_beside_a_batch_that_full_disks_block(cluster: &mut Cluster, stopped: &[u8]) -> i64 {
    let little = cluster.world.setup.tuning.reserve_bytes / 4;
    for kind in ["prepare", "pulled"] {
        cluster.lose(Messages::of(kind).to([D, E, F]));
    }
    let write = cluster
        .leave_room([D, E, F], little)
        .submit(A, transfer(1, 2, 1));
    assert_eq!(cluster.response(write), Err(Rejection::DisksFull));

    cluster
        .stop(stopped.iter().copied())
        .clear_rules_for("prepare")
        .clear_rules_for("pulled")
        .balance(2)
}

#[test]
fn a_number_that_two_frontends_use_at_once_for_other_contents_is_refused_to_one() {
    let mut cluster = three_sites();
    let first = cluster.request(transfer(1, 2, 1));
    let other = Operation::Transfer(Transfer {
        id: TransferId(7),
        ..transfer(1, 2, 2)
    });
    let other = Request::new(first.id(), &[other]).unwrap();
    let tokens = [
        cluster.call(C, Call::Write(first)),
        cluster.call(E, Call::Write(other)),
    ];

    let refusals: Vec<_> = tokens
        .into_iter()
        .filter_map(|token| cluster.response(token).err())
        .collect();
    assert_eq!(refusals, [Rejection::NumberUsed]);
}

#[test]
fn rule_12_a_backup_counts_no_ack_from_an_earlier_view() {
    let mut cluster = three_sites();
    // A and B ack two batches that no other replica gets. Their acks to F are held back.
    cluster.hold(Messages::of("ack").from([A, B]).to([F]));
    cluster.write_uncommitted(A, [B], transfer(1, 2, 7));
    cluster.write_uncommitted(A, [B], transfer(1, 2, 7));
    let old_acks = cluster.run_for(millis(20)).take_held(Messages::of("ack"));
    for sender in [A, B] {
        assert!(old_acks.iter().any(|ack| ack.from.0 == sender));
    }

    // The next view leaves those batches out. Run it for long enough that its backups count acks.
    cluster
        .crash([A, B])
        .clear_rules_for("prepare")
        .clear_rules_for("pulled")
        .nominate(C)
        .run_until_leading(C)
        .run_for(seconds(2));
    let record = |it: &Cluster| it.world.truth.record_of(ReplicaId(F));
    let before = record(&cluster);
    let write = cluster
        .stall([D, E], Lane::Superblock)
        .submit(F, transfer(1, 2, 1));

    // F has only its own ack and C's. The acks from the old view are for longer logs, so if F
    // wrongly counted them, it would have a quorum of four.
    cluster
        .run_for(millis(30))
        .deliver(old_acks)
        .assert_unanswered(write, millis(60));
    assert_eq!(record(&cluster), before);
    cluster.unstall([D, E], Lane::Superblock);
    assert!(cluster.response(write).is_ok());
}

#[test]
fn rule_17_a_frontend_does_not_answer_what_a_new_view_applies_before_four_have_recorded_it() {
    let mut cluster = three_sites();
    let before = cluster.status(C).applied;
    for kind in ["record-commit", "ack"] {
        cluster.lose(Messages::of(kind).to([C, D, E, F]));
    }
    let write = cluster.submit(C, transfer(1, 2, 1));
    cluster.assert_unanswered(write, millis(40));

    cluster.crash([A]).nominate(B);
    cluster.run_until("C has applied B's record", |it| {
        it.status(C).applied > before
    });
    cluster.assert_unanswered(write, millis(40));
    assert!(cluster.heal().response(write).is_ok());
}

#[test]
fn with_a_site_down_a_payment_through_the_far_site_takes_two_round_trips() {
    let mut cluster = three_sites();
    cluster.stop([E, F]).run_for(seconds(1));
    for (frontend, limit) in [(A, 17), (B, 17), (C, 27)] {
        let token = cluster.submit(frontend, transfer(1, 2, 1));
        assert!(
            cluster.run_for(millis(limit)).is_answered(token),
            "through {frontend}"
        );
        cluster.run_for(millis(20));
    }
}

#[test]
fn rule_12_the_last_disk_of_a_majority_acks_and_records_in_one_superblock() {
    for mut cluster in [six(), three_sites()] {
        cluster.stop([E, F]).run_for(seconds(1));
        let writes = |it: &Cluster| it.status(D).counters.superblock_flushes.count();
        let before = writes(&cluster);
        let token = cluster.stall([D], Lane::Log).submit(A, transfer(1, 2, 1));
        cluster.assert_unanswered(token, millis(30));
        cluster.unstall([D], Lane::Log).response(token).unwrap();
        assert_eq!(writes(&cluster), before + 1);
    }
}

#[test]
fn a_frontend_does_not_answer_from_another_views_batch_of_the_same_length() {
    let mut cluster = three_sites();
    // The primary A tells C where in a batch it has put the write that C forwarded. A then crashes
    // with the only copy of that batch.
    cluster
        .lose(Messages::of("prepare"))
        .lose(Messages::of("pulled"));
    let write = cluster.submit(C, transfer(1, 2, 7));
    cluster.run_until("A has the batch", |it| {
        it.status(A).durable > it.status(B).durable
    });
    cluster.run_for(millis(30)).crash([A]);

    // The new primary B puts another payment at the position that A gave to C's write, and C
    // applies that payment. The write that C forwarded has not reached B yet.
    cluster
        .clear_rules_for("prepare")
        .clear_rules_for("pulled")
        .lose(Messages::of("forward").from([C]));
    let other = cluster
        .nominate(B)
        .run_until_leading(B)
        .submit(B, transfer(3, 4, 1));
    assert!(cluster.response(other).is_ok());
    cluster.assert_unanswered(write, millis(300));
    assert_eq!(cluster.status(C).applied, cluster.status(B).applied);

    assert!(cluster.heal().response(write).is_ok());
    assert_eq!(cluster.assert_guarantees_hold().balance(2), 7);
}

#[test]
fn a_read_from_any_site_takes_one_round_trip_under_load_even_with_a_site_down() {
    for up in [6, 4] {
        let mut cluster = three_sites();
        cluster.stop(up..6).run_for(seconds(1));
        let balance = Call::Read(Caller::Operator, Query::Accounts(vec![AccountId(2)]));
        for frontend in 0..up {
            let mut reads = Vec::new();
            for elapsed in 0..100 {
                cluster.submit(A, transfer(1, 2, 1));
                reads.push(cluster.call(frontend, balance.clone()));
                // Reads share one request in every 3 ms.
                let is_prompt = elapsed < 17 || cluster.is_answered(reads[elapsed - 17]);
                assert!(is_prompt, "through {frontend} of {up}, after {elapsed} ms");
                cluster.run_for(millis(1));
            }
            assert!(reads.into_iter().all(|it| cluster.response(it).is_ok()));
        }
        cluster.assert_guarantees_hold();
    }
}

#[test]
fn a_distant_read_sees_a_payment_that_only_a_third_site_knows_to_be_recorded() {
    let mut cluster = three_sites();
    cluster.hold(Messages::of("commit-recorded").to([A]));
    cluster.hold(Messages::of("ack").to([E]));
    let payment = cluster.submit(C, transfer(1, 2, 7));
    cluster.response(payment).unwrap();
    assert!(cluster.status(E).applied < cluster.status(C).applied);

    let read = cluster.call(
        E,
        Call::Read(Caller::Operator, Query::Accounts(vec![AccountId(2)])),
    );
    cluster.assert_unanswered(read, millis(40)).heal();
    let Ok(Reply::Read(answer)) = cluster.response(read) else {
        panic!("the read failed")
    };
    assert!(matches!(answer.found, Found::Accounts(it) if it[0].balance == 7));
}
