//! Tests of request results, queries and retries.

use std::collections::BTreeSet;
use std::time::Duration;

use mendlog_base::{Head, Position, Timestamp, View};
use mendlog_ledger::{
    AccountId, BankId, Caller, ClientId, MAX_AMOUNT, Operation, Outcome, Reference, Request,
    RequestId, Transfer, TransferId, TransferKind,
};
use mendlog_state::{Found, MAX_BATCH_WEIGHT, MAX_EXPIRIES, Query, RetryLookup, seal, weight};
use mendlog_store::{Geometry, LedgerId, MAX_BATCH_BLOCKS};

use crate::model::transfer_of;
use crate::rig::{Rig, TINY};
use crate::traffic::{Traffic, account, payment, request, transfer};

#[test]
fn answers_match_the_model_however_far_resolving_runs_ahead_and_maintenance_tasks_lag() {
    let mut seen = BTreeSet::new();
    for seed in 0..24 {
        let traffic = &mut Traffic::new(seed);
        let segment_blocks = traffic.rng.u32(1..6);
        let merge_width = traffic.rng.u8(2..5);
        let skip_key_gap = traffic.rng.u8(1..6);
        let clients = traffic.rng.u32(..16);
        let mut rig = Rig::new(Geometry {
            segment_blocks,
            merge_width,
            skip_key_gap,
            clients,
            ..TINY
        });
        let diligence = traffic.rng.usize(2..30);
        for _ in 0..50 {
            let batches: Vec<_> = (0..traffic.rng.usize(1..6))
                .map(|_| rig.seal(&traffic.requests()))
                .collect();
            let resolved: Vec<_> = batches
                .into_iter()
                .map(|batch| rig.state_machine.resolve(batch).unwrap())
                .collect();
            for next in &resolved {
                rig.claim_some_early(&resolved, next.batch().start());
                rig.apply(next).unwrap();
                for _ in 0..traffic.rng.usize(..diligence) {
                    rig.step_task(&mut traffic.rng).unwrap();
                }
            }
            rig.remove_unneeded_files();
            (0..6).for_each(|_| rig.spot_check(traffic));
        }
        assert!(!rig.checkpoints.is_empty());
        seen.extend(
            rig.model
                .log
                .iter()
                .map(|it| (it.request.is_some(), it.result.map(|(_, outcome)| outcome))),
        );
    }
    let expiry = (false, Some(Outcome::Accepted));
    let placeholder = (true, None);
    assert!(
        [expiry, placeholder, (true, Some(Outcome::DuplicateId))]
            .iter()
            .all(|it| seen.contains(it))
    );
}

#[test]
#[expect(clippy::disallowed_methods, reason = "it tests real threads")]
fn early_claims_change_no_answer_and_no_checkpoint_even_from_another_thread() {
    for seed in 0..12 {
        let traffic = &mut Traffic::new(seed);
        let mut rig = Rig::new(Geometry {
            segment_blocks: 8,
            ..TINY
        });
        for _ in 0..200 {
            rig.commit(&traffic.requests());
            rig.finish_maintenance();
        }
        assert!(!rig.checkpoints.is_empty());
        for batches in rig.reopen(None, 2).unwrap().chunks(2 + seed as usize % 5) {
            let resolve = |batch| rig.state_machine.resolve(batch).unwrap();
            let resolved = Vec::from_iter(batches.iter().cloned().map(resolve));
            let writer = &rig.writer;
            let claim_all = || resolved.iter().for_each(|it| writer.claim_early(it));
            if seed % 2 == 0 {
                claim_all();
            }
            std::thread::scope(|scope| {
                scope.spawn(|| (0..300).for_each(|_| claim_all()));
                for next in &resolved {
                    let logged = rig
                        .log
                        .iter()
                        .rfind(|it| it.0.head() == next.batch().head());
                    assert_eq!(writer.apply(next).unwrap(), logged.unwrap().1);
                }
            });
            rig.state_machine.advance(rig.writer.published());
            rig.finish_maintenance();
        }
        (0..50).for_each(|_| rig.spot_check(traffic));
    }
}

