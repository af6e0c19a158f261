//! The quorum rules in clusters of one, three, five and six replicas.

use mendlog_base::ReplicaId;
use mendlog_replica::{Call, Event, WaitKind};
use mendlog_sim::{Cluster, Corruption, Messages, Paid, Setup, millis, seconds, transfer};
use mendlog_store::{BLOCK_SIZE, FileName};

/// Starts a cluster led by replica 0, and stops all but a bare majority. Returns the cluster and
/// the numbers of the replicas that are still up.
fn bare_majority(replicas: u8) -> (Cluster, Vec<u8>) {
    let mut cluster = Cluster::led_by(0, Setup::of(replicas));
    cluster.stop(replicas / 2 + 1..replicas);
    (cluster, (0..=replicas / 2).collect())
}

#[test]
fn a_majority_serves_and_one_fewer_does_not() {
    for replicas in [3, 5, 6] {
        let (mut cluster, _) = bare_majority(replicas);
        let x = cluster.commit(transfer(1, 2, 100));

        cluster
            .stop([0])
            .assert_refuses_writes()
            .assert_refuses_reads();
        // At an odd size, the replica that has restarted could be the only one to have acknowledged
        // an entry, so one more must answer.
        cluster.start([replicas - 1]);
        if replicas % 2 == 1 {
            cluster.assert_refuses_writes().start([0]);
        }
        cluster.assert_serves().assert_holds(x);
    }
}

#[test]
fn an_empty_disk_does_not_make_up_a_majority() {
    for replicas in [3, 5, 6] {
        let (mut cluster, holders) = bare_majority(replicas);
        let x = cluster.commit_and_crash(0, transfer(1, 2, 100));
        let wiped = holders[(replicas as usize - 1) / 2..].to_vec();

        cluster.crash(holders.clone()).wipe(wiped.clone());
        cluster
            .start(cluster.all_but(holders))
            .start(wiped)
            .assert_refuses_writes();
        cluster
            .start(cluster.all())
            .accept_log_of_three()
            .assert_converges()
            .assert_holds(x);
    }
}

#[test]
fn an_old_disk_in_a_cold_start_of_all_loses_nothing() {
    for replicas in [3, 5, 6] {
        for old in 0..=replicas / 2 {
            let (mut cluster, _) = bare_majority(replicas);
            let before = cluster.disk_image(old);
            let x = cluster.commit_and_crash(0, transfer(1, 2, 100));

            cluster.crash(cluster.all()).roll_back(old, &before);
            cluster.start(cluster.all()).assert_serves().assert_holds(x);
        }
    }
}

#[test]
fn one_intact_copy_is_enough_and_none_is_refused() {
    for replicas in [1, 3, 5, 6] {
        let mut cluster = Cluster::of(replicas);
        let x = cluster.commit(transfer(1, 2, 100));
        let all = cluster.all();
        cluster
            .assert_converges()
            .crash(all.clone())
            .damage(all.clone(), x.position);

        cluster.start(all).assert_refuses_writes();
        cluster
            .put_back([replicas - 1], x.position)
            .assert_serves()
            .assert_repairs()
            .assert_holds(x);
    }
}

#[test]
fn a_lone_replica_whose_disk_is_wiped_does_not_found_a_new_cluster() {
    let mut cluster = Cluster::of(1);

    cluster
        .wipe([0])
        .start([0])
        .assert_refuses_writes()
        .assert_refuses_reads();
    assert!(cluster.has_event(|event| *event == Event::Empty));
}

/// Commits a payment on a bare majority, stops everyone, and rolls the last of the majority back.
/// Returns the payment, and the other replicas of the majority.
fn roll_one_back(cluster: &mut Cluster, holders: &[u8]) -> (Paid, Vec<u8>) {
    let (&old, intact) = holders.split_last().unwrap();
    let before = cluster.disk_image(old);
    let x = cluster.commit_and_crash(0, transfer(1, 2, 100));
    cluster.crash(cluster.all()).roll_back(old, &before);
    (x, intact.to_vec())
}

