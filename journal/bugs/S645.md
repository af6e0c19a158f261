# S645: a rehearsal could not be compared once the shared operator was denied

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After the last step of the two-person rule, `compare --drill --drill-certs` failed with "access denied".

**Cause.** The rehearsal has the ledger's denials, and the command always called it as `operator`.

**Fix.** If the drill does not answer `operator`, the command has the drill's CA issue a certificate for `operator-drill`. The first attempt did that only after a clear denial, and failed, because a refused handshake did not always give one.

**Tests.** `a_drill_is_compared_although_the_ledger_denies_the_shared_operator`.
