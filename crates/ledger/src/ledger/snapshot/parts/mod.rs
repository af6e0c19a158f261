//! The ledger as checkpoints store it from level 4: in parts, to which each checkpoint adds only
//! what has changed.
//!
//! A *part* is the balances of a range of accounts, or the holds opened in a range of positions.
//! Its bytes are *patches*, end to end, each of which overrides those before it. Merging a part
//! turns its patches into one, and needs no ledger.
//!
//! | Module | Contents |
//! |---|---|
//! | `changes` | What applying records, and how that becomes patches |
//! | `balances`, `holds` | The two kinds of patch |
//! | `first` | The patches of a ledger that has no parts yet |
//! | `rest` | Everything that is in no part |
//! | `load` | Building a ledger from parts, on many threads |
//! | `parse` | Checking that a part can be read, without a ledger |

mod balances;
mod changes;
mod first;
mod holds;
mod load;
pub mod parse;
mod rest;

pub use balances::BalanceMerger;
pub use changes::{Changes, Delta};
pub use first::FirstDelta;
pub use holds::{HoldPart, merge_holds};
pub use load::{AccountsLoader, HoldsLoader};
pub use rest::Rest;
