# Settling the documents' contradictions

A model that wrote none of the code read the documents of 0.4.0 against each other, and listed 22 groups of contradictions, X1 to X22.
There were three ways to settle one: fix the product, list an open bug, or correct the text. A promise was never to be narrowed to fit, so text was corrected only where it misdescribed a behaviour that is right.
Two corrections do promise less than the text of 0.4.0 did, although the behaviour is the same. "Every retry gets the first answer" now excepts entries that the operator has given up (X9), since no copy of that answer exists. "Only a transfer's date depends on clocks" now lists four more things (X11).
Each group was checked again by reading. No cluster was run for this, apart from the bugs' own tests.

| | About | Fixed in the product | Still an open bug | Text corrected |
|---|---|---|---|---|
| X1 | Voting before catching up | K102 | | The proto's `ROLE_RECOVERING`. The guarantee names its exception for a full disk |
| X2 | One old disk | L2 | | The help of `accept-log` called old disks harmless, which is false when too few replicas have their state |
| X3 | Acknowledged entries lost | [Watermarks](watermarks.md) and [checked stores](checked-stores.md) | K3, K110, K14, K15 | |
| X4 | Copied and retired disks | K11 | A30, K3 | What becomes of a retired member's vote |
| X5 | Any four serve | A178 | E73, A177, A56, K55, K57 | The last two were listed under reads |
| X6 | Waiting for the archive | H21 | B69, E117, K63, W59 | The manual points to them |
| X7 | The command that ends a wait | | | The status may name a copy to stop first |
| X8 | Reads on full disks | L3, L4 | See the README | |
| X9 | Retries and old history | | See the README | A retry after `accept-loss` gets `DATA_LOSS` |
| X10 | Reports of lost data | | See the README | Only the operator can skip a lost entry. `verify` still lists a superblock that was destroyed in mid-write, since it cannot know why |
| X11 | Clocks | K32 | | All that depends on clocks is listed |
| X12 | Paid once | K24 | K25, K26, K27, K63 | The exceptions are named |
| X13 | One bank against the others | | K49, and a flood of holds | The manual points to them |
| X14 | Renewed certificates | K62 | | |
| X15 | Slow and healthy replicas | K54, K67 | | No payment waits for a standby, though one on the same machine takes its cores. A mildly starved primary stays |
| X16 | The two-person rule | | | One operator can end waits. Controls are refused one by one. `--propose` says when it is refused |
| X17 | Receipts | K43 | See the README | Not every entry has a receipt |
| X18 | Who sees what | | K46 | Import markers, the reasons that a payee sees, and a monitor's status |
| X19 | Smaller differences | | T12 | The operator's limits, slow followers, moved copies, `aside-` files, foreign stores, a standby's calls and exit code 2 |
| X20 | A final refusal | Most of K30 | K30 | A restore can give one up |
| X21 | Compatibility | | See the README | The changelog lists each change |
| X22 | Exit codes | | | Codes 2 and 3. Code 5 for a write that was never sent claims less than is known, and stays |
