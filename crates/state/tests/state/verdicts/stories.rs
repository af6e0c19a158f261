//! One short history for each way in which an answer has misled its caller.

use std::time::Duration;

use fastrand::Rng;
use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::Outcome::{self, *};
use mendlog_ledger::{
    AccountId, Annex, BankId, Caller, ClientId, Control, Operation, Reason, Reference, Request,
    RequestId, Transfer, TransferId, TransferKind,
};
use mendlog_state::FirstUse::{self, Conflict, InDoubt, NeverRan, Provisional, Same};
use mendlog_state::{Entry, Found, Query, Stage};

use super::Round;
use crate::id_window::{Archived, GEOMETRY};
use crate::old_ids::{over_tls, run};
use crate::traffic::{account, transfer};

const OPERATOR: Caller = Caller::Operator;
/// The bank of accounts 1 and 4.
const PAYER: Caller = Caller::Bank(BankId(2));
/// The bank of account 2.
const NEXT: Caller = Caller::Bank(BankId(3));
/// The bank of account 3.
const PAYEE: Caller = Caller::Bank(BankId(1));

fn at_level(level: Level, story: impl FnOnce(&mut Round)) {
    let archived = &mut Archived::at_level(GEOMETRY, level);
    let rng = &mut Rng::with_seed(1);
    story(&mut Round::new(archived, rng, 0, String::new()));
}

impl Round<'_> {
    fn named_now(&self, transfer: Transfer) -> Transfer {
        Transfer {
            created_at: Some(self.archived.rig.head().time),
            named_by_date: true,
            ..transfer
        }
    }

    /// Sends a transfer that must get `due`, and returns its position.
    fn send(&mut self, sender: Caller, transfer: Transfer, due: Outcome) -> Position {
        self.write(sender, &[transfer]);
        let position = self.archived.rig.head().position;
        let stage = &self.writes.last().unwrap().stage;
        assert_eq!(*stage, Stage::Logged(position, vec![due]));
        position
    }

    fn repeat(&mut self, sender: Caller, transfer: Transfer) -> FirstUse {
        self.write(sender, &[transfer]);
        self.writes.last().unwrap().told[0].unwrap()
    }

    fn entries(&self, caller: Caller, query: Query) -> Vec<Entry> {
        match self.query(caller, &query) {
            Found::Transfers(entries, _) | Found::TransfersOrKept(entries, ..) => entries,
            found => panic!("{found:?}"),
        }
    }

    fn positions(&self, caller: Caller, query: Query) -> Vec<Position> {
        Vec::from_iter(self.entries(caller, query).iter().map(|it| it.position))
    }

    /// A request of one transfer with an attachment.
    fn attaching(&self, sender: Caller, transfer: Transfer, attachment: &[u8]) -> Request {
        let plain = self.request(sender, &[transfer]);
        let operations = [Operation::Transfer(transfer)];
        let annexes = [Annex::new("", attachment)];
        let request = Request::with_annexes(plain.id(), &operations, annexes).unwrap();
        match plain.author() {
            Some(&author) => request.with_author(author).unwrap(),
            None => request,
        }
    }
}

const UNSENT: Stage = Stage::Unsent {
    trusts_dates: false,
    since: Timestamp(0),
};

/// Bug U4.
#[test]
fn a_check_leaves_in_doubt_a_refusal_that_the_ledger_has_forgotten() {
    at_level(Level::NEWEST, |round| {
        let undated = transfer(1, 1, 99);
        let named = round.named_now(undated);
        let refused = round.send(PAYER, named, AccountNotFound);
        let kept = transfer(2, 1, 99);
        let kept_at = round.send(PAYER, kept, AccountNotFound);
        round.move_window(0);

        for sender in [PAYER, OPERATOR] {
            let in_doubt = Some(InDoubt(refused, AccountNotFound));
            assert_eq!(round.check(sender, &[undated]), [in_doubt]);
            assert_eq!(round.check(sender, &[transfer(1, 1, 3)]), [in_doubt]);
            let first = Some(Same(refused, AccountNotFound));
            assert_eq!(round.check(sender, &[named]), [first]);
            // A member that is refused for ever does not protect the rest of its chain.
            let conflict = Some(Conflict(Some((kept_at, AccountNotFound))));
            assert_eq!(round.check(sender, &[kept, undated]), [conflict, in_doubt]);
        }
        let kind = TransferKind::Post { hold: kept.id };
        let told = round.check(PAYER, &[Transfer { kind, ..undated }]);
        assert_eq!(told, [Some(InDoubt(refused, DuplicateId))]);
    });
}

