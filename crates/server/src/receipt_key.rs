//! The file that holds the Ed25519 key with which a replica signs receipts.
//!
//! The operator may supply the key in a file of their own. Otherwise the replica makes a key, and
//! keeps it in its data directory. No peer can repair that file, since no peer may know the key. So
//! the file has several copies, and a damaged copy is rewritten from another or from memory.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{fmt, io};

use mendlog_base::Hash;
use mendlog_replica::KeySource;

use parking_lot::Mutex;
use rustix::fs::{Advice, Mode, OFlags, fadvise};
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::pki_types::pem::PemObject;

/// The name of the key's file in a data directory.
pub const RECEIPT_KEY_FILE: &str = "receipt-key";

/// Where the copies of the key are in the file. Sectors fail in clusters, so the copies are far
/// apart, and the file is sparse.
const COPY_OFFSETS: [u64; 3] = [0, 1 << 19, 1 << 20];
/// Each copy is padded to a whole page, so that the kernel can overwrite it without first reading
/// the old page, which may be unreadable.
const PADDED_COPY_SIZE: usize = 4096;
/// The first bytes of each copy of the key. The key's seed follows, and then a hash of these bytes
/// and the seed.
const MAGIC: &[u8; 16] = b"mendlog ed25519\n";

/// The bytes that precede the seed in the PKCS #8 encoding of an Ed25519 key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

type Seed = [u8; 32];

/// A replica's key for signing receipts, in a file.
pub struct ReceiptKeyFile(Source);

enum Source {
    /// A PEM file that the operator manages. It is never written.
    Supplied(PathBuf),
    /// The file in a data directory.
    DataDirectory {
        path: PathBuf,
        /// The directory in which the file is opened. Its path may come to name another disk, whose
        /// key must be left alone.
        directory: OnceLock<File>,
        /// The seed that was last loaded.
        known: Mutex<Option<Seed>>,
    },
}

impl ReceiptKeyFile {
    /// Uses the operator's key at `path`. The file need not be usable yet: a replica without a key
    /// signs nothing, but does all else.
    pub fn supplied(path: &Path) -> Self {
        Self(Source::Supplied(path.to_owned()))
    }

    /// Uses the key in a data directory. If there is no key yet, the first load makes one.
    pub fn in_data_directory(directory: &Path) -> Self {
        Self(Source::DataDirectory {
            path: directory.to_owned(),
            directory: OnceLock::new(),
            known: Mutex::new(None),
        })
    }

    /// Gives the data directory that the replica has locked. Call this before the first load.
    pub(crate) fn attach(&self, locked: File) {
        if let Source::DataDirectory { directory, .. } = &self.0 {
            directory.get_or_init(|| locked);
        }
    }

    fn path(&self) -> PathBuf {
        match &self.0 {
            Source::Supplied(path) => path.clone(),
            Source::DataDirectory { path, .. } => path.join(RECEIPT_KEY_FILE),
        }
    }
}

impl fmt::Debug for ReceiptKeyFile {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.path().fmt(f)
    }
}

impl KeySource for ReceiptKeyFile {
    fn load(&self) -> io::Result<Seed> {
        let loaded = match &self.0 {
            Source::Supplied(path) => read_pem(path),
            Source::DataDirectory {
                directory, known, ..
            } => {
                let directory = directory
                    .get()
                    .expect("the server attaches it at the start");
                let mut known = known.lock();
                load_and_mend(directory, *known).inspect(|&seed| *known = Some(seed))
            }
        };
        let path = self.path();
        loaded.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }
}

fn read_pem(path: &Path) -> io::Result<Seed> {
    let key = PrivatePkcs8KeyDer::from_pem_slice(&std::fs::read(path)?).ok();
    let seed = key.and_then(|key| {
        let seed = key.secret_pkcs8_der().strip_prefix(PKCS8_PREFIX)?;
        seed.try_into().ok()
    });
    seed.ok_or_else(|| io::Error::other("it is not an Ed25519 private key in PKCS #8 PEM"))
}

