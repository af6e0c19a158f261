# U3: a malformed UETR is paid under another, so the mended message pays again

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A UETR that had lost its last character was paid with a zero put in. The mended message was paid too.

**Cause.** `UUID.fromString` pads short groups.

**Fix.** Every UETR that is read must print back as its text, in either case.

**Test.** `test_a_malformed_message_is_not_paid_and_can_be_mended`

**Cost.** None.
