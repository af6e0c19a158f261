# W160: the runbook's cure for a copy's watermark does not end the wait

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A machine that had run a copy of the cluster held up a cold start. The runbook said to delete its watermark file, and the cluster still waited afterwards.

**Cause.** Since [T17](T17.md) the other disks note that watermark, and the runbook had not been changed.

**Fix.** The wait stays, and the runbook now gives the way out that works: a plan, which keeps every real payment.

Withdrawing a watermark when its machine comes back without one was rejected, since two histories look alike. In one, the operator deleted a copy's watermark. In the other, the watermark was true, the other machines were rolled back, and this one was reinstalled and given the founding file, as the manual advises. Serving in the second loses payments in silence.

**Test.** `a_plan_ends_the_wait_for_a_copys_watermark_and_keeps_every_payment`. Only documents changed, so it never failed.

**Cost.** That mistake takes a recovery.
