//! A receipt key in a PEM file, as `openssl genpkey -algorithm ed25519` writes one.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};

use super::Seed;

/// The bytes that precede the seed in the PKCS #8 encoding of an Ed25519 key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Reads the key at `path`.
pub fn read(path: &Path) -> io::Result<Seed> {
    let key = mendlog_text::pem::private_key(&fs::read(path)?).map_err(io::Error::other)?;
    let seed = key.secret_der().strip_prefix(PKCS8_PREFIX);
    seed.and_then(|seed| seed.try_into().ok())
        .ok_or_else(|| io::Error::other("it is not an Ed25519 private key in PKCS #8 PEM"))
}

/// Writes a key at `path`, atomically and durably, for its owner's eyes only.
pub fn write(path: &Path, seed: &Seed) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let new = path.with_extension("receipt-key.new");
    let mut options = OpenOptions::new();
    options.write(true).create(true).truncate(true).mode(0o600);
    let mut file = options.open(&new)?;
    let label = "PRIVATE KEY";
    let body = BASE64_STANDARD.encode([PKCS8_PREFIX, seed].concat());
    writeln!(
        file,
        "-----BEGIN {label}-----\n{body}\n-----END {label}-----"
    )?;
    file.sync_all()?;
    fs::rename(new, &path)?;
    File::open(path.with_file_name("."))?.sync_all()
}
