# W246: the payee's own use of an old hold's ID hides its reference

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A bank had passed a payment on under its UETR. After the window, its imported post of the incoming hold got no reference and no note.

**Cause.** [W190](W190.md)'s search stopped at the caller's own use of the ID.

**Fix.** The import then searches by time, as it does within the window.

**Test.** `an_imported_post_gets_the_reference_of_another_senders_old_hold`. The independent script showed the failure, and this case was added with the fix.

**Cost.** That search reads all history, within the same five seconds for each call.
