//! Reads certificates and private keys from PEM files, and says what a file holds if it has none.

use rustls_pki_types::pem::{self, PemObject};
use rustls_pki_types::{CertificateDer, PrivateKeyDer};

use crate::{NotText, decode, lines};

/// The first byte of any DER file.
const DER_SEQUENCE: u8 = 0x30;

/// Why a PEM file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    /// The file is not text.
    #[error(transparent)]
    NotText(NotText),
    /// The file is in one of the binary formats.
    #[error("it is in a binary form, such as DER or PKCS #12; convert it to PEM with openssl")]
    Binary,
    /// The key needs a passphrase.
    #[error(
        "its key is encrypted with a passphrase; make a copy without one, with `openssl pkey -in FILE -out COPY`"
    )]
    Encrypted,
    /// The file has no PEM section.
    #[error("it holds no {0} in PEM form")]
    NoSection(&'static str),
    /// The file has only sections of other kinds.
    #[error("it holds no {wanted} in PEM form, but a section labelled {found}")]
    OtherSection {
        /// What the file should hold.
        wanted: &'static str,
        /// The label of its first section.
        found: String,
    },
    /// A section has no last line.
    #[error("a PEM section has no END line, so the file may have been cut short")]
    CutShort,
    /// A section's first line is wrong. The library's own message would print that line, which
    /// holds the whole key if the line breaks were lost.
    #[error("its BEGIN line is malformed, as when a file has lost its line breaks")]
    BadBeginning,
    /// A section's contents are wrong.
    #[error("a PEM section is damaged: {0}")]
    Damaged(pem::Error),
}

/// The certificates in a PEM file, of which there is at least one.
pub fn certificates(file: &[u8]) -> Result<Vec<CertificateDer<'static>>, Unusable> {
    sections(file, "certificate")
}

/// The first private key in a PEM file.
pub fn private_key(file: &[u8]) -> Result<PrivateKeyDer<'static>, Unusable> {
    Ok(sections(file, PRIVATE_KEY)?.swap_remove(0))
}

const PRIVATE_KEY: &str = "private key";

fn sections<T: PemObject>(file: &[u8], wanted: &'static str) -> Result<Vec<T>, Unusable> {
    let text = decode(file).map_err(|error| match file.first() {
        Some(&DER_SEQUENCE) => Unusable::Binary,
        _ => Unusable::NotText(error),
    })?;
    // Text that was pasted from a message or a YAML file is often indented.
    let text = lines(&text).map(str::trim).collect::<Vec<_>>().join("\n");
    let is_encrypted = ["BEGIN ENCRYPTED PRIVATE KEY", "Proc-Type: 4,ENCRYPTED"]
        .iter()
        .any(|sign| text.contains(sign));
    let found: Result<Vec<T>, _> = T::pem_slice_iter(text.as_bytes()).collect();
    match found {
        Ok(found) if !found.is_empty() => Ok(found),
        _ if is_encrypted && wanted == PRIVATE_KEY => Err(Unusable::Encrypted),
        Ok(_) => Err(match first_label(&text) {
            Some(found) => Unusable::OtherSection { wanted, found },
            None => Unusable::NoSection(wanted),
        }),
        Err(pem::Error::MissingSectionEnd { .. }) => Err(Unusable::CutShort),
        Err(pem::Error::IllegalSectionStart { .. }) => Err(Unusable::BadBeginning),
        Err(error) => Err(Unusable::Damaged(error)),
    }
}

fn first_label(text: &str) -> Option<String> {
    let rest = lines(text).find_map(|line| line.strip_prefix("-----BEGIN "))?;
    Some(rest.split_once('-')?.0.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn section(label: &str) -> String {
        format!("-----BEGIN {label}-----\nAQID\n-----END {label}-----\n")
    }

    #[test]
    fn a_file_is_read_however_an_editor_saved_it() {
        let clean = section("CERTIFICATE");
        let marked = format!("\u{feff}{clean}");
        for file in [
            marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            marked.into_bytes(),
            clean.replace('\n', "\r").into_bytes(),
            clean.replace('\n', " \r\n    ").into_bytes(),
            format!("Bag Attributes\n{}", clean.trim_end()).into_bytes(),
        ] {
            assert_eq!(certificates(&file).unwrap(), [vec![1, 2, 3].into()]);
        }
    }

    #[test]
    fn a_refusal_says_what_the_file_holds() {
        let key = section("RSA PRIVATE KEY");
        for (file, cause) in [
            (section("ENCRYPTED PRIVATE KEY"), "passphrase"),
            (
                key.replace("AQID", "Proc-Type: 4,ENCRYPTED\n\nAQID"),
                "passphrase",
            ),
            (section("CERTIFICATE"), "labelled CERTIFICATE"),
            (key[..36].to_owned(), "cut short"),
            (key.replace('\n', "\\n"), "line breaks"),
            ("0\u{1}\0".to_owned(), "DER"),
            (String::new(), "no private key"),
        ] {
            let said = private_key(file.as_bytes()).unwrap_err().to_string();
            assert!(said.contains(cause), "{file}: {said}");
        }
    }
}
