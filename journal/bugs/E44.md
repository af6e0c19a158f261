# E44: a rolled-back disk and an unusable deny list let a denied bank back in

**Status:** open, untouched

**How it showed.** In the review of E16. A bank is denied. The replica's disk is then rolled back to before that, and the bank's line in the deny list
is spoiled, or the file cannot be read. The replica starts from its old copy, and serves the bank. `mendlog status` warns of the file.

**Cause.** Neither the file nor the disk says any more that the bank was denied.

**Fix.** None is possible on one replica. Its files are exactly those of E16, in which nobody was denied and it must start and serve. Refusing to start, or refusing
every bank, would bring back E16, which one mistake causes. Only a deny list that the replicas share could tell the two apart.

**Test.** `known_bug_e44_a_denied_bank_stays_out_of_a_rolled_back_replica_with_an_unusable_list`

**Cost.** None.
