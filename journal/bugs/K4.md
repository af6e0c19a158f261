# K4: `restore --yes` from directories that the cluster has left loses payments

**Status:** fixed

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** A cluster went on in copies of its directories while its store was down. A restore from the originals needed neither a token nor `--gone`.

**Cause.** A directory from which a replica had served since the machine booted counted as proof that the replica had stopped.

**Fix.** Only `--gone` counts. The stamp on the directory and the rules for doubting it are deleted.

**Test.** `not_even_the_directory_in_which_a_replica_ran_shows_that_it_has_stopped`.

**Cost.** Every new plan needs `--gone`. An operator who gives it with the wrong directories is still believed, under NOT KNOWN.
