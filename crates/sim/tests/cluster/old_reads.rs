//! Reads and retries whose answers are only in the archive.

use std::time::Duration;

use mendlog_archive::OutageCause;
use mendlog_base::{Position, ReplicaId, Timestamp};
use mendlog_ledger::{AccountId, BankId, Caller, Operation, Outcome, Request};
use mendlog_replica::{Call, Lane, Rejection, Reply, Unavailability};
use mendlog_sim::{Cluster, Setup, SubscriberSpec, hold, millis, replicas, seconds, transfer};
use mendlog_state::{Found, Query, WriteAnswer};

use crate::fixtures::*;
use crate::pruning::{archived, cut_off_from_archive, pass_epochs, prune};

const NO_ARCHIVE: Rejection = Rejection::Unavailable(Unavailability::Archive);

/// Starts a cluster, and makes it prune its first payment. Returns the cluster, with that payment's
/// request and receipt.
fn after_pruning(setup: Setup) -> (Cluster, Request, WriteAnswer) {
    let mut cluster = Cluster::led_by(A, setup);
    let request = cluster.request(transfer(1, 2, 100));
    let receipt = cluster.write(&request);
    prune(&mut cluster, [A, B, C], receipt.first + 40);
    (cluster, request, receipt)
}

fn first_page() -> Call {
    Call::Read(
        Caller::Operator,
        Query::Log {
            after: Position(0),
            limit: 10,
        },
    )
}

fn statement(
    cluster: &mut Cluster,
    account: u64,
    before: Option<Position>,
    limit: usize,
) -> Vec<Position> {
    let query = Query::Statement {
        account: AccountId(account),
        before,
        limit,
    };
    let Found::Statement(_, lines, _) = cluster.read(query) else {
        unreachable!()
    };
    lines.iter().map(|line| line.position).collect()
}

#[test]
fn every_kind_of_read_reaches_pruned_history_and_writes_none_of_it_back() {
    let (mut cluster, request, receipt) = after_pruning(archived(3, Duration::ZERO));
    let files = cluster.run_for(seconds(5)).files(B);

    assert_eq!(
        cluster.ask(B, Call::Write(request)),
        Ok(Reply::Written(receipt.clone()))
    );
    assert_eq!(statement(&mut cluster, 1, None, 10), [receipt.first]);
    for feed in [Caller::Operator, Caller::Bank(BankId(1))] {
        cluster.follow(SubscriberSpec {
            feed,
            replica: B,
            pause: millis(10),
            limit: None,
        });
    }
    cluster.assert_subscribers_catch_up();
    cluster.assert_guarantees_hold();

    let status = cluster.status(B);
    assert!(status.counters.old_reads > 2 && status.counters.repair_bytes == 0);
    assert_eq!(cluster.files(B), files);
}

#[test]
fn a_late_retry_is_unavailable_while_the_archive_is_and_never_runs_again() {
    let (mut cluster, request, receipt) = after_pruning(archived(3, Duration::ZERO));
    let end = cluster.run_for(seconds(5)).status(A).commit;

    // At first, calls to the archive hang. Once the replicas know that it is unreachable, they
    // refuse the retry at once.
    cut_off_from_archive(&mut cluster, [A, B, C])
        .assert_refused(replicas([A, B, C]), &Call::Write(request.clone()));
    let began = cluster.run_for(seconds(15)).world.now();
    assert_eq!(
        cluster.ask(B, Call::Write(request.clone())),
        Err(NO_ARCHIVE)
    );
    assert!(cluster.world.now() - began < millis(50));

    cluster
        .reboot([A, B, C])
        .lend_stores_to_the_start()
        .assert_converges();
    cluster.assert_refused(replicas([A, B, C]), &Call::Write(request.clone()));
    assert_eq!((cluster.status(A).commit, cluster.balance(2)), (end, 100));
    assert_eq!(
        cut_off_from_archive(&mut cluster, []).write(&request),
        receipt
    );
}

#[test]
fn the_retry_of_a_recent_request_that_repeats_a_pruned_id_does_not_need_the_archive() {
    let (mut cluster, pruned, _) = after_pruning(archived(3, Duration::ZERO));
    cluster.forbid_last_resorts();
    cut_off_from_archive(cluster.run_for(seconds(5)), [A, B, C]);
    let request = cluster.request_all(pruned.operations());
    let receipt = cluster.write(&request);
    assert_eq!(*receipt.outcomes, [Outcome::DuplicateId]);
    assert_eq!(
        cluster.settle().ask(B, Call::Write(request)),
        Ok(Reply::Written(receipt))
    );
}

