# One command for each machine

**The problem.** Founding six replicas took about 46 commands, and one of them, `format`, had to run exactly once. Automation cannot keep that rule. A pod, or a machine that
a playbook rebuilds, has the same command and the same read-only secrets on its first day and after it has lost everything. If six such machines format themselves again, there is a second ledger
under the same CA, and a bank's retry of a paid transfer gets a final refusal.

## Who remembers that the cluster was founded

| Option | Why not |
|---|---|
| Format if the disk is empty and there is no founding file | It is safe for one machine, since founding takes all six. Six machines that lose both volumes found again, and deleting a namespace does exactly that |
| A token in the machine's files, deleted on use | Secrets are read-only, and are applied again |
| A command that the operator sends to the empty replicas, as CockroachDB's `init` is | A pipeline runs that again too, so the stores would have to be asked anyway. It was added later, [with a record](#the-operators-word) that makes it safe to repeat |
| `init` writes a ticket to the stores | The operator's machine would need write access to them, and often cannot reach a share or a role |
| Format if the stores hold no ledger | An unmounted share looks unused. And a ledger answers before it has uploaded anything |
| **Each machine claims its seat in the stores, and waits to see all the claims** | Chosen |

A claim is a create-only object with the machine ID, which a new state directory cannot have. Waiting for all the claims was added for the unmounted share: each machine then writes to its own
directory, and never sees another's claim. It also turns a wrong key or URL on one machine into a wait with a reason, before there is a ledger.

A marker in the state directory covers a machine that keeps its state. Its claim is still its own, and the founding file is written up to 50 ms after the first answer.

### The operator's word

The claims are lost with the stores. The first defence against that was a deadline of seven days in the settings, and this page said that within them nothing could tell a total loss from a first start.
That is true of the machines, and was wrong of the whole: the operator's directory survives, since it has the CA ([S371](bugs/S371.md)).

| Option | Why not |
|---|---|
| A shorter deadline | It narrows the window, and fails slow set-ups |
| Run `init` again after the founding, to take the permission out of the settings | Whoever forgets that step has the bug |
| A flag of the script, or a command in each pod, that leaves a permit in the state directory | Six more commands, and a pipeline repeats them |
| **`mendlog found` reads each machine's ID, records it in the operator's directory, and only then allows that machine** | Chosen |

A seat's record is created once, so a pipeline may repeat every step. The seats are recorded one by one, because through `kubectl port-forward` the operator reaches one pod at a time. For a trial on one machine, `init` does the same itself.

A new machine must now listen before it has formatted, so it runs as an empty replica. A replica's threads last as long as its process, so once the stores agree, the process executes itself again, and formats if the disk is still blank.
That also lets `found` show what each machine is waiting for, which used to be only in its log.

**What remains** takes the operator's directory too: deleting its `founders`, or putting back a backup from before `found`, and then running `found` on empty machines and empty stores.

**The cost** is one more command. A cluster with no archive cannot be set up with `init`. The simulator does not draw the claims, which end before a replica exists.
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
