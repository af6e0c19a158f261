//! Tests of what a plan, an opening and a check of the archive say of settlements, loads, losses and the banks' marks.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    AccountId, BankId, Control, Operation, Request, Settlement, Transfer, TransferId,
};
use mendlog_offline::restore::{ArchiveCheck, Caution, Plan, Sequential, Settings, Target};
use mendlog_sim::{Clock, Cluster, Setup, account, seconds, transfer};

use crate::fixtures::*;
use crate::pruning::{archived, pass_epochs};

fn with_archive() -> Setup {
    Setup {
        buckets: 1,
        ..Setup::of(3)
    }
}

fn restore_to(cluster: &mut Cluster, position: Position) -> Plan {
    let settings = Settings {
        target: Target::Position(position),
        ..Settings::default()
    };
    cluster.assert_archived().destroy_all_disks();
    let plan = cluster.restore(&settings, &[]);
    cluster.start(0..3);
    plan
}

/// Asserts that an opening is refused with this text, and goes ahead with the token that it names.
#[track_caller]
fn assert_opening_asks(cluster: &mut Cluster, saying: &str) {
    let refusal = cluster.open_checked("").unwrap_err();
    assert!(refusal.contains(saying), "{refusal}");
    let (_, token) = refusal.split_once("--confirm ").unwrap();
    cluster.open_checked(&token[..32]).unwrap();
}

#[test]
fn a_plan_names_a_settlement_that_it_undoes_and_opening_asks_about_it() {
    let mut cluster = Cluster::led_by(A, with_archive());
    let closed = cluster.commit_all([Operation::Control(Control::CloseCycle { cycle: 1 })]);
    let settled = cluster.commit_all([Operation::Control(Control::SettleCycle(Settlement {
        cycle: 1,
        bank: Some(BankId(1)),
        currency: None,
    }))]);

    let plan = restore_to(&mut cluster, closed.first);

    let named = "the settlement of cycle 1 by bank 1".into();
    assert_eq!(
        plan.report().cautions,
        [Caution::Undone(settled.first, named)]
    );
    assert_opening_asks(&mut cluster, "settlements");
}

#[test]
fn a_plan_that_undoes_a_change_to_every_account_stays_small_and_still_names_the_rest() {
    let mut cluster = Cluster::led_by(A, with_archive());
    let kept = cluster.commit(transfer(1, 2, 1)).position;
    let close = |id| Operation::Control(Control::CloseAccount(AccountId(id)));
    let first = cluster.commit_all((1000..7000).map(close)).first;
    let last = cluster.commit_all([Operation::Control(Control::CloseCycle { cycle: 1 })]);

    let plan = restore_to(&mut cluster, kept);

    let cautions = &plan.report().cautions;
    assert_eq!(cautions.len(), 5002);
    assert!(matches!(cautions[5000], Caution::Undone(it, _) if it == last.first));
    assert_eq!(
        cautions[5001],
        Caution::UndoneMore(first + 5000, first + 5999)
    );
}

#[test]
fn a_restore_to_the_middle_of_a_load_says_so_and_is_opened_only_with_a_token() {
    let mut cluster = Cluster::formatted(with_archive());
    let mut id = cluster.start(0..3).begin_loading();
    cluster.commit_all((1..=2).map(|it| Operation::Account(account(it))));
    let positions = [1, 2].map(|nth| {
        let line = Operation::Transfer(Transfer {
            id: TransferId(nth),
            created_at: Some(Timestamp(Clock::TRUE.wall(seconds(0)).0 - 1_000_000_000)),
            loaded: true,
            ..transfer(1, 2, 5)
        });
        let loaded = cluster.write(&Request::new(id, &[line]).unwrap());
        id.number += 1;
        loaded.first
    });
    cluster.end_loading().assert_archived();
    let whole = Plan::new(
        &cluster.restore_sources([]),
        &Settings::default(),
        &Sequential,
    );
    assert_eq!(whole.unwrap().report().cautions, []);

    let plan = restore_to(&mut cluster, positions[0]);

    assert_eq!(plan.report().cautions, [Caution::InterruptedLoad]);
    assert_opening_asks(&mut cluster, "a load, which was cut off after 1 transfers");
}

#[test]
fn a_plan_that_loses_nothing_spares_only_the_banks_that_reconciled_with_the_last_one_that_did() {
    let stand_since = |cluster: &mut Cluster| {
        cluster.run_for(seconds(10));
        cluster
            .assert_converges()
            .assert_archived()
            .crash(0..3)
            .seal(0..3);
        let disks = Vec::from_iter((0..3).map(|it| cluster.disk_image(it)));
        let sources = cluster.restore_sources(&disks);
        let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
        plan.marks_stand_since(&sources).unwrap()
    };
    let recover = |cluster: &mut Cluster| {
        let plan = cluster.recover(0..3);
        assert_eq!(
            plan.marks_stand_since(&cluster.restore_sources([]))
                .unwrap(),
            None
        );
        cluster
            .start(0..3)
            .commit_all([Operation::Account(account(9))]);
    };
    let mut cluster = Cluster::formatted(Setup {
        has_machine_ids: true,
        ..with_archive()
    });
    cluster.open_accounts();
    assert_eq!(stand_since(&mut cluster), Some(0));
    recover(&mut cluster);
    assert_eq!(stand_since(&mut cluster), Some(0));

    cluster.destroy_all_disks();
    let lossy = cluster.restore(&Settings::default(), &[]);
    assert_eq!(
        lossy
            .marks_stand_since(&cluster.restore_sources([]))
            .unwrap(),
        None
    );
    cluster.start(0..3).open(&lossy);
    assert_eq!(stand_since(&mut cluster), Some(lossy.founding.incarnation));
    recover(&mut cluster);
    assert_eq!(stand_since(&mut cluster), Some(lossy.founding.incarnation));
}

