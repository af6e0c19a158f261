//! A model of storage that loses whatever was not flushed, implemented by intercepting system
//! calls.
//!
//! Killing a process loses nothing, because the kernel still has its writes. To test the real disk
//! layer against a power cut, [`VolatileStorage::run`] puts a thread under a seccomp filter that
//! passes its writes and flushes to a supervisor. Threads and processes that it starts inherit the
//! filter. This needs no privilege, and unlike `LD_PRELOAD` it also sees system calls that bypass
//! the C library.
//!
//! The real files act as the page cache. The supervisor tracks what is on the *medium*, which is
//! what would survive a power cut:
//!
//! - A file's writes reach the medium when the file is flushed, or at once with `O_DSYNC` or
//!   `RWF_DSYNC`. `O_DIRECT` alone is not enough, because a device has a cache too.
//! - A directory's entries reach the medium when the directory is flushed.
//! - A failed flush drops the writes that it covered, and the next flush succeeds, as on Linux.
//!
//! Writes on an io_uring follow the same rules from when they are submitted: see [`uring`].
//!
//! A way of writing that is not modeled here, such as `mmap`, never reaches the medium. Code that
//! starts to use one therefore fails the tests until the model supports it.

mod uring;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::thread;

use parking_lot::Mutex;

/// The system calls that go to the supervisor. Sockets use none of them, and so run at full speed.
const INTERCEPTED: [libc::c_long; 12] = [
    libc::SYS_getdents64,
    libc::SYS_io_uring_setup,
    libc::SYS_io_uring_enter,
    libc::SYS_pwrite64,
    libc::SYS_pwritev,
    libc::SYS_pwritev2,
    libc::SYS_fsync,
    libc::SYS_fdatasync,
    libc::SYS_pread64,
    libc::SYS_preadv,
    libc::SYS_preadv2,
    libc::SYS_fadvise64,
];

/// How often an idle supervisor checks whether the test has ended.
const IDLE_MILLISECONDS: libc::c_int = 20;

/// The test's handle on the model.
#[derive(Default)]
pub struct VolatileStorage {
    model: Mutex<Model>,
    /// It has a lock of its own, because a power cut lists a directory while it holds the model's.
    failing_listings: Mutex<BTreeMap<Inode, u32>>,
}

impl VolatileStorage {
    /// Runs a test on its own thread, because a seccomp filter cannot be removed.
    pub fn run(test: impl FnOnce(&Self) + Send) {
        let storage = Self::default();
        let ended = AtomicBool::new(false);
        let (send_listener, listener) = mpsc::channel();
        thread::scope(|scope| {
            let storage = &storage;
            let ended = &ended;
            scope.spawn(move || {
                listener
                    .recv()
                    .map(|listener| storage.supervise(&listener, ended))
            });
            let test = scope.spawn(move || {
                let listener =
                    install_filter().expect("this test needs seccomp notifications (Linux 5.5)");
                send_listener.send(listener).unwrap();
                test(storage);
            });
            let result = test.join();
            ended.store(true, Ordering::Relaxed);
            result.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        });
    }

    /// Simulates a power cut: resets a directory's files to what is on the medium. Nothing may be
    /// using the directory.
    pub fn cut_power(&self, directory: &Path) {
        self.model.lock().cut_power(directory).unwrap();
    }

    /// Whether the entry for this path in its directory would survive a power cut.
    pub fn has_name(&self, path: &Path) -> bool {
        let parent = Inode::of(&fs::metadata(path.parent().unwrap()).unwrap());
        let model = self.model.lock();
        let entries = model.directories.get(&parent);
        entries.is_some_and(|it| it.contains_key(path.file_name().unwrap()))
    }

    /// Makes the next flush of any file fail, and then every `period`th flush. With a period of 0,
    /// only the next flush fails. A synchronous write counts as a flush.
    pub fn fail_flushes(&self, period: u32) {
        let mut model = self.model.lock();
        model.flushes_before_failure = Some(0);
        model.failure_period = period;
    }

    /// Undoes [`fail_flushes`](Self::fail_flushes).
    pub fn stop_failing_flushes(&self) {
        self.model.lock().flushes_before_failure = None;
    }

    /// Makes the next `count` listings of a directory fail.
    pub fn fail_listings(&self, directory: &Path, count: u32) {
        let inode = Inode::of(&fs::metadata(directory).unwrap());
        self.failing_listings.lock().insert(inode, count);
    }

    /// Makes reads at this offset of a file fail until it is written, as on a bad sector.
    pub fn spoil_sector(&self, path: &Path, offset: usize) {
        let inode = Inode::of(&fs::metadata(path).unwrap());
        self.model.lock().bad_sectors.insert((inode, offset));
    }

