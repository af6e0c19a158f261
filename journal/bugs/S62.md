# S62: at level 5, a library's approval pays a forgotten ID again

**Status:** fixed

**Found by** a review of the commits, by a model.

**How it showed.** A random ID was paid with a date under older rules, and has been forgotten. An operator proposes the same payment at level 5, and another approves it through a library or plain gRPC. It is paid again.
`mendlog approval grant` searches the archive first, and refuses.

**Cause.** The server used to make that search, outside the deterministic core ([T20](T20.md)). We deleted it, because from level 6 the ledger [refuses an ID that it cannot check](../old-ids.md).
That left level 5 with less protection than the previous release gave it.

**Fix.** Below level 6 the server searches again, with the one query that `CheckTransfers` makes. That keeps its progress between calls, which the deleted search did not. Refusing every undated ID was rejected, since it would have stopped the command's approvals too.

**Test.** `a_librarys_approval_pays_no_forgotten_id_at_level_5`
