# U5: a closed account is reported as already open

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** `account create` exited with 0 for a closed account.

**Cause.** The comparison left out whether it was closed.

**Fix.** A closed account is a conflict.

**Test.** `a_closed_account_is_not_reported_as_already_open`.

**Cost, and what is left.** None.
