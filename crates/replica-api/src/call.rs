//! The calls that a host passes to a replica, and their replies.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Instant, Position, ReplicaId, Timestamp};
use mendlog_ledger::{Caller, Request};
use mendlog_state::feed::TailChunk;
use mendlog_state::{Answer, Query, Repeat, WriteAnswer};

/// The host's two clocks, read at the same moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// The monotonic clock, which never goes back.
    pub instant: Instant,
    /// The wall clock, which may jump either way.
    pub wall: Timestamp,
}

/// The machine's monotonic clock, which keeps running between one process and the next.
#[derive(Clone, Copy, Debug)]
pub struct Uptime {
    /// Identifies the clock. It must differ between machines, and change at every reboot.
    pub clock: u64,
    /// How many nanoseconds that clock is ahead of [`Now::instant`].
    pub offset: i64,
}

impl Uptime {
    /// What the machine's clock reads at `instant`, in nanoseconds.
    pub fn at(self, instant: Instant) -> u64 {
        instant.0.saturating_add_signed(self.offset)
    }
}

/// The host's ID for a call. It must not be reused while the process runs.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct CallToken(pub u64);

/// A request from a client. Each call gets exactly one reply. The reply comes within
/// [`Tuning::call_timeout`](crate::Tuning::call_timeout), except for `StateHash` and `Scrub`, which
/// may take longer.
#[derive(Clone, Debug)]
pub enum Call {
    /// Logs and applies a request, at most once however often it is sent.
    Write(Request),
    /// Like `Write`, from a caller that names an incarnation, so as to pass a restore's fence.
    WriteInIncarnation(Request, u64),
    /// Like `Write`, for a request that denies certificates. It gets [`Reply::NoQuorum`] unless enough
    /// voters present others. If the denials change before it is logged, it is no longer forwarded, and
    /// gets [`Reply::DenialsChanged`].
    Deny(Request, crate::Presented),
    /// Looks up a request's first answer, linearizably, and logs nothing.
    FirstAnswer(Request),
    /// Runs a linearizable query.
    Read(Caller, Query),
    /// Waits for applied entries after a position, to serve a feed. The entries returned are
    /// committed, but this replica may be behind the primary. See
    /// [`StateMachine::read_tail`](mendlog_state::StateMachine::read_tail).
    Tail(Option<Position>),
    /// Asks how long this replica's link makes a message wait, and measures that again for the next
    /// such call.
    LinkDelay,
    /// Hashes this replica's state, so that it can be compared with another's.
    StateHash,
    /// Verifies every block on this replica's disk now, and repairs the damaged ones.
    Scrub,
    /// Gives this replica the operator's decision on a [`Wait`](crate::Wait). It needs no view.
    EndWait(crate::Decision),
    /// Has the primary hand over to this backup, or else to the best placed one.
    HandOver(Option<ReplicaId>),
    /// Has the primary log a change of the members.
    ChangeMembers(crate::MemberChange),
}

/// The successful result of a [`Call`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The position and outcomes of a write.
    Written(WriteAnswer),
    /// Like `Written`, for transfers with outcomes that [hide their first ones](WriteAnswer::repeats).
    /// Each of those is explained.
    /// The last field has what the repeated sweeps moved then.
    Repeated(WriteAnswer, Vec<Repeat>, mendlog_state::Moved),
    /// An answer to [`Call::Deny`]. The request itself may have made the change.
    DenialsChanged,
    /// An answer to [`Call::Deny`]. This call has logged nothing, but an earlier one may have.
    NoQuorum(crate::NoQuorum),
    /// The answer to [`Call::FirstAnswer`] if the request had not run when the call began.
    NeverRan,
    /// The result of a query.
    Read(Answer),
    /// The next entries, or `None` if none were applied before the wait ended, normally after a
    /// second.
    Tail(Option<TailChunk>),
    /// The answer to [`Call::LinkDelay`]. It is zero on a standby, for which no payment waits.
    LinkDelay(std::time::Duration),
    /// The hash of the state after the entry at this position.
    StateHash(Position, Hash),
    /// What a scrub found.
    Scrubbed(ScrubReport),
    /// The answer to [`Call::HandOver`]: the successor, or `None` if nothing has changed.
    HandedOver(Option<ReplicaId>),
    /// The answer to [`Call::ChangeMembers`]: the roster that will be logged, unless the view ends first.
    MembersProposed(Result<mendlog_base::Roster, crate::MemberRefusal>),
    /// The answer to [`Call::EndWait`].
    WaitEnded {
        /// False if this replica had no such wait, so that nothing has changed.
        was_waiting: bool,
    },
    /// The answer to [`Call::EndWait`] under the two-person rule, until another operator has sent the same.
    NeedsSecondOperator,
}

impl Reply {
    /// The position and outcomes, if this answers a write.
    #[inline]
    pub fn receipt(&self) -> Option<&WriteAnswer> {
        match self {
            Self::Written(receipt) | Self::Repeated(receipt, ..) => Some(receipt),
            _ => None,
        }
    }
}

/// How many blocks a scrub checked, found damaged and repaired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubReport {
    /// How many blocks were read and checked against their hashes.
    pub checked: u64,
    /// How many blocks were found to be damaged.
    pub damaged: u64,
    /// How many damaged blocks were repaired.
    pub repaired: u64,
}

impl std::ops::AddAssign for ScrubReport {
    fn add_assign(&mut self, other: Self) {
        self.checked += other.checked;
        self.damaged += other.damaged;
        self.repaired += other.repaired;
    }
}

impl std::ops::Sub for ScrubReport {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            checked: self.checked - earlier.checked,
            damaged: self.damaged - earlier.damaged,
            repaired: self.repaired - earlier.repaired,
        }
    }
}
