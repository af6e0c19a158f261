//! Tests of the refusals that a restore cuts off and logs again.

use mendlog_base::Position;
use mendlog_ledger::{
    Annex, Control, Limit, Operation, Outcome, Request, SetLimit, Transfer, TransferId,
};
use mendlog_offline::restore::{Caution, Plan, Sequential, Settings, Target};
use mendlog_sim::{Cluster, Setup, seconds, transfer};

use crate::fixtures::*;
use crate::id_window::{dated_now, forget, named_now, outcome, with_window};
use crate::pruning::{archived, pass_epochs};

fn with_archive() -> Cluster {
    let setup = Setup {
        buckets: 1,
        ..archived(6, seconds(100_000))
    };
    Cluster::led_by(A, setup)
}

fn to(position: Position) -> Settings {
    Settings {
        target: Target::Position(position),
        ..Settings::default()
    }
}

fn restore(cluster: &mut Cluster, position: Position) -> Plan {
    cluster.assert_archived().destroy_all_disks();
    let plan = cluster.restore(&to(position), &[]);
    let all = cluster.all();
    cluster.start(all).open(&plan);
    plan
}

#[test]
fn a_refusal_is_kept_whichever_later_object_of_the_log_is_lost() {
    let mut cluster = with_archive();
    let kept = cluster.commit(transfer(1, 2, 1)).position;
    pass_epochs(&mut cluster, 2);
    outcome(&mut cluster, transfer(1, 9, 5));
    let earlier = cluster.assert_archived().bucket(0).keys("/log/");
    pass_epochs(&mut cluster, 3);
    cluster.assert_archived().destroy_all_disks();
    let mut later = cluster.bucket(0).keys("/log/");
    later.retain(|it| !earlier.contains(it));
    assert!(later.len() > 3);
    let mut was_told = false;
    // Each loss moves the first hole nearer to the refusal.
    for key in later.iter().rev().skip(1) {
        cluster.bucket(0).remove(key);
        let plan = Plan::new(&cluster.restore_sources([]), &to(kept), &Sequential).unwrap();
        assert_eq!(plan.kept_refusals(), 1, "without {key}");
        let is_told = |it| matches!(it, &Caution::UnreadRefusals(last) if last > kept);
        was_told |= plan.report().cautions.iter().any(is_told);
    }
    assert!(
        was_told,
        "no plan said that it could not read some refusals"
    );
}

#[test]
fn a_refusal_is_kept_although_its_sender_is_back_at_its_limit_of_undated_ids() {
    let limit = |value| {
        [Operation::Control(Control::SetLimit(SetLimit {
            bank: None,
            limit: Limit::UndatedIds,
            value: Some(value),
        }))]
    };
    let mut cluster = with_archive();
    pass_epochs(&mut cluster, 2);
    cluster.assert_archived().commit_all(limit(1));
    let request = cluster.request(transfer(1, 9, 5));
    let refused = *request.operations().next().unwrap().as_transfer().unwrap();
    assert_eq!(outcome(&mut cluster, refused), Outcome::TooManyUndatedIds);
    let kept = cluster.world.truth.commit_position();
    cluster.commit_all(limit(100_000));
    assert!(outcome(&mut cluster, refused).is_final_refusal());

    restore(&mut cluster, kept);

    cluster.commit_all(limit(100_000));
    cluster.commit_all([Operation::Account(mendlog_sim::account(9))]);
    assert_eq!(outcome(&mut cluster, refused), Outcome::DuplicateId);
    cluster.assert_guarantees_hold();
}

#[test]
fn the_late_retry_of_a_payment_that_is_given_up_does_not_take_its_id() {
    let mut cluster = Cluster::led_by(A, with_window());
    let kept = cluster.commit(transfer(1, 2, 1)).position;
    let paid = named_now(&cluster, transfer(1, 2, 100));
    let paid = cluster.commit(paid).transfer;
    forget(&mut cluster);
    assert_eq!(outcome(&mut cluster, paid), Outcome::TooOld);
    let never_paid = Transfer {
        created_at: paid.created_at,
        ..transfer(1, 2, 7)
    };
    assert_eq!(outcome(&mut cluster, never_paid), Outcome::TooOld);

    let plan = restore(&mut cluster, kept);

    assert_eq!(outcome(&mut cluster, paid), Outcome::Accepted);
    assert_eq!(plan.kept_refusals(), 1);
    cluster.assert_guarantees_hold();
}

