//! The space of spent volumes, kept for the next of their size.
//!
//! Many file systems tell the device at once about space that is freed, and a device may then do nothing
//! else for a tenth of a second. But every merged run and old snapshot is followed by another like it. So a
//! removed volume is only renamed, and the next one is written over it, which spares the file system's
//! bookkeeping too. The old bytes can mislead nobody, as every block is known by its hash. Spent files are
//! given back when room gets short. A volume that is shorter than the one before it keeps the rest of the file.

use std::fs::File;
use std::io;
use std::time::{Duration, Instant};

use mendlog_store::{FileName, VolumeKind, VolumeName};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::directory::Directory;

const PREFIX: &str = "spent-";

/// Spent files may take up this part of the room that is left.
const SHARE: u64 = 8;

/// How much of a file is given back to the file system at a time, and the rest between two steps.
const SHRINK_STEP: u64 = 1 << 20;
const LONGEST_SHRINK_REST: Duration = Duration::from_millis(4);

/// Each with its length, oldest first.
#[derive(Default)]
pub struct Spent(Mutex<Vec<(VolumeName, u64)>>);

impl Spent {
    /// Those that an earlier process left.
    pub fn find(directory: &Directory) -> io::Result<Self> {
        let spent = Self::default();
        for volume in directory.names()?.iter().filter_map(|name| Self::volume(name)) {
            spent.keep(directory, volume);
        }
        Ok(spent)
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// The name that a volume's file has while it is spent.
    pub fn name(volume: VolumeName) -> String {
        format!("{PREFIX}{}", FileName::Volume(volume))
    }

    /// The other way round.
    pub fn volume(name: &str) -> Option<VolumeName> {
        let FileName::Volume(volume) = name.strip_prefix(PREFIX)?.parse().ok()? else { return None };
        Some(volume)
    }

    /// Takes a file that has been given that name, and that nobody is using.
    pub fn keep(&self, directory: &Directory, volume: VolumeName) {
        // One that cannot be opened is there all the same, and shows that the directory has been used.
        let metadata = open(directory, volume).and_then(|file| file.metadata());
        self.0.lock().push((volume, metadata.map_or(0, |metadata| metadata.len())));
    }

    /// Makes the file of a volume that has none from a spent one, if one suits.
    pub fn reuse(&self, directory: &Directory, volume: VolumeName) {
        let name = FileName::Volume(volume).to_string();
        if !matches!(directory.inode(&name), Ok(None)) {
            return;
        }
        let Some((spent, _)) = self.take(|files| {
            let alike = files.iter().enumerate().filter(|(_, (spent, _))| size(*spent) == size(volume));
            alike.max_by_key(|(_, (_, length))| length).map(|(nth, _)| nth)
        }) else {
            return;
        };
        let recycle = || {
            if is_backed_up(&open(directory, spent)?)? {
                return Err(io::ErrorKind::TooManyLinks.into());
            }
            directory.rename(&Self::name(spent), &name)
        };
        if recycle().is_err() {
            discard(directory, spent).ok();
        }
    }

    /// Gives back what is too much for a disk with so many bytes to spare.
    pub fn shed(&self, directory: &Directory, room: u64) {
        let total = |files: &[(VolumeName, u64)]| files.iter().map(|(_, length)| length).sum::<u64>();
        while let Some((spent, _)) = self.take(|files| (total(files) > room / SHARE).then_some(0)) {
            discard(directory, spent).ok();
        }
    }

    fn take(&self, choose: impl FnOnce(&[(VolumeName, u64)]) -> Option<usize>) -> Option<(VolumeName, u64)> {
        let mut files = self.0.lock();
        choose(&files).map(|nth| files.remove(nth))
    }
}

/// Volumes for which this is the same are about as long.
fn size(volume: VolumeName) -> (VolumeKind, u32) {
    (volume.kind, if volume.kind == VolumeKind::Run { volume.end.saturating_sub(volume.first) } else { 0 })
}

fn open(directory: &Directory, volume: VolumeName) -> io::Result<File> {
    directory.open(&Spent::name(volume), OFlags::RDWR)
}

/// Somebody's hard link is somebody's backup, and must keep its bytes.
fn is_backed_up(file: &File) -> io::Result<bool> {
    Ok(rustix::fs::fstat(file)?.st_nlink > 1)
}

/// Frees a spent file's space in steps, since even 16 MiB at once held every commit up for 10 ms or more.
pub fn discard(directory: &Directory, volume: VolumeName) -> io::Result<()> {
    let file = open(directory, volume)?;
    let length = if is_backed_up(&file)? { 0 } else { file.metadata()?.len() };
    directory.unlink(&Spent::name(volume))?;
    for steps in (1..length.div_ceil(SHRINK_STEP)).rev() {
        let began = Instant::now();
        file.set_len(steps * SHRINK_STEP)?;
        std::thread::sleep((began.elapsed() * 4).min(LONGEST_SHRINK_REST));
    }
    Ok(())
}