    /// Makes the kernel refuse io_uring from now on, as it does in many containers.
    pub fn forbid_io_uring(&self) {
        self.model.lock().forbids_io_uring = true;
    }

    /// How many writes have been submitted on an io_uring so far.
    pub fn ring_writes(&self) -> u32 {
        self.model.lock().ring_writes
    }

    /// How many flushes have failed so far.
    pub fn failed_flushes(&self) -> u32 {
        self.model.lock().failed_flushes
    }

    /// Inverts a flushed byte on the medium. The page cache keeps the good byte until a read goes
    /// around the cache with `O_DIRECT`, or the cache is dropped with `POSIX_FADV_DONTNEED`.
    pub fn corrupt_medium(&self, path: &Path, offset: usize) {
        let mut model = self.model.lock();
        let file = model
            .files
            .get_mut(&Inode::of(&fs::metadata(path).unwrap()))
            .expect("it was written");
        file.medium[offset] ^= 0xff;
        file.hidden_by_cache.push(offset);
    }

    fn supervise(&self, listener: &OwnedFd, ended: &AtomicBool) {
        while !ended.load(Ordering::Relaxed) {
            let Some(notification) = receive(listener) else {
                continue;
            };
            let result = match SystemCall(notification) {
                call if call.number() == libc::SYS_getdents64 => self.list(&call),
                call => self.model.lock().handle(&call),
            };
            respond(listener, notification.id, result);
        }
    }

    fn list(&self, call: &SystemCall) -> io::Result<Handled> {
        if let Ok(metadata) = fs::metadata(call.path())
            && let Some(left @ 1..) = self.failing_listings.lock().get_mut(&Inode::of(&metadata))
        {
            *left -= 1;
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        Ok(Handled::ByKernel)
    }
}

/// Identifies a file or directory regardless of its name. The model keeps each one open, so that
/// inode numbers are not reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Inode {
    device: u64,
    number: u64,
}

impl Inode {
    fn of(metadata: &Metadata) -> Self {
        Self {
            device: metadata.dev(),
            number: metadata.ino(),
        }
    }
}

#[derive(Default)]
struct Model {
    files: BTreeMap<Inode, FileState>,
    /// Each directory's entries as of its last flush, with a handle that keeps the inode's number
    /// in use.
    directories: BTreeMap<Inode, BTreeMap<OsString, (Inode, File)>>,
    /// How many more flushes of files will succeed before one fails. `None` if no flush is to fail.
    flushes_before_failure: Option<u32>,
    failure_period: u32,
    failed_flushes: u32,
    bad_sectors: BTreeSet<(Inode, usize)>,
    forbids_io_uring: bool,
    ring_writes: u32,
}

struct FileState {
    /// The real file, which acts as the page cache.
    cache: File,
    /// What would survive a power cut.
    medium: Vec<u8>,
    /// The writes since the last flush, in order.
    unflushed: Vec<Write>,
    /// The offsets at which the medium is corrupt while the cache still has the good byte.
    hidden_by_cache: Vec<usize>,
}

struct Write {
    offset: usize,
    bytes: Vec<u8>,
}

/// How an intercepted call is completed, unless it fails.
enum Handled {
    /// The supervisor has performed the call, and it returns this value.
    Returns(usize),
    /// The kernel performs the call.
    ByKernel,
}

impl Model {
    fn handle(&mut self, call: &SystemCall) -> io::Result<Handled> {
        match call.number() {
            libc::SYS_io_uring_setup if self.forbids_io_uring => {
                return Err(io::Error::from_raw_os_error(libc::EPERM));
            }
            libc::SYS_io_uring_setup => return Ok(Handled::ByKernel),
            libc::SYS_io_uring_enter => return self.submit(call),
            _ => {}
        }
        let Ok(metadata) = fs::metadata(call.path()) else {
            return Ok(Handled::ByKernel);
        };
        let inode = Inode::of(&metadata);
        match call.number() {
            libc::SYS_fsync | libc::SYS_fdatasync if metadata.is_dir() => {
                self.flush_directory(&call.path())?;
                Ok(Handled::Returns(0))
            }
            libc::SYS_pread64
                if self
                    .bad_sectors
                    .contains(&(inode, call.argument(3) as usize)) =>
            {
                Err(io::Error::from_raw_os_error(libc::EIO))
            }
            _ if !metadata.is_file() => Ok(Handled::ByKernel),
            libc::SYS_fsync | libc::SYS_fdatasync => {
                let fails = self.next_flush_fails();
                self.file(&call.path())?.flush(fails)?;
                Ok(Handled::Returns(0))
            }
            libc::SYS_pwrite64 | libc::SYS_pwritev | libc::SYS_pwritev2 => self.write(call),
            _ => {
                if let Some(file) = self.files.get_mut(&inode)
                    && call.bypasses_cache()?
                {
                    file.drop_cache()?;
                }
                Ok(Handled::ByKernel)
            }
        }
    }

