# Joining as a bank

2027-01-02, with the clients of commit 211e997 and a debug build of about the same time. One busy machine ran `mendlog dev --tls`.
A reader who had not written the code used the documents and the clients' sources to write a payer and a payee, and then attacked receipts.
The load was tiny, and the review of receipts was short.

## What was tried

| Trial | Result |
|---|---|
| A Python payer stored 120 payments and holds before it sent them, and took 17 runs because it died at random | Each ran once |
| A Java payee posted the 60 holds from its feed, and died after every 15 posts | Each was posted once |
| Meanwhile a random replica was killed every 6 s, and another was paused for 3 s, four times | No call failed |
| The payee summed its feed for the cycle, and exported it | Both agreed with the cycle's totals |
| A return was sent twice, from Java and from the command line | It ran once |
| Receipts and consistency proofs were verified with the command and in Java, and a checkpoint in Python | All verified |
| The README's first payment and `curl` call, and the Python README's example, were run | They worked. `grpcurl` was not tried |
| A bank asked for the receipt at each of the first 19 positions, and for one by another bank's ID | It got only its feed's entries and one that it had sent. Hidden and absent entries gave the same error |
| A payer and a payee asked for `--with-request` on a payment to a frozen account | Neither learned the reason, and the payee got no client ID |
| A reference had a newline, a terminal escape and a right-to-left mark | `receipt verify` escaped them |
| Requests had huge positions, a huge tree size, or contradictory fields | Each was refused |

Timing was not measured. The code checks that a caller may see an entry before it waits for signatures, so that wait reveals nothing.
Restores and the end of the ID window were not tried.

## What was found

The cluster gave no wrong answer. All of these were in the documents, the command or the clients.

| Finding | Change |
|---|---|
| The documented checks of a receipt left out its kind. A payer could void its own hold, and that receipt passed them all | The page lists every check. `receipt verify` prints what moved, and each client can tell whether an entry is a payment |
| `receipt checkpoint --trusted RECEIPT` passed for a receipt whose entry had been changed, since it used only the checkpoint | It checks the entry too |
| Nothing told a payee when to credit its customer. After each crash, posting again gave `HOLD_NOT_OPEN` for a hold that had been paid | [Being paid](../../docs/clients.md#being-paid), and an example that a test runs |
| The advice for `HOLD_NOT_OPEN` named the payer's statement, which a payee cannot read | It names `mendlog lookup` |
| `resolve` returns a refusal where `pay` raises one, and no page said so | Documented |
| Python took a `created_at` in seconds as a date in 1970. A new ledger accepts that, and one whose ID window has moved does not | It is refused at once |
| A log that has become shorter fails a consistency check with `Precondition`, which no page listed | Documented |
| Banks were told to exchange verified checkpoints, but the file that the scheduled check saves cannot be verified by itself | The page and the error say which file to send |
| A payee that asked for a receipt by ID was told only that there is no such entry | The error suggests `--sender` |
| By the verifier's rules, one key that claims another origin and a cluster of one is enough to sign receipts | `receipt keys` prints nothing unless the replicas agree about the origin |
