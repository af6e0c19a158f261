# S711: 0.6.0's searches get loaded payments from before their range

**Status:** fixed

An independent test of [U32](U32.md)'s fix found it. On a ledger with 60,000 loaded transfers, 0.6.0's `find --since` gave 31,424 entries, and 89,051 once the replicas were upgraded.

**Cause.** A range that includes the moment of the load now begins at the load's accounts, since refused lines may lie among them. The clients of 0.6.0 send the times only with the first page, which ended among the older transfers.

**The first fix** had a page with room left go on past each stretch of older transfers in which it would end. The first page could still end before them: among 40 million accounts, or because refused lines filled it.

**Fix.** A later page with no times cannot be told from a search of all time, so only the first page can prevent this. A page with a `since` and no `last_position` now never ends before an older loaded transfer.
It skips to them if it wants only accepted transfers, and otherwise reads on for up to three seconds. If that is too little, or it fills first, it is refused with the remedy.
The command and the Rust and Java clients give every page a `last_position`, and so are never refused.

| Option | Why not |
|---|---|
| Start old clients at the kept time | It omits the load's refused lines without a word, which was U32 |
| A new field that says that the times will be kept | Replicas of 0.6.0 refuse unknown fields |
| Remember which ranges have only accounts | Refused lines can still fill the page |

**Tests.** `old_paging_keeps_to_its_range_after_a_load_of_many_accounts`, which was the expected failure, `old_paging_is_refused_if_refused_lines_fill_its_first_page`, and `a_searchs_first_page_passes_the_older_transfers_of_every_run_of_a_load`.
They now page with `curl`, since the Rust client no longer can in the old way.

**Cost.** At the measured 28 to 37 million entries a second, an old client's first page takes over a second at 40 million accounts, and is likely to be refused once those are pruned. Neither was run at that size.
A program that gives its first page a `last_position` of its own, and then drops the times, must keep them, as the changelog says.