#[test]
fn a_feed_that_is_resumed_with_a_pruned_start_time_does_not_need_the_archive() {
    let (mut cluster, _, receipt) = after_pruning(archived(3, Duration::ZERO));
    cluster.forbid_last_resorts();
    let time: Timestamp = cluster.read_log()[receipt.first.0 as usize - 1].time;
    let after = cluster.run_for(seconds(5)).status(B).commit;
    cluster.reboot([A, B, C]).assert_converges();
    cut_off_from_archive(&mut cluster, [A, B, C]);

    let read = |query| Call::Read(Caller::Operator, query);
    assert!(cluster.ask(B, read(Query::PositionAt(time))).is_err());
    let times = time..=Timestamp(u64::MAX);
    let Ok(Reply::Read(answer)) = cluster.ask(B, read(Query::FeedRange { times, after })) else {
        panic!("the feed's start needs the archive");
    };
    let last = Position(u64::MAX);
    assert_eq!(answer.found, Found::Range { after, last });
}

#[test]
fn one_bucket_is_enough_to_read_from() {
    for broken in 0..2 {
        let (mut cluster, request, receipt) = after_pruning(archived(3, Duration::ZERO));
        cluster.world.buckets[broken].service().outage = Some(OutageCause::Refused);
        assert_eq!(
            cluster.ask(B, Call::Write(request)),
            Ok(Reply::Written(receipt))
        );
    }
}

#[test]
fn old_reads_that_hang_delay_no_payment_and_no_other_read() {
    let (mut cluster, request, _) = after_pruning(archived(3, Duration::ZERO));
    let Some(Operation::Transfer(old)) = request.operations().next() else {
        unreachable!()
    };
    cut_off_from_archive(&mut cluster, [A, B, C]);
    for _ in 0..100 {
        cluster.call(A, first_page());
        cluster.call(A, Call::Write(request.clone()));
    }

    let began = cluster.run_for(millis(10)).world.now();
    let paid = cluster.commit(transfer(1, 2, 1));
    let recent = Query::Statement {
        account: AccountId(1),
        before: None,
        limit: 1,
    };
    for query in [
        Query::Accounts(vec![AccountId(1)]),
        Query::Transfers(vec![paid.transfer.id]),
        recent,
    ] {
        assert!(cluster.ask(A, Call::Read(Caller::Operator, query)).is_ok());
    }
    assert!(cluster.world.now() - began < millis(100));

    // A pruned payment's ID is still taken. The local ID index is enough to show that, but its first
    // outcome is in the archive. A new payment in the same request waits only briefly for that.
    let mixed = cluster.request_all([old, transfer(1, 2, 1)].map(Operation::Transfer));
    let Ok(Reply::Written(receipt)) = cluster.ask(A, Call::Write(mixed)) else {
        panic!("the request was refused");
    };
    assert_eq!(*receipt.outcomes, [Outcome::DuplicateId, Outcome::Accepted]);
    assert!(cluster.world.now() - began < seconds(1));
}

#[test]
fn a_statement_is_never_cut_short_where_the_pruned_history_begins() {
    let (mut cluster, _, receipt) = after_pruning(archived(3, Duration::ZERO));
    let recent = cluster.commit(transfer(1, 2, 1)).position;
    cut_off_from_archive(&mut cluster, [A, B, C]).run_for(seconds(15));

    assert_eq!(statement(&mut cluster, 1, None, 1), [recent]);
    let longer = Query::Statement {
        account: AccountId(1),
        before: None,
        limit: 2,
    };
    assert_eq!(
        cluster.ask(B, Call::Read(Caller::Operator, longer)),
        Err(NO_ARCHIVE)
    );
    assert_eq!(
        statement(cut_off_from_archive(&mut cluster, []), 1, None, 2),
        [recent, receipt.first]
    );
}

