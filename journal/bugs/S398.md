# S398: the model doubts a final refusal at level 5

**Status:** fixed

**Found by** seed 2108014165000147 of three replicas on ab0a1ee8.

**How it showed.** A bank used a version 7 ID that was dated a little ahead. The operator lost to it over TLS, and then got a conflict without TLS. The check said that the last would be paid once the window had moved.

**Cause.** The model. Below level 6 it took the horizon to cover no date of an entry that had lost to the other sender. But the horizon must cover that date to pass the bank's earlier entry, and never goes back.

**Fix.** The model relies on such a date if the entry that refused the transfer relies on it. It checks that at each move of the horizon, as it does for the rest.
