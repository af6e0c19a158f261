//! Durable writes through io_uring, submitted from the driver's thread, which must never block.
//!
//! Each extent is one direct write with `RWF_DSYNC`, which one of the kernel's own workers makes and
//! flushes. The ring handles only the common case: a small write over allocated space, in an
//! open file whose directory entry is durable. It declines everything else, and the
//! [writer](super::writer) then uses its blocking thread.

use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;

use bytes::BufMut;
use io_uring::{IoUring, Probe, opcode, squeue, types};
use mendlog_store::{BLOCK_SIZE, DurableWrite, Extent};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::FileDisk;
use super::file::{Pages, RingFile};

/// The largest write that the ring accepts, in blocks. The blocks are copied on the driver's
/// thread, and for a larger write that costs more than the saved wake-up.
const MAX_BLOCKS: usize = 64;
/// The most extents in one write. A superblock update has three, for two slots and the stamp, and
/// an append within one file has two.
const MAX_EXTENTS: u32 = 3;

/// The result of offering a write to the ring.
pub enum Outcome {
    /// The write is durable, or has failed.
    Finished(io::Result<()>),
    /// The whole write must be repeated with blocking calls. No part of it is still in flight.
    Declined,
    /// Like `Declined`, and the ring must not be used again.
    Broken(io::Error),
}

/// An io_uring that makes one durable write at a time.
pub struct Ring {
    ring: AsyncFd<IoUring>,
    /// The data being written. It is never freed, so the kernel cannot read freed memory even if a
    /// write's future is dropped.
    buffer: ManuallyDrop<Pages>,
}

impl Ring {
    /// Creates a ring that is registered with the current Tokio runtime. Fails if the kernel
    /// forbids io_uring or is too old.
    pub fn new(disk: &FileDisk) -> io::Result<Self> {
        let ring = IoUring::new(MAX_EXTENTS)?;
        let mut probe = Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Write::CODE) || !disk.directory.has_cached_lookups() {
            return Err(io::Error::other("it needs Linux 5.12 or later"));
        }
        // Register the lock's file with the ring. The kernel then keeps it open, and so locked,
        // until the ring's last write has ended, even if this process is killed.
        let lock = disk.directory.lock_for_async_writes()?;
        ring.submitter().register_files(&[lock.as_raw_fd()])?;
        // SAFETY: an `IoUring` keeps the same descriptor open until it is dropped, and nothing here
        // replaces it.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        Ok(Self {
            ring,
            buffer: ManuallyDrop::new(Pages::zeroed(MAX_BLOCKS)?),
        })
    }

    /// Writes durably to `files`, or declines if the write is not the common case.
    pub async fn write(
        &mut self,
        disk: &FileDisk,
        files: &[RingFile],
        write: &DurableWrite,
    ) -> Outcome {
        let is_in_place = || {
            let holds =
                |extent| file_of(files, extent).is_some_and(|it| it.holds(&disk.directory, extent));
            write.extents.iter().all(holds)
        };
        let is_small = write.blocks() <= MAX_BLOCKS && write.extents.len() <= MAX_EXTENTS as usize;
        if !is_small || !is_in_place() {
            return Outcome::Declined;
        }
        let failed_flushes = disk.unflushed.failures();
        self.queue(files, write);
        let (submitted, refusal) = self.submit(write.extents.len());
        let mut results = Vec::with_capacity(submitted);
        while results.len() < submitted {
            results.push(self.next_completion().await);
        }
        if let Some(error) = refusal {
            return Outcome::Broken(error);
        }

        let mut is_whole = true;
        for (extent, result) in results {
            match result {
                Ok(bytes) => is_whole &= bytes == write.extents[extent].blocks.len() * BLOCK_SIZE,
                Err(error) => {
                    // The failure may also have lost other threads' unflushed writes to this file.
                    disk.unflushed.lose(write.extents[extent].file);
                    return Outcome::of_error(error);
                }
            }
        }
        // If another thread's flush failed, or the file was deleted, while this write was in
        // flight, the data may have been lost. Decline the write in that case, so that it is
        // repeated with blocking calls.
        let is_undisturbed = disk.unflushed.failures() == failed_flushes;
        if is_whole && is_undisturbed && is_in_place() {
            Outcome::Finished(Ok(()))
        } else {
            Outcome::Declined
        }
    }

    fn queue(&mut self, files: &[RingFile], write: &DurableWrite) {
        let mut free = self.buffer.as_mut();
        for (nth, extent) in write.extents.iter().enumerate() {
            let (bytes, rest) = free.split_at_mut(extent.blocks.len() * BLOCK_SIZE);
            free = rest;
            let mut unfilled = &mut *bytes;
            extent
                .blocks
                .iter()
                .for_each(|block| unfilled.put_slice(block));
            let file = file_of(files, extent).expect("the extent is in place");
            let entry = opcode::Write::new(
                types::Fd(file.as_raw_fd()),
                bytes.as_ptr(),
                bytes.len() as u32,
            )
            .offset(extent.first_block * BLOCK_SIZE as u64)
            .rw_flags(libc::RWF_DSYNC)
            .build()
            // Without this flag the kernel starts the write inside the submitting call, where ext4
            // may wait for its journal. A stalled device would then block the driver.
            .flags(squeue::Flags::ASYNC)
            .user_data(nth as u64);
            // SAFETY: the buffer is never freed, and is not touched again until this write has
            // completed. The caller keeps the file open until then.
            unsafe { self.ring.get_mut().submission().push(&entry) }
                .expect("the last write has left the queue");
        }
    }

    /// Submits the queued entries. Returns how many the kernel accepted, and the error if that was
    /// not all.
    fn submit(&mut self, queued: usize) -> (usize, Option<io::Error>) {
        loop {
            let result = self.ring.get_ref().submit();
            let waiting = self.ring.get_mut().submission().len();
            match result {
                _ if waiting == 0 => return (queued, None),
                Ok(0) => return (queued - waiting, Some(io::ErrorKind::WriteZero.into())),
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    return (queued - waiting, Some(error));
                }
                _ => {}
            }
        }
    }

    /// Waits for a completion. Returns the index of its extent, and how many bytes were written.
    async fn next_completion(&mut self) -> (usize, io::Result<usize>) {
        loop {
            if let Some(entry) = self.ring.get_mut().completion().next() {
                let result = usize::try_from(entry.result())
                    .map_err(|_| io::Error::from_raw_os_error(-entry.result()));
                return (entry.user_data() as usize, result);
            }
            self.ring
                .readable()
                .await
                .expect("the runtime is never shut down")
                .clear_ready();
        }
    }
}

