//! The *state directory*: what a member keeps beside its founding file, away from its data disk.
//!
//! A machine is its state directory. Its ID is the digest of a random number and of the birth time
//! of the file that holds that number. No tool can set a birth time, so a copy of the directory is
//! another machine. See `docs/design/start-up.md#machines`.
//!
//! Several members may share a founding file, so each file that is one member's has its number.

use std::fs::{File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use mendlog_base::{Hash, MachineId, MemberId};

use crate::error::{Error, Exit, Result};

/// The random part of a machine ID.
type Random = [u8; 16];

/// The distance between the two copies of the random number, which puts them in different sectors.
const COPY_SPACING: usize = 4096;

/// One member's state directory. While this value exists, no other process can open it.
pub struct StateDirectory {
    founding_file: PathBuf,
    member: MemberId,
    machine: MachineId,
    /// The file of the machine ID, which carries the lock.
    _lock: File,
}

impl StateDirectory {
    /// Locks the member's files beside `founding_file`, and reads its machine ID, which is drawn if
    /// there has never been one.
    pub fn open(founding_file: &Path, member: MemberId) -> Result<Self> {
        let founding_file = std::path::absolute(founding_file)?;
        let path = member_file(&founding_file, "machine", member);
        let shown = path.display();
        let cannot = |error: io::Error| {
            Error::new(format!("cannot use {shown}: {error}"))
                .help("let this replica read and write the directory of --founding-file")
        };
        let file = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => create(&path),
            opened => opened,
        };
        let file = file.map_err(|it| cannot(it).exit(Exit::Usage))?;
        match file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::Error(error)) => return Err(cannot(error)),
            Err(TryLockError::WouldBlock) => {
                return Err(Error::new(format!(
                    "member {member} is already running on this machine: {shown} is in use"
                ))
                .help("stop that process first, whichever data directory it has"));
            }
        }
        let Some(born) = birth_time(&file).map_err(cannot)? else {
            return Err(Error::new(format!(
                "the file system of {shown} keeps no birth times, so a copy of this machine's files could pass for it"
            ))
            .help("move the founding file and the files beside it to ext4 with 256-byte inodes, XFS, Btrfs or ZFS, and give --founding-file")
            .exit(Exit::Usage));
        };
        let Some(random) = read_random(&file).map_err(cannot)? else {
            return Err(Error::new(format!(
                "both copies of the machine ID in {shown} are damaged"
            ))
            .help(format!(
                "this machine can no longer be member {member}; replace that member, as docs/operations.md describes"
            ))
            .exit(Exit::Usage));
        };
        Ok(Self {
            machine: MachineId::of(&[random, born.as_nanos().to_le_bytes()].concat()),
            founding_file,
            member,
            _lock: file,
        })
    }

    /// The ID of this machine.
    pub fn machine_id(&self) -> MachineId {
        self.machine
    }

    /// The path of the file that says that the operator has allowed this machine to found a cluster.
    pub fn founding_permit(&self) -> PathBuf {
        self.member_file("may-found")
    }

    /// The path of the founding file, with one more extension.
    pub fn sibling(&self, extension: &str) -> PathBuf {
        self.founding_file.with_added_extension(extension)
    }

    /// The path of one of this member's files, such as `replica.founding.watermark-2`.
    pub fn member_file(&self, name: &str) -> PathBuf {
        member_file(&self.founding_file, name, self.member)
    }
}

fn member_file(founding_file: &Path, name: &str, member: MemberId) -> PathBuf {
    founding_file.with_added_extension(format!("{name}-{member}"))
}

/// Creates the file of a machine ID, unless another process has just done so, and opens it. The
/// file appears whole or not at all, and is never written again.
fn create(path: &Path) -> io::Result<File> {
    let directory = path.parent().unwrap_or(path);
    let random: Random = rand::random();
    let mut copy = [&random[..], &Hash::of(&random).0].concat();
    copy.resize(COPY_SPACING, 0);
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o644))
        .tempfile_in(directory)?;
    file.write_all(&copy.repeat(2))?;
    file.as_file().sync_all()?;
    match file.persist_noclobber(path) {
        Err(it) if it.error.kind() != ErrorKind::AlreadyExists => return Err(it.error),
        _ => File::open(directory)?.sync_all()?,
    }
    File::open(path)
}

