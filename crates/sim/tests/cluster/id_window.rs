//! The ID window in a whole cluster: who sets it, when it moves, and what a late sender is told.

use std::time::Duration;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Caller, IdWindow, Operation, Outcome, Request, RequestId, Transfer};
use mendlog_replica::{Call, Event, Lane, Rejection, Reply, Unavailability};
use mendlog_sim::{Clock, Cluster, Setup, millis, replicas, seconds, transfer};
use mendlog_state::{Found, Query};
use mendlog_store::{FileName, TableKind};

use crate::fixtures::*;
use crate::pruning::{archived, cut_off_from_archive};

const WINDOW: IdWindow = IdWindow {
    seconds: 2,
    entries: 20,
};

/// The configuration of a cluster of three replicas that has a small ID window, and that deletes
/// local history as soon as it is archived.
pub fn with_window() -> Setup {
    Setup {
        id_window: Some(WINDOW),
        ..archived(3, Duration::ZERO)
    }
}

fn pay_for(cluster: &mut Cluster, span: Duration) {
    let end = cluster.world.now() + span;
    while cluster.world.now() < end {
        cluster.commit(transfer(1, 3, 1));
        cluster.run_for(millis(50));
    }
}

fn horizon(cluster: &Cluster, replica: u8) -> Position {
    cluster.status(replica).id_window.horizon.position
}

/// Makes payments until every entry logged so far has left the ID window, and its index runs have
/// been deleted from the disks.
pub fn forget(cluster: &mut Cluster) {
    let end = cluster.world.truth.commit_position();
    for _ in 0..60 {
        let is_past = |replica: &u8| horizon(cluster, *replica) >= end;
        if cluster.all().iter().all(is_past) {
            return pay_for(cluster, seconds(3));
        }
        pay_for(cluster, seconds(1));
    }
    panic!("the horizon never passed {end}\n{}", cluster.describe());
}

pub fn outcome(cluster: &mut Cluster, transfer: Transfer) -> Outcome {
    let request = cluster.request(transfer);
    cluster.write(&request).outcomes[0]
}

pub fn dated_now(cluster: &Cluster, transfer: Transfer) -> Transfer {
    Transfer {
        created_at: Some(Clock::TRUE.wall(cluster.world.now())),
        ..transfer
    }
}

/// Names a transfer by its ID and the present time, so that the ID is forgotten after the window.
pub fn named_now(cluster: &Cluster, transfer: Transfer) -> Transfer {
    Transfer {
        named_by_date: true,
        ..dated_now(cluster, transfer)
    }
}

#[test]
fn after_the_window_no_payment_in_a_new_request_is_paid_again() {
    let mut cluster = Cluster::led_by(A, with_window());
    let request = cluster.request(transfer(1, 2, 1));
    let receipt = cluster.write(&request);
    let skipped = cluster.request(transfer(1, 2, 1000));
    let undated = cluster.commit(transfer(1, 2, 10)).transfer;
    let dated = named_now(&cluster, transfer(1, 2, 100));
    let dated = cluster.commit(dated).transfer;
    forget(&mut cluster);
    // Wipe C, so that it rebuilds from a checkpoint that was taken after those requests left the ID
    // window.
    cluster.stop([C]).wipe([C]).start([C]).assert_converges();
    cluster.reboot([A, B]).assert_converges();

    for replica in [A, B, C] {
        let answer =
            cluster.call_until_answered(replicas([replica]), &Call::Write(request.clone()));
        assert_eq!(answer, Reply::Written(receipt.clone()));
        let answer = cluster.ask(replica, Call::Write(skipped.clone()));
        assert_eq!(answer, Err(Rejection::NumberUsed));
    }
    assert_eq!(outcome(&mut cluster, dated), Outcome::TooOld);
    assert_eq!(outcome(&mut cluster, undated), Outcome::DuplicateId);
    assert_eq!(cluster.balance(2), 111);

    let search = Query::TransfersDuring {
        sender: Some(Caller::Operator),
        ids: vec![dated.id],
        times: Timestamp(0)..=Timestamp(u64::MAX),
    };
    assert!(matches!(cluster.read(search), Found::Transfers(both, _) if both.len() == 2));
    cluster.assert_guarantees_hold();
}

