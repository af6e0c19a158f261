# Only a plan gives up archived entries

## The problem

Independent tests, by models, found that acknowledged entries could be given up with too little ceremony.

- `accept-disks` gave up a store's entries by a timestamp, and kept the incarnation. Positions were used twice, so a feed skipped 19 payments
  (M11), two receipts verified at one position (M12), and a store that nobody had read was excused too (K106).
- A plan from directories that had once served needed no `--gone` ([K4](bugs/K4.md)).
- A recovery opened the ledger whatever it had lost ([K22](bugs/K22.md)), and a restore undid denials in silence (K31).
- `Restored` cleared the record of the stores, so a plan's disks could start without them (M3).

## What was chosen

**`accept-disks` is removed.** Making it change the cursors, seals and receipt keys would have been a second `Restored`, with a new level.
The halt names `mendlog recover --branch HASH` instead. The first design gave `recover` a `--to-position`, but after a waiver both logs have
that position. `--branch` already took a log that is a prefix of a store's, so no flag was added. The cost is that the cluster must be stopped, and banks must replace their receipt keys.

**Every plan needs `--gone`.** That deleted the stamp on a data directory, and three rules for when to doubt it.

**A recovery stays closed unless a cold start could have chosen the same log.** The first idea was to reuse the test for `--yes`. That also fails whenever there is no archive, so
a cluster without one would have stayed closed with six witnesses and nothing given up. The two doubts about stores are left out, since a cold start has them too.

**A plan records the stores that it read.** `RecordStore` is written only by the cluster, so it cannot share the request of `Restored`: each gets a batch of its own, in the plan's view.
The first version did this for every restore. Two tests then showed that `--history all` could no longer run without its archive, since the last store cannot be dropped. Such a restore records none,
and relies on being closed.

**Restrictions are named, and not carried over.** A thief's denial of the operators would otherwise outlive the restore that undoes the theft.

**A store that was declared gone does not halt the cluster when it returns.** The plan gave up whatever it held. Its entries can then be recorded by hash. Searching the whole incarnation for that
record would make every later plan read all of it, so each store gets the record's position.

## What cannot be closed

| Bug | The two histories that look the same |
|---|---|
| K19 | A payment was only on disks that are all gone; or it was never made. Bounding the lag would make a running cluster wait for a store |
| K20 | Two machines were cloned with their memory and cut off from their originals; or they are the originals |
| K23 | Below level 4, a store that the settings leave out once held payments; or it never existed. The log records none until the raise |
| A waiver | The store is down and has nothing more; or it is down and has more. Positions are then used twice until it returns and the cluster halts |