#[test]
fn a_majority_that_shares_only_an_old_disk_with_the_holders_waits() {
    for replicas in [3, 5] {
        let (mut cluster, holders) = bare_majority(replicas);
        let (x, intact) = roll_one_back(&mut cluster, &holders);

        cluster
            .start(cluster.all_but(intact.clone()))
            .assert_refuses_writes();
        cluster.start([intact[0]]).assert_serves().assert_holds(x);
    }
}

#[test]
fn a_holder_that_reports_but_supplies_no_blocks_is_waited_for_beside_an_old_disk() {
    let (mut cluster, holders) = bare_majority(3);
    let (x, intact) = roll_one_back(&mut cluster, &holders);

    cluster
        .lose(Messages::of("blocks").from(intact))
        .nominate(2);
    cluster.start(cluster.all()).run_for(seconds(10));
    assert!(cluster.has_event(|event| matches!(event, Event::SetAside(_))));
    assert_eq!(cluster.leader(), None);
    assert_eq!(cluster.find_wait(WaitKind::Log), None);
    cluster.heal().assert_serves().assert_holds(x);
}

#[test]
fn rule_3_three_replicas_wait_if_one_disk_is_old_and_another_is_empty() {
    let (mut cluster, _) = bare_majority(3);
    let old = cluster.disk_image(1);
    let x = cluster.commit(transfer(1, 2, 100));
    let current = cluster.crash(0..3).disk_image(1);

    cluster.roll_back(1, &old).wipe([0]);
    cluster.start(0..3).assert_waits(WaitKind::Log);
    let trouble = cluster.status(2).trouble;
    assert!(trouble.contains("has been rolled back"), "{trouble}");
    cluster.reboot(0..3).assert_waits(WaitKind::Log);
    cluster
        .roll_back(1, &current)
        .start([1])
        .run_for(seconds(5));
    cluster.accept_log().assert_converges().assert_holds(x);
}

#[test]
fn a_holder_whose_last_block_is_lost_is_not_set_aside_beside_an_old_disk() {
    let (mut cluster, _) = bare_majority(3);
    let before = cluster.disk_image(1);
    // Keep the acks from the primary, so that no disk shows the payments to be committed.
    cluster.lose(Messages::of("prepare-ok"));
    for amount in [100, 7] {
        cluster.submit(0, transfer(1, 2, amount));
        cluster.run_for(millis(20));
    }
    let last = cluster.status(0).durable;
    cluster
        .crash(0..3)
        .heal()
        .roll_back(1, &before)
        .damage([0], last);

    cluster.start(0..3).assert_refuses_writes();
    assert_eq!(cluster.find_wait(WaitKind::Log), None);
    cluster.put_back([0], last).assert_serves();
}

#[test]
fn rule_3_a_damaged_last_block_is_not_dropped_beside_an_old_disk_if_its_records_are_lost() {
    for replicas in [3, 5, 6] {
        let (mut cluster, holders) = bare_majority(replicas);
        let before = cluster.run_for(seconds(1)).disk_image(0);
        // Every backup acks before it is asked to record the commit, so that takes a side record.
        let request = cluster.request(transfer(1, 2, 100));
        cluster.hold(Messages::of("prepare-ok"));
        cluster.lose(Messages::of("record-with-ack"));
        let token = cluster.call(0, Call::Write(request.clone()));
        cluster.run_for(millis(10));
        cluster.release(Messages::of("prepare-ok")).heal();
        assert!(cluster.response(token).is_ok());
        let x = Paid::of(&request, cluster.world.truth.commit_position());

        let damaged = holders[1..].to_vec();
        cluster
            .crash(holders)
            .roll_back(0, &before)
            .damage(damaged.clone(), x.position)
            .tamper(damaged, |it| it.medium.lose_file(FileName::SideRecords));
        cluster.start(cluster.all()).assert_refuses_writes();
        if replicas < 6 {
            let trouble = cluster.assert_waits(WaitKind::Log).status(0).trouble;
            assert!(trouble.contains("has been rolled back"), "{trouble}");
        }
        cluster.put_back([1], x.position);
        cluster.assert_serves().assert_holds(x);
    }
}

