//! What level 6 says of IDs that were indexed below level 5. The model has no such rules, so these
//! tests give each expected outcome themselves.

use std::time::Duration;

use mendlog_base::{Level, View};
use mendlog_ledger::Outcome::{self, *};
use mendlog_ledger::{
    BankId, Caller, ClientId, Control, Limit, Operation, Request, RequestId, SetLimit, Transfer,
    TransferId,
};
use mendlog_state::{Found, Query, RequestResult, seal};

use crate::id_window::{Archived, GEOMETRY};
use crate::traffic::{request, transfer};

/// The banks of accounts 1 and 2.
const PAYER: Caller = Caller::Bank(BankId(2));
const PAYEE: Caller = Caller::Bank(BankId(3));

fn send(archived: &mut Archived, caller: Caller, operations: &[Operation]) -> Vec<Outcome> {
    let rig = &mut archived.rig;
    let id = RequestId {
        caller,
        client: ClientId(77),
        number: rig.head().position.0,
    };
    let requests = [Request::new(id, operations).unwrap()];
    let time = rig.head().time + Duration::from_millis(1);
    let batch = seal(
        rig.store.ledger(),
        rig.head(),
        View(1),
        time,
        &requests,
        &[],
    );
    let resolved = rig.state_machine.resolve(batch.clone()).unwrap();
    let results = rig.writer.apply(&resolved).unwrap();
    rig.state_machine.advance(rig.writer.published());
    rig.append(batch, results.clone());
    let [RequestResult::Ran(receipt)] = &results[..] else {
        panic!("{results:?}");
    };
    receipt.outcomes.to_vec()
}

fn pay(archived: &mut Archived, caller: Caller, transfer: Transfer) -> Outcome {
    send(archived, caller, &[Operation::Transfer(transfer)])[0]
}

fn dated_now(archived: &Archived, transfer: Transfer) -> Transfer {
    Transfer {
        created_at: Some(archived.rig.head().time),
        ..transfer
    }
}

fn named(transfer: Transfer) -> Transfer {
    Transfer {
        named_by_date: true,
        ..transfer
    }
}

fn checked(transfer: Transfer) -> Transfer {
    Transfer {
        id_checked: true,
        ..transfer
    }
}

/// Raises the ledger through `levels`, and then loads it from a checkpoint.
fn raise(archived: &mut Archived, levels: &[Level]) {
    for (&level, number) in levels.iter().zip(1..) {
        let raise = Operation::Control(Control::RaiseLevel(level));
        archived.send(&request(999, number, [raise])).unwrap();
    }
    archived.rig.finish_maintenance();
    archived.restart();
}

const PATHS: [&[Level]; 2] = [&[Level::V6], &[Level::EVIDENCE, Level::V6]];

/// Bug K25.
#[test]
fn an_id_that_was_forgotten_before_the_upgrade_is_not_paid_again() {
    for (level, path) in [Level::SAFEGUARDS, Level::FINALITY]
        .into_iter()
        .flat_map(|it| PATHS.map(|path| (it, path)))
    {
        let archived = &mut Archived::at_level(GEOMETRY, level);
        let undated = transfer(1, 1, 2);
        let paid = dated_now(archived, undated);
        assert_eq!(archived.outcome(1, 1, paid), Accepted);
        archived.forget();
        raise(archived, path);

        for sender in [PAYER, Caller::Operator] {
            for repeat in [undated, dated_now(archived, undated)] {
                assert_eq!(pay(archived, sender, repeat), IdUnverifiable);
            }
            assert_eq!(pay(archived, sender, named(paid)), TooOld);
        }

        // The refusal uses no ID of its chain, which can then be named by its date.
        let new = dated_now(archived, transfer(2, 1, 2));
        let mut chain = [named(dated_now(archived, transfer(3, 1, 2))), new];
        chain[0].linked = true;
        assert_eq!(
            send(archived, PAYER, &chain.map(Operation::Transfer)),
            [IdUnverifiable; 2]
        );
        let chain = chain.map(named).map(Operation::Transfer);
        assert_eq!(send(archived, PAYER, &chain), [Accepted; 2]);

        assert_eq!(pay(archived, PAYER, checked(transfer(5, 1, 2))), Accepted);
        assert_eq!(
            pay(archived, PAYER, checked(transfer(5, 1, 2))),
            DuplicateId
        );

        let consent = Control::SetLimit(SetLimit {
            bank: Some(BankId(2)),
            limit: Limit::UnverifiableIds,
            value: Some(1),
        });
        send(archived, Caller::Operator, &[Operation::Control(consent)]);
        assert_eq!(pay(archived, PAYER, transfer(4, 1, 2)), Accepted);
        assert_eq!(pay(archived, PAYEE, transfer(4, 2, 1)), IdUnverifiable);
    }
}

#[test]
fn a_ledger_that_forgot_no_random_id_takes_new_ones() {
    for path in PATHS {
        let archived = &mut Archived::at_level(GEOMETRY, Level::FINALITY);
        archived.forget();
        raise(archived, path);
        assert_eq!(pay(archived, PAYER, transfer(1, 1, 2)), Accepted);
    }
}

#[test]
#[should_panic(expected = "it was paid again")]
fn known_bug_s60_an_id_that_was_forgotten_before_its_own_date_is_not_paid_again() {
    let archived = &mut Archived::at_level(GEOMETRY, Level::SAFEGUARDS);
    // This is as far beyond the test's short window as days are beyond a real one.
    let milliseconds = u128::from(archived.rig.head().time.0 / 1_000_000) + 600_000;
    let early = transfer(milliseconds << 80 | 7 << 76 | 2 << 62, 1, 2);
    assert_eq!(archived.outcome(1, 1, early), Accepted);
    archived.forget();
    raise(archived, &[Level::V6]);
    assert_ne!(
        pay(archived, Caller::Operator, early),
        Accepted,
        "it was paid again"
    );
}

/// Bug W210.
#[test]
fn no_bank_is_told_that_it_has_used_an_id_of_the_operators_from_below_level_5() {
    for path in PATHS {
        let archived = &mut Archived::at_level(GEOMETRY, Level::FINALITY);
        assert_eq!(archived.outcome(1, 1, transfer(1, 1, 2)), Accepted);
        let position = archived.rig.head().position;
        raise(archived, path);

        for (bank, leg, shown) in [
            (PAYER, transfer(1, 1, 2), Some(position)),
            (PAYEE, transfer(1, 2, 3), None),
        ] {
            for _ in 0..2 {
                assert_eq!(pay(archived, bank, leg), IdUnverifiable);
            }
            let look_up = Query::TransfersOrKept {
                sender: Some(bank),
                ids: vec![TransferId(1)],
            };
            let found = archived
                .rig
                .state_machine
                .query(bank, &look_up)
                .unwrap()
                .found;
            let Found::TransfersOrKept(entries, ..) = found else {
                panic!("{found:?}");
            };
            assert_eq!(entries.first().map(|it| it.position), shown);
        }
        assert_eq!(pay(archived, PAYEE, checked(transfer(1, 2, 3))), Accepted);
    }
}
