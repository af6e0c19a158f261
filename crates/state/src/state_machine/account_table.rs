//! Account tables: immutable tables of the accounts' attributes.
//!
//! An account's ID, currency, bank and first overdraft limit never change, and would otherwise make
//! up most of every snapshot. So whenever enough new accounts have been opened to fill a table,
//! their attributes are written to an account table, which every later checkpoint lists. A snapshot
//! includes attributes only for the accounts that are not in an account table yet.

use mendlog_ledger::Ledger;
use mendlog_store::{BODY_SIZE, Geometry, Table};

use super::Shared;
use crate::manifest::account_table_name;
use crate::work::{self, BoxedWork, STEP_BLOCKS};

/// How many leaves of an account table are filled each time the ledger's lock is taken. Together
/// they hold about 2,000 accounts.
const SLICE_LEAVES: usize = 8;

/// How many account tables the ledger has enough accounts to fill completely.
pub(crate) fn count(ledger: &Ledger, geometry: Geometry) -> u32 {
    ledger.account_count() as u32 / geometry.account_table_accounts
}

/// Writes account table `number`. The ledger must have enough accounts to fill it.
pub(crate) fn write(state_machine: &Shared, number: u32) -> BoxedWork<Table> {
    let state = state_machine.state.clone();
    let size = state_machine.store.geometry().account_table_accounts;
    let mut places = number * size..(number + 1) * size;
    work::write_table(
        &state_machine.store,
        account_table_name(number),
        move |writer| {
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
        },
    )
}
