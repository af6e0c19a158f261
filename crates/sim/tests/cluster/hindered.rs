//! More bugs that the random runs found, each about once in 100,000 seeds: something that is half
//! alive holds up the rest. `journal/simulator-bugs.md` tells how.

use std::time::Duration;

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::{Caller, Operation};
use mendlog_replica::{Call, Event, Lane, Rejection};
use mendlog_sim::{Cluster, Harm, Messages, Setup, millis, replicas, seconds, transfer};
use mendlog_state::Query;
use mendlog_store::{Address, FileName, TableKind};

use crate::cast::*;
use crate::found::tables;

fn pair() -> [Operation; 2] {
    [1, 2].map(|amount| Operation::Transfer(transfer(1, 2, amount)))
}

fn with_checkpoints() -> Cluster {
    let mut cluster = six_tiny();
    cluster
        .pass_blocks(24)
        .run_for(seconds(1))
        .assert_converges();
    cluster
}

#[test]
fn a_mute_source_costs_one_timeout_and_not_one_in_each_pass_for_each_block() {
    let mut cluster = six();
    let firsts: Vec<_> = (0..12).map(|_| cluster.commit_all(pair()).first).collect();
    cluster
        .assert_converges()
        .run_for(seconds(1))
        .crash([F])
        .stall([E], Lane::Read);
    for first in firsts {
        cluster.damage([F], first).damage([A, B, C, D], first + 1);
    }

    let began = cluster.world.now();
    cluster.start([F]).run_until_confirmed(F);
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 4);
}

#[test]
fn a_mute_source_does_not_put_off_for_long_the_recomputing_of_a_checkpoint() {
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
            it.noted(|it| matches!(it, Event::Lost(_)))
        });
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 14);
    cluster.assert_served_by([A, B, C, D]);
}

#[test]
fn a_candidate_waits_for_a_source_that_was_mute_before_it_sets_a_report_aside() {
    let mut cluster = six();
    let x = cluster.commit(transfer(1, 2, 100));
    let y = cluster.assert_converges().strand(A, [C], transfer(1, 2, 7));
    cluster
        .lose(Messages::of("blocks").from([C]))
        .damage([A, B, D, E, F], x.position)
        .look_up(B, x.transfer.id);

    cluster
        .run_for(millis(200))
        .nominate(B)
        .stop([A])
        .lift("blocks")
        .run_until_leading(B);
    assert!(!cluster.noted(|event| matches!(event, Event::SetAside(_))));
    assert_eq!(cluster.heal().position_of(y.transfer.id), Some(y.position));
}