#[test]
fn a_retry_gets_its_original_answer_at_any_age() {
    let traffic = &mut Traffic::new(1);
    let mut rig = Rig::after(traffic, 200);
    for batch in rig
        .reopen(rig.checkpoints.values().last().copied(), 2)
        .unwrap()
    {
        rig.replay(&batch).unwrap();
    }
    traffic
        .sent
        .iter()
        .for_each(|request| rig.check_retry_lookup(request).unwrap());
}

#[test]
fn a_name_used_again_is_told_from_a_retry_by_any_difference() {
    let mut rig = Rig::new(Geometry::default());
    let original = [payment(1, 1, 2), payment(2, 1, 2)];
    rig.commit(&[request(1, 1, original), request(1, 2, [payment(3, 1, 2)])]);
    assert!(rig.state_machine.has_run(request(1, 1, original).id()));
    assert!(matches!(
        rig.state_machine.look_up_retry(&request(1, 1, original)),
        Ok(RetryLookup::Same(_))
    ));

    let [first, second] = original;
    let others = [
        &[first][..],
        &[first, second, payment(3, 1, 2)],
        &[first, payment(2, 2, 1)],
        &[second, first],
        &[account(1)],
    ];
    for other in others {
        assert_eq!(
            rig.state_machine
                .look_up_retry(&request(1, 1, other.iter().copied())),
            Ok(RetryLookup::OtherContents)
        );
    }
    let from_a_bank = RequestId {
        caller: Caller::Bank(BankId(1)),
        client: ClientId(1),
        number: 1,
    };
    assert_eq!(
        rig.state_machine
            .look_up_retry(&Request::new(from_a_bank, &original).unwrap()),
        Ok(RetryLookup::NeverRan)
    );
}

#[test]
fn a_late_retry_that_reaches_the_log_is_not_looked_up_transfer_by_transfer() {
    for clients in [0, 1] {
        let mut rig = Rig::new(Geometry { clients, ..TINY });
        let large = [request(1, 1, (1..=10_000).map(|id| payment(id, 1, 2)))];
        rig.commit(&large);
        rig.finish_maintenance();
        let retry = rig.seal(&large);
        let before = rig.disk.blocks_read();
        rig.replay(&retry).unwrap();
        assert!(rig.disk.blocks_read() - before < 5);
    }
}

#[test]
fn a_page_from_deep_in_a_statement_costs_its_size_and_not_the_way_there() {
    let mut rig = Rig::new(Geometry::default());
    rig.commit(&[request(1, 1, [account(1), account(2)])]);
    for number in 2..12 {
        let ids = (0..4000).map(|nth| u128::from(number) * 4000 + nth);
        rig.commit(&[request(
            1,
            number,
            ids.map(|id| {
                if id % 3 == 0 {
                    payment(id, 1, 2)
                } else {
                    payment(id, 2, 1)
                }
            }),
        )]);
        rig.finish_maintenance();
    }
    let query = Query::Statement {
        account: AccountId(1),
        before: Some(Position(1000)),
        limit: 10,
    };
    assert!(rig.reads_during(|| rig.check_query(Caller::Operator, &query).unwrap()) < 300);
}

#[test]
fn neighboring_lines_of_a_statement_share_their_reads_even_with_no_cache() {
    let mut rig = Rig::new(Geometry::default());
    rig.commit(&[request(1, 1, [account(1), account(2)])]);
    rig.commit(&[request(
        1,
        2,
        (1..=8000).map(|id| payment(id, 1 + id as u64 % 2, 2 - id as u64 % 2)),
    )]);
    rig.finish_maintenance();
    let query = Query::Statement {
        account: AccountId(1),
        before: None,
        limit: 500,
    };
    let reads = rig.reads_during(|| rig.check_query(Caller::Operator, &query).unwrap());
    assert!((1..30).contains(&reads), "{reads}");
}

