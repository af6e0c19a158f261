# E55: a file whose read hangs stops every revocation and expiry

**Status:** fixed

**How it showed.** With a named pipe in place of the replica's key, a bank that was put on the deny list stayed connected, and the status was clean.

**Cause.** One thread read all four files, and then checked the open connections.

**Fix.** One thread reads the deny list and another the keys. The checking thread waits a second for each, and reports a read that has taken
5 s like any other unusable file.

**Test.** `a_file_whose_read_hangs_delays_neither_the_deny_list_nor_an_expiry`

**Cost.** Two more idle threads.

**Review.** A bank was denied while a real replica's key hung. Replacing a file that hung had no effect ([E65](E65.md)), and a start waited for one ([E66](E66.md)).
