//! The state of holds, lists of holds and accounts, reads by time, and running balances.

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{AccountId, BankId, Caller, Operation, Transfer, TransferId, TransferKind};
use mendlog_state::feed::Cursor;
use mendlog_state::{Found, Query};
use mendlog_store::Geometry;

use crate::rig::{Rig, TINY};
use crate::traffic::{Traffic, account, payment, request, transfer};

/// The bank that owns account 1. `PAYEE` owns account 2, and `STRANGER` owns account 3.
const PAYER: BankId = BankId(2);
const PAYEE: BankId = BankId(3);
const STRANGER: BankId = BankId(1);

/// Queries the state of a hold at every log position, whether or not a hold was placed there, and
/// runs reads by time at the times of some entries. Compares the answers with the model.
pub fn check_enquiries(rig: &Rig, traffic: &mut Traffic) {
    let log = &rig.model.log;
    let everything = (0..log.len() as u64 + 2).map(Position).collect();
    rig.check_query(traffic.caller(), &Query::Holds(everything))
        .unwrap();
    for _ in 0..20 {
        let rng = &mut traffic.rng;
        let mut times =
            [(); 2].map(|()| Timestamp(rng.choice(log).unwrap().time.0 + rng.u64(..3) - 1));
        times.sort();
        let statement = Query::StatementDuring {
            account: AccountId(rng.u64(1..=12)),
            before: rng.bool().then(|| Position(rng.u64(..log.len() as u64))),
            limit: rng.usize(1..12),
            times: times[0]..=times[1],
        };
        let start = Query::FeedRange {
            times: times[0]..=times[1],
            after: Position(rig.model.log.iter().filter(|it| it.time < times[1]).count() as u64),
        };
        for query in [statement, Query::PositionAt(times[0]), start] {
            rig.check_query(Caller::Operator, &query).unwrap();
        }
    }
}

fn hold(id: u128, timeout_seconds: u32) -> Operation {
    Operation::Transfer(Transfer {
        kind: TransferKind::Hold { timeout_seconds },
        ..transfer(id, 1, 2)
    })
}

fn post(id: u128, hold: u128) -> Operation {
    Operation::Transfer(Transfer {
        kind: TransferKind::Post {
            hold: TransferId(hold),
        },
        ..transfer(id, 1, 2)
    })
}

/// Creates a rig with accounts 1 to 6. Position 7 is a hold that is still open, position 8 is
/// another hold, and position 9 is the post that closes the second hold.
fn with_two_holds() -> Rig {
    let mut rig = Rig::new(TINY);
    rig.commit(&[request(1, 1, (1..=6).map(account))]);
    rig.commit(&[request(1, 2, [hold(1, 60), hold(2, 60), post(3, 2)])]);
    rig
}

fn ask(rig: &Rig, bank: BankId, query: Query) -> Found {
    rig.state_machine
        .query(Caller::Bank(bank), &query)
        .unwrap()
        .found
}

#[test]
fn enquiries_match_the_model_in_memory_and_on_disk() {
    for seed in 0..6 {
        let traffic = &mut Traffic::new(seed);
        let mut rig = Rig::new(Geometry {
            segment_blocks: [2, 7, 40][seed as usize % 3],
            skip_key_gap: [1, 3, 9][seed as usize / 2],
            ..TINY
        });
        for _ in 0..4 {
            (0..35).for_each(|_| rig.commit(&traffic.requests()));
            check_enquiries(&rig, traffic);
            rig.finish_maintenance();
            check_enquiries(&rig, traffic);
        }
    }
}

#[test]
fn a_holds_closing_is_found_however_many_segments_later_it_comes() {
    for level in [Level::V5, Level::V6] {
        let mut rig = Rig::at_level(TINY, level);
        rig.commit(&[request(1, 1, [account(1), account(2)])]);
        // Each batch places 12 holds, and posts one from each of the 12 batches before it.
        let id = |batch: u64, nth: u64| u128::from(100 * batch + nth);
        for batch in 2..50 {
            let holds = (1..=12).map(|delay| hold(id(batch, delay), 3600));
            let delays = (1..=12).filter(|delay| delay + 2 <= batch);
            let posts = delays.map(|delay| post(id(batch, 50 + delay), id(batch - delay, delay)));
            rig.commit(&[request(1, batch, holds.chain(posts))]);
            if batch % 5 == 0 {
                rig.finish_maintenance();
            }
            let everything = (1..=rig.head().position.0).map(Position).collect();
            rig.check_query(Caller::Operator, &Query::Holds(everything))
                .unwrap();
        }
    }
}