#[test]
fn nobody_chases_the_checkpoints_of_a_peer_that_gives_nothing() {
    let mut cluster = with_checkpoints();
    let (others, snapshots) = (cluster.all_but([A]), tables(&cluster, TableKind::Snapshot));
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
        .run_until_confirmed(F);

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
fn a_primary_whose_reads_hang_gives_way_though_it_still_commits() {
    let mut cluster = six();
    let patience = cluster.world.setup.tuning.patience;

    cluster
        .stall([A], Lane::Read)
        .run_for(patience + seconds(3));
    assert_ne!(cluster.primary(), A);
}

#[test]
fn a_rush_of_writes_does_not_use_up_the_reserve_between_two_looks_at_it() {
    let mut setup = Setup::of(6);
    setup.tuning.reserve_bytes = 1 << 20;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.leave_room(ALL, 1 << 20);

    let refusal = std::iter::repeat_with(|| {
        let request = cluster.request_all([Operation::Transfer(transfer(1, 2, 1)); 500]);
        cluster.ask(A, Call::Write(request))
    })
    .find_map(Result::err);
    assert_eq!(refusal, Some(Rejection::DisksFull));
    assert!(
        ALL.iter()
            .all(|&replica| cluster.status(replica).free_bytes > 1 << 19)
    );
    assert!(!cluster.noted(|event| matches!(event, Event::WriteFailed(_))));
}

#[test]
fn a_full_replica_whose_state_machine_wait_for_a_lost_block_recomputes_it() {
    let mut cluster = with_checkpoints();
    let x = cluster.commit(transfer(1, 2, 100));
    let runs = tables(cluster.pass_blocks(8).run_for(seconds(1)), TableKind::Run);
    cluster.tamper(ALL, |drive| {
        runs.iter().for_each(|&file| drive.medium.lose_file(file))
    });

    // Send a duplicate, whose ID must be looked up in the lost runs.
    cluster.submit(A, x.transfer);
    let nearly_full = cluster.settle().world.setup.tuning.reserve_bytes - 1;
    assert_eq!(cluster.leave_room(ALL, nearly_full * 7 / 8).balance(2), 100);
}

#[test]
fn a_scrub_during_a_catch_up_reads_what_has_been_fetched() {
    let mut setup = Setup::of(6).tiny();
    setup.geometry.segment_blocks = 40;
    let mut cluster = Cluster::led_by(A, setup);
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.pass_blocks(45).run_for(seconds(1)).begin_rebuild(F);
    cluster.run_until("F has fetched it", |it| {
        it.world.find_entry(ReplicaId(F), x.position).is_some()
    });
    assert!(cluster.status(F).catch_up.is_some());

    assert_eq!(
        cluster
            .damage_with([F], x.position, Harm::FlipBit)
            .scrub(F)
            .repaired,
        1
    );
}

#[test]
fn a_row_with_no_header_is_spliced_though_it_is_longer_than_a_source_gives_at_once() {
    let mut cluster = Cluster::of(3);
    let firsts: Vec<_> = (0..530).map(|_| cluster.commit_all(pair()).first).collect();
    cluster.assert_converges().run_for(millis(200)).crash(0..3);
    for first in firsts {
        cluster.damage([0], first).damage([1, 2], first + 1);
    }
    cluster.tamper(0..3, |drive| {
        (0..=530).for_each(|index| {
            drive
                .medium
                .edit((FileName::LogFile(0), index), |it| it[..64].fill(0))
        });
    });

    assert_eq!(cluster.start(0..3).balance(2), 530 * 3);
}

#[test]
fn a_checkpoint_that_is_reported_late_does_not_replace_a_newer_one() {
    let mut cluster = six_tiny();
    let manifests = |cluster: &Cluster| {
        let is_manifest =
            |file: &FileName| matches!(file, FileName::Table(it) if it.kind == TableKind::Manifest);
        cluster.files(F).into_iter().rfind(is_manifest)
    };
    let before = manifests(cluster.run_for(seconds(1)));
    cluster
        .stall([F], Lane::Background)
        .pass_blocks(1)
        .run_for(seconds(1));

    // A job does its work at once, but reports only when the disk's stall ends. Keep stalling until
    // the manifest, which is the checkpoint's last job, has been written.
    cluster.unstall([F], Lane::Background);
    while manifests(&cluster) == before {
        cluster.world.machine(ReplicaId(F)).stalled_until = cluster.world.now() + millis(100);
        assert!(cluster.run_for(millis(1)).world.now() < seconds(10));
    }
    cluster.world.machine(ReplicaId(F)).stalled_until = Duration::ZERO;
    cluster.pass_blocks(8).run_for(millis(200));

    let made = |event: &Event| {
        if let Event::Checkpointed(position) = *event {
            Some(position)
        } else {
            None
        }
    };
    let made: Vec<_> = cluster.replica_events(F).filter_map(made).collect();
    assert!(!made.is_empty() && made.is_sorted(), "{made:?}");
}

#[test]
fn a_primary_whose_acks_come_too_late_to_be_of_use_is_replaced() {
    // With the longer timeout the primary's links look acceptable, so only its clients' waits show
    // that it is too slow.
    for (timeout, steps) in [(130, 200), (700, 500)] {
        let mut setup = Setup::of(6);
        (setup.tuning.patience, setup.tuning.timeout) = (seconds(1), millis(timeout));
        let mut cluster = Cluster::led_by(A, setup);

        // Increase the delay gradually, so that the primary never seems unreachable.
        for step in 0..steps {
            cluster.delay(B..=F, [A], millis(500).min(millis(20) * step));
            cluster.run_for(millis(30)).submit(A, transfer(1, 2, 1));
        }
        assert_ne!(cluster.primary(), A);
    }
}

#[test]
fn a_twin_of_the_superblock_that_missed_a_write_is_written_anew() {
    let (mut cluster, twin) = (six(), (FileName::SpareSuperblock, 256));
    let old = cluster.snapshot(F).medium.intended(twin).cloned().unwrap();
    cluster.stop([A]).assert_converges().run_for(seconds(1));

    cluster
        .tamper([F], |drive| {
            drive.medium.edit(twin, |bytes| bytes.copy_from_slice(&old))
        })
        .scrub(F);
    assert!(
        cluster
            .world
            .drive(ReplicaId(F))
            .medium
            .superblock_is_whole()
    );
}

#[test]
fn a_request_for_history_that_a_partition_swallowed_is_not_waited_for_when_it_is_over() {
    for outage in (2000..3000).step_by(200) {
        let mut cluster = with_checkpoints();
        cluster
            .begin_rebuild(F)
            .run_until_confirmed(F)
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
fn a_candidate_whose_requests_go_astray_soon_leaves_the_view_change_to_another() {
    let mut cluster = six();
    cluster.strand(A, [C], transfer(1, 2, 7));
    let timeout = cluster.world.setup.tuning.timeout;
    cluster
        .lose(Messages::of("request-blocks").from([B]))
        .stop([A]);

    let began = cluster.world.now();
    cluster.run_until("another leads", |it| it.leader().is_some());
    assert!(
        cluster.world.now() - began < timeout * 5
            && !cluster.noted(|it| matches!(it, Event::SetAside(_)))
    );
}

#[test]
fn a_new_primary_whose_state_machine_do_not_move_at_all_is_given_no_long_trial() {
    let mut cluster = six();
    cluster
        .stall([B], Lane::Apply)
        .stop([A])
        .run_until_leading(B)
        .submit(B, transfer(1, 2, 1));

    let timeout = cluster.world.setup.tuning.timeout;
    assert_ne!(cluster.run_for(timeout * 8).primary(), B);
}

#[test]
fn a_new_primary_that_has_lost_what_the_backups_need_of_its_log_gives_way() {
    let mut cluster = six();
    let first = cluster
        .lose(Messages::of("heartbeat"))
        .commit_all(pair())
        .first;
    cluster.crash(B..=F).run_for(millis(100)).crash([A]).heal();

    // Only A knows that the batch is committed. Only C has its first entry intact, and A cannot
    // hear C.
    cluster
        .damage([A, B, D, E, F], first)
        .damage([C], first + 1)
        .cut([C], [A])
        .nominate(A)
        .start(ALL);
    cluster
        .run_until_leading(A)
        .lift("pre-vote")
        .assert_served_by(B..=F);
}

#[test]
fn a_lost_entry_does_not_take_with_it_the_later_blocks_that_have_no_header() {
    let mut cluster = six_tiny();
    let firsts = [(); 5].map(|()| cluster.commit_all(pair()).first);
    cluster.run_for(seconds(1));
    for first in &firsts[1..4] {
        let (spot, _) = cluster.world.find_entry(ReplicaId(A), *first).unwrap();
        cluster.tamper(ALL, |drive| {
            drive.medium.edit(spot, |bytes| bytes[..64].fill(0))
        });
    }

    cluster.damage(ALL, firsts[1] + 1).scrub(F);
    assert_eq!(cluster.run_for(seconds(1)).status(F).damaged_blocks, 1);
}

#[test]
fn nobody_waits_for_a_replica_that_goes_on_resolving_but_never_applies_what_it_recomputes() {
    let mut cluster = with_checkpoints();
    let segment = tables(&cluster, TableKind::SegmentIndex)[0];
    cluster
        .tamper(ALL, |drive| drive.medium.lose_file(segment))
        .stall([B], Lane::Apply)
        .call(B, Call::Scrub);
    cluster.run_until_noted(B, "recomputes", |event| {
        matches!(event, Event::Recomputing(_))
    });

    cluster.call(C, Call::Scrub);
    (0..40).for_each(|_| _ = cluster.run_for(millis(100)).submit(A, transfer(1, 2, 1)));
    assert!(
        cluster
            .replica_events(C)
            .any(|event| matches!(event, Event::Recomputing(_)))
    );
}

#[test]
fn a_primary_that_is_more_than_a_timeout_away_from_the_rest_gives_way() {
    let mut cluster = six();
    for step in 0..100 {
        let delay = millis(200).min(millis(20) * step);
        cluster
            .world
            .network
            .change(replicas(B..=F), replicas([A]), |link| link.delay = delay);
        cluster.run_for(millis(30)).submit(A, transfer(1, 2, 1));
    }
    assert_ne!(cluster.primary(), A);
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
fn a_primary_whose_acks_come_in_bursts_between_long_stalls_gives_way() {
    let mut setup = Setup::of(6);
    setup.tuning.patience = seconds(1);
    let mut cluster = Cluster::led_by(A, setup);
    let pay_for = |cluster: &mut Cluster, tenths| {
        (0..tenths).for_each(|_| _ = cluster.run_for(millis(100)).submit(A, transfer(1, 2, 1)));
    };

    for _ in 0..12 {
        pay_for(
            cluster
                .lose(Messages::of("prepare"))
                .lose(Messages::of("pull")),
            6,
        );
        pay_for(cluster.heal(), 4);
    }
    assert_ne!(cluster.primary(), A);
}

#[test]
fn a_mute_source_is_not_waited_for_all_over_again_for_each_derived_block_that_is_lost() {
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
        it.noted(|event| matches!(event, Event::Recomputing(_)))
    });

    let began = cluster.world.now();
    cluster.run_until("it goes further", |it| {
        it.noted(|event| *event == Event::Recomputing(Position(0)))
    });
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 4);
}

#[test]
fn a_backup_that_is_far_behind_does_not_spend_the_primarys_patience_on_sources_that_give_nothing() {
    for duds in [[B, C], [B, D], [B, E], [C, D], [C, E], [D, E]] {
        let mut setup = Setup::of(6);
        setup.tuning.window_blocks = 16;
        let mut cluster = Cluster::led_by(A, setup);
        cluster
            .crash([F])
            .pass_blocks(8)
            .lose(Messages::of("pulled").from(duds))
            .lose(Messages::of("heartbeat").to([F]));
        let timeout = cluster
            .start([F])
            .run_for(millis(200))
            .world
            .setup
            .tuning
            .timeout;

        cluster.lift("heartbeat").run_for(timeout * 3);
        assert_eq!(
            cluster.status(F).durable,
            cluster.status(A).durable,
            "{duds:?}"
        );
    }
}

#[test]
fn a_long_row_with_no_header_is_given_in_time_by_disks_that_are_slow() {
    let mut cluster = Cluster::led_by(
        A,
        Setup {
            disk_latency: millis(4),
            ..Setup::of(6)
        },
    );
    let last = cluster.pass_blocks(180).commit_all(pair()).first;
    cluster
        .run_for(seconds(1))
        .damage([F], last)
        .damage(A..=E, last + 1)
        .tamper(ALL, |drive| {
            (0..=181).for_each(|index| {
                drive
                    .medium
                    .edit((FileName::LogFile(0), index), |it| it[..64].fill(0))
            });
        });

    let began = cluster.world.now();
    cluster.call(
        F,
        Call::Read(
            Caller::Operator,
            Query::Log {
                after: Position(last.0 - 1),
                limit: 1,
            },
        ),
    );
    cluster.run_until_noted(F, "splices it", |event| {
        *event == Event::Spliced(Address::Log(181))
    });
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.timeout * 8);
}

