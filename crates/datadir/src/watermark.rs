//! The *watermark*: a point that the log is known to have committed, which a machine keeps away from
//! its data disk. See `docs/design/cold-start.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Head;

use crate::Founding;

/// What a machine remembers of its ledger's log, whichever disk it is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermark {
    /// The only founding to which it applies. A plan begins another.
    pub founding: Founding,
    /// A commit point that a majority has recorded.
    pub head: Head,
    /// An earlier watermark that a running cluster's log was found to lack.
    pub lost: Option<Head>,
}

/// The contents of the `shortfall` note: a watermark for which a cold start is waiting. Through it a
/// plan, which reads only the data disks, learns that they are old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shortfall {
    /// The founding whose start is waiting.
    pub founding: Founding,
    /// The watermark.
    pub head: Head,
    /// Whether a log goes that far, but with other entries.
    pub is_forked: bool,
}
