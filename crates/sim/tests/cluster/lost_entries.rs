//! Committed entries with no intact copy in reach: when the cluster reports a loss, and how it
//! finds a copy and resumes.

use mendlog_base::Position;
use mendlog_ledger::{Caller, ClientId, Operation, Request, RequestId, Transfer, TransferId};
use mendlog_replica::{Call, Event, Lane, Rejection};
use mendlog_sim::{Cluster, Messages, Setup, millis, seconds, transfer};
use mendlog_state::Query;

use crate::fixtures::*;

#[test]
fn a_peer_fetches_a_lost_entry_for_a_replica_that_cannot_reach_its_last_copy() {
    let mut cluster = Cluster::of(6);
    let paid = cluster.commit(transfer(1, 2, 100));
    let primary = cluster.primary();
    let [holder, loser, ..] = cluster.assert_converges().all_but([primary])[..] else {
        unreachable!()
    };
    cluster
        .cut([holder], [loser])
        .cut([loser], [holder])
        .run_for(seconds(1));
    cluster
        .damage(cluster.all_but([holder]), paid.position)
        .scrub(loser);
    assert!(
        cluster
            .replica_events(loser)
            .any(|event| matches!(event, Event::Lost(_)))
    );

    cluster
        .settle()
        .assert_served_by([primary])
        .assert_converges();
}

#[test]
fn peers_that_never_had_a_lost_entry_fetch_it_for_a_primary_that_cannot_reach_its_last_copy() {
    // Also try restarting the replica that holds the last copy. After a restart it does not know
    // that its copy belongs to the current view's log.
    for holder_restarts in [false, true] {
        let mut cluster = Cluster::led_by(A, Setup::of(6));
        let before = cluster.disk_image(D);
        // A to D commit the payment, and C is cut off before it learns of the commit.
        cluster
            .lose(Messages::of("prepare").to([E, F]))
            .lose(Messages::of("pulled"));
        cluster.lose(Messages::of("heartbeat").to([C]));
        let paid = cluster.commit(transfer(1, 2, 100));
        cluster
            .partition([C])
            .clear_rules_for("heartbeat")
            .roll_back(D, &before)
            .run_for(millis(30));
        cluster
            .damage([A, B], paid.position)
            .start([D])
            .clear_rules_for("pulled");
        cluster.run_until_event(A, "gives the entry up for lost", |event| {
            matches!(event, Event::Lost(_))
        });
        if holder_restarts {
            cluster.reboot([C]);
        }

        // C to F are a quorum, and C has an intact copy of the entry, so they must serve. The
        // difficulty is that D, E and F follow the primary A, which cannot reach C.
        cluster
            .heal()
            .cut([C], [A, B])
            .cut([A, B], [C])
            .assert_served_by([C, D, E, F]);
        cluster.heal().assert_converges().assert_holds(paid);
    }
}

#[test]
fn a_queue_that_is_full_of_halted_writes_tells_of_the_loss_and_not_of_overload() {
    let mut setup = Setup::of(6);
    setup.tuning.usual_window_transfers = 1;
    let mut cluster = Cluster::with(setup);
    let paid = cluster.commit(transfer(1, 2, 100));
    let primary = cluster.primary();
    let frontend = cluster.assert_converges().all_but([primary])[0];
    // A replica's admission limit grows with the number of writes recently answered. Wait until the
    // limit is back at its minimum, so that one write fills it.
    cluster.run_for(seconds(1));
    cluster
        .lose(Messages::of("forward"))
        .submit(frontend, transfer(1, 2, 1));
    cluster.damage(cluster.all(), paid.position).scrub(frontend);

    let token = cluster.submit(frontend, transfer(1, 2, 1));
    assert_eq!(
        cluster
            .run_for(millis(10))
            .status(frontend)
            .flow
            .admission
            .items,
        1,
        "it should be queued"
    );
    assert_eq!(cluster.response(token), Err(Rejection::DataLoss));

    // The primary's queue can fill too, if writes from several frontends arrive between two polls.
    cluster.heal().run_for(seconds(5));
    for _ in 0..200 {
        let tokens = cluster
            .all()
            .into_iter()
            .map(|frontend| cluster.submit(frontend, transfer(1, 2, 1)));
        for token in tokens.collect::<Vec<_>>() {
            assert_eq!(cluster.response(token), Err(Rejection::DataLoss));
        }
    }
}

