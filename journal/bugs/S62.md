# S62: at level 5, a library's approval pays a forgotten ID again

**Status:** open

**Found by** a review of the commits, by a model.

**How it shows.** A random ID was paid with a date under older rules, and has been forgotten. An operator proposes the same payment at level 5, and another approves it through a library or plain gRPC. It is paid again.
`mendlog approval grant` searches the archive first, and refuses.

**Cause.** The server used to make that search, outside the deterministic core ([T20](T20.md)). We deleted it, because from level 6 the ledger [refuses an ID that it cannot check](../old-ids.md).
That left level 5 with less protection than the previous release gave it.

**Fix, not tried.** Below level 6, refuse to approve an undated ID if the ledger has forgotten any. That would stop the command's approvals too, until the raise.

**Test.** `known_bug_s62_a_librarys_approval_pays_no_forgotten_id_at_level_5`
