# D11: the bound on the ID window refused loads that the sizing guide supports

**Status:** fixed

**How it showed.** Found in review of D4, by calculation. A whole day at the peak is 13 billion entries, and a full disk with no archive
is 16 to 24 billion. The bound was 10 billion on any machine. With no archive the window never moves, so the banks were refused
until the operator set a flag, and a larger ledger would have stopped at the raise to level 3.

**Cause.** The default was a constant, chosen for 24 GiB.

**Fix.** The default is what the memory of the machine or its control group has room for, by the budget in `docs/sizing.md`, and
at least 10 billion.

**Test.** `no_bank_is_refused_at_a_load_that_the_memory_was_sized_for`,
`the_memory_is_the_machines_unless_a_control_group_has_less`

**Cost.** Replicas that share a machine's memory need `--max-window-entries`.

**Review.** The bound only refuses requests before they are logged, so it changes no outcome. But it was the primary's alone: [D21](D21.md).
