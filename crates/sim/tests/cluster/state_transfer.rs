//! State transfer: pulling missed batches, and rebuilding from a peer's checkpoint and history.

use mendlog_base::ReplicaId;
use mendlog_ledger::Operation;
use mendlog_replica::{Call, Event, Lane};
use mendlog_sim::{Cluster, CrashKind, Messages, Setup, micros, millis, seconds, transfer};
use mendlog_store::{BLOCK_SIZE, TableKind};

use crate::fixtures::*;

/// Starts six replicas that take no checkpoints, with a replication window of `blocks` log blocks.
fn six_with_window(blocks: u64) -> Cluster {
    let mut setup = Setup::of(6);
    setup.tuning.window_blocks = blocks;
    setup.geometry.segment_blocks = 1 << 20;
    Cluster::led_by(A, setup)
}

/// Starts six replicas, and wipes F. Returns when F has installed a peer's checkpoint but has
/// fetched less than half of the history before it. Also returns a payment from that history.
fn six_with_one_rebuilding() -> (Cluster, mendlog_sim::Paid) {
    let (mut cluster, x) = six_with_history();
    cluster
        .commit_blocks(100)
        .begin_rebuild(F)
        .run_until_caught_up(F);
    assert!(
        cluster
            .status(F)
            .catch_up
            .is_some_and(|catch_up| catch_up.progress < 0.5)
    );
    (cluster, x)
}

#[test]
fn a_checkpoint_is_kept_for_a_peer_that_is_slow_to_fetch_it() {
    let mut cluster = with_history();
    let adoptions = |cluster: &Cluster| {
        cluster
            .replica_events(5)
            .filter(|event| matches!(event, Event::StateTransferStarted(_)))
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
    let adopted = adoptions(&cluster);
    let manifest = *tables(&cluster, TableKind::Manifest).last().unwrap();
    for _ in 0..24 {
        cluster.run_for(millis(50)).commit(transfer(1, 2, 1));
    }
    assert!(cluster.files(0).contains(&manifest));

    cluster.unstall([5], Lane::Background).assert_converges();
    assert_eq!(adoptions(&cluster), adopted);
}

#[test]
fn a_catch_up_flushes_what_a_killed_process_had_fetched() {
    for calls in 0..60 {
        let mut cluster = with_history();
        cluster.wipe([5]).lose(Messages::of("pull")).start([5]);
        cluster.run_until("it adopts", |cluster| {
            cluster
                .replica_events(5)
                .any(|event| matches!(event, Event::StateTransferStarted(_)))
        });
        cluster.heal().crash_after([5], calls).world.machines[5].crash_kind = CrashKind::Kill;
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
            // Keep sending writes. While there is client traffic, the limit on background work
            // slows the state transfer down.
            cluster.submit(0, transfer(1, 2, 1));
            cluster.run_for(micros(100)).assert_verifies(5);
        }
    }
}

#[test]
fn a_catch_up_overwrites_nothing_that_the_superblock_still_covers() {
    let mut cluster = Cluster::led_by(0, Setup::of(6).tiny());
    cluster.write_uncommitted(0, [5], transfer(1, 2, 7));
    cluster
        .crash([0, 5])
        .heal()
        .commit_blocks(24)
        .run_for(seconds(1))
        .lose(Messages::of("pulled").to([5]));

    cluster.stall([5], Lane::Superblock).start([5]);
    cluster.run_until_event(5, "takes a checkpoint", |event| {
        matches!(event, Event::StateTransferStarted(_))
    });
    cluster.run_for(seconds(1)).crash([5]).assert_verifies(5);
}

#[test]
fn a_request_for_history_that_a_partition_swallowed_is_not_waited_for_when_it_is_over() {
    for outage in (2000..3000).step_by(200) {
        let mut cluster = with_checkpoints();
        cluster
            .begin_rebuild(F)
            .run_until_caught_up(F)
            .lose(Messages::of("request-blocks"))
            .run_for(millis(outage) * 4);
        assert!(cluster.status(F).catch_up.is_some());

        cluster
            .partition([F])
            .run_for(millis(500))
            .heal()
            .run_for(millis(600));
        assert!(cluster.status(F).catch_up.is_none(), "{outage}");
    }
}