#[test]
fn a_check_is_final_for_ever_once_a_duplicate_has_been_logged() {
    at_level(Level::NEWEST, |round| {
        let undated = transfer(1, 1, 99);
        let refused = round.send(PAYER, round.named_now(undated), AccountNotFound);
        let first = Same(refused, AccountNotFound);
        assert_eq!(round.check(PAYER, &[undated]), [Some(Provisional)]);
        assert_eq!(round.repeat(PAYER, undated), first);
        round.move_window(0);
        assert_eq!(round.check(PAYER, &[undated]), [Some(first)]);
    });
}

/// Bug U5.
#[test]
fn an_id_that_another_account_of_the_bank_has_paid_is_always_a_conflict() {
    at_level(Level::NEWEST, |round| {
        let paid = round.named_now(transfer(1, 1, 3));
        let conflict = Conflict(Some((round.send(OPERATOR, paid, Accepted), Accepted)));
        round.move_window(0);
        let debit = transfer(1, 4, 3).debit;
        for sender in [PAYER, PAYER, OPERATOR, OPERATOR] {
            assert_eq!(round.repeat(sender, Transfer { debit, ..paid }), conflict);
        }
    });
}

/// Bug U6.
#[test]
fn a_retry_is_told_nothing_of_a_leg_that_the_operator_repeated_later() {
    at_level(Level::NEWEST, |round| {
        let leg = round.named_now(transfer(1, 2, 3));
        let paid = round.send(NEXT, leg, Accepted);
        round.move_window(0);
        let debit = transfer(1, 1, 3).debit;
        let told = round.repeat(OPERATOR, Transfer { debit, ..leg });
        assert_eq!(told, NeverRan(None));
        assert_eq!(round.repeat(OPERATOR, leg), Same(paid, Accepted));
        round.retry(1);
    });
}

/// Bugs U8 and U9.
#[test]
fn the_operators_look_up_follows_no_repeat_to_a_banks_entry() {
    at_level(Level::NEWEST, |round| {
        let first = round.named_now(transfer(1, 1, 99));
        round.send(PAYER, first, AccountNotFound);
        round.send(OPERATOR, first, DuplicateId);
        let dated = Transfer {
            named_by_date: false,
            ..round.named_now(transfer(2, 1, 3))
        };
        let own = round.send(OPERATOR, dated, Accepted);
        round.send(NEXT, transfer(2, 2, 99), AccountNotFound);
        round.move_window(0);
        round.send(PAYER, round.named_now(transfer(1, 1, 3)), Accepted);
        round.send(OPERATOR, dated, DuplicateId);

        let look_up = |sender, id| {
            let ids = vec![TransferId(id)];
            round.positions(OPERATOR, Query::TransfersOrKept { sender, ids })
        };
        assert_eq!(look_up(Some(OPERATOR), 1), []);
        assert_eq!(look_up(None, 2), [own]);
        let ids = Vec::from_iter((1..=3).map(TransferId));
        let repeated = |caller| round.query(caller, &Query::RepeatedIds(ids.clone()));
        assert_eq!(repeated(OPERATOR), Found::RepeatedIds(ids[..2].to_vec()));
        assert_eq!(repeated(PAYER), Found::RepeatedIds(Vec::new()));
    });
}

