//! The bytes of a data object: whole blocks end to end, or from level 4, packed ones.

use std::ops::Range;

use bytes::Bytes;
use mendlog_base::Level;
use mendlog_store::{BLOCK_SIZE, Block, packed};

use crate::key::Object;
use crate::{Bucket, BucketError, unreadable};

/// Fewer blocks than this are stored whole. Their object's cost is mostly that of its request.
const MIN_PACKED_BLOCKS: usize = 16;

/// Whether these log blocks are to be packed. A packed object can only be downloaded whole, so they
/// must be at most a quarter full.
pub(crate) fn should_pack(blocks: &[Block], level: Level) -> bool {
    let used: usize = blocks.iter().map(|it| it.body().len()).sum();
    level >= Level::V4 && blocks.len() >= MIN_PACKED_BLOCKS && used <= blocks.len() * BLOCK_SIZE / 4
}

impl Object {
    /// Downloads whatever the object has in the places of the blocks at `indexes`.
    pub fn read(&self, bucket: &dyn Bucket, indexes: Range<u64>) -> Result<Bytes, BucketError> {
        let [start, end] = [indexes.start, indexes.end].map(|it| (it - self.blocks.start) as usize);
        if !self.is_packed() {
            let range = (start * BLOCK_SIZE) as u64..(end * BLOCK_SIZE) as u64;
            return unreadable::get(bucket, &self.key, Some(range));
        }
        // `blocks` may have been cut short where an ancestor's log stops being shared.
        let count = Self::parse(self.key.clone()).map_or(0, |it| it.blocks.count());
        let bytes = unreadable::get(bucket, &self.key, None)?;
        Ok(packed::unpack(&bytes, count, start..end).into())
    }
}
