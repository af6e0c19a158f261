# B5: a restore that once failed leaves a plan that is later carried out unasked

**Status:** fixed

**How it showed.** A confirmed restore failed before it published. The old cluster took 300 more payments. The same command,
with no confirmation, then dropped them and said that nothing was lost.

**Cause.** A marker on a new disk, or a plan object in the archive, counted as a confirmation for ever.

**Fix.** A stored plan whose origin is not in the archive is made again from the sources as they are now. It is refused if it
differs, and must be confirmed again if it does not. The same goes for every plan without an archive. A published plan warns
if the salvaged disks have gone on since.

**Test.** `a_restore_that_was_cut_short_is_not_finished_unasked_or_after_more_payments`,
`a_plan_that_was_begun_and_not_published_goes_stale_if_the_old_cluster_runs`,
`a_published_plan_does_not_claim_to_lose_nothing_once_the_old_disks_have_gone_on`

**Cost.** Resuming an unpublished restore needs its `--salvage` and its confirmation again.

**Review.** The script passes. A directory that had run still brought back its old plan: [B35](B35.md).
