# K209: three messages gave a false reason

**Status:** fixed

**Found by** independent tests of 0.6.0, by models. The same report's fourth item is [S646](S646.md), of which [S695](S695.md) is left.

| What was said | Cause | Fix | Test |
|---|---|---|---|
| A restored ledger "has loaded N transfers, and takes no payment" | It was replaying a load that had ended long before | No such notice is given until the `Restored` entry has been applied | `a_restored_ledger_does_not_say_that_it_is_loading_while_it_replays_an_old_load` |
| `found`, with a bank's certificate: the replica "shows no machine ID" | A replica with no quorum shows a bank only a minimal status | It says that only an operator is shown the full status | `found_with_a_banks_certificate_blames_the_certificate` |
| A cold start blamed old disks or a copy | The cluster that a restore had replaced uploaded its last object late | The message names that cause too, beside the command that gives those entries up. It does not say which cause applies | `a_halt_after_a_replaced_clusters_late_upload_names_that_cause` |
