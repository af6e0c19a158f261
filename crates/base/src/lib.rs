//! Basic types that all of mendlog's crates share: log positions, hashes, heads, replica numbers,
//! views and time, plus a few small utilities.

#![warn(missing_docs)]

mod few;
pub mod hash_table;
mod head;
pub mod lanes;
mod level;
mod machine;
pub mod memory;
pub mod radix;
mod replicas;
mod roster;
mod time;
mod token_bucket;
pub mod varint;
pub mod x86_v3;

pub use few::Few;
pub use head::{Hash, Head, Position};
pub use level::Level;
pub use machine::{MachineId, Machines};
pub use replicas::{ReplicaId, ReplicaSet, View};
pub use roster::{Addresses, MemberId, MemberSet, Roster, RosterError};
pub use time::{Instant, Timestamp};
pub use token_bucket::{Rate, TokenBucket};
