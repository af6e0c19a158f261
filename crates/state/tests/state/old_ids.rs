//! What level 6 says of IDs that were indexed below level 5. The model has no such rules, so these
//! tests give each expected outcome themselves.

use std::time::Duration;

use mendlog_base::{Level, Position, Timestamp, View};
use mendlog_ledger::Outcome::{self, *};
use mendlog_ledger::{
    Author, BankId, Caller, CertificateSerial, ClientId, Control, Limit, Name, Operation, Request,
    RequestId, SetLimit, Step, Transfer, TransferId, TransferKind,
};
use mendlog_state::{FirstOutcomes, FirstUse, Found, Query, RequestResult, Stage, seal};

use crate::id_window::{Archived, GEOMETRY};
use crate::traffic::{account, payment, request, transfer};

/// The banks of accounts 1 and 2.
const PAYER: Caller = Caller::Bank(BankId(2));
const PAYEE: Caller = Caller::Bank(BankId(3));

/// The question that the commands ask before they send a transfer with a given ID.
const UNSENT: Stage = Stage::Unsent {
    trusts_dates: false,
    since: Timestamp(0),
};

fn send(archived: &mut Archived, caller: Caller, operations: &[Operation]) -> Vec<Outcome> {
    send_after(archived, Duration::from_millis(1), caller, operations)
}

fn send_after(
    archived: &mut Archived,
    pause: Duration,
    caller: Caller,
    operations: &[Operation],
) -> Vec<Outcome> {
    let request = next_request(archived, caller, operations);
    run(archived, pause, request)
}

fn next_request(archived: &Archived, caller: Caller, operations: &[Operation]) -> Request {
    let id = RequestId {
        caller,
        client: ClientId(77),
        number: archived.rig.head().position.0,
    };
    Request::new(id, operations).unwrap()
}

/// The next request, which has an author if it is the operator's.
pub fn over_tls(archived: &Archived, caller: Caller, operations: &[Operation]) -> Request {
    let request = next_request(archived, caller, operations);
    let author = Author {
        certificate: CertificateSerial([1; 20]),
        name: Name::new(b"alice"),
        step: Step::Alone,
    };
    match caller {
        Caller::Operator => request.with_author(author).unwrap(),
        Caller::Bank(_) => request,
    }
}