/// Bug U13.
#[test]
fn a_post_is_found_whoever_sent_it_and_is_not_called_refused_while_its_hold_is_open() {
    at_level(Level::NEWEST, |round| {
        let hold = round.hold;
        round.send(PAYER, hold, Accepted);
        let closing = |id, kind, amount| Transfer {
            id,
            kind,
            amount,
            ..hold
        };
        let kind = TransferKind::Post { hold: hold.id };
        // The payee may post under the hold's own ID.
        let [too_much, post] =
            [(TransferId(1), 2), (hold.id, 1)].map(|it| closing(it.0, kind, it.1));
        let refused = round.send(PAYER, too_much, HoldMismatch);
        for sender in [PAYER, PAYEE, OPERATOR] {
            let in_doubt = InDoubt(refused, HoldMismatch);
            assert_eq!(round.check(sender, &[too_much]), [Some(in_doubt)]);
        }
        assert_eq!(round.check(PAYEE, &[post]), [None]);

        let paid = round.send(PAYEE, post, Accepted);
        round.move_window(0);
        for sender in [PAYER, PAYEE, OPERATOR] {
            assert_eq!(round.check(sender, &[post]), [Some(Same(paid, Accepted))]);
            let refusal = Same(refused, HoldMismatch);
            assert_eq!(round.check(sender, &[too_much]), [Some(refusal)]);
        }
        assert_eq!(round.ask(&round.request(NEXT, &[post]), &UNSENT), [None]);
    });
}

/// Bug U31.
#[test]
fn a_loaded_transfer_is_the_same_whatever_its_file_could_not_give() {
    let archived = &mut Archived::empty(GEOMETRY, Level::NEWEST);
    let mut number = 0;
    let mut load = |archived: &mut Archived, operations: &[Operation]| {
        number += 1;
        let id = RequestId {
            caller: OPERATOR,
            client: ClientId(5),
            number,
        };
        let request = Request::new(id, operations).unwrap();
        let outcomes = run(archived, Duration::from_secs(1), request);
        assert!(outcomes.iter().all(|&it| it == Accepted), "{outcomes:?}");
        archived.rig.head().position
    };
    let operate = |archived: &mut Archived, operations: &[Operation]| {
        let request = over_tls(archived, OPERATOR, operations);
        run(archived, Duration::from_secs(1), request);
    };
    let client = ClientId(5);
    operate(
        archived,
        &[Operation::Control(Control::BeginLoading { client })],
    );
    operate(archived, &[account(1), account(2), account(3)]);
    let line = |id, kind| Transfer {
        kind,
        created_at: Some(Timestamp(1)),
        loaded: true,
        reference: Reference::new("Invoice 88").unwrap(),
        ..transfer(id, 1, 3)
    };
    let hold = |timeout_seconds| TransferKind::Hold { timeout_seconds };
    let paid = load(
        archived,
        &[Operation::Transfer(line(1, TransferKind::Immediate))],
    );
    let held = load(archived, &[Operation::Transfer(line(2, hold(9000)))]);
    let next_leg = Transfer {
        debit: AccountId(2),
        ..line(1, TransferKind::Immediate)
    };
    let passed_on = load(archived, &[Operation::Transfer(next_leg)]);
    operate(archived, &[Operation::Control(Control::EndLoading)]);

    let rng = &mut Rng::with_seed(1);
    let round = &mut Round::new(archived, rng, 0, String::new());
    let legs = round.positions(OPERATOR, Query::Transfers(vec![next_leg.id]));
    assert_eq!(legs, [paid, passed_on]);
    let told = |transfer: Transfer| {
        let sent = Transfer {
            loaded: false,
            ..transfer
        };
        round.ask(&round.attaching(PAYER, sent, b"pacs.008"), &UNSENT)[0].unwrap()
    };
    let firm = TransferKind::FirmHold {
        timeout_seconds: 20,
    };
    for kind in [TransferKind::Immediate, hold(20), firm] {
        assert_eq!(told(line(1, kind)), Same(paid, Accepted));
    }
    let padded = Transfer {
        reference: Reference::new("Invoice 88 ").unwrap(),
        ..line(2, firm)
    };
    assert_eq!(told(padded), Same(held, Accepted));
    let larger = Transfer {
        amount: 2,
        ..line(1, TransferKind::Immediate)
    };
    assert_eq!(told(larger), Conflict(Some((paid, Accepted))));
    // An open hold has moved nothing.
    let payment = line(2, TransferKind::Immediate);
    assert_eq!(told(payment), Conflict(Some((held, Accepted))));
}

