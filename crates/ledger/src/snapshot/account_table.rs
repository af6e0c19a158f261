//! Writing out accounts' terms. They never change, so unlike a scan this has nothing to freeze.

use std::ops::Range;

use super::records::MAX_ATTRIBUTES_SIZE;
use crate::Ledger;

impl Ledger {
    /// Takes accounts off the front of `places`, for as long as another is sure to fit in `room`
    /// bytes, and gives their terms. Places count from 0 in the order of opening, and these must
    /// all have been filled.
    pub fn account_table_page(&self, places: &mut Range<u32>, room: usize) -> Vec<u8> {
        let mut page = Vec::with_capacity(room);
        while page.len() + MAX_ATTRIBUTES_SIZE <= room
            && let Some(place) = places.next()
        {
            self.accounts.records[place].account.encode(&mut page);
        }
        page
    }
}
