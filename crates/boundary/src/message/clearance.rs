//! What replicas tell each other in order to clear a view to serve. `fencing` sends and judges it.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::{BucketId, Home, Place};
use mendlog_base::View;

/// Identifies one election. A view's number does not, since old disks use the numbers again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ElectionId {
    pub view: View,
    /// The exclusive or of the voters' boot IDs.
    pub voters: u64,
}

/// One process's account of whether it may serve, and of what it knows that bears on that.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Clearance {
    /// The sender's view, once that is cleared or its log is known to extend the sender's own.
    pub election: Option<ElectionId>,
    /// Whether that view is cleared to serve.
    pub is_cleared: bool,
    /// Whether this process has ever been caught up in a cleared view.
    pub has_served: bool,
    /// How often an unchecked store has turned out to contradict the log. Each time, every process
    /// forgets that it has served.
    pub revocations: u32,
    /// The length in blocks of the longest log that a store is known to have contradicted.
    pub halted_at: Option<u64>,
    /// Always false, and ignored. In wire version 12, an operator could accept the log in spite of that.
    pub are_disks_accepted: bool,
    /// The name of each store in the sender's settings, and its answer about the view's log. Once the
    /// view is cleared, `Checked` or `Agrees` marks each store that any replica has checked since the cold start.
    pub stores: Vec<(String, Verdict)>,
    /// The names of the stores that the operator has waived for this cold start.
    pub waived: Vec<String>,
    /// In a cleared view, the names of the sender's unchecked stores. Otherwise, those that it has
    /// found to contradict the log, and has not compared with a later view's.
    pub owed: Vec<String>,
}

/// Says which clearance a [`Clearance`] is about, so that a late revocation does not end a newer one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClearanceNames {
    /// The view of the cold start from which the sender's clearance descends.
    pub cold_start: Option<ElectionId>,
    /// The `cold_start` of the process that made the last revocation, if that is known.
    pub revoked_start: Option<ElectionId>,
    /// The last cleared view that this revocation is known to have ended.
    pub revoked_view: Option<ElectionId>,
}

/// Where a replica in a cold start runs, and where its stores say that the voters live.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Whereabouts {
    /// Where the sender runs, if it has addresses.
    pub place: Option<Place>,
    /// The tokens of the homes that its disk has had.
    pub tokens: Vec<u64>,
    /// The name of each store that it has read, with each voter's latest home there.
    pub homes: Vec<(String, Vec<Home>)>,
}

/// What one store has told one replica about the log of a cold start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// Nothing yet.
    #[default]
    Asking,
    /// The store cannot be reached, or what it lists cannot be read.
    Failing,
    /// The store holds no ledger.
    Empty,
    /// The store holds another ledger.
    Foreign,
    /// The store holds some of this ledger, but has lost its identity object.
    Unidentified,
    /// The store with this ID holds nothing that the log lacks.
    Agrees(BucketId),
    /// The store, whose ID is given if it has one, holds entries that the log lacks.
    Contradicts(Option<BucketId>),
    /// The store agrees, but the replica has moved, and could not record its new addresses there.
    Unrecorded,
    /// The replica has not moved, but cannot compare the log. Wire version 12 has `Asking` for this.
    Uncompared,
    /// In a cleared view: the store agreed, and was given the twin object with the number `mark`. Wire
    /// version 12 has `Agrees` for this.
    Checked { id: BucketId, mark: u64 },
}

impl Verdict {
    /// The nearest answer that the previous release can decode.
    pub fn in_wire_12(self) -> Self {
        match self {
            Self::Uncompared => Self::Asking,
            Self::Checked { id, .. } => Self::Agrees(id),
            older => older,
        }
    }

    /// The ID of a store that has been compared with the log.
    pub fn id(self) -> Option<BucketId> {
        match self {
            Self::Agrees(id) => Some(id),
            Self::Contradicts(id) => id,
            _ => None,
        }
    }
}
