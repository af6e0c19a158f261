# A97: `recover` refused a disk whose superblock remembers trouble with the archive

**Status:** fixed

**How it showed.** While fixing [A95](A95.md), whose new field did the same. Applying the plan failed, saying that the disk had changed since its survey.

**Cause.** A survey's file does not hold the fields at the end of the superblock, such as a lost archived entry. The survey cleared them, and then took them up again
when it found the log's end. So the disk never matched a survey that had been read from a file.

**Fix.** The log's end is found from the state without those fields. Applying the plan still keeps the disk's own record of a loss.

**Test.** `disks_that_remember_a_lost_archived_entry_can_be_recovered`

**Cost.** None.

**Review.** Read only. Nothing was found.
A second review cut the recovery short at twelve points and ran it again. The loss was remembered each time.
