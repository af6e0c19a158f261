# U22: kept refusals block or misreport what a bank sends again

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** Of two identical lines, the first was refused and the second paid. After a restore the user took out the refused one, and the other was reported as refused. An unchanged refused chain was called a conflict. The same test found [W114](W114.md).

**Cause.** The paid line took the refused one's derived ID, and nothing was left to show that there had been two. The plan unlinked chains.

**Fix.** An import counts every group of identical lines, and a plan keeps that count with a refused line of the group. The shortened file then stops, and the whole one finishes. A plan keeps chains linked. See [the design](../kept-refusals.md).

**Test.** `an_import_with_refused_lines_is_finished_after_a_restore`, `refused_chains_are_logged_again_with_their_links_and_outcomes`

**Cost.** One more entry for each group of identical lines in a file of up to 2,000 lines.