#[test]
fn a_backup_that_is_far_behind_soon_stops_pulling_from_peers_that_send_nothing() {
    for silent in [[B, C], [B, D], [B, E], [C, D], [C, E], [D, E]] {
        let mut setup = Setup::of(6);
        setup.tuning.window_blocks = 16;
        let mut cluster = Cluster::led_by(A, setup);
        cluster
            .crash([F])
            .commit_blocks(8)
            .lose(Messages::of("pulled").from(silent))
            .lose(Messages::of("heartbeat").to([F]));
        let timeout = cluster
            .start([F])
            .run_for(millis(200))
            .world
            .setup
            .tuning
            .timeout;

        cluster.clear_rules_for("heartbeat").run_for(timeout * 3);
        assert_eq!(
            cluster.status(F).durable,
            cluster.status(A).durable,
            "{silent:?}"
        );
    }
}

#[test]
fn case_14_a_view_change_may_interrupt_a_catch_up_at_any_point() {
    for delay in (0..10).map(|step| millis(4) * step) {
        let (mut cluster, x) = six_with_history();

        cluster
            .begin_rebuild(F)
            .run_for(delay)
            .stop([A])
            .assert_serves()
            .assert_repairs()
            .assert_holds(x);
    }
}

#[test]
fn case_14_an_empty_replica_that_crashes_while_rebuilding_still_cannot_vote() {
    let (mut cluster, x) = six_with_history();
    cluster
        .stop([E])
        .lose(Messages::of("blocks"))
        .begin_rebuild(F)
        .run_for(seconds(1));
    assert!(
        cluster.status(F).durable >= x.position,
        "its superblock has a head by now"
    );

    cluster
        .crash(ALL)
        .heal()
        .start([B, C, D, F])
        .assert_refuses_writes();
    cluster.start([E]).assert_repairs().assert_holds(x);
}

#[test]
fn case_16_a_peer_that_never_answers_holds_up_only_a_little_of_a_catch_up() {
    let mut setup = Setup::of(6).tiny();
    setup.geometry.segment_blocks = 40;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.commit_blocks(200).assert_converges();
    let began = cluster
        .hold(Messages::of("request-blocks").to([B]))
        .tap(Messages::of("blocks"))
        .begin_rebuild(F)
        .world
        .now();

    cluster.assert_converges();
    let unanswered = cluster.held(&Messages::of("request-blocks"));
    let answered = cluster.held(&Messages::of("blocks"));
    assert!(
        unanswered > 0 && unanswered * 5 < answered,
        "{unanswered} against {answered}"
    );
    assert!(
        cluster.world.now() - began < seconds(8),
        "{:?}",
        cluster.world.now() - began
    );
    assert_eq!(
        cluster.held(&Messages::of("blocks").from([A])),
        0,
        "the primary is spared"
    );
}

#[test]
fn a_backup_whose_disk_hangs_takes_in_only_so_much() {
    let mut cluster = six_with_window(5);
    let status = cluster
        .stall([F], Lane::Log)
        .commit_blocks(30)
        .run_for(millis(100))
        .status(F);
    assert_eq!(
        status.commit - status.durable,
        11,
        "two windows, and the batch that passed them"
    );

    cluster.unstall([F], Lane::Log).assert_repairs();
}

#[test]
fn a_replica_takes_no_checkpoint_while_writes_that_could_land_in_its_history_are_under_way() {
    let mut cluster = six_tiny();
    cluster
        .stall([B], Lane::Log)
        .write_uncommitted(A, [B], transfer(1, 2, 7));
    cluster
        .crash([A])
        .repartition([B])
        .pause([B])
        .commit_blocks(20)
        .heal()
        .lose(Messages::of("pulled"));

    assert!(
        !cluster
            .resume([B])
            .run_for(seconds(1))
            .has_event(|event| matches!(event, Event::StateTransferStarted(_)))
    );
    cluster
        .unstall([B], Lane::Log)
        .heal()
        .assert_converges()
        .assert_verifies(B);
}

