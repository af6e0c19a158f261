# The example gateways

They had to show that two banks can run a whole payment with no channel but the ledger, and agree after any crash.

**The library.** We fetched Prowide's `pw-iso20022` and Python's `pyiso20022`, and both have the three messages. Prowide's follows each year's standards release, and the Java client merges concurrent payments, so we took that.
It costs a 54 MB jar in `make test`. The JDK's parser reads the bytes first, which handles every encoding, and lets us refuse a `DOCTYPE` in another bank's message.

**Directories, and no database or HTTP port.** A file that is renamed into place is durable, and easy to read in a test. Every name and transfer ID follows from its message or entry, so all recovery is doing the same again.
That is why the payee's pacs.002 takes its time from the hold's entry: with the clock's time, a repeated post would differ from the first, and look like another transfer under one ID.

**Whom to believe.** An attachment is only what the other bank says. Three cases came up while writing them:

- A hold of one cent can carry a pacs.008 for a thousand euros. The payee compares them, and rejects with `FF01`.
- A void can carry a pacs.002 that says `ACSC`. The payer passes one on only if it agrees with the entry.
- A payee can give a post another payment's UETR as its ID, and then return by the post. The payer finds the UETR by the post's position.

Only the first has a test.

**A bad message gets no pacs.002.** A second, different message under a UETR that has been paid would otherwise get a rejection that contradicts the settlement.

**The test** uses a timeout of 1,000 s, so that a slow machine expires nothing. To get a timeout, it dates payments so that they have 2, 4, 8… seconds left, until one arrives in time.
A kill rarely lands between a page's work and its cursor, so the last two kills also delete the cursor.
