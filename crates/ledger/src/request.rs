//! A client's write, checked once at the door and from then on carried as the bytes that will be logged.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{Caller, Operation};

/// The most items in one request or look-up.
pub const MAX_ITEMS: usize = 10_000;

/// A UUID, read as a big-endian number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ClientId(pub u128);

/// The name under which a request runs at most once. Each caller has its own client IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RequestId {
    pub caller: Caller,
    pub client: ClientId,
    pub number: u64,
}

/// Why a request is malformed. The text names the field as the API does.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub String);

/// A well-formed write: all accounts, or all transfers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    id: RequestId,
    count: u16,
    /// Each operation's encoding, after a byte that gives its length.
    items: Bytes,
}

impl Request {
    /// Checks every rule of form in the API, and encodes the operations.
    pub fn new(_id: RequestId, _operations: &[Operation]) -> Result<Self, Invalid> {
        todo!()
    }

    pub fn id(&self) -> RequestId {
        self.id
    }

    /// How many entries it becomes.
    pub fn count(&self) -> usize {
        usize::from(self.count)
    }

    /// The size of its encoded operations.
    pub fn size(&self) -> usize {
        self.items.len()
    }
}