#[test]
fn peers_serve_repairs_and_short_pulls_ahead_of_their_background_work_and_long_pulls_behind_it() {
    for (behind, is_served) in [(3, true), (20, false)] {
        let mut cluster = six();
        let x = cluster.commit(transfer(1, 2, 100));
        cluster
            .assert_converges()
            .stall([A, B, C, D, E], Lane::Background)
            .damage([F], x.position);
        let read = cluster.look_up(F, x.transfer.id);
        assert!(cluster.response(read).is_ok());

        cluster
            .partition([F])
            .pause([F])
            .commit_blocks(behind)
            .heal()
            .resume([F])
            .run_for(millis(200));
        assert_eq!(
            cluster.status(F).applied == cluster.status(A).applied,
            is_served
        );
    }
}

#[test]
fn a_backup_that_is_far_behind_tries_each_peer_in_turn_and_the_primary_too() {
    let mut cluster = six_with_window(40);
    cluster
        .partition([F])
        .allow(Messages::of("gossip"))
        .commit_blocks(20)
        .run_for(millis(100));

    cluster
        .heal()
        .lose(Messages::of("pull").to([B, C, D, E]))
        .assert_converges();
}

#[test]
fn a_rebuild_asks_for_many_blocks_at_a_time_and_shows_its_progress() {
    let mut setup = Setup::of(6);
    setup.geometry.segment_blocks = 200;
    setup.tuning.window_blocks = 200;
    let mut cluster = Cluster::led_by(A, setup);
    // With its reference each transfer takes 42 bytes, so each batch has 105 blocks.
    let payment = mendlog_ledger::Transfer {
        reference: mendlog_ledger::Reference::new("thirteen long").unwrap(),
        ..transfer(1, 2, 1)
    };
    for _ in 0..5 {
        cluster.commit_all(vec![Operation::Transfer(payment); 10_000]);
    }
    cluster
        .run_for(millis(200))
        .tap(Messages::of("request-blocks"))
        .begin_rebuild(F)
        .run_until_caught_up(F);

    let mut last = cluster.status(F);
    while let (status, true) = (
        cluster.run_for(micros(100)).status(F),
        cluster.status(F).catch_up.is_some(),
    ) {
        assert!(status.missing_blocks <= last.missing_blocks);
        last = status;
    }
    let asks = cluster.held(&Messages::all()) as u64;
    let blocks = cluster.status(F).counters.catch_up_bytes / BLOCK_SIZE as u64;
    assert!(
        last.catch_up.is_some_and(|it| it.progress > 0.5) && blocks > asks * 20,
        "{blocks} in {asks}"
    );
    assert_eq!(damage_counts(&cluster, F), [0, 0, 0], "a gap is not damage");
}

#[test]
fn a_backup_that_is_far_behind_pulls_from_other_backups_and_one_that_is_near_from_the_primary() {
    for (behind, primary_gives) in [(3, true), (20, false)] {
        let mut setup = Setup::of(6).tiny();
        setup.tuning.window_blocks = 40;
        let mut cluster = Cluster::led_by(A, setup);
        cluster.cut(ALL, [F]).allow(Messages::of("gossip"));
        // A payment that was sent to F would be forwarded again later, and take another block.
        for _ in 0..behind {
            let token = cluster.submit(A, transfer(3, 4, 1));
            assert!(cluster.response(token).is_ok());
        }
        cluster.run_for(millis(100));
        cluster.heal().tap(Messages::of("pull")).assert_converges();

        let pulls = (
            cluster.held(&Messages::all()),
            cluster.held(&Messages::all().to([A])),
        );
        assert_eq!(pulls, (1, usize::from(primary_gives)));
        assert_eq!(
            cluster.status(F).counters.catch_up_bytes,
            behind as u64 * BLOCK_SIZE as u64
        );
        assert!(!cluster.has_event(|event| matches!(event, Event::StateTransferStarted(_))));
    }
}

#[test]
fn a_backup_whose_pulls_the_primary_does_not_answer_turns_to_the_others() {
    let mut cluster = six();
    cluster
        .lose(Messages::of("prepare").to([F]))
        .hold(Messages::of("pull"))
        .commit_blocks(3);
    assert_eq!(cluster.run_for(millis(30)).status(F).missing_blocks, 3);

    cluster
        .clear_rules_for("pull")
        .hold(Messages::of("pull").to([A]))
        .run_for(millis(400));
    assert_eq!(cluster.status(F).applied, cluster.status(A).applied);
    assert!(cluster.held(&Messages::all()) <= 3, "it does not pester");
}