/// Returns the key of a data directory, after rewriting every copy that is not intact. `known` is
/// the key that this process has already loaded. With no such key and no intact copy, a new key is
/// made, unless some copy could not be read. If every copy is intact and has one other key, the
/// operator has put that key there, and it is used instead.
fn load_and_mend(directory: &File, known: Option<Seed>) -> io::Result<Seed> {
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::CLOEXEC;
    let mode = Mode::RUSR | Mode::WUSR;
    let file = File::from(rustix::fs::openat(
        directory,
        RECEIPT_KEY_FILE,
        flags,
        mode,
    )?);
    let is_new = file.metadata()?.len() == 0;
    // Drop the cached pages, so that the reads show what the device has.
    fadvise(&file, 0, None, Advice::DontNeed).ok();
    let copies = COPY_OFFSETS.map(|offset| read_copy(&file, offset));
    let intact: Vec<_> = copies
        .iter()
        .map(|it| *it.as_ref().unwrap_or(&None))
        .collect();
    let agreed = intact[0].filter(|_| intact.iter().all(|copy| *copy == intact[0]));
    let found = agreed.or(known).or(intact.iter().flatten().next().copied());
    let seed = match (found, copies.into_iter().find_map(Result::err)) {
        (Some(seed), _) => seed,
        // A copy that cannot be read now may be intact, so do not replace the key.
        (None, Some(error)) => return Err(error),
        (None, None) => random_seed()?,
    };
    let mut rewritten = 0;
    for (offset, copy) in COPY_OFFSETS.into_iter().zip(intact) {
        if copy != Some(seed) {
            file.write_all_at(&encode_copy(&seed), offset)?;
            rewritten += 1;
        }
    }
    // Flush at the first load, even if nothing was rewritten. A process that was killed may have
    // left the key unflushed, and a key must not be published until it would survive a power cut.
    if rewritten > 0 || known != Some(seed) {
        file.sync_all()?;
        directory.sync_all()?;
    }
    if found.is_none() && !is_new {
        tracing::warn!(
            event = "ReceiptKeyReplaced",
            "every copy of the receipt key was damaged, so a new key was made; give the banks the new public key"
        );
    } else if found.is_some() && rewritten > 0 {
        tracing::warn!(
            event = "ReceiptKeyRepaired",
            "rewrote {rewritten} damaged copies of the receipt key"
        );
    }
    Ok(seed)
}

/// Reads the copy at `offset`. The result is `None` if the copy is missing or damaged.
fn read_copy(file: &File, offset: u64) -> io::Result<Option<Seed>> {
    let mut bytes = [0; PADDED_COPY_SIZE];
    match file.read_exact_at(&mut bytes, offset) {
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
        _ => {}
    }
    let seed = *bytes[MAGIC.len()..].first_chunk().expect("a page has room");
    let size = MAGIC.len() + seed.len() + Hash::SIZE;
    Ok((bytes[..size] == encode_copy(&seed)[..size]).then_some(seed))
}

fn encode_copy(seed: &Seed) -> Vec<u8> {
    let mut bytes = [&MAGIC[..], seed].concat();
    bytes.extend(Hash::of(&bytes).0);
    bytes.resize(PADDED_COPY_SIZE, 0);
    bytes
}

fn random_seed() -> io::Result<Seed> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use std::fs::OpenOptions;

    use super::*;

    fn attached(directory: &Path) -> ReceiptKeyFile {
        let keys = ReceiptKeyFile::in_data_directory(directory);
        keys.attach(File::open(directory).unwrap());
        keys
    }

    fn damage(directory: &Path, offsets: &[u64]) {
        let path = directory.join(RECEIPT_KEY_FILE);
        let file = OpenOptions::new().write(true).open(path).unwrap();
        for offset in offsets {
            file.write_all_at(b"rot", offset + 20).unwrap();
        }
    }

    fn load_after_restart(directory: &Path) -> Seed {
        let keys = attached(directory);
        keys.load().unwrap()
    }

    #[test]
    fn a_key_survives_while_one_copy_is_intact_or_the_process_is_running() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let running = attached(directory);
        let seed = running.load().unwrap();

        for damaged in [&COPY_OFFSETS[..2], &COPY_OFFSETS[1..]] {
            damage(directory, damaged);
            assert_eq!(load_after_restart(directory), seed);
        }

        damage(directory, &COPY_OFFSETS);
        assert_eq!(running.load().unwrap(), seed);
        std::fs::remove_file(directory.join(RECEIPT_KEY_FILE)).unwrap();
        assert_eq!(running.load().unwrap(), seed);
        assert_eq!(load_after_restart(directory), seed);

        damage(directory, &COPY_OFFSETS);
        let replacement = load_after_restart(directory);
        assert_ne!(replacement, seed);
        assert_eq!(load_after_restart(directory), replacement);
    }

    #[test]
    fn an_intact_key_that_is_put_in_place_is_used_and_not_overwritten() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [ours, other] = directories.each_ref().map(|it| it.path());
        let running = attached(ours);
        running.load().unwrap();
        let published = load_after_restart(other);

        std::fs::rename(other.join(RECEIPT_KEY_FILE), ours.join(RECEIPT_KEY_FILE)).unwrap();
        assert_eq!(running.load().unwrap(), published);
        assert_eq!(load_after_restart(ours), published);
    }

    #[test]
    fn a_key_file_that_cannot_be_opened_is_not_taken_for_an_absent_one() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join(RECEIPT_KEY_FILE)).unwrap();
        let keys = attached(directory.path());
        assert!(keys.load().is_err());
    }

    #[test]
    fn a_supplied_key_must_be_ed25519_in_pem() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key.pem");
        let write = |body: &str| {
            let label = "PRIVATE KEY";
            let pem = format!("-----BEGIN {label}-----\n{body}\n-----END {label}-----\n");
            std::fs::write(&path, pem).unwrap();
        };
        write("MC4CAQAwBQYDK2VwBCIEIAcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcH");
        let keys = ReceiptKeyFile::supplied(&path);
        assert_eq!(keys.load().unwrap(), [7; 32]);

        // This is the same seed, as an X25519 key.
        write("MC4CAQAwBQYDK2VuBCIEIAcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcH");
        assert!(keys.load().is_err());
        assert!(ReceiptKeyFile::supplied(&path).load().is_err());
    }
}
