# W172: the retry of an `Open` with a token logs entries, and does not get its first answer

**Status:** fixed

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A token gave up a store that was down, and opened the ledger. Each retry of that request logged another `GaveUp` entry and got `UNAVAILABLE`. With the other store down too, the open ledger answered "the ledger stays closed".

**Cause.** The check before an `Open` ran before any look-up of the request, and a token has an effect on an open ledger too. Its record was logged under a random client ID.

**Fix.** An `Open` is looked up before the check, as in [W173](W173.md), and again if the check refuses it, since a copy may have run meanwhile. The record's client ID is a hash of the request's ID and the record, so attempts that fail log it once.

The other checks that come before the log were read for the same mistake. An approval's search for used IDs was skipped only if the proposal was closed, so its refusal now waits for a look-up too. The refusals about levels, returns, rates and room already follow a linearizable read, or cannot apply once the request has run. The rest depend only on the message and the caller's certificate.

**Test.** `the_retry_of_an_open_with_a_token_gets_its_first_answer_and_logs_nothing`

**Cost.** One or two more linearizable reads for each `Open`.