#[test]
fn a_payment_is_kept_if_one_holder_is_old_and_the_others_have_lost_their_superblocks() {
    for replicas in [3, 5] {
        for candidate in 0..replicas {
            let (mut cluster, holders) = bare_majority(replicas);
            let (x, intact) = roll_one_back(&mut cluster, &holders);

            cluster.lose_superblocks(intact).nominate(candidate);
            cluster
                .start(cluster.all())
                .accept_log()
                .run_for(seconds(5))
                .heal();
            cluster.assert_serves().assert_repairs().assert_holds(x);
        }
    }
}

#[test]
fn a_holder_that_has_lost_its_superblock_still_reports_its_log_after_a_restart() {
    let (mut cluster, holders) = bare_majority(3);
    let (x, intact) = roll_one_back(&mut cluster, &holders);

    // The holder joins, and writes a superblock that records no log.
    cluster
        .lose_superblocks(intact)
        .lose(Messages::of("do-view-change"));
    cluster.start(0..3).run_for(seconds(2)).crash(0..3).heal();
    cluster
        .start(0..3)
        .accept_log()
        .assert_serves()
        .assert_holds(x);
}

#[test]
fn a_holder_that_has_lost_its_superblock_keeps_a_view_that_no_other_disk_remembers() {
    for candidate in 0..3 {
        let mut cluster = Cluster::led_by(0, Setup::of(3));
        let before = cluster.run_for(millis(200)).disk_image(1);
        // Replica 2 is left with another entry, from a view that the other two then abandon.
        cluster.nominate(2).stop([0]).run_until_leading(2).heal();
        cluster.start([0]).assert_converges();
        cluster.write_uncommitted(2, [], transfer(1, 2, 7));
        cluster.crash([2]).heal();
        let x = cluster.commit(transfer(1, 2, 100));
        cluster.crash(0..3).roll_back(1, &before);

        cluster.lose_superblocks([0]).nominate(candidate);
        cluster.start(0..3).accept_log().run_for(seconds(5)).heal();
        cluster.assert_serves().assert_repairs().assert_holds(x);
    }
}

#[test]
fn a_holder_that_has_lost_its_superblock_waits_for_a_log_that_it_cannot_read_at_first() {
    let (mut cluster, holders) = bare_majority(3);
    let before = cluster.commit_blocks(3).disk_image(1);
    let x = cluster.commit_and_crash(0, transfer(1, 2, 100));
    cluster.crash(holders).roll_back(1, &before);
    let (block, _) = cluster.world.find_entry(ReplicaId(0), x.position).unwrap();

    cluster
        .lose_superblocks([0])
        .damage_block([0], block, Corruption::Unreadable);
    cluster.start(0..3).run_for(seconds(5));
    cluster.put_back([0], x.position).accept_log();
    cluster.assert_serves().assert_holds(x);
}

#[test]
fn a_holder_that_has_lost_its_superblock_keeps_a_payment_whose_block_is_damaged_elsewhere() {
    // Bytes of the header, and one of the padding.
    for byte in [0, 20, 40, 60, BLOCK_SIZE - 1] {
        for candidate in 0..3 {
            let (mut cluster, holders) = bare_majority(3);
            let (x, intact) = roll_one_back(&mut cluster, &holders);
            let (block, _) = cluster.world.find_entry(ReplicaId(0), x.position).unwrap();

            cluster.lose_superblocks(intact).tamper([0], |drive| {
                drive.medium.edit(block, |bytes| bytes[byte] ^= 1)
            });
            cluster.nominate(candidate);
            cluster.start(0..3).accept_log().run_for(seconds(5)).heal();
            cluster.assert_serves().assert_repairs().assert_holds(x);
        }
    }
}

