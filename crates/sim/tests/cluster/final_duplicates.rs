//! An answer that lets a sender pay under a new ID is final, although the ID window forgets the ID's owner.

use mendlog_base::Position;
use mendlog_ledger::Outcome::{self, *};
use mendlog_ledger::{
    Account, Author, BankId, Caller, CertificateSerial, Limit, Name, Operation, Request, RequestId,
    Step, Transfer, TransferId, TransferKind,
};
use mendlog_sim::{Cluster, account, hold, millis, seconds, transfer};
use mendlog_state::FirstUse;

use crate::fixtures::*;
use crate::id_window::{forget, named_now, outcome, with_window};
use crate::named_by_date::{set_default, undated, unnamed};
use crate::repeats::told;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sender {
    Bank,
    /// The operator over TLS, which shares the bank's IDs.
    Operator,
}

fn request_by(cluster: &mut Cluster, sender: Sender, transfers: &[Transfer]) -> Request {
    let drawn = cluster.request_all(transfers.iter().copied().map(Operation::Transfer));
    if sender == Sender::Operator {
        let author = Author {
            certificate: CertificateSerial([1; 20]),
            name: Name::new(b"alice"),
            step: Step::Alone,
        };
        return drawn.with_author(author).unwrap();
    }
    let id = RequestId {
        caller: Caller::Bank(account(1).bank),
        ..drawn.id()
    };
    Request::new(id, &Vec::from_iter(drawn.operations())).unwrap()
}

fn send(cluster: &mut Cluster, sender: Sender, transfers: &[Transfer]) -> Vec<Outcome> {
    let request = request_by(cluster, sender, transfers);
    cluster.write(&request).outcomes.to_vec()
}

/// What the sender of a repeat is told, once any search of the archive has ended.
fn first_use(cluster: &mut Cluster, sender: Sender, transfer: Transfer) -> FirstUse {
    let request = request_by(cluster, sender, &[transfer]);
    let mut answers = (0..5).map(|_| told(cluster, A, &request)[0]);
    let known = answers.find(|&it| it != FirstUse::Unknown);
    known.unwrap_or(FirstUse::Unknown)
}

fn with_new_id(cluster: &mut Cluster, transfer: Transfer) -> Transfer {
    let id = TransferId(cluster.world.rng.uuid_v4());
    named_now(cluster, Transfer { id, ..transfer })
}

fn has_left(cluster: &Cluster, position: Position) -> bool {
    cluster.status(A).id_window.horizon.position >= position
}

/// Pays for a second and a half, so that an epoch ends and later dates outlast its entries.
fn end_epoch(cluster: &mut Cluster) {
    for _ in 0..60 {
        cluster.commit(transfer(3, 4, 1));
        cluster.run_for(millis(25));
    }
}

/// Pays until the entry at `position` has just left the ID window.
fn wait_until_left(cluster: &mut Cluster, position: Position) {
    while !has_left(cluster, position) {
        cluster.commit(transfer(3, 4, 1));
        cluster.run_for(millis(25));
    }
}

/// Bug S61.
#[test]
fn a_duplicate_under_a_later_date_or_none_is_never_paid_whoever_sends_it_again() {
    use Sender::{Bank, Operator};
    let pairs = [Bank, Operator].map(|first| [Bank, Operator].map(|it| (first, it)));
    for (owner, sender) in pairs.into_iter().flatten() {
        let mut cluster = Cluster::led_by(A, with_window());
        let refused = [(); 3].map(|()| with_new_id(&mut cluster, transfer(1, 99, 5)));
        assert_eq!(send(&mut cluster, owner, &refused), [AccountNotFound; 3]);
        let last = cluster.world.truth.commit_position();
        end_epoch(&mut cluster);

        let [named, dated, bare] = refused.map(|it| {
            let credit = account(2).id;
            named_now(&cluster, Transfer { credit, ..it })
        });
        let corrected = [named, unnamed(dated), undated(bare)];
        for (transfer, at) in corrected.into_iter().zip(last.0 - 2..) {
            let conflict = FirstUse::Conflict(Some((Position(at), AccountNotFound)));
            assert_eq!(first_use(&mut cluster, sender, transfer), conflict);
        }

        wait_until_left(&mut cluster, last);
        for again in [sender, Bank, Operator] {
            let outcomes = send(&mut cluster, again, &corrected);
            assert_eq!(outcomes, [DuplicateId; 3], "{owner:?} {sender:?} {again:?}");
        }
        forget(&mut cluster);
        cluster.stop([C]).wipe([C]).start([C]).assert_converges();
        cluster.reboot([A, B]).assert_converges();
        // A client may fill in a new date for an ID that is not named by one.
        let redated = unnamed(named_now(&cluster, dated));
        let late = [named, redated, undated(bare)];
        for again in [sender, Bank, Operator] {
            let outcomes = send(&mut cluster, again, &late);
            assert!(outcomes[0] == TooOld || outcomes[0] == DuplicateId);
            assert_eq!(outcomes[1..], [DuplicateId; 2]);
        }
        assert_eq!(cluster.balance(2), 0);
        cluster.assert_guarantees_hold();
    }
}

