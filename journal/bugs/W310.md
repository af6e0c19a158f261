# W310: an older note of a member's stores replaces a newer one

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A silent member of a closed ledger had named one store and then another. A replica that knew only the first came back while the others had been given the second, which was down. They were then given the first, and `open` needed no token, although the second had 20 payments. [W302](W302.md)'s fix caused this.

**Cause.** The items of the note have no order, so the word that replaces an item can be the older one.

**At first.** None. W302's fix stays, since this takes all of that bug's steps and one more change of settings. The note should keep every store that a member has named. A union was sketched, but it counts one store twice if one item knows it by its URL and another by its ID, and there was no time to test another form.

**Fixed later.** The note is gone. No replica uploads to a store until the log or the [anchors](../anchors.md) name it, and both a plan and `open` ask for every store that they name.

**Test.** `a_store_that_only_one_member_has_is_given_nothing_that_an_opening_could_miss`
