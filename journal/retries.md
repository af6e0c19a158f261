# Retries

**The problem.** A retry gets its original answer however late it comes, for any number of clients, and a
name used again with other contents is refused. At the peak nearly every request is one transfer, so whatever is
kept for each request is paid for each transfer.

**The options.** Only the last was built.

| | Cost |
|---|---|
| Keep each client's recent answers | Forgets, which the contract forbids. |
| Index every request's name, with a hash of its contents | Doubles the index, and its filters in memory, at the peak. |
| Find a request through its first transfer's ID | Nothing for most requests. |

Whether a name is used is answered from memory, by ranges of numbers. *Where* it was used is needed only for a
retry, and a true retry brings its first transfer's ID along. The name itself is indexed only when that would not
lead there: the request opens accounts, or its first ID had an owner, or the ranges had no room for it. So a used name
that neither key leads to must have had other contents. Contents are compared byte for byte with the log, and
outcomes are read from the chapter.

A retry that reaches the log again becomes placeholders, and must not own the IDs in it: were its contents
different, those IDs would be lost to a request that never ran. `resolve` leaves known retries out of its search, so a
late one of 10,000 transfers costs under five reads instead of 10,000; a test holds it to that.

**The delicate part** is that `resolve` runs ahead of `apply`. The original may be applied, spilled, written out and
merged between the two. So a resolved batch says how many chapters it has searched; `apply` searches the rest in
memory, or all again if one of those has since left memory. We first meant to keep each written chapter in memory a while
longer to avoid that. Letting `resolve` search finished chapters that are still in memory made it needless: `apply` has
to search again only if a chapter was finished *and* written while a batch waited.