#[test]
fn an_index_run_that_has_left_the_window_and_is_lost_from_the_archive_is_recomputed() {
    let mut cluster = Cluster::led_by(A, with_window());
    cluster.forbid_last_resorts();
    let request = cluster.request(transfer(1, 2, 1));
    let receipt = cluster.write(&request);
    forget(&mut cluster);
    cluster.reboot([A, B, C]).assert_archived();
    for nth in 0..2 {
        let lost = cluster.bucket(nth).remove("/run-00000000-00000008/");
        assert!(!lost.is_empty());
    }
    let retry = Call::Write(request);
    assert!(cluster.ask(C, retry.clone()).is_err());

    cluster.run_for(seconds(30));

    assert_eq!(cluster.ask(C, retry), Ok(Reply::Written(receipt)));
}

/// A cluster with a slow archive and a long history before the ID window, and a search of it that
/// takes many calls. Also returns the positions that the search must find, in order.
fn with_a_long_search() -> (Cluster, Call, Vec<Position>) {
    let mut cluster = Cluster::led_by(A, with_window());
    let mut paid = Vec::new();
    for _ in 0..200 {
        paid.push(cluster.commit(transfer(1, 2, 1)));
        cluster.run_for(millis(50));
    }
    forget(&mut cluster);
    paid.push(cluster.commit(transfer(1, 2, 1)));
    paid.reverse();
    for bucket in &cluster.world.buckets {
        bucket.service().latency = millis(100);
    }
    let search = Query::TransfersDuring {
        sender: None,
        ids: paid.iter().map(|paid| paid.transfer.id).collect(),
        times: Timestamp(0)..=Timestamp(u64::MAX),
    };
    let positions = paid.iter().map(|paid| paid.position).collect();
    (cluster, Call::Read(Caller::Operator, search), positions)
}

#[test]
fn a_search_of_the_archive_stops_with_its_call_and_goes_on_with_the_next() {
    let (mut cluster, search, positions) = with_a_long_search();
    cluster.forbid_last_resorts();
    let mut tries = 0;
    let found = loop {
        tries += 1;
        assert!(tries < 100, "the search never finishes");
        if let Ok(Reply::Read(answer)) = cluster.ask(B, search.clone()) {
            break answer.found;
        }
        // The search would count as an old read if it ran to its end for nobody.
        let finished = cluster.run_for(seconds(60)).status(B).counters.old_reads;
        assert_eq!(finished, 0, "the search went on after try {tries}");
    };

    assert!(tries > 3, "the search is too short to show anything");
    let Found::Transfers(entries, _) = found else {
        panic!("{found:?}");
    };
    assert!(entries.iter().map(|entry| entry.position).eq(positions));
    cluster.assert_guarantees_hold();
}

/// Also returns a look-up of that hold. The archive answers, in 100 ms.
fn with_a_hold_that_was_open_for_many_archived_epochs() -> (Cluster, Call) {
    let mut cluster = Cluster::led_by(A, with_window());
    let held = cluster.commit(mendlog_sim::hold(1, 2, 100, 3600));
    pay_for(&mut cluster, seconds(20));
    cluster.commit(Transfer {
        kind: mendlog_ledger::TransferKind::Void {
            hold: held.transfer.id,
            reason: mendlog_ledger::Reason::NONE,
        },
        ..transfer(1, 2, 100)
    });
    pay_for(&mut cluster, seconds(20));
    forget(&mut cluster);
    for bucket in &cluster.world.buckets {
        bucket.service().latency = millis(100);
    }
    let call = Call::Read(Caller::Operator, Query::Holds(vec![held.position]));
    (cluster, call)
}

#[test]
fn a_hold_that_was_open_for_many_archived_epochs_is_found_in_one_call() {
    let (mut cluster, call) = with_a_hold_that_was_open_for_many_archived_epochs();
    let answer = cluster.ask(B, call);
    assert!(answer.is_ok(), "refused although the archive answers");
}

#[test]
fn the_end_of_a_hold_that_was_open_for_many_archived_epochs_is_found_by_asking_again() {
    let (mut cluster, call) = with_a_hold_that_was_open_for_many_archived_epochs();
    let answer = (0..10).find_map(|_| cluster.ask(B, call.clone()).ok());
    let Some(Reply::Read(answer)) = answer else {
        panic!("the look-up never finishes");
    };
    assert!(matches!(answer.found, Found::Holds(it) if it[0].closed_by.is_some()));
}

