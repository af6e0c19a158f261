//! A story for each bug that the random runs found. `journal/simulator-bugs.md` tells how.

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::Operation;
use mendlog_replica::{Call, Event, Lane, Rejection};
use mendlog_sim::{
    Cluster, Ending, Fault, Files, Harm, Lie, Messages, Setup, micros, millis, replicas, seconds,
    transfer,
};
use mendlog_store::{FileName, TableKind, superblock};

use crate::cast::{A, B, C, D, E, F};

/// Six replicas that have made a dozen checkpoints.
fn with_history() -> Cluster {
    let mut cluster = Cluster::with(Setup::of(6).tiny());
    for _ in 0..24 {
        cluster.commit(transfer(1, 2, 1));
    }
    cluster.run_for(seconds(1)).assert_converges();
    cluster
}

pub(crate) fn tables(cluster: &Cluster, kind: TableKind) -> Vec<FileName> {
    cluster
        .files(0)
        .into_iter()
        .filter(|file| matches!(file, FileName::Table(name) if name.kind == kind))
        .collect()
}

#[test]
fn entries_survive_with_no_header_left_on_their_block_or_the_blocks_before() {
    let mut cluster = Cluster::of(6);
    let pair = || [1, 2].map(|amount| Operation::Transfer(transfer(1, 2, amount)));
    let firsts: Vec<_> = (0..30).map(|_| cluster.commit_all(pair()).first).collect();
    let all = cluster.assert_converges().all();
    cluster.crash(all.clone());
    for first in firsts {
        cluster
            .damage_with(all.clone(), first, Harm::Zero)
            .put_back([0], first)
            .put_back([1], first + 1);
    }

    cluster
        .start(all)
        .assert_serves()
        .assert_mends()
        .assert_promises_kept();
}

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
fn a_failed_flush_while_a_superblock_is_rebuilt_does_not_stop_the_start() {
    let mut cluster = Cluster::of(6);
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .stop([0])
        .tamper([0], |drive| drive.medium.lose_file(FileName::Superblock));

    cluster
        .lie([0], Fault::FailedFlush, Files::Log)
        .start([0])
        .assert_converges()
        .assert_holds(paid);
    assert_eq!(cluster.world.coverage.injected(Fault::FailedFlush), 1);
}

#[test]
fn a_new_primary_rewrites_the_uncommitted_blocks_that_it_had_to_splice() {
    let mut cluster = Cluster::of(6);
    let primary = cluster.primary();
    let others = cluster.all_but([primary]);
    let (holders, request) = (
        others[..3].to_vec(),
        cluster.request_all([Operation::Transfer(transfer(1, 2, 1)); 2]),
    );
    let first = cluster.status(primary).durable + 1;
    cluster
        .stop(others[3..].to_vec())
        .lose(Messages::of("prepare-ok"))
        .call(primary, Call::Write(request.clone()));
    cluster
        .settle()
        .crash([primary])
        .crash(holders.clone())
        .heal();

    // Restart the holders before the damage. Their startup checks then pass, and they have no copy
    // of the block in memory.
    cluster.start(holders.clone()).settle();
    cluster
        .damage([holders[0]], first)
        .damage(holders[1..].to_vec(), first + 1);
    cluster
        .lose(Messages::of("pre-vote").from([others[3]]))
        .start([others[3]]);
    assert_eq!(cluster.write(&request).first, first);
    let primary = cluster.primary();
    assert_eq!(cluster.status(primary).counters.found_damaged_blocks, 1);
}

#[test]
fn a_replica_that_is_recomputing_goes_further_back_rather_than_adopt_what_is_lost() {
    let mut cluster = with_history();
    let (all, snapshots) = (cluster.all(), tables(&cluster, TableKind::Snapshot));
    cluster.crash(all.clone()).tamper(all.clone(), |drive| {
        snapshots
            .iter()
            .for_each(|&file| drive.medium.lose_file(file))
    });

    cluster
        .start(all)
        .run_until("one goes back to the start", |cluster| {
            cluster.noted(|event| *event == Event::Recomputing(Position(0)))
        });
    assert!(!cluster.noted(|event| matches!(event, Event::Adopting(_))));
    cluster
        .assert_serves()
        .assert_mends()
        .assert_promises_kept();
}