#[test]
fn if_every_link_is_that_slow_each_replica_gives_way_only_once() {
    let mut cluster = six();
    cluster
        .world
        .network
        .change(replicas(ALL), replicas(ALL), |link| link.delay = millis(70));

    let view = cluster.run_for(seconds(40)).status(A).view;
    assert_eq!(cluster.run_for(seconds(10)).status(A).view, view);
}

#[test]
fn a_spare_superblock_whose_twins_both_missed_a_write_is_written_anew() {
    let mut cluster = six();
    let before = cluster.snapshot(F);
    cluster
        .stop([A])
        .pass_blocks(2)
        .assert_converges()
        .run_for(seconds(1));

    cluster
        .tamper([F], |drive| {
            drive
                .medium
                .roll_back(&before.medium, |file| file == FileName::SpareSuperblock)
        })
        .scrub(F);
    assert!(
        cluster
            .world
            .drive(ReplicaId(F))
            .medium
            .superblock_is_whole()
    );
}

#[test]
fn a_replica_with_no_state_machine_does_not_wait_long_for_a_peer_that_is_slow_to_recompute() {
    let mut cluster = six_tiny();
    let manifests = tables(
        cluster.pass_blocks(124).run_for(seconds(1)),
        TableKind::Manifest,
    );
    cluster.crash(ALL).tamper(ALL, |drive| {
        manifests
            .iter()
            .for_each(|&file| drive.medium.lose_file(file))
    });
    cluster.start(ALL).run_until("one recomputes", |it| {
        it.noted(|event| matches!(event, Event::Recomputing(_)))
    });
    let first = cluster.world.replica_events.last().unwrap().0.0;

    let began = cluster.world.now();
    let others = cluster.all_but([first]);
    cluster.slow_disk([first], 100).assert_served_by(others);
    assert!(cluster.world.now() - began < seconds(2));
}