#[test]
fn no_outcome_waits_for_an_archive_that_is_known_to_be_out_and_nothing_is_forgotten_meanwhile() {
    let mut cluster = Cluster::led_by(A, with_window());
    let old = cluster.request(transfer(1, 2, 1));
    let forgotten = named_now(&cluster, transfer(1, 2, 10));
    let forgotten = cluster.commit(forgotten).transfer;
    let kept = cluster.commit(transfer(1, 3, 1)).transfer;
    cluster.write(&old);
    forget(&mut cluster);
    cut_off_from_archive(&mut cluster, [A, B, C]);
    let recent = cluster.commit(transfer(1, 2, 100)).transfer;
    pay_for(&mut cluster, seconds(10));
    cluster
        .reboot([A, B, C])
        .lend_stores_to_the_start()
        .assert_converges();

    let began = cluster.world.now();
    let with_new_date = named_now(&cluster, forgotten);
    assert_eq!(outcome(&mut cluster, with_new_date), Outcome::Accepted);
    assert_eq!(outcome(&mut cluster, recent), Outcome::DuplicateId);
    assert!(cluster.world.now() - began < millis(100));
    // Its first outcome is in the archive, which has just answered the start. So the answer waits for that,
    // but only until the call's deadline.
    assert_eq!(outcome(&mut cluster, kept), Outcome::DuplicateId);
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.call_timeout + millis(200));

    let began = cluster.run_for(seconds(10)).world.now();
    for repeat in [kept, recent, kept, kept] {
        assert_eq!(outcome(&mut cluster, repeat), Outcome::DuplicateId);
    }
    assert!(cluster.world.now() - began < millis(100));
    cluster.assert_refused(replicas([A, B, C]), &Call::Write(old));
    assert_eq!(cluster.balance(2), 121);
    cut_off_from_archive(&mut cluster, []).assert_guarantees_hold();
}

#[test]
fn without_an_archive_nothing_leaves_the_window_however_small_it_is() {
    let setup = Setup {
        buckets: 0,
        ..with_window()
    };
    let mut cluster = Cluster::led_by(A, setup);
    let skipped = cluster.request(transfer(1, 2, 1));
    let paid = cluster.commit(transfer(1, 2, 10)).transfer;
    pay_for(&mut cluster, seconds(10));

    assert_eq!(horizon(&cluster, A), Position(0));
    assert_eq!(outcome(&mut cluster, paid), Outcome::DuplicateId);
    assert_eq!(*cluster.write(&skipped).outcomes, [Outcome::Accepted]);
    cluster.assert_guarantees_hold();
}

#[test]
fn replicas_formatted_with_different_windows_agree_and_never_narrow_it() {
    let windows =
        [(2, 20), (1, 0), (4, 20)].map(|(seconds, entries)| IdWindow { seconds, entries });
    let mut cluster = Cluster::formatted(with_window());
    for replica in [A, B, C] {
        cluster.world.setup.id_window = Some(windows[usize::from(replica)]);
        cluster.format([replica]);
    }
    cluster.start([A, B, C]).settle().run_for(seconds(1));
    let first = cluster.status(A).id_window.policy;
    assert_eq!(first, windows[usize::from(cluster.primary())]);
    cluster.commit_all([1, 2, 3].map(|id| Operation::Account(mendlog_sim::account(id))));

    let mut widest = first;
    for _ in 0..4 {
        let primary = cluster.primary();
        cluster.stop([primary]).settle().start([primary]).settle();
        pay_for(&mut cluster, seconds(3));
        let logged = cluster.assert_converges().status(A).id_window.policy;
        assert!(logged.seconds >= widest.seconds && logged.entries >= widest.entries);
        widest = logged;
    }
    assert_eq!(widest, windows[2]);
    assert!(horizon(&cluster, B) > Position(0));
    assert!(cluster.has_event(|event| matches!(event, Event::IdWindowDiffers { .. })));
    cluster.assert_guarantees_hold();
}

#[test]
fn forgotten_runs_and_compacted_client_tables_leave_the_disk() {
    let mut cluster = Cluster::led_by(A, with_window());
    let count = |cluster: &Cluster, kind| {
        let is_of_kind =
            |file: &&FileName| matches!(file, FileName::Table(name) if name.kind == kind);
        cluster.files(B).iter().filter(is_of_kind).count()
    };
    let mut most = [(0, 0); 2];
    for half in &mut most {
        for _ in 0..30 {
            pay_for(&mut cluster, seconds(1));
            let runs = count(&cluster, TableKind::Run) + count(&cluster, TableKind::Keys);
            half.0 = runs.max(half.0);
            half.1 = count(&cluster, TableKind::Clients).max(half.1);
        }
    }
    assert!(cluster.status(B).id_window.horizon.epochs > 50);
    assert!(
        most[1].0 <= most[0].0 * 5 / 4 && most[1].1 <= most[0].1 + 4,
        "{most:?}"
    );
}

