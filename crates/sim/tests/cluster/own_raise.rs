//! The primary raises a ledger to level 3 unasked, unless that could stop a bank.

use mendlog_base::Level;
use mendlog_ledger::{Account, Caller, Operation, Outcome, Request, RequestId};
use mendlog_sim::{Cluster, Setup, account, seconds};

use crate::fixtures::*;

/// A cluster that F holds at `level`.
fn held_at(level: Level) -> Cluster {
    let mut cluster = Cluster::formatted(Setup::of(6));
    cluster.install([F], level).start(ALL);
    cluster.commit_all((1..=4).map(|id| Operation::Account(account(id))));
    cluster
}

fn level_after_upgrade(cluster: &mut Cluster) -> Level {
    cluster.stop([F]).install([F], Level::SAFEGUARDS).start([F]);
    cluster
        .run_for(seconds(5))
        .assert_converges()
        .status(F)
        .level
}

#[test]
fn a_ledger_is_raised_to_level_3_unasked_once_every_replica_offers_it() {
    for level in [Level::FIRST, Level::RECEIPTS] {
        let mut cluster = held_at(level);
        assert_eq!(cluster.run_for(seconds(5)).status(A).level, level);
        assert_eq!(level_after_upgrade(&mut cluster), Level::SAFEGUARDS);

        // Level 4 would prevent a rollback, so it is the operator's decision.
        cluster.stop(ALL).install(ALL, Level::NEWEST).start(ALL);
        cluster.run_for(seconds(5)).assert_serves();
        assert_eq!(cluster.status(A).level, Level::SAFEGUARDS);
        cluster.assert_guarantees_hold();
    }
}

#[test]
fn a_ledger_is_not_raised_unasked_if_a_bank_has_a_cap() {
    let mut cluster = before_the_raise(Setup::of(6));
    assert_eq!(cluster.run_for(seconds(5)).status(A).level, Level::RECEIPTS);
}

#[test]
fn a_ledger_is_not_raised_unasked_if_a_bank_opens_its_own_accounts() {
    let mut cluster = held_at(Level::RECEIPTS);
    let own = [Operation::Account(Account {
        overdraft_limit: 0,
        ..account(9)
    })];
    let id = RequestId {
        caller: Caller::Bank(account(9).bank),
        ..cluster.request_all(own).id()
    };
    let request = Request::new(id, &own).unwrap();
    assert_eq!(cluster.write(&request).outcomes[0], Outcome::Accepted);

    assert_eq!(level_after_upgrade(&mut cluster), Level::RECEIPTS);
}
