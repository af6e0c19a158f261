# Telling one founding from another

**The problem.** A cluster's ID was a hash of its name and size, and committed logs were compared by length. We founded
a cluster, loaded it, kept one disk, founded it again and put that disk back. It was confirmed at once and answered from
the wrong ledger. After one restart of the primary it led, and the other five overwrote their logs. Four replicas that
were formatted by mistake also founded a second ledger beside the two survivors.

[docs/design/start-up.md](../docs/design/start-up.md) says how it works now. These were the choices.

## Where the identity comes from

| Option | Against |
|---|---|
| A flag for `format` | The command line is fixed, and a rehearsal's script would be run again with the same value |
| The first entry of the log | Blocks need the ID before there is a log, and a view must form first, which four formatted replicas can do |
| A hash of six numbers that `format` draws | Clusters made from one image of formatted disks get the same identity. A disk rolled back to its formatting passes for a founder. Members must keep all six numbers, and the record had 87 bytes to spare |
| **Replica 0 draws it at its first start, and all record it before any uses it** | It takes all six to found a cluster, and two more records on each |

Requiring all six is what makes one survivor enough to prevent a second ledger, whether it is up, down or cut off.
A single round would not do: after a power cut with one member, the other five would look formatted by mistake, count as
empty, and never form a view. The recorded proposal is their proof that they are not.

## When an empty replica joins

The first founding heard may be a stray disk's. A majority is too many: three wiped replicas must still rebuild from three
that kept running. Three peers of five is the only number that is both unique and no more than confirmation needs anyway.

## Exit, or stay up?

A replica that stays up can be asked for its status, but the contract says that `start` exits on another cluster's
directory. So it exits once a majority has contradicted it for 2 s, and its peers remember it for `mendlog status`.

## Wrong guesses

- **That comparing hashes in gossip would be enough for forks.** It takes a round trip or a read, and a replica could be
  confirmed sooner. So following a view needs its own proof, and gossip only ends the matter.
- **That the danger was the forked replica's votes.** In one story, a copy that had merely run ahead offered its
  checkpoint, and a real backup leapt to it and took the fork for committed. Our first cure was to leap no further than
  the primary's head. That left pulls open, and backups that had stopped before the fork. Now a replica gives neither
  until a view has anchored it.
- **That a view change was covered, since the chosen log must chain to the candidate's commit point.** All the scripted
  stories passed. With drawn sizes and start orders, about 2% of 1,200 forks still had a view start from the forked log.
  A candidate now compares every voter's commit point before it goes on, and all 1,200 pass.
- **That each side should tell the operator to replace the other's disk.** The stray replica then logged that advice about
  all five real ones. Only a replica that a majority contradicts gives advice now, and only about itself.
- **That the ledger ID in a block's header was checked everywhere.** Splicing took a sound block of another founding for the
  parent of a damaged one, and gave up. That stalled 5 of the first 4,000 fresh seeds that drew foreign blocks.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Joining later

Any other replica that is not a member **counts as empty**, whether its disk is blank, formatted by mistake, or rolled
back to its formatting. It joins a founding when three peers that have echoed its boot ID are members of it. No two foundings can have three among
five peers, and fewer than three could not confirm it anyway (rule 11). Until then it writes nothing.

So up to three formatted replicas rebuild beside three that kept running. With four or five, the survivors may lack an
acknowledged entry, so nothing is served and nothing is changed until enough disks are back.

A replica that has lost its superblock but still has log blocks samples those blocks. It joins only a founding whose ledger ID
is on one of them.

### Joining

A replica starts as *joining*, and writes nothing meanwhile. A member starts to run when two peers of its own founding
have answered, which usually takes one round trip. If it hears of no other founding either, it runs after four grace
periods (2 s), so that it can load its state while its peers are down. Until two peers answer, it joins a view change, or it is asked to scrub,
it writes only what loading needs: a repaired block, or a table without which its replay would stall.

Messages from another founding are dropped, and do not make their sender count as reachable. A replica stops when four peers have
belonged to one other founding for 2 s, and the process exits with an error. With fewer it waits, and its status says why.

The peer links cannot tell foundings apart, so a listener keeps up to three connections from each replica number. A stray
process then does not displace the real peer's link.
<br>`crates/cluster/src/founder.rs`; `crates/replica/src/replica/life_cycle.rs`; `crates/server/src/net/peers/listen.rs`.
