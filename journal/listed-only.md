# Risks that the documents listed

A review by a model collected the risks that the manual admitted. These are the ones that a bank or one command can reach.

| Risk | Decision |
|---|---|
| `cycle close`, run twice, closes two cycles | Fixed: the command and Python's `close_cycle` need the number. The API keeps 0 for "the open one", which stored logs have. A retry of that request runs once, and Rust and Java callers must write `None` or 0 |
| The sample settings serve `--http` on every address | Fixed: they use the loopback address |
| A refusal shows whether an account exists, and whether its currency matches | Kept. A payment of one unit shows the same by succeeding, so hiding the reason would only stop a payer from correcting a wrong number |
| A call is slightly slower for an ID that another bank has used | Kept. The prober must already know the ID, which has at least 62 random bits as our clients make it, and learns only that it was used. Equal timing would cost a disk read for every payment. It was not measured |
| Positions show the total traffic | Kept. They are the order that feeds, cycles and receipts rest on, and show no one bank's share |
| `OVERFLOW` reveals a balance within 2^56 of the maximum | Kept. That is over 9 × 10^18 minor units, which only the operator can bring about |
| After a lossy restore, a lost payment's receipt still verifies | The cause was our advice to append the new keys to the old list. Keys are named after the incarnation, so a list of only the new ones refuses every earlier receipt, and a kept payment can be proved again. The manual and the command now say that. An offline verifier that has not heard of the restore cannot know, whatever we do. Putting the last kept position in the list would spare the second fetch, but needs a new format in three verifiers |
| A refusal that a restore gave up can be paid | Kept. No surviving source knows of the refusal. The payment runs only if its sender sends it again, and then once |
| A restore reopens a closed cycle | Kept, and no longer silent: the next `cycle close` names a cycle that has not begun, and fails. The runbook says to compare the open cycle before opening the ledger. Its old totals cannot be kept, since they count payments that were given up |
