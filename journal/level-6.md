# What level 6 and wire version 14 contain

**The problem.** Several changes of format are built at once, and they must fit in one level. At level 5, one change of
layout after another reached the same few enums, and two of them collided. So the contents and the numbers were agreed first.

## Contents

| Part | What changes | Why it needs a level |
|---|---|---|
| Machines | The roster has each member's machine ID. A new message carries the sender's | A copy must be refused by every replica alike |
| Anchors | The log records the set of anchors. Each holds a register of numbered records | An older replica neither reads nor writes them |
| Plans | A plan names the new machines, has a nonce, and fences the anchors before it acts | The same |
| Dated IDs | A transfer can say that its ID and its message's original date name it. Other random IDs have one budget for the ledger | It changes outcomes, and what the ID index keeps |
| Old IDs | IDs that were indexed under older rules are backfilled, or what cannot be checked is refused | It changes outcomes |
| Restores | A transfer from before a restore's opening is refused unless it names the new incarnation | It changes answers |
| Speed | Compact entries, packed batches and key tables | They change bytes |
| Moving in | A loading phase, unsettled cycles, sweeps and recoveries | They change outcomes |

Returning a repeat's first answer changes only the API, and so works at level 5 too.

## Rules

- A replica serves at level 5 and 6, and at no lower level. Replay, `recover` and `restore` read every level.
- Below level 6, every byte that is written or sent to a peer of wire version 13 is what the level 5 release would write,
  or something that it ignores. That is what lets a cluster go back until the raise.
- A rule depends on the ledger's level, and never on the build's.
- Level 6 has no golden files until its last change.

## Numbers

Each part takes new tags from its own range, if they are free.

| Part | Tags of messages | Tags of controls | Numbers of new fields and enum values in `ledger.proto` |
|---|---|---|---|
| Machines | 180 to 189 | 80 to 87 | 100 to 109 |
| Anchors and the gate | 190 to 199 | 88 to 95 | 110 to 119 |
| Plans | 200 to 204 | 96 to 101 | 120 to 129 |
| IDs | 205 to 214 | 102 to 111 | 130 to 139, but the next free number below 16 in `Transfer`, which is sent for each payment |
| Repeats and the restore's fence | 215 to 219 | 112 to 115 | 140 to 149, but the next free numbers in a write's request and response |
| Failure detection | 220 to 224 | | 150 to 159 |
| Others | 225 to 234 | 116 to 119 | 160 to 169 |