/// Bug S695.
#[test]
fn entries_that_an_earlier_restore_gave_up_do_not_close_a_recovered_ledger() {
    for gives_up in [false, true] {
        let mut cluster = Cluster::formatted(Setup {
            has_machine_ids: true,
            ..with_archive()
        });
        cluster.open_accounts();
        let kept = cluster.commit(transfer(1, 2, 1)).position;
        let restored = if gives_up {
            cluster.commit_blocks(3);
            restore_to(&mut cluster, kept)
        } else {
            cluster.assert_archived().destroy_all_disks();
            let plan = cluster.restore(&Settings::default(), &[]);
            cluster.start(0..3);
            plan
        };
        cluster.open(&restored).run_for(seconds(10));
        cluster.assert_converges().assert_archived();

        let plan = cluster.crash(0..3).seal(0..3).plan_recovery(0..3).unwrap();

        let report = plan.report();
        let is_old = |it| plan.given_up_earlier.contains(it);
        assert!(report.given_up().all(is_old));
        assert_eq!(report.given_up().next().is_some(), gives_up);
        assert!(!report.leaves_closed);
        assert!(!cluster.recover(0..3).report().leaves_closed);
        cluster.start(0..3).assert_serves().assert_guarantees_hold();
    }
}

fn check_archive(cluster: &Cluster) -> ArchiveCheck {
    ArchiveCheck::open(&cluster.restore_sources([]).buckets, None).unwrap()
}

/// Bug S697.
#[test]
fn a_check_of_the_archive_lists_no_kept_entry_as_lost_just_after_a_recovery() {
    for is_end_archived in [true, false] {
        let mut cluster = Cluster::led_by(A, with_archive());
        cluster.commit_blocks(3).assert_archived();
        if !is_end_archived {
            cluster.bucket(0).service().refused_keys = Some("/log/".into());
            cluster.commit_blocks(3);
        }
        cluster.crash(0..3).bucket(0).service().refused_keys = None;
        let plan = cluster.recover(0..3);
        cluster.bucket(0).service().refused_keys = Some("/log/".into());
        cluster.start(0..3).run_for(seconds(5));

        let check = check_archive(&cluster);

        assert_eq!(check.founding(), plan.founding);
        assert_eq!(check.review(&Sequential).unwrap().unrecorded, []);
    }
}

/// Bug K208.
#[test]
fn a_check_of_the_archive_calls_nothing_damaged_that_the_store_will_not_give() {
    let mut cluster = Cluster::led_by(A, archived(3, seconds(100_000)));
    pass_epochs(&mut cluster, 2).commit_blocks(3);
    cluster.assert_archived().crash(0..3);
    cluster.bucket(0).make_unreadable("/log/");

    let check = ArchiveCheck::open(&cluster.restore_sources([]).buckets[..1], None).unwrap();

    let check_epoch = |it| check.check_epoch(it, &Sequential).unwrap();
    let (newest, _) = check.check_newest(&Sequential).unwrap();
    for checked in check.epochs().iter().map(check_epoch).chain([newest]) {
        assert!(!checked.is_intact());
        assert!(!checked.is_damaged(), "{:?}", checked.missing);
    }
}

/// Bug K209.
#[test]
fn a_restored_ledger_does_not_say_that_it_is_loading_while_it_replays_an_old_load() {
    let mut cluster = Cluster::formatted(with_archive());
    let mut id = cluster.start(0..3).begin_loading();
    cluster.commit_all((1..=2).map(|it| Operation::Account(account(it))));
    for nth in 1..=600 {
        let line = Operation::Transfer(Transfer {
            id: TransferId(nth),
            created_at: Some(Timestamp(Clock::TRUE.wall(seconds(0)).0 - 1_000_000_000)),
            loaded: true,
            ..transfer(1, 2, 5)
        });
        cluster.write(&Request::new(id, &[line]).unwrap());
        id.number += 1;
    }
    let is_loading = |cluster: &mut Cluster| {
        let mut notices = (0..3).flat_map(|it| cluster.status(it).notices);
        notices.any(|it| it.contains("has loaded"))
    };
    assert!(is_loading(&mut cluster));
    cluster.end_loading().assert_archived().destroy_all_disks();
    cluster.restore(&Settings::default(), &[]);

    cluster.start(0..3);

    for _ in 0..20_000 {
        cluster.run_for(std::time::Duration::from_micros(100));
        assert!(!is_loading(&mut cluster));
    }
}
