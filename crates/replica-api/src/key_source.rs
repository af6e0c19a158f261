//! The interface through which the host gives a replica the key that signs receipts.

use std::{fmt, io};

/// Where a replica gets its signing key. The server implements this with a file, and tests use a
/// [`FixedKey`].
pub trait KeySource: Send + Sync + fmt::Debug {
    /// Returns the seed of the replica's Ed25519 key, once that seed is safely stored. The replica
    /// calls this from a job every few seconds, so it may block. The replica never calls it before
    /// the ledger has reached the level of receipts.
    fn load(&self) -> io::Result<[u8; 32]>;
}

/// A signing key with this seed, for tests and simulations.
#[derive(Debug)]
pub struct FixedKey(pub [u8; 32]);

impl KeySource for FixedKey {
    fn load(&self) -> io::Result<[u8; 32]> {
        Ok(self.0)
    }
}