fn file_of<'a>(files: &'a [RingFile], extent: &Extent) -> Option<&'a RingFile> {
    files.iter().find(|file| file.name() == extent.file)
}

impl Outcome {
    fn of_error(error: io::Error) -> Self {
        match error.kind() {
            // The kernel could not start a worker, as when the process is at its limit on threads.
            _ if error.raw_os_error() == Some(libc::ECANCELED) => Self::Broken(error),
            // Repeat the write with blocking calls. Unlike the ring, those can release reserved
            // disk space (the ballast) if the disk is full, and can wait.
            io::ErrorKind::StorageFull
            | io::ErrorKind::QuotaExceeded
            | io::ErrorKind::WouldBlock
            | io::ErrorKind::Interrupted => Self::Declined,
            // The file system does not support direct, synchronous writes through a ring.
            io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported => Self::Broken(error),
            _ => Self::Finished(Err(error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::time::Duration;

    use bytes::Bytes;
    use futures::FutureExt;
    use mendlog_store::{Disk, FileName};
    use tempfile::TempDir;

    use super::*;

    const FILE: FileName = FileName::Superblock;

    fn block(byte: u8) -> Bytes {
        vec![byte; BLOCK_SIZE].into()
    }

    /// A write of one block at each of these block numbers, filled with that number.
    fn write_at(places: &[u8]) -> DurableWrite {
        let extent = |&place: &u8| Extent {
            file: FILE,
            first_block: place.into(),
            blocks: vec![block(place)],
        };
        DurableWrite {
            extents: places.iter().map(extent).collect(),
        }
    }

    /// A disk on which `FILE` has four blocks. `None` if io_uring or direct I/O is unavailable.
    fn disk_with_ring() -> Option<(TempDir, FileDisk, Ring, [RingFile; 1])> {
        let directory = TempDir::new().unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        write_at(&[3]).perform(&disk).unwrap();
        let ring = Ring::new(&disk)
            .inspect_err(|error| eprintln!("skipped: {error}"))
            .ok()?;
        let file = disk.open_for_ring(FILE, None)?;
        Some((directory, disk, ring, [file]))
    }

    #[tokio::test]
    async fn it_writes_within_a_file_and_declines_to_extend_one() {
        let Some((_directory, disk, mut ring, file)) = disk_with_ring() else {
            return;
        };

        // Retry, because the ring may decline any write, for example when a mount elsewhere on the
        // machine invalidates the kernel's name cache.
        let mut attempts = 0;
        while !matches!(
            ring.write(&disk, &file, &write_at(&[2, 1])).await,
            Outcome::Finished(Ok(()))
        ) {
            attempts += 1;
            assert!(attempts < 10, "the ring takes no writes");
        }
        assert!(matches!(
            ring.write(&disk, &file, &write_at(&[4])).await,
            Outcome::Declined
        ));

        assert_eq!(
            disk.read(FILE, 0, 9).unwrap(),
            [0, 1, 2, 3].map(block).concat()
        );
    }

    /// Whatever the submitting thread does inside the file system can block it. The kernel counts a
    /// direct write's bytes against the thread that makes it.
    #[tokio::test]
    async fn the_submitting_thread_does_none_of_the_writing() {
        let Some((_directory, disk, mut ring, file)) = disk_with_ring() else {
            return;
        };
        let written = || {
            let counters = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
            let line = counters.lines().find(|it| it.starts_with("write_bytes"));
            line.map(str::to_owned)
        };
        let before = written();
        for _ in 0..50 {
            ring.write(&disk, &file, &write_at(&[3])).await;
        }
        assert_eq!(written(), before);
    }

    #[tokio::test]
    async fn it_leaves_alone_a_file_that_has_been_replaced() {
        let Some((directory, disk, mut ring, file)) = disk_with_ring() else {
            return;
        };
        let [path, old] = [&FILE.to_string(), "old"].map(|name| directory.path().join(name));
        fs::rename(&path, &old).unwrap();
        fs::copy(&old, &path).unwrap();

        assert!(matches!(
            ring.write(&disk, &file, &write_at(&[1])).await,
            Outcome::Declined
        ));

        assert_eq!(fs::read(old).unwrap(), [0, 0, 0, 3].map(block).concat());
    }

    /// Runs `disturb` while a write is in flight, and checks that the ring does not report the
    /// write as durable.
    async fn assert_declined_after(disturb: impl Fn(&TempDir, &FileDisk)) {
        // An in-memory file system may complete a write immediately. The test needs a write that is
        // still in flight, so try until there is one.
        for _ in 0..100 {
            let Some((directory, disk, mut ring, file)) = disk_with_ring() else {
                return;
            };
            let write = write_at(&[1]);
            let mut in_flight = Box::pin(ring.write(&disk, &file, &write));
            if (&mut in_flight).now_or_never().is_none() {
                disturb(&directory, &disk);
                return assert!(matches!(in_flight.await, Outcome::Declined));
            }
        }
    }

    #[tokio::test]
    async fn a_write_whose_file_is_deleted_in_flight_is_not_called_durable() {
        assert_declined_after(|directory, _| {
            fs::remove_file(directory.path().join(FILE.to_string())).unwrap()
        })
        .await;
    }

    #[tokio::test]
    async fn a_write_in_flight_during_another_threads_failed_flush_is_not_called_durable() {
        assert_declined_after(|_, disk| {
            drop(disk.unflushed.flush(FILE, || Err(io::Error::other("EIO"))))
        })
        .await;
    }

    #[test]
    fn a_file_is_kept_from_the_ring_until_its_name_is_durable() {
        let directory = TempDir::new().unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        disk.write(FILE, 0, &[block(1)]).unwrap();
        assert!(disk.open_for_ring(FILE, None).is_none());
    }

    #[tokio::test]
    async fn a_directory_is_not_opened_again_until_its_last_ring_has_gone() {
        let Some((directory, disk, ring, _file)) = disk_with_ring() else {
            return;
        };
        drop(disk);
        let has_ring = AtomicBool::new(true);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                FileDisk::open(directory.path()).unwrap();
                assert!(
                    !has_ring.load(Ordering::SeqCst),
                    "the ring could still be writing"
                );
            });
            std::thread::sleep(Duration::from_millis(200));
            has_ring.store(false, Ordering::SeqCst);
            drop(ring);
        });
    }
}
