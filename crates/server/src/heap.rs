//! Returns freed heap memory to the operating system, by calling `malloc_trim` when the process
//! nears its memory budget.
//!
//! glibc keeps an arena per thread, and each stays at its peak size. Jobs move among some forty
//! threads, so unused arena space came to a fifth of a busy replica's memory. But trimming locks
//! each arena in turn, for about 50 ms in all, and trimmed pages must be faulted in again. So a
//! replica is trimmed only when it is near the budget in `docs/sizing.md`, and then often.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use futures::executor::block_on;

use crate::inbox::Handle;
use crate::rpc::Connections;
use crate::threads::ThreadPriority;

/// The fixed part of a replica's memory budget.
const BASE_BYTES: u64 = 512 << 20;
/// The memory budget for each account and each open hold.
const RECORD_BYTES: u64 = 128;
/// The memory budget for each log entry, which pays for the transfer ID index.
const ENTRY_BYTES: u64 = 2;
/// Trimming starts this far below the memory budget. It is about what full batches can allocate
/// between two checks.
const MARGIN_BYTES: u64 = 180 << 20;
/// The heap is not trimmed again until it has grown by this much since the last trim.
const SLACK_BYTES: u64 = 16 << 20;

/// How often resident memory is checked while it is well below the budget.
const CALM_PERIOD: Duration = Duration::from_millis(200);
/// How often resident memory is checked while it is near the budget.
const TIGHT_PERIOD: Duration = Duration::from_millis(5);

/// Starts the thread that trims the heap.
///
/// Memory that banks have recently held is added to the budget. The memory quota bounds it already,
/// and without this a bank could stall every thread by forcing trims.
pub fn spawn_trimmer(replica: Handle, connections: Arc<Connections>) -> io::Result<()> {
    let watch = move || {
        // Run at a high priority, because threads on the commit path cannot allocate while this one
        // holds their arena's lock.
        ThreadPriority::Live.apply();
        let mut memory_limit = MemoryLimit::default();
        let mut trimmed_to = 0;
        while let Some(resident) = resident_bytes() {
            let exceeds = |allowed| {
                resident + MARGIN_BYTES > allowed + connections.recent_bank_memory() as u64
            };
            let tight = exceeds(BASE_BYTES) && {
                let status = block_on(replica.status());
                exceeds(memory_limit.update(status.accounts, status.open_holds, status.applied.0))
            };
            trimmed_to = resident.min(trimmed_to);
            if tight && resident > trimmed_to + SLACK_BYTES {
                trim();
                trimmed_to = resident_bytes().unwrap_or(resident);
            }
            thread::sleep(if tight { TIGHT_PERIOD } else { CALM_PERIOD });
        }
    };
    thread::Builder::new()
        .name("trimmer".into())
        .spawn(watch)
        .map(drop)
}

/// The memory budget: what a replica may use before its heap is trimmed.
#[derive(Default)]
struct MemoryLimit {
    /// The peak number of open holds. The table of holds reuses slots but never frees them, so a
    /// budget that fell as holds expired would cause repeated trims that free nothing.
    most_open_holds: u64,
}

impl MemoryLimit {
    /// Takes the ledger's current size, and returns the budget in bytes.
    fn update(&mut self, accounts: u64, open_holds: u64, entries: u64) -> u64 {
        self.most_open_holds = self.most_open_holds.max(open_holds);
        BASE_BYTES + (accounts + self.most_open_holds) * RECORD_BYTES + entries * ENTRY_BYTES
    }
}

/// The resident set size of this process.
pub fn resident_bytes() -> Option<u64> {
    let pages: u64 = fs::read_to_string("/proc/self/statm")
        .ok()?
        .split(' ')
        .nth(1)?
        .parse()
        .ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

fn trim() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `malloc_trim` touches only free memory, under the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_budget_does_not_fall_when_holds_expire() {
        let mut memory_limit = MemoryLimit::default();
        let without_holds = memory_limit.update(10, 0, 100);
        let with_holds = memory_limit.update(10, 2_000_000, 100);
        assert_eq!(with_holds - without_holds, 2_000_000 * RECORD_BYTES);
        assert_eq!(memory_limit.update(10, 0, 100), with_holds);
    }
}
