# S20: old machines start without a payment just as they reach its holders

**Status:** fixed

**Found by** a scripted simulation, `old_machines_wait_for_voters_that_they_cannot_call_back`, after a change of timeouts moved its timing.

**How it showed.** Three old disks and one that was behind were waiting for two voters that they could not call back. The network healed, and 1.5 ms later they started a view without those voters' payment.

**Cause.** The first message after a caller's handshake erased the commit point that it had given. It had not voted yet, and a candidate already had four votes.

**Fix.** A caller's commit point stands for the grace period after it is reached, as any replica gets in a cold start. Keeping it only until the caller's next testimony was tried, and failed: a replica that testifies and has not voted is no witness. [Listed callers](W281.md) were not exposed, since their watermarks are never forgotten.

**Test.** `old_machines_let_the_callers_vote_whenever_the_network_heals`

**Cost.** A copy's disk that called before its handshake can delay a cold start by half a second.
