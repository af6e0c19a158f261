# Fencing the retries that are older than a restore

**The problem ([K30](bugs/K30.md)).** A transfer that was refused after the last upload and one that never arrived leave the same archive, so [no replay](kept-refusals.md#what-cannot-be-kept) can tell them apart.
The sender can. So the ledger needs a way to tell a deliberate resend from a retry that was queued before the restore. Only the chosen design was built.

**The design.** A deliberate resend names the new incarnation, which is random and did not exist when the retry was queued. A transfer whose name has a date after the opening cannot be such a retry, so
new payments with default IDs flow at once. An undated ID shows nothing, and so waits for its request to name the incarnation, or for its sender's word that its queues are empty.

| Question | Rejected | Chosen |
|---|---|---|
| What a fenced transfer gets | An outcome, which would be logged and final, or would need a new kind of entry that owns no ID | An error for the whole request, which is not logged |
| Where it is decided | In the state machine: the incarnation would be in every request's bytes, and a retry that adds it would be a conflict | In the frontend, from replicated state. A restore starts new processes, so one read serves for a process's life |
| Undated IDs | Let `mendlog open` stand for every sender's word, which is the old advice and the old bug. Trust `created_at`, which a retry may stamp afresh | One limit for each sender, whose value is the incarnation, so that the next restore voids it |
| The operator | Exempt it, so that scripts go on | It is fenced too: its imports and its payments for banks are retried like any others |
| A recovery that gives nothing up | Fence it too, which stops banks for no gain | No new fence, and an earlier one stays |
| Have the clients name the incarnation by themselves | A queue in front of a client would then pass | They name it only when told to |

**What it does not replace.** The plan still logs again the refusals that it can replay. A sender that crashed before it recorded a refusal learns it that way, an import that is run again needs them, and
old logs have them, so the ledger must go on replaying them.

**What is left.** A sender can name the incarnation for a transfer that was refused. And a date that was further ahead than the outage was long looks new once the clock has reached it.

**Cost.** A bank with random IDs stops after a restore until it acts. One fenced transfer fails the other writes that a client has merged into its request, and the clients send those again separately.
