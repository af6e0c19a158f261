//! What the answer to a write says of its duplicates, and of its transfers that are too old.

use mendlog_ledger::{Operation, Outcome, Request, Transfer, TransferId};
use mendlog_replica::{Call, Lane};
use mendlog_sim::{Clock, Cluster, Paid, millis, transfer};
use mendlog_state::FirstUse;

use crate::fixtures::*;
use crate::hold_gate::{two_sites, wait_for};
use crate::id_window::{forget, with_window};
use crate::pruning::cut_off_from_archive;

/// Sends `request` to one replica, once, and returns what it is told of its repeats.
pub fn told(cluster: &mut Cluster, replica: u8, request: &Request) -> Vec<FirstUse> {
    let token = cluster.call(replica, Call::Write(request.clone()));
    cluster.response(token).unwrap();
    Vec::from_iter(cluster.world.history.repeats(token).iter().map(|it| it.1))
}

fn repeat(cluster: &mut Cluster, replica: u8, transfers: &[Transfer]) -> Vec<FirstUse> {
    let request = cluster.request_all(transfers.iter().copied().map(Operation::Transfer));
    told(cluster, replica, &request)
}

/// A transfer with a version 7 ID of the present time.
pub fn dated(cluster: &mut Cluster, transfer: Transfer) -> Transfer {
    let milliseconds = u128::from(Clock::TRUE.wall(cluster.world.now()).0 / 1_000_000);
    let id = milliseconds << 80 | 7 << 76 | 2 << 62 | cluster.world.rng.uuid_v4() >> 66;
    Transfer {
        id: TransferId(id),
        ..transfer
    }
}

fn same(paid: Paid) -> FirstUse {
    FirstUse::Same(paid.position, Outcome::Accepted)
}

#[test]
fn a_repeat_gets_its_first_outcome_at_any_replica() {
    let mut cluster = six();
    let paid = cluster.commit(transfer(1, 2, 5));
    let altered = Transfer {
        amount: 6,
        ..paid.transfer
    };
    let conflict = FirstUse::Conflict(Some((paid.position, Outcome::Accepted)));

    for replica in ALL {
        let transfers = [paid.transfer, transfer(1, 2, 1), altered];
        let request = cluster.request_all(transfers.map(Operation::Transfer));
        // The retry of a request is explained as its first attempt was.
        for _ in 0..2 {
            let repeats = told(&mut cluster, replica, &request);
            assert_eq!(repeats, [same(paid), conflict]);
        }
    }
}

#[test]
fn a_write_without_repeats_reads_nothing_and_one_with_them_is_answered_even_if_reads_are_not() {
    let mut cluster = six();
    let paid = cluster.commit(transfer(1, 2, 5));
    cluster.stall([B], Lane::Read);

    let began = cluster.world.now();
    assert_eq!(repeat(&mut cluster, B, &[transfer(1, 2, 1)]), []);
    assert!(cluster.world.now() - began < cluster.world.setup.tuning.call_timeout / 4);

    let repeats = repeat(&mut cluster, B, &[paid.transfer]);
    assert_eq!(repeats, [FirstUse::Unknown]);
    cluster.unstall([B], Lane::Read);
    assert_eq!(repeat(&mut cluster, B, &[paid.transfer]), [same(paid)]);
}

#[test]
fn a_repeat_waits_for_no_more_round_trips_than_a_new_payment() {
    let mut cluster = two_sites();
    let paid = cluster.commit(transfer(1, 2, 5));
    for frontend in [A, B, C] {
        let new = wait_for(cluster.run_for(millis(100)), frontend, transfer(1, 2, 1));
        let repeated = wait_for(&mut cluster, frontend, paid.transfer);
        assert!(repeated <= new + millis(5), "{repeated:?} against {new:?}");
    }
}

#[test]
fn a_replica_that_is_behind_explains_a_repeat_only_once_it_has_applied_the_write() {
    let mut cluster = six();
    cluster.stall([B], Lane::Log);
    let paid = cluster.commit(transfer(1, 2, 5));
    let request = cluster.request(paid.transfer);
    let token = cluster.call(B, Call::Write(request));
    cluster.run_for(millis(50)).unstall([B], Lane::Log);

    cluster.response(token).unwrap();
    assert_eq!(cluster.world.history.repeats(token), [(0, same(paid))]);
}

#[test]
fn a_late_repeat_is_unknown_while_the_archive_is_down() {
    let mut cluster = Cluster::led_by(A, with_window());
    let [old, unsent] = [5, 6].map(|it| dated(&mut cluster, transfer(1, 2, it)));
    let old = cluster.commit(old);
    forget(&mut cluster);
    cut_off_from_archive(&mut cluster, [A, B, C]);
    let recent = cluster.commit(transfer(1, 2, 7));
    let transfers = [old.transfer, unsent, recent.transfer];

    let repeats = repeat(&mut cluster, B, &transfers);
    let unknown = FirstUse::Unknown;
    assert_eq!(repeats, [unknown, unknown, same(recent)]);

    cut_off_from_archive(&mut cluster, []).run_for(Cluster::RECOVERY);
    let repeats = repeat(&mut cluster, B, &transfers);
    assert_eq!([repeats[0], repeats[2]], [same(old), same(recent)]);
    assert!(matches!(repeats[1], FirstUse::NeverRan(_)), "{repeats:?}");
}

#[test]
fn a_request_is_never_told_of_a_later_use_of_its_id() {
    let mut cluster = Cluster::led_by(A, with_window());
    let unsent = dated(&mut cluster, transfer(1, 2, 5));
    forget(&mut cluster);
    let late = cluster.request(unsent);
    assert_eq!(told(&mut cluster, B, &late), [FirstUse::NeverRan(None)]);
    forget(&mut cluster);

    let other = Transfer {
        amount: 6,
        ..unsent
    };
    repeat(&mut cluster, B, &[other]);

    assert_eq!(told(&mut cluster, B, &late), [FirstUse::NeverRan(None)]);
}
