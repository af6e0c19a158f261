# S254: a start whose backups restart while it waits is taken for a copy

**Status:** fixed, unless a voter dies before anybody has heard its claim

**Found by** seed 7100000000600058 with six replicas, just after 2b9591b3.

**How it showed.** A cold start waited for a store, and its backups restarted several times. Every replica then said that most had other peer names, and the cluster never served. Nothing was lost.

**Cause.** The gate asks whether the processes that voted have kept their names. A replica remembers four processes for each member, and counted a voter that it had forgotten as renamed.

**Fix.** The election remembers that they had. A restart of the primary ends the wait in the case that is left.

**Test.** `a_start_is_not_taken_for_a_copy_because_its_backups_restart_while_it_waits`
