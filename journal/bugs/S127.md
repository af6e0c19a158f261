# S127: `mendlog dev` never pays on the data of 0.5.0, or after a rename

**Status:** fixed

**Found by** an independent test of the runbooks, by a model.

**Cause.** 0.5.0 wrote no anchors, and an anchor is known by its URL, which has the directory's path. Either makes a cold start wait. `dev` said that it was ready as soon as a view had formed.

**Fix.** If the archive is the one inside its own directory, `dev` writes that anchor's record before it starts the replicas. The gate is unchanged, and an `--archive` that the user gives is never touched.
`dev` is ready only once a read is answered, and otherwise exits with the reason. It also starts on other ports with `--tls`, and without `--tls` on data that has had it, as 0.5.0 did.

**Test.** `dev_pays_on_the_data_of_0_5_0`, `dev_pays_after_its_directory_has_been_renamed`, `dev_starts_again_on_other_ports_with_no_further_command`, `dev_says_why_a_copy_with_the_originals_archive_does_not_serve`
