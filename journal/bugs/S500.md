# S500: `mendlog open` gives up after two seconds of silence, whatever its deadline

**Status:** fixed

**Found by** outside scripts on a starved machine, twice.

**How it showed.** `mendlog open --deadline 60s` exited with "no replica gave its status", just after its read had succeeded. Nothing was changed.

**Cause.** It asked for the statuses once, and one round has a fixed limit.

**Fix.** It asks again until its deadline while nobody has answered. `level`, `accept-log`, `anchor drop`, `scrub` and `compare` still ask once, and have not been seen to fail.

**Test.** None. The replicas would have to fall silent between two calls of one command.
