# E45: a replica overwrites the copy of the deny list in another ledger's directory

**Status:** fixed

**How it showed.** By reading the fix of [E43](E43.md), and then in the test. A replica that was started on a disk of another founding, and had not yet
been told so by its peers, replaced that disk's `last-deny-list`. No other file was changed by this.

**Cause.** Any intact copy was taken as a sign that the directory is the replica's own.

**Fix.** The copy records the hash of the replica's own certificate. Before its first view, a replica leaves alone a copy that was made under another one. If two
foundings share one replica's certificate, nothing on the machine tells this case from E43's, which must write. So before its first view a replica only adds entries, and the other
ledger loses no denial.

**Test.** `another_ledgers_copy_of_the_deny_list_is_left_as_it_was` (deleted in 7cce5244), `nothing_is_taken_from_the_copy_of_the_deny_list_before_a_view` (deleted in 7cce5244)

**Cost.** One more line in the file. If a replica's certificate is renewed while it is stopped, its copy is not updated until it joins a view. Its peers
make up for that ([E44](E44.md)).

**Review.** Read. The test's wait for two rounds of the watcher covers the only thread that writes the copy.
