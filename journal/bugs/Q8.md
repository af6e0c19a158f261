# Q8: two inputs end a gateway's process

**Status:** fixed

**Found by** an independent test of the clients, the commands and the gateways, by a model.

**How it showed.** One refused message that was handed in twice ended it. So did a bad message called `März.xml` in the C locale, at every start.

**Cause.** Two threads shared a temporary file. A path was turned into a string and back.

**Fix.** Each temporary file has its own name, and messages with one ID are sent in turn. A file's name is handled as a URI, which keeps its bytes. A name that is too long for `.why` or is taken, an unreadable file, a directory and a date beyond the ledger's range also end in `bad/`.

**Test.** `test_no_input_ends_the_process`, `test_a_malformed_message_is_not_paid_and_can_be_mended`

**Cost.** A kill can leave `.partial` files behind.
