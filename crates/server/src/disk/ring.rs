//! Durable writes through io_uring, which sends all the extents of a write to the device at once.
//!
//! Each extent is one direct write, and each file is flushed once. The ring handles only the common
//! case: a write over allocated space, in an open file whose directory entry is durable. It declines
//! everything else, and the [writer](super::writer) then makes ordinary calls.

use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;

use bytes::BufMut;
use io_uring::{EnterFlags, IoUring, Probe, opcode, types};
use mendlog_store::{BLOCK_SIZE, DurableWrite, Extent};

use super::FileDisk;
use super::file::{Pages, RingFile};

/// The largest write that the ring accepts, in blocks. A larger one often extends its file.
const MAX_BLOCKS: usize = 256;
/// The most extents in one write. A superblock update has three, for two slots and the stamp, and
/// an append within one file has two.
const MAX_EXTENTS: u32 = 3;

/// The result of offering a write to the ring.
pub enum Outcome {
    /// The write is durable, or has failed.
    Finished(io::Result<()>),
    /// The whole write must be repeated with ordinary calls. No part of it is still in flight.
    Declined,
    /// Like `Declined`, and the ring must not be used again.
    Broken(io::Error),
}

/// An io_uring that makes one durable write at a time.
pub struct Ring {
    ring: IoUring,
    /// The data being written. It is never freed, so the kernel cannot read freed memory even if
    /// this thread panics.
    buffer: ManuallyDrop<Pages>,
}

/// A write that has been offered to the kernel.
struct InFlight<'a> {
    /// Each file that is written, with its extents.
    parts: Vec<(&'a RingFile, &'a [Extent])>,
    /// For each extent that has not completed, the index of its part and its size in bytes.
    pending: Vec<Option<(usize, usize)>>,
    /// How many flushes had failed on the disk when the write began.
    failed_flushes: u64,
    /// The result so far.
    outcome: Outcome,
}

impl Ring {
    /// Creates a ring. Fails if the kernel forbids io_uring or is too old.
    pub fn new(disk: &FileDisk) -> io::Result<Self> {
        let ring = IoUring::new(MAX_EXTENTS)?;
        let mut probe = Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Write::CODE) || !ring.params().is_feature_native_workers() {
            return Err(io::Error::other("it needs Linux 5.12 or later"));
        }
        // Register the lock's file with the ring. The kernel then keeps it open, and so locked,
        // until the ring's last write has ended, even if this process is killed.
        let lock = disk.directory.lock_for_async_writes()?;
        ring.submitter().register_files(&[lock.as_raw_fd()])?;
        Ok(Self {
            ring,
            buffer: ManuallyDrop::new(Pages::zeroed(MAX_BLOCKS)?),
        })
    }

    /// Writes durably to `files`, or declines if the write is not the common case. It blocks until
    /// no part of the write is in flight.
    pub fn write(&mut self, disk: &FileDisk, files: &[RingFile], write: &DurableWrite) -> Outcome {
        match self.begin(disk, files, write) {
            Some(in_flight) => self.finish(disk, in_flight),
            None => Outcome::Declined,
        }
    }

    fn begin<'a>(
        &mut self,
        disk: &FileDisk,
        files: &'a [RingFile],
        write: &'a DurableWrite,
    ) -> Option<InFlight<'a>> {
        if write.blocks() > MAX_BLOCKS || write.extents.len() > MAX_EXTENTS as usize {
            return None;
        }
        let mut parts = Vec::new();
        for extents in write.extents.chunk_by(|one, next| one.file == next.file) {
            let file = files.iter().find(|it| it.name() == extents[0].file)?;
            parts.push((file, extents));
        }
        let mut in_flight = InFlight {
            parts,
            pending: Vec::new(),
            failed_flushes: disk.unflushed.failures(),
            outcome: Outcome::Finished(Ok(())),
        };
        if !in_flight.is_in_place(disk) {
            return None;
        }
        self.queue(&mut in_flight);
        if let Err(error) = self.submit() {
            let submitted = in_flight.pending.len() - self.ring.submission().len();
            in_flight.pending.truncate(submitted);
            in_flight.outcome = Outcome::Broken(error);
        }
        Some(in_flight)
    }

    fn finish(&mut self, disk: &FileDisk, mut write: InFlight) -> Outcome {
        for part in 0..write.parts.len() {
            while write.pending.iter().flatten().any(|it| it.0 == part) {
                self.complete(disk, &mut write, part);
            }
            let (file, extents) = write.parts[part];
            if !flushes_itself(extents)
                && let Err(error) = file.flush()
            {
                write.fail(disk, part, error);
            }
        }
        // If another thread's flush failed, or the file was deleted, while this write was in
        // flight, the data may have been lost. Decline the write in that case, so that it is
        // repeated with ordinary calls.
        let is_undisturbed = disk.unflushed.failures() == write.failed_flushes;
        if !is_undisturbed || !write.is_in_place(disk) {
            write.conclude(Outcome::Declined);
        }
        write.outcome
    }

    fn queue(&mut self, write: &mut InFlight) {
        let mut free = self.buffer.as_mut();
        for (part, &(file, extents)) in write.parts.iter().enumerate() {
            let flags = if flushes_itself(extents) {
                libc::RWF_DSYNC
            } else {
                0
            };
            for extent in extents {
                let (bytes, rest) = free.split_at_mut(extent.blocks.len() * BLOCK_SIZE);
                free = rest;
                let mut unfilled = &mut *bytes;
                extent
                    .blocks
                    .iter()
                    .for_each(|block| unfilled.put_slice(block));
                let file = types::Fd(file.as_raw_fd());
                let entry = opcode::Write::new(file, bytes.as_ptr(), bytes.len() as u32)
                    .offset(extent.first_block * BLOCK_SIZE as u64)
                    .rw_flags(flags)
                    .build()
                    .user_data(write.pending.len() as u64);
                write.pending.push(Some((part, bytes.len())));
                // SAFETY: the buffer is never freed, and is not touched again until this write has
                // completed. The caller keeps the file open until then.
                unsafe { self.ring.submission().push(&entry) }
                    .expect("the last write has left the queue");
            }
        }
    }

    /// Submits the queued entries. After an error, some are still in the queue.
    fn submit(&mut self) -> io::Result<()> {
        loop {
            let result = self.ring.submit();
            match result {
                _ if self.ring.submission().is_empty() => return Ok(()),
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
    }

    /// Waits for as many completions as `part` still needs, and handles those that have come.
    fn complete(&mut self, disk: &FileDisk, write: &mut InFlight, part: usize) {
        let awaited = write.pending.iter().flatten().filter(|it| it.0 == part);
        let flags = EnterFlags::GETEVENTS.bits();
        // Submit nothing, since a write that the kernel has refused must never start. Whatever ends
        // the wait early, the caller has to wait again.
        let submitter = self.ring.submitter();
        // SAFETY: with no argument, the call is given no pointer.
        unsafe { submitter.enter::<libc::sigset_t>(0, awaited.count() as u32, flags, None) }.ok();
        for entry in self.ring.completion() {
            let extent = write.pending[entry.user_data() as usize].take();
            let (part, size) = extent.expect("an extent completes once");
            match usize::try_from(entry.result()) {
                Ok(written) if written == size => {}
                Ok(_) => write.conclude(Outcome::Declined),
                Err(_) => write.fail(disk, part, io::Error::from_raw_os_error(-entry.result())),
            }
        }
    }
}

/// Whether a file's extents are one synchronous write. Several share a flush instead, since on most
/// devices each synchronous write would cost one.
fn flushes_itself(extents: &[Extent]) -> bool {
    extents.len() == 1
}

impl InFlight<'_> {
    fn is_in_place(&self, disk: &FileDisk) -> bool {
        let mut parts = self.parts.iter();
        parts.all(|(file, extents)| file.holds(&disk.directory, extents))
    }

    fn fail(&mut self, disk: &FileDisk, part: usize, error: io::Error) {
        // The failure may also have lost other threads' unflushed writes to this file.
        disk.unflushed.lose(self.parts[part].0.name());
        self.conclude(Outcome::of_error(error));
    }

    /// Keeps the first outcome that is not a success.
    fn conclude(&mut self, outcome: Outcome) {
        if matches!(self.outcome, Outcome::Finished(Ok(()))) {
            self.outcome = outcome;
        }
    }
}

