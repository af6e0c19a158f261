//! Keeps jobs that have time to spare out of the way of commits.
//!
//! A commit makes about twenty trips to the device, one after another, and each waits for whatever
//! the device already has. So all such jobs together give it only one small request at a time.

use std::cell::Cell;
use std::time::Duration;

use parking_lot::Mutex;

/// The most blocks in one request of an unhurried job.
const PIECE_BLOCKS: usize = 32;
/// The longest wait for a turn, so that a request which hangs stops only its own job.
const MAX_WAIT: Duration = Duration::from_millis(50);

static TURN: Mutex<()> = Mutex::new(());

thread_local! {
    static IS_UNHURRIED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `job`, whose reads and whose writes of tables take turns with those of other such jobs.
pub(crate) fn run<T>(job: impl FnOnce() -> T) -> T {
    IS_UNHURRIED.set(true);
    let result = job();
    IS_UNHURRIED.set(false);
    result
}

/// The most blocks that the calling thread should put in one request, given the `usual` limit.
pub(super) fn piece_blocks(usual: usize) -> usize {
    if IS_UNHURRIED.get() {
        usual.min(PIECE_BLOCKS)
    } else {
        usual
    }
}

/// Makes one `request` to the device, when it is the calling thread's turn.
pub(super) fn in_turn<T>(request: impl FnOnce() -> T) -> T {
    let _turn = IS_UNHURRIED.get().then(|| TURN.try_lock_for(MAX_WAIT));
    request()
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use mendlog_store::{BLOCK_SIZE, Disk, FileName, TableKind, TableName};

    use super::*;
    use crate::disk::FileDisk;

    #[test]
    fn a_table_is_written_and_read_whole_in_small_pieces() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        let name = FileName::Table(TableName {
            kind: TableKind::Run,
            first: 0,
            end: 1,
        });
        let blocks = Vec::from_iter((0..70).map(|it| Bytes::from(vec![it; BLOCK_SIZE])));
        run(|| {
            assert_eq!(piece_blocks(70), PIECE_BLOCKS);
            disk.write(name, 0, &blocks).unwrap();
            assert_eq!(disk.read(name, 1, 65).unwrap(), blocks[1..66].concat());
            assert_eq!(disk.read(name, 6, 200).unwrap(), blocks[6..].concat());
        });
        assert_eq!(piece_blocks(70), 70);
    }

    #[test]
    fn a_request_waits_for_another_but_not_for_ever() {
        let _hung = TURN.lock();
        let began = std::time::Instant::now();
        assert!(run(|| in_turn(|| began.elapsed())) >= MAX_WAIT);
    }
}
