# S684: a test of the gateways failed now and then

**Status:** fixed

**Found by** a run of the gateways' tests, by a model.

**How it showed.** `test_a_payment_is_read_in_every_form` got "UETR is malformed" for the amount `+.01000`.

**Cause.** The test replaced the pattern `0.01`, whose dot also matched within a random UETR, or a time or a message's ID.

**Fix.** The pattern matches only the amount. The test asserts what it did before.

**Test.** The same.

**Cost.** None.