impl Outcome {
    fn of_error(error: io::Error) -> Self {
        match error.kind() {
            // The kernel could not start a worker, as when the process is at its limit on threads.
            _ if error.raw_os_error() == Some(libc::ECANCELED) => Self::Broken(error),
            // Repeat the write with ordinary calls. Unlike the ring, those can release reserved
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

    #[test]
    fn it_writes_within_a_file_and_declines_to_extend_one() {
        let Some((_directory, disk, mut ring, file)) = disk_with_ring() else {
            return;
        };

        assert!(matches!(
            ring.write(&disk, &file, &write_at(&[2, 1])),
            Outcome::Finished(Ok(()))
        ));
        assert!(matches!(
            ring.write(&disk, &file, &write_at(&[4])),
            Outcome::Declined
        ));

        assert_eq!(
            disk.read(FILE, 0, 9).unwrap(),
            [0, 1, 2, 3].map(block).concat()
        );
    }

    #[test]
    fn it_leaves_alone_a_file_that_has_been_replaced() {
        let Some((directory, disk, mut ring, file)) = disk_with_ring() else {
            return;
        };
        let [path, old] = [&FILE.to_string(), "old"].map(|name| directory.path().join(name));
        fs::rename(&path, &old).unwrap();
        fs::copy(&old, &path).unwrap();

        assert!(matches!(
            ring.write(&disk, &file, &write_at(&[1])),
            Outcome::Declined
        ));

        assert_eq!(fs::read(old).unwrap(), [0, 0, 0, 3].map(block).concat());
    }

    /// Runs `disturb` while a write is in flight, and checks that the ring does not report the
    /// write as durable.
    fn assert_declined_after(disturb: impl Fn(&TempDir, &FileDisk)) {
        let Some((directory, disk, mut ring, file)) = disk_with_ring() else {
            return;
        };
        let write = write_at(&[1]);
        let in_flight = ring.begin(&disk, &file, &write).unwrap();
        disturb(&directory, &disk);
        assert!(matches!(ring.finish(&disk, in_flight), Outcome::Declined));
    }

    #[test]
    fn a_write_whose_file_is_deleted_in_flight_is_not_called_durable() {
        assert_declined_after(|directory, _| {
            fs::remove_file(directory.path().join(FILE.to_string())).unwrap()
        });
    }

    #[test]
    fn a_write_in_flight_during_another_threads_failed_flush_is_not_called_durable() {
        assert_declined_after(|_, disk| {
            drop(disk.unflushed.flush(FILE, || Err(io::Error::other("EIO"))))
        });
    }

    #[test]
    fn a_file_is_kept_from_the_ring_until_its_name_is_durable() {
        let directory = TempDir::new().unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        disk.write(FILE, 0, &[block(1)]).unwrap();
        assert!(disk.open_for_ring(FILE, None).is_none());
    }

    #[test]
    fn a_directory_is_not_opened_again_until_its_last_ring_has_gone() {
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