#[test]
fn a_deposed_primarys_tail_does_not_come_back_when_it_loses_its_superblock() {
    for replicas in [3, 5] {
        for candidate in 0..replicas {
            let mut cluster = Cluster::led_by(0, Setup::of(replicas));
            let tail = [1, 2, 3, 4].map(|it| cluster.write_uncommitted(0, [], transfer(1, 2, it)));
            let primary = cluster.crash([0]).heal().primary();
            let x = cluster
                .settle()
                .commit_and_crash(primary, transfer(1, 2, 100));

            cluster.crash(cluster.all()).lose_superblocks([0]);
            cluster.nominate(candidate);
            cluster
                .start(cluster.all())
                .accept_log_of_three()
                .run_for(seconds(5))
                .heal();
            cluster.assert_serves().assert_repairs().assert_holds(x);
            assert_eq!(cluster.position_of(tail[0].transfer.id), None);
        }
    }
}

#[test]
fn an_empty_replica_that_has_skipped_past_its_old_log_does_not_hold_up_a_cold_start() {
    let setup = Setup {
        buckets: 1,
        keep: seconds(0),
        ..Setup::of(3).tiny()
    };
    let mut cluster = Cluster::led_by(0, setup);
    cluster.commit_blocks(3).assert_converges().stop([2]);
    while cluster.status(0).pruned_epochs < 2 || cluster.status(1).pruned_epochs < 2 {
        cluster.commit_blocks(4).run_for(millis(500));
    }
    let x = cluster.commit(transfer(1, 2, 100));
    // The view starts after the last checkpoint, so replica 2 skips to that without installing it.
    let mut status = cluster.commit_blocks(1).run_for(seconds(1)).status(0);
    if status.checkpoint == status.commit {
        status = cluster.commit_blocks(1).run_for(seconds(1)).status(0);
    }
    assert!(status.checkpoint < status.commit);
    cluster.reboot([0]).heal().lose_superblocks([2]);
    cluster
        .lose(Messages::of("pulled").to([2]))
        .start([2])
        .accept_log();
    cluster.run_until("replica 2 takes a checkpoint", |it| {
        let mut events = it.replica_events(2);
        events.any(|event| matches!(event, Event::StateTransferStarted(_)))
    });

    cluster.settle().nominate(0).reboot([0, 1]).accept_log();
    cluster.assert_served_by([0, 1]).heal().assert_holds(x);
}

#[test]
fn the_same_holds_if_every_commit_is_recorded() {
    mendlog_sim::with_commit_records(&[
        an_empty_disk_does_not_make_up_a_majority,
        an_old_disk_in_a_cold_start_of_all_loses_nothing,
        a_majority_that_shares_only_an_old_disk_with_the_holders_waits,
        a_holder_that_reports_but_supplies_no_blocks_is_waited_for_beside_an_old_disk,
        a_payment_is_kept_if_one_holder_is_old_and_the_others_have_lost_their_superblocks,
        a_holder_that_has_lost_its_superblock_still_reports_its_log_after_a_restart,
        a_holder_that_has_lost_its_superblock_waits_for_a_log_that_it_cannot_read_at_first,
        a_holder_that_has_lost_its_superblock_keeps_a_payment_whose_block_is_damaged_elsewhere,
        a_deposed_primarys_tail_does_not_come_back_when_it_loses_its_superblock,
    ]);
}

#[test]
fn the_simulated_operator_ends_the_wait_of_three_replicas_for_a_block_that_is_intact_nowhere() {
    let mut cluster = Cluster::led_by(0, Setup::of(3));
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.settle().crash([1, 2]).submit(0, transfer(1, 2, 5));
    cluster
        .run_for(millis(20))
        .crash([0])
        .damage([0], x.position + 1);

    cluster.start(0..3).assert_waits(WaitKind::Log);
    let (_, wait) = cluster.find_wait(WaitKind::Log).unwrap();
    assert!(wait.doubt.contains("intact nowhere"), "{wait}");

    cluster.always_end_waits(WaitKind::Log).assert_holds(x);
}
