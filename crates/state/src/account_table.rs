//! Account tables: the accounts' terms, written once.
//!
//! An account's ID, currency, bank and limit never change, and would be most of every snapshot. So
//! each time that the geometry's number of accounts have been opened, their terms go in an account
//! table, which every later checkpoint lists. A snapshot has terms only for the accounts that have
//! not yet filled one.

use mendlog_ledger::Ledger;
use mendlog_store::{BODY_SIZE, Geometry, Table, TableKind, TableName};

use crate::state_machine::Shared;
use crate::work::{self, BoxedWork, STEP_BLOCKS};

/// How many leaves are filled at one hold of the ledger's lock: some 2,000 accounts.
const SLICE_LEAVES: usize = 8;

pub(crate) fn name(number: u32) -> TableName {
    TableName {
        kind: TableKind::AccountTable,
        first: number,
        end: number + 1,
    }
}

/// How many account tables the ledger's accounts fill.
pub(crate) fn count(ledger: &Ledger, geometry: Geometry) -> u32 {
    ledger.account_count() as u32 / geometry.account_table_accounts
}

/// Writes one that they do.
pub(crate) fn write(state_machine: &Shared, number: u32) -> BoxedWork<Table> {
    let (state, size) = (
        state_machine.state.clone(),
        state_machine.store.geometry().account_table_accounts,
    );
    let mut places = number * size..(number + 1) * size;
    work::write_table(&state_machine.store, name(number), move |writer| {
        for _ in 0..STEP_BLOCKS / SLICE_LEAVES {
            let state = state.read();
            let pages = [(); SLICE_LEAVES]
                .map(|()| state.ledger.account_table_page(&mut places, BODY_SIZE));
            drop(state);
            pages
                .iter()
                .filter(|page| !page.is_empty())
                .for_each(|page| writer.push(page));
            if places.is_empty() {
                return true;
            }
        }
        false
    })
}
