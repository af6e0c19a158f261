//! Performs the replica's durable writes: log appends, and the superblock updates that follow them.
//!
//! The writer is a thread, which makes one write at a time, so that the driver makes no call to the
//! file system. It offers each write to the [io_uring](super::ring), if there is one. Whatever the
//! ring declines goes to the [`FileDisk`] as ordinary calls. Rare cases, such as a new file or a full
//! disk, therefore have only one implementation.

use std::sync::{Arc, mpsc};
use std::{fmt, io, thread};

use mendlog_replica::{Done, Write};
use mendlog_store::{BLOCK_SIZE, Disk, DurableWrite, Extent, FileName};

use super::FileDisk;
use super::file::RingFile;
use super::ring::{Outcome, Ring};
use crate::threads::ThreadPriority;

/// The `--io` setting: how the log and the superblock are to be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoMode {
    /// Use io_uring if the kernel allows it, and otherwise blocking calls on a thread.
    Auto,
    /// Use io_uring, and fail to start if the kernel does not allow it.
    Uring,
    /// Use blocking calls on a thread.
    Thread,
}

/// The write path that an [`IoMode`] resulted in on this machine.
#[derive(Debug)]
pub enum IoInUse {
    /// Writes go through io_uring.
    Uring,
    /// Writes are blocking calls on a thread, as was requested.
    Thread,
    /// Writes are blocking calls on a thread, because setting up io_uring failed with this error.
    Fallback(io::Error),
}

impl fmt::Display for IoInUse {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Uring => f.write_str("uring"),
            Self::Thread => f.write_str("thread"),
            Self::Fallback(error) => write!(f, "thread, since io_uring is unavailable: {error}"),
        }
    }
}

/// The driver's handle to the writer. The writer's threads end when this is dropped.
pub struct Writer {
    in_turn: mpsc::Sender<Write>,
    side_records: mpsc::Sender<Write>,
}

impl Writer {
    /// Starts the writer's threads, which call `on_done` once for each finished write.
    pub fn start(
        disk: Arc<FileDisk>,
        mode: IoMode,
        on_done: impl Fn(Done) + Clone + Send + 'static,
    ) -> io::Result<(Self, IoInUse)> {
        let rings = || io::Result::Ok([Ring::new(&disk)?, Ring::new(&disk)?]);
        let ([ring, side_ring], in_use) = match (mode != IoMode::Thread).then(rings) {
            None => ([None, None], IoInUse::Thread),
            Some(Ok(rings)) => (rings.map(Some), IoInUse::Uring),
            Some(Err(error)) if mode == IoMode::Auto => ([None, None], IoInUse::Fallback(error)),
            Some(Err(error)) => {
                return Err(io::Error::other(format!(
                    "io_uring is unavailable: {error}"
                )));
            }
        };
        let writer = Self {
            in_turn: Worker::spawn("writer", disk.clone(), ring, on_done.clone())?,
            side_records: Worker::spawn("recorder", disk, side_ring, on_done)?,
        };
        Ok((writer, in_use))
    }

    /// Queues a write, without blocking.
    pub fn submit(&self, write: Write) {
        let queue = if write.is_side_record() {
            &self.side_records
        } else {
            &self.in_turn
        };
        queue
            .send(write)
            .expect("the threads run for as long as their handle lives");
    }
}

struct Worker {
    disk: Arc<FileDisk>,
    ring: Option<Ring>,
    files: RingFiles,
    ordinary: OrdinaryCalls,
}

/// Makes writes without io_uring. A superblock's slots and its stamp are in two files, so a second
/// thread takes the second file. The two flushes would otherwise wait for each other.
struct OrdinaryCalls {
    disk: Arc<dyn Disk>,
    second_writes: mpsc::Sender<DurableWrite>,
    second_results: mpsc::Receiver<io::Result<()>>,
}

impl OrdinaryCalls {
    fn start(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let (second_writes, writes) = mpsc::channel::<DurableWrite>();
        let (results, second_results) = mpsc::channel();
        let its_disk = disk.clone();
        thread::Builder::new()
            .name("writer-2".into())
            .spawn(move || {
                ThreadPriority::Commit.apply();
                for write in writes {
                    results.send(write.perform(&*its_disk)).ok();
                }
            })?;
        Ok(Self {
            disk,
            second_writes,
            second_results,
        })
    }

