//! The Ed25519 key with which a replica signs receipts.
//!
//! With TLS the key is in a file outside the data directory, so that a copy of that directory
//! cannot sign. The operator supplies the file, or the replica makes it. Only a replica without TLS
//! keeps its key in the data directory.

mod data_file;
mod pem_file;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{fmt, io};

use mendlog_replica::KeySource;
use parking_lot::Mutex;

pub use data_file::RECEIPT_KEY_FILE;
use data_file::StoredKey;
use pem_file::Provenance;

use crate::config::RECEIPT_KEY_READ_RETRIES;

type Seed = [u8; 32];

/// Where a replica keeps its receipt key.
pub enum KeyPlace {
    /// A PEM file that the operator manages. It is never written, and need not be usable yet: a
    /// replica without a key signs nothing, but does all else.
    Supplied(PathBuf),
    /// A PEM file that the replica makes if it is absent. A key that the data directory already
    /// has is moved there, and used until the ledger has level 4.
    Managed(PathBuf),
    /// The data directory. If there is no key yet, the first load makes one.
    DataDirectory,
}

/// A replica's key for signing receipts, in a file.
pub struct ReceiptKeyFile {
    place: KeyPlace,
    data: PathBuf,
    environment: u64,
    /// The data directory that the replica has locked. Its path may come to name another disk,
    /// whose key must be left alone.
    directory: OnceLock<File>,
    loaded: Mutex<Loaded>,
}

/// The keys that this process last loaded.
#[derive(Default)]
struct Loaded {
    from_pem: Option<Seed>,
    /// What the file of `from_pem` said of where that key has been.
    provenance: Provenance,
    from_data: Option<StoredKey>,
    /// How many loads from the data directory have failed in a row.
    failures: u32,
}

impl Loaded {
    fn replace(&mut self, path: &Path) -> io::Result<()> {
        let seed = random_seed()?;
        pem_file::write(path, &seed, Provenance::Known).map_err(about(path))?;
        self.from_pem = Some(seed);
        self.provenance = Provenance::Known;
        tracing::warn!(
            event = "ReceiptKeyReplaced",
            "copies of the data directory may have the receipt key, so a new key was made; give the banks the new public key"
        );
        Ok(())
    }
}

impl ReceiptKeyFile {
    /// The key of the replica whose data directory is `data`. `environment` is the digest of its
    /// peers' addresses and its CA.
    pub fn new(place: KeyPlace, data: &Path, environment: u64) -> Self {
        Self {
            place,
            data: data.to_owned(),
            environment,
            directory: OnceLock::new(),
            loaded: Mutex::default(),
        }
    }

    /// Gives the data directory that the replica has locked. Call this before the first load.
    pub(crate) fn attach(&self, locked: File) {
        self.directory.get_or_init(|| locked);
    }

    /// Erases the data directory's key, if a key elsewhere is in use. If that is the same key, it is
    /// replaced first, since any copy of the directory has it. Call this only from level 4,
    /// since until then the replica may be rolled back to a release that needs that file.
    pub(crate) fn erase_replaced(&self) -> io::Result<()> {
        // A load that hangs must not hold up the caller, which will try again.
        let Some(mut loaded) = self.loaded.try_lock().filter(|it| it.from_pem.is_some()) else {
            return Ok(());
        };
        if let KeyPlace::Managed(path) = &self.place
            && loaded.from_pem == loaded.from_data.map(|it| it.seed)
        {
            loaded.replace(path)?;
        }
        if data_file::exists(self.directory())? {
            data_file::erase(self.directory())?;
        }
        Ok(())
    }

    /// Whether the key in use is one that release 0.4.0 may have moved out of the data directory.
    /// That release recorded nothing of where a key came from.
    pub(crate) fn may_be_exposed(&self) -> bool {
        matches!(self.place, KeyPlace::Managed(_))
            && self
                .loaded
                .try_lock()
                .is_some_and(|it| it.provenance == Provenance::Unknown)
    }

    /// Replaces the key if it [may be exposed](Self::may_be_exposed).
    pub(crate) fn replace_exposed(&self) -> io::Result<()> {
        match (&self.place, self.loaded.try_lock()) {
            (KeyPlace::Managed(path), Some(mut it)) if it.provenance == Provenance::Unknown => {
                it.replace(path)
            }
            _ => Ok(()),
        }
    }

