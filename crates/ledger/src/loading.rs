//! The *loading phase*, in which the operator fills a new ledger with an older system's history.
//!
//! A [loaded](crate::Transfer::loaded) transfer has two times. Its entry has the cluster's time, as
//! any other has, and that is all that the log, the ID window and the archive go by. Its `created_at`
//! is its *kept time*, which is what callers are shown and search by. Kept times never fall along the
//! log, and none is later than its entry. So they also precede every later payment.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Position, Timestamp};

use crate::{Caller, ClientId, RequestId};

/// How far a ledger has got with loading. It only ever moves down this list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LoadingPhase {
    /// No load has begun. One can, while the ledger has no account and has never been restored.
    #[default]
    Unused,
    /// Only the operator writes, and no hold expires.
    Loading,
    /// The ledger was restored while it was loading, or to a point at which it was. It may have been
    /// opened in the entries that were lost, so nothing more can be loaded.
    Interrupted,
    /// The operator has opened the ledger.
    Ended,
}

/// Loaded transfers at consecutive positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoadedStretch {
    /// The position of the first.
    pub first: Position,
    /// The position of the last.
    pub last: Position,
    /// The kept time of the last.
    pub latest: Timestamp,
}

/// The replicated state of the loading phase.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Loading {
    pub(crate) phase: LoadingPhase,
    /// The client that is loading, and the number that its next request must have. A refusal clears
    /// it, so that the requests which were sent behind a bad transfer do not run.
    pub(crate) next: Option<(ClientId, u64)>,
    /// Every loaded transfer that was accepted, in order.
    pub(crate) stretches: Vec<LoadedStretch>,
}

impl Loading {
    /// The client to which a loader hands the phase once it has loaded all that it meant to. It sends nothing.
    pub const FINISHED: ClientId = ClientId(u128::MAX);

    /// Whether the last load has said that it is [finished](Self::FINISHED).
    pub fn is_finished(&self) -> bool {
        self.next == Some((Self::FINISHED, 1))
    }

    /// How far the ledger has got.
    pub fn phase(&self) -> LoadingPhase {
        self.phase
    }

    /// Whether a load has begun and the operator has not opened the ledger.
    #[inline]
    pub fn is_closed(&self) -> bool {
        matches!(
            self.phase,
            LoadingPhase::Loading | LoadingPhase::Interrupted
        )
    }

    /// The only request whose loaded transfers can run now, if there is one.
    pub fn next_request(&self) -> Option<RequestId> {
        self.next.map(|(client, number)| RequestId {
            caller: Caller::Operator,
            client,
            number,
        })
    }

    /// Where the loaded transfers are.
    pub fn stretches(&self) -> &[LoadedStretch] {
        &self.stretches
    }

    /// How many transfers have been loaded.
    pub fn count(&self) -> u64 {
        self.stretches.iter().map(|it| it.last - it.first + 1).sum()
    }

    /// The kept time of the last loaded transfer, or 0.
    pub fn latest(&self) -> Timestamp {
        self.stretches.last().map_or(Timestamp(0), |it| it.latest)
    }

    /// Records a transfer that has been accepted.
    pub(crate) fn add(&mut self, position: Position, time: Timestamp) {
        match self.stretches.last_mut() {
            Some(stretch) if stretch.last + 1 == position => {
                stretch.last = position;
                stretch.latest = time;
            }
            _ => self.stretches.push(LoadedStretch {
                first: position,
                last: position,
                latest: time,
            }),
        }
    }

    /// Appends the records of a snapshot: a header, and then each stretch.
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        let header = (self.phase, self.next, self.stretches.len() as u32);
        header.serialize(out).expect("a Vec takes any write");
        for stretch in &self.stretches {
            stretch.serialize(out).expect("a Vec takes any write");
        }
    }

    /// Reads the header of a snapshot's records, and returns how many stretches follow.
    pub(crate) fn take_header(&mut self, bytes: &mut &[u8]) -> Option<u32> {
        let stretches;
        (self.phase, self.next, stretches) = BorshDeserialize::deserialize(bytes).ok()?;
        let may_have_next = self.phase == LoadingPhase::Loading;
        let is_sound = self.phase != LoadingPhase::Unused && (may_have_next || self.next.is_none());
        is_sound.then_some(stretches)
    }

    /// Reads the next stretch of a snapshot.
    pub(crate) fn take_stretch(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let stretch = LoadedStretch::deserialize(bytes).ok()?;
        let end = self.stretches.last().map_or(Position(0), |it| it.last);
        let is_in_order =
            end < stretch.first && stretch.first <= stretch.last && self.latest() <= stretch.latest;
        is_in_order.then(|| self.stretches.push(stretch))
    }
}
