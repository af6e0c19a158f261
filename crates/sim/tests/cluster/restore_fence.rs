//! After a restore, a transfer that may be older than it runs only if its sender means that.

use mendlog_ledger::{BankId, Caller, Control, Operation, Outcome, Request, Transfer};
use mendlog_offline::restore::Target;
use mendlog_replica::{Call, Rejection, Reply, Unavailability};
use mendlog_sim::{Clock, Cluster, account, mark, seconds, transfer};
use mendlog_state::FirstUse;

use crate::fixtures::*;
use crate::pruning::cut_off_from_archive;
use crate::repeats::{dated, told};
use crate::restore::{to, with_bucket};

/// A payment to an account that is not open, with each kind of ID.
fn every_kind(cluster: &mut Cluster) -> [Request; 4] {
    let random = transfer(1, 9, 5);
    let with_date = Transfer {
        created_at: Some(Clock::TRUE.wall(cluster.world.now())),
        ..random
    };
    let named_by_date = Transfer {
        named_by_date: true,
        ..with_date
    };
    [dated(cluster, random), named_by_date, with_date, random].map(|it| cluster.request(it))
}

/// Restores a ledger that has refused `requests` since its last upload, and opens their account.
fn forget_refusals(cluster: &mut Cluster, requests: &[Request]) -> u64 {
    cut_off_from_archive(cluster.assert_archived(), ALL);
    for request in requests {
        assert_eq!(*cluster.write(request).outcomes, [Outcome::AccountNotFound]);
    }
    cluster.destroy_all_disks();
    cut_off_from_archive(cluster, []).run_for(seconds(1));
    let plan = cluster.restore(&to(Target::End), &[]);
    cluster.world.stops_at_fence = true;
    let opening = [Operation::Account(account(9))];
    cluster.start(ALL).open(&plan).commit_all(opening);
    cluster.settle().status(A).incarnation
}

/// Marks the operator, and the bank of the accounts.
fn mark_both(cluster: &mut Cluster, incarnation: u64) {
    let senders = [Caller::Operator, Caller::Bank(BankId(1))];
    cluster.commit_all(senders.map(|it| Operation::Control(mark(it, incarnation))));
}

fn is_paid(cluster: &mut Cluster, call: Call) -> bool {
    match cluster.ask(B, call) {
        Ok(Reply::Written(receipt)) if *receipt.outcomes == [Outcome::Accepted] => true,
        Err(Rejection::Fenced(_)) => false,
        other => panic!("{other:?}"),
    }
}

fn are_paid(cluster: &mut Cluster, requests: &[Request; 4]) -> [bool; 4] {
    requests.clone().map(|it| is_paid(cluster, Call::Write(it)))
}

#[test]
fn a_queued_retry_of_a_refusal_that_no_source_has_is_not_paid() {
    let mut cluster = with_bucket();
    let kept = cluster.request(transfer(1, 2, 1));
    let first = cluster.write(&kept);
    let queued = every_kind(&mut cluster);
    let incarnation = forget_refusals(&mut cluster, &queued);

    assert_eq!(are_paid(&mut cluster, &queued), [false; 4]);
    assert_eq!(cluster.ask(B, Call::Write(kept)), Ok(Reply::Written(first)));

    // The fence outlasts every process, and is in checkpoints.
    let checkpoint = cluster.status(B).checkpoint;
    while cluster.status(B).checkpoint == checkpoint {
        let new = dated(&mut cluster, transfer(1, 2, 1));
        cluster.commit(new);
    }
    cluster.reboot(ALL).assert_converges();
    assert_eq!(are_paid(&mut cluster, &queued), [false; 4]);

    // Their IDs are unused, so a sender whose records show no refusal can still send them.
    mark_both(&mut cluster, incarnation);
    for request in queued {
        let stale = Call::WriteInIncarnation(request.clone(), 0);
        assert!(!is_paid(&mut cluster, stale));
        let meant = Call::WriteInIncarnation(request, incarnation);
        assert!(is_paid(&mut cluster, meant));
    }
    cluster.assert_guarantees_hold();
}

#[test]
fn new_transfers_pass_by_their_dates_and_undated_ones_once_their_sender_has_reconciled() {
    let mut cluster = with_bucket();
    let queued = every_kind(&mut cluster);
    let incarnation = forget_refusals(&mut cluster, &queued);

    let new = every_kind(&mut cluster);
    assert_eq!(are_paid(&mut cluster, &new), [true, true, false, false]);

    mark_both(&mut cluster, incarnation);
    assert_eq!(are_paid(&mut cluster, &new), [true; 4]);
    for request in &queued[..2] {
        assert!(!is_paid(&mut cluster, Call::Write(request.clone())));
    }
    cluster.assert_guarantees_hold();
}

/// Bug S107.
#[test]
fn a_transfer_that_the_restore_kept_passes_the_fence_and_gets_its_first_outcome() {
    let mut cluster = with_bucket();
    let kept = every_kind(&mut cluster).map(|it| (cluster.write(&it).first, it));
    let queued = every_kind(&mut cluster);
    forget_refusals(&mut cluster, &queued);

    for (position, request) in &kept {
        let again = cluster.request_all(request.operations());
        let first = FirstUse::Same(*position, Outcome::AccountNotFound);
        assert_eq!(told(&mut cluster, B, &again), [first]);

        let mixed = cluster.request_all(request.operations().chain(queued[0].operations()));
        assert!(!is_paid(&mut cluster, Call::Write(mixed)));
    }
    // Under a later date it could be paid, once its first use had left the ID window.
    let named = *kept[1]
        .1
        .operations()
        .next()
        .unwrap()
        .as_transfer()
        .unwrap();
    let redated = cluster.request(Transfer {
        created_at: named.created_at.map(|it| it + mendlog_sim::millis(500)),
        ..named
    });
    assert!(!is_paid(&mut cluster, Call::Write(redated)));
    cluster.assert_guarantees_hold();
}

/// Bug S104.
#[test]
fn two_slow_clocks_among_four_cannot_date_the_fence_before_a_forgotten_refusal() {
    let mut cluster = with_bucket();
    // A clock that is behind the last archived entry would be known to be wrong.
    cut_off_from_archive(cluster.run_for(seconds(40)).assert_archived(), ALL);
    let queued = every_kind(&mut cluster);
    for request in &queued {
        assert_eq!(*cluster.write(request).outcomes, [Outcome::AccountNotFound]);
    }
    cluster.destroy_all_disks();
    cut_off_from_archive(&mut cluster, []).run_for(seconds(1));
    let plan = cluster.restore(&to(Target::End), &[]);
    cluster.world.stops_at_fence = true;
    cluster
        .jump_clock([C, D], -30)
        .start([A, B, C, D])
        .run_for(seconds(5));

    let incarnation = plan.founding.incarnation;
    let open = cluster.request_all([Operation::Control(Control::Open { incarnation })]);
    let in_doubt = Rejection::Unavailable(Unavailability::ClockInDoubt);
    assert_eq!(cluster.ask(B, Call::Write(open)), Err(in_doubt));

    cluster.start([E, F]).open(&plan);
    cluster.commit_all([Operation::Account(account(9))]);
    assert_eq!(are_paid(&mut cluster, &queued), [false; 4]);
}