    fn directory(&self) -> &File {
        let directory = self.directory.get();
        directory.expect("the server attaches it at the start")
    }

    fn path(&self) -> PathBuf {
        match &self.place {
            KeyPlace::Supplied(path) | KeyPlace::Managed(path) => path.clone(),
            KeyPlace::DataDirectory => self.data.join(RECEIPT_KEY_FILE),
        }
    }

    fn load_from_data(&self, loaded: &mut Loaded) -> io::Result<StoredKey> {
        let may_give_up = loaded.failures >= RECEIPT_KEY_READ_RETRIES;
        let key = data_file::load_and_mend(
            self.directory(),
            loaded.from_data,
            self.environment,
            may_give_up,
        );
        loaded.failures = if key.is_ok() { 0 } else { loaded.failures + 1 };
        let key = key.map_err(about(&self.data.join(RECEIPT_KEY_FILE)))?;
        loaded.from_data = Some(key);
        Ok(key)
    }

    /// The key that an earlier start left in the data directory, unless the directory has been
    /// copied from elsewhere. Loading it records its environment, so that later copies will not use it.
    fn inherited(&self, loaded: &mut Loaded) -> io::Result<Option<Seed>> {
        if !data_file::exists(self.directory())? {
            return Ok(None);
        }
        Ok(self.load_from_data(loaded)?.at_home(self.environment))
    }

    fn load_from_pem(&self, path: &Path, loaded: &mut Loaded) -> io::Result<Seed> {
        let earlier = match loaded.from_pem {
            Some(seed) => Ok(Some(seed)),
            None => self.inherited(loaded),
        };
        let is_managed = matches!(self.place, KeyPlace::Managed(_));
        let (seed, provenance) = match pem_file::read(path) {
            Err(error) if is_managed && error.kind() == io::ErrorKind::NotFound => {
                let seed = earlier?.map_or_else(random_seed, Ok)?;
                pem_file::write(path, &seed, loaded.provenance).map_err(|error| {
                    io::Error::other(format!(
                        "cannot make {}: {error}; let the replica write there, or give it --receipt-key",
                        path.display()
                    ))
                })?;
                (seed, loaded.provenance)
            }
            read => read.map_err(about(path))?,
        };
        if loaded.from_pem.is_none() {
            loaded.provenance = provenance;
        }
        // Any 32 bytes are a key, so this may be damage. Only a restart takes another.
        if *loaded.from_pem.get_or_insert(seed) != seed {
            let cure = match is_managed {
                true => "delete the file, and this replica writes its key again",
                false => "put the right file back before this replica restarts",
            };
            return Err(about(path)(io::Error::other(format!(
                "it has another key than the one in use; if you changed it, restart this replica, and otherwise {cure}"
            ))));
        }
        Ok(seed)
    }
}

impl fmt::Debug for ReceiptKeyFile {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.path().fmt(f)
    }
}

impl KeySource for ReceiptKeyFile {
    fn load(&self) -> io::Result<Seed> {
        let loaded = &mut self.loaded.lock();
        match &self.place {
            KeyPlace::Supplied(path) | KeyPlace::Managed(path) => self.load_from_pem(path, loaded),
            KeyPlace::DataDirectory => Ok(self.load_from_data(loaded)?.seed_in(self.environment)),
        }
    }
}

