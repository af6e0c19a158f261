# S140: a copy of a cluster with an archive and no founding files serves

**Status:** fixed

**Found by** [a review of the changed tests](../results/2027-01-10-review-of-changed-tests.md), by a model.

**How it showed.** The directories of a stopped `--insecure` cluster were copied, and started at other addresses with the real store. Both clusters paid until one saw the other's upload. 0.5.0 had refused the copy.

**Cause.** The homes were deleted in favour of machine IDs, and such a cluster has none.

**Fix.** [The anchors record its addresses](../known-by-addresses.md).

**Test.** `crates/cli/tests/cli/moves.rs`, and the tests named `without_machine_ids_…` in the simulator.
The old tests of waivers, enquiries and one home for each store were not ported, since those mechanisms are gone.