/// Bug U33.
#[test]
fn the_operators_open_hold_is_found_under_its_bank_at_any_age() {
    at_level(Level::NEWEST, |round| {
        let hold = round.named_now(round.hold);
        let held = round.send(OPERATOR, hold, Accepted);
        round.move_window(0);
        let under = |bank| Query::TransfersFrom(bank, vec![hold.id]);
        for caller in [PAYER, PAYEE, OPERATOR] {
            assert_eq!(round.positions(caller, under(PAYER)), [held]);
            assert_eq!(round.positions(caller, under(PAYEE)), []);
        }
        assert_eq!(round.positions(NEXT, under(PAYER)), []);

        let kind = TransferKind::Void {
            hold: hold.id,
            reason: Reason::NONE,
        };
        round.send(
            PAYER,
            Transfer {
                kind,
                ..transfer(1, 1, 3)
            },
            Accepted,
        );
        assert_eq!(round.positions(PAYER, under(PAYER)), []);
    });
}

/// Bug U37.
#[test]
fn a_bank_sees_neither_the_attachment_of_the_operators_refusal_nor_that_it_lacked_an_approval() {
    at_level(Level::NEWEST, |round| {
        let rule = Control::RequireApproval { is_required: true };
        round.operate(Operation::Control(rule));
        let refused = transfer(1, 1, 3);
        let request = round.attaching(OPERATOR, refused, b"a case note");
        let outcomes = run(round.archived, Duration::from_millis(1), request);
        assert_eq!(outcomes, [NeedsApproval]);
        let position = round.archived.rig.head().position;

        for sender in [None, Some(PAYER), Some(OPERATOR)] {
            let ids = vec![refused.id];
            let shown = round.entries(PAYER, Query::TransfersOrKept { sender, ids });
            assert_eq!(shown[0].result.unwrap().1, CounterpartyUnavailable);
            assert_eq!(shown[0].attachment().len() + shown[0].annex.omitted(), 0);
        }
        // The bank's own copy is still known to be the same transfer.
        let told = round.ask(&round.attaching(PAYER, refused, b"a case note"), &UNSENT);
        assert_eq!(told, [Some(Same(position, CounterpartyUnavailable))]);
    });
}

/// Bug S391.
#[test]
fn a_banks_own_use_of_an_id_does_not_hide_the_operators_unshared_payment() {
    at_level(Level::V4, |round| {
        let paid = round.send(OPERATOR, transfer(1, 1, 3), Accepted);
        round.send(PAYER, transfer(1, 1, 99), AccountNotFound);
        round.operate(Operation::Control(Control::RaiseLevel(Level::V6)));
        assert_eq!(round.repeat(PAYER, transfer(1, 1, 3)), Same(paid, Accepted));
    });
}

/// Bug S806.
#[test]
fn a_banks_own_use_of_an_id_does_not_hide_the_operators_unshared_payment_that_lost_its_date() {
    at_level(Level::NEWEST, |round| {
        let undated = transfer(1, 1, 3);
        let named = round.named_now(undated);
        let id = round.request(OPERATOR, &[named]).id();
        let without_tls = Request::new(id, &[Operation::Transfer(named)]).unwrap();
        let outcomes = run(round.archived, Duration::from_millis(1), without_tls);
        assert_eq!(outcomes, [Accepted]);
        let paid = round.archived.rig.head().position;
        let (hold, reason) = (TransferId(2), Reason::NONE);
        let kind = TransferKind::Void { hold, reason };
        let void = round.named_now(Transfer { kind, ..undated });
        round.send(PAYER, void, HoldNotOpen);

        let request = round.request(OPERATOR, &[undated]);
        let first = round.archived.rig.head().position + 1;
        let outcomes = run(round.archived, Duration::from_millis(1), request.clone());
        let told = round.ask(&request, &Stage::Logged(first, outcomes));
        assert_eq!(told, [Some(Same(paid, Accepted))], "the payment is hidden");
    });
}

