//! Denials in the log: once one has been answered, its bank can neither pay nor read, however far
//! behind the replica that it calls, or the primary, may be.

use mendlog_base::ReplicaId;
use mendlog_ledger::{
    BankId, Caller, CertificateSerial, ClientId, Control, Operation, Request, RequestId, Subject,
    Transfer, TransferId,
};
use mendlog_replica::{Call, CallToken, Lane, Rejection, Reply, Unavailability};
use mendlog_sim::{Cluster, millis, seconds, transfer};
use mendlog_state::Query;

use crate::fixtures::*;

const BANK: BankId = BankId(11);
const DENIED: Rejection = Rejection::Unavailable(Unavailability::Denied);

fn set_access(is_allowed: bool) -> [Operation; 1] {
    let subject = Subject::Bank(BANK);
    [Operation::Control(Control::SetAccess {
        subject,
        is_allowed,
    })]
}

fn payment(bank: BankId, number: u64) -> Call {
    let id = RequestId {
        caller: Caller::Bank(bank),
        client: ClientId(77),
        number,
    };
    let payment = Transfer {
        id: TransferId(number.into()),
        ..transfer(1, 2, 1)
    };
    Call::Write(Request::new(id, &[Operation::Transfer(payment)]).unwrap())
}

/// Has the denied bank send a payment and a read to a replica.
fn try_both(cluster: &mut Cluster, replica: u8) -> [CallToken; 2] {
    let read = Call::Read(Caller::Bank(BANK), Query::Limits(Some(BANK)));
    [payment(BANK, 1), read].map(|call| cluster.call(replica, call))
}

#[track_caller]
fn assert_denied(cluster: &mut Cluster, calls: [CallToken; 2]) {
    for call in calls {
        assert_eq!(cluster.response(call).err(), Some(DENIED));
    }
    let query = Query::TransfersFrom(Caller::Bank(BANK), vec![TransferId(1)]);
    let found = cluster.settle().read(query);
    assert!(
        matches!(&found, mendlog_state::Found::Transfers(entries, ..) if entries.is_empty()),
        "the denied bank's payment was logged: {found:?}"
    );
}

#[test]
fn a_denied_bank_gets_nothing_through_a_replica_that_has_not_applied_the_denial() {
    let mut cluster = six();
    cluster.stall([F], Lane::Apply);
    cluster.commit_all(set_access(false));
    let calls = try_both(&mut cluster, F);
    let bystander = cluster.call(F, payment(BankId(12), 1));
    cluster
        .run_for(millis(100))
        .unstall([F], Lane::Apply)
        .run_for(millis(100));

    assert!(cluster.is_answered(bystander));
    assert!(cluster.response(bystander).is_ok());
    assert_denied(&mut cluster, calls);

    cluster.commit_all(set_access(true));
    assert!(cluster.assert_converges().ask(F, payment(BANK, 2)).is_ok());
    cluster.assert_guarantees_hold();
}

