//! What the operator's consent to a loss covers.

use mendlog_base::Level;

use super::*;

/// A cluster that has pruned two payments, which are in different parts of the log.
fn with_two_pruned_payments(level: Level) -> (Cluster, [Paid; 2]) {
    let mut cluster = Cluster::formatted(Setup {
        buckets: 2,
        keep: Duration::ZERO,
        ..Setup::of(6).tiny()
    });
    cluster.install(ALL, level).start(ALL);
    cluster.commit_all((1..=4).map(|id| Operation::Account(mendlog_sim::account(id))));
    let first = cluster.commit_blocks(5).commit(transfer(1, 2, 100));
    let second = cluster.commit_blocks(16).commit(transfer(1, 2, 1));
    while ALL.iter().any(|&it| cluster.status(it).pruned_epochs < 4) {
        cluster.commit_blocks(8).assert_archived();
    }
    cluster.run_for(seconds(1));
    (cluster, [first, second])
}

/// Such a cluster, in which the first payment is lost, and the operator has accepted losses in the
/// epochs of both. Returns the second.
fn after_an_accepted_loss(level: Level) -> (Cluster, Paid) {
    let (mut cluster, [first, second]) = with_two_pruned_payments(level);
    assert_losing_halts(&mut cluster, first);
    accept(&mut cluster);
    (cluster, second)
}

fn lose(cluster: &Cluster, paid: Paid) {
    remove_block(cluster, 0, paid);
    remove_block(cluster, 1, paid);
}

fn after_a_scrub(cluster: &mut Cluster) -> Result<(), Rejection> {
    cluster.scrub(C);
    pay_once(cluster.run_for(seconds(30)))
}

fn assert_losing_halts(cluster: &mut Cluster, paid: Paid) {
    lose(cluster, paid);
    assert!(read_entry(cluster, paid).is_err());
    assert_eq!(
        pay_once(cluster.run_for(seconds(20))),
        Err(Rejection::DataLoss)
    );
}

fn accept(cluster: &mut Cluster) {
    cluster.commit_all([Operation::Control(Control::AcceptArchiveLoss { epochs: 4 })]);
    for _ in 0..20 {
        assert_eq!(pay_once(cluster.run_for(seconds(1))), Ok(()));
    }
}

#[test]
fn a_second_loss_in_the_same_epochs_needs_a_consent_of_its_own() {
    let (mut cluster, second) = after_an_accepted_loss(Level::V5);

    assert_losing_halts(&mut cluster, second);

    accept(&mut cluster);
    assert_eq!(after_a_scrub(cluster.reboot(ALL).assert_serves()), Ok(()));
}

/// Bug K205.
#[test]
fn a_block_that_is_lost_just_after_a_consent_is_not_covered_by_it() {
    let (mut cluster, [first, second]) = with_two_pruned_payments(Level::NEWEST);
    assert_losing_halts(&mut cluster, first);
    set_outage(&mut cluster, Some(OutageCause::Unreachable));
    cluster.commit_all([Operation::Control(Control::AcceptArchiveLoss { epochs: 4 })]);

    lose(cluster.run_for(seconds(1)), second);
    set_outage(&mut cluster, None).run_for(seconds(30));

    assert_eq!(after_a_scrub(&mut cluster), Err(Rejection::DataLoss));
    accept(&mut cluster);
    assert_eq!(after_a_scrub(cluster.reboot(ALL).assert_serves()), Ok(()));
}

#[test]
fn one_consent_covers_an_earlier_loss_that_no_read_has_met() {
    let (mut cluster, [first, second]) = with_two_pruned_payments(Level::NEWEST);
    lose(&cluster, second);
    assert_losing_halts(&mut cluster, first);

    accept(&mut cluster);

    assert_eq!(after_a_scrub(cluster.reboot(ALL).assert_serves()), Ok(()));
}

#[test]
fn replaying_a_consent_gives_up_nothing_more() {
    let (mut cluster, second) = after_an_accepted_loss(Level::V5);
    cluster.commit_all([Operation::Control(Control::AcceptArchiveLoss { epochs: 4 })]);
    lose(cluster.run_for(seconds(5)), second);

    cluster.reboot(ALL).run_for(seconds(5));

    assert_eq!(after_a_scrub(&mut cluster), Err(Rejection::DataLoss));
}

#[test]
fn each_store_gets_the_notes_again_and_losing_them_all_asks_again() {
    let (mut cluster, _) = after_an_accepted_loss(Level::V5);
    for nth in [0, 1] {
        assert!(!cluster.bucket(nth).remove("/lost/").is_empty());
        assert_eq!(after_a_scrub(&mut cluster), Ok(()));
    }

    cluster.bucket(0).remove("/lost/");
    cluster.bucket(1).remove("/lost/");

    assert_eq!(after_a_scrub(&mut cluster), Err(Rejection::DataLoss));
    accept(&mut cluster);
}