/// Bug S610.
#[test]
fn a_date_is_no_part_of_the_name_of_a_version_7_id() {
    at_level(Level::NEWEST, |round| {
        let now = round.archived.rig.head().time;
        let id = u128::from(now.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62;
        let paid = round.send(PAYER, round.named_now(transfer(id, 1, 3)), Accepted);
        round.move_window(0);
        let told = round.repeat(PAYER, round.named_now(transfer(id, 1, 2)));
        assert_eq!(told, Conflict(Some((paid, Accepted))));
    });
}

/// Bug S611.
#[test]
fn a_transfer_that_was_paid_in_another_chain_is_never_provisional() {
    at_level(Level::NEWEST, |round| {
        let undated = transfer(1, 1, 3);
        let paid = round.send(PAYER, round.named_now(undated), Accepted);
        let chain = [undated, round.named_now(transfer(2, 1, 3))];
        let in_doubt = [Some(InDoubt(paid, Accepted)), None];
        assert_eq!(round.check(PAYER, &chain), in_doubt);

        round.limit_undated_ids(Some(0));
        round.write(PAYER, &chain);
        assert_eq!(round.writes[1].told, in_doubt);
    });
}

/// Bug S612.
#[test]
fn an_id_that_was_paid_under_two_dates_gives_each_repeat_its_own_payment() {
    at_level(Level::NEWEST, |round| {
        let first = round.named_now(transfer(1, 1, 3));
        let paid = round.send(PAYER, first, Accepted);
        round.move_window(0);
        round.send(PAYER, round.named_now(first), Accepted);
        assert_eq!(round.check(PAYER, &[first]), [Some(Same(paid, Accepted))]);
        assert_eq!(round.repeat(PAYER, first), Same(paid, Accepted));
    });
}

/// Bug S613.
#[test]
fn a_refusal_is_not_replaced_by_a_payment_under_a_later_date() {
    at_level(Level::NEWEST, |round| {
        let first = round.named_now(transfer(1, 1, 50));
        let refusal = Same(round.send(PAYER, first, AccountNotFound), AccountNotFound);
        round.move_window(0);
        round.operate(account(50));
        round.send(PAYER, round.named_now(first), Accepted);
        for sender in [PAYER, OPERATOR, PAYER] {
            assert_eq!(round.check(sender, &[first]), [Some(refusal)]);
            assert_eq!(round.repeat(sender, first), refusal);
            round.move_window(0);
        }
    });
}

impl Round<'_> {
    /// Retries the last write, without the oracle, which allows a change after an account is opened.
    fn assert_retry_gets_its_first_answer(&self) {
        let write = self.writes.last().unwrap();
        let told = self.ask(&write.request, &write.stage);
        assert_eq!(told, write.told, "the retry names another use");
    }
}

/// Bug S692.
#[test]
fn a_retry_gets_its_first_answer_after_an_account_is_opened() {
    at_level(Level::NEWEST, |round| {
        // Account 100 will be the payer's.
        let early = round.named_now(transfer(1, 100, 99));
        round.send(OPERATOR, early, AccountNotFound);
        round.move_window(0);
        round.send(
            OPERATOR,
            round.named_now(transfer(1, 1, 99)),
            AccountNotFound,
        );
        round.send(OPERATOR, round.named_now(transfer(1, 100, 98)), DuplicateId);
        round.move_window(0);
        round.operate(account(100));
        round.assert_retry_gets_its_first_answer();
    });
}

/// Bug S692.
#[test]
fn a_retry_gets_its_first_answer_behind_an_entry_that_was_too_old() {
    at_level(Level::NEWEST, |round| {
        round.send(PAYER, round.named_now(transfer(1, 1, 99)), AccountNotFound);
        round.move_window(0);
        let mut ahead = round.named_now(transfer(1, 1, 2));
        ahead.created_at = ahead.created_at.map(|it| it + Duration::from_secs(7200));
        round.send(PAYER, ahead, TooOld);
        round.send(PAYER, round.named_now(transfer(1, 1, 3)), DuplicateId);
        round.move_window(0);
        round.assert_retry_gets_its_first_answer();
    });
}

#[test]
#[should_panic(expected = "the retry names another use")]
fn known_bug_s692_a_banks_duplicate_of_a_use_from_before_its_account_keeps_its_answer() {
    at_level(Level::NEWEST, |round| {
        let millis = round.archived.rig.head().time.0 / 1_000_000;
        let id = u128::from(millis) << 80 | 7 << 76 | 2 << 62;
        round.move_window(0);
        let early = transfer(id, 100, 99);
        round.send(OPERATOR, early, TooOld);
        round.move_window(0);
        round.send(OPERATOR, early, TooOld);
        round.operate(account(100));
        round.send(PAYER, early, DuplicateId);
        round.move_window(0);
        round.assert_retry_gets_its_first_answer();
    });
}
