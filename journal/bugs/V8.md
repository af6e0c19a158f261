# V8: five seats with two down cannot replace either

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Three of five seats served, and two standbys were whole, but `member replace` refused with no advice, even with `--force`.

**Cause.** A replacement demanded enough other seats for a cold start, which is four of five, even if the leaver was already down.

**Fix.** If every leaver is down, a serving majority may force the change, and the refusal says so. It is not the default, since a leaver that is only down could have come back for a cold start, and a retired one cannot. The guard protects availability alone: a crash just after an accepted change gives the same state.

Two leads from the same test were fixed with it. A replica kept its peers' gossip by place, so a new holder showed the last one's state until it spoke. The status now leaves out gossip from an earlier holder. And a restore makes founders again, whose certificates the runbook has had denied, so no quorum may form. A plan cannot tell whose serial numbers those are, and lifting the denials would let stolen keys back in, so it names the founders that need new certificates.

**Test.** `five_seats_can_replace_two_dead_members_if_that_is_forced`, `a_new_standby_does_not_inherit_a_removed_members_status`, `a_restore_says_that_replaced_founders_need_new_certificates`.

**Cost.** A power cut during a forced change can need `mendlog recover`.
