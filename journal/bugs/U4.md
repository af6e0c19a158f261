# U4: an unchanged chain is called a conflict

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** After the window, a chain got `TOO_OLD` for one member and `DUPLICATE_ID` for another whose ID was still in use.

**Cause.** The clients took any chain that was not wholly accepted for a different one.

**Fix.** All three report such a member as too old.

**Test.** The conformance case "a chain that is sent again after the window is too old as a whole".

**Cost, and what is left.** None.