#[test]
fn the_running_balance_is_right_on_every_page_of_every_size() {
    let mut rig = Rig::new(Geometry {
        skip_key_gap: 8,
        ..TINY
    });
    rig.commit(&[request(1, 1, [account(1), account(2)])]);
    for number in 2..12 {
        let id = u128::from(number) * 10;
        let payments = [
            payment(id, 1, 2),
            hold(id + 1, 60),
            post(id + 2, id + 1),
            payment(id + 3, 2, 1),
        ];
        rig.commit(&[request(1, number, payments)]);
        rig.finish_maintenance();
    }
    for before in 0..45 {
        for limit in 1..10 {
            let query = Query::Statement {
                account: AccountId(1 + before % 2),
                before: Some(Position(before)),
                limit,
            };
            rig.check_query(Caller::Operator, &query).unwrap();
        }
    }
}

#[test]
fn only_the_two_banks_of_a_hold_may_ask_about_it() {
    let rig = with_two_holds();
    let query = Query::Holds(vec![Position(7), Position(8)]);
    for (bank, count) in [(PAYER, 2), (PAYEE, 2), (STRANGER, 0)] {
        let found = ask(&rig, bank, query.clone());
        assert!(matches!(found, Found::Holds(holds) if holds.len() == count));
    }
}

#[test]
fn the_entry_that_closed_a_hold_does_not_show_another_senders_request() {
    let Found::Holds(holds) = ask(&with_two_holds(), PAYER, Query::Holds(vec![Position(8)])) else {
        unreachable!()
    };
    let closed_by = holds[0].closed_by.as_ref().unwrap();
    assert_eq!(closed_by.position, Position(9));
    assert_eq!(closed_by.request.unwrap().number, 0);
}

#[test]
fn a_bank_cannot_list_the_open_holds_of_another() {
    let rig = with_two_holds();
    let holds_of = |bank| Query::OpenHolds {
        bank,
        after: Default::default(),
        limit: 10,
    };
    assert!(
        matches!(ask(&rig, PAYER, holds_of(PAYER)), Found::OpenHolds(holds) if holds.len() == 1)
    );
    for bank in [PAYER, STRANGER] {
        assert_eq!(
            ask(&rig, STRANGER, holds_of(bank)),
            Found::OpenHolds(Vec::new())
        );
    }
}

#[test]
fn a_bank_cannot_list_the_accounts_of_another_or_learn_that_one_exists() {
    let rig = with_two_holds();
    let list = |bank, after: Option<u64>| {
        let after = after.map(AccountId);
        match ask(
            &rig,
            PAYER,
            Query::AccountList {
                bank,
                after,
                limit: 10,
            },
        ) {
            Found::Accounts(states) => Some(states.iter().map(|it| it.account.id.0).collect()),
            _ => None,
        }
    };
    assert_eq!(list(None, None), Some(vec![1, 4]));
    assert_eq!(list(None, Some(1)), Some(vec![4]));
    assert_eq!(list(Some(PAYEE), None), Some(vec![]));
    assert_eq!([list(None, Some(2)), list(None, Some(99))], [None, None]);
}

#[test]
fn a_cursor_keeps_within_its_start_time_and_its_last_position() {
    let rig = Rig::after(&mut Traffic::new(1), 100);
    let log = &rig.model.log;
    let since = log[log.len() / 3].time;
    let last = log[log.len() - 20].position;
    let mut cursor = Cursor::new(Caller::Operator, Position(0), None, false);
    cursor.keep_to_times(since..=Timestamp(u64::MAX), Position(5));
    cursor.stop_at(last);

    let mut entries = Vec::new();
    while !cursor.is_finished() {
        let answer = rig.state_machine.query(Caller::Operator, &cursor.query());
        entries.extend(cursor.on_answer(answer.unwrap()).unwrap().entries);
    }
    let expected = log
        .iter()
        .filter(|it| it.time >= since && it.position <= last);
    assert!(expected.eq(&entries));
    assert_eq!(cursor.position(), last);
}
