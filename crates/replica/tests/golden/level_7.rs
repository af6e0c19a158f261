//! Checks that the golden ledgers still mean what they did, in what level 7 has added.

use mendlog_base::Level;
use mendlog_ledger::{Caller, Outcome};
use mendlog_replica::{Call, Rejection};

use crate::Golden;
use crate::script::level_7::{MARKED, SHARED_ID, SILENT, leg, mark};
use crate::script::request;

fn all() -> impl Iterator<Item = Golden> {
    Golden::all().filter(|it| it.level >= Level::V7)
}

#[test]
fn a_bank_waits_until_it_has_marked_itself_and_each_leg_of_a_loaded_id_stays_paid() {
    for golden in all() {
        let mut host = golden.start();
        let incarnation = host.replica.status().founding.unwrap().incarnation;
        let old = request(SILENT, 500, &[leg(SILENT, 500)], []);
        assert_eq!(
            host.try_call(Call::WriteInIncarnation(old, incarnation)),
            Err(Rejection::Unreconciled(incarnation, Caller::Bank(SILENT)))
        );

        host.write(mark(SILENT, 501, incarnation));

        for bank in [MARKED, SILENT] {
            let again = request(bank, 502, &[leg(bank, 500), leg(bank, SHARED_ID)], []);
            let outcomes = [Outcome::Accepted, Outcome::DuplicateId];
            assert_eq!(*host.write(again).outcomes, outcomes);
        }
    }
}
