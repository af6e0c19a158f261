//! What reading the code against the contract found. `journal/review.md` tells each story.

use mendlog_ledger::{Caller, Transfer, TransferKind};
use mendlog_replica::{Call, Event};
use mendlog_sim::{Cluster, Messages, hold, millis, seconds, transfer};
use mendlog_state::Query;
use mendlog_store::{FileName, TableKind};

use crate::found::tables;

#[test]
fn a_backup_refuses_a_rolled_back_primary_that_stands_for_the_same_view_again() {
    let mut cluster = Cluster::of(6);
    let first = cluster.primary();
    let [owner, forgetful, outsider] = [1, 2, 5].map(|turn| (first + turn) % 6);
    let images = [owner, forgetful].map(|replica| (replica, cluster.snapshot(replica)));
    cluster.partition([first, outsider]).run_for(seconds(1));
    let paid = cluster.commit(transfer(1, 2, 100));
    assert_eq!(cluster.leader(), Some(owner));

    // The two rolled-back replicas and the two that missed the view make a majority that knows
    // nothing of it. Only the two backups that stayed up can stop the view from starting again.
    for (replica, image) in &images {
        cluster.roll_back(*replica, image);
    }
    let others = cluster.all_but([owner]);
    cluster.heal().lose(Messages::of("pre-vote").from(others));
    cluster.start([owner, forgetful]).run_for(seconds(2));

    cluster.heal().assert_converges().assert_holds(paid);
}

#[test]
fn a_primary_is_replaced_even_when_a_round_trip_takes_longer_than_the_timeout() {
    let mut cluster = Cluster::of(6);
    let (everyone, delay) = (
        cluster.world.setup.everyone(),
        cluster.world.setup.tuning.timeout * 2 / 3,
    );
    cluster
        .world
        .network
        .change(everyone, everyone, |link| link.delay = delay);
    let primary = cluster.assert_serves().primary();

    cluster.stop([primary]).assert_serves();
}

#[test]
fn a_head_is_regrown_past_damage_when_every_superblock_file_is_gone() {
    let mut cluster = Cluster::of(6);
    let paid: Vec<_> = (0..7)
        .map(|_| cluster.commit(transfer(1, 2, 100)))
        .collect();
    let all = cluster.assert_converges().all();
    cluster.crash(all.clone()).tamper(all.clone(), |drive| {
        drive.medium.lose_file(FileName::Superblock)
    });
    for replica in all.clone() {
        cluster.damage([replica], paid[usize::from(replica)].position);
    }

    cluster
        .may_be_empty(all.clone())
        .start(all)
        .assert_mends()
        .assert_holds(paid[6]);
    assert!(!cluster.noted(|event| *event == Event::Empty));
}

#[test]
fn a_replica_unsure_of_its_head_counts_only_beside_a_log_as_long_as_it_may_have_held() {
    let mut cluster = Cluster::of(6);
    let paid = cluster.stop([4, 5]).commit(transfer(1, 2, 100));
    cluster
        .crash([0, 1, 2, 3])
        .damage([1, 2, 3], paid.position)
        .may_be_empty([1, 2, 3]);
    cluster.tamper([1, 2, 3], |drive| {
        drive.medium.lose_file(FileName::Superblock)
    });

    cluster.start([1, 2, 3, 4, 5]).assert_refuses_writes();
    cluster
        .crash([1, 2, 3])
        .start([1, 2, 3])
        .assert_refuses_writes();
    cluster.start([0]).assert_mends().assert_holds(paid);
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
        it.noted(|event| matches!(event, Event::Lost(_)))
    });
    cluster
        .assert_served_by(others)
        .heal()
        .assert_mends()
        .assert_holds(paid);
}

#[test]
fn reads_do_not_wait_for_a_write_to_end_a_view_that_has_too_few_confirmed_replicas() {
    let mut cluster = Cluster::of(6);
    let (paid, all) = (cluster.commit(transfer(1, 2, 100)), cluster.all());
    // Replica 5 is counted in the cold start, so the primary expects it to be confirmed. But it
    // never receives the log.
    cluster
        .crash(all.clone())
        .wipe([5])
        .lose(Messages::of("pulled").to([5]));
    cluster
        .lose(Messages::of("pre-vote").from([5]))
        .start(all)
        .assert_serves();
    let primary = cluster.primary();
    let backups = cluster.all_but([primary, 5]);

    cluster
        .stop(backups[..3].to_vec())
        .start(backups[..2].to_vec());
    assert_eq!(cluster.balance(2), paid.transfer.amount as i64 + 1);
}

#[test]
fn a_primary_that_replays_its_log_does_not_expire_a_hold_that_it_has_yet_to_see_closed() {
    let mut cluster = Cluster::of(1);
    let held = cluster.commit(hold(1, 2, 100, 5)).transfer;
    cluster.pass_blocks(600);
    cluster.commit(Transfer {
        kind: TransferKind::Void { hold: held.id },
        ..transfer(1, 2, 100)
    });
    let entries = cluster.run_for(seconds(6)).read_log().len();

    let segment = tables(&cluster, TableKind::SegmentIndex)[0];
    cluster
        .tamper([0], |drive| drive.medium.lose_file(segment))
        .scrub(0);

    assert!(cluster.noted(|event| matches!(event, Event::Recomputing(_))));
    assert_eq!(
        cluster
            .run_for(seconds(1))
            .assert_converges()
            .read_log()
            .len(),
        entries
    );
}
