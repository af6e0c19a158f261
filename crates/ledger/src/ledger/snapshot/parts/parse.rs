//! Reads one part with the loader's own readers, and keeps nothing. So a replica can check a
//! checkpoint without a second ledger. Rules that relate one part to another are not checked.

use super::super::loader::take_attributes;
use super::balances::read_patches;
use super::holds::open_holds;
use crate::chunks::require;
use crate::{BadSnapshot, SnapshotLoader};

/// Reads a page of accounts' attributes.
pub fn attributes(mut page: &[u8]) -> Result<(), BadSnapshot> {
    while !page.is_empty() {
        take_attributes(&mut page)?;
    }
    Ok(())
}

/// Reads the balances of a part that has `count` accounts.
pub fn balances(patches: &[u8], count: u32) -> Result<(), BadSnapshot> {
    read_patches(patches, count, |_, _| {})
}

/// Reads a part that has `count` open holds.
pub fn holds(patches: &[u8], count: u32) -> Result<(), BadSnapshot> {
    let is_whole = open_holds(patches)?.len() == count as usize;
    require(is_whole, "a part has the wrong holds")
}

/// Reads the [`Rest`](super::Rest) of a ledger that has this many accounts.
pub fn rest(bytes: &[u8], accounts: u32) -> Result<(), BadSnapshot> {
    roster(bytes, accounts).map(drop)
}

/// Like [`rest`], and returns the last roster that the ledger had logged.
pub fn roster(bytes: &[u8], accounts: u32) -> Result<Option<mendlog_base::Roster>, BadSnapshot> {
    let mut loader = SnapshotLoader::without_accounts(accounts);
    loader.feed(bytes)?;
    Ok(loader.finish()?.members().roster)
}
