//! Keeps in memory the blocks that a restore has downloaded.
//!
//! The planner and the checker each follow the log after the checkpoint several times, and share no
//! logic. Without this, each of those passes would download that log again.
//!
//! Only the answer to a get of a data object is kept, and only if every block in it is intact. So a
//! read that is repeated because of damage always reaches the bucket, as do listings and all metadata.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_store::{BLOCK_SIZE, Block, packed};
use parking_lot::Mutex;

use crate::{Bucket, BucketError, Object, PutMode, Task};

/// The memory that some buckets' downloads share. Once it is full, nothing more is kept, since a pass
/// would otherwise evict what the next pass reads first.
#[derive(Clone)]
pub struct DownloadCache(Arc<Mutex<State>>);

struct State {
    /// How many more bytes may be kept.
    room: u64,
    /// The pieces of each object, by the bucket's name and the key.
    objects: BTreeMap<(String, String), Vec<Piece>>,
}

/// Some bytes of an object, and where in it they begin.
struct Piece {
    offset: u64,
    bytes: Bytes,
}

struct CachedBucket {
    bucket: Arc<dyn Bucket>,
    cache: DownloadCache,
}

impl DownloadCache {
    /// An empty cache, of at most this many bytes.
    pub fn new(room: u64) -> Self {
        let objects = BTreeMap::new();
        Self(Arc::new(Mutex::new(State { room, objects })))
    }

    /// A handle on `bucket` whose gets go through this cache.
    pub fn around(&self, bucket: Arc<dyn Bucket>) -> Arc<dyn Bucket> {
        let cache = self.clone();
        Arc::new(CachedBucket { bucket, cache })
    }

    /// Keeps nothing more, because what follows is read only once.
    pub fn stop_growing(&self) {
        self.0.lock().room = 0;
    }

    /// Frees the memory, and keeps nothing more.
    pub fn close(&self) {
        self.stop_growing();
        self.0.lock().objects.clear();
    }
}

impl Piece {
    /// The bytes in `range`, if they are all here. A packed object is read whole, with no range.
    fn slice(&self, range: &Option<Range<u64>>) -> Option<Bytes> {
        let Some(range) = range else {
            return Some(self.bytes.clone());
        };
        let start = range.start.checked_sub(self.offset)? as usize;
        let end = range.end.checked_sub(self.offset)? as usize;
        (start <= end && end <= self.bytes.len()).then(|| self.bytes.slice(start..end))
    }

    /// Whether these are intact blocks, each in its place in `object`, and each the next one's parent.
    fn is_intact_in(&self, object: &Object) -> bool {
        let count = (object.blocks.end - object.blocks.start) as usize;
        let bytes = match object.is_packed() {
            true => packed::unpack(&self.bytes, count, 0..count).into(),
            false => self.bytes.clone(),
        };
        let first = object.blocks.start + self.offset / BLOCK_SIZE as u64;
        let mut parent = None;
        let mut end = first;
        for chunk in bytes.chunks(BLOCK_SIZE) {
            let Ok(block) = Block::verify(bytes.slice_ref(chunk)) else {
                return false;
            };
            if block.address().index() != end || parent.is_some_and(|it| it != block.parent()) {
                return false;
            }
            parent = Some(block.hash());
            end += 1;
        }
        match end == object.blocks.end {
            true => parent == Some(object.root),
            false => end > first && !object.is_packed(),
        }
    }
}

impl CachedBucket {
    fn name_of(&self, key: &str) -> (String, String) {
        (self.bucket.name().to_owned(), key.to_owned())
    }
}

impl Bucket for CachedBucket {
    fn name(&self) -> &str {
        self.bucket.name()
    }

    fn run_concurrently(&self, tasks: Vec<Task<'_>>) {
        self.bucket.run_concurrently(tasks);
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        // The read-back that follows must see what the bucket has.
        self.cache.0.lock().objects.remove(&self.name_of(key));
        self.bucket.put(key, bytes, mode)
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let object = Object::parse(key.to_owned()).filter(|it| it.is_packed() == range.is_none());
        let Some(object) = object else {
            return self.bucket.get(key, range);
        };
        let name = self.name_of(key);
        let kept = |pieces: &Vec<Piece>| pieces.iter().find_map(|it| it.slice(&range));
        if let Some(bytes) = self.cache.0.lock().objects.get(&name).and_then(kept) {
            return Ok(bytes);
        }
        let piece = Piece {
            offset: range.as_ref().map_or(0, |it| it.start),
            bytes: self.bucket.get(key, range)?,
        };
        let bytes = piece.bytes.clone();
        let size = bytes.len() as u64;
        let may_fit = self.cache.0.lock().room >= size;
        if may_fit && piece.is_intact_in(&object) {
            let mut state = self.cache.0.lock();
            state.room = state.room.saturating_sub(size);
            state.objects.entry(name).or_default().push(piece);
        }
        Ok(bytes)
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        self.bucket.list(prefix, after, limit)
    }
}