#[test]
fn a_late_retry_is_answered_if_only_the_primary_lacks_the_archive() {
    let mut cluster = Cluster::led_by(A, with_window());
    let request = cluster.request(transfer(1, 2, 1));
    let id = RequestId {
        client: mendlog_ledger::ClientId(77),
        ..request.id()
    };
    let old = Request::new(id, &request.operations().collect::<Vec<_>>()).unwrap();
    cluster.write(&old);
    forget(&mut cluster);
    forget(&mut cluster);
    let retry = Call::Write(old);
    assert!(cluster.ask(B, retry.clone()).is_ok());

    let primary = cluster.primary();
    cut_off_from_archive(&mut cluster, [primary]).run_for(seconds(30));
    let is_answered = [A, B, C].map(|it| cluster.ask(it, retry.clone()).is_ok());
    assert!(
        is_answered.contains(&true),
        "refused although two replicas reach the archive"
    );
}

#[test]
fn a_backup_that_looks_up_a_retry_for_the_primary_gives_the_first_answer_or_none() {
    let mut cluster = Cluster::led_by(A, with_window());
    let [old, other] = [1, 10].map(|amount| {
        let request = cluster.request(transfer(1, 2, amount));
        let id = RequestId {
            client: mendlog_ledger::ClientId(77),
            number: 1,
            ..request.id()
        };
        Request::new(id, &request.operations().collect::<Vec<_>>()).unwrap()
    });
    let receipt = cluster.write(&old);
    forget(&mut cluster);
    forget(&mut cluster);
    cut_off_from_archive(&mut cluster, [A, B]).run_for(seconds(30));
    assert_eq!(cluster.primary(), A);

    let no_archive = Err(Rejection::Unavailable(Unavailability::Archive));
    let retry = Call::Write(old);
    assert_eq!(cluster.ask(A, retry.clone()), no_archive);
    assert_eq!(cluster.ask(B, retry.clone()), no_archive);
    for bucket in &cluster.world.buckets {
        bucket.service().latency = millis(100);
    }
    assert_eq!(cluster.ask(C, retry), Ok(Reply::Written(receipt)));
    assert_eq!(
        cluster.ask(C, Call::Write(other)),
        Err(Rejection::NumberUsed)
    );
    assert_eq!(cluster.balance(2), 1);
    cut_off_from_archive(&mut cluster, []).assert_guarantees_hold();
}

/// A request of an otherwise idle client.
fn of_idle_client(operations: &[Operation]) -> Request {
    let id = RequestId {
        caller: Caller::Operator,
        client: mendlog_ledger::ClientId(77),
        number: 1,
    };
    Request::new(id, operations).unwrap()
}

#[test]
fn a_backup_that_has_not_applied_a_request_does_not_refuse_its_retry_for_good() {
    let mut cluster = Cluster::led_by(A, with_window());
    let first = cluster.request(transfer(1, 2, 1));
    let old = of_idle_client(&first.operations().collect::<Vec<_>>());
    let receipt = cluster.stall([C], Lane::Apply).write(&old);
    pay_for(&mut cluster, seconds(20));
    cut_off_from_archive(&mut cluster, [A]).run_for(seconds(30));
    assert_eq!(cluster.primary(), A);

    let retry = Call::Write(old);
    let no_archive = Err(Rejection::Unavailable(Unavailability::Archive));
    assert_eq!(cluster.ask(A, retry.clone()), no_archive);
    assert_eq!(cluster.ask(C, retry.clone()), no_archive);
    cluster.unstall([C], Lane::Apply).run_for(seconds(30));
    assert_eq!(cluster.ask(C, retry), Ok(Reply::Written(receipt)));
    assert_eq!(cluster.balance(2), 1);
}