#[test]
fn refused_chains_are_logged_again_with_their_links_and_outcomes() {
    let mut cluster = with_archive();
    let kept = cluster.commit(transfer(1, 2, 1)).position;
    for credits in [[9, 2, 2], [2, 9, 2], [2, 9, 3], [2, 2, 9]] {
        let link = |(credit, linked)| {
            Operation::Transfer(Transfer {
                linked,
                ..transfer(1, credit, 5)
            })
        };
        let request = cluster.request_all(credits.into_iter().zip([true, true, false]).map(link));
        cluster.write(&request);
    }
    let transfers = |cluster: &mut Cluster| {
        let results = cluster.read_log().into_iter().filter_map(|it| it.result);
        Vec::from_iter(results.filter(|it| it.0.as_transfer().is_some()))
    };
    let before = transfers(&mut cluster);
    for _ in 0..2 {
        let plan = restore(&mut cluster, kept);
        assert_eq!(transfers(&mut cluster), before);
        assert_eq!(plan.kept_refusals(), 12);
    }
    cluster.assert_guarantees_hold();
}

#[test]
fn a_refusal_that_is_dated_over_an_hour_after_the_target_keeps_its_outcome() {
    let mut cluster = with_archive();
    let kept = cluster.commit(transfer(1, 2, 1)).position;
    let mut late = dated_now(cluster.run_for(seconds(20)), transfer(1, 9, 5));
    late.created_at = late.created_at.map(|it| it + seconds(3590));
    let first = outcome(&mut cluster, late);
    assert_ne!(first, Outcome::TooOld);

    restore(&mut cluster, kept);

    let mut results = cluster.read_log().into_iter().filter_map(|it| it.result);
    let again = results.rfind(|it| it.0.as_transfer().is_some());
    assert_eq!(again.unwrap().1, first);
    cluster.assert_guarantees_hold();
}

