# S352: a Rust client whose own thread is behind moves from replica to replica

**Status:** fixed

**How it showed.** A bank's client sent nothing for seconds, and called every replica silent.

**Cause.** Opening a link takes several turns of the client's runtime. When those took longer than the timeout, every replica timed out, and each move added a handshake.

**Fix.** Every timeout that blames a replica first lets the runtime take 32 more turns, for at most two seconds. Callers' deadlines are not extended. [The journal](../failing-at-the-peak.md#the-lasting-bad-state-traced) has the figures.

**Test.** `a_client_that_is_slow_itself_does_not_blame_its_replica`.
