//! Basic scenarios, which also serve as examples of what a scripted test can do.

use mendlog_ledger::Operation;
use mendlog_replica::{Call, Event, Lane, Reply};
use mendlog_sim::{Cluster, Messages, Setup, hold, millis, seconds, transfer};

#[test]
fn clusters_of_every_size_pay_and_come_back_from_a_power_cut() {
    for replicas in [1, 3, 5, 6] {
        let mut cluster = Cluster::of(replicas);
        let paid = cluster.commit(transfer(1, 2, 100));
        let all = cluster.all();

        cluster
            .crash(all.clone())
            .start(all)
            .assert_converges()
            .assert_holds(paid);
        assert_eq!(cluster.balance(2), 100);
    }
}

#[test]
fn a_damaged_tail_is_not_mistaken_for_a_gap() {
    let mut cluster = Cluster::of(6);
    cluster.stop([4, 5]);
    let paid = cluster.commit(transfer(1, 2, 100));
    cluster.crash([0, 1, 2, 3]).damage([2, 3], paid.position);

    cluster.start([2, 3, 4, 5]).assert_refuses_writes();
    cluster.start([1]).assert_converges().assert_holds(paid);
}

#[test]
fn an_old_disk_in_a_cold_start_of_four_loses_nothing() {
    let mut cluster = Cluster::of(6);
    let before = cluster.disk_image(3);
    let paid = cluster.stop([4, 5]).commit(transfer(1, 2, 100));
    cluster.crash([0, 1, 2, 3]).roll_back(3, &before);

    cluster
        .start([2, 3, 4, 5])
        .assert_converges()
        .assert_holds(paid);
}

#[test]
fn a_wiped_replica_takes_a_checkpoint_and_then_the_history() {
    let mut cluster = Cluster::with(Setup::of(6).tiny());
    let paid = cluster.commit(transfer(1, 2, 100));
    for _ in 0..40 {
        cluster.commit(transfer(2, 3, 1));
    }

    // Drop the log pulls. Otherwise this short log could be pulled in full before any peer has
    // offered its checkpoint.
    cluster.wipe([5]).lose(Messages::of("pull")).start([5]);
    cluster.run_until("it adopts", |cluster| {
        cluster
            .replica_events(5)
            .any(|event| matches!(event, Event::StateTransferStarted(_)))
    });
    cluster.heal().assert_repairs().assert_holds(paid);
}

#[test]
fn a_write_waits_for_a_fourth_superblock() {
    let mut cluster = Cluster::of(6);
    let primary = cluster.primary();
    let slow = cluster.all_but([primary])[..3].to_vec();
    let token = cluster
        .stall(slow.clone(), Lane::Superblock)
        .submit(primary, transfer(1, 2, 100));
    assert!(!cluster.run_for(millis(100)).is_answered(token));

    cluster.unstall([slow[0]], Lane::Superblock);
    assert!(matches!(cluster.response(token), Ok(Reply::Written(_))));
}

#[test]
fn a_write_waits_for_acks_that_are_held_up() {
    let mut cluster = Cluster::of(6);
    let primary = cluster.primary();
    let request = cluster.request(transfer(1, 2, 100));
    let token = cluster
        .hold(Messages::of("prepare-ok").to([primary]))
        .call(primary, Call::Write(request));
    assert!(!cluster.run_for(millis(100)).is_answered(token));

    cluster.release(Messages::all()).heal();
    assert!(matches!(cluster.response(token), Ok(Reply::Written(_))));
}

#[test]
fn a_hold_expires_across_a_failover() {
    let mut cluster = Cluster::of(6);
    let held = cluster.commit(hold(1, 2, 100, 2));
    let primary = cluster.primary();
    cluster.partition([primary]).run_for(seconds(3)).heal();

    let last = cluster
        .assert_guarantees_hold()
        .read_log()
        .pop()
        .and_then(|entry| entry.result);
    assert!(
        matches!(last, Some((Operation::Transfer(expiry), _)) if expiry.kind.closes() == Some(held.transfer.id))
    );
}

#[test]
fn a_write_that_is_acknowledged_during_the_last_read_of_the_log_is_not_taken_for_lost() {
    // Try a range of delays, so that some writes commit while the primary's grant of the last read
    // is on its way to a distant backup.
    for write_delay in (0..100).step_by(2) {
        let mut cluster = Cluster::of(6);
        let primary = cluster.primary();
        let frontend = (primary + 1) % 6;
        let distant = cluster.all_but([primary, frontend]);
        cluster.delay([primary], distant, millis(20)).delay(
            [frontend],
            [primary],
            millis(write_delay),
        );

        let token = cluster.submit(frontend, transfer(1, 2, 100));
        let log = cluster.read_log();

        if cluster.is_answered(token) {
            assert_eq!(log.len(), 5, "four accounts and the transfer");
        }
        cluster.assert_guarantees_hold();
    }
}

#[test]
fn an_apply_job_that_overtakes_the_one_before_it_applies_nothing() {
    let payments = vec![Operation::Transfer(transfer(1, 2, 1)); 2000];
    let mut cluster = Cluster::led_by(0, Setup::of(3));
    let applied = cluster.status(1).applied;
    cluster.stall([1], Lane::Apply).commit_all(payments.clone());
    // Free the lane while its first job cannot start. That job then waits for the next `unstall`.
    cluster.run_for(millis(30)).world.stalled_job = Some("apply");
    cluster.unstall([1], Lane::Apply).run_for(millis(1));
    cluster.world.stalled_job = None;

    cluster.commit_all(payments);

    assert_eq!(cluster.run_for(millis(100)).status(1).applied, applied);
    cluster
        .unstall([1], Lane::Apply)
        .assert_converges()
        .assert_guarantees_hold();
}