/// Bug W220.
#[test]
fn the_members_of_a_refused_chain_that_were_too_old_stay_too_old() {
    let mut cluster = Cluster::led_by(A, with_window());
    let kept = cluster.commit(transfer(1, 2, 1)).position;
    let then = dated_now(&cluster, transfer(1, 2, 1)).created_at.unwrap();
    forget(&mut cluster);
    let now = dated_now(&cluster, transfer(1, 2, 1)).created_at.unwrap();
    let dated = |date| Transfer {
        created_at: Some(date),
        ..transfer(1, 2, 5)
    };
    let member = |kind, nth: u128| match kind {
        0 => dated(now + seconds(600)),
        1 => transfer(1, 9, 5),
        2 => dated(then),
        3 => dated(now + seconds(7200)),
        _ => {
            let new = dated(now + seconds(900));
            let version_7 = u128::from(then.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62;
            let id = TransferId(version_7 | nth);
            Transfer { id, ..new }
        }
    };
    // Every chain of three such members.
    let links = (0..125).flat_map(|it| [(it / 25, true), (it / 5 % 5, true), (it % 5, false)]);
    let request = cluster.request_all(links.zip(0..).map(|((kind, linked), nth)| {
        Operation::Transfer(Transfer {
            linked,
            ..member(kind, nth)
        })
    }));
    let outcomes = cluster.write(&request).outcomes;
    let too_old = outcomes.iter().filter(|&&it| it == Outcome::TooOld);
    assert_eq!(too_old.count(), 225);

    for _ in 0..2 {
        restore(&mut cluster, kept);
        let results = Vec::from_iter(cluster.read_log().into_iter().filter_map(|it| it.result));
        for (operation, &first) in request.operations().zip(outcomes.iter()) {
            let again = results.iter().find(|it| it.0 == operation);
            let refusal = Some(first).filter(|&it| it != Outcome::Accepted);
            assert_eq!(again.map(|it| it.1), refusal, "{operation:?}");
        }
    }
    cluster.assert_guarantees_hold();
}

#[test]
fn the_late_retry_of_a_payment_that_is_kept_is_logged_again_as_its_duplicate() {
    let mut cluster = Cluster::led_by(A, with_window());
    let paid = named_now(&cluster, transfer(1, 2, 100));
    let paid = cluster.commit(paid);
    forget(&mut cluster);
    assert_eq!(outcome(&mut cluster, paid.transfer), Outcome::TooOld);

    restore(&mut cluster, paid.position);

    let results = cluster.read_log().into_iter().filter_map(|it| it.result);
    let uses = results.filter(|it| it.0 == Operation::Transfer(paid.transfer));
    let outcomes = Vec::from_iter(uses.map(|it| it.1));
    assert_eq!(outcomes, [Outcome::Accepted, Outcome::DuplicateId]);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_kept_refusal_whose_id_the_older_window_still_has_is_a_duplicate_and_is_never_paid() {
    let mut cluster = Cluster::led_by(A, with_window());
    let first = named_now(&cluster, transfer(1, 2, 5));
    let first = cluster.commit(first);
    forget(&mut cluster);
    let refused = Transfer {
        id: first.transfer.id,
        ..named_now(&cluster, transfer(1, 9, 7))
    };
    assert_eq!(outcome(&mut cluster, refused), Outcome::AccountNotFound);

    assert_eq!(restore(&mut cluster, first.position).kept_refusals(), 1);
    cluster.commit_all([Operation::Account(mendlog_sim::account(9))]);

    while cluster.status(A).id_window.horizon.position < first.position {
        cluster.commit(transfer(3, 4, 1));
        cluster.run_for(mendlog_sim::millis(25));
    }
    let retried = outcome(&mut cluster, refused);
    assert!(matches!(retried, Outcome::DuplicateId | Outcome::TooOld));
    assert_eq!(cluster.balance(9), 0);
    cluster.assert_guarantees_hold();
}

/// Refusals with the longest attachments, which fill a plan with the fewest transfers, are cut off and restored.
fn assert_a_restore_keeps_the_refusals_of(requests: usize) {
    const TRANSFERS: usize = 100;
    let setup = Setup {
        buckets: 1,
        ..Setup::of(1)
    };
    let mut cluster = Cluster::with(setup);
    let kept = cluster.commit(transfer(1, 2, 1)).position;
    let attachment = [7; 4096];
    for _ in 0..requests {
        let plain = cluster.request_all([Operation::Transfer(transfer(1, 9, 5)); TRANSFERS]);
        let annexes = [Annex::new("", &attachment); TRANSFERS];
        let operations = Vec::from_iter(plain.operations());
        let request = Request::with_annexes(plain.id(), &operations, annexes).unwrap();
        let outcomes = cluster.write(&request).outcomes;
        assert!(outcomes.iter().all(|it| it.is_final_refusal()));
    }
    cluster.assert_archived().destroy_all_disks();

    let plan = cluster.restore(&to(kept), &[]);
    cluster.start([A]).open(&plan).commit(transfer(1, 2, 1));

    let is_full = |it| matches!(it, &Caution::TooManyRefusals(_));
    assert!(
        !plan.report().cautions.iter().any(is_full),
        "the plan has no room for some refusals"
    );
    assert_eq!(plan.kept_refusals(), requests * TRANSFERS);
}

#[test]
fn a_plan_keeps_25_mb_of_refusals() {
    assert_a_restore_keeps_the_refusals_of(60);
}

#[test]
#[should_panic(expected = "the plan has no room for some refusals")]
fn known_bug_s696_a_plan_keeps_every_refusal_that_it_cuts_off() {
    assert_a_restore_keeps_the_refusals_of(280);
}
