# Taking only positive evidence in a plan

## The problem

Four reviews in a row found losses in `recover` and `restore`. After the checker, none was in the comparison of blocks, which rests on hashes. All were in two places that *inferred* something from silence.

- **The fence** took a refused connection for a stopped replica, and an object in a store for a lock on the old cluster: [H53](bugs/H53.md), [H54](bugs/H54.md), [H55](bugs/H55.md).
- **The census** left a cluster off the list if an earlier plan seemed to account for it, and took the planner's word for which plan that was: [H51](bugs/H51.md), [H52](bugs/H52.md), [H56](bugs/H56.md), [H57](bugs/H57.md).

Each fix had added one more exception to an inference. This change removes the inferences.

## The fence

| Option | Verdict |
|---|---|
| Count refusals, with more exceptions | A firewall, a move and a proxy each defeat it |
| Always need `--gone` | Sound, and the simplest. But `--yes` could then never stand alone, and nothing would stop a start on the very disks that were salvaged |
| Log a clean stop | A disaster has none |
| Count any locked directory | A snapshot has a lock of its own |
| **Count a directory that is shown to be the original, and close it** | Chosen. Everything else needs `--gone` |

A replica stamps its directory with a hash of the boot ID, the device, the inode and its birth time. `cp` and `rsync` change the inode, a mounted snapshot the device, and a cloned machine the boot ID.
The machine ID would outlast a reboot, but a cloned machine has it too. The stamp is an extended attribute, since a file would change a foreign disk that a replica then refuses.
It was first written at the start, so as not to depend on timing. That was wrong: see the fifth review, below.

Addresses can now only object. A directory does not count if its replica recorded two addresses, or one that cannot be reached, or if a store is ahead of every disk.

**The cost.** A cluster on six machines always needs `--gone`, since one machine holds at most one original. A recovery could count a saved survey as a promise that is checked where it is applied.
That was left out: three recovered disks and an empty one can form a view, so three checks would stand for four.

**What remains.** A cluster can be copied, go on in the copies, and reach no store. Its originals are then, byte for byte, those of a cluster that was killed. `mendlog start` would serve from them too,
so this is the case of too many old disks, and only "always `--gone`" moves it to the operator.

**A surprise.** Closing a directory names the new incarnation there, which changes the census, and so the token. Without an archive, the second machine's `--confirm` would have failed. So the mark holds the plan.

## The census

An earlier cluster is settled only by the plan of the incarnation that the planner names, and only if the kept log's hashes lead back to that plan, with no hole between.
Two special cases are gone: a plan with no list settles nothing, and neither does a `superseded` object. Any disk that still belongs to a cluster brings it back.
A settled cluster is still named, under NOT KNOWN, so no cluster that a source names is ever missing from a plan.

A first version went by the hashes alone, and took the last plan in the log. Disaster seed 170067 refuted it: a recovery that never ran had left its entry as the disks' tail.
The next plan kept that entry, but was "from" the incarnation before, and so inherited a list that its reader had no reason to look at. Both conditions are now needed.

Settling nothing at all was considered. Every plan after a first restore would then have no witness, and need `--gone` for clusters that were erased years ago.

## The fourth review's suspicions

| Suspicion | Result |
|---|---|
| A mark in one store settles a cluster whose restore was cut short | Real, by reading. `a_mark_in_a_store_does_not_account_for_a_cluster_if_its_restore_was_cut_short` |
| A lagging disk of a cluster that went on shows nothing | Real, by reading. `a_replaced_cluster_is_always_named_and_is_fenced_again_if_any_of_its_disks_turns_up` |
| Other loopback addresses, a rejecting firewall, another machine at the address | Gone with the rule that counted refusals |
| A lost list leaves the wanted name in use | Real, by reading. H57's scripted test covers it |
| A recovery is repeated on copies while the first one's cluster runs | Real, by reading. Copies now need `--gone`, and a replica that answers with the same plan and number is a refusal |
| The oracle lets a hole widen every branch | That excuse is deleted, and was not needed |
| `slips.rs` counts items | It looks for each incarnation by name |

One old test had asserted H57 itself: with stale listings, about one plan in twenty stopped at a hole, and the test demanded the later incarnation's name for it.

## The fifth review

Another model reviewed the result, together with standbys, and showed five faults with real processes. So this is not a clean review either. The last two came from this change.

| Fault | Fix | Test |
|---|---|---|
| Two retired members' directories stood for their successors' seats, so a true `--gone 0,1` left two ledgers | Directories count only if they are a witness set. A roster in the log also takes a disk's seat away | `retired_disks_that_know_nothing_of_their_successors_stand_for_no_seat` |
| A standby's disk did not bring a replaced cluster back | The census gets every used disk, with or without a seat | `a_standby_is_listed_if_it_is_not_read_and_its_disk_brings_a_replaced_cluster_back` |
| A standby that held 20 more payments was not listed as not read | Every member that a roster or a store's records name is listed | The same |
| With no archive, the plan in a closing mark could fill six more directories | That needs `--never-started`, and is refused if one of those replicas answers | `without_an_archive_a_restore_is_repeated_into_other_directories_only_on_the_operators_word` |
| A start that never served made a copy pass for the original | The stamp waits until the replica serves. A status call writes it first, so no test depends on timing | `copies_that_were_started_but_never_served_do_not_show_that_their_cluster_has_stopped` |

The census does not read a roster that is only in a checkpoint's snapshot. So a plan from stores alone misses an old standby that never reached one of them, and can only say that there may be other members.