#[test]
fn a_backup_that_looks_up_a_retry_is_not_misled_by_a_new_primary_or_by_part_of_the_request() {
    let mut cluster = Cluster::led_by(A, with_window());
    let operations: Vec<_> = [1, 10, 100]
        .map(|amount| {
            cluster
                .request(transfer(1, 2, amount))
                .operations()
                .next()
                .unwrap()
        })
        .into();
    let old = of_idle_client(&operations[..2]);
    let receipt = cluster.write(&old);
    forget(&mut cluster);
    forget(&mut cluster);
    cut_off_from_archive(&mut cluster, [A]).run_for(seconds(30));
    assert_eq!(cluster.primary(), A);

    let others = [&operations[..1], &operations[1..2], &operations].map(of_idle_client);
    cluster.stall([C], Lane::OldRead);
    let retries = [(); 2].map(|()| cluster.call(C, Call::Write(old.clone())));
    let others = others.map(|other| cluster.call(C, Call::Write(other)));
    cluster.run_for(millis(300)).crash([A]).run_for(seconds(2));
    assert_ne!(cluster.primary(), A);
    assert!(!cluster.is_answered(retries[0]));
    cluster.unstall([C], Lane::OldRead);

    for retry in retries {
        assert_eq!(cluster.response(retry), Ok(Reply::Written(receipt.clone())));
    }
    for other in others {
        assert_eq!(cluster.response(other), Err(Rejection::NumberUsed));
    }
    assert_eq!(cluster.balance(2), 11);
    cut_off_from_archive(cluster.start([A]), []).assert_guarantees_hold();
}

#[test]
#[should_panic(expected = "refused although this replica reaches the archive")]
fn known_bug_f10_a_late_retry_is_answered_as_soon_as_the_primarys_stores_hang() {
    let mut cluster = Cluster::led_by(A, with_window());
    let first = cluster.request(transfer(1, 2, 1));
    let old = of_idle_client(&first.operations().collect::<Vec<_>>());
    cluster.write(&old);
    forget(&mut cluster);
    forget(&mut cluster);

    // Whether the primary notices within the call depends on when it next probes its stores.
    for nth in 0..20 {
        cut_off_from_archive(&mut cluster, []).run_for(seconds(15) + millis(130) * nth);
        let answer = cut_off_from_archive(&mut cluster, [A]).ask(B, Call::Write(old.clone()));
        assert!(
            answer.is_ok(),
            "refused although this replica reaches the archive"
        );
    }
}

#[test]
fn a_client_that_has_left_memory_gets_its_first_answer_while_writes_are_refused() {
    let mut cluster = Cluster::led_by(A, with_window());
    let [old, new] = [1, 2].map(|number| {
        let request = cluster.request(transfer(1, 2, 1));
        let id = RequestId {
            client: mendlog_ledger::ClientId(77),
            number,
            ..request.id()
        };
        Request::new(id, &request.operations().collect::<Vec<_>>()).unwrap()
    });
    let receipt = cluster.write(&old);
    forget(&mut cluster);
    forget(&mut cluster);

    let room = cluster.world.setup.tuning.reserve_bytes / 2;
    cluster.run_for(seconds(5)).leave_room([A, B, C], room);
    cluster.run_for(seconds(3));

    for replica in [A, B, C] {
        let answer = cluster.ask(replica, Call::Write(new.clone()));
        assert_eq!(answer, Err(Rejection::DisksFull));
        let answer = cluster.ask(replica, Call::Write(old.clone()));
        assert_eq!(answer, Ok(Reply::Written(receipt.clone())));
    }
}

#[test]
fn a_client_that_has_left_memory_carries_on_where_it_stopped() {
    let mut cluster = Cluster::led_by(A, with_window());
    let of_idle_client = |cluster: &mut Cluster, number| {
        let request = cluster.request(transfer(1, 2, 1));
        let id = RequestId {
            client: mendlog_ledger::ClientId(77),
            number,
            ..request.id()
        };
        Request::new(id, &request.operations().collect::<Vec<_>>()).unwrap()
    };
    let first = of_idle_client(&mut cluster, 1);
    let receipt = cluster.write(&first);
    forget(&mut cluster);

    let second = of_idle_client(&mut cluster, 2);
    assert_eq!(*cluster.write(&second).outcomes, [Outcome::Accepted]);
    assert_eq!(cluster.write(&first), receipt);
    assert_eq!(cluster.balance(2), 2);
    cluster.assert_guarantees_hold();
}

