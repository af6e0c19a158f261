# S740: `status` took a minimal status for a full one

**Status:** fixed

**Found by** the model that fixed [S690](S690.md).

**How it showed.** A replica that may have missed a denial shows a bank, an auditor or a monitor only a minimal status. The command printed its role as `recovering`, its positions as 0 and an empty version, and said that it was started without `--archive`.
If most replicas gave it, the verdict was "not serving: there is no primary", which need not be true.

**Cause.** The fields that are left out read as zeros and empty lists.

**Fix.** A status with no version is shown as "not shown", with the reason. It counts toward the verdict only if it reports trouble. `--json` still has the replica's own answer, and the exit code is as before.

**Test.** `a_minimal_status_is_not_read_as_a_full_one`
