//! The text of a receipt and of a consistency proof. Parsing checks only their form.

use std::fmt;
use std::str::FromStr;

use crate::{Error, Opening, SignedCheckpoint, TreeHash, text};

const RECEIPT_HEADER: &str = "c2sp.org/tlog-proof@v1";

/// A leaf, and the proof that it is in a signed tree. As text it is a C2SP `tlog-proof`. Its
/// `extra` line has the opening's length in one byte, then the opening, and then the leaf.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The leaf's bytes.
    pub leaf: Vec<u8>,
    /// The fields that the leaf's commitment hides, if the receipt discloses them.
    pub opening: Option<Opening>,
    /// The leaf's index in the tree, from 0.
    pub index: u64,
    /// The [inclusion proof](crate::inclusion_proof) of the leaf.
    pub proof: Vec<TreeHash>,
    /// The signed checkpoint of the tree that includes the leaf.
    pub signed: SignedCheckpoint,
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let extra = match self.opening {
            Some(opening) => [&[Opening::SIZE as u8][..], &opening.to_bytes(), &self.leaf].concat(),
            None => [&[0][..], &self.leaf].concat(),
        };
        writeln!(f, "{RECEIPT_HEADER}")?;
        writeln!(f, "extra {}", text::base64(&extra))?;
        writeln!(f, "index {}", self.index)?;
        write_proof(f, &self.proof, &self.signed)
    }
}

impl FromStr for Receipt {
    type Err = Error;

    fn from_str(receipt: &str) -> Result<Self, Error> {
        let (mut lines, note) = text::split_at_blank_line(receipt, "the receipt")?;
        if lines.next() != Some(RECEIPT_HEADER) {
            return Err(Error::Malformed("the receipt's first line"));
        }
        let (opening, leaf) = lines
            .next()
            .and_then(parse_extra)
            .ok_or(Error::Malformed("the receipt's `extra` line"))?;
        let index = lines
            .next()
            .and_then(|line| text::decimal(line.strip_prefix("index ")?))
            .ok_or(Error::Malformed("the receipt's `index` line"))?;
        Ok(Self {
            leaf,
            opening,
            index,
            proof: parse_hashes(lines)?,
            signed: note.parse()?,
        })
    }
}

fn parse_extra(line: &str) -> Option<(Option<Opening>, Vec<u8>)> {
    let extra = text::from_base64(line.strip_prefix("extra ")?)?;
    let (&length, rest) = extra.split_first()?;
    let (opening, leaf) = rest.split_at_checked(length.into())?;
    let opening = match opening {
        [] => None,
        bytes => Some(Opening::from_bytes(bytes)?),
    };
    Some((opening, leaf.to_vec()))
}

/// The proof that a signed tree extends an earlier tree. As text it is the request body of C2SP's
/// `tlog-witness`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Consistency {
    /// The size of the earlier tree, or 0 if there is none.
    pub old_size: u64,
    /// The [consistency proof](crate::consistency_proof) between the two trees.
    pub proof: Vec<TreeHash>,
    /// The signed checkpoint of the later tree.
    pub signed: SignedCheckpoint,
}

impl fmt::Display for Consistency {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "old {}", self.old_size)?;
        write_proof(f, &self.proof, &self.signed)
    }
}

impl FromStr for Consistency {
    type Err = Error;

    fn from_str(proof: &str) -> Result<Self, Error> {
        let (mut lines, note) = text::split_at_blank_line(proof, "the consistency proof")?;
        let old_size = lines
            .next()
            .and_then(|line| text::decimal(line.strip_prefix("old ")?))
            .ok_or(Error::Malformed("the consistency proof's first line"))?;
        Ok(Self {
            old_size,
            proof: parse_hashes(lines)?,
            signed: note.parse()?,
        })
    }
}

fn write_proof(
    f: &mut fmt::Formatter,
    proof: &[TreeHash],
    signed: &SignedCheckpoint,
) -> fmt::Result {
    for hash in proof {
        writeln!(f, "{}", text::base64(hash))?;
    }
    write!(f, "\n{signed}")
}

fn parse_hashes<'a>(lines: impl Iterator<Item = &'a str>) -> Result<Vec<TreeHash>, Error> {
    let hashes: Option<_> = lines.map(text::hash).collect();
    hashes.ok_or(Error::Malformed("a hash in the proof"))
}
