//! Derives a transfer's ID from the import's name, the line's contents, and the number of identical
//! lines before it.
//!
//! The line number and the file's hash are not used, because adding or correcting one line would
//! then give the others new IDs, and pay them again. For the same reason this derivation must never
//! change.

use std::collections::HashMap;

use mendlog_client::{Transfer, TransferKind, Uuid};

/// What a derived ID is made from.
#[derive(Clone, Copy)]
pub struct DerivedId {
    /// The hash of the import's name and the line's contents. Identical lines share it.
    pub contents: blake3::Hash,
    /// Which of the identical lines this is, from 1.
    pub repeat: u64,
}

impl DerivedId {
    /// The ID of the first line that says what `transfer` does, in the import called `name`.
    pub fn first(name: &str, transfer: &Transfer) -> Self {
        let (kind, detail) = match transfer.kind {
            TransferKind::Immediate => (0, 0),
            TransferKind::Hold { timeout_seconds } => (1, timeout_seconds.into()),
            TransferKind::Post { hold_id } => (2, hold_id.as_u128()),
            TransferKind::Void { hold_id } | TransferKind::Expire { hold_id } => {
                (3, hold_id.as_u128())
            }
            TransferKind::Note => (6, 0),
            TransferKind::Return { original } => (4, original.position.into()),
        };
        let Transfer {
            debit,
            credit,
            amount,
            reference,
            ..
        } = transfer;
        let length = name.len();
        let contents = blake3::hash(
            format!("{length},{name},{kind},{detail},{debit},{credit},{amount},{reference}")
                .as_bytes(),
        );
        Self {
            contents,
            repeat: 1,
        }
    }

    /// The transfer ID.
    pub fn id(self) -> Uuid {
        let hash = blake3::keyed_hash(self.contents.as_bytes(), &self.repeat.to_le_bytes());
        uuid::Builder::from_custom_bytes(
            *hash.as_bytes().first_chunk().expect("a hash is 32 bytes"),
        )
        .into_uuid()
    }
}

/// Whether a transfer's ID has the form of a derived one.
pub fn may_be_derived(transfer: &Transfer) -> bool {
    transfer.id.get_version() == Some(uuid::Version::Custom)
}

/// Gives the lines of one file their IDs, in order.
pub struct Ids<'a> {
    name: &'a str,
    seen: HashMap<blake3::Hash, u64>,
}

impl<'a> Ids<'a> {
    /// Starts at the top of a file that is imported as `name`.
    pub fn new(name: &'a str) -> Self {
        let seen = HashMap::new();
        Self { name, seen }
    }

    /// The ID of the next line.
    pub fn next(&mut self, transfer: &Transfer) -> DerivedId {
        let contents = DerivedId::first(self.name, transfer).contents;
        let repeats = self.seen.entry(contents).or_default();
        *repeats += 1;
        DerivedId {
            contents,
            repeat: *repeats,
        }
    }
}
