# W2: the clients cannot list open holds while the archive is down

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** One open hold had been pruned and the store was down. `open_holds` failed, which hid the newer holds on that page too.

**Cause.** Since the fix of [N18](N18.md) the clients ask for each hold's reference, which only the log has. One unreadable entry fails the page.

**Why it is open.** Each client can now leave references out, but the default still fails. Leaving out only those that cannot be read would bring N18 back, unless the post of such a hold were refused.

**Test.** `known_bug_w2_a_pruned_hold_is_listed_while_the_archive_is_down`
