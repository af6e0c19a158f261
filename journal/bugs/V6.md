# V6: a second restore undoes a denial, and nothing asks

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A restore to a position undid a denial and a freeze, and was never opened. A second restore to that position named nothing, a plain `open` succeeded, and the denied bank paid. A recovery of the closed ledger lost the question too, and so did going back to 0.4.0.

**Cause.** The planner took an earlier plan's losses as answered if the ledger was open *at the cut*, which was before that plan. And `open` reads only the newest plan's entry, which 0.4.0's replicas do not read at all.

**Fix.** The planner asks whether the chosen log is open at its end. It also walks back over every plan since the ledger was last open, and carries their questions into its own entry, since the sources may no longer hold the denials. `mendlog open` asks by itself if the replicas are of 0.4.0. That release's own command cannot be changed, so the way back now says to open with the new one.

Two leads were confirmed and fixed with it. A plan no longer names what was only proposed. It does name changes to limits, caps and account ranges. Telling a lowered limit from a raised one would need a replay of the log that is given up, so it names both. A control that was refused is still named, for the same reason.

**Test.** The four in `crates/cli/tests/cli/after_restore/undone.rs`.

**Cost.** `open` asks after more restores.