    /// Handles a write. The supervisor performs the write on the caller's behalf, so that the write
    /// cannot overlap a flush.
    fn write(&mut self, call: &SystemCall) -> io::Result<Handled> {
        let Some(write) = call.to_write()? else {
            return Ok(Handled::ByKernel);
        };
        let length = write.bytes.len();
        self.make_write(&call.path(), write, call.is_synchronous()?)?;
        Ok(Handled::Returns(length))
    }

    /// Performs the writes in an io_uring's submission queue, so that the model sees them. The
    /// kernel then repeats each write that succeeded, which is harmless because the bytes are the
    /// same.
    fn submit(&mut self, call: &SystemCall) -> io::Result<Handled> {
        uring::Queue::of(call)?.for_each_write(|write| {
            self.ring_writes += 1;
            let Some(bytes) = write.to_write()? else {
                return Err(io::ErrorKind::InvalidInput.into());
            };
            self.make_write(&write.path(), bytes, write.is_synchronous()?)
        });
        Ok(Handled::ByKernel)
    }

    fn make_write(&mut self, path: &Path, write: Write, is_synchronous: bool) -> io::Result<()> {
        if is_synchronous && self.next_flush_fails() {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        self.bad_sectors
            .remove(&(Inode::of(&fs::metadata(path)?), write.offset));
        let file = self.file(path)?;
        file.cache.write_all_at(&write.bytes, write.offset as u64)?;
        if is_synchronous {
            write.apply_to(&mut file.medium);
        }
        // Add even a synchronous write to the list of unflushed writes. Otherwise a later flush
        // would replay an earlier write over it.
        file.unflushed.push(write);
        Ok(())
    }

    fn next_flush_fails(&mut self) -> bool {
        let Some(left) = self.flushes_before_failure else {
            return false;
        };
        self.flushes_before_failure = left.checked_sub(1).or(self.failure_period.checked_sub(1));
        self.failed_flushes += u32::from(left == 0);
        left == 0
    }

    fn file(&mut self, path: &Path) -> io::Result<&mut FileState> {
        let inode = Inode::of(&fs::metadata(path)?);
        if !self.files.contains_key(&inode) {
            let cache = File::options().write(true).open(path)?;
            let file = FileState {
                cache,
                medium: Vec::new(),
                unflushed: Vec::new(),
                hidden_by_cache: Vec::new(),
            };
            self.files.entry(inode).or_insert(file);
        }
        Ok(self.files.get_mut(&inode).expect("it has just been added"))
    }

    fn flush_directory(&mut self, path: &Path) -> io::Result<()> {
        let mut entries = BTreeMap::new();
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            let open = File::options()
                .read(true)
                .custom_flags(libc::O_PATH | libc::O_NOFOLLOW)
                .open(entry.path());
            // Skip an entry that another thread has removed or renamed meanwhile.
            if let Ok(handle) = open {
                entries.insert(entry.file_name(), (Inode::of(&handle.metadata()?), handle));
            }
        }
        self.directories
            .insert(Inode::of(&fs::metadata(path)?), entries);
        Ok(())
    }

    fn cut_power(&mut self, directory: &Path) -> io::Result<()> {
        let parent = Inode::of(&fs::metadata(directory.join(".."))?);
        let name = directory.file_name().expect("it has a name");
        if !self
            .directories
            .get(&parent)
            .is_some_and(|entries| entries.contains_key(name))
        {
            return fs::remove_dir_all(directory);
        }
        for entry in fs::read_dir(directory)? {
            fs::remove_file(entry?.path())?;
        }
        let entries = self
            .directories
            .remove(&Inode::of(&fs::metadata(directory)?))
            .unwrap_or_default();
        for (name, (inode, _)) in entries {
            let medium = self
                .files
                .remove(&inode)
                .map(|file| file.medium)
                .unwrap_or_default();
            // `fs::write` uses the plain `write` system call, which is not intercepted. So it
            // cannot deadlock on the model's lock, which this thread holds.
            fs::write(directory.join(&name), &medium)?;
            self.file(&directory.join(&name))?.medium = medium;
        }
        self.flush_directory(directory)
    }
}

