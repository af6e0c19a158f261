//! Reassembles a snapshot's records from chunks that may be split at any byte.

/// The error from loading bytes that are not a valid snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the snapshot is malformed: {0}")]
pub struct BadSnapshot(pub(crate) &'static str);

impl BadSnapshot {
    /// A record cannot be decoded.
    pub(crate) const UNREADABLE: Self = Self("a record is garbled or cut short");
    /// Bytes follow the last record.
    pub(crate) const TOO_LONG: Self = Self("it goes on after its last record");
    /// Some records are missing.
    pub(crate) const TOO_SHORT: Self = Self("it ends before its last record");
}

/// Fails with the message `otherwise` unless `condition` holds.
pub(crate) fn require(condition: bool, otherwise: &'static str) -> Result<(), BadSnapshot> {
    if condition {
        Ok(())
    } else {
        Err(BadSnapshot(otherwise))
    }
}

/// An upper bound on the size of one snapshot record, in bytes.
const MAX_RECORD_SIZE: usize = 256;

/// Buffers the end of each chunk until more arrives, so that the reader never sees a partial
/// record.
#[derive(Default)]
pub(crate) struct ChunkBuffer {
    unread: Vec<u8>,
    failure: Option<BadSnapshot>,
}

impl ChunkBuffer {
    /// Appends a chunk, and calls `read` for as long as more than [`MAX_RECORD_SIZE`] bytes are
    /// buffered, so that a whole record is certain to be there. Each call must consume one record.
    pub fn push(
        &mut self,
        chunk: &[u8],
        read: impl FnMut(&mut &[u8]) -> Result<(), BadSnapshot>,
    ) -> Result<(), BadSnapshot> {
        if self.failure.is_none() {
            self.unread.extend_from_slice(chunk);
        }
        self.drain(MAX_RECORD_SIZE, read)
    }

    /// Calls `read` for the remaining records, after the last chunk.
    pub fn finish(
        mut self,
        read: impl FnMut(&mut &[u8]) -> Result<(), BadSnapshot>,
    ) -> Result<(), BadSnapshot> {
        self.drain(0, read)
    }

    /// Calls `read` until at most `leave` bytes remain buffered. After `read` fails once, every
    /// call returns the same error.
    fn drain(
        &mut self,
        leave: usize,
        mut read: impl FnMut(&mut &[u8]) -> Result<(), BadSnapshot>,
    ) -> Result<(), BadSnapshot> {
        let mut rest = self.unread.as_slice();
        while self.failure.is_none() && rest.len() > leave {
            self.failure = read(&mut rest).err();
        }
        self.unread.drain(..self.unread.len() - rest.len());
        self.failure.map_or(Ok(()), Err)
    }
}
