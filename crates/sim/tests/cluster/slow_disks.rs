//! A slow disk that every majority needs: payments go on at its pace, and the status names it.

use std::time::Duration;

use mendlog_ledger::{AccountId, Caller, Operation};
use mendlog_replica::{Call, Event, Lane};
use mendlog_sim::{Cluster, Messages, Setup, millis, seconds, transfer};
use mendlog_state::Query;

use crate::fixtures::*;

/// Six replicas led by A, of which E and F are down.
fn four() -> Cluster {
    let mut cluster = six();
    cluster.run_for(seconds(2)).stop([E, F]).run_for(seconds(1));
    cluster
}

fn read() -> Call {
    Call::Read(Caller::Operator, Query::Accounts(vec![AccountId(1)]))
}

/// Sends four payments and four reads a second through these replicas for 30 s, each only once.
/// Returns how many calls failed.
fn failed_calls(cluster: &mut Cluster, through: &[u8]) -> usize {
    let mut calls = Vec::new();
    for &replica in through.iter().cycle().take(120) {
        calls.push(cluster.submit(replica, transfer(1, 2, 1)));
        calls.push(cluster.call(replica, read()));
        cluster.run_for(millis(250));
    }
    calls.retain(|&call| cluster.response(call).is_err());
    calls.len()
}

/// How many views have started since the cluster was created.
fn views(cluster: &Cluster) -> usize {
    let events = cluster.world.replica_events.iter();
    events
        .filter(|(_, event)| matches!(event, Event::Leading { .. }))
        .count()
}

#[test]
fn one_slow_disk_among_four_fails_no_call_and_changes_no_view() {
    for slow in [A, B, D] {
        for flush in [20, 60, 150, 350, 450] {
            let mut cluster = four();
            cluster.slow_flushes([slow], millis(flush));

            let failed = failed_calls(&mut cluster, &[A, B, C, D]);
            assert_eq!((failed, views(&cluster)), (0, 1), "{slow}, {flush} ms");
        }
    }
}

#[test]
fn a_slow_disk_limits_the_wait_and_not_the_rate() {
    for slow in [A, C] {
        let mut cluster = four();
        cluster.slow_flushes([slow], millis(350));
        // The windows have a few round trips in which to widen to 4,000 transfers a second.
        let failed = [(); 3].map(|()| {
            let mut calls = Vec::new();
            for replica in [A, B, C, D].into_iter().cycle().take(400) {
                let transfers = vec![Operation::Transfer(transfer(1, 2, 1)); 100];
                let request = cluster.request_all(transfers);
                calls.push(cluster.call(replica, Call::Write(request)));
                cluster.run_for(millis(25));
            }
            calls.retain(|&call| cluster.response(call).is_err());
            calls.len()
        });
        assert_eq!(failed[1..], [0, 0], "{slow}: {failed:?}");
    }
}

#[test]
fn one_commit_that_outlasts_a_call_does_not_close_the_window_for_good() {
    let mut cluster = four();
    cluster.slow_flushes([C], seconds(2)).commit_blocks(2);
    cluster.slow_flushes([C], millis(450)).commit_blocks(8);

    assert_eq!(failed_calls(&mut cluster, &[A, B, C, D]), 0);
}

#[test]
fn three_or_more_slow_disks_among_six_fail_no_call_and_change_no_view() {
    for slow in [&[A, B, C][..], &[D, E, F], &ALL] {
        let mut cluster = six();
        cluster.run_for(seconds(2));
        cluster.slow_flushes(slow.to_vec(), millis(300));

        let failed = failed_calls(&mut cluster, &ALL);
        assert_eq!((failed, views(&cluster)), (0, 1), "{slow:?}");
    }
}

#[test]
fn a_disk_that_is_too_slow_for_one_call_still_commits_its_retries() {
    for slow in [A, C] {
        let mut cluster = four();
        cluster.slow_flushes([slow], seconds(2)).commit_blocks(5);
        assert_eq!(views(&cluster), 1);
    }
}

