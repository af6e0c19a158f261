# Five things that cannot be known

Each of these was an open bug. A model that had written neither the code nor the reviews looked for a fix. In each case two histories need different answers,
and give whoever decides the same input. So the question was always what further input could be had, and at what price.

## A random ID that looks old

[K41](bugs/K41.md). The state machine sees an ID with the bits of version 7, a date before the horizon, and no entry in its index.

1. The ID was made on that date, paid, and forgotten. Paying it again loses money.
2. The same bits were drawn at random today. It should be paid.

The earlier claim that *nothing* tells these apart was too strong. The archive does, and the state machine cannot read the archive.

| Further input | Verdict |
|---|---|
| Keep every ID for good | That is the memory which dates in IDs exist to save |
| Have the primary search the archive, and log what it found | A real fix. But an outcome would depend on a store being up, and each late retry would cost a search, for a sender whose IDs are no UUIDs |
| Record the earliest date ever forgotten, and keep IDs with earlier dates for good | Safe, and leaves one in 570,000 for each year of the ledger's age, where there is one in 10,000 now. It needs a level, and the sender still meets the fault |
| Let `id_checked` exempt such an ID, and keep it for good | A real fix, for a sender who first asks the archive. It adds a case to the rules on IDs, for a sender whose IDs are no UUIDs |
| A new `created_at` | A retry may have one too |
| A flag that says "this ID is random" | A sender who knows to set it can as well set the six bits of version 4 |

The refusal moves no money, and every UUID library avoids it, so none was built. This one is therefore a limit that was chosen: the answer can be known.

## A receipt that only retired keys have signed

[W89](bugs/W89.md). The verifier has the receipt and the list.

1. The payment was made, and four members signed it while they had their seats.
2. It was not. Whoever has their discarded machines builds the same tree, and signs it later.

The forger chooses the entry's time and the tree's size, and Ed25519 is deterministic, so the bytes are the same.

| Further input | Verdict |
|---|---|
| Each key's last position | The forger picks an earlier one |
| The root at which the key retired | It vouches for an earlier tree only with a consistency proof, which differs for each receipt and cannot be made until then |
| That proof | It works, and `receipt checkpoint --trusted` fetches and checks it. It needs the cluster once for each receipt, as does fetching the receipt again |
| A digest of every checkpoint that was ever signed | At one a second, the list would grow by 500 MB a year |
| Keys that evolve, and erase their past | A real fix for discarded machines. But stock verifiers of signed notes could not read them, and it does nothing for a key in an old copy |
| A third party's timestamp | It works, and is the bank's to get |

## A replica's stolen certificate

[K45](bugs/K45.md). A new client reaches one address, which shows a valid certificate and proves that it has the key.

1. The replica is honest, and the others are out of the client's reach.
2. A thief has the key, and the certificate was denied a minute ago.

News of the denial must come from someone else, and the client has heard from nobody else. Asking a majority first would work, but a bank could then no longer be given one address,
and a client that is only stock gRPC would not do it. A running client could learn denials from the status, but Python's gRPC does not show it the server's certificate.

Only expiry reaches every client. The default life stays a year: a renewal needs the CA's key, which must be kept off the replicas, so mendlog cannot renew by itself,
and a shorter default would stop the clusters of those who renew yearly.

## A denial that a replica has missed

[K46](bugs/K46.md). A replica that hears no majority gets a call from an operator.

1. The cluster is down, and this operator has come to end a wait.
2. The cluster is serving elsewhere, and has denied this operator.

Refusing both would leave a stopped cluster with nobody who may start it. The same holds for a peer, through which alone the replica can learn.
For everyone else the doubt is now resolved against them: they see no figures.

## A destroyed header

[T3](bugs/T3.md). After a restart, a block beyond the checkpoint has lost its header on every disk. The blocks before it are intact, and follow the checkpoint.

1. Those blocks were committed.
2. They are an abandoned view's, and the writes that replaced them were lost.

The lost header had the only hash that says which. A recent committed hash in a note was proposed. It would vouch only for the blocks before it, and only if it is not itself
past the lost block, so the note would need a hash for every batch: a second copy of the chain, written on each commit. It was not built. Writes are halted in both histories until the block is put back.
