# W2: the clients cannot list open holds while the archive is down

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** One open hold had been pruned and the store was down. `open_holds` failed, which hid the newer holds on that page too.

**Cause.** Since the fix of [N18](N18.md) the clients ask for each hold's reference, which only the log has. One unreadable entry fails the page.

**Fix.** Once the archive has failed, the replica lists the pruned holds with `reference_unavailable`, and the others with their references.

Refusing the post of such a hold was rejected: the hold would expire because a store was down, and a payment must not wait for the archive. The post names its hold, so the reference can be found later.
Keeping references in memory would add up to 140 bytes to each of 20 million holds. A short timer in place of the archive's failure would drop references while a slow store was working.

**Test.** `a_pruned_hold_is_listed_while_the_archive_is_down`

**Cost.** A new field. A program that ignores it posts such a hold with no reference, as the previous release always did.
