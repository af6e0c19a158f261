//! Checkpoints (C2SP's `tlog-checkpoint`), alone and as signed notes (C2SP's `signed-note`).

use std::fmt;
use std::str::FromStr;

use crate::{Error, Origin, PublicKey, Signature, TreeHash, text};

/// The start of each signature line: an em dash and a space.
const SIGNATURE_PREFIX: &str = "\u{2014} ";

/// The most signature lines that a note may have. This bounds the work of verifying one.
const MAX_SIGNATURES: usize = 100;

/// The size and root hash of a log's Merkle tree. `Display` gives the text that replicas sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// The log's name.
    pub origin: Origin,
    /// How many leaves the tree has. Verifiers refuse 0.
    pub size: u64,
    /// The tree's root hash.
    pub root: TreeHash,
}

impl Checkpoint {
    fn from_lines<'a>(mut lines: impl Iterator<Item = &'a str>) -> Option<Self> {
        let checkpoint = Self {
            origin: Origin::parse(lines.next()?)?,
            size: text::decimal(lines.next()?).filter(|&size| size > 0)?,
            root: text::hash(lines.next()?)?,
        };
        lines.next().is_none().then_some(checkpoint)
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let root = text::base64(&self.root);
        writeln!(f, "{}\n{}\n{root}", self.origin, self.size)
    }
}

/// One signature line of a note. The key may be unknown, and need not be an Ed25519 key.
#[derive(Clone, Debug, PartialEq, Eq)]
struct SignatureLine {
    name: String,
    key_id: [u8; 4],
    signature: Vec<u8>,
}

impl SignatureLine {
    fn parse(line: &str) -> Option<Self> {
        let (name, encoded) = line.strip_prefix(SIGNATURE_PREFIX)?.split_once(' ')?;
        let bytes = text::from_base64(encoded)?;
        let (key_id, signature) = bytes.split_first_chunk()?;
        (!name.is_empty() && !name.contains('+') && !signature.is_empty()).then(|| Self {
            name: name.to_owned(),
            key_id: *key_id,
            signature: signature.to_vec(),
        })
    }
}

/// A checkpoint with signatures, which parsing does not verify. Use [`Keys`](crate::Keys) for that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedCheckpoint {
    /// The checkpoint that was signed.
    pub checkpoint: Checkpoint,
    signatures: Vec<SignatureLine>,
}

impl SignedCheckpoint {
    /// Attaches replicas' signatures to a checkpoint, in the order given.
    pub fn new<'a>(
        checkpoint: Checkpoint,
        signatures: impl IntoIterator<Item = (&'a PublicKey, Signature)>,
    ) -> Self {
        let lines = signatures
            .into_iter()
            .map(|(key, signature)| SignatureLine {
                name: key.name.to_string(),
                key_id: key.id(),
                signature: signature.to_vec(),
            });
        Self {
            checkpoint,
            signatures: lines.collect(),
        }
    }

    /// The signatures that claim to have been made with `key`.
    pub(crate) fn signatures_of(&self, key: &PublicKey) -> impl Iterator<Item = &[u8]> {
        let name = key.name.to_string();
        let key_id = key.id();
        self.signatures
            .iter()
            .filter(move |line| line.name == name && line.key_id == key_id)
            .map(|line| line.signature.as_slice())
    }
}

impl fmt::Display for SignedCheckpoint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}", self.checkpoint)?;
        self.signatures.iter().try_for_each(|line| {
            let bytes = [&line.key_id[..], &line.signature].concat();
            let encoded = text::base64(&bytes);
            writeln!(f, "{SIGNATURE_PREFIX}{} {encoded}", line.name)
        })
    }
}

impl FromStr for SignedCheckpoint {
    type Err = Error;

    fn from_str(note: &str) -> Result<Self, Error> {
        let (body, signatures) = text::split_at_blank_line(note, "the checkpoint")?;
        let checkpoint = Checkpoint::from_lines(body).ok_or(Error::Malformed("the checkpoint"))?;
        let signatures = signatures
            .strip_suffix('\n')
            .and_then(|lines| lines.split('\n').map(SignatureLine::parse).collect())
            .filter(|lines: &Vec<_>| lines.len() <= MAX_SIGNATURES)
            .ok_or(Error::Malformed("the list of signatures"))?;
        Ok(Self {
            checkpoint,
            signatures,
        })
    }
}
