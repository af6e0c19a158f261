# B70: a scripted restore reads all history, unasked

**Status:** fixed

**How it showed.** Found in review of [B33](B33.md). `restore --yes` read the whole archived log before it showed a plan. For a real ledger that takes days,
where it took minutes, and it printed only "reading back".

**Cause.** Unread history is a warning, and `--yes` takes no plan with a warning. So it read the history to be rid of it.

**Fix.** Only `--read-history` reads over 4 GiB, and it first says how long that can take and how to avoid it. `--yes` refuses at once, and names
`--allow-unread-history`, which accepts that warning and no other. A listing in place of the read was rejected: it proves nothing, and it too grows with the history.

**Test.** `a_scripted_restore_reads_a_long_history_only_if_it_is_asked_to` (deleted in 7bb174e1)

**Cost.** A script that restores a ledger of over 4 GiB needs one more flag. Since [B102](B102.md), a plan does list all the history, to find a second log, unless a person gives `--quick-search` ([B105](B105.md)).

**Review.** Its test fails if `--yes` reads the history again. Nothing was found.
On real processes, `--yes` refused a plan with unread history and named the flag.
