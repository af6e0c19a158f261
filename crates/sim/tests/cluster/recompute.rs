//! Tests that a replica recomputes a table from the log when no replica has an intact copy, and
//! that it does not keep waiting for a peer whose own recomputation is stuck.

use mendlog_base::Position;
use mendlog_ledger::{Transfer, TransferKind};
use mendlog_replica::{Call, Event, Lane, Reply};
use mendlog_sim::{Cluster, Messages, Setup, hold, millis, seconds, transfer};
use mendlog_store::TableKind;

use crate::fixtures::*;

#[test]
fn a_scrub_waits_for_a_lost_tree_to_be_recomputed_and_then_checks_its_leaves() {
    let mut cluster = with_history();
    let segment = tables(&cluster, TableKind::SegmentIndex)[0];
    cluster.tamper(cluster.all(), |drive| drive.medium.lose_file(segment));

    let scrubs = cluster
        .all()
        .into_iter()
        .map(|replica| cluster.call(replica, Call::Scrub));
    for token in scrubs.collect::<Vec<_>>() {
        cluster.response(token).unwrap();
    }
    cluster
        .all()
        .into_iter()
        .for_each(|replica| _ = cluster.assert_verifies(replica));
}

#[test]
fn a_replica_that_is_recomputing_goes_further_back_rather_than_adopt_what_is_lost() {
    let mut cluster = with_history();
    let all = cluster.all();
    let snapshots = tables(&cluster, TableKind::Snapshot);
    cluster.crash(all.clone()).tamper(all.clone(), |drive| {
        snapshots
            .iter()
            .for_each(|&file| drive.medium.lose_file(file))
    });

    cluster
        .start(all)
        .run_until("one goes back to the start", |cluster| {
            cluster.has_event(|event| *event == Event::Recomputing(Position(0)))
        });
    assert!(!cluster.has_event(|event| matches!(event, Event::StateTransferStarted(_))));
    cluster
        .assert_serves()
        .assert_repairs()
        .assert_guarantees_hold();
}

#[test]
fn nobody_waits_for_a_replica_that_has_no_room_to_recompute() {
    let mut cluster = with_history();
    let all = cluster.all();
    let segment = tables(&cluster, TableKind::SegmentIndex)[0];
    let first = (cluster.primary() + 1) % 6;
    cluster
        .tamper(all, |drive| drive.medium.lose_file(segment))
        .call(first, Call::Scrub);
    cluster.run_until_event(first, "recomputes", |event| {
        matches!(event, Event::Recomputing(_))
    });
    cluster
        .stall([first], Lane::Background)
        .leave_room([first], 0)
        .run_for(seconds(1));

    assert!(cluster.scrub((first + 1) % 6).repaired > 0);
}

#[test]
fn a_full_replica_goes_on_answering_reads_rather_than_begin_to_recompute() {
    let mut cluster = Cluster::with(Setup::of(1).tiny());
    let segment = tables(
        cluster.commit_blocks(24).run_for(seconds(1)),
        TableKind::SegmentIndex,
    )[0];
    cluster
        .leave_room([0], 0)
        .run_for(seconds(1))
        .tamper([0], |drive| drive.medium.lose_file(segment));

    assert_eq!(cluster.scrub(0).repaired, 0);
    assert_eq!(cluster.run_for(seconds(3)).balance(4), 24);
    assert!(!cluster.has_event(|event| matches!(event, Event::Recomputing(_))));
    cluster.leave_room([0], 1 << 40).assert_repairs();
}

