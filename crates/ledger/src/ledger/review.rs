//! Applies the two-person rule to an operator's request, before any of it runs.

use std::ops::Range;

use mendlog_base::{Hash, Level};

use super::are_linked;
use crate::id_use::NewIds;
use crate::{
    Annex, Applied, Approvals, Author, CertificateSerial, Control, Credentials, EntryContext,
    Holder, Ledger, Name, Operation, Outcome, Posting, Prepared, PreparedBatch, Proposal, Step,
    Withheld,
};

/// A request that proposes or approves: its author, and a hash of its operations.
pub struct JointRequest {
    author: Author,
    contents: blake3::Hasher,
    annexes: blake3::Hasher,
}

impl JointRequest {
    /// Begins a request of this author. Returns `None` if the author acts alone.
    pub fn of(author: Author) -> Option<Self> {
        (author.step != Step::Alone).then(|| Self::new(author))
    }

    fn new(author: Author) -> Self {
        Self {
            author,
            contents: blake3::Hasher::new(),
            annexes: blake3::Hasher::new_derive_key("mendlog proposal with annexes"),
        }
    }

    /// Adds the request's next encoded operation.
    pub fn push(&mut self, operation: &[u8]) {
        self.contents
            .update(&[operation.len() as u8])
            .update(operation);
    }

    /// Adds the annex of the request's next operation, even if that is empty.
    pub fn push_annex(&mut self, annex: Annex) {
        for field in [annex.long_reference.as_bytes(), annex.attachment] {
            self.annexes
                .update(&(field.len() as u32).to_le_bytes())
                .update(field);
        }
    }

    /// The hash that ties an approval to a proposal that was made at `level`.
    fn hash(&self, level: Level) -> Hash {
        let operations = self.contents.finalize();
        if level < Level::V5 {
            return operations.into();
        }
        self.annexes
            .clone()
            .update(operations.as_bytes())
            .finalize()
            .into()
    }

    /// The hashes that a proposal of only this control has, below level 5 and from then on.
    fn hashes_of(control: Control) -> [Hash; 2] {
        let mut request = Self::new(Author::unnamed(CertificateSerial([0; 20])));
        let mut operation = Vec::new();
        Operation::Control(control).encode(&mut operation);
        request.push(&operation);
        request.push_annex(Annex::NONE);
        [Level::V4, Level::V5].map(|it| request.hash(it))
    }

    /// Whether its operations must be [prepared as proposed](PreparedBatch::push_proposed).
    pub fn is_proposal(&self) -> bool {
        self.author.step == Step::Proposes
    }
}

impl Approvals {
    /// Whether the operator with this name may change the cluster's members or stores. Under the rule, another
    /// must have proposed to lift it. That gives no power that approving the proposal would not, and leaves the
    /// rule in force. Drop the lapsed proposals first.
    pub fn has_consent(&self, name: Option<Name>) -> bool {
        let lifts = JointRequest::hashes_of(Control::RequireApproval { is_required: false });
        let is_consent = |it: &Proposal| {
            lifts.contains(&it.contents) && name.is_some_and(|name| name != it.proposer)
        };
        !self.is_required || self.proposals().any(is_consent)
    }
}

impl Ledger {
    /// The state of the two-person rule.
    #[inline]
    pub fn approvals(&self) -> &Approvals {
        &self.approvals
    }

    /// Opens or closes the proposal that an operator's request concerns, if any. Returns the outcome
    /// with which to [withhold](Self::withhold) the request, or `None` if it is to be applied.
    ///
    /// A request of controls is applied although some of them need approval, and those are marked in
    /// `taken`. The others must take effect, since some are acted on without reading their outcomes.
    pub fn review(
        &mut self,
        batch: &PreparedBatch,
        request: Range<usize>,
        first: EntryContext,
        joint: Option<&JointRequest>,
        taken: &mut [bool],
    ) -> Option<Outcome> {
        let operations = &batch.operations[request];
        match joint {
            Some(joint) => self.review_joint(joint, first, operations.len()),
            None if !self.approvals.is_required => None,
            None if !matches!(operations[0], Prepared::Control(_)) => Some(Outcome::NeedsApproval),
            None => {
                for (operation, is_refused) in operations.iter().zip(taken) {
                    *is_refused |= batch
                        .control(operation)
                        .is_some_and(|it| it.needs_approval());
                }
                None
            }
        }
    }

