//! Bounds on queues and on work in progress, which only a flood reaches.

use mendlog_base::ReplicaId;
use mendlog_ledger::{AccountId, BankId, Caller, Operation, Reference};
use mendlog_replica::{Call, Event, Lane, Overload, Rejection, Unavailability};
use mendlog_sim::{Cluster, Corruption, Messages, Setup, millis, seconds, transfer};
use mendlog_state::Query;

use crate::fixtures::*;

#[test]
fn a_peer_that_is_flooded_serves_a_few_keeps_some_waiting_and_drops_the_rest() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .tap(Messages::of("request-blocks"))
        .damage([F], x.position)
        .scrub(F);
    let ask = cluster.take_held(Messages::all()).remove(0);
    let source_peer = ask.to.0;

    cluster
        .heal()
        .stall([source_peer], Lane::Read)
        .tap(Messages::of("blocks"));
    for _ in 0..200 {
        cluster.deliver([ask.clone()]).run_for(millis(1));
    }
    assert_eq!(
        cluster
            .unstall([source_peer], Lane::Read)
            .run_for(millis(100))
            .held(&Messages::all()),
        6 + 64
    );
}

#[test]
fn a_page_of_a_statement_does_not_wait_behind_floods_of_large_look_ups() {
    let mut cluster = six();
    let id = cluster.commit(transfer(1, 2, 100)).transfer.id;
    let read = |cluster: &mut Cluster, query| cluster.call(F, Call::Read(Caller::Operator, query));
    let large = [
        Query::Transfers(vec![id; 1000]),
        Query::Accounts(vec![AccountId(1); 1000]),
    ];

    cluster.assert_converges().stall([F], Lane::Read);
    let flood: Vec<_> = large
        .iter()
        .cycle()
        .take(60)
        .map(|it| read(&mut cluster, it.clone()))
        .collect();
    let page = read(
        &mut cluster,
        Query::Statement {
            account: AccountId(1),
            before: None,
            limit: 100,
        },
    );
    assert!(
        cluster
            .run_for(millis(100))
            .unstall([F], Lane::Read)
            .response(page)
            .is_ok()
    );

    assert!(flood.iter().filter(|&&it| cluster.is_answered(it)).count() < 30);
    assert!(flood.into_iter().all(|it| cluster.response(it).is_ok()));
}

#[test]
fn a_search_that_has_waited_too_long_is_shed_and_a_newer_one_gets_its_turn() {
    let mut cluster = six();
    let id = cluster.commit(transfer(1, 2, 100)).transfer.id;
    let search = Call::Read(Caller::Operator, Query::Transfers(vec![id; 1000]));

    cluster.assert_converges().stall([F], Lane::Read);
    let [first, .., stale] = [(); 9].map(|()| cluster.call(F, search.clone()));
    let newer = cluster.run_for(millis(500)).call(F, search);
    assert!(cluster.run_for(millis(500)).is_answered(stale));
    cluster.unstall([F], Lane::Read);

    let refusals = [first, stale, newer].map(|it| cluster.response(it).err());
    assert_eq!(
        refusals,
        [None, Some(Rejection::Overloaded(Overload::Scans)), None]
    );
}

#[test]
fn a_queued_statement_whose_caller_has_gone_is_not_run() {
    let mut cluster = six();
    cluster.commit(transfer(1, 2, 100));
    let page = Query::Statement {
        account: AccountId(1),
        before: None,
        limit: 100,
    };
    let read = |cluster: &mut Cluster| {
        let token = cluster.call(F, Call::Read(Caller::Operator, page.clone()));
        cluster.run_for(millis(10));
        token
    };

    // F runs at most eight of these reads at once. With its read lane stalled, the first eight
    // never finish, so later reads must queue.
    cluster.assert_converges().stall([F], Lane::Read);
    let running = [(); 8].map(|()| read(&mut cluster));
    let [gone, waiting] = [(); 2].map(|()| read(&mut cluster));
    cluster.world.cancel_read(ReplicaId(F), gone);
    // The server releases a read's memory quota when the replica replies. So the replica must not
    // reply while the read is still queued and using that memory.
    assert!(!cluster.run_for(millis(10)).is_answered(gone));

    cluster.unstall([F], Lane::Read);
    assert_eq!(
        cluster.response(gone).err(),
        Some(Rejection::Unavailable(Unavailability::Disconnected))
    );
    assert!(
        running
            .into_iter()
            .chain([waiting])
            .all(|it| cluster.response(it).is_ok())
    );
}

#[test]
fn a_backup_keeps_only_two_windows_of_batches_that_come_before_their_turn() {
    for (early, taken) in [(8, 9), (9, 0)] {
        let mut cluster = six();
        cluster.world.setup.tuning.window_blocks = 4;
        let before = cluster.reboot([F]).assert_converges().status(F).durable;
        cluster
            .lose(Messages::of("pull"))
            .hold(Messages::of("prepare").to([F]))
            .commit_blocks(1 + early);

        // Deliver the batches in reverse order, so that the backup must buffer them until the
        // earliest arrives. If the buffer is full by then, the backup drops the earliest batch too.
        // It could get that batch only by pulling it, which this test prevents.
        for batch in cluster.take_held(Messages::all()).into_iter().rev() {
            cluster.deliver([batch]).run_for(millis(1));
        }
        assert_eq!(cluster.settle().status(F).durable, before + taken);
    }
}

