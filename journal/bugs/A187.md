# A187: with `--unchecked`, `recover` compares the archive with a disk whose log it does not keep

**Status:** fixed

**How it showed.** In the review of [A123](A123.md). One disk was from a copy that had pruned, and the operator excused the five real ones, as the refusal offered.
The plan kept the copy's log, and passed its check against the real store.

**Cause.** The hash of the store's last block was read from any disk on the machine. A real one had it.

**Fix.** A disk that is excused is not asked, unless the surveys place it in the kept log.

**Test.** `an_unchecked_disk_does_not_show_that_the_kept_log_continues_the_archive`

**Cost.** Such a recovery needs `--no-archive` if only the excused disks have that hash.

**Review.** Ten sets of excused disks were tried with every set of disks on the machine. A machine with the copy's disk always refused, and any other refused or said what was still to be compared.