#[test]
fn nobody_waits_for_a_replica_that_has_no_room_to_recompute() {
    let mut cluster = with_history();
    let (all, segment) = (cluster.all(), tables(&cluster, TableKind::SegmentIndex)[0]);
    let first = (cluster.primary() + 1) % 6;
    cluster
        .tamper(all, |drive| drive.medium.lose_file(segment))
        .call(first, Call::Scrub);
    cluster.run_until_noted(first, "recomputes", |event| {
        matches!(event, Event::Recomputing(_))
    });
    cluster
        .stall([first], Lane::Background)
        .leave_room([first], 0)
        .run_for(seconds(1));

    assert!(cluster.scrub((first + 1) % 6).repaired > 0);
}

#[test]
fn a_checkpoint_is_kept_for_a_peer_that_is_slow_to_fetch_it() {
    let mut cluster = with_history();
    let adoptions = |cluster: &Cluster| {
        cluster
            .replica_events(5)
            .filter(|event| matches!(event, Event::Adopting(_)))
            .count()
    };
    cluster
        .wipe([5])
        .lose(Messages::of("pull"))
        .stall([5], Lane::Background)
        .start([5]);
    cluster
        .run_until("it adopts", |cluster| adoptions(cluster) > 0)
        .heal();
    let (adopted, manifest) = (
        adoptions(&cluster),
        *tables(&cluster, TableKind::Manifest).last().unwrap(),
    );
    for _ in 0..24 {
        cluster.run_for(millis(50)).commit(transfer(1, 2, 1));
    }
    assert!(cluster.files(0).contains(&manifest));

    cluster.unstall([5], Lane::Background).assert_converges();
    assert_eq!(adoptions(&cluster), adopted);
}

#[test]
fn a_peer_fetches_a_lost_entry_for_a_replica_that_cannot_reach_its_last_copy() {
    let mut cluster = Cluster::of(6);
    let (paid, primary) = (cluster.commit(transfer(1, 2, 100)), cluster.primary());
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
    // Also try restarting the holder, after which it does not know that its copy belongs to the
    // current view.
    for holder_restarts in [false, true] {
        let mut cluster = Cluster::led_by(A, Setup::of(6));
        let before = cluster.snapshot(D);
        // A to D commit the payment, and C is cut off before it learns of the commit.
        cluster
            .lose(Messages::of("prepare").to([E, F]))
            .lose(Messages::of("pulled"));
        cluster.lose(Messages::of("heartbeat").to([C]));
        let paid = cluster.commit(transfer(1, 2, 100));
        cluster
            .partition([C])
            .lift("heartbeat")
            .roll_back(D, &before)
            .run_for(millis(30));
        cluster
            .damage([A, B], paid.position)
            .start([D])
            .lift("pulled");
        cluster.run_until_noted(A, "gives the entry up for lost", |event| {
            matches!(event, Event::Lost(_))
        });
        if holder_restarts {
            cluster.reboot([C]);
        }

        // C to F are a quorum with an intact copy on C. But D, E and F follow A, which cannot reach
        // C.
        cluster
            .heal()
            .cut([C], [A, B])
            .cut([A, B], [C])
            .assert_served_by([C, D, E, F]);
        cluster.heal().assert_converges().assert_holds(paid);
    }
}

#[test]
fn a_primary_that_hears_too_few_disks_with_room_gives_way_to_one_that_hears_enough() {
    let mut cluster = Cluster::of(6);
    let primary = cluster.primary();
    let others = cluster.all_but([primary]);
    cluster
        .leave_room([others[0]], 0)
        .cut(others[3..].to_vec(), [primary])
        .run_for(seconds(1));

    cluster.assert_served_by(others[1..].to_vec());
}

