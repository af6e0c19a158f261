//! Reads the writes that a process is about to submit on an io_uring.
//!
//! The process is stopped in `io_uring_enter`, so its submission queue cannot change. The
//! supervisor borrows the ring's descriptor and maps the same entries. To make a write fail, it
//! replaces the entry's descriptor with an invalid one, so that the kernel posts an error and
//! writes nothing.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::{fs, io, ptr};

use super::SystemCall;

const IORING_OFF_SQES: libc::off_t = 0x1000_0000;
const IORING_OP_WRITE: u8 = 23;

/// The kernel's `io_uring_sqe`, as a write uses it.
#[repr(C)]
struct Entry {
    opcode: u8,
    flags: u8,
    priority: u16,
    descriptor: i32,
    offset: u64,
    address: u64,
    length: u32,
    rw_flags: u32,
    rest: [u64; 4],
}

/// Another process's submission queue.
pub(super) struct Queue<'a> {
    enter: &'a SystemCall,
    entries: *mut Entry,
    capacity: usize,
    head: usize,
}

impl<'a> Queue<'a> {
    /// The queue that a call of `io_uring_enter` submits from.
    pub(super) fn of(enter: &'a SystemCall) -> io::Result<Self> {
        let thread = enter.0.pid;
        let descriptor = enter.argument(0);
        let process = field(&format!("/proc/{thread}/status"), "Tgid:")?;
        let info = format!("/proc/{thread}/fdinfo/{descriptor}");
        let capacity = field(&info, "SqMask:")? + 1;
        let head = field(&info, "SqHead:")?;
        // SAFETY: the first two calls take only integers, and each returns a descriptor that has no
        // other owner. The mapping goes where the kernel chooses.
        let entries = unsafe {
            let owned = |result| match result {
                ..0 => Err(io::Error::last_os_error()),
                descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
            };
            let process = owned(libc::syscall(libc::SYS_pidfd_open, process, 0_usize))?;
            let ring = owned(libc::syscall(
                libc::SYS_pidfd_getfd,
                process.as_raw_fd(),
                descriptor,
                0_usize,
            ))?;
            let length = capacity * size_of::<Entry>();
            let access = libc::PROT_READ | libc::PROT_WRITE;
            libc::mmap(
                ptr::null_mut(),
                length,
                access,
                libc::MAP_SHARED,
                ring.as_raw_fd(),
                IORING_OFF_SQES,
            )
        };
        if entries == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        Ok(Self {
            enter,
            entries: entries.cast(),
            capacity,
            head,
        })
    }

    /// Calls `make` for each write in the submission queue. The write's arguments are arranged as
    /// for `pwrite64`, and its flags as for `pwritev2`. If `make` fails, the write is made to fail.
    /// The queue's entries are assumed to be used in order, which is how every io_uring library
    /// uses them.
    pub(super) fn for_each_write(self, mut make: impl FnMut(&SystemCall) -> io::Result<()>) {
        for index in (self.head..).take(self.enter.argument(1) as usize) {
            // SAFETY: the entry is within the mapping, and the process that owns it is stopped.
            let entry = unsafe { &mut *self.entries.add(index % self.capacity) };
            if entry.opcode == IORING_OP_WRITE {
                let mut write = SystemCall(self.enter.0);
                let Entry {
                    descriptor,
                    address,
                    length,
                    offset,
                    rw_flags,
                    ..
                } = *entry;
                write.0.data.args = [
                    descriptor as u64,
                    address,
                    length.into(),
                    offset,
                    0,
                    rw_flags.into(),
                ];
                if make(&write).is_err() {
                    entry.descriptor = -1;
                }
            }
        }
    }
}

impl Drop for Queue<'_> {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `of` made, and nothing refers to it any more.
        unsafe { libc::munmap(self.entries.cast(), self.capacity * size_of::<Entry>()) };
    }
}

/// Reads a labeled number from a file in `/proc`. It retries, because the kernel omits a ring's
/// lines while the ring is busy.
fn field(path: &str, label: &str) -> io::Result<usize> {
    loop {
        if let Some(text) = fs::read_to_string(path)?
            .lines()
            .find_map(|line| line.strip_prefix(label))
        {
            let (digits, radix) = text
                .trim()
                .strip_prefix("0x")
                .map_or((text.trim(), 10), |hex| (hex, 16));
            return usize::from_str_radix(digits, radix).map_err(io::Error::other);
        }
        std::thread::yield_now();
    }
}
