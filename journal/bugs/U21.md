# U21: the console shows a paid payment only as "too old", and hangs on a note

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A late retry was shown as the ID's fate. A note's ID left the page looking for good.

**Cause.** The page took any entry as final, and read only entries' `transfer`.

**Fix.** It says when a refusal may hide a forgotten payment, and shows notes.

**Test.** The auditor's test in `crates/server/tests/console/console.test.cjs`.

**Cost.** None.
