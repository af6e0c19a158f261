//! The archive's stores, as the log records them from level 4.
//!
//! Each replica's settings say how to reach the stores, but settings can be mistyped or edited. The
//! log says which stores the ledger has. A store joins the set when the primary first uses it, and
//! leaves only when the operator has asked for that and the other stores have been read back whole.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Timestamp};

/// A store's URL without credentials, shortened if it would not fit in a log entry.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoreName {
    bytes: [u8; Self::MAX_LENGTH],
    length: u8,
}

impl StoreName {
    /// The most bytes that a name has.
    pub const MAX_LENGTH: usize = 100;

    /// The name of the store at `url`. A long URL is cut short, and ends in `~` and a hash of the
    /// whole. So an operator may type either the URL or the name that the status shows.
    pub fn of(url: &str) -> Self {
        Self::exact(url).unwrap_or_else(|| {
            let end = format!("~{:016x}", Hash::of(url.as_bytes()).short());
            let start = &url[..url.floor_char_boundary(Self::MAX_LENGTH - end.len())];
            Self::exact(&[start, &end].concat()).expect("it was cut to fit")
        })
    }

    pub(crate) fn exact(text: &str) -> Option<Self> {
        let mut bytes = [0; Self::MAX_LENGTH];
        bytes
            .get_mut(..text.len())?
            .copy_from_slice(text.as_bytes());
        let length = text.len() as u8;
        Some(Self { bytes, length })
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.length.into()]).expect("it was copied from a string")
    }
}

impl fmt::Display for StoreName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl fmt::Debug for StoreName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl BorshSerialize for StoreName {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.as_str().serialize(writer)
    }
}

impl BorshDeserialize for StoreName {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let text = String::deserialize_reader(reader)?;
        Self::exact(&text).ok_or(io::ErrorKind::InvalidData.into())
    }
}

/// What the log says about one store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreRecord {
    /// The random ID in the store's identity object. A store that is emptied gets a new ID, which
    /// is recorded only once the store has been filled again.
    pub id: u64,
    /// The name by which the primary knew the store.
    pub name: StoreName,
    /// Whether the store is being dropped.
    pub state: StoreState,
    /// Whether the store has been found to lack history, and has not been found whole since.
    pub is_incomplete: bool,
}

/// How far a store is from being dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StoreState {
    /// The ledger relies on the store.
    InUse,
    /// The operator has asked to drop the store, and the stores in use are being read back.
    Dropping {
        /// How many epochs have been read back from every store in use since then.
        proven_epochs: u32,
    },
    /// The stores in use were found whole. The record stays until no replica's settings name the
    /// store, since the primary would otherwise add it again.
    Dropped,
}

impl StoreState {
    /// The state's number in the API.
    pub fn number(self) -> u8 {
        match self {
            Self::InUse => 1,
            Self::Dropping { .. } => 2,
            Self::Dropped => 3,
        }
    }

    /// How far the proof has got, if the store is being dropped.
    pub fn proven_epochs(self) -> Option<u32> {
        match self {
            Self::Dropping { proven_epochs } => Some(proven_epochs),
            _ => None,
        }
    }
}

/// A change that the primary makes to the set of stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordStore {
    /// The [revision](StoreSet::revision) that the primary saw. If the set has changed since, the
    /// change is refused, so that it cannot undo an operator's command that was logged first.
    pub revision: u32,
    /// The index of the record. The index after the last adds a record.
    pub index: u8,
    /// The new record, or `None` to remove the record of a store that has been dropped.
    pub record: Option<StoreRecord>,
}

/// The stores that the log records, as of some position.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreSet {
    revision: u32,
    records: Vec<StoreRecord>,
    pub(crate) disks_accepted_at: Timestamp,
}

impl StoreSet {
    /// The time before which the operator has given up whatever the stores hold of other logs.
    pub fn disks_accepted_at(&self) -> Timestamp {
        self.disks_accepted_at
    }

    /// A number that changes whenever the set does.
    pub fn revision(&self) -> u32 {
        self.revision
    }

    /// Every record, oldest first.
    pub fn records(&self) -> &[StoreRecord] {
        &self.records
    }

    /// The stores that may hold history that no other has: all but those that have been dropped.
    pub fn required(&self) -> impl Iterator<Item = &StoreRecord> + Clone {
        self.records
            .iter()
            .filter(|it| it.state != StoreState::Dropped)
    }

    /// Whether any store is being dropped.
    pub fn is_dropping(&self) -> bool {
        self.records
            .iter()
            .any(|it| it.state.proven_epochs().is_some())
    }

    /// The record of the store with this URL or name.
    pub fn named(&self, url: &str) -> Option<&StoreRecord> {
        let name = StoreName::of(url);
        self.records.iter().find(|it| it.name == name)
    }

    pub(crate) fn clear(&mut self) {
        if !self.records.is_empty() {
            self.records.clear();
            self.revision = self.revision.wrapping_add(1);
        }
    }

    pub(crate) fn record(&mut self, change: RecordStore) -> bool {
        let index = usize::from(change.index);
        if change.revision != self.revision || index > self.records.len() {
            return false;
        }
        match (self.records.get(index).copied(), change.record) {
            (None, Some(new)) => {
                self.records.push(new);
                self.restart_proofs();
            }
            (Some(old), Some(new)) => {
                self.records[index] = new;
                if new.state == StoreState::InUse && (new.id != old.id || new.is_incomplete) {
                    self.restart_proofs();
                }
            }
            (Some(old), None) if old.state == StoreState::Dropped => {
                self.records.remove(index);
            }
            _ => return false,
        }
        self.revision = self.revision.wrapping_add(1);
        true
    }

    /// Begins or cancels a drop.
    pub(crate) fn drop_store(&mut self, name: StoreName, cancel: bool) -> bool {
        if self.records.iter().all(|it| it.name != name) {
            return false;
        }
        let mut has_changed = false;
        for record in self.records.iter_mut().filter(|it| it.name == name) {
            let state = match record.state {
                _ if cancel => StoreState::InUse,
                StoreState::InUse => StoreState::Dropping { proven_epochs: 0 },
                state => state,
            };
            has_changed |= std::mem::replace(&mut record.state, state) != state;
        }
        if has_changed {
            self.restart_proofs();
        }
        self.revision = self.revision.wrapping_add(1);
        true
    }

    /// Discards the progress of each drop, because it no longer describes the stores in use.
    fn restart_proofs(&mut self) {
        for record in &mut self.records {
            if let StoreState::Dropping { proven_epochs } = &mut record.state {
                *proven_epochs = 0;
            }
        }
    }
}
