# Suspicions about the protocol

What reviewers of 2245b39e suspected and did not show, and two documented limits that they listed.

| Suspicion | Verdict |
|---|---|
| Of two recoveries of one generation, a restore takes the abandoned one | No longer so, by reading: `Contents::choose` does not rank by the incarnation's number, and refuses a tie as `Ambiguous` |
| One hung store of two keeps a cluster down when both manifests are destroyed | Fixed already, by reading: the replay waits at most `MAX_WAIT_FOR_OTHER_BUCKET`, and then uses the store that answers |
| A witness is made slow by a peer's redial | True. Fixed as [A52](../bugs/A52.md) |
| `recover` omits MISSING for a block that is stale on every disk | Fixed already, as [A9](../bugs/A9.md): a block counts as held only if hashes lead to it |
| `Founder::observe` lets a running cluster end the standby of one of its disks elsewhere | True. Fixed as [A51](../bugs/A51.md) |
| A stale read with a clone, across sites | Stays a [documented limit](../../docs/design/start-up.md#limits), with no test. The primary hears the same if three disks are full as if two are and a clone of the third has acknowledged the batch and answered a bank. Waiting for a fourth backup is the only cure, and breaks the promise that reads continue on full disks |
| Three foreign disks recruit an empty replica | Stays a documented limit. An empty replica knows nothing, so three foreign disks beside two real ones look like the reverse, where it must rebuild. The recruit stays empty, so the four cannot form a view, and the real disks are not touched |