fn with_a_loss_that_replica_1_found() -> (Cluster, mendlog_sim::Paid) {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .settle()
        .damage(0..6, paid.position)
        .scrub(1);
    (cluster, paid)
}

#[test]
fn a_reported_loss_expires_if_its_reporters_gossip_stops_arriving() {
    let (mut cluster, paid) = with_a_loss_that_replica_1_found();

    cluster
        .settle()
        .lose(Messages::of("gossip").from([1]).to([0]))
        .put_back([1], paid.position);
    cluster.assert_serves();
}

#[test]
fn a_replica_whose_disk_hangs_stops_calling_an_entry_lost_once_a_peer_has_it() {
    let (mut cluster, paid) = with_a_loss_that_replica_1_found();

    cluster
        .stall([1], Lane::Read)
        .run_for(seconds(2))
        .put_back([2], paid.position)
        .assert_serves();
}

#[test]
fn a_lost_request_for_a_lost_entry_does_not_keep_the_cluster_halted_for_long() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .settle()
        .damage(ALL, x.position)
        .scrub(F);
    cluster
        .run_for(seconds(3))
        .hold(Messages::of("request-blocks").from([F]))
        .run_until_held(Messages::all());

    let gossip_period = cluster.world.setup.tuning.heartbeat * 4;
    cluster
        .heal()
        .put_back(A..=E, x.position)
        .run_for(gossip_period * 2);
    assert_eq!(cluster.status(F).damaged_blocks, 0);
}

#[test]
fn a_copy_that_only_the_backups_can_reach_ends_the_primarys_loss() {
    let mut cluster = Cluster::of(6);
    let paid = cluster.commit(transfer(1, 2, 100));
    let primary = cluster.assert_converges().primary();
    let holder = (primary + 3) % 6;
    let others = cluster.all_but([holder]);
    cluster
        .cut([primary], [holder])
        .cut([holder], [primary])
        .run_for(millis(600));
    cluster.damage(others.clone(), paid.position);

    cluster.call(
        primary,
        Call::Read(Caller::Operator, Query::Transfers(vec![paid.transfer.id])),
    );
    cluster.run_until("the primary gives it up", |it| {
        it.has_event(|event| matches!(event, Event::Lost(_)))
    });
    cluster
        .assert_served_by(others)
        .heal()
        .assert_repairs()
        .assert_holds(paid);
}

#[test]
fn a_lost_entry_is_named_by_its_position_and_its_bytes_can_still_be_found() {
    let mut cluster = Cluster::of(3);
    let first = cluster
        .commit_all(vec![Operation::Transfer(transfer(1, 2, 1)); 5])
        .first;
    for lost in [first, first + 2, first + 4] {
        let place = cluster
            .assert_converges()
            .run_for(millis(100))
            .inspect(0, lost);
        let request = cluster.damage([0, 1, 2], lost).request(transfer(1, 2, 7));
        cluster.scrub(0);

        assert_eq!(
            cluster.settle().ask(0, Call::Write(request)),
            Err(Rejection::DataLoss)
        );
        assert!(
            cluster
                .status(0)
                .trouble
                .contains(&format!("position {lost} ")),
            "{}",
            cluster.describe()
        );
        assert!(place.is_some() && cluster.inspect(0, lost) == place);
        cluster.put_back([1], lost).assert_repairs();
    }
    assert_eq!(cluster.inspect(0, Position(100)), None);
}

#[test]
fn an_entry_is_not_called_lost_while_too_few_peers_have_said_so_or_one_is_slow_to() {
    let (mut cluster, x) = six_with_history();
    let is_lost = |event: &Event| matches!(event, Event::Lost(_));
    cluster
        .damage([B, C, D, E, F], x.position)
        .partition([D, E, F])
        .run_for(seconds(1))
        .call(F, Call::Scrub);
    assert!(!cluster.run_for(seconds(5)).has_event(is_lost));

    cluster
        .heal()
        .lose(Messages::of("blocks").from([A]))
        .run_for(seconds(3));
    assert!(!cluster.has_event(is_lost));
    // Eventually the block must be reported as lost, although one peer never answers the requests
    // for it.
    cluster
        .run_until_event(F, "calls it lost", is_lost)
        .heal()
        .assert_repairs();
}