#[test]
fn a_retry_with_a_later_date_is_still_told_of_its_payment_once_that_has_left_the_window() {
    for sender in [Sender::Bank, Sender::Operator] {
        let mut cluster = Cluster::led_by(A, with_window());
        let payment = with_new_id(&mut cluster, transfer(1, 2, 5));
        assert_eq!(send(&mut cluster, sender, &[payment]), [Accepted]);
        let position = cluster.world.truth.commit_position();
        end_epoch(&mut cluster);
        let retries = [named_now(&cluster, payment), undated(payment)];
        let paid = FirstUse::Same(position, Accepted);
        for _ in 0..2 {
            for retry in retries {
                assert_eq!(first_use(&mut cluster, sender, retry), paid);
            }
            wait_until_left(&mut cluster, position);
        }
        // Bug S203: the undated retry has spent the ID itself, so it cannot add a name.
        let renamed = named_now(&cluster, payment);
        assert_eq!(first_use(&mut cluster, sender, renamed), paid);
        cluster.assert_guarantees_hold();
    }
}

/// Bug S101.
#[test]
fn a_new_date_after_one_that_was_too_old_is_never_paid_and_hides_no_payment() {
    let mut cluster = Cluster::led_by(A, with_window());
    let [unsent, paid] = [5, 6].map(|it| with_new_id(&mut cluster, transfer(1, 2, it)));
    let paid_at = cluster.commit(paid).position;
    forget(&mut cluster);
    let request = cluster.request_all([unsent, paid].map(Operation::Transfer));
    let receipt = cluster.write(&request);
    assert_eq!(*receipt.outcomes, [TooOld; 2]);
    end_epoch(&mut cluster);

    let redated = [unsent, paid].map(|it| Operation::Transfer(named_now(&cluster, it)));
    let due = [
        FirstUse::NeverRan(Some(receipt.first)),
        FirstUse::Same(paid_at, Accepted),
    ];
    for _ in 0..2 {
        let retry = cluster.request_all(redated);
        assert_eq!(*cluster.write(&retry).outcomes, [DuplicateId; 2]);
        assert_eq!(told(&mut cluster, A, &retry), due);
        wait_until_left(&mut cluster, receipt.first + 1);
    }

    assert_eq!(cluster.write(&request), receipt);
    assert_eq!(cluster.balance(2), 6);
    cluster.assert_guarantees_hold();
}

