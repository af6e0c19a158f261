//! The directory in which a replica replays an archived epoch, and the check that it has the memory
//! to do so.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use mendlog_replica::{EpochReplay, ReplayFailure, ReplayRoom, Scratch};
use mendlog_store::{Disk, FileName};

use crate::disk::{FileDisk, RecycledFiles};

/// What a replay may need beyond the replica's own memory, for a large compaction and its buffers.
const REPLAY_EXTRA_BYTES: u64 = 1 << 30;

/// How long a replay waits for the memory of a closed state machine to be released.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(20);

/// A subdirectory of the data directory, which exists only during a replay.
#[derive(Debug)]
pub struct ScratchDirectory(PathBuf);

impl ScratchDirectory {
    /// The scratch directory of the replica in `data`.
    pub fn in_data_directory(data: &Path) -> Self {
        Self(data.join("replay"))
    }
}

impl Scratch for ScratchDirectory {
    fn recompute(&self, replay: EpochReplay<'_>) -> Result<(), ReplayFailure> {
        mendlog_offline::restore::recompute_epoch(replay)
    }

    fn room(&self) -> io::Result<ReplayRoom> {
        room(&read_file)
    }

    fn open(&self, state_bytes: u64) -> io::Result<Arc<dyn Disk>> {
        let began = Instant::now();
        while let Err(error) = check_spare(&read_file, state_bytes + REPLAY_EXTRA_BYTES) {
            if began.elapsed() > RELEASE_TIMEOUT {
                return Err(error);
            }
            thread::sleep(RELEASE_TIMEOUT / 100);
        }
        self.clear();
        fs::create_dir(&self.0).map_err(|error| {
            io::Error::other(format!("cannot create {}: {error}", self.0.display()))
        })?;
        Ok(Arc::new(FileDisk::open(&self.0).map_err(io::Error::other)?))
    }

    fn clear(&self) {
        // Leave whatever a replay cannot have written. If anything remains, the next `open` reports
        // that the directory exists.
        if self.0.is_symlink() {
            return;
        }
        for entry in fs::read_dir(&self.0).into_iter().flatten().flatten() {
            let name = entry.file_name();
            let name = name.to_string_lossy();
            if matches!(name.parse(), Ok(FileName::Table(_)))
                || RecycledFiles::table(&name).is_some()
            {
                _ = fs::remove_file(entry.path());
            }
        }
        _ = fs::remove_dir(&self.0);
    }
}

/// Reads a file of `/proc` or `/sys`.
type ReadFile<'a> = &'a dyn Fn(&Path) -> Option<String>;

/// The number after `name`, on the line of `text` that begins with it.
fn field(text: &str, name: &str) -> Option<u64> {
    let rest = text.lines().find_map(|line| line.strip_prefix(name))?;
    rest.split_whitespace().next()?.parse().ok()
}

fn read_file(path: &Path) -> Option<String> {
    fs::read_to_string(path).ok()
}

/// How a replay fits, taking it to need as much memory as this process has.
fn room(read: ReadFile) -> io::Result<ReplayRoom> {
    let status = read("/proc/self/status".as_ref()).unwrap_or_default();
    let resident = field(&status, "VmRSS:").ok_or(io::ErrorKind::Unsupported)? << 10;
    if check_spare(read, resident + REPLAY_EXTRA_BYTES).is_ok() {
        return Ok(ReplayRoom::Beside);
    }
    check_spare(read, REPLAY_EXTRA_BYTES).map(|()| ReplayRoom::Instead)
}

/// Fails unless this process can take `needed` more bytes of memory.
fn check_spare(read: ReadFile, needed: u64) -> io::Result<()> {
    let spare = spare_bytes(read).ok_or(io::ErrorKind::Unsupported)?;
    if spare < needed {
        return Err(io::Error::other(format!(
            "that takes {} MiB of spare memory, and there are {} MiB",
            needed >> 20,
            spare >> 20
        )));
    }
    Ok(())
}

/// How much more memory this process can take, on the machine and within each of its control
/// groups. The page cache counts as spare.
fn spare_bytes(read: ReadFile) -> Option<u64> {
    let mut spare = field(&read("/proc/meminfo".as_ref())?, "MemAvailable:")? << 10;
    for line in read("/proc/self/cgroup".as_ref())?.lines() {
        let mut fields = line.splitn(3, ':').skip(1);
        let (root, limit, used) = match fields.next() {
            Some("") => ("/sys/fs/cgroup", "memory.max", "anon "),
            Some("memory") => (
                "/sys/fs/cgroup/memory",
                "memory.limit_in_bytes",
                "total_rss ",
            ),
            _ => continue,
        };
        for group in Path::new(fields.next()?.trim_start_matches('/')).ancestors() {
            let number = |file, name| field(&read(&Path::new(root).join(group).join(file))?, name);
            if let Some(limit) = number(limit, "") {
                spare = spare.min(limit.saturating_sub(number("memory.stat", used)?));
            }
        }
    }
    Some(spare)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_of_an_enclosing_control_group_bounds_the_spare_memory() {
        let read = |path: &Path| {
            let text = match path.to_str()? {
                "/proc/meminfo" => "MemTotal: 9000 kB\nMemAvailable:    8000 kB\n",
                "/proc/self/cgroup" => "0::/system.slice/mendlog.service\n",
                "/sys/fs/cgroup/system.slice/mendlog.service/memory.max" => "max\n",
                "/sys/fs/cgroup/system.slice/memory.max" => "5000\n",
                "/sys/fs/cgroup/system.slice/memory.stat" => "anon 3000\nfile 1900\n",
                _ => return None,
            };
            Some(text.to_owned())
        };

        assert_eq!(spare_bytes(&read), Some(2000));
    }

    #[test]
    fn a_replica_of_the_documented_size_can_replay_in_place_of_its_state_machine() {
        let room_with = |available_mib: u64| {
            let read = |path: &Path| match path.to_str()? {
                "/proc/self/status" => Some(format!("VmRSS: {} kB", 16 << 20)),
                "/proc/meminfo" => Some(format!("MemAvailable: {} kB", available_mib << 10)),
                "/proc/self/cgroup" => Some(String::new()),
                _ => None,
            };
            room(&read).ok()
        };

        assert_eq!(room_with(17 << 10), Some(ReplayRoom::Beside));
        assert_eq!(room_with(7 << 10), Some(ReplayRoom::Instead));
        assert_eq!(room_with(1000), None);
    }
}
