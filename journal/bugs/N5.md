# N5: a denied operator's proposal can be granted

**Status:** fixed

**Found by** an independent test of the scheme's rules, by a model.

**How it showed.** A proposal that followed its maker's denial in the same batch stayed open, and moved money when it was granted.

**Cause.** A denial withdrew only the proposals that existed.

**Fix.** From level 5 the ledger opens no proposal for a denied author, and a denied author's approval gets `NEEDS_APPROVAL`.

**Test.** `a_request_that_follows_its_authors_denial_neither_proposes_nor_approves`.

**Cost, and what is left.** It needs the raise.