#[test]
fn neighbours_of_damage_beyond_the_queues_limit_are_left_to_the_scrub() {
    for (hits, neighbour_is_found) in [(100, true), (140, false)] {
        let mut cluster = six();
        let [x, y, neighbour] =
            [63, 150, 0].map(|blocks| cluster.commit_blocks(blocks).commit(transfer(1, 2, 1)));
        cluster
            .run_for(seconds(1))
            .damage([F], neighbour.position)
            .stall([F], Lane::Background);

        // Each read that finds damage queues the 127 neighbouring blocks to be checked.
        for paid in std::iter::repeat_n(x, hits).chain([y]) {
            let read = cluster
                .damage([F], paid.position)
                .look_up(F, paid.transfer.id);
            assert!(cluster.response(read).is_ok());
        }
        let found = cluster
            .unstall([F], Lane::Background)
            .run_for(seconds(1))
            .status(F)
            .counters;
        assert_eq!(
            found.found_damaged_blocks,
            hits as u64 + 1 + u64::from(neighbour_is_found)
        );
    }
}

#[test]
fn a_catch_up_goes_past_lost_blocks_but_does_not_pile_them_up() {
    let mut cluster = Cluster::led_by(A, Setup::of(6).tiny());
    let paid: Vec<_> = (0..80).map(|_| cluster.commit(transfer(1, 2, 1))).collect();
    cluster.run_for(seconds(1));
    paid[1..70]
        .iter()
        .for_each(|paid| _ = cluster.damage_with([A, B, C, D, E], paid.position, Corruption::Zero));

    // A state transfer runs six fetches at once, of two blocks each. It starts no more once 4 × 6
    // fetches are waiting for lost blocks, which bounds how many blocks it reports as lost.
    let lost = cluster
        .begin_rebuild(F)
        .run_for(seconds(3))
        .replica_events(F)
        .filter(|it| matches!(it, Event::Lost(_)));
    assert_eq!(lost.count(), 4 * 6 * 2);
}

#[test]
fn a_replica_stops_applying_while_much_waits_in_memory_for_the_receipt_tree() {
    let mut setup = Setup::of(3);
    setup.tuning.window_blocks = 100;
    let mut cluster = Cluster::led_by(A, setup);
    let before = cluster.assert_converges().status(C).applied;

    // Each payment takes a block. Two windows may wait, and the stalled task has up to 128 more.
    cluster.stall([C], Lane::Background).commit_blocks(500);
    let applied = cluster.settle().status(C).applied;
    assert!(applied <= before + 200 + 128, "{before} to {applied}");

    cluster.unstall([C], Lane::Background).assert_converges();
}

#[test]
fn batches_beyond_the_receipt_trees_bound_are_replayed_from_damaged_and_full_disks() {
    let mut setup = Setup::of(3);
    setup.tuning.window_blocks = 4;
    let mut cluster = Cluster::led_by(A, setup);
    let mut payment = transfer(3, 4, 1);
    payment.reference = Reference::new(&"x".repeat(Reference::MAX_LENGTH)).unwrap();
    let first = cluster.commit(transfer(3, 4, 1));
    for _ in 0..5 {
        cluster.commit_all(vec![Operation::Transfer(payment); 10_000]);
    }
    // Each of those takes over the 128 blocks that may wait.
    assert!(cluster.world.truth.committed().len() > 5 * 140);
    let last = cluster.commit(transfer(1, 2, 100));
    let all = [A, B, C];
    cluster.assert_converges().run_for(seconds(1)).stop(all);

    let reserve = cluster.world.setup.tuning.reserve_bytes;
    cluster.damage([B], first.position + 25_000);
    cluster.leave_room([A, C], reserve / 4).start(all);
    cluster.stall(all, Lane::Background).run_for(seconds(1));
    cluster.unstall(all, Lane::Background).run_for(seconds(10));

    for replica in all {
        assert!(cluster.status(replica).applied >= last.position);
    }
    assert_eq!(cluster.balance(2), 100);
}

#[test]
fn a_storm_of_look_ups_is_refused_on_arrival_and_holds_up_no_balance_and_no_other_bank() {
    let mut cluster = six();
    let id = cluster.commit(transfer(1, 2, 100)).transfer.id;
    let look_up = |bank| Call::Read(Caller::Bank(BankId(bank)), Query::Transfers(vec![id]));
    cluster.assert_converges().stall([F], Lane::Read);
    let storm: Vec<_> = (0..2000).map(|_| cluster.call(F, look_up(1))).collect();

    let excess = cluster.run_for(millis(250)).call(F, look_up(1));
    assert!(cluster.run_for(millis(1)).is_answered(excess));
    let overload = Rejection::Overloaded(Overload::PointReads);
    assert_eq!(cluster.response(excess), Err(overload));

    let balance = Call::Read(Caller::Bank(BankId(1)), Query::Accounts(vec![AccountId(1)]));
    let others = [balance, look_up(2)].map(|call| cluster.call(F, call));
    cluster.run_for(millis(20)).unstall([F], Lane::Read);
    assert!(others.into_iter().all(|it| cluster.response(it).is_ok()));
    assert!(storm.iter().filter(|&&it| cluster.is_answered(it)).count() < 1000);
    assert!(storm.into_iter().all(|it| cluster.response(it).is_ok()));
    assert!(cluster.ask(F, look_up(1)).is_ok());
}
