# U1: a return by ID pays back another payment

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A bank had used one UETR twice, a window apart. A return of the first paid back the second.

**Cause.** Each search stopped at an accepted entry in the window.

**Fix.** If the ID is random and may have been forgotten, the archive is searched too. Python and Java choose the use with exactly the given date. Otherwise the caller must give the position.

**Test.** `the_commands_say_what_became_of_a_payment_from_before_the_window`.

**Cost, and what is left.** On a ledger that has forgotten random IDs, a return by such an ID needs the archive, a date in the window, or a position. `lookup` still shows only the newest use.
