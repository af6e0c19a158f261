//! From level 4, a transfer ID is forgotten only if a date will refuse it.

use std::time::Duration;

use mendlog_base::{Level, Timestamp};
use mendlog_ledger::Outcome::*;
use mendlog_ledger::{
    BankId, Caller, Control, Limit, Operation, Request, RequestId, SetLimit, Transfer,
};
use mendlog_store::{Disk, FileName, TableKind};

use crate::id_window::{Archived, GEOMETRY};
use crate::traffic::{payment, request, transfer};

fn ledger() -> Archived {
    Archived::at_level(GEOMETRY, Level::V4)
}

pub fn limit_undated_ids(number: u64, value: u64) -> Request {
    let change = SetLimit {
        bank: None,
        limit: Limit::UndatedIds,
        value: Some(value),
    };
    request(999, number, [Operation::Control(Control::SetLimit(change))])
}

fn version_7(date: Timestamp) -> Transfer {
    transfer(
        u128::from(date.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62,
        1,
        2,
    )
}

fn dated_now(archived: &Archived, transfer: Transfer) -> Transfer {
    Transfer {
        created_at: Some(archived.rig.head().time),
        ..transfer
    }
}

#[test]
fn an_undated_id_is_a_duplicate_at_every_stage_of_leaving_the_window() {
    let mut archived = ledger();
    let [paid, refused] = [transfer(1, 1, 2), transfer(2, 1, 99)];
    let dated = dated_now(&archived, transfer(3, 1, 2));
    assert_eq!(archived.outcome(1, 1, paid), Accepted);
    assert_eq!(archived.outcome(1, 2, refused), AccountNotFound);
    assert_eq!(archived.outcome(1, 3, dated), Accepted);
    // No maintenance follows this entry, so at first the IDs are only in their epoch's own run.
    let horizon = archived.age();
    archived.commit_control(Control::MoveHorizon(horizon));

    for number in 4..24 {
        let again = [paid, dated_now(&archived, paid), refused].map(Operation::Transfer);
        assert_eq!(
            archived.send(&request(1, number, again)).unwrap(),
            [DuplicateId; 3]
        );
        assert_eq!(archived.outcome(2, number, dated), TooOld);
        archived.forget();
        if number % 3 == 0 {
            archived.restart();
        }
    }
    let is_kept =
        |file: &FileName| matches!(file, FileName::Table(name) if name.kind == TableKind::KeptIds);
    let files = archived
        .rig
        .disk
        .list()
        .unwrap()
        .into_iter()
        .filter(is_kept);
    // Of each size, two may be listed, and two more be waiting until their merged run is.
    let most = 4 * archived.rig.model.horizon().epochs.ilog2() as usize;
    assert!((1..=most).contains(&files.count()));
}

#[test]
fn a_version_7_id_of_any_date_is_paid_once_whatever_its_created_at() {
    let ahead = |seconds| Timestamp(0) + Duration::from_secs(seconds);
    // An ID whose date is too far ahead for the window to wait for is kept instead.
    for (date, repeat) in [
        (ahead(0), TooOld),
        (ahead(30), TooOld),
        (ahead(7200), DuplicateId),
        (Timestamp(u64::MAX), DuplicateId),
    ] {
        for has_created_at in [false, true] {
            let mut archived = ledger();
            for (number, expected) in [(1, Accepted), (2, repeat)] {
                let mut transfer = dated_now(&archived, version_7(date));
                transfer.created_at.take_if(|_| !has_created_at);
                assert_eq!(archived.outcome(1, number, transfer), expected, "{date:?}");
                archived.forget();
            }
            let new = version_7(archived.rig.head().time);
            assert_eq!(archived.outcome(1, 3, new), Accepted);
        }
    }
}

#[test]
fn below_level_4_a_version_7_id_has_no_date() {
    let mut archived = Archived::at_level(GEOMETRY, Level::SAFEGUARDS);
    archived.forget();
    assert_eq!(archived.outcome(1, 1, version_7(Timestamp(0))), Accepted);
}

#[test]
fn at_its_limit_only_that_senders_undated_transfers_are_refused_and_can_be_dated() {
    let mut archived = ledger();
    archived.send(&limit_undated_ids(1, 1));
    // With no archive, the limit does not apply.
    assert_eq!(archived.outcome(1, 1, transfer(1, 1, 2)), Accepted);
    assert_eq!(archived.outcome(1, 2, transfer(2, 1, 2)), Accepted);
    archived.log_archived();
    archived.send(&limit_undated_ids(2, 3));

    let with_date = Operation::Transfer(dated_now(&archived, transfer(4, 1, 2)));
    let refused = request(1, 4, [payment(4, 1, 2), payment(1, 1, 2), payment(3, 1, 2)]);
    let of_bank = RequestId {
        caller: Caller::Bank(BankId(2)),
        ..refused.id()
    };
    archived.rig.commit(&[
        request(1, 3, [payment(3, 1, 2)]),
        refused.clone(),
        request(1, 5, [with_date, payment(4, 1, 2)]),
        Request::new(of_bank, &[payment(4, 1, 2)]).unwrap(),
    ]);
    let results = archived.rig.log.last().unwrap().1.iter();
    let outcomes = results
        .flat_map(|it| &it.answer)
        .flat_map(|it| it.outcomes.to_vec());
    assert_eq!(
        Vec::from_iter(outcomes),
        [
            Accepted,
            TooManyUndatedIds,
            DuplicateId,
            DuplicateId,
            Accepted,
            DuplicateId,
            Accepted
        ]
    );
    archived.rig.check_retry_lookup(&refused).unwrap();
}

/// Bug W260.
#[test]
fn epochs_that_left_the_window_before_the_raise_keep_the_same_ids_however_late_they_are_copied() {
    for level in [Level::SAFEGUARDS, Level::V4] {
        let mut archived = Archived::at_level(GEOMETRY, level);
        archived.forget();
        let raise = Operation::Control(Control::RaiseLevel(Level::V5));
        assert_eq!(
            archived.send(&request(999, 1, [raise])).unwrap(),
            [Accepted]
        );
        archived.forget();
        let rig = &mut archived.rig;
        let first = std::mem::take(&mut rig.checkpoints);

        // A replica that catches up can apply the raise before it has copied any epoch's IDs.
        for batch in rig.reopen(None, 5).unwrap() {
            rig.replay(&batch).unwrap();
        }
        rig.finish_maintenance();

        assert_eq!(rig.checkpoints.last_key_value(), first.last_key_value());
    }
}
