//! Encodes account tables, which hold on disk the attributes that accounts were opened with. The
//! opening attributes never change, so, unlike a snapshot, a table needs no copy-on-write to be
//! encoded while the ledger changes.

use std::ops::Range;

use super::records::MAX_ATTRIBUTES_SIZE;
use crate::Ledger;

impl Ledger {
    /// Returns one page of an account table, of at most `room` bytes. Encodes accounts from the
    /// front of `places`, and removes them from the range. Accounts are numbered from 0 in the
    /// order of opening, and every account in the range must exist.
    pub fn account_table_page(&self, places: &mut Range<u32>, room: usize) -> Vec<u8> {
        let mut page = Vec::with_capacity(room);
        while page.len() + MAX_ATTRIBUTES_SIZE <= room
            && let Some(place) = places.next()
        {
            self.accounts.as_opened(place).encode(&mut page);
        }
        page
    }
}