impl FileState {
    fn flush(&mut self, fails: bool) -> io::Result<()> {
        let writes = std::mem::take(&mut self.unflushed);
        if fails {
            for write in writes {
                let on_medium = self
                    .medium
                    .iter()
                    .copied()
                    .skip(write.offset)
                    .chain(std::iter::repeat(0));
                let old: Vec<u8> = on_medium.take(write.bytes.len()).collect();
                self.cache.write_all_at(&old, write.offset as u64)?;
            }
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        writes
            .iter()
            .for_each(|write| write.apply_to(&mut self.medium));
        self.medium.resize(self.cache.metadata()?.len() as usize, 0);
        Ok(())
    }

    fn drop_cache(&mut self) -> io::Result<()> {
        for offset in self.hidden_by_cache.drain(..) {
            self.cache
                .write_all_at(&[self.medium[offset]], offset as u64)?;
        }
        Ok(())
    }
}

impl Write {
    fn apply_to(&self, contents: &mut Vec<u8>) {
        let end = self.offset + self.bytes.len();
        contents.resize(contents.len().max(end), 0);
        contents[self.offset..end].copy_from_slice(&self.bytes);
    }
}

/// An intercepted call that is waiting for the supervisor. Its first argument is a descriptor,
/// except for `io_uring_setup`.
struct SystemCall(libc::seccomp_notif);

impl SystemCall {
    fn number(&self) -> libc::c_long {
        self.0.data.nr.into()
    }

    fn argument(&self, index: usize) -> u64 {
        self.0.data.args[index]
    }

    /// A path that leads to the descriptor's file, even if that has been renamed or removed.
    fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", self.0.pid, self.argument(0) as i32).into()
    }

    fn open_flags(&self) -> io::Result<i32> {
        let info = fs::read_to_string(format!(
            "/proc/{}/fdinfo/{}",
            self.0.pid,
            self.argument(0) as i32
        ))?;
        let octal = info
            .lines()
            .find_map(|line| line.strip_prefix("flags:"))
            .unwrap_or_default();
        i32::from_str_radix(octal.trim(), 8).map_err(io::Error::other)
    }

    fn bypasses_cache(&self) -> io::Result<bool> {
        if self.number() == libc::SYS_fadvise64 {
            return Ok(self.argument(3) as i32 == libc::POSIX_FADV_DONTNEED);
        }
        Ok(self.open_flags()? & libc::O_DIRECT != 0)
    }

    fn is_synchronous(&self) -> io::Result<bool> {
        let has_flags = [libc::SYS_pwritev2, libc::SYS_io_uring_enter].contains(&self.number());
        let call_flags = if has_flags {
            self.argument(5) as i32
        } else {
            0
        };
        // Testing for `O_DSYNC` also covers `O_SYNC`, whose value includes that bit.
        Ok(call_flags & (libc::RWF_DSYNC | libc::RWF_SYNC) != 0
            || self.open_flags()? & libc::O_DSYNC != 0)
    }

    /// Copies a write's bytes from the caller. `None` if the write has no explicit offset, or the
    /// descriptor is read-only.
    fn to_write(&self) -> io::Result<Option<Write>> {
        let offset = self.argument(3) as i64;
        if offset < 0 || self.open_flags()? & libc::O_ACCMODE == libc::O_RDONLY {
            return Ok(None);
        }
        let memory = File::open(format!("/proc/{}/mem", self.0.pid))?;
        let read = |address: u64, length: u64| {
            let mut bytes = vec![0; length as usize];
            memory.read_exact_at(&mut bytes, address).map(|()| bytes)
        };
        let mut bytes = Vec::new();
        if [libc::SYS_pwrite64, libc::SYS_io_uring_enter].contains(&self.number()) {
            bytes = read(self.argument(1), self.argument(2))?;
        } else {
            let iovecs = read(
                self.argument(1),
                self.argument(2) * size_of::<libc::iovec>() as u64,
            )?;
            for [address, length] in iovecs.as_chunks().0.as_chunks().0 {
                bytes.extend(read(
                    u64::from_ne_bytes(*address),
                    u64::from_ne_bytes(*length),
                )?);
            }
        }
        Ok(Some(Write {
            offset: offset as usize,
            bytes,
        }))
    }
}