#[test]
fn a_slow_disk_is_waited_for_if_the_spare_replicas_cannot_acknowledge() {
    type Fault = fn(&mut Cluster) -> &mut Cluster;
    let faults: [(&str, Fault); 4] = [
        ("hung", |it| it.stall([E, F], Lane::Superblock)),
        ("deaf", |it| it.cut([A, B, C, D], [E, F])),
        ("full", |it| it.leave_room([E, F], 0)),
        ("empty", |it| {
            it.lose(Messages::of("pulled").to([E]));
            it.stop([F]).wipe([E]).start([E])
        }),
    ];
    for (name, fault) in faults {
        let mut cluster = six();
        fault(cluster.run_for(seconds(2))).run_for(seconds(1));
        cluster.slow_flushes([C], millis(350));

        let failed = failed_calls(&mut cluster, &[A, B, C, D]);
        assert_eq!((failed, views(&cluster)), (0, 1), "{name}");
    }
}

#[test]
fn a_spare_replica_that_only_seems_able_to_acknowledge_costs_one_view_change() {
    for slow in [A, C] {
        let mut cluster = six();
        cluster.run_for(seconds(2)).stop([F]);
        for kind in ["prepare-ok", "do-view-change"] {
            cluster.lose(Messages::of(kind).from([E]));
        }
        cluster.lose(Messages::of("pre-vote").from([E]));
        cluster.slow_flushes([slow], millis(350));

        let failed = [(); 2].map(|()| failed_calls(&mut cluster, &[A, B, C, D]));
        assert_eq!((failed[1], views(&cluster)), (0, 2), "{slow}: {failed:?}");
    }
}

#[test]
fn one_view_change_is_enough_when_the_new_majority_needs_a_slow_disk() {
    for slow in [B, C, E] {
        for flush in [60, 350, 1000] {
            let mut cluster = six();
            cluster.run_for(seconds(2)).stop([F]);
            cluster.slow_flushes([slow], millis(flush)).commit_blocks(3);

            let began = cluster.world.now();
            cluster.crash([A]).commit(transfer(1, 2, 1));
            let took = cluster.world.now() - began;
            assert!(
                took < millis(1000 + 30 * flush),
                "{slow}, {flush} ms: {took:?}"
            );
            assert_eq!(views(&cluster), 2, "{slow}, {flush} ms");
        }
    }
}

#[test]
fn a_cold_start_that_needs_a_slow_disk_serves() {
    for (replicas, up) in [(6, &[A, B, C, D][..]), (5, &[A, B, C, D]), (3, &[A, B, C])] {
        for slow in [A, C] {
            let mut cluster = Cluster::of(replicas);
            let paid = cluster.commit(transfer(1, 2, 100));
            cluster.crash(0..replicas).slow_flushes([slow], millis(450));

            cluster
                .start(up.to_vec())
                .assert_serves()
                .assert_holds(paid);
            assert!(views(&cluster) <= 3, "{replicas}, {slow}");
        }
    }
}

#[test]
fn every_status_names_a_slow_disk_until_it_is_quick_again() {
    let mut cluster = four();
    cluster.slow_flushes([C], millis(350)).commit_blocks(4);
    for replica in [A, B, C, D] {
        let status = cluster.run_for(seconds(2)).status(replica);
        let [notice] = &status.notices[..] else {
            panic!("{:?}", status.notices)
        };
        assert!(
            notice.starts_with("the disk of replica 2 is slow"),
            "{notice}"
        );
        assert_eq!(status.trouble, "");
    }

    cluster.slow_flushes([C], Duration::ZERO).commit_blocks(4);
    assert_eq!(cluster.run_for(seconds(2)).status(A).notices, [""; 0]);
}

#[test]
fn the_status_blames_the_disk_that_holds_up_a_view_change() {
    let mut cluster = six();
    cluster.run_for(seconds(2)).slow_flushes([C], seconds(1));

    let status = cluster.stop([A, F]).run_for(millis(1500)).status(D);
    let expected = "waiting for the slow or failing disks of replicas {2}";
    assert!(status.trouble.contains(expected), "{}", status.trouble);
}

