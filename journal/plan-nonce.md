# A nonce in each incarnation

**The problem.** A plan's incarnation was a hash of its token, so the same sources gave the same number. Two recoveries from copies of one disk then logged different payments
at one position of one incarnation. Feeds' cursors and receipts' origins name only the incarnation, so nothing could tell the two ledgers apart. [W275](bugs/W275.md) showed it.

The difficulty is that six machines each compute the plan, and must get one number.

| Option | Why not, or why |
|---|---|
| Draw it when the plan is shown, and print it as part of the token | An operator who reads the plan on each machine gets six tokens. And one token, used on two copies, still makes one incarnation twice |
| Print a longer token after the first confirmation | The runbook gives every machine the same token, perhaps all at once |
| Put it in the anchors' record only | Two machines that confirm at once can each win one anchor, and ledgers without an archive have none |
| **The first machine creates an object named after the token, in the store whose name sorts first** | Chosen, with an archive. One conditional write decides, and the token fixes which store that is |
| **Each saved survey has a random number, which the token covers** | Chosen, without an archive. Machines can then share a plan only through surveys |
| **A fresh random number** | Chosen if there is neither. One run then has all the directories |

**What it cost.** A plan that has only been shown has no incarnation yet. A restore without an archive must fill all its directories in one run, which also
ended `--never-started` for that case: a second run has no way to learn the number, or whether the cluster has run.

**What remains.** Copies of the disks together with the same survey files, and no archive, still give one incarnation. That cannot be told from the next machine of one recovery.
A number that carries flags has 18 random bits, so two such plans from the same sources collide once in 262,144. A rehearsal has no nonce, since it may not write to a store.

**A wrong guess.** The first version failed when three machines confirmed at once. One had uploaded its `Restored` entry, and another, which still had a stand-in number,
took that for a rival's. It now adopts the stored nonce and checks again.