#[test]
fn a_long_statement_is_fetched_in_parallel() {
    let mut cluster = Cluster::led_by(A, archived(1, Duration::ZERO));
    let end = pass_epochs(&mut cluster, 14).status(A).commit;
    prune(&mut cluster, [A], end)
        .reboot([A])
        .assert_converges()
        .run_for(seconds(5));
    let round_trip = cluster.world.buckets[0].service().latency;

    // The statement's entries are spread over a hundred segments. Reading them one after another
    // would take over 600 round trips to the archive.
    let began = cluster.world.now();
    assert_eq!(statement(&mut cluster, 3, Some(end), 200).len(), 200);
    let round_trips = (cluster.world.now() - began).div_duration_f64(round_trip);
    assert!(round_trips < 100.0, "{round_trips}");
    cluster.assert_guarantees_hold();
}

#[test]
fn a_pruned_hold_still_has_its_state_and_a_pruned_entry_its_time() {
    let mut cluster = Cluster::led_by(A, archived(3, Duration::ZERO));
    let open = cluster.commit(hold(1, 2, 5, 86_400)).position;
    let expired = cluster.commit(hold(1, 2, 7, 1)).position;
    cluster.run_for(seconds(3));
    prune(&mut cluster, [A, B, C], expired + 40);

    let Found::Holds(holds) = cluster.read(Query::Holds(vec![open, expired])) else {
        unreachable!()
    };
    assert_eq!(holds[0].closed_by, None);
    let expiry = holds[1].closed_by.as_ref().unwrap();
    assert!(expiry.time >= holds[1].hold.deadline);
    assert_eq!(
        cluster.read(Query::PositionAt(expiry.time)),
        Found::Position(expiry.position)
    );

    // The list of open holds needs no history.
    cut_off_from_archive(&mut cluster, [A, B, C]).run_for(seconds(15));
    let list = Query::OpenHolds {
        bank: mendlog_sim::account(1).bank,
        after: Default::default(),
        limit: 10,
    };
    assert_eq!(cluster.read(list), Found::OpenHolds(vec![holds[0].hold]));
    cut_off_from_archive(&mut cluster, []).assert_guarantees_hold();
}

/// A search of all history for one transfer ID is a small request, but it makes several round trips
/// to the archive for every epoch. This test imitates such long reads by making the buckets slow
/// while bank 1's reads start. Bank 2's read must still be answered.
#[test]
fn one_banks_slow_reads_of_the_archive_leave_room_for_another_banks() {
    let mut setup = archived(3, Duration::ZERO);
    setup.tuning.old_read_jobs = 8;
    let mut cluster = Cluster::led_by(A, setup);
    let first = cluster.commit(transfer(1, 2, 100)).position;
    prune(&mut cluster, [A, B, C], first + 160);
    let read = |bank, position| Call::Read(Caller::Bank(BankId(bank)), Query::Returnable(position));
    let set_latency = |cluster: &mut Cluster, latency| {
        for bucket in &cluster.world.buckets {
            bucket.service().latency = latency;
        }
    };

    set_latency(cluster.run_for(seconds(5)), seconds(2));
    for nth in 1..=40 {
        cluster.call(B, read(1, first + 4 * nth));
    }
    set_latency(cluster.run_for(millis(100)), millis(10));

    let answer = cluster.ask(B, read(2, first));
    assert!(answer.is_ok(), "{answer:?}");
}

fn set_latency(cluster: &mut Cluster, latency: Duration) {
    for bucket in &cluster.world.buckets {
        bucket.service().latency = latency;
    }
}

/// Starts many reads of pruned history for each of `readers`, which take several seconds each.
/// Returns the cluster, with a request that has been pruned and its receipt.
fn with_slow_reads_of(readers: &[Caller]) -> (Cluster, Request, WriteAnswer) {
    let mut setup = archived(3, Duration::ZERO);
    setup.tuning.old_read_jobs = 8;
    let (mut cluster, request, receipt) = after_pruning(setup);
    prune(&mut cluster, [A, B, C], receipt.first + 180);
    set_latency(cluster.run_for(seconds(5)), seconds(2));
    for (nth, &caller) in (0..).zip(readers) {
        for read in 1..=10 {
            let position = receipt.first + 4 * (10 * nth + read);
            cluster.call(B, Call::Read(caller, Query::Returnable(position)));
        }
        cluster.run_for(millis(20));
    }
    set_latency(cluster.run_for(millis(50)), millis(10));
    (cluster, request, receipt)
}

fn four_banks() -> [Caller; 4] {
    [3, 4, 5, 6].map(|bank| Caller::Bank(BankId(bank)))
}

