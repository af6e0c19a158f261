//! Checks that the golden ledgers still mean what they did, in all that level 6 has added.

use mendlog_archive::{Reading, Register};
use mendlog_base::{Level, ReplicaId};
use mendlog_ledger::{Control, Operation, Outcome};
use mendlog_replica::{Call, Rejection, Reply};
use mendlog_state::{FirstUse, Found, Query};

use crate::host::{Host, machine_of};
use crate::script::level_6::{PAYEE, PAYER, UNSETTLED_CYCLE, days_ago, history, repeat_of, sweep};
use crate::script::{request, transfer};
use crate::{Golden, read_log};

fn all() -> impl Iterator<Item = Golden> {
    Golden::all().filter(|it| it.level >= Level::V6)
}

fn incarnation(host: &Host) -> u64 {
    host.replica.status().founding.unwrap().incarnation
}

#[test]
fn loaded_transfers_keep_their_times_and_are_never_paid_again() {
    for golden in all() {
        let mut host = golden.start();
        let mut loaded = read_log(&mut host);
        loaded.retain(|it| {
            matches!(it.result, Some((Operation::Transfer(it), Outcome::Accepted)) if it.loaded && it.debit == history()[0].debit)
        });
        let times = Vec::from_iter(loaded.iter().map(|it| Some(it.shown_time())));
        assert_eq!(times, history().map(|it| it.created_at));
        assert_eq!(times[0], Some(days_ago(9)));

        let again = request(PAYER, 500, &history().map(repeat_of), []);
        let reply = host.call(Call::WriteInIncarnation(again, incarnation(&host)));
        let Reply::Repeated(_, repeats, _) = reply else {
            panic!("the repeats got {reply:?}");
        };
        let paid = loaded
            .iter()
            .map(|it| FirstUse::Same(it.position, Outcome::Accepted));
        assert_eq!(repeats, Vec::from_iter(paid.enumerate()));
    }
}

#[test]
fn a_repeated_sweep_is_told_what_it_moved() {
    for golden in all() {
        let mut host = golden.start();
        let again = request(PAYEE, 500, &[sweep()], []);
        let reply = host.call(Call::WriteInIncarnation(again, incarnation(&host)));
        assert!(
            matches!(&reply, Reply::Repeated(_, _, moved) if moved.get(0) == 90),
            "{reply:?}"
        );
    }
}

#[test]
fn only_the_unsettled_cycle_has_a_debt() {
    for golden in all() {
        let mut host = golden.start();
        let Found::Positions(_, banks) = host.read(Query::Positions(None)) else {
            panic!("those are not the positions");
        };
        let debts = banks.iter().flat_map(|bank| {
            let debts = bank.debts.iter();
            debts.map(|it| (bank.bank, it.cycle, it.amount))
        });
        assert_eq!(Vec::from_iter(debts), [(PAYER, UNSETTLED_CYCLE, 10)]);
    }
}

#[test]
fn the_fence_of_the_restore_stops_only_a_bank_that_has_not_reconciled() {
    for golden in all() {
        let mut host = golden.start();
        let unnamed = |bank| {
            request(
                bank,
                500,
                &[transfer(500, mendlog_ledger::TransferKind::Immediate)],
                [],
            )
        };
        host.call(Call::Write(unnamed(PAYEE)));
        let fenced = Rejection::Fenced(incarnation(&host));
        assert_eq!(host.try_call(Call::Write(unnamed(PAYER))), Err(fenced));
    }
}

#[test]
fn the_anchor_names_the_incarnation_its_plan_and_its_machine() {
    for golden in all() {
        let founding = Golden::of(golden.level)
            .start()
            .replica
            .status()
            .founding
            .unwrap();
        let reading = Reading::read(golden.bucket.clone(), founding.ledger).unwrap();
        let register = Register::new(founding.ledger, vec![reading]);
        let record = register.latest().unwrap();
        assert_eq!(record.incarnation, founding.incarnation);
        assert!(record.token.is_some() && record.start.is_some());
        let me = ReplicaId(0);
        assert_eq!(record.machines, [(me, machine_of(me).get())]);
    }
}

#[test]
fn the_log_has_every_kind_of_control_that_level_6_adds() {
    for golden in all() {
        let log = read_log(&mut golden.start());
        let controls = log.iter().filter_map(|it| match it.result? {
            (Operation::Control(control), Outcome::Accepted) => Some(control),
            _ => None,
        });
        let mut kinds = [false; 4];
        for control in controls {
            match control {
                Control::Machines(_) => kinds[0] = true,
                Control::BeginLoading { .. } => kinds[1] = true,
                Control::EndLoading => kinds[2] = true,
                Control::SettleCycle(_) => kinds[3] = true,
                _ => {}
            }
        }
        assert_eq!(kinds, [true; 4]);
    }
}
