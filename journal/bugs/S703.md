# S703: `post` and `void` report the fate of another sender's old hold

**Status:** fixed

**Found by** an independent test of the running cluster, by a model.

**How it showed.** Two legs were held under one UETR, and the second was voided. After the ID window, `void` and `post` with no `--sender` said that the hold had been voided, while the first was open.

**Cause.** The search for an old hold stopped at the newest, and skipped the check that no other sender can be meant.

**Fix.** It makes that check before it reports a fate, and so asks for `--sender`.

**Test.** `post_and_void_do_not_guess_among_holds_from_before_the_window`