/// While the clocks disagree, the cluster uses the earliest plausible time. That may be hours
/// behind, which makes a correctly dated payment look as if it were from the future. Beyond a
/// day, no `AllowDates` can cover the date, so the payment must wait and not be logged as too old.
#[test]
fn a_payment_is_not_refused_for_its_date_while_steps_of_the_clocks_are_unconfirmed() {
    let mut cluster = Cluster::led_by(A, Setup::of(6));
    cluster
        .stop([E, F])
        .jump_clock([A, B], 30 * 3600)
        .run_for(seconds(5));
    let mut payment = dated_now(&cluster, transfer(1, 2, 1));
    payment.created_at = payment.created_at.map(|date| date + seconds(30 * 3600));
    let request = cluster.request(payment);
    cluster.assert_refused(replicas([A]), &Call::Write(request.clone()));

    // No clock that did not step is left to confirm these steps, so that takes a restart.
    cluster
        .jump_clock([C, D], 30 * 3600)
        .reboot([C, D])
        .run_for(seconds(5));
    cluster.assert_refused(replicas([A]), &Call::Write(request.clone()));
    cluster.end_wait(mendlog_replica::WaitKind::Time);
    assert_eq!(*cluster.write(&request).outcomes, [Outcome::Accepted]);
}

#[test]
fn a_payment_is_not_refused_for_its_date_while_the_clocks_disagree() {
    let mut cluster = Cluster::led_by(A, Setup::of(6));
    cluster
        .stop(ALL)
        .jump_clock([A, B], 30 * 3600)
        .nominate(A)
        .start(ALL)
        .run_until_leading(A)
        .heal()
        .stop([E, F])
        .run_for(seconds(5));
    let mut payment = dated_now(&cluster, transfer(1, 2, 1));
    payment.created_at = payment.created_at.map(|date| date + seconds(30 * 3600));
    let request = cluster.request(payment);
    cluster.assert_refused(replicas([A]), &Call::Write(request.clone()));

    cluster.jump_clock([C, D], 30 * 3600).run_for(seconds(5));
    cluster.assert_refused(replicas([A]), &Call::Write(request.clone()));
    cluster.end_wait(mendlog_replica::WaitKind::Time);
    assert_eq!(*cluster.write(&request).outcomes, [Outcome::Accepted]);
}

/// Restores all history to A, B and C, which are not started. Also returns a request that has left
/// the window, and its first answer.
fn restored_with_a_forgotten_request() -> (Cluster, mendlog_offline::restore::Plan, Request, Reply)
{
    use mendlog_offline::restore::{History, Plan, Sequential, Settings};

    let mut cluster = Cluster::led_by(A, with_window());
    let request = cluster.request(transfer(1, 2, 1));
    let receipt = Reply::Written(cluster.write(&request));
    forget(&mut cluster);
    cluster.assert_archived().destroy_all_disks();
    let sources = cluster.restore_sources([]);
    let settings = Settings {
        is_self_contained: true,
        ..Settings::default()
    };
    let plan = Plan::new(&sources, &settings, &Sequential).unwrap();
    (cluster.carry_out_restore(&plan, &sources, [A, B, C], History::All)).unwrap();
    cluster.accept_restore(&plan, replicas([A, B, C]), &[]);
    (cluster, plan, request, receipt)
}

#[test]
fn a_ledger_restored_with_all_its_history_answers_late_retries_without_an_archive() {
    let (mut cluster, plan, request, receipt) = restored_with_a_forgotten_request();

    cluster.world.omits_archive = true;
    cluster.start([A, B, C]).open(&plan);
    pay_for(&mut cluster, seconds(2));
    // A replica that is rebuilt gets the old runs from its peers.
    cluster.stop([C]).wipe([C]).start([C]).assert_converges();
    cluster.scrub(C);
    let oldest = mendlog_store::TableName {
        kind: TableKind::Run,
        first: 0,
        end: cluster.world.setup.geometry.epoch_segments(),
    };
    assert!(cluster.files(C).contains(&FileName::Table(oldest)));
    for replica in [A, B, C] {
        let retry = Call::Write(request.clone());
        assert_eq!(
            cluster.call_until_answered(replicas([replica]), &retry),
            receipt
        );
    }
}

#[test]
fn a_ledger_restored_with_all_its_history_can_lose_its_archive_later() {
    let (mut cluster, plan, request, receipt) = restored_with_a_forgotten_request();
    cluster.world.setup.keep = seconds(3600);
    cluster.start([A, B, C]).open(&plan);
    pay_for(&mut cluster, seconds(4));

    for name in ["sim://0", "sim://1"].map(mendlog_ledger::StoreName::of) {
        let control = mendlog_ledger::Control::DropStore {
            name,
            cancel: false,
        };
        cluster.commit_all([Operation::Control(control)]);
    }
    cluster.run_for(seconds(1));
    cluster.world.omits_archive = true;
    for replica in [A, B, C] {
        cluster.reboot([replica]).run_until_caught_up(replica);
    }
    cluster.assert_serves().run_for(seconds(10));
    for replica in [A, B, C] {
        let retry = Call::Write(request.clone());
        let answer = cluster.call_until_answered(replicas([replica]), &retry);
        assert_eq!(answer, receipt);
    }
}

