# S620: `approval grant` exited with 3 for an outcome that is not final

**Status:** fixed

**Found by** a model, while it read every place that turns an outcome into an exit code.

**How it showed.** An approved transfer with an undated ID met the operator's limit of those. The command exited with 3, which frees the sender, although the ID was unused and a later proposal could pay it. `import` exited rightly, but called such lines refused, in its text and its JSON.

**Cause.** Each caller had its own list of the outcomes that are not final.

**Fix.** `Outcome::is_final` is the one list. The approval exits with 5, and `import` calls such lines undecided.

**Tests.** `an_approval_that_meets_the_limit_of_undated_ids_is_no_refusal`.
