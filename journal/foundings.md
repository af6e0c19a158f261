# Telling one founding from another

**The problem.** A cluster's ID was a hash of its name and size, and committed logs were compared by length. We founded
a cluster, loaded it, kept one disk, founded it again and put that disk back. It was confirmed at once and answered from
the wrong ledger. After one restart of the primary it led, and the other five overwrote their logs. Four replicas that
were formatted by mistake also founded a second ledger beside the two survivors.

[docs/design/foundings.md](../docs/design/foundings.md) says how it works now. These were the choices.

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
