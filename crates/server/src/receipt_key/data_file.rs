//! The receipt key in a data directory, where a replica without TLS keeps it.
//!
//! No peer can repair this file, since no peer may know the key. So the file has several copies,
//! and a damaged copy is rewritten from another or from memory.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use mendlog_base::Hash;
use rustix::fs::{Advice, AtFlags, Mode, OFlags, fadvise};
use rustix::io::Errno;

use super::{Seed, random_seed};

/// The name of the key's file in a data directory.
pub const RECEIPT_KEY_FILE: &str = "receipt-key";

/// Where the copies of the key are in the file. Sectors fail in clusters, so the copies are far
/// apart, and the file is sparse.
pub(super) const COPY_OFFSETS: [u64; 3] = [0, 1 << 19, 1 << 20];
/// Each copy is padded to a whole page, so that the kernel can overwrite it without first reading
/// the old page, which may be unreadable.
const PADDED_COPY_SIZE: usize = 4096;
/// The first bytes of each copy of the key. `docs/design/format.md` has the rest.
const MAGIC: &[u8; 16] = b"mendlog ed25519\n";
/// Where a copy records the key's environment.
const ENVIRONMENT_OFFSET: usize = MAGIC.len() + size_of::<Seed>() + Hash::SIZE;

/// What one copy in the file holds.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct StoredKey {
    pub seed: Seed,
    /// The digest of the environment in which the key may be used. Files from before level 4 have
    /// none, and get that of the first replica to load them.
    pub own_environment: Option<u64>,
}

impl StoredKey {
    /// The key, if it belongs to `environment`.
    pub fn at_home(self, environment: u64) -> Option<Seed> {
        (self.own_environment == Some(environment)).then_some(self.seed)
    }

    /// The key to sign with in `environment`. A copy of the directory that is started elsewhere
    /// gets another key, so that nobody takes its receipts for the real ledger's.
    pub fn seed_in(self, environment: u64) -> Seed {
        let half = |nth| Hash::of(&[&self.seed[..], &environment.to_le_bytes(), &[nth]].concat()).0;
        let derived = [half(0), half(1)].concat();
        let derived = derived.try_into().expect("a seed is as long as two hashes");
        self.at_home(environment).unwrap_or(derived)
    }

    pub fn encode(self) -> Vec<u8> {
        let mut bytes = [&MAGIC[..], &self.seed].concat();
        bytes.extend(Hash::of(&bytes).0);
        if let Some(own_environment) = self.own_environment {
            bytes.extend(own_environment.to_le_bytes());
            bytes.extend(Hash::of(&bytes).0);
        }
        bytes
    }

    fn decode(page: &[u8; PADDED_COPY_SIZE]) -> Option<Self> {
        let seed = *page[MAGIC.len()..].first_chunk()?;
        let own_environment = u64::from_le_bytes(*page[ENVIRONMENT_OFFSET..].first_chunk()?);
        let mut readings = [Some(own_environment), None]
            .map(|own_environment| Self {
                seed,
                own_environment,
            })
            .into_iter();
        readings.find(|key| page.starts_with(&key.encode()))
    }
}