    fn review_joint(
        &mut self,
        joint: &JointRequest,
        first: EntryContext,
        count: usize,
    ) -> Option<Outcome> {
        let contents = joint.hash(self.level);
        // A request that was already on its way can follow its author's denial in the log.
        let is_denied = self.level >= Level::V5
            && self.denials.covers(Credentials {
                holder: Holder::Operator(joint.author.name),
                certificate: Some(joint.author.certificate),
            });
        match (joint.author.step, joint.author.name) {
            (Step::Proposes, Some(_)) if is_denied => Some(Outcome::Proposed),
            (Step::Approves { .. }, _) if is_denied => Some(Outcome::NeedsApproval),
            (Step::Proposes, Some(proposer)) => {
                self.approvals.add(Proposal {
                    position: first.position,
                    count: count as u32,
                    time: first.time,
                    proposer,
                    certificate: joint.author.certificate,
                    contents,
                });
                Some(Outcome::Proposed)
            }
            (Step::Approves { proposal, proposer }, Some(approver)) if approver != proposer => {
                let hashes = [contents, joint.hash(Level::V4)];
                let is_same =
                    |it: &Proposal| it.proposer == proposer && hashes.contains(&it.contents);
                let was_open = self.approvals.close(proposal, first.time, is_same);
                (!was_open).then_some(Outcome::ProposalNotOpen)
            }
            (Step::Alone | Step::Proposes | Step::Approves { .. }, _) => {
                Some(Outcome::NeedsApproval)
            }
        }
    }

    /// Like [`Self::apply_from`], but runs nothing, and gives the outcomes of `withheld`. A transfer
    /// whose ID may have been used is told that instead, as with any other refusal.
    #[cold]
    pub fn withhold(
        &mut self,
        operations: &[Prepared],
        first: EntryContext,
        taken: &[bool],
        withheld: impl Into<Withheld>,
        mut emit: impl FnMut(Applied),
    ) {
        let withheld = withheld.into();
        let chains = operations.chunk_by(are_linked);
        let outcomes = chains.flat_map(|chain| withheld.outcomes_of(chain));
        let mut ids = NewIds::default();
        let unused = self.unused_ids(first.caller, operations, first.time);
        for (nth, (operation, outcome)) in operations.iter().zip(outcomes).enumerate() {
            let position = first.position + nth as u64;
            let mut posting = Posting::from(outcome);
            if let Prepared::Transfer(transfer) = operation {
                let doubt = self.check_is_new(first, transfer, taken[nth]).err();
                posting.outcome = doubt.unwrap_or(outcome);
                if let Some(refusal) = unused.refusal(nth).filter(|_| !taken[nth]) {
                    posting.outcome = refusal;
                }
                posting.keeps_id = self.note_id(
                    transfer,
                    first,
                    posting.outcome,
                    self.lasting_dating(first.caller, transfer, first.time),
                    unused.is_at_limit,
                    &mut ids,
                );
            }
            let owners = self.owners(operation, &posting);
            emit(Applied {
                position,
                operation,
                posting,
                owners,
            });
            self.applied = position;
        }
        self.note_request_ids(first, operations, ids);
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::{Position, Timestamp};

    use super::*;
    use crate::{Caller, Subject};

    const FIRST: EntryContext = EntryContext {
        caller: Caller::Operator,
        time: Timestamp(1),
        position: Position(7),
    };

    fn ledger_at(level: Level) -> Ledger {
        let mut ledger = Ledger::new(1);
        ledger.set_level(level);
        ledger
    }

    fn review(ledger: &mut Ledger, name: &str, step: Step, attachment: &[u8]) -> Option<Outcome> {
        let author = Author {
            certificate: CertificateSerial([1; 20]),
            name: Name::new(name.as_bytes()),
            step,
        };
        let mut joint = JointRequest::of(author).unwrap();
        joint.push(b"a transfer");
        joint.push_annex(Annex {
            long_reference: "",
            attachment,
        });
        ledger.review_joint(&joint, FIRST, 1)
    }

    fn approve(ledger: &mut Ledger, name: &str, attachment: &[u8]) -> Option<Outcome> {
        let step = Step::Approves {
            proposal: FIRST.position,
            proposer: Name::new(b"alice").unwrap(),
        };
        review(ledger, name, step, attachment)
    }

    fn deny(ledger: &mut Ledger, name: &str) {
        let subject = Subject::Holder(Holder::Operator(Name::new(name.as_bytes())));
        ledger.run_control(
            FIRST,
            Control::SetAccess {
                subject,
                is_allowed: false,
            },
        );
    }

    #[test]
    fn a_request_that_follows_its_authors_denial_neither_proposes_nor_approves() {
        let ledger = &mut ledger_at(Level::V5);
        review(ledger, "alice", Step::Proposes, b"");
        deny(ledger, "bob");
        assert_eq!(approve(ledger, "bob", b""), Some(Outcome::NeedsApproval));
        assert_eq!(approve(ledger, "carol", b""), None);

        deny(ledger, "alice");
        review(ledger, "alice", Step::Proposes, b"");
        assert_eq!(
            approve(ledger, "carol", b""),
            Some(Outcome::ProposalNotOpen)
        );
    }

    #[test]
    fn an_approval_must_have_its_proposals_attachment_and_may_follow_a_raise() {
        let ledger = &mut ledger_at(Level::V4);
        review(ledger, "alice", Step::Proposes, b"invoice");
        ledger.set_level(Level::V5);
        assert_eq!(approve(ledger, "bob", b"invoice"), None);

        review(ledger, "alice", Step::Proposes, b"invoice");
        for other in [&b""[..], b"another"] {
            assert_eq!(
                approve(ledger, "bob", other),
                Some(Outcome::ProposalNotOpen)
            );
        }
        assert_eq!(approve(ledger, "bob", b"invoice"), None);
    }
}
