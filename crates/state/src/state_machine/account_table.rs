//! Account tables: immutable tables of the accounts' attributes.
//!
//! An account's ID, currency, bank and first overdraft limit never change, and would otherwise make
//! up most of every snapshot. So whenever enough new accounts have been opened to fill a table,
//! their attributes are written to an account table, which every later checkpoint lists. A snapshot
//! includes attributes only for the accounts that are not in an account table yet.

use std::mem::MaybeUninit;
use std::ops::Range;

use mendlog_ledger::{Ledger, account_table_page};
use mendlog_store::{BODY_SIZE, Geometry, Table};

use super::Shared;
use crate::manifest::account_table_name;
use crate::work::{self, BoxedWork, STEP_BLOCKS};

/// How many accounts are copied each time that the ledger's lock is taken, for about 0.1 ms. That is
/// more than a batch can open, so writing keeps up even if it gets the lock only between batches.
const SLICE_ACCOUNTS: u32 = 1 << 15;

/// How many account tables the ledger has enough accounts to fill completely.
pub(crate) fn count(ledger: &Ledger, geometry: Geometry) -> u32 {
    ledger.account_count() as u32 / geometry.account_table_accounts
}

/// Writes account table `number`. The ledger must have enough accounts to fill it.
pub(crate) fn write(state_machine: &Shared, number: u32) -> BoxedWork<Table> {
    let size = state_machine.store.geometry().account_table_accounts;
    let mut pages = pages(state_machine, number * size..(number + 1) * size).peekable();
    let name = account_table_name(number);
    work::write_table(&state_machine.store, name, move |writer| {
        (pages.by_ref().take(STEP_BLOCKS)).for_each(|page| writer.push(&page));
        pages.peek().is_none()
    })
}

/// The attributes of those of the first `accounts` accounts that fill no account table, in pages.
pub(crate) fn untabled(state_machine: &Shared, accounts: u32) -> Vec<Vec<u8>> {
    let size = state_machine.store.geometry().account_table_accounts;
    pages(state_machine, accounts - accounts % size..accounts).collect()
}

/// Encodes the attributes of the accounts in `places`, without holding the lock meanwhile.
fn pages(state_machine: &Shared, places: Range<u32>) -> impl Iterator<Item = Vec<u8>> + use<> {
    let state = state_machine.state.clone();
    let slices = places.clone().step_by(SLICE_ACCOUNTS as usize);
    let mut accounts = slices.flat_map(move |first| {
        let slice = first..places.end.min(first.saturating_add(SLICE_ACCOUNTS));
        // Touch the memory first, so that no page fault is taken under the lock.
        let mut copied = Vec::with_capacity(slice.len());
        copied.spare_capacity_mut().fill(MaybeUninit::zeroed());
        copied.extend(state.read().ledger.opened_accounts(slice));
        copied
    });
    let pages = std::iter::repeat_with(move || account_table_page(&mut accounts, BODY_SIZE));
    pages.take_while(|page| !page.is_empty())
}
