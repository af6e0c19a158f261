# U34: an import that outlasts a restore reports undone lines as paid

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** With a long `--deadline`, an import waited out a restore that lacked its marker and its first 2,000 lines. It exited with 0. A spreadsheet then rewrote the references, and the rerun paid the other 38,000 again.

**Cause.** The command never looked at the incarnation, and a name with no marker is taken for new.

**Fix.** It reads the incarnation before it starts and after each request, and stops with exit code 5 if that has changed. That alone leaves the request that was being retried, so each request repeats the markers. A watchdog was rejected, since it races with `open`, and so was a late marker, which a killed command would never log.

**Test.** `an_import_that_outlasts_a_restore_stops_and_leaves_no_line_unmarked`

**Cost.** For each request of up to 2,000 lines, two more reads, and one or two more refused entries.
