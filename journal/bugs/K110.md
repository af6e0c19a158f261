# K110: without watermarks, too many old disks lose payments

**Status:** a limit

**Found by** an independent test of cold starts, by a model.

**How it shows.** Three of five replicas acknowledge a payment. Two of them go back to older disks, and start with the two that were down. The cluster serves without the payment.
That is two wrong disks among four witnesses, and [the guarantee](../../docs/guarantees.md#wary) is for one among four, or two among five.

| Five real processes, two old disks | Runs | Result |
|---|---|---|
| All five start together | 12 | The payment is kept |
| The last holder is absent | 2 | It is lost |
| The same, with founding files, as with TLS | 2 | The start waits |

**The two histories.** The four disks are byte for byte what a power cut before the payment would have left. That start, with one replica down, must need no operator.
Only something that did not go back can tell: a store, or a [watermark](../watermarks.md). Snapshots of whole machines take the watermarks back too.

**Considered.** A default founding file for `--insecure`. Without a key's path, nothing names a directory that is off the data disk, and a file beside `--data` goes back with it. A default under the user's home [was rejected too](../known-by-addresses.md). `--founding-file` works without TLS.
Waiting for the fifth replica in every start would close this history, but not the one with three old disks, and would break the promise that any majority serves.

**Test.** `too_many_old_disks_lose_a_payment_only_if_nothing_else_remembers_it`. [The fault model's page](../fault-model.md) has the two histories step by step.

# K110 (0.6.0): a backup's watermark lags, even at a clean stop

**Found by** an independent review of the known bugs, by a model. The test above had been made to wait for the backups.

**How it showed.** A payment was answered, and the cluster stopped at once. Four backups started on old data disks, with their current state directories, and served without it.

**Cause.** A watermark followed the point that its replica had applied. A backup learns that a majority has recorded a payment only from the primary's next message.

**Fix.** It follows the point that the replica has been asked to record. That point has a majority's acks, so it is in every right log, and a majority has it before any answer.
Waiting at exit for the primary's word was the first idea, but the primary resigns when all are stopped together. The file is also read under its lock now, so that a write from before the exit cannot follow the last one.

**Test.** `the_backups_watermarks_have_a_payment_as_soon_as_it_is_answered`. The test above no longer waits.

**Cost.** None on a payment's path. Old disks also wait for a payment that was committed and never answered.

**What is left.** A crash still loses the last 50 ms and one flush of the file. A backup that is stopped while the primary pays goes on acking during its last write of the file, and only the other machines' watermarks have those payments.
