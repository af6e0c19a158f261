# A feed accepts a cursor beyond the end of the log

**Status:** fixed

**Found by** an independent test's reading of the code, by a model.

**How it showed.** A consumer with a cursor from another ledger was told that it was up to date, and would have missed every entry up to it.

**Cause.** A cursor was checked only against restores.

**Fix.** The first page is a linearizable read, so no true cursor is beyond it. One that is gets `FAILED_PRECONDITION`.

**Test.** The conformance case `a cursor from beyond the end of the log is refused`.

**Cost.** A program can no longer wait for a future position.
