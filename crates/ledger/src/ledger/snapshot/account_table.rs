//! Encodes the attributes that accounts were opened with, for an account table. Those never change,
//! so unlike a snapshot this needs no consistent view.

use std::ops::Range;

use super::records::MAX_ATTRIBUTES_SIZE;
use crate::Ledger;

impl Ledger {
    /// Encodes the attributes of accounts from the front of `places`, and advances the range, until
    /// another might not fit in `room` bytes. Accounts are numbered from 0 in the order of opening,
    /// and all in the range must exist.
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
