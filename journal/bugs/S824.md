# S824: a test's payers do not wait for the marks after a restore

**Status:** fixed

**Found by** a run of all the tests of real processes on a busy machine, in which `with_three_sound_disks_as_well_as_s3_nothing_is_lost` failed. It had passed in CI on the same day.

**Cause.** A race in the test. It opens the restored ledger and then marks the senders, while its payers keep sending. A payment that arrives in between may be told to wait for the marks, as the manual says, and the payers took that for a failure.

**Fix.** The payers send the same transfers again until the marks are set. An attempt that begins after that must not be told to wait, and any other error still fails the test.

**Test.** The same test. With a second's pause before the marks, its payers were told to wait in two of six runs, and all six passed.

**Cost.** None. Only the tests changed.
