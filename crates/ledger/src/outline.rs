//! The interface, ahead of what goes behind it.
#![allow(unused_variables, clippy::ptr_arg)]

use mendlog_base::{Position, Timestamp};

use crate::*;

pub struct Ledger;
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanId(u64);
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExpiryCursor(u64);
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadSnapshot(&'static str);

impl Ledger {
    pub fn new(seed: u64) -> Self {
        todo!()
    }
    /// One request or group of expiries; appends a posting for each. `taken` is as long as `operations`, and
    /// is ignored for accounts and expiries. Positions must rise from call to call. Prefetches by itself.
    pub fn apply(
        &mut self,
        caller: Caller,
        time: Timestamp,
        first: Position,
        operations: &[Operation],
        taken: &[bool],
        out: &mut Vec<Posting>,
    ) {
        todo!()
    }
    /// For runs of small requests: call it on the next 16 to 256 operations.
    pub fn prefetch<'a>(&self, operations: impl IntoIterator<Item = &'a Operation>) {
        todo!()
    }
    pub fn account(&self, id: AccountId) -> Option<Standing> {
        todo!()
    }
    pub fn bank_of(&self, id: AccountId) -> Option<BankId> {
        todo!()
    }
    pub fn account_count(&self) -> usize {
        todo!()
    }
    pub fn hold_count(&self) -> usize {
        todo!()
    }
    pub fn due(
        &self,
        after: Option<ExpiryCursor>,
        now: Timestamp,
        limit: usize,
    ) -> Vec<(ExpiryCursor, Transfer)> {
        todo!()
    }
    pub fn next_deadline(&self, after: Option<ExpiryCursor>) -> Option<Timestamp> {
        todo!()
    }
    pub fn begin_scan(&mut self) -> ScanId {
        todo!()
    }
    /// Appends about `budget` bytes (at most one record more). True once done; call `end_scan` either way.
    pub fn scan(&mut self, id: ScanId, out: &mut Vec<u8>, budget: usize) -> bool {
        todo!()
    }
    pub fn end_scan(&mut self, id: ScanId) {
        todo!()
    }
    pub fn scan_size_hint(&self) -> u64 {
        todo!()
    }
}

/// Feed it exactly the stream: trailing bytes are an error.
pub struct Restore;

impl Restore {
    pub fn new(seed: u64) -> Self {
        todo!()
    }
    pub fn feed(&mut self, bytes: &[u8]) -> Result<(), BadSnapshot> {
        todo!()
    }
    pub fn finish(self) -> Result<Ledger, BadSnapshot> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientLimits {
    pub clients: usize,
    pub ranges_per_client: usize,
    pub ranges: usize,
}
impl Default for ClientLimits {
    fn default() -> Self {
        Self { clients: 500_000, ranges_per_client: 1024, ranges: 2_000_000 }
    }
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    Used,
    New,
    AskIndex,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Noted {
    Kept,
    Spilled,
}
pub struct Clients;

impl Clients {
    pub fn new(seed: u64, limits: ClientLimits) -> Self {
        todo!()
    }
    pub fn check(&self, id: RequestId) -> Seen {
        todo!()
    }
    pub fn insert(&mut self, id: RequestId) -> Noted {
        todo!()
    }
    /// A cheap frozen copy that owns all it needs.
    pub fn begin_scan(&self) -> ClientsScan {
        todo!()
    }
    pub fn scan_size_hint(&self) -> u64 {
        todo!()
    }
}

pub struct ClientsScan;

impl ClientsScan {
    pub fn scan(&mut self, out: &mut Vec<u8>, budget: usize) -> bool {
        todo!()
    }
}

pub struct ClientsRestore;

impl ClientsRestore {
    pub fn new(seed: u64, limits: ClientLimits) -> Self {
        todo!()
    }
    pub fn feed(&mut self, bytes: &[u8]) -> Result<(), BadSnapshot> {
        todo!()
    }
    pub fn finish(self) -> Result<Clients, BadSnapshot> {
        todo!()
    }
}
