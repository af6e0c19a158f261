//! The next log file, filled with zeros in the background.
//!
//! An append that makes its file longer is several times slower than one that overwrites. Zeros
//! cannot be written in the background to the file in use, because a power cut could then
//! destroy them together with a superblock. So they go to a file that has no name yet, which no
//! start can find. It gets its name only once it is whole and durable.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use mendlog_store::{BLOCK_SIZE, FileName};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, OFlags};

use super::directory::Directory;
use super::file::Pages;

/// A commit never queues behind more than this at the device.
const PIECE_BLOCKS: usize = 32;
/// With this rest after each piece, a file is ready in about half the time that the peak takes
/// to fill one.
const REST: Duration = Duration::from_millis(4);

/// The prepared file, if one is ready.
#[derive(Default)]
pub struct NextLogFile(Mutex<Option<File>>);

impl NextLogFile {
    /// Prepares a file of this many blocks, unless one is ready. It takes seconds.
    pub fn prepare(&self, directory: &Directory, blocks: u64) -> io::Result<()> {
        if self.0.lock().is_some() {
            return Ok(());
        }
        let file = directory.open(".", OFlags::TMPFILE | OFlags::RDWR | OFlags::DIRECT)?;
        let zeros = Pages::zeroed(PIECE_BLOCKS)?;
        for block in (0..blocks).step_by(PIECE_BLOCKS) {
            file.write_all_at(zeros.as_ref(), block * BLOCK_SIZE as u64)?;
            std::thread::sleep(REST);
        }
        file.sync_all()?;
        *self.0.lock() = Some(file);
        Ok(())
    }

    /// Gives the prepared file this name, if one is ready and the name is free.
    pub fn install(&self, directory: &Directory, name: FileName) -> io::Result<()> {
        let Some(file) = self.0.lock().take() else {
            return Ok(());
        };
        let source = format!("/proc/self/fd/{}", file.as_raw_fd());
        rustix::fs::linkat(
            CWD,
            source,
            directory,
            name.to_string(),
            AtFlags::SYMLINK_FOLLOW,
        )?;
        // The count of links must be durable before the name is.
        file.sync_all()
    }
}
