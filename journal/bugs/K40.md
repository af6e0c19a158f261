# K40: an older replica says that a posted hold is not found

**Status:** fixed

**Found by** an independent test of the known limits on real processes, by a model.

**How it showed.** Half of a mixed cluster found a payment by its hold, and half denied it.

**Cause.** The level 3 release lacks that look-up, and answers `NOT_FOUND`.

**Fix.** All three clients turn that answer from such a release into `Precondition`. This release cannot run beside it.

**Test.** `test_an_older_release_is_sent_no_newer_field_and_is_not_believed_about_posted_holds` (deleted in 29550a5a), and its twin in Java.

**Cost, and what is left.** A true `NOT_FOUND` from that release is not believed either.
