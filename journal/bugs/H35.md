# H35: `recover` can ask for `--branch` although there is one log

**Status:** fixed

**How it showed.** Disaster 578, with five replicas: "the operator had to choose, although there is one log". Disaster 808000041000177, with six, has the same message. Its trace was not read.

**Cause.** The last committed block has no intact copy, and only one superblock still names it. The other disks end a block earlier. No verified hash links the two ends, so the rule for choosing a log reports a conflict.

**Fix.** Where no hash can be read, a disk's end counts as part of the committed log if a disk with that commit point holds the same block. If that block is stale, the committed log is kept all the same. The hole is on the list, so the plan needs its token.
This relaxes a refusal, and no other model has reviewed it.

**Test.** `one_log_needs_no_branch_although_its_last_commit_is_damaged`
