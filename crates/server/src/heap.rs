//! Giving freed memory back to the system.
//!
//! glibc keeps a heap for each thread, and each stays as large as it has ever been. Jobs move among
//! some forty threads, so that came to a fifth of a busy replica's memory. But trimming locks each
//! heap in turn, for some 50 ms in all, and what is trimmed must be faulted in again. So a replica
//! that has room is left alone, and one that is near what `docs/sizing.md` allows it is trimmed
//! often.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use futures::executor::block_on;

use crate::Handle;
use crate::rpc::Connections;
use crate::threads::ThreadPriority;

/// The allowance: so much, and more for each account or open hold, and for each entry.
const BASE_BYTES: u64 = 512 << 20;
const RECORD_BYTES: u64 = 128;
const ENTRY_BYTES: u64 = 2;
/// About what full batches can allocate in a calm period.
const MARGIN_BYTES: u64 = 180 << 20;
/// Less growth than this since the last trim is not worth another.
const SLACK_BYTES: u64 = 16 << 20;

const CALM_PERIOD: Duration = Duration::from_millis(200);
const TIGHT_PERIOD: Duration = Duration::from_millis(5);

/// The allowance grows by what banks have lately held. Their quota bounds that, and otherwise they
/// could stall every thread by making the replica trim.
pub fn spawn_trimmer(replica: Handle, connections: Arc<Connections>) -> io::Result<()> {
    let watch = move || {
        // Threads that payments wait for cannot allocate while this one holds their heap's lock.
        ThreadPriority::Live.declare();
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

/// The memory that a replica may use before it is trimmed.
#[derive(Default)]
struct MemoryLimit {
    /// The table of holds reuses the slots of closed ones, but never frees them. If the allowance
    /// fell as holds expired, the replica would be trimmed again and again for memory that trimming
    /// cannot give back.
    most_open_holds: u64,
}

impl MemoryLimit {
    /// Takes the ledger's present size, and gives the allowance in bytes.
    fn update(&mut self, accounts: u64, open_holds: u64, entries: u64) -> u64 {
        self.most_open_holds = self.most_open_holds.max(open_holds);
        BASE_BYTES + (accounts + self.most_open_holds) * RECORD_BYTES + entries * ENTRY_BYTES
    }
}

/// How much of this process is in memory.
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
    // SAFETY: It touches only memory that is free, under the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_allowance_does_not_fall_when_holds_expire() {
        let mut memory_limit = MemoryLimit::default();
        let without_holds = memory_limit.update(10, 0, 100);
        let with_holds = memory_limit.update(10, 2_000_000, 100);
        assert_eq!(with_holds - without_holds, 2_000_000 * RECORD_BYTES);
        assert_eq!(memory_limit.update(10, 0, 100), with_holds);
    }
}