#[test]
fn every_block_of_a_long_and_uneven_segment_is_found() {
    let mut rig = Rig::new(Geometry::default());
    for number in 1..=1900 {
        let count = if number % 400 == 350 { 5000 } else { 1 };
        rig.commit(&[request(
            1,
            number,
            (0..count).map(|nth| payment(u128::from(number) << 16 | nth, 1, 2)),
        )]);
    }
    rig.finish_maintenance();
    let segment = rig.state_machine.tables().0.pop().unwrap();
    let blocks = rig.log.iter().flat_map(|(batch, _)| batch.blocks());
    let blocks: Vec<_> = blocks
        .filter(|it| (segment.start.blocks..segment.end.blocks).contains(&it.index()))
        .collect();
    assert!(blocks.len() >= 1024);

    let names: Vec<_> = blocks.iter().map(|it| it.block().name()).collect();
    assert_eq!(segment.log_blocks(&rig.store, 0..u64::MAX), Ok(names));
    assert_eq!(
        segment.log_blocks(&rig.store, 0..segment.start.blocks),
        Ok(Vec::new())
    );
    for block in blocks {
        for position in [block.stamp().first, block.last()] {
            assert_eq!(
                segment.locate(&rig.store, position),
                Ok(block.block().name())
            );
        }
    }
}

#[test]
fn a_hold_is_expired_once_and_not_before_its_time() {
    let mut rig = Rig::new(TINY);
    let hold = Transfer {
        kind: TransferKind::Hold { timeout_seconds: 5 },
        ..transfer(1, 1, 2)
    };
    rig.commit(&[
        request(1, 1, [account(1), account(2)]),
        request(1, 2, [Operation::Transfer(hold)]),
    ]);
    let deadline = rig.head().time + Duration::from_secs(5);
    assert_eq!(rig.state_machine.stats().next_deadline, Some(deadline));
    let due = [deadline.0 - 1, deadline.0, deadline.0 + 1]
        .map(|now| rig.state_machine.expiries(Timestamp(now)).len());
    assert_eq!(due, [0, 1, 1]);

    while rig.head().time < deadline {
        let number = rig.log.len() as u64 + 2;
        rig.commit(&[request(1, number, [account(number)])]);
    }
    assert_eq!(
        (
            rig.state_machine.stats().next_deadline,
            rig.state_machine.expiries(deadline)
        ),
        (None, Vec::new())
    );
}

#[test]
fn the_heaviest_batches_fit() {
    let reference = Reference::new(&"x".repeat(Reference::MAX_LENGTH)).unwrap();
    let hold = TransferId(1);
    let plain = transfer(2, 1, 2);
    let longest = Transfer {
        kind: TransferKind::Post { hold },
        amount: MAX_AMOUNT,
        reference,
        ..plain
    };
    let expiry = Transfer {
        id: TransferId::NIL,
        kind: TransferKind::Expire { hold },
        amount: MAX_AMOUNT,
        ..plain
    };
    let id = RequestId {
        caller: Caller::Bank(BankId(u32::MAX)),
        client: ClientId(1),
        number: u64::MAX,
    };
    for (transfer, count) in [
        (longest, 1),
        (longest, 200),
        (longest, 7000),
        (plain, 1),
        (plain, 200),
    ] {
        let request = Request::new(id, &vec![Operation::Transfer(transfer); count]).unwrap();
        let requests = vec![request.clone(); MAX_BATCH_WEIGHT / weight(&request)];
        let batch = seal(
            LedgerId(1),
            Head::GENESIS,
            View(1),
            Timestamp(1),
            &requests,
            &[expiry; MAX_EXPIRIES],
        );
        assert!(batch.blocks().len() <= MAX_BATCH_BLOCKS);
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "the locks are what is tested")]
fn a_query_beside_apply_sees_exactly_the_position_that_it_names() {
    let traffic = &mut Traffic::new(5);
    let mut rig = Rig::after(traffic, 400);
    let batches = rig.reopen(None, 2).unwrap();
    let log = std::mem::take(&mut rig.model.log);
    let state_machine = rig.state_machine.clone();
    let owners = log.iter().filter(|it| {
        it.sender() == Some(Caller::Operator)
            && it.result.is_some_and(|it| it.1 != Outcome::DuplicateId)
    });
    let owners: Vec<_> = owners
        .filter_map(|entry| Some((transfer_of(entry)?.id, entry)))
        .step_by(7)
        .collect();
    let query = Query::TransfersFrom(Caller::Operator, owners.iter().map(|&(id, _)| id).collect());
    std::thread::scope(|scope| {
        let applier = scope.spawn(|| {
            for batch in batches {
                rig.replay(&batch).unwrap();
                rig.finish_maintenance();
                rig.remove_unneeded_files();
            }
        });
        while !applier.is_finished() {
            let answer = state_machine.query(Caller::Operator, &query).unwrap();
            let expected = owners
                .iter()
                .map(|&(_, entry)| entry.clone())
                .filter(|it| it.position <= answer.position);
            assert_eq!(
                answer.found,
                Found::Transfers(expected.collect(), Default::default())
            );
        }
    });
}