#[test]
fn when_every_disk_fills_writes_are_told_why_and_a_fail_over_is_no_slower() {
    let mut cluster = Cluster::of(6);
    let (primary, nearly_full) = (
        cluster.primary(),
        cluster.world.setup.tuning.reserve_bytes - 1,
    );
    cluster
        .leave_room(cluster.all(), nearly_full)
        .run_for(seconds(2));
    let (primary, began) = (cluster.leader().unwrap_or(primary), cluster.world.now());
    cluster.stop([primary]).primary();
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 2);

    let frontend = cluster.all_but([primary])[0];
    let token = cluster
        .lose(Messages::of("forward"))
        .lose(Messages::of("answer"))
        .submit(frontend, transfer(1, 2, 1));
    assert_eq!(cluster.response(token), Err(Rejection::DisksFull));
}

#[test]
fn a_queue_that_is_full_of_halted_writes_tells_of_the_loss_and_not_of_overload() {
    let mut setup = Setup::of(6);
    setup.tuning.min_window_transfers = 1;
    let mut cluster = Cluster::with(setup);
    let (paid, primary) = (cluster.commit(transfer(1, 2, 100)), cluster.primary());
    let frontend = cluster.assert_converges().all_but([primary])[0];
    // Recent answers raise a replica's admission limit. Wait until they are forgotten, so that one
    // write fills it.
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

#[test]
fn a_catch_up_flushes_what_a_killed_process_had_fetched() {
    for calls in 0..60 {
        let mut cluster = with_history();
        cluster.wipe([5]).lose(Messages::of("pull")).start([5]);
        cluster.run_until("it adopts", |cluster| {
            cluster
                .replica_events(5)
                .any(|event| matches!(event, Event::Adopting(_)))
        });
        cluster.heal().crash_after([5], calls).world.machines[5].doom = Ending::Kill;
        cluster.run_until("it dies", |cluster| !cluster.world.machines[5].is_up());

        cluster
            .start([5])
            .assert_converges()
            .settle()
            .crash([5])
            .assert_verifies(5);
    }
}

#[test]
fn round_two_waits_for_a_distant_replica_as_long_as_round_one_did() {
    let mut cluster = Cluster::of(6);
    let all = cluster.all();
    cluster
        .crash(all.clone())
        .world
        .network
        .change(replicas([0]), replicas(1..6), |link| {
            link.delay = millis(400)
        });

    cluster.start(all).assert_served_by(1..6);
    assert!(cluster.world.now() < seconds(3));
}

#[test]
fn a_candidate_that_keeps_failing_stands_back_for_one_that_it_cannot_hear() {
    let mut cluster = Cluster::of(6);
    cluster
        .lose(Messages::all().from([0]).to([2]))
        .lose(Messages::all().from([2]).to([0]));
    cluster
        .crash(cluster.all())
        .lose(Messages::of("pre-vote").from([0, 1, 3, 4, 5]))
        .lose(Messages::of("confirm-view-change-ok"));
    cluster
        .start(cluster.all())
        .run_until("2 has failed twice", |cluster| {
            cluster.status(1).view.0 > 14
        });
    cluster
        .tap(Messages::of("resign").from([2]).to([1]))
        .run_until_held(Messages::all());

    let (view, timeout) = (cluster.status(2).view, cluster.world.setup.tuning.timeout);
    assert_eq!(cluster.run_for(timeout * 2).status(2).view, view);
}

#[test]
fn a_block_cut_short_in_its_padding_is_mended_even_beside_an_unreadable_one() {
    let mut cluster = Cluster::of(6);
    let [first, last] = [1, 2].map(|amount| cluster.commit(transfer(1, 2, amount)).position);
    let ((file, index), _) = cluster
        .assert_converges()
        .world
        .find_entry(ReplicaId(0), last)
        .unwrap();
    cluster.settle().damage_with([0], first, Harm::Unreadable);

    cluster
        .tamper([0], |drive| {
            drive.medium.truncate(file, index * 4096 + 2048)
        })
        .assert_mends();
}

#[test]
fn the_gap_on_the_disk_never_leaves_out_a_segment_that_is_still_to_be_fetched() {
    for seed in 0..6 {
        let mut setup = Setup {
            seed,
            ..Setup::of(6).tiny()
        };
        setup.disk_latency = micros(20);
        let mut cluster = Cluster::with(setup);
        for _ in 0..60 {
            cluster.run_for(millis(5)).commit(transfer(1, 2, 1));
        }
        cluster.begin_rebuild(5);
        while cluster.status(5).missing_blocks > 0 {
            // Keep sending writes, so that the background budget makes the steps of state sync
            // wait.
            cluster.submit(0, transfer(1, 2, 1));
            cluster.run_for(micros(100)).assert_verifies(5);
        }
    }
}

#[test]
fn a_new_primary_whose_disk_hangs_before_it_is_confirmed_gives_way() {
    let mut cluster = Cluster::of(6);
    let all = cluster.all();
    cluster
        .crash(all.clone())
        .hold(Messages::of("confirm-view-change-ok"))
        .start(all)
        .run_until_held(Messages::all());
    let candidate = cluster.world.network.held[0].to.0;
    cluster
        .settle()
        .stall([candidate], Lane::Superblock)
        .heal()
        .release(Messages::all())
        .settle();
    assert!(matches!(
        cluster.replica_events(candidate).last(),
        Some(Event::Leading { .. })
    ));

    cluster.assert_served_by(cluster.all_but([candidate]));
}

#[test]
fn a_full_replica_goes_on_answering_reads_rather_than_begin_to_recompute() {
    let mut cluster = Cluster::with(Setup::of(1).tiny());
    let segment = tables(
        cluster.pass_blocks(24).run_for(seconds(1)),
        TableKind::SegmentIndex,
    )[0];
    cluster
        .leave_room([0], 0)
        .run_for(seconds(1))
        .tamper([0], |drive| drive.medium.lose_file(segment));

    assert_eq!(cluster.scrub(0).repaired, 0);
    assert_eq!(cluster.run_for(seconds(3)).balance(4), 24);
    assert!(!cluster.noted(|event| matches!(event, Event::Recomputing(_))));
    cluster.leave_room([0], 1 << 40).assert_mends();
}

#[test]
fn a_gap_is_still_a_gap_after_going_back_past_it_to_recompute() {
    let mut cluster = with_history();
    let (segment, others) = (
        tables(&cluster, TableKind::SegmentIndex)[1],
        cluster.all_but([5]),
    );
    cluster
        .tamper(others, |drive| drive.medium.lose_file(segment))
        .begin_rebuild(5);
    cluster.run_until_noted(5, "recomputes", |event| {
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
    cluster.heal().assert_mends();
}

#[test]
fn a_candidate_whose_own_reads_hang_soon_leaves_the_view_change_to_another() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    cluster
        .lose(Messages::of("prepare-ok"))
        .submit(0, transfer(1, 2, 1));
    let all = cluster.settle().all();
    cluster.crash(all).heal().stall([1], Lane::Read).start(1..6);

    let began = cluster.world.now();
    assert!(cluster.primary() != 1 && cluster.world.now() - began < seconds(3));
}

#[test]
fn a_source_that_is_heard_but_deaf_costs_one_timeout_and_not_one_in_every_few_repairs() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    let paid: Vec<_> = (0..80).map(|_| cluster.commit(transfer(1, 2, 1))).collect();
    cluster
        .assert_converges()
        .run_for(seconds(1))
        .crash([5])
        .cut([5], [1]);
    paid.iter()
        .step_by(2)
        .for_each(|paid| _ = cluster.damage([5], paid.position));

    let began = cluster.world.now();
    cluster
        .start([5])
        .run_until("it has mended them", |cluster| {
            cluster.status(5).counters.repaired_blocks == 40
        });
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 4);
}