#[test]
fn a_backup_that_nobody_can_give_the_next_block_takes_a_checkpoint_beyond_it() {
    let mut setup = Setup::of(6).tiny();
    setup.tuning.window_blocks = 4096;
    let mut cluster = Cluster::led_by(A, setup);
    cluster
        .crash([F])
        .commit_blocks(6)
        .lose(Messages::of("pulled"));

    cluster
        .start([F])
        .run_until_event(F, "takes a checkpoint", |event| {
            matches!(event, Event::StateTransferStarted(_))
        });
    cluster.heal().assert_repairs();
}

#[test]
fn a_rebuild_is_not_over_while_a_block_of_its_history_is_lost() {
    let (mut cluster, x) = six_with_history();
    cluster
        .damage([A, B, C, D, E], x.position)
        .begin_rebuild(F)
        .run_for(seconds(3));
    assert!(cluster.status(F).missing_blocks > 0 && cluster.status(F).catch_up.is_some());

    cluster
        .put_back([C], x.position)
        .assert_converges()
        .assert_verifies(F);
}

#[test]
fn a_block_that_goes_bad_just_after_it_was_fetched_is_counted_as_damage_once_the_gap_has_closed() {
    let mut setup = Setup::of(6).tiny();
    setup.geometry.segment_blocks = 200;
    let mut cluster = Cluster::led_by(A, setup);
    let x = cluster.commit_blocks(70).commit(transfer(1, 2, 100));
    // The history must take longer to fetch than the checkpoint takes to load.
    cluster
        .commit_blocks(1530)
        .run_for(seconds(1))
        .begin_rebuild(F)
        .run_until_caught_up(F);
    cluster.run_until("F is past it", |it| {
        let has = |position| it.world.find_entry(ReplicaId(F), position).is_some();
        has(x.position) && has(x.position + 20)
    });

    cluster.damage(ALL, x.position).look_up(F, x.transfer.id);
    assert!(
        cluster.status(F).missing_blocks > 0,
        "the gap closed too soon"
    );
    cluster.run_until_event(F, "has caught up", |event| {
        matches!(event, Event::HistoryFetched(_))
    });
    assert_eq!(damage_counts(&cluster, F), [0, 0, 0]);
    cluster.call(F, Call::Scrub);
    cluster.run_until_event(F, "calls it damage", |event| {
        matches!(event, Event::Damaged(_))
    });
    assert_eq!(damage_counts(&cluster, F), [1, 1, 0]);
}

#[test]
fn a_rebuild_goes_on_through_the_death_of_its_peers() {
    let (mut cluster, x) = six_with_one_rebuilding();
    let awaited = Messages::of("blocks").from([B, C]);

    cluster
        .hold(awaited.clone())
        .run_until_held(awaited)
        .crash([B, C]);
    cluster
        .assert_converges()
        .assert_verifies(F)
        .assert_holds(x);
}

#[test]
fn a_rebuild_goes_on_across_new_checkpoints_and_a_restart() {
    let (mut cluster, x) = six_with_one_rebuilding();
    let adopted = cluster.status(F).checkpoint;
    cluster
        .lose(Messages::of("blocks"))
        .commit_blocks(20)
        .settle();
    assert!(cluster.status(F).checkpoint > adopted && cluster.status(F).missing_blocks > 0);

    cluster
        .heal()
        .commit_blocks(4)
        .reboot([F])
        .commit_blocks(4)
        .assert_converges();
    cluster.assert_verifies(F).assert_holds(x);
    assert!(
        cluster
            .replica_events(F)
            .any(|event| matches!(event, Event::HistoryFetched(_)))
    );
}

/// The time that a message takes to or from the distant replica.
const FAR: std::time::Duration = millis(25);

/// Starts a cluster of six with 200 epochs of history, so that the manifest has many blocks and
/// lists many small index runs. F is left stopped and wiped, with a delay of [`FAR`] on its links.
fn six_with_many_epochs() -> Cluster {
    let mut setup = Setup::of(6).tiny();
    setup.geometry.epoch_tiers = 1;
    setup.geometry.segment_blocks = 1;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.crash([F]).wipe([F]).commit_blocks(400);
    cluster
        .run_for(seconds(1))
        .delay([F], [A, B, C, D, E], FAR)
        .delay([A, B, C, D, E], [F], FAR);
    cluster
}

