# B6: `archive verify` passes a damaged store, and `restore --yes` drops whole epochs

**Status:** fixed

**How it showed.** A store with no tables and 15% of its log was called intact, and a restore from it kept 513 of 3,506
entries with no warning.

**Cause.** Epoch markers and manifests that could not be read were passed over in silence, and the end of the log was taken
from log keys alone.

**Fix.** What was passed over is now returned. `verify` reports it as damage. A marker's head counts as evidence of how far
the log went, so the plan warns of a hole, and an unreadable newest marker is a warning too. One function, `Plan::assess`,
now decides what a plan claims, and a salvage without a proof is a warning as well.

**Test.** `epochs_that_were_passed_over_are_damage_and_a_warning`, `too_few_disks_for_a_proof_are_a_warning` (deleted in 6033abcc)

**Cost.** `--yes` refuses a salvage from too few disks.

**Review.** The script passes. `verify` does not read older checkpoints' own tables, and a test now shows that no restore needs them. A plan did
not look for lost history before its checkpoint: [B33](B33.md).