#[test]
fn an_entry_is_called_lost_at_once_if_all_say_so_and_after_a_second_round_if_only_a_majority_is_there()
 {
    for (away, at_once) in [(vec![], true), (vec![B, C], false)] {
        let (mut cluster, x) = six_with_history();
        let is_lost = |event: &Event| matches!(event, Event::Lost(_));
        cluster
            .damage(ALL, x.position)
            .stop(away)
            .run_for(millis(100))
            .look_up(F, x.transfer.id);

        assert_eq!(cluster.run_for(millis(50)).has_event(is_lost), at_once);
        assert!(cluster.run_for(millis(150)).has_event(is_lost));
    }
}

#[test]
fn a_retry_behind_a_lost_entry_is_not_told_of_an_overload_after_a_cold_start() {
    let mut cluster = Cluster::with(Setup::of(6).tiny());
    let request = cluster.request(transfer(1, 2, 1));
    let primary = cluster.primary();
    assert!(cluster.ask(primary, Call::Write(request.clone())).is_ok());
    let lost = loop {
        let paid = cluster.commit_blocks(4).commit(transfer(1, 2, 100));
        if cluster.run_for(seconds(1)).status(primary).checkpoint < paid.position {
            break paid;
        }
    };
    cluster.stop(ALL).damage(ALL, lost.position);

    cluster.start(ALL).run_for(seconds(5));

    // The retry's own entry is intact, so only a new write is told of the loss.
    let reloading = Rejection::Unavailable(mendlog_replica::Unavailability::Reloading);
    assert_eq!(cluster.ask(A, Call::Write(request)), Err(reloading));
    let new = cluster.request(transfer(1, 2, 1));
    assert_eq!(cluster.ask(A, Call::Write(new)), Err(Rejection::DataLoss));
}

/// Bug S252.
#[test]
fn a_new_write_that_only_a_look_up_could_tell_from_a_retry_is_told_of_the_loss() {
    let mut setup = Setup::of(3).tiny();
    setup.geometry.clients = 3;
    let mut cluster = Cluster::with(setup);
    let request_of = |client, number| {
        let id = RequestId {
            caller: Caller::Operator,
            client: ClientId(client),
            number,
        };
        let payment = Transfer {
            id: TransferId(client << 8 | u128::from(number)),
            ..transfer(1, 2, 1)
        };
        Request::new(id, &[Operation::Transfer(payment)]).unwrap()
    };
    // The table of clients has no room for the last of these.
    for client in 100..108 {
        cluster.write(&request_of(client, 5));
    }
    let primary = cluster.primary();
    let lost = loop {
        let paid = cluster.commit_blocks(4).commit(transfer(1, 2, 100));
        if cluster.run_for(seconds(1)).status(primary).checkpoint < paid.position {
            break paid;
        }
    };
    let all = cluster.all();
    cluster.stop(all.clone()).damage(all.clone(), lost.position);

    cluster.start(all).run_for(seconds(5));

    let answer = cluster.ask(A, Call::Write(request_of(107, 2)));
    assert_eq!(answer, Err(Rejection::DataLoss));
}

#[test]
fn writes_resume_although_two_damaged_headers_agreed_on_a_wrong_hash() {
    assert_resumes_with_agreeing_headers_on(&[C]);
}

#[test]
fn writes_resume_although_every_replicas_headers_agreed_on_a_wrong_hash() {
    assert_resumes_with_agreeing_headers_on(&ALL);
}

fn assert_resumes_with_agreeing_headers_on(victims: &[u8]) {
    let mut cluster = six();
    let paid = [(); 5].map(|()| cluster.commit(transfer(1, 2, 1)).position);
    cluster.assert_converges().run_for(seconds(1)).crash(ALL);
    let victim = mendlog_base::ReplicaId(C);
    let [_, parent, child, ..] = paid.map(|it| cluster.world.find_entry(victim, it).unwrap().0);
    // A header begins with the block's own hash, and then its parent's.
    cluster.tamper(victims.to_vec(), |drive| {
        drive.medium.edit(parent, |bytes| bytes[0] ^= 1);
        drive.medium.edit(child, |bytes| bytes[16] ^= 1);
    });
    cluster.damage_with(ALL, paid[3], mendlog_sim::Corruption::FlipBit);
    cluster
        .start(ALL)
        .run_for(seconds(10))
        .assert_refuses_writes();

    cluster
        .put_back([A], paid[3])
        .assert_serves()
        .assert_converges();
}
