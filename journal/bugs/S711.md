# S711: 0.6.0's searches get loaded payments from before their range

**Status:** open

An independent test of [U32](U32.md)'s fix found it. On a ledger with 60,000 loaded transfers, 0.6.0's `find --since` gave 31,424 entries, and 89,051 once the replicas were upgraded.

**Cause.** A range that includes the moment of the load now begins at the load's accounts, since refused lines may lie among them. The clients of 0.6.0 send the times only with the first page, which ended among the older transfers.

**What is fixed.** A page that has room left goes on past each stretch of older transfers in which it would end. That costs one more look-up of the range for such a page.
Test: `a_searchs_first_page_passes_the_older_transfers_of_every_run_of_a_load`.

**What is left.** The first page can still end before those transfers: among the accounts of a large ledger, or because refused lines fill it.
Reading on without a bound would outlast the call at 40 million accounts, and starting at the kept time would bring U32 back. So the changelog says to upgrade these clients before the replicas.
Test: `known_bug_s711_old_paging_keeps_to_its_range_after_a_load_of_many_accounts`.
