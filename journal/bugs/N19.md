# N19: an open hold is called expired

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** After a chain of a post and a void failed, `why_not_open` said "expired" of a hold that could still be posted.

**Cause.** A default arm, in all three clients.

**Fix.** They say so only if the expiry or the deadline came before the refusal, and otherwise give no cause.

**Test.** The conformance case "a hold that only a failed chain had closed is not called expired".

**Cost, and what is left.** One more read, if the hold was open at the refusal.
