//! A receipt key in a PEM file, as `openssl genpkey -algorithm ed25519` writes one.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};

use super::Seed;

/// The bytes that precede the seed in the PKCS #8 encoding of an Ed25519 key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Begins the line before the key in a file that a replica made. Readers of PEM skip such text.
const CHECKSUM_LABEL: &str = "mendlog checksum ";

/// Whether a key is known never to have been in a data directory, or else to be replaced for that.
/// The checksum line says so, since every release that writes one replaces such a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Provenance {
    #[default]
    Known,
    Unknown,
}

fn checksum_line(seed: &Seed) -> String {
    let checksum = blake3::derive_key("mendlog receipt key checksum", seed);
    format!(
        "{CHECKSUM_LABEL}{}",
        BASE64_STANDARD.encode(&checksum[..12])
    )
}

/// Reads the key at `path`.
pub fn read(path: &Path) -> io::Result<(Seed, Provenance)> {
    let text = fs::read(path)?;
    let key = mendlog_text::pem::private_key(&text).map_err(io::Error::other)?;
    let seed = key.secret_der().strip_prefix(PKCS8_PREFIX);
    let seed = seed
        .and_then(|seed| seed.try_into().ok())
        .ok_or_else(|| io::Error::other("it is not an Ed25519 private key in PKCS #8 PEM"))?;
    if text.starts_with(CHECKSUM_LABEL.as_bytes())
        && !text.starts_with(checksum_line(&seed).as_bytes())
    {
        return Err(io::Error::other(
            "it is damaged; put back a copy, or delete it, and the replica writes the key in use or makes a new one",
        ));
    }
    // A damaged label must not cost the key, so look for either half of the line.
    let text = String::from_utf8_lossy(&text);
    let line = checksum_line(&seed);
    let has_line = text.contains(CHECKSUM_LABEL) || text.contains(&line[CHECKSUM_LABEL.len()..]);
    Ok((
        seed,
        if has_line {
            Provenance::Known
        } else {
            Provenance::Unknown
        },
    ))
}

/// Writes a key at `path`, atomically and durably, for its owner's eyes only.
pub fn write(path: &Path, seed: &Seed, provenance: Provenance) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let new = path.with_extension("receipt-key.new");
    let mut options = OpenOptions::new();
    options.write(true).create(true).truncate(true).mode(0o600);
    let mut file = options.open(&new)?;
    let label = "PRIVATE KEY";
    let body = BASE64_STANDARD.encode([PKCS8_PREFIX, seed].concat());
    if provenance == Provenance::Known {
        writeln!(file, "{}", checksum_line(seed))?;
    }
    writeln!(
        file,
        "-----BEGIN {label}-----\n{body}\n-----END {label}-----"
    )?;
    file.sync_all()?;
    fs::rename(new, &path)?;
    File::open(path.with_file_name("."))?.sync_all()
}
