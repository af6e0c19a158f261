# N14: a closed quote is called open

**Status:** fixed

**Found by** an independent test of imports and stores, by a model.

**How it showed.** A quoted reference with a line break and three commas got "it opens a quote and does not close it".

**Cause.** The check for a swallowed line counted the delimiters of the whole field, and shared its message with another check.

**Fix.** It also requires a later line that could be a whole line, so this reference is accepted. What it still refuses has its own message.

**Test.** `a_closed_quote_is_not_called_open`

**Cost.** None.