#[test]
fn a_long_manifest_and_many_small_runs_do_not_cost_a_round_trip_each() {
    let mut cluster = six_with_many_epochs();
    cluster.start([F]);
    cluster.run_until_event(F, "takes a checkpoint", |event| {
        matches!(event, Event::StateTransferStarted(_))
    });
    let began = cluster.world.now();
    let round_trips = |cluster: &Cluster| (cluster.world.now() - began).div_duration_f64(FAR * 2);

    cluster.run_until("it has read the manifest", |cluster| {
        cluster.status(F).missing_blocks > 1
    });
    let for_manifest = round_trips(&cluster);
    let for_checkpoint = round_trips(cluster.run_until_caught_up(F));
    assert!(for_manifest < 12.0, "{for_manifest} round trips");
    assert!(for_checkpoint < 150.0, "{for_checkpoint} round trips");
}

#[test]
fn a_lag_that_is_shorter_than_the_manifest_does_not_restart_a_state_transfer() {
    let mut cluster = six_with_many_epochs();
    cluster.begin_rebuild(F).run_for(millis(500));
    let transfers = |cluster: &Cluster| {
        cluster
            .replica_events(F)
            .filter(|event| matches!(event, Event::StateTransferStarted(_)))
            .count()
    };
    let before = transfers(&cluster);
    cluster
        .lose(Messages::of("prepare").to([F]))
        .hold(Messages::of("pulled").to([F]))
        .commit_blocks(12)
        .run_for(millis(500));
    assert_eq!(transfers(&cluster), before);
}

#[test]
fn small_segments_that_come_from_one_distant_peer_do_not_cost_a_round_trip_each() {
    for (stride_blocks, limit) in [(2, 150.0), (9, 90.0), (252, 90.0)] {
        // C fetches history from the only other backup, since it asks the primary last.
        let mut setup = Setup::of(3).tiny();
        setup.geometry.segment_blocks = 1;
        setup.tuning.stride_blocks = stride_blocks;
        let mut cluster = Cluster::led_by(A, setup);
        cluster.crash([C]).wipe([C]).commit_blocks(200);
        cluster
            .run_for(seconds(1))
            .delay([C], [A, B], FAR)
            .delay([A, B], [C], FAR);

        let began = cluster.start([C]).run_until_caught_up(C).world.now();
        cluster.run_until_event(C, "has the history", |event| {
            matches!(event, Event::HistoryFetched(_))
        });
        let round_trips = (cluster.world.now() - began).div_duration_f64(FAR * 2);
        assert!(round_trips < limit, "{round_trips} round trips");
        cluster.assert_converges().assert_verifies(C);
    }
}

#[test]
fn a_replica_that_the_others_outrun_as_it_catches_up_raises_no_alarm() {
    for (latency, epochs) in [(1, 5), (300, 1), (300, 5), (600, 5)] {
        let mut cluster = Cluster::led_by(A, crate::pruning::archived(6, millis(0)));
        crate::pruning::pass_epochs(cluster.crash([F]), 6)
            .commit_blocks(5)
            .run_for(seconds(1));
        let requests = Messages::of("request-blocks").from([F]);
        crate::pruning::pass_epochs(cluster.lose(requests).start([F]), epochs);
        for bucket in &cluster.world.buckets {
            bucket.service().latency = millis(latency);
        }
        cluster.heal().release(Messages::all());
        for _ in 0..500 {
            let trouble = cluster.run_for(millis(20)).status(F).trouble;
            assert!(!trouble.contains("intact copy"), "{trouble}");
        }
        cluster.assert_converges();
        let is_alarm = |it: &&Event| {
            matches!(
                it,
                Event::Lost(_) | Event::AwaitingArchive(_) | Event::Recomputing(_)
            )
        };
        let alarms = Vec::from_iter(cluster.replica_events(F).filter(is_alarm));
        assert!(alarms.is_empty(), "{alarms:?}");
    }
}
