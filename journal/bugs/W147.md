# W147: the upgrade does not say that the operator's clients must be new at level 5

**Status:** fixed from level 6

**Found by** an independent test of the fixes, by a model. Its report was lost, and this was found again by reading the code. The numbers W143 to W149 were reassigned, and may not be the report's.

**How it showed.** The operator repeated two legs of a UETR, one paid and one refused. By its code, a client of 0.4.0 calls the refused one a conflict.

**Cause.** From level 5 the operator's look-up has [each leg that it has repeated](../shared-ids.md). Those clients take all of them for its own.

**Fix.** From level 6, the operator's look-up with `own_only` fails if one ID would give several legs, unless the request sets `several_legs`. The clients set that only after the refusal, since a replica of 0.5.0 rejects a field that it does not know.
They make no such look-up for a repeat, because [the write's answer](../first-outcomes.md) has the first outcome.

**Cost.** 0.4.0's and 0.5.0's clients send the same write and the same look-up, with the same headers: the two releases' sources were compared, in all three languages. So 0.5.0's loses its right answer to that repeat, and reports an unknown outcome.
The changelog has the step. Below level 6 nothing changes.

**Test.** `from_level_6_only_a_caller_that_can_read_several_legs_is_given_them` makes the old clients' call by hand. None runs an old client.