pub fn run(archived: &mut Archived, pause: Duration, request: Request) -> Vec<Outcome> {
    let rig = &mut archived.rig;
    let requests = [request];
    let time = rig.head().time + pause;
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
    let [
        RequestResult {
            answer: Some(receipt),
            ..
        },
    ] = &results[..]
    else {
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

const PATHS: [&[Level]; 2] = [&[Level::V6], &[Level::V5, Level::V6]];

/// Bug K25.
#[test]
fn an_id_that_was_forgotten_before_the_upgrade_is_not_paid_again() {
    for (level, path) in [Level::SAFEGUARDS, Level::V4]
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
            for again in [undated, dated_now(archived, undated)] {
                assert_eq!(pay(archived, sender, again), IdUnverifiable);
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
        let archived = &mut Archived::at_level(GEOMETRY, Level::V4);
        archived.forget();
        raise(archived, path);
        assert_eq!(pay(archived, PAYER, transfer(1, 1, 2)), Accepted);
    }
}

/// A version 7 ID whose date is `lead` after the end of the log.
fn dated_ahead(archived: &Archived, lead: Duration) -> u128 {
    u128::from((archived.rig.head().time + lead).0 / 1_000_000) << 80 | 7 << 76 | 2 << 62
}

/// Sends a transfer, and returns its outcome with what its sender is told of the first use of its ID.
fn repeat(archived: &mut Archived, caller: Caller, transfer: Transfer) -> (Outcome, FirstUse) {
    let outcome = pay(archived, caller, transfer);
    let id = RequestId {
        caller,
        client: ClientId(1),
        number: 1,
    };
    let request = Request::new(id, &[Operation::Transfer(transfer)]).unwrap();
    let stage = Stage::Logged(archived.rig.head().position, vec![outcome]);
    (outcome, told(archived, request, stage))
}

/// What the sender of a request of one transfer is told of the first use of its ID.
fn told(archived: &mut Archived, request: Request, stage: Stage) -> FirstUse {
    let caller = request.id().caller;
    let question = Query::FirstOutcomes(Box::new(FirstOutcomes {
        request,
        stage,
        may_wait: true,
    }));
    match archived
        .reading_archive()
        .query(caller, &question)
        .unwrap()
        .found
    {
        Found::FirstOutcomes { repeats, .. } if repeats.len() == 1 => repeats[0].1,
        found => panic!("{question:?} got {found:?}"),
    }
}

/// Logs the raise with which the commands say that they have checked the history from below level 4.
fn raise_as_checked(archived: &mut Archived) {
    let raise = Operation::Control(Control::RaiseLevel(Level::V6));
    let request = request(ClientId::after_early_ids_check(1).0, 1, [raise]);
    run(archived, Duration::from_millis(1), request);
}

/// Bug S60.
#[test]
fn no_version_7_id_is_paid_until_those_that_were_forgotten_early_have_been_checked() {
    for path in PATHS {
        let archived = &mut Archived::at_level(GEOMETRY, Level::SAFEGUARDS);
        let early = transfer(dated_ahead(archived, Duration::from_secs(1200)), 1, 2);
        assert_eq!(archived.outcome(1, 1, early), Accepted);
        archived.forget();
        raise(archived, path);
        let new = transfer(dated_ahead(archived, Duration::ZERO), 1, 2);
        let random = named(dated_now(archived, transfer(1, 1, 2)));
        let all = [early, new, random].map(Operation::Transfer);
        for sender in [Caller::Operator, PAYEE] {
            let outcomes = send(archived, sender, &all[..2]);
            assert_eq!(outcomes, [IdUnverifiable; 2]);
        }
        assert_eq!(
            send(archived, PAYER, &all),
            [IdUnverifiable, IdUnverifiable, Accepted]
        );

        raise_as_checked(archived);
        for _ in 0..8 {
            send(archived, Caller::Operator, &[account(1)]);
        }
        archived.rig.finish_maintenance();
        archived.restart();
        assert_eq!(pay(archived, PAYER, new), Accepted);
    }
}

/// Bug S60. `mendlog level raise` and `mendlog open` log the transfer again with its first time.
#[test]
fn an_id_that_was_forgotten_before_its_own_date_is_not_paid_again_once_it_has_been_logged_as_too_old()
 {
    // These are as far beyond the test's short window as days are beyond a real one.
    for lead in [600, 3605].map(Duration::from_secs) {
        for before in [Level::V5, Level::V6] {
            let archived = &mut Archived::at_level(GEOMETRY, Level::SAFEGUARDS);
            let early = transfer(dated_ahead(archived, lead * 2), 1, 2);
            assert_eq!(archived.outcome(1, 1, early), Accepted);
            let paid = FirstUse::Same(archived.rig.head().position, Accepted);
            let too_old = dated_now(archived, early);
            archived.forget();
            raise(archived, &[before]);
            assert_eq!(pay(archived, Caller::Operator, too_old), TooOld);
            raise_as_checked(archived);

            for _ in 0..2 {
                assert_eq!(
                    repeat(archived, Caller::Operator, early),
                    (DuplicateId, paid)
                );
                send_after(archived, lead, PAYEE, &[payment(1 << 70, 2, 1)]);
            }
        }
    }
}

/// Bug K63.
#[test]
fn once_the_early_ids_have_been_checked_only_those_are_searched_for_before_they_are_sent() {
    for (level, is_over_tls) in [(Level::V5, false), (Level::V5, true), (Level::V6, true)] {
        let archived = &mut Archived::at_level(GEOMETRY, Level::SAFEGUARDS);
        let early = transfer(dated_ahead(archived, Duration::from_secs(1200)), 1, 2);
        let first = next_request(archived, PAYER, &[Operation::Transfer(early)]);
        assert_eq!(archived.send(&first).unwrap(), [Accepted]);
        let paid = FirstUse::Same(archived.rig.head().position, Accepted);
        let too_old = [Operation::Transfer(dated_now(archived, early))];
        archived.forget();
        raise(archived, &[level]);
        let new = transfer(dated_ahead(archived, Duration::ZERO), 1, 2);
        let needs_archive = |archived: &Archived| {
            let question = Query::FirstOutcomes(Box::new(FirstOutcomes {
                request: next_request(archived, PAYER, &[Operation::Transfer(new)]),
                stage: UNSENT,
                may_wait: false,
            }));
            let answer = archived.rig.state_machine.query(PAYER, &question).unwrap();
            !matches!(answer.found, Found::FirstOutcomes { repeats, .. } if repeats.is_empty())
        };
        assert!(needs_archive(archived));

        let again = match is_over_tls {
            true => over_tls(archived, Caller::Operator, &too_old),
            false => next_request(archived, Caller::Operator, &too_old),
        };
        assert_eq!(run(archived, Duration::from_millis(1), again), [TooOld]);
        raise_as_checked(archived);

        assert!(!needs_archive(archived));
        for caller in [PAYER, Caller::Operator] {
            let request = over_tls(archived, caller, &[Operation::Transfer(early)]);
            assert_eq!(
                told(archived, request, UNSENT),
                paid,
                "{level:?} {caller:?}"
            );
        }
    }
}

/// Bug S221.
#[test]
fn neither_use_of_a_forgotten_id_is_paid_again_once_both_have_been_logged_as_too_old() {
    for level in [Level::V5, Level::V6] {
        let archived = &mut Archived::at_level(GEOMETRY, Level::SAFEGUARDS);
        let id = dated_ahead(archived, Duration::from_secs(1200));
        let legs = [(PAYER, transfer(id, 1, 2)), (PAYEE, transfer(id, 2, 1))];
        let too_old = legs.map(|(bank, leg)| {
            let first = next_request(archived, bank, &[Operation::Transfer(leg)]);
            assert_eq!(archived.send(&first).unwrap(), [Accepted]);
            Operation::Transfer(dated_now(archived, leg))
        });
        let paid_at = archived.rig.head().position;
        archived.forget();
        raise(archived, &[level]);
        let pass = over_tls(archived, Caller::Operator, &too_old);
        let outcomes = run(archived, Duration::from_millis(1), pass);
        assert_eq!(outcomes, [TooOld, DuplicateId]);
        raise_as_checked(archived);

        let told = legs.map(|(bank, leg)| repeat(archived, bank, leg));
        let paid = [paid_at.0 - 1, paid_at.0].map(|it| FirstUse::Same(Position(it), Accepted));
        let second = match level {
            Level::V6 => (DuplicateId, paid[1]),
            _ => (IdUnverifiable, FirstUse::Unverifiable),
        };
        assert_eq!(told, [(DuplicateId, paid[0]), second]);
    }
}

/// The raises that take a ledger from below level 5 to a level at which it serves.
const ALL_PATHS: [&[Level]; 3] = [&[Level::V5], PATHS[0], PATHS[1]];

/// Bugs U16 and W126.
#[test]
fn a_hold_that_is_open_at_the_raise_keeps_its_id_once_it_is_posted() {
    for path in ALL_PATHS {
        for (level, is_far_ahead) in [(Level::V4, false), (Level::SAFEGUARDS, true)] {
            let archived = &mut Archived::at_level(GEOMETRY, level);
            let id = match is_far_ahead {
                true => dated_ahead(archived, Duration::from_secs(86_400)),
                false => 1,
            };
            let timeout_seconds = 3600;
            let hold = Transfer {
                kind: TransferKind::Hold { timeout_seconds },
                ..dated_now(archived, transfer(id, 1, 2))
            };
            assert_eq!(archived.outcome(1, 1, hold), Accepted);
            archived.forget();
            raise(archived, path);

            let post = Transfer {
                kind: TransferKind::Post { hold: hold.id },
                ..transfer(dated_ahead(archived, Duration::ZERO), 1, 2)
            };
            assert_eq!(pay(archived, Caller::Operator, post), Accepted);
            let again = dated_now(archived, hold);
            assert_eq!(pay(archived, Caller::Operator, again), DuplicateId);
            assert_eq!(pay(archived, PAYER, again), taken_by_operator(path));
        }
    }
}

/// What a bank gets for an ID that the operator used below level 5.
fn taken_by_operator(path: &[Level]) -> Outcome {
    match path.contains(&Level::V6) {
        true => IdUnverifiable,
        false => DuplicateId,
    }
}

#[test]
fn a_dated_random_id_in_the_window_at_the_raise_to_level_5_is_kept_for_good() {
    let archived = &mut Archived::at_level(GEOMETRY, Level::V4);
    let undated = transfer(1, 1, 2);
    let paid = dated_now(archived, undated);
    assert_eq!(archived.outcome(1, 1, paid), Accepted);
    raise(archived, &[Level::V5]);
    archived.forget();

    assert_eq!(pay(archived, Caller::Operator, undated), DuplicateId);
}

/// Bug U27.
#[test]
fn the_operators_id_from_before_the_raise_stays_taken_when_its_date_comes_near() {
    for path in ALL_PATHS {
        let archived = &mut Archived::at_level(GEOMETRY, Level::V4);
        let lead = Duration::from_secs(7200);
        let early = transfer(dated_ahead(archived, lead), 1, 2);
        assert_eq!(archived.outcome(1, 1, early), Accepted);
        raise(archived, path);
        archived.forget();

        let outcomes = send_after(archived, lead, PAYER, &[Operation::Transfer(early)]);
        assert_eq!(outcomes, [taken_by_operator(path)]);
    }
}

/// Bugs W93 and W123.
#[test]
fn a_bank_learns_nothing_of_the_operators_old_transfer_between_other_banks() {
    const STRANGER: Caller = Caller::Bank(BankId(1));
    for path in ALL_PATHS {
        let archived = &mut Archived::at_level(GEOMETRY, Level::V4);
        assert_eq!(archived.outcome(1, 1, transfer(1, 1, 2)), Accepted);
        raise(archived, path);
        let shown = |archived: &Archived| {
            let ids = || vec![TransferId(1)];
            let senders = [None, Some(STRANGER), Some(Caller::Operator)];
            let queries = senders.into_iter().flat_map(|sender| {
                let times = Timestamp(0)..=Timestamp(u64::MAX);
                [
                    Query::TransfersOrKept { sender, ids: ids() },
                    Query::TransfersDuring {
                        sender,
                        ids: ids(),
                        times,
                    },
                ]
            });
            let entries = |query| match archived
                .reading_archive()
                .query(STRANGER, &query)
                .unwrap()
                .found
            {
                Found::Transfers(entries, _) | Found::TransfersOrKept(entries, ..) => entries,
                found => panic!("{found:?}"),
            };
            Vec::from_iter(queries.flat_map(entries))
        };
        assert_eq!(shown(archived), []);

        let due = match taken_by_operator(path) {
            DuplicateId => (DuplicateId, FirstUse::Conflict(None)),
            refusal => (refusal, FirstUse::Unverifiable),
        };
        assert_eq!(repeat(archived, STRANGER, transfer(1, 3, 2)), due);
        assert!(
            shown(archived)
                .iter()
                .all(|it| it.sender() == Some(STRANGER))
        );
    }
}

/// Bugs W122 and W127.
#[test]
fn a_banks_repeat_finds_its_forgotten_payment_whoever_sent_it_and_whatever_the_operator_sent_since()
{
    for path in ALL_PATHS {
        for (first_sender, is_passed_on) in [(PAYER, true), (Caller::Operator, false)] {
            let archived = &mut Archived::at_level(GEOMETRY, Level::V4);
            let paid = dated_now(archived, transfer(1, 1, 2));
            let id = RequestId {
                caller: first_sender,
                client: ClientId(1),
                number: 1,
            };
            let request = Request::new(id, &[Operation::Transfer(paid)]).unwrap();
            assert_eq!(archived.send(&request), Some(vec![Accepted]));
            let first = FirstUse::Same(archived.rig.head().position, Accepted);
            archived.forget();
            if is_passed_on {
                let onward = dated_now(archived, transfer(1, 2, 3));
                assert_eq!(archived.outcome(2, 1, onward), Accepted);
            }
            raise(archived, path);

            assert_eq!(
                repeat(archived, PAYER, paid).1,
                first,
                "{path:?} {first_sender:?}"
            );
        }
    }
}

/// Bug S391. Without TLS, level 5 let the operator pay under an ID that the debited bank had used.
#[test]
fn the_operators_unshared_use_of_an_id_does_not_hide_the_banks_forgotten_payment() {
    let archived = &mut Archived::at_level(GEOMETRY, Level::V5);
    let paid = transfer(dated_ahead(archived, Duration::ZERO), 1, 2);
    let first = FirstUse::Same(archived.rig.head().position + 1, Accepted);
    let other = Transfer { amount: 7, ..paid };
    for (caller, transfer) in [(PAYER, paid), (Caller::Operator, other)] {
        let request = next_request(archived, caller, &[Operation::Transfer(transfer)]);
        assert_eq!(archived.send(&request), Some(vec![Accepted]));
    }
    archived.forget();
    raise(archived, &[Level::V6]);

    let request = over_tls(archived, Caller::Operator, &[Operation::Transfer(paid)]);
    let before = told(archived, request.clone(), UNSENT);
    let outcomes = run(archived, Duration::from_millis(1), request.clone());
    let logged = Stage::Logged(archived.rig.head().position, outcomes);
    assert_eq!([before, told(archived, request, logged)], [first; 2]);
}

/// Bug S524. The operator's ID is kept for good, and the bank's is not.
#[test]
fn the_operators_unshared_use_of_an_id_does_not_hide_a_banks_forgotten_payment_from_that_bank() {
    let archived = &mut Archived::at_level(GEOMETRY, Level::V6);
    let paid = named(dated_now(archived, transfer(1, 1, 2)));
    let first = FirstUse::Same(archived.rig.head().position + 1, Accepted);
    let other = Transfer {
        amount: 7,
        named_by_date: false,
        ..paid
    };
    for (caller, transfer) in [(PAYER, paid), (Caller::Operator, other)] {
        let request = next_request(archived, caller, &[Operation::Transfer(transfer)]);
        assert_eq!(archived.send(&request), Some(vec![Accepted]));
    }
    archived.forget();

    let request = next_request(archived, PAYER, &[Operation::Transfer(paid)]);
    assert_eq!(told(archived, request, UNSENT), first);
}

/// Bug W210.
#[test]
fn no_bank_is_told_that_it_has_used_an_id_of_the_operators_from_below_level_5() {
    for path in PATHS {
        let archived = &mut Archived::at_level(GEOMETRY, Level::V4);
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

/// Bug S615.
#[test]
fn a_check_finds_a_post_that_was_forgotten_early_although_the_raise_logged_none() {
    let archived = &mut Archived::at_level(GEOMETRY, Level::SAFEGUARDS);
    let hold = Transfer {
        kind: TransferKind::Hold {
            timeout_seconds: 1000,
        },
        ..transfer(1, 1, 2)
    };
    let post = Transfer {
        kind: TransferKind::Post { hold: hold.id },
        ..transfer(dated_ahead(archived, Duration::from_secs(1200)), 1, 2)
    };
    let request = next_request(archived, PAYER, &[hold, post].map(Operation::Transfer));
    assert_eq!(archived.send(&request).unwrap(), [Accepted; 2]);
    let paid = FirstUse::Same(archived.rig.head().position, Accepted);
    archived.forget();
    raise(archived, &[Level::V5]);
    raise_as_checked(archived);

    let question = Query::FirstOutcomes(Box::new(FirstOutcomes {
        request: next_request(archived, PAYER, &[Operation::Transfer(post)]),
        stage: UNSENT,
        may_wait: true,
    }));
    let answer = archived.reading_archive().query(PAYER, &question).unwrap();
    assert!(matches!(answer.found, Found::FirstOutcomes { repeats, .. } if repeats == [(0, paid)]));
}