#[test]
fn a_hung_disk_among_four_stops_no_read_and_is_named() {
    for hung in [A, C] {
        let mut cluster = four();
        cluster
            .stall([hung], Lane::Log)
            .submit(B, transfer(1, 2, 1));

        assert!(cluster.run_for(seconds(20)).ask(B, read()).is_ok());
        let notices = cluster.status(B).notices.concat();
        let expected = format!("the disk of replica {hung} has not finished a write");
        assert!(notices.contains(&expected), "{notices}");
        cluster.start([E]).assert_serves();
    }
}

#[test]
fn a_primary_does_not_wait_for_a_slow_disk_that_another_primary_would_not_need() {
    for stalls in [false, true] {
        let mut cluster = six();
        cluster.run_for(seconds(2)).stop([F]);
        cluster.cut([A], [E]).cut([E], [A]).run_for(seconds(1));
        match stalls {
            true => cluster.stall([D], Lane::Log),
            false => cluster.slow_flushes([D], seconds(1)),
        };

        let began = cluster.world.now();
        cluster.assert_served_by([B, C]);
        assert_ne!(cluster.primary(), A);
        assert!(cluster.world.now() - began < seconds(3));
    }
}

#[test]
fn a_dead_or_frozen_primary_is_replaced_as_soon_beside_a_slow_disk_that_is_not_needed() {
    for is_dead in [false, true] {
        let mut cluster = six();
        cluster.run_for(seconds(2)).slow_flushes([D], millis(350));
        cluster.commit_blocks(3);
        match is_dead {
            true => cluster.crash([A]),
            false => cluster.pause([A]),
        };

        let call = cluster.submit(F, transfer(1, 2, 1));
        assert!(cluster.run_for(millis(100)).is_answered(call));
        assert!(cluster.response(call).is_ok());
    }
}

#[test]
fn a_primary_that_sends_no_batches_is_replaced_although_a_needed_disk_is_slow() {
    let mut cluster = four();
    cluster.slow_flushes([C], millis(350)).commit_blocks(3);
    for kind in ["prepare", "pulled"] {
        cluster.lose(Messages::of(kind).from([A]));
    }

    cluster.commit(transfer(1, 2, 1));
    assert_ne!(cluster.primary(), A);
}

/// A replica of the previous release reports nothing about its disk.
#[test]
fn the_back_off_alone_lets_payments_go_on_beside_a_slow_disk_that_is_not_reported() {
    let mut cluster = four();
    cluster.lose(Messages::of("disk-pace"));
    cluster.slow_flushes([C], millis(300));

    // Each replica may resign once for lack of progress, and once for its slow batches.
    let failed = [(); 6].map(|()| failed_calls(&mut cluster, &[A, B, C, D]));
    assert_eq!(failed[4..], [0, 0], "{failed:?}");
    assert!(views(&cluster) <= 1 + 4 * 2, "{} views", views(&cluster));
}

/// Bug S390. Only A and D reach everybody, but a view change on these disks takes too long for a named successor to win it.
#[test]
fn the_lead_stops_moving_between_partly_cut_off_replicas_whose_slow_disks_are_not_reported() {
    for (slow, flush) in [(&[A, B, D, E][..], 333), (&[A, D], 170)] {
        let mut cluster = Cluster::led_by(C, Setup::of(6));
        cluster.lose(Messages::of("disk-pace")).run_for(seconds(2));
        cluster.cut([B, E], [C, F]).cut([C, F], [B, E]);
        cluster.slow_flushes(slow.to_vec(), millis(flush));

        let failed = [(); 2].map(|()| failed_calls(&mut cluster, &[A, D]));
        assert_eq!((failed[1], views(&cluster)), (0, 2), "{slow:?}: {failed:?}");
    }
}
