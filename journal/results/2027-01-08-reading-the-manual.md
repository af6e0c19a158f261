# Following the manual

A model that had written none of mendlog followed the README, the tutorial and the runbooks, with a release build of 976e67a4. **Nothing was lost, and no answer was wrong.**
It found two faults in the product that make a cluster wait, two in the console, a race in a test, and the wrong steps below.

## Method

Eight machines and an operator's were network and mount namespaces on one host, each with its own `/etc`, `/usr` and `/var`. Each replica's machine installed the Debian package with `apt-get`, and used TLS and directory stores.
A script stood in for `systemctl`: it ran the unit's `ExecStart` and `Environment` as the unit's user. **So the unit's sandbox was not exercised.** The host's load average was 80 to 350.

| Page | Followed | Not followed |
|---|---|---|
| README, tutorial, `api.md` | All 61 commands of the first payment and the tutorial, compared with the output shown | Its two opening commands in a fresh clone |
| Deploying, keys | Founding, admitting a bank, renewal, denials, a receipt key of one's own, changing the CA | |
| Operations | Rolling restart, hand-over, a replaced disk, a larger volume, a full disk, a lost site, three left, a mistaken format, an entry with no intact copy, `waive-store`. On one replica: `accept-disks` and `accept-time` | `accept-log`, an unreadable disk, another ledger's disk, the list for slow writes |
| Members | Adding two standbys, replacing and removing two members | An interrupted replacement |
| Disaster recovery | Recovery from surveys and a restore with `--salvage`, both after a change of members; a restore to a position, undoing it, a rehearsal | `--branch`, `open --confirm` |
| Archive | Verify and replay; adding, dropping and replacing a store. On one replica: `accept-loss` and `identify` | S3, `archive repair` |
| Approvals, export, import, instant payments, attachments | The commands shown | The libraries' calls, and import's tables for altered files and old history |
| Changelog | From bd276b04, installed by its own manual: three replicas up and back, all six up, and the raise | |

A load of 300 transfers a second ran through the restart, the disk, the renewal and the change of members (29,924 transfers), and through the upgrade, with the old client (21,170). Every outcome and balance was right, and none went unanswered.

## Findings

| Found | Done |
|---|---|
| With three replicas left running, one of them a successor, a fourth on an empty disk ignored the successor, and the cluster stayed down | Fixed in 796812b6 for an empty founder. An empty successor still waits, as the limitations say. The reader did not run it again |
| `recover --save` refused a successor's empty disk | The same commit, and not run again either |
| Installing the package over an installation by hand left the old binary running | A step in the changelog |
| Surveys and a founding file that root had copied could not be read by the replica's user | The steps now set the owner |
| The renewal's command dropped five hosts, and so caused the warning that the page says to avoid | It now gives every host |
| Every position in the README and the tutorial was one too low, since the first entry records the store. Their tests mask positions | Corrected |
| `receipt keys` failed after `member remove`, until the address was taken out | A step on the members' page |
| A dropped store needs `--gone` in a later restore, and a store whose identity was rewritten needs `waive-store`. Undoing a restore needs a second `--gone` | Each is now said where it is caused |
| Four steps for banks were among the changelog's new features or its notes on disasters | Moved to the banks' table. Operators have such a table too |
| The security page cited two failing attacks that are fixed. The monitoring page said that no console shows a payment | Corrected |
| A mistyped ID left the previous payment in the console's view, and long events were cut off | Fixed |
| The console's test closed the auditor's page, and then looked for its connection. It failed once | The page now closes afterwards |

The operations page became three, and the side cases of recovery and restore moved from the steps into tables. That made them plainer and hardly shorter: the three pages have 6,800 words in place of 7,000, and disaster recovery grew by its full commands.

## The other checks

| Check | Result |
|---|---|
| The reviews' scripts J1 to J3 | 6 of 11 pass unchanged. Five cannot start their cluster, since TLS now needs an archive and a cold start waits for its store. Four of those pass with `MENDLOG_ALLOW_NO_ARCHIVE`, and the proxy's passes as a copy that does not wait for readiness |
| Their scripts that need a client or a proxy | Seven of eight pass in the same way: HAProxy, nginx, an answer over 4 MiB, a subordinate CA, Python through a proxy, and both messages about Ed25519. The eighth fails only its two rows for Ed25519, which the manual no longer allows there. The script for a level 2 client was not run |
| Downloads of each archived byte | 3.56, and 3.03 after [a change](../stores-in-the-log.md#from-four-to-three). That counts listings too |
| The console, in Chromium, with three sites 10 ms apart | It paired the replicas rightly, found a payment, showed markup in a reference as text, and gave the right position, cap and headroom |
| Go | The recipe in `docs/clients.md` generated a package that made a payment. `go_package` is still no path that Go can fetch, since the project has no public address |
| Installing cee57e03 | `cargo install --locked --git` from a local URL ran the demo outside the checkout. So did the package made from that binary. The build had no link-time optimization |

## One payment, from the architecture page

The reader followed a transfer from the page into the code, and compared its table with every place that makes a `Rejection` or an `Outcome`. Each type and function that it looked for was where the page says. The page left out:

- who refuses a certificate, too many open calls, a malformed call and a call over its memory quota. It named only a folder of 38 files, or nothing;
- that `Replica::call_as`, and not `Frontend`, refuses a denied caller's new call;
- that five files decide outcomes, and not only `rules.rs`, and who hides a refusal's reason from the other bank;
- `HoldGate`, the merging of retries and `RateLimits`, in the transfer's walk.

The page now has them.
