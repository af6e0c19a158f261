//! Giving freed memory back to the system.
//!
//! glibc keeps a heap for each thread, and each stays as large as it has ever been. Jobs move among some
//! forty threads, so that came to a fifth of a busy replica's memory. Trimming locks each heap in turn,
//! and what is trimmed must be faulted in again, so it is done only when there has been growth to undo.

use std::time::Duration;
use std::{fs, io, thread};

/// Below this, a replica is well within what `docs/capacity.md` promises, whatever its size.
const HARMLESS_BYTES: usize = 420 << 20;
const PERIOD: Duration = Duration::from_millis(200);

pub fn spawn_trimmer() -> io::Result<()> {
    let watch = || {
        let mut limit = HARMLESS_BYTES;
        while let Some(resident) = resident_bytes() {
            if resident > limit {
                trim();
                let left = resident_bytes().unwrap_or(resident);
                limit = HARMLESS_BYTES.max(left + left / 20);
            }
            thread::sleep(PERIOD);
        }
    };
    thread::Builder::new().name("trimmer".into()).spawn(watch).map(drop)
}

fn resident_bytes() -> Option<usize> {
    let pages: usize = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size())
}

fn trim() {
    #[cfg(target_env = "gnu")]
    // SAFETY: It touches only memory that is free, under the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}
