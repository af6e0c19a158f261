# W25: a wait for a log ends if its notes cannot be read for over ten seconds

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** Six replicas without TLS waited for the only one that had ten payments. The other five restarted, and reads of their `wait-*` files failed for 16 s. They then served without those payments.

**Cause.** After ten seconds an unreadable note is taken for damaged, and `is_safe_to_start` objects only if the superblock's state is lost.

**Why it is open.** No fix has been tried. A `wait` file that cannot be read should mean that the replica may have been waiting. That changes the rules of a cold start, and there was no time left to test such a change.

**Test.** `known_bug_w25_a_wait_does_not_end_because_its_notes_cannot_be_read_for_long`
