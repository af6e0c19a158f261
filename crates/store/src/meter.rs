//! Counts the blocks that a job reads from the device and writes to it, so that the replica can pace
//! background work by what it really costs.

use std::cell::Cell;

thread_local! {
    static READ: Cell<u64> = const { Cell::new(0) };
    static WRITTEN: Cell<u64> = const { Cell::new(0) };
}

/// The blocks that some work has moved. A read that a cache serves does not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// How many it has read.
    pub read: u64,
    /// How many it has written.
    pub written: u64,
}

impl Traffic {
    /// Runs `work`, and counts what it moves through any [`Store`](crate::Store) on this thread.
    pub fn of<T>(work: impl FnOnce() -> T) -> (T, Self) {
        let read_before = READ.get();
        let written_before = WRITTEN.get();
        let result = work();
        let traffic = Self {
            read: READ.get() - read_before,
            written: WRITTEN.get() - written_before,
        };
        (result, traffic)
    }
}

pub(crate) fn count_read(blocks: usize) {
    READ.set(READ.get() + blocks as u64);
}

pub(crate) fn count_written(blocks: usize) {
    WRITTEN.set(WRITTEN.get() + blocks as u64);
}