fn about(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn random_seed() -> io::Result<Seed> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use std::fs::OpenOptions;
    use std::os::unix::fs::FileExt;

    use super::data_file::COPY_OFFSETS;
    use super::*;

    const ENVIRONMENT: u64 = 1;
    const STAGING: u64 = 2;

    fn attached(directory: &Path) -> ReceiptKeyFile {
        started(KeyPlace::DataDirectory, directory, ENVIRONMENT)
    }

    fn started(place: KeyPlace, directory: &Path, environment: u64) -> ReceiptKeyFile {
        let keys = ReceiptKeyFile::new(place, directory, environment);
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
    fn an_earlier_releases_key_is_kept_until_level_4_and_used_by_no_copy() {
        let [data, outside] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let data = data.path();
        let file = File::create(data.join(RECEIPT_KEY_FILE)).unwrap();
        let seed = [7; 32];
        for offset in COPY_OFFSETS {
            let copy = StoredKey {
                seed,
                own_environment: None,
            }
            .encode();
            file.write_all_at(&copy, offset).unwrap();
        }
        let managed = |name| KeyPlace::Managed(outside.path().join(name));

        let unwritable = started(managed("absent/real"), data, ENVIRONMENT);
        assert!(unwritable.load().is_err());
        unwritable.erase_replaced().unwrap();
        let real = started(managed("real"), data, ENVIRONMENT);
        assert_eq!(real.load().unwrap(), seed);
        for place in [managed("staging"), KeyPlace::DataDirectory] {
            assert_ne!(started(place, data, STAGING).load().unwrap(), seed);
        }
        assert_eq!(load_after_restart(data), seed);

        real.erase_replaced().unwrap();
        let replacement = real.load().unwrap();
        assert_ne!(replacement, seed);
        real.erase_replaced().unwrap();
        assert_eq!(
            started(managed("real"), data, ENVIRONMENT).load().unwrap(),
            replacement
        );
        assert!(!data.join(RECEIPT_KEY_FILE).exists());
    }

    #[test]
    fn a_key_that_the_level_4_release_wrote_is_replaced_once_even_if_its_file_was_written_again() {
        let [data, outside] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = outside.path().join("key.pem");
        let start = |place: fn(PathBuf) -> KeyPlace| {
            let keys = started(place(path.clone()), data.path(), ENVIRONMENT);
            keys.load().unwrap();
            keys
        };
        let copied = [7; 32];
        pem_file::write(&path, &copied, Provenance::Unknown).unwrap();
        let running = start(KeyPlace::Managed);
        std::fs::remove_file(&path).unwrap();
        assert_eq!(running.load().unwrap(), copied);
        start(KeyPlace::Supplied).replace_exposed().unwrap();

        let upgraded = start(KeyPlace::Managed);
        assert!(upgraded.may_be_exposed() && upgraded.load().unwrap() == copied);
        upgraded.replace_exposed().unwrap();
        let replacement = upgraded.load().unwrap();
        assert_ne!(replacement, copied);
        for keys in [upgraded, start(KeyPlace::Managed)] {
            keys.replace_exposed().unwrap();
            assert_eq!(keys.load().unwrap(), replacement);
        }
    }

    #[test]
    fn a_flipped_bit_in_a_pem_file_is_never_taken_for_a_new_key() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key.pem");
        let start = || {
            started(
                KeyPlace::Managed(path.clone()),
                directory.path(),
                ENVIRONMENT,
            )
        };
        let running = start();
        let seed = running.load().unwrap();
        let intact = std::fs::read(&path).unwrap();
        for bit in 0..8 * intact.len() {
            let mut damaged = intact.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, damaged).unwrap();
            for keys in [&running, &start()] {
                assert_eq!(keys.load().unwrap_or(seed), seed, "bit {bit}");
            }
        }

        pem_file::write(&path, &[7; 32], Provenance::Known).unwrap();
        assert!(running.load().is_err());
        assert_eq!(start().load().unwrap(), [7; 32]);
        std::fs::remove_file(&path).unwrap();
        assert_eq!(running.load().unwrap(), seed);
        assert_eq!(start().load().unwrap(), seed);
    }

    #[test]
    fn a_supplied_key_must_be_ed25519_in_pem() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key.pem");
        let supplied = || {
            started(
                KeyPlace::Supplied(path.clone()),
                directory.path(),
                ENVIRONMENT,
            )
        };
        let write = |body: &str| {
            let label = "PRIVATE KEY";
            let pem = format!("-----BEGIN {label}-----\n{body}\n-----END {label}-----\n");
            std::fs::write(&path, pem).unwrap();
        };
        write("MC4CAQAwBQYDK2VwBCIEIAcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcH");
        let keys = supplied();
        assert_eq!(keys.load().unwrap(), [7; 32]);

        // This is the same seed, as an X25519 key.
        write("MC4CAQAwBQYDK2VuBCIEIAcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcH");
        assert!(keys.load().is_err());
        assert!(supplied().load().is_err());
    }
}
