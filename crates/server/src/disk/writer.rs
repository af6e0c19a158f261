//! Performs the replica's durable writes: log appends, and the superblock updates that follow them.
//!
//! The writer is a thread, which makes one write at a time, so that the driver makes no call to the
//! file system. It offers each write to the [io_uring](super::ring), if there is one. Whatever the
//! ring declines goes to the [`FileDisk`] as ordinary calls. Rare cases, such as a new file or a full
//! disk, therefore have only one implementation.

use std::sync::{Arc, mpsc};
use std::{fmt, io, thread};

use mendlog_replica::{Done, Write};
use mendlog_store::FileName;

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

/// The driver's handle to the writer. The writer's thread ends when this is dropped.
pub struct Writer(mpsc::Sender<Write>);

impl Writer {
    /// Starts the writer's thread, which calls `on_done` once for each finished write.
    pub fn start(
        disk: Arc<FileDisk>,
        mode: IoMode,
        on_done: impl Fn(Done) + Send + 'static,
    ) -> io::Result<(Self, IoInUse)> {
        let (ring, in_use) = match (mode != IoMode::Thread).then(|| Ring::new(&disk)) {
            None => (None, IoInUse::Thread),
            Some(Ok(ring)) => (Some(ring), IoInUse::Uring),
            Some(Err(error)) if mode == IoMode::Auto => (None, IoInUse::Fallback(error)),
            Some(Err(error)) => {
                return Err(io::Error::other(format!(
                    "io_uring is unavailable: {error}"
                )));
            }
        };
        let mut worker = Worker {
            disk,
            ring,
            files: RingFiles::default(),
        };
        let (sender, writes) = mpsc::channel();
        thread::Builder::new()
            .name("writer".into())
            .spawn(move || {
                ThreadPriority::Commit.apply();
                for write in writes {
                    on_done(worker.write(write));
                }
            })?;
        Ok((Self(sender), in_use))
    }

    /// Queues a write, without blocking.
    pub fn submit(&self, write: Write) {
        self.0
            .send(write)
            .expect("the thread runs for as long as its handle lives");
    }
}

struct Worker {
    disk: Arc<FileDisk>,
    ring: Option<Ring>,
    files: RingFiles,
}

/// The files that the ring may write.
#[derive(Default)]
struct RingFiles(Vec<RingFile>);

impl Worker {
    fn write(&mut self, write: Write) -> Done {
        if let Some(ring) = &mut self.ring {
            match ring.write(&self.disk, &self.files.0, write.data()) {
                Outcome::Finished(result) => return write.finish(result),
                Outcome::Declined => {}
                Outcome::Broken(error) => {
                    tracing::warn!(event = "IoUringFailed", %error, "io_uring has failed; writing on a thread from now on");
                    self.ring = None;
                }
            }
        }
        let result = write.data().perform(&*self.disk);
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
