# Numbered moves

## The problem

A store kept each replica's addresses as an unordered set. After a move it knew both the old machines and the new, so both could start, and both paid ([K3](bugs/K3.md)). Two sites that filled their
directories from one plan did the same ([K16](bugs/K16.md)). Neither needed a fault. Their logs were equal, so no comparison of logs could help.

## What was considered

The first three were rejected in reviews by reading, by models. Only the last was built.

| Option | Outcome |
|---|---|
| Log an entry at every cold start, and race to upload it | Full disks or a full store would stop a plain power cut. Each of two sites can win in its own store |
| Number the cold starts in the stores, in the background | A rolling move has no cold start. A write that nobody waits for excludes nobody. A staging copy's write would make the real cluster's next power cut wait |
| A lease | A running cluster would depend on a store |
| Number each member's homes | A start at the same addresses only reads. The cold start already needed a located majority, and two majorities share a member |

Five things differ from the reviewed design.

- **The disk keeps tokens, not a number.** With one number in the note, a store that was added, emptied, waived or put back from a backup disagrees with it. Now each store counts for itself, and a disk may follow any record whose token it has.
- **A replica that takes over from an unknown disk draws a new token.** Reusing its old one would let the disk that it displaced, which descends from it, claim again.
- **The disk remembers the records that it has held.** Otherwise left machines that start under a waiver take the ledger back in the background when the store returns. The first attempt remembered the waiver's name instead. A test waived the store under one URL and brought it back under another, and the left machine stopped the right one. The second noted a record only after claiming it, and failed the same test. It passed once the note came first.
- **A home names a machine, not only addresses.** Two container clusters give their replicas the same host names, so by addresses a move between them was a power cut. The ID lies beside the founding file, and includes its file's time of birth, because operators copy that whole directory. An ID that changes by accident costs only a move.
- **One member may go back.** At first any replica that found a later record than its own exited. So a machine that was put back in place of its replacement could not rejoin a running cluster. Guessing from the peers' gossip failed too ([W61](bugs/W61.md)), so it now asks them.

## Hostile histories

- *A power cut between the note and the record.* The note has both tokens, and the claim is made again.
- *A move back.* The returning disk has the latest token, so that is move three. The disks that stayed are still displaced, unless they are at the latest addresses.
- *Two sites split the members three and three.* Neither serves, and a new plan is needed. That is safe, and needs both to start within one round trip to the store.
- *Old disks at new addresses, with one store lagging and one down.* No claim is made until every store agrees or is waived, so they do not displace the real cluster.
- *The newcomer, or a left machine that is only waiting, answers the enquiry.* Only a replica that serves does. That is why it is not a restore's roll call.
- *The store lists late, or is slow.* The first build missed this: [W60](bugs/W60.md).
- *A lost `homes` note.* It matters only in a cold move, where that replica counts once the others serve.

## Who says that it is a move

At first an unanswered enquiry was enough, so a staging copy displaced a real cluster that was stopped or cut off ([W100](bugs/W100.md)).

| Option | Outcome |
|---|---|
| Renew each home's token at every start, so that a copy goes stale | Misses the usual case: stop, take snapshots, start the copy |
| Ask at the old addresses | A refused connection shows only that nothing listens now, and a firewall gives the same |
| Ask only if the store has the URL that the log records | Spares a copy with a copy of the store, but the real store can have any URL |
| A flag at the start | It stays in the settings, which the next copy inherits |
| **A wait, which `mendlog accept-move` ends** | Chosen. It holds for one start |

No operator is needed if a witness set of the view is at home, since every other majority includes one of those. So a power cut with a site down and one new address still needs none.
The enquiry stays, and an answer overrules the operator. It is made again after the decision, which may come hours later.

A cluster that is serving still claims without asking. So a running copy that is given the real store by a rolling restart displaces the real cluster, if that has logged nothing since it was copied.

## What cannot be told apart

- A copy at identical addresses on another network, with no founding files or with images of the system disks; or a power cut.
- A copy that is given the real stores while the cluster is off or cannot write to them; or a move. So the operator is asked.
- Left machines that run the previous release read no records. A move made before the upgrade left both sets of addresses, and the first machines to serve under this release win.
- With no archive, nothing is shared, so nothing excludes the old machines.

## Cost

A cold move takes one command and fifteen seconds more. A plan's first start must write to each store, or have it waived. Each cold start makes one more listing and a few reads in each store, beside its comparison.
Each probe makes one more listing, which could be shared with the roster's. A new machine with a new disk does not count in a cold start until each store that answers has its record. Nothing is on the payment's path.