#[test]
fn neither_the_operator_nor_several_banks_keep_a_bank_from_old_history() {
    for readers in [&[Caller::Operator][..], &four_banks()] {
        let (mut cluster, _, receipt) = with_slow_reads_of(readers);
        cluster.forbid_last_resorts();
        let read = Call::Read(Caller::Bank(BankId(2)), Query::Returnable(receipt.first));
        let answer = cluster.ask(B, read);
        assert!(answer.is_ok(), "beside {readers:?}: {answer:?}");
    }
}

#[test]
fn a_late_retry_never_waits_for_reads_of_the_archive() {
    for readers in [&[Caller::Operator][..], &four_banks()] {
        let (mut cluster, request, receipt) = with_slow_reads_of(readers);
        cluster.forbid_last_resorts();
        let answer = cluster.ask(B, Call::Write(request));
        assert_eq!(answer, Ok(Reply::Written(receipt)));
    }
}

#[test]
fn one_callers_reads_of_the_archive_leave_jobs_free() {
    for caller in [Caller::Operator, Caller::Bank(BankId(3))] {
        let (mut cluster, _, receipt) = with_slow_reads_of(&[caller]);
        cluster.forbid_last_resorts();
        set_latency(&mut cluster, millis(1));
        let began = cluster.world.now();
        let read = Call::Read(Caller::Bank(BankId(2)), Query::Returnable(receipt.first));
        assert!(cluster.ask(B, read).is_ok());
        let waited = cluster.world.now() - began;
        assert!(waited < millis(100), "{waited:?} beside {caller:?}");
    }
}

#[test]
fn a_job_reads_nothing_from_the_archive_once_its_caller_has_left_or_timed_out() {
    for has_hung_up in [true, false] {
        let (mut cluster, request, _) = after_pruning(archived(3, Duration::ZERO));
        cluster.forbid_last_resorts();
        cluster.world.stall(ReplicaId(B), Lane::OldRead, true);
        let read = cluster.call(B, first_page());
        cluster.run_for(millis(100));
        if has_hung_up {
            cluster.world.cancel_read(ReplicaId(B), read);
            cluster.run_for(millis(100));
        } else {
            cluster.call(B, Call::Write(request));
            cluster.run_for(seconds(5));
        }

        cluster.world.stall(ReplicaId(B), Lane::OldRead, false);
        assert_eq!(cluster.run_for(seconds(5)).status(B).counters.old_reads, 0);
        assert!(cluster.ask(B, first_page()).is_ok());
    }
}

#[test]
fn a_burst_of_small_reads_of_a_healthy_archive_is_served() {
    let (mut cluster, _, receipt) = after_pruning(archived(3, Duration::ZERO));
    prune(&mut cluster, [A, B, C], receipt.first + 180);
    set_latency(cluster.run_for(seconds(5)), millis(100));
    let read = |nth: u64| Call::Read(Caller::Operator, Query::Returnable(receipt.first + 4 * nth));
    let calls: Vec<_> = (0..45).map(|nth| cluster.call(B, read(nth))).collect();

    let refused = calls
        .into_iter()
        .filter(|&it| cluster.response(it).is_err());
    assert_eq!(refused.count(), 0);
}

#[test]
fn reads_and_late_retries_that_find_no_job_are_told_of_overload_and_not_of_an_outage() {
    let mut setup = archived(3, Duration::ZERO);
    setup.tuning.old_read_jobs = 2;
    let (mut cluster, request, receipt) = after_pruning(setup);
    cluster.run_for(seconds(5)).stall([A], Lane::OldRead);

    let calls = [first_page(), Call::Write(request.clone())];
    let tokens = calls.map(|call| [(); 2].map(|()| cluster.call(A, call.clone())));
    cluster.run_for(seconds(1));

    // Either call of a pair may get the job, since a retry is first looked up on the disk.
    for pair in tokens {
        let answers = pair.map(|token| cluster.response(token));
        let overloaded = answers
            .iter()
            .filter(|answer| matches!(answer, Err(Rejection::Overloaded(_))));
        assert_eq!(overloaded.count(), 1, "{answers:?}");
    }
    assert_eq!(cluster.unstall([A], Lane::OldRead).write(&request), receipt);
}

