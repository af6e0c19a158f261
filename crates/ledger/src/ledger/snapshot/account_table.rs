//! Encodes account tables, which hold on disk the attributes that accounts were opened with. The
//! opening attributes never change, so, unlike a snapshot, a table needs no copy-on-write to be
//! encoded while the ledger changes.

use std::ops::Range;

use super::records::MAX_ATTRIBUTES_SIZE;
use crate::{Account, Ledger};

impl Ledger {
    /// The attributes that the accounts in `places` were opened with. Accounts are numbered from 0
    /// in the order of opening, and every account in the range must exist.
    pub fn opened_accounts(&self, places: Range<u32>) -> impl Iterator<Item = Account> {
        places.map(|place| self.accounts.as_opened(place))
    }
}

/// Encodes accounts for as long as another is sure to fit in `room` bytes.
pub fn account_table_page(accounts: &mut impl Iterator<Item = Account>, room: usize) -> Vec<u8> {
    let mut page = Vec::with_capacity(room);
    while page.len() + MAX_ATTRIBUTES_SIZE <= room
        && let Some(account) = accounts.next()
    {
        account.encode(&mut page);
    }
    page
}
