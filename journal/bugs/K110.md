# K110: without watermarks, too many old disks lose payments

**Status:** open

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

**Considered.** A default founding file for `--insecure`. Without a key's path, nothing names a directory that is off the data disk, and a file beside `--data` goes back with it. `--founding-file` works without TLS.

**Test.** `known_bug_k110_without_tls_too_many_old_disks_lose_no_payment`