/// Whether a data directory has a key's file.
pub(super) fn exists(directory: &File) -> io::Result<bool> {
    match rustix::fs::statat(directory, RECEIPT_KEY_FILE, AtFlags::empty()) {
        Ok(_) => Ok(true),
        Err(Errno::NOENT) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Overwrites and removes a data directory's key, so that even an image of the disk lacks it.
pub(super) fn erase(directory: &File) -> io::Result<()> {
    let file = open(directory)?;
    for offset in COPY_OFFSETS {
        file.write_all_at(&[0; PADDED_COPY_SIZE], offset)?;
    }
    file.sync_all()?;
    rustix::fs::unlinkat(directory, RECEIPT_KEY_FILE, AtFlags::empty())?;
    directory.sync_all()
}

/// Returns the key of a data directory, after rewriting every copy that is not intact. `known` is
/// the key that this process has already loaded. With no such key and no intact copy, a new key is
/// made. If some copy could not be read, that needs `may_give_up`, and a disk that otherwise works.
/// If every copy is intact and has one other key, the
/// operator has put that key there, and it is used instead. A key with no environment gets `environment`.
pub(super) fn load_and_mend(
    directory: &File,
    known: Option<StoredKey>,
    environment: u64,
    may_give_up: bool,
) -> io::Result<StoredKey> {
    let file = open(directory)?;
    let is_new = file.metadata()?.len() == 0;
    // The probe comes first, or an outage that ended between the two would pass for bad sectors.
    let gives_up = may_give_up && known.is_none() && probe(&file).is_ok();
    // Drop the cached pages, so that the reads show what the device has.
    fadvise(&file, 0, None, Advice::DontNeed).ok();
    let copies = COPY_OFFSETS.map(|offset| read_copy(&file, offset));
    let intact: Vec<_> = copies
        .iter()
        .map(|it| *it.as_ref().unwrap_or(&None))
        .collect();
    let agreed = intact[0].filter(|_| intact.iter().all(|copy| *copy == intact[0]));
    let fullest = intact
        .iter()
        .flatten()
        .min_by_key(|it| it.own_environment.is_none());
    let found = agreed.or(known).or(fullest.copied());
    let seed = match (found, copies.into_iter().find_map(Result::err)) {
        (Some(key), _) => key.seed,
        // A copy that cannot be read now may be intact, so do not replace the key.
        (None, Some(error)) if !gives_up => return Err(error),
        (None, _) => random_seed()?,
    };
    let own_environment = found
        .and_then(|key| key.own_environment)
        .or(Some(environment));
    let key = StoredKey {
        seed,
        own_environment,
    };
    let mut page = key.encode();
    page.resize(PADDED_COPY_SIZE, 0);
    let mut rewritten = 0;
    for (offset, copy) in COPY_OFFSETS.into_iter().zip(intact) {
        if copy != Some(key) {
            file.write_all_at(&page, offset)?;
            rewritten += 1;
        }
    }
    // Flush at the first load, even if nothing was rewritten. A process that was killed may have
    // left the key unflushed, and a key must not be published until it would survive a power cut.
    if rewritten > 0 || known != Some(key) {
        file.sync_all()?;
        directory.sync_all()?;
    }
    if found.is_none() && !is_new {
        tracing::warn!(
            event = "ReceiptKeyReplaced",
            "every copy of the receipt key was damaged, so a new key was made; give the banks the new public key"
        );
    } else if found.is_some() && agreed.is_none() {
        tracing::warn!(
            event = "ReceiptKeyRepaired",
            "rewrote {rewritten} damaged copies of the receipt key"
        );
    }
    Ok(key)
}

/// Writes an unused page of the file, and reads it back from the device.
fn probe(file: &File) -> io::Result<()> {
    let offset = COPY_OFFSETS[1] / 2;
    file.write_all_at(&[0; PADDED_COPY_SIZE], offset)?;
    file.sync_all()?;
    fadvise(file, 0, None, Advice::DontNeed)?;
    read_copy(file, offset).map(drop)
}

fn open(directory: &File) -> io::Result<File> {
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::CLOEXEC;
    let mode = Mode::RUSR | Mode::WUSR;
    Ok(rustix::fs::openat(directory, RECEIPT_KEY_FILE, flags, mode)?.into())
}

/// Reads the copy at `offset`. The result is `None` if the copy is missing or damaged.
fn read_copy(file: &File, offset: u64) -> io::Result<Option<StoredKey>> {
    let mut page = [0; PADDED_COPY_SIZE];
    match file.read_exact_at(&mut page, offset) {
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
        _ => Ok(StoredKey::decode(&page)),
    }
}