#[test]
fn a_ledger_that_runs_without_its_archive_forgets_no_more_ids() {
    let (mut cluster, plan, ..) = restored_with_a_forgotten_request();
    cluster.world.omits_archive = true;
    let opened = cluster.start([A, B, C]).open(&plan).status(A).commit;

    pay_for(&mut cluster, seconds(10));

    let moves = cluster.read_log().into_iter().filter(|it| {
        let operation = it.result.unwrap().0;
        it.position > opened
            && matches!(
                operation,
                Operation::Control(mendlog_ledger::Control::MoveHorizon(_))
            )
    });
    assert_eq!(moves.count(), 0);
}

#[test]
fn a_payment_with_an_allowed_date_is_paid_once_through_restarts_and_moves_of_the_horizon() {
    const HOUR: i64 = 3600;
    let setup = Setup {
        id_window: Some(WINDOW),
        ..archived(6, Duration::ZERO)
    };
    let mut cluster = Cluster::led_by(A, setup);
    cluster.stop(ALL).jump_clock([A, B], 3 * HOUR);
    cluster.start([A, B, C, D]);
    let mut payment = named_now(&cluster, transfer(1, 2, 100));
    payment.created_at = payment.created_at.map(|date| date + seconds(3 * 3600));
    let paid = cluster.commit(payment);
    let (payment, position) = (paid.transfer, paid.position);

    // The two fast clocks are corrected, and the state comes from a snapshot.
    cluster.stop(ALL).jump_clock([A, B], -3 * HOUR).start(ALL);
    pay_for(&mut cluster, seconds(10));
    cluster.stop([C]).wipe([C]).start([C]).assert_converges();
    for _ in 0..4 {
        assert_eq!(outcome(&mut cluster, payment), Outcome::DuplicateId);
        assert!(horizon(&cluster, C) < position);
        cluster.crash(ALL).jump_clock(ALL, HOUR - 60).start(ALL);
        pay_for(&mut cluster, seconds(5));
    }

    assert!(horizon(&cluster, C) >= position);
    let salvaged = ALL.map(|replica| cluster.stop([replica]).disk_image(replica));
    let plan = cluster.wipe(ALL).restore(&Default::default(), &salvaged);
    cluster.start(ALL).open(&plan);
    assert_eq!(outcome(&mut cluster, payment), Outcome::TooOld);
    assert_eq!(cluster.balance(2), 100);
}

/// Commits the first request of a client, and then lets that client leave memory. Returns the
/// request, its answer, and the client's next request.
fn with_idle_client(cluster: &mut Cluster, payment: Transfer) -> (Call, Reply, Call) {
    let [old, new] = [1, 2].map(|number| {
        let request = cluster.request(payment);
        let id = RequestId {
            client: mendlog_ledger::ClientId(77),
            number,
            ..request.id()
        };
        Request::new(id, &request.operations().collect::<Vec<_>>()).unwrap()
    });
    let receipt = cluster.write(&old);
    forget(cluster);
    forget(cluster);
    (Call::Write(old), Reply::Written(receipt), Call::Write(new))
}

#[test]
fn a_client_that_has_left_memory_gets_its_first_answer_while_an_entry_is_lost() {
    let mut cluster = Cluster::led_by(A, with_window());
    let (old, first_answer, new) = with_idle_client(&mut cluster, transfer(1, 2, 1));
    // Lose an entry in the middle of an epoch, which is then neither pruned nor in the archive.
    while cluster.world.truth.committed().len() % 16 != 4 {
        cluster.commit_blocks(1).run_for(millis(100));
    }
    let archived = cluster.assert_archived().bucket(0).keys("/log/");
    let lost = cluster.commit(transfer(1, 2, 5));
    cluster.commit_blocks(4).run_for(seconds(1));
    cluster.damage([A, B, C], lost.position);
    for bucket in &cluster.world.buckets {
        for key in bucket.keys("/log/") {
            if !archived.contains(&key) {
                bucket.remove(&key);
            }
        }
    }
    cluster.call(A, Call::Scrub);
    cluster.run_for(seconds(10));

    for replica in [A, B, C] {
        assert_eq!(cluster.ask(replica, new.clone()), Err(Rejection::DataLoss));
        assert_eq!(cluster.ask(replica, old.clone()), Ok(first_answer.clone()));
    }
}

