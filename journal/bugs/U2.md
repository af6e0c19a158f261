# U2: a late retry turns a paid payment's receipt into a refusal

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** `receipt get ID` saved the receipt of a retry that had got `TOO_OLD`.

**Cause.** That retry owns the ID in the window.

**Fix.** Once history has left the window, such an entry is not found by ID, just as the payment itself is not.

**Test.** `the_commands_say_what_became_of_a_payment_from_before_the_window`.

**Cost, and what is left.** Its own receipt needs its position.

# U2 (0.6.0): the same hold crashes replicas until there is no quorum

**Status:** fixed

**Found by** an independent test of 0.6.0. Three or four of six replicas aborted within five seconds, including ones that only honest banks had called.

**Cause.** With [U1](U1.md)'s shifted results, a request of two transfers could get another's answer of one `DUPLICATE_ID`. The frontend trusted it, asked for its first outcomes, and indexed the outcomes by the request's length.

**Fix.** U1's removes the trigger. The frontend also withholds any answer from another replica whose length is not its request's, and raises the alert. That matters during an upgrade, when the primary may still run 0.6.0.

**Test.** `an_answer_of_another_length_is_withheld_and_reported`, which fails without the check.

**Cost.** One comparison for each answer.
