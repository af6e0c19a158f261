# A45: a damaged directory of another founding is taken for blank

**Status:** fixed

**How it showed.** In seed 26, with three replicas, an earlier founding's disk had two slots of its superblock and no intact log block.
The replica joined the cluster and began to overwrite the directory. After a power cut and a failed read it believed the old slots again, and stopped.

**Cause.** A superblock in three slots or fewer needed the log's support, even if the directory's mark named its ID ([A12](A12.md)).

**Fix.** The mark is enough, unless the log names another ledger.

**Test.** `an_earlier_foundings_directory_is_refused_with_two_slots_and_no_intact_log`

**Cost.** None.

**Review.** Read only. Nothing was found.
A second review ran sixteen patterns of lost slots with no log, at three and six replicas, each through a restart. Nothing was found.
