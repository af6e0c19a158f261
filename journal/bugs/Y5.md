# Y5: a key that ends with a newline is called unreachable

**Status:** fixed

**Found by** an independent test, by a model.

**How it showed.** A Secret that was made with `echo` gave "failed to parse header value", and the status sent the operator to the network.

**Cause.** The `AWS_` variables were used as they were.

**Fix.** Every `AWS_` variable loses the white space and the quotes around it, and an empty one is ignored. A key that is empty, or still has a space or a character that is not ASCII, fails each call as `refused`, with its name. The replica still starts, as it does with a key that the store refuses.

**Test.** `line_ends_and_quotes_are_no_part_of_a_variable`, `a_variable_that_cannot_be_a_key_is_named_and_not_quoted`