#[test]
fn two_candidates_with_bad_links_do_not_hand_the_view_change_back_and_forth() {
    let mut cluster = six();
    cluster.strand(A, [D, E], transfer(1, 2, 7));
    // B and C each hear at once that the other has given up. That lets them campaign again before
    // the other replicas, which must wait for a timeout.
    cluster
        .lose(Messages::of("request-blocks").from([B, C]))
        .lose(Messages::of("resign").to([D, E, F]))
        .stop([A]);

    let began = cluster.world.now();
    assert!(cluster.primary() >= D && cluster.world.now() - began < seconds(2));
}

#[test]
fn two_candidates_whose_superblocks_hang_do_not_hand_the_view_change_back_and_forth() {
    let mut cluster = six();
    cluster
        .stall([B, C], Lane::Superblock)
        .lose(Messages::of("resign").to([A, D, E, F]))
        .reboot([A]);
    cluster.lose(Messages::of("pre-vote").from([A]));

    let began = cluster.world.now();
    assert!(cluster.primary() >= D && cluster.world.now() - began < seconds(2));
}

/// Sends steady payments for this long, while every `Prepare` from the given replicas is lost.
fn paying_while_pushes_are_lost(from: impl IntoIterator<Item = u8>, span_seconds: u64) -> Cluster {
    let mut cluster = six();
    cluster.lose(Messages::of("prepare").from(from));
    for _ in 0..span_seconds * 25 {
        cluster.submit(F, transfer(1, 2, 1));
        cluster.run_for(millis(40));
    }
    cluster
}

#[test]
fn a_primary_whose_batches_must_all_be_pulled_gives_way() {
    let mut cluster = paying_while_pushes_are_lost([A], 8);
    assert_ne!(cluster.primary(), A);
    cluster.assert_serves();
}

#[test]
fn if_every_primarys_batches_must_be_pulled_they_give_way_ever_more_slowly() {
    let cluster = paying_while_pushes_are_lost(ALL, 40);
    let views = cluster.status(F).counters.views;
    assert!((2..=12).contains(&views), "{views} views");
}
