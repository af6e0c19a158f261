//! The list of what a kept log gives up, and the token with which an operator confirms that list.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head, Level, Position, Timestamp};
use mendlog_ledger::{Control, GaveUp};
use mendlog_store::LedgerId;

/// The most losses that one request records. So many fit in one block with a `Restored` entry. Any
/// others are only in the plan's stored list.
const MAX_RECORDED: usize = 64;

/// All that some sources hold, or may hold, and a kept log lacks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LossList {
    /// The ledger.
    pub ledger: LedgerId,
    /// The end of the kept log.
    pub kept: Head,
    /// The losses, sorted. If there are none, the log keeps all that the sources hold.
    pub losses: Vec<Loss>,
}

/// One item of a [`LossList`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    /// Why it is on the list.
    pub kind: LossKind,
    /// The name of the disk or store. It is empty for a hole.
    pub source: String,
    /// In a store, the incarnation under whose prefix the blocks are.
    pub incarnation: Option<u64>,
    /// The indexes of the log blocks. The range is empty if they are not known.
    pub blocks: Range<u64>,
    /// Identifies the loss in the log's record. It is the last block's hash, if that is known.
    pub id: Hash,
    /// The entries in the blocks, if both ends can be read.
    pub entries: Option<Entries>,
}

/// Why a [`Loss`] is on the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum LossKind {
    /// The blocks are not in the kept log. On a disk, they may never have been committed.
    Branch,
    /// The kept log's hashes for these blocks cannot be read, so the two may differ.
    Uncompared,
    /// The source had blocks here, which are damaged or missing and are not shown to be kept.
    Unreadable,
    /// No source has these blocks of the kept log intact. So nothing shows that the blocks before
    /// them are the ones that the rest of the log continues.
    Hole,
    /// The source was not read.
    Gone,
}

/// The entries in some consecutive blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entries {
    /// The first entry's position.
    pub first: Position,
    /// The last entry's position.
    pub last: Position,
    /// The last entry's time.
    pub time: Timestamp,
}

/// The hash of a list of losses. It guards against mistakes, and is not a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Token(pub Hash);

/// The error from parsing text that is not a [`Token`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a token has 32 hexadecimal digits")]
pub struct MalformedToken;

impl LossList {
    pub(crate) fn new(ledger: LedgerId, kept: Head, mut losses: Vec<Loss>) -> Self {
        losses.sort_by_cached_key(|it| {
            let place = (it.incarnation, it.blocks.start, it.blocks.end);
            (it.kind, it.source.clone(), place, it.id)
        });
        losses.dedup();
        Self {
            ledger,
            kept,
            losses,
        }
    }

    /// The token of this list. `context` is whatever else the operator confirms with it.
    pub fn token(&self, context: &[u8]) -> Token {
        Token::of(&(self, context))
    }

    /// The controls that record this list, which follow the `Restored` entry in its request. There
    /// are none below [`Level::V4`].
    pub fn controls(&self, token: Token, level: Level) -> Vec<Control> {
        controls(&self.losses, token, level)
    }
}

/// A control for each loss in a store, or one with only the token. A later check reads no old disk,
/// so it need not recognize the others.
pub(crate) fn controls(losses: &[Loss], token: Token, level: Level) -> Vec<Control> {
    if level < Level::V4 {
        return Vec::new();
    }
    let control = |loss: Hash, entries: Option<Entries>| {
        Control::GaveUp(GaveUp {
            token: token.0,
            loss,
            first: entries.map_or(Position(0), |it| it.first),
            last: entries.map_or(Position(0), |it| it.last),
        })
    };
    let mut seen = BTreeSet::new();
    let mut controls: Vec<Control> = (losses.iter())
        .filter(|it| it.incarnation.is_some() && seen.insert(it.id))
        .take(MAX_RECORDED)
        .map(|it| control(it.id, it.entries))
        .collect();
    if controls.is_empty() {
        controls.push(control(Hash::ZERO, None));
    }
    controls
}

impl Loss {
    pub(crate) fn new(kind: LossKind, source: &str, blocks: Range<u64>, id: Hash) -> Self {
        Self {
            kind,
            source: source.to_owned(),
            incarnation: None,
            blocks,
            id,
            entries: None,
        }
    }

    /// The item for a source that was not read.
    pub fn gone(name: &str) -> Self {
        Self::new(LossKind::Gone, name, 0..0, Hash::of(name.as_bytes()))
    }

    pub(crate) fn hole(blocks: Range<u64>) -> Self {
        Self::new(LossKind::Hole, "", blocks, Hash::ZERO)
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let source = match self.incarnation {
            Some(incarnation) => format!("{}, incarnation {incarnation}", self.source),
            None => self.source.clone(),
        };
        let Range { start, end } = self.blocks;
        let what = match (self.entries, end.saturating_sub(start)) {
            (Some(it), _) if it.first == it.last => format!("position {}", it.first),
            (Some(it), _) => format!("positions {} to {}", it.first, it.last),
            (None, 0) => "data at an unknown place in the log".to_owned(),
            (None, 1) => format!("log block {start}"),
            (None, _) => format!("log blocks {start} to {}", end - 1),
        };
        match self.kind {
            LossKind::Branch => write!(f, "{source}: {what}, ending with block {}", self.id),
            LossKind::Uncompared => {
                write!(
                    f,
                    "{source}: {what}, which cannot be compared with the kept log"
                )
            }
            LossKind::Unreadable => write!(f, "{source}: {what}, which cannot be read"),
            LossKind::Hole => write!(f, "the kept log: {what}, of which there is no intact copy"),
            LossKind::Gone => write!(f, "{source}: whatever it holds, since it was not read"),
        }
    }
}

impl Token {
    pub(crate) fn of(value: &impl BorshSerialize) -> Self {
        Self(Hash::of(
            &borsh::to_vec(value).expect("a Vec takes any write"),
        ))
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Token {
    type Err = MalformedToken;

    fn from_str(text: &str) -> Result<Self, MalformedToken> {
        parse_hash(text).map(Self).ok_or(MalformedToken)
    }
}

/// Parses a hash from its 32 hexadecimal digits.
pub(crate) fn parse_hash(text: &str) -> Option<Hash> {
    let number = u128::from_str_radix(text, 16).ok()?;
    (text.len() == 2 * Hash::SIZE).then_some(Hash(number.to_be_bytes()))
}
