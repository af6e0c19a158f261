# K206: a plan missed a second log in old history

**Status:** fixed

**Found by** the author of the checker, a model, as a limit of its design.

**How it showed.** If another log's objects exactly replaced lost ones, over 64 GiB before the end, a plan did not list them. `archive verify` found the damage.

**Cause.** To keep a plan quick, the checker takes an old object to be kept if the next one begins where it ends.

**Fix.** `restore --thorough` compares every object with the kept log. Without that flag a plan still does not, and its summary says to run `archive verify`. No balance depends on old history, and a replica verifies each block that it reads.

**Tests.** `a_thorough_check_finds_a_second_log_whose_objects_replace_lost_ones_in_old_history`.

**Cost.** With `--thorough`, a few reads for each segment of history.
