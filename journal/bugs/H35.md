# H35: `recover` can ask for `--branch` although there is one log

**Status:** open, untouched

**How it showed.** Disaster 578, with five replicas: "the operator had to choose, although there is one log". Disaster 808000041000177, with six, has the same message. Its trace was not read.

**Cause.** The last committed block has no intact copy, and only one superblock still names it. The other disks end a block earlier. No verified hash links the two ends, so the rule for choosing a log reports a conflict.

**Fix.** None was tried. The disk that has committed the lost block also holds its parent, which could serve as the link. But that parent might be a stale block, so this needs a review.

**Test.** `known_bug_h35_one_log_needs_no_branch_although_its_last_commit_is_damaged`