#[test]
fn a_large_request_that_is_sent_again_before_it_has_run_is_logged_once() {
    let mut cluster = Cluster::of(6);
    let before = cluster.commit(transfer(1, 2, 1)).position;
    let request = cluster
        .assert_converges()
        .request_all([Operation::Transfer(transfer(1, 2, 1)); 300]);

    let tokens =
        [0, 1, 2, 3, 4, 5].map(|frontend| cluster.call(frontend, Call::Write(request.clone())));
    let responses = tokens.map(|token| cluster.response(token));
    assert!(
        responses
            .iter()
            .all(|response| response.is_ok() && *response == responses[0])
    );
    assert_eq!(cluster.commit(transfer(1, 2, 1)).position, before + 301);
}

#[test]
fn nobody_waits_for_a_replica_whose_recomputing_has_hung() {
    let mut cluster = with_history();
    let (segment, first) = (
        tables(&cluster, TableKind::SegmentIndex)[0],
        (cluster.primary() + 1) % 6,
    );
    cluster
        .tamper(cluster.all(), |drive| drive.medium.lose_file(segment))
        .call(first, Call::Scrub);
    cluster.run_until_noted(first, "recomputes", |event| {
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
fn an_alarm_lapses_if_only_other_messages_arrive_from_its_sender() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .settle()
        .damage(0..6, paid.position)
        .scrub(1);

    cluster
        .settle()
        .lose(Messages::of("gossip").from([1]).to([0]))
        .put_back([1], paid.position);
    cluster.assert_serves();
}

#[test]
fn a_replica_whose_disk_hangs_stops_calling_an_entry_lost_once_a_peer_has_it() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .settle()
        .damage(0..6, paid.position)
        .scrub(1);

    cluster
        .stall([1], Lane::Read)
        .run_for(seconds(2))
        .put_back([2], paid.position)
        .assert_serves();
}

#[test]
fn a_lone_replica_splices_a_row_longer_than_a_source_would_give() {
    let mut cluster = Cluster::of(1);
    cluster.pass_blocks(600).crash([0]).tamper([0], |drive| {
        (0..=600).for_each(|index| {
            drive
                .medium
                .edit((FileName::LogFile(0), index), |bytes| bytes[..64].fill(0))
        });
    });

    assert_eq!(cluster.start([0]).balance(4), 600);
}

#[test]
fn a_replica_that_has_just_started_waits_a_moment_for_an_intact_copy_before_it_splices() {
    let mut cluster = Cluster::of(6);
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster
        .assert_converges()
        .run_for(millis(200))
        .crash(0..6)
        .damage(0..5, paid.position);

    cluster
        .start(0..5)
        .run_for(millis(50))
        .start([5])
        .assert_mends()
        .assert_holds(paid);
    assert_eq!(cluster.status(4).counters.repair_bytes, 4096);
}

#[test]
fn a_candidate_asks_the_one_witness_for_its_block_even_if_told_that_it_has_disconnected() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    let images = [0, 1, 2].map(|replica| cluster.snapshot(replica));
    let paid = cluster
        .crash([4, 5])
        .commit_and_crash(0, transfer(1, 2, 100));
    cluster.crash(0..4);
    (0..3)
        .zip(&images)
        .for_each(|(replica, image)| _ = cluster.roll_back(replica, image));

    cluster
        .nominate(1)
        .hold(Messages::of("request-blocks"))
        .start(0..6)
        .run_until_held(Messages::all());
    let first_asked = cluster.world.network.held[0].to;
    assert_ne!(first_asked, ReplicaId(3));
    cluster.world.hint_disconnected(ReplicaId(1), ReplicaId(3));
    cluster
        .lift("request-blocks")
        .release(Messages::all())
        .run_until_leading(1)
        .assert_holds(paid);
}

