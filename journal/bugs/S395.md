# S395: the simulator puts a lost entry back on a member that has been removed

**Status:** fixed

**Found by** seed 1707598353000233 of three replicas on ab0a1ee8.

**How it showed.** An entry had been destroyed on every disk. The cluster refused writes and named it, although the simulator had put it back.

**Cause.** The simulator. It chose among every machine, and took a standby that had been removed. That member rightly stopped as soon as it heard so.

**Fix.** The disks of removed members neither get an entry back, nor count as holding one. The seed failed on the commit before, and passes with that change alone.