/// Bug W231.
#[test]
fn a_lone_replica_that_recomputes_shows_every_payment_that_it_has_acknowledged() {
    let mut answered = 0;
    // The replay goes in steps, and one of them must end just short of the last payment.
    for seed in 0..120 {
        let blocks = 26 + seed as usize % 12;
        let mut setup = Setup {
            seed,
            ..Setup::of(1).tiny()
        };
        // Any pause between heartbeats now makes the sites count as distant.
        setup.tuning.far_after_timeouts = 0;
        let mut cluster = Cluster::with(setup);
        cluster.commit_blocks(blocks).run_for(seconds(1));
        let segment = tables(&cluster, TableKind::SegmentIndex)[0];
        cluster
            .tamper([0], |drive| drive.medium.lose_file(segment))
            .call(0, Call::Scrub);
        cluster.run_until_event(0, "has lost it", |it| matches!(it, Event::Lost(_)));

        // No superblock records this commit yet when the read arrives and the replay begins.
        let payment = transfer(1, 2, 1);
        let paid = cluster.commit(payment);
        let read = cluster.pause([0]).look_up(0, payment.id);
        cluster.run_for(seconds(1)).resume([0]);

        if let Ok(Reply::Read(answer)) = cluster.response(read) {
            assert!(answer.position >= paid.position);
            answered += 1;
        }
        assert!(cluster.has_event(|it| matches!(it, Event::Recomputing(_))));
        cluster.assert_holds(paid);
    }
    assert!(answered >= 30, "only {answered} reads were answered");
}

#[test]
fn a_gap_is_still_a_gap_after_going_back_past_it_to_recompute() {
    let mut cluster = with_history();
    let segment = tables(&cluster, TableKind::SegmentIndex)[1];
    let others = cluster.all_but([5]);
    cluster
        .tamper(others, |drive| drive.medium.lose_file(segment))
        .begin_rebuild(5);
    cluster.run_until_event(5, "recomputes", |event| {
        matches!(event, Event::Recomputing(_))
    });

    cluster
        .lose(Messages::of("blocks"))
        .settle()
        .assert_verifies(5);
    assert!(
        !cluster
            .replica_events(5)
            .any(|event| matches!(event, Event::Damaged(_)))
    );
    cluster.heal().assert_repairs();
}

#[test]
fn nobody_waits_for_a_replica_whose_recomputing_has_hung() {
    let mut cluster = with_history();
    let segment = tables(&cluster, TableKind::SegmentIndex)[0];
    let first = (cluster.primary() + 1) % 6;
    cluster
        .tamper(cluster.all(), |drive| drive.medium.lose_file(segment))
        .call(first, Call::Scrub);
    cluster.run_until_event(first, "recomputes", |event| {
        matches!(event, Event::Recomputing(_))
    });

    assert!(
        cluster
            .stall([first], Lane::Background)
            .scrub((first + 1) % 6)
            .repaired
            > 0
    );
}

#[test]
fn a_silent_peer_does_not_put_off_for_long_the_recomputing_of_a_checkpoint() {
    let mut cluster = with_checkpoints();
    let snapshots = tables(&cluster, TableKind::Snapshot);
    cluster.crash(ALL).tamper(ALL, |drive| {
        snapshots
            .iter()
            .for_each(|&file| drive.medium.lose_file(file))
    });

    let began = cluster.world.now();
    cluster
        .lose(Messages::of("blocks").from([F]))
        .lose(Messages::of("gossip").to([F]))
        .start(ALL);
    cluster
        .stall([F], Lane::Background)
        .run_until("one knows", |it| {
            it.has_event(|it| matches!(it, Event::Lost(_)))
        });
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 14);
    cluster.assert_served_by([A, B, C, D]);
}

#[test]
fn nobody_chases_the_checkpoints_of_a_peer_that_gives_nothing() {
    let mut cluster = with_checkpoints();
    let others = cluster.all_but([A]);
    let snapshots = tables(&cluster, TableKind::Snapshot);
    cluster.lose(Messages::of("blocks").from([A]));
    for &other in &others {
        let lose = |drive: &mut mendlog_sim::Drive| {
            snapshots.iter().for_each(|&it| drive.medium.lose_file(it))
        };
        cluster.crash([other]).tamper([other], lose);
        cluster.stall([other], Lane::Background).start([other]);
    }
    cluster
        .nominate(A)
        .unstall(others.clone(), Lane::Background)
        .run_until_caught_up(F);

    for _ in 0..200 {
        cluster.run_for(millis(30)).submit(A, transfer(1, 2, 1));
    }
    assert!(
        others
            .iter()
            .all(|&other| cluster.status(other).applied.0 > 100),
        "{}",
        cluster.describe()
    );
}

