# U8: JSON takes points and exponents in some integers

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** `"timeoutSeconds": "3.000"` ran as 3.

**Cause.** Only single `uint64` fields were strict.

**Fix.** 32-bit and repeated fields are too.

**Test.** `json_takes_no_point_or_exponent_in_any_integer_of_a_request`.

**Cost, and what is left.** None.
