# K108: an approval's hash leaves out attachments

**Status:** fixed

**Found by** a review of the journal's open points, by a model.

**How it showed.** By reading: the ledger would have run an approval whose attachments or long references differed from the proposal.

**Cause.** Only the operations were hashed.

**Fix.** A proposal that is made from level 5 hashes those too. One from before the raise can still be approved.

**Test.** `an_approval_must_have_its_proposals_attachment_and_may_follow_a_raise`.

**Cost, and what is left.** A batch with a proposal or an approval is read twice.
