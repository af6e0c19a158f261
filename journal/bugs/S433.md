# S433: a client called a payment invalid, although the same call had paid it

**Status:** fixed

**Found by** an independent test of upgrades on real processes, by a model.

**How it showed.** A new replica committed a payment, and its answer was lost. The client failed over to a replica of 0.5.0, which refused a field that it did not know. All four clients reported `Invalid`, which says that nothing ran.
A rolling upgrade that is half done is enough, as is a standby that was down for the raise and came back on its old binary.

**Cause.** Each client assumed that a request which one replica calls invalid is invalid at all of them. That is false across releases.

**Fix.** That one refusal now speaks only for its own attempt, so after an attempt that may have run the outcome is unknown. The client also leaves that replica, so that `resolve` and later calls go to another.
Release 0.5.0 marks the refusal only by its words, so those are now frozen.

| Option | Why not |
|---|---|
| Make every `INVALID_ARGUMENT` after a lost answer unknown | A request that really is malformed could never be resolved, nor could the payments that were merged with it |
| Always try the next replica | Against a cluster of 0.5.0, one newer transfer would hold up those merged with it until the deadline |

Those words cannot be deleted with the support for 0.5.0, because 0.6.0 has no other mark for that refusal either.

**What remains.** Such a standby does not stop by itself, and 0.5.0 also calls a repeat of [a long loaded hold](S370.md) invalid, in other words. Only a ledger at level 6 has such holds, so that needs the forgotten standby.

**Tests.** `an_older_replicas_refusal_says_nothing_of_an_earlier_attempt`, and one of the same name for each of the other clients.
