# A175: a peer's checkpoint shows a payment that too few have recorded

**Status:** fixed

**How it showed.** In reading for [A164](A164.md). Two replicas had recorded a commit point, and one of them restarted, applied it and made a checkpoint. A third, which was far behind,
fetched that checkpoint and answered a retry from it. That is a way round [A53](A53.md)'s wait, like [A161](A161.md). The loss that could follow was not run.

**Cause.** A replica doubted only the commit points that it started with and that a view began with. It took any later one for the primary's word.

**Fix.** A checkpoint beyond the primary's commit point is doubted too, until a read index or a later commit covers it.

**Test.** `rule_17_a_checkpoint_from_a_restarted_peer_does_not_show_what_too_few_have_recorded`

**Cost.** At most one read index after a state transfer.

**Review.** Every way in which a commit point advances was read again, and no other shows a held one. Nothing new was run.
