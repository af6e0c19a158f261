# The Go client

**The problem.** A bank that wrote its gateway in Go needed 126 lines for failover, duplicates and feeds, and still had no recovery from a restore.
Since a replica now says what became of a repeat, a client needs no search of its own, and can be thin.

| Choice | Options | Why |
|---|---|---|
| Reads | A method for each, as in the other clients; or the generated client over a connection that fails over | The second. The route implements gRPC's `ClientConnInterface`, so every read of the API, and each later one, fails over with no code. Only reads that take several calls have methods |
| When to leave a replica | A timeout from the request's size and the average latency, as in Python; or a check of its status while a call waits | The check. One rule then covers writes, large reads and waits for signatures. Any answer on the connection counts as a sign of life, so a busy client asks nothing, and waiting calls share one question |
| Hedging and merging | | Left out. A client stays with a replica that is slow and says that it is serving. `Submit` is the way to batch |
| Binary IDs and compact feeds | | Left out. They would add a second form of each message to a client that is meant to be read in an hour |
| A refused certificate | Match gRPC's text; make a handshake of our own first, as Python must; or wrap the credentials | The wrapper sees the typed error. With TLS 1.3 the refusal comes on the first read, so it watches that too |
| "Nothing ran" | gRPC's `Peer` option; or sending no write until the connection is ready | The second, which depends on no detail of gRPC's own retries |
| An unknown outcome | Wrap its cause, as is usual in Go | It does not. `errors.Is(err, ErrUnavailable)` would then be true of a write that may have run |
| Proofs | Our own arithmetic; or `golang.org/x/mod/sumdb` | The library. Signatures are checked first, so it never sees an unsigned size. Only the strict parser of the text is ours |
| The module's path | A host that we do not own; or the reserved `.example` | Nobody can register the second, so a bank that forgets `GOPRIVATE` gets an error and not a stranger's code |

The generated package is committed, and `make go` fails if it is stale. All 58 conformance cases passed on the first run.

**What is not thin.** `WhyNotOpen`, `ReturnableByID` and the list of receipt keys are about half of the code, and each now exists in four languages.
The first two belong in the replica. They were ported because the shared cases ask for them.