#[test]
fn the_duplicate_of_a_hold_from_before_the_window_is_not_paid_once_that_is_closed() {
    let mut cluster = Cluster::led_by(A, with_window());
    let holds = [(); 2].map(|()| with_new_id(&mut cluster, hold(1, 2, 5, 3600)));
    cluster.commit_all(holds.map(Operation::Transfer));
    forget(&mut cluster);
    let [named, bare] = holds.map(|it| {
        let kind = TransferKind::Immediate;
        named_now(&cluster, Transfer { kind, ..it })
    });
    let duplicates = [named, undated(bare)];
    for (duplicate, hold) in duplicates.into_iter().zip(holds) {
        let post = Transfer {
            kind: TransferKind::Post { hold: hold.id },
            ..transfer(1, 2, 5)
        };
        let request = cluster.request_all([duplicate, post].map(Operation::Transfer));
        assert_eq!(*cluster.write(&request).outcomes, [DuplicateId, Accepted]);
        assert_eq!(outcome(&mut cluster, duplicate), DuplicateId);
    }

    forget(&mut cluster);
    let late = duplicates.map(|it| outcome(&mut cluster, it));
    assert_eq!(late, [TooOld, DuplicateId]);
    assert_eq!(cluster.balance(2), 10);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_duplicate_that_cannot_be_refused_for_ever_is_told_only_of_a_payment() {
    let mut cluster = Cluster::led_by(A, with_window());
    let refused = with_new_id(&mut cluster, transfer(1, 99, 5));
    let paid = with_new_id(&mut cluster, transfer(1, 2, 5));
    send(&mut cluster, Sender::Bank, &[refused, paid]);
    let paid_at = cluster.world.truth.commit_position();
    let far_ahead = |it: Transfer| Transfer {
        created_at: it.created_at.map(|it| it + seconds(7200)),
        ..it
    };
    set_default(&mut cluster, Limit::UndatedIds, 0);

    for vary in [undated, far_ahead] {
        let told = [refused, paid].map(|it| first_use(&mut cluster, Sender::Bank, vary(it)));
        assert_eq!(
            told,
            [FirstUse::Provisional, FirstUse::Same(paid_at, Accepted)]
        );
    }

    // The name takes room once, however often it is sent.
    set_default(&mut cluster, Limit::UndatedIds, 2);
    for _ in 0..2 {
        let told = first_use(&mut cluster, Sender::Bank, undated(refused));
        assert_eq!(
            told,
            FirstUse::Same(Position(paid_at.0 - 1), AccountNotFound)
        );
    }
    let new = [(); 2].map(|()| send(&mut cluster, Sender::Bank, &[transfer(1, 2, 1)])[0]);
    assert_eq!(new, [Accepted, TooManyUndatedIds]);
    cluster.assert_guarantees_hold();
}

/// Bug S250.
#[test]
fn a_transfer_that_is_too_old_and_cannot_keep_its_id_is_provisional() {
    let mut cluster = Cluster::led_by(A, with_window());
    let old = [(); 2].map(|()| unnamed(with_new_id(&mut cluster, transfer(1, 2, 5))));
    forget(&mut cluster);

    let told = first_use(&mut cluster, Sender::Bank, old[0]);
    assert_eq!(told, FirstUse::NeverRan(None));
    set_default(&mut cluster, Limit::UndatedIds, 0);
    let told = first_use(&mut cluster, Sender::Bank, old[1]);
    assert_eq!(told, FirstUse::Provisional);
    cluster.assert_guarantees_hold();
}

#[test]
fn the_repeat_of_an_id_that_is_kept_for_good_takes_no_more_room() {
    let mut cluster = Cluster::led_by(A, with_window());
    let bank = Sender::Bank;
    set_default(&mut cluster, Limit::UndatedIds, 1 << 20);
    let payment = undated(with_new_id(&mut cluster, transfer(1, 2, 5)));
    assert_eq!(
        send(&mut cluster, bank, &[payment; 2]),
        [Accepted, DuplicateId]
    );
    for age in [end_epoch, forget] {
        age(&mut cluster);
        assert_eq!(send(&mut cluster, bank, &[payment]), [DuplicateId]);
    }
    set_default(&mut cluster, Limit::UndatedIds, 2);
    assert_eq!(send(&mut cluster, bank, &[transfer(1, 2, 1)]), [Accepted]);
}

#[test]
fn a_duplicate_with_a_date_that_is_far_ahead_is_refused_for_good() {
    let mut cluster = Cluster::led_by(A, with_window());
    let too_old = with_new_id(&mut cluster, transfer(1, 2, 5)).created_at;
    forget(&mut cluster);
    let named = with_new_id(&mut cluster, transfer(1, 99, 5));
    let ahead = named.created_at.unwrap() + seconds(7200);
    // This ID's own date is far ahead, and the date that it claims to be named by is too old.
    let version_7 = Transfer {
        id: TransferId(u128::from(ahead.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62),
        created_at: too_old,
        ..with_new_id(&mut cluster, transfer(1, 2, 5))
    };
    let outcomes = send(&mut cluster, Sender::Bank, &[named, version_7]);
    assert_eq!(outcomes, [AccountNotFound, TooOld]);
    let redated = Transfer {
        created_at: Some(ahead),
        ..named
    };

    for _ in 0..3 {
        let outcomes = send(&mut cluster, Sender::Bank, &[redated, undated(version_7)]);
        assert_eq!(outcomes, [DuplicateId; 2]);
        forget(&mut cluster);
    }
    cluster.assert_guarantees_hold();
}

/// Bug S201.
#[test]
fn a_leg_that_the_operators_own_use_of_its_id_refuses_is_not_paid_by_the_bank() {
    let mut cluster = Cluster::led_by(A, with_window());
    let other = Account {
        bank: BankId(2),
        ..account(9)
    };
    cluster.commit_all([Operation::Account(other)]);
    let named = with_new_id(&mut cluster, transfer(9, 1, 5));
    let bare = undated(with_new_id(&mut cluster, transfer(9, 1, 5)));
    let firsts = [
        named,
        bare,
        crate::repeats::dated(&mut cluster, transfer(9, 1, 5)),
        // This version 7 ID has the date 0.
        Transfer {
            id: TransferId(7 << 76 | 2 << 62),
            ..bare
        },
    ];
    assert_eq!(send(&mut cluster, Sender::Operator, &firsts), [Accepted; 4]);
    let legs = firsts.map(|it| Transfer {
        debit: account(1).id,
        credit: account(2).id,
        ..it
    });

    for sender in [Sender::Operator, Sender::Bank] {
        for leg in legs {
            let told = first_use(&mut cluster, sender, leg);
            assert!(matches!(told, FirstUse::Conflict(_)), "{told:?}");
        }
    }
    forget(&mut cluster);
    let late = send(&mut cluster, Sender::Bank, &legs);
    assert_eq!(late, [TooOld, DuplicateId, TooOld, TooOld]);
    assert_eq!(cluster.balance(2), 0);
    cluster.assert_guarantees_hold();
}

/// Bug S253.
#[test]
fn a_banks_retry_that_comes_as_the_cluster_starts_without_tls_is_a_duplicate() {
    let mut setup = mendlog_sim::Setup::of(3);
    setup.tuning.is_without_tls = true;
    let mut cluster = Cluster::led_by(A, setup);
    cluster.commit_blocks(200);
    let payment = with_new_id(&mut cluster, transfer(1, 2, 5));
    assert_eq!(send(&mut cluster, Sender::Bank, &[payment]), [Accepted]);
    let paid = cluster.balance(2);
    let all = cluster.all();
    cluster.crash(all.clone()).start(all.clone());

    let mut calls = Vec::new();
    for _ in 0..200 {
        for &replica in &all {
            let retry = cluster.request(payment);
            calls.push(cluster.call(replica, mendlog_replica::Call::Write(retry)));
        }
        cluster.run_for(millis(5));
    }
    cluster.run_until("all are answered", |it| {
        calls.iter().all(|&call| it.is_answered(call))
    });

    let retry = cluster.request(payment);
    assert_eq!(*cluster.write(&retry).outcomes, [DuplicateId]);
    assert_eq!(cluster.balance(2), paid);
}

/// Bug S222.
#[test]
fn the_operators_duplicate_from_an_unopened_account_is_not_paid_by_its_bank() {
    let mut cluster = Cluster::led_by(A, with_window());
    let other = Account {
        bank: BankId(2),
        ..account(9)
    };
    cluster.commit_all([Operation::Account(other)]);
    let first = with_new_id(&mut cluster, transfer(9, 1, 5));
    assert_eq!(send(&mut cluster, Sender::Operator, &[first]), [Accepted]);
    let leg = Transfer {
        debit: account(42).id,
        credit: account(2).id,
        ..first
    };
    let told = first_use(&mut cluster, Sender::Operator, leg);

    assert!(matches!(told, FirstUse::Conflict(_)), "{told:?}");

    cluster.commit_all([Operation::Account(account(42))]);
    for sender in [Sender::Bank, Sender::Operator] {
        assert_eq!(send(&mut cluster, sender, &[leg]), [DuplicateId]);
    }
    cluster.assert_guarantees_hold();
}

/// Bug S220.
#[test]
fn the_operators_repeat_finds_the_banks_payment_behind_a_second_use() {
    let mut cluster = Cluster::led_by(A, with_window());
    let payment = with_new_id(&mut cluster, transfer(1, 2, 5));
    assert_eq!(send(&mut cluster, Sender::Bank, &[payment]), [Accepted]);
    let paid = FirstUse::Same(cluster.world.truth.commit_position(), Accepted);
    forget(&mut cluster);
    let slip = Transfer {
        created_at: payment.created_at.map(|it| it + seconds(86_400)),
        ..payment
    };
    assert_eq!(send(&mut cluster, Sender::Operator, &[slip]), [TooOld]);

    let told = first_use(&mut cluster, Sender::Operator, payment);
    assert_eq!(told, paid);
    assert_eq!(first_use(&mut cluster, Sender::Bank, payment), paid);
    cluster.assert_guarantees_hold();
}
