# Where a return is checked against its payment

A return carries its payment's details under a 64-bit seal, whose key anyone with a read-only key to the archive could derive ([K48](bugs/K48.md)).

| Option | Verdict |
|---|---|
| Keep the key off the disks | Every member and every restore needs a new secret, and losing it ends all returns |
| Quote a proof from the receipt tree | It changes the API, and the details that banks have kept stop working |
| Read the payment while applying | Every later payment would wait for a store |
| Read it at the primary | One replica does all the reads, and needs a new queue and a new refusal on the wire |
| Read it only while it is on the disk, or the archive answers | A forger would name an old position, or wait for an outage |
| **Read it at the replica that takes the call** | Chosen. That replica already has fair queues for local and archived reads, and other writes pass the one that waits |

Only the chosen one was built.

**Only a return that the ledger would believe is read.** A wrong seal or an old time is logged and refused as before, so honest mistakes keep their outcomes,
and nobody without a valid seal can cause a read of the archive. A forged one is refused with its whole request. Blanking its seal and logging it would
have given `ORIGINAL_NOT_FOUND`, but a retry would then differ from the logged request.

**It takes a read index first.** Without one, a lagging replica would call a payment that it has yet to apply a forgery.

**The clients had to change too.** Rust and Java merge concurrent calls, and one error ends a whole stream. So a return that waited for the archive would have held up
the bank's ordinary payments. Each now has a second pipeline for returns, under the same client ID. Unary calls were the first idea, but they are not merged, and
share 32 places with controls. A recent payment's return can still wait behind an old one's from the same client.

The frontend's one earlier way to hold a write back restarted admission, which resends every write in flight. That was harmless once for each raise of the level, and
would not be for each return. It now offers only the write that was held.
