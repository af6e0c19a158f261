# E44: a rolled-back disk and an unusable deny list let a denied bank back in

**Status:** open, partly fixed

**How it showed.** In the review of E16. A bank is denied. The replica's disk is then rolled back to before that, and the bank's line in the deny list
is spoiled, or the file cannot be read. The replica started from its old copy, and served the bank. `mendlog status` warns of the file.

**Cause.** Neither the file nor the disk says any more that the bank was denied.

**Fix.** Each replica sends its list first on every link. One that started from its copy adds those entries until its own file is usable, and closes the connections that they
cover. It cannot serve a call before it has heard from its peers, so it has their lists by then. It refuses nobody whom no replica denies, so E16 stays fixed.

What remains cannot be fixed: a denial that no peer tells it of, as in a cluster of one. Take two histories. In one, bank 2 is denied, the disk is rolled back, and its line becomes
`bnak-2`. In the other, nobody was denied, and someone adds `bnak-2` by mistake. The replica's files and messages are the same in both, and E16 requires it to serve
every bank in the second.

**Test.** `a_rolled_back_replica_with_an_unusable_list_learns_the_denials_from_its_peers`,
`known_bug_e44_a_denied_bank_stays_out_of_a_rolled_back_replica_with_an_unusable_list`

**Cost.** Protocol: a new kind of frame, from wire version 11. While its file is unusable, a replica may refuse a caller whom only a peer's old copy denies.

**Review.** It held beside the level 2 release and an earlier build of wire version 11, and with lists of 6 and 10 MB. A list over 8 MiB is not sent. The cost is real: one old copy
kept a bank that was no longer denied out of a second replica whose file was unusable, until the files were mended. Replicas with a usable file took nothing.
