# Knowing that a restore was opened

**The problem.** To undo a restore brings back payments that the banks may since have been told had failed. So a plan refuses an undo, without `--bring-back`, if the later cluster has served.
0.6.0 looked for a transfer in that cluster's log. [U24](bugs/U24.md) showed the flaw: the store may lack the last seconds, and those may be all that the cluster served.

| Option | Result |
|---|---|
| Count `Open` as having served | Built. It fixes the script that found the bug, but the store can lack that entry too |
| Refuse every undo of a cluster that has started | The anchors record each start, so this has no hole. But the manual says to start the cluster, check it, and undo a mistake before opening. Every undo would need the flag, and operators would learn to give it |
| Ask for the later cluster's sealed disks | One plan cannot take two disks with one replica's number, and an undo needs the old cluster's |
| Hold payments until a store has the `Open` entry | It needs a new kind of wait in every frontend, and a gossip of what is uploaded |
| **Write a note to a store before logging `Open`** | Built. The replica that opens has just read every store, so this adds one write |

The note is `incarnations/L-I-opened`. It is no part of the ledger's state, and 0.6.0 ignores it, so it needs no level. It is written only once the check has passed. If it were written with the check, a refused
`open` whose advice is to undo the restore would forbid that undo.

**No note is proof only if there would have been one.** So the plan also refuses if the later cluster:

- needs none of these stores, because it has no archive or was restored with `--history all`; or
- has started, and was planned by an earlier release, or was opened by its own plan, or had a store that cannot be read now.

Enough of that cluster's own disks lift the doubt, since one of them would have the entry. That is the usual case for a recovery in place.

**Opening with no store.** At first an operator could open a ledger while all its stores were silent, by giving them up with a token. Then no note was written ([S691](bugs/S691.md)). Take two histories. In both, the restored cluster starts, the stores go silent, and later
the cluster is destroyed and the stores return. In one, the operator opened it meanwhile. The stores hold the same bytes in both, so no plan can tell them apart, and one history had to go.

| Option | Result |
|---|---|
| Refuse the undo in both | That is the second option above |
| Have each replica note a clean stop while closed, and refuse an undo without those notes | A cluster that was killed could not be undone without the flag |
| Write the note to a store that answers but has been emptied | A bare mount point would take it, and hide it once the share is mounted again |
| **Keep the ledger closed until one store takes the note** | Built. It was first rejected because it stops payments for a store's outage. But a start now waits for every store, so only an outage between the start and the opening meets it |
