# E44: a rolled-back disk and an unusable deny list let a denied bank back in

**Status:** fixed

**How it showed.** In the review of E16. A bank is denied. The replica's disk is then rolled back to before that, and the bank's line in the deny list
is spoiled, or the file cannot be read. The replica started from its old copy of the list, and served the bank.

**Cause.** Neither the file nor the disk says any more that the bank was denied.

**Fix.** The first fix had replicas send each other their lists, which left a cluster of one. This page said that the rest could not be fixed, because a rolled-back
disk looks the same as a harmless typo. That assumed that the replica must serve in both cases. Now [denials are in the log](../denials.md), and a replica that has no peers,
or is below level 4, does not start with an unusable file.

**Test.** `a_line_of_the_file_is_logged_in_any_encoding_and_outlasts_the_file`, `without_a_usable_file_a_replica_does_not_start_alone`

**Cost.** A typo keeps such a replica down until it is corrected.
