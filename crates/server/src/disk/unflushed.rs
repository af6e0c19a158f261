//! Tracks which threads have unflushed writes to each file, so that all of them learn when those
//! writes are lost.
//!
//! A failed flush loses the writes of every thread that was using the file, but the kernel reports
//! the failure only once: the next flush succeeds, with nothing left to write. For example, a
//! repair job's flush could receive the error for a lost log append. The append's own flush would
//! then succeed, and the lost append would be acknowledged. So this module reports a loss to the
//! next flush, and also to the next flush of each thread that wrote.

use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, ThreadId};

use mendlog_store::FileName;
use parking_lot::Mutex;

/// The unflushed and lost writes of all files.
#[derive(Default)]
pub struct Unflushed {
    files: Mutex<BTreeMap<FileName, Writers>>,
    failures: AtomicU64,
}

/// The threads that have written to one file since its last flush.
#[derive(Default, PartialEq)]
struct Writers {
    waiting: Vec<ThreadId>,
    /// Threads whose writes were lost, and whose next flush must fail.
    lost_by: Vec<ThreadId>,
    /// Whether unflushed writes to this file have been lost, and no flush has returned an error for
    /// that yet.
    has_unreported_loss: bool,
}

impl Writers {
    fn lose(&mut self) {
        self.has_unreported_loss |= !self.waiting.is_empty();
        take(&mut self.waiting)
            .into_iter()
            .for_each(|writer| insert(&mut self.lost_by, writer));
    }
}

fn insert(threads: &mut Vec<ThreadId>, thread: ThreadId) {
    if !threads.contains(&thread) {
        threads.push(thread);
    }
}

impl Unflushed {
    /// Records that the calling thread has written to `file`.
    pub fn record_write(&self, file: FileName) {
        insert(
            &mut self.files.lock().entry(file).or_default().waiting,
            thread::current().id(),
        );
    }

    /// Whether `file` has unflushed writes.
    pub fn has(&self, file: FileName) -> bool {
        self.files
            .lock()
            .get(&file)
            .is_some_and(|writers| !writers.waiting.is_empty())
    }

    /// How many flushes have failed so far, over all files.
    pub fn failures(&self) -> u64 {
        self.failures.load(Ordering::SeqCst)
    }

    /// Marks all unflushed writes to `file` as lost. Used when the file was deleted or replaced
    /// from outside, or when an io_uring write to it failed.
    pub fn lose(&self, file: FileName) {
        self.files.lock().entry(file).and_modify(Writers::lose);
    }

    /// Forgets the unflushed writes to `file`, because the replica has removed it on purpose.
    pub fn discard(&self, file: FileName) {
        self.files.lock().remove(&file);
    }

    /// Runs `flush`. Returns an error if `flush` fails, or if the calling thread's earlier writes
    /// to `file` were lost.
    pub fn flush(&self, file: FileName, flush: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let covered = self
            .files
            .lock()
            .get_mut(&file)
            .map(|writers| take(&mut writers.waiting));
        let result = flush();

        let mut files = self.files.lock();
        let writers = files.entry(file).or_default();
        if result.is_err() {
            self.failures.fetch_add(1, Ordering::SeqCst);
            writers.waiting.extend(covered.unwrap_or_default());
            writers.lose();
        }
        let me = thread::current().id();
        let lost = take(&mut writers.has_unreported_loss) | writers.lost_by.contains(&me);
        writers.lost_by.retain(|&writer| writer != me);
        if *writers == Writers::default() {
            files.remove(&file);
        }
        result?;
        if lost {
            Err(io::Error::other(format!(
                "recent writes to {file} were lost"
            )))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: FileName = FileName::LogFile(0);

    #[test]
    fn a_failure_that_another_thread_was_told_of_is_told_to_the_writer_too() {
        let unflushed = Unflushed::default();
        unflushed.record_write(FILE);
        thread::scope(|scope| {
            scope.spawn(|| {
                unflushed
                    .flush(FILE, || Err(io::Error::other("EIO")))
                    .unwrap_err()
            });
        });

        unflushed.flush(FILE, || Ok(())).unwrap_err();

        unflushed.record_write(FILE);
        unflushed.flush(FILE, || Ok(())).unwrap();
        assert!(unflushed.files.lock().is_empty());
    }
}
