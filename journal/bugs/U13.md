# U13: the operator paid a post that had been refused for the bank

**Status:** fixed

**Found by** an independent test of 0.6.0's clients and commands, by a model.

**How it showed.** A bank's `mendlog post --id` was refused, so it paid under a new ID. The operator ran the same command, and the post was paid too.

**Cause.** The guarantee said that a refused transfer is never paid, whoever sends it. But each sender has its own IDs for posts, and a refused post leaves its hold open.

**Fix.** No answer to a post frees the payer: only the hold's void or expiry does. [Relaying the verdict](../relaying-the-verdict.md#a-refused-post) has the changed sentence and its proof. The commands say so after every post that is not accepted, and each library's refusal has it in its message and in `hold_may_be_open`. The commands also check first, so none sends a post that another sender has had refused.

**Tests.** `a_refused_post_says_that_its_hold_must_be_voided`, the shared case of firm holds, and `clients/conformance/finality.py`.

**Cost.** A payer needs a void before it pays in another way. After a firm hold it must wait for the payee, or for the expiry.

**In the replica,** a check searches both banks' and the operator's IDs for the same post, and leaves a refused one in doubt while its hold is open. A write keeps its logged outcome, for [these reasons](../one-verdict.md#posts). The test is `a_post_is_found_whoever_sent_it_and_is_not_called_refused_while_its_hold_is_open`.
