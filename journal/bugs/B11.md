# B11: a restore soon after `recover` drops archived entries

**Status:** fixed

**How it showed.** `restore --yes` kept 961 of 1,803 archived entries, with no warning.

**Cause.** A recovered incarnation forks at its last base checkpoint and uploads the rest again. Until it has, only its
predecessor has those blocks.

**Fix.** The plan follows the log into earlier incarnations by hash, as for [B10](B10.md), and publishes those blocks under
the new one.

**Test.** `a_restore_soon_after_a_recovery_keeps_what_the_earlier_incarnation_archived`

**Cost.** None.

**Review.** The script passes. After a recovery that gave up entries, the fix made the ledger accept wrong cursors: [B32](B32.md).
