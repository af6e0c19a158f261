# E45: a replica overwrites the copy of the deny list in another ledger's directory

**Status:** open, untouched

**How it showed.** By reading the fix of [E43](E43.md), and then in the test. A replica that is started on a disk of another founding, and has not yet
been told so by its peers, replaces that disk's `last-deny-list`. No other file is changed by this.

**Cause.** Any intact copy is taken as a sign that the directory is the replica's own.

**Fix.** None yet. E43's fix stays, since a stale copy lets a denied bank back in. Record in the copy which CA it was made under, and keep it current
before the first view only if that matches.

**Test.** `known_bug_e45_another_ledgers_copy_of_the_deny_list_is_left_as_it_was`

**Cost.** None yet.
