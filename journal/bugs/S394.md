# S394: a cold start with an archive waits for repairs of old history

**Status:** fixed

**Found by** seed 60022002000035 of five replicas on ab0a1ee8.

**How it showed.** Every replica had lost its only log file, and each entry was put back on one of them. They had applied the whole log within a second. The cold start then waited for over 30 s, and blamed a store that was sound.

**Cause.** The check at a start reads at least 256 blocks, even behind the checkpoint, and repairs them one at a time, here at three a second. The comparison with the stores waited for all of that, although it needs only the hashes after the checkpoint.

**Fix.** It also begins once the committed log has been applied, since the replay has needed those hashes.

**Test.** `a_cold_start_with_an_archive_does_not_wait_for_repairs_before_the_checkpoint`
