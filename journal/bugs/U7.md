# U7: the commands deny transfers that exist

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** `return` with a post's position and its hold's ID or sender, and `void` of an old closed hold, exited with 4.

**Cause.** They compared only the post's own ID, and searched only the window.

**Fix.** `return` also compares the hold's ID and sender. `post` and `void` search the archive before they say that there is no such hold.

**Test.** `the_commands_say_what_became_of_a_payment_from_before_the_window`.

**Cost, and what is left.** A mistyped ID may cost a search of the archive.
