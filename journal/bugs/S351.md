# S351: a busy bank's Rust client cannot catch up while answers are slow

**Status:** fixed

**How it showed.** A bank that sent 286,000 transfers a second fell seconds behind and stayed there, while the primary's queue was empty.

**Cause.** A stream had at most 40,000 transfers in flight, so it carried 40,000 in each answer's time, whatever the cluster had to spare.

**Fix.** The limit is what the stream was lately answered in 400 ms, from 40,000 to 160,000. [The journal](../failing-at-the-peak.md#the-lasting-bad-state-traced) has the figures.

**Test.** `a_busy_bank_makes_up_for_a_pause_although_answers_stay_slow`.
