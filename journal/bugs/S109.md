# S109: the runbook promises the replacement of a serving member of three

**Status:** fixed

**Found by** an independent test of the runbooks, by a model.

**How it showed.** With three seats serving and a whole standby, `member replace --force` was refused, although the runbook said that three seats need only that flag.

**Fix.** The runbook now says to stop the member first. The refusal stays, since only two voters would be left, and a cold start takes three.

**Test.** None, since only the document has changed.
