//! The statement index saves reads, and no state of its files changes an answer.

use mendlog_base::Position;
use mendlog_ledger::{AccountId, Caller, TransferId};
use mendlog_state::{Query, StatementIndexer};
use mendlog_store::{BLOCK_SIZE, Disk, FileName, Geometry};

use crate::rig::{Rig, TINY};
use crate::traffic::{Traffic, account, payment, request};

const ACCOUNTS: u64 = 20;
const PAGE: usize = 4 * BLOCK_SIZE;

fn index(rig: &Rig, indexer: &mut StatementIndexer, limit: u64) {
    let mut step = || rig.state_machine.index_statements(indexer, limit, 0);
    assert!((0..100_000).any(|_| matches!(step(), Ok(None))));
}

fn files(rig: &Rig) -> Vec<FileName> {
    let mut files = rig.disk.list().unwrap();
    files.retain(|file| matches!(file, FileName::Statements { .. }));
    files
}

/// A ledger in which each account has about 800 transfers, and the last has every other one.
fn busy_ledger(seed: u64) -> Rig {
    let mut rig = Rig::new(Geometry {
        segment_blocks: 8,
        skip_key_gap: 64,
        ..TINY
    });
    let mut rng = fastrand::Rng::with_seed(seed);
    rig.commit(&[request(1, 1, (1..=ACCOUNTS).map(account))]);
    for number in 2..42 {
        let pay = |nth| {
            let debit = rng.u64(1..ACCOUNTS);
            let credit = if nth % 2 == 0 { ACCOUNTS } else { debit + 1 };
            payment(u128::from(number) * 1000 + nth, debit, credit)
        };
        rig.commit(&[request(1, number, (0..250).map(pay))]);
        rig.finish_maintenance();
    }
    rig
}

fn check(rig: &Rig, account: u64, before: Option<u64>, limit: usize) {
    let query = Query::Statement {
        account: AccountId(account),
        before: before.map(Position),
        limit,
    };
    rig.check_query(Caller::Operator, &query).unwrap();
}

fn check_all(rig: &Rig) {
    for account in 1..=ACCOUNTS {
        check(rig, account, None, 10_000);
        check(rig, account, Some(account * 490), 70);
    }
}

fn contents(rig: &Rig) -> Vec<(FileName, Vec<u8>)> {
    let read = |file| (file, rig.disk.edit(file, |bytes| bytes.clone()));
    files(rig).into_iter().map(read).collect()
}

#[test]
fn indexed_statements_need_none_of_the_old_log() {
    let rig = busy_ledger(1);
    index(&rig, &mut StatementIndexer::default(), u64::MAX);
    check_all(&rig);

    for number in 0..4 {
        rig.disk.remove(FileName::LogFile(number)).unwrap();
    }
    (1..=ACCOUNTS).for_each(|account| check(&rig, account, None, 10_000));
}

#[test]
fn a_look_up_of_an_indexed_transfer_reads_no_outcome() {
    let rig = busy_ledger(1);
    let query = Query::Transfers(vec![TransferId(5000)]);
    let reads = || rig.reads_during(|| rig.check_query(Caller::Operator, &query).unwrap());
    let before = reads();
    index(&rig, &mut StatementIndexer::default(), u64::MAX);
    assert!(reads() < before, "{before}");
}

#[test]
fn every_answer_matches_the_model_while_the_index_is_built_and_trimmed() {
    for (seed, limit) in [(1, u64::MAX), (2, 900_000)] {
        let mut traffic = Traffic::new(seed);
        let mut rig = Rig::after(&mut traffic, 20);
        let mut indexer = StatementIndexer::default();
        for _ in 0..300 {
            rig.commit(&traffic.requests());
            rig.finish_maintenance();
            for _ in 0..traffic.rng.usize(..12) {
                rig.state_machine
                    .index_statements(&mut indexer, limit, 0)
                    .unwrap();
                rig.spot_check(&mut traffic);
            }
        }
        let bytes: usize = contents(&rig).iter().map(|file| file.1.len()).sum();
        assert!((300_000..=limit).contains(&(bytes as u64)), "{bytes}");
    }
}

#[test]
fn a_damaged_index_changes_no_answer_and_is_built_again() {
    let rig = busy_ledger(1);
    let other = busy_ledger(2);
    let mut indexer = StatementIndexer::default();
    index(&rig, &mut indexer, u64::MAX);
    index(&other, &mut StatementIndexer::default(), u64::MAX);
    let whole = contents(&rig);
    let (file, foreign) = contents(&other).remove(0);

    for fault in 0..4 {
        rig.disk.edit(file, |bytes| match fault {
            0 => bytes[PAGE + 100..PAGE + 200]
                .iter_mut()
                .for_each(|byte| *byte ^= 1),
            1 => bytes.copy_within(PAGE..2 * PAGE, 2 * PAGE),
            2 => bytes.truncate(3 * PAGE + BLOCK_SIZE),
            _ => bytes.clone_from(&foreign),
        });
        check_all(&rig);
        index(&rig, &mut indexer, u64::MAX);
        assert!(contents(&rig) == whole, "fault {fault}");
    }
}

#[test]
fn a_restart_at_any_step_leads_to_the_same_files() {
    let mut rig = Rig::after(&mut Traffic::new(3), 16);
    index(&rig, &mut StatementIndexer::default(), u64::MAX);
    let whole = contents(&rig);
    assert!(!whole.is_empty());
    let mut indexer = StatementIndexer::default();
    for steps in 0..70 {
        for _ in 0..2 {
            for batch in rig.reopen(None, 1).unwrap() {
                rig.replay(&batch).unwrap();
                rig.finish_maintenance();
            }
            index(&rig, &mut indexer, u64::MAX);
            assert!(contents(&rig) == whole, "after {steps} steps");

            index(&rig, &mut indexer, 0);
            assert_eq!(files(&rig), []);
            for _ in 0..steps {
                rig.state_machine
                    .index_statements(&mut indexer, u64::MAX, 0)
                    .unwrap();
            }
        }
    }
}
