//! What the operator's shared IDs cost in reads. Applying is serial, so on a slow disk its reads stall every payment (bug S255).

use std::time::Duration;

use mendlog_base::{Level, View};
use mendlog_ledger::{Caller, Operation, Outcome, Request};
use mendlog_state::seal;

use crate::id_window::{Archived, GEOMETRY};
use crate::old_ids::{over_tls, run};
use crate::traffic::transfer;

const TRANSFERS: usize = 100;

/// A ledger on which the operator has paid for a bank, in segments that are now on the disk.
fn paid_by_the_operator() -> (Archived, Request) {
    let mut archived = Archived::at_level(GEOMETRY, Level::V6);
    let payments = (1..=TRANSFERS).map(|id| Operation::Transfer(transfer(id as u128, 1, 2)));
    let request = over_tls(&archived, Caller::Operator, &Vec::from_iter(payments));
    let outcomes = run(&mut archived, Duration::ZERO, request.clone());
    assert!(!outcomes.contains(&Outcome::DuplicateId));
    for _ in 0..2 * GEOMETRY.segment_blocks {
        archived.log_archived();
    }
    archived.rig.finish_maintenance();
    (archived, request)
}

/// How many blocks are read to resolve a request, and how many more to apply it.
fn reads_for(archived: &mut Archived, request: Request) -> [usize; 2] {
    let rig = &mut archived.rig;
    let head = rig.head();
    let batch = seal(
        rig.store.ledger(),
        head,
        View(1),
        head.time,
        &[request],
        &[],
    );
    let before = rig.disk.blocks_read();
    let resolved = rig.state_machine.resolve(batch).unwrap();
    let between = rig.disk.blocks_read();
    rig.writer.apply(&resolved).unwrap();
    [between - before, rig.disk.blocks_read() - between]
}

#[test]
fn the_operators_duplicates_are_applied_without_reading() {
    let (mut archived, first) = paid_by_the_operator();
    let payments = Vec::from_iter(first.operations());
    let again = over_tls(&archived, Caller::Operator, &payments);

    let [resolving, applying] = reads_for(&mut archived, again);

    assert!(resolving > 0, "the first uses are still in memory");
    assert_eq!(applying, 0);
}

#[test]
fn the_ids_of_the_operators_retry_are_not_searched_for() {
    let (mut archived, first) = paid_by_the_operator();

    let reads = reads_for(&mut archived, first);

    assert!(reads[0] + reads[1] < TRANSFERS / 10, "{reads:?}");
}
