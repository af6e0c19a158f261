# S640: `level raise` never printed its notes, and advice named the wrong level

**Status:** fixed

**Found by** a model, while it added level 7.

**How it showed.** The command was meant to name the senders that level 6 would stop, and printed nothing. At level 7, two messages would also have advised `mendlog level raise 6`, which is then refused.

**Cause.** It looked for notices with the words "from level 6,", and the notice says "at level 6,". The two messages had the number written in.

**Fix.** It prints the notices of every level that the raise passes, and the messages name the ledger's level.

**Tests.** `only_the_command_raises_a_ledger_that_has_forgotten_history_from_below_level_4` and `a_ledger_that_is_opened_through_the_api_takes_no_version_7_id_until_the_check`.
