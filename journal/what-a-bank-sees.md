# What a bank sees of another's refusals

A payee's feed showed `INSUFFICIENT_FUNDS`, although freezes and caps were hidden. It also showed another bank's attempt to open one of its account numbers, with the overdraft limit asked for.

- **Outcomes.** The list of what to hide became a list of what to show, so a new outcome is private unless someone decides otherwise. That also hid `OVERFLOW` and `TOO_MANY_HOLDS`.
  A payee can still guess that most hidden refusals are for funds. Dropping refusals from its feed would end that, but the feed promises every entry that names its accounts, and payees use it to learn that a payment will not come.
- **Refused openings** are left out when a feed is read. Changing the bank index would have covered only new entries, and changed checkpoints.
- **Receipts.** A leaf has the payee's outcome, and old leaves are signed. So leaves hide more only from the raise to level 4, whose position the manifest keeps. Only the sender and the operator
  get the receipt of an earlier entry whose leaf says too much. A bit in each outcome record was the alternative, but every decoded entry would have had to carry it.

Statements have only accepted transfers, and a look-up goes through the same redaction as a feed. Feeds change at once, at every level, since they are not replicated state.
During an upgrade, a bank can therefore read one entry with two outcomes from two replicas.

One cost: when the operator's payment from a bank's account is refused for funds, that bank too is shown the hidden outcome, as it already was for a freeze.
