//! Turns chunks that are cut anywhere into whole records.

/// Why bytes are not a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the snapshot is malformed: {0}")]
pub struct BadSnapshot(pub(crate) &'static str);

impl BadSnapshot {
    pub(crate) const UNREADABLE: Self = Self("a record is garbled or cut short");
    pub(crate) const TOO_LONG: Self = Self("it goes on after its last record");
    pub(crate) const TOO_SHORT: Self = Self("it ends before its last record");
}

pub(crate) fn require(condition: bool, otherwise: &'static str) -> Result<(), BadSnapshot> {
    if condition {
        Ok(())
    } else {
        Err(BadSnapshot(otherwise))
    }
}

/// No record of any snapshot is longer.
const MAX_RECORD_SIZE: usize = 128;

/// Holds back the end of what it is given until more comes, so that a reader never meets half a
/// record.
#[derive(Default)]
pub(crate) struct ChunkBuffer {
    unread: Vec<u8>,
    failure: Option<BadSnapshot>,
}

impl ChunkBuffer {
    /// Calls `read`, which takes one record off the front of the bytes, for as long as one is sure
    /// to be whole.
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

    pub fn finish(
        mut self,
        read: impl FnMut(&mut &[u8]) -> Result<(), BadSnapshot>,
    ) -> Result<(), BadSnapshot> {
        self.drain(0, read)
    }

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
