# U8: JSON takes points and exponents in some integers

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** `"timeoutSeconds": "3.000"` ran as 3.

**Cause.** Only single `uint64` fields were strict.

**Fix.** 32-bit and repeated fields are too.

**Test.** `json_takes_no_point_or_exponent_in_any_integer_of_a_request`.

**Cost, and what is left.** None.

# U8 (0.6.0): the operator's look-up and receipt give a bank's later payment

**Status:** fixed

**Found by** an independent test on real processes, by a model. It is [S412](S412.md) at level 6.

**How it showed.** The operator repeated a bank's refused payment. After the window the bank used the ID with a later date. The operator's look-up of its own ID, and its receipt, were of that later payment.

**Cause.** A look-up has only an ID, so it guessed the bank from repeat keys. Those last for ever, and the use that they meant does not.

**Fix.** A read by ID searches one sender's IDs. If the operator has a repeat key, its `own_only` look-up fails and asks for the bank. So does its receipt, unless it has an entry of its own. An empty answer could make an old program pay again.

**Test.** `the_operators_look_up_follows_no_repeat_to_a_banks_entry` and `the_operator_must_name_the_bank_of_an_id_that_it_has_repeated`.

**Cost, and what is left.** An operator's program that resolves its duplicates by a look-up, as 0.5.0's clients do, now gets an error and so an unknown outcome. The operator's `own_only` look-up makes a second read, of the index alone.
