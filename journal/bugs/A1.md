# A1: two misdirected superblock writes lose a payment

**Status:** fixed

**How it showed.** With two faults on each of two disks, such as two superblock writes that landed on their twins, a cold start of four
dropped an acknowledged payment, or forgot a view or a promise. The status called all six healthy.

**Cause.** Startup threw away an intact copy that lay in the wrong place, and then trusted the stale slot beside it. Half a batch, or a
log block in the wrong place, set no ceiling.

**Fix.** An intact copy of the directory's superblock is a true version in any slot, between the slots, or in the log from 256 blocks
before the head to the end of the longest possible write. Its own pair is rewritten first, so that a power cut cannot take the only
copy. Any intact block or end mark (A2) of the log view shows how far the log reached. The enumeration now excuses a loss only if the
disk has the very bytes of an earlier moment, or of a power cut at that moment, apart from damage to its log.

**Test.** `no_two_faults_make_a_replica_forget_or_doubt_without_need`, `newer_copy_in_wrong_slot_loses_no_log_view`,
`newer_copy_beyond_head_loses_no_entry`, `unfinished_batch_loses_no_entry`

**Cost.** A start reads up to 6 MiB more. A replica that may have acknowledged half a batch is unsure.

Three faults can still make a disk old, above all two lost writes of one superblock and a fault on the batch that it recorded. The log
does not show where one append ends and the next begins. If it did, and if a superblock always came between two appends, a later
append would betray the loss. That is what to try next.

**Review.** The enumeration no longer excuses a disk that holds a later superblock, and a test shows that appends can follow each other unrecorded.
Of 20.9 million combinations, 2,190 forget. Each takes three faults and leaves an old disk. The simulator's new restraint was too wide, and is narrowed.