#[test]
fn the_ancestors_that_came_with_a_block_are_written_again_with_it_if_the_flush_failed() {
    let mut cluster = Cluster::of(6);
    let blocks = |range: std::ops::Range<u64>| range.map(|index| (FileName::LogFile(0), index));
    cluster
        .pass_blocks(30)
        .run_for(millis(200))
        .crash([5])
        .world
        .setup
        .tuning
        .cache_blocks = 8192;
    blocks(4..25).for_each(|spot| _ = cluster.damage_block([5], spot, Harm::Zero));

    // Repair fetches 1 block, then 4, then 16. Make the flush of the 16 fail, and then damage the
    // ancestors on every peer, so that the retry has only the copies that it already fetched.
    cluster.tamper([5], |drive| {
        drive.lies.push(Lie {
            fault: Fault::FailedFlush,
            after: 2,
            files: Files::Log,
        })
    });
    cluster
        .start([5])
        .run_until_noted(5, "fails to write", |event| {
            matches!(event, Event::WriteFailed(_))
        });
    blocks(4..19).for_each(|spot| _ = cluster.damage_block(0..5, spot, Harm::Zero));
    cluster.run_until_confirmed(5).crash([5]).assert_verifies(5);
}

#[test]
fn a_disk_that_has_lost_its_newest_superblock_and_its_log_is_not_taken_for_one_with_a_shorter_log()
{
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    let image = cluster.run_for(millis(200)).snapshot(0);
    let paid = cluster
        .crash([4, 5])
        .commit_and_crash(0, transfer(1, 2, 100));
    cluster.crash(0..4).roll_back(0, &image).may_be_empty([1]);
    let newest = superblock::read(&*cluster.world.machines[1].disk)
        .newest
        .unwrap()
        .sequence
        % 2;
    for twin in [newest, newest + 256] {
        cluster.damage_block([1], (FileName::Superblock, twin), Harm::Zero);
    }

    cluster.tamper([1], |drive| drive.medium.lose_file(FileName::LogFile(0)));
    cluster
        .start([0, 1, 4, 5])
        .assert_refuses_writes()
        .start([2])
        .assert_holds(paid);
}

