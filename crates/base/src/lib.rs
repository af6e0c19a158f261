//! The few words that all of mendlog's crates share: positions, hashes, heads, replicas and time.

mod few;
mod head;
pub mod memory;
mod replicas;
mod time;
pub mod varint;

pub use few::Few;
pub use head::{Hash, Head, Position};
pub use replicas::{ReplicaId, ReplicaSet, View};
pub use time::{Instant, Timestamp};
