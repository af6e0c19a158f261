//! The reference model of the two-person rule, written from `ledger.proto`.

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{
    Approvals, Author, BankStatus, Control, Holder, Operation, Outcome, Step, Subject,
};

use crate::seconds;

/// Whether the rule is in force, and the proposals that nothing but time has closed, oldest first.
#[derive(Clone, Default)]
pub(crate) struct ApprovalsModel {
    pub(super) is_required: bool,
    proposals: Vec<Proposed>,
    denied: Vec<Subject>,
}

#[derive(Clone)]
struct Proposed {
    position: Position,
    time: Timestamp,
    author: Author,
    operations: Vec<Operation>,
}

impl ApprovalsModel {
    /// Takes note of an operator's request. Returns, for each operation that must not run, why not.
    pub(crate) fn review(
        &mut self,
        author: Option<Author>,
        (position, time): (Position, Timestamp),
        operations: &[Operation],
        level: Level,
    ) -> Vec<Option<Outcome>> {
        let is_denied = level >= Level::V5
            && author.is_some_and(|it| {
                self.denied.contains(&Subject::Certificate(it.certificate))
                    || self
                        .denied
                        .contains(&Subject::Holder(Holder::Operator(it.name)))
            });
        let of_all = match author.map(|it| (it, it.step)) {
            None | Some((_, Step::Alone)) => {
                let judge =
                    |it| (self.is_required && is_covered(it)).then_some(Outcome::NeedsApproval);
                return operations.iter().map(judge).collect();
            }
            Some((_, Step::Proposes)) if is_denied => Some(Outcome::Proposed),
            Some((_, Step::Approves { .. })) if is_denied => Some(Outcome::NeedsApproval),
            Some((author, Step::Proposes)) => {
                let operations = operations.to_vec();
                self.proposals.push(Proposed {
                    position,
                    time,
                    author,
                    operations,
                });
                self.proposals
                    .drain(..self.proposals.len().saturating_sub(1000));
                Some(Outcome::Proposed)
            }
            Some((author, Step::Approves { proposer, .. })) if author.name == Some(proposer) => {
                Some(Outcome::NeedsApproval)
            }
            Some((_, Step::Approves { proposal, proposer })) => {
                let is_same =
                    |it: &Proposed| it.author.name == Some(proposer) && it.operations == operations;
                self.close(proposal, time, is_same).err()
            }
        };
        vec![of_all; operations.len()]
    }

    /// Takes note of an operator's control that the rule has let through.
    pub(crate) fn control(&mut self, control: Control, time: Timestamp) -> Result<(), Outcome> {
        if let Control::SetAccess {
            subject,
            is_allowed,
        } = control
        {
            self.denied.retain(|&it| it != subject);
            self.denied.extend((!is_allowed).then_some(subject));
        }
        match control {
            Control::RequireApproval { is_required } => self.is_required = is_required,
            Control::WithdrawProposal(position) => return self.close(position, time, |_| true),
            Control::Restored(_) => self.proposals.clear(),
            Control::SetAccess {
                subject,
                is_allowed: false,
            } => self.proposals.retain(|it| {
                subject != Subject::Certificate(it.author.certificate)
                    && subject != Subject::Holder(Holder::Operator(it.author.name))
            }),
            _ => {}
        }
        Ok(())
    }

    /// Whether a replica's answer agrees with the model.
    pub(crate) fn agrees_with(&self, found: &Approvals, now: Timestamp) -> bool {
        let ours = self
            .proposals
            .iter()
            .filter(|it| now < it.time + seconds(24 * 3600))
            .map(|it| (it.position, it.time, it.author.name, it.operations.len()));
        let theirs = found
            .proposals()
            .map(|it| (it.position, it.time, Some(it.proposer), it.count as usize));
        self.is_required == found.is_required() && ours.eq(theirs)
    }

    fn close(
        &mut self,
        position: Position,
        time: Timestamp,
        is_same: impl Fn(&Proposed) -> bool,
    ) -> Result<(), Outcome> {
        let is_open =
            |it: &Proposed| it.position == position && time < it.time + seconds(24 * 3600);
        let nth = self
            .proposals
            .iter()
            .position(|it| is_open(it) && is_same(it));
        self.proposals.remove(nth.ok_or(Outcome::ProposalNotOpen)?);
        Ok(())
    }
}

fn is_covered(operation: &Operation) -> bool {
    let Operation::Control(control) = operation else {
        return true;
    };
    matches!(
        control,
        Control::SetLimit(_)
            | Control::SetOverdraftLimit { .. }
            | Control::SetNetDebitCap { .. }
            | Control::SetAccountRange { .. }
            | Control::CloseCycle { .. }
            | Control::SettleCycle(_)
            | Control::BeginLoading { .. }
            | Control::SetBankStatus {
                status: BankStatus::Releasing,
                ..
            }
            | Control::SetAccess {
                is_allowed: true,
                ..
            }
            | Control::RequireApproval { is_required: false }
    )
}