#[test]
fn a_new_primary_logs_nothing_for_a_denied_bank_before_it_has_applied_the_denial() {
    let mut cluster = six();
    let backups = cluster.all_but([A]);
    cluster.stall(backups.clone(), Lane::Apply);
    cluster.commit_all(set_access(false));
    cluster.crash([A]);
    cluster.run_until("a new primary", |it| it.leader().is_some_and(|it| it != A));
    let calls = try_both(&mut cluster, F);
    cluster.run_for(millis(100)).unstall(backups, Lane::Apply);

    assert_denied(cluster.start([A]), calls);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_primary_logs_nothing_for_a_denied_bank_after_a_denial_that_it_has_not_applied() {
    let mut cluster = six();
    cluster.stall([A], Lane::Apply);
    let denial = cluster.request_all(set_access(false));
    // A backup would send the open denial again once it had applied it, and so warn the primary.
    cluster.call(A, Call::Write(denial));
    cluster.run_for(millis(50));
    let calls = try_both(&mut cluster, A);
    cluster.run_for(millis(50)).unstall([A], Lane::Apply);

    assert_denied(&mut cluster, calls);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_denial_reaches_a_new_disk_in_a_checkpoint() {
    let mut cluster = six_tiny();
    let denied_at = cluster.commit_all(set_access(false)).first;
    while cluster.status(A).checkpoint <= denied_at {
        cluster.commit_all([Operation::Transfer(transfer(1, 2, 1)); 500]);
    }
    cluster.stop(ALL).start(ALL).settle();
    cluster.stop([F]).wipe([F]).start([F]).assert_converges();

    for replica in [A, F] {
        let calls = try_both(&mut cluster, replica);
        assert_denied(&mut cluster, calls);
    }
    cluster.assert_guarantees_hold();
}

fn serial_of(member: u8) -> CertificateSerial {
    format!("e{member}").parse().unwrap()
}

/// Denies the certificates of `members`, when those of `dialled` have been seen.
fn deny(number: u64, members: &[u8], dialled: &[u8]) -> Call {
    let id = RequestId {
        caller: Caller::Operator,
        client: ClientId(78),
        number,
    };
    let controls = members.iter().map(|&it| {
        Operation::Control(Control::SetAccess {
            subject: Subject::Certificate(serial_of(it)),
            is_allowed: false,
        })
    });
    let request = Request::new(id, &Vec::from_iter(controls)).unwrap();
    let presented = dialled.iter().map(|&it| (ReplicaId(it), serial_of(it)));
    Call::Deny(request, presented.collect())
}

#[test]
fn of_denials_that_were_checked_at_one_revision_only_one_is_logged() {
    let mut cluster = six();
    let start = cluster.assert_converges().status(A).commit;
    // Several calls share each frontend, so that they reach the primary together.
    let calls = [(B, 1), (B, 2), (B, 3), (C, 4), (C, 5)]
        .map(|(at, member)| cluster.call(at, deny(member.into(), &[member], &ALL)));
    let replies = calls.map(|call| cluster.response(call).unwrap());
    let written = replies.iter().filter(|it| matches!(it, Reply::Written(_)));
    assert!(written.count() <= 1);
    assert_eq!(cluster.assert_converges().status(A).commit, start + 1);
    cluster.assert_guarantees_hold();
}

#[test]
fn no_sequence_of_denials_leaves_fewer_than_a_majority_with_good_certificates() {
    let mut cluster = six();
    let is_refused =
        |cluster: &mut Cluster, at, call| matches!(cluster.ask(at, call), Ok(Reply::NoQuorum(_)));
    assert!(is_refused(&mut cluster, B, deny(1, &[A, B, C], &ALL)));
    // Neither a voter that did not answer nor a stranger counts.
    assert!(is_refused(&mut cluster, B, deny(2, &[A], &[A, B, C, D, 9])));

    // F checks its call before it has applied the denial that makes it one too many.
    cluster.assert_converges().stall([F], Lane::Apply);
    assert!(!is_refused(&mut cluster, B, deny(3, &[A, B], &ALL)));
    let stale = cluster.call(F, deny(4, &[C], &ALL));
    cluster.run_for(millis(100)).unstall([F], Lane::Apply);
    assert_eq!(cluster.response(stale), Ok(Reply::DenialsChanged));
    assert!(is_refused(
        cluster.assert_converges(),
        F,
        deny(4, &[C], &ALL)
    ));

    // A certificate that is denied already, or that no voter has, costs nothing.
    assert!(!is_refused(&mut cluster, F, deny(5, &[A], &[])));
    assert!(!is_refused(&mut cluster, F, deny(6, &[9], &ALL)));
    cluster.assert_guarantees_hold();
}

#[test]
fn a_replica_that_may_have_missed_a_denial_knows_it() {
    let is_fresh = |cluster: &mut Cluster, replica| cluster.status(replica).has_fresh_denials;
    let mut cluster = six();
    cluster
        .run_for(seconds(1))
        .partition([F])
        .stall([E], Lane::Apply);
    cluster.commit_all(set_access(false));
    cluster.run_for(seconds(5));
    assert_eq!(
        ALL.map(|it| is_fresh(&mut cluster, it)),
        [true, true, true, true, false, false]
    );

    // Hearing its peers again is not enough.
    cluster.stall([F], Lane::Apply).heal().run_for(seconds(2));
    assert!(!is_fresh(&mut cluster, F));
    cluster.unstall([E, F], Lane::Apply).run_for(seconds(2));

    // A change of primary leaves no gap.
    cluster.crash([A]);
    for _ in 0..50 {
        assert!(is_fresh(cluster.run_for(millis(100)), F));
    }
}
