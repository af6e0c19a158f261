//! Tests of what a plan and an opening say of settlements, loads and the banks' marks.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    AccountId, BankId, Control, Operation, Request, Settlement, Transfer, TransferId,
};
use mendlog_offline::restore::{Caution, Plan, Sequential, Settings, Target};
use mendlog_sim::{Clock, Cluster, Setup, account, seconds, transfer};

use crate::fixtures::*;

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
