# K20: clones of two replicas form a second majority

**Status:** fixed

**Closed by [one machine for each member](../one-machine.md).** Copied directories stop: `copies_of_two_members_form_no_second_majority`. "A lost site" no longer makes two machines for one seat.
Images, and clusters with no founding files, remain as limits. The rest of this page is from before that.

**Found by** a review of the known limits, by a model.

**How it shows.** Replicas 2 and 3 are cloned. One pair reaches only 0 and 1, and the other only 4 and 5. Both sides pay. With three or five replicas, one clone is enough.

**What has been closed.** A clone of a disk has to restart, so its side has two caught-up replicas at most, and starts cold. With an archive, [numbered moves](../numbered-moves.md) then refuse it. One clone of six is safe: [K33](K33.md).
What is left is a cluster with no archive, or clones of whole machines at the same addresses.

**The two histories.** Either side sees exactly what it would if the other site were down and nothing had been cloned. It must serve then.

| Considered | Why not |
|---|---|
| Bind a seat to a boot ID or a machine ID | Both are cloned with the machine, and no replica hears both copies |
| Win each view in a store | A failover would wait for a store, and a cloned primary needs no new view |
| Commit on five replicas | A lost site would stop payments |

**Test.** `known_bug_k20_clones_of_two_replicas_form_no_second_majority` (deleted in a11c021d)
