# One command for each machine

**The problem.** Founding six replicas took about 46 commands, and one of them, `format`, had to run exactly once. Automation cannot keep that rule. A pod, or a machine that
a playbook rebuilds, has the same command and the same read-only secrets on its first day and after it has lost everything. If six such machines format themselves again, there is a second ledger
under the same CA, and a bank's retry of a paid transfer gets a final refusal.

## Who remembers that the cluster was founded

| Option | Why not |
|---|---|
| Format if the disk is empty and there is no founding file | It is safe for one machine, since founding takes all six. Six machines that lose both volumes found again, and deleting a namespace does exactly that |
| A token in the machine's files, deleted on use | Secrets are read-only, and are applied again |
| A command that the operator sends to the empty replicas, as CockroachDB's `init` is | A pipeline runs that again too, so the stores would have to be asked anyway. It also needs a new call, and a replica that formats its disk while it runs |
| `init` writes a ticket to the stores | The operator's machine would need write access to them, and often cannot reach a share or a role |
| Format if the stores hold no ledger | An unmounted share looks unused. And a ledger answers before it has uploaded anything |
| **Each machine claims its seat in the stores, and waits to see all the claims** | Chosen |

A claim is a create-only object with the machine ID, which a new state directory cannot have. Waiting for all the claims was added for the unmounted share: each machine then writes to its own
directory, and never sees another's claim. It also turns a wrong key or URL on one machine into a wait with a reason, before there is a ledger.

Two smaller guards cover what the claims do not:

- **A marker in the state directory.** The claim of a machine that keeps its state is still its own, and the founding file is written up to 50 ms after the first answer.
- **A deadline of seven days.** It is the only defence if the stores are emptied with the machines. A rerun of `init` does not extend it. The clock can only forbid a founding that the other rules allow.

**What remains.** Within those seven days, losing every disk, state directory, store and anchor founds a second ledger. No record of the first is left, so nothing could tell.

**The cost.** A waiting machine does not listen, so `status` shows no answer and the reason is only in its log. Starting it as an empty replica meanwhile would have shown the reason, but it would then have
to stop, format and start again while it may be joining. A cluster with no archive cannot be set up with `init`. The simulator does not draw the claims, which end before a replica exists.
A test runs a rival machine, or a failure, at every call of an attempt instead.

## Kubernetes

The first sketch was one StatefulSet of six pods. It has two faults. Its pods share one Secret, so each would hold all six keys. And a member whose state volume is lost can never return, but a StatefulSet
cannot drop a pod from its middle. So each member is a StatefulSet of one. Their update strategy is `OnDelete`, or one `kubectl apply` would restart all six.

## The description

Any key that `init` does not know is a setting of `start`, checked by `start`'s own parser before anything is written. So a new flag needs no code in `init`, and there is no `[table]` for a key to fall into by mistake.
The systemd script carries the machine's files inside it, which makes copying them part of the one command.

## Unsettled cycles

That setting is a limit in the log, and `init` talks to no cluster. So the first primary logs it, from `--first-unsettled-cycles`, as entry 1, or as entry 2 behind the ID window. Requests wait until it has.
"Whenever the limit is not set" was the first idea, but it would undo an operator's reset, and change an old ledger that adopts `init`'s files. The simulator draws the setting in two runs of five.

That draw found a real fault at once, in 41 seeds of 100. The request was first sealed as a recovery's is, with no key seed. But it is the operator's first request, from which the ledger derives its secret
key for returns and receipts, so that key could have been guessed. No scripted test had noticed.

## What has run

| | |
|---|---|
| Six processes with TLS, from `init`'s files | `crates/cli/tests/cli/init.rs` |
| The schemas of Kubernetes 1.33 and 1.37, and the pods' commands in namespaces | `make kubernetes` |
| A real API server and controller manager (1.34), with no nodes | Once. They accepted all 20 objects under the `restricted` pod security standard, made six pods and twelve claims, and counted six pods in the disruption budget |
| The Containerfile | `hadolint` finds nothing |
| The script | With a stand-in for `systemctl`. Once also at the real paths in a mount namespace, after `deploy/postinst`, with the replica as the user `mendlog` |
| A container engine, a kubelet, systemd | Not run |