#[test]
fn a_full_replica_whose_state_machine_waits_for_a_lost_block_recomputes_it() {
    let mut cluster = with_checkpoints();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.commit_blocks(8).run_for(seconds(1));
    let runs = [TableKind::Run, TableKind::Keys]
        .map(|it| tables(&cluster, it))
        .concat();
    cluster.tamper(ALL, |drive| {
        runs.iter().for_each(|&file| drive.medium.lose_file(file))
    });

    // Send a duplicate transfer. Checking its ID requires the runs of the ID index, which have been
    // lost.
    cluster.submit(A, x.transfer);
    let nearly_full = cluster.settle().world.setup.tuning.reserve_bytes - 1;
    assert_eq!(cluster.leave_room(ALL, nearly_full * 7 / 8).balance(2), 100);
}

#[test]
fn nobody_waits_for_a_replica_that_goes_on_resolving_but_never_applies_what_it_recomputes() {
    let mut cluster = with_checkpoints();
    let segment = tables(&cluster, TableKind::SegmentIndex)[0];
    cluster
        .tamper(ALL, |drive| drive.medium.lose_file(segment))
        .stall([B], Lane::Apply)
        .call(B, Call::Scrub);
    cluster.run_until_event(B, "recomputes", |event| {
        matches!(event, Event::Recomputing(_))
    });

    cluster.call(C, Call::Scrub);
    for _ in 0..40 {
        cluster.run_for(millis(100)).submit(A, transfer(1, 2, 1));
    }
    assert!(
        cluster
            .replica_events(C)
            .any(|event| matches!(event, Event::Recomputing(_)))
    );
}

#[test]
fn a_silent_peer_is_not_waited_for_all_over_again_for_each_derived_block_that_is_lost() {
    let mut cluster = with_checkpoints();
    let snapshots = tables(&cluster, TableKind::Snapshot);
    cluster.crash(ALL).tamper(ALL, |drive| {
        snapshots
            .iter()
            .for_each(|&file| drive.medium.lose_file(file))
    });
    cluster
        .lose(Messages::of("blocks").from([F]))
        .stall([F], Lane::Background)
        .start(ALL);
    cluster.run_until("one goes back", |it| {
        it.has_event(|event| matches!(event, Event::Recomputing(_)))
    });

    let began = cluster.world.now();
    cluster.run_until("it goes further", |it| {
        it.has_event(|event| *event == Event::Recomputing(Position(0)))
    });
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 4);
}

#[test]
fn a_replica_with_no_state_machine_does_not_wait_long_for_a_peer_that_is_slow_to_recompute() {
    let mut cluster = six_tiny();
    let manifests = tables(
        cluster.commit_blocks(124).run_for(seconds(1)),
        TableKind::Manifest,
    );
    cluster.crash(ALL).tamper(ALL, |drive| {
        manifests
            .iter()
            .for_each(|&file| drive.medium.lose_file(file))
    });
    cluster.start(ALL).run_until("one recomputes", |it| {
        it.has_event(|event| matches!(event, Event::Recomputing(_)))
    });
    let first = cluster.world.replica_events.last().unwrap().0.0;

    let began = cluster.world.now();
    let others = cluster.all_but([first]);
    cluster.slow_disk([first], 100).assert_served_by(others);
    assert!(cluster.world.now() - began < seconds(2));
}

#[test]
fn a_primary_that_replays_its_log_does_not_expire_a_hold_that_it_has_yet_to_see_closed() {
    let mut cluster = Cluster::of(1);
    let held = cluster.commit(hold(1, 2, 100, 5)).transfer;
    cluster.commit_blocks(600);
    cluster.commit(Transfer {
        kind: TransferKind::Void {
            hold: held.id,
            reason: mendlog_ledger::Reason::NONE,
        },
        ..transfer(1, 2, 100)
    });
    let entries = cluster.run_for(seconds(6)).read_log().len();

    let segment = tables(&cluster, TableKind::SegmentIndex)[0];
    cluster
        .tamper([0], |drive| drive.medium.lose_file(segment))
        .scrub(0);

    assert!(cluster.has_event(|event| matches!(event, Event::Recomputing(_))));
    assert_eq!(
        cluster
            .run_for(seconds(1))
            .assert_converges()
            .read_log()
            .len(),
        entries
    );
}