#[test]
fn a_client_that_has_left_memory_gets_its_holds_first_answer_while_the_clocks_are_in_doubt() {
    let mut cluster = Cluster::led_by(A, with_window());
    let held = mendlog_sim::hold(1, 2, 1, 1);
    let (old, first_answer, new) = with_idle_client(&mut cluster, held);
    cluster.jump_clock([A, B, C], 86_400).run_for(seconds(1));

    let in_doubt = Rejection::Unavailable(mendlog_replica::Unavailability::ClockInDoubt);
    for replica in [A, B, C] {
        assert_eq!(cluster.ask(replica, new.clone()), Err(in_doubt));
        assert_eq!(cluster.ask(replica, old.clone()), Ok(first_answer.clone()));
    }
}

#[test]
fn kept_ids_that_are_lost_from_every_disk_and_the_archive_are_recomputed() {
    let mut cluster = Cluster::led_by(A, with_window());
    let undated = cluster.commit(transfer(1, 2, 10)).transfer;
    forget(&mut cluster);
    cluster.assert_archived();
    cluster.stop([A, B, C]);
    for nth in 0..2 {
        cluster.bucket(nth).remove("/kept_ids-");
    }
    for replica in [A, B, C] {
        let is_kept = |file: &FileName| matches!(file, FileName::Table(name) if name.kind == TableKind::KeptIds);
        let kept: Vec<FileName> = cluster.files(replica).into_iter().filter(is_kept).collect();
        assert!(!kept.is_empty());
        cluster.tamper([replica], |drive| {
            kept.iter().for_each(|&file| drive.medium.lose_file(file))
        });
    }
    cluster.start([A, B, C]).run_for(seconds(60));

    assert_eq!(outcome(&mut cluster, undated), Outcome::DuplicateId);
    cluster.assert_converges().assert_guarantees_hold();
}

#[test]
fn the_window_has_its_usual_length_again_once_a_future_date_has_passed() {
    let mut cluster = Cluster::led_by(A, with_window());
    let mut early = named_now(&cluster, transfer(1, 2, 1));
    early.created_at = early.created_at.map(|date| date + seconds(29));
    cluster.commit(early);
    pay_for(&mut cluster, seconds(45));

    let end = cluster.world.truth.commit_position();
    pay_for(&mut cluster, seconds(15));
    assert!(horizon(&cluster, A) >= end, "the window is still longer");
}

/// Sends 150,000 transfers to a replica that has 3 MiB above its reserve, or as many as it takes.
/// Returns whether it then takes a payment whose ID it need not keep.
fn pays_after_many_ids_on_a_small_disk(make: fn(&Cluster, Transfer) -> Transfer) -> bool {
    let mut cluster = Cluster::with(Setup {
        id_window: Some(WINDOW),
        ..archived(1, Duration::ZERO)
    });
    let reserve = cluster.world.setup.tuning.reserve_bytes;
    cluster.leave_room([A], reserve + (3 << 20));
    for _ in 0..300 {
        let payment = make(&cluster, transfer(3, 4, 1));
        let request = cluster.request_all([Operation::Transfer(payment); 500]);
        if cluster.ask(A, Call::Write(request)).is_err() {
            cluster.run_for(seconds(1));
        }
        cluster.run_for(millis(500));
    }

    cluster.run_for(seconds(60));
    let request = cluster.request(named_now(&cluster, transfer(1, 2, 1)));
    let answer = cluster.ask(A, Call::Write(request));
    assert!(matches!(answer, Ok(_) | Err(Rejection::DisksFull)));
    answer.is_ok()
}

#[test]
fn ids_that_are_forgotten_leave_room_on_a_small_disk() {
    assert!(pays_after_many_ids_on_a_small_disk(named_now));
}

#[test]
fn ids_that_are_kept_for_good_leave_room_for_other_payments() {
    assert!(
        pays_after_many_ids_on_a_small_disk(|_, it| it),
        "the disk stays full"
    );
}

#[test]
fn ids_that_are_dated_too_far_ahead_leave_room_for_other_payments() {
    let far_ahead = |cluster: &Cluster, payment| {
        let mut payment = named_now(cluster, payment);
        payment.created_at = payment.created_at.map(|it| it + seconds(86_400));
        payment
    };
    assert!(
        pays_after_many_ids_on_a_small_disk(far_ahead),
        "the disk stays full"
    );
}