    fn write(&self, write: &DurableWrite) -> io::Result<()> {
        let is_elsewhere = |it: &Extent| it.file != write.extents[0].file;
        let Some(split) = write.extents.iter().position(is_elsewhere) else {
            return write.perform(&*self.disk);
        };
        let mut first = write.clone();
        let extents = first.extents.split_off(split);
        let sent = self.second_writes.send(DurableWrite { extents });
        sent.expect("the second thread outlives the first");
        let result = first.perform(&*self.disk);
        result.and(self.second_results.recv().expect("it answers every write"))
    }
}

/// The files that the ring may write.
#[derive(Default)]
struct RingFiles(Vec<RingFile>);

impl Worker {
    fn spawn(
        name: &str,
        disk: Arc<FileDisk>,
        ring: Option<Ring>,
        on_done: impl Fn(Done) + Send + 'static,
    ) -> io::Result<mpsc::Sender<Write>> {
        let mut worker = Self {
            ordinary: OrdinaryCalls::start(disk.clone())?,
            disk,
            ring,
            files: RingFiles::default(),
        };
        let (sender, writes) = mpsc::channel();
        thread::Builder::new().name(name.into()).spawn(move || {
            ThreadPriority::Commit.apply();
            for write in writes {
                on_done(worker.write(write));
            }
        })?;
        Ok(sender)
    }

    fn write(&mut self, write: Write) -> Done {
        if let Some(ring) = &mut self.ring {
            let usage = &self.disk.usage;
            match usage.while_busy(|| ring.write(&self.disk, &self.files.0, write.data())) {
                Outcome::Finished(result) => {
                    for Extent { file, blocks, .. } in &write.data().extents {
                        usage.written.add(*file, blocks.len() * BLOCK_SIZE);
                    }
                    return write.finish(result);
                }
                Outcome::Declined => {}
                Outcome::Broken(error) => {
                    tracing::warn!(event = "IoUringFailed", %error, "io_uring has failed; writing on a thread from now on");
                    self.ring = None;
                }
            }
        }
        let result = self.ordinary.write(write.data());
        if self.ring.is_some() {
            self.files.open_for(&self.disk, &write);
        }
        write.finish(result)
    }
}

impl RingFiles {
    /// Opens the files of a write, since the next write of the same kind will most likely go there
    /// too. Only the last log file is kept.
    fn open_for(&mut self, disk: &FileDisk, write: &Write) {
        let is_log = |name| matches!(name, FileName::LogFile(_));
        let mut names: Vec<_> = write.data().extents.iter().map(|it| it.file).collect();
        names.dedup();
        for name in names {
            let is_replaced =
                |it: &RingFile| it.name() == name || is_log(it.name()) && is_log(name);
            let earlier = self.0.iter().position(is_replaced);
            let earlier = earlier.map(|nth| self.0.swap_remove(nth));
            self.0.extend(disk.open_for_ring(name, earlier));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use bytes::Bytes;

    use super::*;

    /// A disk on which each flush waits for another, and that of one file fails.
    struct PairedFlushes(Barrier, FileName);

    impl Disk for PairedFlushes {
        fn write(&self, _: FileName, _: u64, _: &[Bytes]) -> io::Result<()> {
            Ok(())
        }
        fn flush(&self, file: FileName) -> io::Result<()> {
            self.0.wait();
            (file != self.1)
                .then_some(())
                .ok_or(io::Error::other("EIO"))
        }
        fn read(&self, _: FileName, _: u64, _: usize) -> io::Result<Bytes> {
            unreachable!()
        }
        fn remove(&self, _: FileName) -> io::Result<()> {
            unreachable!()
        }
        fn list(&self) -> io::Result<Vec<FileName>> {
            unreachable!()
        }
        fn free_bytes(&self) -> io::Result<u64> {
            unreachable!()
        }
    }

    #[test]
    fn two_files_are_flushed_at_once_and_the_write_fails_if_either_does() {
        let files = [FileName::Superblock, FileName::SpareSuperblock];
        let extent = |file| Extent {
            file,
            first_block: 0,
            blocks: Vec::new(),
        };
        let write = DurableWrite {
            extents: files.map(extent).into(),
        };
        for failing in [files[0], files[1], FileName::LogFile(0)] {
            let disk = PairedFlushes(Barrier::new(2), failing);
            let calls = OrdinaryCalls::start(Arc::new(disk)).unwrap();
            assert_eq!(calls.write(&write).is_err(), files.contains(&failing));
        }
    }
}
