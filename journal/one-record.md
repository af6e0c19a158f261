# One record for the whole log

**The problem.** A bad block at the end of the log is either a write that a crash tore, which nobody was told of, or
damage to something acknowledged. Protocol-aware recovery tells them apart with a persist record for each entry, kept
away from the entry. At 150,000 entries a second that is a second log, with its own tears and its own damage.

These options were weighed on paper. Only the last was built, so there are no figures for the others.

| | For | Against |
|---|---|---|
| A record for each entry | The paper's own design | Two more streams of writes, since each is kept twice |
| A ring of records, one for each batch | Every recent block's hash is known at once | A ring to recover, and the chain is still needed where the ring is damaged |
| **One record that names the head** | Blocks are chained, so one hash vouches for all; a fixed 500 bytes | Hashes are learned backward, so damaged blocks are mended one after another |

The cost of going backward turned out small: twelve entries each destroyed on five replicas were mended, and a write
taken, 0.1 s after the start, at 4.5 KB fetched a block. For a missing file, each block that is bad right after the last
asks for four times as many of its ancestors.

The record names two heads, the end of the log and the commit point. The first design had only the first, and then one
damaged block that was never committed would have left everything before it unvouched for. With two, the committed log is
checked on its own, and what lies beyond is a *hole* that the next view's log fills.

**No peer can mend the record**, so it is cheap to be extravagant: each sector of a block is a whole copy, each block has
a twin, odd and even records take turns, and any change but growth also goes to a second file. `docs/format.md` has the table.

**Wrong guesses.**
- I thought that a replica which had lost its newest record *and* a block beyond the older one could simply count as
  empty: safe, and a triple fault. It is safe, but the same thing on three replicas wedged the cluster, so rule 14's
  "head unknown" had to be built after all ([review.md](review.md)).
- I had a backup ignore a proposal for the view that it already followed, as a late echo. It was the one bug so far that
  could lose an acknowledged entry: the silence let a rolled-back primary lead the same view twice.
