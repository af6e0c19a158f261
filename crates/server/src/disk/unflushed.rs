//! Who has written what since the last flush, so that all of them hear when it is lost.
//!
//! A flush that fails loses the writes of every job that was using the file, but the kernel says so
//! once: the next flush succeeds, with nothing left to write. If a repair's flush took the blame
//! for an append, the append would be acknowledged. So a loss is told to the next flush, and to
//! each thread that wrote.

use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, ThreadId};

use mendlog_store::FileName;
use parking_lot::Mutex;

#[derive(Default)]
pub struct Unflushed {
    files: Mutex<BTreeMap<FileName, Writers>>,
    failures: AtomicU64,
}

#[derive(Default, PartialEq)]
struct Writers {
    waiting: Vec<ThreadId>,
    /// Their writes are lost, and they have yet to hear of it.
    let_down: Vec<ThreadId>,
    /// There was a loss that no flush has reported.
    untold: bool,
}

impl Writers {
    fn lose(&mut self) {
        self.untold |= !self.waiting.is_empty();
        take(&mut self.waiting)
            .into_iter()
            .for_each(|writer| insert(&mut self.let_down, writer));
    }
}

fn insert(threads: &mut Vec<ThreadId>, thread: ThreadId) {
    if !threads.contains(&thread) {
        threads.push(thread);
    }
}

impl Unflushed {
    pub fn note_write(&self, file: FileName) {
        insert(
            &mut self.files.lock().entry(file).or_default().waiting,
            thread::current().id(),
        );
    }

    pub fn has(&self, file: FileName) -> bool {
        self.files
            .lock()
            .get(&file)
            .is_some_and(|writers| !writers.waiting.is_empty())
    }

    /// How many flushes have failed, of any file.
    pub fn failures(&self) -> u64 {
        self.failures.load(Ordering::SeqCst)
    }

    /// The file was deleted or replaced by someone else, or a flush that was not made here has
    /// failed.
    pub fn lose(&self, file: FileName) {
        self.files.lock().entry(file).and_modify(Writers::lose);
    }

    /// The file was removed on purpose.
    pub fn forgive(&self, file: FileName) {
        self.files.lock().remove(&file);
    }

    /// Runs a flush, and fails if it does or if the caller's writes were lost earlier.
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
        let lost = take(&mut writers.untold) | writers.let_down.contains(&me);
        writers.let_down.retain(|&writer| writer != me);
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
        unflushed.note_write(FILE);
        thread::scope(|scope| {
            scope.spawn(|| {
                unflushed
                    .flush(FILE, || Err(io::Error::other("EIO")))
                    .unwrap_err()
            });
        });

        unflushed.flush(FILE, || Ok(())).unwrap_err();

        unflushed.note_write(FILE);
        unflushed.flush(FILE, || Ok(())).unwrap();
        assert!(unflushed.files.lock().is_empty());
    }
}