#[test]
fn a_small_read_of_the_archive_does_not_wait_for_its_callers_long_ones() {
    let mut setup = archived(3, Duration::ZERO);
    setup.tuning.old_read_jobs = 8;
    let (mut cluster, _, receipt) = after_pruning(setup);
    prune(&mut cluster, [A, B, C], receipt.first + 180);
    set_latency(cluster.run_for(seconds(5)), seconds(2));
    for nth in 1..=10 {
        let after = receipt.first + 12 * nth;
        cluster.call(
            B,
            Call::Read(Caller::Operator, Query::Log { after, limit: 200 }),
        );
    }
    set_latency(cluster.run_for(millis(50)), millis(10));

    let answer = cluster.ask(B, first_page());
    assert!(answer.is_ok(), "{answer:?}");
}

/// The statement needs more blocks than the cache of old reads holds, so each call evicts what the
/// next one needs first.
#[test]
fn a_statement_that_outlasts_its_call_and_the_cache_is_finished_by_asking_again() {
    let mut cluster = Cluster::led_by(A, archived(1, Duration::ZERO));
    for _ in 0..1500 {
        cluster.commit(transfer(1, 2, 1));
    }
    let end = cluster.status(A).commit;
    prune(cluster.run_for(seconds(40)), [A], end);
    set_latency(&mut cluster, millis(100));
    let query = Query::Statement {
        account: AccountId(2),
        before: None,
        limit: 10_000,
    };
    let call = Call::Read(Caller::Operator, query);

    assert!(cluster.ask(A, call.clone()).is_err());
    let answer = (0..40).find_map(|_| cluster.ask(A, call.clone()).ok());

    let Some(Reply::Read(answer)) = answer else {
        panic!("the statement never ends");
    };
    assert!(matches!(answer.found, Found::Statement(_, lines, _) if lines.len() == 1500));
    set_latency(&mut cluster, millis(10));
    cluster.assert_guarantees_hold();
}

/// The entries are in the ID window, so this is not a search. They need more blocks than the cache
/// of old reads holds.
#[test]
fn a_look_up_of_pruned_ids_that_outlasts_its_call_and_the_cache_is_finished_by_asking_again() {
    // The second look-up may profit from what the first has read, so each goes first once.
    for first in 0..2 {
        look_up_pruned_ids_in_two_ways(first);
    }
}

fn look_up_pruned_ids_in_two_ways(first: usize) {
    let mut cluster = Cluster::led_by(A, archived(1, Duration::ZERO));
    let paid: Vec<_> = (0..1500)
        .map(|_| cluster.commit(transfer(1, 2, 1)))
        .collect();
    let end = cluster.status(A).commit;
    prune(cluster.run_for(seconds(40)), [A], end);
    set_latency(&mut cluster, millis(100));
    let ids: Vec<_> = paid.iter().map(|it| it.transfer.id).collect();
    let sender = cluster.request(transfer(1, 2, 1)).id().caller;

    let mut queries = [
        Query::Transfers(ids.clone()),
        Query::TransfersFrom(sender, ids),
    ];
    queries.rotate_left(first);
    for (nth, query) in queries.into_iter().enumerate() {
        let call = Call::Read(Caller::Operator, query);
        let answer = cluster.ask(A, call.clone()).ok();
        assert!(nth > 0 || answer.is_none(), "it did not outlast its call");
        let answer = answer.or_else(|| (0..40).find_map(|_| cluster.ask(A, call.clone()).ok()));

        let Some(Reply::Read(answer)) = answer else {
            panic!("the look-up never ends");
        };
        let Found::Transfers(entries, _) = answer.found else {
            unreachable!()
        };
        assert!(
            entries
                .iter()
                .map(|it| it.position)
                .eq(paid.iter().map(|it| it.position))
        );
    }
}

#[test]
#[should_panic(expected = "refused although the archive answers")]
fn known_bug_e74_a_long_page_of_an_old_statement_is_answered_in_one_call() {
    let mut cluster = Cluster::led_by(A, archived(1, Duration::ZERO));
    for _ in 0..400 {
        cluster.commit(transfer(1, 2, 1));
    }
    let end = cluster.status(A).commit;
    prune(cluster.run_for(seconds(40)), [A], end);
    set_latency(&mut cluster, millis(200));
    let query = Query::Statement {
        account: AccountId(2),
        before: None,
        limit: 400,
    };
    let answer = cluster.ask(A, Call::Read(Caller::Operator, query));
    assert!(answer.is_ok(), "refused although the archive answers");
}
