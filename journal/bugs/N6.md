# N6: `approval show` hides terms of what is being approved

**Status:** fixed

**Found by** an independent test of the scheme's rules, by a model.

**How it showed.** Proposals that differed in a hold's timeout, its firmness or the links of a chain all looked alike.

**Cause.** The command printed only the short line of `mendlog log`.

**Fix.** It also prints each transfer's card, as `lookup` does. `approval grant` still reports its results in short lines.

**Test.** `an_approver_is_shown_a_holds_timeout_and_whether_it_is_firm`
