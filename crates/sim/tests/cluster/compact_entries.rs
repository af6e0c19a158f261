//! The compact form of transfers, across the raise to level 6, damage, pruning and a restore.

use std::time::Duration;

use mendlog_base::{Level, Position};
use mendlog_ledger::{Control, Operation, Outcome, Request, Transfer, TransferKind, compact};
use mendlog_offline::restore::Target;
use mendlog_replica::{Call, Rejection};
use mendlog_sim::{Cluster, Corruption, Setup, account, hold, transfer};
use mendlog_state::WriteAnswer;

use crate::fixtures::*;
use crate::pruning::{archived, prune};
use crate::restore::{to, with_bucket};

/// Accounts of each size, so that later mentions in a block are back references to both forms.
const ACCOUNTS: [u64; 3] = [31_926_819, 40_276_531_926_819, u64::MAX - 7];

fn open_accounts(cluster: &mut Cluster) {
    cluster.commit_all(ACCOUNTS.map(|id| Operation::Account(account(id))));
}

/// Writes `count` holds and then their posts. Returns the two requests, with their answers.
fn hold_and_post(cluster: &mut Cluster, count: usize) -> [(Request, WriteAnswer); 2] {
    let hold = |nth: usize| hold(ACCOUNTS[nth % 3], ACCOUNTS[(nth + 1) % 3], 100, 3_600);
    let holds = cluster.request_all((0..count).map(hold).map(Operation::Transfer));
    let posts = cluster.request_all(holds.operations().map(|it| {
        let hold = it.as_transfer().unwrap();
        Operation::Transfer(Transfer {
            kind: TransferKind::Post { hold: hold.id },
            ..transfer(hold.debit.0, hold.credit.0, 60)
        })
    }));
    [holds, posts].map(|request| {
        let receipt = cluster.write(&request);
        assert!(receipt.outcomes.iter().all(|&it| it == Outcome::Accepted));
        (request, receipt)
    })
}

/// Whether the entry at `position`, which must not have a label, is compact.
fn is_compact(cluster: &Cluster, position: Position) -> bool {
    let mut entries = cluster
        .world
        .truth
        .committed()
        .iter()
        .flat_map(|it| it.entries());
    compact::is_head(entries.find(|it| it.position == position).unwrap().payload[0])
}

/// Asserts that the log has each request's operations, and that its retry gets its first answer.
#[track_caller]
fn assert_reads_back(cluster: &mut Cluster, written: &[(Request, WriteAnswer)]) {
    let log = cluster.read_log();
    for (request, receipt) in written {
        let entries = log[receipt.first.0 as usize - 1..][..request.count()].iter();
        assert!(
            entries
                .map(|it| it.result.unwrap().0)
                .eq(request.operations())
        );
        assert_eq!(cluster.write(request), *receipt);
    }
}

#[test]
fn transfers_are_compact_only_after_the_raise_and_retries_match_both_forms() {
    let mut cluster = Cluster::formatted(Setup::of(6).tiny());
    cluster.install(ALL, Level::V5).start(ALL);
    open_accounts(cluster.open_accounts());
    for replica in ALL {
        cluster.stop([replica]).install([replica], Level::V6);
        cluster.start([replica]).run_until_caught_up(replica);
    }
    let before = hold_and_post(&mut cluster, 200);
    cluster.commit_all([Operation::Control(Control::RaiseLevel(Level::V6))]);
    let after = hold_and_post(&mut cluster, 200);

    for (written, expected) in [(&before, false), (&after, true)] {
        for (_, receipt) in written {
            assert_eq!(is_compact(&cluster, receipt.first + 1), expected);
        }
    }
    // After a restart, a retry is compared with the log.
    cluster.commit_blocks(20).reboot(ALL).assert_converges();
    assert_reads_back(&mut cluster, &[before, after.clone()].concat());

    let (holds, _) = &after[0];
    let mut operations = Vec::from_iter(holds.operations());
    let Operation::Transfer(last) = &mut operations[199] else {
        unreachable!()
    };
    last.kind = TransferKind::Hold {
        timeout_seconds: 60,
    };
    let changed = Call::Write(Request::new(holds.id(), &operations).unwrap());
    let primary = cluster.primary();
    assert_eq!(cluster.ask(primary, changed), Err(Rejection::NumberUsed));
    cluster.assert_guarantees_hold();
}

#[test]
fn an_entry_and_those_that_refer_to_it_are_spliced_from_different_replicas() {
    let mut cluster = six();
    open_accounts(&mut cluster);
    let written = hold_and_post(&mut cluster, 6);
    cluster.assert_converges().crash(ALL);
    for (_, receipt) in &written {
        assert!(is_compact(&cluster, receipt.first + 1));
        cluster.damage_with(ALL, receipt.first, Corruption::Zero);
        for replica in ALL {
            cluster.put_back([replica], receipt.first + u64::from(replica));
        }
    }

    cluster.start(ALL).assert_serves().assert_repairs();
    assert_reads_back(&mut cluster, &written);
}

#[test]
fn the_archive_alone_gives_every_compact_entry() {
    let mut cluster = Cluster::with(archived(1, Duration::ZERO));
    open_accounts(&mut cluster);
    let written = hold_and_post(&mut cluster, 200);
    prune(&mut cluster, [A], written[1].1.first + 200);

    assert_reads_back(cluster.reboot([A]).assert_serves(), &written);
}

#[test]
fn a_restore_that_cuts_a_compact_batch_keeps_what_its_entries_refer_to() {
    let mut cluster = with_bucket();
    open_accounts(&mut cluster);
    let start = cluster.settle().world.truth.commit_position();
    let payment = Operation::Transfer(transfer(ACCOUNTS[2], ACCOUNTS[0], 1));
    for _ in 0..6 {
        let request = cluster.request_all([payment; 70]);
        cluster.call(A, Call::Write(request));
    }
    let sent = cluster.settle().read_log();
    let cut = (sent.array_windows())
        .rfind(|[last, next]| {
            last.time == next.time && last.request != next.request && last.position > start
        })
        .map(|[last, _]| last.position)
        .expect("some requests share a batch");
    assert!(is_compact(&cluster, cut));
    cluster.assert_archived().destroy_all_disks();

    cluster.restore(&to(Target::Position(cut)), &[]);
    let kept = cut.0 as usize;
    assert_eq!(cluster.start(ALL).read_log()[..kept], sent[..kept]);
    assert_eq!(cluster.balance(ACCOUNTS[0]), (cut - start) as i64);
}
