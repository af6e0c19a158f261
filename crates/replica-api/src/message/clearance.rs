//! What replicas tell each other in order to clear a view to serve. `fencing` sends and judges it.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::{Addresses, BucketId};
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
    /// How often a store has turned out to contradict the log. Each time, every process
    /// forgets that it has served.
    pub revocations: u32,
    /// The length in blocks of the longest log that a store is known to have contradicted.
    pub halted_at: Option<u64>,
    /// Always false, and ignored. In wire version 12, an operator could accept the log in spite of that.
    pub are_disks_accepted: bool,
    /// The name of each store in the sender's settings, and its answer about the view's log.
    pub stores: Vec<(String, Verdict)>,
    /// Always empty, and ignored. In wire version 13, an operator could waive stores.
    pub waived: Vec<String>,
    /// The stores that the sender has found to contradict the log, and has not compared with a later view's.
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

/// Where a replica of wire version 13 runs, which no longer counts. Its bytes are still decoded.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AddressStatus {
    pub place: Option<Place>,
    /// The tokens of its disk's homes. That version ignores them if there is no `place`.
    pub tokens: Vec<u64>,
    /// Each voter's place and token, by store.
    pub homes: Vec<(String, Vec<(Place, u64)>)>,
}

/// A replica's addresses, and its machine.
type Place = (Addresses, Option<u64>);

impl AddressStatus {
    /// Carries a [`Clearance::election`] where wire version 13 does not look for it.
    pub fn hiding(election: Option<ElectionId>) -> Self {
        let tokens = election.map_or(Vec::new(), |it| vec![it.view.0, it.voters]);
        Self {
            tokens,
            ..Self::default()
        }
    }

    /// The reverse of [`Self::hiding`].
    pub fn hidden_election(&self) -> Option<ElectionId> {
        let (None, &[view, voters]) = (&self.place, &self.tokens[..]) else {
            return None;
        };
        let view = View(view);
        Some(ElectionId { view, voters })
    }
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
    /// Only wire version 13 sends this, for a replica that has moved.
    Unrecorded,
    /// The replica cannot compare the log.
    Uncompared,
    /// Only wire version 13 sends this, for `Agrees` in a cleared view.
    Checked { id: BucketId, mark: u64 },
}

impl Verdict {
    /// The ID of a store that has been compared with the log.
    pub fn id(self) -> Option<BucketId> {
        match self {
            Self::Agrees(id) => Some(id),
            Self::Contradicts(id) => id,
            _ => None,
        }
    }
}