#[test]
fn blocks_that_a_killed_process_wrote_into_a_hole_are_flushed_before_they_are_acknowledged() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    let paid = cluster.strand(0, [1, 5], transfer(1, 2, 7));
    cluster
        .crash(0..6)
        .heal()
        .damage_with([5], paid.position, Harm::Zero);
    cluster
        .nominate(1)
        .start(0..5)
        .assert_converges()
        .hold(Messages::of("pulled"))
        .start([5]);
    cluster.run_for(millis(100));

    cluster.crash_after([5], 1).world.machines[5].doom = Ending::Kill;
    cluster
        .heal()
        .release(Messages::all())
        .run_until("it dies", |cluster| !cluster.world.machines[5].is_up());
    cluster.start([5]).assert_converges();
    assert!(
        cluster
            .world
            .drive(ReplicaId(5))
            .medium
            .is_whole(FileName::LogFile(0))
    );
}

#[test]
fn one_failed_flush_at_a_start_makes_no_hole_of_sound_blocks() {
    let mut cluster = Cluster::led_by(0, Setup::of(6));
    cluster.strand(0, [5], transfer(1, 2, 7));

    cluster
        .stop([5])
        .lie([5], Fault::FailedFlush, Files::Log)
        .start([5])
        .settle();
    assert_eq!(cluster.world.coverage.injected(Fault::FailedFlush), 1);
    assert_eq!(cluster.status(5).counters.found_damaged_blocks, 0);
}

#[test]
fn a_catch_up_overwrites_nothing_that_the_superblock_still_speaks_of() {
    let mut cluster = Cluster::led_by(0, Setup::of(6).tiny());
    cluster.strand(0, [5], transfer(1, 2, 7));
    cluster
        .crash([0, 5])
        .heal()
        .pass_blocks(24)
        .run_for(seconds(1))
        .lose(Messages::of("pulled").to([5]));

    cluster.stall([5], Lane::Superblock).start([5]);
    cluster.run_until_noted(5, "takes a checkpoint", |event| {
        matches!(event, Event::Adopting(_))
    });
    cluster.run_for(seconds(1)).crash([5]).assert_verifies(5);
}