/// Installs the filter on the calling thread. Returns the descriptor on which its intercepted calls
/// arrive.
fn install_filter() -> io::Result<OwnedFd> {
    let instruction = |code: u32, skip_if_true: usize, k: u32| libc::sock_filter {
        code: code as u16,
        jt: skip_if_true as u8,
        jf: 0,
        k,
    };
    // Load the system call's number, and jump to the last instruction if it is in `INTERCEPTED`.
    let mut program = vec![instruction(
        libc::BPF_LD | libc::BPF_W | libc::BPF_ABS,
        0,
        0,
    )];
    for (index, &number) in INTERCEPTED.iter().enumerate() {
        program.push(instruction(
            libc::BPF_JMP | libc::BPF_JEQ,
            INTERCEPTED.len() - index,
            number as u32,
        ));
    }
    program.push(instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW));
    program.push(instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_USER_NOTIF));
    let filter = libc::sock_fprog {
        len: program.len() as u16,
        filter: program.as_mut_ptr(),
    };

    // SAFETY: `filter` and `program` outlive the calls, and the descriptor that is returned has no
    // other owner.
    unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_u64, 0_u64, 0_u64, 0_u64);
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER;
        match libc::syscall(
            libc::SYS_seccomp,
            libc::SECCOMP_SET_MODE_FILTER,
            flags,
            &raw const filter,
        ) {
            ..0 => Err(io::Error::last_os_error()),
            listener => Ok(OwnedFd::from_raw_fd(listener as i32)),
        }
    }
}

/// The next intercepted call. `None` if none comes soon, or its caller has been killed meanwhile.
fn receive(listener: &OwnedFd) -> Option<libc::seccomp_notif> {
    let mut poll = libc::pollfd {
        fd: listener.as_raw_fd(),
        events: libc::POLLIN,
        revents: 0,
    };
    // SAFETY: both pointers are to live values of the types that the calls expect. A notification
    // is all integers, and the kernel requires it to be zeroed.
    unsafe {
        let mut notification: libc::seccomp_notif = std::mem::zeroed();
        libc::poll(&raw mut poll, 1, IDLE_MILLISECONDS);
        let received = poll.revents & libc::POLLIN != 0
            && libc::ioctl(
                poll.fd,
                libc::SECCOMP_IOCTL_NOTIF_RECV,
                &raw mut notification,
            ) == 0;
        received.then_some(notification)
    }
}

fn respond(listener: &OwnedFd, id: u64, result: io::Result<Handled>) {
    let mut response = libc::seccomp_notif_resp {
        id,
        val: 0,
        error: 0,
        flags: 0,
    };
    match result {
        Ok(Handled::Returns(value)) => response.val = value as i64,
        Ok(Handled::ByKernel) => response.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
        Err(error) => response.error = -error.raw_os_error().unwrap_or(libc::EIO),
    }
    // SAFETY: the pointer is to a live response. The call fails only if the caller has been killed
    // meanwhile.
    unsafe {
        libc::ioctl(
            listener.as_raw_fd(),
            libc::SECCOMP_IOCTL_NOTIF_SEND,
            &raw mut response,
        )
    };
}

#[test]
fn the_model_keeps_flushed_and_synchronous_writes_and_loses_the_rest() {
    VolatileStorage::run(|storage| {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("data");
        fs::create_dir(&directory).unwrap();
        let create = |name, flags| {
            File::options()
                .create_new(true)
                .write(true)
                .custom_flags(flags)
                .open(directory.join(name))
                .unwrap()
        };
        let [flushed, unflushed, rwf_dsync] =
            ["flushed", "unflushed", "rwf-dsync"].map(|name| create(name, 0));
        let o_dsync = create("o-dsync", libc::O_DSYNC);
        for path in [root.path(), &directory] {
            File::open(path).unwrap().sync_all().unwrap();
        }
        let nameless = create("nameless", 0);
        fs::rename(directory.join("flushed"), directory.join("renamed")).unwrap();

        for file in [&flushed, &unflushed, &rwf_dsync, &o_dsync, &nameless] {
            file.write_all_at(b"abcd", 0).unwrap();
        }
        flushed.sync_data().unwrap();
        flushed.write_all_at(b"later", 2).unwrap();
        nameless.sync_data().unwrap();
        let pieces = [io::IoSlice::new(b"x"), io::IoSlice::new(b"y")];
        rustix::io::pwritev2(&rwf_dsync, &pieces, 1, rustix::io::ReadWriteFlags::DSYNC).unwrap();
        storage.cut_power(&directory);

        let contents = |name| fs::read_to_string(directory.join(name)).ok();
        assert_eq!(contents("flushed").unwrap(), "abcd");
        assert_eq!(contents("unflushed").unwrap(), "");
        assert_eq!(contents("rwf-dsync").unwrap(), "\0xy");
        assert_eq!(contents("o-dsync").unwrap(), "abcd");
        assert_eq!([contents("nameless"), contents("renamed")], [None, None]);
    });
}