#[test]
#[expect(clippy::disallowed_methods, reason = "the locks are what is tested")]
fn thousands_of_accounts_are_read_at_one_position_while_batches_are_applied() {
    const ACCOUNTS: u64 = 5000;
    let mut rig = Rig::new(Geometry::default());
    rig.commit(&[request(1, 1, (1..=ACCOUNTS).map(account))]);
    let sealed = (1..=3000).map(|number| {
        let count = if number % 100 < 97 { 1 } else { 6000 };
        let payments =
            (0..count).map(|nth| payment(u128::from(number) << 16 | nth, 1, ACCOUNTS - number));
        rig.seal(&[request(2, number, payments)])
    });
    let batches = sealed.collect::<Vec<_>>();
    let state_machine = rig.state_machine.clone();
    let writer = &rig.writer;
    let query = Query::Accounts((1..=ACCOUNTS).map(AccountId).collect());
    std::thread::scope(|scope| {
        let applier = scope.spawn(|| {
            let resolved: Vec<_> = batches
                .into_iter()
                .map(|batch| state_machine.resolve(batch).unwrap())
                .collect();
            resolved
                .iter()
                .for_each(|batch| drop(writer.apply(batch).unwrap()));
        });
        while !applier.is_finished() {
            let answer = state_machine.query(Caller::Operator, &query).unwrap();
            let Found::Accounts(accounts) = answer.found else {
                panic!()
            };
            assert_eq!(
                accounts[0].balance.unsigned_abs(),
                answer.position.0 - ACCOUNTS
            );
            assert_eq!(accounts.iter().map(|it| it.balance).sum::<i64>(), 0);
        }
    });
}

#[test]
fn a_bank_cannot_look_up_a_payment_that_was_refused_before_its_account_was_opened() {
    let mut rig = Rig::new(TINY);
    rig.commit(&[request(1, 1, [account(1)])]);
    rig.commit(&[request(1, 2, [payment(41, 1, 2)])]);
    rig.commit(&[request(1, 3, [account(2)])]);
    rig.commit(&[request(1, 4, [payment(42, 99, 2)])]);

    let owner = Caller::Bank(BankId(3));
    let ids = vec![TransferId(41), TransferId(42)];
    let during = Query::TransfersDuring {
        sender: Some(Caller::Operator),
        ids: ids.clone(),
        times: Timestamp(0)..=Timestamp(u64::MAX),
    };
    for query in [Query::TransfersFrom(Caller::Operator, ids), during] {
        // Ask once while the entries are in memory, and once when they are in tables.
        for _ in 0..2 {
            let answer = rig.state_machine.query(owner, &query).unwrap();
            let Found::Transfers(entries, _) = answer.found else {
                unreachable!()
            };
            let found: Vec<_> = entries.iter().map(|entry| entry.position).collect();
            assert_eq!(found, [Position(4)]);
            rig.finish_maintenance();
        }
    }
}
