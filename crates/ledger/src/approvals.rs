//! The two-person rule: which operations it covers, and the proposals that wait for a second person.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Hash, Position, Timestamp, varint};

use crate::author::take_name;
use crate::codec::{put_short_text, take_array, take_u32};
use crate::{BankStatus, CertificateSerial, Control, Credentials, Holder, Name, Subject};

/// How long a proposal can be approved for.
pub const PROPOSAL_LIFE: Duration = Duration::from_secs(24 * 3600);
/// The most proposals that are open at once. One more makes the oldest lapse.
pub const MAX_PROPOSALS: usize = 1000;

impl Control {
    /// Whether the two-person rule covers this control, which is also whether it may be proposed.
    ///
    /// A control that anything outside the ledger acts on must not be covered, because such code
    /// reads the log without its outcomes.
    pub fn needs_approval(&self) -> bool {
        match *self {
            Self::SetLimit(_)
            | Self::SetOverdraftLimit { .. }
            | Self::SetNetDebitCap { .. }
            | Self::SetAccountRange { .. } => true,
            // These give banks their caps again.
            Self::CloseCycle { .. } | Self::SettleCycle(_) => true,
            Self::BeginLoading { .. } => true,
            Self::SetBankStatus { status, .. } => status == BankStatus::Releasing,
            // Otherwise an operator could let a leaver's or a stolen key back in, and use it.
            Self::SetAccess { is_allowed, .. } => is_allowed,
            Self::RequireApproval { is_required } => !is_required,
            // These stop payments or let them go on, and an emergency cannot wait.
            Self::FreezeAccount { .. }
            | Self::SetFrozen { .. }
            | Self::CloseAccount(_)
            | Self::SetReceiving { .. }
            | Self::WithdrawProposal(_) => false,
            // These concern the cluster, and change no balance or cap.
            Self::Restored(_)
            | Self::GaveUp(_)
            | Self::Open { .. }
            | Self::EndLoading
            | Self::Archived { .. }
            | Self::AcceptArchiveLoss { .. }
            | Self::RecordStore(_)
            | Self::AcceptDisks { .. }
            | Self::DropStore { .. }
            | Self::SetIdWindow(_)
            | Self::MoveHorizon(_)
            | Self::RaiseLevel(_)
            | Self::Members(_)
            | Self::Machines(_)
            | Self::MemberAddress { .. }
            | Self::MemberKey(_)
            | Self::AllowDates { .. } => false,
        }
    }

    /// Whether the two-person rule keeps this control out of the log unless a second operator
    /// [consents](Approvals::has_consent). These can lose payments or admit a machine, but are acted on
    /// without their outcomes, and so can be neither proposed nor logged as refused.
    pub fn needs_consent(&self) -> bool {
        matches!(
            self,
            Self::MemberAddress { .. }
                | Self::MemberKey(_)
                | Self::DropStore { cancel: false, .. }
                | Self::AcceptArchiveLoss { .. }
                | Self::Open { .. }
        )
    }
}

/// A request that waits for a second person.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// The position of its first entry.
    pub position: Position,
    /// How many entries it has.
    pub count: u32,
    /// When it was logged.
    pub time: Timestamp,
    /// Who made it.
    pub proposer: Name,
    pub(crate) certificate: CertificateSerial,
    /// The hash of its operations.
    pub(crate) contents: Hash,
}

/// The state of the two-person rule, as of some log position.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Approvals {
    pub(crate) is_required: bool,
    /// The proposals that have been neither approved nor withdrawn. Some may have lapsed.
    pub(crate) proposals: BTreeMap<Position, Proposal>,
}

impl Approvals {
    /// Whether the rule is in force.
    #[inline]
    pub fn is_required(&self) -> bool {
        self.is_required
    }

    /// The proposals, oldest first.
    pub fn proposals(&self) -> impl Iterator<Item = &Proposal> {
        self.proposals.values()
    }

    /// Leaves out the proposals that have lapsed by `now`.
    pub fn drop_lapsed(&mut self, now: Timestamp) {
        self.proposals.retain(|_, it| now < it.lapses_at());
    }

    pub(crate) fn add(&mut self, proposal: Proposal) {
        self.proposals.insert(proposal.position, proposal);
        if self.proposals.len() > MAX_PROPOSALS {
            self.proposals.pop_first();
        }
    }

    /// Closes the proposal at `position`, if it is open and `is_meant`. Returns whether it was.
    pub(crate) fn close(
        &mut self,
        position: Position,
        now: Timestamp,
        is_meant: impl FnOnce(&Proposal) -> bool,
    ) -> bool {
        let found = self.proposals.get(&position);
        let closes = found.is_some_and(|it| now < it.lapses_at() && is_meant(it));
        if closes {
            self.proposals.remove(&position);
        }
        closes
    }

    /// Withdraws what was proposed by a holder or with a certificate that has now been denied.
    pub(crate) fn withdraw_all_of(&mut self, denied: Subject) {
        self.proposals.retain(|_, proposal| {
            let credentials = Credentials {
                holder: Holder::Operator(Some(proposal.proposer)),
                certificate: Some(proposal.certificate),
            };
            credentials.subjects().all(|it| it != denied)
        });
    }
}

impl Proposal {
    /// The time from which it can no longer be approved.
    pub fn lapses_at(&self) -> Timestamp {
        self.time + PROPOSAL_LIFE
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        for number in [self.position.0, self.count.into(), self.time.0] {
            varint::put(out, number);
        }
        put_short_text(out, self.proposer.as_str());
        out.extend_from_slice(&self.certificate.0);
        out.extend_from_slice(&self.contents.0);
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            position: Position(varint::take(bytes)?),
            count: take_u32(bytes)?,
            time: Timestamp(varint::take(bytes)?),
            proposer: take_name(bytes)?,
            certificate: CertificateSerial(take_array(bytes)?),
            contents: Hash(take_array(bytes)?),
        })
    }
}
