# One machine for each member

**The problem.** A copy of a replica's files could serve as the real ledger. So every rule about cold starts had to guess whose evidence it had, and each fix left a case:
[K3](bugs/K3.md), [K20](bugs/K20.md), [A30](bugs/A30.md), [W200](bugs/W200.md) and [W281](bugs/W281.md). The runbook for a lost site even made two machines for one seat on purpose.
The decision is to take that permission away. [The design page](../docs/design/start-up.md#machines) has the rules. The options below were weighed by reading, unless a test is named.

## What a machine is

| Option | Verdict |
|---|---|
| A random number and its file's birth time | Chosen. `cp -a`, `rsync` and `tar` all give a new birth time, and a rename or `chown` keeps it |
| The inode number, or the change time | Copies on two fresh volumes share the first, and `chown` moves the second |
| The firmware's UUID too | A pod that moves with its volumes would become a new member |
| One file for each founding file | Members that share a directory, as on one host, would share a lock. So the file has the member's number, and a host whose ID is damaged can come back as a new member |
| The birth time inside the file, so that a copy knows that it is one | It would refuse a directory that was copied for a plan, which is a proper new machine. The table already stops the others |

## Where the IDs are kept

| Option | Verdict |
|---|---|
| Inside the roster | Its bytes are frozen in five places: the superblock, the watermark file, the log, snapshots and a message. Each new ID would also be a change of serial, which the rules for rival rosters must then judge |
| Pinned by each replica at first sight | Two replicas could pin different machines, and nothing would settle it |
| In the founding's proposal | It covers neither the raise, nor plans, nor standbys |
| A table beside the roster, whose entries are logged once and never change | Chosen. Two tables of one cluster differ only in how much they list, so merging is a union, and needs no serial |

The table is in the superblock too, or a copy would vote while it loads its state. A replica with an empty disk takes it from any peer whose table lists *its own* machine.
A cluster that was copied before it had a table cannot list that machine, so one peer is enough. Being told to stop takes three, since one such stray must not stop a real replica.

The first entry shuts out every member that it lacks. With only a majority in it, two replicas of three could never have started cold again, so it waits for enough to do that.
A cluster in which some voter has no founding file gets no table, since the raise would otherwise eject that voter.

**A wrong guess.** At first only the primary's entry bound anyone, and it listed the voters in touch. Seed 1000000000620035 crashed a founder just after the founding, and lost two other disks later.
That founder was unlisted, so four sound replicas could not start. Now a replica that has heard every seat lists them at once, and the primary logs that. Letting unlisted seats count was rejected, since a plan can be installed twice.

Accepting every machine's messages was at first caught by no test, because the newcomer then fetched the log, read the table there, and stopped itself. The test now checks that it is never given the log.

## What nothing can tell apart

| Limit | One history | The other |
|---|---|---|
| Images | A site is down, and four machines must serve | Two of those four are images, and their originals serve with that site. Every byte and birth time is the same |
| No founding files and no archive | A trial's directories are started again | Copies of them are. Nothing outside the directories is kept |
| No founding files, and the same addresses | The same, with an archive | The copies run on another network that reaches the stores. Every byte, setting and object is the same. [With other addresses they are refused](known-by-addresses.md) |

No default and no runbook leads to either: TLS always has a founding file, and the documents say to replace a machine, and never to image one.

## What it costs

- Each member sends each other about 120 bytes ten times a second. Each message that is received costs two searches of short lists.
- A new machine uses up one of 128 numbers, and banks need the proof of its key.
- Three surviving machines of six can no longer rebuild a fourth. That takes a plan.
- A new cluster with founding files has one more entry at the start of its log.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### The table of machines

Each process tells the other members its ID, at once and then ten times a second. The primary logs the ID of each member that has none, in a `Machines` entry.
An entry holds until the member is removed or the incarnation ends.

| A member gets its entry | When |
|---|---|
| At a founding, at the raise to level 6, and in a new incarnation | As soon as every voter in touch has an ID, and they are enough for a cold start. A replica that has heard every seat lists them at once, so one that then goes down is not left out |
| As a standby, or in a seat that the first entry lacked | When it first calls the primary. It does not count until then |

A replica keeps the table in its superblock, so a copy stops before it has sent or written anything. Until there is a table it keeps its own entry there, from the write that first needs level 6. Entries never change, so a replica with an old or empty disk
takes them from any peer whose table lists both their machines. A plan may also write them.

| If | Then |
|---|---|
| A message is from a process that has not given its member's ID | It is dropped before any owner sees it |
| A replica's own table has another machine for it | It stops |
| Three peers that hear it have another machine for it, or four if its own table lists it | It stops. With fewer it waits, and its status says why |
| A replica has no founding file, and the cluster has a table | It stops in the same ways |
| A replica has a founding file, and its disk has an empty table | It stops. A plan leaves that on a disk that it writes away from its machine, if the first start will need no anchor |

`crates/replica/src/members/machines.rs`.

### Peer names

A snapshot of a whole state volume keeps the birth times, and so the ID. What a staging copy changes is its `--peers`. So a member records its own `HOST:PORT`
in the file `.name-N` whenever it serves, and tells its peers if it has been started under another. A cold start needs three voters whose names
are unchanged, or a plan. Names can change in a rolling restart, and the addresses behind them at any time.

A member with no state directory has no such file. If the cluster has an archive, the anchors' record has a digest of that member's own peer and client addresses instead, and a cold start needs three members
that match it. The start's own record then moves the others that took part. Those are a majority, so the processes that they left behind are too few for another start. A serving primary records any change within a few seconds.
<br>`crates/cli/src/commands/start/name_file.rs`; `StartFacts::machines_of` in `crates/replica/src/fencing/cold_start.rs`.

### Limits

- An image of a machine that runs under the same name is the same machine to every replica. So is the old host of a state volume that has been attached to two.
- A copy that was made at level 5 is stopped only by the archive, or by peers that have the table.
