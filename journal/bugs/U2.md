# U2: a late retry turns a paid payment's receipt into a refusal

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** `receipt get ID` saved the receipt of a retry that had got `TOO_OLD`.

**Cause.** That retry owns the ID in the window.

**Fix.** Once history has left the window, such an entry is not found by ID, just as the payment itself is not.

**Test.** `the_commands_say_what_became_of_a_payment_from_before_the_window`.

**Cost, and what is left.** Its own receipt needs its position.
