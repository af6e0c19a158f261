//! Applies the two-person rule to an operator's request, before any of it runs.

use std::ops::Range;

use mendlog_base::Hash;

use super::transfer_ids::NewIds;
use crate::{
    Applied, Approvals, Author, EntryContext, Ledger, Outcome, Posting, Prepared, PreparedBatch,
    Proposal, Step,
};

/// A request that proposes or approves: its author, and a hash of its operations.
pub struct JointRequest {
    author: Author,
    contents: blake3::Hasher,
}

impl JointRequest {
    /// Begins a request of this author. Returns `None` if the author acts alone.
    pub fn of(author: Author) -> Option<Self> {
        (author.step != Step::Alone).then(|| Self {
            author,
            contents: blake3::Hasher::new(),
        })
    }

    /// Adds the request's next encoded operation.
    pub fn push(&mut self, operation: &[u8]) {
        self.contents
            .update(&[operation.len() as u8])
            .update(operation);
    }

    /// Whether its operations must be [prepared as proposed](PreparedBatch::push_proposed).
    pub fn is_proposal(&self) -> bool {
        self.author.step == Step::Proposes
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
        let contents = Hash::from(joint.contents.finalize());
        match (joint.author.step, joint.author.name) {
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
                let is_same = |it: &Proposal| it.proposer == proposer && it.contents == contents;
                let was_open = self.approvals.close(proposal, first.time, is_same);
                (!was_open).then_some(Outcome::ProposalNotOpen)
            }
            _ => Some(Outcome::NeedsApproval),
        }
    }

    /// Like [`Self::apply_from`], but runs nothing, and gives each operation `outcome`. A transfer
    /// whose ID may have been used is told that instead, as with any other refusal.
    #[cold]
    pub fn withhold(
        &mut self,
        operations: &[Prepared],
        first: EntryContext,
        taken: &[bool],
        outcome: Outcome,
        mut emit: impl FnMut(Applied),
    ) {
        let mut ids = NewIds::default();
        for (nth, operation) in operations.iter().enumerate() {
            let position = first.position + nth as u64;
            let mut posting = Posting::from(outcome);
            if let Prepared::Transfer(transfer) = operation {
                let doubt = self.check_is_new(first, transfer, taken[nth]).err();
                posting.outcome = doubt.unwrap_or(outcome);
                posting.keeps_id = self.note_id(transfer, first.time, posting.outcome, &mut ids);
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
        self.id_use
            .add(first.caller, first.time, ids.undated, ids.has_dated_random);
    }
}
