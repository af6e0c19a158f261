//! What a restore needs of this machine: room on its disks, time on its link, and memory.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use mendlog_offline::restore::History;
use rustix::process::{Resource, getrlimit};

use crate::error::{Error, Result};

/// The link for which a plan states its time: 1 Gbit/s.
const REFERENCE_BYTES_PER_SECOND: u64 = 125_000_000;

/// What a plan copies to each directory.
#[derive(Clone, Copy)]
pub struct CopySize {
    pub history: History,
    pub bytes: u64,
}

impl CopySize {
    /// How many seconds the copy takes at 1 Gbit/s.
    pub fn seconds(self) -> u64 {
        self.bytes.div_ceil(REFERENCE_BYTES_PER_SECOND)
    }

    /// The size and the time, for the plan's summary.
    pub fn describe(self) -> String {
        let history = match self.history {
            History::Recent => "recent",
            History::All => "all",
        };
        let seconds = match self.seconds() {
            seconds @ ..600 => seconds,
            seconds => seconds.next_multiple_of(60),
        };
        let time = humantime::format_duration(Duration::from_secs(seconds));
        let size = ByteSize(self.bytes);
        format!(
            "about {size} for each machine, with {history} history. That takes {time} at 1 Gbit/s"
        )
    }

    /// Fails unless each file system has room for the copies in all of its `directories`.
    pub fn expect_room(self, directories: &[PathBuf]) -> Result {
        let mut by_device = BTreeMap::<u64, (&Path, u64)>::new();
        for directory in directories {
            // A directory that cannot be examined fails with its own error when it is opened.
            if let Some((existing, device)) = nearest_existing(directory) {
                let lacking = self.bytes.saturating_sub(bytes_in(directory));
                by_device.entry(device).or_insert((existing, 0)).1 += lacking;
            }
        }
        for (path, needed) in by_device.into_values() {
            let free = rustix::fs::statvfs(path).ok().filter(|it| it.f_blocks > 0);
            let free = free.map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize));
            if needed > free {
                return Err(self.no_room(path, needed, free));
            }
        }
        Ok(())
    }

    fn no_room(self, path: &Path, needed: u64, free: u64) -> Error {
        let error = Error::new(format!(
            "the copy needs about {} more on the file system of {}, which has {} free, so nothing was changed",
            ByteSize(needed),
            path.display(),
            ByteSize(free)
        ))
        .help("make room, or give --data a larger disk");
        match self.history {
            History::All => {
                error.help("or give `--history recent`, which leaves old history to the archive")
            }
            History::Recent => error,
        }
    }
}

/// The directory itself or its nearest ancestor that exists, and the device that it is on.
fn nearest_existing(directory: &Path) -> Option<(&Path, u64)> {
    let mut ancestors = directory.ancestors().chain([Path::new(".")]);
    ancestors.find_map(|it| Some((it, it.metadata().ok()?.dev())))
}

/// What an interrupted run has already written to a directory.
fn bytes_in(directory: &Path) -> u64 {
    let files = directory.read_dir().into_iter().flatten().flatten();
    let sizes = files.filter_map(|it| Some(it.metadata().ok()?.blocks() * 512));
    sizes.sum()
}

/// How much memory may hold downloads: half of what this machine or container can spare.
pub fn cache_bytes() -> u64 {
    let read = |path: &Path| std::fs::read_to_string(path).ok();
    let limit = crate::tuning::memory_bytes(read).unwrap_or(0);
    let meminfo = read(Path::new("/proc/meminfo")).unwrap_or_default();
    let available = crate::tuning::meminfo_bytes(&meminfo, "MemAvailable:");
    let own_limits = [Resource::Data, Resource::As].map(|it| getrlimit(it).current);
    let bounds = own_limits.into_iter().chain([available]).flatten();
    bounds.fold(limit, u64::min) / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directories_on_one_file_system_need_room_together() {
        let root = tempfile::tempdir().unwrap();
        let stat = rustix::fs::statvfs(root.path()).unwrap();
        let size = CopySize {
            history: History::All,
            bytes: stat.f_bavail * stat.f_frsize / 100,
        };
        let directories =
            Vec::from_iter((0..10_000).map(|it| root.path().join(format!("{it}/data"))));

        assert!(size.expect_room(&directories[..1]).is_ok());
        let refusal = format!("{:?}", size.expect_room(&directories).unwrap_err());
        assert!(refusal.contains("--history recent"), "{refusal}");
    }
}