/// When the file was created, if its file system keeps that. Some report a time of zero instead.
fn birth_time(file: &File) -> io::Result<Option<Duration>> {
    let born = file.metadata()?.created().ok();
    let born = born.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(born.filter(|it| !it.is_zero()))
}

/// The random number in the first intact copy. An error counts only if neither copy is intact.
fn read_random(file: &File) -> io::Result<Option<Random>> {
    let mut failure = None;
    for offset in [0, COPY_SPACING as u64] {
        let mut copy = [0; size_of::<(Random, Hash)>()];
        match file.read_exact_at(&mut copy, offset) {
            Ok(()) => {
                let (random, checksum) = copy.split_first_chunk().expect("a copy has both parts");
                if Hash::of(random).0 == checksum {
                    return Ok(Some(*random));
                }
            }
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {}
            Err(error) => failure = Some(error),
        }
    }
    failure.map_or(Ok(None), Err)
}

#[cfg(test)]
mod tests {
    use mendlog_base::ReplicaId;

    use super::*;

    fn open(directory: &Path, member: u8) -> Result<StateDirectory> {
        StateDirectory::open(&directory.join("founding"), ReplicaId(member))
    }

    fn id_in(directory: &Path) -> MachineId {
        open(directory, 2).unwrap().machine_id()
    }

    #[test]
    fn a_renamed_directory_is_the_same_machine_and_a_copy_is_another() {
        let root = tempfile::tempdir().unwrap();
        let [first, renamed, copy] = ["first", "renamed", "copy"].map(|it| root.path().join(it));
        std::fs::create_dir(&first).unwrap();
        let id = id_in(&first);
        std::fs::rename(&first, &renamed).unwrap();
        assert_eq!(id_in(&renamed), id);

        // A file system's clock moves in ticks of a few milliseconds.
        std::thread::sleep(Duration::from_millis(30));
        let mut cp = std::process::Command::new("cp");
        let copied = cp.arg("-a").args([&renamed, &copy]).status();
        assert!(copied.unwrap().success());
        assert_ne!(id_in(&copy), id);
    }

    #[test]
    fn a_file_with_no_birth_time_is_no_machine() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("founding.machine-2");
        std::os::unix::fs::symlink("/proc/version", path).unwrap();
        let refusal = format!("{:?}", open(directory.path(), 2).err());
        assert!(refusal.contains("keeps no birth times"), "{refusal}");
    }

    #[test]
    fn only_one_process_has_a_members_files() {
        let directory = tempfile::tempdir().unwrap();
        let _held = open(directory.path(), 2).unwrap();
        let refusal = format!("{:?}", open(directory.path(), 2).err());
        assert!(refusal.contains("member 2 is already running"), "{refusal}");
        assert!(open(directory.path(), 3).is_ok());
    }

    #[test]
    fn an_id_survives_one_damaged_copy_and_is_never_drawn_again() {
        let directory = tempfile::tempdir().unwrap();
        let id = id_in(directory.path());
        let path = directory.path().join("founding.machine-2");
        let intact = std::fs::read(&path).unwrap();
        let damage = |offsets: &[usize]| {
            let mut bytes = intact.clone();
            offsets.iter().for_each(|&it| bytes[it] ^= 1);
            std::fs::write(&path, &bytes).unwrap();
            bytes
        };
        for offset in [3, 20, COPY_SPACING + 3] {
            damage(&[offset]);
            assert_eq!(id_in(directory.path()), id);
        }
        let damaged = damage(&[3, COPY_SPACING + 3]);
        let refusal = format!("{:?}", open(directory.path(), 2).err());
        assert!(refusal.contains("both copies"), "{refusal}");
        assert_eq!(std::fs::read(&path).unwrap(), damaged);
    }
}
