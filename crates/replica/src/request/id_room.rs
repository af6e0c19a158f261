//! Keeps the IDs that are kept for good from filling a replica's memory or disk.
//!
//! The ledger's budget suits the documented machine, but the operator can raise it, and a machine can
//! be smaller. An outcome cannot depend on a machine, so the primary rejects requests with undated
//! IDs before they are logged, once it has no room for more. Other payments go on.

use mendlog_base::Timestamp;
use mendlog_ledger::{IdBudget, Request, Transfer};
use mendlog_replica_api::context::Context;
use mendlog_state::StateMachine;

use crate::Rejection;

/// The memory that two undated IDs take, in bytes.
const MEMORY_FOR_TWO_IDS: u64 = 5;
/// The free disk that each undated ID needs, in bytes, so that a merge can write it again, and the
/// previous checkpoint can keep its old copy.
const FREE_DISK_PER_ID: u64 = 48;
/// Any memory holds this many, which take 25 MB. Otherwise a machine that is below the memory
/// budget's fixed part would take none.
const LEAST_IN_MEMORY: u64 = 10_000_000;

/// The budget for undated IDs, as far as this replica can hold it.
pub(crate) struct IdRoom {
    /// Its limit is the lowest of the ledger's, and what the memory and the disk hold.
    pub budget: IdBudget,
    /// Set if this machine holds fewer IDs than the ledger's limit.
    pub shortage: Option<Shortage>,
}

/// What limits the undated IDs that a machine holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Shortage {
    Memory,
    Disk,
}

impl IdRoom {
    /// Returns `None` below level 6.
    pub(super) fn of(
        state_machine: &StateMachine,
        cx: &Context,
        free_bytes: Option<u64>,
    ) -> Option<Self> {
        let mut budget = state_machine.id_budget()?;
        let (capacity, scarcest) = capacity(state_machine, cx, free_bytes, budget.used);
        let shortage = (capacity < budget.limit).then_some(scarcest);
        budget.limit = budget.limit.min(capacity);
        Some(Self { budget, shortage })
    }

    /// Why a request may not be logged, if it has an undated ID for which this machine has no room.
    /// That holds for a bank's reserve too. `time` is about the present, if it is known.
    pub(super) fn rejection(
        state_machine: &StateMachine,
        cx: &Context,
        free_bytes: Option<u64>,
        time: Option<Timestamp>,
        request: &Request,
    ) -> Option<Rejection> {
        let used = state_machine.id_budget()?.used;
        let count = request.count() as u64;
        let is_memory_ample = used + count <= LEAST_IN_MEMORY;
        if is_memory_ample && used + count <= disk_capacity(state_machine, cx, free_bytes) {
            return None;
        }
        let (capacity, scarcest) = capacity(state_machine, cx, free_bytes, used);
        if used + count <= capacity {
            return None;
        }
        // A date that is too far ahead refuses no repeat in time, so its ID is kept for good too.
        let latest = time.map(|it| state_machine.stats().window.latest_date(it));
        let is_undated = |it: &Transfer| {
            let date = it.id.date().or(it.created_at.filter(|_| it.named_by_date));
            date.is_none_or(|date| latest.is_some_and(|latest| date > latest))
        };
        let operations = request.operations();
        let undated = operations.filter(|it| it.as_transfer().is_some_and(is_undated));
        let undated = undated.count() as u64;
        (undated > 0 && used + undated > capacity).then_some(match scarcest {
            Shortage::Memory => Rejection::IdWindowFull,
            Shortage::Disk => Rejection::DisksFull,
        })
    }
}

/// How many undated IDs this machine can hold, when it has `used`, and what it would run out of.
fn capacity(
    state_machine: &StateMachine,
    cx: &Context,
    free_bytes: Option<u64>,
    used: u64,
) -> (u64, Shortage) {
    let memory = (memory_capacity(state_machine, cx, used), Shortage::Memory);
    memory.min((disk_capacity(state_machine, cx, free_bytes), Shortage::Disk))
}

fn memory_capacity(state_machine: &StateMachine, cx: &Context, used: u64) -> u64 {
    if cx.tuning.memory_bytes == 0 {
        return u64::MAX;
    }
    let stats = state_machine.stats();
    let records = stats.accounts + stats.open_holds;
    let spare = (cx.tuning).spare_memory(records, state_machine.index_footprint());
    // The IDs in use are in the index already. With an archive, a merge may hold them all twice.
    let copies = 1 + u64::from(state_machine.has_archived());
    let with_used = used.saturating_add_signed(spare * 2 / MEMORY_FOR_TWO_IDS as i64);
    (with_used / copies).max(LEAST_IN_MEMORY)
}

/// Without an archive no ID is forgotten, so undated ones take no more of the disk than others. A disk
/// that is full already is left to the rules for full disks, which consider the other replicas too.
fn disk_capacity(state_machine: &StateMachine, cx: &Context, free_bytes: Option<u64>) -> u64 {
    let spare = free_bytes.and_then(|it| it.checked_sub(cx.tuning.reserve_bytes));
    spare
        .filter(|_| state_machine.has_archived())
        .map_or(u64::MAX, |it| it / FREE_DISK_PER_ID)
}
